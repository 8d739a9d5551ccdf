//! Takes a snapshot: scans every partition at one pinned epoch, and uploads the documents that its parent lacks.

mod spans;

use crate::endpoints::{call, running_tasks, segment};
use crate::format::*;
use crate::moved::Balance;
use crate::repository::{Repository, check_name, names_in};
use crate::store::{Store, fault, is_damage};
use crate::{Settings, Snapshots, alarm, continuous, delete};
use epochal_api::names::Selection;
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_api::shared::count_documents;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result, own_fault};
use epochal_dsl::json;
use epochal_gateway::{JobId, JobInfo, Pin, PinUse, ReadOptions, Reader, Work};
use epochal_jobs::{Job, Stage, Step};
use epochal_model::{Epoch, ErrorKind, IndexId, PartitionId, Seq};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use spans::{documents_in, save_some};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// The job's record keeps its pin open. This is for how long one is left if a gateway dies before there is a record.
const KEEP_ALIVE: Duration = Duration::from_secs(90);
/// For so long, a step goes on to the next partition of an index without documents, since there may be thousands of those.
const TIME_FOR_EMPTY_INDEXES: Duration = Duration::from_secs(1);
const TIME_FOR_THE_LOG: Duration = Duration::from_secs(10);
const MAX_METADATA_BYTES: usize = 1024;

pub struct Create {
    settings: Arc<Settings>,
    repository: String,
    name: String,
    /// `None` for all.
    indexes: Option<String>,
    selection: Selection,
    has_global_state: bool,
    metadata: Option<Json>,
    /// Whether a continuous backup has asked for it.
    is_automatic: bool,
    /// What has been read of the repository.
    opened: Option<(Store, Begun)>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    repository: Repository,
    uuid: String,
    pin: Pin,
    definitions: Object,
    /// With the number of documents that the groups count, unless the index is hidden.
    indexes: Vec<(IndexId, Option<u64>)>,
    /// With the former ones of which the parent has spans.
    partitions: Vec<PartitionId>,
    /// How many partitions of indexes are done, and where the next goes on.
    done: usize,
    from: Seq,
    /// The end of the last of the parent's spans that a page has been compared with. Each is given to only one.
    #[serde(default)]
    compared: Seq,
    /// `None` if the index's documents are saved where the scan finds them.
    #[serde(default)]
    moved: Option<Moved>,
    /// The last index whose balance did not end at zero.
    #[serde(default)]
    unbalanced: Option<IndexId>,
    last_list: Option<Object>,
    documents: u64,
    added_bytes: u64,
    /// Why it is ending without a manifest.
    failure: Option<(u16, String)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Moved {
    parents_epoch: Epoch,
    balance: Balance,
    /// The last list and the number of documents when the index was begun.
    before: (Option<Object>, u64),
}

impl Job for Create {
    const KIND: &'static str = "cluster:admin/snapshot/create";
    const GIVES_WAY_TO: Option<Work> = Some(Work::Read);
    const CHANGES_INDEXES: bool = false;

    type Context = Arc<Settings>;
    type Cursor = Progress;

    fn parse(settings: &Arc<Settings>, request: &mut Request<'_>) -> Result<Create> {
        let (repository, name) = names_in(settings, request)?;
        let name = name.unwrap_or("_".into());
        if check_name("snapshot", &name).is_err() || name != name.to_lowercase() {
            let rule =
                "is in lower case, has at most 200 bytes, no space and none of \\/*?\"<>|,# and does not begin with _";
            return Err(invalid_name(&repository, &name, &format!("a name {rule}")));
        }
        let mut body = request.object("create snapshot")?;
        // Java's high-level client repeats its URL there.
        body.drop_default("repository", repository.as_str().into());
        body.drop_default("snapshot", name.as_str().into());
        body.drop_default("settings", json!({}));
        body.drop_default("metadata", Json::Null);
        // It is whole, or there is none.
        body.read("partial", json::flag)?;
        let job = Create {
            indexes: body
                .read("indices", json::strings)?
                .map(|it| it.join(","))
                .filter(|it| !["", "*", "_all"].contains(&&**it)),
            selection: Selection::default().overridden_by(&mut body)?,
            has_global_state: body.read("include_global_state", json::flag)?.unwrap_or(true),
            metadata: body.read("metadata", json::members)?.map(Json::from),
            is_automatic: request.is_restoring(),
            settings: settings.clone(),
            repository,
            name,
            opened: None,
        };
        if job.metadata.as_ref().is_some_and(|it| it.to_string().len() > MAX_METADATA_BYTES) {
            return Err(Failure::illegal("[metadata] must be smaller than 1024 bytes"));
        }
        body.finish().map(|()| job)
    }

