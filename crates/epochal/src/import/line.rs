//! Finds the id and the document in one line. Whatever would make a gateway refuse a whole `_bulk` is caught here.

use epochal_json::Raw;
use epochal_model::ExternalVersion;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

const MAX_ID_BYTES: usize = 512;
const MAX_ROUTING_BYTES: usize = 512;
/// What an action of OpenSearch's or Elasticsearch's `_bulk` may have, beside keys that begin with `_`.
const BULK_OPTIONS: [&str; 13] = [
    "dynamic_templates",
    "if_primary_term",
    "if_seq_no",
    "list_executed_pipelines",
    "op_type",
    "parent",
    "pipeline",
    "require_alias",
    "require_data_stream",
    "retry_on_conflict",
    "routing",
    "version",
    "version_type",
];

/// What a hit or the answer to a get may have beside its `_source`, apart from keys that begin with `_`.
const PARTS_OF_A_HIT: [&str; 8] =
    ["epoch", "fields", "found", "highlight", "inner_hits", "matched_queries", "sort", "stale"];

type Members<'a> = BTreeMap<String, Raw<'a>>;

/// How lines are read.
#[derive(Clone, Copy)]
pub enum Reading<'a> {
    /// Each replaces what has its id, and keeps its `_version` unless that has a higher one. If a field of the document
    /// is named, the id is in that, and the version that went with another id is dropped.
    Import(Option<&'a str>),
    /// They are from a backup or another server, and keep their `_version`. Clients that number versions themselves rely on it.
    /// Only those with this `_mapping` are taken.
    Restore(Option<u64>),
}

/// What the action line of a `_bulk` says of a document.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Action {
    #[serde(rename = "_id", skip_serializing_if = "Option::is_none")]
    pub id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub routing: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    version_type: Option<&'static str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    if_seq_no: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    if_primary_term: Option<u64>,
}

impl Action {
    /// About how long its line is.
    pub fn bytes(&self) -> usize {
        32 + self.id.iter().chain(&self.routing).map(String::len).sum::<usize>()
    }

    /// The same, to replace just one version of a document. If that one's number is higher, it counts on from there.
    pub fn in_place_of(&self, seq_no: u64, version: u64) -> Action {
        let mut action = Action { if_seq_no: Some(seq_no), if_primary_term: Some(1), ..self.clone() };
        if self.version < Some(version) {
            action.drop_version();
        }
        action
    }

    /// Has it replace a document with a higher version, and keep that. False if its own version is not in the way.
    pub fn raise_version(&mut self, version: u64) -> bool {
        self.version.as_mut().filter(|own| **own < version).map(|own| *own = version).is_some()
    }

    /// Has it replace a document whatever that one's version is. False if it would already.
    pub fn drop_version(&mut self) -> bool {
        self.version_type = None;
        self.version.take().is_some()
    }
}

#[derive(Debug, PartialEq)]
pub enum Line<'a> {
    Document {
        action: Action,
        source: Cow<'a, [u8]>,
    },
    /// The file is the body of a `_bulk`, and its actions would pass for documents.
    BulkAction,
    /// It is restored under another mapping.
    Skipped,
}

