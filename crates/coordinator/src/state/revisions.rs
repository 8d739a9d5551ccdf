//! Keeps the [recent history](crate::RecentHistory) for as long as a job follows all indexes.

use super::State;
use crate::catalog::{Catalog, Entry};
use crate::revision::{FormerIndex, RecentHistory, Revision};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{Epoch, Index, LogTime};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

/// Longer than a change log's usual retention.
const RETENTION: Duration = Duration::from_secs(15 * 60);
const MILLIS_FOR_A_TIME: u64 = 500;
const MAX_WEIGHT: usize = 8 << 20;
const WEIGHT_OF_A_PART: usize = 256;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Revisions {
    /// Every revision after this epoch is kept, and so is the log of every index that was written to after it.
    floor: Epoch,
    /// Each with its time and its weight, the oldest first.
    kept: VecDeque<(Arc<Revision>, LogTime, usize)>,
    weight: usize,
    /// Every time after this epoch is kept.
    floor_of_times: Epoch,
    times: VecDeque<(Epoch, LogTime)>,
}

impl State {
    /// `None` until the catalog has reached a version.
    pub fn history_after(&self, after: Epoch, catalog_version: u64) -> Option<RecentHistory> {
        if self.catalog.version < catalog_version {
            return None;
        }
        let Some(all) = &self.revisions.0 else { return Some(RecentHistory::default()) };
        let revisions = all.kept.iter().map(|(revision, ..)| revision).filter(|it| it.epoch > after);
        let times = all.times.iter().filter(|(epoch, _)| *epoch > after);
        Some(RecentHistory {
            revisions: (all.floor <= after).then(|| revisions.cloned().collect()),
            times: (all.floor_of_times <= after).then(|| times.copied().collect()),
        })
    }

    /// Takes note that a log is gone, whose last change was no later than an epoch.
    pub(super) fn note_end_of_log(&mut self, last: Epoch) {
        self.revisions.0.iter_mut().for_each(|all| all.floor = all.floor.max(last));
    }

    /// The catalog to compare the next epoch's with, if a history is kept.
    pub(super) fn catalog_to_revise(&self) -> Option<Arc<Catalog>> {
        self.revisions.0.as_ref().map(|_| self.catalog.clone())
    }

    /// Adds the epoch that is being sealed.
    pub(super) fn record_revision(&mut self, before: Option<Arc<Catalog>>) {
        if !self.has_follower_of_all() {
            self.revisions.0 = None;
            return;
        }
        let (epoch, now) = (self.sealed, self.time());
        let empty = || Revisions { floor: epoch, floor_of_times: epoch, ..Revisions::default() };
        let all = self.revisions.0.get_or_insert_with(empty);
        if all.times.back().is_some_and(|(_, last)| last.0 / MILLIS_FOR_A_TIME == now.0 / MILLIS_FOR_A_TIME) {
            all.times.pop_back();
        }
        all.times.push_back((epoch, now));
        if let Some(before) = before.filter(|before| before.version != self.catalog.version) {
            let revision = difference(&before, &self.catalog, epoch, self.roster.cluster_version);
            if let weight @ 1.. = weight_of(&revision) {
                all.kept.push_back((revision.into(), now, weight));
                all.weight += weight;
            }
        }
        while let Some(&(epoch, _)) = all.times.front().filter(|(_, time)| *time + RETENTION < now) {
            all.floor_of_times = epoch;
            all.times.pop_front();
        }
        while let Some((oldest, time, weight)) = all.kept.front()
            && (all.weight > MAX_WEIGHT || *time + RETENTION < now)
        {
            (all.floor, all.weight) = (all.floor.max(oldest.epoch), all.weight - weight);
            all.kept.pop_front();
        }
    }
}

