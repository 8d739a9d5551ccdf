//! A *lagging* replica is one that is far behind. It rests between its records, so that it does not slow the searches
//! that other replicas on its machine are serving. But its set has no spare copy meanwhile, so it does that only while
//! it keeps to a [`Schedule`], and otherwise goes as fast as it can.
//!
//! It rests, rather than work at a low priority, since it then holds no lock while it gives way.

use epochal_model::Epoch;
use epochal_platform::TokenBucket;
use parking_lot::Mutex;
use std::time::Duration;

/// The watermark is never this far behind the sealed epochs, so a replica that is holds nobody up.
pub(crate) const FAR: u64 = 16;
/// While they rest, all of a node's lagging replicas together work for one part in so many of the time.
const STRETCH: u32 = 2;
/// Shorter rests are saved up, since a timer would prolong them.
const MIN_REST: Duration = Duration::from_millis(4);
/// After this, it is time to look again whether resting can be afforded.
const MAX_REST: Duration = Duration::from_millis(200);
/// With few writes any pace keeps to the schedule, however much there is to do. So rests end after this long.
const MAX_SPELL: Duration = Duration::from_secs(15);
/// If nothing is heard to be sealed for this long, writes may be waiting for one of these replicas.
const STALL: Duration = Duration::from_millis(1200);
/// After so long without a lagging replica, the limit on resting starts afresh.
const SPELL_ENDS: Duration = Duration::from_secs(5);

/// A lagging replica is to apply so many epochs for each that is sealed. So it catches up in as long as it was behind.
const SPEEDUP: u64 = 2;

/// How far one lagging replica should have got.
pub(crate) struct Schedule {
    /// As these were when it was found to be far behind.
    applied: Epoch,
    sealed: Epoch,
}

impl Schedule {
    pub fn new(applied: Epoch, sealed: Epoch) -> Schedule {
        Schedule { applied, sealed }
    }

    pub fn is_kept(&self, applied: Epoch, sealed: Epoch) -> bool {
        applied.0 + FAR >= self.applied.0 + SPEEDUP * sealed.0.saturating_sub(self.sealed.0)
    }
}

/// The pace that a node's lagging replicas share.
#[derive(Default)]
pub(crate) struct CatchUpThrottle(Mutex<Option<Spell>>);

/// A stretch of time in which some replica of the node is lagging.
struct Spell {
    began: Duration,
    last_seen: Duration,
    sealed: Epoch,
    sealed_since: Duration,
    work: TokenBucket<Duration>,
}

impl CatchUpThrottle {
    /// Takes note of some work that has just ended, and tells how long to rest after it.
    pub fn rest_after(&self, worked: Duration, sealed: Epoch, now: Duration) -> Duration {
        let began = now.saturating_sub(worked);
        let mut spell = self.0.lock();
        spell.take_if(|spell| began >= spell.last_seen + SPELL_ENDS);
        let spell =
            spell.get_or_insert(Spell { began, last_seen: now, sealed, sealed_since: now, work: TokenBucket(began) });
        spell.last_seen = now;
        if sealed > spell.sealed {
            spell.sealed = sealed;
            spell.sealed_since = now;
        }
        if now >= spell.sealed_since + STALL || now >= spell.began + MAX_SPELL {
            return Duration::ZERO;
        }
        spell.work.charge_at(began, STRETCH * worked, worked + MAX_REST);
        spell.work.debt_at(now).filter(|&rest| rest >= MIN_REST).unwrap_or_default()
    }
}

#[test]
fn a_lagging_replica_that_merely_keeps_pace_is_soon_behind_its_schedule() {
    let schedule = Schedule::new(Epoch(100), Epoch(1000));
    assert!(schedule.is_kept(Epoch(110), Epoch(1010)));
    assert!(!schedule.is_kept(Epoch(120), Epoch(1020)));
    assert!(schedule.is_kept(Epoch(500), Epoch(1200)));
}

#[test]
fn a_nodes_lagging_replicas_together_work_for_half_of_the_time() {
    for (replicas, micros) in [(1, 100), (1, 20_000), (8, 100), (8, 5000)] {
        let catch_up_throttle = CatchUpThrottle::default();
        let work = Duration::from_micros(micros);
        let mut ends = vec![work; replicas];
        let mut worked = Duration::ZERO;
        while let Some(end) = ends.iter_mut().min().filter(|end| end.as_secs() < 10) {
            worked += work;
            *end += catch_up_throttle.rest_after(work, Epoch(end.as_millis() as u64), *end) + work;
        }
        assert!((4500..5500).contains(&worked.as_millis()), "{replicas} of {micros} us: {worked:?}");
    }
}

#[test]
fn catching_up_gives_way_only_while_the_cluster_goes_on_and_not_for_ever() {
    let catch_up_throttle = CatchUpThrottle::default();
    let rests =
        |sealed, second| !catch_up_throttle.rest_after(MIN_REST, Epoch(sealed), Duration::from_secs(second)).is_zero();
    for second in 1..5 {
        assert_eq!(rests(1, second), second < 3);
    }
    for second in 5..20 {
        assert_eq!(rests(second, second), second < 16);
    }
    assert!(rests(40, 40));
}
