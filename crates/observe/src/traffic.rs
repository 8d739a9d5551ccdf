//! Counts a gateway's requests as they pass: a few atomic additions each, and no lock unless one fails.

use hyper::Method;
use prometheus::{Histogram, HistogramOpts, HistogramVec, IntCounterVec, IntGauge, IntGaugeVec, Opts, Registry};
use std::time::Instant;

const BUCKETS: [f64; 14] = [0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0];

/// A fixed list, so that no client can add to the series.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Endpoint {
    Search,
    Get,
    Bulk,
    Write,
    Other,
}

const NAMES: [&str; 5] = ["search", "get", "bulk", "write", "other"];

impl Endpoint {
    fn of(method: &Method, path: &str) -> Endpoint {
        let mut segments = path.split('/').skip_while(|segment| !segment.starts_with('_') || *segment == "_all");
        match (segments.next(), segments.next()) {
            (Some("_search" | "_count" | "_msearch"), None | Some("")) => Endpoint::Search,
            (Some("_bulk"), _) => Endpoint::Bulk,
            (Some("_mget" | "_source"), _) => Endpoint::Get,
            (Some("_doc"), _) if matches!(*method, Method::GET | Method::HEAD) => Endpoint::Get,
            (Some("_doc" | "_create" | "_update"), _) => Endpoint::Write,
            _ => Endpoint::Other,
        }
    }
}

/// The counts and latencies of this gateway's requests.
pub struct Traffic {
    pub(super) registry: Registry,
    /// By [`Endpoint`].
    meters: [(Histogram, IntGauge); NAMES.len()],
    failures: IntCounterVec,
}

impl Default for Traffic {
    fn default() -> Traffic {
        Traffic::register().expect("the metrics' names are valid and distinct")
    }
}

impl Traffic {
    fn register() -> prometheus::Result<Traffic> {
        let help = "From a request's head to its answer, whatever its status.";
        let options = HistogramOpts::new("epochal_request_duration_seconds", help).buckets(BUCKETS.into());
        let durations = HistogramVec::new(options, &["endpoint"])?;
        let options = Opts::new("epochal_requests_in_flight", "Requests that have arrived and have no answer yet.");
        let in_flight = IntGaugeVec::new(options, &["endpoint"])?;
        let options = Opts::new("epochal_request_failures_total", "Answers with a status of 400 or more.");
        let failures = IntCounterVec::new(options, &["endpoint", "status"])?;

        let registry = Registry::new();
        registry.register(Box::new(durations.clone()))?;
        registry.register(Box::new(in_flight.clone()))?;
        registry.register(Box::new(failures.clone()))?;
        // A series that begins with its first failure shows no increase, and these are the ones to alert on.
        for status in ["429", "500", "503", "504"] {
            NAMES.into_iter().for_each(|name| drop(failures.with_label_values(&[name, status])));
        }
        let meters = NAMES.map(|name| (durations.with_label_values(&[name]), in_flight.with_label_values(&[name])));
        Ok(Traffic { registry, meters, failures })
    }

    /// Begins to count and time one request.
    pub fn begin(&self, method: &Method, path: &str) -> Passage<'_> {
        let endpoint = Endpoint::of(method, path) as usize;
        self.meters[endpoint].1.inc();
        Passage { traffic: self, endpoint, began: Instant::now() }
    }
}

/// One request. It is in flight until this is dropped, which may be because its client has gone.
pub struct Passage<'a> {
    traffic: &'a Traffic,
    endpoint: usize,
    began: Instant,
}

impl Passage<'_> {
    pub fn end(self, status: hyper::StatusCode) {
        self.traffic.meters[self.endpoint].0.observe(self.began.elapsed().as_secs_f64());
        if status.as_u16() >= 400 {
            self.traffic.failures.with_label_values(&[NAMES[self.endpoint], status.as_str()]).inc();
        }
    }
}

impl Drop for Passage<'_> {
    fn drop(&mut self) {
        self.traffic.meters[self.endpoint].1.dec();
    }
}

#[test]
fn a_documents_id_does_not_pass_for_an_endpoint() {
    assert_eq!(Endpoint::of(&Method::POST, "/shop/_search"), Endpoint::Search);
    assert_eq!(Endpoint::of(&Method::PUT, "/shop/_doc/_search"), Endpoint::Write);
    assert_eq!(Endpoint::of(&Method::GET, "/shop/_doc/_bulk"), Endpoint::Get);
    assert_eq!(Endpoint::of(&Method::POST, "/shop/_search/point_in_time"), Endpoint::Other);
}
