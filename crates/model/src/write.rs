//! Writes, their results, and the documents that they leave.

use crate::{Epoch, Error, Seq};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

/// One item of a write request.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    /// The index's name.
    pub index: String,
    /// The document's id, or `None` to have one made up.
    pub id: Option<String>,
    /// What to do.
    pub action: Action,
    /// Go ahead only if this is the document's present version.
    pub if_seq: Option<Seq>,
}

/// What a [`Write`] does. Sources are JSON that nobody has checked yet: a bad one becomes its item's error.
///
/// It can be decoded with `B = &[u8]`, which copies nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action<B = Bytes> {
    /// Stores the source, replacing any document.
    Index(B),
    /// Stores the source, unless there is a document.
    Create(B),
    /// Changes part of the document.
    Update(Update<B>),
    /// Removes the document.
    Delete,
}

/// A partial update.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update<B = Bytes> {
    /// An object to merge into the document.
    pub patch: B,
    /// The source to store if there is no document.
    pub upsert: Option<B>,
    /// Whether an update that changes nothing leaves the version alone.
    pub detect_noop: bool,
}

/// What became of a [`Write`].
#[derive(Clone, Debug, PartialEq)]
pub struct WriteOutcome {
    /// The document's id, given or made up.
    pub id: String,
    /// The epoch in which the request was decided.
    pub epoch: Epoch,
    /// The item's own result.
    pub result: Result<Written, Error>,
}

/// A write that did not fail.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Written {
    /// What it did.
    pub change: Change,
    /// How many times this id has been written.
    pub version: u64,
    /// The version that it made, or that it left alone.
    pub seq: Seq,
}

/// What a write did to its document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// There was none, and now there is.
    Created,
    /// It was replaced.
    Updated,
    /// It was removed.
    Deleted,
    /// There was none to remove.
    NotFound,
    /// The update would have changed nothing.
    Noop,
}

/// Lets a request be retried without being applied twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    /// A hash of the client's key.
    pub key: u128,
    /// A hash of what the request asks for.
    pub body: u64,
}

impl IdempotencyKey {
    /// Hashes a key, and the parts of the request that a retry must repeat.
    pub fn new(key: &[u8], request: &[&[u8]]) -> IdempotencyKey {
        let mut body = Xxh3::new();
        for part in request {
            body.update(&(part.len() as u64).to_le_bytes());
            body.update(part);
        }
        IdempotencyKey { key: xxh3_128(key), body: body.digest() }
    }
}

/// One version of a document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Document {
    /// Its id.
    pub id: String,
    /// How many times this id had been written.
    pub version: u64,
    /// The version's name.
    pub seq: Seq,
    /// The epoch of the write that made it.
    pub epoch: Epoch,
    /// Its JSON, as far as the [`SourceFilter`](crate::SourceFilter) let it through.
    pub source: Option<Bytes>,
}
