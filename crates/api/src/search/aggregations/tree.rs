//! The tree of a search's aggregations and that of their outcomes, and how they are written.

use super::composite::{self, Composite};
use super::count::{self, Count};
use super::dates::Dates;
use super::distribution::Distribution;
use super::filters::Filters;
use super::missing::Missing;
use super::numbers::Numbers;
use super::pipelines::{Pipeline, Pipelines};
use super::terms::Terms;
use crate::search::body::SearchBody;
use crate::search::hits::Hits;
use epochal_dsl::render::{Quoted, emit};
use epochal_model::{Aggregated, Fork, ScriptedValues, Subtree};
use serde_json::Value as Json;
use std::sync::Arc;

pub struct Aggregation {
    pub name: String,
    pub type_name: &'static str,
    pub kind: Kind,
    pub missing: Option<Missing>,
    /// What takes the place of its field.
    pub script: Option<Arc<ScriptedValues>>,
    /// The client's own notes, which come back with the answer.
    pub meta: Option<Json>,
    /// What the client's own words take in the response, each time that it is shown.
    pub label_bytes: usize,
    /// Those that are worked out for each of its buckets.
    pub inner: Vec<Aggregation>,
    pub pipelines: Pipelines,
    /// Set if the search for its level is to work out those too.
    pub fork: Option<Fork>,
}

pub enum Kind {
    Terms(Terms),
    Numbers(Numbers),
    Dates(Dates),
    Filters(Filters),
    Count(Count),
    Distribution(Distribution),
    Composite(Composite),
    TopHits(Box<SearchBody>),
    Pipeline(Pipeline),
}

/// The answer to one aggregation, in one bucket of those around it.
#[derive(Default)]
pub struct Outcome {
    /// `None` if the field is not mapped, or there was nothing to search.
    pub result: Option<Aggregated>,
    /// For each of its buckets, those of the aggregations inside it.
    pub inner: Vec<Vec<Outcome>>,
    /// What the engine has found in its buckets, until that is taken. Without this, each takes a search.
    pub subtrees: Option<Vec<Subtree>>,
    pub hits: Option<Box<Hits>>,
    /// The buckets of a `composite`.
    pub combinations: Vec<(composite::Key, u64)>,
    /// That of a `bucket_script`.
    pub value: Option<f64>,
}

impl Aggregation {
    /// What to ask of the search for its level, for its own buckets or its number.
    pub fn request(&self) -> Option<epochal_model::Aggregation> {
        let request = match &self.kind {
            Kind::Terms(terms) => terms.request(),
            Kind::Numbers(numbers) => numbers.request(),
            Kind::Dates(dates) => dates.request(),
            Kind::Count(count) => count.request.clone(),
            Kind::Distribution(distribution) => distribution.request(),
            Kind::Filters(_) | Kind::TopHits(_) | Kind::Composite(_) | Kind::Pipeline(_) => None,
        }?;
        Some(match &self.script {
            Some(values) => epochal_model::Aggregation::Scripted(values.clone(), request.into()),
            None => request,
        })
    }

    pub fn is_pipeline(&self) -> bool {
        matches!(self.kind, Kind::Pipeline(_))
    }

    pub fn is_global(&self) -> bool {
        self.type_name == "global"
    }

    pub fn write(&self, out: &mut Vec<u8>, outcome: &Outcome, typed_keys: bool) {
        let Aggregation { name, type_name, kind, .. } = self;
        match kind {
            _ if !typed_keys => emit!(out, Quoted(name), ":{"),
            Kind::Terms(terms) => emit!(out, Quoted(format_args!("{}#{name}", terms.type_name())), ":{"),
            Kind::Pipeline(_) => emit!(out, Quoted(format_args!("simple_value#{name}")), ":{"),
            Kind::Distribution(it) => emit!(out, Quoted(format_args!("{}#{name}", it.type_name())), ":{"),
            _ => emit!(out, Quoted(format_args!("{type_name}#{name}")), ":{"),
        }
        if let Some(meta) = &self.meta {
            emit!(out, r#""meta":"#, Quoted(meta), ",");
        }
        let inner = |out: &mut Vec<u8>, bucket: usize| {
            for (aggregation, outcome) in self.inner.iter().zip(outcome.inner.get(bucket).into_iter().flatten()) {
                if !aggregation.is_pipeline() || outcome.value.is_some() {
                    out.push(b',');
                    aggregation.write(out, outcome, typed_keys);
                }
            }
        };
        match kind {
            Kind::Terms(terms) => terms.write(out, &outcome.result, &inner),
            Kind::Numbers(numbers) => numbers.write(out, &outcome.result, &inner),
            Kind::Dates(dates) => dates.write(out, &outcome.result, &inner),
            Kind::Filters(filters) => filters.write(out, &outcome.result, &inner),
            Kind::Distribution(distribution) => distribution.write(out, &outcome.result),
            Kind::Composite(composite) => composite.write(out, &outcome.combinations, &inner),
            Kind::Count(_) => emit!(out, r#""value":"#, count::value(&outcome.result)),
            Kind::Pipeline(_) => emit!(out, r#""value":"#, Quoted(outcome.value.filter(|value| value.is_finite()))),
            Kind::TopHits(body) => outcome.hits.as_ref().expect("they were searched for").write(out, body),
        }
        out.push(b'}');
    }
}
