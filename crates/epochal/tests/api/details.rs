//! Details of searches in which an answer could differ from OpenSearch's without anybody's noticing.

use super::*;
use epochal_compat::ClusterVersion;

/// The documents get the ids 0, 1 and so on.
fn load(client: &Client, definition: Value, documents: impl IntoIterator<Item = Value>) {
    client.put("/shop", definition).ok();
    let lines =
        documents.into_iter().zip(0..).flat_map(|(it, id): (_, u32)| [json!({"index": {"_id": id.to_string()}}), it]);
    for some in Vec::from_iter(lines).chunks(10_000) {
        assert_eq!(client.post_lines("/shop/_bulk?timeout=60s", some.to_vec()).ok()["errors"], false);
    }
}

fn shop_of(properties: Value, documents: impl IntoIterator<Item = Value>) -> (Server, Client) {
    let server = Server::start();
    let client = server.client();
    load(&client, json!({"mappings": {"properties": properties}}), documents);
    (server, client)
}

/// The ids of the matches, in their own order.
fn found(client: &Client, query: Value) -> String {
    let answer = client.post("/shop/_search", json!({"query": query})).ok();
    String::from_iter(std::collections::BTreeSet::from_iter(ids(&answer)))
}

#[test]
fn the_shingles_of_a_search_box_follow_each_synonym() {
    let analysis = json!({
        "filter": {"same": {"type": "synonym_graph", "synonyms": ["sofa, couch", "tv, flat screen"]}},
        "analyzer": {"asked": {"tokenizer": "standard", "filter": ["lowercase", "same"]}},
    });
    let fields = json!({"both": {"type": "search_as_you_type", "analyzer": "asked"},
        "title": {"type": "search_as_you_type", "analyzer": "standard", "search_analyzer": "asked"}});
    let server = Server::start();
    let titles = ["grey sofa bed", "grey couch bed", "grey bunk bed", "tv stand", "flat screen stand"];
    let definition = json!({"settings": {"analysis": analysis}, "mappings": {"properties": fields}});
    load(&server.client(), definition, titles.map(|title| json!({"title": title, "both": title})));
    for (field, text, operator, expected) in [
        ("title._2gram", "sofa bed", "and", "01"),
        ("title._2gram", "sofa bed", "or", "01"),
        ("title._2gram", "grey couch bed", "and", "01"),
        ("title._3gram", "grey sofa bed", "and", "01"),
        ("title._3gram", "sofa bed", "or", ""),
        ("title._2gram", "tv stand", "or", "34"),
        ("both._2gram", "sofa bed", "and", "01"),
        ("both._3gram", "grey sofa bed", "and", "01"),
        ("both._3gram", "grey couch bed", "or", "01"),
        ("both._2gram", "couch sofa", "or", ""),
    ] {
        let query = json!({"match": {field: {"query": text, "operator": operator}}});
        assert_eq!(found(&server.client(), query.clone()), expected, "{query}");
    }
}

#[test]
fn an_older_search_box_takes_a_text_of_very_many_synonyms_and_a_new_one_refuses_it() {
    let groups = ["a", "b", "c"].map(|group| Vec::from_iter((0..20).map(|n| format!("{group}{n}"))).join(", "));
    let analysis = json!({
        "filter": {"same": {"type": "synonym", "synonyms": groups}},
        "analyzer": {"same": {"tokenizer": "standard", "filter": ["same"]}},
    });
    let fields = json!({"title": {"type": "search_as_you_type", "analyzer": "same", "search_analyzer": "standard"}});
    let settings = json!({"analysis": analysis, "mapping.document_cost.limit": 320_000_000});
    let definition = json!({"settings": settings, "mappings": {"properties": fields}});
    let (mut server, document) = (Server::start_at(ClusterVersion::V10), json!({"title": "a9 b9 c9 ".repeat(1000)}));
    load(&server.client(), definition.clone(), [document.clone()]);
    server.upgrade();
    server.client().put("/new", definition).ok();
    refused(server.client().put("/new/_doc/0?timeout=60s", document.clone()), 400, "mapper_parsing_exception", "cost");
    server.client().put("/shop/_doc/0?timeout=60s", document).ok();
    for text in ["a9 b9 c9", "a19 b9 c9", "a9 b19 c9", "a9 b9 c19"] {
        assert_eq!(found(&server.client(), json!({"match": {"title._3gram": text}})), "0", "{text}");
    }
}

