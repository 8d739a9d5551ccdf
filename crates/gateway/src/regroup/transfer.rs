//! Has the older rows transferred to new partitions, a stride at a time.
//!
//! This only sets the pace. The coordinator knows what is left, and makes the switch by itself.

use super::{TIMEOUT, disk_pace::GracePeriod, duty_cycle::DutyCycle};
use crate::{Gateway, ReadOptions, Reader, deadline};
use epochal_coordinator::{Intent, Outcome, Stride};
use epochal_events::{Event, emit};
use epochal_model::{Error, ErrorKind, IndexId, Partitioning, ReplicaSet, Seq};
use epochal_routes::Hedge;
use epochal_routes::messages::MeasureRows;
use futures::future::try_join_all;
use std::{ops::Range, time::Duration};
use tokio::time::{Instant, sleep};

/// For each partition, old or new. It adds a few milliseconds to an epoch.
const STRIDE_BYTES: usize = 1 << 20;
/// Strides grow up to so many times that, if otherwise the writes would run away from the cursor.
const MAX_STRETCH: usize = 64;
const IDLE: Duration = Duration::from_millis(200);

pub(super) async fn run(gateway: &Gateway) {
    let mut last_obstacle = None;
    let mut grace = GracePeriod::default();
    loop {
        sleep(IDLE).await;
        let roster = gateway.0.coordinator.roster();
        let obstacle = roster.obstacle_to_repartitioning();
        if let Some(obstacle) = obstacle.as_ref().filter(|_| obstacle != last_obstacle) {
            tracing::warn!("the repartitioning must wait: {obstacle}");
        }
        if obstacle.is_none() {
            grace.renew();
        }
        last_obstacle = obstacle;
        let Some(to) = roster.layout.as_ref().and_then(|layout| layout.partitions_being_filled()) else { continue };
        if let Err(error) = fill(gateway, to, &mut grace).await {
            tracing::debug!("the transfer to {to} is put off: {error}");
            emit(Event::TransferPutOff);
        }
    }
}

/// Returns when nothing is left, or nothing can be transferred yet.
async fn fill(gateway: &Gateway, to: Partitioning, grace: &mut GracePeriod) -> Result<(), Error> {
    let mut duty_cycle = DutyCycle::default();
    let mut stretch = 1;
    let mut left = advance(gateway, None).await?;
    while let Some((index, before)) = left {
        if let Some(short) = gateway.0.coordinator.roster().short_of_space_for_repartitioning()
            && !(grace.has_run_out(gateway) && gateway.can_do_without(&short.zone).await)
        {
            return Err(ErrorKind::DisksFull.because("the disks have no room to spare"));
        }
        let began = Instant::now();
        let is_probe = duty_cycle.wants_probe();
        let bytes = if is_probe { 0 } else { STRIDE_BYTES * stretch };
        let options = ReadOptions { min_epoch: None, pin: None, timeout: TIMEOUT };
        let Measured { stride, bytes, backlog } =
            gateway.read(options, |reader| measure(reader, index, before.start, bytes, to)).await?.value;
        left = advance(gateway, Some(stride)).await?;
        match &left {
            Some((same, after)) if *same == index && !is_probe => stretch = next_stretch(stretch, &before, after),
            _ => {}
        }
        let copy_rate = gateway.0.coordinator.roster().policy.copy_rate.get();
        let at_copy_rate = Duration::from_micros(gateway.0.host.limit(STRIDE_BYTES).min(bytes) as u64) / copy_rate;
        duty_cycle.rest(began, at_copy_rate.max(backlog)).await;
    }
    Ok(())
}

/// Gives the index to go on with, and the seqs that are left of it.
async fn advance(gateway: &Gateway, stride: Option<Stride>) -> Result<Option<(IndexId, Range<Seq>)>, Error> {
    match gateway.0.decide(Intent::AdvanceTransfer(stride), deadline(TIMEOUT)).await? {
        Outcome::Untransferred(left) => Ok(left),
        _ => Ok(None),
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

struct Measured {
    stride: Stride,
    /// The most that a partition sends or takes. The last stride of a table has less than it might, and many have no other.
    bytes: usize,
    /// The time that the partitions need before another.
    backlog: Duration,
}

async fn measure(reader: Reader, index: IndexId, from: Seq, bytes: usize, to: Partitioning) -> Result<Measured, Error> {
    let old = reader.partitions()?;
    let (senders, fewer) = (usize::from(old.count), usize::from(to.count.min(old.count)));
    let max_bytes = reader.gateway.host.limit(bytes * fewer / senders);
    let reader = &reader;
    let measurements = old.ids().map(|partition| async move {
        let request = MeasureRows { partition, index, epoch: reader.epoch(), from, max_bytes };
        reader.ask(ReplicaSet::Partition(partition), &request, Hedge::Late).await
    });
    let measurements = try_join_all(Vec::from_iter(measurements)).await?;
    let until = measurements.iter().filter_map(|it| it.until).min();
    let backlog = measurements.iter().map(|it| it.backlog).max().unwrap_or_default();
    let bytes = measurements.iter().map(|it| it.bytes.0.unwrap_or(STRIDE_BYTES) * senders / fewer).max().unwrap_or(0);
    Ok(Measured { stride: Stride { index, from, until, measured: reader.epoch() }, bytes, backlog })
}
