//! What readers need to know of an index's [change log](epochal_model::DocumentChange).

use super::Catalog;
use epochal_model::{Epoch, IndexId};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

/// Which of an index's changes are kept, and where.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChangeLog {
    /// It has every change after this epoch.
    pub floor: Epoch,
    /// Each table with its first epoch, oldest first. One ends where the next begins.
    pub volumes: VecDeque<(IndexId, Epoch)>,
    pub(crate) keeps_old: bool,
    pub(crate) retention: Duration,
}

impl Catalog {
    /// That of an index which is followed. For a job it outlives the index, until its changes have expired.
    pub fn change_log(&self, index: IndexId) -> Option<&ChangeLog> {
        self.change_logs.0.get(&index)
    }
}
