//! `bucket_script`, `bucket_selector` and `bucket_sort`, which work on the finished buckets of the aggregation around them.

use super::count;
use super::tree::{Aggregation, Kind, Outcome};
use crate::search::scripts::give_way_after;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json::{self, Object};
use epochal_dsl::meter::Meter;
use epochal_gateway::run_once;
use epochal_model::{Aggregated, Schema, Value, number};
use epochal_script::Runner;
use parking_lot::Mutex;
use serde_json::Value as Json;
use std::cmp::Ordering;

pub const TYPES: &[&str] = &["bucket_script", "bucket_selector", "bucket_sort"];
const PARENTS: &[&str] = &["terms", "range", "date_range", "histogram", "date_histogram"];
const MAX_PATHS: usize = 32;
/// A script may take as long for a bucket as scanning so many bytes does.
const WORK_FOR_A_BUCKET: usize = 8 << 10;

pub struct Pipeline {
    /// Whether a metric that a bucket lacks counts as 0. Otherwise it is NaN.
    fills_gaps: bool,
    /// Each after the name that a script knows it by.
    paths: Vec<(String, String)>,
    step: Step,
}

enum Step {
    Script(Box<Mutex<Runner>>),
    Selector(Box<Mutex<Runner>>),
    /// With a direction for each path.
    Sort {
        descending: Vec<bool>,
        from: usize,
        size: usize,
    },
}

/// Where a path leads, from a bucket.
enum Target {
    Key,
    Count,
    /// One number of the aggregation at this place.
    Metric(usize, String),
    /// Further, from the only bucket of the aggregation at this place.
    Inside(usize, Box<Target>),
}

struct Bucket {
    key: Value,
    count: u64,
    inner: Vec<Outcome>,
}

impl Pipeline {
    pub fn parse(type_name: &str, mut options: Object, meter: Meter) -> Result<Pipeline> {
        let fills_gaps = options.choice("gap_policy", &[("skip", false), ("insert_zeros", true)])?.unwrap_or(false);
        let mut paths = Vec::new();
        let step = if type_name == "bucket_sort" {
            let mut descending = Vec::new();
            for key in options.take("sort").map(json::one_or_many).unwrap_or_default() {
                let (path, order) = if let Json::String(path) = key {
                    (path, "asc".into())
                } else {
                    Object::new("sort", key)?.only()?
                };
                let mut order = Object::or_shorthand("sort", "order", order)?;
                descending.push(order.choice("order", &[("asc", false), ("desc", true)])?.unwrap_or(false));
                paths.push((String::new(), path));
                order.finish()?;
            }
            let (from, size) = (options.read("from", json::count)?.unwrap_or(0), options.read("size", json::count)?);
            if size == Some(0) || paths.is_empty() && from == 0 && size.is_none() {
                return Err(Failure::illegal("[bucket_sort] needs a [sort], a [from], or a [size] above 0"));
            }
            Step::Sort { descending, from: from as usize, size: size.unwrap_or(u64::MAX) as usize }
        } else {
            let named = match options.require("buckets_path")? {
                Json::Object(named) => named.into_iter().collect(),
                Json::Array(listed) => (0..).zip(listed).map(|(place, it)| (format!("_value{place}"), it)).collect(),
                path => vec![("_value".into(), path)],
            };
            for (name, path) in named {
                paths.push((name, json::string("buckets_path", path)?));
            }
            let script = epochal_dsl::script::of_search(options.require("script")?, &[], &Schema::default(), meter)?;
            let runner = Box::new(Mutex::new(Runner::new(script)?));
            if type_name == "bucket_script" { Step::Script(runner) } else { Step::Selector(runner) }
        };
        if paths.len() > MAX_PATHS {
            return Err(Failure::illegal(format!("[{type_name}] is limited to {MAX_PATHS} paths")));
        }
        options.finish().map(|()| Pipeline { fills_gaps, paths, step })
    }
}

/// The pipelines inside one aggregation, by their places, with the targets of their paths. Each follows those that it reads.
#[derive(Default)]
pub struct Pipelines(Vec<(usize, Vec<Target>)>);

