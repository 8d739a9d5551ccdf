//! Tells an overload from a stall or a burst, by how the requests of one kind pile up.
//!
//! By Little's law, the requests in hand divided by the rate at which they finish is how long each takes. So the
//! *limit* is what finishes within a target time. Every stall exceeds it, and that is no reason to refuse anything.
//! A backlog is an overload only if it stays above the limit for a second in which work was getting done, and is not
//! draining, or sooner if it [may surge](Backlog::may_surge) and does, or if the watermark is late. One of reads that stays [`MILD`] has five seconds.
//! Only what is answered in time counts as finished, but a write that is not still shows [that work gets done](Backlog::lapse). No limit is below the gateway's [`Share`].
//! From then on, whatever would exceed the limit is refused, as is a write that would not finish within its own timeout, until a second passes without that.
//!
//! A read's refusal counts for that only while the backlog is at least half full on average. Clients leave a gateway that refuses them, and
//! all go to the next. Their bursts would otherwise keep every gateway refusing for ever, though each is idle most of the time.
//! The limit for writes is half a second's worth, which has room for such bursts. It is raised where refusing them [does not help](super::patience).

use crate::admission::patience::{Patience, Span, Standing};
use crate::admission::share::Share;
use crate::tuning::backlog::{
    DRAINING, LEAST_PART_OF_THE_LIMIT, MAX_WORK, MILD, PART_OF_A_TIMEOUT, PERIOD, RATE_MEMORY, RECOVERY, RUN,
    RUNS_IF_MILD, SHORT_RUN, SURGING,
};
use crate::tuning::share::{LEAST_READS, LEAST_WRITES};
use epochal_model::Epoch;
use std::time::Duration;

/// Half of so many is no queue, however low the limit has fallen.
const FEW: usize = 8;

pub(crate) struct Backlog {
    target: Duration,
    may_surge: bool,
    share: Share,
    is_watermark_late: bool,
    /// The newest that a write which ran out of time has taken for progress.
    last_epoch: Epoch,
    in_hand: usize,
    /// Over time, up to when it was last worked out.
    mean_in_hand: (f64, Duration),
    finished_per_second: f64,
    /// The same in the last period alone.
    latest_rate: f64,
    period: Period,
    /// For how many periods in a row the limit has been exceeded throughout.
    standing: u32,
    /// The fewest in hand during the last period of the last run.
    last_look: usize,
    /// Likewise during the first period above the limit.
    first_look: usize,
    shedding_until: Duration,
    patience: Patience,
}

struct Period {
    began: Duration,
    finished: u32,
    min_in_hand: usize,
    /// As in a [`Span`].
    waited: Duration,
    entered: u32,
}

impl Backlog {
    pub fn new(target: Duration, now: Duration) -> Backlog {
        Backlog {
            target,
            may_surge: false,
            share: Share::new(LEAST_READS, now),
            is_watermark_late: false,
            last_epoch: Epoch(0),
            in_hand: 0,
            mean_in_hand: (0.0, now),
            finished_per_second: 0.0,
            latest_rate: 0.0,
            period: Period { began: now, finished: 0, min_in_hand: 0, waited: Duration::ZERO, entered: 0 },
            standing: 0,
            last_look: 0,
            first_look: 0,
            shedding_until: Duration::ZERO,
            patience: Patience::default(),
        }
    }

    /// For writes, which finish an epoch at a time and so are slow to give proof. Reads grow like that while writes
    /// catch up after a stall.
    pub fn may_surge(self) -> Backlog {
        Backlog { may_surge: true, share: Share::new(LEAST_WRITES, self.period.began), ..self }
    }

    /// Takes note of how many gateways the cluster has.
    pub fn share_among(&mut self, gateways: usize) {
        self.share.divide_among(gateways);
    }

    /// Takes note of whether the watermark is late.
    pub fn steer(&mut self, is_late: bool, now: Duration) {
        self.is_watermark_late = is_late;
        self.share.steer(is_late && self.is_shedding(now), now);
    }

    pub fn in_hand(&self) -> usize {
        self.in_hand
    }

    /// Requests a second. It rises at once, and falls slowly.
    pub fn finishing_rate(&self) -> f64 {
        self.finished_per_second.max(self.latest_rate)
    }

    pub fn is_shedding(&self, now: Duration) -> bool {
        now < self.shedding_until
    }

    /// Whether the backlog is above its limit. It takes a second or more of that before anything is refused.
    pub fn is_standing(&self) -> bool {
        self.standing > 0
    }

    /// Whether it is at least half full, though perhaps for too short a time to count as standing.
    pub fn is_long(&self) -> bool {
        2 * self.in_hand > self.limit().max(FEW)
    }

    /// Whether a request that arrives now is one too many.
    pub fn refuses(&mut self, now: Duration) -> bool {
        self.refuses_within(Duration::MAX, now)
    }

    /// The same for one that has only so much time.
    pub fn refuses_within(&mut self, time: Duration, now: Duration) -> bool {
        self.average(now);
        if !self.is_shedding(now) {
            return false;
        }
        let room = self.patience.room(self.target);
        let part = (PART_OF_A_TIMEOUT * time.div_duration_f64(room)).clamp(LEAST_PART_OF_THE_LIMIT, 1.0);
        let (limit, mean) = (part * self.exact_limit_for(room), self.mean_in_hand.0);
        // A limit below one is kept on average.
        let refuses = if limit < 1.0 { self.in_hand > 0 || mean > limit } else { self.in_hand >= limit as usize };
        let is_half_full = 2.0 * mean >= limit;
        if refuses && (self.may_surge || is_half_full) || is_half_full && self.is_watermark_late {
            self.shedding_until = now + RECOVERY;
        }
        refuses
    }

