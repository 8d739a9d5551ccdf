//! A cluster of an earlier release, with real data, is upgraded node by node while it serves.
//!
//! `EPOCHAL_UPGRADE_DOCUMENTS` says how many documents it holds, and `tools/release/check-upgrade` sets that.

use crate::harness::{
    Brought, Client, Cluster, Recording, assert_all_can_be_removed, differences, epochal, wait_until,
};
use crate::packages::{Edited, Packages, answers, pin};
use crate::{LAST, STEPPING_STONE, release, run};
use epochal_compat::ClusterVersion;
use serde_json::Value;
use std::process::Command;
use std::time::Instant;

const NODES: usize = 6;
const DEFAULT_DOCUMENTS: usize = 10_000;
/// The queries are made from so many documents.
const SAMPLES: usize = 20;

struct Upgrade {
    cluster: Cluster,
    recording: Recording,
    packages: Packages,
    /// The release opened this before the first edit, and answered the queries under it.
    first_pin: Value,
    queries: Vec<Value>,
    first_answers: Vec<Value>,
}

#[test]
fn a_cluster_of_the_last_release_is_upgraded_while_it_serves_and_is_whole_afterwards() {
    upgrade_from(LAST);
}

#[test]
fn so_is_one_of_the_release_before() {
    upgrade_from(STEPPING_STONE);
}

fn upgrade_from(commit: &str) {
    let program = release(commit);
    let old = || Command::new(&program);
    let recording = Recording::of_cluster(commit).beside("packages");
    let cluster = recording.cluster();
    run(old(), &cluster, &["cluster", "up"]);
    run(old(), &cluster, &["cluster", "add", "--nodes", "3"]);
    let client = cluster.client(0);
    let count = std::env::var("EPOCHAL_UPGRADE_DOCUMENTS").map_or(DEFAULT_DOCUMENTS, |count| count.parse().unwrap());
    let packages = Packages::load(&client, count);
    let (first_pin, queries) = (pin(&client), packages.queries(SAMPLES));
    let first_answers = answers(&client, &first_pin, &queries);
    let mut upgrade = Upgrade { cluster, recording, packages, first_pin, queries, first_answers };

    // The first node goes back once, onto what this build has written.
    (0..4).for_each(|node| upgrade.restart(epochal(), node));
    upgrade.restart(old(), 0);
    [4, 5, 0].into_iter().for_each(|node| upgrade.restart(epochal(), node));
    upgrade.run_while_serving(epochal(), &["nodes", "finish-upgrade"], None);
    // One zone opens what the new version has written, and the others go on with what they hold in memory.
    [0, 3].into_iter().for_each(|node| upgrade.restart(epochal(), node));

    let Upgrade { cluster, recording, mut packages, first_pin, queries, first_answers } = upgrade;
    // Each zone's gateway reads its own replicas.
    let zones = [0, 1, 2].map(|node| cluster.client(node));
    for client in &zones {
        assert_eq!(client.get("/_epochal/status").ok()["cluster_version"], ClusterVersion::NEWEST.0);
        recording.compare(client, Brought::InPlace);
        packages.assert_held(client, &first_pin, &Edited::new());
        packages.assert_held(client, &pin(client), &packages.edited);
        assert_answers(client, &first_pin, &queries, &first_answers);
    }
    if cluster.snapshots().exists() {
        // The release began a continuous backup, which has gone on through the upgrade.
        let newest = client.get("/_count").ok()["epoch"].as_u64().unwrap();
        wait_until("the backup has caught up", || {
            let covered = client.get("/_snapshot/vault/_continuous").ok()["covered"].take();
            covered.as_array().unwrap().iter().any(|span| span["to_epoch"].as_u64() >= Some(newest))
        });
        let restored = Cluster::restored_from(&cluster, None);
        let client = restored.client(0);
        recording.compare(&client, Brought::Restored);
        packages.assert_held(&client, &pin(&client), &packages.edited);
    }
    packages.undo_edits(&client);
    zones.iter().for_each(|client| assert_answers(client, &pin(client), &queries, &first_answers));
    println!("{count} documents and {} searches are right after {} edits.", queries.len(), packages.edits);

    packages.delete_all(&client);
    assert_all_can_be_removed(&recording, Brought::InPlace, &client, &cluster.data(), || cluster.down());
    cluster.assert_no_errors_are_logged();
}

impl Upgrade {
    fn restart(&mut self, build: Command, node: usize) {
        let name = self.cluster.nodes().swap_remove(node).name;
        self.run_while_serving(build, &["cluster", "restart", &name], Some(node));
    }

    /// Meanwhile every gateway but the `absent` one is written to and searched. No request may fail.
    fn run_while_serving(&mut self, build: Command, arguments: &[&str], absent: Option<usize>) {
        let Upgrade { cluster, recording, packages, first_pin, queries, first_answers } = self;
        let began = Instant::now();
        let clients = Vec::from_iter((0..NODES).filter(|&node| Some(node) != absent).map(|node| cluster.client(node)));
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| {
                let command = scope.spawn(|| run(build, cluster, arguments));
                for (turn, client) in clients.iter().cycle().enumerate() {
                    if turn >= clients.len() && command.is_finished() {
                        break;
                    }
                    for place in fastrand::choose_multiple(0..queries.len(), 10) {
                        assert_answers(client, first_pin, &queries[place..=place], &first_answers[place..=place]);
                    }
                }
                // The node that has just come back answers all that was recorded.
                recording.compare(&cluster.client(absent.unwrap_or(0)), Brought::InPlace);
            });
            clients.iter().cycle().take_while(|_| !reader.is_finished()).for_each(|client| packages.edit(client));
        });
        println!("`{}` under load: {:.1?}", arguments.join(" "), began.elapsed());
    }
}

#[track_caller]
fn assert_answers(client: &Client, pin: &Value, queries: &[Value], expected: &[Value]) {
    for ((query, expected), actual) in queries.iter().zip(expected).zip(answers(client, pin, queries)) {
        let differences = differences("", expected, &actual, &[]);
        assert!(differences.is_empty(), "{query}\n{:.3000}", differences.join("\n"));
    }
}
