//! Which endpoint a method and a path lead to. A new one is for admins alone, until `http`'s `access` says otherwise.

use crate::manage::indexes::{self, Part};
use crate::manage::scripts;
use crate::manage::{aliases, analyze, backup, change_settings, field_caps, fills, orders, pipelines, templates};
use crate::names;
use crate::path::{segments, split_index};
use crate::reply::Reply;
use crate::request::Request;
use crate::search::{Form, scroll};
use crate::write::{self, Verb};
use crate::{get, pins, search};
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::Work;
use epochal_model::TemplateKind;
use futures::future::BoxFuture;
use hyper::Method;
use percent_encoding::percent_decode_str;
use std::borrow::Cow;

/// A method, an index, and the rest of a path.
pub type Route<'a> = (&'a str, Option<&'a str>, &'a [&'a str]);

/// The endpoints of the crates above this one.
pub trait MoreEndpoints: Sync {
    /// Runs the endpoint of a route, if it has one.
    fn route<'a>(&'a self, route: Route<'a>, request: Request<'a>) -> Option<BoxFuture<'a, Result<Reply>>>;

    /// For the metric of that name.
    fn snapshot_failures(&self) -> u64 {
        0
    }

    /// How far behind the continuous backup is that lags the most.
    fn continuous_backup_lag(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }
}

/// None.
impl MoreEndpoints for () {
    fn route<'a>(&'a self, _: Route<'a>, _: Request<'a>) -> Option<BoxFuture<'a, Result<Reply>>> {
        None
    }
}

/// Runs the endpoint that a method and a path name. It is boxed, lest each crate that calls it compile them all.
pub fn route<'a>(
    method: &'a Method,
    path: &'a str,
    request: Request<'a>,
    more: &'a dyn MoreEndpoints,
) -> BoxFuture<'a, Result<Reply>> {
    Box::pin(run_endpoint(method, path, request, more))
}

