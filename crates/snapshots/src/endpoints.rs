//! `_snapshot` and `_cat/snapshots`. Like every route that `http` does not name, they are for admins alone.

use crate::Settings;
use crate::continuous::{self, Continuous};
use crate::coverage::{Coverage, Range};
use crate::create::{self, Create};
use crate::delete::Delete;
use crate::follow::{Follow, fence};
use crate::format::{Manifest, manifest_path};
use crate::inventory::find_hollow;
use crate::repository::{self, Repository, TIMEOUTS};
use crate::restore::Restore;
use crate::roots::Roots;
use crate::store::{IF_ABSENT, Store};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_api::route::{MoreEndpoints, Route, route};
use epochal_api::shared::indexes::refuse_unless_applied;
use epochal_api::shared::{Cell, Table};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::params::Params;
use epochal_gateway::{Gateway, JobInfo};
use epochal_jobs::{Job, Jobs};
use epochal_model::Pattern;
use futures::future::{BoxFuture, FutureExt};
use hyper::header::{HeaderMap, HeaderName, HeaderValue};
use hyper::{Method, Uri};
use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::{fmt::Display, sync::Arc, time::Duration};
use tokio::time::Instant;

/// For a request that waits for a store, unless it gives a `timeout`.
const USUAL_TIMEOUT: Duration = Duration::from_secs(60);

/// One gateway's endpoints for snapshots, and behind them those of its other jobs. Clones share it.
#[derive(Clone)]
pub struct Snapshots {
    pub(crate) jobs: Jobs,
    pub(crate) gateway: Gateway,
    /// The greatest lag of a continuous backup, and when that was seen.
    pub(crate) last_lag: Arc<Mutex<Option<(Duration, Instant)>>>,
    /// The continuous backups whose stores it is trying, to see whether it should take them over.
    pub(crate) probing: Arc<Mutex<BTreeSet<u64>>>,
    pub(crate) settings: Arc<Settings>,
}

impl MoreEndpoints for Snapshots {
    fn snapshot_failures(&self) -> u64 {
        crate::alarm::count()
    }

    fn continuous_backup_lag(&self) -> Duration {
        self.lag()
    }

    fn route<'a>(&'a self, route: Route<'a>, request: Request<'a>) -> Option<BoxFuture<'a, Result<Reply>>> {
        if let (method, None, ["_plugins", "_replication", path @ ..]) = route {
            return self.route_replication(method, path, request);
        }
        let (method, None, path @ (["_snapshot", ..] | ["_cat", "snapshots", ..])) = route else {
            return self.jobs.route(route, request);
        };
        let deadline = request.deadline;
        let endpoint = match (method, &path[1..]) {
            ("GET", ["snapshots", name]) if path[0] == "_cat" => self.cat(request, name).boxed(),
            _ if path[0] == "_cat" => return None,
            ("POST", [_, "_restore"] | [_, _, "_restore"]) => return Some(self.run::<Restore>(request, false).boxed()),
            ("POST", [_, "_cleanup"]) | ("DELETE", [_, _]) => return Some(self.run::<Delete>(request, true).boxed()),
            ("POST", [name, "_verify"]) => self.verify(request, name).boxed(),
            ("GET", [name, "_continuous"]) => self.coverage(request, name).boxed(),
            ("PUT" | "POST", [_, _]) => return Some(self.run::<Create>(request, false).boxed()),
            ("GET", ["_status"] | [_, "_status"]) => return None,
            ("GET", [name, snapshots]) => self.list(request, name, snapshots).boxed(),
            ("PUT" | "POST", [name]) => self.put_repository(request, name).boxed(),
            ("GET", []) => get_repositories(request, "*").boxed(),
            ("GET", [names]) => get_repositories(request, names).boxed(),
            ("DELETE", [names]) => delete_repositories(request, names).boxed(),
            _ => return None,
        };
        deadline.set(USUAL_TIMEOUT);
        let late =
            |_| Err(Failure::new(500, "repository_exception", "the store has not answered within the [timeout]"));
        Some(tokio::time::timeout(deadline.left(), endpoint).map(move |it| it.unwrap_or_else(late)).boxed())
    }
}

impl Snapshots {
    /// Has a runner resume this crate's jobs too.
    pub fn start(jobs: Jobs, settings: Settings) -> Snapshots {
        let (gateway, last_lag, probing) = (jobs.gateway().clone(), Arc::default(), Arc::default());
        let snapshots = Snapshots { jobs: jobs.clone(), gateway, last_lag, probing, settings: Arc::new(settings) };
        let context = Arc::new(snapshots.settings.clone());
        jobs.add_kind::<Create>(context.clone());
        jobs.add_kind::<Restore>(context.clone());
        jobs.add_kind::<Follow>(Arc::new(snapshots.clone()));
        jobs.add_kind::<Delete>(context);
        jobs.add_kind::<Continuous>(Arc::new(snapshots.clone()));
        jobs.gateway().host().spawn(snapshots.clone().supervise()).detach();
        snapshots
    }

