//! Varints without a branch on their length, which in changes is nearly random.

use epochal_segment::codec::Reader;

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

/// Reads a varint for each of some numbers.
#[inline]
pub fn read_all(reader: &mut Reader<'_>, values: &mut [u64]) -> Option<()> {
    // A copy of its own can stay in registers.
    let mut rest = *reader;
    for value in values {
        let word = rest.0.first_chunk().map_or(u64::MAX, |&bytes| u64::from_le_bytes(bytes));
        let ends = !word & 0x8080_8080_8080_8080;
        if ends != 0 {
            *value = value_of(word & (ends ^ (ends - 1)));
            rest.0 = &rest.0[ends.trailing_zeros() as usize / 8 + 1..];
        } else if rest.0.len() >= size_of::<u64>() {
            rest.0 = &rest.0[size_of::<u64>()..];
            *value = value_of(word) | rest.varint().filter(|&high| high <= u8::MAX.into())? << 56;
        } else {
            *value = rest.varint()?;
        }
    }
    *reader = rest;
    Some(())
}

/// Undoes [`word_of`].
#[inline(always)]
fn value_of(bytes: u64) -> u64 {
    let pairs = bytes & 0x007f_007f_007f_007f | (bytes & 0x7f00_7f00_7f00_7f00) >> 1;
    let halves = pairs & 0x0000_3fff_0000_3fff | (pairs & 0x3fff_0000_3fff_0000) >> 2;
    halves & 0x0fff_ffff | (halves & 0x0fff_ffff_0000_0000) >> 4
}

#[test]
fn they_are_the_same_varints_as_any_others() {
    let values = Vec::from_iter((0..64).flat_map(|bits| [(1 << bits) - 1, 1 << bits, u64::MAX >> bits, 5 << bits]));
    let (mut expected, mut found) = (Vec::new(), Vec::new());
    values.iter().for_each(|&value| epochal_segment::codec::put_varint(&mut expected, value));
    put_all(&mut found, values.iter().copied());
    assert_eq!(found, expected);
    for first in 0..values.len() {
        let (mut bytes, mut read) = (Vec::new(), vec![0; 3.min(values.len() - first)]);
        put_all(&mut bytes, values[first..][..read.len()].iter().copied());
        assert_eq!(read_all(&mut Reader(&bytes[..bytes.len() - 1]), &mut read), None);
        let mut reader = Reader(&bytes);
        assert_eq!((read_all(&mut reader, &mut read), reader.0.len()), (Some(()), 0));
        assert_eq!(read, values[first..][..read.len()]);
    }
}
