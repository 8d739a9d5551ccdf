//! The HTTP contract of `docs/api.md`, tested against real processes.

mod aliases;
mod analysis;
mod analysis_rules;
mod analytics;
mod bad_input;
mod browsers;
mod by_query;
mod catalog;
mod closed;
mod codebooks;
mod completions;
mod costly_writes;
mod definitions;
mod details;
mod epochs;
mod fields;
mod hidden_source;
mod hybrid;
mod indexes;
mod instalments;
mod java;
mod listings;
mod live;
mod mappings;
mod multiplying;
mod names;
mod neighbours;
mod nested;
mod no_room;
mod omissions;
mod options;
mod overload;
mod own_vectors;
mod paging;
mod parameters;
mod pins;
mod prefixes;
mod readings;
mod retries;
mod routing;
mod rules_of_version_11;
mod scoring;
mod scripts;
mod scrolls;
mod search_boxes;
mod searches;
mod several;
mod spellings;
mod suggestions;
mod synonyms;
mod tasks;
mod templates;
mod transport;
mod vector_scores;
mod vectors;
mod writes;

use crate::harness::{Client, Reply, Server};
use serde_json::{Value, json};

/// A server with an empty index called `shop`.
fn shop() -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    create_shop(&client);
    (server, client)
}

fn create_shop(client: &Client) {
    let properties = json!({"title": {"type": "text"}, "tags": {"type": "keyword"}, "price": {"type": "integer"}});
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
}

/// Checks an error's status and type, and that its reason names the cause.
#[track_caller]
fn refused(reply: Reply, status: u16, error_type: &str, cause: &str) -> Value {
    let body = reply.expect(status);
    let error = &body["error"]["root_cause"][0];
    assert_eq!((&body["status"], &error["type"]), (&json!(status), &json!(error_type)), "{body}");
    assert!(error["reason"].as_str().unwrap().contains(cause), "{body} does not name {cause}");
    body
}

#[track_caller]
fn hits(answer: &Value) -> &[Value] {
    answer["hits"]["hits"].as_array().unwrap_or_else(|| panic!("no hits in {answer}"))
}

#[track_caller]
fn ids(answer: &Value) -> Vec<&str> {
    hits(answer).iter().map(|hit| hit["_id"].as_str().unwrap()).collect()
}

#[track_caller]
fn count(client: &Client) -> u64 {
    client.get("/shop/_count").ok()["count"].as_u64().unwrap()
}

/// Shows that a write can still be made, and read.
#[track_caller]
fn assert_still_serves(client: &Client) {
    let version = client.put("/shop/_doc/alive", json!({"tags": "alive"})).ok()["_version"].take();
    let answer = client.post("/shop/_search", json!({"query": {"term": {"tags": "alive"}}, "version": true})).ok();
    assert_eq!(hits(&answer)[0]["_version"], version);
}
