//! Requests that write by a query act on the index and the documents that they were aimed at, and say truly how far they got.

use super::*;

pub fn load(client: &Client, index: &str, count: u64, state: &str) {
    let lines = (0..count).flat_map(|id| [json!({"index": {"_id": id}}), json!({"state": state})]);
    assert_eq!(client.post_lines(&format!("/{index}/_bulk?timeout=30s"), lines).ok()["errors"], false);
}

/// An index that does not exist has none.
pub fn count_in(client: &Client, index: &str, state: &str) -> u64 {
    client.get(&format!("/{index}/_count?q=state:{state}&ignore_unavailable=true")).ok()["count"].as_u64().unwrap()
}

/// Sends a request, and does something else once it has begun to take effect.
fn interrupt(request: impl FnOnce() -> Reply + Send, has_begun: impl Fn() -> bool, meanwhile: impl FnOnce()) -> Reply {
    std::thread::scope(|scope| {
        let running = scope.spawn(request);
        while !has_begun() && !running.is_finished() {}
        meanwhile();
        running.join().unwrap()
    })
}

#[test]
fn an_index_that_has_taken_the_name_of_the_one_that_was_read_is_left_alone() {
    let (_server, client) = shop();
    for (verb, body) in [("delete", json!({})), ("update", json!({"script": "ctx._source.state = 'seen'"}))] {
        let [first, second] = [1, 2].map(|number| format!("{verb}-{number}"));
        load(&client, &first, 150, "old");
        load(&client, &second, 5, "old");
        let path = format!("/{verb}-*/_{verb}_by_query?scroll_size=1&conflicts=proceed&q=state:old");
        let create_again = || {
            client.delete(&format!("/{second}")).ok();
            load(&client, &second, 5, "new");
        };
        interrupt(|| client.post(&path, body), || count_in(&client, &first, "old") < 150, create_again).ok();
        assert_eq!((count_in(&client, &first, "old"), count_in(&client, &second, "new")), (0, 5));
    }
}

#[test]
fn a_copy_into_its_own_source_is_refused_however_that_is_named() {
    let (_server, client) = shop();
    load(&client, "shop", 3, "old");
    client.put("/shop/_alias/live", json!({})).ok();
    client.put("/shop/_alias/other", json!({})).ok();
    for (source, dest) in [("sh*", "shop"), ("live", "shop"), ("shop", "live"), ("live", "other"), ("_all", "live")] {
        let reply = client.post("/_reindex", json!({"source": {"index": source}, "dest": {"index": dest}}));
        refused(reply, 400, "action_request_validation_exception", "reading from [shop]");
    }
    assert_eq!(client.get("/shop/_doc/0").ok()["_version"], 1);
    assert_eq!(client.get("/_search/point_in_time/_all").ok()["pits"], json!([]));
}

#[test]
fn the_retry_of_a_copy_is_not_refused_for_the_destination_that_it_has_made() {
    let (_server, client) = shop();
    let copy = |name: &str, timeout: &str| {
        let request = json!({"source": {"index": format!("{name}-*")}, "dest": {"index": format!("{name}-all")}});
        client.with_header("Idempotency-Key", name).post(&format!("/_reindex?timeout={timeout}"), request)
    };
    // Some of these end after the index is made, and before the first batch.
    for millis in (2..60).step_by(2) {
        let name = format!("logs{millis}");
        load(&client, &format!("{name}-x"), 3, "old");
        copy(&name, &format!("{millis}ms"));
        assert_eq!(copy(&name, "30s").ok()["created"], 3);
        assert_eq!(count_in(&client, &format!("{name}-all"), "old"), 3);
    }
    load(&client, "older-x", 3, "old");
    client.put("/older-all", json!({})).ok();
    refused(copy("older", "30s"), 400, "action_request_validation_exception", "reading from [older-all]");
}

