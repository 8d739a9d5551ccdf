//! Regular expressions, date math, further metrics, `composite`, and the endpoints that describe fields and queries.

use super::{hits, ids, refused, shop};
use crate::harness::{Client, Server};
use serde_json::{Value, json};

fn stocked(properties: Value, documents: &[Value]) -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    let lines = documents.iter().enumerate().flat_map(|(id, source)| [json!({"index": {"_id": id}}), source.clone()]);
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
    (server, client)
}

/// The ids of the matches, as one string.
#[track_caller]
fn matches(client: &Client, query: Value) -> String {
    let answer = client.post("/shop/_search", json!({"query": query})).ok();
    let mut found = ids(&answer);
    found.sort();
    found.concat()
}

#[track_caller]
fn aggregate(client: &Client, aggregation: Value) -> Value {
    client.post("/shop/_search", json!({"size": 0, "aggs": {"a": aggregation}})).ok()["aggregations"]["a"].take()
}

#[test]
fn patterns_match_whole_keywords_and_only_their_own_key_of_a_flat_object() {
    let (_server, client) = stocked(
        json!({"sku": {"type": "keyword", "fields": {"lower": {"type": "keyword", "normalizer": "lowercase"}}}, "more": {"type": "flat_object"}}),
        &[
            json!({"sku": "AB-12", "more": {"wood": "oak"}}),
            json!({"sku": "ab-123", "more": {"WOOD": "oak", "woods": "oak"}}),
            json!({"sku": "a&b", "more": {"wood": "Teak"}}),
        ],
    );
    for (query, expected) in [
        (json!({"regexp": {"sku": "[A-Za-z]+-\\d{2}"}}), "0"),
        (json!({"regexp": {"sku": {"value": "ab-.*", "case_insensitive": true}}}), "01"),
        (json!({"regexp": {"sku": {"value": ".&.", "flags": "NONE"}}}), "2"),
        (json!({"regexp": {"more.wood": {"value": "oak|teak", "case_insensitive": true}}}), "02"),
        (json!({"regexp": {"more": "o.k"}}), "01"),
        (json!({"wildcard": {"more.wood": "*ak"}}), "02"),
        (json!({"wildcard": {"more.wood": {"value": "?AK*", "case_insensitive": true}}}), "0"),
        (json!({"regexp": {"sku.lower": "AB-.*"}}), "01"),
        (json!({"fuzzy": {"more.wood": "oat"}}), "0"),
    ] {
        assert_eq!(matches(&client, query.clone()), expected, "{query}");
    }
    let values = json!({"query": {"ids": {"values": ["1"]}}, "docvalue_fields": ["more.wood", "more.woods"]});
    assert_eq!(hits(&client.post("/shop/_search", values).ok())[0]["fields"], json!({"more.woods": ["oak"]}));
    let intersection = json!({"query": {"regexp": {"sku": ".&."}}});
    refused(client.post("/shop/_search", intersection), 400, "illegal_argument_exception", "[&]");
}

#[test]
fn each_document_says_how_many_of_a_set_it_needs() {
    let (_server, client) = stocked(
        json!({"tags": {"type": "keyword"}, "needs": {"type": "integer"}}),
        &[
            json!({"tags": ["a", "b"], "needs": 2}),
            json!({"tags": ["a", "z"], "needs": 2}),
            json!({"tags": ["c"], "needs": 0}),
            json!({"tags": ["z"], "needs": 0}),
            json!({"tags": ["a", "b", "c"]}),
        ],
    );
    let query = json!({"terms_set": {"tags": {"terms": ["a", "b", "c"], "minimum_should_match_field": "needs"}}});
    assert_eq!(matches(&client, query), "02");
}

