//! Whoever makes the work is the one who waits. Work takes no simulated time, so these count what a write waits behind.

use bytes::Bytes;
use epochal_gateway::{Gateway, ReadOptions, Reader};
use epochal_model::{
    Account, Action, Error, ErrorKind, Expect, Field, FieldKind, Holder, IdempotencyKey, MappingChange, PartitionId,
    Schema, UnknownFields, Update, Write, WriteOutcome,
};
use epochal_sim::Condition::{Deaf, Down, Frozen, Mute, SlowNetwork};
use epochal_sim::Landmark::{StagerRestarted, TargetsChanged};
use epochal_sim::{Cluster, Shape, Simulation};
use futures::future::{join, join_all, join3};
use std::{cell::Cell, time::Duration};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
const GATEWAYS: [usize; 3] = [0, 3, 6];
const GROUPS: [usize; 3] = [2, 5, 8];
const INDEX: &str = "shared";

fn shape(sets: usize) -> Shape {
    Shape::new(["g cd t"; 3]).with_sets(sets)
}

async fn create_index(cluster: &Cluster) {
    let multi_field = |number| Field { name: format!("title.{number}"), ..Field::new("title", FieldKind::Text) };
    let fields = [Field::new("title", FieldKind::Text)].into_iter().chain((0..60).map(multi_field)).collect();
    let schema = Schema { fields, unknown_fields: UnknownFields::Ignore, ..Schema::default() };
    let create = async |it: Gateway| it.create_index(INDEX, 1, schema, 5 * SECOND).await;
    cluster.run_on(GATEWAYS[0], create).unwrap().await.unwrap().unwrap();
}

fn write(id: &str, action: Action) -> Write {
    Write { index: INDEX.into(), expect: Expect::Index, id: Some(id.into()), action, if_seq: None, extras: None }
}

