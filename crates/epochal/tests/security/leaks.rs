//! What is hidden from a key has a marker, which no answer or error may contain. Nor may an answer depend on it.

use super::*;
use crate::harness::Server;
use epochal_compat::ClusterVersion;

const MARKERS: [&str; 2] = ["marker", "4711"];

/// The status and the body, without what differs between any two answers.
fn told(client: &Client, method: &str, path: &str, body: &Value) -> (u16, Value) {
    let reply = client.send(method, path, if body.is_null() { String::new() } else { body.to_string() });
    let status = reply.status;
    let mut answer = reply.expect(status);
    answer.as_object_mut().unwrap().retain(|key, _| !["took", "epoch"].contains(&key.as_str()));
    assert!(!MARKERS.iter().any(|it| answer.to_string().contains(it)), "{path} {body}: {answer}");
    (status, answer)
}

/// Each place that a query can have in a search.
fn searches_with(query: &Value) -> Vec<Value> {
    let knn = json!({"knn": {"look": {"vector": [1, 0], "k": 5, "filter": query}}});
    let mut named = query.clone();
    named["script_score"]["_name"] = "it".into();
    let count = json!({"n": {"value_count": {"field": "cost"}}});
    let searches = |query: &Value| {
        [
            json!({"query": query}),
            json!({"query": {"bool": {"must_not": query}}}),
            json!({"query": {"bool": {"should": [query, {"match_all": {}}]}}}),
            json!({"query": {"function_score": {"functions": [{"filter": query, "weight": 2}]}}}),
            json!({"query": {"hybrid": {"queries": [query]}}}),
            json!({"query": {"hybrid": {"queries": [{"match_all": {}}], "filter": query}}}),
            json!({"query": query, "post_filter": {"match_all": {}}, "aggs": count}),
            json!({"query": query, "aggs": {"top": {"top_hits": {}}}}),
            json!({"query": query, "collapse": {"field": "seller", "inner_hits": {"name": "all"}}}),
            json!({"post_filter": query}),
            json!({"rescore": {"query": {"rescore_query": query}}}),
            json!({"aggs": {"all": {"global": {}, "aggs": {"some": {"filter": query}}}}}),
        ]
    };
    [query, &named, &knn].into_iter().flat_map(searches).collect()
}

#[test]
fn no_script_of_a_key_is_run_on_a_document_that_its_filter_hides() {
    let secrets = Secrets::new();
    let cluster = secrets.cluster();
    let admin = secrets.client(&cluster, "admin");
    let fields = json!({
        "seller": {"type": "keyword"}, "note": {"type": "keyword"}, "cost": {"type": "integer"},
        "look": {"type": "knn_vector", "dimension": 2},
    });
    admin.put("/shop?timeout=25s", json!({"mappings": {"properties": fields}})).ok();
    admin.put("/shop/_doc/1", json!({"seller": "ann", "note": "own", "cost": 1, "look": [1, 0]})).ok();
    admin.put("/shop/_alias/all", json!({"filter": {"exists": {"field": "look"}}})).ok();
    let above =
        |source: &str| json!({"script_score": {"query": {"match_all": {}}, "script": source, "min_score": 0.5}});
    let filters = [
        json!({"term": {"seller": "ann"}}),
        json!({"script": {"script": "doc['seller'].value == 'ann'"}}),
        json!({"knn": {"look": {"vector": [1, 0], "k": 1}}}),
        above("doc['look'].value[0]"),
        json!({"bool": {"must_not": above("doc['look'].value[1]")}}),
    ];
    let keys = filters.iter().enumerate().map(|(number, filter)| {
        with_password(&secrets.stranger(&cluster), &add_key(&admin, &format!("k{number}"), json!({"filter": filter})))
    });
    let keys = Vec::from_iter(keys);
    let tell = "if (doc['seller'].value != 'ann') { throw new IllegalArgumentException(doc['note'].value) } return";
    let mut searches = searches_with(&above(&format!("{tell} doc['look'].size()")));
    for script in [format!("{tell} doc['look'].size()"), format!("{tell} 1")] {
        searches.push(json!({"sort": {"_script": {"type": "number", "script": script}}}));
        searches.push(json!({"script_fields": {"it": {"script": script}}}));
        searches.push(json!({"aggs": {"it": {"sum": {"script": script}}}}));
    }
    let answers = |key: &Client| {
        let paths = ["/shop/_search", "/all/_search"].into_iter();
        Vec::from_iter(
            paths.flat_map(|path| searches.iter().map(move |search| (search, told(key, "POST", path, search)))),
        )
    };
    let alone = Vec::from_iter(keys.iter().map(answers));
    assert!(alone.iter().all(|answers| answers[..36].iter().all(|(_, (status, _))| *status == 200)), "{alone:?}");

    admin.put("/shop/_doc/2", json!({"seller": "bob", "note": "marker", "cost": 4711, "look": [0, 1]})).ok();
    for ((key, alone), filter) in keys.iter().zip(alone).zip(&filters) {
        answers(key).into_iter().zip(alone).for_each(|(now, before)| assert_eq!(now, before, "{filter}"));
    }
}

