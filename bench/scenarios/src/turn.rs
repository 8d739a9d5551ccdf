//! One system's turn in a comparison: a warm-up, short trials from a guess, confirming runs, and two lighter loads.
//!
//! Unlike the referee's `capacity` it keeps to a time, tries no rate twice in one stage, and records every measurement
//! with the share of CPU that a virtual machine's host withheld meanwhile.

use crate::curve::{self, Step};
use crate::stage::Stage;
use anyhow::{Context, Result, ensure};
use referee::run;
use referee::target::positive;
use std::fs;
use std::io::Write;
use std::time::{Duration, Instant};

const TRIAL_SECONDS: f64 = 10.0;
/// Unmeasured seconds before each measurement, in which its connections open.
const LEAD_SECONDS: f64 = 2.0;
const MAX_TRIES: usize = 5;
const HEADING: &str = "\
| System | Kind | Searches a second | Search p50 / p99 / p99.9 | Edit p50 / p99 | Failed, % | Stolen, % | Limits |
| --- | --- | --: | --- | --- | --: | --: | --- |
";

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The system's name in the table and the plot
    #[arg(long)]
    label: String,
    /// A guess at the capacity, in searches a second
    #[arg(long, value_parser = positive)]
    rate: f64,
    /// Seconds of traffic before the first trial
    #[arg(long, default_value = "30", value_parser = positive)]
    warmup: f64,
    /// Of each confirming run
    #[arg(long, default_value = "60", value_parser = positive)]
    seconds: f64,
    /// Seconds for the whole turn. It takes longer only while no rate is confirmed
    #[arg(long, default_value = "600", value_parser = positive)]
    within: f64,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    results::set("label", options.label.as_str());
    let lighter_loads = 2.0 * (LEAD_SECONDS + TRIAL_SECONDS);
    let deadline = Instant::now() + Duration::from_secs_f64((options.within - lighter_loads).max(0.0));
    let mut turn = Turn { stage, label: &options.label, steps: Vec::new() };
    // Gently at first: a JVM that has compiled nothing yet falls behind, and stays there.
    turn.brief("warm-up", options.rate * 0.4, options.warmup / 3.0)?;
    turn.brief("warm-up", options.rate * 0.8, options.warmup * 2.0 / 3.0)?;
    turn.steps.clear();

    let mut trials = Bracket::new(options.rate, 1.2);
    for _ in 0..MAX_TRIES {
        trials.record(turn.brief("trial", trials.next, TRIAL_SECONDS)?);
        if trials.is_within(1.1) {
            break;
        }
    }

    let mut confirmed = Bracket::new(trials.met.unwrap_or(trials.next), 1.07);
    for _ in 0..MAX_TRIES {
        let began = Instant::now();
        confirmed.record(turn.measure("confirming", turn.stage.traffic(confirmed.next, options.seconds)?)?);
        let no_time_for_another = Instant::now() + began.elapsed() > deadline;
        if confirmed.is_within(1.04) || (confirmed.met.is_some() && no_time_for_another) {
            break;
        }
    }

    if let Some(capacity) = confirmed.met {
        results::set("capacity", capacity);
        turn.brief("a half", capacity / 2.0, TRIAL_SECONDS)?;
        turn.brief("a tenth", capacity / 10.0, TRIAL_SECONDS)?;
        let missed = confirmed.missed.map_or("none".into(), |rate| rate.to_string());
        println!("capacity: {capacity} searches/s; the next that missed: {missed}");
    }
    let Turn { mut steps, .. } = turn;
    stage.verdicts.expect(confirmed.met.is_some(), "a rate is confirmed");
    steps.sort_by(|a, b| a.rate.total_cmp(&b.rate));
    curve::add(stage, &options.label, steps)
}

struct Turn<'a> {
    stage: &'a mut Stage,
    label: &'a str,
    steps: Vec<Step>,
}

