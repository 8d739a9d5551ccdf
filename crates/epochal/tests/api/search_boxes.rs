//! A `search_as_you_type` and synonyms, by the rules of cluster version 10 and by those before.

use super::*;
use crate::harness::{epochal, stdout};
use epochal_compat::ClusterVersion;

/// `testing/differential/catalogue.py --record` makes the record.
#[test]
fn a_catalogue_has_opensearchs_hits_and_scores() {
    let server = Server::start();
    let client = server.client();
    for (line, number) in include_str!("recorded/catalogue.ndjson").lines().zip(0..) {
        let case: Value = line.parse().unwrap();
        client.put(&format!("/shop-{number}"), case["definition"].clone()).ok();
        let products = case["products"].as_object().unwrap();
        let lines = products.iter().flat_map(|(id, product)| [json!({"index": {"_id": id}}), product.clone()]);
        assert_eq!(client.post_lines(&format!("/shop-{number}/_bulk"), lines).ok()["errors"], false);
        for search in case["searches"].as_array().unwrap() {
            let body = json!({"query": search[0], "size": 100, "_source": false});
            let answer = client.post(&format!("/shop-{number}/_search"), body).ok();
            let agrees = |hit: &Value| {
                let expected = search[1][hit["_id"].as_str().unwrap()].as_f64();
                expected.is_some_and(|it| (hit["_score"].as_f64().unwrap() - it).abs() <= 1e-4 * it)
            };
            let is_whole = hits(&answer).len() == search[1].as_object().unwrap().len();
            assert!(is_whole && hits(&answer).iter().all(agrees), "{}: {search}\n{answer}", case["name"]);
        }
    }
}

fn definition() -> Value {
    let of = |filters: &[&str]| json!({"tokenizer": "standard", "filter": filters});
    let analysis = json!({
        "filter": {"same": {"type": "synonym", "lenient": true, "synonyms": ["retinol, vitamin a", "ny, new york, big apple city"]}},
        "analyzer": {"own": of(&["stop", "same"])},
    });
    let properties = json!({"box": {"type": "search_as_you_type", "analyzer": "own"}});
    json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})
}

const TEXTS: [&str; 3] = ["vitamin a", "ny red of oak", "elm table elm"];

fn fill(client: &Client, index: &str) {
    for (text, id) in TEXTS.into_iter().zip(0..) {
        client.put(&format!("/{index}/_doc/{id}"), json!({"box": text})).ok();
    }
}

fn count(client: &Client, index: &str, query: Value) -> u64 {
    client.post(&format!("/{index}/_count"), json!({"query": query})).ok()["count"].as_u64().unwrap()
}

/// Each of these finds one of the texts by the rules of version 10, and none by the earlier ones.
fn counts(client: &Client, index: &str) -> [u64; 3] {
    let queries = [
        json!({"match": {"box": "retinol"}}),
        json!({"match_phrase": {"box._2gram": "ny red"}}),
        json!({"match_phrase_prefix": {"box._3gram": "elm of the"}}),
    ];
    queries.map(|query| count(client, index, query))
}

#[test]
fn an_index_keeps_the_rules_of_version_9_until_it_is_reindexed() {
    let mut server = Server::start_at(ClusterVersion::V9);
    server.client().put("/old", definition()).ok();
    fill(&server.client(), "old");
    server.upgrade();
    let client = server.client();
    // Neither of these may give old documents other words.
    client.put("/old/_mapping", definition()["mappings"].take()).ok();
    client.put("/old/_settings", json!({"analysis.analyzer.other": {"tokenizer": "keyword"}})).ok();
    client.put("/new", definition()).ok();
    client.post("/_reindex", json!({"source": {"index": "old"}, "dest": {"index": "new"}})).ok();

    let (dir, other) = (tempfile::tempdir().unwrap(), Server::start());
    for (command, client) in [("backup", &client), ("restore", &other.client())] {
        stdout(epochal().arg(command).arg(dir.path()).args(["--url", &client.url]).output().unwrap());
    }
    for client in [client, other.client()] {
        for (index, found) in [("old", 0), ("new", 1)] {
            assert_eq!(counts(&client, index), [found; 3], "{index}");
            assert_eq!(count(&client, index, json!({"match_phrase_prefix": {"box": "elm ta"}})), 1, "{index}");
            (0..TEXTS.len()).for_each(|id| _ = client.put(&format!("/{index}/_doc/{id}"), json!({"box": "pine"})).ok());
            assert_eq!(count(&client, index, json!({"query_string": {"query": "e* v* n* r*"}})), 0, "{index}");
            fill(&client, index);
            assert_eq!(counts(&client, index), [found; 3], "{index}");
        }
    }
}

