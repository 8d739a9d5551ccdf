//! What a gateway recalls of the lengths of lists.

use epochal_model::{GroupId, IndexId, Term, length};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SLOTS: usize = 1 << 19;

/// About how many documents have each of the terms that searches have named lately.
///
/// Estimates choose between plans that all give the same result. So they may be of any epoch, or of another term whose
/// hash collides, and nothing needs to invalidate them. Each search overwrites those of the lists that it reads.
pub struct Estimates {
    /// A term has one place. It holds three bytes of the term's hash, and the count rounded to one byte.
    slots: Box<[AtomicU32]>,
}

impl Default for Estimates {
    fn default() -> Estimates {
        Estimates { slots: (0..SLOTS).map(|_| AtomicU32::new(0)).collect() }
    }
}

impl Estimates {
    pub(crate) fn get(&self, index: IndexId, group: GroupId, term: &Term) -> Option<u64> {
        let (slot, mark) = self.slot(index, group, term);
        let held = slot.load(Relaxed);
        (held & !0xff == mark).then(|| length::decode(held as u8).into())
    }

    pub(crate) fn set(&self, index: IndexId, group: GroupId, term: &Term, count: u64) {
        let (slot, mark) = self.slot(index, group, term);
        let entry = mark | u32::from(length::encode(count.try_into().unwrap_or(u32::MAX)));
        // Mostly nothing has changed, and a write would take the cache line from the other threads.
        if slot.load(Relaxed) != entry {
            slot.store(entry, Relaxed);
        }
    }

    /// The group matters for the one term that has a piece in each.
    fn slot(&self, index: IndexId, group: GroupId, term: &Term) -> (&AtomicU32, u32) {
        let hash = xxh3_64_with_seed(term.as_bytes(), u64::from(index.0) << 16 | u64::from(group.0));
        (&self.slots[hash as usize % SLOTS], (hash >> 32) as u32 & !0xff)
    }
}