#[test]
fn the_retry_of_a_copy_does_not_search_the_destination_that_it_has_made() {
    let (_server, client) = shop();
    let properties = json!({"parts": {"type": "nested"}, "place": {"type": "geo_point"}});
    let query = json!({"bool": {"filter": [
        {"nested": {"path": "parts", "query": {"term": {"parts.n": 1}}}},
        {"geo_distance": {"distance": "1km", "place": [0, 0]}},
    ]}});
    // Some of these end after the index is made, and before the first batch.
    for millis in 2..60 {
        let (name, destination) = (format!("logs{millis}"), format!("logs{millis}-all"));
        let mut source = format!("{name}-*");
        client.put(&format!("/{name}-x"), json!({"mappings": {"properties": properties}, "aliases": {&name: {}}})).ok();
        client.put(&format!("/{name}-x/_doc/1"), json!({"state": "old", "parts": [{"n": 1}], "place": [0, 0]})).ok();
        if millis % 2 == 0 {
            client.put("/_template/joining", json!({"index_patterns": [destination], "aliases": {&name: {}}})).ok();
            source = name.clone();
        }
        let request = json!({"source": {"index": source, "query": query}, "dest": {"index": destination}});
        let keyed = client.with_header("Idempotency-Key", &name);
        keyed.post(&format!("/_reindex?timeout={millis}ms"), request.clone());
        assert_eq!(keyed.post("/_reindex?timeout=30s", request).ok()["created"], 1);
        assert_eq!(count_in(&client, &destination, "old"), 1);
    }
}

#[test]
fn a_copy_keeps_the_fractions_of_a_field_whichever_document_comes_first() {
    let (_server, client) = shop();
    let properties = json!({"exact": {"type": "double"}, "cents": {"type": "scaled_float", "scaling_factor": 100}});
    client.put("/prices", json!({"mappings": {"properties": properties}})).ok();
    let document = |n: Value| json!({"offer": {"price": n}, "exact": n, "cents": n, "rounded": n, "stock": 1});
    // The document that chose the types is no longer the oldest.
    for (id, number) in [(1, json!(1.5)), (2, json!(10)), (1, json!(2.5))] {
        client.put(&format!("/prices/_doc/{id}"), document(number)).ok();
    }
    let templates = json!([{"whole": {"match": "rounded", "mapping": {"type": "long"}}}]);
    client.put("/copy", json!({"mappings": {"dynamic_templates": templates}})).ok();
    client.post("/_reindex", json!({"source": {"index": "prices", "size": 1}, "dest": {"index": "copy"}})).ok();
    for (field, kind, sum) in [
        ("offer.price", "float", 12.5),
        ("exact", "double", 12.5),
        ("cents", "double", 12.5),
        ("rounded", "long", 12.0),
        ("stock", "long", 2.0),
    ] {
        let kinds = client.get(&format!("/copy/_field_caps?fields={field}")).ok()["fields"][field].take();
        let answer = client.post("/copy/_search", json!({"aggs": {"sum": {"sum": {"field": field}}}})).ok();
        assert_eq!((&kinds[kind]["type"], &answer["aggregations"]["sum"]["value"]), (&json!(kind), &json!(sum)));
    }
}

