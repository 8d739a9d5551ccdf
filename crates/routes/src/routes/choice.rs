//! In which order a set's replicas are asked.
//!
//! Those that are in no doubt come first. Among them a search takes the one with the least [expected](super::estimates) lateness. Those
//! of other zones have a handicap that is drawn by lot, so a slow node loses its calls by degrees, until it has cores enough again.

use super::{Replicas, Routes};
use crate::tuning::hedging::SHUN;
use crate::tuning::routing::{HANDICAP, OUT_AFTER, SHORT_LINE};
use epochal_coordinator::Roster;
use epochal_model::{NodeId, ReplicaSet};
use smallvec::SmallVec;
use std::time::Duration;
use tokio::time::Instant;

/// Why a replica is not the one to ask first, from the lightest reason to the gravest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    Shunned,
    Unresponsive { is_shunned: bool },
    Out,
}

impl Routes {
    /// The set's replicas: that of this zone first, unless it is in doubt.
    pub fn best_first(&self, roster: &Roster, set: ReplicaSet) -> Replicas {
        let mut replicas = self.nearest_first(roster, set, 0);
        let doubt = |&node: &NodeId| self.doubt(roster, set, node);
        if replicas.first().and_then(doubt).is_some() {
            replicas.sort_by_cached_key(doubt);
        }
        replicas
    }

    /// Likewise for a call that somebody waits for. The one that is so many places after this zone's has no handicap.
    pub(super) fn quickest_first(&self, roster: &Roster, set: ReplicaSet, places: usize) -> Replicas {
        let mut replicas = self.nearest_first(roster, set, places);
        if let Some(&favourite) = replicas.first() {
            let lateness = self.estimates.lock().lateness(set, favourite, Instant::now());
            if lateness > HANDICAP.start || self.doubt(roster, set, favourite).is_some() {
                self.rank(roster, set, &mut replicas, Some(favourite));
            }
        }
        replicas
    }

    pub(super) fn rank(&self, roster: &Roster, set: ReplicaSet, replicas: &mut [NodeId], favourite: Option<NodeId>) {
        let (now, millis) = (Instant::now(), self.host.now().as_millis() as u32);
        let key = |&node: &NodeId| {
            // The lot is a hash of the time, so that a page's calls to one node stay together. Searching is most of a node's
            // work, so each of a group's replicas has its own. Two then share what one alone could not bear.
            let of_node = if matches!(set, ReplicaSet::Group(_)) { u32::from(node.0) + 1 } else { 1 };
            let lot =
                millis.wrapping_mul(0x9E37_79B9).rotate_left(16).wrapping_mul(of_node.wrapping_mul(0x85EB_CA6B) | 1);
            let handicap = HANDICAP.start + (HANDICAP.end - HANDICAP.start) * lot as f32 / u32::MAX as f32;
            let lateness = self.estimates.lock().lateness(set, node, now);
            (self.doubt(roster, set, node), if favourite == Some(node) { lateness } else { lateness + handicap }, node)
        };
        let mut keys = SmallVec::<[_; 4]>::from_iter(replicas.iter().map(key));
        keys.sort_by(|one, other| one.0.cmp(&other.0).then(one.1.total_cmp(&other.1)));
        replicas.iter_mut().zip(keys).for_each(|(place, (.., node))| *place = node);
        self.pass_over_silent_zone(roster, set, replicas);
    }

    /// Each zone falls back on the next, so that their hedges do not all land on one.
    fn nearest_first(&self, roster: &Roster, set: ReplicaSet, places: usize) -> Replicas {
        let mut replicas = Replicas::from_slice(roster.replicas(set));
        let find_place = || roster.zones().iter().position(|&zone| zone == self.zone);
        let own = replicas.first().and_then(|_| *self.place.get_or_init(find_place));
        let first = (own.unwrap_or(0) + places).checked_rem(replicas.len());
        replicas.rotate_left(first.unwrap_or(0));
        replicas
    }

    /// Of the two other zones' replicas, puts that one last whose zone has a silent member of the coordinator.
    ///
    /// Members are called all the time, and those replicas seldom. So when a zone is cut off, a read that needs a second
    /// replica would otherwise be the one to find that out, and wait twice. But the member may be
    /// the only one that is silent, so its zone is not passed over for a replica that is busy.
    fn pass_over_silent_zone(&self, roster: &Roster, set: ReplicaSet, replicas: &mut [NodeId]) {
        let zone = |node: NodeId| &roster.member(node).zone;
        let mut others = replicas.iter_mut().filter(|node| *zone(**node) != self.zone);
        let (Some(first), Some(second)) = (others.next(), others.next()) else { return };
        let Some(seat) = self.coordinator.members().iter().find(|seat| !self.rpc.is_responsive(seat)).cloned() else {
            return;
        };
        let silent = self.rpc.resolve(&seat);
        let member = roster.members().find(|&(node, _)| roster.peer(node).address() == silent.address());
        if member.is_some_and(|(node, _)| zone(node) == zone(*first)) && self.is_spare(roster, set, *second) {
            std::mem::swap(first, second);
        }
    }

    /// Whether a replica could begin on one more call at once.
    pub(super) fn is_spare(&self, roster: &Roster, set: ReplicaSet, node: NodeId) -> bool {
        self.doubt(roster, set, node).is_none()
            && (matches!(set, ReplicaSet::Partition(_))
                || self.estimates.lock().line(node, Instant::now()) < SHORT_LINE)
    }

    /// Whether a node has been silent for longer than one that is only busy.
    pub(super) fn is_out(&self, roster: &Roster, node: NodeId) -> bool {
        self.rpc.silence_of(roster.peer(node)) >= OUT_AFTER
    }

    fn doubt(&self, roster: &Roster, set: ReplicaSet, node: NodeId) -> Option<Doubt> {
        let is_shunned = self.estimates.lock().is_shunned(set, node);
        match self.rpc.is_responsive(roster.peer(node)) {
            false if self.is_out(roster, node) => Some(Doubt::Out),
            false => Some(Doubt::Unresponsive { is_shunned }),
            true => is_shunned.then_some(Doubt::Shunned),
        }
    }

    pub(super) fn note_delay(&self, set: ReplicaSet, node: NodeId, delay: Duration, now: Instant) {
        let is_own = self.rpc.is_me(self.coordinator.roster().peer(node));
        self.estimates.lock().note_delay(set, node, is_own, delay, now);
    }

    /// Has a replica asked last for a while.
    pub fn shun(&self, set: ReplicaSet, node: NodeId) {
        self.estimates.lock().shun(set, node, Instant::now(), SHUN);
    }
}
