//! Tests and reads the values that a list's postings have in a column.
//!
//! A column is judged by the bounds of the whole part, then by those of each block, and then by the codes in the list's
//! payload. A list without codes has the extremes of its blocks. What those leave open is read from a covering list's own
//! records, and otherwise from the rows.

use super::{Numbers, Sieve};
use crate::memtable::sliced_block::ValueTest;
use crate::{BLOCK, Mask};
use epochal_segment::column::Bounds;
use epochal_segment::mask::{self, Masks, Verdict};
use epochal_segment::rank::ones;
use epochal_segment::{Buffer, CONTENT_BYTES, CodeBits, CodeRanges, ListBounds, Payload, Stride, each_item};
use std::ops::{Range, RangeInclusive};
use wide::bytemuck::cast;
use wide::{i8x16, u16x8};

/// How many postings ahead the cache miss of a code is started.
const AHEAD: usize = 32;
/// Of so many blocks or more, the bounds of a few tell whether those of the others are worth reading.
const MIN_BLOCKS_TO_SAMPLE: usize = 256;
const SAMPLED_BLOCKS: usize = 8;
/// How many superblocks ahead the cache misses of their blocks' bounds are started.
const SUPERBLOCKS_AHEAD: usize = 10;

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

/// Where a list has one column's codes.
#[derive(Clone, Copy)]
pub(super) struct Codes<'a> {
    payload: Payload<'a>,
    stride: Stride,
}

impl<'a> Sieve<'a> {
    /// Drops the blocks whose bounds show that none of their postings passes. It takes a few bytes for each block.
    pub fn skim(&self, numbers: Numbers<'a>, interval: &Interval, wanted: Masks) -> Masks {
        let of_part = numbers.bounds();
        match self.postings.block_bounds(numbers) {
            _ if !interval.may_pass(of_part) => Masks::NONE,
            Some(bounds) if !interval.must_pass(of_part) => {
                let mut kept = Masks::like(&wanted);
                bounds.each_of(&wanted, |block, mask, it| kept.push(block, mask & all_if(interval.may_pass(it))));
                kept
            }
            _ => wanted,
        }
    }

    /// The same for all the postings of some ascending ranges of blocks, each within a superblock. `None` unless the list has bounds.
    pub fn skim_blocks(
        &self,
        numbers: Numbers<'a>,
        interval: &Interval,
        ranges: impl Iterator<Item = Range<usize>> + Clone,
    ) -> Option<Masks> {
        let bounds = self.postings.block_bounds(numbers)?;
        let (mut kept, mut ahead, mut buffer) = (Masks::NONE, ranges.clone(), Buffer::EMPTY);
        ahead.by_ref().take(SUPERBLOCKS_AHEAD).for_each(|blocks| bounds.prefetch(blocks));
        for blocks in ranges {
            ahead.next().into_iter().for_each(|blocks| bounds.prefetch(blocks));
            let passing = ones(bounds.passing(blocks.clone(), &mut buffer, |it| interval.may_pass(it)));
            for block in passing.map(|at| blocks.start + at as usize) {
                kept.push(block, mask::first(self.postings.places(block).len()));
            }
        }
        Some(kept)
    }

    /// Those that may pass, of postings that have been skimmed. Their blocks' bounds are not read again.
    pub fn possibly_within(&self, numbers: Numbers<'a>, interval: &Interval, wanted: Masks) -> Masks {
        let is_open = interval.may_pass(numbers.bounds()) && !interval.must_pass(numbers.bounds());
        let codes = self.codes(numbers).filter(|_| is_open && !numbers.is_multi_valued());
        let Some((codes, possible)) = codes.zip(numbers.possible_codes(&interval.values)) else {
            return self.within(numbers, interval, wanted).possible;
        };
        let takes_missing = interval.or_missing && numbers.bounds().missing;
        codes.within(&CodeRanges { certain: possible.clone(), possible }, takes_missing, &wanted).possible
    }

