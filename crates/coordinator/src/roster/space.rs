//! Whether the disks have room for more writes.
//!
//! Replicas hold the same data, so equal disks fill together. And since deleting takes an epoch like any other, nothing
//! could be deleted once they had. So writes stop while a majority of every set still has its reserve.

use super::Roster;
use crate::majority;
use epochal_model::{Error, ErrorKind, Layout, NodeId};

impl Roster {
    /// Whether a node has said that less than its reserve is free.
    pub fn is_short_of_space(&self, node: NodeId) -> bool {
        self.entry(node).short_of_space
    }

    /// The refusal for writes other than deletes, while there is one.
    pub fn write_block(&self) -> Option<Error> {
        if self.blocking_writes.is_empty() {
            return None;
        }
        let names = Vec::from_iter(self.blocking_writes.iter().map(|&node| self.member(node).name.as_str())).join(", ");
        Some(ErrorKind::DisksFull.because(format!(
            "the disks of {names} are nearly full, so writes are not applied unless they only delete. Delete documents \
             or indexes, close points in time, or add space or nodes; writes then resume by themselves"
        )))
    }

    /// One disk of three may fill, as it may fail in any other way.
    pub(super) fn find_blocking_writes(&self, layout: &Layout) -> Vec<NodeId> {
        let members = Vec::from_iter(self.seats.values().copied());
        let mut sets = layout.sets().map(|set| layout.replicas(set)).chain([&members[..]]);
        let blocking = sets.find_map(|nodes| {
            let short = Vec::from_iter(nodes.iter().copied().filter(|&node| self.is_short_of_space(node)));
            (short.len() >= majority(nodes.len())).then_some(short)
        });
        blocking.unwrap_or_default()
    }
}
