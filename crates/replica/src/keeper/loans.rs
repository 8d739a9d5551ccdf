//! The lender's side of a [`copy`](super::copy).

use crate::keeper::lineage::Lineage;
use crate::messages::{CopyOffer, OfferedFile, ReadCopy};
use bytes::Bytes;
use epochal_model::Epoch;
use epochal_store::{Export, Store};
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};

/// Borrowers count on this, in order to ask for several at a time.
pub(super) const CHUNK_BYTES: usize = 1 << 20;
/// A loan ends this long after its last use. That covers the borrower's opening of what it has copied.
const LOAN: Duration = Duration::from_secs(30);
const LOG_LOAN: Duration = Duration::from_secs(5);

/// What a replica is holding on to for its peers.
#[derive(Default)]
pub(crate) struct Loans {
    checkpoints: Mutex<BTreeMap<u64, (Export, Duration)>>,
    /// Where peers were reading the log, and when.
    log: Mutex<Vec<(Epoch, Duration)>>,
}

impl Loans {
    pub fn lend_checkpoint(&self, id: u64, export: Export, lineage: Lineage, now: Duration) -> CopyOffer {
        let files = export.files().iter().map(|(name, bytes)| OfferedFile::of(name, bytes)).collect();
        let offer = CopyOffer { id, epoch: export.epoch(), lineage: lineage.through(export.epoch()), files };
        self.checkpoints.lock().insert(id, (export, now));
        offer
    }

    /// It may wait for the disk.
    pub fn read(&self, store: &Store, request: &ReadCopy, now: Duration) -> Option<Bytes> {
        let export = {
            let mut checkpoints = self.checkpoints.lock();
            let (export, last_used) = checkpoints.get_mut(&request.id)?;
            *last_used = now;
            export.clone()
        };
        let (name, bytes) = export.files().get(request.file)?;
        let rest = bytes.len().checked_sub(request.offset)?;
        store.lend(name, bytes, request.offset..request.offset + rest.min(CHUNK_BYTES)).ok()
    }

    pub fn lend_log(&self, first: Epoch, now: Duration) {
        self.log.lock().push((first, now));
    }

    /// Ends the loans that have run out, and gives the first record that any other still needs.
    pub fn oldest_epoch(&self, now: Duration) -> Option<Epoch> {
        let mut checkpoints = self.checkpoints.lock();
        let mut log = self.log.lock();
        checkpoints.retain(|_, (_, last_used)| now < *last_used + LOAN);
        log.retain(|&(_, read)| now < read + LOG_LOAN);
        let copying = checkpoints.values().map(|(export, _)| export.epoch().next());
        copying.chain(log.iter().map(|&(first, _)| first)).min()
    }
}
