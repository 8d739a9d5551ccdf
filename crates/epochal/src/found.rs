//! `epochal found`: tells the running members of the coordinator to start a new cluster.

use crate::security::Security;
use crate::settings::Sets;
use anyhow::{Result, ensure};
use epochal_platform::{Host, rpc::cluster_uuid};
use std::num::NonZeroUsize;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Options {
    /// The coordinators' addresses, separated by commas, as the nodes have them
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    seeds: Vec<String>,
    /// Lay the cluster out once so many nodes have joined
    #[arg(long, value_name = "N")]
    nodes: NonZeroUsize,
    #[command(flatten)]
    sets: Sets,
    /// The folder of any seed's host from `epochal secrets`, if the nodes use TLS
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
}

pub fn run(Options { seeds, nodes, sets, secrets }: Options) -> Result<()> {
    ensure!(matches!(seeds.len(), 1 | 3), "--seeds takes the 1 or 3 coordinators' addresses, not {}", seeds.len());
    let security = Security { secrets, ..Security::default() };
    let as_seed = seeds.iter().map(|seed| security.protect("127.0.0.1:0", None, seed));
    let protection = as_seed.reduce(Result::or).expect("there are seeds")?;
    // A host needs a directory, though nothing is kept in this one.
    let dir = tempfile::tempdir()?;
    let cluster = tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let host = Host::real_with(dir.path(), protection.nodes)?;
        epochal_node::found(&host, &seeds, sets.for_nodes(nodes.get()), |why| eprintln!("waiting: {why}")).await
    })?;
    println!("The seeds are of cluster {}.", cluster_uuid(cluster));
    Ok(())
}
