//! A replica of a group of term shards.

use crate::context::Context;
use crate::keeper::Upstream;
use crate::messages::{CountWritten, Feed, ReadFeed, Refusal, RunStep};
use crate::replica::Replica;
use crate::routes::Hedge;
use crate::{decode, encode};
use bytes::Bytes;
use epochal_model::{Epoch, Error, GroupId, PartitionId, ReplicaSet, Term};
use epochal_search::Answer;
use futures::future::try_join_all;
use std::{collections::VecDeque, io};

/// A group's record is a [`Feed`] that holds the changes of all partitions, in their order.
pub(crate) fn apply(replica: &Replica, record: &[u8]) -> io::Result<()> {
    let Feed { head, changes } = decode(record)?;
    replica.digests.record(head.epoch, changes.iter().map(|(_, changes)| changes));
    replica.store.apply(&head, &changes)
}

pub(crate) async fn run_step(replica: &Replica, request: RunStep) -> Result<Result<Answer, Error>, Refusal> {
    let snapshot = replica.snapshot(request.index, request.epoch).await?;
    let (aside, answer) = (request.aside, move || epochal_search::answer(&snapshot, &request.step));
    if !aside {
        return Ok(answer());
    }
    let turn = replica.steps_aside.clone().acquire_owned().await;
    Ok(replica.host.background(move || (answer(), turn).0).await)
}

pub(crate) fn count_written(replica: &Replica, request: CountWritten) -> Result<Vec<u64>, Refusal> {
    replica.durable().ok_or(Refusal::Behind)?;
    let count = |(index, shard)| replica.latest(index).count(Term::postings_written(shard).as_bytes()) as u64;
    Ok(request.shards.into_iter().map(count).collect())
}

/// Makes a group's records from the partitions' feeds. It pulls them, so a replica that stops costs them no queue.
pub(crate) struct Feeds<'a> {
    context: &'a Context,
    group: GroupId,
    /// By partition: what it has sent that the others have not yet matched.
    unmatched: Vec<VecDeque<Feed>>,
}

impl<'a> Feeds<'a> {
    pub fn new(context: &'a Context, group: GroupId) -> Feeds<'a> {
        let partitions = context.coordinator.roster().layout.as_ref().map_or(0, |layout| layout.partitions.len());
        Feeds { context, group, unmatched: vec![VecDeque::new(); partitions] }
    }
}

impl Upstream for Feeds<'_> {
    async fn fetch(&mut self, first: Epoch) -> Option<Vec<Bytes>> {
        let (Context { routes, coordinator, .. }, group) = (self.context, self.group);
        let fills = (0..).map(PartitionId).zip(&mut self.unmatched).map(|(partition, feeds)| async move {
            feeds.retain(|feed| feed.head.epoch >= first);
            if feeds.is_empty() {
                let due = || async move { coordinator.sealed().wait_for(|&sealed| sealed >= first).await.is_ok() };
                let request = ReadFeed { partition, group, first };
                feeds.extend(
                    routes.ask_when_due(ReplicaSet::Partition(partition), &request, Hedge::Late, due).await.ok_or(())?,
                );
                coordinator.learn_sealed(feeds.back().ok_or(())?.head.epoch);
            }
            Ok::<(), ()>(())
        });
        try_join_all(fills.collect::<Vec<_>>()).await.ok()?;

        let complete = self.unmatched.iter().map(VecDeque::len).min()?;
        let join = |_| {
            let parts = self.unmatched.iter_mut().filter_map(VecDeque::pop_front);
            let whole = parts.reduce(|mut whole, part| {
                whole.changes.extend(part.changes);
                whole
            });
            whole.as_ref().map(encode)
        };
        (0..complete).map(join).collect()
    }
}
