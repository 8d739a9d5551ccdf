//! A long run with a point in time, after which memory and disk must be back where they were.

use crate::stage::{Recording, Stage, WARMUP};
use crate::timeline;
use anyhow::{Context, Result, ensure};
use faults::chart::seconds;
use faults::plot::{BLUE, GREEN, Line, ORANGE};
use harness::launched::Usage;
use referee::history::SECOND;
use referee::run::micros;
use referee::target::positive;
use serde_json::Value;
use std::ops::Range;
use std::time::{Duration, Instant};

const MINUTE: f64 = 60.0;
const SAMPLE_GAP: Duration = Duration::from_secs(2);
const MAX_GROWTH: f64 = 1.5;
/// From the first half of the run's last sixth to its second. The catalogue itself grows by 2% meanwhile at the peak.
const MAX_DRIFT: f64 = 1.05;
const GB: f64 = 1e9;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Searches a second
    #[arg(long, value_parser = positive)]
    rate: f64,
    #[arg(long, default_value = "30", value_parser = positive)]
    minutes: f64,
    /// The minute at which the point in time is opened
    #[arg(long, default_value = "5", value_parser = positive)]
    pin_from: f64,
    /// The minute at which it is closed
    #[arg(long, default_value = "15", value_parser = positive)]
    pin_to: f64,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let Options { rate, minutes, pin_from, pin_to } = *options;
    let [pinned, released, last, end] = [pin_from, pin_to, minutes * 5.0 / 6.0, minutes].map(|at| WARMUP + at * MINUTE);
    ensure!(pinned < released && released <= last, "the point in time must close before the last sixth of the run");
    let cluster = stage.cluster()?;
    let mut traffic = stage.traffic(rate, minutes * MINUTE)?;
    traffic.pin_from = Some(pinned);
    traffic.pin_seconds = Some(released - pinned);
    let mut samples = Vec::new();
    let mut sample = |start: Instant| {
        while start.elapsed().as_secs_f64() < end {
            samples.push((start.elapsed().as_secs_f64(), cluster.usage()));
            std::thread::sleep(SAMPLE_GAP);
        }
    };
    let Recording { history, .. } = stage.record(&traffic, Some(&mut sample))?;

    let verdicts = &mut stage.verdicts;
    verdicts.limits(&history, micros(WARMUP)..history.end, 60 * SECOND);
    verdicts.expect(cluster.dead().is_empty(), format!("nodes that died: {:?}", cluster.dead()));
    let unanswered = history.reads.iter().filter(|read| !read.trip.scheduled && read.result.is_err()).count();
    verdicts.expect(unanswered == 0, format!("{unanswered} pinned searches failed"));
    let line = |name: &str, colour, bytes: fn(&Usage) -> u64| {
        let points = samples.iter().map(|(time, usage)| (*time, bytes(usage) as f64 / GB));
        Line { name: name.into(), colour, points: points.collect() }
    };
    let anonymous = line("anonymous memory", BLUE, |usage| usage.anonymous);
    let resident = line("resident memory", ORANGE, |usage| usage.resident);
    let disk = line("disk", GREEN, |usage| usage.disk);
    for Line { name, points, .. } in [&anonymous, &resident, &disk] {
        let before = highest(points, pinned - MINUTE..pinned);
        let after = highest(points, last..end);
        let growth = after / before;
        let drift = drift(points, last..end);
        let what =
            format!("{name} reached {before:.2} GB before the pin, and {after:.2} GB at the end: {growth:.2} times");
        verdicts.expect(growth <= MAX_GROWTH, what);
        verdicts.expect(drift <= MAX_DRIFT, format!("{name} moved by {:+.1}% at the end", 100.0 * (drift - 1.0)));
    }

    let mut plot =
        timeline::plot(stage.title("Sustained", rate), &history, "point in time", micros(pinned)..micros(released));
    plot.panels.push(timeline::amounts("memory of all nodes", " GB", vec![resident, anonymous]));
    plot.panels.push(timeline::amounts("disk of all nodes", " GB", vec![disk]));
    stage.save("sustained.svg", plot)?;
    let rows =
        samples.iter().map(|(time, used)| format!("{time:.0},{},{},{}\n", used.anonymous, used.resident, used.disk));
    stage.save("sustained.csv", format!("second,anonymous,resident,disk\n{}", rows.collect::<String>()))?;

    let count: Value = stage.target.insist(&stage.target.request("GET", "/_count", ""))?;
    let listings = count["count"].as_u64().context("_count has no count")?;
    let (_, usage) = samples.last().context("the run was too short to sample")?;
    let [disk, anonymous, resident] =
        [usage.disk, usage.anonymous, usage.resident].map(|bytes| bytes / (3 * listings).max(1));
    println!(
        "bytes for each of {listings} listings and 3 replicas after {:.0} s: \
         disk {disk}, anonymous memory {anonymous}, resident memory {resident}",
        seconds(history.end)
    );
    Ok(())
}

fn within(points: &[(f64, f64)], span: Range<f64>) -> impl Iterator<Item = f64> {
    points.iter().filter(move |(time, _)| span.contains(time)).map(|point| point.1)
}

fn highest(points: &[(f64, f64)], span: Range<f64>) -> f64 {
    within(points, span).fold(f64::NAN, f64::max)
}

/// The mean of a span's second half over that of its first, as compaction makes single samples jump.
fn drift(points: &[(f64, f64)], span: Range<f64>) -> f64 {
    let mean = |span: Range<f64>| within(points, span.clone()).sum::<f64>() / within(points, span).count() as f64;
    let middle = span.start.midpoint(span.end);
    mean(middle..span.end) / mean(span.start..middle)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sawtooth_is_level_and_a_leak_is_not() {
        let drift_of = |size: fn(f64) -> f64| {
            drift(&(0..300).map(f64::from).map(|time| (time, size(time))).collect::<Vec<_>>(), 0.0..300.0)
        };
        assert!(drift_of(|time| 100.0 + time % 40.0) <= MAX_DRIFT);
        assert!(drift_of(|time| 100.0 + time / 20.0) > MAX_DRIFT);
    }
}
