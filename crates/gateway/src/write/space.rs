//! Refuses writes while the disks are nearly full.

use crate::write::retries::Stop;
use crate::write::retry_window::Keyed;
use crate::write::staging::Lack;
use crate::{Shared, no_majority, punctual};
use epochal_coordinator::{Intent, Roster};
use epochal_model::{Action, Error, ErrorKind, Write, WriteOutcome};
use std::pin::pin;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// When the last finished refresh of the roster began. Writes that arrive together share one, so that a flood of them
/// does not become a flood of calls to the coordinator.
pub(super) type LastRefresh = Mutex<Option<Instant>>;

impl Shared {
    /// A gateway hears of a new roster only after a while, so it asks the coordinator before it refuses a write.
    pub(super) async fn check_space(&self, writes: &[Write], deadline: Instant) -> Result<(), Error> {
        let only_deletes = writes.iter().all(|write| matches!(write.action, Action::Delete | Action::Refuse(_)));
        let block = if only_deletes { Roster::delete_block } else { Roster::write_block };
        if block(&self.coordinator.roster()).is_none() {
            return Ok(());
        }
        let arrived = Instant::now();
        let mut rosters = self.coordinator.rosters();
        let confirm = async {
            tokio::select! {
                biased;
                _ = rosters.wait_for(|roster| block(roster).is_none()) => {}
                () = self.refresh_roster_after(arrived) => {}
            }
        };
        punctual::by(deadline, pin!(confirm)).await;
        self.refusal_by(block).map_or(Ok(()), Err)
    }

    /// A member that is replaying its log hands out rosters of long ago, whose disks may have been freed since.
    pub(super) fn refusal_by(&self, block: impl Fn(&Roster) -> Option<Error>) -> Option<Error> {
        // First, since a roster that is current is only ever followed by such.
        let is_current = self.coordinator.has_current_roster();
        block(&self.coordinator.roster()).map(|refusal| if is_current { refusal } else { no_majority() })
    }

    /// The answer to a request that the partitions find no room for.
    pub(super) async fn refuse_for_disks(
        &self,
        lack: Lack,
        writes: Vec<Write>,
        keyed: Option<&Keyed>,
        by: Instant,
    ) -> Result<Vec<WriteOutcome>, Error> {
        let refusal = match lack {
            Lack::Room => ErrorKind::DisksFull.because(
                "not applied: the disks have no room for all that would be made of this request. Send smaller bulks, \
                 delete indexes, close points in time, or add space or nodes",
            ),
            Lack::Node => ErrorKind::Unavailable.because(
                "not applied: a node is out of action, and the disk of another has no room for all that would be made of \
                 this request",
            ),
        };
        let stop = self.refuse_unless_applied(refusal, keyed, by).await;
        self.conclude(stop, writes, by).await
    }

    /// A retry is owed the result of its first attempt, however full the disks have become since.
    pub(super) async fn refuse_unless_applied(&self, refusal: Error, keyed: Option<&Keyed>, by: Instant) -> Stop {
        if keyed.is_none() {
            return refusal.into();
        }
        match self.prepare(Intent::Refuse(refusal.clone()), keyed, None, by).await {
            Err(Stop::Refused(Error { kind: ErrorKind::Unavailable | ErrorKind::OutcomeUnknown, .. })) | Ok(()) => {}
            Err(stop) => return stop,
        }
        // No client retries a 403, which says that nothing was applied.
        let kind = if refusal.kind == ErrorKind::Forbidden { ErrorKind::Unavailable } else { refusal.kind };
        kind.because(format!("{refusal}. An earlier attempt with this key may have been applied")).into()
    }

    async fn refresh_roster_after(&self, arrived: Instant) {
        let mut last_refresh = self.queue.last_refresh.lock().await;
        if last_refresh.is_none_or(|began| began <= arrived) {
            let began = Instant::now();
            self.coordinator.refresh_roster().await;
            *last_refresh = Some(began);
        }
    }
}
