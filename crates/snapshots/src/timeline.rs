//! Which times of day a log can be trusted with.
//!
//! A log's times are by most of the members' clocks, so one wrong clock changes nothing. But all of them may be set at once,
//! and a single node has only one. The backup notices that *step* against its monotonic clock, and records it in the next
//! segment. The steps cut a log into *eras*. A time is restored only if just one era has it, and that era's clock agrees
//! with the clock of the last.

use crate::format::*;
use epochal_model::Epoch;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Times are known to within so many milliseconds.
pub const TOLERANCE: Time = 2000;
/// A segment was held up if it came so many milliseconds after the last, which is longer than an idle log waits.
pub const LONGEST_USUAL_SEGMENT: Time = 7000;
/// Segments that were dated by one clock are trusted only if all have been read, which is done for so many.
pub const MAX_BY_ONE_CLOCK: usize = 8000;
/// The rates of two clocks differ by one part in so many at most.
const DRIFT: Time = 50;

/// The times that lie strictly between two.
pub type Interval = (Time, Time);

/// The time of day, beside a monotonic clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    pub time: Time,
    /// Stands for the process whose monotonic clock it is.
    pub reader: u64,
    pub monotonic: Time,
    /// For how long the members were being asked.
    pub took: Time,
}

impl Reading {
    /// By how much the clock has been set since an earlier reading, or since it showed the time `reached`. After a
    /// takeover, a clock that was set forward cannot be told from an outage.
    pub fn step_since(&self, earlier: Option<Reading>, reached: Time) -> Option<Time> {
        let (step, doubt) = match earlier.filter(|earlier| earlier.reader == self.reader) {
            Some(earlier) => {
                let passed = self.monotonic - earlier.monotonic;
                (self.time - earlier.time - passed, earlier.took + passed / DRIFT)
            }
            None => ((self.time - reached).min(0), 0),
        };
        (step.abs() > TOLERANCE + self.took + doubt).then_some(step)
    }
}

/// A stretch of a log in which the clock was not set. Its segments' times never go back.
pub struct Era {
    /// Of its segments.
    pub places: Range<usize>,
    pub from: (Epoch, Time),
    pub to: (Epoch, Time),
    /// The sum of all later steps.
    pub set_since: Time,
}

impl Era {
    /// Those of a part of a log, from its oldest snapshot on. The samples have both neighbours of each step.
    pub fn all(base: &Head, samples: &[(usize, Segment)]) -> Vec<Era> {
        let (mut all, offset) = (Vec::<Era>::new(), samples[0].0);
        for part in samples.chunk_by(|_, (_, next)| next.step.is_none()) {
            let ((start, first), (end, last)) = (&part[0], &part[part.len() - 1]);
            all.iter_mut().for_each(|earlier| earlier.set_since += first.step.unwrap_or(0));
            let Some((_, reaching)) = part.iter().find(|(_, it)| it.epoch >= base.epoch) else { continue };
            let from = match first.step {
                Some(_) if first.epoch >= base.epoch => (first.epoch, first.time),
                Some(_) => (base.epoch, start_of(base, reaching).max(first.time)),
                None => (base.epoch, start_of(base, reaching)),
            };
            let to = (last.epoch, last.time.max(from.1));
            all.push(Era { places: start - offset..end - offset + 1, from, to, set_since: 0 });
        }
        all
    }

    pub fn contains(&self, time: Time) -> bool {
        (self.from.1..=self.to.1).contains(&time)
    }

    pub fn is_trusted(&self) -> bool {
        self.set_since.abs() <= TOLERANCE
    }
}

/// A snapshot's time, unless a segment that has its epoch shows that to be in the future.
pub fn start_of(base: &Head, reaching: &Segment) -> Time {
    if base.started > reaching.time + LONGEST_USUAL_SEGMENT { reaching.time } else { base.started }
}

/// The times that steps have made doubtful, or have skipped.
pub fn stepped_times(eras: &[Era]) -> Vec<Interval> {
    let (trusted, others): (Vec<_>, Vec<_>) = eras.iter().partition(|it| it.is_trusted());
    let skipped = trusted.windows(2).map(|pair| (pair[0].to.1, pair[1].from.1));
    let before = trusted.first().map(|first| (eras[0].from.1 - 1, first.from.1)).filter(|_| !eras[0].is_trusted());
    others.iter().map(|it| (it.from.1 - 1, it.to.1 + 1)).chain(skipped).chain(before).collect()
}

