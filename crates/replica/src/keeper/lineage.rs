//! Which node worked out which epochs of a store.
//!
//! A copy has its original's mistakes, so when the two agree, that may be for no better reason than that one is a copy.

use epochal_model::{Epoch, NodeId};
use serde::{Deserialize, Serialize};

/// Nodes, oldest first, each with the last epoch that it applied to this store before the next copied it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lineage(Vec<(NodeId, Epoch)>);

impl Lineage {
    /// With a node that applies all later epochs.
    pub fn continued_by(mut self, node: NodeId) -> Lineage {
        self.0.push((node, Epoch(u64::MAX)));
        self
    }

    /// The lineage of a checkpoint at this epoch.
    pub fn through(mut self, epoch: Epoch) -> Lineage {
        let last = self.0.partition_point(|&(_, until)| until < epoch);
        self.0.truncate(last + 1);
        self.0.iter_mut().for_each(|(_, until)| *until = epoch.min(*until));
        self
    }

    /// Whether two other stores have some epoch from one and the same node, and this store has it from another.
    pub fn lacks_what_is_shared_by(&self, one: &Lineage, other: &Lineage) -> bool {
        let changes = [self, one, other].into_iter().flat_map(|lineage| &lineage.0).map(|&(_, until)| until);
        let is_shared = |epoch| one.author(epoch) == other.author(epoch) && one.author(epoch) != self.author(epoch);
        changes.filter(|&epoch| epoch > Epoch(0)).any(is_shared)
    }

    fn author(&self, epoch: Epoch) -> Option<NodeId> {
        self.0.iter().find(|&&(_, until)| epoch <= until).map(|&(node, _)| node)
    }
}

#[test]
fn a_copy_and_its_original_are_one_witness_except_against_a_later_copy() {
    let copy = |of: &Lineage, epoch, node| of.clone().through(Epoch(epoch)).continued_by(NodeId(node));
    let [a, b, c] = [0, 1, 2].map(|node| Lineage::default().continued_by(NodeId(node)));
    assert!(!b.lacks_what_is_shared_by(&a, &c));
    assert!(!b.lacks_what_is_shared_by(&a, &copy(&a, 0, 2)), "an empty store has no mistakes");

    let c = copy(&a, 10, 2);
    assert!(b.lacks_what_is_shared_by(&a, &c));
    assert!(!a.lacks_what_is_shared_by(&b, &c));
    assert!(copy(&a, 5, 1).lacks_what_is_shared_by(&a, &c));
    assert!(!copy(&a, 20, 1).lacks_what_is_shared_by(&a, &c));
    assert!(b.lacks_what_is_shared_by(&a, &copy(&c, 30, 3)), "a copy of a copy");
}
