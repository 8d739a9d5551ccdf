//! What an operator is shown.

use crate::{Epoch, Grouping, IndexId, Member, Partitioning, Policy, ReplicaSet};
use epochal_compat::{ClusterVersion, Supported};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The cluster, as one gateway sees it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Status {
    /// The newest visible epoch, unless neither the gateway nor any member that it reaches knows of one.
    pub watermark: Option<Epoch>,
    /// The name of the node that leads the coordinator, if one is known.
    pub leader: Option<String>,
    /// The member of the coordinator whose seat the other two have vacated, so that neither needs it to restart.
    pub vacant_seat: Option<String>,
    /// The zone whose replicas an operator wants kept in the other two.
    pub evacuated_zone: Option<String>,
    /// How many replica sets have two copies in one zone, as they do until the last replica is back from an evacuation.
    pub sets_sharing_a_zone: usize,
    /// Of the roster that the nodes, the moves and the policy are taken from. It grows with each change to those.
    pub roster_version: u64,
    /// The version at which the nodes work together, unless the gateway has never joined them.
    pub cluster_version: Option<ClusterVersion>,
    /// A later one that some node supports, until the upgrade to that is finished.
    pub next_version: Option<ClusterVersion>,
    /// Whether the coordinator, every partition and every group each have a majority serving, and the watermark moves.
    pub available: bool,
    /// What members of the coordinator are waiting for before they take part, each with its cure.
    pub obstacles: Vec<String>,
    /// Why writes are refused, while too many disks are short of space.
    pub write_block: Option<String>,
    /// As the best informed member of the coordinator has it, if any answers.
    pub progress: Option<Progress>,
    /// Every node that has registered, and has not been removed.
    pub nodes: Vec<NodeStatus>,
    /// The replicas that are on their way from one node to another.
    pub moves: Vec<MoveStatus>,
    /// The partitions, oldest first. There are several partitionings only while their number changes.
    pub partitionings: Vec<Partitioning>,
    /// How many partitions there should be, if the newest do not suit the document nodes.
    pub wanted_partitions: Option<u16>,
    /// Whether the newest partitions are still being filled.
    pub is_repartitioning: bool,
    /// What that waits for, if it does.
    pub repartitioning_obstacle: Option<String>,
    /// The groups, oldest first. There are several groupings only while their number changes.
    pub groupings: Vec<Grouping>,
    /// How many groups there should be, if the newest do not suit the term nodes.
    pub wanted_groups: Option<u16>,
    /// The indexes that are not searched in the newest groups yet.
    pub regrouping: Vec<String>,
    /// What those wait for, if it is a disk.
    pub regrouping_obstacle: Option<String>,
    /// When and how fast replicas are moved.
    pub policy: Policy,
    /// Every shard of every index, as far as a replica answered for it.
    pub shards: Vec<ShardStatus>,
    /// Whether a replica answered for each of them.
    pub has_all_shards: bool,
    /// The terms that are not simply on their home shards.
    pub split_terms: Vec<SplitStatus>,
}

/// How far everything has got, by the replicas' reports to one member of the coordinator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The newest epoch that has been sealed.
    pub sealed: Epoch,
    /// The member's watermark.
    pub watermark: Epoch,
    /// How long that has stood still.
    pub watermark_age: Duration,
    /// An epoch that a majority of some set has tried to apply, and cannot.
    pub poison_epoch: Option<Epoch>,
    /// The epoch of each open pin.
    pub pins: Vec<Epoch>,
    /// Every partition, then every group.
    pub sets: Vec<SetProgress>,
}

impl Progress {
    /// The sets that the watermark is waiting for. There are none if it has reached all that is sealed.
    ///
    /// A partition that is short of a majority sends no feeds, so a group whose replicas all stand level is then only
    /// waiting too.
    pub fn holding_back(&self) -> impl Iterator<Item = &SetProgress> {
        let is_partition = |set: &SetProgress| matches!(set.set, ReplicaSet::Partition(_));
        let is_level = |set: &SetProgress| set.replicas.iter().all(|(_, reported)| *reported == Some(set.durable));
        let behind = self.sets.iter().filter(|set| set.durable <= self.watermark && self.watermark < self.sealed);
        let are_feeds_late = behind.clone().any(is_partition);
        behind.filter(move |set| is_partition(set) || !(are_feeds_late && is_level(set)))
    }

    /// How many sealed epochs come after this one.
    pub fn lag(&self, epoch: Epoch) -> u64 {
        self.sealed.0.saturating_sub(epoch.0)
    }
}

/// How far one replica set has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SetProgress {
    /// Which it is.
    pub set: ReplicaSet,
    /// The newest epoch that a majority of it has on disk.
    pub durable: Epoch,
    /// Each replica's node, and the last epoch that it has reported in its present incarnation. A silent one's stays as
    /// it was.
    pub replicas: Vec<(String, Option<Epoch>)>,
}

