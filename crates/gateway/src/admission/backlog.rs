//! Tells an overload from a stall or a burst, by how the requests of one kind pile up.
//!
//! By Little's law, the requests in hand divided by the rate at which they finish is how long each takes. So the
//! *limit* is what finishes within a target time. Every stall exceeds it, and that is no reason to refuse anything.
//! A backlog is an overload only if it stays above the limit for a second in which work was getting done, and is not
//! draining, or sooner if it [may surge](Backlog::may_surge) and does. One of reads that stays [`MILD`] has five seconds.
//! From then on, whatever would exceed the limit is refused, until a second passes without that.
//!
//! A read's refusal counts for that only while the backlog is at least half full on average. Clients leave a gateway that refuses them, and
//! all go to the next. Their bursts would otherwise keep every gateway refusing for ever, though each is idle most of the time.
//! The limit for writes is half a second's worth, which has room for such bursts.
//!
//! Writes may take longer than that for reasons in which their number has no part, as on a gateway that has lost half of its cores. Then
//! each refusal lowers the rate, and so the limit, until nearly all are refused. So refusing must be [seen to help](Patience).

use crate::tuning::backlog::{
    DRAINING, GAIN_BY_PATIENCE, MAX_WORK, MILD, MIN_LIMIT, PATIENCE, PERIOD, RATE_MEMORY, RECOVERY, RUN, RUNS_IF_MILD,
    SHORT_RUN, SURGING, TRIAL_OF_PATIENCE,
};
use std::time::Duration;

/// But hundreds of gateways with that many each are seconds of work. So they share this many, down to a few each.
const MIN_LIMIT_OF_A_CLUSTER: usize = 1024;
const MIN_SHARE: usize = 8;

pub(crate) struct Backlog {
    target: Duration,
    may_surge: bool,
    min_limit: usize,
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

/// Whether writes may take several times their target. That is tried once their rate has halved during an overload, and is kept if
/// the rate then rises. If they were waiting for each other, it does not.
#[derive(Clone, Copy)]
enum Patience {
    Needless,
    /// With the rate that is not to halve.
    Untried(f64),
    Trying {
        rate: f64,
        until: Duration,
    },
    Proven,
}

struct Period {
    began: Duration,
    finished: u32,
    min_in_hand: usize,
}

impl Backlog {
    pub fn new(target: Duration, now: Duration) -> Backlog {
        Backlog {
            target,
            may_surge: false,
            min_limit: MIN_LIMIT,
            in_hand: 0,
            mean_in_hand: (0.0, now),
            finished_per_second: 0.0,
            latest_rate: 0.0,
            period: Period { began: now, finished: 0, min_in_hand: 0 },
            standing: 0,
            last_look: 0,
            first_look: 0,
            shedding_until: Duration::ZERO,
            patience: Patience::Needless,
        }
    }

    /// For writes, which finish an epoch at a time and so are slow to give proof. Reads grow like that while writes
    /// catch up after a stall.
    pub fn may_surge(self) -> Backlog {
        Backlog { may_surge: true, ..self }
    }

    /// Takes note of how many gateways the cluster has.
    pub fn share_among(&mut self, gateways: usize) {
        self.min_limit = (MIN_LIMIT_OF_A_CLUSTER / gateways.max(1)).clamp(MIN_SHARE, MIN_LIMIT);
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

    /// Whether a request that arrives now is one too many.
    pub fn refuses(&mut self, now: Duration) -> bool {
        self.average(now);
        let refuses = self.is_shedding(now) && self.in_hand >= self.limit();
        if refuses && (self.may_surge || 2.0 * self.mean_in_hand.0 >= self.limit() as f64) {
            self.shedding_until = now + RECOVERY;
        }
        refuses
    }

    fn average(&mut self, now: Duration) {
        let (mean, until) = &mut self.mean_in_hand;
        let elapsed = now.saturating_sub(std::mem::replace(until, now));
        *mean += elapsed.div_duration_f64(RATE_MEMORY).min(1.0) * (self.in_hand as f64 - *mean);
    }

    pub fn enter(&mut self) {
        self.in_hand += 1;
    }

    /// A request is no longer in hand, though it was not finished.
    pub fn leave(&mut self) {
        self.in_hand -= 1;
        self.period.min_in_hand = self.period.min_in_hand.min(self.in_hand);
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
            let next = Period { began: now, finished: 0, min_in_hand: self.in_hand };
            let ended = std::mem::replace(&mut self.period, next);
            self.judge(&ended, now);
        }
    }

