//! The one way to read a segment's file. All that it gives out has just been verified.
//!
//! ```text
//! line = (60 bytes of contents) crc:u32
//! ```
//!
//! A mapped page can come back from the disk changed at any time, so to have checked it once proves nothing. Instead each
//! line of the processor's cache carries its own checksum, which costs no further cache miss, and every read checks the
//! lines that it touches. Positions count only contents, so no other module knows of lines.
//!
//! The CRC-32C starts from the file's name and the line's number, so that a line of zeros or one from elsewhere fails too.
//! A read that meets a bad line does not return. See [`damage`](crate::damage).

use crate::codec::{fixed_at, prefetch, read_ahead};
use crate::damage::Damage;
use bytes::Bytes;
use epochal_platform::paging::{is_memory_far_short, is_memory_short, may_need, will_soon_read};
use std::hint::black_box;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

pub const LINE_BYTES: usize = 64;
pub const CONTENT_BYTES: usize = 60;
/// A read of up to so many lines allocates nothing. That is enough for most blocks and pages.
const STACK_LINES: usize = 8;

/// The longest range for [`Lines::read_with`]. No block of postings or run of keys is longer.
pub const MAX_BUFFERED: usize = 1100;

/// Room for the lines of such a range, and for a word beyond them.
pub struct Buffer([u8; (MAX_BUFFERED / CONTENT_BYTES + 3) * LINE_BYTES]);

impl Buffer {
    pub const EMPTY: Buffer = Buffer([0; _]);
}

type Line = [u8; LINE_BYTES];

/// A mapped file.
#[derive(Clone)]
pub struct Lines {
    stored: Bytes,
    name: Box<str>,
    seed: Seed,
}

impl Lines {
    pub fn new(name: &str, stored: Bytes) -> Lines {
        Lines { stored, name: name.into(), seed: Seed::of(name) }
    }

    /// The file as it is on disk, unverified.
    pub fn stored(&self) -> &Bytes {
        &self.stored
    }

    /// The length of the contents.
    pub fn len(&self) -> usize {
        self.stored.len() / LINE_BYTES * CONTENT_BYTES
    }

    /// Shows a range of the contents. They are copied before they are checked, so they cannot change while in use.
    #[inline]
    pub fn read<T>(&self, range: Range<usize>, look: impl FnOnce(&[u8]) -> T) -> T {
        let first = range.start / CONTENT_BYTES;
        let count = range.end.div_ceil(CONTENT_BYTES) - first;
        let mut on_stack;
        let mut on_heap;
        let copy = if count <= STACK_LINES {
            on_stack = [0; STACK_LINES * LINE_BYTES];
            &mut on_stack[..]
        } else {
            on_heap = vec![0; count * LINE_BYTES];
            &mut on_heap[..]
        };
        self.copy(first..first + count, copy);
        look(&copy[range.start % CONTENT_BYTES..][..range.len()])
    }

