//! Whatever has an `Idempotency-Key` is applied once, and each copy of it gets the same answer.

use super::by_query::{count_in, load};
use super::*;
use crate::harness::{Cluster, wait_until};
use std::io::Write;

/// Sends a request, then undoes or overtakes it, and checks that a copy changes nothing and is answered alike.
#[track_caller]
fn assert_applied_once(client: &Client, method: &str, path: &str, body: Value, meanwhile: impl FnOnce()) {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    let keyed = client.with_header("Idempotency-Key", &format!("{method} {path} {body}"));
    let first = keyed.send(method, path, &body);
    meanwhile();
    let look = || {
        let documents = client.get("/_search?version=true&size=100").ok()["hits"].take();
        [client.get("/_all").ok(), client.get("/_index_template").ok(), documents]
    };
    let before = look();
    let copy = keyed.send(method, path, &body);
    assert_eq!((copy.status, copy.json), (first.status, first.json), "{method} {path}");
    assert_eq!(look(), before, "{method} {path}");
}

#[test]
fn a_change_to_the_catalog_is_applied_once() {
    let (_server, client) = shop();
    let write = |index: &str| load(&client, index, 1, "new");
    let delete = |path: &str| drop(client.delete(path).ok());
    let put = |path: &str, body| drop(client.put(path, body).ok());

    assert_applied_once(&client, "DELETE", "/shop", Value::Null, || write("shop"));
    assert_applied_once(&client, "DELETE", "/late", Value::Null, || write("late"));
    assert_applied_once(&client, "DELETE", "/later?ignore_unavailable=true", Value::Null, || write("later"));
    let removal = json!({"actions": [{"remove_index": {"index": "shop"}}]});
    assert_applied_once(&client, "POST", "/_aliases", removal, || write("shop"));
    assert_applied_once(&client, "PUT", "/kept", json!({}), || ());
    assert_applied_once(&client, "PUT", "/gone", json!({}), || delete("/gone"));
    assert_applied_once(&client, "PUT", "/shop/_alias/live", json!({}), || delete("/shop/_alias/live"));

    let rule = |rule| json!({"dynamic": rule});
    assert_applied_once(&client, "PUT", "/shop/_mapping", rule("strict"), || put("/shop/_mapping", rule("true")));
    assert_applied_once(&client, "PUT", "/late/_mapping", rule("strict"), || delete("/late"));
    let window = |size| json!({"max_result_window": size});
    assert_applied_once(&client, "PUT", "/shop/_settings", window(500), || put("/shop/_settings", window(600)));
    assert_applied_once(&client, "PUT", "/later/_settings", window(500), || delete("/later"));

    let (path, template) = ("/_index_template/logs", json!({"index_patterns": ["logs-*"]}));
    assert_applied_once(&client, "PUT", path, template.clone(), || delete(path));
    assert_applied_once(&client, "DELETE", path, Value::Null, || put(path, template.clone()));
    assert_applied_once(&client, "DELETE", "/_index_template/l*", Value::Null, || ());
}

#[test]
fn the_copy_of_a_new_index_is_answered_alike_whatever_templates_come_and_go() {
    let (_server, client) = shop();
    let with_seller = |seller| json!({"mappings": {"properties": {"seller": seller}}});
    let index = with_seller(json!({"type": "keyword"}));
    let clashing = with_seller(json!({"properties": {"name": {"type": "keyword"}}}));
    let (path, template) = ("/_index_template/logs", json!({"index_patterns": ["logs-*"], "template": clashing}));
    assert_applied_once(&client, "PUT", "/logs-1", index.clone(), || drop(client.put(path, template).ok()));
    assert_applied_once(&client, "PUT", "/logs-2", index, || drop(client.delete(path).ok()));
    client.get("/logs-2").expect(404);
}

