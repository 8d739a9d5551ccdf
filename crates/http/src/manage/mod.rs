//! Requests that look after the collection and the cluster: indexes, aliases, backups and an operator's orders.

pub mod aliases;
pub mod analyze;
pub mod backup;
mod common_filters;
pub mod indexes;
pub mod orders;
