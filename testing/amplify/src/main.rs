//! A fuzzer for valid requests that multiply: small ones that make much work, much memory or a huge answer.
//!
//! [`generate`] makes up cases, a [`trial`] sends them to a real cluster with little memory, and a [`watch`] plays
//! another client meanwhile, and looks at the nodes from outside.

mod generate;
mod summary;
mod trial;
mod watch;

use anyhow::{Result, ensure};
use clap::{Parser, builder::PossibleValuesParser};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};
use summary::Summary;

const GATEWAYS: usize = 3;
const SHORT_CASES: u64 = 6;
/// `--short` runs on a debug build and on any machine, so it tells only a hang from a delay.
const SHORT_PATIENCE: u32 = 5;

/// Sends a small cluster valid requests that multiply. Exits with 1 if it finds something, and 2 if it could not run
#[derive(Parser)]
struct Cli {
    // Lets a debug build be judged, as in CI. Off, since fixed cases find nothing new. The time saved was not measured.
    // See journal/overload/requests-that-multiply.md.
    /// A few fixed cases, with five times the patience, for a debug build
    #[arg(long, conflicts_with = "minutes")]
    short: bool,
    // Gains a run on many cores, where the bystander alone passes for work. Off, since it leaves a check out. Give it
    // only beside a run on four. See journal/bugs/e4-the-bystander-passed-for-work-after-a-timeout.md.
    /// It is no finding if the nodes stay busy after a read has timed out
    #[arg(long)]
    allow_busy: bool,
    /// Begin no case after this long
    #[arg(long, default_value_t = 5)]
    minutes: u64,
    /// A case is a function of this and its number
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The number of the first case
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// Stop after so many cases
    #[arg(long)]
    cases: Option<u64>,
    /// Leave out these kinds of request, separated by commas. The others stay as they were
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(generate::kinds()))]
    skip: Vec<String>,
    /// Send only these kinds, and what makes and stocks the indexes
    #[arg(long, value_delimiter = ',', conflicts_with = "skip", value_parser = PossibleValuesParser::new(generate::kinds()))]
    only: Vec<String>,
    /// Each of the three nodes' budget, in megabytes. All are killed as soon as one passes it
    #[arg(long, default_value_t = 1024)]
    memory: u64,
    /// The first of six ports
    #[arg(long, default_value_t = 19400)]
    port: u16,
    /// The binary to test [default: the one beside this program]
    #[arg(long)]
    epochal: Option<PathBuf>,
    // Off, since the lines bury the findings. Give it to follow one case. There is no gain to measure, and no journal
    // entry.
    /// Print a line for each request
    #[arg(long)]
    verbose: bool,
    /// Send nothing, but write each request to a file in this directory: its method and path, and then its body
    #[arg(long, value_name = "DIR", requires = "cases")]
    save: Option<PathBuf>,
}

/// To pass any of these is a finding.
#[derive(Clone, Copy)]
struct Limits {
    /// A node's anonymous memory.
    memory_bytes: u64,
    answer_bytes: u64,
    /// How long after its timeout an answer may have been read to its end.
    lateness: Duration,
    /// How long the nodes may stay busy after a read has timed out. It allows for the merges of earlier writes.
    overrun: Duration,
    /// How long the watermark may stand.
    standstill: Duration,
    /// How long another client may go without a search, or a write, at any one gateway.
    starvation: Duration,
}

impl Cli {
    fn sends(&self, kind: &str) -> bool {
        let is_among = |names: &[String]| names.iter().any(|name| name == kind);
        let is_setup = generate::kinds().all(|name| name != kind);
        // A story makes an index of its own.
        let needs_setup = self.only.is_empty() || !self.only.iter().all(|name| name.starts_with("limit-"));
        is_setup && needs_setup
            || !is_setup && if self.only.is_empty() { !is_among(&self.skip) } else { is_among(&self.only) }
    }

    fn limits(&self) -> Limits {
        let seconds = |count| Duration::from_secs(count) * if self.short { SHORT_PATIENCE } else { 1 };
        Limits {
            memory_bytes: self.memory << 20,
            answer_bytes: (self.memory << 20) / 4,
            lateness: seconds(2),
            overrun: seconds(10),
            standstill: seconds(2),
            starvation: seconds(10),
        }
    }
}

fn main() -> ExitCode {
    match run(&Cli::parse()) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::FAILURE,
        Err(error) => {
            eprintln!("{error:#}");
            ExitCode::from(2)
        }
    }
}

/// Tells whether nothing was found.
fn run(cli: &Cli) -> Result<bool> {
    let epochal =
        cli.epochal.clone().map_or_else(|| std::env::current_exe().map(|own| own.with_file_name("epochal")), Ok)?;
    let count = cli.cases.unwrap_or(if cli.short { SHORT_CASES } else { u64::MAX });
    if let Some(dir) = &cli.save {
        return (cli.first..cli.first + count).try_for_each(|number| save(cli.seed, number, dir)).map(|()| true);
    }
    let end = Instant::now() + Duration::from_secs(60 * cli.minutes);
    let mut cases = (cli.first..cli.first.saturating_add(count)).take_while(|_| Instant::now() < end).peekable();
    let mut summary = Summary::default();
    while cases.peek().is_some() {
        trial::run(cli, &epochal, &mut cases, &mut summary)?;
    }
    summary.show();
    if !summary.findings.is_empty() {
        return Ok(false);
    }
    ensure!(
        summary.cases < SHORT_CASES || summary.has_done_enough(),
        "too few requests succeeded for this to mean anything"
    );
    Ok(true)
}

fn save(seed: u64, number: u64, dir: &Path) -> Result<()> {
    std::fs::create_dir_all(dir)?;
    for (place, shot) in generate::case(seed, number, GATEWAYS).enumerate() {
        let line = format!("{} {}\n", shot.request.method, shot.request.path);
        let text = [line.into_bytes(), shot.gzip.unwrap_or(shot.request.body.into_bytes())].concat();
        std::fs::write(dir.join(format!("{number}-{place:02}-{}", shot.kind.name)), text)?;
    }
    Ok(())
}
