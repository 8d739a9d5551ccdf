//! How many chunks of a [`copy`](super::copy) are asked for at a time.
//!
//! Too few leave the link idle. Too many queue in it, and the lender's searches wait behind them. So, as in TCP Vegas, the window
//! grows until a chunk takes longer than the quickest did, and then keeps about one chunk's worth queued.

use std::ops::RangeInclusive;
use std::time::Duration;

const MAX_CHUNKS: usize = 16;
const CHUNKS_QUEUED: RangeInclusive<f64> = 0.5..=1.25;

pub(super) struct Window {
    chunks: usize,
    quickest: Duration,
    /// How many chunks are still under way that were asked for before it last changed.
    outdated: usize,
}

impl Default for Window {
    fn default() -> Window {
        Window { chunks: 1, quickest: Duration::MAX, outdated: 0 }
    }
}

impl Window {
    pub fn chunks(&self) -> usize {
        self.chunks
    }

    /// Is told how long a full chunk took to come.
    pub fn observe(&mut self, took: Duration) {
        let took = took.max(Duration::from_micros(1));
        self.quickest = self.quickest.min(took);
        if self.outdated > 0 {
            self.outdated -= 1;
            return;
        }
        let queued = self.chunks as f64 * (1.0 - self.quickest.div_duration_f64(took));
        if !CHUNKS_QUEUED.contains(&queued) {
            self.outdated = self.chunks - 1;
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
        assert!(now < 26_000 && longest_wait <= 10, "with {latency} ms: {now} ms, and a wait of {longest_wait}");
    }
}
