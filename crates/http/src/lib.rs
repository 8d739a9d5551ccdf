//! OpenSearch 3's REST API, with epochs, over a [`Gateway`](epochal_gateway::Gateway). `docs/api.md` is the contract.
//!
//! This crate only translates: a request's JSON into the plain data of `epochal-model`, and results back. It decides
//! nothing about consistency, and never looks inside a document, which it hands on and splices back as bytes.
//!
//! Nothing that a client sends is silently dropped. URL parameters and JSON objects are both read by *taking* the
//! entries that are understood, and whatever is left over is refused by name before any work starts. What is
//! accepted but not done is named in a `Warning` header.
//!
//! Whatever a request makes is charged to its account first, and every loop that it can prolong looks at its deadline.
//! A `Meter` does both.
//!
//! `server` takes a request in, `browser` and `access` check who sent it, `connections` finds it a place, and `route`
//! hands it to an endpoint: one of `search`, `get`, `write`, `pins`, `manage` or `observe`. The other modules are what
//! the endpoints share.

mod access;
mod aside;
mod batches;
mod body;
mod browser;
mod connections;
mod failure;
mod filter_path;
mod get;
mod json;
mod json_tree;
mod manage;
mod meter;
mod observe;
mod params;
mod pins;
mod reply;
mod request;
mod route;
mod search;
mod server;
mod shares;
mod source_filter;
mod warnings;
mod write;

use epochal_platform::in_proportion_to;

pub use access::{Keys, Right};
pub use epochal_platform::rpc::cluster_uuid;
pub use manage::backup::{
    SETTINGS_LEFT_BEHIND, definition as backup_definition, render_page as backup_page, templates as backup_templates,
};
pub use manage::definition::check as check_definition;
pub use server::{Access, Guard, serve};

/// Shards have no primaries here, so the primary term that OpenSearch's clients expect never changes.
const PRIMARY_TERM: u64 = 1;

/// With this header, only a gateway of the cluster with that [`cluster_uuid`] takes a request.
pub const CLUSTER_HEADER: &str = "epochal-cluster";
