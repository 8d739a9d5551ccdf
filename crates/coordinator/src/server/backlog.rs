//! Bounds the work that is sealed ahead of the watermark.
//!
//! A write waits for all that was sealed before it, and a batch may spend the whole of its allowance, however cheap others
//! like it have been. So batches of *heavy* requests wait here, oldest first, while light proposals pass them. While light
//! writes are arriving, only as many are let in as delay an epoch by [`MAX_DELAY`], which their latest epochs tell. Otherwise
//! as many as take [`MAX_TRANSIT_OF_A_LOAD`], up to a bound that grows with the partitions. If an epoch
//! of them has kept others waiting for long, the next waits about as long again, which lets requests of many steps get on.
//! After a lesser delay it waits too, and likewise while light epochs are slow, since the cores or the disks are then short.
//! All that is only for clients. The cluster reissues documents throughout a first load, and nobody waits for those.
//!
//! A [second try](crate::Batch::second_try) can be a patch of ten bytes that takes many seconds. That time is owed afterwards, and
//! no other second try is taken until it has been paid. Only here can that be counted, as they may go to any gateway and partition.
//! One that may take longer than other writes can wait is taken only after a [`LULL`] in those.

use crate::tuning::pace::{MAX_EPOCH_WORK, MAX_TRANSIT_BESIDE_BULKS};
use crate::{Intent, Proposal, ProposalId, Sender};
use epochal_model::cost::MAX_LIGHT_ALLOWANCE;
use epochal_platform::TokenBucket;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// What one request may have at one partition. A batch with more goes by itself.
const MAX_UNDER_WAY: u64 = 1_200_000_000;
/// A cluster with more partitions than this may have that much for each so many, if it gets through them soon.
const USUAL_PARTITIONS: u64 = 4;
/// The first light write after a load's quiet spell may wait so long.
const MAX_TRANSIT_OF_A_LOAD: Duration = Duration::from_millis(500);
/// One batch of up to this may always be under way, so an ordinary bulk does not queue behind another client's great ones.
const MIDDLING: u64 = 128_000_000;
/// What heavy batches may add to the time that a light write takes.
const MAX_DELAY: Duration = Duration::from_millis(60);
/// For so long after a light write, another is expected.
const LIGHT_SPELL: Duration = Duration::from_secs(1);
/// After a longer pause, heavy batches may be another client's and far slower, so they begin again with one at a time.
const BUDGET_LASTS: Duration = Duration::from_secs(2);
/// A stall is not always the fault of its epoch.
const MAX_REST: Duration = Duration::from_secs(2);
/// Slow light epochs keep heavy batches out for only so long after the last, or several streams of those would time out.
const MAX_GIVING_WAY: Duration = Duration::from_millis(300);
/// The quickest transit rises to the usual one over about so many epochs.
const EPOCHS_REMEMBERED: u32 = 1024;
/// A second try that takes no more owes nothing. It does for any document that is not outgrown.
const FREE_TIME: Duration = Duration::from_secs(1);
/// So other writes have three quarters of the time.
const DEBT_FOR_A_SECOND: u32 = 3;
const MAX_DEBT: Duration = Duration::from_secs(60);
/// No client may have written for so long before a second try with more than [`MAX_UNDER_WAY`].
const LULL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Backlog {
    /// The allowances of the heavy batches that the watermark has yet to cover.
    under_way: BTreeMap<ProposalId, u64>,
    last_light: Duration,
    last_middling: Duration,
    last_finished: Duration,
    light_spell_ends: Duration,
    /// When a client's write last came.
    last_write: Duration,
    /// How long an epoch takes to reach the watermark while no heavy batch is under way.
    usual_transit: Duration,
    /// How long the quickest of those have lately taken. Unlike the usual time, it does not grow with the flushes that bulks cause.
    quickest_transit: Option<Duration>,
    /// The allowance that may be under way during a spell of light writes, as it was last measured.
    budget: u64,
    /// The same at other times, if that is more than [`MAX_UNDER_WAY`].
    budget_of_a_load: u64,
    pub partitions: u32,
    rest_ends: Duration,
    /// The one that is under way.
    second_try: Option<SecondTry>,
    debts: BTreeMap<Sender, TokenBucket<Duration>>,
}

struct SecondTry {
    id: ProposalId,
    sender: Sender,
    holds_up_writes: bool,
}

