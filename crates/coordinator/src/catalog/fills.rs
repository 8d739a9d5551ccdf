//! Which indexes are being restored or copied at an epoch. `state/fills.rs` makes the changes.

use super::names::LATEST;
use super::{Catalog, Entry, Target};
use epochal_compat::Since;
use epochal_model::{
    Alias, Epoch, Error, ErrorKind, Fill, FillPhase, FillToken, Filling, Index, IndexId, Reservations,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A fill over a span of epochs. No read depends on its earlier tokens and phases, so only the latest are kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FillSpan {
    pub fill: Fill,
    pub began: Epoch,
    pub ended: Option<Epoch>,
    /// The names that it has ceased to reserve, each with the first epoch in which it did not. Backups of earlier epochs need them.
    pub released: Since<11, Vec<(String, Epoch)>>,
}

impl FillSpan {
    /// Ceases to reserve the chosen aliases. It remembers their names if it is given the epoch.
    pub fn release(&mut self, is_chosen: impl Fn(&Alias) -> bool, epoch: Option<Epoch>) {
        let chosen = self.fill.aliases.extract_if(.., |alias| is_chosen(alias));
        self.released.0.extend(chosen.filter_map(|alias| Some((alias.name, epoch?))));
    }

    fn reserved_at(&self, epoch: Epoch) -> Vec<String> {
        let released = self.released.0.iter().filter(|(_, until)| epoch < *until).map(|(name, _)| name);
        self.fill.aliases.iter().map(|alias| &alias.name).chain(released).cloned().collect()
    }
}

impl Entry {
    pub fn fills_at(&self, epoch: Epoch) -> impl Iterator<Item = &FillSpan> {
        let exists = move |span: &&FillSpan| span.began <= epoch && span.ended.is_none_or(|ended| epoch < ended);
        self.fills.0.iter().filter(exists).filter(move |_| self.exists_at(epoch))
    }
}

impl Catalog {
    /// Every fill at an epoch, with its index.
    pub fn fills_at(&self, epoch: Epoch) -> impl Iterator<Item = (&Fill, &Index)> {
        self.entries.iter().flat_map(move |entry| entry.fills_at(epoch).map(|span| (&span.fill, &*entry.index)))
    }

    /// The indexes that a restore or a copy had made by an epoch, and not completed.
    pub fn unfinished_at(&self, epoch: Epoch) -> BTreeSet<IndexId> {
        self.phases_at(epoch).filter(|&(_, phase, _)| phase != FillPhase::Replacing).map(|(id, ..)| id).collect()
    }

    /// Whether a fill has suspended the rules of a target's index, and the target is not a fill's own token.
    pub fn lacks_its_rules(&self, target: &Target) -> bool {
        self.phases_at(LATEST).any(|(id, phase, _)| id == target.index && phase.suspends_rules())
            && FillToken::parse(&target.name).is_none()
            && !epochal_model::Alias::is_of_a_restore(&target.name)
    }

    /// Whether an index is [closed](FillPhase::Closed) to clients' documents.
    pub fn bars_documents(&self, index: IndexId) -> bool {
        self.phases_at(LATEST).any(|(id, phase, _)| id == index && phase == FillPhase::Closed)
    }

    /// Whether an index is [hidden](FillPhase::Hidden) from clients at an epoch.
    pub fn hides(&self, index: IndexId, epoch: Epoch) -> bool {
        self.entry(index).is_some_and(|entry| entry.fills_at(epoch).any(|span| span.fill.phase == FillPhase::Hidden))
    }

    /// Whether clients' writes to a target are refused, because its index is hidden.
    pub fn bars_writes(&self, target: &Target) -> bool {
        self.hides(target.index, LATEST) && FillToken::parse(&target.name).is_none()
    }

    /// See [`EpochHead::being_filled`](epochal_model::EpochHead::being_filled).
    pub fn being_filled(&self, is_wanted: impl Fn(IndexId) -> bool) -> BTreeMap<IndexId, Filling> {
        let mut indexes = BTreeMap::<_, Filling>::new();
        for (id, phase, running_since) in self.phases_at(LATEST) {
            // An abandoned fill needs no deletions kept, but partitions must still refuse what its index would ignore.
            if is_wanted(id) && (running_since.is_some() || phase.suspends_rules()) {
                let filling = indexes.entry(id).or_default();
                filling.replaces_before =
                    running_since.filter(|_| phase == FillPhase::Replacing).max(filling.replaces_before);
                filling.suspends_rules |= phase.suspends_rules();
            }
        }
        indexes
    }

    /// Each fill's index and phase, and its first epoch unless it is abandoned.
    fn phases_at(&self, epoch: Epoch) -> impl Iterator<Item = (IndexId, FillPhase, Option<Epoch>)> {
        self.entries.iter().flat_map(move |entry| {
            entry.fills_at(epoch).map(|span| (entry.index.id, span.fill.phase, span.fill.token.and(Some(span.began))))
        })
    }

    /// The index that a name stands for, if that name is a fill's token.
    pub(super) fn entry_filled_as(&self, name: &str, epoch: Epoch) -> Option<&Entry> {
        let token = FillToken::parse(name)?;
        self.entries.iter().find(|entry| entry.fills_at(epoch).any(|span| span.fill.token == Some(token)))
    }

    /// The indexes whose fills have reserved a name for an alias.
    pub fn reserving(&self, name: &str) -> impl Iterator<Item = &Index> {
        let fills = self.fills_at(LATEST).filter(move |(fill, _)| fill.aliases.iter().any(|alias| alias.name == name));
        fills.map(|(_, index)| index)
    }

    /// The names that fills reserve, for each index that has any. Before cluster version 11, one that has ended since has forgotten its own.
    pub fn reservations_at(&self, epoch: Epoch) -> Reservations {
        let spans = self.entries.iter().flat_map(|entry| entry.fills_at(epoch).map(|span| (entry.index.id, span)));
        spans.map(|(id, span)| (id, span.reserved_at(epoch))).filter(|(_, names)| !names.is_empty()).collect()
    }

    /// Refuses a name that a fill has reserved for an alias, with an error of this kind.
    pub(crate) fn check_unreserved(&self, name: &str, kind: ErrorKind) -> Result<(), Error> {
        match self.reserving(name).next() {
            Some(index) => Err(kind.because(format!(
                "[{name}] is reserved as an alias of [{}], which is still being restored or copied; see GET /_epochal/fills",
                index.name
            ))),
            None => Ok(()),
        }
    }
}
