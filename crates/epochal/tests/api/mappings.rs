//! Mappings that grow: by themselves, and by request.

use super::*;

#[track_caller]
fn properties(client: &Client, index: &str) -> Value {
    client.get(&format!("/{index}/_mapping")).ok()[index]["mappings"]["properties"].take()
}

#[track_caller]
fn search(client: &Client, query: Value) -> Value {
    client.post("/shop/_search", json!({"query": query})).ok()
}

#[test]
fn a_write_creates_its_index_and_its_fields() {
    let server = Server::start();
    let client = server.client();
    refused(client.delete("/shop/_doc/1"), 404, "index_not_found_exception", "shop");
    refused(client.put("/Shop/_doc/1", json!({})), 400, "invalid_index_name_exception", "lowercase");
    refused(client.put("/shop/_doc/1", json!({"a".repeat(256): 1})), 400, "illegal_argument_exception", "[255]");
    let listing = json!({
        "title": "Oak table", "price": [null, 120], "weight": 7.5, "used": true, "listed": "2024-03-05T10:00:00Z",
        "year": "1965", "seller": [{"rating": 4}], "size.cm": 90, "notes": null, "tags": [], "extra": {},
    });
    client.put("/shop/_doc/1", listing).expect(201);

    let text = json!({"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}});
    let expected = json!({
        "title": text, "price": {"type": "long"}, "weight": {"type": "float"}, "used": {"type": "boolean"},
        "listed": {"type": "date"}, "year": text, "seller": {"properties": {"rating": {"type": "long"}}},
        "size": {"properties": {"cm": {"type": "long"}}}, "extra": {"type": "object"},
    });
    assert_eq!(client.get("/_mapping").ok(), json!({"shop": {"mappings": {"properties": expected}}}));
    assert_eq!(ids(&search(&client, json!({"term": {"title.keyword": "Oak table"}}))), ["1"]);
    client.post("/shop/_update/1", json!({"doc": {"seller": {"town": "York"}}})).ok();
    assert_eq!(ids(&search(&client, json!({"match": {"seller.town": "york"}}))), ["1"]);
}

#[test]
fn a_bulk_that_adds_fields_has_one_epoch_and_its_bad_items_add_none() {
    let (_server, client) = shop();
    let wide = Value::from_iter((0..1000).map(|number| (format!("f{number}"), 1)));
    let documents =
        [json!({"legs": 4}), json!({"legs": "many", "a": 1}), json!({"b": [1, "x"]}), wide, json!({"c": 1})];
    let lines = documents.into_iter().flat_map(|document| [json!({"index": {}}), document]);
    let lines = Vec::from_iter(lines.chain([json!({"index": {"_index": "other"}}), json!({"d": 1})]));
    let keyed = client.with_header("Idempotency-Key", "once");
    let [first, again] = [(); 2].map(|()| keyed.post_lines("/shop/_bulk", lines.clone()).ok()["items"].take());

    let column = |key: &str| Vec::from_iter(first.as_array().unwrap().iter().map(|item| &item["index"][key]));
    assert_eq!(column("status"), [201, 400, 400, 400, 201, 201]);
    assert!(column("_epoch").windows(2).all(|pair| pair[0] == pair[1]));
    assert_eq!((again, count(&client)), (first, 2));
    let mapped = properties(&client, "shop");
    assert_eq!(Vec::from_iter(mapped.as_object().unwrap().keys()), ["c", "legs", "price", "tags", "title"]);
}

#[test]
fn writers_who_race_to_add_a_field_agree_on_its_type() {
    let server = Server::start();
    let client = &server.client();
    let written = std::thread::scope(|scope| {
        let write = |number: u32| {
            let size = if number.is_multiple_of(2) { json!(true) } else { json!(number) };
            client.put(&format!("/shop/_doc/{number}"), json!({"size": size, format!("own{number}"): 1})).status
        };
        let writers = Vec::from_iter((0..16).map(|number| scope.spawn(move || write(number))));
        Vec::from_iter(writers.into_iter().map(|writer| writer.join().unwrap()))
    });
    let expected = if properties(client, "shop")["size"]["type"] == "boolean" { [201, 400] } else { [400, 201] };
    assert_eq!(written, expected.repeat(8));
    assert_eq!(search(client, json!({"exists": {"field": "size"}}))["hits"]["total"]["value"], 8);
}

/// A score depends on the counts of documents and words, so it shows whether any were taken away wrongly.
#[test]
fn a_field_that_was_added_later_takes_nothing_from_older_versions() {
    let server = Server::start();
    let client = server.client();
    let mapping = json!({"dynamic": false, "properties": {"title": {"type": "text"}}});
    client.put("/shop", json!({"mappings": mapping})).ok();
    for id in ["deleted", "replaced", "patched", "untouched"] {
        let legs = if id == "patched" { json!(4) } else { json!({"bent": true}) };
        client.put(&format!("/shop/_doc/{id}"), json!({"title": "table", "wood": "oak oak", "legs": legs})).ok();
    }
    let pit = client.send("POST", "/shop/_search/point_in_time?keep_alive=1m", "").ok()["pit_id"].take();
    let title = json!({"type": "text", "fields": {"raw": {"type": "keyword"}}});
    let fields = json!({"title": title, "wood": {"type": "text"}, "legs": {"type": "integer"}});
    client.put("/shop/_mapping", json!({"dynamic": "strict", "properties": fields})).ok();
    refused(client.put("/shop/_doc/x", json!({"new": 1})), 400, "strict_dynamic_mapping_exception", "[new]");
    assert!(hits(&search(&client, json!({"match": {"wood": "oak"}}))).is_empty());

    client.delete("/shop/_doc/deleted").ok();
    client.put("/shop/_doc/replaced", json!({"title": "table", "wood": "oak oak"})).ok();
    client.post("/shop/_update/patched", json!({"doc": {"legs": 3}})).ok();
    client.put("/twin", json!({"mappings": {"properties": fields}})).ok();
    (0..2).for_each(|_| drop(client.post("/twin/_doc", json!({"title": "table", "wood": "oak oak"})).ok()));
    for query in [json!({"match": {"wood": "oak"}}), json!({"term": {"title.raw": "table"}})] {
        let twin = client.post("/twin/_search", json!({"query": query})).ok();
        let answer = search(&client, query);
        assert_eq!((hits(&answer).len(), &answer["hits"]["max_score"]), (2, &twin["hits"]["max_score"]));
    }

    client.post("/shop/_search", json!({"sort": "legs"})).ok();
    let pinned = client.post("/_search", json!({"sort": "legs", "pit": {"id": pit}}));
    refused(pinned, 400, "query_shard_exception", "legs");
}

#[test]
fn a_mapped_field_never_changes() {
    let (_server, client) = shop();
    let remap = |properties: Value| client.put("/shop/_mapping", json!({"properties": properties}));
    remap(json!({"price": {"type": "integer"}})).ok();
    refused(
        remap(json!({"new": {"type": "long"}, "price": {"type": "text"}})),
        400,
        "illegal_argument_exception",
        "[price]",
    );
    refused(remap(json!({"price.net": {"type": "long"}})), 400, "illegal_argument_exception", "[price]");
    refused(remap(json!({"at": {"type": "percolator"}})), 400, "mapper_parsing_exception", "geo_point");
    assert_eq!(properties(&client, "shop")["new"], json!(null));
}

#[test]
fn templates_choose_the_types_of_new_fields() {
    let (_server, client) = shop();
    let template = json!({"path_match": "details.*", "match_mapping_type": "string", "mapping": {"type": "keyword"}});
    client.put("/shop/_mapping", json!({"dynamic_templates": [{"details": template}]})).ok();
    client.put("/shop/_doc/1", json!({"details": {"wood": "Oak", "legs": 4}, "note": "Old"})).ok();
    let mapped = properties(&client, "shop");
    assert_eq!(mapped["details"]["properties"], json!({"legs": {"type": "long"}, "wood": {"type": "keyword"}}));
    assert_eq!(mapped["note"]["type"], "text");
}

#[test]
fn a_flat_object_is_searched_by_key_or_whole_and_adds_no_fields() {
    let (_server, client) = shop();
    client.put("/shop/_mapping", json!({"properties": {"details": {"type": "flat_object"}}})).ok();
    client.put("/shop/_doc/1", json!({"details": {"wood": "pine"}})).ok();
    client.put("/shop/_doc/1", json!({"details": {"wood": "oak", "size": [{"cm": 90}]}})).ok();
    client.put("/shop/_doc/2", json!({"details": {"wood": "teak", "woods": "oak", "size": null}})).ok();
    refused(client.put("/shop/_doc/3", json!({"details": "oak"})), 400, "mapper_parsing_exception", "[details]");
    for (query, expected) in [
        (json!({"term": {"details.wood": "oak"}}), &["1"][..]),
        (json!({"match": {"details": "oak"}}), &["1", "2"]),
        (json!({"terms": {"details.size.cm": [90, 120]}}), &["1"]),
        (json!({"prefix": {"details.wood": "t"}}), &["2"]),
        (json!({"range": {"details.wood": {"gt": "oak"}}}), &["2"]),
        (json!({"range": {"details.woods": {"lt": "oak"}}}), &[]),
        (json!({"exists": {"field": "details.size.cm"}}), &["1"]),
        (json!({"exists": {"field": "details.size"}}), &[]),
        (json!({"term": {"details": "pine"}}), &[]),
    ] {
        let answer = search(&client, query.clone());
        let mut found = ids(&answer);
        found.sort();
        assert_eq!(found, expected, "{query}");
    }
    let woods = json!({"aggs": {"woods": {"terms": {"field": "details.wood"}}}});
    refused(client.post("/shop/_search", woods), 400, "illegal_argument_exception", "[details.wood]");
    assert_eq!(properties(&client, "shop")["details"], json!({"type": "flat_object"}));
}

#[test]
fn a_short_and_a_byte_are_integers_of_a_smaller_range() {
    let server = Server::start();
    let client = server.client();
    let properties = json!({"stars": {"type": "byte"}, "stock": {"type": "short"}});
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"], properties);
    client.put("/shop/_doc/1", json!({"stars": -128, "stock": 32_767})).ok();
    refused(client.put("/shop/_doc/2", json!({"stars": 128})), 400, "mapper_parsing_exception", "out of range");
    refused(client.put("/shop/_doc/2", json!({"stock": -32_769})), 400, "mapper_parsing_exception", "out of range");
    assert_eq!(client.post("/shop/_count", json!({"query": {"range": {"stock": {"gt": 5}}}})).ok()["count"], 1);
}

#[test]
fn an_object_has_its_own_say_about_unknown_fields() {
    let server = Server::start();
    let client = server.client();
    let properties =
        json!({"custom": {"type": "object", "dynamic": "true"}, "raw": {"type": "object", "dynamic": "false"}});
    let mut mappings = json!({"dynamic": "strict", "properties": properties});
    client.put("/shop", json!({"mappings": mappings})).ok();
    client.put("/shop/_doc/1", json!({"custom": {"size": {"cm": 3}}, "raw": {"note": 1}})).ok();
    refused(client.put("/shop/_doc/2", json!({"other": 1})), 400, "strict_dynamic_mapping_exception", "[other]");
    mappings["properties"]["custom"] =
        json!({"dynamic": "true", "properties": {"size": {"properties": {"cm": {"type": "long"}}}}});
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"], mappings);
}

#[test]
fn a_write_beside_a_change_from_strict_to_dynamic_is_refused_or_has_its_field_mapped() {
    let (_server, client) = shop();
    let write = |writer| {
        let names = (0..40).map(|number| format!("f{writer}x{number}"));
        Vec::from_iter(names.filter(|name| client.put(&format!("/shop/_doc/{name}"), json!({name: 7})).status == 201))
    };
    let taken = std::thread::scope(|scope| {
        let writers = [0, 1, 2, 3].map(|writer| scope.spawn(move || write(writer)));
        for rule in ["strict", "strict", "true", "true", "true"].iter().cycle() {
            client.put("/shop/_mapping?timeout=30s", json!({"dynamic": rule})).ok();
            if writers.iter().all(|writer| writer.is_finished()) {
                break;
            }
        }
        writers.map(|writer| writer.join().unwrap()).concat()
    });
    for name in taken {
        assert_eq!(client.get(&format!("/shop/_count?q={name}:7")).ok()["count"], 1, "{name}");
    }
}

/// The gateway still has the older mapping, by which each document brings nothing new.
#[test]
fn a_write_just_after_a_mapping_has_grown_gets_the_fields_that_it_now_brings() {
    let (_server, client) = shop();
    let numbers = json!([{"numbers": {"match_mapping_type": "long", "mapping": {"type": "long"}}}]);
    let copying = json!({"maker": {"properties": {"born": {"type": "long", "copy_to": "year"}}}});
    let object = json!({"maker": {"type": "object"}});
    for (index, mappings, added, field) in [
        ("copied", json!({"properties": {"maker": {"dynamic": false}}}), &copying, "year"),
        ("lax", json!({"dynamic": "false_allow_templates", "dynamic_templates": numbers}), &object, "maker.born"),
        ("strict", json!({"dynamic": "strict_allow_templates", "dynamic_templates": numbers}), &object, "maker.born"),
    ] {
        client.put(&format!("/{index}"), json!({"mappings": mappings})).ok();
        client.put(&format!("/{index}/_doc/0"), json!({})).ok();
        client.put(&format!("/{index}/_mapping"), json!({"properties": added})).ok();
        client.put(&format!("/{index}/_doc/1"), json!({"maker": {"born": 1970}})).ok();
        assert_eq!(client.get(&format!("/{index}/_count?q={field}:1970")).ok()["count"], 1, "{index}");
    }
}

/// Three documents with a field that was passed over, in an index that has come to have other rules.
fn loosen(client: &Client, index: &str, before: Value, after: Value) {
    client.put(&format!("/{index}"), json!({"mappings": before})).ok();
    for id in 1..=3 {
        client.put(&format!("/{index}/_doc/{id}"), json!({"price": 1, "maker": {"wood": "oak"}})).ok();
    }
    client.put(&format!("/{index}/_mapping"), after).ok();
}

#[test]
fn a_patch_maps_the_fields_that_its_document_had_while_they_were_ignored() {
    let (_server, client) = shop();
    let inner = |dynamic| json!({"properties": {"maker": {"type": "object", "dynamic": dynamic}}});
    let template = json!({"dynamic_templates": [{"all": {"match": "*", "mapping": {"type": "{dynamic_type}"}}}]});
    let copy = json!({"properties": {"maker": {"properties": {"wood": {"type": "keyword", "copy_to": "stuff"}}}}});
    for (index, before, after, field) in [
        ("root", json!({"dynamic": false}), json!({"dynamic": true}), "maker.wood"),
        ("inner", inner(false), inner(true), "maker.wood"),
        ("template", json!({"dynamic": "false_allow_templates"}), template, "maker.wood"),
        ("copy", inner(false), copy, "stuff"),
    ] {
        loosen(&client, index, before, after);
        client.post(&format!("/{index}/_update/1"), json!({"doc": {"price": 2}})).ok();
        assert_eq!(client.get(&format!("/{index}/_count?q={field}:oak")).ok()["count"], 1, "{index}");
    }
}

#[test]
fn an_edit_maps_the_ignored_fields_although_they_make_its_document_too_costly_for_a_new_one() {
    let (_server, client) = shop();
    let copies = Value::from_iter((0..60).map(|number| (format!("f{number}"), json!({"type": "text"}))));
    let templates = json!([{"texts": {"match": "text", "mapping": {"type": "text", "fields": copies}}}]);
    let document = json!({"text": format!("oak {}", "-".repeat(1_000_000))});
    for (index, endpoint, body) in [
        ("patched", "_update/1", json!({"doc": {"price": 2}})),
        ("queried", "_update_by_query", json!({})),
        ("replaced", "_doc/1", document.clone()),
    ] {
        client.put(&format!("/{index}"), json!({"mappings": {"dynamic": false}})).ok();
        client.put(&format!("/{index}/_doc/1?timeout=60s"), document.clone()).ok();
        client.put(&format!("/{index}/_mapping"), json!({"dynamic": true, "dynamic_templates": templates})).ok();
        client.post(&format!("/{index}/{endpoint}?timeout=120s"), body).ok();
        assert_eq!(client.get(&format!("/{index}/_count?q=text.f7:oak")).ok()["count"], 1, "{index}");
    }
    client.put("/patched/_doc/2?timeout=60s", document).expect(400);
}

#[test]
fn a_patch_maps_only_what_will_be_written() {
    let (_server, client) = shop();
    loosen(&client, "loose", json!({"dynamic": false}), json!({"dynamic": true}));
    let wood = || client.get("/loose/_mapping").ok()["loose"]["mappings"]["properties"]["maker"].take();
    let patch = |path: &str, doc| client.post(&format!("/loose/_update/{path}"), json!({"doc": doc}));
    assert_eq!(patch("1", json!({"price": 1})).ok()["result"], "noop");
    patch("1?if_seq_no=999&if_primary_term=1", json!({"price": 2})).expect(409);
    patch("4", json!({"price": 2})).expect(404);
    patch("1", json!({"maker": null})).ok();
    assert_eq!(wood(), Value::Null);
    patch("2", json!({"maker": {"wood": 7}})).ok();
    assert_eq!(wood()["properties"]["wood"]["type"], "long");
}

#[test]
fn a_patch_fails_alone_if_its_document_cannot_be_mapped() {
    let (_server, client) = shop();
    client.put("/loose", json!({"mappings": {"dynamic": false}})).ok();
    client.put("/loose/_doc/mixed", json!({"size": [1, "large"]})).ok();
    client.put("/loose/_doc/replaced", json!({"size": [1, "large"]})).ok();
    // They are more than a partition sends at once.
    for id in 0..24 {
        client.put(&format!("/loose/_doc/{id}"), json!({format!("f{id}"): 1, "pad": " ".repeat(400_000)})).ok();
    }
    client.put("/loose/_mapping", json!({"dynamic": true})).ok();
    let patch = |id: &str| format!("{}\n{}\n", json!({"update": {"_id": id}}), json!({"doc": {"price": 2}}));
    let mut body = patch("mixed") + "{\"index\":{\"_id\":\"replaced\"}}\n{}\n" + &patch("replaced");
    body.extend((0..24).map(|id| patch(&id.to_string())));
    let answer = client.send("POST", "/loose/_bulk?timeout=25s", &body).ok();
    let failed = answer["items"].as_array().unwrap().iter().filter(|item| item["update"]["error"].is_object());
    assert_eq!(Vec::from_iter(failed.map(|item| &item["update"]["_id"])), ["mixed"]);
    for id in 0..24 {
        assert_eq!(client.get(&format!("/loose/_count?q=f{id}:1")).ok()["count"], 1, "{id}");
    }
}

#[test]
fn a_patch_whose_document_cannot_be_mapped_fails_also_behind_a_conflict() {
    let older = json!({"_id": "1", "version": 1, "version_type": "external"});
    let newer = json!({"_id": "1", "version": 2, "version_type": "external"});
    let other_seq_no = json!({"_id": "1", "if_seq_no": 1000, "if_primary_term": 1});
    assert_eq!(patch_of_a_mixed_list_behind(older, json!({})), [409, 400]);
    assert_eq!(patch_of_a_mixed_list_behind(other_seq_no, json!({})), [409, 400]);
    assert_eq!(patch_of_a_mixed_list_behind(newer, json!({})), [200, 200]);
}

#[test]
fn a_patch_whose_document_cannot_be_mapped_fails_also_behind_a_bad_document() {
    let statuses = patch_of_a_mixed_list_behind(json!({"_id": "1"}), json!({"price": "ask"}));
    assert_eq!(statuses, [400, 400], "it was taken without its fields");
}

#[test]
fn a_patch_fails_just_if_it_meets_the_version_that_cannot_be_mapped() {
    let server = Server::start();
    let client = server.client();
    let write = |verb: &str, body: Value| vec![json!({verb: {"_id": "1"}}), body];
    let patch = |doc: Value| write("update", json!({"doc": doc}));
    let cases = [
        (patch(json!({"size": 7, "price": "ask"})), vec![400, 400]),
        (write("index", json!([7])), vec![400, 400]),
        (write("create", json!({"size": 7})), vec![409, 400]),
        (patch(json!({})), vec![200, 400]),
        ([write("index", json!({"price": "ask"})), patch(json!({"price": 1}))].concat(), vec![400, 400, 400]),
        (patch(json!({"size": 7})), vec![200, 200]),
        (write("index", json!({"size": 7})), vec![200, 200]),
        ([write("index", json!({"price": "ask"})), write("index", json!({"size": 7}))].concat(), vec![400, 200, 200]),
        (vec![json!({"delete": {"_id": "1"}})], vec![200, 404]),
    ];
    for (index, (earlier, expected)) in cases.into_iter().enumerate() {
        let mappings = json!({"dynamic": false, "properties": {"price": {"type": "long"}}});
        client.put(&format!("/{index}"), json!({"mappings": mappings})).ok();
        client.put(&format!("/{index}/_doc/1"), json!({"size": [1, "large"]})).ok();
        client.put(&format!("/{index}/_mapping"), json!({"dynamic": true})).ok();
        let answer = client.post_lines(&format!("/{index}/_bulk"), [earlier, patch(json!({"price": 2}))].concat()).ok();
        let results = answer["items"].as_array().unwrap().iter().flat_map(|item| item.as_object().unwrap().values());
        assert_eq!(Value::from_iter(results.map(|result| result["status"].clone())), json!(expected), "{answer}");
        let count = |query: &str| client.get(&format!("/{index}/_count?q={query}")).ok()["count"].take();
        assert_eq!([count("price:2"), count("size:7")], [u64::from(expected.ends_with(&[200])); 2], "{answer}");
    }
}

/// The statuses of a bulk that indexes a document, and then patches it.
fn patch_of_a_mixed_list_behind(options: Value, source: Value) -> [Value; 2] {
    let server = Server::start();
    let client = server.client();
    client.put("/loose", json!({"mappings": {"dynamic": false, "properties": {"price": {"type": "long"}}}})).ok();
    client.put("/loose/_doc/1", json!({"size": [1, "large"]})).ok();
    client.put("/loose/_mapping", json!({"dynamic": true})).ok();
    let lines = [json!({"index": options}), source, json!({"update": {"_id": "1"}}), json!({"doc": {"price": 2}})];
    let items = client.post_lines("/loose/_bulk", lines).ok()["items"].take();
    [items[0]["index"]["status"].clone(), items[1]["update"]["status"].clone()]
}

#[test]
fn a_new_field_is_not_made_a_long_by_a_document_that_has_a_fraction_in_it() {
    let server = Server::start();
    let client = server.client();
    let templates = json!([
        {"always": {"match": "count", "mapping": {"type": "long"}}},
        {"exact": {"match": "exact", "match_mapping_type": "long", "mapping": {"type": "double"}}},
        {"narrow": {"match": "n*", "match_mapping_type": "long", "mapping": {"type": "integer"}}},
    ]);
    client.put("/shop", json!({"mappings": {"dynamic_templates": templates}})).ok();
    let first = json!({
        "sizes": [1, 2.5], "quoted": [1, "2.5"], "narrow": [1, 2.5], "stock": [1, 2.0], "count": [1, 2.5], "n": [1, 2],
        "variants": [{"price": 10}, {"price": 9.99}], "exact": [1, 2.5],
    });
    let lines = [json!({"index": {}}), first, json!({"index": {}}), json!({"variants": [{"price": 5}]})];
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
    let properties = properties(&client, "shop");
    let types = ["sizes", "quoted", "narrow", "stock", "count", "n", "exact"].map(|field| &properties[field]["type"]);
    assert_eq!(types, ["float", "float", "float", "long", "long", "integer", "double"]);
    assert_eq!(ids(&search(&client, json!({"range": {"variants.price": {"gt": 9.5, "lt": 10}}}))).len(), 1);
}

#[test]
fn of_a_patch_and_its_upsert_the_one_that_is_stored_chooses_the_types() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop/_doc/there", json!({"title": "Oak"})).ok();
    let update = |field: &str| json!({"doc": {field: 0.75}, "upsert": {field: 0}});
    client.post("/shop/_update/there", update("patched")).ok();
    client.post("/shop/_update/new", update("upserted")).ok();
    let action = |name: &str, id: &str| json!({name: {"_index": "shop", "_id": id}});
    let lines = [
        action("index", "made"),
        json!({}),
        action("update", "made"),
        update("after_index"),
        action("delete", "there"),
        action("update", "there"),
        update("after_delete"),
    ];
    let answer = client.send("POST", "/_bulk", String::from_iter(lines.map(|line| format!("{line}\n")))).ok();
    assert_eq!(answer["errors"], false);
    let properties = properties(&client, "shop");
    let types = ["patched", "upserted", "after_index", "after_delete"].map(|field| &properties[field]["type"]);
    assert_eq!(types, ["float", "long", "float", "long"]);
}

#[test]
fn the_half_of_an_update_that_is_not_stored_need_not_fit() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop/_doc/there", json!({"title": "Oak"})).ok();
    for (id, doc, upsert) in [
        ("there", json!({"size": 42}), json!({"size": "unknown", "views": 0})),
        ("there", json!({"stock": 1}), json!({"stock": 1, "weights": [10, 9.99]})),
        ("there", json!({"prices": [9.99, 10]}), json!({"prices": [10, 9.99]})),
        ("new", json!({"width": "unknown", "likes": 1}), json!({"width": 42})),
    ] {
        client.post(&format!("/shop/_update/{id}"), json!({"doc": doc, "upsert": upsert})).ok();
    }
    assert_eq!(properties(&client, "shop")["prices"]["type"], "float");
}

