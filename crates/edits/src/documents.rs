//! How a partition's store holds documents, and how they are read back.
//!
//! A document is a row whose one term is its id. Its blob is the id, any routing, any filings of [vectors](crate::vectors), and then the source. A deleted
//! document leaves a *tombstone*, a row with no source, which remembers its version number for a while. One that a
//! restore or a copy may come to is kept for much longer, but then means nothing to anybody else.

use crate::vectors::{self, Vectors};
use bytes::Bytes;
use epochal_compat::Since;
use epochal_model::{Change, ColumnId, Document, Epoch, EpochHead, Fill, LogTime, Schema, Seq, SourceFilter, Written};
use epochal_platform::in_proportion_to;
use epochal_routes::messages::{OldDocuments, Page, Wanted};
use epochal_source::Projection;
use epochal_store::{ChangeWriter, Row, Snapshot};
use std::{borrow::Cow, cell::Cell, ops::Range, time::Duration};

const VERSION: ColumnId = ColumnId(0);
const EPOCH: ColumnId = ColumnId(1);
pub(crate) const ID_LENGTH: ColumnId = ColumnId(2);
/// Only a tombstone has this: the log time until which it carries the version on.
const DELETED_UNTIL: ColumnId = ColumnId(3);
const ROUTING_LENGTH: ColumnId = ColumnId(4);
/// Only a reissued or mirrored document has this: the seq that its write gave it, which is the one that clients know.
const WRITTEN_SEQ: ColumnId = ColumnId(5);
/// What it [cost](epochal_model::cost) to make the version, which tells what an edit will cost before the blob is read.
/// Only that of an outgrown version is over the limit of a document.
const COST: ColumnId = ColumnId(6);
/// See [`KeptSeq::Reissued`].
const KEPT_SEQ: ColumnId = ColumnId(7);
/// See [`Stamp::original_epoch`]. A row with this has a `WRITTEN_SEQ` too.
const ORIGINAL_EPOCH: ColumnId = ColumnId(8);
/// It is 1 if the `WRITTEN_SEQ` is a [`KeptSeq::Mirrored`]. Other rows lack it.
const KEEPS_WRITTEN_SEQ: ColumnId = ColumnId(9);
/// Only a document with [vectors] has these two: the seq of their row, and the bytes of their filings.
const VECTORS_SEQ: ColumnId = ColumnId(10);
const FILINGS_LENGTH: ColumnId = ColumnId(11);

/// All of those.
pub fn columns() -> impl Iterator<Item = ColumnId> {
    (0..=FILINGS_LENGTH.0).map(ColumnId)
}

/// The ten minutes promised, and some slack.
pub const TOMBSTONE_TTL: Duration = Duration::from_secs(11 * 60);
/// An index that asks for longer gets as much slack.
const TOMBSTONE_SLACK: Duration = Duration::from_secs(60);
/// A century, which keeps log time from overflowing.
const MAX_TOMBSTONE_TTL: Duration = Duration::from_secs(36_500 * 24 * 60 * 60);
/// Costs are kept as multiples of this, so that the column takes few bits.
const COST_STEP: u64 = 1024;
/// Roughly, for a source of ordinary text. It tells the size of a document without reading it.
const COST_OF_A_BYTE: usize = 64;
/// It stands for a vector while a filter is tried on a source. If a source has it anyway, that only costs time.
const MARK_OF_A_VECTOR: &str = "[-0e-00]";
const FULL_FETCH_BYTES: usize = 1 << 20;
/// In bytes scanned: a few milliseconds. So a fetch ends soon after its read has, since the gateway asks for no more.
const FULL_FETCH_WORK: usize = 2 << 20;

/// The latest state of an id.
pub struct Version<'a> {
    pub(crate) seq: Seq,
    pub(crate) kept_seq: Option<KeptSeq>,
    /// What clients know it by.
    pub stamp: Stamp,
    pub(crate) cost: u64,
    /// The one that it was written with.
    pub routing: Option<Cow<'a, [u8]>>,
    /// `None` if it is deleted. If there are `vectors`, it has gaps in their places. Other crates see no such version.
    pub source: Option<Cow<'a, [u8]>>,
    pub(crate) vectors: Option<Vectors<'a>>,
}

