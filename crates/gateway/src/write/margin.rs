//! How much of a write's timeout is kept for what follows its sealing.
//!
//! A write that is sealed at the last moment is applied, but its client is told to give up. In an overload that would be every write.
//! So one that is not sealed in good time is refused, while it is certain that it had no effect.

use crate::tuning::margin::{EPOCHS, FACTOR, LEAST, MEMORY, OUTLIERS};
use epochal_model::Epoch;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::Instant;

#[derive(Default)]
pub(super) struct Margin(Mutex<Latest>);

#[derive(Default)]
struct Latest {
    epoch: Epoch,
    /// One for each epoch, so that the few which a stall holds up count for little.
    times: [Option<(Duration, Instant)>; EPOCHS],
}

impl Margin {
    /// Takes note of how long a batch has taken from its verdict until it was answered, or given up.
    pub fn observe(&self, epoch: Epoch, took: Duration, now: Instant) {
        let mut latest = self.0.lock();
        if epoch > latest.epoch {
            latest.epoch = epoch;
            latest.times.rotate_right(1);
            latest.times[0] = Some((took, now));
        } else if epoch == latest.epoch {
            // One that was given up says too little.
            latest.times[0] = latest.times[0].max(Some((took, now)));
        }
    }

    /// Old times are forgotten, since the writes that a wide margin refuses cannot correct it.
    pub fn present(&self, now: Instant) -> Duration {
        let times = self.0.lock().times;
        let mut times =
            times.map(|it| it.filter(|&(_, at)| now < at + MEMORY).map_or(Duration::ZERO, |(took, _)| took));
        times.select_nth_unstable(EPOCHS - 1 - OUTLIERS).1.mul_f64(FACTOR)
    }
}

/// A request always keeps a little time, in which to hear that it was handed back. It never keeps over two thirds, or none might be sealed
/// to show that epochs are quick again.
pub(super) fn within(margin: Duration, timeout: Duration) -> Duration {
    margin.clamp(LEAST.min(timeout / 16), timeout.min(Duration::from_secs(3600)) * 2 / 3)
}

#[test]
fn the_many_batches_of_a_stall_do_not_widen_the_margin() {
    let (margin, milli, now) = (Margin::default(), Duration::from_millis(1), Instant::now());
    (1..20).for_each(|epoch| margin.observe(Epoch(epoch), 100 * milli, now));
    (0..300).for_each(|batch| margin.observe(Epoch(20 + batch / 100), 4000 * milli, now));
    let of = |millis: u32| within(margin.present(now), millis * milli);
    assert_eq!([5000, 60].map(of), [(100 * milli).mul_f64(FACTOR), 40 * milli]);
}

#[test]
fn a_wide_margin_narrows_though_nothing_is_sealed() {
    let (margin, second, now) = (Margin::default(), Duration::from_secs(1), Instant::now());
    (1..20).for_each(|epoch| margin.observe(Epoch(epoch), 4 * second, now));
    assert_eq!([now + second, now + MEMORY].map(|later| margin.present(later)), [5 * second, Duration::ZERO]);
}
