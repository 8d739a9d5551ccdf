//! One index's changes in one epoch, as they are sent and logged.
//!
//! Terms are most of the bytes, so each is written once, in order, with the net change to its count. An edit that
//! keeps a term pays for it once, and a memtable looks it up once. Numbers are varints unless noted.
//!
//! ```text
//! changes  = version:u8 seqs(rows) seqs(kills) count:u32 term* count column* blobs texts?  or nothing at all
//! seqs     = count (distance from the previous)*
//! term     = front-coded-bytes shape posting*                  see `codec`; a posting names a row by its place
//! posting  = (distance from the previous << 1 | has frequency) frequency?
//! column   = (id << 4 | constant << 3 | one for each row << 2 | kind)
//!            (count (length bytes)*)?                          the keywords, if it is of that kind
//!            (how many values the row has)*?                   if it has neither flag
//!            seqs(the row of each value)?                      if it is sparse, which is the first flag alone
//!            signed-minimum (distance from the minimum)*?      unless it is constant
//! blobs    = count length* bytes
//! texts    = count length* bytes                                see `companions`; only in [`WITH_TEXTS`]
//! ```
//!
//! A *wide row* has so many values that a node could not hold a copy for each of its groups. Its changes give it only what
//! differs between the groups. The rest follows them, and is the same bytes for all: changes with that one row and no terms,
//! which have [`WIDE_ROW`] in place of the version.

mod mentions;
mod terms;
mod texts;

pub use terms::{Posting, TermChanges};
pub use texts::TextChanges;

use crate::RowId;
use crate::codec::{Reader, damaged, put_signed, put_varint};
use crate::column::{Column, ColumnKey};
use crate::companions::Text;
use crate::interner::Key;
use crate::memtable::WideRow;
use bytes::Bytes;
use epochal_model::{ColumnId, FieldId, LogTime, Seq, Signature};
use mentions::{Mention, Mentions};
use std::{io, sync::Arc};

const VERSION: u8 = 2;
/// Not written before cluster version 7.
const WIDE_ROW: u8 = 3;
/// Not written before cluster version 8.
const WITH_TEXTS: u8 = 4;
const ONE_FOR_EACH_ROW: u64 = 1 << 2;
const CONSTANT: u64 = 1 << 3;
/// Only a column with one value for each row can be constant, so the flag alone is free to mean this.
const SPARSE: u64 = CONSTANT;
/// Room that is never used costs nothing, and growing in small steps would copy cold memory.
const FIRST_BLOB_BYTES: usize = 96 << 10;

/// Builds one index's changes for one epoch.
#[derive(Default)]
pub struct ChangeWriter {
    seqs: Vec<Seq>,
    kills: Vec<Seq>,
    terms: Mentions,
    columns: Vec<Column>,
    /// The place after that of the column used last. Rows mostly use them in the same order.
    next_column: usize,
    blob_lengths: Vec<usize>,
    blobs: Vec<u8>,
    texts: TextChanges<'static>,
}

impl ChangeWriter {
    /// Starts a row, to which the next eight methods add. Seqs ascend.
    pub fn row(&mut self, seq: Seq) {
        assert!(self.seqs.last().is_none_or(|&last| last < seq), "seqs ascend");
        self.seqs.push(seq);
        self.next_column = 0;
    }

    /// Gives the row a term that it does not have yet, at least once, and adds 1 to the term's count.
    #[inline(always)]
    pub fn term(&mut self, term: &[u8], frequency: u32) {
        self.terms.push(term, Mention { row: self.current(), frequency: frequency.max(1), delta: 1 });
    }

    /// As [`term`](Self::term), but the row takes it over from one that is killed, so the count stays.
    #[inline(always)]
    pub fn inherited_term(&mut self, term: &[u8], frequency: u32) {
        self.terms.push(term, Mention { row: self.current(), frequency: frequency.max(1), delta: 0 });
    }

    /// Gives the row a number. Several in one column ascend.
    #[inline]
    pub fn number(&mut self, column: ColumnId, value: i64) {
        let row = self.current();
        self.column(ColumnKey::Numbers(column)).push(row, value);
    }