/// The answers of these tests are those of OpenSearch 3.9.
#[test]
fn in_a_flat_object_only_a_key_with_a_value_of_its_own_exists() {
    let (_server, client) = shop();
    client.put("/flat", json!({"mappings": {"properties": {"specs": {"type": "flat_object"}}}})).ok();
    client.put("/flat/_doc/1", json!({"specs": {"size": {"width": 3}}})).ok();
    let count =
        |field| client.post("/flat/_count", json!({"query": {"exists": {"field": field}}})).ok()["count"].take();
    assert_eq!(["specs", "specs.size", "specs.size.width"].map(count), [1, 0, 1], "an object has matched");
}

#[test]
fn the_final_dots_of_a_key_are_no_part_of_its_fields_name() {
    let server = Server::start();
    let fields = json!({"No.": {"type": "keyword"}, "parts": {"type": "nested"}});
    server.client().put("/feed", json!({"mappings": {"properties": fields}})).ok();
    let row = json!({"No.": "K7", "Misc...": {"Qty.": 3}, "parts.": [{"Pos.": 1}]});
    let client = server.client();
    let count = |query| client.post("/feed/_count", json!({"query": query})).ok()["count"].take();
    client.put("/feed/_doc/1", row.clone()).expect(201);
    assert_eq!(client.get("/feed/_source/1").ok(), row);
    assert_eq!(client.get("/feed/_source/1?_source_includes=No.").ok(), json!({"No.": "K7"}));
    assert_eq!(client.get("/feed/_source/1?_source_includes=No").ok(), json!({"No.": "K7"}));
    assert_eq!(count(json!({"term": {"Misc.Qty": 3}})), 1);
    assert_eq!(count(json!({"nested": {"path": "parts", "query": {"term": {"parts.Pos": 1}}}})), 1);

    // An edit of one spelling is seen, though the other stays as it was.
    for (row, counts) in [
        (json!({"No.": "K7"}), [1, 0]),
        (json!({"No": "K7", "No.": "K8"}), [1, 1]),
        (json!({"No": "K7"}), [1, 0]),
        (json!({"No.": "K8", "No": "K7"}), [1, 1]),
        (json!({"No.": "K8"}), [0, 1]),
        (json!({}), [0, 0]),
    ] {
        client.put("/feed/_doc/1", row.clone()).ok();
        assert_eq!(["K7", "K8"].map(|number| count(json!({"term": {"No": number}}))), counts, "{row}");
    }
    for key in [".", "..", ".a", "a..b"] {
        client.put("/feed/_doc/2", json!({key: 1})).expect(400);
    }
}