#[test]
fn a_copy_goes_by_all_of_its_sources_and_by_the_template_of_a_new_index() {
    let (_server, client) = shop();
    let sum = |index: &str| {
        let search = json!({"aggs": {"sum": {"sum": {"field": "price"}}}});
        client.post(&format!("/{index}/_search"), search).ok()["aggregations"]["sum"]["value"].take()
    };
    client.put("/loose", json!({"mappings": {"dynamic": false}})).ok();
    for (index, price) in
        [("loose", json!(9.5)), ("float", json!(9.5)), ("small", json!(1.5)), ("long", json!(20_000_001))]
    {
        client.put(&format!("/{index}/_doc/{index}"), json!({"price": price})).ok();
    }
    client.put("/double", json!({"mappings": {"properties": {"price": {"type": "double"}}}})).ok();
    client.put("/double/_doc/1", json!({"price": 1_234_567.89})).ok();
    for (sources, kind, expected) in [
        ("double", "double", 1_234_567.89),
        ("float,long", "double", 20_000_010.5),
        ("loose,long", "double", 20_000_010.5),
        ("float,small", "float", 11.0),
    ] {
        let dest = format!("copy-{}", sources.replace(',', "-"));
        client.post("/_reindex", json!({"source": {"index": sources}, "dest": {"index": dest}})).ok();
        assert_eq!(sum(&dest), expected, "{dest}");
        assert_eq!(client.get(&format!("/{dest}")).ok()[&dest]["mappings"]["properties"]["price"]["type"], kind);
    }

    let mappings = json!({"properties": {"net": {"type": "double", "copy_to": "price"}}});
    client.put("/_template/markets", json!({"index_patterns": ["market-*"], "mappings": mappings})).ok();
    for (id, net) in [json!(9), json!(9.5), json!(9)].into_iter().enumerate() {
        client.put(&format!("/nets/_doc/{id}"), json!({"net": net})).ok();
    }
    let copy = json!({"source": {"index": "nets"}, "dest": {"index": "unused"}, "script": "ctx._index = 'market-de'"});
    client.post("/_reindex", copy).ok();
    assert_eq!(sum("market-de"), 27.5);
}

#[test]
fn a_copy_keeps_the_fractions_of_a_rank_feature_and_of_a_multi_field() {
    let (_server, client) = shop();
    let price = json!({"type": "long", "fields": {"exact": {"type": "double"}}});
    client.put("/old", json!({"mappings": {"properties": {"rank": {"type": "rank_feature"}, "price": price}}})).ok();
    for (id, number) in [json!(10), json!(2.5), json!(10)].into_iter().enumerate() {
        client.put(&format!("/old/_doc/{id}"), json!({"rank": number, "price": number})).ok();
    }
    client.post("/_reindex", json!({"source": {"index": "old", "size": 1}, "dest": {"index": "copy"}})).ok();
    let sum = |field| json!({"sum": {"field": field}});
    let answer = client.post("/copy/_search", json!({"aggs": {"rank": sum("rank"), "price": sum("price")}})).ok();
    assert_eq!(["rank", "price"].map(|name| answer["aggregations"][name]["value"].as_f64()), [Some(22.5); 2]);
}

#[test]
fn the_script_of_a_copy_cannot_send_a_document_back_to_a_source() {
    let (_server, client) = shop();
    client.put("/shop/_doc/1", json!({})).ok();
    client.put("/shop/_alias/live", json!({})).ok();
    client.put("/other", json!({})).ok();
    for (source, name) in [("shop", "live"), ("shop,other", "other")] {
        let script = format!("ctx._index = '{name}'");
        let copy = json!({"source": {"index": source}, "dest": {"index": "copy"}, "script": script});
        let answer = client.post("/_reindex", copy).expect(400);
        assert!(answer["failures"][0].to_string().contains("reading from"), "{answer}");
    }
    assert_eq!(client.get("/shop/_doc/1").ok()["_version"], 1);
    client.get("/other/_doc/1").expect(404);
}

#[test]
fn a_copy_keeps_its_destination_when_that_alias_is_switched_to_the_source() {
    let (_server, client) = shop();
    load(&client, "shop", 150, "old");
    client.put("/copy", json!({"aliases": {"live": {}}})).ok();
    let copy = json!({"source": {"index": "shop", "size": 1}, "dest": {"index": "live"}});
    let actions = json!([{"remove": {"index": "copy", "alias": "live"}}, {"add": {"index": "shop", "alias": "live"}}]);
    let switch = || {
        client.post("/_aliases", json!({"actions": actions})).ok();
        load(&client, "shop", 150, "new");
    };
    interrupt(|| client.post("/_reindex", copy), || count_in(&client, "copy", "old") > 0, switch).ok();
    assert_eq!((count_in(&client, "shop", "new"), count_in(&client, "copy", "old")), (150, 150));
}

