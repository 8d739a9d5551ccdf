//! One term's postings in a segment.
//!
//! A single posting is in the dictionary, and a short list is one [`block`]. A longer list begins with arrays that
//! have an item for each block, so that a search can judge a block without reading it:
//!
//! ```text
//! list   = (last offset:u32)* (start:u32)* (highest frequency:u8)* bounds* map? block*
//! bounds = (lowest highest (some row has none:u8)?)*          for each bounded column, as distances from its minimum
//! ```
//!
//! A very common term also has a [`map`].

use super::block::{self, Block, Decoded, Finder, OVERREAD};
use super::dictionary::Entry;
use super::lines::{Lines, Window};
use super::map::{self, MapWriter};
use super::rows::{Cells, Layout, Rows};
use crate::codec::{Shape, gallop, put_fixed};
use crate::column::{Bounds, ColumnKey};
use crate::{BLOCK, Mask, RowId};
use epochal_model::Seq;
use smallvec::SmallVec;
use std::ops::Range;

/// How many blocks a search finds, and starts loading, before it reads any.
const BLOCKS_AHEAD: usize = 16;
/// How much of its start is loaded when a list is opened. A posting takes about two bytes.
const PREFETCHED_BYTES: usize = 512;
/// The last offset, the start and the highest frequency.
const SKIP_BYTES: usize = 9;

fn bounds_bytes(layout: &Layout) -> usize {
    2 * layout.value_width() + usize::from(layout.bounds.missing)
}

#[derive(Clone, Copy)]
pub struct List<'a> {
    pub rows: &'a Rows,
    pub len: usize,
    file: &'a Lines,
    start: usize,
    end: usize,
    /// The only posting, if the dictionary has it.
    inline: Option<u32>,
}

impl<'a> List<'a> {
    /// An entry's postings, if it has any.
    #[inline]
    pub(super) fn new(rows: &'a Rows, file: &'a Lines, Entry { shape, start, end }: Entry) -> Option<List<'a>> {
        match shape {
            Shape::One { posting, .. } => Some(List { rows, len: 1, file, start: 0, end: 0, inline: Some(posting) }),
            Shape::List { len: 0, .. } => None,
            Shape::List { len, .. } => Some(List { rows, len: len as usize, file, start, end, inline: None }),
        }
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

    pub fn repeating(&self, block: usize) -> Mask {
        self.read_block(block, |block| block.repeating())
    }

    pub fn append_frequencies(&self, block: usize, out: &mut Vec<u32>) {
        self.read_block(block, |block| block.append_frequencies(out));
    }

    #[inline]
    pub fn max_frequency(&self, block: usize) -> u32 {
        match (self.len > BLOCK).then(|| self.file.number(self.start + 8 * self.blocks() + block, 1) as u8) {
            None | Some(u8::MAX) => self.read_block(block, |block| block.max_frequency()),
            Some(highest) => highest.into(),
        }
    }

