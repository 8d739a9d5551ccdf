//! Estimates for how long a node's steps of searches have run, and how much of that they spent on a core.
//!
//! A thread's CPU time takes a system call to read, so only a sample of the stretches is timed.

use crate::Host;
use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// One stretch in so many is timed. It is a prime, so that searches of a few steps each do not keep time with it.
const SAMPLE: u32 = 17;

thread_local!(static SINCE_SAMPLE: Cell<u32> = const { Cell::new(0) });

/// What the steps on one node have taken since it started. Both figures are scaled up from the same stretches.
#[derive(Clone, Copy, Debug)]
pub struct StepTimes {
    /// The time that passed while they ran.
    pub elapsed: Duration,
    /// The same, without their threads' waits for a core or for the disk.
    pub cpu_time: Duration,
}

/// The nanoseconds of the stretches that were timed.
#[derive(Default)]
pub(crate) struct Sampled {
    elapsed: AtomicU64,
    cpu_time: AtomicU64,
}

impl Host {
    /// Runs a step of a search up to its next pause, and counts that in [`Host::step_times`].
    pub fn count_as_step<T>(&self, stretch: impl FnOnce() -> T) -> T {
        let is_timed = SINCE_SAMPLE.replace((SINCE_SAMPLE.get() + 1) % SAMPLE) == 0;
        let before = is_timed.then(|| (self.now(), self.process.thread_cpu_time()));
        let output = stretch();
        if let Some((began, used)) = before {
            let add = |sum: &AtomicU64, time: Duration| sum.fetch_add(time.as_nanos() as u64, Relaxed);
            add(&self.steps.cpu_time, self.process.thread_cpu_time().saturating_sub(used));
            add(&self.steps.elapsed, self.now().saturating_sub(began));
        }
        output
    }

    /// What all of those have taken. In a simulation that is no time.
    pub fn step_times(&self) -> StepTimes {
        let whole = |sum: &AtomicU64| Duration::from_nanos(sum.load(Relaxed)) * SAMPLE;
        StepTimes { elapsed: whole(&self.steps.elapsed), cpu_time: whole(&self.steps.cpu_time) }
    }
}

#[test]
#[expect(clippy::disallowed_methods, reason = "it needs a real thread that is off its core")]
fn computing_counts_in_both_times_and_waiting_in_one() {
    const TIME: Duration = Duration::from_millis(2);
    let folder = tempfile::tempdir().unwrap();
    let host = Host::real(folder.path()).unwrap();
    let compute = || {
        let end = host.process.thread_cpu_time() + TIME;
        while host.process.thread_cpu_time() < end {}
    };
    (0..SAMPLE).for_each(|_| host.count_as_step(compute));
    assert!(host.step_times().cpu_time >= TIME * SAMPLE);
    (0..SAMPLE).for_each(|_| host.count_as_step(|| std::thread::sleep(10 * TIME)));
    let StepTimes { elapsed, cpu_time } = host.step_times();
    assert!(elapsed > cpu_time + 2 * TIME * SAMPLE, "{elapsed:?} and {cpu_time:?}");
}
