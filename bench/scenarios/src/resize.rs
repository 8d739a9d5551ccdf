//! The cluster grows and shrinks under load, while a point in time is held.
//!
//! Traffic goes only to the gateways that stay, since nothing tells a client that one is about to be stopped.

use crate::stage::{Recording, Stage, WARMUP};
use crate::{shares, timeline};
use anyhow::{Context, Result, ensure};
use harness::launched::Cluster;
use referee::history::SECOND;
use referee::http::Node;
use referee::run::micros;
use referee::stats::Stats;
use referee::target::positive;
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Before the growth.
const CALM: Duration = Duration::from_secs(10);
/// Shares are counted in segments, so the last of what has been written must be flushed first.
const FLUSHED: Duration = Duration::from_secs(35);
/// How far a node's share of the data may be from the mean.
const MAX_UNEVENNESS: f64 = 0.25;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Searches a second
    #[arg(long, value_parser = positive)]
    rate: f64,
    /// How long the traffic and the point in time last. Both changes must fit in
    #[arg(long, default_value = "120", value_parser = positive)]
    seconds: f64,
    /// How many nodes to grow to [default: twice as many]
    #[arg(long, value_name = "NODES")]
    grow_to: Option<usize>,
    /// How many to shrink to [default: as many as at first]
    #[arg(long, value_name = "NODES")]
    shrink_to: Option<usize>,
}

/// One change of size, once it is over.
struct Change {
    /// In seconds.
    began: f64,
    ended: f64,
    nodes: usize,
    partitions: u16,
    groups: u16,
    /// The least and the most that a node holds, over the mean.
    shares: [f64; 2],
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let cluster = stage.cluster()?;
    let mut traffic = stage.traffic(options.rate, options.seconds)?;
    traffic.pin_from = Some(WARMUP);
    traffic.pin_seconds = Some(options.seconds - 1.0);
    let end = Duration::from_secs_f64(WARMUP + options.seconds);
    let mut played = Ok(Vec::new());
    let mut script = |start: Instant| {
        played = grow_and_shrink(&cluster, options, start, start + end);
        sleep(end.saturating_sub(start.elapsed()));
    };
    let Recording { history, .. } = stage.record(&traffic, Some(&mut script))?;
    let changes = played?;

    let verdicts = &mut stage.verdicts;
    for &Change { began, ended, nodes, partitions, groups, shares: [least, most] } in &changes {
        let times = format!(
            "came to {nodes} nodes, {partitions} partitions and {groups} groups from {began:.0} to {ended:.0} s"
        );
        verdicts.expect(ended < end.as_secs_f64() - 1.0, times);
        let is_even = 1.0 - least <= MAX_UNEVENNESS && most - 1.0 <= MAX_UNEVENNESS;
        verdicts.expect(is_even, format!("each node held {least:.2} to {most:.2} times the mean"));
    }
    let [searches, edits] = Stats::of(&history, 0..history.end, history.end).remove(0);
    let pinned = history.reads.iter().filter(|read| !read.trip.scheduled && read.result.is_err()).count();
    let searches = searches.failed();
    let edits = edits.failed();
    let failures = format!("{searches} searches, {edits} edits and {pinned} pinned searches failed");
    verdicts.expect(searches == 0 && edits == 0 && pinned == 0, failures);
    verdicts.expect(cluster.dead().is_empty(), format!("nodes that died: {:?}", cluster.dead()));
    verdicts.limits(&history, micros(WARMUP)..history.end, 10 * SECOND);
    let changing = micros(changes[0].began)..micros(changes[1].ended);
    let plot = timeline::plot(stage.title("Resize", options.rate), &history, "changing", changing);
    stage.save("resize.svg", plot)
}

fn grow_and_shrink(cluster: &Cluster, options: &Options, start: Instant, end: Instant) -> Result<Vec<Change>> {
    let gateway = Node::new(cluster.nodes.iter().find_map(|node| node.url.as_ref()).context("there is no gateway")?)?;
    let change = |arguments: &[&str]| {
        let began = start.elapsed().as_secs_f64();
        let status =
            cluster.command()?.args(arguments).arg("--dir").arg(&cluster.dir).stdout(Stdio::null()).status()?;
        ensure!(status.success(), "`epochal cluster {}` failed", arguments.join(" "));
        let sets = shares::await_sets(&gateway, end)?;
        let ended = start.elapsed().as_secs_f64();
        sleep(FLUSHED);
        let nodes = Cluster::open(&cluster.dir)?.nodes;
        let shares = shares::extremes(&gateway, sets, &Vec::from_iter(nodes.iter().map(|it| it.name.as_str())))?;
        let [partitions, groups] = sets.map(|sets| sets.count);
        Ok(Change { began, ended, nodes: nodes.len(), partitions, groups, shares })
    };
    let first = cluster.nodes.len();
    let largest = options.grow_to.unwrap_or(2 * first);
    let last = options.shrink_to.unwrap_or(first);
    ensure!((first..largest).contains(&last), "only nodes that were added can be removed, and at least one must be");

    sleep(Duration::from_secs_f64(WARMUP) + CALM);
    let growth = change(&["add", "--nodes", &(largest - first).to_string()])?;
    let grown = Cluster::open(&cluster.dir)?;
    let leaving = grown.nodes[last..].iter().map(|node| node.name.as_str());
    Ok(vec![growth, change(&Vec::from_iter(["remove"].into_iter().chain(leaving)))?])
}
