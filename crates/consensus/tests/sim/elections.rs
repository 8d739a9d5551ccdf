//! A leader is replaced quickly when it must be, and not otherwise.

use std::time::Duration;

use epochal_consensus::{ProposeError, Standing};
use epochal_platform::sim::{Machine, World};
use futures::future::join;

use crate::cluster::{Cluster, MILLISECOND, SECOND, check};

/// Strikes the leader in the middle of a proposal, and times the next commit.
fn check_failover(strike: fn(&Machine)) {
    let mut times: Vec<_> = (0..100)
        .map(|seed| {
            World::run(seed, async |world| {
                let cluster = Cluster::found(world, 3).await;
                let [leader, first, second] = cluster.line().await;
                drop(cluster.propose(leader));
                tokio::time::sleep(cluster.world.below(60) as u32 * MILLISECOND).await;
                strike(&cluster.machines[leader]);

                let start = cluster.world.elapsed();
                cluster.until("a follower takes over", || cluster.leads(first) || cluster.leads(second)).await;
                assert_eq!(cluster.propose(if cluster.leads(first) { first } else { second }).await.1, Ok(()));
                cluster.world.elapsed() - start
            })
        })
        .collect();
    times.sort();
    println!("failover: least {:?}, median {:?}, most {:?}", times[0], times[50], times[99]);
    assert!(times[99] < 600 * MILLISECOND);
}

#[test]
fn a_killed_leader_is_replaced_within_600_ms() {
    check_failover(Machine::kill);
}

#[test]
fn a_frozen_leader_is_replaced_within_600_ms() {
    check_failover(Machine::freeze);
}

/// Gradually, as a queue fills, so that heartbeats never pause.
async fn slow_down(machines: &[Machine], steps: u32) {
    for step in 1..=steps {
        machines.iter().for_each(|machine| machine.set_network_delay(step * 10 * MILLISECOND));
        tokio::time::sleep(100 * MILLISECOND).await;
    }
}

#[test]
fn a_leader_behind_a_slow_link_is_replaced_for_good() {
    check(3, async |cluster| {
        let [slow, first, second] = cluster.line().await;
        if cluster.world.below(2) == 0 {
            cluster.reach_version_10();
        }
        slow_down(&cluster.machines[slow..=slow], 50).await;
        let successor = [first, second].into_iter().find(|&it| cluster.leads(it)).expect("a follower has taken over");
        let start = cluster.world.elapsed();
        assert_eq!(cluster.propose(successor).await.1, Ok(()));
        assert!(cluster.world.elapsed() - start < 250 * MILLISECOND);
        cluster.holds(10 * SECOND, "the successor stays", || cluster.leads(successor)).await;
    });
}

#[test]
fn a_slow_follower_or_a_network_that_is_slow_for_all_causes_no_election() {
    for are_all_slow in [false, true] {
        check(3, async |cluster| {
            let [leader, follower, _] = cluster.line().await;
            let slow = if are_all_slow { &cluster.machines[..] } else { &cluster.machines[follower..=follower] };
            join(slow_down(slow, 40), cluster.holds(15 * SECOND, "the leader stays", || cluster.leads(leader))).await;
        });
    }
}

#[test]
fn a_slow_leader_stays_while_there_is_no_majority_without_it() {
    check(3, async |cluster| {
        let [leader, dead, _] = cluster.line().await;
        cluster.machines[dead].kill();
        slow_down(&cluster.machines[leader..=leader], 50).await;
        join(cluster.commit(3), cluster.holds(10 * SECOND, "the leader stays", || cluster.leads(leader))).await;
    });
}

#[test]
fn a_follower_that_alone_finds_the_leader_slow_still_makes_up_for_its_slow_disk() {
    check(3, async |cluster| {
        let [leader, far, _] = cluster.line().await;
        cluster.reach_version_10();
        slow_down(&cluster.machines[leader..=leader], 9).await;
        cluster.machines[far].set_network_delay(20 * MILLISECOND);
        cluster.machines[leader].set_disk_delay(4 * SECOND);
        for _ in 0..20 {
            let start = cluster.world.elapsed();
            assert_eq!(cluster.propose(leader).await.1, Ok(()));
            assert!(cluster.world.elapsed() - start < SECOND);
        }
    });
}

#[test]
fn slow_syncs_cause_no_election() {
    check(3, async |cluster| {
        let leader = cluster.leader().await;
        cluster.machines.iter().for_each(|machine| machine.set_disk_delay(SECOND));
        join(cluster.commit(100), cluster.holds(15 * SECOND, "the leader stays", || cluster.leads(leader))).await;
    });
}

