//! Writes that can be checked afterwards.

use super::Client;
use serde_json::json;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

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
        const PAGE: usize = 10_000;
        let mut search = json!({"query": {"match": {"text": "entry"}}, "sort": ["number"], "size": PAGE});
        let mut numbers = Vec::new();
        loop {
            let answer = client.post("/ledger/_search", search.clone()).ok();
            let hits = answer["hits"]["hits"].as_array().unwrap();
            numbers.extend(hits.iter().map(|hit| hit["_source"]["number"].as_u64().unwrap()));
            let Some(last) = hits.get(PAGE - 1) else { break };
            search["search_after"] = last["sort"].clone();
        }
        assert_eq!(numbers, Vec::from_iter(0..self.written.load(Relaxed)));
    }
}

/// Runs `change` while each client writes and finds. No request may fail.
pub fn under_load(ledger: &Ledger, clients: &[Client], change: impl FnOnce()) {
    struct Finish<'a>(&'a AtomicBool);
    impl Drop for Finish<'_> {
        fn drop(&mut self) {
            self.0.store(true, Relaxed);
        }
    }
    let finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _finish = Finish(&finished);
        for client in clients {
            scope.spawn(|| {
                while !finished.load(Relaxed) {
                    ledger.write_and_find(client);
                    std::thread::sleep(Duration::from_millis(200));
                }
            });
        }
        change();
    });
}
