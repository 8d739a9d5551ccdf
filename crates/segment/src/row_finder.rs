//! Finds the rows of the postings that are offered to a new segment, each of which is asked about dozens of times.

use super::members::{Member, Members};
use super::rows::Rows;
use crate::damage::ensure_intact;
use crate::rank::{self, RankWords, WORD_SPAN};
use crate::{BLOCK, Mask, RowId, mask};
use epochal_model::Seq;
use smallvec::SmallVec;
use std::ops::Range;

pub struct RowFinder<'a> {
    rows: &'a Rows,
    ranks: Ranks<'a>,
}

enum Ranks<'a> {
    /// Every seq in the segment's range has a row.
    Gapless,
    /// A copy of the file's, with one more word for all seqs outside the segment. It is verified when it has been used.
    Dense(RankWords),
    Sparse,
    /// The rows are in these, which may have dead ones. Their offsets stand for them, until a list needs their columns.
    Members(&'a Members),
}

/// Those of a block of postings whose rows are in the segment.
pub struct Found {
    pub len: usize,
    /// What the segment's lists know them by.
    pub offsets: [u32; BLOCK],
    pub rows: [RowId; BLOCK],
    /// Their places among all that were looked for.
    pub origins: [u8; BLOCK],
}

impl Found {
    pub const NONE: Found = Found { len: 0, offsets: [0; _], rows: [0; _], origins: [0; _] };

    #[inline]
    pub fn rows(&self) -> &[RowId] {
        &self.rows[..self.len]
    }

    #[inline]
    pub fn origins(&self) -> impl Iterator<Item = usize> {
        self.origins[..self.len].iter().map(|&origin| usize::from(origin))
    }

    /// Which rows were left out cannot be predicted, so each posting is written, and kept only if its row was.
    #[inline(always)]
    fn fill(&mut self, offsets: &[u32], find: impl Fn(u32) -> (u32, RowId, bool)) {
        let mut len = 0;
        for (origin, &old) in offsets.iter().enumerate() {
            let (offset, row, is_present) = find(old);
            self.offsets[len % BLOCK] = offset;
            self.rows[len % BLOCK] = row;
            self.origins[len % BLOCK] = origin as u8;
            len += usize::from(is_present);
        }
        self.len = len;
    }

    /// Keeps some of the postings, and shifts their offsets.
    #[inline]
    fn keep(&mut self, offsets: &[u32], shift: u32, kept: [u64; 2]) {
        let mut len = 0;
        for (origin, &old) in offsets.iter().enumerate() {
            let offset = old.wrapping_add(shift);
            (self.offsets[len % BLOCK], self.rows[len % BLOCK], self.origins[len % BLOCK]) =
                (offset, offset, origin as u8);
            len += (kept[origin / 64 % 2] >> (origin % 64) & 1) as usize;
        }
        self.len = len;
    }
}

