//! One index's changes in one epoch, as they are sent and logged.
//!
//! Terms are most of the bytes, so each is written once, with the net change to its count. An edit that keeps a term
//! pays for it once, and a memtable looks it up once. Numbers are varints unless noted.
//!
//! ```text
//! changes  = version:u8 seqs(rows) seqs(kills) dead? terms count column* blobs (texts attached*)?  or nothing at all
//! terms    = count:u32 term*                                    in order; but in [`FEED`], see `striped`
//! seqs     = count (distance from the previous)*
//! term     = front-coded-bytes shape posting*                  see `codec`; a posting names a row by its place
//! posting  = (distance from the previous << 1 | has frequency) frequency?
//! column   = (id << 4 | constant << 3 | one for each row << 2 | kind)
//!            (count (length bytes)*)?                          the keywords, if it is of that kind
//!            (how many values the row has)*?                   if it has neither flag
//!            seqs(the row of each value)?                      if it is sparse, which is the first flag alone
//!            signed-minimum (distance from the minimum)*?      unless it is constant
//! blobs    = count length* bytes
//! texts    = count length* bytes                                see `companions`; from [`WITH_TEXTS`] on
//! attached = field bytes-of-each seqs(the rows) tag:u32* bytes   from cluster version 10
//! dead     = the terms of the rows that are killed               see `dead_terms`; from cluster version 11
//! ```
//!
//! A *wide row* has so many values that a node could not hold a copy for each of its groups. Its changes give it only what
//! differs between the groups. The rest follows them, and is the same bytes for all: changes with that one row and no terms,
//! which have [`WIDE_ROW`] in place of the version.

mod attachments;
mod columns;
mod dead_terms;
mod mentions;
mod striped;
mod terms;
mod varints;

pub use attachments::{FieldAttachments, tag_of};
use epochal_segment::companions::TextChanges;
pub use striped::STRIPES;
pub use terms::{Posting, TermChanges};

use crate::RowId;
use crate::column_places::ColumnPlaces;
use crate::memtable::WideRow;
use bytes::Bytes;
use columns::ColumnWriter;
use dead_terms::{DeadTerms, DeadTermsWriter};
use epochal_model::{ColumnId, FieldId, Headed, LogTime, Seq, Signature};
use epochal_segment::TermTag;
use epochal_segment::codec::{Reader, damaged, put_varint};
use epochal_segment::column::ColumnKey;
use epochal_segment::companions::Text;
use epochal_segment::interner::Key;
use mentions::{Mention, Mentions};
use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

const VERSION: u8 = 2;
const WIDE_ROW: u8 = 3;
const WITH_TEXTS: u8 = 4;
/// Nor is this. It has texts too, and its terms are [`striped`].
const FEED: u8 = 5;
/// This is added to any of those, if the changes have [`dead_terms`].
const WITH_DEAD_TERMS: u8 = 1 << 6;
const ONE_FOR_EACH_ROW: u64 = 1 << 2;
const CONSTANT: u64 = 1 << 3;
/// Only a column with one value for each row can be constant, so the flag alone is free to mean this.
const SPARSE: u64 = CONSTANT;
/// Room that is never used costs nothing, and growing in small steps would copy cold memory.
const FIRST_BLOB_BYTES: usize = 96 << 10;
/// So many columns of so many first rows are given room for every row.
const USUAL_COLUMNS: usize = 32;

/// Builds one index's changes for one epoch.
#[derive(Default)]
pub struct ChangeWriter {
    seqs: Vec<Seq>,
    kills: Vec<Seq>,
    dead_terms: Option<DeadTermsWriter>,
    terms: Mentions,
    columns: Vec<ColumnWriter>,
    places: ColumnPlaces,
    /// The place after that of the column used last. Rows mostly use them in the same order.
    next_column: usize,
    blob_lengths: Vec<usize>,
    blobs: Vec<u8>,
    texts: TextChanges<'static>,
    attachments: Vec<FieldAttachments>,
}

impl ChangeWriter {
    /// One with room for about so many rows, and so many mentions of terms. To grow would copy them several times.
    pub fn with_capacity(rows: usize, terms: usize) -> ChangeWriter {
        let (seqs, kills) = (Vec::with_capacity(rows), Vec::with_capacity(rows));
        ChangeWriter { seqs, kills, terms: Mentions::with_capacity(terms), ..ChangeWriter::default() }
    }

