//! One worker, whose slots stand for cores: a step "runs" by sleeping while it has one.

use super::*;
use crate::tuning::scheduler::RECOVERY;
use futures::FutureExt;
use futures::future::{join, join_all, join3};
use std::sync::Arc;
use tokio::time::sleep;

const MILLI: Duration = Duration::from_millis(1);

fn play<F: Future<Output = ()>>(story: impl FnOnce(Scheduler) -> F) {
    epochal_platform::sim::World::run(0, |_| story(Scheduler::new(1)));
}

/// Sends a step of so many milliseconds' work, and gives how long it took, unless it was declined.
async fn step(scheduler: &Scheduler, class: Class, insistence: Insistence, millis: u32) -> Option<Duration> {
    step_from(Origin::default(), scheduler, class, insistence, millis).await
}

async fn step_from(
    origin: Origin,
    scheduler: &Scheduler,
    class: Class,
    insistence: Insistence,
    millis: u32,
) -> Option<Duration> {
    let began = Instant::now();
    let mut admitted = scheduler.admit(class, insistence, origin, began).ok()?;
    let mut due = began;
    let (line, place) = admitted.place(due);
    let mut slot = scheduler.acquire(line, place).await;
    for _ in 1..millis {
        sleep(MILLI).await;
        due = postpone(due, MILLI);
        slot = slot.give_way(due).await;
    }
    sleep(MILLI).await;
    admitted.ran = millis * MILLI;
    scheduler.note_work(class, admitted.ran);
    Some(began.elapsed())
}

/// Sends so many passes of 4 ms, so far apart. One for each 2 ms is the capacity.
async fn offer(scheduler: &Scheduler, count: u32, gap: Duration) -> Vec<Option<Duration>> {
    join_all((0..count).map(|number| async move {
        sleep(gap * number).await;
        step(scheduler, Class::Pass, Insistence::UnlessOverloaded, 4).await
    }))
    .await
}

#[test]
fn probes_and_cheap_passes_overtake_long_passes() {
    play(async |scheduler| {
        let long = join_all((0..6).map(|_| step(&scheduler, Class::Pass, Insistence::Always, 200)));
        let short = async {
            sleep(50 * MILLI).await;
            for class in [Class::Brief, Class::Pass] {
                assert!(step(&scheduler, class, Insistence::UnlessBusy, 1).await.unwrap() <= 2 * MILLI);
            }
        };
        join(long, short).await;
    });
}

#[test]
fn a_long_pass_is_not_starved_by_a_flood_of_cheap_ones() {
    play(async |scheduler| {
        let long = step(&scheduler, Class::Pass, Insistence::Always, 50);
        let took = join(long, offer(&scheduler, 1000, 2 * MILLI)).await.0.unwrap();
        assert!(took <= (SLOWDOWN + 1) * 50 * MILLI + OVERLOADED, "{took:?}");
    });
}

#[test]
fn at_three_times_the_capacity_no_work_is_lost_and_the_queue_stays_short() {
    play(async |scheduler| {
        let began = Instant::now();
        let probe = async {
            sleep(4000 * MILLI).await;
            step(&scheduler, Class::Brief, Insistence::UnlessOverloaded, 1).await
        };
        let (outcomes, probe) = join(offer(&scheduler, 9000, 2 * MILLI / 3), probe).await;
        let done = outcomes.iter().flatten().count() as u32;
        assert!(2 * MILLI * done >= began.elapsed().mul_f64(0.95), "{done} in {:?}", began.elapsed());
        // Until the overload was recognised, a backlog built up.
        let late = outcomes[6000..].iter().flatten().max().unwrap();
        assert!(*late <= 2 * OVERLOADED, "{late:?}");
        assert!(probe.unwrap() <= 2 * MILLI);

        sleep(RECOVERY).await;
        assert!(offer(&scheduler, 100, Duration::ZERO).await.iter().all(Option::is_some));
    });
}