#[test]
fn a_copy_may_not_lead_to_an_object_or_a_multi_field_whichever_is_mapped_first() {
    let (_server, client) = shop();
    let cases = [
        ("parts", json!({"type": "nested"})),
        ("parts", json!({"type": "object"})),
        ("parts", json!({"type": "object", "enabled": false})),
        ("parts.name", json!({"type": "nested"})),
        ("parts.raw", json!({"type": "text", "fields": {"raw": {"type": "keyword"}}})),
    ];
    let refuse = |path: &str, body| refused(client.put(path, body), 400, "illegal_argument_exception", "copy_to");
    for (target, parts) in cases {
        let title = json!({"type": "text", "copy_to": target});
        refuse("/kits", json!({"mappings": {"properties": {"title": title, "parts": parts}}}));
        let (title, parts) = (json!({"title": title}), json!({"parts": parts}));
        for (first, second) in [(&title, &parts), (&parts, &title)] {
            client.put("/kits", json!({"mappings": {"properties": first}})).ok();
            refuse("/kits/_mapping", json!({"properties": second}));
            client.delete("/kits").ok();
        }
    }
    client.put("/kits", json!({"mappings": {"properties": {"title": {"type": "text", "copy_to": "parts"}}}})).ok();
    refuse("/kits/_doc/1", json!({"parts": {"name": "leg"}}));
}

