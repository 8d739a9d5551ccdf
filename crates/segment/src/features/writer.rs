//! Gathers a list's features, and packs them a chunk at a time.

use super::gaps::{self, RUN_KEYS};
use super::sorting::sort;
use super::unpacked::head_of;
use super::{CHUNK, END_BYTES, Feature, KEY_BYTES, PLACE_BITS, SKIP_BYTES};
use super::{Unpacked, place_bits};
use crate::codec::{gallop, put_fixed, put_varint};
use crate::tuning::covering::MAX_POSTINGS_PER_PLANE_BIT;
use crate::{BLOCK, Mask};
use std::ops::Range;

/// With fewer, a feature's keys are hardly more than the name and the padding of a plane.
const MIN_PLANE_BITS: usize = 32;
/// A posting with more is taken for unknown, which bounds what a chunk takes while it is unpacked.
const MAX_FEATURES: usize = 64;

/// For one list after another. It holds the facts of two chunks at most, and the finished chunks, which are packed.
#[derive(Default)]
pub struct FeatureWriter {
    /// How many postings the list has so far, and how many of those are known.
    len: usize,
    known: usize,
    /// Whether the features of some of those are yet to be carried over.
    is_carrying: bool,
    /// Those of the first chunk that is not finished, and of the next. Each feature's places ascend.
    facts: [Vec<u64>; 2],
    // These two are only of such chunks too.
    unknown: Vec<Range<usize>>,
    /// The places where the list's own term is repeated, each with its frequency.
    repeats: Vec<(usize, u32)>,
    spare: Vec<u64>,
    ends: Vec<usize>,
    chunks: Vec<u8>,
    directory: Vec<u8>,
    planes: Vec<u8>,
}

impl FeatureWriter {
    /// Takes the postings up to so many, as far as they have not been added, for unknown. Then packs the chunks that are whole.
    #[inline]
    pub fn fill_to(&mut self, len: usize) {
        if self.len < len {
            self.add_unknown(len - self.len);
        }
        while (self.ends.len() + 1) * CHUNK <= self.len && !self.is_carrying {
            self.end_chunk();
        }
    }

    /// Adds so many postings of whose other words nothing is known.
    #[inline]
    pub fn add_unknown(&mut self, postings: usize) {
        match self.unknown.last_mut() {
            Some(last) if last.end == self.len => last.end += postings,
            _ => self.unknown.push(self.len..self.len + postings),
        }
        self.len += postings;
    }

    /// Adds a posting that has the words of these numbers so many times.
    #[inline]
    pub fn add(&mut self, words: impl Iterator<Item = (u32, u32)>) {
        let facts = &mut self.facts[self.len / CHUNK - self.ends.len()];
        let before = facts.len();
        for (number, times) in words {
            if let (1, Some(feature)) = (times, Feature::word(number, 1)) {
                facts.push(feature.at(self.len as u16));
                continue;
            }
            for times in 1..=times {
                let Some(feature) = Feature::word(number, times) else {
                    facts.truncate(before);
                    return self.add_unknown(1);
                };
                facts.push(feature.at(self.len as u16));
            }
        }
        if facts.len() - before > MAX_FEATURES {
            facts.truncate(before);
            return self.add_unknown(1);
        }
        self.add_known(1);
    }

    /// The same for a posting that has each of its words once. Those that are not flagged are left out.
    #[inline]
    pub fn add_flagged(&mut self, words: impl ExactSizeIterator<Item = (u32, bool)>) {
        assert!(words.len() <= MAX_FEATURES, "a text has few words");
        self.spare.resize(self.spare.len().max(MAX_FEATURES), 0);
        let new: &mut [u64; MAX_FEATURES] = self.spare.first_chunk_mut().expect("it has been enlarged");
        let (first, mut len) = (Feature::FIRST_WORD.at(self.len as u16), 0);
        for (number, is_flagged) in words {
            debug_assert!(number < Feature::WORDS);
            new[len % MAX_FEATURES] = first + (u64::from(number) << PLACE_BITS);
            len += usize::from(is_flagged);
        }
        self.facts[self.len / CHUNK - self.ends.len()].extend_from_slice(&new[..len]);
        self.add_known(1);
    }

    /// Adds so many known postings, whose features are yet to be [carried](Self::carry) over. Returns the first one's place.
    #[inline]
    pub(super) fn add_carried(&mut self, postings: usize) -> u32 {
        self.is_carrying = true;
        self.add_known(postings);
        (self.len - postings) as u32
    }

    #[inline]
    fn add_known(&mut self, postings: usize) {
        self.known += postings;
        self.len += postings;
    }

    /// Takes over the features of another list's chunk, all of whose postings have been [placed](Unpacked::place).
    pub fn carry(&mut self, Unpacked { facts, places, .. }: &Unpacked) {
        self.is_carrying = false;
        let first = (self.ends.len() * CHUNK) as u32;
        let of_words = &facts[gallop(0, facts.len(), |at| Feature::of(facts[at]) < Feature::FIRST_WORD)..];
        let reached = (self.len - first as usize).div_ceil(CHUNK);
        for (out, first) in self.facts[..reached].iter_mut().zip((first..).step_by(CHUNK)) {
            let mut len = out.len();
            out.resize(len + of_words.len(), 0);
            // Which postings were left out cannot be predicted, so each fact is written, and then kept or not.
            for &fact in of_words {
                let place = places[usize::from(fact as u16)].wrapping_sub(first);
                out[len] = Feature::of(fact).at(place as u16);
                len += usize::from((place as usize) < CHUNK);
            }
            out.truncate(len);
        }
    }

