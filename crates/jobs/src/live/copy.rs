//! One step of a live reindex: reads one epoch of the source, and writes to the destination what that lacks.

use crate::Step;
use crate::fractions::{NewNumbers, Seen};
use epochal_dsl::failure::{Failure, Result};
use epochal_gateway::applier::{Applier, Destination, Mirrored, Source};
use epochal_gateway::{ChangePage, Reader, WantedChanges};
use epochal_model::{
    Action, Change, ChangePosition, ChangeSlice, Document, Epoch, Error, Index, IndexId, PartitionId, Partitioning,
    Quota, Seq,
};
use epochal_platform::in_proportion_to;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::time::Duration;
use tokio::time::Instant;

/// Of each partition in a step: some four batches, which are written one after another.
const SCAN_BYTES: usize = 384 << 10;
const MAX_SCAN_BYTES: usize = 16 << 20;
/// After so long, a step asks for no further pages.
const SCAN_TIME: Duration = Duration::from_millis(100);
/// Roughly, so that a low rate is kept in small steps.
const BYTES_FOR_A_DOCUMENT: f32 = 400.0;
const MAX_CHANGE_BYTES: usize = 8 << 20;

/// Each by its name and number.
#[derive(Clone, Serialize, Deserialize)]
pub struct Indexes {
    pub source: (String, IndexId),
    pub destination: (String, IndexId),
}

impl Indexes {
    fn batches(&self, versions: impl Iterator<Item = Document>, partitions: Partitioning) -> Vec<Vec<Mirrored>> {
        let destination = Destination::Mirror(&self.destination.0, self.destination.1);
        Applier::batches(versions.map(|it| destination.write_of(it)).collect(), Some(partitions))
    }

    fn blame(&self, error: Error) -> Failure {
        Failure::from(error).about(&self.destination.0)
    }
}

/// The documents and deletes that have yet to be copied, of those that were written before the source was followed.
///
/// Each step looks at another epoch. A document that changes meanwhile is in the change log. One that is reissued is not,
/// but moves to a higher seq of its partition, so a partition's scan goes on to its very end.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scan {
    written_by: Epoch,
    /// The unfinished partitions, each with the seq below which it has no such document. `None` before the first step.
    cursors: Option<BTreeMap<PartitionId, Seq>>,
    /// How far it has looked for [fractions](crate::fractions), once it has had to.
    #[serde(default)]
    looked_ahead: Option<BTreeMap<PartitionId, Seq>>,
    #[serde(default)]
    fractions: Seen,
}

impl Scan {
    pub fn of_all_before(written_by: Epoch) -> Scan {
        Scan { written_by, cursors: None, looked_ahead: None, fractions: Seen::default() }
    }

    pub fn of_all() -> Scan {
        Scan::of_all_before(Epoch(u64::MAX))
    }

    /// The part that it has yet to look at, while it looks ahead.
    fn ahead(&self) -> Option<Scan> {
        let cursors = self.looked_ahead.clone().filter(|cursors| !cursors.is_empty())?;
        Some(Scan { cursors: Some(cursors), ..Scan::of_all_before(self.written_by) })
    }

    /// Moves on past a step's documents, and tells whether they are only looked at. Then it begins again once it has
    /// seen all, and also takes in those that have changed up to the epoch that is `followed` or partly so.
    fn pass(
        &mut self,
        rest: Option<Scan>,
        new: &NewNumbers,
        is_in_doubt: bool,
        followed: Epoch,
        partitions: Partitioning,
    ) -> bool {
        let rest = rest.and_then(|rest| rest.cursors);
        if self.ahead().is_some() {
            self.looked_ahead = rest.or(self.looked_ahead.take());
        } else {
            self.cursors = rest.or(self.cursors.take());
            if !is_in_doubt || self.looked_ahead.is_some() || self.is_finished() {
                return false;
            }
            self.looked_ahead = Some(self.cursors_in(partitions));
        }
        self.fractions.note(new);
        (self.written_by, self.cursors) = (self.written_by.max(followed), None);
        true
    }

    pub fn is_finished(&self) -> bool {
        self.cursors.as_ref().is_some_and(BTreeMap::is_empty)
    }

    /// Versions keep their seqs in new partitions, so what was true of all the old ones still is.
    fn cursors_in(&self, partitions: Partitioning) -> BTreeMap<PartitionId, Seq> {
        match &self.cursors {
            Some(cursors) if cursors.keys().all(|&it| partitions.place_of(it).is_some()) => cursors.clone(),
            old => {
                let from = old.iter().flat_map(BTreeMap::values).min().copied().unwrap_or(0);
                partitions.ids().map(|partition| (partition, from)).collect()
            }
        }
    }

