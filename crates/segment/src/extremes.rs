//! The few highest and lowest values of each block, for lists that are too many to have codes, such as those of tags.
//!
//! ```text
//! extremes = (end*)*                      for each quantized column, an end for each block: the highest, then the lowest
//! end      = (place in the block:u8)*8 bound        the bound is a distance from the column's minimum
//! ```
//!
//! In a [packed](super::packing) segment, a place has seven bits, and the bound is a code.
//!
//! No other posting of the block is beyond the bound. A block's maximum rules it out only if none of its 128 postings is
//! competitive, which is seldom so. This spares fifteen rows in sixteen for as long as no more than eight are.

use super::codes::Encoding;
use super::items::each_item;
use super::lines::Lines;
use super::rows::{Cells, Layout, Rows};
use crate::codec::{fixed_at, put_fixed, u64_at};
use crate::column::Bounds;
use crate::{BLOCK, Mask, Masks, mask};
use std::ops::RangeInclusive;

const PLACES: usize = 8;
const LANES: usize = 16;

/// Whether a list of so many postings has them, unless it has codes.
pub fn are_kept(len: usize) -> bool {
    len > 2 * BLOCK
}

pub fn is_kept_for(layout: &Layout) -> bool {
    layout.bounded && matches!(layout.encoding, Some(Encoding::Quantiles(_)))
}

/// The columns that have them, each with the bytes of one end.
pub fn columns(rows: &Rows) -> impl Iterator<Item = (Cells<'_>, usize)> {
    let columns = rows.bounded_columns().filter(|cells| is_kept_for(cells.layout));
    columns.map(|cells| (cells, EndLayout::new(rows, cells.layout).bytes()))
}

/// How one column's ends are stored.
#[derive(Clone, Copy)]
pub struct EndLayout<'a> {
    column: &'a Layout,
    /// Set if they are packed.
    encoding: Option<&'a Encoding>,
}

impl<'a> EndLayout<'a> {
    pub fn new(rows: &Rows, column: &'a Layout) -> EndLayout<'a> {
        EndLayout { column, encoding: rows.packing.and(column.encoding.as_ref()) }
    }

    /// The eight places take as many bytes.
    fn place_bits(self) -> usize {
        if self.encoding.is_some() { BLOCK.ilog2() as usize } else { u8::BITS as usize }
    }

    fn bound_bytes(self) -> usize {
        self.encoding.map_or(self.column.value_width(), Encoding::width)
    }

    fn bytes(self) -> usize {
        self.place_bits() + self.bound_bytes()
    }

    /// What is stored for a bound. It never falls as the value rises, so if one is below another, so is its value.
    fn stored(self, value: i64) -> u64 {
        let bounds = self.column.bounds;
        let value = value.clamp(bounds.min, bounds.max);
        self.encoding.map_or(value.abs_diff(bounds.min), |encoding| encoding.code(bounds, value).into())
    }

    /// Appends an end, whose bound is given as a field.
    fn put(self, out: &mut Vec<u8>, places: [u8; PLACES], bound: u64) {
        let places = places.into_iter().rfold(0, |all, place| all << self.place_bits() | u64::from(place));
        put_fixed(out, places, self.place_bits());
        put_fixed(out, self.stored(self.column.value(bound).unwrap_or(i64::MIN)), self.bound_bytes());
    }
}

/// One column's extremes in one list.
pub struct Extremes<'a> {
    pub file: &'a Lines,
    pub layout: EndLayout<'a>,
    pub start: usize,
    pub blocks: usize,
}

impl Extremes<'_> {
    /// Drops the postings that are known to have no value in a range.
    pub fn narrow(&self, range: &RangeInclusive<i64>, postings: &mut Masks) {
        let column = self.layout.column.bounds;
        let (place_bits, width, stride) = (self.layout.place_bits(), self.layout.bound_bytes(), self.layout.bytes());
        let [from, to] = [*range.start(), *range.end()].map(|value| self.layout.stored(value));
        for (is_highest, can_tell) in [(true, *range.start() > column.min), (false, *range.end() < column.max)] {
            if !can_tell {
                continue;
            }
            let start = self.start + if is_highest { 0 } else { self.blocks * stride };
            let mut kept = Masks::like(postings);
            let judge = |block: usize, mut mask: Mask, end: &[u8]| {
                let (places, bound) = (u64_at(end, 0), fixed_at(end, place_bits, width));
                if if is_highest { bound < from } else { to < bound } {
                    mask &= (0..PLACES).fold(0, |ends, at| ends | 1 << ((places >> (at * place_bits)) % BLOCK as u64));
                }
                kept.push(block, mask);
            };
            each_item(self.file, postings.entries(), stride, |block| start + block * stride, judge);
            *postings = kept;
        }
    }
}

