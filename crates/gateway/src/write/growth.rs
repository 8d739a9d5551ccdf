//! Has new fields mapped only together with the writes that store them, from cluster version 9.
//!
//! The request goes alone, and its proposal has the fields that its [rehearsal](super::rehearsal) has found. The coordinator
//! turns it away if anybody has written since to a document that brings one, and it is then rehearsed again.

use crate::Shared;
use crate::write::Request;
use epochal_coordinator::{DocumentHash, Growth, MAX_LISTED_DOCUMENTS, Premise};
use epochal_model::{Action, Epoch};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// A document that others never leave alone must still take a new field. So after this, the last rehearsal is trusted.
const LONGEST_CONTEST: Duration = Duration::from_secs(1);
/// Or after it has been turned away so often. Each try is staged anew, and counts against the partitions' throttles, so only
/// a request that comes to no more than `BYTES_TO_RESTAGE` has more than the fewest.
const FEWEST_DEFEATS: usize = 2;
const MOST_DEFEATS: usize = 8;
const BYTES_TO_RESTAGE: usize = 16 << 10;

/// How a request with new fields has fared since it was first turned away.
pub(super) struct Contest {
    ends: Instant,
    defeats_left: usize,
}

impl Request {
    /// For its proposal.
    pub(super) fn growth(&self, gateway: &Shared) -> Option<Box<Growth>> {
        let mut growth = self.targets.growth.clone()?;
        // Large bulks that are sent side by side would keep turning each other away.
        let must_be_certain = !gateway.goes_alone(self.writes.len(), self.size.bytes);
        let premise = growth
            .premise
            .filter(|_| self.contest.as_ref().is_none_or(|it| it.defeats_left > 0 && Instant::now() < it.ends));
        growth.premise = premise.map(|premise| Premise { must_be_certain, ..premise });
        Some(growth)
    }

    /// If it brings fields and was turned away in an epoch, waits until a rehearsal can see what has overtaken it.
    pub(super) async fn await_rivals(&mut self, gateway: &Shared, epoch: Epoch) {
        if self.targets.growth.is_some() {
            let patience = LONGEST_CONTEST.min(self.deadline.saturating_duration_since(Instant::now()) / 4);
            let defeats_left = (BYTES_TO_RESTAGE / self.size.bytes.max(1)).clamp(FEWEST_DEFEATS, MOST_DEFEATS);
            let contest = self.contest.get_or_insert(Contest { ends: Instant::now() + patience, defeats_left });
            contest.defeats_left = contest.defeats_left.saturating_sub(1);
            let _ = timeout_at(contest.ends, gateway.watermarks.confirm(epoch)).await;
        }
    }
}

/// The documents that some requests may change, unless they are too many to list. Nobody else knows an id that is made up.
pub(super) fn documents_of(requests: &[Request]) -> Option<Vec<DocumentHash>> {
    let writes: usize = requests.iter().map(|request| request.writes.len()).sum();
    let mut documents = Vec::with_capacity(writes.min(MAX_LISTED_DOCUMENTS));
    for Request { writes, targets, .. } in requests {
        for write in writes.iter().filter(|write| write.action != Action::Reissue) {
            let Some((id, (target, _))) = write.id.as_ref().zip(targets.by_name.get(&write.index)) else { continue };
            if documents.len() == MAX_LISTED_DOCUMENTS {
                return None;
            }
            documents.push(DocumentHash::of(target.index, id));
        }
    }
    Some(documents)
}
