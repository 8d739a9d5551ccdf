//! The [companions](crate::companions) of some changes' rows.

use crate::RowId;
use crate::codec::{Reader, put_varint};
use std::borrow::Cow;
use std::ops::Range;

#[derive(Default)]
pub struct TextChanges<'a> {
    /// Where each row's texts end, and whether it is sampled. Rows past the last have none.
    rows: Vec<(usize, bool)>,
    bytes: Cow<'a, [u8]>,
}

impl<'a> TextChanges<'a> {
    /// Adds a text to the last row that has any, or to a later one.
    #[inline]
    pub(super) fn push(&mut self, row: RowId, text: &[u8], is_sampled: bool) {
        self.rows.resize(row as usize + 1, (self.bytes.len(), false));
        self.bytes.to_mut().extend_from_slice(text);
        self.rows[row as usize] = (self.bytes.len(), is_sampled);
    }

    /// About how many bytes [`put`](Self::put) appends.
    pub(super) fn bytes(&self) -> usize {
        self.bytes.len() + 2 * self.rows.len()
    }

    pub(super) fn put(&self, out: &mut Vec<u8>) {
        put_varint(out, self.rows.len() as u64);
        let mut start = 0;
        for &(end, is_sampled) in &self.rows {
            put_varint(out, ((end - std::mem::replace(&mut start, end)) as u64) << 1 | u64::from(is_sampled));
        }
        out.extend_from_slice(&self.bytes);
    }

    pub(super) fn read(reader: &mut Reader<'a>, rows: usize) -> Option<TextChanges<'a>> {
        let mut rows = vec![(0, false); reader.count().filter(|&count| count <= rows)?];
        let mut end = 0_usize;
        for row in &mut rows {
            let tagged = reader.varint()?;
            end = end.checked_add((tagged >> 1).try_into().ok()?)?;
            *row = (end, tagged & 1 == 1);
        }
        Some(TextChanges { rows, bytes: reader.bytes(end)?.into() })
    }

    /// The texts of some rows.
    #[inline]
    pub fn of(&self, rows: Range<RowId>) -> &[u8] {
        let start = |row: RowId| self.rows[..self.rows.len().min(row as usize)].last().map_or(0, |&(end, _)| end);
        &self.bytes[start(rows.start)..start(rows.end)]
    }

    #[inline]
    pub fn is_sampled(&self, row: RowId) -> bool {
        self.rows.get(row as usize).is_some_and(|&(_, is_sampled)| is_sampled)
    }
}
