//! Writes the lists that [`list`](super::list) describes, and their dictionary.

use super::block::{self, Block, OVERREAD};
use super::dictionary::DictionaryWriter;
use super::extremes::{self, ExtremesWriter};
use super::features::{FeatureWriter, Unpacked};
use super::file::Format;
use super::list::{SKIP_BYTES, has_summary};
use super::map::{self, MapWriter};
use super::payload::Contents;
use super::payload_writer::{Outlook, PayloadWriter};
use super::row_finder::RowFinder;
use super::rows::{Cells, Layout, Rows};
use crate::codec::{Shape, put_fixed};
use crate::column::Bounds;
use crate::{BLOCK, Mask, RowId, SUPERBLOCK};
use epochal_model::Seq;
use epochal_platform::Dir;
use std::{io, ops::Range};

const FEW_ROWS: usize = 16;

#[derive(Clone, Copy)]
pub struct Posting {
    pub seq: Seq,
    pub frequency: u32,
    pub signature: u64,
}

/// Encodes lists, one after another. It holds one list at a time, compressed.
pub struct ListWriter<'a> {
    rows: &'a Rows,
    row_finder: RowFinder,
    dictionary: DictionaryWriter<'a>,
    payload: PayloadWriter<'a>,
    features: FeatureWriter,
    /// The new place of each posting whose features are yet to be carried over.
    carried: Vec<u32>,
    term: Vec<u8>,
    columns: Vec<Bounded<'a>>,
    /// For each of them, its extremes so far, if it keeps any.
    extremes: Vec<Option<ExtremesWriter>>,
    /// Postings that were offered, and may be of rows that the segment left out.
    offered: Vec<Posting>,
    admitted: Admitted,
    // The blocks that are finished.
    lasts: Vec<u32>,
    starts: Vec<u32>,
    highest_frequencies: Vec<u8>,
    blocks: Vec<u8>,
}

/// A bounded column, with the bounds of the list's blocks so far, and of its superblocks.
struct Bounded<'a> {
    cells: Cells<'a>,
    of_blocks: Vec<u8>,
    of_superblocks: Vec<Bounds>,
}

/// The postings that are in no block yet. One more block's worth can be added before any is made.
struct Admitted {
    offsets: [u32; 2 * BLOCK],
    frequencies: [u32; 2 * BLOCK],
    rows: [RowId; 2 * BLOCK],
    signatures: [u64; 2 * BLOCK],
    /// For those that have just been admitted, their places among the offered.
    origins: [u8; 2 * BLOCK],
    len: usize,
}

