//! How long the leader pauses between epochs.
//!
//! An epoch costs a sync and some messages on every replica, however little it holds. So the pause grows with the number
//! of requests that could share the next epoch, and with the number of nodes that would have to work for it.

use crate::{Intent, Proposal, Roster};
use epochal_model::Roles;
use std::time::Duration;

const MIN_PAUSE: Duration = Duration::from_millis(3);
/// Every group takes a feed from every partition, so an epoch's messages go with the square of the data nodes. The pause
/// is at least this for each pair of them.
const PAUSE_PER_PAIR: Duration = Duration::from_micros(20);
const MAX_CALM_PAUSE: Duration = Duration::from_millis(50);
/// In a busy epoch every gateway also stages a slice on every partition. The pause is then this for each, within these
/// bounds. An edit whose batch misses an epoch waits for two pauses, and should still be acknowledged within 250 ms.
const PAUSE_PER_SLICE: Duration = Duration::from_micros(100);
const MIN_BUSY_PAUSE: Duration = Duration::from_millis(40);
const MAX_BUSY_PAUSE: Duration = Duration::from_millis(80);
/// The requests a second at which the pause is longest.
const BUSY_RATE: f64 = 3000.0;
const BUSY_RATE_IF_CROWDED: f64 = 500.0;

/// What the cost of an epoch depends on. Nodes that have been removed are no part of it.
#[derive(Clone, Copy)]
pub(crate) struct Breadth {
    pub data_nodes: u32,
    /// Those of an epoch in which every gateway writes to every partition.
    slices: u32,
}

impl Breadth {
    pub fn of(roster: &Roster) -> Breadth {
        let count = |role: fn(Roles) -> bool| roster.members().filter(|(_, member)| role(member.roles)).count() as u32;
        let partitions = roster.layout.as_ref().map_or(0, |layout| layout.partitions().count.into());
        Breadth {
            data_nodes: count(|roles| roles.documents || roles.terms),
            slices: count(|roles| roles.gateway) * partitions,
        }
    }
}

/// Write requests a second, over about the last second.
#[derive(Default)]
pub(crate) struct Load(f64);

impl Load {
    pub fn observe(&mut self, elapsed: Duration, proposals: &[Proposal]) {
        let requests = proposals.iter().map(|proposal| match &proposal.intent {
            Intent::Write(batch) => f64::from(batch.requests),
            _ => 0.0,
        });
        self.0 = self.0 / (1.0 + elapsed.as_secs_f64()) + requests.sum::<f64>();
    }

    /// `transit` is how long epochs take to reach the watermark. If that is long then cores or disks are short, and
    /// fewer epochs are better.
    pub fn pause(&self, transit: Duration, Breadth { data_nodes, slices }: Breadth) -> Duration {
        let for_size = PAUSE_PER_PAIR * data_nodes * data_nodes;
        let busy = (PAUSE_PER_SLICE * slices).clamp(MIN_BUSY_PAUSE, MAX_BUSY_PAUSE);
        let longest_at = |rate: f64| busy.mul_f64((self.0 / rate).min(1.0));
        let for_load = (2 * transit).clamp(longest_at(BUSY_RATE), longest_at(BUSY_RATE_IF_CROWDED));
        for_load.max(for_size.clamp(MIN_PAUSE, MAX_CALM_PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TWELVE_NODES: Breadth = Breadth { data_nodes: 12, slices: 12 * 4 };

    fn pause(rate: f64, transit: u64, breadth: Breadth) -> u128 {
        Load(rate).pause(Duration::from_millis(transit), breadth).as_millis()
    }

    #[test]
    fn slow_epochs_are_spaced_out_only_if_many_requests_share_them() {
        assert_eq!([2, 12, 40].map(|transit| pause(750.0, transit, TWELVE_NODES)), [10, 24, 40]);
        assert_eq!([pause(20.0, 40, TWELVE_NODES), pause(3000.0, 2, TWELVE_NODES)], [3, 40]);
    }

    #[test]
    fn broader_clusters_pause_for_longer_up_to_a_bound() {
        let clusters = [(3, 3 * 4), (24, 24 * 8), (51, 18 * 6), (51, 51 * 17), (1 << 16, 1 << 24)];
        let clusters = clusters.map(|(data_nodes, slices)| Breadth { data_nodes, slices });
        assert_eq!(clusters.map(|breadth| pause(1.0, 2, breadth)), [3, 11, 50, 50, 50]);
        assert_eq!(clusters.map(|breadth| pause(6000.0, 2, breadth)), [40, 40, 50, 80, 80]);
    }
}
