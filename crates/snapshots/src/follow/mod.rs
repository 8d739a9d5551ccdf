//! A follower: a job that restores another cluster's continuous backup, and never ends until it is promoted.
//!
//! ```text
//!  SOURCE                          the repository                        FOLLOWER
//!  takes a snapshot          -->   sources/CLUSTER     -->   loads the snapshot that it names
//!  saves a segment a second  -->   log/STREAM/EPOCH    -->   replays a round, and makes a sync point
//!  is fenced for it, marks   <--   successors/CLUSTER  <--   is told to stop
//!  its segments as the last  -->                       -->   is promoted at the first of those, or at once if forced
//! ```
//!
//! Clients read only sync points, so nothing that it does between two of them has to be atomic. That goes for a whole new load
//! too, which it begins if its stream ends. Every change of its definitions is an effect of a bookmark, and every write is sealed
//! only while its bookmark stands, so a gateway that was held up can do no harm.

mod definitions;
mod deletes;
pub mod endpoints;
mod fallback;
pub mod fence;
mod files;
pub mod home;
mod promotion;
mod replay;
pub mod source;
mod tail;

use crate::format::*;
use crate::load::{self, Next};
use crate::repository::Repository;
use crate::store::{Store, fault, is_damage};
use crate::{Snapshots, alarm, continuous};
use definitions::Plan;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json;
use epochal_gateway::{FollowerOrder, Following, JobEffect, JobInfo, ReplicationEffect, Work};
use epochal_jobs::{Job, Stage, Step};
use epochal_model::{Epoch, IndexId, LogTime, Seq, WallTime};
use fallback::Fallback;
use files::Files;
use replay::{Outcome, Round};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;
use tail::{MAX_SEGMENTS, Outlook, SILENCE, Tail};
use tokio::time::{Instant, sleep};

/// Between two looks for an order while it is paused, and between two tries after a failure.
const PAUSE: Duration = Duration::from_millis(250);
/// If a segment is older than this, in milliseconds, more are likely to follow it, and are read to share its round.
const BEHIND: Time = 10_000;
/// A gateway that cannot reach the store leaves the job to the others for so long.
const TRIES_WITHOUT_LEASE: usize = 8;

pub struct Follow {
    /// Of the gateway that has resumed it, or started it.
    snapshots: Snapshots,
    repository: String,
    allows_stale_reads: bool,
    /// What this run has read of the repository.
    opened: Option<Opened>,
}

struct Opened {
    store: Store,
    tail: Tail,
    files: Files,
    plan: Option<Arc<Plan>>,
    manifest: Option<Arc<Manifest>>,
    window: load::Window,
    /// Where the log ended when it was first seen whole after the order for a planned promotion.
    goal: Option<Epoch>,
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
    /// Whether the source has then been fenced for another follower.
    #[serde(default)]
    has_rival: bool,
    /// Whether it has told the source to stop, and whether it has done so by force.
    has_claimed: bool,
    #[serde(default)]
    has_forced: bool,
    /// See [`Successor::token`].
    #[serde(default)]
    token: Option<u64>,
    /// A log time of the source that is no earlier than the snapshot, and what [`deletes`] has made of that.
    #[serde(default)]
    loaded_by: Option<LogTime>,
    #[serde(default)]
    deletes_left: Option<Duration>,
    /// What it waits for, other than the next segment.
    #[serde(default)]
    hindrance: Option<String>,
    /// Whether a round that it has given up for a load had begun to take the source's keys.
    #[serde(default)]
    has_stray_keys: bool,
    #[serde(default)]
    fallback: Option<Fallback>,
    /// The UUIDs of the snapshots that it has failed to load since it was forced.
    #[serde(default)]
    given_up: Vec<String>,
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
    /// It takes a snapshot for its [`Fallback`].
    FallingBack,
}

impl Job for Follow {
    const KIND: &'static str = epochal_jobs::FOLLOWER;
    /// It must keep up with its source.
    const GIVES_WAY_TO: Option<Work> = None;
    const CHANGES_INDEXES: bool = false;

    type Context = Snapshots;
    type Cursor = Progress;

