//! The cluster doubles and shrinks back under load, while a point in time is held.
//!
//! Traffic goes only to the gateways that stay, since nothing tells a client that one is about to be stopped.

use crate::stage::{Recording, Stage, WARMUP};
use crate::timeline;
use anyhow::{Result, ensure};
use bench::cluster::Cluster;
use referee::history::SECOND;
use referee::run::micros;
use referee::stats::Stats;
use referee::target::positive;
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Before the growth, and between it and the shrinking.
const CALM: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Searches a second
    #[arg(long, value_parser = positive)]
    rate: f64,
    /// How long the traffic and the point in time last. Both changes must fit in
    #[arg(long, default_value = "120", value_parser = positive)]
    seconds: f64,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let (cluster, mut traffic) = (stage.cluster()?, stage.traffic(options.rate, options.seconds)?);
    (traffic.pin_from, traffic.pin_seconds) = (Some(WARMUP), Some(options.seconds - 1.0));
    let end = Duration::from_secs_f64(WARMUP + options.seconds);
    let mut played = Ok([0.0; 4]);
    let mut script = |start: Instant| {
        played = grow_and_shrink(&cluster, start);
        sleep(end.saturating_sub(start.elapsed()));
    };
    let Recording { history, .. } = stage.record(&traffic, Some(&mut script))?;
    let [grows, grown, shrinks, shrunk] = played?;

    let (verdicts, count) = (&mut stage.verdicts, cluster.nodes.len());
    let times =
        format!("grew from {count} nodes at {grows:.0} to {grown:.0} s, and shrank at {shrinks:.0} to {shrunk:.0} s");
    verdicts.expect(shrunk < end.as_secs_f64() - 1.0, times);
    let [searches, edits] = Stats::of(&history, 0..history.end, history.end).remove(0);
    let pinned = history.reads.iter().filter(|read| !read.trip.scheduled && read.result.is_err()).count();
    let (searches, edits) = (searches.failed(), edits.failed());
    let failures = format!("{searches} searches, {edits} edits and {pinned} pinned searches failed");
    verdicts.expect(searches == 0 && edits == 0 && pinned == 0, failures);
    verdicts.expect(cluster.dead().is_empty(), format!("nodes that died: {:?}", cluster.dead()));
    verdicts.limits(&history, micros(WARMUP)..history.end, 10 * SECOND);
    let plot = timeline::plot(stage.title("Resize", options.rate), &history, "changing", micros(grows)..micros(shrunk));
    stage.save("resize.svg", plot)
}

/// The seconds at which each change began and ended.
fn grow_and_shrink(cluster: &Cluster, start: Instant) -> Result<[f64; 4]> {
    let change = |arguments: &[&str]| {
        sleep(CALM);
        let began = start.elapsed().as_secs_f64();
        let status =
            cluster.command()?.args(arguments).arg("--dir").arg(&cluster.dir).stdout(Stdio::null()).status()?;
        ensure!(status.success(), "`epochal cluster {}` failed", arguments.join(" "));
        Ok([began, start.elapsed().as_secs_f64()])
    };
    sleep(Duration::from_secs_f64(WARMUP));
    let [grows, grown] = change(&["add", "--nodes", &cluster.nodes.len().to_string()])?;
    let doubled = Cluster::open(&cluster.dir)?;
    let added = doubled.nodes[cluster.nodes.len()..].iter().map(|node| node.name.as_str());
    let [shrinks, shrunk] = change(&Vec::from_iter(["remove"].into_iter().chain(added)))?;
    Ok([grows, grown, shrinks, shrunk])
}
