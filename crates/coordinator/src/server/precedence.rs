//! Has writes and changes of their mappings' rules take turns.
//!
//! Such a change turns away every batch that was aimed before it, and every field that was discovered before it. A large
//! request takes a while to come again, and frequent changes would keep it out for good. So once it has been turned away,
//! the rules of its index stay as they are until it is in. Nobody knows how long that takes, or whether its client is still
//! there, so they wait for a time that doubles whenever it was too short.

use crate::catalog::Catalog;
use crate::{Intent, Outcome, Proposal, Target, Verdict};
use epochal_model::{IndexId, MappingChange};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Well within a change's usual timeout.
const FIRST_WAIT: Duration = Duration::from_secs(2);
const MAX_WAIT: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(super) struct Precedence(BTreeMap<Likeness, Turn>);

/// A proposal comes again under a new id, but from the same gateway and with as many writes.
type Likeness = (u64, u64);

struct Turn {
    indexes: Vec<IndexId>,
    wait: Duration,
    until: Duration,
}

/// A proposal that a change of rules would turn away.
pub(super) struct Dependent {
    likeness: Likeness,
    targets: Vec<Target>,
}

impl Dependent {
    pub fn of(proposal: &Proposal, catalog: &Catalog) -> Option<Dependent> {
        let (writes, targets) = match &proposal.intent {
            Intent::Write(batch) => (batch.shares.iter().map(|it| u64::from(it.writes)).sum(), batch.targets.clone()),
            Intent::Remap(target, change) if !changes_rules(catalog, target, change) => (0, vec![target.clone()]),
            _ => return None,
        };
        Some(Dependent { likeness: (proposal.id.gateway, writes), targets })
    }
}

impl Precedence {
    /// Tells whether changes that have waited may now go on.
    pub fn note(&mut self, dependent: Dependent, verdict: &Verdict, catalog: &Catalog, now: Duration) -> bool {
        let Verdict::Decided(decision) = verdict else { return false };
        let last = self.0.remove(&dependent.likeness);
        let has_new_rules = |target: &&Target| catalog.entry(target.index).is_some_and(|it| it.rules != target.rules);
        if matches!(decision.outcome, Ok(Outcome::Outdated)) && dependent.targets.iter().any(|it| has_new_rules(&it)) {
            let wait = match &last {
                Some(last) if last.until < now => MAX_WAIT.min(2 * last.wait),
                Some(last) => last.wait,
                None => FIRST_WAIT,
            };
            let indexes = dependent.targets.iter().map(|target| target.index).collect();
            self.0.insert(dependent.likeness, Turn { indexes, wait, until: now + wait });
            return false;
        }
        last.is_some()
    }

    /// Tells of each proposal for the next epoch whether it has to wait.
    pub fn holds_back<'a>(&mut self, catalog: &'a Catalog, now: Duration) -> impl Fn(&Intent) -> bool + use<'a> {
        self.0.retain(|_, turn| now < turn.until + MAX_WAIT);
        let turns = self.0.values().filter(|turn| now < turn.until);
        let kept = BTreeSet::from_iter(turns.flat_map(|turn| turn.indexes.iter().copied()));
        move |intent| {
            let waits =
                |target: &Target, change| kept.contains(&target.index) && changes_rules(catalog, target, change);
            match intent {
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
        let verdict = Verdict::Decided(crate::Decision { epoch: Default::default(), outcome: Ok(outcome) });
        precedence.note(Dependent::of(&proposal, catalog).unwrap(), &verdict, catalog, Duration::from_secs(now))
    };
    let waits = |precedence: &mut Precedence, change: &MappingChange, now| {
        let intent = Intent::Remap(batch().targets.remove(0), change.clone());
        precedence.holds_back(catalog, Duration::from_secs(now))(&intent)
    };
    let lax = MappingChange { unknown_fields: Some(epochal_model::UnknownFields::Add), ..Default::default() };
    let growth = MappingChange { objects: vec!["new".into()], ..Default::default() };
    let precedence = &mut Precedence::default();
    for (now, wait) in [(0, 2), (3, 4), (10, 8)] {
        note(precedence, Outcome::Outdated, now);
        assert!(!waits(precedence, &growth, now));
        assert!(waits(precedence, &lax, now + wait - 1) && !waits(precedence, &lax, now + wait));
    }
    assert!(note(precedence, Outcome::Written(Vec::new()), 11));
    assert!(!waits(precedence, &lax, 11));
}
