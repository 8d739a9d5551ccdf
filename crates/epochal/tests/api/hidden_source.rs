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
