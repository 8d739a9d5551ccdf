//! Runs one replica for one life of its node, which lasts from one registration to the next. The replica is opened,
//! kept up, and copied anew from a peer whenever it has to be.

use crate::context::Context;
use crate::group::{self, Records};
use crate::jobs::Jobs;
use crate::keeper::copy::{Chunk, copy};
use crate::keeper::{Halt, Keeper};
use crate::partition::staging::Staging;
use crate::partition::{Partition, SealedEpochs};
use crate::replica::{Home, Replica};
use epochal_coordinator::Joined;
use epochal_model::{Epoch, NodeState, Quota, ReplicaSet};
use epochal_platform::is_damage;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fmt::Display, io, mem::discriminant, sync::Arc, time::Duration};
use tokio::{sync::watch, time::timeout};

const COPY_RETRY: Duration = Duration::from_millis(500);

/// Why a life of the node's replicas has ended.
#[derive(Clone, Debug)]
pub enum Stopped {
    /// The disk failed, so nothing that this life promised can be relied on. A new life may try again.
    Disk(String),
    /// Another process has registered under this node's name.
    Superseded,
    /// The node has been removed from the cluster, and has deleted its replicas.
    Removed,
}

/// Ends the life of all of a node's replicas at once, and keeps the first reason.
#[derive(Clone, Default)]
pub(crate) struct Ending(watch::Sender<Option<Stopped>>);

impl Ending {
    pub fn end(&self, why: Stopped) {
        self.0.send_if_modified(|first| first.is_none() && first.replace(why).is_none());
    }

    pub async fn ended(&self) -> Stopped {
        let mut reason = self.0.subscribe();
        loop {
            if let Some(why) = reason.borrow_and_update().clone() {
                return why;
            }
            let _ = reason.changed().await;
        }
    }
}

/// What there is to answer requests with.
#[derive(Clone)]
pub(crate) enum Slot {
    Closed(NodeState),
    Partition(Arc<Partition>),
    Group(Arc<Replica>),
}

impl Slot {
    pub fn replica(&self) -> Option<&Arc<Replica>> {
        match self {
            Slot::Closed(_) => None,
            Slot::Partition(partition) => Some(&partition.replica),
            Slot::Group(replica) => Some(replica),
        }
    }
}

pub(crate) struct Life {
    context: Arc<Context>,
    set: ReplicaSet,
    joined: Joined,
    ending: Ending,
    /// Set once the replica has moved to another node, which ends it alone.
    pub dismissed: watch::Sender<bool>,
    /// The bytes of its last copy that have arrived, and those in all.
    pub copied: Mutex<Option<(u64, u64)>>,
    /// Set while its own files are of no use.
    needs_copy: AtomicBool,
    pub slot: RwLock<Slot>,
    /// A partition's slices. They are promised for the whole life, so they stay, and are lent to peers, even while the
    /// rest is being copied: the only peer that could be copied may be waiting for one of them.
    pub staging: RwLock<Option<Arc<Staging>>>,
}

impl Life {
    pub fn new(context: &Arc<Context>, set: ReplicaSet, joined: Joined, ending: &Ending) -> Life {
        let slot = RwLock::new(Slot::Closed(NodeState::CatchingUp));
        let (dismissed, copied, needs_copy, staging) = Default::default();
        Life {
            context: context.clone(),
            set,
            joined,
            ending: ending.clone(),
            dismissed,
            copied,
            needs_copy,
            slot,
            staging,
        }
    }

    /// Whether the replica is being moved here, and does not count yet.
    pub fn is_arriving(&self) -> bool {
        self.context.coordinator.roster().arriving_at(self.joined.incarnation.node).is_some_and(|it| it.set == self.set)
    }

    /// Whether it is certain that the replica cannot supply an epoch. One that is still opening its files may.
    pub fn lacks(&self, epoch: Epoch) -> bool {
        match self.slot.read().replica() {
            Some(replica) => replica.progress.borrow().logged < epoch,
            None => self.needs_copy.load(Relaxed),
        }
    }

    async fn ended(&self) {
        let mut dismissed = self.dismissed.subscribe();
        tokio::select! {
            biased;
            _ = self.ending.ended() => {}
            _ = dismissed.wait_for(|&dismissed| dismissed) => {}
        }
    }

    /// Returns when the life has ended, and nothing is using the files any more.
    pub async fn run(&self) {
        if let Err(error) = self.run_with_staging().await {
            self.fail(error);
        }
    }

    /// A quota of the node, divided among its replicas of this one's kind.
    fn share_of(&self, quota: Quota) -> usize {
        let sets = self.context.coordinator.roster().sets_of(self.joined.incarnation.node);
        let alike = sets.iter().filter(|&set| discriminant(set) == discriminant(&self.set)).count();
        quota.of(self.context.host.memory()) / alike.max(1)
    }

    fn fail(&self, error: io::Error) {
        self.ending.end(Stopped::Disk(format!("{}: {error}", self.set)));
    }

