//! A segment's rows.
//!
//! ```text
//! body = blob* ranks (keyword* keyword-positions | list-values)* record* outliers* vocabulary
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

use super::arrays::{self, RowArray};
use super::blobs::{self, Codebook};
use super::codes::Encoding;
use super::covered::Covered;
use super::field_copies::{FieldCopies, FieldCopy, MIN_RECORD_BYTES};
use super::file::{self, Array, Format, Opened, Soundness};
use super::lines::{CONTENT_BYTES, Lines, Window};
use super::outliers::Outliers;
use super::packing::Packing;
use super::rows_writer::RECORDS_AT_ONCE;
use super::stream::Stream;
use super::weights::{Sampler, spread};
use super::{Allowance, SPAN, SourceColumn, ranks::Ranks};
use crate::RowId;
use crate::codec::{bisect, fixed_at, gallop, u64_at, width_of};
use crate::column::{Bounds, ColumnKey};
use epochal_model::{ColumnId, Seq};
use epochal_platform::Dir;
use serde::{Deserialize, Serialize};
use std::ops::{Range, RangeInclusive};
use std::{io, sync::Arc};

/// Among so many, a column is found sooner by looking at each than by bisecting.
const FEW_COLUMNS: usize = 16;
/// So many rows' arrays are loaded ahead of the one that is read.
const ARRAYS_AHEAD: usize = 16;
/// Likewise their records.
const RECORDS_AHEAD: usize = 64;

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
    /// Where it is said what the numbers in their features stand for.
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
            self.file.prefetch(self.footer.ranks.position(offset), 1);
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
        let keywords = self.footer.columns.iter().map(|layout| layout.keywords.len).max().unwrap_or(0);
        let run_of_rows = self.file.len() / (self.len() as usize).div_ceil(RECORDS_AT_ONCE as usize).max(1);
        BYTES_FOR_A_KEYWORD * keywords + run_of_rows
    }

    /// See [`Source::vocabulary_changes`](super::Source::vocabulary_changes).
    pub fn vocabulary_changes(&self) -> Vec<u8> {
        self.file.read(self.vocabulary.clone(), <[u8]>::to_vec)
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
            cells.sample_owners_of_keywords(sampler, owners);
        }
    }

    fn first_ending_after(&self, place: usize, end: impl Fn(RowId) -> usize) -> RowId {
        bisect(0, self.len() as usize, |row| end(row as RowId) <= place) as RowId
    }

    /// The bytes of its contents, by what they are for.
    pub fn footprint(&self) -> [(&'static str, usize); 3] {
        let records = self.len() as usize * self.record_bits / 8;
        let blobs = self.blob_range(self.len().saturating_sub(1), |at, width| self.file.number(at, width));
        let blobs = if self.has_blobs() { blobs.end - self.footer.blobs_start } else { 0 };
        [("records", records), ("blobs", blobs), ("ranks, keywords and outliers", self.file.len() - records - blobs)]
    }

    #[inline]
    fn offset(&self, seq: Seq) -> Option<u64> {
        self.footer.seqs.contains(&seq).then(|| seq - self.footer.seqs.start)
    }

    fn cells<'a>(&'a self, layout: &'a Layout) -> Cells<'a> {
        let (start, bits) = (self.first_bit(0) + layout.field.first_bit(), layout.field.mask.count_ones());
        Cells { layout, file: &self.file, rows: self, start, bits, record_bits: self.record_bits as u32 }
    }
}

/// One column of a segment.
#[derive(Clone, Copy)]
pub struct Cells<'a> {
    pub layout: &'a Layout,
    file: &'a Lines,
    rows: &'a Rows,
    /// The bit at which this column's field begins in the first record, and how many it has.
    start: usize,
    bits: u32,
    record_bits: u32,
}

