//! The values of one block of postings, as a *plane* for each bit (O'Neil and Quass, 1997).
//!
//! ```text
//! block = (postings that have a value) (lowest, highest) (a bit of parity for each plane, checksum) plane*
//! ```
//!
//! The planes begin with the highest bit in which any two values differ. A test takes all postings at once, and reads only the
//! planes that it needs: those of a signature's few bits, or the highest until every posting is on one side of a bound.

use crate::{BLOCK, Mask};
use epochal_segment::codec::{prefetch, prefetch_all};
use epochal_segment::damage::ensure_intact;
use epochal_segment::rank::ones;
use epochal_segment::{mask, transposed};
use std::ops::RangeInclusive;

const HEAD_WORDS: usize = 3;
/// So many planes decide most comparisons.
const USUAL_PLANES: usize = 12;
const HALF: usize = BLOCK / 2;
/// Flipping it makes numbers sort as unsigned ones.
const SIGN: u64 = 1 << 63;

/// What a value is tested for.
#[derive(Clone, Debug)]
pub enum ValueTest {
    Within(RangeInclusive<i64>),
    HasAllOf(u64),
}

impl ValueTest {
    #[inline]
    pub fn passes(&self, value: i64) -> bool {
        match self {
            ValueTest::Within(values) => (*values.start() <= value) & (value <= *values.end()),
            ValueTest::HasAllOf(bits) => value as u64 & bits == *bits,
        }
    }
}

pub struct SlicedBlock(Box<[Mask]>);

/// A verified copy of what precedes the planes. Its values have their signs flipped.
struct Head {
    present: Mask,
    min: u64,
    max: u64,
    parities: u64,
}

impl SlicedBlock {
    pub const MAX_BYTES: usize = (HEAD_WORDS + u64::BITS as usize) * size_of::<Mask>();

