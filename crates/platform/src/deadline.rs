//! When work must stop.

use std::time::Duration;

use tokio::time::Instant;

/// A timer can end a task only where it waits. Work that computes for long takes one of these, and looks at it now and
/// then. Any thread may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Deadline(Instant);

impl Deadline {
    /// At that instant.
    pub fn at(instant: Instant) -> Deadline {
        Deadline(instant)
    }

    /// So long from now. Clocks differ, so a deadline travels to another node as the time that is [left](Self::left).
    pub fn after(time: Duration) -> Deadline {
        const FAR: Duration = Duration::from_secs(24 * 60 * 60);
        Deadline(Instant::now() + time.min(FAR))
    }

    /// For a timer.
    pub fn instant(self) -> Instant {
        self.0
    }

    /// Zero once it has passed.
    pub fn left(self) -> Duration {
        self.0 - Instant::now()
    }

    /// This costs one reading of the clock.
    pub fn has_passed(self) -> bool {
        self.left().is_zero()
    }
}
