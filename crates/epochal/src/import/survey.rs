//! Finds all that cannot be taken in another server's definition of an index, and the rest, which can.
//!
//! A gateway stops at the first fault. So this builds the definition up, a setting, an option or an alias at a time,
//! and has the gateways' own code read it after each. There is no second list of what is supported.

use epochal_api::check_definition;
use serde_json::{Map, Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// Settings, and families of them, that describe the source cluster or the state that the index is in there. Its
/// `number_of_shards` counts shares of the documents, which says nothing about how to spread the terms.
const LEFT_BEHIND: &[&str] = &[
    "auto_expand_replicas",
    "blocks",
    "creation_date",
    "history",
    "number_of_replicas",
    "number_of_routing_shards",
    "number_of_shards",
    "provided_name",
    "remote_store",
    "replication",
    "resize",
    "routing",
    "uuid",
    "verified_before_close",
    "version",
];

/// Each may use those before it.
const ANALYSIS_SECTIONS: [&str; 5] = ["char_filter", "tokenizer", "filter", "normalizer", "analyzer"];
/// A field cannot do without these.
const ESSENTIAL_OPTIONS: [&str; 5] = ["type", "scaling_factor", "value", "dimension", "data_type"];

type Object = Map<String, Value>;

#[derive(Default)]
pub struct Survey {
    pub settings: Object,
    pub mappings: Object,
    pub aliases: Object,
    /// What was left out, and why.
    pub obstacles: Vec<String>,
    /// About what is taken, but has no effect.
    pub warnings: BTreeSet<String>,
}

impl Survey {
    /// Fails if the pieces that can each be taken cannot be taken together, as when there are too many fields.
    pub fn of(definition: &Value) -> Result<Survey, String> {
        let mut survey = Survey::default();
        survey.take_settings(&members(&definition["settings"]));
        survey.take_mappings(members(&definition["mappings"]));
        check_definition(survey.definition())?;
        for (name, options) in members(&definition["aliases"]) {
            let alone = json!({"settings": survey.settings, "mappings": survey.mappings, "aliases": {&name: options}});
            if survey.accepts(&format!("alias {name}"), &alone) {
                survey.aliases.insert(name, options);
            }
        }
        check_definition(survey.definition()).map(|_| survey)
    }

    /// The body of a request that creates the index.
    pub fn definition(&self) -> Value {
        json!({"settings": self.settings, "mappings": self.mappings, "aliases": self.aliases})
    }

    fn take_settings(&mut self, settings: &Object) {
        // The options of one similarity, one analyzer or one of its parts stand or fall together.
        let mut pieces: BTreeMap<(usize, String), Object> = BTreeMap::new();
        for (name, value) in settings {
            let parts = Vec::from_iter(name.trim_start_matches("index.").split('.'));
            let piece = match parts[..] {
                [family, ..] if LEFT_BEHIND.contains(&family) => continue,
                ["search", "default_pipeline"] if value != "_none" => {
                    self.obstacles
                        .push(format!("setting {name}: no pipeline is copied; put it, and set this afterwards"));
                    continue;
                }
                ["analysis", section, item, ..] => {
                    let rank = ANALYSIS_SECTIONS.iter().position(|known| *known == section).unwrap_or(0);
                    (1 + rank, format!("{section} {item}"))
                }
                ["similarity", item, ..] => (0, format!("similarity {item}")),
                _ => (0, format!("setting {name}")),
            };
            pieces.entry(piece).or_default().insert(name.clone(), value.clone());
        }
        for ((_, what), piece) in pieces {
            let mut settings = self.settings.clone();
            settings.extend(piece.clone());
            // Alone first, since a gateway gives only so many warnings.
            self.warnings.extend(check_definition(json!({"settings": piece})).unwrap_or_default());
            if self.accepts(&what, &json!({"settings": settings})) {
                self.settings = settings;
            }
        }
    }

    fn take_mappings(&mut self, mut mappings: Object) {
        let properties = mappings.shift_remove("properties");
        let templates = mappings.shift_remove("dynamic_templates");
        for (name, value) in mappings {
            if self.accepts_in_mapping(&format!("mapping option {name}"), &name, value.clone()) {
                self.mappings.insert(name, value);
            }
        }
        let mut templates = templates.as_ref().and_then(Value::as_array).cloned().unwrap_or_default();
        templates.retain(|template| {
            let name = String::from_iter(members(template).into_iter().map(|(name, _)| name));
            self.accepts_in_mapping(&format!("dynamic template {name}"), "dynamic_templates", json!([template]))
        });
        let properties = properties.map(|properties| self.take_fields("", &properties, &|fields| fields));
        self.mappings.extend(properties.map(|properties| ("properties".into(), properties)));
        if !templates.is_empty() {
            self.mappings.insert("dynamic_templates".into(), templates.into());
        }
    }

    /// `enclose` makes the mapping's `properties` out of some of these fields, by putting their parents around them.
    fn take_fields(&mut self, prefix: &str, fields: &Value, enclose: &dyn Fn(Value) -> Value) -> Value {
        let take = |(key, field): (String, Value)| {
            let enclose = |field: Value| enclose(json!({&key: field}));
            let taken = self.take_field(&format!("{prefix}{key}"), members(&field), &enclose)?;
            Some((key, taken))
        };
        members(fields).into_iter().filter_map(take).collect()
    }

    fn take_field(&mut self, name: &str, mut options: Object, enclose: &dyn Fn(Value) -> Value) -> Option<Value> {
        let what = format!("field {name}");
        let children = ["properties", "fields"].map(|key| (key, options.shift_remove(key)));
        let mut field = json!({"type": "object"});
        for option in ESSENTIAL_OPTIONS {
            if let Some(value) = options.shift_remove(option) {
                field[option] = value;
            }
        }
        if !self.accepts_in_mapping(&what, "properties", enclose(field.clone())) {
            return None;
        }
        for (option, value) in options {
            let mut with_option = field.clone();
            with_option[&option] = value;
            if self.accepts_in_mapping(&format!("{option} of {what}"), "properties", enclose(with_option.clone())) {
                field = with_option;
            }
        }
        let bare = field.clone();
        for (key, children) in children.into_iter().filter_map(|(key, children)| Some((key, children?))) {
            let enclose = |children: Value| {
                let mut parent = bare.clone();
                parent[key] = children;
                enclose(parent)
            };
            field[key] = self.take_fields(&format!("{name}."), &children, &enclose);
        }
        Some(field)
    }

    fn accepts_in_mapping(&mut self, what: &str, key: &str, value: Value) -> bool {
        let mut analysis = self.settings.clone();
        analysis.retain(|name, _| ["index.analysis.", "index.similarity."].iter().any(|it| name.starts_with(it)));
        let mut definition = json!({"settings": analysis, "mappings": self.mappings});
        definition["mappings"][key] = value;
        self.accepts(what, &definition)
    }

    fn accepts(&mut self, what: &str, definition: &Value) -> bool {
        let checked = check_definition(definition.clone());
        match &checked {
            Ok(warnings) => self.warnings.extend(warnings.iter().cloned()),
            Err(reason) => self.obstacles.push(format!("{what}: {reason}")),
        }
        checked.is_ok()
    }
}

fn members(object: &Value) -> Object {
    object.as_object().cloned().unwrap_or_default()
}

#[test]
fn every_obstacle_is_named_and_the_rest_is_kept() {
    let survey = Survey::of(&json!({
        "settings": {
            "index.uuid": "x", "index.number_of_shards": "5", "index.blocks.write": "true",
            "index.default_pipeline": "clean", "index.max_result_window": "20000", "index.refresh_interval": "5s",
            "index.analysis.filter.sounds.type": "phonetic",
            "index.analysis.analyzer.heard.tokenizer": "standard", "index.analysis.analyzer.heard.filter": ["sounds"],
            "index.analysis.analyzer.plain.tokenizer": "standard",
        },
        "mappings": {"dynamic": "strict", "_size": {"enabled": true}, "properties": {
            "picture": {"type": "knn_vector", "dimension": 8, "data_type": "binary"},
            "seller": {"dynamic": "strict", "properties": {"name": {
                "type": "text", "analyzer": "plain", "similarity": "mine",
                "fields": {"heard": {"type": "text", "analyzer": "heard"}, "count": {"type": "murmur3"}},
            }}},
        }},
        "aliases": {"live": {"is_write_index": true}, "mine": {"is_hidden": true}},
    }));
    let survey = survey.unwrap();
    let named = Vec::from_iter(survey.obstacles.iter().map(|obstacle| obstacle.split_once(": ").unwrap().0));
    let expected = [
        "setting index.default_pipeline",
        "filter sounds",
        "analyzer heard",
        "mapping option _size",
        "field picture",
        "similarity of field seller.name",
        "analyzer of field seller.name.heard",
        "field seller.name.count",
        "alias mine",
    ];
    assert_eq!(named, expected);
    assert!(survey.warnings.iter().any(|warning| warning.contains("refresh_interval")));
    let name = json!({"type": "text", "analyzer": "plain", "fields": {"heard": {"type": "text"}}});
    let expected = json!({
        "settings": {
            "index.max_result_window": "20000", "index.refresh_interval": "5s",
            "index.analysis.analyzer.plain.tokenizer": "standard",
        },
        "mappings": {"dynamic": "strict", "properties": {
            "seller": {"type": "object", "dynamic": "strict", "properties": {"name": name}},
        }},
        "aliases": {"live": {"is_write_index": true}},
    });
    assert_eq!(survey.definition(), expected);
}

#[test]
fn a_similarity_is_taken_with_its_parameters_and_its_fields() {
    let survey = Survey::of(&json!({
        "settings": {"index.similarity.mine.b": "0.3", "index.similarity.mine.type": "BM25"},
        "mappings": {"properties": {"title": {"type": "text", "similarity": "mine"}}},
    }));
    assert_eq!(survey.unwrap().obstacles, [""; 0]);
}

#[test]
fn a_print_format_is_an_obstacle_only_if_it_would_change_an_answer() {
    let obstacles = |printed| {
        let listed = json!({"type": "date", "format": "dd.MM.yyyy||epoch_millis", "print_format": printed});
        Survey::of(&json!({"mappings": {"properties": {"listed": listed}}})).unwrap().obstacles.len()
    };
    assert_eq!(["dd.MM.yyyy", "yyyy"].map(obstacles), [0, 1]);
}

#[test]
fn a_field_of_vectors_is_taken_with_its_method() {
    let method = json!({"name": "hnsw", "engine": "faiss", "space_type": "cosinesimil"});
    let mappings = json!({"properties": {"picture": {"type": "knn_vector", "dimension": 8, "method": method}}});
    let settings = json!({"index.knn": "true", "index.knn.derived_source.enabled": "true"});
    let survey = Survey::of(&json!({"settings": settings, "mappings": mappings})).unwrap();
    assert_eq!((survey.definition()["mappings"].take(), survey.obstacles), (mappings, Vec::new()));
}
