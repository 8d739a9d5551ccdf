//! A node's copies of the keywords' lists that its passes filter on most, so that those filters need no probes.
//!
//! A version never gains or loses a term. So what a list holds among the seqs that existed at some epoch is true at every later
//! one, but for dead versions, which nobody asks about. Nothing is ever invalidated: a copy only grows, a [`Chunk`] at a time, from
//! the oldest versions to the newest. What it does not cover yet is probed for as ever.
//!
//! Passes fetch the chunks beside their probes. A filter must be in frequent use to get any, and each is paid for by probes that it
//! would have spared. Once a copy has caught up, any pass that has to probe for a newer version fetches all those that there are. So
//! however many searches filter on a tag, a node asks its group about once an epoch.
//!
//! What a copy has said of a driver's postings is kept in [`planes`].

mod chunk;
mod fetch;
mod planes;

pub use chunk::{Chunk, postings_in};

use crate::Limits;
use crate::shortcut::Shortcut;
use crate::step::List;
use chunk::{LINE_SPAN, Reading};
use epochal_model::{Epoch, IndexId, Seq, Term};
use epochal_store::{BLOCK, Masks, SUPERBLOCK, Sieve, Told, Verdict, ones};
use parking_lot::{Mutex, MutexGuard};
use planes::{CopyId, Plane, Planes};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

/// After so many uses of any filters, the count of each is halved.
const USES_REMEMBERED: u32 = 1024;
/// A chunk is fetched once candidates as many as this part of its postings have been probed for.
const POSTINGS_PER_CANDIDATE: u64 = 32;
/// A round of probes counts for so many fewer candidates than that at least, since its wait is most of its cost.
const ROUNDS_PER_CHUNK: u64 = 4;
/// Once a copy ends in so many short chunks, the older ones are joined. The newest stay apart, for searches that are a few epochs behind.
const MAX_SHORT_CHUNKS: usize = 32;
const CHUNKS_LEFT_APART: usize = 8;

/// So many of another list's postings are looked for among a driver's, in the time that it takes to test a short list's worth of those.
const LEADERS_PER_SHORT_LIST: usize = 128;

/// This part of the memory is for planes. A node has a small part of all postings, but a copy has a bit for every version.
const BYTES_PER_PLANE_BYTE: usize = 4;

/// The copies that one node has, for all of its groups and indexes.
pub struct FilterCache {
    max_bytes: usize,
    state: Mutex<State>,
    planes: Arc<Planes>,
}

#[derive(Default)]
struct State {
    filters: BTreeMap<Key, Filter>,
    /// Since the counts were last halved.
    uses: u32,
    last_id: CopyId,
}

type Key = (IndexId, Term);

#[derive(Default)]
struct Filter {
    /// Each begins where the one before it ends, and the first at seq 0.
    chunks: Arc<[Arc<Chunk>]>,
    /// It stays the same for as long as those only grow.
    id: CopyId,
    bytes: usize,
    uses: u32,
    /// Candidates, since the last chunk was asked for.
    probed: u64,
    /// Alive while a pass is fetching the next chunk.
    fetch: Weak<()>,
}

/// What a pass at one epoch can be sure of about a list.
pub struct CachedList {
    chunks: Arc<[Arc<Chunk>]>,
    /// How many of them were fetched at that epoch or before. A later one may lack a version that was still alive.
    usable: usize,
    id: CopyId,
    planes: Arc<Planes>,
}

/// The right to fetch a filter's next chunk.
pub struct Fetch {
    key: Key,
    pub from: Seq,
    _token: Arc<()>,
}

impl FilterCache {
    /// An empty one, which may grow to so many bytes.
    pub fn new(max_bytes: usize) -> FilterCache {
        let for_planes = max_bytes / BYTES_PER_PLANE_BYTE;
        FilterCache {
            max_bytes: max_bytes - for_planes,
            state: Mutex::default(),
            planes: Planes::new(for_planes).into(),
        }
    }

    /// Counts a use of a list, if it is of the kind that is copied, and gives what there is of it.
    pub(super) fn look_up(&self, index: IndexId, list: &List, epoch: Epoch) -> Option<CachedList> {
        let key = key(index, list)?;
        let mut state = self.state.lock();
        state.uses += 1;
        if state.uses == USES_REMEMBERED {
            state.uses = 0;
            state.filters.values_mut().for_each(|filter| filter.uses /= 2);
            state.filters.retain(|_, filter| filter.uses > 0);
            let copies = BTreeSet::from_iter(state.filters.values().map(|filter| filter.id));
            MutexGuard::unlocked(&mut state, || self.planes.tidy(|copy| copies.contains(&copy)));
        }
        let filter = state.filters.entry(key).or_default();
        filter.uses += 1;
        let usable = filter.chunks.iter().take_while(|chunk| chunk.epoch <= epoch).count();
        (usable > 0).then(|| CachedList {
            chunks: filter.chunks.clone(),
            usable,
            id: filter.id,
            planes: self.planes.clone(),
        })
    }

