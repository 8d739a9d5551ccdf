//! Finds which of some postings have a feature. Of its keys, only the runs that reach into their blocks are decoded.

use super::gaps::{Found, GROUP_KEYS, RUN_KEYS, find_within};
use super::{CHUNK, Chunk, Feature, Features, KEY_BYTES, SKIP_BYTES, place_bits};
use crate::codec::{bisect, gallop};
use crate::lines::{Buffer, CONTENT_BYTES};
use crate::mask::Entry;
use crate::{BLOCK, Mask, Masks};
use crate::{each_item, mask_in};
use smallvec::SmallVec;
use std::ops::Range;

const CHUNK_BLOCKS: usize = CHUNK / BLOCK;
/// A search among skips waits for so many lines at once.
const LINES_AT_ONCE: usize = 16;
/// Up to so many places are looked for among the wanted blocks. With more, each of those is looked up among the places.
const FEW_PLACES: usize = 64;

/// The postings that have a feature, from the first wanted block on.
struct Places {
    /// How many blocks they may lie in.
    blocks: usize,
    /// Ascending.
    few: SmallVec<[u16; FEW_PLACES]>,
    /// A bit for each of the others. It is empty if there are none, and otherwise its length is a power of two.
    bits: Vec<u64>,
}

impl<'a> Features<'a> {
    /// Those of some postings that are known to have a feature.
    pub fn having(&self, feature: Feature, wanted: &Masks) -> Masks {
        let mut having = Masks::NONE;
        self.each_chunk(wanted, |chunk, wanted| _ = chunk.map(|it| it.add_having(feature, wanted, &mut having)));
        having
    }

    /// Those of whose other words nothing is known.
    pub fn unknown(&self, wanted: &Masks) -> Masks {
        let mut unknown = Masks::NONE;
        self.each_chunk(wanted, |chunk, wanted| match chunk {
            Some(chunk) if chunk.has_unknown => chunk.add_having(Feature::UNKNOWN, wanted, &mut unknown),
            Some(_) => {}
            None => wanted.iter().for_each(|&(block, mask)| unknown.push(block as usize, mask)),
        });
        unknown
    }

    /// Those whose chunks are empty, and so do not even tell who repeats the list's own term.
    pub fn blank(&self, wanted: &Masks) -> Masks {
        let mut blank = Masks::NONE;
        self.each_chunk(wanted, |chunk, wanted| {
            wanted.iter().take_while(|_| chunk.is_none()).for_each(|&(block, mask)| blank.push(block as usize, mask));
        });
        blank
    }

    #[inline]
    fn each_chunk(&self, wanted: &Masks, mut each: impl FnMut(Option<Chunk<'a>>, &[Entry])) {
        let number = |entry: &Entry| entry.0 as usize / CHUNK_BLOCKS;
        let mut rest = wanted.entries();
        while let Some(own) = rest.first().map(number) {
            let wanted;
            (wanted, rest) = rest.split_at(rest.partition_point(|entry| number(entry) == own));
            rest.first().inspect(|next| self.prefetch(number(next)));
            each(self.chunk(own), wanted);
        }
    }
}

impl Chunk<'_> {
    /// Starts loading what tells where any feature is.
    pub fn prefetch_directory(&self) {
        if self.skips() * SKIP_BYTES <= 4 * LINES_AT_ONCE * CONTENT_BYTES {
            return self.file.prefetch_range(self.directory..self.runs_start() + 1);
        }
        self.file.prefetch_range(self.directory..self.skip_position(0));
        let step = self.skips().div_ceil(LINES_AT_ONCE);
        (step - 1..self.skips()).step_by(step).for_each(|skip| self.file.prefetch_line(self.skip_position(skip)));
    }

    /// And then the beginning of one feature. Nothing is verified on the way, since nothing but time depends on it.
    pub fn prefetch_feature(&self, feature: Feature) {
        let of_plane = |number: usize| Feature(self.file.guess(self.directory + 4 * number, 4) as u32);
        let number = bisect(0, self.planes, |number| of_plane(number) < feature);
        if number < self.planes && of_plane(number) == feature {
            return self.file.prefetch(self.plane_start(number), 2);
        }
        if self.skips() * SKIP_BYTES > 4 * LINES_AT_ONCE * CONTENT_BYTES {
            return;
        }
        let key = u64::from(feature.0) << place_bits(self.postings);
        let run = bisect(0, self.skips(), |skip| self.file.guess(self.skip_position(skip), KEY_BYTES) <= key);
        let start = run.checked_sub(1).map_or(0, |skip| self.file.guess(self.skip_position(skip) + KEY_BYTES, 4));
        self.file.prefetch(self.runs_start().wrapping_add(start as usize), 5);
    }

    /// Likewise for its last keys, which are those of repeated words.
    pub fn prefetch_repeats(&self) {
        self.file.prefetch_range(self.plane_start(0).saturating_sub(4 * CONTENT_BYTES)..self.plane_start(0));
    }

