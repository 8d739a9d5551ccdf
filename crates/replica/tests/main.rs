//! Tests of what a partition makes of its epochs.

mod budget;
mod determinism;
mod partition;
