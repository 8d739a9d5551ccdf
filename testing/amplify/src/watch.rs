//! Watches a cluster while it is being sent cases: its nodes' memory, its watermark, and how another client fares.

use crate::Limits;
use anyhow::Result;
use harness::launched::Cluster;
use parking_lot::Mutex;
use referee::http::{Node, Request};
use rustix::process::Signal;
use serde::Deserialize;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{Scope, sleep};
use std::time::{Duration, Instant};

/// A node can take some tens of megabytes more in this time.
const LOOK_EVERY: Duration = Duration::from_millis(10);
const BYSTANDER_PAUSE: Duration = Duration::from_millis(50);
const BYSTANDER_PATIENCE: Duration = Duration::from_secs(30);

pub struct Watch<'a> {
    cluster: &'a Cluster,
    limits: Limits,
    is_over: AtomicBool,
    pause: Mutex<Duration>,
    seen: Mutex<Seen>,
}

struct Seen {
    /// The first thing that went wrong.
    finding: Option<String>,
    watermark: u64,
    watermark_rose: Instant,
    /// When the bystander last had each of its requests through each gateway done.
    served: Vec<(String, Instant)>,
    peaks: Peaks,
}

/// The worst that was seen.
#[derive(Clone, Copy, Default)]
pub struct Peaks {
    pub memory_bytes: u64,
    pub standstill: Duration,
}

/// Ends the watch when it is dropped.
pub struct Watching<'a>(&'a AtomicBool);

impl Drop for Watching<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// What the bystander searches and writes.
pub fn bystanders_write() -> Request {
    Request::new("PUT", "/bystander/_doc/1?timeout=20s", r#"{"title":"oak table"}"#)
}

impl<'a> Watch<'a> {
    pub fn new(cluster: &'a Cluster, limits: Limits) -> Watch<'a> {
        let seen = Seen {
            finding: None,
            watermark: 0,
            watermark_rose: Instant::now(),
            served: Vec::new(),
            peaks: Peaks::default(),
        };
        Watch {
            cluster,
            limits,
            is_over: AtomicBool::new(false),
            pause: Mutex::new(BYSTANDER_PAUSE),
            seen: Mutex::new(seen),
        }
    }

    pub fn start<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>) -> Result<Watching<'scope>> {
        let watching = Watching(&self.is_over);
        for (name, url) in self.cluster.nodes.iter().filter_map(|node| Some((&node.name, node.url.as_ref()?))) {
            let search = Request::new("POST", "/bystander/_search", r#"{"query":{"match":{"title":"oak"}}}"#);
            for (what, request) in [("search", search), ("write", bystanders_write())] {
                let gateway = Node::new(url)?;
                scope.spawn(move || self.repeat(format!("{what} through {name}"), &gateway, &request));
            }
        }
        scope.spawn(|| {
            while !self.is_over.load(Relaxed) {
                if let Some(finding) = self.look() {
                    self.report(finding);
                }
                sleep(LOOK_EVERY);
            }
        });
        Ok(watching)
    }

    /// Notes a finding, unless there is one, and kills the cluster before it can take the machine with it.
    pub fn report(&self, finding: String) {
        self.seen.lock().finding.get_or_insert(finding);
        if !self.is_over.swap(true, Relaxed) {
            for node in &self.cluster.nodes {
                let _ = node.signal(Signal::KILL); // It may be the one that died.
            }
        }
    }

    pub fn finding(&self) -> Option<String> {
        self.seen.lock().finding.clone()
    }

    pub fn take_peaks(&self) -> Peaks {
        std::mem::take(&mut self.seen.lock().peaks)
    }

    /// Waits until the bystander has been served everywhere, so that a request's aftermath is not blamed on the next.
    pub fn wait_for_bystander(&self) {
        let since = Instant::now();
        while !self.is_over.load(Relaxed) && self.seen.lock().served.iter().any(|&(_, served)| served < since) {
            sleep(LOOK_EVERY);
        }
    }

    /// Doubles the bystander's pause, and gives it.
    pub fn slow_bystander(&self) -> Duration {
        let mut pause = self.pause.lock();
        *pause *= 2;
        *pause
    }

    fn look(&self) -> Option<String> {
        let mut largest = (0, "");
        for node in &self.cluster.nodes {
            let Some(bytes) = node.anonymous_memory() else { return Some(format!("{} died", node.name)) };
            largest = largest.max((bytes, &node.name));
        }
        let (bytes, name) = largest;
        let mut seen = self.seen.lock();
        let standstill = seen.watermark_rose.elapsed();
        seen.peaks.include(Peaks { memory_bytes: bytes, standstill });
        if bytes > self.limits.memory_bytes {
            return Some(format!("{name} passed its --memory, with {} MB", bytes >> 20));
        }
        if standstill > self.limits.standstill {
            return Some(format!("the watermark stood for {:?}", self.limits.standstill));
        }
        let (starved, _) = seen.served.iter().find(|(_, served)| served.elapsed() > self.limits.starvation)?;
        Some(format!("for {:?} no bystander's {starved} succeeded", self.limits.starvation))
    }

    fn repeat(&self, what: String, gateway: &Node, request: &Request) {
        #[derive(Deserialize)]
        struct Answer {
            #[serde(alias = "_epoch")]
            epoch: u64,
        }
        let place = {
            let mut seen = self.seen.lock();
            seen.served.push((what, Instant::now()));
            seen.served.len() - 1
        };
        while !self.is_over.load(Relaxed) {
            let success = gateway.call(request, BYSTANDER_PATIENCE).ok().filter(|response| response.status < 300);
            if let Some(Answer { epoch }) = success.and_then(|response| serde_json::from_slice(&response.body).ok()) {
                let mut seen = self.seen.lock();
                seen.served[place].1 = Instant::now();
                if epoch > seen.watermark {
                    seen.watermark = epoch;
                    seen.watermark_rose = Instant::now();
                }
            }
            let pause = *self.pause.lock();
            sleep(pause);
        }
    }
}

impl Peaks {
    pub fn include(&mut self, other: Peaks) {
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
        self.standstill = self.standstill.max(other.standstill);
    }
}
