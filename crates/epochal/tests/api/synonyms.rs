//! Synonyms and stop words in phrases, shingles and scores. The expected answers are those of OpenSearch 3.9.

use super::*;
use epochal_compat::ClusterVersion;

/// Each text is its own id, and is in `a`, in `b` with positions, and in the nested `c.a`.
fn load(client: &Client, field: Value, texts: &[&str]) {
    let rules = [
        "sofa, couch",
        "nightstand, bedside table",
        "retinol, vitamin a",
        "the who, rockers",
        "new york, the big apple",
    ];
    let filters = json!({
        "flat": {"type": "synonym", "synonyms": rules},
        "graph": {"type": "synonym_graph", "synonyms": rules},
        "brands": {"type": "keyword_marker", "keywords": ["adidas"]},
    });
    let of = |filters: &[&str]| json!({"tokenizer": "standard", "filter": filters});
    let analyzers = json!({
        "flat": of(&["flat"]), "flat_stop": of(&["flat", "stop"]), "marked": of(&["brands", "graph", "porter_stem"]),
        "graph": of(&["graph"]), "marked_stop": of(&["brands", "graph", "stop"]),
    });
    let mut positioned = field.clone();
    positioned["index_phrases"] = true.into();
    let properties = json!({"a": field, "b": positioned, "c": {"type": "nested", "properties": {"a": field}}});
    let analysis = json!({"filter": filters, "analyzer": analyzers});
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})).ok();
    let lines =
        texts.iter().flat_map(|it| [json!({"index": {"_id": it}}), json!({"a": it, "b": it, "c": {"a": it}, "n": 1})]);
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
}

/// The hits by id, with their scores, which must be the same in all three fields.
fn scored(client: &Client, kind: &str, suffix: &str, wanted: Value) -> Vec<(String, f64)> {
    let of = |field: &str| json!({kind: {format!("{field}{suffix}"): wanted}});
    let [a, b, c] = [of("a"), of("b"), json!({"nested": {"path": "c", "query": of("c.a")}})].map(|query| {
        let answer = client.post("/shop/_search", json!({"query": query})).ok();
        let each = |hit: &Value| (hit["_id"].as_str().unwrap().to_owned(), hit["_score"].as_f64().unwrap());
        Vec::from_iter(std::collections::BTreeMap::from_iter(hits(&answer).iter().map(each)))
    });
    assert_eq!([&a, &a], [&b, &c], "{wanted}");
    a
}

/// Returns once there is an epoch of the new version.
fn upgrade(server: &mut Server) {
    server.upgrade();
    server.client().put("/other/_doc/1?timeout=30s", json!({})).ok();
}

fn found(client: &Client, kind: &str, suffix: &str, wanted: Value) -> Vec<String> {
    scored(client, kind, suffix, wanted).into_iter().map(|(id, _)| id).collect()
}

#[test]
fn without_frequencies_each_synonym_counts_once() {
    let server = Server::start();
    let field = json!({"type": "text", "index_options": "docs", "analyzer": "standard", "search_analyzer": "flat"});
    load(&server.client(), field, &["couch sofa sofa", "oak sofa sofa"]);
    let hits = scored(&server.client(), "match", "", json!("sofa"));
    assert!((hits[0].1 - 0.113_951).abs() < 1e-6 && (hits[1].1 - 0.082_873).abs() < 1e-6, "{hits:?}");
}

#[test]
fn a_slop_lets_different_words_share_a_position() {
    let server = Server::start();
    let client = server.client();
    load(&client, json!({"type": "text", "analyzer": "flat"}), &["nightstand oak", "sofa", "retinol the who"]);
    let near = |text| json!({"query": text, "slop": 1});
    assert_eq!(found(&client, "match_phrase", "", near("oak table")), ["nightstand oak"]);
    assert_eq!(found(&client, "match_phrase", "", near("sofa couch")), [""; 0]);
    assert_eq!(found(&client, "match_phrase", "", near("vitamin a retinol rockers")), ["retinol the who"]);
    let search = json!({"query": {"match_phrase": {"a": near("oak table")}}, "highlight": {"fields": {"a": {}}}});
    assert_eq!(hits(&client.post("/shop/_search", search).ok())[0]["highlight"]["a"][0], "nightstand <em>oak</em>");
}

