//! Flushes and merges.
//!
//! Each is done in two steps. Writing a segment takes long, and holds no lock that anyone waits for. Committing it is
//! brief, and done by one job at a time: save a manifest that names the segment, swap it for the parts that it was
//! made from, and remove the files that are no longer named.
//!
//! Jobs run in three lanes. One only flushes, so that no flush waits for a merge. Two merge, so that small segments
//! do not pile up behind a large merge.

use crate::breaks::{Breaks, check_open};
use crate::checkpoint::{self, Checkpoint, Settled};
use crate::column::ColumnKey;
use crate::deaths::{Handover, RowSet};
use crate::memtable::Memtable;
use crate::past::{Past, Young};
use crate::policy::Candidate;
use crate::segment::{self, Input, Segment, Source, SourceColumn};
use crate::store::{Generation, Shared, Store, Table};
use epochal_model::{Epoch, IndexId, LogTime};
use parking_lot::{Mutex, MutexGuard};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{convert::Infallible, io, sync::Arc, time::Duration};

const LONGEST_USUAL_READ: Duration = Duration::from_millis(200);

/// A job carries its lane's guard, so a lane is free only when nothing of it runs, even if its task was dropped.
type Lane = Arc<tokio::sync::Mutex<()>>;

pub struct Maintenance {
    lanes: [Lane; 3],
    manifest: Mutex<()>,
    /// The segments that are being merged.
    claimed: Mutex<BTreeSet<u64>>,
    next_segment: AtomicU64,
    closed: AtomicBool,
}

impl Maintenance {
    pub fn new(next_segment: u64) -> Maintenance {
        let (lanes, manifest, claimed, closed) = Default::default();
        Maintenance { lanes, manifest, claimed, next_segment: next_segment.into(), closed }
    }
}

impl Store {
    /// Flushes, checkpoints and merges, until the disk fails or is found damaged. Dropping the future stops it.
    pub async fn maintain(&self) -> io::Error {
        let [flushes, merges, more_merges] = &self.0.maintenance.lanes;
        let Err(error) = tokio::select! {
            biased;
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
                (generation.is_some() || state.has_idle_past()).then_some(generation)
            };
            let write =
                |store: &Shared, generation: Option<Generation>| generation.map(|it| store.flush(it)).transpose();
            self.run(lane, next, write, |store, flushed| match flushed {
                Some(flushed) => store.commit_flush(flushed),
                None => store.commit_pins(),
            })
            .await?;
        }
    }

    async fn merge_in(&self, lane: &Lane) -> io::Result<Infallible> {
        loop {
            self.run(lane, || Claim::next(&self.0), Shared::merge, Shared::commit_merge).await?;
        }
    }

    /// Waits for one job, and does both of its steps.
    async fn run<Job: Send + 'static, Written: Send + 'static>(
        &self,
        lane: &Lane,
        next: impl FnMut() -> Option<Job>,
        write: fn(&Shared, Job) -> io::Result<Written>,
        commit: fn(&Shared, Written) -> io::Result<()>,
    ) -> io::Result<()> {
        let guard = lane.clone().lock_owned().await;
        let job = self.0.until(next).await;
        check_open(&self.0.maintenance.closed)?;
        let store = self.0.clone();
        let (written, store, guard) = self.0.host.background(move || (write(&store, job), store, guard)).await;
        let written = written?;
        self.0.host.blocking(move || (commit(&store, written), guard)).await.0?;
        self.0.changed.send_replace(());
        Ok(())
    }
}

/// A generation whose segments have been written.
struct Flushed {
    generation: Generation,
    /// Each with its memtable, and the rows of that which it left out.
    segments: Vec<(IndexId, Arc<Segment>, Arc<Memtable>, RowSet)>,
    /// Those of the generation that were open when the flush began, and what they need of the segments.
    pins: Vec<Epoch>,
    young: BTreeMap<IndexId, Vec<Arc<Young>>>,
}

/// Neighbouring segments that one lane is merging, with the rows to leave out.
struct Claim {
    store: Arc<Shared>,
    index: IndexId,
    sources: Vec<Settled>,
}

impl Claim {
    fn next(store: &Arc<Shared>) -> Option<Claim> {
        let mut claimed = store.maintenance.claimed.lock();
        let checkpoint = store.state.read().checkpoint.clone();
        checkpoint.tables.iter().find_map(|(&index, segments)| {
            let candidate = |Settled { segment, dead }: &Settled| Candidate {
                rows: segment.rows.len(),
                bytes: segment.bytes() as f64,
                debt_bytes: segment.debt_bytes() as f64,
                dead_share: f64::from(dead.len()) / f64::from(segment.rows.len().max(1)),
                claimed: claimed.contains(&segment.id),
            };
            let sources =
                segments[store.policy().choose(&segments.iter().map(candidate).collect::<Vec<_>>())?].to_vec();
            claimed.extend(sources.iter().map(|source| source.segment.id));
            Some(Claim { store: store.clone(), index, sources })
        })
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut claimed = self.store.maintenance.claimed.lock();
        self.sources.iter().for_each(|source| _ = claimed.remove(&source.segment.id));
    }
}

