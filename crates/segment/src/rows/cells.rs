//! Reads one column of a segment's rows.

use super::{Layout, Overflow, Rows};
use crate::arrays::{self, RowArray};
use crate::codec::{bisect, gallop, u64_at};
use crate::column::{Bounds, ColumnKey};
use crate::field_copies::FieldCopy;
use crate::file::Array;
use crate::lines::{CONTENT_BYTES, Lines, Window};
use crate::strings::Strings;
use crate::weights::{Sampler, spread};
use crate::{RowId, SourceColumn, packed_positions};
use std::ops::{Range, RangeInclusive};

/// So many rows' arrays are loaded ahead of the one that is read.
const ARRAYS_AHEAD: usize = 16;
/// Likewise their records.
const RECORDS_AHEAD: usize = 64;

impl Rows {
    pub(super) fn cells<'a>(&'a self, layout: &'a Layout) -> Cells<'a> {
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

    /// Whether its records are wide enough for [copies](crate::field_copies).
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

    /// Visits the values of some rows. Tells whether any has none.
    pub fn each_value_of(&self, rows: &[RowId], mut each: impl FnMut(i64)) -> bool {
        rows.iter().filter(|_| self.bits > 0).for_each(|&row| self.prefetch(row));
        let mut window = self.window();
        rows.iter().fold(false, |is_any_missing, &row| is_any_missing | !self.each_value(&mut window, row, &mut each))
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

    /// The same, in a column of packed positions.
    #[inline]
    pub fn each_text(&self, strings: &Strings, rows: &[RowId], mut each: impl FnMut(usize, RowArray)) {
        rows.iter().take(RECORDS_AHEAD).for_each(|&row| strings.prefetch(self.file, row));
        let in_file = rows.iter().enumerate().map(|(place, &row)| {
            rows.get(place + RECORDS_AHEAD).inspect(|&&ahead| strings.prefetch(self.file, ahead));
            let range = strings.range(self.file, row);
            crate::time_limit::count_values(range.len() / 2);
            range
        });
        self.file
            .read_each(in_file, packed_positions::OVERREAD, |place, bytes| each(place, RowArray::Positions(bytes)));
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

    /// All of them, in order.
    pub fn keywords(&self) -> Vec<Vec<u8>> {
        (0..self.distinct() as u32).map(|ordinal| self.file.read(self.keyword_range(ordinal), <[u8]>::to_vec)).collect()
    }

    /// What they take together.
    pub fn keyword_bytes(&self) -> usize {
        let last = self.distinct().checked_sub(1);
        last.map_or(0, |last| self.keyword_range(last as u32).end - self.keyword_range(0).start)
    }

    pub fn has_keyword(&self, ordinal: u32, keyword: &[u8]) -> bool {
        (ordinal as usize) < self.distinct() && self.file.read(self.keyword_range(ordinal), |own| own == keyword)
    }

    /// Its bytes, by what they are for.
    pub fn footprint(&self) -> [(&'static str, usize); 3] {
        let in_records = self.rows.len() as usize * self.bits as usize / 8;
        let keywords = self.keyword_bytes() + self.layout.keywords.bytes();
        let is_of_positions = matches!(self.layout.key, ColumnKey::Numbers(id) if id.is_of_positions());
        let (in_records, beyond) = match self.layout.overflow {
            Overflow::Nothing => (in_records, ("records", 0)),
            Overflow::List(list) => (in_records, (if is_of_positions { "positions" } else { "arrays" }, list.bytes())),
            Overflow::Outliers(outliers) => (in_records, ("outliers", outliers.bytes())),
            Overflow::Positions(strings) => {
                let [bytes, of_lines] = strings.bytes(self.rows.len());
                (of_lines, ("positions", bytes))
            }
        };
        [(if is_of_positions { "positions' places" } else { "records" }, in_records), ("keywords", keywords), beyond]
    }

    /// The row that has the value at this place in its `list`.
    pub(super) fn row_of_listed(&self, place: usize) -> RowId {
        self.rows.first_ending_after(place, |row| self.field(&mut self.window(), row + 1) as usize)
    }

    /// Nothing leads from a keyword to its rows. So many values are looked at, and chosen among by their lengths.
    pub(super) fn sample_owners_of_keywords(&self, sampler: Sampler, owners: &mut Vec<RowId>) {
        const VALUES_PER_SAMPLE: usize = 8;
        let (bytes, list) = (self.keyword_bytes(), self.layout.list());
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

/// Some ascending rows of one of a merge's inputs, which lie close together.
#[derive(Default)]
pub struct Batch {
    /// Its place among the inputs.
    pub input: usize,
    pub rows: Vec<RowId>,
    /// Once a column of a segment has read them, a verified copy of their records, and the bit of that at which each begins.
    records: Vec<u8>,
    starts: Vec<u32>,
}

impl Batch {
    /// Begins another.
    pub(crate) fn clear(&mut self, input: usize) {
        self.input = input;
        self.rows.clear();
        self.starts.clear();
    }
}

impl Cells<'_> {
    /// A copy of wider records would not stay in the cache.
    fn is_read_in_batches(&self) -> bool {
        const MAX_RECORD_BYTES: usize = 256;
        self.layout.list().is_none() && self.record_bits as usize <= 8 * MAX_RECORD_BYTES
    }

    /// The field of each row of a batch.
    #[inline(always)]
    fn fields_in(&self, Batch { rows, records, starts, .. }: &mut Batch) -> impl Iterator<Item = u64> {
        if starts.is_empty() {
            let first = self.rows.record(rows[0]).start / CONTENT_BYTES * CONTENT_BYTES;
            // A field is read by way of a whole word, and the footer always follows the records.
            self.file.read_into(first..self.rows.record(rows[rows.len() - 1]).end + size_of::<u64>(), records);
            starts.extend(rows.iter().map(|&row| (self.rows.first_bit(row) - 8 * first) as u32));
        }
        let (cells, records, field) = (*self, &records[..], self.layout.field);
        let outlier = if let Overflow::Outliers(_) = self.layout.overflow { field.mask } else { u64::MAX };
        starts.iter().zip(&*rows).map(move |(&start, &row)| {
            let bit = start as usize + field.first_bit();
            let recorded = u64_at(records, bit / 8) >> (bit % 8) & field.mask;
            if recorded == outlier { cells.whole_field(row, recorded) } else { recorded }
        })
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

    #[inline(always)]
    fn each_in(&self, batch: &mut Batch, mut each: impl FnMut(usize, i64)) {
        if !self.is_read_in_batches() {
            return self.each(&batch.rows, each);
        }
        for (place, field) in self.fields_in(batch).enumerate() {
            self.layout.value(field).into_iter().for_each(|value| each(place, value));
        }
    }

    fn append_singles(&self, batch: &mut Batch, out: &mut Vec<i64>) -> bool {
        let Layout { bounds: Bounds { min, missing, .. }, field, divisor, .. } = *self.layout;
        let has_singles = !missing && self.is_read_in_batches();
        if has_singles && field.width == 0 {
            out.resize(out.len() + batch.rows.len(), min);
        } else if has_singles {
            out.extend(self.fields_in(batch).map(move |field| min.wrapping_add_unsigned(field.wrapping_mul(divisor))));
        }
        has_singles
    }

    fn packed_positions(&self) -> Option<(&Lines, Strings)> {
        if let Overflow::Positions(strings) = self.layout.overflow { Some((self.file, strings)) } else { None }
    }

    fn distinct(&self) -> usize {
        self.layout.keywords.len.saturating_sub(1)
    }

    fn append_keyword(&self, ordinal: u32, out: &mut Vec<u8>) {
        self.file.read(self.keyword_range(ordinal), |keyword| out.extend_from_slice(keyword));
    }
}