    /// Promises that each kill will be preceded by a [`dead_term`](Self::dead_term) for every term that its row has in this store.
    /// Searches then count long lists sooner, and wrongly if one is left out. It is for cluster version 11 and later.
    pub fn name_dead_terms(&mut self) {
        assert!(self.kills.is_empty(), "every kill has its terms");
        self.dead_terms = Some(DeadTermsWriter::with_capacity(self.kills.capacity(), self.terms.capacity() * 2 / 3));
    }

    /// Starts a row, to which the next nine methods add. Seqs ascend.
    pub fn row(&mut self, seq: Seq) {
        assert!(self.seqs.last().is_none_or(|&last| last < seq), "seqs ascend");
        self.seqs.push(seq);
        self.next_column = 0;
    }

    /// Gives the row a term that it does not have yet, at least once, and adds 1 to the term's count.
    #[inline(always)]
    pub fn term(&mut self, term: &[u8], frequency: u32) {
        self.posting(term.into(), frequency, false);
    }

    /// As [`term`](Self::term), but if the row inherits it from one that is killed, the count stays.
    #[inline(always)]
    pub fn posting(&mut self, term: Headed<'_>, frequency: u32, is_inherited: bool) {
        let delta = i64::from(!is_inherited);
        self.terms.push(term, Mention { row: self.current(), frequency: frequency.max(1), delta });
    }

    /// Gives the row a number. Several in one column ascend.
    #[inline(always)]
    pub fn number(&mut self, column: ColumnId, value: i64) {
        let row = self.current();
        self.column(ColumnKey::Numbers(column)).push(row, value);
    }

    /// Gives the row a keyword. Several in one column ascend. Tells whether it is new to the column in these changes.
    pub fn keyword(&mut self, column: ColumnId, value: &[u8]) -> bool {
        self.hashed_keyword(column, Key::new(value))
    }

    /// The same, for a keyword that many writers get.
    #[inline]
    pub fn hashed_keyword(&mut self, column: ColumnId, value: Key<'_>) -> bool {
        let row = self.current();
        self.column(ColumnKey::Keywords(column)).push_keyword(row, value)
    }

    /// Gives a signature to the row's terms in a field.
    pub fn signature(&mut self, field: FieldId, Signature(bits): Signature) {
        let row = self.current();
        self.column(ColumnKey::Signatures(field.column())).push(row, bits as i64);
    }

    /// Lets the row's postings of a text's words, and those of its guests, know all of its words. Gives its bytes.
    #[inline]
    pub fn companions(&mut self, Text(bytes): Text<'_>) -> usize {
        self.texts.push(self.current(), bytes);
        bytes.len()
    }

    /// Gives some bytes to the row's posting of a term, for [`Postings::attachments`](crate::Postings::attachments). All of
    /// its field's postings must get equally many, and none a signature or companions.
    pub fn attach(&mut self, term: &[u8], bytes: &[u8]) {
        let row = self.current();
        attachments::add(&mut self.attachments, term, row.into(), bytes);
    }

    /// Appends to the row's blob.
    pub fn blob(&mut self, bytes: &[u8]) {
        let row = self.current() as usize;
        self.blob_lengths.resize(row + 1, 0);
        self.blob_lengths[row] += bytes.len();
        if self.blobs.is_empty() {
            self.blobs.reserve(FIRST_BLOB_BYTES);
        }
        self.blobs.extend_from_slice(bytes);
    }

    /// Allows the row to be dropped once a checkpoint's time is past this. Readers check expiry for themselves.
    pub fn expires(&mut self, at: LogTime) {
        let row = self.current();
        self.column(ColumnKey::Expiry).push(row, at.0.try_into().unwrap_or(i64::MAX));
    }

    /// Kills a row of this epoch or an earlier one, if there is such a row. No count changes.
    pub fn kill(&mut self, seq: Seq) {
        self.kills.push(seq);
        self.dead_terms.iter_mut().for_each(DeadTermsWriter::end_kill);
    }

    /// Tells of a term of the row that is killed next, if those are [named](Self::name_dead_terms).
    #[inline(always)]
    pub fn dead_term(&mut self, term: Headed<'_>) {
        if let Some(dead_terms) = &mut self.dead_terms {
            dead_terms.push(term);
        }
    }

    /// Changes a term's count.
    #[inline(always)]
    pub fn count(&mut self, term: &[u8], delta: i64) {
        self.terms.push(term.into(), Mention { row: 0, frequency: 0, delta });
    }

    /// Takes 1 from a term's count.
    #[inline(always)]
    pub fn removal(&mut self, term: Headed<'_>) {
        self.terms.push(term, Mention { row: 0, frequency: 0, delta: -1 });
    }

