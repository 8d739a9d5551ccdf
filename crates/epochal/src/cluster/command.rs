//! The subcommands of `epochal cluster`, and their flags.

use super::{Cluster, Shape};
use crate::settings::Role;
use anyhow::Result;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start every node that is stopped, wait until all serve, and print the gateways' URLs
    Up {
        /// Where the cluster keeps its data, settings and logs
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        shape: Shape,
    },
    /// Start one node, without waiting for it to serve
    Start {
        /// Its name in cluster.json
        name: String,
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Start more nodes, show progress until they have their share of the replicas, and print the gateways' URLs
    Add {
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
        /// How many. They are dealt out to the zones
        #[arg(long, value_name = "N", default_value_t = 1)]
        nodes: usize,
        /// What they do, separated by commas
        #[arg(long, value_delimiter = ',', default_value = "gateway,documents,terms")]
        roles: Vec<Role>,
    },
    /// Move every replica off some nodes, then stop them and delete their data
    Remove {
        /// Their names in cluster.json
        #[arg(required = true, value_delimiter = ',')]
        names: Vec<String>,
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Delete a node's data, start it afresh, and show progress until it serves. It may be a coordinator
    Replace {
        /// Its name in cluster.json
        name: String,
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Restart the nodes one by one, each once the last serves again
    Restart {
        /// Their names in cluster.json [default: all]
        #[arg(value_delimiter = ',')]
        names: Vec<String>,
        // Gains a restart without waiting for the other zones; the time saved was not measured. Off, since with two
        // zones short there is no majority. Give it when the cluster is stopped anyway, or an outage will do. The
        // launcher's entry is journal/operations/launcher.md, which does not discuss this flag.
        /// Go on although another zone is not whole, so that requests will fail
        #[arg(long)]
        force: bool,
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
    /// Stop every node. The data stays
    Down {
        /// The cluster's directory
        #[arg(long)]
        dir: PathBuf,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Up { dir, shape } => {
            let cluster = Cluster::open_or_create(&dir, &shape)?;
            cluster.up(|| Ok(()))?;
            println!("{}", cluster.urls().join(","));
            Ok(())
        }
        Command::Start { name, dir } => Cluster::open(&dir)?.start_one(&name),
        Command::Add { dir, nodes, roles } => {
            let mut cluster = Cluster::open(&dir)?;
            cluster.add(nodes, &roles)?;
            println!("{}", cluster.urls().join(","));
            Ok(())
        }
        Command::Remove { names, dir } => Cluster::open(&dir)?.remove(&names),
        Command::Replace { name, dir } => Cluster::open(&dir)?.replace(&name),
        Command::Restart { names, force, dir } => Cluster::open(&dir)?.restart(&names, force),
        Command::Down { dir } => Cluster::open(&dir)?.down(),
    }
}
