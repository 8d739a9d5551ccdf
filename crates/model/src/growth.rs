//! How a mapping grows. Fields and objects are only ever appended, so each earlier mapping is a prefix of the latest.

use crate::{Analyzers, Epoch, Error, ErrorKind, Field, FieldKind, Pattern, Schema, UnknownFields};
use epochal_compat::Since;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How much of a [`Schema`] there was at some epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The number of fields.
    pub fields: usize,
    /// The number of objects.
    pub objects: usize,
    /// Set if the fields did not yet have the options that an upgrade has given them since, as by [`Field::give_present_rules`].
    pub has_old_rules: Since<7, bool>,
}

/// What to add to a mapping. Whatever it has already may be repeated, exactly.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MappingChange {
    /// Fields, each before its multi-fields.
    pub fields: Vec<Field>,
    /// Objects.
    pub objects: Vec<String>,
    /// Those of them that are nested.
    pub nested: Vec<String>,
    /// Replaces [`Schema::unknown_fields`].
    pub unknown_fields: Option<UnknownFields>,
    /// Sets some of [`Schema::unknown_fields_in`].
    pub unknown_fields_in: BTreeMap<String, UnknownFields>,
    /// Replaces [`Schema::templates`].
    pub templates: Option<Vec<String>>,
    /// Replaces [`Schema::meta`].
    pub meta: Option<String>,
    /// Sets some of [`Schema::settings`], or with `None` removes them.
    pub settings: BTreeMap<String, Option<String>>,
    /// Replaces [`Schema::analyzers`]. Those that a field is indexed with must stay as they are.
    pub analyzers: Option<Analyzers>,
    /// Replaces [`Schema::options`].
    pub options: Since<8, Option<Box<crate::MappingOptions>>>,
    /// Fields that are mapped already, and are to have these [`Field::search_options`]. See also [`Schema::recopied`].
    pub updated_fields: Since<8, Vec<Field>>,
}

impl MappingChange {
    /// Whether it sets a rule for unknown fields, the dynamic templates or `_meta`, even to what that is already.
    pub fn replaces_something(&self) -> bool {
        let sets_rule = self.unknown_fields.is_some() || !self.unknown_fields_in.is_empty();
        let sets_options = self.options.0.is_some() || !self.updated_fields.0.is_empty();
        sets_rule || sets_options || self.templates.is_some() || self.meta.is_some()
    }
}

/// What `PUT _settings` asks of each of its indexes, apart from `analysis`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SettingsChange {
    /// See [`MappingChange::settings`]. The name of one that is to be removed may be a pattern.
    pub settings: BTreeMap<String, Option<String>>,
    /// Whether the settings that an index has been given stay as they are.
    pub preserves_existing: bool,
    /// The epoch at which its names were resolved. It also reaches the copies that have taken their indexes' places since.
    pub chosen_at: Since<9, Option<Epoch>>,
}

impl SettingsChange {
    /// What it comes to for an index with this schema.
    pub fn of(&self, schema: &Schema) -> MappingChange {
        let mut settings = self.settings.clone();
        for (pattern, _) in self.settings.iter().filter(|(name, value)| value.is_none() && name.contains('*')) {
            let pattern = Pattern::new(pattern);
            for name in schema.settings.keys().filter(|name| pattern.fits(name) && *name != Schema::CLOSED) {
                settings.entry(name.clone()).or_default();
            }
        }
        settings.retain(|name, _| !(self.preserves_existing && schema.settings.contains_key(name)));
        MappingChange { settings, ..MappingChange::default() }
    }
}

impl Schema {
    /// Counts objects and multi-fields too, as OpenSearch's `total_fields` limit does.
    pub const MAX_FIELDS: usize = 1000;
    /// The setting that raises that.
    pub const FIELDS_LIMIT: &str = "mapping.total_fields.limit";
    /// As far as it can be raised. Every epoch carries the mappings of the indexes that it writes to.
    pub const MAX_RAISED_FIELDS: usize = 10_000;

