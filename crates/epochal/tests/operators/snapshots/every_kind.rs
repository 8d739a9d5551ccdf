//! After random changes of every definition, and odd documents, each kind of backup restores the same catalog and answers.

use super::continuous::wait_until_covered;
use super::{Single, WAIT, take};
use crate::harness::{Client, Cluster, epochal, stdout};
use crate::operators::restorable::{self, IDS, Request, contents, encoded, list_fields, run, templates};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{select, subsequence};
use proptest::strategy::ValueTree;
use proptest::test_runner::{RngSeed, TestRunner};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tempfile::TempDir;

/// The templates of both generators fit the first two.
const INDEXES: [&str; 6] = ["shop", "metrics", "s1", "s2", "c", "d"];
const SCRIPTS: &[&str] = &["p", "é /"];
const ALIASES: &[&str] = &["live", "anns", "É%"];
/// Each has a value of its own kind in most documents.
const FIELDS: &[&str] = &["title", "tag", "n", "day", "place", "parts", "hint"];

/// Some of an object's members.
fn some_of(all: Value, most: usize) -> impl Strategy<Value = Value> {
    subsequence(Vec::from_iter(all.as_object().unwrap().clone()), 0..=most).prop_map(Value::from_iter)
}

fn one_of(all: Value) -> impl Strategy<Value = Value> {
    select(all.as_array().unwrap().clone())
}

fn field() -> impl Strategy<Value = (&'static str, Value)> {
    let typed = |name, types: &'static [&str], options: Value| {
        (select(types), some_of(options, 2)).prop_map(move |(kind, mut field)| {
            field["type"] = kind.into();
            (name, field)
        })
    };
    let of_texts = json!({
        "analyzer": "english", "search_analyzer": "own", "similarity": "flat", "norms": false, "index_phrases": true,
        "index_prefixes": {}, "index_options": "docs", "copy_to": "tag", "position_increment_gap": 0, "meta": {"unit": "m"},
        "fields": {"raw": {"type": "keyword", "ignore_above": 9}, "own": {"type": "text", "analyzer": "own"}},
    });
    let of_keywords = json!({
        "normalizer": "lowercase", "ignore_above": 3, "null_value": "oak", "copy_to": "title", "index": false,
        "fields": {"words": {"type": "text"}},
    });
    let of_numbers = json!({"coerce": false, "ignore_malformed": true, "null_value": 7, "doc_values": false});
    let of_dates = json!({"format": "yyyy-MM-dd||epoch_second", "ignore_malformed": false, "null_value": "2024-03-05"});
    let of_objects = json!({"dynamic": false, "include_in_parent": true, "properties": {"n": {"type": "short"}}});
    prop_oneof![
        3 => typed("title", &["text", "text", "search_as_you_type", "match_only_text"], of_texts),
        2 => typed("tag", &["keyword", "keyword", "wildcard"], of_keywords),
        2 => typed("n", &["byte", "long", "unsigned_long", "half_float", "double", "rank_feature"], of_numbers),
        1 => typed("day", &["date", "date_nanos"], of_dates),
        1 => typed("place", &["geo_point", "ip"], json!({"ignore_malformed": true, "index": true})),
        2 => typed("parts", &["object", "nested", "flat_object", "rank_features"], of_objects),
        1 => typed("hint", &["completion"], json!({"analyzer": "own", "max_input_length": 5})),
        1 => select(vec![
            ("n", json!({"type": "scaled_float", "scaling_factor": 0.3})),
            ("parts", json!({"enabled": false})),
            ("also", json!({"type": "alias", "path": "title"})),
            ("also", json!({"type": "alias", "path": "tag"})),
        ]),
    ]
}

fn mappings() -> impl Strategy<Value = Value> {
    let of_roots = json!({
        "dynamic": false, "_meta": {"a": [1.5, null]}, "date_detection": false, "numeric_detection": true,
        "_source": {"excludes": ["tag"]}, "dynamic_date_formats": ["yyyy"], "_routing": {"required": true},
        "dynamic_templates": [{"t": {"match": "t*", "mapping": {"type": "text", "analyzer": "own"}}}],
    });
    (some_of(of_roots, 1), vec(field(), 0..3)).prop_map(|(mut root, fields)| {
        root["properties"] = fields.into_iter().collect();
        root
    })
}

