//! The commands that scripts rely on, and a real cluster's way through crashes.

use crate::harness::{
    Client, Cluster, Ledger, Ports, Server, Signal, Stopping, assert_refused, epochal, read_nodes, signal, stdout,
    wait_until,
};
use serde_json::json;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::Stdio;

#[test]
fn up_start_status_and_down_keep_their_contract() {
    let cluster = Cluster::unstarted();
    let port = cluster.ports.first;
    let urls: Vec<String> = (port..port + 4).map(|port| format!("http://127.0.0.1:{port}")).collect();
    let printed = stdout(cluster.run(&["cluster", "up", "--nodes", "4", "--port", &port.to_string()]));
    assert_eq!(printed.lines().last(), Some(urls.join(",").as_str()));

    let nodes = cluster.nodes();
    assert_eq!(nodes.iter().map(|node| &node.zone).collect::<Vec<_>>(), ["a", "b", "c", "a"]);
    assert_eq!(nodes[0].roles, ["gateway", "coordinator", "documents", "terms"]);
    assert_eq!(nodes[3].roles, ["gateway", "documents", "terms"]);
    let table = stdout(cluster.run(&["status"]));
    for (node, url) in nodes.iter().zip(&urls) {
        assert!(node.url.as_ref() == Some(url) && node.pid.is_some() && node.dir.is_dir(), "{node:?}");
        assert!(table.lines().any(|line| line.starts_with(&node.name) && line.ends_with("serving")), "{table}");
    }

    assert_eq!(stdout(cluster.run(&["cluster", "up"])), printed);
    cluster.start_node(1);
    assert_eq!(cluster.nodes(), nodes, "running nodes are left alone");
    assert_refused(cluster.run(&["cluster", "up", "--nodes", "6"]), "a cluster of 4 nodes");
    assert_refused(cluster.run(&["cluster", "start", "z9"]), "no node called z9");

    cluster.kill(3);
    cluster.start_node(3);
    assert!(cluster.nodes()[3].pid.is_some_and(|pid| Some(pid) != nodes[3].pid));
    cluster.wait_serving(0);

    cluster.freeze(2);
    stdout(cluster.run(&["cluster", "down"]));
    assert!(cluster.nodes().iter().all(|node| node.pid.is_none()));
    wait_until("the ports are free", || (port..port + 8).all(is_free));
}

#[test]
fn each_machine_starts_its_share_of_one_cluster() {
    let hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];
    let machines = hosts.map(|_| Cluster::unstarted());
    let port = machines[0].ports.first;
    let all = hosts.join(",");
    let flags = ["cluster", "up", "--nodes", "6", "--port", &port.to_string(), "--machines", &all, "--machine"];
    let up = |at: usize| stdout(machines[at].run(&[&flags[..], &[hosts[at]]].concat()));
    let printed =
        std::thread::scope(|scope| [0, 1, 2].map(|at| scope.spawn(move || up(at))).map(|up| up.join().unwrap()));
    let urls: Vec<_> =
        (0..6).map(|gateway| format!("http://{}:{}", hosts[gateway % 3], port + gateway as u16)).collect();
    assert!(printed.iter().all(|printed| printed.trim() == urls.join(",")), "{printed:?}");
    assert_eq!(machines[1].nodes().iter().map(|node| &node.name).collect::<Vec<_>>(), ["b1", "b2"]);

    stdout(machines[1].run(&["cluster", "down"]));
    assert_eq!(up(1), printed[1]);
}

#[test]
fn up_names_what_stops_it() {
    let cluster = Cluster::unstarted();
    let port = cluster.ports.first;
    let up = || cluster.run(&["cluster", "up", "--port", &port.to_string()]);
    assert_refused(cluster.run(&["cluster", "up", "--nodes", "2"]), "at least 3 nodes");
    let squatter = TcpListener::bind(("127.0.0.1", port + 1)).unwrap();
    assert_refused(up(), &format!("cannot listen on 127.0.0.1:{}", port + 1));
    drop(squatter);

    stdout(up());
    stdout(cluster.run(&["cluster", "down"]));
    let node = &cluster.nodes()[1];
    std::fs::remove_dir_all(&node.dir).unwrap();
    std::fs::write(&node.dir, "a file in the way").unwrap();
    assert_refused(up(), &format!("epochal: data directory {}", node.dir.display()));
}

