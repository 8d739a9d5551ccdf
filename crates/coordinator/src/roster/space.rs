//! Whether the disks have room for more writes, and for more replicas.
//!
//! Replicas hold the same data, so equal disks fill together. And since deleting takes an epoch like any other, nothing
//! could be deleted once they had. So writes stop while a majority of every set still has its reserve. Deletes
//! take room before they free any, so they may use some of that, and stop at the *last reserve*.

use super::Roster;
use crate::majority;
use epochal_model::{Error, ErrorKind, Layout, Member, NodeId};
use serde::{Deserialize, Serialize};

/// How much room a node has, from the most to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    /// It has its reserve, and can take a replica as far as it knows.
    Enough,
    /// It has its reserve, but would not with the replica that was last sent its way. Or its disk fails, or it cannot be called.
    NotForAReplica,
    /// Less than its reserve is free.
    Short,
    /// Less than its last reserve is free, so it is short even for deletes.
    Exhausted,
}

/// A node's [`Room`], as a number that grows with each change. A report may be held up in the network until after
/// later ones, and the number tells which is the latest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SpaceReport(u64);

impl SpaceReport {
    /// The numbers stand for each kind in turn.
    pub fn room(self) -> Room {
        use Room::*;
        [Enough, NotForAReplica, Short, Enough, NotForAReplica, Exhausted][(self.0 % 6) as usize]
    }

    /// This report if it is still true, or else the next that is.
    pub fn updated(self, room: Room) -> SpaceReport {
        (self.0..).map(SpaceReport).find(|report| report.room() == room).expect("every kind has its turn")
    }
}

impl Roster {
    /// Whether a node has said that less than its reserve is free.
    pub fn is_short_of_space(&self, node: NodeId) -> bool {
        self.space_report(node).room() >= Room::Short
    }

    fn is_exhausted(&self, node: NodeId) -> bool {
        self.space_report(node).room() == Room::Exhausted
    }

    /// Whether a replica may be moved to a node.
    pub(super) fn takes_replicas(&self, node: NodeId) -> bool {
        self.is_fit(node) && self.space_report(node).room() == Room::Enough
    }

    /// The latest that a node has said of its space.
    pub fn space_report(&self, node: NodeId) -> SpaceReport {
        self.entry(node).space
    }

    /// The refusal for writes other than deletes, while there is one.
    pub fn write_block(&self) -> Option<Error> {
        if self.blocking_writes.is_empty() {
            return None;
        }
        let names = self.names(&self.blocking_writes);
        self.delete_block().or_else(|| {
            Some(ErrorKind::DisksFull.because(format!(
            "the disks of {names} are nearly full, so writes are not applied unless they only delete. Delete documents \
             or indexes, close points in time, or add space or nodes; writes then resume by themselves"
        )))
        })
    }

    /// The refusal for deletes of documents, while there is one.
    pub fn delete_block(&self) -> Option<Error> {
        let layout = self.layout.as_ref().filter(|_| !self.blocking_writes.is_empty())?;
        let names = self.names(&self.majority_of_some_set(layout, |node| self.is_exhausted(node))?);
        Some(ErrorKind::DisksFull.because(format!(
            "the disks of {names} are nearly full, so writes are not applied, nor for now deletes of documents, which \
             take room before they free any. Try again later, delete indexes, close points in time, or add space or nodes"
        )))
    }

    /// Why new partitions are not being filled, if that is for want of space.
    pub fn obstacle_to_repartitioning(&self) -> Option<String> {
        self.short_of_space_for_repartitioning().map(|it| format!("{} has too little room on its disk", it.name))
    }

    /// A node that is short of space while new partitions are being filled, if it gets some or blocks writes.
    pub fn short_of_space_for_repartitioning(&self) -> Option<&Member> {
        let layout = self.layout.as_ref().filter(|layout| layout.partitions_being_filled().is_some())?;
        let receivers = layout.newest_partitions().replicas.iter().flatten();
        let mut short = receivers.filter(|&&node| self.is_short_of_space(node) && !self.is_lost(node));
        Some(self.member(*short.next().or(self.blocking_writes.first())?))
    }

    fn names(&self, nodes: &[NodeId]) -> String {
        Vec::from_iter(nodes.iter().map(|&node| self.member(node).name.as_str())).join(", ")
    }

    /// One disk of three may fill, as it may fail in any other way.
    pub(super) fn find_blocking_writes(&self, layout: &Layout) -> Vec<NodeId> {
        self.majority_of_some_set(layout, |node| self.is_short_of_space(node)).unwrap_or_default()
    }

    fn majority_of_some_set(&self, layout: &Layout, is_short: impl Fn(NodeId) -> bool) -> Option<Vec<NodeId>> {
        let members = Vec::from_iter(self.seats.values().copied());
        let mut sets = layout.sets().map(|set| layout.replicas(set)).chain([&members[..]]);
        sets.find_map(|nodes| {
            let short = Vec::from_iter(nodes.iter().copied().filter(|&node| is_short(node)));
            (short.len() >= majority(nodes.len())).then_some(short)
        })
    }
}

#[test]
fn a_late_report_of_a_full_disk_is_ignored() {
    use epochal_model::{Epoch, Roles};

    let roles = Roles { gateway: true, coordinator: true, documents: true, terms: true };
    let member = Member { name: "a0".into(), zone: "a".into(), address: "a0:9300".into(), roles };
    let mut roster = Roster::default();
    let node = roster.enter(member, None, true);
    let full = roster.space_report(node).updated(Room::Short);
    let emptied = full.updated(Room::Enough);
    for (report, is_short) in [(full, true), (emptied, false), (full, false), (emptied.updated(Room::Short), true)] {
        roster.change(super::Change::Space(node, report), Epoch(0), &[]).unwrap();
        assert_eq!(roster.is_short_of_space(node), is_short);
    }
}
