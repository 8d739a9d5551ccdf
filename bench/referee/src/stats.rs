//! Rates and latencies. Latency counts from the time that an operation was due.

use crate::history::{Ask, Failure, History, SECOND, Trip, Write};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

/// The searches, or the edits, that were due in a span of time.
#[derive(Default)]
pub struct Stats {
    span: Range<u64>,
    pub succeeded: u64,
    failures: BTreeMap<Failure, u64>,
    /// One for each request that was answered, sorted.
    latencies: Vec<u64>,
    /// How long after its due time each request was sent, sorted.
    delays: Vec<u64>,
    answer_times: Vec<u64>,
}

impl Stats {
    /// Searches and edits for each consecutive span of `step` in `window`.
    pub fn of(history: &History, window: Range<u64>, step: u64) -> Vec<[Stats; 2]> {
        let new = |start| [(); 2].map(|_| Stats { span: start..window.end.min(start + step), ..Stats::default() });
        let mut spans: Vec<_> = window.clone().step_by(step as usize).map(new).collect();
        let place = |trip: &Trip| {
            (trip.scheduled && window.contains(&trip.due)).then(|| ((trip.due - window.start) / step) as usize)
        };
        for read in &history.reads {
            if let Some(place) = place(&read.trip) {
                spans[place][0].add(&read.trip, std::iter::once(read.result.err()));
            }
        }
        for bulk in &history.bulks {
            if let Some(place) = place(&bulk.trip) {
                spans[place][1].add(&bulk.trip, bulk.failures());
            }
        }
        for stats in spans.iter_mut().flatten() {
            stats.latencies.sort_unstable();
            stats.delays.sort_unstable();
            stats.answer_times.sort_unstable();
        }
        spans
    }

    fn add(&mut self, trip: &Trip, failures: impl Iterator<Item = Option<Failure>>) {
        let before = self.succeeded;
        for failure in failures {
            *failure.map_or(&mut self.succeeded, |failure| self.failures.entry(failure).or_default()) += 1;
        }
        self.delays.push(trip.sent.saturating_sub(trip.due));
        if self.succeeded > before {
            self.latencies.push(trip.done.saturating_sub(trip.due));
            self.answer_times.push(trip.done);
        }
    }

    pub fn failed(&self) -> u64 {
        self.failures.values().sum()
    }

    pub fn failed_percent(&self) -> f64 {
        100.0 * self.failed() as f64 / (self.failed() + self.succeeded).max(1) as f64
    }

    pub fn latency_ms(&self, share: f64) -> f64 {
        percentile_ms(&self.latencies, share)
    }

    fn per_second(&self) -> u64 {
        (self.succeeded as f64 * SECOND as f64 / (self.span.end - self.span.start) as f64).round() as u64
    }

    /// The longest time without any answer. The edges of the span count as answers.
    fn longest_gap_ms(&self) -> u64 {
        let times = self.answer_times.iter().chain([&self.span.end]);
        let gaps = times.scan(self.span.start, |last, &time| Some(time.saturating_sub(std::mem::replace(last, time))));
        gaps.max().unwrap_or(0) / 1000
    }

    pub fn summary(&self) -> Value {
        json!({"per_s": self.per_second(), "failed": self.failed(), "p50_ms": self.latency_ms(0.5),
               "p99_ms": self.latency_ms(0.99), "p999_ms": self.latency_ms(0.999), "gap_ms": self.longest_gap_ms()})
    }
}

pub fn percentile_ms(sorted: &[u64], share: f64) -> f64 {
    let place = ((sorted.len() as f64 * share).ceil() as usize).saturating_sub(1);
    sorted.get(place).map_or(0.0, |&micros| (micros as f64 / 10.0).round() / 100.0)
}

impl fmt::Display for Stats {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|share| self.latency_ms(share));
        writeln!(f, "{}/s; latency p50 {p50}, p99 {p99}, p99.9 {p999}, max {max} ms", self.per_second())?;
        write!(
            f,
            "  longest gap {} ms; p99 wait for a client {} ms",
            self.longest_gap_ms(),
            percentile_ms(&self.delays, 0.99)
        )?;
        write!(f, "; {} failed ({:.3}%)", self.failed(), self.failed_percent())?;
        self.failures.iter().try_for_each(|(failure, count)| write!(f, ", {failure}: {count}"))
    }
}

/// CSV with a row for each second, by the time that operations were due.
pub fn timeline(history: &History) -> String {
    let mut csv = "second,searches,searches_failed,search_p50_ms,search_p99_ms,search_max_ms,\
                   edits,edits_failed,edit_p50_ms,edit_p99_ms,edit_max_ms\n"
        .to_string();
    for (second, both) in Stats::of(history, 0..history.end, SECOND).into_iter().enumerate() {
        let cells = both.map(|stats| {
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|share| stats.latency_ms(share));
            format!("{},{},{p50},{p99},{max}", stats.succeeded, stats.failed())
        });
        csv += &format!("{second},{}\n", cells.join(","));
    }
    csv
}

/// CSV with a row for each request, probes included. `url` is the place in `--urls`.
pub fn requests(history: &History) -> String {
    let mut csv = "kind,url,scheduled,due_us,sent_us,done_us,outcome\n".to_string();
    let mut row = |kind: &str, trip: Trip, failure: Option<Failure>, success: &str| {
        let Trip { node, scheduled, due, sent, done } = trip;
        let outcome = failure.map_or(success.to_string(), |failure| failure.to_string());
        csv += &format!("{kind},{node},{scheduled},{due},{sent},{done},{outcome}\n");
    };
    for read in &history.reads {
        let kind = if matches!(read.ask, Ask::Pinned(_)) { "pinned" } else { "search" };
        let stale = read.result.is_ok_and(|snapshot| snapshot.stale);
        row(kind, read.trip, read.result.err(), if stale { "stale" } else { "ok" });
    }
    for bulk in &history.bulks {
        let dropped = (bulk.dropped > 0).then_some(Failure::Backlog);
        row("edit", bulk.trip, dropped.or(bulk.writes.iter().find_map(Write::failure)), "ok");
    }
    csv
}
