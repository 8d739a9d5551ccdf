//! How fast the chunks of a [`copy`](super::copy) are asked for.
//!
//! Too few at a time leave the link idle, and too many only queue in it. So, as in TCP Vegas, the [`Window`] grows until chunks take
//! longer than they did at best, and then keeps about one chunk's worth queued.
//!
//! But the lender is one of only two replicas that answer. So the borrower keeps sending it a *probe*, which crosses the same link and
//! waits in the same line as a search would. While probes are late, it leaves a [`Gap`] between chunks, much as in LEDBAT (RFC 6817).

use std::ops::RangeInclusive;
use std::time::Duration;

pub(super) const PROBE_EVERY: Duration = Duration::from_millis(20);
/// Probes may take so much longer than the quickest. That is less than has a replica decline a step.
const MAX_QUEUEING: Duration = Duration::from_millis(5);
const PROBES_IN_THE_MEAN: u32 = 4;
/// The longest gap on a fast link, which leaves 40 MB a second. On a slow one, it is twice as long as a chunk takes.
const MAX_GAP: Duration = Duration::from_millis(25);
/// The gap grows by this share of its longest with each late probe, and shrinks by that with each other. But a copy begins with the
/// longest, which shrinks as fast as it would grow until some probe is late.
const GROWTH: f64 = 0.25;
const DECLINE: f64 = 0.02;
/// A copy gives way only while it is on course to be done in this time. Its set has no spare replica until then, and its lender has to
/// keep the log.
const MAX_COPY_TIME: Duration = Duration::from_secs(480);

const MAX_CHUNKS: usize = 16;
const CHUNKS_QUEUED: RangeInclusive<f64> = 0.75..=1.75;
/// Times are means of so many chunks. By the one quickest chunk, an erratic link would always seem to have a queue.
const CHUNKS_TIMED: u32 = 16;

pub(super) struct Window {
    chunks: usize,
    quickest: Duration,
    /// The chunks that have come since it was last revised, and the sum of their times.
    timed: (u32, Duration),
}

impl Default for Window {
    fn default() -> Window {
        Window { chunks: 1, quickest: Duration::MAX, timed: Default::default() }
    }
}

impl Window {
    pub fn chunks(&self) -> usize {
        self.chunks
    }

    /// Is told how long a full chunk took to come.
    pub fn observe(&mut self, took: Duration) {
        self.timed = (self.timed.0 + 1, self.timed.1 + took.max(Duration::from_micros(1)));
        if self.timed.0 < CHUNKS_TIMED {
            return;
        }
        let mean = std::mem::take(&mut self.timed).1 / CHUNKS_TIMED;
        self.quickest = self.quickest.min(mean);
        let queued = self.chunks as f64 * (1.0 - self.quickest.div_duration_f64(mean));
        if !CHUNKS_QUEUED.contains(&queued) {
            let chunks = if queued < *CHUNKS_QUEUED.start() { self.chunks + 1 } else { self.chunks - 1 };
            self.chunks = chunks.clamp(1, MAX_CHUNKS);
        }
    }
}

/// The time from asking for one full chunk to asking for the next.
pub(super) struct Gap {
    quickest_probe: Duration,
    queueing: Duration,
    quickest_chunk: Option<Duration>,
    /// Of the longest.
    share: f64,
    has_been_late: bool,
}

impl Default for Gap {
    fn default() -> Gap {
        Gap {
            quickest_probe: Duration::MAX,
            queueing: Duration::ZERO,
            quickest_chunk: None,
            share: 1.0,
            has_been_late: false,
        }
    }
}

impl Gap {
    pub fn observe_probe(&mut self, took: Duration) {
        self.quickest_probe = self.quickest_probe.min(took);
        // One stall is not a queue.
        let queueing = (took - self.quickest_probe).min(3 * MAX_QUEUEING);
        self.queueing = (self.queueing * (PROBES_IN_THE_MEAN - 1) + queueing) / PROBES_IN_THE_MEAN;
        let is_late = self.queueing > MAX_QUEUEING;
        self.has_been_late |= is_late;
        let decline = if self.has_been_late { DECLINE } else { GROWTH };
        self.share = (self.share + if is_late { GROWTH } else { -decline }).clamp(0.0, 1.0);
    }

    pub fn observe_chunk(&mut self, took: Duration) {
        self.quickest_chunk = Some(self.quickest_chunk.map_or(took, |quickest| quickest.min(took)));
    }

    /// For a copy that has fetched this share of its bytes in so long.
    pub fn length(&self, fetched: f64, time: Duration) -> Duration {
        if time > MAX_COPY_TIME.mul_f64(fetched) {
            return Duration::ZERO;
        }
        let on_the_link = self.quickest_chunk.unwrap_or_default().saturating_sub(self.quickest_probe);
        MAX_GAP.max(2 * on_the_link).mul_f64(self.share)
    }
}

#[test]
fn a_copy_gives_way_while_probes_are_late_and_it_is_on_schedule() {
    let millis = Duration::from_millis;
    for (chunk_takes, longest) in [(32, 25), (130, 200)] {
        let mut gap = Gap::default();
        gap.observe_chunk(millis(chunk_takes));
        let mut after = |probes, took| {
            (0..probes).for_each(|_| gap.observe_probe(millis(took)));
            [100, 300].map(|seconds| gap.length(0.5, Duration::from_secs(seconds)).as_millis())
        };
        assert_eq!([after(4, 30), after(1, 3000), after(10, 30)], [[0, 0]; 3]);
        assert_eq!([after(10, 40), after(60, 30)], [[longest, 0], [0, 0]]);
    }
}

#[test]
fn a_link_is_kept_busy_with_a_short_queue_whatever_its_latency() {
    // It carries a chunk in 5 ms.
    for latency in [0, 3, 20, 60] {
        let (mut window, mut under_way) = (Window::default(), std::collections::VecDeque::new());
        let (mut now, mut link_is_free, mut longest_wait) = (0_u64, 0_u64, 0);
        for _ in 0..5000 {
            while under_way.len() < window.chunks() {
                longest_wait = longest_wait.max(link_is_free.saturating_sub(now));
                link_is_free = link_is_free.max(now) + 5;
                under_way.push_back((now, link_is_free + latency));
            }
            let asked;
            (asked, now) = under_way.pop_front().unwrap();
            window.observe(Duration::from_millis(now - asked));
        }
        assert!(now < 28_000 && longest_wait <= 15, "with {latency} ms: {now} ms, and a wait of {longest_wait}");
    }
}