    /// Is told that a pass probes for so many candidates, here or in a round with another group, and decides whether it is also to fetch some seqs below `end`.
    pub(super) fn note_probes(
        &self,
        index: IndexId,
        list: &List,
        (candidates, is_round): (u64, bool),
        end: Seq,
        limits: Limits,
    ) -> Option<Fetch> {
        let key = key(index, list)?;
        let mut state = self.state.lock();
        let filter = state.filters.get_mut(&key)?;
        let for_a_chunk = u64::from(limits.chunk_postings).div_ceil(POSTINGS_PER_CANDIDATE);
        let for_a_round = for_a_chunk.div_ceil(ROUNDS_PER_CHUNK);
        filter.probed += if is_round { candidates.max(for_a_round) } else { candidates };
        let last = filter.chunks.last();
        let price = if last.is_some_and(|chunk| chunk.is_newest) { for_a_round } else { for_a_chunk };
        let from = last.map_or(0, |chunk| chunk.seqs.end);
        if filter.uses < limits.filter_uses || filter.probed < price || filter.fetch.strong_count() > 0 || from >= end {
            return None;
        }
        let token = Arc::new(());
        filter.fetch = Arc::downgrade(&token);
        filter.probed = 0;
        let uses = filter.uses;
        state.make_room(self.max_bytes, uses).then_some(Fetch { key, from, _token: token })
    }

    /// Takes the chunk that was asked for. A full one has so many postings.
    pub(super) fn add(&self, fetch: Fetch, chunk: Chunk, full: usize) {
        assert_eq!(chunk.seqs.start, fetch.from, "the chunk is the one that was asked for");
        // The filter may have been dropped meanwhile, and have begun anew.
        let is_next = |filter: &Filter| filter.chunks.last().map_or(0, |last| last.seqs.end) == fetch.from;
        let earlier =
            self.state.lock().filters.get(&fetch.key).filter(|it| is_next(it)).map(|it| (it.chunks.clone(), it.id));
        let Some((earlier, id)) = earlier else { return };
        let mut is_new = earlier.is_empty();
        let mut chunks = Vec::from_iter(earlier.iter().cloned().chain([Arc::new(chunk)]));
        let short = chunks.iter().rev().take_while(|chunk| chunk.postings < full / 2).count();
        if short >= MAX_SHORT_CHUNKS {
            let older = chunks.len() - short..chunks.len() - CHUNKS_LEFT_APART;
            match Chunk::joined(&chunks[older.clone()]) {
                Some(joined) => _ = chunks.splice(older, [Arc::new(joined)]),
                None => {
                    chunks.truncate(older.start);
                    is_new = true;
                }
            }
        }
        let State { filters, last_id, .. } = &mut *self.state.lock();
        if let Some(filter) = filters.get_mut(&fetch.key).filter(|it| is_next(it)) {
            *last_id += CopyId::from(is_new);
            filter.bytes = chunks.iter().map(|chunk| chunk.bytes()).sum();
            (filter.chunks, filter.id) = (chunks.into(), if is_new { *last_id } else { id });
        }
    }
}

impl State {
    /// Drops the copies of filters that are used far less often than this, until there is room. Tells whether there is.
    fn make_room(&mut self, max_bytes: usize, uses: u32) -> bool {
        while self.filters.values().map(|filter| filter.bytes).sum::<usize>() >= max_bytes {
            let rivals = self.filters.values_mut().filter(|filter| filter.bytes > 0 && 2 * filter.uses < uses);
            let Some(least_used) = rivals.min_by_key(|filter| filter.uses) else { return false };
            *least_used = Filter::default();
        }
        true
    }
}

/// A word is mostly covered, and a marked term needs nothing.
fn is_copied(list: &List) -> bool {
    let is_one_term = matches!(&list.terms[..], [term] if term.field_and_value().is_some());
    is_one_term && list.mark.is_none() && !list.is_in_signature && !list.is_scored
}

fn key(index: IndexId, list: &List) -> Option<Key> {
    is_copied(list).then(|| (index, list.terms[0].clone()))
}

impl CachedList {
    /// Whether what it has of some seqs was fetched by an epoch.
    pub fn is_as_old_as(&self, epoch: Epoch, seqs: &std::ops::Range<Seq>) -> bool {
        self.from(seqs.start).iter().take_while(|chunk| chunk.seqs.start < seqs.end).all(|chunk| chunk.epoch <= epoch)
    }

    /// Whether it is sure that the list has none of some seqs.
    pub fn has_none_of(&self, seqs: &std::ops::Range<Seq>) -> bool {
        let chunks = self.from(seqs.start);
        chunks.last().is_some_and(|last| last.seqs.end >= seqs.end)
            && chunks.iter().take_while(|chunk| chunk.seqs.start < seqs.end).all(|chunk| chunk.has_none_of(seqs))
    }

