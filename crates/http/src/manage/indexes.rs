//! Creating, describing and deleting indexes.

use super::{aliases, common_filters};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::reply::Reply;
use crate::request::Request;
use epochal_gateway::{Read, Reader};
use epochal_model::{Alias, ErrorKind, Index, IndexId, Pattern, Schema, Sharding, Term, check_index_name};
use serde_json::{Map, Value as Json, json};
use std::sync::Arc;

const MAX_SHARDS: u64 = 1024;
const MAX_PATTERNS: usize = 1024;

/// Settings, and families of them, that tune machinery of OpenSearch's and cannot change an answer.
const HARMLESS_SETTINGS: &[&str] = &[
    "codec",
    "indexing.slowlog",
    "max_ngram_diff",
    "max_shingle_diff",
    "merge",
    "number_of_routing_shards",
    "queries.cache",
    "refresh_interval",
    "requests.cache",
    "search.idle",
    "search.slowlog",
    "translog",
    "unassigned.node_left",
];

/// Which part of an index's description is asked for.
#[derive(Clone, Copy, PartialEq)]
pub enum Part {
    All,
    Mappings,
    Settings,
}

/// Refuses an expression that could stand for several indexes.
pub fn single(name: &str) -> Result<&str> {
    if name == "_all" || name.contains([',', '*']) {
        return Err(Failure::illegal(format!("several indexes in one request are not supported: [{name}]")));
    }
    Ok(name)
}

pub fn find(reader: &Reader, name: &str) -> Result<Arc<Index>> {
    reader.index(single(name)?).map_err(|error| Failure::from(error).about(name))
}

/// The parts of an expression such as `shop,old-*`.
pub fn patterns(expression: &str) -> impl Iterator<Item = &str> {
    expression.split(',').map(|pattern| if pattern == "_all" { "*" } else { pattern })
}

/// The indexes that an expression stands for. A part without a wildcard must name something, unless it `may_be_missing`.
pub fn select(reader: &Reader, expression: &str, may_be_missing: bool) -> Result<Vec<Arc<Index>>> {
    if patterns(expression).count() > MAX_PATTERNS || patterns(expression).any(|pattern| pattern.starts_with('-')) {
        return Err(Failure::illegal(format!("a list of indexes has at most {MAX_PATTERNS} parts, and excludes none")));
    }
    for name in patterns(expression).filter(|pattern| !may_be_missing && !pattern.contains('*')) {
        if !reader.aliases().any(|(alias, _)| alias.name == name) {
            find(reader, name)?;
        }
    }
    let prepared = Vec::from_iter(patterns(expression).map(Pattern::new));
    let is_named = |name: &str| prepared.iter().any(|pattern| pattern.fits(name));
    let aliased = Vec::from_iter(reader.aliases().filter(|(alias, _)| is_named(&alias.name)).map(|(_, id)| id));
    Ok(reader.indexes().into_iter().filter(|index| is_named(&index.name) || aliased.contains(&index.id)).collect())
}

pub async fn create(mut request: Request<'_>, name: &str) -> Result<Reply> {
    check_index_name(name)?;
    let Definition { sharding, schema, aliases, common_filters } =
        parse_definition(request.object("create index")?, request.gateway.copies())?;
    request.params.ignore(&["wait_for_active_shards", "cluster_manager_timeout", "master_timeout"]);
    request.params.finish()?;
    let created = request.gateway.create_aliased_index(name, sharding, schema, aliases, request.deadline.left()).await;
    created.map_err(|error| Failure::from(error).about(name))?;
    request.gateway.mark_terms(name, common_filters, request.deadline.left()).await;
    Ok(Reply::ok(&json!({"acknowledged": true, "shards_acknowledged": true, "index": name})))
}

/// Adds fields to a mapping, or changes what becomes of unknown ones.
pub async fn remap(mut request: Request<'_>, name: &str) -> Result<Reply> {
    let mappings = &json::parse(&request.required_body()?, request.meter())?;
    request.params.ignore(&["cluster_manager_timeout", "master_timeout"]);
    request.params.finish()?;
    let change = |schema: &Schema| {
        epochal_source::parse_mapping_change(schema, mappings)
            .map_err(|error| ErrorKind::BadDocument.because(error.reason))
    };
    let changed = request.gateway.remap(name, change, request.deadline.left()).await;
    changed.map_err(|error| Failure::from(error).about(name))?;
    Ok(Reply::ok(&json!({"acknowledged": true})))
}