fn put(id: &str, bytes: usize) -> Write {
    write(id, Action::Index(format!(r#"{{"picture":"{}"}}"#, "x".repeat(bytes)).into()))
}

fn patch(id: &str) -> Write {
    write(id, Action::Update(Update { patch: Bytes::from_static(br#"{"n":1}"#), upsert: None, detect_noop: false }))
}

async fn send(cluster: &Cluster, gateway: usize, writes: Vec<Write>) -> Result<Vec<WriteOutcome>, Error> {
    cluster.run_on(gateway, async |it: Gateway| it.write(writes, None, 10 * SECOND).await).unwrap().await.unwrap()
}

async fn time(cluster: &Cluster, gateway: usize, writes: Vec<Write>) -> Duration {
    let began = Instant::now();
    assert!(send(cluster, gateway, writes).await.unwrap().iter().all(|outcome| outcome.result.is_ok()));
    began.elapsed()
}

/// Groups that are frozen stand in for replicas that are busy with the first bulk.
#[test]
fn a_small_write_waits_for_only_one_of_many_heavy_bulks() {
    Simulation::run(0, shape(1), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let bulks = GATEWAYS[..2].repeat(2).into_iter().map(async |gateway| {
            let outcomes = send(cluster, gateway, vec![write("1", Action::Delete); 31_000]).await.unwrap();
            assert!(outcomes.iter().all(|outcome| outcome.result.is_ok()));
            outcomes[0].epoch
        });
        let small = async {
            sleep(SECOND / 2).await;
            send(cluster, GATEWAYS[0], vec![put("2", 10)]).await.unwrap()[0].epoch
        };
        let ((), bulks, small) = join3(cluster.hold(&GROUPS, &[Frozen], SECOND), join_all(bulks), small).await;
        assert_eq!(bulks.iter().filter(|&&epoch| epoch <= small).count(), 1, "{bulks:?} and {small:?}");
    });
}

/// Has eight clients send a request each, a little apart, while the watermark stands. Gives how many of them were sealed no
/// later than a small write that came after them all.
async fn count_ahead_of_a_small_write(cluster: &Cluster, request: Vec<Write>) -> usize {
    let costly = (0..8).map(async |client| {
        sleep(SECOND * client / 1000).await;
        send(cluster, GATEWAYS[client as usize % 2], request.clone()).await.unwrap()[0].epoch
    });
    let small = async {
        sleep(SECOND / 5).await;
        send(cluster, GATEWAYS[0], vec![put("2", 10)]).await.unwrap()[0].epoch
    };
    let ((), costly, small) = join3(cluster.hold(&GROUPS, &[Frozen], SECOND / 2), join_all(costly), small).await;
    costly.iter().filter(|&&epoch| epoch <= small).count()
}

#[test]
fn small_documents_that_their_mapping_makes_costly_take_turns() {
    Simulation::run(0, shape(1), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let words = Vec::from_iter((0..1500).map(|number| format!("w{number}")));
        let source = format!(r#"{{"title":"{}"}}"#, words.join(" "));
        let ahead = count_ahead_of_a_small_write(cluster, vec![write("1", Action::Index(source.into()))]).await;
        assert!(ahead <= 4, "{ahead}");
    });
}

/// Groups that are far away stand in for replicas that are busy with the edit.
#[test]
fn the_time_for_which_an_outgrown_document_has_held_up_writes_is_owed_at_every_gateway() {
    Simulation::run(0, shape(1), async |Simulation { cluster, .. }| {
        outgrow(cluster, 110).await;
        let edit = |gateway, write, key: &'static [u8], timeout| edit(cluster, gateway, write, key, timeout);

        let slowness = cluster.impose(&GROUPS, &[SlowNetwork(SECOND)]);
        assert_eq!(beside_writes(cluster, edit(0, patch("1"), b"first", 60 * SECOND)).await, Ok(2));
        cluster.lift(slowness);

        let delete = || write("1", Action::Delete);
        let (hasty, retry) =
            join(edit(1, delete(), b"hasty", 4 * SECOND), edit(2, patch("1"), b"first", 4 * SECOND)).await;
        assert_eq!([hasty, retry], [Err(ErrorKind::Overloaded), Ok(2)]);
        assert_eq!(edit(1, delete(), b"hasty", 60 * SECOND).await, Ok(3));
    });
}

#[test]
fn an_edit_that_would_outlast_other_writes_waits_until_nobody_writes_and_is_applied_once() {
    Simulation::run(0, shape(1), async |Simulation { cluster, .. }| {
        outgrow(cluster, 150).await;
        let edit = |gateway| edit(cluster, gateway, patch("1"), b"first", 30 * SECOND);
        assert_eq!(beside_writes(cluster, edit(0)).await, Err(ErrorKind::Overloaded));
        assert_eq!(edit(1).await, Ok(2));
        assert_eq!(beside_writes(cluster, edit(0)).await, Ok(2));
    });
}

#[test]
fn such_an_edit_waits_too_once_its_document_has_been_indexed_at_that_size_and_a_deletion_does_not() {
    Simulation::run(0, shape(1), async |Simulation { cluster, .. }| {
        outgrow(cluster, 150).await;
        let edit = |write, key| edit(cluster, 0, write, key, 30 * SECOND);
        assert_eq!(edit(patch("1"), b"1").await, Ok(2));
        assert_eq!(beside_writes(cluster, edit(patch("1"), b"2")).await, Err(ErrorKind::Overloaded));
        assert_eq!(edit(patch("1"), b"2").await, Ok(3));
        assert_eq!(beside_writes(cluster, edit(write("1", Action::Delete), b"3")).await, Ok(4));
    });
}

/// Writes the document `1`, and then gives its field so many more.
async fn outgrow(cluster: &Cluster, copies: usize) {
    let text = |name: &str| Field { name: name.into(), ..Field::new("title", FieldKind::Text) };
    let schema = Schema { fields: vec![text("title")], unknown_fields: UnknownFields::Ignore, ..Schema::default() };
    let outgrow = async move |it: Gateway| {
        it.create_index(INDEX, 1, schema, 5 * SECOND).await.unwrap();
        let source = format!(r#"{{"title":"{}"}}"#, "-".repeat(1_000_000));
        it.write(vec![write("1", Action::Index(source.into()))], None, 5 * SECOND).await.unwrap();
        let fields = (0..copies).map(|number| text(&format!("title.{number}"))).collect();
        let change = MappingChange { fields, ..Default::default() };
        it.remap(INDEX, |_| Ok(change.clone()), Default::default(), 5 * SECOND).await.unwrap();
    };
    cluster.run_on(GATEWAYS[0], outgrow).unwrap().await.unwrap();
}

/// Gives the new version.
async fn edit(
    cluster: &Cluster,
    gateway: usize,
    write: Write,
    key: &[u8],
    timeout: Duration,
) -> Result<u64, ErrorKind> {
    let key = Some(IdempotencyKey::new(key, &[]));
    let edit = async move |it: Gateway| it.write(vec![write], key, timeout).await;
    let outcomes = cluster.run_on(GATEWAYS[gateway], edit).unwrap().await.unwrap();
    outcomes.and_then(|mut it| it.remove(0).result).map(|written| written.version).map_err(|error| error.kind)
}

/// Another client writes for as long as the work takes.
async fn beside_writes<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let bystander = async {
        loop {
            let _ = cluster
                .run_on(GATEWAYS[2], async |it: Gateway| it.write(vec![put("2", 10)], None, SECOND).await)
                .unwrap()
                .await;
        }
    };
    tokio::select! {
        biased;
        outcome = work => outcome,
        never = bystander => never,
    }
}

/// Has 36 clients send a request again and again for 8 s, while another writes to the same documents' partition and index,
/// and through the same gateway. Gives how many of the former's items were applied.
async fn flood_beside_a_bystander(cluster: &Cluster, costly: Vec<Write>) -> usize {
    let end = Instant::now() + 8 * SECOND;
    let applied = Cell::new(0);
    let flood = (0..36).map(async |client| {
        while Instant::now() < end {
            match send(cluster, GATEWAYS[client % 2], costly.clone()).await {
                Ok(outcomes) => applied.set(applied.get() + outcomes.iter().filter(|it| it.result.is_ok()).count()),
                Err(error) => {
                    assert_eq!(error.kind, ErrorKind::Overloaded, "{error:?}");
                    sleep(SECOND / 5).await;
                }
            }
        }
    });
    let bystander = async {
        while Instant::now() < end {
            let in_every_partition = (0..100).map(|id| put(&format!("small-{id}"), 10)).collect();
            let took = time(cluster, GATEWAYS[0], in_every_partition).await;
            assert!(took < SECOND / 2, "an ordinary bulk took {took:?}");
            sleep(SECOND / 4).await;
        }
    };
    join(join_all(flood), bystander).await;
    applied.get()
}

/// A partition may hold 40 MB of the last 7 s.
#[test]
fn tiny_patches_of_a_large_document_keep_only_their_own_kind_waiting() {
    for patches in [1, 2] {
        Simulation::run(0, shape(16), async |Simulation { cluster, .. }| {
            create_index(cluster).await;
            time(cluster, GATEWAYS[0], vec![put("large", 1 << 20)]).await;
            let applied = flood_beside_a_bystander(cluster, vec![patch("large"); patches]).await;
            assert!((40..200).contains(&applied), "{applied} versions of 1 MB");
        });
    }
}

/// No stored document gives this away.
#[test]
fn a_bulk_that_makes_the_document_which_it_patches_keeps_only_its_own_kind_waiting() {
    Simulation::run(0, shape(16), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let grown_and_gone =
            [vec![put("brief", 50_000)], vec![patch("brief"); 40], vec![write("brief", Action::Delete)]];
        let applied = flood_beside_a_bystander(cluster, grown_and_gone.concat()).await;
        assert!((400..8000).contains(&applied), "{applied} versions of 50 KB");
    });
}

/// Nor does its size, so that even a batch of many makes a small slice.
#[test]
fn a_tiny_bulk_that_makes_the_document_which_it_patches_keeps_only_its_own_kind_waiting() {
    Simulation::run(0, shape(16), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let words = Vec::from_iter((0..100).map(|number| format!("w{number}")));
        let made = write("brief", Action::Index(format!(r#"{{"title":"{}"}}"#, words.join(" ")).into()));
        let grown_and_gone = [vec![made], vec![patch("brief"); 20], vec![write("brief", Action::Delete)]];
        let applied = flood_beside_a_bystander(cluster, grown_and_gone.concat()).await;
        assert!(applied > 100, "{applied}");
    });
}

/// A connection carries a megabyte in the time of its delay.
#[test]
fn a_small_write_does_not_queue_behind_a_bulk_on_a_slow_link() {
    Simulation::run(0, shape(1), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        let slow = cluster.impose(&[GATEWAYS[0]], &[SlowNetwork(SECOND / 10)]);
        let small = || time(cluster, GATEWAYS[0], vec![put("small", 10)]);
        small().await;
        let alone = small().await;
        let bulk = time(cluster, GATEWAYS[0], (0..20).map(|id| put(&id.to_string(), 1 << 20)).collect());
        let (bulk, beside) = join(bulk, async {
            sleep(SECOND / 2).await;
            small().await
        })
        .await;
        assert!(bulk > 2 * SECOND && beside < alone + SECOND / 2, "{alone:?} alone, and {beside:?} beside {bulk:?}");
        cluster.lift(slow);
    });
}

/// The far node's replica gets its slice late, and so asks its peers for it.
#[test]
fn a_small_write_does_not_queue_behind_what_its_node_fetches_on_a_slow_link() {
    Simulation::run(0, Shape::new(["gc gd t", "cd t", "cd t"]).with_sets(1), async |Simulation { cluster, .. }| {
        let (near, far) = (0, 1);
        create_index(cluster).await;
        let slow = cluster.impose(&[far], &[SlowNetwork(SECOND / 10)]);
        let small = || time(cluster, far, vec![put("small", 10)]);
        small().await;
        let alone = small().await;
        time(cluster, near, (0..20).map(|id| put(&id.to_string(), 1 << 20)).collect()).await;
        for _ in 0..3 {
            let beside = small().await;
            assert!(beside < alone + SECOND / 2, "{alone:?} alone, and {beside:?} after a bulk");
        }
        cluster.lift(slow);
    });
}

/// The far node's old partition lags, and so its new ones ask the other zones for their parcels.
#[test]
fn a_small_write_does_not_queue_behind_its_nodes_parcels_on_a_slow_link() {
    let shape = Shape::new(["gc gd t", "cd t", "cd t"]).with_sets(1).with_ordered_partitions();
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        let (near, far) = (0, 1);
        create_index(cluster).await;
        let bulk = |megabytes| time(cluster, near, (0..megabytes).map(|id| put(&format!("{id}"), 1 << 20)).collect());
        bulk(1).await;
        let slow = cluster.impose(&[far], &[SlowNetwork(SECOND / 10)]);
        let small = || time(cluster, far, (0..30).map(|id| put(&format!("small-{id}"), 10)).collect());
        small().await;
        let alone = small().await;
        cluster.repartition(near, 12).await.unwrap().unwrap();
        sleep(SECOND * 3 / 10).await;
        bulk(38).await;
        for _ in 0..7 {
            // The one that meets the switch is staged twice.
            let beside = small().await;
            assert!(beside < 3 * alone, "{alone:?} alone, and {beside:?} after a bulk");
        }
        cluster.lift(slow);
    });
}

/// The far node's group asks every zone for a feed that is so long on its way.
#[test]
fn a_small_write_does_not_queue_behind_its_nodes_feeds_on_a_slow_link() {
    let shape = Shape::new(["gcd gt", "cd t", "cd t"]).with_sets(1).with_memory(8 << 30);
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        let (near, far) = (0, 1);
        let tagged = |id| {
            let tags = Vec::from_iter((0..1000).map(|number| format!("{id}{number:0250}")));
            let action = Action::Index(format!(r#"{{"tags":{tags:?}}}"#).into());
            Write { index: "tagged".into(), expect: Expect::Nothing, ..write(&format!("{id}"), action) }
        };
        create_index(cluster).await;
        time(cluster, near, vec![tagged(0)]).await;
        let slow = cluster.impose(&[far], &[SlowNetwork(SECOND / 10)]);
        let small = || time(cluster, far, vec![put("small", 10)]);
        small().await;
        let alone = small().await;
        time(cluster, near, (1..100).map(tagged).collect()).await;
        for _ in 0..5 {
            let beside = small().await;
            assert!(beside < alone + SECOND / 2, "{alone:?} alone, and {beside:?} after a bulk");
        }
        cluster.lift(slow);
    });
}

/// A page has at least one document, however large.
#[test]
fn a_small_write_does_not_queue_behind_its_gateways_backup_on_a_slow_link() {
    let shape = Shape::new(["gcd gt", "cd t", "cd t"]).with_sets(1).with_memory(8 << 30);
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        let (near, far) = (0, 1);
        create_index(cluster).await;
        time(cluster, near, vec![put("large", 15 << 20)]).await;
        let slow = cluster.impose(&[far], &[SlowNetwork(SECOND / 10)]);
        let small = || time(cluster, far, vec![put("small", 10)]);
        small().await;
        let alone = small().await;
        let scan = async |it: Gateway| {
            let page = async |reader: Reader| reader.scan(&*reader.index(INDEX)?, PartitionId(0), 0).await;
            it.read(ReadOptions { min_epoch: None, pin: None, timeout: 10 * SECOND }, page).await.map(drop)
        };
        let (scanned, ()) = join(cluster.run_on(far, scan).unwrap(), async {
            for _ in 0..5 {
                let beside = small().await;
                assert!(beside < alone + SECOND / 2, "{alone:?} alone, and {beside:?} beside a backup");
            }
        })
        .await;
        scanned.unwrap().unwrap();
        cluster.lift(slow);
    });
}

/// A gateway cannot know beforehand that these replies will be large.
#[test]
fn a_small_write_does_not_queue_behind_a_large_document_that_another_client_gets_on_a_slow_link() {
    let shape = Shape::new(["gcd gt", "cd t", "cd t"]).with_sets(1).with_memory(8 << 30);
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        let (near, far) = (0, 1);
        create_index(cluster).await;
        time(cluster, near, vec![put("large", 15 << 20)]).await;
        let slow = cluster.impose(&[far], &[SlowNetwork(SECOND / 10)]);
        let small = || time(cluster, far, vec![put("small", 10)]);
        small().await;
        let alone = small().await;
        let get_and_update = async |it: Gateway| {
            let get =
                async |reader: Reader| reader.get(&*reader.index(INDEX)?, &["large".into()], &Default::default()).await;
            let got = it.read(ReadOptions { min_epoch: None, pin: None, timeout: 10 * SECOND }, get).await.unwrap();
            let mut shown = patch("large");
            shown.extras.get_or_insert_default().show = true;
            let updated = it.write(vec![shown], None, 10 * SECOND).await.unwrap();
            [got.value[0].as_ref().unwrap().bytes(), updated[0].shown.as_ref().unwrap().len()]
        };
        let bystander = async {
            loop {
                let beside = small().await;
                assert!(beside < alone + SECOND / 2, "{alone:?} alone, and {beside:?} beside a large document");
            }
        };
        tokio::select! {
            biased;
            () = bystander => {}
            sizes = async { (cluster.run_on(far, get_and_update).unwrap().await, sleep(2 * SECOND).await).0 } => {
                assert!(sizes.unwrap().iter().all(|&bytes| bytes > 15 << 20));
            }
        }
        cluster.lift(slow);
    });
}

