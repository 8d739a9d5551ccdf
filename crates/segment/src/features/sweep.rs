//! Finds all postings of a chunk that have any of many features. Each run of keys is decoded once at the most.

use super::gaps::{RUN_KEYS, each_group};
use super::{Chunk, Feature, KEY_BYTES, place_bits};
use crate::codec::gallop;
use crate::lines::Buffer;
use crate::{BLOCK, Mask, Masks, each_item, mask, mask_in};
use smallvec::SmallVec;
use std::ops::{ControlFlow, Range};

/// The length of a run of keys, the keys that it can have, and its bytes.
type Run = (usize, Range<u64>, Range<usize>);

impl Chunk<'_> {
    /// Takes ascending ranges of features that do not overlap. It visits each fact with the number of its range, how far into
    /// that its feature is, and its place in the chunk. Those of one feature come together.
    #[inline]
    pub fn each_having(&self, wanted: &[Range<Feature>], mut each: impl FnMut(usize, u32, usize)) {
        if wanted.is_empty() {
            return;
        }
        let bits = place_bits(self.postings);
        let first_key = |feature: Feature| u64::from(feature.0) << bits;
        let runs = self.runs_with(wanted.iter().map(|it| first_key(it.start)..first_key(it.end)));

        let mut window = self.file.window();
        for plane in 0..self.planes {
            let feature = Feature(window.number(self.directory + 4 * plane, 4) as u32);
            let which = wanted.partition_point(|it| it.end <= feature);
            if let Some(range) = wanted.get(which).filter(|it| it.contains(&feature)) {
                let position = |block: usize| self.plane_start(plane) + block * size_of::<Mask>();
                each_item(
                    self.file,
                    Masks::at(0..self.postings).entries(),
                    size_of::<Mask>(),
                    position,
                    |block, all, item| {
                        mask::places(all & mask_in(item))
                            .for_each(|at| each(which, feature.0 - range.start.0, block * BLOCK + at));
                    },
                );
            }
        }

        let (mut which, mut buffer) = (0, Buffer::EMPTY);
        for (len, Range { start: mut lowest, end }, bytes) in runs {
            let _ = each_group(self.file.read_with(bytes, &mut buffer), len, &mut lowest, |keys| {
                let last = keys[keys.len() - 1];
                if wanted.get(which).is_some_and(|it| first_key(it.start) <= last) {
                    for &key in keys {
                        let feature = Feature((key >> bits) as u32);
                        while wanted.get(which).is_some_and(|it| it.end <= feature) {
                            which += 1;
                        }
                        if let Some(range) = wanted.get(which).filter(|it| it.start <= feature) {
                            each(which, feature.0 - range.start.0, (key % (1 << bits)) as usize);
                        }
                    }
                }
                let has_more = wanted.get(which).is_some_and(|it| first_key(it.start) < end);
                if has_more { ControlFlow::Continue(()) } else { ControlFlow::Break(last) }
            });
        }
    }

    /// The runs that may have a key of some ascending ranges. They start loading.
    fn runs_with(&self, wanted: impl Iterator<Item = Range<u64>>) -> SmallVec<[Run; 8]> {
        let mut window = self.file.window();
        let (mut runs, mut next, len) = (SmallVec::new(), 0, self.keys.div_ceil(RUN_KEYS));
        // The lowest key of the run that is next.
        let mut reached = 0;
        for keys in wanted {
            if keys.end <= reached {
                continue;
            } else if keys.start > reached {
                next =
                    gallop(next, self.skips(), |skip| window.number(self.skip_position(skip), KEY_BYTES) <= keys.start);
            }
            while next < len {
                let (lowest, start) = self.skip_before(next, &mut window);
                if lowest >= keys.end {
                    break;
                }
                let end;
                (reached, end) = self.skip_before(next + 1, &mut window);
                self.file.prefetch_range(start..end);
                runs.push((RUN_KEYS.min(self.keys - next * RUN_KEYS), lowest..reached, start..end));
                next += 1;
            }
        }
        runs
    }
}