#[test]
fn now_stands_still_during_a_scroll() {
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let (_server, client) = stocked(json!({"at": {"type": "date"}}), &[1, 2, 3].map(|at| json!({"at": at})));
    assert_eq!(matches(&client, json!({"range": {"at": {"gte": "now-7d/d"}}})), "");
    let soon = now() + 2000;
    client.put("/shop/_doc/soon", json!({"at": soon})).ok();
    let search = json!({"query": {"range": {"at": {"lte": "now"}}}, "sort": "at", "size": 2});
    let first = client.post("/shop/_search?scroll=1m", search.clone()).ok();
    crate::harness::wait_until("its time has come", || matches(&client, search["query"].clone()) == "012soon");
    let second = client.post("/_search/scroll", json!({"scroll_id": first["_scroll_id"]})).ok();
    assert_eq!(hits(&first).len() + hits(&second).len(), first["hits"]["total"]["value"]);
}

#[test]
fn metrics_count_every_value_and_the_documents_without_one() {
    let documents = [json!({"price": [2, 2]}), json!({"price": 4}), json!({"price": 8}), json!({})];
    let (_server, client) = stocked(json!({"price": {"type": "integer"}}), &documents);
    let spread = aggregate(&client, json!({"extended_stats": {"field": "price"}}));
    assert_eq!([&spread["avg"], &spread["sum_of_squares"], &spread["variance"]], [4.0, 88.0, 6.0]);
    let percentiles = json!({"percentiles": {"field": "price", "percents": [100, 0, 50], "missing": 3}});
    assert_eq!(aggregate(&client, percentiles), json!({"values": {"0.0": 2.0, "50.0": 3.0, "100.0": 8.0}}));
    assert_eq!(aggregate(&client, json!({"avg": {"field": "price", "missing": 9}})), json!({"value": 5.0}));
    assert_eq!(aggregate(&client, json!({"sum": {"field": "nothing", "missing": 1}})), json!({"value": 4.0}));
}

#[test]
fn the_pages_of_a_composite_have_each_combination_once() {
    let documents =
        [json!({"tags": ["a", "c"], "price": [1, 2]}), json!({"tags": "a", "price": 1}), json!({"price": 3})];
    let (_server, client) = stocked(json!({"tags": {"type": "keyword"}, "price": {"type": "long"}}), &documents);
    let sources = json!([
        {"tag": {"terms": {"field": "tags", "missing_bucket": true}}},
        {"price": {"terms": {"field": "price", "order": "desc"}}},
    ]);
    let mut composite =
        json!({"composite": {"sources": sources, "size": 2}, "aggs": {"low": {"min": {"field": "price"}}}});
    let mut seen = Vec::new();
    while let page = aggregate(&client, composite.clone())
        && let Some(after) = page.get("after_key")
    {
        let row = |it: &Value| json!([it["key"]["tag"], it["key"]["price"], it["doc_count"], it["low"]["value"]]);
        seen.extend(page["buckets"].as_array().unwrap().iter().map(row));
        composite["composite"]["after"] = after.clone();
    }
    let expected = json!([[null, 3, 1, 3.0], ["a", 2, 1, 1.0], ["a", 1, 2, 1.0], ["c", 2, 1, 1.0], ["c", 1, 1, 1.0]]);
    assert_eq!(Value::from(seen), expected);
}

#[test]
fn an_unsigned_long_keeps_its_order_and_all_its_digits() {
    let documents = [json!({"hash": u64::MAX - 1}), json!({"hash": 5}), json!({"hash": "9223372036854775808.7"})];
    let (_server, client) = stocked(json!({"hash": {"type": "unsigned_long"}}), &documents);
    assert_eq!(matches(&client, json!({"range": {"hash": {"gt": i64::MAX, "lt": u64::MAX - 1}}})), "2");
    let page = client.post("/shop/_search", json!({"sort": "hash", "search_after": [5]})).ok();
    assert_eq!(Vec::from_iter(hits(&page).iter().map(|hit| &hit["sort"][0])), [1 << 63, u64::MAX - 1]);
    assert_eq!(aggregate(&client, json!({"sum": {"field": "hash"}}))["value"], 1.5 * u64::MAX as f64);
    refused(client.put("/shop/_doc/9", json!({"hash": -1})), 400, "mapper_parsing_exception", "out of range");
}

