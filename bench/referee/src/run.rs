//! `run`: traffic at a fixed rate, then the checks.

use crate::check::{self, Check};
use crate::history::{History, SECOND};
use crate::http::Node;
use crate::state::State;
use crate::stats::{self, Stats};
use crate::target::{Target, not_negative, positive};
use crate::traffic::{self, Script};
use crate::{read_back, sale, wire};
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, FromArgMatches};
use serde_json::{Value, json};
use std::ops::Range;
use std::path::PathBuf;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Options {
    /// Searches a second.
    #[arg(long, value_parser = not_negative)]
    pub rate: f64,
    /// Edits a second. [default: the workload's per_search times the rate]
    #[arg(long, value_parser = not_negative)]
    pub edit_rate: Option<f64>,
    /// Measured seconds, after the warm-up.
    #[arg(long, default_value = "60", value_parser = positive)]
    pub seconds: f64,
    /// Seconds that are checked but not measured.
    #[arg(long, default_value = "0", value_parser = not_negative)]
    pub warmup: f64,
    /// Searches to compare with the oracle.
    #[arg(long, default_value_t = 2000)]
    pub check: usize,
    /// Listings to read back, besides those with a failed write.
    #[arg(long, default_value_t = 500_000)]
    pub read_back: usize,
    /// Keep searching under one point in time for this long.
    #[arg(long, value_parser = positive)]
    pub pin_seconds: Option<f64>,
    /// When to open that point in time, counted from the start of the warm-up. [default: at once]
    #[arg(long, requires = "pin_seconds", value_parser = positive)]
    pub pin_from: Option<f64>,
    /// This URL is on the minority side between these seconds, counted from the start of the warm-up.
    #[arg(long, value_name = "URL@FROM..TO", value_parser = isolation)]
    pub isolated: Vec<Isolation>,
    /// Write a CSV file with a row for each second.
    #[arg(long)]
    pub timeline: Option<PathBuf>,
    /// Write a CSV file with a row for each request, to tell one gateway's failures and gaps from another's.
    #[arg(long)]
    pub requests: Option<PathBuf>,
    /// Write histograms of each second's latencies as the run goes on, in a form that adds up over several referees.
    #[arg(long)]
    pub histograms: Option<PathBuf>,
    /// Begin the warm-up at this Unix time, or as soon after it as possible.
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
    /// Which of several referees this is. Each has its own searches and due times. Only one may send edits.
    #[arg(long, default_value_t = 0)]
    pub part: u16,
    // Off, since Epochal has no refresh to wait for. Give it to compare with OpenSearch at equal freshness. It gains no
    // speed, and has no journal entry.
    /// Send edits with refresh=wait_for, so that the peer too acknowledges only what is visible.
    #[arg(long)]
    pub wait_for_refresh: bool,
    // Off, since the main job sends no keys. Give it to measure what they cost, which is 22 bytes each in the
    // coordinator. See journal/writes/millions-of-keys.md.
    /// Send each request of edits with an Idempotency-Key of its own, as a client that retries would.
    #[arg(long)]
    pub idempotency_keys: bool,
    // Off, since the main job takes the URLs in turn, and this hides much of a slow gateway. Give it to see what a
    // balancer would gain. See journal/scale/the-peak-for-half-an-hour.md.
    /// Send each request to the URL with the fewest in flight, as some load balancers do.
    #[arg(long)]
    pub least_busy: bool,
    /// The most searches, and the most edit requests, in flight. [default: by the rate, 64 to 4096]
    #[arg(long)]
    pub clients: Option<usize>,
    #[arg(skip)]
    pub surge: Option<Surge>,
    /// Begin a flash sale at this second, counted from the start of the warm-up. Give it to every referee of a run.
    #[arg(long, value_name = "SECONDS", value_parser = |text: &str| not_negative(text).map(micros))]
    pub sale_from: Option<u64>,
    #[command(flatten)]
    pub sale_shares: sale::Shares,
}

