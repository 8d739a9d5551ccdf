//! Fails if a search or an edit of the main job takes more allocations, calls or bytes than `recorded.json` says.
//!
//! The referee's requests go through the endpoints into a simulated cluster, so no count depends on the machine. After a
//! change that lowers the counts, or that is worth raising them, record them anew:
//!
//! `RECORD=1 cargo test -p costs --test counts`

mod allocations;

use epochal_api::request::{Deadline, Request};
use epochal_api::route::route;
use epochal_dsl::params::Params;
use epochal_gateway::Gateway;
use epochal_platform::Host;
use epochal_sim::{Cluster, Shape, Simulation};
use http::Method;
use rayon::prelude::*;
use referee::history::{Outcome, Write};
use referee::{market::Market, wire, workload::Workload};
use std::collections::BTreeMap;
use std::{fs, path::Path, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

const GATEWAY: usize = 0;
const LISTINGS: u64 = 10_000;
const SEARCHES: u64 = 4000;
/// About a gateway's share of the peak.
const SEARCHES_A_SECOND: u32 = 2000;
const BULKS_A_SECOND: u32 = 500;
/// Any change shifts the simulation's random delays, and with them which requests share their calls. That moves one
/// seed's counts by up to 4% either way, so the mean of several is taken.
const SEEDS: u64 = 6;
const TOLERANCE: f64 = 1.05;

type Counts = BTreeMap<String, f64>;

#[test]
fn searches_and_edits_take_no_more_than_is_on_record() {
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let workload = Workload::read(&here.join("../referee/workloads/peak.toml")).unwrap();
    let market = Market { workload: Workload { listings: LISTINGS, ..workload } };
    let runs: Vec<Counts> = (0..SEEDS).into_par_iter().map(|seed| count(&market, seed)).collect();
    let mean = |name| runs.iter().map(|run| run[name]).sum::<f64>() / SEEDS as f64;
    let counts = Counts::from_iter(runs[0].keys().map(|name| (name.clone(), (mean(name) * 100.0).round() / 100.0)));
    println!("{counts:#?}");
    let record = here.join("tests/counts/recorded.json");
    if std::env::var_os("RECORD").is_some() {
        fs::write(&record, serde_json::to_string_pretty(&counts).unwrap() + "\n").unwrap();
    }
    let recorded: Counts = serde_json::from_slice(&fs::read(record).unwrap()).unwrap();
    for (name, count) in counts {
        assert!(count > 0.0 && count <= recorded[&name] * TOLERANCE, "{name}: {} became {count}", recorded[&name]);
    }
}

fn count(market: &Market, seed: u64) -> Counts {
    let mut counts = Counts::new();
    // No step or fetch is for its own node, so all their bytes are sent.
    let shape = Shape::new(["gc d t t"; 3]).with_sets(2).with_memory(Host::USUAL_MEMORY);
    Simulation::run(seed, shape, async |Simulation { cluster, .. }| {
        let definition = format!(r#"{{"mappings":{}}}"#, wire::MAPPINGS);
        offer(cluster, Method::PUT, "/shop", vec![definition], 1).await;
        offer(cluster, Method::POST, "/shop/_bulk", bulks(market, 0, 250), 20).await;
        sleep(Duration::from_secs(10)).await;

        let searches = Vec::from_iter((0..SEARCHES).map(|n| wire::search_body(market, &market.search(n))));
        let edits = bulks(market, 1, market.workload.edits.per_request);
        for (what, number, path, bodies, rate) in [
            ("a search", SEARCHES, "/shop/_search", searches, SEARCHES_A_SECOND),
            ("an edit", LISTINGS, "/shop/_bulk", edits, BULKS_A_SECOND),
        ] {
            let before = totals(cluster).await;
            offer(cluster, Method::POST, path, bodies, rate).await;
            for ((name, after), (_, before)) in totals(cluster).await.into_iter().zip(before) {
                counts.insert(format!("{name} for {what}"), (after - before) as f64 / number as f64);
            }
        }
        offer(cluster, Method::DELETE, "/shop", vec![String::new()], 1).await;
    });
    counts
}

async fn totals(cluster: &Cluster) -> [(&'static str, u64); 3] {
    let status = cluster.run_on(GATEWAY, async |gateway| gateway.status().await).unwrap().await.unwrap();
    [
        ("allocations", allocations::so_far()),
        ("calls", status.nodes.iter().map(|node| node.calls_served.unwrap()).sum()),
        ("bytes between nodes", cluster.bytes_sent(&cluster.shape.except(&[])) as u64),
    ]
}

/// The bodies that bring every listing to a revision, from the one before.
fn bulks(market: &Market, rev: u32, size: usize) -> Vec<String> {
    let item = |id| {
        let write = Write { id, rev, before: rev.checked_sub(1), after: Some(rev), outcome: Outcome::Acknowledged(0) };
        let (action, body) = match wire::edit(market, &write) {
            None => ("delete", String::new()),
            Some((changed, true)) => ("update", format!("{{\"doc\":{changed}}}\n")),
            Some((whole, false)) => ("index", whole + "\n"),
        };
        format!("{{\"{action}\":{{\"_id\":\"{id}\"}}}}\n{body}")
    };
    Vec::from_iter((0..LISTINGS).map(item)).chunks(size).map(<[String]>::concat).collect()
}

/// Sends requests at a steady rate, and waits until all have succeeded.
async fn offer(cluster: &Cluster, method: Method, path: &'static str, bodies: Vec<String>, per_second: u32) {
    let began = Instant::now();
    let mut answers = Vec::new();
    for (number, body) in (0..).zip(bodies) {
        sleep_until(began + Duration::from_secs(1) * number / per_second).await;
        answers.push(cluster.run_on(GATEWAY, |gateway| send(gateway, method.clone(), path, body)));
    }
    for answer in answers {
        answer.unwrap().await.unwrap();
    }
}

async fn send(gateway: Gateway, method: Method, path: &'static str, body: String) {
    // It goes by the real clock.
    let deadline = &Deadline::start(Duration::ZERO);
    deadline.set(Duration::from_secs(3600));
    let request = Request {
        gateway: &gateway,
        headers: &Default::default(),
        line: (&method, &http::Uri::from_static(path)),
        owner: 0,
        application: Default::default(),
        is_admin: true,
        params: Params::parse("").unwrap(),
        body: body.into(),
        account: &gateway.pool().open(),
        deadline,
        warnings: &Default::default(),
    };
    let (status, answer) = route(&method, path, request, &()).await.unwrap().into_parts();
    let answer = str::from_utf8(&answer).unwrap();
    assert!(status == 200 && !answer.contains(r#""errors":true"#), "{answer}");
}
