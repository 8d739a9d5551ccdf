//! The terms of the rows that some changes kill, by which each long list keeps track of its own dead.
//!
//! ```text
//! dead terms = (how many tags the kill has)* tag*         in the order of the kills
//! ```

use epochal_model::{Headed, Seq};
use epochal_segment::TermTag;
use epochal_segment::codec::Reader;
use std::ops::Range;

type Tag = [u8; TermTag::BYTES];

#[derive(Default)]
pub struct DeadTermsWriter {
    tags: Vec<Tag>,
    /// Where those of each kill end.
    ends: Vec<usize>,
}

/// The same, once they have been read.
pub struct DeadTerms<'a> {
    tags: &'a [Tag],
    ends: Vec<usize>,
}

impl DeadTermsWriter {
    pub fn with_capacity(kills: usize, terms: usize) -> DeadTermsWriter {
        DeadTermsWriter { tags: Vec::with_capacity(terms), ends: Vec::with_capacity(kills) }
    }

    #[inline(always)]
    pub fn push(&mut self, term: Headed<'_>) {
        self.tags.push(TermTag::of(term).to_bytes());
    }

    pub fn end_kill(&mut self) {
        self.ends.push(self.tags.len());
    }

    /// Is given the kills in the order in which they were made, and writes their terms in that of their seqs.
    pub fn put(&self, kills: &[Seq], out: &mut Vec<u8>) {
        assert_eq!(self.ends.last(), Some(&self.tags.len()), "each term that has died is followed by a kill");
        let mut order = Vec::from_iter(kills.iter().copied().zip(0..));
        order.sort_unstable();
        let tags = || order.iter().map(|&(_, kill)| &self.tags[of_kill(&self.ends, kill)]);
        super::varints::put_all(out, tags().map(|tags| tags.len() as u64));
        tags().for_each(|tags| out.extend_from_slice(tags.as_flattened()));
    }
}

impl<'a> DeadTerms<'a> {
    pub fn read(reader: &mut Reader<'a>, kills: usize) -> Option<DeadTerms<'a>> {
        let (mut ends, mut end) = (Vec::with_capacity(kills), 0_usize);
        for _ in 0..kills {
            end = end.checked_add(reader.count()?)?;
            ends.push(end);
        }
        Some(DeadTerms { tags: reader.bytes(end.checked_mul(TermTag::BYTES)?)?.as_chunks().0, ends })
    }

    /// Those of the kill at a place.
    #[inline]
    pub fn of(&self, kill: usize) -> impl Iterator<Item = TermTag> {
        self.tags[of_kill(&self.ends, kill)].iter().copied().map(TermTag::from_bytes)
    }
}

#[inline]
fn of_kill(ends: &[usize], kill: usize) -> Range<usize> {
    kill.checked_sub(1).map_or(0, |before| ends[before])..ends[kill]
}
