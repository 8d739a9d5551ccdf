//! The panels that show a run over time.

use faults::chart::seconds;
use faults::plot::{Axis, BLUE, GREY, Line, ORANGE, Panel, Plot, Shade};
use referee::history::{History, SECOND};
use referee::stats::Stats;
use std::ops::Range;

/// About as many points as a plot has room for.
const POINTS: u64 = 360;

/// The latency of searches and of edits, with one span of time shaded.
pub fn plot(title: String, history: &History, label: &str, shaded: Range<u64>) -> Plot {
    let step = (history.end / SECOND / POINTS).max(1) * SECOND;
    let spans = Stats::of(history, 0..history.end, step);
    let panel = |kind: usize, name: &str| {
        let timed = || spans.iter().zip(0..).map(|(both, n)| (seconds(n * step + step / 2), &both[kind]));
        let line = |(name, share, colour): (&str, f64, _)| {
            let answered = timed().filter(|(_, stats)| stats.succeeded > 0);
            Line {
                name: name.into(),
                colour,
                points: answered.map(|(x, stats)| (x, stats.latency_ms(share))).collect(),
            }
        };
        Panel {
            name: name.into(),
            y: Axis::latency(),
            lines: [("p99", 0.99, ORANGE), ("median", 0.5, BLUE)].map(line).into(),
            failures: timed().filter(|(_, stats)| stats.failed() > 0).map(|(x, _)| x).collect(),
        }
    };
    Plot {
        title,
        caption: format!("Latency is of the requests that were due in each {} s. Failures are red.", step / SECOND),
        x: Axis::linear(seconds(history.end), " s"),
        shades: vec![Shade { label: label.into(), from: seconds(shaded.start), to: seconds(shaded.end), colour: GREY }],
        panels: vec![panel(0, "searches"), panel(1, "edits")],
    }
}

/// A panel that reaches from zero to just above its lines.
pub fn amounts(name: &str, unit: &str, lines: Vec<Line>) -> Panel {
    let most = lines.iter().flat_map(|line| &line.points).map(|point| point.1).fold(0.0, f64::max);
    Panel { name: name.into(), y: Axis::linear(most * 1.1, unit), lines, failures: Vec::new() }
}