    /// Whether nothing has been recorded.
    pub fn is_empty(&self) -> bool {
        self.seqs.is_empty() && self.kills.is_empty() && self.terms.len() == 0
    }

    /// The changes, for [`Store::apply`](crate::Store::apply). No changes take no bytes.
    pub fn finish(self) -> Bytes {
        let version = if self.texts.bytes() > 0 || !self.attachments.is_empty() { WITH_TEXTS } else { VERSION };
        self.finish_as(version)
    }

    /// The same for a group. If terms have been mentioned so many times, that is in a layout which takes more bytes and far less
    /// work than sorting them.
    pub fn finish_as_feed(self, striped_from: usize) -> Bytes {
        if self.terms.len() >= striped_from { self.finish_as(FEED) } else { self.finish() }
    }

    /// Makes one row's columns and blob into a *wide row*, which is listed after the changes that have that row and its
    /// other columns. Stores with the same [`Commons`](crate::Commons) hold one copy of it between them.
    pub fn finish_as_wide_row(self) -> Bytes {
        assert!(self.seqs.len() == 1 && self.kills.is_empty() && self.terms.len() == 0, "it has one row's values");
        self.finish_as(WIDE_ROW)
    }

    fn finish_as(mut self, version: u8) -> Bytes {
        if self.is_empty() {
            return Bytes::new();
        }
        let estimate = 128 + 10 * self.terms.len() + 40 * self.seqs.len();
        let mut out = Vec::with_capacity(estimate + self.blobs.len() + self.texts.bytes());
        let dead_terms = self.dead_terms.take().filter(|_| !self.kills.is_empty()).map(|it| (it, self.kills.clone()));
        out.push(version | if dead_terms.is_some() { WITH_DEAD_TERMS } else { 0 });
        self.kills.sort_unstable();
        put_seqs(&mut out, &self.seqs);
        put_seqs(&mut out, &self.kills);
        dead_terms.inspect(|(dead_terms, kills)| dead_terms.put(kills, &mut out));
        match version {
            FEED => self.terms.put_striped(&mut out, self.seqs.len()),
            _ => self.terms.put_sorted(&mut out),
        }
        put_varint(&mut out, self.columns.len() as u64);
        self.columns.iter().for_each(|column| column.put(&mut out, self.seqs.len()));
        put_varint(&mut out, self.blob_lengths.len() as u64);
        self.blob_lengths.iter().for_each(|&length| put_varint(&mut out, length as u64));
        out.extend_from_slice(&self.blobs);
        if version >= WITH_TEXTS {
            self.texts.put(&mut out);
            attachments::put(&self.attachments, &mut out);
        }
        out.into()
    }

    #[inline(always)]
    fn column(&mut self, key: ColumnKey) -> &mut ColumnWriter {
        let guess = Some(self.next_column).filter(|&next| self.columns.get(next).is_some_and(|it| it.key == key));
        let place = guess.unwrap_or_else(|| self.place_of(key));
        self.next_column = place + 1;
        &mut self.columns[place]
    }

    /// The column is added if it is new. One that the first rows lack is likely to be rare.
    fn place_of(&mut self, key: ColumnKey) -> usize {
        self.places.find_or_note(self.columns.iter().map(|column| column.key), key).unwrap_or_else(|| {
            let is_usual = self.seqs.len() <= USUAL_COLUMNS && self.columns.len() < USUAL_COLUMNS;
            self.columns.push(ColumnWriter::new(key, if is_usual { self.seqs.capacity() } else { 0 }));
            self.columns.len() - 1
        })
    }

    #[inline]
    fn current(&self) -> RowId {
        self.seqs.len().checked_sub(1).expect("a row has been started") as RowId
    }
}

fn put_seqs(out: &mut Vec<u8>, seqs: &[Seq]) {
    put_varint(out, seqs.len() as u64);
    let mut last = 0;
    varints::put_all(out, seqs.iter().map(|&seq| seq - std::mem::replace(&mut last, seq)));
}

/// Tells of each term in some changes how many rows they give it, and whether the newest row that had it is gone after them.
/// That is right only for a term which one living row has at most.
pub fn trace_terms(bytes: &Bytes, mut tell: impl FnMut(&[u8], usize, bool)) -> io::Result<()> {
    if is_wide_row(bytes) {
        return Ok(());
    }
    let Changes { seqs, kills, terms, .. } = Changes::decode(bytes)?;
    let mut by_term = BTreeMap::<&[u8], (usize, i64, Option<RowId>)>::new();
    for term in 0..terms.len() {
        let postings = terms.postings(term..term + 1);
        let (rows, net, last) = by_term.entry(terms.key(term).bytes).or_default();
        (*rows, *net) = (*rows + postings.len(), net.wrapping_add(terms.nets[term]));
        *last = postings.last().map(|it| it.row).or(*last);
    }
    for (term, (rows, net, last)) in by_term {
        tell(term, rows, last.map_or(net < 0, |last| kills.binary_search(&seqs[last as usize]).is_ok()));
    }
    Ok(())
}

