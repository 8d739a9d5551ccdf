//! The door in front of a model of a cluster: one processor, on which writes go before reads, as they do in effect.

use super::*;
use epochal_model::Epoch;

/// Reads a second, with a quarter as many write requests, which take 40% of the processor.
const CAPACITY: f64 = 2000.0;
const WRITES_FOR_A_READ: f64 = 0.25;
const COSTS: [f64; 2] = [0.6 / CAPACITY, 0.4 / (WRITES_FOR_A_READ * CAPACITY)];
const KINDS: [Work; 2] = [Work::Read, Work::Write];
/// Even in a flood, few steps have a read. Otherwise the order of arrivals within a step would decide who finds the door shut.
const STEP: Duration = Duration::from_micros(5);
const TIMEOUT: Duration = Duration::from_secs(5);

pub(super) fn new_door() -> Door {
    Door::new(8 << 30, Duration::ZERO)
}

struct Model {
    door: Door,
    now: Duration,
    random: u64,
    /// Processor time that has not been spent yet.
    credit: f64,
    /// With more reads in hand than this, the groups refuse the next.
    room_at_groups: usize,
}

/// By kind: the work that was finished, as a share of capacity, and how many requests were refused.
#[derive(Debug, Default)]
struct Totals {
    finished: [f64; 2],
    refused: [u32; 2],
}

impl Model {
    fn at(load: f64) -> Model {
        let mut model =
            Model { door: new_door(), now: Duration::ZERO, random: 1, credit: 0.0, room_at_groups: usize::MAX };
        assert_eq!(model.run(60.0, [load; 2], 1.0).refused, [0; 2]);
        model
    }

    /// Offers each kind at a share of its capacity, to a processor at a share of its speed.
    fn run(&mut self, seconds: f64, loads: [f64; 2], speed: f64) -> Totals {
        let mut totals = Totals::default();
        let end = self.now + Duration::from_secs_f64(seconds);
        let capacities = [CAPACITY, WRITES_FOR_A_READ * CAPACITY];
        while self.now < end {
            self.now += STEP;
            if self.now.as_micros().is_multiple_of(10_000) && speed > 0.0 {
                // The writes in hand are in the epochs that are under way.
                let transit = self.door.writes.in_hand() as f64 * COSTS[1] / speed;
                let sealed = 10 + self.now.as_millis() as u64 / 200;
                let watermark = Epoch(sealed - ((transit / 0.2) as u64).min(3));
                self.door.observe(Round { sealed: Epoch(sealed), watermark, took: STEP }, self.now);
            }
            for (kind, work) in KINDS.into_iter().enumerate() {
                if self.chance(loads[kind] * capacities[kind] * STEP.as_secs_f64()) {
                    match self.door.admits(work, TIMEOUT, self.now) {
                        true => self.door.backlog(work).enter(self.now),
                        false => totals.refused[kind] += 1,
                    }
                    if self.door.reads.in_hand() > self.room_at_groups {
                        self.door.end_refused_read(true, self.now);
                        totals.refused[kind] += 1;
                    }
                }
            }
            let Some(kind) = (0..2).rfind(|&kind| self.door.backlog(KINDS[kind]).in_hand() > 0) else { continue };
            self.credit += speed * STEP.as_secs_f64();
            if self.credit >= COSTS[kind] {
                self.credit -= COSTS[kind];
                self.door.finish(KINDS[kind], self.now);
                totals.finished[kind] += 1.0 / (seconds * capacities[kind]);
            }
        }
        totals
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        ((self.random >> 11) as f64) < probability * (1u64 << 53) as f64
    }
}

#[test]
fn nothing_is_refused_below_capacity_even_after_a_stall() {
    for (load, stall) in [(0.7, 0.2), (0.7, 1.0), (0.3, 3.0), (0.9, 0.2)] {
        let mut model = Model::at(load);
        for _ in 0..10 {
            assert_eq!(model.run(stall, [load; 2], 0.0).refused, [0; 2]);
            assert_eq!(model.run(5.03, [load; 2], 1.0).refused, [0; 2], "at {load} after {stall} s");
        }
    }
}

