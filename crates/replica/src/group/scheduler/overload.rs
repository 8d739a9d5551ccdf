//! Tells an overload from a burst or a hiccup, by whether the line of steps stands.
//!
//! A node that has lost its cores for a moment has a long line, and takes several times as long to work that off if it is busy.
//! But the wait falls all the while, and the next hiccup finds a short line. Neither is so in an overload.

use crate::tuning::scheduler::{BUSY, CALM_STEPS, DRAINING, LONG_WAIT, OVERLOADED, RECOVERY, SPAN, SPANS_IF_MILD};
use std::time::Duration;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Overload {
    standing: Option<Standing>,
    until: Option<Instant>,
    /// How many more steps have found a short line than a long one.
    calm_steps: u32,
}

/// A time in which every step has had to wait for longer than [`OVERLOADED`].
struct Standing {
    spans: u32,
    span_ends: Instant,
    /// In this span, and in the one before.
    shortest_waits: [Duration; 2],
}

impl Overload {
    pub fn holds(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }

    /// Takes note of how long a step would wait that has come in an overload.
    pub fn note_arrival(&mut self, wait: Duration, now: Instant) {
        self.calm_steps = if wait <= BUSY { self.calm_steps + 1 } else { self.calm_steps.saturating_sub(1) };
        if wait > OVERLOADED {
            self.until = Some(now + RECOVERY);
        } else if self.calm_steps >= CALM_STEPS {
            (self.until, self.calm_steps) = (None, 0);
        }
    }

    pub fn note_short_line(&mut self) {
        self.standing = None;
    }

    /// A step has been called after so long a wait.
    pub fn note_long_line(&mut self, wait: Duration, now: Instant) {
        let first = Standing { spans: 0, span_ends: now + SPAN, shortest_waits: [wait, Duration::MAX] };
        let standing = self.standing.get_or_insert(first);
        let [shortest, before] = standing.shortest_waits;
        let shortest = shortest.min(wait);
        if now < standing.span_ends {
            standing.shortest_waits[0] = shortest;
            return;
        }
        let spans = standing.spans + 1;
        *standing = Standing { spans, span_ends: now + SPAN, shortest_waits: [wait, shortest] };
        if shortest.div_duration_f64(before) > DRAINING && (shortest > LONG_WAIT || spans >= SPANS_IF_MILD) {
            self.until = Some(now + RECOVERY);
        }
    }
}
