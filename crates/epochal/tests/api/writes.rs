//! Writing documents, and getting them back.

use super::*;

fn summary(result: &Value) -> (&str, u64) {
    (result["result"].as_str().unwrap(), result["_version"].as_u64().unwrap())
}

#[test]
fn a_version_carries_on_across_a_delete() {
    let (_server, client) = shop();
    let created = client.put("/shop/_doc/1?refresh=wait_for", json!({"price": 1})).expect(201);
    let updated = client.put("/shop/_doc/1", json!({"price": 2})).expect(200);
    let got = client.get("/shop/_doc/1").ok();
    assert_eq!((&got["found"], &got["_source"]), (&json!(true), &json!({"price": 2})));
    for key in ["_index", "_id", "_version", "_seq_no", "_primary_term", "_epoch"] {
        assert_eq!(got[key], updated[key], "{key}");
    }
    let deleted = client.delete("/shop/_doc/1").expect(200);
    assert_eq!(client.get("/shop/_doc/1").expect(404)["found"], false);
    assert_eq!(client.send("HEAD", "/shop/_doc/1", "").status, 404);
    refused(client.get("/shop/_source/1"), 404, "resource_not_found_exception", "[1]");
    let again = client.put("/shop/_create/1", json!({})).expect(201);

    let results = [&created, &updated, &deleted, &again];
    assert_eq!(results.map(summary), [("created", 1), ("updated", 2), ("deleted", 3), ("created", 4)]);
    assert!(results.map(|result| result["_epoch"].as_u64().unwrap()).is_sorted_by(|a, b| a < b));
    assert_eq!(client.delete("/shop/_doc/2").expect(404)["result"], "not_found");
}

#[test]
fn ids_are_made_up_or_taken_as_they_are() {
    let (_server, client) = shop();
    let [first, second] =
        [1, 2].map(|price| client.post("/shop/_doc", json!({"price": price})).expect(201)["_id"].take());
    assert_ne!(first, second);
    assert_eq!(client.get(&format!("/shop/_source/{}", second.as_str().unwrap())).ok(), json!({"price": 2}));

    let source = "{ \"price\" : 10.0,\n\"title\":\"caf\\u00e9\" }";
    assert_eq!(client.send("PUT", "/shop/_doc/a%2F%22%C3%A9+", source).ok()["_id"], "a/\"é+");
    assert_eq!(client.get("/shop/_source/a%2F%22%C3%A9+").text, source);
    assert_eq!(ids(&client.post("/shop/_search", json!({"query": {"match": {"title": "CAFÉ"}}})).ok()), ["a/\"é+"]);
}

#[test]
fn conditions_are_checked_against_the_present_version() {
    let (_server, client) = shop();
    let seq = client.put("/shop/_doc/1", json!({"price": 1})).ok()["_seq_no"].take();
    let conflict = |reply| {
        let body = refused(reply, 409, "version_conflict_engine_exception", "version conflict");
        assert!(body["_epoch"].is_u64());
    };
    conflict(client.put("/shop/_create/1", json!({})));
    conflict(client.put("/shop/_doc/1?op_type=create", json!({})));
    conflict(client.put(&format!("/shop/_doc/1?if_seq_no={seq}&if_primary_term=2"), json!({})));

    let condition = format!("if_seq_no={seq}&if_primary_term=1");
    conflict(client.put(&format!("/shop/_doc/2?{condition}"), json!({})));
    client.put(&format!("/shop/_doc/1?{condition}"), json!({"price": 2})).ok();
    conflict(client.put(&format!("/shop/_doc/1?{condition}"), json!({"price": 3})));
    conflict(client.post(&format!("/shop/_update/1?{condition}"), json!({"doc": {"price": 3}})));
    conflict(client.delete(&format!("/shop/_doc/1?{condition}")));
    assert_eq!(client.get("/shop/_source/1").ok(), json!({"price": 2}));
}

#[test]
fn an_update_merges_upserts_or_does_nothing() {
    let (_server, client) = shop();
    let update = |id, body| client.post(&format!("/shop/_update/{id}?retry_on_conflict=3"), body);
    refused(update(1, json!({"doc": {"price": 1}})), 404, "document_missing_exception", "missing");
    let upsert = json!({"doc": {"price": 2}, "upsert": {"title": "oak", "price": 1}});
    assert_eq!(summary(&update(1, upsert.clone()).expect(201)), ("created", 1));
    assert_eq!(summary(&update(1, upsert.clone()).expect(200)), ("updated", 2));
    assert_eq!(summary(&update(1, upsert).expect(200)), ("noop", 2));
    assert_eq!(summary(&update(1, json!({"doc": {}, "detect_noop": false})).ok()), ("updated", 3));
    assert_eq!(client.get("/shop/_source/1").ok(), json!({"title": "oak", "price": 2}));

    update(2, json!({"doc": {"price": 9}, "doc_as_upsert": true})).expect(201);
    assert_eq!(client.get("/shop/_source/2").ok(), json!({"price": 9}));
    refused(update(2, json!({"script": "ctx._source.price = Math.random()"})), 400, "script_exception", "[random]");
}

