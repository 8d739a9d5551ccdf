//! What would change answers in silence is refused.

use super::*;

#[test]
fn a_change_of_a_mapping_takes_no_parameter_back_by_leaving_it_out() {
    let server = Server::start();
    let client = server.client();
    let field = |parameter: &str, value: Value| json!({"properties": {"a.b": {"type": "long", "fields": {"c": {"type": "text", parameter: value}}}}});
    for (parameter, first, then) in [
        ("norms", json!(false), json!(true)),
        ("similarity", json!("boolean"), json!("BM25")),
        ("index_options", json!("docs"), json!("positions")),
        ("index_phrases", json!(true), json!(false)),
        ("index_prefixes", json!({}), Value::Null),
    ] {
        let path = format!("/{parameter}/_mapping");
        client.put(&format!("/{parameter}"), json!({"mappings": field(parameter, first.clone())})).ok();
        refused(client.put(&path, field("store", json!(false))), 400, "illegal_argument_exception", parameter);
        client.put(&path, field(parameter, first)).ok();
        client.put(&path, field(parameter, then)).ok();
        assert!(!client.get(&path).ok()[parameter].to_string().contains(parameter));
    }
    let mappings = json!({"_source": {"excludes": ["cost"]}, "properties": {"parts": {"type": "nested"}}});
    client.put("/shop", json!({"mappings": mappings})).ok();
    client.put("/shop/_mapping", mappings).ok();
    for (change, cause) in [
        (json!({"_source": {"enabled": true}}), "[excludes]"),
        (json!({"properties": {"parts": {"type": "object"}}}), "non-nested"),
    ] {
        refused(client.put("/shop/_mapping", change), 400, "illegal_argument_exception", cause);
    }
}

#[test]
fn no_write_gives_a_document_a_doc_count_whatever_its_mapping() {
    let server = Server::start();
    let client = server.client();
    let mapped = json!({"properties": {"_doc_count": {"type": "long"}}});
    for (index, mappings) in [("loose", json!({"dynamic": false})), ("mapped", mapped)] {
        client.put(&format!("/{index}"), json!({"mappings": mappings})).ok();
        client.put(&format!("/{index}/_doc/1"), json!({"a": "_doc_count", "b": {"_doc_count": 5}})).ok();
        for (path, body) in [
            ("_doc/1", r#"{"_doc_count": 5}"#),
            ("_doc/2?version=7&version_type=external", r#"{"_doc\u005fcount": 5}"#),
            ("_update/1", r#"{"doc": {"_doc_count": 5}}"#),
            ("_update/1", r#"{"script": "ctx._source._doc_count = 5"}"#),
            ("_update/2", r#"{"doc": {}, "upsert": {"_doc_count": 5}}"#),
        ] {
            refused(
                client.send("POST", &format!("/{index}/{path}"), body),
                400,
                "mapper_parsing_exception",
                "[_doc_count]",
            );
        }
    }
}
