//! Packs a run of ascending keys, by the gaps between them.
//!
//! ```text
//! run   = group*                                                    lowest bit first, and padded to a byte
//! group = (width:6 bits) (gap >> width, in unary)*8 (low bits)*8    the last may have fewer
//! ```
//!
//! This is a Rice code whose width each group chooses, since gaps within a feature are small and those between features large.

use crate::codec::u64_at;
use std::ops::{ControlFlow, Range};
use wide::bytemuck::cast;
use wide::{u8x16, u16x8};

pub const RUN_KEYS: usize = 128;
/// Unpacking loads whole words, and so up to this much beyond a run.
pub const OVERREAD: usize = size_of::<u64>();
pub const GROUP_KEYS: usize = 8;
const WIDTH_BITS: u32 = 6;
/// One load has so many, wherever they start. No key has more.
const WORD_BITS: u32 = 56;
/// Wherever they start, so many low bits lie in two bytes. The gaps of such a group then also add up to less than 16 bits.
const MAX_NARROW_WIDTH: usize = 9;

/// For each byte of a unary part, how many zeros come before each of its ones, at a byte each. After those is the number of all.
static ZEROS_BEFORE: [u64; 256] = {
    let (mut table, mut byte) = ([0; 256], 0usize);
    while byte < table.len() {
        let (mut counts, mut ones, mut bit) = ([byte.count_zeros() as u8 - (usize::BITS - u8::BITS) as u8; 8], 0, 0);
        while bit < 8 {
            if byte >> bit & 1 == 1 {
                counts[ones] = (bit - ones) as u8;
                ones += 1;
            }
            bit += 1;
        }
        table[byte] = u64::from_le_bytes(counts);
        byte += 1;
    }
    table
};

/// For each narrow width and first bit, the two bytes that have each key's low bits, and the factor that moves those to the top.
static LANES: [[([u8; 16], [u16; GROUP_KEYS]); 8]; MAX_NARROW_WIDTH + 1] = {
    let (mut table, mut at) = ([[([0; 16], [0; GROUP_KEYS]); 8]; MAX_NARROW_WIDTH + 1], 0);
    while at < table.len() * 8 * GROUP_KEYS {
        let (width, first, key) = (at / (8 * GROUP_KEYS), at / GROUP_KEYS % 8, at % GROUP_KEYS);
        let (bit, (bytes, factors)) = (first + key * width, &mut table[width][first]);
        (bytes[2 * key], bytes[2 * key + 1]) = ((bit / 8) as u8, (bit / 8 + 1) as u8);
        factors[key] = if width == 0 { 0 } else { 1 << (16 - width - bit % 8) };
        at += 1;
    }
    table
};

/// Appends a run of keys, of which the first is `lowest` or above.
#[inline]
pub fn put(out: &mut Vec<u8>, mut lowest: u64, keys: &[u64]) {
    let start = out.len();
    out.resize(start + (keys.len() + 2) * size_of::<u64>(), 0);
    let mut bits = BitWriter { bytes: &mut out[start..], at: 0, pending: 0, filled: 0 };
    let (groups, rest) = keys.as_chunks::<GROUP_KEYS>();
    groups.iter().for_each(|keys| put_group(&mut bits, &mut lowest, keys));
    if !rest.is_empty() {
        put_group(&mut bits, &mut lowest, rest);
    }
    let len = bits.at + usize::from(bits.filled > 0);
    out.truncate(start + len);
}

#[inline(always)]
fn put_group(bits: &mut BitWriter, lowest: &mut u64, keys: &[u64]) {
    let len = keys.len();
    let sum = keys[len - 1] + 1 - *lowest - len as u64;
    // The mean gap has one bit more, so the unary parts have under three bits for each.
    let width = ((sum / len as u64) | 1).ilog2();
    let (mut lows, mut unary, mut unary_bits) = ([0; GROUP_KEYS], 0, WIDTH_BITS);
    for (low, &key) in lows.iter_mut().zip(keys) {
        let gap = key - std::mem::replace(lowest, key + 1);
        *low = gap & ((1 << width) - 1);
        unary_bits += (gap >> width) as u32;
        unary |= 1 << unary_bits;
        unary_bits += 1;
    }
    bits.put(unary | u64::from(width), unary_bits);
    if len == GROUP_KEYS && 2 * width <= WORD_BITS {
        lows.as_chunks().0.iter().for_each(|[first, second]| bits.put(second << width | first, 2 * width));
    } else {
        lows[..len].iter().for_each(|&low| bits.put(low, width));
    }
}

