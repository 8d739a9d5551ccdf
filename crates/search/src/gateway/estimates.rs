//! What a gateway recalls of the lengths of lists, and tells others of them.

use epochal_model::{FieldId, GroupId, IndexId, Term};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A term may have any slot of one bucket, which is a line of the processor's cache.
const BUCKETS: usize = 1 << 16;
const WAYS: usize = 8;
/// An entry has the term's hash above so many bits of its count, which is a floating-point number.
const COUNT_BITS: u32 = 24;
/// A count is noted anew once it is off by one part in so many, and others are told once it is by one in so many.
const NOTED_PART: u64 = 1024;
const TOLD_PART: u64 = 64;
/// A shorter list is hardly ever searched again, and costs little whichever plan it gets.
const MIN_TOLD: u64 = 16;
/// One term in so many pushes a random one out of a full bucket, and not the rarest, so that no dead index stays for ever.
const RANDOM_EVICTIONS: u64 = 16;
const MAX_NEWS: usize = 32 << 10;
/// After so many searches, the count of each filter's uses is halved.
const SEARCHES_REMEMBERED: u32 = 1024;
/// A filter with such a count is in about one search of 16, so every node that meets it has a copy of its list.
const HOT_USES: u32 = 96;
const FILTER_SLOTS: usize = 1024;

/// About how many documents have each of the terms that searches have named lately.
///
/// Estimates choose between plans that all give the same result. So they may be of any epoch, or of another term whose
/// hash collides, and nothing needs to invalidate them. Each search overwrites those of the lists that it reads.
pub struct Estimates {
    slots: Box<[AtomicU64]>,
    news: Mutex<News>,
    /// How often filters have been used lately, by their hashes, and how many searches there have been.
    uses: [AtomicU32; FILTER_SLOTS],
    searches: AtomicU32,
}

/// The latest entries that were new, or far from the ones before.
#[derive(Default)]
struct News {
    entries: VecDeque<u64>,
    /// How many came before them.
    forgotten: u64,
}

impl Default for Estimates {
    fn default() -> Estimates {
        let slots = (0..BUCKETS * WAYS).map(|_| AtomicU64::new(0)).collect();
        Estimates { slots, news: Mutex::default(), uses: [const { AtomicU32::new(0) }; _], searches: 0.into() }
    }
}

impl Estimates {
    /// In how many pages [all of them](Self::page) can be had.
    pub const PAGES: usize = 16;

    pub(crate) fn get(&self, index: IndexId, group: GroupId, term: &Term) -> Option<u64> {
        self.find(key(index, group, term)).map(|(_, entry)| count_of(entry))
    }

    pub(crate) fn set(&self, index: IndexId, group: GroupId, term: &Term, count: u64) {
        let count = (count.min(u32::MAX.into()) as f32).to_bits() >> (u32::BITS - COUNT_BITS);
        self.note(key(index, group, term) << COUNT_BITS | u64::from(count), true);
    }

    /// About how many documents have a field.
    pub(crate) fn documents(&self, index: IndexId, field: FieldId) -> Option<u64> {
        self.get(index, GroupId(0), &Term::field_documents(field))
    }

    pub(crate) fn set_documents(&self, index: IndexId, field: FieldId, count: u64) {
        self.set(index, GroupId(0), &Term::field_documents(field), count);
    }

    /// Takes note of a search. Gives a way to note each of its filters, which tells whether that is hot.
    pub(crate) fn note_search(&self, index: IndexId) -> impl Fn(&Term) -> bool {
        if self.searches.fetch_add(1, Relaxed).is_multiple_of(SEARCHES_REMEMBERED) {
            self.uses.iter().for_each(|uses| uses.store(uses.load(Relaxed) / 2, Relaxed));
        }
        move |term| self.uses[key(index, GroupId(0), term) as usize % FILTER_SLOTS].fetch_add(1, Relaxed) >= HOT_USES
    }

    /// How many entries have been news so far, and those of them from a number on, as far as they are still known.
    pub fn news_since(&self, number: u64) -> (u64, Vec<u64>) {
        let News { entries, forgotten } = &*self.news.lock();
        let known = entries.range((number.saturating_sub(*forgotten) as usize).min(entries.len())..);
        (forgotten + entries.len() as u64, known.copied().collect())
    }

