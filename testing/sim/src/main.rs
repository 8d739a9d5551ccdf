//! Runs seeds of the simulation, or replays one with its log.

use clap::Parser;
use epochal_sim::{run_seed, sweep};
use std::num::{NonZeroUsize, ParseIntError};
use std::{ops::Range, process::ExitCode, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs whole clusters under seeded faults, and checks every answer.
#[derive(Parser)]
struct Arguments {
    /// One seed, or `A..B` for those from A up to but not including B.
    #[arg(long, value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// How many to run at once. By default, one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop once this many have failed.
    #[arg(long, default_value_t = 10)]
    #[arg(alias = "most-failures")]
    max_failures: usize,
    // Off, since it runs one seed at a time. Give it to follow one that failed. There is no gain to measure. See
    // journal/testing/simulation.md.
    /// Run them one by one, and print what the nodes log, what befalls them and what the clients do.
    #[arg(long)]
    log: bool,
}

fn parse_seeds(text: &str) -> Result<Range<u64>, ParseIntError> {
    match text.split_once("..") {
        Some((first, end)) => Ok(first.parse()?..end.parse()?),
        None => text.parse().map(|seed: u64| seed..seed.saturating_add(1)),
    }
}

#[expect(clippy::disallowed_methods, reason = "it times the simulator from outside")]
fn main() -> ExitCode {
    let Arguments { seeds, threads, max_failures, log } = Arguments::parse();
    if log {
        seeds.for_each(|seed| println!("{:?}", run_seed(seed, true)));
        return ExitCode::SUCCESS;
    }
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let began = Instant::now();
    let sweep = sweep(seeds, threads, max_failures);
    for (landmark, count) in sweep.coverage.counts() {
        println!("{count:>10} {landmark:?}");
    }
    for (seed, broken) in &sweep.failures {
        println!("seed {seed} failed: {:.200}", broken.lines().next().unwrap_or_default());
    }
    let hours = sweep.length.as_secs_f64() / 3600.0;
    let seconds = began.elapsed().as_secs_f64();
    let passed = sweep.passed;
    let failed = sweep.failures.len();
    println!("{passed} passed and {failed} failed: {hours:.1} simulated hours in {seconds:.0} s on {threads} threads");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