async fn run_endpoint(method: &Method, path: &str, request: Request<'_>, more: &dyn MoreEndpoints) -> Result<Reply> {
    let segments = segments(path)?;
    let segments: Vec<&str> = segments.iter().map(Cow::as_ref).collect();
    let (index, rest) = split_index(&segments);
    if changes_a_definition((method.as_str(), index, rest)) {
        request.check_takes_changes().await?;
    }
    // hyper leaves out the body of a reply to HEAD.
    match (method.as_str(), index, rest) {
        ("GET" | "POST", _, ["_search"]) => search::search(request, index, Form::Plain).await,
        ("GET" | "POST", _, ["_search", "template"]) => Box::pin(search::search(request, index, Form::Template)).await,
        ("GET" | "POST", None, ["_render", "template"]) => search::render_template(request),
        ("GET" | "POST", None, ["_search", "scroll", id @ ..]) if id.len() < 2 => {
            Box::pin(scroll::resume(request, id.first().copied())).await
        }
        ("DELETE", None, ["_search", "scroll", ids @ ..]) if ids.len() < 2 => {
            scroll::clear(request, ids.first().copied()).await
        }
        ("GET" | "POST", _, ["_count"]) => search::count(request, index).await,
        ("GET" | "POST", _, ["_validate", "query"]) => Box::pin(search::validate::validate(request, index)).await,
        ("GET" | "POST", _, ["_field_caps"]) => Box::pin(field_caps::describe(request, index)).await,
        ("GET" | "POST", _, ["_msearch"]) => search::multi_search(request, index, Form::Plain).await,
        ("GET" | "POST", _, ["_msearch", "template"]) => {
            Box::pin(search::multi_search(request, index, Form::Template)).await
        }
        ("GET" | "POST", Some(index), ["_explain", id]) => {
            Box::pin(search::explain::document(request, index, id)).await
        }
        ("GET" | "POST", _, ["_mget"]) => get::multi_get(request, index).await,
        ("GET" | "HEAD", Some(index), ["_doc", id]) => get::document(request, index, id).await,
        ("GET" | "HEAD", Some(index), ["_source", id]) => get::source(request, index, id).await,

        ("POST" | "PUT", _, ["_bulk"]) => write::bulk(request, index).await,
        ("POST", Some(index), ["_doc"]) => write::single(request, Verb::Index, index, None).await,
        ("POST" | "PUT", Some(index), ["_doc", id]) => write::single(request, Verb::Index, index, Some(id)).await,
        ("POST" | "PUT", Some(index), ["_create", id]) => write::single(request, Verb::Create, index, Some(id)).await,
        ("POST", Some(index), ["_update", id]) => write::single(request, Verb::Update, index, Some(id)).await,
        ("DELETE", Some(index), ["_doc", id]) => write::single(request, Verb::Delete, index, Some(id)).await,

        ("POST", Some(index), ["_search", "point_in_time"]) => pins::open(request, names::single(index)?).await,
        ("DELETE", None, ["_search", "point_in_time"]) => pins::close(request).await,
        ("DELETE", None, ["_search", "point_in_time", "_all"]) => pins::close_all(request).await,
        ("GET", None, ["_search", "point_in_time", "_all"]) => pins::list(request).await,

        ("PUT", Some(index), []) => indexes::create(request, index).await,
        ("DELETE", Some(index), []) => indexes::delete(request, index).await,
        ("HEAD", Some(index), []) => indexes::exists(request, index).await,
        // `GET /metrics` hides this for an index of that name, and nothing else of it.
        ("GET", Some(name), []) if name != "metrics" => indexes::describe(request, index, Part::All).await,
        ("GET", _, ["_mapping" | "_mappings"]) => indexes::describe(request, index, Part::Mappings).await,
        ("PUT" | "POST", Some(index), ["_mapping" | "_mappings"]) => {
            indexes::remap(request, names::single(index)?).await
        }
        ("GET", _, ["_settings"]) => indexes::describe(request, index, Part::Settings).await,
        ("GET" | "POST", _, ["_analyze"]) => analyze::analyze(request, index).await,
        ("GET", _, ["_settings", names]) => indexes::describe_with(request, index, Part::Settings, Some(names)).await,
        ("PUT", _, ["_settings"]) => change_settings::change(request, index).await,
        ("GET" | "POST", _, ["_refresh" | "_flush"]) | ("POST", _, ["_forcemerge"]) => {
            indexes::refresh(request, index).await
        }
        ("POST", Some(index), ["_close"]) => indexes::close(request, index).await,
        ("POST", Some(index), ["_open"]) => indexes::open(request, index).await,

        ("PUT" | "POST", None, [api @ ("_index_template" | "_template"), name]) => {
            templates::put(request, template_kind(api), name).await
        }
        ("GET" | "HEAD", None, [api @ ("_index_template" | "_template"), names @ ..]) if names.len() < 2 => {
            templates::get(request, template_kind(api), names.first().copied()).await
        }
        ("DELETE", None, [api @ ("_index_template" | "_template"), names]) => {
            templates::delete(request, template_kind(api), names).await
        }

        ("PUT" | "POST", None, ["_scripts", id] | ["_scripts", id, _]) if *id != "painless" => {
            Box::pin(scripts::put(request, id)).await
        }
        ("GET", None, ["_scripts", id]) => Box::pin(scripts::get(request, id)).await,
        ("DELETE", None, ["_scripts", id]) => Box::pin(scripts::delete(request, id)).await,

        ("PUT", None, ["_search", "pipeline", name]) => Box::pin(pipelines::put(request, name)).await,
        ("GET", None, ["_search", "pipeline", names @ ..]) if names.len() < 2 => {
            Box::pin(pipelines::get(request, names.first().copied())).await
        }
        ("DELETE", None, ["_search", "pipeline", name]) => Box::pin(pipelines::delete(request, name)).await,

        ("POST", None, ["_aliases"]) => aliases::change(request).await,
        ("PUT" | "POST", Some(index), ["_alias" | "_aliases", name]) => aliases::add(request, index, name).await,
        ("DELETE", Some(index), ["_alias" | "_aliases", names]) => aliases::remove(request, index, names).await,
        ("GET", _, ["_alias" | "_aliases"]) => aliases::list(request, index, None).await,
        ("GET" | "HEAD", _, ["_alias", names]) => aliases::list(request, index, Some(names)).await,

        ("DELETE", None, ["_epochal", "nodes", names]) => orders::remove_nodes(request, names).await,
        ("POST", None, ["_epochal", "upgrade", "finish"]) => orders::finish_upgrade(request).await,
        ("PUT", None, ["_epochal", "evacuation", zone]) => Box::pin(orders::evacuate(request, zone)).await,
        ("DELETE", None, ["_epochal", "evacuation", zone]) => Box::pin(orders::end_evacuation(request, zone)).await,
        ("PUT", None, ["_epochal", "policy"]) => orders::set_policy(request).await,
        ("PUT", Some(index), ["_block", kind]) => Box::pin(change_settings::block(request, index, kind)).await,

        ("POST", None, ["_epochal", "backup"]) => backup::open(request).await,
        ("GET", None, ["_epochal", "backup", id]) => backup::describe(request, id).await,
        ("GET", None, ["_epochal", "backup", id, index, partition]) => {
            backup::page(request, id, index, partition).await
        }
        ("DELETE", None, ["_epochal", "backup", id]) => backup::close(request, id).await,
        ("GET", None, ["_epochal", "fills"]) => fills::list(request).await,
        ("POST", None, ["_epochal", "fills"]) => Box::pin(fills::change(request)).await,
        ("DELETE", None, ["_epochal", "fills", index]) => Box::pin(fills::cancel(request, index)).await,
        ("POST", None, ["_epochal", "restore", index]) => Box::pin(write::restore(request, index)).await,

        route => match more.route(route, request) {
            Some(endpoint) => endpoint.await,
            None => Err(Failure::illegal(format!("no handler found for uri [{path}] and method [{method}]"))),
        },
    }
}

