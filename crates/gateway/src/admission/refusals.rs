//! Tells when the groups refuse so many reads that the whole cluster is overloaded.
//!
//! A group refuses what would lengthen its queue. If all of them do, reads never pile up at the gateway, and its
//! [`Backlog`](super::backlog::Backlog) sees nothing wrong.

use std::time::Duration;

/// A group refuses everything for a moment while its queue drains, so the reads of about this long are counted.
const MEMORY: Duration = Duration::from_secs(1);
/// Below this, the reads alone may be too many, and refusing writes would not help them. Above it they are being shut out.
const MAX_SHARE: f64 = 0.75;
/// A few refusals at a quiet gateway tell nothing of the cluster.
const MIN_REFUSED: f64 = 64.0;
/// An older read says nothing of the present.
const MAX_AGE: Duration = Duration::from_millis(100);

/// How the latest reads have fared at the groups.
#[derive(Default)]
pub(crate) struct Refusals {
    reads: f64,
    refused: f64,
    last_read: Duration,
    was_last_refused: bool,
}

impl Refusals {
    pub fn note_read(&mut self, is_refused: bool, now: Duration) {
        let kept = 1.0 / (1.0 + (now - self.last_read).div_duration_f64(MEMORY));
        self.reads = kept * self.reads + 1.0;
        self.refused = kept * self.refused + f64::from(is_refused);
        self.last_read = now;
        self.was_last_refused = is_refused;
    }

    pub fn are_widespread(&self, now: Duration) -> bool {
        self.refused > MIN_REFUSED.max(MAX_SHARE * self.reads) && now < self.last_read + MAX_AGE
    }

    /// Whether a read that arrived now would be refused. The last one stands for it, which gives the right share.
    pub fn would_refuse(&self, now: Duration) -> bool {
        self.was_last_refused && self.are_widespread(now)
    }
}
