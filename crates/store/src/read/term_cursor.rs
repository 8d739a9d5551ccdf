//! Walks through a part's terms in order, skipping where it is told to.

use super::Part;
use super::part::Kind;
use crate::memtable::sorted_terms::Run;
use crate::segment::DictionaryCursor;
use std::sync::Arc;

/// A place among some terms. It only moves forwards.
pub struct TermCursor<'a>(Of<'a>);

enum Of<'a> {
    /// `None` at the end.
    Segment(Option<DictionaryCursor<'a>>),
    Memtable(Arc<Run>, usize),
}

impl<'a> Part<'a> {
    /// Cursors that between them come to every term with a field's prefix that has postings here, from `start` on. They
    /// may also come to terms that have none, and to those of later fields.
    pub fn term_cursors(&self, prefix: &[u8], start: &[u8]) -> Vec<TermCursor<'a>> {
        match self.kind {
            Kind::Segment(segment, _) => vec![TermCursor(Of::Segment(segment.terms_from(start)))],
            Kind::Memtable(memtable, _) => {
                let cursor = |run: Arc<Run>| {
                    let place = run.seek(0, start);
                    TermCursor(Of::Memtable(run, place))
                };
                memtable.sorted_terms(prefix).into_iter().map(cursor).collect()
            }
        }
    }
}

impl TermCursor<'_> {
    /// `None` at the end.
    #[inline]
    pub fn term(&self) -> Option<&[u8]> {
        match &self.0 {
            Of::Segment(cursor) => cursor.as_ref().map(|cursor| &cursor.term[..]),
            Of::Memtable(run, place) => run.get(*place),
        }
    }

    /// Goes on to the next term.
    #[inline]
    pub fn advance(&mut self) {
        match &mut self.0 {
            Of::Segment(cursor) => _ = cursor.take_if(|cursor| !cursor.advance()),
            Of::Memtable(run, place) => *place += usize::from(run.get(*place).is_some()),
        }
    }

    /// Goes on to the first term that is not below the target.
    pub fn seek(&mut self, target: &[u8]) {
        match &mut self.0 {
            Of::Segment(cursor) => _ = cursor.take_if(|cursor| !cursor.seek(target)),
            Of::Memtable(run, place) => *place = run.seek(*place, target),
        }
    }
}
