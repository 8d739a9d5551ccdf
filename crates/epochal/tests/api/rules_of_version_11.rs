//! What searches and analyzers mean from cluster version 11 on, and what an older index keeps.

use super::*;
use epochal_compat::ClusterVersion;

fn found(client: &Client, index: &str, query: &Value) -> u64 {
    client.post(&format!("/{index}/_count"), json!({"query": query})).ok()["count"].as_u64().unwrap()
}

#[test]
fn dots_at_the_end_of_any_key_change_no_answer() {
    let server = Server::start();
    let client = server.client();
    let material = json!({"type": "text", "copy_to": "all", "store": true});
    let properties =
        json!({"spec.top.material": material, "spec.top.name": {"type": "completion"}, "all": {"type": "text"}});
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    let top = json!({"material": "solid oak", "name": "oak table"});
    let documents = [
        json!({"spec": {"top": top}}),
        json!({"spec.": {"top": top}}),
        json!({"spec..": {"top.": top}}),
        json!({"spec.top.": top}),
        json!({"spec.": [{"top.material.": "solid oak", "top.name": "oak table"}]}),
    ];
    for (id, document) in documents.iter().enumerate() {
        client.put(&format!("/shop/_doc/{id}"), document.clone()).ok();
    }
    for field in ["spec.top.material", "all"] {
        let typed = json!({"query": "solid o", "operator": "and"});
        for query in [json!({"match_phrase": {field: "solid oak"}}), json!({"match_bool_prefix": {field: typed}})] {
            let search = json!({"query": query, "track_total_hits": false, "highlight": {"fields": {field: {}}}});
            let answer = client.post("/shop/_search", search).ok();
            assert_eq!(hits(&answer).len(), documents.len(), "{query}");
            assert!(hits(&answer).iter().all(|hit| hit["highlight"][field].is_array()), "{answer}");
        }
    }
    let suggest = json!({"it": {"prefix": "oak", "completion": {"field": "spec.top.name", "size": 9}}});
    let answer = client.post("/shop/_search", json!({"suggest": suggest})).ok();
    assert_eq!(answer["suggest"]["it"][0]["options"].as_array().unwrap().len(), documents.len());
}

fn analyzed() -> Value {
    let of = |filters: &[&str]| json!({"tokenizer": "standard", "filter": filters});
    let analysis = json!({
        "filter": {
            "lines": {"type": "synonym_graph", "synonyms": ["sofa, couch\r\n\r\ntv, telly\n"]},
            "stems": {"type": "synonym", "synonyms": ["rug, rugs"]},
            "starts": {"type": "edge_ngram", "min_gram": 1, "max_gram": 10},
            "three": {"type": "limit", "max_token_count": 3},
        },
        "analyzer": {"lines": of(&["lines"]), "stems": of(&["porter_stem", "stems"]), "starts": of(&["starts"]), "three": of(&["three"])},
    });
    let fields = json!({
        "stems": {"type": "text", "analyzer": "standard", "search_analyzer": "stems"},
        "starts": {"type": "search_as_you_type", "analyzer": "starts", "search_analyzer": "standard"},
        "three": {"type": "search_as_you_type", "analyzer": "three"},
    });
    let title = json!({"type": "text", "analyzer": "standard", "search_analyzer": "lines", "fields": fields});
    json!({"settings": {"analysis": analysis}, "mappings": {"properties": {"title": title}}})
}

#[test]
fn only_a_new_index_has_the_new_rules_of_analysis() {
    let mut server = Server::start_at(ClusterVersion::V10);
    let fill = |client: &Client, index: &str| {
        client.put(&format!("/{index}"), analyzed()).ok();
        client.put(&format!("/{index}/_doc/1"), json!({"title": "big oak tablet sofa rugby"})).ok();
    };
    fill(&server.client(), "old");
    server.upgrade();
    let client = server.client();
    fill(&client, "new");
    for (query, old_and_new) in [
        (json!({"match": {"title": "couch"}}), [0, 1]),
        (json!({"match_bool_prefix": {"title.stems": "rug"}}), [1, 0]),
        (json!({"match": {"title.starts._2gram": "oak tablet"}}), [0, 1]),
        (json!({"match_bool_prefix": {"title.three._2gram": {"query": "big oak table s", "operator": "and"}}}), [0, 1]),
    ] {
        assert_eq!(["old", "new"].map(|index| found(&client, index, &query)), old_and_new, "{query}");
    }
}

