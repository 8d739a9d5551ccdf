//! One block of postings, decoded, and chosen from by masks. Only those who are chosen need become seqs.

use super::part::Kind;
use super::{Part, Postings};
use crate::segment::{Decoded, Fates, Finder, Segment};
use crate::{BLOCK, Mask, mask};
use epochal_model::Seq;
use std::ops::Range;

/// The postings of one block.
pub struct Block<'a> {
    postings: &'a Postings<'a>,
    decoded: Decoded,
    len: usize,
}

impl<'a> Block<'a> {
    /// Room for the blocks of a list.
    pub fn of(postings: &'a Postings<'a>) -> Block<'a> {
        Block { postings, decoded: [0; BLOCK], len: 0 }
    }

    /// Turns to one of them.
    pub fn read(&mut self, number: usize) {
        self.len = self.postings.offsets(number, &mut self.decoded).len();
    }

    /// The postings within a range.
    pub fn within(&self, range: &Range<Seq>) -> Mask {
        let below = |end: Seq| match end {
            _ if end <= self.seq(0) => 0,
            _ if end > self.seq(self.len - 1) => self.len,
            _ => self.offsets().partition_point(|&offset| self.postings.seq(offset) < end),
        };
        mask::first(below(range.end)) & !mask::first(below(range.start))
    }

    /// The postings that are among some ascending seqs.
    pub fn among(&mut self, seqs: &[Seq]) -> Mask {
        let (first, last) = (self.seq(0), self.seq(self.len - 1));
        let seqs = &seqs[seqs.partition_point(|&seq| seq < first)..seqs.partition_point(|&seq| seq <= last)];
        let mut found = [false; BLOCK];
        match self.postings.base() {
            _ if seqs.is_empty() => return 0,
            Some(base) => {
                let finder = Finder::new(&mut self.decoded, self.len);
                for (place, is_present) in seqs.iter().map(|seq| finder.find((seq - base) as u32)) {
                    found[place] |= is_present;
                }
            }
            None => (0..self.len).for_each(|place| found[place] = seqs.binary_search(&self.seq(place)).is_ok()),
        }
        mask::of(&found)
    }

    /// What can be told quickly of whether the `wanted` postings are alive in their part.
    pub fn fates(&self, part: Part<'_>, wanted: Mask) -> Fates {
        let Kind::Segment(Segment { census: Some(census), .. }, _) = part.kind else { return Fates::UNKNOWN };
        census.fates(self.offsets(), wanted, part.epoch)
    }

    /// Appends the seqs of some of its postings.
    pub fn append(&self, wanted: Mask, seqs: &mut Vec<Seq>) {
        match (self.postings.base(), wanted) {
            (Some(base), Mask::MAX) => seqs.extend(self.decoded.iter().map(|&offset| base + Seq::from(offset))),
            (Some(base), _) => mask::extend(seqs, wanted, |place| base + Seq::from(self.decoded[place])),
            (None, _) => mask::extend(seqs, wanted, |place| self.seq(place)),
        }
    }

    fn offsets(&self) -> &[u32] {
        &self.decoded[..self.len]
    }

    fn seq(&self, place: usize) -> Seq {
        self.postings.seq(self.decoded[place])
    }
}
