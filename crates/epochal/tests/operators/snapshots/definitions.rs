//! Whatever documents and definitions a cluster holds, both kinds of restore take.

use super::continuous::wait_until_covered;
use super::{Single, WAIT, take, write};
use crate::harness::{Client, epochal, stdout};
use crate::operators::restorable::{RESERVED, assert_restorable, contents, delete_all, run, templates};
use serde_json::{Value, json};
use std::path::Path;
use tempfile::TempDir;

fn restore_all(client: &Client, repository: &str) {
    client.post(&format!("/_snapshot/{repository}/all/_restore?{WAIT}"), json!({"include_global_state": true})).ok();
}

/// Fills a new node, and restores it from a backup and from a snapshot.
#[track_caller]
fn check(fill: impl Fn(&Client)) {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    fill(client);
    let before = (contents(client), templates(client));
    take(client, "all");
    assert_restorable(client);
    delete_all(client);
    restore_all(client, "vault");
    assert_eq!((contents(client), templates(client)), before);
}

#[test]
fn no_key_is_reserved() {
    check(|client| {
        let odd = json!({RESERVED: "1"});
        let settings = json!({"analysis": {"analyzer": {RESERVED: {"tokenizer": "standard"}}}, "merge": odd});
        let rules = json!([{RESERVED: {"match": "tag", "mapping": {"type": "keyword"}}}]);
        let definition = json!({"settings": settings, "mappings": {"_meta": odd, "dynamic_templates": rules}});
        client.put("/_index_template/odd", json!({"index_patterns": "shop", "template": definition})).ok();
        client.put("/shop/_doc/1", json!({"a": odd, "tag": "oak"})).ok();
        client.post("/shop/_update/1", json!({"doc": {"b": odd}})).ok();
        client
            .post("/shop/_update/1", json!({"script": {"source": "ctx._source.c = params.c", "params": {"c": odd}}}))
            .ok();
        assert_eq!(client.get("/shop/_doc/1?filter_path=_source.c").ok(), json!({"_source": {"c": odd}}));
        let mappings = client.get("/shop/_mapping").ok()["shop"]["mappings"].take();
        assert_eq!([&mappings["_meta"], &mappings["properties"]["tag"]], [&odd, &json!({"type": "keyword"})]);

        let file = tempfile::NamedTempFile::with_suffix(".ndjson").unwrap();
        std::fs::write(&file, format!("{}\n", json!({"_id": "2", "_source": odd}))).unwrap();
        stdout(epochal().args(["import", "other", "--url", &client.url]).arg(file.path()).output().unwrap());
        assert_eq!(client.get("/other/_source/2").ok(), odd);
    });
}

#[test]
fn a_similarity_stays_while_a_field_or_a_dynamic_template_names_it() {
    check(|client| {
        let field = json!({"type": "text", "similarity": "flat"});
        for (index, mappings) in [
            ("/field", json!({"properties": {"title": field}})),
            ("/template", json!({"dynamic_templates": [{"all": {"mapping": field}}]})),
            ("/neither", json!({})),
        ] {
            client.put(index, json!({"settings": {"similarity.flat.type": "boolean"}, "mappings": mappings})).ok();
            for name in ["similarity.flat.type", "similarity.*", "sim*", "*.type", "index.*"] {
                let status = client.put(&format!("{index}/_settings"), json!({name: null})).status;
                assert_eq!(status, if index == "/neither" { 200 } else { 400 }, "{index} {name}");
            }
        }
    });
}

#[test]
fn a_wide_index_with_the_most_settings_is_restored() {
    check(|client| {
        let settings = Value::from_iter((0..64).map(|number| (format!("similarity.s{number}.type"), "boolean")));
        let field = |number| (format!("f{number}"), json!({"type": "text", "similarity": format!("s{}", number % 64)}));
        let mappings = json!({"properties": Value::from_iter((0..300).map(field))});
        client.put("/shop", json!({"settings": settings, "mappings": mappings})).ok();
    });
}

/// The folder's README says what they hold.
#[test]
fn the_backups_that_the_last_release_could_not_restore_are_restored() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/operators/snapshots/odd-backups");
    let Single { client, .. } = &Single::start("--snapshot-folder", &folder);
    client.put("/_snapshot/old", json!({"type": "fs", "settings": {"location": "vault", "readonly": true}})).ok();
    let assert_whole = || {
        assert_eq!(client.get("/in-source/_source/1").ok(), json!({"a": {RESERVED: "red"}}));
        assert_eq!(
            client.get("/in-source/_settings").ok()["in-source"]["settings"]["index"]["mapping"]["total_fields"]["limit"],
            "-1"
        );
        client.get("/_index_template/unlimited").ok();
        let score =
            |field| client.get(&format!("/lost/_search?q={field}:oak")).ok()["hits"]["max_score"].as_f64().unwrap();
        assert_eq!(score("title"), score("usual"));
        assert_ne!(score("title"), score("other"));
    };
    run("restore", &folder.join("backup"), client);
    assert_whole();
    delete_all(client);
    restore_all(client, "old");
    assert_whole();
    assert_eq!(client.get("/in-mapping/_count?q=red").ok()["count"], 1);
}