#[test]
fn a_copy_to_can_change_until_its_index_is_written_to() {
    let (_server, client) = shop();
    let text = json!({"type": "text"});
    let copying = |target: &str| {
        let title = json!({"type": "text", "copy_to": ["all", target]});
        json!({"properties": {"title": title, "all": text, "low": text, "high": text}})
    };
    let counts =
        || ["all", "low", "high"].map(|it| client.get(&format!("/pages/_count?q={it}:oak")).ok()["count"].clone());
    client.put("/pages", json!({"mappings": {"properties": {"maker": {"type": "object"}}}})).ok();
    for target in ["low", "high", "low", "high"] {
        client.put("/pages/_mapping", copying(target)).ok();
    }
    refused(client.put("/pages/_mapping", copying("maker")), 400, "illegal_argument_exception", "is an object");
    client.put("/pages/_doc/1", json!({"title": "oak"})).ok();
    assert_eq!(counts(), [1, 0, 1]);

    refused(client.put("/pages/_mapping", copying("low")), 400, "illegal_argument_exception", "has been written to");
    client.put("/pages/_mapping", copying("high")).ok();
    client.put("/pages/_doc/1", json!({"title": "pine"})).ok();
    assert_eq!(counts(), [0; 3]);
}

#[test]
fn a_copy_may_not_lead_into_a_nested_object() {
    let (_server, client) = shop();
    let parts = json!({"type": "nested", "properties": {"name": {"type": "text"}}});
    let copying = json!({"type": "text", "copy_to": "parts.name"});
    let both = json!({"properties": {"title": copying, "parts": parts}});
    refused(client.put("/kits", json!({"mappings": both})), 400, "illegal_argument_exception", "copy_to");
    client.put("/kits", json!({"mappings": {"properties": {"parts": parts}}})).ok();
    refused(client.put("/kits/_mapping", both.clone()), 400, "illegal_argument_exception", "copy_to");
    client
        .put("/kits/_mapping", json!({"properties": {"parts": {"type": "nested", "properties": {"code": copying}}}}))
        .ok();

    // The previous release took it.
    client.with_header("Epochal-Restoring", "true").put("/older", json!({"mappings": both})).ok();
    client.put("/older/_mapping", both).ok();
}

