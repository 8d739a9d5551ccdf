//! Scrolls, and `_delete_by_query` and `_reindex`, which are built on them.

use super::*;
use crate::harness::Cluster;
use std::collections::BTreeSet;

/// Many tie, on both their prices and their scores, and some have no price.
fn load(client: &Client, index: &str, count: u64) {
    let listing = |id: u64| {
        let title = ["oak", "oak table", "pine"][id as usize % 3];
        json!({"title": title, "tags": format!("t{}", id % 2), "price": (!id.is_multiple_of(7)).then_some(id % 4)})
    };
    let lines = (0..count).flat_map(|id| [json!({"index": {"_id": id}}), listing(id)]);
    assert_eq!(client.post_lines(&format!("/{index}/_bulk"), lines).ok()["errors"], false);
}

fn next(client: &Client, page: &Value) -> Reply {
    client.post("/_search/scroll", json!({"scroll": "1m", "scroll_id": page["_scroll_id"]}))
}

/// Asks the gateways in turn.
fn rest_of(clients: &[Client], mut page: Value) -> Vec<Value> {
    let mut all = Vec::new();
    for client in clients.iter().cycle() {
        if hits(&page).is_empty() {
            break;
        }
        all.extend_from_slice(hits(&page));
        let following = next(client, &page).ok();
        assert_eq!((&following["epoch"], &following["hits"]["total"]), (&page["epoch"], &page["hits"]["total"]));
        page = following;
    }
    all
}

#[test]
fn a_scroll_gives_the_hits_of_its_epoch_in_their_order_through_any_gateway() {
    let cluster = Cluster::start(3);
    let clients = [0, 1, 2].map(|node| cluster.client(node));
    let client = &clients[0];
    create_shop(client);
    for search in [
        json!({}),
        json!({"query": {"match": {"title": "oak table"}}}),
        json!({"sort": "_doc"}),
        json!({"sort": ["tags", {"price": "desc"}], "track_scores": true, "query": {"match": {"title": "oak"}}}),
    ] {
        load(client, "shop", 100);
        let first = client.post("/shop/_search?scroll=1m&size=9&_source=price", search.clone()).ok();
        let whole = client.post("/shop/_search?size=100&_source=price", search.clone()).ok();
        client.post("/shop/_delete_by_query", json!({"query": {"term": {"tags": "t1"}}})).ok();
        client.put("/shop/_doc/0", json!({"title": "oak", "price": 2})).ok();
        assert_eq!(first["hits"]["total"], whole["hits"]["total"]);
        assert_eq!(rest_of(&clients, first), hits(&whole), "{search}");
    }
}

#[test]
fn a_scroll_of_several_indexes_gives_the_hits_of_one_search_in_their_order() {
    let (_server, client) = shop();
    client.put("/shop-empty", json!({"mappings": {"properties": {"price": {"type": "long"}}}})).ok();
    client.put("/shop-doubles", json!({"mappings": {"properties": {"price": {"type": "double"}}}})).ok();
    let oak = json!({"match": {"title": "oak table"}});
    let aggs = json!({"prices": {"sum": {"field": "price"}}});
    for search in [
        json!({"query": oak}),
        json!({"query": oak, "sort": [{"price": "asc"}], "aggs": aggs}),
        json!({"query": oak, "sort": [{"price": {"order": "desc", "missing": "_first"}}, "_score"]}),
        json!({"aggs": aggs}),
    ] {
        for (index, count) in [("shop", 40), ("shop-doubles", 25), ("shop-old", 3)] {
            load(&client, index, count);
        }
        let whole = client.post("/shop*/_search?size=100", search.clone()).ok();
        let first = client.post("/shop*/_search?scroll=1m&size=7", search.clone()).ok();
        client.post("/shop*/_delete_by_query", json!({"query": {"match": {"title": "table"}}})).ok();
        assert_eq!(
            (&first["hits"]["total"], &first["aggregations"]),
            (&whole["hits"]["total"], &whole["aggregations"])
        );
        assert_eq!(ids(&next(&client, &first).ok()), ids(&whole)[7..14]);
        assert_eq!(rest_of(std::slice::from_ref(&client), first), hits(&whole), "{search}");
    }
}

