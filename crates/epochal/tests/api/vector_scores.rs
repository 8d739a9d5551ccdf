//! Scores of vectors and the other things that stores of vectors send, at their limits.

use super::*;

/// Listing n is at `[n]`, has the price n, and is of one of three kinds.
fn line(listings: u32) -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    let properties = json!({"at": {"type": "knn_vector", "dimension": 1}, "kind": {"type": "keyword"}});
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    for some in Vec::from_iter(0..listings).chunks(10_000) {
        let listing = |n: u32| json!({"at": [n], "price": n, "kind": n % 3});
        let lines = some.iter().flat_map(|&n| [json!({"index": {"_id": n}}), listing(n)]);
        assert_eq!(client.post_lines("/shop/_bulk?timeout=120s", lines).ok()["errors"], false);
    }
    (server, client)
}

fn search(client: &Client, body: Value) -> Value {
    client.post("/shop/_search?timeout=120s", body).ok()
}

#[test]
fn a_score_that_alone_orders_the_hits_takes_more_than_100_000_matches() {
    let (_server, client) = line(100_010);
    let script = json!({"source": "knn_score", "lang": "knn", "params": {"field": "at", "query_value": [0], "space_type": "l1"}});
    let with = |mut body: Value| {
        body["query"] = json!({"script_score": {"query": {"match_all": {}}, "script": script}});
        body["size"] = 3.into();
        search(&client, body)
    };
    let total = |answer: &Value| answer["hits"]["total"]["value"].as_u64().unwrap();
    let all = with(json!({"min_score": 0, "track_total_hits": true}));
    assert_eq!((ids(&all), total(&all)), (vec!["0", "1", "2"], 100_010));
    let near = with(json!({"min_score": 0.0099}));
    assert_eq!((ids(&near), total(&near)), (vec!["0", "1", "2"], 101));

    let after = |n: u32| {
        let score = (1.0 / (1.0 + f64::from(n))) as f32;
        with(json!({"sort": ["_score", "price"], "search_after": [score, n], "track_total_hits": true}))
    };
    assert_eq!((ids(&after(2)), total(&after(2))), (vec!["3", "4", "5"], 100_010));
    assert_eq!(ids(&after(100_007)), ["100008", "100009"]);

    assert_eq!(ids(&with(json!({"collapse": {"field": "kind"}}))), ["0", "1", "2"]);
    let aggs = json!({"kinds": {"terms": {"field": "kind"}, "aggs": {"best": {"top_hits": {"size": 1}}}}});
    let filtered = with(json!({"post_filter": {"term": {"kind": 1}}, "aggs": aggs}));
    let bucket = &filtered["aggregations"]["kinds"]["buckets"][2];
    assert_eq!((ids(&filtered), ids(&bucket["best"])), (vec!["1", "4", "7"], vec!["2"]));
    assert_eq!(bucket["doc_count"], 33_336);
}

#[test]
fn scores_that_tie_at_the_ceiling_go_by_the_next_key() {
    let (_server, client) = line(5);
    let script = "1e31 * (1 + l2Squared([0], doc['at']))";
    let query = json!({"script_score": {"query": {"match_all": {}}, "script": script}});
    assert_eq!(ids(&search(&client, json!({"query": query, "sort": ["_score", "price"], "size": 2}))), ["0", "1"]);
}

#[test]
fn a_script_of_a_terms_set_says_how_many_terms_are_needed() {
    let (_server, client) = shop();
    for (id, tags) in [("a", &["red"][..]), ("b", &["red", "old"]), ("c", &["red", "old", "oak"]), ("d", &["oak"])] {
        client.put(&format!("/shop/_doc/{id}"), json!({"tags": tags, "price": tags.len()})).ok();
    }
    for (source, expected) in [
        ("params.num_terms", &["b", "c"][..]),
        ("0", &["a", "b", "c"]),
        ("params.num_terms + 1", &[]),
        ("Math.max(params.num_terms, doc[params.field].size())", &["b"]),
        ("doc['price'].value - 0.5", &["a", "b", "c"]),
        ("doc['price'].value", &["a", "b"]),
    ] {
        let script = json!({"source": source, "params": {"field": "tags"}});
        let query = json!({"terms_set": {"tags": {"terms": ["red", "old"], "minimum_should_match_script": script}}});
        assert_eq!(ids(&search(&client, json!({"query": query, "sort": "price"}))), expected, "{source}");
    }
}

#[test]
fn the_space_of_an_index_is_final_and_only_for_fields_without_a_method() {
    let server = Server::start();
    let client = server.client();
    let own = json!({"type": "knn_vector", "dimension": 2, "method": {"name": "hnsw"}});
    let settings = json!({"index.knn.space_type": "cosinesimil"});
    client.put("/shop", json!({"settings": settings, "mappings": {"properties": {"own": own}}})).ok();
    for _ in 0..2 {
        client.put("/shop/_mapping", json!({"properties": {"bare": {"type": "knn_vector", "dimension": 2}}})).ok();
    }
    client.put("/shop/_doc/1", json!({"own": [2, 0], "bare": [2, 0]})).ok();
    let score = |field: &str| {
        search(&client, json!({"query": {"knn": {field: {"vector": [1, 0], "k": 1}}}}))["hits"]["max_score"].take()
    };
    assert_eq!([score("own"), score("bare")], [0.5, 1.0]);
    refused(client.put("/shop/_settings", json!({"knn.space_type": "l2"})), 400, "illegal_argument_exception", "final");
    let other = client.put("/other", json!({"settings": {"knn.space_type": "hamming"}}));
    refused(other, 400, "illegal_argument_exception", "[cosinesimil]");
}

#[test]
fn a_filter_may_ask_whether_there_is_a_field_of_vectors() {
    let (_server, client) = line(2);
    let query = json!({"script": {"script": "doc.containsKey('at') && doc['price'].value > 0"}});
    assert_eq!(ids(&search(&client, json!({"query": query}))), ["1"]);
    let query = json!({"script_score": {"query": query, "script": "def name = 'at'; doc[name].size()"}});
    assert_eq!(search(&client, json!({"query": query}))["hits"]["max_score"], 1.0);
}

#[test]
fn a_long_question_with_typos_finds_a_keyword_that_is_nearly_the_same() {
    let (_server, client) = shop();
    let question = "is it oak or pine? ".repeat(100);
    client.put("/shop/_doc/near", json!({"tags": format!("{question}?")})).ok();
    client.put("/shop/_doc/far", json!({"tags": format!("{question}???")})).ok();
    let query = json!({"match": {"tags": {"query": question, "fuzziness": "AUTO"}}});
    assert_eq!(ids(&search(&client, json!({"query": query}))), ["near"]);
}
