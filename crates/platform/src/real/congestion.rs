//! Tells when the disk is *congested*: it is being sent all that it can take, so that the logs' syncs wait in its queue.
//!
//! An edit waits for three of those in a row. So merges then give way to them, much as a background transfer gives way on a
//! network (LEDBAT, RFC 6817). Each process goes by its own logs, so those that share a disk need not know of each other.

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use std::{fs, io};

use parking_lot::Mutex;

/// What a log's sync may take beyond twice the quickest.
const MAX_QUEUEING: Duration = Duration::from_millis(8);
/// The mean goes by about so many of the latest syncs.
const SYNCS_IN_THE_MEAN: u32 = 16;
/// A log that has not been synced for so long is not waiting.
const IDLE: Duration = Duration::from_millis(900);
/// The quickest sync is that of this period and the one before, since a disk can change.
const PERIOD: Duration = Duration::from_secs(300);
/// What relieves the disk goes on for so long, or it would only make the congestion come and go.
const AFTERMATH: Duration = Duration::from_secs(10);
/// A node's merges rest for so many times as long as their last step took. The more nodes merge, the longer each thus rests.
const RESTS_FOR_A_SYNC: u32 = 10;
/// So each always gets on, at some 8 MB a second.
const MAX_REST: Duration = Duration::from_millis(250);

pub(super) static DISK: Mutex<Congestion> = Mutex::new(Congestion::new());

/// How long a sync takes, less this thread's waits for a core. It is woken several times, so on a full machine those waits
/// would pass for a queue at the disk, and compressing the logs would then make the machine fuller still.
pub(super) fn time_on_the_disk(sync: impl FnOnce() -> io::Result<()>) -> io::Result<Duration> {
    let (began, before) = (Instant::now(), time_without_a_core());
    sync()?;
    let waited = before.and_then(|before| time_without_a_core()?.checked_sub(before));
    Ok(began.elapsed().saturating_sub(waited.unwrap_or_default()))
}

fn time_without_a_core() -> Option<Duration> {
    scheduling_times().map(|(_, waited)| waited)
}

/// For how long in all this thread has run, and for how long it has been ready to, if the system tells.
pub(super) fn scheduling_times() -> Option<(Duration, Duration)> {
    thread_local!(static COUNTS: Option<fs::File> = fs::File::open("/proc/thread-self/schedstat").ok());
    let mut line = [0; 64];
    let len = COUNTS.with(|counts| counts.as_ref()?.read_at(&mut line, 0).ok())?;
    // A kernel that does not count gives zeros, also for the thread's turns on a core.
    let mut counts = str::from_utf8(&line[..len]).ok()?.split_whitespace().map(|count| count.parse().ok());
    let (ran, waited, turns) = (counts.next()??, counts.next()??, counts.next()??);
    (turns > 0).then(|| (Duration::from_nanos(ran), Duration::from_nanos(waited)))
}

pub(super) struct Congestion {
    mean: Duration,
    /// Of the last period and of this one, and when that began.
    quickest: [Duration; 2],
    period_began: Option<Instant>,
    /// When it was last found congested, and whether it was by the latest sync.
    found: Option<(Instant, bool)>,
}

impl Congestion {
    const fn new() -> Congestion {
        Congestion { mean: Duration::ZERO, quickest: [Duration::MAX; 2], period_began: None, found: None }
    }

    pub fn note_sync_of_a_log(&mut self, took: Duration, now: Instant) {
        if now > *self.period_began.get_or_insert(now) + PERIOD {
            (self.quickest, self.period_began) = ([self.quickest[1], Duration::MAX], Some(now));
        }
        self.quickest[1] = self.quickest[1].min(took);
        let usual = 2 * self.quickest[0].min(self.quickest[1]) + MAX_QUEUEING;
        // One stall, as when the process was paused, is not a queue.
        self.mean = (self.mean * (SYNCS_IN_THE_MEAN - 1) + took.min(8 * usual)) / SYNCS_IN_THE_MEAN;
        self.found = if self.mean > usual { Some((now, true)) } else { self.found.map(|(at, _)| (at, false)) };
    }

    pub fn has_lately_been_found(&self, now: Instant) -> bool {
        self.found.is_some_and(|(at, _)| now < at + AFTERMATH)
    }

    /// For merges, whose last step took so long to be sent.
    pub fn rest_after(&self, took: Duration, now: Instant) -> Duration {
        match self.found {
            Some((at, true)) if now < at + IDLE => (took * RESTS_FOR_A_SYNC).min(MAX_REST),
            _ => Duration::ZERO,
        }
    }
}

#[test]
fn a_disk_is_congested_while_syncs_take_far_longer_than_they_can_however_slow_it_is() {
    let millis = Duration::from_millis;
    for quickest in [1, 40] {
        let (mut disk, mut now) = (Congestion::new(), Instant::now());
        let mut after = |syncs, took| {
            for _ in 0..syncs {
                now += millis(took);
                disk.note_sync_of_a_log(millis(took), now);
            }
            assert!(disk.rest_after(millis(5), now + IDLE).is_zero());
            (disk.rest_after(millis(5), now), disk.has_lately_been_found(now))
        };
        assert_eq!(after(100, quickest), (Duration::ZERO, false));
        assert_eq!(after(1, 3000), (Duration::ZERO, false));
        assert_eq!(after(30, 4 * quickest + 20), (millis(50), true));
        assert_eq!(after(30, quickest), (Duration::ZERO, true));
        assert_eq!(after(10_000, quickest), (Duration::ZERO, false));
    }
}