/// Partitions that cannot hear each other stand in for ones that take long over the bulk, so that every group asks every zone.
#[test]
fn a_large_feed_that_is_late_everywhere_is_not_sent_by_every_zone() {
    let bytes_of_feeds = |delay| {
        let sent = Cell::new(0);
        let shape = Shape::new(["gc d t"; 3]).with_sets(1).with_memory(8 << 30);
        Simulation::run(0, shape, async |Simulation { cluster, .. }| {
            let partitions = [1, 4, 7];
            let tagged = |id| {
                let tags = Vec::from_iter((0..1000).map(|number| format!("{id}{number:0250}")));
                let action = Action::Index(format!(r#"{{"tags":{tags:?}}}"#).into());
                vec![Write { index: "tagged".into(), expect: Expect::Nothing, ..write(&format!("{id}"), action) }]
            };
            time(cluster, 0, tagged(0)).await;
            // No feed leaves before a peer has confirmed it.
            let unconfirmed = cluster.impose(&partitions, &[Deaf(partitions.into())]);
            let before = cluster.bytes_sent(&partitions);
            join(time(cluster, 0, tagged(1)), async {
                sleep(delay).await;
                cluster.lift(unconfirmed);
            })
            .await;
            sleep(SECOND).await;
            sent.set(cluster.bytes_sent(&partitions) - before);
        });
        sent.get()
    };
    let [prompt, late] = [Duration::ZERO, SECOND * 3 / 10].map(bytes_of_feeds);
    assert!(late < prompt * 3 / 2, "{prompt} bytes if they are prompt, and {late} if they are late");
}

/// Some 40 MB wait at any time, which is what a partition may take in 7 s.
#[test]
fn writes_that_a_partition_has_no_room_for_are_refused_and_leave_no_trace() {
    for (clients, bytes) in [(400, 100_000), (40, 1_000_000)] {
        Simulation::run(0, shape(16), async |Simulation { cluster, .. }| {
            create_index(cluster).await;
            let (end, refused) = (Instant::now() + 8 * SECOND, Cell::new(0));
            let source = put("hot", bytes);
            let flood = (0..clients).map(async |client| {
                let mut applied = 0;
                while Instant::now() < end {
                    let writes = vec![source.clone()];
                    let write = async |it: Gateway| it.write(writes, None, 5 * SECOND).await;
                    match cluster.run_on(GATEWAYS[client % 3], write).unwrap().await.unwrap() {
                        Ok(outcomes) => applied += u64::from(outcomes[0].result.is_ok()),
                        Err(error) => {
                            assert_eq!(error.kind, ErrorKind::Overloaded, "{error:?}");
                            refused.set(refused.get() + 1);
                            sleep(SECOND).await;
                        }
                    }
                }
                applied
            });
            let applied: u64 = join_all(flood).await.into_iter().sum();
            assert!(refused.get() > 0 && applied * bytes as u64 > 10 << 20, "{refused:?} refused, {applied} applied");
            sleep(10 * SECOND).await;
            let last = send(cluster, GATEWAYS[0], vec![put("hot", 10)]).await.unwrap();
            assert_eq!(last[0].result.as_ref().unwrap().version, applied + 1);
        });
    }
}

#[test]
fn writes_that_a_partition_has_no_room_for_are_refused_while_a_replica_is_out() {
    for (seed, clients, bytes) in [(0, 400, 100_000), (1, 40, 1_000_000), (2, 200, 600_000)] {
        Simulation::run(seed, shape(16), async |Simulation { cluster, .. }| {
            create_index(cluster).await;
            let frozen = cluster.impose(&[7], &[Frozen]);
            sleep(3 * SECOND).await;
            let (end, source) = (Instant::now() + 8 * SECOND, put("hot", bytes));
            let flood = (0..clients).map(async |client| {
                while Instant::now() < end {
                    let writes = vec![source.clone()];
                    let write = async |it: Gateway| it.write(writes, None, 5 * SECOND).await;
                    if let Err(error) = cluster.run_on(GATEWAYS[client % 3], write).unwrap().await.unwrap() {
                        assert_eq!(error.kind, ErrorKind::Overloaded, "a write timed out: {error:?}");
                        sleep(SECOND).await;
                    }
                }
            });
            join_all(flood).await;
            cluster.lift(frozen);
        });
    }
}

/// Has 120 clients write far more than the partitions have room for, during a fault. Each write must be applied, or else be
/// refused with a 429 and leave no trace.
fn flood_during(fault: impl AsyncFn(&Simulation)) {
    const GATEWAYS: [usize; 2] = [0, 4];
    let shape = Shape::new(["g c d t"; 3]).with_sets(16);
    Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
        create_index(cluster).await;
        let end = Instant::now() + 7 * SECOND;
        let writes = vec![put("hot", 200_000), put("warm", 200_000)];
        let flood = (0..120).map(async |client| {
            let mut applied = 0;
            while Instant::now() < end {
                let writes = writes.clone();
                let write = async |it: Gateway| it.write(writes, None, 5 * SECOND).await;
                match cluster.run_on(GATEWAYS[client % 2], write).unwrap().await.unwrap() {
                    Ok(_) => applied += 1,
                    Err(error) => assert_eq!(error.kind, ErrorKind::Overloaded, "{error:?}"),
                }
                sleep(SECOND / 2).await;
            }
            applied
        });
        let applied: u64 = join(join_all(flood), fault(simulation)).await.0.into_iter().sum();
        sleep(10 * SECOND).await;
        for last in send(cluster, GATEWAYS[0], vec![put("hot", 10), put("warm", 10)]).await.unwrap() {
            assert_eq!(last.result.unwrap().version, applied + 1);
        }
    });
}

