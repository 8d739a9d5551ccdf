//! Keeps the slices of one scroll to one rule, though each has its own pin, and the rule changes with cluster version 9.
//!
//! Before that version they go by `_seq_no`, and from it on by the id. Nothing tells which slices belong together. So a slice
//! *inherits* the old rule from any open pin of its index that has it, for a day at most. Its own pin then has the hours that
//! are left in the lowest byte of its token, which every page's request repeats. No other client's pin of version 9 has such a byte.
//!
//! Slices that have ended before the upgrade have left no trace. So an older index gets the new rule only from a slice 0, which
//! begins an export. Until then any other slice that inherits nothing is refused, since either rule could be wrong for it.

use crate::{Gateway, Pin, Reader, deadline, no_majority};
use epochal_compat::ClusterVersion;
use epochal_coordinator::Intent;
use epochal_model::{Error, ErrorKind, Index, IndexId, WallTime};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

const MAX_HOURS: u8 = 24;
const MILLIS_PER_HOUR: i64 = 3_600_000;
/// Workers that start together come in any order, so the others wait so long for slice 0.
const PATIENCE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(50);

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

/// What a new slice can go by.
#[derive(Default)]
pub struct Slicing {
    inherited: OldSlices,
    /// Its indexes that have yet to get the new rule, if it inherits nothing.
    undecided: Vec<IndexId>,
}

impl Slicing {
    /// Whether it would be the first of an index to go by the id.
    pub fn changes_the_rule(&self) -> bool {
        !self.undecided.is_empty()
    }
}

impl Gateway {
    /// The rule for the slice with this number, unless the other slices of its export may have had another.
    pub async fn settle_slicing(&self, slicing: Slicing, slice: u64, timeout: Duration) -> Result<OldSlices, Error> {
        let Slicing { inherited, mut undecided } = slicing;
        let (by, patient_until) = (deadline(timeout), deadline(PATIENCE.min(timeout / 2)));
        while !undecided.is_empty() {
            if slice == 0 {
                self.0.decide(Intent::SliceById(undecided), by).await.map_err(|_| no_majority())?;
                break;
            } else if Instant::now() >= patient_until {
                return Err(ErrorKind::IllegalArgument.because(
                    "the upgrade to cluster version 9 has changed which [slice] a document is in, so earlier slices \
                     do not fit this one; begin the export again, with slice 0",
                ));
            }
            sleep(PAUSE).await;
            let view = timeout_at(by, self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
            undecided.retain(|&id| view.catalog.may_have_old_slices(id));
        }
        Ok(inherited)
    }
}

impl Reader {
    /// Whether the slices under a client's pin go by `_seq_no`.
    pub fn has_old_slices(&self, pin: Pin) -> bool {
        self.hours_of_old_slices(pin) > 0
    }

    /// The rule for a slice of these indexes that pins the first of them now.
    pub fn slicing_of(&self, indexes: &[Arc<Index>], now: WallTime) -> Slicing {
        let old = Vec::from_iter(indexes.iter().map(|it| it.id).filter(|&id| self.catalog.may_have_old_slices(id)));
        if old.is_empty() {
            return Slicing::default();
        }
        match self.old_slices_of(indexes[0].id, now) {
            OldSlices(0) => Slicing { undecided: old, ..Slicing::default() },
            inherited => Slicing { inherited, undecided: Vec::new() },
        }
    }

    /// What a slice inherits if it pins this index now.
    fn old_slices_of(&self, index: IndexId, now: WallTime) -> OldSlices {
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
