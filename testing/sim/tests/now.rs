//! `now` is the gateway's time when a read arrived, or the time at which its point in time was opened. No read waits for it.

use epochal_gateway::{Gateway, PinUse, Read, ReadOptions, Reader};
use epochal_model::{Schema, WallTime};
use epochal_sim::Condition::{self, Down, Frozen, SlowNetwork};
use epochal_sim::{Client, Shape, Simulation};
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const GATEWAYS: [usize; 3] = [0, 3, 6];
const MEMBERS: [usize; 3] = [1, 4, 7];
const REPLICAS: [usize; 3] = [2, 5, 8];
const SECOND: Duration = Duration::from_secs(1);
const HOUR: Duration = Duration::from_secs(3600);
/// For how long the guarantees let a fault stop searches.
const MAX_STOP: Duration = Duration::from_millis(100);

fn play(story: impl AsyncFn(&Simulation)) {
    for seed in 0..4 {
        Simulation::run(seed, Shape::new(["g c dt"; 3]), &story);
    }
}

/// Asserts that the answer's `now` is the read's arrival, by a clock that is `lead` ahead.
async fn read_now(simulation: &Simulation, client: &mut Client<'_>, gateway: usize, lead: Duration) -> Read<WallTime> {
    let sent = simulation.wall_time().0 + lead.as_millis() as i64;
    let read = client.read_now(gateway).await.unwrap();
    assert_eq!(read.value, WallTime(sent));
    read
}

/// Reads through every gateway for some seconds.
async fn keep_reading_now(simulation: &Simulation, leads: [Duration; 3]) {
    let end = Instant::now() + 3 * SECOND;
    let keep_reading = async |(gateway, lead)| {
        simulation.cluster.set_wall_clock_lead(gateway, lead);
        let mut client = simulation.client();
        while Instant::now() < end {
            let began = Instant::now();
            read_now(simulation, &mut client, gateway, lead).await;
            assert!(began.elapsed() < MAX_STOP, "a read took {:?}", began.elapsed());
            sleep(Duration::from_millis(7)).await;
        }
    };
    join_all(GATEWAYS.into_iter().zip(leads).cycle().take(6).map(keep_reading)).await;
}

#[test]
fn reads_of_now_have_no_epochs_sealed() {
    play(async |simulation| {
        let epoch = async || read_now(simulation, &mut simulation.client(), GATEWAYS[0], Duration::ZERO).await.epoch.0;
        sleep(10 * SECOND).await;
        let first = epoch().await;
        keep_reading_now(simulation, [Duration::ZERO; 3]).await;
        // An idle cluster seals one every second or so.
        let sealed = epoch().await - first;
        assert!(sealed <= 4, "{sealed} epochs");
    });
}

#[test]
fn reads_of_now_go_on_beside_writes_and_through_an_election() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let disturb = async {
            let mut client = simulation.client();
            for _ in 0..20 {
                client.write(GATEWAYS[0]).await.unwrap();
            }
            cluster.hold(&[leader], &[Frozen], 2 * SECOND).await;
        };
        join(keep_reading_now(simulation, [Duration::ZERO; 3]), disturb).await;
    });
}

#[test]
fn each_gateway_goes_by_its_own_clock() {
    for (of_members, of_gateways) in [(0, [0, 1, 2]), (1, [0, 0, 0]), (0, [1, 1, 1])] {
        play(async |simulation @ Simulation { cluster, .. }| {
            MEMBERS.iter().for_each(|&member| cluster.set_wall_clock_lead(member, of_members * HOUR));
            let write = async {
                let mut client = simulation.client();
                for _ in 0..50 {
                    client.write(GATEWAYS[0]).await.unwrap();
                }
            };
            join(keep_reading_now(simulation, of_gateways.map(|hours| hours * HOUR)), write).await;
        });
    }
}

#[test]
fn a_point_in_time_has_its_opening_for_now_at_every_gateway() {
    play(async |Simulation { cluster, .. }| {
        let opened = WallTime(7);
        let open = async move |it: Gateway| {
            it.create_index("shop", 1, Schema::default(), 5 * SECOND).await?;
            it.open_pin("shop", opened, HOUR, 5 * SECOND).await
        };
        let pin = cluster.run_on(GATEWAYS[0], open).unwrap().await.unwrap().unwrap();
        let options = ReadOptions { min_epoch: None, pin: Some(PinUse { pin, keep_alive: None }), timeout: SECOND };
        for gateway in GATEWAYS {
            sleep(5 * SECOND).await;
            let read =
                async move |it: Gateway| it.read(options, |reader: Reader| async move { Ok(reader.now()) }).await;
            assert_eq!(cluster.run_on(gateway, read).unwrap().await.unwrap().unwrap().value, opened);
        }
    });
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
        let now = move |reader: Reader| async move { Ok(reader.asked_at(asked).now()) };
        let read = cluster.run_on(GATEWAYS[0], move |gateway| async move { gateway.read(options, now).await });
        assert_eq!(read.unwrap().await.unwrap().unwrap().value, asked);
    });
}

#[test]
fn reads_of_now_go_on_while_writes_are_stalled() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        client.write(GATEWAYS[0]).await.unwrap();
        sleep(SECOND).await;
        let down = cluster.impose(&REPLICAS[1..], &[Down]);
        sleep(SECOND).await;
        keep_reading_now(simulation, [Duration::ZERO; 3]).await;
        cluster.lift(down);
        client.write(GATEWAYS[0]).await.unwrap();
        sleep(SECOND / 2).await;
        read_now(simulation, &mut client, GATEWAYS[0], Duration::ZERO).await;
    });
}

#[test]
fn a_read_of_now_does_not_wait_for_an_election() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        client.write(GATEWAYS[0]).await.unwrap();
        let leader = cluster.leader(GATEWAYS[0]).await.unwrap();
        let _frozen = cluster.impose(&[leader], &[Frozen]);
        sleep(SECOND / 20).await;
        let began = Instant::now();
        client.read(GATEWAYS[0]).await.unwrap();
        assert!(began.elapsed() < MAX_STOP, "the control has failed");
        let began = Instant::now();
        read_now(simulation, &mut client, GATEWAYS[0], Duration::ZERO).await;
        assert!(began.elapsed() < MAX_STOP, "it has waited out the election");
    });
}

#[test]
fn now_is_not_ahead_of_the_gateways_clock_though_the_leaders_is() {
    for lead in [SECOND / 10, SECOND / 2] {
        play(async |simulation| {
            MEMBERS.iter().for_each(|&member| simulation.cluster.set_wall_clock_lead(member, lead));
            keep_reading_now(simulation, [Duration::ZERO; 3]).await;
        });
    }
}

#[test]
fn a_stale_answer_has_the_present_time_for_now() {
    play(async |simulation @ Simulation { cluster, .. }| {
        let mut client = simulation.client();
        client.write(GATEWAYS[0]).await.unwrap();
        read_now(simulation, &mut client, GATEWAYS[0], Duration::ZERO).await;
        let zone = cluster.shape.zone_of(GATEWAYS[0]);
        let _cut = cluster.impose(&zone, &Condition::apart_from(&cluster.shape.except(&zone)));
        sleep(SECOND / 2).await;
        for _ in 0..3 {
            assert!(read_now(simulation, &mut client, GATEWAYS[0], Duration::ZERO).await.stale);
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

#[test]
fn a_slow_network_does_not_set_now_back_before_an_acknowledged_write() {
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
