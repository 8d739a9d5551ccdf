//! A frozen memtable's terms and postings, as a flush reads them.
//!
//! In the order of the terms, their entries, lists and rows are all over memory. So terms are read in batches, whose cache
//! misses overlap.

use super::attachments::Attachments;
use super::stripes::{AllStripes, TermPlace};
use super::{Contents, is_repeated, offset};
use super::{dictionary, terms::Terms};
use crate::BLOCK;
use epochal_model::{FieldId, Head, Seq, Signature, Term};
use epochal_segment::codec::prefetch;
use epochal_segment::column::{Column, ColumnKey};
use epochal_segment::vocabulary::{Host, Numbered};
use epochal_segment::{ListWriter, SourceTerms};
use std::io;

const BATCH: usize = 128;
/// How many terms ahead each of the two cache misses of a row's words is started, and for how many postings.
const LEAD: usize = 4;
const FEW_POSTINGS: usize = 8;

pub struct FrozenTerms<'a> {
    contents: &'a Contents,
    terms: &'a AllStripes<'a>,
    numbered: Option<&'a Numbered>,
    unread: std::vec::IntoIter<TermPlace>,
    batch: Vec<Entry<'a>>,
    /// The place of the present term in that.
    place: usize,
    /// That of the last term that was read, its rows' signatures, and whether it has hosts.
    field: (Option<FieldId>, Option<&'a Column>, bool),
    /// Those of that field.
    attachments: Option<&'a Attachments>,
    offsets: [u32; BLOCK],
    frequencies: Vec<u32>,
}

struct Entry<'a> {
    terms: &'a Terms,
    term: &'a dictionary::Term,
    text: &'a [u8],
    head: Head,
    list: &'a [u32],
    signatures: Option<&'a Column>,
    host: Option<Host>,
    attachments: Option<&'a Attachments>,
}

impl<'a> FrozenTerms<'a> {
    pub fn new(
        contents: &'a Contents,
        terms: &'a AllStripes<'a>,
        numbered: Option<&'a Numbered>,
        sorted: Vec<TermPlace>,
    ) -> FrozenTerms<'a> {
        FrozenTerms {
            contents,
            terms,
            numbered,
            unread: sorted.into_iter(),
            batch: Vec::new(),
            place: 0,
            field: (None, None, false),
            attachments: None,
            offsets: [0; _],
            frequencies: Vec::new(),
        }
    }

    fn read_batch(&mut self) {
        const AHEAD: usize = 24;
        self.batch.clear();
        let mut hosts = Vec::new();
        while self.batch.len() < BATCH
            && let Some(place) = self.unread.next()
        {
            self.unread.as_slice().get(AHEAD).inspect(|&&later| self.terms.prefetch(later));
            let (terms, term) = self.terms.get(place);
            let (text, list) = (terms.dictionary.text_of(term), terms.list_of(term));
            (0..list.len()).step_by(16).take(4).for_each(|at| prefetch(list, at));
            let field = Term::field_of(text);
            if field != self.field.0 {
                let column = field.and_then(|field| self.contents.column(ColumnKey::Signatures(field.column())));
                let has_hosts = field.zip(self.numbered).is_some_and(|(field, it)| it.has_hosts_in(field));
                self.field = (field, column.map(|place| self.contents.column_at(place)), has_hosts);
                self.attachments = field.and_then(|field| self.contents.attachments(field));
            }
            if self.field.2 && !list.is_empty() {
                hosts.push(self.batch.len());
            }
            let head = terms.dictionary.head_of(term);
            let (signatures, attachments) = (self.field.1, self.attachments);
            self.batch.push(Entry { terms, term, text, head, list, signatures, host: None, attachments });
        }
        if let Some(numbered) = self.numbered.filter(|_| !hosts.is_empty()) {
            let found = numbered.hosts(hosts.iter().map(|&place| self.batch[place].text));
            hosts.into_iter().zip(found).for_each(|(place, host)| self.batch[place].host = host);
        }
    }

    /// Starts the cache misses of the first rows of some later hosts.
    #[inline]
    fn prefetch_words(&self, numbered: &Numbered, base: Seq, list: &ListWriter<'_>) {
        let rows = |lead: usize| {
            let entry = self.batch.get(self.place + lead).filter(|entry| entry.host.is_some());
            let postings = entry.map_or(&[][..], |entry| entry.list).iter().take(FEW_POSTINGS);
            postings.map(|&posting| list.row_finder.guess(base + Seq::from(offset(posting))))
        };
        rows(2 * LEAD).for_each(|row| numbered.prefetch_place(row));
        rows(LEAD).for_each(|row| numbered.prefetch(row));
    }

    #[inline]
    fn signature(&self, signatures: &Column, posting: u32) -> u64 {
        let row = self.contents.ranks.row(offset(posting)).expect("every posting has a row");
        signatures.of(row).first().map_or(Signature::FULL.0, |&bits| bits as u64)
    }
}

