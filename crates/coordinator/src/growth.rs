//! New fields that travel with the writes which bring them, so that neither takes effect without the other. From cluster version 9.

use crate::Target;
use epochal_model::{Epoch, IndexId, MappingChange};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A batch that has more writes with ids does not tell which documents they are of.
pub const MAX_LISTED_DOCUMENTS: usize = 2048;

/// What a batch of one request adds to its mappings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Growth {
    /// One for each index.
    pub changes: Vec<(Target, MappingChange)>,
    /// Why its gateway expects the fields to be stored.
    pub premise: Option<Premise>,
}

/// That nobody has written to some documents since they were read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Premise {
    /// When that was.
    pub epoch: Epoch,
    /// Those whose writes bring a field.
    pub documents: BTreeSet<DocumentHash>,
    /// Whether it also fails if the coordinator cannot tell.
    pub must_be_certain: bool,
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
