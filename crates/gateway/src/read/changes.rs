//! Reads an index's [changes](DocumentChange), up to the reader's epoch.
//!
//! An epoch's seqs are dealt out partition by partition. So the next changes are spread over all partitions if the epochs are
//! small, and are all at one if the epoch is large. Each partition is first asked for a little, and for more only once that
//! has been used.

use crate::Reader;
use epochal_coordinator::{Catalog, ChangeLog};
use epochal_model::{
    ChangePosition, ChangeSlice, DocumentChange, Epoch, Error, ErrorKind, Index, IndexId, PartitionId, ReplicaSet, Seq,
};
use epochal_routes::Hedge;
use epochal_routes::messages::{ChangeBlocks, ReadChanges};
use futures::future::try_join_all;
use std::collections::VecDeque;

/// A few blocks.
const FIRST_BYTES: usize = 64 << 10;

/// Of asking partitions, for one page.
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

    /// The same for clients, who are not given what was recorded only for a job. `None` if the index asks for no changes.
    pub fn floor_of_feed(&self, index: &Index) -> Result<Option<Epoch>, Error> {
        // Logs have no history. If one has ended since the reader's epoch, the read is made again, by a newer one.
        index
            .schema
            .wanted_changes()
            .map(|_| self.latest_floor_of_feed(index.id).ok_or_else(|| self.outlive()))
            .transpose()
    }

    fn latest_floor_of_feed(&self, index: IndexId) -> Option<Epoch> {
        self.catalog.change_log(index)?.floor_of_feed()
    }

    /// Whether a name is known to have meant an index at an earlier epoch.
    pub fn has_meant(&self, name: &str, index: IndexId, epoch: Epoch) -> bool {
        self.catalog.has_meant(name, index, epoch)
    }

    /// It fails with [`ErrorKind::ChangesGone`] if the position is below the floor, or the index is not followed.
    pub async fn changes(&self, wanted: WantedChanges) -> Result<ChangePage, Error> {
        self.require_all_documents("a log of changes")?;
        let log = log_with(&self.catalog, wanted)?;
        let page = self.read_log(log, wanted).await?;
        // No pin keeps a volume, and a partition cannot tell one that it has dropped from one in which it had nothing. So the
        // page is whole only if its volumes are still kept now. Otherwise the read is made again, by a newer catalog.
        if !log.volumes.is_empty() && log_with(&self.gateway.watermarks.fresh().await?.catalog, wanted).is_err() {
            return Err(self.outlive());
        }
        Ok(page)
    }

    /// The same for clients, who have [their own floor](Self::floor_of_feed).
    pub async fn feed(&self, wanted: WantedChanges) -> Result<ChangePage, Error> {
        check_floor(self.latest_floor_of_feed(wanted.index), wanted)?;
        self.changes(wanted).await
    }

    async fn read_log(&self, log: &ChangeLog, wanted: WantedChanges) -> Result<ChangePage, Error> {
        let mut next = wanted.from;
        let mut page = Gathered::default();
        for (place, &(volume, first)) in log.volumes.iter().enumerate() {
            let last = log.volumes.get(place + 1).map_or(self.epoch, |(_, next)| Epoch(next.0 - 1).min(self.epoch));
            if first <= last && next.epoch < last && !page.is_full(wanted) {
                next = self.read_volume(volume, last, WantedChanges { from: next, ..wanted }, &mut page).await?;
            }
            if first <= last && next.epoch < last {
                return Ok(ChangePage { changes: page.changes, next, has_more: true });
            }
        }
        next.epoch = next.epoch.max(self.epoch);
        Ok(ChangePage { changes: page.changes, next, has_more: false })
    }

    /// Goes on until the page is full or the volume ends, and tells where that is. `last` is the last epoch that it can have.
    async fn read_volume(
        &self,
        volume: IndexId,
        last: Epoch,
        wanted: WantedChanges,
        page: &mut Gathered,
    ) -> Result<ChangePosition, Error> {
        let WantedChanges { mut from, slice, max_count, .. } = wanted;
        let unread =
            |partition| Source { partition, changes: VecDeque::new(), fetched: 0, next: Some((from.seq, last)) };
        let mut sources = Vec::from_iter(self.partitions()?.ids().map(unread));
        let (read, earlier) = (self.account().part(), page.changes.len());
        let mut end = None;
        loop {
            let needy = Vec::from_iter(sources.iter_mut().filter(|it| it.is_running_out()));
            let share = wanted.max_bytes.saturating_sub(page.bytes) / (2 * needy.len());
            let max_bytes = end.map_or(FIRST_BYTES, |_| FIRST_BYTES.max(share));
            // A reader that keeps up must not wait behind downloads, and no download is to be made twice.
            let hedge = if end.is_none() { Hedge::Late } else { Hedge::DownloadIfSilent };
            let (epoch, max_bytes, read) = (self.epoch, self.gateway.host.limit(max_bytes), &read);
            let mut refills = Vec::new();
            for source in needy {
                let from = ChangePosition { seq: source.next.map_or(0, |(seq, _)| seq).max(from.seq), ..from };
                // Of the blocks that are too large, only the one that comes first is of any use.
                let (partition, takes_any_block) = (source.partition, source.next == end);
                let request = ReadChanges { partition, volume, epoch, from, slice, max_bytes, takes_any_block };
                refills.push(async move {
                    let ChangeBlocks { changes, next, .. } =
                        self.ask(ReplicaSet::Partition(partition), &request, hedge).await?;
                    read.charge(bytes_of(&changes))?;
                    source.changes.extend(changes);
                    (source.fetched, source.next) = (source.changes.len(), next);
                    Ok::<(), Error>(())
                });
            }
            try_join_all(refills).await?;

            end = sources.iter().filter_map(|source| source.next).min();
            let merged = page.changes.len();
            for Source { changes, .. } in &mut sources {
                let count = changes.partition_point(|change| end.is_none_or(|(seq, _)| change.seq < seq));
                page.changes.extend(changes.drain(..count));
            }
            page.changes[merged..].sort_by_key(|change| change.seq);
            end = page.changes.get(max_count).map(|change| (change.seq, change.epoch)).or(end);
            page.changes.truncate(max_count);
            page.bytes += bytes_of(&page.changes[merged..]);
            page.rounds += 1;
            from.seq = page.changes[merged..].last().map_or(from.seq, |change| change.seq + 1);
            if end.is_none() || page.is_full(wanted) {
                break;
            }
        }
        drop(read);
        self.account().charge(bytes_of(&page.changes[earlier..]))?;
        Ok(match end {
            Some((seq, epoch)) => ChangePosition { epoch: Epoch(epoch.0 - 1), seq: seq.max(from.seq) },
            None => ChangePosition { epoch: last, ..from },
        })
    }
}

