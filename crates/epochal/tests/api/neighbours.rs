//! A `knn` means the same in every part of an answer, and a script of vectors is guarded as any other is.

use super::*;
use epochal_compat::ClusterVersion;

/// Listing n is at `[n, 0]`, and has pictures at `[n, 1]` and `[n, 2]`. The even ones are oak tables. The rug has no vector.
fn showroom(server: Server) -> (Server, Client) {
    let client = server.client();
    let look = json!({"type": "knn_vector", "dimension": 2});
    let pictures = json!({"type": "nested", "properties": {"side": {"type": "keyword"}, "look": look}});
    let variants = json!({"type": "nested", "properties": {"pictures": pictures}});
    let properties = json!({"kind": {"type": "keyword"}, "look": look, "pictures": pictures, "variants": variants});
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    for n in 0..6 {
        let (title, kind) = [("oak table", "table"), ("pine chair", "chair")][n % 2];
        let pictures = [json!({"side": "front", "look": [n, 1]}), json!({"side": "back", "look": [n, 2]})];
        let variants = json!([{"colour": "red", "pictures": pictures[1]}, {"colour": "blue", "pictures": pictures}]);
        let listing = json!({"title": title, "kind": kind, "look": [n, 0], "pictures": pictures, "variants": variants});
        client.put(&format!("/shop/_doc/{n}"), listing).ok();
    }
    client.put("/shop/_doc/rug", json!({"title": "wool rug", "kind": "rug"})).ok();
    (server, client)
}

fn knn(field: &str, k: usize, filter: Value) -> Value {
    json!({"knn": {field: {"vector": [0, 0], "k": k, "filter": filter, "_name": "near"}}})
}

fn nested(path: &str, query: Value) -> Value {
    json!({"nested": {"path": path, "query": query, "inner_hits": {}}})
}

fn search(client: &Client, query: Value) -> Value {
    client.post("/shop/_search", json!({"query": query})).ok()
}

fn chairs() -> Value {
    json!({"term": {"kind": "chair"}})
}

#[test]
fn names_and_inner_hits_are_of_just_the_neighbours_wherever_their_filter_comes_from() {
    let (_server, client) = showroom(Server::start());
    client.put("/shop/_alias/chairs", json!({"filter": chairs()})).ok();
    let halves = |filter: Value| json!([knn("look", 1, filter.clone()), nested("pictures", knn("pictures.look", 1, filter)), {"match_all": {}}]);
    for (index, query) in [
        ("shop", json!({"bool": {"should": halves(chairs())}})),
        ("shop", json!({"hybrid": {"queries": halves(Value::Null), "filter": chairs()}})),
        ("chairs", json!({"bool": {"should": halves(Value::Null)}})),
    ] {
        let answer = client.post(&format!("/{index}/_search"), json!({"query": query})).ok();
        assert!(hits(&answer).len() >= 3);
        for hit in hits(&answer) {
            let shown = (hit["matched_queries"].is_array(), hits(&hit["inner_hits"]["pictures"]).len());
            assert_eq!(shown, if hit["_id"] == "1" { (true, 1) } else { (false, 0) }, "{query}: {hit}");
        }
    }
}

#[test]
fn inner_hits_lead_down_to_the_nearest_object() {
    let (_server, client) = showroom(Server::start());
    let query = nested("variants", nested("variants.pictures", knn("variants.pictures.look", 1, Value::Null)));
    let answer = search(&client, query);
    let [variant] = hits(&hits(&answer)[0]["inner_hits"]["variants"]) else { panic!("{answer}") };
    let [picture] = hits(&variant["inner_hits"]["variants.pictures"]) else { panic!("{answer}") };
    assert_eq!([&variant["_source"]["colour"], &picture["_source"]["side"]], ["blue", "front"]);
}

#[test]
fn fields_have_a_hits_own_vector_and_a_list_of_those_of_its_objects() {
    let (_server, client) = showroom(Server::start());
    let mut query = nested("pictures", knn("pictures.look", 1, chairs()));
    query["nested"]["inner_hits"]["fields"] = json!(["pictures.look"]);
    let answer = client.post("/shop/_search", json!({"query": query, "fields": ["look", "pictures.look"]})).ok();
    let hit = &hits(&answer)[0];
    assert_eq!(hit["fields"], json!({"look": [1.0, 0.0], "pictures.look": [[1.0, 1.0], [1.0, 2.0]]}));
    assert_eq!(hits(&hit["inner_hits"]["pictures"])[0]["fields"], json!({"pictures.look": [1.0, 1.0]}));
}