/// The ways in which a search can show a field's values, and those in which it can sort, aggregate or match by them.
fn searches_of(name: &str) -> [Vec<Value>; 2] {
    let value = format!("doc['{name}'].value");
    let computed = json!({"source": "doc[params.a + params.b].value", "params": {"a": &name[..1], "b": &name[1..]}});
    let of_hits = [
        json!({"fields": [name, "*"]}),
        json!({"docvalue_fields": [name]}),
        json!({"docvalue_fields": ["*"], "stored_fields": ["*"]}),
        json!({"script_fields": {"it": {"script": value}}}),
        json!({"script_fields": {"it": {"script": computed}}}),
        json!({"script_fields": {"it": {"script": "params._source"}}}),
        json!({"highlight": {"no_match_size": 50, "fields": {"*": {}}}}),
    ];
    let mut showing = Vec::from_iter(of_hits.iter().map(|it| json!({"aggs": {"top": {"top_hits": it}}})));
    showing.extend(of_hits);
    showing.extend([
        json!({"suggest": {"it": {"text": "markes", "term": {"field": name}}}}),
        json!({"suggest": {"it": {"text": "markes", "phrase": {"field": name}}}}),
        json!({"suggest": {"it": {"prefix": "mar", "completion": {"field": name}}}}),
        json!({"query": {"prefix": {name: "mar"}}, "explain": true, "profile": true}),
        json!({"query": {"wildcard": {name: "m*r"}}, "explain": true, "profile": true}),
        json!({"query": {"fuzzy": {name: "markes"}}, "explain": true, "profile": true}),
        json!({"query": {"terms": {"seller": {"index": "shop", "id": "1", "path": name, "store": true}}}, "explain": true}),
    ]);
    let throw = format!("throw new IllegalArgumentException('' + {value})");
    let scripts =
        [json!(value), json!(format!("'' + {value} + _score")), json!(format!("{value}[0]")), json!(throw), computed];
    let mut using = Vec::from_iter(scripts.iter().flat_map(|script| {
        [
            json!({"sort": {"_script": {"type": "string", "script": script}}}),
            json!({"sort": {"_script": {"type": "number", "script": script}}}),
            json!({"query": {"script_score": {"query": {"match_all": {}}, "script": script}}}),
            json!({"query": {"script": {"script": script}}}),
            json!({"aggs": {"it": {"terms": {"script": script}}}}),
        ]
    }));
    let aggregations =
        ["terms", "max", "stats", "percentiles", "cardinality", "geo_bounds"].map(|it| json!({it: {"field": name}}));
    using.extend(
        aggregations.map(|it| json!({"aggs": {"it": it, "in": {"nested": {"path": "parts"}, "aggs": {"it": it}}}})),
    );
    let inner = json!({"sort": name, "docvalue_fields": [name]});
    using.extend([
        json!({"sort": name}),
        json!({"sort": {name: {"nested": {"path": "parts"}}}}),
        json!({"sort": {"_geo_distance": {name: [0, 0]}}}),
        json!({"collapse": {"field": name}}),
        json!({"aggs": {"it": {"composite": {"sources": [{"it": {"terms": {"field": name}}}]}}}}),
        json!({"aggs": {"it": {"top_hits": {"sort": name}}}}),
        json!({"query": {"function_score": {"field_value_factor": {"field": name}}}}),
        json!({"query": {"range": {name: {"gt": 4000}}}}),
        json!({"query": {"nested": {"path": "parts", "query": {"match_all": {}}, "inner_hits": inner}}}),
    ]);
    [showing, using]
}

