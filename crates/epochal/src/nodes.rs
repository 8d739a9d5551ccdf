//! `epochal nodes`: changes any running cluster through its gateways, and shows how that goes.
//!
//! The cluster does the work, so stopping a command stops nothing but the showing.

use crate::client::{Client, Refused, Target, is_distrust, segment};
use crate::status::Status;
use anyhow::{Result, anyhow};
use serde::Deserialize;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(250);
const SHOW_EVERY: Duration = Duration::from_secs(1);
/// For how long no gateway may answer.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show progress until these nodes have joined and serve, and no replica is being moved
    Wait {
        /// The nodes' names. Without any, only the moves are waited for
        #[arg(value_delimiter = ',')]
        names: Vec<String>,
        #[command(flatten)]
        gateways: Target,
    },
    /// Move every replica off these nodes, dead or alive, and forget them. They can then be stopped
    Remove {
        /// The nodes' names, as `epochal status` shows them
        #[arg(required = true, value_delimiter = ',')]
        names: Vec<String>,
        #[command(flatten)]
        gateways: Target,
    },
    /// Rebuild a lost zone's replicas on the nodes of the other two, so that any one more node may fail
    Evacuate {
        /// The zone's name, as `epochal status` shows it
        zone: String,
        /// Move the replicas back into the zone
        #[arg(long)]
        end: bool,
        #[command(flatten)]
        gateways: Target,
    },
    /// Say when and how fast replicas are moved, and show what holds from now on
    Set {
        /// How long a node may be silent before its replicas are rebuilt elsewhere, such as 90s or 10m
        #[arg(long, value_name = "TIME")]
        rebuild_after: Option<String>,
        /// Megabytes a second, for each node that is copying
        #[arg(long, value_name = "MB/S")]
        copy_rate: Option<NonZeroU32>,
        #[command(flatten)]
        gateways: Target,
    },
    /// Once every node runs the new build, have the cluster use what is new in it. No node can go back after this
    FinishUpgrade(Target),
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Wait { names, gateways } => wait(&gateways.clients()?, &names, || Ok(())),
        Command::Remove { names, gateways } => remove(&gateways.clients_of_one_cluster()?, &names),
        Command::Evacuate { zone, end, gateways } => evacuate(&gateways.clients_of_one_cluster()?, &zone, end),
        Command::FinishUpgrade(gateways) => {
            let (gateway, _) = order(&gateways.clients_of_one_cluster()?, "POST", "/_epochal/upgrade/finish")?;
            println!(
                "the cluster is at version {}",
                crate::status::shown(Status::from_any(&[gateway])?.cluster_version)
            );
            Ok(())
        }
        Command::Set { rebuild_after, copy_rate, gateways } => {
            let delay = rebuild_after.map(|delay| format!("rebuild_after={delay}"));
            let settings = Vec::from_iter(delay.into_iter().chain(copy_rate.map(|rate| format!("copy_rate={rate}"))));
            let (gateway, _) =
                order(&gateways.clients_of_one_cluster()?, "PUT", &format!("/_epochal/policy?{}", settings.join("&")))?;
            println!("{}", Status::from_any(&[gateway])?.policy);
            Ok(())
        }
    }
}

/// Returns once these nodes serve and nothing is being moved, or `keep_waiting` fails.
pub fn wait(gateways: &[Client], names: &[String], keep_waiting: impl Fn() -> Result<()>) -> Result<()> {
    show_progress(gateways, |status| {
        keep_waiting()?;
        let states = names.iter().map(|name| (name, status.node(name).map_or("not joined", |node| &node.state)));
        Ok(states.filter(|&(_, state)| state != "serving").map(|(name, state)| format!("{name}: {state}")).collect())
    })
}

pub fn remove(gateways: &[Client], names: &[String]) -> Result<()> {
    see_through(gateways, "DELETE", &format!("/_epochal/nodes/{}", segment(&names.join(","))), |status| {
        names.iter().filter_map(|name| status.node(name)).map(describe_holdings).collect()
    })
}

