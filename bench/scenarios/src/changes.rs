//! Consumers follow the index's changes: what that costs the nodes, and whether they stay exact under faults.

use crate::fault::{all_serve, wait_until_serving};
use crate::stage::{Recording, Stage, WARMUP};
use crate::{cut, shares};
use anyhow::{Context, Result, ensure};
use epochal_json::RawBuf;
use harness::launched::Cluster;
use referee::http::{Node, Request};
use referee::run::micros;
use referee::target::{self, Target, positive};
use rustix::process::Signal;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

const MAX_COST: f64 = 1.10;
/// How long after the traffic a consumer that has kept up may still be reading.
const MAX_LAG: Duration = Duration::from_secs(2);
const FAULT: Duration = Duration::from_secs(8);
/// In seconds. A request waits for half of it at a frozen gateway, and then tries the next.
const CLIENT_PATIENCE: f64 = 30.0;
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Searches a second
    #[arg(long, value_parser = positive)]
    rate: f64,
    /// Edits a second [default: the workload's share]
    #[arg(long, value_parser = positive)]
    edit_rate: Option<f64>,
    /// Of each run that measures the cost
    #[arg(long, default_value = "20", value_parser = positive)]
    seconds: f64,
    /// How many runs without a consumer, and as many with one
    #[arg(long, default_value_t = 2)]
    pairs: usize,
    /// How many nodes to add during the faults, which repartitions if they are enough. With 0 there are no faults
    #[arg(long, default_value_t = 6)]
    add_nodes: usize,
    /// Of the nodes that are added. With `terms` among them, the cluster regroups too
    #[arg(long, default_value = "gateway,documents,terms")]
    roles: String,
    // Off, since it takes privileges. There is no gain to measure. See journal/features/the-feed-of-changes.md.
    /// Also cut a node off. It takes root and `nft`, and `bench/scenarios/jobs` gives it a network of its own
    #[arg(long)]
    cut: bool,
}

/// A change, or a hit.
#[derive(Deserialize)]
struct Version {
    _id: String,
    _version: u64,
    _source: Option<RawBuf>,
    #[serde(default)]
    _epoch: u64,
    sort: Option<Value>,
}

impl Version {
    /// Hashes of its id, and of the rest unless it is deleted.
    fn hashes(&self) -> (u64, Option<u64>) {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        (hasher.hash_one(&self._id), self._source.as_ref().map(|it| hasher.hash_one((self._version, it.get()))))
    }
}

/// What a consumer has read: each change's epoch and hashes, and for how long it went on after the traffic.
struct Consumed {
    changes: Vec<(u64, (u64, Option<u64>))>,
    lag: Duration,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let client = Target::new(target::Options { patience: CLIENT_PATIENCE, ..stage.target.options.clone() })?;
    let cluster = stage.cluster()?;
    let cpu = || cluster.nodes.iter().filter_map(|node| node.cpu_time()).sum::<Duration>().as_secs_f64();
    let mut traffic = stage.traffic(options.rate, options.seconds)?;
    traffic.edit_rate = options.edit_rate;
    let mut cores = [0.0; 2];
    for is_followed in [false, true].repeat(options.pairs) {
        record_changes(&client, is_followed)?;
        let mut lag = Ok(None);
        let mut script = |start: Instant| {
            let mut measure = || {
                sleep(Duration::from_secs_f64(WARMUP).saturating_sub(start.elapsed()));
                let before = cpu();
                sleep(Duration::from_secs_f64(options.seconds));
                cores[usize::from(is_followed)] += (cpu() - before) / options.seconds / options.pairs as f64;
                Ok(())
            };
            lag = if is_followed { consume(&client, "now", measure).map(Some) } else { measure().map(|()| None) };
        };
        let Recording { history, .. } = stage.record(&traffic, Some(&mut script))?;
        stage.verdicts.limits(&history, micros(WARMUP)..history.end, history.end);
        if let Some(Consumed { changes, lag }) = lag? {
            let what = format!("the consumer read {} changes, and was {lag:.1?} behind at the end", changes.len());
            stage.verdicts.expect(lag <= MAX_LAG, what);
        }
    }
    if options.pairs > 0 {
        let [without, with] = cores;
        let what =
            format!("the nodes took {without:.2} cores, and {with:.2} with a consumer: {:.3} times", with / without);
        stage.verdicts.expect(with <= MAX_COST * without, what);
    }
    if options.add_nodes > 0 {
        traffic.seconds = PATIENCE.as_secs_f64();
        under_faults(stage, &client, &traffic, options)?;
    }
    record_changes(&client, false)
}

fn under_faults(stage: &mut Stage, client: &Target, traffic: &referee::run::Options, options: &Options) -> Result<()> {
    record_changes(client, true)?;
    let cluster = stage.cluster()?;
    let first = open_sample(client)?;
    let mut samples = Vec::new();
    let mut consumed = None;
    let mut script = |_| {
        let faults = || inflict(&cluster, options, || open_sample(client).map(|sample| samples.push(sample)));
        consumed = Some(consume(client, &first["epoch"].to_string(), faults));
    };
    stage.record(traffic, Some(&mut script))?;
    let mut changes = consumed.context("the traffic never began")??.changes.into_iter().peekable();
    let mut scans = scan_all([&first].into_iter().chain(&samples).map(|sample| (client, sample)))?;
    let mut copy = scans.remove(0);
    for (sample, scanned) in samples.iter().zip(scans) {
        let epoch = sample["epoch"].as_u64().context("a point in time has an epoch")?;
        let mut applied = 0;
        while let Some((_, (id, rest))) = changes.next_if(|&(written, _)| written <= epoch) {
            _ = if let Some(rest) = rest { copy.insert(id, rest) } else { copy.remove(&id) };
            applied += 1;
        }
        let what = format!("after {applied} more changes, the consumer's {} listings are epoch {epoch}'s", copy.len());
        stage.verdicts.expect(applied > 0 && copy == scanned, what);
    }
    Ok(())
}

