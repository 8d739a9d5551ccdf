//! Maps the fields that a batch [brings](crate::growth), in the epoch that it is sealed in.

use super::{Draft, State};
use crate::catalog::{Limits, Target};
use crate::growth::{Growth, ReadSet};
use crate::proposal::{Intent, Outcome};
use epochal_model::{ApiKey, Epoch, Error, ErrorKind, MappingChange, UnknownFields};
use std::{collections::BTreeSet, sync::Arc};

impl State {
    /// Makes all of the changes and gives [`Outcome::Done`], or makes none and says why the batch is turned away.
    pub(super) fn grow(
        &mut self,
        growth: Growth,
        sender: Option<&ApiKey>,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        let before = (self.catalog.clone(), draft.indexes.clone());
        let outcome = self.try_to_grow(growth, sender, draft);
        if !matches!(outcome, Ok(Outcome::Done)) {
            (self.catalog, draft.indexes) = before;
        }
        match outcome {
            // Another write has taken the field or the room. The next rehearsal finds out which documents that fails.
            Err(Error { kind: ErrorKind::IllegalArgument | ErrorKind::Blocked, .. }) => Ok(Outcome::Outdated),
            outcome => outcome,
        }
    }

    fn try_to_grow(&mut self, growth: Growth, sender: Option<&ApiKey>, draft: &mut Draft) -> Result<Outcome, Error> {
        let old = self.catalog.clone();
        for (target, change) in growth.changes {
            if growth.rehearsed_at.0.is_some_and(|epoch| self.may_no_longer_fit(&target, &change, epoch)) {
                return Ok(Outcome::Outdated);
            }
            let intent = Intent::Remap(target.clone(), change.clone());
            sender.map_or(Ok(()), |key| self.catalog.check_share(key, &intent))?;
            self.check_bars(&intent, Limits::Enforced)?;
            let is_done = matches!(self.remap(&target, change, Limits::Enforced, draft)?, Outcome::Done);
            // The epoch's earlier batches were resolved under the old rules, and would be applied under the new.
            let is_too_late = !self.catalog.holds(&target) && draft.indexes.contains_key(&target.index);
            if !is_done || is_too_late {
                return Ok(Outcome::Outdated);
            }
        }
        let is_overtaken = !Arc::ptr_eq(&old, &self.catalog) && !self.bears_out(&growth.read_set);
        Ok(if is_overtaken { Outcome::Overtaken(growth.read_set.epoch) } else { Outcome::Done })
    }

    /// Whether a request has since mapped a field for values that the documents which bring a change may have, and that were then
    /// passed over or read in another way.
    fn may_no_longer_fit(&self, target: &Target, change: &MappingChange, rehearsed_at: Epoch) -> bool {
        let Some(entry) = self.catalog.entry(target.index).filter(|entry| entry.remapped.0 > rehearsed_at) else {
            return false;
        };
        let schema = &entry.index.schema;
        let known = schema.extent_at(rehearsed_at).unwrap_or(schema.extent()).fields;
        let (old, new) = schema.fields.split_at(known);
        let paths = BTreeSet::from_iter(old.iter().chain(&change.fields).map(|field| &field.path));
        new.iter()
            .any(|field| paths.contains(&field.path) || schema.rule_for_unknown(&field.path) != UnknownFields::Add)
    }

    fn bears_out(&self, read_set: &ReadSet) -> bool {
        let mut later = self.footprints.0.iter().rev().take_while(|(epoch, _)| *epoch > read_set.epoch);
        read_set.is_empty() || read_set.epoch >= self.horizon && !later.any(|(_, it)| read_set.is_upset_by(it))
    }
}
