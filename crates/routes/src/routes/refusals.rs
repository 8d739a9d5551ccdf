//! The groups that have lately refused this node's steps.

use crate::messages::Origin;
use epochal_model::{GroupId, Grouping};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

/// After a group has refused a pass, others of its origin are refused for this long without asking. Its queue lasts far longer.
const HOLDS: Duration = Duration::from_millis(5);
/// A group that is overloaded refuses far more often than this.
const IS_RECENT: Duration = Duration::from_secs(1);

/// For each group, its latest refusals and whose they were, the oldest first.
#[derive(Default)]
pub(super) struct Refusals(BTreeMap<GroupId, Vec<(Origin, Instant)>>);

impl Refusals {
    pub fn note(&mut self, group: GroupId, origin: Origin, now: Instant) {
        let latest = self.0.entry(group).or_default();
        latest.retain(|&(other, at)| other != origin && now < at + HOLDS);
        latest.push((origin, now));
    }

    pub fn holds_for(&self, group: GroupId, origin: Origin, now: Instant) -> bool {
        self.0.get(&group).is_some_and(|latest| latest.iter().any(|&(other, at)| other == origin && now < at + HOLDS))
    }

    pub fn are_of_most(&self, groups: Grouping, now: Instant) -> bool {
        let last = |group| self.0.get(&group)?.last();
        2 * groups.ids().filter_map(last).filter(|&&(_, at)| now < at + IS_RECENT).count() > groups.count.into()
    }
}
