//! The contract of `docs/vectors.md`. The scores are worked out by hand, from the formulas in OpenSearch's manual.

use super::*;

const PICTURES: [[f64; 2]; 4] = [[1.0, 0.0], [3.0, 4.0], [0.0, 2.0], [-2.0, 0.0]];

/// The ids are the places in [`PICTURES`], and so are the prices. A fifth has no picture.
fn gallery(space: &str) -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    let picture = json!({"type": "knn_vector", "dimension": 2, "method": {"name": "hnsw", "space_type": space}});
    let properties = json!({"picture": picture, "price": {"type": "long"}, "kind": {"type": "keyword"}});
    client.put("/shop", json!({"settings": {"index.knn": true}, "mappings": {"properties": properties}})).ok();
    let listing = |id: usize| json!({"picture": PICTURES.get(id), "price": id, "kind": (["even", "odd"][id % 2])});
    let lines = (0..5).flat_map(|id| [json!({"index": {"_id": id}}), listing(id)]);
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
    (server, client)
}

fn knn(k: u64) -> Value {
    json!({"knn": {"picture": {"vector": [1, 0], "k": k}}})
}

#[track_caller]
fn assert_scores(client: &Client, query: Value, expected: &[(&str, f32)]) {
    let answer = client.post("/shop/_search", json!({"query": query})).ok();
    let scores = hits(&answer).iter().map(|hit| hit["_score"].as_f64().unwrap() as f32);
    assert_eq!(Vec::from_iter(ids(&answer).into_iter().zip(scores)), expected, "{query}");
}

#[test]
fn each_space_has_the_scores_of_opensearch() {
    for (space, expected) in [
        ("l2", [("0", 1.0), ("2", 1.0 / 6.0), ("3", 0.1), ("1", 1.0 / 21.0)]),
        ("cosinesimil", [("0", 1.0), ("1", 0.8), ("2", 0.5), ("3", 0.0)]),
        ("innerproduct", [("1", 4.0), ("0", 2.0), ("2", 1.0), ("3", 1.0 / 3.0)]),
    ] {
        let (_server, client) = gallery(space);
        assert_scores(&client, knn(10), &expected);
        assert_scores(&client, knn(2), &expected[..2]);
        let params = json!({"field": "picture", "query_value": [1, 0], "space_type": space});
        let script = json!({"lang": "knn", "source": "knn_score", "params": params});
        let query = json!({"script_score": {"query": {"exists": {"field": "picture"}}, "script": script}});
        assert_scores(&client, query, &expected);
    }
}

#[test]
fn a_filter_comes_first_inside_a_knn_or_an_alias_and_afterwards_beside_it() {
    let (_server, client) = gallery("l2");
    let (odd, mut filtered) = (json!({"term": {"kind": "odd"}}), knn(1));
    filtered["knn"]["picture"]["filter"] = odd.clone();
    assert_scores(&client, filtered, &[("3", 0.1)]);
    assert_scores(&client, json!({"bool": {"must": knn(1), "filter": odd}}), &[]);
    client.put("/shop/_alias/odd", json!({"filter": odd})).ok();
    assert_eq!(ids(&client.post("/odd/_search", json!({"query": knn(1)})).ok()), ["3"]);
}

#[test]
fn a_radial_search_finds_all_within_a_score_or_a_distance() {
    for (space, score, distance, expected) in [
        ("l2", 0.1, 9.0, &[("0", 1.0), ("2", 1.0 / 6.0), ("3", 0.1)][..]),
        ("cosinesimil", 0.6, 0.5, &[("0", 1.0), ("1", 0.8)]),
        ("innerproduct", 2.5, -1.5, &[("1", 4.0)]),
    ] {
        let (_server, client) = gallery(space);
        for (option, value) in [("min_score", score), ("max_distance", distance)] {
            assert_scores(&client, json!({"knn": {"picture": {"vector": [1, 0], option: value}}}), expected);
        }
    }
}

