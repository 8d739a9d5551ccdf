//! The slowest searches of a cluster whose machines are 3 ms apart, and stall now and then, as when their hosts take the cores.
//!
//! Every term node is a gateway. A search whose own gateway stalls is beyond help, so only the others are judged.

use epochal_gateway::{Gateway, Phase, ReadOptions, Reader};
use epochal_model::{
    Action, Bool, Expect, Field, FieldId, FieldKind, Query, Schema, Search, SortBy, SortKey, Total, Write,
};
use epochal_sim::Condition::{self, Down, Frozen, SlowNetwork, SlowSteps};
use epochal_sim::{Shape, Simulation};
use futures::future::{join_all, join4};
use futures::{StreamExt, stream::FuturesUnordered};
use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

const MILLI: Duration = Duration::from_millis(1);
const SEEDS: [u64; 3] = [0, 1, 2];
const WARM_UP: Duration = Duration::from_secs(2);
const SPAN: Duration = Duration::from_secs(5);
/// At each gateway.
const READS_A_SECOND: u32 = 200;
/// In milliseconds.
const LONGEST_STALL: u32 = 80;
const TERM_NODE: usize = 1;
const DOCUMENT_NODE: usize = 4;

/// What befalls a cluster, beside the stalls of all its nodes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    /// A term node and a document node stall for a third of their time, a few milliseconds at once.
    BusyHosts,
    /// All that passes between one gateway in six and the rest takes 4 ms longer.
    DistantGateways,
    FrozenTermNode,
    FrozenLeader,
    KilledDocumentNode,
    ZoneCutOff,
}

struct Outcome {
    /// The p50, p99 and p99.9 in milliseconds, of the reads whose own gateway did not stall.
    times: [u128; 3],
    /// Likewise of all reads.
    all: [u128; 3],
    bytes_for_a_read: usize,
    /// The mean search's wait for the watermark, at the gateway where that is longest.
    wait_for_rounds: Duration,
}

