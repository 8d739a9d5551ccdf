//! Merges on a machine that has no memory for their output beside their sources.
//!
//! The kernel would make room by evicting pages that searches read, for as long as the merge lasts. So such a merge is *cold*:
//! its lists go only to the disk. Once it is committed, they are read back in sequence, into the memory that its sources leave.
//! Meanwhile the store is *warming*, and searches are better off at its peers. Those take turns at that by the log's time, which
//! they share, so they need no message.

use crate::Store;
use crate::store::Shared;
use crate::tuning::merging::{MEMORY_FOR_THE_KERNEL, TURN_TO_WARM};
use epochal_platform::paging::bring_back;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

#[derive(Default)]
pub struct Warming {
    /// Its place among its replicas, and how many those are.
    turn: Mutex<Option<(usize, usize)>>,
    /// Spares searches a look at `until`.
    may_be_under_way: AtomicBool,
    until: Mutex<Duration>,
}

impl Store {
    /// Tells it its place among so many replicas.
    pub fn take_turns_as(&self, place: usize, replicas: usize) {
        *self.0.maintenance.warming.turn.lock() = (replicas > 1).then_some((place, replicas));
    }

    /// Whether it is reading a large segment into memory just now. It answers all the same, but slowly.
    #[inline]
    pub fn is_warming(&self) -> bool {
        let Warming { may_be_under_way, until, .. } = &self.0.maintenance.warming;
        may_be_under_way.load(Relaxed) && self.0.host.now() < *until.lock()
    }
}

impl Shared {
    /// Whether what the node's merges may write would not fit in memory beside all else.
    pub(super) fn lacks_memory_for_merges(&self) -> bool {
        let memory = self.memory();
        let written = self.host.disk_claims().bytes() as f64 / memory.total_bytes as f64;
        memory.share() + written + MEMORY_FOR_THE_KERNEL > 1.0
    }

    /// Waits for its turn, and is then warming until that ends or it has [refilled](Self::refill) the memory.
    pub(super) async fn begin_warming(&self) {
        let Warming { turn, may_be_under_way, until } = &self.maintenance.warming;
        let Some((place, replicas)) = *turn.lock() else { return };
        let now = Duration::from_millis(self.state.read().applied.1.0);
        sleep(wait_for_turn(now, place, replicas)).await;
        *until.lock() = self.host.now() + TURN_TO_WARM;
        may_be_under_way.store(true, Relaxed);
    }

    pub(super) fn end_warming(&self) {
        self.maintenance.warming.may_be_under_way.store(false, Relaxed);
    }

    /// Pages that searches need would come back one at a time. So this brings them back in sequence, as far as so many bytes go.
    /// Every page of a group's rows is soon wanted, so they are first. Of either kind of file, those written last are.
    pub(super) fn refill(&self, mut room: usize) {
        let checkpoint = self.state.read().checkpoint.clone();
        let mut segments = Vec::from_iter(checkpoint.tables.values().flatten().map(|settled| &settled.segment));
        segments.sort_by_key(|segment| segment.id);
        for kind in 0..2 {
            segments.iter().rev().for_each(|segment| bring_back(&segment.files()[kind].1, &mut room));
        }
    }
}

fn wait_for_turn(now: Duration, place: usize, replicas: usize) -> Duration {
    let [start, round] = [place, replicas].map(|turns| turns as u128 * TURN_TO_WARM.as_millis());
    Duration::from_millis(((start + round - now.as_millis() % round) % round) as u64)
}
