//! The console: three files that are built in, and need nothing from outside. They are a client like any other.

use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_dsl::failure::{Failure, Result};

/// The page, or one of its parts.
pub fn file(request: Request<'_>, name: Option<&str>) -> Result<Reply> {
    request.finish_without_body()?;
    let (content_type, text) = match name {
        None => ("text/html; charset=UTF-8", include_str!("console.html")),
        Some("console.css") => ("text/css; charset=UTF-8", include_str!("console.css")),
        Some("console.js") => ("text/javascript; charset=UTF-8", include_str!("console.js")),
        Some(other) => return Err(Failure::new(404, "resource_not_found_exception", format!("no file [{other}]"))),
    };
    Ok(Reply::typed(content_type, text.into()))
}
