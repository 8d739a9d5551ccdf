//! What bounds the scores in each superblock of a word's list, and which few of its postings score best.
//!
//! A superblock's highest frequency and its shortest text are nearly always of different postings, so those bound little. Its *impact*
//! has the shortest text for each frequency. Its *champions* are the few that repeat the word most for their lengths, and they come with
//! the impact of the others. Where that is too low for a page, a search reads nothing else of the superblock.
//!
//! None of this depends on a weight, and the dead count too, so it holds at every epoch. It is only a cache: searches work it out a
//! superblock at a time, and it lasts as long as the list's run.

use super::{Allowance, Grant, List};
use crate::checked::Checked;
use crate::codec::prefetch_all;
use crate::damage::{evened, unevened};
use crate::{BLOCK, SUPERBLOCK};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, OnceLock};

/// With so many, a superblock's take two lines of the processor's cache.
const CHAMPIONS: usize = 28;
/// Is set in the word of an impact that has been worked out.
const KNOWN: u64 = 1 << 62;
const PARITY_BIT: u32 = 63;

/// For each frequency from 1 on, a length code that no posting with at least that frequency is below.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Impact(pub [u8; Impact::FREQUENCIES]);

/// A posting that has the list's word more than once.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Repeat {
    /// In its superblock.
    pub place: u16,
    /// It is [`Impact::FREQUENCIES`] for any higher too.
    pub times: u8,
    /// A code that its text's is not below. It is less than [`Impact::NO_POSTING`].
    pub length: u8,
}

/// The best postings of one superblock.
#[derive(Hash)]
pub struct Champions {
    /// Each is a [`Repeat`], and their places ascend. Zeros follow them.
    repeats: [u32; CHAMPIONS],
    /// That of all other postings.
    pub rest: Impact,
}

/// One list's, by superblock.
pub struct Impacts {
    impacts: Box<[AtomicU64]>,
    champions: Box<[OnceLock<Checked<Champions>>]>,
    _grant: Grant,
}

/// One run's, by the [positions](List::position) of their lists.
#[derive(Default)]
pub struct ImpactCache(Mutex<BTreeMap<usize, Arc<Impacts>>>);

impl Impact {
    /// Higher ones are not told apart.
    pub const FREQUENCIES: usize = 7;
    /// In place of a length, if no posting has the frequency.
    pub const NO_POSTING: u8 = u8::MAX;

    /// Whether it is shorter than another for some frequency.
    #[inline]
    pub fn is_anywhere_below(self, other: Impact) -> bool {
        self.0.iter().zip(other.0).fold(false, |any, (&ours, theirs)| any | (ours < theirs))
    }

    /// That of its postings and some more.
    fn with(mut self, repeats: &[Repeat]) -> Impact {
        for repeat in repeats {
            let shortest = &mut self.0[usize::from(repeat.times) - 1];
            *shortest = repeat.length.min(*shortest);
        }
        (1..Impact::FREQUENCIES).rev().for_each(|place| self.0[place - 1] = self.0[place - 1].min(self.0[place]));
        self
    }
}

impl Repeat {
    fn to_bits(self) -> u32 {
        u32::from(self.place) << 16 | u32::from(self.times) << 8 | u32::from(self.length)
    }

    #[inline]
    fn from_bits(bits: u32) -> Repeat {
        Repeat { place: (bits >> 16) as u16, times: (bits >> 8) as u8, length: bits as u8 }
    }
}

impl Champions {
    /// Those whose lengths are below the ones that are given for their frequencies. Their places ascend.
    #[inline]
    pub fn shorter_than(&self, too_long: Impact) -> impl Iterator<Item = usize> {
        let repeats = self.repeats.iter().take_while(|&&bits| bits != 0).map(|&bits| Repeat::from_bits(bits));
        repeats.filter(move |it| it.length < too_long.0[usize::from(it.times) - 1]).map(|it| it.place.into())
    }
}

impl ImpactCache {
    /// A list's, if any search has begun them.
    pub fn find(&self, list: &List) -> Option<Arc<Impacts>> {
        self.0.lock().get(&list.position()).cloned()
    }

    /// The same, or else new ones, if there is room for all of them.
    pub fn find_or_add(&self, list: &List, allowance: &Arc<Allowance>) -> Option<Arc<Impacts>> {
        if let Some(impacts) = self.find(list) {
            return Some(impacts);
        }
        let new = Arc::new(Impacts::new(list.len.div_ceil(SUPERBLOCK * BLOCK), allowance)?);
        Some(self.0.lock().entry(list.position()).or_insert(new).clone())
    }
}