/// The times that are doubtful in the segments that were dated by one gateway's clock, as all were before cluster version 10.
///
/// A step forward has left a gap between two times, as an outage does. After a step back, the segments of 0.9 kept their time
/// until the clock had caught up with it, but an idle log wrote none meanwhile. So a trace is taken to be undone by the next
/// of the other kind, and all between the two is doubtful. So is all after a gap that is left, and all before a standstill.
pub fn times_of_one_clock(base: &Head, samples: &[(usize, Segment)]) -> Vec<Interval> {
    let (own, later) = samples.split_at(samples.iter().take_while(|(_, it)| it.is_by_one_clock()).count());
    let Some(((first_place, first), (last_place, last))) = own.first().zip(own.last()) else { return Vec::new() };
    let start = base.started.min(first.time) - 1;
    let end = later.first().map(|(_, next)| next.time).into_iter().fold(last.time + 1, Time::max);
    if last_place - first_place >= MAX_BY_ONE_CLOCK {
        return vec![(start, end)];
    }
    let mut doubtful = Vec::new();
    if let Some((_, first)) = samples.iter().find(|(_, it)| (it.after.next()..=it.epoch).contains(&base.epoch))
        && (first.log_time.is_none() || base.log_time.is_none())
        && first.time - base.started > LONGEST_USUAL_SEGMENT
    {
        doubtful.push((base.started - 1, first.time));
    }
    // The traces that have not been undone, of which only one list has any.
    let (mut gaps, mut standstills) = (Vec::new(), Vec::new());
    let mut stood_still = false;
    for ((place, one), (next, other)) in samples.iter().zip(samples.iter().skip(1)).take(own.len()) {
        let stands_still = other.log_time.is_none() && other.time == one.time;
        let is_going_on = std::mem::replace(&mut stood_still, stands_still);
        if place + 1 < *next {
            continue;
        }
        let first_timed = other.interior.as_ref().and_then(|it| it.times.first()).map(|it| it.1);
        if is_going_on || stands_still {
            let from = first_timed.filter(|_| stands_still).into_iter().fold(one.time - 1, Time::min);
            doubtful.push((from, other.time + Time::from(stands_still)));
        }
        // A later build records its steps, but another gateway may take over with a clock that is ahead. That shows as a step
        // once the members' clocks are asked.
        let is_checked = other.log_time.is_some() && (other.step.is_some() || !later.is_empty());
        let logged = one.log_time.zip(other.log_time).map_or(0, |(one, other)| other.0 as Time - one.0 as Time);
        if stands_still && !is_going_on {
            match gaps.pop() {
                Some(gap) => doubtful.push((gap, one.time)),
                None => standstills.push(one.time),
            }
        } else if other.time - one.time - logged > LONGEST_USUAL_SEGMENT && first_timed.is_none() && !is_checked {
            match standstills.pop() {
                Some(standstill) => doubtful.push((standstill, other.time)),
                None => gaps.push(one.time),
            }
        }
    }
    // The eras say what became of the clock once its steps were recorded.
    let checked = own.iter().find(|(_, it)| it.log_time.is_some() && !later.is_empty()).map(|(_, it)| it.time);
    doubtful.extend(gaps.into_iter().map(|gap| (gap, checked.filter(|&checked| gap < checked).unwrap_or(end))));
    doubtful.extend(standstills.into_iter().map(|standstill| (start, standstill)));
    doubtful
}

impl Segment {
    /// Whether its time is one gateway's, and not that of most members.
    pub fn is_by_one_clock(&self) -> bool {
        self.for_followers.is_none()
    }
}

/// Sorts them, and joins those that overlap.
pub fn joined(mut intervals: Vec<Interval>) -> Vec<Interval> {
    intervals.retain(|(after, before)| after < before);
    intervals.sort();
    intervals.dedup_by(|next, kept| {
        let overlaps = next.0 < kept.1;
        if overlaps {
            kept.1 = kept.1.max(next.1);
        }
        overlaps
    });
    intervals
}
