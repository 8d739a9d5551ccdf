//! Lets a replica answer for epochs that no peer has confirmed, when none can be heard, or they have forgotten them.
//!
//! It works their documents out again, from its log and from its store as that was before each, and answers only if it gets
//! the same. It does likewise before it flushes such an epoch. A passing fault does not happen twice, unless it has spoilt the
//! record, so that is compared with the slices as they were staged. A fault that does happen twice, nothing on this machine
//! could tell from the truth.

use super::records::Record;
use super::{Editor, Partition, transfer};
use bytes::Bytes;
use epochal_model::{Epoch, EpochHead, IndexId};
use epochal_routes::decode;
use epochal_routes::messages::Refusal;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{io, ops::Range, sync::Arc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A replica flushes long before it has so many unconfirmed epochs, and then cannot look back.
const KEPT: usize = 8192;

/// A hash of one epoch's changes to each index.
type Hashes = BTreeMap<IndexId, u64>;

#[derive(Default)]
pub(super) struct SecondLook {
    /// Of the unconfirmed epochs that changed anything, unless they have come out the same again.
    unchecked: Mutex<BTreeMap<Epoch, Hashes>>,
    /// One read does the work for all.
    turn: tokio::sync::Mutex<()>,
}

impl SecondLook {
    /// Takes note of what an epoch has changed, and forgets the epochs that are confirmed by now.
    pub fn note(&self, head: &EpochHead, changes: &[(IndexId, Bytes)], is_spoilt: bool, confirmed: Range<Epoch>) {
        let mut hashes = hashes_of(changes);
        if is_spoilt {
            // The same record would only come to the same again, which must not count.
            hashes.values_mut().for_each(|hash| *hash = !*hash);
        }
        let mut unchecked = self.unchecked.lock();
        unchecked.extend(Some((head.epoch, hashes)).filter(|_| !changes.is_empty()));
        for index in &head.dropped {
            unchecked.values_mut().for_each(|hashes| _ = hashes.remove(index));
        }
        while let Some((&epoch, _)) = unchecked.range(confirmed.clone()).next() {
            unchecked.remove(&epoch);
        }
        while unchecked.len() > KEPT || unchecked.first_key_value().is_some_and(|(_, hashes)| hashes.is_empty()) {
            unchecked.pop_first();
        }
    }

    /// In one index, or else in any.
    fn first_unchecked(&self, index: Option<IndexId>, confirmed: Range<Epoch>, through: Epoch) -> Option<Epoch> {
        let unchecked = self.unchecked.lock();
        let mut epochs = unchecked.range(..=through).filter(|(epoch, _)| !confirmed.contains(epoch));
        let is_unchecked = |hashes: &Hashes| index.map_or(!hashes.is_empty(), |index| hashes.contains_key(&index));
        epochs.find(|(_, hashes)| is_unchecked(hashes)).map(|(&epoch, _)| epoch)
    }
}

impl Partition {
    /// Refuses an index at an applied epoch, unless a peer has derived the same, or else this replica has twice.
    pub(super) async fn vouch_for(self: &Arc<Self>, index: IndexId, epoch: Epoch) -> Result<(), Refusal> {
        self.digests.await_peers(epoch).await?;
        let next = || self.second_look.first_unchecked(Some(index), self.digests.confirmed(), epoch);
        if next().is_none() {
            return Ok(());
        }
        let _turn = self.second_look.turn.lock().await;
        while let Some(unchecked) = next() {
            let records = self.replica.records(unchecked).await;
            let record = records.ok().and_then(|records| records.into_iter().next());
            let this = self.clone();
            self.replica.host.blocking(move || this.look_again(unchecked, record)).await?;
            if next() == Some(unchecked) {
                return Err(Refusal::Behind);
            }
        }
        Ok(())
    }

    /// The first epoch that this horizon would let into the checkpoint, though nobody has derived it a second time.
    pub(super) fn first_unfit_to_flush(&self, horizon: Epoch) -> Option<Epoch> {
        let through = self.digests.hold_back(horizon);
        self.second_look.first_unchecked(None, self.digests.confirmed(), through)
    }

    /// The horizon to give the store.
    pub(super) fn fit_to_flush(&self, horizon: Epoch) -> Epoch {
        let through = self.digests.hold_back(horizon);
        let unfit = self.second_look.first_unchecked(None, self.digests.confirmed(), through);
        unfit.map_or(through, |epoch| Epoch(epoch.0 - 1))
    }

    /// Blocks. After the flush there is no looking back, so a replica that has gone wrong must not go on.
    pub(super) fn vouch_before_flush(&self, horizon: Epoch) -> io::Result<()> {
        while let Some(epoch) = self.first_unfit_to_flush(horizon) {
            // Applying may be so far ahead of the log. The flush then waits.
            let Some(record) = self.replica.log.read(epoch.0, 1)?.into_iter().next() else { return Ok(()) };
            if self.look_again(epoch, Some(record)).is_err() || self.first_unfit_to_flush(horizon) == Some(epoch) {
                return Err(io::Error::other(format!(
                    "no peer confirms epoch {epoch}, and it has not come out the same twice"
                )));
            }
        }
        Ok(())
    }

    /// Blocks. Each index has its own verdict, since one that has been deleted since comes out otherwise.
    fn look_again(&self, epoch: Epoch, record: Option<Bytes>) -> Result<(), Refusal> {
        let again = record.map(|record| self.replica.host.catch_panic(|| self.derive_again(&record)));
        let mut unchecked = self.second_look.unchecked.lock();
        let Some(first) = unchecked.get_mut(&epoch) else { return Ok(()) };
        if self.replica.store.checkpoint() >= epoch {
            first.clear();
            return Ok(());
        }
        let again = again.and_then(Result::ok).ok_or(Refusal::Behind)?;
        first.retain(|index, hash| again.get(index) != Some(hash));
        Ok(())
    }

    fn derive_again(&self, record: &[u8]) -> io::Result<Hashes> {
        let Record { sealed, slices, parcels } = decode::<Record<&[u8]>>(record)?;
        let batches = self.decode_requests(&sealed, &slices)?;
        let derived = self.derive(&sealed, &batches, u64::MAX, &mut Editor::default())?;
        let mut changes = derived.expect("the cost had no limit").changes;
        changes.extend(transfer::unpack(&parcels)?);
        Ok(hashes_of(&changes))
    }
}

fn hashes_of(changes: &[(IndexId, Bytes)]) -> Hashes {
    let mut hashes = Hashes::new();
    for (index, changes) in changes {
        let hash = hashes.entry(index.owner()).or_default();
        *hash = xxh3_64_with_seed(changes, *hash);
    }
    hashes
}
