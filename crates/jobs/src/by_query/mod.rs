//! `_delete_by_query`, `_update_by_query` and `_reindex`: a scroll through the matches of one epoch,
//! with a batch of writes for each page.

mod run;
mod script;

use crate::Jobs;
use epochal_api::names::Selection;
use epochal_api::path::segments;
use epochal_api::request::Request;
use epochal_api::shared::SearchBody;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::json_tree;
use epochal_dsl::meter::Meter;
use epochal_dsl::url_query;
use epochal_model::{Action, Document, Expect, ExternalVersion, Extras, IndexId, SourceFilter, Write};
use epochal_platform::in_proportion_to;
use epochal_script::{Edit, Edited};
use script::{Editing, Given};
use serde_json::{Value as Json, json};
use std::sync::Arc;

pub const DELETE: usize = 0;
pub const UPDATE: usize = 1;
pub const COPY: usize = 2;

const DEFAULT_BATCH: u64 = 1000;
const MAX_BATCH: u64 = 10_000;
/// Every write repeats the name. No index or alias has a longer one.
const MAX_NAME_BYTES: usize = 255;
const MAX_ID_BYTES: usize = 512;

/// A job of one of the three kinds above.
pub struct ByQuery<const VERB: usize>(Plan);

pub fn add_kinds(jobs: &Jobs) {
    jobs.add_kind::<ByQuery<DELETE>>(Arc::default());
    jobs.add_kind::<ByQuery<UPDATE>>(Arc::default());
    jobs.add_kind::<ByQuery<COPY>>(Arc::default());
}

struct Plan {
    /// The indexes that it reads, as the request names them.
    source: String,
    search: SearchBody,
    task: Task,
    script: Option<Given>,
    max_docs: u64,
    proceeds_on_conflicts: bool,
    /// The last beginning whose pin ended before it had been used.
    lost: Option<run::Progress>,
}

/// What is done with each match.
enum Task {
    /// Unless it has changed since.
    Delete,
    /// Likewise. Without a script, it is only indexed again, by the mapping as it is now.
    Update,
    Copy(Destination),
}

struct Destination {
    index: String,
    needs_alias: bool,
    only_creates: bool,
    /// Set if copies keep their versions, and so replace only older ones, or if it is true, equal ones too.
    may_repeat_version: Option<bool>,
}

fn parse(verb: usize, request: &mut Request<'_>) -> Result<Plan> {
    let path = segments(request.line.1.path())?;
    match verb {
        DELETE => parse_delete(request, &path[0]),
        UPDATE => parse_update(request, &path[0]),
        _ => parse_copy(request),
    }
}

fn parse_delete(request: &mut Request<'_>, index: &str) -> Result<Plan> {
    let mut body = request.search_object("delete_by_query")?;
    url_query::move_into(&mut body, &mut request.params);
    let query = body.take("query").ok_or_else(|| Failure::invalid("query is missing"))?;
    // Java's client sends the size of a batch as `size`.
    let batch = request.params.number("scroll_size")?.or(body.read("size", json::count)?);
    body.ignore(&["_source"]);
    let search = json!({"query": query, "_source": false});
    Plan::parse(request, body, Task::Delete, index, search, batch)
}

fn parse_update(request: &mut Request<'_>, index: &str) -> Result<Plan> {
    let mut body = request.search_object("update_by_query")?;
    url_query::move_into(&mut body, &mut request.params);
    let search = body.take("query").map(|query| ("query", query)).into_iter().collect();
    let batch = request.params.number("scroll_size")?.or(body.read("size", json::count)?);
    Plan::parse(request, body, Task::Update, index, search, batch)
}

fn parse_copy(request: &mut Request<'_>) -> Result<Plan> {
    let mut body = request.search_object("reindex")?;
    let mut source = Object::new("source", body.require("source")?)?;
    let index = json::strings("index", source.require("index")?)?.join(",");
    let batch = source.read("size", json::count)?;
    let search = ["query", "_source"].into_iter().filter_map(|key| Some((key, source.take(key)?))).collect();
    source.finish()?;

    let mut dest = Object::new("dest", body.require("dest")?)?;
    let needs_alias = request.params.flag("require_alias")?.unwrap_or(false);
    let versioning = [("internal", None), ("external", Some(false)), ("external_gte", Some(true))];
    let destination = Destination {
        index: json::string("index", dest.require("index")?)?,
        needs_alias,
        only_creates: dest.choice("op_type", &[("index", false), ("create", true)])?.unwrap_or(false),
        may_repeat_version: dest.choice("version_type", &versioning)?.flatten(),
    };
    dest.choice("routing", &[("keep", ())])?;
    dest.finish()?;
    if destination.index.len() > MAX_NAME_BYTES {
        return Err(Failure::invalid(&format!("the name of an index has at most {MAX_NAME_BYTES} bytes")));
    }
    if destination.only_creates && destination.may_repeat_version.is_some() {
        return Err(Failure::invalid("create operations only support internal versioning, use index instead"));
    }
    Plan::parse(request, body, Task::Copy(destination), &index, search, batch)
}

