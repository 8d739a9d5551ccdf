//! Writes the file that [`rows`](super::rows) describes.

use super::blobs::{BlobWriter, Codebook};
use super::codes::{Encoding, even_cuts};
use super::covered;
use super::file::{Array, Format, Output};
use super::outliers::{OutliersWriter, Widths, choose_widths, narrowest_widths};
use super::packing::Packing;
use super::ranks::Ranks;
use super::rows::{Covering, Field, Footer, Layout, Overflow};
use super::{Input, Source, SourceColumn, Style};
use crate::codec::put_fixed;
use crate::column::{Bounds, ColumnKey};
use crate::{Mask, RowId, mask};
use epochal_model::{ColumnId, Seq};
use epochal_platform::Dir;
use std::{collections::BTreeSet, io, ops::RangeInclusive, sync::Arc};

/// Each column that is bounded costs bytes in every block, and time for every posting written.
const MAX_BOUNDED_COLUMNS: usize = 16;
/// Each column that is coded costs a byte or two for every posting of a long list.
const MAX_CODED_NUMBERS: usize = 6;
const MAX_CODED_KEYWORDS: usize = 3;
/// From format 4 on, so many columns of small numbers do not count among those, lest the lengths of a mapping's first few
/// texts leave no room for its prices.
const MAX_SPARE_SMALL_NUMBERS: usize = 4;
/// Likewise for keywords with so few values that a code takes one byte, as most facets have.
const MAX_SPARE_SMALL_KEYWORDS: usize = 6;
/// Enough to place each of 255 quantiles within a fraction of its width.
pub const SAMPLED_VALUES: usize = 4096;
/// Training takes several times as long as compressing, so a sample is this share of the blobs, within these bounds.
const ROWS_PER_SAMPLED_BLOB: usize = 16;
const SAMPLED_BLOBS: RangeInclusive<usize> = 256..=5000;
const SAMPLED_BYTES_PER_BLOB: usize = 4 << 10;
/// Records are filled a column at a time, so many at once.
pub const RECORDS_AT_ONCE: u32 = 1024;

