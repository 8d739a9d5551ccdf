//! Decides the names, zones, roles, machines, ports and threads of a new cluster.
//!
//! Every machine of a cluster works the same plan out from the same flags, and starts its own share.

use crate::memory::Memory;
use crate::security::Security;
use crate::settings::Role::{self, Coordinator, Documents, Gateway, Terms};
use crate::settings::Sets;
use crate::stores::Stores;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeSet;
use std::num::NonZeroUsize;

pub const ZONES: [&str; 3] = ["a", "b", "c"];
const DEFAULT_NODES: usize = 3;
/// Up to this many nodes in a zone, each of them does everything, unless they are on many machines.
const MAX_MIXED_NODES: usize = 24;
/// From this many machines in a zone, the roles are parted.
const MIN_MACHINES_TO_PART: usize = 8;
/// A page's hits are fetched from every document node that has one, and a batch of writes is staged on each that it
/// touches. So a zone gets about this many, with several threads each, however large it is.
const DOCUMENT_NODES: usize = 8;
/// An index of the usual size has no work for more term nodes in a zone than it has shards.
const SHARDS: usize = 240;

/// What a new cluster is to look like.
#[derive(Default, clap::Args)]
pub struct Shape {
    /// How many processes a new cluster has, on all machines together [default: 3, or one for each machine]
    #[arg(long, value_name = "N")]
    pub nodes: Option<usize>,
    /// A new cluster's first port. It takes up to 2N from there on, the gateways' first [default: 9200]
    #[arg(long)]
    pub port: Option<u16>,
    /// The memory that each node of a new cluster keeps to, besides the page cache [default: 8G]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<Memory>,
    /// Spread a new cluster over these hosts, which go to zones a, b, c, a, ... Give each of them the same list
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', requires = "machine")]
    pub machines: Vec<String>,
    /// Which of --machines this is. Only its share of the nodes is started, and they listen on this address
    #[arg(long, value_name = "HOST", requires = "machines")]
    pub machine: Option<String>,
    #[command(flatten)]
    pub sets: Sets,
    #[command(flatten)]
    pub snapshots: Stores,
    #[command(flatten)]
    pub security: Security,
}

pub struct Plan {
    pub nodes: Vec<PlannedNode>,
    pub memory: Option<Memory>,
    pub snapshots: Stores,
}

pub struct PlannedNode {
    pub name: String,
    pub zone: &'static str,
    pub roles: Vec<Role>,
    /// Whether it runs on this machine.
    pub here: bool,
    pub listen: String,
    pub http: Option<String>,
    pub threads: NonZeroUsize,
}

impl Plan {
    /// Gateways get the ports from the first up, and every node a port for its peers from the first plus N up.
    pub fn new(shape: &Shape, cores: usize) -> Result<Plan> {
        let (machines, this) = shape.hosts()?;
        let count = shape.nodes.unwrap_or(DEFAULT_NODES.max(machines.len()));
        let port = shape.port.unwrap_or(crate::DEFAULT_PORT);
        ensure!(count >= ZONES.len(), "a cluster needs at least 3 nodes, one in each zone; `epochal serve` runs one");
        ensure!(count >= machines.len(), "{} machines need at least as many --nodes", machines.len());
        let room = usize::from(u16::MAX - port) / 2;
        ensure!(port > 0 && count <= room, "{count} nodes need twice as many ports, and {port} leaves too few");

        let mut http_ports = port..;
        let nodes = (0..count).map(|number| {
            let zone = ZONES[number % ZONES.len()];
            let place = number / ZONES.len();
            let roles = roles(place, count / ZONES.len(), machines.len().div_ceil(ZONES.len()));
            let machine = machines[number % machines.len()];
            let http_port = roles.contains(&Gateway).then(|| http_ports.next()).flatten();
            PlannedNode {
                name: format!("{zone}{}", place + 1),
                zone,
                here: machine == this,
                listen: format!("{machine}:{}", port + (count + number) as u16),
                http: http_port.map(|port| format!("{machine}:{port}")),
                threads: threads(&roles, count / machines.len(), cores),
                roles,
            }
        });
        Ok(Plan { nodes: nodes.collect(), memory: shape.memory, snapshots: shape.snapshots.absolute()? })
    }
}

impl Shape {
    /// Every machine, and this one.
    fn hosts(&self) -> Result<(Vec<&str>, &str)> {
        let Some(this) = &self.machine else { return Ok((vec!["127.0.0.1"], "127.0.0.1")) };
        let machines: Vec<&str> = self.machines.iter().map(String::as_str).collect();
        ensure!(machines.len().is_multiple_of(ZONES.len()), "--machines takes as many for each of the three zones");
        ensure!(BTreeSet::from_iter(&machines).len() == machines.len(), "--machines names a host twice");
        machines.iter().find(|&host| host == this).with_context(|| format!("{this} is not among --machines"))?;
        Ok((machines, this))
    }
}