#[test]
fn reads_that_are_a_little_late_for_a_few_seconds_are_no_overload_unless_that_goes_on() {
    let refuses_within = |millis: u64| {
        let mut door = new_door();
        // A thousand a second finish, each after 150 ms.
        (0..150).for_each(|_| door.reads.enter(Duration::ZERO));
        (0..millis).map(Duration::from_millis).any(|now| {
            door.reads.enter(now);
            door.finish(Work::Read, now);
            !door.admits(Work::Read, TIMEOUT, now)
        })
    };
    assert_eq!([4000, 6000].map(refuses_within), [false, true]);
}

#[test]
fn a_surge_leaves_both_kinds_their_share_and_is_soon_forgotten() {
    for surge in [1.2, 3.0, 8.0] {
        let mut model = Model::at(0.7);
        let totals = model.run(60.0, [surge; 2], 1.0);
        assert!(totals.finished.iter().all(|&share| share > 0.8), "at {surge}: {totals:?}");
        assert!(model.door.reads.in_hand() as f64 <= 1.5 * CAPACITY * targets::READ.as_secs_f64());
        model.run(2.0, [0.7; 2], 1.0);
        assert_eq!(model.run(10.0, [0.7; 2], 1.0).refused, [0; 2]);
        assert!(!model.door.reads.is_shedding(model.now));
    }
}

#[test]
fn both_kinds_keep_their_share_when_groups_refuse_reads_before_they_pile_up() {
    for surge in [1.2, 1.5, 2.0, 3.0, 8.0] {
        let mut model = Model::at(0.7);
        model.room_at_groups = 50;
        let totals = model.run(60.0, [surge; 2], 1.0);
        assert!(totals.finished.iter().all(|&share| share > 0.8), "at {surge}: {totals:?}");
        model.run(2.0, [0.5; 2], 1.0);
        assert_eq!(model.run(10.0, [0.5; 2], 1.0).refused, [0; 2]);
    }
}

#[test]
fn neither_a_few_refusals_by_all_groups_nor_a_flood_at_one_costs_a_write() {
    for (refused_of_ten, by_most_groups) in [(1, true), (9, false)] {
        let mut door = new_door();
        for number in 0..10_000 {
            let now = Duration::from_micros(50) * number;
            door.reads.enter(now);
            if number % 10 < refused_of_ten {
                door.end_refused_read(by_most_groups, now);
            } else {
                door.finish(Work::Read, now);
            }
            assert!(door.admits(Work::Write, TIMEOUT, now));
        }
    }
}

#[test]
fn a_flood_of_reads_leaves_writes_their_usual_rate() {
    let totals = Model::at(0.5).run(30.0, [8.0, 0.5], 1.0);
    assert!(totals.finished[0] > 1.2 && totals.finished[1] > 0.45, "{totals:?}");
}

#[test]
fn a_flood_of_writes_alone_is_refused_too() {
    let mut model = Model::at(0.5);
    let totals = model.run(30.0, [0.0, 8.0], 1.0);
    assert!(totals.finished[1] > 2.4 && totals.refused[1] > 0, "{totals:?}");
    assert!(model.door.writes.in_hand() as f64 <= 1.5 * targets::WRITE.as_secs_f64() / COSTS[1]);
}

#[test]
fn a_sudden_flood_is_refused_before_it_has_piled_up_what_would_time_out() {
    let mut model = Model::at(0.5);
    let totals = model.run(0.8, [0.0, 25.0], 1.0);
    let seconds_of_work = model.door.writes.in_hand() as f64 * COSTS[1];
    assert!(totals.refused[1] > 0 && seconds_of_work < 5.0, "{seconds_of_work} s, {totals:?}");
}

