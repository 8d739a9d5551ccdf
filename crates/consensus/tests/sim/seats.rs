//! Two replicas vacate the seat of a third.

use epochal_consensus::{Seating, VACATE_AFTER};
use tokio::time::sleep;

use crate::cluster::{Cluster, PAST_A_SNAPSHOT, SECOND, check};

/// Cuts a follower off until its seat is vacant. Returns the leader, the other survivor, and that follower.
pub async fn vacate(cluster: &Cluster) -> [usize; 3] {
    let line @ [leader, follower, absent] = cluster.line().await;
    cluster.separate(absent, leader);
    cluster.separate(absent, follower);
    cluster.holds(VACATE_AFTER - SECOND, "the seat is kept", || cluster.seating(leader) == Seating::Full).await;
    sleep(2 * SECOND).await;
    assert_eq!([leader, follower].map(|replica| cluster.seating(replica)), [Seating::Vacant(absent); 2]);
    line
}

/// Vacates a seat, commits without it, and kills one of the two who did. Returns the other, that one, and the absent one.
async fn lose_a_survivor(cluster: &Cluster) -> [usize; 3] {
    let line @ [_, lost, _] = vacate(cluster).await;
    cluster.commit(3).await;
    cluster.machines[lost].kill();
    line
}

#[test]
fn either_survivor_recovers_from_the_other_with_any_disk() {
    check(3, async |cluster| {
        let old_disks = Vec::from_iter(cluster.machines.iter().map(|machine| machine.copy_disk()));
        let [leader, follower, absent] = vacate(&cluster).await;
        for (victim, commands) in [(leader, 3), (follower, PAST_A_SNAPSHOT)] {
            let machine = &cluster.machines[victim];
            let spoilers: [&dyn Fn(); 3] = [&|| (), &|| machine.wipe(), &|| machine.restore_disk(&old_disks[victim])];
            for spoil in spoilers {
                cluster.commit(commands).await;
                machine.power_cut();
                spoil();
                cluster.start(victim).await;
                sleep(3 * SECOND).await;
                assert!(cluster.takes_part(victim));
            }
        }
        cluster.commit(3).await;
        cluster.world.heal();
        cluster.converge().await;
        assert_eq!(cluster.seating(absent), Seating::Full);

        cluster.machines[leader].kill();
        sleep(2 * SECOND).await;
        cluster.commit(3).await;
    });
}

#[test]
fn both_survivors_come_back_from_one_power_cut() {
    check(3, async |cluster| {
        let [leader, follower, _] = vacate(&cluster).await;
        cluster.commit(3).await;
        cluster.machines.iter().for_each(|machine| machine.power_cut());
        cluster.start(leader).await;
        cluster.start(follower).await;
        cluster.commit(3).await;
        assert_eq!(cluster.history().len(), 11);
    });
}

#[test]
fn a_copy_of_a_disk_from_an_earlier_vacancy_excuses_no_peer() {
    check(3, async |cluster| {
        let [forgetful, ignorant, returned] = vacate(&cluster).await;
        let copy = cluster.machines[forgetful].copy_disk();
        cluster.world.heal();
        sleep(2 * SECOND).await;
        cluster.separate(ignorant, forgetful);
        cluster.separate(ignorant, returned);
        sleep(2 * SECOND).await;
        cluster.commit(3).await;

        cluster.machines[returned].freeze();
        cluster.machines[forgetful].power_cut();
        cluster.machines[forgetful].restore_disk(&copy);
        cluster.world.heal();
        cluster.start(forgetful).await;
        cluster
            .holds(20 * SECOND, "it waits for the peer that has the commands", || !cluster.takes_part(forgetful))
            .await;
        cluster.machines[returned].thaw();
        cluster.converge().await;
    });
}

#[test]
fn one_bad_link_costs_no_seat() {
    check(3, async |cluster| {
        let [leader, _, remote] = cluster.line().await;
        cluster.separate(leader, remote);
        let are_full = || (0..3).all(|replica| cluster.seating(replica) == Seating::Full);
        cluster.holds(2 * VACATE_AFTER, "all seats vote", are_full).await;
    });
}

#[test]
fn a_vacant_seat_stands_in_for_a_survivor_only_on_an_operators_word() {
    for overrules_itself in [false, true] {
        check(3, async |cluster| {
            let [survivor, lost, absent] = lose_a_survivor(&cluster).await;
            cluster.world.heal();
            assert!(cluster.propose(survivor).await.1.is_err());
            cluster.holds(5 * SECOND, "nobody leads", || !cluster.leads(survivor) && !cluster.leads(absent)).await;

            cluster.start_without_for_good(if overrules_itself { absent } else { survivor }, lost).await;
            cluster.commit(3).await;
            cluster.until("the lost seat is the vacant one", || cluster.seating(absent) == Seating::Vacant(lost)).await;
            cluster.machines[lost].wipe();
            cluster.start(lost).await;
            cluster.converge().await;
        });
    }
}