    fn description(&self) -> String {
        description(&self.repository, &self.name)
    }

    async fn begin(&mut self, step: &mut Step) -> Result<Stage<Progress>> {
        let gateway = step.gateway().clone();
        let repository = Repository::find(&step.request(), &self.repository).await?.writable()?;
        let store = repository.open_for_task(&self.settings, &gateway).await?;
        if self.is_name_taken(&store).await? {
            return Err(self.name_is_taken());
        }
        let mut tasks = running_tasks(step.gateway(), step.time_left()).await?;
        // A cluster that is started from images of its disks learns only by its next save whether a stream is still its own.
        let has_saved =
            |task: &_| self.settings.first_epoch.get().is_some_and(|&it| continuous::has_saved_beyond(task, it));
        tasks.retain(|_, task| self.is_automatic || has_saved(task));
        let streams = continuous::running_streams(&tasks);
        let (this, copies) = (&*self, gateway.copies());
        let survey = |reader: Reader| async move {
            // Templates have no history, and a follower's next sync point may be hours after this one.
            if reader.replication().following_at(reader.epoch()).and(reader.later_change_of_templates()).is_some() {
                return Ok(Ok(None));
            }
            own_fault(this.survey(&reader, copies).await.map(Some))
        };
        let (pin, present, (definitions, indexes, partitions)) = loop {
            let pin = gateway.pin_everything(KEEP_ALIVE, step.time_left()).await?;
            step.note_pin(pin);
            let present = gateway.present(step.time_left()).await?;
            match step.request().read(at(pin, step.time_left()), survey).await?.value? {
                Some(found) => break (pin, present, found),
                None => gateway.unpin_everything(pin, step.time_left()).await?,
            }
        };

        let uuid = format!("{:016x}{:016x}", gateway.host().random(), gateway.host().random());
        let version = gateway.known_cluster_version();
        let head = Head {
            name: self.name.clone(),
            uuid: uuid.clone(),
            cluster: gateway.cluster().ok_or_else(Failure::panic)?,
            epoch: pin.epoch,
            started: present.time.0,
            index_names: definitions.visible().map(|(name, _)| name.clone()).collect(),
            has_global_state: self.has_global_state,
            is_base: self.indexes.is_none(),
            metadata: self.metadata.clone(),
            is_anchored: true,
            is_clients: !self.is_automatic,
            streams: Some(streams),
            log_time: Some(present.log_time),
            order: None,
            has_originals: version >= ClusterVersion::V10,
            has_deletes: version >= ClusterVersion::V11,
        };
        let write = async {
            let begun = announce(&store, head, pin, &indexes).await?;
            Result::Ok((begun, store.put_json(&objects_folder(&uuid), &definitions).await?))
        };
        let (begun, definitions) = tokio::select! {
            biased;
            written = write => written?,
            never = gateway.keep_open(pin, KEEP_ALIVE) => match never {},
        };
        let lists = begun.parent.iter().flat_map(|it| it.indexes.values()).flat_map(|it| &it.lists);
        let partitions = Vec::from_iter(BTreeSet::from_iter(lists.map(|it| it.partition).chain(partitions)));
        self.opened = Some((store, begun));
        Ok(Stage::Running(Progress {
            repository,
            uuid,
            pin,
            definitions,
            indexes,
            partitions,
            done: 0,
            from: 0,
            compared: 0,
            moved: None,
            unbalanced: None,
            last_list: None,
            documents: 0,
            added_bytes: 0,
            failure: None,
        }))
    }

