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
use super::lines::Lines;
use super::rows::{Cells, Layout, Rows};
use crate::codec::{fixed_at, put_fixed};
use crate::column::Bounds;
use crate::{BLOCK, Mask};
use std::cmp::Reverse;
use std::ops::{Range, RangeInclusive};

const PLACES: usize = 8;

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
    /// For some blocks, drops from their masks the postings that are known to have no value in a range.
    pub fn narrow(&self, blocks: Range<usize>, range: &RangeInclusive<i64>, masks: &mut [Mask]) {
        let column = self.layout.bounds;
        let width = self.layout.value_width();
        let stride = PLACES + width;
        for (is_highest, can_tell) in [(true, *range.start() > column.min), (false, *range.end() < column.max)] {
            if !can_tell {
                continue;
            }
            let start = self.start + if is_highest { 0 } else { self.blocks * stride };
            // A number is read by way of a whole word, and blocks always follow.
            self.file.read(start + blocks.start * stride..start + blocks.end * stride + size_of::<u64>(), |bytes| {
                for (mask, at) in masks[..blocks.len()].iter_mut().zip((0..).step_by(stride)) {
                    let bound = column.min.wrapping_add_unsigned(fixed_at(bytes, at + PLACES, width));
                    if *mask != 0 && if is_highest { bound < *range.start() } else { *range.end() < bound } {
                        *mask &=
                            bytes[at..at + PLACES].iter().fold(0, |ends, &place| ends | 1 << (place % BLOCK as u8));
                    }
                }
            });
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
        let (places, bound) = highest(fields.iter().copied());
        self.highest.extend(places);
        put_fixed(&mut self.highest, distance(bound), layout.value_width());

        // Upside down. A row with no value is at the bottom either way.
        let top = layout.field_from(max);
        let (places, bound) = highest(fields.iter().map(|&field| if missing && field == 0 { 0 } else { top - field }));
        self.lowest.extend(places);
        put_fixed(&mut self.lowest, distance(top - bound), layout.value_width());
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

/// The places of the highest of a block's values, and a number that no other is above.
///
/// Which values those are cannot be predicted, so nothing branches on them. The ninth highest of some runs' maxima is a floor
/// that nine values reach, and seldom over a dozen.
fn highest(block: impl Iterator<Item = u64>) -> ([u8; PLACES], u64) {
    const RUNS: usize = 16;
    let mut values = [0; BLOCK];
    values.iter_mut().zip(block).for_each(|(slot, value)| *slot = value);
    let runs = values.as_chunks::<{ BLOCK / RUNS }>().0;
    let mut maxima: [u64; RUNS] = std::array::from_fn(|run| runs[run].into_iter().fold(0, u64::max));
    maxima.sort_unstable();
    let floor = maxima[RUNS - PLACES - 1];

    let mut above = [0; BLOCK];
    let mut len = 0;
    for (place, &value) in values.iter().enumerate() {
        above[len % BLOCK] = place as u8;
        len += usize::from(value > floor);
    }
    let value_at = |place: u8| values[usize::from(place) % BLOCK];
    let mut bound = floor;
    if len > PLACES {
        above[..len].sort_unstable_by_key(|&place| Reverse(value_at(place)));
        bound = value_at(above[PLACES]);
    }
    (std::array::from_fn(|at| if at < len { above[at] } else { above[0] }), bound)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn the_bound_is_the_ninth_highest_value_and_all_above_it_are_named(
        values in proptest::collection::vec(0..300u64, 1..=BLOCK),
    ) {
        let (places, bound) = highest(values.iter().copied());
        let mut sorted = values.clone();
        sorted.sort_unstable_by_key(|&value| Reverse(value));
        assert_eq!(bound, sorted.get(PLACES).copied().unwrap_or(0));
        assert!(values.iter().zip(0..).all(|(&value, place)| value <= bound || places.contains(&place)));
    }
}
