//! Which indexes a keyed request has closed or blocked, so that each retry names the same ones.
//!
//! A receipt has only runs of their numbers. All receipts share the names, which outlast their indexes.

use super::State;
use super::keys::KEY_TTL;
use crate::proposal::Intent;
use epochal_compat::ClusterVersion;
use epochal_model::{IndexId, LogTime, Schema};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The first and the last of each run.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct ChangedIndexes(Vec<(IndexId, IndexId)>);

impl ChangedIndexes {
    pub fn bytes(&self) -> usize {
        size_of_val(&self.0[..])
    }
}

/// Each with the time until which a receipt needs it.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KeptNames(BTreeMap<IndexId, (String, LogTime)>);

impl KeptNames {
    pub fn bytes(&self) -> usize {
        self.0.values().map(|(name, _)| name.len()).sum()
    }

    pub fn forget_expired(&mut self, now: LogTime) {
        self.0.retain(|_, (_, expires)| now <= *expires);
    }

    pub fn of(&self, changed: &ChangedIndexes) -> Vec<String> {
        changed.0.iter().flat_map(|&(first, last)| self.0.range(first..=last)).map(|(_, it)| it.0.clone()).collect()
    }
}

impl State {
    /// Keeps the names of the indexes that a keyed request is about to change, if its answer may list them.
    pub(super) fn keep_names(&mut self, intent: &Intent) -> Option<ChangedIndexes> {
        let Intent::ChangeSettings(ids, change) = intent else { return None };
        let is_listed = |name: &String| name == Schema::CLOSED || name.starts_with("blocks.");
        let mut set = change.settings.iter().filter(|(_, value)| value.is_some());
        if self.roster.cluster_version < ClusterVersion::V11 || !set.any(|(name, _)| is_listed(name)) {
            return None;
        }
        let successor = |&id: &IndexId| change.chosen_at.0.map_or(id, |epoch| self.catalog.successor(id, epoch));
        let (ids, expires) = (BTreeSet::from_iter(ids.iter().map(successor)), self.time() + KEY_TTL);
        let indexes = Vec::from_iter(self.catalog.current().filter(|index| ids.contains(&index.id)));
        self.kept_names.0.0.extend(indexes.iter().map(|index| (index.id, (index.name.clone(), expires))));
        let runs = indexes.chunk_by(|a, b| a.id.0 + 1 == b.id.0);
        Some(ChangedIndexes(runs.map(|run| (run[0].id, run[run.len() - 1].id)).collect()))
    }
}
