//! Which rows are dead, and since when.
//!
//! A delete at or before the checkpoint is *settled*: it is a bit in an immutable [`RowSet`] that belongs to that
//! checkpoint. Later ones are in the part's [`Deletes`], which forgets only what no reader can tell. A snapshot
//! keeps both, so nothing that happens afterwards can change what it sees.

use crate::checked::Mirrored;
use crate::damage::{ensure_intact, parity};
use crate::delete_epochs::{DeleteEpochs, RUN_WORDS};
use crate::{RowId, Segment, codec::prefetch, rank::ones};
use epochal_model::Epoch;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::OnceLock;

/// A set of one part's rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowSet {
    words: Vec<u64>,
    len: u32,
    /// One for each word, from when the set is [sealed](Self::seal).
    #[serde(skip)]
    parities: OnceLock<Box<[u8]>>,
}

impl RowSet {
    pub fn of_range(rows: Range<RowId>) -> RowSet {
        let below = |row: RowId, place: u32| u64::MAX.unbounded_shr(64 - row.saturating_sub(place * 64).min(64));
        let words = (0..rows.end.div_ceil(64)).map(|place| below(rows.end, place) & !below(rows.start, place));
        RowSet { words: words.collect(), len: rows.end - rows.start, parities: OnceLock::new() }
    }

    /// Cuts the others among so many rows into up to so many equal pieces. Gives the rows that each leaves out. None is empty.
    pub fn left_out_of_pieces(&self, rows: u32, pieces: usize) -> Vec<RowSet> {
        let others = (rows - self.len) as usize;
        let firsts = Vec::from_iter(self.others(0..rows).step_by(others.div_ceil(pieces).max(1)).chain([rows]));
        let left_out = |ends: &[RowId]| {
            let (within, all) = (RowSet::of_range(ends[0]..ends[1]), RowSet::of_range(0..rows));
            let words =
                Vec::from_iter((0..all.words.len()).map(|at| all.word(at) & (self.word(at) | !within.word(at))));
            RowSet { len: words.iter().map(|word| word.count_ones()).sum(), words, parities: OnceLock::new() }
        };
        firsts.windows(2).map(left_out).inspect(RowSet::seal).collect()
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.words[..]) + self.parities.get().map_or(0, |parities| parities.len())
    }

    #[inline]
    pub fn contains(&self, row: RowId) -> bool {
        self.word(row as usize / 64) >> (row % 64) & 1 == 1
    }

    #[inline]
    pub fn prefetch(&self, row: RowId) {
        prefetch(&self.words, row as usize / 64);
        self.parities.get().inspect(|parities| prefetch(parities, row as usize / 64));
    }

    pub fn insert(&mut self, row: RowId) {
        if self.parities.take().is_some() {
            self.verify();
        }
        let word = row as usize / 64;
        if word >= self.words.len() {
            self.words.resize(word + 1, 0);
        }
        self.len += u32::from(!self.contains(row));
        self.words[word] |= 1 << (row % 64);
    }

    /// Has each later read verify the words that it looks at.
    pub fn seal(&self) {
        self.parities.get_or_init(|| self.words.iter().copied().map(parity).collect());
        self.verify();
    }

    #[cfg(test)]
    pub fn flip(&mut self, row: RowId) {
        self.words[row as usize / 64] ^= 1 << (row % 64);
    }

    /// Abandons the read if a bit has flipped.
    pub fn verify(&self) {
        ensure_intact(self.words.iter().map(|word| word.count_ones()).sum::<u32>() == self.len, "a set of dead rows");
    }

    /// The rows of a range that are not in the set.
    pub fn others(&self, Range { start, end }: Range<RowId>) -> impl Iterator<Item = RowId> {
        (start..end).step_by(64).flat_map(move |first| {
            let within = u64::MAX >> (64 - (end - first).min(64));
            ones(!self.bits_from(first) & within).map(move |bit| first + bit)
        })
    }

    /// Those of its rows that another set lacks, ascending.
    pub fn difference<'a>(&'a self, other: &'a RowSet) -> impl Iterator<Item = RowId> {
        let of_word =
            move |place: usize| ones(self.word(place) & !other.word(place)).map(move |bit| place as u32 * 64 + bit);
        (0..self.words.len()).flat_map(of_word)
    }

    /// A bit for each of the 64 rows from this one on.
    #[inline]
    pub fn bits_from(&self, row: RowId) -> u64 {
        let place = row as usize / 64;
        self.word(place) >> (row % 64) | self.word(place + 1).unbounded_shl(64 - row % 64)
    }

    #[inline]
    fn word(&self, place: usize) -> u64 {
        let Some(&word) = self.words.get(place) else { return 0 };
        ensure_intact(self.parities.get().is_none_or(|all| all[place] == parity(word)), "a set of dead rows");
        word
    }
}

