//! Calls between simulated machines, through faults.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochal_platform::Host;
use epochal_platform::rpc::{Error, Lane, MaxReply, Peer, Request, Rpc, assure_caller};
use epochal_platform::sim::World;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

const SECOND: Duration = Duration::from_secs(1);

/// Answered with its own bytes, after `wait`.
#[derive(Serialize, Deserialize, Default)]
struct Echo {
    bytes: Bytes,
    wait: Duration,
}

impl Request for Echo {
    const METHOD: u16 = 1;
    type Reply = Bytes;
}

#[derive(Serialize, Deserialize)]
struct Note(u64);

impl Request for Note {
    const METHOD: u16 = 2;
    type Reply = u64;
}

fn at(rpc: &Rpc) -> Peer {
    Peer::anyone_at(rpc.address())
}

fn slow(wait: Duration) -> Echo {
    Echo { wait, ..Echo::default() }
}

async fn start(world: &World, name: &str) -> (Host, Rpc) {
    let host = world.machine(name).boot();
    let address = format!("{name}:1");
    let rpc = Rpc::bind(&host, &address, &address).await.unwrap();
    rpc.serve(|echo: Echo| async move {
        sleep(echo.wait).await;
        echo.bytes
    });
    (host, rpc)
}

/// Runs a test on several seeds, with machine `a` already connected to machine `b`.
fn with_pair(test: impl AsyncFn(&World, &Rpc, &Rpc)) {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let a = start(&world, "a").await.1;
            let b = start(&world, "b").await.1;
            a.call(&at(&b), &Echo::default()).await.unwrap();
            test(&world, &a, &b).await;
        });
    }
}

/// How long `condition` takes to hold.
async fn time_until(world: &World, mut condition: impl FnMut() -> bool) -> Duration {
    let began = world.elapsed();
    while !condition() {
        assert!(world.elapsed() - began < 60 * SECOND);
        sleep(Duration::from_millis(5)).await;
    }
    world.elapsed() - began
}

#[test]
fn requests_arrive_in_order_even_if_nobody_waits_for_them() {
    with_pair(async |_, a, b| {
        for server in [a, b] {
            let seen = Arc::new(Mutex::new(Vec::new()));
            let notes = seen.clone();
            server.serve(move |Note(number)| {
                notes.lock().push(number);
                async move { number }
            });
            (0..500).for_each(|number| drop(a.call(&at(server), &Note(number))));
            assert_eq!(a.call(&at(server), &Note(500)).await, Ok(500));
            assert!(seen.lock().iter().copied().eq(0..=500));
        }
    });
}

#[test]
fn a_call_to_this_very_process_is_run_by_its_caller_but_not_for_ever() {
    with_pair(async |world, a, _| {
        a.introduce_as("a", None, 3);
        a.serve(|Note(number)| async move { number });
        let sent = world.machine("a").bytes_sent();
        tokio::task::yield_now().await;
        let mut calls = Vec::from_iter((0..1000).map(|number| a.call(&at(a), &Note(number))));
        assert_eq!(calls.remove(0).now_or_never(), Some(Ok(0)));
        let mut last = calls.pop().unwrap();
        assert_eq!((&mut last).now_or_never(), None);
        assert_eq!(last.await, Ok(999));
        assert!(a.call(&at(a), &slow(60 * SECOND)).await.is_ok());
        assert_eq!(world.machine("a").bytes_sent(), sent);

        for other in [Peer::node("former", a.address()), Peer::member(0, a.address())] {
            assert!(matches!(a.call(&other, &Note(0)).await, Err(Error::NotSent(_))));
            assert!(!a.is_responsive(&other) && a.mismatch(&other).is_some());
        }
    });
}

