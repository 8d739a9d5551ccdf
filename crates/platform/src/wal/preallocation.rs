//! Writes zeros ahead of a log's small appends.
//!
//! A sync that lengthens its file must also allocate blocks and record the new length, which takes the disk a second
//! write, and the kernel nearly twice the work. One that only overwrites needs neither. Space from `fallocate` would not
//! do, since the first write to each of its blocks has to be recorded too.
//!
//! No zeros pass for a record or a seal. To a reader they are a torn tail, such as a power cut may leave in any case.

use std::io;
use std::ops::Range;

use super::Wal;
use crate::system::File;

/// The zeros take at most one part in so many of a file.
const PARTS_OF_A_FILE: u64 = 8;
const MIN_BYTES: usize = 16 << 10;
/// One append waits for them all.
const MAX_BYTES: u64 = 1 << 20;
/// Every byte is written twice, which pays only if the zeros serve many syncs.
const MIN_APPENDS: u64 = 16;
/// So one small append among large ones must not call for many zeros.
const MAX_APPENDS: u64 = 256;
/// A longer write would be cached in larger pages, and each later sync looks through a whole page.
static ZEROS: [u8; 64 << 10] = [0; _];

impl Wal {
    /// Is told of an append that has yet to be synced, with its seal. Gives the file's new length.
    pub(super) fn preallocate(&self, file: &dyn File, append: Range<u64>, allocated: u64) -> io::Result<u64> {
        let Range { start, end } = append;
        let room = (end / PARTS_OF_A_FILE).min(MAX_BYTES).min(self.0.file_bytes.saturating_sub(end));
        let bytes = room.min(MAX_APPENDS * (end - start));
        if end <= allocated || bytes < (MIN_APPENDS * (end - start)).max(self.0.dir.limit(MIN_BYTES) as u64) {
            return Ok(allocated.max(end));
        }
        let write = |done: u64| file.write_at(end + done, &ZEROS[..ZEROS.len().min((bytes - done) as usize)]);
        match (0..bytes).step_by(ZEROS.len()).try_for_each(write) {
            Ok(()) => Ok(end + bytes),
            // The records may fit all the same.
            Err(_) => file.truncate(end).map(|()| end),
        }
    }
}
