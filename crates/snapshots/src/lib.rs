//! Snapshots and continuous backups, in a folder or in S3-compatible storage, through OpenSearch's `_snapshot` API.
//!
//! `format` says what a repository holds, `settings` where one may lie, and `store` reads and writes it. The jobs are
//! `create`, `restore`, `delete`, `continuous` and `follow`, and `endpoints` has the rest of the API. `roots` tells which snapshots
//! there are, `inventory` which of them are whole, and `coverage` which epochs the `segments` of a log can restore.
//! `timeline` tells which of its times can be trusted.
//!
//! The gateway that runs a job does all of its reading and writing. The simulator runs all of this, on a bucket in memory.

// To show that a job's future is `Send`, the compiler follows it down through a whole search.
#![recursion_limit = "256"]

mod alarm;
mod continuous;
mod coverage;
mod create;
mod delete;
mod endpoints;
mod follow;
mod format;
mod history;
mod inventory;
mod lanes;
mod load;
mod mappings;
mod moved;
mod renewed_keys;
mod repository;
mod restore;
mod retention;
mod roots;
mod s3;
mod segments;
mod settings;
mod store;
mod supervisor;
mod timeline;
mod uploads;

pub use endpoints::Snapshots;
pub use mappings::{
    has_late_options, last_settings, only_reserves, restore_rules, saved_aliases, suspend_limits, suspend_rules,
    with_first_options, withheld_aliases,
};
pub use restore::{ONLY_ADDS_HEADER, is_saved_template};
pub use s3::CheckedClient;
pub use settings::{S3Client, Settings};
