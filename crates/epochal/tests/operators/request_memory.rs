//! Requests that are small for the memory that they could take leave a small node within its budget.

use crate::harness::{Client, Cluster};
use serde_json::json;

fn stays_within_memory(requests: impl FnOnce(&Client)) {
    let cluster = Cluster::start_with(&["--nodes", "3", "--memory", "768M"]);
    let client = cluster.client(0);
    let context = json!({"name": "c", "type": "category", "path": "tags"});
    let fields = json!({"tags": {"type": "keyword"}, "name": {"type": "completion", "contexts": [context]}});
    client.put("/shop", json!({"mappings": {"properties": fields}})).ok();
    requests(&client);
    for pid in cluster.nodes().iter().map(|node| node.pid.unwrap()) {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB")).unwrap();
        assert!(peak.parse::<u64>().unwrap() < 768 << 10, "a node took {peak} kB");
    }
}

#[test]
fn a_completion_of_arrays_inside_arrays_is_refused_within_the_memory() {
    stays_within_memory(|client| {
        let nested = (0..60).fold(json!(0), |inner, _| json!([inner]));
        client.put("/shop/_doc/1?timeout=60s", json!({"name": vec![nested; 45_000]})).expect(400);
    });
}

#[test]
fn the_inputs_of_a_completion_share_their_contexts() {
    stays_within_memory(|client| {
        let tags = Vec::from_iter((0..5000).map(|number| format!("t{number}")));
        client.put("/shop/_doc/1?timeout=60s", json!({"name": vec!["a"; 5000], "tags": tags})).ok();
        let options = json!({"field": "name", "contexts": {"c": [{"context": "t", "prefix": true}]}});
        let search = json!({"suggest": {"names": {"prefix": "a", "completion": options}}});
        let answer = client.post("/shop/_search?timeout=60s", search).ok();
        assert_eq!(answer["suggest"]["names"][0]["options"][0]["contexts"]["c"].as_array().unwrap().len(), tags.len());
    });
}

#[test]
fn the_scripts_of_a_search_do_not_keep_what_they_have_built() {
    stays_within_memory(|client| {
        client.put("/shop/_doc/1", json!({"tags": "red"})).ok();
        let script = "def s = 'x'; for (int i = 0; i < 15; i++) { s += s } for (int i = 0; i < 65; i++) { s.trim() } 1";
        let pipeline = |n| (format!("s{n}"), json!({"bucket_script": {"buckets_path": "_count", "script": script}}));
        let pipelines = serde_json::Map::from_iter((0..60).map(pipeline));
        let search = json!({"size": 0, "aggs": {"tags": {"terms": {"field": "tags"}, "aggs": pipelines}}});
        let answer =
            client.post_lines("/shop/_msearch?timeout=120s", (0..8).flat_map(|_| [json!({}), search.clone()])).ok();
        for response in answer["responses"].as_array().unwrap() {
            assert_eq!(response["aggregations"]["tags"]["buckets"][0]["s59"]["value"], 1.0, "{response}");
        }
    });
}
