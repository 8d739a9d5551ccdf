//! `hybrid` and search pipelines. The scores are worked out by hand, from the formulas in OpenSearch's source.

use super::*;
use crate::harness::{epochal, stdout};

/// By [`near`], the first three score 1, 0.5 and 0.2. By [`liked`], the last three score 4, 1 and 8.
fn shop() -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    let picture = json!({"type": "knn_vector", "dimension": 1});
    client.put("/shop", json!({"mappings": {"properties": {"picture": picture, "kind": {"type": "keyword"}}}})).ok();
    for (id, title, kind, picture, likes) in [
        ("a", "pine desk", "desk", 0, 3),
        ("b", "old oak desk", "desk", 1, 4),
        ("c", "oak stool", "seat", 2, 1),
        ("d", "old oak lamp", "lamp", 9, 8),
        ("e", "wool rug", "rug", 8, 2),
    ] {
        let listing = json!({"title": title, "kind": kind, "picture": [picture], "likes": likes});
        client.put(&format!("/shop/_doc/{id}"), listing).ok();
    }
    (server, client)
}

fn near() -> Value {
    json!({"knn": {"picture": {"vector": [0], "k": 3}}})
}

fn liked() -> Value {
    let (query, likes) = (json!({"match": {"title": "oak"}}), json!({"field": "likes"}));
    json!({"function_score": {"query": query, "field_value_factor": likes, "boost_mode": "replace"}})
}

fn hybrid(mut options: Value) -> Value {
    options["queries"] = json!([near(), liked()]);
    json!({"hybrid": options})
}

fn pipeline(normalization: &str, combination: &str, weights: &[f64]) -> Value {
    let combination = json!({"technique": combination, "parameters": {"weights": weights}});
    let processor = match normalization {
        "rank" => json!({"score-ranker-processor": {"combination": combination}}),
        _ => {
            json!({"normalization-processor": {"normalization": {"technique": normalization}, "combination": combination}})
        }
    };
    json!({"phase_results_processors": [processor]})
}

fn search(client: &Client, mut body: Value) -> Value {
    body.as_object_mut().unwrap().entry("query").or_insert(hybrid(json!({})));
    client.post("/shop/_search", body).ok()
}

#[test]
fn each_technique_has_the_scores_of_opensearch() {
    let (_server, client) = shop();
    let (b, norm) = ([0.375f64, 3.0 / 7.0], 1.29f64.sqrt());
    let z = [(1.0 - 1.7 / 3.0) / 0.404_145_19, (8.0 - 13.0 / 3.0) / 3.511_884_6];
    for (pipeline, expected) in [
        (json!("_none"), [0.5, (b[0] + b[1]) / 2.0, 0.001, 0.5]),
        (pipeline("min_max", "arithmetic_mean", &[0.3, 0.7]), [0.3, 0.3 * b[0] + 0.7 * b[1], 0.001, 0.7]),
        (pipeline("min_max", "geometric_mean", &[]), [1.0, (b[0] * b[1]).sqrt(), 0.001, 1.0]),
        (pipeline("min_max", "harmonic_mean", &[]), [1.0, 0.4, 0.001, 1.0]),
        (
            pipeline("l2", "arithmetic_mean", &[]),
            [0.5 / norm, 0.25 / norm + 2.0 / 9.0, 0.1 / norm + 0.5 / 9.0, 4.0 / 9.0],
        ),
        (pipeline("z_score", "arithmetic_mean", &[]), [z[0] / 2.0, 0.001, 0.001, z[1] / 2.0]),
        (pipeline("rank", "rrf", &[]), [1.0 / 61.0, 2.0 / 62.0, 2.0 / 63.0, 1.0 / 61.0]),
        (pipeline("rank", "rrf", &[1.0, 0.0]), [1.0 / 61.0, 1.0 / 62.0, 1.0 / 63.0, 0.0]),
    ] {
        let answer = search(&client, json!({"search_pipeline": pipeline}));
        let score = |id| hits(&answer).iter().find(|hit| hit["_id"] == id).unwrap()["_score"].as_f64().unwrap();
        let scores = ["a", "b", "c", "d"].map(score);
        assert!(scores.iter().zip(expected).all(|(own, due)| (own - due).abs() < 1e-6), "{scores:?} by {pipeline}");
        assert!(hits(&answer).is_sorted_by_key(|hit| -hit["_score"].as_f64().unwrap()) && hits(&answer).len() == 4);
    }
}