#[test]
fn a_page_can_be_asked_for_again_until_the_scroll_is_cleared() {
    let (_server, client) = shop();
    load(&client, "shop", 10);
    let aggs = json!({"tags": {"terms": {"field": "tags"}}});
    let first = client.post("/shop/_search?scroll=1m", json!({"size": 4, "aggs": aggs})).ok();
    let second = next(&client, &first).ok();
    assert!(first["aggregations"].is_object() && second["aggregations"].is_null());
    let id = first["_scroll_id"].as_str().unwrap();
    assert_eq!(ids(&client.get(&format!("/_search/scroll/{id}")).ok()), ids(&second));

    let both = json!({"scroll_id": [id, second["_scroll_id"]]}).to_string();
    assert_eq!(client.send("DELETE", "/_search/scroll", &both).ok()["num_freed"], 1);
    client.send("DELETE", "/_search/scroll", &both).expect(404);
    refused(next(&client, &second), 404, "search_context_missing_exception", "closed");
}

#[test]
fn a_scroll_goes_through_several_indexes_if_their_hits_need_no_order() {
    let (_server, client) = shop();
    client.put("/shop-empty", json!({})).ok();
    load(&client, "shop", 8);
    load(&client, "shop-old", 5);
    let first = client.post("/shop*/_search?scroll=1m&size=4", json!({"sort": "_doc"})).ok();
    assert_eq!(first["hits"]["total"]["value"], 13);
    let all = rest_of(std::slice::from_ref(&client), first);
    let distinct = BTreeSet::from_iter(all.iter().map(|hit| format!("{}{}", hit["_index"], hit["_id"])));
    assert_eq!((all.len(), distinct.len()), (13, 13));
    let in_one_object = json!({"sort": [{"price": "asc", "_doc": "asc"}]});
    refused(client.post("/shop*/_search?scroll=1m", in_one_object), 400, "illegal_argument_exception", "[_doc]");
    assert!(hits(&client.get("/none*/_search?scroll=1m&sort=_doc").ok()).is_empty());
}

#[test]
fn a_scroll_that_is_refused_pins_nothing() {
    let (_server, client) = shop();
    for wrong in ["from=1", "size=0", "size=10001", "sort=nothing", "track_total_hits=false", "colour=red"] {
        client.get(&format!("/shop/_search?scroll=1m&{wrong}")).expect(400);
    }
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"], json!([]));
    for id in ["", "é", &"0".repeat(40)] {
        refused(next(&client, &json!({"_scroll_id": id})), 400, "illegal_argument_exception", "scroll id");
    }
}

#[test]
fn a_query_deletes_its_matches_in_batches() {
    let (_server, client) = shop();
    load(&client, "shop", 60);
    client.put("/shop/_doc/routed?routing=r", json!({"title": "oak"})).ok();
    let oak = json!({"query": {"match": {"title": "oak"}}});
    assert_eq!(client.post("/shop/_delete_by_query?max_docs=11&scroll_size=4", oak.clone()).ok()["deleted"], 11);
    let done = client.post("/shop/_delete_by_query?scroll_size=7&refresh=true", oak.clone()).ok();
    assert_eq!(["total", "deleted", "batches"].map(|key| done[key].as_u64().unwrap()), [30, 30, 5]);
    assert_eq!((count(&client), &client.post("/shop/_count", oak).ok()["count"]), (20, &json!(0)));
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"], json!([]));
    refused(client.post("/shop/_delete_by_query", json!({})), 400, "action_request_validation_exception", "query");
}

#[test]
fn a_document_that_changes_meanwhile_is_not_deleted() {
    let (_server, client) = shop();
    load(&client, "shop", 400);
    let done = std::thread::scope(|scope| {
        let path = "/shop/_delete_by_query?scroll_size=1&conflicts=proceed";
        let deletion = scope.spawn(|| client.post(path, json!({"query": {"exists": {"field": "tags"}}})).ok());
        while count(&client) == 400 && !deletion.is_finished() {}
        let lines = (0..400).flat_map(|id| [json!({"index": {"_id": id}}), json!({"title": "kept"})]);
        client.post_lines("/shop/_bulk", lines).ok();
        deletion.join().unwrap()
    });
    assert_eq!(count(&client), 400);
    assert_eq!(done["deleted"].as_u64().unwrap() + done["version_conflicts"].as_u64().unwrap(), 400);
}