/// The sender, if it is one.
fn second_try(proposal: &Proposal) -> Option<Sender> {
    let Intent::Write(batch) = &proposal.intent else { return None };
    batch.second_try.0
}

/// A batch without requests only [ends a turn](super::contests).
fn is_other_write(proposal: &Proposal) -> bool {
    matches!(&proposal.intent, Intent::Write(batch) if batch.requests > 0) && second_try(proposal).is_none()
}

pub(super) fn allowance(proposal: &Proposal) -> u64 {
    if let Intent::Write(batch) = &proposal.intent { batch.allowance } else { 0 }
}

/// The allowance of a batch of heavy requests.
fn heavy_allowance(proposal: &Proposal) -> Option<u64> {
    let Intent::Write(batch) = &proposal.intent else { return None };
    Some(batch.allowance).filter(|&allowance| allowance > MAX_LIGHT_ALLOWANCE * u64::from(batch.requests))
}

impl Backlog {
    pub fn note_arrival(&mut self, proposal: &Proposal, sender: Sender, now: Duration) {
        match heavy_allowance(proposal) {
            _ if sender == Sender::Cluster => {}
            None if is_other_write(proposal) => (self.last_light, self.light_spell_ends) = (now, now + LIGHT_SPELL),
            None => self.last_light = now,
            Some(..=MIDDLING) => self.last_middling = now,
            Some(_) => {}
        }
        if sender != Sender::Cluster && is_other_write(proposal) {
            self.last_write = now;
        }
        if let Some(under_way) = &mut self.second_try {
            under_way.holds_up_writes |= is_other_write(proposal);
        }
    }

