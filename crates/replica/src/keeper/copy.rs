//! Rebuilding a replica from a peer's checkpoint, pins included.

use crate::context::Context;
use crate::messages::{BeginCopy, CopyOffer, ReadCopy};
use crate::replica::Home;
use bytes::Bytes;
use epochal_model::{Epoch, ReplicaSet};
use epochal_platform::rpc::Address;
use epochal_store::{Export, Store};
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, io::Write, time::Duration};
use tokio::time::timeout;

const CHUNK_BYTES: usize = 1 << 20;
/// A loan ends this long after its last use. That covers the borrower's checking of what it has copied.
const LOAN: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(5);

/// One step of a copy.
pub(crate) struct Chunk {
    pub bytes: usize,
    pub took: Duration,
    /// The bytes copied so far, and those in all.
    pub progress: (u64, u64),
}

/// What a replica is holding on to for its peers.
#[derive(Default)]
pub(crate) struct Loans {
    checkpoints: Mutex<BTreeMap<u64, (Export, Duration)>>,
    /// Where peers were reading the log, and when.
    log: Mutex<Vec<(Epoch, Duration)>>,
}

impl Loans {
    pub fn lend_checkpoint(&self, id: u64, export: Export, now: Duration) -> CopyOffer {
        let files = export.files().iter().map(|(name, bytes)| (name.clone(), bytes.len())).collect();
        let offer = CopyOffer { id, epoch: export.epoch(), files };
        self.checkpoints.lock().insert(id, (export, now));
        offer
    }

    pub fn read(&self, store: &Store, request: &ReadCopy, now: Duration) -> Option<Bytes> {
        let mut checkpoints = self.checkpoints.lock();
        let (export, last_used) = checkpoints.get_mut(&request.id)?;
        *last_used = now;
        let (name, bytes) = export.files().get(request.file)?;
        let rest = bytes.len().checked_sub(request.offset)?;
        store.lend(name, bytes, request.offset..request.offset + rest.min(CHUNK_BYTES)).ok()
    }

    pub fn lend_log(&self, first: Epoch, now: Duration) {
        self.log.lock().push((first, now));
    }

    /// Ends the loans that have run out, and gives the first record that any other still needs.
    pub fn oldest_epoch(&self, now: Duration) -> Option<Epoch> {
        let (mut checkpoints, mut log) = (self.checkpoints.lock(), self.log.lock());
        checkpoints.retain(|_, (_, last_used)| now < *last_used + LOAN);
        log.retain(|&(_, read)| now < read + PATIENCE);
        let copying = checkpoints.values().map(|(export, _)| export.epoch().next());
        copying.chain(log.iter().map(|&(first, _)| first)).min()
    }
}

/// Replaces a replica's store and log by a peer's checkpoint, and tells whether the peer saw it through.
///
/// Nothing is removed until a peer that has caught up offers its own, so the last copy of anything is never wiped.
/// `pace` is told of each chunk, and says whether to go on.
pub(crate) async fn copy<Paced: Future<Output = bool>>(
    context: &Context,
    set: ReplicaSet,
    home: &Home,
    peer: &Address,
    pace: impl Fn(Chunk) -> Paced,
) -> io::Result<bool> {
    let Context { host, rpc, .. } = context;
    let Ok(Ok(Ok(offer))) = timeout(PATIENCE, rpc.call(peer, &BeginCopy(set))).await else { return Ok(false) };
    let bytes: usize = offer.files.iter().map(|(_, length)| length).sum();
    tracing::info!("{set}: copying {bytes} bytes, at epoch {}, from {peer}", offer.epoch);

    let (old, mut copied) = (home.clone(), 0);
    host.blocking(move || old.log.clear().and_then(|()| old.store.clear())).await?;
    for (file, (name, length)) in offer.files.into_iter().enumerate() {
        // A file gets its name only when it is whole, since the last one commits the copy just by being there.
        let dir = home.store.clone();
        let mut writer = host.blocking(move || dir.create("partial")).await?;
        let mut offset = 0;
        while offset < length {
            let began = host.now();
            let call = rpc.call_bulk(peer, &ReadCopy { set, id: offer.id, file, offset });
            let Ok(Ok(Ok(chunk))) = timeout(PATIENCE, call).await else { return Ok(false) };
            let size = chunk.len();
            (offset, copied) = (offset + size, copied + size);
            writer = host.blocking(move || writer.write_all(&chunk).map(|()| writer)).await?;
            if !pace(Chunk { bytes: size, took: host.now() - began, progress: (copied as u64, bytes as u64) }).await {
                return Ok(false);
            }
        }
        let dir = home.store.clone();
        tracing::debug!("{set}: copied {name}");
        let finish = move || writer.sync().and_then(|()| dir.rename("partial", &name)).and_then(|()| dir.sync());
        host.blocking(finish).await?;
    }
    tracing::info!("{set}: copied a checkpoint");
    Ok(true)
}
