//! Finding many rows at once.

use super::{Row, Snapshot, part::Kind};
use crate::Key;

impl Snapshot {
    /// As [`find`](Self::find) for each of a few dozen terms, when the rows' blobs are wanted too. One lookup is a
    /// chain of cache misses, so all take each step together.
    pub fn find_all<'t>(&self, terms: impl Iterator<Item = &'t [u8]>) -> Vec<Option<Row<'_>>> {
        let mut missing: Vec<(usize, Key)> = terms.map(Key::new).enumerate().collect();
        let (mut rows, mut likely) = (vec![None; missing.len()], Vec::with_capacity(missing.len()));
        for part in self.parts().rev() {
            likely.clone_from(&missing);
            match part.kind {
                Kind::Segment(segment, _) => segment.sift(&mut likely),
                Kind::Memtable(memtable, _) => {
                    let dictionary = &memtable.read().terms.dictionary;
                    likely.iter().for_each(|(_, key)| dictionary.prefetch_slot(key.hash));
                    likely.iter().for_each(|(_, key)| dictionary.prefetch_likely_entry(key.hash));
                    likely.retain(|&(_, key)| dictionary.find(key).is_some());
                }
            }
            for &(place, key) in &likely {
                rows[place] = part.postings(key).and_then(|postings| postings.find_last(|seq| Row::find(part, seq)));
            }
            missing.retain(|&(place, _)| rows[place].is_none());
        }
        for &Row { part, row, .. } in rows.iter().flatten() {
            match part.kind {
                Kind::Segment(segment, _) => _ = segment.rows.stored_blob(row),
                Kind::Memtable(memtable, _) => memtable.read().prefetch_row(row),
            }
        }
        rows
    }
}