/// Floods at three times the capacity for 6 s. Meanwhile a bystander's cheap passes must neither be refused nor wait.
fn flood_beside(bystander: Origin, origin_of: fn(u32) -> Origin) {
    play(async |scheduler| {
        let pass = |origin, millis| step_from(origin, &scheduler, Class::Pass, Insistence::UnlessOverloaded, millis);
        let began = Instant::now();
        let flood = join_all((0..9000).map(|number| async move {
            sleep(2 * MILLI / 3 * number).await;
            pass(origin_of(number), 4).await
        }));
        let look = async {
            sleep(200 * MILLI).await;
            for _ in 0..250 {
                let took = pass(bystander, 1).await.expect("the bystander was refused");
                assert!(took <= OVERLOADED + 10 * MILLI, "{took:?}");
                sleep(20 * MILLI).await;
            }
        };
        let outcomes = join(flood, look).await.0;
        let done = outcomes.iter().flatten().count() as u32;
        assert!(2 * MILLI * done >= began.elapsed().mul_f64(0.85), "{done} in {:?}", began.elapsed());
        let late = outcomes[6000..].iter().flatten().max().unwrap();
        assert!(*late <= 4 * OVERLOADED, "{late:?}");
    });
}

#[test]
fn a_flood_is_refused_and_another_client_is_not() {
    let bystander = Origin { client: 100, shape: u32::MAX };
    flood_beside(bystander, |_| Origin::default());
    flood_beside(bystander, |number| Origin { client: number % 20, shape: number % 20 });
    flood_beside(bystander, |number| Origin { client: 0, shape: number });
}

#[test]
fn a_flood_is_refused_and_cheap_searches_of_what_seems_the_same_client_are_not() {
    flood_beside(Origin { client: 0, shape: 100 }, |number| Origin { client: 0, shape: number % 5 });
}

#[test]
fn a_flood_that_passed_for_light_at_first_has_nobody_else_refused() {
    play(async |scheduler| {
        let pass = |client, millis| {
            step_from(Origin { client, shape: client }, &scheduler, Class::Pass, Insistence::UnlessOverloaded, millis)
        };
        let newcomer = async {
            sleep(2000 * MILLI).await;
            pass(1, 1).await;
            join_all((0..300).map(|_| pass(1, 15))).await;
        };
        let look = async {
            for _ in 0..200 {
                pass(2, 1).await.expect("the bystander was refused");
                sleep(20 * MILLI).await;
            }
        };
        join3(offer(&scheduler, 9000, 2 * MILLI / 3), newcomer, look).await;
    });
}

/// Keeps the line long, and makes a client's shapes look cheap. Then it sends two seconds' work in those shapes at once.
async fn beside_a_flood_in_disguise(scheduler: &Scheduler, look: impl Future<Output = ()>) {
    let pass =
        |shape, insistence, millis| step_from(Origin { client: 0, shape }, scheduler, Class::Pass, insistence, millis);
    let disguised = async {
        sleep(1500 * MILLI).await;
        join_all((1..=250).map(|shape| pass(shape, Insistence::Always, 1))).await;
        sleep(100 * MILLI).await;
        let outcomes = join_all((1..=250).map(|shape| pass(shape, Insistence::UnlessOverloaded, 16))).await;
        assert!(outcomes.iter().flatten().count() > 200, "the disguise failed, and so nothing was shown");
    };
    join3(offer(scheduler, 6000, 2 * MILLI / 3), disguised, look).await;
}

#[test]
fn a_flood_that_passes_for_light_by_its_shapes_does_not_hold_up_a_light_client() {
    play(async |scheduler| {
        let look = async {
            sleep(1000 * MILLI).await;
            for _ in 0..100 {
                let origin = Origin { client: 1, shape: u32::MAX };
                let took = step_from(origin, &scheduler, Class::Pass, Insistence::UnlessOverloaded, 1).await;
                assert!(took.is_some_and(|took| took <= 4 * OVERLOADED), "{took:?}");
                sleep(20 * MILLI).await;
            }
        };
        beside_a_flood_in_disguise(&scheduler, look).await;
    });
}

#[test]
fn a_flood_that_passes_for_light_by_its_shapes_does_not_hold_up_its_own_clients_cheap_searches() {
    play(async |scheduler| {
        let send = |shape, class, millis| {
            step_from(Origin { client: 0, shape }, &scheduler, class, Insistence::UnlessOverloaded, millis)
        };
        // Each search begins with a brief step, which makes its shape look cheap.
        let flood = join_all((1..600).map(async |shape| {
            sleep(10 * MILLI * shape).await;
            send(shape, Class::Brief, 1).await;
            join_all((0..3).map(|_| send(shape, Class::Pass, 16))).await;
        }));
        let look = async {
            for round in 0..200 {
                let took = send(0, Class::Pass, 1).await.expect("a cheap search was refused");
                assert!(took <= 4 * OVERLOADED, "{took:?} in round {round}");
                sleep(20 * MILLI).await;
            }
        };
        join(flood, look).await;
    });
}

