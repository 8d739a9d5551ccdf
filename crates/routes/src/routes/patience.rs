//! How long a small request waits for a silent replica.
//!
//! A replica that seems silent is pinged, asked last, and has its request sent to another as well. Where round trips
//! are slow because machines are busy, a fixed patience takes more and more replicas for silent, and all of that makes
//! them busier. So it follows the round trips, as TCP's timeout does (RFC 6298).

use crate::tuning::hedging::{MAX_PATIENCE, MIN_PATIENCE};
use parking_lot::Mutex;
use std::time::Duration;

/// Many calls end in the same moment, so this is longer than TCP's memory.
const CALLS_REMEMBERED: u32 = 64;

#[derive(Default)]
pub(super) struct Patience(Mutex<RoundTrips>);

#[derive(Default)]
struct RoundTrips {
    mean: Duration,
    deviation: Duration,
}

impl Patience {
    pub fn observe(&self, round_trip: Duration) {
        // One that waited for a frozen node says nothing of the network.
        let round_trip = round_trip.min(MAX_PATIENCE / 2);
        let blend = |old: Duration, new: Duration| (old * (CALLS_REMEMBERED - 1) + new) / CALLS_REMEMBERED;
        let mut trips = self.0.lock();
        trips.deviation = blend(trips.deviation, trips.mean.abs_diff(round_trip));
        trips.mean = blend(trips.mean, round_trip);
    }

    /// Half of it is for the request, and half for a ping.
    pub fn get(&self) -> Duration {
        let trips = self.0.lock();
        (2 * (trips.mean + 4 * trips.deviation)).clamp(MIN_PATIENCE, MAX_PATIENCE)
    }
}

#[test]
fn patience_grows_with_slow_round_trips_but_not_with_one_and_comes_back() {
    let patience = Patience::default();
    let after = |millis: &[u64], times: usize| {
        millis.repeat(times).into_iter().for_each(|millis| patience.observe(Duration::from_millis(millis)));
        patience.get()
    };
    assert_eq!(after(&[1, 2], 200), MIN_PATIENCE);
    assert_eq!(after(&[10_000], 1), MIN_PATIENCE);
    assert!(after(&[2, 9], 200) > MIN_PATIENCE * 3 / 2);
    assert_eq!(after(&[5, 100], 200), MAX_PATIENCE);
    assert_eq!(after(&[1, 2], 200), MIN_PATIENCE);
}