impl Pipelines {
    pub fn among(inner: &[Aggregation], parent: &str) -> Result<Pipelines> {
        let mut pipelines = Pipelines::default();
        (0..inner.len()).try_for_each(|place| pipelines.add(inner, place, 0))?;
        let uses_key = pipelines.0.iter().flat_map(|(_, targets)| targets).any(|it| matches!(it, Target::Key));
        match pipelines.0.first() {
            Some(&(place, _)) if !PARENTS.contains(&parent) => Err(Failure::illegal(format!(
                "[{}] must be just inside one of [{}]",
                inner[place].type_name,
                PARENTS.join(", ")
            ))),
            _ if uses_key && parent.ends_with("range") => Err(Failure::illegal("ranges cannot be sorted by [_key]")),
            _ => Ok(pipelines),
        }
    }

    fn add(&mut self, inner: &[Aggregation], place: usize, depth: usize) -> Result<()> {
        let Aggregation { name, kind: Kind::Pipeline(pipeline), .. } = &inner[place] else { return Ok(()) };
        if self.0.iter().any(|(other, _)| *other == place) {
            return Ok(());
        } else if depth > inner.len() {
            return Err(Failure::illegal(format!("the [buckets_path] of [{name}] leads in a circle")));
        }
        let mut targets = Vec::new();
        for (_, path) in &pipeline.paths {
            let unknown =
                || Failure::illegal(format!("the path [{path}] of [{name}] leads to no number that is supported"));
            let is_key = path == "_key" && matches!(pipeline.step, Step::Sort { .. });
            let target = if is_key { Target::Key } else { Target::find(inner, path).ok_or_else(unknown)? };
            if let Target::Metric(read, _) = target {
                self.add(inner, read, depth + 1)?;
            }
            targets.push(target);
        }
        self.0.push((place, targets));
        Ok(())
    }

    /// Gives the buckets of an outcome their scripts' values, and leaves those that are to be shown.
    pub async fn apply(&self, parent: &Aggregation, outcome: &mut Outcome, meter: Meter<'_>) -> Result<()> {
        let heads: Vec<(Value, u64)> = match &mut outcome.result {
            _ if self.0.is_empty() => return Ok(()),
            Some(Aggregated::Terms(terms)) => terms.buckets.drain(..).map(|it| (it.value, it.count)).collect(),
            Some(Aggregated::Counts(counts)) => {
                counts.drain(..).map(|(key, count)| (Value::Number(number::from_f64(key)), count)).collect()
            }
            _ => return Ok(()),
        };
        tokio::task::consume_budget().await;
        let min_count = if let Kind::Dates(dates) = &parent.kind { dates.min_count } else { 0 };
        let all =
            heads.into_iter().zip(outcome.inner.drain(..)).map(|((key, count), inner)| Bucket { key, count, inner });
        let mut buckets = Vec::from_iter(all.filter(|bucket| bucket.count >= min_count));
        for (place, targets) in &self.0 {
            give_way_after(Runner::BRIEF * buckets.len() as u64).await;
            meter.in_turn(WORK_FOR_A_BUCKET * buckets.len(), || {
                run(&parent.inner, *place, targets, &mut buckets, meter)
            })??;
        }
        for Bucket { key, count, inner } in buckets {
            match (&mut outcome.result, key) {
                (Some(Aggregated::Terms(terms)), value) => terms.buckets.push(epochal_model::Bucket { value, count }),
                (Some(Aggregated::Counts(counts)), Value::Number(key)) => counts.push((number::to_f64(key), count)),
                _ => unreachable!("the buckets were taken from one of those"),
            }
            outcome.inner.push(inner);
        }
        Ok(())
    }
}

