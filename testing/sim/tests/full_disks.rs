//! Disks that fill up, on a whole cluster. What fills them is an index of its own, which the history's checks leave
//! alone.

use epochal_gateway::{Gateway, PinUse, ReadOptions, Reader};
use epochal_model::ErrorKind::{DisksFull, Unavailable};
use epochal_model::{
    Action, Error, Expect, Field, FieldId, FieldKind, IdempotencyKey, NodeState, NodeStatus, PartitionId, Schema,
    Status, Term, UnknownFields, Update, Write,
};
use epochal_sim::Condition::{DiskNearlyFull, DiskRoom, Down, SlowNetwork};
use epochal_sim::{Cluster, Imposed, Landmark, Shape, Simulation};
use futures::future::{join, join_all};
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const GATEWAY: usize = 0;
const JUNK: &str = "junk";
const TIMEOUT: Duration = Duration::from_secs(5);
const ROOM: u64 = 4 << 20;
const DOCUMENT_BYTES: u64 = 16 << 10;
/// Enough to fill that room one and a half times.
const DOCUMENTS: u64 = 3 * ROOM / DOCUMENT_BYTES / 2;

async fn call<T: Send + 'static, F>(cluster: &Cluster, call: impl FnOnce(Gateway) -> F) -> T
where
    F: Future<Output = T> + Send + 'static,
{
    cluster.run_on(GATEWAY, call).expect("it serves").await.expect("it lives")
}

async fn write(cluster: &Cluster, id: u64, action: Action) -> Result<(), Error> {
    let index = JUNK.into();
    let id = Some(id.to_string());
    let write = Write { index, expect: Expect::Index, id, action, if_seq: None, extras: None };
    let outcomes = call(cluster, |gateway| async move { gateway.write(vec![write], None, TIMEOUT).await }).await?;
    outcomes[0].result.clone().map(drop)
}

