//! Copies of a memtable's columns, in the order of the postings of the lists that searches scan.
//!
//! A segment's long lists have their signatures and codes beside them. A memtable's have not, which keeps writing cheap, but
//! makes a test of one posting a cache miss: dearer than a hundred in a segment. So searches make the copies themselves.
//! A full block never changes, and neither do its rows, so nothing is ever invalidated. The copies go with their memtable.

use crate::{BLOCK, Mask, SUPERBLOCK};
use epochal_segment::checked::Checked;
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
    blocks: [OnceLock<Box<Checked<CachedBlock>>>; SUPERBLOCK],
    /// For each block, how many of its rows searches have had to read.
    rows_read: [AtomicU8; SUPERBLOCK],
}

#[derive(Hash)]
pub struct CachedBlock {
    /// The postings whose rows have a value.
    pub present: Mask,
    pub values: [i64; BLOCK],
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
        usize::from(rows_read) >= BLOCK && self.reserve(size_of::<CachedBlock>())
    }

    fn reserve(&self, bytes: usize) -> bool {
        let with_these = |taken: usize| Some(taken + bytes).filter(|&total| total <= self.max_bytes.load(Relaxed));
        self.bytes.fetch_update(Relaxed, Relaxed, with_these).is_ok()
    }
}

impl CachedSuperblock {
    #[inline]
    pub fn get(&self, block: usize) -> Option<&Checked<CachedBlock>> {
        self.blocks[block].get().map(Box::as_ref)
    }

    pub fn set(&self, block: usize, values: &[Option<i64>; BLOCK]) {
        let present = epochal_segment::mask::passing(values, |value| value.is_some());
        let cached = CachedBlock { present, values: values.map(Option::unwrap_or_default) };
        let _ = self.blocks[block].set(Box::new(Checked::new(cached)));
    }
}

#[test]
fn a_block_is_cached_once_it_has_been_paid_for_and_while_there_is_room() {
    let column_cache = ColumnCache::default();
    let address = Address { term: 0, column: 0, superblock: 0 };
    assert!(column_cache.superblock(address).is_none());

    column_cache.follow(SHARE_OF_MEMTABLE * (size_of::<CachedSuperblock>() + 2 * size_of::<CachedBlock>()));
    let superblock = column_cache.superblock(address).unwrap();
    assert_eq!([100, 27, 1].map(|rows| column_cache.is_due(&superblock, 0, rows)), [false, false, true]);
    assert_eq!([1, 2].map(|block| column_cache.is_due(&superblock, block, BLOCK as u32)), [true, false]);
    assert!(column_cache.superblock(address).is_some());
    assert!(column_cache.superblock(Address { term: 1, ..address }).is_none());
}

#[test]
fn a_cached_value_that_has_flipped_is_not_served() {
    let mut superblock = CachedSuperblock::default();
    superblock.set(0, &[Some(4200); BLOCK]);
    superblock.blocks[0].get_mut().unwrap().tamper().values[7] ^= 2;
    assert!(crate::Damage::catch(|| superblock.get(0).unwrap().get().values[7]).is_err());
}
