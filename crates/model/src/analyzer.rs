//! How an index turns text into words, where that is not the standard way.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The analyzers that an index defines for itself. They never change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Analyzers {
    /// Each cuts text into Unicode words, and passes them through its filters in order.
    pub by_name: BTreeMap<String, Vec<WordFilter>>,
    /// The JSON that defined them, to be shown to clients. Empty if there was none.
    pub definition: String,
}

/// One stage of an analyzer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WordFilter {
    /// Lower-cases.
    Lowercase,
    /// Replaces Latin letters with their nearest in ASCII.
    FoldToAscii,
    /// Removes a final `'s`.
    Possessive,
    /// Drops these words. Each leaves a gap, which a phrase must have too.
    Stop(BTreeSet<String>),
    /// Porter's stemmer for English.
    Stem,
    /// Replaces runs of words, the longest first, with any of some others. It is for searches only.
    Synonyms(BTreeMap<Vec<String>, BTreeSet<Vec<String>>>),
}

/// One part of a search's text, with every reading of it. Without synonyms, that is one reading of one word.
pub type Stretch = Vec<Reading>;

/// Words in a row. `None` is the gap that a stop word left.
pub type Reading = Vec<Option<String>>;
