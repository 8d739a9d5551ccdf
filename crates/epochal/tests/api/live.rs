//! The feed of changes, and the reindex that follows it and switches. `crates/jobs/tests` has both under faults.

use super::by_query::{count_in, load};
use super::tasks::{start, wait_for};
use super::*;

#[test]
fn a_switch_keeps_nothing_that_its_destination_replaces_or_resets() {
    let (_server, client) = shop();
    let rule = |name: &str, kind| json!([{name: {"match": "price_*", "mapping": {"type": kind}}}]);
    let title = json!({"title": {"type": "text", "analyzer": "english"}});
    let analyzers = json!({"default": {"type": "keyword"}, "default_search": {"type": "simple"}});
    let old = json!({
        "settings": {"analysis": {"analyzer": analyzers}, "similarity": {"flat": {"type": "BM25", "b": 0}}},
        "mappings": {
            "dynamic_templates": rule("whole", "integer"),
            "_source": {"excludes": ["cost"]},
            "_meta": {"old": 1},
            "properties": title,
        },
    });
    let replaced =
        json!({"dynamic_templates": rule("prices", "double"), "_source": {"includes": ["cost"]}, "_meta": {"new": 1}});
    let emptied = json!({"dynamic_templates": [], "_source": {}, "_meta": {}});
    let each = json!({"analysis.analyzer": {"default": null, "default_search": null}, "similarity.flat": null});
    for (name, mut mappings, settings) in
        [("replaced", replaced, each), ("emptied", emptied, json!({"analysis": null, "similarity.*": null}))]
    {
        client.put(&format!("/{name}-1"), old.clone()).ok();
        client.put(&format!("/{name}-1/_alias/{name}"), json!({})).ok();
        let dest = json!({"index": format!("{name}-2"), "mappings": mappings, "settings": settings});
        assert_eq!(
            client.post("/_reindex/_switch", json!({"source": {"index": name}, "dest": dest})).ok()["switched"],
            true
        );
        mappings["properties"] = title.clone();
        client.put(&format!("/{name}-3"), json!({"mappings": mappings})).ok();
        let [switched, fresh] = [2, 3].map(|number| {
            let index = client.get(&format!("/{name}-{number}")).ok()[format!("{name}-{number}")].take();
            let settings = &index["settings"]["index"];
            json!([index["mappings"], settings["analysis"], settings["similarity"]])
        });
        assert_eq!(switched, fresh);
    }
}

#[test]
fn a_change_has_the_whole_document_and_a_write_that_changes_nothing_makes_none() {
    let (_server, client) = shop();
    refused(client.get("/shop/_changes"), 400, "illegal_argument_exception", "[index.changes]");
    client.put("/shop/_settings", json!({"index": {"changes": "both"}})).ok();
    let now = client.get("/shop/_changes?after=now").ok()["cursor"].take();
    client.put("/shop/_doc/1?routing=ann", json!({"title": "oak", "price": 1})).ok();
    for _ in 0..2 {
        client.post("/shop/_update/1?routing=ann", json!({"doc": {"price": 2}})).ok();
    }
    client.put("/shop/_doc/2", json!({"price": "high"})).expect(400);
    client.delete("/shop/_doc/2").expect(404);
    client.delete("/shop/_doc/1?routing=ann").ok();
    let (first, second) = (json!({"title": "oak", "price": 1}), json!({"title": "oak", "price": 2}));
    let expected = json!([
        {"_id": "1", "result": "created", "_version": 1, "_routing": "ann", "_source": first},
        {"_id": "1", "result": "updated", "_version": 2, "_routing": "ann", "_source": second, "_old_source": first},
        {"_id": "1", "result": "deleted", "_version": 3, "_routing": "ann", "_old_source": second},
    ]);
    let path = format!("/shop/_changes?after={}&filter_path=-changes._epoch,-changes._seq_no", now.as_str().unwrap());
    assert_eq!(client.get(&path).ok()["changes"], expected);

    for wrong in ["after=soon", "after=99999", "slice=2/2", "slice=1", "size=0", "wait=1h", "colour=red"] {
        client.get(&format!("/shop/_changes?{wrong}")).expect(400);
    }
    for wrong in [json!({"changes": true}), json!({"changes_retention": "0s"})] {
        refused(client.put("/shop/_settings", wrong), 400, "illegal_argument_exception", "[index.changes");
    }
    client.delete("/shop").ok();
    client.put("/shop", json!({"settings": {"changes": "after"}})).ok();
    refused(client.get(&path), 410, "changes_expired_exception", "another index");
}

#[test]
fn a_reader_that_waits_is_given_the_next_change_however_large() {
    let (_server, client) = shop();
    client.put("/large", json!({"settings": {"changes": "after"}, "mappings": {"dynamic": false}})).ok();
    let page = std::thread::scope(|scope| {
        let waiting = scope.spawn(|| client.get("/large/_changes?wait=60s&size=1").ok());
        client.put("/large/_doc/1?timeout=30s", json!({"text": "x".repeat(2_000_000)})).ok();
        waiting.join().unwrap()
    });
    assert_eq!(page["changes"][0]["_source"]["text"].as_str().unwrap().len(), 2_000_000);
}

