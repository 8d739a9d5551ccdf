//! Writes the payloads that [`payload`](super::payload) describes, and chooses what each list's has.

use super::SourceColumn;
use super::block_rows::BlockRows;
use super::codes::Coder;
use super::file::Format;
use super::payload::{Contents, SIGNATURE_PLANES, mark_planes, transposed};
use super::rows::{Cells, Field, Rows};
use super::rows_writer::Records;
use crate::column::ColumnKey;
use crate::tuning::covering::{MIN_LONG_COVERING_POSTINGS, MIN_LONG_POSTINGS, MIN_ROWS_PER_FACET_VALUE};
use crate::{BLOCK, RowId, SUPERBLOCK};
use epochal_model::{ColumnId, Signature, Term};
use epochal_platform::Dir;

/// A term that is in fewer than one of so many rows has so few postings, even in a table of hundreds of millions, that a
/// search can afford to send them all. It gets no signatures, and if it has one posting, that stays in the dictionary.
const MAX_ROWS_PER_SIGNATURE: usize = 1 << 18;

/// Encodes payloads, one after another. It holds one superblock at a time, since a payload may be hundreds of megabytes.
pub struct PayloadWriter<'a> {
    rows: &'a Rows,
    min_long_postings: usize,
    min_long_covering_postings: usize,
    /// Settled by the list's first superblock, at the latest.
    contents: Option<Contents>,
    signatures: Vec<u64>,
    postings: Vec<RowId>,
    /// How many of those have had their rows copied.
    copied: usize,
    /// The list's writer reads each block's rows through this too, so that they are fetched once.
    pub block_rows: BlockRows<'a>,
    columns: Vec<Copied<'a>>,
    marks: Vec<u64>,
    records: Vec<u8>,
}

/// A column that is coded, covered or both.
struct Copied<'a> {
    cells: Cells<'a>,
    coder: Option<Coder>,
    codes: Vec<u8>,
    /// Where the records of a short list have it, and those of a long one.
    whole: Option<Field>,
    remainder: Option<Field>,
}

/// What is known of a list by the time that its payload is chosen.
#[derive(Clone, Copy)]
pub struct Outlook<'t> {
    pub term: &'t [u8],
    /// Whether most of its postings have their companions.
    pub is_mostly_known: bool,
}

impl<'a> PayloadWriter<'a> {
    pub fn new(rows: &'a Rows, dir: &Dir) -> PayloadWriter<'a> {
        const { assert!(MIN_LONG_POSTINGS <= SUPERBLOCK * BLOCK, "the first superblock tells whether a list is long") };
        let copied = |cells: Cells<'a>| {
            let [whole, remainder] = [false, true].map(|is_long| {
                let mut fields = rows.covered.record(is_long).fields.iter();
                fields.find(|(key, field)| *key == cells.layout.key && field.width > 0).map(|&(_, field)| field)
            });
            let coder = cells.layout.encoding.as_ref().map(|encoding| Coder::new(cells.layout, encoding));
            (coder.is_some() || whole.is_some()).then(|| Copied { cells, coder, codes: Vec::new(), whole, remainder })
        };
        PayloadWriter {
            rows,
            min_long_postings: dir.limit(MIN_LONG_POSTINGS),
            min_long_covering_postings: dir.limit(MIN_LONG_COVERING_POSTINGS),
            contents: None,
            signatures: Vec::new(),
            postings: Vec::new(),
            copied: 0,
            block_rows: BlockRows::new(rows),
            columns: rows.columns().filter_map(copied).collect(),
            marks: Vec::new(),
            records: Vec::new(),
        }
    }

    /// Takes a block's postings, and appends a superblock to `out` if they complete one.
    #[inline]
    pub fn add(&mut self, list: Outlook, rows: &[RowId], signatures: &[u64], out: &mut Vec<u8>) {
        if self.contents == Some(Contents::default()) {
            return;
        }
        self.postings.extend_from_slice(rows);
        self.signatures.extend_from_slice(signatures);
        if self.postings.len() == SUPERBLOCK * BLOCK {
            self.write(list, out);
        } else if self.contents.is_some()
            || list.is_mostly_known && self.postings.len() >= self.min_long_covering_postings
        {
            self.copy_rows(list);
        }
    }

    /// Whether the list is known by now to have a long payload.
    pub fn is_long(&self) -> bool {
        self.contents.is_some_and(|contents| contents.is_long)
    }

    /// Appends what is left of the payload, and starts the next.
    #[inline]
    pub fn finish(&mut self, list: Outlook, out: &mut Vec<u8>) -> Contents {
        if !self.postings.is_empty() {
            self.write(list, out);
        }
        self.contents.take().unwrap_or_default()
    }