#[test]
fn a_key_belongs_to_one_request_of_whatever_kind() {
    let (_server, client) = shop();
    let [of_index, of_document] = ["index", "document"].map(|key| client.with_header("Idempotency-Key", key));
    of_index.put("/other", json!({})).ok();
    of_index.put("/other?timeout=9s", json!({})).ok();
    of_document.put("/shop/_doc/1", json!({})).ok();
    for keyed in [of_index, of_document] {
        keyed.delete("/other").expect(422);
        keyed.put("/third/_doc/1", json!({})).expect(422);
        keyed.send("POST", "/shop/_delete_by_query?q=*", "").expect(422);
    }
    client.get("/third").expect(404);
}

#[test]
fn the_copy_of_a_write_creates_no_index_and_no_field() {
    let (_server, client) = shop();
    assert_applied_once(&client, "POST", "/old/_doc", json!({"price": 1}), || drop(client.delete("/old").ok()));
    assert_applied_once(&client, "POST", "/old/_doc", json!({"price": 2}), || {
        client.delete("/old").ok();
        client.put("/old", json!({})).ok();
    });
}

#[test]
fn a_request_by_a_query_is_applied_once() {
    let (_server, client) = shop();
    let renew = |index| load(&client, index, 5, "new");
    renew("shop");
    let copy = json!({"source": {"index": "shop", "size": 2}, "dest": {"index": "copy"}});
    assert_applied_once(&client, "POST", "/_reindex", copy, || renew("copy"));
    assert_applied_once(&client, "POST", "/shop/_update_by_query", json!({}), || renew("shop"));
    assert_applied_once(&client, "POST", "/shop/_delete_by_query?q=*", Value::Null, || {
        assert_eq!(count(&client), 0);
        renew("shop");
    });
    assert_applied_once(&client, "POST", "/late/_delete_by_query?q=*", Value::Null, || renew("late"));
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"], json!([]));
}

#[test]
fn copies_of_an_interrupted_request_by_a_query_finish_it_between_them() {
    let (mut server, client) = shop();
    load(&client, "shop", 200, "old");
    let copy = json!({"source": {"index": "shop", "size": 4}, "dest": {"index": "copy"}}).to_string();
    let mut connection = std::net::TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
    let head = "POST /_reindex HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: k\r\nContent-Type: application/json";
    write!(connection, "{head}\r\nContent-Length: {}\r\n\r\n{copy}", copy.len()).unwrap();
    wait_until("the copy has begun", || count_in(&client, "copy", "old") > 0);
    server.restart();

    let client = server.client();
    load(&client, "shop", 210, "new");
    let send = || client.with_header("Idempotency-Key", "k").send("POST", "/_reindex", &copy).ok();
    let [one, other] = std::thread::scope(|scope| [scope.spawn(send), scope.spawn(send)].map(|it| it.join().unwrap()));
    assert_eq!((&one["created"], &one["updated"], &one), (&json!(200), &json!(0), &other));
    let copied = client.get("/copy/_search?q=state:old&size=300&version=true").ok();
    assert_eq!(hits(&copied).iter().filter(|hit| hit["_version"] == 1).count(), 200);
}

/// The timeout grows, so that some attempts are refused between their pin and their first batch.
#[test]
fn the_retry_of_a_refused_request_by_a_query_finds_what_was_written_in_between() {
    let server = Server::start();
    let client = server.client();
    let mut documents = 5000;
    load(&client, "shop", documents, "old");
    let mut timeout_ms = 2;
    loop {
        let keyed = client.with_header("Idempotency-Key", &timeout_ms.to_string());
        let path = "/shop/_update_by_query?scroll_size=10000&conflicts=proceed";
        let send = |timeout_ms: u64| keyed.post(&format!("{path}&timeout={timeout_ms}ms"), json!({}));
        if matches!(send(timeout_ms).status, 429 | 503) {
            client.post("/shop/_doc?timeout=60s", json!({"state": "new"})).expect(201);
            documents += 1;
            assert_eq!(send(120_000).ok()["total"], documents, "after {timeout_ms} ms");
        } else if send(timeout_ms).status == 200 {
            break;
        }
        timeout_ms += timeout_ms.div_ceil(6);
    }
}

