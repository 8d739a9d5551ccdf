//! What `now` means to reads without a point in time.

use epochal_gateway::{Read, ReadOptions, Reader};
use epochal_model::{Epoch, ErrorKind::Unavailable, WallTime};
use epochal_sim::Condition::{self, Down, Frozen, SlowNetwork};
use epochal_sim::{Client, Shape, Simulation};
use futures::future::{join, join_all};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use tokio::time::{Instant, sleep};

const GATEWAYS: [usize; 3] = [0, 3, 6];
const MEMBERS: [usize; 3] = [1, 4, 7];
const REPLICAS: [usize; 3] = [2, 5, 8];
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);

fn play(story: impl AsyncFn(&Simulation)) {
    for seed in 0..4 {
        let shape = Shape::new(["g c dt"; 3]);
        Simulation::run(seed, if seed % 2 == 0 { shape } else { shape.with_own_cores() }, &story);
    }
}

/// Asserts that the answer's `now` is from while the read ran, by a clock that is `lead` ahead.
async fn read_now(simulation: &Simulation, client: &mut Client<'_>, gateway: usize, lead: Duration) -> Read<WallTime> {
    let clock = || simulation.wall_time().0 + lead.as_millis() as i64;
    let sent = clock();
    let read = client.read_now(gateway).await.unwrap();
    assert!((sent..=clock()).contains(&read.value.0), "{read:?}, sent at {sent}");
    read
}

/// Reads through every gateway for some seconds, and asserts that no epoch has two times.
async fn assert_one_time_an_epoch(simulation: &Simulation, leads: [Duration; 3]) {
    let times = &RefCell::new(BTreeMap::<Epoch, WallTime>::new());
    let newest = &RefCell::new(Epoch(0));
    let end = Instant::now() + 3 * SECOND;
    let keep_reading = async |(gateway, lead)| {
        simulation.cluster.set_wall_clock_lead(gateway, lead);
        let mut client = simulation.client();
        client.timeout = 10 * SECOND;
        while Instant::now() < end {
            let seen = *newest.borrow();
            let Read { epoch, value, .. } = read_now(simulation, &mut client, gateway, lead).await;
            assert_eq!(*times.borrow_mut().entry(epoch).or_insert(value), value, "at epoch {epoch}");
            assert!(epoch >= seen, "epoch {epoch} was read after {seen}");
            newest.replace_with(|newest| epoch.max(*newest));
            sleep(Duration::from_millis(7)).await;
        }
    };
    join_all(GATEWAYS.into_iter().zip(leads).cycle().take(6).map(keep_reading)).await;
}

#[test]
fn now_is_never_before_a_read_though_the_cluster_is_idle() {
    play(async |simulation| {
        sleep(10 * SECOND).await;
        assert_one_time_an_epoch(simulation, [Duration::ZERO; 3]).await;
    });
}

#[test]
fn ticks_end_with_the_reads_that_need_them() {
    play(async |simulation| {
        assert_one_time_an_epoch(simulation, [Duration::ZERO; 3]).await;
        let epoch = async || read_now(simulation, &mut simulation.client(), GATEWAYS[0], Duration::ZERO).await.epoch.0;
        let first = epoch().await;
        sleep(10 * SECOND).await;
        // An idle cluster seals one every second or so.
        let sealed = epoch().await - first;
        assert!(sealed < 20, "{sealed} epochs");
    });
}

#[test]
fn reads_that_come_together_share_their_ticks() {
    play(async |simulation| {
        let read = async |_| read_now(simulation, &mut simulation.client(), GATEWAYS[0], Duration::ZERO).await.epoch;
        let epochs = BTreeSet::from_iter(join_all((0..50).map(read)).await);
        assert!(epochs.len() <= 3, "{epochs:?}");
    });
}

#[test]
fn an_epoch_has_one_time_beside_writes_and_through_an_election() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let disturb = async {
            let mut client = simulation.client();
            for _ in 0..20 {
                client.write(GATEWAYS[0]).await.unwrap();
            }
            cluster.hold(&[leader], &[Frozen], 2 * SECOND).await;
        };
        join(assert_one_time_an_epoch(simulation, [Duration::ZERO; 3]), disturb).await;
    });
}

#[test]
fn an_epoch_has_one_time_and_each_gateway_its_own_though_clocks_disagree() {
    for (of_members, of_gateways) in [(0, [0, 1, 2]), (1, [0, 0, 0]), (0, [1, 1, 1])] {
        play(async |simulation @ Simulation { cluster, .. }| {
            MEMBERS.iter().for_each(|&member| cluster.set_wall_clock_lead(member, of_members * HOUR));
            let write = async {
                let mut client = simulation.client();
                for _ in 0..50 {
                    client.write(GATEWAYS[0]).await.unwrap();
                }
            };
            join(assert_one_time_an_epoch(simulation, of_gateways.map(|hours| hours * HOUR)), write).await;
        });
    }
}