    async fn run_with_staging(&self) -> io::Result<()> {
        let (host, set, jobs) = (self.context.host.clone(), self.set, Jobs::new(&self.context.host));
        let home = jobs.run(move || Home::make(&host, set)).await?;
        if let ReplicaSet::Group(_) = set {
            return self.keep_repaired(&home).await;
        }
        let (dir, most_bytes) = (home.staging.clone(), self.share_of(Quota::Recent));
        let (staging, staging_log) = jobs.run(move || Staging::open(&dir, most_bytes)).await?;
        let staging = Arc::new(staging);
        *self.staging.write() = Some(staging.clone());
        let write_staging = async {
            tokio::select! {
                biased;
                () = self.ended() => {}
                Err(error) = staging_log.run(&self.context.host, &jobs, &staging) => self.fail(error),
            }
            jobs.finish().await;
        };
        tokio::join!(biased; write_staging, async { self.keep_repaired(&home).await.unwrap_or_else(|e| self.fail(e)) });
        Ok(())
    }

    async fn keep_repaired(&self, home: &Home) -> io::Result<()> {
        let set = self.set;
        let memtables = if matches!(set, ReplicaSet::Group(_)) { Quota::Postings } else { Quota::Documents };
        loop {
            match Replica::open(
                &self.context.host,
                home,
                set,
                self.joined.origin,
                self.joined.sealed,
                self.share_of(memtables),
            )
            .await
            .map(Arc::new)
            {
                Ok(replica) => {
                    let halt = tokio::select! {
                        biased;
                        () = self.ended() => None,
                        halt = self.keep(&replica) => Some(halt),
                    };
                    *self.slot.write() = Slot::Closed(NodeState::CatchingUp);
                    replica.close().await;
                    match halt {
                        Some(Halt::LeftBehind) => {}
                        Some(Halt::Outvoted(epoch)) => {
                            let reason = format!("its result for epoch {epoch} differs from that of both peers");
                            self.condemn(&reason);
                            self.copy_until_done(home).await?;
                            // The copy may end before what this life has reported.
                            return Err(io::Error::other(reason));
                        }
                        Some(Halt::Disk(error)) => return Err(error),
                        None => return Ok(()),
                        Some(Halt::Superseded) => {
                            self.ending.end(Stopped::Superseded);
                            return Ok(());
                        }
                    }
                }
                Err(error) if is_damage(&error) => self.condemn(&error),
                Err(error) => return Err(error),
            }
            if !self.copy_until_done(home).await? {
                return Ok(());
            }
        }
    }

    fn condemn(&self, cause: impl Display) {
        let reason = format!("{} is damaged, and must be copied from a peer: {cause}", self.set);
        tracing::error!("{reason}");
        self.context.host.count_damage();
        *self.slot.write() = Slot::Closed(NodeState::Failed(reason));
    }

    /// False if the life ended first.
    async fn copy_until_done(&self, home: &Home) -> io::Result<bool> {
        self.needs_copy.store(true, Relaxed);
        while !self.copy_from_a_peer(home).await? {
            if timeout(COPY_RETRY, self.ended()).await.is_ok() {
                return Ok(false);
            }
        }
        self.needs_copy.store(false, Relaxed);
        Ok(true)
    }

    async fn copy_from_a_peer(&self, home: &Home) -> io::Result<bool> {
        for peer in self.context.lenders(self.set, self.joined.incarnation.node) {
            if copy(&self.context, self.set, home, &peer, |chunk| self.pace(chunk)).await? {
                return Ok(true);
            }
            if self.ended().now_or_never().is_some() {
                break;
            }
        }
        Ok(false)
    }

    /// Throttles a move. A replica that counts is repaired at full speed, since its set is short of one until then.
    async fn pace(&self, Chunk { bytes, took, progress }: Chunk) -> bool {
        *self.copied.lock() = Some(progress);
        if !self.is_arriving() {
            return true;
        }
        let due = Duration::from_micros(bytes as u64) / self.context.coordinator.roster().policy.copy_rate.get();
        timeout(due.saturating_sub(took), self.ended()).await.is_err()
    }

    async fn keep(&self, replica: &Arc<Replica>) -> Halt {
        let (context, set, incarnation) = (&*self.context, self.set, self.joined.incarnation);
        match set {
            ReplicaSet::Group(id) => {
                *self.slot.write() = Slot::Group(replica.clone());
                let owned = replica.clone();
                let apply = Arc::new(move |record: &[u8], _| group::apply(&owned, record).map(|()| true));
                Keeper { context, incarnation, set, replica, apply }.run(Records::new(context, id)).await
            }
            ReplicaSet::Partition(id) => {
                let staging = self.staging.read().clone().expect("a partition opens its staging first");
                let partition = &Arc::new(Partition::new(id, replica.clone(), staging, incarnation));
                *self.slot.write() = Slot::Partition(partition.clone());
                let owned = partition.clone();
                let apply = Arc::new(move |record: &[u8], patience| owned.apply(record, patience));
                let epochs = SealedEpochs { context, partition, in_hand: Vec::new() };
                Keeper { context, incarnation, set, replica, apply }.run(epochs).await
            }
        }
    }
}
