//! Where an index's postings are, now and at the older epochs that can still be read.

use super::{Catalog, Entry};
use epochal_model::{Epoch, Error, ErrorKind, Grouping, Index, IndexId, Placement, Seq, Split, Term, WordHash};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc};

/// An index's groups and splits as they were before a settlement or a switch of groups.
///
/// A new placement needs no such record. It speaks only of later versions, so it is as true of earlier epochs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FormerPlaces {
    /// The epoch of the change.
    until: Epoch,
    groups: Grouping,
    pub splits: Vec<Arc<Split>>,
}

impl Catalog {
    /// The groups and splits to search an index by at an epoch, unless its latest will do.
    pub fn former_places(&self, index: IndexId, epoch: Epoch) -> Option<(Grouping, &[Arc<Split>])> {
        let entry = self.entries.iter().find(|entry| entry.index.id == index)?;
        entry.former_places.iter().find(|it| epoch < it.until).map(|it| (it.groups, &it.splits[..]))
    }

    /// Whether some index is searched in these groups, at any epoch that can still be read.
    pub(crate) fn uses(&self, groups: Grouping) -> bool {
        let uses = |it: &Entry| it.index.groups == groups || it.former_places.iter().any(|it| it.groups == groups);
        self.entries.iter().any(uses)
    }

    pub(crate) fn switch_groups(&mut self, id: IndexId, to: Grouping, epoch: Epoch) -> Result<(), Error> {
        let entry = self.current_entry(id)?;
        if entry.index.regrouping.is_none_or(|regrouping| regrouping.to != to) {
            return Err(ErrorKind::IllegalArgument.because(format!("[{}] is not on its way to {to}", entry.index.name)));
        }
        let index = entry.move_postings(epoch);
        index.groups = to;
        index.regrouping = None;
        Ok(())
    }

    pub(crate) fn place_term(
        &mut self,
        id: IndexId,
        term: &Term,
        placement: Placement,
        may_mark: bool,
    ) -> Result<Arc<Index>, Error> {
        let Entry { index, .. } = self.current_entry(id)?;
        let pieces = &placement.pieces;
        if !index.can_place(term, 0) || pieces.is_empty() || pieces.iter().any(|&shard| shard >= index.shards) {
            return Err(ErrorKind::IllegalArgument.because(format!("{term:?} cannot be placed on {pieces:?} now")));
        }
        match may_mark {
            true => Arc::make_mut(index).edit_split(term, |split| split.place(placement)),
            false => Arc::make_mut(index).place_unmarked(term, placement),
        }
        Ok(index.clone())
    }

    pub(crate) fn mark_filter(&mut self, id: IndexId, term: &Term, from: Seq) -> Result<Arc<Index>, Error> {
        let Entry { index, .. } = self.current_entry(id)?;
        if !index.can_place(term, 0) {
            return Err(ErrorKind::IllegalArgument.because(format!("{term:?} cannot be marked now")));
        }
        Arc::make_mut(index).mark_filter(term, from);
        Ok(index.clone())
    }

    /// This needs no former place either, since a word that is no longer common is tested for only the bits that all
    /// have.
    pub(crate) fn set_common_words(
        &mut self,
        id: IndexId,
        words: BTreeSet<WordHash>,
        from: Seq,
    ) -> Result<Arc<Index>, Error> {
        let Entry { index, .. } = self.current_entry(id)?;
        Arc::make_mut(&mut Arc::make_mut(index).common_words).replace(from, words);
        Ok(index.clone())
    }

    pub(crate) fn settle_term(&mut self, id: IndexId, term: &Term, below: Seq, epoch: Epoch) -> Result<(), Error> {
        self.current_entry(id)?.move_postings(epoch).edit_split(term, |split| split.settle(below));
        Ok(())
    }

    fn current_entry(&mut self, id: IndexId) -> Result<&mut Entry, Error> {
        let entry = self.entries.iter_mut().find(|entry| entry.index.id == id && entry.deleted.is_none());
        entry.ok_or_else(|| Error::no_such_index(&format!("number {}", id.0)))
    }
}

impl Entry {
    /// Gives the index, for a change that is true only from this epoch on.
    fn move_postings(&mut self, until: Epoch) -> &mut Index {
        self.former_places.push(FormerPlaces { until, groups: self.index.groups, splits: self.index.splits.clone() });
        Arc::make_mut(&mut self.index)
    }

    /// Which of the former places neither the recent epochs nor any pin would be searched by, if any.
    pub fn needless_places(&self, horizon: Epoch, pinned: &BTreeSet<Epoch>) -> Option<usize> {
        let mut since = Epoch(0);
        self.former_places.iter().position(|&FormerPlaces { until, .. }| {
            until <= horizon && pinned.range(std::mem::replace(&mut since, until)..until).next().is_none()
        })
    }
}
