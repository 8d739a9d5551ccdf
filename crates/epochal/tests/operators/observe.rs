use crate::harness::{Client, Cluster, Ports, Server, epochal, stdout, wait_until};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

/// One scrape.
pub struct Metrics(String);

impl Metrics {
    pub fn of(client: &Client) -> Metrics {
        let reply = client.get("/metrics");
        assert_eq!((reply.status, reply.header("content-type")), (200, Some("text/plain; version=0.0.4")));
        Metrics(reply.text)
    }

    /// The values of a metric whose labels contain this text.
    pub fn all(&self, name: &str, labels: &str) -> Vec<f64> {
        let samples = self.0.lines().filter_map(|line| line.strip_prefix("epochal_")?.strip_prefix(name));
        let wanted = samples.filter(|rest| rest.starts_with([' ', '{']) && rest.contains(labels));
        wanted.map(|rest| rest.rsplit_once(' ').unwrap().1.parse().unwrap()).collect()
    }

    #[track_caller]
    pub fn one(&self, name: &str) -> f64 {
        let [value] = self.all(name, "")[..] else { panic!("no single {name} in {}", self.0) };
        value
    }
}

fn create_shop(client: &Client) {
    let mappings = json!({"properties": {"title": {"type": "text"}}});
    client.put("/shop", json!({"settings": {"number_of_shards": 4}, "mappings": mappings})).ok();
    let lines = (0..500).flat_map(|id| [json!({"index": {"_id": id}}), json!({"title": format!("oak {id}")})]);
    assert_eq!(client.post_lines("/shop/_bulk", lines).ok()["errors"], false);
}

