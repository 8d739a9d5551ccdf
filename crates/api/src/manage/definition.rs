//! What an index is created with: its settings, mappings and aliases.

use super::settings::{self, Changes, Flat};
use super::{alias_definitions, common_filters, idle_options};
use crate::warnings::Warnings;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_model::{Alias, AnalysisRules, Schema, Sharding, TemplateKind, Term, check_alias_name};
use epochal_platform::in_proportion_to;
use epochal_source::Obstacles;
use serde_json::{Map, Value as Json, json};
use std::collections::BTreeSet;

const MAX_SHARDS: u64 = 1024;
/// A large cluster has more groups than this, and fewer shards would leave some of them idle.
const FEW_SHARDS: u64 = 16;

/// A definition whose parts have not been read yet.
#[derive(Clone, Default)]
pub struct Draft {
    pub settings: Flat,
    pub mappings: Option<Json>,
    pub aliases: Vec<Alias>,
    /// It comes from a backup, so it was accepted once.
    pub is_restored: bool,
    /// It is from a template that was stored before routings, `index_prefixes` and `index_options` were read, and that
    /// would be refused with them.
    pub is_from_old_template: bool,
    /// Those that its template is read by.
    pub rules: Option<AnalysisRules>,
    /// The index that it is a copy of, whose faults an earlier release may have taken.
    pub original: Option<std::sync::Arc<epochal_model::Index>>,
}

pub struct Definition {
    pub sharding: Sharding,
    pub schema: Schema,
    pub aliases: Vec<Alias>,
    pub common_filters: Vec<Term>,
}

impl Draft {
    pub fn take(body: &mut Object) -> Result<Draft> {
        Ok(Draft {
            settings: body.read("settings", settings::flatten)?.unwrap_or_default(),
            mappings: body.take("mappings"),
            aliases: body.read("aliases", alias_definitions::parse_all)?.unwrap_or_default(),
            is_restored: false,
            is_from_old_template: false,
            rules: None,
            original: None,
        })
    }

    /// Refuses what only earlier releases took.
    pub fn check_as_new(&self) -> Result<()> {
        self.mappings.as_ref().map_or(Ok(()), idle_options::check)
    }

    /// Adds what a template says, where this says nothing.
    pub fn fill_from(&mut self, mut template: Draft, kind: TemplateKind) -> Result<()> {
        template.settings.append(&mut self.settings);
        self.settings = template.settings;
        self.rules = template.rules;
        template.aliases.retain(|alias| self.aliases.iter().all(|own| own.name != alias.name));
        self.aliases.append(&mut template.aliases);
        if let Some(mappings) = template.mappings {
            fill_object(
                self.mappings.get_or_insert_with(|| json!({})),
                mappings,
                kind,
                kind == TemplateKind::Composable,
            )?;
        }
        Ok(())
    }

    /// Drops from an index's definition what its copy defines anew or resets, so that none of that is filled in.
    pub fn give_way_to(&mut self, copy: &mut Draft) -> Result<()> {
        let nulls = copy.settings.iter().filter(|(_, value)| value.is_null()).map(|(name, _)| name.as_str());
        let nulls = BTreeSet::from_iter(nulls);
        Schema::check_settings(nulls.iter().filter(|name| name.contains('*')).count())?;
        settings::reset(&mut self.settings, &nulls);
        copy.settings.retain(|_, value| !value.is_null());
        let named =
            copy.settings.keys().filter(|name| name.starts_with("analysis.") || name.starts_with("similarity."));
        let items = named.filter_map(|name| name.strip_suffix(".type").or_else(|| name.strip_suffix(".tokenizer")));
        let items = BTreeSet::from_iter(items);
        self.settings.retain(|name, _| name.rsplit_once('.').is_none_or(|(item, _)| !items.contains(item)));
        if let Some((old, new)) = self.mappings.as_mut().zip(copy.mappings.as_mut()) {
            if let Json::Object(old) = old {
                old.retain(|parameter, _| parameter == "properties" || new.get(parameter).is_none());
            }
            drop_replaced(old, new);
        }
        let mut names = self.settings.keys().chain(copy.settings.keys());
        if !names.any(|name| name.starts_with("analysis.analyzer.default_search.")) {
            self.mappings.iter_mut().for_each(forget_default_search);
        }
        Ok(())
    }

