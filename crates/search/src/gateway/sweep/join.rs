//! Finds the documents that have several of the listed words, and gives each to its first.
//!
//! It takes a window of seqs at a time, whose postings and hash table fit in the processor's cache.

use crate::packing::{PackedFrequencies, PackedSeqs};
use crate::sweep::{Formula, Piece, Shared};
use epochal_model::{Error, Seq};
use std::ops::Range;

const POSTINGS_IN_A_WINDOW: u64 = 8 << 10;

/// One group's share of a listed word.
pub struct Listed<'a> {
    pub word: u32,
    pub pieces: &'a [Piece],
}

/// How far a list has been read, and what has been found of it.
#[derive(Default)]
struct Progress<'a> {
    pieces: &'a [Piece],
    /// The piece at hand, and how many of its postings have been taken.
    piece: (Vec<Seq>, Vec<u32>),
    taken: usize,
    ceded: Vec<Seq>,
    seqs: Vec<Seq>,
    words: Vec<u32>,
    frequencies: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Posting {
    seq: Seq,
    list: u32,
    times: u32,
    /// The place of the next posting of its document, or else zero.
    next: u32,
    is_first: bool,
    /// Whether its document has been given to an earlier word.
    is_ceded: bool,
}

impl Progress<'_> {
    /// Appends its next postings below a seq, and tells the one after those.
    fn take(&mut self, list: u32, seqs: &Range<Seq>, out: &mut Vec<Posting>) -> Result<Option<Seq>, Error> {
        loop {
            let (own, frequencies) = (&self.piece.0[self.taken..], &self.piece.1[self.taken..]);
            let [start, end] =
                [seqs.start, seqs.end].map(|end| epochal_store::gallop(0, own.len(), |it| own[it] < end));
            let posting = |(&seq, &times)| Posting { seq, list, times, next: 0, is_first: true, is_ceded: false };
            out.extend(own[start..end].iter().zip(&frequencies[start..end]).map(posting));
            self.taken += end;
            if let Some(&next) = own.get(end) {
                return Ok(Some(next));
            }
            let Some((seqs, frequencies)) = self.pieces.split_off_first() else { return Ok(None) };
            (self.piece.0, self.taken) = (seqs.unpack()?, 0);
            self.piece.1.clear();
            frequencies.unpack(self.piece.0.len(), &mut self.piece.1)?;
        }
    }
}

/// Takes lists that ascend by their words, and by word the bits of its lists. `unlisted` has those of all words that are not
/// listed. It returns what each list's driver must be told of the postings within some seqs, nearly all of which are `used`.
pub fn join(
    lists: &[Listed],
    (seqs, used): (&Range<Seq>, &Range<Seq>),
    bits: &[u64],
    unlisted: u64,
    formula: &Formula,
) -> Result<Vec<Option<Box<Shared>>>, Error> {
    let bits = Vec::from_iter(lists.iter().map(|list| bits[list.word as usize]));
    let suffices = Vec::from_iter(bits.iter().map(|bits| formula.holds(bits | unlisted)));
    let mut all = Vec::from_iter(lists.iter().map(|list| Progress { pieces: list.pieces, ..Progress::default() }));
    let len: usize = lists.iter().flat_map(|list| list.pieces).map(|(seqs, _)| seqs.len()).sum();
    let span = used.end.min(seqs.end).saturating_sub(used.start.max(seqs.start));
    let mut width = span / (len as u64).div_ceil(POSTINGS_IN_A_WINDOW).max(1) + 1;

    let (mut postings, mut table, mut start) = (Vec::new(), Vec::new(), used.start.max(seqs.start));
    let mut window = seqs.start..start.saturating_add(width).min(seqs.end);
    while !window.is_empty() {
        postings.clear();
        start = Seq::MAX;
        for (progress, list) in all.iter_mut().zip(0..) {
            start = start.min(progress.take(list, &window, &mut postings)?.unwrap_or(Seq::MAX));
        }
        link(&mut postings, &mut table);
        for place in 0..postings.len() {
            let Posting { seq, list, next, is_first, is_ceded, .. } = postings[place];
            if is_ceded {
                all[list as usize].ceded.push(seq);
            } else if is_first && next > 0 {
                let (mut held, mut other) = (bits[list as usize] | unlisted, next as usize);
                while other > 0 {
                    (held, other) = (held | bits[postings[other].list as usize], postings[other].next as usize);
                }
                let (first, mut other) = (&mut all[list as usize], if formula.holds(held) { next as usize } else { 0 });
                while let Some(posting) = postings.get_mut(other).filter(|_| other > 0) {
                    first.seqs.push(seq);
                    first.words.push(lists[posting.list as usize].word);
                    first.frequencies.push(posting.times);
                    (posting.is_ceded, other) = (suffices[posting.list as usize], posting.next as usize);
                }
            }
        }
        // Older seqs have thinned out.
        width = (width.saturating_mul(POSTINGS_IN_A_WINDOW) / (postings.len() as u64 + 1))
            .clamp(1, width.saturating_mul(2));
        window = start..start.saturating_add(width).min(seqs.end);
    }
    let pack = |Progress { ceded, seqs, words, frequencies, .. }: Progress| {
        (!ceded.is_empty() || !seqs.is_empty()).then(|| {
            let [words, frequencies] = [words, frequencies].map(|it| PackedFrequencies::new(&it));
            Box::new(Shared { ceded: PackedSeqs::new(&ceded), seqs: PackedSeqs::new(&seqs), words, frequencies })
        })
    };
    Ok(all.into_iter().map(pack).collect())
}

/// Chains each document's postings behind its first. The table holds one more than the place of that.
fn link(postings: &mut [Posting], table: &mut Vec<u32>) {
    let cells = (4 * postings.len()).next_power_of_two().max(2);
    table.clear();
    table.resize(cells, 0);
    for place in 0..postings.len() {
        let seq = postings[place].seq;
        let mut cell = (seq.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (Seq::BITS - cells.ilog2())) as usize;
        while table[cell] > 0 && postings[table[cell] as usize - 1].seq != seq {
            cell = (cell + 1) & (cells - 1);
        }
        match table[cell].checked_sub(1) {
            None => table[cell] = place as u32 + 1,
            Some(first) => {
                let next = std::mem::replace(&mut postings[first as usize].next, place as u32);
                (postings[place].next, postings[place].is_first) = (next, false);
            }
        }
    }
}
