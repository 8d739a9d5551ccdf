//! Has a batch's slices staged in their turn, and dropped again if it is never sealed.

use super::{BatchTask, Sliced, TIME_TO_APPLY, UNSTAGE_AFTER, Unsealed};
use crate::Shared;
use crate::admin::not_sealed;
use crate::relay::StageAll;
use crate::write::staging::{Deferral, send, stage_all};
use crate::write::teams::Shares;
use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::{Decision, Incarnation, Intent, Outcome, Proposal, Roster, Verdict};
use epochal_model::{ErrorKind, ReplicaSet, cost::MAX_LIGHT_ALLOWANCE};
use epochal_routes::messages::{Stage, Unstage};
use std::{convert::identity, pin::pin, time::Duration};
use tokio::sync::OwnedSemaphorePermit;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::time::{Instant, sleep_until};

/// How long a batch waits for a silent relay. Half of it is more than the usual wait, so few batches ping it.
const STAGING_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a request waits for the room that is kept for others, which is more than they take.
const DISK_TIMEOUT: Duration = Duration::from_secs(2);

impl BatchTask {
    /// Stages the batch, and sees to it that nobody waits with a costly request which a partition puts off.
    pub(super) async fn stage_in_turn(
        &self,
        sliced: &Sliced,
        turn: &mut Option<OwnedSemaphorePermit>,
    ) -> Result<(u64, Vec<Incarnation>), Unsealed> {
        let (deferrals, mut deferred) = unbounded_channel();
        let mut staging = pin!(self.stage(sliced, &deferrals));
        let mut place = None;
        let began = Instant::now();
        let has_waited_for_disks = began + DISK_TIMEOUT.min(self.deadline.saturating_duration_since(began) / 3);
        loop {
            let deferral = tokio::select! {
                biased;
                staged = &mut staging => return Ok(staged),
                Some(deferral) = deferred.recv() => deferral,
            };
            drop(turn.take());
            match deferral {
                Deferral::DisksFull(_) if self.requests.len() > 1 => return Err(Unsealed::Mixed),
                Deferral::DisksFull(lack) if Instant::now() >= has_waited_for_disks => {
                    return Err(Unsealed::DisksFull(lack));
                }
                Deferral::DisksFull(_) => continue,
                _ => {}
            }
            let Deferral::Costly(partition, earliest) = deferral else {
                if self.requests.iter().all(|request| request.reply.is_closed()) {
                    return Err(not_sealed().into());
                }
                self.requests.iter().for_each(|request| request.claim.note_no_room());
                continue;
            };
            let (([request], _) | ([request, ..], Some(Shares::Document(_)))) = (&self.requests[..], self.team) else {
                return Err(Unsealed::Mixed);
            };
            let Some(earliest) = earliest else { continue };
            let is_too_late = earliest.max(Instant::now()) + TIME_TO_APPLY > self.deadline;
            if place.is_none() && !is_too_late {
                self.requests.iter().for_each(|request| request.claim.note_put_off());
                // Its staging rests meanwhile.
                let by = self.deadline - TIME_TO_APPLY;
                place = self.gateway.queue.lines.reach_front(&request.account, partition, by).await;
            }
            if place.is_none() || is_too_late {
                let reason = "this request is costly, and the replicas are still busy with earlier costly ones";
                return Err(ErrorKind::Overloaded.because(reason).into());
            }
        }
    }

    /// Has every slice synced by a majority of its partition, however long that takes, and says by which version
    /// of the roster and by whom.
    async fn stage(&self, sliced: &Sliced, deferrals: &UnboundedSender<Deferral>) -> (u64, Vec<Incarnation>) {
        let mut rosters = self.gateway.coordinator.rosters();
        loop {
            let roster = rosters.borrow().clone();
            tokio::select! {
                biased;
                stagers = self.stage_by(&roster, sliced, deferrals) => return (roster.version, stagers),
                _ = rosters.wait_for(|newer| newer.stagers_since > roster.version) => {}
            }
        }
    }

    async fn stage_by(
        &self,
        roster: &Roster,
        sliced: &Sliced,
        deferrals: &UnboundedSender<Deferral>,
    ) -> Vec<Incarnation> {
        let Shared { rpc, coordinator, relay, .. } = &*self.gateway;
        let is_heavy = sliced.allowance > MAX_LIGHT_ALLOWANCE * self.requests.len() as u64;
        let is_bulk =
            matches!(&self.requests[..], [request] if request.writes.len() > 1 && request.which_try.is_first());
        let is_of_a_load = Since(is_heavy && is_bulk && roster.cluster_version >= ClusterVersion::V10);
        let stages = Vec::from_iter(sliced.slices.iter().map(|(&partition, slice)| Stage {
            partition,
            batch: sliced.id,
            deadline: sliced.deadline,
            slice: slice.clone(),
            is_of_a_load,
        }));
        let directly = stage_all(rpc, coordinator, roster, &stages, &sliced.uploads, deferrals);
        if !sliced.is_small() {
            return directly.await;
        }
        let request = || StageAll { roster: roster.version, stages: stages.clone() };
        relay.ask_or(request, identity, STAGING_TIMEOUT, directly).await
    }

    /// Only for a batch of which no proposal can be sealed. Left to their deadline, the slices of those that time out in a flood
    /// would take all the room, and later batches would time out for want of it.
    pub(super) fn unstage(&self, sliced: &Sliced) {
        self.gateway.host.spawn(self.unstaging(sliced)).detach();
    }

    /// For a batch that may yet be sealed. Log time stands still in an outage, so the slices of all retries would outlast it together.
    /// An id is decided only once, so if an empty proposal gets in under the batch's, the batch never will.
    pub(super) fn call_off(&self, sliced: &Sliced) {
        // There can be thousands of those, and they take little room.
        if sliced.is_small() {
            return;
        }
        let (gateway, unstaging) = (self.gateway.clone(), self.unstaging(sliced));
        let empty = Proposal::new(sliced.id, sliced.deadline, Intent::Nothing);
        let call_off = async move {
            let verdict = loop {
                gateway.watermarks.confirm(gateway.watermarks.last_epoch().next()).await;
                if let Ok(verdict) = gateway.coordinator.propose(empty.clone(), Instant::now() + UNSTAGE_AFTER).await {
                    break verdict;
                }
                if gateway.watermarks.last_time() > empty.deadline {
                    return;
                }
            };
            if matches!(verdict, Verdict::Decided(Decision { outcome: Ok(Outcome::Done), .. })) {
                unstaging.await;
            }
        };
        self.gateway.host.spawn(call_off).detach();
    }

    fn unstaging(&self, sliced: &Sliced) -> impl Future<Output = ()> + use<> {
        let (gateway, batch, due) = (self.gateway.clone(), sliced.id, Instant::now() + UNSTAGE_AFTER);
        let sizes = Vec::from_iter(sliced.slices.iter().map(|(&partition, slice)| (partition, slice.len())));
        async move {
            sleep_until(due).await;
            let roster = gateway.coordinator.roster();
            for (partition, bytes) in sizes {
                for &node in roster.replicas(ReplicaSet::Partition(partition)) {
                    drop(send(&gateway.rpc, roster.peer(node), bytes, &Unstage { partition, batch }));
                }
            }
        }
    }
}