#[test]
fn now_follows_a_clock_that_jumps() {
    play(async |simulation| {
        let mut client = simulation.client();
        for lead in [0, 2, 1, 0].map(|hours| hours * HOUR) {
            simulation.cluster.set_wall_clock_lead(GATEWAYS[0], lead);
            read_now(simulation, &mut client, GATEWAYS[0], lead).await;
        }
    });
}

#[test]
fn a_read_is_answered_though_the_clock_was_set_back_after_its_arrival() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let asked = WallTime(simulation.wall_time().0 + HOUR.as_millis() as i64);
        MEMBERS.iter().for_each(|&member| cluster.set_wall_clock_lead(member, HOUR));
        sleep(2 * SECOND).await;
        let options = ReadOptions { min_epoch: None, pin: None, timeout: SECOND };
        let now = move |reader: Reader| async move { reader.asked_at(asked).now() };
        let read = cluster.run_on(GATEWAYS[0], move |gateway| async move { gateway.read(options, now).await });
        read.unwrap().await.unwrap().unwrap();
    });
}

/// A second answer at that epoch would have either another `now` or a false one.
#[test]
fn only_reads_of_now_are_refused_while_writes_are_stalled() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        client.write(GATEWAYS[0]).await.unwrap();
        sleep(SECOND).await;
        let down = cluster.impose(&REPLICAS[1..], &[Down]);
        sleep(SECOND).await;
        client.timeout = 10 * SECOND;
        assert_eq!(client.read_now(GATEWAYS[0]).await.unwrap_err().kind, Unavailable);
        let began = Instant::now();
        assert_eq!(client.read_now(GATEWAYS[0]).await.unwrap_err().kind, Unavailable);
        client.read(GATEWAYS[0]).await.unwrap();
        let options = ReadOptions { min_epoch: None, pin: None, timeout: SECOND };
        let today = |reader: Reader| async move { reader.by_now(|now| now.0 / 86_400_000) };
        let read = cluster.run_on(GATEWAYS[0], move |gateway| async move { gateway.read(options, today).await });
        assert_eq!(read.unwrap().await.unwrap().unwrap().value, 0);
        assert!(began.elapsed() < SECOND / 10, "only the first waits for an epoch");

        cluster.lift(down);
        client.write(GATEWAYS[0]).await.unwrap();
        sleep(SECOND / 2).await;
        read_now(simulation, &mut client, GATEWAYS[0], Duration::ZERO).await;
    });
}

/// The guarantees let a search stop for 100 ms. See the journal of B7 for why one of `now` cannot keep to that.
#[test]
#[should_panic(expected = "it has waited out the election")]
fn a_read_of_now_does_not_wait_for_an_election() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        client.write(GATEWAYS[0]).await.unwrap();
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let _frozen = cluster.impose(&[leader], &[Frozen]);
        sleep(SECOND / 20).await;
        let began = Instant::now();
        client.read(GATEWAYS[0]).await.unwrap();
        assert!(began.elapsed() < SECOND / 10, "the control has failed");
        let began = Instant::now();
        read_now(simulation, &mut client, GATEWAYS[0], Duration::ZERO).await;
        assert!(began.elapsed() < SECOND / 10, "it has waited out the election");
    });
}

#[test]
fn now_is_not_ahead_of_the_gateways_clock_though_the_leaders_is() {
    for lead in [SECOND / 10, SECOND / 2] {
        play(async |simulation| {
            MEMBERS.iter().for_each(|&member| simulation.cluster.set_wall_clock_lead(member, lead));
            assert_one_time_an_epoch(simulation, [Duration::ZERO; 3]).await;
        });
    }
}

#[test]
fn the_minority_side_refuses_a_read_of_now_rather_than_give_it_an_old_one() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        client.write(GATEWAYS[0]).await.unwrap();
        read_now(simulation, &mut client, GATEWAYS[0], Duration::ZERO).await;
        let zone = cluster.shape.zone_of(GATEWAYS[0]);
        let _cut = cluster.impose(&zone, &Condition::apart_from(&cluster.shape.except(&zone)));
        sleep(SECOND / 2).await;
        for _ in 0..3 {
            assert_eq!(client.read_now(GATEWAYS[0]).await.unwrap_err().kind, Unavailable);
            assert!(client.read_in_session(GATEWAYS[0]).await.unwrap().stale);
        }
    });
}

/// Stamps a write by the gateways' clock, and then asserts that a search for what is up to `now` would find it.
async fn write_and_read_now(simulation: &Simulation, client: &mut Client<'_>, gateway: usize, lead: Duration) {
    let stamp = simulation.wall_time().0 + lead.as_millis() as i64;
    client.write(GATEWAYS[0]).await.unwrap();
    let now = read_now(simulation, client, gateway, lead).await.value.0;
    assert!(now >= stamp, "now is {} ms before a write that was acknowledged", stamp - now);
}

