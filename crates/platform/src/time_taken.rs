//! Tells work that is slow from work whose thread only had to wait for a core.
//!
//! A thread's CPU time takes a system call to read. So it is read after work that has taken long, and otherwise only now
//! and then.

#![expect(clippy::disallowed_methods, reason = "in a simulation no work takes long, so the readings are ignored")]

use std::cell::Cell;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// A stretch's CPU time may be understated by up to this much.
const MAX_AGE_OF_A_READING: Duration = Duration::from_millis(1);

thread_local! {
    /// When the thread's CPU time was last read, and what it was.
    static READING: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
    static MAJOR_FAULTS: Cell<libc::c_long> = const { Cell::new(0) };
}

/// How long some work took that did not pause.
#[derive(Clone, Copy, Debug)]
pub struct TimeTaken {
    /// For how long it kept a core busy.
    pub cpu_time: Duration,
    /// The same, or all the time that passed if it may have waited for pages from the disk.
    pub own_time: Duration,
    /// For how long, at least, it waited for pages or for a core.
    pub stalled: Duration,
}

impl TimeTaken {
    /// Does work, and measures it unless it ends within `negligible`.
    pub fn of<T>(negligible: Duration, work: impl FnOnce() -> T) -> (T, Option<TimeTaken>) {
        let began = Instant::now();
        let recent = READING.get().filter(|&(at, _)| began - at < MAX_AGE_OF_A_READING);
        let (read_at, used_before) = recent.unwrap_or_else(|| read_cpu_time(began));
        let output = work();
        let ended = Instant::now();
        let stretch = (ended - began > negligible).then(|| {
            let (_, used) = read_cpu_time(ended);
            let cpu_time = used.saturating_sub(used_before + (began - read_at));
            let stalled = (ended - began).saturating_sub(used.saturating_sub(used_before));
            TimeTaken { cpu_time, own_time: if has_paged_in() { ended - began } else { cpu_time }, stalled }
        });
        (output, stretch)
    }
}

pub(crate) fn thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

fn read_cpu_time(now: Instant) -> (Instant, Duration) {
    let reading = (now, thread_cpu_time());
    READING.set(Some(reading));
    reading
}

/// Whether this thread has waited for a page from the disk since it last asked.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn has_paged_in() -> bool {
    // SAFETY: the fields are plain integers, for which zero is valid, and the call writes only to them.
    let faults = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_majflt
    };
    MAJOR_FAULTS.replace(faults) != faults
}

/// Only Linux says.
#[cfg(not(target_os = "linux"))]
fn has_paged_in() -> bool {
    true
}

#[test]
fn computing_counts_and_being_off_the_core_does_not() {
    const TIME: Duration = Duration::from_millis(30);
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let compute = || {
        let end = cpu_time() + TIME;
        while cpu_time() < end {}
    };
    assert!(TimeTaken::of(Duration::MAX, || ()).1.is_none());
    assert!(TimeTaken::of(TIME / 2, compute).1.unwrap().cpu_time >= TIME - MAX_AGE_OF_A_READING);
    let asleep = TimeTaken::of(TIME / 2, || std::thread::sleep(TIME)).1.unwrap();
    assert!(asleep.cpu_time < TIME / 2 && asleep.stalled > TIME / 3);
}