#[test]
fn steps_that_are_spared_leave_turns_to_the_others() {
    play(async |scheduler| {
        let hold = async |line| {
            let _slot = scheduler.acquire(line, Instant::now()).await;
            sleep(MILLI).await;
        };
        let began = Instant::now();
        let other = async {
            hold(Class::Pass).await;
            assert!(began.elapsed() < 10 * MILLI, "{:?}", began.elapsed());
        };
        join(join_all((0..24).map(|number| hold(SPARED[number % 2]))), other).await;
    });
}

#[test]
fn a_flood_that_never_has_the_same_origin_is_still_refused() {
    play(async |scheduler| {
        let outcomes = join_all((0..9000).map(async |number| {
            sleep(2 * MILLI / 3 * number).await;
            let origin = Origin { client: number, shape: number };
            step_from(origin, &scheduler, Class::Pass, Insistence::UnlessOverloaded, 4).await
        }));
        let late = *outcomes.await[6000..].iter().flatten().max().unwrap();
        assert!(late <= 8 * OVERLOADED, "{late:?}");
    });
}

#[test]
fn a_sudden_flood_is_refused_before_it_has_queued_seconds_of_work() {
    play(async |scheduler| {
        offer(&scheduler, 200, 4 * MILLI).await;
        let longest = offer(&scheduler, 5000, MILLI / 20).await.into_iter().flatten().max().unwrap();
        assert!(longest <= MAX_QUEUED_WORK, "{longest:?}");
    });
}

#[test]
fn a_burst_is_sent_elsewhere_but_not_refused() {
    play(async |scheduler| {
        let meanwhile = async {
            sleep(100 * MILLI).await;
            assert_eq!(step(&scheduler, Class::Pass, Insistence::UnlessBusy, 1).await, None);
            assert!(step(&scheduler, Class::Pass, Insistence::UnlessOverloaded, 1).await.is_some());
        };
        let outcomes = join(offer(&scheduler, 200, Duration::ZERO), meanwhile).await.0;
        assert!(outcomes.iter().all(Option::is_some));
    });
}

/// Stands for a host that takes all of the node's cores for a while.
async fn hiccup(scheduler: &Scheduler, length: Duration) {
    let _slots = join_all((0..2).map(|_| scheduler.acquire(Class::LightClient, Instant::now()))).await;
    sleep(length).await;
}

#[test]
fn a_busy_node_refuses_nothing_while_it_works_off_a_hiccup() {
    play(async |scheduler| {
        let hiccups = async {
            for _ in 0..3 {
                sleep(2500 * MILLI).await;
                hiccup(&scheduler, 400 * MILLI).await;
            }
        };
        assert!(join(offer(&scheduler, 4400, 5 * MILLI / 2), hiccups).await.0.iter().all(Option::is_some));
    });
}

#[test]
fn hiccups_do_not_prolong_an_overload_that_is_over() {
    play(async |scheduler| {
        let traffic = async {
            let flood = join(offer(&scheduler, 6000, MILLI), async {
                sleep(6000 * MILLI).await;
                offer(&scheduler, 2000, 4 * MILLI).await
            });
            let (flood, later) = flood.await;
            assert!(flood.iter().any(Option::is_none) && later[500..].iter().all(Option::is_some));
        };
        let hiccups = async {
            for _ in 0..17 {
                sleep(700 * MILLI).await;
                hiccup(&scheduler, 100 * MILLI).await;
            }
        };
        join(traffic, hiccups).await;
    });
}

