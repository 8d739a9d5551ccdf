//! Writes the payloads that [`payload`](super::payload) describes, and chooses what each list's has.

use super::codes::Coder;
use super::file::Format;
use super::list_encoder::Stretch;
use super::payload::{Contents, SIGNATURE_PLANES, mark_planes, transposed};
use super::rows::{Cells, Field, Layout, Rows};
use super::{SourceColumn, Style};
use crate::column::ColumnKey;
use crate::tuning::covering::{MIN_LONG_POSTINGS, MIN_ROWS_PER_FACET_VALUE};
use crate::{BLOCK, SUPERBLOCK};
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
    /// The keyword columns that are copied, each with whether it has few values.
    facets: Vec<(ColumnId, bool)>,
    /// For each of the segment's columns.
    columns: Vec<Copied>,
    /// The places of the two that [share their codes](super::packing::SharedCodes), and the bits of the first.
    shared_codes: Option<([usize; 2], u32)>,
    marks: Vec<u64>,
    /// Each word of the records of a block.
    words: Vec<[u64; BLOCK]>,
    /// Those of many short lists, record by record, and how many of the words have been packed.
    prepared: Vec<u64>,
    taken: usize,
    records: Vec<u8>,
}

/// What payloads have of a column.
struct Copied {
    coder: Option<Coder>,
    codes: Vec<u8>,
    /// Where the records of a short list have it, and those of a long one.
    whole: Option<Field>,
    remainder: Option<Field>,
    has_planes: bool,
}

/// What is known of a list by the time that its payload is chosen.
#[derive(Clone, Copy)]
pub struct Outlook<'t> {
    pub term: &'t [u8],
    /// Whether most of its postings have their companions.
    pub is_mostly_known: bool,
    /// Those of its first superblock.
    pub postings: usize,
    /// Theirs, but those past the end are full.
    pub signatures: &'t [u64],
    pub attachment_bytes: u16,
}

impl<'a> PayloadWriter<'a> {
    pub fn new(rows: &'a Rows, style: Style, dir: &Dir) -> PayloadWriter<'a> {
        const { assert!(MIN_LONG_POSTINGS <= SUPERBLOCK * BLOCK, "the first superblock tells whether a list is long") };
        let copied = |Cells { layout, .. }: Cells<'a>| {
            let [whole, remainder] = [false, true].map(|is_long| {
                let mut fields = rows.covered.record(is_long).fields.iter();
                fields.find(|(key, field)| *key == layout.key && field.width > 0).map(|&(_, field)| field)
            });
            let coder = layout.encoding.as_ref().map(|encoding| Coder::new(layout, encoding));
            let has_planes = layout.key == ColumnKey::Numbers(ColumnId::MARKS) && mark_planes(rows) > 0;
            Copied { coder, codes: Vec::new(), whole, remainder, has_planes }
        };
        let columns = Vec::from_iter(rows.columns().map(copied));
        let facets = rows.columns().zip(&columns).filter_map(|(cells, copied)| match cells.layout.key {
            ColumnKey::Keywords(id) if copied.coder.is_some() || copied.whole.is_some() => {
                Some((id, cells.distinct() * MIN_ROWS_PER_FACET_VALUE <= rows.len() as usize))
            }
            _ => None,
        });
        let record_bits = rows.covered.short.bits.max(rows.covered.long.bits);
        let place_of = |key| rows.columns().position(|cells| cells.layout.key == key).expect("it has that column");
        let shared_codes = rows.packing.and_then(|packing| packing.shared_codes);
        PayloadWriter {
            rows,
            shared_codes: shared_codes.map(|shared| ([shared.low, shared.high].map(place_of), shared.low_bits)),
            min_long_postings: dir.limit(MIN_LONG_POSTINGS),
            min_long_covering_postings: style.min_long_covering_postings(dir),
            facets: facets.collect(),
            columns,
            marks: Vec::new(),
            words: vec![[0; BLOCK]; record_bits.div_ceil(64)],
            prepared: Vec::new(),
            taken: 0,
            records: Vec::new(),
        }
    }

