//! Moving a replica to another node of its zone, or for an [evacuation](super::evacuation) of another.
//!
//! ```text
//!            planned                 handed over, after epoch S        the horizon passes S + MAX_QUORUM_LEAD
//!  old node  counts -----------------| keeps up, and lends to peers ---| deletes its files
//!  new node  | copies, then keeps up | counts ---------------------------------------------->
//! ```
//!
//! Exactly one of the two counts in any roster, so a majority is always two nodes of three. Those who still go by an
//! older roster are dealt with thus:
//!
//! - A **gateway that reads** may ask the old node, which answers in full or not at all, like any replica.
//! - A **gateway that writes** may have staged a slice on it. The batch names its roster, and is turned away.
//! - A **member that is behind with the log** may count its reports, but only for a few epochs beyond its own log.
//!   So a watermark above those is the word of the new replicas, two of which then hold all that the old one did.
//!
//! Moves are planned here too, by the replicated state, so that a change of leader interrupts nothing.

use super::{Membership, Room, Roster, SpaceReport};
use epochal_model::{Epoch, Layout, Member, NodeId, Order, Policy, ReplicaSet, Roles};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, time::Duration};

/// How far beyond the epochs in its own log a member goes by its roster. It is not zero, so that a follower which
/// hears of an epoch a moment after the replicas do holds nothing up.
pub(crate) const MAX_QUORUM_LEAD: u64 = 4;
/// Anything shorter would take a node for lost between two of its check-ins.
const MIN_REBUILD_DELAY: Duration = Duration::from_secs(10);

/// A replica on its way from one node to another.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    /// What it is a replica of.
    pub set: ReplicaSet,
    /// The old node.
    pub from: NodeId,
    /// The new node.
    pub to: NodeId,
    /// The version of the roster that began it, which tells it from other moves between the same nodes.
    pub began: u64,
    /// Once it has been handed over, the last epoch for which the old node may have been counted.
    pub handed_over: Option<Epoch>,
}

impl Move {
    /// The one of its nodes that keeps a replica and does not count.
    pub fn bystander(&self) -> NodeId {
        if self.handed_over.is_some() { self.from } else { self.to }
    }

    fn is_over(&self, horizon: Epoch) -> bool {
        self.handed_over.is_some_and(|last| horizon > last)
    }
}

/// A reason to revise the roster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Order(Order),
    /// Whether a node is lost, or has been heard from again.
    Lost(NodeId, bool),
    /// How much room a node has.
    Space(NodeId, SpaceReport),
    /// The new node, in the incarnation of this number, has caught up.
    TakeOver(Move, u64),
    /// An order that holds only for this version of the roster, so that a copy which is held up on its way cannot meet
    /// other nodes of the same names, or undo a later order.
    OrderFor(u64, Order),
}

impl Roster {
    /// The moves of one set's replicas.
    pub fn moves_of(&self, set: ReplicaSet) -> impl Iterator<Item = &Move> {
        self.moves.iter().filter(move |it| it.set == set)
    }

    /// The move that is bringing a replica to a node, until that is handed over. There is one at most.
    pub fn arriving_at(&self, node: NodeId) -> Option<&Move> {
        self.moves.iter().find(|it| it.to == node && it.handed_over.is_none())
    }

    /// The change that has a node's replica go to another node, if it is on its way there and another could take it. The node
    /// undoes that with its next report of its space.
    pub(crate) fn pass_over(&self, node: NodeId) -> Option<Change> {
        let &Move { set, .. } = self.arriving_at(node)?;
        let could_take_it = |(other, Member { zone, roles, .. }): (NodeId, &Member)| {
            let is_willing = if matches!(set, ReplicaSet::Partition(_)) { roles.documents } else { roles.terms };
            let is_near = *zone == self.member(node).zone || self.evacuated_zone().is_some();
            is_willing && is_near && self.takes_replicas(other) && !self.sets_of(other).contains(&set)
        };
        let report = self.space_report(node).updated(Room::NotForAReplica);
        self.members().any(could_take_it).then_some(Change::Space(node, report))
    }

