//! Where things live.
//!
//! ```text
//! document id -> slot (of 256)          -> partition -> one replica in each zone
//! term        -> shard (of its index's) -> group     -> one replica in each zone
//! ```

use crate::{Epoch, Grouping, Partitioning};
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
    pub fn of(id: impl AsRef<[u8]>) -> Slot {
        Slot(xxh3_64(id.as_ref()) as u8)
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

impl Member {
    /// Whether another node runs on the same machine, as far as their addresses tell.
    pub fn shares_machine_with(&self, other: &Member) -> bool {
        Member::are_of_one_machine(&self.address, &other.address)
    }

    /// Likewise for two addresses.
    pub fn are_of_one_machine(address: &str, other: &str) -> bool {
        fn host(address: &str) -> &str {
            address.rsplit_once(':').map_or(address, |(host, _port)| host)
        }
        host(address) == host(other)
    }
}

/// The nodes that hold each partition and each group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Oldest first. There is just one, except while the number of partitions changes.
    pub partitionings: Vec<PartitioningLayout>,
    /// Oldest first. There is just one, except while the number of groups changes.
    pub groupings: Vec<GroupingLayout>,
}

/// The nodes that hold the partitions of one [`Partitioning`], and the epochs that those own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitioningLayout {
    /// Which they are.
    pub partitions: Partitioning,
    /// The epoch at which they are empty. They have no part in it, nor in any before.
    pub origin: Epoch,
    /// The first epoch that they own. There is none while they are being filled.
    pub since: Option<Epoch>,
    /// The first that their successors own.
    pub until: Option<Epoch>,
    /// For each of them in turn.
    pub replicas: Vec<Vec<NodeId>>,
}

impl PartitioningLayout {
    /// Whether an epoch's writes are applied by these, and its documents read from them.
    pub fn owns(&self, epoch: Epoch) -> bool {
        self.since.is_some_and(|since| since <= epoch) && self.until.is_none_or(|until| epoch < until)
    }
}

/// The nodes that hold the groups of one [`Grouping`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupingLayout {
    /// Which they are.
    pub groups: Grouping,
    /// The epoch at which they are empty. They have no part in it, nor in any before.
    pub origin: Epoch,
    /// For each of them in turn.
    pub replicas: Vec<Vec<NodeId>>,
}

impl Layout {
    /// The partitions that take writes.
    pub fn partitions(&self) -> Partitioning {
        self.partitionings.iter().rfind(|it| it.since.is_some()).expect("the owners are never retired").partitions
    }

    /// The partitions that own an epoch, unless they have been retired. It is certain only for the epochs that were
    /// sealed when this layout was the latest.
    pub fn partitions_at(&self, epoch: Epoch) -> Option<Partitioning> {
        self.partitionings.iter().find(|it| it.owns(epoch)).map(|it| it.partitions)
    }

    /// The partitions that were added last.
    pub fn newest_partitions(&self) -> &PartitioningLayout {
        self.partitionings.last().expect("the newest are never retired")
    }

    /// Those, if they do not own any epoch yet.
    pub fn partitions_being_filled(&self) -> Option<Partitioning> {
        Some(self.newest_partitions()).filter(|it| it.since.is_none()).map(|it| it.partitions)
    }

    /// The nodes of a replica set, one in each zone. It has none before it is added, or once it is retired.
    pub fn replicas(&self, set: ReplicaSet) -> &[NodeId] {
        match set {
            ReplicaSet::Partition(id) => {
                let mut partitionings = self.partitionings.iter();
                partitionings.find_map(|it| Some(&it.replicas[it.partitions.place_of(id)?][..])).unwrap_or_default()
            }
            ReplicaSet::Group(id) => {
                let mut groupings = self.groupings.iter();
                groupings.find_map(|it| Some(&it.replicas[it.groups.place_of(id)?][..])).unwrap_or_default()
            }
        }
    }

    /// The same, in order to hand one over.
    pub fn replicas_mut(&mut self, set: ReplicaSet) -> &mut [NodeId] {
        match set {
            ReplicaSet::Partition(id) => {
                let mut partitionings = self.partitionings.iter_mut();
                partitionings.find_map(|it| Some(&mut it.replicas[it.partitions.place_of(id)?][..])).unwrap_or_default()
            }
            ReplicaSet::Group(id) => {
                let mut groupings = self.groupings.iter_mut();
                groupings.find_map(|it| Some(&mut it.replicas[it.groups.place_of(id)?][..])).unwrap_or_default()
            }
        }
    }

    /// The groups that were added last.
    pub fn newest(&self) -> &GroupingLayout {
        self.groupings.last().expect("the newest are never retired")
    }

    /// The grouping that a set belongs to, if it is a group that has been added and not retired.
    pub fn grouping_of(&self, set: ReplicaSet) -> Option<&GroupingLayout> {
        let ReplicaSet::Group(id) = set else { return None };
        self.groupings.iter().find(|it| it.groups.place_of(id).is_some())
    }

    /// The origin of a set that was added after the founding.
    pub fn origin_of_added(&self, set: ReplicaSet) -> Option<Epoch> {
        match set {
            ReplicaSet::Partition(id) => {
                let mut added = self.partitionings.iter().filter(|it| it.partitions.first > 0);
                added.find(|it| it.partitions.place_of(id).is_some()).map(|it| it.origin)
            }
            ReplicaSet::Group(_) => self.grouping_of(set).filter(|it| it.groups.first > 0).map(|it| it.origin),
        }
    }

    /// Whether a set is gone for good.
    pub fn is_retired(&self, set: ReplicaSet) -> bool {
        let is_older = match set {
            ReplicaSet::Partition(id) => id.0 < self.newest_partitions().partitions.first,
            ReplicaSet::Group(id) => id.0 < self.newest().groups.first,
        };
        is_older && self.replicas(set).is_empty()
    }

    /// Every partition, whichever epochs it owns.
    pub fn partition_ids(&self) -> impl Iterator<Item = PartitionId> + use<> {
        Vec::from_iter(self.partitionings.iter().map(|it| it.partitions)).into_iter().flat_map(Partitioning::ids)
    }

    /// Every group.
    pub fn group_ids(&self) -> impl Iterator<Item = GroupId> + use<> {
        Vec::from_iter(self.groupings.iter().map(|it| it.groups)).into_iter().flat_map(Grouping::ids)
    }

    /// Every partition and every group that there has ever been.
    pub fn sets_ever(&self) -> impl Iterator<Item = ReplicaSet> + use<> {
        let partitions = (0..self.newest_partitions().partitions.end()).map(PartitionId);
        let groups = (0..self.newest().groups.end()).map(GroupId);
        partitions.map(ReplicaSet::Partition).chain(groups.map(ReplicaSet::Group))
    }

    /// Every partition, then every group.
    pub fn sets(&self) -> impl Iterator<Item = ReplicaSet> + use<> {
        self.partition_ids().map(ReplicaSet::Partition).chain(self.group_ids().map(ReplicaSet::Group))
    }
}
