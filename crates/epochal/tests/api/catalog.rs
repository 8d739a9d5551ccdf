//! What all indexes together may take, and what is read of an index at an earlier epoch.

use super::*;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

const ILLEGAL: &str = "illegal_argument_exception";

/// About half a megabyte.
fn wide_mapping() -> Value {
    json!({"properties": Value::from_iter((0..990).map(|field| (format!("{field:0250}"), json!({"type": "long"}))))})
}

/// Makes indexes until one is refused. Gives its number, and the refusal.
fn fill(client: &Client, definition: impl Fn(usize) -> Value) -> (usize, Reply) {
    let create = |number| (number, client.put(&format!("/big-{number}?timeout=60s"), definition(number)));
    (0..40).map(create).find(|(_, reply)| reply.status != 200).expect("a limit is met")
}

#[test]
fn mappings_are_bounded_together_and_small_ones_always_have_room() {
    let (_server, client) = shop();
    let (made, refusal) = fill(&client, |_| json!({"mappings": wide_mapping()}));
    refused(refusal, 400, ILLEGAL, "the mappings of all indexes");
    refused(client.put("/shop/_mapping?timeout=60s", wide_mapping()), 400, ILLEGAL, "the mappings of all indexes");

    let wide = Value::from_iter((0..990).map(|field| (format!("{field:0250}"), 1)));
    let writes = [("shop", wide.clone()), ("wide", wide), ("narrow", json!({"n": 1})), ("shop", json!({"new": 1}))];
    let bulk = |writes: &[(&str, Value)]| {
        let lines = writes.iter().flat_map(|(index, document)| [json!({"index": {"_index": index}}), document.clone()]);
        let items = client.post_lines("/_bulk?timeout=60s", lines).ok()["items"].take();
        Value::from_iter(items.as_array().unwrap().iter().map(|item| item["index"]["status"].clone()))
    };
    assert_eq!(bulk(&writes), json!([429, 429, 201, 201]));

    // What does not add to a mapping is not refused, and deleting makes room.
    client.put("/big-0/_mapping?timeout=60s", json!({"dynamic": "strict"})).ok();
    client.delete("/big-0?timeout=60s").ok();
    client.put(&format!("/big-{made}?timeout=60s"), json!({"mappings": wide_mapping()})).ok();

    // An earlier version had no bound, and its backups are restored all the same.
    let restoring = client.with_header("Epochal-Restoring", "true");
    restoring.put("/restored?timeout=60s", json!({"mappings": wide_mapping()})).ok();
    restoring.put("/wide/_mapping?timeout=60s", wide_mapping()).ok();
    assert_eq!(bulk(&writes[1..]), json!([201, 201, 201]));
    assert_still_serves(&client);
}

#[test]
fn a_restore_is_held_to_what_the_nodes_have_memory_for() {
    let (_cluster, client) = super::overload::cramped_shop();
    let restoring = client.with_header("Epochal-Restoring", "true");
    let definition = json!({"mappings": wide_mapping()});
    let create = |number| restoring.put(&format!("/big-{number}?timeout=60s"), definition.clone());
    // A sixteenth of 768M has room for about 135, since long names count for two thirds.
    (0..128).for_each(|number| drop(create(number).ok()));
    let refusal = (128..143).map(create).find(|reply| reply.status != 200);
    refused(refusal.expect("a limit is met"), 400, ILLEGAL, "--memory");

    // Any client may still add templates, so a backup of this cluster may have them.
    let fields = Value::from_iter((0..200).map(|field| (format!("{field:0250}"), json!({"type": "long"}))));
    for number in 0..6 {
        let template =
            json!({"index_patterns": [format!("t{number}")], "template": {"mappings": {"properties": fields}}});
        restoring.put(&format!("/_index_template/t{number}?timeout=60s"), template).ok();
    }
    // What is repeated takes no room.
    restoring.put("/big-0/_mapping?timeout=60s", wide_mapping()).ok();

    // What is deleted takes room for as long as it is pinned. Only a scroll keeps other indexes than its oldest.
    (0..2).for_each(|id| drop(client.put(&format!("/shop/_doc/{id}?timeout=60s"), json!({})).ok()));
    client.send("POST", "/shop,big-*/_search?scroll=10m&size=1&timeout=60s", "").ok();
    (0..128).for_each(|number| drop(client.delete(&format!("/big-{number}?timeout=60s")).ok()));
    let refusal = (200..260).map(create).find(|reply| reply.status != 200).expect("the deleted ones still count");
    assert_eq!(refusal.status, 429);
}