/// The gateways have nothing else to ask of that node, so it is not one that they suspect.
#[test]
fn a_flood_gets_429s_while_a_replica_is_silent() {
    flood_during(async |Simulation { cluster, .. }| cluster.hold(&[10], &[Frozen], 12 * SECOND).await);
}

#[test]
fn a_flood_gets_429s_while_batches_are_turned_away_for_a_stager_that_has_restarted() {
    flood_during(async |simulation @ Simulation { cluster, .. }| {
        for _ in 0..3 {
            sleep(SECOND).await;
            let members = [Mute(vec![1, 5, 9])];
            let restart = async {
                sleep(SECOND / 2).await;
                cluster.hold(&[10], &[Down], SECOND / 100).await;
            };
            join(cluster.hold(&[0, 4], &members, SECOND * 3 / 4), restart).await;
        }
        assert!(simulation.coverage().of(StagerRestarted) > 0);
    });
}

#[test]
fn a_flood_gets_429s_while_batches_are_turned_away_for_new_rules() {
    flood_during(async |simulation @ Simulation { cluster, .. }| {
        for rule in [UnknownFields::Refuse, UnknownFields::Ignore].repeat(3) {
            sleep(SECOND).await;
            let (objects, unknown_fields_in) = (vec!["box".into()], [("box".into(), rule)].into());
            let change = MappingChange { objects, unknown_fields_in, ..Default::default() };
            let remap =
                async move |it: Gateway| it.remap(INDEX, |_| Ok(change.clone()), Default::default(), 5 * SECOND).await;
            cluster.run_on(8, remap).unwrap().await.unwrap().unwrap();
        }
        assert!(simulation.coverage().of(TargetsChanged) > 0);
    });
}

