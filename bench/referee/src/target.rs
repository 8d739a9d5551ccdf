//! The cluster under test, and the options that every command shares.

use crate::http::{Node, Request};
use crate::market::Market;
use crate::state::State;
use crate::workload::Workload;
use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Options {
    /// The gateways, separated by commas.
    #[arg(long, global = true, value_delimiter = ',', default_value = "http://127.0.0.1:9200")]
    pub urls: Vec<String>,
    /// [default: workloads/peak.toml, built in]
    #[arg(long, global = true)]
    pub workload: Option<PathBuf>,
    /// Overrides the workload's. After `load`, the state file remembers it.
    #[arg(long, global = true)]
    pub listings: Option<u64>,
    /// Overrides the workload's. After `load`, the state file remembers it.
    #[arg(long, global = true)]
    pub seed: Option<u64>,
    // Off, since it drops the checks that need epochs. Give it when the server is OpenSearch. There is no gain to
    // measure, and no journal entry.
    /// The server has no epochs.
    #[arg(long, global = true)]
    pub peer: bool,
    #[arg(long, global = true, default_value = "listings")]
    pub index: String,
    /// What the index holds: written by `load`, updated by each run.
    #[arg(long, global = true, default_value = "referee.state")]
    pub state: PathBuf,
    /// Seconds to wait for the answer to a search or an edit.
    #[arg(long, global = true, default_value = "6", value_parser = positive)]
    pub timeout: f64,
    /// Seconds to keep retrying a request of the load, the audit or the read-back.
    #[arg(long, global = true, default_value = "120", value_parser = positive)]
    pub patience: f64,
}

pub fn positive(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|&x: &f64| x > 0.0 && x.is_finite()).ok_or_else(|| "not a positive number".into())
}

pub fn not_negative(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|&x: &f64| x >= 0.0 && x.is_finite()).ok_or_else(|| "not zero or more".into())
}

pub fn share(text: &str) -> Result<f64, String> {
    text.parse().ok().filter(|x| (0.0..=1.0).contains(x)).ok_or_else(|| "not from 0 to 1".into())
}

pub struct Target {
    pub options: Options,
    pub market: Market,
    pub nodes: Vec<Node>,
    turn: AtomicUsize,
    /// For each node, whether it failed the last request that `insist` sent it.
    failing: Vec<AtomicBool>,
}

impl Target {
    pub fn new(options: Options) -> Result<Self> {
        let mut workload = match &options.workload {
            Some(path) => Workload::read(path)?,
            None => toml::from_str(include_str!("../workloads/peak.toml"))?,
        };
        workload.listings = options.listings.unwrap_or(workload.listings);
        workload.seed = options.seed.unwrap_or(workload.seed);
        ensure!(workload.listings > 0 && workload.edits.per_request > 0, "listings and per_request must be above 0");
        ensure!(workload.searches.last_page > 1, "last_page must be above 1");
        let nodes = options.urls.iter().map(|url| Node::new(url)).collect::<Result<_>>()?;
        let failing = options.urls.iter().map(|_| false.into()).collect();
        Ok(Target { options, market: Market { workload }, nodes, turn: 0.into(), failing })
    }

    /// Reads the state file, and adopts the size and seed that the index was loaded with.
    pub fn resume(&mut self) -> Result<State> {
        let path = &self.options.state;
        let state = State::read(path).with_context(|| format!("reading {}, which `load` writes", path.display()))?;
        self.market.workload.listings = self.options.listings.unwrap_or(state.header.listings);
        self.market.workload.seed = self.options.seed.unwrap_or(state.header.seed);
        ensure!(state.describes(&self.market), "{} was loaded with other listings, seed or workload", path.display());
        Ok(state)
    }

    /// Says what is being measured. Call it once the size and the seed are known.
    pub fn describe_in_results(&self) {
        results::set("system", if self.options.peer { "OpenSearch" } else { "Epochal" });
        results::set("gateways", self.nodes.len());
        results::set("listings", self.market.workload.listings);
        results::set("seed", self.market.workload.seed);
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs_f64(self.options.timeout)
    }

    pub fn patience(&self) -> Duration {
        Duration::from_secs_f64(self.options.patience)
    }

    /// A request for `/{index}{path}`.
    pub fn request(&self, method: &'static str, path: &str, body: impl Into<String>) -> Request {
        Request::new(method, format!("/{}{path}", self.options.index), body)
    }

    pub fn next_node(&self) -> &Node {
        &self.nodes[self.next_turn()]
    }

    fn next_turn(&self) -> usize {
        self.turn.fetch_add(1, Relaxed) % self.nodes.len()
    }

    /// Tries node after node until one answers. Only for requests that are safe to repeat.
    pub fn insist<T: DeserializeOwned>(&self, request: &Request) -> Result<T> {
        self.insist_with(request, |body| serde_json::from_slice(body))
    }

    /// The same, with another parser.
    pub fn insist_with<T>(&self, request: &Request, parse: impl Fn(&[u8]) -> serde_json::Result<T>) -> Result<T> {
        let start = Instant::now();
        let what = format!("{} {}", request.method, request.path);
        loop {
            let turn = self.next_turn();
            let node = (turn..self.nodes.len()).chain(0..turn).find(|&node| !self.failing[node].load(Relaxed));
            let node = node.unwrap_or(turn);
            let response = self.nodes[node].call_if_reached(request, self.timeout(), self.patience() / 2);
            self.failing[node].store(!response.as_ref().is_ok_and(|response| response.status < 500), Relaxed);
            let problem = match response {
                Ok(response) if response.status < 300 => {
                    return parse(&response.body).with_context(|| format!("the answer to {what}"));
                }
                Ok(response) => {
                    let problem = format!("{} {}", response.status, String::from_utf8_lossy(&response.body));
                    ensure!(response.status == 429 || response.status >= 500, "{what}: {problem}");
                    problem
                }
                Err(failure) => failure.to_string(),
            };
            if start.elapsed() > self.patience() {
                bail!("{what}: {problem}, and --patience has run out");
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    /// Makes the peer show what it has acknowledged. A server with epochs needs no such request.
    pub fn refresh(&self) -> Result<()> {
        if self.options.peer {
            self.insist::<serde_json::Value>(&self.request("POST", "/_refresh", ""))?;
        }
        Ok(())
    }
}

/// Maps `items` in order on `threads` threads of their own, as the work waits on the network.
pub fn concurrently<I, T>(threads: usize, items: I, work: impl Fn(I::Item) -> Result<T> + Send + Sync) -> Result<Vec<T>>
where
    I: rayon::iter::ParallelIterator,
    T: Send,
{
    use rayon::iter::ParallelIterator;
    rayon::ThreadPoolBuilder::new().num_threads(threads).build()?.install(|| items.map(work).collect())
}
