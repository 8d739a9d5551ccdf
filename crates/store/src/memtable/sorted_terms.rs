//! A memtable's terms in order, for the searches that walk a dictionary.
//!
//! The writer keeps terms only by their hashes. So it is readers who sort them, each the ones that are new since the
//! last, and only in the field that it asks about. Runs of like size are merged, so a term is sorted a few times in all.

use super::{Memtable, read};
use epochal_segment::Run;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

/// Between so many terms, the writer gets its turn.
const TERMS_PER_LOCK: usize = 4096;
/// Each run is at least so many times as long as the next.
const RUN_RATIO: usize = 4;

/// By the prefix of the field.
#[derive(Default)]
pub struct SortedTerms(Mutex<BTreeMap<Vec<u8>, Runs>>);

#[derive(Default)]
struct Runs {
    /// How many terms of each of the memtable's stripes have been looked at.
    seen: Vec<usize>,
    runs: Vec<Arc<Run>>,
}

impl Memtable {
    /// All of its terms that have a prefix, whichever epoch brought them.
    pub fn sorted_terms(&self, prefix: &[u8]) -> Vec<Arc<Run>> {
        let mut fields = self.sorted_terms.0.lock();
        let Runs { seen, runs } = fields.entry(prefix.to_vec()).or_default();
        let mut run = Run::default();
        self.add_unseen_terms(prefix, seen, &mut run);
        if !run.is_empty() {
            while let Some(older) = runs.pop_if(|older| older.len() < RUN_RATIO * run.len()) {
                (0..older.len()).filter_map(|place| older.get(place)).for_each(|term| run.push(term));
            }
            run.sort();
            runs.push(Arc::new(run));
        }
        runs.clone()
    }

    /// Those with a prefix, after the first so many of each stripe. Afterwards `seen` counts them too.
    pub fn add_unseen_terms(&self, prefix: &[u8], seen: &mut Vec<usize>, run: &mut Run) {
        seen.resize(self.terms.each().count(), 0);
        for (stripe, seen) in self.terms.each().zip(seen) {
            let len = read(stripe).dictionary.len();
            for first in (*seen..len).step_by(TERMS_PER_LOCK) {
                let dictionary = &read(stripe).dictionary;
                let terms = (first..len.min(first + TERMS_PER_LOCK)).map(|id| dictionary.text(id as u32));
                terms.filter(|term| term.starts_with(prefix)).for_each(|term| run.push(term));
            }
            *seen = len;
        }
    }
}
