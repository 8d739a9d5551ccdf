//! Rebuilding a lost zone's replicas in the other two, and moving them back.
//!
//! An evacuation only changes where [moves](super::moves) go. Majorities count nodes, so each set can again lose any one
//! node. But two of its replicas then share a zone, and so that zone must not be lost as well.

use super::{Membership, Roster};
use epochal_model::{Layout, Roles};
use std::collections::BTreeSet;

impl Roster {
    /// The zone whose nodes are to hold nothing for now, if there is one.
    pub fn evacuated_zone(&self) -> Option<&str> {
        let evacuated = self.nodes.iter().find(|entry| entry.membership == Membership::Evacuated);
        evacuated.map(|entry| entry.member.zone.as_str())
    }

    /// How many sets have two replicas in one zone.
    pub fn sets_sharing_a_zone(&self) -> usize {
        let shares_a_zone = |&set: &_| {
            let replicas = self.replicas(set);
            BTreeSet::from_iter(replicas.iter().map(|&node| &self.member(node).zone)).len() < replicas.len()
        };
        self.layout.iter().flat_map(Layout::sets).filter(shares_a_zone).count()
    }

    pub(super) fn evacuate(&mut self, zone: &str) -> Result<(), String> {
        self.check_zone(zone)?;
        if let Some(other) = self.evacuated_zone().filter(|&other| other != zone) {
            return Err(format!("zone {other} is evacuated already; end that first"));
        }
        let copies = self.zones().len();
        let others = self.members().filter(|&(node, it)| it.zone != zone && !self.is_leaving(node));
        let roles: Vec<Roles> = others.map(|(_, it)| it.roles).collect();
        if roles.iter().filter(|it| it.documents).count().min(roles.iter().filter(|it| it.terms).count()) < copies {
            return Err(format!(
                "the other zones together need {copies} nodes for documents and {copies} for terms; add some first"
            ));
        }
        self.change_memberships(zone, Membership::Staying, Membership::Evacuated);
        Ok(())
    }

    pub(super) fn end_evacuation(&mut self, zone: &str) -> Result<(), String> {
        self.check_zone(zone).map(|()| self.change_memberships(zone, Membership::Evacuated, Membership::Staying))
    }

    fn check_zone(&self, zone: &str) -> Result<(), String> {
        let zones = self.zones();
        if !zones.contains(&zone) {
            Err(format!("the data is kept in the zones {zones:?}, and {zone} is not one of them"))
        } else {
            Ok(())
        }
    }

    fn change_memberships(&mut self, zone: &str, from: Membership, to: Membership) {
        let entries = self.nodes.iter_mut().filter(|entry| entry.member.zone == zone && entry.membership == from);
        entries.for_each(|entry| entry.membership = to);
    }
}
