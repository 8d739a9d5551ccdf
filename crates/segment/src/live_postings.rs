//! Which postings of a run's long lists are alive, by their places, for the searches that count them.
//!
//! To ask the [live bitmap](super::live_bitmap) about a posting takes its offset, which is most of what counting it costs.
//! But few of a list's rows die between two searches. So the answers are kept as [masks](super::learnt_masks), with the epoch that
//! they are right for. A search for a later epoch first clears the bits of those that died in between. One for an earlier epoch
//! asks the rows of just those.
//!
//! Feeds name the terms of each version that they kill, so each such list has a [log](super::death_log) of its own dead. Applying an
//! epoch only appends to that, and reads no list. The run also logs all of its dead, which are hundreds for each of a list's own.
//! That log serves the moment before a list had one, and the feeds of cluster versions before 11, which name no terms.
//!
//! It is only a cache. A list that nobody has counted for as long as its log reaches back is forgotten.

use super::death_log::{DeathLog, TermTag};
use super::learnt_masks::{LearntMasks, Told};
use super::tallies::{Recalled, Tallies, Tally};
use super::{Allowance, Grant, List, LiveBitmap, rows::Rows};
use crate::Masks;
use crate::tuning::counting::{
    LINES_PER_DELETE, MAX_ROWS_PER_POSTING, MIN_MASKED_POSTINGS, POSTINGS_PER_DELETE, POSTINGS_PER_LOGGED_DEATH,
};
use epochal_model::{Epoch, Seq};
use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard, Once};
use std::ops::Range;
use std::sync::Arc;

/// The run's log has one death for so many rows, which is what the commonest words could follow,
const ROWS_PER_LOGGED_DEATH: usize = 128;
/// and so many are never too many.
const FEW_DEATHS: usize = 512;
/// While feeds name terms, it goes back only so many epochs. Few searches are further behind.
const RECENT_EPOCHS: u64 = 64;
/// A list's log keeps the deaths of those after its masks have taken them in, and for pins one for so many postings.
const POSTINGS_PER_OLD_DEATH: usize = 512;

/// One run's. Whoever holds a list's lock may take this one, but not the other way round.
pub struct LivePostings(Mutex<Contents>, Once);

#[derive(Default)]
struct Contents {
    /// Of two lists with the same tag, it has the longer.
    lists: HashMap<TermTag, Followed>,
    /// Set while there are lists.
    log: Option<DeathLog>,
    /// It has been told of all deaths up to this epoch,
    newest: Epoch,
    /// and this is the last whose dead had no names.
    last_unnamed: Option<Epoch>,
}

struct Followed {
    log: DeathLog,
    postings: usize,
    /// The last epoch for which it was wanted.
    wanted_for: Epoch,
    live: Arc<LiveList>,
}

/// One list's live postings.
struct LiveList {
    /// See [`List::position`].
    position: usize,
    state: Mutex<State>,
    _grant: Grant,
}

struct State {
    epoch: Epoch,
    masks: LearntMasks,
    tallies: Tallies,
}

/// The deaths of some epochs, among which are all of a list's.
struct Suspects<'a> {
    log: &'a DeathLog,
    places: Range<usize>,
    /// Whether they were named under its tag. If not, they are all of the run's.
    are_named: bool,
}

/// How much of a list a search is going to count.
#[derive(Clone, Copy)]
pub enum Demand {
    /// About this share of its postings, from end to end.
    Share(f32),
    /// Only some stretch.
    Stretch,
}

/// A list's live postings as one search sees them. Others may bring them up to later epochs meanwhile.
pub struct LiveView<'a> {
    postings: &'a LivePostings,
    list: List<'a>,
    tag: TermTag,
    live: Arc<LiveList>,
    epoch: Epoch,
    /// The places of those that were killed after the search's epoch and up to `followed_to`, ascending.
    killed_later: Vec<usize>,
    /// The same.
    killed_later_by_block: Masks,
    followed_to: Epoch,
}

/// The live postings are of an epoch that no log leads back from.
pub struct LeftBehind;

impl Default for LivePostings {
    fn default() -> LivePostings {
        LivePostings(Mutex::default(), Once::new())
    }
}

