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

impl Request {
    /// For its proposal.
    pub(super) fn growth(&self, gateway: &Shared) -> Option<Box<Growth>> {
        let mut growth = self.targets.growth.clone()?;
        // Large bulks that are sent side by side would keep turning each other away.
        let must_be_certain = !gateway.goes_alone(self.writes.len(), self.size.bytes);
        let premise = growth.premise.filter(|_| self.contest_ends.is_none_or(|end| Instant::now() < end));
        growth.premise = premise.map(|premise| Premise { must_be_certain, ..premise });
        Some(growth)
    }

    /// If it brings fields and was turned away in an epoch, waits until a rehearsal can see what has overtaken it.
    pub(super) async fn await_rivals(&mut self, gateway: &Shared, epoch: Epoch) {
        if self.targets.growth.is_some() {
            let patience = LONGEST_CONTEST.min(self.deadline.saturating_duration_since(Instant::now()) / 4);
            let end = *self.contest_ends.get_or_insert(Instant::now() + patience);
            let _ = timeout_at(end, gateway.watermarks.confirm(epoch)).await;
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