    fn parse(snapshots: &Snapshots, request: &mut Request<'_>) -> Result<Follow> {
        request.params.finish()?;
        let mut body = request.object("start replication")?;
        let repository = json::string("leader_alias", body.require("leader_alias")?)?;
        let allows_stale_reads = body.read("allow_stale_reads", json::flag)?.unwrap_or(false);
        body.drop_default("leader_index", "_all".into());
        body.finish()?;
        if snapshots.settings.is_empty() {
            return Err(fault(&repository, "this gateway has neither a --snapshot-folder nor --s3-clients"));
        }
        Ok(Follow { snapshots: snapshots.clone(), repository, allows_stale_reads, opened: None })
    }

    async fn is_fit(&mut self, task: &JobInfo) -> bool {
        if continuous::status(task, "error").is_null() {
            return true;
        }
        let repositories = Repository::all(&self.snapshots.gateway, SILENCE).await.unwrap_or_default();
        match repositories.into_iter().find(|it| it.name == self.repository) {
            Some(repository) => self.can_open(&repository).await,
            None => true,
        }
    }

    fn description(&self) -> String {
        format!("follow [{}]", self.repository)
    }

    async fn begin(&mut self, step: &mut Step) -> Result<Stage<Progress>> {
        let (repository, source, beacon) =
            endpoints::find_source(step, &self.snapshots.settings, &self.repository).await?;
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
            has_rival: false,
            has_claimed,
            has_forced: false,
            token: None,
            loaded_by: None,
            deletes_left: None,
            hindrance: None,
            has_stray_keys: false,
            fallback: None,
            given_up: Vec::new(),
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
        let following = following(step).await?;
        let is_paused = following.order == FollowerOrder::Pause;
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
                match progress.repository.open(&self.snapshots.settings, step.gateway()).await {
                    Ok(store) => {
                        let (plan, manifest, window, goal) = Default::default();
                        let files = Files::new(store.clone(), step.gateway().host());
                        Opened { tail: Tail::new(store.clone()), files, store, plan, manifest, window, goal }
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
        let outcome = match progress.fallback {
            Some(_) => opened.go_back((step, &self.snapshots), &mut next, &following).await,
            None => opened.advance(step, &mut next, &following).await,
        };
        let end = match outcome {
            Ok(end) => end,
            Err(damage) if is_damage(&damage) && progress.fallback.is_none() => {
                let uuid = &progress.beacon.uuid;
                if progress.has_forced && progress.blueprint.is_none() && !progress.given_up.contains(uuid) {
                    progress.given_up.push(uuid.clone());
                }
                return match opened.later_beacon(progress, &following).await? {
                    Some(beacon) => progress.reload(step, beacon).await.map(|()| None),
                    None if progress.may_fall_back(step, &following) => Ok(progress.fall_back(step, damage)),
                    None => Err(damage),
                };
            }
            Err(failure) => return Err(failure),
        };
        (*progress, self.opened) = (Progress { error: None, ..next }, Some(opened));
        Ok(end)
    }

    fn cancel(&self, _: &Step, _: &Progress) -> Option<Stage<Progress>> {
        None
    }

    fn fail(&self, step: &Step, progress: &Progress, failure: Failure) -> Stage<Progress> {
        if progress.error.is_none() {
            let what = format!("the follower of [{}] is falling behind: {}", self.repository, failure.reason);
            alarm::raise_once_kept(step, what);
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
        let deletes_left = if progress.beacon.has_deletes { Some(Duration::ZERO) } else { progress.deletes_left };
        json!({
            "phase": phase,
            "source": format!("{:016x}", progress.source),
            "snapshot_time_in_millis": progress.snapshot_time,
            "deletes_lapse_in_millis": deletes_left.map(|it| it.as_millis() as u64),
            "total": progress.total,
            "created": progress.documents,
            "changes": progress.changes,
            "read_epoch": if let Phase::Replaying(at) = progress.phase { at.through } else { progress.after },
            "source_is_fenced": progress.has_last,
            "has_rival": progress.has_rival,
            "error": progress.error.as_ref().or(progress.hindrance.as_ref()),
        })
    }
}

impl Follow {
    async fn await_store(&self, repository: &Repository) {
        for _ in 0..TRIES_WITHOUT_LEASE {
            sleep(Duration::from_secs(1)).await;
            if self.can_open(repository).await {
                return;
            }
        }
    }

    async fn can_open(&self, repository: &Repository) -> bool {
        repository.open(&self.snapshots.settings, &self.snapshots.gateway).await.is_ok()
    }
}

impl Progress {
    /// Begins again, with new indexes. The last sync point keeps the old ones readable.
    async fn load(&mut self, step: &Step, beacon: Beacon) -> Result<()> {
        (self.offset, self.has_stray_keys) = (following(step).await?.last_index, self.has_later_keys());
        (self.after, self.beacon, self.phase) = (beacon.after, beacon, Phase::Loading(Default::default(), None));
        (self.blueprint, self.has_last, self.total, self.documents, self.error) = Default::default();
        (self.snapshot_time, self.loaded_by, self.deletes_left, self.hindrance) = Default::default();
        // A planned claim is good for one stream.
        self.has_claimed = self.has_forced;
        Ok(())
    }

    async fn reload(&mut self, step: &Step, beacon: Beacon) -> Result<()> {
        let (name, after, snapshot) = (&self.repository.name, self.after, &beacon.snapshot);
        let what = format!("the follower of [{name}] cannot go on from epoch {after}, and loads [{snapshot}]");
        self.load(step, beacon).await.map(|()| alarm::raise_once_kept(step, what))
    }

    /// Whether the coordinator has keys from after the last sync point.
    fn has_later_keys(&self) -> bool {
        self.has_stray_keys || matches!(self.phase, Phase::Replaying(at) if at.has_taken_keys())
    }
}

impl Opened {
    async fn advance(
        &mut self,
        step: &mut Step,
        progress: &mut Progress,
        following: &Following,
    ) -> Result<Option<Stage<Progress>>> {
        self.tail.seek(&progress.beacon.stream, progress.after);
        self.files.keep(self.tail.segments().iter());
        self.note_earlier_fence(step, progress).await?;
        match progress.phase {
            _ if following.order == FollowerOrder::Force && !progress.has_forced => {
                self.claim_by_force(step, progress, following).await?
            }
            Phase::Loading(at, mapped) => self.load(step, progress, at, mapped).await?,
            Phase::Replaying(at) => self.replay(step, progress, at).await?,
            Phase::Beginning | Phase::Waiting | Phase::FallingBack => {
                match self.see_to_promotion(step, progress, following).await? {
                    ControlFlow::Break(end) => return Ok(end),
                    ControlFlow::Continue(()) => self.wait(step, progress, following.order).await?,
                }
            }
        }
        Ok(None)
    }

    /// Waits for the next segment, and begins its round.
    async fn wait(&mut self, step: &mut Step, progress: &mut Progress, order: FollowerOrder) -> Result<()> {
        let began = Instant::now();
        while self.tail.segments().is_empty() {
            self.tail.look().await?;
            if !self.tail.segments().is_empty() {
                break;
            } else if following(step).await?.order != order {
                return Ok(());
            } else if began.elapsed() > SILENCE {
                match self.outlook(progress).await? {
                    Outlook::More | Outlook::Growth => {}
                    Outlook::End => return Ok(()),
                    Outlook::Snapshot(beacon) => return progress.reload(step, beacon).await,
                    Outlook::Gap(reason) => {
                        progress.hindrance = Some(reason);
                        return Ok(());
                    }
                }
            }
        }
        let now = step.gateway().host().wall_clock().as_millis() as Time;
        let is_behind = |tail: &Tail| tail.segments().back().is_some_and(|last| last.time + BEHIND < now);
        while is_behind(&self.tail) && !self.tail.is_at_end() && self.tail.segments().len() < MAX_SEGMENTS {
            if self.tail.look().await.is_err() {
                break;
            }
        }
        let at = replay::Position::begin(&self.tail, &mut self.files, load::room(step) / 2).await?;
        self.replay(step, progress, at).await
    }

    async fn outlook(&mut self, progress: &Progress) -> Result<Outlook> {
        self.tail.outlook(progress.source, progress.beacon.epoch).await
    }

    async fn replay(&mut self, step: &mut Step, progress: &mut Progress, mut at: replay::Position) -> Result<()> {
        let segments = &self.tail.through(at.through).await?;
        let last = segments.last().ok_or_else(Failure::panic)?;
        let plan = &self.plan(&last.followed().blueprint, progress.offset).await?;
        let loaded = progress.blueprint.is_none().then_some(progress.beacon.epoch);
        let is_exact = progress.blueprint.as_ref() == Some(&plan.object);
        let round = Round { step, store: &self.store, held: self.files.held(), plan, segments, loaded, is_exact };
        let outcome = tokio::select! {
            biased;
            outcome = round.advance(&mut at) => outcome?,
            never = self.tail.read_ahead(&mut self.files, load::room(step)) => match never {},
        };
        progress.phase = Phase::Replaying(at);
        match outcome {
            Outcome::Adopt(count, adoption) => {
                ask_for(step, ReplicationEffect::Adopt(adoption.into()));
                progress.changes += count as u64;
            }
            Outcome::Wrote(count) => progress.changes += count as u64,
            Outcome::Ended(count, adoption) => {
                self.note_deletes(progress, plan, last).await?;
                progress.has_rival = self.is_for_a_rival(step, progress, last.followed()).await?;
                ask_for(step, ReplicationEffect::Reach(adoption.into(), last.epoch, WallTime(last.time)));
                (progress.after, progress.phase, progress.hindrance) = (last.epoch, Phase::Waiting, None);
                (progress.blueprint, progress.has_last) = (Some(plan.object.clone()), last.followed().is_last);
                (progress.changes, progress.has_stray_keys) = (progress.changes + count as u64, false);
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
        progress.loaded_by = first.log_time;
        let plan = self.plan(&first.followed().blueprint, progress.offset).await?;
        self.load_from(step, progress, (&manifest, &plan, &first.followed().seqs), (at, mapped)).await
    }

    /// `seqs` are like [`ForFollowers::seqs`].
    async fn load_from(
        &self,
        step: &mut Step,
        progress: &mut Progress,
        (manifest, plan, seqs): (&Manifest, &Plan, &BTreeMap<IndexId, Seq>),
        (mut at, mapped): (load::Position, Option<(usize, usize)>),
    ) -> Result<()> {
        let kept = manifest.indexes.iter().filter(|(id, _)| plan.destination(**id).is_some());
        let (ids, counts): (Vec<IndexId>, Vec<u64>) = kept.map(|(&id, contents)| (id, contents.documents)).unzip();
        progress.total = counts.into_iter().sum();
        progress.phase = loop {
            match load::next(manifest, ids.get(at.index).copied(), at) {
                Next::End if progress.documents != progress.total => {
                    let reason = format!("has {} documents, where it states {}", progress.documents, progress.total);
                    return Err(self.store.damaged(&manifest.head.name, reason));
                }
                Next::End => break Phase::Waiting,
                Next::Skip(next) => at = next,
                Next::List(_, mapping) if mapped != Some((at.index, at.pass)) => {
                    let (id, all) = (ids[at.index], manifest.head.epoch);
                    let own = mapping.and_then(|mapping| plan.last_epoch_of(id, mapping)).unwrap_or(all);
                    let epoch_of = |other| (other <= id).then_some(if other == id { own } else { all });
                    let mut adoption = plan.as_of(step, epoch_of).await?;
                    adoption.seqs = plan.own_seqs(seqs.range(id..=id));
                    ask_for(step, ReplicationEffect::Adopt(adoption.into()));
                    break Phase::Loading(at, Some((at.index, at.pass)));
                }
                Next::List(..) => {
                    let (id, way) = (ids[at.index], (&self.store, &self.window));
                    let destination = plan.destination(id).ok_or_else(Failure::panic)?;
                    let (next, count) = load::some(step, way, (manifest, id), at, destination).await?;
                    progress.documents += count;
                    break Phase::Loading(next, mapped);
                }
            }
        };
        Ok(())
    }

    /// The source's, if it names a snapshot that lies beyond a segment which is missing or damaged.
    async fn later_beacon(&self, progress: &Progress, following: &Following) -> Result<Option<Beacon>> {
        let beacon = self.store.sound_root::<Beacon>(&beacon_path(progress.source)).await?;
        let is_new = |it: &Beacon| !progress.given_up.contains(&it.uuid);
        match beacon.filter(|it| it.epoch > progress.after.max(progress.beacon.epoch) && is_new(it)) {
            None if progress.has_forced => self.unlit_beacon(progress, following).await,
            beacon => Ok(beacon),
        }
    }

    async fn plan(&mut self, object: &Object, offset: u32) -> Result<Arc<Plan>> {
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