impl Version<'_> {
    /// A copy that borrows nothing.
    pub fn owned(&self) -> Version<'static> {
        let own = |text: &Option<Cow<[u8]>>| text.as_deref().map(|text| text.to_vec().into());
        let vectors = self.vectors.as_ref().map(Vectors::owned);
        Version { routing: own(&self.routing), source: own(&self.source), vectors, ..*self }
    }

    pub(crate) fn borrowed(&self) -> Version<'_> {
        Version {
            routing: self.routing.as_deref().map(Cow::Borrowed),
            source: self.source.as_deref().map(Cow::Borrowed),
            vectors: self.vectors.as_ref().map(Vectors::borrowed),
            ..*self
        }
    }

    /// The same, with its vectors in its source.
    pub(crate) fn whole(&self, snapshot: &Snapshot) -> Version<'_> {
        let Some((vectors, lean)) = self.vectors.as_ref().zip(self.source.as_ref()) else { return self.borrowed() };
        Version { source: Some(vectors.splice(lean, snapshot).into()), vectors: None, ..self.borrowed() }
    }
}

/// The seq by which groups break a version's ties and score it at random, if that is not its row's.
#[derive(Clone, Copy)]
pub(crate) enum KeptSeq {
    /// What the groups went by before. That is the stamp's, unless an old release had reissued or mirrored the document.
    Reissued(Seq),
    /// A live reindex gives it the stamp's.
    Mirrored(Seq),
}

impl KeptSeq {
    pub fn seq(self) -> Seq {
        let (KeptSeq::Reissued(seq) | KeptSeq::Mirrored(seq)) = self;
        seq
    }
}

/// What clients know a version by. Reissuing keeps it.
#[derive(Clone, Copy)]
pub struct Stamp {
    /// Its `_version`.
    pub number: u64,
    /// Its `_seq_no`.
    pub seq: Seq,
    /// It is indexed with the mapping of this epoch.
    pub epoch: Epoch,
    /// If it mirrors a version of another index, the epoch of that.
    pub original_epoch: Option<Epoch>,
}

impl Stamp {
    pub(crate) fn written(self, change: Change) -> Written {
        Written { change, version: self.number, seq: self.seq }
    }
}

fn tombstone_ttl(schema: &Schema) -> Duration {
    schema.life_of_deletes().saturating_add(TOMBSTONE_SLACK).clamp(TOMBSTONE_TTL, MAX_TOMBSTONE_TTL)
}

/// Adds the row for a version.
pub(crate) fn store(
    rows: &mut ChangeWriter,
    id: &str,
    version: &Version,
    head: &EpochHead,
    schema: &Schema,
    is_being_filled: bool,
) {
    rows.row(version.seq);
    rows.term(id.as_bytes(), 1);
    rows.number(VERSION, version.stamp.number as i64);
    rows.number(EPOCH, version.stamp.epoch.0 as i64);
    if version.stamp.seq != version.seq || version.stamp.original_epoch.is_some() {
        rows.number(WRITTEN_SEQ, version.stamp.seq as i64);
    }
    if let Some(epoch) = version.stamp.original_epoch {
        rows.number(ORIGINAL_EPOCH, epoch.0 as i64);
    }
    match version.kept_seq {
        Some(KeptSeq::Reissued(seq)) => rows.number(KEPT_SEQ, seq as i64),
        Some(KeptSeq::Mirrored(_)) => rows.number(KEEPS_WRITTEN_SEQ, 1),
        None => {}
    }
    rows.number(ID_LENGTH, id.len() as i64);
    rows.blob(id.as_bytes());
    match &version.source {
        Some(source) => {
            rows.number(COST, (version.cost / COST_STEP) as i64);
            if let Some(routing) = &version.routing {
                rows.number(ROUTING_LENGTH, routing.len() as i64);
                rows.blob(routing);
            }
            if let Some(Vectors { seq, filings, .. }) = &version.vectors {
                rows.number(VECTORS_SEQ, *seq as i64);
                rows.number(FILINGS_LENGTH, filings.len() as i64);
                rows.blob(filings);
            }
            rows.blob(source);
        }
        None => {
            let until = head.time + tombstone_ttl(schema);
            rows.number(DELETED_UNTIL, until.0 as i64);
            rows.expires(if is_being_filled { until.max(head.time + Fill::DELETIONS_KEPT) } else { until });
        }
    }
}