#[test]
fn what_cannot_be_served_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct NotAnEcho;
    impl Request for NotAnEcho {
        const METHOD: u16 = Echo::METHOD;
        type Reply = ();
    }
    fn refusal<T>(outcome: Result<T, Error>) -> Arc<str> {
        let Err(Error::Refused(cause)) = outcome else { panic!("not refused") };
        cause
    }
    with_pair(async |_, a, b| {
        assert!(refusal(a.call(&at(b), &Note(1)).await).contains("method 2"));
        assert!(refusal(a.call(&at(b), &NotAnEcho).await).contains("cannot be decoded"));
        b.set_cluster(1);
        a.call(&at(b), &Echo::default()).await.unwrap();
        a.set_cluster(2);
        assert!(refusal(a.call(&at(b), &Echo::default()).await).contains("cluster"));
    });
}

#[test]
fn a_killed_peer_fails_calls_at_once_and_is_found_again() {
    with_pair(async |world, a, b| {
        let call = a.call(&at(b), &slow(SECOND));
        let began = world.elapsed();
        world.machine("b").kill();
        assert!(matches!(call.await, Err(Error::Lost(_))));
        assert!(matches!(a.call(&at(b), &Echo::default()).await, Err(Error::NotSent(_))));
        assert!(world.elapsed() - began < SECOND / 5 && !a.is_responsive(&at(b)));
        start(world, "b").await;
        assert!(time_until(world, || a.is_responsive(&at(b))).await < SECOND / 2);
    });
}

#[test]
fn a_partition_loses_calls_and_heals_quickly() {
    with_pair(async |world, a, b| {
        world.cut("b", "a");
        let began = world.elapsed();
        assert!(matches!(a.call(&at(b), &Echo::default()).await, Err(Error::Lost(_))));
        assert!((2 * SECOND..4 * SECOND).contains(&(world.elapsed() - began)));
        sleep(Duration::from_millis(world.below(20_000))).await;
        world.heal();
        assert!(time_until(world, || a.is_responsive(&at(b))).await < SECOND * 11 / 10);
        a.call(&at(b), &Echo::default()).await.unwrap();
    });
}

#[test]
fn once_a_peer_is_back_on_one_lane_the_others_do_not_wait_for_its_former_process() {
    with_pair(async |world, a, b| {
        a.call_bulk(&at(b), &Echo::default()).await.unwrap();
        world.machine("b").power_cut();
        start(world, "b").await;
        while a.call(&at(b), &Echo::default()).await.is_err() {
            sleep(SECOND / 100).await;
        }
        sleep(SECOND * 6 / 10).await;
        let began = world.elapsed();
        a.call_bulk(&at(b), &Echo::default()).await.unwrap();
        assert!(world.elapsed() - began < SECOND / 5);
    });
}

#[test]
fn a_reply_is_held_to_its_bound() {
    with_pair(async |_, a, b| {
        let echo = Echo { bytes: vec![7; 1 << 20].into(), wait: Duration::ZERO };
        let call = async |max_reply| a.call_on(Lane::Main, max_reply, &at(b), &echo).await.map(|bytes| bytes.len());
        assert_eq!([call(MaxReply::Small).await, call(MaxReply::Page).await], [Err(Error::TooLarge), Ok(1 << 20)]);
    });
}

#[test]
fn a_slow_handler_is_not_a_dead_peer() {
    with_pair(async |_, a, b| assert!(a.call(&at(b), &slow(60 * SECOND)).await.is_ok()));
}

#[test]
fn our_own_freeze_is_not_a_dead_peer() {
    with_pair(async |world, a, b| {
        let call = a.call(&at(b), &slow(30 * SECOND));
        sleep(SECOND / 10).await;
        world.machine("a").freeze();
        sleep(20 * SECOND).await;
        world.machine("a").thaw();
        assert!(call.await.is_ok());
    });
}

#[test]
fn a_long_transfer_is_not_a_dead_peer() {
    with_pair(async |world, a, b| {
        world.machine("b").set_network_delay(SECOND / 2);
        let echo = Echo { bytes: vec![7; 12 << 20].into(), wait: Duration::ZERO };
        assert!(a.call(&at(b), &echo).await == Ok(echo.bytes));
    });
}