    #[inline]
    pub fn choose(
        &self,
        Outlook { term, is_mostly_known, postings: len, signatures, attachment_bytes }: Outlook,
    ) -> Contents {
        if attachment_bytes > 0 {
            // It is scanned for those, with filters.
            let is_long = len >= self.min_long_covering_postings.min(SUPERBLOCK * BLOCK);
            return Contents { has_signatures: false, is_long, has_values: true, attachment_bytes };
        }
        let useful = signatures.iter().filter(|&&signature| signature != Signature::FULL.0).count();
        let is_rare = len < self.min_long_postings.min(self.rows.len() as usize / MAX_ROWS_PER_SIGNATURE);
        let has_signatures = !is_rare && 2 * useful >= len;
        let has_values = self.rows.format >= Format::V4
            && (is_mostly_known || !has_signatures && self.drives_often(term, len >= self.min_long_covering_postings));
        let is_long = match has_values {
            true => len >= self.min_long_covering_postings,
            false => len >= self.min_long_postings && (has_signatures || self.drives_often(term, true)),
        };
        Contents { has_signatures, is_long, has_values, attachment_bytes }
    }

    /// A listing has one category, and is once among all documents. It has dozens of tags, whose lists do without.
    #[inline]
    fn drives_often(&self, term: &[u8], is_long: bool) -> bool {
        let Some(field) = Term::field_of(term) else { return is_long };
        self.facets.iter().any(|&(column, has_few_values)| column == field.column() && (is_long || has_few_values))
    }

    /// The places of the columns that a payload has anything of, among the segment's.
    pub fn columns_of(&self, Contents { is_long, has_values, .. }: Contents) -> impl Iterator<Item = usize> {
        let is_copied = move |Copied { coder, whole, remainder, has_planes, .. }: &Copied| match is_long {
            true => coder.is_some() || *has_planes || has_values && remainder.is_some(),
            false => has_values && whole.is_some(),
        };
        self.columns.iter().enumerate().filter(move |(_, copied)| is_copied(copied)).map(|(place, _)| place)
    }

    /// Takes the fields that a block's rows have in the column at a place.
    #[inline]
    pub fn add(
        &mut self,
        Contents { is_long, has_values, .. }: Contents,
        place: usize,
        layout: &Layout,
        fields: &[u64],
    ) {
        let Copied { coder, codes, whole, remainder, has_planes } = &mut self.columns[place];
        if is_long && *has_planes {
            self.marks.extend(fields.iter().map(|&field| layout.value(field).unwrap_or(0) as u64));
        }
        let coder = coder.as_ref().filter(|_| is_long);
        let first_code = codes.len();
        coder.inspect(|coder| coder.put(layout, fields, codes));
        let Some(recorded) = if is_long { *remainder } else { *whole }.filter(|_| has_values) else { return };
        match coder {
            Some(coder) => {
                let remainder = |(&field, &code): (&u64, &u8)| field - coder.lowest_field(code);
                set_all(&mut self.words, recorded, fields.iter().zip(&codes[first_code..]).map(remainder));
            }
            None => set_all(&mut self.words, recorded, fields.iter().map(|&field| recorded.mask.min(field))),
        }
    }

    /// Packs the records of a block of so many postings, whose columns have all been added.
    #[inline]
    pub fn end_block(&mut self, contents: Contents, postings: usize) {
        let record_bits = if contents.has_values { self.rows.covered.record(contents.is_long).bits } else { 0 };
        let words = &mut self.words;
        pack(&mut self.records, record_bits, postings, |place, word| std::mem::take(&mut words[word][place % BLOCK]));
    }

    /// Whether a list has nothing of the columns but a record for each posting. Those are [prepared](Self::prepare).
    #[inline]
    pub fn has_short_records(&self, contents: Contents) -> bool {
        contents.has_values && !contents.is_long && self.rows.covered.short.bits > 0
    }

    /// Makes room for the records of so many postings of such lists.
    pub fn prepare(&mut self, postings: usize) {
        self.prepared.resize(postings * self.rows.covered.short.bits.div_ceil(64), 0);
        self.taken = 0;
    }

