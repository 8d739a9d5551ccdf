//! Replicas of document partitions and of term groups.
//!
//! A replica has no leader and holds no elections. It is a function of the sealed epochs: for each one in turn it
//! gets a *record*, appends that to its log, applies it to its store, and reports. The two kinds differ only in where
//! records come from and what they mean:
//!
//! | | A record is | From | Applying it |
//! | --- | --- | --- | --- |
//! | Partition | a sealed epoch and its staged slices | the coordinator, gateways | stores documents, makes feeds |
//! | Group | every partition's feed for the epoch | the partitions | stores postings |
//!
//! All replicas of a set get the same records, so one that has fallen behind reads a peer's log, and one that has
//! fallen too far behind, or whose disk is damaged, copies a peer's checkpoint.
//!
//! [`Replicas`] runs those of one node. Gateways reach them through `epochal-routes`, and `epochal-edits` says what a write does
//! to a document. [`offline`] opens a stopped node's replicas for a salvage.

mod context;
mod countdown;
mod group;
mod home;
mod jobs;
mod keeper;
mod leftovers;
mod messages;
mod node;
pub mod offline;
mod partition;
mod replica;
mod tuning;

pub use home::distrust_replicas;
pub use leftovers::leftovers_in;
pub use node::{Replicas, Stopped};
