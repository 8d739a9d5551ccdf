//! Where OpenSearch indexes the prefixes of a text, a search finds all their words. The expected hits are its own.

use super::*;
use epochal_compat::ClusterVersion;

/// More words begin with `c` and with `cu` than a prefix of an ordinary text stands for, and they come first.
fn load(client: &Client, title: Value) {
    client.put("/shop", json!({"mappings": {"properties": {"title": title}}})).ok();
    let others = (10..80).map(|number| format!("pine cu{number}"));
    let titles = ["oak crate", "oak cupboard", "big old red oak cupboard", "cupboard of oak", "oaken cup"];
    let titles = titles.map(String::from).into_iter().chain(others);
    let lines = titles.flat_map(|title| [json!({"index": {"_id": title}}), json!({"title": title})]);
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
}

fn count_of(client: &Client, query: Value) -> u64 {
    let answer = client.post("/shop/_search", json!({"query": query, "size": 100})).ok();
    assert_eq!(answer["hits"]["total"]["value"], hits(&answer).len());
    hits(&answer).len() as u64
}

#[test]
fn a_search_box_finds_every_word_that_a_prefix_begins() {
    let server = Server::start();
    let client = server.client();
    load(&client, json!({"type": "search_as_you_type"}));
    for (query, expected) in [
        (json!({"match_phrase_prefix": {"title": "oak c"}}), 3),
        (json!({"match_phrase_prefix": {"title": {"query": "pine c", "max_expansions": 2}}}), 70),
        (json!({"match_phrase_prefix": {"title": "big old red oak c"}}), 1),
        (json!({"match_phrase_prefix": {"title._2gram": "pine c"}}), 70),
        (json!({"multi_match": {"query": "oak c", "type": "phrase_prefix", "fields": ["title"]}}), 3),
        (json!({"match_phrase_prefix": {"title": {"query": "oak cu", "slop": 1}}}), 0),
        (json!({"match_phrase_prefix": {"title": "cu"}}), 50),
        (json!({"prefix": {"title": "oak c"}}), 3),
        (json!({"prefix": {"title": "red oak c"}}), 1),
        (json!({"prefix": {"title": "old red oak c"}}), 0),
        (json!({"prefix": {"title": "oak "}}), 4),
        (json!({"prefix": {"title._3gram": "cra"}}), 1),
        (json!({"query_string": {"query": "title:oak\\ c*"}}), 3),
    ] {
        assert_eq!(count_of(&client, query.clone()), expected, "{query}");
    }
}

#[test]
fn index_prefixes_lifts_the_limit_on_the_last_word_of_a_phrase() {
    let mut server = Server::start_at(ClusterVersion::V9);
    let title = json!({"type": "text", "index_prefixes": {}});
    load(&server.client(), json!({"type": "text"}));
    let mapped = |client: &Client| client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"]["title"].take();
    assert_eq!(mapped(&server.client()), json!({"type": "text"}));

    server.upgrade();
    let client = server.client();
    client.put("/shop/_mapping", json!({"properties": {"title": title}})).ok();
    assert_eq!(mapped(&client)["index_prefixes"], json!({"min_chars": 2, "max_chars": 5}));
    for (text, expected) in [("oak cu", 2), ("cu", 74), ("oak c", 1)] {
        assert_eq!(count_of(&client, json!({"match_phrase_prefix": {"title": text}})), expected, "{text}");
    }
    let all = json!({"query": {"match_all": {}}});
    assert_eq!(client.post("/shop/_delete_by_query", all).ok()["deleted"], 75);
    assert_eq!(count_of(&client, json!({"match_phrase_prefix": {"title": "cu"}})), 0);
}

#[test]
fn a_prefix_stands_for_as_many_words_as_max_expansions_says() {
    let server = Server::start();
    let client = server.client();
    let lines = (0..1200).flat_map(|n| [json!({"index": {}}), json!({"title": format!("sku a{n}")})]);
    assert_eq!(client.post_lines("/shop/_bulk?timeout=60s", lines).ok()["errors"], false);
    for text in ["sku a", "a"] {
        for most in [1100, u64::MAX] {
            let query = json!({"match_phrase_prefix": {"title": {"query": text, "max_expansions": most}}});
            assert_eq!(client.post("/shop/_count?timeout=60s", json!({"query": query})).ok()["count"], most.min(1200));
        }
    }
}

