//! `POST /_reindex/_switch`: copies an index while it is written to, and has the copy take its place at one epoch.
//!
//! The job follows the source from some epoch on. Each step then reads one fresh epoch: the changes up to it, and some more
//! of the documents that have not changed since the job began. So it needs no pin, and is never far behind. Once all are
//! copied, the leader holds the source's writes back for a moment, in which the job copies the last changes and proposes
//! the switch. The coordinator makes that only if the source has not been written to since.

mod brake;
mod copy;
mod definition;

use crate::step::TIMEOUT;
use crate::{Job, Stage, Step};
use brake::{Brake, LONGEST_STEP};
use copy::{Copied, Indexes, Scan};
use definition::Reading;
use epochal_api::reply::Reply;
use epochal_api::request::{Request, meter_of};
use epochal_api::shared::{check_filters_stay_fit, count_documents, create_like, is_still_like};
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::json::{self, Object};
use epochal_gateway::{Followed, JobEffect, Reader, Switch, WAIT_OF_A_MIRROR};
use epochal_model::{Alias, ChangePosition, Epoch, ErrorKind, Index, IndexId, check_index_name};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The first hold is this long at most. Each that has not sufficed doubles it, up to the leader's limit.
const FIRST_HOLD: Duration = Duration::from_millis(400);
const MAX_DOUBLINGS: u32 = 2;
/// The steps that follow a hold that has not sufficed last so many times as long, so that writes seldom meet one.
const REST_FOR_A_HOLD: u32 = 10;
/// A step that follows the changes has at least this long for them to gather, unless writes are being held.
const BETWEEN_STEPS: Duration = Duration::from_millis(100);
/// The cluster is told this often which changes are copied, so that it need not keep them.
const BETWEEN_RELEASES: Duration = Duration::from_secs(10);
/// After so many steps it asks again whether another task still writes to the source.
const REST_FOR_A_WRITER: u32 = 10;
/// While its rate holds the scan back, it follows the changes this often.
const WHILE_THROTTLED: Duration = Duration::from_millis(500);
/// No cluster has more partitions.
const MAX_WIDTH: usize = 256;

