//! Who is in the cluster, and who holds what.

use epochal_model::{Layout, Member, NodeId, ReplicaSet, Roles};
use epochal_platform::rpc::Address;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A partition owns whole slots, and there are no more of those.
const MOST_PARTITIONS: usize = 256;

/// The cluster's nodes and layout. A copy may be out of date; a higher `version` is newer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    /// Grows with each change.
    pub version: u64,
    /// Made once all the founding nodes have registered.
    pub layout: Option<Layout>,
    nodes: Vec<(Member, Address)>,
}

impl Roster {
    /// Every node that has ever registered.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        (0..).map(NodeId).zip(self.nodes.iter().map(|(member, _)| member))
    }

    /// One node.
    pub fn member(&self, node: NodeId) -> &Member {
        &self.nodes[usize::from(node.0)].0
    }

    /// Where a node listens.
    pub fn address(&self, node: NodeId) -> &Address {
        &self.nodes[usize::from(node.0)].1
    }

    /// The nodes of a replica set. There are none before the layout is made.
    pub fn replicas(&self, set: ReplicaSet) -> &[NodeId] {
        self.layout.as_ref().map_or(&[], |layout| layout.replicas(set))
    }

    /// The replica sets that a node is part of.
    pub fn sets_of(&self, node: NodeId) -> Vec<ReplicaSet> {
        self.layout.iter().flat_map(Layout::sets).filter(|&set| self.replicas(set).contains(&node)).collect()
    }

    pub(crate) fn find(&self, name: &str) -> Option<NodeId> {
        self.members().find(|(_, member)| member.name == name).map(|(node, _)| node)
    }

    /// Adds a node, or updates the one of that name.
    pub(crate) fn enter(&mut self, member: Member) -> NodeId {
        let node = self.find(&member.name).unwrap_or(NodeId(self.nodes.len() as u16));
        let address = member.address.as_str().into();
        match self.nodes.get_mut(usize::from(node.0)) {
            Some(entry) => *entry = (member, address),
            None => self.nodes.push((member, address)),
        }
        self.version += 1;
        node
    }

    /// Makes the layout, if `copies` zones each have nodes for documents and for terms.
    pub(crate) fn lay_out(&mut self, copies: usize) {
        let partitions = self.spread(copies, |roles| roles.documents);
        let groups = self.spread(copies, |roles| roles.terms);
        match partitions.zip(groups) {
            Some((mut partitions, groups)) => {
                partitions.truncate(MOST_PARTITIONS);
                self.layout = Some(Layout { partitions, groups });
                self.version += 1;
            }
            None => tracing::warn!("cannot lay the cluster out yet: exactly {copies} zones must each hold data"),
        }
    }

    /// As many replica sets as the largest zone has willing nodes. In a smaller zone, some nodes take several.
    fn spread(&self, copies: usize, willing: impl Fn(Roles) -> bool) -> Option<Vec<Vec<NodeId>>> {
        let mut members: Vec<_> = self.members().filter(|(_, member)| willing(member.roles)).collect();
        members.sort_by_key(|(_, member)| (member.name.len(), &member.name));
        let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
        for (node, member) in members {
            zones.entry(&member.zone).or_default().push(node);
        }
        let sets = zones.values().map(Vec::len).max().filter(|_| zones.len() == copies)?;
        Some((0..sets).map(|set| zones.values().map(|zone| zone[set % zone.len()]).collect()).collect())
    }
}
