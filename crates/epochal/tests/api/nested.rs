//! Nested objects. `testing/differential` compares far more searches of them with OpenSearch.

use super::*;
use crate::harness::Cluster;

fn mappings() -> Value {
    json!({"properties": {
        "title": {"type": "text"},
        "variants": {"type": "nested", "properties": {
            "colour": {"type": "keyword", "copy_to": ["colours"]},
            "name": {"type": "text"},
            "price": {"type": "integer"},
            "stock": {"type": "nested", "properties": {"count": {"type": "integer"}, "town": {"type": "keyword"}}},
        }},
        "colours": {"type": "keyword"},
    }})
}

fn fill(client: &Client) {
    client.put("/shop", json!({"mappings": mappings()})).ok();
    let stock = json!([{"town": "Graz", "count": 0}, {"town": "Linz", "count": 4}]);
    let listings = [
        json!([
            {"colour": "red", "price": 10, "name": "dark oak", "stock": {"town": "Graz", "count": 2}},
            {"colour": "blue", "price": 50, "name": "light pine", "stock": stock},
        ]),
        json!([{"colour": "red", "price": 60, "name": "oak dark"}, null, {"colour": "red", "price": 20}]),
        json!({"colour": "blue", "price": 5, "name": ["dark", "oak"]}),
        json!([]),
    ];
    for (id, variants) in (1..).zip(listings) {
        client.put(&format!("/shop/_doc/{id}"), json!({"title": "table", "variants": variants})).ok();
    }
}

fn variants() -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    fill(&client);
    (server, client)
}

fn nested(path: &str, query: Value) -> Value {
    json!({"nested": {"path": path, "query": query}})
}

fn colour(colour: &str) -> Value {
    json!({"term": {"variants.colour": colour}})
}

fn dear_red() -> Value {
    nested("variants", json!({"bool": {"filter": [colour("red"), {"range": {"variants.price": {"gte": 50}}}]}}))
}

fn found(client: &Client, query: Value) -> String {
    let answer = client.post("/shop/_search", json!({"query": query})).ok();
    let mut ids = ids(&answer);
    ids.sort_unstable();
    ids.join(" ")
}

#[test]
fn one_object_must_match_the_whole_query() {
    let (_server, client) = variants();
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"], mappings());
    let with = |query| found(&client, nested("variants", query));
    assert_eq!(found(&client, dear_red()), "2");
    assert_eq!(found(&client, json!({"bool": {"must_not": dear_red()}})), "1 3 4");
    assert_eq!(with(json!({"bool": {"must_not": colour("red")}})), "1 3");
    assert_eq!(with(json!({"match_all": {}})), "1 2 3");
    assert_eq!(with(json!({"match": {"variants.name": {"query": "dark pine", "operator": "and"}}})), "");
    assert_eq!(with(json!({"match_phrase": {"variants.name": "dark oak"}})), "1");
    assert_eq!(with(json!({"match_phrase": {"variants.name": {"query": "dark oak", "slop": 2}}})), "1 2");

    let in_graz = json!([{"term": {"variants.stock.town": "Graz"}}, {"range": {"variants.stock.count": {"gt": 0}}}]);
    let in_graz = nested("variants.stock", json!({"bool": {"filter": in_graz}}));
    assert_eq!(with(json!({"bool": {"filter": [colour("red"), in_graz]}})), "1");
    assert_eq!(with(json!({"bool": {"filter": [colour("blue"), in_graz]}})), "");
}

#[test]
fn the_fields_of_objects_exist_only_inside_a_nested_query() {
    let (_server, client) = variants();
    assert_eq!(found(&client, colour("red")), "");
    assert_eq!(found(&client, json!({"exists": {"field": "variants"}})), "");
    assert_eq!(found(&client, json!({"multi_match": {"query": "oak"}})), "");
    assert_eq!(found(&client, nested("variants", json!({"match": {"title": "table"}}))), "");
    assert_eq!(found(&client, json!({"term": {"colours": "red"}})), "1 2");
    let answer = client.post("/shop/_search", json!({"aggs": {"a": {"max": {"field": "variants.price"}}}})).ok();
    assert_eq!(answer["aggregations"]["a"]["value"], Value::Null);
}

