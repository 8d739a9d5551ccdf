//! Ordinary traffic, and beside it a flood of one expensive search, whose group is confined to a few cores.

use crate::stage::{Recording, Stage, WARMUP};
use anyhow::{Context, Result};
use harness::launched::{Cluster, Node};
use referee::history::{History, SECOND};
use referee::http::{self, Request};
use referee::run::micros;
use referee::stats::Stats;
use referee::target::{Target, positive};
use serde_json::{Value, json};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

/// So many clients, each sending as soon as it is answered, keep the group busy and do not overload it.
const CLIENTS_FOR_EACH_CORE: usize = 3;
const MEASURING: Duration = Duration::from_secs(5);
const FLOOD_CLIENTS: usize = 2000;
const TIMEOUT: Duration = Duration::from_secs(6);
const MIN_COMPLETED: f64 = 0.8;
const MAX_SILENCE: u64 = SECOND;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Ordinary searches a second, with their edits
    #[arg(long, value_parser = positive)]
    rate: f64,
    /// The flood counts the listings that have this tag, by category. The tag must not be split
    #[arg(long, default_value = "handmade")]
    tag: String,
    /// The cores that each of its group's nodes is left with
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    cores: u16,
    /// The flood, as a multiple of what the group can do
    #[arg(long, default_value = "3", value_parser = positive)]
    times: f64,
    /// How long the flood lasts
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
}

/// Sends one search again and again, through all gateways.
struct Flood {
    gateways: Vec<http::Node>,
    request: Request,
}

/// What came of that, in searches a second.
#[derive(Default)]
struct Rates {
    completed: f64,
    refused: f64,
    failed: f64,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let cluster = stage.cluster()?;
    let facet = json!({"categories": {"terms": {"field": "category"}}});
    let search = json!({"query": {"term": {"tags": options.tag}}, "size": 1, "aggs": facet});
    let hot_nodes = nodes_searched(&stage.target, &cluster, search.clone())?;
    let gateways = stage.target.options.urls.iter().map(|url| http::Node::new(url)).collect::<Result<_>>()?;
    let flood = Flood { gateways, request: stage.target.request("POST", "/_search", search.to_string()) };

    let length = Duration::from_secs(options.seconds);
    let cores = usize::from(options.cores);
    let mut capacity = 0.0;
    let mut rates = Rates::default();
    let mut script = |start: Instant| {
        let measuring_from = start + Duration::from_secs_f64(WARMUP) - MEASURING;
        let clients = CLIENTS_FOR_EACH_CORE * cores * hot_nodes.len();
        capacity = flood.send(clients, measuring_from..measuring_from + MEASURING, Duration::ZERO).completed;
        let from = measuring_from + MEASURING;
        let gap = Duration::from_secs_f64(1.0 / (options.times * capacity.max(1.0)));
        rates = flood.send(FLOOD_CLIENTS, from..from + length, gap);
    };
    let traffic = stage.traffic(options.rate, length.as_secs_f64())?;
    let all_cores = std::thread::available_parallelism()?.get();
    for (place, node) in hot_nodes.iter().enumerate() {
        node.confine(place * cores..(place + 1) * cores)?;
    }
    let recording = stage.record(&traffic, Some(&mut script));
    hot_nodes.iter().try_for_each(|node| node.confine(0..all_cores))?;
    let Recording { history, .. } = recording?;

    let span = micros(WARMUP)..history.end;
    for (name, stats) in ["searches", "edits"].iter().zip(&Stats::of(&history, span.clone(), history.end)[0]) {
        let [p50, p99] = [0.5, 0.99].map(|share| stats.latency_ms(share));
        println!("ordinary {name}: p50 {p50}, p99 {p99} ms; {:.1}% failed", stats.failed_percent());
    }
    let Rates { completed, refused, failed } = rates;
    let percent = 100.0 * completed / capacity;
    let what = format!(
        "of the flood, {completed:.0}/s were completed: {percent:.0}% of capacity; {refused:.0} got 429, {failed:.0} failed"
    );
    stage.verdicts.expect(completed > MIN_COMPLETED * capacity, what);
    let silence = longest_silence(&history, span);
    stage.verdicts.expect(silence < MAX_SILENCE, format!("no edit was acknowledged for {} ms", silence / 1000));
    Ok(())
}

/// The replicas of the one group that a search needs.
fn nodes_searched<'a>(target: &Target, cluster: &'a Cluster, mut search: Value) -> Result<Vec<&'a Node>> {
    search["profile"] = true.into();
    let answer: Value = target.insist(&target.request("POST", "/_search", search.to_string()))?;
    let Some([shard]) = answer["profile"]["shards"].as_array().map(Vec::as_slice) else {
        anyhow::bail!("the tag is split; choose another, or load with `split_hot_terms` off");
    };
    let group = Value::from(format!("group-{}", shard["group"]));
    let status: Value = target.insist(&Request::new("GET", "/_epochal/status", ""))?;
    let holds = |node: &&Value| node["holds"].as_array().is_some_and(|sets| sets.contains(&group));
    let names = Vec::from_iter(status["nodes"].as_array().context("no nodes")?.iter().filter(holds));
    Ok(cluster.nodes.iter().filter(|node| names.iter().any(|it| it["name"] == node.name)).collect())
}

impl Flood {
    /// Sends a search after each gap, or as soon after that as a client is free.
    fn send(&self, clients: usize, span: Range<Instant>, gap: Duration) -> Rates {
        let [sent, completed, refused, failed] = [0; 4].map(AtomicU64::new);
        let client = |gateway: &http::Node| loop {
            let due = span.start + gap * sent.fetch_add(1, Relaxed) as u32;
            if due.max(Instant::now()) >= span.end {
                return;
            }
            sleep(due.saturating_duration_since(Instant::now()));
            let outcome = match gateway.call(&self.request, TIMEOUT).map(|response| response.status) {
                Ok(200) => &completed,
                Ok(429) => &refused,
                _ => &failed,
            };
            outcome.fetch_add(u64::from(Instant::now() < span.end), Relaxed);
        };
        scope(|scope| {
            for gateway in self.gateways.iter().cycle().take(clients) {
                scope.spawn(|| client(gateway));
            }
        });
        let rate = |count: AtomicU64| count.into_inner() as f64 / (span.end - span.start).as_secs_f64();
        Rates { completed: rate(completed), refused: rate(refused), failed: rate(failed) }
    }
}

/// The longest time in which no edit was acknowledged.
fn longest_silence(history: &History, span: Range<u64>) -> u64 {
    let acknowledged = history.bulks.iter().filter(|it| it.writes.iter().any(|write| write.acknowledged().is_some()));
    let mut times = Vec::from_iter(acknowledged.map(|bulk| bulk.trip.done).filter(|done| span.contains(done)));
    times.extend([span.start, span.end]);
    times.sort_unstable();
    times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
}