    /// Any document can add a name, and every epoch carries the mappings of the indexes that it writes to.
    const MAX_NAME_BYTES: usize = 255;

    /// Every epoch carries these too.
    pub const MAX_SETTINGS: usize = 64;

    /// All of it.
    pub fn extent(&self) -> Extent {
        Extent { fields: self.fields.len(), objects: self.objects.len(), ..Extent::default() }
    }

    /// What there was of it at an epoch, unless that is all of it.
    #[inline]
    pub fn extent_at(&self, epoch: Epoch) -> Option<Extent> {
        self.growth.get(self.growth.partition_point(|&(grown, _)| grown <= epoch)).map(|&(_, before)| before)
    }

    /// Forgets the fields and objects beyond an extent.
    pub fn truncate(&mut self, extent: Extent) {
        self.fields.truncate(extent.fields);
        self.objects.truncate(extent.objects);
        self.nested.retain(|path| self.objects.contains(path));
        self.unknown_fields_in.retain(|path, _| self.objects.contains(path));
        if extent.has_old_rules.0 {
            self.fields.iter_mut().for_each(Field::forget_present_rules);
        }
    }

    /// The mapping after a change in an epoch.
    pub fn changed(&self, change: MappingChange, epoch: Epoch) -> Result<Schema, Error> {
        let mut schema = self.clone();
        if let Some(analyzers) = change.analyzers.filter(|analyzers| *analyzers != self.analyzers) {
            self.check_analyzers(&analyzers, &change.updated_fields.0)?;
            schema.analyzers = analyzers;
        }
        for (name, value) in change.settings {
            match value {
                Some(value) => schema.settings.insert(name, value),
                None => schema.settings.remove(&name),
            };
        }
        Schema::check_settings(schema.settings.len())?;
        if schema.settings != self.settings {
            self.check_similarities_stay(&schema)?;
        }
        if schema.leniency() != self.leniency() {
            schema.follow_leniency(self)?;
        }
        let limit = schema.max_fields();
        for object in change.objects.into_iter().filter(|object| !self.objects.contains(object)) {
            schema.check_room_within(limit, &object)?;
            schema.objects.push(object);
        }
        for path in change.nested.into_iter().filter(|path| !self.nested.contains(path)) {
            if self.objects.contains(&path) {
                let reason = format!("cannot change object mapping of [{path}] from non-nested to nested");
                return Err(ErrorKind::IllegalArgument.because(reason));
            }
            schema.add_nested(path)?;
        }
        for field in change.fields {
            match self.find(&field.name) {
                Some((_, known)) if known.is_defined_as(&field) => {}
                // A text keeps the prefixes that it was made with. Its documents so far would be missing from any others.
                _ if field.text_of_word_prefixes().is_some_and(|text| self.find(text).is_some()) => {}
                Some(_) => {
                    return Err(ErrorKind::IllegalArgument.because(format!(
                        "mapper [{}] cannot be changed: its type and parameters are fixed once it is mapped",
                        field.name
                    )));
                }
                None => {
                    schema.check_room_within(limit, &field.name)?;
                    schema.fields.push(field);
                }
            }
        }
        for field in change.updated_fields.0 {
            match self.find(&field.name).filter(|(_, known)| known.is_indexed_as(&field)) {
                Some((id, _)) => schema.fields[usize::from(id.0)].set_search_options(field.search_options().cloned()),
                None => return Err(ErrorKind::IllegalArgument.because(format!("mapper [{}] has changed", field.name))),
            }
        }
        schema.options.0 = change.options.0.unwrap_or(schema.options.0);
        if schema.extent() != self.extent() {
            schema.growth.push((epoch, self.extent()));
        }
        schema.unknown_fields = change.unknown_fields.unwrap_or(schema.unknown_fields);
        schema.unknown_fields_in.extend(change.unknown_fields_in);
        schema.templates = change.templates.unwrap_or(schema.templates);
        schema.meta = change.meta.or(schema.meta);
        Ok(schema)
    }