    /// Makes a change, or leaves all as it was and says why. Making one twice does no harm.
    pub(crate) fn change(&mut self, change: Change, sealed: Epoch, incarnations: &[u64]) -> Result<(), String> {
        match change {
            Change::OrderFor(_, order) => return self.change(Change::Order(order), sealed, incarnations),
            Change::Order(Order::Remove(names)) => self.decommission(&names)?,
            Change::Order(Order::Set { rebuild_after, copy_rate }) => {
                if rebuild_after.is_some_and(|delay| delay < MIN_REBUILD_DELAY) {
                    return Err(format!("the delay before rebuilding must be at least {MIN_REBUILD_DELAY:?}"));
                }
                self.policy = Policy {
                    rebuild_after: rebuild_after.unwrap_or(self.policy.rebuild_after),
                    copy_rate: copy_rate.unwrap_or(self.policy.copy_rate),
                };
            }
            Change::Order(Order::FinishUpgrade) => self.finish_upgrade()?,
            Change::Order(Order::Evacuate(zone)) => self.evacuate(&zone)?,
            Change::Order(Order::EndEvacuation(zone)) => self.end_evacuation(&zone)?,
            Change::Lost(node, lost) => self.nodes.get_mut(usize::from(node.0)).ok_or("no such node")?.lost = lost,
            Change::Space(node, report) => {
                let entry = self.nodes.get_mut(usize::from(node.0)).ok_or("no such node")?;
                entry.space = entry.space.max(report);
            }
            Change::TakeOver(it, incarnation) => {
                // A later incarnation may have lost what this one had copied.
                let is_alive = incarnations.get(usize::from(it.to.0)) == Some(&incarnation);
                if !is_alive || self.arriving_at(it.to) != Some(&it) {
                    return Err("that move is no longer waiting for that incarnation of its node".into());
                }
                self.hand_over(it, sealed);
            }
        }
        self.revise();
        Ok(())
    }

    /// Whether [`Roster::release`] has anything to do.
    pub(crate) fn may_release(&self, horizon: Epoch) -> bool {
        self.moves.iter().any(|it| it.is_over(horizon))
    }

    /// Lets old nodes go. The horizon is the watermark of some seconds ago, which has also given gateways time to
    /// learn.
    pub(crate) fn release(&mut self, horizon: Epoch) {
        self.moves.retain(|it| !it.is_over(horizon));
        self.revise();
    }

    fn decommission(&mut self, names: &[String]) -> Result<(), String> {
        let named = names.iter().map(|name| self.find(name).ok_or_else(|| format!("there is no node called {name}")));
        let mut nodes = named.collect::<Result<Vec<_>, _>>()?;
        nodes.retain(|&node| !self.is_removed(node));
        if self.layout.is_none() {
            return Err("the cluster is still being founded".into());
        }
        for &node in &nodes {
            let Member { name, zone, roles, .. } = self.member(node);
            if roles.coordinator {
                return Err(format!("{name} is a member of the coordinator, which can be replaced but not removed"));
            }
            let successors: Vec<Roles> = (self.members())
                .filter(|&(other, it)| it.zone == *zone && !nodes.contains(&other) && !self.is_leaving(other))
                .map(|(_, it)| it.roles)
                .collect();
            let has_successor = |role: fn(&Roles) -> bool| !role(roles) || successors.iter().any(role);
            if !has_successor(|roles| roles.documents) || !has_successor(|roles| roles.terms) {
                return Err(format!("zone {zone} would have no node left to take {name}'s replicas; add one first"));
            }
        }
        nodes.into_iter().for_each(|node| self.entry_mut(node).membership = Membership::Leaving);
        Ok(())
    }

    fn hand_over(&mut self, it: Move, sealed: Epoch) {
        let Some(layout) = &mut self.layout else { return };
        let replicas = layout.replicas_mut(it.set);
        assert!(!replicas.contains(&it.to), "a node counts once towards a majority");
        let place = replicas.iter().position(|&node| node == it.from).expect("the old node counts until now");
        replicas[place] = it.to;
        for other in self.moves.iter_mut().filter(|other| **other == it) {
            other.handed_over = Some(Epoch(sealed.0 + MAX_QUORUM_LEAD));
        }
        if let ReplicaSet::Partition(_) = it.set {
            self.stagers_since = self.version + 1;
        }
    }

    /// Makes the next version, with all that follows from what has changed.
    pub(super) fn revise(&mut self) {
        self.version += 1;
        let Some(layout) = self.layout.clone() else { return };
        self.blocking_writes = self.find_blocking_writes(&layout);
        // Nothing has relied on a new node before the hand-over, so its copy can be given up.
        let wanted = |it: &&Move| it.handed_over.is_some() || self.takes_replicas(it.to);
        self.moves = self.moves.iter().filter(wanted).copied().collect();

        self.plan_moves(&layout);

        let has_left = |&node: &NodeId| self.is_leaving(node) && self.sets_of(node).is_empty();
        for node in self.members().map(|(node, _)| node).filter(has_left).collect::<Vec<_>>() {
            self.entry_mut(node).membership = Membership::Removed;
        }
    }

