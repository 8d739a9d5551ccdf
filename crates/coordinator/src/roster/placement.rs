//! What partitions and groups have in common: how many sets suit the nodes, and where new ones go.

use super::{MAX_QUORUM_LEAD, MIN_SETS, Roster};
use epochal_model::{Layout, NodeId, Roles};
use std::collections::BTreeMap;

/// How many epochs the nodes have to open new sets, before the watermark waits for them.
pub(super) const HEAD_START: u64 = 8;
/// A member that has not heard of the new sets must not raise the watermark past their origin without them. The
/// horizon would follow, and what they need from the partitions would be gone.
const _: () = assert!(HEAD_START >= MAX_QUORUM_LEAD);
/// The percentage by which a node's number of sets may differ from the mean.
const MAX_UNEVENNESS: usize = 25;

impl Roster {
    /// Replacing a machine must not change the number of sets, let alone twice. So that goes by the middle zone, and
    /// counts the nodes that are lost.
    pub(super) fn nodes_of_middle_zone(&self, willing: fn(Roles) -> bool) -> Option<usize> {
        let staying = self.by_zone(|node| willing(self.member(node).roles) && !self.is_leaving(node));
        let mut zones = Vec::from_iter(staying.values().map(Vec::len));
        zones.sort_unstable();
        zones.get(zones.len() / 2).copied()
    }

    /// The replicas of so many new sets. Where they cannot be shared evenly, the nodes that hold least get more.
    pub(super) fn place_new_sets(&self, count: u16, willing: fn(Roles) -> bool) -> Result<Vec<Vec<NodeId>>, String> {
        let fit = self.by_zone(|node| willing(self.member(node).roles) && self.is_fit(node));
        let holdings = self.holdings();
        let mut zones = Vec::new();
        for zone in self.zones() {
            let mut nodes = fit.get(zone).ok_or_else(|| format!("zone {zone} has no node to hold them"))?.clone();
            nodes.sort_by_key(|node| holdings.get(node));
            zones.push(nodes);
        }
        Ok((0..usize::from(count)).map(|set| zones.iter().map(|nodes| nodes[set % nodes.len()]).collect()).collect())
    }

    /// How many replicas of any kind each node holds, unless that is none.
    pub(super) fn holdings(&self) -> BTreeMap<NodeId, usize> {
        let mut holdings = BTreeMap::new();
        for set in self.layout.iter().flat_map(Layout::sets) {
            self.replicas(set).iter().for_each(|&node| *holdings.entry(node).or_default() += 1);
        }
        holdings
    }

    /// The zones that the data belongs in, in the order of each set's replicas.
    pub fn zones(&self) -> Vec<&str> {
        self.by_zone(|node| self.layout.is_some() && self.member(node).roles.documents).into_keys().collect()
    }

    fn by_zone(&self, is_wanted: impl Fn(NodeId) -> bool) -> BTreeMap<&str, Vec<NodeId>> {
        let mut zones = BTreeMap::<&str, Vec<NodeId>>::new();
        for (node, member) in self.members().filter(|&(node, _)| is_wanted(node)) {
            zones.entry(&member.zone).or_default().push(node);
        }
        zones
    }
}

/// How many sets there should be for a zone of so many nodes, unless the present number will do.
pub(super) fn wanted_sets(present: u16, nodes: usize) -> Option<u16> {
    u16::try_from(MIN_SETS.next_multiple_of(nodes)).ok().filter(|_| !suits(present.into(), nodes))
}

/// Many on one node are dear: each partition sends every group a feed in every epoch, and every group that has one of
/// a version's terms has a row for it.
fn suits(sets: usize, nodes: usize) -> bool {
    let is_near_mean = |held: usize| 100 * (held * nodes).abs_diff(sets) <= MAX_UNEVENNESS * sets;
    let most = sets.div_ceil(nodes);
    is_near_mean(sets / nodes) && is_near_mean(most) && most <= MIN_SETS
}

#[test]
fn the_number_that_is_wanted_suits_so_that_changes_end() {
    assert!((1..1000).all(|nodes| suits(MIN_SETS.next_multiple_of(nodes), nodes)));
    let suited = |sets| Vec::from_iter((1..10).filter(|&nodes| suits(sets, nodes)));
    assert_eq!(suited(4), [1, 2, 4]);
    assert_eq!(suited(8), [2, 3, 4, 8]);
}
