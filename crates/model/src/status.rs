//! What an operator is shown.

use crate::{Epoch, Member};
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
    /// Every node that has ever registered.
    pub nodes: Vec<NodeStatus>,
    /// Every shard of every index, as far as a replica answered for it.
    pub shards: Vec<ShardStatus>,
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
}