#[test]
fn a_delete_obeys_an_exclusion_or_is_refused() {
    let (_server, client) = shop();
    let properties = json!({"code": {"type": "keyword", "index": false}, "extra": {"type": "flat_object"}});
    client.put("/shop/_mapping", json!({"properties": properties})).ok();
    let kept = json!({"code": "alice", "day": "2024-05-17", "tags": "oak", "price": 7, "extra": {"wood": "beech"}});
    client.put("/shop/_doc/kept?routing=alice", kept).ok();
    let delete = |query: &str, analyzer: Option<&str>| {
        let mut options = json!({"query": query});
        analyzer.inspect(|&name| options["analyzer"] = name.into());
        client.post("/shop/_delete_by_query", json!({"query": {"query_string": options}}))
    };
    for query in ["NOT _index:shop", "NOT _routing:alice", "NOT code:*ice", "NOT _id:[a TO z]"] {
        delete(query, None).expect(400);
    }
    for query in [r#"NOT day:"2024-05-01||/M""#, r#"NOT _exists_:"code""#, "NOT extra.wood:beach~", "NOT oak"] {
        assert_eq!(delete(query, None).ok()["deleted"], 0, "{query}");
    }
    assert_eq!(delete("NOT code:alise~", None).ok()["deleted"], 0);
    for query in ["NOT tags:OAK", "NOT price:7", "NOT price:(7 oak)"] {
        assert_eq!(delete(query, Some("standard")).ok()["deleted"], 0, "{query}");
    }
    let everything = |path| client.post(path, json!({"query": {"match_all": {}}}));
    refused(everything("/s*,-shob/_delete_by_query"), 404, "index_not_found_exception", "[shob]");
    refused(everything("/shop/_delete_by_query?preference=_shards:0"), 400, "illegal_argument_exception", "_shards");
    assert_eq!(count(&client), 1);
}

#[test]
fn a_lenient_search_passes_over_a_field_that_cannot_be_tried_but_a_delete_does_not() {
    let (_server, client) = shop();
    client.put("/shop/_mapping", json!({"properties": {"code": {"type": "keyword", "index": false}}})).ok();
    client.put("/shop/_doc/1", json!({"title": "table", "code": "x"})).ok();
    let queries = [
        json!({"query_string": {"query": "t*le"}}),
        json!({"query_string": {"query": "table OR _id:2*"}}),
        json!({"multi_match": {"query": "tabel", "fuzziness": 1, "fields": ["title", "_id"], "lenient": true}}),
    ];
    for query in queries {
        assert_eq!(client.post("/shop/_count", json!({"query": query})).ok()["count"], 1, "{query}");
        client.post("/shop/_delete_by_query", json!({"query": {"bool": {"must_not": query}}})).expect(400);
    }
    client.post("/shop/_count", json!({"query": {"wildcard": {"code": "t*le"}}})).expect(400);

    // A fuzzy word can be tried on it, so a deletion is not refused, and spares what matches there alone.
    client.put("/shop/_doc/2", json!({"code": "table"})).ok();
    for query in [
        json!({"simple_query_string": {"query": "tabel~1"}}),
        json!({"multi_match": {"query": "tabel", "fuzziness": "AUTO"}}),
    ] {
        client.put("/shop/_doc/3", json!({"code": "chair"})).ok();
        let others = json!({"query": {"bool": {"must_not": query}}});
        assert_eq!(
            (client.post("/shop/_delete_by_query", others).ok()["deleted"].take(), count(&client)),
            (json!(1), 2)
        );
    }
}

