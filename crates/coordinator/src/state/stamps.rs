//! Turns away a directory that has been in a copy of this cluster, and so holds epochs of another history under the same numbers.
//!
//! The leader gives each registration a random *stamp*, which the node keeps in its directory and shows at its next. An older copy
//! of a disk shows an earlier stamp of ours. A disk that has registered with a copy of the cluster shows one that we never gave.
//!
//! Members also have their stamps renewed while they run. So if the disks were copied meanwhile, the copy's log soon lacks theirs.

use super::State;
use crate::Incarnation;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// For each node. A directory that has missed more of its node's starts cannot be judged, and passes for an older copy.
const STAMPS_KEPT: usize = 32;

/// Names one registration of a node, in one history.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    pub(crate) incarnation: u64,
    pub(crate) random: u64,
    pub(crate) renewals: u64,
}

/// What a directory knows of its last registration.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Provenance {
    /// There is none before cluster version 10.
    pub stamp: Option<Stamp>,
    /// Without a stamp, this is all that shows whether it was in a copy.
    pub address: Option<String>,
}

impl Stamp {
    /// For the [seat](crate::Seat::receipt) of the member that has this name.
    pub fn receipt(self, name: &str) -> Vec<u8> {
        epochal_compat::encode(&(name, self))
    }

    pub(crate) fn in_receipt(receipt: &[u8]) -> Option<(String, Stamp)> {
        epochal_compat::decode(receipt).ok()
    }
}

/// The last that each node was given, by its name, and oldest first.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stamps(BTreeMap<String, VecDeque<Stamp>>);

impl Stamps {
    pub fn record(&mut self, name: &str, stamp: Stamp) {
        let given = self.0.entry(name.into()).or_default();
        given.push_back(stamp);
        given.drain(..given.len().saturating_sub(STAMPS_KEPT));
    }

    /// Gives an incarnation its next stamp. It has had none if it began before cluster version 10.
    fn renew(&mut self, name: &str, first: Stamp) -> Stamp {
        match self.0.get_mut(name).and_then(VecDeque::back_mut).filter(|last| last.incarnation == first.incarnation) {
            Some(last) => {
                last.renewals += 1;
                *last
            }
            None => {
                self.record(name, first);
                first
            }
        }
    }

    pub fn may_have_given(&self, name: &str, shown: Stamp) -> bool {
        let covers = |given: &Stamp| given.random == shown.random && given.renewals >= shown.renewals;
        self.0.get(name).is_some_and(|given| {
            given.iter().any(covers) || given.len() == STAMPS_KEPT && shown.incarnation < given[0].incarnation
        })
    }
}

impl State {
    /// `None` if the incarnation has ended.
    pub fn renew_stamp(&mut self, Incarnation { node, number }: Incarnation, random: u64) -> Option<Stamp> {
        let first = Stamp { incarnation: number, random, renewals: 0 };
        (self.incarnations.get(usize::from(node.0)) == Some(&number))
            .then(|| self.stamps.0.renew(&self.roster.member(node).name, first))
    }
}

/// Why a node with such a directory is refused.
pub(crate) fn of_another_history(name: &str) -> String {
    format!(
        "the directory of {name} has registered with a copy of this cluster, or else the members of the coordinator have all gone \
         back to older disks. Give it the seeds of the cluster that it was last in, or empty it to have it join this one"
    )
}

#[test]
fn an_older_disk_passes_and_one_of_another_history_does_not() {
    let stamp = |incarnation, random| Stamp { incarnation, random: incarnation * random, renewals: 0 };
    let mut stamps = Stamps::default();
    (2..5).for_each(|incarnation| stamps.record("a", stamp(incarnation, 7)));
    let passes =
        |stamps: &Stamps, shown: [(u64, u64); 4]| shown.map(|(n, it)| stamps.may_have_given("a", stamp(n, it)));
    assert_eq!(passes(&stamps, [(2, 7), (1, 8), (4, 8), (5, 8)]), [true, false, false, false]);
    assert!(!stamps.may_have_given("b", stamp(2, 7)));
    let renewed = Stamp { renewals: 1, ..stamp(4, 7) };
    assert!(!stamps.may_have_given("a", renewed));
    assert_eq!(stamps.renew("a", stamp(4, 9)), renewed);
    assert!(stamps.may_have_given("a", renewed) && stamps.may_have_given("a", stamp(4, 7)));
    (5..50).for_each(|incarnation| stamps.record("a", stamp(incarnation, 7)));
    assert_eq!(passes(&stamps, [(2, 7), (49, 7), (20, 8), (50, 8)]), [true, true, false, false]);
}
