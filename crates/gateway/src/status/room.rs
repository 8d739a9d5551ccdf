//! What the disks can spare for the writes that the cluster makes by itself.

use super::Health;
use crate::Gateway;
use epochal_coordinator::Roster;
use epochal_model::{Member, NodeId, NodeState};
use std::collections::BTreeMap;

type Healths = BTreeMap<NodeId, Health>;

impl Gateway {
    /// The least that any node's disk can spare, or `None` if one has nothing. With `may_fill_a_zone`, that leaves out the zone of
    /// such a disk, as long as the cluster can do without it.
    pub(crate) async fn spare_room(&self, may_fill_a_zone: bool) -> Option<u64> {
        let roster = self.0.coordinator.roster();
        let healths = self.all_healths(&roster).await;
        let zone = without_room(&roster, &healths).map(|member| &member.zone);
        let left_out = zone.filter(|zone| may_fill_a_zone && can_do_without(zone, &roster, &healths));
        let counted = healths.iter().filter(|&(&node, _)| Some(&roster.member(node).zone) != left_out);
        counted.map(|(_, health)| spare_room(health)).min()?
    }

    /// Whether all would go on if this zone's disks were full.
    pub(crate) async fn can_do_without(&self, zone: &str) -> bool {
        let roster = self.0.coordinator.roster();
        can_do_without(zone, &roster, &self.all_healths(&roster).await)
    }
}

fn can_do_without(zone: &str, roster: &Roster, healths: &Healths) -> bool {
    let has_disk = |Member { roles, .. }: &Member| roles.coordinator || roles.documents || roles.terms;
    let serves = |node| healths.get(&node).is_some_and(|health| health.state == NodeState::Serving);
    let mut others = roster.members().filter(|(_, member)| member.zone != zone && has_disk(member));
    let is_one_of_three = roster.copies() > Some(1) && roster.sets_sharing_a_zone() == 0;
    is_one_of_three && others.all(|(node, _)| serves(node) && !roster.is_short_of_space(node))
}

/// It ends well before a disk is down to its reserve, since clients' writes would then be refused on the cluster's own account.
fn spare_room(health: &Health) -> Option<u64> {
    health.disk.map_or(Some(u64::MAX), |disk| disk.free_bytes.checked_sub(disk.reserve_bytes + disk.reserve_bytes / 4))
}

fn without_room<'a>(roster: &'a Roster, healths: &Healths) -> Option<&'a Member> {
    healths.iter().filter(|(_, health)| spare_room(health).is_none()).find_map(|(&node, _)| roster.present(node))
}

pub(super) fn obstacle_to_reissuing(roster: &Roster, healths: &Healths) -> Option<String> {
    without_room(roster, healths).map(|Member { name, .. }| format!("{name} has too little room on its disk"))
}
