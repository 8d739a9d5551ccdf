//! One row from start to finish: the traffic, the script, the judgement and the chart.

use crate::Setup;
use crate::cluster::Cluster;
use crate::script::{self, Script, Stage};
use crate::table::Row;
use anyhow::{Result, ensure};
use faults::chart::Chart;
use faults::judge::{self, Attempt, Figures, Kind, Span};
use referee::history::{History, SECOND};
use referee::run::Report;
use referee::target::Target;
use std::fmt;

/// The script ends the traffic long before this.
const MAX_RUN_SECONDS: u32 = 3600;

/// A cluster with the referee's listings in it.
pub struct Bench<'a> {
    setup: &'a Setup,
    cluster: Cluster<'a>,
    target: Target,
}

pub struct Outcome {
    row: &'static str,
    faults: Vec<FaultFigures>,
    /// Every promise that was broken.
    findings: Vec<String>,
    /// It has recovered, and holds what the referee thinks it does.
    pub leaves_sound_cluster: bool,
}

struct FaultFigures {
    label: String,
    searches: Figures,
    edits: Figures,
    recovery_seconds: f64,
}

impl<'a> Bench<'a> {
    pub fn load(setup: &'a Setup, first_row: &Row) -> Result<Bench<'a>> {
        let logs = setup.out.join(format!("logs-from-{}", first_row.name));
        let cluster = Cluster::found(setup, logs, first_row.needs_rigging())?;
        let urls: Vec<String> = cluster.all().map(|node| cluster.url(node)).collect();
        let target = Target::new(flags(&[
            format!("--urls={}", urls.join(",")),
            format!("--listings={}", setup.listings),
            format!("--seed={}", setup.seed),
            format!("--state={}", cluster.scratch().join("referee.state").display()),
        ])?)?;
        ensure!(referee::load::load(&target, &flags(&[])?)?, "the load lost listings");
        Ok(Bench { setup, cluster, target })
    }

    pub fn suits(&self, row: &Row) -> bool {
        self.cluster.rigging.is_some() == row.needs_rigging()
    }

    /// Whatever the cluster does wrong is a finding of the row, so that the other rows still run.
    pub fn run(&mut self, row: &Row) -> Outcome {
        eprintln!("--- {}", row.name);
        results::begin_phase(row.name);
        let mut outcome =
            Outcome { row: row.name, faults: Vec::new(), findings: Vec::new(), leaves_sound_cluster: false };
        if let Err(error) = self.try_run(row, &mut outcome) {
            outcome.findings.push(format!("{error:#}"));
        }
        script::tidy(&self.cluster);
        outcome
    }

    fn try_run(&mut self, row: &Row, outcome: &mut Outcome) -> Result<()> {
        let setup = self.setup;
        self.cluster.wait_until_serving()?;
        let mut script = Script::prepare(setup, *row, &mut self.cluster, &self.target)?;
        let options = self.traffic(&script)?;
        let mut state = self.target.resume()?;
        let mut spans = Vec::new();
        let mut played = Ok(());
        let mut play = |start| {
            let mut stage = Stage { cluster: &mut self.cluster, start, calm: setup.calm, spans: Vec::new() };
            played = script.play(&mut stage);
            spans = stage.spans;
            std::thread::sleep(setup.calm);
        };
        let (report, history) = referee::run::record(&self.target, &mut state, &options, Some(&mut play))?;

        outcome.findings.extend(played.err().map(|error| format!("{error:#}")));
        outcome.findings.extend(referees_findings(&report));
        outcome.leaves_sound_cluster = outcome.findings.is_empty();
        if script.isolation().is_some() && !answered_stale(&history, &script.victims) {
            outcome.findings.push("the minority side answered no read while it could".into());
        }
        let attempts = Attempt::all(&history, &spans);
        outcome.findings.extend(judge::failures(&attempts, &spans));
        if setup.judges_time {
            outcome.findings.extend(spans.iter().flat_map(|span| judge::delays(&attempts, span)));
        }
        outcome.faults = spans.iter().map(|span| FaultFigures::of(&attempts, span)).collect();

        let title = format!("{}: {setup}", row.name);
        let chart = Chart { title: &title, attempts: &attempts, spans: &spans, end: history.end };
        std::fs::write(setup.out.join(format!("{}.svg", row.name)), chart.to_string())?;
        let checks: String = report.checks.iter().map(|check| format!("{check}\n")).collect();
        let text = format!("searches: {}\nedits: {}\n{checks}", report.searches, report.edits);
        Ok(std::fs::write(setup.out.join(format!("{}.txt", row.name)), text)?)
    }

    /// The referee's options for a run with a point in time that is held across the fault.
    fn traffic(&self, script: &Script) -> Result<referee::run::Options> {
        let mut options = vec![
            format!("--rate={}", self.setup.rate),
            format!("--seconds={MAX_RUN_SECONDS}"),
            format!("--pin-seconds={}", (self.setup.fault + 2 * self.setup.calm).as_secs()),
        ];
        if script.needs_every_search_checked() {
            options.push(format!("--check={}", self.setup.rate as u64 * u64::from(MAX_RUN_SECONDS)));
        }
        if let Some(span) = script.isolation() {
            let from = span.start.as_secs_f64();
            let to = span.end.as_secs_f64();
            options.extend(
                script.victims.iter().map(|&node| format!("--isolated={}@{from}..{to}", self.cluster.url(node))),
            );
        }
        flags(&options)
    }
}

/// The referee's options as its command line would give them, with the same defaults.
fn flags<T: clap::Args>(flags: &[String]) -> Result<T> {
    let command = T::augment_args(clap::Command::new("referee").no_binary_name(true));
    Ok(T::from_arg_matches(&command.try_get_matches_from(flags)?)?)
}

fn referees_findings(report: &Report) -> impl Iterator<Item = String> {
    let broken = report.checks.iter().filter(|check| check.violations > 0).map(ToString::to_string);
    broken.chain(report.unusable.map(String::from))
}

fn answered_stale(history: &History, gateways: &[usize]) -> bool {
    history.reads.iter().any(|read| gateways.contains(&read.trip.node) && read.result.is_ok_and(|answer| answer.stale))
}

impl FaultFigures {
    fn of(attempts: &[Attempt], span: &Span) -> FaultFigures {
        FaultFigures {
            label: format!("{}{}", span.label, if span.hits_leader { " (leading)" } else { "" }),
            searches: Figures::of(attempts, span, Kind::Search),
            edits: Figures::of(attempts, span, Kind::Edit),
            recovery_seconds: (span.to - span.healed) as f64 / SECOND as f64,
        }
    }
}

impl Outcome {
    pub fn passed(&self) -> bool {
        self.findings.is_empty()
    }

