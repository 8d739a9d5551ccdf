//! Tests of what a partition makes of its epochs.

mod budget;
mod chunks;
mod dead_terms;
mod determinism;
mod panics;
mod partition;
mod vectors;
