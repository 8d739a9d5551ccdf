//! Maps the fields that scripts are about to add.
//!
//! Only its partition runs a script for good, and it cannot map a field. So unless a script names only mapped fields, the
//! gateway first tries it on the document as it is now. If a later version makes it add another field, the partition fails
//! it as [`ErrorKind::Unforeseen`].

use crate::Shared;
use crate::watermark::View;
use crate::write::targets::{Targets, blocked, out_of_time};
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_coordinator::Intent;
use epochal_model::cost::CostMeter;
use epochal_model::{Account, Action, Error, ErrorKind, Index, SourceFilter, Write, WriteOutcome};
use epochal_platform::{Deadline, in_proportion_to};
use epochal_script::{Context, Edit, MAX_RUN_COST, compile, run_update};
use epochal_source::{Discovery, merge};
use std::collections::{BTreeMap, BTreeSet};

/// A script that costs more is tried again, off the workers.
const BRIEF: u64 = 500_000;

/// Whether a write came alone, and is to be tried again.
pub(super) fn was_unforeseen(outcomes: &[WriteOutcome]) -> bool {
    matches!(outcomes, [WriteOutcome { result: Err(Error { kind: ErrorKind::Unforeseen, .. }), .. }])
}

/// The positions of the scripted updates that may add a field.
pub(super) fn suspects(writes: &[Write], targets: &Targets, view: &View) -> Vec<usize> {
    let is_suspect = |&(position, write): &(usize, &Write)| {
        let Action::Script(update) = &write.action else { return false };
        let Ok((target, index)) = view.catalog.target(&write.index) else { return false };
        let is_mapped = |name: &String| {
            index.schema.find(name).is_some_and(|(_, it)| it.path == *name && it.copy_targets().next().is_none())
        };
        let program = || compile(&String::from_utf8_lossy(&update.script)).ok();
        index.schema.may_add_fields()
            && !targets.refusals.contains_key(&(position as u32))
            && (view.catalog.may_add_what_it_ignored(&target)
                || !program().is_some_and(|program| program.names().is_some_and(|names| names.iter().all(is_mapped))))
    };
    writes.iter().enumerate().filter(is_suspect).map(|(position, _)| position).collect()
}

impl Shared {
    /// Gives the proposals for the fields that are missing. The view must be fresh. What is wrong with a script or with
    /// its document is left for the partition to say.
    pub(super) async fn try_scripts(
        &self,
        writes: &[Write],
        suspects: &[usize],
        view: &View,
        account: &Account,
        deadline: Deadline,
    ) -> Result<Vec<Intent>, Error> {
        let locate = |write: &'_ Write| view.catalog.target(&write.index).ok();
        let key = |position: usize| Some((locate(&writes[position])?.1.id, writes[position].id.as_deref()?));
        let mut documents = BTreeMap::from_iter(suspects.iter().filter_map(|&it| key(it)).map(|key| (key, None)));
        let existing = BTreeSet::from_iter(view.catalog.indexes_at(view.epoch).map(|index| index.id));
        let mut unread = BTreeSet::from_iter(documents.keys().copied().filter(|(index, _)| existing.contains(index)));
        let (held, mut epoch) = (account.part(), view.epoch);
        while !unread.is_empty() {
            let Some(found) = self.fetch_some(unread.iter().copied(), &SourceFilter::All, epoch).await else {
                epoch = epoch.max(self.watermarks.fresh().await?.epoch);
                continue;
            };
            for (key, document) in found {
                held.charge(document.as_ref().map_or(0, |it| it.bytes()))?;
                unread.remove(&key);
                documents.insert(key, document.and_then(|it| Some((it.source?, it.version))));
            }
        }

        let version = self.coordinator.roster().cluster_version;
        let (mut discoveries, mut room) = (BTreeMap::new(), view.catalog.room());
        for (position, write) in writes.iter().enumerate() {
            let Some(document) = key(position).and_then(|key| documents.get_mut(&key)) else { continue };
            let Some((target, index)) = locate(write) else { continue };
            tokio::task::consume_budget().await;
            let scratch = held.part();
            let leave = |bytes: usize| match deadline.has_passed() {
                true => Err(out_of_time()),
                false => scratch.charge(bytes.saturating_sub(scratch.charged())),
            };
            leave(BRIEF as usize)?;
            let attempt = |limit| {
                let meter = CostMeter::new(limit);
                let after = in_proportion_to(limit as usize / 32, || {
                    rehearse(version, write, index, document.as_ref(), &meter)
                });
                (!meter.is_over()).then_some(after)
            };
            let mut after = attempt(BRIEF);
            for limit in [MAX_RUN_COST / 16, 2 * MAX_RUN_COST] {
                // One that the request has no memory for is not tried.
                if after.is_none() && leave(limit.min(MAX_RUN_COST) as usize).is_ok() {
                    after = attempt(limit);
                }
            }
            let Some(source) = after.flatten() else { continue };
            held.charge(source.as_ref().map_or(0, Bytes::len))?;
            if let (Action::Script(_), Some(source)) = (&write.action, &source) {
                let lacks_rules = view.catalog.lacks_its_rules(&target);
                let discovery = || (target, Discovery::at(version, &index.schema).without_rules(lacks_rules));
                let (_, discovery) = discoveries.entry(index.id).or_insert_with(discovery);
                let read =
                    || discovery.read_with_leave(source, &leave, |from, to| room.take(from, to).map_err(blocked));
                let _ = in_proportion_to(source.len() * (1 + index.schema.fields.len() / 16), read);
            }
            *document = source.map(|source| (source, document.as_ref().map_or(1, |(_, version)| version + 1)));
        }
        Ok(discoveries.into_values().filter_map(|(target, it)| Some(Intent::Remap(target, it.finish()?))).collect())
    }
}

/// What a write would leave of a document, which has a source and a version. `None` if it would change nothing.
fn rehearse(
    rules: ClusterVersion,
    write: &Write,
    index: &Index,
    old: Option<&(Bytes, u64)>,
    meter: &CostMeter,
) -> Option<Option<Bytes>> {
    match (&write.action, old) {
        (Action::Index(source), _) | (Action::Create(source), None) => Some(Some(source.clone())),
        (Action::Update(update), None) => Some(update.upsert.clone()),
        (Action::Update(update), Some((source, _))) => {
            meter.charge(4 * (source.len() + update.patch.len())).ok()?;
            Some(Some(merge(source, &update.patch).ok()??.into()))
        }
        (Action::Delete, _) => Some(None),
        (Action::Script(update), _) => {
            let context = Context {
                source: old.map_or(&[], |(source, _)| source),
                index: &index.name,
                id: write.id.as_deref()?,
                routing: write.extras.as_ref().and_then(|extras| extras.routing.as_deref()),
                version: old.map(|&(_, version)| version),
                now: 0,
            };
            match run_update(rules, update, context, meter).ok()? {
                Edit::Store(source) => Some(Some(source.into())),
                Edit::Delete => Some(None),
                Edit::Leave => None,
            }
        }
        (Action::Create(_) | Action::Refuse(_) | Action::Reissue, _) => None,
    }
}
