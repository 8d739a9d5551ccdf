//! Reads a file from its first byte to its last, as a merge does.

use super::block::OVERREAD;
use super::lines::{CONTENT_BYTES, Lines};
use std::ops::Range;

/// Short lists and blobs lie close together, so this much is verified at once.
const MIN_READ_BYTES: usize = 32 * CONTENT_BYTES;
/// If the file is not in memory, the disk is asked for so much at a time.
const DISK_STEP_BYTES: usize = 1 << 20;

pub struct Stream<'a> {
    pub file: &'a Lines,
    /// What the buffer has a verified copy of.
    held: Range<usize>,
    buffer: Vec<u8>,
    /// The disk has been asked for all before this.
    asked: usize,
}

impl<'a> Stream<'a> {
    pub fn new(file: &'a Lines) -> Stream<'a> {
        Stream { file, held: 0..0, buffer: Vec::new(), asked: 0 }
    }

    /// A range of the contents, and the [`OVERREAD`] bytes after it.
    #[inline]
    pub fn read(&mut self, Range { start, end }: Range<usize>) -> &[u8] {
        let end = end + OVERREAD;
        if start < self.held.start || self.held.end < end {
            self.move_to(start, end);
        }
        &self.buffer[start - self.held.start..end - self.held.start]
    }

    fn move_to(&mut self, start: usize, end: usize) {
        if self.asked < end + DISK_STEP_BYTES {
            let from = std::mem::replace(&mut self.asked, end + 2 * DISK_STEP_BYTES).max(start);
            self.file.will_need(from..self.asked);
        }
        let first = start - start % CONTENT_BYTES;
        self.held = first..end.max(self.file.len().min(first + MIN_READ_BYTES));
        self.file.read_into(self.held.clone(), &mut self.buffer);
        self.file.prefetch_range(self.held.end..self.held.end + MIN_READ_BYTES);
    }
}
