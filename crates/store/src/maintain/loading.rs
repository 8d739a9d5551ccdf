//! Notices that a store is being loaded, so that it merges less meanwhile.
//!
//! Few segments are worth their merges only for the sake of searches. Under a load, a table that is held to five rewrites each
//! row several times over, and nobody gains by it. Left to have more, it is brought down by one wide merge afterwards.

use crate::store::Shared;
use parking_lot::Mutex;
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A load would fill the memtables within so many of their ages.
const MAX_AGES_TO_FILL: f64 = 4.0;
/// And it brings so many bytes for each read. To spare each search a segment is worth about a tenth of that in merging.
const MIN_BYTES_PER_READ: u64 = 200_000;
const CATCHING_UP: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Traffic {
    /// Since the store was opened.
    bytes: AtomicU64,
    reads: AtomicU64,
    is_loading: AtomicBool,
    catching_up_until: Mutex<Duration>,
}

impl Traffic {
    pub fn note_applied(&self, bytes: usize) {
        self.bytes.fetch_add(bytes as u64, Relaxed);
    }

    #[inline]
    pub fn note_read(&self) {
        self.reads.fetch_add(1, Relaxed);
    }

    pub fn is_loading(&self) -> bool {
        self.is_loading.load(Relaxed)
    }

    /// Whether a load has lately ended.
    pub fn is_catching_up(&self, now: Duration) -> bool {
        now < *self.catching_up_until.lock()
    }
}

impl Shared {
    /// It looks only while there is something to flush or a load is under way, so an idle store is never woken.
    pub(super) async fn watch_traffic(&self) -> Infallible {
        let Traffic { bytes, reads, is_loading, catching_up_until } = &self.maintenance.traffic;
        let looks_to_fill = MAX_AGES_TO_FILL * self.options.memtable_age.div_duration_f64(LOOK_EVERY);
        let min_bytes = (self.options.memtable_bytes as f64 / looks_to_fill) as u64;
        loop {
            let has_work = || self.options.searched && self.state.read().flushable().next().is_some();
            self.until(|| (is_loading.load(Relaxed) || has_work()).then_some(())).await;
            let before = [bytes, reads].map(|count| count.load(Relaxed));
            sleep(LOOK_EVERY).await;
            let (bytes, reads) = (bytes.load(Relaxed) - before[0], reads.load(Relaxed) - before[1]);
            let is_now = bytes > min_bytes.max(reads.saturating_mul(MIN_BYTES_PER_READ));
            if is_loading.swap(is_now, Relaxed) && !is_now {
                *catching_up_until.lock() = self.host.now() + CATCHING_UP;
                self.changed.send_replace(());
            }
        }
    }
}
