//! Tests up to 4,096 postings of one list at once, by the cheapest means that the list has.
//!
//! A column is judged by the bounds of the whole part, then by those of each block, and then by the codes in the list's
//! payload. A list without codes has the extremes of its blocks, and only what those leave open has its rows read. Tests know nothing of deletions.

use super::columns::Numbers;
use super::{Part, Postings};
use crate::column::{Bounds, ColumnKey};
use crate::mask::{self, Masks, Verdict};
use crate::rank::ones;
use crate::segment::{CONTENT_BYTES, CodeRanges, Decoded, Payload, Slice};
use crate::{BLOCK, Mask, RowId, SUPERBLOCK};
use epochal_model::{ColumnId, FieldId, Mark, Seq, Signature};
use std::ops::{Range, RangeInclusive};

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
    buffer: Vec<u8>,
}

/// The values that a column is tested for.
#[derive(Clone, Debug)]
pub struct Interval {
    /// A posting passes if any of its values is in this range,
    pub values: RangeInclusive<i64>,
    /// or, if this is set, if it has none.
    pub or_missing: bool,
}

impl Interval {
    /// Whether all rows within these bounds pass, or none does. `None` if some may and some may not.
    #[inline]
    pub fn judge(&self, Bounds { min, max, missing }: Bounds) -> Option<bool> {
        let overlaps = min.max(*self.values.start()) <= max.min(*self.values.end());
        let covers = *self.values.start() <= min && max <= *self.values.end();
        match missing {
            _ if !(overlaps || missing && self.or_missing) => Some(false),
            _ if covers && (self.or_missing || !missing) => Some(true),
            _ => None,
        }
    }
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
            buffer: Vec::new(),
        }
    }

    /// Turns to another superblock of the list.
    pub fn seek(&mut self, number: usize) {
        assert!(number * SUPERBLOCK < self.postings.blocks(), "the list has that superblock");
        if number != self.number {
            self.number = number;
            self.is_decoded = 0;
            self.are_signatures_read = Masks::NONE;
        }
    }

    /// Which of the list's superblocks it is.
    pub fn number(&self) -> usize {
        self.number
    }

    /// The numbers in the list of its blocks.
    #[inline]
    pub fn blocks(&self) -> Range<usize> {
        self.number * SUPERBLOCK..self.postings.blocks().min((self.number + 1) * SUPERBLOCK)
    }

    /// Its postings that are within a range of seqs, and in a range of the list's blocks.
    pub fn select(&mut self, blocks: Range<usize>, seqs: &Range<Seq>) -> Masks {
        let own = self.blocks();
        let mut selected = Masks::NONE;
        for block in own.start.max(blocks.start)..own.end.min(blocks.end) {
            selected.0[block - own.start] = mask::first(self.postings.places(block).len());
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
            let planes = || ones(bits).map(|bit| payload.signature_plane(number, bit as usize));
            planes().for_each(|plane| prefetch(&payload, plane, &wanted));
            return planes().fold(wanted, |wanted, plane| self.in_plane(&payload, plane, wanted));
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
        let plane = |payload: Payload<'a>| Some((payload, payload.mark_plane(self.number, mark.place())?));
        if let Some((payload, plane)) = self.postings.payload().and_then(plane) {
            return self.in_plane(&payload, plane, wanted);
        }
        let Some(marks) = self.part.numbers(ColumnId::MARKS) else { return Masks::NONE };
        let values = self.read_rows(marks, &wanted);
        wanted.filter(values.into_iter().map(|marks| marks.unwrap_or(0) & mark.bit() != 0))
    }

    /// Visits each block's bounds in a column, with its place. Memtables and short lists have only those of the part.
    #[inline]
    pub fn each_bounds(&self, numbers: Numbers<'a>, mut each: impl FnMut(usize, Bounds)) {
        let first = self.blocks().start;
        self.postings.each_bounds(numbers, self.blocks(), |block, bounds| each(block - first, bounds));
    }

    /// No frequency in each block is higher than this.
    pub fn max_frequencies(&self) -> [u32; SUPERBLOCK] {
        let mut highest = [0; SUPERBLOCK];
        self.postings.max_frequencies(self.blocks(), &mut highest);
        highest
    }

    /// What the bounds of the blocks tell of a column. It takes a few bytes for each block.
    pub fn skim(&self, numbers: Numbers<'a>, interval: &Interval, wanted: Masks) -> Verdict {
        let mut verdict = Verdict::at_most(wanted);
        match interval.judge(numbers.bounds()) {
            Some(true) => verdict.certain = wanted,
            Some(false) => verdict.possible = Masks::NONE,
            None if wanted.is_empty() => {}
            None => self.each_bounds(numbers, |place, bounds| match interval.judge(bounds) {
                Some(true) => verdict.certain.0[place] = wanted.0[place],
                Some(false) => verdict.possible.0[place] = 0,
                None => {}
            }),
        }
        verdict
    }

    /// Tests a column. Quantized codes leave a few postings open, and a column with several values in a row leaves many.
    pub fn within(&mut self, numbers: Numbers<'a>, interval: &Interval, wanted: Masks) -> Verdict {
        let skimmed = self.skim(numbers, interval, wanted);
        let open = skimmed.possible - skimmed.certain;
        if open.is_empty() || numbers.is_multi_valued() {
            return skimmed;
        }
        let Verdict { certain, possible } = self.within_by_codes(numbers, interval, open).unwrap_or_else(|| {
            let mut open = open;
            if let Some(extremes) = self.postings.extremes(numbers)
                && !(interval.or_missing && numbers.bounds().missing)
            {
                extremes.narrow(self.blocks(), &interval.values, &mut open.0);
            }
            let passes = |value: Option<i64>| value.map_or(interval.or_missing, |it| interval.values.contains(&it));
            Verdict::exactly(open.filter(self.read_rows(numbers, &open).into_iter().map(passes)))
        });
        Verdict { certain: certain | skimmed.certain, possible: possible | skimmed.certain }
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

    /// Appends their frequencies.
    pub fn append_frequencies(&self, wanted: &Masks, frequencies: &mut Vec<u32>) {
        let first = self.blocks().start;
        wanted.blocks().for_each(|(place, mask)| self.postings.frequencies(first + place, mask, frequencies));
    }

    /// Appends the postings' codes in a column, and tells whether the list has any. The code of a keyword is one more than
    /// its ordinal, and that of no value is 0.
    pub fn append_codes(&mut self, numbers: Numbers<'a>, wanted: &Masks, out: &mut Vec<u32>) -> bool {
        let slice = |payload: Payload<'a>| Some((payload, payload.codes(self.number, numbers.key())?));
        let Some((payload, slice)) = self.postings.payload().and_then(slice) else { return false };
        out.reserve(wanted.len());
        self.each_block(&payload, slice, wanted, |place, codes| match (slice.bytes_per_block, wanted.0[place]) {
            (BLOCK, mask) => mask::extend(out, mask, |at| codes[at].into()),
            (_, Mask::MAX) => out.extend(codes.as_chunks().0.iter().map(|&code| u32::from(u16::from_le_bytes(code)))),
            (_, mask) => mask::extend(out, mask, |at| u16::from_le_bytes(codes.as_chunks().0[at]).into()),
        });
        true
    }

    fn within_by_codes(&mut self, numbers: Numbers<'a>, interval: &Interval, wanted: Masks) -> Option<Verdict> {
        let payload = self.postings.payload()?;
        let slice = payload.codes(self.number, numbers.key())?;
        let CodeRanges { certain, possible } = numbers.encoding()?.codes(numbers.bounds(), &interval.values);
        let takes_missing = interval.or_missing && numbers.bounds().missing;
        let mut verdict = Verdict::exactly(Masks::NONE);
        self.each_block(&payload, slice, &wanted, |place, codes| {
            let missing = if takes_missing { codes_within(codes, &(0..1)) } else { 0 };
            let passing = wanted.0[place] & (missing | codes_within(codes, &possible));
            verdict.possible.0[place] = passing;
            verdict.certain.0[place] = match passing == 0 || certain == possible {
                true => passing,
                false => passing & (missing | codes_within(codes, &certain)),
            };
        });
        Some(verdict)
    }

    fn in_plane(&mut self, payload: &Payload<'a>, plane: Slice, mut wanted: Masks) -> Masks {
        let blocks = span(&wanted);
        let bytes = payload.file.read_into(plane.of_blocks(blocks.clone()), &mut self.buffer);
        for (mask, &bits) in wanted.0[blocks].iter_mut().zip(bytes.as_chunks().0) {
            *mask &= Mask::from_le_bytes(bits);
        }
        wanted
    }

    /// Shows the bytes that a slice has for each block with a wanted posting, with its place.
    #[inline]
    pub(super) fn each_block(
        &mut self,
        payload: &Payload<'a>,
        slice: Slice,
        wanted: &Masks,
        mut each: impl FnMut(usize, &[u8]),
    ) {
        let lines = slice.bytes_per_block / CONTENT_BYTES + 1;
        wanted.blocks().for_each(|(place, _)| payload.file.prefetch(slice.of_blocks(place..place).start, lines));
        let mut first = 0;
        for run in wanted.0.chunk_by(|&a, &b| (a == 0) == (b == 0)) {
            if run[0] != 0 {
                let bytes = payload.file.read_into(slice.of_blocks(first..first + run.len()), &mut self.buffer);
                bytes.chunks(slice.bytes_per_block).zip(first..).for_each(|(bytes, place)| each(place, bytes));
            }
            first += run.len();
        }
    }

    /// Each posting's value in a column where no row has several.
    fn read_rows(&mut self, numbers: Numbers<'a>, wanted: &Masks) -> Vec<Option<i64>> {
        let mut seqs = Vec::new();
        self.append_seqs(wanted, &mut seqs);
        let mut rows: Vec<RowId> = Vec::with_capacity(seqs.len());
        self.part.each_row(&seqs, |row| rows.push(row));
        let mut values = Vec::new();
        numbers.lowest(&rows, &mut values);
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
            let mut values = self.read_rows(column, &unread).into_iter();
            self.signatures.resize(len, 0);
            unread.each_place(|place| {
                self.signatures[place] = values.next().flatten().map_or(Signature::FULL.0, |bits| bits as u64);
            });
            self.are_signatures_read = self.are_signatures_read | unread;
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

/// The places from the first block with a wanted posting to the last.
#[inline]
fn span(wanted: &Masks) -> Range<usize> {
    let first = wanted.blocks().next().map_or(0, |(place, _)| place);
    first..wanted.blocks().next_back().map_or(0, |(place, _)| place + 1)
}

#[inline]
fn prefetch(payload: &Payload<'_>, plane: Slice, wanted: &Masks) {
    let range = plane.of_blocks(span(wanted));
    payload.file.prefetch(range.start, range.len() / CONTENT_BYTES + 1);
}

/// The postings of a block whose codes, of one byte or two, are in a range.
#[inline]
fn codes_within(codes: &[u8], range: &Range<u32>) -> Mask {
    let Some(last) = (range.len() as u32).checked_sub(1) else { return 0 };
    match <&[u8; BLOCK]>::try_from(codes) {
        Ok(codes) => mask::passing(codes, |code| code.wrapping_sub(range.start as u8) <= last as u8),
        Err(_) => {
            let codes: &[[u8; 2]; BLOCK] = codes.as_chunks().0.try_into().expect("a code has one byte or two");
            mask::passing(codes, |code| u16::from_le_bytes(code).wrapping_sub(range.start as u16) <= last as u16)
        }
    }
}