#[test]
fn dynamic_templates_weigh_for_each_index_that_is_given_them() {
    let (_server, client) = shop();
    let item = |number| [json!({"index": {"_index": format!("tenant-{number}")}}), json!({})];
    for half in [0..175, 175..350] {
        assert_eq!(client.post_lines("/_bulk?timeout=60s", half.flat_map(item)).ok()["errors"], false);
    }
    client.put("/tenant-*/_alias/tenants?timeout=60s", json!({})).ok();
    let template = json!({"t": {"match": "x".repeat(60_000), "mapping": {"type": "long"}}});
    let restoring = client.with_header("Epochal-Restoring", "true");
    let reply = restoring.put("/tenants/_mapping?timeout=60s", json!({"dynamic_templates": [template]}));
    refused(reply, 400, ILLEGAL, "for so many indexes");
}

#[test]
fn patterns_that_choose_indexes_and_aliases_are_tried_only_until_the_timeout() {
    let (_server, client) = shop();
    for batch in 0..8 {
        let add = |number| json!({"add": {"index": "shop", "alias": format!("{}-{batch}-{number}", "a".repeat(230))}});
        client.post("/_aliases?timeout=60s", json!({"actions": Vec::from_iter((0..1000).map(add))})).ok();
    }
    // To try them all takes two hundred million searches of a name.
    let stars = vec!["*a".repeat(28) + "*b*"; 1000].join(",");
    for path in [format!("/{stars}/_search"), format!("/_alias/{stars}"), format!("/_cat/aliases/{stars}")] {
        let began = Instant::now();
        refused(client.get(&format!("{path}?timeout=100ms")), 429, "rejected_execution_exception", "[timeout]");
        assert!(began.elapsed() < Duration::from_secs(10), "{:?} for {path:.20}", began.elapsed());
    }
    assert_eq!(
        client.get("/*-7-99*/_alias/*-7-*9,-*999?timeout=60s").ok()["shop"]["aliases"].as_object().unwrap().len(),
        99
    );
}

#[test]
fn clients_that_list_indexes_together_share_the_searches_that_count_them() {
    // So many that to count them all is a long read.
    const INDEXES: usize = 300;
    const CLIENTS: usize = 60;
    let (_server, client) = shop();
    let item = |number| [json!({"index": {"_index": format!("tenant-{number}")}}), json!({})];
    for half in [0..INDEXES / 2, INDEXES / 2..INDEXES] {
        assert_eq!(client.post_lines("/_bulk?timeout=60s", half.flat_map(item)).ok()["errors"], false);
    }
    let list = |number: usize| {
        // Its own write is counted, whoever's searches it shares.
        let own = format!("tenant-{number}");
        client.put(&format!("/{own}/_doc/1?timeout=60s"), json!({})).ok();
        let rows = client.get(&format!("/_cat/indices/{}?format=json&timeout=60s", ["*", &own][number % 2])).ok();
        let row = rows.as_array().unwrap().iter().find(|row| row["index"] == own).unwrap();
        assert!(row["docs.count"] == "2" || row["docs.count"].is_null(), "{row}");
    };
    std::thread::scope(|scope| {
        let listings = Vec::from_iter((0..CLIENTS).map(|number| scope.spawn(move || list(number))));
        while !listings.iter().all(|listing| listing.is_finished()) {
            let metrics = client.get("/metrics/gateway").text;
            let long = metrics.lines().find_map(|line| line.strip_prefix("epochal_reads_long ")).unwrap();
            // The gateway has a few reads of its own, which sample the documents.
            assert!(long.parse::<u32>().unwrap() <= 4, "{long} counts of all indexes are under way");
        }
    });
}

