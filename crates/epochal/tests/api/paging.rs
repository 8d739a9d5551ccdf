//! Every way of paging that is accepted visits each hit once.

use super::*;
use epochal_compat::ClusterVersion;

fn load(client: &Client, properties: Value, documents: impl Iterator<Item = Value>) {
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    let lines = documents.enumerate().flat_map(|(id, document)| [json!({"index": {"_id": id.to_string()}}), document]);
    assert_eq!(client.post_lines("/shop/_bulk?timeout=25s", lines).ok()["errors"], false);
}

fn open_pit(client: &Client) -> Value {
    json!({"id": client.send("POST", "/shop/_search/point_in_time?keep_alive=5m", "").ok()["pit_id"]})
}

/// The hits of all pages, or enough of them to show that there is no end.
fn page_through(client: &Client, mut search: Value, count: usize) -> Vec<Value> {
    let mut seen = Vec::new();
    while seen.len() <= count {
        let page = client.post("/_search", search.clone()).ok();
        let Some(last) = hits(&page).last() else { break };
        search["search_after"] = last["sort"].clone();
        seen.extend_from_slice(hits(&page));
    }
    seen
}

#[track_caller]
fn assert_each_once(seen: &[Value], count: usize, how: &Value) {
    let mut ids = Vec::from_iter(seen.iter().map(|hit| hit["_id"].as_str().unwrap().parse::<usize>().unwrap()));
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(0..count), "{how}");
}

#[test]
fn paging_by_doc_takes_a_point_in_time() {
    let server = Server::start();
    let client = server.client();
    load(&client, json!({}), (0..10).map(|number| json!({"n": number})));
    for (sort, after) in [(json!(["_doc"]), json!([3])), (json!(["n", {"_doc": "desc"}]), json!([3, 3]))] {
        client.post("/shop/_search", json!({"sort": sort})).ok();
        let unpinned = client.post("/shop/_search", json!({"sort": sort, "search_after": after}));
        refused(unpinned, 400, "action_request_validation_exception", "[pit]");
        let unpinned = client.post("/shop/_search", json!({"sort": sort, "from": 3}));
        refused(unpinned, 400, "action_request_validation_exception", "[pit]");
        client.post("/_search", json!({"pit": open_pit(&client), "sort": sort, "from": 3})).ok();
        let search = json!({"pit": open_pit(&client), "sort": sort, "size": 3});
        assert_each_once(&page_through(&client, search, 10), 10, &sort);
    }
}

