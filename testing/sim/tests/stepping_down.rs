//! The leader restarts while some nodes' name for it leads to another machine, and may be elected again.

use epochal_sim::Condition::{self, AddressTaken, DiskFull, Down};
use epochal_sim::{Shape, Simulation};
use std::time::Duration;
use tokio::time::sleep;

/// Nodes are counted from the leader.
fn play(seed: u64, by: usize, misled: &[usize]) {
    Simulation::run(seed, Shape::new(["gc d t"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        client.write(0).await.unwrap();
        let leader = cluster.leader(0).await.unwrap();
        let node = |offset: &usize| (leader + offset) % 9;
        cluster.strike(leader).kill();
        let misled = misled.iter().map(node).collect();
        let _taken = cluster.impose(&[leader], &[AddressTaken { by: node(&by), misled }]);
        for gateway in [3, 6, 3, 6].iter().map(node) {
            let written = client.write(gateway).await.unwrap();
            assert!(client.read(gateway).await.unwrap().epoch >= written);
        }
    });
}

#[test]
fn writes_go_on_though_most_replicas_cannot_reach_a_restarted_leader() {
    for seed in 0..12 {
        play(seed, 6, &[0, 2, 4, 5]);
        play(seed, 2, &[1, 2, 4, 5, 6, 8]);
    }
}

/// It has had a watermark before, and the replicas go on reporting to its successor.
#[test]
fn writes_go_on_though_a_replaced_machine_gets_its_seat_back_and_is_elected() {
    for seed in 0..3 {
        Simulation::run(seed, Shape::new(["gc dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let [survivor, absent, replaced] = [0, 2, 4].map(|node| (node + 2 * seed as usize) % 6);
            let _absence = cluster.impose(&[absent], &[Down]);
            sleep(Duration::from_secs(40)).await;
            let aside = cluster.impose(&[replaced], &Condition::apart_from(&cluster.shape.except(&[replaced])));
            let replacement = cluster.replace_alive(replaced);
            sleep(Duration::from_secs(15)).await;
            cluster.lift(aside);
            cluster.rewire_successor(&[survivor], &[survivor]);
            // So the replaced machine is the first to stand for election.
            cluster.hold(&[survivor], &[DiskFull], Duration::from_secs(10)).await;
            sleep(Duration::from_secs(5)).await;
            simulation.client().write(survivor).await.unwrap();
            cluster.keep_one_machine(replacement, false);
        });
    }
}

#[test]
fn a_member_that_has_lost_its_tenure_claims_another_at_once() {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let (other, ousted) = (4, 7);
            let rest = cluster.shape.except(&[ousted]);
            let aside = cluster.impose(&[ousted], &Condition::apart_from(&rest));
            let replacement = cluster.replace_alive(ousted);
            sleep(Duration::from_secs(2)).await;
            cluster.rewire_successor(&rest, &rest);
            cluster.lift(aside);
            sleep(Duration::from_secs(1)).await;

            // It could no longer recover without this one.
            let down = cluster.impose(&[other], &[Down]);
            simulation.client().write(0).await.unwrap();
            cluster.lift(down);
            cluster.keep_one_machine(replacement, false);
        });
    }
}
