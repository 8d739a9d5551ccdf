//! A segment's map from offsets to rows.

use super::file::{Array, Output};
use crate::RowId;
use crate::codec::{bisect, u64_at};
use crate::rank::{self, RankWords, WORD_SPAN};
use serde::{Deserialize, Serialize};
use std::io;

#[derive(Serialize, Deserialize)]
pub enum Ranks {
    /// The words of [`RankWords`], if there is a row to a word or more.
    Dense(Array),
    /// Each row's offset, and for each value of `offset >> shift` the number of rows below it.
    Sparse { offsets: Array, buckets: Array, shift: u32 },
}

impl Ranks {
    pub fn write(out: &mut Output<'_>, offsets: impl Iterator<Item = u32>, rows: u32, span: u32) -> io::Result<Ranks> {
        if span / WORD_SPAN <= rows {
            let mut ranks = RankWords::default();
            offsets.for_each(|offset| ranks.push(offset));
            // No word is to straddle two cache lines.
            out.buffer.resize(out.buffer.len() + out.position().wrapping_neg() % 8, 0);
            return out.array(u64::MAX, ranks.words).map(Ranks::Dense);
        }
        // Four to eight rows to a bucket.
        let shift = (span / rows).ilog2() + 3;
        let mut buckets = Vec::new();
        let offsets = offsets.zip(0..).map(|(offset, row)| {
            buckets.resize((u64::from(offset) >> shift) as usize + 1, row);
            offset.into()
        });
        let offsets = out.array(span.into(), offsets)?;
        buckets.push(rows.into());
        Ok(Ranks::Sparse { offsets, buckets: out.array(rows.into(), buckets)?, shift })
    }

    /// The row at an offset within the segment's span.
    #[inline]
    pub fn row(&self, file: &[u8], offset: u32) -> Option<RowId> {
        match self {
            Ranks::Dense(_) => rank::row_in_word(u64_at(file, self.position(offset)), offset),
            Ranks::Sparse { offsets, buckets, shift } => {
                let bucket = (u64::from(offset) >> shift) as usize;
                let [from, to] = [bucket, bucket + 1].map(|bucket| buckets.get(file, bucket) as usize);
                let row = bisect(from, to, |row| offsets.get(file, row) < offset.into());
                (row < to && offsets.get(file, row) == offset.into()).then_some(row as RowId)
            }
        }
    }

    /// Where in the file `row` looks first.
    #[inline]
    pub fn position(&self, offset: u32) -> usize {
        match self {
            Ranks::Dense(words) => words.start + (offset / WORD_SPAN) as usize * 8,
            Ranks::Sparse { buckets, shift, .. } => {
                buckets.start + (u64::from(offset) >> shift) as usize * buckets.width
            }
        }
    }

    /// The rank words, if there are any.
    pub fn words<'a>(&'a self, file: &'a [u8]) -> Option<impl Iterator<Item = u64>> {
        let Ranks::Dense(words) = self else { return None };
        Some((0..words.len).map(|index| words.get(file, index)))
    }

    /// Each row's offset.
    pub fn offsets<'a>(&'a self, file: &'a [u8]) -> Box<dyn Iterator<Item = u32> + 'a> {
        let all = |array: &'a Array| (0..array.len).map(move |index| array.get(file, index));
        match self {
            Ranks::Dense(words) => Box::new(rank::offsets(all(words))),
            Ranks::Sparse { offsets, .. } => Box::new(all(offsets).map(|offset| offset as u32)),
        }
    }
}