#[test]
fn the_items_of_a_bulk_share_an_epoch_and_fail_alone() {
    let (_server, client) = shop();
    let body = r#"{"index":{"_id":"1"}}
        {"price":1}
        {"create":{"_id":"1"}}
        {"price":2}
        {"update":{"_id":"1"}}
        {"doc":{"price":3}}
        {"index":{"_id":"2"}}
        {"price":"cheap"}
        {"index":{"_id":"3"}}
        {"price":
        {"delete":{"_index":"nothing","_id":"1"}}
        {"delete":{"_id":"4"}}
        {"create":{}}
        {"price":4}
"#;
    let answer = client.send("POST", "/shop/_bulk", body).ok();
    assert_eq!(answer["errors"], true);
    let items: Vec<_> = answer["items"].as_array().unwrap().iter().flat_map(|item| item.as_object().unwrap()).collect();
    let seen = items.iter().map(|(verb, item)| json!([verb, item["status"], item["error"]["type"]]));
    let expected = json!([
        ["index", 201, null],
        ["create", 409, "version_conflict_engine_exception"],
        ["update", 200, null],
        ["index", 400, "mapper_parsing_exception"],
        ["index", 400, "mapper_parsing_exception"],
        ["delete", 404, "index_not_found_exception"],
        ["delete", 404, null],
        ["create", 201, null],
    ]);
    assert_eq!(seen.collect::<Value>(), expected);
    let epoch = items[0].1["_epoch"].as_u64().unwrap();
    assert!(items.iter().all(|(_, item)| item["_epoch"] == epoch), "{answer}");
    assert_eq!((count(&client), client.get("/shop/_source/1").ok()), (2, json!({"price": 3})));
}

#[test]
fn a_retry_with_an_idempotency_key_applies_once_even_after_a_restart() {
    let (mut server, client) = shop();
    let single = client.with_header("Idempotency-Key", "one");
    let bulk = client.with_header("Idempotency-Key", "many");
    let lines = [json!({"index": {}}), json!({"price": 2}), json!({"create": {"_id": "x"}}), json!({"price": 3})];
    let first = single.post("/shop/_doc", json!({"price": 1})).expect(201);
    let items = bulk.post_lines("/shop/_bulk", lines.clone()).ok()["items"].take();
    assert_eq!(single.post("/shop/_doc?timeout=9s&refresh=true", json!({"price": 1})).expect(201), first);
    assert_eq!(bulk.post_lines("/shop/_bulk", lines).ok()["items"], items);
    for other in [single.post("/shop/_doc", json!({"price": 7})), single.put("/shop/_doc/7", json!({"price": 1}))] {
        refused(other, 422, "idempotency_key_reused_exception", "");
    }

    server.restart();
    let client = server.client();
    assert_eq!(client.with_header("Idempotency-Key", "one").post("/shop/_doc", json!({"price": 1})).expect(201), first);
    assert_eq!(count(&client), 3);
}

#[test]
fn mget_answers_each_document_in_its_own_way() {
    let (_server, client) = shop();
    let epoch = client.put("/shop/_doc/1", json!({"title": "oak", "price": 1})).ok()["_epoch"].take();
    let docs = json!([{"_id": 1}, {"_id": "2"}, {"_id": "1", "_source": false}, {"_index": "nothing", "_id": "1"}]);
    let docs = client.post("/shop/_mget?_source_excludes=title", json!({"docs": docs})).ok()["docs"].take();
    assert_eq!((&docs[0]["_source"], &docs[0]["_epoch"]), (&json!({"price": 1}), &epoch));
    assert_eq!(docs[1], json!({"_index": "shop", "_id": "2", "found": false}));
    assert_eq!((&docs[2]["found"], docs[2].get("_source")), (&json!(true), None));
    assert_eq!(docs[3]["error"]["type"], "index_not_found_exception");
}

#[test]
fn an_external_version_only_moves_forward_even_past_a_deletion() {
    let (_server, client) = shop();
    let put = |params: &str| client.put(&format!("/shop/_doc/1?{params}"), json!({}));
    assert_eq!(put("version=5&version_type=external").ok()["_version"], 5);
    refused(put("version=5&version_type=external"), 409, "version_conflict_engine_exception", "[5]");
    put("version=5&version_type=external_gte").ok();
    refused(client.get("/shop/_doc/1?version=4"), 409, "version_conflict_engine_exception", "[5]");
    client.delete("/shop/_doc/1?version=9&version_type=external").ok();
    refused(put("version=8&version_type=external"), 409, "version_conflict_engine_exception", "[9]");
    assert_eq!(put("").ok()["_version"], 10);
}

#[test]
fn a_routed_document_answers_only_to_its_routing_and_is_never_replaced_by_another() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1?routing=ada", json!({"price": 1})).ok();
    client.get("/shop/_doc/1").expect(404);
    client.delete("/shop/_doc/1?routing=bob").expect(404);
    refused(client.put("/shop/_doc/1", json!({})), 409, "version_conflict_engine_exception", "routing");
    let updated = client.post("/shop/_update/1?routing=ada&_source=price", json!({"doc": {"tags": "a"}})).ok();
    assert_eq!(updated["get"]["_source"], json!({"price": 1}));
    let found = client.get("/shop/_doc/1?routing=ada").ok();
    assert_eq!((&found["_routing"], &found["_source"]), (&json!("ada"), &json!({"price": 1, "tags": "a"})));
}

