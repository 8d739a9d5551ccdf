//! More than a cluster can do or hold.

use super::*;
use crate::harness::{Cluster, stdout, wait_until};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

const OVERLOADED: &str = "rejected_execution_exception";

/// Three nodes with the least memory that is allowed. A body may then have 8 MB, and a request 74 MB.
pub fn cramped_shop() -> (Cluster, Client) {
    let cluster = Cluster::unstarted();
    stdout(cluster.run(&["cluster", "up", "--memory", "768M", "--port", &cluster.ports.first.to_string()]));
    let client = cluster.client(0);
    create_shop(&client);
    (cluster, client)
}

fn stock(client: &Client, count: u64) {
    let lines = (0..count).flat_map(|n| [json!({"index": {}}), json!({"tags": format!("t{n}"), "price": n})]);
    assert_eq!(client.post_lines("/shop/_bulk?timeout=30s", lines).ok()["errors"], false);
}

/// Its cost grows with the stock, and its answer does not.
fn browse(client: &Client) -> Reply {
    let facets = json!({"tags": {"terms": {"field": "tags"}}, "prices": {"stats": {"field": "price"}}});
    client.post("/shop/_search?timeout=30s", json!({"size": 500, "sort": "price", "aggs": facets}))
}

/// Doubles the stock until the server does at most 400 searches a second, however fast the machine is. Each of 200 shoppers
/// then waits half a second, which is over six times what a gateway puts up with. Eight are too few to be refused.
fn stock_until_searches_are_slow(client: &Client) {
    const MAX_RATE: f64 = 400.0;
    const SHOPPERS: u32 = 8;
    const SEARCHES_OF_EACH: u32 = 20;
    let rate = || {
        let began = Instant::now();
        std::thread::scope(|scope| {
            for _ in 0..SHOPPERS {
                scope.spawn(|| (0..SEARCHES_OF_EACH).for_each(|_| assert_eq!(browse(client).status, 200)));
            }
        });
        f64::from(SHOPPERS * SEARCHES_OF_EACH) / began.elapsed().as_secs_f64()
    };
    wait_until("searches are slow", || {
        stock(client, count(client).max(1500));
        // Thrice, so that a moment in which the machine is busy does not pass for that.
        (0..3).all(|_| rate() <= MAX_RATE)
    });
}

/// Ends the clients' loops even if the test panics.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn in_a_flood_some_of_each_kind_are_refused_some_are_done_and_no_refused_write_appears() {
    let (_server, client) = shop();
    stock_until_searches_are_slow(&client);
    let stop = AtomicBool::new(false);
    let written = Mutex::new(Vec::new());
    let refused_writes = Mutex::new(Vec::new());
    let [searched, refused_searches] = [0, 0].map(AtomicUsize::new);
    let was_refused = |reply: Reply| {
        let is_refusal = reply.status == 429;
        if is_refusal {
            assert!(reply.header("Retry-After").is_some());
            refused(reply, 429, OVERLOADED, "slow down");
            std::thread::sleep(Duration::from_millis(20));
        } else {
            reply.ok();
        }
        is_refusal
    };
    let shopper = || {
        let client = Client::new(&client.url);
        while !stop.load(Relaxed) {
            if was_refused(browse(&client)) { &refused_searches } else { &searched }.fetch_add(1, Relaxed);
        }
    };
    let seller = |seller: usize| {
        for id in (0..).map(|n| format!("{seller}-{n}")).take_while(|_| !stop.load(Relaxed)) {
            let reply = client.put(&format!("/shop/_doc/{id}?timeout=30s"), json!({"price": 1}));
            if was_refused(reply) { &refused_writes } else { &written }.lock().unwrap().push(id);
        }
    };
    std::thread::scope(|scope| {
        let _stop = Stop(&stop);
        (0..200).for_each(|_| drop(scope.spawn(shopper)));
        wait_until("searches are refused", || refused_searches.load(Relaxed) > 0);
        let before = searched.load(Relaxed);
        (0..20).for_each(|number| drop(scope.spawn(move || seller(number))));
        wait_until("writes are refused, while work of both kinds goes on", || {
            let counts = [&written, &refused_writes].map(|ids| ids.lock().unwrap().len());
            searched.load(Relaxed) > before + 250 && counts.iter().all(|&count| count > 2)
        });
        client.get("/_epochal/status").ok();
    });

    assert_still_serves(&client);
    for (ids, found) in [(written, true), (refused_writes, false)] {
        let answer = client.post("/shop/_mget", json!({"ids": ids.into_inner().unwrap()})).ok();
        assert!(answer["docs"].as_array().unwrap().iter().all(|document| document["found"] == found));
    }
}

#[test]
fn a_search_whose_client_has_gone_is_dropped() {
    let (_cluster, client) = cramped_shop();
    // More than the node has connections for, and each would wait for an hour.
    for _ in 0..600 {
        let mut stream = TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
        stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        stream.write_all(b"GET /shop/_search?min_epoch=999999999&timeout=1h HTTP/1.1\r\n\r\n").unwrap();
        stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(stream.read(&mut [0]).expect("the node hangs up"), 0);
    }
    assert_still_serves(&client);
}

