//! Most of the capacity, then a multiple of it, then as before.

use crate::stage::{Recording, Stage, WARMUP};
use crate::timeline;
use crate::verdicts::within_limits;
use anyhow::Result;
use faults::plot::{BLUE, GREEN, Line, ORANGE};
use referee::history::{Failure, History, SECOND, Trip};
use referee::run::{Surge, micros};
use referee::stats::Stats;
use referee::target::positive;
use std::ops::Range;

const BEFORE: u64 = 10;
const AFTER: u64 = 40;
/// Of the capacity: the rate before and after, and the least that must be completed in the surge.
const SHARE: f64 = 0.7;
const MAX_RECOVERY_SECONDS: usize = 10;
/// One good second is not yet a recovery.
const CALM_SECONDS: usize = 5;
/// With less of it sent in time, the cluster has not seen the surge that was asked for.
const MIN_SENT: f64 = 0.98;
/// Of each kind. A client is a thread, and Linux's usual limit on mappings allows about 16,000 of those.
const CLIENTS: usize = 6000;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// The cluster's capacity, in searches a second. Before and after the surge it gets 70% of this
    #[arg(long, value_parser = positive)]
    capacity: f64,
    /// The surge, as a multiple of the capacity
    #[arg(long, default_value = "3", value_parser = positive)]
    times: f64,
    /// How long the surge lasts
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
}

pub fn run(stage: &mut Stage, options: &Options) -> Result<()> {
    let cluster = stage.cluster()?;
    let from = micros(WARMUP) + BEFORE * SECOND;
    let span = from..from + options.seconds * SECOND;
    let mut traffic = stage.traffic((options.capacity * SHARE).ceil(), (BEFORE + options.seconds + AFTER) as f64)?;
    traffic.surge = Some(Surge { span: span.clone(), factor: options.times * options.capacity / traffic.rate });
    traffic.clients = Some(((options.capacity * options.times) as usize).clamp(64, CLIENTS));
    let Recording { history, .. } = stage.record(&traffic, None)?;

    let mut plot = timeline::plot(stage.title("Surge", traffic.rate), &history, "surge", span.clone());
    let edit_capacity = options.capacity * stage.target.market.workload.edits.per_search;
    let verdicts = &mut stage.verdicts;
    verdicts.limits(&history, micros(WARMUP)..from, from);
    for (name, flow, capacity) in
        [("searches", Flow::searches(&history), options.capacity), ("edits", Flow::edits(&history), edit_capacity)]
    {
        let [due, sent, completed] = [&flow.due, &flow.sent, &flow.completed].map(|counts| mean(counts, &span));
        verdicts.expect(sent >= MIN_SENT * due, format!("{sent:.0} {name}/s were sent, of {due:.0} due"));
        let percent = 100.0 * completed / capacity;
        let what = format!("{completed:.0} {name}/s were completed: {percent:.0}% of capacity");
        verdicts.expect(completed > SHARE * capacity, what);
        plot.panels.push(timeline::amounts(&format!("{name} a second"), "", flow.lines()));
    }
    let refused = history.writes().filter(|write| write.failure() == Some(Failure::Status(429))).count();
    println!("{refused} edits got 429; the referee's \"nothing resurrected\" above says whether any appeared");
    verdicts.expect(cluster.dead().is_empty(), format!("nodes that died: {:?}", cluster.dead()));
    match recovery_seconds(&history, span.end) {
        Some(after) => verdicts.expect(after <= MAX_RECOVERY_SECONDS, format!("the limits returned after {after} s")),
        None => verdicts.expect(false, format!("the limits did not return within {AFTER} s")),
    }
    stage.save("surge.svg", plot)
}

/// How long after `from` the limits hold for some seconds running, and over all the rest of the run.
fn recovery_seconds(history: &History, from: u64) -> Option<usize> {
    let met: Vec<bool> = Stats::of(history, from..history.end, SECOND).iter().map(within_limits).collect();
    let lasts =
        |after: usize| within_limits(&Stats::of(history, from + after as u64 * SECOND..history.end, history.end)[0]);
    met.windows(CALM_SECONDS).enumerate().position(|(after, calm)| calm.iter().all(|&met| met) && lasts(after))
}

