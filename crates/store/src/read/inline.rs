//! Columns in the order of a list's postings.
//!
//! A value in a row costs two cache misses. Beside the postings it costs a fraction of a nanosecond, but a copy of
//! every column for every posting would triple the disk. So copies are made in memory, a block at a time, when a search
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
use std::sync::{Arc, OnceLock};

/// Blocks are found and evicted so many at a time.
const CHUNK_BLOCKS: usize = 32;
/// A list with fewer postings has its rows read in the time that it takes to find a chunk, so none is kept.
const SHORTEST_KEPT: usize = 16;
/// What a part may keep: so much for each row, and some more so that a chunk fits however small the part is.
const BYTES_PER_ROW: u64 = 16;
const SPARE_BYTES: u64 = 1 << 20;

/// One part's chunks, by list, column and number.
pub struct InlineCache(Mutex<Chunks>);

/// The hash is fixed so that a simulation evicts the same chunks each time.
type Chunks = unsync::Cache<(usize, ColumnKey, usize), Chunk, ByBytes, FixedState>;

#[derive(Clone)]
struct Chunk {
    blocks: Arc<[OnceLock<Values>]>,
    /// The most that each can take.
    block_bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

impl<K> Weighter<K, Chunk> for ByBytes {
    fn weight(&self, _: &K, chunk: &Chunk) -> u64 {
        (size_of::<(K, Chunk)>() + chunk.blocks.len() * (size_of::<OnceLock<Values>>() + chunk.block_bytes)) as u64
    }
}

impl InlineCache {
    pub fn new(rows: u32) -> InlineCache {
        let bytes = SPARE_BYTES + BYTES_PER_ROW * u64::from(rows);
        let chunks = bytes as usize / 1024;
        InlineCache(Mutex::new(Chunks::with(chunks, bytes, ByBytes, FixedState::default(), Default::default())))
    }
}

/// A block's values, as a *code* for each posting: 0 if it has none, or else `1 + (value - min >> shift)`.
#[derive(Clone)]
struct Values {
    min: i64,
    max: i64,
    missing: bool,
    /// Zero unless the values are more than 31 bits apart.
    shift: u8,
    packed: Box<[u8]>,
}

impl Values {
    fn new(values: &[Option<i64>]) -> Values {
        let present = || values.iter().flatten().copied();
        let (min, max) = (present().min().unwrap_or(0), present().max().unwrap_or(0));
        let shift = bits_between(min, max).saturating_sub(31);
        let block = Values { min, max, missing: values.contains(&None), shift, packed: Box::default() };
        let (packer, mut codes) = (BitPacker4x::new(), [0; BLOCK]);
        codes.iter_mut().zip(values).for_each(|(code, value)| *code = value.map_or(0, |value| block.code(value)));
        let bits = packer.num_bits(&codes);
        let mut packed = vec![0; BitPacker4x::compressed_block_size(bits)].into_boxed_slice();
        packer.compress(&codes, &mut packed, bits);
        Values { packed, ..block }
    }

    fn code(&self, value: i64) -> u32 {
        1 + (value.abs_diff(self.min) >> self.shift) as u32
    }

    fn codes(&self) -> [u32; BLOCK] {
        let mut codes = [0; BLOCK];
        BitPacker4x::new().decompress(&self.packed, &mut codes, (self.packed.len() * 8 / BLOCK) as u8);
        codes
    }
}

fn bits_between(min: i64, max: i64) -> u8 {
    (u64::BITS - max.abs_diff(min).leading_zeros()) as u8
}

/// One column of one list, read a block at a time. Dead rows have their values too.
pub struct Inline<'a> {
    part: Part<'a>,
    postings: Postings<'a>,
    numbers: Numbers<'a>,
    /// The chunk that was read last, with its number.
    chunk: Option<(usize, Chunk)>,
    /// The last block, if it is not to be kept.
    tail: OnceLock<Values>,
    gathered: usize,
}

impl<'a> Part<'a> {
    /// One of this part's columns beside one of its lists, unless a row may have several values.
    pub fn inline(&self, postings: Postings<'a>, numbers: Numbers<'a>) -> Option<Inline<'a>> {
        (!numbers.is_multi_valued()).then_some(Inline {
            part: *self,
            postings,
            numbers,
            chunk: None,
            tail: OnceLock::new(),
            gathered: 0,
        })
    }
}