impl<'a> RowFinder<'a> {
    pub fn new(rows: &'a Rows) -> RowFinder<'a> {
        let ranks = match rows.rank_words() {
            _ if rows.seqs().end - rows.seqs().start == rows.len().into() => Ranks::Gapless,
            Some(words) => {
                let words = words.chain([u64::from(rows.len()) << u32::BITS]).collect();
                Ranks::Dense(RankWords { words, rows: rows.len() })
            }
            None => Ranks::Sparse,
        };
        RowFinder { rows, ranks }
    }

    pub fn of_members(members: &'a Members) -> RowFinder<'a> {
        RowFinder { rows: &members.header.rows, ranks: Ranks::Members(members) }
    }

    /// Looks for at most a block of postings, given by their distances from a seq.
    #[inline]
    pub fn find(&self, base: Seq, offsets: &[u32], found: &mut Found) {
        assert!(offsets.len() <= BLOCK, "postings are offered a block at a time");
        let rows = self.rows;
        let shift = base.wrapping_sub(rows.seqs().start);
        match &self.ranks {
            Ranks::Gapless => found.fill(offsets, |old| {
                let offset = shift.wrapping_add(old.into());
                (offset as u32, offset as RowId, offset < rows.len().into())
            }),
            Ranks::Dense(RankWords { words, .. }) => found.fill(offsets, |old| {
                let offset = shift.wrapping_add(old.into());
                let (row, is_present) = row_among(words, offset);
                (offset as u32, row, is_present)
            }),
            Ranks::Sparse => found.fill(offsets, |old| {
                let row = rows.find(base + Seq::from(old));
                let offset = if rows.is_vast() { row.unwrap_or(0) } else { (shift as u32).wrapping_add(old) };
                (offset, row.unwrap_or(0), row.is_some())
            }),
            Ranks::Members(members) => found.keep(offsets, shift as u32, living_among(members, base, offsets)),
        }
    }

    /// A row that is near a seq's, if that is quickly found. It is good only for choosing what to prefetch.
    #[inline]
    pub fn guess(&self, seq: Seq) -> RowId {
        let offset = seq.wrapping_sub(self.rows.seqs().start);
        if let Ranks::Dense(ranks) = &self.ranks { row_among(&ranks.words, offset).0 } else { offset as RowId }
    }

    /// Abandons the job if a bit has flipped in what the rows were found by.
    pub fn verify(&self) {
        ensure_intact(!matches!(&self.ranks, Ranks::Dense(it) if !it.is_consistent()), "the set of a segment's rows");
    }
}

/// A bit for each of some ascending postings whose row was alive at the checkpoint.
///
/// Most are alive even now, which one look at a live bitmap shows. Only for the others are the rank and the dead rows asked.
fn living_among(members: &Members, base: Seq, offsets: &[u32]) -> [u64; 2] {
    let mut shares = SmallVec::<[(&Member, Range<usize>); 8]>::new();
    let mut start = 0;
    while start < offsets.len() && !members.all().is_empty() {
        let (place, seqs) = members.around_seq(base + Seq::from(offsets[start]));
        let end = start + offsets[start..].partition_point(|&offset| base + Seq::from(offset) < seqs.end);
        shares.push((&members.all()[place], start..end));
        start = end;
    }
    // What takes a posting's offset to the member's. One before the member comes out far beyond it.
    let shift_to = |member: &Member| base.wrapping_sub(member.segment.rows.seqs().start) as u32;
    let bitmaps =
        || shares.iter().filter_map(|(it, places)| Some((it.segment.live_docs.as_ref()?, shift_to(it), places)));
    for (live_docs, shift, places) in bitmaps() {
        offsets[places.clone()].iter().for_each(|offset| live_docs.bitmap().prefetch(offset.wrapping_add(shift)));
    }
    let mut living = [0; 2];
    for (live_docs, shift, places) in bitmaps() {
        for at in places.clone() {
            living[at / 64 % 2] |= u64::from(live_docs.bitmap().has(offsets[at].wrapping_add(shift))) << (at % 64);
        }
    }
    let others = !(Mask::from(living[1]) << 64 | Mask::from(living[0])) & mask::first(start);
    let others = || {
        let mut shares = shares.iter().peekable();
        mask::places(others).map(move |at| {
            while shares.next_if(|(_, places)| places.end <= at).is_some() {}
            (at, shares.peek().expect("each posting is in a share").0, base + Seq::from(offsets[at]))
        })
    };
    others().for_each(|(_, member, seq)| member.segment.rows.prefetch_rank(seq));
    let mut with_rows = SmallVec::<[(usize, &Member, RowId); 32]>::new();
    with_rows.extend(others().filter_map(|(at, member, seq)| Some((at, member, member.segment.rows.find(seq)?))));
    with_rows.iter().for_each(|&(_, member, row)| member.dead.prefetch(row));
    for (at, member, row) in with_rows {
        living[at / 64 % 2] |= u64::from(!member.dead.contains(row)) << (at % 64);
    }
    living
}

#[inline(always)]
fn row_among(words: &[u64], offset: u64) -> (RowId, bool) {
    let word = words[(offset / u64::from(WORD_SPAN)).min(words.len() as u64 - 1) as usize];
    let bit = offset as u32 % WORD_SPAN;
    (rank::rows_before(word, bit), word >> bit & 1 == 1)
}
