//! Requests that look after the collection and the cluster: indexes, aliases, templates, backups and an operator's orders.

mod alias_definitions;
pub mod aliases;
pub mod analyze;
pub mod backup;
pub mod change_settings;
mod common_filters;
pub mod definition;
pub mod field_caps;
pub mod fills;
mod idle_options;
pub mod indexes;
pub mod orders;
pub mod pipelines;
pub mod scripts;
pub mod settings;
pub mod templates;
mod versions;
