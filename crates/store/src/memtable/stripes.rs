//! A memtable's terms, shared out by their hashes among several locks.
//!
//! To insert an epoch's terms takes a busy group a fifth of its time. Under one lock, searches would stand still for
//! all of that. With lock striping the writer is in one stripe at a time, and a search seldom needs just that one.

use super::dictionary::{ID_BITS, Term};
use super::terms::{Run, Selection, TERMS_PER_LOCK, Terms};
use super::{read, renew, write};
use crate::changes::STRIPES;
use crate::threads::Threads;
use epochal_segment::codec::{enlarged, prefetch_within};
use epochal_segment::interner::Key;
use parking_lot::{RwLock, RwLockReadGuard};
use smallvec::SmallVec;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const MAX_STRIPES: usize = STRIPES;
const STRIPE_BITS: u32 = MAX_STRIPES.ilog2();
/// A stripe takes some kilobytes however empty it is, and a node may hold thousands of small memtables.
pub const MIN_TERMS_PER_STRIPE: usize = 512;
/// Sorting terms by their stripes, as those of a small feed need, copies them. So many take some 30 MB.
const MAX_TERMS_COPIED: usize = 512 << 10;

pub struct Stripes {
    /// Their number is a power of two.
    stripes: Box<[Stripe]>,
    bytes: AtomicUsize,
}

/// On cache lines of its own, since even a reader writes to the lock.
#[repr(align(64))]
struct Stripe(RwLock<Terms>);

/// Names a term of one memtable: its id in its stripe, above the number of that stripe.
#[derive(Clone, Copy, Default)]
pub struct TermId(pub u32);

impl TermId {
    fn new(stripe: usize, id: u32) -> TermId {
        const { assert!(ID_BITS + STRIPE_BITS <= u32::BITS) };
        TermId(id << STRIPE_BITS | stripe as u32)
    }

    #[inline]
    fn stripe(self) -> usize {
        self.0 as usize % MAX_STRIPES
    }

    /// What its stripe knows it by.
    #[inline]
    pub fn local(self) -> u32 {
        self.0 >> STRIPE_BITS
    }
}

/// Names a term of a frozen memtable in the same way, but by the place of its slot.
#[derive(Clone, Copy)]
pub struct TermPlace(TermId);

/// Every stripe, locked for reading.
pub struct AllStripes<'a>(Vec<RwLockReadGuard<'a, Terms>>);

impl Stripes {
    /// About so many. If the memtable before had as many, each has room for what its predecessor held.
    pub fn new(wanted: usize, previous: Option<&Stripes>) -> Stripes {
        let count = 1 << wanted.clamp(1, MAX_STRIPES).ilog2();
        let stripe = |place: usize| match previous.filter(|previous| previous.stripes.len() == count) {
            Some(previous) => read(&previous.stripes[place].0).successor(),
            None => Terms::default(),
        };
        Stripes { stripes: (0..count).map(|place| Stripe(RwLock::new(stripe(place)))).collect(), bytes: 0.into() }
    }

    /// The number of terms.
    pub fn len(&self) -> usize {
        self.each().map(|stripe| read(stripe).dictionary.len()).sum()
    }

