//! Reads: choose one epoch, and ask everything at it.
//!
//! [`Gateway::read_for`] chooses the epoch, and gives its caller a [`Reader`] that is bound to it. A search's steps leave
//! for the groups through [`IndexAtEpoch`](groups::IndexAtEpoch), and documents come from the partitions through [`Reader::fetch`].
//!
//! An epoch is *collected* once the horizon has passed it, unless it is pinned. Replicas then refuse to answer at it.

pub(crate) mod backup;
pub(crate) mod by_name;
pub mod changes;
mod documents;
mod groups;
pub mod joint_fetch;
mod metering;
mod origin;
pub mod overdue;
pub mod renewal;
pub mod scripts;
mod searches;
pub(crate) mod sight;
pub mod timeline;
mod vectors;
pub mod visible;

use crate::admission::turns::ReadPermit;
use crate::admission::{Ticket, Work};
use crate::read::overdue::{Activity, Progress};
use crate::read::timeline::Timeline;
use crate::replication::{Caller, superseded};
use crate::watermark::{Arrival, View};
use crate::waves::Member;
use crate::{Gateway, Pin, PinInfo, Shared, deadline};
use epochal_compat::ClusterVersion;
use epochal_coordinator::{Catalog, Intent};
use epochal_model::{
    Account, Alias, Epoch, Error, ErrorKind, Fill, Index, IndexId, Partitioning, Query, ReplicaSet, WallTime,
};
use epochal_platform::Deadline;
use epochal_routes::messages::Refusal;
use epochal_routes::{Hedge, Phase, Timing};
use futures::FutureExt;
use futures::future::join;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{future::poll_fn, pin::pin, time::Duration};
use tokio::time::Instant;

pub(crate) const HOUSEKEEPING_TIMEOUT: Duration = Duration::from_secs(5);

/// Which epoch a read may use.
#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    /// The highest epoch that the client has seen. Giving one also allows a stale answer on the minority side.
    pub min_epoch: Option<Epoch>,
    /// Read a pinned epoch, and not a fresh one.
    pub pin: Option<PinUse>,
    /// The time allowed.
    pub timeout: Duration,
}

/// One use of a pin, which renews it.
#[derive(Clone, Copy, Debug)]
pub struct PinUse {
    /// The pin.
    pub pin: Pin,
    /// For how long, if not as it was opened.
    pub keep_alive: Option<Duration>,
}

/// What a read found, and where.
#[derive(Clone, Debug)]
pub struct Read<T> {
    /// The one snapshot that was read.
    pub epoch: Epoch,
    /// Whether the gateway was cut off, so that the epoch may be up to five seconds old, or its cluster is a follower, or fenced.
    pub stale: bool,
    /// If it was cut off, when it will be too old. Whoever does more work before sending it must ask [`Gateway::time_left`] last.
    pub expiry: Option<Expiry>,
    /// What was found.
    pub value: T,
}

/// The last moment at which a stale answer may leave.
#[derive(Clone, Copy, Debug)]
pub struct Expiry(Duration);

impl<T> Read<T> {
    fn fresh(epoch: Epoch, value: T) -> Read<T> {
        Read { epoch, stale: false, expiry: None, value }
    }

    /// At a pinned epoch, or at the source's which that stands for.
    fn pinned(info: &PinInfo, value: T) -> Read<T> {
        Read { epoch: info.shown_epoch(), stale: info.source_epoch.0.is_some(), expiry: None, value }
    }

    /// Another value of the same snapshot.
    pub fn map<U>(self, change: impl FnOnce(T) -> U) -> Read<U> {
        Read { epoch: self.epoch, stale: self.stale, expiry: self.expiry, value: change(self.value) }
    }
}

