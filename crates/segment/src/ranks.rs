//! A segment's map from offsets to rows.

use super::SPAN;
use super::file::{Array, Output};
use super::lines::Lines;
use crate::RowId;
use crate::codec::bisect;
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
    pub fn write(out: &mut Output<'_>, offsets: impl Iterator<Item = u64>, rows: u32, span: u64) -> io::Result<Ranks> {
        if span <= SPAN && span / u64::from(WORD_SPAN) <= rows.into() {
            let mut ranks = RankWords::default();
            offsets.for_each(|offset| ranks.push(offset as u32));
            return out.array(u64::MAX, ranks.words).map(Ranks::Dense);
        }
        // Four to eight rows to a bucket.
        let shift = ((span / u64::from(rows)).ilog2() + 3).min(63);
        let mut buckets = Vec::new();
        let offsets = offsets.zip(0..).map(|(offset, row)| {
            buckets.resize((offset >> shift) as usize + 1, row);
            offset
        });
        let offsets = out.array(span, offsets)?;
        buckets.push(rows.into());
        Ok(Ranks::Sparse { offsets, buckets: out.array(rows.into(), buckets)?, shift })
    }

    /// The row at an offset within the segment's span.
    #[inline]
    pub fn row(&self, file: &Lines, offset: u64) -> Option<RowId> {
        match self {
            Ranks::Dense(_) => rank::row_in_word(file.number(self.position(offset), 8), offset as u32),
            Ranks::Sparse { offsets, buckets, shift } => {
                let bucket = (offset >> shift) as usize;
                let mut window = file.window();
                let [from, to] = [bucket, bucket + 1].map(|bucket| buckets.get_near(&mut window, bucket) as usize);
                let row = bisect(from, to, |row| offsets.get_near(&mut window, row) < offset);
                (row < to && offsets.get_near(&mut window, row) == offset).then_some(row as RowId)
            }
        }
    }

    /// The offset of a row.
    pub fn offset(&self, file: &Lines, row: RowId) -> u64 {
        match self {
            Ranks::Dense(words) => rank::offset_of(words.len, |place| words.get(file, place), row).into(),
            Ranks::Sparse { offsets, .. } => offsets.get(file, row as usize),
        }
    }

    /// The first offset from this one on that has a row.
    pub fn next_offset(&self, file: &Lines, from: u64) -> Option<u64> {
        match self {
            Ranks::Dense(words) => {
                rank::next_offset(words.len, |place| words.get(file, place), from as u32).map(u64::from)
            }
            Ranks::Sparse { offsets, .. } => {
                let row = bisect(0, offsets.len, |row| offsets.get(file, row) < from);
                (row < offsets.len).then(|| offsets.get(file, row))
            }
        }
    }

    /// Where in the file `row` looks first.
    #[inline]
    pub fn position(&self, offset: u64) -> usize {
        match self {
            Ranks::Dense(words) => words.start + (offset / u64::from(WORD_SPAN)) as usize * 8,
            Ranks::Sparse { buckets, shift, .. } => buckets.start + (offset >> shift) as usize * buckets.width,
        }
    }

    /// The rank words, if there are any.
    pub fn words<'a>(&'a self, file: &'a Lines) -> Option<impl Iterator<Item = u64>> {
        let Ranks::Dense(words) = self else { return None };
        Some(words.iter(file))
    }

    /// Each row's offset.
    pub fn offsets<'a>(&'a self, file: &'a Lines) -> Box<dyn Iterator<Item = u64> + 'a> {
        match self {
            Ranks::Dense(words) => Box::new(rank::offsets(words.iter(file)).map(u64::from)),
            Ranks::Sparse { offsets, .. } => Box::new(offsets.iter(file)),
        }
    }
}
