//! Takes the documents from one [`Partitioning`] to the next.
//!
//! Each index has a *cursor*. The new partitions have all of its living rows below that seq, and no others. Once the
//! cursor has reached the index's next seq it stays there, and once every cursor has, the new partitions take over.
//! A gateway says how far to move a cursor, since only the partitions know how large the rows are. But whatever it
//! says, nothing is left out.

use super::State;
use crate::proposal::{Allotment, Outcome, RESULTS, Stride, Transfer};
use epochal_events::{Event, emit};
use epochal_model::{Epoch, Error, ErrorKind, IndexId, Partitioning, PartitioningLayout, Seq};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// New partitions that are being filled.
#[derive(Serialize, Deserialize)]
pub(super) struct Repartitioning {
    to: Partitioning,
    /// Those that are behind their indexes' next seqs.
    cursors: BTreeMap<IndexId, Seq>,
    /// Those that this epoch has moved, as they were before it.
    moved: BTreeMap<IndexId, Seq>,
}

impl State {
    /// The partitions that own the epoch being sealed.
    pub(super) fn partitions(&self) -> Partitioning {
        self.roster.layout.as_ref().map_or_else(Partitioning::default, |layout| layout.partitions())
    }

    pub(super) fn repartition(&mut self, after: Partitioning, count: u16) -> Result<Outcome, Error> {
        let added = Arc::make_mut(&mut self.roster).add_partitions(after, count, self.sealed);
        added.map(|()| Outcome::Done).map_err(|reason| ErrorKind::IllegalArgument.because(reason))
    }

    /// Sets every cursor to 0, if this is the first epoch of new partitions.
    pub(super) fn begin_repartitioning(&mut self) {
        let Some(newest) = self.roster.layout.as_ref().map(|layout| layout.newest_partitions()) else { return };
        if newest.since.is_none() && newest.origin.next() == self.sealed {
            let cursors = self.next_seqs.keys().map(|&index| (index, 0)).collect();
            self.repartitioning = Some(Repartitioning { to: newest.partitions, cursors, moved: BTreeMap::new() });
        }
    }

    /// Moves a cursor, unless it is no longer where the stride begins, and tells which one is to be moved next.
    pub(super) fn advance_transfer(&mut self, stride: Option<Stride>) -> Outcome {
        let Some(Repartitioning { cursors, moved, .. }) = &mut self.repartitioning else {
            return Outcome::Untransferred(None);
        };
        let next_seq = |index| self.next_seqs.get(&index).copied().unwrap_or(0);
        // What has been written since a stride was measured comes on top, so that must not be much.
        let is_usable = |it: &Stride| cursors.get(&it.index) == Some(&it.from) && it.measured >= self.horizon;
        if let Some(Stride { index, from, until, .. }) = stride.filter(is_usable) {
            moved.entry(index).or_insert(from);
            match until.filter(|&until| until < next_seq(index)) {
                Some(until) => cursors.insert(index, until.max(from)),
                None => cursors.remove(&index),
            };
        }
        Outcome::Untransferred(cursors.first_key_value().map(|(&index, &cursor)| (index, cursor..next_seq(index))))
    }

    /// What the epoch being sealed transfers, given the seqs that it has allotted. If that is all that was left, the
    /// next epoch belongs to the new partitions.
    pub(super) fn transfer(&mut self, allotments: &[Allotment]) -> Option<Transfer> {
        let Repartitioning { to, cursors, moved } = self.repartitioning.as_mut()?;
        // The new partitions own no epoch in which an index that is deleted by now exists.
        let existing = BTreeSet::from_iter(
            self.catalog.current().map(|index| index.id).chain([RESULTS]).chain(self.volumes.0.tables()),
        );
        // An index with no cursor has caught up, and sends just this epoch's versions.
        let mut starts = BTreeMap::new();
        for &Allotment { index, first, .. } in allotments {
            starts.entry(index).or_insert(cursors.get(&index).copied().unwrap_or(first));
        }
        let has_older_rows = !moved.is_empty();
        starts.append(moved);
        starts.retain(|index, _| existing.contains(index));
        cursors.retain(|index, _| existing.contains(index));

        let end = |index| cursors.get(&index).or(self.next_seqs.get(&index)).copied().unwrap_or(0);
        let seqs = starts.into_iter().map(|(index, start)| (index, start..end(index))).collect();
        let transfer = Transfer { to: *to, seqs, has_older_rows };
        assert!(transfer.seqs.iter().all(|(_, seqs)| seqs.start <= seqs.end), "a cursor never moves back");
        if cursors.is_empty() {
            tracing::info!("the documents are now kept in {to}");
            emit(Event::PartitionsSwitched);
            self.repartitioning = None;
            Arc::make_mut(&mut self.roster).switch_partitions(self.sealed.next());
        }
        Some(transfer)
    }

    /// Old partitions stay until the horizon has passed their last epoch, so that the new ones and the groups have all
    /// that they need of them, and for as long as a pin is on one of their epochs.
    pub(super) fn retire_unreadable_partitions(&mut self, pinned: &BTreeSet<Epoch>) {
        let is_unreadable = |it: &&PartitioningLayout| {
            it.until.is_some_and(|until| until <= self.horizon) && !pinned.iter().any(|&epoch| it.owns(epoch))
        };
        let unreadable = self.roster.layout.iter().flat_map(|layout| &layout.partitionings).find(is_unreadable);
        if let Some(partitions) = unreadable.map(|it| it.partitions) {
            tracing::info!("retired {partitions}");
            Arc::make_mut(&mut self.roster).retire_partitions(partitions);
        }
    }
}
