//! The distinct terms of one source.

use epochal_model::{FieldId, Head, Headed, Term};
use foldhash::fast::RandomState;
use std::{collections::BTreeSet, hash::BuildHasher, ops::Range};

/// A table this empty seldom has anything where a new term belongs, so the branch on that is guessed right.
const SLOTS_PER_TERM: usize = 8;
const MIN_SLOTS: usize = 2048;
/// A table with so many terms is emptied when another field begins. Otherwise a long text with dozens of multi-fields would
/// need one of half a gigabyte, and every write would wait while that is filled.
const MANY_TERMS: usize = 16 << 10;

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
    /// How many of the first in `found` have been taken out of the table.
    retired: usize,
    retired_fields: BTreeSet<FieldId>,
    /// Whether one of those fields has come again. From then on the table has all terms.
    is_interleaved: bool,
}

struct Found {
    /// [`Head::to_bytes`].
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
            true => &self.head[..usize::from(self.head[Head::BYTES]) % 16],
            false => &long[self.long.start as usize..self.long.end as usize],
        }
    }
}

impl Terms {
    pub fn clear(&mut self) {
        self.empty_table();
        self.found.clear();
        self.long.clear();
        self.retired_fields.clear();
        (self.retired, self.is_interleaved) = (0, false);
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

    /// The same, with their heads.
    #[inline]
    pub fn headed(&self) -> impl Iterator<Item = (Headed<'_>, u32)> {
        self.found.iter().map(|found| {
            let (head, _) = Head::split(u128::from_be_bytes(found.head));
            (Headed { head, bytes: found.term(&self.long) }, found.frequency)
        })
    }

    /// The frequency of a term, which is added with 0 if it is new.
    #[inline(always)]
    pub fn frequency(&mut self, field: FieldId, value: &str) -> &mut u32 {
        let place = self.place(field, value);
        &mut self.found[place].frequency
    }

    /// The same for a term that is whole in its head, with a prefix of one byte.
    #[inline(always)]
    pub fn frequency_of_short(&mut self, field: FieldId, head: Head) -> &mut u32 {
        let place = self.place_of_short(field, head);
        &mut self.found[place].frequency
    }

    /// Adds 1 to that, and gives the term's place in the order.
    #[inline(always)]
    pub fn count(&mut self, field: FieldId, value: &str) -> usize {
        let place = self.place(field, value);
        self.found[place].frequency += 1;
        place
    }

    #[inline(always)]
    fn place(&mut self, field: FieldId, value: &str) -> usize {
        let (prefix, prefix_len) = Term::prefix(field);
        match Head::of(value.as_bytes()).after(prefix[0]).filter(|_| prefix_len == 1) {
            Some(head) => self.place_of_short(field, head),
            None => {
                self.make_room(field);
                self.place_of_long(field, &prefix[..prefix_len], value)
            }
        }
    }

    #[inline(always)]
    fn place_of_short(&mut self, field: FieldId, head: Head) -> usize {
        self.make_room(field);
        match self.search(self.hasher.hash_one(head), |found| found.head == head.to_bytes()) {
            Ok(repeat) => repeat,
            Err(slot) => self.add(Found { head: head.to_bytes(), long: 0..0, slot, field, frequency: 0 }),
        }
    }

    #[inline(always)]
    fn make_room(&mut self, field: FieldId) {
        if self.found.len() >= MANY_TERMS && !self.is_interleaved {
            self.turn_to(field);
        }
        if (self.found.len() - self.retired) * SLOTS_PER_TERM >= self.slots.len() {
            self.grow();
        }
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
            Err(slot) => self.add(Found { head: Head::of(term).to_bytes(), long, slot, field, frequency: 0 }),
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

    fn empty_table(&mut self) {
        self.found[self.retired..].iter().for_each(|found| self.slots[found.slot as usize] = 0);
    }

    /// Sees to it that the table has all of a field's terms, and if it can, not many others.
    fn turn_to(&mut self, field: FieldId) {
        let in_table = &self.found[self.retired..];
        if in_table.last().is_some_and(|last| last.field == field) {
            return;
        }
        if in_table.len() >= MANY_TERMS {
            self.retired_fields.extend(in_table.chunk_by(|a, b| a.field == b.field).map(|run| run[0].field));
            self.empty_table();
            self.retired = self.found.len();
        }
        if self.retired_fields.contains(&field) {
            (self.retired, self.is_interleaved) = (0, true);
            self.grow();
        }
    }

    #[cold]
    fn grow(&mut self) {
        let slots = (self.found.len() - self.retired) * SLOTS_PER_TERM + 1;
        self.slots = vec![0; MIN_SLOTS.max(slots.next_power_of_two())];
        for place in self.retired..self.found.len() {
            let term = self.found[place].term(&self.long);
            let is_short = self.found[place].long.is_empty();
            let hash = if is_short { self.hasher.hash_one(Head::of(term)) } else { self.hasher.hash_one(term) };
            let slot = self.search(hash, |_| false).expect_err("nothing matches");
            self.slots[slot as usize] = place as u32 + 1;
            self.found[place].slot = slot;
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

#[test]
fn fields_with_many_terms_take_turns_in_the_table_and_may_come_again() {
    let mut terms = Terms::default();
    for turns in [&[0, 1, 2, 300, 4, 5][..], &[0, 1, 2, 1, 3, 0], &[7, 8, 8, 9]] {
        terms.clear();
        let count = |field: u16| if field == 2 { 5 } else { MANY_TERMS + 100 };
        for &field in turns {
            (0..2 * count(field)).for_each(|n| *terms.frequency(FieldId(field), &(n / 2).to_string()) += 1);
        }
        let repeats = |FieldId(field)| 2 * turns.iter().filter(|&&other| other == field).count() as u32;
        assert!(terms.iter().all(|(field, _, frequency)| frequency == repeats(field)));
        assert_eq!(terms.len(), BTreeSet::from_iter(turns).into_iter().map(|&field| count(field)).sum::<usize>());
        assert!(turns[3] != 300 || terms.slots.len() <= 2 * SLOTS_PER_TERM * MANY_TERMS);
    }
}
