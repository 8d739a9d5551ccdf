//! Packs a run of ascending keys, by the gaps between them.
//!
//! ```text
//! run   = group*                                                    lowest bit first, and padded to a byte
//! group = (width:6 bits) (gap >> width, in unary)*8 (low bits)*8    the last may have fewer
//! ```
//!
//! This is a Rice code whose width each group chooses, since gaps within a feature are small and those between features large.

use crate::codec::u64_at;
use std::ops::ControlFlow;

pub const RUN_KEYS: usize = 128;
/// Unpacking loads whole words, and so up to this much beyond a run.
pub const OVERREAD: usize = size_of::<u64>();
const GROUP_KEYS: usize = 8;
const WIDTH_BITS: u32 = 6;
/// One load has so many, wherever they start. No key has more.
const WORD_BITS: u32 = 56;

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
        read_group(run, &mut bit, lowest, &mut group);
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
proptest::proptest! {
    #[test]
    fn any_gaps_read_back(gaps in proptest::collection::vec((0..1u64 << 44, 0..45u32), 1..=RUN_KEYS)) {
        let keys = Vec::from_iter(gaps.iter().scan(6, |last, (gap, shift)| {
            *last += 1 + (gap >> shift);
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
        assert_eq!((read, found), (ControlFlow::Continue(len), keys));
    }
}
