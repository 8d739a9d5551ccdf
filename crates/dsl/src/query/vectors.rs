//! The queries of OpenSearch's k-NN plugin.

use super::Compiler;
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_compat::ClusterVersion;
use epochal_model::{Bool, Function, Nearest, Nested, Query, Schema, Space, Target};
use epochal_search::holds_throughout;
use serde_json::Value as Json;
use std::{cell::Cell, sync::Arc};

const MAX_K: u64 = Nearest::MAX_K as u64;
const MAX_OVERSAMPLING: f64 = 100.0;
/// At least so many vectors are compared exactly, and so many for each neighbour. Neither makes them more than [`MAX_K`].
const MIN_COMPARED: u64 = 64;
const OVERSAMPLING: f64 = 2.0;
/// An `ef_search` above this has more cells read, in proportion.
const USUAL_EF_SEARCH: u64 = 100;
/// Each takes searches of its own, and so counts as so many clauses.
const CLAUSES_FOR_A_VECTOR: usize = 64;
/// A vector is held by the query, and by the requests that are under way.
const COPIES_OF_A_VECTOR: usize = 16;

impl Compiler<'_> {
    pub(super) fn knn(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let vector = options.require("vector")?;
        let k = options.read("k", json::count)?;
        let radius = [options.read("min_score", json::number)?, options.read("max_distance", json::number)?];
        if usize::from(k.is_some()) + radius.iter().flatten().count() != 1 {
            return Err(Failure::illegal("[knn] requires exactly one of k, distance or score to be set"));
        } else if k.is_some_and(|k| !(1..=MAX_K).contains(&k)) {
            return Err(Failure::illegal(format!("[knn] requires [k] to be from 1 to {MAX_K}")));
        }
        let (min_compared, breadth) = effort_for(k.unwrap_or(0), options)?;
        options.allow("expand_nested_docs", false)?;
        let filter = options.take("filter").filter(|filter| !filter.is_null());
        let shown = self.parts.inner_hits.len();
        let mut filter = filter.map_or(Ok(Query::All), |filter| self.filter_of_knn(filter))?;
        self.parts.inner_hits.truncate(shown);
        if options.read("ignore_unmapped", json::flag)? == Some(true) && self.schema.find(name).is_none() {
            return Ok(Query::None);
        }
        let target = self.target("knn", name, vector, None)?;
        if !self.is_in_scope(name) {
            return Ok(Query::None);
        }
        let (k, min_score) = (k.unwrap_or(MAX_K) as usize, least_score(target.space, radius)?);
        if !self.among.is_empty() {
            self.among.iter().try_for_each(|it| self.pay_for_copy(it))?;
            filter = Query::Bool(Bool { filter: [&[filter], &self.among[..]].concat(), ..Bool::default() });
        }
        Ok(Query::Nearest(Nearest { target, k, min_compared, breadth, min_score, filter }.into()))
    }

    /// It is of the documents, wherever their vectors are.
    fn filter_of_knn(&mut self, filter: Json) -> Result<Query> {
        let Some(within) = self.within else { return self.inner(filter, false) };
        let (schema, path) = (self.schema, self.schema.nested_path(within));
        let barred = Barred { top: path.split('.').next().unwrap_or(path), schema, is_named: Cell::new(false) };
        let refusal = || {
            Failure::illegal(format!(
                "the [filter] of a [knn] in [{path}] can name only the fields of the document, and not those of its objects"
            ))
        };
        if barred.is_spelt_out_in(&filter) {
            return Err(refusal());
        }
        self.within = None;
        let outer = self.barred.replace(barred);
        let filter = self.inner(filter, false);
        let is_named = std::mem::replace(&mut self.barred, outer).is_some_and(|barred| barred.is_named.get());
        self.within = Some(within);
        if is_named && self.meter.cluster_version >= ClusterVersion::V11 { Err(refusal()) } else { filter }
    }

    /// Is told of each field and path that a query names.
    pub(super) fn note_name(&self, name: &str) {
        self.barred.iter().filter(|barred| barred.has(name)).for_each(|barred| barred.is_named.set(true));
    }

    /// Whether the filter of a nested `knn` is being compiled, and may not name this.
    pub(super) fn is_barred(&self, name: &str) -> bool {
        self.barred.as_ref().is_some_and(|barred| barred.has(name))
    }

    /// The function of a `script_score`, if its script is in the language `knn`.
    pub(super) fn knn_score(&mut self, script: &Json) -> Result<Option<Function>> {
        if script["lang"] != "knn" {
            return Ok(None);
        }
        let mut script = Object::new("script", script.clone())?;
        script.take("lang");
        if self.meter.cluster_version < epochal_compat::ClusterVersion::V10 {
            return Err(Failure::needs_vectors("knn_score"));
        } else if script.read("source", json::string)?.as_deref() != Some("knn_score") {
            return Err(Failure::illegal("the only script in the language [knn] is [knn_score]"));
        }
        let mut params = Object::new("params", script.require("params")?)?;
        script.finish()?;
        let name = json::string("field", params.require("field")?)?;
        if self.within.is_some() || !self.is_in_scope(&name) {
            return Err(Failure::against_mapping("[knn_score] is not supported in nested objects; use a [knn]"));
        }
        let space = json::choice("space_type", params.require("space_type")?, &Space::NAMES)?;
        let target = self.target("knn_score", &name, params.require("query_value")?, Some(space))?;
        params.finish().map(|()| Some(Function::Similarity(target)))
    }

    fn target(&mut self, query: &str, name: &str, vector: Json, space: Option<Space>) -> Result<Arc<Target>> {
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

/// The nested objects under a top-level key, and their fields, which the filter of their own `knn` may not name.
pub(super) struct Barred<'a> {
    top: &'a str,
    schema: &'a Schema,
    /// Whether the compiler has met one.
    is_named: Cell<bool>,
}

