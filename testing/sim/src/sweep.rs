//! Runs many seeds side by side.

use crate::{Coverage, run_seed};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

/// What came of some seeds.
#[derive(Debug, Default)]
pub struct Sweep {
    /// How many kept every promise.
    pub passed: u64,
    /// The simulated time that those took.
    pub length: Duration,
    /// What those came across.
    pub coverage: Coverage,
    /// The others, each with the promise that it broke.
    pub failures: BTreeMap<u64, String>,
}

/// Runs seeds in ascending order, and starts no more once `max_failures` have failed.
#[expect(clippy::disallowed_methods, reason = "each seed is a world of its own")]
pub fn sweep(seeds: Range<u64>, threads: usize, max_failures: usize) -> Sweep {
    let seeds = Mutex::new(seeds);
    let sweep = Mutex::new(Sweep::default());
    let next = || seeds.lock().next().filter(|_| sweep.lock().failures.len() < max_failures);
    let work = || {
        while let Some(seed) = next() {
            let outcome = catch_unwind(|| run_seed(seed, false));
            let mut sweep = sweep.lock();
            match outcome {
                Ok(report) => {
                    sweep.passed += 1;
                    sweep.length += report.length;
                    sweep.coverage.add(&report.coverage);
                }
                Err(panic) => {
                    let literal = panic.downcast_ref::<&str>().map(|message| message.to_string());
                    sweep.failures.insert(seed, literal.or_else(|| panic.downcast_ref().cloned()).unwrap_or_default());
                }
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    sweep.into_inner()
}
