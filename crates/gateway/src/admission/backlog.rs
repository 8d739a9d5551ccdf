//! The requests of one kind that a gateway has in hand: how many may be under way, and when there are too many.
//!
//! By Little's law, the requests in hand divided by the rate at which they finish is how long each takes. So the *limit* is what finishes
//! within a target time, and at least the gateway's [share](super::share). About so many have a *turn*, and the rest wait in *line*, where they
//! cost the cluster nothing and can still be refused cleanly. Only what is answered in time counts as finished.
//!
//! Every stall or burst exceeds the limit, which costs time and no request. A backlog is an overload only once it has stood above the limit
//! while work was getting done, and is not draining. The longer it is, the sooner that is certain. From then on, whatever would exceed the limit is refused,
//! as is what has waited in line for long, until a second passes without that. A share of less than one request is proof enough by itself.
//!
//! A read's refusal counts for that only while the backlog is nearly full on average. Clients leave a gateway that refuses them, and
//! all go to the next. Their bursts would otherwise keep every gateway refusing for ever, though each is idle most of the time.

use crate::admission::{Work, pressure::Look, share::Share};
use crate::tuning::backlog::{
    BURST_DIVISOR, DRAINING, FEW, HICCUP, LONGEST_PERIOD, MAX_QUEUEING, MAX_WORK, MILD, NEARLY_FULL, PERIOD,
    RATE_MEMORY, RECOVERY, RUN, RUNS_IF_MILD, SHORT_RUN, SURGING, TURN_OF_A_READ, TURNS_FOR_A_SHARE,
};
use crate::tuning::share::MOST;
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::oneshot;

/// What the state of the cluster allows a backlog.
#[derive(Clone, Copy)]
pub(super) struct Room {
    /// How long each request may take in an overload.
    pub target: Duration,
    /// How much of its share it may use.
    pub part: f64,
    /// From zero to one, as the cluster has room for a burst.
    pub ease: f64,
    pub is_starved: bool,
}

/// When a request got in line, and a number that breaks ties.
pub(super) type Place = (Duration, u64);

pub(super) struct Backlog {
    work: Work,
    room: Room,
    pub share: Share,
    /// As many as memory allows.
    most_turns: usize,
    in_hand: usize,
    running: usize,
    /// One that is refused loses its sender.
    line: BTreeMap<Place, oneshot::Sender<()>>,
    arrivals: u64,
    /// Over time, up to when it was last worked out.
    mean_in_hand: (f64, Duration),
    finished_per_second: f64,
    /// The same in the last period alone.
    latest_rate: f64,
    period: Period,
    standing: Option<Standing>,
    shedding_until: Duration,
}

struct Period {
    began: Duration,
    finished: u32,
    min_in_hand: usize,
}

/// Periods in a row throughout which the limit has been exceeded.
struct Standing {
    length: Duration,
    /// The fewest in hand during the first period, and during the last of the last run.
    first_look: usize,
    last_look: usize,
    runs: u32,
}

impl Backlog {
    pub fn new(work: Work, room: Room, most_turns: usize, now: Duration) -> Backlog {
        Backlog {
            work,
            room,
            share: Share::among(work, 1),
            most_turns,
            in_hand: 0,
            running: 0,
            line: BTreeMap::new(),
            arrivals: 0,
            mean_in_hand: (0.0, now),
            finished_per_second: 0.0,
            latest_rate: 0.0,
            period: Period { began: now, finished: 0, min_in_hand: 0 },
            standing: None,
            shedding_until: Duration::ZERO,
        }
    }

    pub fn allow(&mut self, room: Room) {
        self.room = room;
        self.call_next();
    }

    pub fn steer(&mut self, look: &Look, now: Duration) {
        self.average(now);
        self.share.steer(look, self.mean_in_hand.0.max(self.in_hand as f64 / 2.0) / self.room.part);
        self.refuse_the_oldest(now);
    }

    pub fn in_hand(&self) -> usize {
        self.in_hand
    }

    /// Those of them that have their turn.
    pub fn running(&self) -> usize {
        self.running
    }

    /// Whether no more than its share are in hand.
    pub fn has_few(&self) -> bool {
        self.in_hand as f64 <= self.floor()
    }

    pub fn is_shedding(&self, now: Duration) -> bool {
        now < self.shedding_until || self.is_choked()
    }

    /// Whether the cluster cannot bear even one request from each gateway.
    fn is_choked(&self) -> bool {
        self.share.requests() < 1.0
    }

    /// Whether the backlog is above its limit. It takes a while of that before anything is refused.
    pub fn is_standing(&self) -> bool {
        self.standing.is_some()
    }

    /// Whether it is at least half full, though perhaps for too short a time to count as standing.
    pub fn is_long(&self) -> bool {
        2 * self.in_hand > self.limit().max(FEW)
    }

    /// Whether a request that arrives now is one too many.
    pub fn refuses(&mut self, now: Duration) -> bool {
        self.average(now);
        if !self.is_shedding(now) {
            return false;
        }
        let (limit, mean) = (self.exact_limit(), self.mean_in_hand.0);
        // A fraction of a request is kept on average.
        let refuses = self.in_hand >= limit.ceil() as usize || self.in_hand >= limit as usize && mean > limit;
        let is_full = mean >= limit * if self.limit() < FEW { 0.5 } else { NEARLY_FULL };
        let goes_on = refuses && (self.work == Work::Write || is_full) || is_full && self.room.is_starved;
        if goes_on && now < self.shedding_until {
            self.shedding_until = now + RECOVERY;
        }
        refuses
    }