impl<'a> Cells<'a> {
    /// For reading records, in this column or any other of the segment.
    #[inline]
    pub fn window(&self) -> Window<'a> {
        self.file.window()
    }

    /// A row's value, in a column that has no `list`.
    #[inline(always)]
    pub fn single(&self, window: &mut Window<'_>, row: RowId) -> Option<i64> {
        self.layout.value(self.whole_field(row, self.field(window, row)))
    }

    /// Whether its records are wide enough for [copies](super::field_copies).
    pub fn may_be_copied(&self) -> bool {
        self.rows.copies.is_some()
    }

    /// Its copy in memory, if that has all of some rows.
    #[inline]
    fn copy_of(&self, rows: &[RowId]) -> Option<FieldCopy<'a>> {
        let (copies, mut window) = (self.rows.copies.as_ref()?, self.window());
        let field = (self.rows.keys.binary_search(&self.layout.key).ok()?, self.layout.field.mask.count_ones());
        copies.covering(field, rows, &mut |row| self.field(&mut window, row))
    }

    /// Appends the rows' values from that copy, if there is one, in a column that has no `list`.
    pub fn append_copied(&self, rows: &[RowId], out: &mut Vec<Option<i64>>) -> Option<()> {
        let (copy, mut fields) = (self.copy_of(rows)?, [0; 128]);
        out.reserve(rows.len());
        for rows in rows.chunks(fields.len()) {
            // This loop is short, so that many of its cache misses overlap.
            for (field, &row) in fields.iter_mut().zip(rows) {
                *field = copy.get(row, 0);
            }
            if matches!(self.layout.overflow, Overflow::Outliers(_)) {
                fields.iter_mut().zip(rows).for_each(|(field, &row)| *field = self.whole_field(row, *field));
            }
            out.extend(fields[..rows.len()].iter().map(|&field| self.layout.value(field)));
        }
        Some(())
    }

    /// The places of those rows whose values may be in a range, going by a copy of just their fields' highest bits. `None`
    /// unless the field is wide, the range narrow, and that copy has them all.
    pub fn places_near(&self, rows: &[RowId], values: &RangeInclusive<i64>) -> Option<Vec<u32>> {
        const BITS: u32 = 7;
        const MAX_SPREAD: u64 = 1 << (BITS - 3);
        let Layout { key, bounds, field, overflow: Overflow::Nothing, .. } = self.layout else { return None };
        let (copies, mut window) = (self.rows.copies.as_ref()?, self.window());
        let shift = field.mask.count_ones().checked_sub(BITS).filter(|&shift| shift > u8::BITS)?;
        let ends =
            Some([bounds.min.max(*values.start()), bounds.max.min(*values.end())]).filter(|[low, high]| low <= high)?;
        let [low, high] = ends.map(|value| self.layout.field_from(value) >> shift);
        let place =
            self.rows.keys.len() + self.rows.keys.binary_search(key).ok().filter(|_| high - low < MAX_SPREAD)?;
        let copy = copies.covering((place, BITS), rows, &mut |row| self.field(&mut window, row) >> shift)?;
        Some(copy.places_between(rows, low as u8, high as u8))
    }

    /// Each of some rows, once the cache misses of its record and the next few have been started.
    #[inline]
    pub fn prefetched(self, rows: &[RowId]) -> impl Iterator<Item = RowId> {
        rows.iter().take(RECORDS_AHEAD).for_each(|&row| self.prefetch(row));
        rows.iter().enumerate().map(move |(place, &row)| {
            if let Some(&ahead) = rows.get(place + RECORDS_AHEAD) {
                self.prefetch(ahead);
            }
            row
        })
    }

    /// Where in its `list` each row's values are.
    fn places_in_list(&self, rows: &[RowId]) -> Vec<Range<usize>> {
        if let Some(copy) = self.copy_of(rows) {
            return rows.iter().map(|&row| copy.get(row, 0) as usize..copy.get(row, 1) as usize).collect();
        }
        let mut window = self.window();
        let mut start = |row| self.field(&mut window, row) as usize;
        self.prefetched(rows).map(|row| start(row)..start(row + 1)).collect()
    }

    /// A row's field, given what its record has in that place.
    #[inline(always)]
    fn whole_field(&self, row: RowId, recorded: u64) -> u64 {
        match &self.layout.overflow {
            Overflow::Outliers(outliers) if recorded == self.layout.field.mask => outliers.field(self.file, row),
            _ => recorded,
        }
    }

    /// Visits a row's values, and tells whether it has any.
    #[inline(always)]
    pub fn each_value(&self, window: &mut Window<'_>, row: RowId, mut each: impl FnMut(i64)) -> bool {
        let Some(list) = self.layout.list() else { return self.single(window, row).map(each).is_some() };
        let places = self.field(window, row) as usize..self.field(window, row + 1) as usize;
        for place in places.clone() {
            each(self.layout.bounds.min.wrapping_add_unsigned(list.get_near(window, place)));
        }
        !places.is_empty()
    }

    /// Starts loading a row's whole record.
    #[inline]
    pub fn prefetch_record(&self, row: RowId) {
        let record = self.rows.record(row);
        self.file.prefetch(record.start, record.len().div_ceil(CONTENT_BYTES).min(3) + 1);
    }

    /// Visits the rows' values in order, each with its row's place. All records are read first, so that the values can be
    /// loaded ahead.
    pub fn each_listed(&self, list: &Array, rows: &[RowId], mut each: impl FnMut(usize, i64)) {
        let (ranges, mut window) = (self.places_in_list(rows), self.window());
        for (place, range) in ranges.iter().enumerate() {
            ranges.get(place + ARRAYS_AHEAD).into_iter().for_each(|it| self.file.prefetch(list.position(it.start), 1));
            crate::time_limit::count_values(range.len());
            range.clone().for_each(|at| {
                each(place, self.layout.bounds.min.wrapping_add_unsigned(list.get_near(&mut window, at)))
            });
        }
    }

    /// Shows each row's values at once, with its place.
    #[inline]
    pub fn each_array(&self, list: &Array, rows: &[RowId], mut each: impl FnMut(usize, RowArray)) {
        let ranges = self.places_in_list(rows).into_iter().inspect(|it| crate::time_limit::count_values(it.len()));
        let in_file = ranges.map(|places| list.position(places.start)..list.position(places.end));
        self.file.read_each(in_file, arrays::OVERREAD, |place, bytes| {
            each(place, RowArray::Packed { bytes, width: list.width, min: self.layout.bounds.min })
        });
    }

    #[inline]
    pub fn prefetch(&self, row: RowId) {
        // Some fields lie across two cache lines, and to wait for those would cost more than all the rest.
        self.file.prefetch_line(self.first_bit(row) / 8);
        self.file.prefetch_line((self.first_bit(row) + self.bits as usize - 1) / 8);
        if self.layout.list().is_some() {
            // The next record tells where its values end.
            self.file.prefetch_line(self.first_bit(row + 1) / 8);
        }
    }

    pub fn ordinal(&self, keyword: &[u8]) -> Option<u32> {
        let compare = |ordinal: usize| self.file.read(self.keyword_range(ordinal as u32), |own| own.cmp(keyword));
        let place = bisect(0, self.distinct(), |ordinal| compare(ordinal).is_lt());
        (place < self.distinct() && compare(place).is_eq()).then_some(place as u32)
    }

    /// Those of some ascending keywords, each of which is looked for from the last one on.
    pub fn ordinals_of_many<'k>(&self, keywords: impl Iterator<Item = &'k [u8]>) -> Vec<u32> {
        let mut place = 0;
        let find = |keyword: &[u8]| {
            let is_before = |ordinal: usize| self.file.read(self.keyword_range(ordinal as u32), |own| own < keyword);
            place = gallop(place, self.distinct(), is_before);
            self.has_keyword(place as u32, keyword).then_some(place as u32)
        };
        keywords.filter_map(find).collect()
    }

    pub fn has_keyword(&self, ordinal: u32, keyword: &[u8]) -> bool {
        (ordinal as usize) < self.distinct() && self.file.read(self.keyword_range(ordinal), |own| own == keyword)
    }

    /// The row that has the value at this place in its `list`.
    fn row_of_listed(&self, place: usize) -> RowId {
        self.rows.first_ending_after(place, |row| self.field(&mut self.window(), row + 1) as usize)
    }

    /// Nothing leads from a keyword to its rows. So many values are looked at, and chosen among by their lengths.
    fn sample_owners_of_keywords(&self, sampler: Sampler, owners: &mut Vec<RowId>) {
        const VALUES_PER_SAMPLE: usize = 8;
        let Some(last) = self.distinct().checked_sub(1) else { return };
        let (bytes, list) = (self.keyword_range(last as u32).end - self.keyword_range(0).start, self.layout.list());
        let values = list.map_or(self.rows.len() as usize, |list| list.len);
        let (mut window, mut total) = (self.window(), 0);
        let ends = Vec::from_iter(spread(values.min(VALUES_PER_SAMPLE * sampler.count(bytes)), values).map(|place| {
            let ordinal = match list {
                Some(list) => Some(self.layout.bounds.min.wrapping_add_unsigned(list.get_near(&mut window, place))),
                None => self.single(&mut window, place as RowId),
            };
            total += ordinal.map_or(0, |ordinal| self.keyword_range(ordinal as u32).len());
            (place, total)
        }));
        owners.extend(sampler.places(bytes, total).map(|byte| {
            let (place, _) = ends[ends.partition_point(|&(_, end)| end <= byte)];
            if list.is_some() { self.row_of_listed(place) } else { place as RowId }
        }));
    }

    fn keyword_range(&self, ordinal: u32) -> Range<usize> {
        let mut window = self.window();
        let mut position = |ordinal: u32| self.layout.keywords.get_near(&mut window, ordinal as usize) as usize;
        position(ordinal)..position(ordinal + 1)
    }

    #[inline(always)]
    fn field(&self, window: &mut Window<'_>, row: RowId) -> u64 {
        let bit = self.first_bit(row);
        window.number(bit / 8, (bit % 8 + self.bits as usize).div_ceil(8)) >> (bit % 8) & self.layout.field.mask
    }

    #[inline(always)]
    fn first_bit(&self, row: RowId) -> usize {
        self.start + row as usize * self.record_bits as usize
    }
}