/// The roles of the node at `place` in a zone of `size` nodes, which are dealt out to its `machines` in turn.
fn roles(place: usize, size: usize, machines: usize) -> Vec<Role> {
    if size <= MAX_MIXED_NODES && machines >= MIN_MACHINES_TO_PART {
        // Documents are a quarter of the bytes. Every search and every edit waits for all of their machines, and for the coordinator's
        // members. So those are kept apart from the steps and the gateways, which fill their machines.
        let documents = size.div_ceil(4);
        return match place {
            0 => vec![Coordinator, Documents],
            _ if place < documents => vec![Documents],
            _ => vec![Gateway, Terms],
        };
    }
    if size <= MAX_MIXED_NODES {
        return match place {
            0 => vec![Gateway, Coordinator, Documents, Terms],
            _ => vec![Gateway, Documents, Terms],
        };
    }
    let documents = ((DOCUMENT_NODES / machines).max(1) * machines).min(MAX_MIXED_NODES).min(size / 3);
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

/// A fair share of a machine's cores, rounded down, so that each worker can have [its own](super::cores). More threads would only take turns, and wake each other to do so.
/// Document nodes are few, and so need more than their share.
fn threads(roles: &[Role], neighbours: usize, cores: usize) -> NonZeroUsize {
    let least = match roles {
        [Documents] | [Coordinator, Documents] => 3,
        [Terms] | [Gateway] if neighbours > 2 * cores => 1,
        _ => 2,
    };
    NonZeroUsize::new((cores / neighbours).max(least)).unwrap_or(NonZeroUsize::MIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn local(nodes: usize, port: u16, cores: usize) -> Result<Plan> {
        Plan::new(&Shape { nodes: Some(nodes), port: Some(port), ..Shape::default() }, cores)
    }

    fn spread(nodes: usize, machines: usize, this: usize) -> Result<Plan> {
        let host = |number| format!("host{number}");
        let machines = (0..machines).map(host).collect();
        Plan::new(&Shape { nodes: Some(nodes), machines, machine: Some(host(this)), ..Shape::default() }, 8)
    }

    /// How many gateways, coordinators, document nodes and term nodes there are among some nodes.
    fn counts(plan: &Plan, among: impl Fn(&PlannedNode) -> bool) -> [usize; 4] {
        let count = |role| plan.nodes.iter().filter(|node| among(node) && node.roles.contains(&role)).count();
        [Gateway, Coordinator, Documents, Terms].map(count)
    }

    #[test]
    fn small_clusters_mix_roles_and_large_ones_part_them() {
        let small = local(12, 9200, 32).unwrap();
        let large = local(1000, 9200, 32).unwrap();
        assert_eq!((counts(&small, |node| node.zone == "c"), small.nodes[11].threads.get()), ([4, 1, 4, 4], 2));
        assert_eq!((counts(&large, |node| node.zone == "c"), large.nodes[99].threads.get()), ([84, 1, 8, 240], 1));
    }

    #[test]
    fn many_machines_part_the_roles_sooner() {
        let in_a_zone = |machines| counts(&spread(machines, machines, 0).unwrap(), |node| node.zone == "b");
        assert_eq!([21, 24, 51].map(in_a_zone), [[7, 1, 7, 7], [6, 1, 2, 6], [12, 1, 5, 12]]);
    }

    #[test]
    fn every_size_has_every_role_in_every_zone_and_distinct_ports() {
        for count in 3..=1000 {
            let plan = local(count, 9200, 2).unwrap();
            for zone in ZONES {
                let counts = counts(&plan, |node| node.zone == zone);
                assert!(matches!(counts, [(1..), 1, 1..=25, 1..=SHARDS]), "{count} nodes");
            }
            let addresses = || plan.nodes.iter().flat_map(|node| node.http.iter().chain([&node.listen]));
            assert_eq!(addresses().count(), addresses().collect::<BTreeSet<_>>().len());
        }
    }

    #[test]
    fn machines_get_even_shares_within_one_zone() {
        let mut started = BTreeSet::new();
        for machine in 0..15 {
            let plan = spread(1000, 15, machine).unwrap();
            assert!(matches!(counts(&plan, |node| node.here), [17 | 18, 0 | 1, 1, 48]));
            for node in plan.nodes.into_iter().filter(|node| node.here) {
                assert!(node.zone == ZONES[machine % 3] && started.insert(node.name));
            }
        }
        assert_eq!(started.len(), 1000);
    }

    #[test]
    fn impossible_clusters_are_refused() {
        assert!(local(2, 9200, 2).is_err());
        assert!(local(12, 65_520, 2).is_err());
        assert!(spread(12, 4, 0).is_err() && spread(12, 3, 3).is_err() && spread(3, 6, 0).is_err());
    }
}
