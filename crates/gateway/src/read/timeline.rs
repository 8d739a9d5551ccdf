//! Keeps each read's [`Timing`] and its round trips, adds up those of searches, and logs the slow ones.

use epochal_model::Epoch;
use epochal_routes::{Phase, Timing};
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::{future::poll_fn, pin::pin, sync::Arc, time::Duration};
use tokio::time::Instant;

/// A search that takes longer is *slow*.
const SLOW: Duration = Duration::from_millis(50);
/// When all searches are slow, a few say as much as all would.
const LOG_INTERVAL: Duration = Duration::from_millis(500);
const MAX_LOGGED_PLANS: usize = 4;
const MAX_PLAN_CHARS: usize = 1000;

/// Where the time of a gateway's searches has gone since it started.
#[derive(Clone, Copy, Default)]
pub struct SearchTimes {
    /// Of every search that got as far as a step, whatever came of it.
    pub all: TimeSums,
    /// Of those that took over 50 ms.
    pub slow: TimeSums,
    /// Of all.
    pub round_trips: RoundTrips,
}

/// How many round trips in a row some searches took, after the watermark's.
#[derive(Clone, Copy, Default)]
pub struct RoundTrips {
    /// For each of the [`BOUNDS`](Self::BOUNDS), the searches that took no more.
    pub at_most: [u64; RoundTrips::BOUNDS.len()],
    /// Those of all searches together.
    pub sum: u64,
}

impl RoundTrips {
    /// Those of a histogram's buckets.
    pub const BOUNDS: [u32; 9] = [1, 2, 3, 4, 5, 6, 8, 12, 24];

    fn add(&mut self, trips: u32) {
        self.sum += u64::from(trips);
        self.at_most.iter_mut().zip(Self::BOUNDS).for_each(|(searches, bound)| *searches += u64::from(trips <= bound));
    }
}

/// The timings of some searches, added up.
#[derive(Clone, Copy, Default)]
pub struct TimeSums {
    /// How many. An `_msearch` is one.
    pub searches: u64,
    /// In the order of [`Phase::ALL`].
    pub phases: [Duration; Phase::ALL.len()],
}

impl TimeSums {
    fn add(&mut self, timing: &Timing) {
        self.searches += 1;
        self.phases.iter_mut().zip(Phase::ALL).for_each(|(sum, phase)| *sum += timing.of(phase));
    }
}

/// Where timelines go when they end.
#[derive(Default)]
pub(crate) struct Recorder {
    pub times: Mutex<SearchTimes>,
    last_logged: Mutex<Option<Instant>>,
}

/// One read's time so far. It is recorded when this is dropped, which may be because the read has timed out.
pub(crate) struct Timeline {
    recorder: Arc<Recorder>,
    epoch: Epoch,
    began: Instant,
    state: Mutex<State>,
    /// Set by a step that [stands back](Self::beside_others).
    is_standing_back: AtomicBool,
}

#[derive(Default)]
struct State {
    /// Of the critical path, up to the end of the last call.
    timing: Timing,
    /// Of the longest chain of calls so far.
    round_trips: u32,
    /// Of all its steps, on the critical path or not.
    work: Duration,
    is_search: bool,
    /// Those that ended after the search had become slow.
    plans: Vec<String>,
}

/// The critical path up to the beginning of a call, and the round trips before it.
pub(crate) struct CallStart(Timing, u32);

impl Timeline {
    /// For a read that began a while ago, and has waited for its epoch since.
    pub fn new(recorder: &Arc<Recorder>, epoch: Epoch, began: Instant) -> Timeline {
        let state = State { timing: Timing::default().fill(Phase::Watermark, began.elapsed()), ..State::default() };
        Timeline { recorder: recorder.clone(), epoch, began, state: Mutex::new(state), is_standing_back: false.into() }
    }

    /// Waits for something that is all one phase.
    pub async fn during<T>(&self, phase: Phase, wait: impl Future<Output = T>) -> T {
        let start = self.state.lock().call_start();
        let began = Instant::now();
        let outcome = wait.await;
        self.extend(start, Timing::default().fill(phase, began.elapsed()), (phase == Phase::Fetch).into());
        outcome
    }

    pub fn begin_step(&self) -> CallStart {
        let mut state = self.state.lock();
        state.is_search = true;
        state.call_start()
    }

    /// Waits for a step. One that this node answers on the spot stands back once, until those that go beside it have begun. They
    /// would otherwise seem to have waited for it, and the count of round trips would depend on where the replicas are.
    pub async fn beside_others<T>(&self, step: impl Future<Output = T>) -> T {
        let (mut step, mut has_waited, mut early) = (pin!(step), false, None);
        let poll = |cx: &mut std::task::Context| match early.take().map_or_else(|| step.as_mut().poll(cx), Poll::Ready)
        {
            Poll::Ready(reply) if has_waited => Poll::Ready(reply),
            polled => {
                has_waited = true;
                if let Poll::Ready(reply) = polled {
                    early = Some(reply);
                    self.is_standing_back.store(true, Relaxed);
                    cx.waker().wake_by_ref();
                }
                Poll::Pending
            }
        };
        poll_fn(poll).await
    }