    async fn run<J: Job<Context = Arc<Settings>>>(&self, request: Request<'_>, waits: bool) -> Result<Reply> {
        let (status, body) = self.jobs.run::<J>(&self.settings, request, waits).await?.into_parts();
        let task = serde_json::from_slice::<Json>(&body).ok().and_then(|it| it.get("task").cloned());
        Ok(task.map_or(Reply::new(status, body), |task| Reply::ok(&json!({"accepted": true, "task": task}))))
    }

    async fn put_repository(&self, mut request: Request<'_>, name: &str) -> Result<Reply> {
        // It is always verified, as that is what sets it up.
        request.params.flag("verify")?;
        request.params.ignore(TIMEOUTS);
        request.params.finish()?;
        // Java's high-level client repeats its URL there.
        let mut body = request.object("repository")?;
        body.drop_default("name", name.into());
        body.read("verify", epochal_dsl::json::flag)?;
        let mut repository = Repository::parse(name, body)?;
        let (Request { gateway, deadline, .. }, key) = (&request, request.key_of_whole()?);
        if repository.is_continuous && gateway.replication(deadline.left()).await?.follower().is_some() {
            return Err(Failure::illegal("a follower can have no [continuous] backup until it is promoted"));
        }
        let old = Repository::all(gateway, deadline.left()).await?;
        let old = old.into_iter().find(|it| it.name == name && it.place == repository.place);
        repository.identity = match self.check(&request, &repository, old.as_ref()).await {
            Ok(identity) => Some(identity),
            Err(failure) => return refuse_unless_applied(&request, key, failure).await.map(|()| acknowledged()),
        };

        let tasks = running_tasks(gateway, deadline.left()).await?;
        let running = old.map(|it| it.run).filter(|&run| tasks.contains_key(&continuous::description(name, run)));
        if repository.is_continuous && running.is_none() {
            fence::remove_lifted_claim(&request, &self.settings, &repository).await?;
        }
        if repository.is_continuous {
            repository.run = running.unwrap_or(gateway.host().random() >> 1 | 1);
            repository.home = crate::follow::home::Home::new(gateway);
        }
        let definition = serde_json::to_string(&repository).expect("it serializes").into();
        gateway.set_repository(name.into(), Some(definition), key, deadline.left()).await?;
        if repository.is_continuous && running.is_none() {
            // The definition stands, so if this fails, the supervisors start it.
            let _ = self.start_backup(&repository, "").await;
        }
        Ok(acknowledged())
    }

    /// Gives the store's identity. One that is registered is never set up again, since it may only be unmounted.
    async fn check(
        &self,
        request: &Request<'_>,
        repository: &Repository,
        registered: Option<&Repository>,
    ) -> Result<u64> {
        let refused = |reason| Failure::bad_request("repository_exception", format!("[{}] {reason}", repository.name));
        let is_new = registered.is_none() && !repository.is_read_only;
        let store = repository.connect(&self.settings, request.gateway, is_new).await;
        let store =
            store.map_err(|it| refused(if registered.is_some() { format!("{it}; {IF_ABSENT}") } else { it }))?;
        let check = async {
            if is_new {
                store.set_up().await?;
            }
            let store = store.identify(registered.and_then(|it| it.identity)).await?;
            if !repository.is_read_only {
                store.probe().await?;
            }
            Result::Ok(store.identity)
        };
        check.await.map_err(|failure| Failure::new(500, "repository_verification_exception", failure.reason))
    }

    async fn verify(&self, mut request: Request<'_>, name: &str) -> Result<Reply> {
        request.params.ignore(TIMEOUTS);
        request.finish_without_body()?;
        let repository = Repository::find(&request, name).await?;
        repository.open(&self.settings, request.gateway).await?;
        self.check(&request, &repository, Some(&repository)).await?;
        Ok(Reply::ok(&json!({"nodes": {"epochal": {"name": "this gateway"}}})))
    }

    async fn list(&self, mut request: Request<'_>, name: &str, snapshots: &str) -> Result<Reply> {
        let looks_for_objects = request.params.flag("verbose")?.unwrap_or(true);
        Ok(Reply::ok(&json!({"snapshots": self.describe(request, name, snapshots, looks_for_objects).await?})))
    }

