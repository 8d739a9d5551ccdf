//! Jobs: requests that take many steps, go on after their clients have left, and survive their gateway.
//!
//! A kind of job implements [`Job`]. It says how to take one step from a *cursor* to the next. The runner does the rest:
//! it keeps each cursor in the coordinator, paces the steps, tries them again, obeys `_cancel` and `_rethrottle`, and
//! resumes the jobs whose gateway has gone. Another crate adds a kind with [`Jobs::add_kind`], and its endpoint calls
//! [`Jobs::run`].
//!
//! A job that reads changes first asks to [follow](epochal_gateway::JobEffect::Follow) its indexes, and then calls
//! [`Reader::changes`](epochal_gateway::Reader::changes), as the endpoint `_changes` does.
//!
//! All time, randomness and tasks come from the gateway's host, so this crate runs in the simulator.

// To show that a job's future is `Send`, the compiler follows it down through a whole search.
#![recursion_limit = "256"]

mod by_query;
mod changes;
mod delays;
mod fractions;
mod job;
mod live;
mod route;
mod run;
mod runner;
mod step;
mod tasks;

pub use delays::{Delay, Delays};
pub use job::{Job, Stage};
pub use runner::Jobs;
pub use step::Step;
pub use tasks::{CONTINUOUS_BACKUP, FOLLOWER, id_of as id_of_task, name_of as name_of_task, status_of};
