//! Searches with typos under faults. Word lists are made anew at every start, and sweeps meet splits, pins and new groups.

use epochal_sim::{Shape, Simulation};

const ZONES: [&str; 3] = ["gcdt", "gcdt gdt", "gcd t t"];

/// Set `SEEDS` to try more.
fn shapes(usual: u64) -> impl Iterator<Item = (u64, Shape)> {
    let seeds = 0..std::env::var("SEEDS").map_or(usual, |seeds| seeds.parse().unwrap());
    seeds.map(|seed| (seed, Shape::new([ZONES[seed as usize % ZONES.len()]; 3]).with_typos()))
}

#[test]
fn typos_are_exact_under_random_faults() {
    for (seed, shape) in shapes(2) {
        Simulation::run(seed, shape.with_sets(3), Simulation::random_script);
    }
}

#[test]
fn typos_are_exact_while_the_groups_change() {
    for (seed, shape) in shapes(2) {
        Simulation::run(seed, shape.with_ordered_groups(), Simulation::random_script);
    }
}

#[test]
fn typos_are_exact_while_a_cluster_is_upgraded() {
    for (seed, shape) in shapes(2) {
        Simulation::run(seed, shape.of_previous_build(), Simulation::upgrade_under_faults);
    }
}