/// A row with its columns, which are read in one go.
#[derive(Clone, Copy)]
pub struct Stored<'a> {
    row: Row<'a>,
    pub(crate) stamp: Stamp,
    pub(crate) cost: u64,
    kept_seq: Option<KeptSeq>,
    id_length: usize,
    routing_length: usize,
    pub(crate) vectors_seq: Option<Seq>,
    filings_length: usize,
    deleted_until: Option<LogTime>,
}

impl<'a> Stored<'a> {
    /// Reads the columns of a document's row.
    pub fn of(row: Row<'a>) -> Stored<'a> {
        let [version, epoch, id_length, routing_length, written_seq, steps, kept_seq, vectors_seq] =
            row.numbers([VERSION, EPOCH, ID_LENGTH, ROUTING_LENGTH, WRITTEN_SEQ, COST, KEPT_SEQ, VECTORS_SEQ]);
        let seq = written_seq.map_or(row.seq(), |seq| seq as Seq);
        let original_epoch = written_seq.and_then(|_| row.number(ORIGINAL_EPOCH)).map(|epoch| Epoch(epoch as u64));
        let mirrored = || original_epoch.and_then(|_| row.number(KEEPS_WRITTEN_SEQ)).map(|_| KeptSeq::Mirrored(seq));
        // No tombstone has a cost. That spares other rows a search of this sparse column.
        let deleted_until = if steps.is_some() { None } else { row.number(DELETED_UNTIL) };
        Stored {
            row,
            stamp: Stamp { number: required(version), seq, epoch: Epoch(required(epoch)), original_epoch },
            cost: cost_of(steps),
            kept_seq: kept_seq.map(|seq| KeptSeq::Reissued(seq as Seq)).or_else(mirrored),
            id_length: required(id_length) as usize,
            routing_length: routing_length.unwrap_or(0) as usize,
            vectors_seq: vectors_seq.map(|seq| seq as Seq),
            filings_length: vectors_seq.map_or(0, |_| number(&row, FILINGS_LENGTH) as usize),
            deleted_until: deleted_until.map(|until| LogTime(until as u64)),
        }
    }

    /// Its version for another store than this snapshot's, unless it is a tombstone which has expired. It brings its vectors along
    /// apart from its source, or else an edit would cost more than it did, and might not be paid for.
    pub fn rescued_version(&self, snapshot: &Snapshot, now: LogTime) -> Option<Version<'static>> {
        let version = self.version(now, &mut Vec::new())?.owned();
        Some(Version { vectors: version.vectors.map(|vectors| vectors.rescued_from(snapshot)), ..version })
    }

    /// Whether it has vectors, and its snapshot has lost them. Only a salvage meets such a row.
    pub fn lacks_vectors(&self, snapshot: &Snapshot) -> bool {
        self.vectors_seq.is_some_and(|seq| snapshot.vectors().and_then(|table| table.row(seq)).is_none())
    }

    /// Meets any damage that reading its vectors would.
    pub fn verify_vectors(&self, snapshot: &Snapshot) {
        self.vectors_seq.inspect(|&seq| _ = vectors::read(vectors::row_of(snapshot, seq), &mut Vec::new()));
    }