#[test]
fn scores_go_by_the_live_objects_and_are_combined_by_the_mode() {
    let (_server, client) = variants();
    let score = |mode: &str| {
        let query =
            json!({"nested": {"path": "variants", "score_mode": mode, "query": {"match": {"variants.name": "oak"}}}});
        let answer =
            client.post("/shop/_search", json!({"query": query, "post_filter": {"ids": {"values": ["9"]}}})).ok();
        hits(&answer)[0]["_score"].as_f64().unwrap()
    };
    client.put("/shop/_doc/9", json!({"variants": vec![json!({"name": "oak oak oak"}); 5]})).ok();
    client.put("/shop/_doc/9", json!({"variants": [{"name": "oak"}, {"name": "oak and ash"}]})).ok();
    client.delete("/shop/_doc/3").ok();
    // Four of the five objects that have a name have the word, and they have ten words in all.
    let bm25 = |length: f64| (1.0_f64 + 1.5 / 4.5).ln() / (1.0 + 1.2 * (0.25 + 0.75 * length / 2.0));
    let sum = bm25(1.0) + bm25(3.0);
    for (mode, expected) in [("max", bm25(1.0)), ("min", bm25(3.0)), ("sum", sum), ("avg", sum / 2.0), ("none", 0.0)] {
        assert!((score(mode) - expected).abs() < 1e-6, "{mode}: {} is not {expected}", score(mode));
    }
}

#[test]
fn inner_hits_say_which_objects_matched_at_each_level() {
    let (_server, client) = variants();
    let mut in_stock = nested("variants.stock", json!({"range": {"variants.stock.count": {"gt": 2}}}));
    in_stock["nested"]["inner_hits"] = json!({});
    let pine = json!({"match": {"variants.name": {"query": "pine", "_name": "wood"}}});
    let mut query = nested("variants", json!({"bool": {"must": [pine, in_stock]}}));
    query["nested"]["inner_hits"] =
        json!({"name": "best", "_source": ["variants.price"], "highlight": {"fields": {"variants.name": {}}}});
    let body = json!({"query": query, "_source": false, "aggs": {"top": {"top_hits": {}}}});
    let answer = client.post("/shop/_search", body).ok();
    assert_eq!(hits(&answer["aggregations"]["top"])[0]["inner_hits"], hits(&answer)[0]["inner_hits"]);

    assert_eq!(hits(&answer)[0]["matched_queries"], Value::Null);
    let [variant] = hits(&hits(&answer)[0]["inner_hits"]["best"]) else { panic!("{answer}") };
    assert_eq!(variant["_nested"], json!({"field": "variants", "offset": 1}));
    assert_eq!(variant["_source"], json!({"price": 50}));
    assert_eq!(variant["highlight"], json!({"variants.name": ["light <em>pine</em>"]}));
    assert_eq!(variant["matched_queries"], json!(["wood"]));
    let [stock] = hits(&variant["inner_hits"]["variants.stock"]) else { panic!("{answer}") };
    assert_eq!(stock["_nested"], json!({"field": "variants", "offset": 1, "_nested": {"field": "stock", "offset": 1}}));
    assert_eq!(stock["_source"], json!({"town": "Linz", "count": 4}));
}

#[test]
fn a_sort_takes_only_the_objects_that_pass_its_filter() {
    let (_server, client) = variants();
    let sorted = |mode: &str, filter: Value| {
        let key = json!({"variants.price": {"mode": mode, "nested": {"path": "variants", "filter": filter}}});
        let answer = client.post("/shop/_search", json!({"sort": key, "size": 2})).ok();
        json!(Vec::from_iter(hits(&answer).iter().map(|hit| [&hit["_id"], &hit["sort"][0]])))
    };
    assert_eq!(sorted("min", json!({"match_all": {}})), json!([["3", 5], ["1", 10]]));
    assert_eq!(sorted("max", colour("red")), json!([["1", 10], ["2", 60]]));
    assert_eq!(sorted("avg", colour("red")), json!([["1", 10], ["2", 40]]));
    assert_eq!(sorted("sum", json!({"match": {"variants.name": "dark light"}}))[0], json!(["3", 5]));
}

