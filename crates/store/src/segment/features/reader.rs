//! Finds features for a search, which asks about a list's superblocks in any order.

use super::{CHUNK, CHUNK_SUPERBLOCKS, Chunk, Feature, Features};
use crate::{BLOCK, Mask, Masks, SUPERBLOCK};
use smallvec::SmallVec;
use std::ops::Range;

const SUPERBLOCK_POSTINGS: usize = SUPERBLOCK * BLOCK;
/// Once it has decoded so many places, a reader forgets them all.
const MAX_PLACES: usize = 1 << 18;

/// A feature is looked up once in each chunk, and all of its places there are decoded at once.
pub struct FeatureReader<'a> {
    features: Features<'a>,
    /// By number, those that have been opened.
    chunks: Vec<Option<OpenChunk<'a>>>,
    places: Vec<u16>,
    /// The features of those that have been read since the last [`prefetch`](Self::prefetch).
    planes_read: SmallVec<[Feature; 4]>,
    buffer: Vec<u8>,
}

struct OpenChunk<'a> {
    chunk: Option<Chunk<'a>>,
    found: Vec<(Feature, Found)>,
    /// Some features that are known to have no keys.
    gap: Range<Feature>,
}

#[derive(Clone, Copy)]
enum Found {
    /// With where it starts.
    Plane(usize),
    /// A range of the reader's places, and a bit for each superblock that has any of them.
    Places { start: u32, end: u32, superblocks: u16 },
}

impl<'a> FeatureReader<'a> {
    pub fn new(features: Features<'a>) -> FeatureReader<'a> {
        let (places, buffer) = Default::default();
        FeatureReader { features, chunks: Vec::new(), places, planes_read: SmallVec::new(), buffer }
    }

    /// Whether a superblock has features at all. The other methods are only for those that have.
    #[inline]
    pub fn knows(&mut self, superblock: usize) -> bool {
        self.open(superblock).chunk.is_some()
    }

    /// If not, no posting of the superblock has the feature.
    #[inline]
    pub fn may_have(&mut self, superblock: usize, feature: Feature) -> bool {
        match self.find(superblock, feature) {
            Found::Plane(_) => true,
            Found::Places { superblocks, .. } => superblocks >> (superblock % CHUNK_SUPERBLOCKS) & 1 == 1,
        }
    }

    /// Those of some postings of a superblock that have a feature.
    pub fn having(&mut self, superblock: usize, feature: Feature, wanted: &Masks) -> Masks {
        let mut having = Masks::NONE;
        match self.find(superblock, feature) {
            Found::Plane(start) => {
                if !self.planes_read.contains(&feature) {
                    self.planes_read.push(feature);
                }
                let blocks = wanted.span();
                let range = plane_range(start, superblock, blocks.clone());
                self.features.file.prefetch_range(range.clone());
                let masks = self.features.file.read_into(range, &mut self.buffer).as_chunks().0;
                for ((having, wanted), &mask) in having.0[blocks.clone()].iter_mut().zip(&wanted.0[blocks]).zip(masks) {
                    *having = wanted & Mask::from_le_bytes(mask);
                }
            }
            Found::Places { start, end, .. } => {
                let number = |&place: &u16| usize::from(place) / SUPERBLOCK_POSTINGS;
                let own = superblock % CHUNK_SUPERBLOCKS;
                let places = &self.places[start as usize..end as usize];
                let places = places[places.partition_point(|place| number(place) < own)..].iter();
                let mut halves = [[0u64; 2]; SUPERBLOCK];
                for place in places.take_while(|place| number(place) == own).map(|&place| usize::from(place)) {
                    halves[place / BLOCK % SUPERBLOCK][place / 64 % 2] |= 1 << (place % 64);
                }
                for ((having, wanted), [low, high]) in having.0.iter_mut().zip(&wanted.0).zip(halves) {
                    *having = wanted & (Mask::from(high) << 64 | Mask::from(low));
                }
            }
        }
        having
    }

    /// Starts loading, for another superblock, the planes that have been read since the last call.
    pub fn prefetch(&mut self, superblock: usize) {
        let number = superblock / CHUNK_SUPERBLOCKS;
        match self.chunks.get(number) {
            None => {}
            Some(None) => self.features.prefetch(number),
            Some(Some(open)) => {
                for (_, found) in open.found.iter().filter(|(feature, _)| self.planes_read.contains(feature)) {
                    let &Found::Plane(start) = found else { continue };
                    self.features.file.prefetch_range(plane_range(start, superblock, 0..SUPERBLOCK));
                }
            }
        }
        self.planes_read.clear();
    }

    #[inline]
    fn open(&mut self, superblock: usize) -> &mut OpenChunk<'a> {
        if self.chunks.is_empty() {
            self.chunks.resize_with(self.features.postings.div_ceil(CHUNK), || None);
        }
        let number = superblock / CHUNK_SUPERBLOCKS;
        self.chunks[number].get_or_insert_with(|| {
            let gap = Feature::UNKNOWN..Feature::UNKNOWN;
            OpenChunk { chunk: self.features.chunk(number), found: Vec::new(), gap }
        })
    }

    #[inline]
    fn find(&mut self, superblock: usize, feature: Feature) -> Found {
        let open = self.open(superblock);
        if feature == Feature::UNKNOWN && open.chunk.is_some_and(|chunk| !chunk.has_unknown) {
            return Found::Places { start: 0, end: 0, superblocks: 0 };
        }
        match open.found.iter().find(|(known, _)| *known == feature) {
            Some(&(_, found)) => found,
            None => self.look_up(superblock, feature),
        }
    }

    fn look_up(&mut self, superblock: usize, feature: Feature) -> Found {
        if self.places.len() > MAX_PLACES {
            self.places.clear();
            self.chunks.iter_mut().flatten().for_each(|open| open.found.clear());
        }
        let open = self.chunks[superblock / CHUNK_SUPERBLOCKS].as_mut().expect("it has just been opened");
        let chunk = open.chunk.expect("the superblock has features");
        let found = chunk.plane(feature).map(Found::Plane).unwrap_or_else(|| {
            let start = self.places.len();
            if !open.gap.contains(&feature) {
                open.gap = Feature(feature.0 + 1)..chunk.append_places(feature, &mut self.places, &mut self.buffer);
            }
            let numbers = self.places[start..].iter().map(|&place| usize::from(place) / SUPERBLOCK_POSTINGS);
            let superblocks = numbers.fold(0, |superblocks, number| superblocks | 1 << number);
            Found::Places { start: start as u32, end: self.places.len() as u32, superblocks }
        });
        open.found.push((feature, found));
        found
    }
}

/// Where a plane has some of a superblock's blocks.
#[inline]
fn plane_range(start: usize, superblock: usize, blocks: Range<usize>) -> Range<usize> {
    let position = |block| start + (superblock % CHUNK_SUPERBLOCKS * SUPERBLOCK + block) * size_of::<Mask>();
    position(blocks.start)..position(blocks.end)
}
