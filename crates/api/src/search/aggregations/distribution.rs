//! `extended_stats` and `percentiles`. Both are worked out here, from how often each number occurs, and so are exact.

use super::numbers::{render_float, spell, write_members};
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::sort::kind_with_doc_values;
use epochal_model::{Aggregated, Aggregation, Arithmetic, Field, FieldId, FieldKind};
use epochal_platform::in_proportion_to;
use serde_json::{Map, Value as Json, json};

pub const TYPES: &[&str] = &["extended_stats", "percentiles"];
const DEFAULT_PERCENTS: [f64; 7] = [1.0, 5.0, 25.0, 50.0, 75.0, 95.0, 99.0];
const MAX_PERCENTS: usize = 1000;
/// One number in a response, with its name.
const NUMBER_BYTES: usize = 80;

pub struct Distribution {
    field: Option<FieldId>,
    shape: Shape,
}

enum Shape {
    /// With how many standard deviations the bounds are from the mean.
    Spread { sigma: f64 },
    /// The percents ascend. `type_name` is what clients know the answer by, though neither method is used here.
    Percentiles { percents: Vec<f64>, keyed: bool, type_name: &'static str },
}

impl Distribution {
    pub fn parse(type_name: &str, field: Option<(FieldId, &Field)>, options: &mut Object) -> Result<Distribution> {
        if let Some((_, field)) = field
            && matches!(kind_with_doc_values(field)?, FieldKind::Keyword | FieldKind::Date | FieldKind::Boolean)
        {
            let reason = format!("[{type_name}] needs a number, and [{}] is not one", field.name);
            return Err(Failure::illegal(reason).in_search_phase());
        }
        let shape = match type_name {
            "percentiles" => parse_percentiles(options)?,
            _ => match options.read("sigma", json::number)?.unwrap_or(2.0) {
                sigma @ 0.0.. => Shape::Spread { sigma },
                _ => return Err(Failure::illegal("[sigma] must not be negative")),
            },
        };
        Ok(Distribution { field: field.map(|(id, _)| id), shape })
    }

    pub fn request(&self) -> Option<Aggregation> {
        Some(Aggregation::Numbers(self.field?, Arithmetic::Frequencies))
    }

    pub fn type_name(&self) -> &'static str {
        match self.shape {
            Shape::Spread { .. } => "extended_stats",
            Shape::Percentiles { type_name, .. } => type_name,
        }
    }

    /// What its numbers take in a response.
    pub fn answer_bytes(&self) -> usize {
        const SPREAD_NUMBERS: usize = 18;
        NUMBER_BYTES
            * if let Shape::Percentiles { percents, .. } = &self.shape { percents.len() } else { SPREAD_NUMBERS }
    }

    pub fn write(&self, out: &mut Vec<u8>, result: &Option<Aggregated>) {
        let frequencies = if let Some(Aggregated::Counts(counts)) = result { &counts[..] } else { &[] };
        let members = in_proportion_to(size_of_val(frequencies), || match &self.shape {
            Shape::Spread { sigma } => spread(frequencies, *sigma),
            Shape::Percentiles { percents, keyed, .. } => {
                let pairs = percents.iter().zip(percentiles(frequencies, percents));
                let values: Json = match keyed {
                    true => pairs.map(|(&percent, value)| (spell(percent), value)).collect(),
                    false => pairs.map(|(percent, value)| json!({"key": percent, "value": value})).collect(),
                };
                Map::from_iter([("values".into(), values)])
            }
        });
        write_members(out, &members);
    }
}

fn parse_percentiles(options: &mut Object) -> Result<Shape> {
    let numbers = |name: &str, json| json::one_or_many(json).into_iter().map(|it| json::number(name, it)).collect();
    let mut percents: Vec<f64> = options.read("percents", numbers)?.unwrap_or(DEFAULT_PERCENTS.into());
    if !(1..=MAX_PERCENTS).contains(&percents.len()) || percents.iter().any(|it| !(0.0..=100.0).contains(it)) {
        return Err(Failure::illegal(format!("[percents] must be 1 to {MAX_PERCENTS} numbers from 0 to 100")));
    }
    percents.sort_by(f64::total_cmp);
    // Their options trade accuracy for memory in OpenSearch.
    let type_name = match (options.read("tdigest", json::members)?, options.read("hdr", json::members)?) {
        (_, None) => "tdigest_percentiles",
        (None, Some(_)) => "hdr_percentiles",
        (Some(_), Some(_)) => return Err(Failure::illegal("[percentiles] takes only one of [tdigest] and [hdr]")),
    };
    Ok(Shape::Percentiles { percents, keyed: options.read("keyed", json::flag)?.unwrap_or(true), type_name })
}

/// For each percent, the lowest number that has more than that share of all at or below it, or else the highest.
fn percentiles(frequencies: &[(f64, u64)], percents: &[f64]) -> Vec<Option<f64>> {
    let count: u64 = frequencies.iter().map(|&(_, times)| times).sum();
    let mut rest = frequencies.iter();
    let mut passed = 0;
    let mut value = None;
    let percentile = |percent: &f64| {
        while passed as f64 <= percent / 100.0 * count as f64
            && let Some(&(next, times)) = rest.next()
        {
            passed += times;
            value = Some(next);
        }
        value
    };
    percents.iter().map(percentile).collect()
}

fn spread(frequencies: &[(f64, u64)], sigma: f64) -> Map<String, Json> {
    // As in OpenSearch, a sum that has overflowed stays as it is.
    let add = |sum: f64, more: f64| if sum.is_finite() { sum + more } else { sum };
    let total = |of: &dyn Fn(f64) -> f64| frequencies.iter().map(|&(it, times)| of(it) * times as f64).fold(0.0, add);
    let count = total(&|_| 1.0);
    let sum = total(&|value| value);
    let mean = sum / count;
    let squares = total(&|value| value * value);
    // OpenSearch works the variance out from the squares, so it has none if they overflow.
    let squared_deviations = if squares.is_finite() { total(&|value| (value - mean).powi(2)) } else { f64::NAN };
    let population = squared_deviations / count;
    let sampling = squared_deviations / (count - 1.0);
    let show = |value: f64| if frequencies.is_empty() { Json::Null } else { render_float(value) };
    let bound = |variance: f64, side: f64| show(mean + side * sigma * variance.sqrt());
    let members = json!({
        "count": count as u64,
        "min": frequencies.first().map(|&(value, _)| value),
        "max": frequencies.last().map(|&(value, _)| value),
        "avg": show(mean),
        "sum": render_float(sum),
        "sum_of_squares": show(squares),
        "variance": show(population),
        "variance_population": show(population),
        "variance_sampling": show(sampling),
        "std_deviation": show(population.sqrt()),
        "std_deviation_population": show(population.sqrt()),
        "std_deviation_sampling": show(sampling.sqrt()),
        "std_deviation_bounds": {
            "upper": bound(population, 1.0),
            "lower": bound(population, -1.0),
            "upper_population": bound(population, 1.0),
            "lower_population": bound(population, -1.0),
            "upper_sampling": bound(sampling, 1.0),
            "lower_sampling": bound(sampling, -1.0),
        },
    });
    json::members("extended_stats", members).expect("it is an object")
}