#[test]
fn matches_are_copied_to_another_index() {
    let (_server, client) = shop();
    load(&client, "shop", 30);
    client.put("/shop/_doc/routed?routing=r&version=7&version_type=external", json!({"title": "oak", "price": 1})).ok();
    let source = json!({"index": "shop", "query": {"match": {"title": "oak"}}, "size": 8, "_source": ["title"]});
    let reindex = |path, dest: Value| client.post(path, json!({"source": source, "dest": dest}));
    let done = reindex("/_reindex", json!({"index": "copy", "version_type": "external"})).ok();
    assert_eq!(["total", "created", "batches"].map(|key| done[key].as_u64().unwrap()), [21, 21, 3]);
    let copy = client.get("/copy/_doc/routed?routing=r").ok();
    assert_eq!((&copy["_version"], &copy["_source"]), (&json!(7), &json!({"title": "oak"})));

    let only_new = json!({"index": "copy", "op_type": "create"});
    assert_eq!(reindex("/_reindex", only_new.clone()).expect(409)["failures"].as_array().unwrap().len(), 8);
    assert_eq!(reindex("/_reindex?conflicts=proceed", only_new).ok()["version_conflicts"], 21);
    assert_eq!(reindex("/_reindex", json!({"index": "copy"})).ok()["updated"], 21);
    refused(reindex("/_reindex", json!({"index": "shop"})), 400, "action_request_validation_exception", "reading");
}

#[test]
fn a_query_can_be_in_the_url() {
    let (_server, client) = shop();
    load(&client, "shop", 30);
    assert_eq!(client.get("/shop/_count?q=oak+table&df=title&default_operator=and").ok()["count"], 10);
    let first = client.get("/shop/_search?q=title:oak&scroll=1m&size=6").ok();
    assert_eq!(rest_of(std::slice::from_ref(&client), first).len(), 20);
    assert_eq!(client.send("POST", "/shop/_delete_by_query?q=tags:t0", "").ok()["deleted"], 15);
}

#[test]
fn an_update_by_query_sets_fields_or_only_indexes_again() {
    let (_server, client) = shop();
    load(&client, "shop", 10);
    let count_of = |query: Value| client.post("/shop/_count", json!({"query": query})).ok()["count"].take();
    let script = json!({"source": "ctx._source.price = params.price", "params": {"price": 99}});
    let body = json!({"query": {"term": {"tags": "t1"}}, "script": script});
    let summary = client.post("/shop/_update_by_query?scroll_size=2", body).ok();
    assert_eq!([&summary["updated"], &summary["batches"]], [5, 3]);
    assert_eq!(count_of(json!({"term": {"price": 99}})), 5);

    let title = json!({"type": "text", "fields": {"raw": {"type": "keyword"}}});
    client.put("/shop/_mapping", json!({"properties": {"title": title}})).ok();
    assert_eq!(client.send("POST", "/shop/_update_by_query", "").ok()["updated"], 10);
    assert_eq!(count_of(json!({"term": {"title.raw": "oak table"}})), 3);

    let sum = client.post("/shop/_update_by_query", json!({"script": "ctx._source.price += Math.random()"}));
    refused(sum, 400, "script_exception", "[random]");
}

#[test]
fn all_of_a_pits_token_varies() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({})).ok();
    let open = || client.send("POST", "/shop/_search/point_in_time?keep_alive=1m", "").ok();
    let first_digits = |_| open()["pit_id"].as_str().unwrap()[16..20].to_owned();
    assert!(std::collections::BTreeSet::from_iter((0..8).map(first_digits)).len() > 4);
}

#[test]
fn all_of_a_scrolls_token_is_random() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({})).ok();
    let first_digits =
        |_| client.get("/shop/_search?scroll=1m").ok()["_scroll_id"].as_str().unwrap()[16..20].to_owned();
    assert!(std::collections::BTreeSet::from_iter((0..8).map(first_digits)).len() > 4);
}

