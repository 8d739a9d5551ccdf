//! `anomalies`: what a client that knows nothing of epochs can see go wrong.
//!
//! Each probe has a writer and a reader, and listings that hold only a tag and a `rev`. With no
//! title or category, they match none of the workload's searches and do not count in BM25.

use crate::history::Outcome;
use crate::http::Request;
use crate::target::{Target, positive};
use crate::wire;
use anyhow::{Result, ensure};
use serde_json::{Map, Value, json};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// The tag goes round this many listings, so that they lie on different shards.
const RING: u64 = 8;
const COPIES: usize = 2;
const WRITE_GAP: Duration = Duration::from_millis(20);
const READ_GAP: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    #[arg(long, default_value = "30", value_parser = positive)]
    seconds: f64,
    // Off, and to be given, as for `run`.
    /// Send edits with refresh=wait_for.
    #[arg(long)]
    wait_for_refresh: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// One listing is edited over and over.
    Edit,
    /// The tag is added to the next listing, and once that is acknowledged, removed from the last.
    Handover,
    /// Both in one `_bulk`.
    BulkHandover,
}

#[derive(Default)]
struct Rate {
    anomalies: AtomicU64,
    searches: AtomicU64,
}

impl Rate {
    fn count(&self, anomaly: bool) {
        self.anomalies.fetch_add(anomaly as u64, SeqCst);
        self.searches.fetch_add(1, SeqCst);
    }
}

