//! When a gateway sends its one batch of an epoch off.
//!
//! A batch that left as soon as the last one was sealed would wait out a whole pause at the leader, and a request that
//! had just missed it would wait for two. So it leaves as late as it can, and as a rule still be staged before the next seal.
//! If staging is unusually slow, the leader waits a little for a gateway that writes steadily.

use crate::tuning::batches::STAGINGS_REMEMBERED;
use parking_lot::Mutex;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

/// How long the latest small batches took to be staged.
#[derive(Default)]
pub(super) struct Timing(Mutex<VecDeque<Duration>>);

impl Timing {
    pub fn observe(&self, staging: Duration) {
        let mut latest = self.0.lock();
        latest.push_front(staging);
        latest.truncate(STAGINGS_REMEMBERED);
    }

    /// Twice the median allows for the proposal's way to the leader, and for most stagings that are slower.
    pub fn departure(&self, next_seal: Instant) -> Option<Instant> {
        let mut latest = Vec::from(self.0.lock().clone());
        latest.sort();
        next_seal.checked_sub(2 * latest.get(latest.len() / 2).copied().unwrap_or_default())
    }
}

#[test]
fn one_slow_staging_does_not_make_later_batches_leave_early() {
    let timing = Timing::default();
    [3, 2, 4, 3, 200].into_iter().for_each(|millis| timing.observe(Duration::from_millis(millis)));
    let next_seal = Instant::now() + Duration::from_secs(1);
    assert_eq!(timing.departure(next_seal), Some(next_seal - Duration::from_millis(6)));
}
