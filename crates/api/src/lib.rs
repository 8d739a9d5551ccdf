//! The endpoints of OpenSearch 3's REST API, with epochs, over a [`Gateway`](epochal_gateway::Gateway). `docs/api.md`
//! is the contract.
//!
//! [`route`] hands a request whose body has arrived to an endpoint in `search`, `get`, `write`, `pins` or
//! `manage`. The other modules lie beneath those, and know of no endpoint. An option that is accepted but has no effect is named in
//! a `Warning` header. This crate touches no socket.

mod batches;
mod documents;
pub mod filter_path;
mod get;
#[allow(missing_docs, reason = "only `shared` is for other crates")]
mod manage;
pub mod names;
pub mod path;
mod pins;
pub mod reply;
pub mod request;
mod result_window;
pub mod route;
#[allow(missing_docs, reason = "only `shared` is for other crates")]
mod search;
pub mod sight;
#[allow(missing_docs, reason = "only `shared` is for other crates")]
mod table;
pub mod warnings;
mod write;

pub use epochal_dsl::numerals;
pub use manage::backup::{
    LATE_INDEX_OPTIONS, LATE_INDEX_PREFIXES, RESERVED_ALIASES, SETTINGS_LEFT_BEHIND, definition as backup_definition,
    render_page as backup_page, templates as backup_templates,
};
pub use manage::definition::check as check_definition;
pub use manage::scripts::for_backup as backup_scripts;
pub use manage::settings::flatten as flatten_settings;

/// What the endpoints of other crates share with those of this one.
pub mod shared {
    pub use crate::batches::Batches;
    pub use crate::manage::indexes;
    pub use crate::manage::indexes::{create_like, is_still_like};
    pub use crate::manage::templates::{IGNORES_ROUTING_HEADER, SAVED_RULES_HEADER, read as read_template};
    pub use crate::search::scroll::Begun;
    pub use crate::search::{Scroll, SearchBody, count_documents, count_named};
    pub use crate::sight::check_filters_stay_fit;
    pub use crate::table::{Cell, Table};
    pub use epochal_dsl::pipeline::name_in as pipeline_in;
}
