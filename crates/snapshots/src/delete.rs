//! Deletes snapshots, or what has outlived a continuous backup's retention, and then sweeps up what nothing names.
//!
//! A sweep may run beside snapshots, even another cluster's. It lists the objects first, and the roots after that. So an
//! object is deleted only if its writer had ended, and neither a manifest nor the parent of a running snapshot named it.
//! Nothing can name such an object again, unless the store is rolled back. So it looks at the roots before each batch.

use crate::endpoints::{choose_snapshots, running_tasks};
use crate::format::*;
use crate::repository::{Repository, names_in};
use crate::roots::Roots;
use crate::store::{File, Store};
use crate::{Settings, alarm, restore, retention};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_jobs::{Job, Stage, Step};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{sync::Arc, time::Duration};

/// A snapshot that has no task, and has written nothing for so long, is taken for dead.
const MAX_SILENCE: Duration = Duration::from_secs(24 * 60 * 60);
/// So many objects are deleted between two looks at the roots.
const BATCH: usize = 128;

pub struct Delete {
    settings: Arc<Settings>,
    repository: String,
    /// `None` for a `_cleanup`.
    names: Option<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Doomed {
    repository: Repository,
    /// Each name with its UUID, or without one if its manifest is damaged.
    snapshots: Vec<(String, Option<String>)>,
}

impl Job for Delete {
    const KIND: &'static str = "cluster:admin/snapshot/delete";
    const CHANGES_INDEXES: bool = false;

    type Context = Arc<Settings>;
    type Cursor = Doomed;

    fn parse(settings: &Arc<Settings>, request: &mut Request<'_>) -> Result<Delete> {
        let (repository, names) = names_in(settings, request)?;
        request.object("delete snapshot")?.finish()?;
        if names.is_none() && request.line.0 == "DELETE" {
            return Err(Failure::illegal("the name of a snapshot does not begin with _"));
        }
        Ok(Delete { settings: settings.clone(), repository, names })
    }

    fn description(&self) -> String {
        description(&self.repository, self.names.as_deref())
    }

    async fn begin(&mut self, step: &mut Step) -> Result<Stage<Doomed>> {
        let repository = Repository::find(&step.request(), &self.repository).await?.writable()?;
        let store = repository.open(&self.settings, step.gateway()).await?;
        let mut snapshots = Vec::new();
        if let Some(names) = &self.names {
            let roots = store.roots().await?;
            let chosen = choose_snapshots(&store, &roots, names, false)?;
            let all = &roots.anchors | &roots.heads().map(|it| (it.name.clone(), it.uuid.clone())).collect();
            snapshots
                .extend(all.into_iter().filter(|it| chosen.contains(&it.0)).map(|(name, uuid)| (name, Some(uuid))));
            snapshots.extend(roots.damaged_names().filter(|it| chosen.contains(*it)).map(|name| (name.into(), None)));
            let tasks = running_tasks(step.gateway(), step.time_left()).await?;
            let is_read = |uuid: &String| tasks.values().any(|task| restore::reads_snapshot(task, uuid));
            if let Some((name, _)) = snapshots.iter().find(|(_, uuid)| uuid.as_ref().is_some_and(is_read)) {
                let reason = format!("[{}:{name}] cannot be deleted while it is being restored", self.repository);
                return Err(Failure::new(503, "concurrent_snapshot_execution_exception", reason));
            }
        }
        Ok(Stage::Running(Doomed { repository, snapshots }))
    }

    async fn advance(&mut self, step: &mut Step, doomed: &mut Doomed) -> Result<Option<Stage<Doomed>>> {
        let store = doomed.repository.reopen(&self.settings, step.gateway()).await?;
        for (name, uuid) in &doomed.snapshots {
            store.delete_snapshot(name, uuid.as_deref()).await?;
        }
        store.check_identity().await?;
        if self.names.is_none() && doomed.repository.is_continuous {
            retention::expire(step, &store, &doomed.repository).await?;
        }
        let answer = match (sweep(step, &store, None).await, &self.names) {
            (Ok((blobs, bytes)), None) => json!({"results": {"deleted_bytes": bytes, "deleted_blobs": blobs}}),
            (Ok(_), Some(_)) => json!({"acknowledged": true}),
            (Err(failure), None) => return Err(failure),
            (Err(failure), Some(_)) => json!({"acknowledged": true, "not_swept": failure.reason}),
        };
        Ok(Some(Stage::ended(Reply::ok(&answer))))
    }

    fn cancel(&self, _: &Step, _: &Doomed) -> Option<Stage<Doomed>> {
        None
    }

    fn fail(&self, step: &Step, _: &Doomed, failure: Failure) -> Stage<Doomed> {
        alarm::raise_once_kept(step, format!("the task to {} has failed: {}", self.description(), failure.reason));
        Stage::ended(failure.into())
    }

