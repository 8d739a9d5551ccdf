//! Has a proposal die with its request, so that a write whose outcome is unknown never takes effect after a later one.
//!
//! Log time will not do, since it stands still in a stall, and neither will wall clocks, which need not agree. So each member puts
//! a [`Reading`] of its own clock in its replies. From those, a sender knows what that clock shows *at least* at any later moment.
//! Each copy of a proposal has a [`Lifetime`] in those terms, and the leader seals it only within that. So once a sender's own clock
//! has reached the end, the copy is either in a log, ahead of whatever is sent from then on, or never will be.
//!
//! A leader takes nothing whose lifetime does not name its clock, and its refusal has the reading that the next copy needs.
//! All this holds from cluster version 11. `testing/spec/src/lifetimes.rs` is its model.

use crate::{Intent, Proposal};
use epochal_model::Era;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::Instant;

/// No small copy lives for longer, whatever its request's timeout, so a process that stops need not wait for long. It is sent again meanwhile.
const LONGEST_LIFE: Duration = Duration::from_secs(5);
/// While the sender's clock gains a second, no other gains less. This is twice the margin that is assumed.
const SLOWEST_RATE: f64 = 0.98;
/// A clock may move in steps of this size.
const CLOCK_TICK: Duration = Duration::from_millis(1);
/// There is one for each member's process, and a machine that was replaced may still answer.
const CLOCKS_REMEMBERED: usize = 4;

/// What the clock of one process has shown.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub clock: Era,
    pub shown: Duration,
}

/// For how long one copy of a proposal may be sealed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lifetime {
    /// The least that each clock showed when it was sent.
    sent: Vec<Reading>,
    /// By the sender's clock.
    millis: u32,
    /// The same for those requests of a batch that have less.
    shorter: Vec<(u32, u32)>,
}

/// The times that a sender allows a proposal.
#[derive(Clone, Debug)]
pub struct Allowed {
    /// It is not sealed after this.
    pub seal_by: Instant,
    /// The same for each request of a batch, by number. One that is too late is left out, and [is told so](crate::Batch::late).
    pub requests: Vec<Instant>,
    /// Its verdict is awaited until this, which is no earlier.
    pub deadline: Instant,
}

impl Allowed {
    /// For one that may be sealed for as long as it is awaited.
    pub fn until(deadline: Instant) -> Allowed {
        Allowed { seal_by: deadline, requests: Vec::new(), deadline }
    }
}

/// The sender's side.
#[derive(Default)]
pub(crate) struct Lifetimes {
    /// Each with when it arrived. The clock that was last heard of comes first.
    readings: Vec<(Reading, Instant)>,
    /// Every small copy so far is dead by then.
    latest_end: Option<Instant>,
    /// The [`Allowed::seal_by`] of each large copy, which may be far off, until its proposal is [settled](Self::settle).
    large: Vec<Instant>,
    /// Every copy is dead by then, those to come included.
    last_call: Option<Instant>,
}

impl Lifetimes {
    /// Tells how much further on the clock is than was known.
    pub fn learn(&mut self, reading: Reading, now: Instant) -> Duration {
        let place = self.readings.iter().position(|(known, _)| known.clock == reading.clock);
        let known = place.map(|place| self.readings.remove(place));
        let gain = known.map_or(Duration::MAX, |known| reading.shown.saturating_sub(carry_on(known, now).shown));
        // A reply that was held up says less than an earlier one.
        self.readings.insert(0, known.filter(|_| gain.is_zero()).unwrap_or((reading, now)));
        self.readings.truncate(CLOCKS_REMEMBERED);
        gain
    }

    /// That of a copy which is about to be sent. `None` until some member has given a reading, as none does before version 11.
    pub fn begin(&mut self, allowed: &Allowed, is_large: bool, now: Instant) -> Option<Lifetime> {
        let end = self.bound(if is_large { allowed.seal_by } else { allowed.seal_by.min(now + LONGEST_LIFE) });
        if is_large {
            self.large.retain(|&seal_by| seal_by > now);
            self.large.push(allowed.seal_by);
        } else {
            self.latest_end = self.latest_end.max(Some(end));
        }
        let millis = |end: Instant| end.saturating_duration_since(now).as_millis().try_into().unwrap_or(u32::MAX);
        let shorter = (0..).zip(&allowed.requests).filter(|&(_, &own)| own < end);
        (!self.readings.is_empty()).then(|| Lifetime {
            sent: self.readings.iter().map(|&known| carry_on(known, now)).collect(),
            millis: millis(end),
            shorter: shorter.map(|(request, &own)| (request, millis(own))).collect(),
        })
    }

    /// Forgets the large copies of a proposal whose fate is known, so that none of them can change anything.
    pub fn settle(&mut self, copies: &[Instant]) {
        for copy in copies {
            if let Some(place) = self.large.iter().position(|seal_by| seal_by == copy) {
                self.large.swap_remove(place);
            }
        }
    }

