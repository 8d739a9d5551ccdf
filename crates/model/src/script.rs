//! Scripts, as they travel in writes and searches.

use crate::{Error, FieldId, FieldKind, WallTime};
use bytes::Bytes;
use epochal_compat::Since;
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

/// The sources of the stored scripts, by their ids.
pub type StoredScripts = BTreeMap<String, Arc<str>>;

/// An update by a script, which the document's partition runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScriptedUpdate<B = Bytes> {
    /// In Painless.
    pub script: B,
    /// The JSON of an object.
    pub params: B,
    /// The source to store if there is no document.
    pub upsert: Option<B>,
    /// Whether the script edits that too.
    pub runs_on_upsert: bool,
    /// When the request arrived.
    pub now: WallTime,
}

/// A script of a search, with all that it needs to know of the mapping.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchScript {
    /// In Painless.
    pub source: String,
    /// The JSON of an object.
    pub params: String,
    /// The search's `now`.
    pub now: WallTime,
    /// Those that it can reach, by ascending name.
    pub fields: Vec<ScriptField>,
    /// Whether it uses `_score`.
    pub reads_score: bool,
    /// Whether it uses the id or the source, which groups do not have.
    pub reads_documents: bool,
    /// Whether it uses the source.
    pub reads_source: bool,
    /// Whether the search reads an epoch of cluster version 9 or later. Otherwise it runs by the rules of version 8.
    pub has_rules_of_9: Since<9, bool>,
    /// Whether it uses a vector, which groups do not have either.
    pub reads_vectors: Since<10, bool>,
}

/// A field that a script can reach.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScriptField {
    /// Its name.
    pub name: String,
    /// Its number.
    pub id: FieldId,
    /// `None` if it has no `doc_values`.
    pub kind: Option<FieldKind>,
    /// If so, no document has values of its own.
    pub is_nested: bool,
    /// Whether it is a `knn_vector`.
    pub is_vector: Since<10, bool>,
}

/// What a script is to tell of each document.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScriptResult {
    /// Whether it matches.
    Match,
    /// A number that is not negative.
    Score,
    /// A number to sort by.
    Number,
    /// A string to sort by.
    Text,
}

/// What becomes of a document for which a script fails. A script that is too costly fails its search, unless it is
/// [limited by document](ScriptUse::is_limited_by_document).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OnFailure {
    /// The pass fails.
    Stop,
    /// Nothing, since such documents are known to be ruled out by other clauses.
    PassOver,
    /// It matches, and no other does.
    Match,
}

/// A script in its place in a search.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScriptUse {
    /// The script.
    pub script: Arc<SearchScript>,
    /// What it is for.
    pub result: ScriptResult,
    /// See [`OnFailure`].
    pub on_failure: OnFailure,
    /// Whether each run has the full limit on its cost, and one that passes it is a failure like any other.
    pub is_limited_by_document: Since<11, bool>,
    /// Whether its query has been made to do without the documents that it fails for, so that no failure is the search's.
    #[serde(skip)]
    pub is_harmless: bool,
    /// Set by the first failure that ends a pass.
    #[serde(skip)]
    pub failure: OnceLock<Error>,
    /// Where the engine keeps its interpreters between batches of documents.
    #[serde(skip)]
    pub idle: Mutex<Vec<Box<dyn Any + Send>>>,
}

impl ScriptUse {
    /// One that has not run yet.
    pub fn new(script: Arc<SearchScript>, result: ScriptResult, on_failure: OnFailure) -> Arc<ScriptUse> {
        let (is_limited_by_document, failure, idle) = Default::default();
        Arc::new(ScriptUse { script, result, on_failure, is_limited_by_document, is_harmless: false, failure, idle })
    }

    /// The same script, afresh.
    pub fn again(&self, on_failure: OnFailure) -> Arc<ScriptUse> {
        ScriptUse::new(self.script.clone(), self.result, on_failure)
    }

    /// The same, and [harmless](Self::is_harmless). It passes over its failures, unless it looks for them.
    pub fn harmless(&self, is_limited_by_document: Since<11, bool>) -> Arc<ScriptUse> {
        let on_failure = if self.on_failure == OnFailure::Match { OnFailure::Match } else { OnFailure::PassOver };
        let (script, (failure, idle)) = (self.script.clone(), Default::default());
        Arc::new(ScriptUse {
            script,
            result: self.result,
            on_failure,
            is_limited_by_document,
            is_harmless: true,
            failure,
            idle,
        })
    }
}

impl PartialEq for ScriptUse {
    fn eq(&self, other: &ScriptUse) -> bool {
        (&self.script, self.result, self.on_failure) == (&other.script, other.result, other.on_failure)
            && self.is_limited_by_document == other.is_limited_by_document
    }
}
