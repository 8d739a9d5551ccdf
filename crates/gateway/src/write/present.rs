//! Reads the documents that a [rehearsal](super::rehearsal) comes to, a few megabytes ahead of it.

use crate::Shared;
use crate::watermark::View;
use epochal_model::{Account, Document, Epoch, Error, IndexId, ReplicaSet, Slot, SourceFilter};
use epochal_routes::Hedge;
use epochal_routes::messages::{Fetch, Wanted};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const DOCUMENTS_IN_A_FETCH: usize = 256;
/// Each reply is about a megabyte at most, unless it is one larger document.
const FETCHES_AT_ONCE: usize = 4;
/// While it holds more, it asks only for the document that is needed next.
const MAX_BYTES_AHEAD: usize = 8 << 20;

/// A document's index and id.
pub(super) type Key<'a> = (IndexId, &'a str);

/// The present versions of some documents. One that was deleted of late has no source.
pub(super) struct Present<'a> {
    gateway: &'a Shared,
    epoch: Epoch,
    /// In the order in which they are needed.
    upcoming: VecDeque<Key<'a>>,
    unread: BTreeSet<Key<'a>>,
    read: BTreeMap<Key<'a>, Document>,
    /// The documents of other indexes come without their sources.
    with_sources: BTreeSet<IndexId>,
    held: Account,
}

impl<'a> Present<'a> {
    pub async fn new(
        gateway: &'a Shared,
        view: &View,
        mut keys: Vec<Key<'a>>,
        with_sources: BTreeSet<IndexId>,
        held: Account,
    ) -> Present<'a> {
        // The catalog may be ahead of the watermark, and the read must see all that was written under older rules.
        let is_behind = with_sources.iter().any(|&id| view.catalog.has_changed_since(id, view.epoch));
        let epoch = if is_behind { view.sealed.max(view.epoch) } else { view.epoch };
        gateway.watermarks.confirm(epoch).await;
        // An index that has only just been made has no documents, and its partitions may not know of it.
        let existing = BTreeSet::from_iter(view.catalog.indexes_at(epoch).map(|index| index.id));
        let mut unread = BTreeSet::new();
        keys.retain(|key| existing.contains(&key.0) && unread.insert(*key));
        Present { gateway, epoch, upcoming: keys.into(), unread, read: BTreeMap::new(), with_sources, held }
    }

    /// No document is read at an earlier one from now on.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub async fn get(&mut self, key: Key<'a>) -> Result<Option<&Document>, Error> {
        while self.unread.contains(&key) {
            let Some(found) = self.fetch_from(key).await else {
                self.epoch = self.epoch.max(self.gateway.watermarks.fresh().await?.epoch);
                continue;
            };
            for (key, document) in found {
                self.held.charge(document.as_ref().map_or(0, Document::bytes))?;
                self.unread.remove(&key);
                self.read.extend(document.map(|document| (key, document)));
            }
        }
        Ok(self.read.get(&key))
    }

    /// For a document that is not needed any more.
    pub fn forget(&mut self, key: Key<'a>) {
        self.unread.remove(&key);
        self.held.refund(self.read.remove(&key).map_or(0, |document| document.bytes()));
    }

    /// Reads a document and some that are needed after it, unless the epoch has been collected.
    async fn fetch_from(&mut self, first: Key<'a>) -> Option<Vec<(Key<'a>, Option<Document>)>> {
        while self.upcoming.front().is_some_and(|key| !self.unread.contains(key)) {
            self.upcoming.pop_front();
        }
        let (gateway, epoch, roster) = (self.gateway, self.epoch, self.gateway.coordinator.roster());
        let partitions = roster.layout.as_ref()?.partitions_at(epoch)?;
        let has_room = self.held.charged() < MAX_BYTES_AHEAD;
        let ahead = if has_room { DOCUMENTS_IN_A_FETCH * usize::from(partitions.count) } else { 0 };
        let mut shares = BTreeMap::<_, Vec<&str>>::new();
        let later = self.upcoming.iter().take(ahead).filter(|&key| *key != first && self.unread.contains(key));
        for &(index, id) in [&first].into_iter().chain(later) {
            let share = (index, partitions.partition_of(Slot::of(id)));
            if shares.len() < FETCHES_AT_ONCE || shares.contains_key(&share) {
                shares.entry(share).or_default().push(id);
            }
        }
        let mut fetches = Vec::new();
        for ((index, partition), ids) in shares {
            let filter = if self.with_sources.contains(&index) { SourceFilter::All } else { SourceFilter::Nothing };
            let wanted = ids.iter().take(DOCUMENTS_IN_A_FETCH).map(|&id| Wanted::IdOrDelete(id.into())).collect();
            let request = Fetch { partition, index, epoch, wanted, filter };
            fetches.push(async move {
                let found = gateway.routes.ask(ReplicaSet::Partition(partition), &request, Hedge::Soon).await?;
                Some(Vec::from_iter(ids.into_iter().map(|id| (index, id)).zip(found)))
            });
        }
        Some(join_all(fetches).await.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect())
    }
}
