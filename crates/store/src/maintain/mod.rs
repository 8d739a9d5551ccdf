//! Flushes and merges.
//!
//! Each is done in two steps. Writing a segment takes long, and holds no lock that anyone waits for. Committing it is
//! brief, and done by one job at a time: save a manifest that names the segment, swap it for the parts that it was
//! made from, and remove the files that are no longer named.
//!
//! Jobs run in three lanes. One only flushes, so that no flush waits for a merge. Two merge, so that small segments
//! do not pile up behind a large merge. The scrub, which may write too, has a fourth.

mod by_hand;
mod claim;
mod flush;
mod loading;
mod merge;
mod policy;
mod refill;
mod resting;
mod room;
mod scrub;
#[cfg(test)]
mod steady;
mod sweeping;
mod vocabularies;

pub use by_hand::{ByHand, Merged, Shape};
pub use claim::candidates;
pub use policy::{Candidate, Policy};
pub use sweeping::everything;

use crate::checkpoint::{self, Checkpoint, Settled};
use crate::commons::Commons;
use crate::pinned::PinnedSnapshot;
use crate::store::{Generation, Shared, Store, Table};
use crate::tuning::merging::LOAN;
use claim::Claim;
use epochal_events::{Event, emit};
use epochal_model::IndexId;
use epochal_platform::paging::MemoryUse;
use epochal_segment::check_open;
use epochal_segment::vocabulary::Vocabulary;
use epochal_segment::{self as segment, Breaks, Format, Header};
use loading::Traffic;
use parking_lot::{Mutex, MutexGuard};
use resting::Rests;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{convert::Infallible, io, time::Duration};
use tokio::sync::{OwnedMutexGuard, Semaphore};

const MAX_USUAL_READ: Duration = Duration::from_millis(200);
const WAIT_FOR_ROOM: Duration = Duration::from_secs(2);
/// A job is *large* if it needs the memory of so many of its store's memtables, and at least so much. All of a node's
/// stores may have one at the same moment, so those take turns.
const LARGE_JOB_MEMTABLES: usize = 8;
const MIN_LARGE_JOB_BYTES: usize = 2 << 20;

/// A job carries its lane's guard, so a lane is free only when nothing of it runs, even if its task was dropped.
type Lane = Arc<tokio::sync::Mutex<()>>;

/// How far a job gives way to requests.
enum Urgency {
    /// Applying waits for it, once it falls far enough behind. So it must not have a lower priority.
    Awaited,
    /// It gets a small share of a busy core.
    Behind,
    /// It gets only spare cores.
    Ordinary,
}

pub struct Maintenance {
    lanes: [Lane; 4],
    manifest: Mutex<()>,
    /// The segments and runs that are being merged.
    claimed: Mutex<BTreeSet<u64>>,
    /// The room that the last merge found on the disk.
    spare_bytes: AtomicU64,
    /// Until when a peer is taken to be copying the store.
    lent_until: Mutex<Duration>,
    /// See [`ByHand`].
    pub is_by_hand: AtomicBool,
    /// See [`ByHand::spare_bytes`].
    spares_bytes: AtomicBool,
    pub assumed_memory: Mutex<Option<MemoryUse>>,
    merged_by_hand: Mutex<Merged>,
    pub traffic: Traffic,
    rests: Rests,
    borrowed_vocabularies: Mutex<BTreeMap<IndexId, Arc<Vocabulary>>>,
    next_segment: AtomicU64,
    closed: AtomicBool,
}

impl Maintenance {
    pub fn new(next_segment: u64) -> Maintenance {
        Maintenance {
            lanes: Default::default(),
            manifest: Default::default(),
            claimed: Default::default(),
            spare_bytes: u64::MAX.into(),
            lent_until: Default::default(),
            is_by_hand: Default::default(),
            spares_bytes: Default::default(),
            assumed_memory: Default::default(),
            merged_by_hand: Default::default(),
            traffic: Default::default(),
            rests: Default::default(),
            borrowed_vocabularies: Default::default(),
            next_segment: next_segment.into(),
            closed: Default::default(),
        }
    }

