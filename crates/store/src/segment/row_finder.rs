//! Finds the rows of the postings that are offered to a new segment, each of which is asked about dozens of times.

use super::rows::Rows;
use crate::RowId;
use crate::rank::{self, RankWords, WORD_SPAN};
use epochal_model::Seq;

pub enum RowFinder {
    /// Every seq in the segment's range has a row.
    Gapless,
    /// A copy of the ranks, which is checked in a fraction of the time that a line of the file is.
    Dense(RankWords),
    Sparse,
}

impl RowFinder {
    pub fn new(rows: &Rows) -> RowFinder {
        if rows.seqs().end - rows.seqs().start == rows.len().into() {
            return RowFinder::Gapless;
        }
        let copy = rows.rank_words().map(|words| RankWords { words: words.collect(), rows: rows.len() });
        copy.map_or(RowFinder::Sparse, RowFinder::Dense)
    }

    #[inline]
    pub fn prefetch(&self, rows: &Rows, seqs: impl Iterator<Item = Seq>) {
        if let RowFinder::Dense(ranks) = self {
            let base = rows.seqs().start;
            seqs.for_each(|seq| ranks.prefetch(seq.wrapping_sub(base) as u32));
        }
    }

    /// Tells `each` of every item's row, and whether it has one at all. If not, the row means nothing.
    #[inline(always)]
    pub fn each<T: Copy>(
        &self,
        rows: &Rows,
        items: impl Iterator<Item = (Seq, T)>,
        mut each: impl FnMut(Seq, T, RowId, bool),
    ) {
        let base = rows.seqs().start;
        let span = rows.seqs().end - base;
        for (seq, item) in items {
            let offset = seq.wrapping_sub(base);
            let (row, is_present) = match self {
                _ if offset >= span => (0, false),
                RowFinder::Gapless => (offset as RowId, true),
                RowFinder::Dense(ranks) => {
                    let (word, bit) = (ranks.word(offset as usize / WORD_SPAN as usize), offset as u32 % WORD_SPAN);
                    (rank::rows_before(word, bit), word >> bit & 1 == 1)
                }
                RowFinder::Sparse => rows.find(seq).map_or((0, false), |row| (row, true)),
            };
            each(seq, item, row, is_present);
        }
    }
}
