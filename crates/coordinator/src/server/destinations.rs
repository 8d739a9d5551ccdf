//! Sees that no replica waits for, or is handed to, a node that cannot be called. That may be dead and not yet lost. Or it may
//! check in and copy the replica, behind a firewall or a wrong address, and so never be lost.

use super::Coordinator;
use crate::state::Command;
use epochal_model::NodeId;
use futures::future::join_all;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const BETWEEN_CALLS: Duration = Duration::from_secs(5);
/// A node that restarts within so many keeps what it has copied.
const MAX_UNANSWERED: u32 = 6;

impl Coordinator {
    pub(super) async fn can_call(&self, node: NodeId) -> bool {
        let roster = self.ledger.state.lock().roster.clone();
        roster.present(node).is_some()
            && timeout(BETWEEN_CALLS, self.rpc.finds_running(roster.peer(node))).await.unwrap_or(false)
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
