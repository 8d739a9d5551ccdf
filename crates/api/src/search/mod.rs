//! Searches: `_search`, `_count`, `_msearch`, scrolls, `_explain` and `_validate`.
//!
//! A search is read in two steps. [`SearchBody`] checks all that does not depend on the index. The rest has to wait for the
//! epoch, which decides the mapping, and becomes a `Plan`. Each layer uses only those below it:
//!
//! | Modules | What they do |
//! | --- | --- |
//! | `single`, `multi`, `scroll` | Take a request, and choose its epoch |
//! | `several`, `terminate` | Merge or cut the answers of single indexes |
//! | `one`, `answer` | Answer a search of one index |
//! | `aggregations`, `collapse`, `hybrid`, `narrowing` | Make the further searches that it needs |
//! | `page` | Finds one page of hits, with `rescore`, `highlight`, `extras` and `explain` |
//! | `plan`, `hits`, `body` | Compile a search, show its hits, and read its JSON |

mod aggregations;
mod answer;
mod asked_hits;
mod body;
mod collapse;
pub mod explain;
mod extras;
mod fields;
mod highlight;
mod hits;
mod hybrid;
mod inner_hits;
mod lookups;
mod multi;
mod narrowing;
mod one;
mod options;
mod page;
mod plan;
mod profile;
mod rescore;
mod scripts;
pub mod scroll;
mod several;
mod single;
mod terminate;
pub mod validate;

pub use body::SearchBody;
pub use multi::multi_search;
pub use options::Form;
pub use scroll::Scroll;
pub use single::{count, count_documents, count_named, render_template, search};