    pub fn new(values: &[Option<i64>; BLOCK]) -> SlicedBlock {
        let unsigned = || values.iter().flatten().map(|&value| value as u64 ^ SIGN);
        let (min, max) = (unsigned().min().unwrap_or(0), unsigned().max().unwrap_or(0));
        let [low, high] = [0, HALF].map(|first| {
            transposed(std::array::from_fn(|place| values[first + place].map_or(min, |value| value as u64 ^ SIGN)))
        });
        let plane = |bit: usize| joined(low[bit], high[bit]);
        let bits = 0..(u64::BITS - (min ^ max).leading_zeros()) as usize;
        let parities = bits.clone().fold(0, |all, bit| all | u64::from(plane(bit).count_ones() % 2) << bit);
        let (present, bounds) = (mask::passing(values, |value| value.is_some()), joined(min, max));
        let head = [present, bounds, joined(parities, folded(present ^ bounds) ^ parities)];
        SlicedBlock(head.into_iter().chain(bits.rev().map(plane)).collect())
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// Starts loading what a test is likely to read.
    #[inline]
    pub fn prefetch(&self, test: &ValueTest) {
        let ValueTest::HasAllOf(bits) = test else {
            return prefetch_all(&self.0[..self.0.len().min(HEAD_WORDS + USUAL_PLANES)]);
        };
        [0, HEAD_WORDS - 1].into_iter().for_each(|word| prefetch(&self.0, word));
        ones(bits & self.varying_bits()).for_each(|bit| prefetch(&self.0, self.0.len() - 1 - bit as usize));
    }

    /// Those of some postings whose values pass, and those that have none.
    pub fn test(&self, test: &ValueTest, wanted: Mask) -> (Mask, Mask) {
        let head = self.head();
        let present = wanted & head.present;
        let passing = match test {
            ValueTest::Within(values) => {
                let [low, high] = [values.start(), values.end()].map(|&value| value as u64 ^ SIGN);
                let from_low = low.checked_sub(1).map_or(present, |below| self.above(&head, below, present));
                from_low & !self.above(&head, high, from_low)
            }
            ValueTest::HasAllOf(bits) => {
                let flipped = |bit: u32| if 1 << bit == SIGN { Mask::MAX } else { 0 };
                let lacks_any = bits & !self.varying_bits() & !(head.min ^ SIGN) != 0;
                let left = if lacks_any { 0 } else { present };
                ones(bits & self.varying_bits()).fold(left, |left, bit| left & (self.plane(&head, bit) ^ flipped(bit)))
            }
        };
        (passing, wanted & !head.present)
    }

    /// Shows the values of some postings. It takes as long for one as for all.
    #[inline]
    pub fn each_value(&self, wanted: Mask, mut each: impl FnMut(Option<i64>)) {
        let (head, varying) = (self.head(), self.varying_bits());
        let mut halves = [[0; HALF]; 2];
        for bit in ones(varying) {
            let plane = self.plane(&head, bit);
            [halves[0][bit as usize], halves[1][bit as usize]] = [plane as u64, (plane >> HALF) as u64];
        }
        for (bits, first) in halves.map(transposed).iter().zip([0, HALF]) {
            let present = (head.present >> first) as u64;
            for place in ones((wanted >> first) as u64) {
                let value = (head.min & !varying | bits[place as usize % HALF]) ^ SIGN;
                each((present >> place & 1 == 1).then_some(value as i64));
            }
        }
    }

    /// Those of some postings whose values are above a bound.
    #[inline]
    fn above(&self, head: &Head, bound: u64, wanted: Mask) -> Mask {
        if bound < head.min {
            return wanted;
        } else if bound >= head.max {
            return 0;
        }
        // The bound is among the values, so it has the bits that they all share.
        let (mut above, mut equal) = (0, wanted);
        for bit in (0..self.varying_bits().count_ones()).rev() {
            if equal == 0 {
                break;
            }
            let (plane, own) = (self.plane(head, bit), Mask::from(bound >> bit & 1).wrapping_neg());
            above |= equal & plane & !own;
            equal &= !(plane ^ own);
        }
        above
    }

    /// Those that have planes.
    #[inline]
    fn varying_bits(&self) -> u64 {
        mask::first(self.0.len() - HEAD_WORDS) as u64
    }

    #[inline]
    fn head(&self) -> Head {
        let [present, bounds, checks] = *self.0.first_chunk().expect("every block has a head");
        ensure_intact(folded(present ^ bounds ^ checks) == 0, "a copy of a column's bounds");
        Head { present, min: bounds as u64, max: (bounds >> u64::BITS) as u64, parities: checks as u64 }
    }

    #[inline]
    fn plane(&self, head: &Head, bit: u32) -> Mask {
        let plane = self.0[self.0.len() - 1 - bit as usize];
        ensure_intact(u64::from(plane.count_ones() % 2) == head.parities >> bit & 1, "a copy of a column's values");
        plane
    }
}

#[inline]
fn joined(low: u64, high: u64) -> Mask {
    Mask::from(high) << u64::BITS | Mask::from(low)
}

#[inline]
fn folded(word: Mask) -> u64 {
    word as u64 ^ (word >> u64::BITS) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_test_agrees_with_one_of_each_value() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..3000 {
            let base = [0, -3, i64::MIN, i64::MAX - 5, rng.i64(..)][rng.usize(..5)];
            let (shift, missing) = (rng.u32(..=64), [0.0, 0.1, 1.0][rng.usize(..3)]);
            let value = |rng: &mut fastrand::Rng| base.wrapping_add_unsigned(rng.u64(..).unbounded_shr(shift));
            let values: [_; BLOCK] = std::array::from_fn(|_| Some(value(&mut rng)).filter(|_| rng.f64() >= missing));
            let block = SlicedBlock::new(&values);
            for _ in 0..20 {
                let [low, high] = [(); 2].map(|()| match rng.u8(..6) {
                    0 => [i64::MIN, i64::MAX][rng.usize(..2)],
                    1 => value(&mut rng),
                    _ => values[rng.usize(..BLOCK)].unwrap_or(0).saturating_add(rng.i64(-1..=1)),
                });
                let bits =
                    (0..rng.u8(..4)).fold(0, |bits, _| bits | 1 << [63, rng.u8(..64), rng.u8(..4)][rng.usize(..3)]);
                let wanted = [Mask::MAX, rng.u128(..)][rng.usize(..2)];
                let mut shown = Vec::new();
                block.each_value(wanted, |value| shown.push(value));
                assert!(shown.into_iter().eq(mask::places(wanted).map(|place| values[place])));
                for test in [ValueTest::Within(low..=high), ValueTest::HasAllOf(bits)] {
                    let passing = mask::passing(&values, |value| value.is_some_and(|it| test.passes(it)));
                    let missing = mask::passing(&values, |value| value.is_none());
                    assert_eq!(block.test(&test, wanted), (wanted & passing, wanted & missing), "{test:?} {values:?}");
                }
            }
        }
    }

    #[test]
    fn a_flipped_bit_is_not_served() {
        let values = std::array::from_fn(|place| Some(place as i64));
        let (test, words) = (ValueTest::Within(7..=7), SlicedBlock::new(&values).0.len());
        for (word, bit) in (0..words).flat_map(|word| (0..Mask::BITS).map(move |bit| (word, bit))) {
            let mut block = SlicedBlock::new(&values);
            block.0[word] ^= 1 << bit;
            assert!(crate::Damage::catch(|| block.test(&test, Mask::MAX)).is_err());
            assert!(crate::Damage::catch(|| block.each_value(1, drop)).is_err());
        }
    }
}
