//! Tests of the disk, the log and calls, real and simulated.

mod disk;
mod real;
mod rpc;
