//! Writes the file that [`rows`](super::rows) describes.

use super::blobs::{BlobWriter, Codebook};
use super::codes::{Encoding, even_cuts};
use super::column_writer::{ColumnWriter, Records};
use super::covered;
use super::file::{Format, Output};
use super::outliers::{OutliersWriter, Widths, choose_widths, narrowest_widths};
use super::packing::Packing;
use super::ranks::Ranks;
use super::rows::{Batch, Covering, Field, Footer, Layout, Overflow};
use super::{Input, Source, Style};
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
/// texts leave no room for its prices. Further ones get only the places that wide numbers leave,
const MAX_SPARE_SMALL_NUMBERS: usize = 4;
/// but so many always have one, since a text whose length has no code is slow to score.
const MIN_CODED_SMALL_NUMBERS: usize = 6;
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

    let keys = inputs.iter().flat_map(|input| input.source.column_keys());
    let keys = BTreeSet::from_iter(keys.filter(|key| !matches!(key, ColumnKey::Signatures(_))));
    let sources_of = |key| inputs.iter().map(|input| input.source.source_column(key)).collect();
    let mut columns = Vec::from_iter(keys.into_iter().map(|key| ColumnWriter::new(key, sources_of(key))));
    let mut values = Vec::new();
    each_batch(inputs, |batch| {
        columns.iter_mut().for_each(|column| column.survey(batch, out.format, &mut values));
        Ok(())
    })?;
    let begun = columns.into_iter().filter_map(|column| column.begin(&mut out, inputs).transpose());
    let mut columns = begun.collect::<io::Result<Vec<_>>>()?;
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
    each_batch(inputs, |batch| {
        let mut records = Records::append(&mut out.buffer, first_row, batch.rows.len(), record_bits);
        records.set_all(blob_field, blob_starts.by_ref().take(batch.rows.len()));
        for column in columns.iter_mut().filter(|column| column.layout.field.width > 0) {
            column.fill(batch, &mut records, &mut values);
        }
        first_row += batch.rows.len() as RowId;
        drop(records);
        // The next record may begin in the last byte.
        let last = out.buffer.pop();
        out.drain()?;
        out.buffer.extend(last);
        Ok(())
    })?;
    let mut last = Records::append(&mut out.buffer, first_row, 1, record_bits);
    last.set_all(blob_field, blob_starts.take(1));
    columns.iter().for_each(|column| column.fill_last(&mut last));
    drop(last);
    for column in &mut columns {
        if let Some(outliers) = column.outliers.take() {
            column.layout.overflow = Overflow::Outliers(outliers.finish(&mut out)?);
        }
    }

    let is_compressed = out.format >= Format::V5 && !vocabulary_changes.is_empty();
    let compressed = is_compressed.then(|| zstd::bulk::compress(vocabulary_changes, 1)).transpose()?;
    let vocabulary_changes = compressed.as_deref().unwrap_or(vocabulary_changes);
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
    let mut in_turn = Vec::from_iter(columns.iter_mut().filter(|layout| worth_bounding(layout)));
    in_turn.sort_by_cached_key(|layout| !is_searched(layout.key));
    in_turn.into_iter().take(MAX_BOUNDED_COLUMNS).for_each(|layout| layout.bounded = true);
    choose_encodings(columns, sample, is_searched, format);
}

/// Gives a few columns that searches could test by codes an encoding: those that they have read, and then the first.
fn choose_encodings(
    columns: &mut [Layout],
    sample: impl Fn(usize) -> Vec<i64>,
    is_searched: impl Fn(ColumnKey) -> bool,
    format: Format,
) {
    let is_small = |Bounds { min, max, .. }: Bounds| max.abs_diff(min) < u8::MAX.into();
    let wide = columns.iter().filter(|it| it.bounded && it.list().is_none() && !is_small(it.bounds)).count();
    let mut numbers_left = MAX_CODED_NUMBERS;
    let mut keywords_left = MAX_CODED_KEYWORDS;
    let mut small_left = MIN_CODED_SMALL_NUMBERS.max(MAX_SPARE_SMALL_NUMBERS + MAX_CODED_NUMBERS.saturating_sub(wide));
    let mut small_keywords_left = if format >= Format::V4 { MAX_SPARE_SMALL_KEYWORDS } else { 0 };
    let mut in_turn = Vec::from_iter(columns.iter_mut().enumerate().filter(|(_, layout)| layout.list().is_none()));
    in_turn.sort_by_cached_key(|(_, layout)| !is_searched(layout.key));
    for (place, layout) in in_turn {
        let Layout { key, bounds, bounded, divisor, .. } = *layout;
        let left = match key {
            ColumnKey::Numbers(_) if bounded && is_small(bounds) && format >= Format::V4 => &mut small_left,
            ColumnKey::Numbers(_) if bounded => &mut numbers_left,
            ColumnKey::Keywords(_) if is_small(bounds) && small_keywords_left > 0 => &mut small_keywords_left,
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

pub fn greatest_common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { greatest_common_divisor(b, a % b) }
}

fn kept_seqs<S: Source>(inputs: &[Input<'_, S>]) -> impl Iterator<Item = Seq> {
    inputs.iter().flat_map(|input| {
        let (mut row, mut dropped) = (0, 0);
        let is_kept = move |_: &u64| {
            dropped = if row % u64::BITS == 0 { input.dropped.bits_from(row) } else { dropped >> 1 };
            row += 1;
            dropped & 1 == 0
        };
        input.source.offsets().filter(is_kept).map(|offset| input.base + offset)
    })
}

/// Visits the rows that are kept, for as long as that succeeds. No batch is empty.
pub fn each_batch<S>(inputs: &[Input<'_, S>], mut each: impl FnMut(&mut Batch) -> io::Result<()>) -> io::Result<()> {
    let mut batch = Batch::default();
    for (place, input) in inputs.iter().enumerate() {
        for first in (0..input.rows).step_by(RECORDS_AT_ONCE as usize) {
            batch.clear(place);
            for first in (first..input.rows.min(first + RECORDS_AT_ONCE)).step_by(64) {
                let kept = Mask::from(!input.dropped.bits_from(first)) & mask::first((input.rows - first) as usize);
                mask::extend(&mut batch.rows, kept, |place| first + place as RowId);
            }
            if !batch.rows.is_empty() {
                each(&mut batch)?;
            }
        }
    }
    Ok(())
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
