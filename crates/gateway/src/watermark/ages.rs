//! How old epochs are at least, by this gateway's clock. Unlike log time, that runs on while nothing is sealed.

use epochal_coordinator::KEY_TTL;
use epochal_model::Epoch;
use std::{collections::VecDeque, time::Duration};

/// Whole seconds of the host's clock, each with an epoch that had been confirmed by then. Both ascend.
#[derive(Default)]
pub(super) struct Ages(VecDeque<(u64, Epoch)>);

impl Ages {
    pub fn note(&mut self, confirmed: Epoch, now: Duration) {
        let second = now.as_secs() + 1;
        match self.0.back_mut() {
            Some((_, newest)) if *newest >= confirmed => {}
            Some((last, newest)) if *last >= second => *newest = confirmed,
            _ => self.0.push_back((second, confirmed)),
        }
        // There is one for a second at most, so these span a key's life.
        if self.0.len() as u64 > 2 * KEY_TTL.as_secs() {
            self.0.pop_front();
        }
    }

    pub fn confirmed_by(&self, time: Duration) -> Epoch {
        let older = self.0.partition_point(|&(second, _)| second <= time.as_secs());
        older.checked_sub(1).map_or(Epoch(0), |last| self.0[last].1)
    }
}
