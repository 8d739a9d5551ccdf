//! Which indexes, and which of their documents, an expression such as `shop,old-*,-old-7` stands for.
//!
//! As in OpenSearch, an expression is read twice. [`Selection`] chooses the indexes, and [`Resolved`] finds the filters of the
//! aliases by which each is named. Every endpoint resolves its names here, and this module knows of none of them.

mod aliases;
mod expression;
mod resolved;
mod selection;

pub use aliases::choose_aliases;
pub use expression::{
    find, is_single, looks_like_an_exclusion, name_missing_index, patterns, refuse_exclusions, single, work_of_matching,
};
pub use resolved::{Resolved, check_exclusions_spare, whole_index};
pub use selection::Selection;
