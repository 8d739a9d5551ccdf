//! Has a busy gateway's reads travel together, so that they share packets, system calls and wake-ups.
//!
//! Reads set out in *waves*, one for each round of the watermark. Their searches then take different times, so they
//! are gathered again, and their pages are [fetched together](crate::read::joint_fetch).

use crate::tuning::waves::{CALM_FETCHES, GAP_PER_FETCH, MAX_GAP, MAX_GAP_WITH_OWN_CORES, RATE_SPAN};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::Instant;

pub(crate) struct Waves {
    max_gap: Duration,
    /// Since the gap was last worked out.
    reads: AtomicU32,
    state: Mutex<State>,
}

struct State {
    reads_per_second: f64,
    rated_at: Instant,
    gap: Duration,
    /// When the latest wave of fetches leaves, or left.
    fetches_leave: Instant,
}

impl Waves {
    pub fn new(has_own_cores: bool) -> Waves {
        let max_gap = if has_own_cores { MAX_GAP_WITH_OWN_CORES } else { MAX_GAP };
        let now = Instant::now();
        let state = State { reads_per_second: 0.0, rated_at: now, gap: Duration::ZERO, fetches_leave: now };
        Waves { max_gap, reads: AtomicU32::new(0), state: Mutex::new(state) }
    }

    pub fn count_read(&self) {
        self.reads.fetch_add(1, Relaxed);
    }

    /// Works out anew how far apart waves should be.
    pub fn revise_gap(&self, partitions: usize) -> Duration {
        let mut state = self.state.lock();
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut state.rated_at, now);
        let reads = state.reads_per_second * RATE_SPAN.as_secs_f64() + f64::from(self.reads.swap(0, Relaxed));
        state.reads_per_second = reads / (RATE_SPAN + elapsed).as_secs_f64();
        let fetches = state.reads_per_second * partitions as f64;
        state.gap = GAP_PER_FETCH.mul_f64((fetches - CALM_FETCHES).max(0.0)).min(self.max_gap);
        state.gap
    }

    pub fn gap(&self) -> Duration {
        self.state.lock().gap
    }

    pub fn reads_per_second(&self) -> f64 {
        self.state.lock().reads_per_second
    }

    /// Whether waves are as far apart as they get, so that each has many reads.
    pub fn are_full(&self) -> bool {
        self.state.lock().gap == self.max_gap
    }

    /// When a page's fetches should leave, unless that is now.
    pub fn next_fetches(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        let now = Instant::now();
        if state.fetches_leave <= now {
            state.fetches_leave = now.max(state.fetches_leave + state.gap);
        }
        Some(state.fetches_leave).filter(|&leave| leave > now)
    }
}

#[test]
fn only_a_busy_gateway_makes_fetches_wait_and_for_no_longer_than_the_gap() {
    epochal_platform::sim::World::run(0, |_| async {
        let waves = Waves::new(false);
        let departures_in_a_second = async |reads_per_tick: u32, tick: Duration| {
            let mut departures = std::collections::BTreeSet::new();
            for _ in 0..1000 / tick.as_millis() {
                tokio::time::sleep(tick).await;
                (0..reads_per_tick).for_each(|_| waves.count_read());
                waves.revise_gap(4);
                let departure = waves.next_fetches();
                assert!(departure <= Some(Instant::now() + MAX_GAP));
                departures.extend(departure);
            }
            departures.len()
        };
        assert_eq!(departures_in_a_second(1, Duration::from_millis(4)).await, 0);
        departures_in_a_second(2, Duration::from_millis(1)).await;
        assert!((199..=201).contains(&departures_in_a_second(2, Duration::from_millis(1)).await));
    });
}