#[test]
fn an_alias_that_must_exist_cannot_be_removed_twice() {
    let (_server, client) = shop();
    client.put("/shop/_alias/live", json!({})).ok();
    let remove = json!({"remove": {"index": "shop", "alias": "live", "must_exist": true}});
    client.post("/_aliases", json!({"actions": [remove, remove]})).expect(404);
    client.post("/_aliases", json!({"actions": [remove]})).ok();
}

/// Every pair of writes meets a missing, a present, a routed and a deleted document. Each source has a field of its own.
#[test]
fn a_field_is_mapped_just_if_a_stored_version_has_had_it() {
    let server = Server::start();
    let client = server.client();
    let writes = |name: String| {
        let (doc, upsert) = (json!({format!("{name}d"): 1}), json!({format!("{name}u"): 1}));
        let script = format!("ctx._source.remove('{name}u'); ctx._source.{name}s = 1");
        let stale = json!({"if_seq_no": 1_u64 << 50, "if_primary_term": 1});
        [
            ("index", json!({}), doc.clone()),
            ("index", json!({}), json!({"price": "ask"})),
            ("index", stale.clone(), doc.clone()),
            ("index", json!({"version": 1, "version_type": "external"}), doc.clone()),
            ("create", json!({}), doc.clone()),
            ("update", json!({}), json!({"doc": doc})),
            ("update", stale, json!({"doc": doc})),
            ("update", json!({}), json!({"doc": doc, "upsert": upsert})),
            ("update", json!({}), json!({"script": script, "upsert": upsert})),
            ("update", json!({}), json!({"script": script, "upsert": upsert, "scripted_upsert": true})),
        ]
    };
    for state in ["missing", "present", "routed", "deleted"] {
        client.put(&format!("/{state}"), json!({"mappings": {"properties": {"price": {"type": "long"}}}})).ok();
        let bulk = |lines: Vec<Value>| client.post_lines(&format!("/{state}/_bulk?timeout=30s"), lines).ok();
        let (mut before, mut lines, mut bodies) = (vec![json!({"delete": {"_id": "none"}})], Vec::new(), Vec::new());
        for id in 0..100 {
            before.extend(match state {
                "present" => vec![json!({"index": {"_id": id.to_string()}}), json!({})],
                "routed" => vec![json!({"index": {"_id": id.to_string(), "routing": "ann"}}), json!({})],
                "deleted" => vec![json!({"delete": {"_id": id.to_string(), "version": 5, "version_type": "external"}})],
                _ => Vec::new(),
            });
            for (turn, which) in [("a", id / 10), ("b", id % 10)] {
                let (verb, mut options, mut body) = writes(format!("{turn}{id}"))[which].clone();
                options["_id"] = id.to_string().into();
                if verb == "update" {
                    body["_source"] = true.into();
                }
                lines.extend([json!({verb: options}), body.clone()]);
                bodies.push((verb, body));
            }
        }
        bulk(before);
        let mut stored = std::collections::BTreeSet::from(["price".to_string()]);
        for (item, (verb, body)) in bulk(lines)["items"].as_array().unwrap().iter().zip(bodies) {
            let status = item[verb]["status"].as_u64().unwrap();
            assert!([200, 201, 400, 404, 409].contains(&status) && !item.to_string().contains("not applied"), "{item}");
            let source = if verb == "update" { &item[verb]["get"]["_source"] } else { &body };
            if status < 300 {
                stored.extend(source.as_object().unwrap().keys().cloned());
            }
        }
        assert_eq!(stored, properties(&client, state).as_object().unwrap().keys().cloned().collect(), "{state}");
    }
}

