//! What the search page of a shop asks for. `testing/differential` compares the details with OpenSearch.

use super::*;

fn furniture() -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    let analysis = json!({
        "filter": {
            "same": {"type": "synonym_graph", "synonyms": ["sofa, couch", "daybed, chaise longue"]},
            "noise": {"type": "stop", "stopwords": ["the"]},
        },
        "analyzer": {
            "kept": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding"]},
            "asked": {"tokenizer": "standard", "filter": ["lowercase", "asciifolding", "same", "noise"]},
        },
    });
    let properties = json!({
        "title": {"type": "text", "analyzer": "kept", "search_analyzer": "asked"},
        "about": {"type": "text", "analyzer": "english"},
        "price": {"type": "integer"},
        "new": {"type": "boolean"},
    });
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})).ok();
    assert_eq!(client.get("/shop/_settings").ok()["shop"]["settings"]["index"]["analysis"], analysis);
    for (id, (title, about, price)) in (1..).zip([
        ("Oak café table", "Seats four. The joiner's finest work.", 120),
        ("Table of oak", "For seating a sofa's worth of guests", 80),
        ("Velvet couch", "Goes with tables", 400),
        ("Chaise longue", "Longue chaise", 250),
    ]) {
        let listing = json!({"title": title, "about": about, "price": price, "new": id == 1});
        client.put(&format!("/shop/_doc/{id}"), listing).ok();
    }
    (server, client)
}

fn search(client: &Client, body: Value) -> Value {
    client.post("/shop/_search", body).ok()
}

#[test]
fn words_are_found_however_they_are_inflected_accented_spelled_or_cut_short() {
    let (_server, client) = furniture();
    let by_price = json!({"query": {"match": {"title": "oak couch"}}, "field_value_factor": {"field": "price"}});
    for (query, expected) in [
        (json!({"match": {"about": "joiners"}}), "1"),
        (json!({"match": {"title": "CAFE"}}), "1"),
        (json!({"match": {"title": "sofa"}}), "3"),
        (json!({"match": {"title": "the sofa"}}), "3"),
        (json!({"match": {"title": {"query": "sofa", "minimum_should_match": 2}}}), "3"),
        (json!({"match": {"title": {"query": "the sofa", "minimum_should_match": 2}}}), ""),
        (json!({"match": {"title": "daybed"}}), "4"),
        (json!({"match": {"title": {"query": "velevt", "fuzziness": "AUTO"}}}), "3"),
        (json!({"fuzzy": {"title": {"value": "", "fuzziness": 2}}}), ""),
        (json!({"match_phrase": {"title": "of oak"}}), "2"),
        (json!({"match_phrase": {"title": "oak of"}}), ""),
        (json!({"match_phrase": {"about": "worth a guest"}}), "2"),
        (json!({"prefix": {"title": "vel"}}), "3"),
        (json!({"match_bool_prefix": {"title": {"query": "oak ca", "operator": "and"}}}), "1"),
        (json!({"multi_match": {"query": "sofa", "fields": ["title^9", "about"]}}), "3 2"),
        (json!({"multi_match": {"query": "sofa", "fields": ["title", "about^9"]}}), "2 3"),
        (json!({"function_score": by_price}), "3 1 2"),
    ] {
        assert_eq!(ids(&search(&client, json!({"query": query}))).join(" "), expected, "{query}");
    }
}

#[test]
fn a_boolean_scores_by_its_rarity() {
    let (_server, client) = furniture();
    let score = search(&client, json!({"query": {"term": {"new": true}}}))["hits"]["max_score"].as_f64().unwrap();
    assert!((score - (1.0f64 + 3.5 / 1.5).ln() / 2.2).abs() < 1e-6, "{score}");
}

#[test]
fn a_post_filter_narrows_the_hits_and_not_the_aggregations() {
    let (_server, client) = furniture();
    let aggs = json!({
        "bands": {"range": {"field": "price", "ranges": [{"to": 120}, {"from": 120}]}},
        "steps": {"histogram": {"field": "price", "interval": 130}},
        "all": {"stats": {"field": "price"}},
        "dearest": {"max": {"field": "price"}},
    });
    let answer = search(&client, json!({"post_filter": {"range": {"price": {"lt": 100}}}, "aggs": aggs}));
    assert_eq!((ids(&answer), &answer["hits"]["total"]["value"]), (vec!["2"], &json!(1)));
    let steps =
        [(0.0, 2), (130.0, 1), (260.0, 0), (390.0, 1)].map(|(key, count)| json!({"key": key, "doc_count": count}));
    let expected = json!({
        "bands": {"buckets": [
            {"key": "*-120.0", "to": 120.0, "doc_count": 1}, {"key": "120.0-*", "from": 120.0, "doc_count": 3}]},
        "steps": {"buckets": steps},
        "all": {"count": 4, "min": 80.0, "max": 400.0, "avg": 212.5, "sum": 850.0},
        "dearest": {"value": 400.0},
    });
    assert_eq!(answer["aggregations"], expected);
}

