//! Holds a merge to the disk space that it has claimed, since what it will write is only an estimate.

use crate::store::Shared;
use epochal_platform::{DiskClaim, FileWriter};
use std::{io, sync::atomic::Ordering::Relaxed};

/// A merge that has used up its claim asks for one part in so many of what it has written.
const PARTS: u64 = 8;

/// The room of one merge.
pub(super) struct Room<'a> {
    store: &'a Shared,
    /// `None` once more has been refused.
    claim: Option<DiskClaim>,
    /// In all, since the merge began.
    granted_bytes: u64,
    asked_bytes: u64,
}

impl<'a> Room<'a> {
    /// `None` if the disk cannot spare so much. A merge can wait, but a log that finds no room takes the node out of action.
    pub fn claim(store: &'a Shared, bytes: u64) -> io::Result<Option<Room<'a>>> {
        let claim = store.claim_disk(bytes)?;
        Ok(claim.is_some().then_some(Room { store, claim, granted_bytes: bytes, asked_bytes: 0 }))
    }

    /// Fails unless so many more bytes may be written.
    pub fn take(&mut self, bytes: u64) -> io::Result<()> {
        let written = self.asked_bytes;
        self.asked_bytes += bytes;
        if self.asked_bytes > self.granted_bytes {
            // The disk shows the old claim by now, but for what is still in a buffer.
            self.claim = None;
            let more = bytes.max(written / PARTS);
            let buffered = written.min(FileWriter::MAX_BUFFERED_BYTES);
            self.claim = Some(self.store.claim_disk(buffered + more)?.ok_or(io::ErrorKind::StorageFull)?);
            self.granted_bytes = written + more;
        }
        Ok(())
    }

    /// How far the merge had got, if it has been refused more.
    pub fn outgrown_at(&self) -> Option<u64> {
        self.claim.is_none().then_some(self.asked_bytes)
    }
}

impl Shared {
    fn claim_disk(&self, bytes: u64) -> io::Result<Option<DiskClaim>> {
        let (claims, free_bytes) = (self.host.disk_claims(), self.dir.free_bytes()?);
        self.maintenance.spare_bytes.store(claims.spare(free_bytes), Relaxed);
        Ok(claims.claim(bytes, free_bytes))
    }
}
