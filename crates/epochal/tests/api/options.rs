//! The options that libraries send: those that are honoured, and those that get a warning.

use super::*;

fn warnings(reply: &Reply) -> String {
    reply.headers.get_all("warning").iter().map(|value| value.to_str().unwrap()).collect()
}

#[test]
fn what_has_no_effect_is_named_in_a_warning() {
    let server = Server::start();
    let client = server.client();
    let settings = json!({"number_of_shards": 1, "number_of_replicas": 1, "refresh_interval": "1s"});
    let title = json!({"type": "text", "norms": false, "term_vector": "with_positions_offsets"});
    let mappings = json!({"_meta": {"made": [1]}, "properties": {"title": title}});
    let created = client.put("/shop", json!({"settings": settings, "mappings": mappings}));
    for option in ["number_of_shards", "number_of_replicas", "refresh_interval", "term_vector"] {
        assert!(warnings(&created).contains(option), "{option}: {created:?}");
    }
    created.ok();
    let shop = client.get("/shop?flat_settings").ok()["shop"].take();
    assert_eq!(shop["mappings"], mappings);
    let numbers = ["index.number_of_shards", "index.number_of_replicas"].map(|name| &shop["settings"][name]);
    assert_eq!(numbers, ["1", "1"]);
    assert_eq!(client.get("/_cat/indices/shop?format=json").ok()[0]["pri"], "240");

    let remapped = client.put("/shop/_mapping", json!({"properties": {"tags": {"type": "keyword", "norms": false}}}));
    assert_eq!((remapped.status, warnings(&remapped).as_str()), (200, ""));
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"]["_meta"], json!({"made": [1]}));
}

#[test]
fn options_say_whether_missing_indexes_matter() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({})).ok();
    client.put("/shop-old/_doc/1", json!({})).ok();
    for (path, count) in [
        ("/shop,gone/_count?ignore_unavailable=true", Some(1)),
        ("/gone/_count?ignore_unavailable=true", Some(0)),
        ("/shop*/_count?expand_wildcards=open,closed&ignore_throttled=true", Some(2)),
        ("/shop*/_count?expand_wildcards=none", Some(0)),
        ("/shop*,-shop-old/_count", Some(1)),
        ("/shop,gone/_count", None),
        ("/shop,gone*/_count?allow_no_indices=false", None),
        ("/gone/_count?ignore_unavailable=true&allow_no_indices=false", None),
    ] {
        let answer = client.get(path).expect(if count.is_some() { 200 } else { 404 });
        assert_eq!(answer["count"].as_u64(), count, "{path}");
    }
    let lines = [json!({"index": "gone", "ignore_unavailable": true}), json!({"sort": "price"})];
    assert!(hits(&client.post_lines("/_msearch", lines).ok()["responses"][0]).is_empty());
    assert_eq!(client.send("HEAD", "/gone*", "").status, 404);
}

#[test]
fn settings_change_and_the_window_follows() {
    let (_server, client) = shop();
    let lines = (0..10_500).flat_map(|price| [json!({"index": {"_id": price}}), json!({"price": price})]);
    client.post_lines("/shop/_bulk?timeout=30s", lines).ok();
    let deep = || client.get("/shop/_search?from=10400&size=2&sort=price&timeout=30s");
    refused(deep(), 400, "illegal_argument_exception", "[10000]");
    client.put("/shop/_settings", json!({"index": {"max_result_window": 50_000, "refresh_interval": -1}})).ok();
    assert_eq!(ids(&deep().ok()), ["10400", "10401"]);
    let shown = client.get("/shop/_settings/index.refresh*").ok();
    assert_eq!(shown["shop"]["settings"], json!({"index": {"refresh_interval": "-1"}}));
    client.put("/_settings", json!({"settings": {"index.max_result_window": null}})).ok();
    deep().expect(400);
    for wrong in ["number_of_shards", "blocks.read", "colour"] {
        refused(client.put("/shop/_settings", json!({wrong: true})), 400, "illegal_argument_exception", wrong);
    }
}

