//! When a call is sent to a second replica.
//!
//! A search makes some twenty calls, so a delay that one call in a thousand meets is that of one search in fifty. So the
//! slowest few are sent again, as in "The Tail at Scale" (Dean and Barroso, 2013), but only those that cost little. A step that turns out
//! to be dear says so, and from then on it moves only if its replica falls silent. Whichever copy loses is cancelled.
//!
//! When all replicas are slow, second copies only make them slower. So each call earns a credit, and a copy costs several.
//!
//! A replica that seems silent is pinged and asked last. Where round trips are slow because machines are busy, a fixed delay
//! would take more and more of them for silent. So it follows the round trips, as TCP's timeout does (RFC 6298).

use crate::tuning::hedging::{
    DEAR, HEDGE_COST, LATE_FETCHES_ONE_IN, LATE_STEPS_ONE_IN, MAX_HEDGE_DELAY, MIN_HEDGE_DELAY, MIN_LATENESS,
};
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// Many calls end in the same moment, so this is longer than TCP's memory.
const CALLS_REMEMBERED: u32 = 64;
/// Each call moves its bar by this part of itself, or by several times that if it is late.
const STEP: u32 = 512;
/// Enough for all the calls that are under way to a node when it freezes.
const MAX_CREDITS: u32 = 1000 * HEDGE_COST;
/// Calls that are only late leave so many for that.
const RESERVE: u32 = 900 * HEDGE_COST;

/// The calls that are sent again as soon as they are late.
#[derive(Clone, Copy)]
pub(super) enum Cheap {
    Fetch,
    Step,
}

pub(super) struct Hedging {
    /// The mean round trip, and the mean difference from that.
    mean: Duration,
    deviation: Duration,
    /// From when on a call is late, for each kind that is [`Cheap`].
    bars: [Duration; 2],
    credits: u32,
}

impl Default for Hedging {
    fn default() -> Hedging {
        Hedging {
            mean: Duration::ZERO,
            deviation: Duration::ZERO,
            bars: [MAX_HEDGE_DELAY / 4; 2],
            credits: MAX_CREDITS,
        }
    }
}

impl Hedging {
    pub fn note_round_trip(&mut self, round_trip: Duration) {
        // One that waited for a frozen node says nothing of the network.
        let round_trip = round_trip.min(MAX_HEDGE_DELAY / 2);
        let blend = |old: Duration, new: Duration| (old * (CALLS_REMEMBERED - 1) + new) / CALLS_REMEMBERED;
        self.deviation = blend(self.deviation, self.mean.abs_diff(round_trip));
        self.mean = blend(self.mean, round_trip);
    }

    /// How long a small request waits for a silent replica. Half of it is for the request, and half for a ping.
    pub fn delay(&self) -> Duration {
        (2 * (self.mean + 4 * self.deviation)).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    pub fn bar(&self, kind: Cheap) -> Duration {
        self.bars[kind as usize]
    }

    /// Is told of each call whether its first copy was late. The bar settles where one in so many is.
    pub fn note_lateness(&mut self, kind: Cheap, was_late: bool) {
        let (one_in, least) = match kind {
            Cheap::Fetch => (LATE_FETCHES_ONE_IN, MIN_LATENESS),
            Cheap::Step => (LATE_STEPS_ONE_IN, DEAR + MIN_LATENESS),
        };
        let bar = &mut self.bars[kind as usize];
        let moved = if was_late { *bar + *bar * (one_in - 1) / STEP } else { *bar - *bar / STEP };
        *bar = moved.clamp(least, MAX_HEDGE_DELAY);
    }

    pub fn earn(&mut self, credits: u32) {
        self.credits = MAX_CREDITS.min(self.credits + credits);
    }

    /// Whether another copy may be sent, of a call that is only late or of one that has waited for long.
    pub fn pay(&mut self, is_only_late: bool) -> bool {
        let may = self.credits >= HEDGE_COST + if is_only_late { RESERVE } else { 0 };
        self.credits -= if may { HEDGE_COST } else { 0 };
        may
    }
}

/// Returns once a call that was sent at this time is over the bar.
pub(super) async fn await_lateness(sent: Instant, bar: Duration) {
    let mut until = sent + bar;
    loop {
        sleep_until(until).await;
        let overslept = until.elapsed();
        if overslept <= MIN_LATENESS {
            return;
        }
        // It is this process that has stalled, and the reply is probably lying unread.
        until = Instant::now() + overslept.min(bar);
    }
}

#[test]
fn the_delay_grows_with_slow_round_trips_but_not_with_one_and_comes_back() {
    let mut hedging = Hedging::default();
    let mut after = |millis: &[u64], times: usize| {
        millis.repeat(times).into_iter().for_each(|millis| hedging.note_round_trip(Duration::from_millis(millis)));
        hedging.delay()
    };
    assert_eq!(after(&[1, 2], 200), MIN_HEDGE_DELAY);
    assert_eq!(after(&[10_000], 1), MIN_HEDGE_DELAY);
    assert!(after(&[2, 9], 200) > MIN_HEDGE_DELAY * 3 / 2);
    assert_eq!(after(&[5, 100], 200), MAX_HEDGE_DELAY);
    assert_eq!(after(&[1, 2], 200), MIN_HEDGE_DELAY);
}

#[test]
fn the_slowest_few_calls_are_late_and_at_most_a_tenth_are_sent_again_which_leaves_credits_for_a_frozen_node() {
    let mut hedging = Hedging::default();
    for call in 0..5000 {
        let was_late = Duration::from_micros(call * 37 % 100 * 100) > hedging.bar(Cheap::Fetch);
        hedging.note_lateness(Cheap::Fetch, was_late);
    }
    assert!((8000..10_000).contains(&hedging.bar(Cheap::Fetch).as_micros()));

    while hedging.pay(true) {}
    let is_sent_again = |_: &u32| {
        hedging.earn(1);
        hedging.pay(true)
    };
    assert_eq!((0..1000).filter(is_sent_again).count(), 100);
    assert!((0..900).all(|_| hedging.pay(false)));
}