/// Kills one node, freezes another, may cut the first off, and grows the cluster. It takes a sample during each, and one at the end.
fn inflict(cluster: &Cluster, options: &Options, mut sample: impl FnMut() -> Result<()>) -> Result<()> {
    let gateway = Node::new(cluster.nodes[0].url.as_ref().context("the first node is no gateway")?)?;
    let (killed, frozen) = (&cluster.nodes[1], &cluster.nodes[2]);
    let mut restart = cluster.restart_command(killed)?;
    if options.cut {
        cut::single_out(&mut restart);
    }
    for (node, signal) in [(killed, Signal::KILL), (frozen, Signal::STOP)] {
        sleep(FAULT);
        node.signal(signal)?;
        sleep(FAULT);
        let sampled = sample();
        if signal == Signal::KILL {
            ensure!(restart.status()?.success(), "{} did not start", node.name);
        } else {
            node.signal(Signal::CONT)?;
        }
        sampled.and_then(|()| wait_until_serving(&gateway))?;
    }
    if options.cut {
        cut::begin(killed)?;
        sleep(FAULT);
        let (sampled, is_unharmed) = (sample(), all_serve(&gateway));
        cut::heal()?;
        ensure!(!is_unharmed, "the cut has had no effect");
        sampled.and_then(|()| wait_until_serving(&gateway))?;
    }
    let [before, _] = shares::await_sets(&gateway, Instant::now() + PATIENCE)?;
    let mut add = cluster.command()?;
    add.args(["add", "--nodes", &options.add_nodes.to_string(), "--roles", &options.roles, "--dir"]);
    add.arg(&cluster.dir).stdout(Stdio::null());
    ensure!(add.status()?.success(), "`epochal cluster add` failed");
    sample()?;
    let [after, _] = shares::await_sets(&gateway, Instant::now() + PATIENCE)?;
    println!("the documents were in {} partitions, and are now in {}", before.count, after.count);
    sleep(FAULT);
    sample()
}

/// Follows the changes through one gateway after another, until it has caught up after some other work.
fn consume(client: &Target, after: &str, meanwhile: impl FnOnce() -> Result<()>) -> Result<Consumed> {
    #[derive(Deserialize)]
    struct Page {
        cursor: String,
        has_more: bool,
        changes: Vec<Version>,
    }
    let is_over = AtomicBool::new(false);
    let follow = || {
        let (mut after, mut changes) = (after.to_owned(), Vec::new());
        loop {
            let is_last = is_over.load(Relaxed);
            let page: Page = ask(client, "GET", &format!("/_changes?after={after}&size=20000&wait=100ms"), "")?;
            changes.extend(page.changes.iter().map(|change| (change._epoch, change.hashes())));
            after = page.cursor;
            if is_last && !page.has_more {
                return anyhow::Ok(changes);
            }
        }
    };
    std::thread::scope(|scope| {
        let consumer = scope.spawn(follow);
        let outcome = meanwhile();
        let ended = Instant::now();
        is_over.store(true, Relaxed);
        let changes = consumer.join().expect("the consumer does not panic")?;
        outcome.map(|()| Consumed { changes, lag: ended.elapsed() })
    })
}

/// The hashes of all listings at each of some points in time, which are then closed.
pub fn scan_all<'a>(samples: impl IntoIterator<Item = (&'a Target, &'a Value)>) -> Result<Vec<HashMap<u64, u64>>> {
    std::thread::scope(|scope| {
        let scans = Vec::from_iter(samples.into_iter().map(|(client, sample)| scope.spawn(|| scan(client, sample))));
        scans.into_iter().map(|scan| scan.join().expect("a scan does not panic")).collect()
    })
}

fn scan(client: &Target, sample: &Value) -> Result<HashMap<u64, u64>> {
    #[derive(Deserialize)]
    struct Hits<T> {
        hits: T,
    }
    let mut search = json!({"pit": {"id": sample["pit_id"]}, "sort": "_shard_doc", "size": 10_000, "version": true});
    search["track_total_hits"] = false.into();
    let mut listings = HashMap::new();
    loop {
        let page: Hits<Hits<Vec<Version>>> = client
            .insist_with(&Request::new("POST", "/_search", search.to_string()), |it| epochal_json::from_slice(it))?;
        listings.extend(page.hits.hits.iter().map(Version::hashes).filter_map(|(id, rest)| Some((id, rest?))));
        let Some(last) = page.hits.hits.last() else { break };
        search["search_after"] = json!(last.sort);
    }
    let close = Request::new("DELETE", "/_search/point_in_time", json!({"pit_id": [sample["pit_id"]]}).to_string());
    client.insist::<Value>(&close).map(|_| listings)
}

pub fn open_sample(client: &Target) -> Result<Value> {
    ask(client, "POST", "/_search/point_in_time?keep_alive=1h", "")
}

fn record_changes(client: &Target, is_on: bool) -> Result<()> {
    let settings = json!({"changes": if is_on { "after" } else { "none" }});
    ask::<Value>(client, "PUT", "/_settings", &settings.to_string()).map(drop)
}

fn ask<T: DeserializeOwned>(client: &Target, method: &'static str, path: &str, body: &str) -> Result<T> {
    client.insist_with(&client.request(method, path, body), |it| epochal_json::from_slice(it))
}
