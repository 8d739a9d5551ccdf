//! One stripe of a memtable's dictionary: for each term, its postings and the history of its count.

use crate::changes::{Posting, TermChanges};
use crate::checked::Checked;
use crate::codec::{gallop, prefetch};
use crate::damage::{ensure_intact, parity};
use crate::interner::Interner;
use crate::rank::ones;
use epochal_model::{Epoch, Seq};
use std::{collections::BTreeMap, hint::select_unpredictable, ops::Range};

/// The low bits of a posting are its frequency, and the others its offset.
pub const FREQUENCY_BITS: u32 = 8;
/// This frequency stands for itself or any higher one.
const SATURATED: u32 = (1 << FREQUENCY_BITS) - 1;

/// This net stands for one that is kept elsewhere.
const WIDE: i32 = i32::MIN;

/// How many terms ahead a cache miss is started.
const LEAD: usize = 12;
/// The most terms to insert at once: few enough that a reader who meets the writer waits some microseconds.
pub const TERMS_PER_LOCK: usize = 256;
/// In place of the id of a term that is not in the dictionary yet.
const NEW: u32 = u32::MAX;
/// The room for a list when its second posting comes.
const FIRST_ROOM: usize = 4;

#[derive(Default)]
pub struct Terms {
    pub dictionary: Interner<Term>,
    /// One for each term.
    parities: Vec<Parities>,
    /// Each list is contiguous, so that readers can gallop through it. It moves when it outgrows a power of two.
    pub(super) arena: Vec<u32>,
    /// The places that lists have moved out of, by the logarithm of their size.
    vacant: [Vec<u32>; 32],
    /// The frequencies that are saturated, by term and offset.
    high_frequencies: BTreeMap<(u32, u32), Checked<u32>>,
    /// Oldest first, and at most one for a term in an epoch.
    pub(super) undos: Vec<Checked<Undo>>,
    /// The nets that are too wide for their undos, by the number of those.
    wide_nets: BTreeMap<u32, Checked<i64>>,
    /// Each epoch that has changed counts here, and how many undos there were before it.
    epochs: Vec<Checked<(Epoch, u32)>>,
}

/// Twenty bytes, as there may be millions.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(4))]
pub struct Term {
    pub net: i64,
    /// The length of the list, above the bits of its highest frequency.
    summary: u32,
    /// Where the list starts in the arena. A list of one posting is kept here instead.
    list: u32,
    /// The number of the newest undo, counting from 1.
    undo: u32,
}

impl Term {
    #[inline]
    fn len(&self) -> usize {
        (self.summary >> FREQUENCY_BITS) as usize
    }

    #[inline]
    fn header_parity(&self) -> u8 {
        parity((self.summary ^ self.list).into())
    }

    #[inline]
    fn net_parity(&self) -> u8 {
        parity(self.net as u64 ^ u64::from(self.undo))
    }
}

#[derive(Clone, Copy, Default)]
struct Parities {
    /// Of the postings.
    list: u8,
    /// Of the summary, and of where the list is.
    header: u8,
    /// Of the net and the number of the undo.
    net: u8,
}

/// A term's net before an epoch changed it.
#[derive(Clone, Copy, Hash)]
pub(super) struct Undo {
    /// Or [`WIDE`].
    net: i32,
    older: u32,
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

impl Terms {
    /// An empty dictionary with room for as much as this one has. Growing would copy it while readers wait.
    pub fn successor(&self) -> Terms {
        let arena = Vec::with_capacity(self.arena.len() * 5 / 4);
        let undos = Vec::with_capacity(self.undos.len() * 5 / 4);
        Terms { dictionary: self.dictionary.successor(), arena, undos, ..Terms::default() }
    }

