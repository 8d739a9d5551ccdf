//! Reading the whole collection at one epoch.

use crate::{Gateway, Pin, Reader, deadline};
use epochal_compat::Since;
use epochal_coordinator::Intent;
use epochal_model::{Epoch, Error, ErrorKind, Index, IndexTemplate, PartitionId, ReplicaSet, Seq};
use epochal_routes::Hedge;
use epochal_routes::messages::{Page, Scan};
use std::{sync::Arc, time::Duration};

const OVERVIEW_TIMEOUT: Duration = Duration::from_millis(300);

impl Gateway {
    /// The watermark, if the epoch after it cannot be applied. No pin can then be opened, and none is needed.
    pub async fn standstill(&self) -> Option<Epoch> {
        let overviews = self.0.coordinator.overviews(OVERVIEW_TIMEOUT).await;
        let mut progresses = overviews.into_iter().flatten().map(|overview| overview.progress);
        progresses.find(|it| it.poison_epoch == Some(it.watermark.next())).map(|it| it.watermark)
    }

    /// Pins a fresh epoch of every index. The pin outlives the deletion of any of them.
    pub async fn pin_everything(&self, keep_alive: Duration, timeout: Duration) -> Result<Pin, Error> {
        self.0.open_own_pin(keep_alive, deadline(timeout)).await
    }

    /// Ends such a pin, if it is still open.
    pub async fn unpin_everything(&self, pin: Pin, timeout: Duration) -> Result<(), Error> {
        self.0.decide(Intent::ClosePin(pin), deadline(timeout)).await.map(drop)
    }
}

impl Reader {
    /// The index templates. They have no history, so these may be newer than the epoch, and are never older.
    pub fn templates(&self) -> &[Arc<IndexTemplate>] {
        &self.catalog.templates
    }

    /// The stored scripts of its epoch.
    pub fn stored_scripts(&self) -> &epochal_model::StoredScripts {
        if self.catalog.scripts_changed.0 <= self.epoch {
            return &self.catalog.scripts.0;
        }
        self.attempt.scripts.get_or_init(|| self.catalog.scripts_at(self.epoch))
    }

    /// What has happened after an epoch, with all that this reader knows of.
    pub async fn history_after(&self, after: Epoch) -> crate::RecentHistory {
        self.gateway.coordinator.history_after(after, self.epoch, self.catalog.version).await
    }

    /// What is known even without a history, of the last seconds after an epoch: the indexes whose aliases have changed, and
    /// whether one was both made and deleted.
    pub fn renamings_after(&self, after: Epoch) -> (std::collections::BTreeSet<epochal_model::IndexId>, bool) {
        (self.catalog.realiased(after, self.epoch), self.catalog.had_brief_index(after, self.epoch))
    }

    /// The indexes whose logs may hold changes. Some may have been deleted.
    pub fn indexes_with_changes(&self) -> impl Iterator<Item = epochal_model::IndexId> {
        self.catalog.indexes_with_changes()
    }

    /// Some of one partition's documents, from a version on. Any replica can give the next page.
    pub async fn scan(&self, index: &Index, partition: PartitionId, from: Seq) -> Result<Page, Error> {
        self.scan_between(index, partition, (from, None), None, false).await
    }

    /// The same with a smaller page, for a copy that is to take the index's place. It also has the
    /// deletes whose versions are still remembered, as documents without a source.
    pub async fn scan_to_mirror(
        &self,
        index: &Index,
        partition: PartitionId,
        from: Seq,
        written_by: epochal_model::Epoch,
        max_bytes: usize,
    ) -> Result<Page, Error> {
        self.require_all_documents("a scan")?;
        let to_mirror = Since(Some(written_by));
        let (max_bytes, below) = (Since(Some(max_bytes)), Since(None));
        let request = Scan { partition, index: index.id, epoch: self.epoch, from, max_bytes, below, to_mirror };
        self.ask(ReplicaSet::Partition(partition), &request, Hedge::LateDownload).await
    }

    /// The same, of the versions below a second one if that is given. Such a page has no `next` once it has them all.
    /// It has those deletes only if they are asked for.
    pub async fn scan_between(
        &self,
        index: &Index,
        partition: PartitionId,
        (from, below): (Seq, Option<Seq>),
        max_bytes: Option<usize>,
        has_deletes: bool,
    ) -> Result<Page, Error> {
        self.require_all_documents("a scan")?;
        let (max_bytes, below) = (Since(max_bytes), Since(below));
        let to_mirror = Since(has_deletes.then_some(self.epoch));
        let request = Scan { partition, index: index.id, epoch: self.epoch, from, max_bytes, below, to_mirror };
        self.ask(ReplicaSet::Partition(partition), &request, Hedge::LateDownload).await
    }

    /// Whether a restore had yet to reveal an index.
    pub fn is_hidden(&self, index: &Index) -> bool {
        self.catalog.hides(index.id, self.epoch)
    }

    /// Refuses to read such an index.
    pub fn check_revealed(&self, index: &Index) -> Result<(), Error> {
        if self.is_hidden(index) { Err(being_restored(index)) } else { Ok(()) }
    }
}

pub(crate) fn being_restored(index: &Index) -> Error {
    let reason = format!("the index [{}] is being restored, and appears once it is whole; see GET /_tasks", index.name);
    ErrorKind::Blocked.because(reason)
}
