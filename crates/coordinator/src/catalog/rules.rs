//! The parts of a mapping that are replaced and not added to, at the older epochs that can still be read.

use super::{Catalog, Entry, Target};
use epochal_model::{Analyzers, Epoch, Index, IndexId, Schema, UnknownFields};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Those parts of a [`Schema`] as they were before a change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerRules {
    /// The epoch of the change.
    pub until: Epoch,
    unknown_fields: UnknownFields,
    unknown_fields_in: BTreeMap<String, UnknownFields>,
    templates: Vec<String>,
    meta: Option<String>,
    settings: BTreeMap<String, String>,
    /// Only if they changed then too, since they are large. Otherwise they were those of the next record that has any.
    analyzers: Option<Analyzers>,
}

impl FormerRules {
    /// Whether a mapping differs from an older one in more than that it has grown.
    pub fn are_needed(old: &Schema, new: &Schema) -> bool {
        let of_old_objects = new.unknown_fields_in.iter().filter(|(path, _)| old.objects.contains(path));
        (old.unknown_fields, &old.templates, &old.meta, &old.settings, &old.analyzers)
            != (new.unknown_fields, &new.templates, &new.meta, &new.settings, &new.analyzers)
            || !of_old_objects.eq(&old.unknown_fields_in)
    }

    pub fn weight(&self) -> usize {
        const WEIGHT_OF_A_PART: usize = 64;
        let settings = self.settings.iter().flat_map(|(name, value)| [name, value]);
        let parts = self.unknown_fields_in.keys().chain(&self.templates).chain(&self.meta).chain(settings);
        let of_analyzers = self.analyzers.as_ref().map_or(0, Analyzers::weight);
        parts.map(|part| WEIGHT_OF_A_PART + part.len()).sum::<usize>() + 4 * WEIGHT_OF_A_PART + of_analyzers
    }
}

impl Catalog {
    /// Whether its documents may hold fields that it passed over when they were written, and would add now.
    pub fn may_add_what_it_ignored(&self, target: &Target) -> bool {
        target.rules > 0 && self.entry(target.index).is_some_and(|entry| entry.index.schema.may_add_fields())
    }

    /// Whether a mapping has grown or got other rules after a recent epoch. Before version 7, only growth shows.
    pub fn has_changed_since(&self, id: IndexId, epoch: Epoch) -> bool {
        self.entry(id).is_some_and(|entry| {
            let has_new_rules = entry.former_rules.0.last().is_some_and(|rules| rules.until > epoch);
            has_new_rules || entry.index.schema.extent_at(epoch).is_some()
        })
    }

    /// Whether it has got other rules or settings, or an object whose keys need no fields of their own.
    pub(crate) fn may_have_made_room_since(&self, id: IndexId, epoch: Epoch) -> bool {
        self.entry(id).is_some_and(|entry| {
            let schema = &entry.index.schema;
            let before = schema.extent_at(epoch).unwrap_or(schema.extent());
            entry.former_rules.0.last().is_some_and(|rules| rules.until > epoch)
                || schema.fields.iter().skip(before.fields).any(|field| field.is_disabled() || field.flat)
                || schema.objects.iter().skip(before.objects).any(|path| schema.unknown_fields_in.contains_key(path))
        })
    }

    /// Gives an index the rules that it had at an epoch, in place of its latest.
    pub fn rewind_rules(&self, index: &mut Arc<Index>, epoch: Epoch) {
        let Some(entry) = self.entry(index.id) else { return };
        let mut later = entry.former_rules.0.iter().skip_while(|rules| rules.until <= epoch).peekable();
        let Some(rules) = later.peek() else { return };
        let schema = &mut Arc::make_mut(index).schema;
        schema.unknown_fields = rules.unknown_fields;
        schema.unknown_fields_in = rules.unknown_fields_in.clone();
        schema.templates = rules.templates.clone();
        schema.meta = rules.meta.clone();
        schema.settings = rules.settings.clone();
        if let Some(analyzers) = later.find_map(|rules| rules.analyzers.as_ref()) {
            schema.analyzers = analyzers.clone();
        }
    }
}

impl Entry {
    /// Keeps its present rules for the epochs before one in which it is to get a new mapping.
    pub fn keep_rules(&mut self, new: &Schema, until: Epoch) {
        let old = &self.index.schema;
        let former = &mut self.former_rules.0;
        if former.last().is_none_or(|last| last.until < until) {
            former.push(Arc::new(FormerRules {
                until,
                unknown_fields: old.unknown_fields,
                unknown_fields_in: old.unknown_fields_in.clone(),
                templates: old.templates.clone(),
                meta: old.meta.clone(),
                settings: old.settings.clone(),
                analyzers: None,
            }));
        }
        if let Some(last) = former.last_mut().filter(|_| new.analyzers != old.analyzers) {
            Arc::make_mut(last).analyzers.get_or_insert_with(|| old.analyzers.clone());
        }
    }

    /// Whether each of its former rules is still needed, by the recent epochs or by a pin.
    fn needed_rules(&self, horizon: Epoch, pinned: &BTreeSet<Epoch>) -> impl Iterator<Item = bool> {
        let mut since = Epoch(0);
        let mut analyzers_since = Epoch(0);
        self.former_rules.0.iter().map(move |rules| {
            let mut first = std::mem::replace(&mut since, rules.until);
            if rules.analyzers.is_some() {
                first = std::mem::replace(&mut analyzers_since, rules.until);
            }
            rules.until > horizon || pinned.range(first..rules.until).next().is_some()
        })
    }

    pub fn has_needless_rules(&self, horizon: Epoch, pinned: &BTreeSet<Epoch>) -> bool {
        self.needed_rules(horizon, pinned).any(|is_needed| !is_needed)
    }

    pub fn drop_needless_rules(&mut self, horizon: Epoch, pinned: &BTreeSet<Epoch>) {
        let mut needed = Vec::from_iter(self.needed_rules(horizon, pinned)).into_iter();
        self.former_rules.0.retain(|_| needed.next() == Some(true));
    }
}
