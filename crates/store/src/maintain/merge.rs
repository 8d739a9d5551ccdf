//! A merge: joins neighbouring segments into one, without the rows that were dead at the checkpoint.

use super::policy::{Candidate, most_written, overrun};
use super::room::Room;
use crate::checkpoint::{Checkpoint, Settled};
use crate::store::Shared;
use crate::tuning::merging::{
    LONG_PIN, MAX_DEAD_IF_HELD, MAX_SEGMENTS_IF_HELD, MIN_FREE_FOR_A_BYTE, MIN_HELD_BYTES, MIN_LEAN_BYTES,
    WEIGHT_OF_PINNED_GARBAGE,
};
use epochal_events::{Event, emit};
use epochal_model::IndexId;
use epochal_platform::paging::{is_memory_crowded, is_memory_tight, release};
use epochal_segment::Breaks;
use epochal_segment::deletes::{Handover, RowSet};
use epochal_segment::{self as segment, Input, Segment, Style};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{cell::RefCell, io, ops::Range};

/// A commit saves the whole checkpoint, which lists every table. If each merge had its own, the work would grow with the
/// square of their number. So small merges share one, up to this many bytes and this many merges.
const MAX_BATCH_BYTES: u64 = 8 << 20;
const MAX_BATCH_MERGES: usize = 256;
/// A merge may write more than was expected.
const ROOM_FOR_A_BYTE: f64 = 1.25;

/// Neighbouring segments that one lane is merging, with the rows to leave out.
pub(super) struct Claim {
    store: Arc<Shared>,
    index: IndexId,
    sources: Vec<Settled>,
    /// Whether their table has far more segments than the policy allows, so that the merge cannot wait for spare cores.
    pub is_behind: bool,
    /// Whether another merge of their table is under way.
    is_beside: bool,
    /// See [`warming`](super::warming). It is decided as the merge begins.
    pub is_cold: bool,
}

impl Claim {
    /// One merge of any size, or several small ones, each in another table.
    pub(super) fn next(store: &Arc<Shared>) -> Option<Vec<Claim>> {
        let room = store.maintenance.spare_bytes.load(Relaxed) as f64 / ROOM_FOR_A_BYTE;
        // If none seems to fit, to try one is what has the disk looked at again.
        Claim::within(store, room).or_else(|| Claim::within(store, f64::INFINITY))
    }

    fn within(store: &Arc<Shared>, room: f64) -> Option<Vec<Claim>> {
        let mut claimed = store.maintenance.claimed.lock();
        let kept = Kept::of(store);
        let (checkpoint, policy) = (&kept.checkpoint, store.policy());
        let mut batch = Vec::new();
        let mut bytes = 0;
        for (&index, segments) in &checkpoint.tables {
            let candidate =
                |it: &Settled| Candidate { claimed: claimed.contains(&it.segment.id), ..kept.candidate(index, it) };
            let table: Vec<Candidate> = segments.iter().map(candidate).collect();
            let chosen = policy.choose(&table, room).or_else(|| store.worth_slimming(segments, &table, room));
            let Some(chosen) = chosen else { continue };
            let sources = segments[chosen].to_vec();
            bytes += sources.iter().map(|source| source.segment.bytes()).sum::<u64>();
            if !batch.is_empty() && (bytes > MAX_BATCH_BYTES || batch.len() == MAX_BATCH_MERGES) {
                break;
            }
            claimed.extend(sources.iter().map(|source| source.segment.id));
            batch.push(Claim {
                store: store.clone(),
                index,
                sources,
                is_behind: policy.is_behind(&table),
                is_beside: table.iter().any(|candidate| candidate.claimed),
                is_cold: false,
            });
        }
        (!batch.is_empty()).then_some(batch)
    }

    /// A merge that the policy has not chosen.
    pub(super) fn of(store: &Arc<Shared>, index: IndexId, sources: Vec<Settled>) -> Claim {
        store.maintenance.claimed.lock().extend(sources.iter().map(|source| source.segment.id));
        Claim { store: store.clone(), index, sources, is_behind: false, is_beside: false, is_cold: false }
    }

    /// About the most that merging holds at once: one column's keywords, and the values of a run of its rows.
    pub(super) fn memory(&self) -> usize {
        let of_source = |Settled { segment, .. }: &Settled| segment.rows.memory_to_rewrite();
        self.sources.iter().map(of_source).sum()
    }

    /// Whether it must take turns with the node's other such merges, for want of memory for their outputs.
    pub(super) fn crowds_memory(&self) -> bool {
        let sources = self.candidates();
        is_memory_crowded() && !self.is_beside && self.store.policy().is_full_sized(most_written(&sources, &[]))
    }

