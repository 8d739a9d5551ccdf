//! When a point in time was opened, in a cluster whose version has no field for that.
//!
//! The last release must go on taking the pin and its id, so the time goes into what it keeps without looking: the high
//! bits of the token, and the nanoseconds of the keep-alive. Those are made odd, as no keep-alive in larger units is.
//!
//! Those bits of the token are masked by a keyed hash of the others. So to a client all 64 are as hard to guess as ever.

use crate::{PinInfo, Shared};
use epochal_model::{Epoch, WallTime};
use epochal_platform::rpc::keyed_hash;
use std::time::Duration;

const NANOS_IN_A_MILLI: u32 = 1_000_000;
/// The keep-alive holds the time modulo so many milliseconds.
const PERIOD: u64 = NANOS_IN_A_MILLI as u64 / 2;
/// So many stay in the token. The others can count the periods until 2102.
const RANDOM_BITS: u32 = 41;
/// Even an idle cluster seals one every second or so.
const MAX_MILLIS_IN_AN_EPOCH: u64 = 2000;
/// A week, for clocks that disagree and for times without epochs.
const SLACK_MILLIS: u64 = 7 * 86_400_000;

/// The token and the keep-alive for a client's pin at cluster version 6.
pub(crate) fn stamp(cluster: u64, token: u64, keep_alive: Duration, now: WallTime) -> (u64, Duration) {
    let fits = |millis: &u64| millis / PERIOD <= u64::MAX >> RANDOM_BITS;
    let whole_millis = Duration::from_millis(keep_alive.as_millis() as u64);
    let Some(millis) = u64::try_from(now.0).ok().filter(fits) else { return (token, whole_millis) };
    let token = (millis / PERIOD) << RANDOM_BITS | token >> (u64::BITS - RANDOM_BITS);
    (mask(cluster, token), whole_millis + Duration::from_nanos(2 * (millis % PERIOD) + 1))
}

/// It undoes itself.
fn mask(cluster: u64, token: u64) -> u64 {
    let random = token % (1 << RANDOM_BITS);
    token ^ keyed_hash(cluster, &random.to_le_bytes()) << RANDOM_BITS
}

impl Shared {
    /// When a pin was opened, at any version, if that is known. `newest` is the present epoch.
    pub(crate) async fn opening_of(&self, info: &PinInfo, newest: Epoch) -> Option<WallTime> {
        match may_be_stamped(info) {
            true => time_of(self.joined_cluster().await, info, newest, self.wall_time()),
            false => info.opened.0,
        }
    }
}

fn may_be_stamped(info: &PinInfo) -> bool {
    info.opened.0.is_none() && info.index.is_some() && info.keep_alive.subsec_nanos() % 2 == 1
}

/// `None` if a gateway of the last release opened it. `newest` and `now` are the present epoch and time.
fn time_of(cluster: u64, info: &PinInfo, newest: Epoch, now: WallTime) -> Option<WallTime> {
    let nanos = u64::from(info.keep_alive.subsec_nanos() % NANOS_IN_A_MILLI);
    let stamped = WallTime(((mask(cluster, info.pin.token) >> RANDOM_BITS) * PERIOD + nanos / 2) as i64);
    // That release took any keep-alive, also one of odd nanoseconds. Its random token then reads as any time up to 2102.
    let most_age = newest.0.saturating_sub(info.pin.epoch.0).saturating_mul(MAX_MILLIS_IN_AN_EPOCH);
    let is_possible = stamped.0.abs_diff(now.0) <= most_age.saturating_add(SLACK_MILLIS);
    (may_be_stamped(info) && is_possible).then_some(stamped)
}

#[test]
fn only_a_stamped_pin_tells_a_time() {
    const DAY: i64 = 86_400_000;
    let read = |(token, keep_alive), newest, now| {
        let pin = crate::Pin { epoch: Epoch(1), token };
        let info = PinInfo { pin, index: Some(epochal_model::IndexId(1)), keep_alive, opened: Default::default() };
        time_of(1, &info, Epoch(newest), WallTime(now))
    };
    for keep_alive in [Duration::from_micros(1501), Duration::from_nanos(300_000_000_001), Duration::from_secs(300)] {
        for token in [0, 0x9e37_79b9_7f4a_7c15, u64::MAX] {
            assert_eq!(read((token, keep_alive), 100, 1_800_000_000_000), None);
        }
        for now in [0, 1_799_999_999_999, 1_800_000_000_000, 4_100_000_000_001] {
            let stamped = stamp(1, u64::MAX, keep_alive, WallTime(now));
            assert_eq!(stamped.1.as_millis(), keep_alive.as_millis());
            // Also by a clock that is behind, and after a year of an idle cluster's epochs.
            for (newest, days) in [(1, 0), (1, -2), (365 * 86_400, 365)] {
                assert_eq!(read(stamped, newest, now + days * DAY), Some(WallTime(now)));
            }
        }
        assert_eq!([-1, i64::MAX].map(|now| read(stamp(1, 7, keep_alive, WallTime(now)), 1, now)), [None; 2]);
    }
}

/// The security manual promises 64 bits of any pin. Whoever knows the time, and guesses the low ones, still lacks the high.
#[test]
fn no_bit_of_a_stamped_token_follows_from_its_time() {
    let stamped = |cluster, token| stamp(cluster, token, Duration::from_secs(60), WallTime(1_800_000_000_000)).0;
    let varying = |tokens: [u64; 64]| tokens.iter().fold(0, |bits, token| bits | (token ^ tokens[0]));
    assert_eq!(varying(std::array::from_fn(|bit| stamped(1, 1 << bit))), u64::MAX);
    assert_eq!(varying(std::array::from_fn(|cluster| stamped(cluster as u64, 7))), u64::MAX << RANDOM_BITS);
}