#[test]
fn an_election_succeeds_despite_slow_syncs() {
    check(3, async |cluster| {
        let leader = cluster.leader().await;
        cluster.machines.iter().for_each(|machine| machine.set_disk_delay(SECOND));
        cluster.machines[leader].kill();
        cluster.commit(1).await;
    });
}

#[test]
fn a_pause_of_the_whole_cluster_causes_no_election() {
    check(3, async |cluster| {
        let leader = cluster.leader().await;
        cluster.machines.iter().for_each(Machine::freeze);
        tokio::time::sleep(2 * SECOND).await;
        cluster.machines.iter().for_each(Machine::thaw);
        cluster.holds(2 * SECOND, "the leader stays", || cluster.leads(leader)).await;
    });
}

#[test]
fn trap_8_a_leader_that_is_heard_but_hears_nothing_steps_down() {
    check(3, async |cluster| {
        let [deaf, first, second] = cluster.line().await;
        cluster.cut(first, deaf);
        cluster.cut(second, deaf);
        let start = cluster.world.elapsed();
        assert_eq!(cluster.propose(deaf).await.1, Err(ProposeError::Unknown));
        cluster.commit(1).await;
        assert!(cluster.world.elapsed() - start < 1300 * MILLISECOND);

        let successor = cluster.leader().await;
        cluster.holds(10 * SECOND, "the deaf replica deposes nobody", || cluster.leads(successor)).await;
        cluster.world.heal();
        cluster.converge().await;
    });
}

#[test]
fn trap_8_a_follower_that_cannot_hear_the_leader_does_not_depose_it() {
    check(3, async |cluster| {
        let [leader, deaf, _] = cluster.line().await;
        cluster.cut(leader, deaf);
        cluster.holds(10 * SECOND, "the leader stays during the cut", || cluster.leads(leader)).await;
        cluster.world.heal();
        cluster.holds(5 * SECOND, "the leader stays after it", || cluster.leads(leader)).await;
        cluster.converge().await;
    });
}

#[test]
fn a_leader_that_steps_down_has_a_successor_without_waiting_for_an_election() {
    check(3, async |cluster| {
        cluster.reach_version_10();
        for _ in 0..3 {
            let leader = cluster.leader().await;
            tokio::time::sleep(SECOND).await;
            let under_way = cluster.propose(leader);
            cluster.step_down(leader);
            let took = cluster.until("another leads", || (0..3).any(|it| it != leader && cluster.leads(it))).await;
            assert!(took < 100 * MILLISECOND, "{took:?}");
            let _ = under_way.await;
            cluster.commit(3).await;
        }
    });
}

/// The most time that any of some seeds takes from when both followers have given up their leader until one of them leads.
fn longest_election(seeds: u64, strike: impl AsyncFn(&Cluster, usize)) -> Duration {
    let of_seed = |seed| {
        World::run(seed, async |world| {
            let cluster = Cluster::found(world, 3).await;
            let [leader, first, second] = cluster.line().await;
            cluster.reach_version_10();
            let is_over = || cluster.leads(first) || cluster.leads(second);
            let has_given_up = |it| cluster.standing(it) != Some(Standing::Following(Some(leader)));
            let watch = async {
                cluster.until("both give it up", || has_given_up(first) && has_given_up(second)).await;
                cluster.until("a follower takes over", is_over).await
            };
            join(watch, strike(&cluster, leader)).await.0
        })
    };
    (0..seeds).map(of_seed).max().unwrap()
}

/// Their messages take longer than the second in line waits for the first.
#[test]
fn followers_that_campaign_at_once_do_not_split_the_vote() {
    let longest = longest_election(50, async |cluster, leader| {
        slow_down(&cluster.machines, 4).await;
        cluster.machines[leader].kill();
    });
    assert!(longest < SECOND, "{longest:?}");
}

/// Each stops listening at a moment of its own, which can undo their order.
#[test]
fn the_followers_of_a_slow_leader_do_not_split_the_vote() {
    let longest = longest_election(300, async |cluster, leader| {
        cluster.machines.iter().for_each(|machine| machine.set_network_delay(5 * MILLISECOND));
        tokio::time::sleep(cluster.world.below(250) as u32 * MILLISECOND).await;
        cluster.machines[leader].set_network_delay((150 + cluster.world.below(150) as u32) * MILLISECOND);
        tokio::time::sleep(5 * SECOND).await;
    });
    assert!(longest < SECOND, "{longest:?}");
}