/// The log that has all of some changes.
fn log_with(catalog: &Catalog, wanted: WantedChanges) -> Result<&ChangeLog, Error> {
    let log = catalog.change_log(wanted.index);
    check_floor(log.map(|log| log.floor), wanted).map(|()| log.expect("it has a floor"))
}

fn check_floor(floor: Option<Epoch>, wanted: WantedChanges) -> Result<(), Error> {
    let asked = wanted.from.epoch;
    let reason = match floor {
        Some(floor) if floor <= asked => return Ok(()),
        Some(floor) => format!("the changes after epoch {asked} are no longer kept, but only those after {floor}"),
        None => "the index's changes are not being recorded".into(),
    };
    Err(ErrorKind::ChangesGone.because(reason))
}

/// A page so far.
#[derive(Default)]
struct Gathered {
    changes: Vec<DocumentChange>,
    bytes: usize,
    rounds: usize,
}

impl Gathered {
    fn is_full(&self, wanted: WantedChanges) -> bool {
        self.changes.len() >= wanted.max_count || 2 * self.bytes > wanted.max_bytes || self.rounds == MAX_ROUNDS
    }
}

/// One partition's part of a volume.
struct Source {
    partition: PartitionId,
    /// Those that have been fetched, and wait for other partitions' earlier ones.
    changes: VecDeque<DocumentChange>,
    /// How many there were after the last fetch.
    fetched: usize,
    /// The first that has not been fetched, unless all have.
    next: Option<(Seq, Epoch)>,
}

impl Source {
    fn is_running_out(&self) -> bool {
        self.next.is_some() && 2 * self.changes.len() <= self.fetched
    }
}

fn bytes_of(changes: &[DocumentChange]) -> usize {
    changes.iter().map(DocumentChange::bytes).sum()
}
