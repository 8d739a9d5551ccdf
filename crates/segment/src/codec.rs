//! The small encodings that changes and segments share. Everything is little-endian.

use epochal_model::Head;
use std::io;
use std::ops::Range;

/// The error for bytes that are not what was written.
pub fn damaged(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}

/// Appends seven bits to a byte, lowest first. The top bit says that more follow.
#[inline]
pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Appends a varint with the sign in its lowest bit.
#[inline]
pub fn put_signed(out: &mut Vec<u8>, value: i64) {
    put_varint(out, ((value << 1) ^ (value >> 63)) as u64);
}

/// Appends the lowest `width` bytes of a value.
#[inline]
pub fn put_fixed(out: &mut Vec<u8>, value: u64, width: usize) {
    let end = out.len() + width;
    out.extend_from_slice(&value.to_le_bytes());
    out.truncate(end);
}

/// Appends a term as the length of the prefix that it shares with the previous one, and the rest. The two lengths
/// take half a byte each; 15 means that a varint follows.
pub fn put_term(out: &mut Vec<u8>, previous: &[u8], term: &[u8]) {
    let shared = common_prefix(previous, term);
    let lengths = [shared, term.len() - shared];
    out.push((lengths[0].min(15) << 4 | lengths[1].min(15)) as u8);
    for length in lengths.into_iter().filter(|&length| length >= 15) {
        put_varint(out, length as u64);
    }
    out.extend_from_slice(&term[shared..]);
}

/// As [`put_term`], for a term that is whole in its head.
#[inline]
pub fn put_short_term(out: &mut Vec<u8>, previous: Head, term: Head) {
    let differences = previous.numbered(0) ^ term.numbered(0);
    let shared = (differences.leading_zeros() as usize / 8).min(previous.len()).min(term.len());
    let rest = term.len() - shared;
    let start = out.len();
    let lengths = (shared << 4 | rest) as u128;
    out.extend_from_slice(&(lengths << 120 | term.numbered(0) << (8 * shared) >> 8).to_be_bytes());
    out.truncate(start + 1 + rest);
}

/// How many bytes two strings begin with alike.
pub fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// What follows a term: its postings in outline, and the change to its count.
///
/// Most terms are rare, so the usual cases fit in one varint, whose lowest two bits are a tag:
///
/// | Tag | The other bits | Meaning |
/// | --- | --- | --- |
/// | 0, 1 | the posting | [`Shape::One`], whose net is the tag |
/// | 2 | minus the net | no postings |
/// | 3 | the number of postings | the net follows, signed |
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Shape {
    /// A single posting with frequency 1, and a net of 0 or 1.
    One { posting: u32, net: i64 },
    /// Any number of postings, which are written elsewhere.
    List { len: u32, net: i64 },
}

impl Shape {
    /// The shortest shape for `len` postings, the first of which has this place and frequency.
    #[inline]
    pub fn new(len: u32, first: (u32, u32), net: i64) -> Shape {
        match (len, first, net) {
            (1, (posting, 1), 0 | 1) => Shape::One { posting, net },
            _ => Shape::List { len, net },
        }
    }

    #[inline]
    pub fn net(self) -> i64 {
        let (Shape::One { net, .. } | Shape::List { net, .. }) = self;
        net
    }

    #[inline(always)]
    pub fn put(self, out: &mut Vec<u8>) {
        match self {
            Shape::One { posting, net } => put_varint(out, u64::from(posting) << 2 | net as u64),
            Shape::List { len: 0, net: net @ -0xffff_ffff..0 } => put_varint(out, net.unsigned_abs() << 2 | 2),
            Shape::List { len, net } => {
                put_varint(out, u64::from(len) << 2 | 3);
                put_signed(out, net);
            }
        }
    }
}

/// Takes values off the front of a slice. `None` means that the bytes are cut short or malformed.
#[derive(Clone, Copy)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline]
    pub fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.0.split_off(..len)
    }

    #[inline(always)]
    pub fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        let mut shift = 0;
        while shift < 64 {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
            shift += 7;
        }
        None
    }

    #[inline]
    pub fn signed(&mut self) -> Option<i64> {
        self.varint().map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
    }

    /// The number of things that follow, each of which takes at least a byte.
    #[inline]
    pub fn count(&mut self) -> Option<usize> {
        usize::try_from(self.varint()?).ok().filter(|&count| count <= self.0.len())
    }

    /// Undoes [`put_term`]: the length of the shared prefix, and the rest.
    #[inline(always)]
    pub fn term(&mut self) -> Option<(usize, &'a [u8])> {
        let lengths = self.byte()?;
        let mut length = |half: u8| if half < 15 { Some(half.into()) } else { usize::try_from(self.varint()?).ok() };
        let shared = length(lengths >> 4)?;
        let rest = length(lengths & 15)?;
        Some((shared, self.bytes(rest)?))
    }

    #[inline(always)]
    pub fn shape(&mut self) -> Option<Shape> {
        let tagged = self.varint()?;
        let value = u32::try_from(tagged >> 2).ok()?;
        Some(match tagged & 3 {
            2 => Shape::List { len: 0, net: -i64::from(value) },
            3 => Shape::List { len: value, net: self.signed()? },
            net => Shape::One { posting: value, net: net as i64 },
        })
    }
}

