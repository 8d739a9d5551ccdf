//! Columns in the order of a list's postings.
//!
//! A value in a row costs two cache misses. Beside the postings it costs a fraction of a nanosecond, but a copy of
//! every column for every posting would triple the disk. So copies are made in memory, a block at a time, when a search
//! first wants them, and each part keeps those that are used most. Postings never change, so neither do the copies.

use super::codes::{Codes, Detail, Values};
use super::part::Kind;
use super::{Numbers, Part, Postings};
use crate::codec::prefetch;
use crate::column::ColumnKey;
use crate::{BLOCK, Mask, mask};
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
/// What the cache and the allocator spend on a chunk, besides its key and its blocks.
const CHUNK_OVERHEAD: usize = 64;

/// One part's chunks. The hash is fixed so that a simulation evicts the same ones each time.
pub struct InlineCache(Mutex<unsync::Cache<ChunkKey, Chunk, ByBytes, FixedState>>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ChunkKey {
    list: usize,
    number: u32,
    column: ColumnKey,
    detail: Detail,
}

#[derive(Clone)]
struct Chunk {
    blocks: Arc<[OnceLock<Codes>]>,
    /// What its codes took when it was last weighed. A search for a page fills few of a long list's blocks.
    bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<ChunkKey, Chunk> for ByBytes {
    fn weight(&self, _: &ChunkKey, chunk: &Chunk) -> u64 {
        (CHUNK_OVERHEAD + size_of::<(ChunkKey, Chunk)>() + size_of_val(&*chunk.blocks) + chunk.bytes) as u64
    }
}

impl InlineCache {
    pub fn new(rows: u32) -> InlineCache {
        let bytes = SPARE_BYTES + BYTES_PER_ROW * u64::from(rows);
        let chunks = bytes as usize / 1024;
        InlineCache(Mutex::new(unsync::Cache::with(chunks, bytes, ByBytes, FixedState::default(), Default::default())))
    }
}

/// One column of one list, read a block at a time. Dead rows have their values too.
pub struct Inline<'a> {
    part: Part<'a>,
    postings: Postings<'a>,
    numbers: Numbers<'a>,
    detail: Detail,
    /// The chunk that was read last.
    held: Option<Held<'a>>,
    /// The last block, if it is not to be kept.
    tail: OnceLock<Codes>,
    gathered: usize,
}

struct Held<'a> {
    cache: &'a InlineCache,
    key: ChunkKey,
    blocks: Arc<[OnceLock<Codes>]>,
    was_cached: bool,
    has_grown: bool,
}

impl<'a> Part<'a> {
    /// One of this part's columns beside one of its lists, unless a row may have several values.
    pub fn inline(&self, postings: Postings<'a>, numbers: Numbers<'a>, detail: Detail) -> Option<Inline<'a>> {
        let (held, tail, gathered) = Default::default();
        (!numbers.is_multi_valued()).then_some(Inline { part: *self, postings, numbers, detail, held, tail, gathered })
    }
}

impl<'a> Inline<'a> {
    /// The postings of a block whose values are in a range, and those without a value if `or_missing`. The flag says
    /// that there are no others among them, which there may be if the values have been rounded.
    pub fn within(&mut self, block: usize, range: &RangeInclusive<i64>, or_missing: bool) -> (Mask, bool) {
        let all = self.all(block);
        let (within, is_exact) = self.block(block).within(range, or_missing);
        (within & all, is_exact)
    }

    /// For a [`Detail::Byte`], the postings of a block that have any of these bits.
    pub fn having(&mut self, block: usize, bits: u8) -> Mask {
        self.all(block) & self.block(block).having(bits)
    }

    /// For a column of keywords, one more than each posting's ordinal, or 0 if it has none.
    pub fn ordinals(&mut self, block: usize) -> [u32; BLOCK] {
        self.block(block).ordinals()
    }

    /// Whether an earlier reader wanted this block or one near it. If not, a copy may well never be used again.
    pub fn is_in_demand(&mut self, block: usize) -> bool {
        block < self.kept_blocks() && self.hold(block).was_cached
    }

    /// Starts loading a block's values, unless they lie in another chunk than the block that is being read.
    pub fn prefetch(&mut self, reading: usize, block: usize) {
        if block / CHUNK_BLOCKS == reading / CHUNK_BLOCKS
            && block < self.kept_blocks()
            && let Some(codes) = self.hold(block).blocks[block % CHUNK_BLOCKS].get()
        {
            codes.prefetch();
        }
    }

    /// How many rows had to be read since the last call.
    pub fn take_gathered(&mut self) -> usize {
        std::mem::take(&mut self.gathered)
    }

    fn all(&self, block: usize) -> Mask {
        mask::first(self.postings.places(block).len())
    }

    fn block(&mut self, block: usize) -> &Codes {
        let is_kept = block < self.kept_blocks();
        if is_kept {
            let held = self.hold(block);
            held.has_grown |= held.blocks[block % CHUNK_BLOCKS].get().is_none();
        }
        let held = self.held.as_ref().filter(|_| is_kept);
        held.map_or(&self.tail, |held| &held.blocks[block % CHUNK_BLOCKS]).get_or_init(|| {
            let (mut seqs, mut values) = (Vec::with_capacity(BLOCK), Values::EMPTY);
            self.postings.decode(block, &mut seqs);
            self.numbers.of_postings(self.part, &seqs, &mut values);
            self.gathered += seqs.len();
            Codes::new(&mut values, self.detail)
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

    #[inline]
    fn hold(&mut self, block: usize) -> &mut Held<'a> {
        if self.held.as_ref().is_none_or(|held| held.key.number as usize != block / CHUNK_BLOCKS) {
            self.held = Some(self.fetch(block));
        }
        self.held.as_mut().expect("it was just set")
    }

    /// Finds a block's chunk, or adds an empty one.
    fn fetch(&self, block: usize) -> Held<'a> {
        let Inline { part, postings, numbers, detail, .. } = *self;
        let (number, stored) = (block / CHUNK_BLOCKS, postings.cut_from().unwrap_or(postings.len()).div_ceil(BLOCK));
        let (cache, len) = match part.kind {
            Kind::Segment(segment, _) => (&segment.inline, CHUNK_BLOCKS.min(stored - number * CHUNK_BLOCKS)),
            Kind::Memtable(memtable, _) => (&memtable.inline, CHUNK_BLOCKS),
        };
        let key = ChunkKey { list: postings.id(), number: number as u32, column: numbers.key(), detail };
        let held = |blocks, was_cached| Held { cache, key, blocks, was_cached, has_grown: false };
        if let Some(Chunk { blocks, .. }) = cache.0.lock().get(&key) {
            prefetch(blocks, block % CHUNK_BLOCKS);
            return held(blocks.clone(), true);
        }
        let blocks: Arc<[_]> = (0..len).map(|_| OnceLock::new()).collect();
        cache.0.lock().insert(key, Chunk { blocks: blocks.clone(), bytes: 0 });
        held(blocks, false)
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        if self.has_grown {
            let bytes = self.blocks.iter().filter_map(OnceLock::get).map(Codes::bytes).sum();
            // It fails if the chunk has been evicted meanwhile.
            let _ = self.cache.0.lock().replace(self.key, Chunk { blocks: self.blocks.clone(), bytes }, true);
        }
    }
}
