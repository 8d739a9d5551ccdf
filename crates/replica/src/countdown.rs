//! Tells how long something will take, from how fast what is left of it has lately been shrinking.

use parking_lot::Mutex;
use std::{collections::VecDeque, time::Duration};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Long enough to span a flush, and short enough to notice that a load has ended.
const MAX_SAMPLES: usize = 10;

/// Times, and what was left at each.
#[derive(Default)]
pub(crate) struct Countdown(Mutex<VecDeque<(Duration, u64)>>);

impl Countdown {
    pub fn note(&self, now: Duration, left: u64) {
        let mut samples = self.0.lock();
        if samples.back().is_none_or(|&(last, _)| now >= last + SAMPLE_INTERVAL) {
            if samples.len() == MAX_SAMPLES {
                samples.pop_front();
            }
            samples.push_back((now, left));
        }
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// `None` if it is too early to say, or what is left is not shrinking.
    pub fn time_left(&self, now: Duration, left: u64) -> Option<Duration> {
        let (then, left_then) = *self.0.lock().front().filter(|&&(then, _)| now >= then + SAMPLE_INTERVAL)?;
        let gained = left_then.checked_sub(left).filter(|&gained| gained > 0)?;
        Duration::try_from_secs_f64((now - then).as_secs_f64() * left as f64 / gained as f64).ok()
    }
}

#[test]
fn the_estimate_follows_the_recent_pace_and_admits_to_losing_ground() {
    let countdown = Countdown::default();
    let at = Duration::from_secs;
    for second in 0..30 {
        countdown.note(at(second), 1000 + 10 * second);
        assert_eq!(countdown.time_left(at(second), 1000 + 10 * second), None);
    }
    for second in 0..15 {
        countdown.note(at(30 + second), 1300 - 20 * second);
    }
    assert_eq!(countdown.time_left(at(45), 1000), Some(at(50)));
}
