//! The `nested` query. Inside it, only the fields of its objects exist, and outside it those do not.

use super::Compiler;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_model::{Nested, NestedId, Query, Reduction, Schema};
use serde_json::Value as Json;
use std::sync::Arc;

const SCORE_MODES: &[(&str, Option<Reduction>)] = &[
    ("avg", Some(Reduction::Mean)),
    ("max", Some(Reduction::Max)),
    ("min", Some(Reduction::Min)),
    ("sum", Some(Reduction::Sum)),
    ("none", None),
];

/// The `inner_hits` that one `nested` query asks for.
#[derive(Clone)]
pub struct AskedHits {
    /// The query whose objects are to be shown.
    pub nested: Nested,
    /// The options, which have yet to be parsed.
    pub options: Json,
    /// The parts of the query that have a `_name`.
    pub named: Vec<(String, Query)>,
    /// What the `nested` queries inside it ask for.
    pub deeper: Vec<AskedHits>,
}

impl Compiler<'_> {
    pub(super) fn nested(&mut self, options: &mut Object) -> Result<Query> {
        let name = json::string("path", options.require("path")?)?;
        let inner = options.require("query")?;
        let score_mode = options.choice("score_mode", SCORE_MODES)?.unwrap_or(Some(Reduction::Mean));
        let shown = options.take("inner_hits");
        let ignores_unmapped = options.read("ignore_unmapped", json::flag)?.unwrap_or(false);
        if ignores_unmapped && !self.schema.objects.contains(&name) {
            return Ok(Query::None);
        }
        self.note_name(&name);
        let path = path_below(self.schema, self.within, &name)?;
        let score_mode = score_mode.filter(|_| self.scoring);

        let outer_within = self.within.replace(path);
        // Inner hits have their scores even in a filter.
        let outer_scoring = std::mem::replace(&mut self.scoring, score_mode.is_some() || shown.is_some());
        let outer_named = self.parts.named.len();
        let outer_inner_hits = self.parts.inner_hits.len();
        let query = self.query(inner);
        self.within = outer_within;
        self.scoring = outer_scoring;
        let nested = Nested { path, query: query?, score_mode };

        // What lies inside is shown with the inner hits, or not at all.
        let named = self.parts.named.split_off(outer_named);
        let deeper = self.parts.inner_hits.split_off(outer_inner_hits);
        if let Some(options) = shown {
            self.pay_for_copy(&nested.query)?;
            self.parts.inner_hits.push(AskedHits { nested: nested.clone(), options, named, deeper });
        }
        Ok(super::vectors::of_nested(&nested)?.unwrap_or_else(|| Query::Nested(Arc::new(nested))))
    }

    /// Whether a name could be that of a field of what is being searched: the documents, or some nested objects.
    pub(super) fn is_in_scope(&self, name: &str) -> bool {
        self.note_name(name);
        self.schema.nested_around(name) == self.within
    }

    /// Refuses what only a whole document can be asked.
    pub(super) fn require_documents(&self, what: &str) -> Result<()> {
        match self.within {
            None => Ok(()),
            Some(_) => Err(Failure::against_mapping(format!("[{what}] is not supported inside [nested]"))),
        }
    }
}

/// The nested objects with a path, which must lie inside those that are being searched.
pub fn path_below(schema: &Schema, within: Option<NestedId>, name: &str) -> Result<NestedId> {
    let problem = match schema.find_nested(name) {
        Some(path) if schema.is_nested_in(path, within) => return Ok(path),
        Some(_) => format!("[{name}] does not lie inside the nested objects around it"),
        None if schema.objects.iter().any(|it| it == name) => {
            format!("nested object under path [{name}] is not of nested type")
        }
        None => format!("failed to find nested object under path [{name}]"),
    };
    Err(Failure::against_mapping(format!("[nested] {problem}")))
}