/// The places of those of some ascending seqs that are within a range.
pub fn places_within(seqs: &[Seq], range: &Range<Seq>) -> Range<usize> {
    seqs.partition_point(|&seq| seq < range.start)..seqs.partition_point(|&seq| seq < range.end)
}

pub fn is_wide_row(bytes: &[u8]) -> bool {
    bytes.first() == Some(&WIDE_ROW)
}

/// Changes that have been decoded and checked, so that applying them cannot fail. Rows are named by their place.
#[derive(Default)]
pub struct Changes<'a> {
    pub seqs: Vec<Seq>,
    pub kills: Vec<Seq>,
    pub dead_terms: Option<DeadTerms<'a>>,
    pub terms: TermChanges,
    pub columns: Vec<ColumnChange<'a>>,
    /// By row. Those past the end are empty.
    pub blobs: Vec<Bytes>,
    pub texts: TextChanges<'a>,
    pub attachments: Vec<FieldAttachments>,
    /// Each with the place of its row. Those ascend.
    pub wide_rows: Vec<(usize, Arc<WideRow>)>,
}

pub struct ColumnChange<'a> {
    pub key: ColumnKey,
    pub keywords: Vec<&'a [u8]>,
    pub values: Vec<i64>,
    /// The row of each value, unless each row has just one.
    pub rows: Option<Vec<RowId>>,
}

impl<'a> Changes<'a> {
    pub fn decode(bytes: &'a Bytes) -> io::Result<Changes<'a>> {
        Changes::decode_as(&[VERSION, WITH_TEXTS, FEED], bytes)
    }

    /// Copies the blobs, so that they do not keep all of the record that they came in.
    pub fn with_own_blobs(mut self) -> Changes<'a> {
        let mut copy = Bytes::from(self.blobs.concat());
        self.blobs.iter_mut().for_each(|blob| *blob = copy.split_to(blob.len()));
        self
    }

