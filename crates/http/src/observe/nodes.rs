//! `_nodes`, which clients read to learn the version, the plugins, and where else they may send requests.

use super::cluster::{API_VERSION, CLUSTER_NAME};
use crate::failure::{Failure, Result};
use crate::reply::Reply;
use crate::request::Request;
use epochal_model::{Member, NodeState, Pattern};
use hyper::header::HOST;
use serde_json::{Map, Value as Json, json};

/// What OpenSearch can be asked to tell of a node. All that is known here is always told.
const METRICS: [&str; 12] = [
    "aggregations",
    "http",
    "indices",
    "ingest",
    "jvm",
    "os",
    "plugins",
    "process",
    "search_pipelines",
    "settings",
    "thread_pool",
    "transport",
];
const MAX_NAMES: usize = 1024;

/// `parts` are the names of nodes, or metrics, or both in that order.
pub async fn describe(mut request: Request<'_>, parts: &[&str], own_name: &str) -> Result<Reply> {
    request.params.ignore(&["flat_settings"]);
    request.finish_without_body()?;
    let are_metrics = |list: &str| list.split(',').all(|name| name == "_all" || METRICS.contains(&name));
    let names = match *parts {
        [] => "*",
        [metrics] if are_metrics(metrics) => "*",
        [names] if !matches!(names, "stats" | "usage" | "hot_threads") => names,
        [names, metrics] if are_metrics(metrics) && names != "stats" => names,
        _ => return Err(Failure::illegal(format!("[_nodes/{}] is not supported; see [/metrics]", parts.join("/")))),
    };
    let pattern = |name| match name {
        "_all" => Pattern::new("*"),
        "_local" => Pattern::new(own_name),
        name => Pattern::new(name),
    };
    if names.split(',').count() > MAX_NAMES {
        return Err(Failure::illegal(format!("a list of nodes has at most {MAX_NAMES} parts")));
    }
    let patterns = Vec::from_iter(names.split(',').map(pattern));

    let mut nodes = Map::new();
    for node in &request.deadline.hear_nodes(request.gateway.shared_status()).await?.nodes {
        let name = &node.member.name;
        if node.state == NodeState::Unreachable || !patterns.iter().any(|pattern| pattern.fits(name)) {
            continue;
        }
        let mut description = describe_member(&node.member);
        // No node knows by which address clients reach another, so a client that sniffs stays with the one that it has.
        if let Some(address) = request.headers.get(HOST).and_then(|it| it.to_str().ok()).filter(|_| name == own_name) {
            description["http"] = json!({"bound_address": [address], "publish_address": address});
        }
        nodes.insert(name.clone(), description);
    }
    let counts = json!({"total": nodes.len(), "successful": nodes.len(), "failed": 0});
    Ok(Reply::ok(&json!({"_nodes": counts, "cluster_name": CLUSTER_NAME, "nodes": nodes})))
}

fn describe_member(Member { name, zone, address, roles, .. }: &Member) -> Json {
    let host = address.rsplit_once(':').map_or(address.as_str(), |(host, _)| host);
    let roles = [(roles.coordinator, "cluster_manager"), (roles.documents || roles.terms, "data")];
    json!({
        "name": name,
        "transport_address": address,
        "host": host,
        "ip": host,
        "version": API_VERSION,
        "build_type": "epochal",
        "build_hash": "unknown",
        "roles": roles.into_iter().filter_map(|(has, role)| has.then_some(role)).collect::<Json>(),
        "attributes": {"zone": zone},
        "plugins": [],
        "modules": [],
    })
}