/// The collection at one epoch.
///
/// Its larger futures are boxed. Otherwise each caller would compile its own copy of the whole search.
#[derive(Clone)]
pub struct Reader {
    pub(crate) gateway: Arc<Shared>,
    pub(crate) epoch: Epoch,
    pub(crate) catalog: Arc<Catalog>,
    kind: Kind,
    asked: WallTime,
    attempt: Arc<Attempt>,
    sight: Option<sight::Sight>,
    /// The filter of the alias by which an index is searched.
    narrowing: Option<Arc<(IndexId, Query)>>,
    /// What its searches score by, if not by the statistics of their own index.
    pooled: Option<Arc<epochal_search::PooledStatistics>>,
}

/// What one run of a read has, at one epoch.
struct Attempt {
    turn: ReadPermit,
    /// Until it asks for documents, or ends.
    in_wave: Mutex<Option<Member>>,
    account: Account,
    deadline: Deadline,
    timeline: Timeline,
    /// Set when a replica says that the epoch has been collected.
    outlived: AtomicBool,
    /// The stored scripts of the epoch, if they have changed since.
    scripts: std::sync::OnceLock<epochal_model::StoredScripts>,
    /// Shared by all attempts of the read.
    needs: Arc<overdue::Needs>,
}

/// What a read may spend, over all of its attempts.
#[derive(Clone, Copy)]
struct Resources<'a> {
    account: &'a Account,
    began: Instant,
    /// The wall clock as it began.
    now: WallTime,
    deadline: Instant,
    progress: &'a Mutex<Progress>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Newest {
        stale: bool,
    },
    /// The epoch is a guess, which is checked meanwhile.
    Speculative(Arrival),
    Pinned {
        /// What the pin was opened on.
        index: Option<IndexId>,
        opened: Option<WallTime>,
        /// The epoch that a read without the pin would have had.
        watermark: Epoch,
    },
}

/// Why a run of a read has no value.
enum Void {
    Collected,
    WrongGuess,
}

impl Gateway {
    /// Like [`Gateway::read_for`], on an account of its own.
    pub async fn read<T, F: Future<Output = Result<T, Error>> + Send>(
        &self,
        options: ReadOptions,
        body: impl Fn(Reader) -> F + Send + Sync,
    ) -> Result<Read<T>, Error> {
        self.read_for(&self.0.pool.open(), options, body).await
    }

    /// Runs `body` at one epoch. The account is left charged for what was found.
    ///
    /// `body` must have no effect but its value. It may be dropped and run again: at a later epoch if the first was a
    /// wrong guess, or under a pin if it took so long that its epoch was collected.
    pub async fn read_for<T, F: Future<Output = Result<T, Error>> + Send>(
        &self,
        account: &Account,
        options: ReadOptions,
        body: impl Fn(Reader) -> F + Send + Sync,
    ) -> Result<Read<T>, Error> {
        let progress = &Mutex::new(Progress::new());
        let resources = self.resources(account, progress, options.timeout);
        let read = async {
            match options.pin {
                Some(pin) => self.read_pinned(pin, options.min_epoch, resources, &body).await,
                None => self.read_newest(options.min_epoch, resources, &body).await,
            }
        };
        self.in_time(options, resources, pin!(read)).await
    }

    /// For how much longer a stale answer may be sent, or else the refusal to send in its place.
    pub fn time_left(&self, Expiry(expiry): Expiry) -> Result<Duration, Error> {
        expiry.checked_sub(self.0.host.now()).ok_or_else(crate::no_majority)
    }

