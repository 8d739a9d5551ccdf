//! The names of indexes, and aliases for them.

use crate::{Error, ErrorKind};
use epochal_compat::Since;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const MAX_NAME_BYTES: usize = 255;

/// Another name for an index. Several indexes may have the same one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Alias {
    /// The name.
    pub name: String,
    /// Whether writes to that name go to this index. If nobody has said, they do unless others share the name.
    pub takes_writes: Option<bool>,
    /// A query, as JSON. A search by this name finds only the index's documents that match it.
    pub filter: Since<8, Option<Arc<str>>>,
    /// The routing of the gets and writes that give this name.
    pub index_routing: Since<9, Option<Arc<str>>>,
    /// It is kept only to be shown, since any routing has a search reach every document.
    pub search_routing: Since<9, Option<Arc<str>>>,
}

impl Alias {
    /// Of the filters of all aliases. Every gateway has a copy of them.
    pub const MAX_BYTES_OF_FILTERS: usize = 8 << 20;

    /// One without a filter.
    pub fn new(name: String, takes_writes: Option<bool>) -> Alias {
        Alias { name, takes_writes, filter: Since(None), index_routing: Since(None), search_routing: Since(None) }
    }

    /// Whether it has either kind of routing.
    pub fn has_routing(&self) -> bool {
        self.index_routing.0.is_some() || self.search_routing.0.is_some()
    }

    /// What it counts against [`Alias::MAX_BYTES_OF_FILTERS`]: its filter and its routings.
    pub fn option_bytes(&self) -> usize {
        [&self.filter.0, &self.index_routing.0, &self.search_routing.0].into_iter().flatten().map(|it| it.len()).sum()
    }
}

impl Alias {
    /// One with no options.
    pub fn named(name: &str) -> Alias {
        Alias::new(name.into(), None)
    }
}

/// One of several changes that happen in one epoch. Indexes, and aliases to be removed, are given as patterns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AliasChange {
    /// Gives indexes an alias.
    Add(String, Alias),
    /// Takes from indexes the aliases that they had before any of the changes. Some change must find something to do.
    Remove(String, String),
    /// Deletes the index of exactly this name, so that an alias can take its place.
    DeleteIndex(String),
    /// Like `Remove`, but each of the indexes must have had one.
    RemoveExisting(String, String),
    /// Like `RemoveExisting` for each pair of patterns, but they may overlap.
    RemoveAllExisting(Vec<String>, Vec<String>),
    /// Takes from indexes the alias of exactly this name, if they have it by then.
    RemoveIfPresent(String, String),
}

impl AliasChange {
    /// In one request. The coordinator makes them all in one step.
    pub const MAX_AT_ONCE: usize = 1000;

    /// For how many some changes count, against [`AliasChange::MAX_AT_ONCE`].
    pub fn count(changes: &[AliasChange]) -> usize {
        changes.iter().map(|change| change.removals().count().max(1)).sum()
    }

    /// The patterns of indexes, each with a pattern of the aliases that it takes from them.
    pub fn removals(&self) -> impl Iterator<Item = (&String, &String)> {
        let (indexes, aliases): (&[String], &[String]) = match self {
            AliasChange::Add(..) | AliasChange::DeleteIndex(_) => (&[], &[]),
            AliasChange::Remove(indexes, aliases)
            | AliasChange::RemoveExisting(indexes, aliases)
            | AliasChange::RemoveIfPresent(indexes, aliases) => {
                (std::slice::from_ref(indexes), std::slice::from_ref(aliases))
            }
            AliasChange::RemoveAllExisting(indexes, aliases) => (indexes, aliases),
        };
        indexes.iter().flat_map(move |indexes| aliases.iter().map(move |aliases| (indexes, aliases)))
    }
}

/// Holds the name of a new index to OpenSearch's rules.
pub fn check_index_name(name: &str) -> Result<(), Error> {
    let rule = broken_rule(name).or_else(|| (name.to_lowercase() != name).then(|| "must be lowercase".into()));
    rule.map_or(Ok(()), |rule| Err(ErrorKind::BadIndexName.because(format!("Invalid index name [{name}], {rule}"))))
}

/// The same for an alias, which may have capitals.
pub fn check_alias_name(name: &str) -> Result<(), Error> {
    let invalid = |rule| Err(ErrorKind::BadAliasName.because(format!("Invalid alias name [{name}], {rule}")));
    broken_rule(name).map_or(Ok(()), invalid)
}

/// Refuses a name such as `<logs-{now/d}>`, or the exclusion of one, which would otherwise just stand for nothing.
pub fn refuse_date_math(name: &str) -> Result<(), Error> {
    if name.strip_prefix('-').unwrap_or(name).starts_with('<') && name.contains('>') {
        return Err(ErrorKind::IllegalArgument.because("date math in the name of an index is not supported"));
    }
    Ok(())
}

fn broken_rule(name: &str) -> Option<String> {
    const FORBIDDEN: &str = r#" "*\<|,>/?#:"#;
    Some(if name.chars().any(|c| FORBIDDEN.contains(c) || c.is_control()) {
        format!("must not contain control characters or any of [{FORBIDDEN}]")
    } else if name.starts_with(['_', '-', '+']) {
        "must not start with '_', '-', or '+'".into()
    } else if matches!(name, "" | "." | "..") {
        "must not be empty, '.' or '..'".into()
    } else if name.len() > MAX_NAME_BYTES {
        format!("must not be longer than {MAX_NAME_BYTES} bytes")
    } else {
        return None;
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_follow_opensearchs_rules() {
        assert!(["listings", "a.b-2_c", ".hidden", "möbel"].iter().all(|name| check_index_name(name).is_ok()));
        let long = "a".repeat(256);
        assert!(["Shop", "a b", "a/b", "-a", "..", "a\0", "", &long].iter().all(|it| check_index_name(it).is_err()));
        assert!(check_alias_name("Shop").is_ok());
    }
}
