//! Clusters that have enough term nodes for their feeds and reports to be relayed, or enough gateways for their calls.

use epochal_compat::Since;
use epochal_gateway::Gateway;
use epochal_model::{Action, Expect, Extras, Provenance, Write};
use epochal_sim::{Client, Condition, Shape, Simulation};
use std::time::Duration;
use tokio::time::Instant;

const SEEDS: u64 = 32;
const THREADS: u64 = 4;

#[test]
#[expect(clippy::disallowed_methods, reason = "each seed is a world of its own")]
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

/// Each group gets all the keywords, and the network carries three megabytes a second.
#[test]
fn a_relay_gets_feeds_that_take_seconds_to_arrive() {
    let shape = Shape::new(["gc d d t"; 3]).with_sets(2).with_ordered_groups().with_memory(8 << 30);
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        cluster.regroup(GATEWAY, 32).await.unwrap().unwrap();
        cluster.await_regrouped(GATEWAY).await;
        let writes = Vec::from_iter((0..30).map(|id| {
            let keywords = Vec::from_iter((0..190).map(|number| format!("{id}{number:0250}")));
            let action = Action::Index(format!(r#"{{"keywords":{keywords:?}}}"#).into());
            Write { expect: Expect::Nothing, action, ..Write::reissue("wide", id.to_string()) }
        }));
        let relays = cluster.shape.having(|roles| roles.documents);
        let slow = cluster.impose(&relays, &[Condition::SlowNetwork(Duration::from_millis(150))]);
        let write = |gateway: Gateway| async move { gateway.write(writes, None, Duration::from_secs(120)).await };
        let outcomes = cluster.run_on(GATEWAY, write).unwrap().await.unwrap().unwrap();
        assert!(outcomes.iter().all(|outcome| outcome.result.is_ok()));
        cluster.lift(slow);
    });
}

/// One node gets the record from its peers' logs, and all from their own. A relay leaves it to its groups.
#[test]
fn groups_take_turns_at_a_large_record_wherever_it_comes_from() {
    let shape = Shape::new(["gc d t"; 3]).with_sets(1).with_ordered_groups().with_memory(768 << 20);
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        cluster.regroup(GATEWAY, 32).await.unwrap().unwrap();
        cluster.await_regrouped(GATEWAY).await;
        let restore = async |id: &str, keywords: usize| {
            let keywords = Vec::from_iter((0..keywords).map(|number| format!("{number:0250}")));
            let action = Action::Index(format!(r#"{{"keywords":{keywords:?}}}"#).into());
            let extras = Some(Extras { provenance: Since(Some(Provenance::Backup)), ..Extras::default() }.into());
            let writes =
                vec![Write { expect: Expect::Nothing, action, extras, ..Write::reissue("wide", id.to_owned()) }];
            let write = |gateway: Gateway| async move { gateway.write(writes, None, Duration::from_secs(10)).await };
            cluster.run_on(GATEWAY, write).unwrap().await.unwrap().unwrap().remove(0).result.unwrap();
        };
        let groups = cluster.shape.having(|roles| roles.terms);
        restore("first", 1).await;
        let down = cluster.impose(&groups[..1], &[Condition::Down]);
        restore("wide", 12_000).await;
        cluster.hold(&groups[1..], &[Condition::Down], Duration::from_millis(10)).await;
        // The partitions let go of its feeds.
        for id in 0..10 {
            restore(&id.to_string(), 1).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        cluster.lift(down);
        cluster.await_serving().await;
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

/// A group that waits at a dead relay hears of no new epoch, until it repeats its report half a second later. With one
/// zone's replicas gone, every write waits for that group.
#[test]
fn writes_do_not_wait_for_groups_that_turn_to_a_lost_relay() {
    const LOST: [usize; 5] = [10, 11, 12, 13, 14];
    let slow_writes = |seed| {
        let mut slow = 0;
        Simulation::run(seed, Shape::new(["gcd t t t t"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            // Nodes may have lost power during the founding, and the connections to them are found dead only when used.
            for gateway in [GATEWAY, 5].repeat(5) {
                client.write(gateway).await.unwrap();
            }
            // That takes three seconds, and until then they would be a fault in a second zone.
            tokio::time::sleep(Duration::from_secs(4)).await;
            let _cut = cluster.impose(&LOST, &Condition::apart_from(&cluster.shape.except(&LOST)));
            // The lost member may have been the leader.
            client.write(GATEWAY).await.unwrap();
            for gateway in [GATEWAY, 5].repeat(40) {
                let began = Instant::now();
                client.write(gateway).await.unwrap();
                slow += usize::from(began.elapsed() > Duration::from_millis(450));
            }
        });
        slow
    };
    assert_eq!(Vec::from_iter((0..12).map(slow_writes)), [0; 12]);
}
