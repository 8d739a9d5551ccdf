//! `_plugins/_replication/_all`. As in OpenSearch, but all indexes are followed together, and epochs stand for checkpoints.

use super::{Follow, deletes};
use crate::format::*;
use crate::repository::Repository;
use crate::store::Store;
use crate::{Settings, Snapshots, continuous};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json;
use epochal_gateway::{FollowerOrder, Following, JobInfo, Promotion, Reader, ReplicationChange};
use epochal_jobs::Step;
use epochal_model::{Epoch, ErrorKind};
use futures::future::{BoxFuture, FutureExt, try_join};
use serde_json::{Value as Json, json};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A follower's epochs must stay above its source's, or a client's `min_epoch` would not be met after a promotion. An operator
/// is told to found it so far above, and half of that is decades' worth.
const EPOCH_LEAP: u64 = 1_000_000_000_000;
/// For so long, `_start` waits for a backup that has just been begun.
const WAIT_FOR_A_BEACON: Duration = Duration::from_secs(15);
const USUAL_TIMEOUT: Duration = Duration::from_secs(60);
const LOOK_AGAIN: Duration = Duration::from_millis(50);

impl Snapshots {
    /// Given what follows `_plugins/_replication` in a path.
    pub(crate) fn route_replication<'a>(
        &'a self,
        method: &str,
        path: &[&str],
        request: Request<'a>,
    ) -> Option<BoxFuture<'a, Result<Reply>>> {
        let [index, action @ ("_start" | "_status" | "_pause" | "_resume" | "_stop")] = *path else { return None };
        request.deadline.set(USUAL_TIMEOUT);
        Some(match (method, action) {
            _ if index != "_all" => {
                let reason = format!("a follower has all indexes of its source, so name [_all] and not [{index}]");
                std::future::ready(Err(Failure::illegal(reason))).boxed()
            }
            ("PUT", "_start") => self.start_following(request).boxed(),
            ("GET", "_status") => status(request).boxed(),
            ("POST", "_pause") => pause(request).boxed(),
            ("POST", "_resume") => resume(request).boxed(),
            ("POST", "_stop") => self.stop(request).boxed(),
            _ => return None,
        })
    }

    async fn start_following(&self, request: Request<'_>) -> Result<Reply> {
        request.params.finish()?;
        let Request { gateway, deadline, .. } = request;
        if !gateway.is_at(ClusterVersion::V10, deadline.left()).await? {
            return Err(Failure::illegal("a follower needs cluster version 10, so finish the upgrade first"));
        }
        let (status, body) = self.jobs.run::<Follow>(self, request, false).await?.into_parts();
        let Some(task) = serde_json::from_slice::<Json>(&body).ok().and_then(|it| it.get("task").cloned()) else {
            return Ok(Reply::new(status, body));
        };
        // A client may have made an index since the job has looked.
        let following = gateway.replication(deadline.left()).await?.following.clone();
        if following.is_none_or(|it| task != epochal_jobs::name_of_task(it.job)) {
            return Err(Failure::illegal(format!("this cluster has not become a follower; the task {task} says why")));
        }
        Ok(Reply::ok(&json!({"acknowledged": true, "task": task})))
    }

    async fn stop(&self, request: Request<'_>) -> Result<Reply> {
        request.params.finish()?;
        let mut body = request.object("stop replication")?;
        let is_forced = body.read("force", json::flag)?.unwrap_or(false);
        let may_forget_deletes = body.read("forget_deletes", json::flag)?.unwrap_or(false);
        body.finish()?;
        let Request { gateway, deadline, .. } = request;
        let replication = gateway.replication(deadline.left()).await?;
        if replication.fenced.is_some() && is_forced {
            gateway.change_replication(ReplicationChange::LiftFence, request.key_of_whole()?, deadline.left()).await?;
            return Ok(acknowledged());
        } else if replication.fenced.is_some() {
            let reason = "this cluster is fenced; to have it take writes beside its successor, give [force]";
            return Err(Failure::illegal(reason));
        } else if let Some(following) = replication.follower() {
            if !is_forced {
                let task = task_of(&request, following).await?;
                self.check_first(&request, following, &task).await?;
                if !may_forget_deletes && matches!(following.order, FollowerOrder::Follow | FollowerOrder::Pause) {
                    deletes::check_lapsed(&task, following)?;
                }
            }
            let order = if is_forced {
                ReplicationChange::Order(FollowerOrder::Force, None)
            } else if may_forget_deletes && gateway.is_at(ClusterVersion::V11, deadline.left()).await? {
                ReplicationChange::PromoteWithoutDeletes
            } else {
                ReplicationChange::Order(FollowerOrder::Promote, None)
            };
            match give_order(&request, order).await {
                // It has been promoted meanwhile.
                Err(failure) if failure.is_final() => {}
                given => given?,
            }
        }
        loop {
            let following = gateway.replication(deadline.left()).await.map_err(|_| goes_on())?.following.clone();
            let Following { promotion, order, .. } = following.ok_or_else(not_a_follower)?;
            if let Some(Promotion { source_epoch, is_lossless, .. }) = promotion {
                return Ok(Reply::ok(&promoted(source_epoch, is_lossless)));
            } else if matches!(order, FollowerOrder::Follow | FollowerOrder::Pause) {
                // Its job has withdrawn the order.
                return Err(claimed_by_another());
            }
            pause_unless_late(&request).await?;
        }
    }

    /// Refuses to promote a follower whose source has another successor. If the store is away, the job finds that out later.
    async fn check_first(&self, request: &Request<'_>, following: &Following, task: &JobInfo) -> Result<()> {
        if continuous::status(task, "has_rival") == true {
            return Err(claimed_by_another());
        }
        let source = continuous::status(task, "source");
        let source = source.as_str().and_then(|digits| u64::from_str_radix(digits, 16).ok());
        let check = async {
            let repository = Repository::find(request, &following.repository).await?;
            let store = repository.open(&self.settings, request.gateway).await?;
            let (source, own) = source.zip(request.gateway.cluster()).ok_or_else(Failure::panic)?;
            match store.root(&successor_path(source)).await? {
                Some(Successor { cluster, .. }) if cluster != own => Err(claimed_by_another()),
                _ => Ok(()),
            }
        };
        match tokio::time::timeout(request.deadline.left() / 4, check).await {
            Ok(Err(refusal)) if refusal.status == 409 => Err(refusal),
            _ => Ok(()),
        }
    }
}