    fn is_large(&self) -> bool {
        self.sources.iter().map(|it| it.segment.bytes()).sum::<u64>() > self.store.min_lean_bytes()
    }

    /// Segments are full for as long as the machine has room for that. As it fills, merges make them lean.
    fn style(&self) -> io::Result<Style> {
        let store = &self.store;
        let own_bytes = store.state.read().export.space().current_bytes;
        let is_tight =
            self.is_large() && (is_memory_tight() || store.dir.free_bytes()? / MIN_FREE_FOR_A_BYTE < own_bytes);
        Ok(if is_tight || store.maintenance.spares_bytes.load(Relaxed) { Style::Lean } else { Style::Full })
    }

    fn most_written(&self) -> f64 {
        let checkpoint = self.store.state.read().checkpoint.clone();
        let table = checkpoint.tables.get(&self.index).into_iter().flatten().map(Candidate::of);
        most_written(&self.candidates(), &Vec::from_iter(table))
    }

    fn candidates(&self) -> Vec<Candidate> {
        self.sources.iter().map(Candidate::of).collect()
    }

    /// Keeps the merge from being begun again until there is room for so many times what was expected.
    fn note_overrun(&self, times: f64) {
        let overrun = times * overrun(&self.candidates());
        self.sources.iter().for_each(|source| *source.overrun.lock() = Some(overrun));
    }
}

/// The segments whose files would stay on the disk if they were merged, for the sake of pins or of a peer's copy.
struct Kept {
    checkpoint: Arc<Checkpoint>,
    /// What the pinned snapshots rest on.
    bases: Vec<Arc<Checkpoint>>,
    /// All are, while a peer is copying or a pin has yet to be flushed.
    are_all: bool,
    is_disk_tight: bool,
    min_held_bytes: u64,
}

impl Kept {
    fn of(store: &Shared) -> Kept {
        let state = store.state.read();
        // The other stores of the node have the same pins, and are taken to be as large.
        let stores = store.commons.stores();
        let has_new_pin = state.pins.last().is_some_and(|&pin| pin > state.checkpoint.epoch);
        Kept {
            checkpoint: state.checkpoint.clone(),
            bases: state.pinned_snapshots.values().map(|pinned| pinned.base.clone()).collect(),
            min_held_bytes: store.dir.limit(MIN_HELD_BYTES) as u64,
            are_all: has_new_pin || store.host.now() < *store.maintenance.lent_until.lock(),
            is_disk_tight: store.maintenance.spare_bytes.load(Relaxed) < state.export.space().current_bytes * stores,
        }
    }

    fn candidate(&self, index: IndexId, settled: &Settled) -> Candidate {
        let has_it = |table: &Vec<Settled>| table.iter().any(|it| it.segment.id == settled.segment.id);
        let bases = || self.bases.iter().filter(|base| base.tables.get(&index).is_some_and(has_it));
        let mut candidate = Candidate::of(settled);
        candidate.held = self.is_disk_tight
            && settled.segment.bytes() > self.min_held_bytes
            && candidate.dead_share < MAX_DEAD_IF_HELD
            && self.checkpoint.tables[&index].len() < MAX_SEGMENTS_IF_HELD
            && (self.are_all || bases().next().is_some());
        if bases().next().is_some_and(|oldest| oldest.time + LONG_PIN < self.checkpoint.time) {
            candidate.dead_share *= WEIGHT_OF_PINNED_GARBAGE;
        }
        candidate
    }
}

/// A claim, and the segment that has been made of it.
type Merged = (Claim, Arc<Segment>);

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claimed = self.store.maintenance.claimed.lock();
        self.sources.iter().for_each(|source| _ = claimed.remove(&source.segment.id));
    }
}

impl Shared {
    /// On a crowded machine, the largest full segment is rewritten just to make it lean, one at a time.
    fn worth_slimming(&self, segments: &[Settled], table: &[Candidate], room: f64) -> Option<Range<usize>> {
        let is_crowded = is_memory_crowded() || self.maintenance.spares_bytes.load(Relaxed);
        (is_crowded && self.options.searched && table.iter().all(|candidate| !candidate.claimed)).then_some(())?;
        let is_worth_it = |&place: &usize| {
            let segment = &segments[place].segment;
            let is_full = !segment.rows.covered.short.fields.is_empty();
            is_full
                && !table[place].held
                && segment.bytes() > self.min_lean_bytes()
                && most_written(&table[place..=place], table) <= room
        };
        let largest = (0..table.len()).filter(is_worth_it).max_by_key(|&place| segments[place].segment.bytes())?;
        Some(largest..largest + 1)
    }

