//! What applying writes costs, and how much of that an epoch allows.
//!
//! A sealed epoch cannot be refused, and a small write can make much work: a patch of ten bytes makes a new version of
//! a whole document. So a partition counts the cost of each item as it goes, and fails those that their request cannot
//! pay for. The count depends on the log alone, so every replica fails the same items.
//!
//! A unit of cost stands for about a nanosecond of one core, and for at most a byte of memory. A request first spends
//! its own [`allowance`], which nobody else can touch, and then draws on the epoch's [`reserve`].

use crate::{Error, ErrorKind, Quota};
use std::cell::Cell;

/// The most that one version of a document may cost. Replacing it costs half as much again.
pub const MAX_DOCUMENT_COST: u64 = 320_000_000;
/// The allowances of an epoch's batches, not counting its first.
pub const MAX_EPOCH_ALLOWANCE: u64 = 2_000_000_000;

/// A listing of 500 bytes costs about 25 for each byte, and half as much again if it replaces another.
const ALLOWANCE_PER_BYTE: u64 = 48;
/// Enough to patch such a listing.
const ALLOWANCE_PER_ITEM: u64 = 20_000;
/// Enough to patch one of 10 KB.
const ALLOWANCE_PER_REQUEST: u64 = 256_000;

/// One request may draw two thirds, which is enough to replace the costliest document.
const RESERVE: u64 = MAX_DOCUMENT_COST * 9 / 4;
/// A group takes the feeds of all partitions in one record, so their reserves together must be bounded too.
const MAX_FULL_RESERVES: u64 = 4;

/// What a request may spend at a partition that gets so many of its items, with sources and patches of so many bytes.
pub fn allowance(items: usize, bytes: usize) -> u64 {
    ALLOWANCE_PER_REQUEST + ALLOWANCE_PER_ITEM * items as u64 + ALLOWANCE_PER_BYTE * bytes as u64
}

/// The most that a gateway with this memory budget allows one request, at all partitions together: what the largest
/// body that it accepts would need.
pub fn max_allowance(memory: usize) -> u64 {
    ALLOWANCE_PER_BYTE * Quota::Body.of(memory) as u64
}

/// What the requests of an epoch share at each partition, if it writes to so many.
pub fn reserve(partitions: usize) -> u64 {
    RESERVE * MAX_FULL_RESERVES / (partitions as u64).max(MAX_FULL_RESERVES)
}

/// Counts the cost of some work, and stops it at a limit.
#[derive(Debug)]
pub struct CostMeter {
    spent: Cell<u64>,
    limit: u64,
}

impl CostMeter {
    /// Starts from nothing.
    pub fn new(limit: u64) -> CostMeter {
        CostMeter { spent: Cell::new(0), limit }
    }

    /// For work that has been paid for in another way.
    pub fn unlimited() -> CostMeter {
        CostMeter::new(u64::MAX)
    }

    /// Adds to the count, and fails if that is now over the limit.
    #[inline]
    pub fn charge(&self, cost: usize) -> Result<(), Error> {
        self.spent.set(self.spent.get() + cost as u64);
        if self.is_over() { Err(too_costly()) } else { Ok(()) }
    }

    /// The count.
    pub fn spent(&self) -> u64 {
        self.spent.get()
    }

    /// What can still be charged.
    pub fn left(&self) -> u64 {
        self.limit.saturating_sub(self.spent.get())
    }

    /// Whether a charge has failed.
    #[inline]
    pub fn is_over(&self) -> bool {
        self.spent.get() > self.limit
    }
}

#[cold]
fn too_costly() -> Error {
    ErrorKind::BadDocument.because("the document is too costly to index; give it fewer words, values or fields")
}
