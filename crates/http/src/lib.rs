//! Serves the endpoints of `epochal-api` over HTTP, and decides who may use them.
//!
//! `server` takes a request in, `browser` and `access` check who sent it, `connections` finds it a place, and `body`
//! receives its body.
// Proving that the future of a request is `Send` goes through every type that a search holds.
#![recursion_limit = "256"]

mod access;
mod aside;
mod body;
mod browser;
mod conditions;
mod connections;
mod dating;
mod draining;
mod escaping;
mod fragments;
mod keys;
mod self_wakes;
mod server;
mod write_timeout;

pub use access::{Keys, Right};
pub use draining::{Drain, LONGEST_DRAIN};
pub use epochal_platform::rpc::cluster_uuid;
pub use server::{Access, Guard, serve};

/// With this header, only a gateway of the cluster with that [`cluster_uuid`] takes a request.
pub const CLUSTER_HEADER: &str = "epochal-cluster";