#[test]
fn the_neighbours_are_matches_like_any_others() {
    let (_server, client) = gallery("l2");
    let search = |mut body: Value| {
        body["query"] = knn(3);
        client.post("/shop/_search", body).ok()
    };
    let faceted =
        search(json!({"aggs": {"sum": {"sum": {"field": "price"}}}, "post_filter": {"term": {"kind": "odd"}}}));
    assert_eq!((ids(&faceted), &faceted["aggregations"]["sum"]["value"]), (vec!["3"], &json!(5.0)));
    assert_eq!(ids(&search(json!({"collapse": {"field": "kind"}}))), ["0", "3"]);
    assert_eq!(ids(&search(json!({"sort": {"price": "desc"}, "from": 1}))), ["2", "0"]);
    assert_eq!(ids(&search(json!({"min_score": 0.15}))), ["0", "2"]);
    assert_eq!(hits(&search(json!({"fields": ["picture"]})))[0]["fields"]["picture"], json!([1.0, 0.0]));
    let either =
        json!({"bool": {"should": [knn(1), {"constant_score": {"filter": {"term": {"price": 4}}, "boost": 2}}]}});
    assert_scores(&client, either, &[("4", 2.0), ("0", 1.0)]);
    assert_eq!(client.post("/shop/_delete_by_query", json!({"query": knn(2)})).ok()["deleted"], 2);
    assert_scores(&client, knn(1), &[("3", 0.1)]);
}

#[test]
fn scripts_have_the_functions_of_vectors() {
    let (_server, client) = gallery("l2");
    let scored = |source: &str, price: u64| {
        let script = json!({"source": source, "params": {"to": [1, 0], "field": "picture"}});
        json!({"script_score": {"query": {"term": {"price": price}}, "script": script}})
    };
    for (source, expected) in [
        ("1 + cosineSimilarity(params.to, doc['picture'])", 1.6),
        ("l2Squared(params.to, doc[params.field]) * doc['price'].value", 20.0),
        ("l1Norm(params.to, doc['picture'])", 6.0),
        ("lInfNorm(params.to, doc['picture'])", 4.0),
        ("innerProduct(params.to, doc['picture']) + doc['picture'].value[1]", 7.0),
    ] {
        assert_scores(&client, scored(source, 1), &[("1", expected)]);
    }
    let search = |query| client.post("/shop/_search", json!({"query": query}));
    refused(search(scored("l1Norm(params.to, doc['picture'])", 4)), 400, "script_exception", "size()==0");
    assert_scores(&client, scored("doc['picture'].size() == 0 ? 9 : 1", 4), &[("4", 9.0)]);
    let filter = json!({"script": {"script": "doc['picture'].size() > 0"}});
    refused(search(filter), 400, "script_exception", "use [exists]");
}

#[test]
fn a_bad_vector_fails_its_own_item_and_says_why() {
    let (_server, client) = gallery("cosinesimil");
    let bad = [
        (json!([1, 2, 3]), "Expected: 2, Given: 3"),
        (json!([]), "Expected: 2, Given: 0"),
        (json!([1, 1e39]), "place 1 of the vector is not a finite float"),
        (json!(["NaN", 1]), "place 0 of the vector is not a finite float"),
        (json!([0, 0]), "zero vector"),
        (json!([1, null]), "only numbers"),
        (json!([[1, 2], [3, 4]]), "only numbers"),
        (json!("1,2"), "an array of numbers"),
    ];
    for (vector, cause) in bad {
        let lines = [
            json!({"index": {"_id": "bad"}}),
            json!({"picture": vector}),
            json!({"update": {"_id": "0"}}),
            json!({"doc": {"picture": vector}}),
            json!({"index": {"_id": "good"}}),
            json!({"picture": [1, 1]}),
        ];
        let items = client.post_lines("/shop/_bulk", lines).ok()["items"].take();
        for error in [&items[0]["index"]["error"], &items[1]["update"]["error"]] {
            assert!(error["reason"].as_str().unwrap().contains(cause), "{error} does not name {cause}");
        }
        assert_eq!(items[2]["index"]["error"], Value::Null);
        client.post("/shop/_search", json!({"query": {"knn": {"picture": {"vector": vector, "k": 1}}}})).expect(400);
    }
    assert_scores(&client, knn(1), &[("0", 1.0)]);
}