/// Answers once the follower stays at one epoch.
async fn pause(request: Request<'_>) -> Result<Reply> {
    request.params.finish()?;
    request.object("pause replication")?.finish()?;
    give_order(&request, ReplicationChange::Order(FollowerOrder::Pause, None)).await?;
    loop {
        let replication = request.gateway.replication(request.deadline.left()).await.map_err(|_| goes_on())?;
        let Some(following) = replication.follower().filter(|it| it.order == FollowerOrder::Pause) else { break };
        if continuous::status(&task_of(&request, following).await.map_err(|_| goes_on())?, "phase") == "paused" {
            break;
        }
        pause_unless_late(&request).await?;
    }
    Ok(acknowledged())
}

async fn resume(request: Request<'_>) -> Result<Reply> {
    request.params.finish()?;
    let mut body = request.object("resume replication")?;
    let allows_stale_reads = body.read("allow_stale_reads", json::flag)?;
    body.finish()?;
    give_order(&request, ReplicationChange::Order(FollowerOrder::Follow, allows_stale_reads))
        .await
        .map(|()| acknowledged())
}

async fn give_order(request: &Request<'_>, order: ReplicationChange) -> Result<()> {
    let Request { gateway, deadline, .. } = request;
    if gateway.replication(deadline.left()).await?.following.is_none() {
        return Err(not_a_follower());
    }
    Ok(gateway.change_replication(order, request.key_of_whole()?, deadline.left()).await?)
}

async fn status(mut request: Request<'_>) -> Result<Reply> {
    request.params.flag("verbose")?;
    request.finish_without_body()?;
    let Request { gateway, deadline, .. } = request;
    let replication = gateway.replication(deadline.left()).await?;
    let mut status = json!({"status": "REPLICATION NOT IN PROGRESS"});
    if let Some(Promotion { source_epoch, is_lossless, .. }) =
        replication.following.as_ref().and_then(|it| it.promotion)
    {
        status["promoted"] = json!({"epoch": source_epoch, "lossless": is_lossless});
    }
    if let Some(epoch) = replication.fenced {
        (status["status"], status["fenced_epoch"]) = ("FENCED".into(), json!(epoch));
    }
    let Some(following) = replication.follower() else { return Ok(Reply::ok(&status)) };
    let progress = epochal_jobs::status_of(&task_of(&request, following).await?);
    // A read that is sent now has this sync point, or a later one.
    let present = gateway.present(deadline.left()).await?;
    let point = following.point_at(present.epoch);
    let state = match (following.order, progress["phase"].as_str()) {
        (FollowerOrder::Promote | FollowerOrder::Force, _) => "PROMOTING",
        (FollowerOrder::Pause, _) => "PAUSED",
        (_, phase) if phase == Some("loading") || point.is_none() => "BOOTSTRAPPING",
        _ => "SYNCING",
    };
    status = json!({
        "status": state,
        "reason": progress["error"],
        "leader_alias": following.repository,
        "leader_index": "_all",
        "follower_index": "_all",
        "allow_stale_reads": following.allows_stale_reads,
        "leader_is_fenced": progress["source_is_fenced"],
        "task": epochal_jobs::name_of_task(following.job),
    });
    if let Some(point) = point {
        let read = progress["read_epoch"].as_u64().unwrap_or_default().max(point.source_epoch.0);
        let lag = following.lag(present.time).as_millis() as u64;
        status["syncing_details"] =
            json!({"leader_checkpoint": read, "follower_checkpoint": point.source_epoch, "lag_in_millis": lag});
    }
    if progress["phase"] == "loading" {
        status["bootstrap_details"] = json!({"documents": progress["created"], "total": progress["total"]});
    }
    Ok(Reply::ok(&status))
}

