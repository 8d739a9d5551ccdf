//! How many partitions a cluster should have, and their coming and going.
//!
//! Like new groups, new partitions are empty at their *origin*, and the watermark waits for them from then on.

use super::Roster;
use super::placement::{HEAD_START, wanted_sets};
use epochal_model::{Epoch, Partitioning, PartitioningLayout, ReplicaSet, Roles};

fn holds_documents(roles: Roles) -> bool {
    roles.documents
}

impl Roster {
    /// How many partitions there should be, if the newest cannot be shared evenly or are needlessly many.
    pub fn wanted_partitions(&self) -> Option<u16> {
        let count = self.layout.as_ref().filter(|_| self.chooses_partitions)?.newest_partitions().partitions.count;
        let wanted = wanted_sets(count, self.nodes_of_middle_zone(holds_documents)?)?;
        Some(wanted.min(Partitioning::MAX_COUNT)).filter(|&wanted| wanted != count)
    }

    /// Adds so many empty partitions, unless the newest are no longer `after`, or are still being filled.
    pub(crate) fn add_partitions(&mut self, after: Partitioning, count: u16, sealed: Epoch) -> Result<(), String> {
        let newest = self.layout.as_ref().ok_or("the cluster is still being founded")?.newest_partitions();
        if newest.partitions != after || newest.since.is_none() {
            return Err("another change of the partitions is under way, or has been made since".into());
        }
        let partitions = after.successor(count).ok_or("there cannot be that many partitions")?;
        let replicas = self.place_new_sets(count, holds_documents)?;
        let origin = Epoch(sealed.0 + HEAD_START);
        let added = PartitioningLayout { partitions, origin, since: None, until: None, replicas };
        self.layout.as_mut().expect("it was there above").partitionings.push(added);
        self.revise();
        Ok(())
    }

    /// Has the newest partitions own the epochs from this one on.
    pub(crate) fn switch_partitions(&mut self, since: Epoch) {
        let partitionings = &mut self.layout.as_mut().expect("partitions have been added").partitionings;
        let [.., old, new] = &mut partitionings[..] else { panic!("the new partitions have a source") };
        assert!(old.until.is_none() && new.since.is_none(), "one partitioning owns each epoch");
        old.until = Some(since);
        new.since = Some(since);
        self.revise();
    }

    /// Forgets some partitions, whose nodes then delete them.
    pub(crate) fn retire_partitions(&mut self, partitions: Partitioning) {
        let Some(layout) = &mut self.layout else { return };
        assert!(partitions < layout.partitions(), "only those that own no more epochs are retired");
        layout.partitionings.retain(|it| it.partitions != partitions);
        self.moves.retain(|it| !matches!(it.set, ReplicaSet::Partition(id) if partitions.place_of(id).is_some()));
        // A gateway that has slept through it all must give up staging on them.
        self.stagers_since = self.version + 1;
        self.revise();
    }
}