    /// Its version, unless it is a tombstone which has expired.
    pub(crate) fn version<'b>(&self, now: LogTime, blob: &'b mut Vec<u8>) -> Option<Version<'b>> {
        // Replicas drop an expired tombstone at different times, so it must count for nothing while it is still here.
        if self.deleted_until.is_some_and(|until| until <= now) {
            return None;
        }
        let texts = self.texts(blob);
        Some(Version {
            seq: self.row.seq(),
            kept_seq: self.kept_seq,
            stamp: self.stamp,
            cost: self.cost,
            routing: texts.and_then(|texts| texts.routing).map(Cow::Borrowed),
            source: texts.map(|texts| texts.source.into()),
            vectors: texts.and_then(|texts| self.vectors(texts)),
        })
    }

    /// The deletion in a row that has no [`version`](Self::version) any more, if it has been kept for a restore or a copy.
    pub fn kept_deletion(&self, now: LogTime) -> Option<Stamp> {
        self.row.expiry().filter(|&expiry| expiry > now).map(|_| self.stamp)
    }

    fn vectors<'b>(&self, texts: Texts<'b>) -> Option<Vectors<'b>> {
        self.vectors_seq.map(|seq| Vectors { seq, filings: texts.filings.into(), unstored: None })
    }

    /// Reads its blob into a buffer, unless it is a tombstone.
    fn texts<'b>(&self, blob: &'b mut Vec<u8>) -> Option<Texts<'b>> {
        self.deleted_until.is_none().then(|| {
            blob.clear();
            self.row.blob(blob);
            let (id, rest) = blob.split_at(self.id_length);
            let (routing, rest) = rest.split_at(self.routing_length);
            let (filings, source) = rest.split_at(self.filings_length);
            Texts { id, routing: (!routing.is_empty()).then_some(routing), filings, source }
        })
    }
}

/// The parts of a document's blob.
#[derive(Clone, Copy)]
struct Texts<'a> {
    id: &'a [u8],
    routing: Option<&'a [u8]>,
    filings: &'a [u8],
    source: &'a [u8],
}

/// The bytes of the id, with which its blob begins.
pub fn id_length(row: &Row) -> usize {
    number(row, ID_LENGTH) as usize
}

/// Reads all of its blob into a buffer.
pub fn id(row: &Row, blob: &mut Vec<u8>) -> String {
    blob.clear();
    row.blob(blob);
    String::from_utf8_lossy(&blob[..Stored::of(*row).id_length]).into()
}

/// Whether a row stands for a delete.
pub fn is_tombstone(row: &Row) -> bool {
    Stored::of(*row).deleted_until.is_some()
}

/// When its version was written.
pub fn epoch(row: &Row) -> Epoch {
    Stored::of(*row).stamp.epoch
}

/// What it cost to make its version.
pub fn cost(row: &Row) -> u64 {
    cost_of(row.number(COST))
}

fn cost_of(steps: Option<i64>) -> u64 {
    steps.map_or(0, |steps| steps as u64 * COST_STEP)
}

/// No row has a higher [`cost`].
pub fn highest_cost(snapshot: &Snapshot) -> u64 {
    let steps = snapshot.parts().filter_map(|part| Some(part.numbers(COST)?.bounds().max));
    steps.fold(0, i64::max) as u64 * COST_STEP
}

/// The source of a row that a client's write made, without its vectors. Tombstones and reissued documents have none to give.
pub fn written_source<'a>(row: &Row, blob: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let is_mirrored = |stored: &Stored| stored.stamp.original_epoch.is_some() && stored.kept_seq.is_none();
    let stored = Some(Stored::of(*row)).filter(|stored| stored.stamp.seq == row.seq() || is_mirrored(stored))?;
    Some(stored.texts(blob)?.source)
}