/// Fills in the keys of the group that starts at a bit, and moves that past it.
#[inline(always)]
fn read_group(run: &[u8], bit: &mut usize, lowest: &mut u64, keys: &mut [u64]) {
    let bits_from = |bit: usize| u64_at(run, bit / 8) >> (bit % 8);
    let head = bits_from(*bit);
    let (width, mut unary) = (head as u32 % (1 << WIDTH_BITS), head >> WIDTH_BITS);
    let mut end = 0;
    // Each key first gets the sum of the high parts up to its own.
    for (key, place) in keys.iter_mut().zip(0..) {
        end = (unary | 1 << 63).trailing_zeros();
        *key = u64::from(end - place) << width;
        unary &= unary.wrapping_sub(1);
    }
    *bit += (WIDTH_BITS + end + 1) as usize;
    let highs = keys[keys.len() - 1];
    for key in keys {
        *lowest += bits_from(*bit) & ((1 << width) - 1);
        *key += *lowest;
        *lowest += 1;
        *bit += width as usize;
    }
    *lowest += highs;
}

/// Reads a whole group with all of its keys side by side, and gives how far each is above the lowest that it can have. `None` unless
/// it is narrow, and enough bytes follow it.
#[inline(always)]
fn read_narrow_group(run: &[u8], bit: &mut usize) -> Option<u16x8> {
    let head = u64_at(run, *bit / 8) >> (*bit % 8);
    let (width, unary) = (head as u32 % (1 << WIDTH_BITS), (head >> WIDTH_BITS) as u32);
    let lanes = LANES.get(width as usize)?;
    // A unary part lies within three bytes. Whatever follows its last one is shifted out.
    let of_byte = |byte: u32| {
        let ones_before = (unary & ((1 << (8 * byte)) - 1)).count_ones();
        ZEROS_BEFORE[usize::from((unary >> (8 * byte)) as u8)].unbounded_shl(8 * ones_before)
    };
    let highs = of_byte(0) + of_byte(1) + of_byte(2);
    let start = *bit + WIDTH_BITS as usize + GROUP_KEYS + (highs >> 56) as usize;
    let bytes = u8x16::from(*run.get(start / 8..)?.first_chunk::<16>()?);

    let (places, factors) = lanes[start % 8];
    let lows = (cast::<_, u16x8>(bytes.shuffle(places.into())) * u16x8::from(factors)) >> ((16 - width) % 16);
    let moved_up = |sums: u16x8, lanes: usize| {
        let places: [u8; 16] = std::array::from_fn(|place| place.checked_sub(2 * lanes).map_or(u8::MAX, |it| it as u8));
        cast::<_, u16x8>(cast::<_, u8x16>(sums).shuffle(places.into()))
    };
    let sums = [1, 2, 4].into_iter().fold(lows, |sums, lanes| sums + moved_up(sums, lanes));
    let highs = u16x8::from_u8x16_low(cast([highs, 0])) << width;
    *bit = start + GROUP_KEYS * width as usize;
    Some(sums + highs + u16x8::from([0, 1, 2, 3, 4, 5, 6, 7]))
}

/// Is shown the keys of a run that are in a range, by their distances from its start. That spans no more than 16 bits.
pub trait Found {
    /// Some keys that lie close together.
    fn many(&mut self, distances: [u16; GROUP_KEYS]);
    fn one(&mut self, distance: u16);
}

