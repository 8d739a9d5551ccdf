//! A run's terms and postings, as a merge reads them: from the first byte of each slab to the last.

use super::block::{Block, Decoded, OVERREAD};
use super::features::{CHUNK, Unpacked};
use super::stream::Stream;
use super::{List, ListWriter, RunCursor, SortedRun, SourceTerms};
use crate::codec::Shape;
use crate::{BLOCK, SUPERBLOCK};
use epochal_model::{Head, Seq};
use std::io;

/// Up to this size, a list's blocks and features are read together.
const MAX_JOINT_BYTES: usize = 32 << 10;

pub struct RunTerms<'a> {
    run: &'a SortedRun,
    cursor: RunCursor<'a>,
    /// The place of the slab that the stream reads, from the first term on.
    slab: Option<usize>,
    stream: Stream<'a>,
    // The block that is being offered.
    decoded: Decoded,
    frequencies: Vec<u32>,
    /// Those of its superblock.
    signatures: Vec<u64>,
    /// Those of its chunk.
    features: Unpacked,
}

impl<'a> RunTerms<'a> {
    /// `None` if it has no terms left.
    pub fn new(run: &'a SortedRun) -> Option<RunTerms<'a>> {
        Some(RunTerms {
            run,
            cursor: run.terms_from(&[])?,
            slab: None,
            stream: Stream::new(&run.slabs()[0].dictionary.file),
            decoded: [0; _],
            frequencies: Vec::new(),
            signatures: Vec::new(),
            features: Unpacked::default(),
        })
    }

    /// For a list of one block, without signatures or attachments.
    #[inline]
    fn offer_short(&mut self, list: List<'a>, is_alone: bool, out: &mut ListWriter<'_>) -> io::Result<()> {
        let RunTerms { cursor, stream, decoded, frequencies, features, .. } = self;
        let block_range = list.block_range(0);
        let bytes = stream.read(block_range.start..cursor.entry().end);
        let offsets = decode(&Block::new(bytes, list.len), None, decoded, frequencies);
        out.offer(list.rows.seqs().start, offsets, frequencies)?;
        if cursor.entry().feature_bytes == 0 || out.found.len == 0 {
            return Ok(());
        }
        let chunk = &bytes[block_range.len()..];
        if !(is_alone && out.found.len == list.len && out.features.adopt(&chunk[..chunk.len() - OVERREAD], list.len)) {
            features.unpack(chunk, list.len);
            features.place(0, &out.found, &mut out.features);
            out.features.carry(features);
        }
        Ok(())
    }

    fn offer_any(&mut self, list: List<'a>, out: &mut ListWriter<'_>) -> io::Result<()> {
        let rest = list.block_range(0).start..self.cursor.entry().end;
        if rest.len() <= MAX_JOINT_BYTES {
            self.stream.read(rest);
        }
        for first in (0..list.len).step_by(CHUNK) {
            let places = first..list.len.min(first + CHUNK);
            let chunk = list.features().map(|it| it.range(first / CHUNK)).filter(|range| !range.is_empty());
            let has_features = chunk.map(|it| self.features.unpack(self.stream.read(it), places.len())).is_some();
            for first in places.step_by(SUPERBLOCK * BLOCK) {
                self.offer_superblock(&list, first / BLOCK, has_features, out)?;
            }
            if has_features {
                out.features.carry(&self.features);
            }
        }
        Ok(())
    }

    /// Offers the one that begins with a block.
    fn offer_superblock(
        &mut self,
        list: &List<'a>,
        first: usize,
        has_features: bool,
        out: &mut ListWriter<'_>,
    ) -> io::Result<()> {
        let RunTerms { stream, decoded, frequencies, signatures, features, .. } = self;
        signatures.clear();
        list.payload().append_signatures(first / SUPERBLOCK, signatures);
        let attachment_bytes = list.payload().contents.attachment_bytes;
        // For the postings from a place in the list on.
        let mut accompany = |out: &mut ListWriter<'_>, place: usize| {
            if attachment_bytes > 0 {
                let places = Vec::from_iter(out.found.origins().map(|origin| (place + origin) as u32));
                list.payload().read_attachments(&places, |run| out.attach(run, attachment_bytes));
            }
            if let Some(signatures) = signatures.get(place % (SUPERBLOCK * BLOCK)..).filter(|it| !it.is_empty()) {
                (0..out.found.len).for_each(|found| out.sign(found, signatures[usize::from(out.found.origins[found])]));
            }
            if has_features {
                features.place(place % CHUNK, &out.found, &mut out.features);
            }
        };
        let end = list.blocks().min(first + SUPERBLOCK);
        let mut bytes = stream.read(list.block_range(first).start..list.block_range(end - 1).end);
        let mut previous = first.checked_sub(1).map(|before| list.last(before));
        for place in (first * BLOCK..end * BLOCK).step_by(BLOCK) {
            let block = Block::new(bytes, BLOCK.min(list.len - place));
            bytes = &bytes[block.size()..];
            let offsets = decode(&block, previous, decoded, frequencies);
            previous = offsets.last().copied();
            if !list.rows.is_vast() {
                out.offer(list.rows.seqs().start, offsets, frequencies)?;
                accompany(out, place);
                continue;
            }
            for (at, &row) in offsets.iter().enumerate() {
                out.offer(list.rows.seq(row), &[0], frequencies.get(at..=at).unwrap_or_default())?;
                accompany(out, place + at);
            }
        }
        Ok(())
    }
}

/// Gives a block's offsets. Its frequencies are left empty if they are all 1.
#[inline]
fn decode<'b>(block: &Block, previous: Option<u32>, decoded: &'b mut Decoded, frequencies: &mut Vec<u32>) -> &'b [u32] {
    block.decode(previous, decoded);
    frequencies.clear();
    if block.has_frequencies() {
        block.append_frequencies(frequencies);
    }
    &decoded[..block.len]
}

impl SourceTerms for RunTerms<'_> {
    #[inline]
    fn advance(&mut self) -> Option<Head> {
        if self.slab.is_some() && !self.cursor.advance() {
            return None;
        }
        if self.slab.replace(self.cursor.slab) != Some(self.cursor.slab) {
            self.stream = Stream::new(&self.run.slabs()[self.cursor.slab].dictionary.file);
        }
        Some(Head::of(self.cursor.term()))
    }

    #[inline]
    fn term(&self) -> &[u8] {
        self.cursor.term()
    }

    #[inline]
    fn net(&self) -> i64 {
        self.cursor.entry().shape.net()
    }

    #[inline]
    fn offer(&mut self, _: Seq, is_alone: bool, out: &mut ListWriter<'_>) -> io::Result<()> {
        if let Shape::One { posting, .. } = self.cursor.entry().shape {
            return out.offer(self.run.header.rows.seq_of_posting(posting), &[0], &[]);
        }
        let payload = self.cursor.entry().payload;
        match List::new(&self.run.header.rows, self.stream.file, self.cursor.entry()) {
            None => Ok(()),
            Some(list)
                if list.len > BLOCK
                    || payload.has_signatures
                    || payload.attachment_bytes > 0
                    || list.rows.is_vast() =>
            {
                self.offer_any(list, out)
            }
            Some(list) => self.offer_short(list, is_alone, out),
        }
    }
}
