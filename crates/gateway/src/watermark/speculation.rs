//! Starts a read while its round for the watermark is still under way.
//!
//! The read runs at a *guess*: the newest epoch that the last round heard of, which may only have been announced. Its
//! answer is held back until two things are known, which are all that an ordinary read knows of its epoch:
//!
//! 1. A round that began after the read arrived has found nothing higher. So the answer is fresh.
//! 2. The guess has been confirmed. So no later read can see less.
//!
//! If the first fails, the read is dropped and starts again, no later than it would have started anyway. That is rare,
//! since the members announce each epoch for longer than a guess is in use. Only that rarity depends on clocks.

use super::{Arrival, Latest, MIN_TICKS_UNTIL_CUT_OFF, View, Watermarks};
use epochal_coordinator::MAX_NOTICE;
use epochal_model::{Epoch, Member};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::timeout;

/// A quicker round is not worth hiding. With a slower one, too many guesses would be wrong, and the cause is probably
/// a lack of the very CPU that they waste.
const ROUNDS_WORTH_HIDING: RangeInclusive<Duration> = Duration::from_millis(1)..=Duration::from_millis(25);
/// A read that arrives during one round takes its guess from the round before, and is checked by the round after.
const ROUNDS_OF_NOTICE: u32 = 3;
/// A speculative read needs its round only when it ends, which is two round trips or more after it began. So rounds can be
/// this far apart, and the members' work does not grow as the network gets quicker.
const HIDDEN_GAP: Duration = Duration::from_millis(4);
/// Fewer reads than this do not repay the writes' wait for the notice, and their guesses would be old.
const MIN_READS_PER_SECOND: usize = 50;
const MAX_GUESS_AGE: Duration = Duration::from_millis(40);
/// An announced epoch is confirmed within the notice and a round, unless a member has failed meanwhile.
const MAX_CONFIRMATION_WAIT: Duration = Duration::from_millis(100);
const ROUNDS_REMEMBERED: u32 = 64;

/// How a gateway's speculative reads have ended since it started.
#[derive(Clone, Copy, Default)]
pub struct Guesses {
    /// Their answers were given.
    pub right: u64,
    /// They were run again.
    pub wrong: u64,
}

impl Latest {
    /// Whether a round that began after a read arrived has found nothing above its guess. `None` while one yet may.
    ///
    /// It gives up early enough for the read to be answered as stale, if the gateway has been cut off.
    pub(super) fn is_fresh(&self, Arrival(first): Arrival, guess: Epoch) -> Option<bool> {
        let mut rounds = self.view.iter().map(|view| (self.round, view.epoch)).chain(self.before);
        let is_fresh = rounds.any(|(round, epoch)| round >= first && epoch <= guess);
        (self.round >= first || self.ticks >= MIN_TICKS_UNTIL_CUT_OFF).then_some(is_fresh)
    }
}

impl Watermarks {
    pub(super) fn observe_round(&self, took: Duration) {
        let is_near = |member| Member::are_of_one_machine(self.rpc.resolve(member).address(), self.rpc.address());
        self.crosses_network.store(!self.coordinator.members().iter().all(is_near), Relaxed);
        // One that waited for a frozen member says nothing of the next.
        let took = took.min(*ROUNDS_WORTH_HIDING.end() * 2);
        let mut mean = self.mean_round.lock();
        *mean = (*mean * (ROUNDS_REMEMBERED - 1) + took) / ROUNDS_REMEMBERED;
    }

    /// Whether reads are to speculate.
    ///
    /// Speculation takes 2 to 3 ms, or a sixth, off the median search between machines. It starts off, since each edit
    /// then waits about 15 ms longer, and turns itself on only where the conditions below say that it pays. See
    /// journal/scale/speculative-reads.md.
    pub(super) fn speculates(&self) -> bool {
        let round = *self.mean_round.lock();
        // A round within one machine is slow only for want of cores, and the notice would then cost edits a quarter for little.
        self.crosses_network.load(Relaxed)
            && ROUNDS_WORTH_HIDING.contains(&round)
            && self.waves.reads_per_second() >= self.host.limit(MIN_READS_PER_SECOND) as f64
    }

    /// The least time from the start of one round to that of the next.
    pub(super) fn gap_between_rounds(&self) -> Duration {
        if self.speculates() { HIDDEN_GAP.min(2 * *self.mean_round.lock()) } else { self.waves.gap() }
    }

    /// How much notice to ask the members for.
    pub(super) fn wanted_notice(&self) -> Duration {
        let round = self.gap_between_rounds().max(*self.mean_round.lock());
        if self.speculates() { (round * ROUNDS_OF_NOTICE).min(MAX_NOTICE) } else { Duration::ZERO }
    }

    /// An epoch to start reading at. Nothing that is found there may be shown before [`validate`](Self::validate) allows it.
    pub fn guess(&self) -> Option<View> {
        let latest = self.latest.borrow();
        latest.guess.as_ref().filter(|guess| self.host.now() < guess.asked + MAX_GUESS_AGE).cloned()
    }

    /// Runs a read at a guess, and holds its value back until that has proved right. If it proves wrong, drops the read at once.
    pub async fn validate<T>(&self, arrival: Arrival, guess: Epoch, read: impl Future<Output = T>) -> Option<T> {
        let value = self.hold_back(arrival, guess, read).await;
        if value.is_some() { &self.right_guesses } else { &self.wrong_guesses }.fetch_add(1, Relaxed);
        value
    }

    pub fn guesses(&self) -> Guesses {
        Guesses { right: self.right_guesses.load(Relaxed), wrong: self.wrong_guesses.load(Relaxed) }
    }

    async fn hold_back<T>(&self, arrival: Arrival, guess: Epoch, read: impl Future<Output = T>) -> Option<T> {
        let (mut read, mut is_fresh) = (pin!(read), None);
        // A round that finds nothing new does not wake the reads that are under way.
        let mut upsets = self.upsets.subscribe();
        let value = loop {
            is_fresh = is_fresh.or_else(|| self.latest.borrow().is_fresh(arrival, guess));
            if is_fresh == Some(false) {
                return None;
            }
            tokio::select! {
                biased;
                value = &mut read => break value,
                _ = upsets.changed(), if is_fresh.is_none() => {}
            }
        };
        if is_fresh.is_none() {
            let mut changes = self.latest.subscribe();
            let latest = changes.wait_for(|latest| latest.is_fresh(arrival, guess).is_some()).await.ok()?;
            latest.is_fresh(arrival, guess).filter(|&is_fresh| is_fresh)?;
        }
        timeout(MAX_CONFIRMATION_WAIT, self.run_rounds_until(guess)).await.ok().map(|()| value)
    }

    async fn run_rounds_until(&self, epoch: Epoch) {
        let mut changes = self.latest.subscribe();
        while changes.borrow_and_update().view.as_ref().is_none_or(|view| view.epoch < epoch) {
            self.wanted.notify_one();
            let _ = changes.changed().await;
        }
    }
}