/// The epochs at which a part's rows were killed. One thread kills at a time, while any number read.
#[derive(Default)]
pub struct Deletes {
    /// A bit for each row. It is small enough to stay in the cache, and spares most rows a look at `epochs`.
    killed: Vec<[Mirrored; 2]>,
    pub epochs: DeleteEpochs,
}

impl Deletes {
    pub fn grow(&mut self, rows: u32) {
        self.killed.resize_with(rows.div_ceil(64) as usize, Default::default);
        self.epochs.grow(rows);
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.killed[..]) + self.epochs.heap_bytes()
    }

    /// Only a row's first deletion counts.
    #[inline]
    pub fn kill(&self, row: RowId, epoch: Epoch) {
        if !self.bits_around(row).contains(row) {
            self.epochs.insert(row, epoch);
            self.bits_around(row).set(1 << (row % Mirrored::BITS));
        }
    }

    #[inline]
    fn bits_around(&self, row: RowId) -> &Mirrored {
        &self.killed.as_flattened()[(row / Mirrored::BITS) as usize]
    }

    /// A bit for each row.
    fn words(&self) -> impl Iterator<Item = u64> {
        self.killed.iter().map(joined)
    }

    /// Abandons the read if a bit has flipped.
    pub fn verify(&self) {
        self.words().for_each(drop);
    }

    /// For tests of damage.
    pub fn flip(&self, row: RowId) {
        self.bits_around(row).flip(row);
    }

    /// The same for many rows, whose cache misses overlap.
    pub fn kill_all(&self, rows: &[RowId], epoch: Epoch) {
        for rows in rows.chunks(32) {
            for &row in rows {
                prefetch(&self.killed, row as usize / 64);
                self.epochs.prefetch(row);
            }
            rows.iter().for_each(|&row| self.epochs.prefetch_end(row));
            rows.iter().for_each(|&row| self.kill(row, epoch));
        }
    }

    /// Like [`prefetch`](Self::prefetch), for a row that is known to have been killed.
    #[inline]
    pub fn prefetch_with_epoch(&self, settled: &RowSet, row: RowId) {
        self.prefetch(settled, row);
        self.epochs.prefetch(row);
    }

    /// Whether a row whose delete is not settled has been killed, at any epoch.
    #[inline]
    pub fn has(&self, row: RowId) -> bool {
        self.bits_around(row).contains(row)
    }

    /// Whether a row whose delete is not settled was dead at an epoch.
    #[inline]
    pub fn is_dead(&self, row: RowId, epoch: Epoch) -> bool {
        self.bits_around(row).contains(row) && self.epochs.is_by(row, epoch)
    }

    /// Starts loading what tells whether a row is dead.
    #[inline]
    pub fn prefetch(&self, settled: &RowSet, row: RowId) {
        settled.prefetch(row);
        prefetch(&self.killed, row as usize / 64);
    }

    /// Clears the rows that were dead at an epoch. Which those are cannot be predicted, so there are no branches on it:
    /// each wrong guess would throw away the cache misses in flight.
    pub fn sift(&self, settled: &RowSet, epoch: Epoch, rows: &mut [Option<RowId>]) {
        const AT_ONCE: usize = 64;
        let mut unsettled = SmallVec::<[(usize, RowId); AT_ONCE]>::new();
        for (rows, first) in rows.chunks_mut(AT_ONCE).zip((0..).step_by(AT_ONCE)) {
            rows.iter().flatten().for_each(|&row| self.prefetch(settled, row));
            let mut killed = 0;
            for (place, slot) in rows.iter_mut().enumerate() {
                let Some(row) = *slot else { continue };
                let is_settled = settled.contains(row);
                killed |= u64::from(self.bits_around(row).contains(row) & !is_settled) << place;
                *slot = select_unpredictable(is_settled, None, Some(row));
            }
            unsettled.extend(ones(killed).map(|place| (first + place as usize, rows[place as usize].unwrap_or(0))));
        }
        for unsettled in unsettled.chunks(AT_ONCE) {
            unsettled.iter().for_each(|&(_, row)| self.epochs.prefetch(row));
            self.epochs.prefetch_later(unsettled.iter().map(|&(_, row)| row), epoch);
            unsettled.iter().for_each(|&(at, row)| rows[at] = (!self.is_dead(row, epoch)).then_some(row));
        }
    }

    /// The rows that have been killed, at any epoch, and are not among the settled.
    pub fn unsettled(&self, settled: &RowSet) -> impl Iterator<Item = RowId> {
        self.words()
            .enumerate()
            .flat_map(|(place, killed)| ones(killed & !settled.word(place)).map(move |bit| place as u32 * 64 + bit))
    }

    /// Adds the rows that were dead at an epoch to those settled before.
    pub fn settle(&self, epoch: Epoch, dead: &mut RowSet) {
        for (killed, first) in self.killed.chunks(RUN_WORDS).zip((0..).step_by(RUN_WORDS)) {
            // First, because a row's epoch is listed before its bit is set.
            let unsettled: [u64; RUN_WORDS] =
                std::array::from_fn(|at| killed.get(at).map_or(0, joined) & !dead.word(first + at));
            if unsettled == [0; RUN_WORDS] {
                continue;
            }
            self.epochs.prefetch_ahead(first as RowId * 64);
            let later = self.epochs.run_after(first as RowId * 64, epoch);
            for (at, (unsettled, later)) in unsettled.into_iter().zip(later).enumerate() {
                ones(unsettled & !later).for_each(|bit| dead.insert((first + at) as RowId * 64 + bit));
            }
        }
    }
}

