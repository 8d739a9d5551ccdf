//! New fields that travel with the writes which bring them, so that neither takes effect without the other.

use crate::{Batch, Intent, Outcome, Target};
use epochal_compat::Since;
use epochal_model::{Epoch, IndexId, MappingChange};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, collections::BTreeMap};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A batch that has more writes with ids does not tell which documents they are of.
pub const MAX_LISTED_DOCUMENTS: usize = 2048;

/// What a batch adds to its mappings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Growth {
    /// One for each index.
    pub changes: Vec<(Target, MappingChange)>,
    /// Why its gateway expects the fields to be stored.
    pub read_set: ReadSet,
    /// The last epoch that the catalog of their rehearsal covered.
    pub rehearsed_at: Since<11, Option<Epoch>>,
}

/// How far a write can change what becomes of a later one to its document. Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Impact {
    /// It makes a new version, which conditions and scripts may notice.
    #[default]
    Edit,
    /// It may delete the document, which fails a patch too.
    Removal,
    /// It may fail any write, by giving the document a routing or by making it much larger.
    Any,
}

/// What a batch may change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    /// Those that its writes name, unless they are [too many](MAX_LISTED_DOCUMENTS).
    pub documents: Vec<DocumentHash>,
    /// If they are, their indexes.
    pub indexes: Vec<IndexId>,
    /// The greatest of its writes'.
    pub impact: Impact,
}

/// That some documents have had no write that matters since they were read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadSet {
    /// When that was.
    pub epoch: Epoch,
    /// Those whose writes bring a field, each with the least impact that matters.
    documents: BTreeMap<DocumentHash, Impact>,
    /// The same for each of their indexes.
    indexes: BTreeMap<IndexId, Impact>,
}

impl ReadSet {
    /// One of no document.
    pub fn at(epoch: Epoch) -> ReadSet {
        ReadSet { epoch, ..ReadSet::default() }
    }

    /// Adds a document, with the least impact that matters.
    pub fn add(&mut self, index: IndexId, id: &str, impact: Impact) {
        let lower = |least: &mut Impact| *least = impact.min(*least);
        lower(self.documents.entry(DocumentHash::of(index, id)).or_insert(impact));
        lower(self.indexes.entry(index).or_insert(impact));
    }

    /// A document that may not change at all.
    pub fn first_upset_by_any_write(&self) -> Option<DocumentHash> {
        self.documents.iter().find(|(_, least)| **least == Impact::Edit).map(|(document, _)| *document)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.documents.is_empty()
    }

    pub(crate) fn is_upset_by(&self, Footprint { documents, indexes, impact }: &Footprint) -> bool {
        let listed = documents.iter().filter_map(|it| self.documents.get(it));
        listed.chain(indexes.iter().filter_map(|it| self.indexes.get(it))).any(|least| least <= impact)
    }
}

impl Batch {
    /// A gateway that has not heard of version 9 gives none.
    pub(crate) fn footprint(&self) -> Cow<'_, Footprint> {
        let indexes = || self.targets.iter().map(|target| target.index).collect();
        let widest = || Cow::Owned(Footprint { documents: Vec::new(), indexes: indexes(), impact: Impact::Any });
        self.footprint.0.as_ref().map_or_else(widest, Cow::Borrowed)
    }
}

impl Intent {
    /// Whether it is to be decided again, since it was overtaken and its documents have been read anew.
    pub(crate) fn supersedes(&self, earlier: &Outcome) -> bool {
        let (Intent::Write(batch), Outcome::Overtaken(read)) = (self, earlier) else { return false };
        batch.growth.0.as_ref().is_some_and(|growth| growth.read_set.epoch > *read)
    }
}

/// Stands for a document. A collision costs one more try.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DocumentHash(u32);

impl DocumentHash {
    /// It has as many bits as are encoded in four bytes.
    pub fn of(index: IndexId, id: &str) -> DocumentHash {
        DocumentHash((xxh3_64_with_seed(id.as_bytes(), index.0.into()) >> 36) as u32)
    }
}