fn settings() -> impl Strategy<Value = Value> {
    let all = json!({
        "max_result_window": 200, "refresh_interval": "5s", "query.default_field": ["title", "tag"], "changes": "after",
        "mapping.coerce": false, "mapping.ignore_malformed": true, "mapping.total_fields.limit": 6,
        "mapping.nested_objects.limit": 1, "mapping.depth.limit": 2, "similarity.default.type": "boolean",
        "analysis.analyzer.default_search.type": "keyword", "analysis.filter.same.synonyms": ["oak, elm"],
        "max_terms_count": 1, "hidden": false, "gc_deletes": "1s",
    });
    (some_of(all, 2), 0..4).prop_map(|(mut some, chance)| {
        some.as_object_mut().unwrap().values_mut().filter(|_| chance == 0).for_each(|it| *it = Value::Null);
        some
    })
}

fn alias() -> impl Strategy<Value = (&'static str, Value)> {
    let options =
        some_of(json!({"is_write_index": false, "is_hidden": true, "routing": "r", "search_routing": "1,2"}), 1);
    let filter = one_of(json!([
        {"term": {"tag": "Oak"}}, {"range": {"n": {"gt": 1.5}}}, {"match": {"title": "tables"}}, {"terms": {"n": [1, 7]}},
        {"nested": {"path": "parts", "query": {"term": {"parts.n": 7}}}},
    ]));
    (select(ALIASES), options, proptest::option::of(filter)).prop_map(|(name, mut alias, filter)| {
        alias.as_object_mut().unwrap().extend(filter.map(|it| ("filter".into(), it)));
        (name, alias)
    })
}

fn definition() -> impl Strategy<Value = Value> {
    (settings(), mappings(), vec(alias(), 0..2)).prop_map(|(mut settings, mappings, aliases)| {
        settings["similarity.flat.type"] = "boolean".into();
        settings["analysis.filter.same.type"] = "synonym".into();
        settings["analysis.filter.same.synonyms"] = json!(["oak, 7"]);
        settings["analysis.analyzer.own"] = json!({"tokenizer": "standard", "filter": ["lowercase", "same"]});
        json!({"settings": settings, "mappings": mappings, "aliases": Value::from_iter(aliases)})
    })
}

fn document() -> impl Strategy<Value = Value> {
    let value = |name| {
        let values = match name {
            "title" | "tag" | "hint" => json!(["Oak tables", ["oak", "tables of elm", "elm oak"], "Oak", "", 7, null]),
            "n" => json!([7, "7", 1.75, [1, 7], "", "many", null]),
            "day" => json!(["2024-03-05", "2024-03-05T01:02:03.000000007Z", 7, "2024", null]),
            "place" => json!(["7,7", {"lat": 1, "lon": 7}, "::7", null]),
            _ => json!([{"n": 7}, [{"n": 1, "tag": "Oak"}, {"n": 7}], {}, []]),
        };
        one_of(values).prop_map(move |value| (name, value))
    };
    vec(select(FIELDS).prop_flat_map(value), 1..3).prop_map(Value::from_iter)
}

