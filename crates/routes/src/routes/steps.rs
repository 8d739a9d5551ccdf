//! Finds a replica for a step of a search: the quickest, unless it turns out to be busy while another is spare.

use super::{Hedge, IfBusy, Routes};
use crate::messages::{Insistence, Refusal, RunStep, StepReply};
use crate::timing::{Phase, Timing};
use crate::tuning::routing::MAX_TELLING_WORK;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{ErrorKind, GroupId, Grouping, ReplicaSet};
use epochal_platform::rpc::Peer;
use std::time::Duration;
use tokio::time::Instant;

impl Routes {
    /// Like [`Routes::ask`], for a step. The request's insistence is the most that it may come to. The reply's timing
    /// covers the whole call.
    pub async fn run_step(&self, request: &mut RunStep, hedge: Hedge) -> Option<StepReply> {
        self.run_step_noting(request, hedge, || {}).await
    }

    /// The same, but `leaves` is called whenever a range goes to another node.
    pub async fn run_step_noting(&self, request: &mut RunStep, hedge: Hedge, leaves: impl Fn()) -> Option<StepReply> {
        let began = Instant::now();
        let time_allowed = request.time_left;
        let (group, origin) = (request.group, request.origin.0);
        let utmost = request.insistence;
        let is_new_pass = request.step.is_pass() && utmost == Insistence::UnlessOverloaded;
        if is_new_pass && self.refusals.lock().holds_for(group, origin, began) {
            return Some(refused(group, began));
        }
        let (set, roster) = (ReplicaSet::Group(group), self.coordinator.roster());
        let replicas = roster.replicas(set);
        let is_range = matches!(hedge, Hedge::Range(_));
        request.is_range = Since(is_range && roster.cluster_version >= ClusterVersion::V10);
        let mut tries = 0;
        loop {
            tries += 1;
            // To be declined costs a round trip, which is wasted unless another replica is spare.
            let spare = replicas.iter().filter(|&&node| self.is_spare(&roster, set, node)).take(2).count();
            let may_spill = spare == 2 && tries < replicas.len();
            let (insistence, if_busy) =
                if may_spill { (Insistence::UnlessBusy, IfBusy::GiveUp) } else { (utmost, IfBusy::AskTheOthers) };
            request.insistence = insistence;
            // Where all are busy, even pings are late, and a second copy would take the place of another search.
            let hedge = if spare > 0 || is_range { hedge } else { Hedge::IfSilent };
            let call = |replica: &Peer, _| {
                if is_range && !self.rpc.is_me(replica) {
                    leaves();
                }
                // A second copy must stop when the first would have.
                request.time_left = time_allowed.saturating_sub(began.elapsed());
                // Its reply has no bound, since the step is too much work to do twice.
                self.rpc.call_or_cancel(replica, &*request)
            };
            match self.ask_unless_busy(set, call, hedge, if_busy, || async {}).await {
                Ok((StepReply { answer, mut timing, work }, by)) => {
                    let now = Instant::now();
                    let in_transit = (now - by.asked).saturating_sub(timing.total());
                    self.hedging.lock().note_round_trip(in_transit);
                    // A dear pass gives way to the others, so its waits tell nothing of theirs.
                    if !is_range && work < MAX_TELLING_WORK {
                        let in_line = timing.line_for_a_turn();
                        self.estimates.lock().note_line(by.node, in_line, now);
                        self.note_delay(set, by.node, in_transit + timing.of(Phase::Epoch) + in_line, now);
                    }
                    timing.add(Phase::Retries, by.asked - began);
                    return Some(StepReply { answer, timing: timing.fill(Phase::Network, now - began), work });
                }
                Err(Refusal::Busy(_)) if may_spill => {}
                Err(Refusal::Busy(_)) => {
                    self.refusals.lock().note(group, origin, Instant::now());
                    return Some(refused(group, began));
                }
                Err(_) => return None,
            }
        }
    }

    /// Whether most of some groups have lately refused a step from this node.
    pub fn are_most_refusing(&self, groups: Grouping) -> bool {
        self.refusals.lock().are_of_most(groups, Instant::now())
    }
}

fn refused(GroupId(group): GroupId, began: Instant) -> StepReply {
    let reason =
        format!("group-{group}, which has a term of this search, is being sent more than it can do; slow down");
    let timing = Timing::default().fill(Phase::Retries, began.elapsed());
    StepReply { answer: Err(ErrorKind::Overloaded.because(reason)), timing, work: Duration::ZERO }
}