#[test]
fn a_write_just_after_a_flood_has_ended_is_let_in() {
    let mut door = new_door();
    let mut now = Duration::ZERO;
    let mut refused_writes = 0;
    door.reads.enter(now);
    for number in 0..10_000 {
        now = Duration::from_micros(50) * number;
        door.reads.enter(now);
        door.end_refused_read(number % 2 == 0, now);
        refused_writes += usize::from(!door.admits(Work::Write, TIMEOUT, now));
    }
    assert!(refused_writes > 1000);
    door.finish(Work::Read, now);
    assert!((0..100).all(|_| door.admits(Work::Write, TIMEOUT, now)));
}

#[test]
fn one_of_hundreds_of_gateways_refuses_before_its_few_requests_take_seconds() {
    const GATEWAYS: usize = 256;
    /// The cluster is so much larger than the model's that this gateway's share of it is 40 reads a second.
    const SHARE: f64 = 0.02;
    let seconds_of_reads_in_a_surge = |gateways| {
        let mut model = Model::at(0.0);
        model.door.share_among(gateways, model.now);
        assert_eq!(model.run(30.0, [0.5 * SHARE; 2], SHARE).refused, [0; 2]);
        let totals = model.run(30.0, [2.0 * SHARE; 2], SHARE);
        assert!(totals.finished.iter().sum::<f64>() > 1.6 * SHARE, "{totals:?}");
        model.door.reads.in_hand() as f64 / (SHARE * CAPACITY)
    };
    assert!(seconds_of_reads_in_a_surge(1) > 1.0);
    assert!(seconds_of_reads_in_a_surge(GATEWAYS) < 0.3);
}

/// The door of a gateway whose writes have all been timing out for three seconds, with so many in hand.
fn door_of_writes_that_time_out(in_hand: usize, epoch_at: fn(u64) -> u64) -> (Door, Duration) {
    let (mut door, mut now) = (new_door(), Duration::ZERO);
    (0..in_hand).for_each(|_| door.writes.enter(now));
    for millis in 1..3000 {
        now = Duration::from_millis(millis);
        let epoch = Epoch(epoch_at(millis));
        door.observe(Round { sealed: epoch, watermark: epoch, took: Duration::ZERO }, now);
        door.writes.enter(now);
        door.writes.leave(now);
    }
    (door, now)
}

#[test]
fn slow_epochs_and_slow_rounds_are_no_overload_while_few_requests_are_in_hand() {
    let blames_clients = |reads: usize| {
        let (mut door, took) = (new_door(), Duration::from_millis(300));
        door.observe(Round::default(), Duration::ZERO);
        door.writes.enter(Duration::ZERO);
        for round in 1..=3 {
            door.observe(Round { sealed: Epoch(round + 3), watermark: Epoch(round), took }, took * round as u32);
        }
        let now = 3 * took;
        assert!(door.pressure.is_starved(now));
        (0..reads).for_each(|_| door.reads.enter(now));
        [!door.admits(Work::Write, took, now), door.has_a_queue_of_writes(now)]
    };
    assert_eq!([1, 100].map(blames_clients), [[false; 2], [true; 2]]);
}

#[test]
fn writes_that_time_out_are_an_overload_only_if_they_are_many_and_epochs_go_on() {
    let refuses = |in_hand, epoch_at| {
        let (mut door, now) = door_of_writes_that_time_out(in_hand, epoch_at);
        [!door.admits(Work::Write, TIMEOUT, now), door.has_a_queue_of_writes(now)]
    };
    assert_eq!(refuses(500, |millis| millis / 50), [true, true]);
    assert_eq!(refuses(50, |millis| millis / 50), [false, true]);
    assert_eq!(refuses(5, |millis| millis / 50), [false, false]);
    assert!(!refuses(500, |_| 1)[0]);
    assert_eq!(refuses(50, |_| 1), [false, false]);
}

