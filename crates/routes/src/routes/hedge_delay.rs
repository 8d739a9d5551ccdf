//! How long a small request waits for a silent replica.
//!
//! A replica that seems silent is pinged, asked last, and has its request sent to another as well. Where round trips
//! are slow because machines are busy, a fixed delay takes more and more replicas for silent, and all of that makes
//! them busier. So it follows the round trips, as TCP's timeout does (RFC 6298).

use crate::tuning::hedging::{MAX_HEDGE_DELAY, MIN_HEDGE_DELAY};
use parking_lot::Mutex;
use std::time::Duration;

/// Many calls end in the same moment, so this is longer than TCP's memory.
const CALLS_REMEMBERED: u32 = 64;

#[derive(Default)]
pub(super) struct HedgeDelay(Mutex<RoundTrips>);

#[derive(Default)]
struct RoundTrips {
    mean: Duration,
    deviation: Duration,
}

impl HedgeDelay {
    pub fn observe(&self, round_trip: Duration) {
        // One that waited for a frozen node says nothing of the network.
        let round_trip = round_trip.min(MAX_HEDGE_DELAY / 2);
        let blend = |old: Duration, new: Duration| (old * (CALLS_REMEMBERED - 1) + new) / CALLS_REMEMBERED;
        let mut trips = self.0.lock();
        trips.deviation = blend(trips.deviation, trips.mean.abs_diff(round_trip));
        trips.mean = blend(trips.mean, round_trip);
    }

    /// Half of it is for the request, and half for a ping.
    pub fn get(&self) -> Duration {
        let trips = self.0.lock();
        (2 * (trips.mean + 4 * trips.deviation)).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }
}

#[test]
fn the_delay_grows_with_slow_round_trips_but_not_with_one_and_comes_back() {
    let hedge_delay = HedgeDelay::default();
    let after = |millis: &[u64], times: usize| {
        millis.repeat(times).into_iter().for_each(|millis| hedge_delay.observe(Duration::from_millis(millis)));
        hedge_delay.get()
    };
    assert_eq!(after(&[1, 2], 200), MIN_HEDGE_DELAY);
    assert_eq!(after(&[10_000], 1), MIN_HEDGE_DELAY);
    assert!(after(&[2, 9], 200) > MIN_HEDGE_DELAY * 3 / 2);
    assert_eq!(after(&[5, 100], 200), MAX_HEDGE_DELAY);
    assert_eq!(after(&[1, 2], 200), MIN_HEDGE_DELAY);
}