#[test]
fn a_highlight_marks_what_matched_even_without_the_source() {
    let (_server, client) = furniture();
    let query = json!({"bool": {"must": [{"match": {"about": "joiners"}}, {"match_phrase": {"title": "cafe table"}}]}});
    let highlight = json!({"fields": {"title": {}, "about": {"fragment_size": 30}}});
    let answer = search(&client, json!({"query": query, "highlight": highlight, "_source": false}));
    let expected =
        json!({"title": ["Oak <em>café</em> <em>table</em>"], "about": ["The <em>joiner's</em> finest work."]});
    assert_eq!(hits(&answer)[0]["highlight"], expected);
}

#[test]
fn a_clause_that_asks_for_more_words_than_it_has_finds_nothing_but_is_highlighted() {
    let (_server, client) = furniture();
    let too_many = json!({"bool": {"should": {"match": {"title": "couch"}}, "minimum_should_match": 2}});
    assert!(hits(&search(&client, json!({"query": too_many}))).is_empty());
    let query = json!({"bool": {"should": [{"match": {"title": "velvet"}}, too_many]}});
    let answer = search(&client, json!({"query": query, "highlight": {"fields": {"title": {}}}}));
    assert_eq!(hits(&answer)[0]["highlight"], json!({"title": ["<em>Velvet</em> <em>couch</em>"]}));
}

#[test]
fn a_phrase_under_a_point_in_time_is_checked_against_the_documents_of_then() {
    let (_server, client) = furniture();
    let pit = client.send("POST", "/shop/_search/point_in_time?keep_alive=1m", "").ok()["pit_id"].take();
    client.post("/shop/_update/2", json!({"doc": {"title": "Oak of table"}})).ok();
    let query = json!({"match_phrase": {"title": "table of oak"}});
    assert_eq!(ids(&client.post("/_search", json!({"query": query, "pit": {"id": pit}})).ok()), ["2"]);
    assert!(ids(&search(&client, json!({"query": query}))).is_empty());
}

#[test]
fn a_profile_shows_the_shards_of_the_words_and_what_was_read() {
    let (_server, client) = furniture();
    let profile = |query| search(&client, json!({"query": query, "profile": true}))["profile"].take();
    let word = profile(json!({"match": {"title": "oak"}}));
    assert_eq!((&word["shards_touched"], &word["steps"], &word["postings_moved"]), (&json!(1), &json!(1), &json!(0)));
    assert_eq!(word["round_trips"], 2);
    let metrics = client.get("/metrics").text;
    assert!(metrics.contains("epochal_search_round_trips_bucket{le=\"2\"} 1\n"), "{metrics}");
    assert!(["working", "fetch"].iter().all(|phase| word["time_in_micros"][phase].as_u64() > Some(0)), "{word}");
    let phrase = profile(json!({"match_phrase": {"title": "oak table"}}));
    assert_eq!((phrase["shards"].as_array().unwrap().len(), &phrase["documents_checked"]), (2, &json!(2)));
    assert_eq!(profile(json!({"match_all": {}}))["shards_touched"], 240);
}

#[test]
fn a_phrase_reads_only_the_documents_that_are_too_short_to_have_positions() {
    let server = Server::start();
    let client = server.client();
    let text = |options: Value| json!({"properties": {"title": options}});
    client.put("/phrases", json!({"mappings": text(json!({"type": "text"}))})).ok();
    let search = |slop: u32| {
        let query = json!({"match_phrase": {"title": {"query": "oak table", "slop": slop}}});
        let answer = client.post("/phrases/_search", json!({"query": query, "profile": true})).ok();
        json!([answer["hits"]["total"]["value"], answer["profile"]["documents_checked"]])
    };
    let long = "and so on ".repeat(11);
    client.put("/phrases/_doc/in-a-row", json!({"title": format!("{long} oak table")})).ok();
    client.put("/phrases/_doc/apart", json!({"title": format!("oak dining table {long}")})).ok();
    client.put("/phrases/_doc/in-two-values", json!({"title": [format!("{long} oak"), "table"]})).ok();
    assert_eq!([search(0), search(1000)], [json!([1, 0]), json!([2, 0])]);
    client.post("/phrases/_update/in-a-row", json!({"doc": {"price": 7}})).ok();
    assert_eq!(search(0), json!([1, 0]));

    client.put("/phrases/_doc/short", json!({"title": "oak table"})).ok();
    assert_eq!(search(0), json!([2, 1]));
    let with_phrases = text(json!({"type": "text", "index_phrases": true}));
    client.put("/phrases/_mapping", with_phrases).ok();
    assert_eq!(
        client.get("/phrases/_mapping").ok()["phrases"]["mappings"]["properties"]["title"]["index_phrases"],
        true
    );
    client.put("/phrases/_doc/short", json!({"title": "an oak table"})).ok();
    assert_eq!(search(0), json!([2, 0]));
}
