//! Asks around for an operator. Nothing here is needed for a fresh read or a write.

use crate::{Gateway, Shared};
use epochal_coordinator::{Roster, majority};
use epochal_model::{Epoch, GroupId, Index, NodeId, NodeState, NodeStatus, ReplicaSet, ShardStatus, Status};
use epochal_platform::requests;
use epochal_replica::{Hedge, messages::CountWritten};
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_millis(300);

requests! {
    400 => ReadHealth -> Health,
}

/// Asks a node how it is doing.
#[derive(Serialize, Deserialize)]
pub struct ReadHealth;

/// How a node is doing, in its own opinion.
#[derive(Serialize, Deserialize)]
pub struct Health {
    /// The state of its role that is worst off.
    pub state: NodeState,
    /// The epoch through which all of its replicas are synced, if it has any.
    pub durable: Option<Epoch>,
}

impl Gateway {
    /// The cluster, as far as it answers.
    pub async fn status(&self) -> Status {
        let (gateway, members) = (&*self.0, self.0.coordinator.members());
        let roster = gateway.coordinator.roster();
        let healths =
            roster.members().map(|(node, _)| timeout(PATIENCE, gateway.rpc.call(roster.address(node), &ReadHealth)));
        let healths = join_all(healths.collect::<Vec<_>>());
        let ((overviews, healths), shards) =
            join(join(gateway.coordinator.overviews(PATIENCE), healths), gateway.shards()).await;

        let watermark = overviews.iter().flatten().map(|overview| overview.watermark).max().unwrap_or_default();
        let leader = overviews.iter().position(|overview| overview.as_ref().is_some_and(|overview| overview.leading));
        let node_at = |address| roster.members().find(|&(node, _)| roster.address(node) == address);
        let nodes = roster.members().zip(healths).map(|((_, member), health)| {
            let (state, durable_epoch) = match health {
                Ok(Ok(Health { state, durable })) => (state, durable.unwrap_or(watermark)),
                _ => (NodeState::Unreachable, Epoch(0)),
            };
            NodeStatus { member: member.clone(), state, durable_epoch }
        });
        let nodes: Vec<NodeStatus> = nodes.collect();
        let coordinators: Vec<NodeId> = members.iter().filter_map(|address| Some(node_at(address)?.0)).collect();
        Status {
            watermark,
            leader: leader.and_then(|member| Some(node_at(&members[member])?.1.name.clone())),
            available: leader.is_some() && has_majorities(&roster, &coordinators, &nodes),
            nodes,
            shards,
        }
    }
}

fn has_majorities(roster: &Roster, coordinators: &[NodeId], nodes: &[NodeStatus]) -> bool {
    let serving = |node: &&NodeId| nodes[usize::from(node.0)].state == NodeState::Serving;
    let has_majority = |replicas: &[NodeId]| replicas.iter().filter(serving).count() >= majority(replicas.len());
    let sets_have =
        roster.layout.as_ref().is_some_and(|layout| layout.sets().all(|set| has_majority(layout.replicas(set))));
    sets_have && has_majority(coordinators)
}

impl Shared {
    async fn shards(&self) -> Vec<ShardStatus> {
        let Ok(Ok(view)) = timeout(PATIENCE, self.watermarks.fresh()).await else { return Vec::new() };
        let mut by_group = BTreeMap::<GroupId, Vec<(&Arc<Index>, u32)>>::new();
        for index in view.catalog.indexes_at(view.epoch) {
            (0..index.shards)
                .for_each(|shard| by_group.entry(index.group_of_shard(shard)).or_default().push((index, shard)));
        }
        let mut counts = Vec::new();
        for (group, shards) in by_group {
            counts.push(async move {
                let request =
                    CountWritten { group, shards: shards.iter().map(|&(index, shard)| (index.id, shard)).collect() };
                let counts = timeout(PATIENCE, self.routes.ask(ReplicaSet::Group(group), &request, Hedge::Soon)).await;
                let mut statuses = Vec::new();
                for ((index, shard), postings_written) in
                    shards.into_iter().zip(counts.ok().flatten().unwrap_or_default())
                {
                    statuses.push(ShardStatus { index: index.name.clone(), shard, postings_written });
                }
                statuses
            });
        }
        let mut shards = join_all(counts).await.concat();
        shards.sort_by(|a, b| (&a.index, a.shard).cmp(&(&b.index, b.shard)));
        shards
    }
}
