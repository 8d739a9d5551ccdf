//! Tests any postings of one list at once, by the cheapest means that the list has.
//!
//! Those of columns are in [`values`](super::values), and those of words in [`words`](super::words). Tests know nothing of deletions.

use super::columns::Numbers;
use super::{Part, Postings};
use crate::memtable::sliced_block::ValueTest;
use crate::{BLOCK, Mask};
use epochal_model::{ColumnId, FieldId, Mark, Seq, Signature};
use epochal_segment::codec::gallop;
use epochal_segment::column::ColumnKey;
use epochal_segment::mask::{self, Masks};
use epochal_segment::rank::ones;
use epochal_segment::{Finder, Payload, Stride, each_item, mask_in};
use std::ops::Range;

/// So many seqs are looked up in a block in the time that one of its postings is looked up among them.
const SEQS_PER_POSTING: usize = 4;
/// The cache misses of so many blocks are started together.
const BLOCKS_AT_ONCE: usize = 16;

/// One term's postings in one part. Each method looks only at the postings that are `wanted`, and starts the cache misses of
/// many before it waits for one. So the more it is given at a time, the less each costs.
#[derive(Clone, Copy)]
pub struct Sieve<'a> {
    /// That of the list.
    pub part: Part<'a>,
    /// The list.
    pub postings: Postings<'a>,
    /// That of the term.
    pub(super) field: Option<FieldId>,
}