impl Plan {
    /// Takes the options that all three requests have, and refuses any others.
    fn parse(
        request: &mut Request<'_>,
        mut body: Object,
        task: Task,
        index: &str,
        search: Json,
        batch: Option<u64>,
    ) -> Result<Plan> {
        let has_script = !matches!(task, Task::Delete) && body.take("script").is_some();
        let script = has_script.then(|| Given::parse(&request.body, request.meter())).transpose()?;
        request.take_active_shards()?;
        let params = &mut request.params;
        if let Some(value) = params.take("conflicts") {
            body.set("conflicts", value.into());
        }
        let proceeds_on_conflicts = body.choice("conflicts", &[("abort", false), ("proceed", true)])?.unwrap_or(false);
        let in_url = params.take("max_docs").map(|value| json::count("max_docs", value.into())).transpose()?;
        let max_docs = match (body.read("max_docs", json::count)?, in_url) {
            (Some(one), Some(other)) if one != other => {
                return Err(Failure::illegal(format!("[max_docs] set to two different values [{one}] and [{other}]")));
            }
            (in_body, in_url) => in_body.or(in_url).unwrap_or(u64::MAX),
        };
        body.finish()?;

        let selection = Selection::from_params(params)?;
        params.take_preference()?;
        params.ignore(&["refresh", "request_cache", "scroll", "slices"]);
        params.finish()?;

        if batch == Some(0) {
            return Err(Failure::invalid("[size] cannot be [0] in a scroll context"));
        }
        let mut search = Object::new("search", search)?;
        search.set("sort", "_doc".into());
        search.set("size", batch.unwrap_or(DEFAULT_BATCH).min(max_docs).clamp(1, MAX_BATCH).into());
        let mut search = SearchBody::parse_without_url(search, Some(index))?;
        search.bytes = request.account.charged();
        search.selection = selection;
        search.chooses_writes = true;
        search.changes_matches = !matches!(task, Task::Copy(_));
        search.respelled = in_proportion_to(10 * request.body.len(), || json_tree::respelled(&request.body)).into();
        if matches!(task, Task::Copy(_)) && search.source == SourceFilter::Nothing {
            return Err(Failure::invalid("_source:false is not supported in this context"));
        }
        Ok(Plan { source: index.into(), search, task, script, max_docs, proceeds_on_conflicts, lost: None })
    }
}

impl Task {
    /// Runs a script on a match of the index `read`. `None` if that leaves nothing to write.
    fn write_edited(
        &self,
        script: &Editing,
        index: &(String, IndexId),
        read: &epochal_model::Index,
        mut document: Document,
        meter: Meter,
    ) -> Result<Option<Write>> {
        let Edited { edit, address } = script.run(&read.name, &document, meter)?;
        let is_deletion = edit == Edit::Delete;
        match edit {
            Edit::Leave => return Ok(None),
            Edit::Store(source) => meter.spend(2 * source.len()).map(|()| document.source = Some(source.into()))?,
            Edit::Delete => {}
        }
        let mut elsewhere = None;
        if let Some(address) = address {
            let fits = |name: &String| (1..=MAX_ID_BYTES).contains(&name.len());
            let (Task::Copy(_), [Some(name), Some(id), routing], true) =
                (self, address.clone(), address.iter().flatten().all(fits))
            else {
                return Err(Failure::illegal(
                    "only the script of a reindex can change [_index], [_id] or [_routing], each to at most 512 bytes",
                ));
            };
            (document.id, document.routing, elsewhere) = (id, routing, Some(name).filter(|name| *name != read.name));
        }
        let mut write = self.write(index, document);
        if let Some(name) = elsewhere {
            let needs_alias = matches!(self, Task::Copy(Destination { needs_alias: true, .. }));
            (write.index, write.expect) = (name, if needs_alias { Expect::Alias } else { Expect::Nothing });
        }
        Ok(Some(if is_deletion { Write { action: Action::Delete, ..write } } else { write }))
    }

    fn write(&self, (name, index): &(String, IndexId), document: Document) -> Write {
        let Document { id, version, seq, routing, source, .. } = document;
        let mut extras = Extras { routing, ..Extras::default() };
        let (action, if_seq) = match self {
            Task::Delete => (Action::Delete, Some(seq)),
            Task::Update => (Action::Index(source.expect("an update asks for the source")), Some(seq)),
            Task::Copy(Destination { only_creates, may_repeat_version, .. }) => {
                extras.version = may_repeat_version.map(|may_repeat| ExternalVersion { number: version, may_repeat });
                let source = source.expect("a copy asks for the source");
                (if *only_creates { Action::Create(source) } else { Action::Index(source) }, None)
            }
        };
        let extras = (extras != Extras::default()).then(|| Box::new(extras));
        let expect = Expect::Same(*index);
        Write { index: name.clone(), expect, id: Some(id), action, if_seq, extras }
    }
}
