//! Works the watermark out from the replicas' reports.

use crate::{Incarnation, Roster, majority};
use epochal_model::{Epoch, NodeId, ReplicaSet};
use std::collections::BTreeMap;

/// The latest report of each replica. It lives in one member's memory only: replicas repeat themselves.
#[derive(Default)]
pub(crate) struct QuorumTracker {
    reports: BTreeMap<ReplicaSet, Vec<(Incarnation, Epoch)>>,
    /// The set that last held the watermark back. While it still does, no other needs to be looked at.
    laggard: Option<ReplicaSet>,
    /// How far sets say that they have got, until the roster has them. A member that has just started has no roster.
    claims: Vec<(ReplicaSet, Epoch)>,
}

impl QuorumTracker {
    pub fn record(&mut self, set: ReplicaSet, from: Incarnation, durable: Epoch) {
        let reports = self.reports.entry(set).or_default();
        match reports.iter_mut().find(|(earlier, _)| earlier.node == from.node) {
            Some(report) => *report = (from, durable).max(*report),
            None => reports.push((from, durable)),
        }
    }

    pub fn record_claim(&mut self, set: ReplicaSet, epoch: Epoch) {
        match self.claims.iter_mut().find(|(known, _)| *known == set) {
            Some((_, claimed)) => *claimed = epoch.max(*claimed),
            None => self.claims.push((set, epoch)),
        }
    }

    /// The latest epoch that the claims prove to have been sealed. A new set is at its origin some epochs before that is.
    pub fn take_proof(&mut self, roster: &Roster) -> Option<Epoch> {
        let layout = roster.layout.as_ref()?;
        let placed = self.claims.extract_if(.., |(set, _)| !layout.replicas(*set).is_empty());
        placed.filter(|&(set, epoch)| Some(epoch) > layout.origin_of_added(set)).map(|(_, epoch)| epoch).max()
    }

    /// The newest epoch that a majority of every set holds, given each node's present incarnation, if that is news.
    pub fn watermark_above(&mut self, known: Epoch, roster: &Roster, incarnations: &[u64]) -> Option<Epoch> {
        let layout = roster.layout.as_ref()?;
        let held = |set| self.held_by_majority(set, roster, incarnations);
        if self.laggard.is_some_and(|set| !layout.is_retired(set) && held(set) <= known) {
            return None;
        }
        let (watermark, laggard) = layout.sets().map(|set| (held(set), set)).min()?;
        self.laggard = Some(laggard);
        (watermark > known).then_some(watermark)
    }

    /// A replica's last report in its present incarnation.
    pub fn reported(&self, set: ReplicaSet, node: NodeId, incarnations: &[u64]) -> Option<Epoch> {
        let &(from, durable) = self.reports.get(&set)?.iter().find(|(from, _)| from.node == node)?;
        (from.number >= incarnations[usize::from(node.0)]).then_some(durable)
    }

    /// A set has no part in the epochs up to its origin, so those do not wait for it.
    pub fn held_by_majority(&self, set: ReplicaSet, roster: &Roster, incarnations: &[u64]) -> Epoch {
        let replicas = roster.replicas(set);
        let origin = roster.layout.as_ref().and_then(|layout| layout.origin_of_added(set));
        // A node that has handed its replica over no longer counts, nor does what an earlier incarnation said.
        let counts =
            |from: &Incarnation| replicas.contains(&from.node) && from.number >= incarnations[usize::from(from.node.0)];
        let counted = || {
            let reports = self.reports.get(&set).into_iter().flatten();
            reports.filter(|(from, _)| counts(from)).map(|&(_, durable)| durable)
        };
        let enough = |&epoch: &Epoch| counted().filter(|&durable| durable >= epoch).count() >= majority(replicas.len());
        counted().filter(enough).chain(origin).max().unwrap_or_default()
    }
}
