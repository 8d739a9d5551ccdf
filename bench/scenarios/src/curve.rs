//! Latency against load. Curves gather in one file, a line for each, and the plot shows them all.

use crate::stage::Stage;
use crate::verdicts::{failed_percent, within_limits};
use anyhow::{Context, Result};
use faults::plot::{Axis, BLUE, GREEN, Line, ORANGE, Panel, Plot};
use referee::stats::Stats;
use referee::target::positive;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::fs::{self, File};
use std::io::Write;

const COLOURS: [&str; 6] = [BLUE, ORANGE, GREEN, "#7b4fa3", "#8a5a2b", "#444444"];

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The curve's name in the plot. Runs of one name share a colour
    #[arg(long)]
    label: String,
    /// Searches a second, separated by commas
    #[arg(long, required = true, value_delimiter = ',', value_parser = positive)]
    rates: Vec<f64>,
    /// At each rate
    #[arg(long, default_value = "20", value_parser = positive)]
    seconds: f64,
}

#[derive(Serialize, Deserialize)]
struct Curve {
    label: String,
    listings: u64,
    seed: u64,
    steps: Vec<Step>,
}

#[derive(Serialize, Deserialize)]
pub struct Step {
    pub rate: f64,
    search_p50_ms: f64,
    search_p99_ms: f64,
    search_p999_ms: f64,
    edit_p50_ms: f64,
    edit_p99_ms: f64,
    failed_percent: f64,
    pub within_limits: bool,
}

impl Step {
    pub fn of(rate: f64, both @ [searches, edits]: &[Stats; 2]) -> Step {
        Step {
            rate,
            search_p50_ms: searches.latency_ms(0.5),
            search_p99_ms: searches.latency_ms(0.99),
            search_p999_ms: searches.latency_ms(0.999),
            edit_p50_ms: edits.latency_ms(0.5),
            edit_p99_ms: edits.latency_ms(0.99),
            failed_percent: failed_percent(both),
            within_limits: within_limits(both),
        }
    }
}

/// Four cells of a table.
impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Step { rate, search_p50_ms, search_p99_ms, search_p999_ms, edit_p50_ms, edit_p99_ms, .. } = self;
        write!(f, "{rate} | {search_p50_ms:.1} / {search_p99_ms:.1} / {search_p999_ms:.1} | ")?;
        write!(f, "{edit_p50_ms:.1} / {edit_p99_ms:.1} | {:.3}", self.failed_percent)
    }
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let steps = options.rates.iter().map(|&rate| measure(stage, rate, options.seconds)).collect::<Result<_>>()?;
    add(stage, &options.label, steps)
}

pub fn add(stage: &Stage, label: &str, steps: Vec<Step>) -> Result<()> {
    let workload = &stage.target.market.workload;
    let curve = Curve { label: label.into(), listings: workload.listings, seed: workload.seed, steps };
    let path = stage.path("curves.jsonl");
    writeln!(File::options().create(true).append(true).open(&path)?, "{}", serde_json::to_string(&curve)?)?;
    let curves: Result<Vec<Curve>, _> = fs::read_to_string(&path)?.lines().map(serde_json::from_str).collect();
    stage.save("curves.svg", plot(&curves.with_context(|| format!("reading {}", path.display()))?))
}

fn measure(stage: &mut Stage, rate: f64, seconds: f64) -> Result<Step> {
    let mut traffic = stage.traffic(rate, seconds)?;
    traffic.warmup = traffic.warmup.min(seconds / 4.0);
    let report = stage.record(&traffic, None)?.report;
    Ok(Step::of(rate, &[report.searches, report.edits]))
}

fn plot(curves: &[Curve]) -> Plot {
    let mut labels = Vec::new();
    for curve in curves {
        if !labels.contains(&&curve.label) {
            labels.push(&curve.label);
        }
    }
    let steps = || curves.iter().flat_map(|curve| &curve.steps);
    let panel = |name: &str, latency: fn(&Step) -> f64| {
        let line = |curve: &Curve| Line {
            name: curve.label.clone(),
            colour: COLOURS[labels.iter().take_while(|&&label| *label != curve.label).count() % COLOURS.len()],
            // Where nothing was answered there is no latency.
            points: curve.steps.iter().map(|step| (step.rate, latency(step))).filter(|point| point.1 > 0.0).collect(),
        };
        let failures = steps().filter(|step| step.failed_percent > 0.0).map(|step| step.rate).collect();
        Panel { name: name.into(), y: Axis::latency(), lines: curves.iter().map(line).collect(), failures }
    };
    let (least, most) =
        steps().fold((f64::MAX, 0.0), |(least, most), step| (step.rate.min(least), step.rate.max(most)));
    Plot {
        title: "Latency against load".into(),
        caption: "By searches a second, with edits in proportion. Each line is a run. Red marks a rate with failures."
            .into(),
        x: Axis::logarithmic(least / 1.2, most * 1.2, "/s"),
        shades: Vec::new(),
        panels: vec![
            panel("searches, median", |step| step.search_p50_ms),
            panel("searches, p99", |step| step.search_p99_ms),
            panel("edits, median", |step| step.edit_p50_ms),
            panel("edits, p99", |step| step.edit_p99_ms),
        ],
    }
}
