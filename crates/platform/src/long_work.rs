//! Keeps long work from holding up the workers, which also carry heartbeats and epochs.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Handle, RuntimeFlavor};

/// So many bytes are scanned in about a millisecond.
const LONG_BYTES: usize = 512 << 10;
/// Copying or hashing is about this many times as fast as scanning.
const COPYING_SPEEDUP: usize = 8;

/// Runs work that is like scanning so many bytes. If that is long, it is done [`off_the_workers`].
#[inline]
pub fn in_proportion_to<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    if bytes > LONG_BYTES { off_the_workers(work) } else { work() }
}

/// Like [`in_proportion_to`], for work that only copies or hashes the bytes.
#[inline]
pub fn copying<T>(bytes: usize, work: impl FnOnce() -> T) -> T {
    in_proportion_to(bytes / COPYING_SPEEDUP, work)
}

/// Hands this worker's other tasks to another thread, and then does the work. It may borrow, unlike a job. In a
/// simulation, where work takes no time, it is simply done.
#[cold]
pub fn off_the_workers<T>(work: impl FnOnce() -> T) -> T {
    if has_other_threads() { tokio::task::block_in_place(work) } else { work() }
}

/// Does work, and tells for how long it kept a core busy. Unlike the time that passes, that leaves out what other
/// threads and processes ran meanwhile. It takes two system calls. In a simulation, work takes no time.
#[expect(clippy::disallowed_methods, reason = "a simulation ignores the reading")]
pub fn cpu_time_of<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let before = used();
    let output = work();
    (output, if has_other_threads() { used() - before } else { Duration::ZERO })
}

fn has_other_threads() -> bool {
    Handle::try_current().is_ok_and(|it| it.runtime_flavor() == RuntimeFlavor::MultiThread)
}
