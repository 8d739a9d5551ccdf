//! The `epochal` command: runs a node, or a whole cluster of them on this machine.
//!
//! Only [`node`], `found` and `ready` link to the engine, and `salvage`, which reads stopped nodes' files. The other commands are its
//! clients: they start processes and speak HTTP, as an operator would.

mod backup;
mod client;
mod cluster;
#[cfg(target_os = "linux")]
mod code_pages;
mod demo;
mod fill;
mod found;
mod import;
mod local_path;
mod memory;
mod migrate;
mod node;
mod nodes;
mod prepare;
mod ready;
mod replication;
mod security;
mod settings;
mod status;
mod stores;
mod tasks;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use std::{env, ffi::OsString, process::ExitCode};

#[global_allocator]
static ALLOCATOR: epochal_allocator::Allocator = epochal_allocator::Allocator;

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
    /// Have running nodes with empty directories start a new cluster, unless they have one
    Found(found::Options),
    /// Start, change and stop a cluster of processes on this machine
    #[command(subcommand)]
    Cluster(cluster::Command),
    /// Remove nodes from a running cluster, or watch it take new ones in
    #[command(subcommand)]
    Nodes(nodes::Command),
    /// Make the certificates and API keys that a cluster needs beyond loopback
    Secrets(security::issue::Options),
    /// Show the watermark, the leader and every node's state
    Status(client::Target),
    /// Exit with 0 if the node at an address has caught up and serves
    Ready(ready::Options),
    /// Show, wait for or cancel the tasks of a cluster, such as a reindex
    #[command(subcommand)]
    Tasks(tasks::Command),
    /// Load a file of NDJSON, JSON or CSV, or copy an index from a running OpenSearch
    Import(import::Options),
    /// Write one epoch of every index to a directory or a repository, while the cluster carries on
    Backup(backup::Options),
    /// Load a backup into a cluster of any size
    Restore(backup::restore::Options),
    /// Have a new cluster follow another's continuous backup, and wait until it has caught up
    Follow(replication::Follow),
    /// Have a follower fence its source, and take its place
    Promote(replication::Promote),
    /// After two disks of a set are lost: accept the loss, and make a backup of what stopped nodes still hold
    Salvage(backup::salvage::Options),
    /// Make a new directory from that of a stopped node or cluster which is too old for this build
    Migrate(migrate::Options),
    /// Have the last release, while it runs, get rid of what this build cannot take over from earlier ones
    PrepareUpgrade(prepare::Options),
}

fn main() -> ExitCode {
    epochal_platform::make_files_private();
    let matches = local_path::check_arguments(Cli::command()).get_matches_from(arguments());
    match run(Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit()).command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("epochal: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// A node also takes the flags in `EPOCHAL_ONCE`. A pod's arguments are fixed for as long as it lives, but its environment is
/// read anew at each start, so flags that must not outlive one can be taken back from there. It is empty but for such a start.
/// There is no gain to measure. See journal/operations/founding-once.md.
fn arguments() -> Vec<OsString> {
    let mut arguments = Vec::from_iter(env::args_os());
    if arguments.get(1).is_some_and(|command| command == "node") {
        arguments.extend(env::var("EPOCHAL_ONCE").unwrap_or_default().split_whitespace().map(OsString::from));
    }
    arguments
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Demo(options) => demo::run(&options),
        Command::Serve(options) => node::run(options.settle()),
        Command::Node(options) => node::run(options.settle()?),
        Command::Found(options) => found::run(options),
        Command::Ready(options) => ready::run(options),
        Command::Cluster(command) => cluster::run(command),
        Command::Nodes(command) => nodes::run(command),
        Command::Secrets(options) => security::issue::run(&options),
        Command::Status(target) => status::run(&target),
        Command::Tasks(command) => tasks::run(command),
        Command::Import(options) => import::run(&options),
        Command::Backup(options) => backup::run(&options),
        Command::Restore(options) => backup::restore::run(&options),
        Command::Follow(options) => replication::follow(&options),
        Command::Promote(options) => replication::promote(&options),
        Command::Salvage(options) => backup::salvage::run(&options),
        Command::Migrate(options) => migrate::run(&options),
        Command::PrepareUpgrade(options) => prepare::run(&options),
    }
}
