//! What the catalog adds to an epoch, in bytes of [weight](epochal_model::Schema::weight).
//!
//! Every partition logs and decodes the mapping of each index that an epoch writes to. A change to the catalog is made by every
//! member, while nothing else is sealed, and then goes to every node. A few bytes from a client can ask for much of either.

use crate::catalog::{Catalog, OWN_WEIGHT};
use crate::{Intent, Target};
use epochal_model::{AliasChange, IndexId, IndexTemplate};
use std::collections::{BTreeMap, BTreeSet};

/// So changes keep a member busy for a quarter of the time at most.
const NANOS_OF_WORK_IN_A_BYTE: usize = 15;
/// To find room for a large mapping, all the others are weighed.
const WEIGHT_OF_WEIGHING: usize = 256 << 10;
/// Of comparing the names of two fields.
const NANOS_FOR_A_PAIR: usize = 20;
/// Looking up so many targets is part of any batch.
const FREE_TARGETS: usize = 16;

/// Those of the mappings as partitions get them, at one version of the catalog.
#[derive(Default)]
pub(super) struct Weights {
    by_index: BTreeMap<IndexId, usize>,
    weighed_at: u64,
}

impl Weights {
    /// For each index that a proposal writes to.
    pub fn of_mappings(&mut self, intent: &Intent, catalog: &Catalog) -> Vec<(IndexId, usize)> {
        if std::mem::replace(&mut self.weighed_at, catalog.version) != catalog.version {
            self.by_index.clear();
        }
        let targets = if let Intent::Write(batch) = intent { &batch.targets[..] } else { &[] };
        let weigh = |index| catalog.entry(index).map_or(0, |entry| entry.index.for_epoch().schema.weight());
        let indexes = BTreeSet::from_iter(targets.iter().map(|target| target.index)).into_iter();
        indexes.map(|index| (index, *self.by_index.entry(index).or_insert_with(|| weigh(index)))).collect()
    }
}

/// What the members do to judge a proposal.
pub(super) fn of_change(intent: &Intent, catalog: &Catalog) -> usize {
    let of_comparing = |changes| catalog.comparison_cost(changes) / NANOS_OF_WORK_IN_A_BYTE;
    let of_mapping = |weight| if weight > OWN_WEIGHT { weight + WEIGHT_OF_WEIGHING } else { weight };
    let of_aliases = |changes: &[AliasChange]| {
        of_comparing(AliasChange::count(changes)) + catalog.search_cost(changes) / NANOS_OF_WORK_IN_A_BYTE
    };
    let of_remapping = |target: &Target, change: &epochal_model::MappingChange| {
        let added = change.fields.len() + change.objects.len();
        let Some(schema) = catalog.entry(target.index).map(|entry| &entry.index.schema) else { return 0 };
        let of_pairs = added * (schema.fields.len() + added) * NANOS_FOR_A_PAIR / NANOS_OF_WORK_IN_A_BYTE;
        of_mapping(schema.weight() + change.weight()) + of_pairs + of_comparing(1)
    };
    match intent {
        Intent::Write(batch) => {
            let lookups = batch.targets.len() + usize::from(batch.grounds.0.is_some());
            let changes = batch.growth.0.iter().flat_map(|growth| &growth.changes);
            let of_growth: usize = changes.map(|(target, change)| of_remapping(target, change)).sum();
            of_comparing(lookups.saturating_sub(FREE_TARGETS)) + of_growth
        }
        Intent::CreateIndex(_, _, schema, aliases) => of_mapping(schema.weight()) + of_comparing(1 + aliases.len()),
        Intent::CreateToFill(_, _, schema, fill) => of_mapping(schema.weight()) + of_comparing(1 + fill.aliases.len()),
        Intent::DeleteIndex(_) | Intent::ChangeFills(_) => of_comparing(1),
        Intent::ChangeAliases(changes) => of_aliases(changes),
        Intent::Remap(target, change) => of_remapping(target, change),
        Intent::RemapAll(changes) => changes.iter().map(|(target, change)| of_remapping(target, change)).sum(),
        Intent::ChangeSettings(indexes, change) => {
            let added = change.of(&Default::default()).weight();
            let entries = indexes.iter().filter_map(|&index| catalog.entry(index));
            let of_each = entries.map(|entry| entry.index.schema.weight() + added);
            of_mapping(of_each.sum()) + of_comparing(indexes.len())
        }
        // Each of its patterns is tried on each of the others'.
        Intent::PutTemplate { template, .. } => {
            let patterns = |template: &IndexTemplate| template.patterns.iter().map(String::len).sum::<usize>();
            let others: usize = catalog.templates.iter().map(|other| other.patterns.len()).sum();
            template.weight() + WEIGHT_OF_WEIGHING + patterns(template) * others
        }
        Intent::Attach(_, text) => text.len(),
        Intent::KeepStep(step) => match &step.effect {
            Some(crate::JobEffect::Reveal(_, saved)) => saved.templates.iter().map(|it| it.weight()).sum(),
            _ => step.new.as_ref().map_or(0, |new| new.request.body.len()),
        },
        _ => 0,
    }
}
