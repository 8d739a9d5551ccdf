//! Has the writes to an index wait for a moment, so that a live reindex can copy the last of them and take over.
//! Before that, it slows them down if the reindex cannot keep up with them: first by a delay, and then by a *ration* for bulks.
//!
//! Only the leader knows of a hold, and no answer depends on it: a [switch](crate::Switch) checks for itself that it has
//! missed no write.

use crate::{Catalog, Intent, JobEffect, PROPOSAL_TTL, Proposal, ProposalId};
use epochal_model::IndexId;
use epochal_platform::TokenBucket;
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_HOLD: Duration = Duration::from_secs(2);
/// A write may wait for two batches of its gateway, and must not time out.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Enough clients keep any rate in spite of that. So if a job asks for a longer delay, bulks get only so many writes in that time.
const RATION: u32 = 8192;
/// Smaller requests are never put off, though they count.
const MIN_WRITES_OF_A_BULK: u32 = 10;
/// A job asks again at each step.
const DELAY_LASTS: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Holds {
    /// Until when each index is held.
    held: BTreeMap<IndexId, Duration>,
    /// By how much each batch for an index is delayed, and until when.
    slowed: BTreeMap<IndexId, (Duration, Duration)>,
    rations: BTreeMap<IndexId, TokenBucket<Duration>>,
    waits: Waits,
}

/// Since when some proposals have been made to wait. They may be handed back and sent again meanwhile.
#[derive(Default)]
pub(super) struct Waits(BTreeMap<ProposalId, Duration>);

impl Waits {
    pub fn is_within(&mut self, longest: Duration, proposal: &Proposal, now: Duration) -> bool {
        now < *self.0.entry(proposal.id).or_insert(now) + longest
    }

    pub fn forget_expired(&mut self, now: Duration) {
        self.0.retain(|_, since| now < *since + PROPOSAL_TTL);
    }
}

impl Holds {
    /// Takes note of the proposals of an epoch.
    pub fn observe(&mut self, proposals: &[Proposal], now: Duration) {
        self.held.retain(|_, until| now < *until);
        self.slowed.retain(|_, (delay, until)| now < *until && !delay.is_zero());
        self.rations.retain(|index, _| self.slowed.contains_key(index));
        self.waits.forget_expired(now);
        for proposal in proposals {
            let Intent::KeepStep(step) = &proposal.intent else { continue };
            match step.effect {
                Some(JobEffect::HoldWrites(index, length)) => _ = self.held.insert(index, now + length.min(MAX_HOLD)),
                Some(JobEffect::SlowWrites(index, delay)) => {
                    self.slowed.insert(index, (delay, now + DELAY_LASTS));
                }
                _ => {}
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn is_slowing(&self) -> bool {
        !self.slowed.is_empty()
    }

    /// Counts a batch that has just arrived against its indexes' rations, or tells how long it has to be put off.
    pub fn put_off(&mut self, proposal: &Proposal, catalog: &Catalog, now: Duration) -> Option<Duration> {
        let Intent::Write(batch) = &proposal.intent else { return None };
        let rationed = self.slowed.iter().filter(|&(&index, &(delay, _))| {
            delay > MAX_DELAY && !self.waits.0.contains_key(&proposal.id) && catalog.mirrors().any(|it| it.0 == index)
        });
        for (&index, &(delay, _)) in rationed {
            let writes: u32 = batch.shares.iter().filter(|it| it.index == index).map(|share| share.writes).sum();
            let ration = self.rations.entry(index).or_default();
            let debt = ration.debt_at(now + MAX_DELAY);
            if debt.is_some() && writes >= MIN_WRITES_OF_A_BULK * batch.requests.max(1) {
                return debt.max(Some(MAX_DELAY));
            }
            ration.charge_at(now, delay / RATION * writes, DELAY_LASTS);
        }
        None
    }

    /// After the switch a batch goes on at once, to be turned away and resolved again.
    pub fn holds_back(&mut self, proposal: &Proposal, catalog: &Catalog, now: Duration) -> bool {
        let Intent::Write(batch) = &proposal.intent else { return false };
        let mut waits = |index| {
            let slowed = self.slowed.get(&index).filter(|_| catalog.mirrors().any(|(source, _)| source == index));
            slowed.is_some_and(|&(delay, _)| self.waits.is_within(delay.min(MAX_DELAY), proposal, now))
                || self.held.get(&index).is_some_and(|&until| now < until)
        };
        batch.targets.iter().any(|target| waits(target.index) && catalog.holds(target))
    }
}
