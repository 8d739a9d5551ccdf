//! Whatever a cluster has accepted can be backed up and restored, and is then the same.

use crate::harness::{Client, Cluster, Server, epochal, stdout};
use epochal_json::{Raw, RawBuf};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::TestRunner;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::path::Path;

const HIGHEST_VERSION: u64 = i64::MAX as u64;
const INDEXES: &[&str] = &["shop", "metrics", "é+%25&a=b", "...", ".a", "b", "c", "d", "e", "f", "g", "h"];
pub const IDS: &[&str] = &["1", "2", "a/b\n\"\0\\", " ", "_doc", "😀"];
/// Few, so that they meet: as a field and an object, or as a mapping's own words.
const KEYS: &[&str] =
    &["a", "b", "a.b", "b.a.a", "dynamic", "properties", "type", "é \\\"", "_source", "\\ud83d\\ude00", RESERVED];
/// A feature of `serde_json` would take this key for its own.
pub const RESERVED: &str = "$serde_json::private::RawValue";
const SCALARS: &[&str] = &[
    "1",
    "-0",
    "1.10",
    "1e999",
    "99999999999999999999",
    "true",
    "null",
    "[]",
    "{}",
    r#""""#,
    r#""7""#,
    r#""Oak ★""#,
    r#""2024-03-05""#,
    r#""\u0000\n""#,
    r#""\ud800""#,
];
const DYNAMIC: &[&str] = &["true", "false", "strict", "false_allow_templates", "strict_allow_templates"];
const TYPES: &[&str] =
    &["text", "keyword", "integer", "long", "float", "date", "boolean", "flat_object", "object", "nested"];

