//! No member's disk loses a committed entry, unless a fault takes it.
//!
//! Clients notice such a loss only once a second disk lacks the entry too. This sees the first, at the moment when a member overwrites it.

use std::collections::BTreeMap;

/// The index of the last entry that any member has applied, for each Raft term.
#[derive(Default)]
pub(crate) struct CommittedLog(BTreeMap<u64, u64>);

impl CommittedLog {
    pub fn note(&mut self, term: u64, index: u64) {
        let last = self.0.entry(term).or_default();
        *last = index.max(*last);
    }

    /// Panics if a member replaces its log by one with fewer committed entries. See [`epochal_events::Event::LogReplaced`].
    pub fn assert_kept(&self, before: &[(u64, u64)], after: &[(u64, u64)]) {
        let [had, keeps] = [before, after].map(|log| self.held_by(log));
        assert!(
            keeps >= had,
            "a member gives up the committed entries after {keeps}, up to {had}: {before:?} for {after:?}"
        );
    }

    /// One leader made all entries of a term, so a log that has one of them has all that came before it.
    fn held_by(&self, ends_of_terms: &[(u64, u64)]) -> u64 {
        ends_of_terms.iter().filter_map(|(term, end)| Some(*self.0.get(term)?.min(end))).max().unwrap_or(0)
    }
}

#[test]
#[should_panic(expected = "after 5, up to 9")]
fn a_log_may_lose_its_uncommitted_end_but_nothing_more() {
    let mut committed = CommittedLog::default();
    [(1, 5), (2, 9)].into_iter().for_each(|(term, index)| committed.note(term, index));
    committed.assert_kept(&[(0, 0), (1, 7)], &[(1, 5), (2, 6)]);
    committed.assert_kept(&[(1, 5), (2, 12)], &[(2, 9)]);
    committed.assert_kept(&[(1, 5), (2, 9)], &[(0, 0), (1, 7)]);
}
