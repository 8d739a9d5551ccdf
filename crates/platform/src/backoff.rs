//! The one policy for retries.

use std::time::Duration;

/// Pauses that double with each failure, from the first of these to the second.
#[derive(Clone, Copy)]
pub struct Backoff(pub Duration, pub Duration);

impl Backoff {
    /// The pause after another failure.
    pub fn pause(&mut self) -> Duration {
        let next = self.1.min(self.0.saturating_mul(2));
        std::mem::replace(&mut self.0, next)
    }
}