/// Operations in each second, counted when each thing happened, so that lateness shows as a shortfall.
struct Flow {
    due: Vec<u64>,
    sent: Vec<u64>,
    completed: Vec<u64>,
}

impl Flow {
    fn searches(history: &History) -> Flow {
        let mut flow = Flow::new(history);
        history.reads.iter().for_each(|read| flow.add(&read.trip, read.result.err()));
        flow
    }

    fn edits(history: &History) -> Flow {
        let mut flow = Flow::new(history);
        for bulk in &history.bulks {
            bulk.writes.iter().for_each(|write| flow.add(&bulk.trip, write.failure()));
            (0..bulk.dropped).for_each(|_| flow.add(&bulk.trip, Some(Failure::Backlog)));
        }
        flow
    }

    fn new(history: &History) -> Flow {
        let zeros = vec![0; (history.end / SECOND) as usize];
        Flow { due: zeros.clone(), sent: zeros.clone(), completed: zeros }
    }

    fn add(&mut self, trip: &Trip, failure: Option<Failure>) {
        let sent = !matches!(failure, Some(Failure::Backlog | Failure::Connect));
        for (counts, time, happened) in [
            (&mut self.due, trip.due, true),
            (&mut self.sent, trip.sent, sent),
            (&mut self.completed, trip.done, failure.is_none()),
        ] {
            if let Some(count) = counts.get_mut((time / SECOND) as usize) {
                *count += u64::from(happened);
            }
        }
    }

    fn lines(&self) -> Vec<Line> {
        let line = |(name, counts, colour): (&str, &Vec<u64>, _)| {
            let points = counts.iter().enumerate().map(|(second, &count)| (second as f64 + 0.5, count as f64));
            Line { name: name.into(), colour, points: points.collect() }
        };
        [("due", &self.due, ORANGE), ("sent", &self.sent, BLUE), ("completed", &self.completed, GREEN)].map(line).into()
    }
}

fn mean(counts: &[u64], span: &Range<u64>) -> f64 {
    let counts = &counts[(span.start / SECOND) as usize..(span.end / SECOND) as usize];
    counts.iter().sum::<u64>() as f64 / counts.len() as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use referee::history::{Ask, Read, Snapshot};

    /// A hundred searches a second for 30 s, answered at once unless spoilt.
    fn history(spoil: impl Fn(&mut Read)) -> History {
        let read = |due| {
            let trip = Trip { node: 0, due, sent: due, done: due + 1, scheduled: true };
            Read { trip, session: 0, ask: Ask::Fresh, result: Ok(Snapshot { epoch: 1, stale: false }) }
        };
        let mut reads: Vec<Read> = (0..3000).map(|n| read(n * SECOND / 100)).collect();
        reads.iter_mut().for_each(spoil);
        History { reads, end: 30 * SECOND, ..History::default() }
    }

    #[test]
    fn a_relapse_is_no_recovery() {
        let refusing = |seconds: &[u64]| {
            history(|read| {
                if seconds.contains(&(read.trip.due / SECOND)) {
                    read.result = Err(Failure::Status(429));
                }
            })
        };
        assert_eq!(recovery_seconds(&refusing(&[4, 5, 6]), 5 * SECOND), Some(2));
        assert_eq!(recovery_seconds(&refusing(&[5, 20]), 5 * SECOND), Some(16));
        assert_eq!(recovery_seconds(&refusing(&[28]), 5 * SECOND), None);
    }

    #[test]
    fn what_is_sent_late_does_not_count_for_the_surge() {
        let flow =
            Flow::searches(&history(|read| (read.trip.sent, read.trip.done) = (2 * read.trip.due, 2 * read.trip.done)));
        assert_eq!(
            [&flow.due, &flow.sent, &flow.completed].map(|counts| mean(counts, &(0..10 * SECOND))),
            [100.0, 50.0, 50.0]
        );
    }
}
