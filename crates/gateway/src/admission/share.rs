//! How many requests a gateway may keep in hand however slow they are: its share of a number for the whole cluster.
//!
//! That number is generous, since requests may be slow by their nature. But where hundreds of nodes share few cores, so many
//! keep every process runnable, and no epoch gets through. So in an overload it falls for as long as the watermark is late, and a
//! share can then be less than one request. Every gateway sees the same watermark, so they all give way together.

use crate::tuning::share::{DOUBLING, HALVING, LATE, MOST, OF_A_CLUSTER, SILENT, USUAL_LEAST};
use epochal_model::Epoch;
use std::time::Duration;

pub(super) struct Share {
    /// While the watermark is prompt.
    usual: f64,
    least: f64,
    /// The least for all gateways together.
    least_of_a_cluster: f64,
    present: f64,
    steered: Duration,
}

impl Share {
    pub fn new(least_of_a_cluster: f64, now: Duration) -> Share {
        Share { usual: MOST, least: MOST, least_of_a_cluster, present: MOST, steered: now }
    }

    pub fn divide_among(&mut self, gateways: usize) {
        let (gateways, part) = (gateways.max(1) as f64, self.present / self.usual);
        self.usual = (OF_A_CLUSTER / gateways).clamp(USUAL_LEAST, MOST).floor();
        self.least = (self.least_of_a_cluster / gateways).min(self.usual);
        self.present = (part * self.usual).max(self.least);
    }

    pub fn requests(&self) -> f64 {
        self.present
    }

    pub fn steer(&mut self, must_give_way: bool, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.steered, now));
        let factor = match must_give_way {
            true => 1.0 / (1.0 + elapsed.min(HALVING).div_duration_f64(HALVING)),
            false => 1.0 + elapsed.div_duration_f64(DOUBLING),
        };
        self.present = (self.present * factor).clamp(self.least, self.usual);
    }
}

/// Tells from a gateway's rounds whether epochs get through in good time.
#[derive(Default)]
pub(super) struct Promptness {
    watermark: Epoch,
    has_risen: Duration,
    /// An epoch that is sealed but not yet visible, and since when that is known.
    awaited: Option<(Epoch, Duration)>,
    /// By the last such epoch that was overdue or has arrived.
    is_slow: bool,
}

impl Promptness {
    pub fn observe(&mut self, watermark: Epoch, sealed: Epoch, now: Duration) {
        if watermark > self.watermark {
            (self.watermark, self.has_risen) = (watermark, now);
        }
        match self.awaited {
            Some((epoch, since)) if watermark < epoch => self.is_slow |= now > since + LATE,
            awaited => {
                self.is_slow &= awaited.is_some_and(|(_, since)| now > since + LATE);
                self.awaited = (sealed > watermark).then_some((sealed, now));
            }
        }
    }

    pub fn is_late(&self, now: Duration) -> bool {
        self.is_slow || self.watermark > Epoch(0) && now > self.has_risen + SILENT
    }
}

#[test]
fn the_watermark_is_late_while_epochs_are_slow_or_missing_but_not_while_the_cluster_is_idle() {
    let milli = Duration::from_millis(1);
    // An epoch is sealed after each period, and rounds are made every 50 ms.
    let share_of_late_looks = |period: u32, transit: u32| {
        let mut promptness = Promptness::default();
        let is_late = |time: &u32| {
            let [watermark, sealed] = [time - transit, *time].map(|time| Epoch((time / period).into()));
            promptness.observe(watermark, sealed, *time * milli);
            promptness.is_late(*time * milli)
        };
        (10_000..110_000).step_by(50).filter(is_late).count() / 20
    };
    assert_eq!(
        [(1100, 20), (70, 150), (200, 450)].map(|(period, transit)| share_of_late_looks(period, transit)),
        [0; 3]
    );
    assert!(share_of_late_looks(300, 900) > 95 && share_of_late_looks(10_000, 20) > 80);
}