    async fn advance(&mut self, step: &mut Step, progress: &mut Progress) -> Result<Option<Stage<Progress>>> {
        let path = begun_path(&self.name, &progress.uuid);
        let (store, begun) = match self.opened.take() {
            Some((store, begun)) if store.has(&path).await? => (store, begun),
            _ => {
                let store = progress.repository.reopen(&self.settings, step.gateway()).await?;
                let Some(begun) = store.root(&path).await? else {
                    return self.find_manifest(&store, progress).await.map(Some);
                };
                (store, begun)
            }
        };
        let (store, begun) = &*self.opened.insert((store, begun));
        let (store, begun) = (store.clone(), begun.clone());
        if let Some((_, reason)) = &progress.failure {
            // The store may have taken the manifest, although it did not say so.
            if let Ok(end) = self.find_manifest(&store, progress).await {
                return Ok(Some(end));
            }
            store.delete_anchors(&self.name, &progress.uuid).await?;
            let failed = Begun { parent: None, failure: Some(reason.clone()), ..begun };
            // A full store takes no file until this snapshot's objects are gone.
            let is_noted = store.replace_root(&path, &failed).await.is_ok();
            if !is_noted {
                store.delete(&path).await?;
            }
            // If this fails, the next sweep sees to it.
            let _ = delete::sweep(step, &store, Some(&progress.uuid)).await;
            if !is_noted {
                store.replace_root(&path, &failed).await?;
            }
            return Ok(Some(self.failed(progress)));
        }
        let (width, began) = (progress.partitions.len(), Instant::now());
        while progress.indexes.get(progress.done / width).is_some_and(|&(_, count)| count == Some(0)) {
            if !begun.head.has_deletes {
                progress.done += width;
            } else if began.elapsed() < TIME_FOR_EMPTY_INDEXES {
                save_some(step, &store, &begun, progress).await?;
            } else {
                return Ok(None);
            }
        }
        if progress.done < progress.indexes.len() * width {
            return save_some(step, &store, &begun, progress).await.map(|()| None);
        }
        if self.is_automatic && begun.head.has_originals {
            await_log(step, &begun.head).await?;
        }
        let manifest = gather(step, &store, begun, progress).await?;
        if store.has(&path).await? {
            store.claim_name(&manifest).await?;
        }
        let end = self.find_manifest(&store, progress).await;
        if end.as_ref().err().is_none_or(Failure::is_final) {
            // If this fails, the next sweep sees to it.
            let _ = store.delete(&path).await;
        }
        end.map(Some)
    }

    fn cancel(&self, step: &Step, progress: &Progress) -> Option<Stage<Progress>> {
        let cancelled = Failure::bad_request("task_cancelled_exception", "it was cancelled");
        progress.failure.is_none().then(|| self.fail(step, progress, cancelled))
    }

    fn fail(&self, step: &Step, progress: &Progress, failure: Failure) -> Stage<Progress> {
        if progress.failure.is_some() {
            return self.failed(progress);
        }
        alarm::raise_once_kept(step, format!("the {} has failed: {}", self.description(), failure.reason));
        Stage::Running(Progress { failure: Some((failure.status, failure.reason)), ..progress.clone() })
    }

    fn progress(&self, progress: &Progress) -> Json {
        let total: u64 = progress.indexes.iter().filter_map(|&(_, count)| count).sum();
        json!({"total": total, "created": progress.documents, "added_bytes": progress.added_bytes, "epoch": progress.pin.epoch})
    }

    fn pin(progress: &Progress) -> Option<Pin> {
        Some(progress.pin)
    }
}

type Survey = (Definitions, Vec<(IndexId, Option<u64>)>, Vec<PartitionId>);

impl Create {
    async fn survey(&self, reader: &Reader, copies: usize) -> Result<Survey> {
        // A log needs the documents of an index that is still hidden, since it has only the rest.
        let indexes =
            self.indexes.as_ref().map_or_else(|| Ok(reader.indexes()), |it| self.selection.select(reader, it))?;
        let mut counts = Vec::new();
        for index in &indexes {
            let is_skipped = self.indexes.is_none() && reader.is_hidden(index);
            counts
                .push((index.id, if is_skipped { None } else { Some(count_documents(reader, index.clone()).await?) }));
        }
        let definitions = Definitions::read(reader, &indexes, copies, self.has_global_state);
        Ok((definitions, counts, reader.partitions()?.ids().collect()))
    }

    async fn is_name_taken(&self, store: &Store) -> Result<bool> {
        match store.manifest(&self.name).await {
            Err(failure) if is_damage(&failure) => Ok(true),
            found => Ok(found?.is_some()),
        }
    }

    /// It has succeeded exactly if the repository has its manifest, and the copy of that.
    async fn find_manifest(&self, store: &Store, progress: &Progress) -> Result<Stage<Progress>> {
        let deleted = || fault(&self.repository, "the snapshot has been deleted meanwhile");
        let manifest = store.manifest(&self.name).await?.ok_or_else(deleted)?;
        if manifest.head.uuid != progress.uuid {
            return Err(self.name_is_taken());
        } else if manifest.head.is_anchored {
            store.create_root(&copy_path(&self.name, &progress.uuid), &manifest).await?;
        }
        // If the store has been rolled back since `gather`, and lacks any of its objects, it lacks the last.
        let ends = [manifest.definitions.clone()].into_iter().chain(progress.last_list.clone());
        if !(store.is_kept(&manifest.head).await? && store.has_all(ends).await?) {
            store.delete_snapshot(&self.name, Some(&progress.uuid)).await?;
            return Err(deleted());
        }
        Ok(Stage::ended(Reply::ok(&json!({"snapshot": describe(&manifest.head, Ok(&manifest))}))))
    }

