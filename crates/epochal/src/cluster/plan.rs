//! Decides the names, zones, roles, ports and threads of a new cluster on one machine.

use crate::settings::Role::{self, Coordinator, Documents, Gateway, Terms};
use anyhow::{Result, ensure};
use std::num::NonZeroUsize;

const ZONES: [&str; 3] = ["a", "b", "c"];
/// An epoch costs a message for each pair of a document node and a term node in a zone, so these stay few.
const MAX_DOCUMENT_NODES: usize = 24;
/// An index of the usual size has no work for more term nodes in a zone than it has shards.
const SHARDS: usize = 240;

pub struct Plan {
    pub nodes: Vec<PlannedNode>,
    pub threads: NonZeroUsize,
}

pub struct PlannedNode {
    pub name: String,
    pub zone: &'static str,
    pub roles: Vec<Role>,
    pub peer_port: u16,
    pub http_port: Option<u16>,
}

impl Plan {
    /// Gateways get the ports from `port` up, and every node a port for its peers from `port + count` up.
    pub fn new(count: usize, port: u16, cores: usize) -> Result<Plan> {
        ensure!(count >= ZONES.len(), "a cluster needs at least 3 nodes, one in each zone; `epochal serve` runs one");
        let room = usize::from(u16::MAX - port) / 2;
        ensure!(port > 0 && count <= room, "{count} nodes need twice as many ports, and {port} leaves too few");

        let mut http_ports = port..;
        let nodes = (0..count).map(|number| {
            let (zone, place) = (ZONES[number % ZONES.len()], number / ZONES.len());
            let roles = roles(place, count / ZONES.len());
            let http_port = roles.contains(&Gateway).then(|| http_ports.next()).flatten();
            let peer_port = port + (count + number) as u16;
            PlannedNode { name: format!("{zone}{}", place + 1), zone, roles, peer_port, http_port }
        });
        Ok(Plan { nodes: nodes.collect(), threads: threads(count, cores) })
    }
}

/// The roles of the node at `place` in a zone of `size` nodes.
fn roles(place: usize, size: usize) -> Vec<Role> {
    if size <= MAX_DOCUMENT_NODES {
        return match place {
            0 => vec![Gateway, Coordinator, Documents, Terms],
            _ => vec![Gateway, Documents, Terms],
        };
    }
    let documents = (size / 12).clamp(8, MAX_DOCUMENT_NODES);
    let spare = size - 1 - documents - size / 6; // At least a sixth are gateways.
    // The node with the most shards sets the pace, so term nodes that cannot share them evenly would gain nothing.
    let terms = (1..=spare.min(SHARDS)).rfind(|&nodes| SHARDS.is_multiple_of(nodes)).unwrap_or(1);
    vec![match place {
        0 => Coordinator,
        _ if place <= documents => Documents,
        _ if place <= documents + terms => Terms,
        _ => Gateway,
    }]
}

/// Half as many again as a fair share of the cores, since load is uneven and a node should be able to use idle ones.
fn threads(nodes: usize, cores: usize) -> NonZeroUsize {
    let least = if nodes < 100 { 2 } else { 1 };
    NonZeroUsize::new((3 * cores / (2 * nodes)).max(least)).unwrap_or(NonZeroUsize::MIN)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    /// How many gateways, coordinators, document nodes and term nodes a zone has.
    fn census(plan: &Plan, zone: &str) -> [usize; 4] {
        let count = |role| plan.nodes.iter().filter(|node| node.zone == zone && node.roles.contains(&role)).count();
        [Gateway, Coordinator, Documents, Terms].map(count)
    }

    #[test]
    fn small_clusters_mix_roles_and_large_ones_part_them() {
        let (small, large) = (Plan::new(12, 9200, 32).unwrap(), Plan::new(1000, 9200, 32).unwrap());
        assert_eq!((census(&small, "c"), small.threads.get()), ([4, 1, 4, 4], 4));
        assert_eq!((census(&large, "c"), large.threads.get()), ([68, 1, 24, 240], 1));
    }

    #[test]
    fn every_size_has_every_role_in_every_zone_and_distinct_ports() {
        for count in 3..=1000 {
            let plan = Plan::new(count, 9200, 2).unwrap();
            for zone in ZONES {
                assert!(matches!(census(&plan, zone), [(1..), 1, 1..=25, 1..=SHARDS]), "{count} nodes");
            }
            let ports: Vec<_> = plan.nodes.iter().flat_map(|node| [Some(node.peer_port), node.http_port]).collect();
            assert_eq!(ports.iter().flatten().count(), ports.iter().flatten().collect::<BTreeSet<_>>().len());
        }
    }

    #[test]
    fn impossible_clusters_are_refused() {
        assert!(Plan::new(2, 9200, 2).is_err());
        assert!(Plan::new(12, 65_520, 2).is_err());
    }
}
