//! Proposals, snapshots and the lone replica.

use std::time::Duration;

use epochal_consensus::{ProposeError, Standing};
use epochal_platform::sim::World;
use futures::future::join_all;

use crate::cluster::{Cluster, MILLISECOND, PAST_A_SNAPSHOT, SECOND, check};

#[test]
fn commands_are_applied_in_the_order_of_the_calls() {
    check(3, async |cluster| {
        let leader = cluster.leader().await;
        let proposals: Vec<_> = (0..100).map(|_| cluster.propose(leader)).collect();
        assert!(join_all(proposals.into_iter().rev()).await.iter().all(|(_, outcome)| outcome.is_ok()));
        cluster.converge().await;
        assert_eq!(cluster.history(), Vec::from_iter(0..105));
    });
}

#[test]
fn a_follower_refuses_proposals() {
    check(3, async |cluster| {
        let [_, follower, _] = cluster.line().await;
        let (id, outcome) = cluster.propose(follower).await;
        assert_eq!(outcome, Err(ProposeError::NotLeader));
        cluster.commit(1).await;
        assert!(!cluster.history().contains(&id));
    });
}

#[test]
fn one_slow_disk_delays_nobody_not_even_its_own_replica() {
    check(3, async |cluster| {
        for slow in &cluster.machines {
            slow.set_disk_delay(2 * SECOND);
            let start = cluster.world.elapsed();
            cluster.commit(1).await;
            cluster.converge().await;
            assert!(cluster.world.elapsed() - start < 100 * MILLISECOND);
            slow.set_disk_delay(Duration::ZERO);
            let leader = cluster.leader().await;
            cluster.holds(2 * SECOND, "the leader stays while the sync ends", || cluster.leads(leader)).await;
        }
    });
}

#[test]
fn followers_learn_of_a_commit_without_waiting_for_a_heartbeat() {
    check(3, async |cluster| {
        let mut waited = Duration::ZERO;
        for _ in 0..100 {
            cluster.commit(1).await;
            let count = cluster.history().len();
            waited += cluster.until("all apply", || (0..3).all(|replica| cluster.applied(replica) == count)).await;
        }
        assert!(waited / 100 < 10 * MILLISECOND, "{:?}", waited / 100);
    });
}

#[test]
fn a_follower_that_is_far_behind_is_sent_a_snapshot() {
    check(3, async |cluster| {
        let [_, _, behind] = cluster.line().await;
        cluster.machines[behind].freeze();
        cluster.commit(PAST_A_SNAPSHOT).await;
        cluster.machines[behind].thaw();
        cluster.converge().await;
        assert!(cluster.restores(behind) > 0);
    });
}

#[test]
fn the_log_on_disk_stays_short() {
    World::run(0, async |world| {
        let cluster = Cluster::found(world, 1).await;
        cluster.commit(10_000).await;
        let log = cluster.host(0).dir().subdir("coordinator").unwrap().subdir("log").unwrap();
        let bytes: u64 = log.list().unwrap().iter().map(|name| log.len(name).unwrap()).sum();
        assert!(bytes < 4 << 20, "{bytes} bytes are left of 20 MB");
    });
}

#[test]
fn a_lone_replica_keeps_everything_through_a_crash_at_any_point() {
    check(1, async |cluster| {
        for operations in 0..40 {
            cluster.machines[0].crash_after(operations);
            while cluster.machines[0].is_running() {
                join_all((0..30).map(|_| cluster.propose(0))).await;
            }
            cluster.machines[0].power_cut();
            cluster.start(0).await;
            cluster.converge().await;
        }
    });
}

#[test]
fn a_lone_replica_leaves_damaged_files_alone() {
    check(1, async |cluster| {
        let dir = cluster.machines[0].boot().dir().subdir("coordinator").unwrap();
        dir.rename("image", "elsewhere").unwrap();
        cluster.start_with(0, true).await;
        cluster.until("it fails", || cluster.has_failed(0)).await;
        assert!(matches!(cluster.standing(0), Some(Standing::Failed(reason)) if reason.contains("`image` is missing")));
        cluster.holds(5 * SECOND, "it stays failed", || cluster.has_failed(0)).await;

        cluster.host(0).dir().subdir("coordinator").unwrap().rename("elsewhere", "image").unwrap();
        cluster.converge().await;
    });
}
