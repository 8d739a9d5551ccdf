//! One stripe of a memtable's dictionary: for each term, its postings and the history of its count.

use super::dictionary::{Dictionary, State, Term};
use crate::changes::{Posting, TermChanges};
use epochal_model::{Epoch, Seq};
use epochal_segment::checked::Checked;
use epochal_segment::codec::{gallop, prefetch};
use epochal_segment::damage::{ensure_intact, evened, unevened};
use epochal_segment::interner::Key;
use epochal_segment::rank::ones;
use std::{collections::BTreeMap, hint::select_unpredictable, ops::Range};

/// The low bits of a posting are its frequency, and the others its offset.
pub const FREQUENCY_BITS: u32 = 8;
/// This frequency stands for itself or any higher one.
const SATURATED: u32 = (1 << FREQUENCY_BITS) - 1;

/// This net stands for one that is kept elsewhere.
const WIDE: i32 = i32::MIN;

/// How many terms ahead a cache miss is started.
const LEAD: usize = 24;
/// The most terms to insert at once: few enough that a reader who meets the writer waits some microseconds.
pub const TERMS_PER_LOCK: usize = 256;
/// Stands for the place of a term that is not in the dictionary yet.
const NEW: u32 = u32::MAX;
/// The room for a list when its second posting comes.
const FIRST_ROOM: usize = 4;

#[derive(Default)]
pub struct Terms {
    pub dictionary: Dictionary,
    /// Each list is contiguous, so that readers can gallop through it. It moves when it outgrows a power of two.
    pub(super) arena: Vec<u32>,
    /// The places that lists have moved out of, by the logarithm of their size.
    vacant: [Vec<u32>; 32],
    /// The frequencies that are saturated, by term and offset.
    high_frequencies: BTreeMap<(u32, u32), Checked<u32>>,
    /// Oldest first, and at most one for a term in an epoch.
    pub(super) undos: Vec<Undo>,
    /// The nets that are too wide for their undos, by the number of those.
    wide_nets: BTreeMap<u32, Checked<i64>>,
    /// Likewise those that are too wide for their terms, by id.
    wide_last_nets: BTreeMap<u32, Checked<i64>>,
    /// Each epoch that has changed counts here, and how many undos there were before it.
    epochs: Vec<Checked<(Epoch, u32)>>,
}

/// A term's net before an epoch changed it, or [`WIDE`], above a bit of parity, above the number of its next older undo.
#[derive(Clone, Copy)]
pub(super) struct Undo(u64);

impl Undo {
    const PARITY_BIT: u32 = 31;

    #[inline]
    fn new(net: i32, older: u32) -> Undo {
        Undo(evened(u64::from(net as u32) << 32 | u64::from(older), Undo::PARITY_BIT))
    }

    #[inline]
    fn get(self) -> (i32, u32) {
        let both = unevened(self.0, Undo::PARITY_BIT, "a term's earlier count");
        ((both >> 32) as i32, both as u32)
    }
}

#[inline]
fn len_of(state: State) -> usize {
    (state.summary >> FREQUENCY_BITS) as usize
}

/// What to take from some changes.
pub struct Selection<'a> {
    pub terms: &'a TermChanges,
    pub epoch: Epoch,
    /// Of all their rows.
    pub seqs: &'a [Seq],
    pub rows: Range<u32>,
    pub base: u64,
    pub counts: bool,
}

/// Some consecutive terms of a selection's changes, or of their regrouped copy.
pub struct Run<'a> {
    pub changes: &'a TermChanges,
    pub terms: Range<usize>,
    pub from: &'a Selection<'a>,
}

impl Terms {
    /// An empty dictionary with room for as much as this one has. Growing would copy it while readers wait.
    pub fn successor(&self) -> Terms {
        let arena = Vec::with_capacity(self.arena.len() * 5 / 4);
        let undos = Vec::with_capacity(self.undos.len() * 5 / 4);
        Terms { dictionary: self.dictionary.successor(), arena, undos, ..Terms::default() }
    }