/// The gateways hear late of what the coordinator decides, and send their proposals again, while stagers and leaders restart.
/// Half of the clients try once more through the other gateway, with a key. Set `SEEDS` to try more.
#[test]
fn no_write_of_a_flood_is_applied_twice_or_after_it_was_refused() {
    const GATEWAYS: [usize; 2] = [0, 4];
    const MEMBERS: [usize; 3] = [1, 5, 9];
    for seed in 0..std::env::var("SEEDS").map_or(2, |seeds| seeds.parse().unwrap()) {
        let shape = Shape::new(["g c d t"; 3]).with_sets(16);
        let shape = if seed % 2 == 1 { shape.of_previous_build() } else { shape };
        Simulation::run(seed, shape, async |Simulation { cluster, .. }| {
            create_index(cluster).await;
            let end = Instant::now() + 10 * SECOND;
            let large = [put("hot", 200_000), put("warm", 200_000)];
            let flood = (0..80).map(async |client: usize| {
                let mut fates = Vec::new();
                while Instant::now() < end {
                    let id = format!("{client}-{}", fates.len());
                    let key = client.is_multiple_of(2).then(|| IdempotencyKey::new(id.as_bytes(), &[]).of(1));
                    let mut times_applied = 0..=0;
                    for attempt in 0..=usize::from(key.is_some()) {
                        let writes = [&large[..], &[put(&id, 10)]].concat();
                        let timeout = SECOND * (2 + client as u32 % 3);
                        let write = async move |it: Gateway| it.write(writes, key, timeout).await;
                        let answer = cluster.run_on(GATEWAYS[(client / 2 + attempt) % 2], write).unwrap().await;
                        match answer.unwrap().map_err(|error| error.kind) {
                            Ok(_) => times_applied = 1..=1,
                            Err(ErrorKind::OutcomeUnknown) => times_applied = *times_applied.start()..=1,
                            Err(_) => {}
                        }
                    }
                    fates.push((id, times_applied));
                    sleep(SECOND / 2).await;
                }
                fates
            });
            let faults = async {
                for round in seed as usize..seed as usize + 4 {
                    sleep(SECOND).await;
                    let cut = [[Mute, Deaf][round / 2 % 2](MEMBERS.to_vec())];
                    let restart = async {
                        sleep(SECOND / 2).await;
                        cluster.hold(&[2 + 4 * (round % 3), MEMBERS[round % 3]], &[Down], SECOND / 100).await;
                    };
                    join(cluster.hold(&GATEWAYS, &cut, SECOND * (3 + 3 * (round as u32 % 3)) / 4), restart).await;
                }
            };
            let fates = join(join_all(flood), faults).await.0.concat();
            // By then no proposal can be sealed any more.
            sleep(35 * SECOND).await;
            let last = send(cluster, GATEWAYS[0], fates.iter().map(|(id, _)| put(id, 10)).collect()).await.unwrap();
            for ((id, allowed), last) in fates.iter().zip(last) {
                let applied = last.result.unwrap().version - 1;
                assert!(allowed.contains(&applied), "{id} was applied {applied} times, and not {allowed:?}");
            }
            assert!([0..=0, 1..=1].iter().all(|fate| fates.iter().any(|(_, it)| it == fate)));
        });
    }
}

