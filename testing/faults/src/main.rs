//! Breaks a cluster of real processes under the referee's load, and judges how it copes.
//!
//! Each row of the [`table`] is a [`script`] that injects faults into a [`cluster`] and notes their spans. The referee
//! checks the answers, [`faults::judge`] holds each span to its promise of availability, and [`faults::chart`] draws
//! it.

mod clock;
mod cluster;
mod cut;
mod disk;
mod probes;
mod rot;
mod script;
mod table;
mod trial;

use anyhow::{Context, Result};
use clap::Parser;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;
use table::{ROWS, Row};
use trial::Bench;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the fault table. Exits with 1 if a row fails, and with 2 if it could not be run
#[derive(Parser)]
struct Cli {
    /// The rows to run, separated by commas [default: all, or with --short one of each kind]
    #[arg(long, value_delimiter = ',', value_parser = clap::builder::PossibleValuesParser::new(ROWS.map(|row| row.name)))]
    rows: Vec<String>,
    // Lets a debug build on a busy machine be judged, as in CI. Off, since it checks no latency. The time saved was not
    // measured. See journal/testing/fault-table.md.
    /// A small cluster, light load and brief faults. Judges everything but milliseconds
    #[arg(long)]
    short: bool,
    /// Searches a second, with 2.4 edits for each [default: 2000, or with --short 50]
    #[arg(long, value_parser = referee::target::positive)]
    rate: Option<f64>,
    /// [default: 1000000, or with --short 5000]
    #[arg(long)]
    listings: Option<u64>,
    /// At least 6, so that some do not coordinate [default: 12, or with --short 6]
    #[arg(long, value_parser = clap::value_parser!(u16).range(6..=72))]
    nodes: Option<u16>,
    /// The seed of the referee's listings and traffic, and of the bits that are flipped
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many bits each `rot` row flips [default: 250, or with --short 50]
    #[arg(long)]
    bits: Option<usize>,
    /// The first of three ports for each node
    #[arg(long, default_value_t = 19200, value_parser = clap::value_parser!(u16).range(1..65000))]
    port: u16,
    /// Where the report, the charts and the logs go, and the data while it runs [default: target/faults]
    #[arg(long)]
    out: Option<PathBuf>,
    /// The binary to test [default: the one beside this program]
    #[arg(long)]
    epochal: Option<PathBuf>,
}

/// The options, with their defaults filled in.
pub struct Setup {
    rate: f64,
    listings: u64,
    nodes: usize,
    seed: u64,
    bits: usize,
    port: u16,
    out: PathBuf,
    epochal: PathBuf,
    /// How long a fault lasts.
    fault: Duration,
    /// How long the cluster is left alone before, between and after faults.
    calm: Duration,
    judges_time: bool,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    results::record("faults", || run(cli))
}

fn run(cli: Cli) -> Result<bool> {
    let chosen = |row: &&Row| match cli.rows.as_slice() {
        [] => !cli.short || table::SHORT.contains(&row.name),
        names => names.iter().any(|name| name == row.name),
    };
    let rows: Vec<&Row> = ROWS.iter().filter(chosen).collect();
    let setup = Setup::new(cli)?;
    std::fs::create_dir_all(&setup.out).with_context(|| format!("creating {}", setup.out.display()))?;

    let mut bench = None::<Bench>;
    let mut outcomes = Vec::new();
    for row in rows {
        // Loading takes a while, so rows share a cluster for as long as it stays sound.
        let mut current = match bench.take().filter(|bench| bench.suits(row)) {
            Some(bench) => bench,
            None => Bench::load(&setup, row)?,
        };
        let outcome = current.run(row);
        println!("{outcome}");
        results::note(&outcome);
        bench = outcome.leaves_sound_cluster.then_some(current);
        outcomes.push(outcome);
        std::fs::write(setup.out.join("report.md"), trial::report(&setup, &outcomes))?;
    }
    let failed = outcomes.iter().filter(|outcome| !outcome.passed()).count();
    println!("see {}\n{} passed, {failed} failed", setup.out.join("report.md").display(), outcomes.len() - failed);
    Ok(failed == 0)
}

impl Setup {
    fn new(cli: Cli) -> Result<Setup> {
        let (rate, listings, nodes) = if cli.short { (50.0, 5000, 6) } else { (2000.0, 1_000_000, 12) };
        let (fault, calm) = if cli.short { (3, 2) } else { (10, 3) };
        let this = std::env::current_exe()?;
        let target = this.ancestors().nth(2).context("this program is not in a target directory")?;
        Ok(Setup {
            rate: cli.rate.unwrap_or(rate),
            listings: cli.listings.unwrap_or(listings),
            nodes: cli.nodes.unwrap_or(nodes).into(),
            seed: cli.seed,
            bits: cli.bits.unwrap_or(if cli.short { 50 } else { 250 }),
            port: cli.port,
            out: std::path::absolute(cli.out.unwrap_or_else(|| target.join("faults")))?,
            epochal: cli.epochal.unwrap_or_else(|| this.with_file_name("epochal")),
            fault: Duration::from_secs(fault),
            calm: Duration::from_secs(calm),
            judges_time: !cli.short,
        })
    }
}
