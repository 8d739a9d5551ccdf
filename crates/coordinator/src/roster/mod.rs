//! Who is in the cluster, and who holds what.

mod evacuation;
mod groups;
mod moves;
mod partitions;
mod placement;
mod space;
mod versions;

pub use moves::Move;
pub(crate) use moves::{Change, MAX_QUORUM_LEAD};
pub use space::{Room, SpaceReport};

use crate::Founding;
use crate::proposal::Registration;
use epochal_compat::{ClusterVersion, Since, Supported};
use epochal_model::{
    Grouping, GroupingLayout, Layout, Member, NodeId, Partitioning, PartitioningLayout, Policy, ReplicaSet, Roles,
};
use epochal_platform::rpc::{Address, Peer};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, num::NonZeroU16, sync::OnceLock};

/// Unless told otherwise, a cluster has room to grow to this many nodes a zone before it needs new partitions or
/// groups. More would cost every edit, since each partition sends a feed to every group in every epoch.
const MIN_SETS: usize = 4;
/// Some nodes get a new address at every start, and every node has a copy of the roster.
const MAX_MOVES_REMEMBERED: usize = 4;
pub(crate) const TAKING_BACK: &str = "If that very node has moved here with its disk, start it once with --take-back";

/// The cluster's nodes and layout. A copy may be out of date; a higher `version` is newer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    /// Grows with each change.
    pub version: u64,
    /// Every node supports it, and it never falls.
    pub cluster_version: ClusterVersion,
    /// Made once all the founding nodes have registered.
    pub layout: Option<Layout>,
    /// The replicas that are on their way from one node to another.
    pub moves: Vec<Move>,
    /// The version in which a partition was last handed over or retired. Slices staged by an older one are not sealed.
    pub stagers_since: u64,
    /// When and how fast replicas are moved.
    pub policy: Policy,
    /// The members of the coordinator, by their place among the seeds.
    pub seats: BTreeMap<usize, NodeId>,
    /// Whether the number of partitions follows that of the document nodes.
    chooses_partitions: bool,
    /// Whether the number of groups follows that of the term nodes.
    chooses_groups: bool,
    nodes: Vec<Entry>,
    /// The nodes that are short of space in some set which has no majority without them. Mostly there are none.
    blocking_writes: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Entry {
    member: Member,
    address: Address,
    membership: Membership,
    /// It has been silent for so long that its replicas are wanted elsewhere.
    lost: bool,
    /// By its own account.
    space: SpaceReport,
    versions: Supported,
    /// Where the machines were that this one has replaced.
    replaced: Vec<Address>,
    /// Where it was before its last few moves, oldest first. With its disk, it may go back there.
    moved_from: Since<7, Vec<Address>>,
    #[serde(skip)]
    peer: OnceLock<Peer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Membership {
    Staying,
    /// It is removed as soon as it holds nothing.
    Leaving,
    Removed,
    /// It stays, but its zone's replicas are [wanted elsewhere](evacuation).
    Evacuated,
}

impl Roster {
    /// Every node that has registered, and has not been removed.
    pub fn members(&self) -> impl Iterator<Item = (NodeId, &Member)> {
        self.entries()
            .filter(|(_, entry)| entry.membership != Membership::Removed)
            .map(|(node, entry)| (node, &entry.member))
    }

    /// One node.
    pub fn member(&self, node: NodeId) -> &Member {
        &self.entry(node).member
    }

    /// The node of this number, unless it has been removed or has yet to register.
    pub fn present(&self, node: NodeId) -> Option<&Member> {
        let entry = self.nodes.get(usize::from(node.0))?;
        (entry.membership != Membership::Removed).then_some(&entry.member)
    }

    /// How to call a node, and no other that may have its address.
    pub fn peer(&self, node: NodeId) -> &Peer {
        let Entry { member, peer, .. } = self.entry(node);
        let seat = || self.seats.iter().find(|(_, holder)| **holder == node).map(|(&seat, _)| seat);
        peer.get_or_init(|| Peer::node(&member.name, &member.address).in_seat(seat()))
    }

    /// How many replicas of everything the cluster was founded with, and so how many members. `None` before the layout.
    pub fn copies(&self) -> Option<usize> {
        self.layout.as_ref()?.newest().replicas.first().map(Vec::len)
    }

    /// Whether a node has taken the place of a machine at this address.
    pub(crate) fn has_replaced(&self, node: NodeId, address: &Address) -> bool {
        self.entry(node).replaced.contains(address)
    }

    /// Whether a node has taken its disk away from this address.
    pub(crate) fn has_moved_from(&self, node: NodeId, address: &Address) -> bool {
        self.entry(node).moved_from.0.contains(address)
    }

    /// Whether a node has been at an address, or has moved too often to tell.
    pub(crate) fn may_have_been_at(&self, node: NodeId, address: &Address) -> bool {
        let entry = self.entry(node);
        entry.address == *address
            || entry.moved_from.0.len() == MAX_MOVES_REMEMBERED
            || self.has_moved_from(node, address)
            || self.has_replaced(node, address)
    }

    /// Whether an operator has asked for a node's removal, and it still holds something.
    pub fn is_leaving(&self, node: NodeId) -> bool {
        self.entry(node).membership == Membership::Leaving
    }

    /// Whether a node has left.
    pub fn is_removed(&self, node: NodeId) -> bool {
        self.entry(node).membership == Membership::Removed
    }

    /// Whether a node has been silent for longer than the policy allows.
    pub fn is_lost(&self, node: NodeId) -> bool {
        self.entry(node).lost
    }

    /// The nodes that count towards a set's majority: one in each zone, unless one has been evacuated. There are none before the layout is made.
    pub fn replicas(&self, set: ReplicaSet) -> &[NodeId] {
        self.layout.as_ref().map_or(&[], |layout| layout.replicas(set))
    }

    /// The replica sets that a node keeps a replica of, whether or not that counts.
    pub fn sets_of(&self, node: NodeId) -> Vec<ReplicaSet> {
        let held = self.layout.iter().flat_map(Layout::sets).filter(|&set| self.replicas(set).contains(&node));
        held.chain(self.moves.iter().filter(|it| it.bystander() == node).map(|it| it.set)).collect()
    }

    /// The node of that name, even if it has been removed.
    pub(crate) fn find(&self, name: &str) -> Option<NodeId> {
        self.entries().find(|(_, entry)| entry.member.name == name).map(|(node, _)| node)
    }

    fn entries(&self) -> impl Iterator<Item = (NodeId, &Entry)> {
        (0..=u16::MAX).map(NodeId).zip(&self.nodes)
    }

    fn entry(&self, node: NodeId) -> &Entry {
        &self.nodes[usize::from(node.0)]
    }

    fn entry_mut(&mut self, node: NodeId) -> &mut Entry {
        &mut self.nodes[usize::from(node.0)]
    }

    /// Why a process may not register as this member, if it may not.
    pub(crate) fn objection(&self, registration: &Registration) -> Option<String> {
        let &Registration { ref member, seat, new, takes_back: Since(takes_back), .. } = registration;
        let Member { name, zone, roles, address } = member;
        let known = self.find(name);
        if known.is_none() && self.nodes.len() > usize::from(u16::MAX) {
            return Some("too many nodes".into());
        }
        let zones = self.layout.as_ref().map(|_| self.zones())?;
        if let Some(&holder) = seat.and_then(|seat| self.seats.get(&seat)).filter(|&&holder| Some(holder) != known) {
            let holder = &self.member(holder).name;
            return Some(format!("that place among the seeds is {holder}'s; to replace it, take its name"));
        }
        match known.map(|node| self.entry(node)) {
            Some(old) if old.membership == Membership::Removed && !new => {
                Some(format!("{name} has been removed; empty its directory to add it again"))
            }
            Some(old) if old.membership != Membership::Removed => {
                let Member { zone: old_zone, roles: old_roles, .. } = &old.member;
                if (old_zone, old_roles) != (zone, roles) {
                    return Some(format!("{name} joined in zone {old_zone} with {old_roles:?}, and must keep both"));
                }
                let is_replaced = !new && !takes_back && old.replaced.iter().any(|former| **former == **address);
                is_replaced.then(|| format!("{name} has been replaced by the node at {}. {TAKING_BACK}", old.address))
            }
            _ if (roles.documents || roles.terms) && !zones.contains(&zone.as_str()) => {
                Some(format!("the data is kept in the zones {zones:?}, and {zone} is not one of them"))
            }
            _ => None,
        }
    }

    /// Where the member is that has taken this seat over from a machine at this address.
    pub(crate) fn successor(&self, seat: usize, address: &str) -> Option<&Address> {
        let entry = self.entry(*self.seats.get(&seat)?);
        entry.replaced.iter().any(|former| **former == *address).then_some(&entry.address)
    }

    /// The node, if [`Roster::enter`] would change nothing.
    pub(crate) fn has(&self, member: &Member) -> Option<NodeId> {
        self.find(&member.name).filter(|&node| self.member(node) == member && !self.is_removed(node))
    }

    /// Adds a node, or updates the one of that name.
    pub(crate) fn enter(&mut self, member: Member, seat: Option<usize>, new: bool) -> NodeId {
        let node = self.find(&member.name).unwrap_or(NodeId(self.nodes.len() as u16));
        let address: Address = member.address.as_str().into();
        let is_evacuated = self.evacuated_zone() == Some(&member.zone);
        let mut entry = Entry {
            member,
            address,
            membership: if is_evacuated { Membership::Evacuated } else { Membership::Staying },
            lost: false,
            space: SpaceReport::default(),
            versions: Supported { oldest: self.cluster_version, newest: self.cluster_version },
            replaced: Vec::new(),
            moved_from: Since::default(),
            peer: OnceLock::new(),
        };
        match self.nodes.get_mut(usize::from(node.0)) {
            Some(old) => {
                entry.replaced = old.replaced.iter().chain(new.then_some(&old.address)).cloned().collect();
                entry.replaced.retain(|former| *former != entry.address);
                let mut left = old.moved_from.0.clone();
                left.extend((!new).then(|| old.address.clone()));
                left.retain(|former| *former != entry.address);
                entry.moved_from.0 = left.split_off(left.len().saturating_sub(MAX_MOVES_REMEMBERED));
                *old = match old.membership {
                    Membership::Removed => entry,
                    membership => Entry { membership, space: old.space.updated(Room::Enough), ..entry },
                };
            }
            None => self.nodes.push(entry),
        }
        self.seats.extend(seat.map(|seat| (seat, node)));
        self.revise();
        node
    }

    /// Makes the layout, if as many zones as there are copies each have nodes for documents and for terms.
    pub(crate) fn lay_out(&mut self, Founding { copies, size, .. }: Founding) {
        let partitions = self.spread(copies, size.partitions, |roles| roles.documents);
        let groups = self.spread(copies, size.groups, |roles| roles.terms);
        match partitions.zip(groups) {
            Some((mut partitions, replicas)) => {
                partitions.truncate(Partitioning::MAX_COUNT.into());
                let partitionings = vec![PartitioningLayout {
                    partitions: Partitioning::founding(partitions.len() as u16),
                    origin: size.origin,
                    since: Some(size.origin),
                    until: None,
                    replicas: partitions,
                }];
                let groups = Grouping::founding(replicas.len() as u16);
                let groupings = vec![GroupingLayout { groups, origin: size.origin, replicas }];
                self.layout = Some(Layout { partitionings, groupings });
                self.chooses_partitions = size.partitions.is_none();
                self.chooses_groups = size.groups.is_none();
                self.version += 1;
            }
            None => tracing::warn!("cannot lay the cluster out yet: exactly {copies} zones must each hold data"),
        }
    }

    /// Unless told how many, makes as few replica sets as the largest zone can share evenly and still grow.
    fn spread(
        &self,
        copies: usize,
        sets: Option<NonZeroU16>,
        willing: impl Fn(Roles) -> bool,
    ) -> Option<Vec<Vec<NodeId>>> {
        let mut members: Vec<_> = self.members().filter(|(_, member)| willing(member.roles)).collect();
        members.sort_by_key(|(_, member)| (member.name.len(), &member.name));
        let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
        for (node, member) in members {
            zones.entry(&member.zone).or_default().push(node);
        }
        let largest = zones.values().map(Vec::len).max().filter(|_| zones.len() == copies)?;
        let sets = sets.map_or(MIN_SETS.next_multiple_of(largest), |sets| sets.get().into());
        Some((0..sets).map(|set| zones.values().map(|zone| zone[set % zone.len()]).collect()).collect())
    }
}
