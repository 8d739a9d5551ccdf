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
mod sorting;
mod sweep;
#[cfg(test)]
mod tests;
mod unpacked;
mod writer;

pub use unpacked::Unpacked;
pub use writer::FeatureWriter;

use super::lines::{Lines, Window};
use crate::{BLOCK, Mask};
use gaps::{OVERREAD, RUN_KEYS};
use std::ops::Range;

const PLACE_BITS: u32 = u16::BITS;
/// The postings in each chunk of a list but the last.
pub const CHUNK: usize = 1 << PLACE_BITS;
const END_BYTES: usize = 6;
const KEY_BYTES: usize = 6;
const SKIP_BYTES: usize = KEY_BYTES + size_of::<u32>();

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

    /// Just the feature of having the word of this number.
    pub fn at_all(number: u32) -> Option<Range<Feature>> {
        Feature::word(number, 1).map(|once| once..Feature(once.0 + 1))
    }

    /// For the feature of having a word, those of having it twice, three times and so on.
    pub fn repeats(self) -> Range<Feature> {
        let twice = Feature::word(self.0 - Feature::FIRST_WORD.0, 2).expect("it is of a word");
        twice..Feature(twice.0 + Feature::MAX_TIMES - 1)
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
    fn skips(&self) -> usize {
        self.keys.saturating_sub(1) / RUN_KEYS
    }

    fn skip_position(&self, skip: usize) -> usize {
        self.directory + size_of::<u32>() * self.planes + skip * SKIP_BYTES
    }

    /// The lowest key that a run can have, and where it starts. That may be the one after the last.
    #[inline]
    fn skip_before(&self, run: usize, window: &mut Window) -> (u64, usize) {
        match run.checked_sub(1).map(|skip| self.skip_position(skip)) {
            None => (0, self.runs_start()),
            Some(_) if run > self.skips() => (u64::MAX, self.plane_start(0)),
            Some(at) => (window.number(at, KEY_BYTES), self.runs_start() + window.number(at + KEY_BYTES, 4) as usize),
        }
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
