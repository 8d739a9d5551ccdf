//! A data directory of each released cluster version that this build supports is still read.
//!
//! If this fails, a format has changed: see `docs/changing-formats.md`. `tools/formats release` writes a version's
//! directory, once.

use crate::harness::{Server, copy_files, epochal, stdout, wait_until};
use epochal_compat::{ClusterVersion, Supported};
use serde_json::{Value, json};
use std::ops::Range;
use std::path::{Path, PathBuf};

/// These are in segments, and the others only in the logs.
const FLUSHED: Range<u64> = 0..300;
const LOGGED: Range<u64> = 300..320;
/// One of each.
const DELETED: [u64; 2] = [7, 301];

fn fixture(version: ClusterVersion) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/formats/{version}"))
}

fn last_release() -> ClusterVersion {
    let record = Path::new(env!("CARGO_MANIFEST_DIR")).join("../compat/schema/released.txt");
    let text = std::fs::read_to_string(record).unwrap();
    ClusterVersion(text.lines().next().unwrap().rsplit(' ').next().unwrap().parse().unwrap())
}

fn listing(number: u64) -> Value {
    let colour = ["red", "green", "blue"][number as usize % 3];
    json!({"title": format!("{colour} lamp number {number}"), "colour": colour, "price": number})
}

#[test]
fn a_directory_of_each_version_is_searched_written_to_and_upgraded() {
    assert!(Supported::BUILD.oldest <= last_release(), "the last release cannot be upgraded from");
    for version in (Supported::BUILD.oldest.0..=last_release().0).map(ClusterVersion) {
        search_write_and_upgrade(&fixture(version), version);
    }
}

/// An upgrade rewrites no log or segment. This is version 5's directory, as the release of version 6 left it on finishing one.
#[test]
fn a_directory_that_has_been_upgraded_before_is_too() {
    search_write_and_upgrade(&fixture(ClusterVersion::V6).with_file_name("6-from-5"), ClusterVersion::V6);
}

/// `de33e19` wrote this directory. In `shop`, both `n` and the nested `parts.n` have the `null_value` 7, and both `blob` and a
/// dynamic template for `raw` are disabled objects. Its documents are:
///
/// ```text
/// old     {"n": "", "parts": [{"n": ""}, {"n": 7}]}
/// dotted  {"raw.colour": "red", "raw.size.unit": 1}
/// ```
fn with_the_rules_of_version_6() -> Server {
    Server::start_from(&fixture(ClusterVersion::V6).with_file_name("6-old-rules"))
}

#[test]
fn fields_of_version_6_get_the_present_rules_and_its_documents_keep_theirs_until_they_are_written() {
    for is_finished in [false, true] {
        let mut server = with_the_rules_of_version_6();
        if is_finished {
            server.upgrade();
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
}

#[test]
fn an_empty_number_of_version_6_is_restored_as_it_would_be_written_now() {
    let mut server = with_the_rules_of_version_6();
    server.upgrade();
    let client = server.client();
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

fn search_write_and_upgrade(directory: &Path, version: ClusterVersion) {
    let mut server = Server::start_from(directory);
    let client = server.client();
    let cluster_version = || client.get("/_epochal/status").ok()["cluster_version"].take();
    assert_eq!(cluster_version(), version.max(Supported::BUILD.oldest).0);
    let red_prices = || {
        let search = json!({"query": {"match": {"title": "red"}}, "sort": ["price"], "size": 500});
        let found = client.post("/current/_search", search).ok();
        Vec::from_iter(
            found["hits"]["hits"].as_array().unwrap().iter().map(|hit| hit["_source"]["price"].as_u64().unwrap()),
        )
    };
    let expected = Vec::from_iter((FLUSHED.start..LOGGED.end).step_by(3));
    assert_eq!(red_prices(), expected);
    assert_eq!(client.get("/shop/_count").ok()["count"], LOGGED.end - DELETED.len() as u64);
    assert_eq!(client.get("/shop/_doc/5").ok()["_source"], listing(5));
    for number in DELETED {
        client.get(&format!("/shop/_doc/{number}")).expect(404);
    }

    assert_eq!(client.put("/shop/_doc/0", listing(1)).ok()["_version"], 2);
    assert_eq!(red_prices(), expected[1..]);

    client.send("POST", "/_epochal/upgrade/finish", "").ok();
    client.put("/shop/_doc/3", listing(1)).ok();
    server.restart();
    assert_eq!(cluster_version(), ClusterVersion::NEWEST.0);
    assert_eq!(red_prices(), expected[2..]);
}

#[test]
#[ignore = "it writes the fixtures"]
fn write_a_directory_of_the_unreleased_version() {
    if ClusterVersion::NEWEST > last_release() {
        write_directory(ClusterVersion::NEWEST);
    }
}

fn write_directory(version: ClusterVersion) {
    let mut server = Server::start_at(version);
    let client = server.client();
    let properties = json!({"title": {"type": "text"}, "colour": {"type": "keyword"}, "price": {"type": "long"}});
    client.put("/shop", json!({"mappings": {"properties": properties}, "aliases": {"current": {}}})).ok();
    let write = |numbers: Range<u64>, deleted: u64| {
        let lines = numbers.flat_map(|number| [json!({"index": {"_id": number.to_string()}}), listing(number)]);
        assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
        client.delete(&format!("/shop/_doc/{deleted}")).ok();
    };
    write(FLUSHED, DELETED[0]);
    let is_flushed = |set: &str| server.data().join(set).join("store/manifest").exists();
    wait_until("both stores have a checkpoint", || is_flushed("partition-0") && is_flushed("group-0"));
    write(LOGGED, DELETED[1]);
    server.kill();

    let _ = std::fs::remove_dir_all(fixture(version));
    copy_files(&server.data(), &fixture(version));
}
