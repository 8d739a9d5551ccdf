//! Keeps what earlier epochs have spent, and makes the next one's [`Budget`] of that.

use super::debts::{Debts, is_ordinary_write};
use super::weights::Weights;
use super::window::Window;
use super::{Budget, Choice, Class, Demand, PARTS, Price, Share, share_out};
use crate::server::pace::ClusterSize;
use crate::tuning::pace::MAX_TRANSIT_BESIDE_BULKS;
use crate::{Catalog, Intent, Proposal, ProposalId, Sender};
use epochal_platform::TokenBucket;
use std::collections::BTreeMap;
use std::time::Duration;

/// For so long after an edit has been applied, another is expected.
pub(super) const SPELL: Duration = Duration::from_secs(1);
/// A stall is not always the fault of its epoch.
pub(super) const MAX_REST: Duration = Duration::from_secs(2);
/// This makes 16 MB a second for each lane.
const REST_FOR_A_BYTE: Duration = Duration::from_nanos(60);
/// A proposal that waits for a second is handed back.
pub(super) const MAX_REST_OF_A_LANE: Duration = Duration::from_millis(800);
/// For so long after a paced batch, another is expected.
const SPELL_OF_BULKS: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct Accounts {
    /// The batches that the watermark has yet to cover.
    under_way: BTreeMap<ProposalId, (Share, Price)>,
    window: Window,
    debts: Debts,
    weights: Weights,
    /// When a client's edit last came, until it has been applied. Nobody waits for the cluster's own, which go on throughout a load.
    awaited_edit: Option<Duration>,
    spell_ends: Duration,
    /// When anything last came from a client that is never paced, such as a step of a request that has many.
    last_unpaced: Duration,
    /// When the watermark last reached a paced batch.
    last_finished: Duration,
    rest_ends: Duration,
    rests_of_lanes: [TokenBucket<Duration>; 2],
}

/// What one epoch has taken, which is [given back](Accounts::finish) when the watermark reaches it.
pub(crate) struct Spent {
    batches: Vec<ProposalId>,
    sealed_at: Duration,
    /// The paced work in it and before it, unless a second try makes that a poor measure.
    work: Option<u64>,
    is_calm: bool,
}

impl Accounts {
    pub fn note_arrival(&mut self, proposal: &Proposal, price: Price, sender: Sender, now: Duration) {
        self.debts.note_arrival(proposal, sender, now);
        if sender != Sender::Cluster && price.class == Class::Edit {
            self.last_unpaced = now;
            self.awaited_edit = is_ordinary_write(proposal).then_some(now).or(self.awaited_edit);
        }
    }

    /// How long a second try has to wait, if at all.
    pub fn debt(&self, proposal: &Proposal, now: Duration) -> Option<Duration> {
        self.debts.wait_of(proposal, now)
    }

    fn is_beside_edits(&self, now: Duration) -> bool {
        self.awaited_edit.is_some() || now < self.spell_ends
    }

    /// What these could put in the next epoch. Beside edits that leaves out the paced ones, most of which have to wait.
    pub fn ready(&self, waiting: impl Iterator<Item = Price>, now: Duration) -> u64 {
        waiting.filter(|price| price.class == Class::Edit || !self.is_beside_edits(now)).map(|it| it.allowance).sum()
    }

    /// The time that the pause between epochs is to go by. Edits that wait for a bulk must not wait out a long pause too.
    pub fn transit_for_pause(&self, measured: Duration, now: Duration) -> Duration {
        let has_bulks =
            self.work_of(|share, _| share != Share::Unpaced) > 0 || now < self.last_finished + SPELL_OF_BULKS;
        let most = MAX_TRANSIT_BESIDE_BULKS.max(self.window.quickest());
        if has_bulks && self.is_beside_edits(now) { measured.min(most) } else { measured }
    }

    /// Until the next rest ends.
    pub fn rest_left(&self, now: Duration) -> Duration {
        let rests = self.rests_of_lanes.into_iter().chain([TokenBucket(self.rest_ends)]);
        rests.filter_map(|rest| rest.debt_at(now)).min().unwrap_or(Duration::MAX)
    }

    fn work_of(&self, is_meant: impl Fn(Share, Class) -> bool) -> u64 {
        self.under_way.values().filter(|(share, price)| is_meant(*share, price.class)).map(|(_, it)| it.work).sum()
    }

