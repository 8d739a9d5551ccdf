//! Loads a cluster, and asks it for neighbours.

use crate::corpus::{Corpus, DIMENSION, product};
use crate::truth::{Filter, K, Test, Truth};
use anyhow::{Context, Result, ensure};
use harness::http::{Connection, Request};
use serde_json::{Value as Json, json};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

const LISTINGS_IN_A_BULK: usize = 400;
const TIMEOUT: Duration = Duration::from_secs(120);
const TICKS_IN_A_SECOND: f64 = 100.0;

pub struct Cluster {
    pub nodes: Vec<SocketAddr>,
    pub pids: Vec<u32>,
    pub is_opensearch: bool,
    pub ef_search: Option<u32>,
}

/// A connection to one node, which is opened again after a failure.
pub struct Client(SocketAddr, Option<Connection>);

impl Client {
    /// Any answer but a success without a failed item is an error.
    pub fn send(&mut self, method: &'static str, path: &str, body: String) -> Result<Json> {
        let mut connection = self.1.take().map_or_else(|| Connection::open(self.0, TIMEOUT), Ok)?;
        connection.set_timeout(TIMEOUT)?;
        let response = connection.exchange(&Request::new(method, path, body), &[])?;
        self.1 = response.is_reusable.then_some(connection);
        let answer: Json = serde_json::from_slice(&response.body)?;
        ensure!(response.status < 300 && answer["errors"] != true, "{}: {:.400}", response.status, answer.to_string());
        Ok(answer)
    }

    pub fn bulk(&mut self, lines: String) -> Result<Json> {
        self.send("POST", "/listings/_bulk?filter_path=errors,error,items.*.error", lines)
    }
}

/// The lines that store the listing of one number under another.
pub fn lines_of(corpus: &Corpus, id: usize, listing: usize, has_vector: bool) -> String {
    let (title, category, price) = (Json::from(corpus.title(listing)), corpus.category(listing), corpus.price(listing));
    let vector = has_vector.then(|| serde_json::to_string(&corpus.vector(listing)[..]).expect("they are finite"));
    let vector = vector.map_or_else(String::new, |vector| format!(r#","vector":{vector}"#));
    format!(
        "{{\"index\":{{\"_id\":\"{id}\"}}}}\n{{\"title\":{title},\"category\":\"c{category}\",\"price\":{price}{vector}}}\n"
    )
}

/// Runs the same work on some threads, each of which is told its number.
pub fn on_threads<T: Send>(threads: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let work = &work;
        let started = Vec::from_iter((0..threads).map(|number| scope.spawn(move || work(number))));
        started.into_iter().map(|thread| thread.join().expect("no client panics")).collect()
    })
}

impl Cluster {
    /// Clients take the nodes in turn.
    pub fn client(&self, number: usize) -> Client {
        Client(self.nodes[number % self.nodes.len()], None)
    }