    /// Gives the row a keyword. Several in one column ascend. Tells whether it is new to the column in these changes.
    pub fn keyword(&mut self, column: ColumnId, value: &[u8]) -> bool {
        let row = self.current();
        let column = self.column(ColumnKey::Keywords(column));
        let known = column.keywords.len();
        let ordinal = column.keywords.intern(Key::new(value));
        column.push(row, ordinal.into());
        column.keywords.len() > known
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
    }

    /// Changes a term's count.
    #[inline(always)]
    pub fn count(&mut self, term: &[u8], delta: i64) {
        self.terms.push(term, Mention { row: 0, frequency: 0, delta });
    }

    /// Whether nothing has been recorded.
    pub fn is_empty(&self) -> bool {
        self.seqs.is_empty() && self.kills.is_empty() && self.terms.len() == 0
    }

    /// The changes, for [`Store::apply`](crate::Store::apply). No changes take no bytes.
    pub fn finish(self) -> Bytes {
        let version = if self.texts.bytes() > 0 { WITH_TEXTS } else { VERSION };
        self.finish_as(version)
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
        let estimate = 64 + 6 * self.terms.len() + 32 * self.seqs.len();
        let mut out = Vec::with_capacity(estimate + self.blobs.len() + self.texts.bytes());
        out.push(version);
        self.kills.sort_unstable();
        put_seqs(&mut out, &self.seqs);
        put_seqs(&mut out, &self.kills);
        self.terms.put(&mut out);
        put_varint(&mut out, self.columns.len() as u64);
        for column in &self.columns {
            put_column(&mut out, column, self.seqs.len() as u32);
        }
        put_varint(&mut out, self.blob_lengths.len() as u64);
        self.blob_lengths.iter().for_each(|&length| put_varint(&mut out, length as u64));
        out.extend_from_slice(&self.blobs);
        if version == WITH_TEXTS {
            self.texts.put(&mut out);
        }
        out.into()
    }

    #[inline]
    fn column(&mut self, key: ColumnKey) -> &mut Column {
        let guess = Some(self.next_column).filter(|&next| self.columns.get(next).is_some_and(|it| it.key == key));
        let place = guess.unwrap_or_else(|| Column::place(&mut self.columns, key));
        self.next_column = place + 1;
        &mut self.columns[place]
    }

    #[inline]
    fn current(&self) -> RowId {
        self.seqs.len().checked_sub(1).expect("a row has been started") as RowId
    }
}

fn put_seqs(out: &mut Vec<u8>, seqs: &[Seq]) {
    put_varint(out, seqs.len() as u64);
    let mut last = 0;
    for &seq in seqs {
        put_varint(out, seq - std::mem::replace(&mut last, seq));
    }
}

fn put_column(out: &mut Vec<u8>, column: &Column, rows: u32) {
    let bounds = column.bounds(rows);
    let regular = !bounds.missing && !column.is_multi_valued();
    let constant = regular && bounds.min == bounds.max;
    let (kind, id) = match column.key {
        ColumnKey::Numbers(id) => (0, id.0),
        ColumnKey::Keywords(id) => (1, id.0),
        ColumnKey::Expiry => (2, 0),
        ColumnKey::Signatures(id) => (3, id.0),
    };
    let flags = match column.owners() {
        Some(_) => SPARSE,
        None => (u64::from(constant) * CONSTANT) | (u64::from(regular) * ONE_FOR_EACH_ROW),
    };
    put_varint(out, u64::from(id) << 4 | flags | kind);
    if let ColumnKey::Keywords(_) = column.key {
        put_varint(out, column.keywords.len() as u64);
        for keyword in (0..column.keywords.len() as u32).map(|ordinal| column.keywords.text(ordinal)) {
            put_varint(out, keyword.len() as u64);
            out.extend_from_slice(keyword);
        }
    }
    if let Some(owners) = column.owners() {
        put_varint(out, owners.len() as u64);
        let mut last = 0;
        owners.for_each(|row| put_varint(out, (row - std::mem::replace(&mut last, row)).into()));
    } else if !regular {
        (0..rows).for_each(|row| put_varint(out, column.of(row).len() as u64));
    }
    put_signed(out, bounds.min);
    if !constant {
        column.values.iter().for_each(|value| put_varint(out, value.abs_diff(bounds.min)));
    }
}