    async fn read_newest<T, F: Future<Output = Result<T, Error>>>(
        &self,
        min_epoch: Option<Epoch>,
        resources @ Resources { deadline, .. }: Resources<'_>,
        body: impl Fn(Reader) -> F,
    ) -> Result<Read<T>, Error> {
        let watermarks = &self.0.watermarks;
        let mut ticket = self.ticket()?;
        let arrival = watermarks.arrive();
        if let Some(guess) =
            watermarks.guess().filter(|guess| Some(guess.epoch) >= min_epoch && !ticket.is_in_backlog())
            && !(self.needs_sync_point(&guess) || self.is_superseded(&guess))
        {
            match self.run(ticket, resources, &guess, guess.epoch, Kind::Speculative(arrival), &body).await {
                Ok(value) => return Ok(Read::fresh(guess.epoch, value?)),
                Err(Void::Collected | Void::WrongGuess) => ticket = self.ticket()?,
            }
        }
        // To wait for the end of an outage is no sign of an overload.
        let kept = (min_epoch.is_none() || watermarks.is_connected()).then_some(ticket);
        let (mut view, stale) = watermarks.fresh_or_stale(arrival, min_epoch, deadline - Instant::now()).await?;
        let mut ticket = kept.map_or_else(|| self.ticket(), Ok)?;
        if let Some(least) = min_epoch.filter(|&least| view.epoch < least) {
            // Waiting for the future is no sign of an overload.
            drop(ticket);
            watermarks.confirm(least).await;
            ticket = self.ticket()?;
            view = watermarks.fresh().await?;
        }
        let (mut point, mut stale) = (None, stale);
        if self.needs_sync_point(&view) {
            drop(ticket);
            (view, point) = Box::pin(self.await_sync_point(view, min_epoch)).await?;
            (ticket, stale) = (self.ticket()?, false);
        }
        let (epoch, is_superseded) = (point.map_or(view.epoch, |point| point.epoch), self.is_superseded(&view));
        if is_superseded && min_epoch.is_none() {
            return Err(superseded());
        }
        match self.run(ticket, resources, &view, epoch, Kind::Newest { stale }, &body).await {
            Ok(value) if let Some(point) = point => {
                Ok(Read { epoch: point.source_epoch, stale: true, expiry: None, value: value? })
            }
            Ok(_) if stale && !watermarks.is_recent(&view) => Err(crate::no_majority()),
            Ok(value) => {
                let expiry = stale.then(|| Expiry(view.expiry()));
                Ok(Read { epoch: view.epoch, stale: stale || is_superseded, expiry, value: value? })
            }
            Err(Void::Collected | Void::WrongGuess) => self.read_under_own_pin(resources, body).await,
        }
    }

    async fn read_under_own_pin<T, F: Future<Output = Result<T, Error>>>(
        &self,
        resources @ Resources { deadline, .. }: Resources<'_>,
        body: impl Fn(Reader) -> F,
    ) -> Result<Read<T>, Error> {
        let pin = self.pin_for_slow_read(deadline).await?;
        let _closer = ClosesPin(self.clone(), pin);
        let view = self.0.watermarks.fresh().await?;
        let will_do = |info: &&PinInfo| self.4 != Caller::Cluster || info.shown_epoch() == pin.epoch;
        let info = view.catalog.pin(pin).filter(will_do).ok_or_else(collected)?;
        let run = self.run(self.ticket()?, resources, &view, pin.epoch, Kind::Newest { stale: false }, body);
        let value = run.await.map_err(|_| collected())??;
        Ok(Read::pinned(info, value))
    }

    async fn read_pinned<T, F: Future<Output = Result<T, Error>>>(
        &self,
        PinUse { pin, keep_alive }: PinUse,
        min_epoch: Option<Epoch>,
        resources @ Resources { deadline, .. }: Resources<'_>,
        body: impl Fn(Reader) -> F,
    ) -> Result<Read<T>, Error> {
        let epoch = pin.epoch;
        let check = |epoch| match min_epoch.filter(|&least| epoch < least) {
            Some(least) => Err(ErrorKind::IllegalArgument
                .because(format!("min_epoch is {least}, but the point in time is at epoch {epoch}"))),
            None => Ok(()),
        };
        check(epoch)?;
        let ticket = self.ticket()?;
        let view = self.0.watermarks.fresh().await?;
        let info = view.catalog.pin(pin).filter(|_| epoch <= view.epoch).ok_or_else(pin_missing)?;
        check(info.shown_epoch())?;
        let keep_alive = keep_alive.unwrap_or(info.keep_alive);
        let renewal = self.0.renew(pin, keep_alive, deadline);
        // A follower's clients must not see what has been closed within a round.
        let point = view.catalog.replication.0.following_at(view.epoch).and_then(|it| it.point_at(view.epoch));
        let watermark = point.map_or(view.epoch, |point| point.epoch);
        let kind = Kind::Pinned { index: info.index, opened: info.opened.0, watermark };
        let (open, value) = tokio::select! {
            biased;
            both = join(renewal, self.run(ticket, resources, &view, epoch, kind, body)) => both,
            never = self.keep_open(pin, keep_alive) => match never {},
        };
        self.0.renew_after_use(pin, keep_alive, resources.began);
        let value = if open? { value.map_err(|_| pin_missing())?? } else { return Err(pin_missing()) };
        Ok(Read::pinned(info, value))
    }

