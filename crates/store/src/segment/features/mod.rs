//! A small inverted index inside a list: which of its postings have which other words, and how often.
//!
//! ```text
//! features = (where a chunk ends, but for the last:6 bytes)* chunk*
//! chunk    = keys (planes << 1 | has unknown postings) (feature:u32)* skip* run* plane*         or nothing at all
//! skip     = (the key after the last one so far:6 bytes) (where the next run starts:u32)        between runs of 128 keys
//! ```
//!
//! A *chunk* is for 65,536 postings, which bounds what a merge holds. An empty one knows nothing. A [`Feature`] that many of
//! them have gets a *plane*, with a bit for each. The others share one ascending sequence of *keys*, each a feature above
//! a place in the chunk, which is packed by its [`gaps`]. So a search for two words reads little more than their matches.

mod gaps;
mod reader;
#[cfg(test)]
mod tests;
mod unpacked;
mod writer;

pub use reader::FeatureReader;
pub use unpacked::Unpacked;
pub use writer::FeatureWriter;

use super::lines::{CONTENT_BYTES, Lines};
use crate::codec::bisect;
use crate::{BLOCK, Mask, SUPERBLOCK};
use gaps::{OVERREAD, RUN_KEYS, each_group};
use std::ops::{ControlFlow, Range};

const PLACE_BITS: u32 = u16::BITS;
/// The postings in each chunk of a list but the last.
pub const CHUNK: usize = 1 << PLACE_BITS;
const CHUNK_SUPERBLOCKS: usize = CHUNK / (SUPERBLOCK * BLOCK);
const END_BYTES: usize = 6;
const KEY_BYTES: usize = 6;
const SKIP_BYTES: usize = KEY_BYTES + size_of::<u32>();
/// A search among skips waits for so many lines at once.
const LINES_AT_ONCE: usize = 16;

/// A fact about a posting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Feature(u32);

impl Feature {
    /// That nothing is known of its other words.
    pub const UNKNOWN: Feature = Feature(0);
    /// A higher frequency of the list's own term is only in its block.
    pub const MAX_OWN_TIMES: u32 = 4;
    const WORDS: u32 = 1 << 21;
    const MAX_TIMES: u32 = 32;
    const FIRST_WORD: Feature = Feature(Feature::MAX_OWN_TIMES);

    /// That it has the list's own term at least so many times, from 2 on. A list of one block does without these.
    pub fn own(times: u32) -> Feature {
        debug_assert!((2..=Feature::MAX_OWN_TIMES).contains(&times));
        Feature(times - 1)
    }

    /// That it has the word of this number at least so many times. A posting with what cannot be said so is unknown.
    #[inline]
    pub fn word(number: u32, times: u32) -> Option<Feature> {
        let first = Feature::FIRST_WORD.0;
        match times {
            _ if number >= Feature::WORDS => None,
            1 => Some(Feature(first + number)),
            2..=Feature::MAX_TIMES => Some(Feature(first + Feature::WORDS + number * Feature::MAX_TIMES + times - 2)),
            _ => None,
        }
    }

    /// With a place in a chunk. These sort as keys do, but every place has the same number of bits.
    #[inline]
    fn at(self, place: u16) -> u64 {
        u64::from(self.0) << PLACE_BITS | u64::from(place)
    }

    #[inline]
    fn of(fact: u64) -> Feature {
        Feature((fact >> PLACE_BITS) as u32)
    }
}

/// One list's features.
#[derive(Clone, Copy)]
pub struct Features<'a> {
    pub file: &'a Lines,
    pub start: usize,
    pub end: usize,
    pub postings: usize,
}

impl<'a> Features<'a> {
    /// `None` if nothing is known of its postings.
    pub fn chunk(&self, number: usize) -> Option<Chunk<'a>> {
        let Range { start, end } = Some(self.range(number)).filter(|range| !range.is_empty())?;
        // A page of the dictionary always follows.
        let head = self.file.number(start, size_of::<u64>()).to_le_bytes();
        let (keys, planes, has_unknown, rest) = unpacked::head_of(&head);
        let directory = start + head.len() - rest.len();
        let postings = CHUNK.min(self.postings - number * CHUNK);
        Some(Chunk { file: self.file, postings, has_unknown, keys, planes, directory, end })
    }

    /// Starts loading what a search of a chunk begins with.
    pub fn prefetch(&self, number: usize) {
        let before = number.checked_sub(1).map_or(0, |it| self.file.guess(self.start + it * END_BYTES, END_BYTES));
        self.file.prefetch(self.chunks_start().wrapping_add(before as usize), 3);
    }

    /// Where a chunk is in the file.
    pub fn range(&self, number: usize) -> Range<usize> {
        let mut window = self.file.window();
        let mut start = |number: usize| match number {
            0 => self.chunks_start(),
            _ if number == self.postings.div_ceil(CHUNK) => self.end,
            _ => self.chunks_start() + window.number(self.start + (number - 1) * END_BYTES, END_BYTES) as usize,
        };
        start(number)..start(number + 1)
    }

    fn chunks_start(&self) -> usize {
        self.start + (self.postings - 1) / CHUNK * END_BYTES
    }
}

