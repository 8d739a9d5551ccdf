//! A cluster at release 0.9's version may still need earlier rules. This build says so, and what it says can be done.
//!
//! Release 0.9 passes for the earlier ones here, as `EPOCHAL_MAX_VERSION` makes it.

use crate::harness::{
    Client, Cluster, Server, assert_refused, epochal, files, passing_for, stdout, this_build, wait_until,
};
use crate::{STEPPING_STONE, release, run};
use epochal_compat::ClusterVersion;
use serde_json::{Value, json};
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};

const CURE: &str = "`epochal prepare-upgrade ";

fn prepare(client: &Client, dir: &Path) -> Output {
    epochal().arg("prepare-upgrade").arg(dir).args(["--url", &client.url]).output().unwrap()
}

/// Does all that the refusals say, while release 0.9 runs in a node's or a cluster's directory.
pub fn clear_leftovers(client: &Client, dir: &Path) {
    client.delete("/_search/point_in_time/_all").ok();
    loop {
        let output = prepare(client, dir);
        if output.status.success() {
            return;
        }
        assert_refused(output, "the conversion of [");
        let converting = || client.get("/_epochal/status").ok()["conversion"]["indexes"].take();
        wait_until("the conversions have ended", || converting() == json!([]));
    }
}

/// Leaves the server running this build, at release 0.9's version.
pub fn step_through_release_0_9(server: &mut Server) {
    finish_with_the_last_release(server);
    clear_leftovers(&server.client(), &server.data());
    server.restart_as(this_build(), ClusterVersion::NEWEST);
}

fn finish_with_the_last_release(server: &mut Server) {
    server.restart_as(&release(STEPPING_STONE), ClusterVersion::V9);
    server.finish_upgrade();
    // The directory names the version once the node has heard of it.
    server.restart();
}

