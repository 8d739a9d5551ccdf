//! The API keys that are kept in the catalog. Those of a gateway's own files are not known here.
use crate::{Application, Pattern};
use epochal_compat::Since;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A key that reads, and perhaps writes, documents.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApiKey {
    /// Its SHA-256.
    pub digest: [u8; 32],
    /// Whether it may change documents.
    pub may_write: bool,
    /// Patterns of the indexes that exist for it, unless all do.
    pub indexes: Option<Vec<String>>,
    /// A query, as JSON. The documents that do not match it do not exist for this key.
    pub filter: Option<String>,
    /// Whose idempotency keys it uses.
    pub application: String,
    /// What the coordinator has chosen to stand for that application, if the hash of its name stands for another.
    pub renumbered: Since<9, Option<Application>>,
}

impl ApiKey {
    /// Of all of a cluster's keys. Every gateway has a copy of them.
    pub const MAX_WEIGHT_OF_ALL: usize = 8 << 20;

    /// What stands for its application.
    pub fn application_number(&self) -> Application {
        self.renumbered.0.unwrap_or_else(|| Application::named(&self.application))
    }

    /// What stands for the API key with this digest, of any kind, in an [`IdempotencyKey`](crate::IdempotencyKey).
    pub fn owner_of(digest: [u8; 32]) -> u64 {
        u64::from_le_bytes(*Sha256::digest(digest).first_chunk().expect("a digest has 32 bytes"))
    }

    /// Whether anything is hidden from it.
    pub fn is_limited(&self) -> bool {
        self.indexes.is_some() || self.filter.is_some()
    }

    /// Whether an index of this name exists for it.
    pub fn covers(&self, index: &str) -> bool {
        self.indexes.as_ref().is_none_or(|patterns| patterns.iter().any(|pattern| Pattern::new(pattern).fits(index)))
    }

    /// About the bytes that it takes to hold, with its name.
    pub fn weight(&self) -> usize {
        let texts = self.indexes.iter().flatten().chain(&self.filter).chain([&self.application]);
        256 + texts.map(|text| 24 + text.len()).sum::<usize>()
    }
}