/// The features of some consecutive postings.
#[derive(Clone, Copy)]
pub struct Chunk<'a> {
    file: &'a Lines,
    postings: usize,
    has_unknown: bool,
    keys: usize,
    planes: usize,
    /// Where the features of the planes are.
    directory: usize,
    end: usize,
}

impl Chunk<'_> {
    /// Where a feature's plane starts, if it has one.
    fn plane(&self, feature: Feature) -> Option<usize> {
        let mut window = self.file.window();
        let mut of_plane = |number: usize| Feature(window.number(self.directory + 4 * number, 4) as u32);
        let number = bisect(0, self.planes, |number| of_plane(number) < feature);
        (number < self.planes && of_plane(number) == feature).then(|| self.plane_start(number))
    }

    /// Appends the places of a feature that has no plane. Returns the next feature that has any keys.
    fn append_places(&self, feature: Feature, out: &mut Vec<u16>, buffer: &mut Vec<u8>) -> Feature {
        let bits = place_bits(self.postings);
        let wanted = u64::from(feature.0) << bits..u64::from(feature.0 + 1) << bits;
        let mut window = self.file.window();
        // The lowest key that a run of keys can have, and where it starts.
        let mut skip = |run: usize| match run.checked_sub(1).map(|skip| self.skip_position(skip)) {
            None => (0, self.runs_start()),
            Some(_) if run > self.skips() => (u64::MAX, self.plane_start(0)),
            Some(at) => (window.number(at, KEY_BYTES), self.runs_start() + window.number(at + KEY_BYTES, 4) as usize),
        };
        for run in self.run_of(wanted.start)..self.keys.div_ceil(RUN_KEYS) {
            let ((mut lowest, start), (next_lowest, end)) = (skip(run), skip(run + 1));
            let runs_ahead = if next_lowest < wanted.end { 3 } else { 1 };
            self.file.prefetch(start, runs_ahead * (end - start) / CONTENT_BYTES + 2);
            let bytes = self.file.read_into(start..end + OVERREAD, buffer);
            let stopped = each_group(bytes, RUN_KEYS.min(self.keys - run * RUN_KEYS), &mut lowest, |keys| {
                let within = match *keys {
                    [.., last] if last < wanted.start => return ControlFlow::Continue(()),
                    [first, .., last] if wanted.start <= first && last < wanted.end => 0..keys.len(),
                    _ => keys.partition_point(|&key| key < wanted.start)..keys.partition_point(|&key| key < wanted.end),
                };
                out.extend(keys[within.clone()].iter().map(|key| (key - wanted.start) as u16));
                keys.get(within.end).map_or(ControlFlow::Continue(()), |&beyond| ControlFlow::Break(beyond))
            });
            if let ControlFlow::Break(key) = stopped {
                return Feature((key >> bits) as u32);
            }
        }
        Feature(u32::MAX)
    }

    /// The run that has this key, or the next above it.
    fn run_of(&self, key: u64) -> usize {
        let mut window = self.file.window();
        let mut is_passed = |skip: usize| window.number(self.skip_position(skip), KEY_BYTES) <= key;
        let (mut from, mut to) = (0, self.skips());
        while (to - from) * SKIP_BYTES > LINES_AT_ONCE * CONTENT_BYTES {
            let step = (to - from).div_ceil(LINES_AT_ONCE);
            let pivots = (to - from) / step;
            (1..=pivots).for_each(|pivot| self.file.prefetch(self.skip_position(from + pivot * step - 1), 1));
            from += step * bisect(0, pivots, |pivot| is_passed(from + (pivot + 1) * step - 1));
            to = to.min(from + step - 1);
        }
        self.file.prefetch(self.skip_position(from), ((to - from) * SKIP_BYTES).div_ceil(CONTENT_BYTES) + 1);
        bisect(from, to, is_passed)
    }

    fn skips(&self) -> usize {
        self.keys.saturating_sub(1) / RUN_KEYS
    }

    fn skip_position(&self, skip: usize) -> usize {
        self.directory + size_of::<u32>() * self.planes + skip * SKIP_BYTES
    }

    fn runs_start(&self) -> usize {
        self.skip_position(self.skips())
    }

    fn plane_bytes(&self) -> usize {
        self.postings.div_ceil(BLOCK) * size_of::<Mask>()
    }

    fn plane_start(&self, number: usize) -> usize {
        self.end - (self.planes - number) * self.plane_bytes()
    }
}

/// The bits that a key has for a place, in a chunk of so many postings.
fn place_bits(postings: usize) -> u32 {
    postings.next_power_of_two().ilog2()
}
