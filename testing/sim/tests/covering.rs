//! Lists that know their titles' words: under faults, and during an upgrade.

use epochal_sim::{Landmark, Shape, Simulation};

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
fn an_upgrade_under_faults_keeps_every_promise_while_vocabularies_fill() {
    for (seed, shape) in shapes() {
        Simulation::run(seed, shape.of_previous_build(), async |simulation| {
            simulation.upgrade_under_faults().await;
            simulation.client().write(0).await.unwrap();
            simulation.cluster.await_status(0, |status| status.has_all_shards).await;
        });
    }
}
