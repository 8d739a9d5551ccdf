//! A follower: a job that restores another cluster's continuous backup, and never ends until it is promoted.
//!
//! ```text
//!  SOURCE                          the repository                        FOLLOWER
//!  takes a snapshot          -->   sources/CLUSTER     -->   loads the snapshot that it names
//!  saves a segment a second  -->   log/STREAM/EPOCH    -->   replays a round, and makes a sync point
//!  is fenced, and marks      <--   successors/CLUSTER  <--   is told to stop
//!  its segments as the last  -->                       -->   is promoted at the first of those, or at once if forced
//! ```
//!
//! Clients read only sync points, so nothing that it does between two of them has to be atomic. That goes for a whole new load
//! too, which it begins if its stream ends. Every change of its definitions is an effect of a bookmark, and every write is sealed
//! only while its bookmark stands, so a gateway that was held up can do no harm.

mod definitions;
pub mod endpoints;
mod replay;
pub mod source;
mod tail;

use crate::format::*;
use crate::load::{self, Next};
use crate::repository::Repository;
use crate::store::{Store, fault, is_damage};
use crate::{Settings, alarm, continuous};
use definitions::Plan;
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json;
use epochal_gateway::{FollowerOrder, Following, Gateway, JobEffect, JobInfo, ReplicationEffect, Work};
use epochal_jobs::{Job, Stage, Step};
use epochal_model::{Epoch, IndexId, WallTime};
use replay::{Outcome, Round};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::sync::Arc;
use std::time::Duration;
use tail::{MAX_SEGMENTS, Tail};
use tokio::time::{Instant, sleep};

/// After so long without a segment, it looks whether the source has begun another stream. An idle source saves one sooner.
const SILENCE: Duration = Duration::from_secs(7);
/// Between two looks for an order while it is paused, and between two tries after a failure.
const PAUSE: Duration = Duration::from_millis(250);
/// If a segment is older than this, in milliseconds, more are likely to follow it, and are read to share its round.
const BEHIND: Time = 10_000;
/// A gateway that cannot reach the store leaves the job to the others for so long.
const TRIES_WITHOUT_LEASE: usize = 8;

pub struct Follow {
    settings: Arc<Settings>,
    /// The one that has resumed it, or started it.
    gateway: Gateway,
    repository: String,
    allows_stale_reads: bool,
    /// What this run has read of the repository.
    opened: Option<Opened>,
}

struct Opened {
    store: Store,
    tail: Tail,
    plan: Option<Arc<Plan>>,
    manifest: Option<Arc<Manifest>>,
    window: load::Window,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    repository: Repository,
    /// The source's number, and what it has last loaded from.
    source: u64,
    beacon: Beacon,
    /// When that snapshot was taken, once it has been read.
    snapshot_time: Option<Time>,
    /// See [`Plan::offset`].
    offset: u32,
    /// The epoch that the next segment follows.
    after: Epoch,
    phase: Phase,
    /// The blueprint of the last sync point, unless it has begun to load since.
    blueprint: Option<Object>,
    /// Whether that sync point has all that the source will ever have.
    has_last: bool,
    /// Whether it has told the source to stop.
    has_claimed: bool,
    is_paused: bool,
    /// Of the snapshot that it loads, and of those that it has.
    total: u64,
    documents: u64,
    changes: u64,
    error: Option<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Phase {
    /// It has asked for [`ReplicationEffect::Begin`].
    Beginning,
    /// With the index and the pass whose mapping it has asked for.
    Loading(load::Position, Option<(usize, usize)>),
    /// Between two rounds.
    Waiting,
    Replaying(replay::Position),
}

impl Job for Follow {
    const KIND: &'static str = epochal_jobs::FOLLOWER;
    /// It must keep up with its source.
    const GIVES_WAY_TO: Option<Work> = None;
    const CHANGES_INDEXES: bool = false;

    type Context = Arc<Settings>;
    type Cursor = Progress;

