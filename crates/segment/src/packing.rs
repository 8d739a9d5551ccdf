//! How a [lean](super::Style::Lean) segment says the same in fewer bits, for a shift or two on each read.
//!
//! - Its [records](super::rows) follow each other without a gap, and so begin at any bit.
//! - A [code](super::codes) of a few bits, such as that of a title's length, lies in the bits that a code of two bytes has to spare.
//! - Its [extremes](super::extremes) have seven bits for a place, and a code for a bound.

use super::codes::Encoding;
use super::lines::CONTENT_BYTES;
use super::rows::Layout;
use crate::column::ColumnKey;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Packing {
    pub record_bits: usize,
    pub shared_codes: Option<SharedCodes>,
}

/// Two columns whose codes are in the same two bytes. Those are where the first's would be by themselves.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SharedCodes {
    pub low: ColumnKey,
    pub high: ColumnKey,
    pub low_bits: u32,
}

/// Those bits of a stored number that are one column's code.
#[derive(Clone, Copy)]
pub struct CodeBits {
    pub shift: u32,
    pub mask: u16,
}

impl Packing {
    /// For records whose fields take so many bits.
    pub fn choose<'a>(columns: impl Iterator<Item = &'a Layout> + Clone, bits: usize, has_blobs: bool) -> Packing {
        // Wherever a record begins, one load must get any field, and two lines all of them.
        let are_narrow = bits + 7 <= 8 * CONTENT_BYTES && columns.clone().all(|it| it.field.mask.leading_zeros() >= 7);
        let record_bits = if are_narrow && !has_blobs { bits } else { bits.next_multiple_of(8) };
        Packing { record_bits, shared_codes: SharedCodes::choose(columns) }
    }
}

impl SharedCodes {
    fn choose<'a>(columns: impl Iterator<Item = &'a Layout> + Clone) -> Option<SharedCodes> {
        let narrowest = |bytes: usize| {
            let exact =
                columns.clone().filter(|it| matches!(it.encoding, Some(Encoding::Exact { width }) if width == bytes));
            exact.map(|it| ((it.bounds.max.abs_diff(it.bounds.min) + 1).ilog2() + 1, it.key)).min()
        };
        let ((low_bits, low), (high_bits, high)) = narrowest(2).zip(narrowest(1))?;
        (low_bits + high_bits <= u16::BITS).then_some(SharedCodes { low, high, low_bits })
    }

    /// `None` for any other column.
    #[inline]
    pub fn bits_of(self, key: ColumnKey) -> Option<CodeBits> {
        let low = (key == self.low).then(|| CodeBits { shift: 0, mask: (1 << self.low_bits) - 1 });
        low.or((key == self.high).then(|| CodeBits { shift: self.low_bits, mask: u16::MAX >> self.low_bits }))
    }
}

impl CodeBits {
    #[inline(always)]
    pub fn extract(self, stored: u16) -> u16 {
        stored >> (self.shift % u16::BITS) & self.mask
    }
}
