//! Whole clusters on the simulator. Every command that any replica applies is checked against one shared history.

mod cluster;
mod elections;
mod faults;
mod recovery;
mod replication;
mod seats;
mod tenures;
