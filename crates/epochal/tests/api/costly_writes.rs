//! Small writes that would make much work.

use super::*;
use crate::harness::Cluster;

fn items(answer: &Value) -> impl Iterator<Item = &Value> {
    answer["items"].as_array().unwrap().iter().flat_map(|item| item.as_object().unwrap().values())
}

/// Checks that the first few items succeeded and the rest were told to come in smaller bulks. Tells how many succeeded.
#[track_caller]
fn applied_prefix(answer: &Value) -> usize {
    let applied = items(answer).take_while(|item| item.get("error").is_none()).count();
    assert_eq!(answer["errors"], true);
    for item in items(answer).skip(applied) {
        assert_eq!((&item["status"], &item["error"]["type"]), (&json!(429), &json!("rejected_execution_exception")));
        assert!(item["error"]["reason"].as_str().unwrap().contains("send smaller bulks"), "{item}");
    }
    applied
}

#[test]
fn patches_beyond_the_budget_fail_alike_on_every_replica_and_at_every_replay() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    client.put("/shop", json!({"mappings": {"dynamic": false, "properties": {"tags": {"type": "keyword"}}}})).ok();
    client.put("/shop/_doc/1?timeout=30s", json!({"n": 0, "picture": "x".repeat(1_000_000)})).ok();
    let patches = (1..=1000).flat_map(|n| [json!({"update": {"_id": "1"}}), json!({"doc": {"n": n}})]);
    let applied = applied_prefix(&client.post_lines("/shop/_bulk?timeout=30s&atomic=true", patches).ok());
    assert!((10..100).contains(&applied), "{applied}");

    (0..3).for_each(|node| cluster.kill(node));
    cluster.up();
    for client in (0..3).map(|node| cluster.client(node)) {
        assert_eq!(client.get("/shop/_source/1?_source=n").ok(), json!({"n": applied}));
    }
    assert_still_serves(&client);
}

#[test]
fn each_update_is_shown_through_its_own_filter_or_that_of_the_url() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({"title": "oak", "price": 0})).ok();
    let filters = [json!(null), json!("ti*"), json!(false), json!(null), json!(true)];
    let lines = filters.iter().zip(1..).flat_map(|(filter, price)| {
        [json!({"update": {"_id": "1", "_source": filter}}), json!({"doc": {"price": price}})]
    });
    let keyed = client.with_header("Idempotency-Key", "once");
    let send = || keyed.post_lines("/shop/_bulk?_source=price", lines.clone()).ok();
    let expected = json!([{"price": 1}, {"title": "oak"}, null, {"price": 4}, {"title": "oak", "price": 5}]);
    for answer in [send(), send()] {
        assert_eq!(Value::from_iter(items(&answer).map(|item| item["get"]["_source"].clone())), expected);
    }
    let stars = json!({"doc": {}, "_source": "*".repeat(1_000_000) + "z"});
    refused(client.post("/shop/_update/1", stars), 400, "illegal_argument_exception", "[_source] is limited");
}

#[test]
fn one_epoch_creates_only_so_many_indexes() {
    let (_server, client) = shop();
    let lines = (0..2000).flat_map(|n| [json!({"index": {"_index": format!("i{n}")}}), json!({"a": 1})]);
    assert_eq!(applied_prefix(&client.post_lines("/_bulk?timeout=30s&atomic=true", lines).ok()), 256);
    client.get("/i256").expect(404);
}

#[test]
fn in_a_cluster_that_is_full_of_indexes_only_the_writes_to_new_ones_fail() {
    let (_server, client) = shop();
    let write_to = |indexes: &[String]| {
        let lines = indexes.iter().flat_map(|index| [json!({"index": {"_index": index}}), json!({})]);
        let answer = client.post_lines("/_bulk?timeout=30s", lines).ok();
        Vec::from_iter(answer["items"].as_array().unwrap().iter().map(|item| item["index"]["status"].clone()))
    };
    let tenants = Vec::from_iter((2..1500).map(|number| format!("tenant-{number}")));
    assert!(tenants.chunks(250).flat_map(write_to).all(|status| status == 201));
    assert_eq!(write_to(&["last", "late", "shop", "last"].map(String::from)), [201, 429, 201, 201]);
    refused(client.put("/late/_doc/1", json!({})), 400, "illegal_argument_exception", "at most 1500 indexes");
    refused(client.put("/late", json!({})), 400, "illegal_argument_exception", "at most 1500 indexes");
    // But a restore brings back all that a cluster had.
    client.with_header("Epochal-Restoring", "true").put("/late", json!({})).ok();
}
