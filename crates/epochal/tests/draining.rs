//! A node that is asked to stop fails no request.

use crate::harness::{Cluster, Ledger, Signal, assert_refused, epochal, signal, stdout, wait_until};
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
