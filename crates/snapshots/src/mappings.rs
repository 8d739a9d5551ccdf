//! The mappings, the limits and the aliases that an index goes through while it is filled.

use epochal_api::{LATE_INDEX_OPTIONS, LATE_INDEX_PREFIXES, RESERVED_ALIASES, SETTINGS_LEFT_BEHIND, flatten_settings};
use epochal_model::{FillPhase, Schema};
use serde_json::{Map, Value as Json, json};
use std::collections::BTreeSet;

/// An address or a `search_as_you_type` has multi-fields that no mapping shows.
const MOST_FIELDS_FOR_A_DEFINITION: usize = 4;
/// How the names of the settings begin that are final, or that a mapping is read or a delete is written by.
const NEEDED_AT_ONCE: [&str; 10] = [
    Schema::GC_DELETES,
    Schema::VECTOR_SPACE,
    "analysis",
    "mapping.coerce",
    "mapping.ignore_malformed",
    Schema::FIELDS_LIMIT,
    "number_of_shards",
    "similarity.default.",
    "split_hot_terms",
    Schema::CLOSED,
];

/// The settings to fill an index under, given its saved definition, and the change that then gives it its own, if it needs
/// one. Its documents and its fields may be from before its limits were lowered. The other `mapping` settings are its
/// fields' defaults, which a saved mapping does not repeat.
pub fn suspend_limits(definition: &Json) -> (Map<String, Json>, Option<Json>) {
    let saved = flatten_settings("settings", definition["settings"]["index"].clone()).unwrap_or_default();
    let family = |name: &str| name.split('.').next().unwrap_or_default().to_owned();
    // Earlier releases saved them.
    let mut settings = Map::from_iter(saved.into_iter().filter(|it| !SETTINGS_LEFT_BEHIND.contains(&&*family(&it.0))));
    let mut later = Map::from_iter(settings.remove_entry(Schema::NESTED_OBJECTS_LIMIT));
    if MOST_FIELDS_FOR_A_DEFINITION * objects_in(&definition["mappings"]) > Schema::MAX_FIELDS {
        // An index has room for only so many, so another may have to wait.
        let may_wait = |name: &&String| !NEEDED_AT_ONCE.iter().any(|needed| name.starts_with(needed));
        if let Some(name) = settings.keys().rfind(may_wait).filter(|_| settings.len() >= Schema::MAX_SETTINGS).cloned()
        {
            later.extend(settings.remove_entry(&name));
        }
        let own = settings.insert(Schema::FIELDS_LIMIT.into(), Schema::MAX_RAISED_FIELDS.into());
        later.insert(Schema::FIELDS_LIMIT.into(), own.unwrap_or_default());
    }
    (settings, (!later.is_empty()).then(|| later.into()))
}

/// The changes of settings that complete a filled index, in order.
pub fn last_settings(definition: &Json, write_blocks: &[String]) -> Vec<Json> {
    let blocks = (!write_blocks.is_empty()).then(|| write_blocks.iter().map(|name| (name, true)).collect());
    suspend_limits(definition).1.into_iter().chain(blocks).collect()
}

fn objects_in(json: &Json) -> usize {
    json.as_object().map_or(0, |object| 1 + object.values().map(objects_in).sum::<usize>())
}

/// The mapping to fill an index under. Documents may have fields from a time when unknown ones were ignored, and those
/// must neither be refused now nor change the mapping.
pub fn suspend_rules(mappings: &Json) -> (Json, FillPhase) {
    let mut lax = mappings.clone();
    remove_rules_of_objects(&mut lax);
    if lax == *mappings && (lax["dynamic"] == false || lax["dynamic"] == "false") {
        return (lax, FillPhase::Open);
    }
    lax["dynamic"] = false.into();
    lax["dynamic_templates"] = json!([]);
    (lax, FillPhase::RulesSuspended)
}

const CHILDREN: [&str; 2] = ["properties", "fields"];
const LATE: [&str; 2] = [LATE_INDEX_OPTIONS, LATE_INDEX_PREFIXES];

/// A mapping with the `index_options` that the fields of a saved definition were made with. Those decide for good how a field
/// counts its lengths, so it must be made with them again, and then be given its own. Likewise a text that has no terms for its
/// `index_prefixes` is made without, since the index may have no room for their field, nor a document for their cost.
pub fn with_first_options(mut mapping: Json, definition: &Json) -> Json {
    fn undo(parent: &mut Json, prefix: &str, late: &[BTreeSet<&str>; 2]) {
        let [options, prefixes] = late;
        for key in CHILDREN {
            for (name, child) in parent.get_mut(key).and_then(Json::as_object_mut).into_iter().flatten() {
                let name = format!("{prefix}{name}");
                if let Some(field) = child.as_object_mut().filter(|_| options.contains(&*name))
                    && field.remove("index_options").is_none()
                {
                    field.insert("index_options".into(), "docs".into());
                }
                if let Some(field) = child.as_object_mut().filter(|_| prefixes.contains(&*name)) {
                    field.remove("index_prefixes");
                }
                undo(child, &(name + "."), late);
            }
        }
    }
    undo(&mut mapping, "", &LATE.map(|key| names(&definition[key]).collect()));
    mapping
}