    fn parse(settings: &Arc<Settings>, request: &mut Request<'_>) -> Result<Follow> {
        request.params.finish()?;
        let mut body = request.object("start replication")?;
        let repository = json::string("leader_alias", body.require("leader_alias")?)?;
        let allows_stale_reads = body.read("allow_stale_reads", json::flag)?.unwrap_or(false);
        body.drop_default("leader_index", "_all".into());
        body.finish()?;
        if settings.is_empty() {
            return Err(fault(&repository, "this gateway has neither a --snapshot-folder nor --s3-clients"));
        }
        let (settings, gateway) = (settings.clone(), request.gateway.clone());
        Ok(Follow { settings, gateway, repository, allows_stale_reads, opened: None })
    }

    async fn is_fit(&mut self, task: &JobInfo) -> bool {
        if continuous::status(task, "error").is_null() {
            return true;
        }
        let repositories = Repository::all(&self.gateway, SILENCE).await.unwrap_or_default();
        match repositories.into_iter().find(|it| it.name == self.repository) {
            Some(repository) => repository.open(&self.settings, &self.gateway).await.is_ok(),
            None => true,
        }
    }

    fn description(&self) -> String {
        format!("follow [{}]", self.repository)
    }

    async fn begin(&mut self, step: &mut Step) -> Result<Stage<Progress>> {
        let (repository, source, beacon) = endpoints::find_source(step, &self.settings, &self.repository).await?;
        let allows_stale_reads = self.allows_stale_reads;
        ask_for(step, ReplicationEffect::Begin { repository: self.repository.clone(), allows_stale_reads });
        let (offset, after, blueprint, has_last, has_claimed, is_paused, error) = Default::default();
        Ok(Stage::Running(Progress {
            repository,
            source,
            beacon,
            snapshot_time: None,
            offset,
            after,
            phase: Phase::Beginning,
            blueprint,
            has_last,
            has_claimed,
            is_paused,
            total: 0,
            documents: 0,
            changes: 0,
            error,
        }))
    }

    async fn advance(&mut self, step: &mut Step, progress: &mut Progress) -> Result<Option<Stage<Progress>>> {
        if let Phase::Beginning = progress.phase {
            if let Err(refusal) = step.effect() {
                return Ok(Some(Stage::ended(Failure::from(refusal).into())));
            }
            progress.load(step, progress.beacon.clone()).await?;
            return Ok(None);
        }
        let order = following(step).await?.order;
        let is_paused = order == FollowerOrder::Pause;
        if is_paused != progress.is_paused || is_paused {
            if std::mem::replace(&mut progress.is_paused, is_paused) && is_paused {
                await_resumption(step).await?;
            }
            return Ok(None);
        }
        let mut opened = match self.opened.take() {
            Some(opened) => opened,
            None => {
                sleep(if progress.error.is_some() { PAUSE } else { Duration::ZERO }).await;
                match progress.repository.open(&self.settings, step.gateway()).await {
                    Ok(store) => {
                        let (plan, manifest, window) = Default::default();
                        Opened { tail: Tail::new(store.clone()), store, plan, manifest, window }
                    }
                    Err(failure) if progress.error.is_none() => return Err(failure),
                    Err(_) => {
                        step.without_lease(self.await_store(&progress.repository)).await;
                        return Ok(None);
                    }
                }
            }
        };
        let mut next = progress.clone();
        let end = match opened.advance(step, &mut next, order).await {
            Ok(end) => end,
            Err(failure)
                if is_damage(&failure)
                    && let Some(beacon) = opened.later_beacon(progress).await? =>
            {
                return progress.reload(step, beacon).await.map(|()| None);
            }
            Err(failure) => return Err(failure),
        };
        (*progress, self.opened) = (Progress { error: None, ..next }, Some(opened));
        Ok(end)
    }

    fn cancel(&self, _: &Step, _: &Progress) -> Option<Stage<Progress>> {
        None
    }

