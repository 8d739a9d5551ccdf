//! The listings are reindexed and switched under load, and the gateway that runs the task is killed on the way.

use crate::fault::wait_until_serving;
use crate::stage::{Recording, Stage, WARMUP};
use crate::timeline;
use anyhow::{Context, Result, ensure};
use harness::launched::Cluster;
use referee::history::SECOND;
use referee::http::{Node, Request};
use referee::run::micros;
use referee::stats::Stats;
use referee::target::positive;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

const CALM: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(250);
/// The script ends the traffic before this.
const MAX_RUN_SECONDS: f64 = 3600.0;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Searches a second
    #[arg(long, value_parser = positive)]
    rate: f64,
}

/// In microseconds of the traffic.
struct Played {
    reindexing: Range<u64>,
    /// From the kill until the node serves again.
    outage: Range<u64>,
    task: Value,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let (cluster, index) = (stage.cluster()?, stage.target.options.index.clone());
    let mut played = None;
    let traffic = stage.traffic(options.rate, MAX_RUN_SECONDS)?;
    let mut script = |start| played = Some(play(&cluster, &index, start));
    let Recording { history, .. } = stage.record(&traffic, Some(&mut script))?;
    let Played { reindexing, outage, task } = played.context("the traffic never began")??;

    let (done, seconds) = (&task["response"], (reindexing.end - reindexing.start) / SECOND);
    let (created, changes, failed) = (&done["created"], &done["changes"], &task["task"]["status"]["failed_switches"]);
    let what =
        format!("{created} listings and {changes} changes were copied in {seconds} s, with {failed} failed switches");
    stage
        .verdicts
        .expect(done["switched"] == true, if task["error"].is_null() { what } else { task["error"].to_string() });
    stage.verdicts.expect(outage.end < reindexing.end, "the task outlasted the outage of its first gateway");
    // Requests to the dead gateway fail, and the fault table judges those.
    for (name, span) in
        [("before the task", micros(WARMUP)..reindexing.start), ("from the recovery on", outage.end..history.end)]
    {
        println!("{name}:");
        stage.verdicts.limits(&history, span, history.end);
    }
    let spans = Stats::of(&history, 0..history.end, 10 * SECOND);
    let p99s = spans.iter().map(|both| format!(" {:.0}/{:.0}", both[0].latency_ms(0.99), both[1].latency_ms(0.99)));
    println!("p99 of searches/edits in each 10 s:{}", String::from_iter(p99s));
    stage.save("reindex.svg", timeline::plot(stage.title("Reindex", options.rate), &history, "reindexing", reindexing))
}

fn play(cluster: &Cluster, index: &str, start: Instant) -> Result<Played> {
    let now = || start.elapsed().as_micros() as u64;
    let mut gateways = cluster.nodes.iter().filter_map(|node| Some((node, node.url.as_ref()?)));
    let ((_, spared), (victim, url)) = gateways.next().zip(gateways.next_back()).context("it takes two gateways")?;
    let (spared, mut restart) = (Node::new(spared)?, cluster.restart_command(victim)?);
    let ask = |gateway: &Node, request| -> Option<Value> {
        serde_json::from_slice(&gateway.call(&request, CALM).ok()?.body).ok()
    };

    sleep(Duration::from_secs_f64(WARMUP) + CALM);
    let began = now();
    let copy = format!("{index}-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
    let body = json!({"source": {"index": index}, "dest": {"index": copy}, "delete_source": true});
    let begun =
        ask(&Node::new(url)?, Request::new("POST", "/_reindex/_switch?wait_for_completion=false", body.to_string()));
    let name =
        begun.as_ref().and_then(|it| it["task"].as_str()).with_context(|| format!("no task began: {begun:?}"))?;
    sleep(CALM / 2);
    let killed = now();
    victim.signal(Signal::KILL)?;
    sleep(CALM / 2);
    ensure!(restart.status()?.success(), "{} did not start", victim.name);
    wait_until_serving(&spared)?;
    let outage = killed..now();
    loop {
        ensure!(start.elapsed().as_secs_f64() < MAX_RUN_SECONDS, "the task has not ended");
        let task = ask(&spared, Request::new("GET", format!("/_tasks/{name}"), ""));
        if let Some(task) = task.filter(|task| task["completed"] == true) {
            let reindexing = began..now();
            sleep(CALM);
            return Ok(Played { reindexing, outage, task });
        }
        sleep(POLL);
    }
}
