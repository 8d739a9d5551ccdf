//! Reissues the documents that the new groups lack, and has an index switched to them once there are none.

use super::reissue::{Old, Unfinished, reissue_old};
use super::{DiskPace, TIMEOUT};
use crate::{Gateway, deadline};
use epochal_coordinator::Intent;
use epochal_events::{Event, emit};
use epochal_model::{Error, ErrorKind, Index, IndexId, Regrouping, Seq};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::sleep;

const IDLE: Duration = Duration::from_millis(500);

pub(super) async fn run(gateway: &Gateway) {
    // A failure is no reason to look through the partitions from their beginnings again.
    let mut interrupted = BTreeMap::<(IndexId, Seq), Unfinished>::new();
    let mut pace = DiskPace::for_regrouping();
    loop {
        sleep(IDLE).await;
        let Ok(view) = gateway.0.watermarks.good_enough().await else { continue };
        let mut earlier = std::mem::take(&mut interrupted);
        for index in view.catalog.current() {
            let Some(regrouping) = index.regrouping else { continue };
            let key = (index.id, regrouping.from);
            let Ok(mut unfinished) = earlier.remove(&key).map_or_else(|| Unfinished::all(gateway), Ok) else {
                continue;
            };
            if let Err(error) = fill(gateway, index, regrouping, &mut unfinished, &mut pace).await {
                tracing::debug!("the regrouping of [{}] is put off: {error}", index.name);
                emit(Event::RegroupingPutOff);
                interrupted.insert(key, unfinished);
            }
        }
    }
}

async fn fill(
    gateway: &Gateway,
    index: &Index,
    regrouping: Regrouping,
    unfinished: &mut Unfinished,
    pace: &mut DiskPace,
) -> Result<(), Error> {
    let old = Old { below: regrouping.from, since: regrouping.since, groups: regrouping.to.count };
    reissue_old(gateway, index, old, unfinished, pace).await?;
    if !unfinished.is_empty() {
        return Err(ErrorKind::DisksFull.because("the disks have no room to spare"));
    }
    gateway.0.decide(Intent::SwitchGroups(index.id, regrouping.to), deadline(TIMEOUT)).await?;
    tracing::info!("[{}] is now searched in {}", index.name, regrouping.to);
    emit(Event::GroupsSwitched);
    Ok(())
}
