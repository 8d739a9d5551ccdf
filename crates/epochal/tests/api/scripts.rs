//! Scripts in writes and searches. `testing/differential/scripts.py` compares what they mean with OpenSearch.

use super::*;

const SELL: &str = "if (ctx._source.stock < params.n) { ctx.op = 'none' } else { ctx._source.stock -= params.n }";

fn source_of(client: &Client, id: &str) -> Value {
    client.get(&format!("/goods/_doc/{id}")).ok()["_source"].clone()
}

fn load(client: &Client) {
    let document = |n: u64| if n.is_multiple_of(5) { json!({"n": n}) } else { json!({"n": n, "stock": n % 7}) };
    let lines = (0..300).flat_map(|n| [json!({"index": {"_id": n}}), document(n)]);
    assert_eq!(client.post_lines("/goods/_bulk", lines).ok()["errors"], false);
}

#[test]
fn buyers_never_oversell_and_a_retry_sells_once() {
    let (_server, client) = shop();
    client.put("/goods/_doc/1", json!({"stock": 50})).expect(201);
    client.put("/_scripts/sell", json!({"script": {"lang": "painless", "source": SELL}})).ok();
    let buy = |key: usize| {
        let keyed = client.with_header("Idempotency-Key", &key.to_string());
        let [first, retry] = [(); 2]
            .map(|()| keyed.post("/goods/_update/1", json!({"script": {"id": "sell", "params": {"n": 1}}})).ok());
        assert_eq!(first, retry);
        first["result"] == "updated"
    };
    let sold: usize = std::thread::scope(|scope| {
        let buyers =
            Vec::from_iter((0..16).map(|buyer| scope.spawn(move || (0..5).filter(|n| buy(5 * buyer + n)).count())));
        buyers.into_iter().map(|buyer| buyer.join().unwrap()).sum()
    });
    assert_eq!((sold, source_of(&client, "1")), (50, json!({"stock": 0})));

    assert_eq!(client.get("/_scripts/sell").ok()["script"]["source"], SELL);
    client.delete("/_scripts/sell").ok();
    client.delete("/_scripts/sell").expect(404);
    let retry = client
        .with_header("Idempotency-Key", "0")
        .post("/goods/_update/1", json!({"script": {"id": "sell", "params": {"n": 1}}}));
    assert_eq!(retry.status, 200, "a retry is answered as before, though its script is gone");
    refused(
        client.post("/goods/_update/1", json!({"script": {"id": "sell"}})),
        404,
        "resource_not_found_exception",
        "[sell]",
    );
}

#[test]
fn a_script_that_loops_throws_or_grows_fails_alone() {
    let (_server, client) = shop();
    client.put("/goods/_doc/1", json!({"stock": 5})).expect(201);
    let failing = [
        "while (true) {}",
        "ctx._source.stock = 0; throw new Exception('no')",
        "def s = 'ab'; for (;;) { s += s }",
        "1 +",
    ];
    for script in failing {
        let lines = ["ctx._source.stock++", script, "ctx._source.stock--"]
            .map(|it| [json!({"update": {"_id": 1}}), json!({"script": it})]);
        let items = client.post_lines("/goods/_bulk?timeout=60s", lines.into_iter().flatten()).ok()["items"].clone();
        assert_eq!([0, 1, 2].map(|place| items[place]["update"]["status"].clone()), [200, 400, 200], "{items}");
        assert_eq!(items[1]["update"]["error"]["type"], "script_exception");
    }
    assert_eq!(source_of(&client, "1"), json!({"stock": 5}));
}

#[test]
fn a_field_that_a_script_adds_is_mapped_and_found() {
    let (_server, client) = shop();
    let found = |field: &str| client.get(&format!("/goods/_count?q={field}:7")).ok()["count"].clone();
    let upsert = json!({"script": "ctx._source.first = 7", "upsert": {"stock": 0}, "scripted_upsert": true});
    client.post("/goods/_update/1", upsert).expect(201);
    let in_turn = ["ctx._source.stock++", "ctx._source['of' + ctx._source.stock] = ['n': 7]"];
    let lines = in_turn.map(|script| [json!({"update": {"_id": 1}}), json!({"script": script})]);
    assert_eq!(client.post_lines("/goods/_bulk", lines.into_iter().flatten()).ok()["errors"], false);
    assert_eq!([found("first"), found("of1.n")], [1, 1]);

    // Here the gateways' tries race with each other's writes.
    let script = json!({"script": "ctx._source['at' + ++ctx._source.stock] = 7"});
    let statuses = std::thread::scope(|scope| {
        let writers = [(); 8].map(|()| scope.spawn(|| client.post("/goods/_update/1", script.clone()).status));
        writers.map(|writer| writer.join().unwrap())
    });
    let applied = statuses.iter().filter(|&&status| status == 200).count();
    assert!(applied > 0 && statuses.iter().all(|status| [200, 409].contains(status)), "{statuses:?}");
    assert_eq!(source_of(&client, "1")["stock"], 1 + applied);
    (2..2 + applied).for_each(|number| assert_eq!(found(&format!("at{number}")), 1));
}

