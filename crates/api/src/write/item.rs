//! One write, whether a URL or a line of a `_bulk` describes it.

use crate::documents::{MAX_ROUTING_BYTES, PRIMARY_TERM};
use bytes::Bytes;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::meter::Meter;
use epochal_dsl::params::Params;
use epochal_dsl::script::Script;
use epochal_dsl::{json, source_filter};
use epochal_json::Raw;
use epochal_model::{
    Action, ErrorKind, Expect, ExternalVersion, Extras, ScriptedUpdate, Seq, SourceFilter, Update, WallTime, Write,
};
use serde::Deserialize;
use std::{collections::BTreeMap, sync::Arc};

const MAX_ID_BYTES: usize = 512;
/// About the length of one item's result.
pub const RESULT_BYTES: usize = 200;
/// No version is ever given this number.
const NO_SUCH_SEQ: Seq = i64::MAX as Seq;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verb {
    Index,
    Create,
    Update,
    Delete,
}

impl Verb {
    pub fn name(self) -> &'static str {
        match self {
            Verb::Index => "index",
            Verb::Create => "create",
            Verb::Update => "update",
            Verb::Delete => "delete",
        }
    }

    pub fn from_op_type(op_type: &str) -> Option<Verb> {
        [Verb::Index, Verb::Create].into_iter().find(|verb| verb.name().eq_ignore_ascii_case(op_type))
    }
}

/// All that is said about a write, apart from its body.
#[derive(Clone)]
pub struct Item {
    pub verb: Verb,
    pub index: String,
    pub id: Option<String>,
    pub if_seq_no: Option<u64>,
    pub if_primary_term: Option<u64>,
    pub version: Option<u64>,
    pub version_type: Option<VersionType>,
    pub shared: Shared,
}

/// What a `_bulk` may say once, in its URL, for all items that do not say otherwise.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Shared {
    pub routing: Option<String>,
    pub require_alias: bool,
    pub pipeline: Option<String>,
    pub source: Option<Arc<SourceFilter>>,
    /// A copy replaces the very document that it has seen, and gives it its version from elsewhere.
    pub is_restoring: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VersionType {
    Internal,
    #[serde(alias = "external_gt")]
    External,
    ExternalGte,
}

impl VersionType {
    pub fn take(params: &mut Params<'_>) -> Result<Option<VersionType>> {
        let parse = |name: &str| serde_json::from_value(name.into()).ok();
        params.parsed("version_type", &"internal, external or external_gte", parse)
    }
}

impl Item {
    /// Charges for the write, and for its place in the response, which cannot be refused later. Also gives the filter
    /// for the source that it is to show.
    pub fn into_write(self, body: Bytes, meter: Meter) -> Result<(Write, Option<Arc<SourceFilter>>)> {
        let Shared { routing, require_alias, pipeline, source, is_restoring } = self.shared;
        let mut show = None;
        let mut condition = (self.if_seq_no, self.if_primary_term);
        let action = match self.verb {
            Verb::Index => Action::Index(body),
            Verb::Create => Action::Create(body),
            Verb::Update => {
                let Parsed { update, source: own_source, if_seq_no, if_primary_term } = parse_update(&body, meter)?;
                condition = (if_seq_no.or(self.if_seq_no), if_primary_term.or(self.if_primary_term));
                show = own_source.map(Arc::new).or(source).filter(|filter| **filter != SourceFilter::Nothing);
                update
            }
            Verb::Delete => Action::Delete,
        };
        let if_seq = match condition {
            (None, None) => None,
            (Some(seq), Some(PRIMARY_TERM)) => Some(seq),
            (Some(_), None | Some(0)) => return Err(Failure::invalid("if_seq_no is set, but if_primary_term is not")),
            (None, Some(_)) => return Err(Failure::invalid("if_primary_term is set, but if_seq_no is not")),
            // It goes through the log all the same, to conflict in an epoch like any other.
            (Some(_), Some(_)) => Some(NO_SUCH_SEQ),
        };
        let version = external_version(self.verb, self.version, self.version_type)?;
        let conditional = if_seq.is_some() || version.is_some();
        let mistake = match (&action, self.id.as_deref()) {
            _ if if_seq.is_some() && version.is_some() && !is_restoring => "if_seq_no can not be used with a version",
            _ if routing.as_ref().is_some_and(|it| it.len() > MAX_ROUTING_BYTES) => "routing is longer than 512 bytes",
            (_, Some(id)) if id.len() > MAX_ID_BYTES => "id is too long, must be no longer than 512 bytes",
            (Action::Update(_) | Action::Script(_) | Action::Delete, None) => "id is missing",
            (_, None) if conditional => "an id must be provided if if_seq_no or version is set",
            (Action::Create(_), _) if conditional => "create operations do not support if_seq_no; use index instead",
            (Action::Update(Update { upsert: Some(_), .. }), _) if conditional => {
                "if_seq_no can not be used with upsert"
            }
            (Action::Script(update), _) if conditional && update.upsert.is_some() => {
                "if_seq_no can not be used with upsert"
            }
            _ => "",
        };
        if !mistake.is_empty() {
            return Err(Failure::invalid(mistake));
        }

        let refuse = |reason: String| Action::Refuse(ErrorKind::IllegalArgument.because(reason));
        let action = match pipeline.filter(|name| name != "_none" && self.verb != Verb::Delete) {
            _ if self.id.as_deref() == Some("") => refuse("if _id is specified it must not be empty".into()),
            Some(name) => refuse(format!("pipeline with id [{name}] does not exist")),
            None => epochal_model::refuse_date_math(&self.index).map_or_else(Action::Refuse, |()| action),
        };
        let expect = match self.verb {
            // The version of a deletion must be kept, even if it comes before all else.
            Verb::Delete if version.is_none() => Expect::Index,
            _ if require_alias => Expect::Alias,
            _ => Expect::Nothing,
        };
        let routing = routing.filter(|routing| !routing.is_empty());
        let extras = Extras { version, routing, show: show.is_some(), ..Extras::default() };
        let extras = (extras != Extras::default()).then(|| extras.into());
        let write = Write { index: self.index, expect, id: self.id, action, if_seq, extras };
        let own_filter = show.as_ref().filter(|filter| Arc::strong_count(filter) == 1).map_or(0, |it| it.bytes());
        meter.spend(size_of::<Write>() + RESULT_BYTES + 2 * write.option_bytes() + own_filter)?;
        Ok((write, show))
    }
}

