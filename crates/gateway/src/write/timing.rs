//! When a gateway sends its one batch of an epoch off.
//!
//! A batch that left as soon as the last one was sealed would wait out a whole pause at the leader, and a request that
//! had just missed it would wait for two. So it leaves as late as it can, and still be staged before the next seal.

use crate::tuning::batches::DECAY;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// The longest that a small batch has lately taken to be staged.
#[derive(Default)]
pub(super) struct Timing(Mutex<Duration>);

impl Timing {
    pub fn observe(&self, staging: Duration) {
        let mut longest = self.0.lock();
        *longest = staging.max(longest.mul_f64(DECAY));
    }

    /// As long again is allowed for the proposal's way to the leader, and for a staging that is slower still.
    pub fn departure(&self, next_seal: Instant) -> Option<Instant> {
        next_seal.checked_sub(2 * *self.0.lock())
    }
}
