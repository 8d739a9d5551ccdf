//! Compares the repositories' definitions with the jobs, on every gateway. It starts the continuous backup of one that has
//! none, and measures their lag, so that no way of stopping is silent. While one is behind, it watches for a follower's claim.

use crate::continuous::{self, Continuous};
use crate::endpoints::{running_tasks, segment};
use crate::follow::fence;
use crate::repository::Repository;
use crate::{Snapshots, alarm};
use epochal_api::request::{Deadline, Request};
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::params::Params;
use epochal_model::{Application, WallTime};
use epochal_platform::Task;
use hyper::header::{HeaderMap, HeaderName, HeaderValue};
use hyper::{Method, Uri};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

const BETWEEN_LOOKS: Duration = Duration::from_secs(3);

/// A run that has no job.
#[derive(Clone)]
struct Missing {
    since: Instant,
    /// What the last start answered with. That task has ended, and its key will start no other.
    task: String,
}

impl Snapshots {
    pub(crate) async fn supervise(self) {
        while !self.settings.is_empty() && self.settings.first_epoch.get().is_none() {
            match self.gateway.present(BETWEEN_LOOKS).await {
                Ok(present) => _ = self.settings.first_epoch.set(present.epoch),
                Err(_) => tokio::time::sleep(BETWEEN_LOOKS / 10).await,
            }
        }
        let (mut missing, mut watches) = Default::default();
        loop {
            tokio::time::sleep(BETWEEN_LOOKS).await;
            if !self.gateway.has_repositories() {
                (*self.last_lag.lock(), watches) = Default::default();
            } else if let Err(failure) = self.look_after_backups(&mut missing, &mut watches).await {
                tracing::debug!("the continuous backups cannot be looked after: {}", failure.reason);
            }
        }
    }

    /// That of the continuous backup which is furthest behind.
    pub(crate) fn lag(&self) -> Duration {
        self.last_lag.lock().map_or(Duration::ZERO, |(lag, seen)| lag + seen.elapsed())
    }

    /// `missing` has the runs that had no job at the last look, and `watches` those that were behind.
    async fn look_after_backups(
        &self,
        missing: &mut BTreeMap<u64, Missing>,
        watches: &mut BTreeMap<u64, Task>,
    ) -> Result<()> {
        let mut wanted = Repository::all(&self.gateway, BETWEEN_LOOKS).await?;
        wanted.retain(|it| it.is_continuous);
        let tasks = running_tasks(&self.gateway, BETWEEN_LOOKS).await?;
        let now = self.gateway.present(BETWEEN_LOOKS).await?.time.0;
        let (were_missing, mut lags) = (std::mem::take(missing), Vec::new());
        for Repository { name, run, .. } in &wanted {
            lags.push(match tasks.get(&continuous::description(name, *run)) {
                Some(task) => continuous::lag(task, now),
                None => {
                    let first = || Missing { since: Instant::now(), task: String::new() };
                    missing.entry(*run).or_insert(were_missing.get(run).cloned().unwrap_or_else(first)).since.elapsed()
                }
            });
        }
        let mut former = std::mem::take(watches);
        for (repository, &lag) in wanted.iter().zip(&lags) {
            let task = tasks.get(&continuous::description(&repository.name, repository.run));
            let is_behind = lag > BETWEEN_LOOKS || task.is_some_and(|it| !continuous::status(it, "error").is_null());
            if is_behind && self.gateway.known_cluster_version() >= ClusterVersion::V11 {
                let start = || self.gateway.host().spawn(fence::watch(self.clone(), repository.clone()));
                watches.insert(repository.run, former.remove(&repository.run).unwrap_or_else(start));
            }
        }
        *self.last_lag.lock() = lags.into_iter().max().map(|lag| (lag, Instant::now()));
        // The first time, the request that has defined it may be about to start it.
        wanted.retain(|it| missing.contains_key(&it.run) && were_missing.contains_key(&it.run));
        for repository in &wanted {
            alarm::raise(format_args!("the continuous backup [{}] has no task, and is started anew", repository.name));
            let task = self.start_backup(repository, &were_missing[&repository.run].task).await?;
            missing.entry(repository.run).and_modify(|it| it.task = task);
        }
        Ok(())
    }

    /// Every gateway sends the same key, so they start only one job between them. It gives the name of that task.
    /// `after` is empty, or names the one to be replaced, which has ended though its repository still wants it.
    pub(crate) async fn start_backup(&self, Repository { name, run, .. }: &Repository, after: &str) -> Result<String> {
        let key = HeaderValue::try_from(format!("{run}{after}")).map_err(|_| Failure::panic())?;
        let uri: Uri = format!("/_snapshot/{}?run={run}", segment(name)).parse().map_err(|_| Failure::panic())?;
        let request = Request {
            gateway: &self.gateway,
            headers: &HeaderMap::from_iter([(HeaderName::from_static("idempotency-key"), key)]),
            line: (&Method::PUT, &uri),
            owner: 0,
            application: Application::UNKNOWN,
            is_admin: true,
            params: Params::parse(uri.query().unwrap_or_default())?,
            body: Default::default(),
            account: &self.gateway.pool().open(),
            deadline: &Deadline::at(WallTime(self.gateway.host().wall_clock().as_millis() as i64)),
            warnings: &Default::default(),
        };
        request.deadline.set(4 * BETWEEN_LOOKS);
        let (_, body) = self.jobs.run::<Continuous>(self, request, false).await?.into_parts();
        let answer: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
        Ok(answer["task"].as_str().unwrap_or_default().into())
    }
}