#[test]
fn no_field_that_is_left_out_reaches_a_limited_key_and_it_cannot_use_one_that_is_not_indexed() {
    let ((cluster, secrets), admin, partner) = with_added_key(json!({"right": "write", "indexes": ["shop"]}));
    let unindexed = |kind: &str| json!({"type": kind, "index": false});
    let properties = json!({
        "seller": {"type": "keyword"},
        "x_cost": unindexed("integer"), "x_name": {"type": "keyword", "index": false, "copy_to": "copy"}, "copy": unindexed("keyword"),
        "x_place": unindexed("geo_point"), "x_host": unindexed("ip"), "x_look": {"type": "knn_vector", "dimension": 1},
        "parts": {"type": "nested", "properties": {"x_cost": unindexed("integer")}},
        "spec": {"properties": {"cost": unindexed("integer")}},
        "x_rank": {"type": "integer", "store": true}, "x_note": {"type": "text", "store": true}, "x_hint": {"type": "completion"},
        "tip": {"type": "completion"}, "No": unindexed("integer"), "maker": {"properties": {"cost": unindexed("integer")}},
    });
    let source = json!({"excludes": ["x_*", "parts.x_cost", "spec.cost", "tip.input", "No.", "maker..cost"]});
    admin.put("/shop?timeout=25s", json!({"mappings": {"_source": source, "properties": properties}})).ok();
    let listing = json!({
        "seller": "ann", "x_cost": 4711, "x_name": "marker", "x_place": [4.4711, 4.4711], "x_host": "4711::4711", "x_look": [4711],
        "parts": [{"x_cost": 4711}], "spec.": {"cost": 4711}, "x_rank": 4711, "x_note": "marker", "x_hint": "marker",
        "tip": {"input": "marker"}, "No.": 4711, "maker.": {"cost": 4711},
    });
    admin.put("/shop/_doc/1", listing).ok();

    for name in
        ["x_cost", "x_name", "copy", "x_place", "x_host", "x_look", "parts.x_cost", "spec.cost", "No", "maker.cost"]
    {
        for search in searches_of(name).concat() {
            told(&partner, "POST", "/shop/_search", &search);
        }
    }
    for name in ["x_rank", "x_note", "x_hint", "tip"] {
        for search in &searches_of(name)[0] {
            told(&partner, "POST", "/shop/_search", search);
        }
    }
    told(&partner, "GET", "/shop/_doc/1", &Value::Null);
    for client in [&partner, &admin] {
        told(client, "POST", "/shop/_update/1", &json!({"doc": {"seller": "ann"}, "_source": true}));
    }
    let throw = json!({"script": "throw new IllegalArgumentException('' + ctx._source['spec.'].cost)"});
    assert_eq!(told(&partner, "POST", "/shop/_update/1", &throw).0, 403);

    let by = |client: &Client, search: Value| client.post("/shop/_search", search);
    let dear = json!({"range": {"x_cost": {"gt": 4000}}});
    by(&partner, json!({"query": dear})).expect(400);
    by(&partner, json!({"aggs": {"it": {"missing": {"field": "x_cost"}}}})).expect(400);
    by(&partner, json!({"docvalue_fields": ["x_cost"]})).ok();
    assert_eq!(by(&admin, json!({"sort": "x_cost"})).ok()["hits"]["hits"][0]["sort"], json!([4711]));
    assert_eq!(by(&partner, json!({"sort": "x_rank"})).ok()["hits"]["hits"][0]["sort"], json!([4711]));
    let found = |path: &str, query: Value| partner.post(path, json!({"query": query})).ok()["count"].take();
    assert_eq!(found("/shop/_count", json!({"knn": {"x_look": {"vector": [0], "k": 1}}})), 1);
    assert_eq!(found("/shop/_count", json!({"multi_match": {"query": "ann"}})), 1);
    // What an admin has written may use any field.
    admin.put("/shop/_alias/all", json!({"filter": dear})).ok();
    assert_eq!(found("/all/_count", json!({"match_all": {}})), 1);
    let key = add_key(&admin, "dear", json!({"filter": dear}));
    let dear = with_password(&secrets.stranger(&cluster), &key);
    assert_eq!(dear.get("/shop/_count").ok()["count"], 1);
}

#[test]
fn what_is_left_out_stays_out_before_an_upgrade_is_finished() {
    let server = Server::start_at(ClusterVersion::V9);
    let client = server.client();
    let properties =
        json!({"note": {"type": "text"}, "likes": {"type": "keyword", "store": true}, "tag": {"type": "keyword"}});
    client.put("/shop", json!({"mappings": {"_source": {"includes": ["tag"]}, "properties": properties}})).ok();
    client.put("/shop/_doc/1", json!({"note": "marker", "likes": "a", "tag": "a"})).ok();
    for search in &searches_of("note")[0][..14] {
        told(&client, "POST", "/shop/_search", search);
    }
    let liked = json!({"terms": {"tag": {"index": "shop", "id": "1", "path": "likes", "store": true}}});
    assert_eq!(client.post("/shop/_count", json!({"query": liked})).ok()["count"], 1);
}

