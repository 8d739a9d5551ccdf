//! Names a list for those who keep something about its postings, beyond any one snapshot.

use super::Sieve;
use epochal_segment::Header;
use std::cmp::Ordering;
use std::sync::{Arc, Weak};

/// Lists with equal keys have the same postings at the same places. No other list gets a key for as long as that is kept.
pub struct ListKey {
    run: Weak<Header>,
    position: usize,
}

impl Sieve<'_> {
    /// `None` unless it has the whole of a run's list, of more than one posting.
    pub fn list_key(&self) -> Option<ListKey> {
        let position = self.postings.whole_list().filter(|list| list.len > 1)?.position();
        Some(ListKey { run: Arc::downgrade(&self.part.run?.header), position })
    }
}

impl ListKey {
    /// Whether no snapshot can have the list again.
    pub fn is_gone(&self) -> bool {
        self.run.strong_count() == 0
    }
}

impl Ord for ListKey {
    fn cmp(&self, other: &ListKey) -> Ordering {
        (self.run.as_ptr(), self.position).cmp(&(other.run.as_ptr(), other.position))
    }
}

impl PartialOrd for ListKey {
    fn partial_cmp(&self, other: &ListKey) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for ListKey {
    fn eq(&self, other: &ListKey) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for ListKey {}
