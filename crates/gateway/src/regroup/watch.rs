//! Waits for a good moment to begin.
//!
//! Once begun, a change is seen through, and until it ends every posting is kept twice. So it waits until the nodes
//! have stopped coming and going, all of them serve, and their disks have the room.

use crate::Gateway;
use epochal_model::{NodeState, NodeStatus, ReplicaSet};
use std::time::Duration;
use tokio::time::sleep;

/// How long the roster must have stayed the same. Nodes that are added together register well within this.
const CALM: Duration = Duration::from_secs(5);
/// A node needs room for this many times its share, since the old groups grow meanwhile by what is reissued.
const ROOM_FACTOR: u64 = 2;

pub(super) async fn run(gateway: &Gateway) {
    let mut last_obstacle = None;
    loop {
        let version = gateway.0.coordinator.roster().version;
        sleep(CALM).await;
        let roster = gateway.0.coordinator.roster();
        let is_calm = roster.version == version && roster.moves.is_empty();
        let Some(count) = roster.wanted_groups().filter(|_| is_calm) else { continue };
        match begin(gateway, count).await {
            Ok(()) => tracing::info!("the terms will be shared among {count} new groups"),
            Err(obstacle) if last_obstacle.as_ref() == Some(&obstacle) => {}
            Err(obstacle) => {
                tracing::warn!("there should be {count} groups, but that must wait: {obstacle}");
                last_obstacle = Some(obstacle);
            }
        }
    }
}

async fn begin(gateway: &Gateway, count: u16) -> Result<(), String> {
    let status = gateway.status().await;
    let takes_groups = |node: &&NodeStatus| node.member.roles.terms && !node.leaving && !node.lost;
    let nodes = Vec::from_iter(status.nodes.iter().filter(takes_groups));
    let bytes_in_a_zone = bytes_of_groups(gateway).await / gateway.copies() as u64;
    for node in &nodes {
        let name = &node.member.name;
        if node.state != NodeState::Serving {
            return Err(format!("{name} is not serving"));
        }
        let neighbours = nodes.iter().filter(|other| other.member.zone == node.member.zone).count();
        let needed = ROOM_FACTOR * bytes_in_a_zone / neighbours as u64;
        if node.disk.is_none_or(|disk| disk.free_bytes < disk.reserve_bytes + needed) {
            return Err(format!("{name} has no room for its share of them"));
        }
    }
    gateway.regroup(count).await.map_err(|error| error.reason)
}

async fn bytes_of_groups(gateway: &Gateway) -> u64 {
    let replicas = gateway.usage().await.into_iter().filter(|it| matches!(it.set, ReplicaSet::Group(_)));
    replicas.flat_map(|it| it.usage.tables).map(|table| table.bytes - table.garbage_bytes.min(table.bytes)).sum()
}
