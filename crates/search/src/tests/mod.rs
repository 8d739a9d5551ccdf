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
