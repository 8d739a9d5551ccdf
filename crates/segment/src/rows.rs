//! A segment's rows.
//!
//! ```text
//! body = blob* ranks (keyword* keyword-positions | list-values | strings)* record* outliers* vocabulary
//! ```
//!
//! A search reads several columns of rows that are far apart, so a row's columns lie side by side in a fixed-size
//! *record*, and cost one cache miss together. Each column has a [`Field`] in it, of as few bits as will do:
//!
//! - Usually it holds the value's distance from the column's minimum, over the greatest divisor of all such distances
//!   (dates are often whole seconds). If some rows have no value, they hold 0, and the others one more. The few highest may be
//!   kept apart, as [`outliers`](super::outliers).
//! - If some row has several values, it holds the place of the row's first in an array of plain distances. The next
//!   record tells where they end, so there is one record more than there are rows. Blobs are found in the same way.

mod cells;

pub use cells::{Batch, Cells};

use super::blobs::{self, Codebook};
use super::codes::Encoding;
use super::covered::Covered;
use super::field_copies::{FieldCopies, MIN_RECORD_BYTES};
use super::file::{self, Array, Format, Opened, Soundness};
use super::lines::Lines;
use super::outliers::Outliers;
use super::packing::Packing;
use super::rows_writer::RECORDS_AT_ONCE;
use super::stream::Stream;
use super::strings::Strings;
use super::weights::Sampler;
use super::{Allowance, Damage, SPAN, Style, ranks::Ranks};
use crate::RowId;
use crate::codec::{bisect, fixed_at, width_of};
use crate::column::{Bounds, ColumnKey};
use epochal_model::{ColumnId, Seq};
use epochal_platform::Dir;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::{io, sync::Arc};

/// Among so many, a column is found sooner by looking at each than by bisecting.
const FEW_COLUMNS: usize = 16;

#[derive(Serialize, Deserialize)]
pub struct Footer {
    pub seqs: Range<Seq>,
    pub rows: u32,
    pub ranks: Ranks,
    pub records_start: usize,
    /// Rounded up, if there is a [`Packing`].
    pub record_bytes: usize,
    /// Ascending by key.
    pub columns: Vec<Layout>,
    pub blob_field: Field,
    pub blobs_start: usize,
    /// Without one, blobs are stored as they are.
    pub codebook: Option<Arc<Codebook>>,
}

/// What format 4 adds to that.
#[derive(Default, Serialize, Deserialize)]
pub struct Covering {
    /// Those whose exact values are in the covering lists.
    pub columns: Vec<ColumnKey>,
    /// Where it is said what the numbers in their features stand for. From format 5 on, that is compressed by Zstandard.
    pub vocabulary: Range<usize>,
    /// A list of fewer postings has no bounds or extremes, unless its payload is long.
    pub min_bounded_postings: usize,
    pub packing: Option<Packing>,
}

/// Some of the bits of each record. They lie within eight bytes, so that one load gets them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Field {
    /// The bytes that have any of them.
    pub at: usize,
    pub width: usize,
    /// How many bits of the first byte come before them.
    pub shift: u32,
    pub mask: u64,
}

impl Field {
    /// Adds a field of some bits to a record that has so many so far.
    pub fn append(record_bits: &mut usize, bits: u32) -> Field {
        let Some(mask) = u64::MAX.checked_shr(u64::BITS - bits) else { return Field::default() };
        let bits = bits as usize;
        if *record_bits % 8 + bits > u64::BITS as usize {
            *record_bits = record_bits.next_multiple_of(8);
        }
        let at = *record_bits / 8;
        let shift = (*record_bits % 8) as u32;
        *record_bits += bits;
        Field { at, width: record_bits.div_ceil(8) - at, shift, mask }
    }

    #[inline(always)]
    pub fn first_bit(self) -> usize {
        8 * self.at + self.shift as usize
    }

    /// Its value, given that of its bytes.
    #[inline(always)]
    pub fn extract(self, bytes: u64) -> u64 {
        bytes >> self.shift & self.mask
    }
}

