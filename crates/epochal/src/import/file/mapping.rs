//! Learns what an index makes of each field without writing to it, and later has it map the new ones.

use super::table::keys;
use crate::client::{Gateways, new_key, segment};
use crate::fill::destination;
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use epochal_model::{FieldKind, Pattern};
use epochal_source::{Discovery, parse_mapping};
use serde_json::{Map, Value, json};
use std::fmt;
use std::sync::LazyLock;

static KEYWORD: LazyLock<Value> = LazyLock::new(|| json!({"type": "keyword"}));
static FEATURE: LazyLock<Value> = LazyLock::new(|| json!({"type": "rank_feature"}));

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Type {
    Text,
    Keyword,
    Long,
    Float,
    Double,
    Boolean,
    Date,
}

/// Of the index that takes the writes to a name, or would be created by the first.
#[derive(Default)]
pub struct Mapping {
    pub json: Value,
    pub exists: bool,
    /// Whether its settings have fields refuse numbers in quotes.
    pub refuses_quotes: bool,
}

/// What a mapping has for a name.
#[derive(PartialEq)]
pub enum Slot<'a> {
    Mapped(&'a Value),
    /// A document would add it.
    Open,
    /// It never becomes a field: it is ignored, refused, or part of another, as in a `geo_point`.
    Closed,
}

impl Type {
    /// The one that reads values as a type of the mapping does.
    pub fn like(name: &str) -> Option<Type> {
        match name {
            "byte" | "short" | "integer" | "unsigned_long" => Some(Type::Long),
            "half_float" | "scaled_float" | "rank_feature" => Some(Type::Float),
            _ => Type::from_str(name, false).ok(),
        }
    }

    /// The nearest that a document can bring about. The others need the right to change mappings.
    pub fn nearest_dynamic(self) -> Type {
        match self {
            Type::Keyword => Type::Text,
            Type::Double => Type::Float,
            other => other,
        }
    }

    /// A document that has only this field.
    fn specimen(self, name: &str) -> Value {
        let value = match self {
            Type::Text | Type::Keyword => json!("text"),
            Type::Long => json!(1),
            Type::Float | Type::Double => json!(0.5),
            Type::Boolean => json!(true),
            Type::Date => json!("2000-01-01"),
        };
        keys(name).into_iter().rfold(value, |value, key| json!({key: value}))
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}

impl Mapping {
    pub fn read(gateways: &mut Gateways, name: &str) -> Result<Mapping> {
        let refuses_quotes = |of: &Value| is_off(&of["settings"]["index"]["mapping"]["coerce"]);
        if gateways.has_index(name)? {
            let index = destination(gateways, name)?;
            let mut indexes: Value = gateways.ask("GET", &format!("/{}/_mapping", segment(&index)), "")?;
            let settings: Value = gateways.ask("GET", &format!("/{}/_settings", segment(&index)), "")?;
            let refuses_quotes = refuses_quotes(&settings[&index]);
            return Ok(Mapping { json: indexes[&index]["mappings"].take(), exists: true, refuses_quotes });
        }
        let composable: Value = gateways.ask("GET", "/_index_template", "")?;
        let legacy: Map<String, Value> = gateways.ask("GET", "/_template", "")?;
        let fits = |template: &&Value| {
            items(&template["index_patterns"]).filter_map(Value::as_str).any(|it| Pattern::new(it).fits(name))
        };
        let composable = items(&composable["index_templates"]).map(|it| &it["index_template"]).filter(fits);
        let template = composable.max_by_key(|it| it["priority"].as_u64()).map(|it| &it["template"]);
        let template = template.or(legacy.values().find(fits));
        Ok(Mapping {
            json: template.map(|it| it["mappings"].clone()).unwrap_or_default(),
            exists: false,
            refuses_quotes: template.is_some_and(refuses_quotes),
        })
    }

    pub fn slot(&self, name: &str) -> Slot<'_> {
        let (mut object, mut is_closed) = (&self.json, name == "_id");
        for key in name.trim_end_matches('.').split('.') {
            if let Some(member) = member_of(object) {
                return Slot::Mapped(member);
            } else if !is_object(object) || is_off(&object["enabled"]) {
                return Slot::Closed;
            }
            is_closed = object.get("dynamic").filter(|_| name != "_id").map_or(is_closed, is_off);
            match object["properties"].get(key) {
                Some(inner) => object = inner,
                None if is_closed => return Slot::Closed,
                None => return Slot::Open,
            }
        }
        Slot::Mapped(object)
    }

