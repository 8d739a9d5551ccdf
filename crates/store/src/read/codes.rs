//! One block's values in one column, as they are kept beside its postings.
//!
//! ```text
//! codes = min:i64 max:i64 (some posting has no value):u8 rounding:u8 (bits for a code):u8 code*
//! ```
//!
//! A posting's *code* is 0 if it has no value, and otherwise grows with the value's distance from one end of the block's
//! range. Codes are packed in the layout of `BitPacker4x`, without the zeros at the end of a short block. All is in one
//! allocation, to cost one cache miss.

use crate::codec::{prefetch, u64_at};
use crate::{BLOCK, Mask, mask};
use bitpacking::{BitPacker, BitPacker4x};
use std::ops::RangeInclusive;

const HEADER: usize = 19;
/// Codes are [`roughly`] the distances from this end.
const FROM_MIN: u8 = 64;
const FROM_MAX: u8 = 65;

/// How much of each value is kept. The less it is, the more lists fit in the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Detail {
    /// All of it, unless a block's values are more than 31 bits apart.
    Full,
    /// Enough to tell a block's lowest few from the others, however they cluster.
    Lowest,
    /// The same for the highest.
    Highest,
    /// This byte, counting from the lowest.
    Byte(u8),
}

pub struct Codes(Box<[u8]>);

#[derive(Clone, Copy)]
struct Scale {
    min: i64,
    max: i64,
    missing: bool,
    /// [`FROM_MIN`], [`FROM_MAX`], or how many low bits are left out of a distance from the minimum.
    rounding: u8,
}

impl Scale {
    /// For a value within the range.
    #[inline]
    fn code(&self, value: i64) -> u32 {
        1 + match self.rounding {
            FROM_MIN => roughly(value.wrapping_sub(self.min) as u64),
            FROM_MAX => roughly(self.max.wrapping_sub(value) as u64),
            shift => (value.wrapping_sub(self.min) as u64 >> shift) as u32,
        }
    }
}

/// A floating-point number with four significant bits.
#[inline]
fn roughly(distance: u64) -> u32 {
    let exponent = (distance | 8).ilog2() - 3;
    8 * exponent + (distance >> exponent) as u32
}

/// One block's values, as they come from the rows.
pub struct Values {
    numbers: [i64; BLOCK],
    are_present: [bool; BLOCK],
    len: usize,
}

impl Values {
    pub const EMPTY: Values = Values { numbers: [0; BLOCK], are_present: [false; BLOCK], len: 0 };

    #[inline]
    pub fn fill(&mut self, values: impl ExactSizeIterator<Item = Option<i64>>) {
        self.len = values.len();
        for ((number, is_present), value) in self.numbers.iter_mut().zip(&mut self.are_present).zip(values) {
            (*number, *is_present) = (value.unwrap_or(0), value.is_some());
        }
    }
}

impl Codes {
    pub fn new(values: &mut Values, detail: Detail) -> Codes {
        let (numbers, are_present) = (&mut values.numbers[..values.len], &values.are_present[..values.len]);
        if let Detail::Byte(byte) = detail {
            numbers.iter_mut().for_each(|number| *number = number.unbounded_shr(8 * u32::from(byte)) & 0xff);
        }
        // With a stand-in for the missing values, the loops below need not ask about them.
        let missing = are_present.iter().fold(false, |missing, is_present| missing | !is_present);
        if missing {
            let stand_in = are_present.iter().position(|&is_present| is_present).map_or(0, |place| numbers[place]);
            numbers
                .iter_mut()
                .zip(are_present)
                .filter(|(_, is_present)| !**is_present)
                .for_each(|(it, _)| *it = stand_in);
        }
        let (min, max) = numbers.iter().fold((i64::MAX, i64::MIN), |(min, max), &it| (min.min(it), max.max(it)));
        let rounding = match detail {
            Detail::Lowest => FROM_MIN,
            Detail::Highest => FROM_MAX,
            _ => (u64::BITS - max.abs_diff(min).leading_zeros()).saturating_sub(31) as u8,
        };
        let scale = Scale { min, max, missing, rounding };

        let mut codes = [0; BLOCK];
        for ((code, &number), &is_present) in codes.iter_mut().zip(&*numbers).zip(are_present) {
            *code = scale.code(number) * u32::from(is_present);
        }
        let (bits, mut packed) =
            ((u32::BITS - (scale.code(min) | scale.code(max)).leading_zeros()) as u8, [0; 4 * BLOCK]);
        BitPacker4x::new().compress(&codes, &mut packed, bits);
        // Each of four lanes has every fourth code, and the lanes take turns by the 32-bit word.
        let used = 16 * (numbers.len().div_ceil(4) * usize::from(bits)).div_ceil(32);
        let parts = [&min.to_le_bytes()[..], &max.to_le_bytes(), &[missing.into(), rounding, bits], &packed[..used]];
        Codes(parts.concat().into())
    }

