//! A map from byte strings to dense ids, with no allocation for each string.

use crate::codec::prefetch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A term, hashed once for all the parts that it is looked up in.
#[derive(Clone, Copy, Debug)]
pub struct Key<'a> {
    pub(crate) bytes: &'a [u8],
    pub(crate) hash: u64,
}

impl<'a> Key<'a> {
    /// Hashes a term.
    #[inline]
    pub fn new(term: &'a [u8]) -> Key<'a> {
        // Terms are placed by their unseeded hash, so those of one store have some of its bits in common.
        Key { bytes: term, hash: xxh3_64_with_seed(term, 0x0073_746f_7265) }
    }
}

/// Gives each distinct string the next id, and a value.
#[derive(Default)]
pub struct Interner<T> {
    /// Open addressing. A slot holds the top half of a hash and an id plus one, or zero.
    slots: Vec<u64>,
    entries: Vec<Entry<T>>,
    /// The strings that are too long for their entries.
    overflow: Vec<u8>,
}

const INLINE: usize = 16;

struct Entry<T> {
    /// The string's first bytes, padded with zeros. Usually that is all of it.
    head: [u8; INLINE],
    len: u32,
    overflow_at: u32,
    value: T,
}

impl<T: Default> Interner<T> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + size_of_val(&self.entries[..]) + self.overflow.len()
    }

    #[inline]
    pub fn text(&self, id: u32) -> &[u8] {
        let entry = &self.entries[id as usize];
        let len = entry.len as usize;
        entry.head.get(..len).unwrap_or_else(|| &self.overflow[entry.overflow_at as usize..][..len])
    }

    #[inline]
    pub fn value(&self, id: u32) -> &T {
        &self.entries[id as usize].value
    }

    #[inline]
    pub fn value_mut(&mut self, id: u32) -> &mut T {
        &mut self.entries[id as usize].value
    }

    #[inline]
    pub fn find(&self, key: Key<'_>) -> Option<u32> {
        self.search(key.hash, |id| self.text(id) == key.bytes).ok()
    }

    #[inline]
    pub fn intern(&mut self, key: Key<'_>) -> u32 {
        if self.entries.len() * 2 >= self.slots.len() {
            self.grow();
        }
        self.search(key.hash, |id| self.text(id) == key.bytes).unwrap_or_else(|free| {
            let id = self.entries.len() as u32;
            let mut head = [0; INLINE];
            let inline = key.bytes.len().min(INLINE);
            head[..inline].copy_from_slice(&key.bytes[..inline]);
            let overflow_at = self.overflow.len() as u32;
            if key.bytes.len() > INLINE {
                self.overflow.extend_from_slice(key.bytes);
            }
            self.entries.push(Entry { head, len: key.bytes.len() as u32, overflow_at, value: T::default() });
            self.slots[free] = key.hash >> 32 << 32 | u64::from(id + 1);
            id
        })
    }

    /// Brings what these lookups will need into the cache, with the misses of each step overlapping.
    pub fn warm(&self, hashes: impl Iterator<Item = u64> + Clone) {
        hashes.clone().for_each(|hash| prefetch(&self.slots, self.home(hash)));
        for hash in hashes {
            if let Ok(id) = self.search(hash, |_| true) {
                self.prefetch_entry(id);
            }
        }
    }

    #[inline]
    pub fn prefetch_entry(&self, id: u32) {
        // An entry may straddle two cache lines.
        prefetch(&self.entries, id as usize);
        prefetch(&self.entries, id as usize + 1);
    }

    /// Every id, in the order of the strings.
    pub fn sorted(&self) -> Vec<u32> {
        // Sorting plain integers settles all but the strings that begin with the same twelve bytes.
        let prefixed = |(id, entry): (u128, &Entry<T>)| u128::from_be_bytes(entry.head) >> 32 << 32 | id;
        let mut order: Vec<u128> = (0..).zip(&self.entries).map(prefixed).collect();
        order.sort_unstable();
        for ties in order.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|ties| ties.len() > 1) {
            ties.sort_unstable_by_key(|&id| self.text(id as u32));
        }
        order.iter().map(|&id| id as u32).collect()
    }

    #[inline]
    fn home(&self, hash: u64) -> usize {
        (((hash >> 32) * self.slots.len() as u64) >> 32) as usize
    }

    /// The id with this hash that `matches`, or else the slot where it belongs.
    #[inline]
    fn search(&self, hash: u64, matches: impl Fn(u32) -> bool) -> Result<u32, usize> {
        let mut at = self.home(hash);
        while let Some(&slot @ 1..) = self.slots.get(at) {
            if slot >> 32 == hash >> 32 && matches(slot as u32 - 1) {
                return Ok(slot as u32 - 1);
            }
            at = (at + 1) & (self.slots.len() - 1);
        }
        Err(at)
    }

    /// Slots are in the order of their hashes, so this reads and writes memory in sequence.
    #[cold]
    fn grow(&mut self) {
        let larger = vec![0; (self.slots.len() * 2).max(16)];
        for slot in std::mem::replace(&mut self.slots, larger).into_iter().filter(|&slot| slot != 0) {
            if let Err(free) = self.search(slot, |_| false) {
                self.slots[free] = slot;
            }
        }
    }
}
