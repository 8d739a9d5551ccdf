//! Busy gateways, whose reads start before their round for the watermark has ended.
//!
//! The history's checker judges every read, so these stories only have to make the guesses go wrong in each way.

use epochal_gateway::Guesses;
use epochal_sim::Condition::{self, Frozen, SlowNetwork};
use epochal_sim::{Shape, Simulation};
use futures::future::{join, join_all};
use std::time::Duration;
use tokio::time::{Instant, sleep};

const GATEWAYS: [usize; 3] = [0, 3, 6];
const MEMBERS: [usize; 3] = [1, 4, 7];
const READERS_AT_A_GATEWAY: usize = 4;
const SEEDS: u64 = 4;

/// Runs a story while every gateway is kept busy with reads, and the first with writes too. Gives the guesses of all.
fn while_busy(seed: u64, story: impl AsyncFn(&Simulation)) -> Guesses {
    let mut sum = Guesses::default();
    Simulation::run(seed, Shape::new(["g c dt"; 3]).with_sets(2), async |simulation| {
        // Fast enough to speculate on, and slow enough for that to be worth it.
        let cluster = &simulation.cluster;
        let distance = cluster.impose(&MEMBERS, &[SlowNetwork(Duration::from_micros(500))]);

        let has_ended = &std::cell::Cell::new(false);
        let keep_busy = async |(gateway, writes): (usize, bool)| {
            let mut client = simulation.client();
            while !has_ended.get() {
                let began = Instant::now();
                // Whether a failure was allowed is for the checker to say.
                if writes {
                    drop(client.write(gateway).await)
                } else {
                    drop(client.read(gateway).await)
                };
                sleep(Duration::from_millis(3).saturating_sub(began.elapsed())).await;
            }
        };
        let readers = GATEWAYS.repeat(READERS_AT_A_GATEWAY).into_iter().map(|gateway| (gateway, false));
        let clients = join_all(readers.chain([(GATEWAYS[0], true); 2]).map(keep_busy));
        let story = async {
            sleep(Duration::from_secs(1)).await;
            story(simulation).await;
            has_ended.set(true);
        };
        join(clients, story).await;

        for gateway in GATEWAYS {
            let guesses = cluster.run_on(gateway, |gateway| async move { gateway.guesses() }).unwrap().await.unwrap();
            sum.right += guesses.right;
            sum.wrong += guesses.wrong;
        }
        cluster.lift(distance);
    });
    sum
}

/// Imposes conditions on some nodes again and again, for a moment, so that guesses are still being made when they begin.
async fn flicker(simulation: &Simulation, nodes: &[usize], conditions: &[Condition]) {
    for _ in 0..8 {
        simulation.cluster.hold(nodes, conditions, Duration::from_millis(70)).await;
        sleep(Duration::from_millis(130)).await;
    }
}

#[test]
fn nearly_every_guess_is_right_though_the_watermark_keeps_rising() {
    for seed in 0..SEEDS {
        let Guesses { right, wrong } = while_busy(seed, async |_| sleep(Duration::from_secs(1)).await);
        assert!(right > 500 && wrong < right / 20, "seed {seed}: {right} were right, and {wrong} wrong");
    }
}

#[test]
fn a_gateway_that_misses_an_announcement_answers_nothing_from_its_guess() {
    for seed in 0..SEEDS {
        let guesses = while_busy(seed, async |simulation| {
            flicker(simulation, &GATEWAYS[1..2], &Condition::apart_from(&MEMBERS)).await;
            flicker(simulation, &GATEWAYS[2..], &[Frozen]).await;
        });
        assert!(guesses.wrong > 0, "seed {seed}");
    }
}

#[test]
fn an_epoch_that_one_slow_member_has_yet_to_hear_of_is_not_shown_early() {
    for seed in 0..SEEDS {
        while_busy(seed, async |simulation| {
            flicker(simulation, &MEMBERS[1..2], &[SlowNetwork(Duration::from_millis(6))]).await;
            flicker(simulation, &MEMBERS[2..], &[Frozen]).await;
        });
    }
}
