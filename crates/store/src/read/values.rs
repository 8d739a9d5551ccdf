//! Tests and reads the values that a superblock's postings have in a column.
//!
//! A column is judged by the bounds of the whole part, then by those of each block, and then by the codes in the list's
//! payload. A list without codes has the extremes of its blocks. What those leave open is read from a covering list's own
//! records, and otherwise from the rows.

use super::{Numbers, Superblock};
use crate::column::Bounds;
use crate::mask::{self, Masks, Places, Verdict};
use crate::segment::{CONTENT_BYTES, CodeRanges, Payload, Slice};
use crate::{BLOCK, Mask, SUPERBLOCK};
use std::ops::{Range, RangeInclusive};
use wide::{u8x16, u16x8};

/// The values that a column is tested for.
#[derive(Clone, Debug)]
pub struct Interval {
    /// A posting passes if any of its values is in this range,
    pub values: RangeInclusive<i64>,
    /// or, if this is set, if it has none.
    pub or_missing: bool,
}

impl Interval {
    /// Whether some row within these bounds may pass.
    #[inline]
    fn may_pass(&self, Bounds { min, max, missing }: Bounds) -> bool {
        let overlaps = min.max(*self.values.start()) <= max.min(*self.values.end());
        overlaps | missing & self.or_missing
    }

    /// Whether all of them do, provided that some may.
    #[inline]
    fn must_pass(&self, Bounds { min, max, missing }: Bounds) -> bool {
        let covers = (*self.values.start() <= min) & (max <= *self.values.end());
        covers & (self.or_missing | !missing)
    }
}

impl<'a> Superblock<'a> {
    /// Visits each block's bounds in a column, with its place. Memtables and short lists have only those of the part.
    #[inline]
    pub fn each_bounds(&self, numbers: Numbers<'a>, mut each: impl FnMut(usize, Bounds)) {
        let first = self.blocks().start;
        self.bounds_read.set(self.bounds_read.get().or(Some(numbers)));
        self.postings.each_bounds(numbers, self.blocks(), |block, bounds| each(block - first, bounds));
    }

    /// Drops the blocks whose bounds show that none of their postings passes. It takes a few bytes for each block.
    pub fn skim(&self, numbers: Numbers<'a>, interval: &Interval, mut wanted: Masks) -> Masks {
        let (possible, _) = self.judge_blocks(numbers, interval);
        wanted.keep_blocks(possible);
        wanted
    }

    /// Tests a column. Quantized codes leave a few postings open, and a column with several values in a row leaves many.
    pub fn within(&mut self, numbers: Numbers<'a>, interval: &Interval, wanted: Masks) -> Verdict {
        let mut verdict = Verdict { certain: wanted, possible: wanted };
        let occupied = wanted.occupied();
        if occupied == 0 {
            return verdict;
        }
        let codes = self.codes(numbers).filter(|_| !numbers.is_multi_valued());
        // For a few postings, their own codes are fewer bytes than the bounds.
        if let Some((payload, slice)) = codes.filter(|&(_, slice)| is_sparse(slice, &wanted)) {
            self.narrow_by_codes(numbers, interval, (&payload, slice), &wanted, &mut verdict);
            if verdict.possible != verdict.certain {
                verdict.possible = self.skim(numbers, interval, verdict.possible);
            }
            return verdict;
        }

        let (possible, certain) = self.judge_blocks(numbers, interval);
        let mut open = wanted;
        open.keep_blocks(possible & !certain);
        verdict.possible.keep_blocks(possible);
        verdict.certain.keep_blocks(certain);
        if occupied & possible & !certain == 0 || numbers.is_multi_valued() {
            return verdict;
        }
        match codes {
            Some((payload, slice)) => self.narrow_by_codes(numbers, interval, (&payload, slice), &open, &mut verdict),
            None => verdict = Verdict::exactly(verdict.certain | self.within_by_rows(numbers, interval, open)),
        }
        verdict
    }

    /// The postings that pass, in a column where no row has several values. Only what the codes leave open has its values read.
    pub fn exactly_within(&mut self, numbers: Numbers<'a>, interval: &Interval, wanted: Masks) -> Masks {
        let Verdict { certain, possible } = self.within(numbers, interval, wanted);
        if possible == certain { certain } else { certain | self.within_by_rows(numbers, interval, possible - certain) }
    }

    /// Appends the postings' values in a column where no row has several. No row is read if the list
    /// [covers](super::Postings::covers) it.
    pub fn append_values(&mut self, numbers: Numbers<'a>, wanted: &Masks, out: &mut Vec<Option<i64>>) {
        if self.postings.covers(numbers) {
            let mut places = Vec::with_capacity(wanted.len());
            self.append_places(wanted, &mut places);
            return self.part.append_values(&self.postings, numbers, &places, out);
        }
        let mut seqs = Vec::new();
        self.append_seqs(wanted, &mut seqs);
        out.extend(self.part.values_in_rows(numbers, &seqs));
    }

    /// Appends the postings' codes in a column, and tells whether the list has any. The code of a keyword is one more than
    /// its ordinal, and that of no value is 0.
    pub fn append_codes(&mut self, numbers: Numbers<'a>, wanted: &Masks, out: &mut Vec<u32>) -> bool {
        let Some((payload, slice)) = self.codes(numbers) else { return false };
        out.reserve(wanted.len());
        if is_sparse(slice, wanted) {
            each_code(&payload, slice, wanted, |_, code| out.push(code));
            return true;
        }
        self.each_block(&payload, slice, wanted, |place, codes| match (slice.bytes_per_block, wanted.0[place]) {
            (BLOCK, mask) => mask::extend(out, mask, |at| codes[at].into()),
            (_, Mask::MAX) => out.extend(codes.as_chunks().0.iter().map(|&code| u32::from(u16::from_le_bytes(code)))),
            (_, mask) => mask::extend(out, mask, |at| u16::from_le_bytes(codes.as_chunks().0[at]).into()),
        });
        true
    }

