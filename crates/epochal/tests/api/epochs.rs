//! What Epochal adds to OpenSearch's API.

use super::*;
use crate::harness::Cluster;

fn open_pit(client: &Client) -> Value {
    client.send("POST", "/shop/_search/point_in_time?keep_alive=5m", "").ok()
}

#[test]
fn every_read_names_a_fresh_epoch() {
    let (_server, client) = shop();
    let written = client.put("/shop/_doc/1", json!({"price": 1})).ok()["_epoch"].as_u64().unwrap();
    for token in [String::new(), format!("?min_epoch={written}")] {
        for reply in [
            client.get(&format!("/shop/_search{token}")),
            client.get(&format!("/shop/_count{token}")),
            client.get(&format!("/shop/_doc/1{token}")),
            client.get(&format!("/shop/_doc/2{token}")),
            client.get(&format!("/nothing/_doc/1{token}")),
            client.post(&format!("/shop/_mget{token}"), json!({"ids": ["1"]})),
            client.post_lines(&format!("/shop/_msearch{token}"), [json!({}), json!({})]),
        ] {
            let epoch = reply.json["epoch"].as_u64().expect(&reply.text);
            assert!(epoch >= written && reply.json["stale"] == false, "{}", reply.text);
            assert_eq!(reply.header("Epochal-Epoch"), Some(&*epoch.to_string()));
        }
    }
}

#[test]
fn an_epoch_that_does_not_come_is_a_503() {
    let (_server, client) = shop();
    refused(client.get("/shop/_count?min_epoch=1000000&timeout=100ms"), 503, "unavailable_exception", "");
    let search = client.post("/shop/_search?min_epoch=18446744073709551615", json!({"timeout": "100ms"}));
    refused(search, 503, "unavailable_exception", "");
}

#[test]
fn the_searches_of_an_msearch_share_an_epoch_and_fail_alone() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({"price": 1})).ok();
    let lines = [
        [json!({}), json!({"query": {"term": {"price": 1}}})],
        [json!({"index": "nothing"}), json!({})],
        [json!({}), json!({"sort": "title"})],
        [json!({"index": "shop"}), json!({"size": 0})],
    ];
    let answer = client.post_lines("/shop/_msearch", lines.concat()).ok();
    let responses = answer["responses"].as_array().unwrap();
    assert_eq!(
        responses.iter().map(|response| response["status"].clone()).collect::<Value>(),
        json!([200, 404, 400, 200])
    );
    assert!(responses.iter().all(|response| response["epoch"] == answer["epoch"]));
    assert_eq!(ids(&responses[0]), ["1"]);
}

#[test]
fn a_point_in_time_holds_its_epoch_until_it_is_closed() {
    let (mut server, client) = shop();
    client.put("/shop/_doc/old", json!({"price": 1})).ok();
    let pit = open_pit(&client);
    client.delete("/shop/_doc/old").ok();
    let newer = client.put("/shop/_doc/new", json!({"price": 2})).ok()["_epoch"].take();

    server.restart();
    let client = server.client();
    let search = json!({"pit": {"id": pit["pit_id"], "keep_alive": "10m"}});
    let answer = client.post("/_search", search.clone()).ok();
    assert_eq!((ids(&answer), &answer["epoch"], &answer["pit_id"]), (vec!["old"], &pit["epoch"], &pit["pit_id"]));
    assert_eq!(ids(&client.get("/shop/_search").ok()), ["new"]);
    refused(client.post(&format!("/_search?min_epoch={newer}"), search.clone()), 400, "illegal_argument_exception", "");
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"][0]["pit_id"], pit["pit_id"]);

    let closed = client.send("DELETE", "/_search/point_in_time", json!({"pit_id": [pit["pit_id"]]}).to_string()).ok();
    assert_eq!(closed, json!({"pits": [{"successful": true, "pit_id": pit["pit_id"]}]}));
    refused(client.post("/_search", search), 404, "search_context_missing_exception", "");
}

