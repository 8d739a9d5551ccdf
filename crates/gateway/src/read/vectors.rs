//! How a search gets at the vectors of some hits, which the partitions have.

use super::Reader;
use bytes::Bytes;
use epochal_model::{Error, ErrorKind, FieldId, Hit, Index, PartitionId, ReplicaSet, Target};
use epochal_platform::rpc::Request;
use epochal_routes::messages::{CompareVectors, FetchVectors, LivingVersions, Refusal};
use epochal_routes::{Hedge, Phase};
use futures::future::try_join_all;
use std::{collections::BTreeMap, sync::Arc};

/// One request has a partition read at most so many vectors, and so many bytes of them. That takes about a millisecond.
const MAX_VECTORS: usize = 512;
const MAX_BYTES: usize = 1 << 20;

impl Reader {
    pub(super) async fn compare_vectors(
        &self,
        index: &Index,
        hits: &[Hit],
        target: &Arc<Target>,
    ) -> Result<Vec<Option<f64>>, Error> {
        self.ask_for_vectors(index, hits, |versions| CompareVectors(versions, target.clone())).await
    }

    pub(super) async fn fetch_vectors(
        &self,
        index: &Index,
        hits: &[Hit],
        field: FieldId,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        self.ask_for_vectors(index, hits, |versions| FetchVectors(versions, field)).await
    }

    async fn ask_for_vectors<T: Clone, R: Request<Reply = Result<Vec<Option<T>>, Refusal>>>(
        &self,
        index: &Index,
        hits: &[Hit],
        request: impl Fn(LivingVersions) -> R,
    ) -> Result<Vec<Option<T>>, Error> {
        self.attempt.in_wave.lock().take();
        // All the vectors of a document are read together.
        let dimensions = index.schema.fields.iter().filter_map(|field| Some(usize::from(field.vector()?.dimension)));
        let at_once = (MAX_BYTES / (size_of::<f32>() * dimensions.sum::<usize>().max(1))).clamp(1, MAX_VECTORS);
        let (at_once, partitions, request) = (self.gateway.host.limit(at_once).max(1), self.partitions()?, &request);
        let mut shares = BTreeMap::<PartitionId, Vec<usize>>::new();
        for (place, hit) in hits.iter().enumerate() {
            shares.entry(partitions.partition_of(hit.slot)).or_default().push(place);
        }
        let asked = shares.into_iter().map(|(partition, places)| async move {
            let mut found = Vec::with_capacity(places.len());
            for places in places.chunks(at_once) {
                let seqs = places.iter().map(|&place| hits[place].seq).collect();
                let request = request(LivingVersions { partition, index: index.id, epoch: self.epoch, seqs });
                let _step = self.attempt.turn.step(1).await?;
                found.extend(self.ask(ReplicaSet::Partition(partition), &request, Hedge::Soon).await?);
            }
            let misfit = || ErrorKind::Unavailable.because("a partition has not told of each vector");
            if found.len() == places.len() { Ok(places.into_iter().zip(found)) } else { Err(misfit()) }
        });
        let asked = self.attempt.timeline.during(Phase::Fetch, try_join_all(Vec::from_iter(asked)));
        let mut all = vec![None; hits.len()];
        asked.await?.into_iter().flatten().for_each(|(place, found)| all[place] = found);
        Ok(all)
    }
}
