//! The traits of [`system`](crate::system), on the operating system. `sim` has their simulated counterparts.

#![expect(clippy::disallowed_methods, reason = "the real clock, randomness and threads live here")]

mod bus_errors;
mod congestion;
mod disk;
mod maps;
mod names;
mod parallel;
mod process;
mod reaper;
mod threads;
mod turns;
mod writeback;

pub(crate) use disk::{ReadOnlyDisk, RealDisk};
pub(crate) use maps::mapped_bytes;
pub(crate) use process::{RealProcess, tune};
pub(crate) use threads::pool_size;
pub use threads::runtime_within;
pub use turns::share_disk_through;
