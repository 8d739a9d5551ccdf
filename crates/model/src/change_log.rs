//! What has happened to an index's documents, in the order of the epochs.
//!
//! While an index is *followed*, by its settings or by a job, the partitions write each change to its *change log*. That
//! is a series of hidden tables, its *volumes*, which are logged, copied and transferred like any other. The coordinator
//! begins a new volume every so often, and drops the oldest whole.

use crate::{Change, Epoch, IndexId, Schema, Seq};
use bytes::Bytes;
use epochal_compat::Since;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// One write that has created, updated or deleted a document. It may also be a delete that has
/// [found none](Change::NotFound), since a copy must remember its version too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DocumentChange {
    /// The document's id.
    pub id: String,
    /// The write's epoch.
    pub epoch: Epoch,
    /// The version that it made. An index's changes are in the order of these.
    pub seq: Seq,
    /// How many times the id has been written.
    pub version: u64,
    /// What it did.
    pub change: Change,
    /// Of the new document, or of the one that was deleted.
    pub routing: Option<String>,
    /// The whole new document, unless it was deleted.
    pub source: Option<Bytes>,
    /// The document before, if there was one and the index keeps those.
    pub old_source: Option<Bytes>,
    /// If a live reindex has made it, the seq that clients know it by.
    pub original_seq: Since<9, Option<Seq>>,
    /// Likewise, its `_epoch`.
    pub original_epoch: Since<10, Option<Epoch>>,
}

/// The version that it has made.
impl From<DocumentChange> for crate::Document {
    fn from(change: DocumentChange) -> Self {
        let DocumentChange { id, epoch, seq, version, routing, source, original_seq, original_epoch, .. } = change;
        // Clients know it by both, or by neither.
        let seq = original_epoch.0.and(original_seq.0).unwrap_or(seq);
        Self { id, version, seq, epoch, routing, source, original_epoch: Since(original_epoch.0), cost: Since(0) }
    }
}

impl DocumentChange {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let sources: usize = self.source.iter().chain(&self.old_source).map(Bytes::len).sum();
        size_of::<DocumentChange>() + self.id.len() + sources
    }
}

/// A place in an index's changes. It names no partition, so it survives repartitioning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangePosition {
    /// All changes up to this epoch are before it.
    pub epoch: Epoch,
    /// So are those below this seq.
    pub seq: Seq,
}

impl ChangePosition {
    /// The end of an epoch.
    pub fn after(epoch: Epoch) -> ChangePosition {
        ChangePosition { epoch, seq: 0 }
    }
}

/// One of several readers' share of the documents, by their slots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeSlice {
    /// Which, from 0.
    pub id: u16,
    /// Of how many.
    pub count: u16,
}

impl ChangeSlice {
    /// All documents.
    pub const WHOLE: ChangeSlice = ChangeSlice { id: 0, count: 1 };

    /// Whether a document is in it.
    pub fn has(self, id: &str) -> bool {
        self.count == 1 || u16::from(crate::Slot::of(id).0) % self.count == self.id
    }
}

/// Where and how one epoch's changes to an index are written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    /// The table.
    pub volume: IndexId,
    /// Whether they have the old documents too.
    pub keeps_old: bool,
}

impl IndexId {
    /// The table of a cluster's nth volume. No index has a number in the upper half.
    pub fn of_volume(number: u32) -> IndexId {
        IndexId(number | 1 << 31)
    }

    /// Whether it names a volume of a change log, and no index.
    pub fn is_volume(self) -> bool {
        self == IndexId::of_volume(self.0)
    }
}

impl Schema {
    /// The setting that has an index's changes recorded: `none`, `after` or `both`.
    pub const CHANGES: &str = "changes";
    /// The setting for how long they are kept. Its value is a number of seconds, with an `s`.
    pub const CHANGES_RETENTION: &str = "changes_retention";
    /// Its default, and for how long changes wait for a continuous backup in any case.
    pub const USUAL_CHANGES_RETENTION: Duration = Duration::from_secs(10 * 60);

    /// Whether the changes are to have the old documents, unless the settings ask for no changes.
    pub fn wanted_changes(&self) -> Option<bool> {
        self.settings.get(Schema::CHANGES).filter(|images| *images != "none").map(|images| images == "both")
    }

    /// For how long changes are kept, in log time.
    pub fn changes_retention(&self) -> Duration {
        let seconds = self.settings.get(Schema::CHANGES_RETENTION).and_then(|it| it.strip_suffix('s')?.parse().ok());
        seconds.map_or(Schema::USUAL_CHANGES_RETENTION, Duration::from_secs)
    }
}