    /// Drops the postings of another list that are not in this one, if this is so much shorter there that it had better lead.
    pub fn narrow(&self, sieve: &Sieve, wanted: Masks, limits: Limits) -> Masks {
        let (blocks, max) = (wanted.span(), wanted.len() * LEADERS_PER_SHORT_LIST / limits.short_list.max(1) as usize);
        let few = || {
            (max > 0).then_some(())?;
            let start = blocks.start.checked_sub(1).map_or(sieve.part.seqs().start, |it| sieve.postings.last(it) + 1);
            let seqs = start..sieve.postings.last(blocks.end - 1) + 1;
            let (chunks, mut few) = (self.from(start), Vec::new());
            chunks.last().filter(|last| last.seqs.end >= seqs.end)?;
            let mut overlapping = chunks.iter().take_while(|chunk| chunk.seqs.start < seqs.end);
            overlapping.try_for_each(|chunk| chunk.append_few(&seqs, max, &mut few)).map(|()| few)
        };
        few().inspect(|_| Shortcut::CopyLeads.note()).map(|few| sieve.among(&few, &wanted)).unwrap_or(wanted)
    }

    fn from(&self, seq: Seq) -> &[Arc<Chunk>] {
        let chunks = &self.chunks[..self.usable];
        &chunks[chunks.partition_point(|chunk| chunk.seqs.end <= seq)..]
    }

    /// Whether most of another list's postings can be tested without their seqs.
    pub fn has_plane(&self, sieve: &Sieve) -> bool {
        self.plane(sieve).is_some_and(|plane| plane.lock().knows_most())
    }

    fn plane(&self, sieve: &Sieve) -> Option<Plane> {
        let postings = Some(sieve.postings.len()).filter(|&postings| postings > BLOCK)?;
        self.planes.of(self.id, sieve.list_key()?, postings)
    }

    /// Which of some postings of another list are in this one.
    pub fn test(&self, sieve: &Sieve, mut wanted: Masks) -> Verdict {
        let Some(end) = self.from(sieve.part.seqs().start).last().map(|last| last.seqs.end) else {
            return Verdict::at_most(wanted);
        };
        Shortcut::CopiedList.note();
        let (mut newer, mut covered) = (Masks::NONE, sieve.postings.len());
        if end < sieve.part.seqs().end {
            (newer, covered) = (wanted.clone(), sieve.postings.places_in(&(end..Seq::MAX)).start);
            newer.keep_places(covered..usize::MAX);
            wanted = wanted - &newer;
        }
        let certain = match self.plane(sieve) {
            Some(plane) => self.look_up_by_plane(&plane, sieve, &wanted, covered),
            None => self.look_up(sieve, &wanted),
        };
        match certain {
            Some(certain) => Verdict::of(certain, newer),
            // What a damaged chunk covers is probed for, as if it had not been copied.
            None => Verdict::at_most(wanted | newer),
        }
    }

    /// As [`look_up`](Self::look_up), where it covers the first so many of the list.
    fn look_up_by_plane(&self, plane: &Plane, sieve: &Sieve, wanted: &Masks, covered: usize) -> Option<Masks> {
        let Told { passing, mut unknown, mut to_learn } = plane.lock().sift(wanted, &Masks::NONE);
        Shortcut::Plane.note_if(|| !passing.is_empty());
        if covered < sieve.postings.len() {
            // Only whole superblocks are learnt.
            unknown = unknown | (wanted & &to_learn);
            to_learn.keep_places(0..covered - covered % (SUPERBLOCK * BLOCK));
        }
        if to_learn.is_empty() {
            return Some(if unknown.is_empty() { passing } else { passing | self.look_up(sieve, &unknown)? });
        }
        let found = self.look_up(sieve, &(unknown | to_learn.clone()))?;
        plane.lock().learn(&to_learn, &found);
        Some(passing | (found & wanted))
    }

    /// Those of some postings that it has, unless it is damaged. It must cover their seqs.
    fn look_up(&self, sieve: &Sieve, wanted: &Masks) -> Option<Masks> {
        let chunks = self.from(sieve.part.seqs().start);
        let (mut loading, mut testing, mut reading) = (chunks, chunks, Reading::default());
        let load = |seq| {
            while loading[0].seqs.end <= seq {
                loading = &loading[1..];
            }
            loading[0].prefetch(seq)
        };
        let certain = sieve.test_seqs(wanted, (LINE_SPAN, load), |seqs, mut wanted| {
            let mut present = 0;
            while wanted != 0 {
                while testing[0].seqs.end <= seqs[wanted.trailing_zeros() as usize] {
                    (testing, reading.passed) = (&testing[1..], 0);
                }
                let is_beyond = |&place: &u32| seqs[place as usize] >= testing[0].seqs.end;
                let beyond = is_beyond(&wanted.ilog2()).then(|| ones(wanted).find(is_beyond)).flatten();
                let later = beyond.map_or(0, |first| wanted >> first << first);
                present |= testing[0].having(seqs, wanted & !later, &mut reading);
                wanted = later;
            }
            present
        });
        (!reading.is_damaged).then_some(certain)
    }
}
