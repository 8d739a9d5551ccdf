//! The distinct terms of one source.

use epochal_model::{FieldId, Head, Term};
use foldhash::fast::RandomState;
use std::{hash::BuildHasher, ops::Range};

/// A table this empty seldom has anything where a new term belongs, so the branch on that is guessed right.
const SLOTS_PER_TERM: usize = 8;
const MIN_SLOTS: usize = 2048;

/// Distinct terms, in the order in which they were found. The hash table only finds repeats, so its random seed, which
/// keeps a client from choosing collisions, has no effect on the outcome.
#[derive(Default)]
pub struct Terms {
    found: Vec<Found>,
    /// The terms that are not whole in their heads, or whose fields have long prefixes.
    long: Vec<u8>,
    /// Open addressing. A slot holds a place in `found` plus one, or zero.
    slots: Vec<u32>,
    hasher: RandomState,
}

struct Found {
    /// [`Head::to_bytes`], unless it is in `long`.
    head: [u8; 16],
    /// Its bytes in `long`, if it has any there.
    long: Range<u32>,
    slot: u32,
    field: FieldId,
    frequency: u32,
}

impl Found {
    #[inline]
    fn term<'a>(&'a self, long: &'a [u8]) -> &'a [u8] {
        match self.long.is_empty() {
            true => &self.head[..self.head[Head::BYTES].into()],
            false => &long[self.long.start as usize..self.long.end as usize],
        }
    }
}

impl Terms {
    pub fn clear(&mut self) {
        self.found.drain(..).for_each(|found| self.slots[found.slot as usize] = 0);
        self.long.clear();
    }

    pub fn len(&self) -> usize {
        self.found.len()
    }

    /// The bytes of the terms that are too long for a head.
    pub fn long_bytes(&self) -> usize {
        self.long.len()
    }

    /// Each term with its field and frequency.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (FieldId, &[u8], u32)> {
        self.found.iter().map(|found| (found.field, found.term(&self.long), found.frequency))
    }

    /// The frequency of a term, which is added with 0 if it is new.
    #[inline(always)]
    pub fn frequency(&mut self, field: FieldId, value: &str) -> &mut u32 {
        if self.found.len() * SLOTS_PER_TERM >= self.slots.len() {
            self.grow();
        }
        let (prefix, prefix_len) = Term::prefix(field);
        let place = match Head::of(value.as_bytes()).after(prefix[0]).filter(|_| prefix_len == 1) {
            Some(head) => {
                let slot = self.search(self.hasher.hash_one(head), |found| found.head == head.to_bytes());
                slot.unwrap_or_else(|slot| {
                    self.add(Found { head: head.to_bytes(), long: 0..0, slot, field, frequency: 0 })
                })
            }
            None => self.place_of_long(field, &prefix[..prefix_len], value),
        };
        &mut self.found[place].frequency
    }

    fn place_of_long(&mut self, field: FieldId, prefix: &[u8], value: &str) -> usize {
        let start = self.long.len();
        self.long.extend_from_slice(prefix);
        self.long.extend_from_slice(value.as_bytes());
        let term = &self.long[start..];
        let long = start as u32..self.long.len() as u32;
        match self.search(self.hasher.hash_one(term), |found| found.term(&self.long) == term) {
            Ok(repeat) => {
                self.long.truncate(start);
                repeat
            }
            Err(slot) => self.add(Found { head: [0; _], long, slot, field, frequency: 0 }),
        }
    }

    /// The place of the term with this hash that `matches`, or else the slot where it belongs.
    #[inline(always)]
    fn search(&self, hash: u64, matches: impl Fn(&Found) -> bool) -> Result<usize, u32> {
        let mut slot = hash as usize & (self.slots.len() - 1);
        while let Some(place) = (self.slots[slot] as usize).checked_sub(1) {
            if matches(&self.found[place]) {
                return Ok(place);
            }
            slot = (slot + 1) & (self.slots.len() - 1);
        }
        Err(slot as u32)
    }

    #[inline(always)]
    fn add(&mut self, found: Found) -> usize {
        self.slots[found.slot as usize] = self.found.len() as u32 + 1;
        self.found.push(found);
        self.found.len() - 1
    }

    #[cold]
    fn grow(&mut self) {
        self.slots = vec![0; MIN_SLOTS.max(2 * self.slots.len())];
        for found in std::mem::take(&mut self.found) {
            let term = found.term(&self.long);
            let hash =
                if found.long.is_empty() { self.hasher.hash_one(Head::of(term)) } else { self.hasher.hash_one(term) };
            let slot = self.search(hash, |_| false).expect_err("nothing matches");
            self.add(Found { slot, ..found });
        }
    }
}

#[test]
fn repeats_are_found_among_any_number_of_terms_of_any_length() {
    let mut terms = Terms::default();
    let all = || (0..3000).map(|n| (FieldId(n % 2 * 999), format!("{n:0width$}", width = usize::from(n % 15))));
    for repeats in [3, 1] {
        terms.clear();
        (0..repeats).flat_map(|_| all()).for_each(|(field, value)| *terms.frequency(field, &value) += 1);
        let term = |(field, value): (FieldId, String)| {
            let (prefix, len) = Term::prefix(field);
            (field, [&prefix[..len], value.as_bytes()].concat(), repeats)
        };
        assert!(terms.iter().map(|(field, term, frequency)| (field, term.to_vec(), frequency)).eq(all().map(term)));
    }
}