    fn resources<'a>(&self, account: &'a Account, progress: &'a Mutex<Progress>, timeout: Duration) -> Resources<'a> {
        Resources { account, progress, began: Instant::now(), now: self.0.wall_time(), deadline: deadline(timeout) }
    }

    fn ticket(&self) -> Result<Ticket, Error> {
        self.0.admission.enter(Work::Read)
    }

    /// Runs `body` once, when its turn comes.
    async fn run<T, F: Future<Output = Result<T, Error>>>(
        &self,
        ticket: Ticket,
        resources: Resources<'_>,
        view: &View,
        epoch: Epoch,
        kind: Kind,
        body: impl Fn(Reader) -> F,
    ) -> Result<F::Output, Void> {
        let timeline = Timeline::new(&self.0.recorder, epoch, resources.began);
        resources.progress.lock().begin_attempt(epoch);
        // Speculative reads set out one by one.
        let wave = (!matches!(kind, Kind::Speculative(_))).then_some(view);
        let queue = async {
            let turn = self.0.turns.take(ticket).await?;
            Ok((turn, self.0.starts.wait(wave.map_or(Duration::ZERO, |it| it.learnt.elapsed())).await))
        };
        let (turn, mut start) = match timeline.during(Phase::GatewayQueue, queue).await {
            Ok(both) => both,
            Err(overloaded) => return Ok(Err(overloaded)),
        };
        resources.progress.lock().turn_to(Activity::Working);
        let attempt = Arc::new(Attempt {
            turn,
            in_wave: Mutex::new(wave.and_then(|it| self.0.watermarks.waves.join(it.asked))),
            account: resources.account.part(),
            deadline: Deadline::at(resources.deadline),
            timeline,
            outlived: AtomicBool::new(false),
            scripts: Default::default(),
            needs: resources.progress.lock().needs.clone(),
        });
        let gateway = self.0.clone();
        let catalog = view.catalog.clone();
        let mut read = pin!(body(Reader {
            gateway,
            epoch,
            catalog,
            kind,
            asked: resources.now,
            attempt: attempt.clone(),
            sight: self.2.clone(),
            narrowing: None,
            pooled: None
        }));
        let read = poll_fn(|cx| {
            let _start = start.take();
            read.as_mut().poll(cx)
        });
        let read = read.inspect(|_| {
            attempt.turn.finish();
            resources.progress.lock().turn_to(Activity::Waiting);
        });
        let output = match kind {
            Kind::Speculative(arrival) => {
                self.validate_meanwhile(read, arrival, epoch, &attempt.timeline).await.ok_or(Void::WrongGuess)?
            }
            Kind::Newest { .. } | Kind::Pinned { .. } => read.await,
        };
        if attempt.outlived.load(Relaxed) {
            return Err(Void::Collected);
        }
        resources.account.absorb(&attempt.account);
        Ok(output)
    }

    /// Holds a speculative read's value back until its guess has proved right. If it proves wrong, drops the read at once.
    async fn validate_meanwhile<T>(
        &self,
        read: impl Future<Output = T>,
        arrival: Arrival,
        guess: Epoch,
        timeline: &Timeline,
    ) -> Option<T> {
        let read = read.map(|value| (value, Instant::now()));
        let Some((value, ended)) = self.0.watermarks.validate(arrival, guess, read).await else {
            timeline.discard();
            return None;
        };
        timeline.append(Phase::Watermark, ended.elapsed());
        Some(value)
    }

