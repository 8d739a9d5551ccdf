//! What a list keeps beside its postings, so that a scan can judge them without reading their rows.
//!
//! A row costs two cache misses, and a payload a fraction of a nanosecond. But a payload is stored for each posting, so
//! only the lists that are likely to drive a search have one, and only long ones have all of it:
//!
//! ```text
//! short payload = (signature:u64*)? attachment* record*
//! long payload  = superblock*
//! superblock    = (signature plane)*64? (mark plane)* codes* attachment* record*
//! plane         = (one bit of each of a block's postings:u128)*
//! codes         = (one column's code for each posting, padded to whole blocks)
//! ```
//!
//! Planes are bit slices: to test three bits of 4,096 signatures is to read three planes of 512 bytes. Marks,
//! [`codes`](super::codes) and a [covering](super::covered) list's records are copies of what the rows have. A signature is kept nowhere else.
//!
//! Nor is an *attachment*, which is some bytes that a posting was given. Those of one list are equally long, and like codes they are
//! padded to whole blocks in a long payload.

use super::lines::{CONTENT_BYTES, Lines};
use super::packing::CodeBits;
use super::rows::Rows;
use crate::column::ColumnKey;
use crate::{BLOCK, Mask, SUPERBLOCK};

pub const SIGNATURE_PLANES: usize = u64::BITS as usize;
/// As many as there are marks. A segment has planes only up to the highest that is in use.
const MAX_MARK_PLANES: usize = 32;
/// The cache misses of attachments are started so many runs before they are read.
const RUNS_AHEAD: usize = 16;
/// Those of neighbours are read so many at a time. It divides a block.
const PIECE: u32 = 32;
/// So much of a list that is soon to be scanned is loaded ahead. The processor foresees the rest.
const FIRST_BYTES: usize = 8 * CONTENT_BYTES;

/// What one list's payload has.
#[derive(Clone, Copy, Default, PartialEq, Hash)]
pub struct Contents {
    pub has_signatures: bool,
    pub is_long: bool,
    /// Whether it has records. Not before format 4.
    pub has_values: bool,
    /// For each posting. It is not among the [bits](Self::to_bits).
    pub attachment_bytes: u16,
}

impl Contents {
    pub const BITS: u32 = 3;

    pub fn to_bits(self) -> u64 {
        u64::from(self.has_signatures) | u64::from(self.is_long) << 1 | u64::from(self.has_values) << 2
    }

    #[inline]
    pub fn from_bits(bits: u64) -> Contents {
        Contents {
            has_signatures: bits & 1 != 0,
            is_long: bits & 2 != 0,
            has_values: bits & 4 != 0,
            attachment_bytes: 0,
        }
    }
}

/// One list's payload.
#[derive(Clone, Copy)]
pub struct Payload<'a> {
    pub contents: Contents,
    pub rows: &'a Rows,
    pub file: &'a Lines,
    pub start: usize,
    pub postings: usize,
}

/// Where the same item is for each posting of the list.
#[derive(Clone, Copy)]
pub struct Stride {
    start: usize,
    bytes_per_block: usize,
    blocks: usize,
    /// The bytes of each block that come before it in a superblock.
    before: usize,
    pub bits: usize,
    /// Set if the item has the codes of two columns.
    pub own_bits: Option<CodeBits>,
}

impl Stride {
    /// The code that an item has.
    #[inline(always)]
    pub fn code_in(&self, item: u64) -> u32 {
        self.own_bits.map_or(item as u16, |own| own.extract(item as u16)).into()
    }

    /// Where a block's items start.
    #[inline]
    pub fn of_block(&self, block: usize) -> usize {
        self.first_bit((block * BLOCK) as u32) / 8
    }

    /// The bytes that they take.
    #[inline]
    pub fn block_bytes(&self) -> usize {
        BLOCK * self.bits / 8
    }

    #[inline]
    pub fn first_bit(&self, place: u32) -> usize {
        let first_block = place as usize / BLOCK / SUPERBLOCK * SUPERBLOCK;
        let blocks = SUPERBLOCK.min(self.blocks - first_block);
        let slice_start = self.start + first_block * self.bytes_per_block + blocks * self.before;
        8 * slice_start + (place as usize - first_block * BLOCK) * self.bits
    }
}

