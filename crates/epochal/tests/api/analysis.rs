//! Analyzers and normalizers at work in writes, searches and highlights. Their tokens are tested in `epochal-source`.

use super::*;

fn catalogue() -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    let analysis = json!({
        "char_filter": {"and": {"type": "mapping", "mappings": ["& => and"]}},
        "tokenizer": {"threes": {"type": "ngram", "min_gram": 3, "max_gram": 3}},
        "filter": {
            "starts": {"type": "edge_ngram", "min_gram": 1, "max_gram": 20},
            "parts": {"type": "word_delimiter_graph", "catenate_all": true},
        },
        "analyzer": {
            "typed": {"char_filter": ["html_strip", "and"], "tokenizer": "standard", "filter": ["lowercase", "starts"]},
            "model": {"tokenizer": "whitespace", "filter": ["parts", "lowercase"]},
            "inside": {"tokenizer": "threes", "filter": "lowercase"},
        },
        "normalizer": {"plain": {"filter": ["lowercase", "asciifolding"]}},
    });
    let properties = json!({
        "title": {"type": "text", "analyzer": "typed", "search_analyzer": "standard"},
        "code": {"type": "text", "analyzer": "inside"},
        "model": {"type": "text", "analyzer": "model"},
        "german": {"type": "text", "analyzer": "german"},
        "brand": {"type": "keyword", "normalizer": "plain"},
    });
    let settings = json!({"analysis": analysis, "max_ngram_diff": 19});
    client.put("/shop", json!({"settings": settings, "mappings": {"properties": properties}})).ok();
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"], properties);
    let first = json!({"title": "<p>Chair &amp; chaise</p>", "code": "AB-1234", "german": "Stühle", "brand": "Škoda"});
    client.put("/shop/_doc/1", first).ok();
    client.put("/shop/_doc/2", json!({"title": "Chaise, chair", "code": "234-123", "brand": "SKODA"})).ok();
    (server, client)
}

#[track_caller]
pub fn found(client: &Client, query: Value) -> String {
    let answer = client.post("/shop/_search", json!({"query": query})).ok();
    let mut found = ids(&answer);
    found.sort_unstable();
    found.join(" ")
}

#[test]
fn n_grams_find_parts_of_words_until_an_edit_removes_them() {
    let (_server, client) = catalogue();
    assert_eq!(found(&client, json!({"match": {"title": "CHA"}})), "1 2");
    assert_eq!(found(&client, json!({"match": {"title": "p amp"}})), "");
    assert_eq!(found(&client, json!({"match": {"german": "stuhl"}})), "1");
    assert_eq!(found(&client, json!({"match": {"code": {"query": "1234", "operator": "and"}}})), "1 2");
    assert_eq!(found(&client, json!({"match_phrase": {"code": "1234"}})), "1");
    // Each position has several of these words.
    assert_eq!(found(&client, json!({"match_phrase": {"title": "chais ch"}})), "2");
    assert_eq!(found(&client, json!({"match_phrase": {"title": "chai an c"}})), "1");

    client.post("/shop/_update/2", json!({"doc": {"title": "Table"}})).ok();
    assert_eq!(found(&client, json!({"match": {"title": "cha"}})), "1");
    assert_eq!(found(&client, json!({"match": {"title": "ta"}})), "2");
}

#[test]
fn a_word_is_found_by_its_parts_in_a_row_or_joined() {
    let (_server, client) = catalogue();
    for (id, model) in [(3, "Wi-Fi box"), (4, "wifi box"), (5, "wi fi box"), (6, "fi wi box")] {
        client.put(&format!("/shop/_doc/{id}"), json!({"model": model})).ok();
    }
    assert_eq!(found(&client, json!({"match": {"model": "wifi"}})), "3 4");
    assert_eq!(found(&client, json!({"match": {"model": "WiFi"}})), "3 4 5");
    assert_eq!(found(&client, json!({"match_phrase": {"model": "wi-fi box"}})), "3 4 5");
}

