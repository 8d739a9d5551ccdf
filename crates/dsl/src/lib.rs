//! OpenSearch's query language. This crate turns a request's JSON and URL parameters into the plain data of
//! `epochal-model`, and has the errors and the JSON writer that every endpoint uses.
//!
//! Nothing that a client sends is silently dropped. URL parameters and JSON objects are both read by *taking* the
//! entries that are understood, and whatever is left over is refused by name before any work starts.
//!
//! Whatever a request makes is charged to its account first, and every loop that it can prolong looks at its deadline.
//! A [`Meter`](meter::Meter) does both.

pub mod date_math;
mod exact;
pub mod failure;
#[cfg(test)]
mod fixture;
pub mod json;
pub mod json_tree;
pub mod lookups;
pub mod merged;
pub mod meter;
pub mod minimum_should_match;
pub mod mustache;
pub mod numerals;
pub mod params;
pub mod pipeline;
pub mod query;
pub mod regexp;
pub mod render;
pub mod script;
pub mod sort;
pub mod source_filter;
pub mod url_query;