/// Random characters take about as much on disk as they do here.
fn junk(seed: u64) -> Action {
    let mut random = fastrand::Rng::with_seed(seed);
    let pad: String = (0..DOCUMENT_BYTES).map(|_| random.alphanumeric()).collect();
    Action::Index(format!(r#"{{"pad":"{pad}"}}"#).into())
}

/// Gives the number of documents that were taken, and why the next was not.
async fn fill(cluster: &Cluster) -> (u64, Option<Error>) {
    let schema = Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() };
    call(cluster, |gateway| async move { gateway.create_index(JUNK, 2, schema, TIMEOUT).await }).await.unwrap();
    for id in 0..DOCUMENTS {
        if let Err(error) = write(cluster, id, junk(id)).await {
            return (id, Some(error));
        }
        sleep(Duration::from_millis(100)).await;
    }
    (DOCUMENTS, None)
}

/// Reads the junk as a backup does, and counts it.
async fn back_up(gateway: Gateway) -> Result<u64, Error> {
    let pin = gateway.pin_everything(10 * TIMEOUT, TIMEOUT).await?;
    let mut documents = 0;
    let mut next = Some(0);
    while let Some(from) = next {
        let pin = Some(PinUse { pin, keep_alive: None });
        let scan = |reader: Reader| async move { reader.scan(&*reader.index(JUNK)?, PartitionId(0), from).await };
        let page = gateway.read(ReadOptions { min_epoch: None, pin, timeout: TIMEOUT }, scan).await?.value;
        documents += page.documents.len() as u64;
        next = page.next;
    }
    gateway.close_pins(vec![pin], TIMEOUT).await.map(|_| documents)
}

#[test]
fn a_retry_gets_the_result_of_its_first_attempt_while_the_disks_are_full() {
    Simulation::run(0, Shape::new(["gcdt"; 3]), async |Simulation { cluster, .. }| {
        let send = async |key: &[u8]| {
            let key = Some(IdempotencyKey::new(key, &[]));
            let action = Action::Index("{}".into());
            let write = Write { id: None, expect: Expect::Nothing, action, ..Write::reissue("orders", String::new()) };
            call(cluster, |gateway| async move { gateway.write(vec![write], key, TIMEOUT).await }).await
        };
        let first = send(b"first").await.unwrap();
        let _full = cluster.impose(&cluster.shape.except(&[]), &[DiskNearlyFull]);
        cluster.await_status(GATEWAY, |status| status.write_block.is_some()).await;
        assert_eq!(send(b"second").await.unwrap_err().kind, DisksFull);
        assert_eq!(send(b"first").await, Ok(first));
    });
}

#[test]
fn a_member_that_is_catching_up_is_not_believed_that_the_disks_are_full() {
    for seed in 0..12 {
        Simulation::run(seed, Shape::new(["gc dt"; 3]), async |Simulation { cluster, .. }| {
            let everybody = cluster.shape.except(&[]);
            let full = cluster.impose(&everybody, &[DiskNearlyFull]);
            cluster.await_status(GATEWAY, |status| status.write_block.is_some()).await;
            sleep(12 * TIMEOUT).await;
            cluster.lift(full);
            cluster.await_status(GATEWAY, |status| status.write_block.is_none()).await;
            sleep(TIMEOUT).await;

            let _slow = cluster.impose(&everybody, &[SlowNetwork(Duration::from_millis(30))]);
            cluster.lift(cluster.impose(&everybody, &[Down]));
            let send = async |delay| {
                sleep(Duration::from_millis(20) * delay).await;
                let action = Action::Index("{}".into());
                let write = Write { action, expect: Expect::Index, ..Write::reissue(JUNK, "1".into()) };
                let call = |gateway: Gateway| async move { gateway.write(vec![write], None, TIMEOUT / 50).await };
                // That has it ask each member for its roster.
                let _ = cluster.status(GATEWAY).await;
                cluster.run_on(GATEWAY, call)?.await.ok()?.err()
            };
            let refusals = join_all((0..300).map(send)).await;
            assert_eq!(refusals.into_iter().flatten().find(|error| error.kind == DisksFull), None);
        });
    }
}

#[test]
fn disks_that_fill_together_refuse_writes_in_time_and_resume_once_an_index_is_deleted() {
    for (seed, zone) in (0..).zip(["gcdt", "gcdt", "g c dt", "gc d t"]) {
        Simulation::run(seed, Shape::new([zone; 3]), async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            let pin = client.open_pin(GATEWAY, 60 * TIMEOUT).await.unwrap();
            let _limited = cluster.impose(&cluster.shape.except(&[]), &[DiskRoom(ROOM)]);
            let (mut taken, refusal) = fill(cluster).await;
            assert_eq!(refusal.map(|error| error.kind), Some(DisksFull), "after {taken} documents");
            // Logs are trimmed, which makes some room, so it takes a few rounds until the segments alone fill it.
            for _ in 0..120 {
                match write(cluster, taken, junk(taken)).await {
                    Ok(()) => taken += 1,
                    Err(error) => assert_eq!(error.kind, DisksFull),
                }
                sleep(Duration::from_millis(500)).await;
            }
            assert!(taken * DOCUMENT_BYTES > ROOM / 8, "only {taken} documents fitted");
            assert_eq!(client.write(GATEWAY).await.unwrap_err().kind, DisksFull);
            let status = cluster.status(GATEWAY).await.unwrap();
            assert!(status.write_block.is_some() && status.nodes.iter().all(|node| node.state == NodeState::Serving));

            client.read(GATEWAY).await.unwrap();
            client.read_pinned(GATEWAY, pin).await.unwrap();
            assert_eq!(call(cluster, back_up).await, Ok(taken), "a refused write leaves nothing");
            write(cluster, 0, Action::Delete).await.unwrap();
            call(cluster, |gateway| async move { gateway.delete_index(JUNK, None, TIMEOUT).await }).await.unwrap();
            client.close_pin(GATEWAY, pin).await.unwrap();

            cluster.await_status(GATEWAY, |status| status.write_block.is_none()).await;
            client.write(GATEWAY).await.unwrap();
            assert_eq!(simulation.coverage().of(Landmark::DiskFailed), 0);
        });
    }
}

