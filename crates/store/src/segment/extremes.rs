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
use crate::{BLOCK, Mask};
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
    /// Those of the block so far, as distances from the column's minimum, with their places.
    values: Vec<(u64, u8)>,
    highest: Vec<u8>,
    lowest: Vec<u8>,
}

impl ExtremesWriter {
    #[inline]
    pub fn add(&mut self, layout: &Layout, place: usize, value: i64) {
        self.values.push((value.abs_diff(layout.bounds.min), place as u8));
    }

    pub fn end_block(&mut self, layout: &Layout) {
        let span = layout.bounds.max.abs_diff(layout.bounds.min);
        let (places, bound) = highest(self.values.iter().copied());
        self.highest.extend(places);
        put_fixed(&mut self.highest, bound, layout.value_width());
        let (places, bound) = highest(self.values.iter().map(|&(distance, place)| (span - distance, place)));
        self.lowest.extend(places);
        put_fixed(&mut self.lowest, span - bound, layout.value_width());
        self.values.clear();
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

/// The places of the highest values, and a number that no other is above.
fn highest(values: impl Iterator<Item = (u64, u8)>) -> ([u8; PLACES], u64) {
    // Descending. Few values get past the last, so this is about one comparison for each.
    let mut best = [(0, 0); PLACES + 1];
    for (value, place) in values {
        let mut at = PLACES;
        if value > best[at].0 {
            while at > 0 && value > best[at - 1].0 {
                best[at] = best[at - 1];
                at -= 1;
            }
            best[at] = (value, place);
        }
    }
    (std::array::from_fn(|at| best[at].1), best[PLACES].0)
}
