//! Which terms are worth a mark.
//!
//! A filter without one is tested against a copy of its list, which is somewhat slower, and costs nothing unless it is
//! used. A mark costs every document some bytes, whether or not anybody searches.

use crate::advice::MIN_SEARCHES;
use crate::sample::is_word;
use crate::tuning::filters::{MAX_GUESSED, MIN_EARNED_SHARE, MIN_FILTER_LOAD, MIN_GUESSED_SHARE, USES_TO_REPAY_ALL};
use crate::{Heat, Sample};
use epochal_model::{Index, Term};
use std::cmp::Reverse;

/// A mark that takes more reissues must first be earned by the searches that did without it.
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
        let has_paid = |&(term, &uses): &(&Term, &u64)| {
            uses as f64 >= USES_TO_REPAY_ALL * self.share_of_documents(term).max(MIN_EARNED_SHARE)
        };
        let earned =
            || self.filter_uses.iter().filter(has_paid).map(|(term, _)| term).find(|term| index.can_mark(term));
        // Other words' lists cover a common word, and its score takes a probe in any case.
        let mut keywords = index.unmarked_terms().filter(|term| !is_word(index, term.as_bytes()));
        let hot = keywords.find(|term| is_much_searched(term) && is_cheap(term));
        hot.or_else(earned).cloned().into_iter().collect()
    }

    pub(crate) fn count_filters(&mut self, searches: &Sample) {
        let mut uses = std::mem::take(&mut self.filter_uses);
        searches.filters.0.iter().for_each(|(term, count)| *uses.entry(term.clone()).or_default() += count);
        uses.retain(|term, _| self.share_of_documents(term) >= MIN_EARNED_SHARE);
        self.filter_uses = uses;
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
