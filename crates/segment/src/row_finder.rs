//! Finds the rows of the postings that are offered to a new segment, each of which is asked about dozens of times.

use super::live_bitmap::LiveBitmap;
use super::members::Members;
use super::rows::Rows;
use crate::damage::ensure_intact;
use crate::rank::{self, RankWords, WORD_SPAN};
use crate::{BLOCK, RowId, deletes::RowSet};
use epochal_model::Seq;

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
    Members(Box<Living<'a>>),
}

/// Tells which postings' rows were alive at the checkpoint.
///
/// Most are alive even now, which one look at a live bitmap shows. Only for the others are the rank and the dead rows asked.
struct Living<'a> {
    members: &'a Members,
    homes: Vec<Home<'a>>,
    /// For each posting of a block, its member's place among those.
    places: [u32; BLOCK],
    /// The postings that are not alive now, and then those of them that have rows, each with its row.
    others: [(u8, RowId); BLOCK],
}

/// What is asked of one member, without the pointers that lead there.
struct Home<'a> {
    start: Seq,
    bitmap: Option<&'a LiveBitmap>,
    rows: &'a Rows,
    dead: &'a RowSet,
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
        let homes = members.all().iter().map(|member| Home {
            start: member.segment.rows.seqs().start,
            bitmap: member.segment.live_docs.as_ref().map(|it| it.bitmap()),
            rows: &member.segment.rows,
            dead: &member.dead,
        });
        let living = Living { members, homes: homes.collect(), places: [0; _], others: [(0, 0); _] };
        RowFinder { rows: &members.header.rows, ranks: Ranks::Members(living.into()) }
    }

    /// Looks for at most a block of postings, given by their distances from a seq.
    #[inline]
    pub fn find(&mut self, base: Seq, offsets: &[u32], found: &mut Found) {
        assert!(offsets.len() <= BLOCK, "postings are offered a block at a time");
        let rows = self.rows;
        let shift = base.wrapping_sub(rows.seqs().start);
        match &mut self.ranks {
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
            Ranks::Members(living) => found.keep(offsets, shift as u32, living.among(base, offsets)),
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

impl Living<'_> {
    /// A bit for each of some ascending postings. Each loop takes one step for all, so that their cache misses overlap.
    fn among(&mut self, base: Seq, offsets: &[u32]) -> [u64; 2] {
        let Living { members, homes, places, others } = self;
        if homes.is_empty() {
            return [0; 2];
        }
        // A posting that is before its member comes out far beyond it.
        let offset_in = |home: &Home, offset: u32| (base.wrapping_sub(home.start) as u32).wrapping_add(offset);
        let (mut place, mut end) = (0, 0);
        for (&offset, own) in offsets.iter().zip(places.iter_mut()) {
            let seq = base + Seq::from(offset);
            if seq >= end {
                let around = members.around_seq(seq);
                (place, end) = (around.0, around.1.end);
            }
            *own = place as u32;
            homes[place].bitmap.inspect(|bitmap| bitmap.prefetch(offset_in(&homes[place], offset)));
        }
        let (mut living, mut len) = ([0; 2], 0);
        for (at, (&offset, &place)) in offsets.iter().zip(places.iter()).enumerate() {
            let home = &homes[place as usize];
            let is_alive = home.bitmap.is_some_and(|bitmap| bitmap.has(offset_in(home, offset)));
            living[at / 64 % 2] |= u64::from(is_alive) << (at % 64);
            others[len % BLOCK].0 = at as u8;
            len += usize::from(!is_alive);
        }
        let home_of = |at: u8| &homes[places[usize::from(at) % BLOCK] as usize];
        let seq_of = |at: u8| base + Seq::from(offsets[usize::from(at)]);
        others[..len].iter().for_each(|&(at, _)| home_of(at).rows.prefetch_rank(seq_of(at)));
        let mut with_rows = 0;
        for next in 0..len {
            let (at, _) = others[next];
            let row = home_of(at).rows.find(seq_of(at));
            others[with_rows % BLOCK] = (at, row.unwrap_or(0));
            home_of(at).dead.prefetch(row.unwrap_or(0));
            with_rows += usize::from(row.is_some());
        }
        for &(at, row) in &others[..with_rows] {
            living[usize::from(at) / 64 % 2] |= u64::from(!home_of(at).dead.contains(row)) << (at % 64);
        }
        living
    }
}

#[inline(always)]
fn row_among(words: &[u64], offset: u64) -> (RowId, bool) {
    let word = words[(offset / u64::from(WORD_SPAN)).min(words.len() as u64 - 1) as usize];
    let bit = offset as u32 % WORD_SPAN;
    (rank::rows_before(word, bit), word >> bit & 1 == 1)
}
