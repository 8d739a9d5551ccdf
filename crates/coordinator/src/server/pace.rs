//! How long the leader pauses between epochs, and how much it puts in one.
//!
//! An epoch costs a sync and some messages on every replica, however little it holds. So the pause grows with the
//! number of requests that could share the next epoch, and with the number of nodes that would have to work for it.
//! Beyond that, it follows the time that epochs take: they are short while cores are spare, and long and cheap when they are not.
//! A few clients that wait for their answers are served in [haste](super::haste).

use super::haste::Haste;
use crate::tuning::pace::{
    BUSY_RATE, BUSY_RATE_IF_CROWDED, HASTY_PAUSES_IN_A_TRANSIT, MAX_CALM_PAUSE, MAX_EPOCH_WORK, MAX_PAUSE,
    MAX_PAUSE_AND_TRANSIT, MAX_TRANSIT_FOR_HASTE, MAX_WRITES_FOR_HASTE, MIN_PAUSE, MIN_RATE_FOR_HASTE, PAUSE_PER_PAIR,
    PAUSE_PER_SLICE, PAUSE_PER_SLICE_OF_A_NODE, QUEUING_EPOCHS,
};
use crate::{Intent, Proposal, Roster};
use epochal_model::{Roles, cost::MAX_EPOCH_ALLOWANCE};
use std::time::Duration;

const REPLICAS: u32 = 3;

/// About a thousand edits, so that the pace can pick up after a stall.
const MIN_EPOCH_ALLOWANCE: u64 = MAX_EPOCH_ALLOWANCE / 32;

/// What the cost of an epoch depends on. Nodes that have been removed are no part of it.
#[derive(Clone, Copy, Default)]
pub(crate) struct ClusterSize {
    pub data_nodes: u32,
    pub partitions: u32,
    /// Those of an epoch in which every gateway writes to every partition.
    pub slices: u32,
}

impl ClusterSize {
    pub fn of(roster: &Roster) -> ClusterSize {
        let count = |role: fn(Roles) -> bool| roster.members().filter(|(_, member)| role(member.roles)).count() as u32;
        let partitions = roster.layout.as_ref().map_or(0, |layout| layout.partitions().count.into());
        ClusterSize {
            data_nodes: count(|roles| roles.documents || roles.terms),
            partitions,
            slices: count(|roles| roles.gateway) * partitions,
        }
    }

    fn pause_for_a_node(self) -> Duration {
        PAUSE_PER_SLICE_OF_A_NODE * REPLICAS * self.slices / self.data_nodes.max(1)
    }
}

/// What has been sealed in about the last second.
#[derive(Default)]
pub(crate) struct Load {
    requests: f64,
    allowance: f64,
    /// Whether there are many requests, and those of the last epoch were small.
    may_be_hasty: bool,
    haste: Haste,
}

impl Load {
    pub fn observe(&mut self, elapsed: Duration, proposals: &[Proposal]) {
        self.requests /= 1.0 + elapsed.as_secs_f64();
        self.allowance /= 1.0 + elapsed.as_secs_f64();
        let (mut requests, mut writes) = (0, 0);
        for proposal in proposals {
            if let Intent::Write(batch) = &proposal.intent {
                requests += batch.requests;
                writes += batch.shares.iter().map(|share| u64::from(share.writes)).sum::<u64>();
                self.allowance += batch.allowance as f64;
            }
        }
        self.requests += f64::from(requests);
        if self.requests < MIN_RATE_FOR_HASTE {
            self.haste = Haste::default();
        } else {
            self.haste.observe(elapsed, requests);
        }
        self.may_be_hasty = self.requests >= MIN_RATE_FOR_HASTE && writes <= MAX_WRITES_FOR_HASTE * u64::from(requests);
    }

    /// The allowances that the next epoch may take, if so many are ahead of the watermark.
    pub fn room(&self, epochs_ahead: u64) -> u64 {
        if epochs_ahead < QUEUING_EPOCHS {
            return MAX_EPOCH_ALLOWANCE;
        }
        ((self.allowance * MAX_EPOCH_WORK.as_secs_f64()) as u64).clamp(MIN_EPOCH_ALLOWANCE, MAX_EPOCH_ALLOWANCE)
    }

    /// The least pause of a large cluster whose epochs have lately taken so long to reach the watermark. Each of them costs all
    /// nodes much, so it is the longest for as long as that leaves edits within their limit.
    pub fn pause_while_edits_have_room(
        &self,
        transit: Duration,
        ClusterSize { data_nodes, .. }: ClusterSize,
    ) -> Duration {
        let is_large = PAUSE_PER_PAIR * data_nodes * data_nodes >= MAX_CALM_PAUSE;
        let share = if is_large && !self.is_hasty(transit) { (self.requests / BUSY_RATE).min(1.0) } else { 0.0 };
        MAX_PAUSE.mul_f64(share).min(MAX_PAUSE_AND_TRANSIT.saturating_sub(transit))
    }

