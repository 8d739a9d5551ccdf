//! The [companions](crate::companions) of some changes' rows.

use crate::RowId;
use crate::codec::{Reader, prefetch, prefetch_for_appending, put_varint};
use std::borrow::Cow;
use std::ops::Range;

#[derive(Default)]
pub struct TextChanges<'a> {
    /// Where each row's texts end. Rows past the last have none.
    ends: Vec<usize>,
    bytes: Cow<'a, [u8]>,
}

impl<'a> TextChanges<'a> {
    /// Adds a text to the last row that has any, or to a later one.
    #[inline]
    pub fn push(&mut self, row: RowId, text: &[u8]) {
        self.ends.resize(row as usize + 1, self.bytes.len());
        self.bytes.to_mut().extend_from_slice(text);
        self.ends[row as usize] = self.bytes.len();
        // The next text is likely to be about as long.
        [64, 128].into_iter().for_each(|ahead| prefetch(&self.bytes, self.bytes.len() + ahead));
        prefetch_for_appending(&self.ends);
    }

    /// About how many bytes [`put`](Self::put) appends.
    pub fn bytes(&self) -> usize {
        self.bytes.len() + 2 * self.ends.len()
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        put_varint(out, self.ends.len() as u64);
        let mut start = 0;
        for &end in &self.ends {
            put_varint(out, (end - std::mem::replace(&mut start, end)) as u64);
        }
        out.extend_from_slice(&self.bytes);
    }

    pub fn read(reader: &mut Reader<'a>, rows: usize) -> Option<TextChanges<'a>> {
        let mut ends = vec![0; reader.count().filter(|&count| count <= rows)?];
        let mut last = 0_usize;
        for end in &mut ends {
            last = last.checked_add(reader.count()?)?;
            *end = last;
        }
        Some(TextChanges { ends, bytes: reader.bytes(last)?.into() })
    }

    /// The texts of some rows.
    #[inline]
    pub fn of(&self, rows: Range<RowId>) -> &[u8] {
        let start = |row: RowId| self.ends[..self.ends.len().min(row as usize)].last().map_or(0, |&end| end);
        &self.bytes[start(rows.start)..start(rows.end)]
    }
}