    fn fail(&self, _: &Step, progress: &Progress, failure: Failure) -> Stage<Progress> {
        if progress.error.is_none() {
            alarm::raise(format_args!("the follower of [{}] is falling behind: {}", self.repository, failure.reason));
        } else {
            alarm::repeat();
        }
        Stage::Running(Progress { error: Some(failure.reason), ..progress.clone() })
    }

    fn progress(&self, progress: &Progress) -> Json {
        let phase = match progress.phase {
            _ if progress.is_paused => "paused",
            _ if progress.blueprint.is_none() => "loading",
            _ => "replaying",
        };
        json!({
            "phase": phase,
            "source": format!("{:016x}", progress.source),
            "snapshot_time_in_millis": progress.snapshot_time,
            "has_deletes": progress.beacon.has_deletes,
            "total": progress.total,
            "created": progress.documents,
            "changes": progress.changes,
            "read_epoch": if let Phase::Replaying(at) = progress.phase { at.through } else { progress.after },
            "source_is_fenced": progress.has_last,
            "error": progress.error,
        })
    }
}

impl Follow {
    async fn await_store(&self, repository: &Repository) {
        for _ in 0..TRIES_WITHOUT_LEASE {
            sleep(Duration::from_secs(1)).await;
            if repository.open(&self.settings, &self.gateway).await.is_ok() {
                return;
            }
        }
    }
}

impl Progress {
    /// Begins again, with new indexes. The last sync point keeps the old ones readable.
    async fn load(&mut self, step: &Step, beacon: Beacon) -> Result<()> {
        self.offset = following(step).await?.last_index;
        (self.after, self.beacon, self.phase) = (beacon.after, beacon, Phase::Loading(Default::default(), None));
        (self.blueprint, self.has_last, self.total, self.documents, self.error) = Default::default();
        self.snapshot_time = None;
        Ok(())
    }

    async fn reload(&mut self, step: &Step, beacon: Beacon) -> Result<()> {
        let (name, after, snapshot) = (&self.repository.name, self.after, &beacon.snapshot);
        alarm::raise(format_args!("the follower of [{name}] cannot go on from epoch {after}, and loads [{snapshot}]"));
        self.load(step, beacon).await
    }
}

impl Opened {
    async fn advance(
        &mut self,
        step: &mut Step,
        progress: &mut Progress,
        order: FollowerOrder,
    ) -> Result<Option<Stage<Progress>>> {
        self.tail.seek(&progress.beacon.stream, progress.after);
        // The source takes no writes from the claim on, so a planned one waits until there is little left to replay.
        let has_caught_up = progress.blueprint.is_some() && self.tail.is_at_end() && self.tail.segments().len() <= 3;
        let is_forced = order == FollowerOrder::Force;
        match progress.phase {
            _ if !progress.has_claimed && (is_forced || order == FollowerOrder::Promote && has_caught_up) => {
                self.claim(step, progress.source, is_forced).await?;
                progress.has_claimed = true;
            }
            Phase::Loading(at, mapped) => self.load(step, progress, at, mapped).await?,
            Phase::Replaying(at) => self.replay(step, progress, at).await?,
            Phase::Beginning | Phase::Waiting => return self.wait(step, progress, order).await,
        }
        Ok(None)
    }

