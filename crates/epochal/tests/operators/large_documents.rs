//! A large document can be edited and reissued, whatever else is being written.

use crate::harness::{Client, Cluster, wait_until};
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

fn put_large(client: &Client, id: &str, words: usize) {
    let text = String::from_iter((0..words).map(|number| format!("w{number} ")));
    client.put(&format!("/shop/_doc/{id}?timeout=25s"), json!({"tag": "sale", "text": text})).ok();
}

fn create_shop(client: &Client) {
    client
        .put("/shop", json!({"mappings": {"properties": {"tag": {"type": "keyword"}, "text": {"type": "text"}}}}))
        .ok();
}

fn bulk(client: &Client, index: &str, documents: usize) {
    let lines = (0..documents).flat_map(|id| [json!({"index": {"_id": id}}), json!({"tag": "sale"})]);
    client.post_lines(&format!("/{index}/_bulk?timeout=25s"), lines);
}

/// The more partitions an epoch writes to, the less reserve each has. A reissue is a write that comes alone too.
#[test]
fn a_write_that_comes_alone_fits_beside_writes_to_every_partition() {
    let cluster = Cluster::start_with(&["--partitions", "32"]);
    let client = cluster.client(0);
    create_shop(&client);
    put_large(&client, "1", 200_000);
    let is_done = AtomicBool::new(false);
    let replies = std::thread::scope(|scope| {
        for client in (0..12).map(|writer| cluster.client(writer % 3)) {
            let is_done = &is_done;
            scope.spawn(move || {
                while !is_done.load(Relaxed) {
                    bulk(&client, "busy", 100);
                }
            });
        }
        let patch = |stock: u64| {
            let client = client.with_header("Idempotency-Key", &stock.to_string());
            client.try_send("POST", "/shop/_update/1?timeout=25s", json!({"doc": {"stock": stock}}).to_string())
        };
        let replies = [1, 2, 2, 3, 3, 4].map(patch);
        is_done.store(true, Relaxed);
        replies
    });
    assert_eq!(replies.map(|reply| reply.unwrap().ok()["_version"].take()), [2, 3, 3, 4, 4, 5]);
}

#[test]
fn a_hot_term_is_moved_although_large_documents_have_it() {
    let cluster = Cluster::start_with(&["--memory", "768M"]);
    let client = cluster.client(0);
    create_shop(&client);
    let ids = ["a", "b"];
    ids.iter().for_each(|id| put_large(&client, id, 150_000));
    // A reissue changes a document's `_doc`.
    let places = || {
        let search = json!({"query": {"ids": {"values": ids}}, "sort": ["_doc"], "_source": false});
        let mut answer = client.post("/shop/_search?timeout=25s", search).ok();
        Vec::from_iter(answer["hits"]["hits"].as_array_mut().unwrap().iter_mut().map(|hit| hit["sort"].take()))
    };
    let before: Vec<Value> = places();
    wait_until("the tag is split", || {
        bulk(&client, "shop", 2000);
        let status = client.get("/_epochal/status").ok();
        status["split_terms"].as_array().unwrap().iter().any(|split| split["term"] == "sale")
    });
    wait_until("both are reissued", || places().iter().all(|place| !before.contains(place)));
}

fn anonymous_bytes(pid: i32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?.trim().strip_suffix(" kB")?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

/// One group would accept it as a new document. A copy of its keywords takes some 20 MB.
#[test]
fn a_document_that_is_restored_into_many_groups_leaves_small_nodes_within_their_memory() {
    let cluster = Cluster::start_with(&["--groups", "32", "--memory", "768M"]);
    let client = cluster.client(0);
    let (keyword, long) = (json!({"type": "keyword"}), json!({"type": "long"}));
    let parts = json!({"type": "nested", "properties": {"size": long}});
    let fields = json!({"tags": keyword, "prices": long, "parts": parts});
    client.put("/shop", json!({"mappings": {"properties": fields}})).ok();
    client.put("/shop/_doc/before", json!({"tags": "t7", "prices": 5})).ok();
    let tags = Vec::from_iter((0..300_000).map(|number| format!("t{number}")));
    let document = json!({"tags": tags, "prices": [3, 9], "parts": [{"size": 1}, {"size": 4}]});

    let pids = Vec::from_iter(cluster.nodes().iter().filter_map(|node| node.pid));
    let mut peak = 0;
    std::thread::scope(|scope| {
        let lines = [json!({"index": {"_id": "wide"}}), document];
        let restoring = scope.spawn(|| client.post_lines("/_epochal/restore/shop?timeout=120s", lines).ok());
        while !restoring.is_finished() {
            peak = pids.iter().filter_map(|&pid| anonymous_bytes(pid)).fold(peak, u64::max);
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        assert_eq!(restoring.join().unwrap()["items"][0]["index"]["status"], 201);
    });
    assert!(peak < 768 << 20, "a node took {} MB", peak >> 20);

    // Each tag leads to another group's row.
    client.put("/shop/_doc/after?timeout=60s", json!({"tags": "t7", "prices": 7})).ok();
    let large_part = json!({"nested": {"path": "parts", "query": {"range": {"parts.size": {"gt": 3}}}}});
    for tag in 0..12 {
        let query = json!({"bool": {"filter": [{"term": {"tags": format!("t{tag}")}}], "should": [large_part]}});
        let search = json!({"query": query, "sort": [{"prices": "desc"}, "_score"], "_source": false});
        let answer = client.post("/shop/_search?timeout=60s", search).ok();
        let found = Value::from_iter(answer["hits"]["hits"].as_array().unwrap().iter().map(|hit| hit["sort"].clone()));
        assert_eq!(found, if tag == 7 { json!([[9, 1.0], [7, 0.0], [5, 0.0]]) } else { json!([[9, 1.0]]) });
    }
}

#[test]
fn a_switch_copies_more_large_documents_than_may_wait_at_its_gateway() {
    let cluster = Cluster::start_with(&["--memory", "768M"]);
    let client = cluster.client(0);
    client.put("/manuals", json!({"mappings": {"properties": {"manual": {"type": "binary"}}}})).ok();
    let manual = json!({"manual": "QUJD".repeat(7 << 18)});
    for id in 0..8 {
        let put = || client.put(&format!("/manuals/_doc/{id}?timeout=25s"), manual.clone()).status < 300;
        wait_until("it is taken", put);
    }
    let request = json!({"source": {"index": "manuals"}, "dest": {"index": "copy"}, "delete_source": true});
    client.post("/_reindex/_switch?wait_for_completion=false", request).ok();
    wait_until("it has switched", || client.get("/copy/_alias/manuals").status == 200);
    assert_eq!(client.get("/copy/_count").ok()["count"], 8);
}