/// Its path is below the index, unless it begins with `//`.
fn request() -> impl Strategy<Value = Request> {
    let request = |method, path: String, body: Value| (method, path, body.to_string());
    let bare = |method, path: String| (method, path, String::new());
    let name = |names| select(names).prop_map(encoded);
    let source =
        select(&["ctx._source.n = 7", "ctx._source.remove('tag') /* é\n\" */", "ctx._source.made = [1.5]"][..]);
    let script = prop_oneof![
        source.prop_map(|source| json!({"lang": "painless", "source": source})),
        Just(json!({"lang": "mustache", "source": {"query": {"match": {"title": "{{q}}"}}}})),
    ];
    let template = (0..3, definition()).prop_map(move |(number, mut parts)| match number {
        0 => {
            parts["index_patterns"] = "*".into();
            request("PUT", "//_template/all".into(), parts)
        }
        _ => {
            let body = json!({"index_patterns": "s*", "priority": number, "version": 3, "template": parts});
            request("PUT", format!("//_index_template/t{number}"), body)
        }
    });
    let of_cluster = prop_oneof![
        2 => template,
        1 => restorable::template().prop_map(|(path, body)| ("PUT", format!("/{path}"), body)),
        1 => (0..3).prop_map(move |number| bare("DELETE", format!("//_index_template/t{number}"))),
        3 => (name(SCRIPTS), script).prop_map(move |(id, it)| request("PUT", format!("//_scripts/{id}"), json!({"script": it}))),
        1 => name(SCRIPTS).prop_map(move |id| bare("DELETE", format!("//_scripts/{id}"))),
    ];
    let rare = prop_oneof![
        name(ALIASES).prop_map(move |alias| bare("DELETE", format!("/_alias/{alias}"))),
        (0..4).prop_map(move |chance| request("PUT", "/_settings".into(), json!({"blocks.write": chance == 0}))),
        Just(bare("POST", "/_update_by_query?conflicts=proceed".into())),
        Just(bare("DELETE", String::new())),
    ];
    prop_oneof![
        6 => restorable::request(),
        10 => (0..12, document()).prop_map(move |(id, it)| request("PUT", format!("/_doc/d{id}?routing=r"), it)),
        1 => (name(IDS), select(SCRIPTS))
            .prop_map(move |(id, it)| request("POST", format!("/_update/{id}"), json!({"script": {"id": it}}))),
        8 => mappings().prop_map(move |it| request("PUT", "/_mapping".into(), it)),
        3 => settings().prop_map(move |it| request("PUT", "/_settings".into(), it)),
        2 => alias().prop_map(move |(name, it)| request("PUT", format!("/_alias/{}", encoded(name)), it)),
        1 => of_cluster,
        1 => rare,
    ]
}

/// Tells whether it was accepted.
fn send(client: &Client, index: &str, (method, path, body): &Request) -> bool {
    let path = path.strip_prefix("//").map_or(format!("/{index}{path}"), |path| format!("/{path}"));
    let joint = if path.contains('?') { '&' } else { '?' };
    let reply = client.send(method, &format!("{path}{joint}timeout=60s"), body);
    println!("{} {method} {path} {body}", reply.status);
    // A 400 would say that nothing was written. So if only some documents no longer fit the mapping, the answer is a 500.
    let is_half_done = || {
        let answer: Value = reply.text.parse().unwrap();
        let are_misfits = |all: &Vec<Value>| !all.is_empty() && all.iter().all(|it| it["status"] == 400);
        let is_unknown = reply.status == 500 && answer["error"]["type"] == "outcome_unknown_exception";
        is_unknown && answer["updated"].as_u64() > Some(0) && answer["failures"].as_array().is_some_and(are_misfits)
    };
    assert!(reply.status < 500 || path.contains("/_update_by_query") && is_half_done(), "{reply:?}");
    reply.status < 300
}

/// The catalog, the documents, and the answers to searches of each field and each alias, by what was asked.
fn answers(client: &Client) -> BTreeMap<String, Value> {
    let mut all = BTreeMap::from([("templates".into(), json!(templates(client)))]);
    all.extend(
        SCRIPTS.iter().map(|id| (id.to_string(), client.get(&format!("/_scripts/{}", encoded(id))).text.into())),
    );
    let search = |name: &str, body: Value| {
        let shown = "filter_path=hits.hits._id,hits.hits._score,aggregations,suggest.*.options.text";
        let reply = client.post(&format!("/{}/_search?size=99&timeout=60s&{shown}", encoded(name)), body.clone());
        let mut answer = if reply.status == 200 { reply.ok() } else { json!({"status": reply.status}) };
        answer
            .pointer_mut("/hits/hits")
            .and_then(Value::as_array_mut)
            .into_iter()
            .for_each(|hits| hits.sort_by_key(Value::to_string));
        (format!("{name} {body}"), answer)
    };
    all.extend(ALIASES.iter().map(|alias| search(alias, json!({}))));
    for (name, index) in contents(client) {
        let mut fields = Vec::new();
        list_fields("", &index["mappings"], &mut fields);
        for field in &fields {
            let in_parts = json!({"nested": {"path": "parts", "query": {"exists": {"field": field}}}});
            let bodies = [
                json!({"query": {"match": {field: "7"}}}),
                json!({"query": {"match": {field: "Oak"}}}),
                json!({"query": {"match_phrase_prefix": {field: "oak tab"}}}),
                json!({"query": in_parts}),
                json!({"aggs": {"all": {"terms": {"field": field}}}}),
                json!({"suggest": {"all": {"prefix": "o", "completion": {"field": field, "size": 99}}}}),
            ];
            all.extend(bodies.map(|body| search(&name, body)));
        }
        all.extend([search(&name, json!({"query": {"query_string": {"query": "oak"}}}))]);
        all.extend(index.as_object().unwrap().iter().map(|(part, it)| (format!("{name} {part}"), it.clone())));
    }
    all
}

