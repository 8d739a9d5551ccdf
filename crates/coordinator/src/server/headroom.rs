//! Works out how much the groups' disks still have room for, from what each node says of its own.
//!
//! Groups are sent nothing before it is sealed, so they cannot refuse what would fill their disks. The partitions have to
//! do that for them. One disk of three may fill, but not while the watermark needs it.

use super::Coordinator;
use crate::majority;
use crate::messages::{Headroom, ShareHeadroom};
use epochal_model::{NodeId, ReplicaSet};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// A node tells its headroom three times in this long.
const MAX_SILENCE: Duration = Duration::from_secs(6);

/// Every node asks, and an answer takes a look at every group. So it serves others too, for this long for each group.
const LASTS_FOR_A_GROUP: Duration = Duration::from_millis(2);
/// But not a node that has lost more than one part in so many of its own headroom, or has gained that.
const PARTS: u64 = 16;

#[derive(Default)]
pub(super) struct Headrooms {
    /// When each node last told its headroom, and what that was.
    told: Mutex<BTreeMap<NodeId, (Duration, u64)>>,
    /// The last answer, and until when it holds.
    answer: Mutex<Option<(Headroom, Duration)>>,
}

impl Coordinator {
    pub(super) async fn share_headroom(
        self: Arc<Self>,
        ShareHeadroom { node, bytes }: ShareHeadroom,
    ) -> Option<Headroom> {
        let now = self.host.now();
        let before = self.headrooms.told.lock().insert(node, (now, bytes));
        let is_news = before.is_none_or(|(_, before)| before.abs_diff(bytes) > before / PARTS);
        let mut answer = self.headrooms.answer.lock();
        if is_news || answer.is_none_or(|(_, until)| now >= until) {
            let groups = self.ledger.state.lock().roster.layout.as_ref().map_or(0, |it| it.group_ids().count());
            *answer = self.headroom(now).map(|headroom| (headroom, now + LASTS_FOR_A_GROUP * groups as u32));
        }
        answer.map(|(headroom, _)| headroom)
    }

    fn headroom(&self, now: Duration) -> Option<Headroom> {
        let state = self.ledger.state.lock();
        let quorum = self.quorum.lock();
        let told = self.headrooms.told.lock();
        let at_best = |node: &NodeId| told.get(node).map_or(u64::MAX, |&(_, bytes)| bytes);

        // Members get no feeds, and little else from a write, so it matters only whether they have any room.
        let seats = &state.roster.seats;
        let is_heard = |member: &&NodeId| told.get(member).is_some_and(|&(at, _)| now < at + MAX_SILENCE);
        if of_majority(seats.values().filter(is_heard).map(at_best).collect(), seats.len()) == Some(0) {
            let lacks_a_node = of_majority(seats.values().map(at_best).collect(), seats.len()) != Some(0);
            return Some(Headroom { bytes: 0, lacks_a_node });
        }

        let layout = state.roster.layout.as_ref()?;
        let groups = Vec::from_iter(layout.group_ids().map(ReplicaSet::Group));
        let mut held = BTreeMap::<NodeId, u64>::new();
        groups.iter().flat_map(|&set| layout.replicas(set)).for_each(|&node| *held.entry(node).or_default() += 1);
        let in_action = |&set: &ReplicaSet| {
            let keeps_up = |&&node: &&NodeId| quorum.reported(set, node, &state.incarnations) >= Some(state.horizon);
            let replicas = layout.replicas(set);
            let shares = replicas.iter().filter(keeps_up).map(|node| Some(told.get(node)?.1 / held[node]));
            of_majority(shares.collect::<Option<_>>()?, replicas.len())
        };
        let with_all = |&set: &ReplicaSet| {
            let replicas = layout.replicas(set);
            of_majority(replicas.iter().map(|node| at_best(node) / held[node]).collect(), replicas.len())
        };
        let least = groups.iter().filter_map(in_action).min()?;
        let lacks_a_node = groups.iter().all(|set| with_all(set) > Some(least));
        Some(Headroom { bytes: least.saturating_mul(groups.len() as u64), lacks_a_node })
    }
}

/// The most that a majority of so many nodes have, given what those in action do.
fn of_majority(mut bytes: Vec<u64>, nodes: usize) -> Option<u64> {
    bytes.sort_unstable();
    bytes.into_iter().nth_back(majority(nodes) - 1)
}