#[test]
fn an_upsert_behind_a_script_that_may_delete_its_document_is_mapped_just_if_it_does() {
    let server = Server::start();
    let client = server.client();
    for (field, condition, status) in [("used", "== 1", 201), ("unused", "!= 1", 200)] {
        client.put("/shop/_doc/1", json!({"stock": 1})).ok();
        let (action, script) =
            (json!({"update": {"_id": "1"}}), format!("if (ctx._source.stock {condition}) ctx.op = 'delete'"));
        let upsert = json!({"doc": {"stock": 3}, "upsert": {field: 2}});
        let answer =
            client.post_lines("/shop/_bulk", vec![action.clone(), json!({"script": script}), action, upsert]).ok();
        assert_eq!([0, 1].map(|item| answer["items"][item]["update"]["status"].clone()), [200, status], "{answer}");
        assert_eq!(properties(&client, "shop").get(field).is_some(), field == "used");
    }
}

#[test]
fn the_upsert_of_a_script_gets_no_conflict_from_a_delete_that_overtakes_it() {
    let (server, statuses) = (Server::start(), [200, 201, 429]);
    let (client, rival) = (server.client(), server.client());
    for round in 0..40 {
        client.put("/shop/_doc/1", json!({"stock": 1})).ok();
        let update = json!({"script": "ctx._source.stock++", "upsert": {format!("new{round}"): 1}});
        let answer = std::thread::scope(|scope| {
            scope.spawn(|| rival.delete("/shop/_doc/1").ok());
            client
                .post_lines(
                    "/shop/_bulk",
                    vec![json!({"update": {"_id": "1"}}), update, json!({"delete": {"_id": "2"}})],
                )
                .ok()
        });
        assert!(statuses.iter().any(|&status| answer["items"][0]["update"]["status"] == status), "{answer}");
    }
}