#[test]
fn only_the_last_page_of_a_scroll_of_several_indexes_is_short() {
    let (_server, client) = shop();
    for (index, count) in [("shop", 6), ("shop-a", 1), ("shop-b", 0), ("shop-c", 5), ("shop-d", 3)] {
        match count {
            0 => drop(client.put(&format!("/{index}"), json!({})).ok()),
            _ => load(&client, index, count),
        }
    }
    // Only some hits have highlights and names, and each must get its own.
    let query =
        json!({"bool": {"must": {"match_all": {}}, "should": {"match": {"title": {"query": "table", "_name": "t"}}}}});
    let detailed =
        json!({"sort": "_doc", "query": query, "highlight": {"fields": {"title": {}}}, "track_scores": true});
    for search in [json!({}), detailed] {
        let mut expected = Vec::new();
        for index in ["shop", "shop-a", "shop-c", "shop-d"] {
            expected.extend_from_slice(hits(&client.post(&format!("/{index}/_search?scroll=1m"), search.clone()).ok()));
        }
        let mut page = client.post("/shop*/_search?scroll=1m&size=4", search).ok();
        for part in expected.chunks(4) {
            assert_eq!(hits(&page), part);
            page = next(&client, &page).ok();
        }
        assert!(hits(&page).is_empty());
    }
}

#[test]
fn the_id_of_a_scroll_fits_in_a_url_however_large_its_search_is() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    load(&client, "shop", 30);
    let values = Vec::from_iter((0..20).map(|id| id.to_string()).chain((0..5000).map(|id| format!("{id:036}"))));
    let search = json!({"size": 8, "query": {"ids": {"values": values}}});
    let mut page = client.post("/shop/_search?scroll=5m&timeout=60s", search).ok();
    let path = |page: &Value| format!("/_search/scroll/{}?timeout=60s", page["_scroll_id"].as_str().unwrap());
    assert!(path(&page).len() < 1000);
    cluster.kill(0);
    for (node, size) in [(1, 8), (2, 4), (1, 0)] {
        page = cluster.client(node).get(&path(&page)).ok();
        assert_eq!(hits(&page).len(), size);
    }
    assert_eq!(cluster.client(2).delete(&path(&page)).ok()["num_freed"], 1);
    refused(cluster.client(2).get(&path(&page)), 404, "search_context_missing_exception", "");
}

#[test]
fn scrolls_with_large_searches_do_not_expire_while_they_queue_at_the_coordinator() {
    let (_server, client) = shop();
    load(&client, "shop", 3);
    let search = format!(r#"{{"size":1}}{}"#, " ".repeat(1_900_000));
    let scroll = || {
        let first = client.send("POST", "/shop/_search?scroll=5s&timeout=120s", &search);
        if first.status != 429 {
            let id = json!({"scroll_id": first.ok()["_scroll_id"]});
            let second = client.post("/_search/scroll?timeout=120s", id);
            assert!(matches!(second.status, 200 | 429), "{}", second.text);
        }
    };
    std::thread::scope(|scope| (0..80).for_each(|_| drop(scope.spawn(scroll))));
}

#[test]
fn a_client_that_sends_a_scrolls_id_in_the_url_gets_one_that_fits_or_is_told_to_retry() {
    let (_server, client) = shop();
    load(&client, "shop", 3);
    let open = |client: &Client, bytes| {
        client.send("POST", "/shop/_search?scroll=10m&timeout=120s", format!(r#"{{"size":1}}{}"#, " ".repeat(bytes)))
    };
    for bytes in [2_000_000, 400_000, 60_000] {
        while open(&client, bytes).ok()["_scroll_id"].as_str().unwrap().len() < bytes {}
    }
    let javascript = client.with_header("User-Agent", "opensearch-js/3.5.1 (linux 6.1-x64; Node.js v22.1.0)");
    let next_page = |bytes| {
        let first = open(&javascript, bytes).ok();
        javascript.get(&format!("/_search/scroll/{}?timeout=60s", first["_scroll_id"].as_str().unwrap())).ok()
    };
    assert_eq!(open(&javascript, 60_000).status, 429);
    assert_eq!(hits(&next_page(45_000)).len(), 1);
    client.delete("/_search/point_in_time/_all?timeout=60s").ok();
    assert_eq!(hits(&next_page(60_000)).len(), 1);
}