pub fn write<S: Source>(
    dir: &Dir,
    mut out: Output<'_>,
    inputs: &[Input<'_, S>],
    usual_codebook: Option<&Arc<Codebook>>,
    style: Style,
    vocabulary_changes: &[u8],
) -> io::Result<()> {
    let rows: u32 = inputs.iter().map(Input::kept_len).sum();
    let start = kept_seqs(inputs).next().unwrap_or(inputs[0].base);
    let end = inputs.chunks(1).rev().find_map(|input| kept_seqs(input).last()).map_or(start, |last| last + 1);

    let blobs_start = out.position();
    let has_blobs = inputs.iter().any(|input| input.source.has_blobs());
    let sample = if has_blobs { sample_blobs(inputs, rows) } else { Vec::new() };
    let mut blobs = BlobWriter::for_blobs(rows, &sample, usual_codebook);
    let blob_ends = if has_blobs { write_blobs(&mut out, inputs, &mut blobs)? } else { Vec::new() };
    let mut widths = vec![Widths::fixed((out.position() - blobs_start) as u64)];

    let offsets = kept_seqs(inputs).map(|seq| seq - start);
    let ranks = Ranks::write(&mut out, offsets, rows, end - start)?;

    let mut columns: Vec<ColumnWriter<_>> = Vec::new();
    let keys = inputs.iter().flat_map(|input| input.source.column_keys());
    for key in keys.filter(|key| !matches!(key, ColumnKey::Signatures(_))).collect::<BTreeSet<_>>() {
        let sources = inputs.iter().map(|input| input.source.source_column(key)).collect();
        columns.extend(ColumnWriter::begin(&mut out, inputs, key, sources)?);
    }
    let sampled = inputs.iter().map(|input| input.kept().step_by(rows as usize / SAMPLED_VALUES + 1).collect());
    let sampled: Vec<Vec<RowId>> = sampled.collect();
    widths.extend(columns.iter().map(|column| column.widths(&sampled)));
    let bits = if style == Style::Lean && !has_blobs { narrowest_widths(&widths) } else { choose_widths(&widths) };
    let mut record_bits = 0;
    let blob_field = Field::append(&mut record_bits, bits[0]);
    for ((column, &bits), widths) in columns.iter_mut().zip(&bits[1..]).zip(&widths[1..]) {
        column.layout.field = Field::append(&mut record_bits, bits);
        column.outliers = (bits < widths.full).then(OutliersWriter::default);
    }
    let record_bytes = record_bits.div_ceil(8);
    let mut layouts = Vec::from_iter(columns.iter().map(|column| Layout { encoding: None, ..column.layout }));
    let is_searched = |key| inputs.iter().any(|input| input.source.is_searched(key));
    choose_for_lists(&mut layouts, |place| columns[place].sample(&sampled), is_searched, out.format);
    columns.iter_mut().zip(layouts).for_each(|(column, layout)| column.layout = layout);
    let layouts = columns.iter().map(|column| &column.layout);
    let packing = (style == Style::Lean).then(|| Packing::choose(layouts, record_bits, has_blobs));
    let record_bits = packing.map_or(8 * record_bytes, |packing| packing.record_bits);

    let records_start = out.position();
    let mut blob_starts = [0].into_iter().chain(blob_ends);
    let mut first_row = 0;
    let mut values = Vec::new();
    for run in runs(inputs).map(Some).chain([None]) {
        let run = run.as_ref().map(|(input, rows)| (*input, &rows[..]));
        let len = run.map_or(1, |(_, rows)| rows.len());
        let mut records = Records::append(&mut out.buffer, first_row, len, record_bits);
        blob_starts.by_ref().take(len).enumerate().for_each(|(place, start)| records.set(place, blob_field, start));
        for column in columns.iter_mut().filter(|column| column.layout.field.width > 0) {
            column.fill(run, first_row, &mut records, &mut values);
        }
        first_row += len as RowId;
        drop(records);
        // The next record may begin in the last byte.
        let last = out.buffer.pop();
        out.drain()?;
        out.buffer.extend(last);
    }
    for column in &mut columns {
        if let Some(outliers) = column.outliers.take() {
            column.layout.overflow = Overflow::Outliers(outliers.finish(&mut out)?);
        }
    }

    let covering = Covering {
        columns: covered::choose(columns.iter().filter(|_| style == Style::Full).map(|column| &column.layout)),
        min_bounded_postings: style.min_bounded_postings(dir),
        vocabulary: out.position()..out.position() + vocabulary_changes.len(),
        packing,
    };
    out.buffer.extend_from_slice(vocabulary_changes);
    let footer = Footer {
        seqs: start..end,
        rows,
        ranks,
        records_start,
        record_bytes,
        columns: columns.into_iter().map(|column| column.layout).collect(),
        blob_field,
        blobs_start,
        codebook: blobs.codebook,
    };
    out.finish(&footer, &covering)
}

/// Chooses the columns that lists have bounds and codes for. `sample` gives some values of the one at a place.
pub fn choose_for_lists(
    columns: &mut [Layout],
    sample: impl Fn(usize) -> Vec<i64>,
    is_searched: impl Fn(ColumnKey) -> bool,
    format: Format,
) {
    let worth_bounding = |Layout { key, bounds, .. }: &Layout| {
        matches!(key, ColumnKey::Numbers(id) if ![ColumnId::SLOT, ColumnId::MARKS, ColumnId::SEQ_NO].contains(id))
            && !matches!(key, ColumnKey::Numbers(id) if id.is_of_positions())
            && bounds.min < bounds.max
    };
    let bounded = columns.iter_mut().filter(|layout| worth_bounding(layout));
    bounded.take(MAX_BOUNDED_COLUMNS).for_each(|layout| layout.bounded = true);
    choose_encodings(columns, sample, is_searched, format);
}

/// Gives a few columns that searches could test by codes an encoding: those that they have read, and then the first.
fn choose_encodings(
    columns: &mut [Layout],
    sample: impl Fn(usize) -> Vec<i64>,
    is_searched: impl Fn(ColumnKey) -> bool,
    format: Format,
) {
    let mut numbers_left = MAX_CODED_NUMBERS;
    let mut keywords_left = MAX_CODED_KEYWORDS;
    let mut small_left = if format >= Format::V4 { MAX_SPARE_SMALL_NUMBERS } else { 0 };
    let mut small_keywords_left = if format >= Format::V4 { MAX_SPARE_SMALL_KEYWORDS } else { 0 };
    let mut in_turn = Vec::from_iter(columns.iter_mut().enumerate().filter(|(_, layout)| layout.list().is_none()));
    in_turn.sort_by_cached_key(|(_, layout)| !is_searched(layout.key));
    for (place, layout) in in_turn {
        let Layout { key, bounds, bounded, divisor, .. } = *layout;
        let is_small = bounds.max.abs_diff(bounds.min) < u8::MAX.into();
        let left = match key {
            ColumnKey::Numbers(_) if bounded && is_small && small_left > 0 => &mut small_left,
            ColumnKey::Numbers(_) if bounded => &mut numbers_left,
            ColumnKey::Keywords(_) if is_small && small_keywords_left > 0 => &mut small_keywords_left,
            ColumnKey::Keywords(_) => &mut keywords_left,
            _ => continue,
        };
        if *left > 0 {
            let cuts = if format >= Format::V4 { even_cuts(bounds, divisor) } else { Vec::new() };
            layout.encoding = Encoding::choose(key, bounds, &cuts, || sample(place));
            *left -= usize::from(layout.encoding.is_some());
        }
    }
}

/// Records at the end of a buffer, whose fields are zero until they are set.
struct Records<'a> {
    buffer: &'a mut Vec<u8>,
    first_bit: usize,
    record_bits: usize,
}