#[test]
fn it_serves_a_page_of_a_shop() {
    let (_server, client) = shop();
    let (kinds, desks) = (json!({"kinds": {"terms": {"field": "kind"}}}), json!({"term": {"kind": "desk"}}));
    let first = search(&client, json!({"size": 1, "aggs": kinds, "highlight": {"fields": {"title": {}}}}));
    assert_eq!((ids(&first), &first["hits"]["total"]["value"]), (vec!["d"], &json!(4)));
    assert_eq!(hits(&first)[0]["highlight"]["title"], json!(["old <em>oak</em> lamp"]));
    let narrowed = search(&client, json!({"post_filter": desks, "aggs": kinds}));
    assert_eq!((ids(&narrowed), &narrowed["hits"]["total"]["value"]), (vec!["b", "a"], &json!(2)));
    assert_eq!(narrowed["aggregations"], first["aggregations"]);
    assert_eq!(first["aggregations"]["kinds"]["buckets"].as_array().unwrap().len(), 3);

    assert_eq!(ids(&search(&client, json!({"collapse": {"field": "kind"}, "size": 3}))), ["d", "a", "c"]);
    assert_eq!(ids(&search(&client, json!({"sort": "likes"}))), ["c", "a", "b", "d"]);
    let good = search(&client, json!({"min_score": 0.45}));
    assert_eq!((ids(&good), &good["hits"]["total"]["value"]), (vec!["d", "a"], &json!(2)));
    // The filter comes before the choice of neighbours.
    let others = hybrid(json!({"filter": {"bool": {"must_not": desks}}}));
    assert_eq!(ids(&search(&client, json!({"query": others}))), ["d", "c", "e"]);
    assert_eq!(client.post("/shop/_count", json!({"query": hybrid(json!({}))})).ok()["count"], 4);
    let loose = [json!({"match_phrase": {"title": "old oak"}}), json!({"fuzzy": {"title": "woll"}})];
    assert_eq!(ids(&search(&client, json!({"query": {"hybrid": {"queries": loose}}}))), ["e", "d", "b"]);

    let deep = hybrid(json!({"pagination_depth": 3}));
    let page = search(&client, json!({"query": deep, "from": 1, "size": 2, "sort": ["_score", "likes"]}));
    assert_eq!(ids(&page), ["d", "b"]);
    let next = json!({"query": deep, "sort": ["_score", "likes"], "search_after": hits(&page)[0]["sort"]});
    assert_eq!(ids(&search(&client, next)), ["b", "c"]);
    client.delete("/shop/_doc/b").ok();
    assert_eq!(ids(&search(&client, json!({}))), ["d", "a", "c", "e"]);
}

#[test]
fn a_pipeline_is_stored_named_by_default_and_backed_up() {
    let (_server, client) = shop();
    let best = |client: &Client, url: &str| {
        hits(&client.post(url, json!({"query": hybrid(json!({}))})).ok())[0]["_id"].clone()
    };
    let ranks = pipeline("rank", "rrf", &[]);
    client.put("/_search/pipeline/ranks", ranks.clone()).ok();
    assert_eq!(client.get("/_search/pipeline/r*").ok(), json!({"ranks": ranks}));
    client.get("/_scripts/%23pipeline%2Franks").expect(404);
    assert_eq!(best(&client, "/shop/_search?search_pipeline=ranks"), "b");
    client.put("/shop/_settings", json!({"index.search.default_pipeline": "ranks"})).ok();
    assert_eq!([best(&client, "/shop/_search"), best(&client, "/shop/_search?search_pipeline=_none")], ["b", "d"]);

    let (folder, other) = (tempfile::tempdir().unwrap(), Server::start());
    for (command, client) in [("backup", &client), ("restore", &other.client())] {
        stdout(epochal().arg(command).arg(folder.path().join("backup")).args(["--url", &client.url]).output().unwrap());
    }
    assert_eq!(best(&other.client(), "/shop/_search"), "b");

    refused(client.delete("/_search/pipeline/r*"), 400, "illegal_argument_exception", "a pattern");
    client.delete("/_search/pipeline/ranks").ok();
    refused(client.delete("/_search/pipeline/ranks"), 404, "resource_not_found_exception", "[ranks] is missing");
    refused(client.get("/shop/_search?search_pipeline=ranks"), 400, "illegal_argument_exception", "not defined");
    assert_eq!((client.get("/_search/pipeline/ranks").status, client.get("/_search/pipeline").ok()), (404, json!({})));
}