    /// Tells which of these proposals the next epoch takes, if it has room for so much allowance. Their ids differ.
    pub fn spend(
        &mut self,
        waiting: &[(&Proposal, Price)],
        catalog: &Catalog,
        (allowance, size): (u64, ClusterSize),
        now: Duration,
    ) -> (Vec<bool>, Spent) {
        let demands = Vec::from_iter(waiting.iter().map(|&(proposal, price)| Demand {
            age: (proposal.deadline, proposal.id),
            // A copy only learns its decision.
            price: if self.under_way.contains_key(&proposal.id) { Price::default() } else { price },
            weight_of_change: super::weights::of_change(&proposal.intent, catalog),
            mappings: self.weights.of_mappings(&proposal.intent, catalog),
        }));
        let Choice { shares, weights } = share_out(&demands, self.budget(&demands, allowance, size, now));
        for (rest, weight) in self.rests_of_lanes.iter_mut().zip(weights) {
            rest.charge_at(
                now,
                REST_FOR_A_BYTE.saturating_mul(weight.try_into().unwrap_or(u32::MAX)),
                MAX_REST_OF_A_LANE,
            );
        }

        let taken = || waiting.iter().zip(&shares).filter_map(|(&(proposal, price), &it)| Some((proposal, price, it?)));
        let has_writes = taken().any(|(proposal, ..)| is_ordinary_write(proposal));
        let mut batches = Vec::new();
        for (proposal, price, share) in taken().filter(|(proposal, ..)| matches!(proposal.intent, Intent::Write(_))) {
            if let std::collections::btree_map::Entry::Vacant(place) = self.under_way.entry(proposal.id) {
                place.insert((share, price));
                self.debts.begin(proposal, has_writes);
                batches.push(proposal.id);
            }
        }
        let spent = Spent {
            batches,
            sealed_at: now,
            work: (self.work_of(|_, class| class == Class::SecondTry) == 0)
                .then(|| self.work_of(|share, _| share != Share::Unpaced)),
            is_calm: self.work_of(|_, class| class != Class::Edit) == 0,
        };
        (shares.iter().map(Option::is_some).collect(), spent)
    }

    fn budget(&self, demands: &[Demand], allowance: u64, size: ClusterSize, now: Duration) -> Budget {
        let is_beside_edits = self.is_beside_edits(now);
        // Edits may take all the time that an epoch is allowed, and must still leave the others their share.
        let new_edits = demands.iter().filter(|it| it.price.class == Class::Edit).map(|it| it.price.work);
        let of_edits = self.work_of(|_, class| class == Class::Edit) + new_edits.sum::<u64>().min(allowance);
        Budget {
            allowance,
            window: self.window.at(now, is_beside_edits, size).max(of_edits / (PARTS - 1)),
            is_beside_edits,
            of_oldest: self.work_of(|share, _| share == Share::Oldest),
            of_cheapest: self.work_of(|share, _| share == Share::Cheapest),
            is_oldest_resting: now < self.rest_ends,
            is_lane_resting: self.rests_of_lanes.map(|rest| rest.debt_at(now).is_some()),
        }
    }

    /// Takes note that the watermark has reached an epoch, or that it was not sealed after all. Tells whether that makes room.
    pub fn finish(&mut self, Spent { batches, sealed_at, work, is_calm }: Spent, now: Duration) -> bool {
        let finished = batches.iter().filter_map(|id| self.under_way.remove(id));
        let paced = Vec::from_iter(finished.filter(|&(share, _)| share != Share::Unpaced));
        if self.awaited_edit.take_if(|came| *came <= sealed_at).is_some() {
            self.spell_ends = now + SPELL;
        }
        if is_calm {
            self.window.observe_calm(now - sealed_at);
        }
        let Some(smallest) = paced.iter().map(|(_, price)| price.work).min() else { return false };
        if let Some(work) = work {
            self.window.observe(work, smallest, now - sealed_at, now);
        }
        let took = now - sealed_at.max(std::mem::replace(&mut self.last_finished, now));
        // Those that have queued behind it get on before the next. A load gains nothing by resting for itself.
        if paced.iter().any(|&(share, _)| share == Share::Oldest) && self.last_unpaced > sealed_at {
            let overrun = took.saturating_sub(self.window.allowed(self.is_beside_edits(now)));
            self.rest_ends = self.rest_ends.max(now + (2 * overrun).min(took * 3 / 4).min(MAX_REST));
        }
        self.debts.finish(&batches, took, now);
        true
    }
}