/// Shows those of a run's keys that are in a range. It has so many, of which the first is `lowest` or above.
#[inline(always)]
pub fn find_within(run: &[u8], keys: usize, mut lowest: u64, range: &Range<u64>, found: &mut impl Found) {
    let (mut bit, mut group, mut left) = (0, [0; GROUP_KEYS], keys);
    while left > 0 && lowest < range.end {
        let group = &mut group[..left.min(GROUP_KEYS)];
        left -= group.len();
        match (group.len() == GROUP_KEYS).then(|| read_narrow_group(run, &mut bit)).flatten() {
            Some(distances) => {
                let first = lowest;
                lowest += u64::from(distances.to_array()[GROUP_KEYS - 1]) + 1;
                if range.start <= first && lowest <= range.end {
                    found.many((distances + u16x8::splat((first - range.start) as u16)).to_array());
                    continue;
                } else if lowest <= range.start {
                    continue;
                }
                group
                    .iter_mut()
                    .zip(distances.to_array())
                    .for_each(|(key, distance)| *key = first + u64::from(distance));
            }
            // The loops of a whole group are unrolled.
            None if group.len() == GROUP_KEYS => read_group(run, &mut bit, &mut lowest, &mut group[..GROUP_KEYS]),
            None => read_group(run, &mut bit, &mut lowest, group),
        }
        if lowest > range.start {
            group.iter().filter(|key| range.contains(key)).for_each(|key| found.one((key - range.start) as u16));
        }
    }
}

/// Visits the groups of a run of so many keys, of which the first is `lowest` or above, and moves that past them. Returns the
/// run's bytes, unless it is cut short.
#[inline(always)]
pub fn each_group(
    run: &[u8],
    keys: usize,
    lowest: &mut u64,
    mut each: impl FnMut(&[u64]) -> ControlFlow<u64>,
) -> ControlFlow<u64, usize> {
    let (mut bit, mut group) = (0, [0; GROUP_KEYS]);
    for _ in 0..keys / GROUP_KEYS {
        match read_narrow_group(run, &mut bit) {
            Some(distances) => {
                group = distances.to_array().map(|distance| *lowest + u64::from(distance));
                *lowest = group[GROUP_KEYS - 1] + 1;
            }
            None => read_group(run, &mut bit, lowest, &mut group),
        }
        each(&group)?;
    }
    if let rest @ [_, ..] = &mut group[..keys % GROUP_KEYS] {
        read_group(run, &mut bit, lowest, rest);
        each(rest)?;
    }
    ControlFlow::Continue(bit.div_ceil(8))
}

struct BitWriter<'a> {
    bytes: &'a mut [u8],
    /// The byte that is being filled, what it has so far, and how many bits those are.
    at: usize,
    pending: u64,
    filled: u32,
}

impl BitWriter<'_> {
    #[inline(always)]
    fn put(&mut self, value: u64, bits: u32) {
        self.pending |= value << self.filled;
        self.bytes[self.at..][..size_of::<u64>()].copy_from_slice(&self.pending.to_le_bytes());
        self.filled += bits;
        self.at += self.filled as usize / 8;
        self.pending >>= self.filled & !7;
        self.filled %= 8;
    }
}

#[cfg(test)]
impl Found for Vec<u16> {
    fn many(&mut self, distances: [u16; GROUP_KEYS]) {
        self.extend(distances);
    }

    fn one(&mut self, distance: u16) {
        self.push(distance);
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn any_gaps_read_back(gaps in proptest::collection::vec((0..1u64 << 44, 0..45u32), 1..=RUN_KEYS), least_shift in 0..45u32) {
        let keys = Vec::from_iter(gaps.iter().scan(6, |last, (gap, shift)| {
            *last += 1 + (gap >> least_shift.max(*shift));
            Some(*last)
        }));
        let (mut run, mut found) = (Vec::new(), Vec::new());
        put(&mut run, 7, &keys);
        let len = run.len();
        run.extend([u8::MAX; OVERREAD]);
        let read = each_group(&run, keys.len(), &mut 7, |group| {
            found.extend_from_slice(group);
            ControlFlow::Continue(())
        });
        assert_eq!((read, &found), (ControlFlow::Continue(len), &keys));

        for (&start, span) in keys.iter().step_by(5).zip([1 << 16, 3000, 100].into_iter().cycle()) {
            let (range, mut found) = (start - start % 7..start - start % 7 + span, Vec::new());
            find_within(&run, keys.len(), 7, &range, &mut found);
            let expected = keys.iter().filter(|key| range.contains(key)).map(|key| (key - range.start) as u16);
            assert_eq!(found, Vec::from_iter(expected));
        }
    }
}
