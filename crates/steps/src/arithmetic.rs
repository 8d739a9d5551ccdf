//! Sums of the numbers in columns, and the buckets that they fall in.

use epochal_model::{Arithmetic, FieldKind, Stats, histogram_bucket, number};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The key of a range's or a histogram's bucket.
pub fn key_of(place: f64) -> i64 {
    // Adding zero makes a negative zero positive.
    number::from_f64(place + 0.0)
}

/// Whether one of a row's numbers, which ascend, is from one value up to another.
#[inline]
pub fn has_value_in(kind: FieldKind, row: &[i64], (from, to): (f64, f64)) -> bool {
    let value = |encoded: &i64| number::decode(kind, *encoded);
    row.get(row.partition_point(|it| value(it) < from)).is_some_and(|first| from <= value(first) && value(first) < to)
}

/// Visits the key of each bucket that a row with these ascending numbers counts in. Statistics have none.
#[inline]
pub fn each_key(kind: FieldKind, arithmetic: &Arithmetic, row: &[i64], mut each: impl FnMut(i64)) {
    let values = row.iter().map(|&encoded| number::decode(kind, encoded));
    let mut last = None;
    let mut once = |place: f64| {
        if last.replace(key_of(place)) != Some(key_of(place)) {
            each(key_of(place));
        }
    };
    match *arithmetic {
        Arithmetic::Ranges(ref ranges) => (0_u32..)
            .zip(ranges)
            .filter(|(_, it)| has_value_in(kind, row, **it))
            .for_each(|(place, _)| once(place.into())),
        Arithmetic::Histogram { width, offset } => {
            values.for_each(|it| once(histogram_bucket(width, offset, None, it)))
        }
        Arithmetic::RoundedHistogram { width, offset, precision } => {
            values.for_each(|it| once(histogram_bucket(width, offset, Some(precision), it)))
        }
        Arithmetic::Intervals(ref starts) => {
            let places = values.filter_map(|it| starts.partition_point(|&start| start <= it).checked_sub(1));
            places.for_each(|place| once(place as f64))
        }
        Arithmetic::Frequencies => values.for_each(|it| each(key_of(it))),
        Arithmetic::Stats => {}
    }
}

/// The makings of [`Stats`].
///
/// Which step finds which match depends on the plan and on the replicas that answer, and floating-point addition
/// depends on its order. So that equal requests get equal answers, nothing is rounded until all is added.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    count: u64,
    min: f64,
    max: f64,
    /// For each power of two, the sum of the whole numbers that it multiplies.
    sums: BTreeMap<i32, i128>,
}

impl Default for Summary {
    fn default() -> Summary {
        Summary { count: 0, min: f64::INFINITY, max: f64::NEG_INFINITY, sums: BTreeMap::new() }
    }
}

impl Summary {
    /// Takes in an encoded number.
    #[inline]
    pub fn add(&mut self, kind: FieldKind, encoded: i64) {
        let value = number::decode(kind, encoded);
        self.count += 1;
        self.min = self.min.min(value);
        self.max = self.max.max(value);
        let (power, whole) = if matches!(kind, FieldKind::Float | FieldKind::Double) {
            const SCALE: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;
            let (fraction, power) = libm::frexp(value);
            (power - f64::MANTISSA_DIGITS as i32, i128::from((fraction * SCALE) as i64))
        } else if kind == FieldKind::UnsignedLong {
            (0, number::to_u64(encoded).into())
        } else {
            (0, encoded.into())
        };
        *self.sums.entry(power).or_default() += whole;
    }

    pub fn merge(&mut self, other: Summary) {
        self.count = self.count.saturating_add(other.count);
        self.min = self.min.min(other.min);
        self.max = self.max.max(other.max);
        for (power, theirs) in other.sums {
            let ours = self.sums.entry(power).or_default();
            *ours = ours.saturating_add(theirs);
        }
    }

    pub fn stats(&self) -> Option<Stats> {
        let scaled = |shift: i32| {
            self.sums.iter().fold(0.0, |sum, (&power, &whole)| sum + libm::ldexp(whole as f64, power - shift))
        };
        // Parts of it may overflow, even both ways, where the whole does not.
        const SHIFT: i32 = i128::BITS as i32;
        let sum = Some(scaled(0)).filter(|sum| sum.is_finite()).unwrap_or_else(|| libm::ldexp(scaled(SHIFT), SHIFT));
        (self.count > 0).then_some(Stats { count: self.count, min: self.min, max: self.max, sum })
    }
}

#[test]
fn a_sum_of_floats_does_not_depend_on_their_order() {
    let sum = |values: [f64; 5]| {
        let mut all = Summary::default();
        for value in values {
            let mut one = Summary::default();
            one.add(FieldKind::Double, number::from_f64(value));
            all.merge(one);
        }
        all.stats().unwrap().sum
    };
    assert_eq!([sum([1e17, 0.25, -1e17, 0.0, -3.5]), sum([-3.5, -1e17, 1e17, 0.25, 0.0])], [-3.25; 2]);
}

#[test]
fn a_sum_overflows_only_if_the_whole_of_it_does() {
    let half = libm::ldexp(1.0, 1022);
    let sum = |gains: usize, losses: usize| {
        let mut all = Summary::default();
        let values = std::iter::repeat_n(2.0 * half, gains).chain(std::iter::repeat_n(-half, losses));
        values.for_each(|value| all.add(FieldKind::Double, number::from_f64(value)));
        all.stats().unwrap().sum
    };
    assert_eq!([sum(2, 5), sum(5, 5), sum(2, 9)], [-half, f64::INFINITY, f64::NEG_INFINITY]);
}