    /// The seconds that its processes have used so far.
    pub fn cpu(&self) -> f64 {
        let ticks = |pid: &u32| -> Option<f64> {
            let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
            stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2).map(|it| it.parse::<f64>().ok()).sum()
        };
        self.pids.iter().filter_map(ticks).sum::<f64>() / TICKS_IN_A_SECOND
    }

    pub fn codebook(&self) -> Result<Json> {
        Ok(self.client(0).send("GET", "/listings/_codebooks?timeout=30s", String::new())?["fields"]["vector"].take())
    }

    pub fn load(&self, corpus: &Corpus, has_vectors: bool, clients: usize) -> Result<()> {
        let method = json!({"name": "hnsw", "engine": "lucene", "space_type": "cosinesimil"});
        let vector = json!({"type": "knn_vector", "dimension": DIMENSION, "method": method});
        let [title, category, price] = ["text", "keyword", "integer"].map(|kind| json!({"type": kind}));
        let mut index = json!({"mappings": {"properties": {"title": title, "category": category, "price": price, "vector": vector}}});
        if self.is_opensearch {
            index["settings"] = json!({"knn": true, "number_of_shards": 2, "number_of_replicas": self.nodes.len() - 1});
        }
        self.client(0).send("PUT", "/listings", index.to_string())?;
        let (next, began, cpu) = (AtomicUsize::new(0), Instant::now(), self.cpu());
        let load = |number| {
            let mut client = self.client(number);
            loop {
                let first = next.fetch_add(LISTINGS_IN_A_BULK, Relaxed);
                let listings = (first..corpus.listings.min(first + LISTINGS_IN_A_BULK)).map(|it| corpus.loaded_at(it));
                let lines = String::from_iter(listings.map(|listing| lines_of(corpus, listing, listing, has_vectors)));
                let sent = Instant::now();
                while !lines.is_empty()
                    && let Err(error) = client.bulk(lines.clone())
                {
                    ensure!(sent.elapsed() < TIMEOUT, error);
                    std::thread::sleep(Duration::from_millis(200));
                }
                if lines.is_empty() {
                    return Ok(());
                }
            }
        };
        on_threads(clients, load).into_iter().collect::<Result<()>>()?;
        let report = |what: &str| {
            let each = (self.cpu() - cpu) * 1e6 / corpus.listings as f64;
            println!("{what} after {:.0} s, at {each:.0} us of CPU a listing", began.elapsed().as_secs_f64());
        };
        report("loaded");
        if self.is_opensearch {
            self.client(0).send("POST", "/listings/_refresh", String::new())?;
        } else if has_vectors {
            println!("{}", self.codebook()?);
            while self.codebook()?["backlog"] != 0 {
                std::thread::sleep(Duration::from_secs(1));
            }
            report(&format!("settled as {}", self.codebook()?));
        }
        Ok(())
    }

    pub fn knn(&self, corpus: &Corpus, query: usize, test: Test) -> String {
        let vector = serde_json::to_string(&corpus.queries[query].vector[..]).expect("they are finite");
        let filter = test.json().map_or_else(String::new, |filter| format!(r#","filter":{filter}"#));
        let effort =
            self.ef_search.map_or_else(String::new, |it| format!(r#","method_parameters":{{"ef_search":{it}}}"#));
        format!(r#"{{"knn":{{"vector":{{"vector":{vector},"k":{K}{filter}{effort}}}}}}}"#)
    }

    pub fn recall(&self, corpus: &Corpus) -> Result<()> {
        let truth = Truth::new(corpus);
        for (place, filter) in Filter::ALL.into_iter().enumerate() {
            let (mut client, mut sum, began, cpu) = (self.client(place), 0.0, Instant::now(), self.cpu());
            for query in 0..corpus.queries.len() {
                let test = filter.of(corpus, query);
                let answer =
                    client.send("POST", "/listings/_search", search_for(&self.knn(corpus, query, test), ""))?;
                let mut products = Vec::new();
                for hit in answer["hits"]["hits"].as_array().context("an answer has no hits")? {
                    let listing = hit["_id"].as_str().unwrap_or_default().parse()?;
                    let product = product(&corpus.queries[query].vector, &corpus.vector(listing));
                    let error = hit["_score"].as_f64().unwrap_or(0.0) - f64::from(1.0 + product) / 2.0;
                    ensure!(
                        error.abs() < 1e-4 && test.passes(corpus.price(listing), corpus.category(listing)),
                        "wrong: {hit}"
                    );
                    products.push(product);
                }
                sum += truth.recall(query, place, &products);
            }
            let [recall, cpu, time] = [sum, (self.cpu() - cpu) * 1e3, began.elapsed().as_secs_f64() * 1e3]
                .map(|it| it / corpus.queries.len() as f64);
            println!("{:18} recall {recall:.3}, {cpu:.1} ms of CPU, {time:.1} ms", filter.name());
        }
        Ok(())
    }
}

/// The body of a search. `more` is empty, or begins with a comma.
pub fn search_for(query: &str, more: &str) -> String {
    format!(r#"{{"size":{K},"_source":["title","price"],"query":{query}{more}}}"#)
}