    /// Waits for the next segment, or for the moment to be promoted.
    async fn wait(
        &mut self,
        step: &mut Step,
        progress: &mut Progress,
        order: FollowerOrder,
    ) -> Result<Option<Stage<Progress>>> {
        let began = Instant::now();
        if progress.has_claimed
            && (progress.has_last || order == FollowerOrder::Force && self.has_all(progress).await?)
        {
            ask_for(step, ReplicationEffect::Promote(progress.has_last));
            return Ok(Some(Stage::ended(Reply::ok(&endpoints::promoted(progress.after, progress.has_last)))));
        }
        while self.tail.segments().is_empty() {
            self.tail.look().await?;
            let may_claim = order == FollowerOrder::Promote && !progress.has_claimed;
            if !self.tail.segments().is_empty() {
                break;
            } else if may_claim || following(step).await?.order != order {
                return Ok(None);
            } else if began.elapsed() > SILENCE {
                // The log had passed that snapshot before the source named it. So a segment that is missing now will never come.
                let beacon = self.later_beacon(progress).await?;
                self.tail.look_closely().await?;
                if let Some(beacon) = beacon.filter(|_| self.tail.segments().is_empty()) {
                    progress.reload(step, beacon).await?;
                }
                return Ok(None);
            }
        }
        let now = step.gateway().host().wall_clock().as_millis() as Time;
        let is_behind = |tail: &Tail| tail.segments().back().is_some_and(|last| last.time + BEHIND < now);
        while is_behind(&self.tail) && !self.tail.is_at_end() && self.tail.segments().len() < MAX_SEGMENTS {
            if self.tail.look().await.is_err() {
                break;
            }
        }
        let at = replay::Position::begin(&self.tail).ok_or_else(Failure::panic)?;
        self.replay(step, progress, at).await.map(|()| None)
    }

    /// Whether it is at a sync point, and the repository has no more that it could replay.
    async fn has_all(&mut self, progress: &Progress) -> Result<bool> {
        if self.tail.segments().is_empty() {
            self.tail.look_closely().await.or_else(|failure| is_damage(&failure).then_some(()).ok_or(failure))?;
        }
        Ok(progress.blueprint.is_some() && self.tail.segments().is_empty())
    }

    /// Tells the source to stop. Of several followers, only the first may take its place, unless another is forced to.
    async fn claim(&self, step: &Step, source: u64, is_forced: bool) -> Result<()> {
        let cluster = step.gateway().cluster().ok_or_else(Failure::panic)?;
        if self.store.create_root(&successor_path(source), &Successor { cluster }).await? || is_forced {
            return Ok(());
        }
        endpoints::check_unclaimed(&self.store, source, cluster).await
    }

    async fn replay(&mut self, step: &mut Step, progress: &mut Progress, mut at: replay::Position) -> Result<()> {
        let segments = &self.tail.through(at.through).await?;
        let last = segments.last().ok_or_else(Failure::panic)?;
        let plan = &self.plan(last, progress.offset).await?;
        let loaded = progress.blueprint.is_none().then_some(progress.beacon.epoch);
        let is_exact = progress.blueprint.as_ref() == Some(&plan.object);
        let round = Round { step, store: &self.store, plan, segments, loaded, is_exact };
        let outcome = tokio::select! {
            biased;
            outcome = round.advance(&mut at) => outcome?,
            never = self.tail.read_ahead() => match never {},
        };
        progress.phase = Phase::Replaying(at);
        match outcome {
            Outcome::Adopt(adoption) => ask_for(step, ReplicationEffect::Adopt(adoption.into())),
            Outcome::Wrote(count) => progress.changes += count as u64,
            Outcome::Ended(count, adoption) => {
                ask_for(step, ReplicationEffect::Reach(adoption.into(), last.epoch, WallTime(last.time)));
                (progress.after, progress.phase) = (last.epoch, Phase::Waiting);
                (progress.blueprint, progress.has_last) = (Some(plan.object.clone()), last.followed().is_last);
                progress.changes += count as u64;
            }
        }
        Ok(())
    }

