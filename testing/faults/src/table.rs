//! The fault table: what happens, and to whom.

use crate::cluster::Cluster;
use crate::cut::Direction::{self, Both, Inbound, Outbound};
use Damage::{Corrupt, Empty, Older};
use Fault::{Clocks, Cut, Disk, Freeze, FullDisk, Kill, KillInMidWrite, RestartsBeside, Rot, Slow};
use Victims::{All, Leader, LeadersZone, Node, TwoReplicas, Zone};
use anyhow::Result;
use harness::layout::{COORDINATORS, zone_of};

pub const ROWS: [Row; 29] = [
    row("freeze", Freeze, Node),
    row("freeze-leader", Freeze, Leader),
    row("kill", Kill, Node),
    row("kill-leader", Kill, Leader),
    row("slow", Slow, Node),
    row("slow-leader", Slow, Leader),
    row("kill-zone", Kill, Zone),
    row("kill-zone-leader", Kill, LeadersZone),
    row("kill-zone-then-restart", RestartsBeside, LeadersZone),
    row("empty-disk", Disk(Empty), Node),
    row("empty-disk-leader", Disk(Empty), Leader),
    row("older-disk", Disk(Older), Node),
    row("older-disk-leader", Disk(Older), Leader),
    row("corrupt-disk", Disk(Corrupt), Node),
    row("corrupt-disk-leader", Disk(Corrupt), Leader),
    row("rot", Rot, Node),
    row("rot-leader", Rot, Leader),
    row("full-disk", FullDisk, Node),
    row("full-disk-leader", FullDisk, Leader),
    row("kill-all", Kill, All),
    row("kill-in-mid-write", KillInMidWrite, Node),
    row("kill-two-replicas", Kill, TwoReplicas),
    row("cut-zone", Cut(Both), Zone),
    row("cut-zone-leader", Cut(Both), LeadersZone),
    row("deaf-zone", Cut(Inbound), Zone),
    row("deaf-zone-leader", Cut(Inbound), LeadersZone),
    row("mute-zone", Cut(Outbound), Zone),
    row("mute-zone-leader", Cut(Outbound), LeadersZone),
    row("clocks", Clocks, Victims::Nobody),
];

/// The rows of the short form.
pub const SHORT: [&str; 10] = [
    "freeze-leader",
    "empty-disk",
    "older-disk-leader",
    "corrupt-disk",
    "rot-leader",
    "full-disk",
    "kill-all",
    "kill-in-mid-write",
    "kill-two-replicas",
    "deaf-zone-leader",
];

#[derive(Clone, Copy)]
pub struct Row {
    pub name: &'static str,
    pub fault: Fault,
    pub victims: Victims,
}

const fn row(name: &'static str, fault: Fault, victims: Victims) -> Row {
    Row { name, fault, victims }
}

#[derive(Clone, Copy)]
pub enum Fault {
    Freeze,
    Kill,
    Slow,
    Cut(Direction),
    /// The node is killed, and comes back to this.
    Disk(Damage),
    /// Bits flip in its files while it runs.
    Rot,
    FullDisk,
    KillInMidWrite,
    /// The victims stay down while both surviving members of the coordinator are killed and started in turn.
    RestartsBeside,
    Clocks,
}

#[derive(Clone, Copy)]
pub enum Damage {
    Empty,
    Older,
    Corrupt,
}

#[derive(Clone, Copy)]
pub enum Victims {
    Nobody,
    /// One that does not coordinate.
    Node,
    Leader,
    /// One without the leader.
    Zone,
    LeadersZone,
    /// Every node of two zones but their coordinators. However shards are placed, some lose two replicas.
    TwoReplicas,
    All,
}

impl Row {
    /// Proxies and false clocks have a cost, so the rows that can do without them do.
    pub fn needs_rigging(&self) -> bool {
        matches!(self.fault, Cut(_) | Clocks)
    }
}

impl Victims {
    pub fn choose(self, cluster: &Cluster) -> Result<Vec<usize>> {
        let leader = cluster.leader()?;
        let other_zone = zone_of(leader + 1);
        Ok(match self {
            Victims::Nobody => Vec::new(),
            Node => vec![COORDINATORS + other_zone],
            Leader => vec![leader],
            Zone => cluster.zone(other_zone),
            LeadersZone => cluster.zone(zone_of(leader)),
            TwoReplicas => cluster.plain_nodes_outside(other_zone),
            All => cluster.all().collect(),
        })
    }
}