#[test]
fn in_an_overload_a_write_with_little_time_is_refused_first() {
    let (mut door, mut now) = door_of_writes_that_time_out(500, |millis| millis / 50);
    (0..460).for_each(|_| door.writes.leave(now));
    for epoch in 60..70 {
        now += Duration::from_millis(50);
        door.observe(Round { sealed: Epoch(epoch + 4), watermark: Epoch(epoch), took: Duration::ZERO }, now);
    }
    assert_eq!([TIMEOUT / 16, TIMEOUT].map(|time| door.admits(Work::Write, time, now)), [false, true]);
}

#[test]
fn hiccups_of_some_hundred_milliseconds_cost_no_request_however_often_they_come() {
    let mut model = Model::at(0.6);
    for (hiccup, calm) in [(0.4, 0.5), (0.3, 0.4), (0.2, 2.0)].repeat(10) {
        assert_eq!([model.run(hiccup, [0.6; 2], 0.0).refused, model.run(calm, [0.6; 2], 1.0).refused], [[0; 2]; 2]);
    }
}

#[test]
fn bursts_at_a_gateway_that_is_mostly_idle_do_not_prolong_an_overload() {
    let (mut backlog, milli) = (new_door().reads, Duration::from_millis(1));
    // It can finish two requests in each millisecond. Gives how many are refused.
    let mut run = |millis: std::ops::Range<u32>, arrivals: fn(u32) -> u32| {
        let mut refused = 0;
        for time in millis {
            for _ in 0..arrivals(time) {
                if backlog.refuses(time * milli) { refused += 1 } else { backlog.enter(time * milli) }
            }
            (0..backlog.in_hand().min(2)).for_each(|_| backlog.finish(time * milli));
        }
        refused
    };
    let bursts = |time: u32| if time.is_multiple_of(250) { 100 } else { 0 };
    run(0..3000, |_| 3);
    assert!(run(3000..6000, |_| 3) > 2900);
    assert!(run(6000..10_000, bursts) > 0);
    assert_eq!(run(10_000..15_000, bursts), 0);
}

#[test]
fn one_of_hundreds_of_gateways_gives_way_within_a_second_of_starving_but_not_for_one_hiccup() {
    let is_shedding_after = |rounds: &[u64]| {
        let (mut door, mut now, mut sealed) = (new_door(), Duration::ZERO, 10);
        door.share_among(262, now);
        for took in [1; 20].iter().chain(rounds).map(|&millis| Duration::from_millis(millis)) {
            (now, sealed) = (now + took + Duration::from_millis(50), sealed + 1);
            let watermark = Epoch(sealed - if took.as_millis() > 1 { 2 } else { 1 });
            door.observe(Round { sealed: Epoch(sealed), watermark, took }, now);
        }
        door.reads.is_shedding(now)
    };
    assert!(is_shedding_after(&[400, 500]));
    assert!(!is_shedding_after(&[2000]) && !is_shedding_after(&[400, 1, 400, 1, 400]));
    assert!(!is_shedding_after(&[&[500; 20][..], &[1; 30]].concat()));
}

#[test]
fn a_request_that_is_given_up_takes_no_turn_with_it() {
    use futures::FutureExt;
    epochal_platform::sim::World::run(0, async |world| {
        let admission = Admission::new(&world.machine("gateway").boot());
        let mut tickets = Vec::from_iter((0..102).map(|_| admission.enter(Work::Read).unwrap()));
        tickets.iter_mut().for_each(|ticket| _ = ticket.take_turn().now_or_never());
        assert_eq!(admission.load(Work::Read), (102, 96, false));
        // Three of those in line are called, and never come.
        tickets.drain(..3);
        assert_eq!(admission.load(Work::Read), (99, 96, false));
        tickets.truncate(10);
        assert_eq!(admission.load(Work::Read), (10, 10, false));
    });
}
