//! What every replica has: a store, a log, and the rule for which epochs it may answer at.

use crate::countdown::Countdown;
use crate::home::Home;
use crate::jobs::Jobs;
use crate::keeper::lagging::FAR;
use crate::keeper::lineage::Lineage;
use crate::keeper::loans::Loans;
use crate::messages::{BeginCopy, CopyOffer, ReadCopy, ReadLog};
use crate::tuning::reading::BRIEF_WAIT;
use bytes::Bytes;
use epochal_coordinator::Fingerprint;
use epochal_model::{Epoch, EpochHead, IndexId, ReplicaSet};
use epochal_platform::{Dir, Host, Wal, off_the_workers};
use epochal_routes::messages::Refusal;
use epochal_store::{Commons, Damage, Options, Snapshot, Store, Unreadable, lacks_manifest};
use parking_lot::Mutex;
use std::sync::atomic::AtomicBool;
use std::{io, sync::Arc, time::Duration};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

const MEMTABLE_AGE: Duration = Duration::from_secs(20);
pub(crate) const LOG_FILE_BYTES: u64 = 16 << 20;
/// A reply is put together between searches, so it must not take long.
pub(crate) const LOG_READ_BYTES: usize = 1 << 20;
/// A borrower has often heard of an epoch just before its lender has it on disk.
const LENDING_WAIT: Duration = Duration::from_millis(250);
/// How many threads may run steps of expensive searches.
const MAX_STEPS_ASIDE: usize = 2;

pub(crate) struct Replica {
    pub host: Host,
    pub store: Store,
    pub log: Wal,
    pub progress: watch::Sender<Progress>,
    pub loans: Loans,
    pub jobs: Jobs,
    /// Of the epochs by which it is behind, while it is far behind.
    pub countdown: Countdown,
    /// Whether it was far behind as it began to apply its latest epoch.
    pub is_lagging: AtomicBool,
    /// Set while no replica of the set can get the next epoch. It says so in words for an operator.
    pub gap: Mutex<Option<String>>,
    /// That of the last epoch which a partition has applied since it was opened.
    pub fingerprint: Mutex<Option<(Epoch, Fingerprint)>>,
    pub lineage: Lineage,
    pub steps_aside: Semaphore,
    /// No earlier incarnation, and no store that this one replaces, has promised a later epoch.
    pub joined_at: Epoch,
    /// How far the disk went when it was opened.
    pub logged_at_start: Epoch,
}

#[derive(Clone, Copy)]
pub(crate) struct Progress {
    pub applied: Epoch,
    /// Recoverable from this disk, through the checkpoint and the log.
    pub logged: Epoch,
    /// It counts once it holds this: `joined_at`, or the epoch before a poison one that no client has seen.
    pub owed: Epoch,
    /// Its last epoch is not known to be the cluster's. It only reports that, which is what shows it if the log has lost its end.
    pub is_in_doubt: bool,
}

impl Replica {
    /// A node that has been replaced may still be running, with a build that would apply newer epochs by older rules.
    pub fn check_version(&self, head: &EpochHead) -> io::Result<()> {
        let checked = self.host.versions().check("the epoch", head.cluster_version.0);
        checked.map_err(|reason| io::Error::new(io::ErrorKind::Unsupported, reason))
    }

