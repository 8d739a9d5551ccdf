//! The attachments of a memtable's postings in one field.

use crate::changes::FieldAttachments;
use epochal_model::{FieldId, Seq};
use epochal_segment::codec::gallop;
use epochal_segment::damage::ensure_intact;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// They are kept in runs of at most so many, lest growing copy them all while readers wait.
const RUN: usize = 1024;

pub struct Attachments {
    pub field: FieldId,
    pub each_bytes: u16,
    /// The offset of each row that has one, and the checksum of the two.
    entries: Vec<(u32, u32)>,
    runs: Vec<Vec<u8>>,
}

impl Attachments {
    pub fn new(FieldAttachments { field, each_bytes, .. }: &FieldAttachments) -> Attachments {
        Attachments { field: *field, each_bytes: *each_bytes, entries: Vec::new(), runs: Vec::new() }
    }

    /// Takes those of some rows of changes that have these seqs.
    pub fn extend(&mut self, new: &FieldAttachments, rows: &Range<u32>, seqs: &[Seq], base: Seq) {
        let each = new.rows.iter().zip(new.bytes.chunks_exact(new.each_bytes.into()));
        for (&row, bytes) in each.filter(|&(&row, _)| rows.contains(&(row as u32))) {
            let run = self.entries.len() / RUN;
            self.runs.resize_with(run + 1, Vec::new);
            self.runs[run].extend_from_slice(bytes);
            let offset = (seqs[row as usize] - base) as u32;
            self.entries.push((offset, checksum(offset, bytes)));
        }
    }

    /// Appends those of the rows at some ascending offsets. It is the copies that are verified.
    pub fn append(&self, offsets: impl Iterator<Item = u32>, out: &mut Vec<u8>) {
        let (width, mut place) = (usize::from(self.each_bytes), 0);
        for offset in offsets {
            place = gallop(place, self.entries.len(), |at| self.entries[at].0 < offset);
            let bytes = self.runs.get(place / RUN).and_then(|run| run.get(place % RUN * width..)?.get(..width));
            let start = out.len();
            out.extend_from_slice(bytes.unwrap_or_default());
            let expected = (offset, checksum(offset, &out[start..]));
            ensure_intact(self.entries.get(place) == Some(&expected), "a posting's attachment");
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + self.entries.len() * usize::from(self.each_bytes)
    }
}

fn checksum(offset: u32, bytes: &[u8]) -> u32 {
    xxh3_64_with_seed(bytes, offset.into()) as u32
}