pub async fn delete(mut request: Request<'_>, name: &str) -> Result<Reply> {
    let may_be_missing = request.params.flag("ignore_unavailable")?.unwrap_or(false);
    request.params.ignore(&["cluster_manager_timeout", "master_timeout"]);
    request.finish_without_body()?;
    match request.gateway.delete_index(name, request.deadline.left()).await.map_err(Failure::from) {
        Err(failure) if !(may_be_missing && failure.status == 404) => Err(failure.about(name)),
        _ => Ok(Reply::ok(&json!({"acknowledged": true}))),
    }
}

pub async fn describe(mut request: Request<'_>, name: Option<&str>, part: Part) -> Result<Reply> {
    request.params.ignore(&["local", "cluster_manager_timeout", "master_timeout"]);
    let copies = request.gateway.copies();
    let describe =
        |reader: &Reader, index: &Index| (index.name.clone(), description(reader.aliases(), index, copies, part));
    Ok(Reply::of_read(read(request, name, describe).await?, |all, _| Reply::ok(&all.into_iter().collect())))
}

/// Has nothing to do, as an acknowledged write is already visible and durable.
pub async fn refresh(mut request: Request<'_>, name: Option<&str>) -> Result<Reply> {
    request.params.ignore(&["force", "wait_if_ongoing"]);
    Ok(Reply::of_read(read(request, name, |_, index| u64::from(index.shards)).await?, |shards, _| {
        let shards: u64 = shards.iter().sum();
        Reply::ok(&json!({"_shards": {"total": shards, "successful": shards, "failed": 0}}))
    }))
}

/// Looks at the named indexes, or else at all.
pub async fn read<T>(
    mut request: Request<'_>,
    expression: Option<&str>,
    look: impl Fn(&Reader, &Index) -> T + Sync,
) -> Result<Read<Result<Vec<T>>>>
where
    T: Send,
{
    let may_be_missing = request.params.flag("ignore_unavailable")?.unwrap_or(false);
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    let look_up = |reader: Reader| {
        let indexes = select(&reader, expression.unwrap_or("*"), may_be_missing);
        std::future::ready(Ok(indexes.map(|indexes| indexes.iter().map(|index| look(&reader, index)).collect())))
    };
    Ok(request.gateway.read(options, look_up).await?)
}

pub fn description<'a>(
    aliases: impl Iterator<Item = (&'a Alias, IndexId)>,
    index: &Index,
    copies: usize,
    part: Part,
) -> Json {
    let mappings = epochal_source::render_mapping(&index.schema);
    let mut settings = json!({"index": {
        "number_of_shards": index.shards.to_string(),
        "number_of_replicas": (copies - 1).to_string(),
        "provided_name": index.name,
        "uuid": index.id.0.to_string(),
    }});
    if !index.splits_hot_terms {
        settings["index"]["split_hot_terms"] = "false".into();
    }
    if let Ok(analysis) = serde_json::from_str(&index.schema.analyzers.definition) {
        settings["index"]["analysis"] = analysis;
    }
    match part {
        Part::All => {
            json!({"aliases": aliases::describe(aliases, index, "*"), "mappings": mappings, "settings": settings})
        }
        Part::Mappings => json!({"mappings": mappings}),
        Part::Settings => json!({"settings": settings}),
    }
}

/// What an index is created with.
struct Definition {
    sharding: Sharding,
    schema: Schema,
    aliases: Vec<Alias>,
    common_filters: Vec<Term>,
}

