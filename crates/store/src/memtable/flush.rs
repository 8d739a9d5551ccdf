//! A frozen memtable as the source of a segment.

use super::frozen_terms::FrozenTerms;
use super::stripes::AllStripes;
use super::{Contents, Memtable};
use epochal_model::{Epoch, FieldId, Seq, Signature, length};
use epochal_platform::Dir;
use epochal_segment::column::{Column, ColumnKey};
use epochal_segment::damage::ensure_intact;
use epochal_segment::deletes::RowSet;
use epochal_segment::vocabulary::{Numbered, Vocabulary};
use epochal_segment::{Breaks, RowId, rank};
use epochal_segment::{Rewinds, Source, SourceColumn, SourceTerms};
use parking_lot::RwLockReadGuard;
use std::{io, sync::Arc};

/// A memtable that takes no more rows, and so can stay locked.
pub struct Frozen<'a> {
    pub contents: RwLockReadGuard<'a, Contents>,
    terms: AllStripes<'a>,
    numbered: Option<Numbered>,
}

impl Memtable {
    pub fn as_frozen(&self) -> Frozen<'_> {
        let contents = self.read();
        ensure_intact(contents.ranks.is_consistent(), "the set of a memtable's rows");
        self.terms.each().for_each(|terms| terms.read().verify_undos());
        Frozen { contents, terms: self.terms.read_all(), numbered: None }
    }
}

impl Contents {
    /// The rows that were dead at an epoch, and that none of some earlier pins can see.
    pub fn unseen(&self, epoch: Epoch, pins: &[Epoch]) -> RowSet {
        let mut unseen = RowSet::default();
        if pins.is_empty() {
            self.deletes.settle(epoch, &mut unseen);
            return unseen;
        }
        let born = self.born(pins, &RowSet::default());
        for row in self.deletes.unsettled(&RowSet::default()) {
            let first_pin = pins.get(born.partition_point(|&born| born <= row));
            if self.deletes.is_dead(row, first_pin.copied().unwrap_or(epoch)) {
                unseen.insert(row);
            }
        }
        unseen
    }

    /// For each pin, how many rows had been born, not counting the dropped.
    pub fn born(&self, pins: &[Epoch], dropped: &RowSet) -> Vec<RowId> {
        let mut kept = self.offsets().zip(0..).filter(|&(_, row)| !dropped.contains(row)).peekable();
        let mut born = 0;
        let by_pin = pins.iter().map(|&pin| {
            let span = u64::from(self.extent(pin).span);
            born += std::iter::from_fn(|| kept.next_if(|&(offset, _)| offset < span)).count() as RowId;
            born
        });
        by_pin.collect()
    }

    /// The fields, ascending, most of whose words are in texts that are too long to have companions. A search of such a field
    /// probes for most of its candidates in any case, so it is not worth the features of the few others, which can outweigh all postings.
    fn long_texts(&self) -> Vec<FieldId> {
        const SAMPLED_ROWS: usize = 512;
        /// Some of its words are repeated, as a rule.
        const MAX_SHORT_LENGTH: i64 = Signature::MAX_WORDS as i64 * 5 / 4;
        let with_signatures = self.all_columns().filter_map(|column| match column.key {
            ColumnKey::Signatures(id) => Some((id.field()?, self.column_at(self.column(ColumnKey::Numbers(id))?))),
            _ => None,
        });
        let is_long = |lengths: &Column| {
            let rows = (0..self.ranks.rows).step_by(self.ranks.rows as usize / SAMPLED_ROWS + 1);
            let weighed = rows.flat_map(|row| lengths.of(row)).map(|&code| i64::from(length::decode(code as u8)));
            let weighed = weighed.map(|words| if words > MAX_SHORT_LENGTH { words } else { -words });
            weighed.sum::<i64>() > 0
        };
        let mut fields = Vec::from_iter(with_signatures.filter(|(_, it)| is_long(it)).map(|(field, _)| field));
        fields.sort_unstable();
        fields
    }

    fn offsets(&self) -> impl Iterator<Item = u64> {
        rank::offsets(self.ranks.words.iter().copied()).map(u64::from)
    }
}

impl Frozen<'_> {
    /// Lets the postings of the rows that are kept know the other words of their texts.
    pub fn number_words(
        &mut self,
        vocabulary: &Arc<Vocabulary>,
        base: Seq,
        dropped: &RowSet,
        breaks: &Breaks,
    ) -> io::Result<()> {
        if !self.contents.texts.is_empty() {
            let seqs = Vec::from_iter(self.contents.offsets().map(|offset| base + offset));
            self.numbered =
                Some(vocabulary.number((&self.contents.texts, &self.contents.long_texts()), &seqs, dropped, breaks)?);
        }
        Ok(())
    }

    /// Writes what takes the counts of this memtable's segment back to each pin. There is at least one.
    pub fn rewinds(&self, dir: &Dir, segment: u64, pins: &[Epoch], breaks: &Breaks) -> io::Result<Rewinds> {
        let changed = self.terms.sorted(|terms, term| terms.has_changed(term, pins[0]));
        let changed = changed.into_iter().map(|term| (self.terms.text(term), self.terms.get(term)));
        Rewinds::write(dir, segment, changed, |(terms, term), steps| terms.rewind(term, pins, steps), breaks)
    }
}

impl Source for Frozen<'_> {
    fn offsets(&self) -> impl Iterator<Item = u64> {
        self.contents.offsets()
    }

    fn column_keys(&self) -> impl Iterator<Item = ColumnKey> {
        self.contents.all_columns().map(|column| column.key)
    }

    fn source_column(&self, key: ColumnKey) -> Option<impl SourceColumn> {
        self.contents.column(key).map(|place| self.contents.column_at(place))
    }

    fn has_blobs(&self) -> bool {
        self.contents.blob_bytes > 0
    }

    fn append_blob(&self, row: RowId, out: &mut Vec<u8>) {
        self.contents.blobs.get(row as usize).inspect(|blob| blob.append_to(out));
    }

    fn vocabulary_changes(&self) -> Vec<u8> {
        self.numbered.as_ref().map(|numbered| numbered.changes.clone()).unwrap_or_default()
    }
}

impl Frozen<'_> {
    pub fn terms(&self) -> impl SourceTerms {
        let unread = self.terms.sorted(|_, _| true);
        FrozenTerms::new(&self.contents, &self.terms, self.numbered.as_ref(), unread)
    }
}