impl<'a> Sieve<'a> {
    /// For the postings of a term of this field.
    pub fn new(part: Part<'a>, postings: Postings<'a>, field: Option<FieldId>) -> Sieve<'a> {
        Sieve { part, postings, field }
    }

    /// A range that covers some postings, of which there must be any.
    pub fn seqs(&self, wanted: &Masks) -> Range<Seq> {
        let blocks = wanted.span();
        let start = blocks.start.checked_sub(1).map_or(self.part.seqs().start, |before| self.postings.last(before) + 1);
        start..self.postings.last(blocks.end - 1) + 1
    }

    /// The postings that are among some ascending seqs. It reads only the blocks that could have one.
    pub fn among(&self, seqs: &[Seq], wanted: &Masks) -> Masks {
        let postings = &self.postings;
        let (mut last_of, mut rest) = (postings.lasts(), seqs);
        let mut shares = Vec::with_capacity(wanted.blocks().len());
        for (block, mask) in wanted.blocks() {
            let start = block.checked_sub(1).map_or(self.part.seqs().start, |before| last_of(before) + 1);
            let (share, last);
            (rest, last) = (&rest[gallop(0, rest.len(), |at| rest[at] < start)..], last_of(block));
            (share, rest) = rest.split_at(gallop(0, rest.len(), |at| rest[at] <= last));
            shares.extend((!share.is_empty()).then_some((block, mask, share)));
        }
        let (mut found, mut next) = (Masks::NONE, shares.iter());
        found.reserve(shares.len());
        postings.decode_each(shares.iter().map(|&(block, ..)| block), |offsets, len| {
            let &(block, mask, share) = next.next().expect("each block has its share");
            let bit = |(at, is_set): (usize, bool)| Mask::from(is_set) << at;
            let has_few_seqs = share.len() <= SEQS_PER_POSTING * mask.count_ones() as usize;
            let bits = match postings.base().filter(|_| has_few_seqs) {
                Some(base) => {
                    let finder = Finder::new(offsets, len);
                    share.iter().fold(0, |bits, seq| bits | bit(finder.find(seq.wrapping_sub(base) as u32)))
                }
                None => mask::places(mask)
                    .fold(0, |bits, at| bits | bit((at, share.binary_search(&postings.seq(offsets[at])).is_ok()))),
            };
            found.push(block, mask & bits);
        });
        found
    }

    /// Whether tests of columns are cheap, since the list has codes for them.
    pub fn has_codes(&self) -> bool {
        self.postings.has_codes()
    }

    /// Whether its postings may have signatures. If not, [`signed_with`](Self::signed_with) rules none out.
    pub fn has_signatures(&self) -> bool {
        match self.postings.payload() {
            Some(payload) => payload.contents.has_signatures,
            None => self.signature_column().is_some(),
        }
    }

    /// The postings whose signatures have all of these bits.
    pub fn signed_with(&self, Signature(bits): Signature, mut wanted: Masks) -> Masks {
        if wanted.is_empty() || bits == 0 {
            return wanted;
        }
        let passes = |signature: u64| signature & bits == bits;
        match self.postings.payload() {
            None => match self.signature_column() {
                Some(column) => self.test_rows(column, wanted, &ValueTest::HasAllOf(bits), true),
                None => wanted,
            },
            Some(payload) if !payload.contents.has_signatures => wanted,
            Some(payload) if payload.contents.is_long => {
                ones(bits).fold(wanted, |left, bit| in_plane(&payload, payload.signature_plane(bit as usize), &left))
            }
            Some(payload) => {
                let mut signatures = Vec::new();
                payload.append_signatures(0, &mut signatures);
                signatures.resize(signatures.len().next_multiple_of(BLOCK), 0);
                wanted.narrow(|block, _| mask::passing(&signatures.as_chunks().0[block], passes));
                wanted
            }
        }
    }

    /// The postings whose rows have a mark.
    pub fn marked(&self, mark: Mark, wanted: Masks) -> Masks {
        if let Some(payload) = self.postings.payload() {
            if mark.place() >= payload.rows.mark_bits {
                return Masks::NONE;
            } else if let Some(plane) = payload.mark_plane(mark.place()) {
                return in_plane(&payload, plane, &wanted);
            }
        }
        let Some(marks) = self.part.numbers(ColumnId::MARKS).filter(|_| mark.bit() != 0) else { return Masks::NONE };
        self.test_rows(marks, wanted, &ValueTest::HasAllOf(mark.bit() as u64), false)
    }

    /// For each of their blocks, a frequency that none in it is above.
    pub fn max_frequencies(&self, wanted: &Masks) -> Vec<u32> {
        let mut highest = vec![0; wanted.blocks().len()];
        self.postings.max_frequencies(wanted.blocks().map(|(block, _)| block), &mut highest);
        highest
    }

    /// The postings whose frequency is above 1.
    pub fn repeating(&self, mut wanted: Masks) -> Masks {
        wanted.narrow(|block, _| self.postings.repeating(block));
        wanted
    }

    /// Appends the postings' seqs.
    pub fn append_seqs(&self, wanted: &Masks, seqs: &mut Vec<Seq>) {
        let (postings, mut masks) = (&self.postings, wanted.blocks());
        seqs.reserve(wanted.len());
        postings.decode_each(wanted.blocks().map(|(block, _)| block), |offsets, _| {
            match (postings.base(), masks.next().expect("each block has a mask").1) {
                (Some(base), Mask::MAX) => seqs.extend(offsets.iter().map(|&offset| base + Seq::from(offset))),
                (Some(base), mask) => mask::extend(seqs, mask, |place| base + Seq::from(offsets[place])),
                (None, mask) => mask::extend(seqs, mask, |place| postings.seq(offsets[place])),
            }
        });
    }

    /// Appends their frequencies.
    pub fn append_frequencies(&self, wanted: &Masks, frequencies: &mut Vec<u32>) {
        for some in wanted.entries().chunks(BLOCKS_AT_ONCE) {
            self.postings.prefetch_blocks(some.iter().map(|&(block, _)| block as usize));
            some.iter().for_each(|&(block, mask)| self.postings.frequencies(block as usize, mask, frequencies));
        }
    }

    /// Each posting's value in a column where no row has several.
    pub(super) fn read_rows(&self, numbers: Numbers<'a>, wanted: &Masks) -> Vec<Option<i64>> {
        let mut values = Vec::new();
        self.append_values(numbers, wanted, &mut values);
        values
    }

    /// Only a memtable has one.
    fn signature_column(&self) -> Option<Numbers<'a>> {
        Numbers::new(self.part.kind, ColumnKey::Signatures(self.field?.column()))
    }
}

/// The postings that have their bits set in a plane.
fn in_plane(payload: &Payload, plane: Stride, wanted: &Masks) -> Masks {
    let mut passing = Masks::like(wanted);
    let keep = |block, mask: Mask, item: &[u8]| passing.push(block, mask & mask_in(item));
    each_item(payload.file, wanted.entries(), size_of::<Mask>(), |block| plane.of_block(block), keep);
    passing
}