#[test]
fn a_frozen_peer_is_suspect_until_it_answers_and_costs_bounded_memory() {
    World::run(1, async |world| {
        let a = start(&world, "a").await.1;
        let b = start(&world, "b").await.1;
        assert!(a.is_responsive(&at(&b)));
        world.machine("b").freeze();
        a.suspect(&at(&b));
        let echo = Echo { bytes: vec![0; 10 << 20].into(), wait: Duration::ZERO };
        let overflow = (0..20).find_map(|_| a.call(&at(&b), &echo).now_or_never());
        assert!(matches!(overflow, Some(Err(Error::NotSent(cause))) if cause.contains("full")));
        sleep(10 * SECOND).await;
        assert!(!a.is_responsive(&at(&b)));
        world.machine("b").thaw();
        assert!(time_until(&world, || a.is_responsive(&at(&b))).await < SECOND);
    });
}

#[test]
fn a_handler_assures_only_its_own_caller() {
    with_pair(async |_, a, b| {
        b.serve(|Note(number)| async move {
            sleep(SECOND * number as u32).await;
            assure_caller();
            pending().await
        });
        for caller in [a, b] {
            let calls = [0, 2].map(|number| caller.call(&at(b), &Note(number)));
            for expected in [[true, false], [true, true]] {
                sleep(SECOND * 3 / 2).await;
                assert_eq!(calls.each_ref().map(|call| call.assurance().is_given()), expected);
            }
        }
    });
}

#[test]
fn a_dropped_call_takes_its_handler_along_only_if_it_was_made_so_and_the_peer_would_understand() {
    with_pair(async |world, a, b| {
        let ended = Arc::new(Mutex::new(Vec::new()));
        b.serve_with(&ended, |ended, Note(number)| async move {
            sleep(2 * SECOND).await;
            ended.lock().push(number);
            number
        });
        let too_early = a.call_or_cancel(&at(b), &Note(0));
        a.require_version(epochal_compat::ClusterVersion::V10);
        let kept = a.call_or_cancel(&at(b), &Note(1));
        let dropped = [a, b].map(|from| (from.call(&at(b), &Note(2)), from.call_or_cancel(&at(b), &Note(3))));
        sleep(SECOND).await;
        drop((too_early, dropped));
        assert_eq!(kept.await, Ok(1));
        sleep(5 * SECOND).await;
        ended.lock().sort();
        assert_eq!(*ended.lock(), [0, 1, 2, 2]);

        // A caller that was still owed an answer would go on pinging.
        let digest = world.digest();
        sleep(60 * SECOND).await;
        assert_eq!(world.digest(), digest);
    });
}

#[test]
fn an_idle_connection_is_silent() {
    with_pair(async |world, _, _| {
        let digest = world.digest();
        sleep(600 * SECOND).await;
        assert_eq!(world.digest(), digest);
    });
}

#[test]
fn a_dead_process_is_freed_though_its_handlers_hold_its_endpoint() {
    with_pair(async |world, _, _| {
        let rpc = start(world, "c").await.1;
        let state = Arc::new(());
        let held = (rpc.clone(), state.clone());
        rpc.serve(move |_: Note| {
            let _held = &held;
            pending()
        });
        world.machine("c").kill();
        time_until(world, || Arc::strong_count(&state) == 1).await;
    });
}

#[test]
#[should_panic(expected = "in a handler")]
fn a_panicking_handler_fails_the_run() {
    with_pair(async |_, a, b| {
        b.serve(|_: Note| async { panic!("in a handler") });
        let _ = a.call(&at(b), &Note(0)).await;
    });
}