    /// The entries of one of the [`PAGES`](Self::PAGES).
    pub fn page(&self, number: usize) -> Vec<u64> {
        let slots = self.slots.chunks(self.slots.len() / Self::PAGES).nth(number).unwrap_or_default();
        slots.iter().map(|slot| slot.load(Relaxed)).filter(|&entry| count_of(entry) >= MIN_TOLD).collect()
    }

    /// Takes in another gateway's entries. They may be news to pass on.
    pub fn take_in(&self, entries: &[u64], are_passed_on: bool) {
        entries.iter().for_each(|&entry| self.note(entry, are_passed_on));
    }

    fn note(&self, entry: u64, may_be_news: bool) {
        let (key, count) = (entry >> COUNT_BITS, count_of(entry));
        let known = self.find(key);
        let is_off_by = |part: u64| known.is_none_or(|(_, old)| count_of(old).abs_diff(count) > count / part);
        // Mostly nothing has changed, and a write would take the cache line from the other threads.
        if !is_off_by(NOTED_PART) {
            return;
        }
        known.map_or_else(|| self.victim(key), |(slot, _)| slot).store(entry, Relaxed);
        if may_be_news && is_off_by(TOLD_PART) && count.max(known.map_or(0, |(_, old)| count_of(old))) >= MIN_TOLD {
            let news = &mut *self.news.lock();
            if news.entries.len() == MAX_NEWS {
                news.entries.pop_front();
                news.forgotten += 1;
            }
            news.entries.push_back(entry);
        }
    }

    fn bucket(&self, key: u64) -> &[AtomicU64] {
        &self.slots[key as usize % BUCKETS * WAYS..][..WAYS]
    }

    fn find(&self, key: u64) -> Option<(&AtomicU64, u64)> {
        self.bucket(key).iter().map(|slot| (slot, slot.load(Relaxed))).find(|(_, entry)| entry >> COUNT_BITS == key)
    }

    fn victim(&self, key: u64) -> &AtomicU64 {
        let (bucket, chance) = (self.bucket(key), key / BUCKETS as u64);
        let worth = |slot: &&AtomicU64| Some(slot.load(Relaxed)).filter(|&entry| entry != 0).map(count_of);
        match bucket.iter().min_by_key(worth) {
            Some(rarest) if worth(&rarest).is_none() || !chance.is_multiple_of(RANDOM_EVICTIONS) => rarest,
            _ => &bucket[(chance / RANDOM_EVICTIONS) as usize % WAYS],
        }
    }
}

/// The group matters for a term that has pieces in several.
fn key(index: IndexId, group: GroupId, term: &Term) -> u64 {
    xxh3_64_with_seed(term.as_bytes(), u64::from(index.0) << 16 | u64::from(group.0)) >> COUNT_BITS
}

fn count_of(entry: u64) -> u64 {
    (f32::from_bits((entry as u32) << (u32::BITS - COUNT_BITS)) as u32).into()
}

#[test]
fn long_lists_outlast_a_flood_of_short_ones_and_reach_another_gateway() {
    let (estimates, other, late) = <(Estimates, Estimates, Estimates)>::default();
    let term = |number: u64| Term::new(FieldId(0), &number.to_le_bytes());
    let set = |number, count| estimates.set(IndexId(1), GroupId(2), &term(number), count);
    let recalled = |from: &Estimates| {
        let is_right = |&number: &u64| from.get(IndexId(1), GroupId(2), &term(number)) == Some(1000 + number);
        (0..10_000).filter(is_right).count()
    };
    (0..10_000).for_each(|number| set(number, 1000 + number));
    (10_000..1_000_000).for_each(|number| set(number, 1));
    assert!(recalled(&estimates) > 9000, "{}", recalled(&estimates));

    let (number, news) = estimates.news_since(0);
    other.take_in(&news, false);
    assert_eq!((number, recalled(&other), other.news_since(0).0), (10_000, 10_000, 0));
    (0..Estimates::PAGES).for_each(|page| late.take_in(&other.page(page), false));
    assert_eq!(recalled(&late), 10_000);
}