#[test]
fn an_operators_word_to_the_survivor_also_ends_the_recovery_of_the_vacant_seat() {
    check(3, async |mut cluster| {
        cluster.has_version_9 = true;
        let [survivor, lost, absent] = lose_a_survivor(&cluster).await;
        cluster.world.heal();
        cluster.start(absent).await;
        cluster.start_without(survivor, lost).await;
        cluster.holds(15 * SECOND, "it waits for a peer that may return", || !cluster.takes_part(absent)).await;
        cluster.start_without_for_good(survivor, lost).await;
        cluster.commit(3).await;
        assert_eq!(cluster.history().len(), 11);
    });
}

#[test]
fn an_operators_word_to_the_vacant_seat_also_ends_the_recovery_of_the_survivor() {
    check(3, async |mut cluster| {
        cluster.has_version_9 = true;
        let [survivor, lost, absent] = lose_a_survivor(&cluster).await;
        cluster.start(survivor).await;
        cluster.world.heal();
        cluster.start_without_for_good(absent, lost).await;
        cluster.commit(3).await;
        assert_eq!(cluster.history().len(), 11);
    });
}

#[test]
fn an_operators_word_also_reaches_a_seat_that_was_about_to_vote_again() {
    check(3, async |mut cluster| {
        cluster.has_version_9 = true;
        let [survivor, lost, absent] = vacate(&cluster).await;
        cluster.commit(3).await;
        // So the suspension is never committed.
        cluster.machines[lost].set_disk_delay(3600 * SECOND);
        cluster.world.heal();
        cluster.until("the seat is suspended", || cluster.seating(survivor) == Seating::Suspended(absent)).await;
        cluster.machines[lost].kill();
        cluster.start(absent).await;
        cluster.start_without_for_good(survivor, lost).await;
        cluster.commit(3).await;
        assert_eq!(cluster.history().len(), 11);
    });
}

#[test]
fn an_operators_word_ends_once_the_lost_seat_is_filled_again() {
    check(3, async |cluster| {
        let [survivor, lost, absent] = vacate(&cluster).await;
        cluster.machines[lost].wipe();
        cluster.world.heal();
        cluster.start_without_for_good(survivor, lost).await;
        cluster.until("all seats vote", || cluster.leads(survivor)).await;
        cluster.start(lost).await;
        cluster.converge().await;
        cluster.until("the seat is filled", || (0..3).all(|replica| cluster.seating(replica) == Seating::Full)).await;

        cluster.separate(absent, survivor);
        cluster.separate(absent, lost);
        sleep(VACATE_AFTER + 3 * SECOND).await;
        cluster.machines[survivor].set_disk_full(true);
        drop(cluster.propose(cluster.leader().await));
        cluster.until("it fails", || cluster.has_failed(survivor)).await;
        cluster.machines[lost].kill();
        cluster.world.heal();
        cluster.machines[survivor].set_disk_full(false);
        cluster.holds(15 * SECOND, "nobody leads", || !cluster.leads(survivor) && !cluster.leads(absent)).await;
        cluster.start(lost).await;
        cluster.converge().await;
    });
}

#[test]
fn a_survivor_that_was_only_down_misses_nothing_that_was_committed() {
    check(3, async |cluster| {
        let [forgetful, down, absent] = vacate(&cluster).await;
        cluster.commit(3).await;
        cluster.machines[down].kill();
        cluster.world.heal();
        cluster.start_without(absent, down).await;
        cluster.start_without(forgetful, down).await;
        cluster.holds(10 * SECOND, "nobody leads", || !cluster.leads(forgetful) && !cluster.leads(absent)).await;

        // The two survivors would not wait for whatever had been committed meanwhile.
        cluster.machines[absent].freeze();
        cluster.machines[forgetful].power_cut();
        cluster.machines[forgetful].wipe();
        cluster.start(forgetful).await;
        cluster.start(down).await;
        cluster.commit(3).await;
        cluster.machines[absent].thaw();
        cluster.converge().await;
    });
}

#[test]
fn the_survivors_go_on_however_long_the_vacant_seat_was_up_between_their_starts() {
    for tenths in [1, 12, 30] {
        check(3, async |cluster| {
            let [first, second, absent] = vacate(&cluster).await;
            cluster.commit(3).await;
            cluster.machines.iter().for_each(|machine| machine.power_cut());
            cluster.world.heal();
            cluster.start(first).await;
            cluster.start(absent).await;
            sleep(tenths * SECOND / 10).await;
            cluster.machines[absent].kill();
            sleep(8 * SECOND).await;
            cluster.start(second).await;
            cluster.commit(3).await;
        });
    }
}

#[test]
fn the_seat_of_a_replica_that_refuses_connections_is_vacated_at_once() {
    check(3, async |cluster| {
        let [leader, follower, dead] = cluster.line().await;
        cluster.machines[dead].kill();
        cluster.commit(1).await;
        sleep(SECOND / 10).await;
        assert_eq!(cluster.seating(leader), Seating::Vacant(dead));
        cluster.machines[follower].power_cut();
        cluster.start(follower).await;
        sleep(3 * SECOND).await;
        cluster.commit(3).await;
        cluster.start(dead).await;
        cluster.converge().await;
        cluster.until("all seats vote", || cluster.seating(leader) == Seating::Full).await;
    });
}
