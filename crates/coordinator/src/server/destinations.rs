//! Sees that no replica waits for, or is handed to, a node that cannot be called. That may be dead and not yet lost. Or it may
//! check in and copy the replica, behind a firewall or a wrong address, and so never be lost.

use super::Coordinator;
use crate::roster::Change;
use crate::state::Command;
use epochal_model::{NodeId, Order};
use futures::future::join_all;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const BETWEEN_CALLS: Duration = Duration::from_secs(5);
/// A node that restarts within so many keeps what it has copied.
const MAX_UNANSWERED: u32 = 6;
/// An order is answered after this, well within its timeout.
const ZONE_TIMEOUT: Duration = Duration::from_secs(1);

impl Coordinator {
    pub(super) async fn can_call(&self, node: NodeId) -> bool {
        let roster = self.ledger.state.lock().roster.clone();
        roster.present(node).is_some()
            && timeout(BETWEEN_CALLS, self.rpc.finds_running(roster.peer(node))).await.unwrap_or(false)
    }

    /// Why a change is refused, if it is an evacuation into a zone none of whose data nodes can be called.
    pub(super) async fn silent_destination(&self, change: &Change) -> Option<String> {
        let (Change::Order(Order::Evacuate(zone)) | Change::OrderFor(_, Order::Evacuate(zone))) = change else {
            return None;
        };
        let roster = self.ledger.state.lock().roster.clone();
        let zones = roster.zones();
        // The log answers a repeated order, or one for an unknown zone.
        if roster.evacuated_zone().is_some() || !zones.contains(&zone.as_str()) {
            return None;
        }
        let others = Vec::from_iter(zones.into_iter().filter(|other| other != zone));
        let nodes = roster.members().filter(|(_, it)| it.zone != *zone && (it.roles.documents || it.roles.terms));
        let calls = nodes.map(|(node, it)| async move {
            (timeout(ZONE_TIMEOUT, self.can_call(node)).await == Ok(true)).then_some(it.zone.as_str())
        });
        let answered = join_all(Vec::from_iter(calls)).await;
        let silent = others.into_iter().find(|&other| !answered.contains(&Some(other)))?;
        Some(format!(
            "zone {silent} does not answer, so it cannot take the replicas of zone {zone}; check which zone is lost"
        ))
    }

    pub(super) async fn watch_destinations(self: Arc<Self>) {
        let mut unanswered = BTreeMap::<NodeId, u32>::new();
        loop {
            let roster = self.ledger.state.lock().roster.clone();
            let copies = roster.moves.iter().filter(|it| it.handed_over.is_none() && self.leader() == Some(self.me));
            let nodes = Vec::from_iter(copies.map(|it| it.to));
            let calls = join_all(Vec::from_iter(nodes.iter().map(|&node| self.can_call(node))));
            let (answers, ()) = tokio::join!(biased; calls, sleep(BETWEEN_CALLS));
            let silent = nodes.into_iter().zip(answers).filter(|&(_, has_answered)| !has_answered);
            unanswered = silent.map(|(node, _)| (node, unanswered.get(&node).map_or(1, |calls| calls + 1))).collect();
            for (&node, &calls) in &unanswered {
                if let Some(change) = roster.pass_over(node).filter(|_| calls >= MAX_UNANSWERED) {
                    let (name, address) = (&roster.member(node).name, roster.peer(node));
                    tracing::warn!("{name} does not answer at {address}, so another node takes the replica");
                    let _ = self.consensus.propose(Command::Change(change)).await;
                }
            }
        }
    }
}
