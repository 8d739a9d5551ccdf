//! Tells when the groups refuse so many reads that the whole cluster is overloaded.
//!
//! A group refuses what would lengthen its queue. If all of them do, reads never pile up at the gateway, and its
//! [`Backlog`](super::backlog::Backlog) sees nothing wrong.

use std::time::Duration;

/// A group refuses everything for a moment while its queue drains, so the reads of about this long are counted.
const MEMORY: Duration = Duration::from_secs(1);
/// Writes get all that they ask for until this share of the reads is refused. So however slight a surge of both is, the reads
/// that are done stay above four fifths of the capacity.
const MAX_SHARE: f64 = 0.2;
/// So few writes, in about as long, take nothing from the reads that is worth refusing them for.
const MIN_WRITES: f64 = 64.0;
/// A few refusals at a quiet gateway tell nothing of the cluster.
const MIN_REFUSED: f64 = 64.0;
const MAX_CREDIT: f64 = 8.0;
/// An older read says nothing of the present.
const MAX_AGE: Duration = Duration::from_millis(100);

/// How the latest reads have fared at the groups.
#[derive(Default)]
pub(crate) struct Refusals {
    reads: f64,
    refused: f64,
    /// Those that were let in meanwhile.
    writes: f64,
    last_read: Duration,
    /// How many more writes may be let in, for them to lose no less than the reads do.
    credit: f64,
}

impl Refusals {
    pub fn note_read(&mut self, is_refused: bool, now: Duration) {
        let kept = 1.0 / (1.0 + (now - self.last_read).div_duration_f64(MEMORY));
        self.reads = kept * self.reads + 1.0;
        self.refused = kept * self.refused + f64::from(is_refused);
        self.writes *= kept;
        self.last_read = now;
    }

    /// One has been let in, for whatever reason.
    pub fn note_write(&mut self) {
        self.writes += 1.0;
        self.credit -= 1.0;
    }

    pub fn are_widespread(&self, now: Duration) -> bool {
        self.refused > MIN_REFUSED.max(MAX_SHARE * self.reads) && now < self.last_read + MAX_AGE
    }

    /// Whether a write that has just arrived is one too many, if writes are to lose the same share as reads.
    pub fn refuses_write(&mut self, now: Duration) -> bool {
        if !self.are_widespread(now) || self.writes <= MIN_WRITES {
            self.credit = 1.0;
            return false;
        }
        self.credit = (self.credit + 1.0 - self.refused / self.reads).clamp(-MAX_CREDIT, MAX_CREDIT);
        self.credit < 1.0
    }
}