impl<'a> Records<'a> {
    /// A field is set by way of a whole word, so the buffer has one more until the records are dropped.
    fn append(buffer: &'a mut Vec<u8>, first_row: RowId, len: usize, record_bits: usize) -> Records<'a> {
        let bits_before = first_row as usize * record_bits;
        let first_bit = 8 * buffer.len() - (bits_before.next_multiple_of(8) - bits_before);
        buffer.resize((first_bit + len * record_bits).div_ceil(8) + size_of::<u64>(), 0);
        Records { buffer, first_bit, record_bits }
    }

    #[inline]
    fn set(&mut self, place: usize, field: Field, value: u64) {
        add_bits(self.buffer, self.first_bit + place * self.record_bits + field.first_bit(), value);
    }
}

#[inline(always)]
fn add_bits(bytes: &mut [u8], bit: usize, value: u64) {
    let word = bytes[bit / 8..].first_chunk_mut().expect("there is a word to spare");
    *word = (u64::from_le_bytes(*word) | value << (bit % 8)).to_le_bytes();
}

impl Drop for Records<'_> {
    fn drop(&mut self) {
        self.buffer.truncate(self.buffer.len() - size_of::<u64>());
    }
}

pub fn greatest_common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}

fn kept_seqs<S: Source>(inputs: &[Input<'_, S>]) -> impl Iterator<Item = Seq> {
    inputs.iter().flat_map(|input| {
        let kept = input.source.offsets().zip(0..).filter(|&(_, row)| !input.dropped.contains(row));
        kept.map(|(offset, _)| input.base + offset)
    })
}

/// The rows that are kept, a few at a time, each time with the place of their input.
fn runs<S>(inputs: &[Input<'_, S>]) -> impl Iterator<Item = (usize, Vec<RowId>)> {
    inputs.iter().enumerate().flat_map(|(place, input)| {
        let run = move |first: RowId| {
            let mut rows = Vec::with_capacity(RECORDS_AT_ONCE as usize);
            for first in (first..input.rows.min(first + RECORDS_AT_ONCE)).step_by(64) {
                let kept = Mask::from(!input.dropped.bits_from(first)) & mask::first((input.rows - first) as usize);
                mask::extend(&mut rows, kept, |place| first + place as RowId);
            }
            (place, rows)
        };
        (0..input.rows).step_by(RECORDS_AT_ONCE as usize).map(run)
    })
}

fn sample_blobs<S: Source>(inputs: &[Input<'_, S>], rows: u32) -> Vec<Vec<u8>> {
    let all = inputs.iter().flat_map(|input| input.kept().map(|row| (input.source, row)));
    let wanted = (rows as usize / ROWS_PER_SAMPLED_BLOB).clamp(*SAMPLED_BLOBS.start(), *SAMPLED_BLOBS.end());
    let sample = all.step_by(rows as usize / wanted + 1).map(|(source, row)| {
        let mut blob = Vec::new();
        source.append_blob(row, &mut blob);
        blob[..blob.len().min(SAMPLED_BYTES_PER_BLOB)].to_vec()
    });
    sample.collect()
}

/// Returns where each row's blob ends.
fn write_blobs<S: Source>(
    out: &mut Output<'_>,
    inputs: &[Input<'_, S>],
    blobs: &mut BlobWriter,
) -> io::Result<Vec<u64>> {
    let start = out.position();
    let mut ends = Vec::with_capacity(inputs.iter().map(|it| it.kept_len() as usize).sum());
    let mut put = |out: &mut Output<'_>, stored: &[u8]| {
        out.buffer.extend_from_slice(stored);
        ends.push((out.position() - start) as u64);
    };
    for input @ Input { source, .. } in inputs {
        if let Some(copyable) = source.stored_blobs(blobs.codebook.as_deref()) {
            copyable.each_stored_blob(input.kept(), |stored| {
                put(out, stored);
                out.drain()
            })?;
            continue;
        }
        for row in input.kept() {
            if blobs.add(|plain| source.append_blob(row, plain)) {
                blobs.drain(|stored| put(out, stored));
            }
            out.drain()?;
        }
        blobs.drain(|stored| put(out, stored));
    }
    Ok(ends)
}

struct ColumnWriter<C> {
    layout: Layout,
    /// The column in each input that has it.
    sources: Vec<Option<C>>,
    /// For keywords, each input's ordinals as they will be.
    ordinals: Vec<Vec<u32>>,
    /// What its highest field will be.
    highest: u64,
    outliers: Option<OutliersWriter>,
    /// How many values of the list belong to the rows whose fields have been written.
    listed: u64,
}

impl<C: SourceColumn> ColumnWriter<C> {
    /// Chooses the layout but for its field, and writes all that comes before the records. There is no column if no row has a value.
    fn begin<S: Source>(
        out: &mut Output<'_>,
        inputs: &[Input<'_, S>],
        key: ColumnKey,
        sources: Vec<Option<C>>,
    ) -> io::Result<Option<ColumnWriter<C>>> {
        let layout = Layout {
            key,
            bounds: Bounds::EMPTY,
            field: Field::default(),
            divisor: 1,
            overflow: Overflow::Nothing,
            keywords: Array::default(),
            bounded: false,
            encoding: None,
        };
        let mut column = ColumnWriter { layout, sources, ordinals: Vec::new(), highest: 0, outliers: None, listed: 0 };
        if let ColumnKey::Keywords(_) = key {
            column.layout.keywords = column.write_keywords(out, inputs)?;
        }
        let mut bounds = Bounds::EMPTY;
        let mut total = 0;
        let mut is_multi_valued = false;
        let mut divisor = 0;
        let mut values = Vec::new();
        for (input, rows) in runs(inputs) {
            if column.single_values(input, &rows, &mut values) {
                let some = if total > 0 { bounds.min } else { values[0] };
                values.iter().for_each(|&value| bounds.include(value));
                if divisor != 1 && bounds.min < bounds.max {
                    let distances = values.iter().map(|value| value.abs_diff(some));
                    if !distances.clone().all(|distance| distance.is_multiple_of(divisor)) {
                        divisor = distances.fold(divisor, greatest_common_divisor);
                    }
                }
                total += values.len();
                continue;
            }
            let before = total;
            let mut last = usize::MAX;
            let mut valued = 0;
            column.each_value(input, &rows, |place, value| {
                if divisor != 1 && total > 0 {
                    divisor = greatest_common_divisor(value.abs_diff(bounds.min), divisor);
                }
                bounds.include(value);
                valued += usize::from(std::mem::replace(&mut last, place) != place);
                total += 1;
            });
            bounds.missing |= valued < rows.len();
            is_multi_valued |= total - before > valued;
        }
        if total == 0 {
            return Ok(None);
        }
        column.layout.bounds = bounds;
        let divisor = divisor.max(1);
        match (bounds.max.abs_diff(bounds.min) / divisor).checked_add(bounds.missing.into()) {
            Some(highest) if !is_multi_valued => {
                column.layout.divisor = divisor;
                column.highest = highest;
            }
            _ => {
                let list = Array { start: out.position(), len: total, width: column.layout.value_width() };
                for (input, rows) in runs(inputs) {
                    let put = |_, value: i64| put_fixed(&mut out.buffer, value.abs_diff(bounds.min), list.width);
                    column.each_value(input, &rows, put);
                    out.drain()?;
                }
                column.layout.overflow = Overflow::List(list);
                column.highest = total as u64;
            }
        }
        Ok(Some(column))
    }

    /// The values of some rows of each input.
    fn sample(&self, sampled: &[Vec<RowId>]) -> Vec<i64> {
        let mut values = Vec::new();
        sampled
            .iter()
            .enumerate()
            .for_each(|(input, rows)| self.each_value(input, rows, |_, value| values.push(value)));
        values
    }

    fn widths(&self, sampled: &[Vec<RowId>]) -> Widths {
        if self.layout.list().is_some() {
            return Widths::fixed(self.highest);
        }
        let fields = Vec::from_iter(self.sample(sampled).into_iter().map(|value| self.layout.field_from(value)));
        Widths::of_sample(self.highest, &fields, sampled.iter().map(Vec::len).sum())
    }

    /// Writes the keywords that are still in use, in order, and numbers them.
    fn write_keywords<S: Source>(&mut self, out: &mut Output<'_>, inputs: &[Input<'_, S>]) -> io::Result<Array> {
        const UNUSED: u32 = u32::MAX;
        self.ordinals =
            self.sources.iter().map(|source| vec![UNUSED; source.as_ref().map_or(0, C::distinct)]).collect();
        let mut used = Vec::new();
        let mut text = Vec::new();
        for (input, rows) in runs(inputs) {
            let (Some(source), ordinals) = (&self.sources[input], &mut self.ordinals[input]) else { continue };
            source.each(&rows, |_, ordinal| {
                if std::mem::replace(&mut ordinals[ordinal as usize], 0) == UNUSED {
                    let start = text.len();
                    source.append_keyword(ordinal as u32, &mut text);
                    used.push((start..text.len(), input as u32, ordinal as u32));
                }
            });
        }
        let mut used: Vec<_> = used.into_iter().map(|(keyword, input, old)| (&text[keyword], input, old)).collect();
        used.sort_unstable();
        let mut positions = vec![out.position() as u64];
        for (same, ordinal) in used.chunk_by(|a, b| a.0 == b.0).zip(0..) {
            same.iter().for_each(|&(_, input, old)| self.ordinals[input as usize][old as usize] = ordinal);
            out.buffer.extend_from_slice(same[0].0);
            positions.push(out.position() as u64);
            out.drain()?;
        }
        out.array(out.position() as u64, positions)
    }

    /// Visits the values of some of an input's rows as they will be stored, each with the place of its row.
    #[inline(always)]
    fn each_value(&self, input: usize, rows: &[RowId], mut each: impl FnMut(usize, i64)) {
        match (&self.sources[input], self.ordinals.get(input)) {
            (None, _) => {}
            (Some(source), None) => source.each(rows, each),
            (Some(source), Some(ordinals)) => {
                source.each(rows, |place, old| each(place, ordinals[old as usize].into()))
            }
        }
    }

    /// Replaces `values` with those of a run of an input's rows as they will be stored, if that has a quick way to.
    fn single_values(&self, input: usize, rows: &[RowId], values: &mut Vec<i64>) -> bool {
        values.clear();
        let has_all =
            self.sources[input].as_ref().is_some_and(|it| !rows.is_empty() && it.append_singles(rows, values));
        if let Some(ordinals) = self.ordinals.get(input) {
            values.iter_mut().for_each(|value| *value = ordinals[*value as usize].into());
        }
        has_all
    }

    /// Sets its field in the next records, which are those of some of an input's rows or the one after them all.
    fn fill(
        &mut self,
        run: Option<(usize, &[RowId])>,
        first_row: RowId,
        records: &mut Records<'_>,
        values: &mut Vec<i64>,
    ) {
        let Layout { bounds: Bounds { min, missing, .. }, field, divisor, .. } = self.layout;
        match run {
            None => records.set(0, field, self.listed),
            Some((input, rows)) if self.layout.list().is_none() => {
                let mut outliers = self.outliers.take();
                let mut set = |place: usize, value: i64| {
                    let distance = value.abs_diff(min);
                    let quotient = if divisor > 1 { distance / divisor } else { distance };
                    let whole = quotient.wrapping_add(missing.into());
                    if let Some(outliers) = outliers.as_mut().filter(|_| whole >= field.mask) {
                        outliers.add(first_row + place as RowId, whole);
                    }
                    records.set(place, field, whole.min(field.mask));
                };
                match self.single_values(input, rows, values) {
                    true => values.iter().enumerate().for_each(|(place, &value)| set(place, value)),
                    false => self.each_value(input, rows, set),
                }
                self.outliers = outliers;
            }
            Some((input, rows)) => {
                let mut counts = vec![0; rows.len()];
                self.each_value(input, rows, |place, _| counts[place] += 1);
                for (place, count) in counts.into_iter().enumerate() {
                    records.set(place, field, self.listed);
                    self.listed += count;
                }
            }
        }
    }
}
