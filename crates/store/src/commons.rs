//! What the stores of one node have in common, so that their memory does not grow with their number.
//!
//! They all get the same rows at the same moment, and so come to flush and merge them together too.

use crate::memtable::WideRow;
use bytes::Bytes;
use parking_lot::Mutex;
use std::io;
use std::sync::{Arc, Weak};
use tokio::sync::Semaphore;

/// So many large flushes may run at once, and as many large merges.
const TURNS: usize = 2;

/// Shared by the stores of a node.
pub struct Commons {
    wide_rows: Mutex<Vec<Weak<WideRow>>>,
    /// They are apart, since no flush may wait for a merge.
    pub(crate) large_flushes: Arc<Semaphore>,
    pub(crate) large_merges: Arc<Semaphore>,
    /// On a crowded machine there is memory for the output of one full-sized merge.
    pub(crate) full_merges: Arc<Semaphore>,
}

impl Default for Commons {
    fn default() -> Commons {
        let turns = || Arc::new(Semaphore::new(TURNS));
        Commons {
            wide_rows: Mutex::default(),
            large_flushes: turns(),
            large_merges: turns(),
            full_merges: Arc::new(Semaphore::new(1)),
        }
    }
}

impl Commons {
    /// How many stores share it. Their node holds it too.
    pub(crate) fn stores(self: &Arc<Self>) -> u64 {
        (Arc::strong_count(self) as u64 - 1).max(1)
    }

    /// Decodes a wide row, unless some store still has it. Whoever comes meanwhile waits, and so makes no second copy.
    pub(crate) fn wide_row(&self, bytes: &Bytes) -> io::Result<Arc<WideRow>> {
        let mut rows = self.wide_rows.lock();
        rows.retain(|row| row.strong_count() > 0);
        if let Some(row) = rows.iter().filter_map(Weak::upgrade).find(|row| row.is_from(bytes)) {
            return Ok(row);
        }
        let row = Arc::new(WideRow::decode(bytes)?);
        rows.push(Arc::downgrade(&row));
        Ok(row)
    }
}