#[test]
fn what_is_not_supported_is_refused_by_name() {
    let (_server, client) = shop();
    client.put("/copy", json!({"mappings": client.get("/shop").ok()["shop"]["mappings"]})).ok();
    let query = hybrid(json!({}));
    for (path, body, cause) in [
        ("/shop/_search", json!({"query": {"bool": {"must": query}}}), "the whole [query]"),
        ("/shop/_search", json!({"query": {"hybrid": {"queries": []}}}), "from 1 to 5"),
        ("/shop/_search", json!({"query": query, "from": 1}), "[pagination_depth]"),
        ("/shop/_search", json!({"query": hybrid(json!({"pagination_depth": 10_001}))}), "[max_result_window]"),
        ("/shop/_search", json!({"query": query, "sort": ["likes", "_score"]}), "[sort]"),
        (
            "/shop/_search",
            json!({"query": query, "search_pipeline": pipeline("rank", "rrf", &[1.0])}),
            "number of weights",
        ),
        ("/shop/_search?explain", json!({"query": query}), "[explain]"),
        ("/shop/_explain/a", json!({"query": query}), "[_explain]"),
        ("/shop/_search?scroll=1m", json!({"query": query}), "a scroll"),
        ("/shop/_delete_by_query", json!({"query": query}), "a write by a query"),
        ("/shop,copy/_search", json!({"query": query}), "several indexes"),
        ("/shop/_search", json!({"search_pipeline": pipeline("l2", "arithmetic_mean", &[0.5, 0.6])}), "their sum"),
        (
            "/shop/_search",
            json!({"search_pipeline": {"request_processors": [{"filter_query": {}}]}}),
            "request_processors",
        ),
    ] {
        let refusal = client.post(path, body).expect(400);
        assert!(refusal.to_string().contains(cause), "{refusal} does not name {cause}");
    }
}

#[test]
fn aggregations_beside_a_min_score_count_the_fused_hits_that_reach_it() {
    let (_server, client) = shop();
    let kinds = json!({"kinds": {"terms": {"field": "kind"}}});
    let good = search(&client, json!({"min_score": 0.45, "aggs": kinds}));
    let buckets = json!([{"key": "desk", "doc_count": 1}, {"key": "lamp", "doc_count": 1}]);
    assert_eq!((ids(&good), &good["aggregations"]["kinds"]["buckets"]), (vec!["d", "a"], &buckets));
    let lamps = search(&client, json!({"min_score": 0.45, "aggs": kinds, "post_filter": {"term": {"kind": "lamp"}}}));
    assert_eq!((ids(&lamps), &lamps["aggregations"]), (vec!["d"], &good["aggregations"]));
}

#[test]
fn top_hits_go_by_the_sum_of_the_queries_scores() {
    let (_server, client) = shop();
    let answer = search(&client, json!({"aggs": {"best": {"top_hits": {"size": 4}}}}));
    let scores = hits(&answer["aggregations"]["best"]).iter().map(|hit| hit["_score"].as_f64().unwrap() as f32);
    assert_eq!(Vec::from_iter(scores), [8.0, 4.5, 1.2, 1.0]);
}
