//! Lets a cluster serve its watermark after a restart, though it cannot get past a poison epoch.
//!
//! What restarts has forgotten which epochs it vouched for, and so waits until all that was sealed has been applied. If
//! some sealed epoch never can be, it needs another proof that it shows nothing too old. The watermark reaches an epoch
//! only once two replicas of *every* set have reported it, and at most one of them may have lost its memory of that. So
//! if all three of *any* set say that they never have, no client has seen the epoch.
//!
//! They must have said so *after* the restart, or the epoch may have been applied since. So every report echoes a count
//! of registrations, and only those that know of the latest are evidence. `testing/spec` has a model of this.

use crate::{Incarnation, Report, Roster, majority};
use epochal_model::{Epoch, NodeId, ReplicaSet};
use std::collections::BTreeMap;

/// What replicas have told this member themselves, since it restarted.
#[derive(Default)]
pub(crate) struct Standstill {
    /// Each with the number of registrations that the replica knew of.
    max_reported: BTreeMap<(ReplicaSet, NodeId), (u64, Epoch)>,
    /// It is nearly always empty, which makes all of this free.
    poison: BTreeMap<(ReplicaSet, NodeId), (Incarnation, Epoch)>,
}

/// Each registration raises one node's incarnation by one.
pub(crate) fn registrations(incarnations: &[u64]) -> u64 {
    incarnations.iter().sum()
}

impl Standstill {
    pub fn record(&mut self, &Report { set, from, max_reported, poison, registrations, .. }: &Report) {
        self.max_reported.insert((set, from.node), (registrations, max_reported));
        match poison {
            Some(epoch) => self.poison.insert((set, from.node), (from, epoch)),
            None => self.poison.remove(&(set, from.node)),
        };
    }

    /// The first epoch that a majority of some set cannot get past, in their present incarnations.
    pub fn poison_epoch(&self, roster: &Roster, incarnations: &[u64]) -> Option<Epoch> {
        let of_set = |set: ReplicaSet| {
            let replicas = roster.replicas(set);
            let reports = replicas.iter().filter_map(|&node| self.poison.get(&(set, node)));
            let present = reports.filter(|(from, _)| from.number >= incarnations[usize::from(from.node.0)]);
            let mut epochs = Vec::from_iter(present.map(|&(_, epoch)| epoch));
            epochs.sort();
            epochs.get(majority(replicas.len()) - 1).copied()
        };
        roster.layout.as_ref()?;
        self.poison.keys().filter_map(|&(set, _)| of_set(set)).min()
    }

    /// The epoch before that one, if it is certain that the watermark was no higher when any of these incarnations
    /// began.
    pub fn ceiling(&self, roster: &Roster, incarnations: &[u64]) -> Option<Epoch> {
        let poison = self.poison_epoch(roster, incarnations)?;
        let latest = registrations(incarnations);
        let never_had = |set, node| {
            self.max_reported.get(&(set, node)).is_some_and(|&(known, epoch)| known >= latest && epoch < poison)
        };
        let mut sets = roster.layout.as_ref()?.sets();
        sets.any(|set| roster.replicas(set).iter().all(|&node| never_had(set, node))).then(|| Epoch(poison.0 - 1))
    }
}