/// Java's high-level client gives each `create` the version -4, which says no more than that there must be no document.
pub fn version_of(verb: Verb, given: Option<i128>) -> Result<Option<u64>> {
    let wrong =
        |number| Failure::illegal(format!("[version] must be a whole number that is not negative, not [{number}]"));
    let given = given.filter(|&number| (verb, number) != (Verb::Create, -4));
    given.map(|number| u64::try_from(number).map_err(|_| wrong(number))).transpose()
}

fn external_version(verb: Verb, number: Option<u64>, kind: Option<VersionType>) -> Result<Option<ExternalVersion>> {
    Err(Failure::invalid(match (verb, number, kind.filter(|&kind| kind != VersionType::Internal)) {
        (_, None, None) => return Ok(None),
        (Verb::Create, _, Some(_)) => "create operations only support internal versioning. use index instead",
        (Verb::Update, ..) | (_, _, None) => {
            "internal versioning can not be used as a condition. use if_seq_no instead"
        }
        (_, Some(number), Some(kind)) if number <= ExternalVersion::MAX => {
            return Ok(Some(ExternalVersion { number, may_repeat: kind == VersionType::ExternalGte }));
        }
        _ => "an external version must be given, and be below 2^63",
    }))
}

/// The documents inside are only skipped over.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UpdateBody<'a> {
    #[serde(borrow)]
    doc: Option<Raw<'a>>,
    #[serde(borrow)]
    upsert: Option<Raw<'a>>,
    #[serde(borrow)]
    script: Option<Raw<'a>>,
    #[serde(borrow, rename = "_source")]
    source: Option<Raw<'a>>,
    #[serde(default, deserialize_with = "super::lenient::read")]
    doc_as_upsert: Option<bool>,
    #[serde(default, deserialize_with = "super::lenient::read")]
    scripted_upsert: Option<bool>,
    #[serde(default, deserialize_with = "super::lenient::read")]
    detect_noop: Option<bool>,
    #[serde(default, deserialize_with = "super::lenient::read")]
    if_seq_no: Option<u64>,
    #[serde(default, deserialize_with = "super::lenient::read")]
    if_primary_term: Option<u64>,
}

/// An update, with what its body says in place of its URL or its action.
struct Parsed {
    update: Action,
    source: Option<SourceFilter>,
    if_seq_no: Option<u64>,
    if_primary_term: Option<u64>,
}