    /// The mapping with the `copy_to` that a change gives its fields, if any is new. No document may have been written with it
    /// yet, since a version's postings are removed by making them again.
    pub fn recopied(&self, change: &MappingChange) -> Option<Schema> {
        let mut recopied = None;
        for field in &change.updated_fields.0 {
            if let Some((id, known)) =
                self.find(&field.name).filter(|(_, it)| !it.copy_targets().eq(field.copy_targets()))
            {
                recopied.get_or_insert_with(|| self.clone()).fields[usize::from(id.0)] = known.copying_as(field);
            }
        }
        recopied
    }

    /// Refuses analyzers that would make other words of stored documents, whose postings could then never be removed, or
    /// that lack one which a field is searched with once some are `updated`.
    fn check_analyzers(&self, new: &Analyzers, updated: &[Field]) -> Result<(), Error> {
        let updated = BTreeMap::from_iter(updated.iter().map(|field| (&field.name, field)));
        let is_keyword = |field: &Field| field.kind == FieldKind::Keyword;
        let default = |field: &Field| (field.kind == FieldKind::Text).then_some("default");
        let mut checked = BTreeSet::new();
        for field in &self.fields {
            let refuse = |what: String| {
                Err(ErrorKind::IllegalArgument
                    .because(format!("[analysis] cannot be changed so: [{}] {what}", field.name)))
            };
            if let Some(name) = field.analyzer.as_deref().or(default(field))
                && checked.insert((name, is_keyword(field)))
                && self.analyzers.pipeline(name, is_keyword(field)) != new.pipeline(name, is_keyword(field))
            {
                return refuse(format!(
                    "is indexed with [{name}]; put what is new in a [search_analyzer], or reindex into a new index"
                ));
            }
            let is_gone =
                |name: &&str| self.analyzers.pipeline(name, false).is_some() && new.pipeline(name, false).is_none();
            if let Some(name) = updated.get(&field.name).unwrap_or(&field).search_analyzer().filter(is_gone) {
                return refuse(format!("is searched with [{name}]"));
            }
        }
        Ok(())
    }

    /// Whether its rules let any unknown field in.
    pub fn may_add_fields(&self) -> bool {
        let mut rules = self.unknown_fields_in.values().chain([&self.unknown_fields]);
        rules.any(|rule| !matches!(rule, UnknownFields::Refuse | UnknownFields::Ignore))
    }

    /// Whether a value that an older mapping would have passed over is now copied to a field that is yet to be added.
    pub fn copies_further_than(&self, old: &Schema) -> bool {
        let paths = BTreeSet::from_iter(self.fields.iter().map(|field| field.path.as_str()));
        self.fields[old.fields.len()..].iter().any(|field| {
            field.copy_targets().any(|target| !paths.contains(target))
                && old.rule_for_unknown(&field.path) != UnknownFields::Add
        })
    }

    /// Whether a change may alter what becomes of unknown fields, or the analyzers. It is cheap, and errs towards yes.
    pub fn may_get_new_rules(&self, change: &MappingChange) -> bool {
        let copies = |field: &Field| {
            field.copy_targets().next().is_some() && self.rule_for_unknown(&field.path) != UnknownFields::Add
        };
        change.unknown_fields.is_some_and(|rule| rule != self.unknown_fields)
            || change.unknown_fields_in.iter().any(|(path, rule)| self.unknown_fields_in.get(path) != Some(rule))
            || change.templates.as_ref().is_some_and(|templates| *templates != self.templates)
            || change.analyzers.as_ref().is_some_and(|analyzers| *analyzers != self.analyzers)
            || change.options.0.is_some()
            || change.fields.iter().any(copies)
            || self.is_opened_by(change)
    }

    /// Whether a change may let templates at the inside of an object that this mapping passes over.
    pub fn is_opened_by(&self, change: &MappingChange) -> bool {
        use UnknownFields::{TemplateOrIgnore, TemplateOrRefuse};
        let is_templated = |path: &str| matches!(self.rule_for_unknown(path), TemplateOrIgnore | TemplateOrRefuse);
        change.objects.iter().any(|path| is_templated(path) && !self.objects.contains(path))
    }