#[test]
fn the_filter_of_a_nested_knn_is_refused_however_it_names_the_objects() {
    use base64::prelude::{BASE64_STANDARD, Engine};
    let (_server, client) = showroom(Server::start());
    let by = |filter: Value| {
        client.post("/shop/_search", json!({"query": nested("pictures", knn("pictures.look", 1, filter))}))
    };
    let back = json!({"term": {"pictures.side": "back"}});
    let wrapped = |query: Value| json!({"wrapper": {"query": BASE64_STANDARD.encode(query.to_string())}});
    for filter in [
        json!({"query_string": {"query": "pictures.side:back"}}),
        json!({"query_string": {"query": "NOT _exists_:pictures.side", "lenient": true}}),
        json!({"multi_match": {"query": "back", "fields": ["pic*^2"]}}),
        json!({"script": {"script": "doc['pictures.side'].size() > 0"}}),
        wrapped(json!({"nested": {"path": "pictures", "query": {"match_all": {}}}})),
        wrapped(back),
    ] {
        refused(by(filter), 400, "illegal_argument_exception", "only the fields of the document");
    }
    assert_eq!(ids(&by(json!({"query_string": {"query": "chair"}})).ok()), ["1"]);
}

#[test]
fn a_hybrid_takes_no_match_that_scores_nothing_once_the_upgrade_is_finished() {
    let (mut server, client) = showroom(Server::start_at(ClusterVersion::V10));
    let words = json!({"bool": {"filter": {"match_all": {}}, "should": {"match": {"title": "couch"}}}});
    let query = json!({"hybrid": {"queries": [words, knn("look", 2, Value::Null)]}});
    assert_eq!(hits(&search(&client, query.clone())).len(), 7);
    server.upgrade();
    // The new rules begin with the next epoch.
    server.client().delete("/shop/_doc/rug").ok();
    assert_eq!(ids(&search(&server.client(), query)), ["0", "1"]);
}

#[test]
fn a_script_of_vectors_fails_only_for_a_document_that_the_other_clauses_let_through() {
    let (_server, client) = showroom(Server::start());
    let script = |source: &str| json!({"source": source, "params": {"to": [0, 0]}});
    let nearness = script("1 / (1 + l2Squared(params.to, doc['look']))");
    let scored = json!({"script_score": {"query": {"match_all": {}}, "script": nearness}});
    let sized =
        json!({"script_score": {"query": {"match_all": {}}, "script": script("doc['look'].size()"), "min_score": 1}});
    let phrase = json!({"match_phrase": {"title": "oak table"}});
    for (clause, guard, matches) in [
        ("must", phrase.clone(), 3),
        ("must", json!({"match": {"title": {"query": "tabel", "fuzziness": "AUTO"}}}), 3),
        ("must", nested("pictures", json!({"term": {"pictures.side": "back"}})), 6),
        ("must", sized, 6),
        ("filter", knn("look", 2, Value::Null), 2),
        ("must_not", json!({"script": {"script": "doc['kind'].value == 'rug'"}}), 6),
        ("should", phrase, 3),
    ] {
        let mut clauses = json!({"must": [{"bool": {"should": scored}}], "filter": [], "must_not": [], "should": []});
        clauses[clause].as_array_mut().unwrap().push(guard);
        clauses["minimum_should_match"] = usize::from(clause == "should").into();
        let answer = search(&client, json!({"bool": clauses}));
        assert_eq!((hits(&answer).len(), ids(&answer)[0]), (matches, "0"), "{clauses}");
    }
    let functions = json!([{"filter": {"term": {"kind": "rug"}}, "weight": 2}, {"script_score": {"script": nearness}}]);
    let first = json!({"function_score": {"functions": functions, "score_mode": "first"}});
    assert_eq!(ids(&search(&client, first))[..3], ["rug", "0", "1"]);
    let unguarded = json!({"bool": {"must": [scored, {"match_phrase": {"title": "wool rug"}}]}});
    client.post("/shop/_search", json!({"query": unguarded})).expect(400);
}

#[test]
fn a_thousand_vectors_are_compared_exactly_without_a_filter() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"properties": {"look": {"type": "knn_vector", "dimension": 384}}}})).ok();
    let value = |place: usize| (epochal_model::Filing::hash_of(&place.to_le_bytes()) % 19) as i64 - 9;
    let look = |n: usize| Vec::from_iter((384 * n..384 * (n + 1)).map(value));
    let lines = (0..1000).flat_map(|n| [json!({"index": {"_id": n}}), json!({"look": look(n)})]);
    assert_eq!(client.post_lines("/shop/_bulk?timeout=60s", lines).ok()["errors"], false);
    for query in (1000..1100).map(look) {
        let params = json!({"field": "look", "query_value": query, "space_type": "l2"});
        let script = json!({"lang": "knn", "source": "knn_score", "params": params});
        let [near, exact] = [
            json!({"knn": {"look": {"vector": query, "k": 10}}}),
            json!({"script_score": {"query": {"match_all": {}}, "script": script}}),
        ]
        .map(|query| {
            client.post("/shop/_search", json!({"query": query, "_source": false})).ok()["hits"]["hits"].take()
        });
        assert_eq!(near, exact);
    }
}
