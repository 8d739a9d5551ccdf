//! Clusters that have enough term nodes for their feeds and reports to be relayed, or enough gateways for their calls.

use epochal_sim::{Client, Condition, Shape, Simulation};

const SEEDS: u64 = 32;
const THREADS: u64 = 4;

#[test]
fn every_promise_holds_with_relays_under_random_faults() {
    let run = |seed: u64| {
        let zone = ["gcd t t", "gcd d t t t t", "g c d t t t"][seed as usize % 3];
        Simulation::run(seed, Shape::new([zone; 3]), Simulation::random_script)
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || (first..SEEDS).step_by(THREADS as usize).map(run).for_each(drop));
        }
    });
}

const GATEWAY: usize = 0;
const ITS_RELAY: usize = 2;

/// The simulation's limits are so small that one gateway in a zone is many.
fn with_a_gateway_apart(story: impl AsyncFn(&Simulation, &mut Client)) {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c d t"; 3]).with_sets(3), async |simulation| {
            let mut client = simulation.client();
            for _ in 0..10 {
                client.write(GATEWAY).await.unwrap();
            }
            story(simulation, &mut client).await;
        });
    }
}

#[test]
fn a_gateway_that_reaches_no_document_node_but_its_relay_can_still_stage_a_write() {
    with_a_gateway_apart(async |Simulation { cluster, .. }, client| {
        let _cut = cluster.impose(&[GATEWAY], &Condition::apart_from(&[6, 10]));
        for _ in 0..20 {
            client.write(GATEWAY).await.unwrap();
        }
    });
}

#[test]
fn a_gateway_does_without_a_relay_that_is_frozen_or_cut_off_from_the_rest() {
    with_a_gateway_apart(async |Simulation { cluster, .. }, client| {
        let all_but_the_gateway = Vec::from_iter((0..12).filter(|node| ![GATEWAY, ITS_RELAY].contains(node)));
        for conditions in [&[Condition::Frozen][..], &Condition::apart_from(&all_but_the_gateway)] {
            let fault = cluster.impose(&[ITS_RELAY], conditions);
            for _ in 0..20 {
                client.write(GATEWAY).await.unwrap();
                assert!(!client.read(GATEWAY).await.unwrap().stale);
            }
            cluster.lift(fault);
            cluster.await_serving().await;
        }
    });
}
