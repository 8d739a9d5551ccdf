//! Slows the source's writes down while following them leaves a live reindex no time to get on. It would never end otherwise.

use std::time::Duration;

/// It is left so long to get over a surge or a fault by itself.
const GRACE: Duration = Duration::from_secs(20);
/// The changes of a longer step could not be copied while writes are held for the switch.
pub const LONGEST_STEP: Duration = Duration::from_secs(1);
const LEAST_DELAY: Duration = Duration::from_millis(50);
/// The leader delays no write for longer. A job that asks for more has bulks rationed, the more strictly the more that is.
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const MOST_DELAY: Duration = Duration::from_secs(16);

#[derive(Default)]
pub struct Brake {
    /// The time of the steps that were swamped, less that of the others since.
    swamped_for: Duration,
    delay: Duration,
}

impl Brake {
    /// Takes note of a step. Gives the delay to ask for, unless there is none and has been none.
    pub fn after(&mut self, took: Duration, is_swamped: bool, may_ease: bool) -> Option<Duration> {
        let former = self.delay;
        self.swamped_for =
            if is_swamped { (self.swamped_for + took).min(2 * GRACE) } else { self.swamped_for.saturating_sub(took) };
        if is_swamped && self.swamped_for > GRACE {
            // Rationing has bulks refused, so it begins later and tightens slowly.
            let rationed = if self.swamped_for == 2 * GRACE { former * 3 / 2 } else { former };
            self.delay = (2 * former).clamp(LEAST_DELAY, LONGEST_WAIT).max(rationed).min(MOST_DELAY);
        } else if may_ease {
            self.delay = former.saturating_sub(if former > LONGEST_WAIT { former / 16 } else { LEAST_DELAY });
        }
        self.to_ask_for(former)
    }

    /// The same for a step that found no room for its writes. Unless its source is busy, other indexes have taken that.
    pub fn after_stall(&mut self, is_busy: bool) -> Option<Duration> {
        let former = self.delay;
        *self = if is_busy {
            Brake { swamped_for: 2 * GRACE, delay: (2 * former).clamp(LONGEST_WAIT, MOST_DELAY) }
        } else {
            Brake::default()
        };
        self.to_ask_for(former)
    }

    fn to_ask_for(&self, former: Duration) -> Option<Duration> {
        (former + self.delay > Duration::ZERO).then_some(self.delay)
    }
}