#[test]
fn a_shingle_joins_a_synonym_of_several_words_to_the_word_after_them() {
    let analysis = json!({
        "filter": {"same": {"type": "synonym", "synonyms": ["tv, flat screen"]}},
        "analyzer": {"kept": {"tokenizer": "standard", "filter": ["same"]}},
    });
    let fields = json!({"title": {"type": "search_as_you_type", "analyzer": "kept", "search_analyzer": "standard"}});
    let definition = json!({"settings": {"analysis": analysis}, "mappings": {"properties": fields}});
    let server = Server::start();
    load(&server.client(), definition, [json!({"title": "oak flat screen stand"})]);
    assert_eq!(found(&server.client(), json!({"match": {"title._3gram": "oak tv stand"}})), "0");
}

#[test]
fn a_text_without_frequencies_counts_each_word_once_and_still_has_its_phrases() {
    let title = json!({"type": "text", "index_options": "docs"});
    let titles = ["oak oak oak oak table lamp", "oak table"];
    let fields = json!({"title": title, "part": {"type": "nested", "properties": {"title": title}}});
    let (_server, client) = shop_of(fields, titles.map(|title| json!({"title": title, "part": {"title": title}})));
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"]["title"], title);
    for query in [
        json!({"match": {"title": "oak"}}),
        json!({"nested": {"path": "part", "query": {"match": {"part.title": "oak"}}}}),
    ] {
        assert_eq!(ids(&client.post("/shop/_search", json!({"query": query})).ok()), ["1", "0"]);
    }
    assert_eq!(found(&client, json!({"match_phrase": {"title": "oak oak table"}})), "0");
    client.put("/shop/_doc/2", json!({"title": "oak elm elm elm elm lamp"})).ok();
    let answer = client.get("/shop/_search?q=title:oak").ok();
    assert_eq!(hits(&answer)[1]["_score"], hits(&answer)[2]["_score"]);
}

#[test]
fn the_length_of_a_text_without_frequencies_is_that_of_its_distinct_words() {
    let title = json!({"type": "text", "index_options": "docs"});
    let fields = json!({"title": title, "stems": {"type": "text", "index_options": "docs", "analyzer": "english"},
        "once": {"type": "text"}, "part": {"type": "nested", "properties": {"title": title}}});
    let document = |(it, once)| json!({"title": it, "stems": it, "part": {"title": it}, "once": once});
    let texts = [
        (["oak oak oak", "oak table"], "oak table"),
        (["oak elm", "lamp"], "oak elm lamp"),
        (["ash ash", "ash"], "ash"),
    ];
    let (_server, client) = shop_of(fields.clone(), texts.map(document));
    client.put("/shop/_mapping", json!({"properties": fields})).ok();
    client.delete("/shop/_doc/2").ok();
    let scores = |query: Value| {
        let answer = client.post("/shop/_search", json!({"query": query})).ok();
        Vec::from_iter(hits(&answer).iter().map(|hit| [hit["_id"].clone(), hit["_score"].clone()]))
    };
    let oak = |field: &str| json!({"match": {field: "oak"}});
    for query in [oak("title"), oak("stems"), json!({"nested": {"path": "part", "query": oak("part.title")}})] {
        assert_eq!(scores(query), scores(oak("once")));
    }
}

#[test]
fn frequencies_can_be_turned_off_in_a_field_that_has_them() {
    let mut server = Server::start_at(ClusterVersion::V9);
    let mappings = json!({"properties": {"title": {"type": "text", "index_options": "docs"}}});
    let documents = ["oak table", "oak oak oak oak table lamp"].map(|title| json!({"title": title}));
    load(&server.client(), json!({"mappings": {"properties": {"title": {"type": "text"}}}}), documents);
    assert_eq!(ids(&server.client().get("/shop/_search?q=title:oak").ok()), ["1", "0"]);
    server.upgrade();
    server.client().put("/shop/_mapping", mappings).ok();
    assert_eq!(ids(&server.client().get("/shop/_search?q=title:oak").ok()), ["0", "1"]);
}

