//! How long the leader pauses between epochs.
//!
//! An epoch costs a sync and some messages on every replica, however little it holds. So the pause grows with the number
//! of requests that could share the next epoch, and with the number of nodes that would have to work for it.

use crate::{Intent, Proposal, Roster};
use std::time::Duration;

const MIN_PAUSE: Duration = Duration::from_millis(3);
/// Every group takes a feed from every partition, so an epoch's messages go with the square of the data nodes. The pause
/// is at least this for each pair of them.
const PAUSE_PER_PAIR: Duration = Duration::from_micros(20);
const MAX_CALM_PAUSE: Duration = Duration::from_millis(50);
/// A busy cluster pauses twice as long as its size calls for, within these bounds. An edit whose batch comes too late
/// for one epoch waits for two pauses, and should still be acknowledged within 250 ms.
const MIN_BUSY_PAUSE: Duration = Duration::from_millis(40);
const MAX_BUSY_PAUSE: Duration = Duration::from_millis(80);
/// The requests a second at which the pause is longest.
const BUSY_RATE: f64 = 3000.0;
const BUSY_RATE_IF_CROWDED: f64 = 500.0;

/// Nodes that are only gateways, and nodes that have been removed, do nothing for an epoch.
pub(crate) fn data_nodes(roster: &Roster) -> u32 {
    roster.members().filter(|(_, member)| member.roles.documents || member.roles.terms).count() as u32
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
    pub fn pause(&self, transit: Duration, data_nodes: u32) -> Duration {
        let for_size = PAUSE_PER_PAIR * data_nodes * data_nodes;
        let busy = (2 * for_size).clamp(MIN_BUSY_PAUSE, MAX_BUSY_PAUSE);
        let longest_at = |rate: f64| busy.mul_f64((self.0 / rate).min(1.0));
        let for_load = (2 * transit).clamp(longest_at(BUSY_RATE), longest_at(BUSY_RATE_IF_CROWDED));
        for_load.max(for_size.clamp(MIN_PAUSE, MAX_CALM_PAUSE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pause(rate: f64, transit: u64, data_nodes: u32) -> u128 {
        Load(rate).pause(Duration::from_millis(transit), data_nodes).as_millis()
    }

    #[test]
    fn slow_epochs_are_spaced_out_only_if_many_requests_share_them() {
        assert_eq!([2, 12, 40].map(|transit| pause(750.0, transit, 12)), [10, 24, 40]);
        assert_eq!([pause(20.0, 40, 12), pause(3000.0, 2, 12)], [3, 40]);
    }

    #[test]
    fn larger_clusters_pause_for_longer_up_to_a_bound() {
        let sizes = [3, 12, 24, 36, 51, u32::from(u16::MAX)];
        assert_eq!(sizes.map(|nodes| pause(1.0, 2, nodes)), [3, 3, 11, 25, 50, 50]);
        assert_eq!(sizes.map(|nodes| pause(6000.0, 2, nodes)), [40, 40, 40, 51, 80, 80]);
    }
}
