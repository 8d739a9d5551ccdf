//! Packs the start of a string into one integer, so that short terms are sorted and compared without branches.

/// A string's first bytes and its length, in an integer that sorts as the strings do.
///
/// Nearly every term fits whole. Copying or comparing one as a slice branches on its length, which the processor
/// guesses wrongly so often that this costs more than all else that is done with it. A head needs no branch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Head(u128);

/// A string with its head, for those who have both at hand.
#[derive(Clone, Copy)]
pub struct Headed<'a> {
    /// That of the bytes.
    pub head: Head,
    /// All of the string.
    pub bytes: &'a [u8],
}

impl<'a> From<&'a [u8]> for Headed<'a> {
    #[inline]
    fn from(bytes: &'a [u8]) -> Headed<'a> {
        Headed { head: Head::of(bytes), bytes }
    }
}

impl Head {
    /// The longest string that is whole in its head.
    pub const BYTES: usize = 11;

    /// The head of a string.
    #[inline]
    pub fn of(string: &[u8]) -> Head {
        let kept = &string[..string.len().min(Head::BYTES)];
        let bytes = match kept.len().checked_sub(4) {
            // Three loads, which may overlap, cover any length from here on.
            Some(last) => {
                let load = |at: usize| u64::from(u32::from_be_bytes(kept[at..at + 4].try_into().expect("four bytes")));
                let high = load(0) << 32 | load(last.min(4)) << (32 - 8 * last.min(4));
                let low = load(last) << 32 << (64 - 8 * last.max(4));
                u128::from(high) << 64 | u128::from(low)
            }
            None => kept.iter().rev().fold(0, |bytes, &byte| bytes >> 8 | u128::from(byte) << 120),
        };
        Head(bytes | (string.len().min(Head::BYTES + 1) as u128) << 32)
    }

    /// The head of a string of so many bytes, which lead this integer, and are followed by zeros. It must be whole.
    #[inline]
    pub fn of_leading(bytes: u128, len: usize) -> Head {
        debug_assert!(len <= Head::BYTES && bytes << (8 * len) == 0);
        Head(bytes | (len as u128) << 32)
    }

    /// The head of so many of these bytes, which must be whole in it.
    #[inline(always)]
    pub fn of_first(bytes: &[u8; 16], len: usize) -> Head {
        const LEADING: [u128; 16] = {
            let (mut masks, mut bytes) = ([0; 16], 0);
            while bytes < 16 {
                masks[bytes] = !(u128::MAX >> (8 * bytes));
                bytes += 1;
            }
            masks
        };
        Head::of_leading(u128::from_be_bytes(*bytes) & LEADING[len % 16], len)
    }

    /// The same string with another first byte.
    #[inline(always)]
    pub fn beginning_with(self, byte: u8) -> Head {
        Head(self.0 << 8 >> 8 | u128::from(byte) << 120)
    }

    /// The head of a byte and then this string, if that is whole.
    #[inline]
    pub fn after(self, byte: u8) -> Option<Head> {
        let bytes = u128::from(byte) << 120 | self.0 >> 48 << 40;
        (self.len() < Head::BYTES).then(|| Head::of_leading(bytes, self.len() + 1))
    }

    /// The string's length, or one more than [`Head::BYTES`] if it is longer.
    #[inline]
    #[allow(clippy::len_without_is_empty, reason = "nobody asks")]
    pub fn len(self) -> usize {
        usize::from((self.0 >> 32) as u8)
    }

    /// Whether this is all of the string. Otherwise different strings may have this head.
    #[inline]
    pub fn is_whole(self) -> bool {
        self.len() <= Head::BYTES
    }

    /// The bytes, padded with zeros, then the length, and four zeros.
    #[inline]
    pub fn to_bytes(self) -> [u8; 16] {
        self.0.to_be_bytes()
    }

    /// An integer that sorts by the head, and then by the number.
    #[inline]
    pub fn numbered(self, number: u32) -> u128 {
        self.0 | u128::from(number)
    }

    /// Undoes [`Head::numbered`].
    #[inline]
    pub fn split(numbered: u128) -> (Head, u32) {
        (Head(numbered >> 32 << 32), numbered as u32)
    }
}

#[test]
fn heads_sort_as_their_strings_do() {
    let patterns = [[0; 14], [255; 14], std::array::from_fn(|at| at as u8)];
    let strings = || patterns.iter().flat_map(|pattern| (0..=14).map(|len| &pattern[..len]));
    for (a, b) in strings().flat_map(|a| strings().map(move |b| (a, b))) {
        let head = Head::of(a);
        let other = Head::of(b);
        assert!(head.cmp(&other) == a.cmp(b) || (head == other && !head.is_whole()));
        assert_eq!(head.after(7), Some(Head::of(&[&[7], a].concat())).filter(|longer| longer.is_whole()));
        assert!(!head.is_whole() || head.to_bytes()[..head.len()] == *a);
    }
}