async fn task_of(request: &Request<'_>, following: &Following) -> Result<JobInfo> {
    let task = request.gateway.jobs(Some(following.job), request.deadline.left()).await?.pop();
    task.ok_or_else(|| ErrorKind::Unavailable.because("the follower's task has yet to be confirmed").into())
}

async fn pause_unless_late(request: &Request<'_>) -> Result<()> {
    if request.deadline.left() < 4 * LOOK_AGAIN {
        return Err(goes_on());
    }
    sleep(LOOK_AGAIN).await;
    Ok(())
}

fn goes_on() -> Failure {
    let reason = "the order has outlasted its [timeout], and still stands; see GET /_plugins/_replication/_all/_status";
    ErrorKind::OutcomeUnknown.because(reason).into()
}

fn not_a_follower() -> Failure {
    Failure::illegal("this cluster is not a follower")
}

fn acknowledged() -> Reply {
    Reply::ok(&json!({"acknowledged": true}))
}

/// The answer to `_stop`, given the source's last epoch that was kept.
pub(super) fn promoted(epoch: Epoch, is_lossless: bool) -> Json {
    json!({"acknowledged": true, "epoch": epoch, "lossless": is_lossless})
}

pub(super) fn claimed_by_another() -> Failure {
    let reason = "another follower has claimed the source's place; if that one is gone for good, give [force]";
    Failure::new(409, "replication_exception", reason)
}

/// Checks that this cluster can follow the source of a repository, and gives that source's number and its beacon.
pub(super) async fn find_source(
    step: &Step,
    settings: &Arc<Settings>,
    name: &str,
) -> Result<(Repository, u64, Beacon)> {
    let refusal = |reason: &str| Failure::bad_request("replication_exception", format!("[{name}] {reason}"));
    let check = |reader: Reader| async move { reader.check_may_follow() };
    let own_epoch = step.gateway().at_present().read(step.fresh(), check).await?.epoch;
    let repository = Repository::find(&step.request(), name).await?;
    let all = Repository::all(step.gateway(), step.time_left()).await?;
    if repository.is_read_only {
        return Err(refusal("is [readonly], but a follower must write there to fence its source"));
    } else if let Some(Repository { name, .. }) = all.iter().find(|it| it.is_continuous) {
        return Err(Failure::illegal(format!("[{name}] is [continuous], which a follower's repositories cannot be")));
    }
    let (store, began) = (repository.open(settings, step.gateway()).await?, Instant::now());
    let source = loop {
        let (mut sources, succeeded) = try_join(clusters_in(&store, SOURCES), clusters_in(&store, SUCCESSORS)).await?;
        sources.retain(|source| !succeeded.contains(source));
        match sources[..] {
            [source] => break source,
            [] if began.elapsed() < WAIT_FOR_A_BEACON.min(step.time_left() / 2) => sleep(5 * LOOK_AGAIN).await,
            [] => {
                return Err(refusal(
                    "has no continuous backup to follow. That takes a whole snapshot, by a cluster at version 10 whose place \
                     no other follower has taken",
                ));
            }
            _ => return Err(refusal("has the backups of several clusters; give the source a repository of its own")),
        }
    };
    let beacon: Beacon = store.required(&beacon_path(source)).await?;
    if own_epoch.0 < beacon.epoch.0 + EPOCH_LEAP / 2 {
        let origin = (beacon.epoch.0 + EPOCH_LEAP / 2).div_ceil(EPOCH_LEAP) * EPOCH_LEAP;
        return Err(refusal(&format!(
            "can be followed only by a cluster whose epochs are far above the source's; found one with --after-epoch {origin}"
        )));
    }
    Ok((repository, source, beacon))
}

async fn clusters_in(store: &Store, folder: &str) -> Result<Vec<u64>> {
    let number = |path: &str| u64::from_str_radix(path.rsplit('/').next().filter(|it| is_hex(it, 16))?, 16).ok();
    Ok(store.list(folder).await?.iter().filter_map(|file| number(&file.path)).collect())
}
