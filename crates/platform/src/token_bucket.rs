//! Holds work to a rate.

use std::time::Duration;
use tokio::time::Instant;

/// A token bucket whose tokens are time. Work is charged what it would take at the rate, and that debt runs off as time passes.
#[derive(Clone, Copy)]
pub struct TokenBucket {
    paid_until: Instant,
}

impl Default for TokenBucket {
    fn default() -> TokenBucket {
        TokenBucket { paid_until: Instant::now() }
    }
}

impl TokenBucket {
    /// How long new work has to wait, if it may be so far ahead of the rate.
    pub fn wait(self, burst: Duration) -> Duration {
        self.paid_until.saturating_duration_since(Instant::now() + burst)
    }

    /// Adds to the debt, but does not raise it beyond `max_debt`.
    pub fn charge(&mut self, time: Duration, max_debt: Duration) {
        let now = Instant::now();
        self.paid_until = (self.paid_until.max(now) + time).min(now + max_debt).max(self.paid_until);
    }
}