    fn progress(&self, _: &Doomed) -> Json {
        json!({})
    }
}

pub fn description(repository: &str, names: Option<&str>) -> String {
    names.map_or(format!("clean up [{repository}]"), |names| format!("delete [{repository}:{names}]"))
}

/// Gives how many objects it has deleted, and their bytes.
///
/// `failed` is the UUID of a snapshot that has just failed. Its store may not be showing all of its files, so then nothing is
/// deleted for the mere lack of a root, but only what a snapshot wrote that is known to have failed or died.
pub async fn sweep(step: &Step, store: &Store, failed: Option<&str>) -> Result<(usize, u64)> {
    let mut objects = VecDeque::from(store.list("objects").await?);
    let spares = Vec::from_iter(objects.iter().filter_map(|it| anchored_by(&it.path)).map(String::from));
    objects.retain(|it| writer_of(&it.path).is_some());
    let writer = |path: &str| writer_of(path).unwrap_or_default().to_owned();
    let mut last_written = BTreeMap::<_, Time>::new();
    for object in &objects {
        let last = last_written.entry(writer(&object.path)).or_default();
        *last = object.written.max(*last);
    }
    let mut roots = store.roots().await?;
    let tasks = running_tasks(step.gateway(), step.time_left()).await?;
    let now = step.gateway().present(step.time_left()).await?;
    // Only its own cluster has its log time. The time of day guards one that a copy of this cluster is taking.
    let is_silent = |head: &Head| {
        let last = last_written.get(&head.uuid).map_or(head.started, |&last| last.max(head.started));
        step.gateway().cluster() == Some(head.cluster)
            && head.log_time.is_some_and(|began| began + MAX_SILENCE < now.log_time)
            && now.time.0 - last > MAX_SILENCE.as_millis() as Time
    };
    let is_dead = |Begun { head, failure, .. }: &Begun| {
        let has_ended = roots.manifests.iter().any(|it| it.head.uuid == head.uuid);
        let is_running = tasks.contains_key(&crate::create::description(&store.name, &head.name));
        !is_running && (has_ended || failure.is_none() && is_silent(head))
    };
    if let Some(uuid) = failed {
        let given_up = roots.begun.iter().filter(|it| it.failure.is_some() || is_dead(it));
        let given_up = BTreeSet::from_iter(given_up.map(|it| it.head.uuid.as_str()).chain([uuid]));
        objects.retain(|it| given_up.contains(writer(&it.path).as_str()));
    }
    let dead =
        Vec::from_iter(roots.begun.iter().filter(|it| is_dead(it)).map(|it| begun_path(&it.head.name, &it.head.uuid)));
    // Whoever has lost that file writes no manifest from now on, but may just have.
    let damaged = roots.damaged.keys().filter(|path| path.ends_with(".begun")).cloned();
    let dead = Vec::from_iter(dead.into_iter().chain(damaged));
    if !dead.is_empty() {
        store.delete_all(dead).await?;
        roots = store.roots().await?;
    }
    let mut read = BTreeSet::new();
    spare(store, &roots, &mut read, &mut objects).await?;
    if failed.is_none() {
        store.delete_all(remains(&roots, &spares)).await?;
    }

    let (batch, mut count, mut bytes) = (step.gateway().host().limit(BATCH).max(4), 0, 0);
    while !objects.is_empty() {
        if store.has_more_than(&roots).await? {
            roots = store.roots().await?;
            spare(store, &roots, &mut read, &mut objects).await?;
        }
        let garbage = Vec::from_iter(objects.drain(..batch.min(objects.len())));
        (count, bytes) = (count + garbage.len(), bytes + garbage.iter().map(|it| it.bytes).sum::<u64>());
        store.delete_all(garbage.into_iter().map(|it| it.path).collect()).await?;
    }
    Ok((count, bytes))
}

/// The small files that are left of deleted snapshots, given the UUIDs of the spare anchors.
fn remains(roots: &Roots, spares: &[String]) -> Vec<String> {
    let uuids = BTreeSet::from_iter(roots.heads().map(|it| &it.uuid));
    let loose = roots.anchors.iter().filter(|it| !uuids.contains(&it.1)).map(|(name, uuid)| anchor_path(name, uuid));
    let loose = loose.chain(spares.iter().filter(|uuid| !uuids.contains(uuid)).map(|uuid| spare_anchor_path(uuid)));
    loose.chain(roots.remains.iter().cloned()).collect()
}

/// Takes all that some roots need out of the `garbage`. For the lists that have been `read`, that is done already.
async fn spare(store: &Store, roots: &Roots, read: &mut BTreeSet<Object>, garbage: &mut VecDeque<File>) -> Result<()> {
    // There is no telling what a damaged manifest names.
    if let Some(failure) = roots.damaged.values().next() {
        return Err(failure.clone());
    }
    let running = Vec::from_iter(roots.begun.iter().filter(|it| it.failure.is_none()));
    let manifests = Vec::from_iter(roots.manifests.iter().chain(running.iter().filter_map(|it| it.parent.as_ref())));
    let mut named = BTreeSet::from_iter(manifests.iter().flat_map(|it| it.objects()));
    let lists = manifests.iter().flat_map(|it| it.lists()).filter(|&it| read.insert(it.clone())).cloned().collect();
    let mut lists = store.objects_in(lists);
    while let Some(objects) = lists.try_next().await? {
        named.extend(objects);
    }
    let is_being_written = |path: &str| running.iter().any(|it| writer_of(path) == Some(&it.head.uuid));
    garbage.retain(|it| !named.contains(&it.path) && !is_being_written(&it.path));
    Ok(())
}
