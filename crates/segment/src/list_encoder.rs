//! Turns postings into the bytes that [`list`](super::list) describes.

use super::Style;
use super::block::{self, Block, OVERREAD};
use super::block_rows::ListRows;
use super::extremes::{self, EndLayout, ExtremesWriter};
use super::list::{SKIP_BYTES, has_bounds, has_summary};
use super::map::{self, MapWriter};
use super::payload::Contents;
use super::payload_writer::PayloadWriter;
use super::rows::{Cells, Layout, Rows};
use crate::codec::put_fixed;
use crate::column::Bounds;
use crate::{BLOCK, RowId, SUPERBLOCK};
use epochal_platform::Dir;

/// Consecutive postings of a list.
#[derive(Clone, Copy)]
pub struct Stretch<'a> {
    pub offsets: &'a [u32],
    pub frequencies: &'a [u32],
    /// Theirs, and perhaps those of the postings after them.
    pub rows: &'a [RowId],
    /// Those past the end are full.
    pub signatures: &'a [u64],
    /// One after another, if they have any.
    pub attachments: &'a [u8],
}

/// For one list after another. It holds one list at a time, compressed.
pub struct ListEncoder<'a> {
    rows: &'a Rows,
    style: Style,
    block_rows: ListRows<'a>,
    pub payload: PayloadWriter<'a>,
    columns: Vec<Column<'a>>,
    /// The places of those that a block reads, by [`plan_of`] its list.
    plans: [Vec<usize>; 8],
    // The blocks that are finished.
    lasts: Vec<u32>,
    starts: Vec<u32>,
    highest_frequencies: Vec<u8>,
    blocks: Vec<u8>,
}

/// One of the segment's columns. If it is bounded, it has the bounds of the list's blocks so far, and of its superblocks.
struct Column<'a> {
    cells: Cells<'a>,
    of_blocks: Vec<u8>,
    of_superblocks: Vec<Bounds>,
    extremes: Option<ExtremesWriter>,
}

fn plan_of(Contents { is_long, has_values, .. }: Contents, has_bounds: bool) -> usize {
    usize::from(is_long) | usize::from(has_values) << 1 | usize::from(has_bounds) << 2
}

impl<'a> ListEncoder<'a> {
    pub fn new(block_rows: ListRows<'a>, style: Style, dir: &Dir) -> ListEncoder<'a> {
        let rows = block_rows.header();
        let payload = PayloadWriter::new(rows, style, dir);
        let column = |cells: Cells<'a>| {
            let extremes = extremes::is_kept_for(cells.layout).then(Default::default);
            Column { cells, of_blocks: Vec::new(), of_superblocks: Vec::new(), extremes }
        };
        let plans = std::array::from_fn(|plan| {
            let contents = Contents { is_long: plan & 1 != 0, has_values: plan & 2 != 0, ..Contents::default() };
            let bounded = rows.columns().enumerate().filter(|(_, cells)| plan & 4 != 0 && cells.layout.bounded);
            let mut places = Vec::from_iter(payload.columns_of(contents).chain(bounded.map(|(place, _)| place)));
            places.sort_unstable();
            places.dedup();
            places
        });
        ListEncoder {
            rows,
            style,
            block_rows,
            payload,
            columns: rows.columns().map(column).collect(),
            plans,
            lasts: Vec::new(),
            starts: Vec::new(),
            highest_frequencies: Vec::new(),
            blocks: Vec::new(),
        }
    }

