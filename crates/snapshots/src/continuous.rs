//! A continuous backup: a job that follows every index, and saves the changes once a second as a [`Segment`].
//!
//! It also starts a snapshot at each interval, for the log to go on from, and a `_cleanup`, which applies the retention.
//! No failure ends it. If it has been unable to save changes until the cluster has dropped them, it begins a new stream,
//! with a new snapshot.

use crate::endpoints::{call, running_tasks, segment};
use crate::format::*;
use crate::repository::{Repository, names_in};
use crate::store::{Store, sha256};
use crate::{Snapshots, alarm, create, delete};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::{ChangePage, Followed, JobEffect, ReadOptions, Reader, WantedChanges};
use epochal_jobs::{Job, Stage, Step};
use epochal_model::{ChangePosition, ChangeSlice, Document, DocumentChange, Epoch, ErrorKind, Index};
use epochal_platform::in_proportion_to;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

const BETWEEN_SEGMENTS: Duration = Duration::from_secs(1);
/// While nothing changes, a segment says so this often, in milliseconds.
const BETWEEN_EMPTY_SEGMENTS: Time = 5000;
/// After a snapshot that has failed, the next begins no sooner.
const BETWEEN_TRIES: Time = 30_000;
/// The cluster is told this often which changes are saved, so that it need not keep them.
const BETWEEN_RELEASES: Duration = Duration::from_secs(10);
const PAGE_BYTES: usize = 8 << 20;

pub struct Continuous {
    snapshots: Snapshots,
    repository: String,
    /// See [`Repository::run`].
    run: u64,
    store: Option<Store>,
    next_turn: Instant,
    next_release: Instant,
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
    next_snapshot: Time,
    /// What is wrong with the log, and with the snapshots.
    error: Option<String>,
    snapshot_error: Option<String>,
}

impl Job for Continuous {
    const KIND: &'static str = "cluster:admin/snapshot/continuous";

    type Context = Snapshots;
    type Cursor = Progress;

    fn parse(snapshots: &Snapshots, request: &mut Request<'_>) -> Result<Continuous> {
        let run = request.params.number("run")?.unwrap_or_default();
        let (repository, _) = names_in(&snapshots.settings, request)?;
        let (next_turn, next_release) = (Instant::now(), Instant::now());
        Ok(Continuous { snapshots: snapshots.clone(), repository, run, store: None, next_turn, next_release })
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
        let all = Repository::all(step.gateway(), step.time_left()).await?;
        let Some(repository) = all.into_iter().find(|it| it.name == self.repository && it.run == self.run) else {
            return Ok(self.cancel(step, progress));
        };
        if progress.stream.is_none() {
            // The stream's name is kept before anything is written under it.
            progress.begin_stream(step, step.effect()?)?;
            return Ok(None);
        }
        let store = match self.store.take() {
            Some(store) => store,
            None => repository.open(&self.snapshots.settings, step.gateway()).await?,
        };
        save_segment(step, &store, progress).await?;
        progress.error = None;
        if Instant::now() >= self.next_release {
            step.ask_for(JobEffect::Release(progress.epoch));
            self.next_release = Instant::now() + BETWEEN_RELEASES;
        }
        if let Err(failure) = self.see_to_snapshots(step, &store, &repository, progress).await {
            alarm::raise(format_args!("the {} has no new snapshot: {}", self.description(), failure.reason));
            progress.snapshot_error = Some(failure.reason);
        }
        self.store = Some(store);
        Ok(None)
    }

    fn cancel(&self, _: &Step, progress: &Progress) -> Option<Stage<Progress>> {
        Some(Stage::ended(Reply::ok(&json!({"saved_epoch": progress.epoch}))))
    }

    fn fail(&self, _: &Step, progress: &Progress, failure: Failure) -> Stage<Progress> {
        if progress.error.is_none() {
            alarm::raise(format_args!("the {} is falling behind: {}", self.description(), failure.reason));
        } else {
            alarm::repeat();
        }
        Stage::Running(Progress { error: Some(failure.reason), ..progress.clone() })
    }

    fn progress(&self, progress: &Progress) -> Json {
        let error = progress.error.as_ref().or(progress.snapshot_error.as_ref());
        json!({"saved_epoch": progress.epoch, "saved_time_in_millis": progress.time, "error": error})
    }
}

pub fn description(repository: &str, run: u64) -> String {
    format!("continuous backup [{repository}] {run:x}")
}

impl Progress {
    fn begin_stream(&mut self, step: &Step, epoch: Epoch) -> Result<()> {
        let stream = Some(stream_name(step.gateway().cluster().ok_or_else(Failure::panic)?, epoch));
        *self = Progress { stream, epoch, time: self.time, ..Progress::default() };
        Ok(())
    }
}

impl Continuous {
    async fn see_to_snapshots(
        &self,
        step: &Step,
        store: &Store,
        repository: &Repository,
        progress: &mut Progress,
    ) -> Result<()> {
        let path = format!("/_snapshot/{}", segment(&repository.name));
        let interval = repository.interval.as_millis() as Time;
        progress.next_snapshot = progress.next_snapshot.min(store.now().saturating_add(interval));
        if let Some(name) = progress.awaited.clone() {
            let tasks = running_tasks(&step.request()).await?;
            if tasks.contains_key(&create::description(&repository.name, &name)) {
                return Ok(());
            }
            let manifest = store.root::<Manifest>(&manifest_path(&name)).await?;
            progress.awaited = None;
            let failed = || Failure::illegal(format!("the snapshot [{name}] has failed, and another will be tried"));
            progress.next_snapshot = manifest.ok_or_else(failed)?.head.started.saturating_add(interval);
            progress.snapshot_error = None;
            if !tasks.contains_key(&delete::description(&repository.name, None)) {
                let path = format!("{path}/_cleanup?wait_for_completion=false");
                call(step.request(), &self.snapshots, "POST", &path, &json!({})).await?;
            }
        } else if store.now() >= progress.next_snapshot && progress.definitions.is_some() {
            let name = format!("{AUTOMATIC}{}", store.now());
            progress.next_snapshot = store.now() + BETWEEN_TRIES;
            call(step.request(), &self.snapshots, "PUT", &format!("{path}/{name}"), &json!({})).await?;
            progress.awaited = Some(name);
        }
        Ok(())
    }
}

