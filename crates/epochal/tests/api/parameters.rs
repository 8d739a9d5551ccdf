//! The parameters of a search's script are numbers if they were written so, however long they are.

use super::*;
use crate::harness::{epochal, stdout};
use epochal_compat::ClusterVersion;

/// A tree of JSON would round these, so the bodies are texts.
const PARAMS: &str =
    r#"{"big":[100000000000000000001],"half":9007199254740993.5,"ids":[1.10],"text":"100000000000000000001"}"#;
const TEST: &str = "params.big[0] instanceof Number && params.big[0].toString() == params.text \
    && params.half > 9e15 && params.ids[0] == 1.1 && params.text instanceof String";

fn script(source: &str) -> String {
    format!(r#"{{"script":{{"source":"{source}","params":{PARAMS}}}}}"#)
}

fn filter() -> String {
    format!(r#"{{"script":{}}}"#, script(TEST))
}

fn shown(client: &Client, path: &str) -> String {
    ureq::get(format!("{}{path}", client.url)).call().unwrap().body_mut().read_to_string().unwrap()
}

#[test]
fn a_long_parameter_is_a_number_wherever_a_search_has_a_script() {
    let (_server, client) = shop();
    (0..2).for_each(|id| _ = client.put(&format!("/shop/_doc/{id}"), json!({"price": 1})).ok());
    let post = |path: &str, body: String| client.send("POST", path, body).ok();
    let (query, double) = (filter(), script("params.big[0] * 2.0"));
    let sort = double.replacen('{', r#"{"type":"number","#, 1);
    let all = format!(
        r#"{{"query":{query},"script_fields":{{"x":{double}}},"sort":{{"_script":{sort}}},"aggs":{{"most":{{"max":{double}}}}}}}"#
    );
    let templates = [
        format!(r#"{{"source":{all}}}"#),
        format!(r#"{{"source":"{{{{#toJson}}}}all{{{{/toJson}}}}","params":{{"all":{all}}}}}"#),
        format!(
            r#"{{"source":{},"params":{{"own":{PARAMS}}}}}"#,
            json!(all.replace(PARAMS, " {{#toJson}}own{{/toJson}} "))
        ),
    ];
    let mut answers = Vec::from_iter(templates.map(|body| post("/shop/_search/template", body)));
    answers.extend([
        post("/shop/_search", all.clone()),
        post("/shop/_msearch", format!("{{}}\n{all}\n"))["responses"][0].take(),
    ]);
    for answer in answers {
        let hit = &hits(&answer)[1];
        assert_eq!(
            [&hit["fields"]["x"][0], &hit["sort"][0], &answer["aggregations"]["most"]["value"]],
            [&json!(2e20); 3]
        );
    }

    let first = post("/shop/_search?scroll=1m", format!(r#"{{"query":{query},"size":1}}"#));
    let second = client.post("/_search/scroll", json!({"scroll": "1m", "scroll_id": first["_scroll_id"]})).ok();
    assert_eq!([hits(&first).len(), hits(&second).len()], [1, 1]);
    let copy = format!(r#"{{"source":{{"index":"shop","query":{query}}},"dest":{{"index":"copy"}}}}"#);
    assert_eq!(post("/_reindex", copy)["created"], 2);
    assert_eq!(post("/shop/_update_by_query", format!(r#"{{"query":{query}}}"#))["updated"], 2);
    assert_eq!(post("/shop/_delete_by_query", format!(r#"{{"query":{query}}}"#))["deleted"], 2);
}

#[test]
fn a_stored_filter_keeps_its_numbers_through_an_upgrade_and_a_backup() {
    let mut server = Server::start_at(ClusterVersion::V9);
    let client = server.client();
    let aliases = format!(r#"{{"aliases":{{"some":{{"filter":{}}}}}}}"#, filter());
    client.send("PUT", "/_index_template/shops", format!(r#"{{"index_patterns":"shop","template":{aliases}}}"#)).ok();
    client.put("/shop/_doc/1", json!({})).ok();
    assert_eq!(client.get("/some/_count").ok()["count"], 0, "a gateway of version 9 takes it for a string");
    server.upgrade();

    let (dir, other) = (tempfile::tempdir().unwrap(), Server::start());
    for (command, client) in [("backup", &server.client()), ("restore", &other.client())] {
        stdout(epochal().arg(command).arg(dir.path()).args(["--url", &client.url]).output().unwrap());
    }
    for client in [server.client(), other.client()] {
        assert_eq!(client.get("/some/_count").ok()["count"], 1);
        for path in ["/_alias/some", "/shop", "/_index_template/shops"] {
            assert!(shown(&client, path).contains(PARAMS), "{path}");
        }
    }
}