    /// The bounds of each block in a column, if they are stored.
    pub fn bounds(&self, key: ColumnKey) -> Option<ListBounds<'a>> {
        let mut before = SKIP_BYTES;
        for Cells { layout, .. } in self.rows.bounded_columns().filter(|_| self.len > BLOCK) {
            if layout.key == key {
                let start = self.start + before * self.blocks();
                return Some(ListBounds { file: self.file, start, width: layout.value_width(), column: layout.bounds });
            }
            before += bounds_bytes(layout);
        }
        None
    }

    /// What tells this list from the segment's others, unless it has only one posting.
    pub fn id(&self) -> usize {
        self.start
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
            *out = (u32::from(is_present) * block.frequency(at)).max(*out);
        };
        let Some(map) = self.map() else { return self.search(seqs, out, raise) };
        map::probe(self.file, map, self.rows.seqs().start, seqs, out, |out, code| *out = code.max(*out));
        let saturated: Vec<usize> = (0..seqs.len()).filter(|&place| out[place] >= map::SATURATED).collect();
        let mut frequencies = vec![0; saturated.len()];
        self.search(&saturated.iter().map(|&place| seqs[place]).collect::<Vec<_>>(), &mut frequencies, raise);
        saturated.into_iter().zip(frequencies).for_each(|(place, frequency)| out[place] = frequency.max(out[place]));
    }

    /// Where its map is, if it has one.
    fn map(&self) -> Option<usize> {
        let bounds = self.rows.bounded_columns().map(|cells| bounds_bytes(cells.layout));
        map::is_kept(self.len, self.rows.seqs())
            .then(|| self.start + (SKIP_BYTES + bounds.sum::<usize>()) * self.blocks())
    }

    /// Looks for seqs. Whether one is present cannot be predicted, so the absent may be reported too, with the block
    /// and some place in it.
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
        let (mut decoded, mut block, mut next) = ([0; BLOCK], 0, 0);
        let mut lasts = self.file.window();
        while next < out.len() {
            let mut stretches = SmallVec::<[(usize, Range<usize>); BLOCKS_AHEAD]>::new();
            while next < out.len() && stretches.len() < BLOCKS_AHEAD {
                let first = next;
                block = gallop(block, self.blocks() - 1, |block| self.word_near(&mut lasts, block) < offset(first));
                next = match block + 1 < self.blocks() {
                    true => {
                        let last = self.word_near(&mut lasts, block);
                        gallop(first + 1, out.len(), |place| offset(place) <= last)
                    }
                    false => out.len(),
                };
                self.prefetch_block(block);
                stretches.push((block, first..next));
            }
            for (block, places) in stretches {
                self.decode_with(block, &mut decoded, |decoded, packed| {
                    let finder = Finder::new(decoded, packed.len);
                    for (wanted, out) in places.clone().map(offset).zip(&mut out[places]) {
                        let (at, is_present) = finder.find(wanted);
                        report(out, is_present, packed, at.min(packed.len - 1));
                    }
                });
            }
        }
    }

    pub fn prefetch(&self) {
        self.file.prefetch(self.start, (self.end - self.start).min(PREFETCHED_BYTES).div_ceil(64) + 1);
    }

    #[inline]
    pub fn prefetch_block(&self, block: usize) {
        let start = if self.len > BLOCK { self.file.guess(self.start + 4 * (self.blocks() + block), 4) } else { 0 };
        self.file.prefetch(self.start + start as usize, 4);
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
    fn block_range(&self, block: usize) -> Range<usize> {
        if self.len <= BLOCK {
            return self.start..self.end;
        }
        let starts = self.file.number(self.start + 4 * (self.blocks() + block), 8);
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

/// One column's bounds in each block of a list.
#[derive(Clone, Copy)]
pub struct ListBounds<'a> {
    file: &'a Lines,
    start: usize,
    width: usize,
    column: Bounds,
}

impl ListBounds<'_> {
    #[inline]
    pub fn get(&self, block: usize) -> Bounds {
        let at = self.start + block * (2 * self.width + usize::from(self.column.missing));
        let mut window = self.file.window();
        let mut value = |at| self.column.min.wrapping_add_unsigned(window.number(at, self.width));
        let min = value(at);
        let max = value(at + self.width);
        Bounds { min, max, missing: self.column.missing && window.number(at + 2 * self.width, 1) != 0 }
    }
}

/// Encodes lists, one after another. It holds one list at a time, compressed.
pub struct ListWriter<'a> {
    rows: &'a Rows,
    /// Each bounded column, with its bounds so far.
    columns: Vec<(Cells<'a>, Vec<u8>)>,
    /// Postings that were offered, and may be of rows that the segment left out.
    offered: Vec<(Seq, u32)>,
    admitted: Admitted,
    // The blocks that are finished.
    lasts: Vec<u32>,
    starts: Vec<u32>,
    highest_frequencies: Vec<u8>,
    blocks: Vec<u8>,
}

/// The postings that are in no block yet. One more block's worth can be added before any is made.
struct Admitted {
    offsets: [u32; 2 * BLOCK],
    frequencies: [u32; 2 * BLOCK],
    rows: [RowId; 2 * BLOCK],
    len: usize,
}

