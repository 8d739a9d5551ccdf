//! The data of cluster versions 6 to 8 is whole in this build, after a step through release 0.9.

use crate::harness::{
    Client, Cluster, Recording, Server, epochal, fixture, passing_for, search_write_and_upgrade, stdout, wait_until,
};
use crate::leftovers::{clear_leftovers, step_through_release_0_9};
use crate::{STEPPING_STONE, release, run};
use epochal_compat::ClusterVersion;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

/// This build's server on a copy of an older directory.
fn taken_over(data: &Path) -> Server {
    let mut server = Server::start_program(&release(STEPPING_STONE), ClusterVersion::V9, Some(data));
    step_through_release_0_9(&mut server);
    server
}

/// They mostly wait for checkpoints, so they do that side by side.
fn for_each(names: &[&str], check: impl Fn(&str) + Sync) {
    std::thread::scope(|scope| names.iter().for_each(|name| drop(scope.spawn(|| check(name)))));
}

/// `6-from-5` is version 5's directory, as the release of version 6 left it on finishing an upgrade.
#[test]
fn a_directory_of_each_version_is_searched_written_to_and_upgraded() {
    for_each(&["6", "6-from-5", "7", "8"], |name| {
        search_write_and_upgrade(taken_over(&fixture(name)), ClusterVersion::V9)
    });
}

#[test]
fn a_node_of_each_release_opens_whole() {
    for_each(&["de33e19", "b2e1ba4", "bb576157"], |commit| {
        let recording = Recording::of_node(commit).without_pins();
        let server = taken_over(&recording.data());
        if commit == "bb576157" {
            assert_template_has_kept_its_filter(&server.client());
        }
        recording.assert_node_is_whole(server);
    });
}

/// That release stored the filter of a template's alias, but did not show it.
fn assert_template_has_kept_its_filter(client: &Client) {
    client.put("/logs-2", json!({})).ok();
    let aliases = client.get("/logs-2/_alias").ok()["logs-2"]["aliases"].take();
    assert_eq!(aliases["errors"], json!({"filter": {"term": {"level": "error"}}}));
    client.delete("/logs-2").ok();
}

fn open_a_cluster(commit: &str) {
    let recording = Recording::of_cluster(commit).without_pins();
    let cluster: Cluster = recording.cluster();
    let last = |arguments: &[&str]| run(Command::new(release(STEPPING_STONE)), &cluster, arguments);
    last(&["cluster", "up"]);
    last(&["nodes", "finish-upgrade"]);
    clear_leftovers(&cluster.client(0), cluster.dir.path());
    stdout(cluster.run(&["cluster", "restart", "a1"]));
    assert_both_builds_serve_the_slices_of_one_export(&cluster);
    stdout(cluster.run(&["cluster", "restart", "b1,c1"]));
    recording.assert_cluster_is_whole(&cluster);
}

/// Release 0.9 has a rule of its own for an index that is older than its version. Only the first node runs this build.
fn assert_both_builds_serve_the_slices_of_one_export(cluster: &Cluster) {
    let mut ids = Vec::new();
    for slice in 0..4 {
        let (client, body) = (cluster.client(slice % 2), json!({"slice": {"id": slice, "max": 4}, "size": 50}));
        let mut page = client.post("/shop/_search?scroll=1m&filter_path=_scroll_id,hits.hits._id", body).ok();
        while let Some(hits) = page["hits"]["hits"].as_array().filter(|hits| !hits.is_empty()) {
            ids.extend(hits.iter().map(|hit| hit["_id"].to_string()));
            page = cluster.client(1).post("/_search/scroll", json!({"scroll_id": page["_scroll_id"]})).ok();
        }
    }
    let count = cluster.client(0).get("/shop/_count").ok()["count"].take();
    assert_eq!([ids.len(), BTreeSet::from_iter(&ids).len()], [count.as_u64().unwrap() as usize; 2]);
    cluster.client(0).delete("/_search/point_in_time/_all").ok();
}

#[test]
fn a_cluster_of_de33e19_opens_whole() {
    open_a_cluster("de33e19");
}

#[test]
fn a_cluster_of_b2e1ba4_opens_whole() {
    open_a_cluster("b2e1ba4");
}

#[test]
fn a_cluster_of_bb576157_opens_whole() {
    open_a_cluster("bb576157");
}

