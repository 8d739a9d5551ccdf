//! Counts how many of some postings have each code, which is the innermost loop of a facet.
//!
//! Which postings of a block are wanted cannot be predicted. So their codes are first packed together by shuffles, without a branch,
//! and those of many blocks are then counted in one plain loop. There each count would wait for the last of the same code, so a code
//! that fills much of a block, as a word's own category does, is counted apart by comparing.

use super::{Numbers, Sieve};
use crate::{BLOCK, Mask};
use epochal_segment::mask::Masks;
use wide::bytemuck::cast;
use wide::{u8x16, u16x8, u16x16};

const LANES: usize = 8;
/// So many packed codes are counted at a time.
const BATCH: usize = 512;
/// A code is counted apart for as long as it has so many postings of each block,
const MIN_COMMON: u32 = 24;
/// and while none has, one is tried in so many blocks.
const BLOCKS_PER_TRY: usize = 8;

/// For each set of lanes, the bytes of those in turn.
static PACKINGS: [[u8; 2 * LANES]; 1 << LANES] = {
    let (mut packings, mut lanes) = ([[0; 2 * LANES]; 1 << LANES], 0usize);
    while lanes < 1 << LANES {
        let (mut rest, mut at) = (lanes, 0);
        while rest != 0 {
            packings[lanes][at] = 2 * rest.trailing_zeros() as u8;
            packings[lanes][at + 1] = packings[lanes][at] + 1;
            (rest, at) = (rest & (rest - 1), at + 2);
        }
        lanes += 1;
    }
    packings
};

impl<'a> Sieve<'a> {
    /// Whether a column of keywords can be [counted](Self::count_codes) without a row for each posting.
    pub fn can_count(&self, ordinals: Numbers<'a>) -> bool {
        let may_be_cached = self.part.is_memtable() && self.postings.len() >= BLOCK && !ordinals.is_multi_valued();
        may_be_cached || self.has_codes_of(ordinals)
    }

    /// Adds one to the count of each posting's [code](Self::append_codes) in a column. The list must have those, unless they are
    /// of keywords that it [can count](Self::can_count).
    pub fn count_codes(&self, numbers: Numbers<'a>, wanted: &Masks, counts: &mut [u32]) {
        let Some(codes) = self.codes(numbers) else {
            return self.each_value(numbers, wanted, |ordinal| counts[ordinal.map_or(0, |it| it as usize + 1)] += 1);
        };
        if codes.are_sparse(wanted) {
            let mut few = Vec::new();
            codes.append(wanted, &mut few);
            return few.into_iter().for_each(|code| counts[code as usize] += 1);
        }
        let mut counter = Counter::new(counts);
        match codes.bits() {
            None => codes.each_stored_block(wanted, |_, mask, stored| counter.add(mask, narrow(stored))),
            Some(bits) => {
                codes.each_stored_block(wanted, |_, mask, it| counter.add(mask, wide(it, bits.shift, bits.mask)))
            }
        }
        counter.flush();
    }
}

/// Gives a block's codes of one byte, eight at a time.
#[inline(always)]
fn narrow(stored: &[u8]) -> impl Fn(usize) -> u16x8 {
    let stored: &[[u8; LANES]; BLOCK / LANES] = stored.as_chunks().0.first_chunk().expect("each has a byte");
    |group| u16x8::from_u8x16_low(cast([stored[group], [0; LANES]]))
}

/// Likewise those that are some bits of two bytes.
#[inline(always)]
fn wide(stored: &[u8], shift: u32, mask: u16) -> impl Fn(usize) -> u16x8 {
    let stored: &[[u8; 2 * LANES]; BLOCK / LANES] = stored.as_chunks().0.first_chunk().expect("each has two bytes");
    move |group| {
        let numbers = cast::<_, [[u8; 2]; LANES]>(stored[group]).map(u16::from_le_bytes);
        u16x8::from(numbers) >> (shift % u16::BITS) & u16x8::splat(mask)
    }
}