impl<'a> ListWriter<'a> {
    pub fn new(rows: &'a Rows, dictionary: DictionaryWriter<'a>, dir: &Dir) -> ListWriter<'a> {
        ListWriter {
            rows,
            row_finder: RowFinder::new(rows),
            dictionary,
            payload: PayloadWriter::new(rows, dir),
            features: FeatureWriter::default(),
            carried: Vec::new(),
            term: Vec::new(),
            columns: rows
                .bounded_columns()
                .map(|cells| Bounded { cells, of_blocks: Vec::new(), of_superblocks: Vec::new() })
                .collect(),
            extremes: rows
                .bounded_columns()
                .map(|it| extremes::is_kept_for(it.layout).then(Default::default))
                .collect(),
            offered: Vec::new(),
            admitted: Admitted {
                offsets: [0; _],
                frequencies: [0; _],
                rows: [0; _],
                signatures: [0; _],
                origins: [0; _],
                len: 0,
            },
            lasts: Vec::new(),
            starts: Vec::new(),
            highest_frequencies: Vec::new(),
            blocks: Vec::new(),
        }
    }

    /// Starts the list of the next term.
    #[inline]
    pub fn begin(&mut self, term: &[u8]) {
        term.clone_into(&mut self.term);
    }

    /// Adds at most a block of postings to the list, if their rows are in the segment. Seqs ascend.
    #[inline]
    pub fn offer(&mut self, postings: impl ExactSizeIterator<Item = Posting>) -> io::Result<()> {
        if self.offered.len() + postings.len() > BLOCK {
            self.admit_unknown();
            self.dictionary.out.drain()?;
        }
        let start = self.offered.len();
        self.offered.extend(postings);
        self.row_finder.prefetch(self.rows, self.offered[start..].iter().map(|posting| posting.seq));
        Ok(())
    }

    /// The same for postings whose other words may be known. `companions` is asked about each that is kept, by its place
    /// among these, and gives the words' numbers and frequencies.
    pub fn offer_accompanied<I: Iterator<Item = (u32, u32)>>(
        &mut self,
        postings: impl ExactSizeIterator<Item = Posting>,
        mut companions: impl FnMut(usize) -> Option<I>,
    ) -> io::Result<()> {
        for admitted in self.admit_at_once(postings)? {
            match companions(self.admitted.origins[admitted].into()) {
                Some(words) => self.features.add(words),
                None => self.features.add_unknown(1),
            }
        }
        self.end_full_block();
        self.features.settle(self.lasts.len());
        self.dictionary.out.drain()
    }

    /// The same for a block of a segment's list that has features. The blocks of a chunk must be followed by [`carry`](Self::carry).
    pub(super) fn offer_carried(
        &mut self,
        postings: impl ExactSizeIterator<Item = Posting>,
        unknown: Mask,
    ) -> io::Result<()> {
        let first = self.carried.len();
        self.carried.resize(first + postings.len(), FeatureWriter::LEFT_OUT);
        let admitted = self.admit_at_once(postings)?;
        for &origin in &self.admitted.origins[admitted] {
            match unknown >> origin & 1 {
                0 => self.carried[first + usize::from(origin)] = self.features.add_carried(),
                _ => self.features.add_unknown(1),
            }
        }
        self.end_full_block();
        self.dictionary.out.drain()
    }

    /// Takes over the features of the chunk whose blocks have just been offered.
    pub(super) fn carry(&mut self, chunk: &Unpacked) {
        self.features.carry(chunk, &self.carried);
        self.carried.clear();
        self.features.settle(self.lasts.len());
    }

    /// Writes the rest of the list, and its entry in the dictionary.
    pub fn end(&mut self, net: i64) -> io::Result<()> {
        self.admit_unknown();
        let len = self.lasts.len() * BLOCK + self.admitted.len;
        if len > BLOCK {
            self.end_block();
        } else {
            self.add_to_payload(len);
        }
        let outlook = Outlook { term: &self.term, is_mostly_known: self.features.is_mostly_known() };
        let payload = self.payload.finish(outlook, &mut self.dictionary.out.buffer);

        let Admitted { offsets, frequencies, .. } = &self.admitted;
        let shape = match payload.to_bits() {
            0 if !self.features.has_any() => Shape::new(len as u32, (offsets[0], frequencies[0]), net),
            _ => Shape::List { len: len as u32, net },
        };
        if len > BLOCK {
            self.put_long(len, payload);
        } else if let Shape::List { len: 1.., .. } = shape {
            block::put(&mut self.dictionary.out.buffer, None, &offsets[..len], &frequencies[..len]);
        }
        self.admitted.len = 0;
        let features_start = self.dictionary.out.position();
        self.features.finish(&mut self.dictionary.out.buffer);
        self.dictionary.add(&self.term, shape, payload, self.dictionary.out.position() - features_start)
    }

    /// Completes the file and syncs it.
    pub fn finish(self) -> io::Result<()> {
        self.dictionary.finish()
    }

    #[inline]
    fn add_to_payload(&mut self, len: usize) {
        let Admitted { rows, signatures, .. } = &self.admitted;
        let outlook = Outlook { term: &self.term, is_mostly_known: self.features.is_mostly_known() };
        self.payload.add(outlook, &rows[..len], &signatures[..len], &mut self.dictionary.out.buffer);
    }

    fn admit_at_once(&mut self, postings: impl ExactSizeIterator<Item = Posting>) -> io::Result<Range<usize>> {
        assert!(self.rows.format >= Format::V4, "no earlier format has features");
        self.admit_unknown();
        self.offer(postings)?;
        let admitted = self.admit();
        // A short list would otherwise wait for its few rows, with nothing else to do.
        self.admitted.rows[admitted.start.min(FEW_ROWS)..admitted.end.min(FEW_ROWS)]
            .iter()
            .for_each(|&row| self.rows.prefetch_record(row));
        Ok(admitted)
    }

    #[inline]
    fn admit_unknown(&mut self) {
        if !self.offered.is_empty() {
            let admitted = self.admit();
            self.features.add_unknown(admitted.len());
            self.end_full_block();
            self.features.settle(self.lasts.len());
        }
    }

    /// Returns where the offered postings that are kept now are among the admitted. Which rows were left out cannot be
    /// predicted, so each posting is written, and kept only if its row was.
    fn admit(&mut self) -> Range<usize> {
        let base = self.rows.seqs().start;
        let is_vast = self.rows.is_vast();
        let admitted = &mut self.admitted;
        let mut len = admitted.len;
        let offered = self.offered.iter().enumerate().map(|(origin, posting)| (posting.seq, (origin, posting)));
        self.row_finder.each(self.rows, offered, |seq, (origin, posting), row, is_present| {
            admitted.origins[len] = origin as u8;
            admitted.offsets[len] = if is_vast { row } else { seq.wrapping_sub(base) as u32 };
            admitted.frequencies[len] = posting.frequency;
            admitted.signatures[len] = posting.signature;
            admitted.rows[len] = row;
            len += usize::from(is_present);
        });
        self.offered.clear();
        std::mem::replace(&mut admitted.len, len)..len
    }

    #[inline]
    fn end_full_block(&mut self) {
        if self.admitted.len > BLOCK {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        let len = self.admitted.len.min(BLOCK);
        let Admitted { offsets, frequencies, rows, .. } = &self.admitted;
        let offsets = &offsets[..len];
        let frequencies = &frequencies[..len];
        let rows = &rows[..len];
        self.starts.push(self.blocks.len() as u32);
        block::put(&mut self.blocks, self.lasts.last().copied(), offsets, frequencies);
        let block = self.lasts.len();
        self.lasts.extend(offsets.last());
        let highest = frequencies.iter().copied().fold(1, u32::max);
        self.highest_frequencies.push(highest.try_into().unwrap_or(u8::MAX));
        if highest > 1 {
            self.features.note_repeats(block, frequencies);
        }
        self.payload.block_rows.seek(rows);
        let wants_extremes = !self.payload.is_long();
        for (Bounded { cells, of_blocks, of_superblocks }, extremes) in self.columns.iter_mut().zip(&mut self.extremes)
        {
            let bounds = if cells.layout.list().is_some() {
                bounds_of_lists(cells, self.payload.block_rows.rows())
            } else {
                let fields = self.payload.block_rows.fields(cells);
                extremes.iter_mut().filter(|_| wants_extremes).for_each(|it| it.add_block(cells.layout, fields));
                bounds_of_fields(cells.layout, fields)
            };
            put_bounds(of_blocks, cells.layout, bounds);
            match of_superblocks.get_mut(block / SUPERBLOCK) {
                Some(all) => *all = all.union(bounds),
                None => of_superblocks.push(bounds),
            }
        }
        self.add_to_payload(len);
        let Admitted { offsets, frequencies, rows, signatures, len: left, .. } = &mut self.admitted;
        signatures.copy_within(len..*left, 0);
        [offsets, frequencies, rows].into_iter().for_each(|items| items.copy_within(len..*left, 0));
        *left -= len;
    }

    fn put_long(&mut self, len: usize, payload: Contents) {
        let has_extremes = extremes::are_kept(len) && !payload.is_long;
        let map = if map::has_place(len, self.rows.seqs()) { self.map(len, payload) } else { Vec::new() };
        let summary = if has_summary(len, self.rows) { self.summary() } else { Vec::new() };
        let bounds = self.rows.bounds_bytes * self.lasts.len() + summary.len();
        let extremes = || self.extremes.iter().flatten().filter(|_| has_extremes);
        let extremes_bytes: usize = extremes().map(ExtremesWriter::bytes).sum();
        let blocks_start = (SKIP_BYTES * self.lasts.len() + bounds + extremes_bytes + map.len()) as u32;
        let out = &mut self.dictionary.out.buffer;
        out.extend(self.lasts.drain(..).flat_map(u32::to_le_bytes));
        out.extend(self.starts.drain(..).flat_map(|start| (blocks_start + start).to_le_bytes()));
        out.append(&mut self.highest_frequencies);
        for column in &mut self.columns {
            out.append(&mut column.of_blocks);
            column.of_superblocks.clear();
        }
        out.extend(summary);
        extremes().for_each(|extremes| extremes.put(out));
        self.extremes.iter_mut().flatten().for_each(ExtremesWriter::clear);
        out.extend(map);
        out.append(&mut self.blocks);
    }

    fn summary(&self) -> Vec<u8> {
        let frequencies = self.highest_frequencies.chunks(SUPERBLOCK);
        let mut summary = Vec::from_iter(frequencies.map(|of_blocks| of_blocks.iter().copied().fold(0, u8::max)));
        for Bounded { cells, of_superblocks, .. } in &self.columns {
            of_superblocks.iter().for_each(|&bounds| put_bounds(&mut summary, cells.layout, bounds));
        }
        summary
    }

    /// Few lists turn out to need a map, so it is made from the finished blocks.
    fn map(&mut self, len: usize, payload: Contents) -> Vec<u8> {
        let has_frequencies = self.highest_frequencies.iter().any(|&highest| highest > 1);
        let is_of_a_word = has_frequencies || payload.has_signatures || self.features.has_any();
        if !is_of_a_word && !map::is_kept_for_keyword(len, self.rows.seqs()) {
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
    let mut lowest = u64::MAX;
    let mut highest = 0;
    for &field in fields {
        lowest = lowest.min(field.wrapping_sub(least));
        highest = highest.max(field);
    }
    let missing = layout.bounds.missing && fields.contains(&0);
    match layout.value(lowest.wrapping_add(least)).zip(layout.value(highest)) {
        Some((min, max)) => Bounds { min, max, missing },
        None => Bounds { missing, ..reversed(layout.bounds) },
    }
}

fn bounds_of_lists(cells: &Cells<'_>, rows: &[RowId]) -> Bounds {
    rows.iter().for_each(|&row| cells.prefetch(row));
    let mut bounds = reversed(cells.layout.bounds);
    let mut window = cells.window();
    for &row in rows {
        bounds.missing |= !cells.each_value(&mut window, row, |value| bounds.include(value));
    }
    bounds
}