#[test]
fn a_stalled_watermark_is_traced_to_its_replica_sets_and_their_nodes() {
    let cluster = Cluster::start(6);
    let client = cluster.client(0);
    create_shop(&client);
    wait_until("the cluster is available", || Metrics::of(&client).one("available") == 1.0);

    let status = client.get("/_epochal/status").ok();
    let a2 = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == "a2").unwrap();
    let sets: Vec<&str> = a2["holds"].as_array().unwrap().iter().map(|set| set.as_str().unwrap()).collect();
    cluster.freeze(3);
    wait_until("a2 alone falls behind", || {
        client.put("/shop/_doc/1", json!({"title": "pine"})).ok();
        let metrics = Metrics::of(&client);
        let behind = |labels| metrics.all("replica_lag_epochs", labels).iter().filter(|&&lag| lag > 8.0).count();
        (behind(r#"node="a2""#), behind("")) == (sets.len(), sets.len())
    });

    cluster.freeze(4);
    wait_until("the watermark has stalled", || {
        let metrics = Metrics::of(&client);
        metrics.one("watermark_age_seconds") > 3.0 && metrics.one("watermark_lag_epochs") > 1.0
    });
    let metrics = Metrics::of(&client);
    assert_eq!(metrics.one("available"), 0.0);
    assert!(sets.iter().all(|set| metrics.all("watermark_held_by", set) == [1.0]));
    assert_eq!(metrics.all("watermark_held_by", "").iter().sum::<f64>(), sets.len() as f64);
    assert_eq!(metrics.all("node_state", "unreachable")[1..4], [1.0, 0.0, 1.0], "a2, b1, b2");
    assert_eq!(client.get("/_epochal/status").ok()["progress"]["held_by"], json!(sets));
    let shards = client.get("/_cat/shards/shop?h=state,node&s=state:desc,node").text;
    let unassigned: Vec<&str> = shards.lines().filter_map(|line| line.strip_prefix("UNASSIGNED ")).collect();
    assert_eq!(unassigned, ["a2", "a2", "b2", "b2"]);
    let nodes = client.get("/_cat/nodes?format=json&h=name,state,store.size").ok();
    assert_eq!(nodes[1], json!({"name": "a2", "state": "unreachable", "store.size": null}));
    client.get("/_epochal/ready").expect(200);
    let log = || std::fs::read_to_string(cluster.dir.path().join("logs/a1.log")).unwrap();
    wait_until("it is logged", || log().contains(&format!("held_by={:?}", sets.join(","))));

    [1, 2].into_iter().for_each(|node| cluster.freeze(node));
    wait_until("a gateway that is cut off is not ready", || client.get("/_epochal/ready").status == 503);
    client.get("/_epochal/live").expect(200);
    assert_eq!(Metrics::of(&client).one("gateway_ready"), 0.0);

    (1..=4).for_each(|node| cluster.thaw(node));
    wait_until("it moves again", || log().contains("moves again") && client.get("/_epochal/ready").status == 200);
}

#[test]
fn every_metric_that_the_dashboard_or_an_alert_names_is_served() {
    let server = Server::start();
    let client = server.client();
    create_shop(&client);
    // Failures have no series before the first.
    client.get("/shop/_doc/none").expect(404);
    wait_until("the cluster is available", || Metrics::of(&client).one("available") == 1.0);
    let metrics = Metrics::of(&client);

    for file in [include_str!("../../../../deploy/grafana.json"), include_str!("../../../../deploy/alerts.yml")] {
        let words = file.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        let names: Vec<&str> = words.filter_map(|word| word.strip_prefix("epochal_")).collect();
        assert!(!names.is_empty());
        for name in names {
            assert!(!metrics.all(name, "").is_empty(), "no epochal_{name} in {}", metrics.0);
        }
    }
}

#[test]
fn requests_pins_and_sizes_are_counted() {
    let server = Server::start();
    let client = server.client();
    create_shop(&client);
    (0..3).for_each(|_| drop(client.get("/shop/_search").ok()));
    client.get("/shop/_doc/none").expect(404);
    let metrics = Metrics::of(&client);
    assert_eq!(metrics.all("request_duration_seconds_count", "search"), [3.0]);
    assert_eq!(metrics.all("request_duration_seconds_count", "bulk"), [1.0]);
    assert_eq!(metrics.all("request_failures_total", r#"endpoint="get",status="404""#), [1.0]);
    assert_eq!(metrics.all("requests_in_flight", "").iter().sum::<f64>(), 1.0, "the scrape");
    assert!(metrics.all("store_memtable_bytes", "").iter().all(|&bytes| bytes > 5000.0));
    let own = Metrics(client.get("/metrics/gateway").text);
    assert!(own.one("reads_waiting") == 0.0 && own.all("node_state", "").is_empty());

    client.send("POST", "/shop/_search/point_in_time?keep_alive=5m", "").ok();
    (0..50).for_each(|id| drop(client.delete(&format!("/shop/_doc/{id}")).ok()));
    assert!(Metrics::of(&client).one("pins") == 1.0 && Metrics::of(&client).one("oldest_pin_age_epochs") >= 50.0);
    wait_until("the pin takes space", || Metrics::of(&client).all("store_pinned_bytes", "partition")[0] > 0.0);
    let [index] = &client.get("/_cat/indices?format=json&bytes=b").ok().as_array().unwrap().clone()[..] else {
        panic!()
    };
    assert_eq!([&index["index"], &index["docs.count"], &index["pri"]], ["shop", "450", "4"]);
    assert!(index["store.size"].as_str().unwrap().parse::<u64>().unwrap() > 5000);
    client.delete("/_search/point_in_time/_all").ok();
    wait_until("it is freed", || Metrics::of(&client).all("store_pinned_bytes", "") == [0.0; 2]);
}

#[test]
fn tables_are_laid_out_as_asked() {
    let server = Server::start();
    let client = server.client();
    create_shop(&client);
    client.put("/a-longer-name", json!({})).ok();
    let table = "index         docs.count\nshop          500\na-longer-name 0\n";
    assert_eq!(client.get("/_cat/indices?v&pretty&h=index,docs.count&s=docs.count:desc").text, table);
    assert_eq!(client.get("/_cat/shards").text.lines().count(), 244);
    assert_eq!(client.get("/_cat/nodes?h=name,cluster_manager,state").text, "standalone * serving\n");
    client.get("/_cat/indices/none").expect(404);
    assert!(client.get("/_cat/nodes?h=heap").expect(400).to_string().contains("[heap]"));
}

#[test]
fn logs_can_be_json() {
    let ports = Ports::claim();
    let dir = tempfile::tempdir().unwrap();
    let address = format!("127.0.0.1:{}", ports.first);
    let mut command = epochal();
    command.args("node --name n --zone a --roles coordinator,documents,terms --found 1 --log-format json".split(' '));
    command.args(["--listen", &address, "--seeds", &address, "--dir"]).arg(dir.path());
    let mut node = command.stderr(Stdio::piped()).spawn().unwrap();
    let lines: Vec<_> = BufReader::new(node.stderr.take().unwrap()).lines().take(2).collect();
    node.kill().and_then(|()| node.wait()).unwrap();
    let events: Vec<Value> = lines.iter().map(|line| serde_json::from_str(line.as_ref().unwrap()).unwrap()).collect();
    let started = events.iter().find(|event| event["message"] == "started").unwrap();
    assert_eq!([&started["level"], &started["member.name"]], ["INFO", "n"]);
}

#[test]
fn a_damaged_identity_is_counted_at_a_start() {
    let mut server = Server::start();
    server.kill();
    std::fs::write(server.data().join("identity"), "damaged").unwrap();
    server.restart();
    assert_eq!(server.client().get("/_epochal/status").ok()["nodes"][0]["damage_found"], 1);
}

/// A silent node is waited for for at least 75 ms, so any other answer would be a late one.
#[test]
fn what_asks_every_node_keeps_to_its_timeout_while_one_is_silent() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    create_shop(&client);
    cluster.freeze(2);
    for path in ["_epochal/status", "_nodes", "metrics", "_cat/nodes", "_cat/health", "_cat/shards", "_cat/indices"] {
        wait_until(&format!("{path} keeps to its timeout"), || {
            client.get(&format!("/{path}?timeout=20ms")).status == 503
        });
        wait_until(&format!("{path} is answered"), || client.get(&format!("/{path}")).status == 200);
    }
}

#[test]
fn a_survey_of_the_nodes_outlasts_the_poll_that_began_it() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    cluster.freeze(2);
    // Each turn goes to the poll that has waited longest, and so has less time left than a survey takes.
    let answered = AtomicUsize::new(0);
    let poll = || answered.fetch_add(usize::from(client.get("/_epochal/status?timeout=500ms").status == 200), SeqCst);
    std::thread::scope(|scope| {
        let mut sent = 0;
        // Two in three arrive in time for the next survey.
        wait_until("a third of the overlapping polls are answered", || {
            scope.spawn(poll);
            sent += 1;
            sent >= 100 && 3 * answered.load(SeqCst) >= sent
        });
    });
}

#[test]
fn a_health_that_has_heard_nothing_is_not_red() {
    let cluster = Cluster::start(3);
    cluster.freeze(2);
    wait_until("it says so", || cluster.client(0).get("/_cluster/health?timeout=20ms").status == 503);
}

#[test]
fn a_gateway_that_hears_no_majority_refuses_a_client_that_sniffs() {
    let cluster = Cluster::start(3);
    let client = cluster.client(0);
    stdout(cluster.run(&["cluster", "down"]));
    cluster.start_node(0);
    let sniff = || client.try_send("GET", "/_nodes/_all/http", "");
    wait_until("it listens", || sniff().is_ok());
    assert_eq!(sniff().unwrap().status, 503);
}

#[test]
fn a_client_that_sniffs_is_told_of_every_gateway_unless_it_came_through_a_proxy() {
    let cluster = Cluster::start(3);
    let sniff = |client: &Client| {
        let answer = client.get("/_nodes/_all/http").ok();
        let addresses = answer["nodes"].as_object().unwrap().values().map(|node| &node["http"]["publish_address"]);
        BTreeSet::from_iter(addresses.filter_map(|it| Some(format!("http://{}", it.as_str()?))))
    };
    let all = BTreeSet::from_iter((0..3).map(|place| cluster.client(place).url));
    wait_until("every gateway has an address", || sniff(&cluster.client(0)) == all);
    let proxied = cluster.client(0).with_header("Host", "proxy:80");
    wait_until("only the proxy has one", || sniff(&proxied).iter().eq(["http://proxy:80"]));
}
