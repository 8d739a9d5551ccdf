//! `_scripts`: the stored scripts.

use crate::reply::Reply;
use crate::request::Request;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::pipeline;
use epochal_model::{ErrorKind, StoredScripts};
use serde_json::{Value as Json, json};

pub(super) const MAX_ID_BYTES: usize = 255;
pub(super) const TIMEOUTS: &[&str] = &["master_timeout", "cluster_manager_timeout"];

pub async fn put(mut request: Request<'_>, id: &str) -> Result<Reply> {
    request.params.ignore(TIMEOUTS);
    request.params.ignore(&["context"]);
    // A restore must not replace what a client has stored.
    let must_be_new = request.params.flag("create")? == Some(true);
    request.params.finish()?;
    let mut body = Object::new("stored script", json::parse(&request.required_body()?, request.meter())?)?;
    let mut script = Object::new("script", body.require("script")?)?;
    epochal_dsl::script::check_language(Some(&json::string("lang", script.require("lang")?)?))?;
    let source = json::string("source", script.require("source")?)?;
    script.finish().and_then(|()| body.finish())?;
    if id.len() > MAX_ID_BYTES || id.contains('#') {
        return Err(Failure::invalid("a script's id has at most 255 bytes, and no '#'"));
    }
    // An earlier release may have stored one that no longer compiles. It fails where it is used.
    if !request.is_restoring() {
        epochal_script::compile(&source)?;
    }
    store(&request, id, source, must_be_new).await
}

pub(super) async fn store(request: &Request<'_>, id: &str, source: String, must_be_new: bool) -> Result<Reply> {
    let key = request.idempotency_key(&[b"put script", id.as_bytes(), source.as_bytes()])?;
    if must_be_new {
        request.gateway.create_script(id.into(), source.into(), key, request.deadline.left()).await?;
    } else {
        request.gateway.store_script(id.into(), Some(source.into()), key, request.deadline.left()).await?;
    }
    Ok(reply(200, json!({"acknowledged": true})))
}

pub async fn get(mut request: Request<'_>, id: &str) -> Result<Reply> {
    request.params.ignore(TIMEOUTS);
    let read = read(&mut request).await?;
    let answer = match read.value.get(id) {
        Some(source) if pipeline::name_in(id).is_none() => {
            reply(200, json!({"_id": id, "found": true, "script": definition(id, source)}))
        }
        _ => reply(404, json!({"_id": id, "found": false})),
    };
    Ok(answer.no_newer_than(&read))
}

/// The stored scripts and pipelines, for a request that has no further parameters but those of a read.
pub(super) async fn read(request: &mut Request<'_>) -> Result<epochal_gateway::Read<StoredScripts>> {
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    Ok(request.read(options, |reader| async move { Ok(reader.stored_scripts().clone()) }).await?)
}

pub async fn delete(request: Request<'_>, id: &str) -> Result<Reply> {
    if pipeline::name_in(id).is_some() {
        return Err(Failure::invalid("a script's id has no '#'"));
    }
    forget(request, id, format!("stored script [{id}] does not exist")).await
}

pub(super) async fn forget(mut request: Request<'_>, id: &str, if_missing: String) -> Result<Reply> {
    request.params.ignore(TIMEOUTS);
    request.finish_without_body()?;
    let key = request.idempotency_key(&[b"delete script", id.as_bytes()])?;
    if request.gateway.stored_scripts(request.deadline.left()).await?.contains_key(id) {
        request.gateway.store_script(id.into(), None, key, request.deadline.left()).await?;
    } else {
        let missing = ErrorKind::ScriptMissing.because(if_missing);
        request.gateway.refuse(missing, key, request.deadline.left()).await?;
    }
    Ok(reply(200, json!({"acknowledged": true})))
}

/// The stored scripts as a backup's manifest lists them: the body that stores each, by its id.
pub fn for_backup(scripts: &StoredScripts) -> Json {
    scripts.iter().map(|(id, source)| (id.clone(), json!({"script": definition(id, source)}))).collect()
}

fn definition(id: &str, source: &str) -> Json {
    json!({"lang": pipeline::name_in(id).map_or("painless", |_| "search_pipeline"), "source": source})
}

fn reply(status: u16, body: Json) -> Reply {
    Reply::new(status, body.to_string().into_bytes())
}
