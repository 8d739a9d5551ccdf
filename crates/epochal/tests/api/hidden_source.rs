//! A mapping's `_source` shapes what clients are shown, and never what is kept.

use super::*;

fn with_source(filter: Value) -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"_source": filter, "properties": {"parts": {"type": "nested"}}}})).ok();
    client.put("/shop/_doc/1", json!({"price": 5, "cost": 3, "parts": [{"n": 1, "cost": 2}]})).ok();
    (server, client)
}

#[test]
fn a_write_by_a_query_keeps_the_fields_that_are_not_shown() {
    for filter in [json!({"excludes": ["cost"]}), json!({"enabled": false})] {
        let (_server, client) = with_source(filter);
        let script = json!({"source": "ctx._source.price += ctx._source.cost"});
        let copy = json!({"source": {"index": "shop"}, "dest": {"index": "copy"}});
        for (path, body) in
            [("/shop/_update_by_query", json!({})), ("/shop/_update_by_query", json!({"script": script}))]
        {
            client.post(path, body).ok();
            assert_eq!(client.get("/shop/_count?q=cost:3").ok()["count"], 1);
        }
        client.post("/_reindex", copy).ok();
        assert_eq!(client.get("/copy/_source/1").ok(), json!({"price": 8, "cost": 3, "parts": [{"n": 1, "cost": 2}]}));
    }
}

#[test]
fn inner_hits_and_updates_show_only_what_the_mapping_does() {
    let whole = json!({"price": 6, "parts": [{"n": 1}]});
    for (filter, part, whole) in [
        (json!({"excludes": ["*cost"]}), json!({"n": 1}), whole),
        (json!({"enabled": false}), Value::Null, Value::Null),
    ] {
        let (_server, client) = with_source(filter);
        let query = json!({"nested": {"path": "parts", "query": {"term": {"parts.cost": 2}}, "inner_hits": {}}});
        let answer = client.post("/shop/_search", json!({"query": query})).ok();
        assert_eq!(hits(&hits(&answer)[0]["inner_hits"]["parts"])[0]["_source"], part);

        client.put("/shop/_alias/live", json!({})).ok();
        let update = json!({"doc": {"price": 6}, "_source": true});
        assert_eq!(client.post("/live/_update/1", update.clone()).ok()["get"]["_source"], whole);
        let answer = client.post_lines("/shop/_bulk", [json!({"update": {"_id": 1}}), update]).ok();
        assert_eq!(answer["items"][0]["update"]["get"]["_source"], whole);
    }
}

#[test]
fn the_retry_of_an_update_shows_the_same_after_its_index_has_gone_or_been_made_anew() {
    let (_server, client) = with_source(json!({"excludes": ["cost", "parts"]}));
    let keyed = client.with_header("Idempotency-Key", "one");
    let shown =
        || keyed.post("/shop/_update/1?_source=true", json!({"doc": {"price": 6}})).ok()["get"]["_source"].take();
    assert_eq!(shown(), json!({"price": 6}));
    client.delete("/shop").ok();
    assert_eq!(shown(), json!({"price": 6}));
    client.put("/shop", json!({"mappings": {"_source": {"excludes": ["price"]}}})).ok();
    assert_eq!(shown(), json!({"price": 6}));
}

#[test]
fn only_doc_values_and_stored_fields_show_what_is_left_out() {
    let server = Server::start();
    let client = server.client();
    let properties = json!({
        "note": {"type": "text"}, "kept": {"type": "text", "store": true}, "cost": {"type": "integer"},
        "likes": {"type": "keyword", "store": true}, "tag": {"type": "keyword"},
    });
    let source = json!({"includes": ["tag"]});
    client.put("/shop", json!({"mappings": {"_source": source, "properties": properties}})).ok();
    client.put("/shop/_doc/1", json!({"note": "oak", "kept": "oak", "cost": 3, "likes": "a", "tag": "a"})).ok();
    let search = |body: Value| hits(&client.post("/shop/_search", body).ok()).first().cloned().unwrap_or_default();

    assert_eq!(search(json!({"fields": ["*"]}))["fields"], json!({"tag": ["a"]}));
    let all = json!({"fields": ["*"], "docvalue_fields": ["cost"], "stored_fields": ["kept"]});
    assert_eq!(search(all)["fields"], json!({"tag": ["a"], "cost": [3], "kept": ["oak"]}));
    assert_eq!(client.get("/shop/_doc/1?stored_fields=kept").ok()["fields"], json!({"kept": ["oak"]}));
    let marked = json!({"query": {"multi_match": {"query": "oak"}}, "highlight": {"fields": {"*": {}}}});
    assert_eq!(search(marked)["highlight"], json!({"kept": ["<em>oak</em>"]}));
    let scripts = json!({"a": {"script": "params._source.cost"}, "b": {"script": "doc['cost'].value"}});
    assert_eq!(search(json!({"script_fields": scripts}))["fields"], json!({"a": [null], "b": [3]}));

    let finds = |query: Value| !search(json!({"query": query})).is_null();
    let lookup = |store| json!({"terms": {"tag": {"index": "shop", "id": "1", "path": "likes", "store": store}}});
    assert_eq!([false, true].map(lookup).map(finds), [false, true]);
    let like = |field| {
        json!({"more_like_this": {
            "fields": [field], "like": {"_id": "1"}, "min_term_freq": 1, "min_doc_freq": 1, "include": true,
        }})
    };
    assert_eq!(["note", "kept"].map(like).map(finds), [false, true]);
}

#[test]
fn fields_are_refused_without_a_source() {
    let (_server, client) = with_source(json!({"enabled": false}));
    refused(client.post("/shop/_search", json!({"fields": ["cost"]})), 400, "illegal_argument_exception", "disabled");
}
