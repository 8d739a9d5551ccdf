//! Runs one replica for one incarnation of its node, which lasts from one registration to the next. The replica is
//! opened, kept up, and copied anew from a peer whenever it has to be.

use crate::context::Context;
use crate::countdown::Countdown;
use crate::group::{self, Records};
use crate::home::{Home, Standing, Verdict};
use crate::jobs::Jobs;
use crate::keeper::copy::{Attempt, Chunk, Copier};
use crate::keeper::lineage::Lineage;
use crate::keeper::poison::Poison;
use crate::keeper::{Halt, Keeper};
use crate::messages::ReadLog;
use crate::node::history::{Finding, LastEpoch};
use crate::partition::digests::{Digests, Doubt};
use crate::partition::staging::Staging;
use crate::partition::{Partition, SealedEpochs};
use crate::replica::{LOG_FILE_BYTES, LOG_READ_BYTES, Replica};
use bytes::Bytes;
use epochal_coordinator::Joined;
use epochal_events::{Event, emit};
use epochal_model::{CatchUp, Epoch, NodeState, Quota, ReplicaSet};
use epochal_platform::{Wal, is_damage};
use epochal_routes::messages::Refusal;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fmt::Display, io, mem::discriminant, sync::Arc, time::Duration};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

/// A disk is taken for full once less than its size divided by this is free.
const FULL_DISK_DIVISOR: u64 = 100;
const COPY_RETRY: Duration = Duration::from_millis(500);
/// When no peer has had anything to offer for this long, a replica tries its own files again. The damage may have been
/// in memory only, and the peers may be waiting for this one.
const REOPEN_AFTER: Duration = Duration::from_secs(20);
const SCRUB_STANDING_EVERY: Duration = Duration::from_secs(5);

/// Why an incarnation of the node's replicas has ended.
#[derive(Clone, Debug)]
pub enum Stopped {
    /// The disk failed, so nothing that this incarnation promised can be relied on. A new incarnation may try again.
    Disk(String),
    /// Another process has registered under this node's name.
    Superseded,
    /// A replica holds epochs that this cluster has never had. Its files stay as they are.
    Foreign(ReplicaSet),
    /// The node has been removed from the cluster, and has deleted its replicas.
    Removed,
}

/// Ends the incarnation of all of a node's replicas at once, and keeps the first reason.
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

pub(crate) struct Supervisor {
    context: Arc<Context>,
    set: ReplicaSet,
    joined: Joined,
    ending: Ending,
    /// Set once the replica has moved to another node, which ends it alone.
    pub dismissed: watch::Sender<bool>,
    /// The bytes of its last copy that have arrived, and those in all.
    pub copied: Mutex<Option<(u64, u64)>>,
    /// Of the bytes that a copy still lacks.
    copying: Countdown,
    /// Set while its own files are of no use.
    needs_copy: AtomicBool,
    /// Set once its epochs have been found to be the cluster's. It is not asked again if the replica is reopened.
    is_vouched_for: AtomicBool,
    pub slot: RwLock<Slot>,
    /// Loaded before the replica is first opened.
    pub poison: OnceLock<Poison>,
    /// A partition's slices. They are promised for the whole incarnation, so they stay, and are lent to peers, even
    /// while the rest is being copied: the only peer that could be copied may be waiting for one of them.
    pub staging: RwLock<Option<Arc<Staging>>>,
    /// The log of a store that is being replaced. It is lent for the same reason.
    old_log: RwLock<Option<Wal>>,
}

