//! A memtable's dictionary: for each term, its postings and the history of its count.

use crate::changes::{Changes, TermChange};
use crate::codec::prefetch;
use crate::interner::Interner;
use std::{collections::BTreeMap, ops::Range};

/// The low bits of a posting are its frequency, and the others its offset.
pub const FREQUENCY_BITS: u32 = 8;
/// This frequency stands for itself or any higher one.
const SATURATED: u32 = (1 << FREQUENCY_BITS) - 1;

/// This net stands for one that is kept elsewhere.
const WIDE: i32 = i32::MIN;

/// How many terms' cache misses are overlapped.
const STRIDE: usize = 64;

#[derive(Default)]
pub struct Terms {
    pub dictionary: Interner<Term>,
    /// Each list is contiguous, so that readers can gallop through it. It moves when it outgrows a power of two.
    arena: Vec<u32>,
    /// The places that lists have moved out of, by the logarithm of their size.
    vacant: [Vec<u32>; 32],
    /// The frequencies that are saturated, by term and offset.
    high_frequencies: BTreeMap<(u32, u32), u32>,
    /// Oldest first, and at most one for a term in an epoch.
    undos: Vec<Undo>,
    /// The nets that are too wide for their undos, by the number of those.
    wide_nets: BTreeMap<u32, i64>,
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
}

/// A term's net before an epoch changed it.
#[derive(Clone, Copy)]
struct Undo {
    /// Or [`WIDE`].
    net: i32,
    older: u32,
}

/// What to take from some changes.
pub struct Selection<'a> {
    pub changes: &'a Changes<'a>,
    pub rows: Range<u32>,
    pub base: u64,
    pub counts: bool,
    /// How many undos there were before this epoch.
    pub earlier_undos: u32,
}

impl Terms {
    /// An empty dictionary with room for as much as this one has. Growing would copy it while readers wait.
    pub fn successor(&self) -> Terms {
        let (arena, undos) =
            (Vec::with_capacity(self.arena.len() * 5 / 4), Vec::with_capacity(self.undos.len() * 5 / 4));
        Terms { dictionary: self.dictionary.successor(), arena, undos, ..Terms::default() }
    }

    pub fn insert(&mut self, terms: &[TermChange], from: &Selection<'_>) {
        for terms in terms.chunks(STRIDE) {
            terms.iter().for_each(|term| self.dictionary.prefetch_slot(term.hash));
            terms.iter().for_each(|term| self.dictionary.prefetch_likely_entry(term.hash));
            let mut ids = [0; STRIDE];
            for (id, change) in ids.iter_mut().zip(terms) {
                *id = self.dictionary.intern(from.changes.key(change));
                let term = self.dictionary.value(*id);
                let appends = (term.len() > 1) & !from.changes.postings(change).is_empty();
                prefetch(&self.arena, usize::from(appends) * (term.list as usize + term.len()));
            }
            for (id, change) in ids.into_iter().zip(terms) {
                for &(row, frequency) in from.changes.postings(change) {
                    if from.rows.contains(&row) {
                        self.push(id, (from.changes.seqs[row as usize] - from.base) as u32, frequency);
                    }
                }
                if from.counts && change.net != 0 {
                    self.count(id, change.net, from.earlier_undos);
                }
            }
        }
    }

    /// A term's postings, ascending.
    #[inline]
    pub fn list(&self, id: u32) -> &[u32] {
        let term = self.dictionary.value(id);
        match term.len() {
            1 => std::slice::from_ref(&term.list),
            len => &self.arena[term.list as usize..][..len],
        }
    }

    #[inline]
    pub fn frequency(&self, id: u32, posting: u32) -> u32 {
        match posting & SATURATED {
            SATURATED => self.high_frequencies[&(id, offset(posting))],
            frequency => frequency,
        }
    }

    /// The highest frequency among a term's postings.
    pub fn max_frequency(&self, id: u32) -> u32 {
        match self.dictionary.value(id).summary & SATURATED {
            SATURATED => self.high_frequencies.range((id, 0)..=(id, u32::MAX)).map(|(_, &it)| it).fold(0, u32::max),
            highest => highest,
        }
    }

    pub fn undos(&self) -> u32 {
        self.undos.len() as u32
    }

    /// A term's net as it was when there were so many undos.
    pub fn net(&self, id: u32, undos: u32) -> i64 {
        let Term { mut net, mut undo, .. } = *self.dictionary.value(id);
        while undo > undos {
            let Undo { net: narrow, older } = self.undos[undo as usize - 1];
            (net, undo) = (if narrow == WIDE { self.wide_nets[&undo] } else { narrow.into() }, older);
        }
        net
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        self.dictionary.bytes() + size_of_val(&self.arena[..]) + size_of_val(&self.undos[..])
    }

    #[inline]
    fn push(&mut self, id: u32, offset: u32, frequency: u32) {
        if frequency >= SATURATED {
            self.high_frequencies.insert((id, offset), frequency);
        }
        let posting = offset << FREQUENCY_BITS | frequency.min(SATURATED);
        let term = self.dictionary.value_mut(id);
        let (len, old) = (term.len(), term.list);
        term.summary = (len as u32 + 1) << FREQUENCY_BITS | (term.summary & SATURATED).max(posting & SATURATED);
        if len == 0 {
            term.list = posting;
            return;
        }
        if len.is_power_of_two() {
            let size = len.ilog2() as usize;
            term.list = self.vacant[size + 1].pop().unwrap_or_else(|| {
                let start = self.arena.len();
                self.arena.resize(start + 2 * len, 0);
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
        if term.undo <= earlier_undos {
            let net = i32::try_from(term.net).unwrap_or(WIDE);
            self.undos.push(Undo { net, older: term.undo });
            term.undo = self.undos.len() as u32;
            if net == WIDE {
                self.wide_nets.insert(term.undo, term.net);
            }
        }
        term.net = term.net.wrapping_add(delta);
    }
}

/// The offset of a posting.
#[inline]
pub fn offset(posting: u32) -> u32 {
    posting >> FREQUENCY_BITS
}
