//! Disks that come back old, empty or corrupt, disks that fail, and founding.

use std::io::Write;

use epochal_consensus::{Obstacle, ProposeError, Standing};
use epochal_platform::sim::{Machine, World};
use tokio::time::sleep;

use crate::cluster::{Cluster, MILLISECOND, PAST_A_SNAPSHOT, SECOND, check};

#[test]
fn trap_1_a_rolled_back_replica_does_not_help_a_deposed_leader() {
    check(3, async |cluster| {
        let [deposed, successor, victim] = cluster.line().await;
        let old_disk = cluster.machines[victim].copy_disk();

        // The leader sleeps through the election of another, which commits with the victim's help.
        cluster.machines[deposed].freeze();
        cluster.separate(deposed, successor);
        cluster.until("the next in line takes over", || cluster.leads(successor)).await;
        assert_eq!(cluster.propose(successor).await.1, Ok(()));

        // The victim forgets both its vote and that command, and can reach only the old leader, which wakes.
        cluster.separate(victim, successor);
        cluster.machines[victim].restore_disk(&old_disk);
        cluster.start(victim).await;
        cluster.machines[deposed].thaw();
        assert_eq!(cluster.propose(deposed).await.1, Err(ProposeError::Unknown));
        cluster.holds(5 * SECOND, "the victim waits for both peers", || !cluster.takes_part(victim)).await;

        cluster.world.heal();
        cluster.converge().await;
    });
}

#[test]
fn trap_1_a_wiped_replica_does_not_elect_one_that_lacks_a_command() {
    check(3, async |cluster| {
        let [leader, behind, victim] = cluster.line().await;
        cluster.separate(leader, behind);
        cluster.commit(1).await;

        // The command is now on the leader's disk alone. The victim gets it back, and then the leader dies.
        cluster.machines[victim].wipe();
        cluster.start(victim).await;
        cluster.until("the victim recovers", || cluster.takes_part(victim)).await;
        cluster.machines[leader].kill();
        assert_eq!(cluster.leader().await, victim);
        cluster.commit(1).await;
    });
}

#[test]
fn trap_1_all_three_restart_at_once_with_one_disk_rolled_back() {
    check(3, async |cluster| {
        let [leader, behind, other] = cluster.line().await;
        let victim = [leader, other][cluster.world.below(2) as usize];
        let old_disk = cluster.machines[victim].copy_disk();
        cluster.machines[behind].kill();
        cluster.commit(PAST_A_SNAPSHOT).await;
        cluster.machines.iter().for_each(Machine::power_cut);
        cluster.machines[victim].restore_disk(&old_disk);

        // These two make a majority, and neither has the commands.
        cluster.start(victim).await;
        cluster.start(behind).await;
        cluster.holds(5 * SECOND, "two are not enough", || !(0..3).any(|replica| cluster.takes_part(replica))).await;
        cluster.start(3 - victim - behind).await;
        cluster.converge().await;
    });
}

#[test]
fn trap_1_a_leader_forgets_what_a_restarted_replica_acknowledged() {
    check(3, async |cluster| {
        let [leader, victim, other] = cluster.line().await;
        // The leader has the victim's word for a command, and needs only its own slow sync to commit it.
        cluster.separate(leader, other);
        cluster.machines[leader].set_disk_delay(400 * MILLISECOND);
        let proposal = cluster.propose(leader);
        sleep(50 * MILLISECOND).await;

        // The victim cannot finish recovering, so a commit would leave the command on one disk.
        cluster.separate(victim, other);
        cluster.machines[victim].wipe();
        cluster.start(victim).await;
        assert_eq!(proposal.await.1, Err(ProposeError::Unknown));
    });
}

#[test]
fn trap_1_empty_directories_never_found_a_cluster_by_themselves() {
    World::run(0, async |world| {
        let cluster = Cluster::new(world, 3);
        for replica in 0..3 {
            cluster.start(replica).await;
        }
        let all_wait = || (0..3).all(|replica| cluster.standing(replica) == Some(Standing::Recovering));
        cluster.holds(10 * SECOND, "all wait", all_wait).await;
        cluster.start_with(2, true).await;
        cluster.converge().await;
    });
}

