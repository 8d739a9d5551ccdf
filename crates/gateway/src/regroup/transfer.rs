//! Has the older rows transferred to new partitions, a stride at a time.
//!
//! This only sets the pace. The coordinator knows what is left, and makes the switch by itself.

use super::TIMEOUT;
use crate::{Gateway, ReadOptions, Reader, deadline};
use epochal_coordinator::{Intent, Outcome, Stride};
use epochal_model::{Error, IndexId, Partitioning, ReplicaSet, Seq};
use epochal_replica::Hedge;
use epochal_replica::messages::MeasureRows;
use futures::future::try_join_all;
use std::{ops::Range, time::Duration};
use tokio::time::{Instant, sleep, sleep_until};

/// For each partition, old or new. It adds a few milliseconds to an epoch.
const STRIDE_BYTES: usize = 512 << 10;
/// Strides grow up to so many times that, if otherwise the writes would run away from the cursor.
const MAX_STRETCH: usize = 64;
const IDLE: Duration = Duration::from_millis(200);

pub(super) async fn run(gateway: &Gateway) {
    loop {
        sleep(IDLE).await;
        let roster = gateway.0.coordinator.roster();
        let Some(to) = roster.layout.as_ref().and_then(|layout| layout.partitions_being_filled()) else { continue };
        if let Err(error) = fill(gateway, to).await {
            tracing::debug!("the transfer to {to} is put off: {error}");
        }
    }
}

/// Returns when nothing is left, or nothing can be transferred yet.
async fn fill(gateway: &Gateway, to: Partitioning) -> Result<(), Error> {
    let mut stride = None;
    let mut left_before = None;
    let mut stretch = 1;
    loop {
        let began = Instant::now();
        let outcome = gateway.0.decide(Intent::AdvanceTransfer(stride), deadline(TIMEOUT)).await?;
        let Outcome::Untransferred(Some((index, left))) = outcome else { return Ok(()) };
        stretch = match left_before.replace((index, left.clone())) {
            Some((same, before)) if same == index => next_stretch(stretch, &before, &left),
            _ => 1,
        };
        let options = ReadOptions { min_epoch: None, pin: None, timeout: TIMEOUT };
        let bytes = STRIDE_BYTES * stretch;
        stride = Some(gateway.read(options, |reader| measure(reader, index, left.start, bytes, to)).await?.value);

        // A busy cluster takes longer over a stride, and so gets fewer.
        let copy_rate = gateway.0.coordinator.roster().policy.copy_rate.get();
        let allowed = Duration::from_micros(gateway.0.host.limit(STRIDE_BYTES) as u64) / copy_rate;
        sleep_until(began + allowed.max(2 * began.elapsed())).await;
    }
}

/// Keeps the cursor at least twice as fast as the writes, given the seqs that were left before a stride and after it.
fn next_stretch(stretch: usize, before: &Range<Seq>, after: &Range<Seq>) -> usize {
    let transferred = after.start.saturating_sub(before.start);
    let written = after.end.saturating_sub(before.end);
    if transferred < 2 * written {
        MAX_STRETCH.min(2 * stretch)
    } else if transferred > 4 * written {
        stretch.div_ceil(2)
    } else {
        stretch
    }
}

async fn measure(reader: Reader, index: IndexId, from: Seq, bytes: usize, to: Partitioning) -> Result<Stride, Error> {
    let old = reader.partitions()?;
    let share = bytes * usize::from(to.count.min(old.count)) / usize::from(old.count);
    let max_bytes = reader.gateway.host.limit(share);
    let reader = &reader;
    let ends = old.ids().map(|partition| async move {
        let request = MeasureRows { partition, index, epoch: reader.epoch(), from, max_bytes };
        reader.ask(ReplicaSet::Partition(partition), &request, Hedge::Late).await
    });
    let until = try_join_all(Vec::from_iter(ends)).await?.into_iter().flatten().min();
    Ok(Stride { index, from, until, measured: reader.epoch() })
}