    pub fn finish(self, copies: usize, mut rules: AnalysisRules, warnings: &Warnings) -> Result<Definition> {
        let Draft {
            mut settings,
            mappings,
            mut aliases,
            is_restored,
            is_from_old_template,
            rules: inherited,
            original,
        } = self;
        alias_definitions::drop_routings(aliases.iter_mut().filter(|_| is_from_old_template), warnings);
        // It could not be filled otherwise.
        settings.retain(|name, _| !(is_restored && Schema::WRITE_BLOCKS.contains(&name.as_str())));
        let shows_what_is_asked = rules >= AnalysisRules::V11;
        if shows_what_is_asked {
            settings::note_asked_numbers(&mut settings, copies);
        }
        let mut sharding = Sharding::default();
        if let Some(shards) = settings.remove("number_of_shards") {
            sharding.shards = shards_for(json::count("number_of_shards", shards)?, warnings)?;
        }
        if let Some(splits) = settings.remove("split_hot_terms") {
            sharding.splits_hot_terms = json::flag("split_hot_terms", splits)?;
        }
        let filters =
            settings.remove("common_filters").map_or(Ok(Vec::new()), |it| json::strings("common_filters", it))?;
        // An operator may make an index by hand from its definition in a backup.
        if is_restored && inherited.is_none() || settings.contains_key(settings::ANALYSIS_RULES) {
            rules = settings::restored_rules(settings.remove(settings::ANALYSIS_RULES), rules)?;
        } else {
            rules = inherited.unwrap_or(rules);
        }
        let is_closed = is_restored && settings.remove(Schema::CLOSED).is_some();
        let mut obstacles = Obstacles::default();
        let Changes { kept, analysis } = Changes::parse_noting(settings, copies, warnings, &mut obstacles)?;
        let stand_ins = settings::stand_ins(&analysis);
        let analyzers =
            obstacles.note(settings::analyzers(analysis, is_restored, rules).map_err(Failure::into_error))?;
        let closed = is_closed.then(|| (Schema::CLOSED.into(), "true".into()));
        let settings = kept.into_iter().filter_map(|(name, value)| Some((name, value?))).chain(closed).collect();
        let schema = Schema { analyzers: analyzers.unwrap_or(stand_ins), settings, ..Schema::default() };
        if !is_restored {
            obstacles.note(settings::check_similarities(&schema))?;
        }
        let mut mappings = mappings.unwrap_or_else(|| json!({}));
        let has_defaults = settings::gives_defaults(&schema);
        idle_options::remove(
            &mut mappings,
            idle_options::Context {
                warnings,
                is_from_old_template,
                has_defaults,
                keeps_term_vectors: shows_what_is_asked,
            },
        );
        let schema =
            in_proportion_to(work_of_reading(&mappings), || epochal_source::parse_mapping_into(schema, &mappings));
        if let Err(error) = obstacles.finish() {
            let also = schema.err().map(|other| format!(". Also, {}", other.reason)).unwrap_or_default();
            return Err(Failure::illegal(error.reason + &also));
        }
        let mut schema = schema.map_err(|error| Failure::bad_request("mapper_parsing_exception", error.reason))?;
        if !is_restored {
            let check =
                |known: &Schema| epochal_source::check_copies(known, &schema.fields, &schema.objects, &schema.nested);
            check(&Schema::default()).or_else(|fault| check(&original.as_ref().ok_or(fault)?.schema))?;
            schema.fields.iter_mut().for_each(|field| epochal_source::prefer_default_search(&schema.analyzers, field));
        }

        if !filters.is_empty() && !sharding.splits_hot_terms {
            return Err(Failure::illegal("[common_filters] moves terms, and so needs [split_hot_terms]"));
        }
        let common_filters = common_filters::parse(&filters, &schema)?;
        Ok(Definition { sharding, schema, aliases, common_filters })
    }
}

/// Each name of a mapping is compared with all before it. This is like scanning so many bytes.
pub fn work_of_reading(mappings: &Json) -> usize {
    fn members(json: &Json) -> usize {
        json.as_object().map_or(0, |object| 1 + object.values().map(members).sum::<usize>())
    }
    members(mappings).min(Schema::MAX_RAISED_FIELDS).pow(2)
}