/// What one replica's store takes up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// The segments of its checkpoint.
    pub tables: Vec<TableUsage>,
    /// The segments that only pins still need.
    pub pinned_bytes: u64,
    /// What its merges may write before they free anything.
    pub merge_bytes: u64,
    /// The rows that are not in segments yet.
    pub memtable_bytes: u64,
    /// How many generations of memtables are ready to be flushed.
    pub flush_queue: u64,
}

/// One index's segments in one store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableUsage {
    /// The index.
    pub index: IndexId,
    /// How many there are.
    pub segments: u64,
    /// Their size.
    pub bytes: u64,
    /// About how much of that merging would free.
    pub garbage_bytes: u64,
}

/// One node.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeStatus {
    /// Who it is.
    pub member: Member,
    /// The cluster versions that it supported when it last started.
    pub versions: Supported,
    /// How it is doing.
    pub state: NodeState,
    /// The epoch through which all of its replicas are synced. For a node without any, the watermark.
    pub durable_epoch: Epoch,
    /// What its replicas have yet to do, if any are being copied or are far behind.
    pub catch_up: Option<CatchUp>,
    /// The calls that it has taken since it started, if it answers.
    pub calls_served: Option<u64>,
    /// How often it has found one of its files damaged since it started, if it answers.
    pub damage_found: Option<u64>,
    /// The sets in whose majorities it counts.
    pub holds: Vec<ReplicaSet>,
    /// Whether it is to be removed once it holds nothing.
    pub leaving: bool,
    /// Whether it has been silent for so long that its replicas are wanted elsewhere.
    pub lost: bool,
    /// Whether the coordinator has it on record as short of space.
    pub short_of_space: bool,
    /// Whether it says that it has lately had to read its data back from the disk.
    pub short_of_memory: bool,
    /// Its disk, if it answers and keeps anything there.
    pub disk: Option<DiskSpace>,
}

/// What replicas have yet to do before they are up to date.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CatchUp {
    /// The most epochs that one has to apply.
    pub epochs: u64,
    /// The bytes that they have to copy. The epochs that follow a copy are counted only once it has ended.
    pub bytes: u64,
    /// At the pace of the last ten seconds. `None` if it is too early to say, or one of them is not gaining.
    pub time_left: Option<Duration>,
}

impl CatchUp {
    /// Of two replicas that catch up side by side.
    pub fn beside(self, other: CatchUp) -> CatchUp {
        CatchUp {
            epochs: self.epochs.max(other.epochs),
            bytes: self.bytes + other.bytes,
            time_left: self.time_left.zip(other.time_left).map(|(one, another)| one.max(another)),
        }
    }
}

/// A node's disk. It is short of space once less than the reserve is free.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskSpace {
    /// What is free.
    pub free_bytes: u64,
    /// What flushes, merges and deletes may yet need.
    pub reserve_bytes: u64,
}

/// One replica that is being moved.
#[derive(Clone, Debug, PartialEq)]
pub struct MoveStatus {
    /// What it is a replica of.
    pub set: ReplicaSet,
    /// The old node's name.
    pub from: String,
    /// The new node's name.
    pub to: String,
    /// Whether the new node counts already, so that it only remains for the old one to let go.
    pub handed_over: bool,
    /// The bytes that the new node has copied and those that it has to, if it has said.
    pub copied: Option<(u64, u64)>,
}

/// How a node is doing. Those that one of its roles can be in go from best to worst.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NodeState {
    /// It has caught up, and counts towards majorities.
    Serving,
    /// It runs, and is fetching what it lacks.
    CatchingUp,
    /// It runs, but cannot do its job, for this reason.
    Failed(String),
    /// It does not answer.
    Unreachable,
    /// It would be [serving](Self::Serving), but is about to stop. Before cluster version 11 it says that it is catching up.
    Draining,
}

impl NodeState {
    /// Whether it counts towards majorities now, though perhaps not for long.
    pub fn counts(&self) -> bool {
        matches!(self, NodeState::Serving | NodeState::Draining)
    }
}

/// One term shard.
#[derive(Clone, Debug, PartialEq)]
pub struct ShardStatus {
    /// The index's name.
    pub index: String,
    /// The shard's number.
    pub shard: u32,
    /// Postings added and removed on one replica.
    pub postings_written: u64,
    /// Postings read or probed, by the searches of the running gateways since they started.
    pub postings_read: u64,
}

/// One hot term.
#[derive(Clone, Debug, PartialEq)]
pub struct SplitStatus {
    /// The index's name.
    pub index: String,
    /// The field's name.
    pub field: String,
    /// The word or keyword.
    pub term: String,
    /// The shards that take its new postings.
    pub pieces: Vec<u32>,
    /// Other shards that still hold some, until their documents have been reissued.
    pub emptying: Vec<u32>,
    /// Whether its documents are being reissued. That goes on with no shard to empty, if the old ones are among the pieces.
    pub is_reissuing: bool,
}
