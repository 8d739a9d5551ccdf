//! `_nodes`, which clients read to learn the version, the plugins, and where else they may send requests.

use super::cluster::{API_VERSION, CLUSTER_NAME};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_model::{ErrorKind, Member, Pattern};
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
    let patterns = patterns(names, own_name)?;
    let sniffs = parts.last() == Some(&"http");
    let (all, addresses) = request.deadline.hear_nodes(request.gateway.nodes(sniffs)).await?;
    // A client that sniffs keeps only the gateways that it is told of, and a refusal leaves it those that it has.
    let members = || all.iter().filter(|(member, _)| member.roles.coordinator);
    let is_with_majority = 2 * members().filter(|(_, answers)| *answers).count() > members().count();
    if all.is_empty() || sniffs && !is_with_majority {
        return Err(ErrorKind::Unavailable
            .because("this gateway cannot tell which nodes there are, as it hears no majority of the coordinator")
            .into());
    }
    let header = |name: &str| request.headers.get(name).and_then(|it| it.to_str().ok());
    let own_address = addresses.get(own_name).map(String::as_str);
    let reached_by = header("host").map(|host| with_port(host, own_address, header("x-forwarded-proto")));
    let reached_by = reached_by.as_deref();
    // Behind a proxy, it can reach none but the proxy's.
    let is_direct = reached_by.zip(own_address).is_some_and(|(used, own)| is_same_address(used, own));

    // Its answer would have no address at all.
    let is_itself_listed = all.iter().any(|(member, answers)| member.name == own_name && *answers);
    if sniffs && !is_itself_listed {
        return Err(ErrorKind::Unavailable.because("this gateway is not among the cluster's nodes").into());
    }

    let mut nodes = Map::new();
    for (member, answers) in &all {
        let name = &member.name;
        if !answers || !patterns.iter().any(|pattern| pattern.fits(name)) {
            continue;
        }
        let mut description = describe_member(member);
        let published = addresses.get(name).filter(|_| is_direct).map(String::as_str);
        if let Some(address) = if name == own_name { reached_by } else { published } {
            description["http"] = json!({"bound_address": [address], "publish_address": address});
        }
        nodes.insert(name.clone(), description);
    }
    let counts = json!({"total": nodes.len(), "successful": nodes.len(), "failed": 0});
    Ok(Reply::ok(&json!({"_nodes": counts, "cluster_name": CLUSTER_NAME, "nodes": nodes})))
}

/// Reads a list of the names of nodes.
pub fn patterns(names: &str, own_name: &str) -> Result<Vec<Pattern>> {
    if names.split(',').count() > MAX_NAMES {
        return Err(Failure::illegal(format!("a list of nodes has at most {MAX_NAMES} parts")));
    }
    let pattern = |name| match name {
        "_all" => Pattern::new("*"),
        "_local" => Pattern::new(own_name),
        name => Pattern::new(name),
    };
    Ok(names.split(',').map(pattern).collect())
}

/// Clients leave a default port out of `Host`, but need one in an address. Only a proxy knows which scheme it was reached by.
fn with_port(host: &str, own_address: Option<&str>, scheme_of_proxy: Option<&str>) -> String {
    let has_port = host.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    let fits = |(scheme, port): (&str, u16)| {
        let address = format!("{host}:{port}");
        let is_own = || own_address.is_some_and(|own| is_same_address(&address, own));
        scheme_of_proxy.map_or_else(is_own, |it| it == scheme).then_some(address)
    };
    [("http", 80), ("https", 443)].into_iter().filter(|_| !has_port).find_map(fits).unwrap_or_else(|| host.into())
}

fn is_same_address(one: &str, other: &str) -> bool {
    let [one, other] = [one, other].map(|it| it.to_ascii_lowercase().replace("localhost:", "127.0.0.1:"));
    one == other
}

pub fn describe_member(Member { name, zone, address, roles, .. }: &Member) -> Json {
    let host = address.rsplit_once(':').map_or(address.as_str(), |(host, _)| host);
    let has_data = roles.documents || roles.terms;
    // Clients that sniff pass over a node whose only role is that of a manager.
    let seems_dedicated = roles.gateway && roles.coordinator && !has_data;
    let roles = [(roles.coordinator, "cluster_manager"), (has_data, "data"), (seems_dedicated, "ingest")];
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

#[test]
fn a_gateway_does_not_pass_for_a_dedicated_cluster_manager() {
    let shown = |gateway| {
        let roles = epochal_model::Roles { gateway, coordinator: true, ..Default::default() };
        describe_member(&Member { name: "a1".into(), zone: "a".into(), roles, address: "a1:1".into() })["roles"].take()
    };
    assert_eq!([shown(true), shown(false)], [json!(["cluster_manager", "ingest"]), json!(["cluster_manager"])]);
}

#[test]
fn a_default_port_is_added_where_it_is_known() {
    assert_eq!(with_port("10.0.0.1", Some("10.0.0.1:80"), None), "10.0.0.1:80");
    assert_eq!(with_port("[::1]", Some("[::1]:443"), None), "[::1]:443");
    assert_eq!(with_port("10.0.0.1:9200", Some("10.0.0.1:9200"), Some("https")), "10.0.0.1:9200");
    assert_eq!(with_port("search.example", Some("10.0.0.1:80"), Some("https")), "search.example:443");
    assert_eq!(with_port("search.example", Some("10.0.0.1:80"), None), "search.example");
}
