//! All the numbers of one row in a column, as they are stored.

use crate::{codec::fixed_at, packed_positions};
use epochal_model::{Position, PositionCode, TaggedWord};
use wide::u8x16;

/// A search of packed numbers takes so many bytes at a time, and so loads up to as many beyond them.
pub const OVERREAD: usize = 128;

/// By width, the bytes of such a stretch at which a whole number begins, and how many bytes those numbers have.
const STRETCHES: [(u128, usize); 9] = {
    let (mut stretches, mut width) = ([(0, 0); 9], 1);
    while width < stretches.len() {
        while stretches[width].1 + width <= OVERREAD {
            stretches[width] = (stretches[width].0 | 1 << stretches[width].1, stretches[width].1 + width);
        }
        width += 1;
    }
    stretches
};

/// One row's numbers.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub enum RowArray<'a> {
    Plain(&'a [i64]),
    /// Distances from `min`, of `width` bytes each. The last `OVERREAD` bytes mean nothing.
    Packed {
        bytes: &'a [u8],
        width: usize,
        min: i64,
    },
    /// A text's [positions](packed_positions), which are not read as numbers.
    Positions(&'a [u8]),
}

impl<'a> RowArray<'a> {
    /// In a column of positions, visits those of a word, in order. The row must have the word's posting.
    #[inline]
    pub fn each_position(self, word: TaggedWord, mut each: impl FnMut(Position)) {
        if let RowArray::Positions(bytes) = self {
            return packed_positions::each_position(bytes, word, each);
        }
        let Some((code, occurrences)) = self.split_first() else { return };
        let Some(code) = PositionCode::from_number(code) else { return };
        let at_start = code.occurrence(Position(0), code.tag(word));
        occurrences.each_ending_as(at_start, code.tag_bits(), |occurrence| each(code.position_of(occurrence)));
    }

    /// The first number, and the others.
    #[inline]
    pub fn split_first(self) -> Option<(i64, RowArray<'a>)> {
        match self {
            RowArray::Plain(numbers) => numbers.split_first().map(|(&first, rest)| (first, RowArray::Plain(rest))),
            RowArray::Packed { bytes, width, min } => (bytes.len() > OVERREAD).then(|| {
                let first = min.wrapping_add_unsigned(fixed_at(bytes, 0, width));
                (first, RowArray::Packed { bytes: &bytes[width..], width, min })
            }),
            RowArray::Positions(_) => None,
        }
    }

    /// Visits the numbers whose lowest so many bits, fewer than 64, are those of another. Few of the rest are unpacked.
    #[inline]
    fn each_ending_as(self, other: i64, bits: u32, mut each: impl FnMut(i64)) {
        let mask = !(-1_i64 << bits);
        let mut offer = |number: i64| {
            if (number ^ other) & mask == 0 {
                each(number);
            }
        };
        let (bytes, width, min) = match self {
            RowArray::Plain(numbers) => return numbers.iter().copied().for_each(offer),
            RowArray::Packed { bytes, width, min } => (bytes, width, min),
            RowArray::Positions(_) => return,
        };
        let (tested, wanted) = (u8x16::splat(mask as u8), u8x16::splat((other.wrapping_sub(min) & mask) as u8));
        let (mut rest, (beginnings, stride)) = (bytes, STRETCHES[width]);
        while rest.len() > OVERREAD {
            let fitting = |&sixteen: &[u8; 16]| (u8x16::from(sixteen) & tested).simd_eq(wanted).to_bitmask() as u16;
            let all = rest[..OVERREAD].as_chunks().0.iter().rfold(0, |all, it| all << 16 | u128::from(fitting(it)));
            let mut likely = all & beginnings & u128::MAX >> (2 * OVERREAD).saturating_sub(rest.len());
            while likely != 0 {
                offer(min.wrapping_add_unsigned(fixed_at(rest, likely.trailing_zeros() as usize, width)));
                likely &= likely - 1;
            }
            rest = &rest[stride..];
        }
    }
}

#[test]
fn packed_numbers_are_found_as_plain_ones_are() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let (width, min, bits) = (rng.usize(1..=8), rng.i64(..), rng.u32(1..20));
        let distances = Vec::from_iter((0..rng.usize(1..80)).map(|_| rng.u64(..) >> (64 - 8 * width)));
        let numbers = Vec::from_iter(distances.iter().map(|&it| min.wrapping_add_unsigned(it)));
        let mut bytes = Vec::from_iter(distances.iter().flat_map(|it| it.to_le_bytes().into_iter().take(width)));
        bytes.extend((0..OVERREAD).map(|_| rng.u8(..)));
        let other = numbers[rng.usize(..numbers.len())];
        let [packed, plain] =
            [RowArray::Packed { bytes: &bytes, width, min }, RowArray::Plain(&numbers)].map(|array| {
                let (first, rest) = array.split_first().unwrap();
                let mut found = vec![first];
                rest.each_ending_as(other, bits, |number| found.push(number));
                found
            });
        assert!(packed == plain && packed.contains(&other));
    }
}
