//! Makes groups' records from the partitions' feeds.

use crate::context::Context;
use crate::encode;
use crate::messages::{Feed, GroupRecord, ReadFeed};
use crate::routes::Hedge;
use bytes::Bytes;
use epochal_model::{Epoch, EpochHead, GroupId, PartitionId, ReplicaSet};
use futures::future::try_join_all;
use std::collections::VecDeque;

/// Pulls the feeds of some groups, so that a replica that stops costs the partitions no queue.
pub(crate) struct Feeds {
    groups: Vec<GroupId>,
    /// By partition: what it has sent that the others have not yet matched.
    unmatched: Vec<VecDeque<Feed>>,
}

/// One epoch of the groups.
pub(crate) struct Gathered {
    pub head: EpochHead,
    /// A [`GroupRecord`] for each, in the order in which they were named.
    pub records: Vec<Bytes>,
}

impl Feeds {
    pub fn new(context: &Context, groups: Vec<GroupId>) -> Feeds {
        let partitions = context.coordinator.roster().layout.as_ref().map_or(0, |layout| layout.partitions.len());
        Feeds { groups, unmatched: vec![VecDeque::new(); partitions] }
    }

    /// Waits for some epochs from `first` on. `None` if a partition no longer has that one.
    pub async fn gather(&mut self, context: &Context, first: Epoch) -> Option<Vec<Gathered>> {
        let groups = &self.groups;
        let fills = (0..).map(PartitionId).zip(&mut self.unmatched).map(|(partition, feeds)| async move {
            feeds.retain(|feed| feed.head.epoch >= first);
            if feeds.front().is_none_or(|feed| feed.head.epoch > first) {
                let (set, request) =
                    (ReplicaSet::Partition(partition), ReadFeed { partition, groups: groups.clone(), first });
                *feeds =
                    context.routes.ask_when_due(set, &request, Hedge::Late, || context.is_sealed(first)).await?.into();
                context.coordinator.learn_sealed(feeds.back()?.head.epoch);
            }
            Some(())
        });
        try_join_all(fills.map(|fill| async { fill.await.ok_or(()) }).collect::<Vec<_>>()).await.ok()?;

        let complete = self.unmatched.iter().map(VecDeque::len).min()?;
        let join = |_| {
            let parts = self.unmatched.iter_mut().filter_map(VecDeque::pop_front);
            let Feed { head, mut by_group } = parts.reduce(|mut whole, part| {
                whole.by_group.iter_mut().zip(part.by_group).for_each(|(whole, part)| whole.append(part));
                whole
            })?;
            for (_, changes) in by_group.iter_mut().flat_map(|of_group| &mut of_group.by_index) {
                *changes = context.host.expose(std::mem::take(changes));
            }
            let records =
                by_group.into_iter().map(|changes| encode(&GroupRecord { head: head.clone(), changes })).collect();
            Some(Gathered { head, records })
        };
        (0..complete).map(join).collect()
    }
}
