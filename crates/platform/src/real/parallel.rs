//! The threads that help with [`Host::in_parallel`](crate::Host::in_parallel).

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::{Mutex, RwLock};
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Semaphore;

pub(super) struct Pool {
    threads: ThreadPool,
    /// A permit for each idle thread. Only those are asked to help, so no caller waits for another's work.
    idle: Arc<Semaphore>,
}

impl Pool {
    /// The threads have the priority of the caller. `None` if the system has none to give.
    pub fn new(threads: usize) -> Option<Pool> {
        let built = ThreadPoolBuilder::new()
            .num_threads(threads)
            .thread_name(|_| "parallel".into())
            .start_handler(|_| super::pinning::unpin())
            .build();
        let built = built.inspect_err(|error| tracing::warn!(%error, "no threads to apply large epochs in parallel"));
        Some(Pool { threads: built.ok()?, idle: Semaphore::new(threads).into() })
    }

    /// Runs the job once for each number below `count`, on this thread and on those that are or fall idle. It waits only for helpers
    /// that have begun: on a busy machine the others get no core until long after all is done.
    #[allow(unsafe_code)]
    pub fn run(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        // SAFETY: the reference is used only under the lock's read guard, and is taken out under its write guard before this
        // returns. Nothing unwinds in between, as all panics are caught.
        let lent = unsafe { std::mem::transmute::<&(dyn Fn(usize) + Sync), Lent>(job) };
        let work = Arc::new(Work { job: RwLock::new(Some(lent)), count, next: 0.into(), panic: Mutex::default() });
        work.catching(|| {
            while let Some(number) = work.take() {
                for permit in (number + 1..count).map_while(|_| self.idle.clone().try_acquire_owned().ok()) {
                    let work = work.clone();
                    self.threads.spawn(move || (work.help(), permit).0);
                }
                job(number);
            }
        });
        *work.job.write() = None;
        if let Some(panic) = work.panic.lock().take() {
            resume_unwind(panic);
        }
    }
}

type Lent = &'static (dyn Fn(usize) + Sync);

/// What a caller shares with its helpers.
struct Work {
    /// `None` once the caller has returned.
    job: RwLock<Option<Lent>>,
    count: usize,
    next: AtomicUsize,
    panic: Mutex<Option<Box<dyn Any + Send>>>,
}

impl Work {
    fn take(&self) -> Option<usize> {
        Some(self.next.fetch_add(1, Relaxed)).filter(|&number| number < self.count)
    }

    fn help(&self) {
        let lent = self.job.read();
        if let Some(job) = *lent {
            self.catching(|| std::iter::from_fn(|| self.take()).for_each(job));
        }
    }

    fn catching(&self, part: impl FnOnce()) {
        if let Err(panic) = catch_unwind(AssertUnwindSafe(part)) {
            self.panic.lock().get_or_insert(panic);
        }
    }
}

#[test]
fn a_caller_does_not_wait_for_a_helper_that_has_yet_to_begin() {
    let pool = Pool::new(1).unwrap();
    // The only thread seems idle, and does nothing until the end.
    let (_release, released) = std::sync::mpsc::channel::<()>();
    pool.threads.spawn(move || _ = released.recv());
    let sum = AtomicUsize::new(0);
    pool.run(10, &|number| _ = sum.fetch_add(number, Relaxed));
    assert_eq!(sum.into_inner(), 45);
}

#[test]
fn a_caller_waits_for_a_helper_that_has_begun_and_gets_its_panic() {
    let (pool, both) = (Pool::new(1).unwrap(), std::sync::Barrier::new(2));
    let job = |number| {
        both.wait();
        if number == 1 {
            std::thread::sleep(std::time::Duration::from_millis(20));
            resume_unwind(Box::new(number));
        }
    };
    let panic = catch_unwind(AssertUnwindSafe(|| pool.run(2, &job))).unwrap_err();
    assert_eq!(panic.downcast_ref(), Some(&1_usize));
}