#[test]
fn a_step_that_is_given_up_takes_no_slot_with_it() {
    play(async |scheduler| {
        let acquire = || Box::pin(scheduler.acquire(Class::Pass, Instant::now()));
        let running = [acquire().await, acquire().await];
        let mut waiting = [acquire(), acquire(), acquire()];
        assert!(waiting.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        // The first two are called, and the third is still in line.
        let [first, second, third] = waiting;
        drop((third, running, first, second));
        assert_eq!(scheduler.0.lock().taken_slots, 0);
    });
}

#[test]
fn after_one_slow_stretch_steps_count_as_slow_for_a_while() {
    play(async |scheduler| {
        scheduler.note_stretch(MILLI);
        assert!(!scheduler.are_steps_slow(Instant::now()));
        scheduler.note_stretch(20 * MILLI);
        scheduler.note_stretch(MILLI);
        assert!(scheduler.are_steps_slow(Instant::now() + SLOW_SPELL / 2));
        assert!(!scheduler.are_steps_slow(Instant::now() + SLOW_SPELL));
    });
}

#[test]
fn a_burst_of_stretches_that_are_nearly_slow_counts_as_slow_and_a_trickle_does_not() {
    play(async |scheduler| {
        for (pause, is_slow) in [(50 * MILLI, false), (4 * MILLI, true)] {
            for _ in 0..20 {
                sleep(pause).await;
                scheduler.note_stretch(4 * MILLI);
            }
            assert_eq!(scheduler.are_steps_slow(Instant::now()), is_slow);
        }
    });
}

#[test]
fn a_burst_of_stretches_that_are_nearly_costly_leaves_a_worker_to_other_tasks() {
    epochal_platform::sim::World::run(0, async |_| {
        let scheduler = Scheduler::new(2);
        for (pause, slots) in [(100 * MILLI, 4), (15 * MILLI, 1)] {
            for _ in 0..20 {
                sleep(pause).await;
                scheduler.note_cpu_time(30 * MILLI);
            }
            assert_eq!(scheduler.0.lock().slots(), slots);
        }
    });
}

#[test]
fn slow_steps_wait_in_line_though_none_of_them_pauses() {
    play(async |scheduler| {
        scheduler.note_stretch(20 * MILLI);
        let step = || Box::pin(scheduler.acquire(Class::Brief, Instant::now()).map(drop));
        let mut burst = Vec::from_iter((0..100).map(|_| step()));
        burst.retain_mut(|step| step.now_or_never().is_none());
        assert_eq!(scheduler.0.lock().queues[Class::Brief as usize].len(), 100 - SLOTS_PER_WORKER);
        join_all(burst).await;
        assert_eq!(scheduler.0.lock().taken_slots, 0);
    });
}

#[test]
fn while_steps_are_costly_a_third_of_the_workers_are_left_to_other_tasks() {
    epochal_platform::sim::World::run(0, async |_| {
        let scheduler = Scheduler::new(6);
        let take_all =
            || Vec::from_iter(std::iter::from_fn(|| scheduler.acquire(Class::Brief, Instant::now()).now_or_never()));
        scheduler.note_cpu_time(50 * MILLI);
        assert_eq!(take_all().len(), 12);
        scheduler.note_cpu_time(51 * MILLI);
        assert_eq!(take_all().len(), 4);
        sleep(SLOW_SPELL).await;
        assert_eq!(take_all().len(), 12);
    });
}

/// Until they count as costly, steps may have every worker, for up to 50 ms without a pause.
/// Applying an epoch is a chain of a dozen tasks.
#[test]
fn however_many_steps_are_just_short_of_costly_an_epoch_waits_for_few_of_them() {
    const STRETCH: Duration = Duration::from_millis(50);
    epochal_platform::sim::World::run(0, async |world| {
        // The simulation's one thread is the worker, so no other task runs during a stretch.
        let host = world.machine("node").boot();
        let shared = Arc::new((Scheduler::new(1), Mutex::new(Duration::ZERO)));
        for shared in vec![shared.clone(); 200] {
            let step = async move {
                let (scheduler, worked) = &*shared;
                let mut due = Instant::now();
                let mut slot = scheduler.acquire(Class::Pass, due).await;
                loop {
                    *worked.lock() += STRETCH;
                    due = postpone(due, STRETCH);
                    slot = slot.give_way(due).await;
                }
            };
            host.spawn(step).detach();
        }
        let worked = || *shared.1.lock();
        for _ in 0..50 {
            let before = worked();
            for _ in 0..12 {
                let (done, link) = oneshot::channel();
                let _task = host.spawn(async { done.send(()).unwrap() });
                link.await.unwrap();
            }
            let waited = worked() - before;
            // Each link, and this task, waits for one stretch in each of the worker's two slots.
            assert!(waited <= (12 + 1) * 2 * STRETCH, "{waited:?}");
        }
        assert!(worked() > 200 * STRETCH, "the steps ran meanwhile");
    });
}

#[test]
fn a_few_clients_that_wait_for_their_answers_are_never_refused() {
    play(async |scheduler| {
        let client = async |_| {
            for _ in 0..40 {
                assert!(step(&scheduler, Class::Pass, Insistence::UnlessOverloaded, 1).await.is_some());
                // A worker that the kernel keeps waiting takes long over a step, though that does little.
                let _slot = scheduler.acquire(Class::Pass, Instant::now()).await;
                sleep(60 * MILLI).await;
            }
        };
        join_all((0..8).map(client)).await;
    });
}
