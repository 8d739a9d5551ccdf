//! All that an acknowledged mapping, setting or template says takes effect. What is expected is what OpenSearch 3.9 does.

use super::*;

fn mappings(client: &Client, index: &str) -> Value {
    client.get(&format!("/{index}/_mapping")).ok()[index]["mappings"].take()
}

fn settings(client: &Client, index: &str) -> Value {
    client.get(&format!("/{index}/_settings")).ok()[index]["settings"]["index"].take()
}

fn found(client: &Client, index: &str, query: Value) -> Value {
    client.post(&format!("/{index}/_count"), json!({"query": query})).ok()["count"].take()
}

fn keyword() -> Value {
    json!({"type": "keyword"})
}

#[test]
fn a_mapping_that_is_put_to_an_alias_reaches_all_of_its_indexes_or_none() {
    let server = Server::start();
    let client = server.client();
    client.put("/old", json!({"aliases": {"shop": {}, "all": {}}})).ok();
    client.put("/new", json!({"aliases": {"shop": {"is_write_index": true}, "all": {}}})).ok();
    let having = |field: &str| ["old", "new"].map(|index| mappings(&client, index)["properties"][field] == keyword());
    let add = |path: &str, field: &str| client.put(path, json!({"properties": {field: keyword()}}));

    add("/shop/_mapping", "sku").ok();
    add("/all/_mapping", "tag").ok();
    add("/shop/_mapping?write_index_only=true", "size").ok();
    assert_eq!(["sku", "tag", "size"].map(having), [[true, true], [true, true], [false, true]]);

    client.put("/new/_doc/1", json!({"price": 1})).ok();
    refused(add("/shop/_mapping", "price"), 400, "illegal_argument_exception", "[price]");
    assert_eq!(having("price"), [false, false]);
}

#[test]
fn analysis_settings_add_to_those_that_an_index_has() {
    let server = Server::start();
    let client = server.client();
    let analysis = json!({
        "filter": {"short": {"type": "truncate", "length": 3}},
        "analyzer": {"default": {"type": "english"}, "codes": {"tokenizer": "standard", "filter": ["lowercase"]}},
    });
    client.put("/words", json!({"settings": {"analysis": analysis}})).ok();
    let more = json!({"codes": {"tokenizer": "whitespace"}, "stubs": {"tokenizer": "keyword", "filter": ["short"]}});
    client.put("/words/_settings", json!({"analysis": {"analyzer": more}})).ok();
    client.put("/words/_settings?preserve_existing=true", json!({"analysis.analyzer.default.type": "french"})).ok();
    let codes = json!({"tokenizer": "whitespace", "filter": ["lowercase"]});
    assert_eq!(settings(&client, "words")["analysis"]["analyzer"]["codes"], codes);
    client.put("/words/_settings", json!({"analysis.analyzer.codes.filter": null})).ok();
    assert_eq!(settings(&client, "words")["analysis"]["analyzer"]["codes"], json!({"tokenizer": "whitespace"}));

    client.put("/words/_doc/1", json!({"title": "Oak dining tables"})).ok();
    assert_eq!(found(&client, "words", json!({"match": {"title": "dine"}})), 1);
    client.put("/words/_settings", json!({"analysis.analyzer.default.type": "english"})).ok();
    let late = client.put("/words/_settings", json!({"analysis.analyzer.default.type": "french"}));
    refused(late, 400, "illegal_argument_exception", "[analysis]");
}

#[test]
fn a_pattern_resets_the_settings_that_fit_it() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"settings": {"max_result_window": 5, "max_regex_length": 7, "priority": 1}})).ok();
    client.put("/shop/_settings", json!({"index.max_*": null, "max_regex_length": 9})).ok();
    let kept = || ["max_result_window", "max_regex_length", "priority"].map(|it| settings(&client, "shop")[it].take());
    assert_eq!(kept(), [Value::Null, json!("9"), json!("1")]);
    client.put("/shop/_settings", json!({"*": null})).ok();
    assert_eq!(kept(), [Value::Null, Value::Null, Value::Null]);
}