impl SourceTerms for FrozenTerms<'_> {
    #[inline]
    fn advance(&mut self) -> Option<Head> {
        self.place += 1;
        if self.place >= self.batch.len() {
            self.read_batch();
            self.place = 0;
        }
        self.batch.get(self.place).map(|entry| entry.head)
    }

    fn term(&self) -> &[u8] {
        self.batch[self.place].text
    }

    #[inline]
    fn net(&self) -> i64 {
        let Entry { terms, term, .. } = self.batch[self.place];
        terms.last_net(term)
    }

    #[inline]
    fn offer(&mut self, base: Seq, _: bool, list: &mut ListWriter<'_>) -> io::Result<()> {
        let Entry { terms, term, text, signatures, host, attachments, .. } = self.batch[self.place];
        if let Some(numbered) = self.numbered.filter(|_| signatures.is_some()) {
            self.prefetch_words(numbered, base, list);
        }
        for block in terms.verified_list_of(term).chunks(BLOCK) {
            let mut has_repeats = false;
            for (out, &posting) in self.offsets.iter_mut().zip(block) {
                *out = offset(posting);
                has_repeats |= is_repeated(posting);
            }
            self.frequencies.clear();
            if has_repeats {
                self.frequencies.extend(block.iter().map(|&posting| terms.frequency(term.id(), posting)));
            }
            list.offer(base, &self.offsets[..block.len()], &self.frequencies)?;
            if let Some(attachments) = attachments {
                let mut kept = Vec::new();
                attachments.append(text, list.found.origins().map(|origin| self.offsets[origin]), &mut kept);
                list.attach(&kept, attachments.each_bytes);
            }

            // Only a posting that does not know its words needs a signature.
            let sign = |list: &mut ListWriter<'_>, place: usize| {
                let posting = block[usize::from(list.found.origins[place])];
                signatures.inspect(|signatures| list.sign(place, self.signature(signatures, posting)));
            };
            if let Some((numbered, host)) = self.numbered.zip(host) {
                if block.len() > FEW_POSTINGS {
                    list.found.rows().iter().for_each(|&row| numbered.prefetch_place(row));
                    list.found.rows().iter().take(2 * FEW_POSTINGS).for_each(|&row| numbered.prefetch(row));
                }
                for place in 0..list.found.len {
                    list.found.rows().get(place + 2 * FEW_POSTINGS).inspect(|&&row| numbered.prefetch(row));
                    if !numbered.add_posting(host, list.found.rows[place], &mut list.features) {
                        sign(list, place);
                    }
                }
            } else if let Some(column) = signatures {
                let rows = block.iter().filter_map(|&posting| self.contents.ranks.row(offset(posting)));
                rows.for_each(|row| prefetch(&column.values, row as usize));
                (0..list.found.len).for_each(|place| sign(list, place));
            }
        }
        Ok(())
    }
}
