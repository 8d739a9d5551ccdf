//! Sees each index's [`Conversion`] through, a few seconds at a time.
//!
//! Nobody waits for it, so it gives way to whatever matters more: a change of the sets, a node that is catching up, and
//! the room that clients' writes need.

use super::TIMEOUT;
use super::disk_pace::DiskPace;
use super::reissue::{Old, Unfinished, reissue_old};
use crate::{Gateway, deadline};
use epochal_coordinator::Intent;
use epochal_model::{Conversion, Error, Index, Layout};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// After so long the progress is recorded, and the nodes are looked at again.
const SPELL: Duration = Duration::from_secs(5);
const IDLE: Duration = Duration::from_millis(500);

pub(super) async fn run(gateway: &Gateway) {
    let mut last_obstacle = None;
    let mut pace = DiskPace::default();
    loop {
        sleep(if last_obstacle.is_some() { SPELL } else { IDLE }).await;
        let Ok(view) = gateway.0.watermarks.good_enough().await else { continue };
        let roster = gateway.0.coordinator.roster();
        if view.catalog.current().any(|index| index.regrouping.is_some())
            || roster.layout.as_ref().and_then(Layout::partitions_being_filled).is_some()
        {
            continue;
        }
        let mut until = Instant::now();
        for (index, conversion) in view.catalog.conversions() {
            if Instant::now() >= until {
                let obstacle = gateway.obstacle_to_converting().await;
                if let Some(obstacle) = obstacle.as_ref().filter(|_| obstacle != last_obstacle) {
                    tracing::warn!("the conversion of [{}] must wait: {obstacle}", index.name);
                }
                last_obstacle = obstacle;
                until = Instant::now() + SPELL;
            }
            if last_obstacle.is_some() {
                break;
            }
            if let Err(error) = convert(gateway, index, conversion, &mut pace, until).await {
                tracing::debug!("the conversion of [{}] is put off: {error}", index.name);
            }
        }
    }
}

async fn convert(
    gateway: &Gateway,
    index: &Index,
    conversion: Conversion,
    pace: &mut DiskPace,
    until: Instant,
) -> Result<(), Error> {
    let old = Old { below: conversion.end, since: conversion.since, groups: index.groups.count };
    let mut unfinished = Unfinished::from(gateway, conversion.done)?;
    // What has been done counts even if the rest fails.
    let outcome = reissue_old(gateway, index, old, &mut unfinished, pace, Some(until)).await;
    let done = unfinished.first().unwrap_or(conversion.end);
    if done > conversion.done {
        gateway.0.decide(Intent::AdvanceConversion(index.id, done), deadline(TIMEOUT)).await?;
    }
    if done == conversion.end {
        tracing::info!("[{}] has been converted", index.name);
    }
    outcome
}
