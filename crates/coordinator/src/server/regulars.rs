//! The gateways that have had a batch in nearly every recent epoch, and are therefore expected in the next.
//!
//! A gateway has one small batch under way. If that misses its epoch by a moment, its writes wait for a whole further pause. So
//! the leader draws a pause out a little for a *regular* that is late, and gateways need not leave early for fear of that.

use crate::{Intent, Proposal};
use std::collections::{BTreeMap, BTreeSet};

/// Of the last 32 epochs. A gateway that misses more has too few writes to be worth waiting for.
const MAX_MISSED: u32 = 1;
/// In haste, a gateway is waited for if it wrote in any of so many epochs. That brings those which take turns into step.
const RECENT_EPOCHS: u32 = 3;

/// For each gateway, a bit for each recent epoch that it wrote in.
#[derive(Default)]
pub(super) struct Regulars(BTreeMap<u64, u32>);

impl Regulars {
    pub fn observe_epoch(&mut self, proposals: &[Proposal]) {
        self.0.values_mut().for_each(|epochs| *epochs <<= 1);
        writers(proposals).for_each(|gateway| *self.0.entry(gateway).or_default() |= 1);
        self.0.retain(|_, epochs| *epochs != 0);
    }

    /// Whether all that have written in the last few epochs have proposed again.
    pub fn are_recent_among<'a>(&self, proposals: impl IntoIterator<Item = &'a Proposal>) -> bool {
        let present = BTreeSet::from_iter(writers(proposals));
        self.0.iter().all(|(gateway, epochs)| epochs.trailing_zeros() >= RECENT_EPOCHS || present.contains(gateway))
    }

    pub fn are_all_among<'a>(&self, proposals: impl IntoIterator<Item = &'a Proposal>) -> bool {
        let present = BTreeSet::from_iter(writers(proposals));
        self.0.iter().all(|(gateway, epochs)| epochs.count_zeros() > MAX_MISSED || present.contains(gateway))
    }
}

fn writers<'a>(proposals: impl IntoIterator<Item = &'a Proposal>) -> impl Iterator<Item = u64> {
    proposals.into_iter().filter(|it| matches!(it.intent, Intent::Write(_))).map(|it| it.id.gateway)
}

#[test]
fn a_gateway_is_expected_only_while_it_writes_in_nearly_every_epoch() {
    let write = |gateway| {
        Proposal::new(crate::ProposalId { gateway, number: 0 }, Default::default(), Intent::Write(Default::default()))
    };
    let both = [write(1), write(2)];
    let (steady, fitful) = both.split_at(1);
    let mut regulars = Regulars::default();
    (0..100).for_each(|epoch| regulars.observe_epoch(if epoch % 8 == 0 { steady } else { &both }));
    assert!(regulars.are_all_among(steady) && !regulars.are_all_among(fitful));

    regulars.observe_epoch(fitful);
    assert!(!regulars.are_all_among(fitful));
    regulars.observe_epoch(fitful);
    assert!(regulars.are_all_among(fitful), "a gateway that has died holds up only two epochs");
}
