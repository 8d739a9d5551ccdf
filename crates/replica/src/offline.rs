//! Opens the replicas of a stopped node for a salvage, with no cluster around them. Calls block, and change no file.

pub use crate::home::Verdict;
pub use crate::messages::{GroupChanges, GroupRecord, Parcel};
pub use crate::partition::{BatchRequests, PAGE_BYTES, Record, Writes, cluster_of, fingerprints_of};

use crate::home::Home;
use crate::keeper::lineage::Lineage;
use crate::partition::{Partition, admit, digests::Digests, staging::Staging};
use crate::replica::Replica;
use bytes::Bytes;
use epochal_coordinator::{Incarnation, Sealed};
use epochal_edits::Oversight;
use epochal_model::{Epoch, EpochHead, IndexId, NodeId, PartitionId, ReplicaSet, Seq};
use epochal_platform::{Dir, Host, Wal};
use epochal_store::Store;
use std::{io, sync::Arc};

/// The files of one replica.
pub struct Files(Home);

impl Files {
    /// Those that a node has of a set.
    pub fn of(host: &Host, set: ReplicaSet) -> io::Result<Files> {
        Home::make(host, set).map(Files)
    }

    /// Where its store is, and what its peers have found of it.
    pub fn store(&self) -> io::Result<(Dir, Option<Verdict>)> {
        self.0.as_it_is()
    }

    /// A directory that opens as an empty store.
    pub fn empty_store(&self) -> Dir {
        self.0.log.clone()
    }

    /// The intact records of its log, and then those of a log that was set aside as damaged.
    pub fn logs(&self) -> [io::Result<Vec<Bytes>>; 2] {
        [intact_records(&self.0.log), self.0.damaged_log().and_then(|log| intact_records(&log))]
    }

    /// The intact requests that staged a partition's slices.
    pub fn staged(&self) -> io::Result<Vec<Bytes>> {
        intact_records(&self.0.staging)
    }
}

fn intact_records(log: &Dir) -> io::Result<Vec<Bytes>> {
    Ok(Wal::salvage(log)?.into_iter().flat_map(|stretch| stretch.records).collect())
}

/// A store of a partition, to which records are applied in memory.
pub struct Replay(Partition);

impl Replay {
    /// `dir` is that of the store, and `origin` the epoch at which the partition was empty.
    pub fn new(host: &Host, id: PartitionId, store: Store, dir: &Dir, origin: Epoch) -> Replay {
        Replay::resume(id, Arc::new(Replica::of(host, store, Wal::unused(dir.clone()), Lineage::default(), origin)))
    }

    fn resume(id: PartitionId, replica: Arc<Replica>) -> Replay {
        let digests = Digests::new(replica.store.applied().0, Lineage::default(), false, None);
        let nobody = Incarnation { node: NodeId(0), number: 0 };
        Replay(Partition::new(id, replica, digests, Arc::new(Staging::closed()), nobody))
    }

    /// With all that has been applied.
    pub fn store(&self) -> &Store {
        &self.0.replica.store
    }

    /// Lets the epochs before this one change nothing, as far as they have not been applied.
    pub fn skip_to(&mut self, epoch: Epoch) -> io::Result<()> {
        let (applied, time) = self.store().applied();
        for epoch in (applied.next().0..epoch.0).map(Epoch) {
            self.store().apply(&EpochHead { epoch, time, ..EpochHead::default() }, &[])?;
        }
        *self = Replay::resume(self.0.id, self.0.replica.clone());
        Ok(())
    }

    /// Applies the record of the next epoch.
    pub fn apply(&self, record: &[u8], oversight: &mut dyn Oversight) -> io::Result<()> {
        self.0.apply_record(record, u64::MAX, Some(oversight)).map(drop)
    }

    /// The requests that an epoch applies here, batch by batch.
    pub fn requests<'a>(&self, record: &Record<&'a [u8]>) -> io::Result<Vec<BatchRequests<'a>>> {
        self.0.decode_requests(&record.sealed, &record.slices)
    }

    /// The seq of the epoch's first new version of an index here, if it has writes to that.
    pub fn first_seq(&self, sealed: &Sealed, index: IndexId) -> Option<Seq> {
        self.0.first_seq(sealed, index)
    }
}

/// The writes of an epoch's requests, in the order in which they are applied.
pub fn writes_of<'a>(sealed: &Sealed, batches: &'a [BatchRequests<'a>]) -> Writes<'a> {
    admit(sealed, batches, u64::MAX).1
}