/// A time in which both rates are multiplied.
#[derive(Clone)]
pub struct Surge {
    pub span: Range<u64>,
    pub factor: f64,
}

impl Options {
    /// What the command line gives for `--rate` alone.
    pub fn at(rate: f64) -> Result<Options> {
        let command = Options::augment_args(clap::Command::new("run"));
        Ok(Options::from_arg_matches(&command.try_get_matches_from(["run", &format!("--rate={rate}")])?)?)
    }

    pub fn end(&self) -> u64 {
        micros(self.warmup + self.seconds)
    }
}

pub fn micros(seconds: f64) -> u64 {
    (seconds * SECOND as f64).ceil() as u64
}

#[derive(Clone, Debug)]
pub struct Isolation {
    pub url: String,
    /// The URL's place in `--urls`, once a run has looked it up.
    pub node: usize,
    pub from: u64,
    pub to: u64,
}

fn isolation(text: &str) -> Result<Isolation, String> {
    let (url, span) = text.rsplit_once('@').ok_or("no @")?;
    let (from, to) = span.split_once("..").ok_or("no ..")?;
    Ok(Isolation { url: url.into(), node: 0, from: micros(not_negative(from)?), to: micros(positive(to)?) })
}

/// The one reason for an unusable run that also leaves the state unknown.
pub const UNREADABLE: &str = "the cluster could not be read back";

pub struct Report {
    pub searches: Stats,
    pub edits: Stats,
    pub checks: Vec<Check>,
    /// Why the run proves nothing, if it does not.
    pub unusable: Option<&'static str>,
}

impl Report {
    pub fn violations(&self) -> u64 {
        self.checks.iter().map(|check| check.violations).sum()
    }

    /// Prints the report, and tells whether the promises were kept.
    pub fn conclude(&self) -> Result<bool> {
        println!("searches: {}\nedits: {}", self.searches, self.edits);
        self.checks.iter().for_each(|check| println!("{check}"));
        let exact = self.checks.iter().find(|check| check.name == check::EXACT).map_or(0, |check| check.examined);
        let verdict = match (self.violations(), self.unusable) {
            (1.., _) => "broken",
            (0, Some(_)) => "unusable",
            (0, None) if self.checks.is_empty() => "unchecked",
            (0, None) => "ok",
        };
        let summary = json!({"verdict": verdict, "violations": self.violations(), "compared": exact,
                             "searches": self.searches.summary(), "edits": self.edits.summary()});
        println!("{summary}");
        match self.unusable {
            Some(why) if self.violations() == 0 => bail!(why),
            _ => Ok(self.violations() == 0),
        }
    }
}

pub fn run(target: &mut Target, options: &Options) -> Result<bool> {
    let mut state = target.resume()?;
    measure(target, &mut state, options)?.conclude()
}

/// One run. Leaves `state`, and its file, ready for the next.
pub fn measure(target: &Target, state: &mut State, options: &Options) -> Result<Report> {
    Ok(record(target, state, options, None)?.0)
}

