//! Where the terms that are searched most are, in all of a table's runs.
//!
//! Looking a term up costs three cache misses in each run, which for a short list is more than reading it.

use super::union::UnionCache;
use crate::Key;
use crate::runs::TableRun;
use epochal_segment::checked::Checked;
use epochal_segment::{Located, SortedRun};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use smallvec::SmallVec;
use std::sync::Arc;

const TERMS: usize = 1 << 15;

/// A term's entry in each run.
type Entries = Arc<[Option<Located>]>;

/// With the term's hash, so that one whose text has flipped does not pass for another.
type Cached = Checked<(u64, Entries)>;

/// It is right for one list of runs, and is replaced with that.
#[derive(Default)]
pub struct TermCache {
    terms: Mutex<Option<Cache<SmallVec<[u8; 16]>, Cached>>>,
    pub(super) unions: UnionCache,
}

impl TermCache {
    pub fn look_up(&self, runs: &[TableRun], key: Key<'_>) -> Entries {
        if let Some((hash, entries)) =
            self.terms.lock().as_ref().and_then(|cache| cache.get(key.bytes)).map(Checked::get)
            && *hash == key.hash
        {
            return entries.clone();
        }
        let entries: Entries = SortedRun::locate_in(runs.iter().map(|it| &*it.run), key).collect();
        self.terms
            .lock()
            .get_or_insert_with(|| Cache::new(TERMS))
            .insert(key.bytes.into(), Checked::new((key.hash, entries.clone())));
        entries
    }
}

#[cfg(test)]
impl TermCache {
    pub fn flip(&self, term: &[u8]) {
        let mut cache = self.terms.lock();
        let mut cached = cache.as_mut().unwrap().get_mut(term).unwrap();
        Arc::make_mut(&mut cached.tamper().1)[0].as_mut().unwrap().entry.end ^= 1;
    }
}
