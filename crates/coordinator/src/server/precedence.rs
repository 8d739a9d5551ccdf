//! Has writes and changes of their mappings' rules take turns.
//!
//! Such a change turns away every batch that was resolved before it, and every field that was discovered before it. A large
//! request takes a while to come again, and frequent changes would keep it out for good. So once it has been turned away
//! twice, the rules of its index stay as they are until it is in. It may never come again, as when the new rules refuse it,
//! so they wait for no more than twice as long as it has ever taken.
//!
//! A new flat or disabled object turns away only the batches that refuse a document for a limit, and waits only for those.
//! A batch that [brings](crate::growth) such a change waits likewise, unless it has a turn of its own.

use crate::catalog::Catalog;
use crate::{Grounds, Intent, Outcome, Proposal, Target, Verdict};
use epochal_model::{Epoch, IndexId, MappingChange};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

/// At most, in case two requests were taken for one. It is well within a change's usual timeout.
const FIRST_WAIT: Duration = Duration::from_secs(1);
/// By so much the next wait may be longer.
const GROWTH: u32 = 4;
const MAX_WAIT: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(super) struct Precedence(BTreeMap<Likeness, Reservation>);

/// A proposal comes again under a new id, but from the same gateway and with the same shares or fields. This is their hash.
type Likeness = u64;

struct Reservation {
    indexes: Vec<IndexId>,
    /// Whether flat and disabled objects have to wait too.
    is_for_a_limit: bool,
    /// When it was last turned away.
    epoch: Epoch,
    since: Duration,
    wait: Duration,
}

/// A proposal that a change of rules would turn away.
pub(super) struct Dependent {
    likeness: Likeness,
    targets: Vec<Target>,
    grounds: Option<Grounds>,
}

impl Dependent {
    pub fn of(proposal: &Proposal, catalog: &Catalog) -> Option<Dependent> {
        let mut likeness = DefaultHasher::new();
        proposal.id.gateway.hash(&mut likeness);
        let (targets, grounds) = match &proposal.intent {
            Intent::Write(batch) => {
                batch.shares.iter().for_each(|it| (it.index, it.partition, it.writes).hash(&mut likeness));
                (batch.targets.clone(), batch.grounds.0.clone())
            }
            Intent::Remap(target, change) if !changes_rules(catalog, target, change) => {
                (target.index, &change.objects).hash(&mut likeness);
                change.fields.iter().for_each(|field| field.path.hash(&mut likeness));
                (vec![target.clone()], None)
            }
            _ => return None,
        };
        Some(Dependent { likeness: likeness.finish(), targets, grounds })
    }
}

impl Precedence {
    /// Tells whether changes that have waited may now go on.
    pub fn note(&mut self, dependent: Dependent, verdict: &Verdict, catalog: &Catalog, now: Duration) -> bool {
        let Verdict::Decided(decision) = verdict else { return false };
        // A gateway may send a proposal several times, and each copy gets the first one's decision.
        if self.0.get(&dependent.likeness).is_some_and(|last| decision.epoch <= last.epoch) {
            return false;
        }
        let last = self.0.remove(&dependent.likeness);
        let has_new_rules = |target: &&Target| catalog.entry(target.index).is_some_and(|it| it.rules != target.rules);
        let has_room = dependent.grounds.is_some_and(|grounds| catalog.may_have_made_room(&grounds));
        let is_overtaken = has_room || dependent.targets.iter().any(|it| has_new_rules(&it));
        if matches!(decision.outcome, Ok(Outcome::Outdated)) && is_overtaken {
            let is_for_a_limit = has_room || last.as_ref().is_some_and(|last| last.is_for_a_limit);
            let wait = last.map_or(Duration::ZERO, |last| {
                let longest = (GROWTH * last.wait).clamp(FIRST_WAIT, MAX_WAIT);
                (2 * now.saturating_sub(last.since)).clamp(last.wait, longest)
            });
            let indexes = dependent.targets.iter().map(|target| target.index).collect();
            self.0.insert(
                dependent.likeness,
                Reservation { indexes, is_for_a_limit, epoch: decision.epoch, since: now, wait },
            );
            return false;
        }
        last.is_some()
    }