fn run(level: &[Aggregation], place: usize, targets: &[Target], buckets: &mut Vec<Bucket>, meter: Meter) -> Result<()> {
    let Kind::Pipeline(Pipeline { fills_gaps, paths, step }) = &level[place].kind else {
        unreachable!("it was listed")
    };
    let metric = |target: &Target, bucket: &Bucket| match target.read(level, bucket.count, &bucket.inner)? {
        value if value.is_finite() && (bucket.count > 0 || matches!(target, Target::Count)) => Some(value),
        _ if *fills_gaps => Some(0.0),
        _ => Some(f64::NAN),
    };
    let mut ranked = Vec::new();
    for mut bucket in std::mem::take(buckets) {
        meter.check_time()?;
        let metrics =
            Vec::from_iter(paths.iter().zip(targets).map(|((name, _), it)| (name.clone(), metric(it, &bucket))));
        match step {
            Step::Script(runner) => {
                if *fills_gaps || metrics.iter().all(|(_, value)| value.is_some_and(|it| !it.is_nan())) {
                    bucket.inner[place].value =
                        run_once(&mut runner.lock(), 0, (meter.account, meter.deadline), |it| {
                            it.number_of_bucket(metrics.clone())
                        })??;
                }
                buckets.push(bucket);
            }
            Step::Selector(runner) => {
                let is_kept = run_once(&mut runner.lock(), 0, (meter.account, meter.deadline), |it| {
                    it.test_bucket(metrics.clone())
                })??;
                buckets.extend(is_kept.then_some(bucket));
            }
            Step::Sort { .. } => {
                let rank = |(target, (_, value)): (&Target, (String, Option<f64>))| match target {
                    Target::Key => Some(bucket.key.clone()),
                    _ => value.filter(|it| !it.is_nan()).map(|it| Value::Number(number::from_f64(it))),
                };
                let ranks = Vec::from_iter(targets.iter().zip(metrics).map(rank));
                meter.spend(ranks.iter().flatten().map(Value::bytes).sum())?;
                ranked.extend((ranks.is_empty() || ranks.iter().any(Option::is_some)).then_some((ranks, bucket)));
            }
        }
    }
    if let Step::Sort { descending, from, size } = step {
        ranked.sort_by(|(a, _), (b, _)| {
            let each = a.iter().zip(b).zip(descending).map(|((a, b), descends)| {
                a.is_none().cmp(&b.is_none()).then_with(|| if *descends { b.cmp(a) } else { a.cmp(b) })
            });
            each.fold(Ordering::Equal, Ordering::then)
        });
        buckets.extend(ranked.into_iter().map(|(_, bucket)| bucket).skip(*from).take(*size));
    }
    Ok(())
}

impl Target {
    fn find(level: &[Aggregation], path: &str) -> Option<Target> {
        let within = |(place, aggregation): (usize, &Aggregation)| {
            let rest = path.strip_prefix(&aggregation.name)?;
            let rest = rest
                .strip_prefix(['.', '>'])
                .or_else(|| rest.strip_prefix('[')?.strip_suffix(']'))
                .or(rest.is_empty().then_some("value"))?;
            let is_known = match &aggregation.kind {
                Kind::Filters(_) if aggregation.type_name != "filters" => {
                    return Some(Target::Inside(place, Target::find(&aggregation.inner, rest)?.into()));
                }
                Kind::Numbers(numbers) => numbers.has_metric(rest),
                kind => rest == "value" && (matches!(kind, Kind::Count(_)) || aggregation.type_name == "bucket_script"),
            };
            is_known.then(|| Target::Metric(place, rest.into()))
        };
        if path == "_count" { Some(Target::Count) } else { level.iter().enumerate().find_map(within) }
    }

    /// In a bucket that has so many documents, and these outcomes of a level. `None` if a `bucket_script` has passed it over.
    fn read(&self, level: &[Aggregation], documents: u64, outcomes: &[Outcome]) -> Option<f64> {
        match self {
            Target::Key => None,
            Target::Count => Some(documents as f64),
            Target::Metric(place, name) => match &level[*place].kind {
                Kind::Numbers(numbers) => Some(numbers.metric(name, &outcomes[*place].result)),
                Kind::Count(_) => Some(count::value(&outcomes[*place].result) as f64),
                _ => outcomes[*place].value,
            },
            Target::Inside(place, rest) => {
                let Outcome { result: Some(Aggregated::Counts(counts)), inner, .. } = &outcomes[*place] else {
                    return None;
                };
                rest.read(&level[*place].inner, counts[0].1, &inner[0])
            }
        }
    }
}
