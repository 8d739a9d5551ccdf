//! The requests of one search: `_search`, `_count` and `_render`.

use super::answer::Answer;
use super::body::SearchBody;
use super::one::run_on;
use super::options::{Form, take_common_params};
use super::{scroll, several, terminate};
use crate::names::{Resolved, Selection};
use crate::reply::Reply;
use crate::request::Request;
use epochal_dsl::failure::{Result, own_fault};
use epochal_dsl::json::Object;
use epochal_dsl::render::emit;
use epochal_dsl::{mustache, url_query};
use epochal_gateway::{Read, Reader};
use epochal_model::Index;
use epochal_platform::in_proportion_to;
use futures::future::BoxFuture;
use std::sync::Arc;

pub fn render_template(request: Request<'_>) -> Result<Reply> {
    request.params.finish()?;
    let search = mustache::search_of(request.search_object("template")?, request.meter())?;
    Ok(Reply::ok(&serde_json::json!({"template_output": search})))
}

pub async fn search(mut request: Request<'_>, index: Option<&str>, form: Form) -> Result<Reply> {
    if form == Form::Plain
        && let Some(keep_alive) = request.params.take("scroll")
    {
        return Box::pin(scroll::begin(request, index, &keep_alive)).await;
    }
    let before = request.account.charged();
    let given = form.read(request.search_object("search")?, request.meter())?;
    let mut body = SearchBody::parse(given, index, &mut request.params)?;
    body.bytes = request.account.charged() - before;
    let typed_keys = take_common_params(&mut request, std::slice::from_mut(&mut body))?;
    Ok(Reply::of_read(read_one(&mut request, &body).await?, |answer, snapshot| {
        let mut out = vec![b'{'];
        let took_ms = request.deadline.took_ms();
        in_proportion_to(request.account.total(), || answer.write_members(&mut out, &body, took_ms, typed_keys));
        emit!(&mut out, snapshot, "}");
        Reply::new(200, out)
    }))
}

pub async fn count(mut request: Request<'_>, index: Option<&str>) -> Result<Reply> {
    let before = request.account.charged();
    let mut given = request.search_object("count")?;
    url_query::move_into_vacant(&mut given, &mut request.params)?;
    let mut body = SearchBody::parse_count(given, index)?;
    body.bytes = request.account.charged() - before;
    body.selection = Selection::from_params(&mut request.params)?;
    body.terminate_after = request.params.number("terminate_after")?.unwrap_or(0);
    request.params.ignore(&["routing"]);
    Ok(Reply::of_read(read_one(&mut request, &body).await?, |answer, snapshot| {
        let mut out = vec![b'{'];
        answer.write_count(&mut out);
        emit!(&mut out, snapshot, "}");
        Reply::new(200, out)
    }))
}

/// How many documents an index has. It is boxed, lest each crate that polls it compile a whole search.
pub fn count_documents(reader: &Reader, index: Arc<Index>) -> BoxFuture<'_, Result<u64>> {
    Box::pin(async move {
        let body = SearchBody::parse_count(Object::empty("count"), Some(&index.name))?;
        Ok(run_on(reader, &body, Resolved::whole(index)).await?.hits.total().0)
    })
}

/// How many some names find, each with the filter of its alias.
pub fn count_named<'a>(request: &'a mut Request<'_>, names: &'a str) -> BoxFuture<'a, Result<Read<u64>>> {
    Box::pin(async move {
        let mut body = SearchBody::parse_count(Object::empty("count"), Some(names))?;
        body.selection = Selection::from_params(&mut request.params)?;
        request.object("count")?.finish()?;
        Ok(crate::reply::transposed(read_one(request, &body).await?)?.map(|answer| answer.hits.total().0))
    })
}

async fn read_one(request: &mut Request<'_>, body: &SearchBody) -> Result<Read<Result<Answer>>> {
    if let Some(timeout) = body.timeout {
        request.deadline.set(timeout);
    }
    let options = request.read_options(body.pit())?;
    request.params.finish()?;
    Ok(request.read(options, |reader| async move { own_fault(run(&reader, body).await) }).await?)
}

/// Answers a search of however many indexes it names.
pub async fn run(reader: &Reader, body: &SearchBody) -> Result<Answer> {
    match <[_; 1]>::try_from(body.resolve_all(reader)?) {
        indexes if body.terminate_after > 0 => terminate::run(reader, body, indexes.ok()).await,
        Ok([index]) => run_on(reader, body, index).await,
        // Boxed, lest every search's future be twice as large.
        Err(indexes) => Box::pin(several::run(reader, body, indexes)).await,
    }
}
