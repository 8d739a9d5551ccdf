//! `q`: a query in the URL, which takes the place of the body's.

use crate::failure::{Failure, Result};
use crate::json::Object;
use crate::params::Params;
use serde_json::json;

/// The parameters that go with it, and their names in a `query_string`.
const OPTIONS: [(&str, &str); 5] = [
    ("df", "default_field"),
    ("default_operator", "default_operator"),
    ("analyzer", "analyzer"),
    ("analyze_wildcard", "analyze_wildcard"),
    ("lenient", "lenient"),
];

/// Without a `q`, its options are left to be refused.
pub fn move_into(body: &mut Object, params: &mut Params<'_>) {
    let Some(text) = params.take("q") else { return };
    let mut options = json!({"query": text});
    for (parameter, option) in OPTIONS {
        if let Some(value) = params.take(parameter) {
            options[option] = value.into();
        }
    }
    body.set("query", json!({"query_string": options}));
}

/// The same for the requests in which OpenSearch refuses a `q` beside a body.
pub fn move_into_vacant(body: &mut Object, params: &mut Params<'_>) -> Result<()> {
    let own = body.take("query");
    move_into(body, params);
    let Some(own) = own else { return Ok(()) };
    if body.take("query").is_some() {
        return Err(Failure::illegal("this request takes a [q] in its URL or a [query] in its body, but not both"));
    }
    body.set("query", own);
    Ok(())
}
