//! However an overload comes about, writes go on being acknowledged, and few are applied for clients that were told to give up.
//!
//! Work takes no simulated time. So the replicas are put further away for each request in hand, which gives a cluster a capacity.

use epochal_gateway::{Gateway, ReadOptions, Reader, Work};
use epochal_model::{Action, ErrorKind, Expect, Schema, SourceFilter, Write};
use epochal_sim::Condition::{self, Down, Frozen, SlowDisk, SlowNetwork};
use epochal_sim::{Cluster, Shape, Simulation};
use futures::future::{FutureExt, join, join_all, join3};
use std::{cell::Cell, ops::Range, time::Duration};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
/// With much more, connections would be dropped as silent.
const MAX_DELAY: Duration = Duration::from_millis(1100);

/// By the second in which each came.
struct Answers(Vec<(u64, Result<(), ErrorKind>)>);

impl Answers {
    fn per_second(&self, answer: Result<(), ErrorKind>, seconds: Range<u64>) -> u64 {
        let count = self.0.iter().filter(|(second, it)| seconds.contains(second) && *it == answer).count();
        count as u64 / (seconds.end - seconds.start)
    }

    /// How many a second were acknowledged, and how many were left with an unknown outcome.
    fn good_and_unknown(&self, seconds: Range<u64>) -> [u64; 2] {
        let rates = [Ok(()), Err(ErrorKind::OutcomeUnknown)].map(|answer| self.per_second(answer, seconds.clone()));
        println!("in the seconds {seconds:?}: {rates:?}");
        rates
    }
}

#[derive(Clone, Copy)]
enum Request {
    Read,
    /// With its timeout.
    Edit(Duration),
}

impl Request {
    async fn put_to(self, gateway: Gateway) -> Result<(), ErrorKind> {
        let answer = async {
            let Request::Edit(timeout) = self else {
                gateway.admit(Work::Read)?;
                let get = async |it: Reader| it.get(&*it.index("shop")?, &["1".into()], &SourceFilter::All).await;
                let options = ReadOptions { min_epoch: None, pin: None, timeout: DEFAULT_TIMEOUT };
                return gateway.read(options, get).await.map(drop);
            };
            gateway.admit_within(Work::Write, timeout)?;
            let delete =
                Write { expect: Expect::Index, action: Action::Delete, ..Write::reissue("shop", "1".to_string()) };
            gateway.write(vec![delete], None, timeout).await.map(drop)
        };
        answer.await.map_err(|error| error.kind)
    }
}

/// Sends a request at a steady rate, to each gateway in turn, and keeps count of those that have no answer yet.
async fn offer(cluster: &Cluster, request: Request, per_second: u32, seconds: u32, in_hand: &Cell<u32>) -> Answers {
    let (began, gateways) = (Instant::now(), &cluster.shape.gateways());
    let send = async |number: u32| {
        sleep(SECOND * number / per_second).await;
        in_hand.set(in_hand.get() + 1);
        let gateway = gateways[number as usize % gateways.len()];
        let answer = cluster.run_on(gateway, |it| request.put_to(it)).unwrap().await.unwrap();
        in_hand.set(in_hand.get() - 1);
        (began.elapsed().as_secs(), answer)
    };
    Answers(join_all((0..per_second * seconds).map(send)).await)
}

fn play(zone: &str, story: impl AsyncFnOnce(&Cluster, &[usize])) {
    Simulation::run(0, Shape::new([zone; 3]).with_sets(1), async |Simulation { cluster, .. }| {
        let create = async |it: Gateway| it.create_index("shop", 1, Schema::default(), DEFAULT_TIMEOUT).await;
        cluster.run_on(0, create).unwrap().await.unwrap().unwrap();
        story(cluster, &cluster.shape.having(|roles| roles.terms)).await;
    });
}

/// For some seconds, each request in hand adds so much to the delay of some nodes.
async fn crowd(cluster: &Cluster, nodes: &[usize], in_hand: &Cell<u32>, for_each: Duration, seconds: u32) {
    for _ in 0..10 * seconds {
        cluster.hold(nodes, &[SlowNetwork((for_each * in_hand.get()).min(MAX_DELAY))], SECOND / 10).await;
    }
}

/// With this delay for each, a cluster can do about so many edits a second.
const FOR_AN_EDIT: Duration = Duration::from_nanos(833_333);
const CAPACITY: u32 = 220;
const OFFERED: u32 = 600;

