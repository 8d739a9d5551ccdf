//! Which nodes a cluster has.

use crate::dice::Dice;
use crate::upgrade::PREVIOUS_BUILD;
use epochal_compat::Supported;
use epochal_model::{Epoch, Member, Roles, Size, Slot};
use std::num::NonZeroU16;

const ZONES: [char; 3] = ['a', 'b', 'c'];

/// The nodes of a cluster. They are numbered in the order given, zone by zone.
#[derive(Clone, Debug)]
pub struct Shape {
    pub(crate) members: Vec<Member>,
    /// The nodes that are switched off when the cluster is founded.
    pub(crate) spares: Vec<usize>,
    sets: Option<usize>,
    partitions: Count,
    groups: Count,
    /// Of the build that the nodes begin with.
    pub(crate) versions: Supported,
    /// Each node's budget, if the story is about that.
    pub(crate) memory: Option<usize>,
    pub(crate) has_varied_titles: bool,
    pub(crate) has_scripts: bool,
    pub(crate) has_typos: bool,
    /// Whether a copy of its disks is started beside it.
    pub(crate) is_copied: bool,
    /// Whether members change their addresses while a seat is vacant.
    pub(crate) relocates: bool,
    /// Whether a node is replaced while it still runs, and wall clocks go wrong.
    pub(crate) replaces: bool,
    /// The epoch after which it begins.
    pub(crate) origin: Epoch,
}

/// Who changes the number of partitions, or of groups.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Count {
    Fixed,
    Ordered,
    /// The cluster itself, as well as the operator.
    Chosen,
}

impl Shape {
    /// Each zone is a word for each of its nodes, made of the initials of its roles: `g`ateway, `c`oordinator,
    /// `d`ocuments and `t`erms. A `+` marks a spare.
    pub fn new(zones: [&str; 3]) -> Shape {
        let mut members = Vec::new();
        let mut spares = Vec::new();
        for (zone, nodes) in ZONES.into_iter().zip(zones) {
            for (place, initials) in nodes.split(' ').enumerate() {
                let [gateway, coordinator, documents, terms] = ['g', 'c', 'd', 't'].map(|role| initials.contains(role));
                let name = format!("{zone}{place}");
                let roles = Roles { gateway, coordinator, documents, terms };
                spares.extend(initials.contains('+').then_some(members.len()));
                members.push(Member { address: format!("{name}:9300"), name, zone: zone.into(), roles });
            }
        }
        Shape {
            members,
            spares,
            sets: None,
            partitions: Count::Fixed,
            groups: Count::Fixed,
            versions: Supported::BUILD,
            memory: None,
            has_varied_titles: false,
            has_scripts: false,
            has_typos: false,
            is_copied: false,
            relocates: false,
            replaces: false,
            origin: Epoch(0),
        }
    }

    /// With this many partitions and as many groups, whatever the number of nodes.
    pub fn with_sets(self, sets: usize) -> Shape {
        Shape { sets: Some(sets), ..self }
    }

    /// Every node has a budget of so many bytes. No limit is shrunk then, so that all are in their real proportions.
    pub fn with_memory(self, bytes: usize) -> Shape {
        Shape { memory: Some(bytes), ..self }
    }

    /// Titles also have rare words, more than a vocabulary has room for, and some have too many to be covered. The words that
    /// are searched for come into fashion and go out of it.
    pub fn with_varied_titles(self) -> Shape {
        Shape { has_varied_titles: true, ..self }
    }

    /// Half of the edits are sales by a script, and searches filter and aggregate by scripts.
    pub fn with_scripts(self) -> Shape {
        Shape { has_scripts: true, ..self }
    }

    /// Titles are [varied](Self::with_varied_titles), and most words of searches are fuzzy.
    pub fn with_typos(self) -> Shape {
        Shape { has_typos: true, ..self.with_varied_titles() }
    }

    /// The cluster chooses the number of its groups, as nodes come and go.
    pub fn choosing_groups(self) -> Shape {
        Shape { groups: Count::Chosen, ..self }
    }

    /// The number of groups changes only when the operator asks.
    pub fn with_ordered_groups(self) -> Shape {
        Shape { groups: Count::Ordered, ..self }
    }

    /// The cluster chooses the number of its partitions, as nodes come and go.
    pub fn choosing_partitions(self) -> Shape {
        Shape { partitions: Count::Chosen, ..self }
    }

    /// The number of partitions changes only when the operator asks.
    pub fn with_ordered_partitions(self) -> Shape {
        Shape { partitions: Count::Ordered, ..self }
    }

    pub(crate) fn repartitions(&self) -> bool {
        self.partitions != Count::Fixed
    }

    /// Whether replica sets are added and retired.
    pub(crate) fn changes_sets(&self) -> bool {
        self.repartitions() || self.regroups()
    }

    pub(crate) fn draw_relocating(dice: &Dice) -> Shape {
        Shape { relocates: true, ..if dice.one_in(4) { Shape::draw_changing(dice) } else { Shape::draw(dice) } }
    }

