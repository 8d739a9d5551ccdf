//! A data directory of each released cluster version that this build supports is still read.
//!
//! If this fails, a format has changed: see `docs/changing-formats.md`. `tools/formats release` writes a version's
//! directory, once. Those of earlier versions need the last release's program, so `tests/releases` has them.

use crate::harness::{
    DELETED, FLUSHED, LOGGED, Ports, Server, copy_files, fixture, listing, search_write_and_upgrade, this_build,
    wait_until,
};
use epochal_compat::{ClusterVersion, Supported};
use serde_json::json;
use std::ops::Range;
use std::path::Path;

fn last_release() -> ClusterVersion {
    let record = Path::new(env!("CARGO_MANIFEST_DIR")).join("../compat/schema/released.txt");
    let text = std::fs::read_to_string(record).unwrap();
    ClusterVersion(text.lines().next().unwrap().rsplit(' ').next().unwrap().parse().unwrap())
}

#[test]
fn a_directory_of_each_version_is_searched_written_to_and_upgraded() {
    assert!(Supported::BUILD.oldest <= last_release(), "the last release cannot be upgraded from");
    for version in (Supported::BUILD.oldest.0..=last_release().0).map(ClusterVersion) {
        search_write_and_upgrade(Server::start_from(&fixture(version)), version);
    }
}

#[test]
fn a_directory_of_the_last_release_starts_while_another_cluster_has_its_former_address() {
    let (mut first, moved) = (Server::start_at(last_release()), tempfile::tempdir().unwrap());
    first.client().put("/shop/_doc/1", listing(1)).ok();
    first.kill();
    copy_files(&first.data(), moved.path());
    std::fs::remove_dir_all(first.data()).unwrap();
    first.upgrade();
    assert_eq!(Server::start_from(moved.path()).client().get("/shop/_count").ok()["count"], 1);
}

#[test]
#[ignore = "it writes the fixtures"]
fn write_a_directory_of_the_unreleased_version() {
    if ClusterVersion::NEWEST > last_release() {
        write_directory(ClusterVersion::NEWEST);
    }
}

fn write_directory(version: ClusterVersion) {
    let mut server = Server::start_on(Ports::for_a_fixture(), this_build(), version, None);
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