    pub fn note_loan(&self, now: Duration) {
        *self.lent_until.lock() = now + LOAN;
    }
}

impl Store {
    /// Flushes, checkpoints, merges and scrubs, until the disk fails or is found damaged. Dropping the future stops it.
    pub async fn maintain(&self) -> io::Error {
        let [flushes, merges, more_merges, _] = &self.0.maintenance.lanes;
        let Err(error) = tokio::select! {
            biased;
            damage = self.0.until(|| self.damage().cloned()) => Err(damage.into()),
            damage = self.scrub() => Err(damage.into()),
            never = self.0.watch_traffic() => Ok(never),
            never = self.0.watch_rests() => Ok(never),
            never = self.keep_word_lists() => Ok(never),
            stopped = self.flush_in(flushes) => stopped,
            stopped = self.merge_in(merges) => stopped,
            stopped = self.merge_in(more_merges) => stopped,
        };
        error
    }

    /// Once [`maintain`](Self::maintain) has been dropped, cuts short the jobs that it left running, and waits for
    /// them. The store never writes to its directory again, and can still be read.
    pub async fn close(&self) {
        self.0.maintenance.closed.store(true, Relaxed);
        for lane in &self.0.maintenance.lanes {
            drop(lane.lock().await);
        }
    }

    async fn flush_in(&self, lane: &Lane) -> io::Result<Infallible> {
        loop {
            let next = || {
                let state = self.0.state.read();
                let generation = state.flushable().next().cloned();
                (generation.is_some() || state.has_idle_pinned_snapshot()).then_some(generation)
            };
            let write =
                |store: &Shared, generation: Option<Generation>| generation.map(|it| store.flush(it)).transpose();
            let turns = |store: &Shared, generation: &Option<Generation>| {
                store.is_large(generation.as_ref()?.bytes).then(|| store.commons.large_flushes.clone())
            };
            let written = self.write(lane, next, turns, |_| Urgency::Awaited, write).await?;
            self.commit(written, |store, flushed| match flushed {
                Some(flushed) => store.commit_flush(flushed),
                None => store.commit_pins(),
            })
            .await?;
        }
    }

    async fn merge_in(&self, lane: &Lane) -> io::Result<Infallible> {
        loop {
            let turns = |store: &Shared, batch: &Vec<Claim>| {
                let Commons { large_merges, full_merges, .. } = &*store.commons;
                if batch.iter().any(Claim::crowds_memory) {
                    return Some(full_merges.clone());
                }
                store.is_large(batch.iter().map(Claim::memory).max()?).then(|| large_merges.clone())
            };
            let urgency = |batch: &Vec<Claim>| match batch.iter().any(|claim| claim.is_behind) {
                true => Urgency::Behind,
                false => Urgency::Ordinary,
            };
            let (merged, guard) = match self
                .write(lane, || Claim::next(&self.0), turns, urgency, Shared::merge_all)
                .await
            {
                Err(error) if error.kind() == Breaks::STARVED => {
                    tracing::info!("a merge has found too few spare cores, and begins again with a share of its own");
                    continue;
                }
                written => written?,
            };
            if merged.is_empty() {
                drop(guard);
                self.0.changed.send_replace(());
                tracing::debug!("a merge is put off for want of room");
                emit(Event::MergePutOff);
                tokio::time::sleep(WAIT_FOR_ROOM).await;
                continue;
            }
            let released = self.commit((merged, guard), Shared::commit_and_release).await?;
            if released > 0 {
                let store = self.0.clone();
                self.0.host.background(move || store.refill(released)).await;
            }
        }
    }