#[test]
fn trap_1_starting_with_only_two_takes_an_override_and_a_disk() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            // Once the third's seat is vacant, neither is needed.
            let cluster = Cluster::found_vacating_after(world, 3, 30 * SECOND).await;
            cluster.machines[2].freeze();
            cluster.start(0).await;
            let waits = || cluster.standing(0) == Some(Standing::Recovering);
            cluster.holds(5 * SECOND, "it waits for the third", waits).await;
            cluster.start_without(0, 2).await;
            // The frozen one may still pass for the leader, and would never answer a proposal.
            cluster.until("one of the two leads", || cluster.leads(0) || cluster.leads(1)).await;
            cluster.commit(3).await;

            cluster.machines[0].wipe();
            cluster.start_without(0, 2).await;
            cluster.holds(5 * SECOND, "an empty one waits all the same", waits).await;
        });
    }
}

#[test]
fn a_wiped_replica_that_may_found_joins_the_cluster_that_exists() {
    check(3, async |cluster| {
        cluster.machines[0].wipe();
        cluster.start_with(0, true).await;
        cluster.converge().await;
    });
}

#[test]
fn a_crash_at_any_point_of_founding_strands_nobody() {
    for replicas in [1, 3] {
        for operations in 0..40 {
            World::run(operations, async |world| {
                let cluster = Cluster::new(world, replicas);
                for replica in 0..replicas {
                    cluster.start_with(replica, replica == 0).await;
                }
                cluster.machines[0].crash_after(operations);
                cluster
                    .until("the founder crashes or leads", || cluster.standing(0).is_none() || cluster.takes_part(0))
                    .await;
                let was_founded = (0..replicas).any(|replica| cluster.takes_part(replica));
                cluster.machines.iter().for_each(Machine::power_cut);
                for replica in 0..replicas {
                    cluster.start_with(replica, replica == 0 && !was_founded).await;
                }
                cluster.commit(1).await;
            });
        }
    }
}

#[test]
fn every_disk_can_be_lost_in_turn() {
    check(3, async |cluster| {
        cluster.commit(PAST_A_SNAPSHOT).await;
        for replica in 0..3 {
            cluster.machines[replica].wipe();
            cluster.start(replica).await;
            cluster.until("it recovers", || cluster.takes_part(replica)).await;
        }
        cluster.converge().await;
    });
}

#[test]
fn a_corrupt_disk_is_repaired_from_the_peers() {
    check(3, async |cluster| {
        for replica in 0..3 {
            cluster.commit(100).await;
            cluster.machines[replica].kill();
            cluster.machines[replica].corrupt_disk().unwrap();
            cluster.start(replica).await;
            cluster.converge().await;
        }
    });
}

#[test]
fn a_replica_whose_disk_fails_drops_out_and_returns_by_itself() {
    for set_failing in [Machine::set_disk_full, Machine::set_syncs_failing] {
        check(3, async |cluster| {
            let [failing, restarted, _] = cluster.line().await;
            set_failing(&cluster.machines[failing], true);
            drop(cluster.propose(failing));
            cluster.until("it fails", || cluster.has_failed(failing)).await;
            cluster.commit(PAST_A_SNAPSHOT).await;

            // It still answers a peer that recovers.
            cluster.start(restarted).await;
            cluster.until("the peer recovers", || cluster.takes_part(restarted)).await;
            cluster.holds(3 * SECOND, "it stays out", || cluster.has_failed(failing)).await;

            set_failing(&cluster.machines[failing], false);
            cluster.converge().await;
        });
    }
}

#[test]
fn a_lone_replica_resumes_once_there_is_room() {
    check(1, async |cluster| {
        cluster.machines[0].set_disk_full(true);
        assert_eq!(cluster.propose(0).await.1, Err(ProposeError::Unknown));
        cluster.until("it fails", || cluster.has_failed(0)).await;
        assert_eq!(cluster.propose(0).await.1, Err(ProposeError::NotLeader));
        cluster.machines[0].set_disk_full(false);
        cluster.commit(1).await;
    });
}