fn difference(old: &Catalog, new: &Catalog, epoch: Epoch, version: ClusterVersion) -> Revision {
    let previous = Epoch(epoch.0 - 1);
    let unfinished = old.unfinished_at(previous);
    let mut touched = &unfinished ^ &new.unfinished_at(epoch);
    touched.extend(new.links.iter().filter(|it| it.added == epoch || it.removed == Some(epoch)).map(|it| it.index));
    let reserved = (version >= ClusterVersion::V11).then(|| old.reservations_at(previous));
    if let Some(reserved) = &reserved {
        touched.extend(replaced(reserved, &new.reservations_at(epoch)).map(|(id, _)| id));
    }
    let mut revision = Revision { epoch, ..Revision::default() };
    for entry @ Entry { index, .. } in &new.entries {
        let id = index.id;
        let Some(Entry { index: former, .. }) = old.entry(id).filter(|it| it.exists_at(previous)) else {
            revision.indexes.extend(entry.exists_at(epoch).then_some((id, None)));
            continue;
        };
        let is_hidden = old.hides(id, previous);
        if !entry.exists_at(epoch)
            || touched.contains(&id)
            || is_hidden != new.hides(id, epoch)
            || !has_only_grown(former, index, previous)
        {
            let index = Index { splits: Vec::new(), common_words: Default::default(), ..Index::clone(former) }.into();
            let aliases = old.aliases_at(previous).filter(|it| it.1 == id).map(|it| it.0.clone()).collect();
            let is_unfinished = unfinished.contains(&id);
            let reserved = Since(reserved.as_ref().map(|all| all.get(&id).cloned().unwrap_or_default()));
            revision.indexes.push((id, Some(FormerIndex { index, aliases, is_unfinished, is_hidden, reserved })));
        }
    }
    if new.templates_changed.0 == epoch {
        let [old, new] = [old, new].map(|catalog| {
            BTreeMap::from_iter(catalog.templates.iter().map(|it| ((it.kind, it.name.clone()), it.clone())))
        });
        revision.templates.extend(replaced(&old, &new).map(|((kind, name), template)| (kind, name, template)));
    }
    if new.scripts_changed.0 == epoch {
        revision.scripts.extend(replaced(&old.scripts.0, &new.scripts.0));
    }
    revision
}

/// Whether its definition at an epoch follows from the new one.
fn has_only_grown(old: &Arc<Index>, new: &Arc<Index>, epoch: Epoch) -> bool {
    if Arc::ptr_eq(old, new) {
        return true;
    }
    let Some(extent) = new.schema.extent_at(epoch) else { return old.schema == new.schema };
    let mut shrunk = new.schema.clone();
    shrunk.truncate(extent);
    shrunk.growth.clone_from(&old.schema.growth);
    shrunk == old.schema
}

/// The keys whose values differ, each with its old value.
pub(super) fn replaced<'a, K: Ord + Clone, V: PartialEq + Clone>(
    old: &'a BTreeMap<K, V>,
    new: &'a BTreeMap<K, V>,
) -> impl Iterator<Item = (K, Option<V>)> {
    let keys = old.keys().chain(new.keys().filter(|key| !old.contains_key(key)));
    keys.filter(|key| old.get(key) != new.get(key)).map(|key| (key.clone(), old.get(key).cloned()))
}

fn weight_of(Revision { indexes, templates, scripts, .. }: &Revision) -> usize {
    let formers = || indexes.iter().map(|(_, former)| former.as_ref());
    let aliases = formers().flatten().flat_map(|it| &it.aliases);
    (formers().map(|former| former.map(|it| it.index.schema.weight())))
        .chain(aliases.map(|alias| alias.filter.0.as_deref().map(str::len)))
        .chain(formers().flatten().flat_map(|it| it.reserved.0.iter().flatten()).map(|name| Some(name.len())))
        .chain(templates.iter().map(|(.., template)| template.as_ref().map(|it| it.weight())))
        .chain(scripts.iter().map(|(_, source)| source.as_deref().map(str::len)))
        .map(|weight| WEIGHT_OF_A_PART + weight.unwrap_or(0))
        .sum()
}
