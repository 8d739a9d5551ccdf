//! Writes that can be checked afterwards.

use super::Client;
use serde_json::json;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// An index of numbered documents, none of which may be missing.
pub struct Ledger {
    written: AtomicU64,
}

impl Ledger {
    const DOCUMENTS_PER_WRITE: u64 = 20;

    pub fn create(client: &Client) -> Ledger {
        let properties = json!({"text": {"type": "text"}, "number": {"type": "long"}});
        client.put("/ledger", json!({"mappings": {"properties": properties}})).ok();
        Ledger { written: AtomicU64::new(0) }
    }

    /// One bulk, which the very next search must see whole.
    pub fn write_and_find(&self, client: &Client) {
        let first = self.written.fetch_add(Self::DOCUMENTS_PER_WRITE, Relaxed);
        let lines = (first..first + Self::DOCUMENTS_PER_WRITE).flat_map(|number| {
            let text = format!("entry bulk{first} word{number}");
            [json!({"index": {"_id": number.to_string()}}), json!({"text": text, "number": number})]
        });
        assert_eq!(client.post_lines("/ledger/_bulk", lines).ok()["errors"], false);
        let query = json!({"match": {"text": {"query": format!("entry bulk{first}"), "operator": "and"}}});
        assert_eq!(client.post("/ledger/_count", json!({"query": query})).ok()["count"], Self::DOCUMENTS_PER_WRITE);
    }

    pub fn verify(&self, client: &Client) {
        let search = json!({"query": {"match": {"text": "entry"}}, "sort": ["number"], "size": 10_000});
        let answer = client.post("/ledger/_search", search).ok();
        let hits = answer["hits"]["hits"].as_array().unwrap();
        let numbers: Vec<u64> = hits.iter().map(|hit| hit["_source"]["number"].as_u64().unwrap()).collect();
        assert_eq!(numbers, Vec::from_iter(0..self.written.load(Relaxed)));
    }
}
