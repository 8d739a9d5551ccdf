//! Two disks of a set are lost, or a zone is down while a member restarts: the cluster waits, and says for what.

use super::complaint;
use crate::harness::{Client, Cluster, Server, assert_refused, epochal, stdout, wait_until};
use epochal_model::Slot;
use serde_json::{Value, json};
use std::fs;
use std::path::Path;
use std::process::Output;

fn status(client: &Client) -> Value {
    client.try_send("GET", "/_epochal/status", "").map_or(Value::Null, |reply| reply.json)
}

fn log(cluster: &Cluster, node: &str) -> String {
    fs::read_to_string(cluster.dir.path().join(format!("logs/{node}.log"))).unwrap()
}

fn has_logged_loss(cluster: &Cluster, node: &str) -> bool {
    log(cluster, node).lines().any(|line| line.contains("ERROR") && line.contains("epochal salvage"))
}

fn write(client: &Client, index: &str, ids: std::ops::Range<u32>) -> u64 {
    let lines = ids.flat_map(|id| [json!({"index": {"_id": id}}), json!({"title": format!("oak {id}")})]);
    let answer = client.post_lines(&format!("/{index}/_bulk?timeout=30s"), lines).ok();
    assert_eq!(answer["errors"], false);
    answer["items"][0]["index"]["_epoch"].as_u64().unwrap()
}

/// Has 50 documents written to every node, and 200 more to all but the `lagging`. Then all nodes are stopped, the
/// `wiped` ones lose their disks, and all are started. Gives the last epoch that was acknowledged.
fn lose_disks(cluster: &Cluster, lagging: &str, wiped: [&str; 2], meanwhile: impl Fn(&Client)) -> u64 {
    let client = cluster.client(0);
    let nodes = cluster.nodes();
    let early = write(&client, "shop", 0..50);
    client.put("/shop/_alias/store", json!({})).ok();
    wait_until("every node has the early documents and the alias", || {
        let status = status(&client);
        status["nodes"].as_array().unwrap().iter().all(|node| node["durable_epoch"].as_u64().unwrap() > early + 2)
    });
    cluster.kill(nodes.iter().position(|node| node.name == lagging).unwrap());
    meanwhile(&client);
    let last = write(&client, "shop", 50..250);
    stdout(cluster.run(&["cluster", "down"]));
    nodes.iter().filter(|node| wiped.contains(&&*node.name)).for_each(|node| fs::remove_dir_all(&node.dir).unwrap());
    (0..nodes.len()).for_each(|node| cluster.start_node(node));
    last
}

#[track_caller]
fn assert_halted(client: &Client) {
    assert_eq!(client.get("/_cluster/health").ok()["status"], "red");
    assert!(matches!(client.put("/shop/_doc/new?timeout=1s", json!({})).status, 500 | 503));
    client
        .post("/shop/_mget?timeout=1s", json!({"ids": Vec::from_iter((0..250).map(|id| id.to_string()))}))
        .expect(503);
}

fn salvage(cluster: &Cluster, to: &Path, flags: &[&str]) -> Output {
    epochal().arg("salvage").arg(to).args(cluster.nodes().iter().map(|node| &node.dir)).args(flags).output().unwrap()
}

fn restore(from: &Path, client: &Client) -> Output {
    epochal().arg("restore").arg(from).args(["--url", &client.url]).output().unwrap()
}

/// Does as the manual says, and gives the new cluster.
fn accept_loss(old: &Cluster) -> Cluster {
    let backup = old.dir.path().join("salvage");
    stdout(old.run(&["cluster", "down"]));
    let said = stdout(salvage(old, &backup, &["--accept-loss"]));
    let after_epoch = said.split_once("--after-epoch ").unwrap().1.split('`').next().unwrap();
    let new = Cluster::unstarted();
    stdout(new.run(&["cluster", "up", "--port", &new.ports.first.to_string(), "--after-epoch", after_epoch]));
    stdout(restore(&backup, &new.client(0)));
    new
}

fn oaks(client: &Client, index: &str, min_epoch: u64) -> Value {
    let query = json!({"query": {"match": {"title": "oak"}}});
    client.post(&format!("/{index}/_count?min_epoch={min_epoch}"), query).ok()["count"].take()
}

#[test]
fn two_lost_disks_stop_the_cluster_until_the_loss_is_accepted_and_epochs_still_grow() {
    let cluster = Cluster::start(3);
    let acknowledged = lose_disks(&cluster, "c1", ["a1", "b1"], |_| {});
    for (node, name) in ["a1", "b1", "c1"].into_iter().enumerate() {
        let client = cluster.client(node);
        wait_until("the status tells of the loss", || status(&client)["obstacles"].to_string().contains("may be lost"));
        wait_until("the log tells of it", || has_logged_loss(&cluster, name));
    }
    assert_halted(&cluster.client(0));

    let backup = cluster.dir.path().join("salvage");
    assert_refused(salvage(&cluster, &backup, &["--accept-loss"]), "must be stopped");
    stdout(cluster.run(&["cluster", "down"]));
    assert_refused(salvage(&cluster, &backup, &[]), "--accept-loss");
    assert!(!backup.exists());

    let new = accept_loss(&cluster);
    assert_eq!(oaks(&new.client(0), "store", acknowledged), 50);
    assert!(write(&new.client(0), "shop", 50..60) > acknowledged);
    assert!(complaint(restore(&backup, &Server::start().client())).contains("--after-epoch"));

    // An empty replica of the new cluster has to begin at its origin too.
    stdout(new.run(&["cluster", "replace", "b1"]));
    new.kill(0);
    assert_eq!(oaks(&new.client(1), "shop", acknowledged), 60);
}

