//! Reads which fields of a source the client wants, in each of the ways that OpenSearch lets it say so.

use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::params::Params;
use epochal_model::SourceFilter;
use serde_json::Value as Json;

/// A filter is sent to every partition, and prepared anew for each fetch.
const MAX_PATTERNS: usize = 1024;
const MAX_BYTES: usize = 64 << 10;
/// Of the patterns that have a star. Each byte of a key takes a step for every 64 of these.
const MAX_STARRED_BYTES: usize = 2048;

/// Reads the `_source` of a body.
pub fn from_json(name: &str, json: Json) -> Result<SourceFilter> {
    match json {
        Json::Bool(true) => Ok(SourceFilter::All),
        Json::Bool(false) => Ok(SourceFilter::Nothing),
        Json::Object(_) => {
            let mut object = Object::new("_source", json)?;
            let mut list = |plural, singular| match object.read(plural, json::strings)? {
                Some(patterns) => Ok(patterns),
                None => object.read(singular, json::strings).map(Option::unwrap_or_default),
            };
            let filter = paths(list("includes", "include")?, list("excludes", "exclude")?);
            object.finish().and(filter)
        }
        patterns => paths(json::strings(name, patterns)?, Vec::new()),
    }
}

/// `None` if the URL does not say.
pub fn from_params(params: &mut Params<'_>) -> Result<Option<SourceFilter>> {
    let given = ["_source", "_source_includes", "_source_excludes"].map(|name| params.take(name));
    let split = |list: Option<&str>| list.unwrap_or_default().split_terminator(',').map(str::to_owned).collect();
    match given.each_ref().map(Option::as_deref) {
        [None, None, None] => Ok(None),
        [Some("false"), ..] => Ok(Some(SourceFilter::Nothing)),
        [Some("true"), includes, excludes] => paths(split(includes), split(excludes)).map(Some),
        [source, includes, excludes] => paths(split(includes.or(source)), split(excludes)).map(Some),
    }
}

fn paths(includes: Vec<String>, excludes: Vec<String>) -> Result<SourceFilter> {
    let all = || includes.iter().chain(&excludes);
    let starred_bytes: usize = all().filter(|pattern| pattern.contains('*')).map(String::len).sum();
    if starred_bytes > MAX_STARRED_BYTES || all().map(String::len).sum::<usize>() > MAX_BYTES {
        return Err(Failure::illegal(format!(
            "[_source] is limited to {MAX_BYTES} bytes of patterns, and to {MAX_STARRED_BYTES} of those with a [*]"
        )));
    }
    match includes.len() + excludes.len() {
        0 => Ok(SourceFilter::All),
        1..=MAX_PATTERNS => Ok(SourceFilter::Paths { includes, excludes }),
        _ => Err(Failure::illegal(format!("[_source] is limited to {MAX_PATTERNS} patterns"))),
    }
}

#[test]
fn the_body_and_the_url_can_say_the_same() {
    use serde_json::json;
    for (body, url) in [
        (json!(false), "_source=false"),
        (json!([]), "_source=true"),
        (json!("a"), "_source=a"),
        (json!(["a", "b.*"]), "_source_includes=a,b.*"),
        (json!({"include": "a", "excludes": ["a.b"]}), "_source=a&_source_excludes=a.b"),
    ] {
        assert_eq!(from_json("_source", body).ok(), from_params(&mut Params::parse(url).unwrap()).unwrap(), "{url}");
    }
    assert!(from_json("_source", json!({"only": "a"})).unwrap_err().reason.contains("[only]"));
}