/// How a column is stored.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub key: ColumnKey,
    pub bounds: Bounds,
    pub field: Field,
    /// What the distances in the records are multiples of.
    pub divisor: u64,
    pub overflow: Overflow,
    /// Where each keyword starts, in order, and where the last one ends.
    pub keywords: Array,
    /// Whether long lists of postings have this column's bounds for each block.
    pub bounded: bool,
    /// Set if long payloads have its codes.
    pub encoding: Option<Encoding>,
}

/// What a column keeps outside the records.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Overflow {
    Nothing,
    /// All of its values.
    List(Array),
    Outliers(Outliers),
    /// A text's [positions](super::packed_positions), from format 5 on. The column then has no field, and seems to have no values.
    Positions(Strings),
}

impl Layout {
    #[inline(always)]
    pub fn list(&self) -> Option<&Array> {
        if let Overflow::List(list) = &self.overflow { Some(list) } else { None }
    }

    /// The value that a field stands for, in a column that has no `list`.
    #[inline(always)]
    pub fn value(&self, field: u64) -> Option<i64> {
        let quotient = field.checked_sub(self.bounds.missing.into())?;
        Some(self.bounds.min.wrapping_add_unsigned(quotient.wrapping_mul(self.divisor)))
    }

    /// The lowest field that stands for at least a value within the bounds.
    pub fn field_from(&self, value: i64) -> u64 {
        value.abs_diff(self.bounds.min).div_ceil(self.divisor) + u64::from(self.bounds.missing)
    }

    /// The bytes that the distance of a value from the minimum needs.
    pub fn value_width(&self) -> usize {
        width_of(self.bounds.max.abs_diff(self.bounds.min))
    }

    /// The bytes that a list takes for the bounds of one block.
    pub fn bounds_bytes(&self) -> usize {
        2 * self.value_width() + usize::from(self.bounds.missing)
    }
}

pub struct Rows {
    pub file: Lines,
    pub checksum: u64,
    pub format: Format,
    footer: Footer,
    pub covered: Covered,
    vocabulary: Range<usize>,
    pub min_bounded_postings: usize,
    pub packing: Option<Packing>,
    /// From one record to the next. If there are blobs, that is whole bytes.
    pub record_bits: usize,
    /// Those of the columns, apart from the layouts so that finding one touches a single line of the cache.
    keys: Box<[ColumnKey]>,
    /// The places of the columns that are `bounded`, and the bytes of all their bounds.
    bounded: Vec<usize>,
    pub bounds_bytes: usize,
    /// Likewise of those that have an `encoding`, and the bytes of all their codes.
    coded: Vec<usize>,
    pub code_bytes: usize,
    /// How many of the lowest bits hold all of its rows' marks.
    pub mark_bits: usize,
    /// Of the columns, in their order, if the records are wide.
    /// Of each column's field, and then of each one's highest bits.
    copies: Option<FieldCopies>,
}

impl Rows {
    pub fn open(dir: &Dir, name: &str, soundness: Soundness) -> io::Result<Rows> {
        let Opened { file, format, mut footer, supplement, checksum } =
            file::open::<Footer, Covering>(dir, name, soundness)?;
        footer.codebook = footer.codebook.map(Codebook::shared);
        let Covering { columns, vocabulary, min_bounded_postings, packing } = supplement.unwrap_or_default();
        let covered = Covered::new(footer.columns.iter().filter(|layout| columns.contains(&layout.key)));
        let bounded = (0..footer.columns.len()).filter(|&place| footer.columns[place].bounded).collect();
        let bounds_bytes = footer.columns.iter().filter(|layout| layout.bounded).map(Layout::bounds_bytes).sum();
        let coded = (0..footer.columns.len()).filter(|&place| footer.columns[place].encoding.is_some()).collect();
        let code_bytes = footer.columns.iter().flat_map(|layout| &layout.encoding).map(Encoding::width).sum::<usize>()
            - usize::from(packing.is_some_and(|packing| packing.shared_codes.is_some()));
        let marks =
            footer.columns.iter().find(|it| it.key == ColumnKey::Numbers(ColumnId::MARKS) && it.list().is_none());
        let mark_bits = marks.map_or(0, |marks| (i64::BITS - marks.bounds.max.leading_zeros()) as usize);
        let keys = footer.columns.iter().map(|layout| layout.key).collect();
        let are_wide = footer.record_bytes >= MIN_RECORD_BYTES;
        Ok(Rows {
            copies: are_wide.then(|| FieldCopies::new(2 * footer.columns.len(), footer.rows)),
            record_bits: packing.map_or(8 * footer.record_bytes, |packing| packing.record_bits),
            packing,
            file,
            checksum,
            format,
            footer,
            covered,
            vocabulary,
            min_bounded_postings,
            keys,
            bounded,
            bounds_bytes,
            coded,
            code_bytes,
            mark_bits,
        })
    }

