//! Varints without a branch on their length, which in changes is nearly random.

/// The varint of a number below 2^56, lowest byte first, and how many bytes it has.
#[inline(always)]
fn word_of(value: u64) -> (u64, usize) {
    let halves = value & 0x0fff_ffff | (value & 0x00ff_ffff_f000_0000) << 4;
    let pairs = halves & 0x0000_3fff_0000_3fff | (halves & 0x0fff_c000_0fff_c000) << 2;
    let bytes = pairs & 0x007f_007f_007f_007f | (pairs & 0x3f80_3f80_3f80_3f80) << 1;
    let last = (bytes | 1).ilog2() & !7;
    (bytes | 0x8080_8080_8080_8080 & !(u64::MAX << last), last as usize / 8 + 1)
}

/// Appends a varint for each number.
#[inline]
pub fn put_all(out: &mut Vec<u8>, values: impl ExactSizeIterator<Item = u64>) {
    const MAX_BYTES: usize = 10;
    const BLOCK: usize = 64;
    let mut block = [0; BLOCK * MAX_BYTES + 8];
    let mut len = 0;
    out.reserve(values.len());
    for mut value in values {
        if value >> 56 != 0 {
            let (word, _) = word_of(value & !(u64::MAX << 56));
            block[len..][..8].copy_from_slice(&(word | 0x8080_8080_8080_8080).to_le_bytes());
            (value, len) = (value >> 56, len + 8);
        }
        let (word, bytes) = word_of(value);
        block[len..][..8].copy_from_slice(&word.to_le_bytes());
        len += bytes;
        if len > (BLOCK - 1) * MAX_BYTES {
            out.extend_from_slice(&block[..std::mem::take(&mut len)]);
        }
    }
    out.extend_from_slice(&block[..len]);
}

#[test]
fn they_are_the_same_varints_as_any_others() {
    let values = Vec::from_iter((0..64).flat_map(|bits| [(1 << bits) - 1, 1 << bits, u64::MAX >> bits, 5 << bits]));
    let (mut expected, mut found) = (Vec::new(), Vec::new());
    values.iter().for_each(|&value| epochal_segment::codec::put_varint(&mut expected, value));
    put_all(&mut found, values.iter().copied());
    assert_eq!(found, expected);
}
