//! A busy gateway, whose reads share their rounds for the watermark and their fetches.

use epochal_gateway::{Gateway, ReadOptions, Reader};
use epochal_model::{
    Action, Expect, Query, Schema, Search, SortBy, SortKey, SourceFilter, Status, UnknownFields, Write,
};
use epochal_sim::Condition::{Frozen, SlowNetwork};
use epochal_sim::{Shape, Simulation};
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const GATEWAY: usize = 0;
const INDEX: &str = "pages";
const DOCUMENTS: usize = 12;
const PAGE: usize = 6;
const TIMEOUT: Duration = Duration::from_secs(5);
/// Enough to make the waves as long as they get.
const READS_A_SECOND: u32 = 3000;

fn source(id: &str, padding: usize) -> String {
    format!(r#"{{"name":"{id}","padding":"{}"}}"#, "x".repeat(padding))
}

async fn create_documents(gateway: &Gateway, padding: usize) {
    let schema = Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() };
    gateway.create_index(INDEX, 1, schema, TIMEOUT).await.unwrap();
    for id in (0..DOCUMENTS).map(|number| number.to_string()) {
        let action = Action::Index(source(&id, padding).into());
        let write = Write { action, expect: Expect::Index, ..Write::reissue(INDEX, id) };
        gateway.write(vec![write], None, TIMEOUT).await.unwrap();
    }
}

/// Runs a story on the gateway, with an index of its own whose documents have so much padding.
fn with_documents<F: Future<Output = ()> + Send + 'static>(padding: usize, story: fn(Gateway) -> F) {
    Simulation::run(0, Shape::new(["g c d t"; 3]).with_sets(2), async |simulation| {
        let run = |gateway: Gateway| async move {
            create_documents(&gateway, padding).await;
            story(gateway.clone()).await;
            gateway.delete_index(INDEX, None, TIMEOUT).await.unwrap();
        };
        simulation.cluster.run_on(GATEWAY, run).unwrap().await.unwrap();
    });
}

/// The ids and sources of the page that begins with this document.
async fn page(gateway: &Gateway, from: usize, filter: &SourceFilter) -> Vec<(String, String)> {
    let sort = vec![SortKey::new(SortBy::Seq, false)];
    let search =
        &Search { query: Query::All, sort, after: None, from, size: PAGE, count_up_to: 0, aggregations: Vec::new() };
    let read = |reader: Reader| async move {
        let index = reader.index(INDEX)?;
        reader.fetch(&index, &reader.search(&index, search).await?.hits, filter).await
    };
    let options = ReadOptions { min_epoch: None, pin: None, timeout: TIMEOUT };
    let documents = gateway.read(options, read).await.unwrap().value;
    let text = |source: Option<bytes::Bytes>| String::from_utf8(source.unwrap_or_default().into()).unwrap();
    documents.into_iter().map(|document| (document.id, text(document.source))).collect()
}