    /// Lets searches [copy](super::field_copies) its columns.
    #[inline]
    pub fn allow_copies(&self, allowance: &Arc<Allowance>) {
        if let Some(copies) = &self.copies {
            copies.allowance.get_or_init(|| allowance.clone());
        }
    }

    /// That of the lists that go by it.
    pub fn style(&self) -> Style {
        if self.packing.is_some() { Style::Lean } else { Style::Full }
    }

    pub fn len(&self) -> u32 {
        self.footer.rows
    }

    #[inline]
    pub fn seqs(&self) -> Range<Seq> {
        self.footer.seqs.clone()
    }

    /// Whether offsets are too wide for postings, which then hold rows. Versions that are never edited come to lie ever
    /// further apart, and must still be merged.
    #[inline]
    pub fn is_vast(&self) -> bool {
        self.footer.seqs.end - self.footer.seqs.start > SPAN
    }

    pub fn seq(&self, row: RowId) -> Seq {
        self.footer.seqs.start + self.footer.ranks.offset(&self.file, row)
    }

    #[inline]
    pub fn seq_of_posting(&self, posting: u32) -> Seq {
        if self.is_vast() { self.seq(posting) } else { self.footer.seqs.start + Seq::from(posting) }
    }

    pub fn offsets(&self) -> impl Iterator<Item = u64> {
        self.footer.ranks.offsets(&self.file)
    }

    pub fn next_offset(&self, from: u64) -> Option<u64> {
        self.footer.ranks.next_offset(&self.file, from)
    }

    pub fn rank_words(&self) -> Option<impl Iterator<Item = u64>> {
        self.footer.ranks.words(&self.file)
    }

    pub(super) fn ranks(&self) -> Ranks {
        self.footer.ranks
    }

    /// The row of a seq, or else some other. There must be one.
    #[inline(always)]
    pub fn row_near(&self, seq: Seq) -> RowId {
        self.footer.ranks.rank(&self.file, self.offset_near(seq)).0
    }

    /// The same for seqs that may lie close together.
    #[inline(always)]
    pub fn rows_near(&self, seqs: &[Seq], mut each: impl FnMut(RowId)) {
        let mut ranker = self.footer.ranks.ranker(&self.file);
        seqs.iter().for_each(|&seq| each(ranker.rows_before(self.offset_near(seq))));
    }

    /// The last seq has a row, so none is beyond that.
    #[inline(always)]
    fn offset_near(&self, seq: Seq) -> u64 {
        let seqs = &self.footer.seqs;
        seq.saturating_sub(seqs.start).min(seqs.end - seqs.start - 1)
    }

    /// Visits those of some seqs, whose cache misses overlap.
    #[inline]
    pub fn each_row_near(&self, seqs: &[Seq], mut each: impl FnMut(RowId)) {
        const AHEAD: usize = 48;
        seqs.iter().take(AHEAD).for_each(|&seq| self.prefetch_rank(seq));
        let mut ahead = seqs.get(AHEAD..).unwrap_or_default().iter();
        self.rows_near(seqs, |row| {
            ahead.next().inspect(|&&seq| self.prefetch_rank(seq));
            each(row);
        });
    }

    #[inline]
    pub fn find(&self, seq: Seq) -> Option<RowId> {
        self.footer.ranks.row(&self.file, self.offset(seq)?)
    }

