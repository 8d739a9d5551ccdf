//! Chooses the time of day that is sealed with an epoch, and is its searches' `now`.
//!
//! It is the leader's, unless the first tick comes from a clock that disagrees. So a gateway's searches keep to its own
//! clock, whoever else's is wrong.
//!
//! A gateway takes a time that is a little behind its clock. Such a time must not be before a write that has been
//! acknowledged, or a search for all that is dated up to `now` would miss that. So it is moved past the recent writes.
//! That only saves ticks: where it fails, the epoch [says so](crate::SealedTime), and no gateway takes its time early.

use crate::{Intent, MAX_LAG_OF_NOW, is_near};
use epochal_model::WallTime;
use std::{collections::VecDeque, time::Duration};

/// When each arrived, and when it was proposed by its gateway's clock. That gateway takes no time before an older one.
#[derive(Default)]
pub(super) struct RecentWrites(VecDeque<(Duration, WallTime)>);

impl RecentWrites {
    pub fn note_arrival(&mut self, intent: &Intent, now: Duration) {
        self.forget_old(now);
        if let Intent::Write(batch) = intent {
            self.0.extend(batch.proposed.0.map(|proposed| (now, proposed)));
        }
    }

    pub fn time_of_day(&mut self, clock: WallTime, now: Duration) -> TimeOfDay {
        self.forget_old(now);
        let mut writes = Vec::from_iter(self.0.iter().map(|&(_, proposed)| proposed));
        writes.sort_by_key(|time| time.0);
        TimeOfDay { time: move_past(&writes, clock), writes, is_taken: false }
    }

    fn forget_old(&mut self, now: Duration) {
        let old = self.0.partition_point(|&(arrived, _)| arrived + MAX_LAG_OF_NOW < now);
        self.0.drain(..old);
    }
}

/// That of the epoch being sealed.
pub(super) struct TimeOfDay {
    pub time: WallTime,
    /// In order.
    writes: Vec<WallTime>,
    is_taken: bool,
}

impl TimeOfDay {
    /// A tick that disagrees with an earlier one is left for the next epoch.
    pub fn admits(&mut self, intent: &Intent) -> bool {
        let Intent::Tick(wanted) = *intent else { return true };
        let will_do = |time| is_near(time, wanted, Duration::ZERO);
        if !std::mem::replace(&mut self.is_taken, true) && !will_do(self.time) {
            self.time = Some(move_past(&self.writes, wanted)).filter(|&time| will_do(time)).unwrap_or(wanted);
        }
        will_do(self.time)
    }
}

/// The first time from this one on that is not just before any write.
fn move_past(writes: &[WallTime], time: WallTime) -> WallTime {
    writes.iter().fold(time, |time, &write| if is_near(write, time, Duration::ZERO) { write } else { time })
}
