//! The number of partitions changes: stories, and random runs in which faults interrupt it.
//!
//! Besides what a story asserts, every call in it is checked as in a random run.

use epochal_model::{Action, Error, Expect, Partitioning, ReplicaSet, Schema, UnknownFields, Write};
use epochal_sim::Condition::{Down, Frozen, Mute};
use epochal_sim::Landmark::{self, ParcelSpoilt, PartitionsSwitched};
use epochal_sim::{Cluster, FIRST_REPARTITIONING_SEED, Shape, Simulation, sweep};
use futures::future::try_join_all;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
/// Enough for each word to be searched.
const READS: usize = 20;

#[test]
fn every_promise_holds_while_faults_interrupt_repartitioning() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = (20 * cores as u64).clamp(40, 120);
    let sweep = sweep(FIRST_REPARTITIONING_SEED..FIRST_REPARTITIONING_SEED + seeds, cores, 1);
    assert!(sweep.failures.is_empty(), "replay with `--seeds N --log`: {:#?}", sweep.failures);
    // That one is rare, and has a story.
    let expected = Landmark::OF_REPARTITIONING.into_iter().filter(|&it| it != ParcelSpoilt);
    let unseen = Vec::from_iter(expected.filter(|&it| sweep.coverage.of(it) == 0));
    assert_eq!(unseen, [], "the runs never came across these");
}

#[test]
fn a_cluster_that_outgrows_its_partitions_makes_more_and_a_pin_keeps_the_old_ones() {
    let shape = Shape::new(["gcdt +d +d +d +d"; 3]).with_sets(1).choosing_partitions();
    Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        for _ in 0..30 {
            client.write(0).await.unwrap();
        }
        let before = client.open_pin(0, HOUR).await.unwrap();

        cluster.shape.except(&cluster.shape.gateways()).into_iter().for_each(|node| cluster.switch_on(node));
        cluster.await_status(0, |status| status.partitionings.len() == 2).await;
        while simulation.coverage().of(PartitionsSwitched) == 0 {
            client.write(0).await.unwrap();
            client.read(5).await.unwrap();
        }
        // By now only the pin keeps the old partitions.
        sleep(Duration::from_secs(30)).await;
        let status = cluster.await_repartitioned(0).await;
        assert_eq!(status.partitionings, [Partitioning { first: 0, count: 4 }, Partitioning { first: 4, count: 5 }]);
        let is_new = |set: &&ReplicaSet| matches!(set, ReplicaSet::Partition(partition) if partition.0 >= 4);
        assert!(status.nodes.iter().all(|node| node.holds.iter().filter(is_new).count() == 1), "{status:#?}");
        for _ in 0..READS {
            client.write(5).await.unwrap();
            client.read(10).await.unwrap();
            client.read_pinned(10, before).await.unwrap();
        }
    });
}

#[test]
fn a_retry_is_given_its_first_answer_by_partitions_that_did_not_exist_then() {
    let shape = Shape::new(["gcdt"; 3]).with_sets(3).with_ordered_partitions();
    Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
        let change_thrice = async {
            for count in [1, 4, 2] {
                cluster.repartition(0, count).await.unwrap().unwrap();
                cluster.await_status(0, |status| matches!(status.partitionings[..], [it] if it.count == count)).await;
            }
        };
        simulation.write_with_keys_before_and_after(20, change_thrice).await;
    });
}

#[test]
fn a_gateway_and_a_node_of_each_kind_sleep_through_it_all_and_wake_when_their_partitions_are_gone() {
    for seed in 0..4 {
        let shape = Shape::new(["g c d t"; 3]).with_sets(2).with_ordered_partitions();
        Simulation::run(seed, shape, async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            for _ in 0..30 {
                client.write(0).await.unwrap();
            }
            let asleep = cluster.impose(&[0, 3], &[Frozen]);
            let dead = cluster.impose(&[2], &[Down]);
            cluster.repartition(4, 3).await.unwrap().unwrap();
            cluster.await_status(4, |status| status.partitionings == [Partitioning { first: 2, count: 3 }]).await;
            client.write(4).await.unwrap();

            cluster.lift(asleep);
            cluster.lift(dead);
            for _ in 0..READS {
                client.write(0).await.unwrap();
                client.read_in_session(0).await.unwrap();
            }
        });
    }
}

