//! Tells operators of a failure that no client may be waiting for: in the log, and in a metric to alert on.

use epochal_jobs::Step;
use std::fmt::Arguments;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A process has one gateway.
static FAILURES: AtomicU64 = AtomicU64::new(0);

pub fn raise(what: Arguments) {
    tracing::error!("{what}");
    repeat();
}

/// For a job's verdict. A gateway that was paused meets failures that the job has long left behind, and its verdict is not kept.
pub fn raise_once_kept(step: &Step, what: String) {
    step.once_kept(move || raise(format_args!("{what}")));
}

/// For a failure that goes on, and is in the log already.
pub fn repeat() {
    FAILURES.fetch_add(1, Relaxed);
}

pub fn count() -> u64 {
    FAILURES.load(Relaxed)
}
