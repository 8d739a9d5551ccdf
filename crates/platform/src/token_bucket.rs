//! Holds work to a rate.

use std::{ops::Add, time::Duration};
use tokio::time::Instant;

/// A token bucket whose tokens are time. Work is charged what it would take at the rate, and that debt runs off as time passes.
/// It holds when all is paid, by the runtime's clock or by a [host's](crate::Host::now).
#[derive(Clone, Copy, Default)]
pub struct TokenBucket<Time = Instant>(pub Time);

impl<Time: Copy + Ord + Add<Duration, Output = Time>> TokenBucket<Time> {
    /// Adds to the debt, but does not raise it beyond `max_debt`.
    pub fn charge_at(&mut self, now: Time, time: Duration, max_debt: Duration) {
        self.0 = (self.0.max(now) + time).min(now + max_debt).max(self.0);
    }
}

impl TokenBucket<Duration> {
    /// How long new work has to wait, if at all.
    pub fn debt_at(self, now: Duration) -> Option<Duration> {
        (self.0 > now).then(|| self.0 - now)
    }
}

impl TokenBucket {
    /// How long new work has to wait, if it may be so far ahead of the rate.
    pub fn wait(self, burst: Duration) -> Duration {
        self.0.saturating_duration_since(Instant::now() + burst)
    }

    /// See [`TokenBucket::charge_at`].
    pub fn charge(&mut self, time: Duration, max_debt: Duration) {
        self.charge_at(Instant::now(), time, max_debt);
    }
}
