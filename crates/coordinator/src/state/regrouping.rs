//! Takes the indexes from one [`Grouping`] to the next.

use super::State;
use crate::proposal::Outcome;
use epochal_model::{Error, ErrorKind, Grouping, IndexId, Regrouping};
use std::sync::Arc;

impl State {
    /// The groups that an index is in if it is created now.
    pub(super) fn groups_of_new_indexes(&self) -> Grouping {
        let groupings = self.roster.layout.iter().flat_map(|layout| &layout.groupings);
        groupings.rev().find(|it| it.origin < self.sealed).map_or(Grouping::founding(1), |it| it.groups)
    }

    /// One change is made at a time, so that no index is ever written to more than two groupings.
    pub(super) fn regroup(&mut self, after: Grouping, count: u16) -> Result<Outcome, Error> {
        let is_at_rest = self.groups_of_new_indexes() == after && self.catalog.current().all(|it| it.groups == after);
        if !is_at_rest {
            return Err(ErrorKind::IllegalArgument.because("another change of the groups is under way"));
        }
        let added = Arc::make_mut(&mut self.roster).add_groups(after, count, self.sealed);
        added.map(|()| Outcome::Done).map_err(|reason| ErrorKind::IllegalArgument.because(reason))
    }

    /// Has every index written to the newest groups too, if this is their first epoch. It must come before any batch.
    pub(super) fn begin_regrouping(&mut self) {
        let Some(newest) = self.roster.layout.as_ref().map(|layout| layout.newest()) else { return };
        if newest.origin.next() != self.sealed || self.catalog.current().next().is_none() {
            return;
        }
        let to = newest.groups;
        let since = self.sealed;
        let next_seqs = self.next_seqs.clone();
        for entry in self.edit_catalog().entries.iter_mut().filter(|entry| entry.deleted.is_none()) {
            let from = next_seqs.get(&entry.index.id).copied().unwrap_or(0);
            Arc::make_mut(&mut entry.index).regrouping = Some(Regrouping { to, from, since });
        }
    }

    /// This epoch's earlier batches may still be written to the old groups too, where nobody will look for them.
    pub(super) fn switch_groups(&mut self, index: IndexId, to: Grouping) -> Result<Outcome, Error> {
        let epoch = self.sealed;
        self.edit_catalog().switch_groups(index, to, epoch).map(|()| Outcome::Done)
    }

    /// The catalog forgets where an index was only once the horizon has passed that, and no pin needs it.
    pub(super) fn retire_unreadable_groups(&mut self) {
        let Some(layout) = self.roster.layout.as_ref().filter(|layout| layout.groupings.len() > 1) else { return };
        let in_use = self.groups_of_new_indexes();
        let mut older = layout.groupings.iter().map(|it| it.groups).take_while(|&groups| groups != in_use);
        if let Some(groups) = older.find(|&groups| !self.catalog.uses(groups)) {
            tracing::info!("retired {groups}");
            Arc::make_mut(&mut self.roster).retire_groups(groups);
        }
    }
}
