//! Tests up to 4,096 postings of one list at once, by the cheapest means that the list has.
//!
//! Those of columns are in [`values`](super::values), and those of words in [`words`](super::words). Tests know nothing of deletions.

use super::columns::Numbers;
use super::{Companion, Part, Postings};
use crate::codec::gallop;
use crate::column::ColumnKey;
use crate::mask::{self, Masks};
use crate::rank::ones;
use crate::segment::{CONTENT_BYTES, Decoded, FeatureReader, Payload, Slice};
use crate::{BLOCK, Mask, SUPERBLOCK};
use epochal_model::{ColumnId, FieldId, Mark, Seq, Signature};
use smallvec::SmallVec;
use std::{cell::Cell, ops::Range};

/// Some consecutive blocks of one term's postings in one part. Each method looks only at the postings that are `wanted`.
pub struct Superblock<'a> {
    pub(super) part: Part<'a>,
    pub(super) postings: Postings<'a>,
    /// That of the term.
    field: Option<FieldId>,
    pub(super) number: usize,
    /// Each block's offsets, if its bit is set in `is_decoded`.
    offsets: Vec<Decoded>,
    is_decoded: u32,
    /// Those of the postings in `are_signatures_read`, if they are not in planes.
    signatures: Vec<u64>,
    are_signatures_read: Masks,
    /// The planes that have been read whole.
    planes: Vec<(Slice, Masks)>,
    pub(super) buffer: Vec<u8>,
    /// What this superblock has had read of its payload, and so what the next is likely to.
    slices_read: SmallVec<[Slice; 16]>,
    pub(super) bounds_read: Cell<Option<Numbers<'a>>>,
    pub(super) features: Option<FeatureReader<'a>>,
    pub(super) followed: Vec<Companion>,
    /// No posting's is higher, once it has been read.
    pub(super) max_frequency: Option<u32>,
}