    /// The same for a longer range, by way of a buffer that the caller keeps.
    #[inline]
    pub fn read_into<'b>(&self, range: Range<usize>, buffer: &'b mut Vec<u8>) -> &'b [u8] {
        let lines = range.start / CONTENT_BYTES..range.end.div_ceil(CONTENT_BYTES);
        buffer.resize(buffer.len().max(lines.len() * LINE_BYTES), 0);
        self.copy(lines, buffer);
        &buffer[range.start % CONTENT_BYTES..][..range.len()]
    }

    /// The same for a short range. Bytes that mean nothing follow it, so that its last number can be loaded as a whole word.
    #[inline]
    pub fn read_with<'b>(&self, range: Range<usize>, Buffer(buffer): &'b mut Buffer) -> &'b [u8] {
        self.copy(range.start / CONTENT_BYTES..range.end.div_ceil(CONTENT_BYTES), buffer);
        &buffer[range.start % CONTENT_BYTES..]
    }

    /// Copies the contents of some lines, which may be far apart, end to end. `out` has room for the last one whole.
    pub fn gather(&self, numbers: &[usize], out: &mut [u8]) {
        // If many more cache misses are started at once, the processor drops most.
        const AHEAD: usize = 32;
        let load = |&number: &usize| prefetch(&self.stored, number * LINE_BYTES);
        let mut ahead = numbers.iter();
        ahead.by_ref().take(AHEAD).for_each(load);
        for (place, &number) in numbers.iter().enumerate() {
            ahead.next().map(load);
            self.copy_line(number, self.line(number), &mut out[place * CONTENT_BYTES..]);
        }
    }

    /// Shows each of many ranges with its place among them, followed by so many bytes that mean nothing. How many lines one
    /// has cannot be predicted, so those of many are [gathered](Self::gather) together.
    #[inline]
    pub fn read_each(
        &self,
        ranges: impl Iterator<Item = Range<usize>>,
        padding: usize,
        mut each: impl FnMut(usize, &[u8]),
    ) {
        const LINES_AT_ONCE: usize = 256;
        const USUAL_LINES: usize = 4;
        let (mut ranges, mut place) = (ranges.peekable(), 0);
        let (mut lines, mut copied, mut buffer) = (Vec::new(), Vec::new(), Vec::new());
        while ranges.peek().is_some() {
            while let Some(range) = ranges.next_if(|_| lines.len() < LINES_AT_ONCE) {
                let (first, end) = (range.start / CONTENT_BYTES, range.end.div_ceil(CONTENT_BYTES));
                let before = lines.len() - usize::from((lines.last() == Some(&first)) & (first < end));
                lines.truncate(before);
                lines.extend(std::array::from_fn::<_, USUAL_LINES, _>(|line| first + line));
                lines.extend(first + USUAL_LINES..end);
                lines.truncate(before + end - first);
                let start = before * CONTENT_BYTES + range.start % CONTENT_BYTES;
                copied.push(start..start + range.len() + padding);
            }
            buffer.resize(buffer.len().max(lines.len() * LINE_BYTES + padding), 0);
            self.gather(&lines, &mut buffer);
            lines.clear();
            for range in copied.drain(..) {
                each(place, &buffer[range]);
                place += 1;
            }
        }
    }

    /// An unsigned number of up to eight bytes.
    #[inline]
    pub fn number(&self, at: usize, width: usize) -> u64 {
        let number = at / CONTENT_BYTES;
        let offset = at - number * CONTENT_BYTES;
        if offset + width > CONTENT_BYTES {
            return self.number_across_lines(at, width);
        }
        // It is loaded before its line is checked, so that there is no moment at which it could go bad unseen.
        let value = black_box(fixed_at(&self.stored, number * LINE_BYTES + offset, width));
        self.check(number, self.line(number));
        value
    }

    /// One line, whose contents come first.
    #[inline(always)]
    pub fn copy_of_line(&self, number: usize) -> [u8; LINE_BYTES] {
        let copy = black_box(*self.line(number));
        self.check(number, &copy);
        copy
    }

    /// For reading numbers that may lie close together.
    #[inline]
    pub fn window(&self) -> Window<'_> {
        Window { file: self, start: 0, len: 0, copy: [0; _] }
    }

    /// What [`number`](Self::number) would probably give. It is unverified, and good only for choosing what to prefetch.
    #[inline]
    pub fn guess(&self, at: usize, width: usize) -> u64 {
        let in_its_line = width.min(CONTENT_BYTES - at % CONTENT_BYTES);
        let low = fixed_at(&self.stored, stored_position(at), in_its_line);
        if in_its_line == width {
            return low;
        }
        low | fixed_at(&self.stored, stored_position(at + in_its_line), width - in_its_line) << (8 * in_its_line)
    }

    /// Asks the disk for a range in one go, if memory is short. Otherwise each page of it would be waited for in turn.
    #[inline]
    pub fn will_need(&self, Range { start, end }: Range<usize>) {
        if is_memory_short() {
            may_need(
                self.stored
                    .get(stored_position(start)..stored_position(end).min(self.stored.len()))
                    .unwrap_or_default(),
            );
        }
    }

    /// Starts loading so many lines, from the one that has a position.
    #[inline]
    pub fn prefetch(&self, at: usize, lines: usize) {
        let first = at / CONTENT_BYTES;
        self.ask_the_disk(first, lines);
        (0..lines).for_each(|line| prefetch(&self.stored, (first + line).wrapping_mul(LINE_BYTES)));
    }

    /// Starts loading the lines that have a range, which is not wanted at once.
    #[inline]
    pub fn prefetch_range(&self, range: Range<usize>) {
        let lines = range.start / CONTENT_BYTES..range.end.div_ceil(CONTENT_BYTES);
        self.ask_the_disk(lines.start, lines.len());
        lines.for_each(|line| prefetch(&self.stored, line.wrapping_mul(LINE_BYTES)));
    }

    /// Starts loading the line that has a position.
    #[inline]
    pub fn prefetch_line(&self, at: usize) {
        self.ask_the_disk(at / CONTENT_BYTES, 1);
        prefetch(&self.stored, (at / CONTENT_BYTES).wrapping_mul(LINE_BYTES));
    }

    /// Where memory is far short, readers overlap their waits for the disk just as they do their cache misses.
    #[inline(always)]
    fn ask_the_disk(&self, first: usize, lines: usize) {
        if is_memory_far_short() {
            let rest: &[Line] = self.stored.as_chunks().0.get(first..).unwrap_or_default();
            will_soon_read(rest[..lines.min(rest.len())].as_flattened());
        }
    }

    /// See [`read_ahead`].
    #[inline]
    pub fn read_ahead<K: Copy>(&self, keys: &[K], position: impl Fn(K) -> usize) -> impl Iterator<Item = Range<usize>> {
        read_ahead(keys, &self.stored, move |key| stored_position(position(key)))
    }

    /// A verified copy of a range of the file as it is stored. What follows the last line is not covered.
    pub fn copy_stored(&self, range: Range<usize>) -> Bytes {
        let first = range.start / LINE_BYTES;
        let end = range.end.next_multiple_of(LINE_BYTES).min(self.stored.len());
        let copy = black_box(self.stored[first * LINE_BYTES..end].to_vec());
        copy.as_chunks().0.iter().zip(first..).for_each(|(line, number)| self.check(number, line));
        Bytes::from(copy).slice(range.start % LINE_BYTES..).slice(..range.len())
    }

    #[inline(never)]
    fn number_across_lines(&self, at: usize, width: usize) -> u64 {
        self.window().number(at, width)
    }

    /// Copies the contents of some lines. Each one's checksum is overwritten by the next.
    #[inline(never)]
    fn copy(&self, numbers: Range<usize>, out: &mut [u8]) {
        let lines = &self.stored.as_chunks().0[numbers.clone()];
        for (place, (line, number)) in lines.iter().zip(numbers).enumerate() {
            self.copy_line(number, line, &mut out[place * CONTENT_BYTES..]);
        }
    }

    #[inline(always)]
    fn copy_line(&self, number: usize, line: &Line, out: &mut [u8]) {
        let copy = out.first_chunk_mut().expect("there is room for a whole line");
        *copy = *line;
        // The compiler takes the file for unchanging, and would otherwise check that in place of the copy.
        self.check(number, black_box(copy));
    }

    #[inline(always)]
    fn line(&self, number: usize) -> &Line {
        &self.stored.as_chunks().0[number]
    }

    #[inline(always)]
    fn check(&self, number: usize, line: &Line) {
        // Bytes that end with their own CRC have a CRC of zero.
        if crc(self.seed.of_line(number), line) != 0 {
            self.fail(number);
        }
    }

    #[cold]
    #[inline(never)]
    fn fail(&self, number: usize) -> ! {
        let at = number * LINE_BYTES;
        Damage::new(format!("the {LINE_BYTES} bytes at offset {at} of {} do not match their checksum", self.name))
            .raise()
    }
}