    /// Opens the last checkpoint. The log's records after it are still to be applied.
    pub async fn open(
        host: &Host,
        home: &Home,
        set: ReplicaSet,
        lineage: Lineage,
        origin: Epoch,
        joined_at: Epoch,
        (memtable_bytes, commons): (usize, Arc<Commons>),
    ) -> io::Result<Replica> {
        let searched = matches!(set, ReplicaSet::Group(_));
        // Replicas get the same writes at the same time. Flushing in step, they would leave a search no replica to turn
        // to, and no free core where they share a machine.
        let scale = 0.7 + 0.6 * (host.random() as f64 / u64::MAX as f64);
        let options = Options {
            searched,
            memtable_bytes: host.limit((memtable_bytes as f64 * scale) as usize),
            memtable_age: MEMTABLE_AGE.mul_f64(scale),
        };
        let owned = home.clone();
        host.blocking(move || check_manifest(&owned, origin)).await?;
        let store = Store::open_on_node(host, home.store.clone(), options, origin, commons).await?;
        let checkpoint = store.checkpoint();
        let dir = home.log.clone();
        // Its files are read one at a time, and the last is as a rule half full.
        let bytes = host.limit(LOG_FILE_BYTES as usize / 2);
        let log = host.background_reading(bytes, move || open_log(dir, checkpoint)).await?;
        Ok(Replica::of(host, store, log, lineage, joined_at))
    }

    pub fn of(host: &Host, store: Store, log: Wal, lineage: Lineage, joined_at: Epoch) -> Replica {
        let checkpoint = store.checkpoint();
        let logged = log.range().next_back().map_or(checkpoint, Epoch);
        let progress =
            watch::Sender::new(Progress { applied: checkpoint, logged, owed: joined_at, is_in_doubt: false });
        Replica {
            host: host.clone(),
            store,
            log,
            progress,
            loans: Loans::default(),
            joined_at,
            logged_at_start: logged,
            jobs: Jobs::new(host),
            is_lagging: AtomicBool::new(false),
            countdown: Countdown::default(),
            gap: Mutex::default(),
            fingerprint: Mutex::default(),
            lineage,
            steps_aside: Semaphore::new(MAX_STEPS_ASIDE),
        }
    }

    /// Returns once nothing is writing to the files.
    pub async fn close(&self) {
        self.jobs.finish().await;
        self.store.close().await;
    }

    /// The epoch through which this replica counts towards a majority, once it has made up for its earlier
    /// incarnations.
    pub fn durable(&self) -> Option<Epoch> {
        let Progress { applied, logged, owed, is_in_doubt } = *self.progress.borrow();
        Some(applied.min(logged)).filter(|&durable| durable >= owed && !is_in_doubt)
    }

    pub fn is_far_behind(&self, epoch: Epoch) -> bool {
        self.progress.borrow().applied.0 + FAR < epoch.0
    }

    /// Whether it may answer at all.
    pub fn ready(&self) -> Result<(), Refusal> {
        let is_fit = self.durable().is_some() && self.store.damage().is_none();
        if is_fit { Ok(()) } else { Err(Refusal::Behind) }
    }

    /// Waits, for no longer than `max_wait`, until the replica is caught up and has applied an epoch.
    pub async fn reach(&self, epoch: Epoch, max_wait: Duration) -> Result<(), Refusal> {
        self.ready()?;
        if self.progress.borrow().applied >= epoch {
            return Ok(());
        }
        if self.is_far_behind(epoch) {
            return Err(Refusal::Behind);
        }
        let mut progress = self.progress.subscribe();
        timeout(max_wait, progress.wait_for(|at| at.applied >= epoch)).await.map(drop).map_err(|_| Refusal::Behind)
    }

    /// Like [`Replica::reach`], with the timeout of a read.
    pub async fn reach_soon(&self, epoch: Epoch) -> Result<(), Refusal> {
        self.reach(epoch, BRIEF_WAIT).await
    }

    /// An index exactly as it is at an epoch.
    pub async fn snapshot(&self, index: IndexId, epoch: Epoch) -> Result<Snapshot, Refusal> {
        self.reach_soon(epoch).await?;
        self.store.snapshot(index, epoch).map_err(|unreadable| match unreadable {
            Unreadable::NotYet | Unreadable::Damaged => Refusal::Behind,
            Unreadable::Collected => Refusal::Collected,
        })
    }

    /// Reads an index at the last epoch applied.
    pub fn read_latest<T>(&self, index: IndexId, work: impl FnOnce(&Snapshot) -> T) -> Result<T, Damage> {
        loop {
            // This fails only if the checkpoint overtakes the epoch between the two calls.
            if let Ok(snapshot) = self.store.read(|| self.store.snapshot(index, self.store.applied().0))? {
                return self.store.read(|| work(&snapshot));
            }
        }
    }