#[test]
fn what_is_not_supported_is_refused_by_name() {
    let (_server, client) = gallery("l2");
    for (mut options, cause) in [
        (json!({}), "needs a [dimension]"),
        (json!({"dimension": 0}), "[dimension]"),
        (json!({"dimension": 8, "data_type": "binary"}), "[data_type]"),
        (json!({"model_id": "trained"}), "no training is needed"),
        (json!({"dimension": 8, "space_type": "hamming"}), "[space_type]"),
    ] {
        options["type"] = "knn_vector".into();
        refused(
            client.put("/shop/_mapping", json!({"properties": {"new": options}})),
            400,
            "mapper_parsing_exception",
            cause,
        );
    }
    for (search, cause) in [
        (json!({"query": {"knn": {"price": {"vector": [1, 0], "k": 1}}}}), "not knn_vector type"),
        (json!({"query": knn(10_001)}), "from 1 to 10000"),
        (json!({"query": {"knn": {"picture": {"vector": [1, 0], "k": 1, "min_score": 1}}}}), "exactly one"),
        (json!({"query": {"knn": {"picture": {"vector": [1, 0], "max_distance": -1}}}}), "non-negative"),
        (json!({"query": {"term": {"picture": 1}}}), "[picture]"),
        (json!({"aggs": {"cells": {"terms": {"field": "picture"}}}}), "holds vectors"),
        (json!({"sort": "picture"}), "holds vectors"),
    ] {
        let refusal = client.post("/shop/_search", search).expect(400);
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
}

#[test]
fn a_vector_stays_with_its_document_through_edits_and_a_restart() {
    let (mut server, client) = gallery("l2");
    let update =
        |client: &Client, body| client.post("/shop/_update/1?_source=picture", body).ok()["get"]["_source"].take();
    assert_eq!(update(&client, json!({"doc": {"price": 9}})), json!({"picture": [3.0, 4.0]}));
    assert_eq!(update(&client, json!({"script": "ctx._source.picture[1] = 0.1"})), json!({"picture": [3.0, 0.1]}));
    for (price, result) in [(8, "updated"), (9, "updated"), (9, "noop")] {
        let patch = json!({"doc": {"picture": [3, f64::from(0.1f32)], "price": price}});
        assert_eq!(client.post("/shop/_update/1", patch).ok()["result"], result);
    }
    server.restart();
    let client = server.client();
    assert_eq!(client.get("/shop/_source/1").ok(), json!({"picture": [3.0, 0.1], "price": 9, "kind": "odd"}));
    assert_eq!(ids(&client.post("/shop/_search", json!({"query": knn(2)})).ok()), ["0", "1"]);
    assert_eq!(update(&client, json!({"script": "ctx._source.remove('picture')"})), json!({}));
    assert_eq!(ids(&client.post("/shop/_search", json!({"query": knn(9)})).ok()), ["0", "2", "3"]);
}

#[test]
fn a_document_that_is_older_than_its_field_is_found_once_it_is_written_again() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"dynamic": false}})).ok();
    client.put("/shop/_doc/old", json!({"picture": [1, 0], "price": 1})).ok();
    client.put("/shop/_mapping", json!({"properties": {"picture": {"type": "knn_vector", "dimension": 2}}})).ok();
    assert_scores(&client, knn(1), &[]);
    client.post("/shop/_update/old", json!({"doc": {"price": 2}})).ok();
    assert_scores(&client, knn(1), &[("old", 1.0)]);
}

