//! What writes do to documents, and how documents are stored.
//!
//! All of this runs on every replica of a partition. It must give the same result on each, and must not fail on any
//! input, since a write that stops one replica would stop them all. Whatever is wrong becomes that item's error.

use crate::messages::{Item, Wanted};
use bytes::Bytes;
use epochal_model::{
    Action, Change, ColumnId, Document, EpochHead, Error, ErrorKind, Index, LogTime, Seq, SourceFilter, Written,
};
use epochal_model::{Epoch, Update};
use epochal_search::Indexer;
use epochal_source::{Analysis, Projection, merge};
use epochal_store::{ChangeWriter, Row, Snapshot};
use hashbrown::HashMap;
use std::time::Duration;

// A document is a row whose one term is its id. Its blob is the id, and then the source.
const VERSION: ColumnId = ColumnId(0);
const EPOCH: ColumnId = ColumnId(1);
const ID_LENGTH: ColumnId = ColumnId(2);
/// Only a tombstone has this: the log time until which it carries the version on.
const DELETED_UNTIL: ColumnId = ColumnId(3);

/// The ten minutes promised, and some slack.
const TOMBSTONE_LIFE: Duration = Duration::from_secs(11 * 60);
const MOST_SOURCE_BYTES: usize = 16 << 20;

/// Applies one epoch's writes to one index.
pub struct Editor<'a> {
    index: &'a Index,
    head: &'a EpochHead,
    before: Snapshot,
    /// What this epoch has written so far.
    written: HashMap<String, Version>,
    next_seq: Seq,
    documents: ChangeWriter,
    postings: Indexer,
}

/// The latest state of an id.
#[derive(Clone)]
struct Version {
    seq: Seq,
    number: u64,
    /// `None` if it is deleted.
    source: Option<Bytes>,
}

/// Buffers for the version that goes and the one that comes.
#[derive(Default)]
pub struct Scratch {
    old: Analysis,
    new: Analysis,
    blob: Vec<u8>,
}

enum Effect {
    Store(Bytes),
    Delete,
    Leave(Written),
}

impl<'a> Editor<'a> {
    pub fn new(index: &'a Index, head: &'a EpochHead, before: Snapshot, next_seq: Seq) -> Editor<'a> {
        let (written, documents) = Default::default();
        Editor { index, head, before, written, next_seq, documents, postings: Indexer::new(index) }
    }

    pub fn write(&mut self, Item { id, action, if_seq, .. }: Item, scratch: &mut Scratch) -> Result<Written, Error> {
        let old = self.written.get(&id).cloned().or_else(|| stored(&self.before, &id, self.head.time));
        let live = old.as_ref().and_then(|old| Some((old, old.source.as_ref()?)));
        let source = match decide(&id, action, if_seq, live)? {
            Effect::Store(source) => Some(source),
            Effect::Delete => None,
            Effect::Leave(written) => return Ok(written),
        };
        if let Some(source) = &source {
            check_size(source)?;
            scratch.new.read(&self.index.schema, source)?;
        }
        if let Some((old, old_source)) = live {
            scratch.old.read(&self.index.schema, old_source)?;
            self.postings.remove(old.seq, &id, &scratch.old);
        }
        let change = match (live.is_some(), source.is_some()) {
            (false, true) => Change::Created,
            (true, true) => Change::Updated,
            (true, false) => Change::Deleted,
            (false, false) => Change::NotFound,
        };

        let new = Version { seq: self.next_seq, number: old.as_ref().map_or(1, |old| old.number + 1), source };
        self.next_seq += 1;
        if let Some(old) = &old {
            self.documents.kill(old.seq);
        }
        if new.source.is_some() {
            self.postings.add(new.seq, &id, &scratch.new);
        }
        self.store(&id, &new, &mut scratch.blob);
        let written = Written { change, version: new.number, seq: new.seq };
        self.written.insert(id, new);
        Ok(written)
    }

    fn store(&mut self, id: &str, version: &Version, blob: &mut Vec<u8>) {
        self.documents.row(version.seq);
        self.documents.term(id.as_bytes(), 1);
        self.documents.number(VERSION, version.number as i64);
        self.documents.number(EPOCH, self.head.epoch.0 as i64);
        self.documents.number(ID_LENGTH, id.len() as i64);
        match &version.source {
            Some(source) => {
                blob.clear();
                blob.extend_from_slice(id.as_bytes());
                blob.extend_from_slice(source);
                self.documents.blob(blob);
            }
            None => {
                let until = self.head.time + TOMBSTONE_LIFE;
                self.documents.number(DELETED_UNTIL, until.0 as i64);
                self.documents.expires(until);
            }
        }
    }

    /// The changes to the partition's own store, and those for each group.
    pub fn finish(self) -> (Bytes, Vec<Bytes>) {
        (self.documents.finish(), self.postings.finish())
    }
}

