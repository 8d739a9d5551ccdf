//! The threads that help with [`Host::in_parallel`](crate::Host::in_parallel).

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Semaphore;

pub(super) struct Pool {
    threads: ThreadPool,
    /// A permit for each idle thread. Only those are asked to help, so no caller waits for another's work.
    idle: Semaphore,
}

impl Pool {
    /// The threads have the priority of the caller. `None` if the system has none to give.
    pub fn new(threads: usize) -> Option<Pool> {
        let built = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "parallel".into()).build();
        let built = built.inspect_err(|error| tracing::warn!(%error, "no threads to apply large epochs in parallel"));
        Some(Pool { threads: built.ok()?, idle: Semaphore::new(threads) })
    }

    /// Runs the job once for each number below `count`, on this thread and on those that are or fall idle.
    pub fn run(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        let next = AtomicUsize::new(0);
        let take = || Some(next.fetch_add(1, Relaxed)).filter(|&number| number < count);
        self.threads.in_place_scope(|scope| {
            while let Some(number) = take() {
                for permit in (number + 1..count).map_while(|_| self.idle.try_acquire().ok()) {
                    scope.spawn(move |_| {
                        std::iter::from_fn(take).for_each(job);
                        drop(permit);
                    });
                }
                job(number);
            }
        });
    }
}
