//! Tells when the groups refuse so many reads that the whole cluster is overloaded.
//!
//! A group refuses what would lengthen its queue. If all of them do, reads never pile up at the gateway, and its
//! [`Backlog`](super::backlog::Backlog) sees nothing wrong.

use std::time::Duration;

/// The share is over about so many reads.
const READS_REMEMBERED: f64 = 128.0;
/// One busy group among many refuses less than this, and is no reason to refuse a write.
const MAX_SHARE: f64 = 0.25;
/// An older refusal says nothing of the present.
const MAX_AGE: Duration = Duration::from_millis(100);

/// How the latest reads have fared at the groups.
#[derive(Default)]
pub(crate) struct Refusals {
    share: f64,
    last_refusal: Duration,
    was_last_refused: bool,
}

impl Refusals {
    pub fn note_read(&mut self, is_refused: bool, now: Duration) {
        self.share += (f64::from(is_refused) - self.share) / READS_REMEMBERED;
        self.was_last_refused = is_refused;
        if is_refused {
            self.last_refusal = now;
        }
    }

    pub fn are_widespread(&self, now: Duration) -> bool {
        self.share > MAX_SHARE && now < self.last_refusal + MAX_AGE
    }

    /// Whether a read that arrived now would be refused. The last one stands for it, which gives the right share.
    pub fn would_refuse(&self, now: Duration) -> bool {
        self.was_last_refused && self.are_widespread(now)
    }
}