impl<'a> ListWriter<'a> {
    pub fn new(rows: &'a Rows) -> ListWriter<'a> {
        let columns = rows.bounded_columns().map(|cells| (cells, Vec::new())).collect();
        let admitted = Admitted { offsets: [0; _], frequencies: [0; _], rows: [0; _], len: 0 };
        let (offered, lasts, starts, highest_frequencies, blocks) = Default::default();
        ListWriter { rows, columns, offered, admitted, lasts, starts, highest_frequencies, blocks }
    }

    /// Adds at most a block of postings to the list, if their rows are in the segment. Seqs ascend.
    #[inline]
    pub fn offer(&mut self, postings: impl ExactSizeIterator<Item = (Seq, u32)>) {
        if self.offered.len() + postings.len() > BLOCK {
            self.admit();
        }
        let start = self.offered.len();
        self.offered.extend(postings);
        if !self.rows.is_gapless() {
            self.rows.prefetch_ranks(self.offered[start..].iter().map(|&(seq, _)| seq));
        }
    }

    /// Appends the list to `out`, unless its shape says it all, and starts the next.
    pub fn finish(&mut self, net: i64, out: &mut Vec<u8>) -> Shape {
        self.admit();
        let Admitted { offsets, frequencies, len: left, .. } = &self.admitted;
        let len = self.lasts.len() * BLOCK + left;
        let shape = Shape::new(len as u32, (offsets[0], frequencies[0]), net);
        if len > BLOCK {
            self.end_block();
            self.put_long(len, out);
        } else if let Shape::List { len: 1.., .. } = shape {
            block::put(out, None, &offsets[..len], &frequencies[..len]);
        }
        self.admitted.len = 0;
        shape
    }

    /// Which rows were left out cannot be predicted, so each posting is written, and kept only if its row was.
    fn admit(&mut self) {
        let (base, is_vast, admitted) = (self.rows.seqs().start, self.rows.is_vast(), &mut self.admitted);
        let mut len = admitted.len;
        self.rows.rank_each(&self.offered, |seq, frequency, row, is_present| {
            admitted.offsets[len] = if is_vast { row } else { seq.wrapping_sub(base) as u32 };
            (admitted.frequencies[len], admitted.rows[len]) = (frequency, row);
            len += usize::from(is_present);
        });
        admitted.len = len;
        self.offered.clear();
        if len > BLOCK {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        let len = self.admitted.len.min(BLOCK);
        let Admitted { offsets, frequencies, rows, .. } = &self.admitted;
        let (offsets, frequencies, rows) = (&offsets[..len], &frequencies[..len], &rows[..len]);
        if let Some(((first, _), (last, _))) = self.columns.first().zip(self.columns.last()) {
            rows.iter().for_each(|&row| first.prefetch_through(last, row));
        }
        self.starts.push(self.blocks.len() as u32);
        block::put(&mut self.blocks, self.lasts.last().copied(), offsets, frequencies);
        self.lasts.extend(offsets.last());
        self.highest_frequencies.push(frequencies.iter().copied().fold(1, u32::max).try_into().unwrap_or(u8::MAX));
        // A block with no values keeps these, which are the wrong way round.
        let reversed = |Bounds { min, max, .. }| Bounds { min: max, max: min, missing: false };
        let mut found: SmallVec<[Bounds; 16]> =
            self.columns.iter().map(|(cells, _)| reversed(cells.layout.bounds)).collect();
        // A row at a time, so that its record is verified once for all columns.
        let mut window = self.rows.file.window();
        for &row in rows {
            for ((cells, _), bounds) in self.columns.iter().zip(&mut found) {
                let has_value = cells.each_value(&mut window, row, |value| bounds.include(value));
                bounds.missing |= !has_value;
            }
        }
        for ((cells, out), bounds) in self.columns.iter_mut().zip(found) {
            let column = cells.layout.bounds;
            for value in [bounds.min, bounds.max] {
                put_fixed(out, value.abs_diff(column.min), cells.layout.value_width());
            }
            out.extend(column.missing.then_some(u8::from(bounds.missing)));
        }
        let Admitted { offsets, frequencies, rows, len: left } = &mut self.admitted;
        [offsets, frequencies, rows].into_iter().for_each(|items| items.copy_within(len..*left, 0));
        *left -= len;
    }

    fn put_long(&mut self, len: usize, out: &mut Vec<u8>) {
        let map = if map::is_kept(len, self.rows.seqs()) { self.map(len) } else { Vec::new() };
        let bounds: usize = self.columns.iter().map(|(_, bounds)| bounds.len()).sum();
        let blocks_start = (SKIP_BYTES * self.lasts.len() + bounds + map.len()) as u32;
        out.extend(self.lasts.drain(..).flat_map(u32::to_le_bytes));
        out.extend(self.starts.drain(..).flat_map(|start| (blocks_start + start).to_le_bytes()));
        out.append(&mut self.highest_frequencies);
        self.columns.iter_mut().for_each(|(_, bounds)| out.append(bounds));
        out.extend(map);
        out.append(&mut self.blocks);
    }

    /// Few lists turn out to need a map, so it is made from the finished blocks.
    fn map(&mut self, len: usize) -> Vec<u8> {
        let mut map = MapWriter::new(self.rows.seqs(), self.highest_frequencies.iter().any(|&highest| highest > 1));
        let (end, mut decoded) = (self.blocks.len(), [0; BLOCK]);
        self.blocks.extend([0; OVERREAD]);
        for (place, &start) in self.starts.iter().enumerate() {
            let block = Block::new(&self.blocks[start as usize..], BLOCK.min(len - place * BLOCK));
            block.decode(self.lasts[..place].last().copied(), &mut decoded);
            (0..block.len).for_each(|place| map.set(decoded[place], block.frequency(place)));
        }
        self.blocks.truncate(end);
        map.0
    }
}
