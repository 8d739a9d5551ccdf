//! Keeps each codebook fit for its vectors, from the first few thousand on.
//!
//! The gateway that tends hot terms does this too, and as there, no harm comes of two doing it or none. A *round* counts the
//! vectors of every cell at one epoch. It replaces the region that is most [due](Training), drops those that are empty for good, and
//! [empties](super::refiling) the retired cells and the first. All that a successor needs to know is in the codebook and the counts.

use super::edition::{Changes, Edition};
use super::filing::{WORK_FOR_A_DIMENSION, attach};
use super::refiling::empty_cells;
use crate::{Gateway, ReadOptions, Reader};
use epochal_compat::ClusterVersion;
use epochal_model::{
    Cell, Change, Epoch, Error, Expect, FieldId, Filing, Index, IndexId, Seq, Space, Term, VectorExtras, Write,
    codebook_id,
};
use epochal_platform::in_proportion_to;
use epochal_vectors::{MIN_CELL_SIZE, Point, Policy, Region, Training};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

pub(super) const TIMEOUT: Duration = Duration::from_secs(20);
/// A field that needs nothing is looked at again after so long, or after so many times as long as the look took.
const IDLE: Duration = Duration::from_millis(500);
const REST_FOR_A_LOOK: u32 = 50;
/// So many fields of an index are looked at before the next index has its turn, so that one with thousands holds up no other.
const FIELDS_IN_A_TURN: usize = 32;
/// In epochs, which is some seconds at the least. A write that takes longer has its vectors moved once more.
const LEASE: usize = 2048;
/// A simulation shrinks the lease and the cells no further.
const SHORTEST_LEASE: usize = 32;
const SMALLEST_CELL: usize = 6;
/// A sample takes at most one part in so many of the gateway's memory.
const PARTS_OF_MEMORY: usize = 64;

/// The vectors that are fetched at once have at most so many values. Each counts as so many more, for its filing and its posting.
const VALUES_AT_ONCE: usize = 1 << 20;
const VALUES_BESIDE_A_VECTOR: usize = 64;
/// The operator is told of a field whose rounds have failed for so long.
const LONG_FAILURE: Duration = Duration::from_secs(60);

/// A field of vectors.
#[derive(Clone, Copy)]
pub(super) struct Tended {
    pub index: IndexId,
    pub field: FieldId,
    pub space: Space,
    pub dimension: usize,
    pub is_nested: bool,
}

impl Tended {
    pub const FRESH: ReadOptions = ReadOptions { min_epoch: None, pin: None, timeout: TIMEOUT };

    fn all_of(index: &Index) -> impl Iterator<Item = Tended> {
        index.schema.iter().filter_map(|(field, mapped)| {
            let options = mapped.vector()?;
            let (dimension, is_nested) = (options.dimension.into(), index.schema.is_nested(field));
            Some(Tended { index: index.id, field, space: options.space, dimension, is_nested })
        })
    }

    /// How many to fetch at a time, unless one document has more.
    pub fn vectors_at_once(&self) -> usize {
        VALUES_AT_ONCE / (self.dimension + VALUES_BESIDE_A_VECTOR)
    }

    /// Those of the vectors that no region has taken.
    fn first_cells(&self) -> &'static [Cell] {
        if self.is_nested { &[Cell::FIRST, Cell::FIRST_OF_OBJECTS] } else { &[Cell::FIRST] }
    }

    /// It fails for an epoch that lacks the index or the field.
    pub fn index_in(&self, reader: &Reader) -> Result<Arc<Index>, Error> {
        let is_it = |index: &Arc<Index>| index.id == self.index && index.schema.fields.len() > self.field.0.into();
        reader
            .indexes()
            .into_iter()
            .find(is_it)
            .ok_or_else(|| Error::no_such_index(&format!("number {}", self.index.0)))
    }
}

/// How a field's vectors lie in its cells.
#[derive(Clone, Copy, Debug)]
pub struct CodebookState {
    /// All that are in a cell.
    pub vectors: u64,
    /// The cells that take new vectors.
    pub cells: usize,
    /// The most vectors that any cell has.
    pub longest_cell: u64,
    /// The vectors that are to be moved to other cells. Searches find them meanwhile, but read more codes.
    pub backlog: u64,
}

