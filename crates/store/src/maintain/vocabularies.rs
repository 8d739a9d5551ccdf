//! Hands a table's [`Vocabulary`] on from segment to segment.

use crate::checkpoint::{Loaded, Settled};
use crate::store::Shared;
use epochal_model::{IndexId, Seq};
use epochal_segment::Source;
use epochal_segment::vocabulary::{Room, Vocabulary};
use std::{io, sync::Arc};

impl Loaded {
    /// Gives every segment that of its table. Those that only pins have were merged into the checkpoint's.
    pub fn load_vocabularies(&self, room: &Arc<Room>) -> io::Result<()> {
        for (index, table) in &self.checkpoint.tables {
            let vocabulary = load(table, room)?;
            let pinned = || self.pinned_snapshots.values();
            let old = pinned().filter_map(|pinned| pinned.base.tables.get(index)).chain([table]).flatten();
            let young = pinned().filter_map(|pinned| pinned.young.get(index)).flatten();
            for segment in old.map(|it| &it.segment).chain(young.map(|it| &it.segment)) {
                segment.vocabulary.get_or_init(|| vocabulary.clone());
            }
        }
        Ok(())
    }
}

impl Shared {
    /// The one with which to flush the rows that follow a table's segments, from a seq on.
    pub(super) fn vocabulary_after(&self, index: IndexId, table: &[Settled], seq: Seq) -> io::Result<Arc<Vocabulary>> {
        let borrowed = self.maintenance.borrowed_vocabularies.lock().get(&index).cloned();
        let known = borrowed.or_else(|| table.last()?.segment.vocabulary.get().cloned());
        known.filter(|vocabulary| !vocabulary.has_passed(seq)).map_or_else(|| load(table, &self.vocabulary_room), Ok)
    }
}

fn load(table: &[Settled], room: &Arc<Room>) -> io::Result<Arc<Vocabulary>> {
    Vocabulary::load(table.iter().map(|settled| settled.segment.vocabulary_changes()), room).map(Arc::new)
}