fn changes_a_definition((method, index, rest): Route) -> bool {
    matches!(method, "PUT" | "POST" | "DELETE")
        && match rest {
            [] => index.is_some(),
            ["_mapping" | "_mappings" | "_settings" | "_block" | "_close" | "_open" | "_alias" | "_aliases", ..]
            | ["_index_template" | "_template" | "_scripts", ..]
            | ["_search", "pipeline", ..]
            | ["_epochal", "fills" | "restore", ..] => true,
            _ => false,
        }
}

fn template_kind(api: &str) -> TemplateKind {
    if api == "_template" { TemplateKind::Legacy } else { TemplateKind::Composable }
}

/// The work that a request is, if it is of a kind that an overload refuses. An operator's requests never are.
pub fn work(method: &Method, path: &str) -> Option<Work> {
    let segments = path.split('/').map(|segment| percent_decode_str(segment).decode_utf8_lossy());
    let mut endpoint = segments.skip_while(|segment| !segment.starts_with('_') || segment == "_all");
    match (endpoint.next()?.as_ref(), endpoint.next().as_deref()) {
        ("_search", Some("point_in_time")) => None,
        ("_search", Some("scroll")) if method == Method::DELETE => None,
        ("_search" | "_count" | "_msearch" | "_mget" | "_explain" | "_source" | "_analyze", _) => Some(Work::Read),
        ("_validate" | "_render" | "_field_caps" | "_changes" | "_codebooks", _) => Some(Work::Read),
        ("_doc", _) if matches!(method.as_str(), "GET" | "HEAD") => Some(Work::Read),
        ("_delete_by_query" | "_update_by_query" | "_reindex", Some(task)) if !task.is_empty() => None,
        ("_doc" | "_bulk" | "_create" | "_update" | "_delete_by_query" | "_update_by_query" | "_reindex", _) => {
            Some(Work::Write)
        }
        _ => None,
    }
}

#[test]
fn work_cannot_be_disguised_by_escapes() {
    assert_eq!(work(&Method::POST, "/shop/%5Fsearch"), Some(Work::Read));
    assert_eq!(work(&Method::POST, "/_bul%6B"), Some(Work::Write));
    assert_eq!(work(&Method::GET, "/_epochal/status"), None);
}