/// Like `measure`, for a caller that injects faults and wants to look at the history itself.
pub fn record(
    target: &Target,
    state: &mut State,
    options: &Options,
    script: Option<Script>,
) -> Result<(Report, History)> {
    let options = &prepare(target, state, options)?;
    let peer = target.options.peer;
    State::mark_in_use(&target.options.state)?;
    let mut history = traffic::drive(target, state, options, script);
    if let Some(path) = &options.timeline {
        // Not worth losing the state file for.
        std::fs::write(path, stats::timeline(&history)).unwrap_or_else(|e| eprintln!("--timeline: {e}"));
    }
    if let Some(path) = &options.requests {
        std::fs::write(path, stats::requests(&history)).unwrap_or_else(|e| eprintln!("--requests: {e}"));
    }
    let [searches, edits] = Stats::of(&history, micros(options.warmup)..history.end, history.end).remove(0);

    let mut checks = if peer { Vec::new() } else { check::during_traffic(&history, &options.isolated) };
    let mut unusable = None;
    match read_back::after_run(target, &mut history, if peer { 0 } else { options.read_back }) {
        Ok(()) => {
            settle(state, &history);
            state.save(&target.options.state)?;
            if !peer {
                checks.extend(check::after_read_back(&target.market, &history));
            }
        }
        Err(error) => {
            eprintln!("referee: {error:#}");
            unusable = Some(UNREADABLE);
        }
    }
    let idle = |name| checks.iter().any(|check| check.name == name && check.examined == 0);
    let edits_due = edits.failed() + edits.succeeded > 0;
    let gaps = [
        (searches.succeeded == 0 && (options.rate > 0.0 || !edits_due), "no search was answered"),
        (edits.succeeded == 0 && edits_due, "no edit was acknowledged"),
        (options.pin_seconds.is_some() && idle(check::PINNED), "no pinned search was answered"),
        (!options.isolated.is_empty() && idle(check::MINORITY), "no write was sent to an isolated URL"),
    ];
    let unusable = unusable.or(gaps.iter().find(|gap| gap.0).map(|gap| gap.1));
    let report = Report { searches, edits, checks, unusable };
    add_to_results(target, options, &report, history.end);
    Ok((report, history))
}

fn add_to_results(target: &Target, options: &Options, report: &Report, end: u64) {
    target.describe_in_results();
    results::measured(&results::Measurement {
        searches_per_second: options.rate,
        edits_per_second: options.edit_rate.unwrap_or(options.rate * target.market.workload.edits.per_search).round(),
        seconds: (end as f64 / SECOND as f64 - options.warmup).round(),
        search_p50_ms: report.searches.latency_ms(0.5),
        search_p99_ms: report.searches.latency_ms(0.99),
        search_p999_ms: report.searches.latency_ms(0.999),
        edit_p50_ms: report.edits.latency_ms(0.5),
        edit_p99_ms: report.edits.latency_ms(0.99),
        failed_percent: report.searches.failed_percent().max(report.edits.failed_percent()),
        violations: report.violations(),
    });
    report.checks.iter().filter(|check| check.violations > 0).for_each(results::note);
    report.unusable.inspect(|why| results::note(why));
}

/// Fails early on what would spoil the run, and finds the epoch that it starts from.
fn prepare(target: &Target, state: &mut State, options: &Options) -> Result<Options> {
    let mut options = options.clone();
    let needs_epochs = options.pin_seconds.is_some() || !options.isolated.is_empty();
    ensure!(!(target.options.peer && needs_epochs), "--pin-seconds and --isolated do not apply to --peer");
    for isolation in &mut options.isolated {
        let host = Node::new(&isolation.url)?.host;
        let node = target.nodes.iter().position(|node| node.host == host);
        isolation.node = node.with_context(|| format!("{} is not among --urls", isolation.url))?;
    }
    let body = wire::search_body(&target.market, &target.market.search(0));
    let answer: Value = target.insist(&target.request("POST", "/_search", body))?;
    let epoch = answer["epoch"].as_u64().or(target.options.peer.then_some(0));
    let epoch = epoch.context("searches have no epoch; a server without epochs needs --peer")?;
    state.header.epoch = state.header.epoch.max(epoch);
    state.header.sales += u32::from(options.sale_from.is_some());
    ensure!(state.header.sales <= sale::MAX_SALES, "one load has room for {} flash sales; load again", sale::MAX_SALES);
    Ok(options)
}

/// Records how the writes with unknown outcomes turned out.
fn settle(state: &mut State, history: &History) {
    for write in history.writes().filter(|write| write.is_unknown()) {
        state.release(write.id, if history.took_effect(write) { write.after } else { write.before });
    }
    let read = history.reads.iter().filter_map(|read| Some(read.result.ok()?.epoch));
    let written = history.writes().filter_map(|write| history.epoch_of(write));
    state.header.epoch = read.chain(written).fold(state.header.epoch, u64::max);
}
