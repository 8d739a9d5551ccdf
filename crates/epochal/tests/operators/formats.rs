//! A data directory of each released cluster version that this build supports is still read.
//!
//! If this fails, a format has changed: see `docs/changing-formats.md`. `tools/formats release` writes a version's
//! directory, once.

use crate::harness::{Server, copy_files, wait_until};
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
    for version in (Supported::WHILE_RAISING.oldest.0..=last_release().0).map(ClusterVersion) {
        search_write_and_upgrade(&fixture(version), version);
    }
}

/// An upgrade rewrites no log or segment. This is version 5's directory, as the release of version 6 left it on finishing one.
#[test]
fn a_directory_that_has_been_upgraded_before_is_too() {
    search_write_and_upgrade(&fixture(ClusterVersion::V6).with_file_name("6-from-5"), ClusterVersion::V6);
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