    fn average(&mut self, now: Duration) {
        let (mean, until) = &mut self.mean_in_hand;
        let elapsed = now.saturating_sub(std::mem::replace(until, now));
        *mean += elapsed.div_duration_f64(RATE_MEMORY).min(1.0) * (self.in_hand as f64 - *mean);
    }

    pub fn enter(&mut self, now: Duration) {
        self.average(now);
        self.in_hand += 1;
    }

    /// Gives a request its turn, or else a place in line at which it is called.
    pub fn take_turn(&mut self, now: Duration) -> Option<(Place, oneshot::Receiver<()>)> {
        if self.line.is_empty() && self.running < self.turns() {
            self.running += 1;
            return None;
        }
        let (call, called) = oneshot::channel();
        self.arrivals += 1;
        self.line.insert((now, self.arrivals), call);
        self.refuse_the_oldest(now);
        Some(((now, self.arrivals), called))
    }

    pub fn leave_line(&mut self, place: Place) {
        self.line.remove(&place);
    }

    pub fn end_turn(&mut self) {
        self.running -= 1;
        self.call_next();
    }

    fn call_next(&mut self) {
        while self.running < self.turns()
            && let Some((_, call)) = self.line.pop_first()
        {
            self.running += usize::from(call.send(()).is_ok());
        }
    }

    /// A request is no longer in hand, though it was not finished.
    pub fn leave(&mut self, now: Duration) {
        self.average(now);
        self.in_hand -= 1;
        self.period.min_in_hand = self.period.min_in_hand.min(self.in_hand);
    }

    pub fn finish(&mut self, now: Duration) {
        self.leave(now);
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
        self.refuse_the_oldest(now);
    }

    fn refuse_the_oldest(&mut self, now: Duration) {
        let max_wait = if self.is_choked() { Duration::ZERO } else { MAX_QUEUEING };
        while self.is_shedding(now)
            && let Some(first) = self.line.first_entry().filter(|first| now >= first.key().0 + max_wait)
        {
            first.remove();
        }
    }

    fn judge(&mut self, period: &Period, now: Duration) {
        let length = now - period.began;
        // So a stall neither proves an overload, nor leaves too few turns for catching up.
        let counted = length.min(if self.room.is_starved || self.is_standing() { RUN } else { LONGEST_PERIOD });
        self.latest_rate = f64::from(period.finished) / length.as_secs_f64();
        self.finished_per_second +=
            counted.div_duration_f64(RATE_MEMORY) * (self.latest_rate - self.finished_per_second);
        self.call_next();

        let (in_hand, limit) = (period.min_in_hand, self.limit());
        let worth = |time: Duration| in_hand as f64 > self.finishing_rate() * time.as_secs_f64();
        let has_waited = |time| self.line.first_key_value().is_some_and(|(&(since, _), _)| now > since + time);
        let is_deep = self.work == Work::Write || in_hand >= MILD * limit && (worth(HICCUP) || has_waited(HICCUP));
        let may_surge = worth(MAX_WORK) && (self.work == Work::Write || self.room.is_starved);
        if in_hand <= limit {
            self.standing = None;
            return;
        }
        let first = Standing { length: Duration::ZERO, first_look: in_hand, last_look: in_hand, runs: 0 };
        let standing = self.standing.get_or_insert(first);
        standing.length += counted;
        let mut is_overload =
            may_surge && standing.length >= SHORT_RUN && in_hand as f64 > SURGING * standing.first_look as f64;
        if standing.length >= RUN * (standing.runs + 1) {
            standing.runs += 1;
            let is_draining = in_hand as f64 <= DRAINING * std::mem::replace(&mut standing.last_look, in_hand) as f64;
            let is_urgent = is_deep || self.room.is_starved;
            is_overload |= !is_draining && standing.runs >= if is_urgent { 2 } else { RUNS_IF_MILD };
        }
        if is_overload {
            self.shedding_until = now + RECOVERY;
        }
    }

    /// Requests a second. It rises at once, and falls slowly.
    fn finishing_rate(&self) -> f64 {
        self.finished_per_second.max(self.latest_rate)
    }

    fn turns(&self) -> usize {
        let in_time = |time| self.worth_of(time, self.finishing_rate());
        let turns = match self.work {
            Work::Read => {
                let as_a_rule =
                    (TURNS_FOR_A_SHARE * self.floor()).max(in_time(TURN_OF_A_READ).min(self.most_turns as f64));
                // Reads that meet their target are not held up by a share that has fallen.
                as_a_rule.max(in_time(self.room.target).min(TURNS_FOR_A_SHARE * MOST))
            }
            Work::Write => {
                let burst = self.room.ease * self.floor().powi(2) / BURST_DIVISOR;
                in_time(self.room.target).max(self.floor()).max(burst)
            }
        };
        (turns.round() as usize).max(1)
    }

    fn limit(&self) -> usize {
        self.exact_limit().ceil() as usize
    }

    fn exact_limit(&self) -> f64 {
        self.floor().max(self.worth_of(self.room.target, self.finished_per_second))
    }

    fn floor(&self) -> f64 {
        self.room.part * self.share.requests()
    }

    /// How many finish in some time. A gateway that is choked keeps only a part of those.
    fn worth_of(&self, time: Duration, rate: f64) -> f64 {
        rate * time.as_secs_f64() * self.share.requests().min(1.0)
    }
}
