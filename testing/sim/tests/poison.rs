//! Epochs that replicas cannot apply. A fail point stands in for the bug.
//!
//! Besides what a story asserts, every call in it is checked as in a random run.

use epochal_gateway::{Gateway, ReadOptions, Reader};
use epochal_model::{Epoch, ErrorKind::Unavailable, NodeState, PartitionId};
use epochal_platform::sim::{FailPoint, Mishap};
use epochal_sim::{Client, Shape, Simulation};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const NODES: [usize; 3] = [0, 1, 2];
const PATIENCE: Duration = Duration::from_secs(60);

fn play(story: impl AsyncFn(&Simulation, &mut Client)) {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["gcdt"; 3]), async |simulation| {
            story(simulation, &mut simulation.client()).await
        });
    }
}

fn set_fail_points(simulation: &Simulation, nodes: &[usize], place: &str, epoch: Epoch, mishap: Mishap) {
    let fail_point = FailPoint { place: place.into(), number: epoch.0, mishap };
    nodes.iter().for_each(|&node| simulation.cluster.strike(node).set_fail_point(Some(fail_point.clone())));
}

/// What an operator does once the bug is fixed.
fn upgrade(simulation: &Simulation) {
    for node in NODES {
        let machine = simulation.cluster.strike(node);
        machine.set_fail_point(None);
        machine.restore_disk(&machine.copy_disk().without("try-"));
    }
}

async fn await_failure_of_all(simulation: &Simulation, cause: &str) {
    let deadline = Instant::now() + PATIENCE;
    let states = || NODES.map(|node| simulation.cluster.state_of(node));
    while !states().iter().all(|state| matches!(state, NodeState::Failed(reason) if reason.contains(cause))) {
        assert!(Instant::now() < deadline, "not all say [{cause}]: {:?}", states());
        sleep(Duration::from_millis(100)).await;
    }
}

async fn assert_reads_stand_at(client: &mut Client<'_>, epoch: Epoch) {
    for gateway in NODES {
        let deadline = Instant::now() + PATIENCE;
        while !client.read(gateway).await.is_ok_and(|read| read.epoch == epoch && !read.stale) {
            assert!(Instant::now() < deadline, "gateway {gateway} does not serve epoch {epoch}");
            sleep(Duration::from_millis(100)).await;
        }
    }
}

/// What a backup reads: the epoch that it may use without a pin, if there is one, and every document's id.
async fn back_up(simulation: &Simulation) -> (Option<Epoch>, BTreeSet<String>) {
    let scan = async |reader: Reader| {
        let mut ids = BTreeSet::new();
        for index in reader.indexes() {
            let mut from = Some(0);
            while let Some(seq) = from {
                let page = reader.scan(&index, PartitionId(0), seq).await?;
                ids.extend(page.documents.into_iter().map(|document| document.id));
                from = page.next;
            }
        }
        Ok(ids)
    };
    let read = move |gateway: Gateway| async move {
        let options = ReadOptions { min_epoch: None, pin: None, timeout: PATIENCE };
        (gateway.standstill().await, gateway.read(options, scan).await.unwrap().value)
    };
    simulation.cluster.run_on(0, read).unwrap().await.unwrap()
}

#[test]
fn before_a_poison_epoch_reads_go_on_even_after_a_power_cut_and_a_fix_loses_nothing() {
    for (place, mishap, cause) in [
        ("partition-0", Mishap::Error, "a fail point"),
        ("partition-0", Mishap::Panic, "a panic"),
        ("partition-0", Mishap::Death, "the process died"),
        ("group-0", Mishap::Error, "a fail point"),
        ("group-0", Mishap::Panic, "a panic"),
    ] {
        play(async |simulation, client| {
            while back_up(simulation).await.1.is_empty() {
                client.write(0).await.unwrap();
            }
            let last_good = Epoch(client.write(0).await.unwrap().0 + 2);
            let (_, documents) = back_up(simulation).await;
            let poison = last_good.next();
            let cause = format!("{place} cannot apply epoch {poison}: {cause}");
            set_fail_points(simulation, &NODES, place, poison, mishap);
            for _ in 0..2 {
                await_failure_of_all(simulation, &cause).await;
                assert_reads_stand_at(client, last_good).await;
                assert!(client.write(1).await.is_err());
                let progress = simulation.cluster.status(2).await.unwrap().progress.unwrap();
                assert_eq!((progress.watermark, progress.poison_epoch), (last_good, Some(poison)));
                assert_eq!(back_up(simulation).await, (Some(last_good), documents.clone()));
                NODES.iter().for_each(|&node| simulation.cluster.strike(node).power_cut());
            }
            upgrade(simulation);
        });
    }
}

