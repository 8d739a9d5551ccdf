//! Waits for a good moment to begin.
//!
//! Once begun, a change is seen through, and until it ends every document or every posting is kept twice. So it waits
//! until the nodes have stopped coming and going, all of them serve, and their disks have the room.

use crate::Gateway;
use epochal_coordinator::Roster;
use epochal_events::{Event, emit};
use epochal_model::{Layout, NodeId, NodeState, NodeStatus, ReplicaSet, Roles};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How long the nodes must have stayed the same. Those that are added together register well within this.
const CALM: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(250);
/// A node needs room for this many times its share, since merges need some, and old groups grow by what is reissued.
const ROOM_FACTOR: u64 = 2;

/// The number of sets that there should be.
#[derive(Clone, Copy)]
enum Wanted {
    Partitions(u16),
    Groups(u16),
}

pub(super) async fn run(gateway: &Gateway) {
    let mut last_obstacle = None;
    let mut nodes = Vec::new();
    let mut not_before = Instant::now();
    loop {
        sleep(POLL).await;
        let roster = gateway.0.coordinator.roster();
        if !staying(&roster).eq(nodes.iter().copied()) {
            nodes = staying(&roster).collect();
            not_before = Instant::now() + CALM;
        }
        if Instant::now() < not_before {
            continue;
        }
        let Some(wanted) = Wanted::next(&roster) else { continue };
        match begin(gateway, wanted).await {
            Ok(()) => match wanted {
                Wanted::Partitions(count) => {
                    tracing::info!("the documents will be shared among {count} new partitions");
                    emit(Event::PartitionsChosen);
                }
                Wanted::Groups(count) => {
                    tracing::info!("the terms will be shared among {count} new groups");
                    emit(Event::GroupsChosen);
                }
            },
            Err(obstacle) => {
                if last_obstacle.as_ref() != Some(&obstacle) {
                    tracing::warn!("there should be {wanted}, but that must wait: {obstacle}");
                }
                last_obstacle = Some(obstacle);
                not_before = Instant::now() + CALM;
            }
        }
    }
}

fn staying(roster: &Roster) -> impl Iterator<Item = NodeId> {
    roster.members().map(|(node, _)| node).filter(|&node| !roster.is_leaving(node) && !roster.is_lost(node))
}

impl Wanted {
    /// Partitions come first. They are filled far sooner, and then more of them share the reissuing.
    fn next(roster: &Roster) -> Option<Wanted> {
        let is_copying = roster.moves.iter().any(|it| it.handed_over.is_none());
        if is_copying || roster.layout.as_ref().and_then(Layout::partitions_being_filled).is_some() {
            return None;
        }
        roster.wanted_partitions().map(Wanted::Partitions).or_else(|| roster.wanted_groups().map(Wanted::Groups))
    }

    fn is_for(self, roles: Roles) -> bool {
        match self {
            Wanted::Partitions(_) => roles.documents,
            Wanted::Groups(_) => roles.terms,
        }
    }

    fn replaces(self, set: ReplicaSet) -> bool {
        matches!(
            (self, set),
            (Wanted::Partitions(_), ReplicaSet::Partition(_)) | (Wanted::Groups(_), ReplicaSet::Group(_))
        )
    }
}

impl std::fmt::Display for Wanted {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Wanted::Partitions(count) => write!(f, "{count} partitions"),
            Wanted::Groups(count) => write!(f, "{count} groups"),
        }
    }
}

async fn begin(gateway: &Gateway, wanted: Wanted) -> Result<(), String> {
    let status = gateway.status().await;
    let takes_some = |node: &&NodeStatus| wanted.is_for(node.member.roles) && !node.leaving && !node.lost;
    let nodes = Vec::from_iter(status.nodes.iter().filter(takes_some));
    let bytes_in_a_zone = live_bytes(gateway, wanted).await / gateway.copies() as u64;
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
    let begun = match wanted {
        Wanted::Partitions(count) => gateway.repartition(count).await,
        Wanted::Groups(count) => gateway.regroup(count).await,
    };
    begun.map_err(|error| error.reason)
}

async fn live_bytes(gateway: &Gateway, wanted: Wanted) -> u64 {
    let replicas = gateway.usage().await.into_iter().filter(|it| wanted.replaces(it.set));
    replicas.flat_map(|it| it.usage.tables).map(|table| table.bytes - table.garbage_bytes.min(table.bytes)).sum()
}
