//! Gateways' doors in front of a model of a cluster, which takes some time for any write and can do only so many.

use crate::admission::{Door, Round, Work, tests::new_door};
use epochal_model::Epoch;
use std::{collections::VecDeque, time::Duration};

const MILLI: Duration = Duration::from_millis(1);
/// Writes finish an epoch at a time.
const EPOCH_MILLIS: u64 = 60;
/// A second, at each gateway.
const OFFERED: f64 = 200.0;

struct Model {
    gateways: Vec<Door>,
    /// The millisecond at which each write will be done, and its gateway.
    under_way: VecDeque<(u64, usize)>,
    /// The millisecond at which the cluster will have done all that it has been given.
    busy_until: f64,
    offered: f64,
    sealed: f64,
    /// In milliseconds.
    least_transit: f64,
    millis: u64,
    random: u64,
}

#[derive(Debug)]
struct Totals {
    /// As a share of those that were offered.
    refused: f64,
    mean_millis: u64,
    max_millis: u64,
}

impl Model {
    fn of(gateways: usize) -> Model {
        let mut gateways = Vec::from_iter((0..gateways).map(|_| new_door()));
        gateways.iter_mut().for_each(|gateway| gateway.share_among(36, Duration::ZERO));
        let mut model = Model {
            gateways,
            under_way: VecDeque::new(),
            busy_until: 0.0,
            sealed: 10.0,
            offered: OFFERED,
            least_transit: EPOCH_MILLIS as f64,
            millis: 0,
            random: 1,
        };
        assert_eq!(model.run(10, 200, 2.0).refused, 0.0);
        model
    }

    /// A write takes `least_millis` when it waits for no other. The cluster can do the share `capacity` of what it is offered.
    fn run(&mut self, seconds: u64, least_millis: u64, capacity: f64) -> Totals {
        let millis_for_each = 1000.0 / (capacity * OFFERED * self.gateways.len() as f64);
        let (mut refused, mut times) = (0, Vec::new());
        for _ in 0..seconds * 1000 {
            self.millis += 1;
            let now = MILLI * self.millis as u32;
            while let Some((_, gateway)) = self.under_way.pop_front_if(|(done, _)| *done <= self.millis) {
                self.gateways[gateway].finish(Work::Write, now);
            }
            if self.millis.is_multiple_of(100) {
                // Writes that wait for one another do so in the epochs that are under way, which grow.
                let wait = (self.busy_until - (self.millis + least_millis) as f64).max(0.0);
                let transit = (self.least_transit + 2.0 * wait).min(600.0_f64.max(self.least_transit));
                let under_way = if transit > EPOCH_MILLIS as f64 { 3 } else { 1 };
                self.sealed += 100.0 * under_way as f64 / transit;
                let [sealed, watermark] = [0, under_way].map(|behind| Epoch(self.sealed as u64 - behind));
                self.gateways.iter_mut().for_each(|it| it.observe(Round { sealed, watermark, took: MILLI }, now));
            }
            for gateway in 0..self.gateways.len() {
                self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                if (self.random >> 40) as f64 >= self.offered / 1000.0 * f64::from(1 << 24) {
                    continue;
                } else if !self.gateways[gateway].admits(Work::Write, 5000 * MILLI, now) {
                    refused += 1;
                    continue;
                }
                self.gateways[gateway].writes.enter(now);
                let earliest = self.millis + least_millis - EPOCH_MILLIS / 2;
                self.busy_until = self.busy_until.max(earliest as f64) + millis_for_each;
                let done = (self.busy_until as u64).next_multiple_of(EPOCH_MILLIS);
                self.under_way.push_back((done, gateway));
                times.push(done - self.millis);
            }
        }
        Totals {
            refused: f64::from(refused) / (f64::from(refused) + times.len() as f64),
            mean_millis: times.iter().sum::<u64>() / times.len() as u64,
            max_millis: times.into_iter().max().unwrap(),
        }
    }
}

