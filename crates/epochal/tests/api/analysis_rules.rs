//! An index keeps the rules of analysis that it was made under, so that its documents stay findable and removable.

use super::*;
use crate::harness::{epochal, stdout};
use epochal_compat::ClusterVersion;

fn definition() -> Value {
    let analysis = json!({
        "char_filter": {"clean": {"type": "pattern_replace", "pattern": "[^A-Z0-9--]"}},
        "filter": {"parts": {"type": "word_delimiter_graph", "type_table": [", => DIGIT"]}},
        "analyzer": {"sizes": {"tokenizer": "whitespace", "filter": ["parts"]}},
        "normalizer": {"codes": {"char_filter": ["clean"]}},
    });
    let properties =
        json!({"title": {"type": "text", "analyzer": "sizes"}, "code": {"type": "keyword", "normalizer": "codes"}});
    json!({"settings": {"analysis": analysis}, "mappings": {"properties": properties}})
}

/// Defines indexes and templates as the restore of a backup with those rules does.
fn of_version_7(client: &Client) -> Client {
    client.with_header("Epochal-Restoring", "true").with_header("Epochal-Saved-Rules", "7")
}

fn fill(client: &Client, index: &str) {
    client.put(&format!("/{index}/_doc/half"), json!({"title": "valve 1½", "code": "KT-40"})).ok();
    client.put(&format!("/{index}/_doc/larger"), json!({"title": "valve 1¾", "code": "KT40"})).ok();
}

/// How many documents have the first one's title, and its code. The rules of version 7 cannot tell the two apart.
fn counts(client: &Client, index: &str) -> [Value; 2] {
    [json!({"match_phrase": {"title": "valve 1½"}}), json!({"term": {"code": "KT-40"}})]
        .map(|query| client.post(&format!("/{index}/_count"), json!({"query": query})).ok()["count"].take())
}

#[test]
fn an_index_keeps_its_rules_through_an_upgrade_and_a_restore_and_a_reindex_brings_the_new_ones() {
    let mut server = Server::start_at(ClusterVersion::V9);
    of_version_7(&server.client()).put("/old", definition()).ok();
    fill(&server.client(), "old");
    server.upgrade();
    let client = server.client();
    client.put("/new", definition()).ok();
    client.post("/_reindex", json!({"source": {"index": "old"}, "dest": {"index": "new"}})).ok();
    assert_eq!([counts(&client, "old"), counts(&client, "new")], [[2, 2], [1, 1]]);

    let unused = json!({"analysis.filter.mine": {"type": "pattern_replace", "pattern": r"\Q1.5\E"}});
    client.put("/unused", json!({"settings": unused})).ok();
    let (dir, other) = (tempfile::tempdir().unwrap(), Server::start());
    for (command, client) in [("backup", &client), ("restore", &other.client())] {
        stdout(epochal().arg(command).arg(dir.path()).args(["--url", &client.url]).output().unwrap());
    }
    server.restart();
    for client in [server.client(), other.client()] {
        for (index, count) in [("old", 2), ("new", 1)] {
            assert_eq!(counts(&client, index), [count; 2], "{index}");
            client.put(&format!("/{index}/_doc/half"), json!({"title": "tap", "code": "B"})).ok();
            client.delete(&format!("/{index}/_doc/larger")).ok();
            assert_eq!(counts(&client, index), [0; 2], "{index}");
            fill(&client, index);
            assert_eq!(counts(&client, index), [count; 2], "{index}");
        }
    }
}

#[test]
fn a_backup_with_the_new_rules_waits_for_the_upgrade() {
    let server = Server::start_at(ClusterVersion::V9);
    let mut saved = definition();
    saved["settings"]["analysis_rules"] = "10".into();
    let reply = server.client().with_header("Epochal-Restoring", "true").put("/shop", saved);
    refused(reply, 400, "illegal_argument_exception", "finish the cluster's upgrade");
}

#[test]
fn a_template_keeps_its_rules_through_an_upgrade_until_it_is_put_again() {
    let mut server = Server::start_at(ClusterVersion::V9);
    let template = json!({"index_patterns": ["shop-*"], "template": definition()});
    of_version_7(&server.client()).put("/_index_template/shops", template.clone()).ok();
    server.upgrade();
    let client = server.client();
    client.put("/shop-requested", json!({})).ok();
    fill(&client, "shop-written");
    client.put("/_index_template/shops", template).ok();
    client.put("/shop-later", json!({})).ok();
    for (index, count) in [("shop-written", 2), ("shop-requested", 2), ("shop-later", 1)] {
        fill(&client, index);
        assert_eq!(counts(&client, index), [count; 2], "{index}");
    }
}

#[test]
fn a_template_keeps_its_rules_through_a_backup_and_a_snapshot() {
    let put = |client: &Client, name: &str| {
        let template = json!({"index_patterns": format!("{name}-*"), "template": definition()});
        client.put(&format!("/_index_template/{name}"), template).ok();
    };
    let mut server = Server::start_at(ClusterVersion::V9);
    put(&of_version_7(&server.client()), "old");
    server.upgrade();
    put(&server.client(), "new");
    let dir = tempfile::tempdir().unwrap();
    let other = crate::harness::Cluster::start_with(&["--snapshot-folder", dir.path().to_str().unwrap()]);
    let client = other.client(0);
    let assert_kept = |route: &str| {
        for (index, count) in [(format!("old-{route}"), 2), (format!("new-{route}"), 1)] {
            fill(&client, &index);
            assert_eq!(counts(&client, &index), [count; 2], "{index}");
        }
    };
    for (command, client) in [("backup", &server.client()), ("restore", &client)] {
        stdout(epochal().arg(command).arg(dir.path().join("backup")).args(["--url", &client.url]).output().unwrap());
    }
    assert_kept("backup");

    client.put("/_snapshot/vault", json!({"type": "fs", "settings": {"location": "vault"}})).ok();
    client.put("/_snapshot/vault/all?wait_for_completion=true", json!({})).ok();
    put(&client, "old");
    let body = json!({"indices": "-*", "include_global_state": true});
    client.post("/_snapshot/vault/all/_restore?wait_for_completion=true", body).ok();
    assert_kept("snapshot");
}