impl Supervisor {
    pub fn new(context: &Arc<Context>, set: ReplicaSet, joined: Joined, ending: &Ending) -> Supervisor {
        let slot = RwLock::new(Slot::Closed(NodeState::CatchingUp));
        Supervisor {
            context: context.clone(),
            set,
            joined,
            ending: ending.clone(),
            dismissed: Default::default(),
            copied: Default::default(),
            copying: Countdown::default(),
            needs_copy: Default::default(),
            is_vouched_for: Default::default(),
            slot,
            poison: OnceLock::new(),
            staging: Default::default(),
            old_log: Default::default(),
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
            None if self.old_log.read().as_ref().is_some_and(|log| log.range().contains(&epoch.0)) => false,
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

    /// Returns when the incarnation has ended, and nothing is using the files any more.
    pub async fn run(&self) {
        if let Err(error) = self.run_with_staging().await {
            self.fail(error);
        }
    }

    /// A quota of the node, divided among its replicas of this one's kind.
    fn share_of(&self, quota: Quota) -> usize {
        let sets = self.context.coordinator.roster().sets_of(self.joined.incarnation.node);
        let alike = sets.iter().filter(|&set| discriminant(set) == discriminant(&self.set)).count();
        quota.for_each_of(alike.max(1), self.context.host.memory())
    }

    fn fail(&self, error: io::Error) {
        self.ending.end(Stopped::Disk(format!("{}: {error}", self.set)));
    }

    async fn run_with_staging(&self) -> io::Result<()> {
        let host = self.context.host.clone();
        let set = self.set;
        let jobs = Jobs::new(&self.context.host);
        let (home, poison) =
            jobs.run(move || io::Result::Ok((Home::make(&host, set)?, Poison::load(&host, set)?))).await?;
        self.poison.get_or_init(|| poison);
        if let ReplicaSet::Group(_) = set {
            return self.keep_repaired(&home).await;
        }
        let dir = home.staging.clone();
        let max_bytes = self.share_of(Quota::Recent);
        let opened = jobs.run(move || Staging::open(&dir, max_bytes)).await;
        if opened.as_ref().is_err_and(is_damage) {
            self.context.host.count_damage();
        }
        let (mut staging, staging_log) = opened?;
        staging.throttle.node = Some(self.context.write_throttle.clone());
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

    /// A full disk ends each incarnation within moments, before any replica finds that it has been left behind. But a
    /// copy may be all that makes room, if the peers have deleted something since. So that is tried first, and is seen
    /// through even if another replica ends the incarnation. It does not wait for the peers' logs to be trimmed, since
    /// each incarnation's requests for them keep that from happening.
    async fn copy_first_if_full(&self, home: &Home) -> io::Result<()> {
        let owned = home.clone();
        let next_if_full = move || {
            let is_full = owned.log.free_bytes()? < owned.log.total_bytes()? / FULL_DISK_DIVISOR;
            if is_full {
                // It must not stand in the way of the log that is to replace it.
                owned.discard_damaged_log()?;
            }
            if !is_full || owned.recover()?.verdict.is_some() {
                return Ok(None);
            }
            match Wal::open(owned.log, LOG_FILE_BYTES) {
                // It has no room to seal its last records, and will never open until something is freed.
                Err(error) if error.kind() == io::ErrorKind::StorageFull => Ok(Some(Epoch(0))),
                log => io::Result::Ok(Some(Epoch(log?.range().end))),
            }
        };
        // Whatever is wrong with the files, opening them will find it too.
        let Ok(Some(first)) = self.context.host.blocking(next_if_full).await else { return Ok(()) };
        let set = self.set;
        let me = self.joined.incarnation.node;
        let mut copier = Copier::new(&self.context, set, me, home, self.joined.sealed).reaching(first);
        self.attempt_copy(&mut copier).await.map(drop)
    }

    async fn attempt_copy(&self, copier: &mut Copier<'_>) -> io::Result<Attempt> {
        let attempt = copier.attempt(|chunk| self.throttle(chunk)).await?;
        // Only a peer that counts offers a checkpoint.
        self.is_vouched_for.fetch_or(matches!(attempt, Attempt::Done), Relaxed);
        Ok(attempt)
    }

    /// Opens the replica and keeps it up. Whenever that halts, it decides whether to open it again or to copy it first.
    async fn keep_repaired(&self, home: &Home) -> io::Result<()> {
        self.copy_first_if_full(home).await?;
        // Whatever takes the place of a store must make good its promises before it counts.
        let mut promised = self.joined.sealed;
        let mut doubt = None;
        loop {
            let Some(halt) = self.open_and_keep(home, &mut promised, doubt.take()).await else { return Ok(()) };
            let may_be_sound = match halt {
                Halt::Disk(error) if !is_damage(&error) => return Err(error),
                Halt::Torn => continue,
                Halt::Foreign => {
                    self.ending.end(Stopped::Foreign(self.set));
                    return Ok(());
                }
                Halt::Doubted(new) => {
                    tracing::warn!(
                        "{}: no peer has its result for epoch {}, so it applies that again",
                        self.set,
                        new.epoch
                    );
                    emit(Event::AppliedAgain);
                    doubt = Some(new);
                    continue;
                }
                Halt::Judged(Verdict::Disputed(epoch)) => {
                    self.stand_aside(epoch);
                    self.ended().await;
                    return Ok(());
                }
                Halt::Judged(Verdict::NAMELESS) => {
                    self.condemn("its directory had lost the identity, so it may be of another cluster");
                    false
                }
                Halt::Judged(Verdict::Outvoted(epoch)) => {
                    self.condemn(format!("its result for epoch {epoch} differs from that of both peers"));
                    false
                }
                Halt::Disk(damage) => {
                    self.condemn(damage);
                    true
                }
                Halt::LeftBehind => true,
            };
            let goes_on = self.copy(home, promised, may_be_sound).await;
            self.needs_copy.store(false, Relaxed);
            *self.old_log.write() = None;
            if !goes_on? {
                return Ok(());
            }
        }
    }

    /// Returns once the replica is closed again, with the reason, or with none if the incarnation has ended.
    async fn open_and_keep(&self, home: &Home, promised: &mut Epoch, doubt: Option<Doubt>) -> Option<Halt> {
        let host = &self.context.host;
        let set = self.set;
        let owned = home.clone();
        let copied = match host.blocking(move || owned.recover()).await {
            Ok(Standing { verdict: Some(verdict), .. }) => return Some(Halt::Judged(verdict)),
            Ok(Standing { lineage, .. }) => lineage,
            Err(error) => return Some(error.into()),
        };
        let lineage = copied.clone().continued_by(self.joined.incarnation.node);
        let memtables = if matches!(set, ReplicaSet::Group(_)) { Quota::Postings } else { Quota::Documents };
        let memory = (self.share_of(memtables), self.context.commons.clone());
        let replica = match Replica::open(host, home, set, lineage, self.joined.origin, *promised, memory).await {
            Ok(replica) => Arc::new(replica),
            Err(error) => return Some(error.into()),
        };
        let halt = tokio::select! {
            biased;
            () = self.ended() => None,
            halt = AssertUnwindSafe(self.keep_if_ours(&replica, doubt)).catch_unwind() => {
                // A bug, as in a flush or a merge, is told of like a failing disk, and the next incarnation starts afresh.
                Some(host.catch_panic(|| Ok(halt.unwrap_or_else(|panic| resume_unwind(panic)))).unwrap_or_else(Halt::Disk))
            }
            Err(error) = scrub_standing(&replica, home, &copied) => Some(error.into()),
            Err(error) = discard_leftovers(&replica, home) => Some(error.into()),
        };

        // Requests are refused before the files are closed.
        *self.slot.write() = Slot::Closed(NodeState::CatchingUp);
        replica.close().await;
        *promised = replica.durable().unwrap_or(*promised);
        if let Some(Halt::Judged(verdict)) = halt {
            let home = home.clone();
            if let Err(error) = host.blocking(move || home.save_verdict(copied, verdict)).await {
                return Some(error.into());
            }
        }
        halt
    }

    fn condemn(&self, cause: impl Display) {
        self.context.host.count_damage();
        self.close_as_failed(format!("{} is damaged, and must be copied from a peer: {cause}", self.set));
        emit(Event::ReplicaDamaged);
    }

    fn stand_aside(&self, epoch: Epoch) {
        self.close_as_failed(format!(
            "{} differs from its peers about epoch {epoch}, but one of them may have its result from the other, so it \
             keeps its files and waits for an operator: see \"A disputed replica\" in the operations manual",
            self.set
        ));
    }

    fn close_as_failed(&self, reason: String) {
        tracing::error!("{reason}");
        self.context.host.count_damage();
        *self.slot.write() = Slot::Closed(NodeState::Failed(reason));
    }

    /// Returns true when the replica is to be opened again, and false if the incarnation has ended.
    async fn copy(&self, home: &Home, through: Epoch, may_be_sound: bool) -> io::Result<bool> {
        let host = &self.context.host;
        let mut copier = Copier::new(&self.context, self.set, self.joined.incarnation.node, home, through);
        let mut is_log_damaged = false;
        if may_be_sound {
            let dir = home.log.clone();
            match host.background(move || Wal::open(dir, LOG_FILE_BYTES)).await {
                Ok(log) => tokio::select! {
                    biased;
                    () = self.ended() => return Ok(false),
                    is_ours = self.is_of_our_history(&log) => *self.old_log.write() = is_ours.then_some(log.clone()),
                },
                Err(error) if is_damage(&error) => is_log_damaged = true,
                Err(error) => return Err(error),
            }
        }
        self.needs_copy.store(true, Relaxed);
        let mut last_offer = host.now();
        loop {
            let attempt = if is_log_damaged { copier.drop_log().await } else { self.attempt_copy(&mut copier).await };
            match attempt? {
                Attempt::Done => return Ok(true),
                Attempt::Interrupted => last_offer = host.now(),
                Attempt::NothingOffered if may_be_sound && host.now() > last_offer + REOPEN_AFTER => return Ok(true),
                Attempt::NothingOffered => {}
            }
            if timeout(COPY_RETRY, self.ended()).await.is_ok() {
                return Ok(false);
            }
        }
    }

    async fn is_of_our_history(&self, log: &Wal) -> bool {
        self.is_vouched_for.load(Relaxed)
            || match LastEpoch::of_log(&self.context.host, log.clone(), self.set, self.joined).await {
                Some(last) => last.check(&self.context).await == Finding::Ours,
                None => true,
            }
    }

    pub async fn read_log(&self, request: ReadLog) -> Result<Vec<Bytes>, Refusal> {
        let replica = self.slot.read().replica().cloned();
        if let Some(replica) = replica {
            let max_usual = self.context.max_usual_record(self.set);
            return replica.read_log(request, max_usual).await;
        }
        let log = self.old_log.read().clone().ok_or(Refusal::Behind)?;
        let max_bytes = self.context.host.limit(LOG_READ_BYTES);
        let records = self.context.host.blocking(move || log.read(request.first.0, max_bytes)).await;
        records.ok().filter(|records| !records.is_empty()).ok_or(Refusal::Behind)
    }

    /// What the replica has yet to do, if it is being copied or is far behind.
    pub fn backlog(&self, sealed: Epoch) -> Option<CatchUp> {
        let now = self.context.host.now();
        let Some(replica) = self.slot.read().replica().cloned() else {
            let (copied, total) = self.copied.lock().filter(|(copied, total)| copied < total)?;
            let bytes = total - copied;
            return Some(CatchUp { epochs: 0, bytes, time_left: self.copying.time_left(now, bytes) });
        };
        let epochs = sealed.0.saturating_sub(replica.progress.borrow().applied.0);
        let time_left = replica.countdown.time_left(now, epochs);
        replica.is_far_behind(sealed).then_some(CatchUp { epochs, bytes: 0, time_left })
    }

    /// Throttles a move. A replica that counts is repaired at full speed, since its set is short of one until then.
    async fn throttle(&self, Chunk { bytes, took, progress }: Chunk) -> bool {
        let (copied, total) = progress;
        if self.copied.lock().replace(progress).is_some_and(|(_, earlier_total)| earlier_total != total) {
            self.copying.clear();
        }
        self.copying.note(self.context.host.now(), total.saturating_sub(copied));
        if !self.is_arriving() {
            return true;
        }
        let due = Duration::from_micros(bytes as u64) / self.context.coordinator.roster().policy.copy_rate.get();
        timeout(due.saturating_sub(took), self.ended()).await.is_err()
    }

    async fn keep_if_ours(&self, replica: &Arc<Replica>, doubt: Option<Doubt>) -> Halt {
        let last = match self.is_vouched_for.load(Relaxed) {
            true => Ok(None),
            false => LastEpoch::of(replica, self.set, self.joined).await,
        };
        let last = match last {
            Ok(last) => last,
            Err(error) => return error.into(),
        };
        let heed = |finding| match finding {
            Finding::Foreign => Some(Halt::Foreign),
            Finding::TooOld => Some(Halt::LeftBehind),
            Finding::Ours | Finding::InDoubt => {
                self.is_vouched_for.store(finding == Finding::Ours, Relaxed);
                replica.progress.send_modify(|progress| progress.is_in_doubt = finding == Finding::InDoubt);
                None
            }
        };
        let finding = match &last {
            Some(last) => last.check(&self.context).await,
            None => Finding::Ours,
        };
        if let Some(halt) = heed(finding) {
            return halt;
        }
        let disowned = async { heed(last.filter(|_| finding == Finding::InDoubt)?.settle(&self.context).await) };
        tokio::select! {
            biased;
            Some(halt) = disowned => halt,
            halt = self.keep(replica, doubt) => halt,
        }
    }

    async fn keep(&self, replica: &Arc<Replica>, doubt: Option<Doubt>) -> Halt {
        let context = &*self.context;
        let set = self.set;
        let incarnation = self.joined.incarnation;
        let poison = self.poison.get().expect("the supervisor loads that first");
        match set {
            ReplicaSet::Group(id) => {
                *self.slot.write() = Slot::Group(replica.clone());
                let owned = replica.clone();
                let apply = Arc::new(move |record: &Bytes, _| group::apply(&owned, record).map(|()| true));
                Keeper { context, incarnation, set, replica, poison, apply }.run(Records::new(context, id)).await
            }
            ReplicaSet::Partition(id) => {
                let staging = self.staging.read().clone().expect("a partition opens its staging first");
                let has_peers = context.coordinator.roster().replicas(set).len() > 1;
                let digests = Digests::new(replica.store.checkpoint(), replica.lineage.clone(), has_peers, doubt);
                let partition = &Arc::new(Partition::new(id, replica.clone(), digests, staging, incarnation));
                *self.slot.write() = Slot::Partition(partition.clone());
                let owned = partition.clone();
                let apply = Arc::new(move |record: &Bytes, max_cost| owned.apply(record, max_cost));
                let epochs = SealedEpochs { context, partition, in_hand: Vec::new() };
                let keeper = Keeper { context, incarnation, set, replica, poison, apply };
                tokio::select! {
                    biased;
                    divergence = partition.digests.compare(context, id, incarnation.node, replica) => divergence.into(),
                    halt = keeper.run(epochs) => halt,
                }
            }
        }
    }
}

/// What has arrived of a copy is of no more use once the replica has caught up without it, and nor is a damaged log.
async fn discard_leftovers(replica: &Replica, home: &Home) -> io::Result<()> {
    let _ = replica.progress.subscribe().wait_for(|at| at.applied.min(at.logged) > replica.joined_at).await;
    let home = home.clone();
    let discard = move || {
        home.discard_damaged_log()?;
        if home.copy.list()?.is_empty() { Ok(()) } else { home.copy.clear() }
    };
    replica.jobs.run(discard).await
}

async fn scrub_standing(replica: &Replica, home: &Home, lineage: &Lineage) -> io::Result<()> {
    // Only a replica that has been copied has that file.
    while *lineage != Lineage::default() {
        sleep(SCRUB_STANDING_EVERY).await;
        let home = home.clone();
        let lineage = lineage.clone();
        if replica.jobs.run(move || home.scrub_standing(lineage)).await? {
            tracing::error!("the record of where a replica was copied from was damaged, and has been written again");
            replica.host.count_damage();
        }
    }
    Ok(())
}
