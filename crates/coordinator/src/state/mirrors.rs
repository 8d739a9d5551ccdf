//! Keeps the destination of a live reindex a *mirror* of its source.
//!
//! It gets the settings that the source is given, and the fields that documents bring to that, and it gets no aliases. Gateways
//! refuse clients' writes to it, and other changes of the source's mapping. They go by the catalog, and the check of their
//! targets makes that safe.

use super::{Draft, State};
use crate::catalog::{Catalog, LATEST, Limits};
use crate::proposal::Outcome;
use epochal_model::{
    AliasChange, Epoch, Error, ErrorKind, Field, FieldKind, Index, IndexId, MappingChange, Schema, SettingsChange,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

impl State {
    /// Has whatever was decided by an earlier catalog for these indexes begin again.
    pub(super) fn outdate_targets(&mut self, indexes: &[IndexId]) {
        for entry in self.edit_catalog().entries.iter_mut().filter(|entry| indexes.contains(&entry.index.id)) {
            // An entry is sent to gateways again only if its index is a new value.
            entry.index = Arc::new(Index::clone(&entry.index));
            entry.rules += 1;
            entry.other_rules.0 += 1;
        }
    }

    /// Changes the settings of some indexes, and of their mirrors. A write block would stop the copying, so it waits for the switch.
    /// If that has overtaken the change, the copy gets all of it, and the source keeps the block that it was given.
    pub(super) fn change_mirrored_settings(
        &mut self,
        indexes: &[IndexId],
        change: &SettingsChange,
        limits: Limits,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        let successor =
            |&index: &IndexId| change.chosen_at.0.map_or(index, |epoch| self.catalog.successor(index, epoch));
        let mut others = Vec::from_iter(indexes.iter().copied().filter(|index| successor(index) != *index));
        let (indexes, mirrors) = (&Vec::from_iter(indexes.iter().map(successor)), self.mirrors());
        let mut without_source = mirrors.iter().filter(|(source, _)| !indexes.contains(source));
        if change.settings.get(Schema::CLOSED).is_some_and(Option::is_some)
            && let Some((_, &mirror)) = without_source.find(|(_, mirror)| indexes.contains(mirror))
        {
            return Err(ErrorKind::IllegalArgument.because(format!(
                "[{}] cannot be closed while a reindex with a switch fills it; see GET /_tasks",
                self.name_of(mirror)?
            )));
        }
        others.extend(indexes.iter().filter_map(|source| mirrors.get(source)));
        if others.is_empty() {
            return self.change_settings(indexes, change, limits, draft);
        }
        let mut carried = change.clone();
        carried.settings.retain(|name, _| !Schema::WRITE_BLOCKS.contains(&name.as_str()));
        let before = (self.catalog.clone(), draft.indexes.clone());
        self.change_settings(indexes, change, limits, draft)?;
        self.change_settings(&others, &carried, limits, draft).inspect_err(|_| (self.catalog, draft.indexes) = before)
    }

    /// Refuses to give a mirror an alias, which would lead clients to an index that lacks documents.
    pub(super) fn change_aliases_beside_mirrors(&mut self, changes: Vec<AliasChange>) -> Result<Outcome, Error> {
        let mirrors = BTreeSet::from_iter(self.mirrors().into_values());
        if !mirrors.is_empty() {
            let mut changed = Catalog::clone(&self.catalog);
            changed.change_aliases(changes.clone(), self.sealed)?;
            let [old, new] = [&*self.catalog, &changed].map(|catalog| {
                let of_mirrors = catalog.aliases_at(LATEST).filter(|(_, index)| mirrors.contains(index));
                BTreeSet::from_iter(of_mirrors.map(|(alias, index)| (index, &alias.name)))
            });
            if let Some(entry) = new.difference(&old).find_map(|&(index, _)| changed.entry(index)) {
                return Err(ErrorKind::IllegalArgument.because(format!(
                    "[{}] takes no aliases while a reindex with a switch fills it; see GET /_tasks",
                    entry.index.name
                )));
            }
        }
        self.change_aliases(changes)
    }

    /// Gives a mirror what it still lacks at its switch: the write blocks of its source, and this epoch's fields.
    pub(super) fn hand_over(&mut self, source: IndexId, mirror: IndexId, draft: &mut Draft) -> Result<(), Error> {
        self.carry_new_fields(draft);
        // Writes that were refused for the mirror's sake must not follow the switch in its epoch.
        self.outdate_targets(&[source, mirror]);
        let settings = self.catalog.entry(source).into_iter().flat_map(|entry| &entry.index.schema.settings);
        let blocks = settings.filter(|(name, value)| Schema::WRITE_BLOCKS.contains(&name.as_str()) && *value == "true");
        let settings = BTreeMap::from_iter(blocks.map(|(name, value)| (name.clone(), Some(value.clone()))));
        let change = SettingsChange { settings, ..SettingsChange::default() };
        self.change_settings(&[mirror], &change, Limits::Waived, draft).map(drop)
    }

    /// Gives each mirror the fields that its source has gained in this epoch.
    pub(super) fn carry_new_fields(&mut self, draft: &mut Draft) {
        for (source, mirror) in self.mirrors() {
            self.carry_fields(source, mirror, Epoch(self.sealed.0 - 1), draft);
        }
    }

    /// The mirror meets the documents in another order, and some of their versions never, so it might choose other types.
    pub(super) fn carry_fields(&mut self, source: IndexId, mirror: IndexId, after: Epoch, draft: &mut Draft) {
        let catalog = self.catalog.clone();
        let [Some(source), Some(mirror)] = [source, mirror].map(|id| catalog.current().find(|it| it.id == id)) else {
            return;
        };
        if let Some(change) = growth(&source.schema, after, &mirror.schema)
            && let Ok((target, _)) = catalog.target(&mirror.name)
        {
            // If the mirror has no room for them, the first document that needs one fails the task, and says why.
            let _ = self.remap(&target, change, Limits::Enforced, draft);
        }
    }
}

/// What a source has gained after an epoch, but for the paths on which its mirror has been given a say of its own.
fn growth(source: &Schema, after: Epoch, mirror: &Schema) -> Option<MappingChange> {
    let before = source.extent_at(after)?;
    let detection =
        |schema: &Schema| epochal_model::MappingOptions { source: Default::default(), ..(*schema.options.0).clone() };
    if source.templates != mirror.templates || detection(source) != detection(mirror) {
        return None;
    }
    let taken = BTreeSet::from_iter(mirror.fields.iter().map(|field| &field.path).chain(&mirror.objects));
    let mut objects = BTreeSet::from_iter(mirror.objects.iter().map(String::as_str));
    let is_open = |path: &String, objects: &BTreeSet<&str>| {
        !taken.contains(path)
            && path.rsplit_once('.').is_none_or(|(parent, _)| objects.contains(parent))
            && source.rule_for_unknown(path) == mirror.rule_for_unknown(path)
    };
    let mut change = MappingChange::default();
    for path in &source.objects[before.objects..] {
        if is_open(path, &objects) {
            objects.insert(path);
            change.objects.push(path.clone());
            change.nested.extend(source.nested.contains(path).then(|| path.clone()));
            change.unknown_fields_in.extend(source.unknown_fields_in.get(path).map(|&rule| (path.clone(), rule)));
        }
    }
    let fields = source.fields[before.fields..].iter();
    change.fields =
        fields.filter(|it| is_open(&it.path, &objects) && means_the_same(it, source, mirror)).cloned().collect();
    Some(change)
}

/// Whether the mirror's settings would give the same definition to a field, and to all others that share its value.
fn means_the_same(field: &Field, source: &Schema, mirror: &Schema) -> bool {
    let [defaults, others] = [source, mirror].map(|schema| {
        let is_default = |name: &str| {
            name != Schema::FIELDS_LIMIT && ["mapping.", "similarity."].iter().any(|it| name.starts_with(it))
        };
        schema.settings.iter().filter(move |(name, _)| is_default(name))
    });
    let has_analyzers = |field: &Field| {
        let is_keyword = field.kind == FieldKind::Keyword;
        let is_shared = |name: &str| {
            source.analyzers.pipeline(name, is_keyword).is_some()
                == mirror.analyzers.pipeline(name, is_keyword).is_some()
        };
        field.analyzer.as_deref().is_none_or(|name| is_shared(name) && is_shared("default_search"))
            && field.search_analyzer().is_none_or(is_shared)
    };
    defaults.eq(others) && source.fields.iter().filter(|other| other.path == field.path).all(has_analyzers)
}
