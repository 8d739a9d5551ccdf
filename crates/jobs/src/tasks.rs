//! `_tasks` and `_rethrottle`: jobs, as OpenSearch's clients know them.

use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::params::Params;
use epochal_gateway::{JobChange, JobId, JobInfo};
use epochal_model::Pattern;
use serde_json::{Map, Value as Json, json};
use std::time::Duration;
use tokio::time::sleep;

/// A task's name begins with its node's. A job belongs to no node.
const NODE: &str = "epochal";
/// As in OpenSearch.
const DEFAULT_WAIT: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(100);

/// A kind that cannot be cancelled, since its repository's definition says whether it runs.
pub const CONTINUOUS_BACKUP: &str = "cluster:admin/snapshot/continuous";
/// Likewise, since only a promotion ends it.
pub const FOLLOWER: &str = "cluster:admin/replication/follow";

/// What `_tasks` calls a job.
pub fn name_of(id: JobId) -> String {
    format!("{NODE}:{}", id.0)
}

/// Its [progress](crate::Job::progress), in which a [delay](crate::Delays) stands for the `error`.
pub fn status_of(job: &JobInfo) -> Json {
    let mut status: Map<String, Json> = serde_json::from_str(&job.progress).unwrap_or_default();
    status.remove(crate::step::TIMES);
    status.extend(job.delay.0.clone().map(|delay| ("error".into(), delay.into())));
    status.into()
}

/// The opposite of [`name_of`].
pub fn id_of(name: &str) -> Result<JobId> {
    match name.split_once(':').map(|(node, number)| (node, number.parse())) {
        Some((NODE, Ok(number))) => Ok(JobId(number)),
        Some((_, Ok(_))) => Err(missing(name)),
        _ => Err(Failure::illegal(format!("malformed task id {name}"))),
    }
}

fn missing(name: &str) -> Failure {
    Failure::new(
        404,
        "resource_not_found_exception",
        format!("task [{name}] isn't running and hasn't stored its results"),
    )
}

/// Takes `requests_per_second`, which is `None` for no limit.
pub fn take_rate(params: &mut Params<'_>) -> Result<Option<Option<f32>>> {
    let parse = |text: &str| match text.parse::<f32>() {
        Ok(-1.0 | f32::INFINITY) => Ok(None),
        Ok(rate) if rate > 0.0 => Ok(Some(rate)),
        _ => {
            Err(Failure::illegal("[requests_per_second] must be a float greater than 0. Use -1 to disable throttling."))
        }
    };
    params.take("requests_per_second").as_deref().map(parse).transpose()
}

pub async fn describe(mut request: Request<'_>, name: &str) -> Result<Reply> {
    let (id, waits) = (id_of(name)?, take_wait(&mut request)?);
    request.finish_without_body()?;
    let job = look_up(&request, id, waits).await?;
    let mut task = json!({"completed": job.answer.is_some(), "task": render(&job, true)});
    if let Some(answer) = &job.answer {
        let mut body: Json = serde_json::from_str(&answer.body).map_err(|_| Failure::panic())?;
        // An answer that lists its failures has its counts too.
        if body.get("error").is_some() && body.get("failures").is_none() {
            task["error"] = body["error"].take();
        } else {
            task["response"] = body;
        }
    }
    Ok(Reply::ok(&task))
}

pub async fn list(mut request: Request<'_>) -> Result<Reply> {
    let is_detailed = request.params.flag("detailed")?.unwrap_or(false);
    let grouped = take_grouping(&mut request)?;
    let waits = take_wait(&mut request)?;
    let mut jobs = select(&mut request).await?;
    for job in jobs.iter_mut().filter(|_| waits) {
        *job = look_up(&request, job.id, true).await?;
    }
    Ok(Reply::ok(&grouped(&jobs, is_detailed)))
}

/// What shows jobs, with or without their details, as `group_by` asks.
fn take_grouping(request: &mut Request<'_>) -> Result<fn(&[JobInfo], bool) -> Json> {
    match request.params.take("group_by").as_deref().unwrap_or("nodes") {
        "nodes" => Ok(by_node),
        "parents" => Ok(|jobs, is_detailed| json!({"tasks": by_name(jobs, is_detailed)})),
        "none" => {
            Ok(|jobs, is_detailed| json!({"tasks": Json::from_iter(jobs.iter().map(|it| render(it, is_detailed)))}))
        }
        other => Err(Failure::illegal(format!("[group_by] must be [nodes], [parents] or [none], not [{other}]"))),
    }
}

