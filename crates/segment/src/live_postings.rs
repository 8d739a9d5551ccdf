//! Which postings of a run's longest lists are alive, by their places, for the searches that count all of them.
//!
//! To ask the [live bitmap](super::live_bitmap) about a posting takes its offset, which is most of what counting it costs.
//! But few of a list's rows die between two such searches. So the answers are kept, with the epoch that they are right
//! for, and the run logs its deletes. A search for a later epoch first clears the bits of those that came between. One
//! for an earlier epoch asks the rows of just those.
//!
//! It is only a cache. A list that nobody has counted for as long as the log reaches back is forgotten.

use super::tallies::{Recalled, Tallies, Tally};
use super::{List, LiveBitmap, rows::Rows};
use crate::checked::Checked;
use crate::damage::ensure_intact;
use crate::tuning::counting::{LINES_PER_DELETE, MAX_ROWS_PER_POSTING, POSTINGS_PER_DELETE};
use crate::{BLOCK, Mask, SUPERBLOCK};
use epochal_model::Epoch;
use parking_lot::{Mutex, MutexGuard, Once};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// The log has one delete for so many rows, which is what the commonest words could follow,
const ROWS_PER_LOGGED_DELETE: usize = 128;
/// and so many are never too many.
const FEW_DELETES: usize = 512;

/// The memory that is left for the live postings of all of a store's runs.
pub struct Allowance(AtomicUsize);

/// Some of that, until it is dropped.
pub struct Grant {
    allowance: Arc<Allowance>,
    bytes: usize,
}

impl Allowance {
    pub fn new(bytes: usize) -> Arc<Allowance> {
        Arc::new(Allowance(bytes.into()))
    }

    pub fn grant(self: &Arc<Allowance>, bytes: usize) -> Option<Grant> {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(bytes)).ok()?;
        Some(Grant { allowance: self.clone(), bytes })
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        self.allowance.0.fetch_add(self.bytes, Relaxed);
    }
}

/// One run's. Whoever holds a list's lock may take this one, but not the other way round.
pub struct LivePostings(Mutex<Contents>, Once);

#[derive(Default)]
struct Contents {
    /// By their [positions](List::position), with the last epoch for which it was wanted.
    lists: BTreeMap<usize, (Epoch, Arc<LiveList>)>,
    /// The offsets that were killed, oldest first. It has every delete after the epoch `logged_after`.
    log: VecDeque<u32>,
    logged_after: Epoch,
    /// Where the log begins, and where each epoch's deletes end.
    start: Checked<LogPosition>,
    ends: VecDeque<Checked<(Epoch, LogPosition)>>,
    /// Set while there are lists.
    log_grant: Option<Grant>,
}

#[derive(Clone, Copy, Default, Hash)]
struct LogPosition {
    /// How many have been logged before it, and the exclusive or of those.
    deletes: usize,
    checksum: u32,
}

/// One list's live postings.
struct LiveList {
    state: Mutex<State>,
    _grant: Grant,
}

struct State {
    epoch: Epoch,
    /// By superblock, those that were alive at the epoch, once some search has found them.
    superblocks: Vec<Option<Alive>>,
    tallies: Tallies,
}

/// A list's live postings as one search sees them. Others may bring them up to later epochs meanwhile.
pub struct LiveView<'a> {
    postings: &'a LivePostings,
    list: List<'a>,
    live: Arc<LiveList>,
    epoch: Epoch,
    /// The places of those that were killed after the search's epoch and up to `followed_to`, ascending.
    killed_later: Vec<usize>,
    followed_to: Epoch,
    /// Whether an earlier search wanted the list, so lately that what it found is of use. Then a later one is likely to.
    pub is_in_demand: bool,
}

/// The live postings are of an epoch that the log cannot lead back from.
pub struct LeftBehind;

/// For each block of a superblock.
type Masks = [Mask; SUPERBLOCK];
type Alive = Checked<Masks>;

impl Default for LivePostings {
    fn default() -> LivePostings {
        LivePostings(Mutex::default(), Once::new())
    }
}

impl LivePostings {
    /// Takes note of the offsets that an epoch has killed, before any snapshot can show them.
    pub fn kill(&self, offsets: impl Iterator<Item = u32>, epoch: Epoch, rows: &Rows) {
        let contents = &mut *self.0.lock();
        if contents.lists.is_empty() {
            *contents = Contents { logged_after: contents.logged_after.max(epoch), ..Contents::default() };
            return;
        }
        let mut end = contents.position(contents.ends.len());
        let logged = end.deletes;
        for offset in offsets {
            contents.log.push_back(offset);
            end = LogPosition { deletes: end.deletes + 1, checksum: end.checksum ^ offset };
        }
        contents.ends.extend((end.deletes > logged).then(|| Checked::new((epoch, end))));
        while contents.log.len() > max_logged_deletes(rows) {
            let (oldest, end) = *contents.ends.pop_front().expect("the deletes are in it").get();
            contents.log.drain(..end.deletes - contents.start.get().deletes);
            contents.start = Checked::new(end);
            if contents.logged_after < oldest {
                contents.logged_after = oldest;
                contents.lists.retain(|_, (wanted_for, _)| *wanted_for >= oldest);
            }
        }
    }