#[test]
fn an_index_without_analyzers_gets_the_new_rules_with_its_first() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({})).ok();
    client.put("/shop/_settings", analyzed()["settings"].take()).ok();
    let answer = client.post("/shop/_analyze", json!({"analyzer": "lines", "text": "telly"})).ok();
    assert_eq!(Vec::from_iter(answer["tokens"].as_array().unwrap().iter().map(|it| &it["token"])), ["tv", "telly"]);
}

#[test]
fn a_document_has_every_shingle_of_its_synonyms() {
    let server = Server::start();
    let client = server.client();
    let rule = |stem: &str| Vec::from_iter((0..30).map(|it| format!("{stem}{it}"))).join(", ");
    let analysis = json!({
        "filter": {"same": {"type": "synonym", "synonyms": [rule("a"), rule("b"), rule("c")]}},
        "analyzer": {"own": {"tokenizer": "standard", "filter": ["same"]}},
    });
    let properties = json!({"box": {"type": "search_as_you_type", "analyzer": "own", "search_analyzer": "standard"}});
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})).ok();
    client.put("/shop/_doc/1?timeout=30s", json!({"box": "a0 b0 c0"})).ok();
    assert_eq!(found(&client, "shop", &json!({"match": {"box._3gram": "a29 b28 c27"}})), 1);
}

#[test]
fn a_phrase_of_shingles_finds_its_text_or_is_refused_however_many_its_readings() {
    let server = Server::start();
    let client = server.client();
    let analysis = json!({
        "filter": {"same": {"type": "synonym_graph", "synonyms": ["ny, new york, big apple city"]}},
        "analyzer": {"own": {"tokenizer": "standard", "filter": ["same"]}},
    });
    let properties = json!({"box": {"type": "search_as_you_type", "analyzer": "standard", "search_analyzer": "own"}});
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})).ok();
    for (repeats, slop) in (1..=8).flat_map(|repeats| [(repeats, 0), (repeats, 1)]) {
        let text = format!("{}oak tv", "new york ".repeat(repeats));
        client.put("/shop/_doc/1", json!({"box": text})).ok();
        for kind in ["match_phrase", "match_phrase_prefix"] {
            let query = json!({kind: {"box._3gram": {"query": text, "slop": slop}}});
            let reply = client.post("/shop/_count", json!({"query": query}));
            assert!(reply.json["count"] == 1 || reply.status == 400 && repeats > 2, "{query}: {}", reply.json);
        }
    }
}

#[test]
fn a_pattern_of_fields_has_the_indexed_prefixes_of_short_and_long_texts() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"properties": {"title": {"type": "text", "index_prefixes": {}}}}})).ok();
    client.put("/shop/_doc/short", json!({"title": "walnut tablet"})).ok();
    client.put("/shop/_doc/long", json!({"title": "walnut tablet".to_owned() + &" for sale".repeat(200)})).ok();
    for (text, count) in
        [("tab", 2), ("\"wal tab\"", 2), ("\"tab wal\"", 0), ("tabz~1", 2), ("title._index_prefix:sa", 1)]
    {
        assert_eq!(found(&client, "shop", &json!({"query_string": {"query": text}})), count, "{text}");
    }
}

/// The scores are OpenSearch 3.9's. "tv sofa" has both "set" and "settee" after "television".
#[test]
fn an_unfinished_synonym_counts_once_for_all_of_its_completions_at_one_position() {
    let server = Server::start();
    let client = server.client();
    let rules = ["tv, television set", "sofa, settee"];
    let of = |filter| json!({"tokenizer": "standard", "filter": [filter]});
    let analysis = json!({
        "filter": {"flat": {"type": "synonym", "synonyms": rules}, "graph": {"type": "synonym_graph", "synonyms": rules}},
        "analyzer": {"flat": of("flat"), "graph": of("graph")},
    });
    let text = json!({"type": "text", "analyzer": "flat", "search_analyzer": "graph"});
    let mut phrased = text.clone();
    phrased["index_phrases"] = true.into();
    let mut search_box = text.clone();
    search_box["type"] = "search_as_you_type".into();
    let part = json!({"type": "nested", "properties": {"text": text, "box": search_box}});
    let fields = json!({"plain": text, "phrased": phrased, "box": search_box, "part": part});
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": fields}})).ok();
    let long = "tv sofa".to_owned() + &" oak".repeat(100);
    for (id, it) in
        ["tv sofa", "tv oak", "television settee oak", "tv sofa oak tv sofa", "oak", &long].iter().enumerate()
    {
        let source = json!({"plain": it, "phrased": it, "box": it, "part": {"text": it, "box": it}});
        client.put(&format!("/shop/_doc/{id}"), source).ok();
    }
    let typed = |field: &str| json!({"match_phrase_prefix": {field: "tv"}});
    for query in [typed("plain"), typed("phrased"), json!({"nested": {"path": "part", "query": typed("part.text")}})] {
        let answer = client.post("/shop/_search", json!({"query": query})).ok();
        let scores = Vec::from_iter(hits(&answer).iter().map(|hit| format!("{:.3}", hit["_score"].as_f64().unwrap())));
        assert_eq!(scores, ["1.390", "1.315", "1.315", "1.100", "0.498"], "{query}");
    }
    // In a search box, "tv" counts once for each shingle that it begins.
    for query in [typed("box"), json!({"nested": {"path": "part", "query": typed("part.box")}})] {
        let answer = client.post("/shop/_search", json!({"query": query})).ok();
        let scores = Vec::from_iter(hits(&answer).iter().map(|hit| hit["_score"].as_f64().unwrap()));
        let are_near = scores.iter().zip([0.869, 0.843, 0.8195, 0.649, 0.446]).all(|(a, b)| (a - b).abs() < 0.001);
        assert!(scores.len() == 5 && are_near, "{query}: {scores:?}");
    }
}

