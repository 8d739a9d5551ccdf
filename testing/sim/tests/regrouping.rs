//! The number of groups changes: stories, and random runs in which faults interrupt it.
//!
//! Besides what a story asserts, every call in it is checked as in a random run.

use epochal_model::{ErrorKind, Grouping, ReplicaSet};
use epochal_sim::Condition::{Down, Frozen};
use epochal_sim::Landmark::{self, GroupsSwitched, ReadInFormerGroups};
use epochal_sim::{FIRST_REGROUPING_SEED, Shape, Simulation, sweep};
use std::time::Duration;
use tokio::time::sleep;

const HOUR: Duration = Duration::from_secs(3600);
/// Enough for each word to be searched.
const READS: usize = 20;

#[test]
fn every_promise_holds_while_faults_interrupt_regrouping() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let seeds = (20 * cores as u64).clamp(40, 120);
    let sweep = sweep(FIRST_REGROUPING_SEED..FIRST_REGROUPING_SEED + seeds, cores, 1);
    assert!(sweep.failures.is_empty(), "replay with `--seeds N --log`: {:#?}", sweep.failures);
    let unseen = Vec::from_iter(Landmark::OF_REGROUPING.into_iter().filter(|&it| sweep.coverage.of(it) == 0));
    assert_eq!(unseen, [], "the runs never came across these");
}

#[test]
fn a_cluster_that_outgrows_its_groups_makes_more_and_a_pin_keeps_the_old_ones() {
    let shape = Shape::new(["gcdt +t +t +t +t"; 3]).with_sets(1).choosing_groups();
    let report = Simulation::run(0, shape, async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        for _ in 0..30 {
            client.write(0).await.unwrap();
        }
        let before = client.open_pin(0, HOUR).await.unwrap();

        cluster.shape.except(&cluster.shape.gateways()).into_iter().for_each(|node| cluster.switch_on(node));
        cluster.await_status(0, |status| status.groupings.len() == 2).await;
        while simulation.coverage().of(GroupsSwitched) == 0 {
            client.write(0).await.unwrap();
            client.read(5).await.unwrap();
        }
        // By now only the pin keeps the old groups.
        sleep(Duration::from_secs(30)).await;
        let status = cluster.await_regrouped(0).await;
        assert_eq!(status.groupings, [Grouping { first: 0, count: 4 }, Grouping { first: 4, count: 5 }]);
        let is_new = |set: &&ReplicaSet| matches!(set, ReplicaSet::Group(group) if group.0 >= 4);
        assert!(status.nodes.iter().all(|node| node.holds.iter().filter(is_new).count() == 1), "{status:#?}");
        for _ in 0..READS {
            client.read(10).await.unwrap();
            client.read_pinned(10, before).await.unwrap();
        }
    });
    assert!(report.coverage.of(ReadInFormerGroups) > 0);
}

#[test]
fn a_gateway_and_a_term_node_sleep_through_it_all_and_wake_when_their_groups_are_gone() {
    for seed in 0..4 {
        let shape = Shape::new(["g c d t"; 3]).with_sets(2).with_ordered_groups();
        Simulation::run(seed, shape, async |simulation @ Simulation { cluster, .. }| {
            let mut client = simulation.client();
            for _ in 0..30 {
                client.write(4).await.unwrap();
            }
            client.read(0).await.unwrap();
            let asleep = cluster.impose(&[0], &[Frozen]);
            let dead = cluster.impose(&[3], &[Down]);
            cluster.regroup(4, 3).await.unwrap().unwrap();
            cluster.await_status(4, |status| status.groupings == [Grouping { first: 2, count: 3 }]).await;
            client.write(4).await.unwrap();

            cluster.lift(asleep);
            cluster.lift(dead);
            for _ in 0..READS {
                client.read_in_session(0).await.unwrap();
            }
        });
    }
}

#[test]
fn no_switch_is_made_while_writes_that_came_before_the_new_groups_are_yet_to_be_visible() {
    for seed in 0..4 {
        let shape = Shape::new(["gcd t"; 3]).with_sets(1).with_ordered_groups();
        Simulation::run(seed, shape, async |simulation @ Simulation { cluster, .. }| {
            let mut writer = simulation.client();
            let mut client = simulation.client();
            cluster.regroup(0, 2).await.unwrap().unwrap();
            let status = async || cluster.status(0).await.unwrap().progress.unwrap();
            let asked = status().await.sealed;
            while status().await.sealed.0 < asked.0 + 5 {
                sleep(Duration::from_millis(100)).await;
            }

            // Epochs are still sealed, past the new groups' origin, but the watermark stays where the index is empty.
            let stalled = cluster.impose(&[3, 5], &[Frozen]);
            writer.timeout = Duration::from_millis(50);
            while writer.write(0).await.unwrap_err().kind != ErrorKind::OutcomeUnknown {}
            sleep(Duration::from_secs(10)).await;
            cluster.lift(stalled);

            cluster.await_serving().await;
            cluster.await_regrouped(0).await;
            for _ in 0..READS {
                client.read(0).await.unwrap();
            }
        });
    }
}