    fn decide_in_background(&self, intent: Intent) {
        let gateway = self.0.clone();
        self.0.host.spawn(async move { drop(gateway.decide(intent, deadline(HOUSEKEEPING_TIMEOUT)).await) }).detach();
    }
}

/// Closes a pin however its read ends. If that fails, the pin expires with the read's deadline.
struct ClosesPin(Gateway, Pin);

impl Drop for ClosesPin {
    fn drop(&mut self) {
        self.0.decide_in_background(Intent::ClosePin(self.1));
    }
}

impl Reader {
    /// The epoch that it reads.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The same, for a request that was made at this time.
    pub fn asked_at(self, time: WallTime) -> Reader {
        Reader { asked: time, ..self }
    }

    /// What `now` means to it: when its point in time was opened, or else when it was [asked](Self::asked_at) for.
    pub fn now(&self) -> WallTime {
        match self.kind {
            Kind::Pinned { opened: Some(opened), .. } => opened,
            _ => self.asked,
        }
    }

    /// The version of its epoch, by whose rules it searches. So an upgrade changes no answer at an earlier epoch.
    /// On a follower it is that of the source.
    pub fn cluster_version(&self) -> ClusterVersion {
        match &self.catalog.replication.0.following {
            Some(it) if self.epoch <= it.old_rules_through.0 => self.own_version().min(ClusterVersion::V10),
            _ => self.own_version(),
        }
    }

    /// The version by which this cluster has filed the vectors of its epoch.
    pub(crate) fn own_version(&self) -> ClusterVersion {
        self.catalog.cluster_version_at(self.epoch)
    }

    /// What the read's memory is charged to. Documents and the results of searches are charged as they arrive.
    pub fn account(&self) -> &Account {
        &self.attempt.account
    }

    /// When the read is given up. Whoever computes for long inside it must look, since no timer can interrupt that.
    pub fn deadline(&self) -> Deadline {
        self.attempt.deadline
    }

    /// Where its time has gone so far.
    pub fn timing(&self) -> Timing {
        self.attempt.timeline.timing()
    }

    /// How many it has waited for in a row, since it knew its epoch.
    pub fn round_trips(&self) -> u32 {
        self.attempt.timeline.round_trips()
    }

    /// For how long its steps have run on replicas, all together.
    pub fn work(&self) -> Duration {
        self.attempt.timeline.work()
    }

    /// Lets others go first, after about so many milliseconds of computing. Enough of that makes the read a long one.
    pub async fn give_way(&self, millis: u32) -> Result<(), Error> {
        self.attempt.turn.step(millis).await?;
        tokio::task::yield_now().await;
        Ok(())
    }

    /// The one index that has that name or alias.
    pub fn index(&self, name: &str) -> Result<Arc<Index>, Error> {
        let found = self.catalog.index_at(name, self.epoch);
        // The refusal of an alias of several indexes names them.
        let found = if self.sight.is_some() {
            found
                .ok()
                .filter(|it| self.sees(it))
                .or_else(|| self.only_visible_index_of(name))
                .ok_or_else(|| Error::no_such_index(name))
        } else {
            found
        };
        found.map(|index| self.as_it_was(index)).map_err(|error| match self.kind {
            // Clients act on an error without looking for a mark, and the index may have been created since.
            Kind::Newest { stale: true } => crate::no_majority(),
            _ => error,
        })
    }

    /// Every index.
    pub fn indexes(&self) -> Vec<Arc<Index>> {
        self.catalog
            .indexes_at(self.epoch)
            .filter(|index| self.sees(index))
            .map(|index| self.as_it_was(index))
            .collect()
    }

    /// Every alias, with its index.
    pub fn aliases(&self) -> impl Iterator<Item = (&Alias, IndexId)> {
        let visible = self
            .sight
            .as_ref()
            .map(|_| Vec::from_iter(self.catalog.indexes_at(self.epoch).filter(|it| self.sees(it)).map(|it| it.id)));
        self.catalog
            .aliases_at(self.epoch)
            .filter(move |(_, id)| visible.as_ref().is_none_or(|ids| ids.binary_search(id).is_ok()))
    }