impl Inline<'_> {
    /// The postings of a block whose values are in a range, and those without a value if `or_missing`. The flag says
    /// that there are no others among them, which there may be if values lie very far apart.
    pub fn within(&mut self, block: usize, range: &RangeInclusive<i64>, or_missing: bool) -> (Mask, bool) {
        let all = Mask::MAX >> (BLOCK - self.postings.places(block).len());
        let values = self.block(block);
        let (low, high) = (values.min.max(*range.start()), values.max.min(*range.end()));
        let with_missing = values.missing && or_missing;
        if (low, high) == (values.min, values.max) && with_missing == values.missing {
            return (all, true);
        } else if low > high && !with_missing {
            return (0, true);
        }
        let codes = values.codes();
        let valued = if low <= high { between(&codes, values.code(low), values.code(high)) } else { 0 };
        let missing = if with_missing { between(&codes, 0, 0) } else { 0 };
        ((valued | missing) & all, values.shift == 0)
    }

    /// The postings of a block whose values have any of these bits, unless the values are too large to tell.
    pub fn having(&mut self, block: usize, bits: i64) -> Option<Mask> {
        let all = Mask::MAX >> (BLOCK - self.postings.places(block).len());
        let values = self.block(block);
        let (min, _) = (u32::try_from(values.min).ok()?, i32::try_from(values.max).ok()?);
        let has_bits = |code: u32| (code != 0) & (code.wrapping_add(min).wrapping_sub(1) & bits as u32 != 0);
        Some(passing(&values.codes(), has_bits) & all)
    }

    /// For a column of keywords, one more than each posting's ordinal, or 0 if it has none.
    pub fn ordinals(&mut self, block: usize) -> [u32; BLOCK] {
        let values = self.block(block);
        values.codes().map(|code| if code == 0 { 0 } else { code + values.min as u32 })
    }

    /// Starts loading a block's values, unless they lie in another chunk than the block that is being read.
    pub fn prefetch(&mut self, reading: usize, block: usize) {
        if block / CHUNK_BLOCKS == reading / CHUNK_BLOCKS
            && block < self.kept_blocks()
            && let Some(Values { packed, .. }) = self.chunk(block / CHUNK_BLOCKS).blocks[block % CHUNK_BLOCKS].get()
        {
            (0..packed.len()).step_by(64).for_each(|line| prefetch(packed, line));
        }
    }

    /// How many rows had to be read since the last call.
    pub fn take_gathered(&mut self) -> usize {
        std::mem::take(&mut self.gathered)
    }

    fn block(&mut self, block: usize) -> &Values {
        let is_kept = block < self.kept_blocks();
        if is_kept {
            self.chunk(block / CHUNK_BLOCKS);
        }
        let chunk = self.chunk.as_ref().filter(|_| is_kept);
        chunk.map_or(&self.tail, |(_, chunk)| &chunk.blocks[block % CHUNK_BLOCKS]).get_or_init(|| {
            let (mut seqs, mut values) = (Vec::with_capacity(BLOCK), Vec::with_capacity(BLOCK));
            self.postings.decode(block, &mut seqs);
            self.numbers.lowest(&self.part.rows_dead_or_alive(&seqs), &mut values);
            self.gathered += seqs.len();
            Values::new(&values)
        })
    }

    /// In a memtable, the last block may yet grow. Under a pin, it may have been cut short.
    fn kept_blocks(&self) -> usize {
        match self.part.kind {
            Kind::Segment(..) if self.postings.len() >= SHORTEST_KEPT && self.postings.cut_from().is_none() => {
                self.postings.blocks()
            }
            _ => self.postings.len() / BLOCK,
        }
    }

    fn chunk(&mut self, number: usize) -> &Chunk {
        if self.chunk.as_ref().is_some_and(|(held, _)| *held != number) {
            self.chunk = None;
        }
        let (part, postings, numbers) = (self.part, &self.postings, &self.numbers);
        &self.chunk.get_or_insert_with(|| (number, fetch(part, postings, numbers, number))).1
    }
}

/// Finds a chunk, or adds an empty one.
fn fetch(part: Part<'_>, postings: &Postings<'_>, numbers: &Numbers<'_>, number: usize) -> Chunk {
    let stored_blocks = postings.cut_from().unwrap_or(postings.len()).div_ceil(BLOCK);
    let (InlineCache(cache), len) = match part.kind {
        Kind::Segment(segment, _) => (&segment.inline, CHUNK_BLOCKS.min(stored_blocks - number * CHUNK_BLOCKS)),
        Kind::Memtable(memtable, _) => (&memtable.inline, CHUNK_BLOCKS),
    };
    let key = (postings.id(), numbers.key(), number);
    if let Some(chunk) = cache.lock().get(&key) {
        (0..len.min(postings.blocks())).for_each(|block| prefetch(&chunk.blocks, block));
        return chunk.clone();
    }
    let Bounds { min, max, .. } = numbers.bounds();
    let block_bytes = BitPacker4x::compressed_block_size(32.min(1 + bits_between(min, max)));
    let chunk = Chunk { blocks: (0..len).map(|_| OnceLock::new()).collect(), block_bytes };
    cache.lock().insert(key, chunk.clone());
    chunk
}

fn between(codes: &[u32; BLOCK], low: u32, high: u32) -> Mask {
    passing(codes, |code| code.wrapping_sub(low) <= high - low)
}

/// It is written so that the compiler uses SIMD.
#[inline]
fn passing(codes: &[u32; BLOCK], passes: impl Fn(u32) -> bool) -> Mask {
    let flags: [u8; BLOCK] = std::array::from_fn(|place| u8::from(passes(codes[place])));
    // The product gathers the lowest bits of eight bytes in its top byte.
    let byte = |eight: [u8; 8]| (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    Mask::from_le_bytes(std::array::from_fn(|place| byte(flags.as_chunks().0[place])))
}