impl Shared {
    fn build<S: Source>(
        &self,
        inputs: &[Input<'_, S>],
        relative: Option<&Segment>,
        breaks: &Breaks,
    ) -> io::Result<Arc<Segment>> {
        let id = self.maintenance.next_segment.fetch_add(1, Relaxed);
        segment::build(&self.dir, id, inputs, relative, breaks).map(Arc::new)
    }

    fn flush(&self, generation: Generation) -> io::Result<Flushed> {
        let leisure = || if self.is_pressed(&self.state.read()) { 0 } else { self.policy().leisure };
        let breaks = Breaks::new(&self.host, &self.maintenance.closed, &leisure);
        let (mut segments, mut young) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let (checkpoint, pins) = {
            let state = self.state.read();
            let pins = state.pins.range(state.checkpoint.epoch.next()..=generation.epoch);
            (state.checkpoint.clone(), pins.copied().collect::<Vec<_>>())
        };
        for (&index, memtables) in generation.memtables.iter().filter(|(index, _)| !generation.dropped.contains(index))
        {
            let newest = checkpoint.tables.get(&index).and_then(|table| table.last()).map(|it| &*it.segment);
            for memtable in memtables {
                let contents = memtable.read();
                let (source, rows) = (&*contents, contents.ranks.rows);
                let mut dropped = contents.unseen(generation.epoch, &pins);
                expire(source, rows, generation.time, &mut dropped);
                let segment =
                    self.build(&[Input { source, base: memtable.base, rows, dropped: &dropped }], newest, &breaks)?;
                if !pins.is_empty() {
                    let rewinds = contents.rewinds(&self.dir, segment.id, &pins, &breaks)?;
                    let (segment, born) = (segment.clone(), contents.born(&pins, &dropped));
                    young.entry(index).or_default().push(Arc::new(Young { segment, born, rewinds }));
                }
                segments.push((index, segment, memtable.clone(), dropped));
            }
        }
        Ok(Flushed { generation, segments, pins, young })
    }

    fn commit_flush(&self, Flushed { generation, segments, pins, young }: Flushed) -> io::Result<()> {
        let (manifest, mut checkpoint) = self.begin_commit();
        checkpoint.tables.retain(|index, _| !generation.dropped.contains(index));
        let epoch = generation.epoch;
        let past = (!pins.is_empty()).then(|| Past { epoch, pins, base: Arc::new(checkpoint.clone()), young });
        (checkpoint.epoch, checkpoint.time) = (epoch, generation.time);

        let mut handovers: Vec<_> = segments.iter().map(|(.., dropped)| Handover::new(dropped, 0)).collect();
        let mut hand_over_deaths = || {
            for (handover, (_, segment, memtable, _)) in handovers.iter_mut().zip(&segments) {
                handover.catch_up(&memtable.read().deaths, segment);
            }
        };
        // A new segment has the dead rows that a pin can see, and these are settled along with the older ones'.
        hand_over_deaths();
        for (index, segment, ..) in &segments {
            let settled = Settled { segment: segment.clone(), dead: Arc::default() };
            checkpoint.tables.entry(*index).or_default().push(settled);
        }
        for Settled { segment, dead } in checkpoint.tables.values_mut().flatten() {
            let dead = Arc::make_mut(dead);
            segment.deaths.settle(epoch, dead);
            expire(&**segment, segment.rows.len(), generation.time, dead);
            segment.settle(dead, epoch);
        }
        self.commit(manifest, checkpoint, Some((&generation, past)), hand_over_deaths)
    }

    /// Lets go of the files of pins that have ended.
    fn commit_pins(&self) -> io::Result<()> {
        let (manifest, checkpoint) = self.begin_commit();
        self.commit(manifest, checkpoint, None, || {})
    }

    fn merge(&self, claim: Claim) -> io::Result<(Claim, Arc<Segment>)> {
        let segments = || self.state.read().checkpoint.tables.get(&claim.index).map_or(0, Vec::len);
        let leisure = || self.policy().leisure_with(segments());
        let breaks = Breaks::new(&self.host, &self.maintenance.closed, &leisure);
        // Otherwise damage that came after opening would be copied, under a fresh checksum.
        claim.sources.iter().try_for_each(|source| source.segment.verify().and_then(|()| breaks.take()))?;
        let inputs = claim.sources.iter().map(|Settled { segment, dead }| Input {
            source: &**segment,
            base: segment.rows.seqs().start,
            rows: segment.rows.len(),
            dropped: dead,
        });
        let largest = claim.sources.iter().map(|source| &*source.segment).max_by_key(|segment| segment.bytes());
        let merged = self.build(&inputs.collect::<Vec<_>>(), largest, &breaks)?;
        tracing::debug!(sources = claim.sources.len(), bytes = merged.bytes(), "merged segments");
        Ok((claim, merged))
    }

    fn commit_merge(&self, (claim, merged): (Claim, Arc<Segment>)) -> io::Result<()> {
        let (manifest, mut checkpoint) = self.begin_commit();
        let is_first = |settled: &Settled| settled.segment.id == claim.sources[0].segment.id;
        let table = checkpoint.tables.get_mut(&claim.index);
        let Some((start, table)) = table.and_then(|table| Some((table.iter().position(is_first)?, table))) else {
            // The index was dropped meanwhile.
            return segment::file_names(merged.id).iter().try_for_each(|name| self.dir.remove(name));
        };
        let (mut handovers, mut dead, mut first_row) = (Vec::new(), RowSet::default(), 0);
        for (source, now) in claim.sources.iter().zip(&table[start..]) {
            let mut handover = Handover::new(&source.dead, first_row);
            handover.settled(&now.dead, &mut dead);
            handovers.push(handover);
            first_row += source.segment.rows.len() - source.dead.len();
        }
        merged.settle(&dead, checkpoint.epoch);
        table.splice(start..start + claim.sources.len(), [Settled { segment: merged.clone(), dead: Arc::new(dead) }]);
        self.commit(manifest, checkpoint, None, || {
            for (handover, source) in handovers.iter_mut().zip(&claim.sources) {
                handover.catch_up(&source.segment.deaths, &merged);
            }
        })
    }

    /// Takes the right to change the checkpoint, and a copy of it to change.
    fn begin_commit(&self) -> (MutexGuard<'_, ()>, Checkpoint) {
        let manifest = self.maintenance.manifest.lock();
        (manifest, Checkpoint::clone(&self.state.read().checkpoint))
    }

    /// Makes a checkpoint durable, and then current. If it covers the oldest frozen generation, that is `flushed`, with
    /// the past that it leaves.
    fn commit(
        &self,
        _manifest: MutexGuard<'_, ()>,
        checkpoint: Checkpoint,
        flushed: Option<(&Generation, Option<Past>)>,
        mut hand_over_deaths: impl FnMut(),
    ) -> io::Result<()> {
        let checkpoint = Arc::new(checkpoint);
        let (pins, mut pasts, before) = {
            let state = self.state.read();
            (state.pins.range(..=checkpoint.epoch).copied().collect(), state.pasts.clone(), state.export.clone())
        };
        let (flushed, past) = flushed.unzip();
        // A new past stays even if its pins have just ended, so that its files are retired like any others.
        pasts.retain(|_, past| past.is_pinned(&pins));
        pasts.extend(past.flatten().map(|past| (past.epoch, Arc::new(past))));
        // After a failed sync, a later one proves nothing, so no other lane may commit.
        let closed = &self.maintenance.closed;
        check_open(closed)?;
        let export = checkpoint::save(&self.dir, &checkpoint, (pins, &pasts), &before)
            .inspect_err(|_| closed.store(true, Relaxed))?;
        tracing::debug!(epoch = checkpoint.epoch.0, pasts = pasts.len(), "saved a checkpoint");

        hand_over_deaths();
        let writer = self.writer.lock();
        hand_over_deaths();
        let mut state = self.state.write();
        let generation = flushed.and_then(|_| state.frozen.pop_front());
        let old_tables = std::mem::take(&mut state.tables);
        for (index, old) in &old_tables {
            let gone = flushed.and_then(|generation| generation.memtables.get(index)).map_or(0, Vec::len);
            let segments = checkpoint.tables.get(index).cloned().unwrap_or_default();
            if !segments.is_empty() || gone < old.memtables.len() {
                state.tables.insert(*index, Table::new(segments, old.memtables[gone..].to_vec()));
            }
        }
        let old_checkpoint = std::mem::replace(&mut state.checkpoint, checkpoint);
        let old_pasts = std::mem::replace(&mut state.pasts, pasts);
        state.export = export.clone();
        drop((state, writer));
        before.retire(&self.dir, &export)?;
        self.free_later((generation, old_tables, old_checkpoint, old_pasts, before));
        Ok(())
    }

    /// Whoever lets go of a part last has to free and unmap it, which takes tens of milliseconds. That should not be
    /// a search that happened to be under way.
    fn free_later(&self, parts: impl Send + 'static) {
        let host = self.host.clone();
        let free = async move {
            tokio::time::sleep(LONGEST_USUAL_READ).await;
            host.background(move || drop(parts)).await;
        };
        self.host.spawn(free).detach();
    }
}

/// Adds the rows that expired before a time to the dead.
fn expire(source: &impl Source, rows: u32, time: LogTime, dead: &mut RowSet) {
    if let Some(expiries) = source.source_column(ColumnKey::Expiry) {
        let expired = |&row: &u32| expiries.values(row).any(|expiry| (expiry as u64) < time.0);
        (0..rows).filter(expired).for_each(|row| dead.insert(row));
    }
}