#[test]
fn highlights_join_overlapping_words_and_keep_the_markup() {
    let (_server, client) = catalogue();
    let highlight = |query: Value| {
        let query = json!({"bool": {"must": query, "filter": {"ids": {"values": ["1"]}}}});
        let answer = client.post("/shop/_search", json!({"query": query, "highlight": {"fields": {"*": {}}}})).ok();
        hits(&answer)[0]["highlight"].clone()
    };
    assert_eq!(highlight(json!({"match": {"code": "1234"}})), json!({"code": ["AB-<em>1234</em>"]}));
    let title = "<p><em>Chair</em> <em>&amp;</em> chaise</p>";
    assert_eq!(highlight(json!({"match_phrase": {"title": "ch and"}})), json!({"title": [title]}));
    assert_eq!(highlight(json!({"term": {"brand": "skoda"}})), json!({"brand": ["<em>skoda</em>"]}));
}

#[test]
fn a_normalizer_applies_to_values_queries_and_buckets() {
    let (_server, client) = catalogue();
    for query in [
        json!({"term": {"brand": "Skodá"}}),
        json!({"terms": {"brand": ["Skodá", "SKODA"]}}),
        json!({"match": {"brand": "Skodá"}}),
        json!({"prefix": {"brand": "ŠK"}}),
        json!({"fuzzy": {"brand": "ŠKODO"}}),
        json!({"range": {"brand": {"gte": "S", "lt": "T"}}}),
    ] {
        assert_eq!(found(&client, query.clone()), "1 2", "{query}");
    }
    let answer = client.post("/shop/_search", json!({"aggs": {"brands": {"terms": {"field": "brand"}}}})).ok();
    assert_eq!(answer["aggregations"]["brands"]["buckets"], json!([{"key": "skoda", "doc_count": 2}]));
}

#[test]
fn analyze_shows_what_an_index_would_do() {
    let (_server, client) = catalogue();
    let words = |path: &str, request: Value| {
        let answer = client.post(path, request).ok();
        Value::from_iter(answer["tokens"].as_array().unwrap().iter().map(|token| token["token"].clone()))
    };
    assert_eq!(words("/_analyze", json!({"text": "Oak chairs"})), json!(["oak", "chairs"]));
    assert_eq!(words("/shop/_analyze", json!({"field": "title", "text": "Oak"})), json!(["o", "oa", "oak"]));
    assert_eq!(words("/shop/_analyze", json!({"field": "brand", "text": "É b"})), json!(["e b"]));
    assert_eq!(words("/shop/_analyze", json!({"tokenizer": "threes", "text": "Teak"})), json!(["Tea", "eak"]));

    let illegal = "illegal_argument_exception";
    refused(client.post("/_analyze", json!({"analyzer": "typed", "text": "a"})), 400, illegal, "typed");
    refused(client.post("/_analyze", json!({"text": "a ".repeat(10_001)})), 400, illegal, "10000 tokens");
    refused(client.post("/other/_analyze", json!({"text": "a"})), 404, "index_not_found_exception", "other");
}

#[test]
fn a_text_that_multiplies_beyond_the_budget_fails_alone() {
    let server = Server::start();
    let client = server.client();
    let analysis = json!({
        "tokenizer": {"all": {"type": "ngram", "max_gram": 1024}},
        "analyzer": {"default": {"tokenizer": "all"}},
    });
    let properties = json!({"title": {"type": "text"}, "tags": {"type": "keyword"}});
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})).ok();
    let title = String::from_iter((0..5000).map(|number| number.to_string()));
    refused(client.put("/shop/_doc/1", json!({"title": title})), 400, "mapper_parsing_exception", "too costly");
    client.post("/shop/_search", json!({"query": {"match": {"title": title}}})).expect(400);
    assert_still_serves(&client);
}

/// The hits are those that OpenSearch 3.9 gives.
#[test]
fn the_default_for_searches_comes_before_the_analyzer_of_a_field() {
    let server = Server::start();
    let client = server.client();
    let analysis = json!({
        "filter": {"starts": {"type": "edge_ngram", "min_gram": 1, "max_gram": 10}},
        "analyzer": {"typed": {"tokenizer": "standard", "filter": "starts"}, "default_search": {"type": "standard"}},
    });
    let properties = json!({
        "title": {"type": "text", "analyzer": "typed"},
        "both": {"type": "text", "analyzer": "typed", "search_analyzer": "typed"},
        "seller": {"type": "text"},
    });
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})).ok();
    for title in ["table", "teak"] {
        client.put(&format!("/shop/_doc/{title}"), json!({"title": title, "both": title, "seller": "ann"})).ok();
    }
    assert_eq!(found(&client, json!({"match": {"title": "table"}})), "table");
    assert_eq!(found(&client, json!({"match": {"both": "table"}})), "table teak");
    // These two are searched by one analyzer, and so as one field.
    let across = json!({"query": "tab ann", "fields": ["title", "seller"], "type": "cross_fields", "operator": "and"});
    assert_eq!(found(&client, json!({"multi_match": across})), "table");
}

