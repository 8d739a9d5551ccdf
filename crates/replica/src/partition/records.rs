//! Where a partition's records come from: each sealed epoch is joined with the slices that gateways staged for it, or
//! while a new partition is being filled, with the parcels that the old ones have for it.

use super::Partition;
use super::transfer;
use crate::context::Context;
use crate::keeper::Upstream;
use crate::messages::{Parcel, ReadSlice};
use bytes::Bytes;
use epochal_compat::Since;
use epochal_coordinator::{Fingerprints, ProposalId, Sealed};
use epochal_model::{Epoch, ReplicaSet};
use epochal_routes::{decode, encode};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

/// The third replica's slice is often still on its way when the epoch arrives.
const SLICE_WAIT: Duration = Duration::from_millis(5);
/// The watermark may be waiting, and a peer has the slice in memory.
const PEER_TIMEOUT: Duration = Duration::from_millis(10);

/// One epoch, as a partition logs it.
#[derive(Serialize, Deserialize)]
pub struct Record<B> {
    /// What the coordinator decided.
    pub sealed: Sealed,
    /// One for each of the epoch's batches that touch this partition.
    pub slices: Vec<B>,
    /// One from each of the epoch's owners, if it transfers rows to this partition.
    pub parcels: Vec<Parcel<B>>,
}

/// That of a record's epoch.
pub fn head_of(record: &[u8]) -> Option<epochal_model::EpochHead> {
    Some(decode::<Record<&[u8]>>(record).ok()?.sealed.head)
}

/// The cluster that a record names, if any.
pub fn cluster_of(record: &[u8]) -> Option<u64> {
    decode::<Record<&[u8]>>(record).ok()?.sealed.cluster.0
}

/// Those of a record's epoch, which are read without the rest.
pub fn fingerprints_of(record: &[u8]) -> Fingerprints {
    decode::<Since<7, Fingerprints>>(record).unwrap_or_default().0
}

/// Makes a partition's records from the coordinator's epochs and the staged slices.
pub(crate) struct SealedEpochs<'a> {
    pub context: &'a Context,
    pub partition: &'a Partition,
    /// What the coordinator sent last. A replica that lacks the slices gets through one epoch in a fetch, and asking
    /// anew each time would have every member send each epoch dozens of times.
    pub in_hand: Vec<Arc<Sealed>>,
}

impl Upstream for SealedEpochs<'_> {
    async fn fetch(&mut self, first: Epoch) -> Option<Vec<Bytes>> {
        self.in_hand.retain(|sealed| sealed.head.epoch >= first);
        if self.in_hand.first().is_none_or(|sealed| sealed.head.epoch > first) {
            self.in_hand = self.context.coordinator.follow(first).await?;
        }
        let mut records = Vec::new();
        let next = self.in_hand.first()?;
        if self.partition.is_filled_by(next) {
            let parcels = transfer::fetch(self.context, next.partitions, self.partition.id, first).await?;
            for (sealed, parcels) in self.in_hand.iter().zip(parcels) {
                self.partition.digests.note_first_hand(sealed.head.epoch);
                records.push(encode(&Record { sealed: Sealed::clone(sealed), slices: Vec::new(), parcels }));
            }
            return Some(records);
        }
        for sealed in &self.in_hand {
            assert!(!self.partition.is_filled_by(sealed), "a partition is filled only in its first epochs");
            let batches = || self.partition.batches(sealed);
            let staged: Option<Vec<Bytes>> = batches().map(|batch| self.partition.staging.slice(batch.id)).collect();
            let slices = match staged {
                Some(slices) => slices,
                None if records.is_empty() => {
                    let found = futures::future::join_all(batches().map(|batch| self.find_slice(batch.id))).await;
                    found.into_iter().collect::<Option<_>>()?
                }
                None => break,
            };
            if batches().all(|batch| self.partition.staging.slice(batch.id).is_some()) {
                self.partition.digests.note_first_hand(sealed.head.epoch);
            }
            records.push(encode(&Record { sealed: Sealed::clone(sealed), slices, parcels: Vec::new() }));
        }
        Some(records)
    }
}

impl SealedEpochs<'_> {
    /// `None` if the peers do not have it staged either. Then they are long past it, and their logs have the record.
    async fn find_slice(&self, batch: ProposalId) -> Option<Bytes> {
        let Partition { id, staging, incarnation, .. } = self.partition;
        let arrival = async {
            loop {
                let arrived = staging.arrived.notified();
                match staging.slice(batch) {
                    Some(slice) => return slice,
                    None => arrived.await,
                }
            }
        };
        let from_peers = async {
            sleep(SLICE_WAIT).await;
            let request = ReadSlice { partition: *id, batch };
            self.context
                .ask_peers(ReplicaSet::Partition(*id), incarnation.node, &request, Some(PEER_TIMEOUT))
                .await
                .ok()
        };
        tokio::select! {
            biased;
            slice = arrival => Some(slice),
            slice = from_peers => slice,
        }
    }
}
