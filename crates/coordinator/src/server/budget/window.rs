//! How much work paced batches may have ahead of the watermark.
//!
//! While edits arrive, it is as much as has lately delayed an epoch by [`MAX_DELAY_OF_EDITS`]. Otherwise it is as much as has taken
//! [`MAX_TRANSIT_OF_A_LOAD`]. A batch may spend all of its allowance, however cheap others like it have been, so neither
//! grows beyond a bound that goes by the cluster's size.

use crate::server::pace::ClusterSize;
use crate::tuning::budget::{MAX_DELAY_OF_EDITS, MAX_TRANSIT_OF_A_LOAD};
use std::time::Duration;

/// What one request may have at one partition. A load always has this much.
pub(super) const USUAL_WINDOW: u64 = 1_200_000_000;
/// A larger cluster may have that much for each so many partitions, or nodes of a zone.
const USUAL_SIZE: u64 = 4;
const ZONES: u32 = 3;
/// After a longer pause, paced batches may be another client's and far slower, so they begin again with one at a time.
const LASTS: Duration = Duration::from_secs(2);
/// The quickest transit rises to the usual one over about so many epochs.
const EPOCHS_REMEMBERED: u32 = 1024;

#[derive(Default)]
pub(super) struct Window {
    /// How long the quickest epochs have lately taken. Unlike the usual time, it does not grow with the flushes that bulks cause.
    quickest: Option<Duration>,
    beside_edits: u64,
    of_a_load: u64,
    measured: Duration,
}

impl Window {
    pub fn at(&self, now: Duration, is_beside_edits: bool, size: ClusterSize) -> u64 {
        let breadth = u64::from(size.partitions.max(size.data_nodes / ZONES)).max(USUAL_SIZE);
        let measured = match is_beside_edits {
            true if now > self.measured + LASTS => 0,
            true => self.beside_edits,
            false => self.of_a_load.max(USUAL_WINDOW),
        };
        measured.min(USUAL_WINDOW * breadth / USUAL_SIZE)
    }

    pub fn quickest(&self) -> Duration {
        self.quickest.unwrap_or_default()
    }

    /// How long an epoch may take to reach the watermark.
    pub fn allowed(&self, is_beside_edits: bool) -> Duration {
        if is_beside_edits { self.quickest() + MAX_DELAY_OF_EDITS } else { MAX_TRANSIT_OF_A_LOAD }
    }

    /// Takes note of an epoch that had only edits in it and before it.
    pub fn observe_calm(&mut self, transit: Duration) {
        let quickest = self.quickest.map_or(transit, |it| it.min(transit));
        self.quickest = Some(quickest + (transit - quickest).min(MAX_DELAY_OF_EDITS) / EPOCHS_REMEMBERED);
    }

    /// Takes note of an epoch that had so much paced work in it and before it, and so much in its smallest paced batch.
    pub fn observe(&mut self, work: u64, of_a_batch: u64, transit: Duration, now: Duration) {
        if now > self.measured + LASTS {
            self.beside_edits = 0;
        }
        self.measured = now;
        let revised = |window: u64, allowed: Duration| {
            // By Little's law, so much would have taken just the time that is allowed.
            let fitting = (work as f64 * allowed.div_duration_f64(transit)) as u64;
            if transit > allowed {
                return fitting;
            }
            // That is too little where much of the time is any epoch's, so the window creeps on until it has room for one batch
            // more. And an epoch that was quick may only have lacked the work to be slower.
            let probing = (window + window / 8).min(work + of_a_batch * 5 / 4);
            window.min(fitting.saturating_mul(4)).max(fitting).max(probing)
        };
        self.beside_edits = revised(self.beside_edits, self.allowed(true));
        self.of_a_load = revised(self.of_a_load, self.allowed(false));
    }
}