    /// Tests a column. Quantized codes leave a few postings open, and a column with several values in a row leaves many.
    pub fn within(&self, numbers: Numbers<'a>, interval: &Interval, mut wanted: Masks) -> Verdict {
        let of_part = numbers.bounds();
        if wanted.is_empty() || !interval.may_pass(of_part) {
            return Verdict::default();
        } else if interval.must_pass(of_part) {
            return Verdict::exactly(wanted);
        }
        let codes = self.codes(numbers).filter(|_| !numbers.is_multi_valued());
        // For a few postings, their own codes are fewer bytes than the bounds.
        let bounds = self.postings.block_bounds(numbers).filter(|_| !codes.is_some_and(|it| it.are_sparse(&wanted)));
        let mut certain = Masks::NONE;
        // Unless values go with seqs, as dates do, or few pass, they decide nothing, and the codes have to be read after all.
        let are_of_use = |bounds: &ListBounds| {
            let (mut sample, mut decided) = (Masks::NONE, 0);
            wanted
                .blocks()
                .step_by(wanted.blocks().len() / SAMPLED_BLOCKS)
                .for_each(|(at, mask)| sample.push(at, mask));
            bounds
                .each_of(&sample, |_, _, it| decided += usize::from(!interval.may_pass(it) || interval.must_pass(it)));
            decided > 0
        };
        let bounds =
            bounds.filter(|it| codes.is_none() || wanted.blocks().len() < MIN_BLOCKS_TO_SAMPLE || are_of_use(it));
        if let Some(bounds) = bounds {
            let mut open = Masks::like(&wanted);
            bounds.each_of(&wanted, |block, mask, bounds| match mask & all_if(interval.may_pass(bounds)) {
                mask if interval.must_pass(bounds) => certain.push(block, mask),
                mask => open.push(block, mask),
            });
            wanted = open;
        }
        let Verdict { possible, open } = match codes {
            _ if wanted.is_empty() || numbers.is_multi_valued() => Verdict::at_most(wanted),
            Some(codes) => codes.test(numbers, interval, &wanted),
            None => Verdict::exactly(self.within_by_rows(numbers, interval, wanted)),
        };
        Verdict { possible: certain | possible, open }
    }

    /// The postings that pass, in a column where no row has several values. Only what the codes leave open has its values read.
    pub fn exactly_within(&self, numbers: Numbers<'a>, interval: &Interval, wanted: Masks) -> Masks {
        let Verdict { possible, open } = self.within(numbers, interval, wanted);
        if open.is_empty() {
            return possible;
        }
        let passing = self.within_by_rows(numbers, interval, open.clone());
        possible - &(open - &passing)
    }

    /// Adds to the count of each of some ranges the postings whose values are in it. The list must have the column's codes.
    pub fn count_within(
        &self,
        numbers: Numbers<'a>,
        ranges: &[RangeInclusive<i64>],
        wanted: &Masks,
        counts: &mut [u32],
    ) {
        let (codes, encoding) = self.codes(numbers).zip(numbers.encoding()).expect("the list has these codes");
        let coded = Vec::from_iter(ranges.iter().map(|range| encoding.codes(numbers.bounds(), &numbers.snap(range))));
        let mut open = Masks::like(wanted);
        if codes.are_sparse(wanted) {
            let is_open = |code: &u32| coded.iter().any(|it| it.possible.contains(code) & !it.certain.contains(code));
            let mut few = Vec::new();
            codes.append(wanted, &mut few);
            open = wanted.filter(few.iter().map(is_open));
            for code in few.iter().filter(|code| !is_open(code)) {
                counts.iter_mut().zip(&coded).for_each(|(count, it)| *count += u32::from(it.certain.contains(code)));
            }
        } else {
            let ends =
                coded.iter().flat_map(|it| [it.possible.start..it.certain.start, it.certain.end..it.possible.end]);
            let mut edges = Vec::from_iter(ends.filter(|codes| !codes.is_empty()));
            edges.dedup();
            let bits = codes.bits();
            codes.each_stored_block(wanted, |block, mask, codes| {
                let on_edges = edges.iter().fold(0, |all, edge| all | codes_within(codes, bits, edge));
                open.push(block, mask & on_edges);
                for (count, CodeRanges { certain, .. }) in counts.iter_mut().zip(&coded) {
                    *count += (mask & !on_edges & codes_within(codes, bits, certain)).count_ones();
                }
            });
        }
        for value in self.read_rows(numbers, &open).into_iter().flatten() {
            counts.iter_mut().zip(ranges).for_each(|(count, range)| *count += u32::from(range.contains(&value)));
        }
    }

