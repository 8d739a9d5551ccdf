//! A real cluster is upgraded from the previous version, one node at a time, while clients write and search.
//!
//! The binary under test passes for the previous build too. To use the real one, give its path in `EPOCHAL_PREVIOUS`.

use crate::harness::{
    Client, Cluster, Ledger, Stopping, assert_refused, epochal, epochal_at, stdout, under_load, wait_until,
};
use epochal_compat::{ClusterVersion, Supported};
use serde_json::{Value, json};
use std::fs::{self, File};
use std::process::{Command, Output};

const NODES: usize = 6;
const OLD: ClusterVersion = Supported::BUILD.oldest;
const NEW: ClusterVersion = Supported::BUILD.newest;

fn previous() -> Command {
    std::env::var_os("EPOCHAL_PREVIOUS").map_or_else(|| epochal_at(OLD), Command::new)
}

/// The launcher starts nodes of its own build.
fn run(mut build: Command, cluster: &Cluster, arguments: &[&str]) -> Output {
    build.args(arguments).arg("--dir").arg(cluster.dir.path()).output().unwrap()
}

/// Restarts a node as some build, while every other gateway is written to and searched.
fn install(build: Command, cluster: &Cluster, ledger: &Ledger, node: usize) {
    let others = Vec::from_iter((0..NODES).filter(|&other| other != node).map(|other| cluster.client(other)));
    let name = &cluster.nodes()[node].name;
    under_load(ledger, &others, || drop(stdout(run(build, cluster, &["cluster", "restart", name]))));
    ledger.write_and_find(&cluster.client(node));
}

fn versions(client: &Client) -> Value {
    let status = client.get("/_epochal/status").ok();
    json!([status["cluster_version"], status["next_version"]])
}

fn log(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(cluster.dir.path().join(format!("logs/{name}.log"))).unwrap()
}

/// A scroll in a random order that has no seed, which gateways of both builds must agree on.
struct Shuffle {
    page: Value,
    seen: Vec<u64>,
}

impl Shuffle {
    const DOCUMENTS: u64 = 5 * 3 * NODES as u64;

    fn begin(client: &Client) -> Shuffle {
        let lines = (0..Shuffle::DOCUMENTS).flat_map(|number| [json!({"index": {}}), json!({"n": number})]);
        assert_eq!(client.post_lines("/cards/_bulk", lines).ok()["errors"], false);
        let search = json!({"query": {"function_score": {"random_score": {}}}, "size": 5});
        Shuffle { page: client.post("/cards/_search?scroll=1h", search).ok(), seen: Vec::new() }
    }

    /// Takes a page from each gateway. That makes a third of the documents.
    fn go_on(&mut self, clients: &[Client]) {
        for client in clients {
            let hits = self.page["hits"]["hits"].as_array().unwrap();
            self.seen.extend(hits.iter().map(|hit| hit["_source"]["n"].as_u64().unwrap()));
            self.page =
                client.post("/_search/scroll", json!({"scroll": "1h", "scroll_id": self.page["_scroll_id"]})).ok();
        }
    }
}

#[test]
fn a_cluster_is_upgraded_node_by_node_without_a_failed_request() {
    let cluster = Cluster::unstarted();
    let nodes = NODES.to_string();
    let port = cluster.ports.first.to_string();
    stdout(run(previous(), &cluster, &["cluster", "up", "--nodes", &nodes, "--port", &port]));
    let clients = Vec::from_iter((0..NODES).map(|node| cluster.client(node)));
    let ledger = Ledger::create(&clients[0]);
    ledger.write_and_find(&clients[0]);
    let pin = clients[0].send("POST", "/ledger/_search/point_in_time?keep_alive=1h", "").ok()["pit_id"].take();
    let search = json!({"pit": {"id": pin}, "query": {"match": {"text": "entry"}}, "size": 100});
    let pinned = |client: &Client| client.post("/_search", search.clone()).ok()["hits"].take();
    let keyed = |client: &Client| client.with_header("Idempotency-Key", "once").post("/notes/_doc", json!({})).ok();
    let hits = pinned(&clients[0]);
    let note = keyed(&clients[0]);
    let mut shuffle = Shuffle::begin(&clients[0]);
    assert_eq!(versions(&clients[0]), json!([OLD, null]));

    // Two of the three members have the new build, and then one of them goes back, onto what that has written.
    (0..4).for_each(|node| install(epochal(), &cluster, &ledger, node));
    install(previous(), &cluster, &ledger, 0);
    assert_eq!(versions(&clients[1]), json!([OLD, NEW]));
    assert!(stdout(cluster.run(&["status"])).contains("the old build is still on"));
    assert_refused(cluster.run(&["nodes", "finish-upgrade"]), "not every node supports");
    shuffle.go_on(&clients);

    [4, 5, 0].into_iter().for_each(|node| install(epochal(), &cluster, &ledger, node));
    assert!(stdout(cluster.run(&["status"])).contains("every node is ready"));
    shuffle.go_on(&clients);
    under_load(&ledger, &clients, || {
        assert_eq!(stdout(cluster.run(&["nodes", "finish-upgrade"])), format!("the cluster is at version {NEW}\n"));
        wait_until("every node knows", || clients.iter().all(|client| versions(client) == json!([NEW, null])));
    });

    // Its logs now have records of both versions.
    install(epochal(), &cluster, &ledger, 1);
    for client in &clients {
        ledger.verify(client);
        assert_eq!((&pinned(client), &keyed(client)["_id"]), (&hits, &note["_id"]));
    }
    shuffle.go_on(&clients);
    shuffle.seen.sort();
    assert_eq!(shuffle.seen, Vec::from_iter(0..Shuffle::DOCUMENTS));
    for node in cluster.nodes() {
        // A replica that had applied an epoch differently, or misread a file, would have been mended in silence.
        let log = log(&cluster, &node.name);
        assert!(!log.contains(" ERROR ") && !log.contains("cannot be decoded"), "{log}");
    }

    assert_the_old_build_is_refused(&cluster);
    ledger.write_and_find(&clients[0]);
}

fn assert_the_old_build_is_refused(cluster: &Cluster) {
    let config = cluster.dir.path().join("config/a1.toml");
    let [http, listen] = [29, 30].map(|offset| format!("127.0.0.1:{}", cluster.ports.first + offset));
    let mut newcomer = previous();
    newcomer.args(["node", "--name", "late", "--roles", "gateway", "--http", &http, "--listen", &listen]);
    newcomer.arg("--config").arg(&config).arg("--dir").arg(cluster.dir.path().join("late"));
    let _newcomer =
        Stopping(newcomer.stderr(File::create(cluster.dir.path().join("logs/late.log")).unwrap()).spawn().unwrap());
    wait_until("the newcomer is told why", || log(cluster, "late").contains("this node's build is too old"));

    let last = &cluster.nodes()[1];
    cluster.kill(1);
    let mut going_back = previous();
    going_back.args(["node", "--config"]).arg(config.with_file_name(format!("{}.toml", last.name)));
    let refusal = format!("the data directory is at cluster version {NEW}");
    assert_refused(going_back.arg("--dir").arg(&last.dir).output().unwrap(), &refusal);
}