    /// Where the list has a column's codes, if it has any.
    #[inline]
    pub(super) fn codes(&self, numbers: Numbers<'a>) -> Option<(Payload<'a>, Slice)> {
        let payload = self.postings.payload()?;
        Some((payload, payload.codes(self.number, numbers.key())?))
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
        let occupied = Places(wanted.occupied());
        if occupied.len() > SUPERBLOCK / 2 {
            self.note_read(slice);
        }
        for run in occupied.runs() {
            let range = slice.of_blocks(run);
            payload.file.prefetch(range.start, range.len() / CONTENT_BYTES + 1);
        }
        for run in occupied.runs() {
            let bytes = payload.file.read_into(slice.of_blocks(run.clone()), &mut self.buffer);
            bytes.chunks(slice.bytes_per_block).zip(run).for_each(|(bytes, place)| each(place, bytes));
        }
    }

    /// A bit for each block in which some posting may pass, and one for each in which all do.
    fn judge_blocks(&self, numbers: Numbers<'a>, interval: &Interval) -> (u32, u32) {
        let of_part = numbers.bounds();
        if !interval.may_pass(of_part) {
            return (0, 0);
        } else if interval.must_pass(of_part) {
            return (u32::MAX, u32::MAX);
        }
        let mut possible = 0;
        let mut certain = 0;
        self.each_bounds(numbers, |place, bounds| {
            possible |= u32::from(interval.may_pass(bounds)) << place;
            certain |= u32::from(interval.must_pass(bounds)) << place;
        });
        (possible, possible & certain)
    }

    /// Replaces the verdict on each block that has an open posting.
    fn narrow_by_codes(
        &mut self,
        numbers: Numbers<'a>,
        interval: &Interval,
        (payload, slice): (&Payload<'a>, Slice),
        open: &Masks,
        verdict: &mut Verdict,
    ) {
        let encoding = numbers.encoding().expect("a column with codes has an encoding");
        let CodeRanges { certain, possible } = encoding.codes(numbers.bounds(), &interval.values);
        let takes_missing = interval.or_missing && numbers.bounds().missing;
        if is_sparse(slice, open) {
            return each_code(payload, slice, open, |place, code| {
                let bit = 1 << (place % BLOCK);
                for (masks, codes) in [(&mut verdict.certain, &certain), (&mut verdict.possible, &possible)] {
                    let passes = codes.contains(&code) | takes_missing & (code == 0);
                    let mask = &mut masks.0[place / BLOCK];
                    *mask = *mask & !bit | if passes { bit } else { 0 };
                }
            });
        }
        self.each_block(payload, slice, open, |place, codes| {
            let missing = if takes_missing { codes_within(codes, &(0..1)) } else { 0 };
            let passing = open.0[place] & (missing | codes_within(codes, &possible));
            verdict.possible.0[place] = passing;
            verdict.certain.0[place] = match passing == 0 || certain == possible {
                true => passing,
                false => passing & (missing | codes_within(codes, &certain)),
            };
        });
    }

    fn within_by_rows(&mut self, numbers: Numbers<'a>, interval: &Interval, mut open: Masks) -> Masks {
        if let Some(extremes) = self.postings.extremes(numbers)
            && !(interval.or_missing && numbers.bounds().missing)
        {
            extremes.narrow(self.blocks(), &interval.values, &mut open.0);
        }
        let passes = |value: Option<i64>| value.map_or(interval.or_missing, |it| interval.values.contains(&it));
        self.test_rows(numbers, open, passes)
    }
}

/// Whether a line for each posting is fewer lines than their blocks' codes take.
#[inline]
fn is_sparse(slice: Slice, wanted: &Masks) -> bool {
    wanted.len() <= Places(wanted.occupied()).len() * (slice.bytes_per_block / CONTENT_BYTES)
}

/// Visits each posting's code, with its place in the superblock.
#[inline]
fn each_code(payload: &Payload<'_>, slice: Slice, wanted: &Masks, mut each: impl FnMut(usize, u32)) {
    let width = slice.bytes_per_block / BLOCK;
    wanted.each_place(|place| payload.file.prefetch(slice.start + place * width, 1));
    wanted.each_place(|place| each(place, payload.file.number(slice.start + place * width, width) as u32));
}

/// The postings of a block whose codes, of one byte or two, are in a range.
#[inline]
fn codes_within(codes: &[u8], range: &Range<u32>) -> Mask {
    let Some(last) = (range.len() as u32).checked_sub(1) else { return 0 };
    let mut bytes = [0; BLOCK / 8];
    if let Ok(codes) = <&[u8; BLOCK]>::try_from(codes) {
        for (&codes, out) in codes.as_chunks().0.iter().zip(bytes.as_chunks_mut().0) {
            let distances = u8x16::from(codes) - u8x16::splat(range.start as u8);
            *out = (distances.min(u8x16::splat(last as u8)).simd_eq(distances).to_bitmask() as u16).to_le_bytes();
        }
    } else {
        let codes: &[[u8; 2]; BLOCK] = codes.as_chunks().0.try_into().expect("a code has one byte or two");
        for (codes, out) in codes.as_chunks().0.iter().zip(&mut bytes) {
            let distances = u16x8::from(codes.map(u16::from_le_bytes) as [u16; 8]) - u16x8::splat(range.start as u16);
            *out = distances.min(u16x8::splat(last as u16)).simd_eq(distances).to_bitmask() as u8;
        }
    }
    Mask::from_le_bytes(bytes)
}
