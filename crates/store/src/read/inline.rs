//! Columns in the order of a list's postings.
//!
//! A value in a row costs two cache misses. Beside the postings it costs a fraction of a nanosecond, but a copy of
//! every column for every posting would triple the disk. So copies are made in memory, a chunk at a time, when a search
//! first wants them, and each part keeps those that are used most. Postings never change, so neither do the copies.

use super::part::Kind;
use super::{Numbers, Part, Postings};
use crate::codec::prefetch;
use crate::column::{Bounds, ColumnKey};
use crate::{BLOCK, Mask};
use bitpacking::{BitPacker, BitPacker4x};
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync};
use std::ops::RangeInclusive;
use std::sync::Arc;

const CHUNK_BLOCKS: usize = 32;
/// A list with fewer postings has its rows read in the time that it takes to find a chunk, so none is kept.
const SHORTEST_KEPT: usize = 16;
/// What a part may keep: so much for each row, and some more so that a chunk fits however small the part is.
const BYTES_PER_ROW: u64 = 16;
const SPARE_BYTES: u64 = 1 << 20;

/// One part's chunks, by list, column and number.
pub struct InlineCache(Mutex<Chunks>);

/// The hash is fixed so that a simulation evicts the same chunks each time.
type Chunks = unsync::Cache<(usize, ColumnKey, usize), Arc<Chunk>, ByBytes, FixedState>;

#[derive(Clone)]
struct ByBytes;

impl<K> Weighter<K, Arc<Chunk>> for ByBytes {
    fn weight(&self, _: &K, chunk: &Arc<Chunk>) -> u64 {
        (size_of::<(K, Chunk)>() + size_of_val(&chunk.heads[..]) + chunk.packed.len()) as u64
    }
}

impl InlineCache {
    pub fn new(rows: u32) -> InlineCache {
        let bytes = SPARE_BYTES + BYTES_PER_ROW * u64::from(rows);
        let chunks = bytes as usize / 1024;
        InlineCache(Mutex::new(Chunks::with(chunks, bytes, ByBytes, FixedState::default(), Default::default())))
    }
}

/// The values of some blocks in a row. In a memtable, the list may have grown since.
#[derive(Clone, Default)]
struct Chunk {
    len: usize,
    heads: Vec<Head>,
    packed: Vec<u8>,
}

/// A block holds a *code* for each posting: 0 if it has no value, or else `1 + (value - min >> shift)`.
#[derive(Clone, Copy)]
struct Head {
    min: i64,
    max: i64,
    start: u32,
    /// Zero unless the values are more than 31 bits apart.
    shift: u8,
    bits: u8,
    missing: bool,
}

impl Head {
    fn code(&self, value: i64) -> u32 {
        1 + (value.abs_diff(self.min) >> self.shift) as u32
    }
}

impl Chunk {
    fn push_block(&mut self, values: &[Option<i64>]) {
        let mut bounds = Bounds::EMPTY;
        values
            .iter()
            .for_each(|value| if let &Some(value) = value { bounds.include(value) } else { bounds.missing = true });
        let Bounds { min, max, missing } =
            if bounds.min <= bounds.max { bounds } else { Bounds { min: 0, max: 0, ..bounds } };
        let shift = (u64::BITS - max.abs_diff(min).leading_zeros()).saturating_sub(31) as u8;
        let mut head = Head { min, max, start: self.packed.len() as u32, shift, bits: 0, missing };
        let (packer, mut codes) = (BitPacker4x::new(), [0; BLOCK]);
        codes.iter_mut().zip(values).for_each(|(code, value)| *code = value.map_or(0, |value| head.code(value)));
        head.bits = packer.num_bits(&codes);
        self.packed.resize(self.packed.len() + BitPacker4x::compressed_block_size(head.bits), 0);
        packer.compress(&codes, &mut self.packed[head.start as usize..], head.bits);
        self.heads.push(head);
        self.len += values.len();
    }

    fn drop_partial_block(&mut self) {
        if let Some(head) = self.heads.pop_if(|_| !self.len.is_multiple_of(BLOCK)) {
            self.packed.truncate(head.start as usize);
            self.len = self.heads.len() * BLOCK;
        }
    }

    /// Starts loading the heads and the first values together, which is all that a short list has.
    fn prefetch(&self) {
        (0..self.heads.len()).step_by(2).for_each(|block| prefetch(&self.heads, block));
        (0..self.packed.len().min(768)).step_by(64).for_each(|line| prefetch(&self.packed, line));
    }

    fn codes(&self, head: &Head) -> [u32; BLOCK] {
        let mut codes = [0; BLOCK];
        BitPacker4x::new().decompress(&self.packed[head.start as usize..], &mut codes, head.bits);
        codes
    }
}

/// One column of one list, read a block at a time. Dead rows have their values too.
pub struct Inline<'a> {
    part: Part<'a>,
    postings: Postings<'a>,
    numbers: Numbers<'a>,
    /// The chunk that was read last, with its number.
    chunk: Option<(usize, Arc<Chunk>)>,
    gathered: usize,
}