    fn verdict(&self) -> &'static str {
        if self.passed() { "ok" } else { "FAILED" }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:6} {}", self.verdict(), self.row)?;
        for FaultFigures { label, searches, edits, recovery_seconds } in &self.faults {
            write!(f, "\n       {label}: searches {searches}; edits {edits}; serving after {recovery_seconds:.1} s")?;
        }
        self.findings.iter().try_for_each(|finding| write!(f, "\n     ! {finding}"))
    }
}

impl fmt::Display for Setup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} nodes, {} listings, {} searches/s, seed {}", self.nodes, self.listings, self.rate, self.seed)
    }
}

/// Markdown.
pub fn report(setup: &Setup, outcomes: &[Outcome]) -> String {
    let judged = if setup.judges_time { "" } else { " Times are not judged." };
    let mut text = format!("# The fault table\n\n{setup}.{judged}\n\n");
    text += "| Row | Verdict | Fault | Searches | Edits | Serving after |\n| --- | --- | --- | --- | --- | --- |\n";
    for outcome in outcomes {
        let mut lead = format!("[{0}]({0}.svg) | {1}", outcome.row, outcome.verdict());
        for FaultFigures { label, searches, edits, recovery_seconds } in &outcome.faults {
            text += &format!("| {lead} | {label} | {searches} | {edits} | {recovery_seconds:.1} s |\n");
            lead = "|".into();
        }
    }
    for outcome in outcomes.iter().filter(|outcome| !outcome.passed()) {
        text += &format!("\n## {} failed\n\n```text\n{}\n```\n", outcome.row, outcome.findings.join("\n"));
    }
    text
}
