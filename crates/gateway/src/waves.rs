//! Has a busy gateway's reads travel together, so that they share packets, system calls and wake-ups.
//!
//! Reads set out in *waves*, one for each round of the watermark. Their searches then take different times, so they
//! are gathered again, and their pages are [fetched together](crate::read::joint_fetch).
//!
//! Waiting only saves CPU, so it follows how scarce that is. A round tells: it is a few small calls, and takes longer as
//! tasks wait for cores.

use crate::tuning::waves::{CALM_FETCHES, FULL_WAVE, GAP_IN_ROUNDS, GAP_PER_FETCH, MAX_GAP, RATE_SPAN};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

pub(crate) struct Waves {
    /// Since the gap was last worked out.
    reads: AtomicU32,
    state: Mutex<State>,
    /// Changes when the latest wave has no read left to wait for.
    gathered: watch::Sender<()>,
}

/// A read that has set out. Fetches wait for it, for up to a gap, until this is dropped.
pub(crate) struct Member {
    waves: Arc<Waves>,
    wave: Duration,
}

/// When some fetches leave.
pub(crate) struct Departure {
    at_the_latest: Instant,
    gathered: watch::Receiver<()>,
}

struct State {
    reads_per_second: f64,
    rated_at: Instant,
    gap: Duration,
    /// When the latest wave of fetches leaves, or left.
    fetches_leave: Instant,
    /// The latest wave, by when its round began, and how many [`Member`]s it has.
    wave: Duration,
    members: usize,
}

impl Waves {
    pub fn new() -> Arc<Waves> {
        let now = Instant::now();
        let state = State {
            reads_per_second: 0.0,
            rated_at: now,
            gap: Duration::ZERO,
            fetches_leave: now,
            wave: Duration::ZERO,
            members: 0,
        };
        Arc::new(Waves { reads: AtomicU32::new(0), state: Mutex::new(state), gathered: Default::default() })
    }

    pub fn count_read(&self) {
        self.reads.fetch_add(1, Relaxed);
    }

    /// Works out anew how far apart waves should be, given how long a round takes.
    pub fn revise_gap(&self, partitions: usize, round: Duration) -> Duration {
        let mut state = self.state.lock();
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut state.rated_at, now);
        let reads = state.reads_per_second * RATE_SPAN.as_secs_f64() + f64::from(self.reads.swap(0, Relaxed));
        state.reads_per_second = reads / (RATE_SPAN + elapsed).as_secs_f64();
        let fetches = state.reads_per_second * partitions as f64;
        let by_scarcity = GAP_IN_ROUNDS * round;
        state.gap = GAP_PER_FETCH.mul_f64((fetches - CALM_FETCHES).max(0.0)).min(by_scarcity).min(MAX_GAP);
        state.gap
    }

    pub fn gap(&self) -> Duration {
        self.state.lock().gap
    }

    pub fn reads_per_second(&self) -> f64 {
        self.state.lock().reads_per_second
    }

    /// Whether each wave has many reads, or as many as it will get.
    pub fn are_full(&self) -> bool {
        let state = self.state.lock();
        state.gap == MAX_GAP || state.reads_per_second * state.gap.as_secs_f64() >= FULL_WAVE
    }

    /// Counts a read in the wave whose round began at this time, if that is the latest.
    pub fn join(self: &Arc<Self>, wave: Duration) -> Option<Member> {
        let mut state = self.state.lock();
        if state.gap.is_zero() || wave < state.wave {
            return None;
        }
        state.members = if wave == state.wave { state.members + 1 } else { 1 };
        state.wave = wave;
        Some(Member { waves: self.clone(), wave })
    }

    /// Whether the page of a read that is in no wave may leave at once, since none has left for a whole gap. It has no
    /// others to expect, and the next then waits for the rest of a gap.
    pub fn take_free_departure(&self) -> bool {
        let mut state = self.state.lock();
        let now = Instant::now();
        let is_free = state.fetches_leave + state.gap <= now;
        if is_free {
            state.fetches_leave = now;
        } else if state.fetches_leave <= now {
            let gap = state.gap;
            state.fetches_leave += gap;
        }
        is_free
    }

    /// When a page's fetches should leave, unless that is now.
    pub fn next_fetches(&self) -> Option<Departure> {
        let mut state = self.state.lock();
        let now = Instant::now();
        if state.fetches_leave <= now {
            state.fetches_leave = now + state.gap;
        }
        let at_the_latest = state.fetches_leave;
        (at_the_latest > now).then(|| Departure { at_the_latest, gathered: self.gathered.subscribe() })
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        let mut state = self.waves.state.lock();
        if state.wave == self.wave {
            state.members -= 1;
            if state.members == 0 {
                state.fetches_leave = Instant::now();
                self.waves.gathered.send_replace(());
            }
        }
    }
}

impl Departure {
    pub async fn wait(mut self) {
        let _ = timeout_at(self.at_the_latest, self.gathered.changed()).await;
    }
}

#[test]
fn quick_rounds_keep_waves_short_and_fetches_wait_only_for_the_rest_of_their_wave() {
    use futures::FutureExt;
    epochal_platform::sim::World::run(0, |_| async {
        let waves = Waves::new();
        (0..10_000).for_each(|_| waves.count_read());
        assert_eq!(waves.revise_gap(4, Duration::from_micros(300)), Duration::from_micros(1200));
        let [_straggler, first, second] = [1, 2, 2].map(|round| waves.join(Duration::from_secs(round)));
        let mut departure = std::pin::pin!(waves.next_fetches().unwrap().wait());
        drop(first);
        assert!(departure.as_mut().now_or_never().is_none());
        drop(second);
        assert!(departure.now_or_never().is_some());
    });
}

#[test]
fn only_a_busy_gateway_makes_fetches_wait_and_for_no_longer_than_the_gap() {
    epochal_platform::sim::World::run(0, |_| async {
        let waves = Waves::new();
        let departures_in_a_second = async |reads_per_tick: u32, tick: Duration| {
            let mut departures = std::collections::BTreeSet::new();
            for _ in 0..1000 / tick.as_millis() {
                tokio::time::sleep(tick).await;
                (0..reads_per_tick).for_each(|_| waves.count_read());
                waves.revise_gap(4, MAX_GAP);
                let departure = waves.next_fetches().map(|it| it.at_the_latest);
                assert!(departure <= Some(Instant::now() + MAX_GAP));
                departures.extend(departure);
            }
            departures.len()
        };
        assert_eq!(departures_in_a_second(1, Duration::from_millis(4)).await, 0);
        departures_in_a_second(2, Duration::from_millis(1)).await;
        assert!((332..=335).contains(&departures_in_a_second(2, Duration::from_millis(1)).await));
    });
}

#[test]
fn a_page_outside_a_wave_waits_only_until_a_gap_has_passed_since_the_last_left() {
    epochal_platform::sim::World::run(0, |_| async {
        let waves = Waves::new();
        (0..10_000).for_each(|_| waves.count_read());
        assert_eq!(waves.revise_gap(4, MAX_GAP), MAX_GAP);
        tokio::time::sleep(MAX_GAP).await;
        let left = Instant::now();
        assert!(waves.take_free_departure());
        tokio::time::sleep(Duration::from_millis(2)).await;
        assert!(!waves.take_free_departure());
        assert_eq!(waves.next_fetches().map(|it| it.at_the_latest), Some(left + MAX_GAP));
    });
}
