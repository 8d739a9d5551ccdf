//! A cluster of the previous build is upgraded: stories, and random runs in which faults interrupt it.

use epochal_compat::{ClusterVersion, Supported};
use epochal_gateway::{Gateway, ReadOptions, Reader};
use epochal_model::{Action, ErrorKind, IdempotencyKey, NodeState, Order, Schema, UnknownFields, Update, Write};
use epochal_model::{Query, Search, SortBy, SortKey, SourceFilter};
use epochal_sim::{Cluster, Condition, PREVIOUS_BUILD, Shape, Simulation};
use futures::future::{join, join_all};
use std::{num::NonZeroU32, time::Duration};
use tokio::time::sleep;

const THREADS: u64 = 4;
const ZONES: [&str; 4] = ["gcdt", "gcdt gdt", "gc d t", "gcd t t"];
const PATIENCE: Duration = Duration::from_secs(60);
/// Of one large document, and more than an epoch pays for.
const PATCHES: u64 = 40;

/// Set `SEEDS` to try more.
#[test]
#[expect(clippy::disallowed_methods, reason = "each seed is a world of its own")]
fn every_promise_holds_while_a_cluster_is_upgraded_under_random_faults() {
    let seeds: u64 = std::env::var("SEEDS").map_or(32, |seeds| seeds.parse().unwrap());
    let run = |seed: u64| {
        let shape = Shape::new([ZONES[(seed / THREADS) as usize % ZONES.len()]; 3]).of_previous_build();
        Simulation::run(seed, shape, Simulation::upgrade_under_faults)
    };
    std::thread::scope(|scope| {
        for first in 0..THREADS {
            scope.spawn(move || (first..seeds).step_by(THREADS as usize).map(run).for_each(drop));
        }
    });
}

async fn upgrade(simulation: &Simulation, nodes: impl IntoIterator<Item = usize>) {
    for node in nodes {
        simulation.cluster.install(node, Supported::BUILD);
        simulation.cluster.await_serving().await;
        simulation.client().write(node).await.unwrap();
    }
}

#[test]
fn a_node_that_is_down_with_the_old_build_keeps_the_upgrade_from_being_finished() {
    Simulation::run(0, Shape::new(["gcdt"; 3]).of_previous_build(), async |simulation| {
        let cluster = &simulation.cluster;
        upgrade(simulation, 0..2).await;
        let down = cluster.impose(&[2], &[Condition::Down]);
        sleep(Duration::from_secs(3)).await;
        let refusal = cluster.finish_upgrade(0).await.unwrap().unwrap_err();
        assert!(refusal.reason.ends_with("upgrade or remove c0"), "{refusal}");
        let status = cluster.status(0).await.unwrap();
        assert_eq!(
            (status.cluster_version, status.next_version),
            (Some(PREVIOUS_BUILD.newest), Some(ClusterVersion::NEWEST))
        );
        cluster.lift(down);
    });
}

/// Its directory does not know of the new version, and it is a member of the coordinator, which takes part
/// unregistered.
#[test]
fn a_node_that_went_back_while_the_upgrade_was_finished_takes_no_part_until_it_is_upgraded() {
    Simulation::run(0, Shape::new(["gcdt"; 3]).of_previous_build(), async |simulation| {
        let cluster = &simulation.cluster;
        let mut client = simulation.client();
        upgrade(simulation, 0..3).await;
        let down = cluster.impose(&[2], &[Condition::Down]);
        cluster.install(2, PREVIOUS_BUILD);
        sleep(Duration::from_secs(3)).await;
        cluster.finish_upgrade(0).await.unwrap().unwrap();
        cluster.lift(down);
        for _ in 0..10 {
            client.write(0).await.unwrap();
            assert!(client.read(2).await.is_err() && cluster.state_of(2) != NodeState::Serving);
        }
        upgrade(simulation, [2]).await;
    });
}

/// A copy of the first order lies in the frozen member's socket, while the others take another copy and a second order.
#[test]
fn an_order_that_was_held_up_undoes_no_later_one_before_the_upgrade_is_finished() {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]).of_previous_build(), async |Simulation { cluster, .. }| {
            let set = async |copy_rate| {
                let order = Order::Set { rebuild_after: None, copy_rate: NonZeroU32::new(copy_rate) };
                let given = cluster.run_on(0, async move |it: Gateway| it.order(order, PATIENCE).await);
                given.unwrap().await.unwrap().unwrap();
            };
            for [member, others @ ..] in [[1, 4, 7], [4, 7, 1], [7, 1, 4]] {
                let frozen = cluster.impose(&[member], &[Condition::Frozen]);
                // While none answers, the gateway sends a copy to each.
                join(cluster.hold(&others, &[Condition::Frozen], Duration::from_millis(500)), set(7)).await;
                sleep(Duration::from_secs(1)).await;
                set(8).await;
                cluster.lift(frozen);
                sleep(Duration::from_secs(5)).await;
                assert_eq!(cluster.status(0).await.unwrap().policy.copy_rate.get(), 8);
            }
        });
    }
}