#[test]
fn now_is_not_before_an_acknowledged_write_whatever_the_leaders_clock_says() {
    for (of_members, of_gateways) in [(0, 100), (0, 160), (0, 900), (200, 0)] {
        play(async |simulation @ Simulation { cluster, .. }| {
            MEMBERS.iter().for_each(|&member| cluster.set_wall_clock_lead(member, Duration::from_millis(of_members)));
            let lead = Duration::from_millis(of_gateways);
            GATEWAYS.iter().for_each(|&gateway| cluster.set_wall_clock_lead(gateway, lead));
            let keep_writing = async |number: usize| {
                let mut client = simulation.client();
                for _ in 0..8 {
                    sleep(Duration::from_millis(47 * number as u64)).await;
                    write_and_read_now(simulation, &mut client, GATEWAYS[number % 3], lead).await;
                }
            };
            join_all((0..8).map(keep_writing)).await;
        });
    }
}

/// The leader takes a late tick for one from a clock that is behind.
#[test]
fn a_slow_tick_does_not_set_now_back_before_an_acknowledged_write() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let _slow = cluster.impose(&[GATEWAYS[1]], &[SlowNetwork(SECOND / 5)]);
        let [mut first, mut second] = [(); 2].map(|()| simulation.client());
        for delay in (0..1000).step_by(40).map(Duration::from_millis) {
            sleep(SECOND / 2).await;
            let write_and_read = async {
                sleep(delay).await;
                write_and_read_now(simulation, &mut second, GATEWAYS[1], Duration::ZERO).await;
            };
            join(first.read_now(GATEWAYS[1]), write_and_read).await.0.unwrap();
        }
    });
}

#[test]
fn no_gateway_starves_though_ticks_are_slow_and_others_write_by_clocks_that_are_a_little_ahead() {
    for leads in [[0, 100, 200], [0, 140, 280], [900, 0, 450]] {
        play(async |simulation @ Simulation { cluster, .. }| {
            let _slow = cluster.impose(&MEMBERS, &[SlowNetwork(Duration::from_millis(15))]);
            let use_gateway = async |(gateway, lead)| {
                cluster.set_wall_clock_lead(gateway, Duration::from_millis(lead));
                let [mut writer, mut reader] = [(); 2].map(|()| simulation.client());
                reader.timeout = SECOND;
                let end = Instant::now() + 3 * SECOND;
                let write = async {
                    while Instant::now() < end {
                        writer.write(gateway).await.unwrap();
                    }
                };
                let read = async {
                    while Instant::now() < end {
                        reader.read_now(gateway).await.unwrap();
                    }
                };
                join(write, read).await;
            };
            join_all(GATEWAYS.into_iter().zip(leads).map(use_gateway)).await;
        });
    }
}

/// Dates a write by one gateway's clock, sends it through another, and asserts that the first's `now` is not earlier.
async fn write_through(simulation: &Simulation, writer: usize, reader: usize, lead: Duration) {
    let mut client = simulation.client();
    client.timeout = 10 * SECOND;
    let stamp = simulation.wall_time().0 + lead.as_millis() as i64;
    client.write(writer).await.unwrap();
    let now = client.read_now(reader).await.unwrap().value.0;
    assert!(now >= stamp, "now is {} ms before a write that was acknowledged", stamp - now);
}

/// The first gateway's ticks cannot be moved past the writes of both of the others.
#[test]
fn now_is_not_before_a_write_of_a_gateway_whose_clock_lies_between_two_others() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let leads = [0, 100, 200].map(Duration::from_millis);
        MEMBERS.iter().for_each(|&member| cluster.set_wall_clock_lead(member, HOUR));
        let keep_writing = async |(gateway, lead)| {
            cluster.set_wall_clock_lead(gateway, lead);
            for pause in 0..30 {
                sleep(Duration::from_millis(pause)).await;
                write_through(simulation, gateway, gateway, lead).await;
            }
        };
        join_all(GATEWAYS.into_iter().zip(leads).cycle().take(6).map(keep_writing)).await;
    });
}

/// A new leader has not seen the last writes arrive.
#[test]
fn now_is_not_before_a_write_that_an_earlier_leader_sealed() {
    for lead in [100, 140, 400].map(Duration::from_millis) {
        play(async |simulation @ Simulation { cluster, .. }| {
            GATEWAYS.iter().for_each(|&gateway| cluster.set_wall_clock_lead(gateway, lead));
            let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
            let end = Instant::now() + 2 * SECOND;
            let keep_writing = async |gateway| {
                while Instant::now() < end {
                    write_through(simulation, gateway, gateway, lead).await;
                }
            };
            let depose = async {
                sleep(SECOND / 2).await;
                cluster.hold(&[leader], &[Down], SECOND).await;
            };
            join(join_all(GATEWAYS.map(keep_writing)), depose).await;
        });
    }
}

#[test]
fn now_is_not_before_a_write_that_went_through_a_gateway_whose_clock_is_behind() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let lead = Duration::from_millis(100);
        cluster.set_wall_clock_lead(GATEWAYS[1], lead);
        for _ in 0..8 {
            write_through(simulation, GATEWAYS[0], GATEWAYS[1], lead).await;
        }
    });
}