    async fn describe(
        &self,
        mut request: Request<'_>,
        name: &str,
        snapshots: &str,
        looks_for_objects: bool,
    ) -> Result<Vec<Json>> {
        let ignores_missing = request.params.flag("ignore_unavailable")?.unwrap_or(false);
        request.params.ignore(TIMEOUTS);
        request.finish_without_body()?;
        let store = Repository::find(&request, name).await?.open(&self.settings, request.gateway).await?;
        let mut roots = store.roots().await?;
        let dead = create::without_a_run(&request, name, &roots.begun).await?;
        if !dead.is_empty() {
            // They may have succeeded meanwhile.
            roots = store.roots().await?;
        }
        let wants_current = snapshots == "_current";
        let chosen = choose_snapshots(&store, &roots, if wants_current { "*" } else { snapshots }, ignores_missing)?;

        let order = BTreeMap::from_iter(roots.heads().map(|it| (it.uuid.clone(), (it.order(), it.epoch))));
        let mut shown = BTreeMap::new();
        for begun in &roots.begun {
            let is_dead = dead.contains(&begun.head.uuid);
            let failure =
                begun.failure.as_deref().or(is_dead.then_some("its task has ended; the gateway's log says why"));
            shown.insert(begun.head.name.as_str(), create::describe(&begun.head, Err(failure)));
        }
        roots.manifests.retain(|it| chosen.contains(&it.head.name));
        let hollow =
            find_hollow(&store, if looks_for_objects && !wants_current { &roots.manifests } else { &[] }).await?;
        if !hollow.is_empty() {
            // They may have been deleted meanwhile.
            let left = store.roots().await?.manifests;
            roots.manifests.retain(|it| left.iter().any(|left| left.head.uuid == it.head.uuid));
        }
        let finished = |it: &Manifest| {
            create::describe(&it.head, hollow.get(&it.head.uuid).map_or(Ok(it), |lack| Err(Some(&lack.reason))))
        };
        shown.extend(roots.manifests.iter().map(|it| (it.head.name.as_str(), finished(it))));
        shown.extend(roots.damaged_names().map(|name| {
            (name, json!({"snapshot": name, "state": "FAILED", "reason": roots.damaged[&manifest_path(name)].reason}))
        }));
        shown.retain(|name, it| chosen.contains(*name) && (!wants_current || it["state"] == "IN_PROGRESS"));
        let mut shown = Vec::from_iter(shown.into_values());
        shown.sort_by_key(|it| it["uuid"].as_str().and_then(|uuid| order.get(uuid)));
        Ok(shown)
    }

    async fn cat(&self, mut request: Request<'_>, name: &str) -> Result<Reply> {
        let heads = [
            "id",
            "status",
            "start_epoch",
            "start_time",
            "end_epoch",
            "end_time",
            "duration",
            "indices",
            "successful_shards",
            "failed_shards",
            "total_shards",
            "epoch",
            "size",
            "added",
        ];
        let mut table = Table::new(heads, &mut request)?;
        for it in self.describe(request, name, "*", true).await? {
            let text = |json: &Json| json.as_str().map_or(Cell::Unknown, Cell::from);
            let number = |json: &Json| json.as_u64().map_or(Cell::Unknown, Cell::Number);
            let size = |key| it[key].as_u64().map_or(Cell::Unknown, Cell::Size);
            let seconds = |key| it[key].as_u64().map_or(Cell::Unknown, |millis| Cell::Number(millis / 1000));
            let clock = |key| it[key].as_str().and_then(|time| time.get(11..19)).map_or(Cell::Unknown, Cell::from);
            table.rows.push([
                text(&it["snapshot"]),
                text(&it["state"]),
                seconds("start_time_in_millis"),
                clock("start_time"),
                seconds("end_time_in_millis"),
                clock("end_time"),
                it["duration_in_millis"]
                    .as_f64()
                    .map_or(Cell::Unknown, |it| Cell::Text(format!("{:.1}s", it / 1000.0))),
                number(&json!(it["indices"].as_array().map(Vec::len))),
                number(&it["shards"]["successful"]),
                number(&it["shards"]["failed"]),
                number(&it["shards"]["total"]),
                number(&it["epoch"]),
                size("size_in_bytes"),
                size("added_in_bytes"),
            ]);
        }
        Ok(table.finish())
    }

    /// What can be restored, by the repository's own files, and how the job is doing.
    async fn coverage(&self, request: Request<'_>, name: &str) -> Result<Reply> {
        request.finish_without_body()?;
        let repository = Repository::find(&request, name).await?;
        let store = repository.open(&self.settings, request.gateway).await?;
        let task = running_tasks(request.gateway, request.deadline.left())
            .await?
            .remove(&continuous::description(name, repository.run));
        let error = match &task {
            Some(task) => continuous::status(task, "error"),
            None => {
                repository.is_continuous.then_some("it has no task, and the gateways are trying to start one").into()
            }
        };
        let (all, _) = Coverage::checked(&store, &store.roots().await?.manifests, true).await?;
        let covered = Vec::from_iter(all.iter().flat_map(|it| &it.ranges).map(Range::to_json));
        Ok(Reply::ok(&json!({"running": task.is_some(), "error": error, "covered": covered})))
    }
}