fn play(seed: u64, trouble: Trouble) -> Outcome {
    let mut outcome = None;
    let shape = Shape::new(["gct gt gt gt d d"; 3]).with_memory(8 << 30);
    Simulation::run(seed, shape, async |simulation @ Simulation { cluster, .. }| {
        let nodes = cluster.shape.except(&[]);
        let leader = cluster.leader(0).await.unwrap();
        let distance = cluster.impose(&nodes, &[SlowNetwork(MILLI / 2)]);
        let distant = if trouble == Trouble::DistantGateways { &[TERM_NODE, TERM_NODE + 7][..] } else { &[] };
        let more_distance = cluster.impose(distant, &[SlowNetwork(9 * MILLI / 2)]);
        let zone = cluster.shape.zone_of(leader);
        let (faulty, conditions) = match trouble {
            Trouble::FrozenTermNode => (vec![TERM_NODE], vec![Frozen]),
            Trouble::FrozenLeader => (vec![leader], vec![Frozen]),
            Trouble::KilledDocumentNode => (vec![DOCUMENT_NODE], vec![Down]),
            Trouble::ZoneCutOff => (zone.clone(), Condition::apart_from(&cluster.shape.except(&zone)).into()),
            _ => Default::default(),
        };
        let gateways = Vec::from_iter(cluster.shape.gateways().into_iter().filter(|node| !faulty.contains(node)));
        let began = Instant::now();
        let end = began + WARM_UP + SPAN;
        let bytes_before = cluster.bytes_sent(&nodes);

        let stalls = &RefCell::new(Vec::<(usize, Range<Instant>)>::new());
        let stall = async |node: usize| {
            let mut dice = fastrand::Rng::with_seed(seed << 8 | node as u64);
            let is_busy = trouble == Trouble::BusyHosts && [TERM_NODE, DOCUMENT_NODE].contains(&node);
            let (pauses, lengths) = if is_busy { (0..32, 2..14) } else { (0..2400, 5..LONGEST_STALL) };
            loop {
                let from = Instant::now() + dice.u32(pauses.clone()) * MILLI;
                let length = dice.u32(lengths.clone()) * MILLI;
                if from > end {
                    return;
                }
                sleep_until(from).await;
                if is_busy || dice.bool() {
                    stalls.borrow_mut().push((node, from..from + length));
                    cluster.hold(&[node], &[Frozen], length).await;
                } else {
                    // The node answers pings, while the steps that it begins wait as for a disk.
                    cluster.hold(&[node], &[SlowSteps(length)], length / 2).await;
                }
            }
        };
        let read = async |gateway: usize, due: Instant| {
            sleep_until(due).await;
            let sent = Instant::now();
            simulation.client().read(gateway).await.unwrap();
            (gateway, sent..Instant::now())
        };
        let mut dice = fastrand::Rng::with_seed(seed);
        let askers = gateways.repeat(((WARM_UP + SPAN) * READS_A_SECOND).as_secs() as usize);
        let reads = askers.iter().map(|&gateway| read(gateway, began + (WARM_UP + SPAN).mul_f64(dice.f64())));
        let reads = FuturesUnordered::from_iter(reads).collect::<Vec<_>>();
        let writes = async {
            let mut client = simulation.client();
            while Instant::now() < end {
                client.write(gateways[0]).await.unwrap();
            }
        };
        let fault = async {
            sleep(WARM_UP).await;
            cluster.hold(&faulty, &conditions, SPAN).await;
        };
        let (mut reads, ..) = join4(reads, writes, fault, join_all(nodes.iter().copied().map(stall))).await;
        let mut wait_for_rounds = Duration::ZERO;
        for &gateway in &gateways {
            let sums = cluster.run_on(gateway, async |gateway| gateway.search_times().all).unwrap().await.unwrap();
            wait_for_rounds = wait_for_rounds.max(sums.phases[Phase::Watermark as usize] / sums.searches as u32);
        }
        cluster.lift(distance);
        cluster.lift(more_distance);

        reads.retain(|(_, time)| time.start >= began + WARM_UP);
        let all = percentiles(&reads);
        reads.retain(|(gateway, time)| {
            !stalls
                .borrow()
                .iter()
                .any(|(node, stall)| node == gateway && stall.start <= time.end && time.start < stall.end)
        });
        let bytes_for_a_read = (cluster.bytes_sent(&nodes) - bytes_before) / askers.len();
        outcome = Some(Outcome { times: percentiles(&reads), all, bytes_for_a_read, wait_for_rounds });
    });
    let outcome @ Outcome { times, all, bytes_for_a_read, .. } = outcome.unwrap();
    println!("{trouble:?}: {times:?} ms, {all:?} with the stalled gateways' reads, {bytes_for_a_read} bytes a read");
    outcome
}

fn percentiles(reads: &[(usize, Range<Instant>)]) -> [u128; 3] {
    let mut times = Vec::from_iter(reads.iter().map(|(_, time)| (time.end - time.start).as_millis()));
    times.sort();
    [500, 990, 999].map(|thousandths| times[times.len() * thousandths / 1000])
}

/// Gives the mean of three seeds' p99, and that of their p99.9.
fn tail_with(trouble: Trouble) -> [u128; 2] {
    let runs = SEEDS.map(|seed| play(seed, trouble).times);
    [1, 2].map(|place| runs.iter().map(|times| times[place]).sum::<u128>() / 3)
}

/// If only fetches have second copies, the p99 is over 32 ms and the p99.9 over 65.
fn assert_short_tail(trouble: Trouble) {
    let [p99, p999] = tail_with(trouble);
    assert!(p99 <= 30 && p999 <= 60, "{p99} and {p999} ms");
}

#[test]
fn searches_do_not_wait_for_other_machines_that_stall() {
    assert_short_tail(Trouble::BusyHosts);
}

#[test]
fn nor_do_they_while_a_term_node_is_frozen() {
    assert_short_tail(Trouble::FrozenTermNode);
}

#[test]
fn nor_do_they_while_a_document_node_is_dead() {
    assert_short_tail(Trouble::KilledDocumentNode);
}

/// A round takes 11.5 ms there. The mean wait is 16 ms without speculation, and 5 if rounds do not overlap.
#[test]
fn a_distant_gateway_waits_for_under_a_third_of_a_round() {
    for seed in SEEDS {
        let wait = play(seed, Trouble::DistantGateways).wait_for_rounds;
        assert!(wait < Duration::from_micros(11_500) / 3, "{wait:?}");
    }
}