fn parse_update(body: &Bytes, meter: Meter) -> Result<Parsed> {
    let malformed = |reason: &dyn std::fmt::Display| {
        Failure::bad_request("x_content_parse_exception", format!("the update is malformed: {reason}"))
    };
    // serde would also fill a struct from an array.
    if !body.starts_with(b"{") {
        return Err(malformed(&"it must be an object"));
    }
    let update: UpdateBody =
        epochal_json::from_slice(body).map_err(|error| misspelling(body).unwrap_or_else(|| malformed(&error)))?;
    let source = update.source.map(|raw| {
        let tree = meter.account.part();
        source_filter::from_json("_source", json::parse(raw.get().as_bytes(), meter.on(&tree))?)
    });
    let object = |name, raw: Raw| match raw.get().as_bytes() {
        object @ [b'{', ..] => Ok(body.slice_ref(object)),
        _ => Err(malformed(&format_args!("[{name}] must be an object"))),
    };
    if let Some(script) = update.script {
        if update.doc.is_some() || update.doc_as_upsert == Some(true) {
            return Err(Failure::invalid("can't provide both script and doc"));
        }
        let Script { source: script, params } = Script::of_write(script, meter)?;
        let upsert = update.upsert.map(|upsert| object("upsert", upsert)).transpose()?;
        let (runs_on_upsert, now) = (update.scripted_upsert == Some(true), WallTime(meter.now()));
        let params = Bytes::copy_from_slice(params.as_bytes());
        let scripted = |script: String| {
            Action::Script(ScriptedUpdate { script: script.into(), params, upsert, runs_on_upsert, now }.into())
        };
        let UpdateBody { if_seq_no, if_primary_term, .. } = update;
        let update = script.map_or_else(Action::Refuse, scripted);
        return Ok(Parsed { update, source: source.transpose()?, if_seq_no, if_primary_term });
    }
    let patch = object("doc", update.doc.ok_or_else(|| Failure::invalid("script or doc is missing"))?)?;
    let upsert = match update.doc_as_upsert {
        Some(true) => Some(patch.clone()),
        _ => update.upsert.map(|upsert| object("upsert", upsert)).transpose()?,
    };
    let UpdateBody { detect_noop, if_seq_no, if_primary_term, .. } = update;
    let update = Action::Update(Update { patch, upsert, detect_noop: detect_noop.unwrap_or(true) });
    Ok(Parsed { update, source: source.transpose()?, if_seq_no, if_primary_term })
}

fn misspelling(update: &[u8]) -> Option<Failure> {
    const KEYS: [&str; 5] = ["doc", "upsert", "_source", "doc_as_upsert", "detect_noop"];
    // Its members are not charged for, and a huge update has more wrong with it than a spelling.
    const MAX_BYTES: usize = 64 << 10;
    let update = Some(update).filter(|update| update.len() <= MAX_BYTES)?;
    let members: BTreeMap<&str, Raw> = epochal_json::from_slice(update).ok()?;
    let is_near = |given: &str, key: &str| given.len().abs_diff(key.len()) < 2 && strsim::osa_distance(given, key) == 1;
    members.keys().find_map(|given| {
        let meant = KEYS.iter().find(|key| is_near(given, key))?;
        let reason = format!("[UpdateRequest] unknown field [{given}] did you mean [{meant}]?");
        Some(Failure::bad_request("x_content_parse_exception", reason))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn update(body: &'static str) -> Result<Update> {
        parse_update(&body.into(), Meter::unlimited()).map(|parsed| match parsed.update {
            Action::Update(update) => update,
            other => panic!("{other:?} is no patch"),
        })
    }

    #[test]
    fn an_updates_documents_are_cut_out_as_they_are() {
        let parsed = update(r#"{"doc": {"a": 1.10} , "upsert":{"b":2}, "detect_noop":false}"#).unwrap();
        let expected = Update { patch: r#"{"a": 1.10}"#.into(), upsert: Some(r#"{"b":2}"#.into()), detect_noop: false };
        assert_eq!(parsed, expected);
        assert_eq!(update(r#"{"doc":{"a":1},"doc_as_upsert":true}"#).unwrap().upsert.unwrap(), r#"{"a":1}"#);
    }

    #[test]
    fn a_bad_update_names_its_fault() {
        for (body, fault) in [
            (r#"{"script":"ctx._source.a++","doc":{}}"#, "both script and doc"),
            (r#"{"doc":{},"fields":[]}"#, "`fields`"),
            (r#"{"doc":{},"upsret":{}}"#, "did you mean [upsert]"),
            (r#"{"doc":7}"#, "[doc]"),
            (r#"{"upsert":{}}"#, "doc is missing"),
            (r#"[{},null,null,null,null,null]"#, "an object"),
        ] {
            assert!(update(body).unwrap_err().reason.contains(fault), "{body}");
        }
    }

    #[test]
    fn another_primary_term_can_only_conflict() {
        let condition = |if_seq_no, if_primary_term| {
            let item = Item {
                verb: Verb::Delete,
                index: "a".into(),
                id: Some("1".into()),
                if_seq_no,
                if_primary_term,
                version: None,
                version_type: None,
                shared: Shared::default(),
            };
            item.into_write(Bytes::new(), Meter::unlimited()).map(|(write, _)| write.if_seq)
        };
        assert_eq!(condition(Some(7), Some(1)).unwrap(), Some(7));
        assert_eq!(condition(Some(7), Some(2)).unwrap(), Some(NO_SUCH_SEQ));
        assert!(condition(Some(7), None).is_err() && condition(None, Some(1)).is_err());
    }
}