/// The bytes needed for values up to this one.
pub fn width_of(max: u64) -> usize {
    (u64::BITS - max.leading_zeros()).div_ceil(8) as usize
}

/// The eight bytes at a position.
#[inline]
pub fn u64_at(bytes: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(bytes[at..at + 8].try_into().expect("eight bytes"))
}

/// Undoes [`put_fixed`] with one load. It reads eight bytes whatever the width.
#[inline]
pub fn fixed_at(bytes: &[u8], at: usize, width: usize) -> u64 {
    u64_at(bytes, at) & ((1u128 << (8 * width)) - 1) as u64
}

/// The first index in `from..len` for which `before` is false, found in time logarithmic in its distance from `from`.
#[inline]
pub fn gallop(mut from: usize, len: usize, mut before: impl FnMut(usize) -> bool) -> usize {
    let mut step = 1;
    while from + step <= len && before(from + step - 1) {
        from += step;
        step *= 2;
    }
    bisect(from, len.min(from + step - 1), before)
}

/// The first index in `from..to` for which `before` is false, or `to`.
#[inline]
pub fn bisect(mut from: usize, to: usize, mut before: impl FnMut(usize) -> bool) -> usize {
    let mut len = to - from;
    while len > 1 {
        let half = len / 2;
        from = std::hint::select_unpredictable(before(from + half - 1), from + half, from);
        len -= half;
    }
    from + usize::from(len == 1 && before(from))
}

/// A copy with room for so many more items and as many again as there are, unless there is room for those already.
pub fn enlarged<T: Clone>(items: &Vec<T>, more: usize) -> Option<Vec<T>> {
    (items.len() + more > items.capacity()).then(|| {
        let mut copy = Vec::with_capacity(2 * items.len() + more);
        copy.extend_from_slice(items);
        copy
    })
}

/// Starts loading an item into the cache, so that several misses can overlap.
#[inline]
pub fn prefetch<T>(items: &[T], index: usize) {
    hint(items.as_ptr().wrapping_add(index).cast());
}

/// The same for the room a little past some items. The processor foresees that for a few dozen lists, and an epoch's feeds are hundreds.
#[inline]
pub fn prefetch_for_appending<T>(items: &[T]) {
    hint(items.as_ptr_range().end.cast::<u8>().wrapping_add(128));
}

/// The same for the line that has one byte of something large.
#[inline]
pub fn prefetch_within<T>(item: &T, byte: usize) {
    hint(std::ptr::from_ref(item).cast::<u8>().wrapping_add(byte));
}

/// The same for all of a few items.
#[inline]
pub fn prefetch_all<T>(items: &[T]) {
    (0..size_of_val(items)).step_by(64).for_each(|byte| hint(items.as_ptr().cast::<u8>().wrapping_add(byte)));
}

/// To stop at the second level of cache gained a little on a Xeon, but on an EPYC it is hardly better than no hint at all. See
/// `journal/search/misses-at-true-size.md`.
#[inline]
fn hint(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    // SAFETY: a prefetch is only a hint. It has no effect on memory, and never faults, whatever the address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch(address.cast(), _MM_HINT_T0)
    };
    let _ = address;
}

/// Cuts ascending keys into runs, and keeps the items at the `place`s of the next few runs on their way into the cache.
#[inline]
pub fn read_ahead<K: Copy, T>(
    keys: &[K],
    items: &[T],
    place: impl Fn(K) -> usize,
) -> impl Iterator<Item = Range<usize>> {
    const RUN: usize = 32;
    const RUNS_AHEAD: usize = 3;
    let load = move |run: &[K]| {
        let first = place(run[0]);
        let last = place(run[run.len() - 1]);
        let line = 64 / size_of::<T>();
        match last.wrapping_sub(first) / line {
            lines if lines < run.len() => (0..=lines).for_each(|n| prefetch(items, last - n * line)),
            _ => run.iter().for_each(|&key| prefetch(items, place(key))),
        }
    };
    let mut ahead = keys.chunks(RUN);
    ahead.by_ref().take(RUNS_AHEAD - 1).for_each(&load);
    (0..keys.len()).step_by(RUN).map(move |start| {
        ahead.next().map(&load);
        start..keys.len().min(start + RUN)
    })
}

#[test]
fn searches_agree_with_a_scan() {
    for len in 0..40 {
        for from in 0..=len {
            for answer in from..=len {
                assert_eq!(gallop(from, len, |index| index < answer), answer);
                assert_eq!(bisect(from, len, |index| index < answer), answer);
            }
        }
    }
}