    pub fn is_hasty(&self, transit: Duration) -> bool {
        self.may_be_hasty && self.haste.is_due() && transit <= MAX_TRANSIT_FOR_HASTE
    }

    /// `transit` is how long epochs take to reach the watermark. If that is long then cores or disks are short, and
    /// fewer epochs are better.
    pub fn pause(&self, transit: Duration, size @ ClusterSize { data_nodes, slices, .. }: ClusterSize) -> Duration {
        let for_size = PAUSE_PER_PAIR * data_nodes * data_nodes;
        if self.is_hasty(transit) {
            return (transit / HASTY_PAUSES_IN_A_TRANSIT).max(for_size.min(MAX_CALM_PAUSE));
        }
        let for_slices = (PAUSE_PER_SLICE * slices).max(size.pause_for_a_node()).min(MAX_PAUSE);
        let share_of = |rate: f64| (self.requests / rate).min(1.0);
        let for_load = transit.min(MAX_PAUSE.mul_f64(share_of(BUSY_RATE_IF_CROWDED)));
        let for_load = for_load.max(for_slices.mul_f64(share_of(BUSY_RATE)));
        for_load.max(for_size.clamp(MIN_PAUSE, MAX_CALM_PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TWELVE_NODES: ClusterSize = ClusterSize { data_nodes: 12, partitions: 4, slices: 12 * 4 };

    fn pause(rate: f64, transit: u64, cluster_size: ClusterSize) -> u128 {
        Load { requests: rate, ..Load::default() }.pause(Duration::from_millis(transit), cluster_size).as_millis()
    }

    #[test]
    fn slow_epochs_are_spaced_out_only_if_many_requests_share_them() {
        assert_eq!([2, 12, 40].map(|transit| pause(750.0, transit, TWELVE_NODES)), [5, 12, 40]);
        assert_eq!([pause(20.0, 40, TWELVE_NODES), pause(3000.0, 2, TWELVE_NODES)], [3, 20]);
    }

    #[test]
    fn busy_epochs_are_short_until_they_wait_for_cores() {
        assert_eq!([10, 25, 50].map(|transit| pause(6000.0, transit, TWELVE_NODES)), [20, 25, 50]);
    }

    /// Replicas apply so much a second, and three times that is proposed. Gives the longest epoch, in seconds.
    fn longest_epoch_of_a_surge(capacity: f64) -> f64 {
        let mut load = Load { allowance: 0.7 * capacity, ..Load::default() };
        let mut under_way = std::collections::VecDeque::from([0.04; 5]);
        let mut waiting = 0.0;
        let mut longest = 0.0;
        for _ in 0..200 {
            let seconds: f64 = under_way.pop_front().unwrap();
            waiting += 3.0 * capacity * seconds;
            let allowance = load.room(5).min(waiting as u64);
            waiting -= allowance as f64;
            let intent = Intent::Write(crate::Batch { allowance, ..Default::default() });
            let id = crate::ProposalId { gateway: 0, number: 0 };
            load.observe(Duration::from_secs_f64(seconds), &[Proposal::new(id, Default::default(), intent)]);
            under_way.push_back(allowance as f64 / capacity);
            longest = seconds.max(longest);
        }
        longest
    }

    #[test]
    fn a_surge_makes_no_epoch_that_keeps_the_replicas_for_long() {
        for capacity in [3e8, 1e9, 4e9] {
            let longest = longest_epoch_of_a_surge(capacity);
            assert!((0.15..0.4).contains(&longest), "{longest} s at {capacity}");
        }
    }

    #[test]
    fn a_large_and_busy_cluster_has_the_longest_pause_while_edits_have_room() {
        let pause = |data_nodes, requests, transit| {
            let size = ClusterSize { data_nodes, partitions: 5, slices: 36 * 5 };
            let (load, transit) = (Load { requests, ..Load::default() }, Duration::from_millis(transit));
            load.pause_while_edits_have_room(transit, size).as_millis()
        };
        assert_eq!([20, 45, 65, 300].map(|transit| pause(54, 6000.0, transit)), [70, 70, 50, 0]);
        assert_eq!([pause(54, 300.0, 40), pause(12, 6000.0, 40)], [7, 0]);
    }

    #[test]
    fn broader_clusters_pause_for_longer_up_to_a_bound() {
        let clusters = [(3, 3 * 4), (24, 24 * 8), (51, 18 * 6), (51, 51 * 17), (1 << 16, 1 << 24)];
        let clusters = clusters.map(|(data_nodes, slices)| ClusterSize { data_nodes, partitions: 4, slices });
        assert_eq!(clusters.map(|cluster_size| pause(1.0, 2, cluster_size)), [3, 11, 50, 50, 50]);
        assert_eq!(clusters.map(|cluster_size| pause(6000.0, 2, cluster_size)), [20, 40, 50, 70, 70]);
    }
}