#[test]
fn a_partial_update_gives_no_routing_to_a_document_that_has_none() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({"price": 1})).ok();
    let upsert = json!({"doc": {"price": 2}, "doc_as_upsert": true});
    for id in [1, 2] {
        client.post(&format!("/shop/_update/{id}?routing=ada"), upsert.clone()).ok();
    }
    assert_eq!(client.get("/shop/_doc/1").ok()["_source"], json!({"price": 2}));
    assert_eq!(client.get("/shop/_doc/2?routing=ada").ok()["_routing"], "ada");
}

#[test]
fn a_number_that_names_a_document_keeps_its_digits() {
    let (_server, client) = shop();
    let names = ["9400111899223197428490", "9400111899223197428491", "1.1", "1.10", "1e2", "100.0", "-0"];
    let line = |name| format!("{{\"index\":{{\"_id\":{name},\"routing\":{name}}}}}\n{{\"tags\":{name}}}\n");
    assert_eq!(client.send("POST", "/shop/_bulk", names.map(line).concat()).ok()["errors"], false);
    assert_eq!(count(&client), names.len() as u64);
    for name in names {
        let got = client.send("POST", "/shop/_mget", format!(r#"{{"docs":[{{"_id":{name},"routing":{name}}}]}}"#)).ok();
        assert_eq!((&got["docs"][0]["_id"], &got["docs"][0]["_routing"]), (&json!(name), &json!(name)));
        let search = format!(r#"{{"query":{{"ids":{{"values":[{name}]}}}}}}"#);
        assert_eq!(ids(&client.send("POST", "/shop/_search", search).ok()), [name]);
    }
    let search = format!(r#"{{"query":{{"term":{{"tags":{}}}}}}}"#, names[1]);
    assert_eq!(ids(&client.send("POST", "/shop/_search", search).ok()), [names[1]]);
}

#[test]
fn a_script_sets_numbers_as_they_were_written() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({})).ok();
    let source = "ctx._source.tags = params.tags; ctx._source.title = 2.50";
    let script = format!(r#"{{"script":{{"source":"{source}","params":{{"tags":[1.10,9400111899223197428490]}}}}}}"#);
    client.send("POST", "/shop/_update_by_query", script).ok();
    assert_eq!(client.get("/shop/_source/1").text, r#"{"tags":[1.10,9400111899223197428490],"title":2.50}"#);
}

#[test]
fn an_update_stores_its_number_even_if_the_old_one_is_the_same_double() {
    let (_server, client) = shop();
    for (old, new) in [("1.10", "1.1"), ("12345678901234567.01", "12345678901234567.02"), ("[1e2]", "[100.0]")] {
        client.send("PUT", "/shop/_doc/1", format!(r#"{{"tags":{old}}}"#)).ok();
        let update = || client.send("POST", "/shop/_update/1", format!(r#"{{"doc":{{"tags":{new}}}}}"#)).ok();
        assert_eq!([&update()["result"], &update()["result"]], ["updated", "noop"]);
        assert_eq!(client.get("/shop/_source/1").text, format!(r#"{{"tags":{new}}}"#));
    }
}

#[test]
fn a_deletion_spares_the_documents_whose_numbers_are_the_same_double() {
    let (_server, client) = shop();
    client.put("/shop/_mapping", json!({"properties": {"serial": {"type": "long"}}})).ok();
    for (id, serial) in [("1.1", 1), ("1.10", 2), ("even", 1_u64 << 53), ("odd", (1 << 53) + 1)] {
        client.put(&format!("/shop/_doc/{id}"), json!({"serial": serial})).ok();
    }
    for query in [r#"{"ids":{"values":[1.10]}}"#, r#"{"range":{"serial":{"gte":9007199254740993.0}}}"#] {
        assert_eq!(client.send("POST", "/shop/_delete_by_query", format!(r#"{{"query":{query}}}"#)).ok()["deleted"], 1);
    }
    assert_eq!(ids(&client.get("/shop/_search?sort=serial").ok()), ["1.1", "even"]);
}

#[test]
fn a_parameter_that_is_not_utf_8_is_refused() {
    let (_server, client) = shop();
    assert_eq!(client.put("/shop/_doc/1?routing=m%FCller", json!({})).status, 400);
    client.put("/shop/_doc/1?routing=m%C3%BCller", json!({"title": "caf"})).ok();
    assert_eq!(client.send("POST", "/shop/_delete_by_query?q=title:caf%E9", "").status, 400);
    assert_eq!(count(&client), 1);
}

#[test]
fn a_number_beyond_64_bits_still_does_for_no_limit() {
    let (_server, client) = shop();
    client.put("/shop/_mapping", json!({"properties": {"added": {"type": "date"}}})).ok();
    client.put("/shop/_doc/1", json!({"added": 5})).ok();
    client.send("POST", "/shop/_search", r#"{"track_total_hits":100000000000000000000}"#).ok();
    // The least long, as JavaScript writes it.
    let search = r#"{"aggs":{"all":{"date_range":{"field":"added","ranges":[{"from":-9223372036854776000}]}}}}"#;
    assert_eq!(client.send("POST", "/shop/_search", search).ok()["aggregations"]["all"]["buckets"][0]["doc_count"], 1);
}

#[test]
fn half_an_emoji_is_stored_as_it_is_and_indexed_as_the_replacement_character() {
    let (_server, client) = shop();
    let fields = json!({"properties": {"name": {"type": "text", "fields": {"whole": {"type": "keyword"}}}}});
    client.put("/cut", json!({"mappings": fields})).ok();
    let source = |index: &str| client.get(&format!("/{index}/_source/1")).text;
    let count =
        |query: &str| client.send("POST", "/cut/_count", format!(r#"{{"query":{query}}}"#)).ok()["count"].take();

    let sent = r#"{"name":"nice \ud83d","new":["\ude00\ud83d\ude00"]}"#;
    client.send("PUT", "/cut/_doc/1", sent).expect(201);
    assert_eq!(source("cut"), sent);
    assert_eq!(count(r#"{"match":{"name":"nice \ud83d"}}"#), 1);
    assert_eq!(count(r#"{"term":{"name.whole":"nice \ud83d"}}"#), 1);
    assert_eq!(count(r#"{"term":{"new.keyword":"\ufffd😀"}}"#), 1);
    assert_eq!(count(r#"{"term":{"name.whole":"nice \\ud83d"}}"#), 0);

    // Another half is indexed alike, but is a change.
    let update = |name: &str| client.send("POST", "/cut/_update/1", format!(r#"{{"doc":{{"name":"{name}"}}}}"#)).ok();
    let results =
        [r"nice \ud83d", r"nice \ud83e", r"nice \ufffd", "nice \u{fffd}"].map(|it| update(it)["result"].take());
    assert_eq!(results, ["noop", "updated", "updated", "noop"]);

    let script = r#"{"script":{"source":"ctx._source.name = params.name","params":{"name":"\ud83d"}}}"#;
    client.send("POST", "/cut/_update_by_query", script).ok();
    client.post("/_reindex", json!({"source": {"index": "cut"}, "dest": {"index": "copy"}})).ok();
    assert_eq!(source("copy"), sent.replace("nice ", ""));
    client.send("POST", "/cut/_update_by_query", r#"{"script":{"source":"ctx._source.name = '\ud83d'"}}"#).expect(400);
    client.send("PUT", "/cut/_doc/2", r#"{"\ud83d":1}"#).expect(400);
}