    /// Waits for one job, and does the first of its steps, but only in its turn, if it has to take `turns`.
    async fn write<Job: Send + 'static, Written: Send + 'static>(
        &self,
        lane: &Lane,
        next: impl FnMut() -> Option<Job>,
        turns: fn(&Shared, &Job) -> Option<Arc<Semaphore>>,
        urgency: fn(&Job) -> Urgency,
        write: fn(&Shared, Job) -> io::Result<Written>,
    ) -> io::Result<(Written, OwnedMutexGuard<()>)> {
        let guard = lane.clone().lock_owned().await;
        let job = self.0.until(next).await;
        let turn = match turns(&self.0, &job) {
            Some(turns) => turns.acquire_owned().await.ok(),
            None => None,
        };
        check_open(&self.0.maintenance.closed)?;
        let (store, urgency) = (self.0.clone(), urgency(&job));
        let write = move || {
            let _turn = turn;
            (store.read(|| write(&store, job)), guard)
        };
        let host = &self.0.host;
        let (written, guard) = match urgency {
            Urgency::Awaited => host.steadily(write).await,
            Urgency::Behind => host.background(write).await,
            Urgency::Ordinary => host.on_spare_cores(write).await,
        };
        Ok((written??, guard))
    }

    async fn commit<Written: Send + 'static, Done: Send + 'static>(
        &self,
        (written, guard): (Written, OwnedMutexGuard<()>),
        commit: fn(&Shared, Written) -> io::Result<Done>,
    ) -> io::Result<Done> {
        let store = self.0.clone();
        let done = self.0.host.blocking(move || (store.read(|| commit(&store, written)), guard)).await.0??;
        self.0.changed.send_replace(());
        Ok(done)
    }
}

impl Shared {
    fn is_large(&self, job_bytes: usize) -> bool {
        // No two partitions have the same rows.
        self.options.searched
            && job_bytes > MIN_LARGE_JOB_BYTES.max(self.options.memtable_bytes.saturating_mul(LARGE_JOB_MEMTABLES))
    }

    /// Gives a job the number for its files.
    fn write_files<T>(&self, write: impl FnOnce(u64) -> io::Result<T>) -> io::Result<T> {
        let id = self.maintenance.next_segment.fetch_add(1, Relaxed);
        let written = write(id);
        if written.as_ref().is_err_and(|error| matches!(error.kind(), io::ErrorKind::StorageFull | Breaks::STARVED)) {
            // Not all of these have been begun. Whatever is left goes when the store is next opened.
            segment::file_names(id)
                .into_iter()
                .chain([Header::file_name(id)])
                .for_each(|name| _ = self.dir.remove(&name));
        }
        written
    }

    /// Lets go of the files of pins that have ended.
    fn commit_pins(&self) -> io::Result<()> {
        let (manifest, checkpoint) = self.begin_commit();
        self.commit(manifest, checkpoint, None, || {})
    }

    /// Takes the right to change the checkpoint, and a copy of it to change.
    fn begin_commit(&self) -> (MutexGuard<'_, ()>, Checkpoint) {
        let manifest = self.maintenance.manifest.lock();
        (manifest, Checkpoint::clone(&self.state.read().checkpoint))
    }

