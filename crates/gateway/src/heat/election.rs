//! Chooses the gateway that tends hot terms and changes of the sets: the first in the roster that is running.
//!
//! One that is catching up can do the job, and keeps it for a while. But one that cannot call out says the same of itself, so after
//! that it gives way to any that serves.

use super::CALL_TIMEOUT;
use crate::{Shared, status::ReadHealth};
use epochal_model::{NodeId, NodeState};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use tokio::time::timeout;

/// A gateway is passed over once it has been found catching up more often than this in a row.
const MAX_LAPSES: u32 = 2;

/// How often in a row each gateway has been found catching up.
#[derive(Default)]
pub(super) struct Election(Mutex<BTreeMap<NodeId, u32>>);

impl Election {
    /// Asks the gateways, and tells whether this one is in charge.
    pub async fn is_won(&self, Shared { coordinator, rpc, .. }: &Shared) -> bool {
        let (roster, earlier) = (coordinator.roster(), std::mem::take(&mut *self.0.lock()));
        let mut is_first_running = None;
        for (node, _) in roster.members().filter(|(_, member)| member.roles.gateway) {
            let is_me = rpc.is_me(roster.peer(node));
            let Ok(Ok(health)) = timeout(CALL_TIMEOUT, rpc.call(roster.peer(node), &ReadHealth)).await else {
                continue;
            };
            let lapses = match health.state {
                NodeState::CatchingUp => earlier.get(&node).map_or(1, |lapses| lapses + 1),
                // Others pass over a node whose disk has failed, but there may be no others.
                NodeState::Failed(_) if !is_me => continue,
                _ => 0,
            };
            self.0.lock().insert(node, lapses);
            if lapses <= MAX_LAPSES {
                return is_me;
            }
            is_first_running.get_or_insert(is_me);
        }
        is_first_running == Some(true)
    }
}
