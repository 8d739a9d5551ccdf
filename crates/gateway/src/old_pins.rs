//! Reads the opening time of a point in time that has been kept open since cluster version 6.
//!
//! That version had no field for it. The time is in the high bits of the token, masked by a keyed hash of the low ones,
//! and in the nanoseconds of the keep-alive, which are then odd. Every later pin has [`PinInfo::opened`].

use crate::{PinInfo, Shared};
use epochal_model::{Epoch, WallTime};
use epochal_platform::rpc::keyed_hash;

const NANOS_IN_A_MILLI: u32 = 1_000_000;
/// The keep-alive holds the time modulo so many milliseconds.
const PERIOD: u64 = NANOS_IN_A_MILLI as u64 / 2;
/// The token's other bits count the periods.
const RANDOM_BITS: u32 = 41;
/// Even an idle cluster seals one every second or so.
const MAX_MILLIS_IN_AN_EPOCH: u64 = 2000;
/// A week, for clocks that disagree and for times without epochs.
const SLACK_MILLIS: u64 = 7 * 86_400_000;

impl Shared {
    /// When a pin was opened, at any version, if that is known. `newest` is the present epoch.
    pub(crate) async fn opening_of(&self, info: &PinInfo, newest: Epoch) -> Option<WallTime> {
        if info.opened.0.is_some() || info.index.is_none() || info.keep_alive.subsec_nanos().is_multiple_of(2) {
            return info.opened.0;
        }
        time_of(self.joined_cluster().await, info, newest, self.wall_time())
    }
}

/// `newest` and `now` are the present epoch and time.
fn time_of(cluster: u64, info: &PinInfo, newest: Epoch, now: WallTime) -> Option<WallTime> {
    let random = info.pin.token % (1 << RANDOM_BITS);
    let periods = (info.pin.token ^ keyed_hash(cluster, &random.to_le_bytes()) << RANDOM_BITS) >> RANDOM_BITS;
    let nanos = u64::from(info.keep_alive.subsec_nanos() % NANOS_IN_A_MILLI);
    let opened = WallTime((periods * PERIOD + nanos / 2) as i64);
    // A pin without a time may have odd nanoseconds too. Its random token then reads as any time up to 2102.
    let most_age = newest.0.saturating_sub(info.pin.epoch.0).saturating_mul(MAX_MILLIS_IN_AN_EPOCH);
    (opened.0.abs_diff(now.0) <= most_age.saturating_add(SLACK_MILLIS)).then_some(opened)
}

#[test]
fn only_a_pin_that_was_given_its_time_tells_one() {
    const OPENED: i64 = 1_799_999_999_999;
    let read = |token, newest, days: i64| {
        let (pin, index) = (crate::Pin { epoch: Epoch(1), token }, Some(epochal_model::IndexId(1)));
        let keep_alive = std::time::Duration::new(300, 999_999);
        let info = PinInfo {
            pin,
            index,
            keep_alive,
            opened: Default::default(),
            is_of_scroll: Default::default(),
            holder: Default::default(),
        };
        time_of(1, &info, Epoch(newest), WallTime(OPENED + days * 86_400_000))
    };
    // Also by a clock that is behind, and after a year of an idle cluster's epochs.
    for (newest, days) in [(1, 0), (1, -2), (365 * 86_400, 365)] {
        assert_eq!(read(0x29c7_e000_0000_3039, newest, days), Some(WallTime(OPENED)));
    }
    assert_eq!([0, 0x9e37_79b9_7f4a_7c15, u64::MAX].map(|token| read(token, 100, 0)), [None; 3]);
}