#[test]
fn writes_by_a_query_run_scripts() {
    let (_server, client) = shop();
    load(&client);
    let script = "if (ctx._source.stock == null) { ctx.op = 'delete' } else if (ctx._source.n > 9) { ctx.op = 'noop' } else { ctx._source.n *= -1 }";
    let done = client.post("/goods/_update_by_query?scroll_size=70", json!({"script": script})).ok();
    assert_eq!([&done["deleted"], &done["noops"], &done["updated"]], [60, 232, 8]);
    let script = "ctx._id = 'c' + ctx._id; ctx._source.m = ctx._source.remove('n')";
    let copy = json!({"source": {"index": "goods"}, "dest": {"index": "copy"}, "script": script});
    assert_eq!(client.post("/_reindex", copy).ok()["created"], 240);
    assert_eq!(client.get("/copy/_doc/c3").ok()["_source"], json!({"stock": 3, "m": -3}));
}

#[test]
fn a_script_fails_a_search_only_for_a_document_that_reaches_it() {
    let (_server, client) = shop();
    load(&client);
    let (stocked, last) =
        (json!({"exists": {"field": "stock"}}), json!({"script": {"script": "doc['stock'].value == 1"}}));
    let search =
        |query: Value, sort: Value| client.post("/goods/_search", json!({"query": query, "sort": sort, "size": 3}));
    assert_eq!(ids(&search(json!({"bool": {"filter": [last, stocked]}}), json!("n")).ok()), ["1", "8", "22"]);
    refused(
        search(json!({"bool": {"filter": [last, last]}}), json!("n")),
        400,
        "script_exception",
        "doesn't have a value",
    );

    let by = |source: &str| json!({"_script": {"type": "number", "order": "desc", "script": source}});
    let by_stock_and_id = json!([by("doc['stock'].value"), by("Long.parseLong(doc['_id'].value)")]);
    assert_eq!(ids(&search(stocked.clone(), by_stock_and_id.clone()).ok()), ["293", "286", "279"]);
    refused(search(json!({"match_all": {}}), by_stock_and_id), 400, "script_exception", "doesn't have a value");
    refused(search(stocked.clone(), by("while (true) {}")), 400, "script_exception", "too many steps");

    let functions = json!([{"filter": stocked, "script_score": {"script": "doc['stock'].value"}}]);
    assert_eq!(
        ids(&search(json!({"function_score": {"functions": functions}}), json!(["_score", "n"])).ok()),
        ["6", "13", "27"]
    );

    let scored = json!({"script_score": {"query": stocked, "script": "_score / (1 + doc['n'].value)"}});
    let fields = json!({"twice": {"script": "2 * doc['n'].value + params._source.stock"}});
    let answer = client.post("/goods/_search", json!({"query": scored, "script_fields": fields, "size": 1})).ok();
    assert_eq!((&hits(&answer)[0]["_score"], &hits(&answer)[0]["fields"]), (&json!(0.5), &json!({"twice": [3]})));
}

#[test]
fn a_boost_does_not_hide_that_a_score_script_fails() {
    let (_server, client) = shop();
    load(&client);
    let search = |boost: u32| {
        let scored = json!({"script_score": {"script": "2 - _score"}, "boost_mode": "replace", "boost": boost});
        client.post("/goods/_search", json!({"query": {"function_score": scored}})).status
    };
    assert_eq!([search(2), search(3)], [200, 400]);
}

#[test]
fn a_search_script_reads_the_last_day_of_9999() {
    let (_server, client) = shop();
    client.put("/goods/_doc/1", json!({"until": "9999-12-31"})).expect(201);
    let query = json!({"script": {"script": "doc['until'].value.year == 9999"}});
    let search = json!({"query": query, "script_fields": {"until": {"script": "doc['until'].value"}}});
    let answer = client.post("/goods/_search", search).ok();
    assert_eq!(answer["hits"]["hits"][0]["fields"]["until"], json!(["9999-12-31T00:00:00.000Z"]));
}

