//! The traits of [`system`](crate::system), on the operating system. `sim` has their simulated counterparts.

#![expect(clippy::disallowed_methods, reason = "the real clock, randomness and threads live here")]

mod bus_errors;
mod congestion;
mod disk;
mod ending;
mod maps;
mod names;
mod parallel;
mod pinning;
mod privacy;
mod process;
mod reaper;
mod spare_cores;
mod threads;
mod turns;
mod writeback;

pub(crate) use disk::{ReadOnlyDisk, RealDisk};
pub use ending::{exit_promptly, hasten_holder_of};
pub(crate) use maps::mapped_bytes;
pub use pinning::{allowed_cores, pin_workers_to};
pub(crate) use pinning::{leave_core_of_worker, take_core_of_worker};
pub use privacy::{close_to_others, make_files_private};
pub use process::uptime;
pub(crate) use process::{RealProcess, tune};
pub use threads::runtime_within;
pub(crate) use threads::{PAGE_WAITERS, pool_size};
pub use turns::share_disk_through;