#[test]
fn a_document_is_as_near_as_the_nearest_of_its_nested_objects() {
    let server = Server::start();
    let client = server.client();
    let picture = json!({"type": "knn_vector", "dimension": 2});
    let parts = json!({"type": "nested", "properties": {"picture": picture, "name": {"type": "keyword"}}});
    client.put("/shop", json!({"mappings": {"properties": {"parts": parts, "price": {"type": "long"}}}})).ok();
    let part = |name: &str, picture: Value| json!({"name": name, "picture": picture});
    let desk = json!({"parts": [part("leg", json!([4.0, 0.0])), part("screw", json!(null)), part("top", json!([1.0, 1.0]))], "price": 9});
    client.put("/shop/_doc/desk", desk.clone()).ok();
    client
        .put(
            "/shop/_doc/stool",
            json!({"parts": [part("seat", json!([1, 2])), part("leg", json!([1, 3]))], "price": 2}),
        )
        .ok();
    client.put("/shop/_doc/lamp", json!({"parts": part("shade", json!([-2, 0])), "price": 1})).ok();
    let nested = |mut knn: Value| {
        knn["vector"] = json!([1, 0]);
        json!({"nested": {"path": "parts", "query": {"knn": {"parts.picture": knn}}}})
    };
    assert_scores(&client, nested(json!({"k": 3})), &[("desk", 0.5), ("stool", 0.2), ("lamp", 0.1)]);
    assert_scores(&client, nested(json!({"min_score": 0.15})), &[("desk", 0.5), ("stool", 0.2)]);
    assert_scores(&client, nested(json!({"k": 1, "filter": {"range": {"price": {"lt": 5}}}})), &[("stool", 0.2)]);
    assert_scores(&client, json!({"knn": {"parts.picture": {"vector": [1, 0], "k": 3}}}), &[]);

    let mut shown = nested(json!({"k": 1}));
    shown["nested"]["inner_hits"] = json!({"_source": ["parts.name"]});
    let answer = client.post("/shop/_search", json!({"query": shown})).ok();
    let inner = &hits(&answer)[0]["inner_hits"]["parts"];
    assert_eq!((&hits(&answer)[0]["_source"], hits(inner).len()), (&desk, 1));
    let object = &hits(inner)[0];
    assert_eq!(
        [&object["_nested"]["offset"], &object["_source"], &object["_score"]],
        [&json!(2), &json!({"name": "top"}), &json!(0.5)]
    );

    client.post("/shop/_update/desk", json!({"script": "ctx._source.parts.remove(2)"})).ok();
    client.post("/shop/_update/stool", json!({"doc": {"price": 3}})).ok();
    assert_scores(&client, nested(json!({"k": 1})), &[("stool", 0.2)]);

    let beside = json!({"bool": {"must": nested(json!({"k": 1}))["nested"]["query"], "filter": {"term": {"parts.name": "leg"}}}});
    for (query, cause) in [
        (nested(json!({"k": 1, "filter": {"term": {"parts.name": "leg"}}})), "only the fields of the document"),
        (nested(json!({"k": 1, "expand_nested_docs": true})), "expand_nested_docs"),
        (json!({"nested": {"path": "parts", "query": beside}}), "must be all of the [query]"),
    ] {
        let refusal = client.post("/shop/_search", json!({"query": query})).expect(400);
        assert!(refusal.to_string().contains(cause), "{refusal}");
    }
    let near = json!({"near": {"filter": nested(json!({"k": 1}))["nested"]["query"]}});
    let counted = json!({"aggs": {"parts": {"nested": {"path": "parts"}, "aggs": near}}});
    let refusal = client.post("/shop/_search", counted).expect(400);
    assert!(refusal.to_string().contains("[knn] is not supported inside [nested]"), "{refusal}");
    let refusal = client.put("/shop/_doc/pile", json!({"parts": vec![part("leg", json!([1, 1])); 1025]})).expect(400);
    assert!(refusal.to_string().contains("at most 1024 vectors"), "{refusal}");
}
