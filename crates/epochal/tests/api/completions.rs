//! The `completion` suggester. The expected answers are OpenSearch's.

use super::*;

fn shop_with(properties: Value) -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    (server, client)
}

fn options(client: &Client, prefix: &str, mut completion: Value, mut search: Value) -> Vec<Value> {
    completion["field"] = "name".into();
    search["suggest"] = json!({"s": {"prefix": prefix, "completion": completion}});
    client.post("/shop/_search", search).ok()["suggest"]["s"][0]["options"].as_array().unwrap().clone()
}

fn texts(client: &Client, prefix: &str, completion: Value) -> Vec<Value> {
    options(client, prefix, completion, json!({})).into_iter().map(|mut option| option["text"].take()).collect()
}

#[test]
fn a_context_from_a_path_is_what_its_field_indexes() {
    let name = json!({"type": "completion", "contexts": [{"name": "market", "type": "category", "path": "market"}]});
    let (_server, client) = shop_with(json!({"name": name, "market": {"type": "keyword", "normalizer": "lowercase"}}));
    client.put("/shop/_doc/1", json!({"name": "oak", "market": "DE"})).ok();
    assert_eq!(texts(&client, "oa", json!({"contexts": {"market": "de"}})), ["oak"]);
    assert!(texts(&client, "oa", json!({"contexts": {"market": "fr"}})).is_empty());
}

#[test]
fn a_context_may_come_from_a_multi_field_or_a_copy() {
    let contexts = ["brand.short", "labels", "maker.keyword"];
    let defined = contexts.map(|path| json!({"name": path.replace('.', "_"), "type": "category", "path": path}));
    let (_server, client) = shop_with(json!({
        "name": {"type": "completion", "contexts": defined},
        "brand": {"type": "text", "copy_to": "labels", "fields": {"short": {"type": "keyword", "ignore_above": 4}}},
        "labels": {"type": "keyword"},
    }));
    client.put("/shop/_doc/1", json!({"name": "oak", "brand": "acme", "maker": "acme"})).ok();
    client.put("/shop/_doc/2", json!({"name": "oat", "brand": "acorn", "maker": "acorn"})).ok();
    for context in contexts.map(|path| path.replace('.', "_")) {
        assert_eq!(texts(&client, "oa", json!({"contexts": {&context: "acme"}})), ["oak"], "{context}");
    }
    let by_prefix = json!({"contexts": {"brand_short": {"context": "ac", "prefix": true}}});
    assert_eq!(texts(&client, "oa", by_prefix), ["oak"]);
}

#[test]
fn stop_words_leave_no_trace_where_words_run_together() {
    let (_server, client) =
        shop_with(json!({"name": {"type": "completion", "analyzer": "stop", "preserve_separators": false}}));
    for name in ["The Oak Table", "Oak of the Tale", "Oak Tray", "Elm Table"] {
        client.post("/shop/_doc", json!({"name": name})).ok();
    }
    for prefix in ["oak", "the oak", "oak t"] {
        assert_eq!(texts(&client, prefix, json!({})), ["Oak Tray", "Oak of the Tale", "The Oak Table"], "{prefix}");
    }
    assert_eq!(texts(&client, "oak a ta", json!({})), ["Oak of the Tale", "The Oak Table"]);
    assert_eq!(texts(&client, "ork tabl", json!({"fuzzy": true})), ["The Oak Table"]);
}

#[test]
fn an_option_shows_of_its_document_what_a_hit_would() {
    let (_server, client) =
        shop_with(json!({"name": {"type": "completion"}, "price": {"type": "long", "store": true}}));
    client.put("/shop/_doc/1?routing=north", json!({"name": "oak", "price": 5})).ok();
    for search in [
        json!({"fields": ["price"]}),
        json!({"docvalue_fields": ["price"], "_source": false}),
        json!({"stored_fields": ["price"]}),
        json!({"script_fields": {"price": {"script": "doc['price'].value"}}}),
    ] {
        let option = &options(&client, "oa", json!({}), search)[0];
        assert_eq!((&option["fields"], &option["_routing"]), (&json!({"price": [5]}), &json!("north")));
    }
    assert_eq!(options(&client, "oa", json!({}), json!({"version": true}))[0]["_version"], 1);
}

#[test]
fn typos_are_counted_in_bytes_unless_the_search_is_aware_of_unicode() {
    let (_server, client) = shop_with(json!({"name": {"type": "completion"}}));
    for name in ["café noir", "москва", "мотор"] {
        client.post("/shop/_doc", json!({"name": name})).ok();
    }
    for (prefix, expected) in [("cafe n", [0, 1]), ("мос", [2, 2]), ("мт", [0, 0]), ("мяск", [0, 1]), ("маск", [1, 1])]
    {
        let found = [false, true].map(|it| texts(&client, prefix, json!({"fuzzy": {"unicode_aware": it}})).len());
        assert_eq!(found, expected, "{prefix}");
    }
}
