//! Reads an index's [changes](DocumentChange), up to the reader's epoch.

use crate::Reader;
use epochal_model::{ChangePosition, ChangeSlice, DocumentChange, Epoch, Error, ErrorKind, IndexId, ReplicaSet};
use epochal_replica::Hedge;
use epochal_replica::messages::{ChangeBlocks, ReadChanges};
use futures::future::try_join_all;

/// A few blocks.
const MIN_BYTES_FOR_A_PARTITION: usize = 64 << 10;

/// Of asking all partitions, for one page.
const MAX_ROUNDS: usize = 32;

/// Which changes, and how many at most.
#[derive(Clone, Copy, Debug)]
pub struct WantedChanges {
    /// Whose.
    pub index: IndexId,
    /// From where on.
    pub from: ChangePosition,
    /// Of which documents.
    pub slice: ChangeSlice,
    /// At least 1.
    pub max_count: usize,
    /// About how many bytes of the log to read. A single change may be larger.
    pub max_bytes: usize,
}

/// The next changes, with none left out.
#[derive(Clone, Debug)]
pub struct ChangePage {
    /// In the order in which they were made. There may be none, even if more follow.
    pub changes: Vec<DocumentChange>,
    /// Where they end. All changes up to its epoch have been given.
    pub next: ChangePosition,
    /// Whether the reader's epoch may have more.
    pub has_more: bool,
}

impl Reader {
    /// Every change after this epoch can be read, if the index is followed. It may be later than the reader's own.
    pub fn floor_of_changes(&self, index: IndexId) -> Option<Epoch> {
        self.catalog.change_log(index).map(|log| log.floor)
    }

    /// It fails with [`ErrorKind::ChangesGone`] if the position is below the floor, or the index is not followed.
    pub async fn changes(&self, wanted: WantedChanges) -> Result<ChangePage, Error> {
        self.require_all_documents("a log of changes")?;
        let mut next = wanted.from;
        let gone = |reason: String| Err(ErrorKind::ChangesGone.because(reason));
        let Some(log) = self.catalog.change_log(wanted.index) else {
            return gone("the index's changes are not being recorded".into());
        };
        if next.epoch < log.floor {
            let (asked, floor) = (next.epoch, log.floor);
            return gone(format!("the changes after epoch {asked} are no longer kept, but only those after {floor}"));
        }
        let mut changes = Vec::new();
        let (mut bytes, mut rounds) = (0, 0);
        for (place, &(volume, first)) in log.volumes.iter().enumerate() {
            let last = log.volumes.get(place + 1).map_or(self.epoch, |(_, next)| Epoch(next.0 - 1).min(self.epoch));
            // A round gives little if the next changes are all at one partition, as those of a large epoch are.
            while first <= last && next.epoch < last {
                if changes.len() >= wanted.max_count || 2 * bytes > wanted.max_bytes || rounds == MAX_ROUNDS {
                    return Ok(ChangePage { changes, next, has_more: true });
                }
                let rest = WantedChanges { from: next, max_count: wanted.max_count - changes.len(), ..wanted };
                let more;
                (more, next) = self.read_volume(volume, last, rest).await?;
                bytes += more.iter().map(DocumentChange::bytes).sum::<usize>();
                changes.extend(more);
                rounds += 1;
            }
        }
        next.epoch = next.epoch.max(self.epoch);
        Ok(ChangePage { changes, next, has_more: false })
    }

    /// `last` is the last epoch that the volume can have.
    async fn read_volume(
        &self,
        volume: IndexId,
        last: Epoch,
        wanted: WantedChanges,
    ) -> Result<(Vec<DocumentChange>, ChangePosition), Error> {
        let WantedChanges { from, slice, max_count, max_bytes, .. } = wanted;
        let partitions = self.partitions()?;
        let max_bytes = MIN_BYTES_FOR_A_PARTITION.max(max_bytes / usize::from(partitions.count));
        let (epoch, max_bytes) = (self.epoch, self.gateway.host.limit(max_bytes));
        let read = self.account().part();
        let ask = async |partition, takes_any_block| {
            let request = ReadChanges { partition, volume, epoch, from, slice, max_bytes, takes_any_block };
            let found = self.ask(ReplicaSet::Partition(partition), &request, Hedge::LateDownload).await?;
            read.charge(found.changes.iter().map(DocumentChange::bytes).sum())?;
            Ok::<ChangeBlocks, Error>(found)
        };
        let mut all = try_join_all(Vec::from_iter(partitions.ids().map(|partition| ask(partition, false)))).await?;
        // Of the blocks that are too large, only the one that comes first is of any use.
        let unfinished = all.iter_mut().zip(partitions.ids()).filter(|(found, _)| found.next.is_some());
        if let Some((found, partition)) = unfinished.min_by_key(|(found, _)| found.next).filter(|it| it.0.bytes == 0) {
            *found = ask(partition, true).await?;
        }

        let mut end = all.iter().filter_map(|found| found.next).min();
        let mut changes = Vec::from_iter(all.into_iter().flat_map(|found| found.changes));
        changes.retain(|change| end.is_none_or(|(seq, _)| change.seq < seq));
        changes.sort_by_key(|change| change.seq);
        end = changes.get(max_count).map(|change| (change.seq, change.epoch)).or(end);
        changes.truncate(max_count);
        drop(read);
        self.account().charge(changes.iter().map(DocumentChange::bytes).sum())?;
        let next = match end {
            Some((seq, epoch)) => ChangePosition { epoch: Epoch(epoch.0 - 1), seq: seq.max(from.seq) },
            None => ChangePosition { epoch: last, seq: changes.last().map_or(from.seq, |change| change.seq + 1) },
        };
        Ok((changes, next))
    }
}
