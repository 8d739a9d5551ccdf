//! What every scenario has: a loaded cluster, the referee, and a place for the results.

use crate::balance::Shards;
use crate::verdicts::Verdicts;
use anyhow::{Context, Result};
use harness::launched::Cluster;
use referee::history::History;
use referee::run::{self, Report};
use referee::state::State;
use referee::target::{self, Target};
use referee::traffic::Script;
use std::fmt::Display;
use std::path::PathBuf;

/// Seconds that are checked but not judged, while connections open and caches fill.
pub const WARMUP: f64 = 10.0;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The directory given to `epochal cluster up`, for the scenarios that watch or hit its processes
    #[arg(long, global = true)]
    cluster: Option<PathBuf>,
    /// Where plots and data go
    #[arg(long, global = true, default_value = ".")]
    out: PathBuf,
    /// Searches to compare with the oracle [default: the referee's]
    #[arg(long, global = true)]
    check: Option<usize>,
}

pub struct Stage {
    pub target: Target,
    pub verdicts: Verdicts,
    state: State,
    options: Options,
}

pub struct Recording {
    pub report: Report,
    pub history: History,
    /// What each shard did meanwhile. The peer does not say.
    pub shards: Option<Shards>,
}

impl Stage {
    pub fn new(target: target::Options, options: Options) -> Result<Stage> {
        std::fs::create_dir_all(&options.out).with_context(|| format!("creating {}", options.out.display()))?;
        let mut target = Target::new(target)?;
        Ok(Stage { state: target.resume()?, target, verdicts: Verdicts::default(), options })
    }

    pub fn cluster(&self) -> Result<Cluster> {
        Cluster::open(self.options.cluster.as_ref().context("this scenario needs --cluster")?)
    }

    /// Plain traffic for this long after the warm-up.
    pub fn traffic(&self, rate: f64, seconds: f64) -> Result<run::Options> {
        let usual = run::Options::at(rate)?;
        Ok(run::Options { seconds, warmup: WARMUP, check: self.options.check.unwrap_or(usual.check), ..usual })
    }

    /// Sends the traffic, and prints the referee's checks and the balance of the shards.
    pub fn record(&mut self, traffic: &run::Options, script: Option<Script>) -> Result<Recording> {
        let before = (!self.target.options.peer).then(|| Shards::read(&self.target)).transpose()?;
        let (report, history) = run::record(&self.target, &mut self.state, traffic, script)?;
        let sound = report.conclude().inspect_err(|error| eprintln!("bench: {error:#}")).unwrap_or(false);
        self.verdicts.expect(sound, "the referee finds the run usable, and no promise broken");
        // A cluster that no longer tells its status must not cost the scenario its other results.
        let shards = before.and_then(|before| {
            let after = Shards::read(&self.target).inspect_err(|error| eprintln!("bench: {error:#}")).ok()?;
            let during = after.since(&before);
            println!("busiest shard over the mean, in this run: {during}; in all: {after}");
            Some(during)
        });
        Ok(Recording { report, history, shards })
    }

    /// Sends the traffic and checks it, but judges nothing, and needs no status page.
    pub fn measure(&mut self, traffic: &run::Options) -> Result<Report> {
        run::measure(&self.target, &mut self.state, traffic)
    }

    /// Sends traffic that the cluster will not outlive, and checks nothing. No run can follow without a new load.
    pub fn send_for_the_last_time(&self, traffic: &run::Options, script: Script) -> Result<History> {
        State::mark_in_use(&self.target.options.state)?;
        Ok(referee::traffic::drive(&self.target, &self.state, traffic, Some(script)))
    }

    pub fn title(&self, scenario: &str, rate: f64) -> String {
        let nodes = self.target.nodes.len();
        let workload = &self.target.market.workload;
        format!(
            "{scenario}: {nodes} nodes, {} listings, {rate:.0} searches/s, seed {}",
            workload.listings, workload.seed
        )
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.options.out.join(file)
    }

    pub fn save(&self, file: &str, content: impl Display) -> Result<()> {
        let path = self.path(file);
        std::fs::write(&path, content.to_string()).with_context(|| format!("writing {}", path.display()))?;
        println!("see {}", path.display());
        Ok(())
    }
}