impl<'a> Part<'a> {
    /// One of this part's columns beside one of its lists, unless a row may have several values.
    pub fn inline(&self, postings: Postings<'a>, numbers: Numbers<'a>) -> Option<Inline<'a>> {
        (!numbers.is_multi_valued()).then_some(Inline { part: *self, postings, numbers, chunk: None, gathered: 0 })
    }
}

impl Inline<'_> {
    /// The postings of a block whose values are in a range, and those without a value if `or_missing`. The flag says
    /// that there are no others among them, which there may be if values lie very far apart.
    pub fn within(&mut self, block: usize, range: &RangeInclusive<i64>, or_missing: bool) -> (Mask, bool) {
        let all = Mask::MAX >> (BLOCK - self.postings.places(block).len());
        let (chunk, head) = self.block(block);
        let (low, high) = (head.min.max(*range.start()), head.max.min(*range.end()));
        let with_missing = head.missing && or_missing;
        if (low, high) == (head.min, head.max) && with_missing == head.missing {
            return (all, true);
        } else if low > high && !with_missing {
            return (0, true);
        }
        let codes = chunk.codes(head);
        let valued = if low <= high { between(&codes, head.code(low), head.code(high)) } else { 0 };
        let missing = if with_missing { between(&codes, 0, 0) } else { 0 };
        ((valued | missing) & all, head.shift == 0)
    }

    /// For a column of keywords, one more than each posting's ordinal, or 0 if it has none.
    pub fn ordinals(&mut self, block: usize) -> [u32; BLOCK] {
        let (chunk, head) = self.block(block);
        chunk.codes(head).map(|code| if code == 0 { 0 } else { code + head.min as u32 })
    }

    /// Starts loading a block's values, unless they lie in another chunk than the block that is being read.
    pub fn prefetch(&mut self, reading: usize, block: usize) {
        let (chunk, _) = self.block(reading);
        if block / CHUNK_BLOCKS == reading / CHUNK_BLOCKS {
            let Head { start, bits, .. } = chunk.heads[block % CHUNK_BLOCKS];
            let bytes = 0..BitPacker4x::compressed_block_size(bits) + 63;
            bytes.step_by(64).for_each(|line| prefetch(&chunk.packed, start as usize + line));
        }
    }

    /// How many rows had to be read since the last call.
    pub fn take_gathered(&mut self) -> usize {
        std::mem::take(&mut self.gathered)
    }

    fn block(&mut self, block: usize) -> (&Chunk, &Head) {
        let number = block / CHUNK_BLOCKS;
        let chunk = match self.chunk.take() {
            Some((held, chunk)) if held == number => chunk,
            _ => self.fetch(number),
        };
        let chunk = &*self.chunk.insert((number, chunk)).1;
        (chunk, &chunk.heads[block % CHUNK_BLOCKS])
    }

    fn fetch(&mut self, number: usize) -> Arc<Chunk> {
        let InlineCache(cache) = match self.part.kind {
            Kind::Segment(segment, _) => &segment.inline,
            Kind::Memtable(memtable, _) => &memtable.inline,
        };
        let (key, first) = ((self.postings.id(), self.numbers.key(), number), number * CHUNK_BLOCKS);
        let blocks = first..self.postings.blocks().min(first + CHUNK_BLOCKS);
        let cache = Some(cache).filter(|_| self.postings.len() >= SHORTEST_KEPT);
        let cached = cache.and_then(|cache| cache.lock().get(&key).cloned());
        cached.iter().for_each(|chunk| chunk.prefetch());
        let mut chunk = match cached {
            Some(chunk) if first * BLOCK + chunk.len >= self.postings.places(blocks.end - 1).end => return chunk,
            outgrown => outgrown.map(Arc::unwrap_or_clone).unwrap_or_default(),
        };
        chunk.drop_partial_block();

        let (mut seqs, mut values) = (Vec::new(), Vec::new());
        blocks.skip(chunk.heads.len()).for_each(|block| self.postings.decode(block, &mut seqs));
        self.numbers.lowest(&self.part.rows_dead_or_alive(&seqs), &mut values);
        chunk.heads.reserve_exact(values.len().div_ceil(BLOCK));
        chunk.packed.reserve_exact(size_of::<u32>() * values.len().next_multiple_of(BLOCK));
        values.chunks(BLOCK).for_each(|values| chunk.push_block(values));
        // A copy is the sure way to give back the rest, since allocators often shrink in place.
        chunk.packed = chunk.packed.to_vec();
        self.gathered += seqs.len();
        let chunk = Arc::new(chunk);
        cache.inspect(|cache| cache.lock().insert(key, chunk.clone()));
        chunk
    }
}

/// The codes from `low` to `high`. It is written so that the compiler uses SIMD.
fn between(codes: &[u32; BLOCK], low: u32, high: u32) -> Mask {
    let flags: [u8; BLOCK] = std::array::from_fn(|place| u8::from(codes[place].wrapping_sub(low) <= high - low));
    // The product gathers the lowest bits of eight bytes in its top byte.
    let byte = |eight: [u8; 8]| (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    Mask::from_le_bytes(std::array::from_fn(|place| byte(flags.as_chunks().0[place])))
}