impl Turn<'_> {
    /// Without the oracle and the reading back, which take longer than the traffic. The other checks remain.
    fn brief(&mut self, kind: &str, rate: f64, seconds: f64) -> Result<bool> {
        self.measure(kind, run::Options { check: 0, read_back: 0, ..self.stage.traffic(rate.ceil(), seconds)? })
    }

    /// Whether the limits were met.
    fn measure(&mut self, kind: &str, traffic: run::Options) -> Result<bool> {
        let traffic = run::Options { warmup: LEAD_SECONDS, ..traffic };
        println!("{kind} at {} searches/s", traffic.rate);
        results::begin_phase(kind);
        let before = CpuTicks::read()?;
        let span = Duration::from_micros(traffic.end());
        // Read when the traffic ends, and not after the checks.
        let after = std::thread::spawn(move || {
            std::thread::sleep(span);
            CpuTicks::read()
        });
        let report = self.stage.measure(&traffic)?;
        let stolen = after.join().expect("it does not panic")?.stolen_percent_since(&before);
        let sound = report.conclude().inspect_err(|error| eprintln!("bench: {error:#}")).unwrap_or(false);
        ensure!(report.unusable != Some(run::UNREADABLE), run::UNREADABLE);
        let kept = report.violations() == 0;
        self.stage.verdicts.expect(kept, "no promise is broken");

        let step = Step::of(traffic.rate, &[report.searches, report.edits]);
        let met = sound && step.within_limits;
        let verdict = match (kept, met) {
            (false, _) => "BROKEN",
            (true, true) => "met",
            (true, false) => "missed",
        };
        let path = self.stage.path("trials.md");
        let heading = if path.exists() { "" } else { HEADING };
        let mut table = fs::File::options().create(true).append(true).open(path)?;
        writeln!(table, "{heading}| {} | {kind} | {step} | {stolen:.1} | {verdict} |", self.label)?;
        self.steps.push(step);
        Ok(met)
    }
}

/// Takes ever longer steps until one rate has met the limits and another missed them, and then halves the gap.
struct Bracket {
    next: f64,
    step: f64,
    met: Option<f64>,
    missed: Option<f64>,
}

impl Bracket {
    /// No step is longer, so that one more try brings the bracket within a tenth.
    const MAX_STEP: f64 = 1.2;

    fn new(first: f64, step: f64) -> Bracket {
        Bracket { next: first.ceil(), step, met: None, missed: None }
    }

    fn record(&mut self, met: bool) {
        *(if met { &mut self.met } else { &mut self.missed }) = Some(self.next);
        let next = match self.met.zip(self.missed) {
            Some((low, high)) => (low * high).sqrt(),
            None if met => self.next * self.step,
            None => self.next / self.step,
        };
        self.next = next.round().max(1.0);
        self.step = self.step.powi(2).min(Self::MAX_STEP);
    }

    fn is_within(&self, ratio: f64) -> bool {
        self.met.zip(self.missed).is_some_and(|(low, high)| high <= (low * ratio).max(low + 1.0))
    }
}

/// Of all cores, since the machine started.
struct CpuTicks {
    all: u64,
    stolen: u64,
}

impl CpuTicks {
    fn read() -> Result<CpuTicks> {
        let text = fs::read_to_string("/proc/stat")?;
        // Steal is the eighth. The guests' ticks that follow it are counted in the first two as well.
        let ticks: Vec<u64> = text.split_whitespace().skip(1).take(8).map(str::parse).collect::<Result<_, _>>()?;
        Ok(CpuTicks { all: ticks.iter().sum(), stolen: *ticks.get(7).context("/proc/stat has no steal")? })
    }

    fn stolen_percent_since(&self, before: &CpuTicks) -> f64 {
        100.0 * self.stolen.saturating_sub(before.stolen) as f64 / self.all.saturating_sub(before.all).max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::Bracket;

    #[test]
    fn five_trials_bracket_a_capacity_far_from_the_guess() {
        for capacity in (10_000..29_000).step_by(250).map(f64::from) {
            let mut bracket = Bracket::new(17_000.0, 1.2);
            (0..super::MAX_TRIES).for_each(|_| bracket.record(bracket.next <= capacity));
            assert!(bracket.is_within(1.1), "{capacity}");
            assert!((bracket.met.unwrap()..bracket.missed.unwrap()).contains(&capacity));
        }
    }
}