    pub fn decode_wide_row(bytes: &'a Bytes) -> io::Result<Changes<'a>> {
        let changes = Changes::decode_as(&[WIDE_ROW], bytes)?;
        let is_sound = changes.seqs.len() == 1 && changes.kills.is_empty() && changes.terms.len() == 0;
        is_sound.then_some(changes).ok_or_else(|| damaged("a wide row has more than one row's values".to_owned()))
    }

    /// `None` unless it belongs to one of the rows, and to a later one than the last wide row did.
    pub fn add_wide_row(&mut self, row: Arc<WideRow>) -> Option<()> {
        let place = self.seqs.binary_search(&row.seq).ok()?;
        self.wide_rows.last().is_none_or(|&(last, _)| last < place).then(|| self.wide_rows.push((place, row)))
    }

    /// The first wide row at this place or after it.
    pub fn wide_row_from(&self, first: usize) -> Option<&(usize, Arc<WideRow>)> {
        self.wide_rows.iter().find(|&&(place, _)| place >= first)
    }

    /// Each of its kills within some seqs, with the tags of its terms, if those are named.
    pub fn terms_of_kills(&self, seqs: Range<Seq>) -> impl Iterator<Item = (Seq, impl Iterator<Item = TermTag>)> {
        places_within(&self.kills, &seqs).map_while(|kill| Some((self.kills[kill], self.dead_terms.as_ref()?.of(kill))))
    }

    fn decode_as(versions: &[u8], bytes: &'a Bytes) -> io::Result<Changes<'a>> {
        let mut reader = Reader(bytes);
        let mut changes = Changes::default();
        match reader.byte() {
            None => Ok(changes),
            Some(found) if versions.contains(&(found & !WITH_DEAD_TERMS)) => match changes.read(&mut reader, bytes) {
                Some(()) if reader.0.is_empty() => Ok(changes),
                _ => Err(damaged(format!("changes are malformed near byte {}", bytes.len() - reader.0.len()))),
            },
            Some(other) => {
                let cause = format!("changes have format version {other}; this build reads up to version {FEED}");
                Err(io::Error::new(io::ErrorKind::Unsupported, cause))
            }
        }
    }

    fn read(&mut self, reader: &mut Reader<'a>, whole: &Bytes) -> Option<()> {
        self.seqs = read_seqs(reader).filter(|seqs| seqs.is_sorted_by(|a, b| a < b) && !seqs.contains(&Seq::MAX))?;
        self.kills = read_seqs(reader)?;
        if whole[0] & WITH_DEAD_TERMS != 0 {
            self.dead_terms = Some(DeadTerms::read(reader, self.kills.len())?);
        }
        let rows = u32::try_from(self.seqs.len()).ok()?;
        let version = whole[0] & !WITH_DEAD_TERMS;
        let read_terms = if version == FEED { TermChanges::read_striped } else { TermChanges::read_sorted };
        self.terms = read_terms(reader, rows)?;
        let mut places = ColumnPlaces::default();
        for _ in 0..reader.count()? {
            let column = read_column(reader, rows)?;
            let earlier = places.find_or_note(self.columns.iter().map(|other| other.key), column.key);
            earlier.is_none().then(|| self.columns.push(column))?;
        }
        let blobs = reader.count().filter(|&blobs| blobs <= self.seqs.len())?;
        for length in (0..blobs).map(|_| reader.count()).collect::<Option<Vec<_>>>()? {
            self.blobs.push(whole.slice_ref(reader.bytes(length)?));
        }
        if version >= WITH_TEXTS {
            self.texts = TextChanges::read(reader, self.seqs.len())?;
            self.attachments = attachments::read(reader, rows)?;
        }
        Some(())
    }
}

fn read_seqs(reader: &mut Reader<'_>) -> Option<Vec<Seq>> {
    let mut seqs = vec![0; reader.count()?];
    let mut last: Seq = 0;
    for seq in &mut seqs {
        last = last.checked_add(reader.varint()?)?;
        *seq = last;
    }
    Some(seqs)
}

/// The row of each value, from how many each row has.
fn read_owners(reader: &mut Reader<'_>, rows: u32) -> Option<Vec<RowId>> {
    // Mostly each has one or none, which cannot be predicted. So it is written, and then kept or not.
    if let Some(counts) = reader.0.get(..rows as usize).filter(|it| it.iter().fold(0, |all, count| all | count) <= 1) {
        let (mut owners, mut len) = (vec![0; counts.len()], 0);
        for (row, &count) in (0..).zip(reader.bytes(counts.len())?) {
            owners[len] = row;
            len += usize::from(count);
        }
        owners.truncate(len);
        return Some(owners);
    }
    let mut owners = Vec::new();
    for row in 0..rows {
        let total = owners.len() + reader.count()?;
        (total <= reader.0.len()).then(|| owners.resize(total, row))?;
    }
    Some(owners)
}

fn read_column<'a>(reader: &mut Reader<'a>, rows: u32) -> Option<ColumnChange<'a>> {
    let header = reader.varint()?;
    let id = ColumnId(u16::try_from(header >> 4).ok()?);
    let kinds = [ColumnKey::Numbers(id), ColumnKey::Keywords(id), ColumnKey::Expiry, ColumnKey::Signatures(id)];
    let key = kinds[header as usize & 3];
    let has_keywords = key == ColumnKey::Keywords(id);
    let mut keywords = Vec::new();
    for _ in 0..if has_keywords { reader.count()? } else { 0 } {
        let length = reader.count()?;
        keywords.push(reader.bytes(length)?);
    }
    let mut owners = None;
    let flags = header & (ONE_FOR_EACH_ROW | CONSTANT);
    if flags == SPARSE {
        let listed = read_seqs(reader).filter(|listed| listed.last().is_none_or(|&last| last < rows.into()))?;
        owners = Some(listed.into_iter().map(|row| row as RowId).collect());
    } else if flags == 0 {
        owners = Some(read_owners(reader, rows)?);
    }
    let (min, mut distances) = (reader.signed()?, vec![0; owners.as_ref().map_or(rows as usize, Vec::len)]);
    if flags != ONE_FOR_EACH_ROW | CONSTANT {
        varints::read_all(reader, &mut distances)?;
        min.checked_add_unsigned(distances.iter().copied().fold(0, u64::max))?;
    }
    let values = Vec::from_iter(distances.into_iter().map(|distance| min.wrapping_add_unsigned(distance)));
    let is_sound = !has_keywords || values.iter().all(|value| (0..keywords.len() as i64).contains(value));
    is_sound.then_some(ColumnChange { key, keywords, values, rows: owners })
}
