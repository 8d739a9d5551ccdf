//! Searches whose text can be read in several ways, through synonyms or the parts of its words.

use super::analysis::found;
use super::*;

/// An index whose documents have these titles, and are numbered from 1.
fn shop_of(kept: &[&str], asked: &[&str], titles: &[&str]) -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    let analysis = json!({
        "filter": {
            "parts": {"type": "word_delimiter_graph", "preserve_original": true, "catenate_all": true},
            "long": {"type": "length", "min": 2},
            "same": {"type": "synonym_graph", "synonyms": ["nightstand, bedside table", "retinol, vitamin a"]},
        },
        "analyzer": {
            "kept": {"tokenizer": "whitespace", "filter": kept},
            "asked": {"tokenizer": "whitespace", "filter": asked},
        },
    });
    let title = json!({"type": "text", "analyzer": "kept", "search_analyzer": "asked"});
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": {"title": title}}})).ok();
    for (title, id) in titles.iter().zip(1..) {
        client.put(&format!("/shop/_doc/{id}"), json!({"title": title})).ok();
    }
    (server, client)
}

#[test]
fn an_article_number_does_not_find_its_sibling_though_a_filter_drops_the_part_in_which_they_differ() {
    let titles = ["oak 704-25-3 door", "oak 704-25-4 door", "oak 3-811-90 door", "oak 4-811-90 door"];
    let (_server, client) = shop_of(&["parts", "flatten_graph", "long"], &["parts", "long"], &titles);
    for (title, id) in titles.iter().zip(["1", "2", "3", "4"]) {
        for text in [&title[..12], &title[4..12]] {
            assert_eq!(found(&client, json!({"match": {"title": {"query": text, "operator": "and"}}})), id, "{text}");
        }
        for text in [title, &title[4..], &title[..12], &title[4..12]] {
            assert_eq!(found(&client, json!({"match_phrase": {"title": text}})), id, "{text}");
        }
    }
}

#[test]
fn synonyms_of_several_words_are_one_clause_to_minimum_should_match() {
    let (_server, client) = shop_of(&[], &["same"], &["pine bedside table", "pine nightstand", "pine dining table"]);
    for text in ["bedside table", "nightstand", "pine bedside table"] {
        for kind in ["query_string", "multi_match"] {
            for field in ["title", "title^2"] {
                let query = json!({kind: {"query": text, "fields": [field], "minimum_should_match": "100%"}});
                assert_eq!(found(&client, query.clone()), "1 2", "{query}");
            }
        }
    }
}

#[test]
fn a_synonym_does_not_count_without_its_last_word() {
    let (_server, client) = shop_of(&["stop"], &["same", "stop"], &["retinol", "vitamin c"]);
    assert_eq!(found(&client, json!({"match": {"title": "retinol"}})), "1");
}

/// The counts are OpenSearch's.
#[test]
fn the_filter_synonym_lets_one_word_stand_for_all_that_it_is_equivalent_to() {
    let server = Server::start();
    let client = server.client();
    for (index, rule, expected) in
        [("same", "ny, new york", [2, 2, 2]), ("replaced", "new york => ny, new york", [3, 1, 1])]
    {
        let analysis = json!({
            "filter": {"same": {"type": "synonym", "synonyms": [rule]}},
            "analyzer": {"asking": {"tokenizer": "standard", "filter": ["same"]}},
        });
        let title = json!({"type": "text", "analyzer": "standard", "search_analyzer": "asking"});
        let definition = json!({"settings": {"analysis": analysis}, "mappings": {"properties": {"title": title}}});
        client.put(&format!("/{index}"), definition).ok();
        for title in ["ny poster", "new york poster", "york poster"] {
            client.post(&format!("/{index}/_doc"), json!({"title": title})).ok();
        }
        let counts = [
            json!({"match": {"title": "new york"}}),
            json!({"match": {"title": {"query": "new york", "operator": "and"}}}),
            json!({"match_phrase": {"title": "new york poster"}}),
        ]
        .map(|query| client.post(&format!("/{index}/_count"), json!({"query": query})).ok()["count"].take());
        assert_eq!(counts, expected, "{rule}");
    }
}