    /// The postings with the highest codes in a column, or the lowest: as few as are at least so many. `None` unless the list has
    /// codes of one byte.
    pub fn leading(&self, numbers: Numbers<'a>, highest: bool, wanted: &Masks, at_least: usize) -> Option<Masks> {
        let codes = self.codes(numbers).filter(|_| numbers.has_codes_of_a_byte())?;
        let mut counts = [0; 1 << u8::BITS];
        self.count_codes(numbers, wanted, &mut counts);
        let mut taken = 0;
        let is_enough = |&code: &u32| {
            taken += counts[code as usize] as usize;
            taken >= at_least
        };
        let mut all = 1..1 << u8::BITS;
        let range = if highest { all.rfind(is_enough)?..1 << u8::BITS } else { 1..all.find(is_enough)? + 1 };
        Some(codes.within(&CodeRanges { certain: range.clone(), possible: range }, false, wanted).possible)
    }

    /// Appends the postings' values in a column where no row has several. No row is read if the list
    /// [covers](super::Postings::covers) it.
    pub fn append_values(&self, numbers: Numbers<'a>, wanted: &Masks, out: &mut Vec<Option<i64>>) {
        if self.postings.covers(numbers) {
            let mut places = Vec::new();
            wanted.append_places(&mut places);
            return self.part.append_values(&self.postings, numbers, &places, out);
        }
        let mut seqs = Vec::new();
        self.append_seqs(wanted, &mut seqs);
        out.extend(self.part.values_in_rows(numbers, &seqs));
    }

    /// Appends the postings' codes in a column, and tells whether the list has any. The code of a keyword is one more than
    /// its ordinal, and that of no value is 0.
    pub fn append_codes(&self, numbers: Numbers<'a>, wanted: &Masks, out: &mut Vec<u32>) -> bool {
        self.codes(numbers).inspect(|codes| codes.append(wanted, out)).is_some()
    }

    /// Starts loading those of the first few blocks.
    pub fn prefetch_codes(&self, numbers: Numbers<'a>, wanted: &Masks) {
        let Some(Codes { payload, stride }) = self.codes(numbers) else { return };
        for (block, mask) in wanted.blocks().take(AHEAD) {
            payload.file.prefetch_line(stride.first_bit((block * BLOCK) as u32 + mask.trailing_zeros()) / 8);
        }
    }

    #[inline]
    pub(super) fn codes(&self, numbers: Numbers<'a>) -> Option<Codes<'a>> {
        let payload = self.postings.payload()?;
        Some(Codes { payload, stride: payload.code_stride(numbers.key())? })
    }

    fn within_by_rows(&self, numbers: Numbers<'a>, interval: &Interval, mut open: Masks) -> Masks {
        if let Some(extremes) = self.postings.extremes(numbers)
            && !(interval.or_missing && numbers.bounds().missing)
        {
            extremes.narrow(&interval.values, &mut open);
        }
        let in_records = self.postings.values(numbers).filter(|_| !open.is_empty());
        if let Some(passing) = in_records.and_then(|it| it.within(&interval.values, interval.or_missing, &open)) {
            return passing;
        }
        let passes = |value: Option<i64>| value.map_or(interval.or_missing, |it| interval.values.contains(&it));
        let takes_missing = interval.or_missing && numbers.bounds().missing;
        if takes_missing || self.postings.covers(numbers) || !numbers.may_be_copied() {
            return self.test_rows(numbers, open, &ValueTest::Within(interval.values.clone()), interval.or_missing);
        }
        let (mut seqs, mut rows, mut values) = (Vec::new(), Vec::with_capacity(open.len()), Vec::new());
        self.append_seqs(&open, &mut seqs);
        self.part.each_row(&seqs, |row| rows.push(row));
        if let Some(near) = numbers.places_near(&rows, &interval.values) {
            rows = near.iter().map(|&place| rows[place as usize]).collect();
            open = open.pick(near.into_iter());
        }
        numbers.lowest(&rows, &mut values);
        open.filter(values.into_iter().map(passes))
    }
}

impl Codes<'_> {
    /// Whether a line for each posting is fewer lines than their blocks' codes take.
    pub fn are_sparse(&self, wanted: &Masks) -> bool {
        !wanted.has_over(wanted.blocks().len() * (self.stride.block_bytes() / CONTENT_BYTES))
    }