#[test]
fn the_tasks_of_a_key_end_with_it_and_write_nothing_afterwards() {
    let ((cluster, secrets), admin, _) = with_added_key(json!({}));
    let lines = (0..2000).flat_map(|id| [json!({"index": {"_id": id}}), json!({"n": id})]);
    admin.post_lines("/shop/_bulk?timeout=25s", lines).ok();
    let count = |index: &str| admin.get(&format!("/{index}/_count?ignore_unavailable=true")).ok()["count"].take();
    let begin = |name: &str| {
        let client = with_password(&secrets.stranger(&cluster), &add_key(&admin, name, json!({"right": "write"})));
        let copy = json!({"source": {"index": "shop", "size": 1}, "dest": {"index": name}});
        let task = client.post("/_reindex?wait_for_completion=false&requests_per_second=5", copy).ok()["task"].take();
        wait_until("it has begun to copy", || count(name) != 0);
        format!("/_tasks/{}", task.as_str().unwrap())
    };
    let [revoked, replaced, other] = ["revoked", "replaced", "other"].map(begin);
    admin.delete("/_epochal/keys/revoked").ok();
    add_key(&admin, "replaced", json!({}));
    let copied = ["revoked", "replaced", "other"].map(count);
    for task in [revoked, replaced] {
        wait_until("the task has ended", || admin.get(&task).ok()["completed"] == true);
    }
    wait_until("another key's task goes on", || count("other") != copied[2]);
    assert_eq!(["revoked", "replaced"].map(count), copied[..2]);
    assert_eq!(admin.get(&other).ok()["completed"], false);
}

#[test]
fn a_filter_that_fails_for_a_hidden_document_tells_nothing_of_it() {
    let ((cluster, secrets), admin, _) = with_added_key(json!({}));
    let key_with = |filter: serde_json::Value| {
        with_password(&secrets.stranger(&cluster), &add_key(&admin, "ann", json!({"filter": filter})))
    };
    let vector = json!({"type": "knn_vector", "dimension": 2});
    admin.put("/shop?timeout=25s", json!({"mappings": {"properties": {"vector": vector}}})).ok();
    admin.put("/shop/_doc/1?timeout=25s", json!({"seller": 1, "cost": 1, "vector": [1, 0]})).ok();
    admin.put("/shop/_doc/2", json!({"cost": 4711})).ok();
    admin.put("/shop/_doc/3", json!({"seller": 2, "cost": 3, "vector": [0, 1]})).ok();
    admin.put("/shop/_doc/4", json!({"cost": 4711, "vector": [1, 0]})).ok();
    let spinning = |rest: &str| format!("int n = 0; while (doc['cost'].value == 4711) {{ n++ }} return {rest}");
    let scoring_among =
        |query: Value, source: &str| json!({"script_score": {"query": query, "script": source, "min_score": 1}});
    let script = |source: &str| json!({"script": {"script": source}});
    let scoring = |source: &str| scoring_among(json!({"match_all": {}}), source);
    let barring = |query: serde_json::Value| json!({"bool": {"must_not": query}});
    let filters = [
        script("doc['seller'].value == 1"),
        barring(script("doc['seller'].value != 1")),
        scoring("doc['seller'].value == 1 ? 2 : 0"),
        barring(scoring("doc['seller'].value == 1 ? 0 : 2")),
        json!({"bool": {"should": [script("doc['seller'].value == 7"), script("doc['seller'].value == 1")]}}),
        json!({"bool": {"filter": [script("doc['seller'].value > 0"), script("doc['seller'].value < 2")]}}),
        script(&spinning("doc['cost'].value == 1")),
        barring(script(&spinning("doc['cost'].value != 1"))),
        scoring(&spinning("doc['cost'].value == 1 ? 2 : 0")),
        scoring(&spinning("doc['vector'].value[0]")),
        scoring("doc['vector'].value[0] * doc['seller'].value"),
        barring(scoring("doc['vector'].value[1] * doc['seller'].value")),
        scoring_among(script("doc['seller'].value > 0"), "doc['vector'].value[0]"),
        json!({"knn": {"vector": {"vector": [1, 0], "k": 5, "filter": script("doc['seller'].value == 1")}}}),
    ];
    let search =
        |key: &Client, least: u64| key.post("/shop/_search", json!({"query": {"range": {"cost": {"gte": least}}}}));
    for filter in filters {
        let ann = key_with(filter.clone());
        let totals = [0, 2, 4711, 4712].map(|least| search(&ann, least).ok()["hits"]["total"]["value"].clone());
        assert_eq!(totals, [1, 0, 0, 0], "{filter}");
        assert_eq!(
            [1, 2, 3, 4].map(|id| ann.get(&format!("/shop/_doc/{id}")).status),
            [200, 404, 404, 404],
            "{filter}"
        );
        let nearest = json!({"query": {"knn": {"vector": {"vector": [0, 1], "k": 1}}}});
        assert_eq!(ann.post("/shop/_search", nearest).ok()["hits"]["hits"][0]["_id"], "1", "{filter}");
        let sort = json!({"_script": {"type": "number", "script": "params._source.seller + 1"}});
        assert_eq!(ann.post("/shop/_search", json!({"sort": sort})).ok()["hits"]["total"]["value"], 1, "{filter}");
    }
}
