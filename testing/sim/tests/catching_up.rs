//! What a replica that is behind may cost the network, and its peers.

use epochal_model::{Action, Error, Expect, NodeState, Schema, UnknownFields, Write};
use epochal_sim::Condition::{DiskRoom, Down, Frozen, SlowDisk, SlowNetwork};
use epochal_sim::{Cluster, Shape, Simulation};
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::sleep;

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
    let action = Action::Index(format!(r#"{{"pad":"{}"}}"#, "x".repeat(bytes)).into());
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
            let began = tokio::time::Instant::now();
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
