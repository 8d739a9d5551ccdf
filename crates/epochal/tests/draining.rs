//! A node that is asked to stop fails no request that it has time for, and answers the others.

use crate::harness::{Client, Cluster, Ledger, Signal, assert_refused, epochal, signal, stdout, wait_until};
use serde_json::json;
use std::io::{Read, Write};
use std::net::TcpStream;

#[test]
fn a_stopping_leader_says_so_answers_what_has_begun_and_hands_over() {
    let cluster = Cluster::start(3);
    let leader = cluster.leader(0);
    let (node, client) = (&cluster.nodes()[leader], cluster.client(leader));
    let ledger = Ledger::create(&client);
    client.get("/_epochal/ready").expect(200);
    let address = node.url.as_ref().unwrap().trim_start_matches("http://");
    let mut slow = TcpStream::connect(address).unwrap();
    let body = json!({"text": "late"}).to_string();
    let headers = format!("Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {}", body.len());
    write!(slow, "PUT /late/_doc/1?timeout=60s HTTP/1.1\r\n{headers}\r\n\r\n").unwrap();

    signal(node.pid.unwrap(), Signal::TERM);
    wait_until("it is no longer ready", || client.get("/_epochal/ready").status == 503);
    assert_eq!(client.get("/ledger/_count").header("connection"), Some("close"));
    ledger.write_and_find(&client);
    wait_until("it takes no more connections", || TcpStream::connect(address).is_err());
    slow.write_all(body.as_bytes()).unwrap();
    let mut answer = String::new();
    slow.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 201"), "{answer}");

    let log = || std::fs::read_to_string(cluster.dir.path().join(format!("logs/{}.log", node.name))).unwrap();
    wait_until("it stops", || log().contains("stopping"));
    assert!(log().contains("has handed the lead over"), "{}", log());
    let other = cluster.client((leader + 1) % 3);
    other.get("/late/_doc/1").expect(200);
    ledger.verify(&other);
}

#[test]
fn a_stopping_gateway_answers_the_requests_that_would_outlast_it() {
    let cluster = Cluster::start(3);
    let (node, client, other) = (&cluster.nodes()[0], cluster.client(0), cluster.client(1));
    client.put("/quiet", json!({"settings": {"index.changes": "after"}})).ok();
    let lines = (0..20).flat_map(|id| [json!({"index": {"_id": id.to_string()}}), json!({"price": 1000})]);
    client.post_lines("/shop/_bulk?timeout=60s", lines).ok();
    let discount = |client: &Client| {
        let path = "/shop/_update_by_query?timeout=600s&scroll_size=10&requests_per_second=0.01";
        client.post(path, json!({"script": "ctx._source.price -= 10"}))
    };
    let in_flight = || {
        let metrics = client.get("/metrics/gateway").text;
        let lines = metrics.lines().filter(|line| line.starts_with("epochal_requests_in_flight{"));
        lines.filter_map(|line| line.rsplit(' ').next()?.parse::<u32>().ok()).sum::<u32>()
    };
    let idle = in_flight();
    std::thread::scope(|scope| {
        let task = scope.spawn(|| discount(&client));
        wait_until("the task has begun", || other.get("/shop/_count?q=price:990").ok()["count"] == 10);
        // It is listed only after that step, and until then a wait for all tasks would end at once.
        wait_until("it is listed", || client.get("/_tasks?group_by=none").ok()["tasks"] != json!([]));
        let reads = [
            ("/quiet/_changes?after=now&wait=5m&timeout=600s", 200),
            ("/shop/_search?min_epoch=999999999&timeout=600s", 503),
            ("/_tasks?wait_for_completion=true&timeout=600s", 503),
            ("/_cluster/health?wait_for_nodes=9&timeout=600s", 503),
        ];
        let replies = reads.map(|(path, _)| scope.spawn(|| client.get(path)));
        wait_until("all have arrived", || in_flight() == idle + 1 + reads.len() as u32);
        signal(node.pid.unwrap(), Signal::TERM);
        for (reply, (_, status)) in replies.into_iter().zip(reads) {
            reply.join().unwrap().expect(status);
        }
        let task = task.join().unwrap();
        assert!(task.status == 500 && task.text.contains("goes on, as the task ["), "{}", task.text);
    });
    assert_eq!(other.get("/shop/_count?q=price:990&timeout=60s").ok()["count"], 10);
}

