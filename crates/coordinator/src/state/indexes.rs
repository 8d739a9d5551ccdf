//! Changes to indexes, their mappings, their aliases and the placements of their hot terms.
//!
//! What is deleted or replaced stays in the catalog for as long as a read may still name an epoch that had it: until
//! the horizon has passed it and no pin keeps it.

use super::{Draft, State};
use crate::catalog::{Catalog, Entry, FormerRules, Limits, Link, OWN_WEIGHT, Target, is_readable};
use crate::proposal::Outcome;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{
    Alias, AliasChange, Epoch, Error, ErrorKind, Index, IndexId, MappingChange, Placement, Schema, Seq, SettingsChange,
    Sharding, Term, WordHash,
};
use std::{collections::BTreeSet, sync::Arc};

impl State {
    pub(super) fn create_index(
        &mut self,
        name: String,
        sharding: Sharding,
        mut schema: Schema,
        aliases: Vec<Alias>,
        limits: Limits,
    ) -> Result<Outcome, Error> {
        if self.catalog.current().any(|index| index.name == name) {
            return Err(ErrorKind::IndexExists.because(format!("index [{name}] already exists")));
        }
        if self.catalog.is_alias(&name) {
            return Err(
                ErrorKind::BadIndexName.because(format!("Invalid index name [{name}], already exists as alias"))
            );
        }
        self.catalog.check_unreserved(&name, ErrorKind::BadIndexName)?;
        // A backup may be of a cluster that has kept more indexes from its first version. And those of a restore that
        // is begun again count for some seconds after they were deleted.
        self.catalog.check_room_for_index(limits, 0)?;
        schema.fields.iter_mut().for_each(|it| it.give_rules_of_new_field(self.roster.cluster_version));
        self.check_room_to_grow(0, schema.weight(), limits)?;
        let aliases = aliases.into_iter().map(|alias| AliasChange::Add(name.clone(), alias)).collect();
        let mut catalog = Catalog::clone(&self.catalog);
        let index = self.new_index(IndexId(self.last_index + 1), name, sharding, schema);
        catalog.entries.push(Entry::new(index, self.sealed));
        catalog.change_aliases(aliases, self.sealed)?;
        self.last_index += 1;
        self.replace_catalog(catalog);
        if let first @ 1.. = self.first_seq() {
            self.raise_seqs(IndexId(self.last_index), first);
        }
        Ok(Outcome::Done)
    }

    pub(super) fn new_index(&self, id: IndexId, name: String, sharding: Sharding, schema: Schema) -> Arc<Index> {
        let (Sharding { shards, splits_hot_terms }, groups) = (sharding, self.groups_of_new_indexes());
        let (regrouping, splits, common_words) = Default::default();
        let keeps_words_together = Since(self.roster.cluster_version >= ClusterVersion::V10);
        Arc::new(Index {
            id,
            name,
            shards,
            groups,
            regrouping,
            schema,
            splits,
            common_words,
            splits_hot_terms,
            keeps_words_together,
        })
    }

    /// Carries out a request to change mappings, and notes which of them it has changed.
    pub(super) fn remap_on_request(
        &mut self,
        remap: impl FnOnce(&mut State) -> Result<Outcome, Error>,
    ) -> Result<Outcome, Error> {
        let before = Vec::from_iter(self.catalog.entries.iter().map(|entry| entry.index.clone()));
        let outcome = remap(self);
        for (place, old) in before.iter().enumerate() {
            if !Arc::ptr_eq(old, &self.catalog.entries[place].index) {
                self.edit_catalog().entries[place].remapped = Since(self.sealed);
            }
        }
        outcome
    }

    pub(super) fn remap(
        &mut self,
        target: &Target,
        change: MappingChange,
        limits: Limits,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        let Some((_, old)) = self.catalog.target(&target.name).ok().filter(|(now, _)| now == target) else {
            return Ok(Outcome::Outdated);
        };
        let epoch = self.sealed;
        let old = old.clone();
        let recopied = old.schema.recopied(&change).filter(|_| self.roster.cluster_version >= ClusterVersion::V11);
        if recopied.is_some() && self.has_had_writes(old.id, draft) {
            return Err(ErrorKind::IllegalArgument.because(format!(
                "a field's [copy_to] cannot be changed once [{}] has been written to; reindex into a new index",
                old.name
            )));
        }
        let mut schema = recopied.as_ref().unwrap_or(&old.schema).changed(change, epoch)?;
        schema.fields[old.schema.fields.len()..]
            .iter_mut()
            .for_each(|it| it.give_rules_of_new_field(self.roster.cluster_version));
        if schema == old.schema {
            return Ok(Outcome::Done);
        }
        self.check_room_to_grow(old.schema.weight(), schema.weight(), limits)?;
        if limits == Limits::Enforced && FormerRules::are_needed(&old.schema, &schema) {
            self.catalog.check_room_for_former()?;
        }
        self.replace_schema(&old, schema, draft);
        Ok(Outcome::Done)
    }