    /// What these proposals could put in the next epoch. Beside light writes that leaves out the heavy ones, most of which
    /// have to wait.
    pub fn ready<'a>(&self, waiting: impl Iterator<Item = &'a Proposal>, now: Duration) -> u64 {
        let ready = waiting.filter(|proposal| now >= self.light_spell_ends || heavy_allowance(proposal).is_none());
        ready.map(allowance).sum()
    }

    /// The time that the pause between epochs is to go by. Light writes that wait for a bulk must not wait out a long pause too.
    pub fn transit_for_pause(&self, measured: Duration, now: Duration) -> Duration {
        let has_bulks = !self.under_way.is_empty() || now < self.last_finished + MAX_GIVING_WAY;
        let most = MAX_TRANSIT_BESIDE_BULKS.max(self.quickest_transit.unwrap_or_default());
        if has_bulks && now < self.light_spell_ends { measured.min(most) } else { measured }
    }

    /// How long a proposal has to wait for what earlier second tries owe, or for a lull, if at all.
    pub fn debt(&self, proposal: &Proposal, now: Duration) -> Option<Duration> {
        let owed = self.debts.get(&second_try(proposal)?).and_then(|debts| debts.debt_at(now));
        let needs_lull = allowance(proposal) > MAX_UNDER_WAY && !self.under_way.contains_key(&proposal.id);
        owed.max((self.last_write + LULL).checked_sub(now).filter(|wait| needs_lull && !wait.is_zero()))
    }

    /// Those of these proposals that have to wait for a later epoch.
    pub fn held_back<'a>(&self, waiting: impl Iterator<Item = &'a Proposal>, now: Duration) -> BTreeSet<ProposalId> {
        // A proposal is sent again and again while it waits, and keeps its deadline though it loses its place.
        let new = waiting.filter(|proposal| !self.under_way.contains_key(&proposal.id));
        let (indebted, new): (Vec<_>, Vec<_>) = new.partition(|proposal| self.debt(proposal, now).is_some());
        let by_age =
            BTreeMap::from_iter(new.into_iter().filter_map(|it| Some(((it.deadline, it.id), heavy_allowance(it)?))));
        let mut total: u64 = self.under_way.values().sum();
        let mut has_middling = self.under_way.values().any(|&allowance| allowance <= MIDDLING);
        let of_a_load = MAX_UNDER_WAY.max(self.budget_of_a_load);
        let beside_light = if now <= self.last_finished + BUDGET_LASTS { self.budget } else { 0 };
        let budget = if now < self.light_spell_ends { beside_light } else { of_a_load };
        let mut held = BTreeSet::new();
        for ((_, id), allowance) in by_age {
            let is_next = held.is_empty() && now >= self.rest_ends;
            let has_room = total <= MIDDLING || total + allowance <= budget;
            if is_next && has_room || allowance <= MIDDLING && !has_middling {
                total += allowance;
                has_middling |= allowance <= MIDDLING;
            } else {
                held.insert(id);
            }
        }
        held.extend(indebted.iter().map(|proposal| proposal.id));
        held
    }

    /// Takes note of an epoch, and gives the batches that are to be [finished](Self::finish).
    pub fn begin(&mut self, proposals: &[Proposal]) -> Vec<ProposalId> {
        let mut new = proposals.iter().filter(|proposal| !self.under_way.contains_key(&proposal.id));
        if let Some((id, sender)) = new.find_map(|proposal| Some((proposal.id, second_try(proposal)?))) {
            self.second_try = Some(SecondTry { id, sender, holds_up_writes: proposals.iter().any(is_other_write) });
        }
        let heavy = proposals.iter().filter_map(|proposal| Some((proposal.id, heavy_allowance(proposal)?)));
        heavy.filter(|&(id, allowance)| self.under_way.insert(id, allowance).is_none()).map(|(id, _)| id).collect()
    }

    /// Takes note that the watermark has reached an epoch, or that it was not sealed after all.
    pub fn finish(&mut self, batches: &[ProposalId], sealed_at: Duration, now: Duration) {
        let transit = now - sealed_at;
        let allowed = self.quickest_transit.unwrap_or_default() + MAX_DELAY;
        let rest_after = |took: Duration| (2 * took.saturating_sub(allowed)).min(took * 3 / 4).min(MAX_REST);
        let has_delayed_writes = self.light_spell_ends > sealed_at + LIGHT_SPELL;
        if batches.is_empty() {
            if self.under_way.is_empty() && self.last_finished <= sealed_at {
                self.usual_transit = (3 * self.usual_transit + transit.min(MAX_REST)) / 4;
                let quickest = self.quickest_transit.map_or(transit, |it| it.min(transit));
                self.quickest_transit = Some(quickest + (transit - quickest).min(MAX_DELAY) / EPOCHS_REMEMBERED);
                if has_delayed_writes && !self.last_finished.is_zero() {
                    let rest_ends = (now + rest_after(transit)).min(self.last_finished + MAX_GIVING_WAY);
                    self.rest_ends = self.rest_ends.max(rest_ends);
                }
            }
            return;
        }
        // By Little's law, so much would have taken just the time that is allowed.
        let under_way = self.under_way.values().sum::<u64>() as f64;
        let most = MAX_UNDER_WAY * u64::from(self.partitions).max(USUAL_PARTITIONS) / USUAL_PARTITIONS;
        let fitting = |allowed| most.min((under_way / transit.div_duration_f64(allowed)) as u64);
        self.budget = fitting(self.usual_transit + MAX_DELAY);
        self.budget_of_a_load = fitting(MAX_TRANSIT_OF_A_LOAD);

        // Middling batches that wait only for their like are a load, which gains nothing by resting for itself.
        let had_great = batches.iter().any(|id| self.under_way.get(id) > Some(&MIDDLING));
        self.under_way.retain(|id, _| !batches.contains(id));
        let took = now - sealed_at.max(std::mem::replace(&mut self.last_finished, now));
        if self.last_light > sealed_at || had_great && self.last_middling > sealed_at {
            self.rest_ends = self.rest_ends.max(now + took.saturating_sub(MAX_EPOCH_WORK).min(MAX_REST));
        }
        if has_delayed_writes {
            self.rest_ends = self.rest_ends.max(now + rest_after(took));
        }
        if let Some(finished) = self.second_try.take_if(|it| batches.contains(&it.id)).filter(|it| it.holds_up_writes) {
            let debt = if took > FREE_TIME { DEBT_FOR_A_SECOND * took } else { Duration::ZERO };
            self.debts.entry(finished.sender).or_default().charge_at(now, debt, MAX_DEBT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use epochal_model::LogTime;

    const SECOND: Duration = Duration::from_secs(1);

    fn batch(number: u64, allowance: u64) -> Proposal {
        let intent = Intent::Write(crate::Batch { requests: 1, allowance, ..Default::default() });
        Proposal::new(ProposalId { gateway: 0, number }, LogTime(number), intent)
    }

    fn held(backlog: &Backlog, waiting: &[Proposal], now: Duration) -> Vec<u64> {
        backlog.held_back(waiting.iter(), now).iter().map(|id| id.number).collect()
    }

    #[test]
    fn heavy_batches_go_by_their_age_as_far_as_there_is_room() {
        let third = MAX_UNDER_WAY / 3;
        let waiting = [batch(4, third), batch(3, 2 * third), batch(2, third), batch(1, third), batch(1, third)];
        assert_eq!(held(&Backlog::default(), &waiting, SECOND), [3, 4]);
        assert_eq!(held(&Backlog::default(), &[batch(1, 9 * third), batch(2, third)], SECOND), [2]);
    }

    #[test]
    fn light_batches_and_one_middling_one_pass_those_that_wait() {
        let mut backlog = Backlog::default();
        backlog.begin(&[batch(1, MAX_UNDER_WAY)]);
        let allowances = [MAX_UNDER_WAY, MAX_UNDER_WAY, MIDDLING, MIDDLING, MAX_LIGHT_ALLOWANCE];
        let waiting = Vec::from_iter((1..).zip(allowances).map(|(number, allowance)| batch(number, allowance)));
        assert_eq!(held(&backlog, &waiting, SECOND), [2, 4]);
    }

    #[test]
    fn while_light_writes_arrive_heavy_ones_get_what_the_replicas_apply_in_a_moment() {
        let sixth = MAX_UNDER_WAY / 6;
        let bulks = |first| Vec::from_iter((first..first + 6).map(|number| batch(number, sixth)));
        for (usual, with_bulks, expected) in [(10, 50, 6), (10, 200, 2), (10, 1000, 1), (200, 250, 6)] {
            let mut backlog = Backlog::default();
            (0..30).for_each(|_| backlog.finish(&[], Duration::ZERO, Duration::from_millis(usual)));
            let first = backlog.begin(&bulks(0));
            backlog.finish(&first, SECOND, SECOND + Duration::from_millis(with_bulks));
            backlog.note_arrival(&batch(99, 1), Sender::AnyClient, 3 * SECOND);
            let let_in = |now| 6 - held(&backlog, &bulks(10), now).len();
            assert_eq!([let_in(3 * SECOND), let_in(3 * SECOND + LIGHT_SPELL)], [expected, 6]);
        }
    }

    #[test]
    fn heavy_batches_that_follow_a_pause_begin_with_one_beside_light_writes() {
        let bulks = |first| Vec::from_iter((first..first + 3).map(|number| batch(number, MAX_UNDER_WAY / 3)));
        let mut backlog = Backlog::default();
        let cheap = backlog.begin(&bulks(0));
        backlog.finish(&cheap, SECOND, SECOND + Duration::from_millis(1));
        backlog.note_arrival(&batch(99, 1), Sender::AnyClient, 5 * SECOND);
        assert_eq!(held(&backlog, &bulks(10), 5 * SECOND), [11, 12]);
    }

    #[test]
    fn a_load_has_more_under_way_where_there_are_more_partitions_and_they_keep_up() {
        let bulks = |first| Vec::from_iter((first..first + 40).map(|number| batch(number, MAX_UNDER_WAY / 6)));
        for (partitions, millis, expected) in [(4, 50, 6), (16, 50, 24), (16, 250, 12), (16, 2000, 6)] {
            let mut backlog = Backlog { partitions, ..Backlog::default() };
            let first = backlog.begin(&bulks(0)[..6]);
            backlog.finish(&first, SECOND, SECOND + Duration::from_millis(millis));
            assert_eq!(40 - held(&backlog, &bulks(50), 9 * SECOND).len(), expected);
        }
    }

    fn as_second_try(mut proposal: Proposal, sender: Sender) -> Proposal {
        let Intent::Write(batch) = &mut proposal.intent else { unreachable!() };
        batch.second_try.0 = Some(sender);
        proposal
    }

    #[test]
    fn only_the_greatest_second_tries_wait_for_a_lull_in_the_writes_of_clients() {
        let mut backlog = Backlog::default();
        backlog.note_arrival(&batch(1, 1), Sender::AnyClient, SECOND);
        backlog.note_arrival(&batch(2, 1), Sender::Cluster, LULL);
        let debt = |allowance, now| backlog.debt(&as_second_try(batch(3, allowance), Sender::AnyClient), now);
        assert_eq!([LULL, LULL + SECOND].map(|now| debt(MAX_UNDER_WAY + 1, now)), [Some(SECOND), None]);
        assert_eq!(debt(MAX_UNDER_WAY, LULL), None);
    }

    #[test]
    fn a_second_try_that_has_held_up_a_write_keeps_out_only_those_of_its_sender() {
        let second_try = |number, sender| as_second_try(batch(number, MAX_UNDER_WAY / 2 + 1), sender);
        for in_its_epoch in [1, 2] {
            let mut backlog = Backlog::default();
            let first = backlog.begin(&[second_try(1, Sender::AnyClient), batch(2, 1)][..in_its_epoch]);
            backlog.finish(&first, Duration::ZERO, 5 * SECOND);
            let waiting = [second_try(3, Sender::AnyClient), second_try(4, Sender::Cluster)];
            assert_eq!(held(&backlog, &waiting, 19 * SECOND), if in_its_epoch == 1 { [4] } else { [3] });
            assert_eq!(held(&backlog, &waiting, 20 * SECOND), [4]);
        }
    }

    #[test]
    fn light_writes_that_have_queued_behind_one_bulk_are_sealed_before_the_next() {
        let mut backlog = Backlog::default();
        let first = backlog.begin(&[batch(1, MAX_UNDER_WAY)]);
        backlog.note_arrival(&batch(3, 1), Sender::AnyClient, SECOND / 10);
        backlog.finish(&first, Duration::ZERO, Duration::from_millis(150));
        let is_held = |now| held(&backlog, &[batch(2, MAX_UNDER_WAY)], Duration::from_millis(now)) == [2];
        assert_eq!([250, 300].map(is_held), [true, false]);
    }

    #[test]
    fn bulks_give_way_for_a_while_to_light_epochs_that_they_have_made_slow() {
        let millis = Duration::from_millis;
        let mut backlog = Backlog::default();
        backlog.finish(&[], Duration::ZERO, millis(10));
        (0..30).for_each(|_| backlog.finish(&[], Duration::ZERO, millis(80)));
        let mut rest_after = |proposals: &[Proposal], sealed_at, now| {
            let heavy = backlog.begin(proposals);
            backlog.note_arrival(&batch(9, 1), Sender::AnyClient, millis(now));
            backlog.finish(&heavy, millis(sealed_at), millis(now));
            let waits = |wait: &u64| !held(&backlog, &[batch(2, MAX_UNDER_WAY)], millis(now + wait)).is_empty();
            10 * (0..).step_by(10).take_while(waits).count()
        };
        assert_eq!(rest_after(&[batch(1, MAX_UNDER_WAY)], 900, 1000), 60);
        assert_eq!(
            [rest_after(&[], 1000, 1120), rest_after(&[], 1080, 1280), rest_after(&[], 1200, 1400)],
            [90, 20, 0]
        );
    }

    #[test]
    fn a_long_epoch_is_followed_by_a_rest_only_if_somebody_has_waited_for_it() {
        for has_waited in [false, true] {
            let mut backlog = Backlog::default();
            let first = backlog.begin(&[batch(1, MAX_UNDER_WAY)]);
            backlog.note_arrival(&batch(3, if has_waited { 1 } else { MAX_UNDER_WAY }), Sender::AnyClient, SECOND / 2);
            backlog.finish(&first, Duration::ZERO, SECOND);
            let is_held = |now| held(&backlog, &[batch(2, MAX_UNDER_WAY)], now) == [2];
            assert_eq!([is_held(SECOND * 3 / 2), is_held(2 * SECOND)], [has_waited, false]);
        }
    }

    #[test]
    fn a_load_gives_way_to_a_clients_light_write_but_not_to_reissues_or_to_itself() {
        let held_beside = |allowance, sender, of_bulks| {
            let mut backlog = Backlog::default();
            let first = backlog.begin(&[batch(1, of_bulks)]);
            backlog.note_arrival(&batch(2, allowance), sender, SECOND / 2);
            backlog.finish(&first, Duration::ZERO, SECOND);
            held(&backlog, &[3, 4, 5].map(|number| batch(number, of_bulks)), SECOND).len()
        };
        assert_eq!([Sender::AnyClient, Sender::Cluster].map(|sender| held_beside(1, sender, MIDDLING)), [2, 0]);
        assert_eq!([MIDDLING, MIDDLING + 1].map(|of_bulks| held_beside(MIDDLING, Sender::AnyClient, of_bulks)), [0, 3]);
    }
}
