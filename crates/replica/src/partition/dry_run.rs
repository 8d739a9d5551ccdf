//! Estimates what a slice will make, by applying it to the documents as they are now and throwing the outcome away.
//!
//! [Costly](super::costly) requests are found in this way, and so is a slice's [footprint](super::footprint) on a tight disk.

use super::Writes;
use crate::replica::Replica;
use epochal_coordinator::ProposalId;
use epochal_edits::{Budget, DRY_RUN_SEQ, Editor};
use epochal_model::{EpochHead, ErrorKind, Index};
use epochal_store::Snapshot;
use parking_lot::Mutex;
use std::{collections::VecDeque, io, sync::Arc};

/// More than wait at some dozens of gateways.
const MAX_REMEMBERED: usize = 1024;

/// The bytes of the changes, and whether the budget refused any write.
#[derive(Clone, Copy, Default)]
pub(super) struct Estimate {
    pub documents: u64,
    pub feeds: u64,
    pub is_over_budget: bool,
}

/// Leaves out the writes to other indexes than these. Blocks.
pub(super) fn dry_run<'a>(
    replica: &Replica,
    (indexes, head): (impl Iterator<Item = &'a Arc<Index>>, &EpochHead),
    writes: &Writes,
    budget: &mut Budget,
) -> io::Result<Estimate> {
    let mut estimate = Estimate::default();
    for (index, items) in indexes.filter_map(|index| Some((index, writes.get(&index.id)?))) {
        let edit = |it: &Snapshot| Editor::default().edit(&replica.host, (index, head), it, DRY_RUN_SEQ, items, budget);
        let edited = replica.read_latest(index.id, edit)?;
        let tables = [&edited.documents, &edited.vectors, &edited.change_log].into_iter().flatten();
        estimate.documents += tables.map(|changes| changes.len() as u64).sum::<u64>();
        estimate.feeds += edited.feeds.iter().map(|(_, changes)| changes.len() as u64).sum::<u64>();
        estimate.is_over_budget |=
            edited.outcomes.iter().any(|it| it.as_ref().is_err_and(|it| it.kind == ErrorKind::NoRoom));
    }
    Ok(estimate)
}

/// What was found of the latest slices. One that is turned away comes again and again, and is not tried each time.
pub(super) struct Remembered<T>(Mutex<VecDeque<(ProposalId, T)>>);

impl<T> Default for Remembered<T> {
    fn default() -> Self {
        Remembered(Mutex::default())
    }
}

impl<T: Copy> Remembered<T> {
    pub fn get(&self, batch: ProposalId) -> Option<T> {
        self.0.lock().iter().find(|it| it.0 == batch).map(|it| it.1)
    }

    pub fn insert(&self, batch: ProposalId, found: T) {
        let mut known = self.0.lock();
        known.push_front((batch, found));
        known.truncate(MAX_REMEMBERED);
    }
}
