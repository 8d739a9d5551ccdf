//! What a gateway and the groups say to each other in a search, and what that means.
//!
//! A [step](step::Step) carries a [condition](condition::Condition), a [score](score::Score), an [order] and some
//! aggregations, and is answered with hits and [buckets]. Both sides simplify, evaluate and merge those, and must agree to the
//! last bit, so each is written once, here. Planning a search and running its passes are in `epochal-search`.

#![allow(missing_docs, reason = "only `epochal-search` uses these items, and it exports the few that others need")]

pub mod arithmetic;
pub mod buckets;
pub mod condition;
pub mod functions;
pub mod limits;
pub mod nested;
pub mod order;
pub mod packing;
pub mod phrase;
pub mod place;
pub mod score;
pub mod scripts;
pub mod slop;
pub mod spelling;
pub mod step;
pub mod sweep;
pub mod tree;
