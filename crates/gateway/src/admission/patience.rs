//! Finds out whether refusing writes makes the others any quicker.
//!
//! A [`Backlog`](super::backlog::Backlog) lets in what finishes within a target time. If writes wait for one another, they then take
//! just that time, and as many finish as before. But they may be slow for a reason in which their number has no part, such as a
//! gateway that has lost half of its cores. Then each refusal lowers the rate, and so the limit, until nearly all are refused.
//!
//! So writes that miss the target although they are held to the limit are given more room. If they were not waiting for one another,
//! they take no longer for it, and the refusals end. If they were, they fill that room too, and lose it again. Writes that take over
//! [`TOLERABLE`] get none, since it would take little more to make them time out.

use crate::tuning::patience::{
    LOOK, LOOKS_FOR_PROOF, MARGIN, MARGIN_AT_THE_LEAST, MEMORY, PROOF_HOLDS, ROOM, TOLERABLE,
};
use std::time::Duration;

#[derive(Default)]
pub(super) struct Patience {
    /// Set while writes have more room, to when they last needed it.
    needed: Option<Duration>,
    /// The latest periods in which they were held to the limit.
    look: Span,
    /// In how many looks in a row that has kept them to the target.
    kept: u32,
    /// Until then, they are known to wait for one another. A miss is put down to a dip in the cluster's capacity, or to other gateways.
    proven_until: Duration,
}

/// What a backlog did in some time.
#[derive(Clone, Copy, Default)]
pub(super) struct Span {
    pub length: Duration,
    /// The sum over all requests of how long each was in hand.
    pub waited: Duration,
    /// The mean of how many came and how many finished, which differ while the backlog grows or shrinks.
    pub passed: f64,
}

/// How a backlog stands to its limit.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// Nothing is refused, and writes meet the target.
    Quick,
    /// They miss the target, and the limit has no part in that yet.
    Slow,
    /// Writes are let in only as others finish.
    Held,
    /// Likewise, and the limit can fall no further.
    HeldToTheLeast,
}

impl Patience {
    /// How many seconds' worth of writes may be in hand.
    pub fn room(&self, target: Duration) -> Duration {
        if self.needed.is_some() { ROOM } else { target }
    }

    pub fn observe(&mut self, period: Span, standing: Standing, target: Duration, now: Duration) {
        if standing == Standing::Quick {
            self.needed = self.needed.filter(|&needed| now < needed + MEMORY);
            (self.look, self.kept) = Default::default();
            return;
        }
        self.needed = self.needed.and(Some(now));
        if standing == Standing::Slow {
            return;
        }
        self.look.length += period.length;
        self.look.waited += period.waited;
        self.look.passed += period.passed;
        if self.look.length >= LOOK {
            let Span { waited, passed, .. } = std::mem::take(&mut self.look);
            // By Little's law.
            let latency = waited.div_f64(passed.max(1.0));
            let allowed =
                target.mul_f64(if standing == Standing::HeldToTheLeast { MARGIN_AT_THE_LEAST } else { MARGIN });
            self.judge(latency, allowed, now);
        }
    }

    fn judge(&mut self, latency: Duration, allowed: Duration, now: Duration) {
        let has_room = self.needed.is_some();
        self.kept = if !has_room && latency <= allowed { self.kept + 1 } else { 0 };
        if self.kept >= LOOKS_FOR_PROOF || (has_room && latency > TOLERABLE) {
            (self.needed, self.proven_until) = (None, now + PROOF_HOLDS);
        } else if allowed < latency && latency <= TOLERABLE && now >= self.proven_until {
            self.needed = Some(now);
        }
    }
}

#[cfg(test)]
mod tests;