    /// Takes the packed features of a list of one block as they are, for a list with just the same postings. Tells whether it
    /// could.
    #[inline]
    pub fn adopt(&mut self, chunk: &[u8], postings: usize) -> bool {
        let (_, _, has_unknown, _) = head_of(chunk);
        if !has_unknown {
            self.add_known(postings);
            self.chunks.extend_from_slice(chunk);
            self.ends.push(chunk.len());
        }
        !has_unknown
    }

    /// Takes the frequencies of the list's own term, from a place on.
    #[inline]
    pub fn note_repeats(&mut self, first: usize, frequencies: &[u32]) {
        let all = (first..).zip(frequencies.iter().copied());
        self.repeats.extend(all.filter(|&(_, frequency)| frequency > 1));
    }

    /// Whether that is so of at least half of the postings so far.
    pub fn is_mostly_known(&self) -> bool {
        self.known > 0 && 2 * self.known >= self.len
    }

    /// Appends the list's features, if it has any, and starts the next.
    #[inline]
    pub fn finish(&mut self, out: &mut Vec<u8>) {
        if self.has_any() {
            if self.len <= BLOCK {
                self.repeats.clear();
            }
            while self.ends.len() * CHUNK < self.len {
                self.end_chunk();
            }
            self.ends.pop();
            self.ends.iter().for_each(|&end| put_fixed(out, end as u64, END_BYTES));
            out.append(&mut self.chunks);
        }
        (self.len, self.known) = (0, 0);
        self.ends.clear();
        self.unknown.clear();
        self.repeats.clear();
    }

    /// Takes all of a list of one block for unknown.
    pub fn forget(&mut self) {
        self.known = 0;
        self.facts[0].clear();
        self.chunks.clear();
    }

    pub fn has_any(&self) -> bool {
        self.known > 0
    }

    fn end_chunk(&mut self) {
        let start = self.ends.len() * CHUNK;
        let end = self.len.min(start + CHUNK);
        let unknown = self.unknown.iter().map(|places| places.start.max(start)..places.end.min(end));
        let unknown_len: usize = unknown.clone().map(|places| places.len()).sum();
        let repeats = self.repeats.partition_point(|&(place, _)| place < end);
        if unknown_len < end - start {
            sort(&mut self.facts[0], &mut self.spare);
            let first = &mut self.spare;
            first.clear();
            first.extend(unknown.flatten().map(|place| Feature::UNKNOWN.at(place as u16)));
            for times in 2..=Feature::MAX_OWN_TIMES {
                let repeats = self.repeats[..repeats].iter().filter(|&&(_, frequency)| frequency >= times);
                first.extend(repeats.map(|&(place, _)| Feature::own(times).at(place as u16)));
            }
            if !first.is_empty() {
                self.facts[0].splice(..0, first.iter().copied());
            }
            self.pack(end - start, unknown_len > 0);
        }
        self.repeats.drain(..repeats);
        self.unknown.retain(|places| places.end > end);
        self.ends.push(self.chunks.len());
        self.facts[0].clear();
        if end < self.len {
            self.facts.swap(0, 1);
        }
    }

    fn pack(&mut self, postings: usize, has_unknown: bool) {
        self.take_planes(postings);
        let (facts, out) = (&mut self.facts[0], &mut self.chunks);
        put_varint(out, facts.len() as u64);
        put_varint(out, (self.directory.len() as u64 / 4) << 1 | u64::from(has_unknown));
        out.append(&mut self.directory);
        let skips_start = out.len();
        let runs_start = skips_start + facts.len().saturating_sub(1) / RUN_KEYS * SKIP_BYTES;
        out.resize(runs_start, 0);
        let bits = place_bits(postings);
        facts.iter_mut().for_each(|fact| *fact = *fact >> PLACE_BITS << bits | u64::from(*fact as u16));
        let mut lowest = 0u64;
        for (run, keys) in facts.chunks(RUN_KEYS).enumerate() {
            if let Some(skip) = run.checked_sub(1) {
                let both = u128::from(lowest) | ((out.len() - runs_start) as u128) << (8 * KEY_BYTES);
                out[skips_start + skip * SKIP_BYTES..][..SKIP_BYTES].copy_from_slice(&both.to_le_bytes()[..SKIP_BYTES]);
            }
            gaps::put(out, lowest, keys);
            lowest = keys[keys.len() - 1] + 1;
        }
        out.append(&mut self.planes);
    }

    /// Takes the features that many postings have out of the sorted facts.
    fn take_planes(&mut self, postings: usize) {
        let facts = &mut self.facts[0];
        let enough = MIN_PLANE_BITS.max(postings / MAX_POSTINGS_PER_PLANE_BIT);
        // Such a feature has two neighbours among the facts that are half as far apart.
        let stride = enough / 2;
        let (mut kept, mut unmoved, mut next) = (0, 0, 0);
        while next + stride < facts.len() {
            let feature = Feature::of(facts[next]);
            if Feature::of(facts[next + stride]) != feature {
                next += stride;
                continue;
            }
            let start = unmoved + facts[unmoved..next].partition_point(|&fact| Feature::of(fact) < feature);
            next += facts[next..].partition_point(|&fact| Feature::of(fact) == feature);
            if next - start < enough {
                continue;
            }
            self.directory.extend(feature.0.to_le_bytes());
            let plane_start = self.planes.len();
            self.planes.resize(plane_start + postings.div_ceil(BLOCK) * size_of::<Mask>(), 0);
            for place in facts[start..next].iter().map(|&fact| usize::from(fact as u16)) {
                self.planes[plane_start + place / 8] |= 1 << (place % 8);
            }
            facts.copy_within(unmoved..start, kept);
            kept += start - unmoved;
            unmoved = next;
        }
        facts.drain(kept..unmoved);
    }
}