    /// Finds a run of the terms, and brings what inserting them will touch into the cache. That is most of the time
    /// that they take, and readers need not wait for it.
    pub fn prepare(&self, terms: &TermChanges, run: Range<usize>) -> [u32; TERMS_PER_LOCK] {
        let mut hashes = [0; TERMS_PER_LOCK];
        let mut ids = [NEW; TERMS_PER_LOCK];
        // Each round starts one of a term's three cache misses for each of three terms, so they overlap with the work.
        for round in 0..run.len() + 2 * LEAD {
            let place = |lag: usize| round.checked_sub(lag).filter(|&place| place < run.len());
            if let Some(place) = place(0) {
                hashes[place] = terms.key(run.start + place).secret_hash;
                self.dictionary.prefetch_slot(hashes[place]);
            }
            if let Some(place) = place(LEAD) {
                self.dictionary.prefetch_likely_entry(hashes[place]);
            }
            if let Some(place) = place(2 * LEAD)
                && let Some(id) = self.dictionary.find(terms.key(run.start + place))
            {
                ids[place] = id;
                prefetch(&self.parities, id as usize);
                // A term whose count falls has seldom got a posting.
                self.prefetch_end(id, terms.nets[run.start + place] >= 0);
            }
        }
        ids
    }

    /// Inserts the run that was prepared. Each loop does one thing for all of its terms, since a loop that did
    /// everything for one term would be mostly wrongly guessed branches.
    pub fn insert(
        &mut self,
        terms: &TermChanges,
        run: Range<usize>,
        mut ids: [u32; TERMS_PER_LOCK],
        from: &Selection<'_>,
    ) {
        for (ids, first) in ids[..run.len()].chunks_mut(64).zip(run.clone().step_by(64)) {
            let new = ids.iter().rev().fold(0, |new, &id| new << 1 | u64::from(id == NEW));
            ones(new).for_each(|place| ids[place as usize] = self.dictionary.intern(terms.key(first + place as usize)));
        }
        self.parities.resize(self.dictionary.len(), Parities::default());
        for &Posting { term, row, frequency } in terms.postings(run.clone()) {
            if from.rows.contains(&row) {
                self.push(ids[term as usize - run.start], (from.seqs[row as usize] - from.base) as u32, frequency);
            }
        }
        if from.counts {
            let earlier_undos = self.begin(from.epoch);
            ids.iter().zip(&terms.nets[run]).for_each(|(&id, &net)| self.count(id, net, earlier_undos));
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

    /// Starts loading a term's text and header, with their parities.
    #[inline]
    pub fn prefetch(&self, id: u32) {
        self.dictionary.prefetch_text(id);
        prefetch(&self.parities, id as usize);
    }

    /// A term, whose summary and list are verified.
    #[inline]
    fn header(&self, id: u32) -> &Term {
        let term = self.dictionary.value(id);
        ensure_intact(term.header_parity() == self.parities[id as usize].header, "a list's length or place");
        term
    }

    /// A term's postings, ascending.
    #[inline]
    pub fn list(&self, id: u32) -> &[u32] {
        let term = self.header(id);
        match term.len() {
            1 => std::slice::from_ref(&term.list),
            len => &self.arena[term.list as usize..][..len],
        }
    }

    /// The same, after going through all of them to verify them.
    #[inline]
    pub fn verified_list(&self, id: u32) -> &[u32] {
        let list = self.list(id);
        let all = list.iter().fold(0, |all, posting| all ^ posting);
        ensure_intact(parity(all.into()) == self.parities[id as usize].list, "a list of postings");
        list
    }

    /// A term's net after the last epoch.
    #[inline]
    pub fn last_net(&self, id: u32) -> i64 {
        self.newest(id).0
    }

    /// A term's last net, and its newest undo.
    #[inline]
    fn newest(&self, id: u32) -> (i64, u32) {
        let term = self.dictionary.value(id);
        ensure_intact(term.net_parity() == self.parities[id as usize].net, "a term's count");
        (term.net, term.undo)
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
        match self.header(id).summary & SATURATED {
            SATURATED => {
                self.high_frequencies.range((id, 0)..=(id, u32::MAX)).map(|(_, it)| *it.get()).fold(0, u32::max)
            }
            highest => highest,
        }
    }

    /// A term's net as it was at an epoch.
    pub fn net(&self, id: u32, epoch: Epoch) -> i64 {
        let undos = self.undos_at(epoch);
        let (mut net, mut undo) = self.newest(id);
        while undo > undos {
            (net, undo) = self.undo(undo);
        }
        net
    }

    /// Whether a term's net has changed since an epoch.
    pub fn has_changed(&self, id: u32, epoch: Epoch) -> bool {
        self.newest(id).1 > self.undos_at(epoch)
    }

    /// Appends a term's steps for [`Rewinds`](crate::segment::Rewinds) back to some pins.
    pub fn rewind(&self, id: u32, pins: &[Epoch], steps: &mut Vec<(usize, i64)>) {
        let (last, mut undo) = self.newest(id);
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
        let Undo { net, older } = *self.undos[number as usize - 1].get();
        (if net == WIDE { *self.wide_nets[&number].get() } else { net.into() }, older)
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        self.dictionary.bytes()
            + size_of_val(&self.parities[..])
            + size_of_val(&self.arena[..])
            + size_of_val(&self.undos[..])
            + size_of_val(&self.epochs[..])
    }

    #[inline]
    fn prefetch_end(&self, id: u32, is_wanted: bool) {
        let term = self.dictionary.value(id);
        prefetch(&self.arena, select_unpredictable(is_wanted & (term.len() > 1), term.list as usize + term.len(), 0));
    }

    #[inline]
    fn push(&mut self, id: u32, offset: u32, frequency: u32) {
        if frequency >= SATURATED {
            self.high_frequencies.insert((id, offset), Checked::new(frequency));
        }
        let posting = offset << FREQUENCY_BITS | frequency.min(SATURATED);
        self.header(id);
        self.append(id, posting);
        let parities = &mut self.parities[id as usize];
        parities.list ^= parity(posting.into());
        parities.header = self.dictionary.value(id).header_parity();
    }

    #[inline]
    fn append(&mut self, id: u32, posting: u32) {
        let term = self.dictionary.value_mut(id);
        let len = term.len();
        let old = term.list;
        term.summary = (len as u32 + 1) << FREQUENCY_BITS | (term.summary & SATURATED).max(posting & SATURATED);
        if len == 0 {
            term.list = posting;
            return;
        }
        if len.is_power_of_two() & (len != FIRST_ROOM / 2) {
            let size = len.ilog2() as usize;
            let room = FIRST_ROOM.max(2 * len);
            term.list = self.vacant[room.ilog2() as usize].pop().unwrap_or_else(|| {
                let start = self.arena.len();
                self.arena.resize(start + room, 0);
                start as u32
            });
            if len == 1 {
                self.arena[term.list as usize] = old;
            } else {
                self.arena.copy_within(old as usize..old as usize + len, term.list as usize);
                self.vacant[size].push(old);
            }
        }
        self.arena[term.list as usize + len] = posting;
    }

    #[inline]
    fn count(&mut self, id: u32, delta: i64, earlier_undos: u32) {
        let term = self.dictionary.value_mut(id);
        let old_parity = term.net_parity();
        let is_first = (term.undo <= earlier_undos) & (delta != 0);
        let net = i32::try_from(term.net).unwrap_or(WIDE);
        // Pushing and taking back costs less than a branch.
        self.undos.push(Checked::new(Undo { net, older: term.undo }));
        self.undos.truncate(self.undos.len() - usize::from(!is_first));
        term.undo = select_unpredictable(is_first, self.undos.len() as u32, term.undo);
        if net == WIDE && is_first {
            self.wide_nets.insert(term.undo, Checked::new(term.net));
        }
        term.net = term.net.wrapping_add(delta);
        // By the difference, so that damage to the old net is not given a good parity.
        self.parities[id as usize].net ^= old_parity ^ term.net_parity();
    }
}

#[cfg(test)]
impl Terms {
    pub fn flip_high_frequency(&mut self) {
        *self.high_frequencies.values_mut().next().unwrap().tamper() ^= 2;
    }

    pub fn flip_undo(&mut self) {
        self.undos[0].tamper().net ^= 2;
    }

    pub fn flip_link_to_undo(&mut self) {
        self.dictionary.value_mut(0).undo ^= 1;
    }

    pub fn flip_highest_frequency(&mut self) {
        self.dictionary.value_mut(0).summary ^= 1;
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
