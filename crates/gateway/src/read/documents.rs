//! How a read gets documents from the partitions.

use super::{Kind, Reader, joint_fetch};
use crate::Shared;
use crate::relay::{FetchPage, READ_TIMEOUT};
use epochal_model::{Account, Document, Error, ErrorKind, Hit, Index, PartitionId, ReplicaSet, Slot, SourceFilter};
use epochal_routes::messages::{Fetch, Wanted};
use epochal_routes::{Hedge, Phase};
use futures::future::{BoxFuture, try_join_all};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

/// Keeps each request's work, and the size of its reply, within bounds.
pub(super) const MAX_DOCUMENTS_IN_A_FETCH: usize = 256;

impl Reader {
    /// The documents of some hits, in order.
    pub fn fetch<'a>(
        &'a self,
        index: &'a Index,
        hits: &'a [Hit],
        filter: &'a SourceFilter,
    ) -> BoxFuture<'a, Result<Vec<Document>, Error>> {
        Box::pin(async move {
            let Some(found) = self.fetch_jointly(index, hits, filter).await? else {
                return self.fetch_for(self.account(), index, hits, filter).await;
            };
            let missed = hits.iter().zip(&found).filter(|(_, document)| document.is_none());
            let missed: Vec<Hit> = missed.map(|(hit, _)| hit.clone()).collect();
            let rest = if missed.is_empty() {
                Vec::new()
            } else {
                self.fetch_for(self.account(), index, &missed, filter).await?
            };
            let mut rest = rest.into_iter();
            Ok(found.into_iter().filter_map(|document| document.or_else(|| rest.next())).collect())
        })
    }

    /// Fetches a page in the same calls as those of other reads, which this gateway or its relay gathers. `None` if the
    /// page does not join them. Otherwise it may still lack some documents, which the caller must fetch by itself.
    async fn fetch_jointly(
        &self,
        index: &Index,
        hits: &[Hit],
        filter: &SourceFilter,
    ) -> Result<Option<Vec<Option<Document>>>, Error> {
        let Shared { watermarks, relay, joint_fetches, routes, .. } = &*self.gateway;
        let partitions = self.partitions()?;
        // Calls to this very node cost too little to be worth a wait.
        let is_here = |partition| routes.is_here(ReplicaSet::Partition(partition));
        if !joint_fetch::may_join(hits.len(), filter) || partitions.ids().all(is_here) {
            return Ok(None);
        }
        let is_alone = matches!(self.kind, Kind::Speculative(_)) && watermarks.waves.take_free_departure();
        let leaves = if is_alone { None } else { watermarks.waves.next_fetches() };
        if leaves.is_none() && !relay.is_usable() {
            return Ok(None);
        }
        let versions = Vec::from_iter(hits.iter().map(|hit| (partitions.partition_of(hit.slot), hit.seq)));
        let _step = self.attempt.turn.step(1).await?;
        self.attempt.needs.partitions.store(true, Relaxed);
        let fetch = async {
            let Some(leaves) = leaves else {
                let page = || FetchPage { index: index.id, epoch: self.epoch, filter: filter.clone(), versions };
                return relay.ask_or(page, Some, READ_TIMEOUT, async { None }).await;
            };
            let page = joint_fetch::fetch(joint_fetches, (index.id, self.epoch, filter), versions, Some(leaves));
            self.attempt.in_wave.lock().take();
            Some(page.await)
        };
        let found = self.attempt.timeline.during(Phase::Fetch, fetch).await.filter(|found| found.len() == hits.len());
        self.account().charge(found.iter().flatten().flatten().map(Document::bytes).sum())?;
        Ok(found)
    }

    /// Like [`fetch`](Self::fetch), for documents that are dropped before the read ends. They are charged to a part of its account.
    pub fn fetch_for<'a>(
        &'a self,
        account: &'a Account,
        index: &'a Index,
        hits: &'a [Hit],
        filter: &'a SourceFilter,
    ) -> BoxFuture<'a, Result<Vec<Document>, Error>> {
        Box::pin(async move {
            let wanted = hits.iter().map(|hit| (hit.slot, Wanted::Seq(hit.seq))).collect();
            let documents = self.documents(account, index, wanted, filter);
            let lost = || ErrorKind::Unavailable.because(format!("a hit at epoch {} has no document", self.epoch));
            documents.await?.into_iter().map(|document| document.ok_or_else(lost)).collect()
        })
    }

    /// The documents with these ids, in order.
    pub fn get<'a>(
        &'a self,
        index: &'a Index,
        ids: &'a [String],
        filter: &'a SourceFilter,
    ) -> BoxFuture<'a, Result<Vec<Option<Document>>, Error>> {
        Box::pin(async move {
            self.check_revealed(index)?;
            let by_id = |id: &String| (Slot::of(id), Wanted::Id(id.clone()));
            if self.filter_of_key(index)?.is_none() {
                return self.documents(self.account(), index, ids.iter().map(by_id).collect(), filter).await;
            }
            // A hidden document is not even fetched, since what that costs would tell of it.
            let visible = futures::FutureExt::boxed(self.visible_among(index, ids)).await?;
            let wanted = ids.iter().filter(|id| visible.contains(*id)).map(by_id).collect();
            let mut found = self.documents(self.account(), index, wanted, filter).await?.into_iter();
            Ok(ids.iter().map(|id| if visible.contains(id) { found.next().flatten() } else { None }).collect())
        })
    }

    async fn documents(
        &self,
        account: &Account,
        index: &Index,
        wanted: Vec<(Slot, Wanted)>,
        filter: &SourceFilter,
    ) -> Result<Vec<Option<Document>>, Error> {
        self.attempt.in_wave.lock().take();
        let mut documents = vec![None; wanted.len()];
        let partitions = self.partitions()?;
        let mut shares = BTreeMap::<PartitionId, (Vec<usize>, Vec<Wanted>)>::new();
        for (place, (slot, wanted)) in wanted.into_iter().enumerate() {
            shares.entry(partitions.partition_of(slot)).or_default().extend([(place, wanted)]);
        }
        let fetches = shares.into_iter().map(|(partition, (places, mut rest))| async move {
            let mut found = Vec::new();
            rest.reverse(); // A stack, since a reply may stop short and leave some to be put back.
            while !rest.is_empty() {
                let wanted = rest.drain(rest.len().saturating_sub(MAX_DOCUMENTS_IN_A_FETCH)..).rev().collect();
                let mut request =
                    Fetch { partition, index: index.id, epoch: self.epoch, wanted, filter: filter.clone() };
                let _step = self.attempt.turn.step(1).await?;
                let some = self.ask(ReplicaSet::Partition(partition), &request, Hedge::Soon).await?;
                account.charge(some.iter().flatten().map(Document::bytes).sum())?;
                rest.extend(request.wanted.drain(..).skip(some.len()).rev());
                found.extend(some);
            }
            Ok::<_, Error>(places.into_iter().zip(found))
        });
        let fetched = self.attempt.timeline.during(Phase::Fetch, try_join_all(fetches.collect::<Vec<_>>()));
        for (place, document) in fetched.await?.into_iter().flatten() {
            documents[place] = document;
        }
        Ok(documents)
    }
}
