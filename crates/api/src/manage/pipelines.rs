//! `_search/pipeline`: the search pipelines, which are [kept among the stored scripts](epochal_dsl::pipeline).

use super::scripts::{MAX_ID_BYTES, TIMEOUTS, forget, store};
use crate::reply::Reply;
use crate::request::Request;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json;
use epochal_dsl::pipeline::{self, Fusion};
use epochal_model::Pattern;

pub async fn put(mut request: Request<'_>, name: &str) -> Result<Reply> {
    request.params.ignore(TIMEOUTS);
    let must_be_new = request.params.flag("create")? == Some(true);
    request.params.finish()?;
    let definition = json::parse(&request.required_body()?, request.meter())?;
    Fusion::parse(definition.clone())?;
    if name.len() > MAX_ID_BYTES || name.contains(['*', ',']) || name == pipeline::NONE {
        return Err(Failure::invalid("a pipeline's name has at most 255 bytes and no '*' or ',', and is not [_none]"));
    }
    if !request.gateway.is_at(ClusterVersion::V10, request.deadline.left()).await? {
        return Err(Failure::illegal("a search pipeline needs cluster version 10, so finish the upgrade first"));
    }
    store(&request, &pipeline::stored_id(name), definition.to_string(), must_be_new).await
}

/// All of them, or those that fit a list of patterns.
pub async fn get(mut request: Request<'_>, names: Option<&str>) -> Result<Reply> {
    const MAX_LIST_BYTES: usize = 1024;
    request.params.ignore(TIMEOUTS);
    if names.is_some_and(|names| names.len() > MAX_LIST_BYTES) {
        return Err(Failure::illegal(format!("a list of pipelines is limited to {MAX_LIST_BYTES} bytes")));
    }
    let patterns = Vec::from_iter(names.unwrap_or("*").split(',').map(Pattern::new));
    let mut found = serde_json::Map::new();
    let read = super::scripts::read(&mut request).await?;
    for (id, definition) in &read.value {
        if let Some(name) = pipeline::name_in(id).filter(|name| patterns.iter().any(|it| it.fits(name))) {
            found.insert(name.into(), json::parse(definition.as_bytes(), request.meter())?);
        }
    }
    let status = if found.is_empty() && names.is_some() { 404 } else { 200 };
    Ok(Reply::new(status, serde_json::Value::from(found).to_string().into_bytes()).no_newer_than(&read))
}

pub async fn delete(request: Request<'_>, name: &str) -> Result<Reply> {
    if name.contains('*') {
        return Err(Failure::illegal("a pipeline is deleted by its name; a pattern is not supported"));
    }
    forget(request, &pipeline::stored_id(name), format!("pipeline [{name}] is missing")).await
}
