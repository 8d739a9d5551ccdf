//! A string of bytes for each row, which is found without its record.
//!
//! ```text
//! strings = (byte* zero*)* line*
//! line    = (where its first string starts:5 bytes) (log2 of its unit:u8) (a string's length in units:u8)*54
//! ```
//!
//! That takes 9 bits a row, where a place in the record took about 23, and made the records wider for every search. A line's unit is
//! one byte unless it has a long string. Zeros fill a string's last unit, so those at its end must mean nothing.

use super::file::Output;
use super::lines::{CONTENT_BYTES, Lines};
use crate::RowId;
use crate::codec::{bisect, fixed_at, put_fixed};
use serde::{Deserialize, Serialize};
use std::{io, ops::Range};

const START_BYTES: usize = 5;
const HEAD_BYTES: usize = START_BYTES + 1;
const LINE_ROWS: usize = CONTENT_BYTES - HEAD_BYTES;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Strings {
    start: usize,
    end: usize,
}

impl Strings {
    pub fn are_empty(&self) -> bool {
        self.start == self.end
    }

    /// Where a row's is in the file.
    #[inline]
    pub fn range(&self, file: &Lines, row: RowId) -> Range<usize> {
        let (line, place) = (file.copy_of_line(self.line_of(row)), row as usize % LINE_ROWS);
        // All lengths are summed, since how many come before cannot be predicted.
        let wanted = HEAD_BYTES as u8..(HEAD_BYTES + place) as u8;
        let before: u16 =
            line.iter().zip(0..).map(|(&it, at)| u16::from(if wanted.contains(&at) { it } else { 0 })).sum();
        let start = fixed_at(&line, 0, START_BYTES) as usize + (usize::from(before) << line[START_BYTES]);
        start..start + (usize::from(line[HEAD_BYTES + place]) << line[START_BYTES])
    }

    /// Starts loading what tells that.
    #[inline]
    pub fn prefetch(&self, file: &Lines, row: RowId) {
        file.prefetch_line(self.line_of(row) * CONTENT_BYTES);
    }

    /// Those of the strings, and those of the lines for so many rows.
    pub fn bytes(&self, rows: u32) -> [usize; 2] {
        [self.end - self.start, (rows as usize).div_ceil(LINE_ROWS) * CONTENT_BYTES]
    }

    /// The one among so many rows that has this byte of the strings, or else the last.
    pub fn row_at(&self, file: &Lines, rows: u32, byte: usize) -> RowId {
        bisect(0, rows as usize - 1, |row| self.range(file, row as RowId).end <= self.start + byte) as RowId
    }

    #[inline]
    fn line_of(&self, row: RowId) -> usize {
        self.end.div_ceil(CONTENT_BYTES) + row as usize / LINE_ROWS
    }
}

/// Nothing else may be written to its file until it is finished.
pub struct StringsWriter {
    start: usize,
    lines: Vec<u8>,
    /// The strings of the next line, and where each ends.
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl StringsWriter {
    pub fn new(out: &Output<'_>) -> StringsWriter {
        StringsWriter { start: out.position(), lines: Vec::new(), bytes: Vec::new(), ends: vec![0] }
    }

    /// Takes the next row's, which `put` appends.
    #[inline]
    pub fn add(&mut self, out: &mut Output<'_>, put: impl FnOnce(&mut Vec<u8>)) -> io::Result<()> {
        let start = self.bytes.len();
        put(&mut self.bytes);
        // One that is copied may have been filled up to another unit.
        self.bytes.truncate(self.bytes[start..].iter().rposition(|&byte| byte != 0).map_or(start, |it| start + it + 1));
        self.ends.push(self.bytes.len());
        if self.ends.len() > LINE_ROWS { self.end_line(out) } else { Ok(()) }
    }

    pub fn finish(mut self, out: &mut Output<'_>) -> io::Result<Strings> {
        if self.ends.len() > 1 {
            self.end_line(out)?;
        }
        let end = out.position();
        if end == self.start {
            return Ok(Strings { start: end, end });
        }
        out.pad_to(CONTENT_BYTES, 0);
        for line in self.lines.chunks(CONTENT_BYTES) {
            out.buffer.extend_from_slice(line);
            out.drain()?;
        }
        Ok(Strings { start: self.start, end })
    }

    fn end_line(&mut self, out: &mut Output<'_>) -> io::Result<()> {
        let strings = || self.ends.windows(2).map(|ends| &self.bytes[ends[0]..ends[1]]);
        let longest = strings().map(<[u8]>::len).fold(0, usize::max);
        let unit = longest.div_ceil(u8::MAX.into()).next_power_of_two();
        put_fixed(&mut self.lines, out.position() as u64, START_BYTES);
        self.lines.push(unit.ilog2() as u8);
        if unit == 1 {
            self.lines.extend(strings().map(|string| string.len() as u8));
            out.buffer.extend_from_slice(&self.bytes);
        } else {
            for string in strings() {
                self.lines.push(string.len().div_ceil(unit) as u8);
                out.buffer.extend_from_slice(string);
                out.buffer.resize(out.buffer.len() + string.len().next_multiple_of(unit) - string.len(), 0);
            }
        }
        self.lines.resize(self.lines.len().next_multiple_of(CONTENT_BYTES), 0);
        self.bytes.clear();
        self.ends.truncate(1);
        out.drain()
    }
}