    /// Whether a name is a member of a `flat_object` or the like, which may have any number of them.
    pub fn is_member(&self, name: &str) -> bool {
        let mut around = name.match_indices('.').map(|(dot, _)| self.slot(&name[..dot]));
        around.any(|slot| matches!(slot, Slot::Mapped(definition) if member_of(definition).is_some()))
    }

    /// Whether a field takes a number in quotes.
    pub fn takes_quotes(&self, definition: &Value) -> bool {
        let is_text = matches!(definition["type"].as_str(), Some("keyword" | "text"));
        is_text || !definition.get("coerce").map_or(self.refuses_quotes, is_off)
    }

    /// Whether the new fields that a field is copied to would take a number in quotes, as their templates define them.
    pub fn new_targets_take_quotes(&self, definition: &Value, kind: Type) -> bool {
        copied_to(definition)
            .into_iter()
            .filter(|target| self.slot(target) == Slot::Open)
            .all(|target| !matches!(self.template_for(&target, kind), Slot::Mapped(it) if !self.takes_quotes(it)))
    }

    /// The fields that also index a field's values: its multi-fields, and the mapped fields that it is copied to.
    pub fn others(&self, definition: &Value) -> Vec<Value> {
        let multi_fields =
            |of: &Value| Vec::from_iter(of["fields"].as_object().into_iter().flat_map(Map::values).cloned());
        let mut others = multi_fields(definition);
        for target in copied_to(definition) {
            if let Slot::Mapped(target) = self.slot(&target) {
                others.extend(multi_fields(target).into_iter().chain([target.clone()]));
            }
        }
        others
    }

    /// What the dynamic templates make of a new field with values of some type.
    ///
    /// The gateways' own code matches them. It is given each as a keyword whose `ignore_above` is the template's number,
    /// since the real ones may need the index's analyzers, or refuse the specimen.
    pub fn template_for(&self, name: &str, kind: Type) -> Slot<'_> {
        let is_flat = |real: &Value| real["type"] == "flat_object";
        let named = items(&self.json["dynamic_templates"]).filter_map(Value::as_object).flatten();
        let templates = Vec::from_iter(named.map(|(_, template)| template));
        let numbered = templates.iter().enumerate().map(|(number, &template)| {
            let mut numbered = template.clone();
            match (&template["mapping"], &mut numbered["mapping"]) {
                (real, Value::Object(options))
                    if is_object(real) || is_flat(real) || real["type"] == "{dynamic_type}" =>
                {
                    options.retain(|option, _| ["type", "enabled", "dynamic"].contains(&option.as_str()));
                }
                (_, mapping) => *mapping = json!({"type": "keyword", "ignore_above": number}),
            }
            json!({number.to_string(): numbered})
        });
        let rules = ["date_detection", "dynamic_date_formats"].map(|rule| Some((rule, self.json.get(rule)?.clone())));
        let parents =
            name.split('.').scan(&self.json, |object, key| Some(std::mem::replace(object, &object["properties"][key])));
        let rules =
            rules.into_iter().chain([parents.filter_map(|it| Some(("dynamic", it.get("dynamic")?.clone()))).last()]);
        let rules = rules
            .flatten()
            .chain([("dynamic_templates", numbered.collect()), ("properties", self.objects_around(name))]);
        let Ok(schema) = parse_mapping(&rules.collect()) else {
            return Slot::Open;
        };
        let mut discovery = Discovery::new(&schema);
        let change = discovery.read(kind.specimen(name).to_string().as_bytes()).ok().and_then(|()| discovery.finish());
        match change.as_ref().and_then(|change| change.fields.first()) {
            Some(field) if field.flat && field.name != name => Slot::Mapped(&KEYWORD),
            Some(field) if field.kind == FieldKind::Keyword => {
                Slot::Mapped(&templates[field.ignore_above.unwrap_or(0) as usize]["mapping"])
            }
            Some(_) => Slot::Open,
            None => Slot::Closed,
        }
    }

    /// The `properties` of a mapping that has only the objects around a name that this one has.
    fn objects_around(&self, name: &str) -> Value {
        let mut paths = name.rmatch_indices('.').map(|(dot, _)| &name[..dot]);
        let innermost = paths.find(|path| matches!(self.slot(path), Slot::Mapped(_)));
        innermost.map(|path| (path, json!({"type": "object"}))).into_iter().collect()
    }

    /// Whether a document makes a date of a new field that is spelled in one of the usual ways.
    pub fn detects_usual_dates(&self) -> bool {
        !is_off(&self.json["date_detection"]) && self.json["dynamic_date_formats"].is_null()
    }

    /// Has its index map some fields, and creates that if need be.
    pub fn add_fields(&self, gateways: &mut Gateways, index: &str, fields: &[(&str, Type)]) -> Result<()> {
        let nearest = |kind: Type| {
            if kind == Type::Date && !self.detects_usual_dates() { Type::Text } else { kind.nearest_dynamic() }
        };
        let (dynamic, explicit): (Vec<_>, Vec<_>) = fields.iter().partition(|&&(name, kind)| {
            kind == nearest(kind) || kind == Type::Date && matches!(self.template_for(name, kind), Slot::Mapped(_))
        });
        if let Some(&&(name, kind)) = explicit.first() {
            show(gateways, index, vec![json!({})])?;
            let definition = |(name, kind): &&(&str, Type)| (name.to_string(), json!({"type": kind.to_string()}));
            let body = json!({"properties": Map::from_iter(explicit.iter().map(definition))}).to_string();
            let path = format!("/{}/_mapping", segment(&destination(gateways, index)?));
            gateways.insist("PUT", &path, Some(&new_key()?), body.as_bytes()).with_context(|| {
            let nearest = nearest(kind);
            format!(
                "[{name}] could not be mapped as a {kind}. That takes an admin's key, unlike --type {name}={nearest}"
            )
        })?;
        }
        show(gateways, index, dynamic.iter().map(|(name, kind)| kind.specimen(name)).collect())
    }
}