#[test]
fn a_template_obeys_or_refuses_the_members_of_lists_and_strings() {
    let (_server, client) = shop();
    let params = json!({"woods": ["oak"], "none": [], "wood": " Oak ", "sized": {"size": "XL"}});
    let render = |text: &str| {
        client.post("/_render/template", json!({"source": format!(r#"{{"a": "{text}" }}"#), "params": params}))
    };
    for (text, expected) in [
        ("{{#woods.size}}{{.}} wood{{/woods.size}}{{^woods.size}}no{{/woods.size}}", "1 wood"),
        ("{{#none.isEmpty}}no{{/none.isEmpty}}{{^woods.empty}} some{{/woods.empty}}", "no some"),
        ("{{wood.trim.toLowerCase}} {{wood.length}} {{sized.size}}{{wood.colour}}", "oak 5 XL"),
    ] {
        assert_eq!(render(text).ok()["template_output"]["a"], expected);
    }
    refused(render("{{#wood.hashCode}}x{{/wood.hashCode}}"), 400, "script_exception", "[hashCode]");
}

#[test]
fn buckets_of_addresses_are_in_the_order_of_their_numbers() {
    let documents = [json!("10.0.0.1"), json!("9.0.0.1"), json!("2001:db8::1"), Value::Null];
    let fields = json!({"host": {"type": "ip"}, "title": {"type": "text"}});
    let (_server, client) = shop_of(fields, documents.map(|host| json!({"host": host, "title": "oak"})));
    let keys = |mut facet: Value, pointer: &str| {
        facet["aggs"] = json!({"oak": {"filter": {"match": {"title": "oak"}}}});
        let answer = client.post("/shop/_search", json!({"aggs": {"a": facet}})).ok();
        let buckets = answer["aggregations"]["a"]["buckets"].as_array().unwrap();
        assert!(buckets.iter().all(|bucket| bucket["oak"]["doc_count"] == bucket["doc_count"]));
        Vec::from_iter(buckets.iter().map(|bucket| bucket.pointer(pointer).unwrap().clone()))
    };
    let terms = |options| keys(json!({"terms": options}), "/key");
    assert_eq!(terms(json!({"field": "host", "size": 1, "order": {"_key": "asc"}})), ["9.0.0.1"]);
    assert_eq!(
        terms(json!({"field": "host", "missing": "8.0.0.1", "exclude": ["10.0.0.1"]})),
        ["8.0.0.1", "9.0.0.1", "2001:db8::1"]
    );
    let composite = json!({"sources": [{"h": {"terms": {"field": "host"}}}], "after": {"h": "9.0.0.1"}});
    assert_eq!(keys(json!({"composite": composite}), "/key/h"), ["10.0.0.1", "2001:db8::1"]);
}

#[test]
fn fields_shows_a_half_float_as_it_was_given_and_its_doc_value_as_it_is_kept() {
    let (_server, client) = shop_of(json!({"stars": {"type": "half_float"}}), [json!({"stars": 4.3})]);
    for (key, expected) in [("fields", 4.3), ("docvalue_fields", 4.30078125)] {
        let answer = client.post("/shop/_search", json!({key: ["stars"]})).ok();
        assert_eq!(hits(&answer)[0]["fields"]["stars"], json!([expected]));
    }
}

#[test]
fn a_lookup_takes_only_the_values_at_its_very_path() {
    let (_server, client) =
        shop_of(json!({"sku": {"type": "keyword"}}), ["a", "b", "c"].map(|sku| json!({"sku": sku})));
    client.put("/lists/_doc/1", json!({"items": [{"sku": "a", "size": "b"}], "items.sku": ["c"]})).ok();
    for (path, expected) in [("items", ""), ("items.sku", "02")] {
        assert_eq!(found(&client, json!({"terms": {"sku": {"index": "lists", "id": "1", "path": path}}})), expected);
    }
}

#[test]
fn more_like_this_takes_patterns_of_fields() {
    let (_server, client) = shop_of(json!({}), vec![json!({"name_en": "oak table", "name_id": 7}); 2]);
    let like = json!({"fields": ["name_*"], "like": [{"_id": "0"}], "min_term_freq": 1, "min_doc_freq": 1});
    assert_eq!(found(&client, json!({"more_like_this": like})), "1");
}

#[test]
fn field_caps_knows_the_fields_that_come_with_a_type() {
    let (_server, client) = shop_of(json!({"host": {"type": "ip"}, "typed": {"type": "search_as_you_type"}}), []);
    let fields = client.get("/shop/_field_caps?fields=*").ok()["fields"].take();
    assert!(fields["typed._2gram"]["search_as_you_type"].is_object() && fields["host._order"].is_null(), "{fields}");
}

#[test]
fn filter_path_takes_an_escaped_dot_and_mget_keeps_the_order_of_its_lists() {
    let (_server, client) = shop_of(json!({}), [json!({"a.b": 1, "c": 2}), json!({})]);
    assert_eq!(client.get("/shop/_doc/0?filter_path=_source.a%5C.b").ok(), json!({"_source": {"a.b": 1}}));
    for body in [json!({"ids": ["0"], "docs": [{"_id": "1"}]}), json!({"docs": [{"_id": "0"}], "ids": ["1"]})] {
        let answer = client.post("/shop/_mget?filter_path=docs._id", body).ok();
        assert_eq!(answer, json!({"docs": [{"_id": "0"}, {"_id": "1"}]}));
    }
}

#[test]
fn the_best_buckets_by_a_metric_are_found_among_more_values_than_an_answer_may_have() {
    let fields = json!({"seller": {"type": "integer", "index": false}});
    let (_server, client) =
        shop_of(fields, (0..700).map(|n| json!({"seller": Vec::from_iter(100 * n..100 * n + 100), "sold": n})));
    let best = |size| {
        let terms = json!({"field": "seller", "size": size, "order": {"sales": "desc"}});
        let facet = json!({"terms": terms, "aggs": {"sales": {"sum": {"field": "sold"}}}});
        client.post("/shop/_search?timeout=60s", json!({"size": 0, "aggs": {"top": facet}}))
    };
    let expected = json!([{"key": 69_900, "doc_count": 1, "sales": {"value": 699.0}}]);
    assert_eq!(best(1).ok()["aggregations"]["top"]["buckets"], expected);
    refused(best(70_000), 400, "too_many_buckets_exception", "[size]");
}

#[test]
fn a_search_that_cannot_be_run_fails_alone_in_its_msearch() {
    let (_server, client) = shop();
    for (path, good, bad) in [
        ("/shop/_msearch", json!({}), json!({"from": 240_000})),
        ("/shop/_msearch", json!({}), json!({"from": 24, "sort": ["price"], "search_after": [1]})),
        ("/shop/_msearch/template", json!({"source": "{}"}), json!({"source": r#"{"size": {{absent}} }"#})),
    ] {
        let statuses = |searches: &[&Value]| {
            let answer = client.post_lines(path, searches.iter().flat_map(|&it| [json!({}), it.clone()])).ok();
            Vec::from_iter(answer["responses"].as_array().unwrap().iter().map(|it| it["status"].clone()))
        };
        assert_eq!(statuses(&[&bad, &good, &bad, &good]), [400, 200, 400, 200]);
        assert_eq!(statuses(&[&bad]), [400]);
    }
}

#[test]
fn a_scroll_by_the_name_of_its_index_has_further_pages() {
    let (_server, client) = shop_of(json!({}), vec![json!({}); 3]);
    let first =
        client.post("/shop/_search?scroll=1m", json!({"query": {"terms": {"_index": ["shop"]}}, "size": 2})).ok();
    let second = client.post("/_search/scroll", json!({"scroll_id": first["_scroll_id"]})).ok();
    assert_eq!(std::collections::BTreeSet::from_iter([ids(&first), ids(&second)].concat()).len(), 3);
}

#[test]
fn stats_and_blocks_have_the_members_that_javas_client_requires() {
    let (_server, client) = shop();
    let stats = client.get("/shop/_stats").ok()["_all"]["total"].take();
    for pointer in ["/store/reserved_in_bytes", "/segments/file_sizes", "/segments/version_map_memory_in_bytes"] {
        assert!(stats.pointer(pointer).is_some(), "{pointer}");
    }
    let expected =
        json!({"acknowledged": true, "shards_acknowledged": true, "indices": [{"name": "shop", "blocked": true}]});
    assert_eq!(client.send("PUT", "/sh*/_block/write", "").ok(), expected);
}

/// The first two have no sale price.
fn shop_with_sales() -> (Server, Client) {
    let fields = json!({"title": {"type": "text"}, "sale": {"type": "integer"}, "kind": {"type": "keyword"}});
    let listings = [("regular", None), ("regular", None), ("reduced", Some(9)), ("reduced", Some(5))];
    shop_of(fields, listings.map(|(kind, sale)| json!({"title": format!("oak {kind}"), "kind": kind, "sale": sale})))
}

#[test]
fn a_script_that_is_one_of_a_filters_options_fails_only_where_it_would_decide() {
    let (_server, client) = shop_with_sales();
    let script = json!({"script": {"script": "doc['sale'].value > 7"}});
    let filtered = |filter: Value| json!({"bool": {"must": {"match": {"title": "oak"}}, "filter": filter}});
    let guards = [
        json!({"match": {"title": "regular"}}),
        json!({"term": {"kind": "regular"}}),
        json!({"script": {"script": "doc['sale'].size() == 0"}}),
    ];
    for guard in guards {
        assert_eq!(found(&client, filtered(json!({"bool": {"should": [guard, script]}}))), "012");
        assert_eq!(found(&client, filtered(json!({"dis_max": {"queries": [guard, script]}}))), "012");
    }
    for other in [json!({"match": {"title": "reduced"}}), script.clone()] {
        let query = filtered(json!({"bool": {"should": [other, script]}}));
        refused(client.post("/shop/_search", json!({"query": query})), 400, "script_exception", "");
    }
}

#[test]
fn the_first_function_that_applies_guards_the_scripts_of_later_ones() {
    let (_server, client) = shop_with_sales();
    let search = |mode| {
        let functions = json!([{"filter": {"term": {"kind": "regular"}}, "weight": 2}, {"script_score": {"script": "doc['sale'].value"}}]);
        let scored = json!({"functions": functions, "score_mode": mode, "boost_mode": "replace"});
        client.post("/shop/_search", json!({"query": {"function_score": scored}}))
    };
    assert_eq!(
        Vec::from_iter(hits(&search("first").ok()).iter().map(|hit| hit["_score"].clone())),
        [9.0, 5.0, 2.0, 2.0]
    );
    refused(search("sum"), 400, "script_exception", "");
}

#[test]
fn an_alias_is_refused_a_filter_that_does_not_fit_the_mapping() {
    let (_server, client) = shop();
    let unfit = json!({"filter": {"term": {"price": "cheap"}}});
    let mappings = json!({"properties": {"price": {"type": "long"}}});
    let add = |alias: &str, filter: &Value| json!({"add": {"index": "sh*", "alias": alias, "filter": filter}});
    let unmapped = add("fits", &json!({"term": {"unmapped": "cheap"}}));
    for reply in [
        client.put("/shop/_alias/cheap", unfit.clone()),
        client.post("/_aliases", json!({"actions": [unmapped, add("cheap", &unfit["filter"])]})),
        client.put("/other", json!({"mappings": mappings, "aliases": {"cheap": unfit}})),
    ] {
        refused(reply, 400, "illegal_argument_exception", "failed to parse filter for alias [cheap]");
    }
    assert_eq!(client.get("/_alias").ok(), json!({"shop": {"aliases": {}}}));
    client.post("/_aliases", json!({"actions": [unmapped]})).ok();
}
