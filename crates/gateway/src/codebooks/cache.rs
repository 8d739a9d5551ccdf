//! The editions that a gateway has lately used.
//!
//! Each is known to be that of a range of epochs. For any other epoch, the codebook's partition is asked which revision is the
//! newest. That is one brief call for the first reads of an epoch, and nothing is taken on trust.

use super::edition::{Edition, Reading};
use crate::Shared;
use epochal_model::{Epoch, Error, ErrorKind, FieldId, IndexId, Partitioning, ReplicaSet, Seq, Slot, codebook_id};
use epochal_routes::Hedge;
use epochal_routes::messages::ReadRevisions;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Those of one field. They share most of their memory.
const MAX_EDITIONS: usize = 16;
/// An edition is kept for so long after its last use, and the newest for longer.
const KEPT: Duration = Duration::from_secs(10);
const NEWEST_KEPT: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct Codebooks(Mutex<BTreeMap<(IndexId, FieldId), Arc<Shelf>>>);

/// One field's editions.
#[derive(Default)]
pub(super) struct Shelf {
    known: Mutex<Vec<Known>>,
    /// Is held while one is read, so that the others can take it from here.
    reading: tokio::sync::Mutex<()>,
}

struct Known {
    edition: Arc<Edition>,
    /// It is that of every epoch from its own up to this.
    until: Epoch,
    used: Instant,
}

impl Shelf {
    fn find(&self, is_wanted: impl Fn(&Known) -> bool, epoch: Epoch) -> Option<Arc<Edition>> {
        let mut known = self.known.lock();
        let found = known.iter_mut().find(|it| is_wanted(it))?;
        (found.until, found.used) = (found.until.max(epoch), Instant::now());
        Some(found.edition.clone())
    }

    /// That of an epoch, if it takes no call.
    pub fn at(&self, epoch: Epoch) -> Option<Arc<Edition>> {
        self.find(|it| (it.edition.written..=it.until).contains(&epoch), epoch)
    }

    /// The newest, with the last epoch that it is known to be of.
    pub fn newest(&self) -> Option<(Arc<Edition>, Epoch)> {
        self.known.lock().iter().max_by_key(|it| it.edition.seq).map(|it| (it.edition.clone(), it.until))
    }

    fn add(&self, edition: Arc<Edition>, until: Epoch) {
        let mut known = self.known.lock();
        known.push(Known { edition, until, used: Instant::now() });
        known.sort_by_key(|it| std::cmp::Reverse(it.used));
        known.truncate(MAX_EDITIONS);
    }
}

impl Shared {
    pub(super) fn shelf(self: &Arc<Self>, index: IndexId, field: FieldId) -> Arc<Shelf> {
        let open = || {
            self.host.spawn(self.clone().clear_shelf(index, field)).detach();
            Arc::default()
        };
        self.codebooks.0.lock().entry((index, field)).or_insert_with(open).clone()
    }

    /// Goes on until there is nothing on it.
    async fn clear_shelf(self: Arc<Self>, index: IndexId, field: FieldId) {
        loop {
            sleep(KEPT).await;
            let exists = self.watermarks.last_view().is_none_or(|view| view.catalog.current().any(|it| it.id == index));
            let mut shelves = self.codebooks.0.lock();
            let shelf = shelves[&(index, field)].clone();
            let newest = shelf.newest().filter(|_| exists).map(|(edition, _)| edition.seq);
            let mut known = shelf.known.lock();
            known.retain(|it| it.used.elapsed() < if Some(it.edition.seq) == newest { NEWEST_KEPT } else { KEPT });
            if known.is_empty() && shelf.reading.try_lock().is_ok() {
                shelves.remove(&(index, field));
                return;
            }
        }
    }

    /// That of an epoch, which these partitions own. `None` if the epoch has been collected.
    pub(crate) async fn edition(
        self: &Arc<Self>,
        (index, field): (IndexId, FieldId),
        epoch: Epoch,
        partitions: Partitioning,
    ) -> Result<Option<Arc<Edition>>, Error> {
        let shelf = self.shelf(index, field);
        if let Some(edition) = shelf.at(epoch) {
            return Ok(Some(edition));
        }
        let partition = partitions.partition_of(Slot::of(codebook_id(field)));
        let ask = async |from, hedge| {
            let request = ReadRevisions { partition, index, epoch, field, from };
            self.routes.ask(ReplicaSet::Partition(partition), &request, hedge).await
        };
        let Some(newest) = ask(Seq::MAX, Hedge::Soon).await.map(|it| it.newest) else { return Ok(None) };
        let is_it = |known: &Known| known.edition.seq == newest;
        if let Some(edition) = shelf.find(is_it, epoch) {
            return Ok(Some(edition));
        }
        let _turn = shelf.reading.lock().await;
        if let Some(edition) = shelf.find(is_it, epoch) {
            return Ok(Some(edition));
        }

        let older = Vec::from_iter(shelf.known.lock().iter().map(|it| it.edition.clone()).filter(|it| it.seq < newest));
        let base = older.into_iter().max_by_key(|it| it.seq).unwrap_or_default();
        let (mut reading, mut from) = (Reading::after(&base), base.seq.map_or(0, |seq| seq + 1));
        let mut edition = newest.is_none().then(Edition::default);
        while let (None, Some(newest)) = (&edition, newest) {
            let Some(revisions) = ask(from, Hedge::LateDownload).await else { return Ok(None) };
            let lacking = || ErrorKind::Unavailable.because("a partition lacks a revision of a codebook");
            from = revisions.some.last().ok_or_else(lacking)?.seq + 1;
            for revision in &revisions.some {
                edition = reading.take(revision, newest, &self.pool)?;
            }
        }
        let edition = Arc::new(edition.expect("the loop has ended"));
        shelf.add(edition.clone(), epoch);
        Ok(Some(edition))
    }
}