    /// Makes a checkpoint durable, and then current. If it covers the oldest frozen generation, that is `flushed`, with
    /// the pinned snapshot that it leaves.
    fn commit(
        &self,
        _manifest: MutexGuard<'_, ()>,
        mut checkpoint: Checkpoint,
        flushed: Option<(&Generation, Option<PinnedSnapshot>)>,
        mut hand_over_deletes: impl FnMut(),
    ) -> io::Result<()> {
        let (pins, mut pinned_snapshots, before, format) = {
            let state = self.state.read();
            (
                state.pins.range(..=checkpoint.epoch).copied().collect(),
                state.pinned_snapshots.clone(),
                state.export.clone(),
                state.format,
            )
        };
        let (flushed, pinned) = flushed.unzip();
        self.verify_deletes(&checkpoint, flushed);
        // A new pinned snapshot stays even if its pins have just ended, so that its files are retired like any others.
        pinned_snapshots.retain(|_, pinned| pinned.is_pinned(&pins));
        let mut saved = before.clone();
        for pinned in pinned_snapshots.values_mut() {
            if let Some(smaller) = flushed.and_then(|generation| pinned.without(&generation.dropped)) {
                saved = saved.without_record_of(pinned);
                *pinned = Arc::new(smaller);
            }
        }
        pinned_snapshots.extend(pinned.flatten().map(|pinned| (pinned.epoch, Arc::new(pinned))));
        // After a failed sync, a later one proves nothing, so no other lane may commit.
        let closed = &self.maintenance.closed;
        check_open(closed)?;
        let new_id = (format >= Format::V5).then_some(|| self.maintenance.next_segment.fetch_add(1, Relaxed));
        let export = checkpoint
            .file_dead_rows(&self.dir, new_id)
            .and_then(|()| checkpoint::save(&self.dir, &checkpoint, (pins, &pinned_snapshots), &saved))
            .inspect_err(|_| closed.store(true, Relaxed))?;
        if self.options.has_spares() {
            let former = self.state.read().checkpoint.dead_file;
            checkpoint::keep_spares(&self.dir, checkpoint.dead_file, Some(former))
                .inspect_err(|_| closed.store(true, Relaxed))?;
        }
        tracing::debug!(epoch = checkpoint.epoch.0, pinned_snapshots = pinned_snapshots.len(), "saved a checkpoint");
        emit(Event::Checkpoint);

        hand_over_deletes();
        let writer = self.writer.lock();
        hand_over_deletes();
        let mut state = self.state.write();
        checkpoint.runs().for_each(|run| run.header.live_postings.log_after(state.applied.0));
        let generation = flushed.and_then(|_| state.pop_flushed());
        let old_tables = std::mem::take(&mut state.tables);
        for (index, old) in &old_tables {
            let gone = flushed.and_then(|generation| generation.memtables.get(index)).map_or(0, Vec::len);
            let segments = checkpoint.tables.get(index).cloned().unwrap_or_default();
            if !segments.is_empty() || gone < old.memtables.len() {
                state.tables.insert(*index, Table::new(segments, old.memtables[gone..].to_vec()).into());
            }
        }
        let old_checkpoint = std::mem::replace(&mut state.checkpoint, checkpoint.into());
        let old_snapshots = std::mem::replace(&mut state.pinned_snapshots, pinned_snapshots);
        state.export = export.clone();
        drop((state, writer));
        before.retire(&self.dir, &export)?;
        self.free_later((generation, old_tables, old_checkpoint, old_snapshots, before));
        Ok(())
    }

    /// A bit that has flipped among the dead rows of the new checkpoint, or of the parts that it was made from, would lose
    /// a row or bring one back for good.
    fn verify_deletes(&self, new: &Checkpoint, flushed: Option<&Generation>) {
        let old = self.state.read().checkpoint.clone();
        // A merge neither reads nor saves those of the other segments, if they are in a file.
        let is_in_file = |it: &&Settled| flushed.is_none() && it.later_deaths.is_some();
        let untouched = BTreeSet::from_iter(new.tables.values().flatten().filter(is_in_file).map(|it| it.segment.id));
        let all = old.tables.values().chain(new.tables.values()).flatten();
        for settled in all.filter(|it| !untouched.contains(&it.segment.id)) {
            settled.dead.verify();
            settled.segment.deletes.verify();
        }
        let memtables = flushed.into_iter().flat_map(|generation| generation.memtables.values().flatten());
        memtables.for_each(|memtable| memtable.read().deletes.verify());
    }

    /// Whoever lets go of a part last has to free and unmap it, which takes tens of milliseconds. That should not be
    /// a search that happened to be under way.
    fn free_later(&self, parts: impl Send + 'static) {
        let host = self.host.clone();
        let free = async move {
            tokio::time::sleep(MAX_USUAL_READ).await;
            host.background(move || drop(parts)).await;
        };
        self.host.spawn(free).detach();
    }
}