/// `de33e19` wrote this directory. In `shop`, both `n` and the nested `parts.n` have the `null_value` 7, and both `blob` and a
/// dynamic template for `raw` are disabled objects. Its documents are:
///
/// ```text
/// old     {"n": "", "parts": [{"n": ""}, {"n": 7}]}
/// dotted  {"raw.colour": "red", "raw.size.unit": 1}
/// ```
#[test]
fn fields_of_version_6_get_the_present_rules_and_its_documents_keep_theirs_until_they_are_written_or_restored() {
    let mut first = taken_over(&fixture("6-old-rules"));
    first.kill();
    for is_finished in [false, true] {
        let server = Server::start_from(&first.data());
        if is_finished {
            server.finish_upgrade();
        }
        let client = server.client();
        let search = |query| client.post("/shop/_search", json!({"query": query})).ok()["hits"].take();
        let sevens = || search(json!({"term": {"n": 7}}));
        // That release mapped the dotted key in spite of the template, and found the document by it.
        assert_eq!(search(json!({"multi_match": {"query": "red"}}))["total"]["value"], 1);
        client.put("/shop/_doc/new", json!({"n": ""})).ok();
        client.put("/shop/_doc/dotted", json!({"blob.colour": "red", "raw.weight": 2})).ok();
        assert_eq!((&sevens()["total"]["value"], &sevens()["hits"][0]["_id"]), (&json!(1), &json!("new")));

        // Inner hits come of reading the source again, which must give what it gave at first.
        let nested = json!({"nested": {"path": "parts", "query": {"term": {"parts.n": 7}}, "inner_hits": {}}});
        let parts =
            || search(nested.clone())["hits"][0]["inner_hits"]["parts"]["hits"]["hits"].as_array().unwrap().len();
        assert_eq!(parts(), 1);
        client.post("/shop/_update_by_query", json!({})).ok();
        assert_eq!((&sevens()["total"]["value"], parts()), (&json!(2), 2));
    }

    first.upgrade();
    let client = first.client();
    let sevens = || client.get("/shop/_count?q=n:7").ok()["count"].take();
    assert_eq!(sevens(), 0);

    let dir = tempfile::tempdir().unwrap();
    let run = |verb| stdout(epochal().arg(verb).arg(dir.path()).args(["--url", &client.url]).output().unwrap());
    run("backup");
    client.delete("/shop").ok();
    run("restore");
    let restored = client.get("/shop/_doc/old").ok();
    assert_eq!((sevens(), &restored["_source"]["n"], &restored["_version"]), (json!(1), &json!(""), &json!(1)));
}

#[test]
fn a_restore_that_version_7_left_unfinished_stays_so_after_the_upgrade() {
    let mut server = Server::start_program(&release(STEPPING_STONE), ClusterVersion::V7, None);
    let client = server.client();
    let indexes =
        [("closed", '$', Some(true)), ("rules_suspended", '=', Some(true)), ("open", '~', None), ("whole", '@', None)];
    for (name, digit, takes_writes) in indexes {
        let aliases = json!({format!("{}{digit}", "~".repeat(42)): {"is_write_index": takes_writes}});
        client.put(&format!("/{name}"), json!({"mappings": {"dynamic": false}, "aliases": aliases})).ok();
    }
    let taken =
        |source: Value| indexes.map(|(name, ..)| client.post(&format!("/{name}/_doc"), source.clone()).status == 201);
    let assert_refusals = || {
        assert_eq!(taken(json!({})), [false, true, true, true]);
        assert_eq!(taken(json!({"colour": "red"})), [false, false, true, true]);
    };
    assert_refusals();
    step_through_release_0_9(&mut server);
    client.put("/whole/_doc/1", json!({})).ok();
    assert_refusals();
    let fills = ["closed", "rules_suspended", "open"]
        .map(|it| json!({"index": it, "phase": it, "running": false, "aliases": {}}));
    assert_eq!(client.get("/_epochal/fills").ok()["fills"], json!(fills));
    assert!(client.put("/old", json!({"aliases": {"~".repeat(43): {}}})).text.contains("an earlier release"));

    let dir = tempfile::tempdir().unwrap();
    let backup = epochal().arg("backup").arg(dir.path()).args(["--url", &client.url]).output().unwrap();
    let notes = String::from_utf8_lossy(&backup.stderr);
    assert_eq!(indexes.map(|(name, ..)| notes.contains(&format!("not finished {name}"))), [true, true, true, false]);
    client.delete("/_epochal/fills/closed").ok();
    assert_eq!(taken(json!({"colour": "red"})), [true, false, true, true]);
}

