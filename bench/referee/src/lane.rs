//! The schedule of one kind of operation, and its way to the nodes.

use crate::history::{SECOND, Trip};
use crate::random::Random;
use crate::run::{Options, Surge};
use crate::target::Target;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Condvar, Mutex};

/// How long a node is skipped after a failure.
const SKIP: u64 = SECOND / 4;
/// The most clients that sleep until a due time. The rest stay parked, and cost nothing, until
/// a slow server needs them.
const SLEEPERS: usize = 64;

pub struct Lane {
    pub clients: usize,
    per_second: f64,
    surge: Option<Surge>,
    schedule: Mutex<Schedule>,
    parked: Condvar,
    turn: AtomicUsize,
    prefers_least_busy: bool,
    in_flight: Vec<AtomicUsize>,
    skip_until: Vec<AtomicU64>,
}

struct Schedule {
    last_due: f64,
    random: Random,
    sleepers: usize,
}

impl Lane {
    /// Has enough clients for a server that takes `slow_latency_s` over every request.
    pub fn new(target: &Target, options: &Options, per_second: f64, slow_latency_s: f64) -> Self {
        let enough = ((per_second * slow_latency_s) as usize).clamp(64, 4096);
        let random = Random::keyed(&[target.market.workload.seed, slow_latency_s.to_bits() + u64::from(options.part)]);
        Lane {
            clients: if per_second > 0.0 { options.clients.unwrap_or(enough) } else { 0 },
            per_second,
            surge: options.surge.clone(),
            schedule: Mutex::new(Schedule { last_due: 0.0, random, sleepers: 0 }),
            parked: Condvar::new(),
            turn: AtomicUsize::new(0),
            prefers_least_busy: options.least_busy,
            in_flight: target.nodes.iter().map(|_| 0.into()).collect(),
            skip_until: target.nodes.iter().map(|_| 0.into()).collect(),
        }
    }

    /// Takes the next due time of a Poisson process and sleeps until then. `None` once it is past `end`.
    pub fn wait_for_next(&self, end: &AtomicU64, sleep_until: impl Fn(u64)) -> Option<u64> {
        let mut schedule = self.parked.wait_while(self.schedule.lock().unwrap(), |s| s.sleepers >= SLEEPERS).unwrap();
        let surge = self.surge.as_ref().filter(|surge| surge.span.contains(&(schedule.last_due as u64)));
        let per_second = self.per_second * surge.map_or(1.0, |surge| surge.factor);
        schedule.last_due -= (1.0 - schedule.random.unit()).ln() / per_second * SECOND as f64;
        let due = schedule.last_due as u64;
        if due >= end.load(Relaxed) {
            self.parked.notify_one();
            return None;
        }
        schedule.sleepers += 1;
        drop(schedule);
        sleep_until(due);
        let mut schedule = self.schedule.lock().unwrap();
        schedule.sleepers -= 1;
        if schedule.sleepers < SLEEPERS / 2 {
            self.parked.notify_one();
        }
        Some(due)
    }

    /// The next node in turn, or the least busy, that has not just failed. Nor may a node hold more
    /// than its share of the clients, or one frozen node would soon hold them all.
    pub fn enter(&self, now: u64) -> usize {
        let count = self.in_flight.len();
        let turns = std::iter::repeat_with(|| self.turn.fetch_add(1, Relaxed) % count).take(count);
        let load = |&node: &usize| self.in_flight[node].load(Relaxed);
        let usable = |node: &usize| self.skip_until[*node].load(Relaxed) <= now && load(node) * count < self.clients;
        let node = match turns.clone().find(usable) {
            Some(next) if self.prefers_least_busy => {
                (next..count).chain(0..next).filter(usable).min_by_key(load).unwrap_or(next)
            }
            Some(next) => next,
            None => turns.min_by_key(load).unwrap_or(0),
        };
        self.in_flight[node].fetch_add(1, Relaxed);
        node
    }

    pub fn leave(&self, trip: &Trip, failed: bool) {
        self.in_flight[trip.node].fetch_sub(1, Relaxed);
        if failed {
            self.skip_until[trip.node].store(trip.done + SKIP, Relaxed);
        }
    }
}
