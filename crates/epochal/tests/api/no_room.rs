//! In an atomic bulk, a sound item that there is no room for gets a 429, and a client that sends such items again loses nothing.

use super::*;
use crate::harness::Cluster;
use epochal_compat::ClusterVersion;

/// An action with its document.
type Item = [Value; 2];

fn index(name: &str, id: &str, source: Value) -> Item {
    [json!({"index": {"_index": name, "_id": id}}), source]
}

fn patch(id: &str, doc: Value) -> Item {
    [json!({"update": {"_index": "shop", "_id": id}}), json!({"doc": doc})]
}

fn send(client: &Client, items: &[Item]) -> Vec<Value> {
    let answer = client.post_lines("/_bulk?timeout=120s&atomic=true", items.concat()).ok();
    let results = answer["items"].as_array().unwrap().iter().flat_map(|item| item.as_object().unwrap().values());
    let results = Vec::from_iter(results.cloned());
    assert!(results.iter().all(|result| result["_epoch"] == results[0]["_epoch"]), "{answer}");
    results
}

fn statuses(results: &[Value]) -> Vec<u64> {
    results.iter().map(|result| result["status"].as_u64().unwrap()).collect()
}

/// Sends the items that get a 429 again until none is left, as Logstash does. Gives the last status of each.
/// Every request is also retried under its key, which must change nothing.
fn ship(client: &Client, name: &str, items: &[Item]) -> Vec<u64> {
    let mut last = vec![429; items.len()];
    while last.contains(&429) {
        let left = Vec::from_iter((0..items.len()).filter(|&place| last[place] == 429));
        let bulk = Vec::from_iter(left.iter().map(|&place| items[place].clone()));
        let keyed = client.with_header("Idempotency-Key", &format!("{name}-{}", left.len()));
        let results = send(&keyed, &bulk);
        assert_eq!(send(&keyed, &bulk), results);
        assert!(statuses(&results).iter().any(|&status| status != 429), "this would be sent for ever: {results:?}");
        left.into_iter().zip(statuses(&results)).for_each(|(place, status)| last[place] = status);
    }
    last
}

pub(super) fn create_shop_of_pictures(client: &Client, ids: &[&str], bytes: usize) {
    let properties = json!({"n": {"type": "long"}, "picture": {"type": "object", "enabled": false}});
    client.put("/shop", json!({"mappings": {"dynamic": "strict", "properties": properties}})).ok();
    for id in ids {
        client.put(&format!("/shop/_doc/{id}?timeout=60s"), json!({"n": 0, "picture": "x".repeat(bytes)})).ok();
    }
}

#[test]
fn patches_without_room_are_applied_once_and_in_their_order_when_they_are_sent_again() {
    for version in [ClusterVersion::V9, ClusterVersion::NEWEST] {
        let server = Server::start_at(version);
        let client = server.client();
        create_shop_of_pictures(&client, &["1"], 1_000_000);
        let mut items = Vec::from_iter((1..=100).map(|n| patch("1", json!({"n": n}))));
        items.push(patch("1", json!({"unknown": 1})));
        let results = send(&client, &items);
        let applied = statuses(&results).iter().take_while(|&&status| status == 200).count();
        assert!((1..100).contains(&applied), "{applied}");
        for result in &results[applied..] {
            assert_eq!(
                (&result["status"], &result["error"]["type"]),
                (&json!(429), &json!("rejected_execution_exception"))
            );
        }

        assert_eq!(ship(&client, "rest", &items[applied..]), [vec![200; 100 - applied], vec![400]].concat());
        let document = client.get("/shop/_doc/1?_source=n").ok();
        assert_eq!((&document["_version"], &document["_source"]["n"]), (&json!(101), &json!(100)));
    }
}

#[test]
fn a_bulk_gets_further_although_each_item_needs_more_than_a_bulk_may_draw() {
    let cluster = Cluster::start_with(&["--memory", "768M"]);
    let client = cluster.client(0);
    let ids = ["a", "b", "c"];
    create_shop_of_pictures(&client, &ids, 5_000_000);
    assert_eq!(ship(&client, "patches", &ids.map(|id| patch(id, json!({"n": 1})))), [200; 3]);
    for id in ids {
        assert_eq!(client.get(&format!("/shop/_doc/{id}?_source=false")).ok()["_version"], 2);
    }
}