/// Its method, its path below the index, and its body. Many are refused, which does not matter.
pub type Request = (&'static str, String, String);

pub fn encoded(name: &str) -> String {
    utf8_percent_encode(name, NON_ALPHANUMERIC).to_string()
}

fn object_of(values: impl Strategy<Value = String>) -> impl Strategy<Value = String> {
    let space = select(&["", "", " ", "\r\n"][..]);
    let member = (select(KEYS), space, values).prop_map(|(key, space, value)| format!("\"{key}\":{space}{value}"));
    vec(member, 0..3).prop_map(|members| format!("{{{}}}", members.join(",")))
}

fn source() -> impl Strategy<Value = String> {
    object_of(select(SCALARS).prop_map(String::from).prop_recursive(2, 6, 2, |inner| {
        prop_oneof![object_of(inner.clone()), vec(inner, 1..3).prop_map(|items| format!("[{}]", items.join(",")))]
    }))
}

fn field() -> impl Strategy<Value = String> {
    let parameters = prop_oneof![
        6 => Just(String::new()),
        2 => select(DYNAMIC).prop_map(|dynamic| format!(r#","dynamic":"{dynamic}""#)),
        1 => select(TYPES).prop_map(|kind| format!(r#","fields":{{"b":{{"type":"{kind}"}}}}"#)),
        1 => select(&[r#","index":false"#, r#","doc_values":false"#, r#","store":true"#][..]).prop_map(String::from),
    ];
    (select(TYPES), parameters).prop_map(|(kind, parameters)| format!(r#"{{"type":"{kind}"{parameters}}}"#))
}

fn mapping() -> impl Strategy<Value = String> {
    let template = |dynamic: &str, kind: &str, mapping: &str| {
        let template = format!(r#"{{"t":{{"match_mapping_type":"{kind}","mapping":{mapping}}}}}"#);
        format!(r#"{{"dynamic":"{dynamic}","dynamic_templates":[{template}]}}"#)
    };
    prop_oneof![
        4 => object_of(field()).prop_map(|properties| format!(r#"{{"properties":{properties}}}"#)),
        2 => select(DYNAMIC).prop_map(|dynamic| format!(r#"{{"dynamic":"{dynamic}"}}"#)),
        1 => (select(DYNAMIC), select(&["*", "string", "long", "object"][..]), field())
            .prop_map(move |(dynamic, kind, mapping)| template(dynamic, kind, &mapping)),
        1 => select(DYNAMIC)
            .prop_map(move |it| template(it, "object", &format!(r#"{{"type":"object","dynamic":"{it}"}}"#))),
    ]
}

fn grams() -> Value {
    let tokenizer = json!({"grams": {"type": "ngram", "min_gram": 2, "max_gram": 10}});
    json!({"analysis": {"tokenizer": tokenizer, "analyzer": {"default": {"tokenizer": "grams"}}}})
}

/// Words that hardly ever repeat, and have few n-grams in common.
fn words(numbers: std::ops::Range<u64>) -> Vec<String> {
    numbers.map(|number| format!("{:x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 28)).collect()
}

fn nested(levels: usize) -> String {
    format!("{}1{}", r#"{"a":"#.repeat(levels), "}".repeat(levels))
}

/// Its path and its body.
pub fn template() -> impl Strategy<Value = (String, String)> {
    let levels = || prop_oneof![1..4_usize, 118..128_usize];
    let mappings = prop_oneof![
        mapping(),
        levels().prop_map(|it| format!(r#"{{"properties":{{"a":{{"type":"keyword","meta":{}}}}}}}"#, nested(it))),
    ];
    (0..3, mappings, proptest::option::of(levels())).prop_map(|(name, mappings, meta)| {
        let (api, rest) = match meta.map(nested) {
            Some(meta) => ("_index_template", format!(r#""_meta":{meta},"template":{{"mappings":{mappings}}}"#)),
            None => ("_template", format!(r#""mappings":{mappings}"#)),
        };
        (format!("/{api}/t{name}"), format!(r#"{{"index_patterns":["{}"],{rest}}}"#, INDEXES[name as usize]))
    })
}

/// Its covered values are copied to every group, so it is cheap where there is one, and may be too costly where there are 32.
fn large_document() -> impl Strategy<Value = Value> {
    prop_oneof![3 => 1..100_u64, 1 => 28_000..32_000_u64].prop_map(|count| json!({"tags": words(0..count)}))
}

fn creation() -> impl Strategy<Value = Request> {
    let settings = select(vec![
        json!({}),
        json!({"number_of_shards": 7, "split_hot_terms": false}),
        json!({"analysis.analyzer.default.type": "english"}),
        grams(),
        json!({"analysis": {"filter": {"same": {"type": "synonym", "synonyms": ["oak, ★"], "updateable": [{}]}}}}),
    ]);
    let mappings = prop_oneof![mapping(), Just(r#"{"dynamic":false}"#.to_owned())];
    (settings, mappings).prop_map(|(a, b)| ("PUT", String::new(), format!(r#"{{"settings":{a},"mappings":{b}}}"#)))
}

pub fn request() -> impl Strategy<Value = Request> {
    let id = || select(IDS).prop_map(encoded);
    let options = prop_oneof![
        4 => Just(String::new()),
        1 => id().prop_map(|routing| format!("routing={routing}")),
        2 => select(vec![0, 41, HIGHEST_VERSION]).prop_map(|it| format!("version={it}&version_type=external")),
    ];
    let alias = select(&["{}", r#"{"is_write_index":true}"#, r#"{"is_write_index":false}"#][..]);
    prop_oneof![
        8 => (id(), options, source()).prop_map(|(id, options, body)| ("PUT", format!("/_doc/{id}?{options}"), body)),
        2 => source().prop_map(|body| ("POST", "/_doc".into(), body)),
        3 => (id(), source()).prop_map(|(id, doc)| ("POST", format!("/_update/{id}"), format!(r#"{{"doc":{doc}}}"#))),
        1 => id().prop_map(|id| ("DELETE", format!("/_doc/{id}"), String::new())),
        5 => mapping().prop_map(|body| ("PUT", "/_mapping".into(), body)),
        1 => (select(&["live", "É%"][..]), alias)
            .prop_map(|(name, body)| ("PUT", format!("/_alias/{}", encoded(name)), body.into())),
    ]
}

/// All that a restore must keep of every index: its definition, its documents, and by which fields each is found.
pub fn contents(client: &Client) -> BTreeMap<String, Value> {
    let Value::Object(definitions) = client.get("/_all").ok() else { panic!("indexes are listed in an object") };
    let describe = |(name, mut index): (String, Value)| {
        index["settings"]["index"]["uuid"].take();
        index["settings"]["index"]["number_of_replicas"].take();
        let path = format!("/{}/_search", encoded(&name));
        let mut fields = Vec::new();
        list_fields("", &index["mappings"], &mut fields);
        for field in fields {
            let reply =
                client.post(&path, json!({"query": {"exists": {"field": field}}, "_source": false, "size": 99}));
            index["found"][field] = if reply.status == 200 { json!(hits(&reply.text)) } else { json!(reply.status) };
        }
        index["documents"] = json!(hits(&client.post(&path, json!({"version": true, "size": 99})).text));
        (name, index)
    };
    definitions.into_iter().map(describe).collect()
}

pub fn list_fields(prefix: &str, definition: &Value, fields: &mut Vec<String>) {
    for (name, inner) in ["properties", "fields"].iter().filter_map(|key| definition[key].as_object()).flatten() {
        fields.push(format!("{prefix}{name}"));
        list_fields(&format!("{prefix}{name}."), inner, fields);
    }
}

/// As sorted text, since sources may hold what no parser of values takes. A restore turns line breaks into spaces.
fn hits(answer: &str) -> Vec<String> {
    let member = |json: &str, name: &str| {
        epochal_json::from_str::<BTreeMap<&str, Raw>>(json).expect(answer)[name].get().to_owned()
    };
    let hits: Vec<RawBuf> = epochal_json::from_str(&member(&member(answer, "hits"), "hits")).unwrap();
    let mut hits = Vec::from_iter(hits.iter().map(|hit| hit.get().replace(['\r', '\n'], " ")));
    hits.sort();
    hits
}

pub fn run(command: &str, dir: &Path, client: &Client) {
    stdout(try_to_run(&[command], dir, client));
}

pub fn try_to_run(words: &[&str], dir: &Path, client: &Client) -> std::process::Output {
    epochal().args(words).arg(dir).args(["--url", &client.url]).output().unwrap()
}

pub fn delete_all(client: &Client) {
    for name in client.get("/_alias").ok().as_object().unwrap().keys() {
        client.delete(&format!("/{}?timeout=25s", encoded(name))).ok();
    }
    client.delete("/_index_template/*").ok();
    client.delete("/_template/*").ok();
}

pub fn templates(client: &Client) -> [String; 2] {
    ["/_index_template", "/_template"].map(|path| client.get(path).text)
}

#[track_caller]
pub fn assert_restorable(client: &Client) {
    assert_restorable_into(client, client);
}

#[track_caller]
fn assert_restorable_into(client: &Client, target: &Client) {
    let dir = tempfile::tempdir().unwrap();
    let before = (contents(client), templates(client));
    run("backup", dir.path(), client);
    delete_all(target);
    run("restore", dir.path(), target);
    let after = contents(target);
    assert!(after.keys().eq(before.0.keys()));
    before.0.iter().for_each(|(name, index)| assert_eq!(after[name], *index, "{name}"));
    assert_eq!(templates(target), before.1);
}

/// `PROPTEST_CASES` makes it longer.
#[test]
fn whatever_was_accepted_is_restored() {
    let server = Server::start();
    let client = server.client();
    let larger = Cluster::start_with(&["--groups", "32"]);
    let cases = std::env::var("PROPTEST_CASES").map_or(10, |cases| cases.parse().unwrap());
    let config = ProptestConfig { cases, max_shrink_time: 60_000, failure_persistence: None, ..Default::default() };
    let histories = vec((creation(), vec(request(), 0..40)), 1..=INDEXES.len());
    let inputs = (histories, vec(template(), 0..4), large_document());
    let outcome = TestRunner::new(config).run(&inputs, |(histories, templates, large)| {
        delete_all(&client);
        for (path, body) in &templates {
            assert!(client.send("PUT", path, body).status < 500);
        }
        client.put("/large", json!({"mappings": {"properties": {"tags": {"type": "keyword"}}}})).ok();
        client.put("/large/_doc/1?timeout=25s", large).ok();
        std::thread::scope(|scope| {
            for (name, (creation, requests)) in INDEXES.iter().zip(&histories) {
                let client = &client;
                scope.spawn(move || {
                    for (method, path, body) in std::iter::once(creation).chain(requests) {
                        let reply = client.send(method, &format!("/{}{path}", encoded(name)), body);
                        assert!(reply.status < 500, "{reply:?}");
                    }
                });
            }
        });
        assert_restorable_into(&client, &larger.client(0));
        Ok(())
    });
    outcome.unwrap();
}

#[test]
fn a_version_stays_at_the_highest_that_can_be_restored() {
    let server = Server::start();
    let client = server.client();
    client.put(&format!("/shop/_doc/1?version={HIGHEST_VERSION}&version_type=external"), json!({})).ok();
    assert_eq!(client.put("/shop/_doc/1", json!({"n": 1})).ok()["_version"], HIGHEST_VERSION);
    assert_restorable(&client);
}

#[test]
fn templates_are_restored_whatever_dynamic_they_name() {
    let server = Server::start();
    let client = server.client();
    let templates = json!([{"objects": {"mapping": {"type": "object", "dynamic": "strict"}}}]);
    for index in ["/kept", "/changed"] {
        client.put(index, json!({"mappings": {"dynamic": "strict", "dynamic_templates": templates}})).ok();
    }
    client.put("/changed/_mapping", json!({"dynamic": true})).ok();
    assert_restorable(&client);
}

#[test]
fn more_aliases_are_restored_than_one_request_may_add() {
    let server = Server::start();
    let client = server.client();
    for index in ["a", "b"] {
        let aliases = Value::from_iter((0..600).map(|number| (format!("{index}{number}"), json!({}))));
        client.put(&format!("/{index}"), json!({"aliases": aliases})).ok();
    }
    assert_restorable(&client);
}

#[test]
fn a_definition_of_any_depth_is_refused_or_restored() {
    let server = Server::start();
    let client = server.client();
    for depth in [50, 121, 122, 123] {
        let deep = (0..depth).fold(json!(1), |inner, _| json!([inner]));
        let filter = json!({"type": "synonym", "synonyms": [], "updateable": deep});
        let templates = json!([{"deep": {"mapping": {"a": deep}}}]);
        let settings = client.put(&format!("/s{depth}"), json!({"settings": {"analysis.filter.deep": filter}}));
        let mappings = client.put(&format!("/m{depth}"), json!({"mappings": {"dynamic_templates": templates}}));
        assert!(depth > 50 || (settings.status, mappings.status) == (200, 200));
    }
    assert_restorable(&client);
}

/// The first release made it, with a version beyond the highest, and before `★` was a word.
#[test]
fn a_backup_of_format_1_is_restored() {
    let server = Server::start();
    let client = server.client();
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/operators/backup-format-1");
    run("restore", &dir, &client);

    let manifest: Value = std::fs::read_to_string(dir.join("manifest.json")).unwrap().parse().unwrap();
    for (name, index) in contents(&client) {
        let mut saved = manifest["indexes"][&name]["definition"].clone();
        saved["settings"]["index"]["uuid"].take();
        saved["settings"]["index"]["number_of_replicas"].take();
        assert!(["aliases", "mappings", "settings"].iter().all(|part| index[part] == saved[part]), "{index}");
    }
    let count = |query: Value| client.post("/live/_count", json!({"query": query})).ok()["count"].take();
    assert_eq!(count(json!({"match": {"title": {"query": "cafe ★", "operator": "and"}}})), 1);
    assert_eq!(count(json!({"exists": {"field": "size"}})), 2);
    assert_eq!(client.get("/shop/_doc/early").ok()["_source"]["size"], "large");
    assert_eq!(client.get("/shop/_doc/routed?routing=r").ok()["_version"], 41);
    assert_eq!(client.get("/shop/_doc/highest").ok()["_version"], HIGHEST_VERSION);
    assert_eq!(client.get("/makers/_source/1").ok(), json!({"address": {}}));
}

#[test]
fn documents_that_are_too_much_work_for_one_bulk_are_restored_and_imported() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"settings": grams()})).ok();
    let document = |id: u64| json!({"text": words(100 * id..100 * id + 100).join(" ")});
    for first in (0..600).step_by(30) {
        let lines = (first..first + 30).flat_map(|id| [json!({"index": {"_id": id}}), document(id)]);
        assert_eq!(client.post_lines("/shop/_bulk?timeout=25s", lines).ok()["errors"], false);
    }
    let dir = tempfile::tempdir().unwrap();
    run("backup", dir.path(), &client);
    let small = Cluster::start_with(&["--memory", "768M"]);
    run("restore", dir.path(), &small.client(0));

    // As the manual has one index restored under another name.
    let manifest: Value = std::fs::read_to_string(dir.path().join("manifest.json")).unwrap().parse().unwrap();
    small.client(0).put("/renamed", manifest["indexes"]["shop"]["definition"].clone()).ok();
    stdout(small.run(&["import", "renamed", dir.path().join("0-0.ndjson.gz").to_str().unwrap()]));
    assert_eq!(small.client(0).get("/shop,renamed/_count?timeout=25s").ok()["count"], 1200);
}

#[test]
fn a_document_is_restored_into_more_groups_and_smaller_nodes_than_would_take_it_and_stays_editable() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"dynamic": false, "properties": {"tags": {"type": "keyword"}}}})).ok();
    let documents = [("costly", json!({"tags": words(0..32_000)})), ("large", json!({"a": "x".repeat(16_000_000)}))];
    let other = Cluster::start_with(&["--groups", "32", "--memory", "768M"]);
    other.client(0).put("/shop", json!({"mappings": {"properties": {"tags": {"type": "keyword"}}}})).ok();
    for (id, document) in documents {
        let path = format!("/shop/_doc/{id}?timeout=25s");
        client.put(&path, document.clone()).ok();
        assert!(matches!(other.client(0).put(&path, document).status, 400 | 413));
    }
    let dir = tempfile::tempdir().unwrap();
    run("backup", dir.path(), &client);
    delete_all(&other.client(0));
    run("restore", dir.path(), &other.client(0));
    other.client(0).post("/shop/_update/costly?timeout=25s", json!({"doc": {"stock": 1}})).ok();
    // As the manual has one index restored under another name.
    let manifest: Value = std::fs::read_to_string(dir.path().join("manifest.json")).unwrap().parse().unwrap();
    other.client(0).put("/renamed", manifest["indexes"]["shop"]["definition"].clone()).ok();
    stdout(other.run(&["import", "renamed", dir.path().join("0-0.ndjson.gz").to_str().unwrap()]));
    // Small nodes can also back it up again.
    run("backup", &dir.path().join("again"), &other.client(0));
}

#[test]
fn a_document_that_more_groups_have_made_costly_is_reindexed_but_not_into_costlier_fields() {
    let server = Server::start();
    let mappings =
        |tags: Value, name: &str| json!({"mappings": {"properties": {"tags": tags, "name": {"type": name}}}});
    let keyword = json!({"type": "keyword"});
    server.client().put("/shop", mappings(keyword.clone(), "text")).ok();
    server.client().put("/shop/_doc/1?timeout=25s", json!({"tags": words(0..32_000), "name": "oak"})).ok();
    let dir = tempfile::tempdir().unwrap();
    run("backup", dir.path(), &server.client());
    let cluster = Cluster::start_with(&["--groups", "32"]);
    let client = cluster.client(0);
    run("restore", dir.path(), &client);

    let copy = |index: &str, tags: Value| {
        client.put(&format!("/{index}"), mappings(tags, "keyword")).ok();
        client.post("/_reindex", json!({"source": {"index": "shop"}, "dest": {"index": index}}))
    };
    assert_eq!(copy("alike", keyword.clone()).ok()["created"], 1);
    copy("doubled", json!({"type": "keyword", "fields": {"again": keyword}})).expect(400);
}

/// A text that costs about 750 million to read once it has its multi-fields. It has few different words, so that
/// this takes little time.
fn outgrow_a_text(client: &Client) -> String {
    let text = json!({"type": "text"});
    client.put("/shop", json!({"mappings": {"properties": {"text": text}}})).ok();
    let long = format!("oak table {}", "-".repeat(1_000_000));
    client.put("/shop/_doc/1?timeout=60s", json!({"text": long, "stock": 0})).ok();
    let copies = Value::from_iter((0..125).map(|number| (format!("f{number}"), text.clone())));
    client.put("/shop/_mapping", json!({"properties": {"text": {"type": "text", "fields": copies}}})).ok();
    long
}

fn count(client: &Client, query: &str) -> Value {
    let query = json!({"query": {"query_string": {"query": query}}});
    client.post("/shop/_count?timeout=60s", query).ok()["count"].take()
}

#[test]
fn an_edit_of_an_outgrown_document_is_found_by_every_field() {
    let server = Server::start();
    let client = server.client();
    let long = outgrow_a_text(&client);
    let edit = |patch: Value| client.post("/shop/_update/1?timeout=120s", json!({"doc": patch})).ok();
    edit(json!({"stock": 1, "note": "new"}));
    assert_eq!(["stock:1", "note:new", "text.f124:oak"].map(|query| count(&client, query)), [1; 3]);
    edit(json!({"text": long.replace("oak", "elm")}));
    assert_eq!(["text.f3:oak", r#"text.f3:"elm table""#].map(|query| count(&client, query)), [0, 1]);
}

#[test]
fn an_outgrown_document_is_filled_by_a_query_and_restored_into_smaller_nodes() {
    let server = Server::start();
    let client = server.client();
    outgrow_a_text(&client);
    client.put("/shop/_doc/2", json!({"text": "oak chair"})).ok();
    assert_eq!(client.post("/shop/_update_by_query?timeout=120s", json!({})).ok()["updated"], 2);
    let dir = tempfile::tempdir().unwrap();
    run("backup", dir.path(), &client);

    let small = Cluster::start_with(&["--memory", "768M"]);
    let client = small.client(0);
    run("restore", dir.path(), &client);
    client.post("/shop/_update/1?timeout=120s", json!({"doc": {"stock": 10}})).ok();
    assert_eq!(count(&client, "text.f124:oak"), 2);
    assert_eq!(client.post("/shop/_delete_by_query?q=text:oak&timeout=120s", json!({})).ok()["deleted"], 2);
}

#[test]
fn a_document_is_restored_although_its_mapping_has_grown_wide() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop/_doc/1?timeout=25s", json!({"parts": vec![json!({"n": 1}); 400_000]})).ok();
    client.put("/shop/_doc/2?timeout=25s", Value::from_iter((0..990).map(|number| (format!("f{number}"), 1)))).ok();
    let dir = tempfile::tempdir().unwrap();
    run("backup", dir.path(), &client);
    delete_all(&client);
    run("restore", dir.path(), &client);
}

#[test]
fn the_deepest_template_and_the_largest_null_value_are_restored() {
    let server = Server::start();
    let client = server.client();
    client.send("PUT", "/_index_template/deep", format!(r#"{{"index_patterns":"a*","_meta":{}}}"#, nested(126))).ok();
    let field = json!({"type": "long", "null_value": "9223372036854775807.0"});
    client.put("/shop", json!({"mappings": {"properties": {"n": field}}})).ok();
    assert_restorable(&client);
}

#[test]
fn a_null_value_that_an_earlier_release_rounded_out_of_its_range_is_restored() {
    let server = Server::start();
    let client = server.client();
    let field = |null_value: i64| json!({"type": "long", "null_value": null_value});
    let properties = json!({"least": field(i64::MIN), "o": {"properties": {"most": field(i64::MAX)}}});
    client.put("/shop", json!({"mappings": {"properties": properties}})).ok();
    let dir = tempfile::tempdir().unwrap();
    run("backup", dir.path(), &client);

    let read = |name| std::fs::read_to_string(dir.path().join(name)).unwrap();
    let exact = read("manifest.json");
    let rounded = exact.replace("9223372036854775807", "9.223372036854776e+18");
    let rounded = rounded.replace("9223372036854775808", "9.223372036854776e+18");
    let sum = |text: &str| String::from_iter(Sha256::digest(text).iter().map(|byte| format!("{byte:02x}")));
    std::fs::write(dir.path().join("SHA256SUMS"), read("SHA256SUMS").replace(&sum(&exact), &sum(&rounded))).unwrap();
    std::fs::write(dir.path().join("manifest.json"), rounded).unwrap();
    delete_all(&client);
    run("restore", dir.path(), &client);
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"], properties);
}

/// Makes three indexes whose mappings rest on their `mapping` settings, now or earlier.
pub fn create_with_mapping_settings(client: &Client) {
    let wide = Value::from_iter((0..1200).map(|number| (format!("f{number}"), 1)));
    for name in ["wide", "lowered"] {
        client.put(&format!("/{name}"), json!({"settings": {"mapping.total_fields.limit": 2000}})).ok();
        client.put(&format!("/{name}/_doc/1?timeout=60s"), wide.clone()).ok();
    }
    client.put("/lowered/_settings", json!({"mapping.total_fields.limit": null})).ok();
    let settings = json!({"mapping.ignore_malformed": true, "mapping.coerce": false});
    client.put("/shop", json!({"settings": settings, "mappings": {"properties": {"n": {"type": "long"}}}})).ok();
    client.put("/shop/_doc/1", json!({"n": "many"})).ok();
    client.put("/shop/_doc/2", json!({"n": "7"})).ok();
}

#[test]
fn an_index_is_restored_with_the_settings_that_its_mapping_rests_on() {
    let server = Server::start();
    let client = server.client();
    create_with_mapping_settings(&client);
    assert_restorable(&client);
    assert_eq!(count(&client, "n:7"), 0);
}
