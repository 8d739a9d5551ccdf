//! When a fetch is late enough to be sent to a second replica, though the first is not known to be silent.
//!
//! A page waits for the slowest of its partitions, so a delay that one call in a hundred meets is that of one page in
//! seven. A fetch is little work, and about as much as the last. So the slowest few are sent again, as in "The Tail at
//! Scale" (Dean and Barroso, 2013), and credits keep that to a tenth of all calls however slow they get.

use crate::tuning::hedging::{MAX_PATIENCE, MIN_STRAGGLING, STRAGGLER_COST, STRAGGLERS_ONE_IN};
use parking_lot::Mutex;
use std::time::Duration;

/// Each call moves the bar by this part of itself, or by several times that if it is late.
const STEP: u32 = 256;
/// Enough for the fetches that are under way to a node when it stalls.
const MAX_CREDITS: u32 = 100 * STRAGGLER_COST;

pub(super) struct Stragglers(Mutex<State>);

struct State {
    /// It settles where one call in [`STRAGGLERS_ONE_IN`] takes longer.
    bar: Duration,
    credits: u32,
}

impl Default for Stragglers {
    fn default() -> Stragglers {
        Stragglers(Mutex::new(State { bar: MAX_PATIENCE, credits: 0 }))
    }
}

impl Stragglers {
    /// A call that takes longer is a straggler.
    pub fn bar(&self) -> Duration {
        self.0.lock().bar
    }

    /// Is told how long a call took, from when its first copy was sent.
    pub fn observe(&self, took: Duration) {
        let State { bar, credits } = &mut *self.0.lock();
        let moved = if took > *bar { *bar + *bar * (STRAGGLERS_ONE_IN - 1) / STEP } else { *bar - *bar / STEP };
        *bar = moved.clamp(MIN_STRAGGLING, MAX_PATIENCE);
        *credits = MAX_CREDITS.min(*credits + 1);
    }

    /// Whether a second copy may be sent.
    pub fn pay(&self) -> bool {
        let mut state = self.0.lock();
        state.credits.checked_sub(STRAGGLER_COST).map(|left| state.credits = left).is_some()
    }
}

#[test]
fn the_slowest_few_calls_straggle_and_at_most_a_tenth_are_sent_again() {
    let stragglers = Stragglers::default();
    for call in 0..5000 {
        stragglers.observe(Duration::from_micros(call * 37 % 100 * 100));
    }
    assert!((8000..10_000).contains(&stragglers.bar().as_micros()), "{:?}", stragglers.bar());

    while stragglers.pay() {}
    let is_sent_again = |_: &u32| {
        stragglers.observe(Duration::from_secs(1));
        stragglers.pay()
    };
    assert_eq!((0..1000).filter(is_sent_again).count(), 100);
}
