//! Bulks that one epoch will not do for.

use super::no_room::create_shop_of_pictures;
use super::*;
use epochal_compat::ClusterVersion;
use std::collections::BTreeSet;

const PATIENTLY: &str = "/_bulk?timeout=120s";

fn members<'a>(answer: &'a Value, name: &'a str) -> impl Iterator<Item = u64> {
    let items = answer["items"].as_array().unwrap().iter().flat_map(|item| item.as_object().unwrap().values());
    items.map(move |item| item[name].as_u64().unwrap())
}

fn statuses(answer: &Value) -> BTreeSet<u64> {
    members(answer, "status").collect()
}

fn is_warned(reply: &Reply) -> bool {
    reply.header("warning").is_some_and(|warning| warning.contains("in instalments"))
}

/// Of a document of a megabyte, so that an epoch has room for only some of them.
fn costly_patches() -> impl Iterator<Item = Value> {
    (1..=100).flat_map(|n| [json!({"update": {"_index": "shop", "_id": "1"}}), json!({"doc": {"n": n}})])
}

/// Each raises a count of its own.
fn large_bulk(script: Value) -> impl Iterator<Item = Value> {
    let update = json!({"script": script, "upsert": {"n": 1, "padding": "x".repeat(10_000)}});
    (0..1100).flat_map(move |id| [json!({"update": {"_index": "shop", "_id": id.to_string()}}), update.clone()])
}

fn create_counters(client: &Client) {
    client.put("/shop", json!({"mappings": {"dynamic": false, "properties": {"n": {"type": "long"}}}})).ok();
}

fn store(client: &Client, comment: usize) {
    let source = format!("ctx._source.n += 1 /*{}*/", " ".repeat(comment));
    client.put("/_scripts/raise", json!({"script": {"lang": "painless", "source": source}})).ok();
}

fn version(client: &Client) -> u64 {
    client.get("/shop/_doc/1?_source=false").ok()["_version"].as_u64().unwrap()
}

#[test]
fn a_costly_bulk_is_applied_whole_and_in_its_order_and_each_retry_gets_that_result() {
    let server = Server::start();
    let client = server.client();
    create_shop_of_pictures(&client, &["1"], 1_000_000);
    let reply = client.post_lines(PATIENTLY, costly_patches());
    assert!(is_warned(&reply));
    let answer = reply.ok();
    assert!(members(&answer, "_version").eq(2..=101), "{answer}");
    assert!(members(&answer, "_epoch").min() < answer["epoch"].as_u64());
    assert_eq!(members(&answer, "_epoch").max(), answer["epoch"].as_u64());

    let keyed = client.with_header("Idempotency-Key", "once");
    let first = keyed.post_lines(PATIENTLY, costly_patches()).ok();
    for path in [PATIENTLY, "/_bulk?timeout=120s&atomic=true"] {
        assert_eq!(keyed.post_lines(path, costly_patches()).ok()["items"], first["items"]);
    }
    assert_eq!((statuses(&first), version(&client)), ([200].into(), 201));
}

/// Every later write waits for the whole of an epoch, so its work is what a bulk holds others up by.
#[test]
fn an_instalment_is_far_less_work_than_a_request_may_be_and_one_of_listings_still_fits() {
    let server = Server::start();
    let client = server.client();
    let runs = |answer: &Value| {
        let epochs = Vec::from_iter(members(answer, "_epoch"));
        Vec::from_iter(epochs.chunk_by(|a, b| a == b).map(<[_]>::len))
    };
    create_shop_of_pictures(&client, &["1"], 1_000_000);
    let patches = runs(&client.post_lines(PATIENTLY, costly_patches()).ok());
    assert!(patches.len() > 1 && patches[1..].iter().all(|later| 4 * later <= patches[0]), "{patches:?}");

    client.put("/listings", json!({"mappings": {"properties": {"title": {"type": "text"}}}})).ok();
    let listing = |id: usize| {
        let title = String::from_iter((0..100).map(|word| format!("word{:04} ", (31 * id + word) % 5000)));
        [json!({"index": {"_index": "listings", "_id": id.to_string()}}), json!({"title": title})]
    };
    let listings = runs(&client.post_lines(PATIENTLY, (0..12_000).flat_map(listing)).ok());
    assert!(listings.len() > 1 && listings.iter().all(|items| items % 1000 == 0), "{listings:?}");
}

#[test]
fn nothing_of_a_large_bulk_is_applied_if_its_answer_alone_would_outlast_the_timeout() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({})).ok();
    let reply = client.send("POST", "/shop/_bulk?timeout=2s", "{\"index\":{}}\n{}\n".repeat(1_000_000));
    assert!([429, 503].contains(&reply.status), "{}", reply.status);
    assert_eq!(client.get("/shop/_count?timeout=60s").ok()["count"], 0);
}

#[test]
fn no_retry_applies_the_items_that_an_earlier_copy_has_left_to_its_client() {
    for is_atomic in [true, false] {
        let mut server = Server::start_at(if is_atomic { ClusterVersion::NEWEST } else { ClusterVersion::V10 });
        create_shop_of_pictures(&server.client(), &["1"], 1_000_000);
        let send = |server: &Server, is_atomic| {
            let keyed = server.client().with_header("Idempotency-Key", "once");
            let reply = keyed.post_lines(&format!("{PATIENTLY}&atomic={is_atomic}"), costly_patches());
            assert!(!is_warned(&reply));
            reply.ok()
        };
        let first = send(&server, is_atomic);
        assert_eq!((statuses(&first), BTreeSet::from_iter(members(&first, "_epoch")).len()), ([200, 429].into(), 1));
        let before = version(&server.client());
        if !is_atomic {
            server.upgrade();
        }
        assert_eq!(send(&server, false)["items"], first["items"]);
        assert_eq!(version(&server.client()), before);
    }
}

#[test]
fn a_large_bulks_retry_gets_its_first_answer_after_an_upgrade() {
    for version in [ClusterVersion::V9, ClusterVersion::V10] {
        let mut server = Server::start_at(version);
        create_counters(&server.client());
        let send = |server: &Server| {
            let keyed = server.client().with_header("Idempotency-Key", "once");
            let mut answer = keyed.post_lines(PATIENTLY, large_bulk("ctx._source.n += 1".into())).ok();
            answer["took"].take();
            answer
        };
        let first = send(&server);
        // A gateway of release 0.9 gives none.
        assert_eq!(first.get("epoch").is_some(), version == ClusterVersion::V10);
        server.upgrade();
        assert!(send(&server) == first && statuses(&first) == [201].into());
    }
}

#[test]
fn a_large_bulks_retry_gets_its_first_answer_whatever_has_become_of_its_stored_script() {
    let server = Server::start();
    let client = server.client();
    create_counters(&client);
    let keyed = client.with_header("Idempotency-Key", "once");
    let send = || keyed.post_lines(PATIENTLY, large_bulk(json!({"id": "raise"}))).ok()["items"].take();
    // With this script an instalment is too large to be tried at once.
    store(&client, 30_000);
    let first = send();
    store(&client, 0);
    assert!(send() == first);
    client.delete("/_scripts/raise").ok();
    assert!(send() == first);
    assert_eq!(client.get("/shop/_count?q=n:1").ok()["count"], 1100);
}
