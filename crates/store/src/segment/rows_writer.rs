//! Writes the file that [`rows`](super::rows) describes.

use super::blobs::BlobWriter;
use super::file::{Array, Output};
use super::ranks::Ranks;
use super::rows::{Field, Footer, Layout};
use super::{Input, Source, SourceColumn};
use crate::RowId;
use crate::codec::{put_fixed, width_of};
use crate::column::{Bounds, ColumnKey};
use epochal_model::{ColumnId, Seq};
use std::{collections::BTreeSet, io};

/// Each column that is bounded costs bytes in every block, and time for every posting written.
const MOST_BOUNDED_COLUMNS: usize = 16;
const SAMPLED_BLOBS: usize = 256;
const SAMPLED_BYTES_PER_BLOB: usize = 4 << 10;

pub fn write<S: Source>(mut out: Output<'_>, inputs: &[Input<'_, S>], usual_symbols: &[(u64, u8)]) -> io::Result<()> {
    let rows: u32 = inputs.iter().map(Input::kept_len).sum();
    let start = kept_seqs(inputs).next().unwrap_or(inputs[0].base);
    let end = kept_seqs(inputs).last().map_or(start, |last| last + 1);

    let blobs_start = out.position();
    let blobs = BlobWriter::train(&sample_blobs(inputs, rows), usual_symbols);
    let blob_ends = write_blobs(&mut out, inputs, &blobs)?;
    let blob_field = Field { at: 0, width: width_of((out.position() - blobs_start) as u64) };

    let offsets = kept_seqs(inputs).map(|seq| seq - start);
    let ranks = Ranks::write(&mut out, offsets, rows, end - start)?;

    let mut record_bytes = blob_field.width;
    let mut columns: Vec<ColumnWriter<_>> = Vec::new();
    for key in inputs.iter().flat_map(|input| input.source.column_keys()).collect::<BTreeSet<_>>() {
        let sources = inputs.iter().map(|input| input.source.source_column(key)).collect();
        if let Some(mut column) = ColumnWriter::begin(&mut out, inputs, key, sources)? {
            column.layout.field.at = record_bytes;
            record_bytes += column.layout.field.width;
            columns.push(column);
        }
    }
    let worth_bounding = |Layout { key, bounds, .. }: &Layout| {
        matches!(key, ColumnKey::Numbers(id) if *id != ColumnId::SLOT) && bounds.min < bounds.max
    };
    let bounded = columns.iter_mut().filter(|column| worth_bounding(&column.layout));
    bounded.take(MOST_BOUNDED_COLUMNS).for_each(|column| column.layout.bounded = true);

    let records_start = out.position();
    let mut blob_starts = [0].into_iter().chain(blob_ends);
    for row in kept_rows(inputs).map(Some).chain([None]) {
        put_fixed(&mut out.buffer, blob_starts.next().unwrap_or(0), blob_field.width);
        for column in columns.iter_mut().filter(|column| column.layout.field.width > 0) {
            put_fixed(&mut out.buffer, column.next_field(row), column.layout.field.width);
        }
        out.drain()?;
    }

    out.finish(&Footer {
        seqs: start..end,
        rows,
        ranks,
        records_start,
        record_bytes,
        columns: columns.into_iter().map(|column| column.layout).collect(),
        blob_field,
        blobs_start,
        blob_symbols: blobs.symbols(),
    })
}

/// A row of one of the inputs.
type InputRow = (usize, RowId);

