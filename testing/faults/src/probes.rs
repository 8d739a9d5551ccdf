//! Clients for two promises that the referee's traffic does not reach.

use crate::cluster::Cluster;
use anyhow::{Context, Result, ensure};
use referee::http::Request;
use referee::target::Target;
use referee::wire;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

/// A point in time, and the answers that it gave before any fault.
pub struct Pinned {
    id: Value,
    answers: Vec<(Request, Value)>,
}

impl Pinned {
    const SEARCHES: u64 = 100;

    pub fn open(cluster: &Cluster, target: &Target) -> Result<Pinned> {
        let opened: Value = cluster.ask(0, &target.request("POST", "/_search/point_in_time?keep_alive=1h", ""))?;
        let id = opened["pit_id"].clone();
        let answers = (0..Self::SEARCHES).map(|number| {
            let mut body: Value =
                serde_json::from_str(&wire::search_body(&target.market, &target.market.search(number)))?;
            body["pit"] = json!({"id": id});
            let request = Request::new("POST", "/_search", body.to_string());
            Self::answer(cluster, 0, &request).map(|answer| (request, answer))
        });
        Ok(Pinned { answers: answers.collect::<Result<_>>()?, id })
    }

    pub fn verify(&self, cluster: &Cluster, gateway: usize) -> Result<()> {
        for (request, before) in &self.answers {
            let now = Self::answer(cluster, gateway, request)?;
            ensure!(now == *before, "the answer to {} has changed from {before} to {now}", request.body);
        }
        Ok(())
    }

    pub fn close(self, cluster: &Cluster) -> Result<()> {
        let request = Request::new("DELETE", "/_search/point_in_time", json!({"pit_id": [self.id]}).to_string());
        cluster.ask::<Value>(0, &request).map(drop)
    }

    fn answer(cluster: &Cluster, gateway: usize, request: &Request) -> Result<Value> {
        let answer: Value = cluster.ask(gateway, request)?;
        Ok(json!([answer["epoch"], answer["hits"], answer["aggregations"]]))
    }
}

/// Bulks with automatic ids, which would be stored twice if a retry under their `Idempotency-Key` applied again.
pub struct KeyedWrites;

impl KeyedWrites {
    const DOCUMENTS_PER_BULK: usize = 20;
    /// Enough that some are at each stage of a write whenever the gateway dies.
    pub const WRITERS: usize = 8;

    pub fn create(cluster: &Cluster) -> Result<KeyedWrites> {
        let body = json!({"mappings": {"properties": {"key": {"type": "keyword"}}}});
        cluster.ask::<Value>(0, &Request::new("PUT", "/keyed", body.to_string()))?;
        Ok(KeyedWrites)
    }

    /// Writes through `doomed` until that fails, then retries the last two bulks through `other`: one that was
    /// acknowledged and one that was not. Returns how many bulks it sent.
    pub fn write_until_failure(&self, writer: usize, doomed: &str, other: &str) -> Result<usize> {
        let key = |number: usize| format!("{writer}-{number}");
        let acknowledged = (0..).take_while(|&number| Self::send(doomed, &key(number)).is_ok()).count();
        (acknowledged.saturating_sub(1)..=acknowledged).try_for_each(|number| Self::send(other, &key(number)))?;
        Ok(acknowledged + 1)
    }

    pub fn verify(self, cluster: &Cluster, bulks: usize) -> Result<()> {
        let counted: Value = cluster.ask(0, &Request::new("GET", "/keyed/_count", ""))?;
        let expected = bulks * Self::DOCUMENTS_PER_BULK;
        ensure!(counted["count"] == expected, "{expected} documents were written under keys, but: {counted}");
        cluster.ask::<Value>(0, &Request::new("DELETE", "/keyed", "")).map(drop)
    }

    /// By hand, as the referee's client sends no headers of the caller's choosing.
    fn send(url: &str, key: &str) -> Result<()> {
        let body = format!("{{\"index\":{{}}}}\n{{\"key\":\"{key}\"}}\n").repeat(Self::DOCUMENTS_PER_BULK);
        let mut stream = TcpStream::connect(url.trim_start_matches("http://"))?;
        stream.set_read_timeout(Some(Duration::from_secs(6)))?;
        let head = format!("POST /keyed/_bulk HTTP/1.1\r\nHost: epochal\r\nIdempotency-Key: {key}\r\n");
        let request =
            format!("{head}Content-Type: application/x-ndjson\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        stream.write_all(request.as_bytes())?;
        let status = BufReader::new(stream).lines().next().context("no answer")??;
        ensure!(status.contains(" 200 "), "the bulk with the key {key} got {status}");
        Ok(())
    }
}