#[test]
fn synonyms_count_as_they_are_kept() {
    let (_server, client) = shop();
    let equivalents = Vec::from_iter((0..300).map(|word| format!("w{word}"))).join(", ");
    let analysis = json!({
        "filter": {"same": {"type": "synonym_graph", "synonyms": [equivalents]}},
        "analyzer": {"asked": {"tokenizer": "standard", "filter": ["same"]}},
    });
    for number in 0..10 {
        client.put(&format!("/blank-{number}"), json!({})).ok();
    }
    let refusal = client.put("/blank-*/_settings?timeout=60s", json!({"analysis": analysis}));
    refused(refusal, 400, ILLEGAL, "the mappings of all indexes");

    let (made, refusal) = fill(&client, |_| json!({"settings": {"analysis": analysis}}));
    assert!(made > 0);
    refused(refusal, 400, ILLEGAL, "the mappings of all indexes");
}

#[test]
fn the_automata_of_all_patterns_are_bounded_together() {
    let (_server, client) = shop();
    let with_pattern = |patterns: Vec<String>| {
        let filter = |pattern| json!({"type": "pattern_replace", "pattern": pattern, "replacement": ""});
        let filters = Vec::from_iter(patterns.into_iter().map(filter));
        let names = Vec::from_iter((0..filters.len()).map(|number| format!("p{number}")));
        let analyzer = json!({"default": {"tokenizer": "standard", "char_filter": names}});
        let char_filter = Value::from_iter(names.into_iter().zip(filters));
        json!({"settings": {"analysis": {"char_filter": char_filter, "analyzer": analyzer}}})
    };
    let large = |index| with_pattern(Vec::from_iter((0..16).map(|n| format!("[ab]*a[ab]{{11}}x{index}y{n}"))));
    let (_, refusal) = fill(&client, large);
    refused(refusal, 400, ILLEGAL, "the patterns of all indexes");
    client.put("/same?timeout=60s", large(0)).ok();
}

#[test]
fn patterns_that_would_take_seconds_to_try_on_all_aliases_are_refused() {
    let (_server, client) = shop();
    let name = |number| format!("{}-{number:03}-", "a".repeat(240));
    let change = |actions: Vec<Value>| client.post("/_aliases?timeout=60s", json!({"actions": actions}));
    let remove = |alias: String| json!({"remove": {"index": "shop", "alias": alias}});
    change(Vec::from_iter((0..1000).map(|number| json!({"add": {"index": "shop", "alias": name(number)}})))).ok();
    let costly = (0..100).map(|number| remove(format!("{}*-{number:03}-*", "*a".repeat(240))));
    refused(change(costly.collect()), 400, ILLEGAL, "too costly");
    // One star is enough, if the names are long and alike.
    refused(change(vec![remove("a".repeat(240) + "-x*"); 1000]), 400, ILLEGAL, "too costly");
    change(vec![remove("*-000-*".into())]).ok();
    change(Vec::from_iter((1..1000).map(name).map(remove))).ok();
}

/// The answers are OpenSearch's.
#[test]
fn a_remove_takes_the_aliases_that_there_were_before_its_request() {
    let (_server, client) = shop();
    let add = |index: &str| json!({"add": {"index": index, "alias": "live"}});
    let remove = |index: &str| json!({"remove": {"index": index, "alias": "live"}});
    let insist = |index: &str| json!({"remove": {"index": index, "alias": "live", "must_exist": true}});
    let cases = [
        (vec![add("a-2"), remove("a-*")], 200, "a-2"),
        (vec![add("a-2"), remove("a-2")], 200, "a-1 a-2"),
        (vec![remove("a-1"), remove("a-2"), add("a-2")], 200, "a-2"),
        (vec![remove("a-1"), remove("a-1")], 200, ""),
        (vec![add("a-1"), remove("a-*")], 200, ""),
        (vec![remove("a-2")], 404, "a-1"),
        (vec![add("a-2"), insist("a-1")], 200, "a-2"),
        (vec![add("a-2"), insist("a-2")], 404, "a-1"),
        (vec![add("a-2"), insist("a-*")], 404, "a-1"),
    ];
    client.put("/a-1", json!({})).ok();
    client.put("/a-2", json!({})).ok();
    for (actions, status, holders) in cases {
        client.delete("/a-*/_alias/live");
        client.put("/a-1/_alias/live", json!({})).ok();
        let reply = client.post("/_aliases", json!({"actions": actions}));
        let listed = client.get("/a-*/_alias/*").ok();
        let mut names = Vec::from_iter(listed.as_object().unwrap().keys().cloned());
        names.sort();
        assert_eq!((reply.status, names.join(" ").as_str()), (status, holders), "{actions:?}");
    }
}