#[test]
fn a_stopping_gateway_stays_for_a_client_that_is_slow_to_read_of_its_bulk() {
    const ITEMS: usize = 50_000;
    let cluster = Cluster::start(3);
    let node = &cluster.nodes()[0];
    let mut slow = TcpStream::connect(node.url.as_ref().unwrap().trim_start_matches("http://")).unwrap();
    let body = "{\"index\":{}}\n{}\n".repeat(ITEMS);
    let headers = format!("Host: localhost\r\nContent-Type: application/json\r\nContent-Length: {}", body.len());
    slow.write_all(format!("POST /shop/_bulk?timeout=120s HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
    slow.peek(&mut [0]).unwrap();

    signal(node.pid.unwrap(), Signal::TERM);
    // Any other answer has ten seconds. This one is too large for the sockets to hold.
    std::thread::sleep(std::time::Duration::from_secs(14));
    let mut answer = String::new();
    slow.read_to_string(&mut answer).unwrap();
    assert_eq!(answer.matches("\"created\"").count(), ITEMS);
}

#[test]
fn a_node_is_ready_only_once_it_has_caught_up() {
    let cluster = Cluster::start(3);
    let ask = || epochal().args(["ready", &format!("127.0.0.1:{}", cluster.ports.first + 3)]).output().unwrap();
    assert!(stdout(ask()).contains("is serving"));
    cluster.down();
    assert_refused(ask(), "asking the node at");
    cluster.start_node(0);
    wait_until("it is catching up", || String::from_utf8_lossy(&ask().stderr).contains("is catching up"));
    cluster.up();
    wait_until("it is ready", || ask().status.success());
}

/// The chart gives `epochal ready` to every pod as its startup probe. The others ask a gateway over HTTP, and otherwise only connect.
#[test]
fn the_charts_probes_pass_for_every_role_until_the_node_is_cut_off() {
    let chart = include_str!("../../../deploy/helm/epochal/templates/nodes.yaml");
    let between = |from: &'static str, to| chart.split(from).skip(1).map(move |rest| rest.split_once(to).unwrap().0);
    let command = Vec::from_iter(between("command: [epochal, ", "{{").flat_map(|it| it.split(", ")));
    let paths = Vec::from_iter(between("httpGet: {path: ", ","));
    assert!(chart.contains("name: EPOCHAL_NODE") && paths.len() == 2, "the chart has other probes");
    let probe = |address: &str| epochal().args(&command).env("EPOCHAL_NODE", address).output().unwrap();

    let cluster = Cluster::start(3);
    let mut addresses = vec![format!("127.0.0.1:{}", cluster.ports.first + 3)];
    let (mut gateways, mut running) = (vec![cluster.client(0)], Vec::new());
    for (number, roles) in (0..).zip(["gateway", "gateway,documents,terms", "documents", "terms"]) {
        let port = cluster.ports.first + 20 + 2 * number;
        let (process, client) = cluster.launch_node(&format!("extra{number}"), roles, port, &[]);
        addresses.push(format!("127.0.0.1:{}", port + 1));
        gateways.extend(roles.contains("gateway").then_some(client));
        running.push(process);
    }
    for address in &addresses {
        wait_until("the startup probe passes", || probe(address).status.success());
        TcpStream::connect(address).unwrap();
    }
    for (gateway, path) in gateways.iter().flat_map(|gateway| paths.iter().map(move |path| (gateway, path))) {
        wait_until("the probe passes", || gateway.get(path).status == 200);
    }

    cluster.down();
    for address in &addresses[1..] {
        wait_until("it is no longer ready", || {
            String::from_utf8_lossy(&probe(address).stderr).contains("is catching up")
        });
    }
}