#[test]
fn a_switch_changes_an_analyzer_keeps_the_rest_and_leaves_the_source_read_only() {
    let (_server, client) = shop();
    client.put("/shop/_alias/live", json!({"is_write_index": true})).ok();
    for _ in 0..3 {
        client.put("/live/_doc/1?routing=ann", json!({})).ok();
    }
    let written = client
        .put("/live/_doc/1?version=7&version_type=external&routing=ann", json!({"title": "chairs", "price": 1}))
        .ok();
    let dest =
        json!({"index": "shop-2", "mappings": {"properties": {"title": {"type": "text", "analyzer": "english"}}}});
    let done = client.post("/_reindex/_switch", json!({"source": {"index": "live"}, "dest": dest})).ok();
    assert_eq!((&done["switched"], &done["created"]), (&json!(true), &json!(1)));
    assert_eq!(client.get("/_alias/live").ok(), json!({"shop-2": {"aliases": {"live": {"is_write_index": true}}}}));
    assert_eq!(client.get("/live/_mapping").ok()["shop-2"]["mappings"]["properties"]["price"]["type"], "integer");
    assert_eq!(ids(&client.get("/live/_search?q=title:chair").ok()), ["1"]);
    let copy = client.get("/live/_doc/1?routing=ann").ok();
    ["_version", "_seq_no", "_epoch"].into_iter().for_each(|name| assert_eq!(copy[name], written[name], "{name}"));
    let edit =
        || client.put(&format!("/live/_doc/1?routing=ann&if_seq_no={}&if_primary_term=1", copy["_seq_no"]), json!({}));
    assert!(edit().ok()["_seq_no"].as_u64() > written["_seq_no"].as_u64());
    edit().expect(409);

    refused(client.put("/shop/_doc/2", json!({})), 403, "cluster_block_exception", "[shop]");
    client.put("/shop/_settings", json!({"blocks.write": false})).ok();
    client.put("/shop/_doc/2", json!({})).ok();
}

#[test]
fn a_switch_that_is_refused_fails_or_is_cancelled_leaves_the_source_as_it_was() {
    let (_server, client) = shop();
    load(&client, "shop", 3000, "old");
    load(&client, "full", 1, "old");
    let body = |dest: Value| json!({"source": {"index": "shop"}, "dest": dest});
    refused(
        client.post("/_reindex/_switch", body(json!({"index": "new"}))),
        400,
        "illegal_argument_exception",
        "no alias",
    );
    client.put("/shop/_alias/live", json!({})).ok();
    refused(
        client.post("/_reindex/_switch", body(json!({"index": "full"}))),
        400,
        "illegal_argument_exception",
        "empty",
    );
    client.post("/_reindex/_switch", body(json!({"index": "live"}))).expect(400);
    let part = json!({"source": {"index": "shop", "query": {"match_all": {}}}, "dest": {"index": "new"}});
    assert!(client.post("/_reindex/_switch", part).expect(400).to_string().contains("[query]"));

    let unfit = json!({"index": "unfit", "mappings": {"properties": {"state": {"type": "long"}}}});
    refused(client.post("/_reindex/_switch", body(unfit)), 400, "mapper_parsing_exception", "has not been switched");
    let task = start(&client, "/_reindex/_switch?requests_per_second=1&", body(json!({"index": "slow"})));
    client.send("POST", &format!("/_tasks/{task}/_cancel"), "").ok();
    assert_eq!(wait_for(&client, &task)["response"]["switched"], false);
    client.put("/live/_doc/new", json!({"state": "old"})).ok();
    assert_eq!(count_in(&client, "shop", "old"), 3001);
}

#[test]
fn of_two_reindexes_into_one_index_the_second_is_refused() {
    let (_server, client) = shop();
    load(&client, "shop", 3000, "old");
    client.put("/shop/_alias/live", json!({})).ok();
    client.put("/copy", json!({})).ok();
    let send = |rate: i32| {
        let body = json!({"source": {"index": "live"}, "dest": {"index": "copy"}});
        client.post(&format!("/_reindex/_switch?requests_per_second={rate}&timeout=100s"), body)
    };
    let mut replies = std::thread::scope(|scope| {
        [2000, 1000].map(|rate| scope.spawn(move || send(rate))).map(|sender| sender.join().unwrap())
    });
    replies.sort_by_key(|reply| reply.status);
    let [first, second] = replies;
    assert_eq!(first.ok()["created"], 3000);
    let refusal = second.expect(400).to_string();
    assert!(!refusal.contains("can be deleted"), "{refusal}");
}

#[test]
fn a_switch_keeps_a_copy_to_that_only_an_earlier_release_took() {
    let server = Server::start();
    let client = server.client();
    let copying = json!({"type": "keyword", "copy_to": "maker"});
    let properties = json!({"wood": copying, "maker": {"type": "object"}});
    client.with_header("Epochal-Restoring", "true").put("/shop", json!({"mappings": {"properties": properties}})).ok();
    let switch = |field: &Value| {
        let dest = json!({"index": "shop-2", "mappings": {"properties": {"new": field}}});
        client.post("/_reindex/_switch", json!({"source": {"index": "shop"}, "dest": dest, "delete_source": true}))
    };
    refused(switch(&copying), 400, "illegal_argument_exception", "on field [new]");
    assert_eq!(switch(&json!({"type": "long"})).ok()["switched"], true);
}
