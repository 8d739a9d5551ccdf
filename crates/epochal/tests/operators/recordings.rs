//! All that each release stored is still there in this build, before and after the upgrade is finished, and can be removed.
//!
//! The directories of all but the last two releases need an earlier program, so `tests/releases` has those.

use crate::harness::{
    Brought, Cluster, Recording, Server, assert_all_can_be_removed, assert_refused, epochal, files, stdout,
};
use serde_json::json;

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

fn open(recording: &Recording) {
    let cluster = recording.cluster();
    cluster.up();
    recording.assert_cluster_is_whole(&cluster);
}

#[test]
fn a_node_of_1578a5ae_opens_whole() {
    let recording = Recording::of_node("1578a5ae");
    recording.assert_node_is_whole(Server::start_from(&recording.data()));
}

#[test]
fn a_cluster_of_1578a5ae_opens_whole() {
    open(&Recording::of_cluster("1578a5ae"));
}

#[test]
fn a_follower_that_1578a5ae_promoted_opens_whole() {
    open(&Recording::of_successor("1578a5ae"));
}

#[test]
fn a_backup_of_1578a5ae_is_restored_whole() {
    restore("1578a5ae");
}

#[test]
fn a_snapshot_of_1578a5ae_is_restored_whole() {
    restore_from_the_repository("1578a5ae", Some("last"));
}

#[test]
fn a_continuous_backup_of_1578a5ae_is_restored_whole() {
    restore_from_the_repository("1578a5ae", None);
}

#[test]
fn a_node_of_b6cd905b_opens_whole() {
    let recording = Recording::of_node("b6cd905b");
    recording.assert_node_is_whole(Server::start_from(&recording.data()));
}

#[test]
fn a_cluster_of_b6cd905b_opens_whole() {
    open(&Recording::of_cluster("b6cd905b"));
}

#[test]
fn a_backup_of_b6cd905b_is_restored_whole() {
    restore("b6cd905b");
}

#[test]
fn a_snapshot_of_b6cd905b_is_restored_whole() {
    restore_from_the_repository("b6cd905b", Some("last"));
}

#[test]
fn a_continuous_backup_of_b6cd905b_is_restored_whole() {
    restore_from_the_repository("b6cd905b", None);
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

/// That release saved a template without the filters of its aliases.
#[test]
fn what_bb576157_saved_takes_no_filter_from_a_template_of_its_own_cluster() {
    let recording = Recording::of_cluster("bb576157");
    let lost = recording.cluster();
    let cluster = Cluster::start_with(&["--snapshot-folder", lost.snapshots().to_str().unwrap()]);
    let client = cluster.client(0);
    let aliases = json!({"logs": {}, "errors": {"filter": {"term": {"level": "error"}}}});
    let put_template = |priority: u64| {
        let mappings = json!({"properties": {"level": {"type": "keyword"}}});
        let template = json!({"settings": {"number_of_shards": 16}, "mappings": mappings, "aliases": aliases});
        client
            .put(
                "/_index_template/logs",
                json!({"index_patterns": ["logs-*"], "priority": priority, "template": template}),
            )
            .ok();
    };
    let assert_kept = |index: &str| {
        assert_eq!(client.get("/_index_template/logs").ok()["index_templates"][0]["index_template"]["priority"], 5);
        client.put(&format!("/{index}/_doc/1"), json!({"level": "info"})).ok();
        assert_eq!(client.get(&format!("/{index}/_alias")).ok()[index]["aliases"], aliases);
    };
    put_template(5);
    stdout(cluster.run(&["restore", recording.backup().to_str().unwrap()]));
    assert_kept("logs-after-the-backup");

    put_template(6);
    client.put("/_snapshot/vault", json!({"type": "fs", "settings": {"location": "vault", "readonly": true}})).ok();
    let body = json!({"indices": "-*", "include_global_state": true});
    client.post("/_snapshot/vault/last/_restore?wait_for_completion=true", body).ok();
    assert_kept("logs-after-the-snapshot");
}

#[test]
fn a_backup_of_b2e1ba4_is_restored_whole() {
    restore("b2e1ba4");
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
fn older_directories_are_left_as_they_are_and_the_refusal_names_the_way() {
    let through_the_last = "start release 0.9 on every node";
    let ways = [
        ("2cfd397", "`epochal migrate "),
        ("de33e19", through_the_last),
        ("b2e1ba4", through_the_last),
        ("bb576157", through_the_last),
    ];
    for (commit, way) in ways {
        let node = Recording::of_node(commit);
        let cluster = Recording::of_cluster(commit).cluster();
        let contents = || [node.data(), cluster.dir.path().join("data")].map(|dir| files(&dir));
        let before = contents();
        let mut serve = epochal();
        serve.args(["serve", "--port", &cluster.ports.first.to_string(), "--dir"]).arg(node.data());
        assert_refused(serve.output().unwrap(), way);
        assert_refused(cluster.run(&["cluster", "up"]), way);
        assert!(contents() == before, "a refused directory of {commit} was changed");
    }
}
