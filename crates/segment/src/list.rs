//! One term's postings in a segment.
//!
//! A single posting is in the dictionary, and a short list is one [`block`]. A longer list begins with arrays that
//! have an item for each block, so that a search can judge a block without reading it:
//!
//! ```text
//! list   = payload? (last offset:u32)* (start:u32)* (highest frequency:u8)* bounds*? summary? extremes? map? block* features?
//! bounds = (lowest highest (some row has none:u8)?)*          for each bounded column, as distances from its minimum
//! summary = (highest frequency:u8)* bounds*                   the same for each superblock, from format 4 on
//! ```
//!
//! A very common term also has a [`map`]. One without codes has [`extremes`]. A list of any length may have a [`payload`](super::payload)
//! and [`features`](super::features).

use super::block::{Block, Decoded, Finder, OVERREAD};
use super::dictionary::Entry;
use super::excerpt::ExcerptWriter;
use super::extremes::{self, EndLayout, Extremes};
use super::features::Features;
use super::file::Format;
use super::items::each_item;
use super::lines::{Buffer, CONTENT_BYTES, Lines, Window};
use super::map;
use super::payload::{Contents, Payload};
use super::rows::{Cells, Rows};
use crate::codec::{Shape, fixed_at, gallop};
use crate::column::{Bounds, ColumnKey};
use crate::{BLOCK, Mask, Masks, RowId, SUPERBLOCK};
use epochal_model::Seq;
use smallvec::SmallVec;
use std::ops::Range;

/// How far ahead a search starts loading the blocks that it will read, and the last offsets that will lead to them.
const BLOCKS_AHEAD: usize = 8;
const SKIPS_AHEAD: usize = 24;
const OFFSETS_AHEAD: usize = 8;
/// The last offsets of so many blocks are mostly in one line.
const NEAR_BLOCKS: usize = 8;
const COPIED_BYTES_AHEAD: usize = 2 << 10;
/// How much of its start is loaded when a list is opened. A posting takes about two bytes.
const PREFETCHED_BYTES: usize = 512;
/// The last offset, the start and the highest frequency.
pub const SKIP_BYTES: usize = 9;

/// Whether a list of so many postings has bounds.
#[inline]
pub fn has_bounds(len: usize, payload: Contents, rows: &Rows) -> bool {
    len > BLOCK && (payload.is_long || len >= rows.min_bounded_postings)
}

/// Whether it has a summary.
pub fn has_summary(len: usize, rows: &Rows) -> bool {
    len > SUPERBLOCK * BLOCK && rows.format >= Format::V4
}

#[derive(Clone, Copy)]
pub struct List<'a> {
    pub rows: &'a Rows,
    pub len: usize,
    file: &'a Lines,
    payload: Contents,
    payload_start: usize,
    /// Where what follows the payload starts, and where the blocks end.
    start: usize,
    end: usize,
    feature_bytes: usize,
    /// The only posting, if the dictionary has it.
    inline: Option<u32>,
}

