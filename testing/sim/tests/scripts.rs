//! Scripts under faults. A sale that was applied twice, or for want of stock, would differ from the reference.

use epochal_sim::{Shape, Simulation};

const ZONES: [&str; 3] = ["gcdt", "gcdt gdt", "gcd t t"];

/// Set `SEEDS` to try more.
#[test]
fn nothing_is_oversold_under_random_faults_and_keyed_retries() {
    for seed in 0..std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap()) {
        let shape = Shape::new([ZONES[seed as usize % ZONES.len()]; 3]).with_scripts();
        Simulation::run(seed, shape, Simulation::random_script);
    }
}
