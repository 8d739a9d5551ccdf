//! Snapshots and a continuous backup under load: what the next snapshot adds, a restore to an earlier epoch, and a restore
//! into a new cluster after this one has been destroyed.

use crate::changes::{open_sample, scan_all};
use crate::stage::{Recording, Stage, WARMUP};
use anyhow::{Context, Result, ensure};
use harness::launched::Cluster;
use referee::history::{History, Live, Outcome, SECOND};
use referee::http::Request;
use referee::read_back;
use referee::run::{self, micros};
use referee::target::{self, Target, positive};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

const MAX_ADDED: f64 = 0.05;
const MAX_LOST: u64 = 10 * SECOND;
const POLL: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1800);

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Searches a second
    #[arg(long, value_parser = positive)]
    rate: f64,
    /// Edits a second [default: the workload's share]
    #[arg(long, value_parser = positive)]
    edit_rate: Option<f64>,
    /// Of traffic before the epoch that is restored
    #[arg(long, default_value = "20", value_parser = positive)]
    seconds: f64,
    /// The cluster's --snapshot-folder
    #[arg(long)]
    folder: PathBuf,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let client = Target::new(stage.target.options.clone())?;
    let location = options.folder.join(SystemTime::UNIX_EPOCH.elapsed()?.as_secs().to_string());
    add_repository(&client, json!({"location": location}))?;
    after_few_edits(stage, &client, &location)?;

    add_repository(&client, json!({"location": location, "continuous": true}))?;
    poll(&client, "/_snapshot/bench/_continuous", |it| it["covered"][0].is_object())?;
    let traffic = run::Options { edit_rate: options.edit_rate, ..stage.traffic(options.rate, PATIENCE.as_secs_f64())? };
    undo_edits(stage, &client, &traffic, options.seconds)?;

    let cluster = stage.cluster()?;
    let founding = founding_command(&cluster, &options.folder)?;
    let mut destroyed = 0;
    let mut script = |start: Instant| {
        sleep(Duration::from_secs_f64(1.5 * WARMUP));
        destroyed = start.elapsed().as_micros() as u64;
        cluster.nodes.iter().for_each(|node| drop(node.signal(Signal::KILL)));
    };
    let history = stage.send_for_the_last_time(&traffic, &mut script)?;
    let mut client = Target::new(target::Options { urls: replace(&cluster, founding)?, ..client.options })?;
    client.market.workload = stage.target.market.workload.clone();
    add_repository(&client, json!({"location": location, "readonly": true}))?;
    let epoch = restore(&client, json!({}))?.epoch;
    judge_remains(stage, &client, &history, epoch, destroyed)?;
    Ok(std::fs::remove_dir_all(location)?)
}

fn after_few_edits(stage: &mut Stage, client: &Target, location: &Path) -> Result<()> {
    let take = |name: &str| {
        let (began, before) = (Instant::now(), bytes_in(location)?);
        let task = ask(client, "PUT", &format!("/_snapshot/bench/{name}"), json!({}))?;
        await_task(client, &task, |_| ())?;
        println!("the {name} snapshot took {:.1?}", began.elapsed());
        anyhow::Ok((bytes_in(location)? - before) as f64)
    };
    let first = take("first")?;
    let (listings, seconds) = (stage.target.market.workload.listings as f64, 10.0);
    let edit_rate = Some(listings / 100.0 / seconds);
    let Recording { history, .. } =
        stage.record(&run::Options { edit_rate, warmup: 0.0, ..stage.traffic(10.0, seconds)? }, None)?;
    let (edited, added) = (history.writes().count() as f64 / listings, take("second")? / first);
    let what =
        format!("after edits of {:.2}%, a snapshot added {:.2}% to {first} bytes", 100.0 * edited, 100.0 * added);
    stage.verdicts.expect(added <= MAX_ADDED, what);
    Ok(())
}

/// Restores an epoch from the midst of some traffic, whose later edits stand for a bad bulk.
fn undo_edits(stage: &mut Stage, client: &Target, traffic: &run::Options, seconds: f64) -> Result<()> {
    let mut sample = None;
    let mut script = |_| {
        sleep(Duration::from_secs_f64(WARMUP + seconds));
        sample = Some(open_sample(client));
        sleep(Duration::from_secs(2));
    };
    let Recording { history, .. } = stage.record(traffic, Some(&mut script))?;
    stage.verdicts.limits(&history, micros(WARMUP)..history.end, history.end);
    let sample = sample.context("the traffic never began")??;
    let epoch = sample["epoch"].as_u64();
    poll(client, "/_snapshot/bench/_continuous", |it| it["covered"][0]["to_epoch"].as_u64() >= epoch)?;

    let body =
        json!({"epoch": epoch, "rename_pattern": ".+", "rename_replacement": "undone", "include_aliases": false});
    let Restored { epoch, replaying } = restore(client, body)?;
    let what = format!("{:.0} s of edits were replayed in {replaying:.1?}", WARMUP + seconds);
    stage.verdicts.expect(replaying.as_secs_f64() < WARMUP + seconds, what);
    let undone = Target::new(target::Options { index: "undone".into(), ..client.options.clone() })?;
    let scans = scan_all([(&undone, &open_sample(&undone)?), (client, &sample)])?;
    let what = format!("the {} listings that were restored equal a point in time of epoch {epoch}", scans[0].len());
    stage.verdicts.expect(scans[0] == scans[1], what);
    client.insist::<Value>(&undone.request("DELETE", "", "")).map(drop)
}