impl<'a> List<'a> {
    /// An entry's postings, if it has any.
    #[inline]
    pub(super) fn new(
        rows: &'a Rows,
        file: &'a Lines,
        Entry { shape, start, end, payload, feature_bytes }: Entry,
    ) -> Option<List<'a>> {
        let (len, inline) = match shape {
            Shape::One { posting, .. } => (1, Some(posting)),
            Shape::List { len: 0, .. } => return None,
            Shape::List { len, .. } => (len as usize, None),
        };
        let end = end - feature_bytes;
        let list = List { rows, len, file, payload, payload_start: start, start, end, feature_bytes, inline };
        Some(List { start: start + list.payload().bytes(), ..list })
    }

    #[inline]
    pub fn payload(&self) -> Payload<'a> {
        let List { payload: contents, rows, file, payload_start: start, len: postings, .. } = *self;
        Payload { contents, rows, file, start, postings }
    }

    #[inline]
    pub fn features(&self) -> Option<Features<'a>> {
        let List { file, end: start, feature_bytes, len: postings, .. } = *self;
        (feature_bytes > 0).then_some(Features { file, start, end: start + feature_bytes, postings })
    }

    #[inline]
    pub fn blocks(&self) -> usize {
        self.len.div_ceil(BLOCK)
    }

    /// A block's last offset.
    #[inline]
    pub fn last(&self, block: usize) -> u32 {
        if self.len > BLOCK { self.word(block) } else { self.decode(0, &mut [0; BLOCK])[self.len - 1] }
    }

    #[inline]
    pub fn decode<'b>(&self, block: usize, out: &'b mut Decoded) -> &'b [u32] {
        if let Some(offset) = self.inline {
            out[0] = offset;
            return &out[..1];
        }
        let previous = self.last_before(block);
        self.read_block(block, |packed| packed.decode(previous, out));
        &out[..self.block_len(block)]
    }

    /// Like `decode`, and shows the offsets along with the block, which has their frequencies.
    #[inline]
    pub fn decode_with(&self, block: usize, out: &mut Decoded, look: impl FnOnce(&mut Decoded, &Block)) {
        let previous = self.last_before(block);
        self.read_block(block, |packed| {
            match self.inline {
                Some(offset) => out[0] = offset,
                None => packed.decode(previous, out),
            }
            look(out, packed);
        });
    }

    /// Likewise for each of some blocks, whose cache misses overlap.
    #[inline]
    pub fn decode_each(
        &self,
        blocks: impl Iterator<Item = usize> + Clone,
        mut each: impl FnMut(usize, &mut Decoded, &Block),
    ) {
        let mut decoded = [0; BLOCK];
        if self.len <= BLOCK {
            return blocks.for_each(|_| self.decode_with(0, &mut decoded, |decoded, packed| each(0, decoded, packed)));
        }
        let (mut far, mut near) = (blocks.clone(), blocks.clone());
        far.by_ref().take(SKIPS_AHEAD).for_each(|block| self.prefetch_skips(block));
        near.by_ref().take(BLOCKS_AHEAD).for_each(|block| self.prefetch_block(block));
        let (mut lasts, mut starts, mut buffer) = (self.file.window(), self.file.window(), Buffer::EMPTY);
        for block in blocks {
            far.next().inspect(|&block| self.prefetch_skips(block));
            near.next().inspect(|&block| self.prefetch_block(block));
            let range = self.range_by(block, starts.number(self.start + 4 * (self.blocks() + block), 8));
            let packed = Block::new(self.file.read_with(range, &mut buffer), self.block_len(block));
            packed.decode(block.checked_sub(1).map(|before| self.word_near(&mut lasts, before)), &mut decoded);
            each(block, &mut decoded, &packed);
        }
    }

    /// Copies some whole blocks after the first, of a list whose postings are offsets.
    pub fn excerpt(&self, blocks: Range<usize>, out: &mut ExcerptWriter) {
        let (base, mut start) = (self.rows.seqs().start, self.word(blocks.start - 1) + 1);
        let (mut lasts, mut starts, mut buffer) = (self.file.window(), self.file.window(), Buffer::EMPTY);
        out.reserve(blocks.len(), self.block_range(blocks.end - 1).end - self.block_range(blocks.start).start);
        for block in blocks {
            let range = self.range_by(block, starts.number(self.start + 4 * (self.blocks() + block), 8));
            self.file.prefetch_range(range.start + COPIED_BYTES_AHEAD..range.end + COPIED_BYTES_AHEAD);
            let last = self.word_near(&mut lasts, block);
            let packed = Block::new(self.file.read_with(range, &mut buffer), BLOCK);
            out.add_block(base + Seq::from(start), last - start, &packed);
            start = last.wrapping_add(1);
        }
    }

    /// Gives the last offsets of blocks that may lie close together.
    #[inline]
    pub fn lasts(&self) -> impl FnMut(usize) -> u32 {
        let mut window = self.file.window();
        move |block| if self.len > BLOCK { self.word_near(&mut window, block) } else { self.last(block) }
    }

    pub fn repeating(&self, block: usize) -> Mask {
        self.read_block(block, |block| block.repeating())
    }

    pub fn append_frequencies(&self, block: usize, out: &mut Vec<u32>) {
        self.read_block(block, |block| block.append_frequencies(out));
    }

    /// The highest frequency in each of some blocks.
    pub fn max_frequencies(&self, blocks: impl Iterator<Item = usize>, out: &mut [u32]) {
        let mut window = self.file.window();
        for (block, out) in blocks.zip(out) {
            *out = match (self.len > BLOCK).then(|| window.number(self.start + 8 * self.blocks() + block, 1) as u8) {
                None | Some(u8::MAX) => self.read_block(block, |block| block.max_frequency()),
                Some(highest) => highest.into(),
            };
        }
    }

    /// Visits some superblocks with a frequency that none in them is above, if the list has a summary.
    pub fn summarized_frequencies(&self, superblocks: Range<usize>, mut each: impl FnMut(usize, u32)) -> Option<()> {
        let start = self.summary_start()?;
        self.file.prefetch_range(start + superblocks.start..start + superblocks.end);
        let mut window = self.file.window();
        for superblock in superblocks {
            let highest = window.number(start + superblock, 1) as u8;
            each(superblock, if highest == u8::MAX { u32::MAX } else { highest.into() });
        }
        Some(())
    }

    /// The bounds of each block in a column, if they are stored.
    pub fn bounds(&self, key: ColumnKey) -> Option<ListBounds<'a>> {
        self.has_bounds().then(|| self.bounds_among(key, self.start + SKIP_BYTES * self.blocks(), self.blocks()))?
    }

    /// Likewise those of each superblock.
    pub fn summarized_bounds(&self, key: ColumnKey) -> Option<ListBounds<'a>> {
        self.bounds_among(key, self.summary_start()? + self.superblocks(), self.superblocks())
    }

    /// Finds a column's bounds, where each bounded column in turn has so many.
    fn bounds_among(&self, key: ColumnKey, mut start: usize, len: usize) -> Option<ListBounds<'a>> {
        for Cells { layout, .. } in self.rows.bounded_columns() {
            if layout.key == key {
                return Some(ListBounds { file: self.file, start, width: layout.value_width(), column: layout.bounds });
            }
            start += len * layout.bounds_bytes();
        }
        None
    }

    /// Sets the places of the seqs that are in the list. They ascend, and are within the segment's range.
    pub fn contains(&self, seqs: &[Seq], out: &mut [bool]) {
        match self.map() {
            Some(map) => map::probe(self.file, map, self.rows.seqs().start, seqs, out, |out, code| *out |= code > 0),
            None => self.search(seqs, out, |out, is_present, _, _| *out |= is_present),
        }
    }

    /// Like `contains`, but raises the places to the frequencies.
    pub fn probe(&self, seqs: &[Seq], out: &mut [u32]) {
        let raise = |out: &mut u32, is_present: bool, block: &Block, at: usize| {
            *out = (u32::from(is_present) * block.frequency(at % BLOCK)).max(*out);
        };
        let Some(map) = self.map() else { return self.search(seqs, out, raise) };
        map::probe(self.file, map, self.rows.seqs().start, seqs, out, |out, code| *out = code.max(*out));
        let saturated: Vec<usize> = (0..seqs.len()).filter(|&place| out[place] >= map::SATURATED).collect();
        let mut frequencies = vec![0; saturated.len()];
        self.search(&saturated.iter().map(|&place| seqs[place]).collect::<Vec<_>>(), &mut frequencies, raise);
        saturated.into_iter().zip(frequencies).for_each(|(place, frequency)| out[place] = frequency.max(out[place]));
    }

    /// The places of those of some offsets that are in the list. They may come in any order, and several times.
    pub fn places_of(&self, mut offsets: Vec<u32>) -> Vec<usize> {
        const MIN_SORTED_BY_RADIX: usize = 512;
        assert!(!self.rows.is_vast(), "its postings are offsets");
        if offsets.is_empty() {
            return Vec::new();
        }
        if let Some(map) = self.map() {
            // That needs no order, and leaves few to be sorted.
            let seqs = Vec::from_iter(offsets.iter().copied().map(Seq::from));
            map::probe(self.file, map, 0, &seqs, &mut offsets, |offset, code| {
                *offset |= u32::from(code == 0).wrapping_neg()
            });
            offsets.retain(|&offset| offset != u32::MAX);
        }
        if offsets.len() < MIN_SORTED_BY_RADIX {
            offsets.sort_unstable()
        } else {
            radsort::sort(&mut offsets)
        }
        offsets.dedup();
        let mut places = vec![0; offsets.len()];
        let report = |out: &mut u32, is_present, _: &Block, place| *out = u32::from(is_present) * (place as u32 + 1);
        self.search_offsets(|place| offsets[place], &mut places, report);
        places.into_iter().filter_map(|place| (place as usize).checked_sub(1)).collect()
    }

    /// Tells it from the run's other lists of more than one posting. A run gains no slab once it has lost any, so no address comes twice.
    pub fn position(&self) -> usize {
        self.file.stored().as_ptr().addr() + self.start
    }

    /// A column's extremes, if they are stored.
    pub fn extremes(&self, key: ColumnKey) -> Option<Extremes<'a>> {
        let mut start = self.extremes_start();
        for (Cells { layout, .. }, bytes) in self.columns_with_extremes() {
            if layout.key == key {
                let layout = EndLayout::new(self.rows, layout);
                return Some(Extremes { file: self.file, layout, start, blocks: self.blocks() });
            }
            start += 2 * bytes * self.blocks();
        }
        None
    }

    /// Its bytes, by what they are for.
    pub fn footprint(&self) -> impl Iterator<Item = (&'static str, usize)> {
        let blocks_start = self.block_range(0).start;
        let map_start = self.map().unwrap_or(blocks_start);
        let extremes_start = if self.len > BLOCK { self.extremes_start() } else { self.start };
        [
            ("skips and bounds", extremes_start - self.start),
            ("extremes", map_start - extremes_start),
            ("maps", blocks_start - map_start),
            ("postings", self.end - blocks_start),
            ("features", self.feature_bytes),
        ]
        .into_iter()
        .chain(self.payload().footprint())
    }

    fn columns_with_extremes(&self) -> impl Iterator<Item = (Cells<'a>, usize)> {
        let has_extremes = extremes::are_kept(self.len) && !self.payload.is_long && self.has_bounds();
        extremes::columns(self.rows).take_while(move |_| has_extremes)
    }

    fn superblocks(&self) -> usize {
        self.blocks().div_ceil(SUPERBLOCK)
    }

    fn summary_start(&self) -> Option<usize> {
        has_summary(self.len, self.rows).then(|| self.bounds_end())
    }

    fn bounds_end(&self) -> usize {
        self.start + (SKIP_BYTES + if self.has_bounds() { self.rows.bounds_bytes } else { 0 }) * self.blocks()
    }

    #[inline]
    fn has_bounds(&self) -> bool {
        has_bounds(self.len, self.payload, self.rows)
    }

    fn extremes_start(&self) -> usize {
        let summarized = if has_summary(self.len, self.rows) { self.superblocks() } else { 0 };
        self.bounds_end() + (1 + self.rows.bounds_bytes) * summarized
    }

    /// Where its map is, if it has one.
    fn map(&self) -> Option<usize> {
        let extremes = || self.columns_with_extremes().map(|(_, bytes)| 2 * bytes * self.blocks()).sum::<usize>();
        let place = map::has_place(self.len, self.rows.seqs()).then(|| self.extremes_start() + extremes());
        place.filter(|&place| self.file.number(place, 1) != map::LEFT_OUT.into())
    }

    /// Looks for seqs. Whether one is present cannot be predicted, so the absent may be reported too, with the block
    /// and the place in the list of some posting of that.
    fn search<T>(&self, seqs: &[Seq], out: &mut [T], report: impl Fn(&mut T, bool, &Block, usize)) {
        if !self.rows.is_vast() {
            let base = self.rows.seqs().start;
            return self.search_offsets(move |place| (seqs[place] - base) as u32, out, report);
        }
        let rows = seqs.iter().zip(out).filter_map(|(&seq, out)| Some((self.rows.find(seq)?, out)));
        let (rows, mut out): (Vec<RowId>, Vec<&mut T>) = rows.unzip();
        self.search_offsets(
            |place| rows[place],
            &mut out,
            |out, is_present, block, at| report(out, is_present, block, at),
        );
    }

    /// Looks for an offset for each place of `out`, decoding only the blocks that could have them.
    fn search_offsets<T>(
        &self,
        offset: impl Fn(usize) -> u32 + Copy,
        out: &mut [T],
        report: impl Fn(&mut T, bool, &Block, usize),
    ) {
        let stretches = self.stretches(offset, out.len());
        let (mut first, mut ends) = (0, stretches.iter().map(|&(_, end)| end));
        self.decode_each(stretches.iter().map(|&(block, _)| block), |block, decoded, packed| {
            let (finder, end) = (Finder::new(decoded, packed.len), ends.next().expect("each block has a stretch"));
            for (wanted, out) in (first..end).map(offset).zip(&mut out[first..end]) {
                let (at, is_present) = finder.find(wanted);
                report(out, is_present, packed, block * BLOCK + at.min(packed.len - 1));
            }
            first = end;
        });
    }

    /// The blocks that could have some of so many ascending offsets, each with the place after the last of those. It
    /// starts loading where each block is.
    fn stretches(&self, offset: impl Fn(usize) -> u32, len: usize) -> SmallVec<[(usize, usize); BLOCKS_AHEAD]> {
        let mut stretches = SmallVec::new();
        let mut lasts = self.file.window();
        let last_block = self.blocks() - 1;
        let mut block = 0;
        let mut next = 0;
        // A search for each offset would wait for its lines one by one. The offsets are spread about evenly, and so are the
        // list's, so where each will end can be guessed.
        let seqs = self.rows.seqs();
        let blocks_per_offset = self.blocks() as f32 / (seqs.end - seqs.start) as f32;
        let guess = |place: usize, (block, from): (usize, u32)| {
            last_block.min(block + ((offset(place.min(len - 1)) - from) as f32 * blocks_per_offset) as usize)
        };
        let prefetch_near = |place: usize, found| self.file.prefetch(self.start + 4 * guess(place, found), 1);
        // The block of the last offset, and that.
        let mut found = (0, 0);
        (0..len.min(OFFSETS_AHEAD)).for_each(|place| prefetch_near(place, found));
        while next < len {
            let mut is_before = |block| self.word_near(&mut lasts, block) < offset(next);
            block = match guess(next, found) {
                guess if guess < block + NEAR_BLOCKS => gallop(block, last_block, is_before),
                guess if is_before(guess - 1) => gallop(guess, last_block, is_before),
                guess => guess - 1 - gallop(0, guess - 1 - block, |back| !is_before(guess - 2 - back)),
            };
            found = (block, offset(next));
            prefetch_near(next + OFFSETS_AHEAD, found);
            self.file.prefetch(self.start + 4 * (self.blocks() + block), 1);
            next = match block < last_block {
                true => {
                    let last = self.word_near(&mut lasts, block);
                    gallop(next + 1, len, |place| offset(place) <= last)
                }
                false => len,
            };
            stretches.push((block, next));
        }
        stretches
    }

    pub fn prefetch(&self) {
        self.file.prefetch(self.start, (self.end - self.start).min(PREFETCHED_BYTES).div_ceil(64) + 1);
    }

    /// Starts loading where a block is, and the offset that it counts from.
    #[inline]
    pub fn prefetch_skips(&self, block: usize) {
        self.file.prefetch(self.start + 4 * block.saturating_sub(1), 1);
        self.file.prefetch(self.start + 4 * (self.blocks() + block), 1);
    }

    #[inline]
    pub fn prefetch_block(&self, block: usize) {
        const MOST_LINES: usize = 6;
        let start = |block: usize| self.file.guess(self.start + 4 * (self.blocks() + block), 4) as usize;
        let (start, end) = if self.len > BLOCK { (start(block), start(block + 1)) } else { (0, self.end - self.start) };
        self.file.prefetch(self.start + start, MOST_LINES.min(end.wrapping_sub(start) / CONTENT_BYTES + 2));
    }

    #[inline]
    pub fn read_block<T>(&self, block: usize, look: impl FnOnce(&Block) -> T) -> T {
        if self.inline.is_some() {
            return look(&Block::new(&[0], 1));
        }
        let Range { start, end } = self.block_range(block);
        self.file.read(start..end + OVERREAD, |bytes| look(&Block::new(bytes, self.block_len(block))))
    }

    #[inline]
    pub fn block_range(&self, block: usize) -> Range<usize> {
        if self.len <= BLOCK {
            return self.start..self.end;
        }
        self.range_by(block, self.file.number(self.start + 4 * (self.blocks() + block), 8))
    }

    /// Where a block is, given its start and the next.
    #[inline]
    fn range_by(&self, block: usize, starts: u64) -> Range<usize> {
        let end = if block + 1 < self.blocks() { self.start + (starts >> 32) as usize } else { self.end };
        self.start + starts as u32 as usize..end
    }

    #[inline]
    fn block_len(&self, block: usize) -> usize {
        BLOCK.min(self.len - block * BLOCK)
    }

    #[inline]
    fn last_before(&self, block: usize) -> Option<u32> {
        block.checked_sub(1).map(|before| self.word(before))
    }

    #[inline]
    fn word(&self, place: usize) -> u32 {
        self.file.number(self.start + 4 * place, 4) as u32
    }

    #[inline]
    fn word_near(&self, window: &mut Window<'_>, place: usize) -> u32 {
        window.number(self.start + 4 * place, 4) as u32
    }
}