pub fn anomalies(target: &Target, options: &Options) -> Result<bool> {
    target.insist::<Value>(&target.request("POST", "/_search", r#"{"size":0,"query":{"term":{"tags":"probe"}}}"#))?;
    let rates: [Rate; 4] = Default::default();
    let [missed, regressed, torn, torn_bulk] = &rates;
    let nonce = UNIX_EPOCH.elapsed()?.as_micros();
    let end = Instant::now() + Duration::from_secs_f64(options.seconds);
    let kinds = [(Kind::Edit, regressed), (Kind::Handover, torn), (Kind::BulkHandover, torn_bulk)].repeat(COPIES);
    let probe = |n, kind| Probe { target, options, kind, name: format!("probe-{nonce}-{n}"), round: 0.into(), end };
    let probes: Vec<_> = kinds.into_iter().enumerate().map(|(n, (kind, rate))| (probe(n, kind), rate)).collect();
    let rounds: Vec<u64> = std::thread::scope(|scope| {
        let start = |n: usize| {
            let (probe, rate) = &probes[n];
            scope.spawn(|| probe.reader(rate));
            scope.spawn(|| probe.writer(missed))
        };
        let writers: Vec<_> = (0..probes.len()).map(start).collect();
        writers.into_iter().map(|writer| writer.join().expect("a probe panicked")).collect()
    });
    for ((probe, _), rounds) in probes.iter().zip(rounds) {
        probe.clean_up(rounds);
    }

    let mut summary = Map::new();
    let mut found = 0;
    let mut usable = true;
    for (name, rate) in ["missed_edit", "older_rev", "torn_handover", "torn_bulk"].into_iter().zip(&rates) {
        let anomalies = rate.anomalies.load(SeqCst);
        let searches = rate.searches.load(SeqCst);
        println!("{name}: {anomalies} of {searches} searches ({:.2}%)", 100.0 * anomalies as f64 / searches as f64);
        summary.insert(name.into(), json!([anomalies, searches]));
        found += anomalies;
        usable &= searches > 0;
    }
    println!("{}", Value::Object(summary));
    let kept = found == 0 || target.options.peer; // The peer promises none of this.
    ensure!(usable || !kept, "a probe got no answers");
    Ok(kept)
}

struct Probe<'a> {
    target: &'a Target,
    options: &'a Options,
    kind: Kind,
    name: String,
    /// A failed write may still take effect, so it ends the round: the next has new listings and a new tag.
    /// This is the latest round whose first listing is visible, or 0.
    round: AtomicU64,
    end: Instant,
}

impl Probe<'_> {
    /// Returns the number of rounds.
    fn writer(&self, missed: &Rate) -> u64 {
        let mut round = 0;
        while Instant::now() < self.end {
            round += 1;
            if self.write(round, &[(0, true)], Some("refresh=true")) {
                self.round.store(round, SeqCst);
                (1..).take_while(|_| Instant::now() < self.end).all(|rev| self.step(round, rev, missed));
            }
            std::thread::sleep(WRITE_GAP * 10);
        }
        round
    }

    fn step(&self, round: u64, rev: u64, missed: &Rate) -> bool {
        std::thread::sleep(WRITE_GAP);
        let write =
            |writes: &[_]| self.write(round, writes, self.options.wait_for_refresh.then_some("refresh=wait_for"));
        let gain = (rev, true);
        let loss = (rev - 1, false);
        match self.kind {
            Kind::Handover => write(&[gain]) && write(&[loss]),
            Kind::BulkHandover => write(&[gain, loss]),
            Kind::Edit => {
                let acknowledged = write(&[gain]);
                if let Some(revs) = self.search(round).filter(|_| acknowledged) {
                    missed.count(revs != [rev]);
                }
                acknowledged
            }
        }
    }

    fn reader(&self, rate: &Rate) {
        let mut newest = (0, None);
        while Instant::now() < self.end {
            std::thread::sleep(READ_GAP);
            let round = self.round.load(SeqCst);
            let Some(revs) = (round > 0).then(|| self.search(round)).flatten() else { continue };
            let seen = (round, revs.last().copied());
            rate.count(match (self.kind, &revs[..]) {
                (Kind::Edit, _) => seen < newest,
                (Kind::Handover, [giver, taker]) => giver + 1 != *taker,
                _ => revs.len() != 1,
            });
            newest = newest.max(seen);
        }
    }

    fn id(&self, round: u64, rev: u64) -> String {
        format!("{}-{round}-{}", self.name, if self.kind == Kind::Edit { 0 } else { rev % RING })
    }

    /// Writes each `(rev, has_tag)` in one request. Tells whether all were acknowledged.
    fn write(&self, round: u64, writes: &[(u64, bool)], refresh: Option<&str>) -> bool {
        let tag = |has_tag| format!("{}-{round}{}", self.name, if has_tag { "" } else { "-given" });
        let document =
            |&(rev, has_tag): &(u64, bool)| (self.id(round, rev), json!({"tags": [tag(has_tag)], "rev": rev}));
        let documents: Vec<_> = writes.iter().map(document).collect();
        let lines = documents.iter().map(|(id, document)| format!("{}\n{document}\n", json!({"index": {"_id": id}})));
        let request = match &documents[..] {
            [(id, document)] => self.target.request("PUT", &format!("/_doc/{id}"), document.to_string()),
            _ => self.target.request("POST", "/_bulk", lines.collect::<String>()),
        };
        let request = refresh.into_iter().fold(request, Request::with);
        let outcomes =
            wire::outcomes(self.target.next_node().call(&request, self.target.timeout()), writes.len(), true);
        outcomes.iter().all(|outcome| matches!(outcome, Outcome::Acknowledged(_)))
    }

    /// The `rev` of each listing that has the tag, sorted.
    fn search(&self, round: u64) -> Option<Vec<u64>> {
        let body = json!({"_source": ["rev"], "query": {"term": {"tags": format!("{}-{round}", self.name)}}});
        let request = self.target.request("POST", "/_search", body.to_string());
        let (_, answer) = wire::snapshot(self.target.next_node().call(&request, self.target.timeout()), true).ok()?;
        let answer: Value = serde_json::from_slice(&answer).ok()?;
        let hits = answer["hits"]["hits"].as_array()?;
        let mut revs = hits.iter().map(|hit| hit["_source"]["rev"].as_u64()).collect::<Option<Vec<_>>>()?;
        revs.sort_unstable();
        Some(revs)
    }

    /// Leftovers would do no harm, so a failure here is let pass.
    fn clean_up(&self, rounds: u64) {
        let ids = (1..=rounds).flat_map(|round| (0..RING).map(move |rev| self.id(round, rev)));
        let lines: String = ids.map(|id| format!("{}\n", json!({"delete": {"_id": id}}))).collect();
        let _ = self.target.next_node().call(&self.target.request("POST", "/_bulk", lines), self.target.timeout());
    }
}
