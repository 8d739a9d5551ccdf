//! Keeps searches away from a node that answers, but much later than others do.
//!
//! A call's *delay* is what its round trip would have been, had it been little work. The replica in the caller's zone is asked
//! unless another is known or likely to be far quicker. So where all are slow, nothing moves.
//!
//! Between machines, a node that is only somewhat slower loses a share of its calls. It is short of cores as a rule, and the
//! share settles where it has enough again. That is the only help for the searches of its own gateway.

use crate::tuning::routing::{
    DELAY_KEPT, MARGINS_IN_A_DELAY, MARGINS_TO_LOSE_ALL, MAX_DELAY, MIN_MARGIN, NEGLIGIBLE_DELAY, SLOWER,
};
use epochal_model::{NodeId, ReplicaSet};
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

const CALLS_REMEMBERED: u32 = 32;
const CALLS_IN_THE_USUAL: u32 = 256;
/// A node that is avoided gets few calls. So a quick one counts for more after a pause, and for half after this long.
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Delays(Mutex<State>);

#[derive(Default)]
struct State {
    nodes: BTreeMap<NodeId, Delay>,
    /// The mean of all calls to partitions, and of all to groups.
    usual: [Option<Duration>; 2],
}

impl State {
    fn usual(&mut self, set: ReplicaSet) -> &mut Option<Duration> {
        &mut self.usual[usize::from(matches!(set, ReplicaSet::Group(_)))]
    }
}

struct Delay {
    mean: Duration,
    measured: Instant,
}

fn blend(mean: Duration, delay: Duration, calls: u32) -> Duration {
    (mean * (calls - 1) + delay.min(MAX_DELAY)) / calls
}

impl Delays {
    /// Is told of the calls that have crossed the network.
    pub fn count_as_usual(&self, set: ReplicaSet, delay: Duration) {
        let mut state = self.0.lock();
        let usual = state.usual(set).get_or_insert(delay.min(MAX_DELAY));
        *usual = blend(*usual, delay, CALLS_IN_THE_USUAL);
    }

    pub fn observe(&self, node: NodeId, delay: Duration, now: Instant) {
        let mut state = self.0.lock();
        let Delay { mean, measured } = state.nodes.entry(node).or_insert(Delay { mean: Duration::ZERO, measured: now });
        let calls = if delay < *mean { (2 * PAUSE).div_duration_f32(now - *measured) as u32 } else { CALLS_REMEMBERED };
        *mean = blend(*mean, delay, calls.clamp(2, CALLS_REMEMBERED));
        *measured = now;
    }

    /// The share of a node's calls that are better off at another replica of a set, if each has a machine of its own.
    pub fn share_to_move(&self, set: ReplicaSet, node: NodeId, other: NodeId) -> f64 {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let usual = state.usual(set).unwrap_or_default();
        let mean =
            |node| state.nodes.get(&node).filter(|it| now < it.measured + DELAY_KEPT).map_or(usual, |it| it.mean);
        // The mean of a node that is seldom called is too low.
        let elsewhere = mean(other).max(usual);
        let margin = MIN_MARGIN.max(elsewhere / MARGINS_IN_A_DELAY);
        let margins = mean(node).saturating_sub(elsewhere).div_duration_f64(margin);
        ((margins - 1.0) / (MARGINS_TO_LOSE_ALL - 1.0)).clamp(0.0, 1.0)
    }

    /// Whether a node is far slower than another. If that has not been called lately, it is taken to be like the rest.
    pub fn is_far_slower(&self, node: NodeId, other: NodeId) -> bool {
        let nodes = &mut self.0.lock().nodes;
        if nodes.get(&node).is_none_or(|it| it.mean <= NEGLIGIBLE_DELAY) {
            return false;
        }
        let now = Instant::now();
        nodes.retain(|_, it| now < it.measured + DELAY_KEPT);
        let Some(own) = nodes.get(&node).map(|it| it.mean) else { return false };
        let of_the_rest = || {
            let sum: Duration = nodes.values().map(|it| it.mean).sum();
            (sum - own).checked_div(nodes.len() as u32 - 1).unwrap_or_default()
        };
        own > NEGLIGIBLE_DELAY + SLOWER * nodes.get(&other).map_or_else(of_the_rest, |it| it.mean)
    }
}

#[cfg(test)]
const GROUP: ReplicaSet = ReplicaSet::Group(epochal_model::GroupId(0));

#[test]
fn a_node_loses_more_of_its_calls_the_slower_it_is_and_none_if_its_peer_is_as_slow() {
    let (delays, now) = (Delays::default(), Instant::now());
    let share_at = |own, of_peer| {
        for call in 0..5000 {
            let millis = [own, of_peer].get(call % 20).copied().unwrap_or(3);
            delays.count_as_usual(GROUP, Duration::from_millis(millis));
            delays.observe(NodeId((call % 20) as _), Duration::from_millis(millis), now);
        }
        delays.share_to_move(GROUP, NodeId(0), NodeId(1))
    };
    assert_eq!([share_at(3, 1), share_at(4, 3), share_at(7, 3), share_at(7, 7)], [0.0, 0.0, 1.0, 0.0]);
    assert!((0.3..0.6).contains(&share_at(5, 3)));
}

#[test]
fn only_a_node_that_stays_far_slower_than_the_rest_is_avoided() {
    let (delays, now) = (Delays::default(), Instant::now());
    let avoids_after = |node, millis, calls| {
        (0..calls).for_each(|_: u32| delays.observe(NodeId(node), Duration::from_millis(millis), now));
        delays.is_far_slower(NodeId(0), NodeId(9))
    };
    assert!(!avoids_after(1, 1, 100));
    assert!(!avoids_after(0, 10_000, 1));
    assert!(avoids_after(0, 12, 30));
    assert!(!avoids_after(1, 8, 100));
}
