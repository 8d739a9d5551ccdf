//! The queries of OpenSearch's k-NN plugin.

use super::Compiler;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_model::{Function, Nearest, Query, Space, Target};
use serde_json::Value as Json;
use std::sync::Arc;

/// As in OpenSearch.
const MAX_K: u64 = 10_000;
const MAX_OVERSAMPLING: f64 = 100.0;
/// At least so many vectors are compared exactly, and so many for each neighbour. Neither makes them more than [`MAX_K`].
const MIN_COMPARED: u64 = 64;
const OVERSAMPLING: f64 = 2.0;
/// Each takes searches of its own, and so counts as so many clauses.
const CLAUSES_FOR_A_VECTOR: usize = 64;
/// A vector is held by the query, and by the requests that are under way.
const COPIES_OF_A_VECTOR: usize = 16;

impl Compiler<'_> {
    pub(super) fn knn(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let vector = options.require("vector")?;
        if let Some(radial) = ["min_score", "max_distance"].into_iter().find(|key| options.take(key).is_some()) {
            return Err(Failure::illegal(format!(
                "[{radial}] in a [knn] is not supported; give [k], and the search a [min_score]"
            )));
        }
        let k = json::count("k", options.require("k")?)?;
        if !(1..=MAX_K).contains(&k) {
            return Err(Failure::illegal(format!("[knn] requires [k] to be from 1 to {MAX_K}")));
        }
        let min_compared = compared_for(k, options)? as usize;
        options.allow("expand_nested_docs", false)?;
        let filter = options.take("filter").filter(|filter| !filter.is_null());
        let shown = self.parts.inner_hits.len();
        let filter = filter.map_or(Ok(Query::All), |filter| self.inner(filter, false))?;
        self.parts.inner_hits.truncate(shown);
        if options.read("ignore_unmapped", json::flag)? == Some(true) && self.schema.find(name).is_none() {
            return Ok(Query::None);
        }
        let target = self.target("knn", name, vector, None)?;
        Ok(Query::Nearest(Nearest { target, k: k as usize, min_compared, filter }.into()))
    }

    /// The function of a `script_score`, if its script is in the language `knn`.
    pub(super) fn knn_score(&mut self, script: &Json) -> Result<Option<Function>> {
        if script["lang"] != "knn" {
            return Ok(None);
        }
        let mut script = Object::new("script", script.clone())?;
        script.take("lang");
        if script.read("source", json::string)?.as_deref() != Some("knn_score") {
            return Err(Failure::illegal("the only script in the language [knn] is [knn_score]"));
        }
        let mut params = Object::new("params", script.require("params")?)?;
        script.finish()?;
        let name = json::string("field", params.require("field")?)?;
        let space = json::choice("space_type", params.require("space_type")?, &Space::NAMES)?;
        let target = self.target("knn_score", &name, params.require("query_value")?, Some(space))?;
        params.finish().map(|()| Some(Function::Similarity(target)))
    }

    fn target(&mut self, query: &str, name: &str, vector: Json, space: Option<Space>) -> Result<Arc<Target>> {
        self.require_documents(query)?;
        self.add_clauses(CLAUSES_FOR_A_VECTOR)?;
        let found = self.schema.find(name).and_then(|(id, field)| Some((id, field.vector()?)));
        let (field, options) =
            found.ok_or_else(|| Failure::against_mapping(format!("Field '{name}' is not knn_vector type.")))?;
        let values = json::array("vector", vector)?.into_iter().map(|value| Ok(json::number("vector", value)? as f32));
        let (vector, space) = (values.collect::<Result<Vec<f32>>>()?, space.unwrap_or(options.space));
        let unfit =
            |reason| Failure::against_mapping(format!("the vector of [{query}] does not fit [{name}]: {reason}"));
        space.check(&vector, options.dimension.into()).map_err(unfit)?;
        self.meter.spend(COPIES_OF_A_VECTOR * size_of_val(&vector[..]))?;
        Ok(Arc::new(Target { field, space, vector }))
    }
}

/// The options that buy recall in OpenSearch can only raise it here.
fn compared_for(k: u64, options: &mut Object) -> Result<u64> {
    let mut oversampling = OVERSAMPLING;
    if let Some(rescore) = options.take("rescore").filter(|rescore| json::as_flag(rescore).is_none()) {
        let mut rescore = Object::new("rescore", rescore)?;
        let factor = rescore.read("oversample_factor", json::number)?.unwrap_or(1.0);
        if !(1.0..=MAX_OVERSAMPLING).contains(&factor) {
            return Err(Failure::illegal(format!("[oversample_factor] must be from 1 to {MAX_OVERSAMPLING}")));
        }
        oversampling = oversampling.max(factor);
        rescore.finish()?;
    }
    let mut least = MIN_COMPARED;
    if let Some(parameters) = options.take("method_parameters") {
        let mut parameters = Object::new("method_parameters", parameters)?;
        least = least.max(parameters.read("ef_search", json::count)?.unwrap_or(0));
        parameters.read("nprobes", json::count)?;
        parameters.finish()?;
    }
    Ok(least.max((k as f64 * oversampling).ceil() as u64).min(MAX_K))
}
