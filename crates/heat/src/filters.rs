//! Which terms are worth a mark.
//!
//! A filter without one is tested against a copy of its list, which is somewhat slower, and costs nothing unless it is
//! used. A mark costs every document some bytes, whether or not anybody searches.

use crate::Heat;
use crate::advice::MIN_SEARCHES;
use crate::sample::is_word;
use crate::tuning::filters::{MAX_GUESSED, MIN_FILTER_LOAD, MIN_GUESSED_SHARE};
use epochal_model::{Index, Term};
use std::cmp::Reverse;

/// No mark is worth reissuing more documents.
const MAX_REISSUED: f64 = 10e6;

impl Heat {
    /// The terms that should be marked as filters now.
    pub fn unmarked_filters(&self, index: &Index) -> Vec<Term> {
        if self.is_being_filled() && index.splits.is_empty() {
            return self.commonest_keywords(index);
        }
        let is_much_searched =
            |term: &Term| self.searches.events >= MIN_SEARCHES && self.searches.share(term) >= MIN_FILTER_LOAD;
        let is_cheap = |term: &Term| self.share_of_documents(term) * self.versions as f64 <= MAX_REISSUED;
        index.unmarked_terms().find(|term| is_much_searched(term) && is_cheap(term)).cloned().into_iter().collect()
    }

    fn commonest_keywords(&self, index: &Index) -> Vec<Term> {
        let is_keyword = |term: &Term| term.field_and_value().is_some() && !is_word(index, term.as_bytes());
        let is_common = |term: &Term| self.share_of_documents(term) >= MIN_GUESSED_SHARE;
        let mut keywords = Vec::from_iter(self.writes.terms.iter().filter(|it| is_keyword(it.0) && is_common(it.0)));
        keywords.sort_by_key(|&(_, &postings)| Reverse(postings));
        keywords.into_iter().take(MAX_GUESSED).map(|(term, _)| term.clone()).collect()
    }

    fn share_of_documents(&self, term: &Term) -> f64 {
        self.writes.terms.get(term).map_or(0.0, |&postings| postings as f64 / self.writes.events as f64)
    }
}