impl Barred<'_> {
    fn has(&self, name: &str) -> bool {
        name.split('.').next() == Some(self.top) && self.schema.nested_around(&format!("{name}.")).is_some()
    }

    /// Whether the JSON of a query has one as a key or as an option. That is all that counts before cluster version 11.
    fn is_spelt_out_in(&self, query: &Json) -> bool {
        match query {
            Json::Array(parts) => parts.iter().any(|part| self.is_spelt_out_in(part)),
            Json::Object(members) => members.iter().any(|(key, value)| {
                let names = value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice);
                let holds_names = ["path", "field", "fields", "default_field"].contains(&key.as_str());
                self.has(key)
                    || holds_names && names.iter().filter_map(Json::as_str).any(|name| self.has(name))
                    || self.is_spelt_out_in(value)
            }),
            _ => false,
        }
    }
}

pub(super) fn has_knn(query: &Query) -> bool {
    !holds_throughout(query, &|part| !matches!(part, Query::Nearest(_)))
}

/// What a `nested` query comes to if its inside has a `knn`: that one, which scores a document by its nearest object.
pub(super) fn of_nested(nested: &Nested) -> Result<Option<Query>> {
    let is_alone = holds_throughout(&nested.query, &|part| matches!(part, Query::Nearest(_) | Query::Boost(..)));
    match nested.score_mode {
        _ if !has_knn(&nested.query) => Ok(None),
        _ if !is_alone => {
            Err(Failure::illegal("a [knn] must be all of the [query] of its [nested]; give it a [filter]"))
        }
        Some(_) => Ok(Some(nested.query.clone())),
        None => Ok(Some(Query::Boost(nested.query.clone().into(), 0.0))),
    }
}

/// The score that a `min_score` or a `max_distance` stands for. The distances are those of OpenSearch.
fn least_score(space: Space, [min_score, max_distance]: [Option<f64>; 2]) -> Result<Option<f32>> {
    match (min_score, max_distance) {
        (Some(score), _) if score <= 0.0 => Err(Failure::illegal("[knn] requires minScore to be greater than 0")),
        (Some(score), _) => Ok(Some(score as f32)),
        (_, Some(distance)) if distance < 0.0 && space != Space::InnerProduct => {
            Err(Failure::illegal("[knn] requires distance to be non-negative, unless the space type is [innerproduct]"))
        }
        (_, distance) => Ok(distance.map(|it| space.score(if space == Space::Cosine { 1.0 - it } else { -it }))),
    }
}

/// How many vectors to compare at least, and how many times the usual cells to read. The options that buy recall in OpenSearch can
/// only raise it here.
fn effort_for(k: u64, options: &mut Object) -> Result<(usize, f32)> {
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
    let mut ef_search = 0;
    if let Some(parameters) = options.take("method_parameters") {
        let mut parameters = Object::new("method_parameters", parameters)?;
        ef_search = parameters.read("ef_search", json::count)?.unwrap_or(0).min(MAX_K);
        parameters.read("nprobes", json::count)?;
        parameters.finish()?;
    }
    let compared = MIN_COMPARED.max(ef_search).max((k as f64 * oversampling).ceil() as u64).min(MAX_K);
    Ok((compared as usize, ef_search.max(USUAL_EF_SEARCH) as f32 / USUAL_EF_SEARCH as f32))
}
