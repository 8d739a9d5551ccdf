//! Exact searches over postings that are split by term, moving as few of them as possible.
//!
//! There are three entry points, one for each kind of node:
//!
//! - On a partition, the [`Indexer`] turns changed documents into each group's changes.
//! - On a gateway, [`search`] plans a search and sends [`Step`]s to the [`Groups`].
//! - On a group's replica, [`answer`] does one step against a snapshot.
//!
//! # How a search runs
//!
//! ```text
//! "oak" and "table" and not "vintage", price under 90, by rank
//!
//!   group of "oak"             group of "vintage"          group of "table"
//!   drive: the newest  ---->   probe, and drop     ---->   probe; check liveness and price;   ---->  a page
//!   16,384 postings            those that have it          count, rank and aggregate
//! ```
//!
//! - A *list* is the postings of some terms on one group, or of one hot term that is *split* over several. A split
//!   list drives from each of its groups, and a batch that is to be probed against it is dealt out among them.
//! - A *cover* is a set of lists such that every match is in one of them: the rarest word if all are required, or
//!   every word if any will do. Each list of the cover *drives* one *pass*.
//! - A pass is a series of *trips*. A trip takes a *batch* of candidates along a route, making one *visit* to each
//!   group that has a list to *probe*. Until every list is known, the query is true, false or undecided of a
//!   candidate, and the candidate travels on unless it is false.
//! - Groups send a long driver's trips on to each other, as a [`Journey`], and the gateway hears only how they end.
//! - The last visit is to a group that is sure to have each match's row, and so its columns. It returns a *harvest*:
//!   a count, the best hits and the buckets.
//! - The last hit of a full page is the *bar*. Once nothing more needs counting, only candidates that might clear
//!   the bar move, and whole blocks and passes are skipped by their bounds.
//! - The gateway chooses drivers by [`Estimates`] that it has kept from earlier searches. Visits *measure* their lists
//!   exactly on the way, which gives scores their weights, and a driver that is far longer than thought is *declined*.
//!
//! A scored search for any of several words first *gathers* its short lists on the gateway, from all groups at once.
//!
//! A query with phrases, fuzzy words or synonyms is first *rewritten* into one without, by searches of its own.
//!
//! Steps are stateless and speak only of terms and [`Seq`](epochal_model::Seq)s, which mean the same on every
//! replica. So any step may go to any replica, or to two, and the result is the same.
//!
//! This crate does no I/O, and knows nothing of JSON, nodes or retries.

mod arithmetic;
mod batch;
mod buckets;
mod condition;
mod gateway;
mod group;
mod indexer;
mod journey;
mod order;
mod packing;
mod score;
mod spelling;
mod step;
#[cfg(test)]
mod tests;

pub use gateway::{Estimates, FEW_POSTINGS, Groups, Profile, Watched, escort, holders, occurrences, search};
pub use group::answer;
pub use indexer::Indexer;
pub use journey::{Journey, Log, Next};
pub use spelling::Speller;
pub use step::{Answer, Step};