#[test]
fn a_fuzzy_word_is_tried_on_a_keyword_that_has_only_doc_values() {
    let server = Server::start();
    let code = json!({"type": "keyword", "index": false});
    let parts = json!({"type": "nested", "properties": {"code": code, "n": {"type": "long"}}});
    server.client().put("/shop", json!({"mappings": {"properties": {"code": code, "parts": parts}}})).ok();
    for (id, code) in ["table", "tabel", "cable", "chair"].into_iter().enumerate() {
        let parts = json!([{"code": code, "n": 1}, {"code": "other", "n": 2}]);
        server.client().put(&format!("/shop/_doc/{id}"), json!({"code": [code, "x"], "parts": parts})).ok();
    }
    let others = json!({"query": {"query_string": {"query": "NOT tabel~1"}}});
    let client = server.client();
    let scores = |query: Value| {
        let answer = client.post("/shop/_search", json!({"query": query})).ok();
        Vec::from_iter(hits(&answer).iter().map(|hit| hit["_score"].as_f64().unwrap()))
    };
    assert!(!scores(json!({"query_string": {"query": "tabel~1"}})).is_empty());
    let fuzzy = |fixed: u8| json!({"value": "tabel", "fuzziness": 2, "prefix_length": fixed, "max_expansions": 1});
    assert_eq!(scores(json!({"fuzzy": {"code": fuzzy(0)}})), [1.0; 3]);
    assert_eq!(scores(json!({"fuzzy": {"code": fuzzy(1)}})), [1.0; 2]);
    for (n, matches) in [(1, 3), (2, 0)] {
        let both = json!({"bool": {"must": [{"fuzzy": {"parts.code": fuzzy(0)}}, {"term": {"parts.n": n}}]}});
        assert_eq!(scores(json!({"nested": {"path": "parts", "query": both}})), vec![2.0; matches]);
    }
    assert_eq!(client.post("/shop/_delete_by_query", others).ok()["deleted"], 2);
}

#[test]
fn synonyms_of_several_words_do_not_fail_a_query_of_all_fields() {
    let (_server, client) = shop();
    let filter = json!({"places": {"type": "synonym_graph", "synonyms": ["ny, new york"]}});
    let analysis = json!({"filter": filter, "analyzer": {"places": {"tokenizer": "standard", "filter": ["places"]}}});
    let properties = json!({"name": {"type": "text"}, "state": {"type": "keyword"}, "size": {"type": "long"}});
    client.put("/towns", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})).ok();
    for town in [json!({"name": "new york"}), json!({"state": "ny"}), json!({"state": "york"})] {
        client.post("/towns/_doc", town).ok();
    }
    for text in ["ny", "new york"] {
        let query = json!({"query": {"query_string": {"query": text, "analyzer": "places"}}});
        assert_eq!(client.post("/towns/_count", query).ok()["count"], 2, "{text}");
    }
}

#[test]
fn no_alias_or_template_is_deleted_against_an_exclusion() {
    let (_server, client) = shop();
    client.put("/shop/_alias/live", json!({})).ok();
    client.put("/_index_template/logs", json!({"index_patterns": ["logs-*"]})).ok();
    let removal = json!({"actions": [{"remove": {"index": "shop", "aliases": ["l*", "-live"]}}]});
    let statuses = [
        client.delete("/_index_template/l*,-logs").status,
        client.delete("/shop/_alias/l*,-live").status,
        client.post("/_aliases", removal).status,
    ];
    assert_eq!(statuses, [400; 3]);
    client.get("/_index_template/logs").ok();
    client.get("/_alias/live").ok();
}

#[test]
fn a_batch_that_is_too_costly_for_one_epoch_is_spread_over_several() {
    let (_server, client) = shop();
    let text = Vec::from_iter((0..9000).map(|word| format!("w{word}"))).join(" ");
    for _ in 0..32 {
        let lines = (0..25).flat_map(|_| [json!({"index": {}}), json!({"title": text})]);
        assert_eq!(client.post_lines("/shop/_bulk?timeout=30s", lines).ok()["errors"], false);
    }
    let done = client.post("/shop/_delete_by_query", json!({"query": {"match_all": {}}})).ok();
    assert!(done["batches"].as_u64() > Some(1), "{done}");
    assert_eq!((&done["deleted"], count(&client)), (&json!(800), 0));
}

