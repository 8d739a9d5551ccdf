//! Holds back the planned promotion of a follower whose snapshot, of cluster version 10, has no versions of deleted documents.
//!
//! So long as the source keeps some that the follower never had, a late write with an external version could bring a document
//! back there. They lapse by the source's log time, which its segments have.

use super::definitions::Plan;
use super::{Opened, Progress};
use crate::continuous;
use crate::format::*;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::{Following, JobInfo};
use epochal_jobs::Step;
use epochal_model::Schema;
use std::time::Duration;

impl Opened {
    /// Notes for how long the source keeps such versions after a segment that has been replayed.
    pub(super) async fn note_deletes(&self, progress: &mut Progress, plan: &Plan, last: &Segment) -> Result<()> {
        if progress.beacon.has_deletes || progress.deletes_left == Some(Duration::ZERO) {
            return Ok(());
        } else if progress.loaded_by.is_none() {
            // Release 0.10 has loaded it. No segment that the follower has replayed is older than its snapshot.
            let Beacon { stream, after, .. } = &progress.beacon;
            let oldest =
                self.store.streams_from(stream, *after).await?.remove(stream).and_then(|it| it.first().copied());
            let oldest = self.store.sound_segment(stream, oldest.unwrap_or(last.after)).await?;
            progress.loaded_by = oldest.and_then(|it| it.log_time).or(last.log_time);
        }
        let life = plan.blueprint.indexes.values().map(|it| it.schema.life_of_deletes()).max().unwrap_or_default();
        let passed = last.log_time.zip(progress.loaded_by).map_or(0, |(now, loaded)| now.0.saturating_sub(loaded.0));
        progress.deletes_left = Some(life.saturating_sub(Duration::from_millis(passed)));
        Ok(())
    }
}

impl Progress {
    /// Before cluster version 11, only the order is checked, since the job is not told of `forget_deletes`.
    pub(super) fn awaits_deletes(&mut self, step: &Step, following: &Following) -> bool {
        let is_guarded = step.gateway().known_cluster_version() >= ClusterVersion::V11 && !following.forgets_deletes.0;
        let left = self.deletes_left.unwrap_or(Schema::LEAST_LIFE_OF_DELETES);
        let awaits = is_guarded && !self.beacon.has_deletes && !left.is_zero();
        if awaits {
            self.hindrance = Some(refusal(left).reason);
        }
        awaits
    }
}

/// Refuses the order, by what the follower's task has said.
pub(super) fn check_lapsed(task: &JobInfo, following: &Following) -> Result<()> {
    // This is all that a gateway of release 0.10 says.
    let by_clocks = || {
        let snapshot = continuous::status(task, "snapshot_time_in_millis").as_i64();
        let passed =
            following.points.last().zip(snapshot).map_or(0, |(point, taken)| point.time.0.saturating_sub(taken));
        Schema::LEAST_LIFE_OF_DELETES.saturating_sub(Duration::from_millis(passed.max(0) as u64))
    };
    let left =
        continuous::status(task, "deletes_lapse_in_millis").as_u64().map_or_else(by_clocks, Duration::from_millis);
    if left.is_zero() { Ok(()) } else { Err(refusal(left)) }
}

fn refusal(left: Duration) -> Failure {
    let reason = format!(
        "the follower lacks the versions of documents that were deleted just before its snapshot, so a late write with an \
         external version could bring one back; let it follow for {} s more, or give [forget_deletes] if no client sends versions",
        left.as_secs() + 1
    );
    Failure::new(409, "replication_exception", reason)
}
