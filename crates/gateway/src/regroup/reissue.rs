//! Reissues all of an index's documents below some seq, oldest first.
//!
//! No version below that seq is made from the epoch `since` on. So a stretch of seqs that has no live one
//! at any such epoch never has one again, and looks at different epochs add up to a proof.

use super::{TIMEOUT, disk_pace::DiskPace, duty_cycle::DutyCycle};
use crate::{Gateway, ReadOptions, Reader, no_majority};
use epochal_model::{Epoch, Error, Index, IndexId, PartitionId, ReplicaSet, Seq, Write};
use epochal_routes::Hedge;
use epochal_routes::messages::{ListOld, OldDocuments};
use futures::future::try_join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

/// So a larger cluster goes faster: at most 6,000 documents a second for each group.
const BATCH_FOR_A_GROUP: usize = 150;
/// A partition applies this many in about 10 ms, for which the clients' writes of that epoch wait.
const MAX_BATCH_FOR_A_PARTITION: usize = 300;
const BETWEEN_BATCHES: Duration = Duration::from_millis(25);

/// The versions to reissue.
#[derive(Clone, Copy)]
pub(super) struct Old {
    pub below: Seq,
    pub since: Epoch,
    /// How many share the work.
    pub groups: u16,
}

/// The partitions that may still have old versions, each with the seq below which it has none.
pub(super) struct Unfinished(BTreeMap<PartitionId, Seq>);

impl Unfinished {
    /// All of them, from their beginnings.
    pub fn all(gateway: &Gateway) -> Result<Unfinished, Error> {
        let partitions = gateway.0.coordinator.roster().layout.as_ref().ok_or_else(no_majority)?.partitions();
        Ok(Unfinished(partitions.ids().map(|partition| (partition, 0)).collect()))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Goes on until none is left, or until the disks have no more room to spare.
pub(super) async fn reissue_old(
    gateway: &Gateway,
    index: &Index,
    old: Old,
    Unfinished(unfinished): &mut Unfinished,
    pace: &mut DiskPace,
) -> Result<(), Error> {
    let mut duty_cycle = DutyCycle::default();
    while !unfinished.is_empty() {
        let wanted = BATCH_FOR_A_GROUP * usize::from(old.groups);
        let Some(allowed) = pace.allow(gateway, wanted).await else { break };
        let began = Instant::now();
        let options = ReadOptions { min_epoch: Some(old.since), pin: None, timeout: TIMEOUT };
        let batch = if duty_cycle.wants_probe() { 1 } else { allowed };
        let lists = gateway.read(options, |reader| list_old(reader, index.id, old, unfinished, batch)).await?.value;
        unfinished.clear();
        let mut ids_to_reissue = Vec::new();
        for (partition, OldDocuments { ids, next }) in lists {
            ids_to_reissue.extend(ids);
            unfinished.extend(next.map(|next| (partition, next)));
        }
        if !ids_to_reissue.is_empty() {
            reissue(gateway, index, ids_to_reissue).await?;
            duty_cycle.rest(began, BETWEEN_BATCHES).await;
        }
    }
    Ok(())
}

/// A document that fails is listed again, unless it has been deleted. It is an error if all fail, so that one index
/// cannot hold up the others.
async fn reissue(gateway: &Gateway, index: &Index, ids: Vec<String>) -> Result<(), Error> {
    let outcomes =
        gateway.reissue(ids.into_iter().map(|id| Write::reissue(&index.name, id)).collect(), TIMEOUT).await?;
    if outcomes.iter().any(|outcome| outcome.result.is_ok()) {
        return Ok(());
    }
    outcomes.into_iter().try_for_each(|outcome| outcome.result.map(drop))
}

async fn list_old(
    reader: Reader,
    index: IndexId,
    Old { below, since, .. }: Old,
    unfinished: &BTreeMap<PartitionId, Seq>,
    batch: usize,
) -> Result<Vec<(PartitionId, OldDocuments)>, Error> {
    let epoch = reader.epoch();
    assert!(epoch >= since, "an earlier epoch would hide some of the old versions");
    // A pin may keep the documents of an index that is deleted, and whose name now means another.
    if !reader.has_index(index) {
        return Err(Error::no_such_index(&format!("number {}", index.0)));
    }
    let partitions = reader.partitions()?;
    let unfinished = match unfinished.values().min() {
        // Versions keep their seqs in new partitions, so what was true of all the old ones still is.
        Some(&from) if unfinished.keys().any(|&partition| partitions.place_of(partition).is_none()) => {
            &partitions.ids().map(|partition| (partition, from)).collect()
        }
        _ => unfinished,
    };
    let max_ids = MAX_BATCH_FOR_A_PARTITION.min(batch.div_ceil(unfinished.len()));
    let reader = &reader;
    let lists = unfinished.iter().map(|(&partition, &from)| async move {
        let request = ListOld { partition, index, epoch, seqs: from..below, max_ids };
        Ok((partition, reader.ask(ReplicaSet::Partition(partition), &request, Hedge::LateDownload).await?))
    });
    try_join_all(lists.collect::<Vec<_>>()).await
}