/// One field's cells at one epoch.
struct Survey {
    index: Arc<Index>,
    epoch: Epoch,
    edition: Arc<Edition>,
    /// Whether its next revision is to have those.
    has_lanes: bool,
    /// In documents, however many lanes those take.
    lengths: BTreeMap<Cell, u64>,
    /// The same in vectors.
    vectors: BTreeMap<Cell, u64>,
    policy: Policy,
    /// The cells that are to be emptied, and have any vector.
    leaving: Vec<Cell>,
    /// The open regions that are due, by their places. `None` is the first cell. The one with the most vectors comes last.
    due: Vec<(Option<usize>, Training)>,
}

impl Survey {
    async fn take(reader: &Reader, of: Tended) -> Result<Survey, Error> {
        let (index, host) = (of.index_in(reader)?, &reader.gateway.host);
        let edition = reader.edition(&index, of.field).await?;
        let (codebook, has_lanes) = (&edition.codebook, of.is_nested && reader.own_version() >= ClusterVersion::V11);
        let cells = Vec::from_iter(codebook.cells().chain(of.is_nested.then_some(Cell::FIRST_OF_OBJECTS)));
        let lengths = reader.cell_lengths(&index, of.field, &cells).await?;
        let lengths = BTreeMap::from_iter(cells.into_iter().zip(lengths));
        let mut vectors = lengths.clone();
        if has_lanes {
            let cells =
                Vec::from_iter(lengths.iter().filter(|&(&cell, &it)| cell != Cell::FIRST && it > 0).map(|it| *it.0));
            let further = reader.vectors_in_further_lanes(&index, of.field, &cells).await?;
            vectors.extend(cells.into_iter().zip(further).map(|(cell, further)| (cell, lengths[&cell] + further)));
        }
        // A search counts a document once in a cell, however many vectors it has there.
        let least_size = host.limit(MIN_CELL_SIZE as usize >> u8::from(of.is_nested)).max(SMALLEST_CELL) as u32;
        let policy = Policy::new(vectors.values().sum(), least_size, of.dimension, host.memory() / PARTS_OF_MEMORY);

        let first = of.first_cells().iter().copied().filter(|_| !codebook.open().is_empty());
        let retired = codebook.retired().iter().flat_map(|region| &region.cells).copied();
        let leaving = Vec::from_iter(retired.chain(first).filter(|cell| lengths[cell] > 0));
        let waiting = leaving.iter().map(|cell| vectors[cell]).sum();
        let outdated = if has_lanes { edition.open_without_lanes() } else { 0 };
        let of_regions = codebook.open().iter().enumerate().filter_map(|(place, region)| {
            // A sample may lack the few documents whose vectors make one cell long, and each training would then leave it so. Hence
            // the further vectors of documents count only for the region as a whole.
            let further: u64 = region.cells.iter().map(|cell| vectors[cell] - lengths[cell]).sum();
            let length = |(place, cell)| lengths[cell] + (further + place) / region.cells.len() as u64;
            let own = Vec::from_iter((0..).zip(&region.cells).map(length));
            let anew = (place < outdated).then(|| policy.training(own.iter().sum()));
            Some((Some(place), anew.or_else(|| policy.for_region(region, &own, waiting))?))
        });
        let in_first = of.first_cells().iter().map(|cell| vectors[cell]).sum();
        let of_first = policy.for_first_cell(codebook, in_first).map(|training| (None, training));
        let mut due = Vec::from_iter(of_regions.chain(of_first));
        due.sort_by_key(|(_, training)| training.members);
        Ok(Survey { index, epoch: reader.epoch(), edition, has_lanes, lengths, vectors, policy, leaving, due })
    }

    fn backlog(&self) -> u64 {
        let leaving = self.leaving.iter().map(|cell| self.vectors[cell]);
        leaving.chain(self.due.iter().map(|(_, training)| training.members)).sum()
    }
}

impl Reader {
    /// That of each of an index's fields of vectors. It counts every document, whoever asks.
    pub async fn codebooks(&self, index: &Index) -> Result<Vec<(FieldId, CodebookState)>, Error> {
        self.require_all_documents("the state of a codebook")?;
        let mut states = Vec::new();
        for of in Tended::all_of(index) {
            let survey = Survey::take(self, of).await?;
            let (each, open) = (survey.vectors.values().copied(), survey.edition.codebook.open());
            let (vectors, longest_cell) = (each.clone().sum(), each.max().unwrap_or(0));
            let cells = open.iter().map(|region| region.cells.len()).sum();
            states.push((of.field, CodebookState { vectors, cells, longest_cell, backlog: survey.backlog() }));
        }
        Ok(states)
    }
}

/// What is remembered of a field's last round.
#[derive(Clone, Copy)]
struct Last {
    /// The epoch at which it needed nothing, if there was one.
    idle_at: Option<Epoch>,
    /// Since when its rounds have failed, or since the operator was last told so.
    failing_since: Option<Instant>,
    next: Instant,
}

