//! When a read's call is late enough to be sent to another replica, though the first is not known to be silent.
//!
//! A search makes some twenty calls, so a delay that one call in a thousand meets is that of one search in fifty. So the
//! slowest few are sent again, as in "The Tail at Scale" (Dean and Barroso, 2013), and credits keep that to a tenth of all
//! calls however slow they get. A step that is only much work is not late, as its [`Pulse`] shows.

use crate::tuning::hedging::{MAX_HEDGE_DELAY, MIN_STRAGGLING, STRAGGLER_COST};
use epochal_platform::rpc::Pulse;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// Each call moves the bar by this part of itself, or by several times that if it is late.
const STEP: u32 = 512;
/// Enough for the calls that are under way to a node when it stalls.
const MAX_CREDITS: u32 = 100 * STRAGGLER_COST;

pub(super) struct Stragglers {
    one_in: u32,
    state: Mutex<State>,
}

struct State {
    /// For how long a call may be overdue.
    bar: Duration,
    credits: u32,
}

impl Stragglers {
    /// The bar settles where one call in so many is late.
    pub fn one_in(one_in: u32) -> Stragglers {
        Stragglers { one_in, state: Mutex::new(State { bar: MAX_HEDGE_DELAY / 4, credits: 0 }) }
    }

    /// Returns once a call that was sent at this time is late.
    pub async fn await_lateness(&self, sent: Instant, pulse: Option<Pulse>) {
        let bar = self.state.lock().bar;
        let limit = || pulse.as_ref().map_or(sent, |pulse| pulse.due(sent)) + bar;
        let mut until = limit();
        loop {
            sleep_until(until).await;
            let now = Instant::now();
            // If it is this process that has stalled, the reply is probably lying unread.
            let overslept = Some(now - until).filter(|&it| it > MIN_STRAGGLING).unwrap_or_default();
            until = limit().max(now + overslept.min(bar));
            if until <= now {
                return;
            }
        }
    }

    /// Is told of each call whether its first copy was late.
    pub fn observe(&self, was_late: bool) {
        let State { bar, credits } = &mut *self.state.lock();
        let moved = if was_late { *bar + *bar * (self.one_in - 1) / STEP } else { *bar - *bar / STEP };
        *bar = moved.clamp(MIN_STRAGGLING, MAX_HEDGE_DELAY);
        *credits = MAX_CREDITS.min(*credits + 1);
    }

    /// Whether another copy may be sent.
    pub fn pay(&self) -> bool {
        let mut state = self.state.lock();
        state.credits.checked_sub(STRAGGLER_COST).map(|left| state.credits = left).is_some()
    }
}

#[test]
fn the_slowest_few_calls_straggle_and_at_most_a_tenth_are_sent_again() {
    let stragglers = Stragglers::one_in(12);
    let bar = || stragglers.state.lock().bar;
    for call in 0..5000 {
        stragglers.observe(Duration::from_micros(call * 37 % 100 * 100) > bar());
    }
    assert!((8000..10_000).contains(&bar().as_micros()), "{:?}", bar());

    while stragglers.pay() {}
    let is_sent_again = |_: &u32| {
        stragglers.observe(true);
        stragglers.pay()
    };
    assert_eq!((0..1000).filter(is_sent_again).count(), 100);
}