#[inline]
fn joined([low, high]: &[Mirrored; 2]) -> u64 {
    u64::from(high.load()) << Mirrored::BITS | u64::from(low.load())
}

/// Carries deletes over from a part to the segment that replaces it. Rows go on dying while that segment is written.
pub struct Handover<'a> {
    /// The part's rows that the segment left out.
    dropped: &'a RowSet,
    /// The segment's row for the first of the others.
    first_row: RowId,
    /// The deletes that have been carried over.
    carried: Vec<u64>,
}

impl<'a> Handover<'a> {
    pub fn new(dropped: &'a RowSet, first_row: RowId) -> Handover<'a> {
        Handover { dropped, first_row, carried: Vec::new() }
    }

    /// Carries over the settled deletes, whose epochs then need not be.
    pub fn settled(&mut self, from: &RowSet, to: &mut RowSet) {
        self.renumber(from.words.iter().copied(), |_, row| to.insert(row));
        self.carried.clone_from(&from.words);
    }

    /// Carries over the deletes since the last call. One call does the bulk while kills go on; a second, with the
    /// writer locked out, is then brief.
    pub fn catch_up(&mut self, from: &Deletes, to: &Segment) {
        let killed: Vec<u64> = from.words().collect();
        self.carried.resize(killed.len(), 0);
        let new = killed.iter().zip(&self.carried).map(|(killed, carried)| killed & !carried);
        let mut epoch_of = from.epochs.getter();
        self.renumber(new, |old, row| to.inherit_delete(row, epoch_of(old)));
        self.carried.iter_mut().zip(killed).for_each(|(carried, killed)| *carried |= killed);
    }

    /// Gives the old and the new number of each row in a bitmap, unless it was dropped.
    fn renumber(&self, words: impl Iterator<Item = u64>, mut each: impl FnMut(RowId, RowId)) {
        let mut next = self.first_row;
        for (place, word) in words.enumerate() {
            let kept = !self.dropped.word(place);
            for bit in ones(word & kept) {
                each(place as u32 * 64 + bit, next + (kept & ((1 << bit) - 1)).count_ones());
            }
            next += kept.count_ones();
        }
    }
}

#[test]
fn a_settled_delete_that_has_flipped_is_not_served() {
    let mut dead = RowSet::of_range(3..5);
    dead.seal();
    dead.flip(4);
    assert!(crate::Damage::catch(|| dead.contains(4)).is_err());
}
