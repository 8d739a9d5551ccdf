//! Indexes that are closed, or read-only.

use super::*;

/// `shop` and `shop-new`, with two documents each.
fn two_shops() -> (Server, Client) {
    let (server, client) = shop();
    for path in ["/shop/_doc/1", "/shop/_doc/2", "/shop-new/_doc/1", "/shop-new/_doc/2"] {
        client.put(path, json!({"tags": "oak"})).ok();
    }
    (server, client)
}

#[test]
fn a_closed_index_refuses_every_read_and_write_until_it_is_opened() {
    let (mut server, client) = two_shops();
    client.put("/shop/_settings", json!({"changes": "after"})).ok();
    client.put("/shop/_alias/front", json!({})).ok();
    let pit = client.send("POST", "/shop/_search/point_in_time?keep_alive=5m", "").ok()["pit_id"].take();
    let scroll = client.get("/shop/_search?scroll=5m&size=1").ok()["_scroll_id"].take();
    client.send("POST", "/shop/_close", "").ok();
    server.restart();

    let (client, all) = (server.client(), json!({"query": {"match_all": {}}}));
    let copy = |from, to| client.post("/_reindex", json!({"source": {"index": from}, "dest": {"index": to}}));
    let lookup = json!({"terms": {"tags": {"index": "shop", "id": "1", "path": "tags"}}});
    let reads = ["_search", "_search?scroll=1m", "_count", "_doc/1", "_source/1", "_changes", "_explain/1?q=oak"];
    let reads = reads.iter().flat_map(|path| ["shop", "front"].map(|name| client.get(&format!("/{name}/{path}"))));
    for reply in reads.chain([
        client.get("/shop,shop-new/_count"),
        client.get("/shop*/_count?expand_wildcards=all"),
        client.send("POST", "/shop/_search/point_in_time?keep_alive=5m", ""),
        client.post("/_search", json!({"pit": {"id": pit}})),
        client.post("/_search/scroll", json!({"scroll_id": scroll})),
        client.post("/shop-new/_search", json!({"query": lookup})),
        client.put("/front/_doc/3", json!({})),
        client.post("/shop/_update/1", json!({"doc": {"price": 1}})),
        client.delete("/shop/_doc/1"),
        client.post("/shop/_delete_by_query", all.clone()),
        client.post("/front/_update_by_query", all.clone()),
        copy("shop", "shop-new"),
        copy("shop-new", "shop"),
    ]) {
        refused(reply, 400, "index_closed_exception", "[shop]");
    }
    let docs = client.post("/shop/_mget", json!({"ids": ["1"]})).ok();
    assert_eq!(docs["docs"][0]["error"]["type"], "index_closed_exception");
    let deletes = ["shop", "shop-new"].map(|index| json!({"delete": {"_index": index, "_id": "1"}}));
    let items = client.post_lines("/_bulk", deletes).ok()["items"].take();
    assert_eq!([&items[0]["delete"]["status"], &items[1]["delete"]["status"]], [400, 200]);

    client.send("POST", "/sh*/_open", "").ok();
    assert_eq!(count(&client), 2);
    assert_still_serves(&client);
}

#[test]
fn aliases_and_descriptions_pass_over_a_closed_index() {
    let (_server, client) = two_shops();
    let names = |path: &str| Vec::from_iter(client.get(path).ok().as_object().unwrap().keys().cloned());
    let change = |action: Value| client.post("/_aliases", json!({"actions": [action]}));
    client.put("/shop*/_alias/both", json!({})).ok();
    client.send("POST", "/shop/_close", "").ok();
    assert_eq!(client.get("/both/_field_caps?fields=tags").ok()["indices"], json!(["shop-new"]));
    assert_eq!(names("/shop*/_settings"), ["shop-new"]);
    assert_eq!(names("/shop*/_settings?expand_wildcards=all"), ["shop", "shop-new"]);
    for list in ["shop*,-*op", "*op,shop-new"] {
        assert_eq!(client.get(&format!("/{list}/_count?allow_no_indices=false")).ok()["count"], 2);
    }
    client.get("/*op/_count?allow_no_indices=false").expect(404);

    change(json!({"add": {"index": "shop*", "alias": "front"}})).ok();
    assert_eq!(client.get("/front/_count").ok()["count"], 2);
    change(json!({"remove": {"index": "shop*", "alias": "front", "must_exist": true}})).ok();
    change(json!({"add": {"index": "*op", "alias": "front"}})).expect(404);
    // Only the closed index has a number there.
    let filtered = json!({"filter": {"term": {"price": "low"}}});
    client.put("/shop/_alias/cheap", filtered.clone()).expect(400);
    client.put("/_all/_alias/cheap", filtered).ok();
    assert_eq!(names("/_alias/cheap"), ["shop-new"]);
    client.delete("/shop*/_alias/both").ok();
    assert_eq!(names("/_alias/both"), ["shop"]);
    client.delete("/shop/_alias/both").ok();
}

#[test]
fn patterns_pass_over_a_closed_index_and_no_setting_opens_it() {
    let (_server, client) = two_shops();
    client.send("POST", "/shop/_close", "").ok();
    client.put("/shop/_settings", json!({"*": null})).ok();
    client.put("/shop*/_settings", json!({"max_result_window": 5000})).ok();
    assert_eq!(client.get("/shop/_settings").ok()["shop"]["settings"]["index"]["max_result_window"], "5000");
    assert_eq!(client.get("/_cat/indices/shop*?format=json").ok()[0]["status"], "close");
    for path in ["/_count", "/shop*/_count", "/shop,shop-new/_count?ignore_unavailable=true"] {
        assert_eq!(client.get(path).ok()["count"], 2, "{path}");
    }
    assert_eq!(client.post("/shop*/_delete_by_query", json!({"query": {"match_all": {}}})).ok()["deleted"], 2);
    client.send("POST", "/shop/_open", "").ok();
    assert_eq!(count(&client), 2);
}

#[test]
fn the_definition_of_an_index_that_is_read_only_does_not_change() {
    let (_server, client) = two_shops();
    client.put("/shop/_alias/old", json!({})).ok();
    client.put("/shop/_block/read_only", json!({})).ok();
    let changes = || {
        [
            client.put("/shop/_mapping", json!({"properties": {"size": {"type": "long"}}})),
            client.put("/shop*/_settings", json!({"max_result_window": 50})),
            client.put("/shop/_settings", json!({"analysis": {"analyzer": {"own": {"tokenizer": "keyword"}}}})),
            client.put("/shop/_alias/front", json!({})),
            client.delete("/shop/_alias/old"),
        ]
    };
    let before = client.get("/shop*").ok();
    changes().into_iter().for_each(|reply| _ = refused(reply, 403, "cluster_block_exception", "read_only"));
    assert_eq!(client.get("/shop*").ok(), before);
    client.put("/shop/_settings", json!({"blocks.read_only": false, "max_result_window": 60})).ok();
    changes().into_iter().for_each(|reply| _ = reply.ok());
}
