//! Aliases.

use super::*;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

fn switch(client: &Client, to: &str) -> Reply {
    let actions = json!([{"remove": {"index": "shop-*", "alias": "shop"}}, {"add": {"index": to, "alias": "shop"}}]);
    client.post("/_aliases", json!({"actions": actions}))
}

/// `shop` stands for the first of `shop-1` and `shop-2`, each of which has one document.
fn two_shops() -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    client.put("/shop-1", json!({"aliases": {"shop": {}}})).ok();
    assert_eq!(client.put("/shop/_doc/1?require_alias", json!({"price": 1})).ok()["_index"], "shop-1");
    client.put("/shop-2/_doc/1", json!({"price": 2})).ok();
    (server, client)
}

#[test]
fn a_switch_is_whole_at_every_epoch_and_writes_follow_it_at_once() {
    let (_server, client) = two_shops();
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(SeqCst) {
                let answer = client.post("/shop/_search", json!({"query": {"ids": {"values": ["1"]}}})).ok();
                assert_eq!(ids(&answer), ["1"]);
            }
        });
        let written = ["shop-2", "shop-1"]
            .repeat(10)
            .into_iter()
            .map(|index| (switch(&client, index).status, client.post("/shop/_doc", json!({})).json["_index"] == index));
        let written = Vec::from_iter(written);
        done.store(true, SeqCst);
        assert_eq!(written, [(200, true); 20]);
    });
}

#[test]
fn a_point_in_time_and_a_retry_keep_the_index_that_they_had() {
    let (_server, client) = two_shops();
    let pit = client.send("POST", "/shop/_search/point_in_time?keep_alive=1m", "").ok()["pit_id"].take();
    let keyed = client.with_header("Idempotency-Key", "once");
    let first = keyed.post("/shop/_doc", json!({"price": 3})).ok();
    switch(&client, "shop-2").ok();
    assert_eq!(keyed.post("/shop/_doc", json!({"price": 3})).ok(), first);
    assert_eq!((count(&client), &client.get("/shop/_doc/1").ok()["_index"]), (1, &json!("shop-2")));
    assert_eq!(hits(&client.post("/_search", json!({"pit": {"id": pit}})).ok())[0]["_index"], "shop-1");
}

#[test]
fn a_change_that_fails_changes_nothing() {
    let (_server, client) = two_shops();
    refused(switch(&client, "nothing"), 404, "index_not_found_exception", "nothing");
    refused(client.put("/shop-1/_alias/shop-2", json!({})), 400, "invalid_alias_name_exception", "shop-2");
    refused(client.put("/shop-1/_alias/cheap", json!({"colour": 1})), 400, "parsing_exception", "[colour]");
    refused(client.put("/shop", json!({})), 400, "invalid_index_name_exception", "alias");
    refused(client.delete("/shop"), 400, "illegal_argument_exception", "alias");
    refused(client.delete("/shop-2/_alias/shop"), 404, "aliases_not_found_exception", "shop");
    refused(client.put("/shop-2/_doc/1?require_alias", json!({})), 404, "index_not_found_exception", "not an alias");
    assert_eq!(client.get("/_alias").ok(), json!({"shop-1": {"aliases": {"shop": {}}}, "shop-2": {"aliases": {}}}));
}

#[test]
fn an_alias_of_several_indexes_writes_only_to_a_chosen_one() {
    let (_server, client) = two_shops();
    client.put("/shop-2/_alias/shop", json!({})).ok();
    refused(client.post("/shop/_doc", json!({})), 400, "illegal_argument_exception", "no write index");
    refused(client.get("/shop/_doc/1"), 400, "illegal_argument_exception", "more than one index");
    client.put("/shop-2/_alias/shop", json!({"is_write_index": true})).ok();
    assert_eq!(client.post("/shop/_doc", json!({})).ok()["_index"], "shop-2");
}

#[test]
fn an_alias_can_take_the_place_of_an_index() {
    let (_server, client) = two_shops();
    let actions = json!([{"add": {"index": "shop-2", "alias": "shop-1"}}, {"remove_index": {"index": "shop-1"}}]);
    client.post("/_aliases", json!({"actions": actions})).ok();
    assert_eq!(client.get("/shop-1/_source/1").ok(), json!({"price": 2}));
    assert_eq!(client.send("HEAD", "/_alias/shop", "").status, 404);
}