/// Reads back every listing that the traffic wrote to.
fn judge_remains(stage: &mut Stage, client: &Target, history: &History, epoch: u64, destroyed: u64) -> Result<()> {
    let lost = history.bulks.iter().filter(|bulk| bulk.writes.iter().any(|write| write.acknowledged() > Some(epoch)));
    let lost = lost.map(|bulk| destroyed.saturating_sub(bulk.trip.done)).max().unwrap_or(0);
    let what = format!("the new cluster lacks the writes of the last {:.2} s", lost as f64 / SECOND as f64);
    stage.verdicts.expect(lost <= MAX_LOST, what);

    let mut allowed = HashMap::<u64, [Live; 2]>::new();
    for write in history.writes() {
        let allowed = allowed.entry(write.id).or_insert([write.before; 2]);
        match write.outcome {
            Outcome::Acknowledged(written) if written <= epoch => *allowed = [write.after; 2],
            Outcome::Unknown(_) => allowed[1] = write.after,
            _ => {}
        }
    }
    let found = read_back::fetch(client, allowed.keys().copied().collect())?;
    let right = found.iter().filter(|(id, it)| it.damaged.is_none() && allowed[id].contains(&it.live)).count();
    let what = format!("{right} of the {} listings that were being edited are as in epoch {epoch}", allowed.len());
    stage.verdicts.expect(right > 0 && right == allowed.len(), what);
    Ok(())
}

/// For as many nodes, in the same place and on the same ports.
fn founding_command(cluster: &Cluster, folder: &Path) -> Result<Command> {
    let ports = cluster.nodes.iter().filter_map(|node| node.url.as_ref()?.rsplit(':').next()?.parse::<u16>().ok());
    let (port, nodes) = (ports.min().context("there is no gateway")?.to_string(), cluster.nodes.len().to_string());
    let mut command = cluster.command()?;
    command.args(["up", "--nodes", &nodes, "--port", &port, "--dir"]).arg(&cluster.dir);
    command.arg("--snapshot-folder").arg(folder);
    Ok(command)
}

/// Deletes all that is left of a cluster, and gives the gateways of a new one.
fn replace(cluster: &Cluster, mut founding: Command) -> Result<Vec<String>> {
    let began = Instant::now();
    while cluster.dead().len() < cluster.nodes.len() {
        ensure!(began.elapsed() < PATIENCE, "some node could not be killed");
        sleep(POLL);
    }
    std::fs::remove_dir_all(&cluster.dir)?;
    let output = founding.output()?;
    ensure!(output.status.success(), "no new cluster started: {}", String::from_utf8_lossy(&output.stderr));
    let printed = String::from_utf8(output.stdout)?;
    Ok(printed.lines().last().unwrap_or_default().split(',').map(String::from).collect())
}

struct Restored {
    epoch: u64,
    replaying: Duration,
}

fn restore(client: &Target, body: Value) -> Result<Restored> {
    let (began, mut loading) = (Instant::now(), Duration::ZERO);
    let task = ask(client, "POST", "/_snapshot/bench/_restore", body)?;
    let task = await_task(client, &task, |status| {
        if status["phase"] == "loading" {
            loading = began.elapsed();
        }
    })?;
    let (status, replaying) = (&task["task"]["status"], began.elapsed() - loading);
    println!(
        "restored {} listings in {loading:.1?}, and {} changes in {replaying:.1?}",
        status["created"], status["changes"]
    );
    Ok(Restored { epoch: task["response"]["snapshot"]["epoch"].as_u64().context("a restore has an epoch")?, replaying })
}

fn await_task(client: &Target, accepted: &Value, mut look: impl FnMut(&Value)) -> Result<Value> {
    let path = format!("/_tasks/{}", accepted["task"].as_str().context("no task began")?);
    let task = poll(client, &path, |task| {
        look(&task["task"]["status"]);
        task["completed"] == true
    })?;
    ensure!(task["error"].is_null(), "{}", task["error"]);
    Ok(task)
}

fn poll(client: &Target, path: &str, mut is_done: impl FnMut(&Value) -> bool) -> Result<Value> {
    let began = Instant::now();
    loop {
        let answer = client.insist(&Request::new("GET", path, ""))?;
        if is_done(&answer) {
            return Ok(answer);
        }
        ensure!(began.elapsed() < PATIENCE, "{path} still says {answer}");
        sleep(POLL);
    }
}

fn add_repository(client: &Target, settings: Value) -> Result<()> {
    ask(client, "PUT", "/_snapshot/bench", json!({"type": "fs", "settings": settings})).map(drop)
}

fn ask(client: &Target, method: &'static str, path: &str, body: Value) -> Result<Value> {
    client.insist(&Request::new(method, path, body.to_string()))
}

fn bytes_in(path: &Path) -> Result<u64> {
    match path.is_dir() {
        true => path.read_dir()?.map(|entry| bytes_in(&entry?.path())).sum(),
        false => Ok(path.metadata()?.len()),
    }
}
