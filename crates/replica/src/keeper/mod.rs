//! Keeps one replica, of either kind, up with the sealed epochs.
//!
//! For each epoch the keeper fetches a record, logs and applies it side by side, and once both are done sees to the
//! [`reporting`]. A replica that cannot go on this way is replaced by a [`copy`] of a peer's: one that has been left
//! too far behind, is damaged, or has been outvoted by peers that are independent, as their [`lineage`] shows. An epoch
//! that it cannot apply at all is [`poison`].

pub mod copy;
mod fork;
mod gap;
pub mod lagging;
pub mod large;
pub mod lineage;
pub mod loans;
mod pace;
pub mod poison;
pub mod reporting;
mod space;

use crate::context::Context;
use crate::home::Verdict;
use crate::keeper::gap::GAP_TIMEOUT;
use crate::keeper::lagging::{FAR, Schedule};
use crate::keeper::poison::Poison;
use crate::messages::ReadLog;
use crate::partition::digests::{Divergence, Doubt};
use crate::replica::Replica;
use crate::tuning::applying::{GROUP_INLINE_BYTES, INLINE_BYTES, INLINE_COST};
use bytes::Bytes;
use epochal_compat::Since;
use epochal_coordinator::Incarnation;
use epochal_model::{Epoch, ReplicaSet};
use epochal_routes::messages::Refusal;
use futures::{StreamExt, future::try_join, stream::FuturesUnordered};
use std::sync::atomic::Ordering::Relaxed;
use std::{io, sync::Arc, time::Duration};
use tokio::sync::mpsc;
use tokio::time::sleep;

/// How many fetches may be applied before they are logged.
const UNLOGGED_FETCHES: usize = 16;
/// How long an epoch that is known to exist may fail to come from upstream, before the peers' logs are tried.
const UPSTREAM_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a peer may take to begin sending its log, before the other is asked too.
pub(crate) const LENDER_TIMEOUT: Duration = Duration::from_millis(150);
const RETRY: Duration = Duration::from_millis(5);

/// Where a replica's records normally come from.
pub(crate) trait Upstream: Send {
    /// Waits for the records from `first` on. `None` if only a peer can supply that one.
    fn fetch(&mut self, first: Epoch) -> impl Future<Output = Option<Vec<Bytes>>> + Send;
}

/// Applies one record to a replica's store. A small record may [cost](epochal_model::cost) much, so this is given a
/// limit, which the caller gives in units of cost. Beyond that it may give up and return false.
pub(crate) type Apply = Arc<dyn Fn(&Bytes, u64) -> io::Result<bool> + Send + Sync>;

/// Why a replica cannot be kept up any longer.
pub(crate) enum Halt {
    /// Nobody has the next record any more.
    LeftBehind,
    /// A peer got something else out of an epoch, and none got the same.
    Doubted(Doubt),
    Judged(Verdict),
    /// It holds epochs that the cluster has never had.
    Foreign,
    /// A panic has left an epoch partly applied, which opening the files again will undo.
    Torn,
    Disk(io::Error),
}

impl From<io::Error> for Halt {
    fn from(error: io::Error) -> Halt {
        Halt::Disk(error)
    }
}

impl From<Divergence> for Halt {
    fn from(divergence: Divergence) -> Halt {
        match divergence {
            Divergence::Doubted(doubt) => Halt::Doubted(doubt),
            Divergence::Judged(verdict) => Halt::Judged(verdict),
        }
    }
}

pub(crate) struct Keeper<'a> {
    pub context: &'a Context,
    pub incarnation: Incarnation,
    pub set: ReplicaSet,
    pub replica: &'a Replica,
    pub poison: &'a Poison,
    pub apply: Apply,
}

/// Consecutive records, and the epoch of the first.
type Run = (Epoch, Vec<Bytes>);