#[test]
fn points_in_time_expire_or_are_closed_together() {
    let (_server, client) = shop();
    let open = || client.get("/_search/point_in_time/_all").ok()["pits"].as_array().unwrap().len();
    let brief = client.send("POST", "/shop/_search/point_in_time?keep_alive=1ms", "").ok();
    crate::harness::wait_until("the point in time expires", || open() == 0);
    let search = client.post("/_search", json!({"pit": {"id": brief["pit_id"]}}));
    refused(search, 404, "search_context_missing_exception", "");

    assert_ne!(open_pit(&client)["pit_id"], open_pit(&client)["pit_id"]);
    assert_eq!(open(), 2);
    client.delete("/_search/point_in_time/_all").ok();
    assert_eq!(open(), 0);
    let long = client.send("POST", "/shop/_search/point_in_time?keep_alive=25h", "");
    refused(long, 400, "illegal_argument_exception", "24h");
}

#[test]
fn every_gateway_gives_the_same_answers() {
    let cluster = Cluster::start(3);
    let [a, b, c] = [0, 1, 2].map(|node| cluster.client(node));
    let one_replica = a.put("/notes", json!({"settings": {"number_of_replicas": 1}}));
    assert!(one_replica.header("Warning").unwrap().contains("[index.number_of_replicas] is 2"));
    create_shop(&a);

    let write = |client: &Client| client.with_header("Idempotency-Key", "k").post("/shop/_doc", json!({})).expect(201);
    assert_eq!(write(&b), write(&c));
    let pit = open_pit(&a);
    for (round, (writer, reader)) in [(&a, &b), (&b, &c), (&c, &a)].into_iter().enumerate() {
        writer.put("/shop/_doc/1", json!({"price": round})).ok();
        assert_eq!(ids(&reader.post("/shop/_search", json!({"query": {"term": {"price": round}}})).ok()), ["1"]);
        assert_eq!(hits(&reader.post("/_search", json!({"pit": {"id": pit["pit_id"]}})).ok()).len(), 1);
    }

    cluster.kill(1);
    assert_eq!(a.get("/_cluster/health?wait_for_status=yellow&timeout=30s").ok()["status"], "yellow");
    a.put("/shop/_doc/1?timeout=30s", json!({"price": 3})).ok();

    // Alone, a gateway refuses a client that knows nothing of epochs, and acknowledges nothing.
    cluster.kill(2);
    crate::harness::wait_until("the gateway is alone", || a.get("/_cluster/health").json["status"] == "red");
    refused(a.get("/shop/_count?timeout=300ms"), 503, "unavailable_exception", "");
    assert!(matches!(a.put("/shop/_doc/2?timeout=300ms", json!({})).status, 500 | 503));
}

#[test]
fn an_unknown_outcome_is_a_504_only_with_a_key_and_a_set_out_of_reach_is_a_503() {
    let cluster = Cluster::start_with(&["--nodes", "6", "--partitions", "1", "--groups", "2"]);
    let client = cluster.client(0);
    client.put("/shop/_doc/1?timeout=30s", json!({"price": 1})).ok();
    // The nodes outside the coordinator hold just one group, so each change is sealed, and none becomes visible.
    let nodes = cluster.nodes();
    let is_outside = |&node: &usize| nodes[node].roles.iter().all(|role| role != "coordinator");
    (0..nodes.len()).filter(is_outside).for_each(|node| cluster.freeze(node));
    let changes = [
        ("POST", "/shop/_doc", "{}"),
        ("POST", "/shop/_update/1", r#"{"doc": {"price": 2}}"#),
        ("DELETE", "/shop/_doc/2", ""),
        ("POST", "/shop/_bulk", "{\"index\": {}}\n{}\n"),
        ("PUT", "/other", ""),
        ("DELETE", "/missing", ""),
        ("PUT", "/shop/_alias/live", ""),
        ("PUT", "/_index_template/logs", r#"{"index_patterns": ["logs-*"]}"#),
    ];
    // The writes of documents come first, since they would wait for a change of their index.
    for changes in changes.chunks(4) {
        std::thread::scope(|scope| {
            for (method, path, body) in changes {
                for (client, status) in [(client.clone(), 500), (client.with_header("Idempotency-Key", path), 504)] {
                    scope.spawn(move || {
                        let reply = client.send(method, &format!("{path}?timeout=2s"), body);
                        refused(reply, status, "outcome_unknown_exception", "");
                    });
                }
            }
        });
    }
    refused(client.get("/shop/_search?timeout=2s"), 503, "unavailable_exception", "group-");
}
