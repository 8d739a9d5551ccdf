//! Latencies in a form that several referees can add up, written while the traffic runs.
//!
//! The file has a line of JSON for each second, kind of operation and gateway. Answers that come late make further
//! lines for their second, so a reader adds up all that it finds.

use crate::history::{Failure, SECOND, Trip};
use crate::http::Node;
use serde::Serialize;
use serde_json::json;
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Mutex;

pub struct Histograms {
    gateways: Vec<String>,
    unwritten: Mutex<BTreeMap<Key, Counts>>,
}

/// The second in which some operations were due, their kind, and the node that they went to, if they were sent.
type Key = (u64, &'static str, Option<usize>);

#[derive(Default, Serialize)]
struct Counts {
    succeeded: u64,
    failures: BTreeMap<String, u64>,
    /// Requests that were answered, by their latency.
    latency_ms: BTreeMap<u64, u64>,
}

impl Histograms {
    pub fn new(nodes: &[Node]) -> Histograms {
        Histograms { gateways: nodes.iter().map(|node| node.host.clone()).collect(), unwritten: Mutex::default() }
    }

    /// Counts a request, given how each of its operations failed, if it did.
    pub fn add(
        &self,
        kind: &'static str,
        node: Option<usize>,
        trip: &Trip,
        failures: impl Iterator<Item = Option<Failure>>,
    ) {
        let mut unwritten = self.unwritten.lock().unwrap();
        let counts = unwritten.entry((trip.due / SECOND, kind, node)).or_default();
        let before = counts.succeeded;
        for failure in failures {
            match failure {
                Some(failure) => *counts.failures.entry(failure.to_string()).or_default() += 1,
                None => counts.succeeded += 1,
            }
        }
        if counts.succeeded > before {
            *counts.latency_ms.entry(bucket_ms(trip.done.saturating_sub(trip.due))).or_default() += 1;
        }
    }

    /// Writes and forgets the seconds before `end`. The traffic began in the Unix second `origin`.
    pub fn write_until(&self, end: u64, origin: u64, file: &mut impl Write) -> io::Result<()> {
        let complete = {
            let mut unwritten = self.unwritten.lock().unwrap();
            let later = unwritten.split_off(&(end, "", None));
            std::mem::replace(&mut *unwritten, later)
        };
        let line = |((second, kind, node), counts): (Key, Counts)| {
            let gateway = node.map(|node| &self.gateways[node]);
            let time = origin.saturating_add(second);
            format!("{}\n", json!({"time": time, "kind": kind, "gateway": gateway, "counts": counts}))
        };
        file.write_all(complete.into_iter().map(line).collect::<String>().as_bytes())
    }
}

/// Rounds up to two digits, so that a percentile is within a round limit exactly if its bucket is.
fn bucket_ms(micros: u64) -> u64 {
    let ms = micros.div_ceil(1000).max(1);
    ms.next_multiple_of(10u64.pow(ms.ilog10().saturating_sub(1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_never_flatter_a_latency() {
        assert_eq!([0, 50_000, 50_001, 250_000, 250_001].map(bucket_ms), [1, 50, 51, 250, 260]);
    }

    #[test]
    fn each_operation_is_written_once_under_the_second_when_it_was_due() {
        let histograms = Histograms::new(&[Node::new("http://127.0.0.1:9200").unwrap()]);
        let trip = |due, done| Trip { due, done, ..Trip::default() };
        histograms.add(
            "edit",
            Some(0),
            &trip(SECOND - 1000, SECOND + 6000),
            [None, None, Some(Failure::Timeout)].into_iter(),
        );
        histograms.add("edit", Some(0), &trip(SECOND, 2 * SECOND), [None].into_iter());
        let mut file = Vec::new();
        histograms.write_until(1, 100, &mut file).unwrap();
        histograms.write_until(1, 100, &mut file).unwrap();
        let counts = json!({"succeeded": 2, "failures": {"timeout": 1}, "latency_ms": {"7": 1}});
        let written: serde_json::Value = serde_json::from_slice(&file).unwrap();
        assert_eq!(written, json!({"time": 100, "kind": "edit", "gateway": "127.0.0.1:9200", "counts": counts}));
    }
}