#[test]
fn fields_and_documents_of_version_8_keep_their_rules() {
    let mut server = Server::start_program(&release(STEPPING_STONE), ClusterVersion::V8, None);
    let client = server.client();
    let points = json!({"at": {"type": "geo_point", "ignore_malformed": true}});
    client.put("/points", json!({"mappings": {"properties": points}})).ok();
    let boxes = json!({"a": {"type": "search_as_you_type", "analyzer": "stop"}});
    client.put("/boxes", json!({"mappings": {"properties": boxes}})).ok();
    for text in ["the table", "oak table", "oak table top", "oak of the pine top", "oak of pine top"] {
        client.put(&format!("/boxes/_doc/{}", text.replace(' ', "%20")), json!({"a": text})).ok();
    }
    client.put("/loose", json!({"mappings": {"dynamic": false}})).ok();
    for index in ["loose", "mapped"] {
        client.put(&format!("/{index}/_doc/1"), json!({"_doc_count": 5})).ok();
    }
    step_through_release_0_9(&mut server);
    server.finish_upgrade();

    assert_points_do_not_wrap(&client);
    assert_no_shingle_begins_with_a_stop_word(&client);
    let (backup, other) = (tempfile::tempdir().unwrap(), Server::start());
    for (command, client) in [("backup", &client), ("restore", &other.client())] {
        stdout(epochal().arg(command).arg(backup.path()).args(["--url", &client.url]).output().unwrap());
    }
    for client in [client, other.client()] {
        client.put("/loose/_mapping", json!({"dynamic": true})).ok();
        for index in ["loose", "mapped"] {
            assert_eq!(client.get(&format!("/{index}/_source/1")).ok(), json!({"_doc_count": 5}));
            client.post(&format!("/{index}/_update/1"), json!({"doc": {"price": 7}})).ok();
        }
    }
}

fn assert_points_do_not_wrap(client: &Client) {
    let near = json!({"query": {"geo_distance": {"distance": "20km", "at": [13.4, 52.5]}}});
    for at in [json!([373.4, 52.5]), json!("52.5,-346.6"), json!([-166.6, 127.5]), json!({"geohash": "u33d8v"})] {
        client.put("/points/_doc/1", json!({"at": at})).ok();
        assert_eq!(client.post("/points/_count", near.clone()).ok()["count"], 0, "{at}");
    }
}

fn assert_no_shingle_begins_with_a_stop_word(client: &Client) {
    for (kind, text, expected) in [
        ("match_bool_prefix", "of ta", &[][..]),
        ("match_bool_prefix", "table of", &[]),
        ("match_phrase_prefix", "of ta", &[]),
        ("match_phrase_prefix", "table of pi", &["oak table", "oak table top", "the table"]),
        ("match_phrase_prefix", "the oak ta", &["oak table", "oak table top"]),
        ("match_phrase_prefix", "table of", &["oak table", "oak table top", "the table"]),
        ("match_phrase_prefix", "oak table of", &["oak table", "oak table top"]),
        // Such a field has not kept the widths of its gaps.
        ("match_phrase", "oak of the pine top", &["oak of pine top", "oak of the pine top"]),
    ] {
        let found = client.post("/boxes/_search", json!({"query": {kind: {"a._2gram": text}}})).ok();
        let mut ids =
            Vec::from_iter(found["hits"]["hits"].as_array().unwrap().iter().flat_map(|hit| hit["_id"].as_str()));
        ids.sort();
        assert_eq!(ids, expected, "{text}");
    }
}

/// In later versions, an index cannot become stricter.
#[test]
fn a_continuous_backup_of_version_8_is_replayed_across_a_default_that_became_stricter_than_its_documents() {
    let old = Cluster::unstarted();
    std::fs::create_dir(old.snapshots()).unwrap();
    let flags = [format!("--port={}", old.ports.first), format!("--snapshot-folder={}", old.snapshots().display())];
    run(passing_for(&release(STEPPING_STONE), ClusterVersion::V8), &old, &["cluster", "up", &flags[0], &flags[1]]);
    let client = old.client(0);
    let write = |id: &str, n: Value| {
        let epoch = client.put(&format!("/shop/_doc/{id}"), json!({"n": n})).ok()["_epoch"].as_u64();
        move |span: &Value| span["to_epoch"].as_u64() >= epoch
    };
    let await_backup = |has_it: &dyn Fn(&Value) -> bool| {
        let covered = || client.get("/_snapshot/vault/_continuous").ok()["covered"].take();
        wait_until("the backup has it", || covered().as_array().unwrap().iter().any(has_it));
    };
    let _ = write("first", json!(1));
    let has_quoted = write("quoted", json!("7"));
    client.put("/_snapshot/vault", json!({"type": "fs", "settings": {"location": "vault", "continuous": true}})).ok();
    await_backup(&has_quoted);
    client.put("/shop/_settings", json!({"mapping": {"ignore_malformed": true, "coerce": false}})).ok();
    await_backup(&write("later", json!(7)));
    assert_eq!(Cluster::restored_from(&old, None).client(0).get("/shop/_count?q=n:7").ok()["count"], 2);
}