    /// Every restore's or copy's hold on an index.
    pub fn fills(&self) -> impl Iterator<Item = (&Fill, &Index)> {
        self.catalog.fills_at(self.epoch)
    }

    /// The indexes that a restore or a copy has made, and not completed.
    pub fn unfinished(&self) -> std::collections::BTreeSet<IndexId> {
        self.catalog.unfinished_at(self.epoch)
    }

    /// The reserved names that a backup keeps.
    pub fn reservations(&self) -> epochal_model::Reservations {
        self.catalog.reservations_at(self.epoch)
    }

    pub(crate) fn has_index(&self, id: IndexId) -> bool {
        self.catalog.indexes_at(self.epoch).any(|index| index.id == id)
    }

    /// Whether an index was made after an epoch.
    pub fn is_newer(&self, id: IndexId, epoch: Epoch) -> bool {
        self.catalog.is_newer(id, epoch)
    }

    /// Whether a request has changed an index's mapping after an epoch.
    pub fn was_remapped_after(&self, id: IndexId, epoch: Epoch) -> bool {
        self.catalog.was_remapped_after(id, epoch)
    }

    /// Whether a pin is that of a scroll which goes on whatever becomes of its indexes.
    pub fn is_pin_of_scroll(&self, pin: Pin) -> bool {
        self.catalog.pin(pin).is_some_and(|info| info.is_of_scroll.0)
    }

    /// The index that the point in time was opened on, if this is one.
    pub fn pinned_index(&self) -> Option<Arc<Index>> {
        let index = self
            .catalog
            .indexes_at(self.epoch)
            .find(|index| matches!(self.kind, Kind::Pinned { index: Some(id), .. } if id == index.id));
        index.filter(|index| self.sees(index)).map(|index| self.as_it_was(index))
    }

    /// The partitions that have the documents of this epoch. The answer that told of the epoch brought any newer roster.
    pub fn partitions(&self) -> Result<Partitioning, Error> {
        let roster = self.gateway.coordinator.roster();
        roster.layout.as_ref().ok_or_else(crate::no_majority)?.partitions_at(self.epoch).ok_or_else(|| self.outlive())
    }

    /// As it is handed out.
    fn as_it_was(&self, index: &Arc<Index>) -> Arc<Index> {
        self.masked(self.rewound(index))
    }

    /// With the mapping and the settings of this epoch, and with the groups and placements that it needs.
    fn rewound(&self, index: &Arc<Index>) -> Arc<Index> {
        let mut index = index.clone();
        self.catalog.rewind_rules(&mut index, self.epoch);
        if let Some(extent) = index.schema.extent_at(self.epoch) {
            Arc::make_mut(&mut index).schema.truncate(extent);
        }
        if let Some((groups, splits)) = self.catalog.former_places(index.id, self.epoch) {
            let index = Arc::make_mut(&mut index);
            index.groups = groups;
            index.splits = splits.to_vec();
        }
        index
    }

    pub(crate) async fn ask<T, R>(&self, set: ReplicaSet, request: &R, hedge: Hedge) -> Result<T, Error>
    where
        R: epochal_platform::rpc::Request<Reply = Result<T, Refusal>>,
    {
        self.attempt.needs.of_kind(set).store(true, Relaxed);
        self.gateway.routes.ask(set, request, hedge).await.ok_or_else(|| self.outlive())
    }

    /// Takes note that the epoch has been collected.
    fn outlive(&self) -> Error {
        self.attempt.outlived.store(true, Relaxed);
        collected()
    }
}

fn pin_missing() -> Error {
    // Searchkick looks for the first words.
    ErrorKind::PinMissing
        .because("No search context found for id: the point in time has expired or was closed; open a new one")
}

fn collected() -> Error {
    ErrorKind::Unavailable.because("the snapshot was collected before the read could finish")
}