#[test]
fn an_acknowledged_epoch_that_cannot_be_replayed_is_never_hidden() {
    for place in ["partition-0", "group-0"] {
        play(async |simulation, client| {
            let acknowledged = client.write(0).await.unwrap();
            set_fail_points(simulation, &NODES, place, acknowledged, Mishap::Error);
            NODES.iter().for_each(|&node| simulation.cluster.strike(node).kill());
            await_failure_of_all(simulation, &format!("cannot apply epoch {acknowledged}")).await;
            for gateway in [NODES; 3].concat() {
                assert_eq!(client.read(gateway).await.unwrap_err().kind, Unavailable);
            }
            upgrade(simulation);
        });
    }
}

#[test]
fn a_replica_that_alone_cannot_apply_an_epoch_is_copied_past_it() {
    for mishap in [Mishap::Error, Mishap::Panic, Mishap::Death] {
        play(async |simulation, client| {
            let poison = Epoch(client.write(0).await.unwrap().0 + 2);
            set_fail_points(simulation, &[2], "partition-0", poison, mishap);
            while client.write(0).await.map_or(true, |epoch| epoch <= poison) {}
            let deadline = Instant::now() + 3 * PATIENCE;
            while simulation.cluster.status(0).await.unwrap().progress.unwrap().sets[0]
                .replicas
                .iter()
                .any(|it| it.1 < Some(poison))
            {
                assert!(Instant::now() < deadline, "it is still {:?}", simulation.cluster.state_of(2));
                simulation.cluster.strike(2);
                let _ = client.write(0).await;
                sleep(Duration::from_secs(1)).await;
            }
        });
    }
}

/// Nothing on a disk tells an epoch that killed its process from a `kill -9` or a power cut at that moment.
#[test]
fn an_epoch_that_was_not_to_blame_for_the_deaths_is_applied_in_the_end() {
    for spared in [&[][..], &[0]] {
        play(async |simulation, client| {
            let acknowledged = client.write(0).await.unwrap();
            let struck = Vec::from_iter(NODES.into_iter().filter(|node| !spared.contains(node)));
            set_fail_points(simulation, &struck, "partition-0", acknowledged, Mishap::Death);
            NODES.iter().for_each(|&node| simulation.cluster.strike(node).kill());
            let deadline = Instant::now() + PATIENCE;
            for &node in &struck {
                let has_died_twice = || {
                    let names = simulation.cluster.strike(node).copy_disk().names();
                    names.values().flatten().filter(|name| name.starts_with("try-")).count() >= 2
                };
                while !has_died_twice() {
                    assert!(Instant::now() < deadline, "node {node} does not die");
                    sleep(Duration::from_millis(100)).await;
                }
            }
            NODES.iter().for_each(|&node| simulation.cluster.strike(node).set_fail_point(None));
            while client.write(0).await.is_err() {
                assert!(Instant::now() < deadline, "{:?}", NODES.map(|node| simulation.cluster.state_of(node)));
                NODES.iter().for_each(|&node| _ = simulation.cluster.strike(node));
                sleep(Duration::from_millis(100)).await;
            }
        });
    }
}

#[test]
fn a_panic_in_a_flush_is_told_of_and_the_replica_comes_back() {
    play(async |simulation, client| {
        set_fail_points(simulation, &[2], "flush", Epoch(0), Mishap::Panic);
        let deadline = Instant::now() + 2 * PATIENCE;
        while !matches!(simulation.cluster.state_of(2), NodeState::Failed(reason) if reason.contains("a panic")) {
            assert!(Instant::now() < deadline, "it is still {:?}", simulation.cluster.state_of(2));
            simulation.cluster.strike(2);
            client.write(0).await.unwrap();
        }
        simulation.cluster.strike(2).set_fail_point(None);
    });
}