#[test]
fn a_text_finds_itself_though_it_is_a_synonym_with_a_stop_word() {
    let server = Server::start();
    let texts = ["vitamin a bedside table", "vitamin a", "the who", "oak the who sofa"];
    load(&server.client(), json!({"type": "text", "analyzer": "stop"}), &texts);
    for (text, analyzer) in texts.into_iter().flat_map(|text| [(text, "flat_stop"), (text, "marked_stop")]) {
        for kind in ["match_phrase", "match"] {
            let wanted = json!({"query": text, "analyzer": analyzer});
            assert!(found(&server.client(), kind, "", wanted).contains(&text.into()), "{kind} {text} {analyzer}");
        }
    }
}

#[test]
fn no_shingle_of_a_search_box_begins_with_a_stop_word_and_the_end_of_a_text_fills_a_last_one() {
    let server = Server::start_at(ClusterVersion::V9);
    let texts = ["the table", "oak table", "oak table top", "oak of the pine top", "oak of pine top"];
    load(&server.client(), json!({"type": "search_as_you_type", "analyzer": "stop"}), &texts);
    let client = server.client();
    for (kind, text, expected) in [
        ("match_bool_prefix", "of ta", &[][..]),
        ("match_bool_prefix", "table of", &[]),
        ("match_phrase_prefix", "of ta", &[]),
        ("match_phrase_prefix", "table of pi", &["oak table", "oak table top", "the table"]),
        ("match_phrase_prefix", "the oak ta", &["oak table", "oak table top"]),
        ("match_phrase_prefix", "table of", &["oak table", "oak table top", "the table"]),
        ("match_phrase_prefix", "oak table of", &["oak table", "oak table top"]),
    ] {
        assert_eq!(found(&client, kind, "._2gram", json!(text)), expected, "{text}");
    }
    let wide = found(&client, "match_phrase", "._2gram", json!("oak of the pine top"));
    assert_eq!(wide, ["oak of the pine top"]);
}

#[test]
fn the_end_of_a_text_fills_several_gaps_of_an_unfinished_shingle() {
    let server = Server::start();
    let texts = ["oak", "oak of", "oak of pine", "oak of the pine", "oak table", "red oak", "red oak table top"];
    load(&server.client(), json!({"type": "search_as_you_type", "analyzer": "stop", "max_shingle_size": 4}), &texts);
    for (suffix, text, expected) in [
        ("._3gram", "oak of the", &["oak", "oak of", "oak of pine", "oak of the pine", "red oak"][..]),
        ("._4gram", "oak of the a", &["oak", "oak of", "oak of the pine", "red oak"]),
        ("._4gram", "red oak of the", &["red oak"]),
    ] {
        assert_eq!(found(&server.client(), "match_phrase_prefix", suffix, json!(text)), expected, "{text}");
    }
}

#[test]
fn an_unfinished_phrase_of_shingles_finds_a_text_that_ends_in_a_synonym() {
    let server = Server::start();
    let field = json!({"type": "search_as_you_type", "analyzer": "graph"});
    let (last, followed) = ("a small bedside table", "a small bedside table lamp");
    load(&server.client(), field, &[last, followed, "a small bedside lamp and a bedside table"]);
    for (suffix, text) in
        [("._2gram", "small bedside t"), ("._2gram", "a small bedside t"), ("._3gram", "a small bedside t")]
    {
        assert_eq!(found(&server.client(), "match_phrase_prefix", suffix, json!(text)), [last, followed], "{suffix}");
    }
    assert_eq!(found(&server.client(), "match_phrase_prefix", "", json!("a small bedside t")), [last, followed]);
}

#[test]
fn the_end_of_a_shorter_synonym_leaves_no_gap_among_shingles() {
    let server = Server::start();
    let field = json!({"type": "search_as_you_type", "analyzer": "standard", "search_analyzer": "graph"});
    load(&server.client(), field, &["the big apple"]);
    assert_eq!(found(&server.client(), "match_phrase_prefix", "._2gram", json!("the big apple")), ["the big apple"]);
}

/// These are the hits that the field itself gives, but for texts that are too short. OpenSearch also finds parts of a phrase.
#[test]
fn a_phrase_of_shingles_finds_each_reading_whatever_its_length() {
    let server = Server::start();
    let field = json!({"type": "search_as_you_type", "analyzer": "standard", "search_analyzer": "graph"});
    let many = "new york sofa nightstand retinol rockers";
    load(&server.client(), field, &["new york tv", "the big apple tv", "the big apple", "new york oak tv", many]);
    for (kind, suffix) in
        ["match_phrase", "match_phrase_prefix"].into_iter().flat_map(|it| [(it, "._2gram"), (it, "._3gram")])
    {
        let found = |text| found(&server.client(), kind, suffix, json!(text));
        assert_eq!(found("new york tv"), ["new york tv", "the big apple tv"], "{kind} {suffix}");
        assert_eq!(found("the big apple couch bedside table vitamin a the who"), [many], "{kind} {suffix}");
    }
}