#[test]
fn an_item_that_could_never_fit_gets_a_400() {
    let server = Server::start();
    let client = server.client();
    let copies = Value::from_iter((0..60).map(|number| (format!("f{number}"), json!({"type": "text"}))));
    client.put("/shop", json!({"mappings": {"properties": {"text": {"type": "text", "fields": copies}}}})).ok();
    let small = |id| index("shop", id, json!({"text": "oak"}));
    let huge = |id| index("shop", id, json!({"text": "-".repeat(1_000_000)}));
    assert_eq!(statuses(&send(&client, &[small("1"), small("2"), small("3"), huge("4")])), [201, 201, 201, 400]);
    let items = [huge("5"), small("5"), huge("6"), huge("7"), small("8")];
    assert_eq!(ship(&client, "several", &items), [400, 201, 400, 400, 201]);
    assert_eq!(count(&client), 5);
}

#[test]
fn no_item_passes_one_of_its_document_that_was_sent_to_one_name_too_many() {
    let (_server, client) = shop();
    let names = Vec::from_iter((0..256).map(|number| format!("alias-{number}")));
    client.post("/_aliases", json!({"actions": [{"add": {"index": "shop", "aliases": names}}]})).ok();
    let mut items = vec![index("shop", "first", json!({}))];
    items.extend(names.iter().map(|name| index(name, name, json!({"price": 1}))));
    items.extend(["alias-255", "other"].map(|id| index("shop", id, json!({"price": 2}))));
    assert_eq!(statuses(&send(&client, &items))[255..], [201, 429, 429, 201]);
    assert_eq!(ship(&client, "rest", &items[256..258]), [201, 200]);
    assert_eq!(client.get("/shop/_source/alias-255").ok(), json!({"price": 2}));
}

#[test]
fn an_item_that_has_to_wait_for_a_restore_gets_a_429_with_the_later_ones_of_its_id() {
    let server = Server::start();
    let client = server.client();
    let own = "fill:1-1";
    let mappings = json!({"dynamic": false, "properties": {"n": {"type": "long"}}});
    let restoring = client.with_header("Epochal-Restoring", "true");
    let fill = json!({"token": own, "phase": "rules_suspended", "aliases": {}});
    restoring.put("/shop", json!({"mappings": mappings, "fill": fill})).ok();
    restoring.put(&format!("/{own}/_doc/old"), json!({"colour": "red"})).ok();
    let items = [
        index("shop", "new", json!({"colour": "red"})),
        patch("new", json!({"n": 1})),
        patch("old", json!({"n": 1})),
        index("shop", "old", json!({"n": 2})),
        index("shop", "plain", json!({"n": 3})),
    ];
    let results = send(&client, &items);
    assert_eq!(statuses(&results), [429, 429, 429, 429, 201]);
    assert_eq!(results[0]["error"]["type"], "cluster_block_exception");

    restoring.put(&format!("/{own}/_mapping"), json!({"dynamic": true})).ok();
    restoring.delete("/_epochal/fills/shop").ok();
    assert_eq!(ship(&client, "rest", &items[..4]), [201, 200, 200, 200]);
    assert_eq!(client.get("/shop/_count?q=colour:red").ok()["count"], 1);
}

#[test]
fn no_item_passes_one_of_its_document_that_was_sent_to_a_reserved_alias() {
    let server = Server::start();
    let client = server.client();
    for (name, token, alias) in [("shop", "fill:1-1", "live"), ("outlet", "fill:1-2", "sale")] {
        let fill = json!({"token": token, "phase": "open", "aliases": {alias: {}}});
        client.put(&format!("/{name}"), json!({"fill": fill})).ok();
    }
    let items = [("sale", "1", 1), ("live", "1", 1), ("shop", "1", 2), ("shop", "2", 2), ("other", "1", 2)]
        .map(|(name, id, price)| index(name, id, json!({"price": price})));
    assert_eq!(statuses(&send(&client, &items)), [429, 429, 429, 201, 201]);

    let finish = json!({"tokens": ["fill:1-1", "fill:1-2"], "unfinished": [], "aliases": true});
    client.post("/_epochal/fills", json!({"finish": finish})).ok();
    assert_eq!(ship(&client, "rest", &items[..3]), [201, 201, 200]);
    assert_eq!(client.get("/shop/_source/1").ok(), json!({"price": 2}));
}

#[test]
fn a_failed_item_is_put_off_only_behind_an_item_of_its_own_index_by_whichever_name() {
    let server = Server::start();
    let client = server.client();
    // A partition comes to the older index first, while the request still has room.
    client.put("/other", json!({})).ok();
    create_shop_of_pictures(&client, &["1"], 1_000_000);
    client.put("/shop/_alias/live", json!({})).ok();
    let mut items = Vec::from_iter((1..=100).map(|n| patch("1", json!({"n": n}))));
    let bad_patch = |name| [json!({"update": {"_index": name, "_id": "1"}}), json!({"doc": {"unknown": 1}})];
    items.extend([bad_patch("live"), bad_patch("other"), index("other", "1", json!({}))]);
    assert_eq!(statuses(&send(&client, &items))[99..], [429, 429, 404, 201]);
}