impl Payload<'_> {
    #[inline]
    pub fn bytes(&self) -> usize {
        if !self.contents.is_long {
            return self.short_signature_bytes()
                + self.attachment_bytes(self.postings)
                + self.record_bytes(self.postings);
        }
        let blocks = self.postings.div_ceil(BLOCK);
        blocks * self.bytes_per_block() - self.record_bytes(blocks * BLOCK) + self.record_bytes(self.postings)
    }

    /// Appends the signatures of a superblock's postings, if the list has any. A long payload's are padded to whole blocks.
    pub fn append_signatures(&self, superblock: usize, out: &mut Vec<u64>) {
        if !self.contents.has_signatures {
            return;
        }
        if !self.contents.is_long {
            return self.file.read(self.start..self.start + self.short_signature_bytes(), |bytes| {
                out.extend(bytes.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes)));
            });
        }
        let halves = 2 * self.blocks_in(superblock);
        let start = self.signature_plane(0).of_block(superblock * SUPERBLOCK);
        self.file.read(start..start + SIGNATURE_PLANES * halves * size_of::<u64>(), |planes| {
            let words = planes.as_chunks().0;
            for half in 0..halves {
                out.extend(transposed(std::array::from_fn(|plane| u64::from_le_bytes(words[plane * halves + half]))));
            }
        });
    }

    /// For a long payload that has signatures.
    #[inline]
    pub fn signature_plane(&self, bit: usize) -> Stride {
        self.stride(bit * size_of::<Mask>(), 1)
    }

    #[inline]
    pub fn mark_plane(&self, bit: usize) -> Option<Stride> {
        let before = (self.signature_planes() + bit) * size_of::<Mask>();
        (self.contents.is_long && bit < mark_planes(self.rows)).then(|| self.stride(before, 1))
    }

    /// Where a column's codes are, if it has any.
    #[inline]
    pub fn code_stride(&self, key: ColumnKey) -> Option<Stride> {
        let shared = self.rows.packing.and_then(|packing| packing.shared_codes);
        let is_high = |key| shared.is_some_and(|shared| shared.high == key);
        let stored_with = shared.filter(|_| is_high(key)).map_or(key, |shared| shared.low);
        let mut before = self.plane_bytes();
        for (cells, encoding) in self.rows.coded_columns().filter(|_| self.contents.is_long) {
            if cells.layout.key == stored_with {
                let own_bits = shared.and_then(|shared| shared.bits_of(key));
                return Some(Stride { own_bits, ..self.stride(before, 8 * encoding.width()) });
            }
            before += if is_high(cells.layout.key) { 0 } else { BLOCK * encoding.width() };
        }
        None
    }

    /// Where the records are, if the list is covering.
    #[inline]
    pub fn record_stride(&self) -> Option<Stride> {
        let bits = self.record_bits();
        match self.contents {
            Contents { has_values: false, .. } => None,
            Contents { is_long: true, .. } => {
                Some(self.stride(self.bytes_per_block() - self.record_bytes(BLOCK), bits))
            }
            _ => {
                let before = self.short_signature_bytes() + self.attachment_bytes(self.postings);
                Some(Stride { start: self.start + before, ..self.stride(0, bits) })
            }
        }
    }

    fn attachment_stride(&self) -> Stride {
        let bits = 8 * usize::from(self.contents.attachment_bytes);
        match self.contents.is_long {
            true => self.stride(self.plane_bytes() + BLOCK * self.rows.code_bytes, bits),
            false => Stride { start: self.start + self.short_signature_bytes(), ..self.stride(0, bits) },
        }
    }

    /// Starts loading the first attachments.
    pub fn prefetch_attachments(&self) {
        self.prefetch_first(self.attachment_stride());
    }

    /// Likewise the first records, unless it has codes, which leave few of those to be read.
    pub fn prefetch_records(&self) {
        self.record_stride().filter(|_| !self.contents.is_long).inspect(|&stride| self.prefetch_first(stride));
    }

    fn prefetch_first(&self, stride: Stride) {
        let start = stride.first_bit(0) / 8;
        self.file.prefetch_range(start..start + (self.postings * stride.bits / 8).min(FIRST_BYTES));
    }

    /// Shows the attachments of some ascending places, a run of neighbours at a time.
    pub fn read_attachments(&self, places: &[u32], mut each: impl FnMut(&[u8])) {
        let (width, stride) = (usize::from(self.contents.attachment_bytes), self.attachment_stride());
        let start_of = |place: u32| stride.first_bit(place) / 8;
        let mut buffer = Vec::new();
        let mut read = |first: u32, len: usize| {
            let start = start_of(first);
            each(&self.file.read_into(start..start + len * width, &mut buffer)[..len * width]);
        };
        if let [first, .., last] = *places
            && (last - first) as usize + 1 == places.len()
        {
            // A piece stays in the nearest cache, and the start of the next is loaded while it is used.
            let mut start = first;
            while start <= last {
                let end = (start + 1).next_multiple_of(PIECE).min(last + 1);
                self.file.prefetch(
                    start_of(end.min(last)),
                    ((last + 1 - end).min(PIECE) as usize * width / CONTENT_BYTES).min(PIECE as usize),
                );
                read(start, (end - start) as usize);
                start = end;
            }
            return;
        }
        let runs = || places.chunk_by(|&a, &b| b == a + 1 && !(b as usize).is_multiple_of(BLOCK));
        let mut ahead = runs();
        let prefetch = |run: &[u32]| self.file.prefetch(start_of(run[0]), 2);
        ahead.by_ref().take(RUNS_AHEAD).for_each(prefetch);
        for run in runs() {
            ahead.next().map(prefetch);
            read(run[0], run.len());
        }
    }

    /// Its bytes, by what they are for.
    pub fn footprint(&self) -> [(&'static str, usize); 5] {
        let padded = if self.contents.is_long { self.postings.next_multiple_of(BLOCK) } else { 0 };
        let marks = padded * mark_planes(self.rows) / 8;
        let codes = padded * self.rows.code_bytes;
        let values = self.record_bytes(self.postings);
        let attachments = self.attachment_bytes(padded.max(self.postings));
        let signatures = self.bytes() - marks - codes - values - attachments;
        [
            ("signatures", signatures),
            ("marks", marks),
            ("codes", codes),
            ("values", values),
            ("attachments", attachments),
        ]
    }

    #[inline]
    fn stride(&self, before: usize, bits: usize) -> Stride {
        let blocks = self.postings.div_ceil(BLOCK);
        Stride { start: self.start, bytes_per_block: self.bytes_per_block(), blocks, before, bits, own_bits: None }
    }

    #[inline]
    fn blocks_in(&self, superblock: usize) -> usize {
        SUPERBLOCK.min(self.postings.div_ceil(BLOCK) - superblock * SUPERBLOCK)
    }

    #[inline]
    fn signature_planes(&self) -> usize {
        if self.contents.has_signatures { SIGNATURE_PLANES } else { 0 }
    }

    #[inline]
    fn short_signature_bytes(&self) -> usize {
        self.postings * self.signature_planes() / 8
    }

    /// For each block.
    #[inline]
    fn plane_bytes(&self) -> usize {
        (self.signature_planes() + mark_planes(self.rows)) * size_of::<Mask>()
    }

    #[inline]
    fn record_bytes(&self, postings: usize) -> usize {
        (postings * self.record_bits()).div_ceil(8)
    }

    #[inline]
    fn attachment_bytes(&self, postings: usize) -> usize {
        postings * usize::from(self.contents.attachment_bytes)
    }

    #[inline]
    fn record_bits(&self) -> usize {
        if self.contents.has_values { self.rows.covered.record(self.contents.is_long).bits } else { 0 }
    }

    #[inline]
    fn bytes_per_block(&self) -> usize {
        self.plane_bytes() + BLOCK * self.rows.code_bytes + self.attachment_bytes(BLOCK) + self.record_bytes(BLOCK)
    }
}

#[inline]
pub fn mark_planes(rows: &Rows) -> usize {
    rows.mark_bits.min(MAX_MARK_PLANES)
}

/// Mirrors a square of bits, by swapping its off-diagonal quarters at each scale.
pub fn transposed(mut square: [u64; 64]) -> [u64; 64] {
    let mut low = u64::MAX >> 32;
    for size in [32, 16, 8, 4, 2, 1] {
        for rows in square.chunks_exact_mut(2 * size) {
            let (upper, lower) = rows.split_at_mut(size);
            for (upper, lower) in upper.iter_mut().zip(lower) {
                let differing = (*upper >> size ^ *lower) & low;
                *upper ^= differing << size;
                *lower ^= differing;
            }
        }
        low ^= low << (size / 2);
    }
    square
}

#[test]
fn transposing_swaps_rows_and_bits() {
    let square: [u64; 64] = std::array::from_fn(|row| (row as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let mirrored = transposed(square);
    assert!((0..64).all(|row| (0..64).all(|bit| square[row] >> bit & 1 == mirrored[bit] >> row & 1)));
}