/// Has an index map the fields of some documents, without storing them.
///
/// An `index` with an `if_seq_no` of 0 fails. A gateway knows it by the form of its id, and still creates the index and the fields.
/// That goes by the index's own templates, and takes no more than the right to write.
fn show(gateways: &mut Gateways, index: &str, mut documents: Vec<Value>) -> Result<()> {
    let path = format!("/{}/_bulk", segment(index));
    while !documents.is_empty() {
        let action = json!({"index": {"_id": new_key()?, "if_seq_no": 0, "if_primary_term": 1}});
        let lines = String::from_iter(documents.iter().map(|document| format!("{action}\n{document}\n")));
        let answer = gateways.insist("POST", &path, Some(&new_key()?), lines.as_bytes())?;
        let answer: Value = serde_json::from_slice(&answer)?;
        // A field that is refused for good is reported with the documents that have it.
        let is_put_off = |item: &Value| matches!(item["index"]["status"].as_u64(), Some(429 | 500..));
        let (sent, mut outcomes) = (documents.len(), items(&answer["items"]));
        documents.retain(|_| outcomes.next().is_none_or(is_put_off));
        let reason = &answer["items"][0]["index"]["error"]["reason"];
        ensure!(documents.len() < sent, "nothing was imported, since {index} cannot map new fields now: {reason}");
    }
    Ok(())
}

/// The definition that stands for any member of a field whose members are not mapped one by one.
fn member_of(definition: &Value) -> Option<&'static Value> {
    match definition["type"].as_str()? {
        "flat_object" => Some(&KEYWORD),
        "rank_features" => Some(&FEATURE),
        _ => None,
    }
}

/// The fields in a definition's `copy_to`.
pub fn copied_to(definition: &Value) -> Vec<String> {
    match &definition["copy_to"] {
        Value::String(target) => vec![target.clone()],
        targets => serde_json::from_value(targets.clone()).unwrap_or_default(),
    }
}

fn is_off(option: &Value) -> bool {
    *option == false || *option == "false" || *option == "strict"
}

fn is_object(definition: &Value) -> bool {
    matches!(definition["type"].as_str(), None | Some("object" | "nested"))
}

fn items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}
