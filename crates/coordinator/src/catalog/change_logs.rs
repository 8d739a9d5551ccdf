//! What readers need to know of an index's [change log](epochal_model::DocumentChange).

use super::Catalog;
use epochal_compat::Since;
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
    /// The index that a live reindex is copying these changes to.
    pub(crate) mirror: Since<9, Option<IndexId>>,
    /// Whether only jobs follow the index, and its settings ask for no changes.
    pub(crate) is_paused: Since<9, bool>,
    /// The last epoch in which that has ended.
    pub(crate) resumed: Since<9, Epoch>,
}

impl ChangeLog {
    /// It has every change after this epoch as the index's settings have asked for it, unless they ask for none.
    pub fn floor_of_feed(&self) -> Option<Epoch> {
        (!self.is_paused.0).then_some(self.floor.max(self.resumed.0))
    }
}

impl Catalog {
    /// Those whose logs have a volume.
    pub fn indexes_with_changes(&self) -> impl Iterator<Item = IndexId> {
        self.change_logs.0.iter().filter(|(_, log)| !log.volumes.is_empty()).map(|(&index, _)| index)
    }

    /// That of an index which is followed. For a job it outlives the index, until its changes have expired.
    pub fn change_log(&self, index: IndexId) -> Option<&ChangeLog> {
        self.change_logs.0.get(&index)
    }

    /// The source and the destination of each live reindex. The [targets](super::Target) of both
    /// are outdated when it begins and when it ends.
    pub fn mirrors(&self) -> impl Iterator<Item = (IndexId, IndexId)> {
        self.change_logs.0.iter().filter_map(|(&source, log)| Some((source, log.mirror.0?)))
    }
}