/// Reads numbers, and keeps a verified copy of the line or two that had the last.
pub struct Window<'a> {
    file: &'a Lines,
    /// The range of the contents that `copy` has.
    start: usize,
    len: usize,
    copy: [u8; 2 * LINE_BYTES + size_of::<u64>()],
}

impl Window<'_> {
    /// As [`Lines::number`].
    #[inline(always)]
    pub fn number(&mut self, at: usize, width: usize) -> u64 {
        if at < self.start || at + width > self.start + self.len {
            self.move_to(at, width);
        }
        fixed_at(&self.copy, (at - self.start) % (2 * LINE_BYTES), width)
    }

    /// Takes in so many bytes from a position, which are no more than a line holds.
    #[inline]
    fn move_to(&mut self, at: usize, width: usize) {
        let file = self.file;
        let number = at / CONTENT_BYTES;
        self.start = number * CONTENT_BYTES;
        self.len = CONTENT_BYTES;
        file.copy_line(number, file.line(number), &mut self.copy);
        if at + width > self.start + self.len {
            self.len += CONTENT_BYTES;
            file.copy_line(number + 1, file.line(number + 1), &mut self.copy[CONTENT_BYTES..]);
        }
    }
}

/// What the checksums of one file start from.
#[derive(Clone, Copy)]
pub struct Seed(u32);

impl Seed {
    pub fn of(name: &str) -> Seed {
        Seed(xxh3_64(name.as_bytes()) as u32)
    }