#[test]
fn an_up_that_fails_stops_no_node_of_a_cluster_whose_first_up_was_interrupted() {
    let cluster = Cluster::start(3);
    // What an interrupted `up` leaves behind.
    std::fs::write(cluster.dir.path().join("founding"), "").unwrap();
    cluster.kill(2);
    let mut squatter = None;
    wait_until("its port is free", || {
        squatter = TcpListener::bind(("127.0.0.1", cluster.ports.first + 2)).ok();
        squatter.is_some()
    });
    assert_refused(cluster.run(&["cluster", "up"]), "cannot listen");
    assert!(cluster.nodes()[..2].iter().all(|node| node.pid.is_some()));
}

#[test]
fn no_cluster_is_founded_again_once_a_command_has_seen_its_disks() {
    let cluster = Cluster::start(3);
    let founding = cluster.dir.path().join("founding");
    std::fs::write(&founding, "").unwrap();
    stdout(cluster.run(&["cluster", "down"]));
    assert!(!founding.exists());
}

#[test]
fn a_first_up_that_fails_leaves_the_nodes_that_have_joined() {
    let hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"];
    let machines = hosts.map(|_| Cluster::unstarted());
    let (port, all) = (machines[0].ports.first.to_string(), hosts.join(","));
    // Three machines never come, so it goes on waiting.
    let all = format!("{all},127.0.0.4,127.0.0.5,127.0.0.6");
    let mut ups = [0, 1, 2].map(|at| {
        let mut up = epochal();
        up.args([
            "cluster",
            "up",
            "--nodes",
            "9",
            "--port",
            &port,
            "--machines",
            &all,
            "--machine",
            hosts[at],
            "--dir",
        ]);
        Stopping(up.arg(machines[at].dir.path()).stderr(Stdio::null()).spawn().unwrap())
    });
    let has_joined = |name| machines[0].dir.path().join(format!("data/{name}/identity")).exists();
    wait_until("both of its nodes have joined", || has_joined("a1") && has_joined("a3"));
    // It starts a node once.
    machines[0].kill(1);
    assert!(!ups[0].0.wait().unwrap().success());
    assert!(machines[0].nodes()[0].pid.is_some());
}

#[test]
fn a_node_whose_pid_was_never_written_is_stopped_all_the_same() {
    let cluster = Cluster::start(3);
    let (path, pid) = (cluster.dir.path().join("run/b1.pid"), cluster.nodes()[1].pid.unwrap());
    std::fs::write(&path, "").unwrap();
    let down = cluster.run(&["cluster", "down"]);
    std::fs::write(&path, pid.to_string()).unwrap();
    stdout(down);
}

#[test]
fn a_node_is_told_to_found_a_cluster_by_its_environment() {
    let (dir, ports) = (tempfile::tempdir().unwrap(), Ports::claim());
    let [http, listen] = [0, 1].map(|offset| format!("127.0.0.1:{}", ports.first + offset));
    let mut command = epochal();
    command.args(["node", "--name", "a1", "--zone", "a", "--roles", "gateway,coordinator,documents,terms"]);
    command.args(["--http", &http, "--listen", &listen, "--seeds", &listen, "--dir"]).arg(dir.path());
    command.env("EPOCHAL_ONCE", "--found=1 --after-epoch=5000").stderr(Stdio::null());
    let _node = Stopping(command.spawn().unwrap());
    wait_until("it listens", || std::net::TcpStream::connect(&http).is_ok());
    let client = Client::new(&format!("http://{http}"));
    wait_until("it has begun there", || client.get("/_epochal/status").json["watermark"].as_u64() >= Some(5000));
}

#[test]
fn a_cluster_that_is_moved_takes_its_data_along() {
    let old = Cluster::start(3);
    let moved = Cluster::unstarted();
    let ledger = Ledger::create(&old.client(0));
    ledger.write_and_find(&old.client(0));
    stdout(old.run(&["cluster", "down"]));
    std::fs::rename(old.dir.path(), moved.dir.path()).unwrap();
    assert_refused(moved.run(&["status"]), "no gateway is running there");
    assert_refused(moved.run(&["serve"]), "holds a whole cluster");

    moved.up();
    ledger.verify(&moved.client(0));
    assert!(!old.dir.path().exists());
    let data = &moved.nodes()[0].dir;
    assert!(data.starts_with(moved.dir.path()));
    let port = moved.ports.first.to_string();
    let on_a_nodes_data = epochal().args(["cluster", "up", "--port", &port, "--dir"]).arg(data).output().unwrap();
    assert_refused(on_a_nodes_data, "has data but no cluster.json");
}

#[test]
fn a_stranger_with_a_recorded_pid_is_neither_trusted_nor_killed() {
    let cluster = Cluster::start(3);
    stdout(cluster.run(&["cluster", "down"]));
    let mut stranger = Stopping(std::process::Command::new("sleep").arg("600").spawn().unwrap());
    let pid_file = cluster.dir.path().join(format!("run/{}.pid", cluster.nodes()[0].name));
    std::fs::write(pid_file, stranger.0.id().to_string()).unwrap();
    stdout(cluster.run(&["cluster", "down"]));
    cluster.up();
    assert_eq!(stranger.0.try_wait().unwrap(), None);
}