#[test]
fn deletes_without_end_leave_room_to_search_back_up_and_delete_the_index() {
    let steady = Duration::from_millis(100);
    // Many at once, or with no pause, take the room faster than the news of the disks spreads.
    let floods = [("gcdt", 1, steady), ("gc d t", 1, steady), ("gcdt", 128, steady), ("gcdt", 1, Duration::ZERO)];
    for (seed, (zone, at_once, pause)) in (0..).zip(floods) {
        Simulation::run(seed, Shape::new([zone; 3]), async |simulation @ Simulation { cluster, .. }| {
            let _limited = cluster.impose(&cluster.shape.except(&[]), &[DiskRoom(ROOM)]);
            let (taken, _) = fill(cluster).await;
            let mut random = fastrand::Rng::with_seed(seed);
            let mut delete = || {
                let id = Some((0..512).map(|_| random.alphanumeric()).collect());
                Write {
                    index: JUNK.into(),
                    expect: Expect::Index,
                    id,
                    action: Action::Delete,
                    if_seq: None,
                    extras: None,
                }
            };
            let mut refusals = 0;
            // Each leaves a tombstone, and together they are twice as large as the room.
            for _ in 0..2 * ROOM / DOCUMENT_BYTES / at_once {
                let requests = (0..at_once).map(|_| {
                    let deletes = (0..DOCUMENT_BYTES / 512).map(|_| delete()).collect();
                    call(cluster, |gateway| async move { gateway.write(deletes, None, TIMEOUT).await })
                });
                for error in join_all(requests).await.into_iter().filter_map(Result::err) {
                    // What the partitions will not stage runs out of time, unless the disks are short by then.
                    assert!(error.kind == DisksFull || at_once > 1 && error.kind == Unavailable, "{error}");
                    refusals += 1;
                }
                sleep(pause).await;
            }
            assert!(refusals > 0);

            simulation.client().read(GATEWAY).await.unwrap();
            assert_eq!(call(cluster, back_up).await, Ok(taken));
            call(cluster, |gateway| async move { gateway.delete_index(JUNK, None, TIMEOUT).await }).await.unwrap();
            cluster.await_status(GATEWAY, |status| status.write_block.is_none()).await;
            simulation.client().write(GATEWAY).await.unwrap();
            assert_eq!(simulation.coverage().of(Landmark::DiskFailed), 0);
        });
    }
}

#[test]
fn a_repartitioning_waits_for_room_and_leaves_some_to_delete_an_index() {
    for are_all_small in [true, false] {
        let shape = Shape::new(["gcdt"; 3]).with_sets(1).with_ordered_partitions();
        Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
            assert_eq!(fill(cluster).await, (DOCUMENTS, None));
            sleep(Duration::from_secs(120)).await;
            // Enough for the reserve, and not for a second copy and its log.
            let small = if are_all_small { cluster.shape.except(&[]) } else { vec![2] };
            let _limited = cluster.impose(&small, &[DiskRoom(3 * ROOM / 2)]);
            cluster.repartition(GATEWAY, 2).await.unwrap().unwrap();
            sleep(Duration::from_secs(60)).await;
            assert!(cluster.status(GATEWAY).await.unwrap().is_repartitioning);

            simulation.client().read(GATEWAY).await.unwrap();
            call(cluster, |gateway| async move { gateway.delete_index(JUNK, None, TIMEOUT).await }).await.unwrap();
            cluster.await_repartitioned(GATEWAY).await;
            assert_eq!(simulation.coverage().of(Landmark::DiskFailed), 0);
        });
    }
}

#[test]
fn one_disk_that_fills_refuses_no_write_and_comes_back_once_an_index_is_deleted() {
    for (seed, zone) in (0..).zip(["g c dt", "gcdt"].repeat(2)) {
        Simulation::run(seed, Shape::new([zone; 3]), async |simulation @ Simulation { cluster, .. }| {
            let _limited = cluster.impose(&cluster.shape.zone_of(cluster.shape.coordinators()[2]), &[DiskRoom(ROOM)]);
            assert_eq!(fill(cluster).await, (DOCUMENTS, None));
            let status = cluster.status(GATEWAY).await.unwrap();
            assert!(status.write_block.is_none() && status.nodes.iter().any(|node| node.short_of_space));
            assert!(simulation.coverage().of(Landmark::DiskFailed) > 0);

            call(cluster, |gateway| async move { gateway.delete_index(JUNK, None, TIMEOUT).await }).await.unwrap();
            let is_well = |node: &NodeStatus| node.state == NodeState::Serving && !node.short_of_space;
            cluster.await_status(GATEWAY, |status| status.nodes.iter().all(is_well)).await;
        });
    }
}

