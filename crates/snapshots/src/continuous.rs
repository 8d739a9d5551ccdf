//! A continuous backup: a job that follows every index, and saves the changes once a second as a [`Segment`].
//!
//! It also starts a snapshot at each interval, for the log to go on from, and a `_cleanup`, which applies the retention.
//! Only its repository's definition ends it. If its stream cannot go on, as when the cluster has dropped changes that it
//! was unable to save, it begins a new one, with a new snapshot. It fences its cluster once a [follower](crate::follow) asks for that.

use crate::coverage::Coverage;
use crate::endpoints::{call, running_tasks, segment};
use crate::follow::fence::{self, Claim};
use crate::follow::home::{Finding, Home};
use crate::format::*;
use crate::inventory::until_hollow;
use crate::repository::{Repository, names_in};
use crate::segments::{self, End, Last, Occasion, Outcome};
use crate::store::{Store, fault};
use crate::{Snapshots, alarm, create, delete};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::{Followed, JobEffect, JobId, JobInfo, Work};
use epochal_jobs::{Job, Stage, Step};
use epochal_model::Epoch;
use epochal_platform::Task;
use futures::channel::oneshot;
use futures::future::join;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const BETWEEN_SEGMENTS: Duration = Duration::from_secs(1);
/// After a snapshot that has failed, the next begins no sooner.
const BETWEEN_TRIES: Time = 30_000;
/// The cluster is told this often which changes are saved, so that it need not keep them.
const BETWEEN_RELEASES: Duration = Duration::from_secs(10);
/// It looks this often whether it still has a snapshot to go on from.
const BETWEEN_CHECKS: Duration = Duration::from_secs(5);
/// When a store is back for all, the gateway that has been waiting for it has so long to go on.
const HEAD_START: Duration = Duration::from_secs(5);
/// A turn waits no longer to learn whether a follower has claimed the cluster's place.
const TIME_FOR_A_LOOK: Duration = Duration::from_secs(5);

pub struct Continuous {
    snapshots: Snapshots,
    repository: String,
    /// See [`Repository::run`].
    run: u64,
    /// See [`Reading::reader`](crate::timeline::Reading::reader).
    reader: u64,
    store: Option<Store>,
    next_turn: Instant,
    next_release: Instant,
    next_check: Instant,
    watch: Option<Watch>,
    /// Its base has lost an object, which the older snapshots may have shared.
    needs_new_base: bool,
    /// The last snapshot and the awaited one, when the files that all segments share were last written.
    renewed_for: Option<[Option<String>; 2]>,
}

/// Looks for the objects of the stream's base. In a large store that takes too long for the log to wait.
struct Watch {
    base: String,
    is_hollow: oneshot::Receiver<()>,
    _task: Task,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    /// `None` until the coordinator follows the indexes.
    stream: Option<String>,
    /// Where the stream ends.
    epoch: Epoch,
    time: Time,
    /// The last ones, with the hash of their JSON.
    definitions: Option<(String, Object)>,
    /// The snapshot that has been started, until it has ended.
    awaited: Option<String>,
    #[serde(default)]
    awaited_task: Option<JobId>,
    next_snapshot: Time,
    /// What is wrong with the log, and with the snapshots.
    error: Option<String>,
    snapshot_error: Option<String>,
    #[serde(default)]
    last: Last,
    /// A snapshot that the stream goes on from.
    #[serde(default)]
    base: Option<String>,
    /// All that was acknowledged by then can be restored.
    #[serde(default)]
    covered_until: Time,
    /// Where the stream ended when the awaited snapshot was started. See [`Beacon`].
    #[serde(default)]
    beacon_after: Option<Epoch>,
    /// The last that it has lit for this stream.
    #[serde(default)]
    beacon: Option<Beacon>,
    #[serde(default)]
    home: Home,
    /// Why its last look for a follower's claim has failed.
    #[serde(default)]
    fence_error: Option<String>,
}

