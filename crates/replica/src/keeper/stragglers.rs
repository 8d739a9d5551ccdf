//! A *straggler* is a replica that is far behind. It catches up on idle cores, so that it does not slow the searches
//! that other replicas on its machine are serving. But its set has no spare copy meanwhile, so it does that only while it
//! keeps to a [`Schedule`], and otherwise competes with requests.

use bytes::Bytes;
use epochal_model::Epoch;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::{Mutex as Turns, MutexGuard};

/// The watermark is never this far behind the sealed epochs, so a replica that is holds nobody up.
pub(crate) const FAR: u64 = 16;
/// Even an idle core shares its caches with the others. For this long, a node's stragglers take only one.
const ONE_AT_A_TIME: Duration = Duration::from_secs(15);
/// Idle time may be too little to gain on heavy writes. After this long, catching up competes with requests.
const LONGEST: Duration = Duration::from_secs(30);
/// A piece that takes this long was starved, and may have held a lock that the workers wait for. There is no idle time, then.
const STARVED: Duration = Duration::from_millis(200);
/// If nothing is heard to be sealed for this long, writes may be waiting for one of these replicas.
const STALL: Duration = Duration::from_millis(1200);
/// After so long without a straggler, the next begins a new spell.
const SPELL_ENDS: Duration = Duration::from_secs(5);
/// A straggler applies about this much in one job: a few milliseconds' work.
const PIECE_BYTES: usize = 64 << 10;
/// A job in idle time cannot be hurried once it has begun, and on a full machine a larger record would take minutes.
const LARGEST_RECORD_BYTES: usize = 1 << 20;

/// A straggler is to apply so many epochs for each that is sealed. So it catches up in as long as it was behind.
const SPEEDUP: u64 = 2;

/// How far one straggler should have got.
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

#[derive(Default)]
pub(crate) struct Stragglers {
    turns: Turns<()>,
    spell: Mutex<Option<Spell>>,
}

/// A time of catching up on one node.
struct Spell {
    began: Duration,
    last_seen: Duration,
    sealed: Epoch,
    sealed_since: Duration,
    is_starved: bool,
}

/// To be held while one piece of catching up is done in idle time.
pub(crate) struct Turn<'a> {
    of: &'a Stragglers,
    _alone: Option<MutexGuard<'a, ()>>,
}

impl Stragglers {
    /// Waits for a turn, unless the piece cannot wait for an idle core.
    pub async fn turn(&self, sealed: Epoch, now: Duration) -> Option<Turn<'_>> {
        let (lasted, cannot_wait) = {
            let mut spell = self.spell.lock();
            spell.take_if(|spell| now >= spell.last_seen + SPELL_ENDS);
            let spell =
                spell.get_or_insert(Spell { began: now, last_seen: now, sealed, sealed_since: now, is_starved: false });
            spell.last_seen = now;
            if sealed > spell.sealed {
                (spell.sealed, spell.sealed_since) = (sealed, now);
            }
            (now.saturating_sub(spell.began), spell.is_starved || now >= spell.sealed_since + STALL)
        };
        if cannot_wait || lasted >= LONGEST {
            return None;
        }
        Some(Turn { of: self, _alone: if lasted < ONE_AT_A_TIME { Some(self.turns.lock().await) } else { None } })
    }
}

impl Turn<'_> {
    /// However long the piece had to wait for a core, that was no pause between two spells.
    pub fn end(self, began: Duration, now: Duration) {
        if let Some(spell) = &mut *self.of.spell.lock() {
            spell.last_seen = now;
            spell.is_starved |= now >= began + STARVED;
        }
    }
}

/// The first few records, as one job in idle time. None if the very first is too large for that.
pub(crate) fn piece_of(records: &[Bytes]) -> &[Bytes] {
    let mut bytes = 0;
    let belongs = |record: &&Bytes| {
        bytes += record.len();
        bytes - record.len() < PIECE_BYTES && record.len() <= LARGEST_RECORD_BYTES
    };
    &records[..records.iter().take_while(belongs).count()]
}

#[test]
fn a_straggler_that_merely_keeps_pace_is_soon_behind_its_schedule() {
    let schedule = Schedule::new(Epoch(100), Epoch(1000));
    assert!(schedule.is_kept(Epoch(110), Epoch(1010)));
    assert!(!schedule.is_kept(Epoch(120), Epoch(1020)));
    assert!(schedule.is_kept(Epoch(500), Epoch(1200)));
}

#[test]
fn a_huge_record_is_never_left_to_idle_time() {
    let records = [40 << 10, 40 << 10, 100, 2 << 20].map(|bytes| Bytes::from(vec![0; bytes]));
    assert_eq!([0, 1, 2, 3].map(|first| piece_of(&records[first..]).len()), [2, 2, 1, 0]);
}

#[tokio::test]
async fn a_piece_that_waits_long_for_a_core_is_the_last_in_idle_time() {
    let (stragglers, at) = (Stragglers::default(), Duration::from_secs);
    stragglers.turn(Epoch(0), at(0)).await.unwrap().end(at(0), at(0) + STARVED / 2);
    stragglers.turn(Epoch(1), at(1)).await.unwrap().end(at(1), at(11));
    assert!(stragglers.turn(Epoch(11), at(11)).await.is_none());
}

#[tokio::test]
async fn catching_up_gives_way_only_while_the_cluster_goes_on_and_not_for_ever() {
    let stragglers = Stragglers::default();
    let is_alone = async |sealed, second| {
        stragglers.turn(Epoch(sealed), Duration::from_secs(second)).await.map(|turn| turn._alone.is_some())
    };
    for second in 0..4 {
        assert_eq!(is_alone(1, second).await, (second < 2).then_some(true));
    }
    for second in 4..35 {
        assert_eq!(is_alone(second, second).await, (second < 30).then_some(second < 15));
    }
    assert_eq!(is_alone(40, 40).await, Some(true));
}