    /// Reads the rows of the next lists that [have short records](PayloadWriter::has_short_records), each given with its place among
    /// those. Most lists have a posting or two, so rows are taken a block at a time, whatever their lists.
    pub fn read_ahead(&mut self, mut numbered: Vec<(RowId, u32)>) {
        let contents = Contents { has_values: true, ..Contents::default() };
        if numbered.is_empty() {
            return;
        }
        self.block_rows.arrange(&mut numbered);
        let rows = Vec::from_iter(numbered.iter().map(|&(row, _)| row));
        self.payload.prepare(rows.len());
        for (block, first) in numbered.chunks(BLOCK).zip((0..).step_by(BLOCK)) {
            self.block_rows.seek(&rows[first..]);
            for &place in &self.plans[plan_of(contents, false)] {
                let layout = self.columns[place].cells.layout;
                self.payload.add(contents, place, layout, self.block_rows.fields(place, layout));
            }
            self.payload.keep_block(block.iter().map(|&(_, place)| place));
        }
    }

    /// Appends a whole list of one block.
    #[inline]
    pub fn put_short(&mut self, contents: Contents, list: Stretch<'_>, out: &mut Vec<u8>) {
        if contents != Contents::default() {
            if self.payload.has_short_records(contents) {
                self.payload.take_prepared(list.offsets.len());
            } else if contents.is_long {
                self.read_block(contents, false, &list.rows[..list.offsets.len()]);
            }
            self.payload.end_superblock(contents, list, out);
        }
        block::put(out, None, list.offsets, list.frequencies);
    }

    /// Takes a superblock of a longer list, and appends its payload.
    pub fn add_superblock(&mut self, contents: Contents, postings: Stretch<'_>, out: &mut Vec<u8>) {
        let has_bounds = has_bounds(self.lasts.len() * BLOCK + postings.offsets.len(), contents, self.rows);
        let blocks = postings.offsets.chunks(BLOCK).zip(postings.frequencies.chunks(BLOCK));
        for ((offsets, frequencies), first) in blocks.zip((0..).step_by(BLOCK)) {
            self.read_block(contents, has_bounds, &postings.rows[first..]);
            self.starts.push(self.blocks.len() as u32);
            block::put(&mut self.blocks, self.lasts.last().copied(), offsets, frequencies);
            self.lasts.extend(offsets.last());
            let highest = frequencies.iter().copied().fold(1, u32::max);
            self.highest_frequencies.push(highest.try_into().unwrap_or(u8::MAX));
        }
        self.payload.end_superblock(contents, postings, out);
    }

    /// Appends all that follows the payload of such a list, but for its features.
    pub fn put_long(&mut self, contents: Contents, len: usize, has_features: bool, out: &mut Vec<u8>) {
        let has_extremes = extremes::are_kept(len) && !contents.is_long;
        let is_of_a_word = has_features || contents.has_signatures;
        let map = if map::has_place(len, self.rows.seqs()) { self.map(len, is_of_a_word) } else { Vec::new() };
        let summary = if has_summary(len, self.rows) { self.summary() } else { Vec::new() };
        let bounds = self.columns.iter().map(|column| column.of_blocks.len()).sum::<usize>() + summary.len();
        let extremes = self.columns.iter().flat_map(|column| &column.extremes).filter(|_| has_extremes);
        let extremes_bytes: usize = extremes.map(ExtremesWriter::bytes).sum();
        let blocks_start = (SKIP_BYTES * self.lasts.len() + bounds + extremes_bytes + map.len()) as u32;
        out.extend(self.lasts.drain(..).flat_map(u32::to_le_bytes));
        out.extend(self.starts.drain(..).flat_map(|start| (blocks_start + start).to_le_bytes()));
        out.append(&mut self.highest_frequencies);
        let bounded = &self.plans[plan_of(Contents::default(), true)];
        for &place in bounded {
            out.append(&mut self.columns[place].of_blocks);
            self.columns[place].of_superblocks.clear();
        }
        out.extend(summary);
        for &place in bounded {
            let Some(extremes) = &mut self.columns[place].extremes else { continue };
            if has_extremes {
                extremes.put(out);
            }
            extremes.clear();
        }
        out.extend(map);
        out.append(&mut self.blocks);
    }