/// Three machines call each other through every kind of fault. Returns the run's digest.
fn storm(seed: u64) -> u64 {
    const NAMES: [&str; 3] = ["a", "b", "c"];
    let handled = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
    let unhandled = Arc::new(Mutex::new(Vec::new()));
    let boot = async |world: &World, name: &str| {
        let (host, rpc) = start(world, name).await;
        let handled = handled.clone();
        rpc.serve(move |Note(number)| {
            assert!(handled.lock().insert(number), "delivered twice");
            async move { !number }
        });
        // Tokio wakes the waiters of a watch channel in an order of its own choosing.
        let (tick, ticks) = tokio::sync::watch::channel(());
        for peer in NAMES {
            let caller = host.clone();
            let rpc = rpc.clone();
            let unhandled = unhandled.clone();
            let mut ticks = ticks.clone();
            let peer = Peer::anyone_at(&format!("{peer}:1"));
            let calls = async move {
                while ticks.changed().await.is_ok() {
                    let number = caller.random();
                    match rpc.call(&peer, &Note(number)).await {
                        Ok(reply) => assert_eq!(reply, !number),
                        Err(Error::NotSent(_) | Error::Refused(_)) => unhandled.lock().push(number),
                        Err(Error::Lost(_)) => {}
                        Err(Error::TooLarge) => panic!("a reply of one number was taken for too large"),
                    }
                }
            };
            host.spawn(calls).detach();
        }
        let clock = async move {
            while tick.send(()).is_ok() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        host.spawn(clock).detach();
    };
    World::run(seed, async |world| {
        for _ in 0..100 {
            let [name, other] = [(); 2].map(|()| NAMES[world.below(3) as usize]);
            let machine = world.machine(name);
            match world.below(12) {
                _ if !machine.is_running() => boot(&world, name).await,
                0 => machine.kill(),
                1 => machine.power_cut(),
                2 => machine.freeze(),
                3 => world.cut(name, other),
                4 => world.reset_connection(),
                5 => world.corrupt_transit(),
                6..9 => machine.thaw(),
                _ => world.heal(),
            }
            sleep(Duration::from_millis(world.below(600))).await;
        }
        assert!(handled.lock().len() > 100);
        assert!(unhandled.lock().iter().all(|number| !handled.lock().contains(number)));
        world.digest()
    })
}

#[test]
fn delivery_is_at_most_once_through_faults_and_every_run_replays() {
    let digests: Vec<u64> = (0..30).map(storm).collect();
    assert_eq!(digests, (0..30).map(storm).collect::<Vec<_>>());
    assert_ne!(digests[0], digests[1]);
}

#[test]
fn a_call_for_one_node_never_reaches_another_which_is_left_alone_once_that_one_is_forgotten() {
    with_pair(async |world, a, b| {
        b.introduce_as("new", None, 3);
        let former = Peer::node("former", b.address());
        let served = b.calls_served();
        let for_feed = |rpc: &Rpc, to: &Peer, request: &_| rpc.call_on(Lane::Feed, MaxReply::Any, to, request);
        for call in [Rpc::call, Rpc::call_bulk, Rpc::upload, Rpc::download, for_feed] {
            let outcome = call(a, &former, &Echo::default()).await;
            assert!(matches!(outcome, Err(Error::NotSent(why)) if why.contains("new answers there, and not former")));
        }
        assert_eq!(b.calls_served(), served);
        a.call(&Peer::node("new", b.address()), &Echo::default()).await.unwrap();

        a.forget(&former);
        sleep(2 * SECOND).await;
        let sent = world.machine("a").bytes_sent();
        sleep(10 * SECOND).await;
        assert_eq!(world.machine("a").bytes_sent(), sent);
    });
}

/// One epoch's feeds can be as large.
#[test]
fn a_reply_of_over_a_gibibyte_arrives() {
    const BYTES: usize = (1 << 30) + 1;
    World::run(0, async |world| {
        let (a, b) = (start(&world, "a").await.1, start(&world, "b").await.1);
        b.serve(|_: Echo| async { Bytes::from(vec![0; BYTES]) });
        assert_eq!(a.call_bulk(&at(&b), &Echo::default()).await.map(|reply| reply.len()), Ok(BYTES));
    });
}