    /// Those of this epoch count too.
    pub(super) fn has_had_writes(&self, index: IndexId, draft: &Draft) -> bool {
        // A promotion raises the seqs of the indexes that it finds to those with which later ones begin.
        let promotion = self.catalog.replication.0.following.as_ref().and_then(|following| following.promotion);
        let is_later = promotion.zip(self.catalog.entry(index)).is_some_and(|(it, entry)| entry.created > it.epoch);
        let first = if is_later { self.first_seq() } else { 0 };
        self.next_seqs.get(&index).is_some_and(|&next| next > first) || draft.shares.iter().any(|it| it.index == index)
    }

    pub(super) fn replace_schema(&mut self, old: &Index, schema: Schema, draft: &mut Draft) {
        let (epoch, keeps_rules) = (self.sealed, FormerRules::are_needed(&old.schema, &schema));
        let limits_of = |schema: &Schema| {
            [Schema::NESTED_OBJECTS_LIMIT, Schema::DOCUMENT_COST_LIMIT].map(|it| schema.settings.get(it).cloned())
        };
        // What is under way must begin again for these too.
        let has_other_rules = schema.analyzers != old.schema.analyzers
            || schema.write_block() != old.schema.write_block()
            || schema.is_closed() != old.schema.is_closed()
            || schema.leniency() != old.schema.leniency()
            || schema
                .fields
                .iter()
                .zip(&old.schema.fields)
                .any(|(new, old)| !new.copy_targets().eq(old.copy_targets()))
            || self.roster.cluster_version >= ClusterVersion::V11 && limits_of(&schema) != limits_of(&old.schema);
        let has_new_rules = schema.unknown_fields != old.schema.unknown_fields
            || schema.unknown_fields_in != old.schema.unknown_fields_in
            || schema.templates != old.schema.templates
            || schema.options != old.schema.options
            || schema.copies_further_than(&old.schema);
        let index = Arc::new(Index { schema, ..old.clone() });
        for entry in self.edit_catalog().entries.iter_mut().filter(|entry| entry.index.id == index.id) {
            if keeps_rules {
                entry.keep_rules(&index.schema, epoch);
            }
            entry.index = index.clone();
            entry.rules += u64::from(has_new_rules) + u64::from(has_other_rules);
            entry.other_rules.0 += u64::from(has_other_rules);
        }
        // A version's epoch must tell which fields it was indexed with, so the epoch's earlier batches get them too.
        draft.indexes.entry(index.id).and_modify(|written| *written = index);
    }

    fn check_room_to_grow(&self, before: usize, after: usize, limits: Limits) -> Result<(), Error> {
        if limits == Limits::Waived || after <= before.max(OWN_WEIGHT) {
            return Ok(());
        }
        self.catalog.room().take(before, after)?;
        self.catalog.check_room_for_former()
    }

    pub(super) fn change_settings(
        &mut self,
        ids: &[IndexId],
        change: &SettingsChange,
        limits: Limits,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        let catalog = self.catalog.clone();
        let ids = BTreeSet::from_iter(ids);
        let chosen = catalog.current().filter(|index| ids.contains(&index.id));
        self.remap_together(chosen.map(|index| (index.name.clone(), change.of(&index.schema))), limits, draft)
    }

    pub(super) fn remap_all(
        &mut self,
        changes: Vec<(Target, MappingChange)>,
        limits: Limits,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        if !changes.iter().all(|(target, _)| self.catalog.holds(target)) {
            return Ok(Outcome::Outdated);
        }
        self.remap_together(changes.into_iter().map(|(target, change)| (target.name, change)), limits, draft)
    }

    /// Changes all of these indexes, which must exist, or none.
    fn remap_together(
        &mut self,
        changes: impl Iterator<Item = (String, MappingChange)>,
        limits: Limits,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        let (catalog, written) = (self.catalog.clone(), draft.indexes.clone());
        // The catalog is weighed once, and not for each of its indexes.
        let is_limited = limits == Limits::Enforced;
        let mut room = catalog.room();
        if is_limited {
            catalog.check_room_for_former()?;
        }
        for (name, change) in changes {
            let (target, index) = catalog.target(&name)?;
            // An object that a document brings needs no such care, since any other document would have brought it too.
            let is_opened = index.schema.is_opened_by(&change);
            let changed = self.remap(&target, change, Limits::Waived, draft).and_then(|_| {
                let Some(entry) = self.catalog.entry(index.id).filter(|_| is_limited) else { return Ok(()) };
                room.take(index.schema.weight(), entry.index.schema.weight())
            });
            if let Err(error) = changed {
                (self.catalog, draft.indexes) = (catalog.clone(), written);
                return Err(error.kind.because(format!("index [{}]: {error}", index.name)));
            }
            if is_opened {
                let entries = self.edit_catalog().entries.iter_mut();
                entries.filter(|entry| entry.index.id == index.id).for_each(|entry| entry.rules += 1);
            }
        }
        Ok(Outcome::Done)
    }