pub(crate) async fn run(gateway: &Gateway) {
    let mut lasts = BTreeMap::<IndexId, BTreeMap<FieldId, Last>>::new();
    let mut is_behind = false;
    loop {
        if !is_behind && lasts.values().flat_map(BTreeMap::values).all(|last| last.next > Instant::now()) {
            sleep(IDLE).await;
        }
        is_behind = false;
        let (Some(view), mut earlier) = (gateway.0.watermarks.last_view(), std::mem::take(&mut lasts)) else {
            continue;
        };
        for index in view.catalog.current() {
            let (mut own, now) = (earlier.remove(&index.id).unwrap_or_default(), Instant::now());
            // One that is not tended would always seem due.
            own.retain(|field, _| usize::from(field.0) < index.schema.fields.len());
            own.values_mut()
                .filter(|it| it.next <= now && it.idle_at >= Some(view.epoch))
                .for_each(|it| it.next = now + IDLE);
            let next = |of: &Tended| own.get(&of.field).map(|last| last.next);
            let mut due = Vec::from_iter(Tended::all_of(index).filter(|of| next(of) <= Some(now)));
            due.sort_by_key(next);
            is_behind |= due.len() > FIELDS_IN_A_TURN;
            for of in due.into_iter().take(FIELDS_IN_A_TURN) {
                let last = look_at(gateway, of, own.get(&of.field).and_then(|last| last.failing_since)).await;
                own.insert(of.field, last);
            }
            lasts.insert(index.id, own);
        }
    }
}

/// Makes a round, and decides when the next is due.
async fn look_at(gateway: &Gateway, of: Tended, failing_since: Option<Instant>) -> Last {
    let began = Instant::now();
    match Box::pin(round(gateway, of, failing_since.is_some())).await {
        Ok(None) => Last { idle_at: None, failing_since: None, next: began },
        Ok(idle_at) => {
            let rest = (REST_FOR_A_LOOK * began.elapsed()).clamp(IDLE, TIMEOUT);
            Last { idle_at, failing_since: None, next: Instant::now() + rest }
        }
        Err(error) => {
            tracing::debug!("the codebook of index number {} is left as it is: {error}", of.index.0);
            let mut since = failing_since.unwrap_or(began);
            if since.elapsed() > LONG_FAILURE {
                tracing::warn!("the vectors of index number {} cannot be refiled: {error}", of.index.0);
                since = Instant::now();
            }
            Last { idle_at: None, failing_since: Some(since), next: Instant::now() + IDLE }
        }
    }
}

/// Gives the epoch that it looked at, unless more should be done at once. After a failure, nothing is trained while vectors wait.
async fn round(gateway: &Gateway, of: Tended, has_failed: bool) -> Result<Option<Epoch>, Error> {
    let survey = gateway.read(Tended::FRESH, |reader| async move { Survey::take(&reader, of).await }).await?.value;
    let Survey { index, epoch, edition, has_lanes, lengths, policy, leaving, due, .. } = &survey;
    let dropped = edition.droppable(*epoch, |cell| lengths[&cell] == 0);
    let next = due.last().filter(|_| !has_failed || leaving.is_empty());
    let mut leaving = leaving.clone();
    if next.is_some() || !dropped.is_empty() {
        let retired = next.and_then(|(place, _)| Some(&edition.codebook.open()[(*place)?]));
        let mut added = Vec::new();
        if let Some(&(_, training)) = next {
            let cells = retired.map_or(of.first_cells(), |region| &region.cells);
            added = train(gateway, of, &survey, cells, training).await?;
            leaving.extend(cells.iter().filter(|cell| lengths[cell] > 0));
        }
        let lease = gateway.0.host.limit(LEASE).max(SHORTEST_LEASE) as u64;
        let revision = edition.revised(Changes {
            retired,
            dropped: &dropped,
            added,
            cell_size: policy.cell_size,
            lease,
            has_lanes: *has_lanes,
        });
        let mut write = Write { expect: Expect::Same(index.id), ..Write::reissue(&index.name, codebook_id(of.field)) };
        attach(&mut write, VectorExtras::Revision(revision));
        if gateway.write(vec![write], None, TIMEOUT).await?.remove(0).result?.change == Change::Noop {
            return Ok(Some(*epoch));
        }
    }
    // A document with many vectors has some in every region, and each reissue moves them all. So all that are due are retired first.
    let trains_more = of.is_nested && next.is_some() && due.len() > 1;
    if !leaving.is_empty() && !trains_more {
        empty_cells(gateway, of, &leaving, survey.backlog()).await?;
    }
    let is_busy = !due.is_empty() || survey.backlog() > policy.cell_size.into();
    Ok((!is_busy).then_some(*epoch))
}

