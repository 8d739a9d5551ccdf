//! What a read that runs out of time is told.

use epochal_gateway::{Gateway, ReadOptions, Reader};
use epochal_model::{Error, ErrorKind, Query, Schema, Search, SortBy, SortKey, SourceFilter};
use epochal_sim::{Cluster, Condition, Shape, Simulation};
use std::time::Duration;
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);
const GATEWAY: usize = 0;

fn play(story: impl AsyncFn(&Cluster)) {
    Simulation::run(0, Shape::new(["gc d t"; 3]).with_sets(2), async |Simulation { cluster, .. }| {
        let create = async |gateway: Gateway| gateway.create_index("shop", 2, Schema::default(), 60 * SECOND).await;
        cluster.run_on(GATEWAY, create).unwrap().await.unwrap().unwrap();
        story(cluster).await;
    });
}

/// Searches the groups, and then asks a partition.
async fn read(cluster: &Cluster, timeout: Duration) -> Result<(), Error> {
    let read = |reader: Reader| async move {
        let index = reader.index("shop")?;
        let (sort, aggregations) = (vec![SortKey::new(SortBy::Seq, false)], Vec::new());
        let search = Search { query: Query::All, sort, after: None, from: 0, size: 10, count_up_to: 0, aggregations };
        reader.search(&index, &search).await?;
        reader.get(&index, &["1".into()], &SourceFilter::All).await.map(drop)
    };
    let options = ReadOptions { min_epoch: None, pin: None, timeout };
    let send = move |gateway: Gateway| async move { gateway.read(options, read).await.map(drop) };
    cluster.run_on(GATEWAY, send).unwrap().await.unwrap()
}

#[test]
fn a_set_that_is_out_of_reach_is_named() {
    play(async |cluster| {
        let groups = cluster.shape.having(|roles| roles.terms);
        let partitions = cluster.shape.having(|roles| roles.documents);
        for condition in [Condition::Frozen, Condition::Mute(vec![GATEWAY]), Condition::Down] {
            for (nodes, name) in [(&groups, "group-"), (&partitions, "partition-")] {
                let fault = cluster.impose(nodes, std::slice::from_ref(&condition));
                for timeout in [SECOND / 3, 5 * SECOND] {
                    let error = read(cluster, timeout).await.unwrap_err();
                    assert!(error.kind == ErrorKind::Unavailable && error.reason.contains(name), "{error}");
                }
                cluster.lift(fault);
                cluster.await_serving().await;
                read(cluster, 5 * SECOND).await.unwrap();
            }
        }
    });
}

#[test]
fn a_gateway_that_is_paused_over_the_end_of_the_timeout_does_not_blame_the_read() {
    play(async |cluster| {
        let partitions = cluster.shape.having(|roles| roles.documents);
        for (awake, cause) in [(3 * SECOND, "partition-"), (SECOND / 10_000, "")] {
            read(cluster, 5 * SECOND).await.unwrap();
            let outage = cluster.impose(&partitions, &[Condition::Frozen]);
            let pause = async {
                sleep(awake).await;
                let pause = cluster.impose(&[GATEWAY], &[Condition::Frozen]);
                sleep(SECOND * 53 / 10 - awake).await;
                cluster.lift(pause);
            };
            let error = tokio::join!(read(cluster, 5 * SECOND), pause).0.unwrap_err();
            assert!(error != Error::timed_out() && error.reason.contains(cause), "{error}");
            cluster.lift(outage);
            cluster.await_serving().await;
        }
    });
}

#[test]
fn too_much_work_is_the_reads_own_fault_beside_a_dead_zone_and_after_an_outage() {
    play(async |cluster| {
        let groups = cluster.shape.having(|roles| roles.terms);
        let outage = cluster.impose(&groups, &[Condition::Frozen]);
        assert_eq!(read(cluster, SECOND).await.unwrap_err().kind, ErrorKind::Unavailable);
        cluster.lift(outage);
        sleep(SECOND).await;

        let down = cluster.impose(&groups[..1], &[Condition::Down]);
        let slow = cluster.impose(&groups[1..], &[Condition::SlowSteps(3 * SECOND)]);
        for timeout in [SECOND / 1000, SECOND / 5, 2 * SECOND] {
            assert_eq!(read(cluster, timeout).await, Err(Error::timed_out()));
        }
        read(cluster, 60 * SECOND).await.unwrap();
        cluster.lift(slow);
        cluster.lift(down);
    });
}

#[test]
fn a_read_does_not_blame_sets_that_it_has_not_needed() {
    play(async |cluster| {
        let _down = cluster.impose(&cluster.shape.having(|roles| roles.documents), &[Condition::Down]);
        let _slow = cluster.impose(&cluster.shape.having(|roles| roles.terms), &[Condition::SlowSteps(5 * SECOND)]);
        assert_eq!(read(cluster, 3 * SECOND).await, Err(Error::timed_out()));
    });
}
