//! Lists that know their titles' words: under faults, and on their way there from the previous build.

use epochal_compat::Supported;
use epochal_sim::{Condition, Landmark, Shape, Simulation};
use std::time::Duration;
use tokio::time::sleep;

const ZONES: [&str; 3] = ["gcdt", "gcdt gdt", "gcd t t"];

/// Set `SEEDS` to try more.
fn shapes() -> impl Iterator<Item = (u64, Shape)> {
    let seeds = std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    (0..seeds).map(|seed| (seed, Shape::new([ZONES[seed as usize % ZONES.len()]; 3]).with_varied_titles()))
}

#[test]
fn every_promise_holds_under_random_faults_while_vocabularies_fill() {
    let reports = shapes().map(|(seed, shape)| Simulation::run(seed, shape, Simulation::random_script));
    assert!(reports.map(|report| report.coverage.of(Landmark::VocabularyCrowded)).sum::<u64>() > 0);
}

#[test]
fn a_conversion_that_faults_interrupt_keeps_every_promise_and_ends() {
    for (seed, shape) in shapes() {
        Simulation::run(seed, shape.of_previous_build(), async |simulation| {
            simulation.upgrade_under_faults().await;
            simulation.client().write(0).await.unwrap();
            simulation.cluster.await_status(0, |status| status.has_all_shards && status.converting.is_empty()).await;
        });
    }
}

#[test]
fn a_conversion_waits_for_room_and_says_so() {
    let shape = Shape::new(["gcdt"; 3]).of_previous_build().with_varied_titles();
    Simulation::run(0, shape, async |simulation| {
        let (cluster, mut client) = (&simulation.cluster, simulation.client());
        for node in 0..3 {
            cluster.install(node, Supported::BUILD);
            cluster.await_serving().await;
            for _ in 0..20 {
                client.write(node).await.unwrap();
            }
        }
        assert_eq!(cluster.status(0).await.unwrap().converting, []);
        let tight = cluster.impose(&[2], &[Condition::DiskNearlyFull]);
        sleep(Duration::from_secs(5)).await;
        cluster.finish_upgrade(0).await.unwrap().unwrap();
        sleep(Duration::from_secs(20)).await;
        let status = cluster.status(1).await.unwrap();
        assert_eq!(Vec::from_iter(status.converting.iter().map(|&(_, percent)| percent)), [0]);
        assert_eq!(status.conversion_obstacle.as_deref(), Some("c0 has too little room on its disk"));
        assert_eq!(simulation.coverage().of(Landmark::Reissued), 0);

        cluster.lift(tight);
        cluster.await_status(1, |status| status.has_all_shards && status.converting.is_empty()).await;
        assert!(simulation.coverage().of(Landmark::Reissued) > 0);
        client.read(1).await.unwrap();
    });
}