    /// A moment, or the [last call](Self::end_all) if that is earlier.
    pub fn bound(&self, moment: Instant) -> Instant {
        self.last_call.map_or(moment, |last_call| moment.min(last_call))
    }

    /// Gives the moment at which all copies are dead, those to come included.
    pub fn end_all(&mut self, by: Instant) -> Instant {
        let last_call = self.bound(self.large.iter().copied().chain(self.latest_end).fold(by, Instant::max));
        *self.last_call.insert(last_call)
    }
}

fn carry_on((reading, arrived): (Reading, Instant), now: Instant) -> Reading {
    Reading { shown: reading.shown + now.saturating_duration_since(arrived).mul_f64(SLOWEST_RATE), ..reading }
}

/// A [`Lifetime`] by the leader's own clock.
#[derive(Debug, PartialEq)]
pub(crate) struct Ends {
    pub whole: Duration,
    requests: Vec<(u32, Duration)>,
}

impl Lifetime {
    /// `None` if its sender has not heard of this clock.
    pub fn by(&self, clock: Era) -> Option<Ends> {
        let sent = self.sent.iter().find(|reading| reading.clock == clock)?.shown;
        let end = |millis: u32| {
            sent.saturating_add(Duration::from_millis(millis.into()).mul_f64(SLOWEST_RATE)).saturating_sub(CLOCK_TICK)
        };
        let requests = self.shorter.iter().map(|&(request, millis)| (request, end(millis))).collect();
        Some(Ends { whole: end(self.millis), requests })
    }
}

impl Ends {
    /// Withdraws the requests of a batch whose time is up.
    pub fn leave_out_late(&self, proposal: &mut Proposal, now: Duration) {
        let Intent::Write(batch) = &mut proposal.intent else { return };
        let late = self.requests.iter().filter(|(request, end)| now >= *end && !batch.withdrawn.contains(request));
        batch.late.0 = late.map(|&(request, _)| request).collect();
        batch.keys.retain(|(request, _)| batch.late.0.binary_search(request).is_err());
        batch.withdrawn.extend(&batch.late.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const LEADER: Era = Era(1);

    fn having_read(shown: Duration, now: Instant) -> Lifetimes {
        let mut lifetimes = Lifetimes::default();
        lifetimes.learn(Reading { clock: LEADER, shown }, now);
        lifetimes
    }

    #[test]
    fn a_copy_is_dead_by_its_senders_deadline_though_the_leaders_clock_is_slow() {
        let began = Instant::now();
        let allowed = Allowed::until(began + 103 * SECOND);
        let lifetime = having_read(7 * SECOND, began).begin(&allowed, false, began + 100 * SECOND).unwrap();
        let end = lifetime.by(LEADER).unwrap().whole;
        assert!((107 * SECOND..7 * SECOND + (103 * SECOND).mul_f64(0.99)).contains(&end), "{end:?}");
        assert_eq!(lifetime.by(Era(2)), None);
    }

    #[test]
    fn a_reply_that_was_held_up_does_not_shorten_lives() {
        let began = Instant::now();
        let (mut lifetimes, later) = (having_read(7 * SECOND, began), began + 10 * SECOND);
        assert_eq!(lifetimes.learn(Reading { clock: LEADER, shown: 8 * SECOND }, later), Duration::ZERO);
        let lifetime = lifetimes.begin(&Allowed::until(later + SECOND), false, later).unwrap();
        assert!(lifetime.by(LEADER).unwrap().whole > 17 * SECOND);
    }

    #[test]
    fn the_last_call_waits_for_a_large_proposal_only_until_its_fate_is_known() {
        let began = Instant::now();
        let mut lifetimes = having_read(Duration::ZERO, began);
        let [settled, open] = [600, 60].map(|seconds| Allowed::until(began + seconds * SECOND));
        lifetimes.begin(&settled, true, began);
        lifetimes.begin(&open, true, began);
        lifetimes.settle(&[settled.seal_by]);
        assert_eq!(lifetimes.end_all(began + SECOND), open.seal_by);
    }

    #[test]
    fn the_last_call_waits_for_the_copies_that_are_on_their_way_and_bounds_the_rest() {
        let began = Instant::now();
        let (mut lifetimes, allowed) = (having_read(Duration::ZERO, began), Allowed::until(began + 3600 * SECOND));
        lifetimes.begin(&allowed, false, began);
        assert_eq!(lifetimes.end_all(began + SECOND), began + LONGEST_LIFE);
        let later = lifetimes.begin(&allowed, true, began + 4 * SECOND).unwrap();
        assert!(later.by(LEADER).unwrap().whole < LONGEST_LIFE);
    }
}
