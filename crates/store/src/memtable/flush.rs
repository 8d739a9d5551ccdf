//! A frozen memtable as the source of a segment.

use super::{Contents, offset, terms::Terms};
use crate::column::{Column, ColumnKey};
use crate::segment::{Source, SourceColumn, SourceTerms};
use crate::{RowId, rank};

impl Source for Contents {
    fn offsets(&self) -> impl Iterator<Item = u32> {
        rank::offsets(self.ranks.words.iter().copied())
    }

    fn column_keys(&self) -> impl Iterator<Item = ColumnKey> {
        self.columns.iter().map(|column| column.key)
    }

    fn source_column(&self, key: ColumnKey) -> Option<impl SourceColumn<'_>> {
        self.column(key).map(|place| &self.columns[place])
    }

    fn append_blob(&self, row: RowId, out: &mut Vec<u8>) {
        if let Some(blob) = self.blobs.get(row as usize) {
            out.extend_from_slice(blob);
        }
    }

    fn source_terms(&self) -> impl SourceTerms {
        SortedTerms { terms: &self.terms, ahead: self.terms.dictionary.sorted().into_iter(), id: 0 }
    }
}

impl<'a> SourceColumn<'a> for &'a Column {
    fn values(&self, row: RowId) -> impl ExactSizeIterator<Item = i64> {
        self.of(row).iter().copied()
    }

    fn distinct(&self) -> usize {
        self.keywords.len()
    }

    fn keyword(&self, ordinal: u32) -> &'a [u8] {
        self.keywords.text(ordinal)
    }
}

struct SortedTerms<'a> {
    terms: &'a Terms,
    ahead: std::vec::IntoIter<u32>,
    id: u32,
}

impl SourceTerms for SortedTerms<'_> {
    fn advance(&mut self) -> bool {
        // In this order, the entries and their lists are all over memory.
        if let [_, _, _, _, near, _, _, _, far, ..] = *self.ahead.as_slice() {
            self.terms.dictionary.prefetch_entry(far);
            crate::codec::prefetch(self.terms.list(near), 0);
        }
        self.ahead.next().map(|id| self.id = id).is_some()
    }

    fn term(&self) -> &[u8] {
        self.terms.dictionary.text(self.id)
    }

    fn net(&self) -> i64 {
        self.terms.dictionary.value(self.id).net
    }

    fn postings(&self, mut each: impl FnMut(u32, u32)) {
        for &posting in self.terms.list(self.id) {
            each(offset(posting), self.terms.frequency(self.id, posting));
        }
    }
}