#[test]
fn an_overload_that_begins_in_a_stall_is_refused_once_epochs_come_again() {
    play("g cd t", async |cluster, groups| {
        let (edit, in_hand) = (Request::Edit(DEFAULT_TIMEOUT), &Cell::new(0));
        let stall = cluster.hold(&groups[1..], &[Frozen], 6 * SECOND);
        let crowd = crowd(cluster, groups, in_hand, FOR_AN_EDIT, 30);
        let [good, unknown] =
            join3(offer(cluster, edit, OFFERED, 30, in_hand), stall, crowd).await.0.good_and_unknown(22..30);
        assert!(good > 100 && unknown == 0);
    });
}

#[test]
fn so_is_one_of_writes_that_time_out_before_their_backlog_has_stood_for_long() {
    play("g cd t", async |cluster, groups| {
        let (edit, in_hand) = (Request::Edit(SECOND), &Cell::new(0));
        let crowd = crowd(cluster, groups, in_hand, FOR_AN_EDIT, 12);
        let [good, unknown] = join(offer(cluster, edit, OFFERED, 12, in_hand), crowd).await.0.good_and_unknown(6..12);
        assert!(good > 100 && unknown < good / 10);
    });
}

/// Each request in hand makes all the replicas slower, as it does where they share a few cores.
#[test]
fn many_gateways_together_let_in_no_more_than_leaves_room_for_epochs() {
    play("g g g g g g g g g g g g cd t", async |cluster, _| {
        let (reads, replicas) = (Cell::new(0), cluster.shape.having(|roles| roles.terms || roles.documents));
        let crowd = crowd(cluster, &replicas, &reads, SECOND / 2000, 30);
        let (edit, writes) = (Request::Edit(DEFAULT_TIMEOUT), Cell::new(0));
        let (reads, writes, ()) =
            join3(offer(cluster, Request::Read, 1000, 30, &reads), offer(cluster, edit, 100, 30, &writes), crowd).await;
        let ([reads, _], [good, unknown]) = (reads.good_and_unknown(18..30), writes.good_and_unknown(18..30));
        assert!(reads > 100 && good > 10 && unknown == 0);
    });
}

/// Nearly three times the capacity is offered for 24 s, with a fault from the 6th second to the 14th. Then half of the capacity is.
fn assert_that_it_levels_off_beside(fault: impl AsyncFn(&Cluster) -> (Vec<usize>, Vec<Condition>)) {
    for timeout in [SECOND, DEFAULT_TIMEOUT] {
        play("g cd t", async |cluster, groups| {
            let (edit, in_hand) = (Request::Edit(timeout), &Cell::new(0));
            let (nodes, conditions) = fault(cluster).await;
            let strike = async {
                sleep(6 * SECOND).await;
                cluster.hold(&nodes, &conditions, 8 * SECOND).await;
            };
            let traffic = async {
                let calm = sleep(24 * SECOND).then(|()| offer(cluster, edit, CAPACITY / 2, 9, in_hand));
                join(offer(cluster, edit, OFFERED, 24, in_hand), calm).await
            };
            let (surge, calm) = join3(traffic, strike, crowd(cluster, groups, in_hand, FOR_AN_EDIT, 33)).await.0;
            for seconds in [10..14, 18..24] {
                let [good, unknown] = surge.good_and_unknown(seconds);
                assert!(good >= u64::from(CAPACITY) * 8 / 10 && unknown == 0, "with a timeout of {timeout:?}");
            }
            assert!(calm.0.iter().all(|&(second, answer)| second < 5 || answer.is_ok()), "it has not recovered");
        });
    }
}

#[test]
fn an_overload_levels_off_beside_a_frozen_group() {
    assert_that_it_levels_off_beside(async |_| (vec![5], vec![Frozen]));
}

#[test]
fn an_overload_levels_off_beside_a_dead_group() {
    assert_that_it_levels_off_beside(async |_| (vec![5], vec![Down]));
}

#[test]
fn an_overload_levels_off_beside_a_frozen_leader() {
    assert_that_it_levels_off_beside(async |cluster| (vec![cluster.leader(0).await.unwrap()], vec![Frozen]));
}

#[test]
fn an_overload_levels_off_beside_a_dead_leader() {
    assert_that_it_levels_off_beside(async |cluster| (vec![cluster.leader(0).await.unwrap()], vec![Down]));
}

#[test]
fn an_overload_levels_off_beside_slow_disks_in_a_zone() {
    assert_that_it_levels_off_beside(async |_| (vec![7, 8], vec![SlowDisk(SECOND / 5)]));
}

#[test]
fn an_overload_levels_off_while_the_replicas_of_a_zone_are_cut_off() {
    const ZONE: [usize; 2] = [7, 8];
    assert_that_it_levels_off_beside(async |cluster| {
        (ZONE.into(), Condition::apart_from(&cluster.shape.except(&ZONE)).into())
    });
}