fn fresh(step: &Step) -> ReadOptions {
    ReadOptions { min_epoch: None, pin: None, timeout: step.time_left() }
}

/// Saves all changes up to a fresh epoch.
async fn save_segment(step: &Step, store: &Store, progress: &mut Progress) -> Result<()> {
    let (stream, after, copies) =
        (progress.stream.clone().unwrap_or_default(), progress.epoch, step.gateway().copies());
    let survey = |reader: Reader| async move {
        let indexes = reader.indexes();
        let is_lost = indexes.iter().any(|index| reader.floor_of_changes(index.id) > Some(after));
        Ok((Definitions::read(&reader, &indexes, copies, true), indexes, is_lost))
    };
    let read = step.gateway().read_for(&step.request().account.part(), fresh(step), survey).await?;
    let ((definitions, indexes, is_lost), epoch, time) = (read.value, read.epoch, store.now().max(progress.time));
    if is_lost && let Some(saved) = store.root::<Segment>(&segment_path(&stream, after)).await? {
        // This run was held up, and another has saved and released them meanwhile.
        (progress.epoch, progress.time, progress.definitions) = (saved.epoch, saved.time, None);
        return Ok(());
    } else if is_lost {
        alarm::raise(format_args!(
            "the continuous backup [{}] lacks the changes of epochs {after} to {epoch}",
            store.name
        ));
        return progress.begin_stream(step, epoch);
    } else if epoch <= after {
        return Ok(());
    }

    let mut changes = Vec::new();
    for index in &indexes {
        save_changes(step, store, &format!("changes/{stream}/{:020}", after.0), index, (after, epoch), &mut changes)
            .await?;
    }
    let text = serde_json::to_vec(&definitions).expect("they serialize");
    let hash = sha256(&text);
    let definitions = match &progress.definitions {
        Some((known, _)) if *known == hash && changes.is_empty() && time < progress.time + BETWEEN_EMPTY_SEGMENTS => {
            return Ok(());
        }
        Some((known, object)) if *known == hash => object.clone(),
        _ => store.put_text(&format!("changes/{stream}/definitions"), text).await?.0,
    };
    // A folder that is no longer mounted would take the segment as well.
    store.check_format().await?;
    let (segment, path) = (Segment { after, epoch, time, definitions, changes }, segment_path(&stream, after));
    progress.definitions = Some((hash, segment.definitions.clone()));
    // An earlier try may have written it, with an earlier end.
    let segment = if store.create_root(&path, &segment).await? { segment } else { store.required(&path).await? };
    progress.definitions.take_if(|(_, object)| *object != segment.definitions);
    (progress.epoch, progress.time) = (segment.epoch, segment.time);
    Ok(())
}

async fn save_changes(
    step: &Step,
    store: &Store,
    folder: &str,
    index: &Arc<Index>,
    (after, through): (Epoch, Epoch),
    saved: &mut Vec<Changes>,
) -> Result<()> {
    let mut from = ChangePosition::after(after);
    let max_bytes = PAGE_BYTES.min(step.gateway().memory() / 256);
    while from.epoch < through {
        let wanted =
            WantedChanges { index: index.id, from, slice: ChangeSlice::WHOLE, max_count: usize::MAX, max_bytes };
        let account = step.request().account.part();
        let read = |reader: Reader| async move { reader.changes(wanted).await };
        let ChangePage { mut changes, next, .. } = match step.gateway().read_for(&account, fresh(step), read).await {
            // The next try no longer finds the index, or else finds that changes are lost.
            Err(error) if error.kind == ErrorKind::ChangesGone => {
                return Err(ErrorKind::Unavailable.because(error.reason).into());
            }
            read => read?.value,
        };
        from = next;
        changes.retain(|change| change.epoch <= through);
        if !changes.is_empty() {
            let (text, mappings) = in_proportion_to(account.charged(), || render_changes(index, changes))?;
            saved.push(Changes { index: index.id, object: store.put_text(folder, text).await?.0, mappings });
        }
    }
    Ok(())
}

fn render_changes(index: &Index, changes: Vec<DocumentChange>) -> Result<(Vec<u8>, Mappings)> {
    let as_document = |DocumentChange { id, epoch, seq, version, routing, source, .. }| Document {
        id,
        version,
        seq,
        epoch,
        routing,
        source,
        original_epoch: Default::default(),
    };
    let documents = Vec::from_iter(changes.into_iter().map(as_document));
    let (plain, mappings) = render(index, &documents)?;
    let mut text = Vec::with_capacity(plain.len() + 24 * documents.len());
    for (document, line) in documents.iter().zip(lines(&plain)) {
        text.extend(format!(r#"{{"_epoch":{},"#, document.epoch).bytes());
        text.extend(&line[1..line.len() - "}\n".len()]);
        text.extend(if document.source.is_some() { "}\n" } else { "null}\n" }.bytes());
    }
    Ok((text, mappings))
}