#[test]
fn a_search_of_several_indexes_merges_their_hits_by_score() {
    let (_server, client) = two_shops();
    client.put("/shop-2/_alias/shop", json!({})).ok();
    client.put("/shop-1/_doc/3", json!({"price": 3})).ok();
    let by_price = (1..=3).map(|price| json!({"term": {"price": {"value": price, "boost": price}}}));
    let search = json!({"query": {"bool": {"should": Value::from_iter(by_price)}}, "from": 1});
    for indexes in ["/shop", "/shop-*", "/shop-2,shop", ""] {
        let answer = client.post(&format!("{indexes}/_search?rest_total_hits_as_int"), search.clone()).ok();
        let found = Value::from_iter(hits(&answer).iter().map(|hit| json!([hit["_index"], hit["_source"]["price"]])));
        assert_eq!(found, json!([["shop-2", 2], ["shop-1", 1]]));
        assert_eq!((&answer["hits"]["total"], &answer["hits"]["max_score"]), (&json!(3), &json!(3.0)));
    }
    assert_eq!(client.get("/nothing-*/_count").ok()["count"], 0);
    refused(client.get("/shop,nothing/_count"), 404, "index_not_found_exception", "nothing");
    assert_eq!(ids(&client.get("/shop/_search?sort=price:desc").ok()), ["3", "1", "1"]);
}

#[test]
fn a_huge_name_is_refused_before_it_is_paired_with_every_index() {
    let (_server, client) = shop();
    let action = json!({"remove": {"indices": vec!["shop"; 1000], "alias": "*".repeat(1025)}});
    refused(client.post("/_aliases", json!({"actions": [action]})), 400, "illegal_argument_exception", "1024 bytes");
    let path = format!("/shop/_alias/{}", "*".repeat(1025));
    refused(client.delete(&path), 400, "illegal_argument_exception", "1024 bytes");
}

#[test]
fn a_list_of_aliases_is_found_only_if_each_of_them_is() {
    let (_server, client) = two_shops();
    refused(client.get("/_alias/shop,missing"), 404, "aliases_not_found_exception", "[missing]");
    let beside_the_error = client.get("/_alias/shop,missing").expect(404);
    for (index, aliases) in client.get("/_alias/shop").ok().as_object().unwrap() {
        assert_eq!(beside_the_error[index], *aliases);
    }
    refused(client.get("/_alias/missing,sh*"), 404, "aliases_not_found_exception", "[missing]");
    for names in ["shop", "shop,missing*", "shop,_all", "shop,*,-shop"] {
        assert_eq!(client.get(&format!("/_alias/{names}")).status, 200, "{names}");
    }
}

/// The answers are those of OpenSearch 3.9.
#[test]
fn each_action_finds_its_indexes_and_aliases_as_they_were_before_the_request() {
    let server = Server::start();
    let client = server.client();
    let list = |names: &str| Value::from_iter(names.split_whitespace());
    let add = |index: &str, alias: &str| json!({"add": {"index": index, "alias": alias}});
    let remove = |indexes, aliases| json!({"remove": {"indices": list(indexes), "aliases": list(aliases)}});
    let with_must_exist = |must_exist: bool, indexes, aliases| {
        let mut action = remove(indexes, aliases);
        action["remove"]["must_exist"] = must_exist.into();
        action
    };
    let insist = |indexes, aliases| with_must_exist(true, indexes, aliases);
    let if_present = |indexes, aliases| with_must_exist(false, indexes, aliases);
    let delete = |indexes| json!({"remove_index": {"indices": list(indexes)}});
    let unchanged = "a a/later a/live b b/live";
    for (actions, expected) in [
        (vec![remove("a", "live"), insist("a", "l*")], Err(404)),
        (vec![insist("a", "live none")], Err(404)),
        (vec![insist("a", "_all")], Err(404)),
        (vec![insist("a", "live l*")], Ok("a b b/live")),
        (vec![insist("a a*", "live live")], Ok("a a/later b b/live")),
        (vec![remove("a", "live"), add("a", "live"), insist("a", "l*")], Ok("a b b/live")),
        (vec![if_present("a", "none")], Ok(unchanged)),
        (vec![if_present("*", "later")], Ok("a a/live b b/live")),
        (vec![add("a", "new"), if_present("a", "new")], Ok(unchanged)),
        (vec![remove("a", "none"), delete("a")], Ok("b b/live")),
        (vec![remove("*", "later"), delete("b")], Ok("a a/live")),
        (vec![delete("a a"), add("b", "a")], Ok("b b/a b/live")),
        (vec![delete("a"), remove("a", "live")], Err(404)),
        (vec![remove("*", "live"), delete("a")], Err(404)),
        (vec![if_present("a", "none"), delete("a")], Err(404)),
        (vec![add("*", "new"), delete("a")], Err(404)),
        (vec![add("later", "new")], Err(400)),
        (vec![remove("a", ""), add("a", "new")], Err(400)),
    ] {
        client.delete("/b");
        client.delete("/a");
        client.put("/a", json!({"aliases": {"live": {}, "later": {}}})).ok();
        client.put("/b", json!({"aliases": {"live": {}}})).ok();
        let status = client.post("/_aliases", json!({"actions": actions})).status;
        let mut names = Vec::new();
        for (index, listed) in client.get("/_alias").ok().as_object().unwrap() {
            names.push(index.clone());
            names.extend(listed["aliases"].as_object().unwrap().keys().map(|alias| format!("{index}/{alias}")));
        }
        names.sort();
        let expected = expected.map_or_else(|status| (status, unchanged), |names| (200, names));
        assert_eq!((status, names.join(" ").as_str()), expected, "{actions:?}");
    }
    refused(
        client.post("/_aliases", json!({"actions": [if_present("a", "l*")]})),
        400,
        "illegal_argument_exception",
        "pattern",
    );
}

