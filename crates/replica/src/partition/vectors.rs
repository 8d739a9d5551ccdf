//! Answers for the [vectors](epochal_edits::vectors) of some versions, and for the [codebooks](codebook) that are kept beside them.

use super::{PAGE_BYTES, Partition};
use crate::replica::refusal_for;
use bytes::Bytes;
use epochal_edits::{codebook, vectors};
use epochal_model::Seq;
use epochal_platform::paging::{are_misses_common, waiting_for_pages};
use epochal_routes::messages::{CompareVectors, FetchVectors, LivingVersions, ReadRevisions, Refusal, Revisions};
use epochal_store::Snapshot;
use std::sync::Arc;

impl Partition {
    pub async fn compare_vectors(self: &Arc<Self>, request: CompareVectors) -> Result<Vec<Option<f64>>, Refusal> {
        let CompareVectors(versions, target) = request;
        self.read_vectors(versions, move |snapshot, seqs| vectors::compare(snapshot, seqs, &target)).await
    }

    pub async fn fetch_vectors(self: &Arc<Self>, request: FetchVectors) -> Result<Vec<Option<Bytes>>, Refusal> {
        let FetchVectors(versions, field) = request;
        self.read_vectors(versions, move |snapshot, seqs| vectors::fetch(snapshot, seqs, field)).await
    }

    pub async fn revisions(self: &Arc<Self>, request: ReadRevisions) -> Result<Revisions, Refusal> {
        let ReadRevisions { index, epoch, field, from, .. } = request;
        let (snapshot, store) = (self.snapshot(index, epoch).await?, self.replica.store.clone());
        let max_bytes = self.replica.host.limit(PAGE_BYTES);
        let read = move || store.read(|| codebook::revisions(&snapshot, field, from, max_bytes));
        // Nearly every request asks only which is the newest.
        if from == Seq::MAX { read() } else { self.replica.host.blocking(read).await }.map_err(refusal_for)
    }

    /// A gateway asks for so few at a time that they take no longer than a fetch.
    async fn read_vectors<T: Send + 'static>(
        self: &Arc<Self>,
        LivingVersions { index, epoch, seqs, .. }: LivingVersions,
        read: impl FnOnce(&Snapshot, &[Seq]) -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let (snapshot, store) = (self.snapshot(index, epoch).await?, self.replica.store.clone());
        let read = move || store.read(|| read(&snapshot, &seqs));
        if are_misses_common() { Box::pin(waiting_for_pages(read)).await } else { read() }.map_err(refusal_for)
    }
}
