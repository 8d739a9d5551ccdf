//! Maps the fields that a batch [brings](crate::growth), in the epoch that it is sealed in.

use super::{Draft, State};
use crate::catalog::Limits;
use crate::growth::{DocumentHash, Growth, Premise};
use crate::proposal::{Intent, Outcome};
use epochal_model::{ApiKey, Error, ErrorKind, IndexId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What a batch above the horizon may have changed.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) enum Footprint {
    Documents(Vec<DocumentHash>),
    AnyOf(Vec<IndexId>),
}

impl State {
    /// Makes all of the changes, or none. Tells which. After none, the batch must be rehearsed again.
    pub(super) fn grow(&mut self, growth: Growth, sender: Option<&ApiKey>, draft: &mut Draft) -> Result<bool, Error> {
        let before = (self.catalog.clone(), draft.indexes.clone());
        let outcome = self.try_to_grow(growth, sender, draft);
        if !matches!(outcome, Ok(true)) {
            (self.catalog, draft.indexes) = before;
        }
        match outcome {
            // Another write has taken the field or the room. The next rehearsal finds out which documents that fails.
            Err(Error { kind: ErrorKind::IllegalArgument | ErrorKind::Blocked, .. }) => Ok(false),
            outcome => outcome,
        }
    }

    fn try_to_grow(&mut self, growth: Growth, sender: Option<&ApiKey>, draft: &mut Draft) -> Result<bool, Error> {
        for (target, change) in growth.changes {
            let old = self.catalog.clone();
            let intent = Intent::Remap(target.clone(), change);
            sender.map_or(Ok(()), |key| old.check_share(key, &intent))?;
            if !matches!(self.carry_out(intent, Limits::Enforced, draft)?, Outcome::Done) {
                return Ok(false);
            }
            let has_grown = !Arc::ptr_eq(&old, &self.catalog);
            let is_overtaken = has_grown && growth.premise.as_ref().is_some_and(|it| !self.bears_out(it, target.index));
            // The epoch's earlier batches were aimed under the old rules, and would be applied under the new.
            let is_too_late = !self.catalog.holds(&target) && draft.indexes.contains_key(&target.index);
            if is_overtaken || is_too_late {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn bears_out(&self, premise: &Premise, index: IndexId) -> bool {
        let mut later = self.footprints.0.iter().rev().take_while(|(epoch, _)| *epoch > premise.epoch);
        (premise.epoch >= self.horizon || !premise.must_be_certain)
            && !later.any(|(_, footprint)| match footprint {
                Footprint::Documents(documents) => documents.iter().any(|it| premise.documents.contains(it)),
                Footprint::AnyOf(indexes) => premise.must_be_certain && indexes.contains(&index),
            })
    }
}