pub async fn cancel(mut request: Request<'_>, name: Option<&str>) -> Result<Reply> {
    let waits = take_wait(&mut request)?;
    let in_query = request.params.take("task_id");
    let mut chosen = match name.or(in_query.as_deref()) {
        Some(name) => {
            request.finish_without_body()?;
            let job = look_up(&request, id_of(name)?, false).await?;
            if !is_cancellable(&job) {
                let advice = "to stop a continuous backup, define its repository without [continuous]";
                return Err(Failure::illegal(format!("task [{name}] doesn't support cancellation; {advice}")));
            }
            vec![job]
        }
        None => select(&mut request).await?.into_iter().filter(is_cancellable).collect(),
    };
    chosen.iter_mut().for_each(|job| job.is_cancelled |= job.answer.is_none());
    let choice = (Vec::from_iter(chosen.iter().map(|job| job.id)), by_node(&chosen, false));
    let (ids, first_answer) = request.first_choice(choice).await?;
    let mut jobs = Vec::new();
    for id in ids {
        jobs.extend(request.gateway.change_job(id, JobChange::Cancel, request.deadline.left()).await?.job);
    }
    for job in jobs.iter_mut().filter(|_| waits) {
        *job = look_up(&request, job.id, true).await?;
    }
    Ok(Reply::ok(&if request.key_of_whole()?.is_some() { first_answer } else { by_node(&jobs, false) }))
}

fn is_cancellable(job: &JobInfo) -> bool {
    ![CONTINUOUS_BACKUP, FOLLOWER].contains(&job.kind.as_str())
}

/// The job's kind must begin with `kind`.
pub async fn rethrottle(mut request: Request<'_>, name: &str, kind: &str) -> Result<Reply> {
    let rate = take_rate(&mut request.params)?.ok_or_else(|| Failure::invalid("requests_per_second must be set"))?;
    let grouped = take_grouping(&mut request)?;
    request.finish_without_body()?;
    let job = look_up(&request, id_of(name)?, false).await?;
    // The kind of a switch begins with that of a plain reindex.
    if !request.is_admin && job.kind == <crate::live::LiveReindex as crate::Job>::KIND {
        return Err(Failure::new(403, "security_exception", "only an admin may rethrottle a reindex with a switch"));
    } else if !job.kind.starts_with(kind) {
        return Err(missing(name));
    }
    let (id, shown) = (job.id, if job.answer.is_none() { JobInfo { rate, ..job } } else { job });
    let answer = request.first_choice(grouped(&[shown], true)).await?;
    request.gateway.rethrottle(id, rate, request.key_of_part(name)?, request.deadline.left()).await?;
    Ok(Reply::ok(&answer))
}

fn take_wait(request: &mut Request<'_>) -> Result<bool> {
    let waits = request.params.flag("wait_for_completion")?.unwrap_or(false);
    if waits {
        request.deadline.set(DEFAULT_WAIT);
    }
    Ok(waits)
}

/// The running jobs that the rest of the parameters choose.
async fn select(request: &mut Request<'_>) -> Result<Vec<JobInfo>> {
    let mut chooses = |parameter| {
        let list = request.params.take(parameter).filter(|list| !list.is_empty()).map(String::from);
        move |name: &str| list.as_ref().is_none_or(|list| list.split(',').any(|it| Pattern::new(it).fits(name)))
    };
    let (has_action, has_node) = (chooses("actions"), chooses("nodes"));
    // No job has a parent.
    let wants_children = request.params.take("parent_task_id").is_some();
    request.finish_without_body()?;
    let mut jobs = request.gateway.jobs(None, request.deadline.left()).await?;
    jobs.retain(|job| has_action(&job.kind) && (has_node(NODE) || has_node("_all")) && !wants_children);
    Ok(jobs)
}

async fn look_up(request: &Request<'_>, id: JobId, waits: bool) -> Result<JobInfo> {
    loop {
        let job = request.gateway.jobs(Some(id), request.deadline.left()).await?.pop();
        let job = job.ok_or_else(|| missing(&name_of(id)))?;
        if job.answer.is_some() || !waits {
            return Ok(job);
        } else if request.deadline.left() < 3 * POLL {
            let reason = format!("Timed out waiting for completion of [{}]", name_of(id));
            return Err(Failure::new(408, "timeout_exception", reason));
        }
        sleep(POLL).await;
    }
}

fn by_node(jobs: &[JobInfo], is_detailed: bool) -> Json {
    if jobs.is_empty() {
        return json!({"nodes": {}});
    }
    let node = json!({
        "name": NODE,
        "transport_address": "",
        "host": "",
        "ip": "",
        "roles": [],
        "tasks": by_name(jobs, is_detailed),
    });
    json!({"nodes": {NODE: node}})
}

fn by_name(jobs: &[JobInfo], is_detailed: bool) -> Map<String, Json> {
    jobs.iter().map(|job| (name_of(job.id), render(job, is_detailed))).collect()
}

fn render(job: &JobInfo, is_detailed: bool) -> Json {
    let mut task = json!({
        "node": NODE,
        "id": job.id.0,
        "type": "transport",
        "action": job.kind,
        "start_time_in_millis": job.started.0,
        "running_time_in_nanos": job.age.as_nanos() as u64,
        "cancellable": is_cancellable(job),
        "cancelled": job.is_cancelled,
        "headers": {},
    });
    if is_detailed {
        task["status"] = status_of(job);
        task["status"]["requests_per_second"] = json!(job.rate.unwrap_or(-1.0));
        task["description"] = job.description.as_str().into();
    }
    task
}
