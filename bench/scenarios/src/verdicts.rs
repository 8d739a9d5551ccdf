//! The limits of docs/performance.md, and the count of what a scenario missed.

use faults::judge::{EDIT_P99_MS, SEARCH_P99_MS, SEARCH_P999_MS};
use referee::history::{History, SECOND};
use referee::stats::Stats;
use std::fmt::Display;
use std::ops::Range;

const FAILED_PERCENT: f64 = 0.01;

#[derive(Default)]
pub struct Verdicts {
    missed: usize,
    lines: Vec<String>,
}

impl Verdicts {
    pub fn expect(&mut self, holds: bool, what: impl Display) {
        let line = format!("{:6} {what}", if holds { "ok" } else { "MISSED" });
        println!("{line}");
        results::note(&line);
        self.lines.push(line);
        self.missed += usize::from(!holds);
    }

    /// The limits hold in each part of `span`, cut into equal parts of at most `longest`.
    pub fn limits(&mut self, history: &History, span: Range<u64>, longest: u64) {
        let length = span.end - span.start;
        let step = length.div_ceil(length.div_ceil(longest));
        for (both, from) in Stats::of(history, span.clone(), step).iter().zip(span.step_by(step as usize)) {
            let [searches, edits] = both;
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| searches.latency_ms(share));
            let [edit_p50, edit_p99] = [0.5, 0.99].map(|share| edits.latency_ms(share));
            let failed = failed_percent(both);
            let to = (from + step) / SECOND;
            let from = from / SECOND;
            let figures = format!(
                "{from} to {to} s: search p50 {p50}, p99 {p99}, p99.9 {p999} ms; \
                 edit p50 {edit_p50}, p99 {edit_p99} ms; {failed:.3}% failed"
            );
            self.expect(within_limits(both), figures);
        }
    }

    /// Prints them all again, together.
    pub fn repeat(&self) {
        println!("in all:");
        self.lines.iter().for_each(|line| println!("  {line}"));
    }

    pub fn missed(&self) -> usize {
        self.missed
    }
}

pub fn within_limits(both @ [searches, edits]: &[Stats; 2]) -> bool {
    searches.latency_ms(0.99) <= SEARCH_P99_MS
        && searches.latency_ms(0.999) <= SEARCH_P999_MS
        && edits.latency_ms(0.99) <= EDIT_P99_MS
        && failed_percent(both) <= FAILED_PERCENT
}

/// Of searches or of edits, whichever is worse.
pub fn failed_percent([searches, edits]: &[Stats; 2]) -> f64 {
    searches.failed_percent().max(edits.failed_percent())
}