#[test]
fn a_gateway_that_has_yet_to_hear_of_room_refuses_no_write() {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            let slow_gateway = cluster.shape.gateways()[1];
            client.write(GATEWAY).await.unwrap();
            let full = cluster.impose(&cluster.shape.except(&[]), &[DiskNearlyFull]);
            for gateway in [GATEWAY, slow_gateway] {
                cluster.await_status(gateway, |status| status.write_block.is_some()).await;
            }
            let _slow = cluster.impose(&[slow_gateway], &[SlowNetwork(Duration::from_millis(80))]);
            assert_eq!(client.write(slow_gateway).await.unwrap_err().kind, DisksFull);

            cluster.lift(full);
            let resume = async {
                while client.write(GATEWAY).await.is_err() {
                    sleep(Duration::from_millis(5)).await;
                }
            };
            tokio::time::timeout(TIMEOUT, resume).await.expect("writes resume");
            client.write(slow_gateway).await.unwrap();
        });
    }
}

#[test]
fn nodes_that_start_again_with_room_say_so_at_once_and_before_they_serve() {
    for (seed, (zone, delay)) in (0..).zip([("gc d t", 20), ("gc dt", 20), ("gc d t", 0), ("gc dt", 0)]) {
        Simulation::run(seed, Shape::new([zone; 3]), async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            client.write(GATEWAY).await.unwrap();
            let data_nodes = cluster.shape.except(&cluster.shape.coordinators());
            let full = cluster.impose(&data_nodes, &[DiskNearlyFull]);
            cluster.await_status(GATEWAY, |status| status.write_block.is_some()).await;
            let down = cluster.impose(&data_nodes, &[Down]);
            sleep(TIMEOUT).await;
            // They look at their disks as soon as they have registered, and the roster may come before that or after.
            let _slow = cluster.impose(&data_nodes, &[SlowNetwork(Duration::from_millis(delay))]);
            cluster.lift(full);
            cluster.lift(down);

            let started = Instant::now();
            for &node in &data_nodes {
                assert!(cluster.comes_to_serve(node).await);
            }
            client.write(GATEWAY).await.unwrap();
            // A roomy disk is otherwise looked at only this often.
            assert!(started.elapsed() < Duration::from_secs(2), "writes resumed after {:?}", started.elapsed());
        });
    }
}

#[test]
fn a_replica_is_not_moved_to_a_disk_that_it_would_fill_until_that_has_room() {
    let [old, small, large] = [1, 2, 3];
    let shape = Shape::new(["gct d +d +d", "gcdt", "gcdt"]).with_sets(2);
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        assert_eq!(fill(cluster).await, (DOCUMENTS, None));
        // Until its logs have been trimmed, a replica would be sent those and not its store.
        sleep(Duration::from_secs(120)).await;
        let holdings = |status: &Status| {
            let held = |name: &str| status.nodes.iter().find(|it| it.member.name == name).map(|it| it.holds.len());
            status.moves.is_empty().then(|| [old, small, large].map(|node| held(&format!("a{node}"))))
        };

        cluster.rebuild_after(Duration::from_secs(300)).await;
        let limited = cluster.impose(&[small], &[DiskRoom(ROOM)]);
        [small, large].into_iter().for_each(|node| cluster.switch_on(node));
        cluster.await_status(GATEWAY, |status| status.nodes.len() == 6).await;
        cluster.remove(GATEWAY, old).await.unwrap().unwrap();
        let status = cluster.await_status(GATEWAY, |status| holdings(status) == Some([None, Some(0), Some(2)])).await;
        assert!(status.nodes.iter().all(|node| !node.short_of_space), "it has its reserve, and no room for more");

        cluster.lift(limited);
        cluster.await_status(GATEWAY, |status| holdings(status) == Some([None, Some(1), Some(1)])).await;
    });
}

