//! Creating, describing and deleting indexes.

use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::reply::Reply;
use crate::request::Request;
use epochal_gateway::{Read, Reader};
use epochal_model::{Index, Schema};
use serde_json::{Map, Value as Json, json};
use std::sync::Arc;

const DEFAULT_SHARDS: u32 = 240;
const MAX_SHARDS: u64 = 1024;
const MAX_NAME_BYTES: usize = 255;

/// Settings, and families of them, that tune machinery of OpenSearch's and cannot change an answer.
const HARMLESS_SETTINGS: &[&str] = &[
    "codec",
    "indexing.slowlog",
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
    reader.index(name).map_err(|error| Failure::from(error).about(name))
}

pub async fn create(mut request: Request<'_>, name: &str) -> Result<Reply> {
    check_name(name)?;
    let (shards, schema) = parse_definition(request.object("create index")?, request.gateway.copies())?;
    request.params.ignore(&["wait_for_active_shards", "cluster_manager_timeout", "master_timeout"]);
    request.params.finish()?;
    let created = request.gateway.create_index(name, shards, schema, request.deadline.left()).await;
    created.map_err(|error| Failure::from(error).about(name))?;
    Ok(Reply::ok(&json!({"acknowledged": true, "shards_acknowledged": true, "index": name})))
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
    Ok(Reply::of_read(read(request, name).await?, |indexes, _| {
        Reply::ok(&indexes.iter().map(|index| (index.name.clone(), description(index, copies, part))).collect())
    }))
}

/// Has nothing to do, as an acknowledged write is already visible and durable.
pub async fn refresh(mut request: Request<'_>, name: Option<&str>) -> Result<Reply> {
    request.params.ignore(&["force", "wait_if_ongoing"]);
    Ok(Reply::of_read(read(request, name).await?, |indexes, _| {
        let shards: u64 = indexes.iter().map(|index| u64::from(index.shards)).sum();
        Reply::ok(&json!({"_shards": {"total": shards, "successful": shards, "failed": 0}}))
    }))
}

/// The named index, or else all.
async fn read(mut request: Request<'_>, name: Option<&str>) -> Result<Read<Result<Vec<Arc<Index>>>>> {
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    let look_up = |reader: Reader| {
        std::future::ready(Ok(match name {
            Some(name) => find(&reader, name).map(|index| vec![index]),
            None => Ok(reader.indexes()),
        }))
    };
    Ok(request.gateway.read(options, look_up).await?)
}

fn description(index: &Index, copies: usize, part: Part) -> Json {
    let mappings = epochal_source::render_mapping(&index.schema);
    let settings = json!({"index": {
        "number_of_shards": index.shards.to_string(),
        "number_of_replicas": (copies - 1).to_string(),
        "provided_name": index.name,
        "uuid": index.id.0.to_string(),
    }});
    match part {
        Part::All => json!({"aliases": {}, "mappings": mappings, "settings": settings}),
        Part::Mappings => json!({"mappings": mappings}),
        Part::Settings => json!({"settings": settings}),
    }
}

fn check_name(name: &str) -> Result<()> {
    const FORBIDDEN: &str = r#" "*\<|,>/?#:"#;
    let rule = if name.chars().any(|c| FORBIDDEN.contains(c) || c.is_control()) {
        format!("must not contain control characters or any of [{FORBIDDEN}]")
    } else if name.to_lowercase() != name {
        "must be lowercase".into()
    } else if name.starts_with(['_', '-', '+']) {
        "must not start with '_', '-', or '+'".into()
    } else if name == "." || name == ".." {
        "must not be '.' or '..'".into()
    } else if name.len() > MAX_NAME_BYTES {
        format!("must not be longer than {MAX_NAME_BYTES} bytes")
    } else {
        return Ok(());
    };
    Err(Failure::bad_request("invalid_index_name_exception", format!("Invalid index name [{name}], {rule}")))
}

/// The number of shards, and the mapping.
fn parse_definition(mut body: Object, copies: usize) -> Result<(u32, Schema)> {
    let mut settings = Vec::new();
    flatten("", body.read("settings", json::members)?.unwrap_or_default(), &mut settings);
    let mappings = body.take("mappings").unwrap_or_else(|| json!({}));
    if body.read("aliases", json::members)?.is_some_and(|aliases| !aliases.is_empty()) {
        return Err(Failure::illegal("[aliases] are not supported"));
    }
    body.finish()?;

    let mut shards = DEFAULT_SHARDS;
    for (name, value) in settings {
        match name.strip_prefix("index.").unwrap_or(&name) {
            "number_of_shards" => match json::count(&name, value)? {
                count @ 1..=MAX_SHARDS => shards = count as u32,
                count => return Err(Failure::illegal(format!("[{name}] must be 1 to {MAX_SHARDS}, not [{count}]"))),
            },
            "number_of_replicas" => {
                // A development server takes any number, so that it can be given the definitions meant for a cluster.
                let (asked, kept) = (json::count(&name, value)?, copies as u64 - 1);
                if kept > 0 && asked != kept {
                    let reason = format!("[{name}] must be {kept}, not [{asked}]: each zone holds one copy");
                    return Err(Failure::illegal(reason));
                }
            }
            other if is_harmless(other) => {}
            other => return Err(Failure::illegal(format!("the setting [index.{other}] is not supported"))),
        }
    }
    let schema = epochal_source::parse_mapping(&mappings);
    Ok((shards, schema.map_err(|error| Failure::bad_request("mapper_parsing_exception", error.reason))?))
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

fn is_harmless(setting: &str) -> bool {
    let mut rests = HARMLESS_SETTINGS.iter().filter_map(|family| setting.strip_prefix(family));
    rests.any(|rest| rest.is_empty() || rest.starts_with('.'))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn shards(settings: Json, copies: usize) -> Result<u32> {
        parse_definition(Object::new("create index", json!({"settings": settings}))?, copies).map(|(shards, _)| shards)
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

    #[test]
    fn names_follow_opensearchs_rules() {
        assert!(["listings", "a.b-2_c", ".hidden", "möbel"].iter().all(|name| check_name(name).is_ok()));
        assert!(
            ["Shop", "a b", "a/b", "-a", "..", "a\0", &"a".repeat(256)].iter().all(|name| check_name(name).is_err())
        );
    }
}
