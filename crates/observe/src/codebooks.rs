//! `_codebooks`, which tells how an index's vectors lie in their cells.

use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::Result;
use epochal_dsl::render::emit;
use epochal_gateway::{CodebookState, Reader};
use serde_json::{Value as Json, json};

pub(crate) async fn describe(mut request: Request<'_>, name: &str) -> Result<Reply> {
    let options = request.read_options(None)?;
    request.finish_without_body()?;
    let describe = |reader: Reader| async move {
        let index = match reader.index(name) {
            Ok(index) => index,
            Err(missing) => return Ok(Err(missing.into())),
        };
        let fields = reader.codebooks(&index).await?.into_iter().map(|(field, state)| {
            let CodebookState { vectors, cells, longest_cell, backlog } = state;
            let state = json!({"vectors": vectors, "cells": cells, "longest_cell": longest_cell, "backlog": backlog});
            (index.schema.field(field).name.clone(), state)
        });
        Ok(Ok(Json::from_iter(fields)))
    };
    let render = |fields, snapshot| Reply::ok(&json!({"fields": fields})).extended(|out| emit!(out, snapshot));
    Ok(Reply::of_read(request.read(options, describe).await?, render))
}