/// Reads different pages for half a second, and checks each. One in so many wants whole sources, and the others only
/// names.
async fn read_pages(gateway: &Gateway, padding: usize, one_whole_in: u32) {
    let names = SourceFilter::Paths { includes: vec!["name".into()], excludes: Vec::new() };
    let read = async |number: u32| {
        sleep(Duration::from_secs(1) * number / READS_A_SECOND).await;
        let from = number as usize % (DOCUMENTS - PAGE + 1);
        // In pairs, so that two of them meet in a wave.
        let is_whole = number % one_whole_in < 2;
        let expected = (from..from + PAGE).map(|id| id.to_string()).map(|id| {
            let source = if is_whole { source(&id, padding) } else { format!(r#"{{"name":"{id}"}}"#) };
            (id, source)
        });
        let found = page(gateway, from, if is_whole { &SourceFilter::All } else { &names }).await;
        assert!(found == Vec::from_iter(expected), "read {number} got other documents than its own");
    };
    join_all((0..READS_A_SECOND / 2).map(read)).await;
}

#[test]
fn the_pages_of_a_wave_share_their_calls() {
    async fn calls_served(gateway: &Gateway) -> u64 {
        let nodes = gateway.status().await.nodes;
        nodes.iter().filter(|node| node.member.roles.documents).filter_map(|node| node.calls_served).sum()
    }
    with_documents(0, |gateway| async move {
        let before = calls_served(&gateway).await;
        read_pages(&gateway, 0, 4).await;
        let calls = calls_served(&gateway).await - before;
        // Alone, each would take a call to nearly both partitions.
        let reads = u64::from(READS_A_SECOND / 2);
        assert!(calls < reads, "{calls} calls for {reads} reads");
    });
}

#[test]
fn pages_are_whole_though_a_shared_reply_stops_short() {
    const PADDING: usize = 200 << 10;
    with_documents(PADDING, |gateway| async move { read_pages(&gateway, PADDING, 300).await });
}

#[test]
fn a_full_wave_does_not_wait_for_a_slow_member() {
    /// Each way. A round trip of twice this is too short for a hedge.
    const DELAY: Duration = Duration::from_millis(4);

    /// How long a read of nothing takes, once the waves are full.
    async fn mean_wait(gateway: Gateway) -> Duration {
        let read = async |number: u32| {
            sleep(Duration::from_secs(1) * number / READS_A_SECOND).await;
            let began = Instant::now();
            let options = ReadOptions { min_epoch: None, pin: None, timeout: TIMEOUT };
            gateway.read(options, |_| async { Ok(()) }).await.unwrap();
            began.elapsed()
        };
        let waits = join_all((0..2 * READS_A_SECOND).map(read)).await;
        waits[READS_A_SECOND as usize..].iter().sum::<Duration>() / READS_A_SECOND
    }

    Simulation::run(0, Shape::new(["g c dt"; 3]).with_sets(2), async |Simulation { cluster, .. }| {
        let usual = cluster.run_on(GATEWAY, mean_wait).unwrap().await.unwrap();
        let slow = cluster.impose(&cluster.shape.coordinators()[..1], &[SlowNetwork(DELAY)]);
        let with_slow_member = cluster.run_on(GATEWAY, mean_wait).unwrap().await.unwrap();
        cluster.lift(slow);
        assert!(with_slow_member < usual + DELAY / 2, "{usual:?} became {with_slow_member:?}");
    });
}

#[test]
fn a_page_does_not_wait_for_a_document_node_that_stalls_for_a_moment() {
    const DOCUMENT_NODE: usize = 2;
    /// Too short for the node to be found silent.
    const STALL: Duration = Duration::from_millis(18);
    const READS: u32 = 1000;

    /// The 95th percentile, over two seconds.
    async fn slow_page(gateway: Gateway) -> Duration {
        let read = async |number: u32| {
            sleep(Duration::from_secs(2) * number / READS).await;
            let began = Instant::now();
            assert_eq!(page(&gateway, 0, &SourceFilter::All).await.len(), PAGE);
            began.elapsed()
        };
        let mut waits = join_all((0..READS).map(read)).await;
        waits.sort();
        waits[waits.len() * 95 / 100]
    }

    for seed in 0..3 {
        // With real limits, so that the document node is not the gateway's relay.
        let shape = Shape::new(["g c d t"; 3]).with_sets(2).with_memory(8 << 30);
        Simulation::run(seed, shape, async |Simulation { cluster, .. }| {
            let create = |gateway: Gateway| async move { create_documents(&gateway, 0).await };
            cluster.run_on(GATEWAY, create).unwrap().await.unwrap();
            let usual = cluster.run_on(GATEWAY, slow_page).unwrap().await.unwrap();
            let stall = async {
                for _ in 0..10 {
                    sleep(10 * STALL).await;
                    cluster.hold(&[DOCUMENT_NODE], &[Frozen], STALL).await;
                }
            };
            let with_stalls = join(cluster.run_on(GATEWAY, slow_page).unwrap(), stall).await.0.unwrap();
            assert!(with_stalls < usual + STALL / 6, "seed {seed}: {usual:?} became {with_stalls:?}");
            let delete = |gateway: Gateway| async move { gateway.delete_index(INDEX, None, TIMEOUT).await.map(drop) };
            cluster.run_on(GATEWAY, delete).unwrap().await.unwrap().unwrap();
        });
    }
}

#[test]
fn clients_that_ask_for_the_status_together_share_its_calls() {
    const CLIENTS: u64 = 200;
    let calls_served = |status: &Status| status.nodes.iter().filter_map(|node| node.calls_served).sum::<u64>();
    Simulation::run(0, Shape::new(["g c d t"; 3]), async |simulation| {
        let ask = move |gateway: Gateway| async move {
            let before = calls_served(&gateway.status().await);
            let statuses = join_all((0..CLIENTS).map(|_| gateway.shared_status())).await;
            assert!(statuses.iter().all(|status| calls_served(status) > before), "a status is older than its request");
            calls_served(&gateway.status().await) - before
        };
        let calls = simulation.cluster.run_on(GATEWAY, ask).unwrap().await.unwrap();
        assert!(calls < CLIENTS, "{calls} calls for {CLIENTS} clients");
    });
}
