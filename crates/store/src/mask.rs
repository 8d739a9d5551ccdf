//! Choosing among the postings of a block, or of a superblock.

use crate::rank::ones;
use crate::{BLOCK, SUPERBLOCK};
use std::num::NonZero;
use std::ops::{BitAnd, BitAndAssign, BitOr, BitOrAssign, Range, Sub, SubAssign};

/// A bit for each posting of a block.
pub type Mask = u128;

/// A bit for each posting of a [`Superblock`](crate::Superblock). Subtraction is that of sets.
///
/// What touches all of it is never inlined. The compiler would take it apart into 64 numbers, and spill them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(align(64))]
pub struct Masks(pub [Mask; SUPERBLOCK]);

/// What a test could tell of some postings. Those that are `certain` to pass are `possible` too.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Verdict {
    pub certain: Masks,
    pub possible: Masks,
}

impl Masks {
    /// No posting.
    pub const NONE: Masks = Masks([0; SUPERBLOCK]);

    /// Whether no bit is set.
    #[inline(never)]
    pub fn is_empty(&self) -> bool {
        self.0.iter().fold(0, |any, mask| any | mask) == 0
    }

    /// Whether it has every bit of some others.
    #[inline(never)]
    pub fn includes(&self, others: &Masks) -> bool {
        self.0.iter().zip(&others.0).fold(0, |lacking, (ours, theirs)| lacking | theirs & !ours) == 0
    }

    /// How many bits are set.
    #[inline(never)]
    pub fn len(&self) -> usize {
        self.0.iter().map(|mask| mask.count_ones() as usize).sum()
    }

    /// The blocks that have a bit set, each with its place and its mask.
    #[inline]
    pub fn blocks(&self) -> impl DoubleEndedIterator<Item = (usize, Mask)> {
        // Which blocks are empty cannot be predicted, so the loop over them has no branch.
        Places(self.occupied()).map(|place| (place, self.0[place % SUPERBLOCK]))
    }

    /// A bit for each block that has a bit set.
    #[inline(never)]
    pub(crate) fn occupied(&self) -> u32 {
        self.0.iter().rfold(0, |bits, &mask| bits << 1 | u32::from(mask != 0))
    }

    /// The places from the first block with a bit set to the last.
    #[inline]
    pub(crate) fn span(&self) -> Range<usize> {
        let occupied = self.occupied();
        (occupied.trailing_zeros() % u32::BITS) as usize..(u32::BITS - occupied.leading_zeros()) as usize
    }

    /// Clears the bits that some masks lack, which are those of the blocks from a place on.
    #[inline(never)]
    pub(crate) fn keep(&mut self, first: usize, masks: &[Mask]) {
        self.0[first..].iter_mut().zip(masks).for_each(|(ours, theirs)| *ours &= theirs);
    }

    /// Clears the blocks whose bits are not set.
    #[inline]
    pub(crate) fn keep_blocks(&mut self, kept: u32) {
        match kept {
            0 => *self = Masks::NONE,
            _ => Places(!kept).for_each(|place| self.0[place] = 0),
        }
    }

    /// Its last whole blocks, as few as have at least so many postings.
    pub fn newest(mut self, postings: usize) -> Masks {
        let mut taken = 0;
        for mask in self.0.iter_mut().rev() {
            *mask = if taken < postings { *mask } else { 0 };
            taken += mask.count_ones() as usize;
        }
        self
    }

    /// Appends, for each of the `wanted` postings in order, what `make` gives for whether its bit is set here.
    #[inline]
    pub fn append<T>(&self, wanted: &Masks, out: &mut Vec<T>, make: impl Fn(bool) -> T) {
        for (block, wanted) in wanted.blocks() {
            let halves = [self.0[block] as u64, (self.0[block] >> 64) as u64];
            extend(out, wanted, |place| make(halves[place / 64 % 2] >> (place % 64) & 1 == 1));
        }
    }

    /// Visits its postings in order, by their places in the superblock.
    #[inline]
    pub fn each_place(&self, mut each: impl FnMut(usize)) {
        for (block, mask) in self.blocks() {
            for (word, start) in [(mask as u64, 0), ((mask >> 64) as u64, 64)] {
                ones(word).for_each(|bit| each(block * BLOCK + start + bit as usize));
            }
        }
    }

    /// Visits its postings, all of which are `wanted`, by their places among those.
    #[inline]
    pub fn each_among(&self, wanted: &Masks, mut each: impl FnMut(usize)) {
        let mut before = 0;
        for (&own, &wanted) in self.0.iter().zip(&wanted.0) {
            let len = wanted.count_ones() as usize;
            let mut rest = own;
            if own == wanted {
                (before..before + len).for_each(&mut each);
                rest = 0;
            }
            while rest != 0 {
                each(before + (wanted & (rest - 1) & !rest).count_ones() as usize);
                rest &= rest - 1;
            }
            before += len;
        }
    }