#[test]
fn no_batch_is_larger_than_a_bulk_may_be() {
    let (_cluster, client) = super::overload::cramped_shop();
    for index in ["/old", "/new"] {
        client.put(index, json!({"mappings": {"properties": {"raw": {"type": "object", "enabled": false}}}})).ok();
    }
    // Ten megabytes, which a request's memory has room for.
    for _ in 0..4 {
        let lines = (0..25).flat_map(|_| [json!({"index": {}}), json!({"raw": "x".repeat(100_000)})]);
        assert_eq!(client.post_lines("/old/_bulk?timeout=30s", lines).ok()["errors"], false);
    }
    let copied = client.post("/_reindex", json!({"source": {"index": "old"}, "dest": {"index": "new"}})).ok();
    assert!(copied["created"] == 100 && copied["batches"].as_u64() > Some(1), "{copied}");
    let updated = client.post("/old/_update_by_query", json!({})).ok();
    assert!(updated["updated"] == 100 && updated["batches"].as_u64() > Some(1), "{updated}");
}

#[test]
fn a_copy_that_meets_an_unfit_document_is_a_400_only_if_it_has_copied_nothing() {
    let (_server, client) = shop();
    client.put("/from/_doc/unfit", json!({"price": "high"})).ok();
    let copy = || client.post("/_reindex", json!({"source": {"index": "from"}, "dest": {"index": "shop"}}));
    assert_eq!(copy().expect(400)["failures"][0]["id"], "unfit");
    client.put("/from/_doc/fit", json!({"price": "7"})).ok();
    let half_done = refused(copy(), 500, "outcome_unknown_exception", "[price]");
    assert_eq!((&half_done["failures"][0]["id"], &half_done["created"]), (&json!("unfit"), &json!(1)));
    let keyed = client.with_header("Idempotency-Key", "copy");
    let again = keyed.post("/_reindex", json!({"source": {"index": "from"}, "dest": {"index": "shop"}}));
    refused(again, 504, "outcome_unknown_exception", "[price]");
}

#[test]
fn two_different_limits_on_the_documents_are_refused() {
    let (_server, client) = shop();
    load(&client, "shop", 5, "old");
    let delete = |limit| {
        client.post("/shop/_delete_by_query?max_docs=4", json!({"query": {"match_all": {}}, "max_docs": limit}))
    };
    refused(delete(2), 400, "illegal_argument_exception", "[max_docs]");
    assert_eq!(delete(4).ok()["deleted"], 4);
}

#[test]
fn conflicts_do_not_count_towards_max_docs() {
    let (_server, client) = shop();
    load(&client, "from", 5, "old");
    let order = client.get("/from/_search?sort=_doc").ok();
    for place in [0, 3] {
        client.put(&format!("/shop/_doc/{}", ids(&order)[place]), json!({})).ok();
    }
    let copy = json!({"source": {"index": "from"}, "dest": {"index": "shop", "op_type": "create"}});
    assert_eq!(client.post("/_reindex?max_docs=3&conflicts=proceed", copy).ok()["created"], 3);
}