impl Job for Continuous {
    const KIND: &'static str = epochal_jobs::CONTINUOUS_BACKUP;
    /// It must keep up with whatever is acknowledged.
    const GIVES_WAY_TO: Option<Work> = None;
    const CHANGES_INDEXES: bool = false;

    type Context = Snapshots;
    type Cursor = Progress;

    fn parse(snapshots: &Snapshots, request: &mut Request<'_>) -> Result<Continuous> {
        let run = request.params.number("run")?.unwrap_or_default();
        let (repository, _) = names_in(&snapshots.settings, request)?;
        let [next_turn, next_release, next_check] = [Instant::now(); 3];
        Ok(Continuous {
            snapshots: snapshots.clone(),
            repository,
            run,
            reader: snapshots.gateway.host().random(),
            store: None,
            next_turn,
            next_release,
            next_check,
            watch: None,
            needs_new_base: false,
            renewed_for: None,
        })
    }

    async fn is_fit(&mut self, task: &JobInfo) -> bool {
        if status(task, "error").is_null() {
            return true;
        } else if !self.snapshots.probing.lock().insert(self.run) {
            return false;
        }
        let is_fit = !self.lacks_its_store().await;
        sleep(HEAD_START).await;
        self.snapshots.probing.lock().remove(&self.run);
        is_fit
    }

    fn description(&self) -> String {
        description(&self.repository, self.run)
    }

    async fn begin(&mut self, step: &mut Step) -> Result<Stage<Progress>> {
        step.ask_for(JobEffect::Follow(Followed::All));
        Ok(Stage::Running(Progress::default()))
    }

    async fn advance(&mut self, step: &mut Step, progress: &mut Progress) -> Result<Option<Stage<Progress>>> {
        sleep_until(self.next_turn).await;
        self.next_turn = Instant::now() + BETWEEN_SEGMENTS;
        if progress.error.is_some() && step.without_lease(self.await_store(progress.epoch)).await {
            // To keep the cursor tells whether the job is still this gateway's.
            return Ok(None);
        }
        let Some(repository) = self.definition(step.time_left()).await? else {
            return Ok(Some(Stage::ended(Reply::ok(&json!({"saved_epoch": progress.epoch})))));
        };
        let Some(stream) = progress.stream.clone() else {
            // The stream's name is kept before anything is written under it.
            progress.begin_stream(step, step.effect()?)?;
            return Ok(None);
        };
        match progress.home.update(step.gateway(), &repository.home) {
            Finding::MayBeACopy => progress.home.warn(&repository.name),
            Finding::IsVouchedFor => (progress.awaited, progress.next_snapshot) = (None, 0),
            Finding::Nothing => {}
        }
        let is_in_doubt = progress.home.is_in_doubt();
        let store = match self.store.take() {
            Some(store) => store,
            None => repository.open(&self.snapshots.settings, step.gateway()).await?,
        };
        let Progress { epoch, time, last, .. } = *progress;
        let end = End { epoch, time, definitions: progress.definitions.clone(), last };
        let snapshots = Some([progress.base.clone(), progress.awaited.clone()]);
        let occasion = Occasion {
            is_for_a_beacon: progress.beacon_after == Some(epoch),
            renews: self.renewed_for != snapshots,
            is_in_doubt,
        };
        let save = segments::save(step, (&store, &stream), end, self.reader, occasion);
        let (claim, saved) = join(timeout(TIME_FOR_A_LOOK, Claim::find(step.gateway(), &store)), save).await;
        let claim = claim.unwrap_or_else(|_| Err(fault(&store.name, "gives no answer in time")));
        let stream_saved = (matches!(saved, Ok(Outcome::EndsAt(_))) && !is_in_doubt).then_some(&*stream);
        let fence = progress.note_look(claim).filter(|claim| claim.holds(stream_saved));
        if let Some(claim) = &fence {
            fence::announce(&store.name);
            step.ask_for(JobEffect::Replicate(claim.effect(step.gateway())));
            self.next_turn = Instant::now();
        }
        let saved = match saved {
            // A step that fails has no effect.
            Err(_) if fence.is_some() => return Ok(None),
            saved => saved?,
        };
        match saved {
            Outcome::EndsAt(End { epoch, time, definitions, last }) => {
                self.renewed_for =
                    snapshots.filter(|_| last.looked != progress.last.looked).or(self.renewed_for.take());
                let covered_until = if progress.base.is_some() { last.looked } else { progress.covered_until };
                *progress = Progress { epoch, time, definitions, last, covered_until, ..progress.clone() };
            }
            Outcome::Broken(reason, epoch) => progress.break_stream(step, &store.name, &reason, epoch)?,
            Outcome::Shared(epoch) => {
                progress.break_stream(step, &store.name, segments::SHARED, epoch)?;
                progress.home.doubt();
                progress.home.warn(&store.name);
            }
        }
        progress.error = None;
        if fence.is_some() {
            self.store = Some(store);
            return Ok(None);
        }
        if Instant::now() >= self.next_release {
            step.ask_for(JobEffect::Release(progress.epoch));
            self.next_release = Instant::now() + BETWEEN_RELEASES;
        }
        if let Err(failure) = self.see_to_snapshots(step, &store, &repository, progress).await {
            alarm::raise_once_kept(step, format!("the {} has no new snapshot: {}", self.description(), failure.reason));
            progress.snapshot_error = Some(failure.reason);
        }
        self.store = Some(store);
        Ok(None)
    }

