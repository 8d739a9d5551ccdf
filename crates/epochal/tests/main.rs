//! Tests of the program, against real processes.

mod api;
mod changes;
mod cluster;
mod draining;
mod harness;
mod hot_terms;
mod operators;
mod relays;
mod security;
mod upgrade;
