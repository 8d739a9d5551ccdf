//! What a replica that is behind may cost the network, and its peers.

use epochal_model::{Action, Error, Expect, NodeState, Schema, UnknownFields, Write};
use epochal_sim::Condition::{self, DiskRoom, Down, Frozen, SlowDisk, SlowNetwork, SlowSteps};
use epochal_sim::Landmark::{CheckpointCopied, LogTrimmed};
use epochal_sim::{Cluster, Shape, Simulation};
use futures::future::{join, join_all};
use std::{cell::Cell, time::Duration};
use tokio::time::{Instant, sleep};

const GATEWAY: usize = 0;
const PEERS: [usize; 2] = [2, 5];
const LAGGARD: usize = 8;
const JUNK: &str = "junk";
const DOCUMENT_BYTES: usize = 32 << 10;
const SECOND: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(5);

async fn create_index(cluster: &Cluster) {
    let schema = Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() };
    let created =
        cluster.run_on(GATEWAY, |gateway| async move { gateway.create_index(JUNK, 2, schema, TIMEOUT).await });
    created.unwrap().await.unwrap().unwrap();
}

async fn write(cluster: &Cluster, id: usize) -> Result<(), Error> {
    write_bytes(cluster, id, DOCUMENT_BYTES).await
}

async fn write_bytes(cluster: &Cluster, id: usize, bytes: usize) -> Result<(), Error> {
    write_text(cluster, id, &"x".repeat(bytes)).await
}

async fn write_text(cluster: &Cluster, id: usize, text: &str) -> Result<(), Error> {
    let action = Action::Index(format!(r#"{{"pad":"{text}"}}"#).into());
    let write = Write {
        index: JUNK.into(),
        expect: Expect::Index,
        id: Some(id.to_string()),
        action,
        if_seq: None,
        extras: None,
    };
    let written = cluster.run_on(GATEWAY, |gateway| async move { gateway.write(vec![write], None, TIMEOUT).await });
    written.unwrap().await.unwrap()?[0].result.clone().map(drop)
}

#[test]
fn a_distant_replica_is_sent_what_it_has_missed_only_once() {
    const MISSED: usize = 100;
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |Simulation { cluster, .. }| {
            create_index(cluster).await;
            let away = cluster.impose(&[LAGGARD], &[Down]);
            for id in 0..MISSED {
                write(cluster, id).await.unwrap();
            }
            sleep(8 * SECOND).await;

            let before = cluster.bytes_sent(&PEERS);
            let far = cluster.impose(&[LAGGARD], &[SlowNetwork(SECOND / 60)]);
            cluster.lift(away);
            assert!(cluster.comes_to_serve(LAGGARD).await);
            let percent = 100 * (cluster.bytes_sent(&PEERS) - before) / (MISSED * DOCUMENT_BYTES);
            assert!((100..140).contains(&percent), "it was sent {percent}% of what it had missed");
            cluster.lift(far);
        });
    }
}

#[test]
fn the_log_that_is_kept_for_a_slow_replica_gives_way_before_writes_are_refused() {
    const ROOM: usize = 14 << 20;
    for seed in 0..2 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |Simulation { cluster, .. }| {
            create_index(cluster).await;
            let cramped = cluster.impose(&PEERS, &[DiskRoom(ROOM as u64)]);
            let slow = cluster.impose(&[LAGGARD], &[SlowDisk(3 * SECOND)]);
            for _ in 0..2 * ROOM / DOCUMENT_BYTES {
                write(cluster, 0).await.unwrap();
                sleep(SECOND / 5).await;
            }
            assert_eq!(cluster.state_of(LAGGARD), NodeState::CatchingUp);
            cluster.lift(slow);
            assert!(cluster.comes_to_serve(LAGGARD).await);
            cluster.lift(cramped);
        });
    }
}

#[test]
fn a_replica_that_has_just_caught_up_takes_writes_at_once() {
    let shape = Shape::new(["g c dt"; 3]).with_sets(1).with_memory(768 << 20);
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let writes = join_all((0..1000).map(async |number| {
            sleep(number * SECOND / 25).await;
            let began = Instant::now();
            write(cluster, 0).await.unwrap();
            began.elapsed()
        }));
        let faults = async {
            cluster.hold(&[LAGGARD], &[Frozen], 30 * SECOND).await;
            sleep(SECOND / 2).await;
            assert!(cluster.comes_to_serve(LAGGARD).await);
            cluster.hold(&PEERS[..1], &[Down], 6 * SECOND).await;
        };
        let longest = join(writes, faults).await.0.into_iter().max().unwrap();
        assert!(longest < SECOND / 2, "a write took {longest:?}");
    });
}

#[test]
fn bulks_that_failed_in_an_outage_take_no_room_from_those_after_it() {
    let shape = Shape::new(["gc d t"; 3]).with_sets(4).with_memory(768 << 20);
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let outage = cluster.impose(&PEERS, &[Down]);
        sleep(10 * SECOND).await;
        let retries = (0..40).map(async |number| {
            sleep(number * SECOND).await;
            write_bytes(cluster, 0, 1 << 20).await.unwrap_err();
        });
        join_all(retries).await;
        cluster.lift(outage);
        cluster.await_serving().await;
        write_bytes(cluster, 0, 1 << 20).await.unwrap();
    });
}

