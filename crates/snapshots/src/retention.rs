//! Deletes what has outlived a continuous backup's retention. It spares whatever a client or another cluster has made.
//!
//! Ages are in log time, which never runs fast, so no wall clock can make anything expire. But a copy of this cluster that was
//! started from older images is behind in log time. So what may be a copy's must be old by the time of day as well.

use crate::coverage::Coverage;
use crate::endpoints::running_tasks;
use crate::format::*;
use crate::inventory::find_hollow;
use crate::repository::Repository;
use crate::roots::Roots;
use crate::store::Store;
use crate::{continuous, restore};
use epochal_dsl::failure::{Failure, Result};
use epochal_jobs::Step;
use epochal_model::{Epoch, LogTime};
use std::collections::BTreeSet;

/// Keeps what it takes to restore every moment of the retention.
pub async fn expire(step: &Step, store: &Store, repository: &Repository) -> Result<()> {
    let cluster = step.gateway().cluster().ok_or_else(Failure::panic)?;
    // One store may be registered under several names.
    let mut sharers = Repository::all(step.gateway(), step.time_left()).await?;
    sharers.retain(|it| it.place == repository.place || it.identity.is_some_and(|it| it != 0 && it == store.identity));
    let Some(retention) = sharers.iter().filter(|it| it.is_continuous).map(|it| it.retention).max() else {
        return Ok(());
    };
    let now = step.gateway().present(step.time_left()).await?;
    let cutoff = now.time.0.saturating_sub(retention.as_millis().try_into().unwrap_or(Time::MAX));

    let Roots { mut manifests, begun, damaged, .. } = store.roots().await?;
    let is_own = |head: &Head| head.cluster == cluster && head.is_automatic();
    manifests.retain(|it| is_own(&it.head));
    let coverages = Coverage::all(store, &manifests).await?;
    let hollow = find_hollow(store, &manifests).await?;
    let bases = coverages.iter().flat_map(|it| &it.bases).map(|it| &it.head);
    let bases = bases.filter(|it| !hollow.contains_key(&it.uuid));
    // What has no log time goes once a later snapshot is old enough.
    let has_expired = |it: &&Head| it.log_time.is_some_and(|time| time + retention <= now.log_time);
    let Some(kept) = bases.filter(has_expired).max_by_key(|it| it.order()) else {
        return Ok(());
    };
    let tasks = running_tasks(step.gateway(), step.time_left()).await?;
    let is_read = |it: &Repository| tasks.keys().any(|task| restore::reads_from(task, &it.name));
    if !damaged.is_empty() || sharers.iter().any(is_read) {
        return Ok(());
    }

    let running = continuous::running_streams(&tasks);
    let precedes = |epoch: Epoch, log_time: Option<LogTime>| match log_time {
        Some(_) => log_time < kept.log_time,
        None => epoch < kept.epoch,
    };
    let is_old = |time: Time| time < kept.started.min(cutoff);
    let has_ended = |last: Segment| precedes(last.epoch, last.log_time) && is_old(last.time);
    let (mut doomed, mut spared) = (Vec::new(), BTreeSet::new());
    for (stream, afters) in store.streams().await?.into_iter().filter(|it| is_stream_of(&it.0, cluster)) {
        let bases = coverages.iter().filter(|it| it.stream == stream).flat_map(|it| &it.bases);
        let bases = Vec::from_iter(bases.map(|it| &it.head.uuid));
        // A stream that no job here is writing may be that of a copy of this cluster, so it goes only as a whole.
        let count = match (running.contains(&stream), bases.contains(&&kept.uuid)) {
            // The job looks for its last two segments.
            (true, true) => {
                afters.partition_point(|&after| after <= kept.epoch).min(afters.len() - 1).saturating_sub(1)
            }
            (false, false) if last_segment(store, &stream, &afters).await?.is_none_or(has_ended) => afters.len(),
            _ => {
                spared.extend(bases);
                continue;
            }
        };
        doomed.push((stream, afters, count));
    }
    let heads = manifests.iter().map(|it| &it.head).chain(begun.iter().map(|it| &it.head));
    let is_doomed = |it: &&Head| {
        let is_no_copys = it.streams.as_ref().is_some_and(|streams| !streams.is_disjoint(&running));
        is_own(it) && precedes(it.epoch, it.log_time) && (is_no_copys || is_old(it.started))
    };
    for head in heads.filter(is_doomed).filter(|it| !spared.contains(&it.uuid)) {
        store.delete_snapshot(&head.name, Some(&head.uuid)).await?;
    }
    for (stream, afters, count) in doomed {
        // One at a time from the oldest, so that what is left has no gap.
        for &after in &afters[..count] {
            store.delete(&segment_path(&stream, after)).await?;
        }
        for top in ["changes", FOLLOWERS] {
            let first_kept = afters.get(count).map(|&after| folder_of_segment(top, &stream, after));
            let files = store.list(&format!("{top}/{stream}")).await?.into_iter().map(|it| it.path);
            store
                .delete_all(files.filter(|path| first_kept.as_ref().is_none_or(|first| path < first)).collect())
                .await?;
        }
    }
    Ok(())
}

/// The last of a stream that can be read.
async fn last_segment(store: &Store, stream: &str, afters: &[Epoch]) -> Result<Option<Segment>> {
    for &after in afters.iter().rev() {
        if let Some(segment) = store.sound_segment(stream, after).await? {
            return Ok(Some(segment));
        }
    }
    Ok(None)
}
