//! The engine on real stores, against an evaluator that is too simple to be wrong.

mod bounds;
mod cluster;
mod counting;
mod covering;
mod exactness;
mod facets;
mod filter_cache;
mod geo;
mod marks;
mod naive;
mod random;
mod robustness;
mod scripts;
mod shortcuts;
mod threads;
mod thrift;
mod trees;
