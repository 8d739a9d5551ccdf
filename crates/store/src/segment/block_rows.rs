//! The rows of one block of postings, read a column at a time.
//!
//! Writing a list means reading a row for each posting, which is most of what a flush or a merge does. So each record is
//! fetched and verified once, and a column then takes a few instructions for each.

use super::lines::{CONTENT_BYTES, LINE_BYTES};
use super::rows::{Cells, Overflow, Rows};
use crate::codec::u64_at;
use crate::{BLOCK, RowId};
use std::ops::Range;

/// Each row may lie across two lines.
const MAX_BYTES: usize = 2 * LINE_BYTES * BLOCK;

pub struct BlockRows<'a> {
    segment: &'a Rows,
    rows: Vec<RowId>,
    /// The contents of the lines that have these bytes of each record, and where in them each row's begin.
    lines: Box<[u8; MAX_BYTES + size_of::<u64>()]>,
    loaded: Range<usize>,
    starts: [u16; BLOCK],
    /// Those of the lines.
    numbers: [usize; 2 * BLOCK],
    fields: [u64; BLOCK],
}

impl<'a> BlockRows<'a> {
    pub fn new(segment: &'a Rows) -> BlockRows<'a> {
        BlockRows {
            segment,
            rows: Vec::new(),
            lines: Box::new([0; _]),
            loaded: 0..0,
            starts: [0; _],
            numbers: [0; _],
            fields: [0; _],
        }
    }

    /// Turns to at most a block of rows, unless it is there already.
    pub fn seek(&mut self, rows: &[RowId]) {
        if self.rows != rows {
            rows.clone_into(&mut self.rows);
            self.loaded = 0..0;
        }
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
        let at = field.at - self.loaded.start;
        let fields = &mut self.fields[..self.rows.len()];
        for (out, &start) in fields.iter_mut().zip(&self.starts) {
            *out = field.extract(u64_at(&*self.lines, (usize::from(start) + at) % MAX_BYTES));
        }
        if let Overflow::Outliers(outliers) = &cells.layout.overflow {
            outliers.patch(&self.segment.file, &self.rows, fields, field.mask);
        }
        fields
    }

    /// Loads as much of each record as two lines are sure to hold, with this byte among it.
    fn load(&mut self, at: usize) {
        let (file, first) = (&self.segment.file, self.segment.record(0));
        let start = at.min(first.len().saturating_sub(CONTENT_BYTES));
        self.loaded = start..first.len().min(start + CONTENT_BYTES);
        let len = self.loaded.len();
        // Rows ascend, and neighbours share their lines. Which do cannot be predicted, so each is written, and then kept or not.
        let (mut lines, mut next) = (0, 0);
        for (start_in_lines, &row) in self.starts.iter_mut().zip(&self.rows) {
            let position = first.start + row as usize * first.len() + start;
            let (number, offset) = (position / CONTENT_BYTES, position % CONTENT_BYTES);
            let last = number + usize::from(offset + len > CONTENT_BYTES);
            for number in [number, last] {
                self.numbers[lines] = number;
                lines += usize::from(number >= next);
                next = next.max(number + 1);
            }
            *start_in_lines = ((lines - (next - number)) * CONTENT_BYTES + offset) as u16;
        }
        file.gather(&self.numbers[..lines], &mut *self.lines);
    }
}
