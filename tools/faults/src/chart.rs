//! Draws latency over time as SVG: searches above edits, on a logarithmic scale, with the faults shaded.

use crate::judge::{Attempt, Kind, Span};
use referee::history::SECOND;
use referee::stats::percentile_ms;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Formatter};

const WIDTH: f64 = 960.0;
const LEFT: f64 = 70.0;
const RIGHT: f64 = WIDTH - 20.0;
const PANEL_HEIGHT: f64 = 180.0;
const PANEL_TOPS: [f64; 2] = [85.0, 305.0];
const BOTTOM: f64 = PANEL_TOPS[1] + PANEL_HEIGHT;
const GRID: [(f64, &str); 6] =
    [(0.1, "0.1 ms"), (1.0, "1 ms"), (10.0, "10 ms"), (100.0, "100 ms"), (1000.0, "1 s"), (10_000.0, "10 s")];
/// Requests that were due within this time share a point.
const BUCKET: u64 = SECOND / 10;
const MEDIAN: &str = "#1f5fa8";
const SLOWEST: &str = "#e08a1e";
const FAILED: &str = "#c62828";

pub struct Chart<'a> {
    pub title: &'a str,
    pub attempts: &'a [Attempt],
    pub spans: &'a [Span],
    pub end: u64,
}

impl fmt::Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let height = BOTTOM + 30.0;
        writeln!(f, r#"<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{height}""#)?;
        writeln!(f, r#" font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="white"/>"#)?;
        writeln!(f, r#"<text x="{LEFT}" y="22" font-size="16">{}</text>"#, self.title)?;
        writeln!(f, r#"<text x="{LEFT}" y="40">Through the gateways that were spared, for each 100 ms: the"#)?;
        writeln!(f, r#" <tspan fill="{MEDIAN}">median</tspan>, the <tspan fill="{SLOWEST}">slowest</tspan> and any"#)?;
        writeln!(
            f,
            r#" <tspan fill="{FAILED}">failures</tspan>. Faults are grey, and recovery is light grey.</text>"#
        )?;
        self.spans.iter().try_for_each(|span| self.shade(f, span))?;
        self.panel(f, Kind::Search, "searches", PANEL_TOPS[0])?;
        self.panel(f, Kind::Edit, "edits", PANEL_TOPS[1])?;
        let seconds = self.end / SECOND;
        for second in (0..=seconds).step_by((seconds as usize / 15).max(1)) {
            let (x, y) = (self.x(second * SECOND), BOTTOM + 18.0);
            writeln!(f, r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{second} s</text>"#)?;
        }
        writeln!(f, "</svg>")
    }
}

impl Chart<'_> {
    fn shade(&self, f: &mut Formatter<'_>, span: &Span) -> fmt::Result {
        let (left, top) = (self.x(span.from), PANEL_TOPS[0] - 20.0);
        for (until, colour) in [(span.to, "#f1f1f1"), (span.healed, "#dcdcdc")] {
            let (width, height) = ((self.x(until) - left).max(1.0), BOTTOM - top);
            writeln!(f, r#"<rect x="{left:.1}" y="{top}" width="{width:.1}" height="{height}" fill="{colour}"/>"#)?;
        }
        let (middle, y) = (self.x(span.from.midpoint(span.to)), top - 4.0);
        writeln!(f, r#"<text x="{middle:.1}" y="{y}" text-anchor="middle">{}</text>"#, span.label)
    }

    fn panel(&self, f: &mut Formatter<'_>, kind: Kind, name: &str, top: f64) -> fmt::Result {
        let (least, most) = (GRID[0].0, GRID[GRID.len() - 1].0);
        let y = |ms: f64| top + PANEL_HEIGHT * (most / ms.clamp(least, most)).log10() / (most / least).log10();
        writeln!(f, r#"<text x="{LEFT}" y="{}" font-weight="bold">{name}</text>"#, top - 6.0)?;
        for (ms, label) in GRID {
            writeln!(f, r#"<path d="M{LEFT} {:.1}H{RIGHT}" stroke="gray" stroke-width="0.3"/>"#, y(ms))?;
            writeln!(f, r#"<text x="{}" y="{:.1}" text-anchor="end">{label}</text>"#, LEFT - 6.0, y(ms) + 4.0)?;
        }

        let (mut latencies, mut failures) = (BTreeMap::<u64, Vec<u64>>::new(), BTreeSet::new());
        for attempt in self.attempts.iter().filter(|attempt| attempt.kind == kind && attempt.trip.due < self.end) {
            let bucket = attempt.trip.due / BUCKET * BUCKET;
            match attempt.failure {
                None => latencies.entry(bucket).or_default().push(attempt.latency()),
                Some(_) => drop(failures.insert(bucket)),
            }
        }
        latencies.values_mut().for_each(|latencies| latencies.sort_unstable());
        for (share, colour) in [(1.0, SLOWEST), (0.5, MEDIAN)] {
            write!(f, r#"<path fill="none" stroke="{colour}" stroke-linejoin="round" d=""#)?;
            for (&bucket, sorted) in &latencies {
                // The line breaks where nothing was answered.
                let continues = bucket.checked_sub(BUCKET).is_some_and(|previous| latencies.contains_key(&previous));
                let command = if continues { 'L' } else { 'M' };
                write!(f, "{command}{:.1} {:.1}", self.x(bucket), y(percentile_ms(sorted, share)))?;
            }
            writeln!(f, r#""/>"#)?;
        }
        let mut marks = failures.into_iter().map(|bucket| self.x(bucket));
        marks.try_for_each(|x| writeln!(f, r#"<circle cx="{x:.1}" cy="{top}" r="2.5" fill="{FAILED}"/>"#))
    }

    fn x(&self, time: u64) -> f64 {
        LEFT + (RIGHT - LEFT) * time as f64 / self.end.max(1) as f64
    }
}