fn parse_definition(mut body: Object, copies: usize) -> Result<Definition> {
    let mut settings = Vec::new();
    flatten("", body.read("settings", json::members)?.unwrap_or_default(), &mut settings);
    let mappings = body.take("mappings").unwrap_or_else(|| json!({}));
    let aliases = body.read("aliases", aliases::parse_all)?.unwrap_or_default();
    body.finish()?;

    let (mut sharding, mut analysis) = (Sharding::default(), Json::Null);
    let mut filters = Vec::new();
    for (name, value) in settings {
        match name.strip_prefix("index.").unwrap_or(&name) {
            "number_of_shards" => match json::count(&name, value)? {
                count @ 1..=MAX_SHARDS => sharding.shards = count as u32,
                count => return Err(Failure::illegal(format!("[{name}] must be 1 to {MAX_SHARDS}, not [{count}]"))),
            },
            "split_hot_terms" => sharding.splits_hot_terms = json::flag(&name, value)?,
            "common_filters" => filters = json::strings(&name, value)?,
            "number_of_replicas" => {
                // A development server takes any number, so that it can be given the definitions meant for a cluster.
                let (asked, kept) = (json::count(&name, value)?, copies as u64 - 1);
                if kept > 0 && asked != kept {
                    let reason = format!("[{name}] must be {kept}, not [{asked}]: each zone holds one copy");
                    return Err(Failure::illegal(reason));
                }
            }
            other if other.starts_with("analysis.") => nest(&mut analysis, other, value)?,
            other if is_harmless(other) => {}
            other => return Err(Failure::illegal(format!("the setting [index.{other}] is not supported"))),
        }
    }
    let analyzers = analysis.get("analysis").map(epochal_source::parse_analyzers).transpose()?.unwrap_or_default();
    let schema = epochal_source::parse_mapping_with(analyzers, &mappings);
    let schema = schema.map_err(|error| Failure::bad_request("mapper_parsing_exception", error.reason))?;
    if !filters.is_empty() && !sharding.splits_hot_terms {
        return Err(Failure::illegal("[common_filters] moves terms, and so needs [split_hot_terms]"));
    }
    let common_filters = common_filters::parse(&filters, &schema)?;
    Ok(Definition { sharding, schema, aliases, common_filters })
}

/// Settings may be nested, dotted, or some of each.
fn flatten(prefix: &str, settings: Map<String, Json>, out: &mut Vec<(String, Json)>) {
    for (key, value) in settings {
        match value {
            Json::Object(inner) => flatten(&format!("{prefix}{key}."), inner, out),
            value => out.push((format!("{prefix}{key}"), value)),
        }
    }
}

/// Undoes [`flatten`] for a setting of the form `analysis.filter.name.option`.
fn nest(settings: &mut Json, name: &str, value: Json) -> Result<()> {
    let [analysis, section, item, option] = name.split('.').collect::<Vec<_>>()[..] else {
        return Err(Failure::illegal(format!("the setting [index.{name}] is not supported")));
    };
    settings[analysis][section][item][option] = value;
    Ok(())
}

fn is_harmless(setting: &str) -> bool {
    let mut rests = HARMLESS_SETTINGS.iter().filter_map(|family| setting.strip_prefix(family));
    rests.any(|rest| rest.is_empty() || rest.starts_with('.'))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shards(settings: Json, copies: usize) -> Result<u32> {
        parse_definition(Object::new("create index", json!({"settings": settings}))?, copies)
            .map(|it| it.sharding.shards)
    }

    #[test]
    fn settings_are_nested_or_dotted() {
        assert_eq!(shards(json!({}), 3).unwrap(), 240);
        assert_eq!(
            shards(json!({"index": {"number_of_shards": "8", "translog": {"durability": "async"}}}), 3).unwrap(),
            8
        );
        assert_eq!(shards(json!({"index.number_of_shards": 4, "refresh_interval": "-1"}), 3).unwrap(), 4);
        assert!(shards(json!({"number_of_shards": 0}), 3).is_err());
        assert!(shards(json!({"sort": {"field": "a"}}), 3).unwrap_err().reason.contains("[index.sort.field]"));
    }

    #[test]
    fn only_a_development_server_takes_any_number_of_replicas() {
        assert!(shards(json!({"number_of_replicas": 2}), 3).is_ok());
        assert!(shards(json!({"number_of_replicas": 1}), 3).is_err());
        assert!(shards(json!({"number_of_replicas": 2}), 1).is_ok());
    }
}