fn check(seed: u64) {
    let mut runner = TestRunner::new(ProptestConfig { rng_seed: RngSeed::Fixed(seed), ..Default::default() });
    let folder = TempDir::new().unwrap();
    let source = Single::with_vault(folder.path(), json!({"continuous": true}));
    let client = &source.client;
    wait_until_covered(client, 1);
    let mut send_some = |requests: BoxedStrategy<Request>, count: usize| {
        let all = vec((select(&INDEXES[..]), requests), count * INDEXES.len()).new_tree(&mut runner).unwrap().current();
        all.iter().filter(|(index, request)| send(client, index, request)).count()
    };
    send_some(definition().prop_map(|it| ("PUT", String::new(), it.to_string())).boxed(), 3);
    let [(epoch, earlier), (last_epoch, last)] = ["earlier", "last"].map(|name| {
        assert!(send_some(request().boxed(), 25) > 5 * INDEXES.len());
        let epoch = client.get("/_search?size=0").ok()["epoch"].as_u64().unwrap();
        take(client, name);
        (epoch, answers(client))
    });
    // An idle log takes its time.
    client.put("/_scripts/end", json!({"script": {"lang": "painless", "source": "1"}})).ok();
    wait_until_covered(client, last_epoch);
    run("backup", &folder.path().join("backup"), client);
    let Single { _process: process, home: (_ports, data), .. } = source;
    drop(process);
    let mut salvage = epochal();
    stdout(
        salvage
            .arg("salvage")
            .args([&folder.path().join("salvage"), data.path()])
            .arg("--accept-loss")
            .output()
            .unwrap(),
    );

    let kinds = [
        ("backup", None, &last),
        ("salvage", None, &last),
        ("vault/earlier", Some(json!({})), &earlier),
        ("vault/last", Some(json!({})), &last),
        ("vault", Some(json!({"epoch": epoch})), &earlier),
        ("vault", Some(json!({})), &last),
        ("vault/earlier", Some(json!({"epoch": last_epoch})), &last),
    ];
    for (from, moment, expected) in kinds {
        println!("seed {seed}, from {from} {moment:?}");
        let folder_flag = format!("--snapshot-folder={}", folder.path().display());
        let target = Cluster::start_with(&["--after-epoch=2000000000000", &folder_flag]);
        let client = &target.client(0);
        super::add_vault(client, json!({"readonly": true}));
        match moment {
            None => run("restore", &folder.path().join(from), client),
            Some(mut body) => {
                body["include_global_state"] = true.into();
                client.post(&format!("/_snapshot/{from}/_restore?{WAIT}"), body).ok();
            }
        }
        let found = answers(client);
        for (asked, answer) in expected {
            let found = found.get(asked).unwrap_or(&Value::Null);
            assert!(found == answer, "seed {seed}: from {from}, {asked} gives\n{found}, and not\n{answer}");
        }
        assert_eq!(found.len(), expected.len());
    }
}

/// `SEEDS` says how many seeds it takes, and `SEED_OFFSET` which is the first.
#[test]
fn every_kind_of_backup_restores_the_same_catalog_and_answers() {
    let number = |name, usual: u64| std::env::var(name).map_or(usual, |it| it.parse().unwrap());
    for seed in (number("SEED_OFFSET", 0)..).take(number("SEEDS", 1) as usize) {
        println!("seed {seed}");
        check(seed);
    }
}