pub struct LiveReindex {
    source: String,
    destination: String,
    /// The settings and mappings in which the destination differs from the source.
    differences: Option<Json>,
    deletes_source: bool,
    /// The most partitions that a step scans. Each gives at least one document, and all of those must fit in the gateway.
    width: usize,
    next_release: Instant,
    brake: Brake,
    /// The documents that no cursor counts yet. A step that fails may have created some.
    created: AtomicU64,
    /// Since when it has found no room, and has at most caught up with the changes between its tries.
    stalled_since: Option<Instant>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LiveProgress {
    indexes: Indexes,
    phase: Phase,
    /// Of the source's changes.
    position: ChangePosition,
    /// The source's documents at the start.
    total: u64,
    created: u64,
    changes: u64,
    failed_switches: u32,
    /// Until the coordinator keeps the destination a mirror of the source.
    #[serde(default)]
    reading: Option<Reading>,
    /// The description of a task that writes to the source, and has to end first.
    #[serde(default)]
    awaited: Option<String>,
    /// Whether its last step has left changes to follow.
    #[serde(default)]
    is_behind: bool,
    /// When some changes were first dropped before it had read them, by [`Step::took_ms`].
    #[serde(default)]
    lost_changes_at_ms: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Phase {
    /// The coordinator has been asked to follow the source.
    Starting,
    Scanning(Scan),
    /// For so many more steps that catch up.
    Following(u32),
    /// The leader has been asked to hold the source's writes.
    Holding,
    /// The coordinator has been asked for the switch.
    Switching,
    /// Before a scan, the destination forgets whatever documents and deletes it has.
    Clearing(Scan),
}

impl Job for LiveReindex {
    const KIND: &'static str = "indices:data/write/reindex/switch";

    type Context = ();
    type Cursor = LiveProgress;

    fn parse((): &(), request: &mut Request<'_>) -> Result<LiveReindex> {
        let mut body = request.object("reindex with a switch")?;
        let mut source = Object::new("source of a switch", body.require("source")?)?;
        let mut dest = Object::new("dest of a switch", body.require("dest")?)?;
        let given = ["settings", "mappings"].into_iter().filter_map(|key| Some((key, dest.take(key)?)));
        let job = LiveReindex {
            differences: Some(Json::from_iter(given)).filter(|it| *it != json!({})),
            source: json::string("index", source.require("index")?)?,
            destination: json::string("index", dest.require("index")?)?,
            deletes_source: body.read("delete_source", json::flag)?.unwrap_or(false),
            width: MAX_WIDTH,
            next_release: Instant::now() + BETWEEN_RELEASES,
            brake: Brake::default(),
            created: AtomicU64::new(0),
            stalled_since: None,
        };
        [source, dest, body].into_iter().try_for_each(Object::finish)?;
        check_index_name(&job.destination)?;
        request.take_active_shards()?;
        request.params.ignore(&["refresh", "slices"]);
        request.params.finish().map(|()| job)
    }

    fn description(&self) -> String {
        format!("reindex from [{}] to [{}] with a switch", self.source, self.destination)
    }

    async fn begin(&mut self, step: &mut Step) -> Result<Stage<LiveProgress>> {
        let (request, this, first_seen) = (step.request(), &*self, step.first_seen());
        let define = |reader: Reader| {
            let source = epochal_api::names::whole_index(&reader, &this.source)?;
            let like = this.lacks_destination(&reader, &source, first_seen)?;
            let like = like.then(|| (source.clone(), aliases_of(&reader, &source)));
            // An earlier copy of this request may have made the destination, by the definition of its own time.
            let epoch = first_seen.filter(|_| like.is_none()).unwrap_or(reader.epoch());
            let is_its_own = |it: &Arc<Index>| first_seen.is_some_and(|seen| reader.is_newer(it.id, seen));
            let earlier = reader.index(&this.destination).ok().filter(is_its_own).map(|made| (made, source.clone()));
            Ok(((source.name.clone(), source.id), Some(Reading::of(&source, epoch)), like, earlier))
        };
        let (ref source, reading, may_discard) = loop {
            let (source, reading, like, earlier) =
                request.read(step.fresh(), |reader| async { own_fault(define(reader)) }).await?.value?;
            if let Some((made, original)) = earlier
                && !is_still_like(&request, &made, self.differences.clone(), original).await?
            {
                return Err(definition::changed(&source.0));
            }
            let Some(like) = like else { break (source, reading, false) };
            match create_like(&request, &self.destination, self.differences.clone(), like).await {
                // Another copy of this request may just have made it, which the next look tells.
                Err(failure) if failure.is_index_exists() && first_seen.is_some() && !step.time_left().is_zero() => {
                    sleep(BETWEEN_STEPS).await
                }
                created => break created.map(|()| (source, reading, true))?,
            }
        };
        let look = |reader: Reader| async move { own_fault(this.check_indexes(&reader, source).await) };
        let (indexes, total) = request.read(step.fresh(), look).await?.value?;
        step.ask_for(match may_discard {
            true => JobEffect::CopyToNew(indexes.source.1, indexes.destination.1),
            false => JobEffect::Follow(Followed::Copied(indexes.source.1, indexes.destination.1)),
        });
        let (phase, position) = (Phase::Starting, ChangePosition::default());
        Ok(Stage::Running(LiveProgress {
            indexes,
            phase,
            position,
            total,
            created: 0,
            changes: 0,
            failed_switches: 0,
            reading,
            awaited: None,
            is_behind: false,
            lost_changes_at_ms: None,
        }))
    }

    async fn advance(&mut self, step: &mut Step, progress: &mut LiveProgress) -> Result<Option<Stage<LiveProgress>>> {
        match (&progress.phase, step.effect()) {
            (Phase::Starting, since) => {
                progress.position = ChangePosition::after(since?);
                // Either index may have changed since it was looked at, but from now on the coordinator sees to that.
                let (indexes, reading) = (&progress.indexes, progress.reading);
                let look = |reader: Reader| async move {
                    let (source, destination) = (find(&reader, &indexes.source)?, find(&reader, &indexes.destination)?);
                    if reading.is_some_and(|reading| reader.was_remapped_after(source.id, reading.epoch)) {
                        return Ok(Err(definition::changed(&source.name)));
                    }
                    own_fault(check_empty(&reader, destination).await.map(|()| source))
                };
                let source = step.request().read(step.fresh(), look).await?.value?;
                if let Some(reading) = progress.reading.take() {
                    reading.check(&source)?;
                    step.ask_for(JobEffect::CarryFields(reading.epoch));
                }
                progress.phase = Phase::Clearing(Scan::of_all());
                return Ok(None);
            }
            (Phase::Clearing(scan), _) => {
                let (rest, epoch) = copy::clear(step, &progress.indexes, scan).await?;
                self.created = AtomicU64::new(0);
                // Nothing has been copied yet, so no earlier change will be needed.
                progress.position = ChangePosition::after(epoch);
                progress.phase = if rest.is_finished() {
                    Phase::Scanning(Scan::of_all_before(epoch))
                } else {
                    Phase::Clearing(rest)
                };
                return Ok(None);
            }
            (Phase::Switching, Ok(epoch)) => return Ok(Some(self.end(step, progress, Some(epoch)))),
            (Phase::Switching, Err(error)) if error.kind != ErrorKind::VersionConflict => return Err(error.into()),
            (Phase::Switching, Err(_)) => {
                let steps = hold(progress).div_duration_f64(BETWEEN_STEPS) as u32;
                progress.phase = Phase::Following(REST_FOR_A_HOLD * steps);
                progress.failed_switches += 1;
                // While the cursor says that it is switching, any other effect would pass for the switch.
                return Ok(None);
            }
            (Phase::Following(0), writers) => {
                progress.awaited = writers.err().map(|error| error.reason);
                if progress.awaited.is_some() {
                    progress.phase = Phase::Following(REST_FOR_A_WRITER);
                }
            }
            (Phase::Following(2..), _) => sleep(BETWEEN_STEPS).await,
            _ => {}
        }
        let scan = if let Phase::Scanning(scan) = &mut progress.phase { Some(scan) } else { None };
        let (began, is_scanning) = (Instant::now(), scan.is_some());
        let copied = copy::step(step, &progress.indexes, &mut progress.position, scan, self.width, &self.created).await;
        self.width = match &copied {
            Err(failure) if failure.is_over_budget() || failure.status == 429 => self.width / 2,
            _ => MAX_WIDTH.min(self.width + 1),
        };
        if self.width > 0 && copied.as_ref().is_err_and(Failure::is_over_budget) {
            return Ok(None);
        }
        // A disk that is short of room has the changes dropped. If that keeps happening, the copy itself may be the cause.
        if copied.as_ref().is_err_and(|failure| failure.status == 410)
            && Duration::from_millis(
                step.took_ms().saturating_sub(*progress.lost_changes_at_ms.get_or_insert(step.took_ms())),
            ) < TIMEOUT
        {
            (progress.phase, progress.created) = (Phase::Clearing(Scan::of_all()), 0);
            return Ok(None);
        }
        let Indexes { source: (_, source), destination: (_, destination) } = progress.indexes;
        // Small edits that take all of a partition's rate keep a large document out for as long as they go on.
        if began.elapsed() >= WAIT_OF_A_MIRROR && copied.as_ref().is_err_and(|failure| failure.status == 429) {
            if self.stalled_since.get_or_insert(began).elapsed() > TIMEOUT {
                return Ok(copied.err().map(|failure| self.fail(step, progress, failure)));
            }
            let is_busy = copy::has_many_changes(step, &progress.indexes, progress.position).await;
            if let Some(delay) = is_busy.and_then(|it| self.brake.after_stall(it)) {
                step.ask_for(JobEffect::SlowWrites(source, delay));
            }
        }
        let Copied { changes, has_caught_up } = copied?;
        let created = std::mem::take(self.created.get_mut());
        self.stalled_since.take_if(|_| has_caught_up);
        progress.is_behind = !has_caught_up;
        progress.created += created;
        progress.changes += changes;

        let is_swamped = !has_caught_up || changes > created && began.elapsed() > LONGEST_STEP;
        if let Some(delay) = self.brake.after(began.elapsed(), is_swamped, is_scanning || progress.awaited.is_some()) {
            step.ask_for(JobEffect::SlowWrites(source, delay));
        }
        progress.phase = match progress.phase.clone() {
            Phase::Scanning(scan) if scan.is_finished() => Phase::Following(1),
            Phase::Following(steps @ 1..) if has_caught_up => {
                // Writes are not to be held for a switch that would be refused.
                if steps == 1 {
                    step.ask_for(JobEffect::CheckWriters(source));
                }
                Phase::Following(steps - 1)
            }
            Phase::Following(0) if has_caught_up => {
                step.ask_for(JobEffect::HoldWrites(source, hold(progress)));
                Phase::Holding
            }
            Phase::Holding if has_caught_up && !step.is_cancelled() => {
                // An alias may have been added since the job began, and the copy may have gained fields.
                let indexes = &progress.indexes;
                let look = |reader: Reader| async move {
                    let (source, destination) = (find(&reader, &indexes.source)?, find(&reader, &indexes.destination)?);
                    own_fault(check_aliases(&reader, &source, &destination))
                };
                step.request().read(step.fresh(), look).await?.value?;
                let (copied_through, deletes_source) = (progress.position.epoch, self.deletes_source);
                step.ask_for(JobEffect::Switch(Switch { source, destination, copied_through, deletes_source }));
                Phase::Switching
            }
            phase => phase,
        };
        // In these phases, it has asked for nothing that the next step would not ask for again.
        if matches!(progress.phase, Phase::Scanning(_) | Phase::Following(1..)) && began >= self.next_release {
            step.ask_for(JobEffect::Release(progress.position.epoch));
            self.next_release = Instant::now() + BETWEEN_RELEASES;
        }
        Ok(None)
    }

    fn cancel(&self, step: &Step, progress: &LiveProgress) -> Option<Stage<LiveProgress>> {
        let has_switched = matches!(progress.phase, Phase::Switching) && step.effect().is_ok();
        (!has_switched).then(|| self.end(step, progress, None))
    }

    /// Whatever has been copied, no client has been led to it. Until it has started, the destination may be another job's.
    fn fail(&self, _: &Step, progress: &LiveProgress, mut failure: Failure) -> Stage<LiveProgress> {
        let LiveReindex { source, destination, .. } = self;
        if !matches!(progress.phase, Phase::Starting) {
            failure.reason += &format!("; [{source}] has not been switched, and [{destination}] can be deleted");
        }
        Stage::ended(failure.into())
    }

    /// Its rate limits only the scan.
    fn longest_pause(progress: &LiveProgress) -> Option<Duration> {
        let may_rest = matches!(progress.phase, Phase::Scanning(_)) && !progress.is_behind;
        Some(if may_rest { WHILE_THROTTLED } else { Duration::ZERO })
    }

    fn progress(&self, progress: &LiveProgress) -> Json {
        let LiveProgress { total, created, changes, position, failed_switches, .. } = progress;
        let phase = match progress.phase {
            Phase::Starting | Phase::Clearing(_) | Phase::Scanning(_) => "copying",
            Phase::Following(_) => "catching up",
            Phase::Holding | Phase::Switching => "switching",
        };
        let mut status = json!({
            "phase": phase,
            "total": total,
            "created": created,
            "changes": changes,
            "followed_epoch": position.epoch,
            "failed_switches": failed_switches,
        });
        if let Some(task) = &progress.awaited {
            status["waiting_for"] = json!(task);
        }
        status
    }
}

fn hold(progress: &LiveProgress) -> Duration {
    FIRST_HOLD * (1 << progress.failed_switches.min(MAX_DOUBLINGS))
}

/// One of the job's two indexes, and none that has taken its name.
fn find(reader: &Reader, (name, id): &(String, IndexId)) -> std::result::Result<Arc<Index>, epochal_model::Error> {
    let deleted = || ErrorKind::IndexNotFound.because(format!("the index [{name}] has been deleted"));
    reader.index(name).ok().filter(|index| index.id == *id).ok_or_else(deleted)
}

fn aliases_of(reader: &Reader, index: &Index) -> Vec<Alias> {
    reader.aliases().filter(|&(_, id)| id == index.id).map(|(alias, _)| alias.clone()).collect()
}

fn check_aliases(reader: &Reader, source: &Index, destination: &Index) -> Result<()> {
    check_filters_stay_fit(&aliases_of(reader, source), &source.schema, &destination.schema, meter_of(reader))
}

async fn check_empty(reader: &Reader, destination: Arc<Index>) -> Result<()> {
    if count_documents(reader, destination.clone()).await? > 0 {
        return Err(Failure::illegal(format!("[{}] must be empty to take an index's place", destination.name)));
    }
    Ok(())
}

impl LiveReindex {
    /// Refuses what cannot be switched, and tells whether the destination has yet to be made.
    fn lacks_destination(&self, reader: &Reader, source: &Index, first_seen: Option<Epoch>) -> Result<bool> {
        if reader.fills().any(|(_, index)| index.id == source.id || index.name == self.destination) {
            return Err(Failure::illegal("an index that is being restored or imported cannot be switched"));
        } else if !self.deletes_source && reader.aliases().all(|(_, index)| index != source.id) {
            return Err(Failure::illegal(format!(
                "[{}] has no alias to switch; with [delete_source], its own name becomes one",
                source.name
            )));
        }
        let Ok(existing) = reader.index(&self.destination) else {
            return Ok(true);
        };
        // An earlier copy of this request may have made it.
        if self.differences.is_some() && first_seen.is_none_or(|epoch| !reader.is_newer(existing.id, epoch)) {
            let reason = format!("index [{}] already exists, so [dest] cannot define it", self.destination);
            return Err(Failure::from(ErrorKind::IndexExists.because(reason)).about(&self.destination));
        }
        Ok(false)
    }

    /// Also counts the source's documents.
    async fn check_indexes(&self, reader: &Reader, source: &(String, IndexId)) -> Result<(Indexes, u64)> {
        let (source, destination) = (find(reader, source)?, reader.open_index(&self.destination)?);
        if destination.name != self.destination || destination.id == source.id {
            return Err(Failure::invalid("[dest] must name another index than [source], and not by an alias"));
        }
        check_empty(reader, destination.clone()).await?;
        check_aliases(reader, &source, &destination)?;
        let indexes = Indexes {
            source: (source.name.clone(), source.id),
            destination: (destination.name.clone(), destination.id),
        };
        Ok((indexes, count_documents(reader, source).await?))
    }

    fn end(&self, step: &Step, progress: &LiveProgress, switched: Option<Epoch>) -> Stage<LiveProgress> {
        let LiveProgress { total, created, changes, .. } = progress;
        let mut answer = step.with_pace(json!({
            "took": step.took_ms(),
            "timed_out": false,
            "total": total,
            "created": created,
            "changes": changes,
            "switched": switched.is_some(),
            "failures": [],
        }));
        match switched {
            Some(epoch) => answer["_epoch"] = json!(epoch),
            None => answer["canceled"] = "by user request".into(),
        }
        Stage::ended(Reply::ok(&answer))
    }
}