#[test]
fn two_empty_disks_never_adopt_the_log_of_a_third_that_may_be_behind() {
    check(3, async |cluster| {
        let [leader, behind, other] = cluster.line().await;
        cluster.machines[behind].kill();
        cluster.commit(3).await;
        cluster.machines.iter().for_each(Machine::power_cut);
        let mislaid = cluster.machines[leader].copy_disk();
        for replica in [leader, other] {
            cluster.machines[replica].wipe();
            cluster.start_with(replica, cluster.world.below(2) == 0).await;
        }
        cluster.start(behind).await;
        cluster.holds(10 * SECOND, "nobody goes on", || !(0..3).any(|replica| cluster.takes_part(replica))).await;
        assert!((0..3).all(|replica| cluster.obstacle(replica) == Some(Obstacle::SoleSurvivor(behind))));

        cluster.machines[leader].restore_disk(&mislaid);
        cluster.start(leader).await;
        cluster.converge().await;
        assert!((0..3).all(|replica| cluster.obstacle(replica).is_none()));
    });
}

#[test]
fn damaged_replicas_keep_their_files_until_the_peers_have_a_log_for_them() {
    check(3, async |cluster| {
        cluster.commit(100).await;
        cluster.converge().await;
        cluster.machines.iter().for_each(Machine::kill);
        let sound = Vec::from_iter(cluster.machines.iter().map(Machine::copy_disk));
        for replica in 0..3 {
            // The file of tenures has two copies, so one flip there damages nothing.
            cluster.machines[replica].flip_bit(|path| !path.ends_with("tenures")).unwrap();
            cluster.start_with(replica, true).await;
        }
        let is_untouched = |replica: usize| {
            !cluster.takes_part(replica) && cluster.machines[replica].copy_disk().names() == sound[replica].names()
        };
        cluster.holds(10 * SECOND, "nobody deletes a file, or founds anew", || (0..3).all(is_untouched)).await;
        assert!((0..3).all(|replica| cluster.host(replica).damage_found() == 1));

        for (replica, disk) in sound[..2].iter().enumerate() {
            cluster.machines[replica].restore_disk(disk);
            cluster.start(replica).await;
        }
        cluster.converge().await;
    });
}

#[test]
fn replicas_whose_tenures_are_damaged_in_both_copies_go_by_their_ballots() {
    check(3, async |mut cluster| {
        cluster.has_version_9 = true;
        cluster.commit(100).await;
        cluster.converge().await;
        for replica in 0..3 {
            let dir = cluster.machines[replica].boot().dir().subdir("coordinator").unwrap();
            let mut bytes = dir.read("tenures").unwrap();
            let half = bytes.len() / 2;
            let at = cluster.world.below(half as u64) as usize;
            bytes.chunks_mut(half).for_each(|copy| copy[at] ^= 1);
            let mut file = dir.create("tenures").unwrap();
            file.write_all(&bytes).and_then(|()| file.sync()).unwrap();
        }
        // The second start finds the files mended.
        for damage in [1, 0] {
            cluster.machines.iter().for_each(Machine::kill);
            for replica in 0..3 {
                cluster.start_with(replica, true).await;
            }
            cluster.commit(3).await;
            cluster.converge().await;
            assert_eq!([0, 1, 2].map(|replica| cluster.host(replica).damage_found()), [damage; 3]);
        }
        assert!(cluster.history().len() >= 106);
    });
}

#[test]
fn a_log_that_is_damaged_elsewhere_on_each_disk_is_salvaged_whole() {
    check(3, async |cluster| {
        cluster.commit(200).await;
        cluster.converge().await;
        for (machine, quarter) in cluster.machines.iter().zip(1..) {
            let log = machine.boot().dir().subdir("coordinator").unwrap().subdir("log").unwrap();
            let name = log.list().unwrap().pop().unwrap();
            let mut bytes = log.read(&name).unwrap();
            let at = bytes.len() * quarter / 4;
            bytes[at] ^= 1;
            let mut file = log.create(&name).unwrap();
            file.write_all(&bytes).and_then(|()| file.sync()).unwrap();
        }
        assert_eq!(cluster.salvage().await, cluster.history().len());
    });
}