    /// Under steady edits, many pages have little to copy. At one a step, the scan could fall behind the partitions' ends.
    async fn next(
        &self,
        reader: &Reader,
        index: &Index,
        max_bytes: usize,
        width: usize,
    ) -> std::result::Result<Scanned, Error> {
        let began = Instant::now();
        let (mut scanned, read) = self.next_pages(reader, index, max_bytes, width).await?;
        while scanned.documents.len() <= read / 2 && !scanned.rest.is_finished() && began.elapsed() < SCAN_TIME {
            let (more, _) = scanned.rest.next_pages(reader, index, max_bytes, width).await?;
            scanned.documents.extend(more.documents);
            scanned.rest = more.rest;
        }
        Ok(scanned)
    }

    /// One of each of so many partitions. Also gives how many documents those had, with the ones that need no copying.
    async fn next_pages(
        &self,
        reader: &Reader,
        index: &Index,
        max_bytes: usize,
        width: usize,
    ) -> std::result::Result<(Scanned, usize), Error> {
        let mut later = self.cursors_in(reader.partitions()?).into_iter();
        let cursors = BTreeMap::from_iter(later.by_ref().take(width.max(1)));
        let max_bytes = SCAN_BYTES.min(max_bytes / cursors.len().max(1));
        let pages = cursors
            .iter()
            .map(|(&partition, &from)| reader.scan_to_mirror(index, partition, from, self.written_by, max_bytes));
        let pages = try_join_all(Vec::from_iter(pages)).await?;
        let unfinished = cursors.keys().zip(&pages).filter_map(|(&partition, page)| Some((partition, page.next?)));
        let rest = Scan { cursors: Some(unfinished.chain(later).collect()), ..Scan::of_all_before(self.written_by) };
        let read = pages.iter().map(|page| page.documents.len()).sum();
        // A document has the same partition in both indexes, so each batch takes from all of the pages.
        let numbered = pages.into_iter().flat_map(|page| page.documents.into_iter().enumerate());
        let mut documents = Vec::from_iter(numbered.filter(|(_, document)| document.epoch <= self.written_by));
        documents.sort_by_key(|&(place, _)| place);
        reader.account().charge(documents.iter().map(|(_, document)| document.bytes()).sum())?;
        let documents = documents.into_iter().map(|(_, document)| document).collect();
        Ok((Scanned { documents, rest, width: cursors.len() }, read))
    }
}

struct Scanned {
    documents: Vec<Document>,
    rest: Scan,
    /// From how many partitions.
    width: usize,
}

pub struct Copied {
    pub changes: u64,
    /// Whether the destination has all changes up to the epoch that was read.
    pub has_caught_up: bool,
}

