//! The attachments of a memtable's postings in one field.

use crate::changes::{FieldAttachments, tag_of};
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
    /// For each, the offset of its row, the tag of its term, and the checksum of the three.
    entries: Vec<(u32, u32, u32)>,
    runs: Vec<Vec<u8>>,
}

impl Attachments {
    pub fn new(FieldAttachments { field, each_bytes, .. }: &FieldAttachments) -> Attachments {
        Attachments { field: *field, each_bytes: *each_bytes, entries: Vec::new(), runs: Vec::new() }
    }

    /// Takes those of some rows of changes that have these seqs.
    pub fn extend(&mut self, new: &FieldAttachments, rows: &Range<u32>, seqs: &[Seq], base: Seq) {
        let each = new.rows.iter().zip(&new.tags).zip(new.bytes.chunks_exact(new.each_bytes.into()));
        for ((&row, &tag), bytes) in each.filter(|&((&row, _), _)| rows.contains(&(row as u32))) {
            let run = self.entries.len() / RUN;
            self.runs.resize_with(run + 1, Vec::new);
            self.runs[run].extend_from_slice(bytes);
            let offset = (seqs[row as usize] - base) as u32;
            self.entries.push((offset, tag, checksum(offset, tag, bytes)));
        }
    }

    /// Appends those of a term's postings at some ascending offsets. It is the copies that are verified.
    pub fn append(&self, term: &[u8], offsets: impl Iterator<Item = u32>, out: &mut Vec<u8>) {
        let (width, tag, mut place) = (usize::from(self.each_bytes), tag_of(term), 0);
        for offset in offsets {
            place = gallop(place, self.entries.len(), |at| self.entries[at].0 < offset);
            place += self.entries[place..].iter().take_while(|entry| entry.0 == offset && entry.1 != tag).count();
            let bytes = self.runs.get(place / RUN).and_then(|run| run.get(place % RUN * width..)?.get(..width));
            let start = out.len();
            out.extend_from_slice(bytes.unwrap_or_default());
            let expected = (offset, tag, checksum(offset, tag, &out[start..]));
            ensure_intact(self.entries.get(place) == Some(&expected), "a posting's attachment");
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.entries[..]) + self.entries.len() * usize::from(self.each_bytes)
    }
}

fn checksum(offset: u32, tag: u32, bytes: &[u8]) -> u32 {
    xxh3_64_with_seed(bytes, u64::from(tag) << 32 | u64::from(offset)) as u32
}
