//! Dynamic templates: an index's own rules for mapping new fields.

use crate::analyzer::WholeName;
use crate::mapping::{add_properties, as_object, check_nesting, invalid, show};
use epochal_model::{Error, Pattern, Schema};
use serde_json::{Value as Json, json};

const MAX_BYTES: usize = 64 << 10;
const MAX_NAME_CHARS: usize = 256;
/// Of the regular expressions of all of a mapping's templates.
const MAX_AUTOMATON_BYTES: usize = 8 << 20;
const DETECTED_TYPES: [&str; 7] = ["*", "string", "long", "double", "boolean", "date", "object"];
const CONDITIONS: [&str; 5] = ["match", "path_match", "match_mapping_type", "unmatch", "path_unmatch"];
const OPTIONS_OF_OBJECTS: [&str; 7] =
    ["type", "enabled", "dynamic", "properties", "include_in_parent", "include_in_root", "disable_objects"];
const OPTIONS_OF_TEXTS: [&str; 4] = ["norms", "index_options", "index_phrases", "index_prefixes"];

/// The templates without their names, in order.
pub struct Templates {
    list: Vec<Template>,
}

struct Template {
    /// By its key in [`CONDITIONS`].
    patterns: [Option<Matcher>; 5],
    mapping: Json,
}

enum Matcher {
    Simple(Pattern),
    Regex(WholeName),
}

/// Whether a condition of a template is a regular expression.
fn is_regex(template: &Json, condition: &str) -> bool {
    template["match_pattern"] == "regex" && condition != "match_mapping_type"
}

impl Templates {
    /// Checks a mapping's `dynamic_templates`, and gives them as [`Schema::templates`] holds them.
    pub fn parse(schema: &Schema, list: &Json) -> Result<Vec<String>, Error> {
        check_nesting(list, "dynamic_templates")?;
        let list = list.as_array().ok_or_else(|| invalid("[dynamic_templates] must be an array".into()))?;
        let texts = Vec::from_iter(list.iter().map(Json::to_string));
        if texts.iter().map(String::len).sum::<usize>() > MAX_BYTES {
            return Err(invalid(format!("[dynamic_templates] are limited to {MAX_BYTES} bytes")));
        }
        let mut bytes = 0;
        let mut obstacles = crate::Obstacles::default();
        for named in list {
            let template = unnamed(named)?;
            obstacles.note(check(schema, template))?;
            for regex in
                CONDITIONS.iter().filter(|key| is_regex(template, key)).filter_map(|key| template[key].as_str())
            {
                bytes += obstacles.note(WholeName::check(regex))?.unwrap_or(0);
                if bytes > MAX_AUTOMATON_BYTES {
                    return Err(invalid(
                        "[dynamic_templates] have too many regular expressions, or too complex ones".into(),
                    ));
                }
            }
        }
        obstacles.finish().map(|()| texts)
    }

    pub fn render(schema: &Schema) -> Json {
        schema.templates.iter().filter_map(|text| text.parse::<Json>().ok()).collect()
    }

    pub fn of(schema: &Schema) -> Result<Templates, Error> {
        let named = Templates::render(schema);
        let prepare = |template: &Json| Template {
            patterns: CONDITIONS.map(|key| {
                template[key].as_str().map(|text| match is_regex(template, key) {
                    true => Matcher::Regex(WholeName::new(text)),
                    false => Matcher::Simple(Pattern::new(text)),
                })
            }),
            mapping: template["mapping"].clone(),
        };
        named
            .as_array()
            .into_iter()
            .flatten()
            .map(|it| unnamed(it).map(prepare))
            .collect::<Result<_, _>>()
            .map(|list| Templates { list })
    }

