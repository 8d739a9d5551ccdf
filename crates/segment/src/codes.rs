//! Stands for a column's values by one or two bytes each, which is what long lists can afford beside their postings.
//!
//! Code 0 means that a row has no value, and the others ascend with the values. Keywords and numbers of a narrow range
//! have a code each. Other numbers are quantized, so their codes can rule a posting in or out, but may leave it open.

use super::rows::Layout;
use crate::column::{Bounds, ColumnKey};
use serde::{Deserialize, Serialize};
use std::hint::select_unpredictable;
use std::ops::{Range, RangeInclusive};

/// The values that one byte can tell apart.
const BYTE_CODES: usize = u8::MAX as usize;
/// See [`even_cuts`].
const EVEN_BITS: u32 = 6;

#[derive(Serialize, Deserialize)]
pub enum Encoding {
    /// One more than the distance from the column's minimum, in so many bytes.
    Exact { width: usize },
    /// The lowest value of each code. About as many rows have one code as another.
    Quantiles(Vec<i64>),
}

/// The codes whose values are all within some range, and those of which any may be.
pub struct CodeRanges {
    pub certain: Range<u32>,
    pub possible: Range<u32>,
}

impl Encoding {
    /// For a column in which no row has several values. There is none for too many keywords. If it is quantized, a code
    /// begins at each of the `cuts`.
    pub fn choose(key: ColumnKey, bounds: Bounds, cuts: &[i64], sample: impl FnOnce() -> Vec<i64>) -> Option<Encoding> {
        let span = bounds.max.abs_diff(bounds.min);
        match key {
            _ if span < BYTE_CODES as u64 => Some(Encoding::Exact { width: 1 }),
            ColumnKey::Keywords(_) => (span < u16::MAX.into()).then_some(Encoding::Exact { width: 2 }),
            _ => {
                let mut sample = sample();
                sample.sort_unstable();
                let codes = BYTE_CODES - cuts.len();
                let quantiles = (1..codes).filter_map(|code| sample.get(code * sample.len() / codes));
                let mut lowest: Vec<i64> = [bounds.min].iter().chain(quantiles).chain(cuts).copied().collect();
                lowest.sort_unstable();
                lowest.dedup();
                Some(Encoding::Quantiles(lowest))
            }
        }
    }

    pub fn width(&self) -> usize {
        match self {
            Encoding::Exact { width } => *width,
            Encoding::Quantiles(_) => 1,
        }
    }

    /// The greatest distance between two values of one code.
    pub fn widest(&self, column: Bounds) -> u64 {
        let Encoding::Quantiles(lowest) = self else { return 0 };
        let ranges = (1..=lowest.len() as u32).map(|code| self.values(column, code));
        ranges.map(|values| values.end().abs_diff(*values.start())).fold(0, u64::max)
    }

    /// For a value within the column's bounds.
    #[inline]
    pub fn code(&self, column: Bounds, value: i64) -> u32 {
        match self {
            Encoding::Exact { .. } => value.abs_diff(column.min) as u32 + 1,
            Encoding::Quantiles(lowest) => lowest.partition_point(|&lowest| lowest <= value) as u32,
        }
    }

    /// The values that a code may stand for. It is not 0.
    #[inline]
    pub fn values(&self, column: Bounds, code: u32) -> RangeInclusive<i64> {
        match self {
            Encoding::Exact { .. } => {
                let value = column.min.wrapping_add_unsigned(u64::from(code) - 1);
                value..=value
            }
            Encoding::Quantiles(lowest) => {
                lowest[code as usize - 1]..=lowest.get(code as usize).map_or(column.max, |next| next - 1)
            }
        }
    }