/// Reads the body of a request to create an index, as a gateway would. Gives the warnings, or the reason for a refusal.
pub fn check(body: Json) -> std::result::Result<Vec<String>, String> {
    const COPIES: usize = 3;
    let warnings = Warnings::default();
    let read = || {
        let mut body = Object::new("create index", body)?;
        let draft = Draft::take(&mut body)?;
        draft.check_as_new()?;
        let Definition { aliases, schema, .. } =
            draft.finish(COPIES, AnalysisRules::at(epochal_compat::ClusterVersion::NEWEST), &warnings)?;
        for alias in &aliases {
            check_alias_name(&alias.name)?;
            crate::sight::check_filter_fits(alias, &schema, epochal_dsl::meter::Meter::unlimited())?;
        }
        body.finish()
    };
    read().map(|()| warnings.into_texts()).map_err(|failure| failure.reason)
}

pub fn shards_for(asked: u64, warnings: &Warnings) -> Result<u32> {
    let usual = Sharding::default().shards;
    match asked {
        // It is OpenSearch's default, which libraries send on behalf of people who never chose it.
        1 => {
            warnings.add(&format!("[number_of_shards] of 1 would put every term on one shard, so {usual} are used"));
            Ok(usual)
        }
        2..FEW_SHARDS => {
            warnings.add(&format!(
                "[number_of_shards] spreads terms, and with {asked} no more nodes of a zone can share the searches; \
                 leave it out to get {usual}"
            ));
            Ok(asked as u32)
        }
        FEW_SHARDS..=MAX_SHARDS => Ok(asked as u32),
        _ => Err(Failure::illegal(format!("[number_of_shards] must be 1 to {MAX_SHARDS}, not [{asked}]"))),
    }
}

/// Objects are merged field by field. As in OpenSearch, a field that both define is taken whole from the request if
/// the template is composable, and is otherwise merged too, which leaves an object's parameters on a field to be refused.
///
/// With a legacy template, `shapes_must_agree` only below a name that one side writes with dots and the other does not.
fn fill_object(own: &mut Json, template: Json, kind: TemplateKind, shapes_must_agree: bool) -> Result<()> {
    let (Json::Object(own), Json::Object(template)) = (own, template) else { return Ok(()) };
    for (key, value) in template {
        match (key.as_str(), own.get_mut(&key), value) {
            ("properties", Some(Json::Object(own_fields)), Json::Object(mut fields)) => {
                let implied = BTreeSet::from_iter(implied(own_fields, &fields).chain(implied(&fields, own_fields)));
                undot(own_fields);
                undot(&mut fields);
                for (name, field) in fields {
                    let shapes_must_agree = shapes_must_agree || implied.contains(&name);
                    match own_fields.get_mut(&name) {
                        Some(own) if shapes_must_agree && shape(own) != shape(&field) => {
                            let (ours, theirs) = (shape(own), shape(&field));
                            return Err(Failure::illegal(format!("[{name}] is {ours}, but {theirs} in the template")));
                        }
                        Some(own) if is_object(own) && is_object(&field) => {
                            fill_object(own, field, kind, shapes_must_agree)?
                        }
                        Some(own) if kind == TemplateKind::Legacy => fill(own, field),
                        Some(_) => {}
                        None => drop(own_fields.insert(name, field)),
                    }
                }
            }
            ("dynamic_templates", Some(Json::Array(own_rules)), Json::Array(rules)) => {
                fill_rules(own_rules, rules, kind);
            }
            (_, Some(own), value) => fill(own, value),
            (_, None, value) => drop(own.insert(key, value)),
        }
    }
    Ok(())
}

/// Drops the fields that `new` names. An object that it gives no `type` or `enabled` only leads to some, and keeps its type.
fn drop_replaced(old: &mut Json, new: &mut Json) {
    let (Some(Json::Object(old)), Some(Json::Object(new))) = (old.get_mut("properties"), new.get_mut("properties"))
    else {
        return;
    };
    undot(new);
    old.retain(|name, old| {
        let Some(new) = new.get_mut(name) else { return true };
        let only_leads = new.is_object() && new.get("type").or(new.get("enabled")).is_none();
        let stays = only_leads && is_object(old) && old["enabled"] != false;
        if stays {
            drop_replaced(old, new);
            old.get("type").into_iter().for_each(|kind| new["type"] = kind.clone());
        }
        stays
    });
}