/// The words are those that OpenSearch 3.9 gives.
#[test]
fn a_list_in_one_string_is_cut_at_its_commas() {
    let server = Server::start();
    let client = server.client();
    let stop = json!({"type": "stop", "stopwords": "the, and"});
    let analysis = json!({"filter": {"own": stop}, "analyzer": {"own": {"tokenizer": "whitespace", "filter": "own"}}});
    client.put("/shop", json!({"settings": {"analysis": analysis}})).ok();
    for mut request in [json!({"analyzer": "own"}), json!({"tokenizer": "whitespace", "filter": [stop]})] {
        request["text"] = "the table and chair".into();
        let answer = client.post("/shop/_analyze", request).ok();
        let words = Vec::from_iter(answer["tokens"].as_array().unwrap().iter().map(|token| &token["token"]));
        assert_eq!(words, ["table", "chair"]);
    }
    // A backup has what this shows, and a restore cuts nothing.
    let settings = client.get("/shop/_settings").ok();
    assert_eq!(settings["shop"]["settings"]["index"]["analysis"]["filter"]["own"]["stopwords"], json!(["the", "and"]));
}

/// A restore makes an index as the previous release did.
#[test]
fn an_older_field_keeps_its_analyzer_for_searches_and_a_new_one_names_the_default() {
    let server = Server::start();
    let client = server.client();
    let (english, same) =
        (json!({"type": "text", "analyzer": "english"}), json!({"type": "synonym", "synonyms": "a, b"}));
    let settings =
        json!({"analysis": {"analyzer": {"default_search": {"type": "standard"}}, "filter": {"same": same}}});
    let mappings = json!({"dynamic_templates": [{"all": {"mapping": english}}], "properties": {"old": english}});
    let restorer = client.with_header("Epochal-Restoring", "true");
    restorer.put("/shop", json!({"settings": settings, "mappings": mappings})).ok();
    restorer.put("/shop/_mapping", json!({"properties": {"later": english}})).ok();
    for sender in [&client, &client, &restorer] {
        sender.put("/shop/_mapping", json!({"properties": {"old": english, "new": english}})).ok();
    }
    client.put("/shop/_settings", settings).ok();
    client.put("/shop/_doc/1", json!({"old": "shoes", "later": "shoes", "new": "shoes", "dynamic": "shoes"})).ok();

    let mapping = client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"].take();
    for (field, is_old) in [("old", true), ("later", true), ("new", false), ("dynamic", false)] {
        assert_eq!(found(&client, json!({"match": {field: "shoes"}})), if is_old { "1" } else { "" }, "{field}");
        assert_eq!(mapping[field]["search_analyzer"], json!((!is_old).then_some("default_search")), "{field}");
    }
}

#[test]
fn a_default_for_phrases_is_refused_except_in_a_restore() {
    let server = Server::start();
    let definition = json!({"settings": {"analysis.analyzer.default_search_quoted.type": "standard"}});
    refused(
        server.client().put("/shop", definition.clone()),
        400,
        "illegal_argument_exception",
        "default_search_quoted",
    );
    server.client().with_header("Epochal-Restoring", "true").put("/shop", definition).ok();
}

#[test]
fn a_restored_template_gives_the_analyzers_that_it_gave_before() {
    let server = Server::start();
    let client = server.client();
    let settings = json!({"analysis.analyzer.default_search.type": "standard"});
    let mappings = json!({"properties": {"title": {"type": "text", "analyzer": "english"}}});
    let template = json!({"index_patterns": "shop*", "template": {"settings": settings, "mappings": mappings}});
    client.put("/_index_template/shops", template.clone()).ok();
    client.put("/shop-before/_doc/1", json!({})).ok();
    client.with_header("Epochal-Restoring", "true").put("/_index_template/shops", template).ok();
    client.put("/shop-after/_doc/1", json!({})).ok();
    let mappings = client.get("/shop*/_mapping").ok();
    assert_eq!(mappings["shop-after"], mappings["shop-before"]);
}

