//! Which of these endpoints a route leads to.

use crate::metrics::{self, Scope};
use crate::{Census, Traffic, cat, cluster, codebooks, console, nodes, stats};
use epochal_api::names;
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_api::route::{MoreEndpoints, Route};
use epochal_dsl::failure::Result;
use futures::future::{BoxFuture, FutureExt, ready};

/// One gateway's endpoints for operators, in front of some others.
pub struct Observatory<M> {
    /// Whoever receives the gateway's requests counts them here.
    pub traffic: Traffic,
    node_name: String,
    census: Census,
    others: M,
}

impl<M> Observatory<M> {
    /// For the gateway of this node.
    pub fn new(node_name: String, others: M) -> Observatory<M> {
        Observatory { traffic: Traffic::default(), node_name, census: Census::default(), others }
    }
}

impl<M: MoreEndpoints> MoreEndpoints for Observatory<M> {
    fn route<'a>(&'a self, route: Route<'a>, request: Request<'a>) -> Option<BoxFuture<'a, Result<Reply>>> {
        let Observatory { traffic, node_name, census, others } = self;
        Some(match route {
            ("GET", Some("metrics"), []) => metrics::scrape(request, traffic, others, Scope::Cluster).boxed(),
            ("GET", Some("metrics"), ["gateway"]) => metrics::scrape(request, traffic, others, Scope::Gateway).boxed(),
            // HAProxy checks a server with `OPTIONS`, unless it is told otherwise.
            ("GET" | "HEAD" | "OPTIONS", None, []) => ready(cluster::greet(request, node_name)).boxed(),
            ("GET", None, ["_cluster", "health"]) => cluster::health(request, None).boxed(),
            ("GET", None, ["_cluster", "health", index]) => {
                async move { cluster::health(request, Some(names::single(index)?)).await }.boxed()
            }
            ("GET", None, ["_epochal", "status"]) => cluster::status(request).boxed(),
            ("GET" | "HEAD" | "OPTIONS", None, ["_epochal", "live"]) => ready(crate::live(request)).boxed(),
            ("GET" | "HEAD" | "OPTIONS", None, ["_epochal", "ready"]) => ready(crate::ready(request)).boxed(),
            ("GET", None, ["_epochal", "console"]) => ready(console::file(request, None)).boxed(),
            ("GET", None, ["_epochal", "console", name]) => ready(console::file(request, Some(name))).boxed(),
            ("GET", index, ["_stats", metrics @ ..]) if metrics.len() < 2 => {
                stats::of_indexes(request, index, metrics.first().copied(), census).boxed()
            }
            ("GET", Some(index), ["_codebooks"]) => codebooks::describe(request, index).boxed(),
            ("GET", None, ["_nodes", "stats", ..]) => stats::of_nodes(request, "*", node_name).boxed(),
            ("GET", None, ["_nodes", names, "stats", ..]) => stats::of_nodes(request, names, node_name).boxed(),
            ("GET", None, ["_cluster", "stats"]) => stats::of_cluster(request, census).boxed(),
            ("GET", None, ["_cluster", "settings"]) => ready(stats::cluster_settings(request)).boxed(),
            ("GET", index, ["_mapping", "field", names]) => stats::fields(request, index, names).boxed(),
            ("GET", None, ["_cat", "plugins"]) => ready(cat::plugins(request)).boxed(),
            ("GET", None, ["_cat", "count", index @ ..]) if index.len() < 2 => {
                cat::count(request, index.first().copied(), census).boxed()
            }
            ("GET", None, ["_nodes", parts @ ..]) => nodes::describe(request, parts, node_name).boxed(),
            ("GET", None, ["_cat", "health"]) => cat::health(request).boxed(),
            ("GET", None, ["_cat", "aliases", names @ ..]) if names.len() < 2 => {
                cat::aliases(request, names.first().copied()).boxed()
            }
            ("GET", None, ["_cat", "nodes"]) => cat::nodes(request).boxed(),
            ("GET", None, ["_cat", "indices", index @ ..]) if index.len() < 2 => {
                cat::indices(request, index.first().copied(), census).boxed()
            }
            ("GET", None, ["_cat", "shards", index @ ..]) if index.len() < 2 => {
                cat::shards(request, index.first().copied()).boxed()
            }
            _ => return others.route(route, request),
        })
    }
}