#[test]
fn a_gateway_with_more_memory_finishes_a_request_by_a_query_that_another_began() {
    let cluster = Cluster::start_with(&["--memory", "2G"]);
    let (large, (_gateway, small)) = (cluster.client(0), cluster.start_gateway_with(&["--memory", "768M"]));
    for index in ["/from", "/to"] {
        large.put(index, json!({"mappings": {"dynamic": false}})).ok();
    }
    for _ in 0..24 {
        let lines = (0..10).flat_map(|_| [json!({"index": {}}), json!({"text": "x".repeat(100_000)})]);
        assert_eq!(large.post_lines("/from/_bulk?timeout=60s", lines).ok()["errors"], false);
    }
    let copy = |client: &Client, timeout_ms: u64| {
        let body = json!({"source": {"index": "from"}, "dest": {"index": "to"}});
        client.with_header("Idempotency-Key", "k").post(&format!("/_reindex?timeout={timeout_ms}ms"), body)
    };
    // The first timeout that lets a batch through leaves, as a rule, no time for its bookmark.
    let mut timeout_ms = 50;
    while large.get("/to/_count?timeout=60s").ok()["count"] == 0 {
        timeout_ms += timeout_ms / 4;
        assert!(timeout_ms < 120_000, "no batch was applied");
        copy(&small, timeout_ms);
    }
    let done = copy(&large, 120_000).ok();
    assert_eq!((&done["created"], &done["updated"]), (&json!(240), &json!(0)));
}

#[test]
fn openings_of_a_point_in_time_that_time_out_leave_none() {
    let (_server, client) = shop();
    for micros in [100, 200, 500, 1000, 2000, 5000].repeat(5) {
        let reply =
            client.post(&format!("/shop/_search/point_in_time?keep_alive=1h&timeout={micros}micros"), json!({}));
        let has_timed_out = reply.status == 429 && reply.text.contains("own work");
        assert!(matches!(reply.status, 200 | 503) || has_timed_out, "{}", reply.text);
        if reply.status == 200 {
            let id = reply.ok()["pit_id"].take();
            client.send("DELETE", "/_search/point_in_time?timeout=30s", json!({"pit_id": [id]}).to_string()).ok();
        }
    }
    // Whatever was proposed has been decided by then.
    client.put("/shop/_doc/1?timeout=30s", json!({})).ok();
    crate::harness::wait_until("none is open", || client.get("/_search/point_in_time/_all").ok()["pits"] == json!([]));
}

/// The timeout grows, so that attempts end at every stage. A pin whose closing is lost lasts for a minute.
#[test]
fn attempts_at_a_request_by_a_query_that_time_out_leave_no_point_in_time() {
    let (_server, client) = shop();
    load(&client, "shop", 20, "old");
    for key in 0..10 {
        let keyed = client.with_header("Idempotency-Key", &key.to_string());
        let mut timeout_ms: u64 = 2;
        while keyed.post(&format!("/shop/_update_by_query?timeout={timeout_ms}ms"), json!({})).status != 200 {
            timeout_ms += timeout_ms.div_ceil(10);
            assert!(timeout_ms < 120_000);
        }
    }
    let ended = std::time::Instant::now();
    while client.get("/_search/point_in_time/_all").ok()["pits"] != json!([]) {
        assert!(ended.elapsed().as_secs() < 90, "some are still open");
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn only_one_of_several_creates_of_a_script_succeeds_and_so_does_its_retry() {
    let server = Server::start();
    let client = server.client();
    let script = |number: usize| json!({"script": {"lang": "painless", "source": format!("ctx._source.n = {number}")}});
    for id in 0..5 {
        let create = &|number| {
            let keyed = client.with_header("Idempotency-Key", &format!("{id}-{number}"));
            keyed.put(&format!("/_scripts/{id}?create=true&timeout=60s"), script(number)).status
        };
        let statuses = std::thread::scope(|scope| {
            [0, 1, 2, 3].map(|number| scope.spawn(move || create(number))).map(|it| it.join().unwrap())
        });
        assert_eq!(statuses.iter().filter(|&&status| status == 200).count(), 1, "{statuses:?}");
        client.put(&format!("/_scripts/{id}"), script(9)).ok();
        assert_eq!([0, 1, 2, 3].map(create), statuses);
    }
}