/// One column's bounds in each block of a list, or in each superblock.
#[derive(Clone, Copy)]
pub struct ListBounds<'a> {
    file: &'a Lines,
    start: usize,
    width: usize,
    column: Bounds,
}

impl ListBounds<'_> {
    #[inline]
    pub fn prefetch(&self, blocks: Range<usize>) {
        self.file.prefetch_range(self.position(blocks.start)..self.position(blocks.end));
    }

    /// Visits some consecutive ones.
    #[inline]
    pub fn each(&self, blocks: Range<usize>, mut each: impl FnMut(usize, Bounds)) {
        let mut buffer = Buffer::EMPTY;
        for first in blocks.clone().step_by(SUPERBLOCK) {
            let run = first..blocks.end.min(first + SUPERBLOCK);
            let items = self.file.read_with(self.position(run.start)..self.position(run.end), &mut buffer);
            run.for_each(|block| each(block, self.bounds_in(&items[(block - first) * self.stride()..])));
        }
    }

    /// A bit for each of some blocks of one superblock, from the first, that is set if its bounds pass a test.
    #[inline]
    pub fn passing(&self, blocks: Range<usize>, buffer: &mut Buffer, passes: impl Fn(Bounds) -> bool) -> u64 {
        let items = self.file.read_with(self.position(blocks.start)..self.position(blocks.end), buffer);
        (0..blocks.len())
            .rfold(0, |bits, at| 2 * bits + u64::from(passes(self.bounds_in(&items[at * self.stride()..]))))
    }

    /// Visits those of some postings' blocks.
    #[inline]
    pub fn each_of(&self, postings: &Masks, mut each: impl FnMut(usize, Mask, Bounds)) {
        let each = |block, mask, item: &[u8]| each(block, mask, self.bounds_in(item));
        each_item(self.file, postings.entries(), self.stride(), |block| self.position(block), each);
    }

    #[inline(always)]
    fn bounds_in(&self, item: &[u8]) -> Bounds {
        let ListBounds { width, column, .. } = *self;
        let value = |at| column.min.wrapping_add_unsigned(fixed_at(item, at, width));
        Bounds { min: value(0), max: value(width), missing: column.missing && item[2 * width] != 0 }
    }

    #[inline(always)]
    fn position(&self, block: usize) -> usize {
        self.start + block * self.stride()
    }

    #[inline(always)]
    fn stride(&self) -> usize {
        2 * self.width + usize::from(self.column.missing)
    }
}
