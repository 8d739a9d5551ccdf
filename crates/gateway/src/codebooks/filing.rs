//! Chooses the cells of the vectors that clients write.
//!
//! It can fail no write, and hold none up for long. A vector that it leaves alone goes to the first cell, and is moved from there.

use super::edition::Edition;
use crate::Shared;
use crate::write::Stretch;
use epochal_compat::Since;
use epochal_coordinator::Target;
use epochal_model::{Cell, Epoch, Error, FieldId, Filing, Filings, Index, IndexId, Space, VectorExtras, Write};
use epochal_platform::in_proportion_to;
use epochal_vectors::{Point, put_floats};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// A write waits no longer to hear whether the codebook has changed. The reading goes on for longer, for the sake of later ones.
const MAX_WAIT: Duration = Duration::from_millis(100);
const MAX_READING: Duration = Duration::from_secs(3);
/// Filing a dimension takes as long as scanning so many bytes.
pub(super) const WORK_FOR_A_DIMENSION: usize = 32;

impl Edition {
    /// For all the vectors that one document has in a field.
    pub(super) fn file<'v>(
        &self,
        field: FieldId,
        space: Space,
        vectors: impl Iterator<Item = &'v [f32]>,
    ) -> Vec<Filing> {
        let (mut taken, mut stored) = (Vec::new(), Vec::new());
        let file = |vector| {
            let (cell, code) = self.codebook.file(space, &Point::new(vector), &taken);
            let cell = if self.has_lanes && cell == Cell::FIRST { Cell::FIRST_OF_OBJECTS } else { cell };
            taken.extend((!self.has_lanes).then_some(cell));
            stored.clear();
            put_floats(vector, &mut stored);
            Filing { field, hash: Filing::hash_of(&stored), cell, code: code.into() }
        };
        vectors.map(file).collect()
    }
}

pub(super) fn attach(write: &mut Write, extras: VectorExtras) {
    write.extras.get_or_insert_default().vectors = Since(Some(extras.into()));
}

/// Each field's newest edition that could be had, with an epoch that it is of, if it has any open cells.
type Editions = BTreeMap<(IndexId, FieldId), Option<(Arc<Edition>, Epoch)>>;

impl Shared {
    /// Gives some writes the filings of the vectors that they spell out. `targets` has the indexes that their names stand for.
    /// It stops once the request has no memory for more.
    pub(crate) async fn file_vectors(
        self: &Arc<Self>,
        writes: &mut [Write],
        targets: &BTreeMap<String, (Target, Option<String>)>,
        charge: &(dyn Fn(usize) -> Result<(), Error> + Sync),
        deadline: Instant,
    ) {
        let Some(view) = self.watermarks.last_view() else { return };
        let with_vectors = |(name, (target, _)): (&'_ String, &(Target, _))| {
            let index = view.catalog.target(name).ok().map(|it| it.1).filter(|index| index.id == target.index)?;
            index.schema.fields.iter().any(|field| field.vector().is_some()).then(|| (name.clone(), index.clone()))
        };
        let indexes = BTreeMap::from_iter(targets.iter().filter_map(with_vectors));
        if indexes.is_empty() {
            return;
        }
        let until = Instant::now() + deadline.saturating_duration_since(Instant::now()) / 4;
        Box::pin(self.file_in(writes, &indexes, view.epoch, charge, until)).await;
    }

    async fn file_in(
        self: &Arc<Self>,
        writes: &mut [Write],
        indexes: &BTreeMap<String, Arc<Index>>,
        epoch: Epoch,
        charge: &(dyn Fn(usize) -> Result<(), Error> + Sync),
        until: Instant,
    ) {
        let (mut editions, mut stretch) = (Editions::new(), Stretch::default());
        for write in writes {
            let Some(index) = indexes.get(&write.index) else { continue };
            let mut filings = Filings { index: index.id, valid_until: Epoch(u64::MAX), each: Vec::new() };
            for (id, field) in index.schema.iter() {
                let Some(options) = field.vector() else { continue };
                for source in write.action.sources() {
                    let key = (index.id, id);
                    let is_of_no_use = editions.get(&key).is_some_and(Option::is_none);
                    if is_of_no_use || source.len() < 2 * usize::from(options.dimension) {
                        continue;
                    }
                    let vectors = in_proportion_to(source.len(), || epochal_source::vectors::find(source, field));
                    let work = WORK_FOR_A_DIMENSION * usize::from(options.dimension) * vectors.len();
                    if stretch.add(source.len() + work).await && Instant::now() > until {
                        return;
                    } else if vectors.is_empty() {
                        continue;
                    }
                    if let std::collections::btree_map::Entry::Vacant(place) = editions.entry(key) {
                        place.insert(self.edition_to_file_by(key, epoch).await);
                    }
                    let Some((edition, of)) = &editions[&key] else { continue };
                    filings.valid_until = filings.valid_until.min(edition.valid_until(*of));
                    let file = || edition.file(id, options.space, vectors.iter().map(Vec::as_slice));
                    filings.each.extend(in_proportion_to(work, file));
                }
            }
            if !filings.each.is_empty() {
                let filings = VectorExtras::Filings(filings);
                if charge(filings.bytes()).is_err() {
                    return;
                }
                attach(write, filings);
            }
        }
    }

    async fn edition_to_file_by(
        self: &Arc<Self>,
        key: (IndexId, FieldId),
        epoch: Epoch,
    ) -> Option<(Arc<Edition>, Epoch)> {
        let shelf = self.shelf(key.0, key.1);
        let partitions = self.coordinator.roster().layout.as_ref().and_then(|layout| layout.partitions_at(epoch));
        if let Some(partitions) = partitions.filter(|_| shelf.at(epoch).is_none()) {
            let (this, (done, is_done)) = (self.clone(), oneshot::channel::<()>());
            let read = async move { drop((timeout(MAX_READING, this.edition(key, epoch, partitions)).await, done)) };
            self.host.spawn(read).detach();
            let _ = timeout(MAX_WAIT, is_done).await;
        }
        shelf.newest().filter(|(edition, _)| !edition.codebook.open().is_empty())
    }
}