#[test]
fn a_bulk_is_sent_once_to_each_node_however_many_replicas_are_handed_over() {
    const BULK_BYTES: usize = 20 << 20;
    let shape = Shape::new(["g gc d t +d", "c d t", "c d t"]).with_sets(4);
    Simulation::run(0, shape, async |Simulation { cluster, .. }| {
        let (far, near, old, new) = (0, 1, 2, 4);
        create_index(cluster).await;
        let slow = cluster.impose(&[far], &[SlowNetwork(SECOND / 5)]);
        let before = cluster.bytes_sent(&[far]);
        let writes = (0..80).map(|id| put(&id.to_string(), BULK_BYTES / 80)).collect();
        let bulk = cluster.run_on(far, async |it: Gateway| it.write(writes, None, 25 * SECOND).await).unwrap();
        sleep(SECOND).await;
        cluster.switch_on(new);
        assert!(cluster.comes_to_serve(new).await);
        cluster.remove(near, old).await.unwrap().unwrap();
        assert!(bulk.await.unwrap().unwrap().iter().all(|outcome| outcome.result.is_ok()));
        sleep(20 * SECOND).await;
        let copies = (cluster.bytes_sent(&[far]) - before) as f64 / BULK_BYTES as f64;
        assert!((3.5..4.5).contains(&copies), "four nodes were sent {copies} copies");
        cluster.lift(slow);
    });
}

