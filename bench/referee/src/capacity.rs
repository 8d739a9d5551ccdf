//! `capacity`: ramps up and bisects with short trials, then confirms with a full, checked run.

use crate::run::{self, Report};
use crate::target::{Target, not_negative, positive};
use anyhow::{Result, bail, ensure};
use std::time::Duration;

const RAMP: f64 = 1.6;
/// Bisection ends when the rates that passed and failed are this close. Also the step down.
const PRECISION: f64 = 1.05;
const LOWEST_RATE: f64 = 5.0;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// `--rate` is where the search starts. The rest describe the confirming run.
    #[command(flatten)]
    run: run::Options,
    /// Measured seconds of each trial.
    #[arg(long, default_value = "10", value_parser = positive)]
    trial_seconds: f64,
    /// Seconds for the server to recover after a miss.
    #[arg(long, default_value = "5", value_parser = not_negative)]
    rest: f64,
    #[arg(long, default_value_t = 50.0)]
    search_p99_ms: f64,
    #[arg(long, default_value_t = 250.0)]
    edit_p99_ms: f64,
    /// Applies to searches and to edits, each on their own.
    #[arg(long, default_value_t = 0.01)]
    failed_percent: f64,
}

pub fn capacity(target: &mut Target, options: &Options) -> Result<bool> {
    ensure!(options.run.rate >= LOWEST_RATE, "--rate must be at least {LOWEST_RATE}");
    let mut state = target.resume()?;
    let trial = run::Options {
        seconds: options.trial_seconds,
        warmup: options.trial_seconds / 5.0,
        check: options.run.check / 10,
        read_back: options.run.read_back / 50,
        pin_seconds: None,
        isolated: Vec::new(),
        ..options.run.clone()
    };
    let mut search = Bisection {
        rate: options.run.rate.round(),
        passed: 0.0,
        missed: f64::INFINITY,
        confirmations: 0,
        retried: false,
    };
    while search.rate >= LOWEST_RATE {
        let rate = search.rate;
        let confirming = search.confirmations > 0;
        let plan = run::Options { rate, ..if confirming { options.run.clone() } else { trial.clone() } };
        results::begin_phase(if confirming { "confirming" } else { "trial" });
        let report = run::measure(target, &mut state, &plan)?;
        let met = options.met_by(&report, rate);
        if report.violations() > 0 || (met && confirming) || report.unusable == Some(run::UNREADABLE) {
            let kept = report.conclude()?;
            if kept {
                println!("capacity: {rate} searches/s");
                results::set("capacity", rate);
            }
            return Ok(kept);
        }
        if !met {
            std::thread::sleep(Duration::from_secs_f64(options.rest));
        }
        search.step(met);
    }
    bail!("even {LOWEST_RATE} searches/s miss the limits")
}

impl Options {
    fn met_by(&self, report: &Report, rate: f64) -> bool {
        let search_ms = report.searches.latency_ms(0.99);
        let edit_ms = report.edits.latency_ms(0.99);
        let failed = report.searches.failed_percent().max(report.edits.failed_percent());
        let fast = search_ms <= self.search_p99_ms && edit_ms <= self.edit_p99_ms;
        let met = fast && failed <= self.failed_percent && report.unusable.is_none();
        let verdict = if met { "met" } else { "missed" };
        println!("{rate} searches/s: search p99 {search_ms} ms, edit p99 {edit_ms} ms, {failed:.3}% failed: {verdict}");
        met
    }
}

struct Bisection {
    /// The rate to try next.
    rate: f64,
    passed: f64,
    missed: f64,
    /// Full runs begun.
    confirmations: i32,
    /// A trial that misses is run once more, lest a cold start or one hiccup cap the result.
    retried: bool,
}

impl Bisection {
    fn step(&mut self, met: bool) {
        self.retried = !met && !self.retried && self.confirmations == 0;
        if self.retried {
            return;
        }
        *(if met { &mut self.passed } else { &mut self.missed }) = self.rate;
        let next = if self.confirmations > 0 {
            self.confirmations += 1;
            self.rate / PRECISION.powi(self.confirmations - 1) // Ever larger steps down.
        } else if self.missed.is_infinite() {
            self.passed * RAMP
        } else if self.passed == 0.0 {
            self.missed / RAMP
        } else if self.missed > (self.passed * PRECISION).max(self.passed + 2.0) {
            (self.passed + self.missed) / 2.0
        } else {
            self.confirmations = 1;
            self.passed
        };
        self.rate = next.floor();
    }
}
