//! The stored scripts at the older epochs that can still be read.

use super::Catalog;
use epochal_model::{Epoch, StoredScripts};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What an id stood for before a change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct FormerScript {
    pub id: String,
    pub source: Option<Arc<str>>,
    /// No later than the first epoch that had it and can still be read.
    pub since: Epoch,
    /// The epoch of the change.
    pub until: Epoch,
}

impl Catalog {
    /// The stored scripts of an epoch.
    pub fn scripts_at(&self, epoch: Epoch) -> StoredScripts {
        let mut scripts = StoredScripts::clone(&self.scripts.0);
        for FormerScript { id, source, .. } in self.former_scripts.0.iter().rev().take_while(|it| it.until > epoch) {
            match source {
                Some(source) => scripts.insert(id.clone(), source.clone()),
                None => scripts.remove(id),
            };
        }
        scripts
    }
}
