//! Random runs of clusters that have enough term nodes for their feeds and reports to be relayed.

use epochal_sim::{Shape, Simulation};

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