#[test]
fn a_set_that_has_lost_an_epoch_says_so_though_the_coordinator_is_whole() {
    let cluster = Cluster::start(6);
    let acknowledged = lose_disks(&cluster, "c2", ["a2", "b2"], |_| {});
    let client = cluster.client(0);
    wait_until("the status names the set and the epoch", || {
        let nodes = status(&client)["nodes"].to_string();
        nodes.contains("no replica of partition-") && nodes.contains("may be lost")
    });
    wait_until("the log tells of it", || has_logged_loss(&cluster, "c2"));
    assert_halted(&client);

    let kept = oaks(&accept_loss(&cluster).client(0), "shop", acknowledged).as_u64().unwrap();
    assert!((51..250).contains(&kept), "the other partitions keep their share of the later writes, not {kept}");
}

#[test]
fn a_salvage_keeps_an_index_that_the_surviving_member_never_heard_of() {
    let cluster = Cluster::start(6);
    let acknowledged = lose_disks(&cluster, "c1", ["a1", "b1"], |client| _ = write(client, "later", 0..100));
    let client = cluster.client(0);
    wait_until("the status tells of the loss", || status(&client)["obstacles"].to_string().contains("may be lost"));
    let kept = oaks(&accept_loss(&cluster).client(0), "later", acknowledged).as_u64().unwrap();
    assert!((1..100).contains(&kept), "the second node of each zone holds half of them, not {kept}");
}

#[test]
fn a_member_that_restarts_while_a_zone_is_down_says_what_it_waits_for() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    write(&client, "shop", 0..10);
    // Two members that run would vacate the third's seat at once.
    cluster.freeze(1);
    cluster.kill(2);
    let process = cluster.nodes()[1].pid;
    assert_refused(cluster.run(&["cluster", "restart", "b1"]), "must hear from both of its peers");
    assert_eq!(cluster.nodes()[1].pid, process);

    cluster.kill(1);
    cluster.start_node(1);
    let settings = fs::read_to_string(cluster.dir.path().join("config/c1.toml")).unwrap();
    let cure = format!("--without-seed {}", settings.parse::<toml::Table>().unwrap()["listen"].as_str().unwrap());
    wait_until("its log says so", || log(&cluster, "b1").contains(&cure));
    assert!(stdout(epochal().args(["status", "--url", &client.url]).output().unwrap()).contains(&cure));

    fs::remove_dir_all(&cluster.nodes()[2].dir).unwrap();
    cluster.up();
    assert_eq!(status(&client)["obstacles"], json!([]));
    assert_eq!(oaks(&client, "shop", 0), 10);
}

#[test]
fn each_document_is_backed_up_and_salvaged_once_while_there_are_old_partitions_and_new() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    write(&client, "shop", 0..100);
    let before = client.send("POST", "/_epochal/backup", "").ok()["id"].take();
    stdout(cluster.run(&["cluster", "add", "--nodes", "6"]));
    let partitionings = json!([{"first": 0, "count": 4}, {"first": 4, "count": 6}]);
    let switched = json!({"partitionings": partitionings, "wanted": null, "repartitioning": false, "obstacle": null});
    wait_until("there are new partitions", || status(&client)["partitions"] == switched);
    client.delete("/shop/_doc/0").ok();
    let acknowledged = write(&client, "shop", 50..250);

    // A backup that began before the switch goes on reading the old partitions.
    let before = format!("/_epochal/backup/{}", before.as_str().unwrap());
    assert_eq!(client.get(&before).ok()["partitions"], 4);
    let backup = cluster.dir.path().join("backup");
    let saved = stdout(epochal().arg("backup").arg(&backup).args(["--url", &client.url]).output().unwrap());
    assert!(saved.contains(" 249 documents"), "{saved}");

    assert_eq!(oaks(&accept_loss(&cluster).client(0), "shop", acknowledged), 249);

    // A new partition that lacks a record from while it was filled gets those documents from the old ones.
    for partition in cluster.nodes().iter().map(|node| node.dir.join("partition-5")).filter(|dir| dir.exists()) {
        fs::remove_dir_all(partition.join("store")).unwrap();
        let logs = fs::read_dir(partition.join("log")).unwrap().map(|entry| entry.unwrap().path());
        let Some(log) = logs.min() else { continue };
        let mut bytes = fs::read(&log).unwrap();
        let first = bytes.windows(4).position(|window| window == b"oak ");
        first.into_iter().for_each(|first| bytes[first] ^= 1);
        fs::write(log, bytes).unwrap();
    }
    let said = stdout(salvage(&cluster, &cluster.dir.path().join("unfilled"), &["--accept-loss"]));
    assert!(said.contains("stands in") && said.contains(" 249 documents"), "{said}");

    // Without one of the new partitions, the old ones stand in for just its slots, as they were at the switch.
    cluster.nodes().iter().for_each(|node| drop(fs::remove_dir_all(node.dir.join("partition-5"))));
    let is_lost = |id: &u32| Slot::of(id.to_string()).0 % 6 == 1;
    let left = (0..250).filter(|id| if is_lost(id) { *id < 100 } else { *id > 0 }).count();
    let said = stdout(salvage(&cluster, &cluster.dir.path().join("second"), &["--accept-loss"]));
    assert!(said.contains("stands in") && said.contains(&format!(" {left} documents")), "{left}: {said}");
}
