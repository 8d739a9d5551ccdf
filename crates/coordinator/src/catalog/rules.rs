//! The parts of a mapping that are replaced and not added to, at the older epochs that can still be read.

use super::{Catalog, Entry, Target};
use epochal_compat::Since;
use epochal_model::{Analyzers, Epoch, FieldId, FieldOption, Index, IndexId, MappingOptions, Schema, UnknownFields};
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
    /// They go with `analyzers`: if either changed, both are kept.
    options: Since<8, Options>,
}

/// The options of a mapping and of its fields that can change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Options {
    of_mapping: Box<MappingOptions>,
    of_fields: BTreeMap<FieldId, Vec<FieldOption>>,
}

impl Options {
    fn of(schema: &Schema) -> Options {
        let each = schema.iter().map(|(id, field)| (id, Vec::from_iter(field.search_options().cloned())));
        let of_fields = each.filter(|(_, options)| !options.is_empty()).collect();
        Options { of_mapping: schema.options.0.clone(), of_fields }
    }

    fn differ(old: &Schema, new: &Schema) -> bool {
        old.options != new.options
            || old.fields.iter().zip(&new.fields).any(|(old, new)| !old.search_options().eq(new.search_options()))
    }

    fn give_to(&self, schema: &mut Schema) {
        schema.options = Since(self.of_mapping.clone());
        for (id, field) in (0..).map(FieldId).zip(&mut schema.fields) {
            field.set_search_options(self.of_fields.get(&id).into_iter().flatten().cloned());
        }
    }
}

impl FormerRules {
    /// Whether a mapping differs from an older one in more than that it has grown.
    pub fn are_needed(old: &Schema, new: &Schema) -> bool {
        let of_old_objects = new.unknown_fields_in.iter().filter(|(path, _)| old.objects.contains(path));
        (old.unknown_fields, &old.templates, &old.meta, &old.settings, &old.analyzers)
            != (new.unknown_fields, &new.templates, &new.meta, &new.settings, &new.analyzers)
            || !of_old_objects.eq(&old.unknown_fields_in)
            || Options::differ(old, new)
    }

    pub fn weight(&self) -> usize {
        const WEIGHT_OF_A_PART: usize = 64;
        let settings = self.settings.iter().flat_map(|(name, value)| [name, value]);
        let parts = self.unknown_fields_in.keys().chain(&self.templates).chain(&self.meta).chain(settings);
        let of_analyzers = self.analyzers.as_ref().map_or(0, Analyzers::weight);
        parts.map(|part| WEIGHT_OF_A_PART + part.len()).sum::<usize>()
            + (4 + 2 * self.options.0.of_fields.len()) * WEIGHT_OF_A_PART
            + self.options.0.of_mapping.weight()
            + of_analyzers
    }
}

impl Catalog {
    /// Whether its documents may hold fields that it passed over when they were written, and would add now.
    pub fn may_add_what_it_ignored(&self, target: &Target) -> bool {
        self.entry(target.index)
            .is_some_and(|entry| target.rules > entry.other_rules.0 && entry.index.schema.may_add_fields())
    }

    /// Whether a mapping has grown or got other rules after a recent epoch.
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
        if let Some((analyzers, options)) = later.find_map(|rules| Some((rules.analyzers.as_ref()?, &rules.options.0)))
        {
            schema.analyzers = analyzers.clone();
            options.give_to(schema);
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
                options: Since::default(),
            }));
        }
        let have_changed = new.analyzers != old.analyzers || Options::differ(old, new);
        if let Some(last) = former.last_mut().filter(|last| have_changed && last.analyzers.is_none()) {
            let last = Arc::make_mut(last);
            last.analyzers = Some(old.analyzers.clone());
            last.options = Since(Options::of(old));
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