    /// Those of its postings that pass, given whether each does, in order.
    pub fn filter(&self, mut passes: impl Iterator<Item = bool>) -> Masks {
        let mut passing = Masks::NONE;
        for (block, mask) in self.blocks() {
            for (mut word, start) in [(mask as u64, 0), ((mask >> 64) as u64, 64)] {
                let mut kept = 0;
                while word != 0 {
                    let lowest = word & word.wrapping_neg();
                    kept |= lowest * u64::from(passes.next() == Some(true));
                    word ^= lowest;
                }
                passing.0[block] |= Mask::from(kept) << start;
            }
        }
        passing
    }

    #[inline]
    fn combine(&self, other: &Masks, operation: impl Fn(Mask, Mask) -> Mask) -> Masks {
        Masks(std::array::from_fn(|block| operation(self.0[block], other.0[block])))
    }
}

/// The places of some blocks in their superblock.
#[derive(Clone, Copy)]
pub(crate) struct Places(pub u32);

impl Places {
    #[inline]
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Each stretch of neighbours.
    #[inline]
    pub fn runs(self) -> impl Iterator<Item = Range<usize>> {
        let firsts = Places(self.0 & !(self.0 << 1));
        let lasts = Places(self.0 & !(self.0 >> 1));
        firsts.zip(lasts).map(|(first, last)| first..last + 1)
    }
}

impl Iterator for Places {
    type Item = usize;

    #[inline]
    fn next(&mut self) -> Option<usize> {
        let place = NonZero::new(self.0)?.trailing_zeros();
        self.0 &= self.0 - 1;
        Some(place as usize)
    }
}

impl DoubleEndedIterator for Places {
    #[inline]
    fn next_back(&mut self) -> Option<usize> {
        let place = self.0.checked_ilog2()?;
        self.0 ^= 1 << place;
        Some(place as usize)
    }
}

impl BitAnd for Masks {
    type Output = Masks;

    #[inline(never)]
    fn bitand(self, other: Masks) -> Masks {
        self.combine(&other, |ours, theirs| ours & theirs)
    }
}

impl BitOr for Masks {
    type Output = Masks;

    #[inline(never)]
    fn bitor(self, other: Masks) -> Masks {
        self.combine(&other, |ours, theirs| ours | theirs)
    }
}

impl Sub for Masks {
    type Output = Masks;

    #[inline(never)]
    fn sub(self, other: Masks) -> Masks {
        self.combine(&other, |ours, theirs| ours & !theirs)
    }
}

impl BitAndAssign<&Masks> for Masks {
    #[inline(never)]
    fn bitand_assign(&mut self, other: &Masks) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours &= theirs);
    }
}

impl BitOrAssign<&Masks> for Masks {
    #[inline(never)]
    fn bitor_assign(&mut self, other: &Masks) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }
}

impl SubAssign<&Masks> for Masks {
    #[inline(never)]
    fn sub_assign(&mut self, other: &Masks) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours &= !theirs);
    }
}

impl Verdict {
    /// Just these pass.
    #[inline]
    pub fn exactly(passing: Masks) -> Verdict {
        Verdict { certain: passing, possible: passing }
    }

    /// Any of these may pass, and no others.
    #[inline]
    pub fn at_most(possible: Masks) -> Verdict {
        Verdict { certain: Masks::NONE, possible }
    }
}

/// The mask of the first so many postings.
#[inline]
pub fn first(len: usize) -> Mask {
    !Mask::MAX.unbounded_shl(len as u32)
}

/// Appends `make(place)` for each place in a mask, in order.
#[inline]
pub(crate) fn extend<T>(out: &mut Vec<T>, mask: Mask, make: impl Fn(usize) -> T) {
    // Ranges tell the vector their lengths, so it checks its room only once for each.
    for (mut word, start) in [(mask as u64, 0), ((mask >> 64) as u64, 64)] {
        out.extend((0..word.count_ones()).map(|_| {
            let place = start + word.trailing_zeros() as usize % 64;
            word &= word - 1;
            make(place)
        }));
    }
}

/// The places of a block whose items pass. It is written so that the compiler uses SIMD.
#[inline]
pub(crate) fn passing<T: Copy>(items: &[T; BLOCK], passes: impl Fn(T) -> bool) -> Mask {
    let flags: [u8; BLOCK] = std::array::from_fn(|place| u8::from(passes(items[place])));
    // The product gathers the lowest bits of eight bytes in its top byte.
    let byte = |eight: [u8; 8]| (u64::from_le_bytes(eight).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    Mask::from_le_bytes(std::array::from_fn(|place| byte(flags.as_chunks().0[place])))
}

/// The places of the bits that are set, ascending.
#[inline]
pub fn places(mask: Mask) -> impl Iterator<Item = usize> {
    let rest = std::iter::successors(Some(mask), |mask| Some(mask & mask.wrapping_sub(1)));
    rest.take_while(|&mask| mask != 0).map(|mask| mask.trailing_zeros() as usize)
}
