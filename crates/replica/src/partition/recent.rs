//! What came of a partition's epochs above the horizon. A restart makes it again, by replaying the log.
//!
//! An epoch's feeds and slices are needed until the watermark has passed it. After that they only spare a replica that lags
//! its peers' logs. So under a load, in which they would be a third of the node's memory, they are *shed* early.

use crate::messages::{GroupChanges, Parcel};
use epochal_coordinator::{MAX_EPOCHS_UNDER_WAY, ProposalId};
use epochal_model::{Epoch, EpochHead, GroupId, PartitionId, Partitioning};
use epochal_routes::messages::ItemResult;
use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

/// Nothing is shed before it is so old, and so many epochs back. That is well behind the watermark.
const MIN_AGE: Duration = Duration::from_secs(1);
const MIN_EPOCHS: u64 = 3 * MAX_EPOCHS_UNDER_WAY;

/// What applying one epoch made for others: feeds for the groups, and results for the gateways.
pub(super) struct Output {
    pub head: EpochHead,
    /// Those that own the epoch.
    pub partitions: Partitioning,
    /// Of the groups that have changes. `None` once they have been shed.
    pub feeds: Option<BTreeMap<GroupId, GroupChanges>>,
    /// Of those and of its slices.
    pub bytes: usize,
    pub results: Vec<(ProposalId, Arc<Vec<ItemResult>>)>,
    /// One for each new partition, while there are any to fill.
    pub parcels: BTreeMap<PartitionId, Parcel>,
}

#[derive(Default)]
pub(super) struct Recent {
    outputs: VecDeque<Output>,
    /// How many of the first have been shed.
    shed: usize,
    /// Of the others.
    bytes: usize,
}

impl Recent {
    /// Keeps an epoch's output. It gives back those that its horizon has passed, and then, for as long as more than
    /// `max_bytes` are held, what can be shed of those that have been `logged`. Their slices are to be released.
    pub fn push(&mut self, output: Output, max_bytes: usize, logged: Epoch) -> Vec<Output> {
        let EpochHead { epoch, time, horizon, .. } = output.head;
        let is_next = self.outputs.back().is_none_or(|last| last.head.epoch.next() == epoch);
        assert!(is_next, "outputs are found by their distance from the oldest");
        let passed = self.outputs.iter().take_while(|old| old.head.epoch <= horizon).count();
        let mut gone = Vec::from_iter(self.outputs.drain(..passed));
        self.shed = self.shed.saturating_sub(passed);
        self.bytes = self.bytes + output.bytes - gone.iter().map(|old| old.bytes).sum::<usize>();
        self.outputs.push_back(output);

        for old in self.outputs.range_mut(self.shed..) {
            let is_needed = old.head.epoch.0 + MIN_EPOCHS > epoch.0 || old.head.time + MIN_AGE > time;
            if self.bytes <= max_bytes || is_needed || old.head.epoch > logged {
                break;
            }
            self.shed += 1;
            self.bytes -= old.bytes;
            gone.push(Output {
                head: old.head.clone(),
                partitions: old.partitions,
                feeds: old.feeds.take(),
                bytes: std::mem::take(&mut old.bytes),
                results: old.results.clone(),
                parcels: BTreeMap::new(),
            });
        }
        gone
    }

    /// The outputs from an applied epoch on, unless the horizon has passed it.
    pub fn since(&self, first: Epoch) -> Option<impl Iterator<Item = &Output>> {
        let skipped = first.0.checked_sub(self.outputs.front()?.head.epoch.0)?;
        Some(self.outputs.iter().skip(skipped as usize))
    }
}

#[test]
fn feeds_are_shed_only_if_there_are_too_many_and_the_watermark_and_the_log_are_past_them() {
    let kept = |millis_apart: u64, max_bytes, unlogged: u64| {
        let mut recent = Recent::default();
        for epoch in 1..=200_u64 {
            let time = epochal_model::LogTime(epoch * millis_apart);
            let head = EpochHead {
                epoch: Epoch(epoch),
                time,
                horizon: Epoch(epoch.saturating_sub(100)),
                ..EpochHead::default()
            };
            let (partitions, results, parcels) = Default::default();
            let output = Output { head, partitions, feeds: Some(BTreeMap::new()), bytes: 10, results, parcels };
            recent.push(output, max_bytes, Epoch(epoch.saturating_sub(unlogged)));
        }
        assert!(recent.since(Epoch(100)).is_none());
        recent.since(Epoch(101)).unwrap().filter(|output| output.feeds.is_some()).count() as u64
    };
    assert_eq!([kept(50, 1000, 0), kept(50, 600, 0), kept(50, 0, 0), kept(50, 0, 70)], [100, 60, 20, 70]);
    assert_eq!(kept(500, 0, 0), MIN_EPOCHS);
}