    /// Takes note that it will be told of all kills after an epoch, unless it knows of an earlier such.
    pub fn log_after(&self, epoch: Epoch) {
        self.1.call_once(|| self.0.lock().logged_after = epoch);
    }

    /// A list's, brought up to an epoch, if there is room and that is worth it to a search that wants a share of its postings.
    pub fn of<'a>(
        &'a self,
        list: List<'a>,
        epoch: Epoch,
        share: f32,
        allowance: &Arc<Allowance>,
    ) -> Option<LiveView<'a>> {
        if list.len.saturating_mul(MAX_ROWS_PER_POSTING) < list.rows.len() as usize {
            return None;
        }
        let (live, mut is_in_demand) = self.0.lock().find_or_add(&list, epoch, allowance)?;
        let mut state = live.state.lock();
        if state.epoch < epoch {
            let behind = self.0.lock().between(state.epoch, epoch).map(|[start, end]| end.deletes - start.deletes);
            is_in_demand &= behind.is_some_and(|behind| behind <= max_followed(&list, 1.0));
            if is_in_demand && behind > Some(max_followed(&list, 2.0 * share)) {
                return None;
            }
            let knows_any = !state.tallies.is_empty() || state.superblocks.iter().any(Option::is_some);
            if let Some(places) = knows_any.then(|| self.killed(&list, state.epoch, epoch)).flatten() {
                state.remove(&places);
                state.tallies.follow(&places);
            } else {
                state.superblocks.fill(None);
                state.tallies = Tallies::default();
            }
            state.epoch = epoch;
        }
        drop(state);
        Some(LiveView { postings: self, list, live, epoch, killed_later: Vec::new(), followed_to: epoch, is_in_demand })
    }

    /// How many matches the tally of a stretch has, if it has one that is likely to serve an epoch.
    pub fn tallied(&self, list: &List, key: &[u8], places: &Range<usize>, epoch: Epoch) -> Option<u32> {
        let live = self.0.lock().lists.get(&list.position())?.1.clone();
        let state = live.state.lock();
        let [start, end] = self.0.lock().between(state.epoch, epoch.max(state.epoch))?;
        let deaths = (end.deletes - start.deletes).saturating_mul(places.len()) / (list.rows.len() as usize).max(1);
        state.tallies.matches(key, places, epoch, deaths)
    }

    /// The places of a list's postings that were killed after one epoch and up to another, if they are quickly found.
    fn killed(&self, list: &List, after: Epoch, through: Epoch) -> Option<Vec<usize>> {
        let offsets = self.0.lock().deletes(after, through, max_followed(list, 1.0))?;
        Some(list.places_of(offsets))
    }
}

impl Contents {
    /// Also tells whether it was found.
    fn find_or_add(&mut self, list: &List, epoch: Epoch, allowance: &Arc<Allowance>) -> Option<(Arc<LiveList>, bool)> {
        if let Some((wanted_for, live)) = self.lists.get_mut(&list.position()) {
            *wanted_for = epoch.max(*wanted_for);
            return Some((live.clone(), true));
        }
        let superblocks = list.blocks().div_ceil(SUPERBLOCK);
        let _grant = allowance.grant(superblocks * size_of::<Option<Alive>>())?;
        if self.log_grant.is_none() {
            self.log_grant = Some(allowance.grant(2 * max_logged_deletes(list.rows) * size_of::<u32>())?);
        }
        let state = Mutex::new(State { epoch, superblocks: vec![None; superblocks], tallies: Tallies::default() });
        let live = Arc::new(LiveList { state, _grant });
        self.lists.insert(list.position(), (epoch, live.clone()));
        Some((live, false))
    }

    /// Those after one epoch and up to another, unless they are more than `max`, or the log lacks some.
    fn deletes(&self, after: Epoch, through: Epoch, max: usize) -> Option<Vec<u32>> {
        let [start, end] = self.between(after, through).filter(|[start, end]| end.deletes - start.deletes <= max)?;
        let first = self.start.get().deletes;
        let offsets = Vec::from_iter(self.log.range(start.deletes - first..end.deletes - first).copied());
        let checksum = offsets.iter().fold(start.checksum, |checksum, offset| checksum ^ offset);
        ensure_intact(checksum == end.checksum, "a segment's log of deletes");
        Some(offsets)
    }