    /// Appends the row of each seq.
    pub fn find_all(&self, seqs: &[Seq], out: &mut Vec<Option<RowId>>) {
        for seqs in seqs.chunks(64) {
            seqs.iter().for_each(|&seq| self.prefetch_rank(seq));
            out.extend(seqs.iter().map(|&seq| self.find(seq)));
        }
    }

    #[inline]
    pub fn prefetch_rank(&self, seq: Seq) {
        if let Some(offset) = self.offset(seq) {
            self.file.prefetch_line(self.footer.ranks.position(offset));
        }
    }

    /// The bit of the file at which a row's record begins.
    #[inline(always)]
    pub fn first_bit(&self, row: RowId) -> usize {
        8 * self.footer.records_start + row as usize * self.record_bits
    }

    /// The bytes that have any of it.
    #[inline(always)]
    pub fn record(&self, row: RowId) -> Range<usize> {
        self.first_bit(row) / 8..(self.first_bit(row) + self.record_bits).div_ceil(8)
    }

    /// Starts loading a row's record, and the front of the next, which tells where its blob ends.
    pub fn prefetch_record(&self, row: RowId) {
        self.file.prefetch(self.record(row).start, 1);
        self.file.prefetch(self.record(row + 1).end, 1);
        self.file.will_need(self.record(row).start..self.record(row + 1).end);
    }

    /// Starts loading what tells where its columns are.
    pub fn prefetch_layouts(&self) {
        let few = self.keys.len().min(FEW_COLUMNS);
        crate::codec::prefetch_all(&self.footer.columns[..few]);
        crate::codec::prefetch_all(&self.keys[..few]);
        [&self.bounded, &self.coded].into_iter().for_each(|places| crate::codec::prefetch(places, 0));
    }

