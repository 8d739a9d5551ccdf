//! `epochal follow` and `epochal promote`. The cluster does the work, so either may be interrupted and run again.

use crate::client::{Gateways, Refused, Target, new_key};
use anyhow::Result;
use serde_json::{Value, json};
use std::io::{Write, stdout};
use std::time::{Duration, Instant};

const ENDPOINTS: &str = "/_plugins/_replication/_all";
const LOOK_AGAIN: Duration = Duration::from_millis(100);
const BETWEEN_REPORTS: Duration = Duration::from_secs(10);
/// A follower that is no further behind has caught up. An idle source saves a segment every five seconds.
const CAUGHT_UP: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Follow {
    /// The repository, registered in this cluster, that has the source's continuous backup
    #[arg(long, value_name = "NAME")]
    repository: String,
    // Gains searches by clients that know nothing of followers. Off, since those would take an old answer for a fresh one. Turn it
    // on to serve a region's reads from its follower. See journal/operations/followers.md.
    /// Answer even those reads that give no min_epoch
    #[arg(long)]
    allow_stale_reads: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Promote {
    // Gains a promotion without the source. Off, since it can lose acknowledged writes. Turn it on once the source is lost. See
    // journal/operations/followers.md.
    /// Do not wait for the source. Whatever it has not saved is lost
    #[arg(long)]
    force: bool,
    /// Do not wait for the deletes that a snapshot of release 0.10 lacks, though a late external version may then bring back a document
    #[arg(long)]
    forget_deletes: bool,
    #[command(flatten)]
    target: Target,
}

pub fn follow(Follow { repository, allow_stale_reads, target }: &Follow) -> Result<()> {
    let gateways = &mut target.connect()?;
    if status(gateways)?["leader_alias"] != **repository {
        let body = json!({"leader_alias": repository, "allow_stale_reads": allow_stale_reads}).to_string();
        gateways.insist("PUT", &format!("{ENDPOINTS}/_start"), Some(&new_key()?), body.as_bytes())?;
    }
    let is_over = |status: &Value| match status["status"].as_str() {
        Some("BOOTSTRAPPING") => false,
        Some("SYNCING") => lag(status).is_some_and(|lag| lag < CAUGHT_UP),
        _ => true,
    };
    Ok(writeln!(stdout(), "This cluster {}.", describe(&watch(gateways, is_over)?))?)
}

pub fn promote(Promote { force, forget_deletes, target }: &Promote) -> Result<()> {
    let gateways = &mut target.connect()?;
    let was_fenced = status(gateways)?["status"] == "FENCED";
    // It may take longer than any request, so the status tells when it has ended.
    let stop = format!("{ENDPOINTS}/_stop?timeout=5s");
    let order = json!({"force": force, "forget_deletes": forget_deletes}).to_string();
    match gateways.present().send::<Value>("POST", &stop, &order) {
        Err(error) if error.downcast_ref().is_none_or(|it: &Refused| it.kind != "outcome_unknown_exception") => {
            return Err(error);
        }
        _ => {}
    }
    let status = watch(gateways, |status| status["status"] != "PROMOTING")?;
    let (epoch, is_lossless) = (&status["promoted"]["epoch"], status["promoted"]["lossless"] == true);
    let said = match status["status"] == "REPLICATION NOT IN PROGRESS" {
        false => anyhow::bail!("the order has not been taken, and this cluster {}; try again", describe(&status)),
        true if was_fenced => "This cluster is no longer fenced, and takes writes.".into(),
        true if is_lossless => {
            format!("Promoted at the source's epoch {epoch}. The source is fenced, and no write is lost.")
        }
        true => {
            format!("Promoted at the source's epoch {epoch}. Whatever the source has acknowledged since is not here.")
        }
    };
    Ok(writeln!(stdout(), "{said}")?)
}

/// What follows "This cluster", given the answer to `_status`.
pub fn describe(status: &Value) -> String {
    let (source, loaded) = (status["leader_alias"].as_str().unwrap_or_default(), &status["bootstrap_details"]);
    let mut text = match status["status"].as_str().unwrap_or_default() {
        "FENCED" => {
            return format!("is fenced since epoch {}, because a follower has taken its place", status["fenced_epoch"]);
        }
        "BOOTSTRAPPING" | "SYNCING" => format!("follows [{source}]"),
        "PAUSED" => format!("follows [{source}], and is paused"),
        "PROMOTING" if status["leader_is_fenced"] == true => format!("follows [{source}], and is being promoted"),
        "PROMOTING" => format!("follows [{source}], and is to be promoted once its source has stopped"),
        _ => return "follows no other".into(),
    };
    if !loaded.is_null() {
        text += &format!("; it has loaded {} of {} documents", loaded["documents"], loaded["total"]);
    }
    if let Some(lag) = lag(status) {
        let epoch = &status["syncing_details"]["follower_checkpoint"];
        text += &format!("; it answers at the source's epoch {epoch}, which is {:.1} s old", lag.as_secs_f64());
    }
    text + &status["reason"].as_str().map(|reason| format!("; it is held up: {reason}")).unwrap_or_default()
}

fn lag(status: &Value) -> Option<Duration> {
    status["syncing_details"]["lag_in_millis"].as_u64().map(Duration::from_millis)
}

fn status(gateways: &mut Gateways) -> Result<Value> {
    gateways.ask("GET", &format!("{ENDPOINTS}/_status"), "")
}

/// Gives the status that ends the wait, and tells of the others now and then.
fn watch(gateways: &mut Gateways, is_over: impl Fn(&Value) -> bool) -> Result<Value> {
    let mut told = Instant::now();
    loop {
        let status = status(gateways)?;
        if is_over(&status) {
            return Ok(status);
        } else if told.elapsed() > BETWEEN_REPORTS {
            eprintln!("This cluster {}.", describe(&status));
            told = Instant::now();
        }
        std::thread::sleep(LOOK_AGAIN);
    }
}