#[test]
fn searches_and_writes_by_a_query_run_scripts_alike_through_an_upgrade() {
    let mut server = Server::start_at(epochal_compat::ClusterVersion::V9);
    let client = server.client();
    client.put("/goods/_doc/1", json!({"listed": "2030-01-31", "tags": ["oak", "sale"]})).ok();
    let pit = json!({"id": client.send("POST", "/goods/_search/point_in_time?keep_alive=5m", "").ok()["pit_id"]});
    let aggs = json!({"days": {"terms": {"script": "doc['listed'].value.toString()"}}});
    let day = |path, body| client.post(path, body).ok()["aggregations"]["days"]["buckets"][0]["key"].take();
    let tags_after_an_edit = || {
        client.post("/goods/_update_by_query", json!({"script": "ctx._source.tags.subList(0, 1).clear()"})).ok();
        source_of(&client, "1")["tags"].take()
    };
    assert_eq!(day("/goods/_search", json!({"aggs": aggs})), "2030-01-31T00:00Z");
    assert_eq!(tags_after_an_edit(), json!(["sale"]));

    server.upgrade();
    assert_eq!(day("/_search", json!({"aggs": aggs, "pit": pit})), "2030-01-31T00:00Z");
    assert_eq!(tags_after_an_edit(), json!([]));
    assert_eq!(day("/goods/_search", json!({"aggs": aggs})), "2030-01-31T00:00Z");
}

#[test]
fn a_conditional_knows_that_a_score_is_a_double_and_nothing_of_a_value() {
    let server = Server::start();
    let client = server.client();
    client.put("/goods/_doc/1", json!({"wood": "oak"})).ok();
    let scored = json!({"query": {"match_all": {}}, "script": "(_score > 0 ? 7 : _score) / 2"});
    let lengths = json!({"field": "wood.keyword", "script": "'' + (_value != null ? _value.length() : 0.5)"});
    let search = json!({"query": {"script_score": scored}, "aggs": {"lengths": {"terms": lengths}}});
    let answer = client.post("/goods/_search", search).ok();
    let length = &answer["aggregations"]["lengths"]["buckets"][0]["key"];
    assert_eq!((&answer["hits"]["max_score"], length), (&json!(3.5), &json!("3")));
}

#[test]
fn a_script_keeps_unsigned_longs_apart_that_one_double_stands_for() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"properties": {"seller": {"type": "unsigned_long"}}}})).ok();
    let sellers = [u64::MAX - 1, u64::MAX];
    client.post_lines("/shop/_bulk", sellers.iter().flat_map(|it| [json!({"index": {}}), json!({"seller": it})])).ok();
    let script = json!({"script": "doc['seller'].value"});
    let found = client.post("/shop/_search", json!({"aggs": {"by": {"terms": script}, "most": {"max": script}}})).ok();
    let buckets = sellers.map(|seller| json!({"key": seller.to_string(), "doc_count": 1}));
    assert_eq!(found["aggregations"]["by"]["buckets"], json!(buckets));
    assert_eq!(found["aggregations"]["most"]["value"], u64::MAX as f64);
    for (test, count) in [
        ("V == params.id", 1),
        ("[params.id].contains(V)", 1),
        ("new HashSet([params.id]).contains(V)", 1),
        ("V.compareTo(params.id) < 0", 1),
        ("V.compareTo(5) > 0", 2),
        ("V > 100", 2),
        ("5 < params.id && params.id >= 5", 2),
        ("Math.log(1 + V) > 5", 2),
    ] {
        let script = json!({"source": test.replace('V', "doc['seller'].value"), "params": {"id": u64::MAX}});
        assert_eq!(
            client.post("/shop/_count", json!({"query": {"script": {"script": script}}})).ok()["count"],
            count,
            "{test}"
        );
    }
}

#[test]
fn a_search_orders_whole_numbers_on_both_sides_of_the_greatest_long() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"properties": {"n": {"type": "unsigned_long"}}}})).ok();
    client.put("/shop/_doc/1", json!({"n": [i64::MAX, 1_u64 << 63]})).ok();
    let params = r#"{"high": 9223372036854775808}"#;
    let fails = |test: &&str| {
        let body = format!(r#"{{"query": {{"script": {{"script": {{"source": "{test}", "params": {params}}}}}}}}}"#);
        client.send("POST", "/shop/_count", &body).json["count"] != 1
    };
    let tests = [
        "doc['n'].value.compareTo(params.high) < 0 && params.high.compareTo(doc['n'].value) > 0",
        "Collections.min(doc['n']) == Long.MAX_VALUE && Collections.max(doc['n']) == params.high",
        "doc['n'][0] != doc['n'][1] && doc['n'][0] < doc['n'][1]",
    ];
    assert_eq!(Vec::from_iter(tests.into_iter().filter(fails)), [""; 0]);
}
