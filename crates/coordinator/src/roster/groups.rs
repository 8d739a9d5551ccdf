//! How many groups a cluster should have, and their coming and going.
//!
//! New groups are empty at their *origin*, a few epochs ahead, and from then on the watermark waits for them as for any
//! set. Old ones are retired once nothing that can be read is in them.

use super::Roster;
use super::placement::{HEAD_START, wanted_sets};
use epochal_model::{Epoch, Grouping, GroupingLayout, ReplicaSet, Roles};

fn holds_terms(roles: Roles) -> bool {
    roles.terms
}

impl Roster {
    /// How many groups there should be, if the newest cannot be shared evenly or are needlessly many.
    pub fn wanted_groups(&self) -> Option<u16> {
        let count = self.layout.as_ref().filter(|_| self.chooses_groups)?.newest().groups.count;
        wanted_sets(count, self.nodes_of_middle_zone(holds_terms)?)
    }

    /// Adds so many empty groups, unless the newest are no longer `after`.
    pub(crate) fn add_groups(&mut self, after: Grouping, count: u16, sealed: Epoch) -> Result<(), String> {
        let layout = self.layout.as_ref().ok_or("the cluster is still being founded")?;
        if layout.newest().groups != after {
            return Err("the groups have changed since that was asked".into());
        }
        let groups = after.successor(count).filter(|_| count > 0).ok_or("there cannot be that many groups")?;
        let replicas = self.place_new_sets(count, holds_terms)?;
        let added = GroupingLayout { groups, origin: Epoch(sealed.0 + HEAD_START), replicas };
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
}