    /// The memory that it takes, with an average share of the allocator's rounding.
    pub fn bytes(&self) -> usize {
        self.0.len() + self.0.len() / 8
    }

    pub fn prefetch(&self) {
        (0..self.0.len() + 63).step_by(64).for_each(|line| prefetch(&self.0, line.min(self.0.len() - 1)));
    }

    /// See [`Inline::within`](super::Inline::within). Places beyond a short block may be set too.
    pub fn within(&self, range: &RangeInclusive<i64>, or_missing: bool) -> (Mask, bool) {
        let scale = self.scale();
        let (low, high) = (scale.min.max(*range.start()), scale.max.min(*range.end()));
        let with_missing = scale.missing && or_missing;
        if (low, high) == (scale.min, scale.max) && with_missing == scale.missing {
            return (Mask::MAX, true);
        } else if low > high && !with_missing {
            return (0, true);
        }
        let codes = self.unpack();
        let between = |low: u32, high: u32| passing(&codes, |code| code.wrapping_sub(low) <= high - low);
        let ends = (low <= high).then(|| (scale.code(low), scale.code(high)));
        let valued = ends.map_or(0, |(one, other)| between(one.min(other), one.max(other)));
        (valued | if with_missing { between(0, 0) } else { 0 }, scale.rounding == 0)
    }

    pub fn having(&self, bits: u8) -> Mask {
        let below_min = (self.scale().min as u32).wrapping_sub(1);
        passing(&self.unpack(), |code| (code != 0) & (code.wrapping_add(below_min) & u32::from(bits) != 0))
    }

    pub fn ordinals(&self) -> [u32; BLOCK] {
        let (min, mut codes) = (self.scale().min as u32, self.unpack());
        codes.iter_mut().for_each(|code| *code = if *code == 0 { 0 } else { *code + min });
        codes
    }

    fn scale(&self) -> Scale {
        let header = &self.0[..HEADER];
        Scale {
            min: u64_at(header, 0) as i64,
            max: u64_at(header, 8) as i64,
            missing: header[16] != 0,
            rounding: header[17],
        }
    }

    #[inline]
    fn unpack(&self) -> [u32; BLOCK] {
        let (bits, packed, mut codes) = (self.0[HEADER - 1], &self.0[HEADER..], [0; BLOCK]);
        if packed.len() == BitPacker4x::compressed_block_size(bits) {
            BitPacker4x::new().decompress(packed, &mut codes, bits);
        } else {
            let mut padded = [0; 4 * BLOCK];
            padded[..packed.len()].copy_from_slice(packed);
            BitPacker4x::new().decompress(&padded, &mut codes, bits);
        }
        codes
    }
}

/// It is written so that the compiler uses SIMD.
#[inline]
fn passing(codes: &[u32; BLOCK], passes: impl Fn(u32) -> bool) -> Mask {
    mask::of(&std::array::from_fn(|place| passes(codes[place])))
}
