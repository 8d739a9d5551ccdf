//! Keeps searches away from a node that answers, but much later than others do.
//!
//! A call's *delay* is its round trip without a step's own work and queuing, which the scheduler sees to. The replica in the
//! caller's zone is asked unless another is known or likely to be far quicker. So where all are slow, nothing moves.

use crate::tuning::routing::{DELAY_KEPT, MAX_DELAY, NEGLIGIBLE_DELAY, SLOWER};
use epochal_model::NodeId;
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::Instant;

const CALLS_REMEMBERED: u32 = 32;
/// A node that is avoided gets few calls. So one that comes after such a pause, and is quick, counts for half.
const PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Delays(Mutex<BTreeMap<NodeId, Delay>>);

struct Delay {
    mean: Duration,
    measured: Instant,
}

impl Delays {
    pub fn observe(&self, node: NodeId, delay: Duration, now: Instant) {
        let mut nodes = self.0.lock();
        let Delay { mean, measured } = nodes.entry(node).or_insert(Delay { mean: Duration::ZERO, measured: now });
        let calls = if delay < *mean && now > *measured + PAUSE { 2 } else { CALLS_REMEMBERED };
        *mean = (*mean * (calls - 1) + delay.min(MAX_DELAY)) / calls;
        *measured = now;
    }

    /// Whether a node is far slower than another. If that has not been called lately, it is taken to be like the rest.
    pub fn is_far_slower(&self, node: NodeId, other: NodeId) -> bool {
        let mut nodes = self.0.lock();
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