#[test]
fn acknowledged_writes_survive_killing_every_node() {
    let cluster = Cluster::start(6);
    let ledger = Ledger::create(&cluster.client(0));
    for _ in 0..2 {
        (0..6).for_each(|node| ledger.write_and_find(&cluster.client(node)));
        (0..6).for_each(|node| cluster.kill(node));
        cluster.up();
        (0..6).for_each(|node| ledger.verify(&cluster.client(node)));
    }
}

#[test]
fn work_goes_on_without_any_one_node_and_it_catches_up() {
    let cluster = Cluster::start(6);
    let ledger = Ledger::create(&cluster.client(0));
    // Whoever leads at the time goes first. Each round needs the previous round's victim for its majorities.
    let leader = cluster.leader(0);
    for victim in [leader].into_iter().chain(0..6) {
        let others: Vec<Client> = (0..6).filter(|&node| node != victim).map(|node| cluster.client(node)).collect();
        std::thread::scope(|scope| {
            for client in &others {
                scope.spawn(|| (0..5).for_each(|_| ledger.write_and_find(client)));
            }
            ledger.write_and_find(&others[0]);
            cluster.kill(victim);
        });
        others.iter().for_each(|client| ledger.write_and_find(client));

        cluster.start_node(victim);
        cluster.wait_serving((victim + 1) % 6);
        ledger.verify(&cluster.client(victim));
    }
}

#[test]
fn a_coordinator_with_an_emptied_directory_rejoins() {
    let cluster = Cluster::start(3);
    let ledger = Ledger::create(&cluster.client(0));
    ledger.write_and_find(&cluster.client(0));
    stdout(cluster.run(&["cluster", "down"]));
    std::fs::remove_dir_all(&cluster.nodes()[0].dir).unwrap();
    cluster.up();
    cluster.kill(1);
    ledger.write_and_find(&cluster.client(0));
    ledger.verify(&cluster.client(0));
}

#[test]
fn serve_keeps_its_data() {
    let mut server = Server::start();
    let ledger = Ledger::create(&server.client());
    ledger.write_and_find(&server.client());
    server.restart();
    ledger.verify(&server.client());
}

#[test]
fn the_demo_answers_its_own_example_and_leaves_nothing_behind() {
    for stop in [Signal::INT, Signal::TERM] {
        let ports = Ports::claim();
        let temporary = tempfile::tempdir().unwrap();
        let mut command = epochal();
        command.args(["demo", "--port", &ports.first.to_string()]).env("TMPDIR", temporary.path());
        let mut demo = Stopping(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(demo.0.stdout.take().unwrap()).lines().map(Result::unwrap);
        let invitation: String = lines.by_ref().take_while(|line| !line.contains("Ctrl-C")).collect();

        let quoted: Vec<&str> = invitation.split('\'').collect();
        let [_, url, _, _, _, body, ..] = quoted[..] else { panic!("no curl in {invitation}") };
        let search = || Client::new(url).send("POST", "", body).ok();
        let first = search();
        let title = &first["hits"]["hits"][0]["_source"]["title"];
        assert!(title.as_str().is_some_and(|title| title.contains("oak") && title.contains("table")), "{first}");
        let client = Client::new(&format!("http://127.0.0.1:{}", ports.first));
        let everything = || client.post("/listings/_search", json!({"size": 5000, "_source": ["price"]})).ok();
        let before = everything();
        wait_until("a listing is edited", || everything()["hits"] != before["hits"]);

        let dir = temporary.path().read_dir().unwrap().next().unwrap().unwrap().path();
        assert_eq!(read_nodes(&dir).len(), 3);
        signal(demo.0.id() as i32, stop);
        assert!(demo.0.wait().unwrap().success());
        assert!(!dir.exists());
        wait_until("the ports are free", || (ports.first..ports.first + 6).all(is_free));
    }
}

fn is_free(port: u16) -> bool {
    TcpListener::bind(("127.0.0.1", port)).is_ok()
}

#[test]
fn a_stale_answer_that_takes_long_to_write_does_not_leave_after_five_seconds() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    client.put("/shop", json!({"mappings": {"dynamic": false}})).ok();
    let photo = serde_json::Map::from_iter((0..40_000).map(|number| (format!("pixel-{number}"), number.into())));
    client.put("/shop/_doc/1?timeout=25s", json!({"price": 100, "photo": photo})).ok();
    // The answer is soon read, and takes many seconds to filter.
    let paths = Vec::from_iter((0..40).map(|number| format!("*.*.*.*x*l*-*z{number}*"))).join(",");
    let path = format!("/shop/_mget?min_epoch=0&timeout=28s&filter_path=docs._source.price,{paths}");
    client.get("/shop/_doc/1?timeout=25s").ok();

    [1, 2].into_iter().for_each(|node| cluster.freeze(node));
    let cut = std::time::Instant::now();
    let reply = client.post(&path, json!({"ids": vec!["1"; 30]}));
    let age = cut.elapsed();
    [1, 2].into_iter().for_each(|node| cluster.thaw(node));
    assert!(matches!(reply.status, 429 | 503) || age.as_secs() < 7, "{} after {age:?}", reply.status);
}