fn kept_rows<S: Source>(inputs: &[Input<'_, S>]) -> impl Iterator<Item = InputRow> {
    inputs.iter().enumerate().flat_map(|(place, input)| {
        (0..input.rows).filter(|&row| !input.dropped.contains(row)).map(move |row| (place, row))
    })
}

fn kept_seqs<S: Source>(inputs: &[Input<'_, S>]) -> impl Iterator<Item = Seq> {
    inputs.iter().flat_map(|input| {
        let kept = input.source.offsets().zip(0..).filter(|&(_, row)| !input.dropped.contains(row));
        kept.map(|(offset, _)| input.base + offset)
    })
}

fn sample_blobs<S: Source>(inputs: &[Input<'_, S>], rows: u32) -> Vec<Vec<u8>> {
    let sample = kept_rows(inputs).step_by(rows as usize / SAMPLED_BLOBS + 1).map(|(input, row)| {
        let mut blob = Vec::new();
        inputs[input].source.append_blob(row, &mut blob);
        blob[..blob.len().min(SAMPLED_BYTES_PER_BLOB)].to_vec()
    });
    sample.collect()
}

/// Returns where each row's blob ends, or nothing if all are empty.
fn write_blobs<S: Source>(out: &mut Output<'_>, inputs: &[Input<'_, S>], blobs: &BlobWriter) -> io::Result<Vec<u64>> {
    let start = out.position();
    let (mut blob, mut ends) = (Vec::new(), Vec::new());
    let symbols = blobs.symbols();
    let copyable: Vec<_> = inputs.iter().map(|input| input.source.stored_blobs(&symbols)).collect();
    for (place, (input, row)) in kept_rows(inputs).enumerate() {
        if let Some(rows) = copyable[input] {
            out.buffer.extend_from_slice(rows.stored_blob(row));
        } else {
            blob.clear();
            inputs[input].source.append_blob(row, &mut blob);
            blobs.append(&blob, &mut out.buffer);
        }
        if out.position() > start {
            ends.resize(place, 0);
            ends.push((out.position() - start) as u64);
            out.drain()?;
        }
    }
    Ok(ends)
}

struct ColumnWriter<C> {
    layout: Layout,
    /// The column in each input that has it.
    sources: Vec<Option<C>>,
    /// For keywords, each input's ordinals as they will be.
    ordinals: Vec<Vec<u32>>,
    /// The values of the rows whose fields have been written.
    listed: u64,
}

impl<'a, C: SourceColumn<'a>> ColumnWriter<C> {
    /// Chooses the layout, and writes all that goes outside the records. There is no column if no row has a value.
    fn begin<S: Source>(
        out: &mut Output<'_>,
        inputs: &[Input<'_, S>],
        key: ColumnKey,
        sources: Vec<Option<C>>,
    ) -> io::Result<Option<ColumnWriter<C>>> {
        let (field, keywords) = Default::default();
        let layout = Layout { key, bounds: Bounds::EMPTY, field, list: None, keywords, bounded: false };
        let mut column = ColumnWriter { layout, sources, ordinals: Vec::new(), listed: 0 };
        if let ColumnKey::Keywords(_) = key {
            column.layout.keywords = column.write_keywords(out, inputs)?;
        }
        let (mut bounds, mut total, mut most) = (Bounds::EMPTY, 0, 0);
        for row in kept_rows(inputs) {
            let count = column.each_value(row, |value| bounds.include(value));
            bounds.missing |= count == 0;
            total += count;
            most = most.max(count);
        }
        if total == 0 {
            return Ok(None);
        }
        column.layout.bounds = bounds;
        match bounds.max.abs_diff(bounds.min).checked_add(bounds.missing.into()) {
            Some(highest) if most == 1 => column.layout.field.width = width_of(highest),
            _ => {
                let list = Array { start: out.position(), len: total, width: column.layout.value_width() };
                for row in kept_rows(inputs) {
                    column.each_value(row, |value| put_fixed(&mut out.buffer, value.abs_diff(bounds.min), list.width));
                    out.drain()?;
                }
                column.layout.list = Some(list);
                column.layout.field.width = width_of(total as u64);
            }
        }
        Ok(Some(column))
    }

    /// Writes the keywords that are still in use, in order, and numbers them.
    fn write_keywords<S: Source>(&mut self, out: &mut Output<'_>, inputs: &[Input<'_, S>]) -> io::Result<Array> {
        const UNUSED: u32 = u32::MAX;
        self.ordinals =
            self.sources.iter().map(|source| vec![UNUSED; source.as_ref().map_or(0, C::distinct)]).collect();
        let mut used = Vec::new();
        for (input, row) in kept_rows(inputs) {
            let Some(source) = &self.sources[input] else { continue };
            for ordinal in source.values(row) {
                if std::mem::replace(&mut self.ordinals[input][ordinal as usize], 0) == UNUSED {
                    used.push((source.keyword(ordinal as u32), input as u32, ordinal as u32));
                }
            }
        }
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

    /// Visits a row's values as they will be stored, and counts them.
    #[inline]
    fn each_value(&self, (input, row): InputRow, mut each: impl FnMut(i64)) -> usize {
        let Some(source) = &self.sources[input] else { return 0 };
        let (values, ordinals) = (source.values(row), self.ordinals.get(input));
        let count = values.len();
        values.for_each(|value| each(ordinals.map_or(value, |ordinals| ordinals[value as usize].into())));
        count
    }

    /// The field of the next record, which is that of a row or the one after them all.
    #[inline]
    fn next_field(&mut self, row: Option<InputRow>) -> u64 {
        let (Bounds { min, missing, .. }, first) = (self.layout.bounds, self.listed);
        let mut single = 0;
        if let Some(row) = row {
            self.listed +=
                self.each_value(row, |value| single = value.abs_diff(min).wrapping_add(missing.into())) as u64;
        }
        if self.layout.list.is_some() { first } else { single }
    }
}