#[test]
fn neither_all_nor_an_exclusion_is_taken_for_an_alias_that_does_not_exist() {
    let (_server, client) = shop();
    client.put("/a-1", json!({"aliases": {"live": {}, "kept": {}}})).ok();
    let listed = |names: &str| client.get(&format!("/a-1/_alias/{names}")).ok()["a-1"]["aliases"].take();
    assert_eq!(listed("*,-kept"), json!({"live": {}}));
    assert_eq!(listed("*,-*e*,kept"), json!({"kept": {}}));
    assert_eq!(client.get("/_cat/aliases/*,-kept?h=alias").text, "live\n");

    let actions = json!([{"add": {"index": "a-1", "alias": "new"}}, {"remove": {"index": "_all", "alias": "_all"}}]);
    client.post("/_aliases", json!({"actions": actions})).ok();
    assert_eq!(listed("*"), json!({"new": {}}));
}

#[test]
fn an_epoch_keeps_its_meta_its_rules_and_its_settings() {
    let (_server, client) = shop();
    client.put("/blank", json!({})).ok();
    client.put("/shop/_mapping", json!({"_meta": {"version": 1}})).ok();
    let pit = client.send("POST", "/shop/_search/point_in_time?keep_alive=5m", "").ok()["pit_id"].take();
    let backup = client.send("POST", "/_epochal/backup", "").ok()["id"].take();
    let described = || client.get(&format!("/_epochal/backup/{}", backup.as_str().unwrap())).ok()["indexes"].take();
    let before = described();

    let templates = json!([{"all": {"match": "*", "mapping": {"type": "keyword"}}}]);
    let change = json!({"_meta": {"version": 2}, "dynamic": "strict", "dynamic_templates": templates});
    client.put("/shop/_mapping", change).ok();
    client.put("/shop/_settings", json!({"max_result_window": 5})).ok();
    client.put("/blank/_mapping", json!({"_meta": {"version": 2}})).ok();
    client.put("/blank/_settings", json!({"analysis": {"analyzer": {"default": {"type": "english"}}}})).ok();

    assert_eq!(described(), before);
    client.post("/_search", json!({"pit": {"id": pit}, "size": 10})).ok();
    client.post("/shop/_search", json!({"size": 10})).expect(400);
}

#[test]
fn a_scroll_of_an_alias_begins_on_one_side_of_a_switch() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop-0", json!({"aliases": {"shop": {}}})).ok();
    let is_over = AtomicBool::new(false);
    let scroll = || {
        while !is_over.load(SeqCst) {
            let id = client.get("/shop/_search?scroll=1m&timeout=60s").ok()["_scroll_id"].take();
            client.send("DELETE", "/_search/scroll", json!({"scroll_id": id}).to_string());
        }
    };
    let switch = |number: usize| {
        let [old, new] = [number - 1, number].map(|number| format!("shop-{number}"));
        let actions = json!([{"add": {"index": new, "alias": "shop"}}, {"remove_index": {"index": old}}]);
        client.put(&format!("/{new}?timeout=60s"), json!({})).status == 200
            && client.post("/_aliases?timeout=60s", json!({"actions": actions})).status == 200
    };
    std::thread::scope(|scope| {
        (0..4).for_each(|_| drop(scope.spawn(scroll)));
        let has_switched = (1..40).all(switch);
        is_over.store(true, SeqCst);
        assert!(has_switched);
    });
}

