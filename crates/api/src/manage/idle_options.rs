//! The options of a mapping that have no effect here. They are taken out before it is read, and are not kept.

use crate::warnings::Warnings;
use epochal_dsl::failure::{Failure, Result};
use serde_json::{Map, Value as Json};

/// Of a field. They say what Lucene is to prepare in order to be quick, or are notes for people.
const TUNING: [&str; 7] = [
    "eager_global_ordinals",
    "fielddata_frequency_filter",
    "index_phrases",
    "index_prefixes",
    "meta",
    "store_term_vectors",
    "term_vector",
];

/// Its values other than `no`. A text keeps them, since Hibernate Search does not start on an index that lacks what it asked for.
const TERM_VECTORS: [&str; 6] = [
    "yes",
    "with_positions",
    "with_offsets",
    "with_positions_offsets",
    "with_positions_payloads",
    "with_positions_offsets_payloads",
];

/// Of a field or an object, with the value that says what happens anyway. Some clients spell out every default.
const FIELD_DEFAULTS: [(&str, &str); 6] = [
    ("boost", "1"),
    ("boost", "1.0"),
    ("enabled", "true"),
    ("fielddata", "false"),
    ("position_increment_gap", "100"),
    ("split_queries_on_whitespace", "false"),
];

/// Likewise, of the whole mapping.
const ROOT_DEFAULTS: [(&str, &str); 2] = [("_routing", "{}"), ("enabled", "true")];
/// Likewise, of a field in an index whose settings give it no other default.
const INHERITED_DEFAULTS: [(&str, &str); 3] =
    [("coerce", "true"), ("ignore_malformed", "false"), ("similarity", "BM25")];

/// In a dynamic template. It keeps the options of a text, which only the texts that it maps then get.
const DYNAMIC_TYPE: &str = "{dynamic_type}";

/// What decides which options are idle.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub warnings: &'a Warnings,
    /// See [`Draft::is_from_old_template`](super::definition::Draft::is_from_old_template).
    pub is_from_old_template: bool,
    /// Whether the index's settings give fields other defaults.
    pub has_defaults: bool,
    /// It is so from cluster version 11.
    pub keeps_term_vectors: bool,
}

/// Refuses those that would change a score in OpenSearch. It is only for what a client sends now, since the templates and
/// backups of earlier releases may have them.
pub fn check(mappings: &Json) -> Result<()> {
    let is_keyword = mappings["type"] == "keyword";
    for (option, value) in [("norms", "true"), ("index_options", "freqs")] {
        if is_keyword && text_of(&mappings[option]) == value {
            let reason = format!(
                "[{option}] set to [{value}] is not supported for a keyword; leave it out, \
                 and a field's other values will not count in the score of a fuzzy query"
            );
            return Err(Failure::bad_request("mapper_parsing_exception", reason));
        }
    }
    definitions_in(mappings).try_for_each(check)
}

/// Those just inside a mapping, an object or a field.
pub fn definitions_in(mappings: &Json) -> impl Iterator<Item = &Json> {
    let templates = mappings["dynamic_templates"].as_array().into_iter().flatten().filter_map(Json::as_object);
    let fields = ["properties", "fields"].into_iter().filter_map(|key| mappings[key].as_object()).flat_map(Map::values);
    templates.flat_map(Map::values).map(|template| &template["mapping"]).chain(fields)
}

/// Whatever has the wrong shape is left for the mapping's reader to refuse.
pub fn remove(mappings: &mut Json, context: Context) {
    let Json::Object(root) = mappings else { return };
    root.retain(|option, value| !is_among(&ROOT_DEFAULTS, option, value));
    if context.is_from_old_template && root.get("_routing").is_some_and(|it| text_of(&it["required"]) == "true") {
        context.warnings.add("[_routing] is not kept, since the template is older than that option");
        root.shift_remove("_routing");
    }
    remove_below(root, context);
    let templates = root.get_mut("dynamic_templates").and_then(Json::as_array_mut).into_iter().flatten();
    for template in templates.filter_map(Json::as_object_mut).flat_map(Map::values_mut) {
        if let Some(Json::Object(field)) = template.get_mut("mapping") {
            remove_from_field(field, DYNAMIC_TYPE, context);
        }
    }
}

