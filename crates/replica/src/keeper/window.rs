//! How many chunks of a [`copy`](super::copy) are asked for at a time.
//!
//! Too few leave the link idle. Too many queue in it, and the lender's searches wait behind them. So, as in TCP Vegas, the window
//! grows until chunks take longer than they did at best, and then keeps about one chunk's worth queued.

use std::ops::RangeInclusive;
use std::time::Duration;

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