impl LivePostings {
    /// Takes note of all of the run's seqs that an epoch has killed, before any snapshot can show that. They ascend, and had been alive.
    /// If the epoch has `names`, those give each of them with the tags of all of its terms. They may give other seqs too.
    pub fn kill(
        &self,
        died: &[Seq],
        names: Option<impl Iterator<Item = (Seq, impl Iterator<Item = TermTag>)>>,
        epoch: Epoch,
        rows: &Rows,
    ) {
        let Contents { lists, log, newest, last_unnamed } = &mut *self.0.lock();
        (*newest, *last_unnamed) = (epoch, if names.is_some() { *last_unnamed } else { Some(epoch) });
        log.take_if(|_| lists.is_empty());
        let Some(log) = log else { return };
        let offset_of = |seq: Seq| (seq - rows.seqs().start) as u32;
        let most = FEW_DEATHS.max(rows.len() as usize / ROWS_PER_LOGGED_DEATH);
        died.iter().for_each(|&seq| log.push(epoch, offset_of(seq), most));
        let Some(names) = names else {
            return lists.retain(|_, followed| followed.wanted_for >= log.complete_after());
        };
        log.forget_through(before_recent(epoch), 0);
        for (seq, tags) in names {
            for tag in tags {
                let Some(followed) = lists.get_mut(&tag).filter(|_| died.binary_search(&seq).is_ok()) else { continue };
                followed.log.push(epoch, offset_of(seq), followed.postings.div_ceil(POSTINGS_PER_LOGGED_DEATH));
                if followed.wanted_for < followed.log.complete_after() {
                    lists.remove(&tag);
                }
            }
        }
    }

    /// Takes note that it will be told of all kills after an epoch, unless it knows of an earlier such.
    pub fn log_after(&self, epoch: Epoch) {
        self.1.call_once(|| self.0.lock().newest = epoch);
    }

    /// A list's, brought up to an epoch, if there is room and that is worth it to a search.
    pub fn of<'a>(
        &'a self,
        (list, tag): (List<'a>, TermTag),
        epoch: Epoch,
        demand: Demand,
        allowance: &Arc<Allowance>,
    ) -> Option<LiveView<'a>> {
        let live = self.0.lock().find_or_add((&list, tag), epoch, demand, allowance)?;
        let mut state = live.state.lock();
        if state.epoch < epoch {
            // Most lists are only ever counted at their newest end.
            let first_block = if state.tallies.is_empty() { state.masks.first_known_block() } else { Some(0) };
            let mut contents = self.0.lock();
            let suspects = contents.suspects(tag, state.epoch, epoch).filter(|it| it.are_few(&list, 1.0));
            let share = if let Demand::Share(share) = demand { share } else { 0.0 };
            if suspects.as_ref().is_some_and(|it| !it.are_few(&list, 2.0 * share)) {
                return None;
            }
            let offsets = suspects.map(|it| if first_block.is_some() { it.offsets() } else { Vec::new() });
            if let Some(followed) = contents.lists.get_mut(&tag) {
                followed.log.forget_through(before_recent(epoch), list.len / POSTINGS_PER_OLD_DEATH);
            }
            drop(contents);
            match offsets {
                Some(mut offsets) => {
                    if let Some(before) = first_block.and_then(|it| it.checked_sub(1)).filter(|_| !offsets.is_empty()) {
                        let last_unknown = list.last(before);
                        offsets.retain(|&offset| offset > last_unknown);
                    }
                    let places = list.places_of(offsets);
                    state.masks.remove(&places);
                    state.tallies.follow(&places);
                }
                None => {
                    state.masks.clear();
                    state.tallies = Tallies::default();
                }
            }
            state.epoch = epoch;
        }
        drop(state);
        let (killed_later, killed_later_by_block) = Default::default();
        Some(LiveView {
            postings: self,
            list,
            tag,
            live,
            epoch,
            killed_later,
            killed_later_by_block,
            followed_to: epoch,
        })
    }

    /// How many matches the tally of a stretch has, if it has one that is likely to serve an epoch.
    pub fn tallied(
        &self,
        (list, tag): (&List, TermTag),
        key: &[u8],
        places: &Range<usize>,
        epoch: Epoch,
    ) -> Option<u32> {
        let live = self.0.lock().lists.get(&tag).filter(|it| it.live.position == list.position())?.live.clone();
        let state = live.state.lock();
        let contents = self.0.lock();
        let suspects = contents.suspects(tag, state.epoch, epoch.max(state.epoch))?;
        let among = if suspects.are_named { list.len } else { list.rows.len() as usize };
        let deaths = suspects.places.len().saturating_mul(places.len()) / among.max(1);
        drop(contents);
        state.tallies.matches(key, places, epoch, deaths)
    }
}