#[test]
fn an_index_is_restored_with_its_write_blocks() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    client.put("/shop/_doc/1", json!({"title": "oak"})).ok();
    client.put("/shop/_alias/live", json!({})).ok();
    client.put("/shop/_settings", json!({"blocks.write": true, "blocks.read_only": true})).ok();
    let (before, backup) = (contents(client), folder.path().join("backup"));
    take(client, "all");
    run("backup", &backup, client);
    for restore in [&(|| run("restore", &backup, client)) as &dyn Fn(), &|| restore_all(client, "vault")] {
        client.put("/shop/_settings", json!({"blocks.read_only": false})).ok();
        delete_all(client);
        restore();
        assert_eq!(contents(client), before);
        client.put("/live/_doc/2", json!({})).expect(403);
    }
}

#[test]
fn a_wide_and_closed_index_is_restored_with_all_of_its_analyzers() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    // No setting's name may be longer.
    let analyzer = |number| (format!("analysis.analyzer.{number:a>292}.tokenizer"), "standard");
    let fields = Value::from_iter((0..300).map(|number| (format!("f{number}"), json!({"type": "long"}))));
    let definition = json!({"settings": Value::from_iter((0..64).map(analyzer)), "mappings": {"properties": fields}});
    client.put("/shop", definition).ok();
    client.put("/shop/_settings", json!({"blocks.write": true})).ok();
    client.send("POST", "/shop/_close", "").ok();
    let settings = || client.get("/shop/_settings?filter_path=-*.*.*.uuid").ok();
    let before = settings();
    take(client, "all");
    client.delete("/shop").ok();
    restore_all(client, "vault");
    assert_eq!(settings(), before);
}

#[test]
fn an_alias_with_the_deepest_filter_is_restored_from_a_backup_and_from_a_snapshot() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    let params = format!("{}1{}", r#"{"a":"#.repeat(123), "}".repeat(123));
    let alias =
        format!(r#"{{"filter":{{"script":{{"script":{{"source":"doc.number.value > 1","params":{params}}}}}}}}}"#);
    write(client, 0..5);
    client.send("PUT", "/shop/_alias/deep", alias).ok();
    let (shown, archive) = (client.get("/shop/_alias").text, folder.path().join("archive"));
    take(client, "all");
    client.delete("/shop").ok();
    client.post(&format!("/_snapshot/vault/all/_restore?{WAIT}"), json!({})).ok();
    crate::operators::restorable::run("backup", &archive, client);
    client.delete("/shop").ok();
    crate::operators::restorable::run("restore", &archive, client);
    assert_eq!((client.get("/shop/_alias").text, client.get("/shop/_count").ok()["count"].take()), (shown, json!(5)));
}

#[test]
fn the_command_replaces_no_newer_script_or_template_by_that_of_a_snapshot() {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({}));
    let definitions = |number: u64| {
        let script = json!({"script": {"lang": "painless", "source": number.to_string()}});
        [("/_scripts/tax", script), ("/_index_template/logs", json!({"index_patterns": "logs", "version": number}))]
    };
    definitions(1).into_iter().for_each(|(path, body)| _ = client.put(path, body).ok());
    take(client, "all");
    let words = ["restore", "--repository", "vault", "--snapshot", "all", "--url", &client.url];
    for (path, newer) in definitions(2) {
        let older = client.get(path).ok();
        client.put(path, newer).ok();
        crate::harness::assert_refused(epochal().args(words).output().unwrap(), "has another");
        client.delete(path).ok();
        stdout(epochal().args(words).output().unwrap());
        assert_eq!(client.get(path).ok(), older);
    }
}

/// Fills a new node, and looks at it then and after a restore of each kind. The last is of an epoch just before its indexes
/// were deleted.
fn assert_all_restores_keep(fill: impl Fn(&Client), look: impl Fn(&Client) -> Value) {
    let folder = TempDir::new().unwrap();
    let Single { client, .. } = &Single::with_vault(folder.path(), json!({"continuous": true}));
    let mark = || client.put("/other/_doc/1", json!({})).ok()["_epoch"].as_u64().unwrap();
    wait_until_covered(client, 1);
    fill(client);
    let (expected, archive) = (look(client), folder.path().join("archive"));
    wait_until_covered(client, mark());
    run("backup", &archive, client);
    take(client, "all");
    let epoch = mark();
    delete_all(client);
    run("restore", &archive, client);
    assert_eq!(look(client), expected);
    wait_until_covered(client, epoch);
    for (from, moment) in [("vault/all", json!({})), ("vault", json!({"epoch": epoch}))] {
        delete_all(client);
        client.post(&format!("/_snapshot/{from}/_restore?{WAIT}"), moment).ok();
        assert_eq!(look(client), expected, "from {from}");
    }
}

