//! Measures searches for vectors. The README says how.

mod client;
mod corpus;
mod model;
mod traffic;
mod truth;

use anyhow::Result;
use clap::{Parser, Subcommand};
use client::Cluster;
use corpus::Corpus;
use std::{net::SocketAddr, path::PathBuf};

#[derive(Parser)]
struct Arguments {
    /// How many listings there are.
    #[arg(long)]
    listings: usize,
    /// The folder that `embed.py` has filled. Without it, all vectors are made up.
    #[arg(long)]
    data: Option<PathBuf>,
    /// Have the categories come one after another.
    #[arg(long)]
    by_category: bool,
    /// The gateways.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1:9200")]
    nodes: Vec<SocketAddr>,
    /// Their processes, whose CPU is then reported.
    #[arg(long, value_delimiter = ',')]
    pids: Vec<u32>,
    /// They are OpenSearch's.
    #[arg(long)]
    opensearch: bool,
    /// Sent with each `knn`.
    #[arg(long)]
    ef_search: Option<u32>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Grow a codebook in this process, and tell its recall and what a search reads.
    Model {
        /// Each is tried: so many times the usual number of cells.
        #[arg(long, value_delimiter = ',', default_value = "1")]
        breadths: Vec<f64>,
    },
    /// Make the index, fill it, and wait until its codebook has caught up.
    Load {
        /// Leave the vectors out.
        #[arg(long)]
        plain: bool,
        /// How many bulks are under way.
        #[arg(long, default_value_t = 12)]
        clients: usize,
    },
    /// Compare the answers with the true neighbours. The listings must be as they were loaded.
    Recall,
    /// Send searches and edits at fixed rates.
    Run(traffic::Traffic),
}

fn main() -> Result<()> {
    let Arguments { listings, data, by_category, nodes, pids, opensearch, ef_search, command } = Arguments::parse();
    let corpus = &Corpus::new(data.as_deref(), listings, by_category)?;
    let cluster = &Cluster { nodes, pids, is_opensearch: opensearch, ef_search };
    match command {
        Command::Model { breadths } => model::run(corpus, &breadths),
        Command::Load { plain, clients } => cluster.load(corpus, !plain, clients)?,
        Command::Recall => cluster.recall(corpus)?,
        Command::Run(traffic) => traffic.run(cluster, corpus)?,
    }
    Ok(())
}