#[test]
fn aggregations_count_objects_and_go_back_up_to_their_listings() {
    let (_server, client) = variants();
    let inner = json!({
        "cheapest": {"min": {"field": "variants.price"}},
        "listings": {"reverse_nested": {}, "aggs": {"variants": {"nested": {"path": "variants"}}}},
        "stock": {"nested": {"path": "variants.stock"}, "aggs": {"all": {"sum": {"field": "variants.stock.count"}}}},
    });
    let colours = json!({"colours": {"terms": {"field": "variants.colour"}, "aggs": inner}});
    let body = json!({"size": 0, "aggs": {"variants": {"nested": {"path": "variants"}, "aggs": colours}}});
    let all = &client.post("/shop/_search", body).ok()["aggregations"]["variants"];
    assert_eq!(all["doc_count"], 5);
    let bucket = |key, count, cheapest: f64, variants, stock: [u32; 2]| {
        json!({
            "key": key,
            "doc_count": count,
            "cheapest": {"value": cheapest},
            "listings": {"doc_count": 2, "variants": {"doc_count": variants}},
            "stock": {"doc_count": stock[0], "all": {"value": f64::from(stock[1])}},
        })
    };
    assert_eq!(
        all["colours"]["buckets"],
        json!([bucket("red", 3, 10.0, 4, [1, 2]), bucket("blue", 2, 5.0, 3, [2, 4])])
    );
}

#[test]
fn a_point_in_time_keeps_its_objects_across_edits_and_a_restart() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    fill(&client);
    let pit = json!({"id": client.send("POST", "/shop/_search/point_in_time?keep_alive=5m", "").ok()["pit_id"]});
    let search = json!({"pit": pit, "query": nested("variants", json!({"match": {"variants.name": "oak"}}))});
    let before = client.post("/_search", search.clone()).ok()["hits"].take();
    client.post("/shop/_update/1", json!({"doc": {"variants": [{"colour": "red", "price": 70, "name": "ash"}]}})).ok();
    client.delete("/shop/_doc/2").ok();
    cluster.kill(1);
    cluster.start_node(1);
    cluster.wait_serving(1);

    let client = cluster.client(1);
    assert_eq!(found(&client, dear_red()), "1");
    assert_eq!(client.post("/_search", search).ok()["hits"], before);
    assert_eq!(ids(&client.post("/_search", json!({"pit": pit, "query": dear_red()})).ok()), ["2"]);
}

#[test]
fn what_cannot_be_done_is_refused_by_name() {
    let (_server, client) = variants();
    let search = |body: Value, error, cause| drop(refused(client.post("/shop/_search", body), 400, error, cause));
    let all = json!({"match_all": {}});
    search(json!({"query": nested("title", all.clone())}), "query_shard_exception", "[title]");
    search(json!({"query": nested("variants", nested("variants", all))}), "query_shard_exception", "inside");
    search(json!({"query": nested("variants", json!({"ids": {"values": ["1"]}}))}), "query_shard_exception", "[ids]");
    search(json!({"aggs": {"a": {"reverse_nested": {}}}}), "illegal_argument_exception", "[nested]");

    refused(client.put("/shop/_doc/5", json!({"variants.price": 1})), 400, "mapper_parsing_exception", "[variants]");
    client.put("/shop/_doc/5", json!({"seller": {"name": "Ann"}})).ok();
    let remapped = client.put("/shop/_mapping", json!({"properties": {"seller": {"type": "nested"}}}));
    refused(remapped, 400, "illegal_argument_exception", "non-nested");

    client.put("/shop/_settings", json!({"mapping.nested_objects.limit": 1})).ok();
    refused(client.put("/shop/_doc/5", json!({"variants": [{}, {}]})), 400, "mapper_parsing_exception", "limit of [1]");
    client.delete("/shop/_doc/1").ok();
}

