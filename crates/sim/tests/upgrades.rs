//! A cluster of the previous build is upgraded: stories, and random runs in which faults interrupt it.

use epochal_compat::{ClusterVersion, Supported};
use epochal_model::NodeState;
use epochal_sim::{Condition, PREVIOUS_BUILD, Shape, Simulation};
use std::time::Duration;
use tokio::time::sleep;

const THREADS: u64 = 4;
const ZONES: [&str; 4] = ["gcdt", "gcdt gdt", "gc d t", "gcd t t"];

/// Set `SEEDS` to try more.
#[test]
#[expect(clippy::disallowed_methods, reason = "each seed is a world of its own")]
fn every_promise_holds_while_a_cluster_is_upgraded_under_random_faults() {
    let seeds: u64 = std::env::var("SEEDS").map_or(32, |seeds| seeds.parse().unwrap());
    let run = |seed: u64| {
        let shape = Shape::new([ZONES[(seed / THREADS) as usize % ZONES.len()]; 3]).of_previous_build();
        Simulation::run(seed, shape, Simulation::upgrade_under_faults)
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || (first..seeds).step_by(THREADS as usize).map(run).for_each(drop));
        }
    });
}

async fn upgrade(simulation: &Simulation, nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        simulation.cluster.install(node, Supported::BUILD);
        simulation.cluster.await_serving().await;
        simulation.client().write(node).await.unwrap();
    }
}

#[test]
fn a_node_that_is_down_with_the_old_build_keeps_the_upgrade_from_being_finished() {
    Simulation::run(0, Shape::new(["gcdt"; 3]).of_previous_build(), async |simulation| {
        let cluster = &simulation.cluster;
        upgrade(simulation, 0..2).await;
        let down = cluster.impose(&[2], &[Condition::Down]);
        sleep(Duration::from_secs(3)).await;
        let refusal = cluster.finish_upgrade(0).await.unwrap().unwrap_err();
        assert!(refusal.reason.ends_with("upgrade or remove c0"), "{refusal}");
        let status = cluster.status(0).await.unwrap();
        assert_eq!(
            (status.cluster_version, status.next_version),
            (PREVIOUS_BUILD.newest, Some(ClusterVersion::NEWEST))
        );
        cluster.lift(down);
    });
}

/// Its directory does not know of the new version, and it is a member of the coordinator, which takes part
/// unregistered.
#[test]
fn a_node_that_went_back_while_the_upgrade_was_finished_takes_no_part_until_it_is_upgraded() {
    Simulation::run(0, Shape::new(["gcdt"; 3]).of_previous_build(), async |simulation| {
        let cluster = &simulation.cluster;
        let mut client = simulation.client();
        upgrade(simulation, 0..3).await;
        let down = cluster.impose(&[2], &[Condition::Down]);
        cluster.install(2, PREVIOUS_BUILD);
        sleep(Duration::from_secs(3)).await;
        cluster.finish_upgrade(0).await.unwrap().unwrap();
        cluster.lift(down);
        for _ in 0..10 {
            client.write(0).await.unwrap();
            assert!(client.read(2).await.is_err() && cluster.state_of(2) != NodeState::Serving);
        }
        upgrade(simulation, [2]).await;
    });
}
