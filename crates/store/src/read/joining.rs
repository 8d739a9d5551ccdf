//! Joins lists of different groups, by [excerpts](epochal_segment::Excerpt) of one of them.

use super::{Postings, Sieve};
use crate::BLOCK;
use epochal_model::Seq;
use epochal_segment::mask::{self, Masks};
use epochal_segment::{ExcerptWriter, Excerpts};
use std::ops::Range;

impl Postings<'_> {
    /// Adds the postings at some places to an excerpt. A segment's whole blocks are not decoded.
    pub fn excerpt(&self, places: Range<usize>, out: &mut ExcerptWriter) {
        let decoded = |places: Range<usize>, out: &mut ExcerptWriter| {
            if !places.is_empty() {
                let mut seqs = Vec::new();
                self.decode_all(places.start / BLOCK..places.end.div_ceil(BLOCK), &mut seqs);
                out.add_seqs(&seqs[places.start % BLOCK..][..places.len()]);
            }
        };
        // A block's gaps count from the posting before it. An earlier excerpt may reach beyond that, if another replica made it.
        let blocks = places.start / BLOCK + 1..places.end / BLOCK;
        let Some(list) = self.whole_list().filter(|_| self.base().is_some() && !blocks.is_empty()) else {
            return decoded(places, out);
        };
        decoded(places.start..blocks.start * BLOCK, out);
        list.excerpt(blocks.clone(), out);
        decoded(blocks.end * BLOCK..places.end, out);
    }
}

impl Sieve<'_> {
    /// The postings that are in any of some other lists. Each block is decoded once.
    pub fn join(&self, lists: &[Excerpts], mut wanted: Masks) -> Masks {
        if wanted.is_empty() {
            return wanted;
        }
        let (postings, seqs) = (&self.postings, self.seqs(&wanted));
        let joins = || Vec::from_iter(lists.iter().map(Excerpts::join));
        let Some(base) = postings.base() else {
            let (mut seqs, mut joins) = (Vec::new(), joins());
            self.append_seqs(&wanted, &mut seqs);
            return wanted.filter(seqs.into_iter().map(|seq| joins.iter_mut().any(|it| it.has_any(seq..=seq))));
        };
        let theirs: usize = lists.iter().map(|list| list.postings_near(seqs.start..=seqs.end - 1)).sum();
        if theirs < 2 * wanted.span().len() {
            // Many blocks need not be read at all.
            let (mut joins, mut last_of) = (joins(), postings.lasts());
            wanted.narrow(|block, mask| {
                let start: Seq = block.checked_sub(1).map_or(base, |before| last_of(before) + 1);
                let seqs = start..=last_of(block);
                if joins.iter_mut().any(|it| it.has_any(seqs.clone())) { mask } else { 0 }
            });
        }
        let (mut joins, mut found, mut blocks) = (joins(), Masks::like(&wanted), wanted.blocks());
        postings.decode_each(wanted.blocks().map(|(block, _)| block), |offsets, len| {
            let (block, mask) = blocks.next().expect("each block has a mask");
            let mask = mask & mask::first(len);
            found.push(block, joins.iter_mut().fold(0, |all, it| all | it.having(base, offsets, len, mask)));
        });
        found
    }
}
