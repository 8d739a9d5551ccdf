//! Keeps the slices of one scroll to one rule, though each has its own pin, and the rule changes with cluster version 9.
//!
//! Before that version they go by `_seq_no`, and from it on by the id. Nothing tells which slices belong together. So a slice
//! *inherits* the old rule from any open pin of its index that has it, for a day at most. Its own pin then has the hours that
//! are left in the lowest byte of its token, which every page's request repeats. No other client's pin of version 9 has such a byte.

use crate::{Pin, Reader};
use epochal_compat::ClusterVersion;
use epochal_model::{IndexId, WallTime};

const MAX_HOURS: u8 = 24;
const MILLIS_PER_HOUR: i64 = 3_600_000;

/// For how many more hours of the clock a pin hands on the old rule. At 0 it has the new one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct OldSlices(u8);

impl OldSlices {
    pub(crate) fn token(self, random: u64) -> u64 {
        match self.0 {
            0 if hours_in(random) > 0 => random + u64::from(MAX_HOURS),
            0 => random,
            hours => random << u8::BITS | u64::from(hours),
        }
    }
}

fn hours_in(token: u64) -> u8 {
    Some(token as u8).filter(|&hours| hours <= MAX_HOURS).unwrap_or(0)
}

impl Reader {
    /// Whether the slices under a client's pin go by `_seq_no`.
    pub fn has_old_slices(&self, pin: Pin) -> bool {
        self.hours_of_old_slices(pin) > 0
    }

    /// What a slice inherits if it pins this index now.
    pub fn old_slices_of(&self, index: IndexId, now: WallTime) -> OldSlices {
        // Its pin may be sealed just after the upgrade.
        if self.cluster_version() < ClusterVersion::V9 {
            return OldSlices(MAX_HOURS);
        }
        let others = self.catalog.pins.iter().filter(|info| info.index == Some(index) || info.is_of_scroll.0);
        let left = others.map(|info| {
            let opened = info.opened.0.filter(|_| !self.is_before_version_9(info.pin)).unwrap_or(now);
            let passed = (now.0 / MILLIS_PER_HOUR - opened.0 / MILLIS_PER_HOUR).clamp(0, MAX_HOURS.into());
            OldSlices(self.hours_of_old_slices(info.pin).saturating_sub(passed as u8))
        });
        left.max().unwrap_or_default()
    }

    fn hours_of_old_slices(&self, pin: Pin) -> u8 {
        if self.is_before_version_9(pin) { MAX_HOURS } else { hours_in(pin.token) }
    }

    fn is_before_version_9(&self, pin: Pin) -> bool {
        self.catalog.cluster_version_at(pin.epoch) < ClusterVersion::V9
    }
}
