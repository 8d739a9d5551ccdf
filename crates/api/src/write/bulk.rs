//! Cuts a `_bulk` body into writes. Documents stay slices of the body: the partitions parse them.

use super::item::{Item, Shared, Verb, VersionType, version_of};
use super::shown::Filters;
use bytes::Bytes;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::{json, source_filter};
use epochal_json::Raw;
use epochal_model::Write;
use serde::Deserialize;
use serde_json::Value as Json;

/// Far more than the longest id and index name take, even with every character escaped.
const MAX_ACTION_BYTES: usize = 16 << 10;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum ActionLine<'a> {
    #[serde(borrow)]
    Index(Metadata<'a>),
    Create(Metadata<'a>),
    Update(Metadata<'a>),
    Delete(Metadata<'a>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Metadata<'a> {
    #[serde(rename = "_index")]
    index: Option<String>,
    #[serde(borrow, rename = "_id")]
    id: Option<Raw<'a>>,
    /// Shippers send a null for it.
    #[serde(rename = "_type")]
    kind: Option<Raw<'a>>,
    #[serde(default, deserialize_with = "super::lenient::read")]
    if_seq_no: Option<u64>,
    #[serde(default, deserialize_with = "super::lenient::read")]
    if_primary_term: Option<u64>,
    #[serde(default, deserialize_with = "super::lenient::read")]
    version: Option<i128>,
    version_type: Option<VersionType>,
    routing: Option<Raw<'a>>,
    #[serde(default, deserialize_with = "super::lenient::read")]
    require_alias: Option<bool>,
    pipeline: Option<String>,
    op_type: Option<String>,
    #[serde(rename = "_source")]
    source: Option<Json>,
    #[serde(rename = "retry_on_conflict")]
    #[serde(default, deserialize_with = "super::lenient::read")]
    _retries: Option<u64>,
}

/// The verb and the index of each write, which its result repeats. They are kept as runs of equals.
#[derive(Default)]
pub struct Labels {
    verbs: Vec<Verb>,
    indexes: Vec<(String, usize)>,
    /// The length of each one's document, until that is taken.
    pub sizes: Vec<u32>,
}

impl Labels {
    fn push(&mut self, item: &Item) {
        self.verbs.push(item.verb);
        match self.indexes.last_mut() {
            Some((index, count)) if *index == item.index => *count += 1,
            _ => self.indexes.push((item.index.clone(), 1)),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Verb, &str)> {
        let indexes = self.indexes.iter().flat_map(|(index, count)| std::iter::repeat_n(index.as_str(), *count));
        self.verbs.iter().copied().zip(indexes)
    }
}

/// As in OpenSearch, a fault in an action or in an update's wrapper fails the whole request.
pub fn parse(
    body: &Bytes,
    default_index: Option<&str>,
    defaults: &Shared,
    meter: Meter,
) -> Result<(Vec<Write>, Labels, Filters)> {
    let mut writes = Vec::new();
    let mut labels = Labels::default();
    let mut filters = Filters::default();
    let mut lines = json::lines("bulk", body)?;
    while let Some((number, line)) = lines.find(|(_, line)| !line.is_empty()) {
        if matches!(line, [b'{', inside @ .., b'}'] if inside.iter().all(u8::is_ascii_whitespace)) {
            let reason =
                format!("Malformed action/metadata line [{number}], expected FIELD_NAME but found [END_OBJECT]");
            return Err(Failure::illegal(reason));
        }
        let write = parse_action(line, default_index, defaults).and_then(|item| {
            labels.push(&item);
            let source = match item.verb {
                Verb::Delete => &[],
                _ => lines.next().ok_or_else(|| Failure::illegal("the action has no document after it"))?.1,
            };
            labels.sizes.push(source.len() as u32);
            item.into_write(body.slice_ref(source), meter)
        });
        let (write, filter) = write.map_err(|failure| on_line(number, failure))?;
        filters.add(writes.len(), filter);
        writes.push(write);
    }
    Ok((writes, labels, filters))
}

fn on_line(number: usize, failure: Failure) -> Failure {
    if failure.is_of_whole_request() {
        return failure;
    }
    Failure::bad_request(failure.name, format!("line [{number}]: {}", failure.reason))
}

fn parse_action(line: &[u8], default_index: Option<&str>, defaults: &Shared) -> Result<Item> {
    if line.len() > MAX_ACTION_BYTES {
        return Err(Failure::illegal(format!("Malformed action/metadata line: over {MAX_ACTION_BYTES} bytes long")));
    }
    let malformed = |error| Failure::illegal(format!("Malformed action/metadata line: {error}"));
    let (verb, metadata) = match epochal_json::from_slice(line).map_err(malformed)? {
        ActionLine::Index(metadata) => (Verb::Index, metadata),
        ActionLine::Create(metadata) => (Verb::Create, metadata),
        ActionLine::Update(metadata) => (Verb::Update, metadata),
        ActionLine::Delete(metadata) => (Verb::Delete, metadata),
    };
    if metadata.kind.is_some() {
        return Err(Failure::illegal("Action/metadata line contains an unknown parameter [_type]"));
    }
    let Metadata { index, id, if_seq_no, if_primary_term, version, version_type, .. } = metadata;
    let verb = match metadata.op_type.map(|op_type| Verb::from_op_type(&op_type)) {
        None => verb,
        Some(Some(given)) if verb == Verb::Index || verb == given => given,
        Some(_) => return Err(Failure::illegal("[op_type] must be index or create, and is only for an index action")),
    };
    let routing = metadata.routing.map(|routing| read_name("routing", routing)).transpose()?;
    let source = metadata.source.map(|source| source_filter::from_json("_source", source)).transpose()?;
    let shared = Shared {
        routing: routing.or_else(|| defaults.routing.clone()),
        require_alias: metadata.require_alias.unwrap_or(defaults.require_alias),
        pipeline: metadata.pipeline.or_else(|| defaults.pipeline.clone()),
        source: source.map(Into::into).or_else(|| defaults.source.clone()),
        is_restoring: defaults.is_restoring,
    };
    let index =
        index.or_else(|| default_index.map(str::to_owned)).ok_or_else(|| Failure::invalid("index is missing"))?;
    Ok(Item {
        verb,
        index,
        id: id.map(|id| read_name("_id", id)).transpose()?,
        if_seq_no,
        if_primary_term,
        version: version_of(verb, version)?,
        version_type,
        shared,
    })
}

/// A number names a document by the very digits that it was written with.
fn read_name(key: &str, json: Raw) -> Result<String> {
    match json.get().as_bytes() {
        [b'-' | b'0'..=b'9', ..] => Ok(json.get().to_owned()),
        _ => serde_json::from_str(json.get())
            .map_err(|_| Failure::malformed(format!("[{key}] must be a string, not [{json}]"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use epochal_model::Action;

    #[test]
    fn documents_are_passed_on_unread() {
        let lines = [
            r#"{"index":{}}"#,
            "not json\r",
            "",
            r#"{"delete":{"_id":7,"_index":"b"}}"#,
            r#"{"create":{"_id":"x"}}"#,
            "",
        ];
        let body = lines.join("\n") + "\n";
        let (writes, labels, _) = parse(&body.into(), Some("a"), &Shared::default(), Meter::unlimited()).unwrap();
        let seen: Vec<_> = writes.iter().map(|write| (write.id.as_deref(), write.action.clone())).collect();
        let expected = [
            (None, Action::Index("not json".into())),
            (Some("7"), Action::Delete),
            (Some("x"), Action::Create(Bytes::new())),
        ];
        assert_eq!(seen, expected);
        assert!(labels.iter().eq([(Verb::Index, "a"), (Verb::Delete, "b"), (Verb::Create, "a")]));
    }

    #[test]
    fn a_null_type_an_exponent_and_empty_options_change_no_write() {
        let writes = |lines: &str| {
            let body = format!("{}\n", lines.replace('|', "\n")).into();
            // A script's write has the time of its request.
            let meter = Meter { now: Some(epochal_model::WallTime(0)), ..Meter::unlimited() };
            parse(&body, Some("a"), &Shared::default(), meter).ok().map(|it| format!("{:?}", it.0))
        };
        let version = r#"{"delete":{"_id":"1","version_type":"external","version":?}}"#;
        let script = r#"{"update":{"_id":"1"}}|{"script":{"source":"ctx._source.n = 1"?}}"#;
        for (lines, plain, odd, bad) in [
            (r#"{"delete":{"_id":"1"?}}"#, "", r#","_type":null"#, r#","_type":"log""#),
            (version, "1700000000000", "1.7e12", "1.75e1"),
            (script, "", r#","options":{}"#, r#","options":{"a":"b"}"#),
        ] {
            let [plain, odd, bad] = [plain, odd, bad].map(|part| writes(&lines.replace('?', part)));
            assert!(plain.is_some() && odd == plain && bad.is_none(), "{lines}");
        }
    }

    #[test]
    fn a_bad_action_names_its_line_and_its_fault() {
        for (action, fault) in [
            (r#"{"upsert":{}}"#, "`upsert`"),
            (r#"{"delete":{"_id":"1","parent":"r"}}"#, "`parent`"),
            (r#"{"delete":{}}"#, "id is missing"),
            (r#"{"index":{}}"#, "no document"),
            (r#"{"delete":{"_id":"1"},"index":{}}"#, "Malformed"),
        ] {
            let body = format!("{{\"index\":{{}}}}\n{{}}\n{action}\n");
            let reason =
                parse(&body.into(), Some("a"), &Shared::default(), Meter::unlimited()).err().expect(action).reason;
            assert!(reason.starts_with("line [3]") && reason.contains(fault), "{reason}");
        }
    }
}