/// Whether [`with_first_options`] changes anything.
pub fn has_late_options(definition: &Json) -> bool {
    LATE.iter().any(|key| definition.get(key).is_some())
}

/// The aliases for the fill of a saved index.
pub fn saved_aliases(definition: &Json) -> Map<String, Json> {
    match only_reserves(definition) {
        true => reserved_aliases(definition).map(|name| (name, json!({}))).collect(),
        false => definition["aliases"].as_object().cloned().unwrap_or_default(),
    }
}

/// Whether those are names that an unfinished index had reserved, so that its fill must be abandoned and not finished.
pub fn only_reserves(definition: &Json) -> bool {
    reserved_aliases(definition).next().is_some() && definition["aliases"].as_object().is_none_or(Map::is_empty)
}

/// The names that it had reserved beside aliases of its own. Before cluster version 10, a fill cannot tell the two apart.
pub fn withheld_aliases(definition: &Json) -> Vec<String> {
    reserved_aliases(definition).filter(|_| !only_reserves(definition)).collect()
}

pub fn reserved_aliases(definition: &Json) -> impl Iterator<Item = String> {
    names(&definition[RESERVED_ALIASES]).map(String::from)
}

fn names(list: &Json) -> impl Iterator<Item = &str> {
    list.as_array().into_iter().flatten().filter_map(Json::as_str)
}

/// The parameters of a field that can change, or that a mapping states only where they differ from the index's defaults.
const UNSETTLED: [&str; 8] = [
    "search_analyzer",
    "similarity",
    "norms",
    "index_phrases",
    "index_prefixes",
    "index_options",
    "ignore_malformed",
    "coerce",
];

/// An earlier mapping of an index, as it must be given under the settings that go with its last one. It keeps only what
/// says how documents were indexed: which fields there were, and what went into them. It has no field that the
/// last one lacks.
pub fn in_terms_of(last: &Json, earlier: &Json) -> Json {
    let mut mapping = last.as_object().cloned().unwrap_or_default();
    mapping.remove("properties");
    mapping.extend(earlier.get("properties").map(|fields| ("properties".into(), fields.clone())));
    let mut mapping = mapping.into();
    settle_children(&mut mapping, last);
    mapping
}

fn settle_children(parent: &mut Json, last: &Json) {
    for key in CHILDREN {
        if let Some(children) = parent.get_mut(key).and_then(Json::as_object_mut) {
            children.retain(|name, _| last[key].get(name).is_some());
        }
        for (name, child) in parent.get_mut(key).and_then(Json::as_object_mut).into_iter().flatten() {
            let (Some(definition), Some(last)) = (child.as_object_mut(), last[key].get(name)) else { continue };
            definition.retain(|parameter, _| !UNSETTLED.contains(&parameter.as_str()));
            definition.extend(UNSETTLED.into_iter().filter_map(|it| Some((it.into(), last.get(it)?.clone()))));
            settle_children(child, last);
        }
    }
}

/// Whether a mapping differs from an earlier one in nothing but that it has more fields.
pub fn has_only_grown(earlier: &Json, later: &Json) -> bool {
    let mut keys = [earlier, later].into_iter().filter_map(Json::as_object).flat_map(Map::keys);
    keys.all(|key| match &earlier[key] {
        children if CHILDREN.contains(&key.as_str()) => {
            let mut children = children.as_object().into_iter().flatten();
            children.all(|(name, child)| later[key].get(name).is_some_and(|later| has_only_grown(child, later)))
        }
        // An object names its type only while it has no fields.
        value => *value == later[key] || key == "type" && value == "object",
    })
}

/// The change of mapping that undoes [`suspend_rules`].
pub fn restore_rules(mappings: &Json) -> Json {
    let mut mappings = mappings.clone();
    if mappings.get("dynamic").is_none() {
        mappings["dynamic"] = true.into();
    }
    mappings
}

/// Leaves it to the index to say what becomes of unknown fields.
fn remove_rules_of_objects(parent: &mut Json) {
    for child in parent.get_mut("properties").and_then(Json::as_object_mut).into_iter().flat_map(|it| it.values_mut()) {
        if let Some(definition) = child.as_object_mut() {
            definition.remove("dynamic");
        }
        remove_rules_of_objects(child);
    }
}