#[test]
fn must_exist_may_be_false() {
    let server = Server::start();
    server.client().put("/a", json!({"aliases": {"live": {}, "later": {}}})).ok();
    let remove = |server: &Server, must_exist: bool| {
        let action = json!({"remove": {"index": "a", "aliases": ["live", "later"], "must_exist": must_exist}});
        server.client().post("/_aliases", json!({"actions": [action]})).status
    };
    assert_eq!([true, false, true].map(|must_exist| remove(&server, must_exist)), [200, 200, 404]);
}

#[test]
fn a_filter_holds_for_writes_by_a_query_and_what_cannot_keep_to_it_is_refused() {
    let (_server, client) = two_shops();
    client.put("/shop-1/_settings", json!({"changes": "after"})).ok();
    client.put("/shop-1/_doc/3", json!({"price": 3})).ok();
    client.put("/shop-1/_alias/dear", json!({"filter": {"range": {"price": {"gt": 2}}}})).ok();
    refused(client.get("/dear/_changes"), 400, "illegal_argument_exception", "has a filter");
    let copy = json!({"source": {"index": "dear"}, "dest": {"index": "copy"}});
    assert_eq!(client.post("/_reindex", copy).ok()["created"], 1);
    assert_eq!(client.post("/dear/_delete_by_query", json!({"query": {"match_all": {}}})).ok()["deleted"], 1);
    assert_eq!(ids(&client.get("/shop-1/_search").ok()), ["1"]);
}

#[test]
fn every_page_of_a_scroll_keeps_to_the_filter_of_its_alias() {
    let (_server, client) = shop();
    let lines = (0..20).flat_map(|n| [json!({"index": {"_id": n}}), json!({"price": n, "tags": (["a", "b"][n % 2])})]);
    client.post_lines("/shop/_bulk", lines).ok();
    client.put("/other/_doc/x", json!({"price": 1})).ok();
    let filter = |tag: &str| client.put("/shop/_alias/some", json!({"filter": {"term": {"tags": tag}}})).ok();
    for (names, others) in [("some", 0), ("other,so*", 1)] {
        filter("a");
        let mut page = client.post(&format!("/{names}/_search?scroll=1m"), json!({"size": 3})).ok();
        filter("b");
        let mut found = Vec::new();
        while !hits(&page).is_empty() {
            found.extend(ids(&page).into_iter().map(|id| id.parse::<u64>().ok()));
            page = client.post("/_search/scroll", json!({"scroll_id": page["_scroll_id"]})).ok();
        }
        found.sort();
        assert_eq!(found, Vec::from_iter(vec![None; others].into_iter().chain((0..20).step_by(2).map(Some))));
    }
}

#[test]
fn only_the_names_that_choose_an_index_say_which_filter_holds() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({"tags": "a"})).ok();
    client.put("/shop/_doc/2", json!({"tags": "b"})).ok();
    client.put("/shop/_alias/a", json!({"filter": {"term": {"tags": "a"}}})).ok();
    assert_eq!(client.get("/_cat/count/a?format=json").ok()[0]["count"], "1");
    for (path, count) in [
        ("s*,-shop,a/_count", 1),
        ("a,s*/_count?expand_wildcards=none", 1),
        ("a,-shop/_count?ignore_unavailable", 1),
        ("a,s*/_count", 2),
    ] {
        assert_eq!(client.get(&format!("/{path}")).ok()["count"], count, "{path}");
    }
}

#[test]
fn a_large_page_of_many_indexes_is_limited_by_the_hits_that_there_are() {
    let server = Server::start();
    let client = server.client();
    for index in 0..6 {
        client.put(&format!("/model-{index}/_doc/1"), json!({"name": "oak"})).expect(201);
    }
    let answer = client.post("/model-*/_search", json!({"size": 10_000})).ok();
    assert_eq!(answer["hits"]["hits"].as_array().unwrap().len(), 6);
}
