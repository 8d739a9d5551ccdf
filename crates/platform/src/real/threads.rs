//! The threads beside the workers. Work that leaves a worker and the jobs of the disk each have a pool of their own, so
//! that no number of requests keeps a log from being synced.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

use super::pinning::unpin;
use crate::Host;

/// Each time that work leaves a worker, a thread is started unless one is idle. On a busy machine hundreds pile up, and the
/// allocator keeps megabytes for each.
const BUDGET_FOR_A_THREAD: usize = 16 << 20;
/// Half are for work that takes turns, and 16 for large requests. A worker whose thread has left needs one of the rest.
const MIN_THREADS: usize = 48;
const MAX_THREADS: usize = 512;
/// Idle threads are woken in turn, so a little work keeps them all unless they end soon. A larger node has room for them.
const MAX_BUDGET_TO_END_THREADS_EARLY: usize = 2 << 30;
const BRIEF_KEEP_ALIVE: Duration = Duration::from_millis(100);

static BUDGET: AtomicUsize = AtomicUsize::new(Host::USUAL_MEMORY);

/// Only its blocking threads are used.
pub(super) static JOBS: LazyLock<Runtime> = LazyLock::new(|| {
    let pool = within_budget(Builder::new_current_thread()).thread_name("job").build();
    pool.expect("a runtime without drivers needs nothing from the system")
});

/// Likewise. They are enough to keep a disk busy.
pub(crate) static PAGE_WAITERS: LazyLock<Runtime> = LazyLock::new(|| {
    let pool =
        Builder::new_current_thread().max_blocking_threads(32).on_thread_start(unpin).thread_name("paging").build();
    pool.expect("a runtime without drivers needs nothing from the system")
});

/// Begins the runtime of a process that has a memory budget of so many bytes.
pub fn runtime_within(budget: usize) -> Builder {
    BUDGET.store(budget, Relaxed);
    let mut runtime = within_budget(Builder::new_multi_thread());
    crate::polls::watch(&mut runtime);
    runtime
}

/// The most threads in each pool.
pub(crate) fn pool_size() -> usize {
    (BUDGET.load(Relaxed) / BUDGET_FOR_A_THREAD).clamp(MIN_THREADS, MAX_THREADS)
}

fn within_budget(mut runtime: Builder) -> Builder {
    runtime.max_blocking_threads(pool_size()).on_thread_start(unpin);
    if BUDGET.load(Relaxed) <= MAX_BUDGET_TO_END_THREADS_EARLY {
        runtime.thread_keep_alive(BRIEF_KEEP_ALIVE);
    }
    runtime
}
