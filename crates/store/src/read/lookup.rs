//! Finding many rows at once.

use super::{Row, Snapshot, part::Kind};
use crate::Key;
use crate::segment::Segment;
use smallvec::SmallVec;

impl Snapshot {
    /// As [`find`](Self::find) for each of a few terms, when the rows' blobs are wanted too. One lookup is a chain of
    /// cache misses, so all take each step together.
    pub fn find_all<'t>(&self, terms: impl Iterator<Item = &'t [u8]>) -> SmallVec<[Option<Row<'_>>; 16]> {
        let keys: SmallVec<[Key; 16]> = terms.map(Key::new).collect();
        for memtable in &self.table.memtables {
            let dictionary = &memtable.read().terms.dictionary;
            keys.iter().for_each(|key| dictionary.prefetch_slot(key.hash));
            keys.iter().for_each(|key| dictionary.prefetch_likely_entry(key.hash));
        }
        let segments: SmallVec<[&Segment; 16]> = self.table.segments.iter().map(|it| &*it.segment).collect();
        Segment::warm_all(&segments, &keys);

        let find = |&key| self.parts().rev().find_map(|part| part.postings(key)?.find_last(|seq| Row::find(part, seq)));
        let rows: SmallVec<[_; 16]> = keys.iter().map(find).collect();
        for &Row { part, row, .. } in rows.iter().flatten() {
            match part.kind {
                Kind::Segment(segment, _) => _ = segment.rows.stored_blob(row),
                Kind::Memtable(memtable, _) => memtable.read().prefetch_blob(row),
            }
        }
        rows
    }
}