    /// Loads some of the snapshot, by the definitions of the segment that has its epoch.
    async fn load(
        &mut self,
        step: &mut Step,
        progress: &mut Progress,
        at: load::Position,
        mapped: Option<(usize, usize)>,
    ) -> Result<()> {
        let manifest = self.manifest(&progress.beacon).await?;
        progress.snapshot_time = Some(manifest.head.started);
        let first = self.first_segment(&progress.beacon).await?;
        let plan = self.plan(&first, progress.offset).await?;
        let kept = manifest.indexes.iter().filter(|(id, _)| plan.destination(**id).is_some());
        let (ids, counts): (Vec<IndexId>, Vec<u64>) = kept.map(|(&id, contents)| (id, contents.documents)).unzip();
        progress.total = counts.into_iter().sum();
        let mut at = at;
        progress.phase = loop {
            match load::next(&manifest, ids.get(at.index).copied(), at) {
                Next::End if progress.documents != progress.total => {
                    let reason = format!("has {} documents, where it states {}", progress.documents, progress.total);
                    return Err(self.store.damaged(&progress.beacon.snapshot, reason));
                }
                Next::End => break Phase::Waiting,
                Next::Skip(next) => at = next,
                Next::List(_, mapping) if mapped != Some((at.index, at.pass)) => {
                    let (id, all) = (ids[at.index], manifest.head.epoch);
                    let own = mapping.and_then(|mapping| plan.last_epoch_of(id, mapping)).unwrap_or(all);
                    let epoch_of = |other| (other <= id).then_some(if other == id { own } else { all });
                    let mut adoption = plan.as_of(step, epoch_of).await?;
                    adoption.seqs = plan.own_seqs(first.followed().seqs.range(id..=id));
                    ask_for(step, ReplicationEffect::Adopt(adoption.into()));
                    break Phase::Loading(at, Some((at.index, at.pass)));
                }
                Next::List(..) => {
                    let (id, way) = (ids[at.index], (&self.store, &self.window));
                    let destination = plan.destination(id).ok_or_else(Failure::panic)?;
                    let (next, count) = load::some(step, way, (&manifest, id), at, destination).await?;
                    progress.documents += count;
                    break Phase::Loading(next, mapped);
                }
            }
        };
        Ok(())
    }

    /// The source's, if it names a snapshot that lies beyond a segment which is missing or damaged.
    async fn later_beacon(&self, progress: &Progress) -> Result<Option<Beacon>> {
        let beacon: Option<Beacon> = self.store.root(&beacon_path(progress.source)).await?;
        Ok(beacon.filter(|it| it.epoch > progress.after.max(progress.beacon.epoch)))
    }

    async fn plan(&mut self, segment: &Segment, offset: u32) -> Result<Arc<Plan>> {
        let object = &segment.followed().blueprint;
        Ok(match self.plan.clone().filter(|plan| (&plan.object, plan.offset) == (object, offset)) {
            Some(plan) => plan,
            None => self.plan.insert(Plan::load(&self.store, object, offset).await?.into()).clone(),
        })
    }

    async fn manifest(&mut self, Beacon { snapshot, uuid, .. }: &Beacon) -> Result<Arc<Manifest>> {
        let is_it = |it: &Arc<Manifest>| it.head.uuid == *uuid;
        if !self.manifest.as_ref().is_some_and(is_it) {
            self.manifest = self.store.manifest(snapshot).await?.map(Arc::new).filter(is_it);
        }
        let deleted =
            || self.store.damaged(&manifest_path(snapshot), "is gone, so it waits for the source's next snapshot");
        self.manifest.clone().ok_or_else(deleted)
    }

    async fn first_segment(&mut self, beacon: &Beacon) -> Result<Arc<Segment>> {
        self.tail.seek(&beacon.stream, beacon.after);
        if self.tail.segments().is_empty() {
            self.tail.look_closely().await?;
        }
        let unfit = || self.store.damaged(&segment_path(&beacon.stream, beacon.after), "is not one to begin with");
        self.tail.segments().front().filter(|it| beacon.may_begin_with(it)).cloned().ok_or_else(unfit)
    }
}

fn ask_for(step: &mut Step, effect: ReplicationEffect) {
    step.ask_for(JobEffect::Replicate(effect));
}

async fn following(step: &Step) -> Result<Following> {
    step.gateway().replication(step.time_left()).await?.follower().cloned().ok_or_else(Failure::panic)
}

async fn await_resumption(step: &Step) -> Result<()> {
    let began = Instant::now();
    while began.elapsed() < SILENCE && following(step).await?.order == FollowerOrder::Pause {
        sleep(PAUSE).await;
    }
    Ok(())
}
