//! How a read gets at a field's codebook and its cells, and at the vectors of some hits, which the partitions have.

use super::Reader;
use super::groups::IndexAtEpoch;
use crate::codebooks::Edition;
use bytes::Bytes;
use epochal_model::{Cell, Query, Search, Seq, Slot, SortBy, SortKey, Value};
use epochal_model::{Error, ErrorKind, FieldId, Hit, Index, PartitionId, ReplicaSet, Target};
use epochal_platform::rpc::Request;
use epochal_routes::messages::{CompareVectors, FetchVectors, LivingVersions, Refusal};
use epochal_routes::{Hedge, Phase};
use futures::future::try_join_all;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

/// One request has a partition read at most so many vectors. That takes about a millisecond.
const MAX_VECTORS: usize = 512;

impl Reader {
    /// That of a field's codebook at its epoch.
    pub(crate) async fn edition(&self, index: &Index, field: FieldId) -> Result<Arc<Edition>, Error> {
        self.attempt.needs.partitions.store(true, Relaxed);
        self.gateway.edition((index.id, field), self.epoch, self.partitions()?).await?.ok_or_else(|| self.outlive())
    }

    /// How many vectors each of some cells has. Like the next three, it takes no notice of a key or a restore, and is
    /// not counted among the clients' searches.
    pub(crate) async fn cell_lengths(&self, index: &Index, field: FieldId, cells: &[Cell]) -> Result<Vec<u64>, Error> {
        let (groups, names) = (IndexAtEpoch::new(self, index, None), Vec::from_iter(cells.iter().map(|it| it.name())));
        let (estimates, wanted) = (self.gateway.lengths.estimates(), epochal_search::Frequency::OfDocuments);
        let lengths = Box::pin(epochal_search::frequencies(&groups, estimates, index, field, &names, wanted)).await;
        self.attempt.timeline.discard();
        lengths
    }

    /// How many more each has, beyond one of each document.
    pub(crate) async fn vectors_in_further_lanes(
        &self,
        index: &Index,
        field: FieldId,
        cells: &[Cell],
    ) -> Result<Vec<u64>, Error> {
        let (groups, estimates) = (IndexAtEpoch::new(self, index, None), self.gateway.lengths.estimates());
        let count = Box::pin(epochal_search::vectors_in_further_lanes(&groups, estimates, index, field, cells)).await;
        self.attempt.timeline.discard();
        count
    }

    /// The newest versions below a seq that have a vector in some cells, and are in some slots.
    pub(crate) async fn members(
        &self,
        index: &Index,
        field: FieldId,
        (cells, slots): (&[Cell], RangeInclusive<u8>),
        below: Seq,
        size: usize,
    ) -> Result<Vec<Hit>, Error> {
        let cells = Query::Terms(field, cells.iter().map(|cell| cell.name()).collect());
        let filter = vec![cells, Query::Slots(Slot(*slots.start()), Slot(*slots.end()))];
        let search = Search {
            query: Query::Bool(epochal_model::Bool { filter, ..Default::default() }),
            sort: vec![SortKey::new(SortBy::Seq, true)],
            after: i64::try_from(below).ok().map(|below| vec![Some(Value::Number(below))]),
            from: 0,
            size,
            count_up_to: 0,
            aggregations: Vec::new(),
        };
        let groups = IndexAtEpoch::new(self, index, None);
        let found = Box::pin(epochal_search::search(&groups, self.gateway.lengths.estimates(), index, &search)).await;
        self.attempt.timeline.discard();
        Ok(found?.hits)
    }

    /// Those that each of the first of some members of cells has, one after another. It takes at least one member, and otherwise
    /// only as many as have so many values.
    pub(crate) async fn vectors_of(
        &self,
        index: &Index,
        hits: &[Hit],
        field: FieldId,
        max_values: usize,
    ) -> Result<Vec<Vec<f32>>, Error> {
        let (max_bytes, fetched) = (max_values * size_of::<f32>(), AtomicUsize::new(0));
        let wants_more = |some: &[Option<Bytes>]| {
            let bytes = some.iter().flatten().map(Bytes::len).sum();
            fetched.fetch_add(bytes, Relaxed) + bytes < max_bytes
        };
        let stored = self.ask_for_vectors(index, hits, |versions| FetchVectors(versions, field), wants_more).await?;
        let (mut vectors, mut values) = (Vec::<Vec<f32>>::new(), 0);
        for stored in stored {
            let stored = stored.ok_or_else(|| ErrorKind::Unavailable.because("a posting has no vector"))?;
            values += stored.len() / size_of::<f32>();
            if values > max_values && !vectors.is_empty() {
                break;
            }
            vectors.push(epochal_vectors::floats(&stored).collect());
        }
        Ok(vectors)
    }

    pub(super) async fn compare_vectors(
        &self,
        index: &Index,
        hits: &[Hit],
        target: &Arc<Target>,
    ) -> Result<Vec<Option<f64>>, Error> {
        self.ask_for_vectors(index, hits, |versions| CompareVectors(versions, target.clone()), |_| true).await
    }

    pub(super) async fn fetch_vectors(
        &self,
        index: &Index,
        hits: &[Hit],
        field: FieldId,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        self.ask_for_vectors(index, hits, |versions| FetchVectors(versions, field), |_| true).await
    }

    /// A partition is asked no further once `wants_more` has had enough of the replies. Only the first hits are then told of.
    async fn ask_for_vectors<T: Clone, R: Request<Reply = Result<Vec<Option<T>>, Refusal>>>(
        &self,
        index: &Index,
        hits: &[Hit],
        request: impl Fn(LivingVersions) -> R,
        wants_more: impl Fn(&[Option<T>]) -> bool,
    ) -> Result<Vec<Option<T>>, Error> {
        self.attempt.in_wave.lock().take();
        let (at_once, partitions, request) = (self.gateway.host.limit(MAX_VECTORS), self.partitions()?, &request);
        let wants_more = &wants_more;
        let mut shares = BTreeMap::<PartitionId, Vec<usize>>::new();
        for (place, hit) in hits.iter().enumerate() {
            shares.entry(partitions.partition_of(hit.slot)).or_default().push(place);
        }
        let asked = shares.into_iter().map(|(partition, places)| async move {
            let mut found = Vec::with_capacity(places.len());
            while found.len() < places.len() {
                let seqs = Vec::from_iter(places[found.len()..].iter().take(at_once).map(|&place| hits[place].seq));
                let fitting = 1..=seqs.len();
                let request = request(LivingVersions { partition, index: index.id, epoch: self.epoch, seqs });
                let _step = self.attempt.turn.step(1).await?;
                let some = self.ask(ReplicaSet::Partition(partition), &request, Hedge::Soon).await?;
                if !fitting.contains(&some.len()) {
                    return Err(ErrorKind::Unavailable.because("a partition has not told of each vector"));
                }
                let goes_on = wants_more(&some);
                found.extend(some);
                if !goes_on {
                    break;
                }
            }
            Ok(places.into_iter().zip(found))
        });
        let asked = self.attempt.timeline.during(Phase::Fetch, try_join_all(Vec::from_iter(asked)));
        let mut all = vec![None; hits.len()];
        asked.await?.into_iter().flatten().for_each(|(place, found)| all[place] = Some(found));
        Ok(all.into_iter().map_while(|found| found).collect())
    }
}