    /// Shows all the codes of each block that has a wanted posting.
    #[inline(always)]
    pub fn each_block(&self, wanted: &Masks, mut each: impl FnMut(usize, Mask, &[u8])) {
        let bytes = self.stride.block_bytes();
        let mut own_codes = [[0; 2]; BLOCK];
        let each = |block, mask, item: &[u8]| {
            let codes = self.stride.own_bits.map_or(&item[..bytes], |own| {
                let shared: &[[u8; 2]; BLOCK] = item.as_chunks().0.first_chunk().expect("each has two bytes");
                for (code, &both) in own_codes.iter_mut().zip(shared) {
                    *code = own.extract(u16::from_le_bytes(both)).to_le_bytes();
                }
                own_codes.as_flattened()
            });
            each(block, mask, codes)
        };
        self.each_stored_block(wanted, each);
    }

    /// The same as they are stored. Other bytes follow them.
    #[inline(always)]
    pub fn each_stored_block(&self, wanted: &Masks, each: impl FnMut(usize, Mask, &[u8])) {
        let bytes = self.stride.block_bytes();
        each_item(self.payload.file, wanted.entries(), bytes, |block| self.stride.of_block(block), each);
    }

    /// If two bytes are stored for each, those bits that are the code.
    pub fn bits(&self) -> Option<CodeBits> {
        (self.stride.bits > 8).then(|| self.stride.own_bits.unwrap_or(CodeBits { shift: 0, mask: u16::MAX }))
    }

    pub fn append(&self, wanted: &Masks, out: &mut Vec<u32>) {
        let (file, start) = (self.payload.file, out.len());
        if !self.are_sparse(wanted) {
            out.reserve(wanted.len());
            return self.each_block(wanted, |_, mask, codes| match codes.len() {
                BLOCK => mask::extend(out, mask, |at| codes[at].into()),
                _ => mask::extend(out, mask, |at| u16::from_le_bytes(codes.as_chunks().0[at]).into()),
            });
        }
        wanted.append_places(out);
        let (places, position) = (&mut out[start..], |place: u32| self.stride.first_bit(place) / 8);
        places.iter().take(AHEAD).for_each(|&place| file.prefetch_line(position(place)));
        for at in 0..places.len() {
            places.get(at + AHEAD).inspect(|&&place| file.prefetch_line(position(place)));
            places[at] = self.stride.code_in(file.number(position(places[at]), self.stride.bits / 8));
        }
    }

    fn test(&self, numbers: Numbers, interval: &Interval, wanted: &Masks) -> Verdict {
        let encoding = numbers.encoding().expect("a column with codes has an encoding");
        let ranges = encoding.codes(numbers.bounds(), &numbers.snap(&interval.values));
        self.within(&ranges, interval.or_missing && numbers.bounds().missing, wanted)
    }

    fn within(&self, CodeRanges { certain, possible }: &CodeRanges, takes_missing: bool, wanted: &Masks) -> Verdict {
        if self.are_sparse(wanted) {
            let mut codes = Vec::new();
            self.append(wanted, &mut codes);
            let passes = |&code: &u32| possible.contains(&code) | takes_missing & (code == 0);
            let is_open = |code: &u32| possible.contains(code) & !certain.contains(code);
            let open = if codes.iter().any(is_open) { wanted.filter(codes.iter().map(is_open)) } else { Masks::NONE };
            return Verdict { possible: wanted.filter(codes.iter().map(passes)), open };
        }
        let mut verdict = Verdict::exactly(Masks::like(wanted));
        if let (8, false, false) = (self.stride.bits, takes_missing, possible.is_empty()) {
            let (all, sure) = (ByteRange::new(possible), Some(certain).filter(|it| !it.is_empty()).map(ByteRange::new));
            if certain == possible {
                self.each_stored_block(wanted, |block, mask, codes| {
                    verdict.possible.push(block, mask & all.test(codes))
                });
                return verdict;
            }
            verdict.open.reserve(wanted.blocks().len());
            self.each_stored_block(wanted, |block, mask, codes| {
                let passing = mask & all.test(codes);
                verdict.possible.push(block, passing);
                verdict.open.push(block, passing & !sure.map_or(0, |sure| sure.test(codes)));
            });
            return verdict;
        }
        let bits = self.bits();
        self.each_stored_block(wanted, |block, mask, codes| {
            let missing = if takes_missing { codes_within(codes, bits, &(0..1)) } else { 0 };
            let passing = mask & codes_within(codes, bits, possible);
            verdict.possible.push(block, passing | mask & missing);
            if certain != possible {
                verdict.open.push(block, passing & !codes_within(codes, bits, certain));
            }
        });
        verdict
    }
}

