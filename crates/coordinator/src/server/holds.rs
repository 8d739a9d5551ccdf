//! Has the writes to an index wait for a moment, so that a live reindex can copy the last of them and take over.
//!
//! Only the leader knows of a hold, and no answer depends on it: a [switch](crate::Switch) checks for itself that it has
//! missed no write.

use crate::{Catalog, Intent, JobEffect, Proposal};
use epochal_model::IndexId;
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_HOLD: Duration = Duration::from_secs(2);

/// Until when each index is held.
#[derive(Default)]
pub(super) struct Holds(BTreeMap<IndexId, Duration>);

impl Holds {
    /// Takes note of the proposals of an epoch.
    pub fn observe(&mut self, proposals: &[Proposal], now: Duration) {
        self.0.retain(|_, until| now < *until);
        for proposal in proposals {
            if let Intent::KeepStep(step) = &proposal.intent
                && let Some(JobEffect::HoldWrites(index, length)) = step.effect
            {
                self.0.insert(index, now + length.min(MAX_HOLD));
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// After the switch a batch goes on at once, to be turned away and aimed again.
    pub fn holds_back(&self, intent: &Intent, catalog: &Catalog, now: Duration) -> bool {
        let Intent::Write(batch) = intent else { return false };
        let is_held = |index| self.0.get(index).is_some_and(|&until| now < until);
        batch.targets.iter().any(|target| is_held(&target.index) && catalog.holds(target))
    }
}