    /// Begins every move that can begin now: partitions before groups, and the newest of each first.
    fn plan_moves(&mut self, layout: &Layout) {
        // The sets of one partitioning or grouping are alike in size and load, and those of different ones are not.
        let partitionings = layout.partitionings.iter().rev().map(|it| it.partitions.ids().map(ReplicaSet::Partition));
        let partitionings = Vec::from_iter(partitionings.map(Vec::from_iter));
        let groupings = layout.groupings.iter().rev().map(|it| it.groups.ids().map(ReplicaSet::Group));
        let groupings = Vec::from_iter(groupings.map(Vec::from_iter));
        for zone in 0..self.zones().len() {
            while let Some(next) =
                (partitionings.iter().find_map(|sets| self.next_move(zone, sets, |roles| roles.documents)))
                    .or_else(|| self.make_way(zone, &partitionings))
                    .or_else(|| groupings.iter().find_map(|sets| self.next_move(zone, sets, |roles| roles.terms)))
            {
                assert_ne!(next.from, next.to, "a move goes to another node");
                assert!(self.arriving_at(next.to).is_none(), "a node takes one copy at a time");
                self.moves.push(next);
            }
        }
    }

    /// Calls off the moves of groups that keep a partition on a node which is not fit, and gives that partition's move. A group
    /// catches up only once every partition has a majority, so it may be waiting for that very move.
    fn make_way(&mut self, zone: usize, partitionings: &[Vec<ReplicaSet>]) -> Option<Move> {
        let can_wait = |it: &Move| matches!(it.set, ReplicaSet::Group(_)) && it.handed_over.is_none();
        if !self.moves.iter().any(can_wait) {
            return None;
        }
        let all = self.moves.clone();
        self.moves.retain(|it| !can_wait(it));
        let mut wanted = partitionings.iter().filter_map(|sets| self.next_move(zone, sets, |roles| roles.documents));
        let next = wanted.find(|it| !self.is_fit(it.from));
        let is_in_the_way = |it: &Move| {
            can_wait(it) && next.is_some_and(|next| it.to == next.to || it.from == next.from && !self.is_lost(it.from))
        };
        self.moves = all.into_iter().filter(|it| !is_in_the_way(it)).collect();
        next
    }

    pub(super) fn is_fit(&self, node: NodeId) -> bool {
        self.entry(node).membership == Membership::Staying && !self.is_lost(node)
    }

    /// A move of one of these sets in the zone at this place, to a node that has the fewest of them among those with
    /// room: from one that is not fit to hold any, or else from one that has the most. Of equals, the node that holds
    /// least of anything takes it. A node takes one copy at a time, and gives one. None takes a second replica of a set.
    fn next_move(&self, zone: usize, sets: &[ReplicaSet], willing: fn(Roles) -> bool) -> Option<Move> {
        let holder = |set| self.replicas(set)[zone];
        let moving = |set| self.moves_of(set).find(|it| [it.from, it.to].contains(&holder(set)));
        let name = self.zones()[zone];
        let is_evacuated = self.evacuated_zone() == Some(name);
        let able = self.members().filter(|(_, it)| (it.zone == name || is_evacuated) && willing(it.roles));
        let fit = able.filter(|&(node, _)| self.is_fit(node));

        // What each will have once the moves under way are over.
        let mut loads: BTreeMap<NodeId, usize> = fit.map(|(node, _)| (node, 0)).collect();
        for &set in sets {
            loads.entry(moving(set).map_or(holder(set), |it| it.to)).and_modify(|load| *load += 1);
        }

        // Where a set's replica would go, and what that node has.
        let (&least, &most) = loads.values().min().zip(loads.values().max())?;
        let busy = BTreeSet::from_iter(self.moves.iter().filter(|it| it.handed_over.is_none()).map(|it| it.to));
        let holdings = self.holdings();
        let destination = |set| {
            let keepers =
                Vec::from_iter(self.moves_of(set).map(Move::bystander).chain(self.replicas(set).iter().copied()));
            let takers = || loads.iter().filter(|&(node, _)| self.takes_replicas(*node) && !keepers.contains(node));
            let &fewest = takers().map(|(_, load)| load).min()?;
            let free = takers().filter(|&(&node, &load)| load == fewest && !busy.contains(&node));
            Some((free.map(|(&node, _)| node).min_by_key(|node| holdings.get(node))?, fewest))
        };

        // Which one goes there, if any.
        let is_giving = |node| self.moves.iter().any(|it| it.from == node && it.handed_over.is_none());
        let settled = || sets.iter().copied().filter(|&set| moving(set).is_none());
        // Evening out waits for the replicas on unfit nodes, whose moves may do it anyway.
        let has_unfit_holders = settled().any(|set| !loads.contains_key(&holder(set)));
        let mut candidates = Vec::from_iter(settled());
        candidates.sort_by_key(|&set| (!self.is_lost(holder(set)), Reverse(set)));
        candidates.into_iter().find_map(|set| {
            let from = holder(set);
            let (to, _) = match loads.get(&from) {
                // A lost node does not give the copy itself, so all of its replicas may go at once.
                None if self.is_lost(from) || !is_giving(from) => destination(set),
                Some(&load) if !has_unfit_holders && load == most && most > least + 1 && !is_giving(from) => {
                    destination(set).filter(|&(_, fewest)| most > fewest + 1)
                }
                _ => None,
            }?;
            Some(Move { set, from, to, began: self.version, handed_over: None })
        })
    }
}