fn remove_below(parent: &mut Map<String, Json>, context: Context) {
    for key in ["properties", "fields"] {
        let children = parent.get_mut(key).and_then(Json::as_object_mut).into_iter().flat_map(Map::values_mut);
        children.filter_map(Json::as_object_mut).for_each(|field| remove_from_field(field, "object", context));
    }
}

fn remove_from_field(field: &mut Map<String, Json>, default_type: &str, context: Context) {
    let kind = field.get("type").and_then(Json::as_str).unwrap_or(default_type);
    let takes_prefixes = kind == "text" || kind == DYNAMIC_TYPE;
    let is_text = takes_prefixes || kind == "search_as_you_type";
    let keeps_term_vector = context.keeps_term_vectors && is_text && kind != DYNAMIC_TYPE;
    let is_vector = kind == "knn_vector";
    let has_norms = !(kind == DYNAMIC_TYPE && context.is_from_old_template);
    let too_old = |option: &str| format!("[{option}] is not kept, since the template is older than that option");
    let formats = field.get("format").and_then(Json::as_str).unwrap_or("strict_date_optional_time");
    if field.get("print_format").is_some_and(|given| given.as_str() == formats.split("||").next()) {
        field.shift_remove("print_format");
    }
    field.retain(|option, value| {
        let warning = match (option.as_str(), text_of(value).as_str()) {
            _ if is_among(&FIELD_DEFAULTS, option, value) => return false,
            _ if !context.has_defaults && is_among(&INHERITED_DEFAULTS, option, value) => return false,
            ("norms", "false") | ("index_phrases", "true") if is_text && has_norms => return true,
            ("index_prefixes", _) if takes_prefixes && !context.is_from_old_template => return true,
            ("index_prefixes", _) if takes_prefixes => too_old(option),
            ("norms", given @ ("true" | "false")) if (given == "true") == is_text => return false,
            ("norms", "false") if is_text => too_old(option),
            ("norms", "true" | "false") => "[norms] has no effect on this type".into(),
            ("index_options", "docs") if is_text && !context.is_from_old_template => return true,
            ("index_options", "docs") if is_text => too_old(option),
            ("index_options", "docs" | "freqs" | "positions" | "offsets") => return false,
            ("method" | "mode" | "compression_level", _) if is_vector => {
                context
                    .warnings
                    .add(&format!("[{option}] is kept, but has no effect here other than by a [space_type]"));
                return true;
            }
            ("term_vector", given) if keeps_term_vector && TERM_VECTORS.contains(&given) => {
                context.warnings.add("[term_vector] is kept, but has no effect here");
                return true;
            }
            _ if TUNING.contains(&option.as_str()) => format!("[{option}] has no effect here, and is not kept"),
            _ => return true,
        };
        context.warnings.add(&warning);
        false
    });
    remove_below(field, context);
}

fn is_among(defaults: &[(&str, &str)], option: &str, value: &Json) -> bool {
    defaults.iter().any(|&(name, default)| name == option && text_of(value) == default)
}

/// OpenSearch takes `"false"` for `false`. The fields inside a definition are no option's value, and may be many.
fn text_of(value: &Json) -> String {
    match value {
        Json::String(text) => text.clone(),
        Json::Object(members) if members.values().any(Json::is_object) => String::new(),
        other => other.to_string(),
    }
}

#[test]
fn options_are_removed_at_any_depth_and_fields_of_the_same_names_stay() {
    use serde_json::json;
    let mut mappings = json!({
        "_routing": {},
        "dynamic_templates": [{"all": {"mapping": {"type": "keyword", "norms": false}}}],
        "properties": {"meta": {"properties": {"norms": {
            "type": "text", "term_vector": "yes", "coerce": false,
            "fields": {"raw": {"type": "keyword", "eager_global_ordinals": true}},
        }}}},
    });
    remove(
        &mut mappings,
        Context {
            warnings: &Warnings::default(),
            is_from_old_template: false,
            has_defaults: false,
            keeps_term_vectors: false,
        },
    );
    let norms = json!({"type": "text", "coerce": false, "fields": {"raw": {"type": "keyword"}}});
    let expected = json!({
        "dynamic_templates": [{"all": {"mapping": {"type": "keyword"}}}],
        "properties": {"meta": {"properties": {"norms": norms}}},
    });
    assert_eq!(mappings, expected);
}