/// Tells of each term in some changes how many rows they give it, and whether the newest row that had it is gone after them.
/// That is right only for a term which one living row has at most.
pub fn trace_terms(bytes: &Bytes, mut tell: impl FnMut(&[u8], usize, bool)) -> io::Result<()> {
    if is_wide_row(bytes) {
        return Ok(());
    }
    let Changes { seqs, kills, terms, .. } = Changes::decode(bytes)?;
    for term in 0..terms.len() {
        let postings = terms.postings(term..term + 1);
        let is_killed = |last: &Posting| kills.binary_search(&seqs[last.row as usize]).is_ok();
        tell(terms.key(term).bytes, postings.len(), postings.last().map_or(terms.nets[term] < 0, is_killed));
    }
    Ok(())
}

pub fn is_wide_row(bytes: &[u8]) -> bool {
    bytes.first() == Some(&WIDE_ROW)
}

/// Changes that have been decoded and checked, so that applying them cannot fail. Rows are named by their place.
#[derive(Default)]
pub struct Changes<'a> {
    pub seqs: Vec<Seq>,
    pub kills: Vec<Seq>,
    pub terms: TermChanges,
    pub columns: Vec<ColumnChange<'a>>,
    /// By row. Those past the end are empty.
    pub blobs: Vec<Bytes>,
    pub texts: TextChanges<'a>,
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
        Changes::decode_as(&[VERSION, WITH_TEXTS], bytes)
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

    fn decode_as(versions: &[u8], bytes: &'a Bytes) -> io::Result<Changes<'a>> {
        let mut reader = Reader(bytes);
        let mut changes = Changes::default();
        match reader.byte() {
            None => Ok(changes),
            Some(found) if versions.contains(&found) => match changes.read(&mut reader, bytes) {
                Some(()) if reader.0.is_empty() => Ok(changes),
                _ => Err(damaged(format!("changes are malformed near byte {}", bytes.len() - reader.0.len()))),
            },
            Some(other) => {
                let cause = format!("changes have format version {other}; this build reads up to version {WITH_TEXTS}");
                Err(io::Error::new(io::ErrorKind::Unsupported, cause))
            }
        }
    }

    fn read(&mut self, reader: &mut Reader<'a>, whole: &Bytes) -> Option<()> {
        self.seqs = read_seqs(reader).filter(|seqs| seqs.is_sorted_by(|a, b| a < b) && !seqs.contains(&Seq::MAX))?;
        self.kills = read_seqs(reader)?;
        let rows = u32::try_from(self.seqs.len()).ok()?;
        self.terms = TermChanges::read(reader, rows)?;
        for _ in 0..reader.count()? {
            let column = read_column(reader, rows)?;
            self.columns.iter().all(|other| other.key != column.key).then(|| self.columns.push(column))?;
        }
        let blobs = reader.count().filter(|&blobs| blobs <= self.seqs.len())?;
        for length in (0..blobs).map(|_| reader.count()).collect::<Option<Vec<_>>>()? {
            self.blobs.push(whole.slice_ref(reader.bytes(length)?));
        }
        if whole[0] == WITH_TEXTS {
            self.texts = TextChanges::read(reader, self.seqs.len())?;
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
        let owners = owners.insert(Vec::new());
        for row in 0..rows {
            let total = owners.len() + reader.count()?;
            (total <= reader.0.len()).then(|| owners.resize(total, row))?;
        }
    }
    let mut values = vec![reader.signed()?; owners.as_ref().map_or(rows as usize, Vec::len)];
    if flags != ONE_FOR_EACH_ROW | CONSTANT {
        for value in &mut values {
            *value = value.checked_add_unsigned(reader.varint()?)?;
        }
    }
    let is_sound = !has_keywords || values.iter().all(|value| (0..keywords.len() as i64).contains(value));
    is_sound.then_some(ColumnChange { key, keywords, values, rows: owners })
}