#[test]
fn fields_and_queries_are_judged_in_each_index() {
    let (_server, client) = shop();
    client.put("/old", json!({"mappings": {"properties": {"price": {"type": "keyword", "doc_values": false}}}})).ok();
    let fields = client.get("/_field_caps?fields=pr*,tags").ok()["fields"].take();
    let expected = json!({
        "price": {
            "integer": {"type": "integer", "searchable": true, "aggregatable": true, "indices": ["shop"]},
            "keyword": {"type": "keyword", "searchable": true, "aggregatable": false, "indices": ["old"]},
        },
        "tags": {"keyword": {"type": "keyword", "searchable": true, "aggregatable": true}},
    });
    assert_eq!(fields, expected);

    let query = json!({"query": {"term": {"price": "cheap"}}});
    assert_eq!(client.post("/old/_validate/query", query.clone()).ok()["valid"], true);
    let answer = client.post("/_validate/query?explain", query).ok();
    assert_eq!(answer["valid"], false);
    assert!(answer["explanations"][0]["error"].as_str().unwrap().contains("[cheap] is not a number"), "{answer}");

    let lookup = json!({"query": {"terms": {"price": {"index": "old", "id": "1", "path": "price"}}}});
    assert_eq!(client.post("/_validate/query", lookup).ok()["valid"], true);
}

#[test]
fn the_id_can_be_asked_for_as_a_field() {
    let (_server, client) = stocked(json!({"price": {"type": "long"}}), &[json!({"price": 5})]);
    let fields = |names: Value| {
        let search = json!({"stored_fields": "_none_", "docvalue_fields": names});
        hits(&client.post("/shop/_search", search).ok())[0]["fields"].clone()
    };
    assert_eq!(fields(json!(["_id", "_score"])), json!({"_id": ["0"]}));
    assert_eq!(fields(json!(["_id", "price"])), json!({"_id": ["0"], "price": [5]}));
}

#[test]
fn a_null_is_indexed_as_its_null_value_and_a_disabled_object_not_at_all() {
    let properties = json!({
        "brand": {"type": "keyword", "null_value": "none"},
        "notes": {"type": "object", "enabled": false},
        "stock": {"type": "integer", "null_value": -1},
    });
    let documents = [
        json!({"brand": null, "stock": [null, 4], "notes": {"a": 1, "b": [{"a": "x"}]}}),
        json!({"brand": [], "notes": "x".repeat(40_000)}),
        json!({"brand": "acme", "stock": 2, "notes": [1, {"a": true}]}),
    ];
    let (_server, client) = stocked(properties.clone(), &documents);
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"], properties);
    assert_eq!(client.get("/shop/_source/0").ok(), documents[0]);
    assert_eq!(matches(&client, json!({"term": {"stock": -1}})), "0");
    assert_eq!(matches(&client, json!({"term": {"notes.a": 1}})), "");
    assert_eq!(matches(&client, json!({"exists": {"field": "notes"}})), "");
    assert_eq!(matches(&client, json!({"query_string": {"query": "none"}})), "0");

    client.post("/shop/_update/0", json!({"doc": {"brand": "acme"}})).ok();
    client.post("/shop/_update/2", json!({"doc": {"brand": null}})).ok();
    assert_eq!(matches(&client, json!({"term": {"brand": "none"}})), "2");
}

#[test]
fn a_histogram_of_huge_numbers_counts_each_document_once() {
    let server = Server::start();
    let client = server.client();
    for (id, serial) in [("a", 1_i64 << 60), ("b", (1 << 60) + 512)] {
        client.put(&format!("/serials/_doc/{id}"), json!({"serial": serial})).ok();
    }
    let histogram = |interval: f64| {
        client
            .post("/serials/_search", json!({"aggs": {"h": {"histogram": {"field": "serial", "interval": interval}}}}))
    };
    let answer = histogram(1.0).ok();
    let buckets = answer["aggregations"]["h"]["buckets"].as_array().unwrap();
    assert_eq!(Vec::from_iter(buckets.iter().map(|bucket| &bucket["doc_count"])), [1, 0, 1]);
    refused(histogram(1e-300), 400, "too_many_buckets_exception", "buckets");
}
