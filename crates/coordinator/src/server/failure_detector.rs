//! Notices data nodes that stay silent, so that their replicas are rebuilt elsewhere.
//!
//! A wrong guess costs copying and nothing else, since a move is safe whether or not the old node is alive.

use crate::Roster;
use epochal_model::NodeId;
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};

/// Silence is counted in ticks, so that a pause of this process does not make all the others look dead.
pub(crate) const TICK: Duration = Duration::from_secs(1);

/// How long each node has been silent. Every member keeps one, so that an election does not start the delay again.
#[derive(Default)]
pub(crate) struct FailureDetector(Mutex<BTreeMap<NodeId, Duration>>);

impl FailureDetector {
    pub fn hear(&self, node: NodeId) {
        self.0.lock().insert(node, Duration::ZERO);
    }

    /// Lets a tick pass, and says which nodes have been lost, or are no longer.
    pub fn tick(&self, roster: &Roster) -> Vec<(NodeId, bool)> {
        let mut silences = self.0.lock();
        let data_nodes = roster.members().filter(|(_, member)| member.roles.documents || member.roles.terms);
        let changes = data_nodes.filter_map(|(node, _)| {
            let is_back = silences.get(&node) == Some(&Duration::ZERO);
            let silence = silences.entry(node).or_default();
            *silence += TICK;
            match roster.is_lost(node) {
                true => is_back.then_some((node, false)),
                false => (*silence > roster.policy.rebuild_after).then_some((node, true)),
            }
        });
        changes.collect()
    }
}