/// The milliseconds and the texts are OpenSearch 3.9's.
#[test]
fn only_a_new_field_takes_years_with_signs_and_offsets_with_seconds() {
    let cases = [
        ("uuuu-MM-dd", "-0044-03-15", -63_549_360_000_000, "-0044-03-15"),
        ("uuuu-MM-dd", "+10000-02-29", 253_407_398_400_000, "+10000-02-29"),
        ("uuuu-MM-dd", "+999999999-12-31", i64::MAX, "+292278994-08-17"),
        ("uuuuMMdd", "+100000101", 253_402_300_800_000, "+100000101"),
        ("u-MM-dd", "10000-01-01", 253_402_300_800_000, "10000-01-01"),
        ("date", "-44-3-15", -63_549_360_000_000, "-0044-03-15"),
        ("strict_date_optional_time", "+10000-01-01", 253_402_300_800_000, "+10000-01-01T00:00:00.000Z"),
        ("strict_date_optional_time", "1880-01-01T00:00:00+00:53:28", -2_840_144_008_000, "1879-12-31T23:06:32.000Z"),
        ("uuuu-MM-dd HH:mm:ssZZZZZ", "1880-01-01 00:00:00-00:53:28", -2_840_137_592_000, "1880-01-01 00:53:28Z"),
    ];
    let field = |(at, case): (usize, &(&str, _, _, _))| (format!("f{at}"), json!({"type": "date", "format": case.0}));
    let mappings = json!({"properties": Value::from_iter(cases.iter().enumerate().map(field))});
    let mut server = Server::start_at(ClusterVersion::V10);
    server.client().put("/old", json!({"mappings": mappings})).ok();
    server.upgrade();
    let client = server.client();
    client.put("/old/_mapping", mappings.clone()).ok();
    client.put("/new", json!({"mappings": mappings})).ok();
    for (at, (_, given, millis, shown)) in cases.into_iter().enumerate() {
        let field = format!("f{at}");
        client.put("/old/_doc/1", json!({&field: given})).expect(400);
        client.put("/new/_doc/1", json!({&field: given})).ok();
        let search = json!({"query": {"range": {&field: {"gte": given}}}, "aggs": {"it": {"terms": {"field": field}}}});
        let buckets = client.post("/new/_search", search).ok()["aggregations"]["it"]["buckets"].take();
        assert_eq!(buckets, json!([{"key": millis, "key_as_string": shown, "doc_count": 1}]));
    }
    for wrong in ["-044-03-15", "10000-01-01", "+2024-01-01", "-0000-01-01", "+10100-02-29", "+9999999999-01-01"] {
        client.put("/new/_doc/1", json!({"f0": wrong})).expect(400);
    }
}

#[test]
fn a_document_that_is_too_large_gets_its_400_though_it_has_a_new_field() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"properties": {"known": {"type": "text", "index": false}}}})).ok();
    client.put("/shop/_doc/1?timeout=1m", json!({"known": "x".repeat(9 << 20)})).ok();
    client.put("/shop/_doc/2?timeout=1m", json!({"new": "x".repeat(17 << 20)})).expect(400);
    client.post("/shop/_update/1?timeout=1m", json!({"doc": {"new": "x".repeat(9 << 20)}})).expect(400);
}