    fn average(&mut self, now: Duration) {
        let (mean, until) = &mut self.mean_in_hand;
        let elapsed = now.saturating_sub(std::mem::replace(until, now));
        *mean += elapsed.div_duration_f64(RATE_MEMORY).min(1.0) * (self.in_hand as f64 - *mean);
        self.period.waited += elapsed * self.in_hand as u32;
    }

    pub fn enter(&mut self) {
        self.in_hand += 1;
        self.period.entered += 1;
    }

    /// A request is no longer in hand, though it was not finished.
    pub fn leave(&mut self) {
        self.in_hand -= 1;
        self.period.min_in_hand = self.period.min_in_hand.min(self.in_hand);
    }

    /// A write has run out of time. If there are new epochs all the same, that was no stall, and it has waited for others.
    pub fn lapse(&mut self, epoch: Epoch, now: Duration) {
        self.average(now);
        self.leave();
        if epoch > self.last_epoch && now >= self.period.began + PERIOD {
            self.last_epoch = epoch;
            self.see_progress(now);
        }
    }

    pub fn finish(&mut self, now: Duration) {
        self.average(now);
        self.leave();
        self.period.finished += 1;
        self.see_progress(now);
    }

    /// Some work has got done, so the cluster is not stalled.
    pub fn see_progress(&mut self, now: Duration) {
        if now >= self.period.began + PERIOD {
            let next =
                Period { began: now, finished: 0, min_in_hand: self.in_hand, waited: Duration::ZERO, entered: 0 };
            let ended = std::mem::replace(&mut self.period, next);
            self.judge(&ended, now);
        }
    }

    fn judge(&mut self, period: &Period, now: Duration) {
        let length = now - period.began;
        if self.may_surge {
            let span =
                Span { length, waited: period.waited, passed: f64::from(period.entered + period.finished) / 2.0 };
            self.patience.observe(span, self.standing_in(period, now), self.target, now);
        }
        let weight = length.div_duration_f64(RATE_MEMORY).min(1.0);
        self.latest_rate = f64::from(period.finished) / length.as_secs_f64();
        self.finished_per_second += weight * (self.latest_rate - self.finished_per_second);

        self.standing = if period.min_in_hand > self.limit() { self.standing + 1 } else { 0 };
        if self.standing == 1 {
            self.first_look = period.min_in_hand;
        } else if self.standing >= SHORT_RUN
            && (self.is_surging(period.min_in_hand) || self.is_starving(period.min_in_hand))
        {
            self.shedding_until = now + RECOVERY;
        }
        if self.standing > 0 && self.standing.is_multiple_of(RUN) {
            let is_mild = !self.may_surge && period.min_in_hand < MILD * self.limit();
            let runs = if is_mild { RUNS_IF_MILD } else { 2 };
            if self.standing >= runs * RUN && period.min_in_hand as f64 > DRAINING * self.last_look as f64 {
                self.shedding_until = now + RECOVERY;
            }
            self.last_look = period.min_in_hand;
        }
    }

    fn standing_in(&self, period: &Period, now: Duration) -> Standing {
        if self.is_shedding(now) && period.min_in_hand <= self.limit() {
            if self.is_at_the_least() { Standing::HeldToTheLeast } else { Standing::Held }
        } else if self.is_shedding(now) || self.in_hand > self.limit_for(self.target) {
            Standing::Slow
        } else {
            Standing::Quick
        }
    }

    fn is_surging(&self, in_hand: usize) -> bool {
        let max_in_hand = self.finishing_rate() * MAX_WORK.as_secs_f64();
        self.may_surge && in_hand as f64 > max_in_hand.max(SURGING * self.first_look as f64)
    }

    /// Whether hardly anything finishes, epochs included. Periods are then long, and a run of them would be too.
    fn is_starving(&self, in_hand: usize) -> bool {
        self.is_watermark_late && self.is_at_the_least() && in_hand as f64 > DRAINING * self.first_look as f64
    }

    fn is_at_the_least(&self) -> bool {
        self.limit() <= self.limit_for(Duration::ZERO)
    }

    fn limit(&self) -> usize {
        self.limit_for(self.patience.room(self.target))
    }

    fn limit_for(&self, time: Duration) -> usize {
        (self.exact_limit_for(time) as usize).max(1)
    }

    fn exact_limit_for(&self, time: Duration) -> f64 {
        self.share.requests().max(self.finished_per_second * time.as_secs_f64())
    }
}

#[test]
fn bursts_at_a_gateway_that_is_mostly_idle_do_not_prolong_an_overload() {
    let (mut backlog, milli) = (Backlog::new(Duration::from_millis(75), Duration::ZERO), Duration::from_millis(1));
    // It can finish two requests in each millisecond. Gives how many are refused.
    let mut run = |millis: std::ops::Range<u32>, arrivals: fn(u32) -> u32| {
        let mut refused = 0;
        for time in millis {
            for _ in 0..arrivals(time) {
                if backlog.refuses(time * milli) { refused += 1 } else { backlog.enter() }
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