#[test]
fn a_client_that_reads_numbers_as_doubles_pages_past_those_that_are_missing() {
    let server = Server::start();
    let client = server.client();
    let kinds = ["long", "unsigned_long", "date"];
    let properties = Value::from_iter(kinds.map(|kind| (kind, json!({"type": kind}))));
    let document = |n| Value::from_iter(kinds.into_iter().filter(|_| n % 2 == 1).chain(["n"]).map(|name| (name, n)));
    load(&client, properties, (0..12).map(document));
    for sort in kinds.into_iter().flat_map(|kind| ["asc", "desc"].map(|order| json!([{kind: order}, "n"]))) {
        let (mut seen, mut after) = (Vec::new(), String::new());
        for _ in 0..6 {
            let page = client.send("POST", "/shop/_search", format!(r#"{{"size": 2, "sort": {sort}{after}}}"#)).ok();
            seen.extend_from_slice(hits(&page));
            let [first, second] = [0, 1].map(|place| hits(&page)[1]["sort"][place].as_f64().unwrap());
            after = format!(r#", "search_after": [{first}, {second}]"#);
        }
        assert_each_once(&seen, 12, &sort);
    }
}

fn scroll_through(client: &Client, search: Value) -> Vec<Value> {
    let mut page = client.post("/shop/_search?scroll=1m", search).ok();
    let mut seen = Vec::new();
    while !hits(&page).is_empty() {
        seen.extend_from_slice(hits(&page));
        page = client.post("/_search/scroll", json!({"scroll": "1m", "scroll_id": page["_scroll_id"]})).ok();
    }
    seen
}

#[test]
fn a_shuffle_without_a_seed_holds_still_under_a_pin_and_nowhere_else() {
    let server = Server::start();
    let client = server.client();
    load(&client, json!({}), (0..100).map(|number| json!({"n": number})));
    let query = json!({"function_score": {"random_score": {}}});
    assert_each_once(&scroll_through(&client, json!({"query": query, "size": 10})), 100, &"a scroll".into());
    let [first, second] = [(); 2].map(|()| {
        let search = json!({"pit": open_pit(&client), "query": query, "sort": ["_score", "_shard_doc"], "size": 10});
        page_through(&client, search, 100)
    });
    assert_each_once(&first, 100, &"a pit".into());
    assert_ne!(first, second);
    let unpinned = json!({"query": query, "sort": ["_score", "n"], "search_after": [0.5, 1]});
    refused(client.post("/shop/_search", unpinned), 400, "action_request_validation_exception", "[seed]");
}

#[test]
fn now_stands_still_under_a_pit_and_within_a_request() {
    check_that_now_stands_still(&Server::start());
}

#[test]
fn now_stands_still_before_an_upgrade_is_finished_too() {
    check_that_now_stands_still(&Server::start_at(ClusterVersion::V9));
}

#[test]
fn now_is_the_time_of_the_request_and_needs_no_new_epoch() {
    let server = Server::start();
    let client = server.client();
    load(&client, json!({"at": {"type": "date"}}), [json!({"at": 0})].into_iter());
    let clock = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as f64;
    let search = json!({"aggs": {"past": {"date_range": {"field": "at", "ranges": [{"to": "now"}]}}}});
    let mut times = std::collections::BTreeMap::new();
    crate::harness::wait_until("one epoch has been searched at two times", || {
        let sent = clock();
        let answer = client.post("/shop/_search?timeout=10m", search.clone()).ok();
        let now = answer["aggregations"]["past"]["buckets"][0]["to"].as_f64().unwrap();
        assert!((sent..=clock()).contains(&now), "{now} for a search that was sent at {sent}");
        *times.entry(answer["epoch"].as_u64().unwrap()).or_insert(now) != now
    });
}

fn check_that_now_stands_still(server: &Server) {
    let client = server.client();
    let began = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let properties = json!({"at": {"type": "date"}, "n": {"type": "long"}});
    load(&client, properties, (0..30).map(|number| json!({"at": began - 20_000 - 100 * number, "n": number})));
    let by_age = json!({"function_score": {"exp": {"at": {"scale": "60s"}}}});
    // The answer spells the bound.
    let past = json!({"past": {"date_range": {"field": "at", "ranges": [{"to": "now"}]}}});
    let now_in = |answer: &Value| answer["aggregations"]["past"]["buckets"][0]["to"].as_f64().unwrap();
    let fresh_now = || now_in(&client.post("/shop/_search", json!({"aggs": past})).ok());

    let opened = client.send("POST", "/shop/_search/point_in_time?keep_alive=5m", "").ok();
    let opening = opened["creation_time"].as_f64().unwrap();
    let pit = json!({"id": opened["pit_id"]});
    crate::harness::wait_until("the clock has moved", || fresh_now() > opening);
    assert_eq!(now_in(&client.post("/_search", json!({"pit": pit, "aggs": past})).ok()), opening);
    let search = json!({"pit": pit, "query": by_age, "sort": ["_score", "n"], "size": 4});
    assert_each_once(&page_through(&client, search, 30), 30, &by_age);

    let search = json!({"query": by_age, "aggs": past});
    let filler = json!({"size": 0, "query": {"terms": {"n": Vec::from_iter(0..30_000)}}});
    let lines = [&search, &filler, &filler, &search].into_iter().flat_map(|search| [json!({}), search.clone()]);
    let answers = client.post_lines("/shop/_msearch?timeout=25s", lines).ok()["responses"].take();
    assert_eq!((now_in(&answers[0]), &answers[0]["hits"]), (now_in(&answers[3]), &answers[3]["hits"]));
}

#[test]
fn paging_passes_the_ends_of_a_range_where_values_are_missing_too() {
    const COUNT: usize = 40;
    let fields = [
        ("views", "unsigned_long", json!([0, 5, u64::MAX])),
        ("place", "integer", json!([i32::MIN, 5, i32::MAX])),
        ("serial", "long", json!([i64::MIN, 5, i64::MAX])),
        ("weight", "double", json!([-f64::MAX, -0.0, 0.0, f64::MAX])),
        ("length", "float", json!([-f32::MAX, 0.1, f32::MAX])),
    ];
    let each = |value: &dyn Fn(&str, &Value) -> Value| {
        Value::from_iter(fields.iter().map(|(name, kind, values)| (*name, value(kind, values))))
    };
    let server = Server::start();
    let client = server.client();
    let mut properties = each(&|kind, _| json!({"type": kind}));
    properties["parts"] = json!({"type": "nested", "properties": properties});
    let document = |number: usize| {
        let mut document = each(&|_, values| values[number % 5].clone());
        document["parts"] = Value::from(vec![document.clone(); 1 + number % 2]);
        document["n"] = number.into();
        document
    };
    load(&client, properties, (0..COUNT).map(document));
    let pit = open_pit(&client);

    for (field, ..) in fields.clone() {
        for (order, missing) in [("asc", "_last"), ("asc", "_first"), ("desc", "_last"), ("desc", "_first")] {
            let plain = json!({field: {"order": order, "missing": missing}});
            let summed = json!({"order": order, "missing": missing, "mode": "sum", "nested": {"path": "parts"}});
            let summed = json!({format!("parts.{field}"): summed});
            for sort in [json!([plain, "_shard_doc"]), json!([plain, {"_doc": "desc"}]), json!([summed, "n"])] {
                let seen = page_through(&client, json!({"pit": pit, "sort": sort, "size": 7}), COUNT);
                assert_each_once(&seen, COUNT, &sort);
            }
            let sort = json!([plain, "n"]);
            let seen = page_through(&client, json!({"sort": sort, "size": 7}), COUNT);
            assert_each_once(&seen, COUNT, &sort);
            assert_eq!(seen, scroll_through(&client, json!({"sort": sort, "size": 7})), "{sort}");
        }
    }
}

#[test]
fn the_slices_of_a_scroll_give_each_document_once_though_it_is_edited_between_their_openings() {
    let server = Server::start();
    let client = server.client();
    load(&client, json!({}), (0..300).map(|_| json!({"price": 0})));
    for max in [2, 3, 7] {
        let mut seen = Vec::new();
        for id in 0..max {
            let mut page =
                client.post("/shop/_search?scroll=1m", json!({"slice": {"id": id, "max": max}, "size": 40})).ok();
            assert!(!hits(&page).is_empty());
            let edit = |n: usize| [json!({"update": {"_id": n.to_string()}}), json!({"doc": {"price": 10 * max + id}})];
            client.post_lines("/shop/_bulk", (0..300).step_by(3).flat_map(edit)).ok();
            while !hits(&page).is_empty() {
                seen.extend_from_slice(hits(&page));
                page = client.post("/_search/scroll", json!({"scroll_id": page["_scroll_id"]})).ok();
            }
        }
        assert_each_once(&seen, 300, &json!(max));
    }
}

#[test]
fn a_point_in_time_keeps_its_slices_through_the_upgrade() {
    let mut server = Server::start_at(ClusterVersion::V9);
    let client = server.client();
    load(&client, json!({}), (0..100).map(|_| json!({"price": 0})));
    let pit = open_pit(&client);
    let slice = |client: Client, id| {
        hits(&client.post("/_search", json!({"pit": pit, "slice": {"id": id, "max": 2}, "size": 100})).ok()).to_vec()
    };
    let first = slice(client, 0);
    server.upgrade();
    assert_each_once(&[first, slice(server.client(), 1)].concat(), 100, &pit);
}

#[test]
fn tracking_scores_changes_no_order() {
    let server = Server::start();
    let client = server.client();
    let properties = json!({"title": {"type": "text"}, "kind": {"type": "keyword"}, "parts": {"type": "nested"}});
    let title = |n: usize| format!("oak{}", " table".repeat(n * 5 % 7));
    let parts = Value::from_iter((0..3).map(|n| json!({"name": title(n + 1), "price": 1})));
    let listing = |n| json!({"title": title(n), "kind": (n % 3).to_string(), "price": n % 2, "parts": parts});
    load(&client, properties, (0..20).map(listing));

    let order = |answer: &Value| Vec::from_iter(hits(answer).iter().map(|hit| json!([hit["_id"], hit["_nested"]])));
    let unmapped = json!([{"nothing": {"unmapped_type": "long"}}]);
    for (sort, of_parts) in [(json!(["price"]), json!(["parts.price"])), (unmapped.clone(), unmapped)] {
        let orders = |tracks: bool| {
            let list = json!({"sort": sort, "track_scores": tracks});
            let search = |path, more: Value| {
                let mut body = list.clone();
                body["query"] = json!({"match": {"title": "oak"}});
                body.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
                client.post(path, body).ok()
            };
            let inner_hits = json!({"sort": of_parts, "track_scores": tracks});
            let nested = json!({"path": "parts", "query": {"match": {"parts.name": "oak"}}, "inner_hits": inner_hits});
            let answers = [
                search("/shop/_search", json!({"from": 5})),
                search("/shop/_search?scroll=1m", json!({})),
                search("/shop/_search", json!({"collapse": {"field": "kind"}})),
                search("/shop/_search", json!({"aggs": {"top": {"top_hits": list}}}))["aggregations"]["top"].take(),
                hits(&search("/shop/_search", json!({"query": {"nested": nested}})))[0]["inner_hits"]["parts"].clone(),
            ];
            assert!(answers[..3].iter().flat_map(hits).all(|hit| hit["_score"].is_number() == tracks));
            answers.map(|answer| order(&answer))
        };
        assert_eq!(orders(true), orders(false), "{sort}");
    }
    let after = json!({"query": {"match": {"title": "oak"}}, "sort": "price", "search_after": [0], "size": 20});
    assert_eq!(hits(&client.post("/shop/_search?track_scores", after).ok()).len(), 10);
}

#[test]
fn the_slices_of_a_scroll_agree_before_and_across_the_upgrade_and_go_by_the_id() {
    let mut server = Server::start_at(ClusterVersion::V9);
    load(&server.client(), json!({}), (0..200).map(|_| json!({"price": 0})));
    let read = |client: &Client, id: usize, seen: &mut Vec<Value>| {
        let mut page = client.post("/shop/_search?scroll=5m", json!({"slice": {"id": id, "max": 4}, "size": 20})).ok();
        while !hits(&page).is_empty() {
            seen.extend_from_slice(hits(&page));
            page = client.post("/_search/scroll", json!({"scroll_id": page["_scroll_id"]})).ok();
        }
        format!("/_search/scroll/{}", page["_scroll_id"].as_str().unwrap())
    };
    // Each slice overlaps only the one before it, as in a pool of two workers.
    let (mut seen, mut open) = (Vec::new(), None::<String>);
    for id in 0..4 {
        if id == 2 {
            server.upgrade();
        }
        if let Some(earlier) = open.replace(read(&server.client(), id, &mut seen)) {
            server.client().delete(&earlier).ok();
        }
    }
    assert_each_once(&seen, 200, &json!("across the upgrade"));

    let (client, mut seen) = (server.client(), Vec::new());
    client.delete(&open.unwrap()).ok();
    for id in 0..4 {
        read(&client, id, &mut seen);
        let edit = |n: usize| [json!({"update": {"_id": n.to_string()}}), json!({"doc": {"price": id + 1}})];
        client.post_lines("/shop/_bulk", (0..200).flat_map(edit)).ok();
    }
    assert_each_once(&seen, 200, &json!("afterwards"));
}

#[test]
fn the_timeout_in_a_scrolls_body_holds_for_every_page() {
    let server = Server::start();
    let client = server.client();
    load(&client, json!({}), (0..3).map(|_| json!({})));
    let first = client.post("/shop/_search?scroll=5m&timeout=30s", json!({"size": 1, "timeout": "1nanos"})).ok();
    let next = json!({"scroll_id": first["_scroll_id"]});
    assert!([429, 503].contains(&client.post("/_search/scroll", next.clone()).status));
    client.post("/_search/scroll?timeout=30s", next).ok();
}

#[test]
fn a_scroll_is_closed_if_the_filter_path_of_its_first_page_is_refused() {
    let cluster = crate::harness::Cluster::start_with(&["--memory", "1G"]);
    let client = cluster.client(0);
    client.put("/shop?timeout=60s", json!({"mappings": {"dynamic": false}})).ok();
    let wide = format!(r#"{{"a":[{}0]}}"#, "0,".repeat(2_000_000));
    client.send("PUT", "/shop/_doc/1?timeout=60s", wide).ok();
    let open = |path| client.get(&format!("/shop/_search?scroll=1h&timeout=60s&filter_path={path}"));
    let pins = || client.get("/_search/point_in_time/_all").ok()["pits"].as_array().unwrap().len();
    let kept = open("_scroll_id").ok();
    refused(open("hits.hits._source.a.b"), 400, "illegal_argument_exception", "--memory");
    crate::harness::wait_until("the refused scroll is closed", || pins() == 1);
    client.post("/_search/scroll", json!({"scroll_id": kept["_scroll_id"]})).ok();
}