#[test]
fn analyzers_can_be_given_until_a_field_is_indexed_with_them() {
    let server = Server::start();
    let client = server.client();
    let analysis = |kind: &str| json!({"analysis": {"analyzer": {"default": {"type": kind}}}});
    client.put("/shop", json!({})).ok();
    client.put("/shop/_settings", analysis("english")).ok();
    client.put("/shop/_doc/1", json!({"title": "tables"})).ok();
    refused(client.put("/shop/_settings", analysis("standard")), 400, "illegal_argument_exception", "[title]");
    assert_eq!(ids(&client.post("/shop/_search", json!({"query": {"match": {"title": "table"}}})).ok()), ["1"]);
}

#[test]
fn a_hit_names_the_queries_that_it_matches() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({"title": "oak table", "price": 5})).ok();
    client.put("/shop/_doc/2", json!({"title": "pine table", "price": 9})).ok();
    let should = json!([
        {"match": {"title": {"query": "oak", "_name": "oak"}}},
        {"range": {"price": {"gte": 6, "_name": "dear"}}},
        {"terms": {"tags": ["sale"], "_name": "sale"}},
    ]);
    let answer =
        client.post("/shop/_search?sort=price", json!({"query": {"bool": {"should": should, "_name": "any"}}}));
    let names = Value::from_iter(hits(&answer.ok()).iter().map(|hit| hit["matched_queries"].clone()));
    assert_eq!(names, json!([["any", "oak"], ["any", "dear"]]));
}

#[test]
fn a_hit_shows_fields_in_three_ways() {
    let server = Server::start();
    let client = server.client();
    let properties = json!({
        "title": {"type": "text", "store": true},
        "tags": {"type": "keyword", "ignore_above": 4},
        "weight": {"type": "float"},
        "listed": {"type": "date"},
    });
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    let listing =
        json!({"title": "Oak", "tags": ["b", "a", "b", "lengthy"], "weight": [2, 0.1], "listed": "1970-01-02"});
    client.put("/shop/_doc/1", listing).ok();
    let hit = |search: Value| hits(&client.post("/shop/_search", search).ok())[0].clone();

    let stored = hit(json!({"stored_fields": "*"}));
    assert_eq!((&stored["fields"], stored.get("_source")), (&json!({"title": ["Oak"]}), None));
    assert_eq!(hit(json!({"stored_fields": "_none_"})), json!({"_index": "shop", "_score": 1.0}));
    let sorted = hit(json!({"docvalue_fields": ["t*", "weight", {"field": "listed", "format": "epoch_millis"}]}));
    assert_eq!(
        sorted["fields"],
        json!({"tags": ["a", "b"], "weight": [f64::from(0.1f32), 2.0], "listed": ["86400000"]})
    );
    let mapped = hit(json!({"fields": ["*"], "_source": false}));
    let listed = "1970-01-02T00:00:00.000Z";
    let expected = json!({"title": ["Oak"], "tags": ["b", "a", "b"], "weight": [2.0, 0.1], "listed": [listed]});
    assert_eq!(mapped["fields"], expected);
    let collapsed = hit(json!({"fields": ["title"], "collapse": {"field": "listed"}}));
    assert_eq!(collapsed["fields"], json!({"title": ["Oak"], "listed": [listed]}));
    refused(client.get("/shop/_search?docvalue_fields=title"), 400, "illegal_argument_exception", "text");
}

#[test]
fn nodes_health_and_aliases_are_listed() {
    let (_server, client) = shop();
    client.put("/shop/_alias/live", json!({"is_write_index": true})).ok();
    assert_eq!(client.get("/_cat/aliases/li*").text, "live shop - - - true\n");
    assert_eq!(client.get("/_cat/aliases/other").text, "");
    assert_eq!(client.get("/_cluster/health/live?wait_for_status=yellow").ok()["active_primary_shards"], 240);
    assert_eq!(client.get("/_cat/health?format=json").ok()[0]["status"], "green");
    let nodes = client.get("/_nodes/_all/http").ok();
    let node = nodes["nodes"].as_object().unwrap().values().next().unwrap();
    assert_eq!(format!("http://{}", node["http"]["publish_address"].as_str().unwrap()), client.url);
    assert_eq!(client.get("/_nodes/stats").ok()["_nodes"]["total"], 1);
}