    /// Makes one of its objects nested. No document may have been written with it yet.
    pub fn add_nested(&mut self, path: String) -> Result<(), Error> {
        if self.nested.len() == Schema::MAX_NESTED {
            let reason = format!("the limit of nested fields [{}] has been exceeded", Schema::MAX_NESTED);
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
        self.nested.push(path);
        Ok(())
    }

    /// Whether nothing in it depends on an analyzer.
    pub fn is_blank(&self) -> bool {
        self.fields.is_empty() && self.templates.is_empty()
    }

    /// Checks that it could keep so many settings.
    pub fn check_settings(count: usize) -> Result<(), Error> {
        if count > Schema::MAX_SETTINGS {
            let reason = format!("an index keeps at most {} settings", Schema::MAX_SETTINGS);
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
        Ok(())
    }

    /// Checks that it can take one more field or object, of this name.
    pub fn check_room(&self, name: &str) -> Result<(), Error> {
        self.check_room_within(self.max_fields(), name)
    }

    /// The settings that let no document change, if they are true.
    pub const WRITE_BLOCKS: [&str; 3] = ["blocks.write", Schema::READ_ONLY, "blocks.read_only_allow_delete"];
    /// The one of those that also keeps an index from being deleted, and its definition from changing.
    pub const READ_ONLY: &str = "blocks.read_only";

    /// Those that it has.
    pub fn write_blocks(&self) -> Vec<String> {
        let has = |name: &&str| self.settings.get(*name).is_some_and(|value| value == "true");
        Schema::WRITE_BLOCKS.into_iter().filter(has).map(String::from).collect()
    }

    /// One of those that it has.
    #[inline]
    pub fn write_block(&self) -> Option<&'static str> {
        Schema::WRITE_BLOCKS.into_iter().find(|name| self.settings.get(*name).is_some_and(|value| value == "true"))
    }

    /// Whether it has [`Schema::READ_ONLY`].
    pub fn is_read_only(&self) -> bool {
        self.settings.get(Schema::READ_ONLY).is_some_and(|value| value == "true")
    }

    /// The setting that a closed index has, as in OpenSearch. Clients change it only by `_close` and `_open`.
    pub const CLOSED: &str = "verified_before_close";

    /// Whether clients may neither read nor write its documents.
    pub fn is_closed(&self) -> bool {
        self.settings.contains_key(Schema::CLOSED)
    }

    /// How many fields and objects it may have.
    pub fn max_fields(&self) -> usize {
        let given = self.settings.get(Schema::FIELDS_LIMIT).and_then(|limit| limit.parse().ok());
        given.unwrap_or(0).clamp(Schema::MAX_FIELDS, Schema::MAX_RAISED_FIELDS)
    }

    fn check_room_within(&self, limit: usize, name: &str) -> Result<(), Error> {
        let problem = if name.len() > Schema::MAX_NAME_BYTES {
            format!("a field's name has {} bytes, and the limit is [{}]", name.len(), Schema::MAX_NAME_BYTES)
        } else if self.find(name).is_some() || self.objects.iter().any(|object| object == name) {
            format!("[{name}] is defined twice, or as both a field and an object")
        } else if self.fields.len() + self.objects.len() >= limit {
            format!("the limit of total fields [{limit}] has been exceeded")
        } else {
            return Ok(());
        };
        Err(ErrorKind::IllegalArgument.because(problem))
    }
}

#[test]
fn each_epoch_has_the_mapping_that_it_ended_with() {
    let add = |name: &str| MappingChange { objects: vec!["a".into(), name.into()], ..MappingChange::default() };
    let mut schema = Schema::default();
    for (name, epoch) in [("b", 3), ("c", 5), ("d", 5), ("d", 7)] {
        schema = schema.changed(add(name), Epoch(epoch)).unwrap();
    }
    let objects = |epoch| schema.extent_at(Epoch(epoch)).map(|extent| extent.objects);
    assert_eq!([2, 3, 4, 5, 6].map(objects), [Some(0), Some(2), Some(2), None, None]);
}