/// The regions that are to take the place of some cells.
async fn train(
    gateway: &Gateway,
    of: Tended,
    survey: &Survey,
    cells: &[Cell],
    training: Training,
) -> Result<Vec<Region>, Error> {
    if training.cells == 0 {
        return Ok(Vec::new());
    }
    // A slot is a hash of the id, so those of a range are a fair sample. Where a document has many vectors, more documents give fewer each.
    let documents = cells.iter().map(|cell| survey.lengths[cell]).sum::<u64>();
    let slots = (256.0 * training.share_of(documents)).ceil();
    let (share_of_each, slots) = (training.share() * 256.0 / slots, 0..=(slots - 1.0) as u8);
    let (account, slots) = (gateway.pool().open(), &slots);
    account.charge(training.bytes(of.dimension))?;
    let sample = |reader: Reader| async move {
        let index = of.index_in(&reader)?;
        let mut hits =
            reader.members(&index, of.field, (cells, slots.clone()), Seq::MAX, training.max_sample()).await?;
        hits.sort_by_key(|hit| Index::hash_of(&hit.seq.to_le_bytes(), |_| false));
        let (mut sample, mut unread, mut at_once) = (Vec::new(), &hits[..], of.vectors_at_once());
        while !unread.is_empty() {
            let hits = &unread[..at_once.min(unread.len())];
            let each = reader.vectors_of(&index, hits, of.field, of.vectors_at_once() * of.dimension).await?;
            (unread, at_once) = (&unread[each.len()..], of.vectors_at_once().min(2 * each.len()));
            for (hit, vectors) in hits.iter().zip(each) {
                // The document's other vectors may belong anywhere.
                let is_member = |point: &Point| cells.contains(&survey.edition.codebook.file(of.space, point, &[]).0);
                let lots = (0..).map(|place: u64| lot_of(&[hit.seq, place].map(u64::to_le_bytes).concat()));
                let drawn =
                    lots.zip(vectors.chunks(of.dimension)).filter(|(lot, _)| !of.is_nested || *lot < share_of_each);
                let points = drawn.map(|(lot, vector)| (lot, Point::new(vector)));
                let points = points.filter(|(_, point)| !of.is_nested || is_member(point));
                let room = training.max_sample().saturating_sub(sample.len());
                in_proportion_to(WORK_FOR_A_DIMENSION * vectors.len(), || sample.extend(points.take(room)));
            }
            if sample.len() >= training.max_sample() {
                break;
            }
            reader.give_way(1).await?;
        }
        if of.is_nested {
            sample.sort_by(|a, b| a.0.total_cmp(&b.0));
        }
        Ok(Vec::from_iter(sample.into_iter().map(|(_, point)| point)))
    };
    let sample = gateway.read(Tended::FRESH, sample).await?.value;
    let mut namer = Namer::new(survey, of.field);
    let run = move || training.run(of.space, &sample, |cells| namer.name(cells));
    Ok(gateway.0.host.background(run).await)
}

/// From 0 to 1, by a hash.
fn lot_of(name: &[u8]) -> f64 {
    f64::from(Filing::hash_of(name) as u32) / 2f64.powi(32)
}

/// Gives new cells the lowest numbers that are free, and each region one shard. A search then asks fewer groups.
struct Namer {
    index: Arc<Index>,
    field: FieldId,
    taken: BTreeSet<u32>,
    last: u32,
}

impl Namer {
    fn new(survey: &Survey, field: FieldId) -> Namer {
        let taken = survey.lengths.keys().map(|cell| cell.number()).collect();
        Namer { index: survey.index.clone(), field, taken, last: 0 }
    }

    fn name(&mut self, cells: usize) -> Vec<Cell> {
        let shard_of = |cell| self.index.shard_of(Term::cell(self.field, cell).as_bytes());
        let numbers = Vec::from_iter((self.last + 1..Cell::NUMBERS).filter(|it| !self.taken.contains(it)).take(cells));
        assert_eq!(numbers.len(), cells, "cells grow with their field, so there are never so many");
        self.last = numbers[cells - 1];
        let shard = shard_of(Cell(numbers[0]));
        let named = |number| Cell::numbered(number).find(|&cell| shard_of(cell) == shard).unwrap_or(Cell(number));
        numbers.into_iter().map(named).collect()
    }
}