#[test]
fn javas_high_level_client_is_understood_and_can_read_errors() {
    let (_server, client) = shop();
    let java = client.with_header("User-Agent", "Apache-HttpAsyncClient/4.1.5 (Java/17)");
    java.put("/shop/_create/1", json!({})).ok();
    let match_all = json!({"query": {"wrapper": {"query": "eyJtYXRjaF9hbGwiOnt9fQ=="}}});
    assert_eq!(ids(&java.post("/shop/_search", match_all).ok()), ["1"]);
    for error in [java.put("/shop/_create/1", json!({})).expect(409), java.get("/gone/_search").expect(404)] {
        assert_eq!(Vec::from_iter(error.as_object().unwrap().keys()), ["error", "status"]);
    }
    assert!(client.put("/shop/_create/1", json!({})).expect(409)["_epoch"].is_u64());
}

#[test]
fn the_url_drops_nothing_that_opensearch_takes_from_the_body() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop/_doc/1", json!({"price": 70, "stock": 2})).ok();
    let answer = client.post("/shop/_search?docvalue_fields=stock", json!({"docvalue_fields": ["price"]})).ok();
    assert_eq!(hits(&answer)[0]["fields"], json!({"price": [70], "stock": [2]}));
    let ask = |path: &str| client.post(&format!("/shop/{path}?q=stock:9"), json!({"query": {"term": {"price": 70}}}));
    assert_eq!(ask("_search").ok()["hits"]["total"]["value"], 0);
    assert_eq!(ask("_explain/1").ok()["matched"], true);
    for path in ["_count", "_validate/query"] {
        refused(ask(path), 400, "illegal_argument_exception", "[q]");
    }
}

#[test]
fn filter_path_keeps_the_order_of_keyed_buckets() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop/_doc/1", json!({"price": 70})).ok();
    let range = json!({"field": "price", "keyed": true, "ranges": [{"from": 50, "to": 100}, {"from": 100}]});
    let path = "/shop/_search?filter_path=aggregations.*.buckets.*.doc_count";
    let answer = client.post(path, json!({"aggs": {"prices": {"range": range}}})).ok();
    let buckets = answer["aggregations"]["prices"]["buckets"].as_object().unwrap();
    assert_eq!(Vec::from_iter(buckets.keys()), ["50.0-100.0", "100.0-*"]);
}

#[test]
fn options_that_change_an_answer_in_opensearch_are_obeyed_or_refused() {
    let server = Server::start();
    let client = server.client();
    let properties = json!({"word": {"type": "text"}, "hint": {"type": "completion"}});
    client.put("/words", json!({"mappings": {"properties": properties}})).ok();
    let words = ["cat", "cab", "can", "cap"].into_iter();
    client
        .post_lines("/words/_bulk", words.flat_map(|it| [json!({"index": {}}), json!({"word": it, "hint": it})]))
        .ok();

    let mut fuzzy = json!({"query": "cat", "fuzziness": 1, "max_expansions": 2});
    let found = |options: &Value| {
        hits(&client.post("/words/_search", json!({"query": {"match": {"word": options}}})).ok()).len()
    };
    assert_eq!(found(&fuzzy), 2);
    fuzzy["fuzzy_rewrite"] = "top_terms_blended_freqs_50".into();
    assert_eq!(found(&fuzzy), 4);

    let suggest = json!({"a": {"prefix": "ca", "completion": {"field": "hint", "size": 3, "shard_size": 2}}});
    let answer = client.post("/words/_search", json!({"suggest": suggest})).ok();
    assert_eq!(answer["suggest"]["a"][0]["options"].as_array().unwrap().len(), 2);

    for (option, value) in [("norms", json!(true)), ("index_options", json!("freqs"))] {
        let mappings =
            json!({"properties": {"a": {"type": "text", "fields": {"raw": {"type": "keyword", option: value}}}}});
        let template = json!({"index_patterns": ["new"], "mappings": mappings});
        for (path, body) in
            [("/new", json!({"mappings": mappings})), ("/words/_mapping", mappings), ("/_template/t", template)]
        {
            refused(client.put(path, body), 400, "mapper_parsing_exception", option);
        }
    }
}
