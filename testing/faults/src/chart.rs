//! Latency over time: searches above edits, on a logarithmic scale, with the faults shaded.

use crate::judge::{Attempt, Kind, Span};
use crate::plot::{Axis, BLUE, GREY, LIGHT_GREY, Line, ORANGE, Panel, Plot, Shade};
use referee::history::SECOND;
use referee::stats::percentile_ms;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Formatter};

/// Requests that were due within this time share a point.
const BUCKET: u64 = SECOND / 10;
const CAPTION: &str = "Through the gateways that were spared, for each 100 ms. \
                       Failures are red, faults are grey, and recovery is light grey.";

pub struct Chart<'a> {
    pub title: &'a str,
    pub attempts: &'a [Attempt],
    pub spans: &'a [Span],
    pub end: u64,
}

impl fmt::Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let shades = self.spans.iter().flat_map(|span| {
            [(span.label.clone(), span.to, LIGHT_GREY), (String::new(), span.healed, GREY)]
                .map(|(label, to, colour)| Shade { label, from: seconds(span.from), to: seconds(to), colour })
        });
        let plot = Plot {
            title: self.title.into(),
            caption: CAPTION.into(),
            x: Axis::linear(seconds(self.end), " s"),
            shades: shades.collect(),
            panels: vec![self.panel(Kind::Search, "searches"), self.panel(Kind::Edit, "edits")],
        };
        plot.fmt(f)
    }
}

impl Chart<'_> {
    fn panel(&self, kind: Kind, name: &str) -> Panel {
        let mut latencies = BTreeMap::<u64, Vec<u64>>::new();
        let mut failures = BTreeSet::new();
        for attempt in self.attempts.iter().filter(|attempt| attempt.kind == kind && attempt.trip.due < self.end) {
            let bucket = attempt.trip.due / BUCKET * BUCKET;
            match attempt.failure {
                None => latencies.entry(bucket).or_default().push(attempt.latency()),
                Some(_) => drop(failures.insert(bucket)),
            }
        }
        latencies.values_mut().for_each(|latencies| latencies.sort_unstable());
        let buckets = Vec::from_iter(latencies);
        let mut lines = Vec::new();
        for (name, share, colour) in [("slowest", 1.0, ORANGE), ("median", 0.5, BLUE)] {
            // The line breaks where nothing was answered.
            for stretch in buckets.chunk_by(|a, b| a.0 + BUCKET == b.0) {
                let points = stretch.iter().map(|(bucket, sorted)| (seconds(*bucket), percentile_ms(sorted, share)));
                lines.push(Line { name: name.into(), colour, points: points.collect() });
            }
        }
        Panel { name: name.into(), y: Axis::latency(), lines, failures: failures.into_iter().map(seconds).collect() }
    }
}

pub fn seconds(time: u64) -> f64 {
    time as f64 / SECOND as f64
}
