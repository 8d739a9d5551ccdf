//! The leader restarts while some nodes' name for it leads to another machine, and may be elected again.

use epochal_sim::Condition::AddressTaken;
use epochal_sim::{Shape, Simulation};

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
