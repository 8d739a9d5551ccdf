//! Records what clients send and get back while a cluster fails under load, and checks the record against each
//! promise. It knows Epochal only from its documents. `PROMISES.md` lists the promises and the check for each.

mod check;
mod clients;
mod cluster;
mod history;
mod http;
mod op;

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};
use clap::Parser;

use clients::Workload;
use cluster::Cluster;
use cluster::faults::{self, Kind};
use history::{Event, Extras, History, Recorder};
use http::Gateway;

/// Exit code 1: a promise was broken. 2: the run could not be made, or proves nothing.
#[derive(Parser)]
#[command(about)]
struct Options {
    /// Fixes the faults, their order and the clients' choices, but not how the processes interleave
    #[arg(long, default_value_t = 1)]
    seed: u64,
    // Off, since it leaves most faults out. Give it for a quick look. It has no journal entry.
    /// Only four faults, in under a minute
    #[arg(long)]
    short: bool,
    /// Only these faults, separated by commas [default: all but rot and those of single links]
    #[arg(long, value_delimiter = ',', conflicts_with = "short")]
    faults: Vec<Kind>,
    #[command(flatten)]
    extras: Extras,
    /// The server to run
    #[arg(long, default_value = "target/release/epochal")]
    binary: PathBuf,
    /// The first of 20 loopback ports
    #[arg(long, default_value_t = 14000)]
    port: u16,
    /// Where the history and the nodes' logs go
    #[arg(long, default_value = "target/witness")]
    out: PathBuf,
    /// Use these gateways, separated by commas, of a cluster that somebody else runs and breaks
    #[arg(long, value_delimiter = ',', value_parser = gateway_address, conflicts_with_all = ["short", "faults"])]
    urls: Vec<SocketAddr>,
    /// How long the traffic lasts with --urls. Heal the cluster before the end
    #[arg(long, default_value_t = 120, requires = "urls")]
    seconds: u64,
    /// Only check this history, from an earlier run
    #[arg(long, value_name = "FILE")]
    check: Option<PathBuf>,
}

fn main() -> ExitCode {
    let options = Options::parse();
    results::record("witness", || run(&options))
}

fn run(options: &Options) -> Result<bool> {
    let history = match &options.check {
        Some(path) => History::load(path)?,
        None => record(options)?,
    };
    let report = check::check(&history);
    print!("{report}");
    results::note(&report);
    report.verdict()
}

fn record(options: &Options) -> Result<History> {
    fs::create_dir_all(&options.out)?;
    let recorder = Recorder::new();
    recorder.record(Event::Extras(options.extras));
    if options.urls.is_empty() {
        break_own_cluster(options, &recorder)?;
    } else {
        recorder.record(Event::ForeignFaults);
        let gateway = |&address| Gateway { address, credentials: None, may_lose_power: true };
        let gateways = options.urls.iter().map(gateway).collect();
        let workload = Workload::prepare(&recorder, gateways, options.extras, options.seed)?;
        eprintln!("traffic started");
        workload.run(options.seed, || thread::sleep(Duration::from_secs(options.seconds)));
        workload.read_back(options.seed);
    }
    let history = recorder.history.into_inner();
    let path = options.out.join("history.jsonl");
    history.save(&path)?;
    eprintln!("the history is in {}", path.display());
    Ok(history)
}

fn break_own_cluster(options: &Options, recorder: &Recorder) -> Result<()> {
    let kinds = match &options.faults[..] {
        [] if options.short => faults::SHORT.to_vec(),
        [] => faults::usual(),
        chosen => chosen.to_vec(),
    };
    let mut cluster = Cluster::found(&options.binary, options.port, &options.out, options.extras)?;
    let workload = Workload::prepare(recorder, cluster.gateways(), options.extras, options.seed)?;
    let recovered = workload.run(options.seed, || faults::inject(&mut cluster, recorder, &kinds, options.seed))?;
    if recovered {
        workload.read_back(options.seed);
    } else {
        workload.read_receipts(options.seed);
    }
    Ok(())
}

fn gateway_address(url: &str) -> Result<SocketAddr> {
    url.trim_start_matches("http://").trim_end_matches('/').to_socket_addrs()?.next().context("no such host")
}