/// Each document, if it exists in the snapshot. Stops short once it has [`FULL_FETCH_BYTES`], or has done
/// [`FULL_FETCH_WORK`]. The time is given for [`Wanted::IdOrDelete`].
pub fn fetch(
    snapshot: &Snapshot,
    wanted: &[Wanted],
    filter: &SourceFilter,
    now: Option<LogTime>,
) -> Vec<Option<Document>> {
    let work = Cell::new(0);
    let mut read = reader(snapshot, filter, &work);
    let ids = wanted
        .iter()
        .filter_map(|it| if let Wanted::Id(id) | Wanted::IdOrDelete(id) = it { Some(id.as_bytes()) } else { None });
    let seqs = wanted.iter().filter_map(|it| if let Wanted::Seq(seq) = it { Some(*seq) } else { None });
    let mut by_id = snapshot.find_all(ids).into_iter();
    let mut by_seq = snapshot.rows(seqs).into_iter();
    let mut find = |wanted: &Wanted| match wanted {
        Wanted::Id(_) | Wanted::IdOrDelete(_) => by_id.next()?,
        Wanted::Seq(_) => by_seq.next()?,
    };
    let mut documents = Vec::with_capacity(wanted.len());
    let mut bytes = 0;
    for wanted in wanted {
        let document = find(wanted).and_then(|row| match (read(row), now) {
            (document, None) => document,
            (Some(live), Some(_)) => {
                let source = live.source.or(Some(Bytes::from_static(b"{}")));
                Some(Document { source, cost: Since(cost(&row)), ..live })
            }
            (None, Some(now)) => delete_in(row, now),
        });
        bytes += document.as_ref().map_or(0, Document::bytes);
        documents.push(document);
        if bytes >= FULL_FETCH_BYTES || work.get() >= FULL_FETCH_WORK {
            break;
        }
    }
    documents
}

/// The first documents whose versions are among some seqs, until they take about so many bytes.
pub fn scan(snapshot: &Snapshot, seqs: Range<Seq>, max_bytes: usize) -> Page {
    let work = Cell::new(0);
    page_of(snapshot, seqs, max_bytes, |_| false, reader(snapshot, &SourceFilter::All, &work))
}

/// The same, of those that are not [incomplete](Stored::lacks_vectors) and are wanted, given each one's id and the seq of its row.
pub fn scan_where(
    snapshot: &Snapshot,
    seqs: Range<Seq>,
    max_bytes: usize,
    is_wanted: impl Fn(&str, Seq) -> bool,
) -> Page {
    let whole = SourceFilter::default();
    let work = Cell::new(0);
    let mut read = reader(snapshot, &whole, &work);
    let is_incomplete = |row: Row| Stored::of(row).lacks_vectors(snapshot);
    page_of(snapshot, seqs, max_bytes, is_incomplete, |row| {
        read(row).filter(|document| is_wanted(&document.id, row.seq()))
    })
}

/// Like [`scan`], of what had been written by an epoch, with a document that has no source for each tombstone that has not expired.
pub fn scan_to_mirror(
    snapshot: &Snapshot,
    seqs: Range<Seq>,
    max_bytes: usize,
    written_by: Epoch,
    now: LogTime,
) -> Page {
    let work = Cell::new(0);
    let mut read = reader(snapshot, &SourceFilter::All, &work);
    let is_newer = |row: Row| row.number(EPOCH).is_some_and(|epoch| epoch as u64 > written_by.0);
    page_of(snapshot, seqs, max_bytes, is_newer, |row| read(row).or_else(|| delete_in(row, now)))
}

/// A tombstone as a document without a source, unless it has expired.
fn delete_in(row: Row, now: LogTime) -> Option<Document> {
    let mut blob = Vec::new();
    let Stamp { number: version, seq, epoch, .. } = Stored::of(row).version(now, &mut blob)?.stamp;
    row.blob(&mut blob);
    let id = String::from_utf8_lossy(&blob).into();
    Some(Document { id, version, seq, epoch, routing: None, source: None, original_epoch: Since(None), cost: Since(0) })
}

