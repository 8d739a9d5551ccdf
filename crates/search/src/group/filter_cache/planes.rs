//! What the copies have said of the postings of drivers' lists, as a bit for each posting.
//!
//! To look a posting up in a copy takes its seq, and mostly a cache miss. But neither the posting nor the copy's answer ever
//! changes, so the answers are kept in a *plane*, which then serves as a mark's does. A superblock gets its bits once the
//! look-ups that they would have spared come to a part of what they cost.
//!
//! A plane says just what its copy does, and only those who may ask the copy about a posting may ask the plane.

use epochal_store::{Allowance, BLOCK, Grant, ListKey, Mask, Masks, SUPERBLOCK, prefetch};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock};

/// To find and decode a block takes as long as to look up so many of its postings.
const POSTINGS_PER_DECODING: usize = 32;
/// A superblock's bits are made once look-ups have come to this part of their price. They last for hours, so it is small.
const PRICE_PER_RENT: usize = 2;
/// The bits of so many superblocks are on their way from memory while one is read.
const SUPERBLOCKS_AHEAD: usize = 3;
const MASKS_IN_A_LINE: usize = 4;
/// What a plane takes in the map, and in the allocator.
const BYTES_PER_ENTRY: usize = 128;

/// Tells a copy from all others of its node, and from earlier ones of the same list, which may have known other versions.
pub type CopyId = u64;

type Key = (CopyId, ListKey);

/// Those of all of a node's copies.
pub struct Planes {
    /// Each with whether it was used since the last tidying.
    all: Mutex<BTreeMap<Key, (Arc<Plane>, bool)>>,
    allowance: Arc<Allowance>,
    /// Whether memory was refused since then.
    is_short: AtomicBool,
}

/// That of one copy in one list.
pub struct Plane {
    superblocks: Box<[Superblock]>,
    postings: usize,
    /// How many of them have their bits.
    made: AtomicUsize,
    grants: Mutex<Vec<Grant>>,
}

#[derive(Default)]
struct Superblock {
    /// A mask for each block, and then the exclusive or of those.
    bits: OnceLock<Box<[Mask]>>,
    /// What look-ups have cost until then, in postings.
    rent: AtomicUsize,
}

/// What a plane has made of some postings.
#[derive(Default)]
pub struct Sorted {
    /// Those that it knows to be in the copy.
    pub present: Masks,
    /// Those of which it knows nothing.
    pub unknown: Masks,
    /// The superblocks of some of those, which have earned their bits.
    pub due: Vec<usize>,
}

impl Planes {
    pub fn new(max_bytes: usize) -> Planes {
        Planes { all: Mutex::default(), allowance: Allowance::new(max_bytes), is_short: false.into() }
    }

    /// That of a list of so many postings, if there is room.
    pub fn of(&self, copy: CopyId, list: ListKey, postings: usize) -> Option<Arc<Plane>> {
        let (mut all, key) = (self.all.lock(), (copy, list));
        if let Some((plane, is_used)) = all.get_mut(&key) {
            *is_used = true;
            return Some(plane.clone());
        }
        let len = postings.div_ceil(SUPERBLOCK * BLOCK);
        let grants =
            Mutex::new(vec![self.grant(BYTES_PER_ENTRY + size_of::<Plane>() + len * size_of::<Superblock>())?]);
        let superblocks = (0..len).map(|_| Superblock::default()).collect();
        let plane = Arc::new(Plane { superblocks, postings, made: 0.into(), grants });
        all.insert(key, (plane.clone(), true));
        Some(plane)
    }

    /// Gives some superblocks their bits, if there is room. `present` has all of their postings that are in the copy.
    pub fn fill(&self, plane: &Plane, superblocks: &[usize], present: &Masks) {
        let mut mask_of = present.finder();
        for &number in superblocks {
            let blocks = number * SUPERBLOCK..plane.places(number).end.div_ceil(BLOCK);
            let Some(grant) = self.grant((blocks.len() + 1) * size_of::<Mask>() + 2 * size_of::<Grant>()) else {
                return;
            };
            let mut bits = Vec::with_capacity(blocks.len() + 1);
            bits.extend(blocks.map(&mut mask_of));
            bits.push(exclusive_or(&bits));
            if plane.superblocks[number].bits.set(bits.into()).is_ok() {
                plane.made.fetch_add(1, Relaxed);
                plane.grants.lock().push(grant);
            }
        }
    }

