//! Reissues the documents that the new groups lack, and has an index switched to them once there are none.
//!
//! No version below [`Regrouping::from`] is made from the epoch `since` on. So a stretch of seqs that has no live one
//! at any such epoch never has one again, and looks at different epochs add up to a proof.

use super::{TIMEOUT, duty_cycle::DutyCycle};
use crate::{Gateway, ReadOptions, Reader, deadline, no_majority};
use epochal_coordinator::Intent;
use epochal_events::{Event, emit};
use epochal_model::{Error, Index, IndexId, PartitionId, Regrouping, ReplicaSet, Seq, Write};
use epochal_replica::Hedge;
use epochal_replica::messages::{ListOld, OldDocuments};
use futures::future::try_join_all;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// So a larger cluster goes faster: at most 6,000 documents a second for each new group.
const BATCH_FOR_A_GROUP: usize = 150;
/// A partition applies this many in about 10 ms, for which the clients' writes of that epoch wait.
const MAX_BATCH_FOR_A_PARTITION: usize = 300;
const BETWEEN_BATCHES: Duration = Duration::from_millis(25);
const IDLE: Duration = Duration::from_millis(500);

/// The partitions that may still have old versions, each with the seq below which it has none.
type Unfinished = BTreeMap<PartitionId, Seq>;

pub(super) async fn run(gateway: &Gateway) {
    // A failure is no reason to look through the partitions from their beginnings again.
    let mut interrupted = BTreeMap::<(IndexId, Seq), Unfinished>::new();
    loop {
        sleep(IDLE).await;
        let Ok(view) = gateway.0.watermarks.good_enough().await else { continue };
        let mut earlier = std::mem::take(&mut interrupted);
        for index in view.catalog.current() {
            let Some(regrouping) = index.regrouping else { continue };
            let key = (index.id, regrouping.from);
            let Ok(mut unfinished) = earlier.remove(&key).map_or_else(|| every_partition(gateway), Ok) else {
                continue;
            };
            if let Err(error) = fill(gateway, index, regrouping, &mut unfinished).await {
                tracing::debug!("the regrouping of [{}] is put off: {error}", index.name);
                emit(Event::RegroupingPutOff);
                interrupted.insert(key, unfinished);
            }
        }
    }
}

fn every_partition(gateway: &Gateway) -> Result<Unfinished, Error> {
    let partitions = gateway.0.coordinator.roster().layout.as_ref().ok_or_else(no_majority)?.partitions();
    Ok(partitions.ids().map(|partition| (partition, 0)).collect())
}

async fn fill(
    gateway: &Gateway,
    index: &Index,
    regrouping: Regrouping,
    unfinished: &mut Unfinished,
) -> Result<(), Error> {
    let mut duty_cycle = DutyCycle::default();
    while !unfinished.is_empty() {
        let began = Instant::now();
        let options = ReadOptions { min_epoch: Some(regrouping.since), pin: None, timeout: TIMEOUT };
        let batch = if duty_cycle.wants_probe() { 1 } else { BATCH_FOR_A_GROUP * usize::from(regrouping.to.count) };
        let lists =
            gateway.read(options, |reader| list_old(reader, index.id, regrouping, unfinished, batch)).await?.value;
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
    gateway.0.decide(Intent::SwitchGroups(index.id, regrouping.to), deadline(TIMEOUT)).await?;
    tracing::info!("[{}] is now searched in {}", index.name, regrouping.to);
    emit(Event::GroupsSwitched);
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
    Regrouping { from: below, since, .. }: Regrouping,
    unfinished: &Unfinished,
    batch: usize,
) -> Result<Vec<(PartitionId, OldDocuments)>, Error> {
    let epoch = reader.epoch();
    assert!(epoch >= since, "an earlier epoch would hide versions that the new groups lack");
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
