//! The rows of one block of postings, read a column at a time.
//!
//! Writing a list means reading a row for each posting, which is much of what a flush or a merge does. So each record is
//! fetched and verified once, and a column then takes a few instructions for each.

use super::lines::{CONTENT_BYTES, LINE_BYTES};
use super::member_rows::MemberRows;
use super::members::Members;
use super::rows::{Cells, Layout, Overflow, Rows};
use crate::codec::u64_at;
use crate::{BLOCK, RowId};
use std::ops::Range;

const CONTENT_BITS: usize = 8 * CONTENT_BYTES;
/// Each row may lie across two lines.
const MAX_BYTES: usize = 2 * LINE_BYTES * BLOCK;
/// So many rows of the next block are fetched for each column that is read of this one.
const AHEAD: usize = 32;

/// Where the lists that are being written have their rows.
pub enum ListRows<'a> {
    Own(Box<BlockRows<'a>>),
    Members(&'a Members, Box<MemberRows<'a>>),
}

impl<'a> ListRows<'a> {
    /// What the lists go by.
    pub fn header(&self) -> &'a Rows {
        match self {
            ListRows::Own(rows) => rows.segment,
            ListRows::Members(members, _) => &members.header.rows,
        }
    }

    /// Puts the rows of many lists, each with a number, in an order in which they are quick to read.
    pub fn arrange(&self, rows: &mut Vec<(RowId, u32)>) {
        if let ListRows::Members(_, members) = self {
            members.arrange(rows);
        }
    }

    /// See [`BlockRows::seek`].
    #[inline]
    pub fn seek(&mut self, next: &[RowId]) {
        match self {
            ListRows::Own(rows) => rows.seek(next),
            ListRows::Members(_, rows) => rows.seek(next),
        }
    }

    /// See [`BlockRows::fields`]. The column is at this place in the header.
    #[inline]
    pub fn fields(&mut self, place: usize, layout: &Layout) -> &[u64] {
        match self {
            ListRows::Own(rows) => rows.fields(layout),
            ListRows::Members(_, rows) => rows.fields(place, layout),
        }
    }

    /// Visits the block's values in a column of numbers. Tells whether some row has none.
    pub fn each_value(&mut self, cells: &Cells<'_>, each: impl FnMut(i64)) -> bool {
        match self {
            ListRows::Own(rows) => cells.each_value_of(&rows.rows[..rows.len], each),
            ListRows::Members(_, rows) => rows.each_value(cells.layout, each),
        }
    }
}

pub struct BlockRows<'a> {
    segment: &'a Rows,
    /// The block's rows, and then those of the next.
    rows: Vec<RowId>,
    len: usize,
    /// How many of those are in the cache, or on their way.
    fetched: usize,
    /// The contents of the lines that have these bytes of each record, and the bit of them at which each row's begin.
    lines: Box<[u8; MAX_BYTES + size_of::<u64>()]>,
    loaded: Range<usize>,
    starts: [u32; BLOCK],
    /// Those of the lines.
    numbers: [usize; 2 * BLOCK],
    fields: [u64; BLOCK],
}

impl<'a> BlockRows<'a> {
    pub fn new(segment: &'a Rows) -> BlockRows<'a> {
        BlockRows {
            segment,
            rows: Vec::new(),
            len: 0,
            fetched: 0,
            lines: Box::new([0; _]),
            loaded: 0..0,
            starts: [0; _],
            numbers: [0; _],
            fields: [0; _],
        }
    }

    /// Turns to the first block of these rows, which may be in any order. The others are likely to be next.
    #[inline]
    pub fn seek(&mut self, rows: &[RowId]) {
        rows[..rows.len().min(2 * BLOCK)].clone_into(&mut self.rows);
        self.len = rows.len().min(BLOCK);
        self.fetched = self.len;
        self.loaded = 0..0;
    }

    /// What each row has in the field of a column that has no `list`. Its value ascends with that.
    #[inline]
    pub fn fields(&mut self, layout: &Layout) -> &[u64] {
        let field = layout.field;
        if field.width == 0 {
            return &[0; BLOCK][..self.len];
        }
        if field.at < self.loaded.start || self.loaded.end < field.at + field.width {
            self.load(field.at);
        }
        // The cache misses of the next block are spread over the work on this one.
        let ahead = self.fetched..self.rows.len().min(self.fetched + AHEAD);
        self.fetched = ahead.end;
        self.rows[ahead].iter().for_each(|&row| prefetch_record(self.segment, row));

        let first_bit = field.first_bit() - 8 * self.loaded.start;
        let fields = &mut self.fields[..self.len];
        let mut has_all_ones = false;
        for (out, &start) in fields.iter_mut().zip(&self.starts) {
            let bit = start as usize + first_bit;
            *out = u64_at(&*self.lines, bit / 8 % MAX_BYTES) >> (bit % 8) & field.mask;
            has_all_ones |= *out == field.mask;
        }
        if has_all_ones && let Overflow::Outliers(outliers) = &layout.overflow {
            outliers.patch(&self.segment.file, &self.rows, fields, field.mask);
        }
        fields
    }

    /// Loads as much of each record as two lines are sure to hold, with this byte among it.
    fn load(&mut self, at: usize) {
        let (file, first) = (&self.segment.file, self.segment.record(0));
        let start = at.min(first.len().saturating_sub(CONTENT_BYTES));
        self.loaded = start..first.len().min(start + CONTENT_BYTES);
        let bits = self.segment.record_bits.min(8 * self.loaded.len());
        // Neighbours share their lines. Which do cannot be predicted, so each is written, and then kept or not.
        let (mut lines, mut latest) = (0, usize::MAX);
        for (start_in_lines, &row) in self.starts.iter_mut().zip(&self.rows[..self.len]) {
            let bit = self.segment.first_bit(row) + 8 * start;
            let (number, offset) = (bit / CONTENT_BITS, bit % CONTENT_BITS);
            let last = number + usize::from(offset + bits > CONTENT_BITS);
            for number in [number, last] {
                self.numbers[lines % (2 * BLOCK)] = number;
                lines += usize::from(std::mem::replace(&mut latest, number) != number);
            }
            *start_in_lines = ((lines - 1 - (last - number)) * CONTENT_BITS + offset) as u32;
        }
        file.gather(&self.numbers[..lines], &mut *self.lines);
    }
}

/// Starts loading the first and the last line of a record.
#[inline(always)]
pub fn prefetch_record(segment: &Rows, row: RowId) {
    let Range { start, end } = segment.record(row);
    segment.file.prefetch_line(start);
    segment.file.prefetch_line(end.wrapping_sub(1));
}
