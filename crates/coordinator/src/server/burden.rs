//! Spaces out the epochs that the catalog makes heavy.
//!
//! An epoch carries the mapping of each index that it writes to, and every partition decodes and logs all of them. A change
//! to the catalog is made by every member, while nothing else is sealed. A few bytes from a client can ask for much of
//! either. So a heavy epoch is followed by a *rest*, during which only light proposals are sealed, and pass the others.
//!
//! Middling proposals, such as a new field in a mapping of some size, have a *lane* and rests of their own. So they never
//! wait for what another client's great ones have cost.

use crate::catalog::{Catalog, OWN_WEIGHT};
use crate::{Intent, Target};
use epochal_model::{AliasChange, IndexId, IndexTemplate};
use epochal_platform::TokenBucket;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Any epoch may have so much [weight](epochal_model::Schema::weight).
const LIGHT: usize = 64 << 10;
const MIDDLING: usize = 1 << 20;
/// Of the changes in one lane of an epoch, beside the first. Mappings need no such bound, as each is carried once.
const MAX_WEIGHT_OF_CHANGES: usize = 4 << 20;
/// This makes 16 MB a second for each lane. The members keep six seconds of epochs.
const REST_FOR_A_BYTE: Duration = Duration::from_nanos(60);
/// A proposal that waits for a second is handed back, and loses its place.
const MAX_REST: Duration = Duration::from_millis(800);
/// So changes keep a member busy for a quarter of the time at most.
const NANOS_OF_WORK_IN_A_BYTE: usize = 15;
/// To find room for a large mapping, all the others are weighed.
const WEIGHT_OF_WEIGHING: usize = 256 << 10;
/// Of comparing the names of two fields.
const NANOS_FOR_A_PAIR: usize = 20;
/// Looking up so many targets is part of any batch.
const FREE_TARGETS: usize = 16;

#[derive(Default)]
pub(super) struct Burden {
    /// For each lane.
    rests: [TokenBucket<Duration>; 2],
    /// Of mappings as epochs carry them, at this version of the catalog.
    weights: BTreeMap<IndexId, usize>,
    weighed_at: u64,
}

/// What the next epoch has been given so far.
pub(super) struct EpochLoad<'a> {
    burden: &'a mut Burden,
    catalog: &'a Catalog,
    now: Duration,
    carried: BTreeSet<IndexId>,
    light: usize,
    lanes: [Lane; 2],
}

struct Lane {
    is_rested: bool,
    of_changes: usize,
}

impl Burden {
    pub fn next_epoch<'a>(&'a mut self, catalog: &'a Catalog, now: Duration) -> EpochLoad<'a> {
        if self.weighed_at != catalog.version {
            self.weighed_at = catalog.version;
            self.weights.clear();
        }
        let lanes = self.rests.map(|rest| Lane { is_rested: rest.debt_at(now).is_none(), of_changes: 0 });
        EpochLoad { burden: self, catalog, now, carried: BTreeSet::new(), light: 0, lanes }
    }

    /// Until the next rest ends.
    pub fn rest_left(&self, now: Duration) -> Duration {
        self.rests.iter().filter_map(|rest| rest.debt_at(now)).min().unwrap_or(Duration::MAX)
    }
}

impl EpochLoad<'_> {
    /// Adds a proposal to the epoch, unless it has to wait.
    pub fn admits(&mut self, intent: &Intent) -> bool {
        let targets = if let Intent::Write(batch) = intent { &batch.targets[..] } else { &[] };
        let written = targets.iter().map(|target| target.index);
        let newcomers = BTreeSet::from_iter(written.filter(|index| !self.carried.contains(index)));
        let of_change = self.weight_of_change(intent);
        let weight = of_change + newcomers.iter().map(|&index| self.weight_of_mapping(index)).sum::<usize>();
        let number = usize::from(weight > MIDDLING);
        let lane = &mut self.lanes[number];
        let has_room = lane.of_changes == 0 || of_change == 0 || lane.of_changes + of_change <= MAX_WEIGHT_OF_CHANGES;
        if self.light + weight <= LIGHT {
            self.light += weight;
        } else if lane.is_rested && has_room {
            lane.of_changes += of_change;
            let rest = REST_FOR_A_BYTE.saturating_mul(weight.try_into().unwrap_or(u32::MAX));
            self.burden.rests[number].charge_at(self.now, rest, MAX_REST);
        } else {
            return false;
        }
        self.carried.extend(newcomers);
        true
    }

    fn weight_of_mapping(&mut self, index: IndexId) -> usize {
        let weigh = || self.catalog.entry(index).map_or(0, |entry| entry.index.for_epoch().schema.weight());
        *self.burden.weights.entry(index).or_insert_with(weigh)
    }

    /// What the members do to judge it.
    fn weight_of_change(&self, intent: &Intent) -> usize {
        let catalog = self.catalog;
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
            Intent::CreateToFill(_, _, schema, fill) => {
                of_mapping(schema.weight()) + of_comparing(1 + fill.aliases.len())
            }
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
}

#[test]
fn a_heavy_epoch_is_followed_by_a_rest_in_which_light_proposals_pass() {
    use crate::state::{Seal, State};
    use crate::{Batch, Proposal, ProposalId};
    use epochal_model::{LogTime, Schema, Sharding};

    let create = |(name, bytes): (&str, usize)| {
        let schema = Schema { meta: Some("x".repeat(bytes)), ..Schema::default() };
        let intent = Intent::CreateIndex(name.into(), Sharding::default(), schema, Vec::new());
        Proposal::new(ProposalId { gateway: 0, number: bytes as u64 }, LogTime(9), intent)
    };
    let mut state = State::default();
    let indexes = [("small", 10), ("middling", 200 << 10), ("large", 1 << 20), ("larger", 5 << 20)];
    state.seal(Seal { proposals: indexes.map(create).into(), ..Seal::default() });
    let write =
        |name| Intent::Write(Batch { targets: vec![state.catalog.target(name).unwrap().0], ..Batch::default() });
    let make = || create(("more", 3 << 20)).intent;
    let proposals = [write("larger"), make(), make(), write("small"), write("large"), write("larger")];

    let mut burden = Burden::default();
    let mut admitted = |millis| {
        let mut tally = burden.next_epoch(&state.catalog, Duration::from_millis(millis));
        proposals.each_ref().map(|intent| tally.admits(intent))
    };
    assert_eq!(admitted(0), [true, true, false, true, true, true]);
    assert_eq!(admitted(500), [false, false, false, true, false, false]);
    assert_eq!(admitted(700), [true, true, false, true, true, true]);

    let new_field = Intent::Remap(state.catalog.target("middling").unwrap().0, Default::default());
    let mut admits = |millis, intent| burden.next_epoch(&state.catalog, Duration::from_millis(millis)).admits(intent);
    let write = write("middling");
    assert_eq!([admits(701, &new_field), admits(702, &write), admits(750, &write)], [true, false, true]);
}