    pub fn codes(&self, column: Bounds, range: &RangeInclusive<i64>) -> CodeRanges {
        let low = column.min.max(*range.start());
        let high = column.max.min(*range.end());
        if low > high {
            return CodeRanges { certain: 0..0, possible: 0..0 };
        }
        let possible = self.code(column, low)..self.code(column, high) + 1;
        let shares_first = low > column.min && self.code(column, low - 1) == possible.start;
        let shares_last = high < column.max && self.code(column, high + 1) == possible.end - 1;
        let start = possible.start + u32::from(shares_first);
        CodeRanges { certain: start..start.max(possible.end - u32::from(shares_last)), possible }
    }
}

/// Values that cut a column's range into equal parts. With them, a code tells a value's first [`EVEN_BITS`] however skewed
/// the column is, so its [remainder](super::covered) is shorter by as many. They also tell the few highest prices apart.
pub fn even_cuts(Bounds { min, max, .. }: Bounds, divisor: u64) -> Vec<i64> {
    let steps = max.abs_diff(min) / divisor;
    let shift = (u64::BITS - steps.leading_zeros()).saturating_sub(EVEN_BITS);
    (1..=steps >> shift).map(|cut| min.wrapping_add_unsigned((cut << shift) * divisor)).collect()
}

/// Gives a column's codes straight from the fields of its records.
pub enum Coder {
    Exact {
        width: usize,
    },
    /// The lowest field of each code from 1 on, which are so many, and then the highest number.
    Quantiles(Box<[u64; BYTE_CODES + 1]>, usize),
}

impl Coder {
    pub fn new(layout: &Layout, encoding: &Encoding) -> Coder {
        match encoding {
            &Encoding::Exact { width } => Coder::Exact { width },
            Encoding::Quantiles(lowest) => {
                let field = |code: usize| lowest.get(code).map_or(u64::MAX, |&value| layout.field_from(value));
                Coder::Quantiles(Box::new(std::array::from_fn(field)), lowest.len())
            }
        }
    }

    /// The lowest field that has a quantized code.
    #[inline]
    pub fn lowest_field(&self, code: u8) -> u64 {
        let Coder::Quantiles(lowest, _) = self else { unreachable!("an exact code leaves no remainder") };
        code.checked_sub(1).map_or(0, |place| lowest[usize::from(place)])
    }

    /// Appends the code of each field.
    pub fn put(&self, layout: &Layout, fields: &[u64], out: &mut Vec<u8>) {
        let exact = |&field: &u64| layout.value(field).map_or(0, |value| value.abs_diff(layout.bounds.min) + 1);
        match self {
            Coder::Exact { width: 1 } => out.extend(fields.iter().map(|field| exact(field) as u8)),
            Coder::Exact { .. } => out.extend(fields.iter().flat_map(|field| (exact(field) as u16).to_le_bytes())),
            Coder::Quantiles(lowest, codes) => out.extend(fields.iter().map(|&field| {
                let halve = |code: usize, step: usize| {
                    select_unpredictable(lowest[(code + step - 1) % lowest.len()] <= field, code + step, code)
                };
                [128, 64, 32, 16, 8, 4, 2, 1].into_iter().fold(0, halve).min(*codes) as u8
            })),
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn codes_never_rule_a_value_in_or_out_wrongly(
        values in proptest::collection::vec(-400..400i64, 1..600),
        low in -420..420i64,
        high in -420..420i64,
        is_cut: bool,
    ) {
        let mut bounds = Bounds::EMPTY;
        values.iter().for_each(|&value| bounds.include(value));
        let sample = || values.iter().copied().step_by(3).collect();
        let cuts = if is_cut { even_cuts(bounds, 1) } else { Vec::new() };
        let encoding = Encoding::choose(ColumnKey::Expiry, bounds, &cuts, sample).unwrap();
        let CodeRanges { certain, possible } = encoding.codes(bounds, &(low..=high));
        for &value in &values {
            let code = encoding.code(bounds, value);
            let is_within = (low..=high).contains(&value);
            assert!((1..=255).contains(&code) && encoding.values(bounds, code).contains(&value));
            assert!(certain.contains(&code) <= is_within && is_within <= possible.contains(&code));
        }
    }
}
