//! The queries that run scripts.

use super::Compiler;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_model::{BoostMode, Function, FunctionScore, Query, ScoreMode, ScriptResult, ScriptUse, WeightedFunction};
use std::sync::Arc;

/// A script counts as so many clauses.
pub(super) const CLAUSES_FOR_A_SCRIPT: usize = 32;

impl Compiler<'_> {
    pub(super) fn script(&mut self, options: &mut Object) -> Result<Query> {
        self.compile_script(options.require("script")?, ScriptResult::Match).map(Query::Script)
    }

    pub(super) fn script_score(&mut self, options: &mut Object) -> Result<Query> {
        let function = self.score_function(options)?;
        let min_score = options.read("min_score", json::number)?.map(|min| min as f32);
        self.min_scores += usize::from(min_score.is_some());
        if self.min_scores > super::scoring::MAX_MIN_SCORES {
            return Err(Failure::illegal("too many parts of the query have a [min_score]"));
        }
        let is_scored = self.scoring || min_score.is_some();
        let outer = std::mem::replace(&mut self.scoring, is_scored);
        let query = options.require("query").and_then(|query| self.query(query));
        self.scoring = outer;
        let scored = FunctionScore {
            functions: vec![WeightedFunction { filter: Query::All, function, weight: 1.0 }],
            score_mode: ScoreMode::First,
            boost_mode: BoostMode::Replace,
            is_boosted_whole: true,
            min_score,
            ..FunctionScore::of(query?)
        };
        Ok(if is_scored { scored.into() } else { scored.query })
    }

    pub(super) fn score_function(&mut self, options: &mut Object) -> Result<Function> {
        let script = options.require("script")?;
        self.knn_score(&script)?
            .map_or_else(|| self.compile_script(script, ScriptResult::Score).map(Function::Script), Ok)
    }

    pub(super) fn compile_script(&mut self, script: serde_json::Value, result: ScriptResult) -> Result<Arc<ScriptUse>> {
        self.require_documents("script")?;
        self.add_clauses(CLAUSES_FOR_A_SCRIPT)?;
        let script = crate::script::for_engine(script, result, self.schema, self.meter)?;
        // One that computes its names is given every field.
        let named = script.script.fields.iter().filter(|field| script.script.source.contains(&field.name));
        named.for_each(|field| self.note_name(&field.name));
        Ok(script)
    }
}
