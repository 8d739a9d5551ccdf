//! The names of indexes, and aliases for them.

use crate::{Error, ErrorKind};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const MAX_NAME_BYTES: usize = 255;

/// Another name for an index. Several indexes may have the same one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alias {
    /// The name.
    pub name: String,
    /// Whether writes to that name go to this index. If nobody has said, they do unless others share the name.
    pub takes_writes: Option<bool>,
}

impl Alias {
    /// How the name begins by which a restore knows an index for its own, until that is complete.
    pub const OF_A_RESTORE: &str = "~~~";
    /// The rest of that name is two numbers in these digits. A gateway of version 6 lets any pattern find it, so it has
    /// nothing that clients' names are made of.
    const DIGITS: [char; 4] = ['~', '=', '@', '$'];

    /// Set in the number of a name that [bars documents](Alias::bars_documents) or [replaces them](Alias::replaces_documents).
    pub const MARK: u16 = 1 << 15;

    /// From cluster version 7, a restore passes no deletion for so long, if that was made while the index had its alias.
    pub const DELETIONS_KEPT: Duration = Duration::from_secs(7 * 24 * 60 * 60);

    /// How the names of one restore begin.
    pub fn prefix_of_restore(random: u64) -> String {
        Alias::OF_A_RESTORE.chars().chain(Alias::spell(random, u64::BITS)).collect()
    }

    /// The name for one of its indexes.
    pub fn name_in_restore(random: u64, index: u16) -> String {
        Alias::prefix_of_restore(random).chars().chain(Alias::spell(index.into(), u16::BITS)).collect()
    }

    fn spell(number: u64, bits: u32) -> impl Iterator<Item = char> {
        (0..bits).step_by(2).map(move |shift| Alias::DIGITS[(number >> shift) as usize % 4])
    }

    /// Whether a restore has made this name up.
    pub fn is_of_a_restore(name: &str) -> bool {
        name.strip_prefix(Alias::OF_A_RESTORE).is_some_and(|digits| {
            digits.len() == (u64::BITS + u16::BITS) as usize / 2 && digits.chars().all(|it| Alias::DIGITS.contains(&it))
        })
    }

    /// Whether it is a restore's, and says that its index ignores unknown fields only for the sake of that restore.
    pub fn suspends_rules(&self) -> bool {
        self.takes_writes == Some(true) && Alias::is_of_a_restore(&self.name)
    }

    /// Whether it also says that its index's fields are still to change, so that it takes only the restore's documents.
    pub fn bars_documents(&self) -> bool {
        self.suspends_rules() && self.is_marked()
    }

    /// Whether it is that of a copy into an index that was there before, whose documents it replaces.
    pub fn replaces_documents(&self) -> bool {
        self.takes_writes.is_none() && self.is_marked() && Alias::is_of_a_restore(&self.name)
    }

    fn is_marked(&self) -> bool {
        self.name.ends_with(&Alias::DIGITS[2..])
    }

    /// Only a pattern that asks for a restore's alias finds it.
    pub fn is_hidden_from(&self, pattern: &str) -> bool {
        Alias::is_of_a_restore(&self.name) && !pattern.starts_with(Alias::OF_A_RESTORE)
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
    /// Like `Remove`, but each of the indexes must have had one. From cluster version 7 on.
    RemoveExisting(String, String),
    /// Like `RemoveExisting` for each pair of patterns, but they may overlap. From cluster version 8 on.
    RemoveAllExisting(Vec<String>, Vec<String>),
    /// Takes from indexes the alias of exactly this name, if they have it by then. From cluster version 8 on.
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

    /// The nearest to some changes that cluster version 7 has.
    pub fn for_version_7(changes: Vec<AliasChange>) -> Result<Vec<AliasChange>, Error> {
        let mut older = Vec::new();
        for change in changes {
            match change {
                AliasChange::RemoveAllExisting(..) => older.extend(
                    change
                        .removals()
                        .map(|(indexes, aliases)| AliasChange::RemoveExisting(indexes.clone(), aliases.clone())),
                ),
                AliasChange::RemoveIfPresent(..) => {
                    let reason = "[must_exist] cannot be false until the upgrade to cluster version 8 is finished";
                    return Err(ErrorKind::IllegalArgument.because(reason));
                }
                change => older.push(change),
            }
        }
        Ok(older)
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