#[test]
fn a_reissued_hit_keeps_its_place_among_ties_through_an_upgrade() {
    Simulation::run(0, Shape::new(["gcdt"; 3]).of_previous_build(), async |simulation| {
        let cluster = &simulation.cluster;
        let write = async |id: &str, action| {
            let writes = vec![Write { action, ..Write::reissue("tied", id.into()) }];
            let outcomes = cluster.run_on(0, async |it: Gateway| it.write(writes, None, PATIENCE).await);
            outcomes.unwrap().await.unwrap().unwrap()[0].result.clone().unwrap();
        };
        let list = async |gateway: Gateway| {
            let (query, sort) = (Query::All, vec![SortKey::new(SortBy::SeqNo, true)]);
            let search = &Search { query, sort, after: None, from: 0, size: 9, count_up_to: 0, aggregations: vec![] };
            let read = |reader: Reader| async move {
                let index = reader.index("tied")?;
                reader.fetch(&index, &reader.search(&index, search).await?.hits, &SourceFilter::Nothing).await
            };
            let read = gateway.read(ReadOptions { min_epoch: None, pin: None, timeout: PATIENCE }, read).await;
            String::from_iter(read.unwrap().value.into_iter().map(|document| document.id))
        };
        let create = async |it: Gateway| it.create_index("tied", 1, Schema::default(), PATIENCE).await;
        cluster.run_on(0, create).unwrap().await.unwrap().unwrap();
        for id in ["a", "b", "c"] {
            write(id, Action::Index("{}".into())).await;
        }
        write("a", Action::Reissue).await;
        upgrade(simulation, 0..3).await;
        cluster.finish_upgrade(0).await.unwrap().unwrap();
        for id in ["b", "a", "c", "b", "a"] {
            write(id, Action::Reissue).await;
            assert_eq!(cluster.run_on(0, list).unwrap().await.unwrap(), "cba");
        }
    });
}

fn write_to_large(action: Action) -> Vec<Write> {
    vec![Write { action, ..Write::reissue("large", "1".into()) }]
}

async fn put_large(cluster: &Cluster) {
    let put = async |gateway: Gateway| {
        let schema = Schema { unknown_fields: UnknownFields::Ignore, ..Schema::default() };
        gateway.create_index("large", 1, schema, PATIENCE).await?;
        let source = format!(r#"{{"picture":"{}"}}"#, "x".repeat(3 << 20));
        gateway.write(write_to_large(Action::Index(source.into())), None, PATIENCE).await
    };
    cluster.run_on(0, put).unwrap().await.unwrap().unwrap()[0].result.clone().unwrap();
}

/// Sends the same patches each time, at once and each with its key. Gives the versions that they made.
async fn patch_large(cluster: &Cluster, gateway: usize) -> Vec<Result<u64, ErrorKind>> {
    let patch = async |gateway: Gateway, number: u64| {
        let update = Update { patch: format!(r#"{{"n":{number}}}"#).into(), upsert: None, detect_noop: false };
        let key = IdempotencyKey::new(&number.to_le_bytes(), &[]).of(1);
        let outcomes = gateway.write(write_to_large(Action::Update(update)), Some(key), PATIENCE).await.unwrap();
        outcomes[0].result.as_ref().map(|written| written.version).map_err(|error| error.kind)
    };
    let all = |gateway: Gateway| join_all((0..PATCHES).map(move |number| patch(gateway.clone(), number)));
    let results = cluster.run_on(gateway, all).unwrap().await.unwrap();
    let mut versions = Vec::from_iter(results.iter().flatten().copied());
    versions.sort();
    assert_eq!(versions, Vec::from_iter((2..).take(versions.len())), "each patch is applied once");
    results
}

#[test]
fn a_gateway_that_hears_of_the_upgrade_only_during_a_retry_finds_its_second_try() {
    Simulation::run(0, Shape::new(["gcdt g", "gcdt", "gcdt"]).of_previous_build(), async |simulation| {
        let (cluster, late) = (&simulation.cluster, 1);
        cluster.shape.nodes().for_each(|node| cluster.install(node, Supported::BUILD));
        cluster.await_serving().await;
        put_large(cluster).await;
        let cut_off = cluster.impose(&[late], &Condition::apart_from(&cluster.shape.except(&[late])));
        cluster.finish_upgrade(0).await.unwrap().unwrap();
        let first = patch_large(cluster, 0).await;
        assert!(first.iter().all(Result::is_ok), "{first:?}");
        let heal = async {
            sleep(Duration::from_secs(1)).await;
            cluster.lift(cut_off);
        };
        assert_eq!(join(patch_large(cluster, late), heal).await.0, first);
    });
}
