//! Copies in memory of the fields that searches read most, for segments whose [records](super::rows) are wide.
//!
//! The lists of a long text have no values beside their postings, so a search of one reads a length or a facet from each
//! match's record. Where a record fills a line of the cache, that is a miss for every match. A copy has one field of many rows
//! in each line. Searches make it as they go, a chunk at a time, and each chunk is paid for by reads that it would have spared.

use super::{Allowance, Grant};
use crate::RowId;
use crate::codec::{fixed_at, put_fixed};
use crate::damage::{ensure_intact, evened, is_even, unevened};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, OnceLock};

/// Narrower records share their lines.
pub const MIN_RECORD_BYTES: usize = 32;
const CHUNK_ROWS: RowId = 4096;
/// So many scattered records take as long to read as a chunk's do in order.
const READS_FOR_A_CHUNK: usize = 512;
/// A gather cannot pause, so it copies no more than this.
const CHUNKS_AT_ONCE: usize = 8;
/// For fewer rows, a copy is as cold as the records.
const MIN_GATHERED: usize = 32;

/// One segment's.
pub struct FieldCopies {
    /// Nothing is copied until a snapshot has set this.
    pub allowance: OnceLock<Arc<Allowance>>,
    fields: Box<[CopiedField]>,
    rows: RowId,
}

#[derive(Default)]
struct CopiedField {
    chunks: OnceLock<Box<[OnceLock<Chunk>]>>,
    /// The reads of records that have not bought a chunk yet.
    reads: AtomicUsize,
    chunks_made: AtomicUsize,
}

/// The field of some rows and of the next, each with a bit of parity above it.
struct Chunk {
    fields: Box<[u8]>,
    _grant: Grant,
}

/// A copy that has all the rows that were asked for.
#[derive(Clone, Copy)]
pub struct FieldCopy<'a> {
    chunks: &'a [OnceLock<Chunk>],
    bits: u32,
}

impl FieldCopies {
    pub fn new(fields: usize, rows: RowId) -> FieldCopies {
        FieldCopies { allowance: OnceLock::new(), fields: (0..fields).map(|_| CopiedField::default()).collect(), rows }
    }

    /// The copy of the field at a place, if it has all of some rows or can be given them. `read` gives a record's field.
    pub fn covering(
        &self,
        (place, bits): (usize, u32),
        rows: &[RowId],
        read: &mut dyn FnMut(RowId) -> u64,
    ) -> Option<FieldCopy<'_>> {
        let allowance =
            self.allowance.get().filter(|_| rows.len() >= MIN_GATHERED && (1..u64::BITS).contains(&bits))?;
        let CopiedField { chunks, reads, chunks_made } = &self.fields[place];
        let chunks = chunks.get_or_init(|| (0..self.rows.div_ceil(CHUNK_ROWS)).map(|_| OnceLock::new()).collect());
        let copy = FieldCopy { chunks, bits };
        if chunks_made.load(Acquire) == chunks.len() {
            return Some(copy);
        }
        let numbers = rows.iter().map(|row| row / CHUNK_ROWS);
        for (made, number) in numbers.filter(|&number| chunks[number as usize].get().is_none()).enumerate() {
            reads.fetch_add(if made == 0 { rows.len() } else { 0 }, Relaxed);
            let pay = |reads: usize| reads.checked_sub(READS_FOR_A_CHUNK).filter(|_| made < CHUNKS_AT_ONCE);
            reads.fetch_update(Relaxed, Relaxed, pay).ok()?;
            // There is one record more than there are rows.
            let records = number * CHUNK_ROWS..self.rows.min((number + 1).saturating_mul(CHUNK_ROWS)) + 1;
            let bytes = records.len() * copy.width() + size_of::<u64>();
            let grant = allowance.grant(bytes)?;
            let mut fields = Vec::with_capacity(bytes);
            records.for_each(|row| put_fixed(&mut fields, evened(read(row), bits), copy.width()));
            fields.resize(bytes, 0);
            let is_first = chunks[number as usize].set(Chunk { fields: fields.into(), _grant: grant }).is_ok();
            chunks_made.fetch_add(is_first.into(), Release);
        }
        Some(copy)
    }
}

impl FieldCopy<'_> {
    /// A row's field, or with `ahead` of 1 that of the next record.
    #[inline(always)]
    pub fn get(self, row: RowId, ahead: RowId) -> u64 {
        let chunk = self.chunks[(row / CHUNK_ROWS) as usize].get().expect("the copy covers the row");
        let field = fixed_at(&chunk.fields, (row % CHUNK_ROWS + ahead) as usize * self.width(), self.width());
        unevened(field, self.bits, "the copy of a column")
    }

    /// The places of those of some rows whose field is from `low` to `high`, in a copy of seven bits.
    pub fn places_between(self, rows: &[RowId], low: u8, high: u8) -> Vec<u32> {
        let (mut places, mut are_even) = (Vec::new(), true);
        let (mut first, mut fields) = (0, &[][..]);
        for (place, &row) in (0..).zip(rows) {
            if row.wrapping_sub(first) as usize >= fields.len() {
                let chunk = self.chunks[(row / CHUNK_ROWS) as usize].get().expect("the copy covers the row");
                (first, fields) = (row - row % CHUNK_ROWS, &chunk.fields[..chunk.fields.len() - size_of::<u64>()]);
            }
            let field = fields[(row - first) as usize];
            are_even &= is_even(field.into());
            if (field & u8::MAX >> 1).wrapping_sub(low) <= high - low {
                places.push(place);
            }
        }
        ensure_intact(are_even, "the copy of a column");
        places
    }

    #[inline(always)]
    fn width(self) -> usize {
        self.bits as usize / 8 + 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROWS: RowId = 2 * CHUNK_ROWS + 7;

    fn copies(allowed_bytes: usize) -> FieldCopies {
        FieldCopies { allowance: Allowance::new(allowed_bytes).into(), ..FieldCopies::new(1, ROWS) }
    }

    #[test]
    fn a_field_is_copied_once_reads_have_paid_for_that() {
        let rows = Vec::from_iter((0..100).chain([CHUNK_ROWS - 1, CHUNK_ROWS, ROWS - 1]));
        for bits in [1, 7, 8, 33, 63] {
            let mut read = |row: RowId| u64::from(row).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - bits);
            let copies = copies(1 << 20);
            let gathers = (1..100).find(|_| copies.covering((0, bits), &rows, &mut read).is_some());
            assert_eq!(gathers, Some((3 * READS_FOR_A_CHUNK).div_ceil(rows.len())));
            let copy = copies.covering((0, bits), &rows, &mut |_| unreachable!("all is copied")).unwrap();
            assert!((0..ROWS).all(|row| [0, 1].map(|ahead| copy.get(row, ahead)) == [read(row), read(row + 1)]));
        }
    }

    #[test]
    fn a_copy_takes_only_memory_that_is_allowed_and_shows_a_flipped_bit() {
        let rows = Vec::from_iter(0..ROWS);
        assert!(copies(2 * ROWS as usize).covering((0, 15), &rows, &mut |_| 5).is_none());
        let mut copies = copies(1 << 20);
        assert!(copies.covering((0, 15), &rows, &mut |_| 5).is_some());
        copies.fields[0].chunks.get_mut().unwrap()[0].get_mut().unwrap().fields[0] ^= 2;
        assert!(crate::Damage::catch(|| copies.covering((0, 15), &rows, &mut |_| 5).unwrap().get(0, 0)).is_err());
    }
}
