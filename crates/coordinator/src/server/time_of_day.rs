//! Chooses the time of day that is sealed with an epoch of cluster version 7. No later epoch has one.
//!
//! Only gateways of the last release use it, as their searches' `now`, and ask for *ticks*: epochs with a time that suits
//! their clock. It is the leader's time, unless the first tick disagrees. Delete this when version 7 is no longer served.

use crate::{Intent, MAX_LEAD_OF_TICK};
use epochal_model::WallTime;

/// That of the epoch being sealed.
pub(super) struct TimeOfDay {
    pub time: WallTime,
    is_taken: bool,
}

impl TimeOfDay {
    pub fn new(clock: WallTime) -> TimeOfDay {
        TimeOfDay { time: clock, is_taken: false }
    }

    /// A tick that disagrees with an earlier one is left for the next epoch.
    pub fn admits(&mut self, intent: &Intent) -> bool {
        let Intent::Tick(wanted) = *intent else { return true };
        let will_do =
            |time: WallTime| (0..=MAX_LEAD_OF_TICK.as_millis() as i64).contains(&time.0.saturating_sub(wanted.0));
        if !std::mem::replace(&mut self.is_taken, true) && !will_do(self.time) {
            self.time = wanted;
        }
        will_do(self.time)
    }
}
