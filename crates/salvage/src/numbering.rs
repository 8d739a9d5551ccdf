//! Gives the documents of a salvage the `_version` that their writes were acknowledged with.
//!
//! A version's number counts all writes of its document, also those that a salvage does not replay: the writes of a lost
//! record, and those that are set aside. The [groups](crate::witness) tell how many there were. They cannot tell whether
//! a lost write had an external version, was a reissue, or deleted a document that was not there. So wherever a lost write
//! may have touched a document, its later numbers are estimates, and the operator is told which those are.

use crate::witness::{Fate, LostVersions};
use epochal_model::{Action, Change, ExternalVersion, Index, IndexId};
use epochal_routes::messages::ItemRef;
use std::collections::BTreeMap;

/// The writes that a replay has passed over.
#[derive(Default)]
pub(crate) struct Numbering {
    /// One for each run of lost records so far.
    pub gaps: Vec<LostVersions>,
    /// Of each document that has been written since the first loss.
    counts: BTreeMap<(IndexId, String), Count>,
}

#[derive(Default)]
struct Count {
    gaps_counted: usize,
    /// The versions that were made since the last one that was replayed.
    skipped: u64,
    is_estimate: bool,
}

impl Numbering {
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    fn count_of(&mut self, item: &ItemRef) -> &mut Count {
        self.counts.entry((item.index, item.id.into())).or_default()
    }

    /// Counts what the lost records did to a document that is about to be written.
    pub fn count_lost(&mut self, index: &Index, item: &ItemRef) {
        let count = self.counts.entry((item.index, item.id.into())).or_default();
        for gap in &self.gaps[count.gaps_counted..] {
            let versions = gap.of(index, item.id);
            count.skipped += versions.unwrap_or(0);
            count.is_estimate |= versions != Some(0);
        }
        count.gaps_counted = self.gaps.len();
    }

    /// Takes note that a document's last version, or its tombstone, may be lost.
    pub fn doubt(&mut self, item: &ItemRef) {
        self.count_of(item).is_estimate = true;
    }

    /// Adds the versions that were passed over to the number that a write would get without them.
    pub fn with_skipped(&self, item: &ItemRef, number: u64) -> u64 {
        // Outside a salvage there are no counts, and every write comes here.
        if self.counts.is_empty() || has_own_number(item) {
            return number;
        }
        let skipped = self.counts.get(&(item.index, item.id.into())).map_or(0, |count| count.skipped);
        ExternalVersion::MAX.min(number + skipped)
    }

    /// Takes note of what has come of a write, then and now. If it has made a version, tells whether that is a living one
    /// whose number is an estimate.
    pub fn conclude(&mut self, item: &ItemRef, fate: Fate, change: Option<Change>) -> Option<bool> {
        if matches!(item.action, Action::Reissue | Action::Refuse(_)) {
            return None;
        }
        let count = self.count_of(item);
        if matches!(change, None | Some(Change::Noop)) {
            count.skipped += u64::from(fate == Fate::Made);
            count.is_estimate |= match fate {
                Fate::Made => has_own_number(item),
                Fate::NotMade => false,
                Fate::Contested | Fate::Unknown => true,
            };
            return None;
        }
        let is_estimate = !has_own_number(item) && (count.is_estimate || fate != Fate::Made);
        count.skipped = 0;
        count.is_estimate = is_estimate || fate != Fate::Made;
        Some(is_estimate && item.action != Action::Delete)
    }
}

fn has_own_number(item: &ItemRef) -> bool {
    item.extras.as_ref().is_some_and(|extras| extras.version.is_some())
}