#[test]
fn updates_that_race_for_a_document_have_all_that_they_store_indexed() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({})).ok();
    for id in 0..20 {
        std::thread::scope(|scope| {
            for name in ["a", "b"] {
                let update = json!({"doc": {format!("{name}{id}d"): 1}, "upsert": {format!("{name}{id}u"): 1}});
                let client = server.client();
                scope.spawn(move || client.post(&format!("/shop/_update/{id}"), update).ok());
            }
        });
        let source = client.get(&format!("/shop/_source/{id}")).ok();
        let found = |field| client.get(&format!("/shop/_count?q={field}:1")).ok()["count"].take();
        assert_eq!(Vec::from_iter(source.as_object().unwrap().keys().map(found)), [1, 1], "{source}");
    }
}

#[test]
fn a_change_of_leniency_is_obeyed_by_mapped_fields_or_refused() {
    let server = Server::start();
    let client = server.client();
    let mappings = json!({"properties": {"stock": {"type": "long"}}});
    client.put("/shop", json!({"settings": {"mapping.coerce": false}, "mappings": mappings})).ok();
    for (name, stock) in [("mapping.coerce", "5"), ("mapping.ignore_malformed", "many")] {
        client.put(&format!("/shop/_doc/{stock}"), json!({"stock": stock})).expect(400);
        client.put("/shop/_settings", json!({name: true})).ok();
        client.put(&format!("/shop/_doc/{stock}"), json!({"stock": stock})).ok();
        client.put("/shop/_settings", json!({name: false})).expect(400);
    }
    assert_eq!(properties(&client, "shop"), mappings["properties"]);
    assert_eq!(client.get("/shop/_count?q=stock:5").ok()["count"], 1);
}

#[test]
fn an_object_is_left_out_like_any_other_malformed_value() {
    let server = Server::start();
    let client = server.client();
    client
        .put("/shop", json!({"mappings": {"properties": {"stock": {"type": "long", "ignore_malformed": true}}}}))
        .ok();
    for (stock, count) in [(json!([{}, 3]), 1), (json!({"count": 3}), 0)] {
        client.put("/shop/_doc/1", json!({"stock": stock, "title": "Oak"})).ok();
        assert_eq!(client.get("/shop/_count?q=stock:3").ok()["count"], count);
    }
}

#[test]
fn a_doc_count_is_not_mapped_as_a_plain_number() {
    let server = Server::start();
    let client = server.client();
    refused(client.put("/new/_doc/1", json!({"_doc_count": 5})), 400, "mapper_parsing_exception", "[_doc_count]");
    client.put("/new/_doc/1", json!({"part": {"_doc_count": 5}})).ok();
    client.post("/new/_update/1", json!({"script": "ctx._source._doc_count = 5"})).expect(400);
}
