//! When a gateway sends its one batch of an epoch off.
//!
//! A batch that left as soon as the last one was sealed would wait out a whole pause at the leader, and a request that
//! had just missed it would wait for two. So it leaves as late as it can, and as a rule still be staged before the next seal.
//! If staging is unusually slow, the leader waits a little for a gateway that writes steadily.
//!
//! The last batch may not have been sealed by then: staging is slow, or it left between two departures since no request had been
//! waiting. The next leaves all the same, at the time that the pace of recent epochs suggests. Otherwise the gateway would be in only
//! every second epoch. The leader does not wait for a gateway that runs out of requests, so that one leaves a little sooner.
//!
//! While the leader is in haste, a batch leaves once the last has been answered and its clients have come back. All clients then
//! share each epoch, and no sync of one epoch waits behind another's.

use crate::tuning::batches::{
    MIN_PERIOD_TO_OVERLAP, SLACK_IF_QUIET, STAGINGS_REMEMBERED, WAIT_FOR_ANSWERS, WAIT_FOR_CLIENTS,
};
use epochal_model::Epoch;
use parking_lot::Mutex;
use std::{collections::VecDeque, time::Duration};
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Timing {
    /// How long the latest small batches took to be staged.
    stagings: Mutex<VecDeque<Duration>>,
    /// The epochs of the latest batches, each with when its verdict came.
    seals: Mutex<VecDeque<(Epoch, Instant)>>,
    round: Mutex<Round>,
}

/// What the next batch waits for in haste.
#[derive(Default)]
struct Round {
    number: u64,
    until: Option<Instant>,
    requests: usize,
}

impl Timing {
    pub fn observe(&self, staging: Duration) {
        let mut latest = self.stagings.lock();
        latest.push_front(staging);
        latest.truncate(STAGINGS_REMEMBERED);
    }

    pub fn observe_seal(&self, epoch: Epoch, now: Instant) {
        let mut latest = self.seals.lock();
        latest.push_front((epoch, now));
        latest.truncate(STAGINGS_REMEMBERED);
    }

    /// Takes note that a batch leaves, and gives its number.
    pub fn begin_round(&self) -> u64 {
        let mut round = self.round.lock();
        *round =
            Round { number: round.number + 1, until: Some(Instant::now() + WAIT_FOR_ANSWERS), requests: usize::MAX };
        round.number
    }

    /// It has been answered, and so many requests will be waiting once its clients are back.
    pub fn end_round(&self, number: u64, requests: usize) {
        let mut round = self.round.lock();
        if round.number == number {
            *round = Round { number, until: Some(Instant::now() + WAIT_FOR_CLIENTS), requests };
        }
    }

    pub fn departure_in_haste(&self, waiting: usize) -> Option<Instant> {
        let round = self.round.lock();
        round.until.filter(|_| waiting < round.requests)
    }

    /// Twice the median allows for the proposal's way to the leader, and for most stagings that are slower.
    pub fn departure(&self, next_seal: Instant) -> Option<Instant> {
        let mut latest = Vec::from(self.stagings.lock().clone());
        latest.sort();
        next_seal.checked_sub(2 * latest.get(latest.len() / 2).copied().unwrap_or_default())
    }

    /// When the batch after one that leaves `now` is due, if epochs keep their pace. `None` if a verdict comes about as soon.
    pub fn later_departure(&self, next_seal: Instant, now: Instant, is_on_time: bool) -> Option<Instant> {
        let period = self.period().filter(|&period| period >= MIN_PERIOD_TO_OVERLAP)?;
        // Each verdict shifts the times a little, which must not make two departures of one.
        let earliest = if is_on_time { now + period / 2 } else { now };
        let departure = self.departure(next_seal)?;
        let periods = earliest.saturating_duration_since(departure).div_duration_f64(period).ceil();
        let slack = if is_on_time { 0.0 } else { SLACK_IF_QUIET };
        (departure + period.mul_f64(periods)).checked_sub(period.mul_f64(slack))
    }

    /// The mean time from one epoch to the next.
    fn period(&self) -> Option<Duration> {
        let latest = self.seals.lock();
        let (&(last, ended), &(first, began)) = latest.front().zip(latest.back())?;
        (ended - began).checked_div(last.0.checked_sub(first.0)?.try_into().ok()?)
    }
}

#[test]
fn one_slow_staging_does_not_make_later_batches_leave_early() {
    let timing = Timing::default();
    [3, 2, 4, 3, 200].into_iter().for_each(|millis| timing.observe(Duration::from_millis(millis)));
    let next_seal = Instant::now() + Duration::from_secs(1);
    assert_eq!(timing.departure(next_seal), Some(next_seal - Duration::from_millis(6)));
}

#[test]
fn in_haste_a_batch_leaves_once_the_clients_of_the_last_are_back() {
    let timing = Timing::default();
    let [earlier, last] = [(); 2].map(|()| timing.begin_round());
    timing.end_round(earlier, 1);
    assert!(timing.departure_in_haste(100).is_some());
    timing.end_round(last, 3);
    assert_eq!([2, 3].map(|waiting| timing.departure_in_haste(waiting).is_some()), [true, false]);
}