    /// How the first template that fits would map a field, in place of its usual definition.
    pub fn definition(&self, path: &str, detected: &str, usual: &Json) -> Option<Json> {
        let name = path.rsplit('.').next().unwrap_or(path);
        let template = self.list.iter().find(|template| {
            let test = |matcher: &Option<Matcher>, text| {
                matcher.as_ref().map(|matcher| match matcher {
                    Matcher::Simple(pattern) => pattern.fits(text),
                    Matcher::Regex(regex) => regex.fits(text),
                })
            };
            let [by_name, by_path, by_type, not_name, not_path] = &template.patterns;
            let required = [test(by_name, name), test(by_path, path), test(by_type, detected)];
            !required.contains(&Some(false)) && ![test(not_name, name), test(not_path, path)].contains(&Some(true))
        })?;
        // A name that is longer is refused in any case, and must not be multiplied first.
        let name = String::from_iter(name.chars().take(MAX_NAME_CHARS));
        let dynamic_type = usual["type"].as_str().unwrap_or_default();
        let mut mapping = template.mapping.clone();
        if dynamic_type != "text" {
            remove_options_of_texts(&mut mapping);
        }
        let mut definition =
            replaced(&mapping, &|text| text.replace("{dynamic_type}", dynamic_type).replace("{name}", &name));
        if definition.get("type").is_none() {
            definition["type"] = usual["type"].clone();
        }
        adapt(&mut definition, usual);
        Some(definition)
    }

    /// The same for an array, which counts as an object if that gives it a type that reads whole arrays.
    pub fn definition_of_array(&self, path: &str) -> Option<Json> {
        let definition = self.definition(path, "object", &json!({"type": "object"}))?;
        let reads_arrays = definition["type"] == "geo_point" || definition["type"] == "completion";
        reads_arrays.then_some(definition)
    }
}

/// Takes the options of values from an object, and gives dates the format that the value was detected by, unless they have one.
fn adapt(definition: &mut Json, usual: &Json) {
    let Json::Object(field) = definition else { return };
    match (field.get("type").and_then(Json::as_str), usual.get("format")) {
        (Some("object" | "nested"), _) => field.retain(|option, _| OPTIONS_OF_OBJECTS.contains(&option.as_str())),
        (Some("date"), Some(format)) => _ = field.entry("format").or_insert_with(|| format.clone()),
        _ => {}
    }
    if let Some(Json::Object(multi_fields)) = field.get_mut("fields") {
        multi_fields.values_mut().for_each(|it| adapt(it, usual));
    }
}

/// Wherever the type depends on the value.
fn remove_options_of_texts(mapping: &mut Json) {
    let Json::Object(field) = mapping else { return };
    if field.get("type").is_none_or(|given| given == "{dynamic_type}") {
        field.retain(|option, _| !OPTIONS_OF_TEXTS.contains(&option.as_str()));
    }
    if let Some(Json::Object(multi_fields)) = field.get_mut("fields") {
        multi_fields.values_mut().for_each(remove_options_of_texts);
    }
}

/// With each of its keys and strings replaced.
fn replaced(json: &Json, replace: &dyn Fn(&str) -> String) -> Json {
    match json {
        Json::String(text) => replace(text).into(),
        Json::Array(items) => items.iter().map(|item| replaced(item, replace)).collect(),
        Json::Object(members) => members.iter().map(|(key, value)| (replace(key), replaced(value, replace))).collect(),
        other => other.clone(),
    }
}

fn unnamed(named: &Json) -> Result<&Json, Error> {
    match Vec::from_iter(as_object(named, "dynamic_templates")?.values())[..] {
        [template] => Ok(template),
        _ => Err(invalid("each of the [dynamic_templates] must have exactly one name".into())),
    }
}

fn check(schema: &Schema, template: &Json) -> Result<(), Error> {
    for (key, value) in as_object(template, "dynamic_templates")? {
        match key.as_str() {
            "mapping" => {}
            "match_pattern" if value == "regex" || value == "simple" => {}
            "match" | "unmatch" | "path_match" | "path_unmatch" if value.is_string() => {}
            "match_mapping_type" if DETECTED_TYPES.iter().any(|name| value == name) => {}
            _ => return Err(invalid(format!("[{key}] set to [{}] is not supported in a template", show(value)))),
        }
    }
    // If the type depends on the value, so does whether the parameters suit it.
    let definition = &template["mapping"];
    match as_object(definition, "mapping")?.get("type").filter(|given| *given != "{dynamic_type}") {
        Some(_) => add_properties(&mut crate::mapping::emptied(schema), "", &json!({"template": definition})),
        None => Ok(()),
    }
}
