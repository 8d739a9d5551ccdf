//! The engine on real stores, against an evaluator that is too simple to be wrong.

mod bounds;
mod cluster;
mod counting;
mod covering;
mod exactness;
mod facets;
mod fields;
mod filter_cache;
mod geo;
mod joining;
mod keystrokes;
mod marks;
mod naive;
mod offers;
mod presumed;
mod random;
mod robustness;
mod scripts;
mod shortcuts;
mod sorting;
mod threads;
mod thrift;
mod trees;
mod typos;

/// The seeds of a random test. `SEEDS=1000..2000` gives others, and a failure prints its own.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    std::env::var("SEEDS").map_or(0..usual, |seeds| {
        let (from, to) = seeds.split_once("..").unwrap_or(("0", &seeds));
        from.parse().unwrap()..to.parse().unwrap()
    })
}

/// Shares out the seeds of a slow test.
#[expect(clippy::disallowed_methods, reason = "each seed is a world of its own")]
fn on_four_threads(seeds: std::ops::Range<u64>, check: fn(u64)) {
    std::thread::scope(|scope| {
        for share in (0..4).map(|first| seeds.clone().skip(first).step_by(4)) {
            scope.spawn(move || share.for_each(check));
        }
    });
}
