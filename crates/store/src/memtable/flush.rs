//! A frozen memtable as the source of a segment.

use super::stripes::{AllStripes, TermId};
use super::{Contents, Memtable, offset};
use crate::column::{Column, ColumnKey};
use crate::damage::ensure_intact;
use crate::deletes::RowSet;
use crate::segment::{ListWriter, Posting, Rewinds, Source, SourceColumn, SourceTerms};
use crate::vocabulary::{Cell, Host, Numbered, Vocabulary};
use crate::{RowId, codec::prefetch, maintain::Breaks, rank};
use epochal_model::{Epoch, FieldId, Seq, Signature, Term};
use epochal_platform::Dir;
use parking_lot::RwLockReadGuard;
use std::{io, sync::Arc};

/// So many postings are offered while the signatures of the next are on their way into the cache.
const RUN: usize = 32;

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
        let born = self.born(pins, &RowSet::default());
        let mut unseen = RowSet::default();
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
            self.numbered = Some(vocabulary.number(&self.contents.texts, &seqs, dropped, breaks)?);
        }
        Ok(())
    }

    /// Writes what takes the counts of this memtable's segment back to each pin. There is at least one.
    pub fn rewinds(&self, dir: &Dir, segment: u64, pins: &[Epoch], breaks: &Breaks) -> io::Result<Rewinds> {
        let changed = self.terms.sorted(|terms, id| terms.has_changed(id, pins[0]));
        let changed = changed.into_iter().map(|term| (self.terms.text(term), self.terms.get(term)));
        Rewinds::write(dir, segment, changed, |(terms, id), steps| terms.rewind(id, pins, steps), breaks)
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

    fn source_terms(&self) -> impl SourceTerms {
        let ahead = self.terms.sorted(|_, _| true).into_iter();
        SortedTerms {
            contents: &self.contents,
            terms: &self.terms,
            numbered: self.numbered.as_ref(),
            ahead,
            term: TermId::default(),
            field: None,
            signatures: None,
            was_host: false,
            texts: [None; RUN],
        }
    }
}

impl SourceColumn for &Column {
    #[inline(always)]
    fn each(&self, rows: &[RowId], mut each: impl FnMut(usize, i64)) {
        let mut gap = 0..0;
        for (place, &row) in rows.iter().enumerate() {
            if !gap.contains(&row) {
                self.of(row).iter().for_each(|&value| each(place, value));
                gap = self.gap_after(row);
            }
        }
    }

    fn append_singles(&self, rows: &[RowId], out: &mut Vec<i64>) -> bool {
        let first = rows[0];
        let Some(values) = self.singles(first..rows[rows.len() - 1] + 1) else { return false };
        out.extend(rows.iter().map(|&row| values[(row - first) as usize]));
        true
    }

    fn distinct(&self) -> usize {
        self.keywords.len()
    }

    fn append_keyword(&self, ordinal: u32, out: &mut Vec<u8>) {
        out.extend_from_slice(self.keywords.text(ordinal));
    }
}

struct SortedTerms<'a> {
    contents: &'a Contents,
    terms: &'a AllStripes<'a>,
    numbered: Option<&'a Numbered>,
    ahead: std::vec::IntoIter<TermId>,
    term: TermId,
    /// That of the last term that was offered, and its rows' signatures.
    field: Option<FieldId>,
    signatures: Option<&'a Column>,
    /// Whether that term's postings knew their words instead.
    was_host: bool,
    /// Those of the run that is being offered.
    texts: [Option<&'a [Cell]>; RUN],
}

impl<'a> SortedTerms<'a> {
    #[inline]
    fn list(&self, term: TermId) -> &'a [u32] {
        let (terms, id) = self.terms.get(term);
        terms.list(id)
    }

    #[inline]
    fn row(&self, posting: u32) -> RowId {
        self.contents.ranks.row(offset(posting)).expect("every posting has a row")
    }

    /// For the first [`RUN`] of some postings, which are likely to be of the same field as the last.
    #[inline]
    fn prefetch_rows(&self, postings: &[u32]) {
        let rows = postings.iter().take(RUN).map(|&posting| self.row(posting));
        if let Some(numbered) = self.numbered.filter(|_| self.was_host) {
            rows.for_each(|row| numbered.prefetch_place(row));
        } else if let Some(signatures) = self.signatures {
            rows.for_each(|row| prefetch(&signatures.values, row as usize));
        }
    }

    /// For the same postings, a little later.
    #[inline]
    fn prefetch_words(&self, postings: &[u32]) {
        if let Some(numbered) = self.numbered.filter(|_| self.was_host) {
            postings.iter().take(RUN).for_each(|&posting| numbered.prefetch(self.row(posting)));
        }
    }

    #[inline]
    fn signature(&self, posting: u32) -> u64 {
        let signature = self.signatures.and_then(|signatures| signatures.of(self.row(posting)).first());
        signature.map_or(Signature::FULL.0, |&bits| bits as u64)
    }
}

impl SourceTerms for SortedTerms<'_> {
    fn advance(&mut self) -> bool {
        // In this order, the entries and their lists are all over memory.
        if let [_, next, _, _, near, _, _, middle, _, _, _, far, ..] = *self.ahead.as_slice() {
            let (terms, id) = self.terms.get(far);
            terms.prefetch(id);
            prefetch(self.list(middle), 0);
            self.prefetch_rows(self.list(near));
            self.prefetch_words(self.list(next));
            if let Some(numbered) = self.numbered.filter(|_| self.was_host) {
                numbered.prefetch_hosts(self.terms.text(near), self.terms.text(middle));
            }
        }
        self.ahead.next().map(|term| self.term = term).is_some()
    }

    fn term(&self) -> &[u8] {
        self.terms.text(self.term)
    }

    fn net(&self) -> i64 {
        let (terms, id) = self.terms.get(self.term);
        terms.last_net(id)
    }

    fn offer(&mut self, base: Seq, list: &mut ListWriter<'_>) -> io::Result<()> {
        let field = Term::field_of(self.term());
        if field != self.field {
            let column = field.and_then(|field| self.contents.column(ColumnKey::Signatures(field.column())));
            self.signatures = column.map(|place| self.contents.column_at(place));
            self.field = field;
        }
        let (terms, id) = self.terms.get(self.term);
        let host: Option<(&Numbered, Host)> = self.numbered.and_then(|it| Some((it, it.host(self.term())?)));
        self.was_host = host.is_some();
        let posting = |posting: u32, signature: u64| Posting {
            seq: base + Seq::from(offset(posting)),
            frequency: terms.frequency(id, posting),
            signature,
        };
        let mut rest = terms.verified_list(id);
        while let Some(run @ [_, ..]) = rest.split_off(..RUN.min(rest.len())) {
            self.prefetch_rows(rest.get(RUN..).unwrap_or(rest));
            self.prefetch_words(rest);
            let Some((numbered, host)) = host else {
                list.offer(run.iter().map(|&it| posting(it, self.signature(it))))?;
                continue;
            };
            for (place, &posting) in run.iter().enumerate() {
                self.texts[place] = numbered.text(host, self.row(posting));
            }
            let texts = &self.texts;
            // Only a posting that does not know its words needs a signature.
            let signature = |it, is_known| if is_known { Signature::FULL.0 } else { self.signature(it) };
            let postings = run.iter().zip(texts).map(|(&it, text)| posting(it, signature(it, text.is_some())));
            list.offer_accompanied(postings, |place| texts[place].map(|text| host.covered(text)))?;
        }
        Ok(())
    }
}