async fn choose_repositories(request: &mut Request<'_>, names: &str) -> Result<Vec<Repository>> {
    request.params.ignore(TIMEOUTS);
    request.params.ignore(&["local"]);
    request.finish_without_body()?;
    let mut all = Repository::all(request.gateway, request.deadline.left()).await?;
    let chosen = choose(all.iter().map(|it| it.name.as_str()).collect(), names, false).map_err(repository::missing)?;
    all.retain(|it| chosen.contains(&it.name));
    Ok(all)
}

async fn get_repositories(mut request: Request<'_>, names: &str) -> Result<Reply> {
    let chosen = choose_repositories(&mut request, names).await?;
    Ok(Reply::ok(&Json::from_iter(chosen.into_iter().map(|it| (it.name, it.shown)))))
}

/// Their files stay.
async fn delete_repositories(mut request: Request<'_>, names: &str) -> Result<Reply> {
    let doomed = match choose_repositories(&mut request, names).await {
        Err(failure) if failure.status == 404 => None,
        chosen => Some(Vec::from_iter(chosen?.into_iter().map(|it| it.name))),
    };
    for name in request.first_choice(doomed).await?.ok_or_else(|| repository::missing(names))? {
        let key = request.key_of_part(&name)?;
        request.gateway.set_repository(name, None, key, request.deadline.left()).await?;
    }
    Ok(acknowledged())
}

fn acknowledged() -> Reply {
    Reply::ok(&json!({"acknowledged": true}))
}

/// The names that an expression stands for, or else a part of it that names nothing.
fn choose<'a>(
    all: Vec<&str>,
    expression: &'a str,
    ignores_missing: bool,
) -> std::result::Result<BTreeSet<String>, &'a str> {
    let mut chosen = BTreeSet::new();
    for part in expression.split(',').map(|part| if part == "_all" { "*" } else { part }) {
        let pattern = Pattern::new(part);
        let fitting = Vec::from_iter(all.iter().filter(|name| pattern.fits(name)));
        // An exclusion is not understood, and must not be passed over.
        if fitting.is_empty()
            && (epochal_api::names::looks_like_an_exclusion(part) || !part.contains('*') && !ignores_missing)
        {
            return Err(part);
        }
        chosen.extend(fitting.into_iter().map(|name| name.to_string()));
    }
    Ok(chosen)
}

pub fn choose_snapshots(
    store: &Store,
    roots: &Roots,
    expression: &str,
    ignores_missing: bool,
) -> Result<BTreeSet<String>> {
    let all = roots.heads().map(|head| head.name.as_str()).chain(roots.damaged_names()).collect();
    choose(all, expression, ignores_missing).map_err(|name| no_such_snapshot(&store.name, name))
}

pub fn no_such_snapshot(repository: &str, name: &str) -> Failure {
    Failure::new(404, "snapshot_missing_exception", format!("[{repository}:{name}] is missing"))
}

/// By their descriptions.
pub async fn running_tasks(gateway: &Gateway, timeout: Duration) -> Result<BTreeMap<String, JobInfo>> {
    let jobs = gateway.jobs(None, timeout).await?;
    Ok(jobs.into_iter().map(|job| (job.description.clone(), job)).collect())
}

pub fn segment(name: &str) -> impl Display {
    utf8_percent_encode(name, NON_ALPHANUMERIC)
}

pub fn headers_of_a_restore() -> HeaderMap {
    HeaderMap::from_iter([(HeaderName::from_static("epochal-restoring"), HeaderValue::from_static("true"))])
}

/// Sends a job's own request to an endpoint of this gateway, as a restore, and gives the answer.
pub async fn call(job: Request<'_>, more: &dyn MoreEndpoints, method: &str, url: &str, body: &Json) -> Result<Json> {
    let line: Option<(Method, Uri)> = method.parse().ok().zip(url.parse().ok());
    let (method, uri) = line.ok_or_else(Failure::panic)?;
    let mut headers = headers_of_a_restore();
    headers.extend(job.headers.clone());
    let (params, account) = (Params::parse(uri.query().unwrap_or_default())?, job.account.part());
    let (body, warnings) = (body.to_string().into(), Default::default());
    let request = Request {
        headers: &headers,
        line: (&method, &uri),
        params,
        body,
        account: &account,
        warnings: &warnings,
        ..job
    };
    match route(&method, uri.path(), request, more).await?.into_parts() {
        (..300, answer) => Ok(serde_json::from_slice(&answer).unwrap_or_default()),
        (status, body) => Err(Failure::new(status, "snapshot_exception", String::from_utf8_lossy(&body))),
    }
}
