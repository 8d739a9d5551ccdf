//! The fault table's `freeze` and `kill`, with its judge, on a cluster that is loaded already.

use crate::stage::{Recording, Stage, WARMUP};
use anyhow::{Context, Result, ensure};
use faults::chart::{Chart, seconds};
use faults::judge::{self, Attempt, Figures, Kind, Promise, Span};
use referee::http::{Node, Request};
use referee::target::positive;
use rustix::process::Signal;
use serde_json::Value;
use std::thread::sleep;
use std::time::{Duration, Instant};

const CALM: Duration = Duration::from_secs(5);
const LENGTH: Duration = Duration::from_secs(10);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(180);
/// The script ends the traffic before this.
const MAX_RUN_SECONDS: f64 = 600.0;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    fault: Fault,
    /// Searches a second
    #[arg(long, value_parser = positive)]
    rate: f64,
    // Off, since most nodes do not lead. Give it to time an election under load. There is no gain to measure, and no
    // journal entry.
    /// Hit the coordinator's leader, and not a node that does not coordinate
    #[arg(long)]
    leader: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    Freeze,
    Kill,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let cluster = stage.cluster()?;
    let urls = &stage.target.options.urls;
    let status: Value = stage.target.insist(&status_request())?;
    let victim = cluster.nodes.iter().find(|node| match options.leader {
        true => status["leader"] == node.name,
        false => !node.roles.iter().any(|role| role == "coordinator"),
    });
    let victim = victim.context("the cluster has no such node")?;
    let gateway = urls.iter().position(|url| Some(url) == victim.url.as_ref());
    let spared = Node::new(urls.iter().find(|&url| Some(url) != victim.url.as_ref()).context("no other gateway")?)?;
    let mut restart = cluster.restart_command(victim)?;
    let (name, signal) = match options.fault {
        Fault::Freeze => ("freeze", Signal::STOP),
        Fault::Kill => ("kill", Signal::KILL),
    };
    let name = format!("{name}{}", if options.leader { "-leader" } else { "" });

    let label = victim.name.clone();
    let victims = Vec::from_iter(gateway);
    let mut span =
        Span { label, victims, hits_leader: options.leader, promise: Promise::CarryOn, from: 0, healed: 0, to: 0 };
    let mut inflict = |start: Instant| {
        let now = || start.elapsed().as_micros() as u64;
        sleep(Duration::from_secs_f64(WARMUP) + CALM);
        span.from = now();
        victim.signal(signal)?;
        sleep(LENGTH);
        match options.fault {
            Fault::Freeze => victim.signal(Signal::CONT)?,
            Fault::Kill => ensure!(restart.status()?.success(), "{} did not start", victim.name),
        }
        span.healed = now();
        let recovered = wait_until_serving(&spared);
        span.to = now();
        sleep(CALM);
        recovered
    };
    let mut played = Ok(());
    let traffic = stage.traffic(options.rate, MAX_RUN_SECONDS)?;
    let Recording { history, .. } = stage.record(&traffic, Some(&mut |start| played = inflict(start)))?;
    played?;

    let spans = [span];
    let attempts = Attempt::all(&history, &spans);
    let [span] = &spans;
    let [searches, edits] = [Kind::Search, Kind::Edit].map(|kind| Figures::of(&attempts, span, kind));
    let findings = [judge::failures(&attempts, &spans), judge::delays(&attempts, span)].concat();
    let recovery = seconds(span.to - span.healed);
    let figures = format!("{name} {}: searches {searches}; edits {edits}; serving after {recovery:.1} s", span.label);
    stage.verdicts.expect(findings.is_empty(), [vec![figures], findings].concat().join("\n     ! "));
    let title = stage.title(&name, options.rate);
    stage.save(&format!("{name}.svg"), Chart { title: &title, attempts: &attempts, spans: &spans, end: history.end })
}

fn status_request() -> Request {
    Request::new("GET", "/_epochal/status", "")
}

pub fn all_serve(gateway: &Node) -> bool {
    let ask = || {
        let status: Value = serde_json::from_slice(&gateway.call(&status_request(), CALM).ok()?.body).ok()?;
        Some(status["leader"].is_string() && status["nodes"].as_array()?.iter().all(|node| node["state"] == "serving"))
    };
    ask() == Some(true)
}

pub fn wait_until_serving(gateway: &Node) -> Result<()> {
    let began = Instant::now();
    while !all_serve(gateway) {
        ensure!(began.elapsed() < RECOVERY_TIMEOUT, "not recovered after {RECOVERY_TIMEOUT:?}");
        sleep(Duration::from_millis(100));
    }
    Ok(())
}
