//! The checksum that goes with a group's changes from where they are made to where they are applied.
//!
//! Two replicas of a partition agree on it before either sends the changes. So a group that finds it right has what two
//! nodes worked out, whatever memory and whichever relay or peer the changes came through, and groups need no vote.

use crate::messages::GroupChanges;
use bytes::Bytes;
use epochal_model::IndexId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

impl GroupChanges {
    pub(crate) fn push(&mut self, index: IndexId, changes: Bytes) {
        self.checksum = self.checksum.wrapping_add(hash(index, &changes));
        self.by_index.push((index, changes));
    }

    pub(crate) fn bytes(&self) -> usize {
        self.by_index.iter().map(|(_, changes)| changes.len()).sum()
    }

    pub(crate) fn append(&mut self, other: GroupChanges) {
        self.checksum = self.checksum.wrapping_add(other.checksum);
        self.by_index.extend(other.by_index);
    }
}

impl<B: AsRef<[u8]>> GroupChanges<B> {
    /// Whether they match their checksum.
    pub fn is_intact(&self) -> bool {
        let hashes = self.by_index.iter().map(|(index, changes)| hash(*index, changes.as_ref()));
        hashes.fold(0, u64::wrapping_add) == self.checksum
    }
}

fn hash(index: IndexId, changes: &[u8]) -> u64 {
    xxh3_64_with_seed(changes, index.0.into())
}