/// Gives the refusal, and leaves release 0.9 running again.
fn refusal_of(server: &mut Server) -> String {
    server.kill();
    let before = files(&server.data());
    let port = server.client().url.rsplit(':').next().unwrap().to_owned();
    let output = epochal().args(["serve", "--port", &port, "--dir"]).arg(server.data()).output().unwrap();
    assert_refused(output.clone(), CURE);
    assert!(files(&server.data()) == before, "a refused directory was changed");
    server.restart();
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn an_idle_node_is_refused_for_its_logs_until_it_has_been_prepared() {
    let mut server = Server::start_program(&release(STEPPING_STONE), ClusterVersion::V8, None);
    let client = server.client();
    client.put("/shop/_doc/1", json!({"title": "oak table"})).ok();
    finish_with_the_last_release(&mut server);
    let refusal = refusal_of(&mut server);
    for leftover in ["commands in the coordinator's log", "the log of partition-0", "the log of group-0"] {
        assert!(refusal.contains(leftover), "{refusal}");
    }

    let catalog = || ["/_alias", "/_mapping"].map(|path| client.get(path).ok());
    let before = catalog();
    stdout(prepare(&client, &server.data()));
    assert_eq!(catalog(), before);
    server.upgrade();
    assert_eq!(client.get("/shop/_count?q=title:oak").ok()["count"], 1);
}

/// A node writes the new version into its directory only a moment after the upgrade is finished. A frozen one has yet to.
#[test]
fn a_directory_that_has_yet_to_name_the_clusters_version_is_waited_for() {
    let cluster = Cluster::unstarted();
    let last = |arguments: &[&str]| run(Command::new(release(STEPPING_STONE)), &cluster, arguments);
    let port = format!("--port={}", cluster.ports.first);
    run(passing_for(&release(STEPPING_STONE), ClusterVersion::V8), &cluster, &["cluster", "up", &port]);
    let (client, late) = (cluster.client(0), &cluster.data()[2]);
    last(&["cluster", "restart"]);
    assert_refused(prepare(&client, late), "finish-upgrade");

    cluster.freeze(2);
    wait_until("the upgrade is finished", || client.send("POST", "/_epochal/upgrade/finish", "").status == 200);
    let mut command = epochal();
    command.arg("prepare-upgrade").arg(late).args(["--url", &client.url]).stderr(Stdio::piped());
    let mut preparing = command.spawn().unwrap();
    let mut lines = BufReader::new(preparing.stderr.take().unwrap()).lines().map(Result::unwrap);
    let first = lines.next();
    cluster.thaw(2);
    let rest = Vec::from_iter(lines);
    assert!(preparing.wait().unwrap().success(), "{first:?} {rest:?}");
}

#[test]
fn an_old_pin_and_an_old_task_are_named_until_they_have_ended() {
    let mut server = Server::start_program(&release(STEPPING_STONE), ClusterVersion::V8, None);
    let client = server.client();
    (0..5).for_each(|id| drop(client.put(&format!("/shop/_doc/{id}"), json!({"stock": 1})).ok()));
    let pit = client.send("POST", "/shop/_search/point_in_time?keep_alive=1h", "").ok()["pit_id"].take();
    client.post("/_search", json!({"pit": {"id": pit}})).ok();
    let slowly = "/shop/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.001";
    let task = client.post(slowly, json!({})).ok()["task"].take();
    finish_with_the_last_release(&mut server);

    assert_refused(prepare(&client, &server.data()), "points in time or scrolls, 2 in all");
    assert!(refusal_of(&mut server).contains("the tasks with the numbers 1 "));
    client.send("POST", &format!("/_tasks/{}/_cancel", task.as_str().unwrap()), "").ok();
    wait_until("the task has ended", || client.get("/_tasks").ok()["nodes"] == json!({}));
    client.delete("/_search/point_in_time/_all").ok();
    // A later one is no obstacle.
    let pit = client.send("POST", "/shop/_search/point_in_time?keep_alive=1h", "").ok()["pit_id"].take();
    client.post("/_search", json!({"pit": {"id": pit}})).ok();
    stdout(prepare(&client, &server.data()));
    server.upgrade();
    assert_eq!(client.post("/_search", json!({"pit": {"id": pit}})).ok()["hits"]["total"]["value"], 5);
}

#[test]
fn a_node_that_has_always_been_at_the_last_version_is_taken_over_at_once() {
    let mut server = Server::start_program(&release(STEPPING_STONE), ClusterVersion::V9, None);
    server.restart_as(this_build(), ClusterVersion::NEWEST);
    server.restart_as(&release(STEPPING_STONE), ClusterVersion::V9);
    server.client().put("/shop/_doc/1", json!({"title": "oak table"})).ok();
    server.upgrade();
    assert_eq!(server.client().get("/shop/_count?q=title:oak").ok()["count"], 1);
}

/// An empty disk has no leftovers of its own, but would get them from its peers.
#[test]
fn a_new_node_takes_no_old_command_or_epoch_from_its_peers_and_a_new_gateway_reads_no_old_pin() {
    let cluster = Cluster::unstarted();
    let last = |arguments: &[&str]| run(Command::new(release(STEPPING_STONE)), &cluster, arguments);
    let port = format!("--port={}", cluster.ports.first);
    run(passing_for(&release(STEPPING_STONE), ClusterVersion::V8), &cluster, &["cluster", "up", &port]);
    let client = cluster.client(0);
    // Version 8 takes a copy where Painless has a view, so a replay by today's rules would store other tags.
    client.put("/shop/_doc/1", json!({"tags": ["oak", "sale"]})).ok();
    client.post("/shop/_update/1", json!({"script": "ctx._source.tags.subList(0, 1).clear(); ctx._source.n = 1"})).ok();
    let stored = client.get("/shop/_source/1").ok();
    assert_eq!(stored["tags"], json!(["oak", "sale"]));
    let pit = client.send("POST", "/shop/_search/point_in_time?keep_alive=1h", "").ok()["pit_id"].take();
    client.post("/_search", json!({"pit": {"id": pit}})).ok();
    last(&["cluster", "restart"]);
    last(&["nodes", "finish-upgrade"]);
    last(&["cluster", "restart"]);

    let pids = || Vec::from_iter(cluster.nodes().iter().map(|node| node.pid));
    let before = pids();
    assert_refused(cluster.run(&["cluster", "restart"]), CURE);
    assert_eq!(pids(), before);

    let log_of = |name: &str| fs::read_to_string(cluster.dir.path().join(format!("logs/{name}.log"))).unwrap();
    let (gateway, of_gateway) = cluster.start_gateway_without_waiting();
    wait_until("the gateway says why it does not serve", || log_of("extra").contains("points in time or scrolls"));
    of_gateway.post("/_search?timeout=1s", json!({"pit": {"id": pit}})).expect(503);

    cluster.kill(2);
    wait_until("its disk is empty", || fs::remove_dir_all(&cluster.data()[2]).is_ok());
    cluster.start_node(2);
    wait_until("the member says why it takes no part", || log_of("c1").contains("another member of the coordinator"));

    clear_leftovers(&client, cluster.dir.path());
    wait_until("all serve", || {
        let status = client.get("/_epochal/status").ok();
        status["nodes"].as_array().unwrap().iter().all(|node: &Value| node["state"] == "serving")
    });
    assert!(log_of("c1").contains("its next epoch is too old for this build"));
    assert_eq!(of_gateway.get("/shop/_source/1").ok(), stored);
    drop(gateway);
    cluster.kill(0);
    assert_eq!(cluster.client(2).get("/shop/_source/1").ok(), stored);
    assert_eq!(cluster.client(2).get("/shop/_count?q=tags:oak").ok()["count"], 1);
}