/// It leaves the position and the scan as they were if it fails, but adds to `created` in any case.
pub async fn step(
    step: &mut Step,
    indexes: &Indexes,
    position: &mut ChangePosition,
    scan: Option<&mut Scan>,
    width: usize,
    created: &AtomicU64,
) -> Result<Copied> {
    let account = step.request().account.part();
    let (memory, wanted) = (memory_of(step), changes_of(step, indexes, *position));
    // The rate limits what is written.
    let ahead = scan.as_deref().and_then(Scan::ahead);
    let unscanned = ahead.as_ref().or(scan.as_deref().filter(|_| step.is_within_rate()));
    let of_rate =
        step.rate().filter(|_| ahead.is_none()).map_or(usize::MAX, |rate| (rate * BYTES_FOR_A_DOCUMENT) as usize);
    let read = |reader: Reader| async move {
        let source = super::find(&reader, &indexes.source)?;
        let page = reader.changes(wanted).await?;
        // The changes come first, since they are kept only for so long.
        let scanned = match unscanned.filter(|_| !page.has_more) {
            Some(scan) => Some(scan.next(&reader, &source, MAX_SCAN_BYTES.min(memory).min(of_rate), width).await?),
            None => None,
        };
        Ok((source, page, scanned, reader.partitions()?))
    };
    let (source, ChangePage { changes, next, has_more }, mut scanned, partitions) =
        step.gateway().read_for(&account, step.fresh(), read).await?.value;

    let documents = scanned.as_mut().map(|it| std::mem::take(&mut it.documents)).unwrap_or_default();
    let documents_scanned = documents.len();
    let changes_read = changes.iter().filter(|change| change.change != Change::NotFound).count() as u64;
    let versions = changes.into_iter().map(Document::from).chain(documents);
    let mut batches = in_proportion_to(account.charged(), || indexes.batches(versions, partitions));
    let writes = Vec::from_iter(batches.iter().flatten().map(|(write, _)| write));
    let new = NewNumbers::of(step, &account, writes).await?;
    let is_in_doubt = new.are_in_doubt(Some(&source.schema));
    let (rest, followed) =
        (scanned.as_ref().map(|it| it.rest.clone()), if has_more { next.epoch.next() } else { next.epoch });
    let mut passed = scan.as_deref().cloned();
    let only_looks = passed.as_mut().is_some_and(|scan| scan.pass(rest, &new, is_in_doubt, followed, partitions));
    if only_looks {
        batches.iter_mut().for_each(|batch| batch.retain(|(write, _)| write.action == Action::Delete));
    }
    let mut fractions = passed.as_ref().map(|scan| scan.fractions.clone()).unwrap_or_default();
    if is_in_doubt {
        fractions.note(&new);
    }
    fractions.tell(new, &source.schema, batches.iter_mut().flatten().map(|(write, _)| write));
    // The scan adds a batch for each partition to an epoch, and the changes go along as fast as they have come.
    let rounds =
        scanned.as_ref().map_or(1, |it| documents_scanned.div_ceil(Applier::BATCH_WRITES * it.width.max(1)).max(1));
    // Its gateway lets only so many bytes of writes wait, and has clients too.
    let largest = batches.iter().map(|batch| batch.iter().map(|(write, _)| write.action.bytes()).sum()).max();
    let room = Quota::Bodies.of(step.gateway().memory()) / 2 / Applier::BATCH_BYTES.max(largest.unwrap_or(0));
    let at_once = batches.len().div_ceil(rounds).min(room).clamp(1, Applier::BATCHES_AT_ONCE);
    step.applier(Source::Index(&source, created)).apply(batches, at_once).await.map_err(|it| indexes.blame(it))?;

    step.count(if only_looks { 0 } else { documents_scanned });
    *position = next;
    if let Some((scan, passed)) = scan.zip(passed) {
        *scan = passed;
    }
    Ok(Copied { changes: changes_read, has_caught_up: !has_more })
}

fn memory_of(step: &Step) -> usize {
    step.gateway().memory() / 256
}

fn changes_of(step: &Step, indexes: &Indexes, from: ChangePosition) -> WantedChanges {
    let (slice, max_bytes) = (ChangeSlice::WHOLE, MAX_CHANGE_BYTES.min(memory_of(step)));
    WantedChanges { index: indexes.source.1, from, slice, max_count: usize::MAX, max_bytes }
}

/// Whether more have gathered than one step follows. `None` if they cannot be read now.
pub async fn has_many_changes(step: &Step, indexes: &Indexes, from: ChangePosition) -> Option<bool> {
    let (account, wanted) = (step.request().account.part(), changes_of(step, indexes, from));
    let read = |reader: Reader| async move { Ok(reader.changes(wanted).await?.has_more) };
    Some(step.gateway().read_for(&account, step.fresh(), read).await.ok()?.value)
}

/// Replaces some more of the destination's documents and deletes with deletes of the version 0. Returns the rest of them, and
/// the epoch that it has read.
pub async fn clear(step: &Step, indexes: &Indexes, scan: &Scan) -> Result<(Scan, Epoch)> {
    let account = step.request().account.part();
    let read = |reader: Reader| async move {
        super::find(&reader, &indexes.source)?;
        let destination = super::find(&reader, &indexes.destination)?;
        Ok((scan.next(&reader, &destination, SCAN_BYTES, usize::MAX).await?, destination, reader.partitions()?))
    };
    let read = step.gateway().read_for(&account, step.fresh(), read).await?;
    let (Scanned { documents, rest, .. }, destination, partitions) = read.value;
    let deletes = documents.into_iter().filter(|it| it.source.is_some() || it.version > 0).map(|it| Document {
        version: 0,
        source: None,
        ..it
    });
    let (created, batches) = (AtomicU64::new(0), indexes.batches(deletes, partitions));
    step.applier(Source::Index(&destination, &created)).apply(batches, 1).await.map_err(|it| indexes.blame(it))?;
    Ok((rest, read.epoch))
}