    /// Drops those whose run or copy is gone. If memory has been short since the last time, it also drops those that were not used.
    pub fn tidy(&self, has_copy: impl Fn(CopyId) -> bool) {
        let is_short = self.is_short.swap(false, Relaxed);
        let is_useless = |(copy, list): &Key, (_, is_used): &mut (Arc<Plane>, bool)| {
            !std::mem::take(is_used) && is_short || list.is_gone() || !has_copy(*copy)
        };
        // They are freed once the lock is.
        let _useless = Vec::from_iter(self.all.lock().extract_if(.., is_useless));
    }

    fn grant(&self, bytes: usize) -> Option<Grant> {
        let grant = self.allowance.grant(bytes);
        self.is_short.fetch_or(grant.is_none(), Relaxed);
        grant
    }
}

impl Plane {
    /// Whether most postings have their bits.
    pub fn is_mostly_made(&self) -> bool {
        2 * self.made.load(Relaxed) > self.superblocks.len()
    }

    /// Those of a superblock's postings.
    pub fn places(&self, superblock: usize) -> Range<usize> {
        superblock * SUPERBLOCK * BLOCK..self.postings.min((superblock + 1) * SUPERBLOCK * BLOCK)
    }

    /// Tells what it can of some postings. The caller's copy must cover the first so many of the list, and these among them.
    pub fn sort(&self, wanted: &Masks, covered: usize) -> Sorted {
        let mut sorted = Sorted { present: Masks::like(wanted), ..Sorted::default() };
        let mut ahead = wanted.by_superblock();
        let load = |(number, _): (usize, _)| {
            let bits = self.superblocks[number].bits.get().map_or(&[][..], |bits| bits);
            (0..bits.len()).step_by(MASKS_IN_A_LINE).for_each(|block| prefetch(bits, block));
        };
        ahead.by_ref().take(SUPERBLOCKS_AHEAD).for_each(load);
        for (number, entries) in wanted.by_superblock() {
            ahead.next().map(load);
            let Superblock { bits, rent } = &self.superblocks[number];
            let blocks = entries.iter().map(|&(block, mask)| (block as usize, mask));
            // Where a bit has flipped, the copy is asked as if there were none.
            if let Some(bits) = bits.get().filter(|bits| exclusive_or(bits) == 0) {
                blocks.for_each(|(block, mask)| sorted.present.push(block, mask & bits[block % SUPERBLOCK]));
                continue;
            }
            let cost: usize = blocks.clone().map(|(_, mask)| POSTINGS_PER_DECODING + mask.count_ones() as usize).sum();
            let places = self.places(number);
            let price = places.len() + POSTINGS_PER_DECODING * places.len().div_ceil(BLOCK);
            let is_wanted = bits.get().is_none() && places.end <= covered;
            if is_wanted && PRICE_PER_RENT * (rent.fetch_add(cost, Relaxed) + cost) >= price {
                // If memory is refused, it has to be earned anew.
                rent.store(0, Relaxed);
                sorted.due.push(number);
            }
            blocks.for_each(|(block, mask)| sorted.unknown.push(block, mask));
        }
        sorted
    }
}

fn exclusive_or(masks: &[Mask]) -> Mask {
    masks.iter().fold(0, |all, mask| all ^ mask)
}

#[cfg(test)]
mod tests {
    use super::*;

    const POSTINGS: usize = 2 * SUPERBLOCK * BLOCK + 200;

    fn plane() -> Plane {
        let superblocks = (0..3).map(|_| Superblock::default()).collect();
        Plane { superblocks, postings: POSTINGS, made: 0.into(), grants: Mutex::default() }
    }

    #[test]
    fn a_superblock_earns_its_bits_only_if_all_of_it_is_covered() {
        let (plane, few) = (plane(), Masks::of_places(&[5, 5000, 8200]));
        let due = |covered| Vec::from_iter((0..100).flat_map(|_| plane.sort(&few, covered).due));
        assert_eq!(due(POSTINGS - 1), [0, 1]);
        assert!(due(POSTINGS).contains(&2));
    }

    #[test]
    fn bits_take_only_memory_that_is_allowed_and_a_flipped_one_is_not_served() {
        let (planes, mut plane) = (Planes::new(1150), plane());
        let (all, present) = (Masks::at(0..POSTINGS), Masks::of_places(&[5, 5000, 8200]));
        planes.fill(&plane, &[0, 1, 2], &present);
        let told = |plane: &Plane| Some(plane.sort(&all, POSTINGS)).map(|it| (it.present, it.unknown));
        assert_eq!(told(&plane), Some((Masks::of_places(&[5, 5000]), Masks::at(plane.places(2)))));

        plane.superblocks[1].bits.get_mut().unwrap()[9] ^= 4;
        assert_eq!(told(&plane), Some((Masks::of_places(&[5]), Masks::at(plane.places(1).start..POSTINGS))));
        drop(plane);
        assert!(planes.allowance.grant(1150).is_some());
    }
}