impl Impacts {
    fn new(superblocks: usize, allowance: &Arc<Allowance>) -> Option<Impacts> {
        let each = size_of::<AtomicU64>() + size_of::<OnceLock<Checked<Champions>>>();
        // The entry in the cache takes about as much as this itself.
        let _grant = allowance.grant(superblocks * each + 2 * size_of::<Impacts>())?;
        let impacts = (0..superblocks).map(|_| AtomicU64::new(0)).collect();
        Some(Impacts { impacts, champions: (0..superblocks).map(|_| OnceLock::new()).collect(), _grant })
    }

    /// `None` until it has been worked out.
    #[inline]
    pub fn impact(&self, superblock: usize) -> Option<Impact> {
        let word = unevened(self.impacts[superblock].load(Acquire), PARITY_BIT, "the impact of a superblock");
        let [lengths @ .., _] = word.to_le_bytes();
        (word & KNOWN != 0).then_some(Impact(lengths))
    }

    /// Likewise.
    #[inline]
    pub fn champions(&self, superblock: usize) -> Option<&Champions> {
        self.champions[superblock].get().map(Checked::get)
    }

    /// Starts loading those.
    #[inline]
    pub fn prefetch_champions(&self, superblock: usize) {
        prefetch_all(&self.champions[superblock..=superblock]);
    }

    /// Takes all of a superblock's repeats, in any order, and a length code that none of its postings is below.
    pub fn put(&self, superblock: usize, shortest: u8, repeats: &mut [Repeat]) {
        if repeats.len() > CHAMPIONS {
            // BM25 goes by the frequency over the length and a constant. A poor choice would only cost time.
            let rank = |it: &Repeat| (2 * u32::from(it.length) + u32::from(shortest)) * WORTHS[usize::from(it.times)];
            repeats.select_nth_unstable_by_key(CHAMPIONS, rank);
        }
        let (best, others) = repeats.split_at_mut(repeats.len().min(CHAMPIONS));
        best.sort_unstable_by_key(|repeat| repeat.place);
        let once = Impact(std::array::from_fn(|place| if place == 0 { shortest } else { Impact::NO_POSTING }));
        let rest = once.with(others);
        let repeats = std::array::from_fn(|place| best.get(place).map_or(0, |repeat| repeat.to_bits()));
        self.champions[superblock].get_or_init(|| Checked::new(Champions { repeats, rest }));

        let mut bytes = [0; size_of::<u64>()];
        bytes[..Impact::FREQUENCIES].copy_from_slice(&rest.with(best).0);
        self.impacts[superblock].store(evened(u64::from_le_bytes(bytes) | KNOWN, PARITY_BIT), Release);
    }
}

/// For each frequency, a common multiple of all over that one.
const WORTHS: [u32; Impact::FREQUENCIES + 1] = [0, 420, 210, 140, 105, 84, 70, 60];

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Damage;

    #[test]
    fn no_flipped_bit_is_served() {
        let mut impacts = Impacts::new(2, &Allowance::new(1 << 10)).unwrap();
        impacts.put(1, 3, &mut [Repeat { place: 9, times: 4, length: 20 }, Repeat { place: 0, times: 2, length: 5 }]);
        assert_eq!([0, 1].map(|it| impacts.impact(it)), [None, Some(Impact([3, 5, 20, 20, 255, 255, 255]))]);
        for (superblock, bit) in (0..2).flat_map(|it| (0..u64::BITS).map(move |bit| (it, bit))) {
            impacts.impacts[superblock].fetch_xor(1 << bit, Release);
            assert!(Damage::catch(|| impacts.impact(superblock)).is_err());
            impacts.impacts[superblock].fetch_xor(1 << bit, Release);
        }
        impacts.champions[1].get_mut().unwrap().tamper().repeats[1] ^= 1 << 16;
        assert!(Damage::catch(|| impacts.champions(1).is_some()).is_err());
    }

    #[test]
    fn impacts_take_only_the_memory_that_is_allowed() {
        let allowance = Allowance::new(1 << 10);
        let first = Impacts::new(4, &allowance);
        assert!(first.is_some() && Impacts::new(4, &allowance).is_none());
        drop(first);
        assert!(Impacts::new(4, &allowance).is_some());
    }
}