#[test]
fn a_backup_with_the_rules_of_version_10_waits_for_the_upgrade() {
    let server = Server::start_at(ClusterVersion::V9);
    let mut saved = definition();
    saved["settings"]["analysis_rules"] = "10".into();
    let reply = server.client().with_header("Epochal-Restoring", "true").put("/shop", saved);
    refused(reply, 400, "illegal_argument_exception", "finish the cluster's upgrade");
}

#[test]
fn two_indexes_score_a_prefix_as_one_does_if_their_statistics_are_pooled() {
    let server = Server::start();
    let client = server.client();
    let texts = [
        "old red oak table",
        "old red oak tray top",
        "red oak",
        "big old red oak tub",
        "elm table",
        "old red oak table",
    ];
    for index in ["all", "part-0", "part-1"] {
        client
            .put(&format!("/{index}"), json!({"mappings": {"properties": {"box": {"type": "search_as_you_type"}}}}))
            .ok();
    }
    for (text, id) in texts.into_iter().zip(0..) {
        for index in ["all".into(), format!("part-{}", id % 2)] {
            client.put(&format!("/{index}/_doc/{id}"), json!({"box": text})).ok();
        }
    }
    for (kind, text) in
        [("match_phrase", "red oak"), ("match_phrase_prefix", "oak t"), ("match_phrase_prefix", "old red oak t")]
    {
        let [whole, parts] = ["/all/_search", "/part-*/_search?search_type=dfs_query_then_fetch"].map(|path| {
            let answer = client.post(path, json!({"query": {kind: {"box": text}}})).ok();
            Vec::from_iter(hits(&answer).iter().map(|hit| hit["_score"].as_f64().unwrap()))
        });
        assert!(whole.len() > 3 && whole.len() == parts.len(), "{text}");
        assert!(whole.iter().zip(&parts).all(|(a, b)| (a - b).abs() < 1e-4), "{text}: {whole:?} and {parts:?}");
    }
}

#[test]
fn prefixes_are_indexed_however_a_field_is_made() {
    let server = Server::start();
    let client = server.client();
    let field = json!({"type": "search_as_you_type"});
    let (explicit, dynamic) =
        (json!({"properties": {"box": field}}), json!({"dynamic_templates": [{"all": {"mapping": field}}]}));
    client
        .put("/_index_template/boxes", json!({"index_patterns": "templated", "template": {"mappings": explicit}}))
        .ok();
    client.put("/dynamic", json!({"mappings": dynamic})).ok();
    client.put("/later/_doc/first", json!({})).ok();
    client.put("/later/_mapping", explicit).ok();
    for index in ["templated", "dynamic", "later"] {
        fill(&client, index);
        assert_eq!(count(&client, index, json!({"term": {"box._index_prefix": "red of o"}})), 1, "{index}");
    }
}

#[test]
fn a_query_that_another_field_answers_is_highlighted_in_its_own_and_works_in_nested_objects() {
    let server = Server::start();
    let client = server.client();
    let field = json!({"type": "search_as_you_type", "analyzer": "stop"});
    let properties = json!({"box": field, "parts": {"type": "nested", "properties": {"box": field}}});
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    let text = "old red oak table top";
    client.put("/shop/_doc/1", json!({"box": text, "parts": [{"box": text}, {"box": "red pine"}]})).ok();
    for (kind, suffix, words, marked) in [
        ("match_phrase", "", "red oak", "old <em>red</em> <em>oak</em> table top"),
        ("match_phrase_prefix", "", "red oak ta", "old <em>red</em> <em>oak</em> <em>table</em> top"),
        ("match_phrase_prefix", "", "red oak table t", "old <em>red</em> <em>oak</em> <em>table</em> <em>top</em>"),
        ("match_phrase_prefix", "._2gram", "red oak ta", "old <em>red oak table</em> top"),
        ("match_bool_prefix", "", "ta", "old red oak <em>table</em> top"),
    ] {
        let name = format!("box{suffix}");
        let body = json!({"query": {kind: {&name: words}}, "highlight": {"fields": {&name: {}}}, "explain": true});
        assert_eq!(hits(&client.post("/shop/_search", body).ok())[0]["highlight"][&name][0], marked, "{kind}");
        let nested = json!({"nested": {"path": "parts", "query": {kind: {format!("parts.{name}"): words}}}});
        assert_eq!(count(&client, "shop", nested), 1, "{kind}");
    }
    for (words, expected) in [("table top of", 1), ("oak top of", 0)] {
        assert_eq!(count(&client, "shop", json!({"match_phrase_prefix": {"box._2gram": words}})), expected);
        let nested =
            json!({"nested": {"path": "parts", "query": {"match_phrase_prefix": {"parts.box._2gram": words}}}});
        assert_eq!(count(&client, "shop", nested), expected);
    }
}