impl SourceColumn for Cells<'_> {
    #[inline(always)]
    fn each(&self, rows: &[RowId], mut each: impl FnMut(usize, i64)) {
        let mut window = self.window();
        for (place, &row) in rows.iter().enumerate() {
            self.each_value(&mut window, row, |value| each(place, value));
        }
    }

    fn append_singles(&self, rows: &[RowId], out: &mut Vec<i64>) -> bool {
        let Layout { bounds: Bounds { min, missing, .. }, field, divisor, .. } = *self.layout;
        if missing || self.layout.list().is_some() || self.record_bits as usize > 8 * CONTENT_BYTES {
            return false;
        } else if field.width == 0 {
            out.extend(rows.iter().map(|_| min));
            return true;
        }
        let [first, last] = [rows[0], rows[rows.len() - 1]].map(|row| self.first_bit(row) / 8);
        // A field is read by way of a whole word, and the footer always follows the records.
        self.file.read(first..last + size_of::<u64>(), |records| {
            out.extend(rows.iter().map(|&row| {
                let bit = self.first_bit(row);
                let recorded = u64_at(records, bit / 8 - first) >> (bit % 8) & field.mask;
                let whole = if recorded == field.mask { self.whole_field(row, recorded) } else { recorded };
                min.wrapping_add_unsigned(whole.wrapping_mul(divisor))
            }));
        });
        true
    }

    fn distinct(&self) -> usize {
        self.layout.keywords.len.saturating_sub(1)
    }

    fn append_keyword(&self, ordinal: u32, out: &mut Vec<u8>) {
        self.file.read(self.keyword_range(ordinal), |keyword| out.extend_from_slice(keyword));
    }
}