#[test]
fn a_field_of_other_objects_has_buckets_of_zero() {
    let (_server, client) = shop();
    client.put("/shop/_mapping", json!({"properties": {"parts": {"type": "nested"}}})).ok();
    client.put("/shop/_doc/1", json!({"price": 3, "parts": [{"n": 5}]})).ok();
    let terms = |field: &str| json!({"terms": {"field": field, "min_doc_count": 0}});
    let aggs =
        json!({"inner": terms("parts.n"), "down": {"nested": {"path": "parts"}, "aggs": {"outer": terms("price")}}});
    let found = client.post("/shop/_search", json!({"aggs": aggs})).ok()["aggregations"].take();
    assert_eq!(found["inner"]["buckets"], json!([{"key": 5, "doc_count": 0}]));
    assert_eq!(found["down"]["outer"]["buckets"], json!([{"key": 3, "doc_count": 0}]));
}

#[test]
fn sorted_inner_hits_show_a_score_only_among_their_sort_values() {
    let (_server, client) = variants();
    let mut query = nested("variants", colour("red"));
    query["nested"]["inner_hits"] = json!({"sort": ["_score", "variants.price"]});
    let answer = client.post("/shop/_search", json!({"query": query})).ok();
    let list = &hits(&answer)[0]["inner_hits"]["variants"];
    assert!(list["hits"]["max_score"].is_null() && hits(list)[0]["_score"].is_null(), "{list}");
    assert!(hits(list)[0]["sort"][0].is_f64());
}

#[test]
fn bare_totals_are_also_those_of_inner_hits_and_top_hits() {
    let (_server, client) = variants();
    let search = |body| client.post("/shop/_search?rest_total_hits_as_int=true", body).ok();
    let query = json!({"nested": {"path": "variants", "query": colour("blue"), "inner_hits": {}}});
    let answer = search(json!({"query": query, "aggs": {"best": {"top_hits": {}}}}));
    for hits in [&answer["hits"], &answer["aggregations"]["best"]["hits"]] {
        assert_eq!(hits["total"], 2);
        assert_eq!(hits["hits"][0]["inner_hits"]["variants"]["hits"]["total"], 1);
    }
    let collapse = json!({"field": "colours", "inner_hits": {"name": "alike"}});
    let answer = search(json!({"query": {"ids": {"values": ["2"]}}, "collapse": collapse}));
    assert_eq!(answer["hits"]["hits"][0]["inner_hits"]["alike"]["hits"]["total"], 1);
}

#[test]
fn the_depth_of_a_dis_max_does_not_multiply_its_work() {
    let server = Server::start();
    let client = server.client();
    fill(&client);
    let from = |price: u32| json!({"range": {"variants.price": {"gte": price}}});
    let widest = json!({"dis_max": {"queries": Vec::from_iter((60..560).map(from))}});
    let deepest = (0..27).fold(widest, |query, _| json!({"dis_max": {"queries": [query, from(55)]}}));
    let search = json!({"query": {"nested": {"path": "variants", "query": deepest}}});
    assert_eq!(client.post("/shop/_search?timeout=25s", search).ok()["hits"]["total"]["value"], 1);
}

#[test]
fn a_lone_star_finds_and_marks_the_words_of_objects() {
    let server = Server::start();
    let client = server.client();
    let parts = json!({"type": "nested", "properties": {"name": {"type": "text"}}});
    client.put("/shop", json!({"mappings": {"properties": {"parts": parts}}})).ok();
    client.put("/shop/_doc/1", json!({"parts": [{"name": ""}, {"name": "Oak leg"}]})).ok();
    client.put("/shop/_doc/2", json!({"parts": [{"name": ""}]})).ok();
    let inner_hits = json!({"highlight": {"fields": {"parts.name": {}}}});
    let nested = json!({"path": "parts", "query": {"wildcard": {"parts.name": "*"}}, "inner_hits": inner_hits});
    let answer = client.post("/shop/_search", json!({"query": {"nested": nested}})).ok();
    assert_eq!(ids(&answer), ["1"]);
    let marks = hits(&hits(&answer)[0]["inner_hits"]["parts"]).iter().map(|hit| &hit["highlight"]["parts.name"][0]);
    assert_eq!(Vec::from_iter(marks), ["<em>Oak</em> <em>leg</em>"]);
}