/// The error says what is wrong with the line.
pub fn parse<'a>(line: &'a [u8], reading: Reading<'_>, may_be_action: bool) -> Result<Line<'a>, String> {
    let outer = members(line)?;
    if may_be_action && is_bulk_action(&outer) {
        return Ok(Line::BulkAction);
    }
    // No document has a field of this name.
    let wrapped = outer.get("_source").map(|source| source.get().as_bytes());
    let is_lost = |key: &&String| !key.starts_with('_') && !PARTS_OF_A_HIT.contains(&key.as_str());
    if let Some(key) = wrapped.and_then(|_| outer.keys().find(is_lost)) {
        return Err(format!("it has [{key}] beside its [_source], which alone would be stored"));
    }
    let beside = |name| wrapped.and(outer.get(name).copied()).filter(|value| value.get() != "null");
    if let Reading::Restore(mapping) = reading
        && mapping != beside("_mapping").and_then(|number| number.get().parse().ok())
    {
        return Ok(Line::Skipped);
    }
    let field = |members: &Members<'a>, name| find(members, name).ok_or(format!("it has no field [{name}]"));
    let id = match (reading, wrapped) {
        (Reading::Import(Some(name)), Some(source)) => Some(field(&members(source)?, name)?),
        (Reading::Import(Some(name)), None) => Some(field(&outer, name)?),
        _ => outer.get("_id").copied(),
    };
    let version_type = match reading {
        Reading::Restore(_) => Some("external"),
        Reading::Import(None) if id.is_some() => Some("external_gte"),
        Reading::Import(_) => None,
    };
    let version = version_type.and(beside("_version"));
    let action = Action {
        id: id.map(read_id).transpose()?,
        routing: beside("_routing").or_else(|| routing_among(beside("fields")?)).map(read_routing).transpose()?,
        version: version.map(read_version).transpose()?,
        version_type: version.and(version_type),
        ..Action::default()
    };
    let source = match wrapped {
        None if outer.contains_key("_id") => without_id(line)?.into(),
        _ => wrapped.unwrap_or(line).into(),
    };
    if matches!(reading, Reading::Import(_)) && version.is_some() {
        // The cluster could take it for one of a backup, and let it pass.
        epochal_source::check_doc_count(wrapped.unwrap_or(line), None).map_err(|error| error.reason)?;
    }
    Ok(Line::Document { action, source })
}

/// A hit may have its routing among its `fields`, alone or as a list of one.
fn routing_among(fields: Raw<'_>) -> Option<Raw<'_>> {
    let routing = *members(fields.get().as_bytes()).ok()?.get("_routing")?;
    let only = epochal_json::from_str::<[Raw; 1]>(routing.get()).map_or(routing, |[only]| only);
    (only.get() != "null").then_some(only)
}

/// A name with dots may be one key, or lead into objects.
fn find<'a>(object: &Members<'a>, name: &str) -> Option<Raw<'a>> {
    object.get(name).copied().or_else(|| {
        let (parent, rest) = name.split_once('.')?;
        find(&members(object.get(parent)?.get().as_bytes()).ok()?, rest)
    })
}

/// No document may have a field of that name. The others keep their order and their spelling.
fn without_id(object: &[u8]) -> Result<Vec<u8>, String> {
    struct Others;
    impl<'a> Visitor<'a> for Others {
        type Value = Vec<String>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str("an object")
        }

        fn visit_map<A: MapAccess<'a>>(self, mut members: A) -> Result<Vec<String>, A::Error> {
            let mut others = Vec::new();
            while let Some((key, value)) = members.next_entry::<String, Raw>()? {
                if key != "_id" {
                    others.push(format!("{}:{value}", serde_json::Value::String(key)));
                }
            }
            Ok(others)
        }
    }
    let others = epochal_json::visit(object, Others);
    Ok(format!("{{{}}}", others.map_err(|error| error.to_string())?.join(",")).into_bytes())
}

fn members(json: &[u8]) -> Result<Members<'_>, String> {
    epochal_json::from_slice(json).map_err(|error| match error.is_data() {
        _ if str::from_utf8(json).is_err() => {
            "it is not UTF-8; if the file has another encoding, give --encoding".into()
        }
        true => "it is not a JSON object".into(),
        false => format!("it is not JSON: {}", error.to_string().replace("line 1 ", "")),
    })
}

fn is_bulk_action(line: &Members<'_>) -> bool {
    let is_option = |key: &String| key.starts_with('_') || BULK_OPTIONS.contains(&key.as_str());
    let is_metadata = |value: Raw| members(value.get().as_bytes()).is_ok_and(|it| it.keys().all(is_option));
    let is_verb = |key: &str| ["index", "create", "update", "delete"].contains(&key);
    line.len() == 1 && line.iter().all(|(key, value)| is_verb(key) && is_metadata(*value))
}

