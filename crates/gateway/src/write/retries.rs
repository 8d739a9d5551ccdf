//! Answers the retry of a write that has been applied, with the results that the partitions have kept.
//!
//! Most retries are found out as their batch is sealed. One that cannot simply be sent on its way, because its index is
//! gone or the disks are full, has its key looked up before anything is created or refused.

use crate::admin::outcome_unknown;
use crate::write::retry_window::{Keyed, too_late};
use crate::{Gateway, Shared, deadline, punctual};
use epochal_coordinator::{Decision, Intent, KeyUse, Limits, Outcome};
use epochal_model::{ApiKey, Epoch, Error, IdempotencyKey, Partitioning, ReplicaSet, Write, WriteOutcome};
use epochal_routes::messages::{ItemResult, Kept, ReadKeptResults};
use epochal_routes::{Hedge, ids};
use futures::future::join_all;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// Why a request goes no further.
pub(crate) enum Stop {
    Refused(Error),
    Applied(Retry),
}

impl From<Error> for Stop {
    fn from(error: Error) -> Stop {
        Stop::Refused(error)
    }
}

/// A request whose first attempt was applied.
#[derive(Clone, Copy)]
pub(crate) struct Retry {
    /// With the application of the first attempt.
    pub key: IdempotencyKey,
    pub first: Epoch,
    /// The epoch in which that was found out.
    pub retried: Epoch,
}

impl Gateway {
    /// Whether an earlier copy of a request has had its outcome. It fails if the key is another request's.
    pub async fn is_decided(&self, key: IdempotencyKey, timeout: Duration) -> Result<bool, Error> {
        match self.0.prepare(Intent::Nothing, Some(&Keyed::begin(self, key, timeout)), None, deadline(timeout)).await {
            Ok(()) => Ok(false),
            Err(Stop::Applied(_)) => Ok(true),
            Err(Stop::Refused(error)) => Err(error),
        }
    }
}

impl Shared {
    /// Proposes something on behalf of a write, unless that has been applied already.
    pub(super) async fn prepare(
        &self,
        intent: Intent,
        keyed: Option<&Keyed>,
        limits: Option<&Arc<ApiKey>>,
        by: Instant,
    ) -> Result<(), Stop> {
        let time = self.log_time(by).await?;
        if keyed.is_some_and(|it| !it.window.lasts(self, time)) {
            return Err(too_late().into());
        }
        let key = keyed.map(|it| it.key);
        let Decision { epoch: retried, outcome } = self
            .propose_at(time, intent, Limits::Enforced, key.map(KeyUse::UnlessClaimed), limits.cloned(), by)
            .await?;
        match (outcome?, key) {
            (Outcome::Needless(first, application), Some(key)) => {
                Err(Stop::Applied(Retry { key: key.of_application(application.0), first, retried }))
            }
            _ => Ok(()),
        }
    }

    /// The answer to a request that was stopped before it was sealed.
    pub(super) async fn conclude(
        &self,
        stop: Stop,
        writes: Vec<Write>,
        by: Instant,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let retry = match stop {
            Stop::Refused(error) => return Err(error),
            Stop::Applied(retry) => retry,
        };
        let recall = async {
            let partitions = self.coordinator.roster().layout.as_ref()?.partitions_at(retry.retried)?;
            outcomes(writes, retry.first, self.kept_results(retry, partitions).await?)
        };
        punctual::by(by, pin!(recall)).await.flatten().ok_or_else(outcome_unknown)
    }

    pub(super) async fn kept_results(&self, retry: Retry, partitions: Partitioning) -> Option<Kept> {
        let mut kept = self.kept_of_try(retry, partitions).await?;
        // A later try is remembered for longer than the first.
        for key in retry.key.of_later_tries() {
            if kept.results.is_empty() {
                kept = self.kept_of_try(Retry { key, ..retry }, partitions).await?;
            }
        }
        Some(kept)
    }

    /// Every partition is asked, which saves working out where the request had writes.
    async fn kept_of_try(&self, Retry { key, first, retried }: Retry, partitions: Partitioning) -> Option<Kept> {
        let results = partitions.ids().map(|partition| async move {
            let request = ReadKeptResults { partition, epoch: first, retried, key: key.of_results() };
            self.routes.ask(ReplicaSet::Partition(partition), &request, Hedge::Late).await
        });
        let mut all: Kept = Kept::default();
        for answer in join_all(results.collect::<Vec<_>>()).await {
            if let Some(kept) = answer? {
                all.id_seed = kept.id_seed;
                all.results.extend(kept.results);
            }
        }
        Some(all)
    }
}

/// Pairs writes with the results of the attempt that was applied, unless some are missing.
pub(super) fn outcomes(
    writes: Vec<Write>,
    epoch: Epoch,
    Kept { id_seed, results, .. }: Kept,
) -> Option<Vec<WriteOutcome>> {
    let mut by_position = vec![None; writes.len()];
    for result in results {
        let position = result.position as usize;
        *by_position.get_mut(position)? = Some(result);
    }
    let outcomes = writes.into_iter().zip(by_position).map(|(write, result)| {
        let ItemResult { position, result, aliased, shown, .. } = result?;
        let id = write.id.unwrap_or_else(|| ids::make_up(id_seed, position));
        Some(WriteOutcome { id, epoch, result, aliased, shown })
    });
    outcomes.collect()
}