    /// Tells of each proposal for the next epoch whether it has to wait.
    pub fn holds_back<'a>(&mut self, catalog: &'a Catalog, now: Duration) -> impl Fn(&Proposal) -> bool + use<'a> {
        self.0.retain(|_, turn| now < turn.since + turn.wait + MAX_WAIT);
        let turns = self.0.iter().filter(|(_, turn)| now < turn.since + turn.wait);
        let awaited = BTreeSet::from_iter(turns.clone().map(|(&likeness, _)| likeness));
        let turns = turns.map(|(_, turn)| turn);
        let kept = BTreeSet::from_iter(turns.clone().flat_map(|turn| turn.indexes.clone()));
        let limited =
            BTreeSet::from_iter(turns.filter(|turn| turn.is_for_a_limit).flat_map(|turn| turn.indexes.clone()));
        move |proposal| {
            let waits = |target: &Target, change: &MappingChange| {
                kept.contains(&target.index) && changes_rules(catalog, target, change)
                    || limited.contains(&target.index)
                        && change.fields.iter().any(|field| field.flat || field.is_disabled())
            };
            match &proposal.intent {
                Intent::Write(batch) => {
                    let mut changes = batch.growth.0.iter().flat_map(|growth| &growth.changes);
                    changes.any(|(target, change)| waits(target, change))
                        && Dependent::of(proposal, catalog).is_some_and(|it| !awaited.contains(&it.likeness))
                }
                Intent::Remap(target, change) => waits(target, change),
                Intent::RemapAll(changes) => changes.iter().any(|(target, change)| waits(target, change)),
                _ => false,
            }
        }
    }
}

fn changes_rules(catalog: &Catalog, target: &Target, change: &MappingChange) -> bool {
    catalog.entry(target.index).is_some_and(|entry| entry.index.schema.may_get_new_rules(change))
}

#[test]
fn changes_wait_for_longer_each_time_that_a_batch_has_come_too_late() {
    use crate::state::tests::{batch, cluster, remap};
    let mut state = cluster();
    let strict = MappingChange { unknown_fields: Some(epochal_model::UnknownFields::Refuse), ..Default::default() };
    remap(&mut state, strict);
    let catalog = &state.catalog;
    let proposal =
        Proposal::new(crate::ProposalId { gateway: 1, number: 1 }, Default::default(), Intent::Write(batch()));
    let note = |precedence: &mut Precedence, outcome, now| {
        let verdict = Verdict::Decided(crate::Decision { epoch: Epoch(now), outcome: Ok(outcome) });
        precedence.note(Dependent::of(&proposal, catalog).unwrap(), &verdict, catalog, Duration::from_secs(now))
    };
    let waits = |precedence: &mut Precedence, change: &MappingChange, now| {
        let target = batch().targets.remove(0);
        let growth = crate::Growth {
            changes: vec![(target.clone(), change.clone())],
            read_set: Default::default(),
            rehearsed_at: Default::default(),
        };
        let bringer = crate::Batch { growth: epochal_compat::Since(Some(growth.into())), ..batch() };
        let holds_back = precedence.holds_back(catalog, Duration::from_secs(now));
        let waits = |gateway, intent| {
            holds_back(&Proposal::new(crate::ProposalId { gateway, number: 2 }, Default::default(), intent))
        };
        let has_to = waits(2, Intent::Remap(target, change.clone()));
        assert_eq!([1, 2].map(|gateway| waits(gateway, Intent::Write(bringer.clone()))), [false, has_to]);
        has_to
    };
    let lax = MappingChange { unknown_fields: Some(epochal_model::UnknownFields::Add), ..Default::default() };
    let growth = MappingChange { objects: vec!["new".into()], ..Default::default() };
    let precedence = &mut Precedence::default();
    note(precedence, Outcome::Outdated, 0);
    assert!(!waits(precedence, &lax, 0));
    for (now, wait) in [(5, 1), (10, 4), (15, 10), (16, 10)] {
        note(precedence, Outcome::Outdated, now);
        assert!(!waits(precedence, &growth, now));
        assert!(waits(precedence, &lax, now + wait - 1) && !waits(precedence, &lax, now + wait));
    }
    assert!(note(precedence, Outcome::Written(Vec::new()), 20));
    assert!(!waits(precedence, &lax, 20));
}
