//! The rows of one block of postings, read a column at a time.
//!
//! Writing a list means reading a row for each posting, which is most of what a flush or a merge does. So each record is
//! fetched and verified once, and a column then takes a few instructions for each.

use super::lines::{CONTENT_BYTES, Window};
use super::rows::{Cells, Rows};
use crate::{BLOCK, RowId};
use std::ops::Range;

/// How many rows ahead a cache miss is started. If all of a block's are started at once, the processor drops most.
const AHEAD: usize = 20;

pub struct BlockRows<'a> {
    segment: &'a Rows,
    rows: Vec<RowId>,
    /// One for each row, which holds these bytes of its record.
    windows: Vec<Window<'a>>,
    loaded: Range<usize>,
    fields: [u64; BLOCK],
}

impl<'a> BlockRows<'a> {
    pub fn new(segment: &'a Rows) -> BlockRows<'a> {
        BlockRows { segment, rows: Vec::new(), windows: Vec::new(), loaded: 0..0, fields: [0; _] }
    }

    /// Turns to at most a block of rows.
    pub fn seek(&mut self, rows: &[RowId]) {
        rows.clone_into(&mut self.rows);
        self.windows.resize_with(self.windows.len().max(rows.len()), || self.segment.file.window());
        self.loaded = 0..0;
    }

    pub fn rows(&self) -> &[RowId] {
        &self.rows
    }

    /// What each row has in the field of a column that has no `list`. Its value ascends with that.
    pub fn fields(&mut self, cells: &Cells<'_>) -> &[u64] {
        let field = cells.layout.field;
        if field.width == 0 {
            return &[0; BLOCK][..self.rows.len()];
        }
        if field.at < self.loaded.start || self.loaded.end < field.at + field.width {
            self.load(field.at);
        }
        for ((window, &row), out) in self.windows.iter().zip(&self.rows).zip(&mut self.fields) {
            let recorded = field.extract(window.held_word(self.segment.record(row).start + field.at));
            *out = cells.whole_field(row, recorded);
        }
        &self.fields[..self.rows.len()]
    }

    /// Loads as much of each record as a window is sure to hold, with this byte among it.
    fn load(&mut self, at: usize) {
        let record_bytes = self.segment.record(0).len();
        let start = at.min(record_bytes.saturating_sub(CONTENT_BYTES));
        self.loaded = start..record_bytes.min(start + CONTENT_BYTES);
        let len = self.loaded.len();
        let position = |row: RowId| self.segment.record(row).start + start;
        let prefetch = |&row: &RowId| {
            self.segment.file.prefetch(position(row), 1);
            self.segment.file.prefetch(position(row) + len - 1, 1);
        };
        let mut ahead = self.rows.iter();
        ahead.by_ref().take(AHEAD).for_each(prefetch);
        for (window, &row) in self.windows.iter_mut().zip(&self.rows) {
            ahead.next().map(prefetch);
            window.move_to(position(row), len);
        }
    }
}