    /// Where they are, unless the log lacks some.
    fn between(&self, after: Epoch, through: Epoch) -> Option<[LogPosition; 2]> {
        let ends = [after, through].map(|bound| self.position(self.ends.partition_point(|end| end.get().0 <= bound)));
        (self.logged_after <= after).then_some(ends)
    }

    /// That after so many of its epochs.
    fn position(&self, epochs: usize) -> LogPosition {
        epochs.checked_sub(1).map_or(*self.start.get(), |last| self.ends[last].get().1)
    }
}

impl LiveView<'_> {
    /// If some search has found them, the postings of a superblock that are alive, and the few others that may be.
    #[inline]
    pub fn get(&mut self, superblock: usize) -> Result<Option<[Masks; 2]>, LeftBehind> {
        self.with_state(superblock, |state, killed_later| state.get(superblock).map(|alive| [alive, killed_later]))
    }

    /// Offers all of a superblock's postings that are alive.
    pub fn put(&mut self, superblock: usize, alive: Masks) -> Result<(), LeftBehind> {
        self.with_state(superblock, |state, killed_later| {
            let alive = std::array::from_fn(|block| alive[block] & !killed_later[block]);
            state.superblocks[superblock] = Some(Checked::new(alive));
        })
    }

    #[inline]
    fn with_state<T>(&mut self, superblock: usize, work: impl FnOnce(&mut State, Masks) -> T) -> Result<T, LeftBehind> {
        let (mut state, places) = self.lock()?;
        let first = places.partition_point(|place| place / (SUPERBLOCK * BLOCK) < superblock);
        let mut killed_later = [0; SUPERBLOCK];
        for place in places[first..].iter().take_while(|&place| place / (SUPERBLOCK * BLOCK) == superblock) {
            killed_later[place / BLOCK % SUPERBLOCK] |= 1 << (place % BLOCK);
        }
        Ok(work(&mut state, killed_later))
    }

    /// What an earlier search has counted in a stretch.
    pub fn tally(&mut self, key: &[u8], places: &Range<usize>) -> Option<Recalled> {
        let epoch = self.epoch;
        self.lock().ok().and_then(|(mut state, killed_later)| state.tallies.recall(key, places, epoch, killed_later))
    }

    /// Offers what this one has.
    pub fn offer(&mut self, tally: Tally, allowance: &Arc<Allowance>) {
        assert_eq!(tally.epoch, self.epoch, "a tally is of the search's epoch");
        if let Ok((mut state, killed_later)) = self.lock() {
            state.tallies.offer(tally, killed_later, allowance);
        }
    }

    /// Also gives the places of those that were killed after the search's epoch, and up to the state's.
    #[inline]
    fn lock(&mut self) -> Result<(MutexGuard<'_, State>, &[usize]), LeftBehind> {
        let state = self.live.state.lock();
        if self.followed_to < state.epoch {
            self.killed_later
                .extend(self.postings.killed(&self.list, self.followed_to, state.epoch).ok_or(LeftBehind)?);
            self.killed_later.sort();
            self.followed_to = state.epoch;
        }
        Ok((state, &self.killed_later))
    }
}

impl State {
    #[inline]
    fn get(&self, superblock: usize) -> Option<Masks> {
        self.superblocks[superblock].as_ref().map(|alive| *alive.get())
    }

    fn remove(&mut self, places: &[usize]) {
        for places in places.chunk_by(|a, b| a / (SUPERBLOCK * BLOCK) == b / (SUPERBLOCK * BLOCK)) {
            let Some(alive) = &mut self.superblocks[places[0] / (SUPERBLOCK * BLOCK)] else { continue };
            let mut masks = *alive.get();
            places.iter().for_each(|place| masks[place / BLOCK % SUPERBLOCK] &= !(1 << (place % BLOCK)));
            *alive = Checked::new(masks);
        }
    }
}

/// To look for more deletes in a list takes longer than to ask the live bitmap about a share of its postings.
fn max_followed(list: &List, share: f32) -> usize {
    let postings = (list.len as f32 * share) as usize;
    let lines = postings.min(list.rows.len() as usize / LiveBitmap::LINE_SPAN);
    FEW_DELETES.max(postings / POSTINGS_PER_DELETE + lines / LINES_PER_DELETE)
}

fn max_logged_deletes(rows: &Rows) -> usize {
    FEW_DELETES.max(rows.len() as usize / ROWS_PER_LOGGED_DELETE)
}

#[test]
fn a_flipped_mark_of_a_live_posting_is_not_served() {
    let mut state =
        State { epoch: Epoch(1), superblocks: vec![Some(Checked::new([0; SUPERBLOCK]))], tallies: Tallies::default() };
    state.superblocks[0].as_mut().unwrap().tamper()[3] ^= 2;
    assert!(crate::Damage::catch(|| state.get(0)).is_err());
}