    /// Finds some runs of terms, and brings what inserting them will touch into the cache. That is most of the time
    /// that they take, and readers need not wait for it.
    pub fn prepare(&self, runs: &[Run<'_>]) -> [u32; TERMS_PER_LOCK] {
        prefetch(&self.undos, self.undos.len());
        prefetch(&self.epochs, self.epochs.len().wrapping_sub(1));
        let (mut hashes, mut len) = ([0; TERMS_PER_LOCK + LEAD], 0);
        for Run { changes, terms, .. } in runs {
            for term in terms.clone() {
                hashes[len] = changes.key(term).secret_hash;
                if len < LEAD {
                    self.dictionary.prefetch_slot(hashes[len]);
                }
                len += 1;
            }
        }
        let (mut places, mut next) = ([NEW; TERMS_PER_LOCK], 0);
        for Run { changes, terms, .. } in runs {
            for term in terms.clone() {
                self.dictionary.prefetch_slot(hashes[next + LEAD]);
                let key = Key { secret_hash: hashes[next], ..changes.key(term) };
                if let Some((place, &Term { state, .. })) = self.dictionary.locate(key) {
                    places[next] = place;
                    // A term whose count falls has seldom got a posting.
                    let will_grow = (changes.nets[term] >= 0) & (len_of(state) > 1);
                    prefetch(&self.arena, select_unpredictable(will_grow, state.list as usize + len_of(state), 0));
                }
                next += 1;
            }
        }
        places
    }

    /// Inserts a run that was prepared. Each loop does one thing for all of its terms, since a loop that did
    /// everything for one term would be mostly wrongly guessed branches.
    pub fn insert(&mut self, Run { changes: terms, terms: run, from }: &Run<'_>, places: &mut [u32]) {
        for (places, first) in places.chunks_mut(64).zip(run.clone().step_by(64)) {
            let new = places.iter().rev().fold(0, |new, &place| new << 1 | u64::from(place == NEW));
            ones(new).for_each(|at| places[at as usize] = self.dictionary.add(terms.key(first + at as usize)));
        }
        for &Posting { term, row, frequency } in terms.postings(run.clone()) {
            if from.rows.contains(&row) {
                self.push(places[term as usize - run.start], (from.seqs[row as usize] - from.base) as u32, frequency);
            }
        }
        if from.counts {
            let earlier_undos = self.begin(from.epoch);
            places
                .iter()
                .zip(&terms.nets[run.clone()])
                .for_each(|(&place, &net)| self.count(place, net, earlier_undos));
        }
    }

    /// Takes note of an epoch, unless it has begun already, and gives the number of undos before it.
    fn begin(&mut self, epoch: Epoch) -> u32 {
        if self.epochs.last().is_none_or(|last| last.get().0 < epoch) {
            self.epochs.push(Checked::new((epoch, self.undos.len() as u32)));
        }
        self.epochs[self.epochs.len() - 1].get().1
    }

    /// How many undos there were at the end of an epoch.
    fn undos_at(&self, epoch: Epoch) -> u32 {
        // Snapshots are mostly fresh, so few epochs are too new for them.
        let len = self.epochs.len();
        let later = gallop(0, len, |back| self.epochs[len - 1 - back].get().0 > epoch);
        self.epochs.get(len - later).map_or(self.undos.len() as u32, |first| first.get().1)
    }

    /// A term's postings, ascending.
    #[inline]
    pub fn list(&self, id: u32) -> &[u32] {
        self.list_of(self.dictionary.term(id))
    }

    #[inline]
    pub fn list_of<'a>(&'a self, Term { state, .. }: &'a Term) -> &'a [u32] {
        match len_of(*state) {
            1 => std::slice::from_ref(&state.list),
            len => &self.arena[state.list as usize..][..len],
        }
    }

    /// The same, after going through all of them to verify them.
    #[inline]
    pub fn verified_list(&self, id: u32) -> &[u32] {
        self.verified_list_of(self.dictionary.term(id))
    }

    #[inline]
    pub fn verified_list_of<'a>(&'a self, term: &'a Term) -> &'a [u32] {
        let list = self.list_of(term);
        let all = list.iter().fold(0, |all, posting| all ^ posting);
        ensure_intact((all.count_ones() % 2 == 1) == term.list_parity(), "a list of postings");
        list
    }

    /// A term's net after the last epoch.
    #[inline]
    pub fn last_net(&self, term: &Term) -> i64 {
        if term.state.net == WIDE { *self.wide_last_nets[&term.id()].get() } else { term.state.net.into() }
    }

    /// Abandons the read if an earlier net has changed.
    pub fn verify_undos(&self) {
        self.undos.iter().for_each(|undo| _ = undo.get());
    }

    #[inline]
    pub fn frequency(&self, id: u32, posting: u32) -> u32 {
        match posting & SATURATED {
            SATURATED => *self.high_frequencies[&(id, offset(posting))].get(),
            frequency => frequency,
        }
    }

    /// The highest frequency among a term's postings.
    pub fn max_frequency(&self, id: u32) -> u32 {
        match self.dictionary.term(id).state.summary & SATURATED {
            SATURATED => {
                self.high_frequencies.range((id, 0)..=(id, u32::MAX)).map(|(_, it)| *it.get()).fold(0, u32::max)
            }
            highest => highest,
        }
    }

    /// A term's net as it was at an epoch.
    pub fn net(&self, id: u32, epoch: Epoch) -> i64 {
        let undos = self.undos_at(epoch);
        let term = self.dictionary.term(id);
        let (mut net, mut undo) = (self.last_net(term), term.state.undo);
        while undo > undos {
            (net, undo) = self.undo(undo);
        }
        net
    }

    /// Whether a term's net has changed since an epoch.
    pub fn has_changed(&self, term: &Term, epoch: Epoch) -> bool {
        term.state.undo > self.undos_at(epoch)
    }

    /// Appends a term's steps for [`Rewinds`](epochal_segment::Rewinds) back to some pins.
    pub fn rewind(&self, term: &Term, pins: &[Epoch], steps: &mut Vec<(usize, i64)>) {
        let (last, mut undo) = (self.last_net(term), term.state.undo);
        let mut net = last;
        let mut difference = 0;
        while let earlier @ 1.. = pins.partition_point(|&pin| self.undos_at(pin) < undo) {
            let undos = self.undos_at(pins[earlier - 1]);
            while undo > undos {
                (net, undo) = self.undo(undo);
            }
            if std::mem::replace(&mut difference, net.wrapping_sub(last)) != difference {
                steps.push((earlier, difference));
            }
        }
    }

    /// The net that an undo restores, and the term's next older undo.
    #[inline]
    fn undo(&self, number: u32) -> (i64, u32) {
        let (net, older) = self.undos[number as usize - 1].get();
        (if net == WIDE { *self.wide_nets[&number].get() } else { net.into() }, older)
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        self.dictionary.bytes()
            + size_of_val(&self.arena[..])
            + size_of_val(&self.undos[..])
            + size_of_val(&self.epochs[..])
    }

    #[inline]
    fn push(&mut self, place: u32, offset: u32, frequency: u32) {
        let term = self.dictionary.at_mut(place);
        if frequency >= SATURATED {
            self.high_frequencies.insert((term.id(), offset), Checked::new(frequency));
        }
        let posting = offset << FREQUENCY_BITS | frequency.min(SATURATED);
        let mut state = term.state;
        let (len, old) = (len_of(state), state.list);
        state.summary = (len as u32 + 1) << FREQUENCY_BITS | (state.summary & SATURATED).max(posting & SATURATED);
        if len == 0 {
            state.list = posting;
            return term.set(state, posting);
        }
        if len.is_power_of_two() & (len != FIRST_ROOM / 2) {
            let room = FIRST_ROOM.max(2 * len);
            state.list = self.vacant[room.ilog2() as usize].pop().unwrap_or_else(|| {
                let start = self.arena.len();
                self.arena.resize(start + room, 0);
                start as u32
            });
            if len == 1 {
                self.arena[state.list as usize] = old;
            } else {
                self.arena.copy_within(old as usize..old as usize + len, state.list as usize);
                self.vacant[len.ilog2() as usize].push(old);
            }
        }
        self.arena[state.list as usize + len] = posting;
        term.set(state, posting);
    }

    #[inline]
    fn count(&mut self, place: u32, delta: i64, earlier_undos: u32) {
        let term = self.dictionary.at_mut(place);
        let State { net: old, undo, .. } = term.state;
        let is_first = (undo <= earlier_undos) & (delta != 0);
        // Pushing and taking back costs less than a branch.
        self.undos.push(Undo::new(old, undo));
        self.undos.truncate(self.undos.len() - usize::from(!is_first));
        let undo = select_unpredictable(is_first, self.undos.len() as u32, undo);
        let mut net = i32::try_from(i64::from(old).wrapping_add(delta)).unwrap_or(WIDE);
        if (old == WIDE) | (net == WIDE) {
            let wide = self.wide_last_nets.entry(term.id()).or_insert(Checked::new(old.into()));
            if old == WIDE && is_first {
                self.wide_nets.insert(undo, *wide);
            }
            *wide = Checked::new(wide.get().wrapping_add(delta));
            net = WIDE;
        }
        term.set(State { net, undo, ..term.state }, 0);
    }
}

#[cfg(test)]
impl Terms {
    pub fn flip_high_frequency(&mut self) {
        *self.high_frequencies.values_mut().next().unwrap().tamper() ^= 2;
    }

    pub fn flip_undo(&mut self) {
        self.undos[0].0 ^= 2 << 32;
    }

    pub fn flip_link_to_undo(&mut self) {
        self.dictionary.first_mut().state.undo ^= 1;
    }

    pub fn flip_highest_frequency(&mut self) {
        self.dictionary.first_mut().state.summary ^= 1;
    }
}

/// The offset of a posting.
#[inline]
pub fn offset(posting: u32) -> u32 {
    posting >> FREQUENCY_BITS
}

/// Whether a posting's frequency is above 1.
#[inline]
pub fn is_repeated(posting: u32) -> bool {
    posting & SATURATED > 1
}