    fn choose(&self, Outlook { term, is_mostly_known }: Outlook) -> Contents {
        let len = self.postings.len();
        let useful = self.signatures.iter().filter(|&&signature| signature != Signature::FULL.0).count();
        let is_rare = len < self.min_long_postings.min(self.rows.len() as usize / MAX_ROWS_PER_SIGNATURE);
        let has_signatures = !is_rare && 2 * useful >= len;
        let has_values = self.rows.format >= Format::V4
            && (is_mostly_known || !has_signatures && self.drives_often(term, len >= self.min_long_covering_postings));
        let is_long = match has_values {
            true => len >= self.min_long_covering_postings,
            false => len >= self.min_long_postings && (has_signatures || self.drives_often(term, true)),
        };
        Contents { has_signatures, is_long, has_values }
    }

    /// A listing has one category, and is once among all documents. It has dozens of tags, whose lists do without.
    fn drives_often(&self, term: &[u8], is_long: bool) -> bool {
        let Some(field) = Term::field_of(term) else { return is_long };
        let mut columns = self.columns.iter().map(|column| column.cells);
        let facet = columns.find(|cells| cells.layout.key == ColumnKey::Keywords(field.column()));
        facet.is_some_and(|it| is_long || it.distinct() * MIN_ROWS_PER_FACET_VALUE <= self.rows.len() as usize)
    }

    fn write(&mut self, list: Outlook, out: &mut Vec<u8>) {
        let contents = self.copy_rows(list);
        let padded = self.postings.len().next_multiple_of(BLOCK);
        if contents.is_long {
            self.signatures.resize(padded, 0);
            put_planes(&self.signatures, if contents.has_signatures { SIGNATURE_PLANES } else { 0 }, out);
            self.marks.resize(padded, 0);
            put_planes(&self.marks, mark_planes(self.rows), out);
            for Copied { codes, .. } in &mut self.columns {
                codes.resize(codes.len() / self.postings.len() * padded, 0);
                out.append(codes);
            }
        } else if contents.has_signatures {
            out.extend(self.signatures.iter().flat_map(|it| it.to_le_bytes()));
        }
        out.append(&mut self.records);
        self.postings.clear();
        self.copied = 0;
        self.signatures.clear();
        self.marks.clear();
    }

    /// Settles the contents, and makes the marks, codes and records of the postings that lack them.
    fn copy_rows(&mut self, list: Outlook) -> Contents {
        let contents = *self.contents.insert(self.contents.unwrap_or_else(|| self.choose(list)));
        let Contents { is_long, has_values, .. } = contents;
        if !is_long && !has_values {
            return contents;
        }
        let has_marks = is_long && mark_planes(self.rows) > 0;
        let mark_cells = has_marks.then(|| self.rows.column(ColumnKey::Numbers(ColumnId::MARKS))).flatten();
        let record_bits = if has_values { self.rows.covered.record(is_long).bits } else { 0 };
        for rows in self.postings[std::mem::replace(&mut self.copied, self.postings.len())..].chunks(BLOCK) {
            self.block_rows.seek(rows);
            if let Some(cells) = mark_cells {
                let fields = self.block_rows.fields(&cells);
                self.marks.extend(fields.iter().map(|&field| cells.layout.value(field).unwrap_or(0) as u64));
            }
            let mut records = Records::append(&mut self.records, rows.len(), record_bits);
            for Copied { cells, coder, codes, whole, remainder } in &mut self.columns {
                let coder = coder.as_ref().filter(|_| is_long);
                let recorded = if is_long { *remainder } else { *whole }.filter(|_| has_values);
                if coder.is_none() && recorded.is_none() {
                    continue;
                }
                let fields = self.block_rows.fields(cells);
                let first_code = codes.len();
                coder.inspect(|coder| coder.put(cells.layout, fields, codes));
                let Some(recorded) = recorded else { continue };
                let codes = &codes[first_code..];
                match coder {
                    Some(coder) => records.set_all(recorded, |place| fields[place] - coder.lowest_field(codes[place])),
                    None => records.set_all(recorded, |place| recorded.mask.min(fields[place])),
                }
            }
        }
        contents
    }
}

/// Appends the planes of the lowest so many bits of whole blocks of words.
fn put_planes(words: &[u64], planes: usize, out: &mut Vec<u8>) {
    if planes == 0 {
        return;
    }
    let halves: Vec<[u64; 64]> = words.as_chunks().0.iter().map(|&half| transposed(half)).collect();
    for plane in 0..planes {
        out.extend(halves.iter().flat_map(|half| half[plane].to_le_bytes()));
    }
}
