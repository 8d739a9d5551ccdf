//! Finding many rows at once.

use super::{Part, Row, Snapshot, part::Kind};
use crate::Key;
use epochal_model::Seq;
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{collections::BTreeMap, sync::OnceLock};

/// Going through a list of this length takes about as long as finding it.
const LONG_LIST: usize = 1024;

/// What each long list has been found to end in, by its part's seqs and its term.
///
/// A memtable verifies all of a list each time that it is opened, and an id's list has a posting for each recent version.
/// So a bulk that writes one document many times would otherwise take time by the square of that number.
#[derive(Default)]
pub(super) struct Found(OnceLock<Mutex<BTreeMap<Place, Option<Seq>>>>);

type Place = ([Seq; 2], Vec<u8>);

impl Snapshot {
    /// As [`find`](Self::find) for each of a few dozen terms, when the rows' blobs are wanted too. One lookup is a
    /// chain of cache misses, so all take each step together.
    pub fn find_all<'t>(&self, terms: impl Iterator<Item = &'t [u8]>) -> Vec<Option<Row<'_>>> {
        let mut missing: Vec<(usize, Key)> = terms.map(Key::new).enumerate().collect();
        let mut rows = vec![None; missing.len()];
        let mut likely = Vec::with_capacity(missing.len());
        for part in self.parts().rev() {
            if missing.is_empty() {
                break;
            }
            likely.clone_from(&missing);
            match part.kind {
                Kind::Segment(..) | Kind::Segments(_) => part.run.into_iter().for_each(|run| run.sift(&mut likely)),
                Kind::Memtable(memtable, _) => {
                    let stripes = memtable.terms.read_all();
                    let dictionary = |key| &stripes.home(key).dictionary;
                    likely.iter().for_each(|&(_, key)| dictionary(key).prefetch_slot(key.secret_hash));
                    likely.retain(|&(_, key)| dictionary(key).find(key).is_some());
                }
            }
            for &(place, key) in &likely {
                rows[place] = self.find_in(part, key);
            }
            missing.retain(|&(place, _)| rows[place].is_none());
        }
        rows.iter().flatten().for_each(Row::prefetch_blob);
        rows
    }

    /// The newest living row of a part that has a term.
    pub(super) fn find_in<'a>(&self, part: Part<'a>, key: Key<'_>) -> Option<Row<'a>> {
        let place = || ([part.seqs().start, part.seqs().end], key.bytes.to_vec());
        if let Some(seq) = self.found.0.get().and_then(|found| found.lock().get(&place()).copied()) {
            return Row::find(part, seq?);
        }
        let postings = part.postings(key)?;
        let row = postings.find_last(|seq| Row::find(part, seq));
        if postings.len() >= LONG_LIST {
            self.found.0.get_or_init(Default::default).lock().insert(place(), row.map(|row| row.seq));
        }
        row
    }

    /// As [`find_all`](Self::find_all), for [`row`](Self::row).
    pub fn rows(&self, seqs: impl Iterator<Item = Seq>) -> Vec<Option<Row<'_>>> {
        let home = |seq| (seq, self.row_parts().find(|part| part.seqs().contains(&seq)));
        let homes: SmallVec<[_; 16]> = seqs.map(home).collect();
        let in_segments = || {
            homes.iter().filter_map(|&(seq, part)| match part?.kind {
                Kind::Segment(segment, dead) => Some((seq, segment, dead)),
                _ => None,
            })
        };
        in_segments().for_each(|(seq, segment, _)| segment.rows.prefetch_rank(seq));
        for (row, segment, dead) in in_segments().filter_map(|(seq, it, dead)| Some((it.rows.find(seq)?, it, dead))) {
            segment.rows.prefetch_record(row);
            segment.deletes.prefetch(dead, row);
        }
        let rows: Vec<_> = homes.iter().map(|&(seq, part)| Row::find(part?, seq)).collect();
        rows.iter().flatten().for_each(Row::prefetch_blob);
        rows
    }
}

impl Row<'_> {
    fn prefetch_blob(&self) {
        match self.part.kind {
            Kind::Segment(segment, _) => segment.rows.prefetch_blob(self.row),
            Kind::Segments(_) => {}
            Kind::Memtable(memtable, _) => memtable.read().prefetch_row(self.row),
        }
    }
}
