//! Ends a forced promotion at the last sync point, when damage keeps the follower from reaching the next.
//!
//! Between two rounds its indexes are that sync point. Within a round or a load they are a mixture, and nothing in the repository
//! may lead out of that. But the sync point is still pinned. So the follower takes a snapshot of it, and loads that.

use super::definitions::Plan;
use super::promotion::promote;
use super::{Opened, PAUSE, Phase, Progress, ask_for};
use crate::endpoints::running_tasks;
use crate::format::*;
use crate::{Snapshots, alarm, create, load};
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::{Following, JobId, Reader, ReplicationEffect};
use epochal_jobs::{Stage, Step};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::sleep;

/// Between the tries of a snapshot that fails.
const BETWEEN_TRIES: Duration = Duration::from_secs(5);

/// From cluster version 11.
#[derive(Clone, Serialize, Deserialize)]
pub struct Fallback {
    snapshot: String,
    task: Option<JobId>,
    /// That of the sync point, once the snapshot is whole.
    blueprint: Option<Object>,
}

impl Progress {
    /// Whether it can give up what lies beyond its last sync point.
    pub(super) fn may_fall_back(&self, step: &Step, following: &Following) -> bool {
        let may_load = step.gateway().known_cluster_version() >= ClusterVersion::V11 && !following.points.is_empty();
        // No key can be taken back, and one whose write is lost would keep a retry from being applied.
        self.has_forced && self.fallback.is_none() && (self.is_at_sync_point() || may_load && !self.has_later_keys())
    }

    pub(super) fn fall_back(&mut self, step: &mut Step, damage: Failure) -> Option<Stage<Progress>> {
        let reason = format!("the forced promotion falls back to the last sync point: {}", damage.reason);
        alarm::raise_once_kept(step, reason.clone());
        if self.is_at_sync_point() {
            return Some(promote(step, self, false));
        }
        let snapshot = format!("sync-point-{:016x}", step.gateway().host().random());
        self.fallback = Some(Fallback { snapshot, task: None, blueprint: None });
        (self.phase, self.blueprint, self.error, self.hindrance) = (Phase::FallingBack, None, None, Some(reason));
        None
    }

    fn is_at_sync_point(&self) -> bool {
        matches!(self.phase, Phase::Waiting) && self.blueprint.is_some()
    }
}

impl Opened {
    pub(super) async fn go_back(
        &mut self,
        (step, snapshots): (&mut Step, &Snapshots),
        progress: &mut Progress,
        following: &Following,
    ) -> Result<Option<Stage<Progress>>> {
        let fallback = progress.fallback.clone().ok_or_else(Failure::panic)?;
        if let Phase::Waiting = progress.phase {
            return Ok(Some(promote(step, progress, false)));
        }
        self.manifest.take_if(|it| it.head.name != fallback.snapshot);
        if self.manifest.is_none() {
            self.manifest = self.store.manifest(&fallback.snapshot).await?.map(Into::into);
        }
        match (self.manifest.clone(), fallback.blueprint.clone(), progress.phase) {
            (None, ..) => self.take_snapshot((step, snapshots), progress, fallback).await?,
            (Some(manifest), Some(blueprint), Phase::Loading(at, mapped)) => {
                let plan = self.plan(&blueprint, progress.offset).await?;
                let epoch = manifest.head.epoch;
                let seqs = step.gateway().key_page((Some(epoch), epoch), 0, step.time_left()).await?.seqs;
                self.load_from(step, progress, (&manifest, &plan, &seqs), (at, mapped)).await?;
                if let Phase::Waiting = progress.phase {
                    reach(step, progress, &plan, following).await?;
                }
            }
            _ => {
                let look = |reader: Reader| async move { Ok(reader.blueprint(&[])) };
                let blueprint = epochal_compat::encode(&step.gateway().read(step.fresh(), look).await?.value);
                let folder = format!("{FOLLOWERS}/{}/definitions", progress.beacon.stream);
                let blueprint = Some(self.store.put_text(&folder, blueprint).await?.0);
                progress.fallback = Some(Fallback { blueprint, ..fallback });
                progress.phase = Phase::Loading(load::Position::default(), None);
                (progress.offset, progress.documents) = (following.last_index, 0);
            }
        }
        Ok(None)
    }

    /// Like any that a follower takes, it is of the last sync point.
    async fn take_snapshot(
        &self,
        (step, snapshots): (&Step, &Snapshots),
        progress: &mut Progress,
        Fallback { snapshot, mut task, .. }: Fallback,
    ) -> Result<()> {
        let repository = &self.store.name;
        let tasks = running_tasks(step.gateway(), step.time_left()).await?;
        if tasks.contains_key(&create::description(repository, &snapshot)) {
            sleep(PAUSE).await;
        } else if self.store.manifest(&snapshot).await?.is_none() {
            if task.is_some() {
                progress.hindrance = Some(create::failure_of(step, &snapshot, task).await?);
                sleep(BETWEEN_TRIES).await;
            }
            task = Some(create::start(step, snapshots, repository, &snapshot).await?);
        }
        progress.fallback = Some(Fallback { snapshot, task, blueprint: None });
        progress.phase = Phase::FallingBack;
        Ok(())
    }
}

async fn reach(step: &mut Step, progress: &mut Progress, plan: &Plan, following: &Following) -> Result<()> {
    let point = following.points.last().ok_or_else(Failure::panic)?;
    let adoption = plan.exactly(step).await?;
    ask_for(step, ReplicationEffect::Reach(adoption.into(), point.source_epoch, point.time));
    progress.after = point.source_epoch;
    Ok(())
}
