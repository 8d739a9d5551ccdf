//! Everything that a node takes from the outside world: time, randomness, tasks, disk and network.
//!
//! A [`Host`] is one process's view of that world. It gives out a [`Dir`] for files, on which a [`Wal`] keeps numbered
//! records, and [`rpc`] lets it call other processes. A host is either real or, with the `sim` feature, one of many in
//! a simulated world that replays exactly from a seed. The two part ways only at the level of system calls, so the
//! simulator runs the same file formats, framing and failure detection as production.
//!
//! This crate knows nothing about search, epochs or replication.

mod arrival;
mod backoff;
mod damage;
mod deadline;
mod dir;
mod disk_claims;
mod envelope;
mod host;
pub mod huge_pages;
mod in_place;
mod long_work;
pub mod paging;
mod polls;
mod real;
pub mod rpc;
mod shares;
mod side_by_side;
#[cfg(feature = "sim")]
pub mod sim;
mod step_times;
mod system;
mod time_taken;
pub mod tls;
mod token_bucket;
mod wal;

pub use arrival::{has_hung_up, is_backed_up, is_drained, since_arrival, since_sending};
pub use backoff::Backoff;
pub use damage::is_damage;
pub use deadline::Deadline;
pub use dir::{Dir, FileWriter, decode_saved};
pub use disk_claims::{DiskClaim, DiskClaims, WriteClaim};
pub use host::{Host, Task};
pub use long_work::{copying, in_proportion_to, in_turn, off_the_workers};
pub use real::{allowed_cores, exit_promptly, hasten_holder_of, pin_workers_to};
pub use real::{close_to_others, make_files_private, runtime_within, share_disk_through, uptime};
pub use shares::{Share, Shares};
pub use side_by_side::SideBySide;
pub use step_times::StepTimes;
pub use time_taken::TimeTaken;
pub use token_bucket::TokenBucket;
pub use wal::{Stretch, Wal};