#[test]
fn a_few_writers_of_one_large_document_all_get_their_turns() {
    Simulation::run(0, shape(16), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        time(cluster, GATEWAYS[0], vec![put("large", 200_000)]).await;
        let end = Instant::now() + 10 * SECOND;
        let writers = (0..16).map(async |_| {
            let mut slowest = Duration::ZERO;
            while Instant::now() < end {
                slowest = slowest.max(time(cluster, GATEWAYS[0], vec![patch("large")]).await);
            }
            slowest
        });
        let slowest = join_all(writers).await;
        assert!(slowest.iter().all(|&took| took < 5 * SECOND), "{slowest:?}");
    });
}

#[test]
fn dozens_of_writers_of_one_large_document_get_their_turns_in_order() {
    Simulation::run(0, shape(16), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        time(cluster, GATEWAYS[0], vec![put("large", 100_000)]).await;
        let end = Instant::now() + 10 * SECOND;
        let writers = (0..48).map(async |_| {
            while Instant::now() < end {
                let took = time(cluster, GATEWAYS[0], vec![patch("large")]).await;
                assert!(took < 4 * SECOND, "{took:?}");
            }
        });
        join_all(writers).await;
    });
}

/// They begin together, and a patch for each is nearly 3 s of the partition's rate.
#[test]
fn writers_of_one_large_document_whom_the_rate_can_serve_in_time_are_not_refused() {
    Simulation::run(0, shape(16), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        time(cluster, GATEWAYS[0], vec![put("large", 300_000)]).await;
        let end = Instant::now() + 10 * SECOND;
        let writers = (0..48).map(async |_| {
            while Instant::now() < end {
                let write = async |it: Gateway| it.write(vec![patch("large")], None, 5 * SECOND).await;
                cluster.run_on(GATEWAYS[0], write).unwrap().await.unwrap().unwrap();
            }
        });
        join_all(writers).await;
    });
}

#[test]
fn one_key_cannot_fill_the_line_of_costly_writes_or_put_others_at_its_end() {
    Simulation::run(0, shape(16), async |Simulation { cluster, .. }| {
        create_index(cluster).await;
        time(cluster, GATEWAYS[0], vec![put("large", 300_000)]).await;
        let patch_as = async |holder: &Holder, timeout| {
            let account = Account::unlimited();
            account.assign_to(holder);
            let write = async move |it: Gateway| it.write_for(&account, vec![patch("large")], None, timeout).await;
            cluster.run_on(GATEWAYS[0], write).unwrap().await.unwrap()
        };
        let (greedy, modest) = (Holder::default(), Holder::default());
        let end = Instant::now() + 12 * SECOND;
        let flood = (0..300).map(async |client| {
            sleep(SECOND * client / 50).await;
            while Instant::now() < end {
                if patch_as(&greedy, 25 * SECOND).await.is_err() {
                    sleep(SECOND).await;
                }
            }
        });
        let bystander = async {
            sleep(8 * SECOND).await;
            while Instant::now() < end {
                patch_as(&modest, 5 * SECOND).await.unwrap();
            }
        };
        join(join_all(flood), bystander).await;
    });
}