#[test]
fn a_new_index_has_its_index_prefixes_as_terms_that_change_no_answer_of_its_text() {
    let server = Server::start();
    let client = server.client();
    let mapping = |title: Value| json!({"properties": {"title": title, "name": {"type": "text", "copy_to": "title"}}});
    let indexed = mapping(json!({"type": "text", "index_prefixes": {"min_chars": 2, "max_chars": 4}}));
    let titles = ["oak crate", "Oak Cupboard", "oaken cup", "çüpé of oak", "c", ""];
    for (index, mappings) in [("plain", mapping(json!({"type": "text"}))), ("indexed", indexed.clone())] {
        client.put(&format!("/{index}"), json!({"mappings": mappings})).ok();
        let documents = titles.map(|it| json!({"title": it})).into_iter().chain([json!({"name": "oak cupola"})]);
        let lines = documents.zip(0..).flat_map(|(document, id)| [json!({"index": {"_id": id.to_string()}}), document]);
        assert_eq!(client.post_lines(&format!("/{index}/_bulk"), lines).ok()["errors"], false);
        client.put(&format!("/{index}/_doc/0"), json!({"title": ["elm", "oak cube"]})).ok();
    }
    let search = |index: &str, query: &Value| {
        let highlight = json!({"fields": {"*": {"no_match_size": 9}}});
        let body = json!({"query": query, "highlight": highlight, "fields": ["*"], "profile": true});
        let mut answer = client.post(&format!("/{index}/_search"), body).ok();
        let shown = |hit: &Value| ["_id", "_score", "highlight", "fields"].map(|key| hit[key].clone());
        (Vec::from_iter(hits(&answer).iter().map(shown)), answer["profile"]["plans"].take().to_string())
    };
    for text in ["c", "cu", "cr", "cup", "cupb", "cupbo", "çü", "çüpé", "oak c", "oak cu", "oak cupo", "oak cupol"]
    {
        for query in [
            json!({"match_bool_prefix": {"title": {"query": text, "operator": "and"}}}),
            // A pattern of fields would have the prefixes too.
            json!({"multi_match": {"query": text, "type": "bool_prefix", "fields": ["title", "name"]}}),
            json!({"multi_match": {"query": text, "fields": ["title", "name"]}}),
            json!({"bool": {"must_not": {"prefix": {"title": text}}}}),
            json!({"more_like_this": {"like": text, "min_term_freq": 1, "min_doc_freq": 1}}),
        ] {
            assert_eq!(search("indexed", &query).0, search("plain", &query).0, "{query}");
        }
    }
    let (found, plans) = search("indexed", &json!({"prefix": {"title": "cup"}}));
    assert!(found.len() == 3 && plans.contains("drive title._index_prefix:cup"), "{found:?} {plans}");
    assert!(!client.get("/indexed/_field_caps?fields=*").ok().to_string().contains("_index_prefix"));

    // A text keeps the terms that it was made with, or its lack of them, whatever becomes of its option.
    let prefixes = ["c", "cu", "cup", "cupb", "cupbo"].map(|it| json!({"prefix": {"title": it}}));
    let before = prefixes.each_ref().map(|query| search("plain", query).0);
    for option in [json!({"min_chars": 2, "max_chars": 4}), json!({"min_chars": 1}), Value::Null, json!({})] {
        for index in ["plain", "indexed"] {
            client.put(&format!("/{index}/_mapping"), mapping(json!({"type": "text", "index_prefixes": option}))).ok();
            assert_eq!(prefixes.each_ref().map(|query| search(index, query).0), before, "{index} with {option}");
        }
        assert!(!search("plain", &prefixes[2]).1.contains("_index_prefix"));
    }
    client.post("/indexed/_delete_by_query", json!({"query": {"match_all": {}}})).ok();
    assert_eq!(search("indexed", &json!({"prefix": {"title": "cu"}})).0.len(), 0);
}
