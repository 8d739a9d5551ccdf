//! Puts a loaded cluster through the benchmark's scenarios.
//!
//! The referee sends each scenario's traffic and applies all of its checks. A scenario adds [`verdicts`] on time and
//! space, and a plot.

mod backup;
mod balance;
mod changes;
mod curve;
mod cut;
mod fault;
mod flash_sale;
mod hot_group;
mod reindex;
mod resize;
mod shares;
mod stage;
mod steady;
mod surge;
mod sustained;
mod timeline;
mod turn;
mod verdicts;

use anyhow::Result;
use clap::Parser;
use referee::allocator::{self, CopyOnGrowth};
use stage::Stage;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: CopyOnGrowth = CopyOnGrowth;

/// Runs a scenario. Exits with 1 if a promise was broken or a limit missed, and with 2 if it could not be run
#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    target: referee::target::Options,
    #[command(flatten)]
    stage: stage::Options,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(clap::Subcommand)]
enum Scenario {
    /// One rate, judged by the limits and by how evenly the shards are written
    Steady(steady::Options),
    /// A new tag goes onto 30% of the listings while shoppers filter on it
    FlashSale(flash_sale::Options),
    /// A multiple of the capacity, between two calm spells
    Surge(surge::Options),
    /// A flood of searches for one term, whose group has few cores
    HotGroup(hot_group::Options),
    /// Half an hour with a point in time, judged minute by minute and by memory and disk
    Sustained(sustained::Options),
    /// One node frozen or killed for 10 s
    Fault(fault::Options),
    /// As many nodes again are added, and then removed, while a point in time is held
    Resize(resize::Options),
    /// A consumer follows the changes: what that costs, and whether it stays exact under faults and a repartitioning
    Changes(changes::Options),
    /// The listings are reindexed and switched, and the task's gateway is killed on the way
    Reindex(reindex::Options),
    /// Snapshots, a restore to an earlier epoch, and one into a new cluster. This destroys the cluster
    Backup(backup::Options),
    /// Latency at each of several rates, added to a plot of such curves
    Curve(curve::Options),
    /// One system's capacity and its curve, found within a given time, for a comparison
    Turn(turn::Options),
}

fn main() -> ExitCode {
    allocator::grow_in_large_steps();
    let cli = Cli::parse();
    results::record("bench", || run(cli))
}

fn run(cli: Cli) -> Result<bool> {
    let mut stage = Stage::new(cli.target, cli.stage)?;
    match cli.scenario {
        Scenario::Steady(options) => steady::run(&mut stage, &options),
        Scenario::FlashSale(options) => flash_sale::run(&mut stage, &options),
        Scenario::Surge(options) => surge::run(&mut stage, &options),
        Scenario::HotGroup(options) => hot_group::run(&mut stage, &options),
        Scenario::Sustained(options) => sustained::run(&mut stage, &options),
        Scenario::Fault(options) => fault::run(&mut stage, &options),
        Scenario::Resize(options) => resize::run(&mut stage, &options),
        Scenario::Changes(options) => changes::run(&mut stage, &options),
        Scenario::Reindex(options) => reindex::run(&mut stage, &options),
        Scenario::Backup(options) => backup::run(&mut stage, &options),
        Scenario::Curve(options) => curve::run(&mut stage, &options),
        Scenario::Turn(options) => turn::run(&mut stage, &options),
    }?;
    stage.verdicts.repeat();
    let missed = stage.verdicts.missed();
    println!("{}", if missed == 0 { "passed".into() } else { format!("FAILED: {missed} missed") });
    Ok(missed == 0)
}