    /// The memory in use.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed)
    }

    /// A term, with its stripe locked.
    #[inline]
    pub fn find(&self, key: Key<'_>) -> Option<(TermId, RwLockReadGuard<'_, Terms>)> {
        let stripe = stripe_of(key, self.stripes.len());
        let terms = read(&self.stripes[stripe].0);
        Some((TermId::new(stripe, terms.dictionary.find(key)?), terms))
    }

    /// Locks the stripe that has a term.
    #[inline]
    pub fn of(&self, term: TermId) -> RwLockReadGuard<'_, Terms> {
        read(&self.stripes[term.stripe()].0)
    }

    pub fn each(&self) -> impl Iterator<Item = &RwLock<Terms>> {
        self.stripes.iter().map(|stripe| &stripe.0)
    }

    pub fn read_all(&self) -> AllStripes<'_> {
        AllStripes(self.each().map(read).collect())
    }

    /// Only one caller may do this at a time. Each stripe gets the terms of many selections in one go, which finds those that
    /// recur still in the cache.
    pub fn insert(&self, selections: &[Selection<'_>], threads: Threads<'_>) {
        if let [only] = &*self.stripes {
            let runs = selections.iter().map(|from| Run { changes: from.terms, terms: 0..from.terms.len(), from });
            return self.insert_into(&only.0, runs);
        }
        let width = MAX_STRIPES / self.stripes.len();
        let most_terms = selections.iter().map(|it| it.terms.len()).fold(1, usize::max);
        for selections in selections.chunks(MAX_TERMS_COPIED.div_ceil(most_terms)) {
            let regrouped = threads.map(selections, |it| it.terms.regrouped());
            threads.map(self.each().enumerate(), |(place, stripe)| {
                // A stripe's own fields have long left the cache too.
                if let Some(next) = self.stripes.get(place + 1) {
                    (0..size_of::<Stripe>()).step_by(64).for_each(|byte| prefetch_within(next, byte));
                }
                let runs = regrouped.iter().zip(selections).map(|(regrouped, from)| {
                    let changes = regrouped.as_ref().unwrap_or(from.terms);
                    let terms = changes.of_stripes(place * width..(place + 1) * width).expect("they are in order");
                    Run { changes, terms, from }
                });
                self.insert_into(stripe, runs);
            });
        }
    }

    /// A small epoch has only a few terms for a stripe in each of its feeds, so those are taken together.
    fn insert_into<'a>(&self, stripe: &RwLock<Terms>, runs: impl Iterator<Item = Run<'a>>) {
        let insert = |batch: &[Run<'_>], terms: usize| {
            make_room(stripe, terms);
            let mut places = read(stripe).prepare(batch);
            let mut locked = write(stripe);
            let bytes_before = locked.bytes();
            batch.iter().fold(&mut places[..], |places, run| {
                let (own, later) = places.split_at_mut(run.terms.len());
                locked.insert(run, own);
                later
            });
            self.bytes.fetch_add(locked.bytes() - bytes_before, Relaxed);
        };
        let (mut batch, mut terms) = (SmallVec::<[Run; 8]>::new(), 0);
        for mut run in runs {
            while !run.terms.is_empty() {
                let taken = run.terms.len().min(TERMS_PER_LOCK - terms);
                batch.push(Run { terms: run.terms.start..run.terms.start + taken, ..run });
                (run.terms.start, terms) = (run.terms.start + taken, terms + taken);
                if terms == TERMS_PER_LOCK {
                    insert(&std::mem::take(&mut batch), std::mem::take(&mut terms));
                }
            }
        }
        if terms > 0 {
            insert(&batch, terms);
        }
    }
}

/// Enlarges what so many more terms would be likely to outgrow.
fn make_room(stripe: &RwLock<Terms>, terms: usize) {
    renew(stripe, |it| it.dictionary.enlarged(terms), |it| &mut it.dictionary);
    renew(stripe, |it| enlarged(&it.undos, terms + 1), |it| &mut it.undos);
    // One long list that moves takes much of the arena at once.
    renew(stripe, |it| enlarged(&it.arena, it.arena.len() / 16 + terms), |it| &mut it.arena);
}

/// By the hash that has no secret, so that a simulation repeats. Terms that all have one stripe only share its lock.
#[inline]
fn stripe_of(key: Key<'_>, stripes: usize) -> usize {
    key.hash as usize % MAX_STRIPES * stripes / MAX_STRIPES
}

impl AllStripes<'_> {
    /// The stripe that has a term, if any does.
    #[inline]
    pub fn home(&self, key: Key<'_>) -> &Terms {
        &self.0[stripe_of(key, self.0.len())]
    }

    /// A term, and its stripe.
    #[inline]
    pub fn get(&self, TermPlace(place): TermPlace) -> (&Terms, &Term) {
        let terms = &self.0[place.stripe()];
        (terms, terms.dictionary.at(place.local()))
    }

    #[inline]
    pub fn prefetch(&self, TermPlace(place): TermPlace) {
        self.0[place.stripe()].dictionary.prefetch_place(place.local());
    }

    #[inline]
    pub fn text(&self, place: TermPlace) -> &[u8] {
        let (terms, term) = self.get(place);
        terms.dictionary.text_of(term)
    }

    /// The terms that are wanted, in order.
    pub fn sorted(&self, is_wanted: impl Fn(&Terms, &Term) -> bool) -> Vec<TermPlace> {
        let mut order = Vec::with_capacity(self.0.iter().map(|terms| terms.dictionary.len()).sum());
        for (stripe, terms) in self.0.iter().enumerate() {
            let wanted = terms.dictionary.terms().filter(|(_, term)| is_wanted(terms, term));
            order.extend(wanted.map(|(at, term)| terms.dictionary.head_of(term).numbered(TermId::new(stripe, at).0)));
        }
        order.sort_unstable();
        let place_of = |&numbered: &u128| TermPlace(TermId(numbered as u32));
        for ties in order.chunk_by_mut(|a, b| a >> 32 == b >> 32).filter(|ties| ties.len() > 1) {
            ties.sort_unstable_by_key(|numbered| self.text(place_of(numbered)));
        }
        order.iter().map(place_of).collect()
    }
}