#[test]
fn an_index_and_a_point_in_time_keep_their_answers_through_an_upgrade() {
    let mut server = Server::start_at(ClusterVersion::V9);
    let field = json!({"type": "search_as_you_type", "analyzer": "marked", "fields": {"flat": {"type": "text", "analyzer": "flat"}}});
    load(&server.client(), field, &["oak cup", "adidas oak cot", "nightstand oak"]);
    let pit =
        json!({"id": server.client().send("POST", "/shop/_search/point_in_time?keep_alive=1h", "").ok()["pit_id"]});
    let query = |query| json!({"query": query});
    let cases: [(_, &[&str]); 6] = [
        (
            query(json!({"match_phrase_prefix": {"a": {"query": "oak c", "max_expansions": 1}}})),
            &["oak cup", "adidas oak cot"],
        ),
        (query(json!({"prefix": {"a": "oak cu"}})), &["oak cup"]),
        (query(json!({"match": {"a": "adidas"}})), &["adidas oak cot"]),
        (query(json!({"match_phrase": {"a.flat": {"query": "oak table", "slop": 1}}})), &["nightstand oak"]),
        (
            query(
                json!({"more_like_this": {"fields": ["a.f*"], "like": "cup", "min_term_freq": 1, "min_doc_freq": 1}}),
            ),
            &["oak cup"],
        ),
        (
            json!({"query": {"match": {"a": "cup cot"}}, "sort": "n", "track_scores": true}),
            &["adidas oak cot", "oak cup"],
        ),
    ];
    upgrade(&mut server);
    for (mut search, expected) in cases {
        assert_eq!(ids(&server.client().post("/shop/_search", search.clone()).ok()), expected, "{search}");
        search["pit"] = pit.clone();
        assert_eq!(ids(&server.client().post("/_search", search.clone()).ok()), expected, "{search}");
    }
}

/// Each text is its own id. Only those that begin with "nightstand" are in `twice`, since OpenSearch refuses the others there.
fn load_with_stems(client: &Client) {
    let rules = ["ny, new york, big apple city", "rug, rugs, carpet", "nightstand, bedside table"];
    let of = |filters: &[&str]| json!({"tokenizer": "standard", "filter": filters});
    let analysis = json!({
        "filter": {"same": {"type": "synonym_graph", "synonyms": rules}},
        "analyzer": {"kept": of(&["stop", "porter_stem"]), "asked": of(&["same", "stop", "porter_stem"]), "both": of(&["same"])},
    });
    let field = |kind| json!({"type": kind, "analyzer": "kept", "search_analyzer": "asked"});
    let twice = json!({"type": "search_as_you_type", "analyzer": "both"});
    let nested = json!({"type": "nested", "properties": {"other": field("text")}});
    let properties = json!({"box": field("search_as_you_type"), "other": field("text"), "twice": twice, "c": nested});
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})).ok();
    let lines = STEMMED.iter().flat_map(|it| {
        let twice = it.starts_with("nightstand").then_some(it);
        [json!({"index": {"_id": it}}), json!({"box": it, "other": it, "twice": twice, "c": {"other": it}})]
    });
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
}

const STEMMED: [&str; 6] = [
    "new york rug",
    "red rug of big apple city",
    "nightstand ny oak",
    "bedside table new york",
    "nightstand of chairs",
    "nightstand chairs",
];

/// Takes the score of each of [`STEMMED`] up to the last hit, with 0 for no hit.
fn assert_scores(client: &Client, query: Value, expected: &[f64]) {
    let answer = client.post("/shop/_search", json!({"query": query})).ok();
    for (text, expected) in STEMMED.into_iter().zip(expected.iter().chain(std::iter::repeat(&0.0))) {
        let score = hits(&answer).iter().find(|hit| hit["_id"] == text).and_then(|hit| hit["_score"].as_f64());
        assert!((score.unwrap_or(0.0) - expected).abs() < 1e-5, "{query}: {text} has {score:?}");
    }
}

