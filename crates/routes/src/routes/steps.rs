//! Finds a replica for a step of a search: the nearest, unless it is busy and another may not be.

use super::{Hedge, Routes};
use crate::messages::{Insistence, Origin, Refusal, RunStep, StepReply};
use crate::timing::{Phase, Timing};
use epochal_model::{ErrorKind, GroupId, Grouping, NodeId, ReplicaSet};
use epochal_platform::rpc::Peer;
use std::time::Duration;
use tokio::time::Instant;

/// A replica is taken to be busy for as long as it says that its queue is, up to this.
const MAX_BUSY: Duration = Duration::from_millis(100);
/// After a group has refused a pass, others of its origin are refused for this long without asking. Its queue lasts far
/// longer.
const REFUSAL_HOLDS: Duration = Duration::from_millis(5);
/// A group that is overloaded refuses far more often than this.
const REFUSAL_IS_RECENT: Duration = Duration::from_secs(1);

impl Routes {
    /// Like [`Routes::ask`], for a step. The request's insistence is the most that it may come to. The reply's timing
    /// covers the whole call.
    pub async fn run_step(&self, request: &mut RunStep, hedge: Hedge) -> Option<StepReply> {
        let began = Instant::now();
        let time_allowed = request.time_left;
        let (group, origin) = (request.group, request.origin.0);
        let utmost = request.insistence;
        let is_new_pass = request.step.is_pass() && utmost == Insistence::UnlessOverloaded;
        if is_new_pass && self.refused_until.lock().get(&(group, origin)).is_some_and(|&until| began < until) {
            return Some(overloaded(group, began));
        }
        let set = ReplicaSet::Group(group);
        let replicas = self.coordinator.roster().replicas(set).len();
        let mut declined = 0;
        loop {
            let may_spill = replicas > 1 && declined < replicas && self.has_spare_replica(set);
            request.insistence = if may_spill { Insistence::UnlessBusy } else { utmost };
            // Where all are busy, even pings are late, and a second copy would take the place of another search.
            let hedge = if may_spill { hedge } else { Hedge::IfSilent };
            let call = |replica: &Peer, _| {
                // A second copy must stop when the first would have.
                request.time_left = time_allowed.saturating_sub(began.elapsed());
                // Its reply has no bound, since the step is too much work to do twice.
                self.rpc.call(replica, &*request)
            };
            match self.ask_unless_busy(set, call, hedge, || async {}).await {
                Ok((StepReply { answer, mut timing, work }, by)) => {
                    let now = Instant::now();
                    let in_transit = (now - by.asked).saturating_sub(timing.total());
                    self.hedge_delay.observe(in_transit);
                    let in_line = timing.line_for_a_turn();
                    self.note_delay(set, by.node, in_transit + timing.of(Phase::Epoch) + in_line, now);
                    timing.add(Phase::Retries, by.asked - began);
                    return Some(StepReply { answer, timing: timing.fill(Phase::Network, now - began), work });
                }
                Err(Refusal::Busy(_)) if may_spill => declined += 1,
                Err(Refusal::Busy(_)) => {
                    self.note_refusal(group, origin);
                    return Some(overloaded(group, began));
                }
                Err(_) => return None,
            }
        }
    }

    fn note_refusal(&self, group: GroupId, origin: Origin) {
        let now = Instant::now();
        self.refusing_until.lock().insert(group, now + REFUSAL_HOLDS);
        let mut refused = self.refused_until.lock();
        refused.retain(|_, until| now < *until);
        refused.insert((group, origin), now + REFUSAL_HOLDS);
    }

    /// Whether most of some groups have lately refused a step from this node.
    pub fn are_most_refusing(&self, groups: Grouping) -> bool {
        let now = Instant::now();
        let refusing = self.refusing_until.lock();
        let has_refused = |group: &GroupId| refusing.get(group).is_some_and(|&until| now < until + REFUSAL_IS_RECENT);
        2 * groups.ids().filter(has_refused).count() > groups.count.into()
    }

    /// Whether some replica that is likely to answer has not lately been busy.
    fn has_spare_replica(&self, set: ReplicaSet) -> bool {
        if self.busy_until.lock().is_empty() {
            return true;
        }
        let roster = self.coordinator.roster();
        roster.replicas(set).iter().any(|&node| self.doubt(&roster, set, node).is_none())
    }

    pub(super) fn note_busy(&self, node: NodeId, wait: Duration) {
        self.busy_until.lock().insert(node, self.host.now() + wait.min(MAX_BUSY));
    }

    /// Until when a node is taken to be busy, if it still is.
    pub(super) fn busy_until(&self, node: NodeId) -> Option<Duration> {
        let mut busy = self.busy_until.lock();
        if busy.get(&node).is_some_and(|&until| until <= self.host.now()) {
            busy.remove(&node);
        }
        busy.get(&node).copied()
    }
}

fn overloaded(GroupId(group): GroupId, began: Instant) -> StepReply {
    let reason =
        format!("group-{group}, which has a term of this search, is being sent more than it can do; slow down");
    let timing = Timing::default().fill(Phase::Retries, began.elapsed());
    StepReply { answer: Err(ErrorKind::Overloaded.because(reason)), timing, work: Duration::ZERO }
}
