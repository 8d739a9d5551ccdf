//! The parts of a URL's path.

use epochal_dsl::failure::{Failure, Result};
use percent_encoding::percent_decode_str;
use std::borrow::Cow;

/// An index's name never starts with an underscore, and an endpoint's always does.
pub fn split_index<'a>(segments: &'a [&'a str]) -> (Option<&'a str>, &'a [&'a str]) {
    match segments.split_first() {
        Some((&first, rest)) if !first.starts_with('_') || first == "_all" => (Some(first), rest),
        _ => (None, segments),
    }
}

/// Splits before it decodes, so that an id can hold a slash.
pub fn segments(path: &str) -> Result<Vec<Cow<'_, str>>> {
    let decode = |segment| match percent_decode_str(segment).decode_utf8() {
        Ok(segment) if !segment.is_empty() => Ok(segment),
        _ => Err(Failure::illegal(format!("the path [{path}] has a part that is empty or not UTF-8"))),
    };
    path.strip_prefix('/').unwrap_or(path).split_terminator('/').map(decode).collect()
}

#[test]
fn paths_are_split_and_then_decoded() {
    assert!(segments("/").unwrap().is_empty());
    assert_eq!(segments("/shop/_doc/a%2Fb+%C3%A9/").unwrap(), ["shop", "_doc", "a/b+é"]);
    assert!(segments("/shop/_doc/%FF").is_err());
    assert!(segments("//_doc/1").is_err());
}
