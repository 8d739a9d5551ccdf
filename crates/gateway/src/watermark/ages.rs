//! How old epochs are at least, by gateways' clocks. Unlike log time, those run on while nothing is sealed.
//!
//! A gateway that was down or cut off has it from the others, by way of the members. All that they say is that an epoch
//! has already expired, which stays true however long it is on its way.

use epochal_coordinator::KEY_TTL;
use epochal_model::Epoch;
use std::{collections::VecDeque, time::Duration};

#[derive(Default)]
pub(super) struct Ages {
    pub confirmed: History,
    pub expired_elsewhere: History,
}

impl Ages {
    /// The newest epoch that is known to have been confirmed for as long as a key lasts, by this time.
    pub fn expired_by(&self, time: Duration) -> Epoch {
        let own = time.checked_sub(KEY_TTL).map_or(Epoch(0), |then| self.confirmed.at(then));
        own.max(self.expired_elsewhere.at(time))
    }
}

/// Times of the host's clock, each with the newest epoch of which something was known by then. Both ascend.
#[derive(Default)]
pub(super) struct History(VecDeque<(Duration, Epoch)>);

impl History {
    pub fn note(&mut self, epoch: Epoch, now: Duration) {
        match self.0.back_mut() {
            Some((_, newest)) if *newest >= epoch => {}
            Some(last) if last.0.as_secs() >= now.as_secs() => *last = (now.max(last.0), epoch),
            _ => self.0.push_back((now, epoch)),
        }
        // There is one for a second at most, so these span a key's life.
        if self.0.len() as u64 > 2 * KEY_TTL.as_secs() {
            self.0.pop_front();
        }
    }

    fn at(&self, time: Duration) -> Epoch {
        let older = self.0.partition_point(|&(noted, _)| noted <= time);
        older.checked_sub(1).map_or(Epoch(0), |last| self.0[last].1)
    }
}

/// It may be a retry that arrived in time, and has been held up since.
#[test]
fn a_request_is_not_judged_by_what_was_heard_after_its_arrival() {
    let mut ages = Ages::default();
    ages.expired_elsewhere.note(Epoch(7), Duration::from_millis(5200));
    ages.expired_elsewhere.note(Epoch(9), Duration::from_millis(6200));
    let expired = [5199, 5200, 6199, 6200].map(|millis| ages.expired_by(Duration::from_millis(millis)).0);
    assert_eq!(expired, [0, 7, 7, 9]);
}
