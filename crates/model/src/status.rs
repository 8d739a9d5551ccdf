//! What an operator is shown.

use crate::{Epoch, Member, Policy, ReplicaSet};
use serde::{Deserialize, Serialize};

/// The cluster, as one gateway sees it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Status {
    /// The newest visible epoch.
    pub watermark: Epoch,
    /// The name of the node that leads the coordinator, if one is known.
    pub leader: Option<String>,
    /// Whether the coordinator, every partition and every group each have a majority serving.
    pub available: bool,
    /// Every node that has registered, and has not been removed.
    pub nodes: Vec<NodeStatus>,
    /// The replicas that are on their way from one node to another.
    pub moves: Vec<MoveStatus>,
    /// When and how fast they are moved.
    pub policy: Policy,
    /// Every shard of every index, as far as a replica answered for it.
    pub shards: Vec<ShardStatus>,
    /// The terms that are not simply on their home shards.
    pub split_terms: Vec<SplitStatus>,
}

/// One node.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeStatus {
    /// Who it is.
    pub member: Member,
    /// How it is doing.
    pub state: NodeState,
    /// The epoch through which all of its replicas are synced. For a node without any, the watermark.
    pub durable_epoch: Epoch,
    /// The sets in whose majorities it counts.
    pub holds: Vec<ReplicaSet>,
    /// Whether it is to be removed once it holds nothing.
    pub leaving: bool,
    /// Whether it has been silent for so long that its replicas are wanted elsewhere.
    pub lost: bool,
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

/// How a node is doing, from best to worst.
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
}
