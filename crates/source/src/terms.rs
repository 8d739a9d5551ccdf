//! The distinct terms of one source.

use epochal_model::{FieldId, Head, Term};
use foldhash::fast::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use std::hash::BuildHasher;

/// Distinct terms, in the order in which they were found. The hash table only finds repeats, so its random seed, which
/// keeps a client from choosing collisions, has no effect on the outcome.
#[derive(Default)]
pub struct Terms {
    bytes: Vec<u8>,
    found: Vec<Found>,
    /// Places in `found`.
    table: HashTable<u32>,
    hasher: RandomState,
}

struct Found {
    hash: u64,
    start: usize,
    /// No keyword or word is longer than this can say.
    len: u16,
    field: FieldId,
    frequency: u32,
}

impl Found {
    #[inline]
    fn term<'a>(&self, bytes: &'a [u8]) -> &'a [u8] {
        &bytes[self.start..][..self.len as usize]
    }
}

impl Terms {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.found.clear();
        self.table.clear();
    }

    /// Each term with its field and frequency.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (FieldId, &[u8], u32)> {
        self.found.iter().map(|found| (found.field, found.term(&self.bytes), found.frequency))
    }

    /// The frequency of a term, which is added with 0 if it is new.
    #[inline(always)]
    pub fn frequency(&mut self, field: FieldId, value: &str) -> &mut u32 {
        let Terms { bytes, found, table, hasher } = self;
        let ((prefix, prefix_len), head, start) = (Term::prefix(field), Head::of(value.as_bytes()), bytes.len());
        // Writing too much and taking some back is quicker than copying a length that varies.
        bytes.extend_from_slice(&prefix);
        bytes.truncate(start + prefix_len);
        let hash = if head.is_whole() {
            bytes.extend_from_slice(&head.to_bytes());
            bytes.truncate(start + prefix_len + head.len());
            hasher.hash_one(head.numbered(field.0.into()))
        } else {
            bytes.extend_from_slice(value.as_bytes());
            hasher.hash_one((field, value))
        };

        let is_repeat = |&place: &u32| found[place as usize].term(bytes) == &bytes[start..];
        let place = match table.entry(hash, is_repeat, |&place| found[place as usize].hash) {
            Entry::Occupied(repeat) => {
                bytes.truncate(start);
                *repeat.get() as usize
            }
            Entry::Vacant(vacant) => {
                vacant.insert(found.len() as u32);
                found.push(Found { hash, start, len: (bytes.len() - start) as u16, field, frequency: 0 });
                found.len() - 1
            }
        };
        &mut found[place].frequency
    }
}
