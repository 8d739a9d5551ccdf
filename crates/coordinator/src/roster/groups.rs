//! How many groups a cluster should have, and their coming and going.
//!
//! New groups are empty at their *origin*, a few epochs ahead, and from then on the watermark waits for them as for any
//! set. Old ones are retired once nothing that can be read is in them.

use super::{MIN_GROUPS, Roster, TALLY_AHEAD};
use epochal_model::{Epoch, Grouping, GroupingLayout, NodeId, ReplicaSet};
use std::collections::BTreeMap;

/// How many epochs the nodes have to open new groups, before the watermark waits for them.
const HEAD_START: u64 = 8;
/// A member that has not heard of the new groups must not raise the watermark past their origin without them. The
/// horizon would follow, and the feeds that they need would be gone.
const _: () = assert!(HEAD_START >= TALLY_AHEAD);
/// The percentage by which a node's number of groups may differ from the mean.
const MAX_UNEVENNESS: usize = 25;

impl Roster {
    /// How many groups there should be, if the newest cannot be shared evenly or are needlessly many.
    ///
    /// Replacing a machine must not cost a regrouping, let alone two. So this goes by the middle zone, and counts the
    /// nodes that are lost.
    pub fn wanted_groups(&self) -> Option<u16> {
        let groups = self.layout.as_ref().filter(|_| self.chooses_groups)?.newest().groups.count;
        let mut zones = Vec::from_iter(self.term_nodes(|node| !self.is_leaving(node)).values().map(Vec::len));
        zones.sort_unstable();
        let nodes = *zones.get(zones.len() / 2)?;
        let wanted = u16::try_from(MIN_GROUPS.next_multiple_of(nodes)).ok()?;
        (!suits(groups.into(), nodes)).then_some(wanted)
    }

    /// Adds so many empty groups, unless the newest are no longer `after`.
    pub(crate) fn add_groups(&mut self, after: Grouping, count: u16, sealed: Epoch) -> Result<(), String> {
        let layout = self.layout.as_ref().ok_or("the cluster is still being founded")?;
        if layout.newest().groups != after {
            return Err("the groups have changed since that was asked".into());
        }
        let groups = after.successor(count).filter(|_| count > 0).ok_or("there cannot be that many groups")?;
        let fit = self.term_nodes(|node| self.is_fit(node));
        let mut zones = Vec::new();
        for &holder in &layout.newest().replicas[0] {
            let zone = &self.member(holder).zone;
            let mut nodes =
                fit.get(zone.as_str()).ok_or_else(|| format!("zone {zone} has no node for groups"))?.clone();
            nodes.sort_by_key(|&node| self.sets_of(node).len());
            zones.push(nodes);
        }
        let replicas = (0..usize::from(count)).map(|group| zones.iter().map(|it| it[group % it.len()]).collect());
        let added = GroupingLayout { groups, origin: Epoch(sealed.0 + HEAD_START), replicas: replicas.collect() };
        self.layout.as_mut().expect("it was there above").groupings.push(added);
        self.revise();
        Ok(())
    }

    /// Forgets some groups, whose nodes then delete them.
    pub(crate) fn retire_groups(&mut self, groups: Grouping) {
        let Some(layout) = &mut self.layout else { return };
        assert_ne!(layout.newest().groups, groups, "new indexes need somewhere to go");
        layout.groupings.retain(|it| it.groups != groups);
        self.moves.retain(|it| !matches!(it.set, ReplicaSet::Group(group) if groups.place_of(group).is_some()));
        self.revise();
    }

    /// By zone.
    fn term_nodes(&self, is_wanted: impl Fn(NodeId) -> bool) -> BTreeMap<&str, Vec<NodeId>> {
        let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
        for (node, member) in self.members().filter(|&(node, member)| member.roles.terms && is_wanted(node)) {
            zones.entry(&member.zone).or_default().push(node);
        }
        zones
    }
}

/// Every group that has one of a version's terms has a row for it, so many on one node are dear.
fn suits(groups: usize, nodes: usize) -> bool {
    let is_near_mean = |held: usize| 100 * (held * nodes).abs_diff(groups) <= MAX_UNEVENNESS * groups;
    let most = groups.div_ceil(nodes);
    is_near_mean(groups / nodes) && is_near_mean(most) && most <= MIN_GROUPS
}

#[test]
fn the_number_that_is_wanted_suits_so_that_regrouping_ends() {
    assert!((1..1000).all(|nodes| suits(MIN_GROUPS.next_multiple_of(nodes), nodes)));
    let suited = |groups| Vec::from_iter((1..10).filter(|&nodes| suits(groups, nodes)));
    assert_eq!(suited(4), [1, 2, 4]);
    assert_eq!(suited(8), [2, 3, 4, 8]);
}