/// Its logs are kept for as long as real ones.
fn in_real_proportions(sets: usize) -> Shape {
    Shape::new(["g c dt"; 3]).with_sets(sets).with_memory(768 << 20)
}

/// Fills a file of the log every half minute.
async fn keep_writing(cluster: &Cluster, seconds: u32) {
    for _ in 0..seconds {
        join(write_bytes(cluster, 0, 512 << 10), sleep(SECOND)).await.0.unwrap();
    }
}

#[test]
fn a_zone_that_was_away_for_minutes_catches_up_from_the_logs() {
    let shape = in_real_proportions(1);
    let zone = shape.zone_of(LAGGARD);
    for absence in [Condition::apart_from(&shape.except(&zone)).to_vec(), vec![Down]] {
        Simulation::run(0, shape.clone(), async |simulation @ Simulation { cluster, .. }| {
            create_index(cluster).await;
            keep_writing(cluster, 5).await;
            let away = cluster.impose(&zone, &absence);
            keep_writing(cluster, 180).await;
            cluster.lift(away);
            keep_writing(cluster, 10).await;
            cluster.await_serving().await;
            assert_eq!(simulation.coverage().of(CheckpointCopied), 0);
            assert!(files_of_the_log(cluster) <= 3, "the log is still kept");
        });
    }
}

fn files_of_the_log(cluster: &Cluster) -> usize {
    cluster.disk(PEERS[0]).names()[std::path::Path::new("data/partition-0/log")].len()
}

#[test]
fn the_log_for_a_peer_that_is_away_leaves_half_of_the_room_and_is_not_kept_once_it_is_of_no_use() {
    Simulation::run(0, in_real_proportions(1), async |simulation @ Simulation { cluster, .. }| {
        create_index(cluster).await;
        let cramped = cluster.impose(&PEERS, &[DiskRoom(256 << 20)]);
        let away = cluster.impose(&[LAGGARD], &[Down]);
        let mut lengths = Vec::new();
        for _ in 0..12 {
            keep_writing(cluster, 30).await;
            lengths.push(files_of_the_log(cluster));
        }
        let longest = lengths.iter().max();
        assert!(matches!(longest, Some(5..=8)) && lengths[8..].iter().all(|&files| files <= 3), "{lengths:?}");
        cluster.lift(away);
        cluster.lift(cramped);
        cluster.await_serving().await;
        assert!(simulation.coverage().of(CheckpointCopied) > 0);
    });
}

/// Stores so many megabytes that hardly compress, and waits until a node with an empty disk would have to copy them.
async fn fill(simulation @ Simulation { cluster, .. }: &Simulation, megabytes: usize) {
    create_index(cluster).await;
    let mut state = 1_u64;
    let mut letter = |_| {
        state = state.wrapping_mul(6364136223846793005).wrapping_add(1);
        char::from(b'a' + ((state >> 33) % 26) as u8)
    };
    for id in 0..4 * megabytes {
        write_text(cluster, id, &String::from_iter((0..256 << 10).map(&mut letter))).await.unwrap();
    }
    sleep(100 * SECOND).await;
    assert!(simulation.coverage().of(LogTrimmed) > 0);
}

#[test]
fn a_nodes_copies_come_from_both_peers() {
    Simulation::run(0, in_real_proportions(2), async |simulation @ Simulation { cluster, .. }| {
        fill(simulation, 48).await;
        let before = PEERS.map(|peer| cluster.bytes_sent(&[peer]));
        cluster.tamper(LAGGARD).wipe();
        sleep(SECOND).await;
        cluster.await_serving().await;
        let megabytes = [0, 1].map(|place| (cluster.bytes_sent(&[PEERS[place]]) - before[place]) >> 20);
        assert!(megabytes.iter().all(|&sent| sent >= 10), "{megabytes:?}");
    });
}

#[test]
fn a_copy_slows_down_while_searches_wait_at_its_lender() {
    let most_in_a_moment = |step: Duration| {
        let most = Cell::new(0);
        Simulation::run(0, in_real_proportions(1), async |simulation @ Simulation { cluster, .. }| {
            simulation.expect_overload();
            fill(simulation, 100).await;
            let busy = cluster.impose(&PEERS, &[SlowSteps(step)]);
            let searches = join_all((0..1000).map(async |number| {
                sleep(number * SECOND / 400).await;
                let _ = simulation.client().read(GATEWAY).await;
            }));
            let rebuild = async {
                sleep(SECOND).await;
                cluster.tamper(LAGGARD).wipe();
                let mut sent = Vec::new();
                for _ in 0..15 {
                    sent.push(cluster.bytes_sent(&PEERS));
                    sleep(SECOND / 10).await;
                }
                most.set(sent.windows(6).map(|it| it[5] - it[0]).max().unwrap() >> 20);
            };
            join(searches, rebuild).await;
            cluster.lift(busy);
            cluster.await_serving().await;
        });
        most.get()
    };
    let [idle, busy] = [Duration::ZERO, SECOND / 100].map(most_in_a_moment);
    assert!(idle > 50 && (15..40).contains(&busy), "{idle} and {busy} MB in half a second");
}