impl Contents {
    fn find_or_add(
        &mut self,
        (list, tag): (&List, TermTag),
        epoch: Epoch,
        demand: Demand,
        allowance: &Arc<Allowance>,
    ) -> Option<Arc<LiveList>> {
        let is_common = list.len.saturating_mul(MAX_ROWS_PER_POSTING) >= list.rows.len() as usize;
        let is_worthwhile = match self.last_unnamed == Some(self.newest) {
            true => is_common && matches!(demand, Demand::Share(_)),
            false => is_common || list.len >= MIN_MASKED_POSTINGS,
        };
        is_worthwhile.then_some(())?;
        if let Some(followed) = self.lists.get_mut(&tag) {
            if followed.live.position == list.position() {
                followed.wanted_for = followed.wanted_for.max(epoch);
                return Some(followed.live.clone());
            }
            (followed.postings < list.len).then_some(())?;
        }
        let mut _grant = allowance.empty_grant();
        _grant
            .grow(2 * size_of::<Followed>() + size_of::<LiveList>() + LearntMasks::first_bytes(list.len))
            .then_some(())?;
        let new_log = || DeathLog::new(self.newest, allowance.empty_grant());
        let (log, masks) = (new_log(), LearntMasks::new(list.len, allowance.empty_grant()));
        // Its own log begins at the newest epoch. If nothing leads there, it can still serve this one.
        let reaches_back = self.log.get_or_insert_with(new_log).complete_after() <= epoch;
        let wanted_for = if reaches_back { epoch.max(self.newest) } else { epoch };
        let state = State { epoch: wanted_for, masks, tallies: Tallies::default() };
        let live = Arc::new(LiveList { position: list.position(), state: state.into(), _grant });
        self.lists.insert(tag, Followed { log, postings: list.len, wanted_for, live: live.clone() });
        Some(live)
    }

    /// Those after one epoch and up to another, unless the logs lack some.
    fn suspects(&self, tag: TermTag, after: Epoch, through: Epoch) -> Option<Suspects<'_>> {
        let own = self.lists.get(&tag).filter(|_| self.last_unnamed <= Some(after)).map(|it| (&it.log, true));
        let mut logs = own.into_iter().chain(self.log.iter().map(|log| (log, false)));
        logs.find_map(|(log, are_named)| Some(Suspects { log, places: log.between(after, through)?, are_named }))
    }
}

fn before_recent(newest: Epoch) -> Epoch {
    Epoch(newest.0.saturating_sub(RECENT_EPOCHS))
}

impl Suspects<'_> {
    /// Whether to look for them in a list is quicker than to ask the live bitmap about a share of its postings. Those that are named
    /// always are in the end, since each is looked for just once.
    fn are_few(&self, list: &List, share: f32) -> bool {
        let postings = (list.len as f32 * share) as usize;
        let lines = postings.min(list.rows.len() as usize / LiveBitmap::LINE_SPAN);
        self.are_named || self.places.len() <= FEW_DEATHS.max(postings / POSTINGS_PER_DELETE + lines / LINES_PER_DELETE)
    }

    fn offsets(self) -> Vec<u32> {
        self.log.offsets(self.places)
    }
}

impl LiveView<'_> {
    /// What the masks tell of some postings.
    pub fn sift(&mut self, wanted: &Masks) -> Result<Told, LeftBehind> {
        let mut state = self.live.state.lock();
        if state.masks.first_known_block().is_none() {
            return Ok(state.masks.sift(wanted, &Masks::NONE));
        }
        drop(state);
        let (mut state, _, killed_later) = self.lock()?;
        Ok(state.masks.sift(wanted, killed_later))
    }

    /// Offers which postings of some whole superblocks are alive.
    pub fn learn(&mut self, asked: &Masks, alive: Masks) -> Result<(), LeftBehind> {
        let (mut state, _, killed_later) = self.lock()?;
        state.masks.learn(asked, &(alive - killed_later));
        Ok(())
    }

    /// What an earlier search has counted in a stretch.
    pub fn tally(&mut self, key: &[u8], places: &Range<usize>) -> Option<Recalled> {
        let epoch = self.epoch;
        let (mut state, killed_later, _) = self.lock().ok()?;
        state.tallies.recall(key, places, epoch, killed_later)
    }

    /// Offers what this one has.
    pub fn offer(&mut self, tally: Tally, is_likely_again: bool, allowance: &Arc<Allowance>) {
        assert_eq!(tally.epoch, self.epoch, "a tally is of the search's epoch");
        if let Ok((mut state, killed_later, _)) = self.lock() {
            state.tallies.offer(tally, is_likely_again, killed_later, allowance);
        }
    }

    /// Also gives those that were killed after the search's epoch, and up to the state's.
    #[inline]
    fn lock(&mut self) -> Result<(MutexGuard<'_, State>, &[usize], &Masks), LeftBehind> {
        let state = self.live.state.lock();
        if self.followed_to < state.epoch {
            let contents = self.postings.0.lock();
            let suspects = contents.suspects(self.tag, self.followed_to, state.epoch);
            let offsets = suspects.filter(|it| it.are_few(&self.list, 1.0)).ok_or(LeftBehind)?.offsets();
            drop(contents);
            self.killed_later.extend(self.list.places_of(offsets));
            self.killed_later.sort();
            self.killed_later_by_block =
                Masks::of_places(&Vec::from_iter(self.killed_later.iter().map(|&it| it as u32)));
            self.followed_to = state.epoch;
        }
        Ok((state, &self.killed_later, &self.killed_later_by_block))
    }
}