/// Gives some nodes small disks, and makes an index whose text is indexed in so many fields.
async fn cramp(cluster: &Cluster, nodes: &[usize], fields: usize) -> Imposed {
    let limited = cluster.impose(nodes, &[DiskRoom(ROOM)]);
    // Until the nodes have looked at their disks again, it is as if another program had taken the room.
    sleep(TIMEOUT).await;
    let text = json!({"type": "text"});
    let more = Value::from_iter((1..fields).map(|number| (format!("f{number}"), text.clone())));
    let mapping = json!({"properties": {"text": {"type": "text", "fields": more}, "edit": {"type": "long"}}});
    let schema = epochal_source::parse_mapping(&mapping).unwrap();
    call(cluster, |gateway| async move { gateway.create_index(JUNK, 2, schema, TIMEOUT).await }).await.unwrap();
    limited
}

/// A document of short words that all differ, which take several times their size in each field.
fn words(random: &mut fastrand::Rng, bytes: u64) -> Write {
    let text = String::from_iter((1..bytes).map(|at| if at % 5 == 0 { ' ' } else { random.lowercase() }));
    let action = Action::Index(json!({"text": text}).to_string().into());
    Write { id: None, expect: Expect::Index, action, ..Write::reissue(JUNK, String::new()) }
}

/// Sends requests of so many writes through these gateways, one at once for each, and then sees what is left.
async fn flood(
    simulation: &Simulation,
    gateways: &[usize],
    rounds: u64,
    writes: u64,
    mut write: impl FnMut() -> Write,
) {
    let cluster = &simulation.cluster;
    for _ in 0..rounds {
        let bulks = gateways.iter().map(|&gateway| {
            let bulk = (0..writes).map(|_| write()).collect();
            cluster.run_on(gateway, |gateway| async move { gateway.write(bulk, None, TIMEOUT).await }).unwrap()
        });
        assert!(join_all(bulks).await.iter().all(Result::is_ok), "a gateway has died");
    }
    sleep(Duration::from_secs(30)).await;
    assert_eq!(simulation.coverage().of(Landmark::DiskFailed), 0, "the disks have filled");

    simulation.client().read(GATEWAY).await.unwrap();
    call(cluster, |gateway| async move { gateway.delete_index(JUNK, None, TIMEOUT).await }).await.unwrap();
    cluster.await_status(GATEWAY, |status| status.write_block.is_none()).await;
}

/// Goes on until twice the room has been offered.
async fn flood_with_words(simulation: &Simulation, gateways: &[usize], bulk_bytes: u64) {
    let mut random = fastrand::Rng::with_seed(0);
    let rounds = 2 * ROOM / bulk_bytes / gateways.len() as u64;
    flood(simulation, gateways, rounds, bulk_bytes / 1000, || words(&mut random, 1000)).await;
}

fn flood_with_bulks(zone: &str, bulk_bytes: u64, at_once: usize, fields: usize) {
    Simulation::run(0, Shape::new([zone; 3]), async |simulation @ Simulation { cluster, .. }| {
        let _limited = cramp(cluster, &cluster.shape.except(&[]), fields).await;
        flood_with_words(simulation, &vec![GATEWAY; at_once], bulk_bytes).await;
        simulation.client().write(GATEWAY).await.unwrap();
    });
}

#[test]
fn large_bulks_leave_room_to_search_and_delete_the_index() {
    for zone in ["gcdt", "gc d t"] {
        flood_with_bulks(zone, ROOM / 8, 1, 1);
        flood_with_bulks(zone, ROOM / 20, 8, 1);
    }
}

#[test]
fn bulks_for_many_fields_leave_room_to_search_and_delete_the_index() {
    flood_with_bulks("gcdt", ROOM / 20, 8, 40);
}

/// Each replica sees them in another order, and so takes other ones.
#[test]
fn smaller_bulks_for_many_fields_through_all_gateways_leave_room_too() {
    for (seed, (zone, fields)) in (0..).zip([("gcdt", 3), ("gcdt", 40), ("gc d t", 10)]) {
        Simulation::run(seed, Shape::new([zone; 3]), async |simulation @ Simulation { cluster, .. }| {
            let _limited = cramp(cluster, &cluster.shape.except(&[]), fields).await;
            let mut random = fastrand::Rng::with_seed(seed);
            let gateways = cluster.shape.gateways().repeat(4);
            flood(simulation, &gateways, 6, 120 / fields as u64, || words(&mut random, 1000)).await;
        });
    }
}