    fn name_is_taken(&self) -> Failure {
        invalid_name(&self.repository, &self.name, "snapshot with the same name already exists")
    }

    fn failed(&self, progress: &Progress) -> Stage<Progress> {
        let (status, reason) = progress.failure.clone().unwrap_or_default();
        let reason = format!("the {} has failed: {reason}", self.description());
        Stage::ended(Failure::new(if status < 429 { 400 } else { 500 }, "snapshot_exception", reason).into())
    }
}

/// By this, a snapshot that has begun is matched with its task.
pub fn description(repository: &str, name: &str) -> String {
    format!("snapshot [{repository}:{name}]")
}

/// Starts one for another job, and gives its task.
pub async fn start(step: &Step, snapshots: &Snapshots, repository: &str, name: &str) -> Result<JobId> {
    let path = format!("/_snapshot/{}/{name}", segment(repository));
    let answer = call(step.request(), snapshots, "PUT", &path, &json!({})).await?;
    epochal_jobs::id_of_task(answer["task"].as_str().unwrap_or_default())
}

/// Tells that one has failed, and why, if its task is still remembered.
pub async fn failure_of(step: &Step, name: &str, task: Option<JobId>) -> Result<String> {
    let ended = match task {
        Some(_) => step.gateway().jobs(task, step.time_left()).await?.pop(),
        None => None,
    };
    let answer: Json = ended.and_then(|it| it.answer?.body.parse().ok()).unwrap_or_default();
    let cause = answer["error"]["reason"].as_str().map(|it| format!(": {it}")).unwrap_or_default();
    Ok(format!("the snapshot [{name}] has failed, and another will be tried{cause}"))
}

/// The UUIDs of this cluster's snapshots that nobody is taking any more, although they tell of no failure.
pub async fn without_a_run(request: &Request<'_>, repository: &str, begun: &[Begun]) -> Result<BTreeSet<String>> {
    let Request { gateway, deadline, .. } = *request;
    let mut unpinned = Vec::new();
    for Begun { head, pin, failure, .. } in begun {
        if failure.is_some() || gateway.cluster() != Some(head.cluster) {
            continue;
        } else if let Some(pin) = *pin {
            match gateway.read(at(pin, deadline.left()), |_| async { Ok(()) }).await {
                Ok(_) => continue,
                Err(error) if error.kind == ErrorKind::PinMissing => {}
                Err(error) => return Err(error.into()),
            }
        }
        unpinned.push(head);
    }
    let tasks = running_tasks(gateway, deadline.left()).await?;
    unpinned.retain(|head| !tasks.contains_key(&description(repository, &head.name)));
    Ok(unpinned.into_iter().map(|head| head.uuid.clone()).collect())
}

/// A snapshot as OpenSearch shows it, given its manifest or else why it has failed, if it has.
pub fn describe(head: &Head, end: std::result::Result<&Manifest, Option<&str>>) -> Json {
    let (ended, count) = (end.map_or(0, |it| it.ended), head.index_names.len());
    let mut shown = json!({
        "snapshot": head.name,
        "uuid": head.uuid,
        "epoch": head.epoch,
        "indices": head.index_names,
        "data_streams": [],
        "include_global_state": head.has_global_state,
        "state": end.map_or_else(|reason| reason.map_or("IN_PROGRESS", |_| "FAILED"), |_| "SUCCESS"),
        "start_time": iso(head.started),
        "start_time_in_millis": head.started,
        "end_time": iso(ended),
        "end_time_in_millis": ended,
        "duration_in_millis": (ended - head.started).max(0),
        "failures": [],
        "shards": {
            "total": count,
            "failed": if matches!(end, Err(Some(_))) { count } else { 0 },
            "successful": if end.is_ok() { count } else { 0 },
        },
    });
    match end {
        Ok(manifest) => {
            shown["documents"] =
                json!(manifest.indexes.values().filter(|it| !it.is_hidden).map(|it| it.documents).sum::<u64>());
            shown["size_in_bytes"] = json!(manifest.bytes);
            shown["added_in_bytes"] = json!(manifest.added_bytes);
        }
        Err(Some(reason)) => shown["reason"] = json!(reason),
        Err(None) => {}
    }
    if let Some(metadata) = &head.metadata {
        shown["metadata"] = metadata.clone();
    }
    shown
}

fn invalid_name(repository: &str, name: &str, why: &str) -> Failure {
    Failure::bad_request(
        "invalid_snapshot_name_exception",
        format!("[{repository}:{name}] Invalid snapshot name [{name}], {why}"),
    )
}

fn at(pin: Pin, timeout: Duration) -> ReadOptions {
    ReadOptions { min_epoch: None, pin: Some(PinUse { pin, keep_alive: None }), timeout }
}

/// Gives it its order, chooses the parent, and keeps sweeps from its objects.
async fn announce(store: &Store, mut head: Head, pin: Pin, indexes: &[(IndexId, Option<u64>)]) -> Result<Begun> {
    // The newest of those that have the most of these indexes.
    let shared = |it: &Manifest| indexes.iter().filter(|(id, _)| it.indexes.contains_key(id)).count();
    let roots = store.roots().await?;
    head.order = Some(roots.heads().map(|it| it.order() + 1).fold(head.started, Time::max));
    let parent = roots.manifests.into_iter().filter(|it| it.head.cluster == head.cluster).max_by_key(shared);
    let anchors = head.is_anchored.then(|| anchor_paths(&head.name, &head.uuid));
    let (path, mut begun) = (begun_path(&head.name, &head.uuid), Begun { head, parent, failure: None, pin: Some(pin) });
    store.replace_root(&path, &begun).await?;
    for anchor in anchors.into_iter().flatten() {
        store.replace_root(&anchor, &json!({})).await?;
    }
    // Only a parent that is still there now is sure to have been spared by every sweep.
    if let Some(Manifest { head, .. }) = &begun.parent
        && store.manifest(&head.name).await?.is_none_or(|it| it.head.uuid != head.uuid)
    {
        begun.parent = None;
        store.replace_root(&path, &begun).await?;
    }
    Ok(begun)
}

/// A follower can load a snapshot only with the segment that has its epoch. So it is not to be restored before there is one,
/// unless the log is held up.
async fn await_log(step: &Step, head: &Head) -> Result<()> {
    let began = Instant::now();
    let is_behind = |task: &JobInfo| {
        let is_own = |stream: &str| head.is_base_of(stream);
        continuous::status(task, "stream").as_str().is_some_and(is_own)
            && continuous::status(task, "saved_epoch").as_u64() < Some(head.epoch.0)
    };
    while began.elapsed() < TIME_FOR_THE_LOG
        && running_tasks(step.gateway(), step.time_left()).await?.values().any(is_behind)
    {
        sleep(TIME_FOR_THE_LOG / 100).await;
    }
    Ok(())
}

/// Reads the lists back, and checks them against the groups' counts and the objects that the store has.
async fn gather(
    step: &Step,
    store: &Store,
    Begun { head, parent, .. }: Begun,
    progress: &Progress,
) -> Result<Manifest> {
    let mut indexes = BTreeMap::from_iter(
        progress
            .indexes
            .iter()
            .map(|&(id, count)| (id, Contents { is_hidden: count.is_none(), ..Contents::default() })),
    );
    let (mut next, mut bytes) = (progress.last_list.clone(), 0);
    let (folder, mut own) = (objects_folder(&progress.uuid), vec![progress.definitions.clone()]);
    let present = BTreeSet::from_iter(store.list(&folder).await?.into_iter().map(|it| it.path));
    let is_lost = |it: &&Piece| writer_of(&it.object) == Some(&progress.uuid) && !present.contains(&it.object);
    while let Some(object) = next {
        let list: List = store.json(&object).await?;
        if let Some(lost) = list.pieces().find(is_lost) {
            return Err(store.damaged(&lost.object, "is missing"));
        }
        own.extend(list.pieces().map(|it| &it.object).filter(|it| present.contains(*it)).chain([&object]).cloned());
        let contents = indexes.entry(list.index).or_default();
        contents.documents += documents_in(&list);
        bytes += list.pieces().map(|piece| piece.bytes).sum::<u64>();
        let (below, mappings) = (list.spans.last().map_or(0, |span| span.below), list.mappings.into_keys().collect());
        contents.lists.push(ListSummary { object, partition: list.partition, below, mappings });
        next = list.previous;
    }
    indexes.values_mut().for_each(|contents| contents.lists.reverse());
    for &(id, count) in &progress.indexes {
        if let Some(count) = count.filter(|&count| count != indexes[&id].documents) {
            let reason = format!("an index has {count} documents, but {} were saved", indexes[&id].documents);
            return Err(fault(&store.name, reason));
        }
    }
    let (definitions, added_bytes) = (progress.definitions.clone(), progress.added_bytes);
    let sources = Some(Sources { tally: tally(&folder, own), parent: parent.map(|it| it.head.uuid) });
    let ended = step.gateway().present(step.time_left()).await?.time.0;
    Ok(Manifest { head, ended, definitions, indexes, bytes, added_bytes, sources })
}