    fn judge(&mut self, period: &Period, now: Duration) {
        let length = now - period.began;
        let weight = length.div_duration_f64(RATE_MEMORY).min(1.0);
        self.latest_rate = f64::from(period.finished) / length.as_secs_f64();
        self.finished_per_second += weight * (self.latest_rate - self.finished_per_second);

        self.standing = if period.min_in_hand > self.limit() { self.standing + 1 } else { 0 };
        if self.standing == 1 {
            self.first_look = period.min_in_hand;
        } else if self.standing >= SHORT_RUN && self.is_surging(period.min_in_hand) {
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
        if self.may_surge {
            self.revise_patience(period, now);
        }
    }

    fn revise_patience(&mut self, period: &Period, now: Duration) {
        let (rate, is_shedding) = (self.finished_per_second, self.is_shedding(now));
        self.patience = match self.patience {
            Patience::Trying { until, .. } if now < until => self.patience,
            Patience::Trying { rate: before, .. } if rate > GAIN_BY_PATIENCE * before => Patience::Proven,
            Patience::Trying { .. } => Patience::Untried(rate),
            _ if !is_shedding && period.min_in_hand <= self.limit_for(self.target) => Patience::Needless,
            Patience::Needless if is_shedding => Patience::Untried(rate),
            Patience::Untried(before) if rate < before / 2.0 => {
                Patience::Trying { rate, until: now + TRIAL_OF_PATIENCE }
            }
            other => other,
        };
    }

    fn is_surging(&self, in_hand: usize) -> bool {
        let max_in_hand = self.finishing_rate() * MAX_WORK.as_secs_f64();
        self.may_surge && in_hand as f64 > max_in_hand.max(SURGING * self.first_look as f64)
    }

    fn limit(&self) -> usize {
        let is_patient = matches!(self.patience, Patience::Trying { .. } | Patience::Proven);
        self.limit_for(if is_patient { PATIENCE * self.target } else { self.target })
    }

    fn limit_for(&self, target: Duration) -> usize {
        self.min_limit.max((self.finished_per_second * target.as_secs_f64()) as usize)
    }
}

/// Sends 200 writes a second to one of 36 gateways for a minute. `due` is given the millisecond at which a write comes and that at
/// which the last one is finished, and gives its own. The result is how many of the last 30 s are refused, and their longest time.
#[cfg(test)]
fn minute_of_writes(due: fn(u32, u32) -> u32) -> (u32, u32) {
    let milli = Duration::from_millis(1);
    let mut backlog = Backlog::new(500 * milli, Duration::ZERO).may_surge();
    backlog.share_among(36);
    let (mut in_hand, mut refused, mut longest) = (std::collections::VecDeque::new(), 0, 0);
    for time in (0..60_000).step_by(5) {
        while in_hand.pop_front_if(|due| *due <= time).is_some() {
            backlog.finish(time * milli);
        }
        if time == 30_000 {
            (refused, longest) = (0, 0);
        }
        if backlog.refuses(time * milli) {
            refused += 1;
            continue;
        }
        backlog.enter();
        let due = due(time, in_hand.back().copied().unwrap_or(0));
        in_hand.push_back(due);
        longest = longest.max(due - time);
    }
    (refused, longest)
}

#[test]
fn writes_that_are_slow_however_few_they_are_do_not_stay_refused() {
    assert_eq!(minute_of_writes(|time, _| time + if time < 5000 { 200 } else { 600 }), (0, 600));
    assert_eq!(minute_of_writes(|time, _| time + if time < 5000 { 200 } else { 1200 }), (0, 1200));
}

#[test]
fn writes_that_wait_for_each_other_are_kept_to_their_target_though_their_rate_falls() {
    let (refused, longest) = minute_of_writes(|time, last| time.max(last) + if time < 10_000 { 6 } else { 15 });
    assert!((3900..4100).contains(&refused) && longest < 600, "{refused} were refused, and one took {longest} ms");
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
