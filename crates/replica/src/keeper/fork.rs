//! Keeps a partition from going on with another history than its own.
//!
//! A coordinator that has lost two disks may seal its last epochs again, with other contents. A replica that has the
//! first ones reports their fingerprint, and the coordinator then stops. That evidence would be gone if the replica took
//! the next epoch, be it from the coordinator or from a peer that was behind.

use crate::keeper::Keeper;
use crate::partition::fingerprints_of;
use bytes::Bytes;
use std::future::pending;

impl Keeper<'_> {
    /// Never returns if the records follow another epoch than the last that was applied.
    pub(super) async fn stop_at_fork(&self, records: &[Bytes]) {
        let (Some((epoch, ours)), Some(record)) = (*self.replica.fingerprint.lock(), records.first()) else { return };
        if fingerprints_of(record).previous.is_some_and(|theirs| theirs != ours) {
            let fork = format!(
                "{} has another epoch {epoch} than the coordinator, which must have lost two disks and sealed that again. \
                 Save what the nodes hold with `epochal salvage`",
                self.set
            );
            tracing::error!("{fork}");
            *self.replica.gap.lock() = Some(fork);
            pending().await
        }
    }
}