struct Counter<'c> {
    counts: &'c mut [u32],
    /// The first `len` have yet to be counted.
    packed: [u16; BATCH + BLOCK + LANES],
    len: usize,
    /// The code that is counted apart.
    common: Option<u16>,
    blocks: usize,
}

impl<'c> Counter<'c> {
    fn new(counts: &'c mut [u32]) -> Counter<'c> {
        Counter { counts, packed: [0; _], len: 0, common: None, blocks: 0 }
    }

    /// Takes some postings of a block, of which there must be any.
    #[inline(always)]
    fn add(&mut self, mut wanted: Mask, codes: impl Fn(usize) -> u16x8) {
        let code_at = |place: usize| codes(place / LANES).to_array()[place % LANES];
        let is_time_to_try = self.blocks.is_multiple_of(BLOCKS_PER_TRY);
        self.blocks += 1;
        if let Some(code) = self.common.or_else(|| is_time_to_try.then(|| code_at(wanted.trailing_zeros() as usize))) {
            let are_same = |pair: usize| {
                let both: u16x16 = cast([codes(2 * pair), codes(2 * pair + 1)]);
                (both.simd_eq(u16x16::splat(code)).to_bitmask() as u16).to_le_bytes()
            };
            let same = Mask::from_le_bytes(cast::<[[u8; 2]; BLOCK / LANES / 2], _>(std::array::from_fn(are_same)));
            self.counts[usize::from(code)] += (wanted & same).count_ones();
            self.common = (same.count_ones() >= MIN_COMMON).then_some(code);
            wanted &= !same;
        }
        let (room, mut len) = (&mut self.packed[self.len % BATCH..][..BLOCK + LANES], 0);
        for (group, lanes) in wanted.to_le_bytes().into_iter().enumerate() {
            let packed = cast::<_, u8x16>(codes(group)).shuffle(PACKINGS[usize::from(lanes)].into());
            room[len % BLOCK..][..LANES].copy_from_slice(&cast::<_, [u16; LANES]>(packed));
            len += lanes.count_ones() as usize;
        }
        self.len += len;
        if self.len >= BATCH {
            self.flush();
        }
    }

    #[inline(never)]
    fn flush(&mut self) {
        let counts = &mut *self.counts;
        let (groups, rest) = self.packed[..std::mem::take(&mut self.len)].as_chunks::<LANES>();
        groups.iter().for_each(|codes| codes.iter().for_each(|&code| counts[usize::from(code)] += 1));
        rest.iter().for_each(|&code| counts[usize::from(code)] += 1);
    }
}

#[test]
fn codes_are_counted_as_one_by_one_however_dense_and_skewed() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..2000 {
        let (is_narrow, (shift, mask)) = (rng.bool(), [(0, u16::MAX), (0, 0x7ff), (11, 0x1f)][rng.usize(..3)]);
        let [mut counts, mut expected] =
            [(); 2].map(|()| vec![0; 1 + if is_narrow { 0xff } else { usize::from(mask) }]);
        let (mut counter, mut common, skew) = (Counter::new(&mut counts), 0, rng.f32());
        for _ in 0..rng.usize(..30) {
            common = if rng.u8(..8) == 0 { rng.u16(..) } else { common };
            let stored = [(); BLOCK].map(|()| if rng.f32() < skew { common } else { rng.u16(..) });
            let density = rng.f32() * 1.2;
            let wanted =
                (0..BLOCK).fold(0, |all, at| all | Mask::from(rng.f32() < density) << at) | 1 << rng.u32(..128);
            let code = |stored: u16| if is_narrow { stored & 0xff } else { stored >> shift & mask };
            epochal_segment::mask::places(wanted).for_each(|place| expected[usize::from(code(stored[place]))] += 1);
            match is_narrow {
                true => counter.add(wanted, narrow(&stored.map(|it| it as u8))),
                false => counter.add(wanted, wide(stored.map(u16::to_le_bytes).as_flattened(), shift, mask)),
            }
        }
        counter.flush();
        assert!(counts == expected);
    }
}