#[test]
fn tiny_patches_of_large_documents_leave_room_to_search_and_delete_the_index() {
    const LARGE_DOCUMENTS: u64 = 40;
    Simulation::run(0, Shape::new(["gcdt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        cluster.lift(cramp(cluster, &[], 1).await);
        let mut random = fastrand::Rng::with_seed(0);
        for id in 0..LARGE_DOCUMENTS {
            write(cluster, id, words(&mut random, ROOM / 100).action).await.unwrap();
        }
        sleep(24 * TIMEOUT).await;
        // Enough for the reserve, and not for a second version of each.
        let _limited = cluster.impose(&cluster.shape.except(&[]), &[DiskRoom(5 * ROOM / 4)]);
        sleep(TIMEOUT).await;
        let mut ids = 0..;
        let patch = || {
            let action = Action::Update(Update { patch: r#"{"edit":1}"#.into(), upsert: None, detect_noop: true });
            Write { action, expect: Expect::Index, ..Write::reissue(JUNK, ids.next().unwrap().to_string()) }
        };
        flood(simulation, &[GATEWAY], 1, LARGE_DOCUMENTS, patch).await;
    });
}

/// Nothing is staged on them, so they have no slice to refuse.
#[test]
fn bulks_leave_room_on_small_nodes_that_have_only_groups() {
    Simulation::run(0, Shape::new(["gcd t"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let _limited = cramp(cluster, &[1, 3, 5], 4).await;
        flood_with_words(simulation, &[GATEWAY; 8], ROOM / 20).await;
    });
}

#[test]
fn one_small_disk_is_not_filled_while_a_peer_is_down() {
    for zone in ["gc dt", "gcd t"] {
        Simulation::run(0, Shape::new([zone; 3]), async |simulation @ Simulation { cluster, .. }| {
            let down = cluster.impose(&[3], &[Down]);
            let _limited = cramp(cluster, &[1], 1).await;
            sleep(TIMEOUT).await;
            flood_with_words(simulation, &[GATEWAY], ROOM / 20).await;
            cluster.lift(down);
        });
    }
}

#[test]
fn a_bulk_that_would_not_fit_is_told_so_unless_it_was_applied_before() {
    Simulation::run(0, Shape::new(["gcdt"; 3]), async |Simulation { cluster, .. }| {
        cluster.lift(cramp(cluster, &[], 40).await);
        let send = async |key: &[u8]| {
            let mut random = fastrand::Rng::with_seed(0);
            let bulk = (0..50).map(|_| words(&mut random, 1000)).collect();
            let key = Some(IdempotencyKey::new(key, &[]));
            call(cluster, |gateway| async move { gateway.write(bulk, key, TIMEOUT).await }).await
        };
        let first = send(b"first").await.unwrap();
        sleep(24 * TIMEOUT).await;
        let _limited = cluster.impose(&cluster.shape.except(&[]), &[DiskRoom(3 * ROOM / 2)]);
        sleep(TIMEOUT).await;
        let (second, small) = join(send(b"second"), write(cluster, 0, Action::Index("{}".into()))).await;
        assert_eq!((second.map(drop).map_err(|error| error.kind), small), (Err(DisksFull), Ok(())));
        assert_eq!(send(b"first").await, Ok(first));
    });
}

/// One node that is short of space is no reason for that refusal, which tells clients to delete something.
#[test]
fn a_bulk_that_lacks_room_only_because_a_peer_is_down_is_not_told_that_the_disks_are_full() {
    for zone in ["gc dt", "gcd t", "gct d"] {
        Simulation::run(0, Shape::new([zone; 3]), async |simulation @ Simulation { cluster, .. }| {
            let down = cluster.impose(&[3], &[Down]);
            let _limited = cramp(cluster, &[1], 1).await;
            sleep(2 * TIMEOUT).await;
            let mut random = fastrand::Rng::with_seed(0);
            let mut refusal = None;
            while refusal.is_none() {
                let bulk = (0..ROOM / 8000).map(|_| words(&mut random, 1000)).collect();
                refusal = call(cluster, |gateway| async move { gateway.write(bulk, None, TIMEOUT).await }).await.err();
            }
            assert_eq!(refusal.unwrap().kind, Unavailable, "in zones of {zone}");
            cluster.lift(down);
            assert_eq!(simulation.coverage().of(Landmark::DiskFailed), 0);
        });
    }
}

/// Each patch is rehearsed before any of the documents is there.
#[test]
fn patches_of_documents_that_are_still_staged_leave_room_too() {
    Simulation::run(0, Shape::new(["gcdt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let _limited = cramp(cluster, &cluster.shape.except(&[]), 1).await;
        let mut random = fastrand::Rng::with_seed(0);
        let mut edits = 0..;
        let write = || {
            let edit = edits.next().unwrap();
            let patch = Update { patch: format!(r#"{{"edit":{edit}}}"#).into(), upsert: None, detect_noop: true };
            let action = if edit % 100 == 0 { words(&mut random, ROOM / 100).action } else { Action::Update(patch) };
            Write { action, expect: Expect::Index, ..Write::reissue(JUNK, (edit / 100).to_string()) }
        };
        flood(simulation, &cluster.shape.gateways().repeat(33), 4, 1, write).await;
    });
}

#[test]
fn a_disk_with_a_few_hundred_megabytes_refuses_no_ordinary_write() {
    for (seed, zone) in (0..).zip(["gcdt", "g c d t"]) {
        Simulation::run(seed, Shape::new([zone; 3]), async |Simulation { cluster, .. }| {
            cluster.lift(cramp(cluster, &[], 3).await);
            let _limited = cluster.impose(&cluster.shape.except(&[]), &[DiskRoom(200 << 20)]);
            sleep(TIMEOUT).await;
            let mut random = fastrand::Rng::with_seed(seed);
            let bulks = (0..8).map(|_| {
                let bulk = (0..200).map(|_| words(&mut random, 1000)).collect();
                call(cluster, |gateway| async move { gateway.write(bulk, None, TIMEOUT).await })
            });
            join_all(bulks).await.into_iter().for_each(|outcomes| drop(outcomes.unwrap()));
        });
    }
}

async fn leave_little_beyond_the_reserve(cluster: &Cluster) -> Imposed {
    // The reserve depends on the size of the disk.
    let mut limit = cluster.impose(&[0, 1, 2], &[DiskRoom(4 * ROOM)]);
    for _ in 0..4 {
        sleep(TIMEOUT).await;
        let nodes = cluster.status(GATEWAY).await.unwrap().nodes;
        let reserve = nodes.iter().map(|node| node.disk.unwrap().reserve_bytes).max().unwrap();
        cluster.lift(limit);
        limit = cluster.impose(&[0, 1, 2], &[DiskRoom(reserve * 13 / 10)]);
    }
    sleep(TIMEOUT).await;
    limit
}

#[test]
fn a_repartitioning_names_the_one_disk_that_it_waits_for() {
    let shape = Shape::new(["gcdt"; 3]).with_sets(2).with_ordered_partitions();
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        fill(cluster).await;
        cluster.repartition(GATEWAY, 3).await.unwrap().unwrap();
        let tight = cluster.impose(&[2], &[DiskNearlyFull]);
        let status = cluster.await_status(1, |status| status.repartitioning_obstacle.is_some()).await;
        assert_eq!(status.repartitioning_obstacle.unwrap(), "c0 has too little room on its disk");
        cluster.lift(tight);
        assert_eq!(cluster.await_repartitioned(1).await.repartitioning_obstacle, None);
    });
}

/// Loads documents that all have the tag `sale`, and sees that what `begin` starts costs no client a write for want of space.
fn reissue_on_tight_disks(begin: impl AsyncFn(&Cluster), is_over: impl Fn(&Status) -> bool) {
    Simulation::run(0, Shape::new(["gcdt"; 3]).with_ordered_groups(), async |Simulation { cluster, .. }| {
        let fields = vec![Field::new("tag", FieldKind::Keyword)];
        let schema = Schema { fields, unknown_fields: UnknownFields::Ignore, ..Schema::default() };
        call(cluster, |gateway| async move { gateway.create_index(JUNK, 4, schema, TIMEOUT).await }).await.unwrap();
        for id in 0..DOCUMENTS {
            let Action::Index(source) = junk(id) else { unreachable!() };
            write(cluster, id, Action::Index([br#"{"tag":"sale","#, &source[1..]].concat().into())).await.unwrap();
        }
        sleep(Duration::from_secs(120)).await;
        let limit = leave_little_beyond_the_reserve(cluster).await;
        begin(cluster).await;
        for _ in 0..200 {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(cluster.status(GATEWAY).await.unwrap().write_block, None);
        }
        cluster.lift(limit);
        cluster.await_status(GATEWAY, |status| status.has_all_shards && is_over(status)).await;
    });
}

#[test]
fn a_regrouping_stops_short_of_the_reserve() {
    let regroup = async |cluster: &Cluster| cluster.regroup(GATEWAY, 2).await.unwrap().unwrap();
    reissue_on_tight_disks(regroup, |status| status.regrouping.is_empty());
}

#[test]
fn the_move_of_a_hot_term_stops_short_of_the_reserve() {
    let place = |gateway: Gateway| async move {
        let options = ReadOptions { min_epoch: None, pin: None, timeout: TIMEOUT };
        let index = gateway.read(options, |reader: Reader| async move { reader.index(JUNK) }).await?.value;
        let term = Term::new(FieldId(0), b"sale");
        let away = (index.shard_of(term.as_bytes()) + 1) % index.shards;
        gateway.place_term(index.id, term, vec![away]).await.map(drop)
    };
    let is_settled = |status: &Status| status.split_terms.iter().all(|split| !split.is_reissuing);
    reissue_on_tight_disks(async |cluster| call(cluster, place).await.unwrap(), is_settled);
}

#[test]
fn one_short_disk_holds_up_a_change_of_the_sets_no_longer_than_a_dead_node_is_waited_for() {
    let shape = Shape::new(["gc dt"; 3]).with_sets(2).with_ordered_partitions().with_ordered_groups();
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        fill(cluster).await;
        cluster.rebuild_after(Duration::from_secs(20)).await;
        let _tight = cluster.impose(&[5], &[DiskNearlyFull]);
        sleep(TIMEOUT).await;

        // While a peer is down, the cluster cannot do without that disk.
        let down = cluster.impose(&[3], &[Down]);
        cluster.repartition(GATEWAY, 3).await.unwrap().unwrap();
        sleep(Duration::from_secs(60)).await;
        assert!(cluster.status(GATEWAY).await.unwrap().is_repartitioning);
        cluster.lift(down);
        cluster.await_repartitioned(GATEWAY).await;

        cluster.regroup(GATEWAY, 3).await.unwrap().unwrap();
        sleep(3 * TIMEOUT).await;
        assert_ne!(cluster.status(GATEWAY).await.unwrap().regrouping, [""; 0]);
        cluster.await_regrouped(GATEWAY).await;
    });
}

/// Each delete puts the whole of its document into the change log.
#[test]
fn deletes_of_large_documents_that_are_followed_leave_room_too() {
    Simulation::run(0, Shape::new(["gcdt"; 3]), async |simulation @ Simulation { cluster, .. }| {
        let settings = [(Schema::CHANGES.into(), "both".into())].into();
        let schema = Schema { unknown_fields: UnknownFields::Ignore, settings, ..Schema::default() };
        call(cluster, |gateway| async move { gateway.create_index(JUNK, 2, schema, TIMEOUT).await }).await.unwrap();
        for id in 0..DOCUMENTS {
            write(cluster, id, junk(id)).await.unwrap();
        }
        sleep(24 * TIMEOUT).await;
        let _limited = cluster.impose(&cluster.shape.except(&[]), &[DiskRoom(5 * ROOM / 4)]);
        sleep(TIMEOUT).await;
        let mut ids = 0..;
        let delete = || Write {
            action: Action::Delete,
            expect: Expect::Index,
            ..Write::reissue(JUNK, ids.next().unwrap().to_string())
        };
        flood(simulation, &[GATEWAY], 1, DOCUMENTS, delete).await;
    });
}