#[test]
fn a_scroll_waits_for_its_min_epoch() {
    let (_server, client) = shop();
    let least = client.get("/shop/_count").ok()["epoch"].as_u64().unwrap() + 4;
    let page = client.get(&format!("/shop/_search?scroll=1m&min_epoch={least}&timeout=60s")).ok();
    assert!(page["epoch"].as_u64().unwrap() >= least);
    client.get(&format!("/shop/_search?scroll=1m&min_epoch={}&timeout=200ms", least + 1000)).expect(503);
}

/// Each epoch deletes the index that the one before could have pinned.
#[test]
fn a_scroll_does_not_wait_for_deletions_to_end() {
    const INDEXES: usize = 400;
    let cluster = crate::harness::Cluster::start(3);
    let client = &cluster.client(0);
    let name = |number: usize| format!("shop-{number}");
    let documents = (0..INDEXES).flat_map(|number| [json!({"index": {"_index": name(number)}}), json!({})]);
    for some in Vec::from_iter(documents).chunks(40) {
        assert_eq!(client.post_lines("/_bulk?timeout=60s", some.to_vec()).ok()["errors"], false);
    }
    client.put("/shop-0/_alias/shop?timeout=60s", json!({})).ok();

    let is_over = &AtomicBool::new(false);
    let switch = |number: usize| {
        let (add, remove) = (json!({"index": name(number), "alias": "shop"}), json!({"index": name(number - 1)}));
        client.post("/_aliases?timeout=60s", json!({"actions": [{"add": add}, {"remove_index": remove}]})).ok();
    };
    let scroll = |target: &str| {
        let page = client.get(&format!("/{target}/_search?scroll=1m&timeout=60s")).ok();
        assert_eq!(page["hits"]["total"]["value"], 1);
    };
    std::thread::scope(|scope| {
        let switcher = scope.spawn(|| (1..INDEXES).take_while(|_| !is_over.load(SeqCst)).for_each(switch));
        for _ in 0..2 {
            // The coordinator looks up an alias, but a pattern is pinned by the name of its index.
            ["shop", "*hop"].into_iter().for_each(scroll);
            let no_match = json!({"query": {"ids": {"values": ["none"]}}});
            assert_eq!(client.post("/shop/_delete_by_query", no_match).ok()["total"], 0);
        }
        assert!(!switcher.is_finished(), "they waited for the last switch");
        is_over.store(true, SeqCst);
    });
}

/// A scroll that had to begin again could do so for ever. Here it would be refused, as only one pin is to be had.
#[test]
fn a_scroll_of_an_alias_begins_at_its_first_attempt_however_often_that_is_switched() {
    const SWITCHERS: usize = 4;
    let server = Server::start();
    let client = &server.client();
    client.put("/shop-0?timeout=60s", json!({"aliases": {"shop": {}}})).ok();
    for number in 1..SWITCHERS {
        client.put(&format!("/shop-{number}?timeout=60s"), json!({})).ok();
    }
    let open_pit = |_| drop(client.send("POST", "/shop/_search/point_in_time?keep_alive=1h&timeout=60s", "").ok());
    std::thread::scope(|scope| (0..13).for_each(|_| drop(scope.spawn(|| (0..23).for_each(open_pit)))));

    let is_over = &AtomicBool::new(false);
    let switch = move |number: usize| {
        let add = json!({"add": {"index": format!("shop-{number}"), "alias": "shop"}});
        let actions = json!({"actions": [{"remove": {"index": "shop-*", "alias": "shop"}}, add]});
        // The aliases of older epochs count towards the limit.
        for _ in (0..500).take_while(|_| !is_over.load(SeqCst)) {
            client.post("/_aliases?timeout=60s", actions.clone()).ok();
        }
    };
    let scroll = || {
        for _ in 0..30 {
            let id = client.get("/shop/_search?scroll=1m&timeout=60s").ok()["_scroll_id"].take();
            client.send("DELETE", "/_search/scroll?timeout=60s", json!({"scroll_id": id}).to_string()).ok();
        }
    };
    std::thread::scope(|scope| {
        (0..SWITCHERS).for_each(|number| drop(scope.spawn(move || switch(number))));
        scroll();
        is_over.store(true, SeqCst);
    });
}