#[test]
fn a_parcel_that_is_spoilt_in_memory_is_fetched_again() {
    let shape = Shape::new(["gcdt"; 3]).with_sets(1).with_ordered_partitions();
    let report = Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        for _ in 0..30 {
            client.write(0).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        cluster.strike(1).spoil_memory(1);
        cluster.repartition(0, 2).await.unwrap().unwrap();
        cluster.await_repartitioned(0).await;
    });
    assert_eq!(report.coverage.of(ParcelSpoilt), 1);
}

#[test]
fn relays_go_on_gathering_feeds_as_the_partitions_under_them_change() {
    let shape = Shape::new(["gcd t"; 3]).with_sets(1).with_ordered_groups().with_ordered_partitions();
    Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        cluster.regroup(0, 6).await.unwrap().unwrap();
        cluster.await_regrouped(0).await;
        // Six groups have relays while there are up to three partitions. No write may wait for them to notice.
        client.timeout = Duration::from_millis(400);
        for count in [2, 4, 3, 5, 1] {
            cluster.repartition(0, count).await.unwrap().unwrap();
            while cluster.status(0).await.unwrap().is_repartitioning {
                client.write(2).await.unwrap();
            }
            for _ in 0..READS {
                client.write(2).await.unwrap();
                client.read(4).await.unwrap();
            }
        }
    });
}

/// An index that the history's checks leave alone.
const HEAVY: &str = "heavy";
const HEAVY_DOCUMENTS: u32 = 1000;
const HEAVY_BYTES: usize = 15_000;

async fn write_heavy(cluster: &Cluster, id: u32, action: Action) -> Result<(), Error> {
    let write = Write { expect: Expect::Index, action, ..Write::reissue(HEAVY, id.to_string()) };
    let written =
        cluster.run_on(id as usize % 3, |gateway| async move { gateway.write(vec![write], None, SECOND).await });
    written.unwrap().await.unwrap()?[0].result.clone().map(drop)
}

fn document_of(bytes: usize) -> Action {
    Action::Index(format!(r#"{{"text":"{}"}}"#, "x".repeat(bytes)).into())
}

/// Goes from four partitions to six with the least memory, which allows each 760 KB a second, while documents are
/// written at a steady rate. Every write must succeed, and the change must end.
fn repartition_under_writes(per_second: u32, action: Action) {
    let shape = Shape::new(["gcdt"; 3]).with_sets(4).with_ordered_partitions().with_memory(768 << 20);
    Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
        let write_for_a_second = async |ids: &mut dyn FnMut() -> u32, per_second: u32, action: &Action| {
            let began = Instant::now();
            let writes = (0..per_second).map(|number| (number, ids())).map(|(number, id)| async move {
                sleep(SECOND * number / per_second).await;
                write_heavy(cluster, id, action.clone()).await
            });
            try_join_all(Vec::from_iter(writes)).await.unwrap();
            sleep(SECOND.saturating_sub(began.elapsed())).await;
        };
        let schema = Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() };
        let created = cluster.run_on(0, |gateway| async move { gateway.create_index(HEAVY, 2, schema, HOUR).await });
        created.unwrap().await.unwrap().unwrap();
        let mut in_turn = 0..HEAVY_DOCUMENTS;
        while !in_turn.is_empty() {
            write_for_a_second(&mut || in_turn.next().unwrap(), 50, &document_of(HEAVY_BYTES)).await;
        }

        cluster.repartition(0, 6).await.unwrap().unwrap();
        let began = Instant::now();
        let mut random = fastrand::Rng::with_seed(0);
        while simulation.coverage().of(PartitionsSwitched) == 0 {
            assert!(began.elapsed() < 60 * SECOND, "the writes run away from the transfer");
            write_for_a_second(&mut || random.u32(..HEAVY_DOCUMENTS), per_second, &action).await;
        }
    });
}

#[test]
fn large_writes_do_not_wait_for_a_transfer() {
    repartition_under_writes(2, document_of(100_000));
}

#[test]
fn a_transfer_outruns_writes_that_take_most_of_what_the_memory_allows() {
    repartition_under_writes(80, document_of(HEAVY_BYTES));
}

#[test]
fn another_gateway_goes_on_if_the_first_answers_but_cannot_reach_the_coordinator() {
    let shape = Shape::new(["g cdt"; 3]).with_sets(2).with_ordered_partitions();
    Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
        simulation.client().write(2).await.unwrap();
        let _mute = cluster.impose(&[0], &[Mute(cluster.shape.coordinators())]);
        cluster.repartition(2, 3).await.unwrap().unwrap();
        cluster.await_status(2, |status| status.partitionings == [Partitioning { first: 2, count: 3 }]).await;
    });
}
