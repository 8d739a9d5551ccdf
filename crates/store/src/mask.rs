//! Choosing among the postings of a block.

use crate::BLOCK;

/// A bit for each posting of a block.
pub type Mask = u128;

/// The mask of the first so many postings.
#[inline]
pub fn first(len: usize) -> Mask {
    !Mask::MAX.unbounded_shl(len as u32)
}

/// Appends `make(place)` for each place in a mask, in order.
#[inline]
pub fn extend<T>(out: &mut Vec<T>, mask: Mask, make: impl Fn(usize) -> T) {
    // Ranges tell the vector their lengths, so it checks its room only once for each.
    for (mut word, start) in [(mask as u64, 0), ((mask >> 64) as u64, 64)] {
        out.extend((0..word.count_ones()).map(|_| {
            let place = start + word.trailing_zeros() as usize % 64;
            word &= word - 1;
            make(place)
        }));
    }
}

/// The places whose flags are set.
#[inline]
pub(crate) fn of(flags: &[bool; BLOCK]) -> Mask {
    // The product gathers the lowest bits of eight bytes in its top byte.
    let byte =
        |eight: [bool; 8]| (u64::from_le_bytes(eight.map(u8::from)).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    Mask::from_le_bytes(std::array::from_fn(|place| byte(flags.as_chunks().0[place])))
}
