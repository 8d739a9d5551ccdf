//! The routing of an alias, and a mapping that requires one.

use super::*;

#[test]
fn an_alias_gives_its_routing_to_gets_and_writes() {
    let (_server, client) = shop();
    client.put("/shop/_alias/ann", json!({"routing": "7"})).ok();
    let shown = client.get("/_alias/ann").ok()["shop"]["aliases"]["ann"].take();
    assert_eq!(shown, json!({"index_routing": "7", "search_routing": "7"}));
    client.put("/shop/_doc/1?routing=7", json!({"price": 1})).ok();
    client.post("/ann/_update/1", json!({"doc": {"colour": "red"}})).ok();
    client.post("/ann/_update/1", json!({"script": "ctx._source.seller = ctx._routing"})).ok();
    assert_eq!(client.get("/ann/_source/1").ok(), json!({"price": 1, "colour": "red", "seller": "7"}));
    client.put("/ann/_doc/2", json!({})).ok();
    client.put("/other/_doc/3", json!({})).ok();
    client.post("/_reindex", json!({"source": {"index": "other"}, "dest": {"index": "ann"}})).ok();
    let docs = client.post("/ann/_mget", json!({"ids": ["2", "3"]})).ok()["docs"].take();
    assert_eq!([&docs[0]["_routing"], &docs[1]["_routing"]], ["7", "7"]);
    for reply in [client.get("/ann/_doc/1?routing=8"), client.put("/ann/_doc/4?routing=8", json!({}))] {
        refused(reply, 400, "illegal_argument_exception", "routing");
    }
    assert_eq!(client.delete("/ann/_doc/1").ok()["result"], "deleted");

    client.put("/shop/_alias/ann", json!({"index_routing": "8"})).ok();
    client.put("/ann/_doc/5", json!({})).ok();
    assert_eq!(client.get("/shop/_doc/5?routing=8").ok()["_routing"], "8");
}

#[test]
fn a_mapping_can_require_a_routing_and_older_documents_stay_in_reach() {
    let (_server, client) = shop();
    client.put("/shop/_doc/old", json!({})).ok();
    client.put("/shop/_mapping", json!({"_routing": {"required": true}})).ok();
    client.put("/shop/_mapping", json!({"date_detection": false})).ok();
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"]["_routing"], json!({"required": true}));
    client.put("/shop/_doc/1?routing=7", json!({})).ok();
    for reply in [
        client.put("/shop/_doc/2", json!({})),
        client.get("/shop/_doc/1"),
        client.post("/shop/_update/1", json!({"doc": {}})),
        client.delete("/shop/_doc/1"),
    ] {
        refused(reply, 400, "routing_missing_exception", "[shop]");
    }
    client.get("/shop/_doc/old?routing=7").ok();
    assert_eq!(client.post("/shop/_delete_by_query", json!({"query": {"match_all": {}}})).ok()["deleted"], 2);
}

#[test]
fn a_copy_into_an_index_that_requires_a_routing_takes_just_the_documents_that_have_one() {
    let (_server, client) = shop();
    client.put("/copy", json!({"mappings": {"_routing": {"required": true}}})).ok();
    client.put("/shop/_doc/1?routing=7", json!({})).ok();
    let copy = json!({"source": {"index": "shop"}, "dest": {"index": "copy"}});
    assert_eq!(client.post("/_reindex", copy.clone()).ok()["created"], 1);
    client.put("/shop/_doc/2", json!({})).ok();
    client.delete("/shop/_doc/1?routing=7").ok();
    let failures = client.post("/_reindex", copy).expect(400)["failures"].take();
    assert_eq!([&failures[0]["id"], &failures[0]["cause"]["type"]], ["2", "routing_missing_exception"]);
}

#[test]
fn a_query_finds_the_document_that_it_names_just_as_a_get_would() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({"title": "oak"})).ok();
    client
        .put("/lists", json!({"mappings": {"_routing": {"required": true}}, "aliases": {"ann": {"routing": "7"}}}))
        .ok();
    client.put("/ann/_doc/liked", json!({"title": "oak"})).ok();
    for (index, routing, expected) in
        [("lists", Some("7"), Some(1)), ("ann", None, Some(1)), ("lists", Some("8"), Some(0)), ("lists", None, None)]
    {
        let like = json!({"_index": index, "_id": "liked", "routing": routing});
        for query in [
            json!({"terms": {"title": {"index": index, "id": "liked", "path": "title", "routing": routing}}}),
            json!({"more_like_this": {"fields": ["title"], "like": like, "min_term_freq": 1, "min_doc_freq": 1}}),
        ] {
            let reply = client.post("/shop/_search", json!({"query": query}));
            match expected {
                Some(count) => assert_eq!(hits(&reply.ok()).len(), count, "{query}"),
                None => drop(refused(reply, 400, "routing_missing_exception", "lists")),
            }
        }
    }
}

#[test]
fn a_query_that_gives_no_routing_finds_a_routed_document() {
    let (_server, client) = shop();
    for id in 1..=3 {
        client.put(&format!("/shop/_doc/{id}?routing=7"), json!({"title": if id < 3 { "oak" } else { "elm" }})).ok();
    }
    let like = json!({"fields": ["title"], "like": {"_id": "1"}, "min_term_freq": 1, "min_doc_freq": 1});
    assert_eq!(ids(&client.post("/shop/_search", json!({"query": {"more_like_this": like}})).ok()), ["2"]);
    let others = json!({"bool": {"must_not": {"terms": {"title": {"index": "shop", "id": "1", "path": "title"}}}}});
    assert_eq!(client.post("/shop/_delete_by_query", json!({"query": others})).ok()["deleted"], 1);
}