    /// Takes what the list keeps of the first block of these rows.
    #[inline]
    fn read_block(&mut self, contents: Contents, has_bounds: bool, rows: &[RowId]) {
        self.block_rows.seek(rows);
        for &place in &self.plans[plan_of(contents, has_bounds)] {
            let Column { cells, of_blocks, of_superblocks, extremes } = &mut self.columns[place];
            let layout = cells.layout;
            let bounds = if layout.list().is_some() {
                let mut bounds = reversed(layout.bounds);
                bounds.missing = self.block_rows.each_value(cells, |value| bounds.include(value));
                bounds
            } else {
                let fields = self.block_rows.fields(place, layout);
                self.payload.add(contents, place, layout, fields);
                if !(has_bounds && layout.bounded) {
                    continue;
                }
                let ends = EndLayout::new(self.rows, layout);
                extremes.iter_mut().filter(|_| !contents.is_long).for_each(|it| it.add_block(ends, fields));
                bounds_of_fields(layout, fields)
            };
            put_bounds(of_blocks, layout, bounds);
            match of_superblocks.get_mut(self.lasts.len() / SUPERBLOCK) {
                Some(all) => *all = all.union(bounds),
                None => of_superblocks.push(bounds),
            }
        }
        self.payload.end_block(contents, rows.len().min(BLOCK));
    }

    fn summary(&self) -> Vec<u8> {
        let frequencies = self.highest_frequencies.chunks(SUPERBLOCK);
        let mut summary = Vec::from_iter(frequencies.map(|of_blocks| of_blocks.iter().copied().fold(0, u8::max)));
        for Column { cells, of_superblocks, .. } in &self.columns {
            of_superblocks.iter().for_each(|&bounds| put_bounds(&mut summary, cells.layout, bounds));
        }
        summary
    }

    /// Few lists turn out to need a map, so it is made from the finished blocks.
    fn map(&mut self, len: usize, is_of_a_word: bool) -> Vec<u8> {
        let has_frequencies = self.highest_frequencies.iter().any(|&highest| highest > 1);
        if !map::is_kept(len / self.style.discount_for_maps(), has_frequencies || is_of_a_word, self.rows.seqs()) {
            return vec![map::LEFT_OUT];
        }
        let mut map = MapWriter::new(self.rows.seqs(), has_frequencies);
        let end = self.blocks.len();
        let mut decoded = [0; BLOCK];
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

fn put_bounds(out: &mut Vec<u8>, layout: &Layout, bounds: Bounds) {
    for value in [bounds.min, bounds.max] {
        put_fixed(out, value.abs_diff(layout.bounds.min), layout.value_width());
    }
    out.extend(layout.bounds.missing.then_some(u8::from(bounds.missing)));
}

/// A block with no values has these, which are the wrong way round.
fn reversed(Bounds { min, max, .. }: Bounds) -> Bounds {
    Bounds { min: max, max: min, missing: false }
}

fn bounds_of_fields(layout: &Layout, fields: &[u64]) -> Bounds {
    // Less this, a row with no value is the highest, and so is not taken for the lowest.
    let least = u64::from(layout.bounds.missing);
    let (lowest, highest) = if least == 0 && layout.bounds.max.abs_diff(layout.bounds.min) <= u32::MAX.into() {
        // Four of these are compared at once.
        let widen = |(lowest, highest): (u32, u32), &field: &u64| (lowest.min(field as u32), highest.max(field as u32));
        let (lowest, highest) = fields.iter().fold((u32::MAX, 0), widen);
        (lowest.into(), highest.into())
    } else {
        let widen =
            |(lowest, highest): (u64, u64), &field: &u64| (lowest.min(field.wrapping_sub(least)), highest.max(field));
        fields.iter().fold((u64::MAX, 0), widen)
    };
    let missing = layout.bounds.missing && fields.contains(&0);
    match layout.value(lowest.wrapping_add(least)).zip(layout.value(highest)) {
        Some((min, max)) => Bounds { min, max, missing },
        None => Bounds { missing, ..reversed(layout.bounds) },
    }
}
