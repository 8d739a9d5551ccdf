//! Merges a small table to one segment once its writes have stopped.
//!
//! Each segment has its own dictionary of terms and of keywords, which in a small table are a tenth of the bytes, and costs every search
//! a few lookups. A table that is being written would soon have more again, so it is not worth the merge until it is *at rest*.

use super::policy::{Candidate, MAX_SOURCES, most_written, sum};
use crate::store::Shared;
use crate::tuning::resting::{BYTES_FOR_A_SECOND, MAX_BYTES, MIN_CHANGED, MIN_REST};
use epochal_model::IndexId;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{convert::Infallible, ops::Range, time::Duration};

/// For each small table that this process has flushed, when it will be at rest, or `None` if it is.
#[derive(Default)]
pub struct Rests(Mutex<BTreeMap<IndexId, Option<Duration>>>);

impl Rests {
    /// Takes note that a table has changed, and now has so many bytes. The longer its merge would take, the longer it must rest.
    pub fn note_flush(&self, index: IndexId, bytes: f64, now: Duration) {
        let mut rests = self.0.lock();
        match bytes <= MAX_BYTES {
            true => rests.insert(index, Some(now + MIN_REST + Duration::from_secs_f64(bytes / BYTES_FOR_A_SECOND))),
            false => rests.remove(&index),
        };
    }

    pub fn forget(&self, index: IndexId) {
        self.0.lock().remove(&index);
    }

    pub fn has_begun(&self, index: IndexId) -> bool {
        self.0.lock().get(&index) == Some(&None)
    }
}

impl Shared {
    /// It sleeps only while some table is yet to come to rest, so an idle store is never woken.
    pub(super) async fn watch_rests(&self) -> Infallible {
        let Rests(rests) = &self.maintenance.rests;
        loop {
            let first = self.until(|| rests.lock().values().flatten().min().copied()).await;
            // Tables that were flushed together then share their commits.
            tokio::time::sleep(first.saturating_sub(self.host.now()).clamp(MIN_REST / 8, MIN_REST)).await;
            let now = self.host.now();
            if rests.lock().values_mut().filter_map(|due| due.take_if(|due| *due <= now)).count() > 0 {
                self.changed.send_replace(());
            }
        }
    }
}

/// The runs to merge in a table that is at rest, given each with its rows. One that has hardly changed is left as it is.
pub fn choose(table: &[Candidate], room: f64) -> Option<Range<usize>> {
    let places = table.len().saturating_sub(MAX_SOURCES)..table.len();
    let sources = &table[places.clone()];
    let unchanged = sources.iter().map(Candidate::live_bytes).fold(0.0, f64::max);
    let has_changed = unchanged < (1.0 - MIN_CHANGED) * sum(sources, |it| it.bytes);
    let are_free = table.iter().all(|it| !it.claimed && !it.held);
    (has_changed && are_free && most_written(sources, table) <= room).then_some(places)
}