    /// Runs a search, and lets a step that has stood back go on without waiting for the task's next turn.
    pub async fn run<T>(&self, search: impl Future<Output = T>) -> T {
        let mut search = pin!(search);
        poll_fn(|cx| {
            loop {
                let polled = search.as_mut().poll(cx);
                if polled.is_ready() || !self.is_standing_back.swap(false, Relaxed) {
                    return polled;
                }
            }
        })
        .await
    }

    /// A call has just ended, so the critical path leads through it, and through none that ran beside it.
    pub fn extend(&self, CallStart(before, trips_before): CallStart, call: Timing, round_trips: u32) {
        let mut state = self.state.lock();
        state.timing = before.then(call);
        state.round_trips = state.round_trips.max(trips_before.saturating_add(round_trips));
    }

    /// Adds a wait that has just ended, and that nothing ran beside.
    pub fn append(&self, phase: Phase, wait: Duration) {
        let mut state = self.state.lock();
        state.timing = state.timing.then(Timing::default().fill(phase, wait));
    }

    /// Leaves it unrecorded, since the read starts again with another.
    pub fn discard(&self) {
        self.state.lock().is_search = false;
    }

    /// Putting a plan into words takes as long as making it, so only a search that is slow already pays for that.
    pub fn note_plan(&self, plan: &dyn std::fmt::Display) {
        if self.began.elapsed() > SLOW && self.recorder.may_log() {
            let mut state = self.state.lock();
            if state.plans.len() < MAX_LOGGED_PLANS {
                state.plans.push(plan.to_string().chars().take(MAX_PLAN_CHARS).collect());
            }
        }
    }

    pub fn add_work(&self, work: Duration) {
        self.state.lock().work += work;
    }

    pub fn work(&self) -> Duration {
        self.state.lock().work
    }

    pub fn round_trips(&self) -> u32 {
        self.state.lock().round_trips
    }

    pub fn timing(&self) -> Timing {
        self.state.lock().timing.fill(Phase::Gateway, self.began.elapsed())
    }
}

impl State {
    fn call_start(&self) -> CallStart {
        CallStart(self.timing, self.round_trips)
    }
}

impl Recorder {
    fn may_log(&self) -> bool {
        self.last_logged.lock().is_none_or(|last| last.elapsed() >= LOG_INTERVAL)
    }
}

impl Drop for Timeline {
    fn drop(&mut self) {
        let timing = self.timing();
        let State { is_search: true, plans, round_trips, .. } = self.state.get_mut() else { return };
        let mut times = self.recorder.times.lock();
        times.all.add(&timing);
        times.round_trips.add(*round_trips);
        if timing.total() <= SLOW {
            return;
        }
        times.slow.add(&timing);
        drop(times);
        if self.recorder.may_log() {
            *self.recorder.last_logged.lock() = Some(Instant::now());
            let took_ms = timing.total().as_millis() as u64;
            tracing::info!(target: "slow_search", took_ms, round_trips, epoch = self.epoch.0, ?plans, "a slow search: {timing}");
        }
    }
}

#[test]
fn of_calls_side_by_side_only_the_last_counts_and_only_searches_are_added_up() {
    use futures::future::join;
    use tokio::time::sleep;

    epochal_platform::sim::World::run(0, |_| async move {
        let recorder = Arc::default();
        let wait = |millis| sleep(Duration::from_millis(millis));
        let began = Instant::now();
        wait(3).await;
        let timeline = Timeline::new(&recorder, Epoch(1), began);
        let step = async |phase, millis, round_trips| {
            let start = timeline.begin_step();
            wait(millis).await;
            timeline.extend(start, Timing::default().fill(phase, Duration::from_millis(millis)), round_trips);
        };
        join(step(Phase::Working, 60, 1), step(Phase::Paused, 20, 2)).await;
        wait(1).await;
        timeline.during(Phase::Fetch, wait(2)).await;
        assert_eq!(timeline.timing().to_string(), "watermark 3.0, working 60.0, fetch 2.0, gateway 1.0");

        drop(timeline);
        drop(Timeline::new(&recorder, Epoch(1), began));
        let SearchTimes { all, slow, round_trips } = *recorder.times.lock();
        assert_eq!((round_trips.sum, &round_trips.at_most[..4]), (3, &[0, 0, 1, 1][..]));
        assert_eq!([all.searches, slow.searches], [1, 1]);
        assert_eq!(all.phases.iter().sum::<Duration>(), Duration::from_millis(66));
    });
}

#[test]
fn steps_that_are_answered_on_the_spot_are_in_a_row_only_if_one_waits_for_another() {
    use futures::{FutureExt, future::join};

    epochal_platform::sim::World::run(0, |_| async move {
        let timeline = Timeline::new(&Arc::default(), Epoch(1), Instant::now());
        let step = async || {
            let start = timeline.begin_step();
            timeline.beside_others(async {}).await;
            timeline.extend(start, Timing::default(), 1);
        };
        let search = join(step(), step()).then(|_| step());
        assert!(timeline.run(search).now_or_never().is_some());
        assert_eq!(timeline.round_trips(), 2);
    });
}