/// Undoes [`epochal_source::prefer_default_search`], for a copy that has no such analyzer.
fn forget_default_search(definition: &mut Json) {
    let Json::Object(definition) = definition else { return };
    definition.retain(|parameter, value| !(parameter == "search_analyzer" && value == "default_search"));
    for key in ["properties", "fields"] {
        if let Some(Json::Object(inner)) = definition.get_mut(key) {
            inner.values_mut().for_each(forget_default_search);
        }
    }
}

/// The objects that one side has only as the beginnings of dotted names, which the other does not share.
fn implied<'a>(fields: &'a Map<String, Json>, others: &'a Map<String, Json>) -> impl Iterator<Item = String> {
    let parents = fields.keys().filter(|name| !others.contains_key(*name)).filter_map(|name| name.split_once('.'));
    parents.filter(|(parent, _)| !fields.contains_key(*parent)).map(|(parent, _)| parent.into())
}

fn is_object(definition: &Json) -> bool {
    definition.is_object() && definition.get("type").is_none_or(|kind| kind == "object" || kind == "nested")
}

fn shape(definition: &Json) -> &'static str {
    match is_object(definition) {
        true if definition["type"] == "nested" => "a nested object",
        true => "an object",
        false => "a field",
    }
}

/// Moves `a.b` into the object `a`, so that both ways of naming a field meet. What clashes stays, to be refused later.
fn undot(fields: &mut Map<String, Json>) {
    let (dotted, plain): (Map<_, _>, _) = std::mem::take(fields).into_iter().partition(|(name, _)| name.contains('.'));
    *fields = plain;
    for (name, field) in dotted {
        let (parent, rest) = name.split_once('.').expect("it has a dot");
        let parent = fields.entry(parent).or_insert_with(|| json!({}));
        let inside = Some(parent).filter(|parent| is_object(parent)).and_then(Json::as_object_mut);
        match inside.and_then(|parent| parent.entry("properties").or_insert_with(|| json!({})).as_object_mut()) {
            Some(inside) if !inside.contains_key(rest) => inside.insert(rest.into(), field),
            _ => fields.insert(name, field),
        };
    }
}

/// The first rule that fits a field wins. OpenSearch puts a request's own before those of a legacy template, and after
/// those of a composable one, unless they take the place of a namesake.
fn fill_rules(own: &mut Vec<Json>, rules: Vec<Json>, kind: TemplateKind) {
    let name = |rule: &Json| rule.as_object().and_then(|rule| rule.keys().next().cloned());
    let places = std::collections::BTreeMap::from_iter(own.iter().map(name).zip(0..));
    let mut first = Vec::new();
    let mut taken = BTreeSet::new();
    for rule in rules {
        match (kind, places.get(&name(&rule))) {
            (TemplateKind::Legacy, Some(&place)) => fill(&mut own[place], rule),
            (TemplateKind::Legacy, None) => own.push(rule),
            (TemplateKind::Composable, Some(&place)) if taken.insert(place) => first.push(own[place].take()),
            (TemplateKind::Composable, Some(_)) => {}
            (TemplateKind::Composable, None) => first.push(rule),
        }
    }
    first.extend(own.drain(..).zip(0..).filter(|(_, place)| !taken.contains(place)).map(|(rule, _)| rule));
    *own = first;
}

/// Adds the members that it lacks, at any depth.
fn fill(own: &mut Json, template: Json) {
    let (Json::Object(own), Json::Object(template)) = (own, template) else { return };
    for (key, value) in template {
        match own.get_mut(&key) {
            Some(own) => fill(own, value),
            None => drop(own.insert(key, value)),
        }
    }
}

#[test]
fn settings_are_nested_or_dotted() {
    let shards = |settings: Json| {
        let draft = Draft::take(&mut Object::new("create index", json!({"settings": settings}))?)?;
        draft.finish(3, AnalysisRules::V8, &Warnings::default()).map(|definition| definition.sharding.shards)
    };
    assert_eq!(shards(json!({})).unwrap(), 240);
    assert_eq!(shards(json!({"index": {"number_of_shards": "8", "translog": {"durability": "async"}}})).unwrap(), 8);
    assert_eq!(shards(json!({"index.number_of_shards": 4, "refresh_interval": "-1"})).unwrap(), 4);
    assert!(shards(json!({"number_of_shards": 0})).is_err());
    assert!(shards(json!({"sort": {"field": "a"}})).unwrap_err().reason.contains("[index.sort.field]"));
}
