//! A memtable's dictionary: for each term, its postings and the history of its count.

use crate::changes::{Changes, TermChange};
use crate::codec::prefetch;
use crate::interner::Interner;
use std::{collections::BTreeMap, ops::Range};

/// The low bits of a posting are its frequency, and the others its offset.
pub const FREQUENCY_BITS: u32 = 8;
/// This frequency stands for itself or any higher one.
const SATURATED: u32 = (1 << FREQUENCY_BITS) - 1;

/// How many terms' cache misses are overlapped.
const STRIDE: usize = 32;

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
}

#[derive(Default)]
pub struct Term {
    pub net: i64,
    pub len: u32,
    pub max_frequency: u32,
    /// Where the list starts in the arena. A list of one posting is kept here instead.
    list: u32,
    /// The number of the newest undo, counting from 1.
    undo: u32,
}

/// A term's net before an epoch changed it.
struct Undo {
    net: i64,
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
    pub fn insert(&mut self, terms: &[TermChange], from: &Selection<'_>) {
        for terms in terms.chunks(STRIDE) {
            self.dictionary.warm(terms.iter().map(|term| term.hash));
            let mut ids = [0; STRIDE];
            for (id, change) in ids.iter_mut().zip(terms) {
                *id = self.dictionary.intern(from.changes.key(change));
                let term = self.dictionary.value(*id);
                prefetch(&self.arena, if term.len > 1 { (term.list + term.len) as usize } else { 0 });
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
        match term.len {
            1 => std::slice::from_ref(&term.list),
            len => &self.arena[term.list as usize..][..len as usize],
        }
    }

    #[inline]
    pub fn frequency(&self, id: u32, posting: u32) -> u32 {
        match posting & SATURATED {
            SATURATED => self.high_frequencies[&(id, offset(posting))],
            frequency => frequency,
        }
    }

    pub fn undos(&self) -> u32 {
        self.undos.len() as u32
    }

    /// A term's net as it was when there were so many undos.
    pub fn net(&self, id: u32, undos: u32) -> i64 {
        let Term { mut net, mut undo, .. } = *self.dictionary.value(id);
        while undo > undos {
            Undo { net, older: undo } = self.undos[undo as usize - 1];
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
        let (len, old) = (term.len as usize, term.list);
        term.len += 1;
        term.max_frequency = term.max_frequency.max(frequency);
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
            self.undos.push(Undo { net: term.net, older: term.undo });
            term.undo = self.undos.len() as u32;
        }
        term.net = term.net.wrapping_add(delta);
    }
}

/// The offset of a posting.
#[inline]
pub fn offset(posting: u32) -> u32 {
    posting >> FREQUENCY_BITS
}
