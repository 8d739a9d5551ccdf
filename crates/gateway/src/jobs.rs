//! The coordinator's record of jobs, for whoever runs them.

use crate::admin::outcome_unknown;
use crate::{Gateway, deadline, no_majority};
use epochal_compat::ClusterVersion;
use epochal_coordinator::{Intent, JobChange, JobId, JobInfo, JobRequest, JobState, JobStep, Outcome};
use epochal_model::{Error, IdempotencyKey};
use epochal_platform::Host;
use std::{sync::Arc, time::Duration};
use tokio::time::timeout_at;

impl Gateway {
    /// The source of its time, randomness and tasks.
    pub fn host(&self) -> &Host {
        &self.0.host
    }

    /// Whether the cluster has reached a version.
    pub async fn is_at(&self, version: ClusterVersion, timeout: Duration) -> Result<bool, Error> {
        self.0.is_at(version, deadline(timeout)).await
    }

    /// Keeps a step's bookmark under a key, unless a copy of the request has come as far.
    pub async fn keep_step(&self, step: JobStep, key: IdempotencyKey, timeout: Duration) -> Result<JobState, Error> {
        let due = self.due_of_step(step.bookmark.step, key, timeout);
        let offered = step.bookmark.clone();
        match self.0.decide_once(Intent::KeepStep(step.into()), Default::default(), &due).await? {
            Outcome::Job(state) => Ok(*state),
            Outcome::Bookmarked(kept) => {
                let is_taken = (kept.step, &kept.state) == (offered.step, &offered.state);
                Ok(JobState { bookmark: Some(kept), is_taken, job: None })
            }
            _ => Err(outcome_unknown()),
        }
    }

    /// Holds or cancels a job.
    pub async fn change_job(&self, id: JobId, change: JobChange, timeout: Duration) -> Result<JobState, Error> {
        match self.0.decide(Intent::ChangeJob(id, change), deadline(timeout)).await? {
            Outcome::Job(state) => Ok(*state),
            _ => Err(outcome_unknown()),
        }
    }

    /// Gives a job another rate, or none.
    pub async fn rethrottle(
        &self,
        id: JobId,
        rate: Option<f32>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.change(Intent::ChangeJob(id, JobChange::Rethrottle(rate)), key, timeout).await
    }

    /// Whether any job was running a moment ago. As a rule it takes no call.
    pub async fn has_running_jobs(&self) -> bool {
        self.0.watermarks.good_enough().await.is_ok_and(|view| view.catalog.running_jobs.0 > 0)
    }

    /// One job whether or not it has ended, or else all that are running.
    pub async fn jobs(&self, only: Option<JobId>, timeout: Duration) -> Result<Vec<JobInfo>, Error> {
        let read = async {
            let view = self.0.watermarks.fresh().await?;
            Ok(self.0.coordinator.jobs(only, view.epoch).await)
        };
        timeout_at(deadline(timeout), read).await.map_err(|_| no_majority())?
    }

    /// The request and the key of a job that is running.
    pub async fn request_of_job(
        &self,
        id: JobId,
        timeout: Duration,
    ) -> Result<Option<(Arc<JobRequest>, IdempotencyKey)>, Error> {
        let read = async { Ok(self.0.coordinator.request_of_job(id, self.0.watermarks.fresh().await?.epoch).await) };
        timeout_at(deadline(timeout), read).await.map_err(|_| no_majority())?
    }
}
