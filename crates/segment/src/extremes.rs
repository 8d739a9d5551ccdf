//! The few highest and lowest values of each block, for lists that are too many to have codes, such as those of tags.
//!
//! ```text
//! extremes = (end*)*                      for each quantized column, an end for each block: the highest, then the lowest
//! end      = (place in the block:u8)*8 bound        the bound is a distance from the column's minimum
//! ```
//!
//! No other posting of the block is beyond the bound. A block's maximum rules it out only if none of its 128 postings is
//! competitive, which is seldom so. This spares fifteen rows in sixteen for as long as no more than eight are.

use super::codes::Encoding;
use super::items::each_item;
use super::lines::Lines;
use super::rows::{Cells, Layout, Rows};
use crate::codec::{fixed_at, put_fixed};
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
    columns.map(|cells| (cells, PLACES + cells.layout.value_width()))
}

/// One column's extremes in one list.
pub struct Extremes<'a> {
    pub file: &'a Lines,
    pub layout: &'a Layout,
    pub start: usize,
    pub blocks: usize,
}

impl Extremes<'_> {
    /// Drops the postings that are known to have no value in a range.
    pub fn narrow(&self, range: &RangeInclusive<i64>, postings: &mut Masks) {
        let column = self.layout.bounds;
        let width = self.layout.value_width();
        let stride = PLACES + width;
        for (is_highest, can_tell) in [(true, *range.start() > column.min), (false, *range.end() < column.max)] {
            if !can_tell {
                continue;
            }
            let start = self.start + if is_highest { 0 } else { self.blocks * stride };
            let mut kept = Masks::like(postings);
            let judge = |block: usize, mut mask: Mask, end: &[u8]| {
                let bound = column.min.wrapping_add_unsigned(fixed_at(end, PLACES, width));
                if if is_highest { bound < *range.start() } else { *range.end() < bound } {
                    mask &= end[..PLACES].iter().fold(0, |ends, &place| ends | 1 << (place % BLOCK as u8));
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
    pub fn add_block(&mut self, layout: &Layout, fields: &[u64]) {
        let Bounds { min, max, missing } = layout.bounds;
        let distance = |field: u64| layout.value(field).map_or(0, |value| value.abs_diff(min));
        let top = layout.field_from(max);
        // Four fields are compared at once if they have 31 bits. To leave the lowest out only loosens the bound a little.
        let shift = (u64::BITS - top.leading_zeros()).saturating_sub(i32::BITS - 1);
        let widened = |bound: i32| top.min((bound as u64) << shift | ((1 << shift) - 1));
        let mut values = [0; BLOCK];

        values.iter_mut().zip(fields).for_each(|(value, &field)| *value = (field >> shift) as i32);
        let (places, bound) = highest(&values);
        self.highest.extend(places);
        put_fixed(&mut self.highest, distance(widened(bound)), layout.value_width());

        // Upside down. A row with no value is at the bottom either way.
        if shift == 0 && !missing {
            values[..fields.len()].iter_mut().for_each(|value| *value = top as i32 - *value);
        } else {
            for (value, &field) in values.iter_mut().zip(fields) {
                *value = if missing && field == 0 { 0 } else { ((top - field) >> shift) as i32 };
            }
        }
        let (places, bound) = highest(&values);
        self.lowest.extend(places);
        put_fixed(&mut self.lowest, distance(top - widened(bound)), layout.value_width());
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