#[test]
fn a_request_is_merged_with_each_kind_of_template_in_its_own_way() {
    let server = Server::start();
    let client = server.client();
    let rule = |name: &str, pattern: &str| json!({name: {"match": pattern, "mapping": keyword()}});
    let holding = |name: &str| json!({"properties": {name: keyword()}});
    let short = json!({"type": "keyword", "ignore_above": 5});
    let template = json!({
        "_meta": {"a": 1},
        "dynamic_templates": [rule("x", "theirs"), rule("y", "theirs"), rule("w", "theirs")],
        "properties": {"seller": holding("a"), "parts": {"type": "nested"}, "q.a": keyword(), "v": holding("a"), "sku": short},
    });
    let mut own = json!({
        "_meta": {"b": 1},
        "dynamic_templates": [rule("z", "own"), rule("y", "own")],
        "properties": {
            "seller": {"type": "object", "dynamic": false},
            "parts": holding("a"),
            "q": holding("b"),
            "v.a": {"type": "keyword", "index": false},
            "sku": keyword(),
        },
    });
    client.put("/_template/legacy", json!({"index_patterns": "legacy", "mappings": template})).ok();
    client.put("/_index_template/new", json!({"index_patterns": "new", "template": {"mappings": template}})).ok();
    for (index, rules, sku) in [
        ("legacy", [rule("z", "own"), rule("y", "own"), rule("x", "theirs"), rule("w", "theirs")], short),
        ("new", [rule("x", "theirs"), rule("y", "own"), rule("w", "theirs"), rule("z", "own")], keyword()),
    ] {
        // Only a legacy template may make a request's object nested.
        if index == "new" {
            own["properties"]["parts"]["type"] = "nested".into();
        }
        client.put(&format!("/{index}"), json!({"mappings": own})).ok();
        let properties = json!({
            "seller": {"dynamic": "false", "properties": {"a": keyword()}},
            "parts": {"type": "nested", "properties": {"a": keyword()}},
            "q": {"properties": {"a": keyword(), "b": keyword()}},
            "v": {"properties": {"a": {"type": "keyword", "index": false}}},
            "sku": sku,
        });
        let expected = json!({"_meta": {"a": 1, "b": 1}, "dynamic_templates": rules, "properties": properties});
        assert_eq!(mappings(&client, index), expected);
    }
}

#[test]
fn the_objects_of_a_dotted_key_are_mapped_by_the_dynamic_templates() {
    let server = Server::start();
    let client = server.client();
    let rules = json!([
        {"a": {"match": "variants", "mapping": {"type": "nested"}}},
        {"b": {"match": "notes", "mapping": {"type": "object", "dynamic": false}}},
        {"c": {"match": "colour", "mapping": keyword()}},
    ]);
    client.put("/shop", json!({"mappings": {"dynamic": "strict_allow_templates", "dynamic_templates": rules}})).ok();
    let put = |document| client.put("/shop/_doc/1", document);
    refused(put(json!({"variants.colour": "red"})), 400, "mapper_parsing_exception", "[variants]");
    refused(put(json!({"other.colour": "red"})), 400, "strict_dynamic_mapping_exception", "other");
    put(json!({"notes.colour": "red"})).ok();
    assert_eq!(mappings(&client, "shop")["properties"], json!({"notes": {"type": "object", "dynamic": "false"}}));
}

#[test]
fn a_disabled_object_takes_dotted_keys() {
    let server = Server::start();
    let client = server.client();
    let disabled = json!({"type": "object", "enabled": false});
    let rules = json!([{"a": {"match": "raw", "mapping": disabled}}]);
    let strict = json!({"dynamic": "strict", "properties": {"raw": disabled}});
    client.put("/dynamic", json!({"mappings": {"dynamic_templates": rules}})).ok();
    client.put("/strict", json!({"mappings": strict})).ok();
    client.put("/strict/_mapping", strict).ok();
    for index in ["dynamic", "strict"] {
        for document in [json!({"raw.colour": "red"}), json!({"raw.size.unit": {"a": 1}, "raw": {"colour": "red"}})] {
            client.put(&format!("/{index}/_doc/1"), document.clone()).ok();
            assert_eq!(client.get(&format!("/{index}/_doc/1")).ok()["_source"], document);
            assert_eq!(found(&client, index, json!({"match": {"raw.colour": "red"}})), 0);
        }
        client.post(&format!("/{index}/_update/1"), json!({"doc": {"raw.price": 3}})).ok();
        assert_eq!(mappings(&client, index)["properties"], json!({"raw": disabled}));
    }
    refused(client.put("/strict/_doc/2", json!({"rawer.a": 1})), 400, "strict_dynamic_mapping_exception", "rawer");
}

