//! Reads the documents of a partition from a stopped node's disk, however far that had got.

use super::digests::Digests;
use super::records::Record;
use super::staging::Staging;
use super::{Partition, documents};
use crate::decode;
use crate::home::Home;
use crate::messages::Page;
use crate::replica::Replica;
use epochal_coordinator::Incarnation;
use epochal_model::{Epoch, Index, IndexId, NodeId, PartitionId, Partitioning, Quota, ReplicaSet, Seq};
use epochal_platform::Host;
use std::{collections::BTreeMap, io, sync::Arc};

/// One replica of a partition, with no cluster around it. It adds nothing to its files.
pub struct Survivor(Partition);

impl Survivor {
    /// Opens and checks its checkpoint and its log.
    pub async fn open(host: &Host, id: PartitionId, origin: Epoch) -> io::Result<Survivor> {
        let set = ReplicaSet::Partition(id);
        let home = Home::make(host, set)?;
        let lineage = home.recover()?.lineage;
        let memtable_bytes = Quota::Documents.of(host.memory());
        let replica = Replica::open(host, &home, set, lineage.clone(), origin, origin, memtable_bytes).await?;
        let digests = Digests::new(replica.store.checkpoint(), lineage, false, None);
        let nobody = Incarnation { node: NodeId(0), number: 0 };
        Ok(Survivor(Partition::new(id, Arc::new(replica), digests, Arc::new(Staging::closed()), nobody)))
    }

    /// The last epoch that it has.
    pub fn epoch(&self) -> Epoch {
        self.0.replica.progress.borrow().logged
    }

    /// The partitions that own that epoch, unless its log is empty.
    pub async fn last_owners(&self) -> io::Result<Option<Partitioning>> {
        let records = self.0.replica.records(self.epoch()).await?;
        records.first().map(|record| Ok(decode::<Record<&[u8]>>(record)?.sealed.partitions)).transpose()
    }

    /// The indexes that were written to after an epoch, as far as its log tells, each as of its last such write.
    pub async fn indexes_after(&self, epoch: Epoch) -> io::Result<BTreeMap<IndexId, (Epoch, Arc<Index>)>> {
        let mut indexes = BTreeMap::new();
        let first = epoch.next().max(Epoch(self.0.replica.log.range().start));
        let note = |record: &[u8]| {
            let Record { sealed, .. } = decode::<Record<&[u8]>>(record)?;
            indexes.extend(sealed.indexes.into_iter().map(|index| (index.id, (sealed.head.epoch, index))));
            Ok(())
        };
        self.for_each_record(first, note).await?;
        Ok(indexes)
    }

    /// Applies the log, in memory.
    pub async fn replay(&self) -> io::Result<()> {
        self.for_each_record(self.0.replica.store.applied().0.next(), |record| self.0.apply(record, u64::MAX).map(drop))
            .await
    }

    /// The indexes of which its checkpoint has anything.
    pub fn stored_indexes(&self) -> Vec<IndexId> {
        self.0.replica.store.usage().tables.iter().filter(|table| table.segments > 0).map(|table| table.index).collect()
    }

    /// Some documents from a version on, as of the last epoch that was replayed.
    pub fn scan(&self, index: IndexId, from: Seq) -> io::Result<Page> {
        let scan = |snapshot: &_| documents::scan(snapshot, from, super::PAGE_BYTES);
        self.0.replica.read_latest(index, scan).map_err(io::Error::other)
    }

    async fn for_each_record(&self, mut next: Epoch, mut visit: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        loop {
            let records = self.0.replica.records(next).await?;
            if records.is_empty() {
                return Ok(());
            }
            records.iter().try_for_each(|record| visit(record))?;
            next.0 += records.len() as u64;
        }
    }
}