    pub(super) fn place_term(
        &mut self,
        id: IndexId,
        term: &Term,
        pieces: Vec<u32>,
        may_mark: bool,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        // This epoch's seqs are yet to be allotted, so the placement holds for its earlier batches too.
        let from = self.next_seqs.get(&id).copied().unwrap_or(0);
        let placement = Placement { from, pieces };
        self.catalog.check_room_to_place(id, term, &placement)?;
        let index = self.edit_catalog().place_term(id, term, placement, may_mark)?;
        draft.indexes.entry(id).and_modify(|written| *written = index);
        Ok(Outcome::Done)
    }

    pub(super) fn mark_filter(&mut self, id: IndexId, term: &Term, draft: &mut Draft) -> Result<Outcome, Error> {
        let from = self.next_seqs.get(&id).copied().unwrap_or(0);
        // It places no piece, but may make a split.
        self.catalog.check_room_to_place(id, term, &Placement { from, pieces: Vec::new() })?;
        let index = self.edit_catalog().mark_filter(id, term, from)?;
        draft.indexes.entry(id).and_modify(|written| *written = index);
        Ok(Outcome::Done)
    }

    pub(super) fn set_common_words(
        &mut self,
        id: IndexId,
        words: BTreeSet<WordHash>,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        let from = self.next_seqs.get(&id).copied().unwrap_or(0);
        self.catalog.check_room_for_words(id, words.len())?;
        let index = self.edit_catalog().set_common_words(id, words, from)?;
        draft.indexes.entry(id).and_modify(|written| *written = index);
        Ok(Outcome::Done)
    }

    pub(super) fn settle_term(&mut self, id: IndexId, term: &Term, below: Seq) -> Result<Outcome, Error> {
        self.catalog.check_room_to_settle()?;
        let epoch = self.sealed;
        self.edit_catalog().settle_term(id, term, below, epoch)?;
        Ok(Outcome::Done)
    }

    pub(super) fn change_aliases(&mut self, changes: Vec<AliasChange>) -> Result<Outcome, Error> {
        let mut catalog = Catalog::clone(&self.catalog);
        catalog.change_aliases(changes, self.sealed)?;
        self.replace_catalog(catalog);
        self.close_pins_of_deleted_indexes();
        Ok(Outcome::Done)
    }

    pub(super) fn close_pins_of_deleted_indexes(&mut self) {
        let catalog = self.catalog.clone();
        let is_gone = |id| !catalog.current().any(|index| index.id == id);
        // A follower deletes all of its indexes when it loads again, so its pins outlive them.
        let is_own = |info: &&crate::PinInfo| info.shown_epoch() == info.pin.epoch;
        for info in catalog.pins.iter().filter(is_own).filter(|info| info.index.is_some_and(is_gone)) {
            self.close_pin(info.pin);
        }
    }

    pub(super) fn drop_unreadable_aliases(&mut self, pinned: &BTreeSet<Epoch>) {
        let horizon = self.horizon;
        let readable = |link: &Link| is_readable(link.added, link.removed, horizon, pinned);
        if !self.catalog.links.iter().all(readable) {
            self.prune_catalog().links.retain(readable);
        }
    }

    pub(super) fn drop_unreadable_places(&mut self, pinned: &BTreeSet<Epoch>) {
        for entry in 0..self.catalog.entries.len() {
            while let Some(place) = self.catalog.entries[entry].needless_places(self.horizon, pinned) {
                self.prune_catalog().entries[entry].former_places.remove(place);
            }
        }
    }

    pub(super) fn drop_unreadable_rules(&mut self, pinned: &BTreeSet<Epoch>) {
        let horizon = self.horizon;
        if self.catalog.entries.iter().any(|entry| entry.has_needless_rules(horizon, pinned)) {
            self.prune_catalog().entries.iter_mut().for_each(|entry| entry.drop_needless_rules(horizon, pinned));
        }
    }

    pub(super) fn drop_unreadable_indexes(&mut self) -> Vec<IndexId> {
        let keeps = |pin, index| self.kept_by_pins.0.get(pin).is_none_or(|kept| kept.contains(&index));
        let unreadable = |entry: &&Entry| {
            entry.deleted.is_some_and(|deleted| deleted <= self.horizon)
                && !self.pin_deadlines.keys().any(|pin| entry.exists_at(pin.epoch) && keeps(pin, entry.index.id))
                && !self.catalog.synced_epochs().any(|epoch| entry.exists_at(epoch))
        };
        let dropped: Vec<IndexId> = self.catalog.entries.iter().filter(unreadable).map(|e| e.index.id).collect();
        for id in &dropped {
            // Each edit raises the catalog's version, which members of the last release must count alike.
            // Its links stay, since a pin that does not keep the index still needs to know what each alias stood for.
            self.prune_catalog().entries.retain(|entry| entry.index.id != *id);
            self.next_seqs.remove(id);
        }
        dropped
    }

    fn replace_catalog(&mut self, catalog: Catalog) {
        self.catalog = Arc::new(Catalog { version: catalog.version + 1, ..catalog });
    }

    /// For forgetting what no epoch from the horizon on needs.
    pub(super) fn prune_catalog(&mut self) -> &mut Catalog {
        Arc::make_mut(&mut self.catalog).complete_from = self.horizon;
        self.edit_catalog()
    }
}