#[test]
fn every_stale_answer_says_so_in_a_header() {
    let cluster = Cluster::start(3);
    let client = &cluster.client(0);
    client.put("/shop/_doc/1?timeout=25s", json!({"price": 1})).ok();
    assert_eq!(client.get("/shop/_source/1?timeout=25s").header("epochal-stale"), None);

    let paths = [
        "shop/_source/1",
        "shop/_doc/1",
        "shop/_mapping",
        "shop/_refresh",
        "shop/_flush",
        "_alias",
        "_cat/aliases",
        "_cat/count/shop",
        "_cat/indices/missing",
    ];
    let ask = |path: &str| {
        let method = if ["shop/_refresh", "shop/_flush"].contains(&path) { "POST" } else { "GET" };
        client.send(method, &format!("/{path}?min_epoch=0"), "")
    };
    // A refusal is allowed, and shows nothing. So they are asked again until each has been answered, but for the
    // last: the minority side does not say that an index is missing.
    let mut unanswered = paths[..paths.len() - 1].to_vec();
    wait_until("each has had a stale answer", || {
        client.get("/shop/_source/1?timeout=25s").ok();
        [1, 2].into_iter().for_each(|node| cluster.freeze(node));
        let replies =
            std::thread::scope(|scope| paths.map(|path| scope.spawn(move || ask(path))).map(|it| it.join().unwrap()));
        [1, 2].into_iter().for_each(|node| cluster.thaw(node));
        for (path, reply) in paths.iter().zip(replies).filter(|(_, reply)| !matches!(reply.status, 429 | 503)) {
            assert_eq!(reply.header("epochal-stale"), Some("true"), "{path}: {}", reply.text);
            unanswered.retain(|other| other != path);
        }
        unanswered.is_empty()
    });
}

#[test]
fn a_stale_table_names_its_epoch_or_is_refused() {
    let cluster = Cluster::start(3);
    let client = &cluster.client(0);
    client.put("/shop?timeout=25s", json!({"aliases": {"live": {}}})).ok();
    client.get("/shop/_count?timeout=25s").ok();

    [1, 2].into_iter().for_each(|node| cluster.freeze(node));
    let ask = |table| client.get(&format!("/_cat/{table}?min_epoch=0"));
    let replies = std::thread::scope(|scope| {
        ["aliases", "indices", "shards"].map(|table| scope.spawn(move || ask(table))).map(|it| it.join().unwrap())
    });
    [1, 2].into_iter().for_each(|node| cluster.thaw(node));
    for reply in replies {
        assert!(matches!(reply.status, 429 | 503) || reply.header("epochal-epoch").is_some(), "{}", reply.text);
    }
}

#[test]
fn a_gateway_that_starts_without_a_majority_refuses_nothing_for_good() {
    let cluster = Cluster::start(3);
    (0..3).for_each(|node| cluster.kill(node));
    let (_gateway, client) = cluster.start_gateway_without_waiting();
    wait_until("it listens", || client.try_send("GET", "/_epochal/live", "").is_ok());
    let script = json!({"lang": "painless", "source": "ctx._source.n += 1"});
    client.put("/_scripts/add?timeout=200ms", json!({"script": script})).expect(503);
}

#[test]
fn surveys_do_not_wait_long_for_a_frozen_node() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    client.get("/_nodes/_all/http").ok();
    cluster.freeze(2);
    // A node that has only just fallen silent is given 300 ms.
    wait_until("health is told in time", || client.get("/_cluster/health?timeout=250ms").status == 200);
    wait_until("a client that sniffs is told of the others in time", || {
        client.get("/_nodes/_all/http?timeout=70ms").json["_nodes"]["total"] == 2
    });
    cluster.thaw(2);
    wait_until("it is listed again", || client.get("/_nodes/_all/http").json["_nodes"]["total"] == 3);
}