/// journal/bugs/v8-failures-under-load-that-were-run-again.md says why this is open.
#[test]
#[should_panic(expected = "a read waited for")]
fn a_read_waits_for_no_stall_of_a_member_while_another_is_out() {
    Simulation::run(0, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let members = cluster.shape.coordinators();
        let _down = cluster.impose(&members[..1], &[Down]);
        sleep(WARM_UP).await;
        let read = async {
            let sent = Instant::now();
            simulation.client().read(0).await.unwrap();
            sent.elapsed()
        };
        let ((), took) = tokio::join!(biased; cluster.hold(&members[1..2], &[Frozen], 400 * MILLI), read);
        assert!(took < 250 * MILLI, "a read waited for {took:?}");
    });
}

/// Both of the other members must then answer, so a search may wait out a stall of each.
#[test]
fn without_one_member_a_search_waits_only_for_the_stalls_of_the_others() {
    for trouble in [Trouble::FrozenLeader, Trouble::ZoneCutOff] {
        let [p99, p999] = tail_with(trouble);
        assert!(p99 <= LONGEST_STALL.into() && p999 <= (2 * LONGEST_STALL).into(), "{p99} and {p999} ms");
    }
}

#[test]
fn a_long_pass_runs_on_all_three_replicas_and_on_two_while_one_is_frozen() {
    const INDEX: &str = "long";
    /// Three ranges or more, by the simulator's limits.
    const DOCUMENTS: u64 = 5000;
    const SEARCHES: u64 = 100;
    const TIMEOUT: Duration = Duration::from_secs(30);

    async fn load(gateway: Gateway) {
        let price = Field { doc_values: true, ..Field::new("price", FieldKind::Integer) };
        let schema = Schema { fields: [Field::new("title", FieldKind::Text), price].into(), ..Schema::default() };
        gateway.create_index(INDEX, 1, schema, TIMEOUT).await.unwrap();
        let write = |id: u64| {
            let action = Action::Index(format!(r#"{{"title":"oak","price":{}}}"#, id % 10).into());
            Write { action, expect: Expect::Index, ..Write::reissue(INDEX, id.to_string()) }
        };
        for first in (0..DOCUMENTS).step_by(100) {
            gateway.write((first..first + 100).map(write).collect(), None, TIMEOUT).await.unwrap();
        }
    }

    async fn count(gateway: Gateway) {
        let filter = vec![Query::Term(FieldId(0), "oak".into()), Query::NumberRange(FieldId(1), 0, 4)];
        let (query, sort) = (Query::Bool(Bool { filter, ..Bool::default() }), vec![SortKey::new(SortBy::Seq, true)]);
        let search = &Search { query, sort, after: None, from: 0, size: 0, count_up_to: 1 << 30, aggregations: vec![] };
        for _ in 0..SEARCHES {
            let read = |reader: Reader| async move { reader.search(&*reader.index(INDEX)?, search).await };
            let found = gateway.read(ReadOptions { min_epoch: None, pin: None, timeout: 250 * MILLI }, read).await;
            assert_eq!(found.unwrap().value.total, Total::Exactly(DOCUMENTS / 2));
        }
    }

    async fn calls_to_term_nodes(gateway: Gateway) -> Vec<u64> {
        let nodes = gateway.status().await.nodes;
        nodes.iter().filter(|node| node.member.roles.terms).map(|node| node.calls_served.unwrap()).collect()
    }

    Simulation::run(0, Shape::new(["gcd t"; 3]), async |Simulation { cluster, .. }| {
        cluster.run_on(0, load).unwrap().await.unwrap();
        let before = cluster.run_on(0, calls_to_term_nodes).unwrap().await.unwrap();
        cluster.run_on(0, count).unwrap().await.unwrap();
        let after = cluster.run_on(0, calls_to_term_nodes).unwrap().await.unwrap();
        assert!((0..3).all(|node| after[node] - before[node] > SEARCHES / 2), "{before:?} became {after:?}");

        let frozen = cluster.impose(&[3], &[Frozen]);
        cluster.run_on(0, count).unwrap().await.unwrap();
        cluster.lift(frozen);
        let delete = async |gateway: Gateway| gateway.delete_index(INDEX, None, TIMEOUT).await.map(drop);
        cluster.run_on(0, delete).unwrap().await.unwrap().unwrap();
    });
}
