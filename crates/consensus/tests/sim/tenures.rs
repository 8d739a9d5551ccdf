//! Tenures keep no sound replica out. `epochal-sim`'s `addresses` shows that they keep a replaced one out.

use epochal_consensus::Seating;
use tokio::time::sleep;

use crate::cluster::{Cluster, SECOND, check};
use crate::seats::vacate;

async fn restart(cluster: &Cluster, replica: usize) {
    cluster.start(replica).await;
    cluster.until("it has recovered", || cluster.takes_part(replica)).await;
    sleep(3 * SECOND).await;
}

#[test]
fn one_link_to_a_peer_that_has_restarted_gives_a_vacant_seat_its_vote_back() {
    for restarts in [&[0][..], &[1], &[0, 1, 0]] {
        check(3, async |mut cluster| {
            cluster.has_version_9 = true;
            let line @ [_, remote, absent] = vacate(&cluster).await;
            for &survivor in restarts {
                restart(&cluster, line[survivor]).await;
            }
            cluster.world.heal();
            cluster.separate(absent, remote);
            cluster.until("all seats vote", || cluster.seating(remote) == Seating::Full).await;
            sleep(SECOND).await;
            cluster.machines[remote].kill();
            cluster.commit(3).await;
        });
    }
}

#[test]
fn a_replica_of_a_lost_cluster_ousts_nobody_from_a_new_one_at_its_peers_addresses() {
    check(3, async |mut old| {
        old.has_version_9 = true;
        for replica in [0, 1, 2, 0, 1, 2] {
            restart(&old, replica).await;
        }
        let mut new = Cluster::new(old.world.clone(), 3);
        (new.machines[2], new.has_version_9) = (new.world.machine("spare"), true);
        new.machines.iter().for_each(|machine| machine.wipe());
        for replica in 0..3 {
            new.start_with(replica, true).await;
        }
        new.converge().await;
        new.holds(10 * SECOND, "all take part", || (0..3).all(|replica| new.takes_part(replica))).await;
        new.commit(3).await;
    });
}

#[test]
fn a_replica_that_restarts_on_a_full_disk_claims_its_seat_for_a_peer_with_an_empty_one() {
    check(3, async |cluster| {
        let [_, full, empty] = cluster.line().await;
        sleep(SECOND).await;
        cluster.machines[full].set_disk_room(Some(0));
        cluster.machines[empty].wipe();
        cluster.start(full).await;
        restart(&cluster, empty).await;
        assert!(cluster.has_failed(full));
        cluster.commit(3).await;
    });
}

#[test]
fn a_replica_recovers_beside_one_whose_disk_hangs() {
    check(3, async |cluster| {
        let [_, hung, restarted] = cluster.line().await;
        cluster.machines[hung].set_disk_delay(3600 * SECOND);
        restart(&cluster, restarted).await;
        cluster.commit(3).await;
    });
}

#[test]
fn a_claim_waits_for_the_disks_of_both_peers() {
    check(3, async |cluster| {
        let [_, slow, restarted] = cluster.line().await;
        // Each job takes half of this at least.
        cluster.machines[slow].set_disk_delay(2 * SECOND);
        cluster.start(restarted).await;
        assert!(cluster.until("it has recovered", || cluster.takes_part(restarted)).await >= SECOND);
    });
}

#[test]
fn a_damaged_file_of_tenures_is_written_anew_while_its_replica_goes_on() {
    check(3, async |cluster| {
        cluster.machines[0].flip_bit(|path| path.ends_with("tenures")).unwrap();
        cluster.holds(12 * SECOND, "it takes part", || cluster.takes_part(0)).await;
        assert_eq!((cluster.machines[0].rotten_files(), cluster.host(0).damage_found()), (Vec::new(), 1));
    });
}