#[test]
fn idle_connections_shut_nobody_out() {
    let (_cluster, client) = cramped_shop();
    let connect = |_| TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
    // Each is answered once, since the node may otherwise get to the last connection before the first.
    let greet = |mut stream: TcpStream| {
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        stream.read_exact(&mut [0]).unwrap();
        stream
    };
    let _lasting: Vec<_> = (0..300).map(connect).map(greet).collect();
    let _idle: Vec<_> = (0..100).map(connect).collect();
    let reply = Client::new(&client.url).get("/shop/_count");
    assert_eq!((reply.status, reply.header("Connection")), (200, Some("close")));
}

#[test]
fn reads_that_wait_leave_room_for_probes_and_the_operator() {
    let (_cluster, client) = cramped_shop();
    let park = |_| {
        let mut stream = TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
        stream.write_all(b"GET /shop/_search?min_epoch=999999999&timeout=1h HTTP/1.1\r\n\r\n").unwrap();
        stream
    };
    // More than the node has connections for.
    let _parked: Vec<_> = (0..600).map(park).collect();
    let newcomer = Client::new(&client.url);
    newcomer.get("/_epochal/live").ok();
    newcomer.get("/_epochal/status").ok();
    newcomer.put("/other", json!({})).ok();
}

#[test]
fn bodies_and_answers_keep_to_the_memory_budget() {
    let (_cluster, client) = cramped_shop();
    refused(client.send("PUT", "/shop/_doc/1", vec![b' '; 9 << 20]), 413, "content_too_long_exception", "8 MB");
    for id in 0..14 {
        client.send("PUT", &format!("/shop/_doc/{id}"), format!("{{{}\"price\":{id}}}", " ".repeat(700_000))).ok();
    }
    // These take several replies from the partition.
    let ids = [3, 99, 1, 4, 1, 5, 98, 2];
    let answer = client.post("/shop/_mget", json!({"ids": ids})).ok();
    let prices: Vec<_> =
        answer["docs"].as_array().unwrap().iter().map(|doc| doc["_source"]["price"].as_u64()).collect();
    assert_eq!(prices, ids.map(|id| (id < 14).then_some(id)));
    refused(client.post("/shop/_mget", json!({"ids": vec![0; 100]})), 400, "illegal_argument_exception", "--memory");
    let pages = (0..10).flat_map(|_| [json!({}), json!({"size": 14})]);
    let searches = client.post_lines("/shop/_msearch", pages);
    assert!(searches.text.contains("--memory"), "searches are held to the same budget");
    assert_eq!(hits(&client.post("/shop/_search", json!({"size": 10})).ok()).len(), 10);
}

#[test]
fn an_expensive_search_is_exact_though_it_runs_aside() {
    let (_server, client) = shop();
    stock(&client, 3000);
    let tags: Vec<_> = (0..5000).step_by(2).map(|n| format!("t{n}")).collect();
    let search = json!({"query": {"terms": {"tags": tags}}, "sort": "price", "from": 1400, "size": 1000});
    let answer = client.post("/shop/_search", search).ok();
    let prices: Vec<_> = hits(&answer).iter().map(|hit| hit["sort"][0].as_u64().unwrap()).collect();
    assert_eq!(prices, (2800..3000).step_by(2).collect::<Vec<_>>());
}

#[test]
fn tables_of_shards_keep_to_the_memory_budget_and_the_status_is_still_given() {
    let (_cluster, client) = cramped_shop();
    let lines = (0..200).flat_map(|n| [json!({"index": {"_index": format!("i{n}")}}), json!({})]);
    client.post_lines("/_bulk?timeout=30s", lines).ok();
    refused(client.get("/_cat/shards"), 400, "illegal_argument_exception", "--memory");
    let columns = ["index"; 8].join(",");
    refused(client.get(&format!("/_cat/shards/i1?h={columns}")), 400, "illegal_argument_exception", "7 columns");
    wait_until("the status has every shard", || {
        client.get("/_epochal/status").ok()["shards"].as_array().unwrap().len() > 200 * 240
    });
}

#[test]
fn a_document_with_very_many_keywords_is_not_spelt_out_for_each_term_that_finds_it() {
    let cluster = Cluster::start_with(&["--nodes", "3", "--groups", "4"]);
    let client = cluster.client(0);
    create_shop(&client);
    client.put("/shop/_settings", json!({"mapping.document_cost.limit": 320_000_000})).ok();
    let tags = Vec::from_iter((0..100_000).map(|n| format!("t{n}")));
    client.put("/shop/_doc/1?timeout=60s", json!({"tags": tags, "price": 7})).ok();
    let search =
        json!({"query": {"terms": {"tags": tags[..1000]}}, "size": 0, "aggs": {"all": {"sum": {"field": "price"}}}});
    assert_eq!(client.post("/shop/_search?timeout=15s", search).ok()["aggregations"]["all"]["value"], 7.0);
}
