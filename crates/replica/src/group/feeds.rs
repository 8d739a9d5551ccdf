//! Makes groups' records from the partitions' feeds.

use crate::context::Context;
use crate::messages::{Feed, GroupRecord, ReadFeed};
use bytes::Bytes;
use epochal_compat::Since;
use epochal_events::{Event, emit};
use epochal_model::{Epoch, EpochHead, GroupId, Partitioning, ReplicaSet};
use epochal_routes::Hedge;
use epochal_routes::encode;
use futures::future::try_join_all;
use std::{collections::VecDeque, time::Duration};
use tokio::time::sleep;

const RETRY: Duration = Duration::from_millis(2);

/// Pulls the feeds of some groups, so that a replica that stops costs the partitions no queue.
pub(crate) struct Feeds {
    groups: Vec<GroupId>,
    /// Those that it last asked.
    partitions: Option<Partitioning>,
    /// For each of them in turn: what it has sent that the others have not yet matched.
    unmatched: Vec<VecDeque<Feed>>,
}

/// One epoch of the groups.
pub(crate) struct EpochFeeds {
    pub head: EpochHead,
    /// A [`GroupRecord`] for each, in the order in which they were named.
    pub records: Vec<Bytes>,
}

/// Why there are no records.
pub(crate) enum Unpulled {
    /// A partition no longer has the epoch.
    Gone,
    /// They take a [turn](crate::keeper::large).
    Large,
}

impl Feeds {
    pub fn new(groups: Vec<GroupId>) -> Feeds {
        Feeds { groups, partitions: None, unmatched: Vec::new() }
    }

    /// Waits for some epochs from `first` on.
    pub async fn pull(&mut self, context: &Context, first: Epoch, has_turn: bool) -> Result<Vec<EpochFeeds>, Unpulled> {
        loop {
            let partitions = context.coordinator.roster().layout.as_ref().and_then(|it| it.partitions_at(first));
            let partitions = partitions.ok_or(Unpulled::Gone)?;
            self.fill(partitions, context, first, has_turn).await?;
            let pulled = self.join(partitions, context).ok_or(Unpulled::Gone)?;
            if !pulled.is_empty() {
                return Ok(pulled);
            }
            tracing::debug!("a group has asked partitions that no longer own the epoch");
            emit(Event::FormerOwnersAsked);
            tokio::join!(biased; context.coordinator.refresh_roster(), sleep(RETRY));
        }
    }

    /// Asks each partition whose feed for `first` is not here yet.
    async fn fill(
        &mut self,
        partitions: Partitioning,
        context: &Context,
        first: Epoch,
        has_turn: bool,
    ) -> Result<(), Unpulled> {
        if self.partitions.replace(partitions) != Some(partitions) {
            self.unmatched = vec![VecDeque::new(); partitions.count.into()];
        }
        let groups = &self.groups;
        let fills = partitions.ids().zip(&mut self.unmatched).map(|(partition, feeds)| async move {
            feeds.retain(|feed| feed.head.epoch >= first);
            if feeds.front().is_none_or(|feed| feed.head.epoch > first) {
                let set = ReplicaSet::Partition(partition);
                let request = ReadFeed { partition, groups: groups.clone(), first, has_turn: Since(has_turn) };
                let hedge = if has_turn { Hedge::DownloadIfSilent } else { Hedge::Feed };
                let asked = context.routes.ask_when_due(set, &request, hedge, || context.is_sealed(first));
                *feeds = asked.await.ok_or(Unpulled::Gone)?.into();
                context.coordinator.learn_sealed(feeds.back().ok_or(Unpulled::Large)?.head.epoch);
            }
            Ok(())
        });
        try_join_all(fills.collect::<Vec<_>>()).await.map(drop)
    }

    /// Only the epochs that these partitions own. The roster may be too old to tell, but their feeds do.
    fn join(&mut self, partitions: Partitioning, context: &Context) -> Option<Vec<EpochFeeds>> {
        // An epoch is complete once every partition has sent its feed, even an empty one. Joined in the order of the
        // partitions, their seqs ascend.
        let owned = |feeds: &VecDeque<Feed>| feeds.iter().take_while(|feed| feed.partitions == partitions).count();
        let complete = self.unmatched.iter().map(owned).min()?;
        let join = |_| {
            let parts = self.unmatched.iter_mut().filter_map(VecDeque::pop_front);
            let Feed { head, mut by_group, .. } = parts.reduce(|mut whole, part| {
                whole.by_group.iter_mut().zip(part.by_group).for_each(|(whole, part)| whole.append(part));
                whole
            })?;
            for (_, changes) in by_group.iter_mut().flat_map(|of_group| &mut of_group.by_index) {
                *changes = context.host.expose(std::mem::take(changes));
            }
            let cluster = Since(context.rpc.cluster());
            let record = |changes| encode(&GroupRecord { head: head.clone(), changes, cluster });
            let records = by_group.into_iter().map(record).collect();
            Some(EpochFeeds { head, records })
        };
        (0..complete).map(join).collect()
    }
}