fn evacuate(gateways: &[Client], zone: &str, end: bool) -> Result<()> {
    let path = format!("/_epochal/evacuation/{}", segment(zone));
    if end {
        return see_through(gateways, "DELETE", &path, |Status { sets_sharing_a_zone: left, .. }| {
            Vec::from_iter((*left > 0).then(|| format!("replicas that have yet to return: {left}")))
        });
    }
    see_through(gateways, "PUT", &path, |status| {
        status.nodes.iter().filter(|node| node.zone == zone && !node.holds.is_empty()).map(describe_holdings).collect()
    })
}

fn describe_holdings(node: &crate::status::Node) -> String {
    format!("{}: holds {}", node.name, node.holds.len())
}

/// Gives an order, and shows its progress until nothing more is `awaited`.
fn see_through(gateways: &[Client], method: &str, path: &str, awaited: impl Fn(&Status) -> Vec<String>) -> Result<()> {
    let (_, taken) = order(gateways, method, path)?;
    show_progress(gateways, |status| {
        // An older status may pass for one in which all is done.
        let is_older = status.roster_version.is_some_and(|version| version < taken.roster_version);
        Ok(if is_older { vec!["the gateway has not heard of the order yet".into()] } else { awaited(status) })
    })
}

/// The answer to an order.
#[derive(Deserialize)]
struct Taken {
    /// A gateway of the last release does not say.
    #[serde(default)]
    roster_version: u64,
}

/// Orders can be repeated, so each gateway is tried in turn. Gives the one that took it.
fn order(gateways: &[Client], method: &str, path: &str) -> Result<(Client, Taken)> {
    let mut failures = Vec::new();
    for gateway in gateways {
        match give(gateway, method, path) {
            Ok(taken) => return Ok((gateway.clone(), taken)),
            Err(error) => failures.push(error),
        }
    }
    // A gateway's refusal says more than another's being down.
    failures.sort_by_key(|error| error.downcast_ref::<Refused>().is_none());
    Err(failures.into_iter().next().unwrap_or_else(|| anyhow!("there is no gateway to ask")))
}

/// The order names the roster that it is meant for, so that it undoes no later one if it is held up on its way.
fn give(gateway: &Client, method: &str, path: &str) -> Result<Taken> {
    let began = Instant::now();
    loop {
        let Status { roster_version, .. } = gateway.send("GET", "/_epochal/status", "")?;
        let joint = if path.contains('?') { '&' } else { '?' };
        let condition = roster_version.map(|version| format!("{joint}if_roster_version={version}"));
        let taken = gateway.send(method, &format!("{path}{}", condition.unwrap_or_default()), "");
        let is_outdated = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Refused { status: 409, .. }));
        if !taken.as_ref().is_err_and(is_outdated) || began.elapsed() > TIMEOUT {
            return taken;
        }
        // A gateway that is behind would name the same roster again.
        std::thread::sleep(POLL);
    }
}

/// Prints the news of the moves and of whatever else is `awaited`, until nothing is left.
fn show_progress(gateways: &[Client], awaited: impl Fn(&Status) -> Result<Vec<String>>) -> Result<()> {
    let began = Instant::now();
    let mut answered = began;
    let mut shown = Vec::new();
    let mut shown_at = began;
    loop {
        std::thread::sleep(POLL);
        let status = match Status::from_any(gateways) {
            Ok(status) => status,
            Err(error) if answered.elapsed() > TIMEOUT || is_distrust(&error) => return Err(error),
            Err(_) => continue,
        };
        answered = Instant::now();
        let mut open = awaited(&status)?;
        open.extend(status.leader.is_none().then(|| "the coordinator has no leader".into()));
        open.extend(status.obstacles.iter().cloned());
        open.extend(status.moves.iter().map(ToString::to_string));
        if open.is_empty() {
            eprintln!("{:4}s  done", began.elapsed().as_secs());
            return Ok(());
        }
        if open != shown && (shown.is_empty() || shown_at.elapsed() >= SHOW_EVERY) {
            for line in open.iter().filter(|line| !shown.contains(*line)) {
                eprintln!("{:4}s  {line}", began.elapsed().as_secs());
            }
            shown = open;
            shown_at = Instant::now();
        }
    }
}
