//! A memtable's terms in order, for the searches that walk a dictionary.
//!
//! The writer keeps terms only by their hashes. So it is readers who sort them, each the ones that are new since the
//! last, and only in the field that it asks about. Runs of like size are merged, so a term is sorted a few times in all.

use super::{Memtable, read};
use crate::damage::{ensure_intact, parity_of_text};
use crate::read::sketch_of;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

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

/// Some terms in order.
#[derive(Default)]
pub struct Run {
    /// Each term is followed by its parity.
    text: Vec<u8>,
    spans: Vec<Range<u32>>,
    sketches: OnceLock<Vec<u32>>,
}

impl Memtable {
    /// All of its terms that have a prefix, whichever epoch brought them.
    pub fn sorted_terms(&self, prefix: &[u8]) -> Vec<Arc<Run>> {
        let mut fields = self.sorted_terms.0.lock();
        let Runs { seen, runs } = fields.entry(prefix.to_vec()).or_default();
        seen.resize(self.terms.each().count(), 0);
        let mut run = Run::default();
        for (stripe, seen) in self.terms.each().zip(seen) {
            let len = read(stripe).dictionary.len();
            for first in (*seen..len).step_by(TERMS_PER_LOCK) {
                let dictionary = &read(stripe).dictionary;
                let terms = (first..len.min(first + TERMS_PER_LOCK)).map(|id| dictionary.text(id as u32));
                terms.filter(|term| term.starts_with(prefix)).for_each(|term| run.push(term));
            }
            *seen = len;
        }
        if !run.spans.is_empty() {
            while let Some(older) = runs.pop_if(|older| older.spans.len() < RUN_RATIO * run.spans.len()) {
                (0..older.spans.len()).filter_map(|place| older.get(place)).for_each(|term| run.push(term));
            }
            // The stable sort merges what is in order already.
            run.spans.sort_by_key(|span| text_at(&run.text, span));
            runs.push(Arc::new(run));
        }
        runs.clone()
    }
}

impl Run {
    pub fn get(&self, place: usize) -> Option<&[u8]> {
        self.spans.get(place).map(|span| text_at(&self.text, span))
    }

    /// The first place from one on whose term is not below the target.
    pub fn seek(&self, from: usize, target: &[u8]) -> usize {
        from + self.spans[from..].partition_point(|span| text_at(&self.text, span) < target)
    }

    /// Those of its words, for [`Letters`](crate::Letters). They follow a prefix of so many bytes.
    pub fn sketches(&self, prefix: usize) -> &[u32] {
        self.sketches
            .get_or_init(|| self.spans.iter().map(|span| sketch_of(&text_at(&self.text, span)[prefix..])).collect())
    }

    pub fn push(&mut self, term: &[u8]) {
        let start = self.text.len() as u32;
        self.text.extend_from_slice(term);
        self.spans.push(start..self.text.len() as u32);
        self.text.push(parity_of_text(term));
    }
}

fn text_at<'a>(text: &'a [u8], span: &Range<u32>) -> &'a [u8] {
    let term = &text[span.start as usize..span.end as usize];
    ensure_intact(parity_of_text(term) == text[span.end as usize], "a sorted term");
    term
}
