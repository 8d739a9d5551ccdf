//! How many partitions the documents are shared among, and how that changes while the cluster serves.
//!
//! ```text
//!  epochs:          origin                                the switch      horizon, and last pin
//!  old partitions: ---written and read--------------------------|--kept for older epochs--|
//!                       |  |  |  |  a transfer in each epoch  | |
//!                       v  v  v  v                            v v
//!  new partitions:     |--filled, in the order of the seqs------|--written and read---------------->
//! ```
//!
//! A document's partition decides its conditions and its version, so each epoch is *owned* by just one partitioning.
//! The new partitions start empty, and are sent the old ones' rows as they are: seqs do not change, and so the groups
//! have no part in it. Each epoch names the seqs that it transfers, and the coordinator switches once it has named them
//! all.

use crate::{PartitionId, Slot};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Partitions that share all the slots among them. Their numbers are consecutive, and are never used again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Partitioning {
    /// The number of the first.
    pub first: u16,
    /// How many there are, which is at least one.
    pub count: u16,
}

impl Partitioning {
    /// A partition owns whole slots, and there are no more of those.
    pub const MAX_COUNT: u16 = 256;

    /// The one that a cluster is founded with.
    pub fn founding(count: u16) -> Partitioning {
        Partitioning { first: 0, count }
    }

    /// The one that follows this, unless there cannot be so many or the numbers have run out.
    pub fn successor(self, count: u16) -> Option<Partitioning> {
        let first = self.end();
        let is_possible = (1..=Self::MAX_COUNT).contains(&count) && first.checked_add(count).is_some();
        is_possible.then_some(Partitioning { first, count })
    }

    /// The number after the last.
    pub fn end(self) -> u16 {
        self.first + self.count
    }

    /// Ascending.
    pub fn ids(self) -> impl Iterator<Item = PartitionId> + use<> {
        (self.first..self.end()).map(PartitionId)
    }

    /// How many of these come before a partition, if it is one of them.
    pub fn place_of(self, PartitionId(partition): PartitionId) -> Option<usize> {
        partition.checked_sub(self.first).filter(|&place| place < self.count).map(usize::from)
    }

    /// The partition that a number is dealt to, if numbers are dealt out to all in turn.
    pub fn deal(self, number: usize) -> PartitionId {
        PartitionId(self.first + (number % usize::from(self.count)) as u16)
    }

    /// The partition that holds a slot's documents.
    pub fn partition_of(self, slot: Slot) -> PartitionId {
        self.deal(slot.0.into())
    }
}

/// The least that there can be.
impl Default for Partitioning {
    fn default() -> Partitioning {
        Partitioning::founding(1)
    }
}

impl fmt::Display for Partitioning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "partitions {} to {}", self.first, self.end() - 1)
    }
}
