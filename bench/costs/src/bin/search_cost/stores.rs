//! Applies epochs to the stores, flushes and merges them, and times each of those.

use crate::corpus::Write;
use crate::feeds::{Feeder, Feeds};
use crate::meter::cpu_time;
use anyhow::Result;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{Epoch, EpochHead, IndexId};
use epochal_platform::{Host, paging::MemoryUse};
use epochal_store::{ByHand, Merged, Options, Shape, Store};
use rayon::prelude::*;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::{sync::mpsc, thread, time::Duration};
use tokio::runtime::Handle;

/// Of a node of eight cores.
pub const NODE_MEMORY: usize = 16 << 30;
/// As on a node.
const MEMTABLE_AGE: Duration = Duration::from_secs(20);

/// Whether all stores merge as on a machine that is nearly full.
pub static IS_TIGHT: AtomicBool = AtomicBool::new(false);
/// The bytes of memory that each store takes itself to have, unless this is 0.
pub static MEMORY: AtomicU64 = AtomicU64::new(0);
/// What a node's heap takes of that, beside what its segments keep there.
const SHARE_FOR_THE_HEAP: f64 = 0.07;

/// How log time and the horizon go on with each epoch.
#[derive(Clone, Copy)]
pub struct Pace {
    pub epoch: Duration,
    pub readable_epochs: u64,
}

impl Pace {
    /// Memtables are flushed as soon as they are full.
    pub const LOADING: Pace = Pace { epoch: Duration::ZERO, readable_epochs: 0 };
    /// As in a busy cluster.
    pub const SERVING: Pace = Pace { epoch: Duration::from_millis(25), readable_epochs: 240 };
    /// One such epoch has everything flushed.
    pub const FLUSHING: Pace = Pace { epoch: MEMTABLE_AGE, readable_epochs: 0 };
}

/// What keeping stores up to date has taken.
#[derive(Clone, Copy, Default)]
pub struct Upkeep {
    pub applying: Duration,
    pub flushing: Duration,
    pub merging: Duration,
    pub flushes: u64,
    pub merges: u64,
    pub feed_bytes: u64,
}

impl std::ops::AddAssign for Upkeep {
    fn add_assign(&mut self, other: Upkeep) {
        self.applying += other.applying;
        self.flushing += other.flushing;
        self.merging += other.merging;
        self.flushes += other.flushes;
        self.merges += other.merges;
        self.feed_bytes += other.feed_bytes;
    }
}

pub struct Kept {
    pub jobs: ByHand,
    pub upkeep: Upkeep,
    /// Whether it merges as it goes. What is loaded is merged afterwards, in parallel.
    pub merges: bool,
    /// After each flush: what it was like once its merges were done, and what those did.
    pub history: Vec<(Shape, Merged)>,
    /// Among [`Feeds::changes`].
    place: usize,
}

impl Kept {
    /// Opens the store in the directory that is named after its place.
    pub fn open(
        host: &Host,
        runtime: &Handle,
        place: usize,
        memtable_bytes: usize,
        first_segment: u64,
    ) -> Result<Kept> {
        let options = Options { searched: true, memtable_bytes, memtable_age: MEMTABLE_AGE };
        let store = runtime.block_on(Store::open(host, host.dir().subdir(&place.to_string())?, options))?;
        let jobs = ByHand::new(store, first_segment);
        if IS_TIGHT.load(Relaxed) {
            jobs.spare_bytes();
        }
        let kept = Kept { jobs, upkeep: Upkeep::default(), merges: false, history: Vec::new(), place };
        kept.note_memory();
        Ok(kept)
    }

    fn note_memory(&self) {
        let total_bytes = MEMORY.load(Relaxed);
        if total_bytes > 0 {
            let Shape { file_bytes, heap_bytes, .. } = self.jobs.shape();
            let used_bytes = file_bytes + heap_bytes + (SHARE_FOR_THE_HEAP * total_bytes as f64) as u64;
            self.jobs.assume_memory(MemoryUse { total_bytes, used_bytes });
        }
    }

    /// Does all the merges that are due.
    pub fn merge(&mut self) -> Result<()> {
        self.note_memory();
        while self.jobs.merge()? {
            self.upkeep.merges += 1;
            self.note_memory();
        }
        self.history.push((self.jobs.shape(), self.jobs.take_merged()));
        Ok(())
    }

    /// Applies an epoch, and then does all the jobs that are due. So each run has the same segments at the same epochs.
    pub fn apply(&mut self, feeds: &[Feeds], pace: Pace) -> Result<()> {
        let store = self.jobs.store();
        let (last, time) = store.applied();
        let head = EpochHead {
            epoch: last.next(),
            horizon: Epoch(last.next().0.saturating_sub(pace.readable_epochs)),
            time: time + pace.epoch,
            cluster_version: Since(ClusterVersion::NEWEST),
            ..EpochHead::default()
        };
        let changes = Vec::from_iter(feeds.iter().map(|feeds| (IndexId(0), feeds.changes[self.place].clone())));
        self.upkeep.feed_bytes += changes.iter().map(|(_, bytes)| bytes.len() as u64).sum::<u64>();
        let began = cpu_time();
        store.apply(&head, &changes)?;
        let applied = cpu_time();
        self.upkeep.applying += applied - began;
        let flushes = self.upkeep.flushes;
        while self.jobs.flush()? {
            self.upkeep.flushes += 1;
        }
        let flushed = cpu_time();
        self.upkeep.flushing += flushed - applied;
        if self.merges && self.upkeep.flushes > flushes {
            self.merge()?;
        }
        self.upkeep.merging += cpu_time() - flushed;
        Ok(())
    }
}

/// Applies epochs to all the stores, while the next ones' feeds are made, and tells of each by its place. Each comes
/// from so many partitions. Gives the indexer's CPU.
pub fn write(
    stores: &mut [Kept],
    feeder: &Feeder,
    epochs: &[impl AsRef<[Write]> + Sync],
    (pace, partitions): (Pace, usize),
    mut applied: impl FnMut(usize, &[Kept]) -> Result<()>,
) -> Result<Duration> {
    let appliers = rayon::ThreadPoolBuilder::new().num_threads(stores.len()).build()?;
    let feeds_of = |writes: &[Write]| -> Result<Vec<Feeds>> {
        writes.chunks(writes.len().div_ceil(partitions)).map(|writes| feeder.feeds(writes)).collect()
    };
    thread::scope(|scope| {
        let (sender, batches) = mpsc::sync_channel::<Vec<_>>(1);
        scope.spawn(move || {
            let mut batches = epochs.chunks(2 * rayon::current_num_threads());
            batches.try_for_each(|epochs| sender.send(epochs.par_iter().map(|it| feeds_of(it.as_ref())).collect()))
        });
        let mut indexing = Duration::ZERO;
        for (place, feeds) in batches.into_iter().flatten().enumerate() {
            let feeds = feeds?;
            indexing += feeds.iter().map(|feeds| feeds.indexing).sum::<Duration>();
            appliers.install(|| stores.par_iter_mut().try_for_each(|store| store.apply(&feeds, pace)))?;
            applied(place, stores)?;
        }
        Ok(indexing)
    })
}