fn read_text(what: &str, json: Raw) -> Result<String, String> {
    match json.get().as_bytes() {
        [b'-' | b'0'..=b'9', ..] => Ok(json.get().to_owned()),
        _ => serde_json::from_str(json.get()).map_err(|_| format!("its {what} is neither a string nor a number")),
    }
}

fn read_routing(json: Raw) -> Result<String, String> {
    let routing = read_text("routing", json)?;
    match routing.len() {
        0..=MAX_ROUTING_BYTES => Ok(routing),
        bytes => Err(format!("its routing has {bytes} bytes, and may have {MAX_ROUTING_BYTES}")),
    }
}

/// Earlier releases let a version grow beyond the highest that can be written.
fn read_version(json: Raw) -> Result<u64, String> {
    let number: u64 = json.get().parse().map_err(|_| "its version is not a number")?;
    Ok(number.min(ExternalVersion::MAX))
}

fn read_id(json: Raw) -> Result<String, String> {
    /// As MongoDB exports an id.
    #[derive(Deserialize)]
    struct ObjectId {
        #[serde(rename = "$oid")]
        hex: String,
    }
    let id = match serde_json::from_str(json.get()) {
        Ok(ObjectId { hex }) if json.get().starts_with('{') => hex,
        _ => read_text("id", json)?,
    };
    match id.len() {
        1..=MAX_ID_BYTES => Ok(id),
        bytes => Err(format!("its id has {bytes} bytes, and must have 1 to {MAX_ID_BYTES}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_id_comes_from_a_field_or_from_beside_the_document() {
        for (line, id_field, id, source) in [
            (r#"{"sku": 1.10}"#, None, None, r#"{"sku": 1.10}"#),
            (r#"{"sku": 1.10}"#, Some("sku"), Some("1.10"), r#"{"sku": 1.10}"#),
            (r#"{"_id": "a\"", "_source": {"sku": 7}}"#, None, Some("a\""), r#"{"sku": 7}"#),
            (r#"{"_id": "a", "_version": 3, "_source": {"sku": 7}}"#, Some("sku"), Some("7"), r#"{"sku": 7}"#),
            (r#"{"z": 1.10, "_id": 5, "a": {"_id": 1}}"#, None, Some("5"), r#"{"z":1.10,"a":{"_id": 1}}"#),
            (r#"{"_id": {"$oid": "5f1d"}}"#, None, Some("5f1d"), "{}"),
            (r#"{"index": {"name": "a"}}"#, None, None, r#"{"index": {"name": "a"}}"#),
        ] {
            let action = Action { id: id.map(String::from), ..Action::default() };
            let expected = Line::Document { action, source: source.as_bytes().into() };
            assert_eq!(parse(line.as_bytes(), Reading::Import(id_field), true), Ok(expected));
        }
        assert_eq!(parse(br#"{"index": {"_id": "1"}}"#, Reading::Import(None), true), Ok(Line::BulkAction));
    }

    #[test]
    fn a_routing_among_the_fields_of_a_hit_is_kept() {
        for (given, routing) in [(r#""a""#, Some("a")), (r#"["a"]"#, Some("a")), ("null", None)] {
            let line = format!(r#"{{"_id": "1", "_source": {{}}, "fields": {{"_routing": {given}}}}}"#);
            let parsed = parse(line.as_bytes(), Reading::Import(None), true);
            let Ok(Line::Document { action, .. }) = parsed else { panic!("{parsed:?}") };
            assert_eq!(action.routing.as_deref(), routing);
        }
    }

    #[test]
    fn a_bad_line_names_its_fault() {
        for (line, fault) in [
            (r#"{"sku": 1"#, "not JSON"),
            ("[1]", "not a JSON object"),
            ("{}", "no field [sku]"),
            (r#"{"sku": null}"#, "neither"),
            (r#"{"sku": ""}"#, "0 bytes"),
        ] {
            assert!(parse(line.as_bytes(), Reading::Import(Some("sku")), true).unwrap_err().contains(fault), "{line}");
        }
    }
}