#[test]
fn a_dynamic_template_is_told_the_name_and_the_type() {
    let server = Server::start();
    let client = server.client();
    let mapping = json!({"type": "keyword", "copy_to": "{name}_{dynamic_type}", "fields": {"{name}": keyword()}});
    client.put("/shop", json!({"mappings": {"dynamic_templates": [{"a": {"match": "sku", "mapping": mapping}}]}})).ok();
    client.put("/shop/_doc/1", json!({"sku": "AB-1"})).ok();
    assert_eq!(found(&client, "shop", json!({"match": {"sku_text": "ab"}})), 1);
    assert_eq!(found(&client, "shop", json!({"term": {"sku.sku": "AB-1"}})), 1);
}

#[test]
fn an_empty_number_gets_the_null_value() {
    let server = Server::start();
    let client = server.client();
    let number = |kind: &str| json!({"type": kind, "null_value": 3});
    let first = json!({"properties": {"a": number("integer"), "b": number("double")}});
    client.put("/shop", json!({"mappings": first})).ok();
    client.put("/shop/_mapping", first).ok();
    client.put("/shop/_mapping", json!({"properties": {"c": number("unsigned_long")}})).ok();
    client.put("/shop/_doc/1", json!({"a": "", "b": [""], "c": ""})).ok();
    assert_eq!(["a", "b", "c"].map(|field| found(&client, "shop", json!({"term": {field: 3}}))), [1, 1, 1]);
    assert_eq!(mappings(&client, "shop")["properties"]["a"], number("integer"));
}

#[test]
fn a_request_cannot_put_a_field_in_the_place_of_a_templates_object() {
    let server = Server::start();
    let client = server.client();
    let object = json!({"properties": {"z": keyword()}});
    let nested = json!({"type": "nested"});
    let mappings = |a: &Value| json!({"properties": {"a": a}});
    for (number, (theirs, own, statuses)) in [
        (&object, &keyword(), [400, 400]),
        (&keyword(), &object, [400, 400]),
        (&keyword(), &nested, [200, 400]),
        (&nested, &object, [200, 400]),
        (&keyword(), &json!({"type": "long"}), [200, 200]),
    ]
    .into_iter()
    .enumerate()
    {
        let names = ["legacy", "new"].map(|kind| format!("{kind}-{number}"));
        client.put("/_template/a", json!({"index_patterns": names[0], "mappings": mappings(theirs)})).ok();
        let template = json!({"index_patterns": names[1], "template": {"mappings": mappings(theirs)}});
        client.put("/_index_template/a", template).ok();
        let create = |name: String| client.put(&format!("/{name}"), json!({"mappings": mappings(own)})).status;
        assert_eq!(names.map(create), statuses, "{own} for {theirs}");
    }
}

/// OpenSearch 3.9 gave these statuses.
#[test]
fn a_dotted_name_stands_for_plain_objects_and_not_for_a_templates_nested_ones() {
    let server = Server::start();
    let client = server.client();
    let nested = json!({"type": "nested"});
    let inner = json!({"a": {"properties": {"b": nested}}});
    for (number, (theirs, own, status)) in [
        (json!({"a": nested}), json!({"a.b": keyword()}), 400),
        (json!({"a": nested}), json!({"a": {"properties": {"b.c": keyword()}}}), 200),
        (json!({"a": nested}), json!({"a": {"type": "object"}, "a.b": keyword()}), 200),
        (inner.clone(), json!({"a.b": keyword()}), 400),
        (inner, json!({"a": {"properties": {"b.c": keyword()}}}), 400),
        (json!({"a.b": nested}), json!({"a.b": keyword()}), 200),
        (json!({"a.b": nested}), json!({"a.b.c": keyword()}), 400),
        (json!({"a.b": nested}), json!({"a": {"properties": {"b": keyword()}}}), 400),
    ]
    .into_iter()
    .enumerate()
    {
        client.put("/_template/a", json!({"index_patterns": "*", "mappings": {"properties": theirs}})).ok();
        let created = client.put(&format!("/shop-{number}"), json!({"mappings": {"properties": own}}));
        assert_eq!(created.status, status, "{own} for {theirs}");
    }
}

#[test]
fn an_empty_array_maps_the_objects_of_its_key() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop/_doc/1", json!({"a.b": [], "c.d.e": [null], "f.g": null, "h": []})).ok();
    let object = json!({"type": "object"});
    assert_eq!(mappings(&client, "shop")["properties"], json!({"a": object, "c": {"properties": {"d": object}}}));
}
