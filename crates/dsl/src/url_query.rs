//! `q`: a query in the URL, which takes the place of the body's.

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
