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

use super::SourceColumn;
use super::block::{self, Block, Decoded, Finder};
use super::dictionary::Entry;
use super::map::{self, MapWriter};
use super::rows::{Cells, Layout, Rows};
use crate::codec::{Shape, fixed_at, gallop, prefetch, put_fixed};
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
    /// The file, from the list on.
    bytes: &'a [u8],
    /// The only posting, if the dictionary has it.
    inline: Option<u32>,
}

impl<'a> List<'a> {
    /// An entry's postings, if it has any.
    #[inline]
    pub(super) fn new(rows: &'a Rows, entry: Entry<'a>) -> Option<List<'a>> {
        match entry.shape {
            Shape::One { posting, .. } => Some(List { rows, len: 1, bytes: &[], inline: Some(posting) }),
            Shape::List { len: 0, .. } => None,
            Shape::List { len, .. } => Some(List { rows, len: len as usize, bytes: entry.list, inline: None }),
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
        let packed = self.block(block);
        packed.decode(block.checked_sub(1).map(|before| self.word(before)), out);
        &out[..packed.len]
    }

    pub fn repeating(&self, block: usize) -> Mask {
        self.block(block).repeating()
    }

    pub fn append_frequencies(&self, block: usize, out: &mut Vec<u32>) {
        self.block(block).append_frequencies(out);
    }

    #[inline]
    pub fn max_frequency(&self, block: usize) -> u32 {
        if self.len <= BLOCK {
            return self.block(0).max_frequency();
        }
        match self.bytes[8 * self.blocks() + block] {
            u8::MAX => self.block(block).max_frequency(),
            highest => highest.into(),
        }
    }

    /// The bounds of each block in a column, if they are stored.
    pub fn bounds(&self, key: ColumnKey) -> Option<ListBounds<'a>> {
        let mut before = SKIP_BYTES;
        for Cells { layout, .. } in self.rows.bounded_columns().filter(|_| self.len > BLOCK) {
            if layout.key == key {
                let (bytes, width) = (&self.bytes[before * self.blocks()..], layout.value_width());
                return Some(ListBounds { bytes, width, column: layout.bounds });
            }
            before += bounds_bytes(layout);
        }
        None
    }

    /// What tells this list from the segment's others, unless it has only one posting.
    pub fn id(&self) -> usize {
        self.bytes.len()
    }

    /// Sets the places of the seqs that are in the list. They ascend, and are within the segment's range.
    pub fn contains(&self, seqs: &[Seq], out: &mut [bool]) {
        match self.map() {
            Some(map) => map::probe(map, self.rows.seqs().start, seqs, out, |out, code| *out |= code > 0),
            None => self.search(seqs, out, |out, is_present, _, _| *out |= is_present),
        }
    }

    /// Like `contains`, but raises the places to the frequencies.
    pub fn probe(&self, seqs: &[Seq], out: &mut [u32]) {
        let raise = |out: &mut u32, is_present: bool, block: &Block, at: usize| {
            *out = (u32::from(is_present) * block.frequency(at)).max(*out);
        };
        let Some(map) = self.map() else { return self.search(seqs, out, raise) };
        map::probe(map, self.rows.seqs().start, seqs, out, |out, code| *out = code.max(*out));
        let saturated: Vec<usize> = (0..seqs.len()).filter(|&place| out[place] >= map::SATURATED).collect();
        let mut frequencies = vec![0; saturated.len()];
        self.search(&saturated.iter().map(|&place| seqs[place]).collect::<Vec<_>>(), &mut frequencies, raise);
        saturated.into_iter().zip(frequencies).for_each(|(place, frequency)| out[place] = frequency.max(out[place]));
    }

    fn map(&self) -> Option<&'a [u8]> {
        let bounds = self.rows.bounded_columns().map(|cells| bounds_bytes(cells.layout));
        map::is_kept(self.len, self.rows.seqs())
            .then(|| &self.bytes[(SKIP_BYTES + bounds.sum::<usize>()) * self.blocks()..])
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
        while next < out.len() {
            let mut stretches = SmallVec::<[(usize, Range<usize>); BLOCKS_AHEAD]>::new();
            while next < out.len() && stretches.len() < BLOCKS_AHEAD {
                let first = next;
                block = gallop(block, self.blocks() - 1, |block| self.word(block) < offset(first));
                next = match block + 1 < self.blocks() {
                    true => gallop(first + 1, out.len(), |place| offset(place) <= self.word(block)),
                    false => out.len(),
                };
                self.prefetch_block(block);
                stretches.push((block, first..next));
            }
            for (block, places) in stretches {
                let (len, packed) = (self.decode(block, &mut decoded).len(), self.block(block));
                let finder = Finder::new(&mut decoded, len);
                for (wanted, out) in places.clone().map(offset).zip(&mut out[places]) {
                    let (at, is_present) = finder.find(wanted);
                    report(out, is_present, &packed, at.min(len - 1));
                }
            }
        }
    }

    pub fn prefetch(&self) {
        (0..self.len.min(PREFETCHED_BYTES / 2) * 2).step_by(64).for_each(|line| prefetch(self.bytes, line));
    }

    #[inline]
    pub fn prefetch_block(&self, block: usize) {
        let start = self.start(block);
        (0..4).for_each(|line| prefetch(self.bytes, start + 64 * line));
    }

    #[inline]
    fn start(&self, block: usize) -> usize {
        if self.len > BLOCK { self.word(self.blocks() + block) as usize } else { 0 }
    }

    #[inline]
    fn word(&self, place: usize) -> u32 {
        u32::from_le_bytes(self.bytes[4 * place..][..4].try_into().expect("four bytes"))
    }

    #[inline]
    pub fn block(&self, block: usize) -> Block<'a> {
        match self.inline {
            Some(_) => Block::new(&[0], 1),
            None => Block::new(&self.bytes[self.start(block)..], BLOCK.min(self.len - block * BLOCK)),
        }
    }
}

/// One column's bounds in each block of a list.
#[derive(Clone, Copy)]
pub struct ListBounds<'a> {
    bytes: &'a [u8],
    width: usize,
    column: Bounds,
}

impl ListBounds<'_> {
    #[inline]
    pub fn get(&self, block: usize) -> Bounds {
        let at = block * (2 * self.width + usize::from(self.column.missing));
        let value = |at| self.column.min.wrapping_add_unsigned(fixed_at(self.bytes, at, self.width));
        let missing = self.column.missing && self.bytes[at + 2 * self.width] != 0;
        Bounds { min: value(at), max: value(at + self.width), missing }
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
        for (cells, out) in &mut self.columns {
            let column = cells.layout.bounds;
            // A block with no values keeps these, which are the wrong way round.
            let mut bounds = Bounds { min: column.max, max: column.min, missing: false };
            cells.each(rows, |_, value| bounds.include(value));
            bounds.missing = column.missing && rows.iter().any(|&row| cells.values(row).len() == 0);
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
        // Decoding reads a little beyond a block.
        self.blocks.extend([0; 8]);
        for (place, &start) in self.starts.iter().enumerate() {
            let block = Block::new(&self.blocks[start as usize..], BLOCK.min(len - place * BLOCK));
            block.decode(self.lasts[..place].last().copied(), &mut decoded);
            (0..block.len).for_each(|place| map.set(decoded[place], block.frequency(place)));
        }
        self.blocks.truncate(end);
        map.0
    }
}
