//! A write that is given up never takes effect after a later one. The check of the history holds every run to that, and these
//! stories lead there by each path.

use epochal_gateway::Gateway;
use epochal_model::{Action, Error, ErrorKind, Expect, Schema, Write};
use epochal_sim::Condition::{self, Frozen, Mute};
use epochal_sim::{Cluster, Shape, Simulation};
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout_at};

const SECOND: Duration = Duration::from_secs(1);
const FAR: usize = 0;
const NEAR: usize = 3;
const MEMBERS: [usize; 3] = [1, 4, 7];
const REPLICAS: [usize; 3] = [2, 5, 8];

fn play(story: impl AsyncFn(&Simulation)) {
    for seed in 0..3 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), async |simulation| {
            simulation.client().write(FAR).await.unwrap();
            story(simulation).await
        });
    }
}

async fn write(simulation: &Simulation, gateway: usize, timeout: Duration) -> Result<(), ErrorKind> {
    let mut client = simulation.client();
    client.timeout = timeout;
    client.write(gateway).await.map(drop).map_err(|error| error.kind)
}

async fn ask<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    cluster: &Cluster,
    gateway: usize,
    call: impl FnOnce(Gateway) -> F,
) -> T {
    cluster.run_on(gateway, call).unwrap().await.unwrap()
}

#[test]
fn a_proposal_that_lay_in_a_socket_is_not_sealed_after_a_later_write() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let cut = cluster.impose(&[FAR], &[Mute(MEMBERS.into())]);
        assert_eq!(write(simulation, FAR, SECOND).await, Err(ErrorKind::OutcomeUnknown));
        write(simulation, NEAR, 5 * SECOND).await.unwrap();
        cluster.lift(cut);
        sleep(5 * SECOND).await;
    });
}

#[test]
fn a_request_does_not_live_on_with_the_more_patient_ones_of_its_batch() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let cut = cluster.impose(&[FAR], &[Mute(MEMBERS.into())]);
        let hasty = async {
            assert_eq!(write(simulation, FAR, SECOND / 2).await, Err(ErrorKind::OutcomeUnknown));
            write(simulation, NEAR, 5 * SECOND).await.unwrap();
            cluster.lift(cut);
        };
        let (patient, ()) = join(join_all([(); 3].map(|()| write(simulation, FAR, 20 * SECOND))), hasty).await;
        assert_eq!(patient, [Ok(()); 3]);
    });
}

#[test]
fn a_leader_that_was_frozen_or_cut_off_seals_nothing_that_has_been_given_up() {
    play(async |simulation @ Simulation { cluster, .. }| {
        for millis in [50, 150, 400] {
            let leader = cluster.leader(NEAR).await.unwrap();
            let others = Vec::from_iter(MEMBERS.into_iter().filter(|&member| member != leader));
            for fault in [&[Frozen][..], &Condition::apart_from(&others)] {
                let writes = async {
                    for gateway in [FAR, NEAR].repeat(6) {
                        let _ = write(simulation, gateway, SECOND * millis / 1000).await;
                    }
                };
                join(cluster.hold(&[leader], fault, SECOND * millis / 400), writes).await;
                cluster.await_serving().await;
            }
        }
    });
}

#[test]
fn what_has_waited_at_the_leader_through_a_stall_is_not_sealed_with_a_later_write() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let stall = cluster.impose(&REPLICAS[1..], &[Mute(MEMBERS.into())]);
        for _ in 0..6 {
            assert_eq!(write(simulation, FAR, SECOND / 2).await, Err(ErrorKind::OutcomeUnknown));
        }
        let heal = async {
            sleep(SECOND / 10).await;
            cluster.lift(stall);
        };
        join(write(simulation, NEAR, 10 * SECOND), heal).await.0.unwrap();
    });
}

async fn create(gateway: Gateway, timeout: Duration) -> Result<(), Error> {
    gateway.create_index("shop", 1, Schema::default(), timeout).await
}

#[test]
fn a_deletion_that_was_given_up_spares_the_index_that_is_then_written_to() {
    play(async |Simulation { cluster, .. }| {
        ask(cluster, FAR, |it| create(it, 5 * SECOND)).await.unwrap();
        let cut = cluster.impose(&[FAR], &[Mute(MEMBERS.into())]);
        let deletion = ask(cluster, FAR, async |it: Gateway| it.delete_index("shop", None, SECOND).await).await;
        assert_eq!(deletion.unwrap_err().kind, ErrorKind::OutcomeUnknown);
        let write = Write {
            expect: Expect::Index,
            action: Action::Index("{}".into()),
            ..Write::reissue("shop", "1".to_string())
        };
        let written = ask(cluster, NEAR, async |it: Gateway| it.write(vec![write], None, 5 * SECOND).await).await;
        assert!(written.unwrap()[0].result.is_ok());
        cluster.lift(cut);
        sleep(5 * SECOND).await;
        assert_eq!(ask(cluster, NEAR, |it| create(it, 5 * SECOND)).await.unwrap_err().kind, ErrorKind::IndexExists);
    });
}

#[test]
fn a_gateway_that_is_to_stop_may_drop_its_requests_at_the_moment_that_it_is_given() {
    play(async |Simulation { cluster, .. }| {
        let cut = cluster.impose(&[FAR], &[Mute(MEMBERS.into())]);
        let stop = async |gateway: Gateway| {
            let mut creation = std::pin::pin!(create(gateway.clone(), 600 * SECOND));
            assert!(timeout_at(Instant::now() + SECOND / 2, &mut creation).await.is_err());
            let asked = Instant::now();
            let _ = timeout_at(gateway.end_proposals(asked), creation).await;
            asked.elapsed()
        };
        assert!(ask(cluster, FAR, stop).await <= 5 * SECOND);
        cluster.lift(cut);
        sleep(5 * SECOND).await;
        ask(cluster, NEAR, |it| create(it, 5 * SECOND)).await.unwrap();
        cluster.strike(FAR).kill();
    });
}