    /// Some records from `first` on. None if the log does not hold that one.
    pub async fn records(&self, first: Epoch) -> io::Result<Vec<Bytes>> {
        self.records_within(first, usize::MAX).await
    }

    /// Likewise, but one of more than so many bytes comes only alone.
    pub async fn records_within(&self, first: Epoch, max_bytes: usize) -> io::Result<Vec<Bytes>> {
        let log = self.log.clone();
        let max_bytes = self.host.limit(LOG_READ_BYTES).min(max_bytes);
        self.host.blocking(move || log.read(first.0, max_bytes)).await
    }

    /// A log is true however old it is, so a replica lends it even while it is catching up itself.
    pub async fn read_log(
        &self,
        ReadLog { first, has_turn, .. }: ReadLog,
        max_usual: usize,
    ) -> Result<Vec<Bytes>, Refusal> {
        if self.progress.borrow().is_in_doubt {
            return Err(Refusal::Behind);
        }
        if let Some(len) = self.log.record_len(first.0) {
            self.loans.lend_log(first, self.host.now());
            if len > max_usual && !has_turn.0 {
                return Ok(Vec::new());
            }
            match self.records_within(first, max_usual).await {
                Ok(records) if !records.is_empty() => return Ok(records),
                Ok(_) => {}
                Err(error) => tracing::warn!("cannot lend the log from epoch {first}: {error}"),
            }
        }
        Err(if first <= self.store.checkpoint() { Refusal::Collected } else { Refusal::Behind })
    }

    pub async fn begin_copy(&self, BeginCopy { through, .. }: BeginCopy) -> Result<CopyOffer, Refusal> {
        self.durable().filter(|_| self.store.damage().is_none()).ok_or(Refusal::Behind)?;
        let mut progress = self.progress.subscribe();
        let holds_enough = progress.wait_for(|at| at.applied.min(at.logged) >= through);
        timeout(LENDING_WAIT, holds_enough).await.map(drop).map_err(|_| Refusal::Behind)?;
        Ok(self.loans.lend_checkpoint(self.host.random(), self.store.export(), self.lineage.clone(), self.host.now()))
    }

    pub fn read_copy(&self, request: ReadCopy) -> Result<Bytes, Refusal> {
        off_the_workers(|| self.loans.read(&self.store, &request, self.host.now())).ok_or(Refusal::Collected)
    }
}

/// To whoever asks, a damaged replica is like one that is behind: another is asked, and this one will catch up.
pub(crate) fn refusal_for(_: Damage) -> Refusal {
    Refusal::Behind
}

/// Files without a manifest are left by a crash in the first flush, and the log then has all that they do. Otherwise the
/// manifest has been lost, and they must stay until a copy has taken their place.
fn check_manifest(home: &Home, origin: Epoch) -> io::Result<()> {
    if lacks_manifest(&home.store)? && !Wal::open(home.log.clone(), LOG_FILE_BYTES)?.range().contains(&origin.next().0)
    {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "the store's manifest is missing"));
    }
    Ok(())
}

fn open_log(dir: Dir, checkpoint: Epoch) -> io::Result<Wal> {
    let log = Wal::open(dir.clone(), LOG_FILE_BYTES)?;
    let held = log.range();
    if held.is_empty() || (held.start..=held.end).contains(&checkpoint.next().0) {
        return Ok(log);
    }
    if held.start > checkpoint.0 {
        let gap = format!("the log starts at epoch {}, but the checkpoint is at {checkpoint}", held.start);
        return Err(io::Error::new(io::ErrorKind::InvalidData, gap));
    }
    // While catching up, a checkpoint can reach the disk before the records that led to it. They are of no use now.
    drop(log);
    dir.clear()?;
    Wal::open(dir, LOG_FILE_BYTES)
}
