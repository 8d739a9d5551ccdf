//! Writes by a query go on without their clients, as tasks.

use super::by_query::{count_in, load};
use super::*;
use crate::harness::wait_until;
use std::io::Write;

#[track_caller]
pub fn start(client: &Client, path: &str, body: Value) -> String {
    client.post(&format!("{path}wait_for_completion=false"), body).ok()["task"].as_str().unwrap().into()
}

#[track_caller]
pub fn wait_for(client: &Client, task: &str) -> Value {
    client.get(&format!("/_tasks/{task}?wait_for_completion=true&timeout=120s")).ok()
}

#[test]
fn a_task_is_listed_rethrottled_and_then_has_its_answer() {
    let (_server, client) = shop();
    load(&client, "shop", 30, "old");
    let copy = json!({"source": {"index": "shop", "size": 10}, "dest": {"index": "copy"}});
    let task = start(&client, "/_reindex?requests_per_second=0.01&", copy);
    let look = || client.get(&format!("/_tasks/{task}")).ok();
    wait_until("it has written a batch", || look()["task"]["status"]["created"] == 10);
    assert_eq!((&look()["completed"], &look()["task"]["status"]["total"]), (&json!(false), &json!(30)));
    let listed = client.get("/_tasks?actions=*reindex&detailed").ok();
    assert_eq!(listed["nodes"]["epochal"]["tasks"][&task]["description"], "reindex from [shop] to [copy]");
    assert_eq!(client.get("/_tasks?actions=*byquery").ok(), json!({"nodes": {}}));
    client.get(&format!("/_tasks/{task}?wait_for_completion=true&timeout=1s")).expect(408);
    assert_eq!(count_in(&client, "copy", "old"), 10);

    client.send("POST", &format!("/_delete_by_query/{task}/_rethrottle?requests_per_second=-1"), "").expect(404);
    client.send("POST", &format!("/_reindex/{task}/_rethrottle?requests_per_second=-1"), "").ok();
    let response = wait_for(&client, &task)["response"].take();
    assert_eq!((&response["created"], &response["failures"]), (&json!(30), &json!([])));
    assert!(response["throttled_millis"].as_u64() > Some(500), "{response}");
    assert_eq!(client.get("/_tasks?group_by=none").ok()["tasks"], json!([]));
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"], json!([]));
}

#[test]
fn a_cancelled_task_counts_just_what_it_did() {
    let (_server, client) = shop();
    load(&client, "shop", 30, "old");
    let task = start(&client, "/shop/_delete_by_query?q=*&scroll_size=7&requests_per_second=0.01&", json!({}));
    wait_until("it has written a batch", || count(&client) == 23);
    client.send("POST", &format!("/_tasks/{task}/_cancel"), "").ok();
    let response = wait_for(&client, &task)["response"].take();
    assert_eq!(
        (&response["deleted"], &response["canceled"], count(&client)),
        (&json!(7), &json!("by user request"), 23)
    );
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"], json!([]));
}

#[test]
fn a_request_goes_on_when_its_client_leaves_and_after_a_restart() {
    let (mut server, client) = shop();
    load(&client, "shop", 200, "old");
    let mut connection = std::net::TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
    let line = "POST /shop/_update_by_query?scroll_size=10&requests_per_second=50";
    write!(connection, "{line} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n").unwrap();
    let done = |client: &Client| client.get("/_tasks/epochal:1").json["task"]["status"]["updated"].as_u64();
    wait_until("it has begun", || done(&client) >= Some(10));
    drop(connection);
    let before = done(&client);
    wait_until("it has gone on", || done(&client) > before);
    server.restart();

    let client = server.client();
    assert_eq!(wait_for(&client, "epochal:1")["response"]["updated"], 200);
    let all = client.get("/shop/_search?size=300&version=true").ok();
    assert_eq!(hits(&all).iter().filter(|hit| hit["_version"] == 2).count(), 200);
}

#[test]
fn a_request_that_outlasts_its_timeout_names_its_task_and_a_keyed_retry_finds_the_same_task() {
    let (_server, client) = shop();
    load(&client, "shop", 20, "old");
    let slow = "/shop/_update_by_query?scroll_size=10&requests_per_second=0.01&";
    refused(client.post(&format!("{slow}timeout=3s"), json!({})), 500, "outcome_unknown_exception", "[epochal:1]");
    let keyed = client.with_header("Idempotency-Key", "once");
    assert_eq!([start(&keyed, slow, json!({})), start(&keyed, slow, json!({}))], ["epochal:2"; 2]);
    client.send("POST", "/_tasks/_cancel?actions=*byquery&wait_for_completion=true", "").ok();
    assert_eq!(client.get("/_tasks").ok(), json!({"nodes": {}}));
}

#[test]
fn what_is_wrong_with_a_task_is_said_at_once() {
    let (_server, client) = shop();
    client.post("/none/_update_by_query?wait_for_completion=false", json!({})).expect(404);
    for rate in ["0", "-2", "NaN", "fast"] {
        let reply = client.post(&format!("/shop/_update_by_query?requests_per_second={rate}"), json!({}));
        refused(reply, 400, "illegal_argument_exception", "[requests_per_second]");
    }
    refused(client.get("/_tasks/epochal:9"), 404, "resource_not_found_exception", "[epochal:9]");
    refused(client.get("/_tasks/nine"), 400, "illegal_argument_exception", "malformed");
    let idle = start(&client, "/shop/_update_by_query?", json!({}));
    assert_eq!(wait_for(&client, &idle)["response"]["total"], 0);
}