/// One column's extremes in the list that is being written.
#[derive(Default)]
pub struct ExtremesWriter {
    highest: Vec<u8>,
    lowest: Vec<u8>,
}

impl ExtremesWriter {
    /// Takes a block's fields.
    pub fn add_block(&mut self, ends: EndLayout<'_>, fields: &[u64]) {
        let Bounds { max, missing, .. } = ends.column.bounds;
        let top = ends.column.field_from(max);
        // Four fields are compared at once if they have 31 bits. To leave the lowest out only loosens the bound a little.
        let shift = (u64::BITS - top.leading_zeros()).saturating_sub(i32::BITS - 1);
        let widened = |bound: i32| top.min((bound as u64) << shift | ((1 << shift) - 1));
        let mut values = [0; BLOCK];

        values.iter_mut().zip(fields).for_each(|(value, &field)| *value = (field >> shift) as i32);
        let (places, bound) = highest(&values);
        ends.put(&mut self.highest, places, widened(bound));

        // Upside down. A row with no value is at the bottom either way.
        if shift == 0 && !missing {
            values[..fields.len()].iter_mut().for_each(|value| *value = top as i32 - *value);
        } else {
            for (value, &field) in values.iter_mut().zip(fields) {
                *value = if missing && field == 0 { 0 } else { ((top - field) >> shift) as i32 };
            }
        }
        let (places, bound) = highest(&values);
        ends.put(&mut self.lowest, places, top - widened(bound));
    }

    pub fn bytes(&self) -> usize {
        self.highest.len() + self.lowest.len()
    }

    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.highest);
        out.extend_from_slice(&self.lowest);
    }

    pub fn clear(&mut self) {
        self.highest.clear();
        self.lowest.clear();
    }
}

/// The places of the highest of a block's values, none of which is negative, and a number that no other is above.
///
/// Which values those are cannot be predicted, so they are found by counting and not by branching. The ninth highest of
/// sixteen lanes' maxima is a floor that nine values reach, and seldom over a dozen.
fn highest(values: &[i32; BLOCK]) -> ([u8; PLACES], i32) {
    let mut maxima = [0; LANES];
    for run in values.as_chunks::<LANES>().0 {
        maxima = std::array::from_fn(|lane| maxima[lane].max(run[lane]));
    }
    let mut bound = ninth_highest(&maxima);
    let mut above = mask::passing(values, |value| value > bound);
    while above.count_ones() as usize > PLACES {
        let mut some = [0; LANES];
        some.iter_mut().zip(mask::places(above)).for_each(|(slot, place)| *slot = values[place]);
        bound = ninth_highest(&some);
        above = mask::passing(values, |value| value > bound);
    }
    let mut places = mask::places(above);
    (std::array::from_fn(|_| places.next().unwrap_or(0) as u8), bound)
}

/// That is the lowest value that no more than eight are above.
#[inline]
fn ninth_highest(values: &[i32; LANES]) -> i32 {
    let mut higher = [0; LANES];
    for &other in values {
        higher = std::array::from_fn(|lane| higher[lane] + i32::from(other > values[lane]));
    }
    (0..LANES).map(|lane| if higher[lane] <= PLACES as i32 { values[lane] } else { i32::MAX }).fold(i32::MAX, i32::min)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn the_bound_is_the_ninth_highest_value_and_all_above_it_are_named(
        mut values in proptest::collection::vec(0..300, 1..=BLOCK),
        high_lanes in 0..LANES,
    ) {
        values.iter_mut().enumerate().filter(|(place, _)| place % LANES < high_lanes).for_each(|(_, it)| *it *= 9);
        values.resize(BLOCK, 0);
        let (places, bound) = highest(values.first_chunk().unwrap());
        assert!(values.iter().zip(0..).all(|(&value, place)| value <= bound || places.contains(&place)));
        values.sort_unstable();
        assert_eq!(bound, values[BLOCK - PLACES - 1]);
    }
}
