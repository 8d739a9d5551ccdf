//! Search pipelines, whose only use here is to say how a `hybrid` query's scores are fused. The formulas are OpenSearch's.
//!
//! A named one is kept among the stored scripts, under an id that no script can have. So it shares their epochs and backups.

use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::meter::Meter;
use epochal_model::Seq;
use serde_json::Value as Json;
use std::collections::BTreeMap;

/// The setting of an index that names the pipeline for searches which name none.
pub const DEFAULT_SETTING: &str = "search.default_pipeline";
/// Stands for no pipeline.
pub const NONE: &str = "_none";
const ID_PREFIX: &str = "#pipeline/";

/// What the worst of a query's hits gets, so that it still counts for more than a document that is none.
const LEAST: f64 = 0.001;
const RANK_CONSTANT: u64 = 60;
const MAX_RANK_CONSTANT: u64 = 10_000;
const SLACK_OF_WEIGHTS: f64 = 0.01;

/// The id among the stored scripts of the pipeline with a name.
pub fn stored_id(name: &str) -> String {
    format!("{ID_PREFIX}{name}")
}

/// The name of the pipeline that an id stands for, unless it is a script's.
pub fn name_in(id: &str) -> Option<&str> {
    id.strip_prefix(ID_PREFIX)
}

/// How the scores of several queries become one.
#[derive(Default)]
pub struct Fusion {
    normalization: Normalization,
    combination: Combination,
    /// One for each query, or none.
    weights: Vec<f64>,
}

#[derive(Clone, Copy, Default)]
enum Normalization {
    #[default]
    MinMax,
    L2,
    ZScore,
    /// One over the sum of this and the rank.
    Rank(u64),
}

#[derive(Clone, Copy, Default)]
enum Combination {
    #[default]
    Arithmetic,
    Geometric,
    Harmonic,
    Sum,
}

fn part(outer: &mut Object, name: &'static str) -> Result<Object> {
    outer.take(name).map_or(Ok(Object::empty(name)), |json| Object::new(name, json))
}

impl Fusion {
    /// Given a pipeline's name or its definition.
    pub fn of(pipeline: &Json, meter: Meter) -> Result<Fusion> {
        let Some(name) = pipeline.as_str() else { return Fusion::parse(pipeline.clone()) };
        if name == NONE {
            return Ok(Fusion::default());
        }
        let text = meter.stored_scripts.ok_or_else(Failure::needs_stored_scripts)?.get(&stored_id(name));
        let text = text.ok_or_else(|| Failure::illegal(format!("Pipeline {name} is not defined")))?;
        Fusion::parse(json::parse(text.as_bytes(), meter)?)
    }

    /// Reads the definition of a pipeline.
    pub fn parse(definition: Json) -> Result<Fusion> {
        let mut pipeline = Object::new("search pipeline", definition)?;
        pipeline.ignore(&["description", "version"]);
        for name in ["request_processors", "response_processors"] {
            pipeline.drop_default(name, Json::Array(Vec::new()));
        }
        let mut processors = pipeline.read("phase_results_processors", json::array)?.unwrap_or_default();
        pipeline.finish()?;
        let Some(processor) = processors.pop() else { return Ok(Fusion::default()) };
        if !processors.is_empty() {
            return Err(Failure::illegal("a search pipeline may have only one of [phase_results_processors]"));
        }
        let (kind, options) = Object::new("processor", processor)?.only()?;
        let mut options = Object::new("processor", options)?;
        options.ignore(&["tag", "description", "ignore_failure"]);
        let mut combining = part(&mut options, "combination")?;
        let mut parameters = part(&mut combining, "parameters")?;
        let (normalization, combination) = match kind.as_str() {
            "normalization-processor" => {
                let mut normalizing = part(&mut options, "normalization")?;
                let scales =
                    [("min_max", Normalization::MinMax), ("l2", Normalization::L2), ("z_score", Normalization::ZScore)];
                let means = [
                    ("arithmetic_mean", Combination::Arithmetic),
                    ("geometric_mean", Combination::Geometric),
                    ("harmonic_mean", Combination::Harmonic),
                ];
                let normalization = normalizing.choice("technique", &scales)?.unwrap_or_default();
                part(&mut normalizing, "parameters")?.finish().and_then(|()| normalizing.finish())?;
                (normalization, combining.choice("technique", &means)?.unwrap_or_default())
            }
            "score-ranker-processor" => {
                combining.choice("technique", &[("rrf", ())])?;
                let constant = combining.take("rank_constant").or_else(|| parameters.take("rank_constant"));
                let constant = constant.map_or(Ok(RANK_CONSTANT), |it| json::count("rank_constant", it))?;
                if !(1..=MAX_RANK_CONSTANT).contains(&constant) {
                    return Err(Failure::illegal(format!("[rank_constant] must be from 1 to {MAX_RANK_CONSTANT}")));
                }
                (Normalization::Rank(constant), Combination::Sum)
            }
            _ => return Err(Failure::illegal(format!("the processor [{kind}] is not supported"))),
        };
        let weights = parameters.read("weights", json::array)?.unwrap_or_default();
        let weights = weights.into_iter().map(|it| json::number("weights", it)).collect::<Result<Vec<f64>>>()?;
        let is_whole = (weights.iter().sum::<f64>() - 1.0).abs() <= SLACK_OF_WEIGHTS + f64::EPSILON;
        if !(weights.is_empty() || is_whole && weights.iter().all(|weight| (0.0..=1.0).contains(weight))) {
            return Err(Failure::illegal("[weights] must be from 0 to 1, and their sum must be 1"));
        }
        [parameters, combining, options].into_iter().try_for_each(Object::finish)?;
        Ok(Fusion { normalization, combination, weights })
    }

