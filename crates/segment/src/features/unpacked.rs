//! All that a chunk says, for a merge to carry along.

use super::gaps::{RUN_KEYS, each_group};
use super::{Feature, FeatureWriter, OVERREAD, PLACE_BITS, SKIP_BYTES, place_bits};
use crate::codec::Reader;
use crate::rank::ones;
use crate::row_finder::Found;
use crate::{BLOCK, Mask};
use std::ops::ControlFlow;

/// In place of the new place of a posting that is left out, or unknown.
const LEFT_OUT: u32 = u32::MAX;

#[derive(Default)]
pub struct Unpacked {
    /// By block, unless all postings are known.
    unknown: Vec<Mask>,
    /// Each feature [at](Feature::at) its place, ascending.
    pub(super) facts: Vec<u64>,
    /// By place, where each posting is in the new list.
    pub(super) places: Vec<u32>,
}

/// A chunk's keys, its planes, whether it has unknown postings, and the rest of its bytes.
pub(super) fn head_of(chunk: &[u8]) -> (usize, usize, bool, &[u8]) {
    let mut reader = Reader(chunk);
    let [keys, planes] = [(); 2].map(|()| reader.varint().expect("a chunk's head has two short numbers") as usize);
    (keys, planes >> 1, planes & 1 == 1, reader.0)
}

impl Unpacked {
    /// Takes a chunk of so many postings. [`OVERREAD`] more bytes follow it.
    pub fn unpack(&mut self, chunk: &[u8], postings: usize) {
        let Unpacked { unknown, facts, places } = self;
        let (keys, planes, has_unknown, rest) = head_of(chunk);
        let (directory, rest) = rest.split_at(size_of::<u32>() * planes);
        let mut runs = &rest[keys.saturating_sub(1) / RUN_KEYS * SKIP_BYTES..];
        let plane_bytes = postings.div_ceil(BLOCK) * size_of::<Mask>();
        let bitmaps = runs[runs.len() - OVERREAD - planes * plane_bytes..].chunks(plane_bytes);
        let features = directory.as_chunks().0.iter().map(|&bytes| Feature(u32::from_le_bytes(bytes)));
        let mut planes = features.zip(bitmaps).peekable();
        let mut unpack_planes_below = |fact: u64, facts: &mut Vec<u64>| {
            while let Some((feature, bitmap)) = planes.next_if(|(feature, _)| feature.at(0) < fact) {
                for (&word, first) in bitmap.as_chunks().0.iter().zip((feature.at(0)..).step_by(64)) {
                    facts.extend(ones(u64::from_le_bytes(word)).map(|bit| first + u64::from(bit)));
                }
            }
            planes.peek().map_or(u64::MAX, |(feature, _)| feature.at(0))
        };

        facts.clear();
        let bits = place_bits(postings);
        let mut next_dense = unpack_planes_below(0, facts);
        let fact_of = |&key: &u64| key >> bits << PLACE_BITS | key & ((1 << bits) - 1);
        let mut lowest = 0;
        for first in (0..keys).step_by(RUN_KEYS) {
            let read = each_group(runs, RUN_KEYS.min(keys - first), &mut lowest, |keys| {
                if fact_of(&keys[keys.len() - 1]) < next_dense {
                    facts.extend(keys.iter().map(fact_of));
                    return ControlFlow::Continue(());
                }
                for fact in keys.iter().map(fact_of) {
                    next_dense = unpack_planes_below(fact, facts);
                    facts.push(fact);
                }
                ControlFlow::Continue(())
            });
            runs = &runs[read.continue_value().expect("nothing cuts it short")..];
        }
        unpack_planes_below(u64::MAX, facts);

        places.clear();
        places.resize(postings, LEFT_OUT);
        unknown.clear();
        if has_unknown {
            unknown.resize(postings.div_ceil(BLOCK), 0);
            for &fact in facts.iter().take_while(|&&fact| Feature::of(fact) == Feature::UNKNOWN) {
                unknown[fact as usize / BLOCK] |= 1 << (fact as usize % BLOCK);
            }
        }
    }

    /// Adds to a new list those that were found of its postings from a place on. Their features are still to be
    /// [carried](FeatureWriter::carry) over.
    #[inline]
    pub fn place(&mut self, first: usize, found: &Found, writer: &mut FeatureWriter) {
        let places = found.origins().map(|origin| first + origin);
        if self.unknown.is_empty() {
            return places.zip(writer.add_carried(found.len)..).for_each(|(old, new)| self.places[old] = new);
        }
        for old in places {
            match self.unknown[old / BLOCK] >> (old % BLOCK) & 1 {
                0 => self.places[old] = writer.add_carried(1),
                _ => writer.add_unknown(1),
            }
        }
    }
}