#[test]
fn a_text_that_got_its_index_prefixes_later_needs_no_room_for_their_terms() {
    let text = json!({"type": "text", "index_prefixes": {}});
    let fill = |client: &Client| {
        let mut fields = Value::from_iter((3..1000).map(|number| (format!("f{number}"), json!({"type": "long"}))));
        (fields["early"], fields["late"]) = (text.clone(), json!({"type": "text"}));
        client.put("/shop", json!({"mappings": {"properties": fields}})).ok();
        client.put("/shop/_doc/1", json!({"early": "oak cupboard", "late": "oak cupboard"})).ok();
        client.put("/shop/_mapping", json!({"properties": {"late": text}})).ok();
    };
    assert_all_restores_keep(fill, |client| {
        let found = ["early", "late"].map(|field| {
            let answer =
                client.post("/shop/_search", json!({"query": {"prefix": {field: "cup"}}, "profile": true})).ok();
            let has_terms = answer["profile"]["plans"].to_string().contains("_index_prefix");
            assert_eq!((&answer["hits"]["total"]["value"], has_terms), (&json!(1), field == "early"), "{answer}");
            answer["hits"].clone()
        });
        json!([found, client.get("/shop/_mapping").ok()])
    });
}

#[test]
fn a_text_that_gave_up_its_frequencies_later_keeps_its_scores() {
    let fields = |options: &str| {
        let text = json!({"type": "text", "index_options": options});
        json!({
            "title": {"type": "text", "index_options": options, "fields": {"again": text}},
            "typed": {"type": "search_as_you_type", "index_options": options},
            "part": {"type": "nested", "properties": {"title": text}},
            "always": {"type": "text", "index_options": "docs"},
            "back": {"type": "text", "index_options": if options == "docs" { "positions" } else { "docs" }},
        })
    };
    let write = |client: &Client, index: &str| {
        for (id, it) in ["oak oak oak oak elm", "oak oak elm ash"].iter().enumerate() {
            let document = json!({"title": it, "typed": it, "part": {"title": it}, "always": it, "back": it});
            client.put(&format!("/{index}/_doc/{id}"), document).ok();
        }
    };
    let fill = |client: &Client| {
        for index in ["/shop", "/empty"] {
            client.put(index, json!({"mappings": {"dynamic": false, "properties": fields("positions")}})).ok();
        }
        write(client, "shop");
        for index in ["shop", "empty"] {
            client.put(&format!("/{index}/_mapping"), json!({"properties": fields("docs")})).ok();
        }
    };
    assert_all_restores_keep(fill, |client| {
        write(client, "empty");
        let oaks = |field: &str| json!({"match": {field: "oak oak"}});
        let mut queries = ["title", "title.again", "typed", "typed._2gram", "always", "back"].map(oaks).to_vec();
        queries.push(json!({"nested": {"path": "part", "query": oaks("part.title")}}));
        let scores = |query: Value| {
            let path = |index| format!("/{index}/_search?filter_path=hits.hits._score");
            ["shop", "empty"].map(|index| client.post(&path(index), json!({"query": query})).ok())
        };
        let scores = Vec::from_iter(queries.into_iter().map(scores));
        (0..2).for_each(|id| _ = client.delete(&format!("/empty/_doc/{id}")).ok());
        json!([scores, client.get("/shop,empty/_mapping").ok()])
    });
}

#[test]
fn an_unfinished_index_keeps_the_aliases_that_it_reserves() {
    let fill = |client: &Client| {
        for (job, index, reserved) in [(1, "/shop", "reserved"), (2, "/stall", "withheld")] {
            let fill = json!({"token": format!("fill:{job}-1"), "phase": "rules_suspended", "aliases": {reserved: {}}});
            client.put(index, json!({"mappings": {"dynamic": false}, "fill": fill})).ok();
            client.post("/_epochal/fills", json!({"abandon": {"job": job.to_string()}})).ok();
        }
        client.put("/stall/_alias/given", json!({})).ok();
    };
    assert_all_restores_keep(fill, |client| {
        client.put("/reserved/_doc/1", json!({})).expect(400);
        client.put("/withheld/_doc/1", json!({})).expect(400);
        json!([client.get("/_epochal/fills").ok()["fills"], client.get("/shop,stall/_alias").ok()])
    });
}

#[test]
fn an_index_keeps_the_idle_options_that_it_was_given() {
    let mappings = json!({"properties": {"title": {"type": "text", "term_vector": "with_positions_offsets"}}});
    let fill = |client: &Client| {
        client.put("/shop", json!({"settings": {"number_of_shards": 1}, "mappings": mappings})).ok();
        client.put("/shop/_settings", json!({"number_of_replicas": 1})).ok();
    };
    assert_all_restores_keep(fill, |client| {
        let shop = client.get("/shop?filter_path=*.mappings,*.settings.index.number_of_*,*.settings.index.asked").ok();
        let settings = json!({"index": {"number_of_shards": "1", "number_of_replicas": "1"}});
        assert_eq!(shop, json!({"shop": {"mappings": mappings, "settings": settings}}));
        client.get("/_cat/indices/shop?format=json&h=pri").ok()
    });
}