    /// The line of this number that has these contents.
    #[inline]
    pub fn seal(self, number: usize, contents: &[u8; CONTENT_BYTES]) -> Line {
        let mut line = [0; LINE_BYTES];
        line[..CONTENT_BYTES].copy_from_slice(contents);
        line[CONTENT_BYTES..].copy_from_slice(&crc(self.of_line(number), contents).to_le_bytes());
        line
    }

    #[inline(always)]
    fn of_line(self, number: usize) -> u32 {
        self.0 ^ number as u32
    }
}

#[inline]
fn stored_position(at: usize) -> usize {
    at + at / CONTENT_BYTES * (LINE_BYTES - CONTENT_BYTES)
}

/// CRC-32C without its usual inversions, of a multiple of four bytes. A call to the library costs several times as much.
#[cfg(all(target_arch = "x86_64", target_feature = "sse4.2"))]
#[inline(always)]
#[allow(unsafe_code)]
fn crc<const N: usize>(seed: u32, bytes: &[u8; N]) -> u32 {
    use std::arch::x86_64::{_mm_crc32_u32, _mm_crc32_u64};
    let (words, rest) = bytes.as_chunks();
    // SAFETY: these need only SSE 4.2, which the whole build is for.
    unsafe {
        let crc = words.iter().fold(seed.into(), |crc, &word| _mm_crc32_u64(crc, u64::from_le_bytes(word)));
        rest.as_chunks().0.iter().fold(crc as u32, |crc, &half| _mm_crc32_u32(crc, u32::from_le_bytes(half)))
    }
}

#[cfg(not(all(target_arch = "x86_64", target_feature = "sse4.2")))]
fn crc<const N: usize>(seed: u32, bytes: &[u8; N]) -> u32 {
    !crc32c::crc32c_append(!seed, bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LINES: usize = 12;

    fn contents() -> Vec<u8> {
        let mut rng = fastrand::Rng::with_seed(1);
        (0..LINES * CONTENT_BYTES).map(|_| rng.u8(..)).collect()
    }

    fn stored(name: &str) -> Vec<u8> {
        let contents = contents();
        let lines = contents.as_chunks().0.iter().enumerate().flat_map(|(number, it)| Seed::of(name).seal(number, it));
        lines.chain([0; 8]).collect()
    }

    #[test]
    fn every_range_and_number_reads_back() {
        let contents = contents();
        let file = Lines::new("a", stored("a").into());
        let mut window = file.window();
        for start in (0..contents.len() - 8).chain((0..contents.len() - 8).rev()) {
            for end in (start..=contents.len()).step_by(7) {
                file.read(start..end, |bytes| assert_eq!(bytes, &contents[start..end]));
            }
            for width in 0..=8 {
                assert_eq!(file.number(start, width), fixed_at(&contents, start, width));
                assert_eq!(window.number(start, width), fixed_at(&contents, start, width));
                assert_eq!(file.guess(start, width), fixed_at(&contents, start, width));
            }
        }
    }

    #[test]
    fn a_flipped_bit_stops_every_read_that_touches_its_line_and_no_other() {
        for bit in 0..8 * LINE_BYTES {
            let mut stored = stored("a");
            stored[LINE_BYTES + bit / 8] ^= 1 << (bit % 8);
            let file = Lines::new("a", stored.into());
            for at in [56, 57, 60, 119, 120] {
                let is_touched = at + 4 > CONTENT_BYTES && at < 2 * CONTENT_BYTES;
                assert_eq!(Damage::catch(|| file.read(at..at + 4, |_| ())).is_err(), is_touched);
                assert_eq!(Damage::catch(|| file.number(at, 4)).is_err(), is_touched);
                assert_eq!(Damage::catch(|| file.window().number(at, 4)).is_err(), is_touched);
            }
            assert!(Damage::catch(|| file.copy_stored(127..200)).is_err());
        }
    }

    #[test]
    fn zeros_and_lines_from_elsewhere_are_damage() {
        let mut shifted = stored("a");
        shifted.rotate_left(LINE_BYTES);
        for stored in [vec![0; 2 * LINE_BYTES], shifted, stored("b")] {
            assert!(Damage::catch(|| Lines::new("a", stored.into()).number(0, 1)).is_err());
        }
    }

    #[test]
    fn every_processor_computes_the_same_checksum() {
        let contents: [u8; CONTENT_BYTES] = *contents().first_chunk().unwrap();
        assert_eq!(crc(7, &contents), !crc32c::crc32c_append(!7, &contents));
    }
}
