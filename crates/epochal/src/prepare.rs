//! `epochal prepare-upgrade`: has the last release get rid of what this build cannot take over.
//!
//! Replicas move their checkpoints within two minutes, even when idle. The coordinator compacts its log only once that has grown by
//! half a megabyte or by the size of its state, which takes an idle cluster hours. So this sends it large requests that it
//! logs and then refuses.

use crate::client::{Client, Refused, Target};
use crate::cluster::{self, Cluster};
use crate::status::Status;
use anyhow::{Context, Result, bail, ensure};
use epochal_compat::Supported;
use epochal_coordinator::Leftover;
use epochal_node::Leftovers;
use epochal_platform::Dir;
use serde_json::{Value as Json, json};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const POLL: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(600);
/// No index can have this name.
const NO_INDEX: &str = "_PREPARE-UPGRADE";
const ACTIONS: usize = 1000;
const BYTES_OF_AN_ACTION: usize = 250;

#[derive(clap::Args)]
pub struct Options {
    /// The directory of a node, or of a cluster that `cluster up` made. The last release must be running there
    #[arg(id = "directory")]
    dir: PathBuf,
    #[command(flatten)]
    gateways: Target,
}

pub fn run(Options { dir, gateways }: &Options) -> Result<()> {
    ensure!(dir.is_dir(), "{} is not a directory", dir.display());
    let (nodes, gateways) = if cluster::is_in(dir)? {
        let cluster = Cluster::open(dir)?;
        (cluster.data_of_all()?, cluster.gateways())
    } else {
        ensure!(epochal_node::node_in(dir).is_some(), "{} is not the data directory of a node", dir.display());
        let cluster = epochal_node::cluster_in(dir).map(epochal_http::cluster_uuid);
        (vec![dir.clone()], Vec::from_iter(gateways.clients()?.into_iter().map(|it| it.of_cluster(cluster.clone()))))
    };
    let began = Instant::now();
    for node in &nodes {
        prepare(node, &gateways, began).with_context(|| node.display().to_string())?;
    }
    println!("this build can take over {}", dir.display());
    Ok(())
}

fn prepare(node: &Path, gateways: &[Client], began: Instant) -> Result<()> {
    let data = Dir::glance(node)?;
    await_version(node, &data, gateways, began)?;
    let first_snapshot = Leftovers::find(&data)?.snapshot;
    let mut shown = Vec::new();
    loop {
        let found = Leftovers::find(&data)?;
        let all = found.all();
        let listed = |all: &[Leftover]| Vec::from_iter(all.iter().map(Leftover::to_string)).join("; ");
        let lasting = Vec::from_iter(all.iter().filter(|it| it.is_lasting()).cloned());
        if all.is_empty() {
            return Ok(());
        } else if found.snapshot != first_snapshot && !lasting.is_empty() {
            bail!("the cluster still has, from before its last upgrade: {}. Then run this again", listed(&lasting));
        }
        ensure!(began.elapsed() < TIMEOUT, "it still has {}. See that its node runs and has caught up", listed(&all));
        if all != shown {
            eprintln!("{:4}s  {}: waiting for the end of {}", began.elapsed().as_secs(), node.display(), listed(&all));
            shown = all;
        }
        Status::from_any(gateways).context("release 0.9 must be running. Start it, or name a gateway in --url")?;
        if !found.of_member.is_empty() {
            lengthen_log(gateways)?;
        }
        std::thread::sleep(POLL);
    }
}

/// A node names the cluster's version in its directory only some time after an upgrade is finished.
fn await_version(node: &Path, data: &Dir, gateways: &[Client], began: Instant) -> Result<()> {
    let is_refused = || Leftovers::find(data).is_err_and(|error| error.kind() == ErrorKind::Unsupported);
    let wanted = Supported::BUILD.oldest;
    if is_refused() && Status::from_any(gateways).is_ok_and(|status| status.cluster_version == Some(wanted)) {
        eprintln!("{:4}s  {}: waiting for it to be at version {wanted}", began.elapsed().as_secs(), node.display());
        while is_refused() {
            ensure!(
                began.elapsed() < TIMEOUT,
                "it is not at version {wanted}. See that its node runs and has caught up"
            );
            std::thread::sleep(POLL);
        }
    }
    Ok(())
}

/// Takes aliases from an index that cannot exist.
fn lengthen_log(gateways: &[Client]) -> Result<()> {
    let action = json!({"remove": {"index": NO_INDEX, "alias": "x".repeat(BYTES_OF_AN_ACTION)}});
    let body = json!({"actions": vec![action; ACTIONS]}).to_string();
    for gateway in gateways {
        let Err(error) = gateway.send::<Json>("POST", "/_aliases", &body) else { continue };
        match error.downcast_ref() {
            Some(Refused { status: 404, .. }) => break,
            Some(Refused { status: 400 | 401 | 403, .. }) => {
                return Err(error.context("lengthening the coordinator's log"));
            }
            _ => {}
        }
    }
    Ok(())
}