    fn cancel(&self, _: &Step, _: &Progress) -> Option<Stage<Progress>> {
        None
    }

    fn fail(&self, step: &Step, progress: &Progress, failure: Failure) -> Stage<Progress> {
        if progress.error.is_none() {
            alarm::raise_once_kept(step, format!("the {} is falling behind: {}", self.description(), failure.reason));
        } else {
            alarm::repeat();
        }
        Stage::Running(Progress { error: Some(failure.reason), ..progress.clone() })
    }

    fn progress(&self, progress: &Progress) -> Json {
        let error = [&progress.error, &progress.snapshot_error, &progress.fence_error].into_iter().flatten().next();
        json!({
            "saved_epoch": progress.epoch,
            "saved_time_in_millis": progress.time,
            "covered_time_in_millis": progress.covered_until,
            "stream": progress.stream,
            "error": error,
        })
    }
}

pub fn description(repository: &str, run: u64) -> String {
    format!("continuous backup [{repository}] {run:x}")
}

/// A part of what [`Job::progress`] has given.
pub fn status(task: &JobInfo, key: &str) -> Json {
    epochal_jobs::status_of(task).get_mut(key).map(Json::take).unwrap_or_default()
}

/// Those that some tasks are writing.
pub fn running_streams(tasks: &BTreeMap<String, JobInfo>) -> BTreeSet<String> {
    let own = tasks.values().filter(|task| task.kind == Continuous::KIND);
    own.filter_map(|task| status(task, "stream").as_str().map(String::from)).collect()
}

pub fn has_saved_beyond(task: &JobInfo, epoch: Epoch) -> bool {
    status(task, "saved_epoch").as_u64() > Some(epoch.0)
}

/// For how long a task has saved nothing that can be restored, at some time.
pub fn lag(task: &JobInfo, now: Time) -> Duration {
    let covered_until = status(task, "covered_time_in_millis").as_i64().unwrap_or_default();
    // A time in the future was written before the clock was set back, so nothing has been saved since.
    task.age.min(Duration::from_millis(now.abs_diff(covered_until)))
}

impl Progress {
    fn begin_stream(&mut self, step: &Step, epoch: Epoch) -> Result<()> {
        let stream = Some(stream_name(step.gateway().cluster().ok_or_else(Failure::panic)?, epoch));
        let Progress { time, covered_until, home, .. } = std::mem::take(self);
        *self = Progress { stream, epoch, time, covered_until, home, ..Progress::default() };
        Ok(())
    }