    /// Keeps the records of a block of them, whose columns have all been added, at these places.
    pub fn keep_block(&mut self, places: impl Iterator<Item = u32> + Clone) {
        let width = self.rows.covered.short.bits.div_ceil(64);
        for (word, words) in self.words[..width].iter_mut().enumerate() {
            for (place, bits) in places.clone().zip(words) {
                self.prepared[place as usize * width + word] = std::mem::take(bits);
            }
        }
    }

    /// Packs the next so many of those.
    #[inline]
    pub fn take_prepared(&mut self, postings: usize) {
        let record_bits = self.rows.covered.short.bits;
        let (width, words) = (record_bits.div_ceil(64), &self.prepared[self.taken..]);
        pack(&mut self.records, record_bits, postings, |place, word| words[place * width + word]);
        self.taken += postings * width;
    }

    /// Appends the payload of a superblock.
    #[inline]
    pub fn end_superblock(&mut self, contents: Contents, stretch: Stretch<'_>, out: &mut Vec<u8>) {
        let (postings, Stretch { signatures, attachments, .. }) = (stretch.offsets.len(), stretch);
        let signatures = signatures.iter().copied().chain(std::iter::repeat(Signature::FULL.0));
        let signatures = signatures.take(if contents.has_signatures { postings } else { 0 });
        if contents.is_long {
            let padded = postings.next_multiple_of(BLOCK);
            if contents.has_signatures {
                let signatures = Vec::from_iter(signatures.chain(std::iter::repeat_n(0, padded - postings)));
                put_planes(&signatures, SIGNATURE_PLANES, out);
            }
            self.marks.resize(padded, 0);
            put_planes(&self.marks, mark_planes(self.rows), out);
            self.marks.clear();
            if let Some(([low, high], low_bits)) = self.shared_codes {
                let [low, high] = self.columns.get_disjoint_mut([low, high]).expect("they are two columns");
                for (both, high) in low.codes.as_chunks_mut().0.iter_mut().zip(high.codes.drain(..)) {
                    *both = (u16::from_le_bytes(*both) | u16::from(high) << low_bits).to_le_bytes();
                }
            }
            for Copied { codes, .. } in &mut self.columns {
                codes.resize(codes.len() / postings * padded, 0);
                out.append(codes);
            }
            out.extend_from_slice(attachments);
            out.resize(out.len() + (padded - postings) * usize::from(contents.attachment_bytes), 0);
        } else {
            signatures.for_each(|signature| out.extend(signature.to_le_bytes()));
            out.extend_from_slice(attachments);
        }
        out.append(&mut self.records);
    }
}

/// Appends records of so many bits, given each word of each.
#[inline(always)]
fn pack(records: &mut Vec<u8>, record_bits: usize, postings: usize, mut word_of: impl FnMut(usize, usize) -> u64) {
    if record_bits == 0 {
        return;
    }
    let (start, bytes) = (records.len(), (postings * record_bits).div_ceil(8));
    records.resize(start + bytes + size_of::<u128>(), 0);
    let out = &mut records[start..];
    let (mut bit, mut pending) = (0, 0);
    for place in 0..postings {
        for word in 0..record_bits.div_ceil(64) {
            let both = u128::from(word_of(place, word)) << (bit % 8) | pending;
            out[bit / 8..][..size_of::<u128>()].copy_from_slice(&both.to_le_bytes());
            let end = bit + (record_bits - 64 * word).min(64);
            pending = both >> (8 * (end / 8 - bit / 8));
            bit = end;
        }
    }
    records.truncate(start + bytes);
}

/// Sets a field in each of a block's records.
#[inline(always)]
fn set_all(words: &mut [[u64; BLOCK]], field: Field, values: impl Iterator<Item = u64>) {
    let shift = field.first_bit() % 64;
    match &mut words[field.first_bit() / 64..] {
        [low, high, ..] if shift > field.mask.leading_zeros() as usize => {
            for ((low, high), value) in low.iter_mut().zip(high).zip(values) {
                *low |= value << shift;
                *high |= value >> (64 - shift);
            }
        }
        words => words[0].iter_mut().zip(values).for_each(|(word, value)| *word |= value << shift),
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