    pub(crate) fn draw_replacing(dice: &Dice) -> Shape {
        Shape { replaces: true, ..Shape::draw(dice) }
    }

    pub(crate) fn draw_for_tight_disks(dice: &Dice) -> Shape {
        let shape = Shape::draw(dice);
        if dice.one_in(3) { shape.with_ordered_groups().with_ordered_partitions() } else { shape }
    }

    pub(crate) fn draw_copied(dice: &Dice) -> Shape {
        Shape { is_copied: true, ..Shape::draw(dice) }
    }

    pub(crate) fn draw_repartitioning(dice: &Dice) -> Shape {
        let draw: fn(&Dice) -> Shape = *dice.pick(&[Shape::draw, Shape::draw_changing, Shape::draw_regrouping]);
        let shape = draw(dice);
        if dice.one_in(3) { shape.choosing_partitions() } else { shape.with_ordered_partitions() }
    }

    /// The cluster is founded by nodes that pass for the previous build.
    pub fn of_previous_build(self) -> Shape {
        self.of_build(PREVIOUS_BUILD)
    }

    /// Has every node begin with a build that supports these versions.
    pub fn of_build(self, versions: Supported) -> Shape {
        Shape { versions, ..self }
    }

    pub(crate) fn regroups(&self) -> bool {
        self.groups != Count::Fixed
    }

    pub(crate) fn draw_regrouping(dice: &Dice) -> Shape {
        let shape = if dice.one_in(2) { Shape::draw(dice) } else { Shape::draw_changing(dice) };
        if dice.one_in(3) { shape.choosing_groups() } else { shape.with_ordered_groups() }
    }

    /// A shape with spares, and with nodes that can be removed.
    pub(crate) fn draw_changing(dice: &Dice) -> Shape {
        const ZONE_KINDS: [&str; 5] = ["gcdt +dt", "gc dt +dt", "g c dt +dt", "gc dt +dt +dt", "gc d t +d +t"];
        let zones = [(); 3].map(|()| *dice.pick(&ZONE_KINDS));
        Shape::new(if dice.one_in(2) { zones } else { [zones[0]; 3] }).with_sets(dice.within(1..4))
    }

    pub(crate) fn draw(dice: &Dice) -> Shape {
        const ZONE_KINDS: [&str; 9] =
            ["gcdt", "gcdt gdt", "gc dt", "g cdt", "cd gt", "g c dt", "gc d t", "gcd dt t", "gcdt dt gdt"];
        let zones = [(); 3].map(|()| *dice.pick(&ZONE_KINDS));
        Shape::new(if dice.one_in(4) { zones } else { [zones[0]; 3] })
    }

    /// Every node's number.
    pub fn nodes(&self) -> std::ops::Range<usize> {
        0..self.members.len()
    }

    /// The nodes that have some role.
    pub fn having(&self, role: impl Fn(Roles) -> bool) -> Vec<usize> {
        self.nodes().filter(|&node| role(self.members[node].roles)).collect()
    }

    /// The nodes that take clients' requests.
    pub fn gateways(&self) -> Vec<usize> {
        self.having(|roles| roles.gateway)
    }

    /// The members of the coordinator.
    pub fn coordinators(&self) -> Vec<usize> {
        self.having(|roles| roles.coordinator)
    }

    /// The nodes in the same zone as this one, itself included.
    pub fn zone_of(&self, node: usize) -> Vec<usize> {
        self.nodes().filter(|&other| self.members[other].zone == self.members[node].zone).collect()
    }

    /// Every node but these.
    pub fn except(&self, nodes: &[usize]) -> Vec<usize> {
        self.nodes().filter(|node| !nodes.contains(node)).collect()
    }

    pub(crate) fn size(&self) -> Size {
        let [partitions, groups] = [self.partitions(), self.sets(|roles| roles.terms)];
        let [partitions, groups] = [partitions, groups].map(|sets| NonZeroU16::new(sets as u16));
        let partitions = partitions.filter(|_| self.partitions != Count::Chosen);
        let groups = groups.filter(|_| self.groups != Count::Chosen);
        Size { nodes: self.members.len() - self.spares.len(), partitions, groups, origin: self.origin }
    }

    /// Ids with the same number here are in one partition, at every epoch.
    pub(crate) fn neighbourhood_of(&self, id: &str) -> usize {
        let slot = usize::from(Slot::of(id).0);
        if self.repartitions() { slot } else { slot % self.partitions() }
    }

    pub(crate) fn partitions(&self) -> usize {
        self.sets(|roles| roles.documents)
    }

    /// Unless told otherwise, as many as the largest zone has nodes for.
    pub(crate) fn sets(&self, role: impl Fn(Roles) -> bool) -> usize {
        let holders = self.having(role);
        let in_zone_of = |&node: &usize| self.zone_of(node).iter().filter(|other| holders.contains(other)).count();
        self.sets.or(holders.iter().map(in_zone_of).max()).unwrap_or(0)
    }
}