#[test]
fn writes_that_are_slow_however_few_they_are_do_not_stay_refused() {
    for gateways in [1, 12] {
        for millis in [560, 600, 700, 800, 950, 1200] {
            let mut model = Model::of(gateways);
            let [at_first, later] = [30, 120].map(|seconds| model.run(seconds, millis, 2.0));
            assert!(at_first.refused < 0.2 && later.refused == 0.0, "at {millis} ms: {at_first:?}, then {later:?}");
        }
    }
}

/// The disks become slow, and the gateways have so many seconds with few writes in which to see that.
fn assert_that_slow_epochs_refuse_nothing(calm_seconds: u64) {
    for gateways in [1, 12] {
        for millis in [560, 700, 950] {
            let mut model = Model::of(gateways);
            model.least_transit = 0.6 * millis as f64;
            if calm_seconds > 0 {
                model.offered = 0.05 * OFFERED;
                model.run(calm_seconds, millis, 2.0);
                model.offered = OFFERED;
            }
            let [at_first, later] = [30, 120].map(|seconds| model.run(seconds, millis, 2.0));
            assert!(at_first.refused < 0.2 && later.refused == 0.0, "at {millis} ms: {at_first:?}, then {later:?}");
        }
    }
}

#[test]
fn nor_do_those_on_slow_disks() {
    assert_that_slow_epochs_refuse_nothing(5);
}

/// This is a known issue.
#[test]
#[should_panic(expected = "refused")]
fn nor_on_disks_that_become_slow_under_the_load() {
    assert_that_slow_epochs_refuse_nothing(0);
}

/// A limit that has fallen would neither fall further nor rise again.
#[test]
fn nor_do_those_that_take_just_about_their_target_after_a_bad_spell() {
    for millis in (440..560).step_by(10) {
        let mut model = Model::of(12);
        model.run(8, 1500, 2.0);
        model.run(30, millis, 2.0);
        let totals = model.run(120, millis, 2.0);
        assert!(totals.refused < 0.1, "at {millis} ms: {totals:?}");
    }
}

#[test]
fn a_gateway_that_is_slow_by_fits_and_starts_has_to_learn_that_only_once() {
    let mut model = Model::of(1);
    model.run(20, 700, 4.0);
    for millis in [400, 700, 550, 300, 450, 900, 600].repeat(10) {
        assert_eq!(model.run(3, millis, 4.0).refused, 0.0, "at {millis} ms");
    }
}

#[test]
fn writes_that_wait_for_one_another_are_kept_to_their_target_though_the_capacity_wavers() {
    for gateways in [1, 12, 36] {
        let mut model = Model::of(gateways);
        model.run(20, 200, 0.7);
        let capacities = [0.7, 0.5, 0.8, 0.6, 0.4, 0.7, 0.9, 0.3].repeat(8);
        let sum: u64 = capacities.iter().map(|&capacity| model.run(4, 200, capacity).mean_millis).sum();
        let mean = sum / capacities.len() as u64;
        assert!(mean < 600, "{mean} ms at {gateways} gateways");
    }
}

#[test]
fn room_that_was_given_is_taken_back_once_writes_wait_for_one_another() {
    for gateways in [1, 12, 36] {
        for capacity in [0.9, 0.7, 0.4] {
            let mut model = Model::of(gateways);
            model.run(30, 700, 2.0);
            let [at_first, later] = [30, 120].map(|seconds| model.run(seconds, 200, capacity));
            assert!(at_first.max_millis < 4000 && later.mean_millis < 550, "at {capacity}: {at_first:?}, {later:?}");
            assert!(later.refused < 1.01 - capacity, "at {capacity}: {later:?}");
        }
    }
}

/// This is a known issue.
#[test]
#[should_panic(expected = "refused")]
fn nor_do_those_that_take_seconds() {
    let mut model = Model::of(1);
    model.run(20, 2000, 2.0);
    let totals = model.run(60, 2000, 2.0);
    assert!(totals.refused < 0.1, "{totals:?}");
}