#[inline(always)]
fn all_if(is_so: bool) -> Mask {
    Mask::from(is_so).wrapping_neg()
}

/// Some codes of one byte. They are shifted to the top of the signed numbers, where one comparison tells them from the others.
#[derive(Clone, Copy)]
struct ByteRange {
    shift: i8x16,
    lowest: i8x16,
}

impl ByteRange {
    /// It must have some.
    #[inline]
    fn new(codes: &Range<u32>) -> ByteRange {
        let shift = i8::MAX.wrapping_sub((codes.end - 1) as i8);
        ByteRange { shift: i8x16::splat(shift), lowest: i8x16::splat((codes.start as i8).wrapping_add(shift)) }
    }

    /// The postings of a block that have one of them.
    #[inline(always)]
    fn test(self, codes: &[u8]) -> Mask {
        let codes: &[[u8; 16]; BLOCK / 16] = codes.as_chunks().0.first_chunk().expect("each has a byte");
        let outside = |&codes: &[u8; 16]| self.lowest.simd_gt(cast::<_, i8x16>(codes) + self.shift).to_bitmask();
        let half = |codes: &[[u8; 16]]| codes.iter().rfold(0, |all: u64, codes| all << 16 | u64::from(outside(codes)));
        !(Mask::from(half(&codes[4..])) << 64 | Mask::from(half(&codes[..4])))
    }
}

/// The postings of a block whose codes are in a range. Each is stored as a byte, or else as some bits of two.
#[inline(always)]
fn codes_within(stored: &[u8], bits: Option<CodeBits>, range: &Range<u32>) -> Mask {
    let end = range.end.min(u32::from(bits.map_or(u8::MAX.into(), |bits| bits.mask)) + 1);
    let Some(last) = end.checked_sub(range.start + 1) else { return 0 };
    let Some(CodeBits { shift, mask }) = bits else { return ByteRange::new(&(range.start..end)).test(stored) };
    let [start, last, mask] = [range.start as u16, last as u16, mask].map(|it| u16x8::splat(it << shift));
    let stored: &[[u8; 2]; BLOCK] = stored.as_chunks().0.first_chunk().expect("each posting has two bytes");
    let mut bytes = [0; BLOCK / 8];
    for (stored, out) in stored.as_chunks().0.iter().zip(&mut bytes) {
        let distances = (u16x8::from(stored.map(u16::from_le_bytes) as [u16; 8]) & mask) - start;
        *out = distances.min(last).simd_eq(distances).to_bitmask() as u8;
    }
    Mask::from_le_bytes(bytes)
}

#[test]
fn every_range_of_bytes_has_just_its_own_codes() {
    for first in [0, 128] {
        let codes: [u8; BLOCK] = std::array::from_fn(|place| first + place as u8);
        for range in (0..256).flat_map(|start| (start..=256).map(move |end| start..end)) {
            assert_eq!(codes_within(&codes, None, &range), mask::passing(&codes, |code| range.contains(&code.into())));
        }
    }
}

#[test]
fn a_code_in_some_bits_of_two_bytes_is_tested_as_if_it_were_alone() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let width = rng.u32(1..=u16::BITS);
        let bits = CodeBits { shift: rng.u32(..=u16::BITS - width), mask: u16::MAX >> (u16::BITS - width) };
        let stored: [u16; BLOCK] = std::array::from_fn(|_| rng.u16(..));
        let range = rng.u32(..2 << width)..rng.u32(..2 << width);
        let expected = mask::passing(&stored, |both| range.contains(&bits.extract(both).into()));
        assert_eq!(codes_within(stored.map(u16::to_le_bytes).as_flattened(), Some(bits), &range), expected);
    }
}