fn page_of(
    snapshot: &Snapshot,
    seqs: Range<Seq>,
    max_bytes: usize,
    passes_over: impl Fn(Row) -> bool,
    mut read: impl FnMut(Row) -> Option<Document>,
) -> Page {
    let mut documents = Vec::new();
    let mut bytes = 0;
    for row in snapshot.rows_in(seqs) {
        if bytes > max_bytes {
            return Page { documents, next: Some(row.seq()) };
        } else if passes_over(row) {
            bytes += size_of::<Epoch>();
            continue;
        }
        let document = read(row);
        // Tombstones count too, so that a long run of them does not make a slow page.
        bytes += size_of::<Document>() + document.as_ref().map_or(0, Document::bytes);
        documents.extend(document);
    }
    Page { documents, next: None }
}

/// The first documents whose versions are among some seqs, until there are so many or they take about so many bytes.
pub fn list_old(snapshot: &Snapshot, seqs: Range<Seq>, max_ids: usize, max_bytes: usize) -> OldDocuments {
    let work = Cell::new(0);
    let mut read = reader(snapshot, &SourceFilter::Nothing, &work);
    let mut old = OldDocuments { ids: Vec::new(), next: None };
    let mut bytes = 0;
    for row in snapshot.rows_in(seqs) {
        let seq = row.seq();
        if old.ids.len() >= max_ids || bytes > max_bytes {
            old.next.get_or_insert(seq);
            break;
        }
        // Tombstones count too, so that a long run of them does not make a slow page.
        bytes += size_of::<Document>() + cost(&row) as usize / COST_OF_A_BYTE;
        if let Some(document) = read(row) {
            old.next.get_or_insert(seq);
            old.ids.push(document.id);
        }
    }
    old
}

/// Gives a row's document, unless it is a tombstone, and adds to `work` what that took.
fn reader(snapshot: &Snapshot, filter: &SourceFilter, work: &Cell<usize>) -> impl FnMut(Row) -> Option<Document> {
    let projection = Projection::new(filter);
    let scans = filter.scans();
    let mut blob = Vec::new();
    let mut projected = Vec::new();
    move |row| {
        let stored = Stored::of(row);
        let texts @ Texts { id, routing, source, .. } = stored.texts(&mut blob)?;
        // Few searches want a hit's vectors, which may be on the disk, and are twenty times as much work as the rest.
        let are_wanted = |vectors: &Vectors| {
            *filter != SourceFilter::Nothing
                && (*filter == SourceFilter::All || {
                    projected.clear();
                    let marked = vectors.with_marks(source, MARK_OF_A_VECTOR);
                    work.set(work.get() + source.len() * scans);
                    in_proportion_to(source.len() * scans, || projection.apply(&marked, &mut projected));
                    memchr::memmem::find(&projected, MARK_OF_A_VECTOR.as_bytes()).is_some()
                })
        };
        let vectors = stored.vectors(texts);
        let is_projected = vectors.is_some();
        let spliced = vectors.filter(are_wanted).map(|vectors| vectors.splice(source, snapshot));
        let (whole, is_projected) = (spliced.as_deref().unwrap_or(source), is_projected && spliced.is_none());
        let routing = routing.map(|routing| String::from_utf8_lossy(routing).into());
        let cost = whole.len() * scans;
        work.set(work.get() + cost);
        // A copy takes one allocation, and no more memory than the document is charged for.
        let project = || match filter {
            SourceFilter::All => Bytes::copy_from_slice(whole),
            _ if is_projected => Bytes::copy_from_slice(&projected),
            _ => {
                projected.clear();
                projection.apply(whole, &mut projected);
                Bytes::copy_from_slice(&projected)
            }
        };
        let source = (*filter != SourceFilter::Nothing).then(|| in_proportion_to(cost, project));
        let Stamp { number: version, seq, epoch, original_epoch } = stored.stamp;
        let (id, original_epoch) = (String::from_utf8_lossy(id).into(), Since(original_epoch));
        Some(Document { id, version, seq, epoch, routing, source, original_epoch, cost: Since(0) })
    }
}

fn number(row: &Row, column: ColumnId) -> u64 {
    required(row.number(column))
}

fn required(number: Option<i64>) -> u64 {
    number.expect("every document's row has this column") as u64
}
