//! Walks through a part's terms in order, skipping where it is told to.

use super::part::Kind;
use super::{Part, Postings, Snapshot};
use crate::Key;
use crate::Letters;
use epochal_segment::{Run, RunCursor};
use std::sync::Arc;

/// A place among some terms. It only moves forwards.
pub struct TermCursor<'a>(Of<'a>);

enum Of<'a> {
    /// `None` at the end.
    Dictionary(Option<RunCursor<'a>>),
    Run(Arc<Run>, usize),
    /// It comes only to words that may have the letters. With those comes the length of the field's prefix.
    Sketches(Arc<Run>, usize, Letters, usize),
}

impl Snapshot {
    /// Cursors that between them come to every term with a field's prefix that has postings in a part, from `start` on, if
    /// it has the letters. They may also come to terms that have no postings or other letters, and to those of later fields.
    pub fn term_cursors<'a>(
        &self,
        part: Part<'a>,
        prefix: &[u8],
        start: &[u8],
        letters: Option<Letters>,
    ) -> Vec<TermCursor<'a>> {
        let cursor = |run: Arc<Run>| {
            let place = run.seek(0, start);
            TermCursor(match letters {
                None => Of::Run(run, place),
                Some(letters) => {
                    let place = letters.first_passing(run.sketches(prefix.len()), place);
                    Of::Sketches(run, place, letters, prefix.len())
                }
            })
        };
        match (part.kind, part.run) {
            (Kind::Memtable(memtable, _), _) => memtable.sorted_terms(prefix).into_iter().map(cursor).collect(),
            (_, None) => Vec::new(),
            (_, Some(run)) => match letters.and_then(|_| run.terms_in_memory(prefix, &self.allowance)) {
                Some(terms) => vec![cursor(terms)],
                None => vec![TermCursor(Of::Dictionary(run.terms_from(start)))],
            },
        }
    }
}

impl<'a> TermCursor<'a> {
    /// `None` at the end.
    #[inline]
    pub fn term(&self) -> Option<&[u8]> {
        match &self.0 {
            Of::Dictionary(cursor) => cursor.as_ref().map(|cursor| cursor.term()),
            Of::Run(run, place) | Of::Sketches(run, place, ..) => run.get(*place),
        }
    }

    /// Those of the term, in the part that the cursor is of.
    #[inline]
    pub(super) fn postings(&self, part: Part<'a>) -> Option<Postings<'a>> {
        match &self.0 {
            Of::Dictionary(Some(cursor)) => part.postings_of(cursor.list()?),
            _ => part.postings(Key::new(self.term()?)),
        }
    }

    /// Goes on to the next term.
    #[inline]
    pub fn advance(&mut self) {
        match &mut self.0 {
            Of::Dictionary(cursor) => _ = cursor.take_if(|cursor| !cursor.advance()),
            Of::Run(run, place) => *place += usize::from(run.get(*place).is_some()),
            Of::Sketches(run, place, letters, prefix) => {
                *place = letters.first_passing(run.sketches(*prefix), *place + 1)
            }
        }
    }

    /// Whether a [`seek`](Self::seek) can be quicker than to advance.
    pub fn gains_by_seeking(&self) -> bool {
        !matches!(self.0, Of::Sketches(..))
    }

    /// Goes on to the first term that is not below the target.
    pub fn seek(&mut self, target: &[u8]) {
        match &mut self.0 {
            Of::Dictionary(cursor) => _ = cursor.take_if(|cursor| !cursor.seek(target)),
            Of::Run(run, place) | Of::Sketches(run, place, ..) => *place = run.seek(*place, target),
        }
    }
}