    fn break_stream(&mut self, step: &Step, repository: &str, reason: &str, epoch: Epoch) -> Result<()> {
        alarm::raise_once_kept(step, format!("the continuous backup [{repository}] {reason}"));
        self.begin_stream(step, epoch)?;
        self.snapshot_error = Some(format!("it {reason}, and needs a new snapshot"));
        Ok(())
    }

    fn note_look(&mut self, claim: Result<Option<Claim>>) -> Option<Claim> {
        let unknown = |it: &Failure| format!("it cannot tell whether a follower has taken its place: {}", it.reason);
        self.fence_error = claim.as_ref().err().map(unknown);
        claim.ok().flatten()
    }

    /// Tells followers of a snapshot. It gives false if a run that was held up has saved its segment without the keys.
    async fn light_beacon(&mut self, store: &Store, head: &Head) -> Result<bool> {
        let is_for_followers = head.has_originals && !self.home.is_in_doubt();
        let Some((stream, after)) = self.stream.clone().zip(self.beacon_after).filter(|_| is_for_followers) else {
            return Ok(true);
        };
        let beacon = Beacon::of(head, stream, after);
        match store.sound_segment(&beacon.stream, after).await? {
            Some(first) if beacon.may_begin_with(&first) => {
                store.replace_root(&beacon_path(head.cluster), &beacon).await?;
                self.beacon = Some(beacon);
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    /// Lights the beacon again if it is lost or damaged, or if a gateway that was paused has put an older one back.
    async fn check_beacon(&self, step: &Step, store: &Store) -> Result<()> {
        let lit = self.beacon.as_ref().filter(|_| !self.home.is_in_doubt());
        if let Some((lit, path)) = lit.zip(step.gateway().cluster().map(beacon_path))
            && store.sound_root::<Beacon>(&path).await?.is_none_or(|it| it.epoch < lit.epoch)
        {
            store.replace_root(&path, lit).await?;
        }
        Ok(())
    }

    /// Has a snapshot taken soon, unless the stream has one to go on from.
    async fn check_base(&mut self, store: &Store, now: Time) -> Result<()> {
        let stream = self.stream.as_deref().unwrap_or_default();
        if let Some(name) = &self.base
            && let Ok(Some(manifest)) = store.manifest(name).await
            && manifest.head.is_base_of(stream)
        {
            return Ok(());
        }
        // Clients may delete their own at any time.
        let mut manifests = store.roots().await?.manifests;
        manifests.retain(|it| it.head.is_automatic());
        let all = Coverage::all(store, &manifests).await?;
        let own = all.into_iter().find(|it| it.stream == stream && it.last.epoch >= self.epoch);
        let former = std::mem::replace(&mut self.base, own.and_then(|mut it| it.bases.pop()).map(|it| it.head.name));
        match (former, &self.base) {
            (_, Some(_)) => {}
            (None, None) => self.next_snapshot = self.next_snapshot.min(now + BETWEEN_TRIES),
            (Some(name), None) => {
                self.next_snapshot = 0;
                return Err(Failure::illegal(format!("the snapshot [{name}] is gone, and another will be taken")));
            }
        }
        Ok(())
    }
}

impl Continuous {
    /// `None` once it is to end.
    async fn definition(&self, timeout: Duration) -> Result<Option<Repository>> {
        let all = Repository::all(&self.snapshots.gateway, timeout).await?;
        Ok(all.into_iter().find(|it| it.name == self.repository && it.run == self.run))
    }

    /// Whether it has a store, to which this gateway cannot write.
    async fn lacks_its_store(&self) -> bool {
        let Ok(Some(repository)) = self.definition(BETWEEN_CHECKS).await else { return false };
        let Snapshots { settings, gateway, .. } = &self.snapshots;
        async { repository.open(settings, gateway).await?.probe().await }.await.is_err()
    }

    /// Waits until this gateway can write to the store, or another has saved more. Tells whether it has had to.
    async fn await_store(&self, saved: Epoch) -> bool {
        let mut has_waited = false;
        while self.lacks_its_store().await {
            has_waited = true;
            alarm::repeat();
            let tasks = running_tasks(&self.snapshots.gateway, BETWEEN_CHECKS).await.unwrap_or_default();
            if tasks.get(&self.description()).is_some_and(|task| status(task, "saved_epoch") != saved.0) {
                break;
            }
            sleep(BETWEEN_SEGMENTS).await;
        }
        has_waited
    }

    /// Whether a base has been found to lack an object. It is watched from the first call on.
    fn is_hollow(&mut self, store: &Store, base: &str) -> bool {
        self.watch.take_if(|watch| watch.base != base);
        let watch = self.watch.get_or_insert_with(|| {
            let ((found, is_hollow), store, name) = (oneshot::channel(), store.clone(), base.to_owned());
            let look = async move {
                until_hollow(&store, &name).await;
                _ = found.send(());
            };
            Watch { base: base.into(), is_hollow, _task: self.snapshots.gateway.host().spawn(look) }
        });
        watch.is_hollow.try_recv() != Ok(None)
    }

    async fn see_to_snapshots(
        &mut self,
        step: &Step,
        store: &Store,
        repository: &Repository,
        progress: &mut Progress,
    ) -> Result<()> {
        let path = format!("/_snapshot/{}", segment(&repository.name));
        let now = progress.last.looked;
        let interval = repository.interval.as_millis().try_into().unwrap_or(Time::MAX);
        progress.next_snapshot = progress.next_snapshot.min(now.saturating_add(interval));
        if progress.awaited.is_none()
            && let Some(name) = progress.base.take_if(|base| self.is_hollow(store, base))
        {
            (self.needs_new_base, progress.next_snapshot) = (true, 0);
            return Err(Failure::illegal(format!(
                "the snapshot [{name}] has lost an object, and another will be taken"
            )));
        }
        if progress.awaited.is_none() && !self.needs_new_base && Instant::now() >= self.next_check {
            self.next_check = Instant::now() + BETWEEN_CHECKS;
            let before = progress.clone();
            let (base, beacon) = join(progress.check_base(store, now), before.check_beacon(step, store)).await;
            match base.and(beacon) {
                // The log tells of a store that is failing, and stops doing so once that is over.
                Err(failure) if !failure.is_final() => progress.error = Some(failure.reason),
                checked => checked?,
            }
        }
        if let Some(name) = progress.awaited.clone() {
            let tasks = running_tasks(step.gateway(), step.time_left()).await?;
            if let Some(task) = tasks.get(&create::description(&repository.name, &name)) {
                progress.snapshot_error = task.delay.0.clone().or(progress.snapshot_error.take());
                return Ok(());
            }
            let manifest = store.manifest(&name).await?;
            // Nothing is covered until the log has reached it.
            if manifest.as_ref().is_some_and(|it| it.head.epoch > progress.epoch) {
                return Ok(());
            }
            let interval = match &manifest {
                Some(Manifest { head, .. }) if !progress.light_beacon(store, head).await? => {
                    interval.min(BETWEEN_TRIES)
                }
                _ => interval,
            };
            progress.awaited = None;
            let Some(Manifest { head, .. }) = manifest else {
                return Err(Failure::illegal(create::failure_of(step, &name, progress.awaited_task).await?));
            };
            progress.next_snapshot = head.started.min(now).saturating_add(interval);
            (progress.base, progress.snapshot_error, self.needs_new_base) = (Some(name), None, false);
            if !tasks.contains_key(&delete::description(&repository.name, None)) {
                let path = format!("{path}/_cleanup?wait_for_completion=false");
                call(step.request(), &self.snapshots, "POST", &path, &json!({})).await?;
            }
        } else if now >= progress.next_snapshot && (progress.last.is_of_a_segment() || progress.definitions.is_some()) {
            let name = format!("{AUTOMATIC}{}", now);
            progress.next_snapshot = now + BETWEEN_TRIES;
            progress.awaited_task = Some(create::start(step, &self.snapshots, &repository.name, &name).await?);
            (progress.awaited, progress.beacon_after) = (Some(name), Some(progress.epoch));
        }
        Ok(())
    }
}
