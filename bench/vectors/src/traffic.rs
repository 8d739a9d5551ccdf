//! Searches and edits at fixed rates. Each request is timed from when it was due.

use crate::client::{Client, Cluster, lines_of, on_threads, search_for};
use crate::corpus::{Corpus, PRICES, skewed};
use crate::truth::Filter;
use anyhow::{Result, ensure};
use fastrand::Rng;
use parking_lot::Mutex;
use serde_json::{Value as Json, json};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

const EDITS_IN_A_BULK: usize = 10;
const SEARCHERS: usize = 384;
const EDITORS: usize = 384;
/// Another category is in fashion after so long. A tenth of the new vectors are in it, so the codebook has to follow.
const FASHION: Duration = Duration::from_secs(30);
const PINNED_QUERIES: usize = 24;
/// A request that is later than this is not sent, and counts as failed.
const MAX_LATENESS: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Traffic {
    /// A second.
    #[arg(long, default_value_t = 5000)]
    searches: usize,
    /// A second, in bulks of ten.
    #[arg(long, default_value_t = 12_000)]
    edits: usize,
    /// The share of them that replace a listing and its vector. The others change a price.
    #[arg(long, default_value_t = 0.5)]
    replacements: f64,
    /// The share of the searches that have a filter. Each kind has an equal part of that.
    #[arg(long, default_value_t = 0.5)]
    filtered: f64,
    /// Have each search be a `hybrid` of its words and its vector.
    #[arg(long)]
    hybrid: bool,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// What came of one kind of request.
#[derive(Default)]
struct Tally {
    /// Of those that succeeded.
    times: Vec<Duration>,
    failed: usize,
    first_failure: Option<String>,
}

impl Tally {
    fn report(mut self, what: &str) {
        self.times.sort_unstable();
        let at = |share: f64| {
            self.times.get((share * self.times.len() as f64) as usize).map_or(0.0, |it| it.as_secs_f64() * 1e3)
        };
        let (done, failed, why) = (self.times.len(), self.failed, self.first_failure.as_deref().unwrap_or_default());
        println!(
            "  {what}: {done} done, p50 {:.1}, p99 {:.1}, p99.9 {:.1} ms, {failed} failed {why:.150}",
            at(0.5),
            at(0.99),
            at(0.999)
        );
    }
}

impl Traffic {
    pub fn run(&self, cluster: &Cluster, corpus: &Corpus) -> Result<()> {
        let is_pinned = !cluster.is_opensearch && self.searches > 0;
        let (before, cpu) = (is_pinned.then(|| cluster.codebook()).transpose()?, cluster.cpu());
        let start = Instant::now() + Duration::from_millis(300);
        let (searches, edits, pinned) = std::thread::scope(|scope| {
            let search = |client: &mut Client, rng: &mut Rng| {
                client.send("POST", "/listings/_search", self.search(cluster, corpus, rng))
            };
            let edit = |client: &mut Client, rng: &mut Rng| client.bulk(self.edits(corpus, rng, start.elapsed()));
            let searches = scope.spawn(move || self.send(cluster, (self.searches, SEARCHERS), start, search));
            let edits = scope.spawn(move || self.send(cluster, (self.edits / EDITS_IN_A_BULK, EDITORS), start, edit));
            let pinned = is_pinned.then(|| self.hold_a_pin(cluster, corpus, start)).transpose();
            (searches.join().expect("it does not panic"), edits.join().expect("nor does this"), pinned)
        });
        let (kind, cores) =
            (if self.hybrid { "hybrid" } else { "knn" }, (cluster.cpu() - cpu) / start.elapsed().as_secs_f64());
        println!(
            "{} {kind} and {} edits a second for {} s took {cores:.2} cores",
            self.searches, self.edits, self.seconds
        );
        searches.report("searches");
        edits.report("bulks");
        if let Some((before, repeats)) = before.zip(pinned?) {
            println!(
                "  {repeats} pinned answers were as at first; cells went from {} to {}",
                before["cells"],
                cluster.codebook()?
            );
        }
        Ok(())
    }

    fn send(
        &self,
        cluster: &Cluster,
        (rate, threads): (usize, usize),
        start: Instant,
        send: impl Fn(&mut Client, &mut Rng) -> Result<Json> + Sync,
    ) -> Tally {
        let (next, tally) = (AtomicUsize::new(0), Mutex::new(Tally::default()));
        on_threads(threads.min(rate), |thread| {
            let mut client = cluster.client(thread);
            while let Some(number) = Some(next.fetch_add(1, Relaxed)).filter(|&it| it < rate * self.seconds as usize) {
                let due = start + Duration::from_secs_f64(number as f64 / rate as f64);
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                let rng = &mut Rng::with_seed(Rng::with_seed(self.seed << 32 | number as u64).u64(..));
                let outcome =
                    if due.elapsed() < MAX_LATENESS { send(&mut client, rng) } else { Err(anyhow::anyhow!("late")) };
                let (took, mut tally) = (due.elapsed(), tally.lock());
                match outcome {
                    Ok(_) => tally.times.push(took),
                    Err(error) => {
                        tally.failed += 1;
                        tally.first_failure.get_or_insert_with(|| error.to_string());
                    }
                }
            }
        });
        tally.into_inner()
    }

    fn search(&self, cluster: &Cluster, corpus: &Corpus, rng: &mut Rng) -> String {
        let query = rng.usize(..corpus.queries.len());
        let filter = Filter::ALL[if rng.f64() < self.filtered { rng.usize(1..Filter::ALL.len()) } else { 0 }];
        let test = filter.of(corpus, query);
        let knn = cluster.knn(corpus, query, test);
        if !self.hybrid {
            return search_for(&knn, "");
        }
        let words = json!({"match": {"title": corpus.queries[query].text}});
        let words = json!({"bool": {"must": words, "filter": Vec::from_iter(test.json())}});
        search_for(&format!(r#"{{"hybrid":{{"queries":[{words},{knn}]}}}}"#), r#","track_total_hits":1000"#)
    }

    fn edits(&self, corpus: &Corpus, rng: &mut Rng, elapsed: Duration) -> String {
        let in_fashion =
            Rng::with_seed(self.seed << 32 | (elapsed.as_secs() / FASHION.as_secs())).usize(..corpus.listings);
        let edit = |_| {
            let id = if rng.bool() { skewed(rng, corpus.listings, 1000.0) } else { rng.usize(..corpus.listings) };
            if rng.f64() < self.replacements {
                let like = (rng.usize(..10) == 0).then_some(in_fashion);
                return lines_of(corpus, id, corpus.fresh(rng, like), true);
            }
            let update = json!({"update": {"_id": id.to_string(), "retry_on_conflict": 3}});
            format!("{update}\n{}\n", json!({"doc": {"price": rng.u32(..PRICES)}}))
        };
        (0..EDITS_IN_A_BULK).map(edit).collect()
    }

    /// Repeats some searches at one point in time, through every gateway, and gives how many. It fails if an answer changes.
    fn hold_a_pin(&self, cluster: &Cluster, corpus: &Corpus, start: Instant) -> Result<usize> {
        let pit =
            cluster.client(0).send("POST", "/listings/_search/point_in_time?keep_alive=1m", String::new())?["pit_id"]
                .take();
        let (mut firsts, mut repeats) = (Vec::new(), 0);
        while start.elapsed().as_secs() < self.seconds {
            let query = repeats % PINNED_QUERIES;
            let knn = cluster.knn(corpus, query, Filter::ALL[query % Filter::ALL.len()].of(corpus, query));
            let search = search_for(&knn, &format!(r#","pit":{}"#, json!({"id": pit, "keep_alive": "1m"})));
            std::thread::sleep(Duration::from_millis(50));
            // An overload shows in the other searches.
            let Ok(mut answer) = cluster.client(repeats / PINNED_QUERIES).send("POST", "/_search", search) else {
                continue;
            };
            let hits = answer["hits"].take();
            firsts.extend((firsts.len() == query).then(|| hits.clone()));
            ensure!(hits == firsts[query], "a pinned answer has changed from {} to {hits}", firsts[query]);
            repeats += 1;
        }
        cluster.client(0).send("DELETE", "/_search/point_in_time", json!({"pit_id": [pit]}).to_string())?;
        Ok(repeats.saturating_sub(PINNED_QUERIES))
    }
}
