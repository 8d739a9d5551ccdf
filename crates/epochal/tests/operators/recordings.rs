//! All that each release stored is still there in this build, before and after the upgrade is finished, and can be removed.
//!
//! The directories of 2cfd397 need that release's program, so `tests/releases` has those.

use crate::harness::{
    Brought, Client, Cluster, Recording, Server, assert_all_can_be_removed, assert_refused, epochal, files, stdout,
};
use epochal_compat::ClusterVersion;
use serde_json::json;

fn version(client: &Client) -> ClusterVersion {
    serde_json::from_value(client.get("/_epochal/status").ok()["cluster_version"].take()).unwrap()
}

fn open_a_node(commit: &str, opens_at: ClusterVersion) {
    let recording = Recording::of_node(commit);
    let mut server = Server::start_from(&recording.data());
    let client = server.client();
    assert_eq!(version(&client), opens_at);
    recording.compare(&client, Brought::InPlace);

    server.upgrade();
    recording.compare(&client, Brought::InPlace);
    server.restart();
    assert_eq!(version(&client), ClusterVersion::NEWEST);
    recording.compare(&client, Brought::InPlace);
    assert_all_can_be_removed(&recording, Brought::InPlace, &client, &[server.data()], || server.kill());
}

fn open_a_cluster(commit: &str, opens_at: ClusterVersion) {
    let recording = Recording::of_cluster(commit);
    let cluster = recording.cluster();
    let compare = || (0..3).for_each(|node| recording.compare(&cluster.client(node), Brought::InPlace));
    let client = cluster.client(0);
    cluster.up();
    assert_eq!(version(&client), opens_at);
    let split_terms = client.get("/_epochal/status").ok()["split_terms"].take();
    assert!(split_terms.as_array().unwrap().iter().any(|it| it["term"] == "sale" && it["pieces"][1].is_number()));
    compare();

    stdout(cluster.run(&["nodes", "finish-upgrade"]));
    compare();
    cluster.down();
    cluster.up();
    assert_eq!(version(&client), ClusterVersion::NEWEST);
    compare();
    assert_all_can_be_removed(&recording, Brought::InPlace, &client, &cluster.data(), || cluster.down());
    cluster.assert_no_errors_are_logged();
}

fn restore(commit: &str) {
    let recording = Recording::of_cluster(commit);
    let mut server = Server::start();
    let client = server.client();
    stdout(epochal().arg("restore").arg(recording.backup()).args(["--url", &client.url]).output().unwrap());
    recording.compare(&client, Brought::Restored);
    assert_all_can_be_removed(&recording, Brought::Restored, &client, &[server.data()], || server.kill());
}

fn restore_from_the_repository(commit: &str, snapshot: Option<&str>) {
    let recording = Recording::of_cluster(commit);
    let lost = recording.cluster();
    let cluster = Cluster::restored_from(&lost, snapshot);
    recording.compare(&cluster.client(0), Brought::Restored);
}

#[test]
fn a_node_of_bb576157_opens_whole() {
    open_a_node("bb576157", ClusterVersion::V8);
}

#[test]
fn a_cluster_of_bb576157_opens_whole() {
    open_a_cluster("bb576157", ClusterVersion::V8);
}

#[test]
fn a_template_of_bb576157_has_kept_the_filter_of_its_alias() {
    let server = Server::start_from(&Recording::of_node("bb576157").data());
    let client = server.client();
    client.put("/logs-2", json!({})).ok();
    let aliases = client.get("/logs-2/_alias").ok()["logs-2"]["aliases"].take();
    assert_eq!(aliases["errors"], json!({"filter": {"term": {"level": "error"}}}));
}

#[test]
fn a_backup_of_bb576157_is_restored_whole() {
    restore("bb576157");
}

#[test]
fn a_snapshot_of_bb576157_is_restored_whole() {
    restore_from_the_repository("bb576157", Some("last"));
}

#[test]
fn a_continuous_backup_of_bb576157_is_restored_whole() {
    restore_from_the_repository("bb576157", None);
}

#[test]
fn a_node_of_b2e1ba4_opens_whole() {
    open_a_node("b2e1ba4", ClusterVersion::V7);
}

#[test]
fn a_cluster_of_b2e1ba4_opens_whole() {
    open_a_cluster("b2e1ba4", ClusterVersion::V7);
}

#[test]
fn a_backup_of_b2e1ba4_is_restored_whole() {
    restore("b2e1ba4");
}

#[test]
fn a_node_of_de33e19_opens_whole() {
    open_a_node("de33e19", ClusterVersion::V7);
}

#[test]
fn a_cluster_of_de33e19_opens_whole() {
    open_a_cluster("de33e19", ClusterVersion::V7);
}

#[test]
fn a_backup_of_de33e19_is_restored_whole() {
    restore("de33e19");
}

#[test]
fn a_backup_of_2cfd397_is_restored_whole() {
    restore("2cfd397");
}

#[test]
fn directories_of_2cfd397_are_left_as_they_are_and_the_refusal_names_the_migration() {
    let node = Recording::of_node("2cfd397");
    let cluster = Recording::of_cluster("2cfd397").cluster();
    let contents = || [node.data(), cluster.dir.path().join("data")].map(|dir| files(&dir));
    let before = contents();
    let mut serve = epochal();
    serve.args(["serve", "--port", &cluster.ports.first.to_string(), "--dir"]).arg(node.data());
    assert_refused(serve.output().unwrap(), "`epochal migrate ");
    assert_refused(cluster.run(&["cluster", "up"]), "`epochal migrate ");
    assert!(contents() == before, "a refused directory was changed");
}
