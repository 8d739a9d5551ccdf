//! Copies of a memtable's columns, in the order of the postings of the lists that searches scan.
//!
//! A segment's long lists have their signatures and codes beside them. A memtable's have not, which keeps writing cheap, but
//! makes a test of one posting a cache miss: dearer than a hundred in a segment. So searches make the copies themselves.
//! A full block never changes, and neither do its rows, so nothing is ever invalidated. The copies go with their memtable.

use super::sliced_block::SlicedBlock;
use crate::{BLOCK, SUPERBLOCK};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// The copies may take one part in so many of what the memtable itself does.
const SHARE_OF_MEMTABLE: usize = 4;

#[derive(Default)]
pub struct ColumnCache {
    superblocks: Mutex<HashMap<Address, Arc<CachedSuperblock>>>,
    bytes: AtomicUsize,
    max_bytes: AtomicUsize,
}

/// One column, for one superblock of one term's list.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Address {
    pub term: u32,
    pub column: u32,
    pub superblock: u32,
}

#[derive(Default)]
pub struct CachedSuperblock {
    blocks: [OnceLock<SlicedBlock>; SUPERBLOCK],
    /// For each block, how many of its rows searches have had to read.
    rows_read: [AtomicU8; SUPERBLOCK],
}

impl ColumnCache {
    /// Is told how much memory the memtable has come to take.
    pub fn follow(&self, memtable_bytes: usize) {
        self.max_bytes.store(memtable_bytes / SHARE_OF_MEMTABLE, Relaxed);
    }

    /// `None` if nothing of it has been cached, and there is no room to begin.
    pub fn superblock(&self, address: Address) -> Option<Arc<CachedSuperblock>> {
        let mut superblocks = self.superblocks.lock();
        if let Some(superblock) = superblocks.get(&address) {
            return Some(superblock.clone());
        }
        self.reserve(size_of::<CachedSuperblock>()).then(|| superblocks.entry(address).or_default().clone())
    }

    /// Is told that some rows of a block are about to be read, and tells whether to cache all of them instead.
    ///
    /// That is so once as many have been read as the block has. As in the ski rental problem, this costs at most twice
    /// what knowing the future would.
    pub fn is_due(&self, superblock: &CachedSuperblock, block: usize, rows: u32) -> bool {
        // A race loses some of the count, or caches a block twice. Neither matters.
        let rows_read = superblock.rows_read[block].load(Relaxed).saturating_add(rows as u8);
        superblock.rows_read[block].store(rows_read, Relaxed);
        usize::from(rows_read) >= BLOCK
            && self.bytes.load(Relaxed) + SlicedBlock::MAX_BYTES <= self.max_bytes.load(Relaxed)
    }

    /// Keeps a block, if there is still room.
    pub fn keep(&self, superblock: &CachedSuperblock, block: usize, values: &[Option<i64>; BLOCK]) {
        let sliced = SlicedBlock::new(values);
        if self.reserve(sliced.bytes()) {
            let _ = superblock.blocks[block].set(sliced);
        }
    }

    fn reserve(&self, bytes: usize) -> bool {
        let with_these = |taken: usize| Some(taken + bytes).filter(|&total| total <= self.max_bytes.load(Relaxed));
        self.bytes.fetch_update(Relaxed, Relaxed, with_these).is_ok()
    }
}

impl CachedSuperblock {
    #[inline]
    pub fn get(&self, block: usize) -> Option<&SlicedBlock> {
        self.blocks[block].get()
    }
}

#[test]
fn a_block_is_cached_once_it_has_been_paid_for_and_while_there_is_room() {
    let column_cache = ColumnCache::default();
    let address = Address { term: 0, column: 0, superblock: 0 };
    assert!(column_cache.superblock(address).is_none());

    column_cache.follow(SHARE_OF_MEMTABLE * (size_of::<CachedSuperblock>() + 2 * SlicedBlock::MAX_BYTES));
    let superblock = column_cache.superblock(address).unwrap();
    assert_eq!([100, 27, 1].map(|rows| column_cache.is_due(&superblock, 0, rows)), [false, false, true]);
    let widest = std::array::from_fn(|place| Some(place as i64 - 1));
    column_cache.keep(&superblock, 0, &widest);
    for (block, has_room) in [(1, true), (2, false)] {
        assert_eq!(column_cache.is_due(&superblock, block, BLOCK as u32), has_room);
        column_cache.keep(&superblock, block, &widest);
        assert_eq!(superblock.get(block).is_some(), has_room);
    }
    assert!(column_cache.superblock(address).is_some());
    assert!(column_cache.superblock(Address { term: 1, ..address }).is_none());
}
