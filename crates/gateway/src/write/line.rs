//! Where costly requests wait once a partition has put them off.
//!
//! A replica gives its next turn to whoever happens to ask. So only the oldest at a gateway do, and the rest stand in line.

use epochal_model::PartitionId;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// They are not among the requests in hand, so nothing else bounds their number.
const MAX_WAITING: usize = 256;
/// One may be waiting for another partition too.
const ASKING_AT_ONCE: usize = 2;

pub(super) struct Lines {
    waiting: Semaphore,
    fronts: Mutex<BTreeMap<PartitionId, Arc<Semaphore>>>,
}

impl Lines {
    pub fn new() -> Lines {
        Lines { waiting: Semaphore::new(MAX_WAITING), fronts: Mutex::default() }
    }

    /// Waits for a place at the front of a partition's line, unless too many wait or there is none by this time.
    pub async fn reach_front(&self, partition: PartitionId, by: Instant) -> Option<OwnedSemaphorePermit> {
        let _waiting = self.waiting.try_acquire().ok()?;
        let front =
            self.fronts.lock().entry(partition).or_insert_with(|| Semaphore::new(ASKING_AT_ONCE).into()).clone();
        timeout_at(by, front.acquire_owned()).await.ok()?.ok()
    }
}