impl<'a> Superblock<'a> {
    /// Starts at the first superblock of a term's postings in a part.
    pub fn new(part: Part<'a>, postings: Postings<'a>, field: Option<FieldId>) -> Superblock<'a> {
        Superblock {
            part,
            postings,
            field,
            number: 0,
            offsets: Vec::new(),
            is_decoded: 0,
            signatures: Vec::new(),
            are_signatures_read: Masks::NONE,
            planes: Vec::new(),
            buffer: Vec::new(),
            slices_read: SmallVec::new(),
            bounds_read: Cell::new(None),
            features: postings.features().map(FeatureReader::new),
            followed: Vec::new(),
            max_frequency: None,
        }
    }

    /// Turns to another superblock of the list.
    pub fn seek(&mut self, number: usize) {
        assert!(number * SUPERBLOCK < self.postings.blocks(), "the list has that superblock");
        if number != self.number {
            self.number = number;
            self.is_decoded = 0;
            self.max_frequency = None;
            self.planes.clear();
            self.are_signatures_read = Masks::NONE;
        }
    }

    /// Which of the list's superblocks it is.
    pub fn number(&self) -> usize {
        self.number
    }

    /// Starts loading as much of another superblock as has been read since the last call. A scan would otherwise wait
    /// for memory several times in each, since what it reads depends on what it has just read.
    pub fn prefetch(&mut self, number: usize) {
        self.postings.prefetch_skips(number);
        self.bounds_read.take().inspect(|&numbers| self.postings.prefetch_bounds(numbers, number));
        self.features.iter_mut().for_each(|features| features.prefetch(number));
        let Some(payload) = self.postings.payload() else { return };
        for slice in self.slices_read.drain(..) {
            payload.prefetch_like(slice, number);
        }
    }

    /// That of its list.
    pub fn part(&self) -> Part<'a> {
        self.part
    }

    /// A range that covers its postings.
    pub fn seqs(&self) -> Range<Seq> {
        let blocks = self.blocks();
        let start = blocks.start.checked_sub(1).map_or(self.part.seqs().start, |before| self.postings.last(before) + 1);
        start..self.postings.last(blocks.end - 1) + 1
    }

    /// The numbers in the list of its blocks.
    #[inline]
    pub fn blocks(&self) -> Range<usize> {
        self.postings.blocks_of(self.number)
    }

    /// Its postings that are within a range of seqs, and in a range of the list's blocks.
    pub fn select(&mut self, blocks: Range<usize>, seqs: &Range<Seq>) -> Masks {
        let own = self.blocks();
        let mut selected = Masks::NONE;
        let chosen = own.start.max(blocks.start)..own.end.min(blocks.end);
        if let Some(last) = chosen.clone().next_back() {
            selected.0[chosen.start - own.start..last - own.start].fill(Mask::MAX);
            selected.0[last - own.start] = mask::first(self.postings.places(last).len());
        }
        let part = self.part.seqs();
        if seqs.start <= part.start && part.end <= seqs.end {
            return selected;
        }
        let postings = self.postings;
        for (place, all) in selected.0.iter_mut().enumerate().filter(|(_, all)| **all != 0) {
            let block = own.start + place;
            let oldest = block.checked_sub(1).map_or(part.start, |before| postings.last(before) + 1);
            if oldest < seqs.start || seqs.end <= postings.last(block) {
                let offsets = &self.decode(place)[..postings.places(block).len()];
                let below = |end: Seq| mask::first(offsets.partition_point(|&offset| postings.seq(offset) < end));
                *all &= below(seqs.end) & !below(seqs.start);
            }
        }
        selected
    }

    /// The postings that are among some ascending seqs. It reads only the blocks that could have one.
    pub fn among(&mut self, seqs: &[Seq], wanted: Masks) -> Masks {
        let postings = self.postings;
        let own = self.seqs();
        let mut seqs = &seqs[seqs.partition_point(|&seq| seq < own.start)..];
        let mut shares: [&[Seq]; SUPERBLOCK] = [&[]; SUPERBLOCK];
        let mut found = Masks::NONE;
        for (place, block) in self.blocks().enumerate() {
            if seqs.first().is_none_or(|&seq| seq >= own.end) {
                break;
            } else if wanted.0[place..].iter().take(2).any(|&mask| mask != 0) {
                let last = postings.last(block);
                (shares[place], seqs) = seqs.split_at(gallop(0, seqs.len(), |at| seqs[at] <= last));
                found.0[place] = if shares[place].is_empty() { 0 } else { wanted.0[place] };
            }
        }
        self.prefetch_undecoded(&found);
        let first = self.blocks().start;
        for (place, mask) in found.0.iter_mut().enumerate().filter(|(_, mask)| **mask != 0) {
            let share = shares[place];
            let offsets = &self.decode(place)[..postings.places(first + place).len()];
            let bit = |at: usize, is_set: bool| Mask::from(is_set) << at;
            // The fewer are looked up among the others.
            *mask &= match postings.base().filter(|_| share.len() < mask.count_ones() as usize) {
                Some(base) => share.iter().map(|seq| seq.wrapping_sub(base) as u32).fold(0, |bits, offset| {
                    let at = offsets.partition_point(|&other| other < offset).min(offsets.len() - 1);
                    bits | bit(at, offsets[at] == offset)
                }),
                None => mask::places(*mask)
                    .fold(0, |bits, at| bits | bit(at, share.binary_search(&postings.seq(offsets[at])).is_ok())),
            };
        }
        found
    }

    /// Whether tests of columns are cheap, since the list has codes for them.
    pub fn has_codes(&self) -> bool {
        self.postings.payload().is_some_and(|payload| payload.contents.is_long)
    }

    /// Whether its postings may have signatures. If not, [`signed_with`](Self::signed_with) rules none out.
    pub fn has_signatures(&self) -> bool {
        match self.postings.payload() {
            Some(payload) => payload.contents.has_signatures,
            None => self.signature_column().is_some(),
        }
    }

    /// The postings whose signatures have all of these bits.
    pub fn signed_with(&mut self, Signature(bits): Signature, wanted: Masks) -> Masks {
        if wanted.is_empty() || !self.has_signatures() {
            return wanted;
        }
        if let Some(payload) = self.postings.payload().filter(|payload| payload.contents.is_long) {
            let number = self.number;
            let planes = ones(bits).map(|bit| payload.signature_plane(number, bit as usize));
            return self.in_planes(&payload, planes, wanted);
        }
        self.read_signatures(wanted - self.are_signatures_read);
        let mut passing = wanted;
        for (mask, signatures) in passing.0.iter_mut().zip(self.signatures.as_chunks().0) {
            *mask &= if *mask == 0 { 0 } else { mask::passing(signatures, |signature| signature & bits == bits) };
        }
        passing
    }

    /// The postings whose rows have a mark.
    pub fn marked(&mut self, mark: Mark, wanted: Masks) -> Masks {
        if self.postings.payload().is_some_and(|payload| mark.place() >= payload.rows.mark_bits) {
            return Masks::NONE;
        }
        let plane = |payload: Payload<'a>| Some((payload, payload.mark_plane(self.number, mark.place())?));
        if let Some((payload, plane)) = self.postings.payload().and_then(plane) {
            return self.in_planes(&payload, [plane].into_iter(), wanted);
        }
        let Some(marks) = self.part.numbers(ColumnId::MARKS) else { return Masks::NONE };
        self.test_rows(marks, wanted, |marks| marks.unwrap_or(0) & mark.bit() != 0)
    }

    /// No frequency in each block is higher than this.
    pub fn max_frequencies(&self) -> [u32; SUPERBLOCK] {
        let mut highest = [0; SUPERBLOCK];
        self.postings.max_frequencies(self.blocks(), &mut highest);
        highest
    }

    /// The postings whose frequency is above 1.
    pub fn repeating(&self, wanted: Masks) -> Masks {
        let first = self.blocks().start;
        let mut repeating = Masks::NONE;
        wanted.blocks().for_each(|(place, mask)| repeating.0[place] = mask & self.postings.repeating(first + place));
        repeating
    }

    /// Appends the postings' seqs.
    pub fn append_seqs(&mut self, wanted: &Masks, seqs: &mut Vec<Seq>) {
        let postings = self.postings;
        self.prefetch_undecoded(wanted);
        seqs.reserve(wanted.len());
        for (place, mask) in wanted.blocks() {
            let offsets = self.decode(place);
            match (postings.base(), mask) {
                (Some(base), Mask::MAX) => seqs.extend(offsets.iter().map(|&offset| base + Seq::from(offset))),
                (Some(base), _) => mask::extend(seqs, mask, |place| base + Seq::from(offsets[place])),
                (None, _) => mask::extend(seqs, mask, |place| postings.seq(offsets[place])),
            }
        }
    }

    /// Appends their places in the list.
    pub fn append_places(&self, wanted: &Masks, places: &mut Vec<u32>) {
        for (block, mask) in wanted.blocks() {
            let first = (self.number * SUPERBLOCK + block) * BLOCK;
            mask::extend(places, mask, |place| (first + place) as u32);
        }
    }

    /// Appends their frequencies.
    pub fn append_frequencies(&self, wanted: &Masks, frequencies: &mut Vec<u32>) {
        let first = self.blocks().start;
        wanted.blocks().for_each(|(place, mask)| self.postings.frequencies(first + place, mask, frequencies));
    }

    /// The postings that have their bits set in all of some planes.
    fn in_planes(
        &mut self,
        payload: &Payload<'a>,
        planes: impl Iterator<Item = Slice> + Clone,
        wanted: Masks,
    ) -> Masks {
        let mut passing = wanted;
        let mut blocks = wanted.span();
        // A plane may well be asked for again, about other postings.
        let is_kept = blocks.len() >= self.blocks().len() / 2;
        if is_kept {
            blocks = 0..self.blocks().len();
        }
        for plane in planes.clone().filter(|plane| self.planes.iter().all(|(kept, _)| kept != plane)) {
            let range = plane.of_blocks(blocks.clone());
            payload.file.prefetch(range.start, range.len() / CONTENT_BYTES + 1);
        }
        for plane in planes {
            if let Some((_, kept)) = self.planes.iter().find(|(kept, _)| *kept == plane) {
                passing.keep(0, &kept.0);
                continue;
            }
            self.note_read(plane);
            let bytes = payload.file.read_into(plane.of_blocks(blocks.clone()), &mut self.buffer);
            self.planes.push((plane, Masks::NONE));
            let (_, read) = self.planes.last_mut().expect("it was just added");
            read.0.iter_mut().zip(bytes.as_chunks().0).for_each(|(mask, &bits)| *mask = Mask::from_le_bytes(bits));
            passing.keep(blocks.start, &read.0[..blocks.len()]);
            self.planes.pop_if(|_| !is_kept);
        }
        passing
    }

    #[inline]
    pub(super) fn note_read(&mut self, slice: Slice) {
        if self.slices_read.len() < self.slices_read.inline_size() && !self.slices_read.contains(&slice) {
            self.slices_read.push(slice);
        }
    }

    /// Each posting's value in a column where no row has several.
    pub(super) fn read_rows(&mut self, numbers: Numbers<'a>, wanted: &Masks) -> Vec<Option<i64>> {
        let mut values = Vec::new();
        self.append_values(numbers, wanted, &mut values);
        values
    }

    /// Only a memtable has one.
    fn signature_column(&self) -> Option<Numbers<'a>> {
        Numbers::new(self.part.kind, ColumnKey::Signatures(self.field?.column()))
    }

    fn read_signatures(&mut self, unread: Masks) {
        if unread.is_empty() {
            return;
        }
        let len = self.blocks().len() * BLOCK;
        if let Some(payload) = self.postings.payload() {
            self.signatures.clear();
            payload.append_signatures(self.number, &mut self.signatures);
            self.signatures.resize(len, 0);
            self.are_signatures_read = Masks([Mask::MAX; SUPERBLOCK]);
        } else if let Some(column) = self.signature_column() {
            let mut signatures = std::mem::take(&mut self.signatures);
            signatures.resize(len, 0);
            let mut read = unread;
            let rest = self.each_cached(column, unread, |place, block| {
                let out = &mut signatures[place * BLOCK..][..BLOCK];
                out.iter_mut().zip(&block.values).for_each(|(out, &bits)| *out = bits as u64);
                mask::places(!block.present).for_each(|at| out[at] = Signature::FULL.0);
                read.0[place] = Mask::MAX;
            });
            let mut values = self.read_rows(column, &rest).into_iter();
            rest.each_place(|place| {
                signatures[place] = values.next().flatten().map_or(Signature::FULL.0, |bits| bits as u64);
            });
            self.signatures = signatures;
            self.are_signatures_read = self.are_signatures_read | read;
        }
    }

    #[inline]
    pub(super) fn prefetch_undecoded(&self, wanted: &Masks) {
        let first = self.blocks().start;
        let undecoded = wanted.blocks().filter(|&(place, _)| self.is_decoded >> place & 1 == 0);
        undecoded.for_each(|(place, _)| self.postings.prefetch_block(first + place));
    }

    #[inline]
    pub(super) fn decode(&mut self, place: usize) -> &Decoded {
        if self.is_decoded >> place & 1 == 0 {
            self.offsets.resize(self.offsets.len().max(self.blocks().len()), [0; BLOCK]);
            self.postings.offsets(self.number * SUPERBLOCK + place, &mut self.offsets[place]);
            self.is_decoded |= 1 << place;
        }
        &self.offsets[place]
    }
}
