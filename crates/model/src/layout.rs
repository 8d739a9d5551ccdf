//! Where things live.
//!
//! ```text
//! document id -> slot (of 256)          -> partition -> one replica in each zone
//! term        -> shard (of its index's) -> group     -> one replica in each zone
//! ```

use serde::{Deserialize, Serialize};
use std::fmt;
use xxhash_rust::xxh3::xxh3_64;

/// A node's number in the cluster, given when it first registers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

/// A share of the documents of every index, stored and replicated as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PartitionId(pub u16);

/// Some term shards of every index, stored and replicated as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u16);

/// The replicas of one partition or one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ReplicaSet {
    /// They hold documents.
    Partition(PartitionId),
    /// They hold postings.
    Group(GroupId),
}

impl fmt::Display for ReplicaSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            ReplicaSet::Partition(id) => write!(f, "partition-{}", id.0),
            ReplicaSet::Group(id) => write!(f, "group-{}", id.0),
        }
    }
}

/// One byte of a document id's hash. Postings cover it, so that a hit can be fetched without knowing its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slot(pub u8);

impl Slot {
    /// The slot of a document id.
    pub fn of(id: &str) -> Slot {
        Slot(xxh3_64(id.as_bytes()) as u8)
    }
}

/// The jobs that a node is willing to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    /// Takes clients' requests.
    pub gateway: bool,
    /// Is a replica of the coordinator.
    pub coordinator: bool,
    /// Holds replicas of partitions.
    pub documents: bool,
    /// Holds replicas of groups.
    pub terms: bool,
}

/// A node, as it describes itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Unique in the cluster, and the same after a restart.
    pub name: String,
    /// Nodes of one zone may fail together.
    pub zone: String,
    /// What it does.
    pub roles: Roles,
    /// Where other nodes reach it, as `host:port`.
    pub address: String,
}

/// The nodes that hold each partition and each group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// By [`PartitionId`].
    pub partitions: Vec<Vec<NodeId>>,
    /// By [`GroupId`].
    pub groups: Vec<Vec<NodeId>>,
}

impl Layout {
    /// The partition that holds a slot's documents.
    pub fn partition_of(&self, slot: Slot) -> PartitionId {
        PartitionId(u16::from(slot.0) % self.partitions.len() as u16)
    }

    /// The nodes of a replica set, one in each zone.
    pub fn replicas(&self, set: ReplicaSet) -> &[NodeId] {
        match set {
            ReplicaSet::Partition(id) => &self.partitions[usize::from(id.0)],
            ReplicaSet::Group(id) => &self.groups[usize::from(id.0)],
        }
    }

    /// The same, in order to hand one over.
    pub fn replicas_mut(&mut self, set: ReplicaSet) -> &mut [NodeId] {
        match set {
            ReplicaSet::Partition(id) => &mut self.partitions[usize::from(id.0)],
            ReplicaSet::Group(id) => &mut self.groups[usize::from(id.0)],
        }
    }

    /// Every partition.
    pub fn partition_ids(&self) -> impl Iterator<Item = PartitionId> + use<> {
        (0..self.partitions.len() as u16).map(PartitionId)
    }

    /// Every group.
    pub fn group_ids(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.groups.len() as u16).map(GroupId)
    }

    /// Every partition, then every group.
    pub fn sets(&self) -> impl Iterator<Item = ReplicaSet> + use<> {
        self.partition_ids().map(ReplicaSet::Partition).chain(self.group_ids().map(ReplicaSet::Group))
    }
}