    fn add_having(&self, feature: Feature, wanted: &[Entry], out: &mut Masks) {
        let Some(start) = self.plane(feature) else { return self.add_by_keys(feature, wanted, out) };
        out.reserve(wanted.len());
        let position = |block: usize| start + block % CHUNK_BLOCKS * size_of::<Mask>();
        each_item(self.file, wanted, size_of::<Mask>(), position, |block, mask, item| {
            out.push(block, mask & mask_in(item));
        });
    }

    /// Where a feature's plane starts, if it has one.
    fn plane(&self, feature: Feature) -> Option<usize> {
        let mut window = self.file.window();
        let mut of_plane = |number: usize| Feature(window.number(self.directory + 4 * number, 4) as u32);
        let number = bisect(0, self.planes, |number| of_plane(number) < feature);
        (number < self.planes && of_plane(number) == feature).then(|| self.plane_start(number))
    }

    fn add_by_keys(&self, feature: Feature, wanted: &[Entry], out: &mut Masks) {
        let first_key = u64::from(feature.0) << place_bits(self.postings);
        let key_of = |entry: &Entry| first_key + (entry.0 as usize % CHUNK_BLOCKS * BLOCK) as u64;
        let end = (key_of(&wanted[wanted.len() - 1]) + BLOCK as u64).min(first_key + self.postings as u64);
        let keys = key_of(&wanted[0])..end;

        let blocks = (keys.end - keys.start).div_ceil(BLOCK as u64) as usize;
        let (mut places, mut buffer) = (Places { blocks, few: SmallVec::new(), bits: Vec::new() }, Buffer::EMPTY);
        for (len, lowest, range) in self.runs_for(&keys, wanted.iter().map(key_of)) {
            find_within(self.file.read_with(range, &mut buffer), len, lowest, &keys, &mut places);
        }
        places.add_to(wanted, out);
    }

    /// The runs that may have some keys, of the blocks whose first keys are given. Each is its length, the lowest key that it
    /// can have, and its bytes, which start loading.
    fn runs_for(
        &self,
        keys: &Range<u64>,
        blocks: impl Iterator<Item = u64>,
    ) -> SmallVec<[(usize, u64, Range<usize>); 8]> {
        let mut window = self.file.window();
        let mut skip = |run: usize| self.skip_before(run, &mut window);
        let (mut runs, mut blocks) = (SmallVec::new(), blocks.peekable());
        let first = self.run_of(keys.start);
        let (mut lowest, mut start) = skip(first);
        for run in first..self.keys.div_ceil(RUN_KEYS) {
            while blocks.next_if(|&block| block + BLOCK as u64 <= lowest).is_some() {}
            let Some(&block) = blocks.peek().filter(|_| lowest < keys.end) else { break };
            let (next_lowest, end) = skip(run + 1);
            if block < next_lowest {
                self.file.prefetch_range(start..end);
                runs.push((RUN_KEYS.min(self.keys - run * RUN_KEYS), lowest, start..end));
            }
            (lowest, start) = (next_lowest, end);
        }
        runs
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
}

impl Found for Places {
    #[inline(always)]
    fn many(&mut self, places: [u16; GROUP_KEYS]) {
        match self.bits.is_empty() && self.few.len() + GROUP_KEYS <= FEW_PLACES {
            true => self.few.extend_from_slice(&places),
            false => self.set(&places),
        }
    }

    #[inline(always)]
    fn one(&mut self, place: u16) {
        if self.few.len() < FEW_PLACES { self.few.push(place) } else { self.set(&[place]) }
    }
}

impl Places {
    #[inline(always)]
    fn set(&mut self, places: &[u16]) {
        if self.bits.is_empty() {
            self.bits = vec![0; (2 * self.blocks).next_power_of_two()];
        }
        let Some(last) = self.bits.len().checked_sub(1) else { return };
        let bits = &mut self.bits[..=last];
        places.iter().for_each(|&place| bits[usize::from(place / 64) & last] |= 1 << (place % 64));
    }

    /// Adds those that are wanted.
    #[inline(always)]
    fn add_to(mut self, wanted: &[Entry], out: &mut Masks) {
        let first = wanted[0].0;
        if !self.bits.is_empty() {
            let few = std::mem::take(&mut self.few);
            self.set(&few);
            return out.append(wanted, |block| {
                let [low, high] = self.bits.as_chunks().0[block - first as usize];
                Mask::from(high) << 64 | Mask::from(low)
            });
        }
        let (is_whole, mut at) = (wanted.len() == self.blocks, 0);
        out.reserve(self.few.len().min(wanted.len()));
        for places in self.few.chunk_by(|a, b| a / BLOCK as u16 == b / BLOCK as u16) {
            let ahead = places[0] / BLOCK as u16;
            let block = first + u32::from(ahead);
            at = if is_whole { ahead.into() } else { gallop(at, wanted.len(), |at| wanted[at].0 < block) };
            let having = places.iter().fold(0, |mask: Mask, place| mask | 1 << (place % BLOCK as u16));
            // The last wanted block is not before any of the places.
            out.push(block as usize, if wanted[at].0 == block { wanted[at].1 & having } else { 0 });
        }
    }
}
