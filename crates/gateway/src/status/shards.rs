//! The load on each shard, and the terms that are split.

use super::TIMEOUT;
use crate::{Shared, heat::ReadWork};
use epochal_model::{GroupId, Grouping, Index, IndexId, ReplicaSet, ShardStatus, Split, SplitStatus};
use epochal_platform::in_proportion_to;
use epochal_routes::{Hedge, messages::CountWritten};
use futures::future::{join, join_all};
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::timeout;

/// Listing one is like scanning so many bytes.
const WORK_FOR_A_SHARD: usize = 128;

/// The parts of a [`Status`](epochal_model::Status) that come from the catalog and the groups.
#[derive(Default)]
pub(super) struct Indexes {
    pub shards: Vec<ShardStatus>,
    pub has_all_shards: bool,
    pub split_terms: Vec<SplitStatus>,
    /// Those that each index is searched in.
    pub groups: Vec<(String, Grouping)>,
}

impl Shared {
    pub(super) async fn shards(&self) -> Indexes {
        let Ok(Ok(view)) = timeout(TIMEOUT, self.watermarks.fresh()).await else { return Default::default() };
        let mut by_group = BTreeMap::<GroupId, Vec<(&Arc<Index>, u32)>>::new();
        let mut splits = Vec::new();
        let mut work = 0;
        for index in view.catalog.indexes_at(view.epoch) {
            work += WORK_FOR_A_SHARD * index.shards as usize;
            (0..index.shards)
                .for_each(|shard| by_group.entry(index.group_of_shard(shard)).or_default().push((index, shard)));
            splits.extend(index.splits.iter().filter_map(|split| describe(index, split)));
        }
        let mut counts = Vec::new();
        for (group, shards) in by_group {
            counts.push(async move {
                let request =
                    CountWritten { group, shards: shards.iter().map(|&(index, shard)| (index.id, shard)).collect() };
                let counts = timeout(TIMEOUT, self.routes.ask(ReplicaSet::Group(group), &request, Hedge::Soon)).await;
                Vec::from_iter(shards.into_iter().zip(counts.ok().flatten().unwrap_or_default()))
            });
        }
        let (written, read) = join(join_all(counts), self.postings_read()).await;
        let shards = written.into_iter().flatten().map(|((index, shard), postings_written)| {
            let postings_read = read.get(&(index.id, shard)).copied().unwrap_or(0);
            ShardStatus { index: index.name.clone(), shard, postings_written, postings_read }
        });
        let shards = in_proportion_to(work, || {
            let mut shards: Vec<ShardStatus> = shards.collect();
            shards.sort_by(|a, b| (&a.index, a.shard).cmp(&(&b.index, b.shard)));
            shards
        });
        let groups = view.catalog.indexes_at(view.epoch).map(|index| (index.name.clone(), index.groups));
        let has_all_shards =
            shards.len() == view.catalog.indexes_at(view.epoch).map(|index| index.shards as usize).sum::<usize>();
        Indexes { shards, has_all_shards, split_terms: splits, groups: groups.collect() }
    }

    async fn postings_read(&self) -> BTreeMap<(IndexId, u32), u64> {
        let roster = self.coordinator.roster();
        let gateways = roster.members().filter(|(_, member)| member.roles.gateway);
        let calls = gateways.map(|(node, _)| {
            timeout(self.rpc.timeout_for(roster.peer(node), TIMEOUT), self.rpc.call(roster.peer(node), &ReadWork))
        });
        let mut read = BTreeMap::new();
        for (index, by_shard) in join_all(calls.collect::<Vec<_>>()).await.into_iter().flatten().flatten().flatten() {
            (0..).zip(by_shard).for_each(|(shard, postings)| *read.entry((index, shard)).or_default() += postings);
        }
        read
    }
}

fn describe(index: &Index, split: &Split) -> Option<SplitStatus> {
    let (field, value) = split.term.field_and_value()?;
    let pieces = split.newest().pieces.clone();
    let mut emptying: Vec<u32> = split.shards().filter(|shard| !pieces.contains(shard)).collect();
    emptying.sort_unstable();
    emptying.dedup();
    let field = index.schema.fields.get(usize::from(field.0))?.name.clone();
    let term = String::from_utf8_lossy(value);
    Some(SplitStatus {
        index: index.name.clone(),
        field,
        term: term.into(),
        pieces,
        emptying,
        is_reissuing: split.unsettled() > 0,
    })
}
