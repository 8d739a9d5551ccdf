//! Where the bytes of segments go. It is found by walking their dictionaries, which takes seconds for a large table.

use super::lines::{CONTENT_BYTES, LINE_BYTES};
use super::{Segment, SortedRun};
use crate::{codec::common_prefix, column::ColumnKey};
use epochal_model::{FieldId, Term};
use std::collections::BTreeMap;

/// Bytes, by what they are for, and by the field if they are of some terms' lists.
#[derive(Default)]
pub struct Footprint(pub BTreeMap<(Option<FieldId>, &'static str), u64>);

impl Footprint {
    pub fn add_rows(&mut self, segment: &Segment) {
        self.add_checksums(segment.bytes());
        let mut left = segment.rows.file.len();
        let mut note = |field, item: (&'static str, usize)| {
            self.note(field, item);
            left -= item.1;
        };
        for cells in segment.rows.columns() {
            let field = match cells.layout.key {
                ColumnKey::Numbers(column) | ColumnKey::Keywords(column) => column.field(),
                _ => None,
            };
            cells.footprint().into_iter().for_each(|item| note(field, item));
        }
        segment.rows.footprint().into_iter().for_each(|item| note(None, item));
        self.note(None, ("ranks and footers", left));
    }

    pub fn add_lists(&mut self, run: &SortedRun) {
        let mut left = run.bytes() as usize - self.add_checksums(run.bytes());
        let (mut cursor, mut previous) = (run.terms_from(&[]), Vec::new());
        while let Some(at) = &cursor {
            let shared = common_prefix(&std::mem::replace(&mut previous, at.term().to_vec()), at.term());
            let term = ("terms", at.term().len() - shared);
            for item in at.list().iter().flat_map(|list| list.footprint()).chain([term]) {
                self.note(Term::field_of(at.term()), item);
                left -= item.1;
            }
            cursor.take_if(|cursor| !cursor.advance());
        }
        self.note(
            None,
            (if run.from().is_empty() { "dictionaries" } else { "dictionaries, and lists already swept" }, left),
        );
    }

    /// Those of so many bytes of files. Gives their bytes.
    fn add_checksums(&mut self, bytes: u64) -> usize {
        let checksums = bytes as usize / LINE_BYTES * (LINE_BYTES - CONTENT_BYTES);
        self.note(None, ("checksums", checksums));
        checksums
    }

    fn note(&mut self, field: Option<FieldId>, (purpose, bytes): (&'static str, usize)) {
        *self.0.entry((field, purpose)).or_default() += bytes as u64;
    }
}