    /// Fails unless it can fuse so many queries.
    pub fn check(&self, queries: usize) -> Result<()> {
        match self.weights.len() {
            weights if weights == 0 || weights == queries => Ok(()),
            weights => Err(Failure::illegal(format!(
                "number of weights [{weights}] must match number of sub-queries [{queries}] in hybrid query"
            ))),
        }
    }

    /// Given each query's hits from the best on, the scores of all of them, by ascending seq.
    pub fn fuse(&self, lists: &[Vec<(Seq, f32)>]) -> Vec<(Seq, f32)> {
        let weight = |query: usize| self.weights.get(query).copied().unwrap_or(1.0);
        // For each document, the weighted sum of its terms, and the sum of their weights.
        let mut sums = BTreeMap::<Seq, (f64, f64)>::new();
        for (query, hits) in lists.iter().enumerate() {
            let scores = self.normalization.apply(&Vec::from_iter(hits.iter().map(|hit| f64::from(hit.1))));
            for (&(seq, _), score) in hits.iter().zip(scores) {
                let (terms, weights) = sums.entry(seq).or_default();
                if score > 0.0 {
                    *weights += weight(query);
                    *terms += weight(query) * self.combination.term(score);
                }
            }
        }
        let all_weights: f64 = (0..lists.len()).map(weight).sum();
        let combine = |(terms, weights): (f64, f64)| match self.combination {
            _ if weights == 0.0 => 0.0,
            Combination::Arithmetic => terms / all_weights,
            Combination::Geometric => (terms / weights).exp(),
            Combination::Harmonic => weights / terms,
            Combination::Sum => terms,
        };
        sums.into_iter().map(|(seq, sums)| (seq, combine(sums) as f32)).collect()
    }
}

impl Combination {
    fn term(self, score: f64) -> f64 {
        match self {
            Combination::Geometric => score.ln(),
            Combination::Harmonic => score.recip(),
            Combination::Arithmetic | Combination::Sum => score,
        }
    }
}

impl Normalization {
    /// The scores descend.
    fn apply(self, scores: &[f64]) -> Vec<f64> {
        let Some((&max, &min)) = scores.first().zip(scores.last()) else { return Vec::new() };
        let squares_around = |middle: f64| scores.iter().map(|score| (score - middle).powi(2)).sum::<f64>();
        let (norm, mean) = (squares_around(0.0).sqrt(), scores.iter().sum::<f64>() / scores.len() as f64);
        let deviation = (squares_around(mean) / (scores.len() - 1) as f64).sqrt();
        let normalize = |(place, &score): (usize, &f64)| match self {
            Normalization::MinMax if max == min => 1.0,
            Normalization::MinMax if score == min => LEAST,
            Normalization::MinMax => (score - min) / (max - min),
            Normalization::L2 if norm == 0.0 => 0.0,
            Normalization::L2 => score / norm,
            // That is not on the scale of the others, but is what OpenSearch gives.
            Normalization::ZScore if score as f32 == mean as f32 => max,
            Normalization::ZScore if score < mean => LEAST,
            Normalization::ZScore => (score - mean) / deviation,
            Normalization::Rank(constant) => 1.0 / (constant as usize + place + 1) as f64,
        };
        scores.iter().enumerate().map(normalize).collect()
    }
}
