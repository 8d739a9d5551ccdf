//! A map from byte strings to dense ids, with no allocation for each string.

use crate::codec::{prefetch, u64_at};
use crate::damage::{ensure_intact, evened, is_even, parity_of_text};
use epochal_model::Head;
use foldhash::quality::RandomState;
use smallvec::SmallVec;
use std::hash::BuildHasher;
use std::hint::select_unpredictable;
use std::sync::LazyLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Clients choose the strings, so they must not be able to tell which would collide.
static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::default);

/// A term, hashed once for all the parts that it is looked up in.
#[derive(Clone, Copy, Debug)]
pub struct Key<'a> {
    pub bytes: &'a [u8],
    /// The same in every process, and part of the format of segments. Anyone can find terms that have it in common.
    pub hash: u64,
    /// Different in every process. It chooses an [`Interner`]'s slot, on which nothing else depends.
    pub secret_hash: u64,
    pub text: Text,
}

impl<'a> Key<'a> {
    /// Hashes a term.
    #[inline]
    pub fn new(term: &'a [u8]) -> Key<'a> {
        Key::with_head(term, Head::of(term))
    }

    #[inline(always)]
    pub fn with_head(term: &'a [u8], head: Head) -> Key<'a> {
        let hash = stable_hash(term, head);
        let secret_hash = if head.is_whole() { SECRET.hash_one(head) } else { SECRET.hash_one(term) };
        Key { bytes: term, hash, secret_hash, text: text_of(head) }
    }
}

/// See [`Key::hash`].
#[inline(always)]
pub fn stable_hash(term: &[u8], head: Head) -> u64 {
    // Terms are placed by their unseeded XXH3, so those of one store have some of its bits in common.
    if head.is_whole() { hash_of(head) } else { xxh3_64_with_seed(term, 0x0073_746f_7265) }
}

/// Unlike XXH3, it does not branch on the length. No factor can be zero: text has no byte 0xff, and a head ends in zeros.
#[inline]
pub fn hash_of(head: Head) -> u64 {
    let fold = |a: u64, b: u64| {
        let product = u128::from(a) * u128::from(b);
        product as u64 ^ (product >> 64) as u64
    };
    let high = (head.numbered(0) >> 64) as u64;
    let low = head.numbered(0) as u64;
    fold(fold(high ^ 0xa4ff_3822_299f_31d0, low ^ 0x082e_fa98_ec4e_6c89), 0x9e37_79b9_7f4a_7c15)
}

#[inline]
pub fn is_whole(text: &Text) -> bool {
    usize::from(text[Head::BYTES]) <= Head::BYTES
}

/// Gives each distinct string the next id, and a value. The first makes room for half of `MIN_SLOTS`, which is a power of two.
#[derive(Default)]
pub struct Interner<T, const MIN_SLOTS: usize = 256> {
    /// Open addressing. A slot holds the top half of a hash, a bit of parity and an id plus one, or zero.
    slots: Vec<u64>,
    entries: Vec<Entry<T>>,
    /// The strings that are too long for their entries.
    overflow: Vec<u8>,
    /// One for each string.
    parities: Vec<u8>,
}

const PARITY_BIT: u32 = 31;

/// Of a slot that is not empty.
#[inline]
fn id_in(slot: u64) -> u32 {
    (slot as u32 & !(1 << PARITY_BIT)).wrapping_sub(1)
}

/// With the value of a vocabulary's word, it is half a cache line.
#[derive(Clone)]
#[repr(align(32))]
struct Entry<T> {
    text: Text,
    value: T,
}

/// The start of [`Head::to_bytes`]. If that is not the whole string, its first eight bytes are instead the string's
/// place and length in the overflow.
pub type Text = [u8; Head::BYTES + 1];

#[inline]
fn text_of(head: Head) -> Text {
    *head.to_bytes().first_chunk().expect("a head has more bytes")
}

impl<T: Clone + Default, const MIN_SLOTS: usize> Interner<T, MIN_SLOTS> {
    /// A copy that can take so many more strings without growing, unless this can.
    pub fn enlarged(&self, more: usize) -> Option<Self> {
        let len = self.len() + more;
        (len > self.entries.capacity() || Self::slots_for(len) > self.slots.len()).then(|| {
            let mut entries = Vec::with_capacity(len + self.len());
            entries.extend_from_slice(&self.entries);
            Interner {
                slots: self.rehashed(len),
                entries,
                overflow: self.overflow.clone(),
                parities: self.parities.clone(),
            }
        })
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// The memory in use, with an average share of the slots for each entry.
    pub fn bytes(&self) -> usize {
        self.len() * (size_of::<Entry<T>>() + 3 * size_of::<u64>()) + self.overflow.len() + self.parities.len()
    }

    #[inline]
    pub fn text(&self, id: u32) -> &[u8] {
        let text = &self.entries[id as usize].text;
        let text = text[..Head::BYTES].get(..usize::from(text[Head::BYTES])).unwrap_or_else(|| {
            let place = u64_at(text, 0);
            &self.overflow[(place >> 32) as usize..][..place as u32 as usize]
        });
        ensure_intact(parity_of_text(text) == self.parities[id as usize], "a term or a keyword");
        text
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
        self.search(key.secret_hash, |id| self.is(id, key)).ok()
    }

    #[inline]
    pub fn intern(&mut self, key: Key<'_>) -> u32 {
        if self.entries.len() * 2 >= self.slots.len() {
            self.grow();
        }
        self.search(key.secret_hash, |id| self.is(id, key)).unwrap_or_else(|free| {
            let id = self.entries.len() as u32;
            let mut text = key.text;
            if !is_whole(&text) {
                let place = (self.overflow.len() as u64) << 32 | key.bytes.len() as u64;
                text[..8].copy_from_slice(&place.to_le_bytes());
                self.overflow.extend_from_slice(key.bytes);
            }
            self.entries.push(Entry { text, value: T::default() });
            self.parities.push(parity_of_text(key.bytes));
            self.slots[free] = evened(key.secret_hash >> 32 << 32 | u64::from(id + 1), PARITY_BIT);
            id
        })
    }

    /// The same for many strings, whose cache misses overlap.
    pub fn intern_all(&mut self, texts: &[&[u8]]) -> Vec<u32> {
        let mut ids = Vec::with_capacity(texts.len());
        for texts in texts.chunks(32) {
            let keys = SmallVec::<[Key; 32]>::from_iter(texts.iter().map(|text| Key::new(text)));
            keys.iter().for_each(|key| self.prefetch_slot(key.secret_hash));
            keys.iter().for_each(|key| self.prefetch_likely_entry(key.secret_hash));
            ids.extend(keys.iter().map(|&key| self.intern(key)));
        }
        ids
    }

    /// Starts the first of a lookup's two cache misses.
    #[inline]
    pub fn prefetch_slot(&self, hash: u64) {
        // The likeliest slots are three, which often lie across two cache lines.
        prefetch(&self.slots, self.home(hash));
        prefetch(&self.slots, self.home(hash) + 2);
    }

    /// Starts the second. It looks only at the likeliest slots, because then it needs no branch.
    #[inline]
    pub fn prefetch_likely_entry(&self, hash: u64) {
        let nearest = self.slots.get(self.home(hash)..).and_then(<[u64]>::first_chunk::<3>).unwrap_or(&[0; 3]);
        let likely = |found, &slot: &u64| select_unpredictable(slot >> 32 == hash >> 32, slot, found);
        self.prefetch_entry(id_in(nearest.iter().fold(1, likely)));
    }

    #[inline]
    pub fn prefetch_entry(&self, id: u32) {
        prefetch(&self.entries, id as usize);
    }

    #[inline(always)]
    fn is(&self, id: u32, key: Key<'_>) -> bool {
        // A string that has the hash and yet differs may be damaged, which reading it shows.
        is_whole(&key.text) && self.entries[id as usize].text == key.text || self.text(id) == key.bytes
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
            // Otherwise a string would not be found, and would get a second id.
            ensure_intact(is_even(slot), "a slot of a dictionary");
            if slot >> 32 == hash >> 32 && matches(id_in(slot)) {
                return Ok(id_in(slot));
            }
            at = (at + 1) & (self.slots.len() - 1);
        }
        Err(at)
    }

    #[cold]
    fn grow(&mut self) {
        self.entries.reserve(MIN_SLOTS / 2);
        self.slots = self.rehashed(self.len() + 1);
    }

    /// The slots, spread out for so many entries. They are in the order of their hashes, so this reads and writes memory
    /// in sequence.
    fn rehashed(&self, entries: usize) -> Vec<u64> {
        let mut larger = Self { slots: vec![0; Self::slots_for(entries)], ..Interner::default() };
        for &slot in self.slots.iter().filter(|&&slot| slot != 0) {
            ensure_intact(is_even(slot), "a slot of a dictionary");
            if let Err(free) = larger.search(slot, |_| false) {
                larger.slots[free] = slot;
            }
        }
        larger.slots
    }

    fn slots_for(entries: usize) -> usize {
        (entries * 2).next_power_of_two().max(MIN_SLOTS)
    }
}