    fn min_lean_bytes(&self) -> u64 {
        self.dir.limit(MIN_LEAN_BYTES) as u64
    }

    /// Stops at the first merge that the disk has no room for, or that is starved.
    pub(super) fn merge_all(&self, batch: Vec<Claim>) -> io::Result<Vec<Merged>> {
        let mut merged = Vec::new();
        for mut claim in batch {
            let expected = claim.most_written();
            let Some(room) = Room::claim(self, (ROOM_FOR_A_BYTE * expected) as u64)?.map(RefCell::new) else { break };
            let outcome = self.merge(&mut claim, &|bytes| room.borrow_mut().take(bytes));
            match (outcome, room.into_inner().outgrown_at()) {
                (Err(error), Some(bytes)) if error.kind() == io::ErrorKind::StorageFull => {
                    tracing::info!(bytes, expected = expected as u64, "a merge is given up for want of room");
                    claim.note_overrun(bytes as f64 / expected);
                    break;
                }
                (Err(error), _) if error.kind() == Breaks::STARVED && !merged.is_empty() => break,
                (outcome, _) => merged.push((claim, outcome?)),
            }
        }
        Ok(merged)
    }

    fn merge(&self, claim: &mut Claim, find_room: &dyn Fn(u64) -> io::Result<()>) -> io::Result<Arc<Segment>> {
        claim.is_cold = self.options.searched && claim.is_large() && self.lacks_memory_for_merges();
        let breaks = Breaks::new(&self.host, &self.maintenance.closed, &|| 0).asking_for_room(find_room);
        let inputs = claim.sources.iter().map(|Settled { segment, dead, .. }| Input {
            source: &**segment,
            format: segment.rows.format,
            base: segment.rows.seqs().start,
            rows: segment.rows.len(),
            dropped: dead,
        });
        claim.sources.iter().for_each(|source| source.segment.rows.will_need_columns());
        let largest = claim.sources.iter().map(|source| &*source.segment).max_by_key(|segment| segment.bytes());
        let merged = self.build(&inputs.collect::<Vec<_>>(), largest, claim.style()?, claim.is_cold, &breaks)?;
        if let Some(vocabulary) = claim.sources.last().and_then(|newest| newest.segment.vocabulary.get()) {
            merged.vocabulary.get_or_init(|| vocabulary.clone());
        }
        tracing::debug!(sources = claim.sources.len(), bytes = merged.bytes(), claim.is_cold, "merged segments");
        emit(Event::Merge);
        Ok(merged)
    }

    /// Commits the merges. If memory is tight, it gives the bytes of that which their sources have left.
    pub(super) fn commit_and_release(&self, batch: Vec<Merged>) -> io::Result<usize> {
        let sources = batch.iter().flat_map(|(claim, _)| &claim.sources).filter(|_| is_memory_tight());
        let files = Vec::from_iter(sources.flat_map(|source| source.segment.files()));
        self.commit_merges(batch)?;
        Ok(files.iter().map(|(_, bytes)| release(bytes)).sum())
    }

    pub(super) fn commit_merges(&self, batch: Vec<Merged>) -> io::Result<()> {
        let (manifest, mut checkpoint) = self.begin_commit();
        let mut handovers = Vec::new();
        for (claim, merged) in &batch {
            let is_first = |settled: &Settled| settled.segment.id == claim.sources[0].segment.id;
            let table = checkpoint.tables.get_mut(&claim.index);
            let Some((start, table)) = table.and_then(|table| Some((table.iter().position(is_first)?, table))) else {
                // The index was dropped meanwhile.
                segment::file_names(merged.id).iter().try_for_each(|name| self.dir.remove(name))?;
                continue;
            };
            let mut dead = RowSet::default();
            let mut first_row = 0;
            for (source, now) in claim.sources.iter().zip(&table[start..]) {
                let mut handover = Handover::new(&source.dead, first_row);
                handover.settled(&now.dead, &mut dead);
                handovers.push((handover, &source.segment, merged));
                first_row += source.segment.rows.len() - source.dead.len();
            }
            let settled = Settled::new(merged.clone(), Arc::new(dead), checkpoint.epoch);
            table.splice(start..start + claim.sources.len(), [settled]);
        }
        if handovers.is_empty() {
            return Ok(());
        }
        self.commit(manifest, checkpoint, None, || {
            for (handover, source, merged) in &mut handovers {
                handover.catch_up(&source.deletes, merged);
            }
        })
    }
}