/// OpenSearch cuts it into rules that do nothing. The previous release took it for the one rule that was meant.
#[test]
fn a_rule_of_synonyms_outside_an_array_is_refused_but_restored_as_it_was() {
    let server = Server::start();
    let client = server.client();
    let analysis = json!({
        "filter": {"same": {"type": "synonym", "synonyms": "sofa, couch"}},
        "analyzer": {"default_search": {"tokenizer": "standard", "filter": "same"}},
    });
    let template = json!({"index_patterns": "shop", "template": {"settings": {"analysis": analysis}}});
    client.with_header("Epochal-Restoring", "true").put("/_index_template/shop", template.clone()).ok();
    client.put("/shop/_doc/1", json!({"title": "couch"})).ok();
    assert_eq!(found(&client, json!({"match": {"title": "sofa"}})), "1");
    refused(client.put("/_index_template/shop", template), 400, "illegal_argument_exception", "array");
}

fn synonyms_for_searches() -> Value {
    json!({"analysis": {
        "filter": {"same": {"type": "synonym_graph", "synonyms": ["sofa, couch"]}},
        "analyzer": {"default_search": {"tokenizer": "standard", "filter": "same"}},
    }})
}

#[test]
fn mapped_fields_follow_a_default_for_searches_that_is_added_or_removed() {
    let server = Server::start();
    let client = server.client();
    let mappings = json!({"properties": {
        "title": {"type": "text", "analyzer": "english"},
        "typed": {"type": "search_as_you_type", "analyzer": "english"},
        "own": {"type": "text", "analyzer": "english", "search_analyzer": "english"},
    }});
    let shown = |index: &str| client.get(&format!("/{index}/_mapping")).ok()[index].take();
    let couches = || ["title", "typed", "own"].map(|field| found(&client, json!({"match": {field: "couch"}})));
    client.put("/control", json!({"settings": synonyms_for_searches(), "mappings": mappings})).ok();
    client.put("/shop", json!({"mappings": mappings})).ok();
    client.put("/shop/_doc/1", json!({"title": "sofa", "typed": "sofa", "own": "sofa"})).ok();
    let before = shown("shop");

    client.put("/shop/_settings", synonyms_for_searches()).ok();
    assert_eq!(couches(), ["1", "1", ""]);
    client.put("/shop/_mapping", mappings).ok();
    assert_eq!(shown("shop"), shown("control"));

    client
        .put("/shop/_settings", json!({"analysis.analyzer.default_search": {"tokenizer": null, "filter": null}}))
        .ok();
    assert_eq!(couches(), ["", "", ""]);
    assert_eq!(shown("shop"), before);
}

#[test]
fn a_null_resets_all_the_analysis_that_it_names() {
    let server = Server::start();
    let client = server.client();
    let couches = || found(&client, json!({"match": {"title": "couch"}}));
    client.put("/shop/_doc/1", json!({"title": "sofa"})).ok();
    for name in ["analysis.*", "index.analysis.analyzer.*", "*_search.*", "*", "analysis", "analysis.analyzer"] {
        client.put("/shop/_settings", synonyms_for_searches()).ok();
        client.put("/shop/_settings?preserve_existing=true", json!({name: null})).ok();
        assert_eq!(couches(), "1", "{name}");
        client.put("/shop/_settings", json!({name: null})).ok();
        assert_eq!(couches(), "", "{name}");
    }
    let mut replacement = synonyms_for_searches();
    replacement["analysis.*"] = Value::Null;
    for _ in 0..2 {
        client.put("/shop/_settings", replacement.clone()).ok();
        assert_eq!(couches(), "1");
    }
}

#[test]
fn no_pattern_resets_the_analysis_that_a_field_is_indexed_with() {
    let (_server, client) = catalogue();
    let analysis = || client.get("/shop/_settings/index.analysis.*").ok();
    let before = analysis();
    let reset = |name: &str| client.put("/shop/_settings", json!({name: null}));
    refused(reset("analysis.*"), 400, "illegal_argument_exception", "is indexed with");
    let all = reset("*");
    assert!(all.header("Warning").is_some_and(|it| it.contains("[index.analysis] stays")));
    all.ok();
    assert_eq!(analysis(), before);
}