impl Keeper<'_> {
    pub async fn run(&self, upstream: impl Upstream) -> Halt {
        let (to_log, unlogged) = mpsc::channel(UNLOGGED_FETCHES);
        let chores = async {
            tokio::select! {
                biased;
                error = self.replica.store.maintain() => error,
                error = self.replica.log.scrub(&self.replica.host) => error,
                Err(error) = self.trim_log() => error,
                Err(error) = self.guard_space() => error,
            }
        };
        // The rest wakes this task a dozen times an epoch. In here, they are polled only when they have been woken
        // themselves.
        let mut chores = FuturesUnordered::from_iter([chores]);
        tokio::select! {
            biased;
            Err(halt) = self.follow(upstream, to_log) => halt,
            Err(error) = self.write_log(unlogged) => error.into(),
            never = self.tell_of_progress() => match never {},
            Some(error) = chores.next() => error.into(),
        }
    }

    fn next_epoch(&self) -> Epoch {
        self.replica.progress.borrow().applied.next()
    }

    fn sealed(&self) -> Epoch {
        *self.context.coordinator.sealed().borrow()
    }

    /// The main loop. It applies each record here, and hands it to [`write_log`](Self::write_log) through `to_log`.
    async fn follow(&self, mut upstream: impl Upstream, to_log: mpsc::Sender<Run>) -> Result<(), Halt> {
        let mut schedule = None;
        // First comes what is in this replica's own log.
        loop {
            let records = self.own_records(self.next_epoch()).await?;
            if records.is_empty() {
                break;
            }
            self.refuse_old_epochs(&records).await?;
            self.apply_all(records, &mut schedule).await?;
        }

        let _ = self.replica.progress.subscribe().wait_for(|progress| !progress.is_in_doubt).await;

        // From then on, each record is logged and applied side by side.
        let mut fetched_ahead = None;
        let mut is_upstream_late = false;
        loop {
            let first = self.next_epoch();
            let records = match fetched_ahead.take() {
                Some(records) => records,
                None => self.fetch(&mut upstream, &mut is_upstream_late, first).await?,
            };
            self.refuse_old_epochs(&records).await?;
            self.stop_at_fork(&records).await;
            *self.replica.gap.lock() = None;
            // Applying waits for these syncs, so they must not queue behind the log's.
            if let Some(record) = records.first() {
                self.prepare_for(first, record).await?;
            }
            // Records are derived from sealed epochs alone, so they are as true before their sync as after it.
            let _ = to_log.send((first, records.clone())).await;
            tokio::task::yield_now().await; // Lets the sync start, and run beside the work below.
            let next = Epoch(first.0 + records.len() as u64);
            let applied = self.apply_all(records, &mut schedule);
            if next.0 + FAR < self.sealed().0 {
                // Fetching from a peer's log takes about as long as applying, so a lagging replica does both at once.
                let fetched = async { Ok(self.fetch(&mut upstream, &mut is_upstream_late, next).await) };
                fetched_ahead = Some(try_join(fetched, applied).await?.0?);
            } else {
                applied.await?;
            }
        }
    }

    /// Gets the records from `first` on: from upstream, or from a peer's log if upstream is late or no longer has them.
    async fn fetch(
        &self,
        upstream: &mut impl Upstream,
        is_upstream_late: &mut bool,
        first: Epoch,
    ) -> Result<Vec<Bytes>, Halt> {
        // It may be the network that is slow, and then to ask both for every record would keep it so.
        if *is_upstream_late
            && first.0 + FAR < self.sealed().0
            && let Ok(Some(records)) = self.fetch_from_peers(first).await
        {
            return Ok(records);
        }
        let mut next_look_for_gap = None;
        loop {
            let from_peers_if_overdue = async {
                self.context.is_sealed(first).await;
                loop {
                    let before = self.context.coordinator.progress_of_mappings();
                    sleep(UPSTREAM_TIMEOUT).await;
                    // A peer's record would bring the same mappings once more, and again for each of the node's partitions.
                    if matches!(self.set, ReplicaSet::Partition(_))
                        && self.context.coordinator.progress_of_mappings() > before
                    {
                        continue;
                    }
                    if let Some(records) = self.fetch_from_peers(first).await? {
                        return Ok(records);
                    }
                }
            };
            tokio::select! {
                biased;
                fetched = upstream.fetch(first) => if let Some(records) = fetched {
                    *is_upstream_late = false;
                    return Ok(records);
                },
                records = from_peers_if_overdue => {
                    *is_upstream_late = true;
                    return records;
                }
            }
            match self.fetch_from_peers(first).await? {
                Some(records) => return Ok(records),
                None if self.replica.gap.lock().is_some() => sleep(UPSTREAM_TIMEOUT).await,
                None => sleep(RETRY).await,
            }
            let now = self.context.host.now();
            if now >= *next_look_for_gap.get_or_insert(now + GAP_TIMEOUT) {
                self.look_for_gap(first).await;
                next_look_for_gap = None;
            }
        }
    }

    async fn own_records(&self, first: Epoch) -> io::Result<Vec<Bytes>> {
        let max_usual = self.context.max_usual_record(self.set);
        if self.replica.log.record_len(first.0) <= Some(max_usual) {
            return self.replica.records_within(first, max_usual).await;
        }
        let turn = self.context.turn_for_large_record().await;
        Ok(turn.last_for(self.replica.records_within(first, max_usual).await?))
    }

    async fn fetch_from_peers(&self, first: Epoch) -> Result<Option<Vec<Bytes>>, Halt> {
        let Keeper { context, set, incarnation, .. } = *self;
        let request = |has_turn| ReadLog { set, first, has_turn: Since(has_turn) };
        let mut answer = context.ask_peers(set, incarnation.node, &request(false), Some(LENDER_TIMEOUT)).await;
        if answer.as_ref().is_ok_and(Vec::is_empty) {
            let turn = context.turn_for_large_record().await;
            let asked = context.ask_peers(set, incarnation.node, &request(true), None).await;
            answer = asked.map(|records| turn.last_for(records));
        }
        match answer {
            Ok(records) => Ok(Some(records)),
            Err(Refusal::Behind | Refusal::Busy(_)) => Ok(None),
            Err(Refusal::Collected) => Err(Halt::LeftBehind),
        }
    }

    async fn apply_all(&self, records: Vec<Bytes>, schedule: &mut Option<Schedule>) -> Result<(), Halt> {
        let Context { host, catch_up_throttle, .. } = self.context;
        for record in records {
            let store = &self.replica.store;
            let (fetched, bytes) = (host.now(), record.len());
            if record.len() <= INLINE_BYTES.max(store.little_bytes()) {
                store.room_for_little().await
            } else {
                store.room().await
            }
            let sealed = self.sealed();
            let began = host.now();
            self.replica.is_lagging.store(self.replica.is_far_behind(sealed), Relaxed);
            self.apply_guarded(record).await?;
            if matches!(self.set, ReplicaSet::Partition(_)) {
                store.note_work(host.now() - began);
            }
            let (room, took) = ((began - fetched).as_micros(), (host.now() - began).as_micros());
            tracing::trace!(target: "epochs", set = %self.set, epoch = self.next_epoch().0, bytes, room, took, "applied");
            self.replica.progress.send_modify(|progress| progress.applied = progress.applied.next());
            assert_eq!(self.replica.store.applied().0.next(), self.next_epoch(), "a record is exactly one epoch");

            let mut rest = Duration::ZERO;
            if self.may_rest(sealed, schedule) {
                host.take_time().await;
                let now = host.now();
                rest = catch_up_throttle.rest_after(now.saturating_sub(began), sealed, now);
            }
            if rest.is_zero() { tokio::task::yield_now().await } else { sleep(rest).await }
        }
        Ok(())
    }

    /// Takes note of how far behind the replica is, and tells whether it is lagging and yet on schedule.
    fn may_rest(&self, sealed: Epoch, schedule: &mut Option<Schedule>) -> bool {
        let applied = self.replica.progress.borrow().applied;
        let lag = sealed.0.saturating_sub(applied.0);
        if lag <= FAR {
            // One that hovers at the edge does not get a new schedule each time.
            if lag <= FAR / 2 && schedule.take().is_some() {
                self.replica.countdown.clear();
            }
            return false;
        }
        self.replica.countdown.note(self.context.host.now(), lag);
        schedule.get_or_insert(Schedule::new(applied, sealed)).is_kept(applied, sealed)
    }

    /// Applies the record of this epoch, with an error in place of any panic.
    fn applier(&self, epoch: Epoch) -> impl Fn(&Bytes, u64) -> io::Result<bool> + Send + use<> {
        let host = self.context.host.clone();
        let set = self.set;
        let apply = self.apply.clone();
        move |record, max_cost| {
            host.catch_panic(|| host.fail_point(&set, epoch.0).and_then(|()| apply(record, max_cost)))
        }
    }

    async fn apply_one(&self, record: Bytes) -> io::Result<()> {
        let is_partition = matches!(self.set, ReplicaSet::Partition(_));
        let inline_bytes = if is_partition { INLINE_BYTES } else { GROUP_INLINE_BYTES };
        let apply = self.applier(self.next_epoch());
        // A small record is tried right here, which saves two changes of thread.
        if record.len() <= self.context.host.limit(inline_bytes) {
            // This may be the only worker that is awake, and then nobody would read the sockets meanwhile.
            self.context.host.spread().await;
            if apply(&record, INLINE_COST)? {
                return Ok(());
            }
            // A small record that is costly may add much.
            self.replica.store.room().await;
        }
        let job = move || apply(&record, u64::MAX).map(|is_applied| assert!(is_applied, "the cost had no limit"));
        self.replica.jobs.run(job).await
    }

    /// Whatever has arrived during one sync shares the next.
    async fn write_log(&self, mut unlogged: mpsc::Receiver<Run>) -> io::Result<()> {
        while let Some((first, mut records)) = unlogged.recv().await {
            while let Ok((_, more)) = unlogged.try_recv() {
                records.extend(more);
            }
            let logged = self.replica.progress.borrow().logged;
            assert_eq!(first, logged.next(), "the log has no gaps");
            let log = self.replica.log.clone();
            let last = Epoch(first.0 + records.len() as u64 - 1);
            let began = self.context.host.now();
            log.pack(self.context.packs_logs());
            self.replica.jobs.run(move || log.append(first.0, &records)).await?;
            let took = (self.context.host.now() - began).as_micros();
            tracing::trace!(target: "epochs", set = %self.set, epoch = last.0, took, "logged");
            self.replica.progress.send_modify(|progress| progress.logged = last);
        }
        Ok(())
    }
}
