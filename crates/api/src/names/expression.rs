//! The parts of an expression, and the names that stand for one index.

use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::Reader;
use epochal_model::{Error, Index, Pattern};
use std::sync::Arc;

/// One name or pattern of an expression.
pub(super) struct Part<'a> {
    /// Without the `-` of an exclusion.
    pub name: &'a str,
    pub pattern: Pattern,
    pub is_wildcard: bool,
    pub is_exclusion: bool,
}

/// A `-` makes an exclusion only after a wildcard.
pub(super) fn parts(expression: &str) -> impl Iterator<Item = Part<'_>> {
    let mut has_met_wildcard = false;
    patterns(expression).map(move |part| {
        let excluded = part.strip_prefix('-').filter(|_| has_met_wildcard);
        let (name, is_wildcard) = (excluded.unwrap_or(part), part.contains('*'));
        has_met_wildcard |= is_wildcard;
        Part { name, pattern: Pattern::new(name), is_wildcard, is_exclusion: excluded.is_some() }
    })
}

/// Whether an expression is one name, and neither a list nor a pattern.
pub fn is_single(expression: &str) -> bool {
    expression != "_all" && !expression.contains([',', '*'])
}

/// Refuses an expression that could stand for several indexes.
pub fn single(name: &str) -> Result<&str> {
    if !is_single(name) {
        return Err(Failure::illegal(format!("several indexes in one request are not supported: [{name}]")));
    }
    epochal_model::refuse_date_math(name)?;
    Ok(name)
}

/// The one index of a name, which must be open.
pub fn find(reader: &Reader, name: &str) -> Result<Arc<Index>> {
    reader.open_index(single(name)?).map_err(|error| Failure::from(error).about(name))
}

/// The parts of an expression such as `shop,old-*`.
pub fn patterns(expression: &str) -> impl Iterator<Item = &str> {
    expression.split(',').map(|pattern| if pattern == "_all" { "*" } else { pattern })
}

/// Whether it begins with a `-`, perhaps after what no name begins with. A `+` is a space that was encoded as in a form.
pub fn looks_like_an_exclusion(part: &str) -> bool {
    part.trim_start_matches(|it: char| it.is_whitespace() || matches!(it, '+' | '"')).starts_with('-')
}

/// For a deletion that knows no exclusions, and would take what one was meant to spare.
pub fn refuse_exclusions<'a>(mut patterns: impl Iterator<Item = &'a str>) -> Result<()> {
    match patterns.find(|pattern| looks_like_an_exclusion(pattern)) {
        Some(exclusion) => Err(Failure::illegal(format!("an exclusion is not supported here: [{exclusion}]"))),
        None => Ok(()),
    }
}

/// Refuses a part that looks like an exclusion, and can exclude nothing. No name begins with `-` or has a space.
pub(super) fn refuse_idle_exclusions(expression: &str, expands_wildcards: bool) -> Result<()> {
    for (text, part) in patterns(expression).zip(parts(expression)) {
        let fault = match part {
            _ if !looks_like_an_exclusion(text) => continue,
            _ if text.contains(char::is_whitespace) => "has a space",
            _ if !text.starts_with('-') => "does not begin with its [-]",
            Part { is_exclusion: false, .. } => "follows no wildcard",
            _ if part.name.starts_with(['-', '+', '"']) => "begins as no name does",
            _ if !expands_wildcards => "is beside an [expand_wildcards] that fits no index",
            _ => continue,
        };
        return Err(Failure::illegal(format!(
            "the exclusion [{text}] {fault}, and so would spare nothing from this request; list what is meant, or exclude it \
             after a pattern, as in [logs-*,-logs-old*]"
        )));
    }
    Ok(())
}

/// Says which part of an expression was not found, if one was not. The refusal that is kept for a retry has lost that.
pub fn name_missing_index(failure: Failure, expression: &str) -> Failure {
    let error = failure.clone().into_error();
    let parts = patterns(expression).flat_map(|part| [part, part.trim_start_matches('-')]);
    match parts.chain([expression]).find(|name| Error::no_such_index(name) == error) {
        Some(name) => failure.about(name),
        None => failure,
    }
}

/// Trying each part of an expression on each of some names is like scanning so many bytes.
pub fn work_of_matching<'a>(expression: &str, names: impl Iterator<Item = &'a str>) -> usize {
    const WORK_FOR_A_NAME: usize = 8;
    const NANOS_FOR_A_BYTE: usize = 2;
    let (count, bytes) = names.fold((0, 0), |(count, bytes), name| (count + 1, bytes + name.len()));
    let of_part = |part| WORK_FOR_A_NAME * count + Pattern::new(part).search_cost(count, bytes) / NANOS_FOR_A_BYTE;
    patterns(expression).map(of_part).sum()
}