#[test]
fn a_synonym_after_a_stop_word_is_scored_by_its_words_and_not_by_their_shingle() {
    let server = Server::start();
    let client = server.client();
    load_with_stems(&client);
    let scores = [0.956_615, 1.698_363, 0.715_610, 0.845_044];
    assert_scores(&client, json!({"match": {"box": "of new york"}}), &scores);
    let across = json!({"query": "of new york", "type": "cross_fields", "fields": ["box^2", "other"]});
    assert_scores(&client, json!({"multi_match": across}), &scores.map(|it| 2.0 * it));
}

#[test]
fn a_word_that_is_twice_at_one_position_counts_twice() {
    let server = Server::start();
    let client = server.client();
    load_with_stems(&client);
    assert_scores(&client, json!({"match": {"other": "rug"}}), &[0.653_181, 0.553_402]);
    assert_scores(
        &client,
        json!({"nested": {"path": "c", "query": {"match": {"c.other": "rug"}}}}),
        &[0.653_181, 0.553_402],
    );
    assert_scores(&client, json!({"match_phrase": {"other": "red rugs"}}), &[0.0, 1.322_901]);
    let among_prefixes = json!({"match_phrase": {"twice._index_prefix": "nightstand"}});
    assert_scores(&client, among_prefixes, &[0.0, 0.0, 0.381_045, 0.0, 0.347_162, 0.347_162]);
}

#[test]
fn the_readings_of_shingles_raise_no_score_where_they_can_add_no_hit() {
    let server = Server::start();
    let client = server.client();
    load_with_stems(&client);
    assert_scores(
        &client,
        json!({"match_phrase": {"box._2gram": "new york"}}),
        &[0.483_215, 0.519_808, 0.0, 0.404_382],
    );
    let both = json!({"query": "nightstand ny", "type": "phrase", "fields": ["box", "box._2gram"], "tie_breaker": 0.5});
    assert_scores(&client, json!({"multi_match": both}), &[0.0, 0.0, 5.572_276, 4.922_378]);
}

/// OpenSearch loses the gap, and so finds "nightstand chairs" in place of the very words. Without synonyms it does as here.
#[test]
fn a_phrase_keeps_the_gap_after_a_synonym_of_several_words() {
    let server = Server::start();
    let client = server.client();
    load_with_stems(&client);
    let answer = client.post("/shop/_search", json!({"query": {"match_phrase": {"other": STEMMED[4]}}})).ok();
    assert_eq!(Vec::from_iter(hits(&answer).iter().map(|hit| &hit["_id"])), [STEMMED[4]]);
}

/// The stemmer makes `tv` of two of the synonyms. The scores are those of OpenSearch 3.9.
#[test]
fn a_prefix_counts_two_synonyms_with_one_stem_twice() {
    let server = Server::start();
    let client = server.client();
    let analysis = json!({
        "filter": {"same": {"type": "synonym_graph", "synonyms": ["tv, tvs, television set"]}},
        "analyzer": {"shop": {"tokenizer": "standard", "filter": ["same", "porter_stem"]}},
    });
    let field = |kind| json!({"type": kind, "analyzer": "english", "search_analyzer": "shop"});
    let properties = json!({"title": field("text"), "box": field("search_as_you_type")});
    client.put("/shop", json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})).ok();
    let texts = ["oak tv stand", "sofa", "oak television set", "oak rug stand", "tvx"];
    let lines = texts.iter().flat_map(|it| [json!({"index": {"_id": it}}), json!({"title": it, "box": it})]);
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);

    let analyzed = json!({"query": "tv*", "fields": ["title"], "analyze_wildcard": true});
    for (query, expected) in [
        (json!({"simple_query_string": analyzed}), 0.7860),
        (json!({"query_string": analyzed}), 0.7860),
        (json!({"match_phrase_prefix": {"title": "tv"}}), 3.1442),
        (json!({"match_phrase_prefix": {"box": "television set"}}), 2.0685),
        (json!({"match_phrase_prefix": {"title": "oak tv"}}), 2.4074),
    ] {
        let answer = client.post("/shop/_search", json!({"query": query})).ok();
        let score = hits(&answer).iter().find(|hit| hit["_id"] == texts[0]).and_then(|hit| hit["_score"].as_f64());
        assert!((score.unwrap_or(0.0) - expected).abs() < 1e-4, "{query}: {score:?}");
    }
}
