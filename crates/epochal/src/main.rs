//! The `epochal` command: runs a node, or a whole cluster of them on this machine.
//!
//! Only [`node`] links to the engine. The launcher, the demo and `status` are its clients: they start processes and
//! speak HTTP, as an operator would.

mod client;
mod cluster;
mod demo;
mod node;
mod settings;
mod status;

use anyhow::Result;
use clap::{Parser, Subcommand};
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Where the first gateway listens unless told otherwise. OpenSearch's clients look there.
const DEFAULT_PORT: u16 = 9200;

#[derive(Parser)]
#[command(version, about)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a small cluster with a catalogue to search, until Ctrl-C
    Demo(demo::Options),
    /// Run one process with every role and one copy of the data, for development
    Serve(settings::Standalone),
    /// Run one node of a cluster
    Node(settings::Options),
    /// Start and stop a cluster of processes on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Show the watermark, the leader and every node's state
    Status(status::Options),
}

fn main() -> ExitCode {
    match run(Cli::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("epochal: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Demo(options) => demo::run(&options),
        Command::Serve(options) => node::run(options.settle()),
        Command::Node(options) => node::run(options.settle()?),
        Command::Cluster(command) => cluster::run(command),
        Command::Status(options) => status::run(&options),
    }
}
