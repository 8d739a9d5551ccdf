//! Where hot terms' postings are, now and at the older epochs that can still be read.

use super::{Catalog, Entry};
use epochal_model::{Epoch, Error, ErrorKind, Index, IndexId, Placement, Seq, Split, Term};
use std::{collections::BTreeSet, sync::Arc};

/// An index's splits as they were before a settlement, with the epoch of that.
///
/// A new placement needs no such record. It speaks only of later versions, so it is as true of earlier epochs.
pub(crate) type FormerSplits = (Epoch, Vec<Arc<Split>>);

impl Catalog {
    /// The splits to search an index by at an epoch, unless its latest will do.
    pub fn former_splits(&self, index: IndexId, epoch: Epoch) -> Option<&[Arc<Split>]> {
        let entry = self.entries.iter().find(|entry| entry.index.id == index)?;
        entry.former_splits.iter().find(|(until, _)| epoch < *until).map(|(_, splits)| &splits[..])
    }

    pub(crate) fn place_term(&mut self, id: IndexId, term: &Term, placement: Placement) -> Result<Arc<Index>, Error> {
        let Entry { index, .. } = self.current_entry(id)?;
        let pieces = &placement.pieces;
        if !index.can_place(term, 0) || pieces.is_empty() || pieces.iter().any(|&shard| shard >= index.shards) {
            return Err(ErrorKind::IllegalArgument.because(format!("{term:?} cannot be placed on {pieces:?} now")));
        }
        Arc::make_mut(index).edit_split(term, |split| split.place(placement));
        Ok(index.clone())
    }

    pub(crate) fn settle_term(&mut self, id: IndexId, term: &Term, below: Seq, epoch: Epoch) -> Result<(), Error> {
        let Entry { index, former_splits, .. } = self.current_entry(id)?;
        former_splits.push((epoch, index.splits.clone()));
        Arc::make_mut(index).edit_split(term, |split| split.settle(below));
        Ok(())
    }

    fn current_entry(&mut self, id: IndexId) -> Result<&mut Entry, Error> {
        let entry = self.entries.iter_mut().find(|entry| entry.index.id == id && entry.deleted.is_none());
        entry.ok_or_else(|| Error::no_such_index(&format!("number {}", id.0)))
    }
}

impl Entry {
    /// The place of some former splits that neither the recent epochs nor any pin would be searched by.
    pub fn needless_splits(&self, horizon: Epoch, pinned: &BTreeSet<Epoch>) -> Option<usize> {
        let mut since = Epoch(0);
        self.former_splits.iter().position(|&(until, _)| {
            until <= horizon && pinned.range(std::mem::replace(&mut since, until)..until).next().is_none()
        })
    }
}