fn decide(id: &str, action: Action, if_seq: Option<Seq>, live: Option<(&Version, &Bytes)>) -> Result<Effect, Error> {
    let conflict =
        |reason: String| Err(ErrorKind::VersionConflict.because(format!("[{id}]: version conflict, {reason}")));
    match (action, if_seq, live) {
        (Action::Update(Update { upsert: None, .. }), _, None) => {
            Err(ErrorKind::DocumentMissing.because(format!("[{id}]: document missing")))
        }
        (_, Some(wanted), None) => conflict(format!("required seqNo [{wanted}], but no document was found")),
        (_, Some(wanted), Some((old, _))) if old.seq != wanted => {
            conflict(format!("required seqNo [{wanted}], but the current document has seqNo [{}]", old.seq))
        }
        (Action::Create(_), _, Some((old, _))) => {
            conflict(format!("document already exists (current version [{}])", old.number))
        }
        (Action::Index(source) | Action::Create(source), ..)
        | (Action::Update(Update { upsert: Some(source), .. }), _, None) => Ok(Effect::Store(source)),
        (Action::Update(update), _, Some((old, source))) => {
            check_size(&update.patch)?;
            Ok(match merge(source, &update.patch)? {
                Some(merged) => Effect::Store(merged.into()),
                None if !update.detect_noop => Effect::Store(source.clone()),
                None => Effect::Leave(Written { change: Change::Noop, version: old.number, seq: old.seq }),
            })
        }
        (Action::Delete, ..) => Ok(Effect::Delete),
    }
}

fn check_size(source: &[u8]) -> Result<(), Error> {
    if source.len() <= MOST_SOURCE_BYTES {
        return Ok(());
    }
    let reason = format!("the document is too large: {} bytes, and the limit is {MOST_SOURCE_BYTES}", source.len());
    Err(ErrorKind::IllegalArgument.because(reason))
}

fn stored(snapshot: &Snapshot, id: &str, now: LogTime) -> Option<Version> {
    let row = snapshot.find(id.as_bytes())?;
    let source = match row.number(DELETED_UNTIL) {
        // Replicas drop an expired tombstone at different times, so it must count for nothing while it is still here.
        Some(until) if LogTime(until as u64) <= now => return None,
        Some(_) => None,
        None => {
            let mut blob = Vec::new();
            row.blob(&mut blob);
            Some(Bytes::from(blob).slice(id.len()..))
        }
    };
    Some(Version { seq: row.seq(), number: number(&row, VERSION), source })
}

/// Each document, if it exists in the snapshot.
pub(crate) fn fetch(snapshot: &Snapshot, wanted: &[Wanted], filter: &SourceFilter) -> Vec<Option<Document>> {
    let projection = Projection::new(filter);
    let mut blob = Vec::new();
    let read = |wanted: &Wanted| {
        let row = match wanted {
            Wanted::Id(id) => snapshot.find(id.as_bytes()),
            Wanted::Seq(seq) => snapshot.row(*seq),
        };
        let row = row.filter(|row| row.number(DELETED_UNTIL).is_none())?;
        blob.clear();
        row.blob(&mut blob);
        let (id, whole) = blob.split_at(number(&row, ID_LENGTH) as usize);
        let source = (*filter != SourceFilter::Nothing).then(|| {
            let mut source = Vec::with_capacity(whole.len());
            projection.apply(whole, &mut source);
            source.into()
        });
        let (version, epoch) = (number(&row, VERSION), Epoch(number(&row, EPOCH)));
        Some(Document { id: String::from_utf8_lossy(id).into(), version, seq: row.seq(), epoch, source })
    };
    wanted.iter().map(read).collect()
}

fn number(row: &Row, column: ColumnId) -> u64 {
    row.number(column).expect("every document's row has this column") as u64
}
