//! The [companions](crate::companions) of a memtable's rows, just as they came.

use super::TextChanges;
use crate::RowId;
use crate::codec::{enlarged, prefetch};
use crate::companions::{Text, texts_in};
use crate::damage::{evened, unevened};
use epochal_model::{FieldId, Term};
use std::ops::Range;

const PARITY_BIT: u32 = 63;
/// How many rows ahead a cache miss is started.
const AHEAD: usize = 8;

#[derive(Default)]
pub struct Texts {
    pub bytes: Vec<u8>,
    /// Where each row's end, under a bit of parity. Rows past the last have none.
    ends: Vec<u64>,
}

impl Texts {
    /// Empty, with room for as much as these.
    pub fn successor(&self) -> Texts {
        Texts { bytes: Vec::with_capacity(self.bytes.len() * 5 / 4), ends: Vec::with_capacity(self.ends.len() * 5 / 4) }
    }

    /// A copy of the bytes with room for those of some changes, unless there is room already.
    pub fn enlarged(&self, changes: &TextChanges<'_>, rows: Range<u32>) -> Option<Vec<u8>> {
        enlarged(&self.bytes, changes.of(rows).len())
    }

    /// Takes the texts of some rows of some changes. The first of those is to be this row.
    pub fn extend(&mut self, first: RowId, changes: &TextChanges<'_>, rows: Range<u32>) {
        let bytes = changes.of(rows.clone());
        if bytes.is_empty() {
            return;
        }
        let mut end = self.bytes.len();
        self.ends.resize(first as usize, evened(end as u64, PARITY_BIT));
        self.ends.extend(rows.map(|row| {
            end += changes.of(row..row + 1).len();
            evened(end as u64, PARITY_BIT)
        }));
        self.bytes.extend_from_slice(bytes);
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    #[inline]
    pub fn of(&self, row: RowId) -> impl Iterator<Item = Text<'_>> {
        texts_in(&self.bytes[self.span(row)])
    }

    /// How often each of some rows has a word, if it has the text of that word's field.
    #[inline]
    pub fn frequencies(&self, rows: &[RowId], word: &[u8]) -> impl Iterator<Item = Option<u32>> {
        self.in_field(rows, Term::field_of(word)).map(|text| text.map(|text| text.times(word)))
    }

    /// Each of some rows' text in a field, if it has one.
    #[inline]
    pub fn in_field(&self, rows: &[RowId], field: Option<FieldId>) -> impl Iterator<Item = Option<Text<'_>>> {
        // It takes one miss to learn where the others will be.
        let load_end = |&row: &RowId| prefetch(&self.ends, row as usize);
        let load_texts = |&row: &RowId| {
            let Range { start, end } = self.span(row);
            [start, start.midpoint(end), end].into_iter().for_each(|at| prefetch(&self.bytes, at));
        };
        rows.iter().take(2 * AHEAD).for_each(load_end);
        rows.iter().take(AHEAD).for_each(load_texts);
        rows.iter().enumerate().map(move |(place, &row)| {
            rows.get(place + 2 * AHEAD).map(load_end);
            rows.get(place + AHEAD).map(load_texts);
            self.of(row).find(|text| Some(text.field()) == field)
        })
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ends[..])
    }

    #[inline]
    fn span(&self, row: RowId) -> Range<usize> {
        let end = |row: RowId| unevened(self.ends[row as usize], PARITY_BIT, "the place of a row's texts") as usize;
        if (row as usize) < self.ends.len() { row.checked_sub(1).map_or(0, end)..end(row) } else { 0..0 }
    }
}