    pub fn columns(&self) -> impl Iterator<Item = Cells<'_>> {
        self.footer.columns.iter().map(|layout| self.cells(layout))
    }

    pub fn bounded_columns(&self) -> impl Iterator<Item = Cells<'_>> {
        self.bounded.iter().map(|&place| self.cells(&self.footer.columns[place]))
    }

    pub fn coded_columns(&self) -> impl Iterator<Item = (Cells<'_>, &Encoding)> {
        let layouts = self.coded.iter().map(|&place| &self.footer.columns[place]);
        layouts.filter_map(|layout| Some((self.cells(layout), layout.encoding.as_ref()?)))
    }

    #[inline]
    pub fn column(&self, key: ColumnKey) -> Option<Cells<'_>> {
        let place = match self.keys.len() {
            ..=FEW_COLUMNS => self.keys.iter().position(|&own| own == key)?,
            _ => self.keys.binary_search(&key).ok()?,
        };
        Some(self.cells(&self.footer.columns[place]))
    }

    /// Appends a row's blob.
    pub fn blob(&self, row: RowId, out: &mut Vec<u8>) {
        let mut window = self.file.window();
        let Range { start, end } = self.blob_range(row, |at, width| window.number(at, width));
        let Some(codebook) = self.codebook() else {
            return self.file.read(start..end, |blob| out.extend_from_slice(blob));
        };
        // Records always follow the blobs.
        self.file.read(start..end + blobs::OVERREAD, |stored| codebook.decode(stored, out));
    }

    /// About what it takes to write these rows again, beside a few bytes for each: a column's keywords are sorted, and
    /// a row's list or blob is buffered whole.
    pub fn memory_to_rewrite(&self) -> usize {
        const BYTES_FOR_A_KEYWORD: usize = 64;
        let run_of_rows = self.file.len() / (self.len() as usize).div_ceil(RECORDS_AT_ONCE as usize).max(1);
        BYTES_FOR_A_KEYWORD * self.most_keywords() + run_of_rows
    }

    /// See [`Source::vocabulary_changes`](super::Source::vocabulary_changes).
    pub fn vocabulary_changes(&self) -> Vec<u8> {
        self.file.read(self.vocabulary.clone(), |stored| match self.format >= Format::V5 && !stored.is_empty() {
            true => zstd::decode_all(stored)
                .unwrap_or_else(|it| Damage::new(format!("a vocabulary is malformed: {it}")).raise()),
            false => stored.to_vec(),
        })
    }

    /// The most keywords that any column has.
    pub fn most_keywords(&self) -> usize {
        self.footer.columns.iter().map(|layout| layout.keywords.len).max().unwrap_or(0)
    }

    pub fn has_blobs(&self) -> bool {
        self.footer.blob_field.width > 0
    }

    pub fn codebook(&self) -> Option<&Arc<Codebook>> {
        self.footer.codebook.as_ref()
    }

    /// Shows the blobs of some ascending rows as they are stored, for as long as that succeeds.
    pub fn each_stored_blob(
        &self,
        rows: impl Iterator<Item = RowId>,
        mut each: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut records, mut blobs) = (Stream::new(&self.file), Stream::new(&self.file));
        for row in rows {
            let range = self.blob_range(row, |at, width| fixed_at(records.read(at..at), 0, width));
            each(&blobs.read(range.clone())[..range.len()])?;
        }
        Ok(())
    }

    /// See [`Lines::will_need`]. That is for all but the blobs.
    pub fn will_need_columns(&self) {
        let blobs_end = self.blob_range(self.len().saturating_sub(1), |at, width| self.file.guess(at, width)).end;
        self.file.will_need(if self.has_blobs() { blobs_end } else { 0 }..self.file.len());
    }

    pub fn prefetch_blob(&self, row: RowId) {
        let range = self.blob_range(row, |at, width| self.file.guess(at, width));
        self.file.prefetch(range.start, range.len().div_ceil(64).min(7) + 1);
        self.file.will_need(range);
    }

    fn blob_range(&self, row: RowId, mut number: impl FnMut(usize, usize) -> u64) -> Range<usize> {
        let Footer { blob_field: field, blobs_start, .. } = self.footer;
        let mut start =
            |row: RowId| blobs_start + field.extract(number(self.record(row).start + field.at, field.width)) as usize;
        start(row)..start(row + 1)
    }

    /// Appends the rows that the [sampled](super::weights) bytes of its blobs, lists and keywords belong to.
    pub(super) fn sample_owners(&self, sampler: Sampler, owners: &mut Vec<RowId>) {
        if self.has_blobs() {
            let end = |row| self.blob_range(row, |at, width| self.file.number(at, width)).end - self.footer.blobs_start;
            let bytes = end(self.len() - 1);
            owners.extend(sampler.places(bytes, bytes).map(|place| self.first_ending_after(place, end)));
        }
        for cells in self.columns() {
            if let Some(list) = cells.layout.list() {
                owners.extend(sampler.places(list.len * list.width, list.len).map(|place| cells.row_of_listed(place)));
            }
            if let Overflow::Positions(strings) = cells.layout.overflow {
                let [bytes, _] = strings.bytes(self.len());
                owners.extend(sampler.places(bytes, bytes).map(|byte| strings.row_at(&self.file, self.len(), byte)));
            }
            cells.sample_owners_of_keywords(sampler, owners);
        }
    }

    fn first_ending_after(&self, place: usize, end: impl Fn(RowId) -> usize) -> RowId {
        bisect(0, self.len() as usize, |row| end(row as RowId) <= place) as RowId
    }

    /// The bytes of its contents that are of no column, by what they are for.
    pub fn footprint(&self) -> [(&'static str, usize); 3] {
        let of_columns: usize = self.columns().map(|cells| cells.layout.field.mask.count_ones() as usize).sum();
        let records = self.len() as usize * (self.record_bits - of_columns) / 8;
        let blobs = self.blob_range(self.len().saturating_sub(1), |at, width| self.file.number(at, width));
        let blobs = if self.has_blobs() { blobs.end - self.footer.blobs_start } else { 0 };
        [("records", records), ("blobs", blobs), ("vocabularies", self.vocabulary.len())]
    }

    #[inline]
    fn offset(&self, seq: Seq) -> Option<u64> {
        self.footer.seqs.contains(&seq).then(|| seq - self.footer.seqs.start)
    }
}