#[test]
fn an_unquoted_fraction_finds_the_keyword_that_opensearch_finds_but_chooses_no_writes() {
    let (_server, client) = shop();
    for tag in ["1.10", "1.1", "1e10", "1.0E10", "0"] {
        client.put(&format!("/shop/_doc/{tag}"), json!({"tags": tag, "price": 1})).ok();
    }
    let send = |path: &str, query: &str| client.send("POST", path, format!(r#"{{"query":{query}}}"#));
    for (query, id) in [
        (r#"{"term":{"tags":1.10}}"#, "1.1"),
        (r#"{"terms":{"tags":[1e10]}}"#, "1.0E10"),
        (r#"{"match":{"tags":-0}}"#, "0"),
        (r#"{"term":{"_id":1.10}}"#, "1.1"),
        (r#"{"terms":{"_id":[1e10]}}"#, "1.0E10"),
        (r#"{"match":{"_id":{"query":-0}}}"#, "0"),
        (r#"{"ids":{"values":[1.10]}}"#, "1.10"),
        (r#"{"prefix":{"tags":1.10}}"#, "1.10"),
        (r#"{"wildcard":{"tags":{"wildcard":1e10}}}"#, "1e10"),
        (r#"{"regexp":{"tags":{"value":1e10}}}"#, "1e10"),
        (r#"{"query_string":{"fields":["tags"],"query":1.10}}"#, "1.10"),
        (r#"{"simple_query_string":{"fields":["tags"],"query":1.10}}"#, "1.10"),
    ] {
        assert_eq!(ids(&send("/shop/_search", query).ok()), [id], "{query}");
    }
    for query in [
        r#"{"term":{"tags":1.10}}"#,
        r#"{"term":{"_id":1.10}}"#,
        r#"{"terms":{"_id":[1.10]}}"#,
        r#"{"match":{"_id":{"query":1.10}}}"#,
        r#"{"multi_match":{"query":1.10}}"#,
        r#"{"range":{"tags":{"lt":1e10}}}"#,
    ] {
        refused(send("/shop/_delete_by_query", query), 400, "illegal_argument_exception", "quote it");
        refused(send("/shop/_update_by_query", query), 400, "illegal_argument_exception", "quote it");
    }
    let exact = r#"{"bool":{"must":[{"term":{"tags":1.1}},{"range":{"price":{"lt":1.50}}}]}}"#;
    assert_eq!(send("/shop/_delete_by_query", exact).ok()["deleted"], 1);
    client.get("/shop/_doc/1.10").ok();
}

#[test]
fn a_copy_keeps_the_fractions_that_no_mapping_tells_of() {
    let (_server, client) = shop();
    client.put("/unmapped", json!({"mappings": {"dynamic": false}})).ok();
    client.put("/mapped", json!({"mappings": {"properties": {"price": {"type": "double"}}}})).ok();
    for (id, price) in [json!(10), json!(10), json!(2.5), json!(10), json!(10)].into_iter().enumerate() {
        for index in ["unmapped", "mapped", &format!("part{id}")] {
            client.put(&format!("/{index}/_doc/{id}"), json!({"price": price, "stock": 1})).ok();
        }
    }
    for size in [1, 100] {
        for (copy, source, script, field) in [
            ("several", "part*", None, "price"),
            ("loose", "unmapped", None, "price"),
            ("elsewhere", "mapped", Some(format!("ctx._index = 'elsewhere{size}'")), "price"),
            ("renamed", "mapped", Some("ctx._source.cost = ctx._source.remove('price')".into()), "cost"),
        ] {
            let dest = if copy == "elsewhere" { "unused".into() } else { format!("{copy}{size}") };
            let mut request = json!({"source": {"index": source, "size": size}, "dest": {"index": dest}});
            script.into_iter().for_each(|script| request["script"] = script.into());
            assert_eq!(client.post("/_reindex", request).ok()["created"], 5);
            let sum = json!({"aggs": {"sum": {"sum": {"field": field}}}});
            let answer = client.post(&format!("/{copy}{size}/_search"), sum).ok();
            assert_eq!(answer["aggregations"]["sum"]["value"], 42.5, "{copy}{size}");
            let kinds = client.get(&format!("/{copy}{size}/_field_caps?fields=stock")).ok();
            assert!(kinds["fields"]["stock"]["long"].is_object(), "{kinds}");
        }
    }
}
